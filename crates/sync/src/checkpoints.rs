//! Takes the checkpoints that the node lacks from validators with over 1/3 of the current stake.

use std::ops::Range;
use std::time::Duration;

use mesa_storage::SHARED_CHECKPOINT_INTERVAL;
use mesa_types::Hash;

use crate::StakeTally;
use crate::fetcher::Fetcher;
use crate::members::Members;
use crate::protocol::Object;

/// The limit on the checkpoints of one request.
pub const MAX_CHECKPOINT_COUNT: u64 = 1_024;
const MIN_PASS_INTERVAL: Duration = Duration::from_secs(4);
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(3_600);

/// The stored checkpoints. Number `n` is the result hash at height `n * SHARED_CHECKPOINT_INTERVAL`.
pub trait CheckpointTarget {
    /// Returns the height up to which the node should have every checkpoint.
    fn get_history_height(&self) -> u64;
    /// Returns one entry for each of `numbers`.
    fn read_checkpoints(&self, numbers: Range<u64>) -> Vec<Option<Hash>>;
    /// Stores trusted result hashes, each with its height.
    fn store_checkpoints(&self, hashes: &[(u64, Hash)]);
}

/// Passes over the checkpoints, from the newest.
#[derive(Default)]
pub(crate) struct CheckpointSync {
    /// The current pass has covered the numbers from this one on.
    end_number: Option<u64>,
    pass_interval: Duration,
}

impl CheckpointSync {
    /// Completes the next page, and returns the delay before the next call.
    pub async fn run_step(
        &mut self,
        target: &impl CheckpointTarget,
        fetcher: &mut Fetcher,
        members: &Members,
    ) -> Duration {
        let end_number =
            self.end_number.unwrap_or(target.get_history_height() / SHARED_CHECKPOINT_INTERVAL + 1);
        let numbers = end_number.saturating_sub(MAX_CHECKPOINT_COUNT).max(1)..end_number;
        let stored = target.read_checkpoints(numbers.clone());
        let missing_indexes = (0..stored.len()).filter(|index| stored[*index].is_none());
        let mut tallies =
            Vec::from_iter(missing_indexes.map(|index| (index, StakeTally::new(members.committee.clone()))));
        if !tallies.is_empty() {
            let mut trusted = Vec::new();
            let add_report = |member, hashes: Vec<Option<Hash>>| {
                tallies.retain_mut(|(index, tally)| {
                    let reported = hashes.get(*index).copied().flatten();
                    let hash = reported.and_then(|hash| tally.add_report(member, hash).copied());
                    trusted.extend(
                        hash.map(|hash| ((numbers.start + *index as u64) * SHARED_CHECKPOINT_INTERVAL, hash)),
                    );
                    hash.is_none()
                });
                tallies.is_empty()
            };
            members
                .collect_reports(fetcher, &Object::Checkpoints { numbers: numbers.clone() }, add_report)
                .await;
            target.store_checkpoints(&trusted);
        }
        self.end_number = (numbers.start > 1).then_some(numbers.start);
        if self.end_number.is_some() {
            return Duration::ZERO;
        }
        self.pass_interval = (2 * self.pass_interval).clamp(MIN_PASS_INTERVAL, MAX_PASS_INTERVAL);
        self.pass_interval
    }
}
