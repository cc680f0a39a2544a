//! The input of the reference and the checker. The auditor's and the committer's threads call it, and never wait for the checker.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender, bounded};
use mesa_auditor::records::{Account, Global, Wallet};
use mesa_auditor::{Auditor, BlockHeader, BlockResult, Hash, Table, ValidatorSet};
use parking_lot::Mutex;

use crate::block::{AuditedBlock, BlockOrigin, BlockState};
use crate::hold_copy::HoldChunk;
use crate::reference::Reference;

/// A confirmed block that does not fit the queue is dropped, and the checker starts again after the gap.
const MAX_QUEUED_BLOCKS: usize = 256;
const REPLAY_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_SAMPLE_REQUESTS: usize = 256;
/// A validator's auditor copies at most 8 MiB of holds per block.
const MAX_CHUNK_HOLD_COUNT: usize = 1 << 18;

/// The assets and the markets, with their seats and orders.
pub(crate) type SmallTables = BTreeMap<Table, Vec<u8>>;

/// Where the checked validator runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// In this process. The feed learns of each confirmation and finalization just before the server does.
    Local,
    /// Elsewhere, and possibly on another build. The feed follows its blocks with a delay.
    Remote,
}

/// Totals since the start.
#[derive(Debug, Default)]
pub struct Counters {
    /// Messages that the checker received from the server and examined.
    pub answer_count: AtomicU64,
    /// Requests that got a retryable error, no answer, or a remote answer at a height that the feed did not reach.
    pub unanswered_count: AtomicU64,
    /// Wrong answers.
    pub mismatch_count: AtomicU64,
    /// The CPU time of the checker's thread.
    pub cpu_time_us: AtomicU64,
}

pub(crate) enum SampleRequest {
    /// The wallet and all of its accounts.
    Wallet(u32),
    Account(u32),
}

pub(crate) struct ObservedBlock {
    pub block: Arc<AuditedBlock>,
    pub tables: Option<SmallTables>,
    pub holds: Option<HoldChunk>,
}

/// The heights between which the server's latest block at one commitment lies.
#[derive(Clone, Copy)]
pub(crate) struct HeightBounds {
    pub published: u64,
    pub announced: u64,
}

impl HeightBounds {
    /// The server is told of `height` next, so it has the height that was announced before.
    fn announce_height(&mut self, height: u64) {
        *self = Self { published: self.announced, announced: self.announced.max(height) };
    }
}

struct Progress {
    /// The blocks above the confirmed one, on every fork. Consensus bounds their number.
    executed: Vec<ObservedBlock>,
    /// The confirmed blocks above the finalized one.
    unfinalized: VecDeque<(Hash, u64)>,
    confirmed: HeightBounds,
    finalized: HeightBounds,
    /// The validator sets in the confirmed states since the start, and the slot of the last such state.
    sets: Vec<Arc<ValidatorSet>>,
    confirmed_slot: u64,
}

/// What [`Feed::sample_state`] read from the auditor after a block.
pub struct StateSample {
    global: Global,
    wallet_count: u32,
    account_count: u32,
    sampled_wallets: Vec<(u32, Wallet)>,
    sampled_accounts: Vec<(u32, Account)>,
    pub(crate) tables: Option<SmallTables>,
    pub(crate) holds: Option<HoldChunk>,
}

/// Collects what the checker compares.
pub struct Feed {
    pub(crate) source: Source,
    progress: Mutex<Progress>,
    pub(crate) confirmed_blocks: (Sender<ObservedBlock>, Receiver<ObservedBlock>),
    reference: Option<Arc<Reference>>,
    /// Whether a checker takes `confirmed_blocks`.
    is_sampled: bool,
    sample_requests: Mutex<Vec<SampleRequest>>,
    needs_tables: AtomicBool,
    /// The first index of the requested chunk of holds.
    requested_hold_index: Mutex<Option<usize>>,
    max_chunk_hold_count: usize,
    /// The last page of blocks from a remote server: when it was requested, and the confirmed height that it reported.
    last_page: Mutex<Option<(Instant, u64)>>,
    pub(crate) counters: Counters,
}

impl Feed {
    /// Starts after the finalized block at `base_height`.
    pub fn new(source: Source, base_height: u64) -> Arc<Self> {
        Arc::new(Self::build_feed(source, base_height))
    }

