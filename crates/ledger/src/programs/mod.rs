//! Executes entries and the end of a block (specification, section 4).
//!
//! Every program finishes its checks before its first write, except `settle` and `atomic_batch`, which revert their own.

mod atomic_batch;
mod charging;
mod freezing;
mod governance;
mod guardians;
mod holds;
mod markets;
mod matching;
mod payment_ids;
mod payments;
mod quotes;
mod registry;
mod version_1;

use mesa_types::cost::EVENT_COST;
use mesa_types::receipt::{BalanceChange, HoldCloseReason};
use mesa_types::state::{Account, TemporarySequence, Wallet};
use mesa_types::{
    AccountId, AssetId, BlockClock, BlockHeader, BlockId, Code, Event, Expiry, Funding, Instruction,
    ReceiptList, Resource, RuleSet, TransactionId, WalletId,
};

pub use self::charging::Charge;
pub use self::governance::{check_approval, check_capacity_approval};
use crate::entry::{Entry, VerifiedTransaction};
use crate::fault::LedgerFault;
use crate::memory::prefetch_for_write;
use crate::state::State;

const MAX_EXPIRED_HOLDS_PER_BLOCK: usize = 4096;
const MAX_BLOCK_RECEIPT_EVENTS: usize = 50_000;
/// The length of a transfer's receipt, rounded up.
const TYPICAL_RECEIPT_BYTES: usize = 128;

/// What one thread has produced while executing entries.
#[derive(Default)]
pub struct ExecutionOutput {
    /// One receipt per executed entry, in execution order.
    pub receipts: ReceiptList,
    /// The sum of the fees taken.
    pub fee_total: u64,
    /// The sum of the entries' costs.
    pub cost: u64,
    /// The events of the current entry.
    events: Vec<Event>,
    /// The code of the current entry's first skipped quote or failed payment.
    first_skip_code: Option<Code>,
}

impl ExecutionOutput {
    /// Reserves memory for the receipts of `entry_count` entries.
    pub fn with_capacity(entry_count: usize) -> Self {
        let receipts = ReceiptList::with_capacity(entry_count + 1, (entry_count + 1) * TYPICAL_RECEIPT_BYTES);
        Self { receipts, ..Self::default() }
    }

    /// Records an entry that follows the block's cost limit or its first invalid signature.
    pub fn push_cost_exceeded(&mut self) {
        self.receipts.push(TransactionId::ZERO, Code::BlockCostExceeded, 0, &[]);
    }

    fn push_receipt(&mut self, entry: &Entry, outcome: Outcome) {
        let index = self.first_skip_code.take().map_or(0, |code| code as u16);
        let Failure { code, index } = outcome.err().unwrap_or(Failure { code: Code::Applied, index });
        self.cost += entry.get_static_cost() + EVENT_COST * self.events.len() as u64;
        let upcoming = self.receipts.as_bytes().as_ptr_range().end.wrapping_add(16 * TYPICAL_RECEIPT_BYTES);
        prefetch_for_write(upcoming, 2 * TYPICAL_RECEIPT_BYTES);
        self.receipts.push(entry.id, code, index, &self.events);
        self.events.clear();
    }
}

/// The receipt fields of a rejected or failed entry.
#[derive(Clone, Copy)]
struct Failure {
    code: Code,
    index: u16,
}

impl From<Code> for Failure {
    fn from(code: Code) -> Self {
        Self { code, index: 0 }
    }
}

type Outcome = Result<(), Failure>;

/// How an instruction that did not fail has ended under shared access to the state.
#[derive(PartialEq, Eq)]
enum Completion {
    Applied,
    /// It has not run, because it appends to a table.
    NeedsRegistry,
}

fn require_condition(condition: bool, code: Code) -> Result<(), Code> {
    if condition { Ok(()) } else { Err(code) }
}

impl State {
    /// Starts loading the records that `entry` accesses into the cache.
    #[inline]
    pub fn prefetch_entry(&self, entry: &Entry) {
        if let Some(transaction) = entry.as_transaction() {
            transaction.visit_accesses(|resource, _| match resource {
                Resource::Wallet(id) => self.wallets.prefetch_write(id.0),
                Resource::Account(id) => self.accounts.prefetch_write(id.0),
                _ => {}
            });
        }
    }

