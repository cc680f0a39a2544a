//! The local opinion on a block's timestamp (A4). The core has no system clock.

use mesa_types::{BlockHeader, ValidatorId};

/// Every build that supports this rules version raises its timestamps to the parent's block time.
pub const MIN_RAISING_RULES_VERSION: u8 = 4;

/// Judges timestamps for [`Core::set_timestamp_check`](crate::Core::set_timestamp_check). No verdict can harm safety or
/// stop the chain, because the core ignores it for a certified block and after repeated TIMEOUTs.
pub trait TimestampCheck: Send + Sync {
    /// Receives each block of [`Output::Confirmed`](crate::Output::Confirmed).
    fn record_confirmed(&self, header: &BlockHeader);

    /// Whether the block may be acked now. `ancestor_timestamps` descend from its parent's, and include those of all
    /// unconfirmed ancestors.
    fn permits_block(&self, leader: ValidatorId, header: &BlockHeader, ancestor_timestamps: &[u64]) -> bool;
}
