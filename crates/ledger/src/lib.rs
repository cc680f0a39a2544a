//! The primary executor's state and programs (`docs/specification.md`).
//!
//! A block passes through [`State`] in four steps: [`State::begin_block`], one `execute_*` call per
//! [`Entry`], [`State::finish_block`] and [`State::commit_block`]. A committed block can be rolled back
//! until its undo is discarded. This crate has no scheduler and verifies no signature; `mesa-executor` does.

mod book;
mod book_commit;
mod book_tree;
mod commitment;
mod entry;
mod excerpt;
mod expiry_queue;
mod fault;
mod hashing;
mod holds;
mod leaf_table;
mod memory;
mod merkle;
mod order_queues;
mod overlay_table;
mod payment_index;
mod payment_logs;
mod policies;
mod programs;
mod receipt_proof;
mod record_tree;
mod sparse_table;
mod state;
mod table;
mod temporary_sequences;
mod trade_sequences;
mod tree_loader;
mod undo;
mod vacancy;

pub use commitment::{
    compute_packed_state_hash, compute_receipts_hash, compute_receipts_hash_on_pool, compute_state_hash,
};
pub use entry::{Entry, VerifiedTransaction, WriteSet};
#[cfg(feature = "fault-injection")]
pub use fault::LedgerFault;
pub use memory::{prefetch_bytes, prefetch_following_bytes, prefetch_for_write};
pub use programs::{Charge, ExecutionOutput, check_approval, check_capacity_approval};
pub use receipt_proof::{compute_proven_result_hash, compute_subtree_roots, select_subtrees};
pub use state::{InvalidState, State, TableLengths};
pub use tree_loader::TreeLoader;
