//! Follows parent ids from a known block down to a source's page.
//!
//! A confirmation stays valid after a restart has abandoned its block (rule R4), so only a descendant shows that a
//! block is on the chain. A header that has the expected id needs no signature, whichever source supplies it.

use std::ops::Range;
use std::time::{Duration, Instant};

use mesa_storage::BlockSummary;
use mesa_types::{BlockId, ChainId};
use mesa_validator::node_parts::LinkedIds;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// The nodes that supply headers.
pub(crate) trait HeaderSources {
    fn count_sources(&self) -> usize;
    /// Returns the current source's headers of `heights`, or `None` if it lacks one.
    async fn fetch_headers(&mut self, heights: Range<u64>) -> Option<Vec<BlockSummary>>;
    fn select_next_source(&mut self);
}

/// Returns the index of the last of `page` that is known to be an ancestor of a block in `ids`. `page` has the ids of
/// consecutive blocks from `first_height`, and `sources` supply the headers between them and `ids`.
pub(crate) async fn find_last_linked_index(
    ids: &mut LinkedIds,
    chain_id: &ChainId,
    (first_height, page): (u64, &[BlockId]),
    sources: &mut impl HeaderSources,
) -> Option<usize> {
    ids.discard_ids_below(first_height);
    let end_height = (first_height..first_height + page.len() as u64)
        .rfind(|height| ids.find_next_height(*height).is_some())?
        + 1;
    let (needed, mut progress_time) = (first_height..end_height, Instant::now());
    loop {
        let is_linked = |index: &usize| ids.get_id(first_height + *index as u64) == Some(page[*index]);
        if let Some(index) = (0..page.len()).rfind(is_linked) {
            return Some(index);
        }
        let heights = ids.find_header_heights(&needed)?;
        if progress_time.elapsed() > PROGRESS_INTERVAL {
            tracing::info!(height = heights.end - 1, first_height, "following parent ids downward");
            progress_time = Instant::now();
        }
        add_parent_ids(ids, chain_id, &needed, heights, sources).await?;
    }
}

/// Adds at least the parent of the highest of `heights`. A source may have pruned the lower ones, so they are halved.
async fn add_parent_ids(
    ids: &mut LinkedIds,
    chain_id: &ChainId,
    needed: &Range<u64>,
    mut heights: Range<u64>,
    sources: &mut impl HeaderSources,
) -> Option<()> {
    while !heights.is_empty() {
        for _ in 0..sources.count_sources() {
            if let Some(headers) = sources.fetch_headers(heights.clone()).await {
                let compute_link = |block: &BlockSummary| {
                    ids.get_kind().compute_link(chain_id, &block.header, &block.result)
                };
                let links = Vec::from_iter(headers.iter().rev().map(compute_link));
                if ids.add_headers(needed, &heights, &links) > 0 {
                    return Some(());
                }
            }
            sources.select_next_source();
        }
        heights.start += (heights.end - heights.start).div_ceil(2);
    }
    None
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use mesa_types::{BlockHeader, BlockResult, Hash, Slot};

    use super::*;

    const CHAIN_ID: ChainId = ChainId([1; 32]);
    const LAST_HEIGHT: u64 = 3_000;
    const FORK_HEIGHT: u64 = 40;

    /// Builds the headers from height 0, which differ between chains from `fork_height` on.
    fn build_headers(fork_height: u64) -> Vec<BlockHeader> {
        let mut parent_id = BlockId::ZERO;
        let build_header = |height| {
            let header = BlockHeader {
                rules_version: 1,
                slot: Slot(height),
                height,
                parent_id,
                confirmed_id: BlockId::ZERO,
                timestamp_ms: u64::from(height >= fork_height),
                payload_hash: Hash::ZERO,
            };
            parent_id = header.compute_id(&CHAIN_ID);
            header
        };
        (0..=LAST_HEIGHT).map(build_header).collect()
    }

    impl HeaderSources for Vec<&[BlockHeader]> {
        fn count_sources(&self) -> usize {
            self.len()
        }

        async fn fetch_headers(&mut self, heights: Range<u64>) -> Option<Vec<BlockSummary>> {
            let build_summary = |&header: &BlockHeader| {
                let (block_id, zero) = (header.compute_id(&CHAIN_ID), Hash::ZERO);
                let result =
                    BlockResult { parent_result_hash: zero, block_id, state_hash: zero, receipts_hash: zero };
                BlockSummary { header, result }
            };
            heights
                .map(|height| self[0].get(height.checked_sub(self[0][0].height)? as usize).map(build_summary))
                .collect()
        }

        fn select_next_source(&mut self) {
            self.rotate_left(1);
        }
    }

    #[test]
    fn only_ancestors_of_the_known_block_are_linked() {
        let (current, abandoned) = (build_headers(u64::MAX), build_headers(FORK_HEIGHT));
        let find_linked_height = |page: &[BlockHeader], mut sources: Vec<&[BlockHeader]>| {
            let mut ids = LinkedIds::default();
            ids.insert_id(LAST_HEIGHT, current[LAST_HEIGHT as usize].compute_id(&CHAIN_ID));
            let page_ids = Vec::from_iter(page.iter().map(|header| header.compute_id(&CHAIN_ID)));
            let search =
                find_last_linked_index(&mut ids, &CHAIN_ID, (page[0].height, &page_ids), &mut sources);
            search.now_or_never().unwrap().map(|index| page[index].height)
        };
        assert_eq!(find_linked_height(&current[2_990..], vec![]), Some(LAST_HEIGHT));
        assert_eq!(find_linked_height(&current[1..300], vec![&abandoned, &current]), Some(299));
        assert_eq!(find_linked_height(&abandoned[40..300], vec![&abandoned, &current]), None);
        assert_eq!(find_linked_height(&abandoned[1..300], vec![&abandoned]), None);
        // Only the abandoned chain has the blocks below the fork, and a gap above the fork leaves them unlinked.
        let page = &abandoned[1..300];
        assert_eq!(find_linked_height(page, vec![&abandoned[..370], &current[40..]]), Some(FORK_HEIGHT - 1));
        assert_eq!(find_linked_height(page, vec![&abandoned[..370], &current[41..]]), None);
    }
}
