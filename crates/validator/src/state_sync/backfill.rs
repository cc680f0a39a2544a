//! Fetches damaged and missing history from several peers at once, and stores it in order.

mod denials;
mod restarts;
mod throttle;
pub(super) mod verification;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use mesa_crypto::SetHistory;
use mesa_storage::{ChainStore, StoredBlock};
use mesa_types::{BlockId, Slot, ValidatorId};
use rand::seq::{IndexedRandom, SliceRandom};

use self::denials::Denials;
use self::restarts::{RESTART_SLOT_RULES_VERSION, query_restart_slot};
use self::throttle::{MAX_TRANSFER_COUNT, Throttle};
use self::verification::verify_batch;
use super::chain_conflict::{LocalChain, check_adjacent_blocks};
use super::fetcher::Fetcher;
use super::fetcher::transfer::{Completion, Transfers};
use super::header_walk::HeaderWalk;
use super::linked_ids::LinkKind;
use super::protocol::{BlockBatch, Object};
use super::server::{MAX_BATCH_BLOCKS, TARGET_BATCH_BYTES};
use crate::health::Health;

/// The limit on the download rate, which leaves the disk and the network room for the log and the votes.
const BYTES_PER_SECOND: f64 = 256e6;
const IDLE_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(64);
const RANGES_PER_STEP: usize = 64;
/// A step ends after this time, so that the thread can attend to a lag.
const MAX_STEP_TIMEOUTS: u32 = 4;
/// Beyond this many batches that wait for an earlier one, only that one is requested.
const MAX_BUFFERED_BATCHES: usize = 12;
/// After this fraction of the timeout a transfer is overdue, and another peer is asked as well.
const OVERDUE_TIMEOUT_DIVISOR: u32 = 8;
/// Nor is it overdue before this multiple of the fastest recent transfer, since duplicates only slow a saturated link.
const OVERDUE_DURATION_FACTOR: u32 = 3;
/// A throttled transfer is overdue after this multiple of the timeout, since a recent batch may have been far shorter.
const THROTTLED_OVERDUE_TIMEOUTS: u32 = 2;

/// The store that a backfill completes.
pub(super) trait BackfillTarget {
    /// Returns the heights to fetch, as ascending disjoint ranges.
    fn list_heights(&self) -> Vec<Range<u64>>;
    /// Returns the id of `kind` that the stored chain has or names at `height`.
    fn find_block_id(&self, kind: LinkKind, height: u64) -> Option<BlockId>;
    fn store_blocks(&self, blocks: &[StoredBlock]) -> anyhow::Result<()>;
    /// Reports that no holder of `heights` remains. Returns whether they count as pruned from now on.
    fn record_unavailable_heights(&self, heights: Range<u64>) -> bool;
    /// Whether consensus is behind the chain, and therefore needs the link.
    fn is_catching_up(&self) -> bool {
        false
    }
    /// Whether peers may run a build that does not answer [`Object::RestartSlot`].
    fn permits_earlier_builds(&self) -> bool {
        false
    }
}

/// This validator's history.
pub(super) struct LocalHistory<'a> {
    pub store: &'a std::sync::Arc<ChainStore>,
    pub health: &'a Health,
}

impl BackfillTarget for LocalHistory<'_> {
    fn list_heights(&self) -> Vec<Range<u64>> {
        self.store.list_backfill_heights()
    }

    fn find_block_id(&self, kind: LinkKind, height: u64) -> Option<BlockId> {
        kind.derive_id(self.store, height)
    }

    fn store_blocks(&self, blocks: &[StoredBlock]) -> anyhow::Result<()> {
        check_adjacent_blocks(self.store, blocks)?;
        Ok(self.store.backfill_blocks(blocks)?)
    }

    fn record_unavailable_heights(&self, heights: Range<u64>) -> bool {
        self.store.record_pruned_heights(heights)
    }

    fn is_catching_up(&self) -> bool {
        self.health.get_status().is_catching_up
    }

    fn permits_earlier_builds(&self) -> bool {
        let tip = self.store.find_summary(self.store.get_confirmed_height());
        tip.is_some_and(|tip| tip.header.rules_version < RESTART_SLOT_RULES_VERSION)
    }
}

/// Consecutive heights that one request asks for.
#[derive(Default)]
struct Task {
    end_height: u64,
    /// The verified blocks, or none yet.
    blocks: Vec<StoredBlock>,
    failed_peers: BTreeSet<ValidatorId>,
    denials: Denials,
    /// A peer has the blocks, but none has supplied the headers that link them to the stored chain.
    is_unlinked: bool,
    /// The stake of the peers that have supplied blocks, by the id of their last one.
    holding_stakes: HashMap<BlockId, u64>,
}

