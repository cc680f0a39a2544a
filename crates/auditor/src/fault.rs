//! Switchable bugs for tests of the guard. Without the `fault-injection` feature none can be enabled.

/// A bug in the auditor's programs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Takes one unit less than the fee, and makes the invariants expect that, so that only the result differs.
    WrongFee,
    /// The `transfer` instruction credits `amount + 1`.
    TransferCreatesValue,
    /// `check_route` omits the check that `from` belongs to a signer.
    SkipOwnerCheck,
}

impl Fault {
    pub(crate) fn is_enabled(self, enabled_fault: Option<Fault>) -> bool {
        cfg!(feature = "fault-injection") && enabled_fault == Some(self)
    }
}
