//! Executes a transaction in two steps, so that its sender's wallet does not order its instruction.

use mesa_types::receipt::BalanceChange;
use mesa_types::{BlockHeader, Code, Event};

use super::{Context, ExecutionOutput, Failure};
use crate::entry::Entry;
use crate::state::State;

/// The result of everything that precedes a transaction's instruction.
#[derive(Clone, Copy, Debug)]
pub struct Charge {
    fee: Option<BalanceChange>,
    /// The code of the rejection or the failure, unless the instruction runs.
    outcome: Result<(), Code>,
}

impl State {
    /// Checks the signers of `entry`, and takes its nonce and its fee, which is added to `output`.
    /// [`Self::execute_charged`] must follow.
    pub fn charge_entry(&self, header: &BlockHeader, entry: &Entry, output: &mut ExecutionOutput) -> Charge {
        let outcome =
            Context::new(self, header, entry, output).and_then(|mut context| context.charge_sender());
        let fee = match output.events[..] {
            [] => None,
            [Event::Fee(fee)] => Some(fee),
            _ => unreachable!(
                "the events before an instruction are {:?}, expected at most a fee",
                output.events
            ),
        };
        output.events.clear();
        Charge { fee, outcome }
    }

    /// Runs the instruction of `entry`, which has no payment id and does not write the registry, and appends the receipt.
    pub fn execute_charged(
        &self,
        header: &BlockHeader,
        entry: &Entry,
        Charge { fee, outcome }: Charge,
        output: &mut ExecutionOutput,
    ) {
        output.events.extend(fee.map(Event::Fee));
        let outcome = outcome.and_then(|()| Context::new(self, header, entry, output)).map_err(Failure::from);
        let outcome = outcome.and_then(|mut context| {
            assert!(
                context.transaction.body.get_identity().get_position().is_none(),
                "the entry has payment ids"
            );
            context.run_shared_instruction(&context.transaction.body.instruction)
        });
        output.push_receipt(entry, outcome);
    }
}
