//! Deliberate misbehavior for tests. Without the feature `fault-injection`, nothing can switch it on.

use std::time::Duration;

use crate::rules::{SafetyRule, Violations};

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
    /// As leader, raise the rules version without any approval.
    pub raise_rules_version: bool,
    /// Unless it is 0: as leader, add this to the clock, and ack every timestamp.
    pub timestamp_offset_ms: i64,
    /// Rules that are not enforced.
    pub removed_rules: Vec<SafetyRule>,
}

impl Faults {
    /// Whether every rule in `violations` is removed. In default builds, whether there is no violation.
    pub(crate) fn permits(&self, violations: Violations) -> bool {
        violations.is_empty()
            || self.is_active(|faults| {
                faults.removed_rules.iter().copied().fold(violations, Violations::remove_rule).is_empty()
            })
    }

    /// Whether a mutation test has removed `rule`. It is false in default builds.
    pub(crate) fn is_removed(&self, rule: SafetyRule) -> bool {
        self.is_active(|faults| faults.removed_rules.contains(&rule))
    }

    /// Returns `correct`, or what `mutate` makes of it if `rule` is removed.
    pub(crate) fn apply_mutation<T>(&self, rule: SafetyRule, correct: T, mutate: impl FnOnce(T) -> T) -> T {
        if self.is_removed(rule) { mutate(correct) } else { correct }
    }

    pub(crate) fn get_proposal_delay(&self) -> Duration {
        if cfg!(feature = "fault-injection") { self.proposal_delay } else { Duration::ZERO }
    }

    pub(crate) fn get_timestamp_offset_ms(&self) -> i64 {
        if cfg!(feature = "fault-injection") { self.timestamp_offset_ms } else { 0 }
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
                let build_error = |_| UnknownFault(name.into());
                match name.split_once(':') {
                    Some(("slow-leader", delay_ms)) => {
                        faults.proposal_delay = Duration::from_millis(delay_ms.parse().map_err(build_error)?)
                    }
                    Some(("forged-timestamps", offset_ms)) => {
                        faults.timestamp_offset_ms = offset_ms.parse().map_err(build_error)?
                    }
                    _ => return Err(UnknownFault(name.into())),
                }
            }
        }
        Ok(faults)
    }
}
