//! Switchable bugs for tests of the guard. Without the `fault-injection` feature none can be enabled.

/// A bug in the auditor's programs or in its overlay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Takes one unit less than the fee, and makes the invariants expect that, so that only the result differs.
    WrongFee,
    /// The `transfer` instruction credits `amount + 1`.
    TransferCreatesValue,
    /// `check_route` omits the check that `from` belongs to a signer.
    SkipOwnerCheck,
    /// The overlay drops a block's records at once, before the source has them.
    OverlayReleasesEarly,
    /// The overlay stores a block's records with one wrong bit each.
    OverlayCorruptsRecords,
    /// A rollback leaves the undone blocks in the overlay.
    OverlaySkipsUndo,
}

impl Fault {
    pub(crate) fn is_enabled(self, enabled_fault: Option<Fault>) -> bool {
        cfg!(any(test, feature = "fault-injection")) && enabled_fault == Some(self)
    }
}
