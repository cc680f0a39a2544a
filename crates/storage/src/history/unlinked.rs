//! Hides the stored blocks below a gap that no trusted result links. On a chain with a version 1 genesis,
//! `mesa recover apply` of an earlier release may have abandoned them (`journal/linked-history.md`).
//!
//! Consecutive stored blocks are a hash chain, so a linked block links those below it, down to the next gap.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_types::Hash;
use parking_lot::Mutex;

use super::History;
use crate::ChainStore;
use crate::error::Result;
use crate::files::Metadata;

/// The result hashes of stored blocks that are on the chain, by height. Losing the file only hides more blocks.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct LinkedResults(BTreeMap<u64, Hash>);

impl Metadata for LinkedResults {
    const MAGIC: &'static [u8; 8] = b"MESALINK";
}

pub(super) struct Links {
    trusted_results: Vec<(u64, Hash)>,
    linked: Mutex<LinkedResults>,
    /// The record that is on the disk.
    saved: Mutex<LinkedResults>,
}

impl History {
    fn get_links_path(&self) -> PathBuf {
        self.context.directory.get_history_path().join("linked-results")
    }

    /// Returns each gap up to `last_height` with the first of the unlinked heights that directly precede it.
    fn list_extended_gaps(&self, last_height: u64) -> Vec<(u64, Range<u64>)> {
        let mut first_stored_height = 1;
        let extend_gap = |gap: Range<u64>| {
            let stored = std::mem::replace(&mut first_stored_height, gap.end)..gap.start;
            let Some(links) = self.links.get() else { return (gap.start, gap) };
            let linked = links.linked.lock();
            (linked.0.range(stored.clone()).next_back().map_or(stored.start, |(height, _)| height + 1), gap)
        };
        self.list_gaps(last_height).into_iter().map(extend_gap).collect()
    }

    /// Returns the maximal ranges of missing or unlinked heights from 1 to `last_height`, ascending.
    pub fn list_unavailable_heights(&self, last_height: u64) -> Vec<Range<u64>> {
        let mut ranges = Vec::<Range<u64>>::new();
        for (start, gap) in self.list_extended_gaps(last_height) {
            let start =
                ranges.pop_if(|previous| previous.end == start).map_or(start, |previous| previous.start);
            ranges.push(start..gap.end);
        }
        ranges
    }

    /// If unlinked blocks are hidden, returns the range of [`Self::list_unavailable_heights`] that has `height`.
    pub(super) fn find_hidden_range(&self, height: u64, last_height: u64) -> Option<Range<u64>> {
        self.links.get()?;
        self.list_unavailable_heights(last_height).into_iter().find(|range| range.contains(&height))
    }

    /// Whether any stored block from `first_height` on is unlinked. A backfill may take its hashes from such a block.
    pub fn has_unlinked_blocks(&self, first_height: u64, last_height: u64) -> bool {
        self.list_extended_gaps(last_height).iter().any(|(start, gap)| first_height.max(*start) < gap.start)
    }

    /// Links the stored blocks that have one of `results` or of the operator's.
    pub fn link_results(&self, results: impl IntoIterator<Item = (u64, Hash)>, last_height: u64) {
        let Some(links) = self.links.get() else { return };
        let mut results = Vec::from_iter(results.into_iter().chain(links.trusted_results.iter().copied()));
        results.retain(|(height, hash)| self.read_result_hash(*height).is_ok_and(|stored| stored == *hash));
        let gaps = self.list_gaps(last_height);
        let linked = &mut links.linked.lock().0;
        linked.extend(results);
        let highest = gaps.iter().filter_map(|gap| linked.range(..gap.start).next_back());
        *linked = highest.map(|(height, hash)| (*height, *hash)).collect();
        self.request_maintenance();
    }

    pub(super) fn save_links(&self) {
        let Some(links) = self.links.get() else { return };
        let mut saved = links.saved.lock();
        let linked = links.linked.lock().clone();
        if linked != *saved {
            match linked.write_file(&self.get_links_path()) {
                Ok(()) => *saved = linked,
                Err(error) => tracing::warn!(%error, "cannot store the linked results"),
            }
        }
    }
}

impl ChainStore {
    /// From now on, the stored blocks below a gap are unavailable unless a backfill or one of `trusted_results` has linked
    /// them. They stay on the disk. Call it once, before the first read.
    pub fn hide_unlinked_blocks(&self, trusted_results: Vec<(u64, Hash)>) -> Result<()> {
        let (history, last_height) = (&self.shared.history, self.shared.get_history_height());
        let saved = match LinkedResults::read_file(&history.get_links_path()) {
            Err(error) if error.is_damage() => LinkedResults::default(),
            result => result?,
        };
        let links = Links { trusted_results, linked: Mutex::default(), saved: saved.clone().into() };
        history.links.get_or_init(|| links);
        history.link_results(saved.0, last_height);
        for (first_height, gap) in history.list_extended_gaps(last_height) {
            if first_height < gap.start {
                tracing::warn!(
                    first_height,
                    last_height = gap.start - 1,
                    "these stored blocks are unavailable until a result links them to the chain; if no peer supplies \
                     the next block, add the result at last_height from a node that you trust to trusted_results \
                     (\"Unlinked blocks\" in docs/storage.md)"
                );
            }
        }
        Ok(())
    }
}
