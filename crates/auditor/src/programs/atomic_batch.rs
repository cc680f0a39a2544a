//! `atomic_batch`, which undoes its instructions from the tables' write logs if one of them fails.

use super::{Interpreter, Outcome, require_condition};
use crate::receipts::Code;
use crate::table::Revertible;
use crate::transaction::{Instruction, Transaction};

const BASE_EVENT_LIMIT: u32 = 512;
const EVENTS_PER_QUOTE: u32 = 2;

fn compute_event_limit(instructions: &[Instruction]) -> u32 {
    let quote_counts = instructions.iter().map(|instruction| match instruction {
        Instruction::ReplaceQuotes { quotes, .. } => quotes.len() as u32,
        _ => 0,
    });
    BASE_EVENT_LIMIT + EVENTS_PER_QUOTE * quote_counts.sum::<u32>()
}

impl Interpreter<'_> {
    pub(super) fn run_atomic_batch(
        &mut self,
        transaction: &Transaction,
        instructions: &[Instruction],
    ) -> Outcome {
        require_condition(!instructions.is_empty(), Code::InvalidParameter)?;
        let savepoint = self.receipts.get_savepoint();
        self.state.accounts.set_savepoint();
        self.state.markets.set_savepoint();
        self.state.book_journal.set_savepoint();
        self.max_event_count = self.receipts.event_count + compute_event_limit(instructions);
        let outcome = self.run_batched_instructions(transaction, instructions);
        self.max_event_count = u32::MAX;
        self.state.book_journal.end_savepoint(outcome.is_err(), &mut self.state.books);
        if outcome.is_err() {
            self.state.accounts.revert_to_savepoint();
            self.state.markets.revert_to_savepoint();
            self.receipts.discard_events(savepoint);
        }
        outcome
    }

    fn run_batched_instructions(
        &mut self,
        transaction: &Transaction,
        instructions: &[Instruction],
    ) -> Outcome {
        let mut first_skip_code = 0;
        for (index, instruction) in (0..).zip(instructions) {
            self.receipts.emit_instruction_started(index);
            let outcome = self.run_instruction(transaction, instruction).and_then(|()| {
                require_condition(self.receipts.event_count <= self.max_event_count, Code::LimitExceeded)
            });
            outcome.inspect_err(|_| self.receipt_index = index.into())?;
            if first_skip_code == 0 {
                first_skip_code = self.receipt_index;
            }
        }
        self.receipt_index = first_skip_code;
        Ok(())
    }
}
