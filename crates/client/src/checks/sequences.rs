//! Matches each report of a submission stream with the transaction that was sent under its number.

use std::collections::hash_map::Entry;

use mesa_api::BlockOutcomes;
use mesa_api::encoding::IdPrefix;
use mesa_types::transaction::{Authorization, TRANSACTION_VERSION};
use mesa_types::{ChainId, Code, Envelope, Slot, TransactionId};
use rustc_hash::FxHashMap;

use super::{require, require_equal};
use crate::ClientError;

/// The offset of the cosigner count, which follows the version and the envelope.
const COSIGNER_COUNT_OFFSET: usize = 33;

/// Returns the id and the envelope, which every transaction version defines equally.
pub(crate) fn peek_transaction(chain_id: &ChainId, transaction: &[u8]) -> Option<(TransactionId, Envelope)> {
    let signer_count = 1 + usize::from(*transaction.get(COSIGNER_COUNT_OFFSET)?);
    let body = &transaction[..transaction.len().checked_sub(signer_count * size_of::<Authorization>())?];
    Some((TransactionId(chain_id.hash_keyed(body)), peek_envelope(body)?))
}

/// Returns the envelope of a transaction of any version.
pub(crate) fn peek_envelope(transaction: &[u8]) -> Option<Envelope> {
    let mut prefix = *transaction.first_chunk::<COSIGNER_COUNT_OFFSET>()?;
    prefix[0] = TRANSACTION_VERSION;
    Envelope::peek(&prefix)
}

/// What a report must agree with.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct SentTransaction {
    id: IdPrefix,
    expiry_slot: Slot,
}

impl SentTransaction {
    /// Reads `transaction` without decoding its instruction. It is `None` if that is too short.
    pub(crate) fn peek(chain_id: &ChainId, transaction: &[u8]) -> Option<Self> {
        let (id, envelope) = peek_transaction(chain_id, transaction)?;
        Some(Self { id: id.into(), expiry_slot: envelope.expiry.get_last_slot() })
    }
}

struct Expectation {
    /// `None` if different transactions share the number.
    sent: Option<SentTransaction>,
    report_count: u32,
}

/// The sequence numbers that await a report.
#[derive(Default)]
pub(crate) struct SentSequences(FxHashMap<u64, Expectation>);

impl SentSequences {
    pub(crate) fn record_sent(
        &mut self,
        transactions: impl IntoIterator<Item = (u64, Option<SentTransaction>)>,
    ) {
        for (sequence, sent) in transactions {
            let expectation = self.0.entry(sequence).or_insert(Expectation { sent, report_count: 0 });
            expectation.sent = expectation.sent.filter(|earlier| Some(*earlier) == sent);
            expectation.report_count += 1;
        }
    }

    /// Checks and removes `sequences`. `ids` is empty for refusals, and from a server that sends none.
    pub(crate) fn check_reports(&mut self, sequences: &[u64], ids: &[IdPrefix]) -> Result<(), ClientError> {
        require!(
            ids.is_empty() || ids.len() == sequences.len(),
            "the id count is {}, expected {}",
            ids.len(),
            sequences.len()
        );
        for (index, sequence) in sequences.iter().enumerate() {
            let Entry::Occupied(mut entry) = self.0.entry(*sequence) else {
                return Err(ClientError::InvalidResponse(format!(
                    "sequence {sequence} was not sent, or is reported twice"
                )));
            };
            if let (Some(actual), Some(SentTransaction { id: expected, .. })) =
                (ids.get(index), &entry.get().sent)
            {
                require!(
                    actual == expected,
                    "the id of sequence {sequence} is {actual:?}, expected {expected:?}"
                );
            }
            entry.get_mut().report_count -= 1;
            if entry.get().report_count == 0 {
                entry.remove();
            }
        }
        Ok(())
    }

    pub(crate) fn check_outcomes(&mut self, outcomes: &BlockOutcomes) -> Result<(), ClientError> {
        let lengths = [outcomes.codes.len(), outcomes.entry_indexes.len()];
        require_equal("the length of codes and entryIndexes", lengths, [outcomes.sequences.len(); 2])?;
        for &code in &outcomes.codes {
            require!(
                !Code::from_number(code).is_some_and(Code::is_rejection),
                "an outcome has code {code}, which is not final"
            );
        }
        for sequence in &outcomes.expired {
            let expiry_slot =
                self.0.get(sequence).and_then(|entry| entry.sent).map_or(Slot(0), |sent| sent.expiry_slot);
            require!(
                expiry_slot <= outcomes.slot,
                "sequence {sequence} is reported expired in slot {}, expected slot {expiry_slot} or later",
                outcomes.slot
            );
        }
        self.check_reports(&outcomes.sequences, &outcomes.ids)?;
        self.check_reports(&outcomes.superseded, &outcomes.superseded_ids)?;
        self.check_reports(&outcomes.expired, &outcomes.expired_ids)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shifted_repeated_and_premature_reports_are_errors() {
        let [first, second] = [1, 2].map(|byte| IdPrefix::from(TransactionId([byte; 32])));
        let mut sequences = SentSequences::default();
        let sent = [(0, first), (1, second), (1, second), (2, first)];
        sequences.record_sent(
            sent.map(|(sequence, id)| (sequence, Some(SentTransaction { id, expiry_slot: Slot(9) }))),
        );
        let expire_in =
            |slot| BlockOutcomes { slot: Slot(slot), expired: vec![2], ..BlockOutcomes::default() };
        assert!(sequences.check_outcomes(&expire_in(8)).is_err());
        sequences.check_outcomes(&expire_in(9)).unwrap();
        assert!(sequences.check_reports(&[0], &[second]).is_err());
        sequences.check_reports(&[0, 1], &[first, second]).unwrap();
        sequences.check_reports(&[1], &[]).unwrap();
        assert!(sequences.check_reports(&[1], &[second]).is_err());
    }
}