    /// Starts at a new `reference`, and keeps it up to date. `is_sampled` says whether a checker runs too.
    pub fn from_reference(reference: Arc<Reference>, is_sampled: bool) -> Arc<Self> {
        let feed = Self::build_feed(Source::Local, reference.get_base_height());
        Arc::new(Self {
            reference: Some(reference),
            is_sampled,
            needs_tables: is_sampled.into(),
            requested_hold_index: Mutex::new(is_sampled.then_some(0)),
            ..feed
        })
    }

    #[cfg(test)]
    pub(crate) fn with_chunk_size(base_height: u64, max_chunk_hold_count: usize) -> Self {
        Self { max_chunk_hold_count, ..Self::build_feed(Source::Local, base_height) }
    }

    fn build_feed(source: Source, base_height: u64) -> Self {
        let bounds = HeightBounds { published: base_height, announced: base_height };
        let progress = Progress {
            executed: Vec::new(),
            unfinalized: VecDeque::new(),
            confirmed: bounds,
            finalized: bounds,
            sets: Vec::new(),
            confirmed_slot: 0,
        };
        Self {
            source,
            progress: Mutex::new(progress),
            confirmed_blocks: bounded(MAX_QUEUED_BLOCKS),
            reference: None,
            is_sampled: true,
            sample_requests: Mutex::default(),
            needs_tables: AtomicBool::new(true),
            requested_hold_index: Mutex::new(Some(0)),
            // No vote waits for a replay, and an ended chain has no later block for a further chunk.
            max_chunk_hold_count: if source == Source::Local { MAX_CHUNK_HOLD_COUNT } else { usize::MAX },
            last_page: Mutex::default(),
            counters: Counters::default(),
        }
    }

    /// Records the block that `auditor` has just executed, on any fork. It shares the result's memory.
    pub fn observe_block(
        &self,
        auditor: &Auditor,
        header_bytes: &[u8],
        payload: Bytes,
        result: Arc<BlockResult>,
    ) {
        self.record_block(self.sample_state(auditor), header_bytes, payload, result);
    }

    /// The first half of [`Self::observe_block`], which needs the block's records but not its result.
    pub fn sample_state(&self, auditor: &Auditor) -> StateSample {
        let mut state = StateSample {
            global: *auditor.get_global(),
            wallet_count: auditor.get_table_length(Table::Wallets),
            account_count: auditor.get_table_length(Table::Accounts),
            sampled_wallets: Vec::new(),
            sampled_accounts: Vec::new(),
            tables: None,
            holds: None,
        };
        let requests = std::mem::take(&mut *self.sample_requests.lock());
        // A record that fails its verification is not sampled. The next block that uses it restarts the node.
        let read_account = |id| Some((id, auditor.read_account(id).ok()??));
        for request in requests {
            match request {
                SampleRequest::Account(id) => state.sampled_accounts.extend(read_account(id)),
                SampleRequest::Wallet(id) => {
                    let Ok(Some(wallet)) = auditor.read_wallet(id) else { continue };
                    state.sampled_wallets.push((id, wallet));
                    state
                        .sampled_accounts
                        .extend(std::iter::successors(read_account(wallet.last_account), |(_, account)| {
                            read_account(account.previous_account)
                        }));
                }
            }
        }
        state.tables = self.needs_tables.swap(false, Ordering::Relaxed).then(|| copy_small_tables(auditor));
        let hold_index = self.requested_hold_index.lock().take();
        state.holds = hold_index.map(|index| HoldChunk::copy_from(auditor, index, self.max_chunk_hold_count));
        state
    }

    /// The second half of [`Self::observe_block`].
    pub fn record_block(
        &self,
        sample: StateSample,
        header_bytes: &[u8],
        payload: Bytes,
        result: Arc<BlockResult>,
    ) {
        let header = BlockHeader::decode(header_bytes).expect("the auditor has executed the block");
        let StateSample {
            global,
            wallet_count,
            account_count,
            sampled_wallets,
            sampled_accounts,
            tables,
            holds,
        } = sample;
        let state =
            BlockState { result, global, wallet_count, account_count, sampled_wallets, sampled_accounts };
        let block = AuditedBlock::new(
            state.result.head,
            header,
            header_bytes.to_vec(),
            payload,
            BlockOrigin::Auditor(state),
        );
        let mut progress = self.progress.lock();
        // A block that runs again keeps the samples of its first run.
        if header.height > progress.confirmed.announced
            && progress.executed.iter().all(|other| other.block.head != block.head)
        {
            progress.executed.push(ObservedBlock { block: Arc::new(block), tables, holds });
        }
    }

