//! Collects broken promises, keeping the first few of each kind.

use serde::{Deserialize, Serialize};

const MAX_VIOLATIONS_PER_KIND: usize = 5;

/// The promise or expectation that was broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// A served block is invalid, does not extend the chain, or breaks an invariant when replayed.
    InvalidBlock,
    /// A finalized block's result differs from the serial replay.
    WrongFinalizedResult,
    /// The result of a block that is confirmed and not yet finalized differs from the serial replay.
    WrongConfirmedResult,
    /// A served receipt, or a code that a client received, differs from the serial replay.
    WrongReceipt,
    /// A transaction that a client saw confirmed is not at the reported position.
    MissingTransaction,
    /// A transaction consumed a nonce ahead of its wallet's.
    NonceOrder,
    /// A transaction consumed a nonce that was already consumed.
    DuplicateExecution,
    /// A payment id was paid twice, after its cancellation, or without a record.
    DuplicatePayment,
    /// A transaction ran in a block that had passed its expiry.
    LateExecution,
    /// A served balance differs from the serial replay.
    WrongBalance,
    /// A validator's finalized chain differs from the replayed one.
    Disagreement,
    /// A finalized read did not reflect a slot that was finalized before it was sent.
    StaleRead,
    /// A subscription skipped a block or a transaction of its account.
    MissingNotification,
    /// A validator of a local cluster exited by itself.
    ValidatorFailure,
    /// The checker could not obtain the chain, so the promises are unverified.
    IncompleteCheck,
}

/// One broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// What was broken.
    pub kind: ViolationKind,
    /// The expected and actual values.
    pub detail: String,
}

impl std::fmt::Display for Violation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.kind.serialize(&mut *formatter)?;
        write!(formatter, ": {}", self.detail)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Violations(pub Vec<Violation>);

impl Violations {
    pub fn add_violation(&mut self, kind: ViolationKind, describe: impl FnOnce() -> String) {
        if self.0.iter().filter(|violation| violation.kind == kind).count() < MAX_VIOLATIONS_PER_KIND {
            self.0.push(Violation { kind, detail: describe() });
        }
    }

    pub fn merge_violations(&mut self, other: &Self) {
        other.0.iter().for_each(|violation| self.add_violation(violation.kind, || violation.detail.clone()));
    }
}
