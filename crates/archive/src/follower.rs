//! The loops that extend the log with new blocks and that repair the history.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use crossbeam_channel::Sender;
use mesa_storage::{ChainPosition, ChainStore};
use mesa_validator::node_parts::{LinkKind, LinkedIds, LocalChain, check_adjacent_blocks};
use tokio::runtime::Handle;

use crate::block_log::{ArchiveLog, ConfirmedBlock};
use crate::conflict::{CONFLICT_REASON_PREFIX, Conflict};
use crate::freshness::Freshness;
use crate::sources::{LinkTarget, Sources, VerifiedPage};

const CONFLICT_RETRY_DELAY: Duration = Duration::from_millis(100);
const REPAIR_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Follower {
    pub data_directory: PathBuf,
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
            let is_current = self.freshness.is_current();
            if is_current {
                self.log.mark_complete().context("cannot write the block log")?;
            }
            let height = self.tip.height + 1;
            let target = LinkTarget::Validators { is_current };
            let Some(VerifiedPage { blocks, is_proven }) =
                self.runtime.block_on(self.sources.fetch_blocks(height, target))
            else {
                continue;
            };
            let header = blocks[0].block.get_header();
            let (actual, expected) = (header.parent_id, self.tip.block_id);
            if actual != expected {
                let reason = format!(
                    "{CONFLICT_REASON_PREFIX} a block at height {height} with parent {actual}, expected {expected}"
                );
                record_conflict(&self.data_directory, &self.freshness, reason, is_proven)?;
            }
            // With an earlier slot, a retired set could confirm a child of any block.
            if actual != expected || header.slot <= self.tip.slot {
                self.sources.select_next_source();
                std::thread::sleep(CONFLICT_RETRY_DELAY);
                continue;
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
        let header = confirmed.block.get_header();
        (self.tip.height, self.tip.slot, self.tip.block_id) =
            (header.height, header.slot, confirmed.block.get_id());
        self.blocks.send(confirmed).is_ok()
    }
}

/// Halts the archive if the other chain `is_proven` to be the validators'.
fn record_conflict(
    data_directory: &Path,
    freshness: &Freshness,
    reason: String,
    is_proven: bool,
) -> anyhow::Result<()> {
    if is_proven {
        let result = Conflict::Abandoned.write_reason(data_directory, &reason);
        freshness.record_halt(reason);
        result
    } else if freshness.is_current() {
        Ok(())
    } else {
        Conflict::Disputed.write_reason(data_directory, &reason)
    }
}

/// Compares the stored chain with the validators', at the highest height that both have.
async fn compare_chains(
    data_directory: &Path,
    store: &Arc<ChainStore>,
    freshness: &Freshness,
    sources: &mut Sources,
) -> anyhow::Result<()> {
    let (validators, stored_height) = (&mut sources.fork_check.validators, store.get_confirmed_height());
    let height = validators.fetch_tip(stored_height).await.map_or(0, |tip| tip.height.min(stored_height));
    let Some(expected) = store.find_block_id(height).filter(|_| height > 0) else { return Ok(()) };
    let Some(anchor) =
        validators.fetch_anchor(height, false).await.filter(|anchor| anchor.block_id != expected)
    else {
        return Ok(());
    };
    // The validators' answers are not signed, so a halt needs a confirmation as well.
    for target in [LinkTarget::Validators { is_current: false }, LinkTarget::OtherChain] {
        if let Some(page) = sources.fetch_blocks(height, target).await
            && let Err(conflict) = check_adjacent_blocks(store, &page.blocks[..1])
        {
            return record_conflict(data_directory, freshness, conflict.to_string(), page.is_proven);
        }
    }
    let reason = format!("a validator has block {} at height {height}, expected {expected}", anchor.block_id);
    record_conflict(data_directory, freshness, reason, false)
}

/// Replaces damaged and missing blocks of the history with ancestors of the stored chain. A range that no source has
/// does not delay the later ones. While the archive is not current, it also looks for a conflict with the validators.
pub(crate) fn repair_history(
    data_directory: &Path,
    store: &Arc<ChainStore>,
    freshness: &Freshness,
    mut sources: Sources,
    runtime: &Handle,
) -> anyhow::Result<()> {
    let mut ids = LinkedIds::default();
    loop {
        sources.sets.discard_abandoned_proofs(store)?;
        if freshness.is_current() {
            Conflict::Disputed.remove_record(data_directory)?;
        } else if freshness.get_halt_reason().is_none() {
            runtime.block_on(compare_chains(data_directory, store, freshness, &mut sources))?;
        }
        let (ranges, kind) =
            (store.list_backfill_heights(), LinkKind::select_for_history(&sources.sets.history));
        ids.set_kind(kind);
        for (index, mut heights) in ranges.iter().cloned().enumerate() {
            ids.insert_next_stored_id(&ranges[index..], |height| kind.derive_id(store, height));
            while !heights.is_empty()
                && let Some(VerifiedPage { mut blocks, .. }) =
                    runtime.block_on(sources.fetch_blocks(heights.start, LinkTarget::Stored(&mut ids)))
            {
                blocks.truncate((heights.end - heights.start) as usize);
                // The stored blocks on the two sides of `heights` are then of different chains.
                if let Err(conflict) = check_adjacent_blocks(store, &blocks) {
                    freshness.record_halt(conflict.to_string());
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