    /// Executes any entry.
    pub fn execute_exclusive(&mut self, header: &BlockHeader, entry: &Entry, output: &mut ExecutionOutput) {
        let outcome = self.run_entry(header, entry, output).and_then(|registry_write| match registry_write {
            Some(transaction) => Ok(registry::run_instruction(
                self,
                RuleSet::from_version(header.rules_version),
                header.slot,
                &transaction.body,
                &mut output.events,
            )?),
            None => Ok(()),
        });
        output.push_receipt(entry, outcome);
    }

    /// Executes an entry that does not write the registry. The caller orders entries whose accesses conflict.
    pub fn execute_shared(&self, header: &BlockHeader, entry: &Entry, output: &mut ExecutionOutput) {
        let outcome = self.run_entry(header, entry, output).map(|registry_write| {
            assert!(registry_write.is_none(), "a registry write requires execute_exclusive");
        });
        output.push_receipt(entry, outcome);
    }

    /// Runs `entry`, except that a registry instruction is returned to the caller once its fee is paid.
    fn run_entry<'a>(
        &self,
        header: &BlockHeader,
        entry: &'a Entry,
        output: &mut ExecutionOutput,
    ) -> Result<Option<&'a VerifiedTransaction>, Failure> {
        let transaction = entry.transaction.as_ref().map_err(|(code, _)| *code)?;
        let mut context = Context::new(self, header, entry, output)?;
        context.charge_sender()?;
        if let Some(position) = transaction.body.get_identity().get_position() {
            return context.run_with_ids(position).map(|()| None);
        }
        let completion = context.run_instruction(&transaction.body.instruction)?;
        Ok((completion == Completion::NeedsRegistry).then_some(transaction))
    }

    /// Runs the end-of-block steps and appends the block receipt.
    pub fn finish_block(&mut self, header: &BlockHeader, block_id: BlockId, output: &mut ExecutionOutput) {
        let (clock, clears_due_cancels) =
            (header.get_clock(), !RuleSet::from_version(header.rules_version).has_suspension);
        let expired: Vec<_> =
            self.holds.get_mut().iter_expired(clock).take(MAX_EXPIRED_HOLDS_PER_BLOCK).collect();
        let treasury = (output.fee_total > 0).then_some(self.global.treasury);
        let written =
            expired.iter().map(|(_, hold)| hold.get_from()).chain(treasury).map(|id| id.0).collect();
        let checkpoint = self.checkpoint.as_mut().expect("finish_block follows begin_block");
        checkpoint.accounts.extend(&mut self.accounts, written);

        if let Some(treasury) = treasury {
            output.events.push(self.credit_account(treasury, output.fee_total));
        }
        for (index, hold) in expired {
            output.events.push(self.close_hold(
                &mut self.holds.lock(),
                index,
                &hold,
                HoldCloseReason::Expired,
            ));
        }
        for book in self.books.iter_mut().map(|book| book.get_mut()) {
            while output.events.len() < MAX_BLOCK_RECEIPT_EVENTS
                && let Some(seat_index) = book.find_due_cancel(clock, clears_due_cancels)
            {
                if clears_due_cancels {
                    book.update_seat(seat_index, |seat| seat.set_scheduled_cancel(None));
                }
                matching::cancel_all(book, seat_index, &mut output.events);
            }
        }
        for book in self.books.iter_mut().map(|book| book.get_mut()) {
            while output.events.len() < MAX_BLOCK_RECEIPT_EVENTS
                && let Some(order_index) = book.find_expired_order(clock)
            {
                output.events.push(Event::OrderExpired(matching::release_order(book, order_index, 0)));
            }
        }
        self.activate_min_fee(clock.slot);
        self.temporary_sequences.get_mut().remove_expired(clock);
        output.receipts.push(TransactionId(block_id.0), Code::Applied, 0, &output.events);
        output.events.clear();
    }

    #[inline]
    fn get_account(&self, id: AccountId) -> Result<Account, Code> {
        self.accounts.get(id.0).ok_or(Code::UnknownAccount)
    }

    /// Reads an existing account in order to change it.
    #[inline]
    fn read_account(&self, id: AccountId) -> Account {
        let account = self.accounts.read(id.0);
        if self.fault.is_armed(LedgerFault::StaleRead)
            && let Some(prior) = self.checkpoint.as_ref().and_then(|saved| saved.accounts.get_prior(id.0))
            && prior.balance > account.balance
            && self.fault.try_fire(LedgerFault::StaleRead)
        {
            return Account { balance: prior.balance, ..account };
        }
        account
    }

    #[inline]
    fn lower_balance(&self, id: AccountId, amount: u64) -> BalanceChange {
        let mut account = self.read_account(id);
        account.balance -= amount;
        self.accounts.write(id.0, &account);
        BalanceChange { account: id, amount, balance: account.balance }
    }

    #[inline]
    fn debit_account(&self, id: AccountId, amount: u64) -> Event {
        let mut change = self.lower_balance(id, amount);
        if self.fault.try_fire(LedgerFault::WrongReceipt) {
            change.balance += amount;
        }
        Event::Debit(change)
    }

    #[inline]
    fn credit_account(&self, id: AccountId, amount: u64) -> Event {
        let mut account = self.read_account(id);
        account.balance += amount;
        if !self.fault.try_fire(LedgerFault::LostWrite) {
            self.accounts.write(id.0, &account);
        }
        Event::Credit(BalanceChange { account: id, amount, balance: account.balance })
    }
}

