//! The error type of every client operation.

use mesa_api::{ErrorCode, RpcError};
use mesa_types::{ChainId, Code, PaymentId, TransactionId, WalletId};

pub(crate) fn format_code(code: &Code) -> impl std::fmt::Display {
    std::fmt::from_fn(move |formatter| serde::Serialize::serialize(code, formatter))
}

/// Why a client operation failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum ClientError {
    #[error(transparent)]
    Rpc(Box<RpcError>),
    #[error("connection to {address} failed: {cause}")]
    Transport { address: String, cause: String },
    #[error("response is invalid: {0}")]
    InvalidResponse(String),
    #[error("{address} serves chain {actual}, expected {expected}")]
    WrongChain { address: String, expected: ChainId, actual: ChainId },
    #[error(
        "{address} reports that chain {chain_id} has ended, and that chain {successor} continues it; confirm that id \
         with the operators, and connect to its validators"
    )]
    ChainEnded { address: String, chain_id: ChainId, successor: ChainId },
    #[error(
        "no chain has a majority of the listed nodes: {0}; set the chain id, or list only responsive nodes of one chain"
    )]
    AmbiguousChain(String),
    #[error("this needs an archive of chain {chain_id}, which a disaster recovery has ended: {cause}")]
    ArchiveRequired { chain_id: ChainId, cause: String },
    #[error(
        "the cursor at height {height} does not name chain {chain_id}, and heights start again after a disaster \
         recovery; read the rest of the earlier chain from its archive, then subscribe from height 0 or a snapshot"
    )]
    AbandonedCursor { chain_id: ChainId, height: u64 },
    #[error("proof is invalid: {0}")]
    InvalidProof(String),
    #[error("{0}")]
    InvalidInput(String),
    #[error("the outcome of transaction {id} is unknown, and it may still apply; last status: {last_status}")]
    OutcomeUnknown { id: TransactionId, last_status: String },
    #[error(
        "payment id {id} has no outcome yet, and may still apply; repeat the payment with the same id; last status: {last_status}"
    )]
    PaymentUnresolved { id: PaymentId, last_status: String },
    #[error("payment id {id} is recorded with other terms, so this payment was not made")]
    PaymentConflict { id: PaymentId },
    #[error(
        "payment ids need rules version 7, but the network runs version {rules_version}, so nothing was sent; its \
         operators upgrade the validators and run `mesa admin approve-rules 7`"
    )]
    PaymentIdsUnsupported { rules_version: u8 },
    #[error(
        "wallet {wallet} may have paid this id through a queue or a payout of release 0.5.0 or earlier, so nothing was \
         sent; run `mesa migrate` on every machine that has made its payouts, and with --queue for each of its queue \
         stores, and only then `mesa migrate --finish` (docs/upgrading-payers.md)"
    )]
    MigrationRequired { wallet: WalletId },
    #[error("the reservation of the wallet's payment log failed with {}", format_code(.0))]
    ReservationFailed(Code),
    #[error("the new key is not set, but the trade key is or may be revoked: {0}")]
    KeyChangeIncomplete(String),
    #[error("the signer failed: {0}")]
    Signer(String),
}

impl ClientError {
    /// Returns the server's error code, if the server answered.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Rpc(error) => Some(error.get_name()),
            _ => None,
        }
    }

    /// Whether repeating the call is safe, and may succeed later or on another validator. It is false once a call that
    /// signs may have sent its transaction, because the repetition would sign a second one.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Rpc(error) => error.is_retryable(),
            Self::Transport { .. }
            | Self::InvalidResponse(_)
            | Self::WrongChain { .. }
            | Self::InvalidProof(_) => true,
            Self::ChainEnded { .. }
            | Self::AmbiguousChain(_)
            | Self::ArchiveRequired { .. }
            | Self::AbandonedCursor { .. }
            | Self::InvalidInput(_)
            | Self::OutcomeUnknown { .. }
            | Self::PaymentUnresolved { .. }
            | Self::PaymentConflict { .. }
            | Self::PaymentIdsUnsupported { .. }
            | Self::MigrationRequired { .. }
            | Self::ReservationFailed(_)
            | Self::Signer(_)
            | Self::KeyChangeIncomplete(_) => false,
        }
    }

    /// Whether an answer contradicts its request, its proof or itself.
    pub fn is_contradiction(&self) -> bool {
        matches!(self, Self::InvalidResponse(_) | Self::InvalidProof(_))
    }

    /// Whether the nodes lack the requested history, and none that may have it was unavailable.
    pub fn is_history_gap(&self) -> bool {
        matches!(self, Self::Rpc(error)
            if error.get_name() == ErrorCode::HistoryUnavailable && error.data.retry_after_ms.is_none())
    }

    /// Whether waiting cannot help once every validator has been tried.
    pub(crate) fn is_permanent(&self) -> bool {
        self.is_contradiction() || matches!(self, Self::Rpc(error) if error.data.is_permanent == Some(true))
    }

    /// Whether a node reports that the chain has ended. That has no proof, so the other nodes are asked too.
    pub(crate) fn is_chain_end(&self) -> bool {
        matches!(self, Self::ChainEnded { .. })
    }

    /// Whether one node's word has ended a call, without a failover.
    pub(crate) fn is_denial(&self) -> bool {
        !self.is_retryable() && !self.is_unsupported() && matches!(self, Self::Rpc(_) | Self::InvalidInput(_))
    }

    /// Whether a validator of another release may accept the request.
    pub(crate) fn is_unsupported(&self) -> bool {
        matches!(self.get_code(), Some(ErrorCode::MethodNotFound | ErrorCode::InvalidParams))
    }

    pub(crate) fn from_transport(address: &str, cause: impl ToString) -> Self {
        Self::Transport { address: crate::redact_address(address), cause: cause.to_string() }
    }
}

impl From<RpcError> for ClientError {
    fn from(error: RpcError) -> Self {
        Self::Rpc(Box::new(error))
    }
}

impl From<serde_json::Error> for ClientError {
    fn from(error: serde_json::Error) -> Self {
        Self::InvalidResponse(error.to_string())
    }
}
