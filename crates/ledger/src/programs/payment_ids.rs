//! Checking and recording payment ids, and the instructions that resize a payment log.

use mesa_types::payment_id::compute_page_price;
use mesa_types::state::{Account, PaymentLog, PaymentRecord};
use mesa_types::{AccountId, AssetId, Code, Event, Instruction, LogPosition, PaymentId, TermsHash};

use super::{Context, Outcome, require_condition};
use crate::payment_logs::{IdLookup, OpenLog, PaymentLogs};

/// Why an id does not run.
struct Refusal {
    code: Code,
    /// The `payment_repeated` event, if the id is repeated.
    repetition: Option<Event>,
}

/// The sender's log while one transaction's ids run.
struct LogSession {
    open: OpenLog,
    position: LogPosition,
    /// Whether the position is on the chain, once that is known. No record can change it.
    is_on_chain: Option<bool>,
}

impl LogSession {
    /// Checks an id. A failure at or after the position repeats it only if it `is_payment`.
    #[inline]
    fn check_id(
        &mut self,
        logs: &PaymentLogs,
        id: &PaymentId,
        terms_hash: TermsHash,
        is_payment: bool,
    ) -> Result<IdLookup, Refusal> {
        let (log, position) = (&self.open.log, self.position);
        let lookup = logs.find_id(log.wallet, id);
        if let Some((index, record)) = logs.read_latest_record(lookup)
            && (record.is_terminal() || is_payment && index >= position.index)
        {
            let recorded_code = Code::from_number(record.code).expect("a record has a known code");
            let has_other_terms = record.terms_hash != terms_hash
                && ![record.terms_hash, terms_hash].contains(&TermsHash::ZERO);
            let code = match recorded_code {
                Code::PaymentCancelled => Code::PaymentCancelled,
                _ if has_other_terms => Code::PaymentConflict,
                Code::Applied => Code::DuplicatePayment,
                _ => Code::EarlierFailure,
            };
            let event = Event::PaymentRepeated {
                wallet: log.wallet,
                index,
                height: record.get_height(),
                code: recorded_code,
            };
            return Err(Refusal { code, repetition: Some(event) });
        }
        let code = if position.index < log.first_index {
            Code::PositionEvicted
        } else if *self.is_on_chain.get_or_insert_with(|| logs.has_position(log, position)) {
            return Ok(lookup);
        } else {
            Code::InvalidPosition
        };
        Err(Refusal { code, repetition: None })
    }
}

