//! The loops that extend the log with new blocks and that repair the history.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use crossbeam_channel::Sender;
use mesa_files::replace_file;
use mesa_storage::{ChainPosition, ChainStore};
use mesa_sync::{ChainConflict, ChainVerifier, check_adjacent_blocks};
use tokio::runtime::Handle;

use crate::block_log::{ArchiveLog, ConfirmedBlock};
use crate::freshness::Freshness;
use crate::sources::Sources;

/// The existence of this file keeps the archive halted. Its content only informs the operator.
const CONFLICT_FILE_NAME: &str = "abandoned-chain";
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
        let (mut verifier, mut is_tip_recent) = (ChainVerifier::default(), false);
        verifier.insert_trusted_results(&self.sources.config.trusted_results);
        while self.freshness.get_halt_reason().is_none() {
            if self.freshness.is_current() {
                self.log.mark_complete().context("cannot write the block log")?;
            }
            self.sources.tip_finder.has_been_current = self.log.has_marker;
            let fetch = self.sources.fetch_next_blocks(&self.tip, is_tip_recent, &mut verifier);
            let blocks = match self.runtime.block_on(fetch) {
                Some(Ok(blocks)) => blocks,
                Some(Err(conflict)) => {
                    return record_conflict(&self.data_directory, &self.freshness, &conflict);
                }
                None => continue,
            };
            let blocks: Vec<_> = blocks.into_iter().map(ConfirmedBlock::from).collect();
            self.sources.sets.store_new_proofs().context("cannot write the set proofs")?;
            self.log.append_blocks(&blocks).context("cannot write the block log")?;
            let has_reached_reports =
                self.freshness.has_reached_first_reports(self.tip.height + blocks.len() as u64);
            // From a block that was the validators' latest during this process, confirmations suffice.
            is_tip_recent |= has_reached_reports && self.sources.has_reached_latest_set();
            // A loaded archive may never count as current. A source's tip alone proves nothing, because it may lag.
            if self.log.was_empty && self.sources.is_at_tip && has_reached_reports {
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

/// Halts the archive, also after its next start.
fn record_conflict(
    data_directory: &Path,
    freshness: &Freshness,
    conflict: &ChainConflict,
) -> anyhow::Result<()> {
    let content = serde_json::json!({"format_version": 1, "reason": conflict.to_string()});
    let result = replace_file(&data_directory.join(CONFLICT_FILE_NAME), content.to_string().as_bytes());
    freshness.record_halt(conflict.to_string());
    Ok(result?)
}

/// Returns the reason to stay halted, if this or an earlier build has found that the stored chain is not the validators'.
pub fn read_conflict(data_directory: &Path) -> anyhow::Result<Option<String>> {
    let path = data_directory.join(CONFLICT_FILE_NAME);
    let exists = path.try_exists().with_context(|| format!("cannot read {}", path.display()))?;
    // Archives of earlier builds recognize the first three words.
    Ok(exists.then(|| {
        format!(
            "a quorum confirmed another chain, as the file {CONFLICT_FILE_NAME} records; replace this archive"
        )
    }))
}

/// Replaces damaged and missing blocks of the history with ancestors of the stored chain. A range that no source has
/// does not delay the later ones.
pub(crate) fn repair_history(
    store: &Arc<ChainStore>,
    freshness: &Freshness,
    mut sources: Sources,
    runtime: &Handle,
) -> anyhow::Result<()> {
    let mut verifier = ChainVerifier::default();
    loop {
        sources.sets.discard_unscheduled_proofs(store)?;
        let ranges = store.list_backfill_heights();
        for (index, mut heights) in ranges.iter().cloned().enumerate() {
            while !heights.is_empty() {
                verifier.insert_trusted_results(&sources.config.trusted_results);
                verifier.insert_stored_hashes(store, &(heights.start..heights.start + 1), &ranges[index..]);
                let Some(mut blocks) =
                    runtime.block_on(sources.fetch_linked_blocks(heights.start, &mut verifier))
                else {
                    break;
                };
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
