//! Serial re-executor. This revision fixes the public API; the implementation follows.
#![forbid(unsafe_code)]
#![allow(missing_docs, unused_variables)]

use std::io::Read;
use std::path::Path;

pub type Hash = [u8; 32];

/// The last executed block; also the header of a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    pub fn compute_result_hash(&self) -> Hash {
        todo!()
    }
}

#[derive(Debug, thiserror::Error)]
#[error("snapshot")]
pub struct SnapshotError;
#[derive(Clone, Debug, thiserror::Error)]
#[error("block")]
pub struct BlockError;
#[derive(Clone, Debug, thiserror::Error)]
#[error("invariant")]
pub struct Violation {
    pub invariant: u8,
    pub detail: String,
}
#[derive(Clone, Debug, thiserror::Error)]
#[error("unknown block")]
pub struct UnknownBlock(pub Hash);
/// After an error the state is that of the parent block.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ExecuteError {
    #[error("wrong parent")]
    WrongParent { expected: Hash, actual: Hash },
    #[error(transparent)]
    Violation(Violation),
}

/// The stateless first stage.
#[derive(Clone, Copy, Debug)]
pub struct BlockChecker;
impl BlockChecker {
    pub fn check_block(&self, header: &[u8], payload: &[u8]) -> Result<CheckedBlock, BlockError> {
        todo!()
    }
    /// `verdicts[i]` says whether every signature of entry `i` is valid.
    pub fn check_block_with_verdicts(
        &self,
        header: &[u8],
        payload: &[u8],
        verdicts: &[bool],
    ) -> Result<CheckedBlock, BlockError> {
        todo!()
    }
}
pub struct CheckedBlock {
    pub block_id: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockResult {
    pub block_id: Hash,
    pub result_hash: Hash,
    pub state_hash: Hash,
    pub receipts_hash: Hash,
    /// The concatenated receipts, the block receipt last.
    pub receipt_bytes: Vec<u8>,
}
impl BlockResult {
    pub fn iter_receipts(&self) -> impl Iterator<Item = &[u8]> {
        std::iter::empty()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    Wallets,
    Accounts,
    Assets,
    Holds,
    Markets,
    Seats(u32),
    Orders(u32),
}
/// A record that the last block changed. `before` is `None` if the block appended it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordChange {
    pub table: Table,
    pub index: u32,
    pub before: Option<Vec<u8>>,
    pub after: Vec<u8>,
}

#[cfg(feature = "fault-injection")]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Takes one unit less than the fee. It breaks no invariant.
    WrongFee,
    /// The `transfer` instruction credits `amount + 1`.
    TransferCreatesValue,
    /// `check_route` omits the check that `from` belongs to a signer.
    SkipOwnerCheck,
}

pub struct Auditor;
impl Auditor {
    pub fn load_snapshot(reader: impl Read) -> Result<Self, SnapshotError> {
        todo!()
    }
    pub fn load_snapshot_file(path: &Path) -> Result<Self, SnapshotError> {
        todo!()
    }
    pub fn get_head(&self) -> Head {
        todo!()
    }
    pub fn get_checker(&self) -> BlockChecker {
        todo!()
    }
    pub fn execute(&mut self, block: &CheckedBlock) -> Result<BlockResult, ExecuteError> {
        todo!()
    }
    pub fn rollback_to(&mut self, block_id: &Hash) -> Result<(), UnknownBlock> {
        todo!()
    }
    pub fn finalize(&mut self, block_id: &Hash) -> Result<(), UnknownBlock> {
        todo!()
    }
    pub fn get_record(&self, table: Table, index: u32) -> Option<&[u8]> {
        todo!()
    }
    pub fn get_table_length(&self, table: Table) -> u32 {
        todo!()
    }
    pub fn get_balance(&self, account: u32) -> Option<u64> {
        todo!()
    }
    pub fn get_nonce(&self, wallet: u32) -> Option<u64> {
        todo!()
    }
    pub fn list_last_changes(&self) -> Vec<RecordChange> {
        todo!()
    }
    #[cfg(feature = "fault-injection")]
    pub fn set_fault(&mut self, fault: Option<Fault>) {
        todo!()
    }
}

/// Streaming full scan on the calling thread.
pub fn verify_snapshot(reader: impl Read) -> Result<Head, SnapshotError> {
    todo!()
}
