//! The serial re-executor whose result gates every vote.
//!
//! This crate is written from `docs/specification.md` alone and depends on no Mesa crate but its own signature
//! verifier, so a bug in the primary executor is unlikely to be repeated here.
//! Its interface is plain bytes and arrays.
//!
//! A block passes two stages. [`BlockChecker`] is stateless: it decodes the block and verifies signatures on
//! the global rayon pool. [`Auditor::execute_block`] applies the transactions one at a time, checks the ledger's
//! invariants and computes the `result_hash`.
//!
//! Of wallets and accounts it stores only hashes, against which it verifies the records of a [`GroupSource`].
//!
//! [`verify_snapshot`] scans a whole state, and [`Genesis`] verifies `genesis.json` and confirmations.
#![forbid(unsafe_code)]

mod acceptance_filter;
mod arrival;
mod assignment;
mod auditor;
mod block;
mod book_changes;
mod book_copies;
mod book_table;
mod book_tree;
mod column;
mod commitment;
mod compact;
mod completion;
mod cpu;
mod cursor;
mod deadline;
mod envelope;
mod events;
mod extensions;
mod fault;
mod genesis;
mod groups;
mod indexes;
mod invariants;
mod merkle;
mod message_hash;
mod order_heap;
mod payment_index;
mod predecessor;
mod prefetch;
mod probe_table;
mod programs;
mod queries;
mod radix_sort;
mod receipts;
pub mod records;
mod rules;
mod seat_orders;
pub mod segments;
mod signatures;
mod snapshot;
mod state;
mod table;
pub mod transaction;
mod vacancy_set;
mod validators;
mod verdict_cache;

#[cfg(test)]
extern crate self as mesa_auditor;
#[cfg(test)]
#[path = "../tests/support/mod.rs"]
mod test_support;

pub use assignment::SignatureAssignment;
pub use auditor::{Auditor, BlockResult, ExecuteError, Head, UnknownBlock};
pub use block::{BlockChecker, BlockError, BlockHeader, CheckedBlock};
pub use completion::PendingBlock;
pub use events::{Event, Events, OrderEvent, Posting, Receipt};
#[cfg(feature = "fault-injection")]
pub use fault::Fault;
pub use genesis::{ConfirmationError, Genesis, GenesisError, GenesisValidators, Vote};
pub use groups::{GroupMismatch, GroupSource, GroupedTable};
pub use invariants::Violation;
pub use mesa_auditor_ed25519::prefault_key_cache;
pub use receipts::{
    combine_receipt_subtree_roots, compute_receipt_subtree_root, compute_receipts_hash, get_code_name,
};
pub use rules::LATEST_RULES_VERSION;
pub use signatures::{
    SignedDigest, get_backend_name, get_false_batch_failure_count, verify_signatures,
    verify_signatures_with_library,
};
pub use snapshot::{HashedTables, InvariantScan, RecordSink, SnapshotError, verify_snapshot};
pub use state::{RecordChange, Settings, Table, TableChanges};
pub use validators::{
    Approval, BlsIdentity, CapacityApproval, CapacityChange, ChangeApproval, Governance, Member,
    ValidatorChange, ValidatorSet,
};
pub use verdict_cache::VerdictCache;

/// A BLAKE3 digest.
pub type Hash = [u8; 32];

const ZERO: Hash = [0; 32];

// Records are viewed in place as the little-endian bytes that the specification defines.
const _: () = assert!(cfg!(target_endian = "little"));

fn hash_parts(parts: &[&[u8]]) -> Hash {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(part);
    }
    hasher.finalize().into()
}