/// The tasks of a step, by first height.
type Tasks = BTreeMap<u64, Task>;

pub(super) struct Backfill {
    own_id: ValidatorId,
    pub throttle: Throttle,
    /// The time per block of each peer's last transfer. Faster peers are asked first, after those not yet measured.
    block_durations: BTreeMap<ValidatorId, Duration>,
    /// The number of recent blocks that fill a batch.
    batch_block_count: u64,
    /// No peer supplied the heights below this one in the current pass.
    min_height: u64,
    retry_delay: Duration,
    /// The durations of the last successful transfers.
    recent_durations: VecDeque<Duration>,
    progress: Progress,
    walk: HeaderWalk,
    lost_header: Option<LostHeader>,
    /// The lowest slot from which a restart plan of this validator has resumed.
    restart_slot: Option<Slot>,
}

/// A block of which no holder remains, so that nothing can link those below it.
#[derive(Clone, Copy)]
struct LostHeader {
    height: u64,
    /// Up to this slot their confirmations suffice. Above it, over 1/3 of the stake must supply them.
    restart_slot: Option<Slot>,
}

/// What was stored since the history was last complete.
#[derive(Default)]
struct Progress {
    start_time: Option<Instant>,
    block_count: usize,
    byte_count: usize,
}

impl Backfill {
    pub fn new(own_id: ValidatorId, restart_slot: Option<Slot>) -> Self {
        Self {
            own_id,
            throttle: Throttle::default(),
            block_durations: BTreeMap::new(),
            batch_block_count: MAX_BATCH_BLOCKS as u64,
            min_height: 0,
            retry_delay: IDLE_DELAY,
            recent_durations: VecDeque::new(),
            progress: Progress::default(),
            walk: HeaderWalk::default(),
            lost_header: None,
            restart_slot,
        }
    }

