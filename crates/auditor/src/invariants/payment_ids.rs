//! Invariant 12 for each transaction: a payment with an id has an effect only together with its record, and a refusal
//! of an id is true.

use super::history::{Fingerprint, UniqueKey};
use super::payments::PaymentCheck;
use super::{Verdict, ensure_invariant, expect_event, violate_invariant};
use crate::events::{Event, Events, Posting, Receipt};
use crate::receipts::Code;
use crate::records::{PAYMENT_CANCELLED, PaymentLog, PaymentRecord, encode_integer, truncate_hash};
use crate::transaction::{Envelope, Instruction, Payment, Transaction};

/// The codes of a failed check of an id.
const REFUSAL_CODES: [u16; 6] = [
    Code::DuplicatePayment as u16,
    Code::PaymentConflict as u16,
    Code::PaymentCancelled as u16,
    Code::EarlierFailure as u16,
    Code::PositionEvicted as u16,
    Code::InvalidPosition as u16,
];

/// A transaction with payment ids.
#[derive(Clone, Copy)]
struct Identified<'a> {
    transaction: &'a Transaction,
    envelope: &'a Envelope,
    receipt: Receipt<'a>,
}

impl PaymentCheck<'_> {
    /// Follows the events after the fee.
    #[inline(never)]
    pub(super) fn follow_ids(
        &mut self,
        transaction: &Transaction,
        envelope: &Envelope,
        receipt: Receipt,
        events: &mut Events,
    ) -> Verdict {
        let (code, wallet, identified) =
            (receipt.code, transaction.sender.wallet, Identified { transaction, envelope, receipt });
        if [Code::InvalidFeeAccount, Code::InsufficientFeeFunds, Code::UndeclaredResource]
            .map(|code| code as u16)
            .contains(&code)
        {
            return Ok(());
        }
        let has_log = self.payment_logs.find_log(wallet).is_some();
        ensure_invariant!(
            12,
            has_log != (code == Code::NoPaymentLog as u16),
            "code {code} contradicts has_log = {has_log}"
        );
        match transaction.instruction {
            _ if !has_log => Ok(()),
            Instruction::TransferBatch { .. }
            | Instruction::CancelPayments
            | Instruction::ImportPayments { .. } => self.follow_listed_ids(identified, events),
            _ if REFUSAL_CODES.contains(&code) => {
                self.follow_refusal(identified, &envelope.payments[0], code, events)
            }
            _ => {
                let (payment, fingerprint) =
                    (&envelope.payments[0], self.prefetch_id(wallet, &envelope.payments[0]));
                if code == Code::Applied as u16 {
                    self.follow_instruction(transaction, receipt.index, events)?;
                }
                self.follow_record(identified, (payment, fingerprint), code, events)
            }
        }
    }

    fn follow_listed_ids(&mut self, identified: Identified, events: &mut Events) -> Verdict {
        let Identified { transaction, envelope, receipt } = identified;
        let (legs, success_code) = match &transaction.instruction {
            Instruction::TransferBatch { payments, .. } => (&payments[..], 0),
            Instruction::CancelPayments => (&[][..], PAYMENT_CANCELLED),
            _ => (&[][..], 0),
        };
        self.prefetch_payees(legs);
        let mut first_code = None;
        let fingerprints = Vec::from_iter(
            envelope.payments.iter().map(|payment| self.prefetch_id(transaction.sender.wallet, payment)),
        );
        for (position, (payment, fingerprint)) in envelope.payments.iter().zip(fingerprints).enumerate() {
            let failure = take_failure(events, position);
            first_code = first_code.or(failure);
            match (failure, legs.get(position)) {
                (Some(code), Some(_)) if !REFUSAL_CODES.contains(&code) => {
                    self.follow_record(identified, (payment, fingerprint), code, events)?
                }
                (Some(code), _) => self.follow_refusal(identified, payment, code, events)?,
                (None, leg) => {
                    leg.into_iter().try_for_each(|leg| self.follow_transfer(transaction, *leg, events))?;
                    self.follow_record(identified, (payment, fingerprint), success_code, events)?
                }
            }
        }
        let (actual, expected) = ((receipt.code, receipt.index), (0, first_code.unwrap_or(0)));
        ensure_invariant!(7, actual == expected, "code and index are {actual:?}, expected {expected:?}");
        Ok(())
    }

    fn prefetch_id(&self, wallet: u32, payment: &Payment) -> Fingerprint {
        self.history.prefetch_key(UniqueKey::FinalPayment { wallet, payment_id: payment.id })
    }

    fn follow_record(
        &mut self,
        identified: Identified,
        (payment, fingerprint): (&Payment, Fingerprint),
        code: u16,
        events: &mut Events,
    ) -> Verdict {
        let (wallet, header) = (identified.transaction.sender.wallet, &self.execution.block.header);
        let Payment { id: payment_id, terms_hash } = *payment;
        let record = PaymentRecord {
            payment_id,
            terms_hash,
            transaction_prefix: truncate_hash(identified.receipt.id),
            time_ms: header.timestamp_ms,
            height_bytes: encode_integer(header.height),
            code,
        };
        let index = self.payment_logs.get_log(wallet)?.append_record(
            self.history,
            identified.envelope.position,
            (record, fingerprint),
        )?;
        let (actual, expected) =
            (events.next(), Event::PaymentRecorded { wallet, index, payment_id, terms_hash, code });
        ensure_invariant!(
            12,
            actual == Some(expected),
            "the next event is {actual:?}, expected {expected:?}"
        );
        Ok(())
    }

    fn follow_refusal(
        &mut self,
        identified: Identified,
        payment: &Payment,
        code: u16,
        events: &mut Events,
    ) -> Verdict {
        let (wallet, position) = (identified.transaction.sender.wallet, identified.envelope.position);
        let followed = self.payment_logs.get_log(wallet)?;
        if let Some(Event::PaymentRepeated { index, .. }) = events.peek_event() {
            let Some(record) = followed.find_record(index).filter(|record| record.payment_id == payment.id)
            else {
                violate_invariant!(8, "record {index} of wallet {wallet} is not one of {payment:?}");
            };
            let has_same_terms =
                [record.terms_hash, [0; 20]].contains(&payment.terms_hash) || record.terms_hash == [0; 20];
            let expected = match record.code {
                PAYMENT_CANCELLED => Code::PaymentCancelled,
                _ if !has_same_terms => Code::PaymentConflict,
                0 => Code::DuplicatePayment,
                _ => Code::EarlierFailure,
            };
            let is_true = code == expected as u16 && (record.is_final() || index >= position.index);
            ensure_invariant!(
                8,
                is_true,
                "{payment:?} at {position:?} failed with code {code}, but record {index} is {record:?}"
            );
            return expect_event(
                events,
                Event::PaymentRepeated { wallet, index, height: record.get_height(), code: record.code },
            );
        }
        let expected = if position.index < followed.log.first_index {
            Code::PositionEvicted
        } else {
            Code::InvalidPosition
        };
        let is_true = code == expected as u16 && !followed.is_valid_position(position);
        ensure_invariant!(
            8,
            is_true,
            "{payment:?} at {position:?} failed with code {code} in {:?}",
            followed.log
        );
        Ok(())
    }

    /// The price is at most `max_deposit`, and all of it joins the deposit.
    pub(super) fn follow_reservation(
        &mut self,
        sender: u32,
        account: u32,
        (page_count, max_step): (u32, u8),
        max_deposit: u64,
        events: &mut Events,
    ) -> Verdict {
        let mut price = 0;
        if let Some(Event::Debit(Posting { amount, .. })) = events.peek_event() {
            let asset = self.follow_debit(account, amount, |owner| owner == sender, events)?;
            ensure_invariant!(
                7,
                asset == 0 && amount <= max_deposit,
                "the deposit is {amount} of asset {asset}, expected at most {max_deposit} of asset 0"
            );
            price = amount;
        }
        let log = &mut self.payment_logs.open_log(self.history, sender)?.log;
        log.page_count = page_count.clamp(log.page_count, log.page_count.saturating_add(max_step.into()));
        log.deposit = log.deposit.saturating_add(price);
        expect_resize(events, *log)
    }

    pub(super) fn follow_release(
        &mut self,
        sender: u32,
        account: u32,
        (page_count, max_step): (u32, u8),
        events: &mut Events,
    ) -> Verdict {
        let followed = self.payment_logs.get_log(sender)?;
        let PaymentLog { page_count: old_count, deposit, .. } = followed.log;
        followed.log.page_count = page_count.clamp(old_count.saturating_sub(max_step.into()), old_count);
        let product = u128::from(deposit) * u128::from(old_count - followed.log.page_count);
        let refund = product.checked_div(old_count.into()).unwrap_or(0) as u64;
        followed.log.deposit -= refund;
        followed.evict_excess_pages(self.history)?;
        let log = followed.log;
        if refund > 0 {
            self.check_owner(account, |owner| owner == sender)?;
            self.follow_credit(account, refund, events)?;
        }
        expect_resize(events, log)
    }
}

/// Consumes the `payment_failed` of the payment at `position`, if that is the next event, and returns its code.
#[inline]
pub(super) fn take_failure(events: &mut Events, position: usize) -> Option<u16> {
    match events.peek_event() {
        Some(Event::PaymentFailed { index, code: code @ 100.. }) if usize::from(index) == position => {
            events.next();
            Some(code)
        }
        _ => None,
    }
}

fn expect_resize(
    events: &mut Events,
    PaymentLog { wallet, page_count, first_index, deposit, .. }: PaymentLog,
) -> Verdict {
    expect_event(events, Event::PaymentLogResized { wallet, page_count, first_index, deposit })
}
