//! Fetches damaged and missing history from several peers at once, and stores it in order.

mod denials;
mod throttle;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, bail};
use mesa_crypto::SetHistory;
use mesa_storage::StoredBlock;
use mesa_types::ValidatorId;
use rand::seq::IndexedRandom;

use self::denials::Denials;
use self::throttle::{MAX_TRANSFER_COUNT, Throttle};
use crate::fetcher::transfer::{Completion, Transfers};
use crate::fetcher::{Fetcher, OVERDUE_TIMEOUT_DIVISOR};
use crate::peer_results::PeerResults;
use crate::peer_selector::PeerSelector;
use crate::protocol::{BlockBatch, MAX_BATCH_BLOCKS, Object, TARGET_BATCH_BYTES};
use crate::{
    ChainConflict, ChainVerifier, ConfirmationGap, LocalChain, ReceiptCheck, TrustedResult,
    check_adjacent_blocks, verify_batch,
};

/// The limit on the download rate, which leaves the disk and the network room for the log and the votes.
const BYTES_PER_SECOND: f64 = 256e6;
const IDLE_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(64);
const RANGES_PER_STEP: usize = 64;
/// A step ends after this time, so that the thread can attend to a lag.
const MAX_STEP_TIMEOUTS: u32 = 4;
/// Beyond this many batches that wait for an earlier one, only that one is requested.
const MAX_BUFFERED_BATCHES: usize = 12;
/// No transfer is overdue before this multiple of the fastest recent one, since duplicates only slow a saturated link.
const OVERDUE_DURATION_FACTOR: u32 = 3;
/// A throttled transfer is overdue after this multiple of the timeout, since a recent batch may have been far shorter.
const THROTTLED_OVERDUE_TIMEOUTS: u32 = 2;

/// The store that a backfill completes.
pub trait BackfillTarget {
    /// Returns the stored blocks.
    fn get_chain(&self) -> &dyn LocalChain;
    /// Returns the heights to fetch, as ascending disjoint ranges.
    fn list_heights(&self) -> Vec<Range<u64>>;
    /// Stores consecutive blocks that are linked to a trusted result.
    fn store_blocks(&self, blocks: &[StoredBlock]) -> anyhow::Result<()>;
    /// Reports that no holder of `heights` remains. Returns whether they count as pruned from now on.
    fn record_unavailable_heights(&self, heights: Range<u64>) -> bool;
    /// Whether consensus is behind the chain, and therefore needs the link.
    fn is_catching_up(&self) -> bool;
}

/// Consecutive heights that one request asks for.
#[derive(Default)]
struct Task {
    end_height: u64,
    /// The verified blocks, or none yet.
    blocks: Vec<StoredBlock>,
    /// The peer that has sent `blocks`.
    sender: Option<ValidatorId>,
    /// The shortest batch that has exceeded the confirmation gap. It is stored if no peer sends a better one.
    fallback_blocks: Option<Vec<StoredBlock>>,
    failed_peers: BTreeSet<ValidatorId>,
    denials: Denials,
    /// A peer has sent blocks that no results link to a trusted one.
    is_unlinked: bool,
}

/// The tasks of a step, by first height.
type Tasks = BTreeMap<u64, Task>;

pub(crate) struct Backfill {
    own_id: ValidatorId,
    pub throttle: Throttle,
    block_peers: PeerSelector,
    result_peers: PeerSelector,
    /// The number of recent blocks that fill a batch.
    batch_block_count: u64,
    /// No peer supplied the heights below this one in the current pass.
    min_height: u64,
    retry_delay: Duration,
    /// The durations of the last successful transfers.
    recent_durations: VecDeque<Duration>,
    progress: Progress,
    verifier: ChainVerifier,
    confirmation_gap: ConfirmationGap,
    trusted_results: Vec<TrustedResult>,
}

/// What was stored since the history was last complete.
#[derive(Default)]
struct Progress {
    start_time: Option<Duration>,
    block_count: usize,
    byte_count: usize,
}

