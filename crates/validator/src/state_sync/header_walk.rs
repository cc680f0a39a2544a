//! Fetches the headers that [`LinkedIds`] needs from whichever peer has them.

use std::ops::Range;
use std::time::Instant;

use mesa_crypto::SetHistory;
use mesa_types::{BlockHeader, BlockResult, ChainId, ValidatorId};
use rand::seq::SliceRandom;

use super::fetcher::Fetcher;
use super::fetcher::transfer::Transfers;
use super::linked_ids::{Link, LinkKind, LinkedIds};
use super::protocol::{BatchBlock, BlockBatch, Object};

/// Another peer is asked after this fraction of the timeout.
const OVERDUE_TIMEOUT_DIVISOR: u32 = 8;
/// The limit on the whole blocks that replace one request for headers.
const MAX_BLOCK_COUNT: u64 = 64;

/// The peer that has supplied the last whole page.
#[derive(Clone, Copy)]
enum Source {
    Headers(ValidatorId),
    /// Release 0.3.0 does not answer [`Object::Headers`].
    Blocks(ValidatorId),
}

/// How links are requested and decoded.
#[derive(Clone, Copy)]
struct LinkFormat {
    kind: LinkKind,
    chain_id: ChainId,
}

impl LinkFormat {
    fn build_object(self, heights: Range<u64>) -> Object {
        match self.kind {
            LinkKind::Header => Object::Headers { heights },
            LinkKind::Result => Object::Results { heights },
        }
    }

    fn decode_links(self, bytes: &[u8]) -> std::io::Result<Vec<Link>> {
        let convert_header = |header: &BlockHeader| Link::from_header(&self.chain_id, header);
        Ok(match self.kind {
            LinkKind::Header => {
                borsh::from_slice::<Vec<BlockHeader>>(bytes)?.iter().map(convert_header).collect()
            }
            LinkKind::Result => {
                borsh::from_slice::<Vec<BlockResult>>(bytes)?.iter().map(Link::from_result).collect()
            }
        })
    }
}

#[derive(Default)]
pub(super) struct HeaderWalk {
    pub ids: LinkedIds,
    source: Option<Source>,
}

impl HeaderWalk {
    /// Derives the ids of `needed` from the top, as far as `peers` have the headers. Returns false once
    /// `is_interrupted` holds; the next call continues.
    pub fn link_heights(
        &mut self,
        fetcher: &mut Fetcher,
        sets: &SetHistory,
        peers: &[ValidatorId],
        needed: &Range<u64>,
        is_interrupted: impl Fn() -> bool,
    ) -> bool {
        let format = LinkFormat { kind: self.ids.get_kind(), chain_id: sets.get_latest().get_chain_id() };
        while let Some(heights) = self.ids.find_header_heights(needed) {
            if is_interrupted() {
                return false;
            }
            let mut add_headers = |headers: &[Link]| self.ids.add_headers(needed, &heights, headers);
            if !fetch_page(fetcher, format, peers, &heights, &mut self.source, &mut add_headers) {
                break;
            }
        }
        true
    }
}

/// Passes each peer's headers to `add_headers`, until it has linked any. Returns whether it has.
fn fetch_page(
    fetcher: &mut Fetcher,
    format: LinkFormat,
    peers: &[ValidatorId],
    heights: &Range<u64>,
    source: &mut Option<Source>,
    add_headers: &mut impl FnMut(&[Link]) -> u64,
) -> bool {
    let mut unasked_peers = peers.to_vec();
    unasked_peers.shuffle(&mut rand::rng());
    match source.take() {
        Some(Source::Headers(peer)) => unasked_peers.sort_by_key(|other| *other == peer),
        Some(Source::Blocks(peer))
            if add_headers(&fetch_block_headers(fetcher, format, peer, heights)) > 0 =>
        {
            *source = Some(Source::Blocks(peer));
            return true;
        }
        _ => {}
    }
    let overdue_delay = fetcher.get_timeout() / OVERDUE_TIMEOUT_DIVISOR;
    let (mut transfers, mut silent_peers) = (Transfers::new(fetcher), Vec::new());
    while !unasked_peers.is_empty() || !transfers.active.is_empty() {
        if let Some(peer) = unasked_peers.pop() {
            transfers.start_transfer(peer, format.build_object(heights.clone()));
        }
        let Some(completion) = transfers.wait_for_completion(Some(Instant::now() + overdue_delay)) else {
            continue;
        };
        let Ok(bytes) = completion.bytes else {
            silent_peers.push(completion.peer);
            continue;
        };
        let linked_count = add_headers(&format.decode_links(&bytes).unwrap_or_default());
        if linked_count > 0 {
            *source =
                (linked_count == heights.end - heights.start).then_some(Source::Headers(completion.peer));
            return true;
        }
    }
    let has_headers =
        |peer: &ValidatorId| add_headers(&fetch_block_headers(fetcher, format, *peer, heights)) > 0;
    *source = silent_peers.into_iter().find(has_headers).map(Source::Blocks);
    source.is_some()
}

/// Downloads the last blocks of `heights` from `peer`, and returns their unverified headers, newest first.
fn fetch_block_headers(
    fetcher: &mut Fetcher,
    format: LinkFormat,
    peer: ValidatorId,
    heights: &Range<u64>,
) -> Vec<Link> {
    let (mut transfers, mut headers) = (Transfers::new(fetcher), Vec::new());
    let mut height = heights.end.saturating_sub(MAX_BLOCK_COUNT).max(heights.start);
    while height < heights.end {
        transfers.start_transfer(peer, Object::Blocks { heights: height..heights.end });
        let bytes = transfers.wait_for_completion(None).and_then(|completion| completion.bytes.ok());
        match bytes.and_then(|bytes| borsh::from_slice(&bytes).ok()) {
            Some(BlockBatch::Blocks { blocks, .. }) if !blocks.is_empty() => {
                height += blocks.len() as u64;
                headers.extend(blocks.iter().map(|BatchBlock { summary, .. }| {
                    format.kind.compute_link(&format.chain_id, &summary.header, &summary.result)
                }));
            }
            Some(BlockBatch::Gap { next_height } | BlockBatch::GapWhileRepairing { next_height }) => {
                height = next_height.max(height + 1);
                headers.clear();
            }
            _ => return Vec::new(),
        }
    }
    headers.reverse();
    headers
}
