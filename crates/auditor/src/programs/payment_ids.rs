//! Checking and recording payment ids, and running the instructions that have them.

use super::{Interpreter, Outcome, require_condition};
use crate::Hash;
use crate::payment_index::PaymentKey;
use crate::receipts::Code;
use crate::records::{PaymentLog, PaymentPage, PaymentRecord, encode_integer, truncate_hash};
use crate::transaction::{Envelope, Instruction, Payment, Position, Transaction};

/// The sender's log during one transaction, which writes it back at its end.
struct OpenLog {
    log: PaymentLog,
    position: Position,
    /// Whether the position is on the log's chain, once that has been computed.
    is_position_valid: Option<bool>,
    /// The table index of the current page, once that has been looked up.
    current_page: Option<u32>,
    /// Has the fields that all records of the transaction share.
    template: PaymentRecord,
}

/// An id that has passed its check.
struct CheckedId {
    key: PaymentKey,
    /// The table index of its retained record of a failure.
    earlier_record: Option<u32>,
}

/// The code, and for a repeated id the log index and the value of its record.
type IdFailure = (Code, Option<(u64, PaymentRecord)>);

impl Interpreter<'_> {
    /// Runs steps 6 and 7 of a transaction with payment ids.
    #[inline(never)]
    pub(super) fn run_with_ids(
        &mut self,
        transaction: &Transaction,
        envelope: &Envelope,
        id: &Hash,
    ) -> Outcome {
        let logs = &self.state.extensions;
        let (log_index, log) = logs.find_payment_log(transaction.sender.wallet).ok_or(Code::NoPaymentLog)?;
        let template = PaymentRecord {
            payment_id: [0; 20],
            terms_hash: [0; 20],
            transaction_prefix: truncate_hash(id),
            time_ms: self.clock.time_ms,
            height_bytes: encode_integer(self.height),
            code: 0,
        };
        let position = envelope.position;
        let mut open_log = OpenLog { log, position, is_position_valid: None, current_page: None, template };
        let outcome = match transaction.instruction {
            Instruction::TransferBatch { .. }
            | Instruction::CancelPayments
            | Instruction::ImportPayments { .. } => {
                self.run_listed_ids(transaction, &mut open_log, &envelope.payments);
                Ok(())
            }
            _ => self.run_single_id(transaction, &mut open_log, &envelope.payments[0]),
        };
        if open_log.log.length != log.length {
            self.state.extensions.payment_logs.update_record(log_index, |log| *log = open_log.log);
        }
        outcome
    }

    fn run_single_id(
        &mut self,
        transaction: &Transaction,
        open_log: &mut OpenLog,
        payment: &Payment,
    ) -> Outcome {
        let key = PaymentKey::new(open_log.log.wallet, payment.id);
        let checked_id = self.check_id(open_log, payment, key, true).map_err(|(code, earlier)| {
            self.report_repeat(open_log, earlier);
            code
        })?;
        self.record_index = open_log.log.length;
        let outcome = self.run_instruction(transaction, &transaction.instruction);
        self.record_id(open_log, payment, checked_id, outcome.err().unwrap_or(Code::Applied));
        outcome
    }

    fn run_listed_ids(&mut self, transaction: &Transaction, open_log: &mut OpenLog, payments: &[Payment]) {
        let (legs, success_code) = match &transaction.instruction {
            Instruction::TransferBatch { payments, .. } => (&payments[..], Code::Applied),
            Instruction::CancelPayments => (&[][..], Code::PaymentCancelled),
            _ => (&[][..], Code::Applied),
        };
        let (payment_index, wallet) = (&self.state.payment_index, open_log.log.wallet);
        let keys =
            Vec::from_iter(payments.iter().map(|payment| payment_index.prefetch_key(wallet, payment.id)));
        for (index, (payment, key)) in payments.iter().zip(keys).enumerate() {
            self.prefetch_payees(legs, index);
            match self.check_id(open_log, payment, key, !legs.is_empty()) {
                Ok(checked_id) => {
                    let outcome = legs.get(index).map_or(Ok(()), |leg| self.run_transfer(transaction, *leg));
                    let failure = outcome.err().inspect(|code| self.report_failed_payment(index, *code));
                    self.record_id(open_log, payment, checked_id, failure.unwrap_or(success_code));
                }
                Err((code, earlier)) => {
                    self.report_failed_payment(index, code);
                    self.report_repeat(open_log, earlier);
                }
            }
        }
    }

    fn report_repeat(&mut self, open_log: &OpenLog, earlier: Option<(u64, PaymentRecord)>) {
        if let Some((index, record)) = earlier {
            self.receipts.emit_payment_repeated(open_log.log.wallet, index, &record);
        }
    }

    /// `is_payment` is false for a cancellation or an import.
    fn check_id(
        &mut self,
        open_log: &mut OpenLog,
        payment: &Payment,
        key: PaymentKey,
        is_payment: bool,
    ) -> Result<CheckedId, IdFailure> {
        let tables = &self.state.extensions;
        let earlier_record = self.state.payment_index.find_record(tables, &key);
        if let Some((index, record)) =
            earlier_record.map(|table_index| tables.get_payment_record(table_index))
            && (record.is_final() || (is_payment && index >= open_log.position.index))
        {
            let terms_hashes = [record.terms_hash, payment.terms_hash];
            let code = if record.code == Code::PaymentCancelled as u16 {
                Code::PaymentCancelled
            } else if terms_hashes[0] != terms_hashes[1] && !terms_hashes.contains(&[0; 20]) {
                Code::PaymentConflict
            } else if record.code == Code::Applied as u16 {
                Code::DuplicatePayment
            } else {
                Code::EarlierFailure
            };
            return Err((code, Some((index, record))));
        }
        self.check_position(open_log).map_err(|code| (code, None))?;
        Ok(CheckedId { key, earlier_record })
    }

    fn check_position(&mut self, open_log: &mut OpenLog) -> Outcome {
        let (log, Position { index, chain_value }) = (&open_log.log, open_log.position);
        require_condition(index >= log.first_index, Code::PositionEvicted)?;
        // A transaction with an invalid position records nothing, so the first verdict holds for all of its ids.
        let is_valid = *open_log.is_position_valid.get_or_insert_with(|| {
            if index > log.length {
                return false;
            }
            let compute_value = || self.state.extensions.compute_chain_value(log, index);
            *self.chain_values.entry((log.wallet, index)).or_insert_with(compute_value) == Some(chain_value)
        });
        require_condition(is_valid, Code::InvalidPosition)
    }

    fn record_id(&mut self, open_log: &mut OpenLog, payment: &Payment, checked_id: CheckedId, code: Code) {
        let Payment { id: payment_id, terms_hash } = *payment;
        let record = PaymentRecord { payment_id, terms_hash, code: code as u16, ..open_log.template };
        if open_log.log.page_count == 0 {
            open_log.log.first_index += 1;
        } else {
            if let Some(table_index) = checked_id.earlier_record {
                self.state.payment_index.remove_record(&checked_id.key, table_index);
            }
            let table_index = self.allocate_record(open_log);
            self.state.extensions.payment_records.update_record(table_index, |stored| *stored = record);
            self.state.payment_index.insert_record(&checked_id.key, table_index);
        }
        let log = &mut open_log.log;
        self.receipts.emit_payment_recorded(log.wallet, log.length, &record);
        log.chain_value = record.advance_chain(&log.chain_value);
        log.length += 1;
    }

    /// Returns the table index for the next record of a log that has a page.
    fn allocate_record(&mut self, OpenLog { log, current_page, .. }: &mut OpenLog) -> u32 {
        let offset = (log.length - log.get_page_start(log.length)) as u32;
        if offset == 0 {
            let spare_page =
                self.state.extensions.payment_pages.get_lookup().iter_spare_pages(log.wallet).next();
            let index = spare_page.unwrap_or_else(|| self.evict_first_page(log));
            let page = PaymentPage::create_used(log.wallet, log.length, log.chain_value);
            self.state.extensions.payment_pages.update_record(index, |stored| *stored = page);
            *current_page = Some(index);
        }
        let find_page =
            || self.state.extensions.find_payment_page(log, log.length).expect("the log has a current page");
        PaymentPage::LENGTH * *current_page.get_or_insert_with(find_page) + offset
    }

    /// Evicts the records of the first used page of `log`, and returns its table index. The caller overwrites the page.
    pub(super) fn evict_first_page(&mut self, log: &mut PaymentLog) -> u32 {
        let tables = &self.state.extensions;
        let page = tables.find_payment_page(log, log.first_index).expect("the log has a used page");
        let count = (log.length - log.first_index).min(PaymentPage::LENGTH.into());
        let (start, index) = (PaymentPage::LENGTH * page, &mut self.state.payment_index);
        let keys: [PaymentKey; PaymentPage::LENGTH as usize] = std::array::from_fn(|offset| {
            index.prefetch_key(log.wallet, tables.payment_records[start as usize + offset].payment_id)
        });
        (start..)
            .zip(&keys[..count as usize])
            .for_each(|(table_index, key)| index.remove_record(key, table_index));
        log.first_index += count;
        page
    }
}
