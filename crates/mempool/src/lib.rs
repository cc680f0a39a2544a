//! Carries transactions from the validator that accepted them into a block (`docs/lanes.md`). No module performs I/O.
//!
//! - The accepting validator, the origin, keeps each transaction in its [`Outbox`] until the nonce is consumed or
//!   the transaction expires, and appends it to its lane: a sequence of batches.
//! - `exchange` broadcasts the batches, and rebuilds the blocks whose proposals name them. A batch that is not
//!   broadcast goes to the next leaders only, and travels inside the proposal.
//! - `pool` holds the lanes' entries until the chain contains their nonces, and `packer` builds blocks from them.
//!   `maker_priority` orders the cancels and quotes of a block before its takers.
//! - `prediction` keeps each sender's nonce at the chain tip in the [`WalletTable`], without executing blocks. Nonces
//!   alone decide what is left of a lane, so duplicates, forks and repaired blocks need no further state.
//! - `allowances` counts the unconfirmed entries that a sender has paid for. `credit` lets it exceed them while no entries go unpaid.
//! - `throttle` lowers the blocks' cost target to what a quorum can execute, and `lane_limits` derives from it how much
//!   waits in a lane, in the outbox and before admission.
//! - `omission` detects the leaders that leave most lanes out of their blocks.
//! - [`Mempool`] drives all of them from the outputs of consensus, in the validator and in the simulator.

mod allowances;
mod credit;
mod discard_budget;
mod exchange;
mod interface;
mod lane_limits;
mod maker_priority;
mod mempool;
mod omission;
mod outbox;
mod packer;
mod pool;
mod prediction;
mod progress_table;
mod throttle;
#[cfg(test)]
mod unpaid_work_tests;
mod wallet_source;
mod wallet_table;

pub use discard_budget::has_discard_capacity;
pub use exchange::wire::{Layout, is_lane_frame};
pub use interface::{Action, Destination, LaneCounters, MempoolConfig, PackedBlock};
pub use mempool::Mempool;
#[cfg(feature = "fault-injection")]
pub use mempool::faults::{FORGED_SIGNATURE, LaneFault};
pub use outbox::{
    KeyGroups, Outbox, OutboxError, PendingStatus, PendingTransaction, QueuePosition, SenderState, Usage,
};
pub use throttle::ChainProgress;
pub use wallet_source::{MemoryWallets, WalletSource};
pub use wallet_table::WalletTable;

/// A batch is kept for this many slots. An origin appends a transaction again if its wallet has made no progress by then.
const BATCH_LIFETIME_SLOTS: u64 = 32;
/// A batch ends with the entry that reaches this length.
const BATCH_BYTES: usize = 32 << 10;
/// The entries that a wallet may have unconfirmed for each fee that it has paid. It bounds unpaid block space.
const ENTRIES_PER_PAID_FEE: u32 = 16;
/// What one lane carries per slot for all wallets whose last transaction paid no fee.
const UNPAID_BYTES_PER_SLOT: usize = 4 << 10;
