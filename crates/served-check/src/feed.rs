//! The checker's inputs. The auditor's, the committer's and the server's threads call it, and never wait for the checker.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender, bounded};
use mesa_auditor::{Auditor, BlockHeader, BlockResult, Hash, Table};
use parking_lot::Mutex;

use crate::block::{AuditedBlock, BlockOrigin, BlockState};

/// A confirmed block that does not fit the queue is dropped, and the checker starts again after the gap.
const MAX_QUEUED_BLOCKS: usize = 256;
const REPLAY_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_SAMPLE_REQUESTS: usize = 256;
const MAX_QUEUED_ANSWERS: usize = 4096;
/// Longer answers to clients are not sampled.
const MAX_SAMPLED_ANSWER_BYTES: usize = 128 << 10;
/// The start of a message, which holds its method if it is a notification.
const METHOD_PREFIX_BYTES: usize = 48;

/// Every table but the wallets and the accounts.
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
    /// Requests that got a retryable error or no answer.
    pub unanswered_count: AtomicU64,
    /// Sampled answers to other clients.
    pub client_answer_count: AtomicU64,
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
}

/// A message that the server sent to another client.
pub(crate) struct ClientAnswer {
    pub text: Vec<u8>,
    /// No block above this height was finalized when it was sent.
    pub finalized_height: u64,
}

/// Collects what the checker compares.
pub struct Feed {
    pub(crate) source: Source,
    progress: Mutex<Progress>,
    pub(crate) confirmed_blocks: (Sender<ObservedBlock>, Receiver<ObservedBlock>),
    pub(crate) client_answers: (Sender<ClientAnswer>, Receiver<ClientAnswer>),
    /// The bytes of stream notifications and of other answers that may still be sampled.
    sample_allowances: [AtomicUsize; 2],
    sample_requests: Mutex<Vec<SampleRequest>>,
    needs_tables: AtomicBool,
    pub(crate) counters: Counters,
}

impl Feed {
    /// Starts after the finalized block at `base_height`.
    pub fn new(source: Source, base_height: u64) -> Arc<Self> {
        let bounds = HeightBounds { published: base_height, announced: base_height };
        let progress = Progress {
            executed: Vec::new(),
            unfinalized: VecDeque::new(),
            confirmed: bounds,
            finalized: bounds,
        };
        Arc::new(Self {
            source,
            progress: Mutex::new(progress),
            confirmed_blocks: bounded(MAX_QUEUED_BLOCKS),
            client_answers: bounded(MAX_QUEUED_ANSWERS),
            sample_allowances: Default::default(),
            sample_requests: Mutex::default(),
            needs_tables: AtomicBool::new(true),
            counters: Counters::default(),
        })
    }

    /// Records the block that `auditor` has just executed, on any fork. It shares the result's memory.
    pub fn observe_block(
        &self,
        auditor: &Auditor,
        header_bytes: &[u8],
        payload: Bytes,
        result: Arc<BlockResult>,
    ) {
        let header = BlockHeader::decode(header_bytes).expect("the auditor has executed the block");
        let mut state = BlockState {
            result,
            global: *auditor.get_global(),
            wallet_count: auditor.get_table_length(Table::Wallets),
            account_count: auditor.get_table_length(Table::Accounts),
            sampled_wallets: Vec::new(),
            sampled_accounts: Vec::new(),
        };
        let requests = std::mem::take(&mut *self.sample_requests.lock());
        for request in requests {
            match request {
                SampleRequest::Account(id) => {
                    state.sampled_accounts.extend(auditor.find_account(id).map(|record| (id, *record)))
                }
                SampleRequest::Wallet(id) => {
                    state.sampled_wallets.extend(auditor.find_wallet(id).map(|record| (id, *record)));
                    state
                        .sampled_accounts
                        .extend(auditor.iter_wallet_accounts(id).map(|(id, record)| (id, *record)));
                }
            }
        }
        let tables = self.needs_tables.swap(false, Ordering::Relaxed).then(|| copy_small_tables(auditor));
        let block = AuditedBlock::new(
            auditor.get_head(),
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
            progress.executed.push(ObservedBlock { block: Arc::new(block), tables });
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
        for observed in progress.executed.extract_if(.., |observed| observed.block.head.height <= height) {
            if observed.block.head.compute_result_hash() == result_hash {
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
        }
    }

    /// Samples a message that the server sends to a client.
    pub fn observe_answer(&self, text: &[u8]) {
        let prefix = &text[..text.len().min(METHOD_PREFIX_BYTES)];
        let is_outcome = prefix.windows(10).any(|window| window == br#""outcomes""#);
        let take_bytes = |allowance: usize| allowance.checked_sub(text.len());
        if text.len() <= MAX_SAMPLED_ANSWER_BYTES
            && self.sample_allowances[usize::from(is_outcome)]
                .fetch_update(Ordering::Relaxed, Ordering::Relaxed, take_bytes)
                .is_ok()
        {
            let finalized_height = self.get_bounds(true).announced;
            self.client_answers.0.try_send(ClientAnswer { text: text.to_vec(), finalized_height }).ok();
        }
    }

    /// Returns the totals since the start.
    pub fn get_counters(&self) -> &Counters {
        &self.counters
    }

    /// Allows `byte_count` further bytes of each class of client answers to be sampled.
    pub(crate) fn allow_samples(&self, byte_count: usize) {
        for allowance in &self.sample_allowances {
            let bytes = allowance.load(Ordering::Relaxed) + byte_count;
            allowance.store(bytes.min(2 * MAX_SAMPLED_ANSWER_BYTES), Ordering::Relaxed);
        }
    }

    pub(crate) fn get_bounds(&self, is_finalized: bool) -> HeightBounds {
        let progress = self.progress.lock();
        if is_finalized { progress.finalized } else { progress.confirmed }
    }

    /// Returns the newest block that is executed and not yet confirmed.
    pub(crate) fn find_unconfirmed_block(&self) -> Option<Arc<AuditedBlock>> {
        Some(self.progress.lock().executed.last()?.block.clone())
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
}

fn copy_small_tables(auditor: &Auditor) -> SmallTables {
    let books =
        (0..auditor.get_table_length(Table::Markets)).flat_map(|id| [Table::Seats(id), Table::Orders(id)]);
    let tables = [Table::Assets, Table::Holds, Table::Markets].into_iter().chain(books);
    tables.map(|table| (table, auditor.get_table_bytes(table).to_vec())).collect()
}
