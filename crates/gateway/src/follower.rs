//! The loops that extend the log with new blocks and that repair the history.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Context;
use crossbeam_channel::Sender;
use mesa_files::replace_file;
use mesa_node::feed::protocol::FeedMessage;
use mesa_storage::{ChainPosition, ChainStore, ReadLevel, StoredBlock};
use mesa_sync::{ChainConflict, ChainVerifier, check_adjacent_blocks};
use tokio::runtime::Handle;
use tokio::sync::mpsc::Receiver;

use crate::Role;
use crate::block_log::{ArchiveLog, ConfirmedBlock};
use crate::early_outcomes::EarlyOutcomes;
use crate::execution::MAX_RUNNING_BLOCKS;
use crate::freshness::Freshness;
use crate::link::LinkEvent;
use crate::monitor::BlockMetrics;
use crate::publisher::ReceivedBlock;
use crate::sources::Sources;
use crate::upstream::{Delivery, Upstream};

/// The existence of this file keeps the archive halted. Its content only informs the operator.
const CONFLICT_FILE_NAME: &str = "abandoned-chain";
/// A gateway also polls once no block was pushed for this long.
const PUSH_TIMEOUT: Duration = Duration::from_millis(200);
/// A gateway gives early outcomes while its executors lag by up to this many blocks, after which it is catching up anyway.
pub(crate) const MAX_QUEUED_BLOCKS: usize = 192;
const REPAIR_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What sources push to a gateway.
pub(crate) struct Pushes {
    pub upstream: Upstream,
    pub events: Receiver<LinkEvent>,
    pub early_outcomes: EarlyOutcomes,
    /// Those of the links of `early_outcomes`.
    pub outcome_events: Receiver<LinkEvent>,
    pub store: Arc<ChainStore>,
}

impl Pushes {
    /// Returns verified descendants of `tip`, and meanwhile sends unconfirmed ones to `publisher`. It is safe to cancel.
    async fn receive_confirmed(
        &mut self,
        tip: &ChainPosition,
        publisher: &Sender<ReceivedBlock>,
    ) -> Option<Vec<StoredBlock>> {
        loop {
            let delivery = tokio::select! {
                event = self.events.recv() => self.upstream.handle_event(event?, tip, Instant::now()),
                event = self.outcome_events.recv() => match event? {
                    (index, Some(FeedMessage::Receipts(proof))) => {
                        self.early_outcomes.remove_published(self.store.get_position(ReadLevel::Confirmed).height);
                        self.early_outcomes.handle_proof(index, proof);
                        None
                    }
                    (index, message) => message
                        .and_then(|message| self.upstream.handle_separate_result(index, message, tip, Instant::now())),
                },
            };
            match delivery {
                Some(Delivery::Confirmed(blocks)) => return Some(blocks),
                Some(Delivery::Unconfirmed(chain)) => {
                    let block = chain.last().expect("the chain ends with the new block").clone();
                    // Behind a longer queue, the block is confirmed before its execution could start.
                    if publisher.len() < MAX_RUNNING_BLOCKS {
                        publisher.try_send(ReceivedBlock::Unconfirmed(chain)).ok();
                    }
                    self.early_outcomes.request_receipts(&block, self.upstream.list_subscribed());
                }
                None => {}
            }
        }
    }
}

pub(crate) struct Follower {
    pub data_directory: PathBuf,
    pub log: ArchiveLog,
    pub sources: Sources,
    pub freshness: Arc<Freshness>,
    pub runtime: Handle,
    /// The last block that was sent to the publisher.
    pub tip: ChainPosition,
    pub blocks: Sender<ReceivedBlock>,
    /// `None` on an archive, which only polls.
    pub pushes: Option<Pushes>,
    pub metrics: BlockMetrics,
}

