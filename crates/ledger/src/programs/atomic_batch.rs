//! The `atomic_batch` instruction. Its instructions change only balances and markets.

use mesa_types::batch::AtomicInstructions;
use mesa_types::{Code, Event, Instruction, Resource};

use super::{Context, Failure, Outcome, require_condition};

impl Context<'_> {
    #[inline(never)]
    pub(super) fn run_atomic_batch(&mut self, instructions: &AtomicInstructions) -> Outcome {
        require_condition(!instructions.is_empty(), Code::InvalidParameter)?;
        let (state, first_event_index) = (self.state, self.output.events.len());
        self.event_limit = first_event_index + instructions.compute_event_limit();
        let mut savepoints = Vec::new();
        self.transaction.body.instruction.visit_required_resources(|resource, _| {
            if let Resource::Market(id) = resource
                && let Some(book) = state.books.get(id.to_index())
            {
                savepoints.push((book, book.lock().create_savepoint()));
            }
        });
        let outcome = (0..).zip(instructions.iter()).try_for_each(|(index, instruction)| {
            self.run_part(index, instruction).map_err(|code| Failure { code, index: index.into() })
        });
        if outcome.is_err() {
            savepoints.iter().for_each(|(book, savepoint)| book.lock().revert_to_savepoint(savepoint));
            for event in self.output.events.drain(first_event_index..).rev() {
                match event {
                    Event::Debit(change) => _ = state.credit_account(change.account, change.amount),
                    Event::Credit(change) => _ = state.lower_balance(change.account, change.amount),
                    _ => {}
                }
            }
        }
        outcome
    }

    fn run_part(&mut self, index: u8, instruction: &Instruction) -> Result<(), Code> {
        self.emit_event(Event::InstructionStarted { index });
        self.run_shared_instruction(instruction).map_err(|failure| failure.code)?;
        self.check_event_limit(0)
    }

    /// Fails if the transaction exceeds its event limit with `upcoming_count` further events.
    pub(super) fn check_event_limit(&self, upcoming_count: usize) -> Result<(), Code> {
        require_condition(self.output.events.len() + upcoming_count <= self.event_limit, Code::LimitExceeded)
    }
}
