//! The evidence that the archives and the history store have the blocks which the next pruning deletes.
//!
//! The evidence belongs to one **round**. A round ends with a pruning, or when its oldest read is too old for one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use super::height_set::HeightSet;
use super::sealed::objects::ObjectStore;

/// The numbers of packs in the history store, by their prefix.
pub(super) type PackNumbers = BTreeMap<String, BTreeSet<u32>>;

/// A round may last this long without any read, which covers the intervals of the polls.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(5);
/// A volume can take hours to read, so a round may also last this multiple of the duration of its reads.
const READ_DURATION_FACTOR: u32 = 4;
/// A longer read spans a pause of the process or of the destination.
const MAX_READ_DURATION: Duration = Duration::from_secs(30);

/// The expired heights that one archive, or the history store, has served in one round.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReadBack {
    round: u64,
    /// A backfill can add stored blocks below them, so one height is not enough.
    pub(super) heights: HeightSet,
    /// The objects that have them, if the destination is the history store.
    pub(super) packs: PackNumbers,
    /// From the start of the first read to the end of the last.
    times: Option<Range<Instant>>,
    read_duration: Duration,
}

impl ReadBack {
    /// Adds `heights`, which were read and verified during `times`.
    pub fn record_heights(&mut self, heights: Range<u64>, times: Range<Instant>) {
        heights.for_each(|height| _ = self.heights.insert(height));
        self.times.get_or_insert(times.clone()).end = times.end;
        self.read_duration += times.end.duration_since(times.start).min(MAX_READ_DURATION);
    }

    /// Removes the heights above `last_height`, which the destination no longer has.
    pub fn truncate_heights(&mut self, last_height: u64) {
        self.heights.retain_range(&(0..last_height + 1));
    }
}

/// Returns the prefix of one of `packs` that `objects` no longer lists. It takes one request per sealed volume.
pub(super) fn find_lost_pack<'a>(
    objects: &dyn ObjectStore,
    packs: &'a PackNumbers,
) -> io::Result<Option<&'a str>> {
    for (prefix, numbers) in packs {
        let listed =
            BTreeSet::from_iter(objects.list_names(prefix)?.iter().filter_map(|name| name.parse().ok()));
        if !numbers.is_subset(&listed) {
            return Ok(Some(prefix));
        }
    }
    Ok(None)
}

/// The read-backs that the destinations have reported.
#[derive(Default)]
pub(super) struct ReadBackRound {
    number: u64,
    /// One per archive.
    pub archived: Vec<ReadBack>,
    pub sealed: ReadBack,
    /// The highest height that a round of this process has pruned.
    pub pruned_height: u64,
}

impl ReadBackRound {
    /// Empties `read_back` if it belongs to an earlier round.
    pub fn discard_outdated(&self, read_back: &mut ReadBack) {
        if read_back.round != self.number {
            *read_back = ReadBack { round: self.number, ..ReadBack::default() };
        }
    }

    /// Whether an outage or a lagging destination has delayed the pruning, so that a copy may be lost by `now`.
    pub fn is_stale(&self, now: Instant) -> bool {
        let read_backs = || self.archived.iter().chain([&self.sealed]);
        let read_duration: Duration = read_backs().map(|read_back| read_back.read_duration).sum();
        let max_age = MAX_IDLE_DURATION + READ_DURATION_FACTOR * read_duration;
        let list_times = || read_backs().filter_map(|read_back| read_back.times.as_ref());
        // The destinations are read concurrently, so slow reads do not excuse one that starts late.
        let last_start_time = list_times().map(|times| times.start).max().unwrap_or(now);
        list_times().any(|times| {
            now.duration_since(times.start) > max_age
                || last_start_time.duration_since(times.end) > MAX_IDLE_DURATION
        })
    }

    pub fn start_next_round(&mut self) {
        self.number += 1;
        for read_back in self.archived.iter_mut().chain([&mut self.sealed]) {
            *read_back = ReadBack { round: self.number, ..ReadBack::default() };
        }
    }
}
