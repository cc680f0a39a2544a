//! Routes injected faults to the guard or to the consensus thread.

use std::time::Duration;

use mesa_consensus::{Core, Faults};
use mesa_types::Slot;

use crate::inbox::Command;
use crate::node::ValidatorNode;

/// A fault that the consensus thread activates.
pub(crate) enum ConsensusFault {
    Misbehave(Faults),
    Stall(Duration),
}

impl ConsensusFault {
    pub fn activate(self, core: &mut Core) {
        match self {
            Self::Misbehave(faults) => core.set_faults(faults),
            Self::Stall(duration) => std::thread::sleep(duration),
        }
    }
}

pub(crate) fn inject_fault(
    node: &ValidatorNode,
    kind: &str,
    slot: Slot,
    repeat_interval_transactions: Option<u64>,
) -> anyhow::Result<()> {
    let fault = match kind.split_once(':').unwrap_or((kind, "")) {
        ("equivocate", "") => ConsensusFault::Misbehave(Faults { equivocate: true, ..Faults::default() }),
        ("wrong-hash", "") => {
            ConsensusFault::Misbehave(Faults { vote_wrong_hash: true, ..Faults::default() })
        }
        ("false-veto", "") => {
            ConsensusFault::Misbehave(Faults { send_false_vetoes: true, ..Faults::default() })
        }
        ("consensus-stall", duration_ms) => {
            ConsensusFault::Stall(Duration::from_millis(duration_ms.parse()?))
        }
        _ => {
            let fault =
                mesa_guard::Fault { kind: kind.parse()?, from_slot: slot, repeat_interval_transactions };
            return Ok(node.execution.guard.inject_fault(fault)?);
        }
    };
    node.inbox.post_command(Command::InjectFault(fault, slot));
    Ok(())
}
