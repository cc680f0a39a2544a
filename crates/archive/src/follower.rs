//! The loops that extend the log with new blocks and that repair the history.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use crossbeam_channel::Sender;
use mesa_storage::{ChainPosition, ChainStore, StoredBlock};
use mesa_validator::node_parts::{LinkedIds, check_adjacent_blocks, derive_block_id};
use tokio::runtime::Handle;

use crate::block_log::{ArchiveLog, ConfirmedBlock};
use crate::freshness::Freshness;
use crate::repair_links::is_header_linked;
use crate::sources::Sources;

const REPAIR_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Follower {
    pub log: ArchiveLog,
    pub sources: Sources,
    pub freshness: Arc<Freshness>,
    pub runtime: Handle,
    /// The last block that was sent to the publisher.
    pub tip: ChainPosition,
    pub blocks: Sender<ConfirmedBlock>,
}

impl Follower {
    /// Sends `logged_blocks` to the publisher, and then each new block once it is durable. Returns after a halt.
    pub fn follow_chain(
        mut self,
        logged_blocks: impl Iterator<Item = anyhow::Result<ConfirmedBlock>>,
    ) -> anyhow::Result<()> {
        for block in logged_blocks {
            if !self.send_block(block.context("cannot replay the block log")?) {
                return Ok(());
            }
        }
        tracing::info!(height = self.tip.height, "replayed the block log");
        while self.freshness.get_halt_reason().is_none() {
            if self.freshness.is_current() {
                self.log.mark_complete().context("cannot write the block log")?;
            }
            let height = self.tip.height + 1;
            let Some(blocks) = self.runtime.block_on(self.sources.fetch_blocks(height)) else { continue };
            let (actual, expected) = (blocks[0].block.get_header().parent_id, self.tip.block_id);
            if actual != expected {
                self.freshness.record_halt(format!(
                    "a quorum confirmed a block at height {height} with parent {actual}, expected {expected}"
                ));
                break;
            }
            let blocks: Vec<_> = blocks.into_iter().map(ConfirmedBlock::from).collect();
            self.sources.sets.store_new_proofs().context("cannot write the set proofs")?;
            self.log.append_blocks(&blocks).context("cannot write the block log")?;
            // A loaded archive may never count as current. A source's tip alone proves nothing, because it may lag.
            let last_height = height + blocks.len() as u64 - 1;
            if self.log.was_empty
                && self.sources.is_at_tip
                && self.freshness.has_reached_first_reports(last_height)
            {
                self.log.mark_complete().context("cannot write the block log")?;
            }
            if !blocks.into_iter().all(|block| self.send_block(block)) {
                break;
            }
        }
        Ok(())
    }

    /// Returns false if the publisher has stopped.
    fn send_block(&mut self, confirmed: ConfirmedBlock) -> bool {
        (self.tip.height, self.tip.block_id) =
            (confirmed.block.get_header().height, confirmed.block.get_id());
        self.blocks.send(confirmed).is_ok()
    }
}

/// Replaces damaged and missing blocks of the history. A range that no source has does not delay the later ones.
/// Halts the archive, and returns, if a source proves another block than a stored one.
pub(crate) fn repair_history(
    store: &Arc<ChainStore>,
    freshness: &Freshness,
    mut sources: Sources,
    runtime: &Handle,
) -> anyhow::Result<()> {
    let has_conflict = |blocks: &[StoredBlock]| {
        check_adjacent_blocks(store, blocks)
            .map_err(|error| freshness.record_halt(error.to_string()))
            .is_err()
    };
    let (chain_id, mut ids) = (sources.sets.history.get_latest().get_chain_id(), LinkedIds::default());
    loop {
        sources.sets.discard_abandoned_proofs(store)?;
        if let Some(height) = freshness.take_disputed_height()
            && let Some(blocks) = runtime.block_on(sources.fetch_blocks(height))
            && has_conflict(&blocks[..1])
        {
            return Ok(());
        }
        let ranges = store.list_backfill_heights();
        for (index, mut heights) in ranges.iter().cloned().enumerate() {
            ids.insert_next_stored_id(&ranges[index..], |height| derive_block_id(store, height));
            while !heights.is_empty()
                && let Some(mut blocks) = runtime.block_on(sources.fetch_blocks(heights.start))
            {
                blocks.truncate((heights.end - heights.start) as usize);
                let fetch_headers = |height| {
                    let page = runtime.block_on(sources.fetch_blocks(height))?;
                    Some(page.iter().map(|stored| *stored.block.get_header()).collect())
                };
                if !is_header_linked(
                    &mut ids,
                    &chain_id,
                    blocks[blocks.len() - 1].block.get_header(),
                    fetch_headers,
                ) {
                    tracing::warn!(
                        first_height = heights.start,
                        "no headers link a source's blocks to the stored chain"
                    );
                    sources.select_next_source();
                    break;
                }
                if has_conflict(&blocks) {
                    return Ok(());
                }
                store.backfill_blocks(&blocks)?;
                tracing::info!(first_height = heights.start, block_count = blocks.len(), "history repaired");
                heights.start += blocks.len() as u64;
            }
        }
        std::thread::sleep(REPAIR_POLL_INTERVAL);
    }
}
