//! The stateful second stage: execution, hashing and undo.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::Path;
use std::sync::{Arc, LazyLock};

use rayon::{Scope, ThreadPool, ThreadPoolBuilder};

use crate::block::{BlockChecker, CheckedBlock};
use crate::commitment::Commitment;
use crate::fault::Fault;
use crate::genesis::GenesisValidators;
use crate::invariants::{Execution, Summaries, Verdict, Violation, merge_verdicts};
use crate::receipts::Receipts;
use crate::signatures::Verifier;
use crate::snapshot::{self, SnapshotError};
use crate::state::{Settings, State, StateChanges, TableChanges};
use crate::transaction::Instruction;
use crate::{Hash, ZERO, hash_parts, programs};

/// Smaller blocks, of up to about 300 transactions, stay on the calling thread, because waking `HASH_POOL` would take
/// about as long as its share of the work.
const MIN_PARALLEL_RECEIPT_BYTES: usize = 48 << 10;

/// Hashes and checks the payments while the calling thread checks the markets.
/// On the global pool these tasks would wait behind the next
/// block's signature batches.
static HASH_POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let builder =
        ThreadPoolBuilder::new().num_threads(3).thread_name(|index| format!("auditor-hash-{index}"));
    builder.build().expect("cannot start the auditor's hashing threads")
});

/// Spawns `task` if `is_parallel`, and otherwise runs it.
fn start_task<'scope>(scope: &Scope<'scope>, is_parallel: bool, task: impl FnOnce() + Send + 'scope) {
    if is_parallel { scope.spawn(|_| task()) } else { task() }
}

/// The last executed block. It is also the header of a snapshot (specification section 7).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the specification or the error message describes each member")]
pub struct Head {
    pub chain_id: Hash,
    pub slot: u64,
    pub height: u64,
    pub block_id: Hash,
    pub parent_result_hash: Hash,
    pub state_hash: Hash,
    pub receipts_hash: Hash,
}

impl Head {
    /// Returns the hash that validators vote on for this block.
    pub fn compute_result_hash(&self) -> Hash {
        hash_parts(&[
            b"mesa-result",
            &self.parent_result_hash,
            &self.block_id,
            &self.state_hash,
            &self.receipts_hash,
        ])
    }
}

/// The result of one block (specification section 5).
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the specification or the error message describes each member")]
pub struct BlockResult {
    pub block_id: Hash,
    pub result_hash: Hash,
    pub state_hash: Hash,
    pub receipts_hash: Hash,
    /// The concatenated receipts, the block receipt last.
    pub receipt_bytes: Vec<u8>,
    receipt_offsets: Vec<usize>,
    /// Shared with the undo log.
    changes: Arc<StateChanges>,
}

impl BlockResult {
    /// Yields each table that the block wrote, without allocating: wallets, accounts, assets, holds, markets,
    /// policies, and then the seats and the orders of each market.
    pub fn iter_changes(&self) -> impl Iterator<Item = TableChanges<'_>> {
        self.changes.iter_tables()
    }

    /// Returns the settings before and after the block.
    pub fn get_settings(&self) -> &[Settings; 2] {
        &self.changes.minor.settings
    }

    /// Returns the bytes of the receipt at `index`, in constant time. The block receipt is the last.
    pub fn find_receipt(&self, index: usize) -> Option<&[u8]> {
        self.receipt_bytes.get(*self.receipt_offsets.get(index)?..*self.receipt_offsets.get(index + 1)?)
    }

    /// Yields the bytes of each receipt, the block receipt last.
    pub fn iter_receipts(&self) -> impl Iterator<Item = &[u8]> {
        self.receipt_offsets.windows(2).map(|range| &self.receipt_bytes[range[0]..range[1]])
    }
}

