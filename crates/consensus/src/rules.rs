//! The safety rules as pure functions of the [`SafetyState`] and of facts about one block.
//!
//! Nothing here reads a clock, or depends on who leads or on fault injection. A check returns every rule that it finds
//! violated, so a mutation test can overlook one of them from outside (`Faults::permits`).

use mesa_types::{BlockId, Slot};

use crate::protocol::Protocol;
use crate::safety_state::SafetyState;
use crate::stake::StakeTable;
use crate::statement::Timeout;
use crate::window::{Window, get_first_slot, get_next_slot, get_window, is_first_slot};

/// The first rules version with A6.
const EARLY_ACK_RULES_VERSION: u8 = 5;

/// A rule on which safety depends. A mutation test removes one, to show that the checkers notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SafetyRule {
    /// A1: ACK only above the last acked slot.
    AckSlotIncreases,
    /// A2: inside a window, ACK only a child of the last acked block.
    AckExtendsLastAck,
    /// A2: ACK a window's later slots only after entering it.
    AckFollowsEntry,
    /// A3: the parent of a window's first block is certified.
    ParentIsCertified,
    /// A3: a slot gap needs a timeout certificate.
    GapNeedsTimeoutCertificate,
    /// A3: the parent is at or above every `high_slot`.
    ParentReachesHighSlot,
    /// A4: a timestamp that advances the time is not ahead of the clock.
    TimeIsNotAhead,
    /// A4: only an empty block that repeats its parent's time is behind the clock.
    TimeIsNotBehind,
    /// U5: the first time of rules version 5 is not below the last median.
    TimeFollowsMedian,
    /// A6: a certificate proves that a quorum has entered the parent's window.
    EarlyAckFollowsCertificate,
    /// A6: the parent has the block's epoch, and so its validator set.
    EarlyAckStaysInEpoch,
    /// V1: vote only for a certified block.
    VoteNeedsCertificate,
    /// V1: a certificate obtained after a TIMEOUT gives no vote.
    NoVoteAfterTimeout,
    /// V1: a certificate raises the `high_slot` of later TIMEOUTs.
    TimeoutReportsCertificate,
    /// L2: the lockouts.
    Lockout,
    /// H1: halt on a certificate that conflicts with a confirmed block.
    HaltOnConflict,
    /// R1: fsync before sending.
    PersistBeforeSend,
    /// R3: recover after a disk loss.
    RecoverAfterDiskLoss,
    /// R3: the recovery quorum does not count the recovering validator.
    RecoveryExcludesSelf,
    /// R3: the fence is one above the highest proven window.
    FenceAboveProvenWindow,
    /// R3: wait for a certificate above the fence.
    RecoveryAwaitsCertificate,
    /// C3: do not sign where the certified chain may start a validator set that we have not adopted.
    SetIsKnown,
}

/// A set of violated rules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[must_use]
pub(crate) struct Violations(u32);

impl Violations {
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn remove_rule(self, rule: SafetyRule) -> Self {
        Self(self.0 & !(1 << rule as u32))
    }
}

impl std::ops::BitOr for Violations {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// Returns `rule` as violated unless `condition` holds.
pub(crate) fn require(condition: bool, rule: SafetyRule) -> Violations {
    Violations(u32::from(!condition) << rule as u32)
}

/// What the ACK rules read about a valid block.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BlockFacts {
    pub slot: Slot,
    pub parent_id: BlockId,
    pub parent_slot: Slot,
    pub is_parent_certified: bool,
    /// The highest `high_slot` of a timeout certificate for the preceding window, if one is known.
    pub switch_slot: Option<Slot>,
}

/// A1, and one of A2, A3 and A6. The block's parent has `parent_rules_version`.
pub(crate) fn check_ack(
    protocol: &Protocol,
    state: &SafetyState,
    block: &BlockFacts,
    parent_rules_version: u8,
) -> Violations {
    let extends_last_ack = block.parent_id == state.last_acked.block_id;
    let is_early = parent_rules_version >= EARLY_ACK_RULES_VERSION
        && extends_last_ack
        && block.slot == get_next_slot(block.parent_slot)
        && !block.is_parent_certified;
    let justification = if !is_first_slot(block.slot) {
        require(extends_last_ack, SafetyRule::AckExtendsLastAck)
            | require(get_window(block.slot) <= state.get_window(), SafetyRule::AckFollowsEntry)
    } else if is_early {
        check_early_ack(protocol, state, block)
    } else {
        check_switch_proof(block)
    };
    require(block.slot > state.last_acked.slot, SafetyRule::AckSlotIncreases) | justification
}