impl Follower {
    /// Sends `logged_blocks` to the publisher, and then each new block, which an archive logs first. Returns after a halt.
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
        let mut poll_time = Instant::now();
        while self.freshness.get_halt_reason().is_none() {
            if self.freshness.is_current() {
                self.log.mark_complete().context("cannot write the block log")?;
            }
            self.sources.sets.has_been_current.store(self.log.has_marker, Ordering::Relaxed);
            let blocks = match self.receive_blocks(is_tip_recent, &mut verifier, &mut poll_time) {
                Some(Ok(blocks)) => blocks,
                Some(Err(conflict)) => {
                    return record_conflict(&self.data_directory, &self.freshness, &conflict);
                }
                None => continue,
            };
            self.pushes.iter_mut().for_each(|pushes| pushes.upstream.advance_tip(&blocks));
            let blocks: Vec<_> = blocks.into_iter().map(ConfirmedBlock::from).collect();
            self.sources.sets.store_new_proofs().context("cannot write the set proofs")?;
            if self.sources.config.role == Role::Archive {
                self.log.append_blocks(&blocks).context("cannot write the block log")?;
            }
            let has_reached_reports =
                self.freshness.has_reached_first_reports(self.tip.height + blocks.len() as u64);
            // From a block that was the validators' latest during this process, confirmations suffice.
            is_tip_recent |= has_reached_reports && self.sources.has_reached_current_set();
            // A loaded archive may never count as current. A source's tip alone proves nothing, because it may lag.
            if self.log.was_empty && self.sources.is_at_tip && has_reached_reports {
                self.log.mark_complete().context("cannot write the block log")?;
            }
            let results = Vec::from_iter(blocks.iter().map(|block| block.result));
            let has_confirmation = blocks.last().is_some_and(|block| block.confirmation.is_some());
            if !blocks.into_iter().all(|block| self.send_block(block)) {
                break;
            }
            if let Some(pushes) = self.pushes.as_mut().filter(|_| has_confirmation) {
                pushes.early_outcomes.handle_confirmed(&results);
            }
        }
        Ok(())
    }

    /// Returns pushed descendants of the tip, or from `poll_time` on the result of [`Sources::fetch_next_blocks`].
    fn receive_blocks(
        &mut self,
        is_tip_recent: bool,
        verifier: &mut ChainVerifier,
        poll_time: &mut Instant,
    ) -> Option<Result<Vec<StoredBlock>, ChainConflict>> {
        let accepts_pushes = is_tip_recent && self.sources.find_unproven_set().is_none();
        let Self { sources, pushes, tip, blocks, metrics, runtime, .. } = self;
        let receive_pushed = async {
            let pushes =
                pushes.as_mut().filter(|pushes| accepts_pushes && !pushes.upstream.requires_polling(tip))?;
            pushes.receive_confirmed(tip, blocks).await
        };
        let poll_sources = async {
            if Instant::now() < *poll_time {
                tokio::time::sleep_until((*poll_time).into()).await;
            }
            sources.fetch_next_blocks(tip, is_tip_recent, verifier).await
        };
        let (result, is_pushed) = runtime.block_on(async {
            tokio::select! {
                Some(blocks) = receive_pushed => (Some(Ok(blocks)), true),
                result = poll_sources => (result, false),
            }
        });
        if is_pushed {
            *poll_time = Instant::now() + PUSH_TIMEOUT;
        }
        let counter = if is_pushed { &metrics.pushed } else { &metrics.polled };
        counter.inc_by(result.iter().flatten().flatten().count() as u64);
        result
    }

    /// Returns false if the publisher has stopped.
    fn send_block(&mut self, confirmed: ConfirmedBlock) -> bool {
        let header = confirmed.block.get_header();
        (self.tip.height, self.tip.slot, self.tip.block_id) =
            (header.height, header.slot, confirmed.block.get_id());
        self.freshness.received_slot.store(header.slot.0, Ordering::Relaxed);
        self.blocks.send(ReceivedBlock::Confirmed(confirmed)).is_ok()
    }
}

/// Halts the archive, also after its next start.
pub fn record_conflict(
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
/// does not delay the later ones. The history store supplies the damaged blocks that the sources have not.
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
                if !store_repaired_blocks(store, freshness, &blocks)? {
                    return Ok(());
                }
                heights.start += blocks.len() as u64;
            }
        }
        // Each repaired block gives the result hash of its parent.
        for mut heights in store.list_damaged_heights().into_iter().rev() {
            while let Some(blocks) = sources.fetch_replacement_blocks(&heights) {
                if !store_repaired_blocks(store, freshness, &blocks)? {
                    return Ok(());
                }
                heights.end = blocks[0].block.get_header().height;
            }
        }
        std::thread::sleep(REPAIR_POLL_INTERVAL);
    }
}

/// Stores the verified, consecutive `blocks`. Returns false after a halt.
fn store_repaired_blocks(
    store: &Arc<ChainStore>,
    freshness: &Freshness,
    blocks: &[StoredBlock],
) -> anyhow::Result<bool> {
    // The stored blocks on the two sides of the defect are then of different chains.
    if let Err(conflict) = check_adjacent_blocks(store, blocks) {
        freshness.record_halt(conflict.to_string());
        return Ok(false);
    }
    store.backfill_blocks(blocks)?;
    let first_height = blocks[0].block.get_header().height;
    tracing::info!(first_height, block_count = blocks.len(), "history repaired");
    Ok(true)
}