/// Why a block has no result. The auditor's state is unchanged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the specification or the error message describes each member")]
pub enum ExecuteError {
    #[error("block has parent_id {}, expected {}", hex::encode(.actual), hex::encode(.expected))]
    WrongParent { expected: Hash, actual: Hash },
    #[error("the block has an approve_change instruction, which cannot be executed without the genesis")]
    MissingGenesis,
    #[error(transparent)]
    Violation(Violation),
}

/// The id is not that of the last finalized block or of a block executed after it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("block {} is neither the last finalized block nor executed after it", hex::encode(.0))]
pub struct UnknownBlock(pub Hash);

struct Undo {
    parent: Head,
    changes: Arc<StateChanges>,
}

/// A copy of the ledger that executes blocks serially.
pub struct Auditor {
    head: Head,
    pub(crate) state: State,
    commitment: Commitment,
    summaries: Summaries,
    /// One entry per block that is not finalized, oldest first.
    undo_log: VecDeque<Undo>,
    fault: Option<Fault>,
}

impl Auditor {
    /// Loads a snapshot with the checks of [`verify_snapshot`](crate::verify_snapshot). Its block counts as finalized.
    pub fn load_snapshot(reader: impl Read) -> Result<Self, SnapshotError> {
        let (head, state, commitment) = snapshot::load_state(reader)?;
        let summaries = Summaries::from_state(&state);
        Ok(Self { head, state, commitment, summaries, undo_log: VecDeque::new(), fault: None })
    }

    /// Loads the snapshot in the file at `path`.
    pub fn load_snapshot_file(path: &Path) -> Result<Self, SnapshotError> {
        Self::load_snapshot(BufReader::new(File::open(path)?))
    }

    /// Supplies what `approve_change` needs and a snapshot lacks. Without it, a block with that instruction is refused.
    pub fn set_genesis(&mut self, genesis: &GenesisValidators) {
        self.state.genesis = Some(genesis.clone());
    }

    /// Writes the current state as a snapshot.
    pub fn write_snapshot(&self, writer: impl Write) -> io::Result<()> {
        snapshot::write_state(writer, &self.head, &self.state)
    }

    /// Returns the last executed block, which after loading is the snapshot's.
    pub fn get_head(&self) -> Head {
        self.head
    }

    /// Returns the first stage for this chain. It stays valid for the life of the chain.
    pub fn get_checker(&self) -> BlockChecker {
        BlockChecker {
            chain_id: self.head.chain_id,
            block_cost_limit: self.state.global.block_cost_limit,
            verifier: Verifier::FASTEST,
        }
    }

    /// Executes a child of the head. Its undo data is kept until [`Self::finalize_block`].
    pub fn execute_block(&mut self, block: &CheckedBlock) -> Result<BlockResult, ExecuteError> {
        let parent = self.head;
        if block.header.parent_id != parent.block_id {
            return Err(ExecuteError::WrongParent {
                expected: parent.block_id,
                actual: block.header.parent_id,
            });
        }
        let mut transactions = block.entries.iter().filter_map(|entry| entry.transaction.as_ref());
        if self.state.genesis.is_none()
            && transactions
                .any(|transaction| matches!(transaction.instruction, Instruction::ApproveChange(_)))
        {
            return Err(ExecuteError::MissingGenesis);
        }
        let receipts = programs::run_block(&mut self.state, block, self.fault);
        let (changes, verdict) = self.check_and_hash(block, &receipts);
        let changes = Arc::new(changes);
        self.state.clear_logs();
        let receipts_hash = verdict.map_err(|violation| {
            self.revert_changes(&changes);
            ExecuteError::Violation(*violation)
        })?;
        self.head = Head {
            chain_id: parent.chain_id,
            slot: block.header.slot,
            height: block.header.height,
            block_id: block.block_id,
            parent_result_hash: parent.compute_result_hash(),
            state_hash: self.commitment.compute_state_hash(&self.state.global),
            receipts_hash,
        };
        self.undo_log.push_back(Undo { parent, changes: changes.clone() });
        Ok(BlockResult {
            block_id: block.block_id,
            result_hash: self.head.compute_result_hash(),
            state_hash: self.head.state_hash,
            receipts_hash,
            receipt_bytes: receipts.bytes,
            receipt_offsets: receipts.offsets,
            changes,
        })
    }

