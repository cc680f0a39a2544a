//! The error type of the queue.

use mesa_client::ClientError;
use mesa_types::{ChainId, TransactionId};

/// Why a queue operation failed. Repeating a call with the same payment id is safe after each of them.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum QueueError {
    #[error("payment {payment_id:?} was submitted with another instruction, whose encoding is {stored}")]
    TermsChanged { payment_id: String, stored: String },
    #[error("payment {payment_id:?} has no outcome yet, so repeat the call; last status: {last_status}")]
    OutcomePending { payment_id: String, last_status: String },
    #[error(
        "payment {payment_id:?} executed in transaction {transaction_id}, whose block a disaster recovery has lost; \
         check the payee's account, and submit the payment with a new id"
    )]
    OutcomeLost { payment_id: String, transaction_id: TransactionId },
    #[error(
        "payment {payment_id:?} was submitted before a disaster recovery, is not paid and never will be; \
         look up the payee's account again, and submit the payment with a new id"
    )]
    PaymentAbandoned { payment_id: String },
    #[error("payment {payment_id:?} was passed to resume_store as paid, and its outcome is not stored")]
    OutcomeForgotten { payment_id: String },
    #[error(
        "the queue has stopped, because its store lacks its executed transaction {transaction_id}, as after a restore; \
         find the ids that were paid since the backup, and pass them to resume_store"
    )]
    StoreIncomplete { transaction_id: TransactionId },
    #[error("the queue's store belongs to chain {stored}, expected {expected} or a chain that it continues")]
    WrongChain { stored: ChainId, expected: ChainId },
    #[error("{0}")]
    InvalidInput(String),
    #[error("the queue's store failed: {0}")]
    Store(String),
    #[error(transparent)]
    Client(#[from] ClientError),
}

impl QueueError {
    pub(crate) fn from_store(cause: impl ToString) -> Self {
        Self::Store(cause.to_string())
    }
}
