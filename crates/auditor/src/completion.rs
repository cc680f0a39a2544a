//! The part of a block's checks and hashing that reads no state, and so may overlap the next block's programs.

use std::sync::{Arc, LazyLock, OnceLock};

use parking_lot::Mutex;
use rayon::{Scope, ThreadPool, ThreadPoolBuilder};

use crate::Hash;
use crate::auditor::{BlockResult, Head};
use crate::block::CheckedBlock;
use crate::book_table::BookJournal;
use crate::commitment::Commitment;
use crate::fault::Fault;
use crate::invariants::{
    Execution, ExpectedLogs, History, StateExcerpt, Summaries, Verdict, Violation, merge_verdicts,
};
use crate::receipts::Receipts;
use crate::records::Global;
use crate::segments::SubtreeRoots;
use crate::state::{State, StateChanges};

/// Smaller blocks, of up to about 300 transactions, stay on the calling thread, because waking `HASH_POOL` would take
/// about as long as its share of the work.
const MIN_PARALLEL_RECEIPT_BYTES: usize = 48 << 10;

/// Verifies the groups of the blocks, and hashes and checks them. On the global pool these tasks would wait behind signature batches.
pub(crate) static HASH_POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let builder =
        ThreadPoolBuilder::new().num_threads(3).thread_name(|index| format!("auditor-hash-{index}"));
    builder.build().expect("cannot start the auditor's hashing threads")
});

type ResultHandler = Box<dyn FnOnce(Result<BlockResult, Violation>) + Send>;

/// What the tasks of one block have computed so far.
#[derive(Default)]
struct Outputs {
    receipts_hash: Option<Hash>,
    summary_verdict: Option<Verdict>,
    market_verdict: Option<Verdict>,
    payment_verdict: Option<Verdict>,
    handle_result: Option<ResultHandler>,
}

/// The inputs of a block's checks and hashing, after its programs have run.
pub(crate) struct AppliedBlock {
    pub block: CheckedBlock,
    pub receipts: Receipts,
    pub global: Global,
    pub parent: Head,
    /// At the parent. No other block uses it until `head` is set.
    pub commitment: Arc<Commitment>,
    /// Like `commitment`.
    pub history: Arc<Mutex<History>>,
    pub head: Arc<OnceLock<Head>>,
    /// Set before `head`.
    pub changes: Arc<OnceLock<StateChanges>>,
    /// The number of the block's ancestors that can be undone.
    pub unfinalized_count: usize,
    pub fault: Option<Fault>,
}

/// Shared by the tasks of one block. The last one to drop it assembles the result.
struct Completion {
    applied: AppliedBlock,
    outputs: Mutex<Outputs>,
}

/// A block that [`Auditor::start_block`](crate::Auditor::start_block) has applied. It cannot complete while this exists.
pub struct PendingBlock(Arc<Completion>);

