//! Serial execution of a block's entries (specification section 4).
//!
//! Every instruction but `settle` and `atomic_batch` completes its checks before its first write, so a failure has
//! nothing to undo.

mod acceptance;
mod atomic_batch;
mod book;
mod capacity;
mod freezing;
mod governance;
mod guardians;
mod holds;
mod keys;
mod markets;
mod payment_ids;
mod payment_logs;
mod payments;
mod prefetching;
mod quotes;
mod registry;
mod sequences;

use std::collections::BTreeSet;

use foldhash::HashMap;

use crate::ZERO;
use crate::block::{CheckedBlock, Entry};
use crate::deadline::{Clock, Deadline};
use crate::fault::Fault;

use crate::receipts::{Code, EventTag, Receipts};
use crate::records::{Account, ShortHash, Wallet};
use crate::rules::Rules;
use crate::state::State;

use crate::transaction::{Instruction, Transaction};
use prefetching::{PREFETCH_ENTRY_COUNT, prefetch_books, prefetch_records};

const EVENT_COST: u64 = 25;

type Outcome<T = ()> = Result<T, Code>;

fn require_condition(condition: bool, code: Code) -> Outcome {
    if condition { Ok(()) } else { Err(code) }
}

fn are_distinct<T: Ord>(mut items: impl Iterator<Item = T>) -> bool {
    let mut visited = BTreeSet::new();
    items.all(|item| visited.insert(item))
}

struct Interpreter<'a> {
    state: &'a mut State,
    receipts: Receipts,
    clock: Clock,
    height: u64,
    rules: &'static Rules,
    fault: Option<Fault>,
    block_cost: u64,
    collected_fees: u64,
    /// Whether an invalid signature has ended the block's work.
    is_ended: bool,
    /// The `index` of the open receipt.
    receipt_index: u16,
    /// The event count of the open receipt above which the running `atomic_batch` fails, or `u32::MAX` outside one.
    max_event_count: u32,
    /// The log index of the record that the running instruction appends, if it has one payment id.
    record_index: u64,
    /// The chain values that this block has computed for positions, by wallet and index.
    chain_values: HashMap<(u32, u64), Option<ShortHash>>,
}

/// Applies `block` to `state`, whose tables log the writes.
pub fn run_block(state: &mut State, block: &CheckedBlock, fault: Option<Fault>) -> Receipts {
    let receipts = Receipts::new(block.entry_count + 1);

    let mut interpreter = Interpreter {
        state,
        receipts,
        clock: Clock { slot: block.header.slot, time_ms: block.header.timestamp_ms },
        height: block.header.height,
        rules: block.header.get_rules(),
        fault,
        block_cost: 0,
        collected_fees: 0,
        is_ended: false,
        receipt_index: 0,
        max_event_count: u32::MAX,
        record_index: 0,
        chain_values: HashMap::default(),
    };
    let mut market_uses = &block.market_uses[..];
    for (index, entry) in block.entries.iter().enumerate() {
        if index.is_multiple_of(PREFETCH_ENTRY_COUNT) {
            let end = block.entries.len().min(index + PREFETCH_ENTRY_COUNT);
            prefetch_records(interpreter.state, &block.likely_records[index..end]);
            let count =
                market_uses.iter().take_while(|market_use| (market_use.entry_index as usize) < end).count();
            if let Some(uses) = market_uses.split_off(..count).filter(|_| count > 0) {
                prefetch_books(interpreter.state, block, uses);
            }
        }
        interpreter.run_entry(entry);
    }
    for _ in block.entries.len()..block.entry_count {
        interpreter.reject_excess_entry();
    }
    interpreter.receipts.open_receipt();
    if interpreter.collected_fees > 0 {
        interpreter.credit_account(interpreter.state.global.treasury, interpreter.collected_fees);
    }
    interpreter.close_expired_holds();
    interpreter.run_market_deadlines();
    interpreter.apply_min_fee();
    interpreter.remove_expired_sequences();
    interpreter.receipts.close_receipt(&block.block_id, Code::Applied, 0);
    interpreter.receipts
}

