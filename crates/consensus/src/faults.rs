//! Deliberate misbehavior for tests. Without the feature `fault-injection`, nothing can switch it on.

use std::time::Duration;

/// A rule that a mutation test removes, to show that the checkers notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SafetyRule {
    /// A1: ACK only above the last acked slot.
    AckSlotIncreases,
    /// A2: inside a window, ACK only a child of the last acked block.
    AckExtendsLastAck,
    /// A3: the parent of a window's first block is certified.
    ParentIsCertified,
    /// A3: a slot gap needs a timeout certificate.
    GapNeedsTimeoutCertificate,
    /// A3: the parent is at or above every `high_slot`.
    ParentReachesHighSlot,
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
}

/// The misbehavior of one validator. It can change at run time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Faults {
    /// As leader, send half of the peers another block for every slot.
    pub equivocate: bool,
    /// Vote for a wrong result.
    pub vote_wrong_hash: bool,
    /// Veto every certified block. Odd validators claim a wrong auditor result, even ones the correct one.
    pub send_false_vetoes: bool,
    /// Veto every unfinalized block, newest first, once in 26 slots.
    pub send_deep_vetoes: bool,
    /// Send every peer several proposals with forged proofs in every slot.
    pub send_invalid_proofs: bool,
    /// As leader, send every block this much later.
    pub proposal_delay: Duration,
    /// As leader, propose only empty blocks.
    pub censor: bool,
    /// As leader, send no block, but keep acking and voting.
    pub withhold_blocks: bool,
    /// As leader, send the next leader another version of the window's last block.
    pub split_last_block: bool,
    /// Rules that are not enforced.
    pub removed_rules: Vec<SafetyRule>,
}

impl Faults {
    pub(crate) fn enforces_rule(&self, rule: SafetyRule) -> bool {
        !self.is_active(|faults| faults.removed_rules.contains(&rule))
    }

    pub(crate) fn get_proposal_delay(&self) -> Duration {
        if cfg!(feature = "fault-injection") { self.proposal_delay } else { Duration::ZERO }
    }

    /// Reads a switch. It is constant `false` in default builds, so the compiler removes the faulty code.
    pub(crate) fn is_active(&self, select: impl Fn(&Self) -> bool) -> bool {
        cfg!(feature = "fault-injection") && select(self)
    }
}

/// A name that is not that of a consensus misbehavior.
#[cfg(feature = "fault-injection")]
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a consensus misbehavior")]
pub struct UnknownFault(String);

/// Parses the name that `mesa admin inject-fault` takes.
#[cfg(feature = "fault-injection")]
impl std::str::FromStr for Faults {
    type Err = UnknownFault;

    fn from_str(name: &str) -> Result<Self, UnknownFault> {
        let mut faults = Self::default();
        match name {
            "equivocate" => faults.equivocate = true,
            "wrong-hash" => faults.vote_wrong_hash = true,
            "false-veto" => faults.send_false_vetoes = true,
            "deep-veto" => faults.send_deep_vetoes = true,
            "invalid-proofs" => faults.send_invalid_proofs = true,
            "censor" => faults.censor = true,
            "withhold-blocks" => faults.withhold_blocks = true,
            "split-last-block" => faults.split_last_block = true,
            _ => {
                let delay_ms = name.strip_prefix("slow-leader:").and_then(|delay_ms| delay_ms.parse().ok());
                faults.proposal_delay =
                    Duration::from_millis(delay_ms.ok_or_else(|| UnknownFault(name.into()))?);
            }
        }
        Ok(faults)
    }
}
