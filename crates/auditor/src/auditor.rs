//! The stateful second stage: execution, hashing and undo.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::Path;
use std::sync::{Arc, OnceLock, mpsc};

use parking_lot::Mutex;

use crate::block::{BlockChecker, CheckedBlock};
use crate::commitment::Commitment;
use crate::completion::{AppliedBlock, PendingBlock};
use crate::fault::Fault;
use crate::genesis::GenesisValidators;
use crate::groups::{self, GroupMismatch, GroupSource, OwnSource};
use crate::invariants::{History, Summaries, Violation};
use crate::receipts::Receipts;
use crate::records::Global;
use crate::segments::{StateUpdate, SubtreeRoots};
use crate::signatures::Verifier;
use crate::snapshot::{self, HashedTables, LoadedState, SnapshotError};
use crate::state::{Settings, State, StateChanges, TableChanges};

use crate::{Hash, hash_parts, programs};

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
    pub head: Head,
    /// The concatenated receipts, the block receipt last.
    pub receipt_bytes: Vec<u8>,
    receipt_offsets: Vec<usize>,
    /// Shared with the undo log.
    changes: StateChanges,
    global: Global,
    subtrees: Arc<SubtreeRoots>,
}

impl BlockResult {
    pub(crate) fn new(
        head: Head,
        receipts: Receipts,
        changes: StateChanges,
        global: Global,
        subtrees: SubtreeRoots,
    ) -> Self {
        Self {
            block_id: head.block_id,
            result_hash: head.compute_result_hash(),
            state_hash: head.state_hash,
            receipts_hash: head.receipts_hash,
            head,
            receipt_bytes: receipts.bytes,
            receipt_offsets: receipts.offsets,
            changes,
            global,
            subtrees: subtrees.into(),
        }
    }

    /// Returns the changes and the subtree roots, without copying them.
    pub fn get_state_update(&self) -> StateUpdate {
        StateUpdate::new(&self.changes, self.global, self.subtrees.clone())
    }

    /// Yields each table that the block wrote, without allocating: wallets, accounts, assets, holds, markets,
    /// policies, trade sequences, the extension tables, and then the seats and the orders of each market.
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

/// Why a block has no result. The auditor's state is unchanged, except after a `GroupMismatch`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the specification or the error message describes each member")]
pub enum ExecuteError {
    #[error("block has parent_id {}, expected {}", hex::encode(.actual), hex::encode(.expected))]
    WrongParent { expected: Hash, actual: Hash },
    #[error(
        "the block has an approve_change or approve_capacity instruction, which cannot be executed without the genesis"
    )]
    MissingGenesis,
    #[error(transparent)]
    Violation(Violation),
    /// The auditor is unusable: it refuses every later block with the same error.
    #[error(transparent)]
    GroupMismatch(#[from] GroupMismatch),
}

/// The id is not that of the last finalized block or of a block executed after it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("block {} is neither the last finalized block nor executed after it", hex::encode(.0))]
pub struct UnknownBlock(pub Hash);

struct Undo {
    parent: Head,
    height: u64,
    /// Set before the block completes.
    changes: Arc<OnceLock<StateChanges>>,
}

/// Executes blocks serially.
pub struct Auditor {
    head_id: Hash,
    /// Set when the last block completes.
    head: Arc<OnceLock<Head>>,
    pub(crate) state: State,
    commitment: Arc<Commitment>,
    summaries: Summaries,
    history: Arc<Mutex<History>>,
    /// One entry per block that is not finalized, oldest first.
    undo_log: VecDeque<Undo>,
    /// The source, unless the caller has supplied one.
    own_source: Option<Arc<OwnSource>>,
    fault: Option<Fault>,
}

impl Auditor {
    /// Loads a snapshot with the checks of [`verify_snapshot`](crate::verify_snapshot), and stores all of its records. Its
    /// block counts as finalized.
    pub fn load_snapshot(reader: impl Read) -> Result<Self, SnapshotError> {
        let (loaded, source) = snapshot::load_whole_state(reader)?;
        Ok(Self::from_state(loaded, Some(source)))
    }

    /// Loads a snapshot whose wallets and accounts are in `source` and were hashed into `tables`. `reader` has it without
    /// those and their lengths. It checks the state hash, but the invariants only for a genesis: the caller must know that
    /// the state is confirmed.
    pub fn load_with_source(
        reader: impl Read,
        tables: HashedTables,
        source: Arc<dyn GroupSource>,
    ) -> Result<Self, SnapshotError> {
        Ok(Self::from_state(snapshot::load_confirmed_state(reader, tables, source)?, None))
    }

    fn from_state((head, state, commitment): LoadedState, own_source: Option<Arc<OwnSource>>) -> Self {
        let (summaries, history) = (Summaries::from_state(&state), History::from_state(&state));
        Self {
            head_id: head.block_id,
            head: Arc::new(head.into()),
            state,
            commitment: commitment.into(),
            summaries,
            history: Arc::new(history.into()),
            undo_log: VecDeque::new(),
            own_source,
            fault: None,
        }
    }

    /// Loads the snapshot in the file at `path`.
    pub fn load_snapshot_file(path: &Path) -> Result<Self, SnapshotError> {
        Self::load_snapshot(BufReader::new(File::open(path)?))
    }

    /// Supplies what `approve_change` and `approve_capacity` need and a snapshot lacks. Without it, a block with either is refused.
    pub fn set_genesis(&mut self, genesis: &GenesisValidators) {
        self.state.genesis = Some(genesis.clone().into());
    }