impl Backfill {
    pub fn new(own_id: ValidatorId, trusted_results: Vec<TrustedResult>) -> Self {
        Self {
            own_id,
            throttle: Throttle::default(),
            block_peers: PeerSelector::default(),
            result_peers: PeerSelector::default(),
            batch_block_count: MAX_BATCH_BLOCKS as u64,
            min_height: 0,
            retry_delay: IDLE_DELAY,
            recent_durations: VecDeque::new(),
            progress: Progress::default(),
            verifier: ChainVerifier::default(),
            confirmation_gap: ConfirmationGap::default(),
            trusted_results,
        }
    }

    /// Fetches and stores the next ranges, and returns the delay before the next call.
    pub async fn run_step(
        &mut self,
        target: &impl BackfillTarget,
        fetcher: &mut Fetcher,
        sets: &SetHistory,
        peers: &[ValidatorId],
    ) -> anyhow::Result<Duration> {
        let ranges = target.list_heights();
        let mut tasks = self.plan_tasks(&ranges);
        if peers.is_empty()
            && let Some(&first_height) = tasks.keys().next()
            && Denials::default().proves_absence(sets, self.own_id)
        {
            target.record_unavailable_heights(first_height..u64::MAX);
        }
        if tasks.is_empty() || peers.is_empty() {
            return Ok(self.end_pass(fetcher.port.get_time(), tasks.is_empty()));
        }
        self.link_tasks(&mut tasks, &ranges, target, fetcher, peers).await;
        let (port, timeout) = (fetcher.port.clone(), fetcher.get_timeout());
        let (start_time, start_byte_count) = (port.get_time(), self.progress.byte_count);
        self.progress.start_time.get_or_insert(start_time);
        let (mut transfers, mut has_timed_out) = (Transfers::with_link_probe(fetcher), false);
        let (mut catch_up_time, detect_catch_up) =
            (None, || target.is_catching_up().then(|| port.get_time()));
        while port.get_time() < start_time + MAX_STEP_TIMEOUTS * transfers.get_timeout()
            && let Some(first) = tasks.first_entry()
        {
            if peers.iter().all(|peer| first.get().failed_peers.contains(peer)) {
                if first.get().fallback_blocks.is_none() {
                    has_timed_out =
                        self.skip_task(first.remove_entry(), target, &mut transfers, sets, peers).await;
                }
                break;
            }
            catch_up_time = catch_up_time.or_else(detect_catch_up);
            match catch_up_time {
                None => {
                    let overdue_delay = self.compute_overdue_delay(timeout);
                    self.start_transfers(&tasks, &mut transfers, peers, overdue_delay);
                }
                // A request cannot be cancelled, so the active transfers occupy the link even if they are abandoned.
                Some(time)
                    if !transfers.active.is_empty()
                        && port.get_time() < time + MAX_STEP_TIMEOUTS * timeout => {}
                Some(_) => break,
            }
            let deadline = port.get_time() + timeout / OVERDUE_TIMEOUT_DIVISOR / 2;
            if let Some(completion) = transfers.wait_for_completion(Some(deadline)).await {
                if self.throttle.is_active() && completion.bytes.is_ok() {
                    transfers.resume_link_probe();
                }
                self.record_completion(&mut tasks, sets, completion, timeout);
            }
            if let Err(conflict) = self.store_batches(&mut tasks, target, timeout)? {
                port.report_conflict(conflict);
                return Ok(MAX_RETRY_DELAY);
            }
            port.update_time().await;
        }
        if let Some(blocks) = tasks.pop_first().and_then(|(_, task)| task.fallback_blocks)
            && let Err(conflict) = self.store_batch(&blocks, target)?
        {
            port.report_conflict(conflict);
            return Ok(MAX_RETRY_DELAY);
        }
        let end_time = port.get_time();
        for (peer, transfer) in &transfers.active {
            self.block_peers.record_duration(*peer, end_time - transfer.start_time);
        }
        match catch_up_time.or_else(detect_catch_up) {
            Some(time) => self.throttle.record_catch_up(end_time, end_time - time),
            None => self.throttle.lower_level(),
        }
        let byte_count = self.progress.byte_count - start_byte_count;
        self.adjust_timeouts(fetcher, byte_count, has_timed_out);
        Ok(Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND)
            .saturating_sub(end_time - start_time))
    }

    /// Returns the duration after which a second peer is asked for a transfer's batch.
    fn compute_overdue_delay(&self, timeout: Duration) -> Duration {
        match self.throttle.is_active() {
            true => THROTTLED_OVERDUE_TIMEOUTS * timeout,
            false => (timeout / OVERDUE_TIMEOUT_DIVISOR).max(self.estimate_max_duration()),
        }
    }

    /// Stores and removes the first `tasks` that have their blocks. It stops at a conflict with the stored chain, and
    /// at a batch that exceeds the confirmation gap, whose sender then counts as failed after `timeout`.
    fn store_batches(
        &mut self,
        tasks: &mut Tasks,
        target: &impl BackfillTarget,
        timeout: Duration,
    ) -> anyhow::Result<Result<(), ChainConflict>> {
        while let Some(mut first) = tasks.first_entry()
            && let Some(sender) = first.get_mut().sender.take()
        {
            let (first_height, task) = (*first.key(), first.get_mut());
            let blocks = std::mem::take(&mut task.blocks);
            if self.confirmation_gap.is_exceeded_by(&blocks) {
                tracing::debug!(peer = %sender, first_height, "a batch lacks confirmations");
                self.block_peers.record_duration(sender, timeout);
                task.failed_peers.insert(sender);
                // The heights after a short batch have their own task.
                task.end_height = first_height + blocks.len() as u64;
                task.fallback_blocks = Some(blocks);
                break;
            }
            first.remove();
            if let Err(conflict) = self.store_batch(&blocks, target)? {
                return Ok(Err(conflict));
            }
        }
        Ok(Ok(()))
    }

    /// Stores `blocks` unless they conflict with the stored chain.
    fn store_batch(
        &mut self,
        blocks: &[StoredBlock],
        target: &impl BackfillTarget,
    ) -> anyhow::Result<Result<(), ChainConflict>> {
        if let Err(conflict) = check_adjacent_blocks(target.get_chain(), blocks) {
            return Ok(Err(conflict));
        }
        target.store_blocks(blocks)?;
        self.confirmation_gap.record_blocks(blocks);
        self.progress.block_count += blocks.len();
        self.progress.byte_count += count_bytes(blocks);
        Ok(Ok(()))
    }

    /// Adapts the timeouts to a step that has stored `byte_count` bytes.
    fn adjust_timeouts(&self, fetcher: &mut Fetcher, byte_count: usize, has_timed_out: bool) {
        let timeout = fetcher.get_timeout();
        match (byte_count, has_timed_out) {
            (0, true) => fetcher.raise_timeouts(),
            (0, false) => {}
            _ if self.estimate_max_duration() > timeout => fetcher.raise_timeouts(),
            _ if self.estimate_max_duration() > timeout / 2 || self.throttle.is_active() => {}
            _ => fetcher.lower_timeouts(),
        }
    }

    /// Records a task that all `peers` have failed as pruned, or else skips it in this pass. Returns whether the cause
    /// may be a timeout.
    async fn skip_task(
        &mut self,
        (first_height, mut task): (u64, Task),
        target: &impl BackfillTarget,
        transfers: &mut Transfers<'_>,
        sets: &SetHistory,
        peers: &[ValidatorId],
    ) -> bool {
        // Only the lowest defect can count as pruned. In an overlay, the connected peers are not a quorum, and may
        // lack a result that links the blocks.
        let linked_height = self.verifier.find_next_height(first_height + 1).filter(|_| task.is_unlinked);
        if self.min_height == 0 && !task.denials.resume_heights.is_empty() {
            task.denials.query_remaining_peers(transfers, sets, self.own_id, first_height, peers).await;
        }
        if let Some(height) = linked_height {
            Denials::default().query_remaining_peers(transfers, sets, self.own_id, height, peers).await;
        }
        let resume_heights = &task.denials.resume_heights;
        if let Some(&end_height) = resume_heights.iter().min()
            && task.denials.proves_absence(sets, self.own_id)
            && target.record_unavailable_heights(first_height..end_height)
        {
            return false;
        }
        // The choice is random, because a faulty peer could name the lowest or the highest height.
        let resume_height = resume_heights.choose(&mut *transfers.get_port().get_random()).copied();
        let next_height = linked_height.or(resume_height).unwrap_or(task.end_height);
        if linked_height.is_some() {
            tracing::warn!(
                first_height,
                next_height,
                "a peer has blocks from first_height on, but no peer has the results that link them to the block \
                 at next_height; to store them, add the last one that you trust to trusted_results \
                 (\"Trusted history\" in docs/storage.md)"
            );
        } else if self.min_height == 0 {
            tracing::warn!(
                first_height,
                next_height,
                "no connected peer supplies these damaged or missing blocks"
            );
        }
        self.min_height = next_height;
        resume_heights.is_empty() && !task.is_unlinked
    }

    /// Derives the result hashes of `tasks`, which are parts of `ranges`, and removes the heights that it has not reached.
    async fn link_tasks(
        &mut self,
        tasks: &mut Tasks,
        ranges: &[Range<u64>],
        target: &impl BackfillTarget,
        fetcher: &mut Fetcher,
        peers: &[ValidatorId],
    ) {
        let (Some((&first_height, _)), Some((_, last))) = (tasks.first_key_value(), tasks.last_key_value())
        else {
            return;
        };
        let (end_height, deadline) =
            (last.end_height, fetcher.port.get_time() + MAX_STEP_TIMEOUTS * fetcher.get_timeout());
        let (selector, is_catching_up) = (&mut self.result_peers, &|| target.is_catching_up());
        let mut source = PeerResults { fetcher, selector, peers, deadline, is_catching_up };
        self.verifier.discard_hashes_below(first_height);
        self.verifier.insert_trusted_results(&self.trusted_results);
        for (index, range) in ranges.iter().enumerate() {
            let needed = range.start.max(first_height)..range.end.min(end_height);
            if needed.is_empty() {
                continue;
            }
            self.verifier.insert_stored_hashes(target.get_chain(), &needed, &ranges[index..]);
            let covered_end_height = self.verifier.link_heights(needed.clone(), &mut source).await;
            if covered_end_height < needed.end {
                return tasks.retain(|height, task| {
                    task.end_height = task.end_height.min(covered_end_height);
                    *height < task.end_height
                });
            }
        }
    }

    /// Returns the time within which a transfer from an honest peer should end, by the link's recent speed.
    fn estimate_max_duration(&self) -> Duration {
        self.recent_durations
            .iter()
            .min()
            .map_or(Duration::ZERO, |duration| *duration * OVERDUE_DURATION_FACTOR)
    }

    fn plan_tasks(&self, ranges: &[Range<u64>]) -> Tasks {
        let block_count = self.throttle.limit_block_count(self.batch_block_count);
        let split_range = |range: Range<u64>| {
            let starts = (range.start.max(self.min_height)..range.end).step_by(block_count as usize);
            starts.map(move |start| {
                (start, Task { end_height: range.end.min(start + block_count), ..Task::default() })
            })
        };
        ranges.iter().cloned().flat_map(split_range).take(RANGES_PER_STEP).collect()
    }

    /// Returns the delay before the next pass over the heights.
    fn end_pass(&mut self, time: Duration, has_no_tasks: bool) -> Duration {
        let has_skipped_heights = std::mem::take(&mut self.min_height) > 0;
        if has_no_tasks
            && !has_skipped_heights
            && let Progress { start_time: Some(start_time), block_count, byte_count } =
                std::mem::take(&mut self.progress)
        {
            self.verifier = ChainVerifier::default();
            tracing::info!(block_count, byte_count, duration = ?(time - start_time), "history backfilled");
        }
        self.retry_delay =
            if has_skipped_heights { MAX_RETRY_DELAY.min(2 * self.retry_delay) } else { IDLE_DELAY };
        self.retry_delay
    }

    /// Gives the fastest idle peers the lowest tasks that have only overdue transfers or none.
    fn start_transfers(
        &self,
        tasks: &Tasks,
        transfers: &mut Transfers<'_>,
        peers: &[ValidatorId],
        overdue_delay: Duration,
    ) {
        let port = transfers.get_port().clone();
        let timely = transfers
            .active
            .values()
            .filter(|transfer| port.get_time() < transfer.start_time + overdue_delay);
        let mut requested: Vec<_> = timely.map(|transfer| transfer.object.clone()).collect();
        let mut idle_peers = self.block_peers.order_peers(peers, &mut *port.get_random());
        idle_peers.retain(|peer| !transfers.active.contains_key(peer));
        let buffered_count = tasks.values().filter(|task| !task.blocks.is_empty()).count();
        let open_tasks = tasks.iter().filter(|(_, task)| task.blocks.is_empty());
        for (start, task) in open_tasks.take(MAX_BUFFERED_BATCHES.saturating_sub(buffered_count).max(1)) {
            let object = Object::Blocks { heights: *start..task.end_height };
            if requested.len() < self.throttle.get_transfer_limit()
                && !requested.contains(&object)
                && let Some(index) = idle_peers.iter().position(|peer| !task.failed_peers.contains(peer))
            {
                transfers.start_transfer(idle_peers.remove(index), object.clone());
                requested.push(object);
            }
        }
    }

    /// Verifies a batch and adds it to its task. The heights that it lacks become a new task.
    fn record_completion(
        &mut self,
        tasks: &mut Tasks,
        sets: &SetHistory,
        completion: Completion,
        timeout: Duration,
    ) {
        let Completion { peer, object: Object::Blocks { ref heights }, duration, .. } = completion else {
            return;
        };
        let Some(task) = tasks.get_mut(&heights.start).filter(|task| task.blocks.is_empty()) else {
            return self.block_peers.record_duration(peer, duration);
        };
        let blocks = completion.decode_object().and_then(|batch| match batch {
            BlockBatch::Blocks { blocks, results, confirmation } => {
                let mut blocks =
                    verify_batch(sets, heights, blocks, (&results, &confirmation), ReceiptCheck::Verify)?;
                // The blocks are a hash chain, so one linked block links all before it.
                let prefix = self
                    .verifier
                    .find_linked_prefix(heights.start, blocks.iter().map(|stored| &stored.result));
                task.is_unlinked = self.verifier.find_next_height(heights.start) != Some(heights.start);
                blocks.truncate(prefix.context("no result hashes link its blocks to a trusted one")?);
                // A task can have become shorter since the request.
                blocks.truncate((task.end_height - heights.start) as usize);
                Ok(blocks)
            }
            denial @ (BlockBatch::Gap { next_height } | BlockBatch::GapWhileRepairing { next_height }) => {
                task.denials.record_reply(peer, heights.start, &denial);
                bail!("the peer's history resumes at height {next_height}")
            }
        });
        match blocks {
            Ok(blocks) => {
                self.recent_durations.push_front(duration);
                self.recent_durations.truncate(MAX_TRANSFER_COUNT);
                self.block_peers.record_duration(peer, duration / blocks.len() as u32);
                let block_count = blocks.len() * TARGET_BATCH_BYTES / count_bytes(&blocks).max(1);
                self.batch_block_count = block_count.clamp(1, MAX_BATCH_BLOCKS) as u64;
                let (next_height, end_height) = (heights.start + blocks.len() as u64, task.end_height);
                (task.blocks, task.sender) = (blocks, Some(peer));
                if next_height < end_height {
                    tasks.insert(next_height, Task { end_height, ..Task::default() });
                }
            }
            Err(error) => {
                tracing::debug!(%peer, ?heights, "cannot backfill: {error:#}");
                self.block_peers.record_duration(peer, timeout);
                task.failed_peers.insert(peer);
            }
        }
    }
}

fn count_bytes(blocks: &[StoredBlock]) -> usize {
    blocks.iter().map(|stored| stored.block.get_payload().len() + stored.receipts.as_bytes().len()).sum()
}