/// A6, for a block in the first slot of a window whose parent is the last acked block and in the preceding slot.
fn check_early_ack(protocol: &Protocol, state: &SafetyState, block: &BlockFacts) -> Violations {
    // The signers of a window's first block may have acked it early, without having entered that window.
    let is_entry_proven = state.get_certified_slot() > get_first_slot(get_window(block.parent_slot));
    let is_same_epoch = protocol.get_epoch(block.parent_slot) == protocol.get_epoch(block.slot);
    require(is_entry_proven, SafetyRule::EarlyAckFollowsCertificate)
        | require(is_same_epoch, SafetyRule::EarlyAckStaysInEpoch)
}

/// A3, for a block in the first slot of a window.
pub(crate) fn check_switch_proof(block: &BlockFacts) -> Violations {
    require(block.is_parent_certified, SafetyRule::ParentIsCertified)
        | match block.switch_slot {
            _ if block.slot == get_next_slot(block.parent_slot) => Violations::default(),
            Some(high_slot) => require(block.parent_slot >= high_slot, SafetyRule::ParentReachesHighSlot),
            None => require(false, SafetyRule::GapNeedsTimeoutCertificate),
        }
}

/// What A4 reads about a valid block.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TimeFacts {
    pub timestamp_ms: u64,
    /// The local clock when the block arrived.
    pub arrival_time_ms: u64,
    pub repeats_parent_time: bool,
    pub is_empty: bool,
}

/// A4, for a block without a certificate.
pub(crate) fn check_timestamp(block: &TimeFacts, tolerance_ms: u64) -> Violations {
    let is_ahead = block.timestamp_ms.saturating_sub(block.arrival_time_ms) > tolerance_ms;
    let is_behind = block.arrival_time_ms.saturating_sub(block.timestamp_ms) > tolerance_ms;
    require(!is_ahead || block.repeats_parent_time, SafetyRule::TimeIsNotAhead)
        | require(!is_behind || (block.repeats_parent_time && block.is_empty), SafetyRule::TimeIsNotBehind)
}

/// V1: whether the block at `slot` becomes votable now.
pub(crate) fn check_votable(state: &SafetyState, slot: Slot, has_new_certificate: bool) -> Violations {
    require(has_new_certificate, SafetyRule::VoteNeedsCertificate)
        | require(get_window(slot) > state.last_timeout_window, SafetyRule::NoVoteAfterTimeout)
}

/// W2, V1: the TIMEOUT for `window` reports the highest certificate.
pub(crate) fn build_timeout(state: &SafetyState, window: Window) -> Timeout {
    Timeout { window, high_slot: state.highest_certificate.get_slot() }
}

/// R1: whether a signed item that depends on the persist `sequence` may be sent.
pub(crate) fn check_release(sequence: u64, durable_sequence: u64) -> Violations {
    require(sequence <= durable_sequence, SafetyRule::PersistBeforeSend)
}

/// R3: returns the fence, once the other validators that have replied are a quorum of its set and of the current one.
pub(crate) fn compute_fence(
    protocol: &Protocol,
    state: &SafetyState,
    sum_replied_stake: impl Fn(&StakeTable) -> u64,
) -> Option<Window> {
    let fence = state.get_window() + 1;
    let tables = [fence - 1, fence].map(|window| protocol.get_stakes(window));
    let has_quorums = tables.into_iter().all(|stakes| stakes.is_quorum(sum_replied_stake(stakes)));
    (has_quorums && !protocol.is_set_superseded(fence - 1)).then_some(fence)
}

/// R3: whether signing may resume. The certificate is then above every vote that the lost disk held.
pub(crate) fn check_resumption(state: &SafetyState, fence: Window) -> Violations {
    require(get_window(state.highest_certificate.get_slot()) > fence, SafetyRule::RecoveryAwaitsCertificate)
}