    /// Fetches and stores the next ranges, and returns the delay before the next call.
    pub fn run_step(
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
            return Ok(self.end_pass(tasks.is_empty()));
        }
        self.link_tasks(&mut tasks, &ranges, target, fetcher, sets, peers);
        let peers = &self.list_suppliers(&tasks, sets, peers);
        let (start_time, start_byte_count, timeout) =
            (Instant::now(), self.progress.byte_count, fetcher.get_timeout());
        self.progress.start_time.get_or_insert(start_time);
        let min_overdue_delay = timeout / OVERDUE_TIMEOUT_DIVISOR;
        let (mut transfers, mut has_timed_out) = (Transfers::with_link_probe(fetcher), false);
        let (mut catch_up_time, detect_catch_up) = (None, || target.is_catching_up().then(Instant::now));
        while let Some(first) =
            tasks.first_entry().filter(|_| start_time.elapsed() < MAX_STEP_TIMEOUTS * transfers.get_timeout())
        {
            if peers.iter().all(|peer| first.get().failed_peers.contains(peer)) {
                let (first_height, mut task) = first.remove_entry();
                // Only the lowest defect can count as pruned. In an overlay, the connected peers are not a quorum.
                if self.min_height == 0 && !task.denials.resume_heights.is_empty() {
                    task.denials.query_remaining_peers(
                        &mut transfers,
                        sets,
                        self.own_id,
                        first_height,
                        peers,
                    );
                }
                let resume_heights = &task.denials.resume_heights;
                if let Some(&end_height) = resume_heights.iter().min()
                    && task.denials.proves_absence(sets, self.own_id)
                    && target.record_unavailable_heights(first_height..end_height)
                {
                    break;
                }
                let linked_height =
                    self.walk.ids.find_next_height(first_height + 1).filter(|_| task.is_unlinked);
                if let Some(height) = linked_height
                    && self.lost_header.is_none_or(|header| header.height != height)
                {
                    let mut denials = Denials::default();
                    let has_holder =
                        denials.query_remaining_peers(&mut transfers, sets, self.own_id, height, &[]);
                    // A result has no copy in the log. Its damage makes the holder `repairing`, and a removed
                    // validator sends no denial, so a proof of its absence may be impossible.
                    let is_result_lost = self.walk.ids.get_kind() == LinkKind::Result
                        && !has_holder
                        && denials.has_quorum(sets, self.own_id);
                    if is_result_lost || denials.proves_absence(sets, self.own_id) {
                        let requires_quorum = !target.permits_earlier_builds();
                        let reported_slot =
                            query_restart_slot(&mut transfers, sets, self.own_id, requires_quorum);
                        let restart_slot = reported_slot.into_iter().chain(self.restart_slot).min();
                        self.lost_header = Some(LostHeader { height, restart_slot });
                        break;
                    }
                }
                // The choice is random, because a faulty peer could name the lowest or the highest height.
                let resume_height = resume_heights.choose(&mut rand::rng()).copied();
                let next_height = linked_height.or(resume_height).unwrap_or(task.end_height);
                if self.min_height == 0 {
                    tracing::warn!(
                        first_height,
                        next_height,
                        task.is_unlinked,
                        "no connected peer supplies these damaged or missing blocks"
                    );
                }
                (self.min_height, has_timed_out) =
                    (next_height, resume_heights.is_empty() && !task.is_unlinked);
                break;
            }
            catch_up_time = catch_up_time.or_else(detect_catch_up);
            match catch_up_time {
                None => {
                    let overdue_delay = match self.throttle.is_active() {
                        true => THROTTLED_OVERDUE_TIMEOUTS * timeout,
                        false => min_overdue_delay.max(self.estimate_max_duration()),
                    };
                    self.start_transfers(&tasks, &mut transfers, peers, overdue_delay);
                }
                // A request cannot be cancelled, so the active transfers occupy the link even if they are abandoned.
                Some(time)
                    if !transfers.active.is_empty() && time.elapsed() < MAX_STEP_TIMEOUTS * timeout => {}
                Some(_) => break,
            }
            if let Some(completion) =
                transfers.wait_for_completion(Some(Instant::now() + min_overdue_delay / 2))
            {
                if self.throttle.is_active() && completion.bytes.is_ok() {
                    transfers.resume_link_probe();
                }
                self.record_completion(&mut tasks, sets, completion, timeout);
            }
            while let Some(first) = tasks.first_entry().filter(|first| !first.get().blocks.is_empty()) {
                let blocks = first.remove().blocks;
                target.store_blocks(&blocks)?;
                self.progress.block_count += blocks.len();
                self.progress.byte_count += count_bytes(&blocks);
            }
        }
        self.block_durations
            .extend(transfers.active.iter().map(|(peer, transfer)| (*peer, transfer.start_time.elapsed())));
        let (byte_count, timeout) = (self.progress.byte_count - start_byte_count, fetcher.get_timeout());
        match catch_up_time.or_else(detect_catch_up) {
            Some(time) => self.throttle.record_catch_up(time.elapsed()),
            None => self.throttle.lower_level(),
        }
        match (byte_count, has_timed_out) {
            (0, true) => fetcher.raise_timeouts(),
            (0, false) => {}
            _ if self.estimate_max_duration() > timeout => fetcher.raise_timeouts(),
            _ if self.estimate_max_duration() > timeout / 2 || self.throttle.is_active() => {}
            _ => fetcher.lower_timeouts(),
        }
        Ok(Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND).saturating_sub(start_time.elapsed()))
    }

    /// Derives the block ids of `tasks`, which are parts of `ranges`, and removes those for which the time does not suffice.
    fn link_tasks(
        &mut self,
        tasks: &mut Tasks,
        ranges: &[Range<u64>],
        target: &impl BackfillTarget,
        fetcher: &mut Fetcher,
        sets: &SetHistory,
        peers: &[ValidatorId],
    ) {
        let (Some((&first_height, _)), Some((_, last))) = (tasks.first_key_value(), tasks.last_key_value())
        else {
            return;
        };
        let (end_height, deadline) =
            (last.end_height, Instant::now() + MAX_STEP_TIMEOUTS * fetcher.get_timeout());
        let kind = LinkKind::select_for_history(sets);
        self.walk.ids.set_kind(kind);
        self.walk.ids.discard_ids_below(first_height);
        for (index, range) in ranges.iter().enumerate() {
            let needed = range.start.max(first_height)..range.end.min(end_height);
            if needed.is_empty() {
                continue;
            }
            self.walk
                .ids
                .insert_next_stored_id(&ranges[index..], |height| target.find_block_id(kind, height));
            let is_interrupted = || Instant::now() >= deadline || target.is_catching_up();
            if !self.walk.link_heights(fetcher, sets, peers, &needed, is_interrupted) {
                return tasks.retain(|height, _| *height < needed.start);
            }
        }
    }

    /// Returns `peers`, and the other members too if the first of `tasks` may need holders with over 1/3 of the stake.
    /// In an overlay, the connected peers have less.
    fn list_suppliers(&self, tasks: &Tasks, sets: &SetHistory, peers: &[ValidatorId]) -> Vec<ValidatorId> {
        let (mut suppliers, committee) = (BTreeSet::from_iter(peers.iter().copied()), sets.get_latest());
        if let Some(header) = self.lost_header.filter(|header| header.restart_slot.is_some())
            && tasks.keys().next().is_some_and(|height| *height < header.height)
        {
            let ids = (0..committee.get_validator_count() as u16).map(ValidatorId);
            suppliers.extend(ids.filter(|id| *id != self.own_id && committee.get_stake(*id) > 0));
        }
        Vec::from_iter(suppliers)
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
    fn end_pass(&mut self, has_no_tasks: bool) -> Duration {
        self.lost_header = None;
        let has_skipped_heights = std::mem::take(&mut self.min_height) > 0;
        if has_no_tasks
            && !has_skipped_heights
            && let Progress { start_time: Some(start_time), block_count, byte_count } =
                std::mem::take(&mut self.progress)
        {
            self.walk = HeaderWalk::default();
            tracing::info!(block_count, byte_count, duration = ?start_time.elapsed(), "history backfilled");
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
        let timely =
            transfers.active.values().filter(|transfer| transfer.start_time.elapsed() < overdue_delay);
        let mut requested: Vec<_> = timely.map(|transfer| transfer.object.clone()).collect();
        let mut idle_peers: Vec<_> =
            peers.iter().filter(|peer| !transfers.active.contains_key(peer)).collect();
        idle_peers.shuffle(&mut rand::rng());
        idle_peers.sort_by_key(|peer| self.block_durations.get(peer));
        let buffered_count = tasks.values().filter(|task| !task.blocks.is_empty()).count();
        let open_tasks = tasks.iter().filter(|(_, task)| task.blocks.is_empty());
        for (start, task) in open_tasks.take(MAX_BUFFERED_BATCHES.saturating_sub(buffered_count).max(1)) {
            let object = Object::Blocks { heights: *start..task.end_height };
            if requested.len() < self.throttle.get_transfer_limit()
                && !requested.contains(&object)
                && let Some(index) = idle_peers.iter().position(|peer| !task.failed_peers.contains(peer))
            {
                transfers.start_transfer(*idle_peers.remove(index), object.clone());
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
        let Completion { peer, object: Object::Blocks { heights }, duration, bytes } = completion else {
            return;
        };
        let Some(task) = tasks.get_mut(&heights.start).filter(|task| task.blocks.is_empty()) else {
            self.block_durations.insert(peer, duration);
            return;
        };
        let blocks = bytes.and_then(|bytes| match borsh::from_slice(&bytes)? {
            BlockBatch::Blocks { blocks, results, confirmation } => {
                let blocks = verify_batch(sets, &heights, blocks, &results, &confirmation)?;
                // The blocks are a hash chain, so the last one decides for all.
                let (StoredBlock { block: last, result, .. }, committee) =
                    (&blocks[blocks.len() - 1], sets.get_latest());
                let link = self.walk.ids.get_kind().compute_link(
                    &committee.get_chain_id(),
                    last.get_header(),
                    result,
                );
                let (actual, height) = (link.id, last.get_header().height);
                let holding_stake = task.holding_stakes.entry(actual).or_default();
                *holding_stake += committee.get_stake(peer);
                let is_exempt = self.lost_header.is_some_and(|header| {
                    self.walk.ids.find_next_height(height) == Some(header.height)
                        && (header.restart_slot.is_none_or(|slot| last.get_header().slot <= slot)
                            || *holding_stake > committee.get_set().list_stakes().iter().sum::<u64>() / 3)
                });
                let expected = self.walk.ids.get_id(height).or(is_exempt.then_some(actual));
                task.is_unlinked = expected.is_none();
                anyhow::ensure!(
                    expected == Some(actual),
                    "block {height} is {actual}, expected {expected:?}"
                );
                Ok(blocks)
            }
            denial @ (BlockBatch::Gap { next_height } | BlockBatch::GapWhileRepairing { next_height }) => {
                task.denials.record_reply(peer, heights.start, &denial);
                anyhow::bail!("the peer's history resumes at height {next_height}")
            }
        });
        match blocks {
            Ok(blocks) => {
                self.recent_durations.push_front(duration);
                self.recent_durations.truncate(MAX_TRANSFER_COUNT);
                self.block_durations.insert(peer, duration / blocks.len() as u32);
                let block_count = blocks.len() * TARGET_BATCH_BYTES / count_bytes(&blocks).max(1);
                self.batch_block_count = block_count.clamp(1, MAX_BATCH_BLOCKS) as u64;
                let next_height = heights.start + blocks.len() as u64;
                task.blocks = blocks;
                if next_height < heights.end {
                    tasks.insert(next_height, Task { end_height: heights.end, ..Task::default() });
                }
            }
            Err(error) => {
                tracing::debug!(%peer, ?heights, "cannot backfill: {error:#}");
                self.block_durations.insert(peer, timeout);
                task.failed_peers.insert(peer);
            }
        }
    }
}

fn count_bytes(blocks: &[StoredBlock]) -> usize {
    blocks.iter().map(|stored| stored.block.get_payload().len() + stored.receipts.as_bytes().len()).sum()
}