    /// Writes the current state as a snapshot.
    pub fn write_snapshot(&self, writer: impl Write) -> io::Result<()> {
        self.check_state().map_err(io::Error::other)?;
        snapshot::write_state(writer, &self.get_head(), &self.state)
    }

    /// Returns the last executed block, which after loading is the snapshot's. It waits until that block is complete.
    pub fn get_head(&self) -> Head {
        *self.head.wait()
    }

    /// Returns the first stage for this chain. It stays valid for the life of the chain.
    pub fn get_checker(&self) -> BlockChecker {
        BlockChecker {
            chain_id: self.state.chain_id,
            block_cost_limit: self.state.global.block_cost_limit,
            verifier: Verifier::FASTEST,
        }
    }

    /// Executes a child of the head. Its undo data is kept until [`Self::finalize_block`].
    pub fn execute_block(&mut self, block: &CheckedBlock) -> Result<BlockResult, ExecuteError> {
        let (sender, receiver) = mpsc::sync_channel(1);
        self.start_block(block)?.deliver_result(move |result| drop(sender.send(result)));
        receiver.recv().expect("every started block completes").map_err(|violation| {
            self.rollback_to(&block.header.parent_id).expect("the block is not finalized");
            ExecuteError::Violation(violation)
        })
    }

    /// Like [`Self::execute_block`], but returns before the hashing and the invariants' checks end, so that the next
    /// block can start. A block that violates an invariant stays applied: the caller must discard the results of its
    /// descendants, and roll it back.
    pub fn start_block(&mut self, block: &CheckedBlock) -> Result<PendingBlock, ExecuteError> {
        self.check_state()?;
        if block.header.parent_id != self.head_id {
            return Err(ExecuteError::WrongParent { expected: self.head_id, actual: block.header.parent_id });
        }
        let mut transactions = block.entries.iter().filter_map(|entry| entry.transaction.as_ref());
        if self.state.genesis.is_none()
            && transactions.any(|transaction| transaction.instruction.is_approval())
        {
            return Err(ExecuteError::MissingGenesis);
        }
        let State { wallets, accounts, .. } = &mut self.state;
        groups::start_block(wallets.get_storage_mut(), accounts.get_storage_mut(), &block.operands);
        let receipts = programs::run_block(&mut self.state, block, self.fault);
        self.check_state()?;
        let parent = self.get_head();
        self.history.lock().start_block(self.undo_log.len());
        let (head, changes) = (Arc::new(OnceLock::new()), Arc::new(OnceLock::new()));
        let applied = AppliedBlock {
            changes: changes.clone(),
            block: block.clone(),
            receipts,
            global: self.state.global,
            parent,
            commitment: self.commitment.clone(),
            history: self.history.clone(),
            head: head.clone(),
            unfinalized_count: self.undo_log.len(),
            fault: self.fault,
        };
        let journal = self.state.book_journal.take_writes();
        let pending = PendingBlock::start_tasks(applied, &self.state, journal, &mut self.summaries);
        // The invariants may have read a group that no program read.
        self.check_state()?;
        self.state.clear_logs();
        (self.head_id, self.head) = (block.block_id, head);
        self.undo_log.push_back(Undo { parent, height: block.header.height, changes });
        Ok(pending)
    }

    fn revert_changes(&mut self, changes: &StateChanges) {
        let groups = self.state.revert_changes(changes);
        self.commitment.revert_changes(&self.state, changes, groups);
        self.summaries.update_tables(&self.state, &changes.minor);
        self.history.lock().revert_block();
    }

    /// Returns how many entries of the undo log belong to `block_id` and its ancestors.
    fn find_undo_position(&self, block_id: &Hash) -> Result<usize, UnknownBlock> {
        let ancestors = self.undo_log.iter().map(|undo| undo.parent.block_id);
        ancestors.chain([self.head_id]).position(|id| id == *block_id).ok_or(UnknownBlock(*block_id))
    }

    /// Undoes every block after `block_id`. It does nothing after a [`GroupMismatch`].
    pub fn rollback_to(&mut self, block_id: &Hash) -> Result<(), UnknownBlock> {
        let position = self.find_undo_position(block_id)?;
        if self.check_state().is_err() {
            return Ok(());
        }
        self.head.wait();
        for undo in self.undo_log.split_off(position).into_iter().rev() {
            self.revert_changes(undo.changes.wait());
            (self.head_id, self.head) = (undo.parent.block_id, Arc::new(undo.parent.into()));
        }
        Ok(())
    }

    /// Drops the undo data of `block_id` and its ancestors. Their records leave the overlay once the source has them too.
    pub fn finalize_block(&mut self, block_id: &Hash) -> Result<(), UnknownBlock> {
        let position = self.find_undo_position(block_id)?;
        for undo in self.undo_log.drain(..position) {
            if let Some(source) = &self.own_source {
                source.apply_block(undo.height, undo.changes.wait());
            }
        }
        Ok(())
    }

    pub(crate) fn get_last_changes(&self) -> Option<&StateChanges> {
        self.undo_log.back().map(|undo| undo.changes.wait())
    }

    /// Enables one bug in the following blocks, or none.
    #[cfg(any(test, feature = "fault-injection"))]
    pub fn set_fault(&mut self, fault: Option<Fault>) {
        self.fault = fault;
        self.state.wallets.get_storage_mut().fault = fault;
        self.state.accounts.get_storage_mut().fault = fault;
    }
}
