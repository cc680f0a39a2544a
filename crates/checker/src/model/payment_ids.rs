//! Payment logs. The workload fills none, and names only the start of a log or a position that is not on its chain.

use mesa_api::EventInfo;
use mesa_types::{
    AccountId, Code, Hash, Instruction, LogPosition, PaymentId, TermsHash, TransactionBody, WalletId,
};

use super::{Failure, State, require_condition};

#[derive(Clone, Copy)]
struct Record {
    payment_id: PaymentId,
    terms_hash: TermsHash,
    height: u64,
    code: Code,
}

#[derive(Clone, Default)]
pub struct PaymentLog {
    page_count: u32,
    deposit: u64,
    records: Vec<Record>,
}

fn compute_terms_hash(instruction: &Instruction) -> TermsHash {
    let bytes = borsh::to_vec(instruction).expect("writing to a Vec cannot fail");
    TermsHash(*Hash::digest(&[b"mesa-terms", &bytes]).0.first_chunk().expect("a hash has 32 bytes"))
}

impl State {
    /// The price is that of a ledger in which at most half of all pages are taken.
    pub(super) fn reserve_log(
        &mut self,
        wallet: WalletId,
        account: AccountId,
        page_count: u32,
        max_step: u8,
    ) -> Result<(), Code> {
        let old_count = self.payment_logs.get(&wallet).map_or(0, |log| log.page_count);
        let added_count = page_count.saturating_sub(old_count).min(max_step.into());
        let price = self.min_fee * 2 * u64::from(added_count);
        if price > 0 {
            self.debit_account(account, price)?;
        }
        let log = self.payment_logs.entry(wallet).or_default();
        (log.page_count, log.deposit) = (old_count + added_count, log.deposit + price);
        let PaymentLog { page_count, deposit, .. } = *log;
        self.events.push(EventInfo::PaymentLogResized { wallet, page_count, first_index: 0, deposit });
        Ok(())
    }

    /// Returns the code of an id that may not run, with `payment_repeated` if it is repeated.
    fn check_id(
        &self,
        body: &TransactionBody,
        payment_id: PaymentId,
        terms_hash: TermsHash,
    ) -> Option<(Code, Option<EventInfo>)> {
        let (wallet, position) = (body.envelope.wallet, body.get_identity().get_position()?);
        let latest = (0..)
            .zip(&self.payment_logs[&wallet].records)
            .filter(|(_, record)| record.payment_id == payment_id)
            .last();
        let is_repeated = |(index, record): &(u64, &Record)| {
            matches!(record.code, Code::Applied | Code::PaymentCancelled)
                || body.instruction != Instruction::CancelPayments && *index >= position.index
        };
        let Some((index, record)) = latest.filter(is_repeated) else {
            return (position != LogPosition::default()).then_some((Code::InvalidPosition, None));
        };
        let has_other_terms =
            terms_hash != record.terms_hash && ![terms_hash, record.terms_hash].contains(&TermsHash::ZERO);
        let code = match record.code {
            Code::PaymentCancelled => Code::PaymentCancelled,
            _ if has_other_terms => Code::PaymentConflict,
            Code::Applied => Code::DuplicatePayment,
            _ => Code::EarlierFailure,
        };
        Some((
            code,
            Some(EventInfo::PaymentRepeated { wallet, index, height: record.height, code: record.code }),
        ))
    }

    fn record_id(&mut self, wallet: WalletId, payment_id: PaymentId, terms_hash: TermsHash, code: Code) {
        let records = &mut self.payment_logs.get_mut(&wallet).expect("the caller has found the log").records;
        self.events.push(EventInfo::PaymentRecorded {
            wallet,
            index: records.len() as u64,
            payment_id,
            terms_hash,
            code,
        });
        records.push(Record { payment_id, terms_hash, height: self.height, code });
    }

    /// Runs `run_payment` unless the transaction's id forbids it, or runs a `cancel_payments`. Returns the receipt's `index`.
    pub(super) fn run_with_ids(
        &mut self,
        body: &TransactionBody,
        run_payment: impl FnOnce(&mut Self) -> Result<u16, Failure>,
    ) -> Result<u16, Failure> {
        let (wallet, mut payment_ids) = (body.envelope.wallet, body.get_identity().iter_ids().peekable());
        let Some(&first_id) = payment_ids.peek() else { return run_payment(self) };
        require_condition(self.payment_logs.contains_key(&wallet), Code::NoPaymentLog)?;
        if body.instruction == Instruction::CancelPayments {
            let mut first_code = None;
            for (index, payment_id) in (0..).zip(payment_ids) {
                match self.check_id(body, payment_id, TermsHash::ZERO) {
                    Some((code, event)) => {
                        self.events
                            .extend([EventInfo::PaymentFailed { index, code }].into_iter().chain(event));
                        first_code.get_or_insert(code);
                    }
                    None => self.record_id(wallet, payment_id, TermsHash::ZERO, Code::PaymentCancelled),
                }
            }
            return Ok(first_code.map_or(0, |code| code as u16));
        }
        let terms_hash = compute_terms_hash(&body.instruction);
        if let Some((code, event)) = self.check_id(body, first_id, terms_hash) {
            self.events.extend(event);
            return Err(code.into());
        }
        let result = run_payment(self);
        self.record_id(
            wallet,
            first_id,
            terms_hash,
            result.as_ref().map_or_else(|failure| failure.0, |_| Code::Applied),
        );
        result
    }
}