/// One transaction in execution.
struct Context<'a> {
    state: &'a State,
    clock: BlockClock,
    height: u64,
    rules_version: u8,
    rules: &'static RuleSet,
    transaction: &'a VerifiedTransaction,
    transaction_id: &'a TransactionId,
    output: &'a mut ExecutionOutput,
    /// The transaction fails if it has more events. Only an atomic batch has a limit.
    event_limit: usize,
    /// The index in the sender's log of the record that the instruction's payment id will append.
    record_index: Option<u64>,
}

impl<'a> Context<'a> {
    /// Fails with the code of an entry that is rejected whatever the state.
    #[inline(always)]
    fn new(
        state: &'a State,
        header: &BlockHeader,
        entry: &'a Entry,
        output: &'a mut ExecutionOutput,
    ) -> Result<Self, Code> {
        Ok(Self {
            state,
            clock: header.get_clock(),
            height: header.height,
            rules_version: header.rules_version,
            rules: RuleSet::from_version(header.rules_version),
            transaction: entry.transaction.as_ref().map_err(|(code, _)| *code)?,
            transaction_id: &entry.id,
            output,
            event_limit: usize::MAX,
            record_index: None,
        })
    }

    /// Runs the steps that precede the instruction. They access only the signers' records and the fee account.
    #[inline(always)]
    fn charge_sender(&mut self) -> Result<(), Code> {
        let sender = self.check_rejection()?;
        self.consume_nonce(&sender)?;
        self.check_approvals(&sender)?;
        self.take_fee()?;
        require_condition(self.transaction.is_declared, Code::UndeclaredResource)
    }

    /// Runs an instruction that has a payment id, is in an atomic batch, or was charged earlier. None of those writes the registry.
    #[inline(never)]
    fn run_shared_instruction(&mut self, instruction: &Instruction) -> Outcome {
        let completion = self.run_instruction(instruction)?;
        assert!(completion == Completion::Applied, "{instruction:?} writes the registry");
        Ok(())
    }