impl PendingBlock {
    /// Returns once `state` has been read. The commitment and `summaries` are updated whatever the verdict.
    pub(crate) fn start_tasks(
        applied: AppliedBlock,
        state: &State,
        journal: BookJournal,
        summaries: &mut Summaries,
    ) -> Self {
        let completion = Arc::new(Completion { applied, outputs: Mutex::default() });
        let AppliedBlock {
            ref block,
            ref receipts,
            ref commitment,
            ref history,
            unfinalized_count,
            fault,
            ..
        } = completion.applied;
        // The first task that needs one of these computes it.
        let account_writes = LazyLock::new(|| state.accounts.list_writes());
        let accounts = LazyLock::new(|| Arc::new(state.accounts.collect_changes(&account_writes)));
        let wallets = LazyLock::new(|| Arc::new(state.wallets.list_changes()));
        let minor = LazyLock::new(|| Arc::new(state.list_minor_changes()));
        HASH_POOL.in_place_scope(|scope| {
            completion.start_task(scope, || {
                let storage = state.accounts.get_storage();
                let groups =
                    storage.store_groups(&account_writes.indexes, block.header.height, unfinalized_count);
                move |completion| completion.applied.commitment.accounts.lock().update_groups(&groups)
            });
            completion.start_task(scope, || {
                let filter = &mut history.lock().acceptance_filter;
                let mut excerpt = StateExcerpt::new(state, filter, block, receipts);
                let (wallets, accounts, minor) = (wallets.clone(), accounts.clone(), minor.clone());
                excerpt.add_policies(state, filter, &wallets.before, &accounts.after);
                let payment_logs = ExpectedLogs::new(&state.extensions, &minor.extensions, block, receipts);
                move |completion| {
                    let AppliedBlock { block, receipts, history, .. } = &completion.applied;
                    let execution = Execution { state: &excerpt, changes: &minor, block, receipts, fault };
                    let verdict =
                        execution.check_payments(&wallets, &accounts, payment_logs, &mut history.lock());
                    completion.outputs.lock().payment_verdict = Some(verdict);
                }
            });
            completion.start_task(scope, || {
                let storage = state.wallets.get_storage();
                let groups = storage.store_groups(&wallets.indexes, block.header.height, unfinalized_count);
                move |completion| {
                    completion.applied.commitment.wallets.lock().update_groups(&groups);
                    let hash = completion.applied.receipts.compute_hash();
                    completion.outputs.lock().receipts_hash = Some(hash);
                }
            });
            // These read what the programs have left in this core's cache.
            commitment.minor.lock().update_tables(state, &minor);
            let verdict =
                Execution { state, changes: &minor, block, receipts, fault }.check_summaries(summaries);
            completion.outputs.lock().summary_verdict = Some(verdict);
        });
        let (wallets, accounts, minor) = (wallets.clone(), accounts.clone(), minor.clone());
        completion.spawn_task(move |completion| {
            let AppliedBlock { block, receipts, commitment, changes, .. } = &completion.applied;
            let execution = Execution { state: &*accounts, changes: &minor, block, receipts, fault };
            let (books, verdict) =
                commitment.books.lock().apply_block(&journal, execution, completion.is_parallel());
            changes.get_or_init(|| StateChanges { wallets, accounts, minor, books: books.into() });
            completion.outputs.lock().market_verdict = Some(verdict);
        });
        Self(completion)
    }

    /// Passes the result to `handle_result`, on any thread and before the result of the next block. That function must
    /// not wait for the auditor.
    pub fn deliver_result(self, handle_result: impl FnOnce(Result<BlockResult, Violation>) + Send + 'static) {
        self.0.outputs.lock().handle_result = Some(Box::new(handle_result));
    }
}

impl Completion {
    fn is_parallel(&self) -> bool {
        self.applied.receipts.bytes.len() >= MIN_PARALLEL_RECEIPT_BYTES
    }

    /// Runs `task`, which reads no state. Nothing waits for it but the next block's tasks.
    fn spawn_task(self: &Arc<Self>, task: impl FnOnce(&Self) + Send + 'static) {
        if !self.is_parallel() {
            return task(self);
        }
        let completion = self.clone();
        HASH_POOL.spawn(move || task(&completion));
    }

    /// Runs `read_state` within `scope`, and then the function that it returns, for which `scope` does not wait.
    fn start_task<'scope, F: FnOnce(&Self) + Send + 'static>(
        self: &Arc<Self>,
        scope: &Scope<'scope>,
        read_state: impl FnOnce() -> F + Send + 'scope,
    ) {
        if !self.is_parallel() {
            return read_state()(self);
        }
        let completion = self.clone();
        scope.spawn(move |_| completion.spawn_task(read_state()));
    }
}

impl Drop for Completion {
    fn drop(&mut self) {
        let Outputs {
            summary_verdict: Some(summary_verdict),
            receipts_hash: Some(receipts_hash),
            market_verdict: Some(market_verdict),
            payment_verdict: Some(payment_verdict),
            handle_result,
        } = std::mem::take(self.outputs.get_mut())
        else {
            // A task has panicked.
            return;
        };
        let AppliedBlock { block, receipts, global, parent, commitment, changes, .. } = &mut self.applied;
        let changes = changes.get().expect("the markets' task has set them").clone();
        let head = Head {
            chain_id: parent.chain_id,
            slot: block.header.slot,
            height: block.header.height,
            block_id: block.block_id,
            parent_result_hash: parent.compute_result_hash(),
            state_hash: commitment.compute_state_hash(global),
            receipts_hash,
        };
        if let Some(handle_result) = handle_result {
            let verdict = merge_verdicts([summary_verdict, market_verdict, payment_verdict])
                .map_err(|violation| *violation);
            let subtrees = SubtreeRoots::from_commitment(commitment, &changes);
            let receipts = std::mem::take(receipts);
            handle_result(verdict.map(|()| BlockResult::new(head, receipts, changes, *global, subtrees)));
        }
        self.applied.head.get_or_init(|| head);
    }
}