    /// Passes an observed block, whose result is `result_hash`, to the checker. Call it for each confirmed block in
    /// order: after the server has the preceding one, and before it has this one.
    pub fn confirm_block(&self, block_id: Hash, height: u64, result_hash: Hash) {
        // A replay can outrun the checker, and unlike a validator it may wait.
        let deadline = Instant::now() + REPLAY_WAIT_TIMEOUT;
        while self.source == Source::Remote && self.confirmed_blocks.0.is_full() && Instant::now() < deadline
        {
            std::thread::sleep(Duration::from_millis(1));
        }
        let mut progress = self.progress.lock();
        if height <= progress.confirmed.announced {
            return;
        }
        progress.confirmed.announce_height(height);
        progress.unfinalized.push_back((block_id, height));
        let last_run = progress.executed.iter().rfind(|observed| observed.block.head.block_id == block_id);
        if let Some((reference, observed)) = self.reference.as_ref().zip(last_run) {
            reference.push_block(&observed.block);
        }
        if let Some(block) = last_run.map(|observed| observed.block.clone()) {
            progress.confirmed_slot = block.head.slot;
            if let Some(governance) =
                block.get_state().and_then(|state| state.result.get_settings()[1].governance.as_ref())
                && governance.set.number > progress.sets.last().map_or(0, |set| set.number)
            {
                progress.sets.push(governance.set.clone());
            }
        }
        for observed in progress.executed.extract_if(.., |observed| observed.block.head.height <= height) {
            if self.is_sampled && observed.block.head.compute_result_hash() == result_hash {
                self.confirmed_blocks.0.try_send(observed).ok();
            }
        }
    }

    /// Call it before the server finalizes a confirmed block.
    pub fn finalize_block(&self, block_id: &Hash) {
        let mut progress = self.progress.lock();
        if let Some(position) = progress.unfinalized.iter().position(|(id, _)| id == block_id) {
            let (_, height) = progress.unfinalized[position];
            progress.unfinalized.drain(..=position);
            progress.finalized.announce_height(height);
            // The auditor's thread takes this lock too.
            drop(progress);
            self.reference.iter().for_each(|reference| reference.finalize_height(height));
        }
    }

    /// Returns the totals since the start.
    pub fn get_counters(&self) -> &Counters {
        &self.counters
    }

    /// Returns the validator sets of the confirmed states since the start, and the slot of the last such state.
    pub(crate) fn list_sets(&self) -> (Vec<Arc<ValidatorSet>>, u64) {
        let progress = self.progress.lock();
        (progress.sets.clone(), progress.confirmed_slot)
    }

    pub(crate) fn get_bounds(&self, is_finalized: bool) -> HeightBounds {
        let progress = self.progress.lock();
        if is_finalized { progress.finalized } else { progress.confirmed }
    }

    /// Asks for records as of the next executed block.
    pub(crate) fn request_samples(&self, requests: impl Iterator<Item = SampleRequest>) {
        let mut queued = self.sample_requests.lock();
        let capacity = MAX_SAMPLE_REQUESTS - queued.len();
        queued.extend(requests.take(capacity));
    }

    /// Asks for a copy of the small tables as of the next executed block.
    pub(crate) fn request_tables(&self) {
        self.needs_tables.store(true, Ordering::Relaxed);
    }

    /// Asks for a chunk of holds from `first_index` on, as of the next executed block.
    pub(crate) fn request_holds(&self, first_index: usize) {
        *self.requested_hold_index.lock() = Some(first_index);
    }

    /// Records that a remote server's blocks ended at `served_height` when it answered a request of `request_time`.
    pub fn record_page(&self, request_time: Instant, served_height: u64) {
        *self.last_page.lock() = Some((request_time, served_height));
    }

    pub(crate) fn get_last_page(&self) -> Option<(Instant, u64)> {
        *self.last_page.lock()
    }
}

pub(crate) fn copy_small_tables(auditor: &Auditor) -> SmallTables {
    let books =
        (0..auditor.get_table_length(Table::Markets)).flat_map(|id| [Table::Seats(id), Table::Orders(id)]);
    let tables = [Table::Assets, Table::Markets].into_iter().chain(books);
    tables.map(|table| (table, auditor.get_table_bytes(table).to_vec())).collect()
}