impl Context<'_> {
    /// Runs the instruction of a transaction whose ids have `position`.
    #[inline(never)]
    pub(super) fn run_with_ids(&mut self, position: LogPosition) -> Outcome {
        let (state, transaction) = (self.state, self.transaction);
        let instruction = &transaction.body.instruction;
        let mut ids =
            transaction.body.get_identity().iter_ids().zip(transaction.get_terms_hashes().iter().copied());
        let mut logs = state.payment_logs.lock();
        let open = logs.open_log(self.get_sender()).ok_or(Code::NoPaymentLog)?;
        let mut session = LogSession { open, position, is_on_chain: None };
        if instruction.has_result_per_id() {
            logs.prefetch_ids(self.get_sender(), transaction.body.get_identity());
            let is_payment = matches!(instruction, Instruction::TransferBatch { .. });
            for (index, (id, terms_hash)) in ids.enumerate() {
                match session.check_id(&logs, &id, terms_hash, is_payment) {
                    Ok(lookup) => {
                        let code = match instruction {
                            Instruction::TransferBatch { from, payments } => {
                                self.run_payment(index, payments[index].to_leg(*from))
                            }
                            Instruction::CancelPayments => Code::PaymentCancelled,
                            _ => Code::Applied,
                        };
                        self.record_id(&mut logs, &mut session.open, lookup, id, terms_hash, code);
                    }
                    Err(Refusal { code, repetition }) => {
                        self.fail_payment(index, code);
                        self.output.events.extend(repetition);
                    }
                }
            }
            logs.store_log(&session.open);
            return Ok(());
        }
        let (id, terms_hash) = ids.next().expect("a well-formed identity has an id");
        let lookup =
            session.check_id(&logs, &id, terms_hash, true).map_err(|Refusal { code, repetition }| {
                self.output.events.extend(repetition);
                code
            })?;
        // The wallet's lock keeps `session` and `lookup` valid while other wallets use the tables.
        drop(logs);
        self.record_index = Some(session.open.log.length);
        let outcome = self.run_shared_instruction(instruction);
        let code = outcome.map_or_else(|failure| failure.code, |()| Code::Applied);
        let logs = &mut state.payment_logs.lock();
        self.record_id(logs, &mut session.open, lookup, id, terms_hash, code);
        logs.store_log(&session.open);
        outcome
    }

    #[inline]
    fn record_id(
        &mut self,
        logs: &mut PaymentLogs,
        open: &mut OpenLog,
        lookup: IdLookup,
        payment_id: PaymentId,
        terms_hash: TermsHash,
        code: Code,
    ) {
        let PaymentLog { wallet, length: index, .. } = open.log;
        self.emit_event(Event::PaymentRecorded { wallet, index, payment_id, terms_hash, code });
        let record = PaymentRecord::new(
            payment_id,
            terms_hash,
            code,
            self.transaction_id,
            self.clock.time_ms,
            self.height,
        );
        logs.append_record(open, lookup, &record);
    }

    fn check_deposit_account(&self, id: AccountId) -> Result<Account, Code> {
        let account = self.state.get_account(id)?;
        require_condition(account.wallet == self.get_sender(), Code::NotAuthorized)?;
        require_condition(account.asset == AssetId::FEE, Code::AssetMismatch)?;
        Ok(account)
    }

    pub(super) fn reserve_payment_log(
        &mut self,
        account: AccountId,
        page_count: u32,
        max_step: u8,
        max_deposit: u64,
    ) -> Result<(), Code> {
        let available = self.check_deposit_account(account)?.get_available();
        let (logs, capacity) = (&mut *self.state.payment_logs.lock(), self.state.get_limits().capacity);
        let open = logs.open_log(self.get_sender());
        require_condition(
            open.is_some() || logs.count_logs() < capacity.max_payment_logs,
            Code::CapacityExhausted,
        )?;
        let prior_count = open.as_ref().map_or(0, |open| open.log.page_count);
        let step = page_count.saturating_sub(prior_count).min(max_step.into());
        let mut price = 0;
        if step > 0 {
            let total_count = logs.count_pages() + step;
            require_condition(total_count <= capacity.max_payment_pages, Code::CapacityExhausted)?;
            let exact_price = compute_page_price(
                self.state.global.min_fee,
                step as u8,
                total_count,
                capacity.max_payment_pages,
            );
            price = u64::try_from(exact_price)
                .ok()
                .filter(|price| *price <= max_deposit)
                .ok_or(Code::LimitExceeded)?;
            require_condition(price <= available, Code::InsufficientFunds)?;
        }
        let mut open = open.unwrap_or_else(|| logs.append_log(self.get_sender()));
        if price != 0 {
            self.emit_event(self.state.debit_account(account, price));
            open.log.deposit += price;
        }
        (0..step).for_each(|_| logs.add_page(&mut open.log));
        self.store_resized_log(logs, &open);
        Ok(())
    }

    pub(super) fn release_payment_log(
        &mut self,
        account: AccountId,
        page_count: u32,
        max_step: u8,
    ) -> Result<(), Code> {
        self.check_deposit_account(account)?;
        let logs = &mut *self.state.payment_logs.lock();
        let mut open = logs.open_log(self.get_sender()).ok_or(Code::NoPaymentLog)?;
        let step = open.log.page_count.saturating_sub(page_count).min(max_step.into());
        let refund = (u128::from(open.log.deposit) * u128::from(step))
            .checked_div(open.log.page_count.into())
            .unwrap_or(0) as u64;
        (0..step).for_each(|_| logs.remove_page(&mut open.log));
        if refund != 0 {
            open.log.deposit -= refund;
            self.emit_event(self.state.credit_account(account, refund));
        }
        self.store_resized_log(logs, &open);
        Ok(())
    }

    fn store_resized_log(&mut self, logs: &mut PaymentLogs, open: &OpenLog) {
        logs.store_log(open);
        let PaymentLog { wallet, page_count, first_index, deposit, .. } = open.log;
        self.emit_event(Event::PaymentLogResized { wallet, page_count, first_index, deposit });
    }
}