    #[inline(always)]
    fn run_instruction(&mut self, instruction: &Instruction) -> Result<Completion, Failure> {
        match *instruction {
            Instruction::Noop => {}
            Instruction::Transfer { leg, .. } => self.transfer_funds(leg)?,
            Instruction::Settle { ref legs, .. } => self.settle_legs(legs)?,
            Instruction::TransferBatch { from, ref payments } => self.transfer_batch(from, payments)?,
            Instruction::AtomicBatch(ref instructions) => self.run_atomic_batch(instructions)?,
            Instruction::SetMarketStatus { market, is_cancel_only } => {
                self.set_market_status(market, is_cancel_only)?
            }
            Instruction::Mint { asset, account, amount } => self.mint_funds(asset, account, amount)?,
            Instruction::Burn { asset, account, amount } => self.burn_funds(asset, account, amount)?,
            Instruction::OpenWallet { .. }
            | Instruction::OpenAccount { .. }
            | Instruction::CreateAsset { .. }
            | Instruction::CreateFreezableAsset { .. }
            | Instruction::SetGuardians { .. }
            | Instruction::ApproveChange(_)
            | Instruction::ApproveCapacity(_)
            | Instruction::SetAcceptance { .. }
            | Instruction::SetRegistrar { .. }
            | Instruction::RestrictOpening { .. }
            | Instruction::CreateMarket { .. } => return Ok(Completion::NeedsRegistry),
            Instruction::Deposit { market, account, amount } => {
                self.deposit_funds(market, account, amount)?
            }
            Instruction::Withdraw { market, account, amount } => {
                self.withdraw_funds(market, account, amount)?
            }
            Instruction::PlaceOrder { market, quote, time_in_force, self_trade, funding } => {
                self.place_order(market, quote, time_in_force, self_trade, funding, None)?;
            }
            Instruction::PlaceExpiringOrder { market, quote, time_in_force, self_trade, expiry_slot } => {
                self.place_order(
                    market,
                    quote,
                    time_in_force,
                    self_trade,
                    Funding::Seat,
                    Some(Expiry::Slot(expiry_slot)),
                )?;
            }
            Instruction::PlaceTimedOrder { market, quote, time_in_force, self_trade, deadline_ms } => {
                self.place_order(
                    market,
                    quote,
                    time_in_force,
                    self_trade,
                    Funding::Seat,
                    Some(Expiry::Deadline(deadline_ms)),
                )?;
            }
            Instruction::ReduceOrder { market, client_order_id, quantity } => {
                self.reduce_order(market, client_order_id, quantity)?
            }
            Instruction::CancelOrder { market, client_order_id } => {
                self.cancel_order(market, client_order_id)?
            }
            Instruction::ReplaceQuotes { market, ref quotes } => self.replace_quotes(market, quotes)?,
            Instruction::ScheduleCancel { market, cancel_at_slot } => {
                self.schedule_cancel(market, Expiry::Slot(cancel_at_slot))?
            }
            Instruction::PlaceHold { leg, expiry_slot, .. } => {
                self.place_hold(leg, Expiry::Slot(expiry_slot), None)?
            }
            Instruction::ScheduleTimedCancel { market, deadline_ms } => {
                self.schedule_cancel(market, Expiry::Deadline(deadline_ms))?
            }
            Instruction::PlaceTimedHold { leg, deadline_ms, .. } => {
                self.place_hold(leg, Expiry::Deadline(deadline_ms), None)?
            }
            Instruction::RequestAcceptance { leg, deadline_ms, .. } => self.place_hold(
                leg,
                Expiry::Deadline(deadline_ms),
                Some(self.transaction.get_terms_hashes()[0]),
            )?,
            Instruction::AcceptHold { from, to, hold_id, terms_hash, .. } => {
                self.answer_hold((from, to, hold_id), terms_hash, None)?
            }
            Instruction::RejectHold { from, to, hold_id, terms_hash, reason } => {
                self.answer_hold((from, to, hold_id), terms_hash, Some(reason))?
            }
            Instruction::ExtendTimedHold { from, to, hold_id, added_amount, deadline_ms } => {
                self.extend_hold((from, to, hold_id), added_amount, Expiry::Deadline(deadline_ms))?
            }
            Instruction::ReservePaymentLog { account, page_count, max_step, max_deposit } => {
                self.reserve_payment_log(account, page_count, max_step, max_deposit)?
            }
            Instruction::ReleasePaymentLog { account, page_count, max_step } => {
                self.release_payment_log(account, page_count, max_step)?
            }
            Instruction::CancelPayments | Instruction::ImportPayments { .. } => {
                unreachable!("a well-formed {instruction:?} has payment ids")
            }
            Instruction::CaptureHold { from, to, hold_id, amount }
            | Instruction::CaptureHoldWithReference { from, to, hold_id, amount, .. } => {
                self.capture_hold((from, to, hold_id), amount, false)?;
            }
            Instruction::CaptureHoldPart { from, to, hold_id, amount, .. } => {
                self.capture_hold((from, to, hold_id), amount, true)?
            }
            Instruction::ExtendHold { from, to, hold_id, added_amount, expiry_slot } => {
                self.extend_hold((from, to, hold_id), added_amount, Expiry::Slot(expiry_slot))?
            }
            Instruction::VoidHold { from, to, hold_id } => self.void_hold((from, to, hold_id))?,
            Instruction::RotateKey { key } => self.rotate_key(self.get_sender(), key)?,
            Instruction::SetTradeKey { key } => self.set_trade_key(key)?,
            Instruction::GrantTradeKey { key } => self.grant_trade_key(key)?,
            Instruction::RevokeTradeKey { key } => self.revoke_trade_key(key)?,
            Instruction::FreezeWallet { asset, account, is_frozen } => {
                self.freeze_wallet(asset, account, is_frozen)?
            }
            Instruction::FreezeAccount { asset, account, is_frozen } => {
                self.freeze_account(asset, account, is_frozen)?
            }
            Instruction::FreezeSeat { asset, market, wallet, is_frozen } => {
                self.freeze_seat(asset, market, wallet, is_frozen)?
            }
            Instruction::RecoverWallet { wallet, key } => self.recover_wallet(wallet, key)?,
        }
        Ok(Completion::Applied)
    }

