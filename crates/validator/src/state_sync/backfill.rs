//! Fetches the history that a state sync skipped, and blocks that a read found damaged.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, ensure};
use mesa_crypto::Committee;
use mesa_storage::{BlockSummary, ChainStore, StoredBlock};
use mesa_types::{Block, BlockResult, Confirmation, ReceiptList, ValidatorId};
use rand::seq::IndexedRandom;

use super::fetcher::Fetcher;
use super::protocol::{BatchBlock, BlockBatch, Object};

/// The limit on the download rate, so that a backfill does not show in the latency of votes.
const BYTES_PER_SECOND: f64 = 24e6;
const IDLE_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(64);

pub(super) struct Backfill {
    peer_index: usize,
    /// The peers in a row that did not supply the current height, and where the histories of some of them resume.
    failure_count: usize,
    resume_heights: Vec<u64>,
    /// No peer supplied the missing heights below this one in the current pass.
    min_height: u64,
    retry_delay: Duration,
}

impl Backfill {
    pub fn new() -> Self {
        let peer_index = rand::random::<u16>().into();
        Self {
            peer_index,
            failure_count: 0,
            resume_heights: Vec::new(),
            min_height: 0,
            retry_delay: IDLE_DELAY,
        }
    }

    /// Fetches and stores one batch, and returns the delay before the next call.
    pub fn run_step(
        &mut self,
        store: &ChainStore,
        fetcher: &mut Fetcher,
        committee: &Committee,
        peers: &[ValidatorId],
    ) -> anyhow::Result<Duration> {
        let mut ranges = store
            .list_backfill_heights()
            .into_iter()
            .map(|range| range.start.max(self.min_height)..range.end);
        let Some(heights) = ranges.find(|range| !range.is_empty()).filter(|_| !peers.is_empty()) else {
            let has_skipped_heights = std::mem::take(&mut self.min_height) > 0;
            self.retry_delay =
                if has_skipped_heights { MAX_RETRY_DELAY.min(2 * self.retry_delay) } else { IDLE_DELAY };
            return Ok(self.retry_delay);
        };
        self.peer_index += 1;
        let peer = peers[self.peer_index % peers.len()];
        let outcome =
            fetcher.fetch_value(peer, &Object::Blocks { heights: heights.clone() }).and_then(|reply| {
                match reply {
                    (BlockBatch::Blocks { blocks, results, confirmation }, length) => {
                        Ok((verify_batch(committee, &heights, blocks, &results, &confirmation)?, length))
                    }
                    (BlockBatch::Gap { next_height }, _) => {
                        self.resume_heights.push(next_height.max(heights.start + 1));
                        anyhow::bail!("the peer's history resumes at height {next_height}")
                    }
                }
            });
        match outcome {
            Ok((blocks, length)) => {
                store.backfill_blocks(&blocks)?;
                if heights.start + blocks.len() as u64 == heights.end {
                    tracing::info!(last_height = heights.end - 1, "history backfilled");
                }
                self.reset_failures();
                fetcher.lower_timeouts();
                Ok(Duration::from_secs_f64(length as f64 / BYTES_PER_SECOND))
            }
            Err(error) => {
                tracing::debug!(%peer, height = heights.start, "cannot backfill: {error:#}");
                self.failure_count += 1;
                if self.failure_count >= peers.len() {
                    if self.resume_heights.is_empty() {
                        fetcher.raise_timeouts();
                    }
                    // The choice is random, because a faulty peer could name the lowest or the highest height.
                    self.min_height =
                        self.resume_heights.choose(&mut rand::rng()).copied().unwrap_or(heights.end);
                    self.reset_failures();
                }
                Ok(Duration::ZERO)
            }
        }
    }

    fn reset_failures(&mut self) {
        self.failure_count = 0;
        self.resume_heights.clear();
    }
}

/// Checks that `blocks` are a prefix of `heights` on the chain that `confirmation` confirms.
pub(super) fn verify_batch(
    committee: &Committee,
    heights: &Range<u64>,
    blocks: Vec<BatchBlock>,
    results: &[BlockResult],
    confirmation: &Confirmation,
) -> anyhow::Result<Vec<StoredBlock>> {
    ensure!(
        (1..=heights.end - heights.start).contains(&(blocks.len() as u64)),
        "the batch has {} blocks",
        blocks.len()
    );
    committee.verify_confirmation(confirmation)?;
    let mut result_hash = confirmation.vote.result_hash;
    let chain = blocks.iter().map(|block| &block.summary.result).chain(results.iter().skip(1));
    for result in chain.collect::<Vec<_>>().into_iter().rev() {
        ensure!(
            result.compute_hash() == result_hash,
            "the result of block {} is not confirmed",
            result.block_id
        );
        result_hash = result.parent_result_hash;
    }
    let verify_block = |(height, block): (u64, BatchBlock)| {
        let BatchBlock { summary: BlockSummary { header, result }, payload, receipts, confirmation } = block;
        let block = Block::new(&committee.get_chain_id(), header, payload.into())?;
        ensure!(
            (header.height, block.get_id()) == (height, result.block_id),
            "the block at height {height} is not the confirmed one"
        );
        let receipts = ReceiptList::decode(receipts)?;
        ensure!(
            mesa_ledger::compute_receipts_hash(&receipts) == result.receipts_hash,
            "the receipts at height {height} are not the confirmed ones"
        );
        if let Some(confirmation) = &confirmation {
            ensure!(
                confirmation.vote.result_hash == result.compute_hash(),
                "the confirmation at height {height} names another result"
            );
            committee.verify_confirmation(confirmation).context("a block's own confirmation is invalid")?;
        }
        Ok(StoredBlock { block, result, receipts, confirmation })
    };
    heights.clone().zip(blocks).map(verify_block).collect()
}
