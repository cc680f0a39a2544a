//! Tells what a validator's refusal of a transaction implies.

use mesa_api::{ErrorCode, RpcError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RefusalKind {
    /// The validator may have admitted the transaction, or it may have executed.
    Inconclusive,
    /// The validator did not admit it, but may do so later.
    Temporary,
    /// The node is an archive.
    ReadOnly,
    /// The validator did not admit it, because it cannot apply to that validator's state.
    Invalid,
}

impl RefusalKind {
    pub(crate) fn from_error(error: &RpcError) -> Self {
        use ErrorCode::*;
        match error.get_name() {
            CatchingUp | Halted | NonceConflict | NonceTooFarAhead => Self::Temporary,
            MethodNotFound | ChainEnded => Self::ReadOnly,
            // The transaction itself may have consumed the nonce, or executed before its expiry slot.
            NonceConsumed | Expired => Self::Inconclusive,
            // Such an error also replaces a record that cannot be sent, and reports a drop from the mempool.
            _ if error.is_retryable() => Self::Inconclusive,
            _ => Self::Invalid,
        }
    }
}