    fn get_staleness(&self) -> matching::Staleness {
        matching::Staleness { clock: self.clock, includes_suspended_seats: self.rules.removes_stale_orders }
    }

    fn get_sender(&self) -> WalletId {
        self.transaction.body.envelope.wallet
    }

    fn require_signer(&self, wallet: WalletId) -> Result<(), Code> {
        require_condition(self.transaction.body.is_authorized_by(wallet), Code::NotAuthorized)
    }

    #[inline]
    fn emit_event(&mut self, event: Event) {
        self.output.events.push(event);
    }

    /// Applies rejection rules 4 to 7, and returns the sender's wallet.
    fn check_rejection(&self) -> Result<Wallet, Code> {
        let VerifiedTransaction { body, sender_key, cosigner_keys, fee_units, .. } = self.transaction;
        let (envelope, wallets, min_fee) = (&body.envelope, &self.state.wallets, self.state.global.min_fee);
        require_condition(!body.get_expiry().has_passed(self.clock), Code::Expired)?;
        require_condition(envelope.fee >= min_fee.saturating_mul((*fee_units).into()), Code::FeeTooLow)?;
        require_condition(body.iter_signers().all(|wallet| wallet.0 < wallets.len()), Code::UnknownSigner)?;
        let sender = wallets.read(envelope.wallet.0);
        let is_granted = || self.state.trade_sequences.lock().read_sequence(envelope.wallet).is_granted();
        let is_sender_authorized =
            body.accepts_sender_key(sender_key, &sender, self.rules_version, min_fee, is_granted);
        let are_cosigners_authorized =
            body.cosigners.iter().zip(cosigner_keys).all(|(wallet, key)| wallets.read(wallet.0).key == *key);
        require_condition(is_sender_authorized && are_cosigners_authorized, Code::UnauthorizedKey)?;
        Ok(sender)
    }

    /// Applies rejection rules 8 and 9, and then increments the nonce.
    #[inline]
    fn consume_nonce(&self, sender: &Wallet) -> Result<(), Code> {
        let (body, wallet, nonce) =
            (&self.transaction.body, self.get_sender(), self.transaction.body.envelope.nonce);
        let check_nonce =
            |next_nonce| require_condition(nonce == next_nonce && nonce != u64::MAX, Code::WrongNonce);
        if let Some((sequence, name)) = self.transaction.get_temporary_sequence() {
            let mut sequences = self.state.temporary_sequences.lock();
            let (index, next_nonce) = sequences.find_nonce(wallet, name);
            check_nonce(next_nonce)?;
            require_condition(!sequence.is_too_long(self.clock.time_ms), Code::SequenceTooLong)?;
            sequences.store_sequence(
                index,
                &TemporarySequence::new(wallet, name, sequence.deadline_ms, nonce + 1),
            );
        } else if body.has_trade_nonce(self.rules_version) {
            let mut sequences = self.state.trade_sequences.lock();
            check_nonce(sequences.read_sequence(wallet).nonce)?;
            sequences.update_sequence(wallet, |sequence| sequence.nonce += 1);
        } else {
            check_nonce(sender.nonce)?;
            self.state.wallets.write(wallet.0, &Wallet { nonce: nonce + 1, ..*sender });
        }
        Ok(())
    }

    fn take_fee(&mut self) -> Result<(), Code> {
        let envelope = &self.transaction.body.envelope;
        let account = (self.state.accounts.get(envelope.fee_account.0))
            .filter(|account| {
                account.wallet == self.transaction.body.get_fee_payer() && account.asset == AssetId::FEE
            })
            .ok_or(Code::InvalidFeeAccount)?;
        let amount = envelope.fee.min(account.get_available());
        if amount != 0 {
            self.emit_event(Event::Fee(self.state.lower_balance(envelope.fee_account, amount)));
            self.output.fee_total += amount;
        }
        let is_exit = || self.transaction.body.is_exit(self.rules_version, self.state.global.min_fee);
        require_condition(amount == envelope.fee || is_exit(), Code::InsufficientFeeFunds)
    }
}
