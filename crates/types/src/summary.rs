//! The fields that order and end a transaction, whatever its version.

use crate::sequence::SequenceKind;
use crate::{AccountId, Envelope, Expiry, SequenceId, Transaction};

/// A transaction's [`Envelope`], combined with its temporary sequence if it has one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransactionSummary {
    /// The sender, and the sequence of `nonce`.
    pub sequence: SequenceId,
    /// Must equal the sequence's next nonce.
    pub nonce: u64,
    /// The earlier of the transaction's own expiry and the deadline of its sequence.
    pub expiry: Expiry,
    /// The fee in minor units of asset 0.
    pub fee: u64,
    /// The account in asset 0 of the sponsor, or of the sender if there is none.
    pub fee_account: AccountId,
}

impl TransactionSummary {
    /// Builds the summary of a transaction that has no temporary sequence.
    #[inline]
    pub fn from_permanent(envelope: Envelope) -> Self {
        let Envelope { nonce, expiry, fee, fee_account, .. } = envelope;
        Self { sequence: envelope.get_permanent_sequence(), nonce, expiry, fee, fee_account }
    }

    /// Reads the summary of `entry`. It decodes, and so validates, only a transaction that has an extension.
    #[inline]
    pub fn peek(entry: &[u8]) -> Option<Self> {
        match Transaction::peek_has_extension(entry) {
            true => Self::decode_extended(entry),
            false => Envelope::peek(entry).map(Self::from_permanent),
        }
    }

    #[inline(never)]
    fn decode_extended(entry: &[u8]) -> Option<Self> {
        Some(Transaction::decode(entry).ok()?.get_summary())
    }
}

impl Transaction<'_> {
    /// Returns the sequence of the nonce. That of a temporary nonce depends on the sender's key.
    #[inline]
    pub fn get_sequence(&self) -> SequenceId {
        let Some(id) = self.body.get_temporary_sequence() else {
            return self.body.envelope.get_permanent_sequence();
        };
        let name = id.compute_name(&self.authorizations[0].public_key);
        SequenceId { wallet: self.body.envelope.wallet, kind: SequenceKind::Temporary(name) }
    }

    /// Returns the fields that order and end the transaction.
    #[inline]
    pub fn get_summary(&self) -> TransactionSummary {
        let Envelope { nonce, fee, fee_account, .. } = self.body.envelope;
        TransactionSummary {
            sequence: self.get_sequence(),
            nonce,
            expiry: self.body.get_expiry(),
            fee,
            fee_account,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::temporary_sequence::TemporarySequenceId;
    use crate::transaction::Authorization;
    use crate::{ChainId, Instruction, PublicKey, ShortList, Signature, Slot, TransactionBody, WalletId};

    fn encode_noop(key_byte: u8, edit_body: impl FnOnce(&mut TransactionBody)) -> Vec<u8> {
        let envelope = Envelope {
            wallet: WalletId(3),
            nonce: 0,
            expiry: Slot(9).into(),
            fee: 1,
            fee_account: AccountId(4),
        };
        let mut body = TransactionBody::new(envelope, ShortList::default(), Instruction::Noop);
        edit_body(&mut body);
        let authorization =
            Authorization { public_key: PublicKey([key_byte; 32]), signature: Signature([0; 64]) };
        body.encode_signed(&ChainId::ZERO, |_, _| authorization).1
    }

    #[test]
    fn a_deadline_is_never_read_as_a_slot() {
        let (untimed, timed) = (encode_noop(1, |_| {}), encode_noop(1, |body| _ = body.set_deadline(9)));
        for (entry, expected) in [(untimed, Expiry::Slot(Slot(9))), (timed, Expiry::Deadline(9))] {
            assert_eq!(Envelope::peek(&entry).unwrap().expiry, expected);
            assert_eq!(Transaction::decode(&entry).unwrap().body.envelope.expiry, expected);
            let summary = TransactionSummary::peek(&entry).unwrap();
            assert_eq!((summary.sequence, summary.expiry), (WalletId(3).into(), expected));
        }
    }

    #[test]
    fn a_temporary_sequence_depends_on_its_key_number_and_deadline() {
        let summaries =
            [(1, 0, 50), (2, 0, 50), (1, 1, 50), (1, 0, 200)].map(|(key_byte, number, deadline_ms)| {
                let sequence = Some(TemporarySequenceId { number, deadline_ms });
                TransactionSummary::peek(&encode_noop(key_byte, |body| {
                    body.set_deadline(100).sequence = sequence
                }))
                .unwrap()
            });
        let sequences = std::collections::BTreeSet::from_iter(summaries.map(|summary| summary.sequence));
        assert!(sequences.len() == 4 && sequences.iter().all(SequenceId::is_temporary));
        assert_eq!(summaries.map(|summary| summary.expiry), [50, 50, 50, 100].map(Expiry::Deadline));
    }
}
