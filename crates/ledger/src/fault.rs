//! Deliberate bugs for testing the guard. Without the `fault-injection` feature they compile to nothing.

use std::sync::atomic::{AtomicBool, Ordering};

/// A bug that occurs at its first opportunity in a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LedgerFault {
    /// A read of an account that the block has changed returns its value from before the block.
    StaleRead,
    /// The overlay has released the block's accounts, although the base lacks their latest changes.
    EarlyRelease,
    /// A credit is not stored.
    LostWrite,
    /// The account tree does not rehash the path of one changed account.
    WrongMerkleNode,
    /// An order rests with one lot less than its remainder. No invariant is broken.
    WrongRemainder,
    /// A debit event reports the balance from before the debit.
    WrongReceipt,
    /// Every transfer credits one unit more than it debits, as the auditor's matching fault does.
    CreateValue,
}

#[derive(Default)]
pub(crate) struct FaultTrigger {
    fault: Option<LedgerFault>,
    has_fired: AtomicBool,
}

impl FaultTrigger {
    #[cfg(feature = "fault-injection")]
    pub(crate) fn new(fault: Option<LedgerFault>) -> Self {
        Self { fault, has_fired: AtomicBool::new(false) }
    }

    #[inline]
    pub(crate) fn is_armed(&self, fault: LedgerFault) -> bool {
        cfg!(feature = "fault-injection") && self.fault == Some(fault)
    }

    /// Returns true once if `fault` is armed.
    #[inline]
    pub(crate) fn try_fire(&self, fault: LedgerFault) -> bool {
        self.is_armed(fault) && !self.has_fired.swap(true, Ordering::Relaxed)
    }
}
