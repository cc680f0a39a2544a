//! Carries transactions from the validator that accepted them into a block. No module performs I/O.
//!
//! - The accepting validator (the origin) keeps each transaction in its [`Outbox`] until the nonce is consumed
//!   or the transaction expires. For every leader window it forwards whatever the chain does not yet contain,
//!   so a lost message, a dead leader or an abandoned fork needs no separate retry path.
//! - A leader collects forwarded batches in its [`LeaderPool`], which is discarded with the window.
//! - Both sides use [`UnconfirmedChain`] to predict each wallet's next nonce without executing blocks.
//! - [`Mempool`] drives all three from the outputs of consensus, in the validator and in the simulator.

mod leader_pool;
mod mempool;
mod outbox;
mod prediction;
mod wallet_table;

pub use leader_pool::{LeaderPool, PackingLimits};
pub use mempool::Mempool;
pub use outbox::{
    ForwardBatch, Outbox, OutboxError, PendingStatus, PendingTransaction, SenderState, select_target_windows,
};
pub use prediction::{NoncePrediction, UnconfirmedChain};
pub use wallet_table::WalletTable;
