//! Checks that a block which repairs the history is an ancestor of the stored chain, and not one that a restart has
//! abandoned (rule R4).

use mesa_types::{BlockHeader, ChainId};
use mesa_validator::node_parts::LinkedIds;

/// Whether parent ids lead from a block of `ids` to `header`. `fetch_headers` returns consecutive ones from a height.
pub(crate) fn is_header_linked(
    ids: &mut LinkedIds,
    chain_id: &ChainId,
    header: &BlockHeader,
    mut fetch_headers: impl FnMut(u64) -> Option<Vec<BlockHeader>>,
) -> bool {
    let needed = header.height..header.height + 1;
    ids.discard_ids_below(header.height);
    while let Some(heights) = ids.find_header_heights(&needed) {
        let (mut headers, count) = (Vec::new(), (heights.end - heights.start) as usize);
        while headers.len() < count {
            let Some(page) = fetch_headers(heights.start + headers.len() as u64) else { return false };
            headers.extend(page);
        }
        headers.truncate(count);
        headers.reverse();
        if ids.add_headers(chain_id, &needed, &heights, &headers) == 0 {
            return false;
        }
    }
    ids.get_id(header.height) == Some(header.compute_id(chain_id))
}

#[cfg(test)]
mod tests {
    use mesa_types::{BlockId, Hash, Slot};

    use super::*;

    const CHAIN_ID: ChainId = ChainId([1; 32]);
    const LAST_HEIGHT: u64 = 3_000;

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

    #[test]
    fn only_ancestors_of_the_stored_chain_are_linked() {
        let (stored, abandoned) = (build_headers(u64::MAX), build_headers(5));
        let is_linked = |header: &BlockHeader, source: &[BlockHeader]| {
            let mut ids = LinkedIds::default();
            ids.insert_id(LAST_HEIGHT, stored[LAST_HEIGHT as usize].compute_id(&CHAIN_ID));
            let fetch_headers = |height| Some(source.get(height as usize..)?.chunks(300).next()?.to_vec());
            is_header_linked(&mut ids, &CHAIN_ID, header, fetch_headers)
        };
        assert!(is_linked(&stored[7], &stored) && is_linked(&stored[LAST_HEIGHT as usize], &[]));
        assert!(!is_linked(&abandoned[7], &stored));
        assert!(!is_linked(&abandoned[7], &abandoned));
        assert!(!is_linked(&abandoned[7], &abandoned[..100]));
    }
}