    /// Checks the invariants, and updates the commitment and the summaries in either case. Returns the block's changes and
    /// the receipts hash.
    fn check_and_hash(&mut self, block: &CheckedBlock, receipts: &Receipts) -> (StateChanges, Verdict<Hash>) {
        let (state, Commitment { wallets, accounts, minor }) = (&self.state, &mut self.commitment);
        let (wallet_writes, account_writes) = (state.wallets.list_writes(), state.accounts.list_writes());
        let (mut payment_verdict, mut receipts_hash, changes) = (Ok(()), ZERO, OnceCell::new());
        let is_parallel = receipts.bytes.len() >= MIN_PARALLEL_RECEIPT_BYTES;
        let (total_verdict, market_verdict) = HASH_POOL.in_place_scope(|scope| {
            // The trees take longest and need only the indexes, so they start first.
            start_task(scope, is_parallel, || {
                accounts.update_records(&state.accounts, &account_writes.indexes)
            });
            start_task(scope, is_parallel, || {
                wallets.update_records(&state.wallets, &wallet_writes.indexes);
                receipts_hash = receipts.compute_hash();
            });
            let changes = changes.get_or_init(|| StateChanges {
                wallets: state.wallets.collect_changes(&wallet_writes),
                accounts: state.accounts.collect_changes(&account_writes),
                minor: state.list_minor_changes(),
            });
            let execution = Execution { state, changes: &changes.minor, block, receipts, fault: self.fault };
            let payment_verdict = &mut payment_verdict;
            start_task(scope, is_parallel, move || {
                *payment_verdict = execution.check_payments(&changes.wallets, &changes.accounts)
            });
            // These read what the programs have left in this core's cache.
            minor.update_tables(state, &changes.minor);
            (execution.check_totals(&changes.accounts), execution.check_markets(&mut self.summaries))
        });
        let verdict =
            merge_verdicts([total_verdict, market_verdict, payment_verdict]).map(|()| receipts_hash);
        (changes.into_inner().expect("the scope has collected the changes"), verdict)
    }

    fn revert_changes(&mut self, changes: &StateChanges) {
        self.state.revert_changes(changes);
        self.commitment.update_tables(&self.state, changes);
        self.summaries.update_tables(&self.state, &changes.minor);
    }

    /// Returns how many entries of the undo log belong to `block_id` and its ancestors.
    fn find_undo_position(&self, block_id: &Hash) -> Result<usize, UnknownBlock> {
        let ancestors = self.undo_log.iter().map(|undo| &undo.parent);
        ancestors
            .chain([&self.head])
            .position(|head| head.block_id == *block_id)
            .ok_or(UnknownBlock(*block_id))
    }

    /// Undoes every block after `block_id`.
    pub fn rollback_to(&mut self, block_id: &Hash) -> Result<(), UnknownBlock> {
        let position = self.find_undo_position(block_id)?;
        for undo in self.undo_log.split_off(position).into_iter().rev() {
            self.revert_changes(&undo.changes);
            self.head = undo.parent;
        }
        Ok(())
    }

    /// Drops the undo data of `block_id` and its ancestors.
    pub fn finalize_block(&mut self, block_id: &Hash) -> Result<(), UnknownBlock> {
        let position = self.find_undo_position(block_id)?;
        self.undo_log.drain(..position);
        Ok(())
    }

    pub(crate) fn get_last_changes(&self) -> Option<&StateChanges> {
        self.undo_log.back().map(|undo| &*undo.changes)
    }

    /// Enables one bug in the following blocks, or none.
    #[cfg(feature = "fault-injection")]
    pub fn set_fault(&mut self, fault: Option<Fault>) {
        self.fault = fault;
    }
}
