//! Temporary nonce sequences.

use bytemuck::Zeroable;

use super::{Interpreter, Outcome, require_condition};
use crate::receipts::Code;
use crate::records::TemporarySequence;
use crate::transaction::{Sequence, Transaction};

const MAX_LIFETIME_MS: u64 = 120_000;
const MAX_REMOVALS_PER_BLOCK: usize = 4096;

impl Interpreter<'_> {
    /// Runs the last two checks of a rejection, and consumes the nonce if they hold.
    pub(super) fn consume_temporary_nonce(
        &mut self,
        transaction: &Transaction,
        sequence: &Sequence,
    ) -> Outcome {
        let (wallet, Sequence { name, deadline_ms, .. }) = (transaction.sender.wallet, *sequence);
        let sequences = &mut self.state.extensions.temporary_sequences;
        let index = sequences.get_lookup().by_name.get(&(wallet, name)).copied();
        let next_nonce = index.map_or(0, |index| sequences[index as usize].get_nonce());
        require_condition(transaction.nonce == next_nonce, Code::WrongNonce)?;
        require_condition(
            deadline_ms - self.clock.time_ms <= MAX_LIFETIME_MS && deadline_ms < 1 << 48,
            Code::SequenceTooLong,
        )?;
        match index {
            Some(index) => sequences.update_record(index, TemporarySequence::increment_nonce),
            None => {
                let record = TemporarySequence::new(wallet, name, deadline_ms, 1);
                sequences.store_record(sequences.get_lookup().vacant.find_lowest(), record);
            }
        }
        Ok(())
    }

    pub(super) fn remove_expired_sequences(&mut self) {
        let sequences = &mut self.state.extensions.temporary_sequences;
        for _ in 0..MAX_REMOVALS_PER_BLOCK {
            let Some(index) = sequences.get_lookup().by_deadline.find_due(self.clock) else { break };
            sequences.update_record(index, |sequence| *sequence = TemporarySequence::zeroed());
        }
    }
}