impl Interpreter<'_> {
    fn reject_excess_entry(&mut self) {
        self.receipts.open_receipt();
        self.receipts.close_receipt(&ZERO, Code::BlockCostExceeded, 0);
    }

    fn run_entry(&mut self, entry: &Entry) {
        if self.is_ended || self.block_cost >= self.state.global.block_cost_limit {
            return self.reject_excess_entry();
        }
        self.receipts.open_receipt();
        self.receipt_index = 0;
        let code = self.run_transaction(entry).err().unwrap_or(Code::Applied);
        self.receipts.close_receipt(&entry.id, code, self.receipt_index);
        self.is_ended = code == Code::InvalidSignature && self.rules.ends_at_invalid_signature;
        self.block_cost += entry.static_cost + EVENT_COST * u64::from(self.receipts.event_count);
    }

    fn run_transaction(&mut self, entry: &Entry) -> Outcome {
        let transaction = entry.transaction.as_ref().ok_or(Code::Malformed)?;
        require_condition(entry.has_valid_signatures, Code::InvalidSignature)?;
        let sender = self.check_admission(transaction, entry.fee_units)?;
        self.consume_nonce(transaction, sender.nonce)?;
        if sender.policy != 0 || !transaction.cosigners.is_empty() {
            self.check_approvals(transaction)?;
        }
        self.take_fee(transaction, entry.fee_units)?;
        require_condition(transaction.is_declared, Code::UndeclaredResource)?;
        match &transaction.envelope {
            Some(envelope) if !envelope.payments.is_empty() => {
                self.run_with_ids(transaction, envelope, &entry.id)
            }
            _ => self.run_instruction(transaction, &transaction.instruction),
        }
    }

    fn compute_required_fee(&self, fee_units: u8) -> u64 {
        let min_fee = self.state.global.min_fee;
        if self.rules.has_fee_units { min_fee.saturating_mul(fee_units.into()) } else { min_fee }
    }

    /// Whether `transaction` has the fee that a trade key and an exit must have.
    fn has_exact_fee(&self, transaction: &Transaction, fee_units: u8) -> bool {
        transaction.fee
            == self.compute_required_fee(if self.rules.has_units_in_exact_fee { fee_units } else { 1 })
    }

    /// Runs the checks of a rejection that precede the nonce's, and returns the sender's wallet.
    #[inline]
    fn check_admission(&self, transaction: &Transaction, fee_units: u8) -> Outcome<Wallet> {
        let wallets = &self.state.wallets;
        let is_expired = self.clock.has_expired(transaction.expiry)
            || transaction.find_sequence().is_some_and(|sequence| sequence.deadline_ms <= self.clock.time_ms);
        require_condition(!is_expired, Code::Expired)?;
        require_condition(transaction.fee >= self.compute_required_fee(fee_units), Code::FeeTooLow)?;
        let sender = wallets.copy_record(transaction.sender.wallet).ok_or(Code::UnknownSigner)?;
        let mut cosigner_keys_match = true;
        for cosigner in &transaction.cosigners {
            cosigner_keys_match &=
                wallets.copy_record(cosigner.wallet).ok_or(Code::UnknownSigner)?.key == cosigner.key;
        }
        let sender_key_matches = self.is_sender_key_permitted(transaction, &sender, fee_units);
        require_condition(sender_key_matches && cosigner_keys_match, Code::UnauthorizedKey)?;
        Ok(sender)
    }

    /// Rejects the transaction or consumes its nonce. `wallet_nonce` is the sender's next one.
    #[inline]
    fn consume_nonce(&mut self, transaction: &Transaction, wallet_nonce: u64) -> Outcome {
        let (sender, nonce) = (transaction.sender.wallet, transaction.nonce);
        if let Some(sequence) = transaction.find_sequence() {
            self.consume_temporary_nonce(transaction, sequence)?;
        } else if self.has_trade_nonce(transaction) {
            require_condition(nonce == self.get_trade_sequence(sender).nonce, Code::WrongNonce)?;
            self.update_trade_sequence(sender, |sequence| sequence.nonce += 1);
        } else {
            require_condition(nonce == wallet_nonce && nonce != u64::MAX, Code::WrongNonce)?;
            self.state.wallets.update_record(sender, |wallet| wallet.nonce += 1);
        }
        Ok(())
    }

    fn take_fee(&mut self, transaction: &Transaction, fee_units: u8) -> Outcome {
        let account =
            self.state.accounts.copy_record(transaction.fee_account).ok_or(Code::InvalidFeeAccount)?;
        require_condition(
            account.wallet == transaction.get_fee_payer() && account.asset == 0,
            Code::InvalidFeeAccount,
        )?;
        let fee = transaction.fee.saturating_sub(Fault::WrongFee.is_enabled(self.fault).into());
        let amount = fee.min(account.get_available());
        if amount > 0 {
            self.lower_balance(EventTag::Fee, transaction.fee_account, amount);
            self.collected_fees += amount;
        }
        require_condition(amount == fee || self.is_exit(transaction, fee_units), Code::InsufficientFeeFunds)
    }

    fn is_exit(&self, transaction: &Transaction, fee_units: u8) -> bool {
        let leaves_market = match &transaction.instruction {
            Instruction::ReplaceQuotes { quotes, .. } => quotes.is_empty(),
            other => matches!(
                other,
                Instruction::Withdraw { .. }
                    | Instruction::CancelOrder { .. }
                    | Instruction::RevokeTradeKey { .. }
            ),
        };
        self.rules.has_exits && leaves_market && self.has_exact_fee(transaction, fee_units)
    }

    fn run_instruction(&mut self, transaction: &Transaction, instruction: &Instruction) -> Outcome {
        use Instruction::*;
        let sender = transaction.sender.wallet;
        match *instruction {
            Noop => Ok(()),
            Transfer(leg) => self.run_transfer(transaction, leg),
            Settle(ref legs) => self.settle_legs(transaction, legs),
            TransferBatch { from, ref payments } => self.run_transfer_batch(transaction, from, payments),
            AtomicBatch(ref instructions) => self.run_atomic_batch(transaction, instructions),
            SetMarketStatus { market, is_cancel_only } => {
                self.set_market_status(transaction, market, is_cancel_only)
            }
            Mint { asset, account, amount } => self.mint_asset(transaction, asset, account, amount),
            Burn { asset, account, amount } => self.burn_asset(transaction, asset, account, amount),
            OpenWallet { key } => self.open_wallet(transaction, key),
            OpenAccount { wallet, asset } => self.open_account(transaction, wallet, asset),
            CreateAsset { issuer, decimals, symbol, is_freezable } => {
                self.create_asset(transaction, issuer, decimals, symbol, is_freezable)
            }
            CreateMarket { base_asset, quote_asset, tick_size, lot_size } => {
                self.create_market(transaction, [base_asset, quote_asset], tick_size, lot_size)
            }
            Deposit { market, account, amount } => self.deposit_funds(sender, market, account, amount),
            Withdraw { market, account, amount } => self.withdraw_funds(sender, market, account, amount),
            PlaceOrder(ref order) => self.place_order(sender, order, Deadline::NONE),
            CancelOrder { market, client_order_id } => self.cancel_order(sender, market, client_order_id),
            ReplaceQuotes { market, ref quotes } => self.replace_quotes(sender, market, quotes),
            ScheduleCancel { market, deadline } => self.schedule_cancel(sender, market, deadline),
            PlaceHold { leg, expiry, has_terms } => self.place_hold(transaction, leg, expiry, has_terms),
            CaptureHold { hold, amount, keeps_remainder } => {
                self.capture_hold(transaction, hold, amount, keeps_remainder)
            }
            ExtendHold { hold, added_amount, expiry } => {
                self.extend_hold(transaction, hold, added_amount, expiry)
            }
            VoidHold { hold } => self.void_hold(transaction, hold),
            AcceptHold { hold, terms_hash } => self.accept_hold(transaction, hold, terms_hash),
            RejectHold { hold, terms_hash, reason } => {
                self.reject_hold(transaction, hold, terms_hash, reason)
            }
            SetAcceptance { requires_acceptance } => self.set_acceptance(transaction, requires_acceptance),
            ReservePaymentLog { account, page_count, max_step, max_deposit } => {
                self.reserve_payment_log(sender, account, page_count, max_step, max_deposit)
            }
            ReleasePaymentLog { account, page_count, max_step } => {
                self.release_payment_log(sender, account, page_count, max_step)
            }
            CancelPayments | ImportPayments { .. } => unreachable!("they are malformed without payment ids"),
            ApproveCapacity(ref approval) => self.approve_capacity(approval),
            SetRegistrar { wallet, is_registrar } => self.set_registrar(transaction, wallet, is_registrar),
            RestrictOpening { is_opening_restricted } => {
                self.restrict_opening(transaction, is_opening_restricted)
            }
            RotateKey { key } => self.rotate_key(sender, key),
            SetTradeKey { key } => self.set_trade_key(sender, key),
            GrantTradeKey { key } => self.grant_trade_key(sender, key),
            RevokeTradeKey { key } => self.revoke_trade_key(sender, key),
            FreezeWallet { asset, account, is_frozen } => {
                self.freeze_wallet(transaction, asset, account, is_frozen)
            }
            ApproveChange(ref approval) => self.approve_change(approval),
            FreezeAccount { asset, account, is_frozen } => {
                self.freeze_account(transaction, asset, account, is_frozen)
            }
            FreezeSeat { asset, market, wallet, is_frozen } => {
                self.freeze_seat(transaction, asset, market, wallet, is_frozen)
            }
            SetGuardians { ref guardians, threshold, requires_approval } => {
                self.set_guardians(transaction, guardians, threshold, requires_approval)
            }
            RecoverWallet { wallet, key } => self.recover_wallet(transaction, wallet, key),
            ReduceOrder { market, client_order_id, quantity } => {
                self.reduce_order(sender, market, client_order_id, quantity)
            }
            PlaceExpiringOrder { ref order, expiry } => self.place_expiring_order(sender, order, expiry),
        }
    }

    #[inline]
    fn get_account(&self, id: u32) -> Outcome<Account> {
        self.state.accounts.copy_record(id).ok_or(Code::UnknownAccount)
    }

    // Balances and held amounts wrap instead of panicking: only a bug or a placeholder can overflow one, and the block then
    // has no result.
    fn lower_balance(&mut self, tag: EventTag, id: u32, amount: u64) {
        let balance = self.state.accounts.update_record(id, |account| {
            account.balance = account.balance.wrapping_sub(amount);
            account.balance
        });
        self.receipts.emit_event(tag, &[id], &[amount, balance]);
    }

    fn debit_account(&mut self, id: u32, amount: u64) {
        self.lower_balance(EventTag::Debit, id, amount);
    }

    fn credit_account(&mut self, id: u32, amount: u64) {
        let balance = self.state.accounts.update_record(id, |account| {
            account.balance = account.balance.wrapping_add(amount);
            account.balance
        });
        self.receipts.emit_event(EventTag::Credit, &[id], &[amount, balance]);
    }
}
