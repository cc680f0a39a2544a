//! Why a validator signed TIMEOUT. It is only counted.

/// A rule of `docs/consensus.md`. W4 has one variant per condition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeoutRule {
    /// W2: the whole timeout has passed.
    Expired,
    /// W4: the leader signed two blocks for one slot.
    Equivocation,
    /// W4: the leader is late, and no block has arrived.
    LateLeader,
    /// W4: the leader has signed TIMEOUT.
    DeclinedWindow,
    /// W4: we are the leader, and cannot lead.
    OwnWindow,
    /// W5: a block missed its deadline.
    LateBlock,
    /// W6: over 1/3 of stake has signed TIMEOUT.
    AbandonedWindow,
    /// W7: the leader omitted overdue entries.
    Omission,
    /// W8: an overlay's leader sent no further block.
    IdleLeader,
}

impl TimeoutRule {
    /// Every rule, in order.
    pub const ALL: [Self; 9] = [
        Self::Expired,
        Self::Equivocation,
        Self::LateLeader,
        Self::DeclinedWindow,
        Self::OwnWindow,
        Self::LateBlock,
        Self::AbandonedWindow,
        Self::Omission,
        Self::IdleLeader,
    ];

    /// Returns the name in metrics and reports.
    pub fn get_name(self) -> &'static str {
        ["w2", "w4_equivocation", "w4_late", "w4_declined", "w4_own", "w5", "w6", "w7", "w8"][self as usize]
    }
}
