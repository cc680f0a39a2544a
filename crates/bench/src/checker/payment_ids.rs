//! Checks the payment ids in the served receipts, independently of the auditor's rules.

use std::hash::{BuildHasher, RandomState};

use mesa_types::{Code, Event, ReceiptView, Slot, TransactionBody, WalletId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{ViolationKind, Violations};

#[derive(Default)]
pub(super) struct PaymentIds {
    /// The index of each log's next record.
    next_indexes: FxHashMap<WalletId, u64>,
    /// A hash of each applied or cancelled id with its wallet. Among 40 million, two collide once in 20,000 runs.
    terminal_hashes: FxHashSet<u64>,
    hasher: RandomState,
}

impl PaymentIds {
    /// Checks the `receipt` of a transaction that consumed its nonce in `slot`, and returns the number of its records.
    pub fn check_receipt(
        &mut self,
        slot: Slot,
        body: &TransactionBody,
        receipt: ReceiptView<'_>,
        violations: &mut Violations,
    ) -> u64 {
        let (sender, mut signed_ids) = (body.envelope.wallet, body.get_identity().iter_ids());
        let (mut record_count, mut applied_count, mut debit_count) = (0, 0, 0);
        for event in receipt.iter_events() {
            debit_count += usize::from(matches!(event, Event::Debit(_)));
            let Event::PaymentRecorded { wallet, index, payment_id, code, .. } = event else { continue };
            (record_count, applied_count) =
                (record_count + 1, applied_count + usize::from(code == Code::Applied));
            let expected_index = self.next_indexes.insert(wallet, index + 1).unwrap_or(index);
            if wallet != sender || index != expected_index || !signed_ids.any(|id| id == payment_id) {
                violations.add_violation(ViolationKind::WrongReceipt, || {
                    format!("slot {slot}: {event:?}, expected record {expected_index} of an id that wallet {sender} signed")
                });
            }
            let hash = self.hasher.hash_one((wallet, payment_id));
            if self.terminal_hashes.contains(&hash) {
                violations.add_violation(ViolationKind::DuplicatePayment, || {
                    format!("slot {slot}: wallet {wallet} recorded {payment_id} again after its payment or cancellation")
                });
            }
            self.terminal_hashes
                .extend(matches!(code, Code::Applied | Code::PaymentCancelled).then_some(hash));
        }
        let payment_count =
            if body.instruction.has_result_per_id() { debit_count } else { debit_count.min(1) };
        if body.get_identity().count_ids() > 0 && payment_count > applied_count {
            violations.add_violation(ViolationKind::DuplicatePayment, || {
                format!("slot {slot}: wallet {sender} made {payment_count} payments with ids, expected {applied_count} as its log records")
            });
        }
        record_count
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::receipt::BalanceChange;
    use mesa_types::{
        AccountId, Envelope, Identity, Instruction, Leg, PaymentId, ReceiptList, TermsHash, TransactionId,
    };

    use super::*;

    /// The signed id, the index, id and code of the record, and whether funds move.
    type Payment = (u8, Option<(u64, u8, Code)>, bool);

    fn list_violations(payments: &[Payment]) -> Vec<ViolationKind> {
        let (mut checker, mut violations, wallet) =
            (PaymentIds::default(), Violations::default(), WalletId(1));
        for &(signed_id, record, has_debit) in payments {
            let account = AccountId(1);
            let envelope =
                Envelope { wallet, nonce: 0, expiry: Slot(9).into(), fee: 1, fee_account: account };
            let leg = Leg { from: account, to: AccountId(2), amount: 1 };
            let instruction = Instruction::Transfer { leg, reference: Default::default() };
            let mut body = TransactionBody::new(envelope, Default::default(), instruction);
            body.set_deadline(1).identity =
                Identity::new(Default::default(), [PaymentId([signed_id; 20])]).unwrap();
            let debit = has_debit.then_some(Event::Debit(BalanceChange { account, amount: 1, balance: 0 }));
            let record = record.map(|(index, id, code)| Event::PaymentRecorded {
                wallet,
                index,
                payment_id: PaymentId([id; 20]),
                terms_hash: TermsHash::ZERO,
                code,
            });
            let mut receipts = ReceiptList::default();
            receipts.push(
                TransactionId::ZERO,
                Code::Applied,
                0,
                &Vec::from_iter(debit.into_iter().chain(record)),
            );
            checker.check_receipt(Slot(4), &body, receipts.get(0).unwrap(), &mut violations);
        }
        violations.0.iter().map(|violation| violation.kind).collect()
    }

    #[test]
    fn each_planted_violation_of_a_payment_id_is_found() {
        use ViolationKind::{DuplicatePayment, WrongReceipt};
        let pay = |index, id| (id, Some((index, id, Code::Applied)), true);
        let record = |index, id, code| (id, Some((index, id, code)), false);
        for (payments, expected) in [
            (vec![record(0, 1, Code::InsufficientFunds), pay(1, 1), (1, None, false), pay(2, 2)], vec![]),
            (vec![pay(0, 1), pay(1, 1)], vec![DuplicatePayment]),
            (vec![record(0, 1, Code::PaymentCancelled), pay(1, 1)], vec![DuplicatePayment]),
            (vec![(1, None, true)], vec![DuplicatePayment]),
            (vec![pay(0, 1), pay(2, 2)], vec![WrongReceipt]),
            (vec![(1, Some((0, 2, Code::Applied)), true)], vec![WrongReceipt]),
        ] {
            assert_eq!(list_violations(&payments), expected, "{payments:?}");
        }
    }
}
