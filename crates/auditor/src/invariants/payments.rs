//! Invariants 5 to 8 outside the markets: each event is one that a transaction was signed for, and the events
//! explain every change to a wallet, policy, account, asset or hold.

use std::sync::Arc;

use super::deadlines::is_past;
use super::expected_records::ExpectedRecords;
use super::governance::{compare_settings, follow_approval, follow_capacity_approval};
use super::holds::{LiveHolds, collect_live_holds};
use super::payment_ids::take_failure;
use super::signers::{compare_wallets, follow_signers, has_guardian_quorum};
use super::temporary_sequences::ExpectedTemporarySequences;
use super::trade_sequences::ExpectedSequences;
use super::{
    Execution, ExpectedLogs, History, StateExcerpt, Verdict, ensure_invariant, expect_event, expect_no_event,
    violate_invariant,
};
use crate::ZERO;
use crate::block::Entry;
use crate::events::{Event, Events, Posting, Receipt};
use crate::fault::Fault;
use crate::receipts::Code;
use crate::records::{ACTIVE, Account, Asset, FROZEN, Limits, Market, NONE, Policy, Wallet};
use crate::table::Changes;
use crate::transaction::{Instruction, Leg, NewOrder, Transaction};
use crate::validators::Governance;

/// The entries between the prefetches of a bucket and of its record, and between that and the use.
const PREFETCH_DISTANCE: usize = 4;

pub(super) struct PaymentCheck<'a> {
    pub execution: Execution<'a, &'a StateExcerpt>,
    pub history: &'a mut History,
    pub wallets: ExpectedRecords<'a, Wallet>,
    pub accounts: ExpectedRecords<'a, Account>,
    assets: ExpectedRecords<'a, Asset>,
    pub policies: ExpectedRecords<'a, Policy>,
    pub limits: ExpectedRecords<'a, Limits>,
    trade_sequences: ExpectedSequences<'a>,
    temporary_sequences: ExpectedTemporarySequences,
    pub payment_logs: ExpectedLogs,
    governance: Option<Arc<Governance>>,
    market_count: u32,
    /// The live holds among those that the block places, changes or closes.
    pub holds: LiveHolds,
    fee_total: u128,
}

pub fn check_payments(
    execution: Execution<&StateExcerpt>,
    wallets: &Changes<Wallet>,
    accounts: &Changes<Account>,
    payment_logs: ExpectedLogs,
    history: &mut History,
) -> Verdict {
    let Execution { state, changes, .. } = execution;
    let mut check = PaymentCheck {
        execution,
        wallets: ExpectedRecords::new("wallet", &state.wallets, wallets),
        accounts: ExpectedRecords::new("account", &state.accounts, accounts),
        assets: ExpectedRecords::new("asset", &state.assets, &changes.assets),
        policies: ExpectedRecords::new("policy", &state.policies, &changes.policies),
        trade_sequences: ExpectedSequences::new(&state.trade_sequences, &changes.trade_sequences),
        governance: changes.settings[0].governance.clone(),
        market_count: changes.markets.old_length,
        holds: collect_live_holds(
            &changes.holds.indexes,
            &changes.holds.before,
            &changes.extensions.hold_terms.before,
        )?,
        limits: ExpectedRecords::new("limits", &state.limits, &changes.extensions.limits),
        temporary_sequences: ExpectedTemporarySequences::new(&changes.extensions.temporary_sequences),
        payment_logs,
        history,
        fee_total: 0,
    };
    let (entries, likely_records) = (&execution.block.entries, &execution.block.likely_records);
    for (index, entry) in entries.iter().enumerate() {
        if let Some([wallet, accounts @ ..]) = likely_records.get(index + 2 * PREFETCH_DISTANCE).copied() {
            check.wallets.prefetch_bucket(wallet);
            accounts.into_iter().for_each(|account| check.accounts.prefetch_bucket(account));
        }
        if let Some([wallet, accounts @ ..]) = likely_records.get(index + PREFETCH_DISTANCE).copied() {
            check.wallets.prefetch_record(wallet);
            accounts.into_iter().for_each(|account| check.accounts.prefetch_record(account));
        }
        execution.check_entry(index, |receipt| check.follow_entry(entry, receipt))?;
    }
    check.follow_block_receipt(execution.get_block_receipt()?.iter_events())?;
    compare_wallets(&check.wallets)?;
    check.policies.compare_records(|_, _| 5)?;
    check.trade_sequences.compare_records()?;
    compare_settings(execution, &check.governance)?;
    check.assets.compare_records(|_, _| 1)?;
    check.accounts.compare_records(|actual, expected| {
        let is_loss = actual.balance < expected.balance || actual.held > expected.held;
        if is_loss || actual.wallet != expected.wallet { 5 } else { 8 }
    })?;
    check.compare_holds()?;
    check.limits.compare_records(|_, _| 8)?;
    let (sequences, time_ms) = (&changes.extensions.temporary_sequences, execution.block.header.timestamp_ms);
    check.temporary_sequences.compare_records(check.history, sequences, time_ms)?;
    check.payment_logs.compare_records(&changes.extensions)?;
    let (actual, expected) = (state.markets.len(), check.market_count as usize);
    ensure_invariant!(8, actual == expected, "the market table has {actual} records, expected {expected}");
    Ok(())
}

impl PaymentCheck<'_> {
    #[inline]
    fn follow_entry(&mut self, entry: &Entry, receipt: Receipt) -> Verdict {
        let mut events = receipt.iter_events();
        if receipt.is_rejected() {
            return expect_no_event(events);
        }
        let Some(transaction) = entry.transaction.as_ref().filter(|_| entry.has_valid_signatures) else {
            violate_invariant!(5, "the transaction ran without valid signatures");
        };
        let (header, expiry) = (&self.execution.block.header, transaction.expiry);
        ensure_invariant!(
            10,
            !is_past(header, expiry),
            "{expiry:?} is before slot {} or time {}",
            header.slot,
            header.timestamp_ms
        );
        ensure_invariant!(7, *receipt.id == entry.id, "the receipt has another id than the transaction");
        let (min_fee, rules) =
            (self.execution.changes.settings[0].min_fee, self.execution.block.header.get_rules());
        let exact_fee = if rules.has_units_in_exact_fee {
            min_fee.saturating_mul(entry.fee_units.into())
        } else {
            min_fee
        };
        let is_approved = follow_signers(
            &mut self.wallets,
            &self.policies,
            &mut self.trade_sequences,
            transaction,
            exact_fee,
            rules,
        )?;
        if let Some(sequence) = transaction.find_sequence() {
            self.temporary_sequences.advance_nonce(
                self.history,
                transaction,
                sequence,
                header.timestamp_ms,
            )?;
        }
        let code = receipt.code;
        ensure_invariant!(
            5,
            is_approved != (code == Code::ApprovalRequired as u16),
            "code {code} contradicts the guardians' signatures"
        );
        if !is_approved {
            return expect_no_event(events);
        }
        self.follow_fee(transaction, exact_fee, receipt.code, &mut events)?;
        if let Some(envelope) = transaction.envelope.as_ref().filter(|envelope| !envelope.payments.is_empty())
        {
            self.follow_ids(transaction, envelope, receipt, &mut events)?;
        } else if receipt.code == Code::Applied as u16 {
            self.follow_instruction(transaction, receipt.index, &mut events)?;
        }
        expect_no_event(events)
    }

    /// The whole signed fee is taken, unless its account is unusable or has less available. The transaction then
    /// fails with the code that says so, except for an exit, whose fee is `exact_fee`.
    #[inline]
    fn follow_fee(
        &mut self,
        transaction: &Transaction,
        exact_fee: u64,
        code: u16,
        events: &mut Events,
    ) -> Verdict {
        let id = transaction.fee_account;
        let fee = transaction.fee.saturating_sub(Fault::WrongFee.is_enabled(self.execution.fault).into());
        let is_exit = match &transaction.instruction {
            Instruction::Withdraw { .. }
            | Instruction::CancelOrder { .. }
            | Instruction::RevokeTradeKey { .. } => true,
            Instruction::ReplaceQuotes { quotes, .. } => quotes.is_empty(),
            _ => false,
        } && transaction.fee == exact_fee
            && self.execution.block.header.get_rules().has_exits;
        let is_fee_failure =
            [Code::InvalidFeeAccount as u16, Code::InsufficientFeeFunds as u16].contains(&code);
        let mut amount = fee;
        if is_fee_failure || is_exit {
            let account = self.accounts.find_record(id);
            let account =
                account.filter(|account| (account.wallet, account.asset) == (transaction.get_fee_payer(), 0));
            let is_true = match account {
                None => code == Code::InvalidFeeAccount as u16,
                Some(_) if is_exit => !is_fee_failure,
                Some(account) => code == Code::InsufficientFeeFunds as u16 && account.get_available() < fee,
            };
            ensure_invariant!(7, is_true, "fee {fee} yielded code {code}, but its account is {account:?}");
            amount = account.map_or(0, Account::get_available).min(fee);
        }
        if amount > 0 {
            let (posting, asset) =
                self.lower_balance(id, amount, |owner| owner == transaction.get_fee_payer())?;
            ensure_invariant!(7, asset == 0, "the fee was paid in asset {asset}, expected 0");
            self.fee_total += u128::from(amount);
            expect_event(events, Event::Fee(posting))?;
        }
        Ok(())
    }

    #[inline]
    pub(super) fn follow_instruction(
        &mut self,
        transaction: &Transaction,
        receipt_index: u16,
        events: &mut Events,
    ) -> Verdict {
        match transaction.instruction {
            Instruction::Transfer(leg) => self.follow_transfer(transaction, leg, events),
            _ => self.follow_other_instruction(transaction, &transaction.instruction, receipt_index, events),
        }
    }

    fn follow_other_instruction(
        &mut self,
        transaction: &Transaction,
        instruction: &Instruction,
        receipt_index: u16,
        events: &mut Events,
    ) -> Verdict {
        use Instruction::*;
        let sender = transaction.sender.wallet;
        let (is_signer, is_sender) = (|owner| transaction.has_signer(owner), |owner| owner == sender);
        match *instruction {
            Noop => {}
            Transfer(leg) => self.follow_transfer(transaction, leg, events)?,
            Settle(ref legs) => {
                legs.iter().try_for_each(|leg| self.follow_transfer(transaction, *leg, events))?
            }
            TransferBatch { ref payments, .. } => {
                self.follow_payments(transaction, payments, receipt_index, events)?
            }
            AtomicBatch(ref instructions) => {
                for (index, instruction) in (0..).zip(instructions) {
                    expect_event(events, Event::InstructionStarted { index })?;
                    self.follow_other_instruction(transaction, instruction, receipt_index, events)?;
                }
            }
            SetMarketStatus { market, is_cancel_only } => {
                self.check_operator(transaction)?;
                expect_event(events, Event::MarketStatusSet { market, is_cancel_only })?;
            }
            Mint { asset, account, amount } => {
                self.follow_supply(transaction, asset, amount.into())?;
                self.follow_credit(account, amount, events)?;
                self.check_credit(transaction, None, account)?;
            }
            Burn { asset, account, amount } => {
                self.follow_supply(transaction, asset, -i128::from(amount))?;
                self.follow_debit(account, amount, is_signer, events)?;
            }
            OpenWallet { key } => {
                let record = Wallet { key, trade_key: ZERO, nonce: 0, last_account: NONE, policy: 0 };
                let wallet = self.wallets.append_record(record)?;
                expect_event(events, Event::WalletOpened { wallet })?;
                self.follow_new_account(wallet, 0, events)?;
            }
            OpenAccount { wallet, asset } => self.follow_new_account(wallet, asset, events)?,
            CreateAsset { issuer, decimals, symbol, is_freezable } => {
                self.check_operator(transaction)?;
                let asset = self.assets.append_record(Asset {
                    issuer,
                    decimals,
                    is_freezable: is_freezable.into(),
                    pad: [0; 2],
                    supply: 0,
                    symbol,
                })?;
                expect_event(events, Event::AssetCreated { asset })?;
            }
            CreateMarket { base_asset, quote_asset, tick_size, lot_size } => {
                self.check_operator(transaction)?;
                let (market, terms) =
                    (self.market_count, Market::new(base_asset, quote_asset, tick_size, lot_size));
                let record = self.execution.state.markets.get(market as usize);
                let has_terms = record.is_some_and(|record| record.get_initial_record() == terms);
                ensure_invariant!(8, has_terms, "market {market} is {record:?}, expected {terms:?}");
                self.market_count += 1;
                expect_event(events, Event::MarketCreated { market })?;
            }
            Deposit { account, amount, .. } => drop(self.follow_debit(account, amount, is_sender, events)?),
            Withdraw { account, amount, .. } => {
                self.check_owner(account, is_sender)?;
                self.follow_credit(account, amount, events)?;
            }
            PlaceOrder(NewOrder { funding_accounts: Some(_), .. }) => {
                // `markets` checks these postings' accounts and amounts against the fills.
                events.skip_order_events();
                if let Some(Event::Debit(Posting { account, amount, .. })) = events.peek_event() {
                    self.follow_debit(account, amount, is_sender, events)?;
                }
                if let Some(Event::Credit(Posting { account, amount, .. })) = events.peek_event() {
                    self.check_owner(account, is_sender)?;
                    self.follow_credit(account, amount, events)?;
                }
            }
            PlaceOrder(_)
            | PlaceExpiringOrder { .. }
            | ReduceOrder { .. }
            | CancelOrder { .. }
            | ReplaceQuotes { .. }
            | ScheduleCancel { .. } => events.skip_order_events(),
            PlaceHold { leg, expiry, has_terms } => {
                self.follow_new_hold(transaction, leg, expiry, has_terms, events)?
            }
            ExtendHold { hold, added_amount, expiry } => {
                self.follow_extension(transaction, hold, added_amount, expiry, events)?
            }
            CaptureHold { hold, amount, keeps_remainder } => {
                self.follow_capture(transaction, hold, amount, keeps_remainder, events)?
            }
            VoidHold { hold } => self.follow_void(transaction, hold, events)?,
            AcceptHold { hold, terms_hash } => {
                self.follow_answer(transaction, hold, terms_hash, None, events)?
            }
            RejectHold { hold, terms_hash, reason } => {
                self.follow_answer(transaction, hold, terms_hash, Some(reason), events)?
            }
            SetAcceptance { requires_acceptance } => {
                self.follow_acceptance_flag(transaction, requires_acceptance, events)?
            }
            SetRegistrar { wallet, is_registrar } => {
                self.follow_registrar_flag(transaction, wallet, is_registrar, events)?
            }
            ReservePaymentLog { account, page_count, max_step, max_deposit } => {
                self.follow_reservation(sender, account, (page_count, max_step), max_deposit, events)?
            }
            ReleasePaymentLog { account, page_count, max_step } => {
                self.follow_release(sender, account, (page_count, max_step), events)?
            }
            CancelPayments | ImportPayments { .. } => {
                violate_invariant!(12, "{instruction:?} ran without payment ids")
            }
            RestrictOpening { is_opening_restricted } => {
                self.check_operator(transaction)?;
                self.open_limits()?.is_opening_restricted = is_opening_restricted.into();
                expect_event(events, Event::OpeningRestricted { is_opening_restricted })?;
            }
            ApproveCapacity(ref approval) => {
                let old_number = self.limits.find_record(0).map_or(0, |limits| limits.number);
                if follow_capacity_approval(self.execution, &mut self.governance, approval, old_number)? {
                    let limits = self.open_limits()?;
                    (limits.number, limits.capacity) = (approval.change.number, approval.change.capacity);
                    expect_event(events, Event::CapacitySet { number: limits.number })?;
                }
            }
            RotateKey { key } => {
                let wallet = self.wallets.get_written_record(sender)?;
                (wallet.key, wallet.trade_key) = (key, ZERO);
                self.trade_sequences.end_grant(sender)?;
            }
            SetTradeKey { key } => {
                self.wallets.get_written_record(sender)?.trade_key = key;
                self.trade_sequences.end_grant(sender)?;
            }
            GrantTradeKey { key } => {
                ensure_invariant!(6, key != ZERO, "wallet {sender} granted no key");
                self.wallets.get_written_record(sender)?.trade_key = key;
                self.trade_sequences.open_sequence(sender)?.is_granted = 1;
            }
            RevokeTradeKey { key } => {
                let revoked_key = std::mem::take(&mut self.wallets.get_written_record(sender)?.trade_key);
                ensure_invariant!(7, revoked_key == key, "wallet {sender} revoked another key than it named");
                self.trade_sequences.end_grant(sender)?;
            }
            ApproveChange(ref approval) => {
                follow_approval(self.execution, &mut self.governance, approval, events)?
            }
            FreezeAccount { asset, account, is_frozen } | FreezeWallet { asset, account, is_frozen } => {
                self.check_freeze_authority(transaction, asset)?;
                let record = self.accounts.get_written_record(account)?;
                ensure_invariant!(7, record.asset == asset, "the issuer of asset {asset} froze {record:?}");
                record.status = if is_frozen { FROZEN } else { ACTIVE };
                expect_event(events, Event::AccountFrozen { account, is_frozen })?;
                // `markets` checks which seats are named, and their cancellations.
                while let (FreezeWallet { .. }, Some(Event::SeatFrozen { market, .. })) =
                    (&transaction.instruction, events.peek_event())
                {
                    expect_event(
                        events,
                        Event::SeatFrozen { market, wallet: record.wallet, asset, is_frozen },
                    )?;
                    events.skip_order_events();
                }
            }
            FreezeSeat { asset, market, wallet, is_frozen } => {
                self.check_freeze_authority(transaction, asset)?;
                expect_event(events, Event::SeatFrozen { market, wallet, asset, is_frozen })?;
                events.skip_order_events();
            }
            SetGuardians { ref guardians, threshold, requires_approval } => {
                self.follow_guardians(transaction, guardians, threshold, requires_approval, events)?
            }
            RecoverWallet { wallet, key } => {
                let record = self.wallets.get_written_record(wallet)?;
                let policy = record.policy.checked_sub(1).and_then(|index| self.policies.find_record(index));
                let is_approved = policy.is_some_and(|policy| has_guardian_quorum(policy, is_signer));
                ensure_invariant!(5, is_approved, "wallet {wallet} was recovered without its guardians");
                (record.key, record.trade_key) = (key, ZERO);
                self.trade_sequences.end_grant(wallet)?;
                expect_event(events, Event::WalletRecovered { wallet })?;
            }
        }
        Ok(())
    }

    fn follow_block_receipt(&mut self, mut events: Events) -> Verdict {
        if self.fee_total > 0 {
            let Ok(fee_total) = u64::try_from(self.fee_total) else {
                violate_invariant!(1, "the fees sum to {}", self.fee_total);
            };
            self.follow_credit(self.execution.state.global.treasury, fee_total, &mut events)?;
        }
        self.follow_expired_holds(&mut events)?;
        events.skip_order_events();
        expect_no_event(events)
    }

    pub(super) fn check_operator(&self, transaction: &Transaction) -> Verdict {
        let operator = self.execution.state.global.operator;
        ensure_invariant!(7, transaction.has_signer(operator), "operator {operator} did not sign");
        Ok(())
    }

    fn check_freeze_authority(&self, transaction: &Transaction, id: u32) -> Verdict {
        let asset = self.assets.find_record(id);
        let is_authorized =
            asset.is_some_and(|asset| asset.is_freezable == 1 && transaction.has_signer(asset.issuer));
        ensure_invariant!(7, is_authorized, "asset {id} is not freezable, or its issuer did not sign");
        Ok(())
    }

    pub(super) fn check_owner(&self, id: u32, is_authorized: impl Fn(u32) -> bool) -> Verdict {
        let is_signed = self.accounts.find_record(id).is_some_and(|account| is_authorized(account.wallet));
        ensure_invariant!(5, is_signed, "account {id} was used without its owner's signature");
        Ok(())
    }

    /// Returns the posting and the account's asset.
    #[inline(always)]
    fn lower_balance(
        &mut self,
        id: u32,
        amount: u64,
        is_authorized: impl Fn(u32) -> bool,
    ) -> Verdict<(Posting, u32)> {
        let account = self.accounts.get_written_record(id)?;
        ensure_invariant!(
            5,
            is_authorized(account.wallet),
            "account {id} paid without its owner's signature"
        );
        ensure_invariant!(
            2,
            amount <= account.get_available(),
            "account {id} paid {amount} from {account:?}"
        );
        ensure_invariant!(5, account.status == ACTIVE, "frozen account {id} was debited");
        account.balance -= amount;
        Ok((Posting { account: id, amount, balance: account.balance }, account.asset))
    }

    /// Returns the account's asset.
    #[inline(always)]
    pub(super) fn follow_debit(
        &mut self,
        id: u32,
        amount: u64,
        is_authorized: impl Fn(u32) -> bool,
        events: &mut Events,
    ) -> Verdict<u32> {
        let (posting, asset) = self.lower_balance(id, amount, is_authorized)?;
        expect_event(events, Event::Debit(posting)).map(|()| asset)
    }

    /// Returns the account's asset.
    #[inline(always)]
    pub(super) fn follow_credit(&mut self, id: u32, amount: u64, events: &mut Events) -> Verdict<u32> {
        let account = self.accounts.get_written_record(id)?;
        let Some(balance) = account.balance.checked_add(amount) else {
            violate_invariant!(1, "a credit of {amount} overflows the balance of account {id}");
        };
        ensure_invariant!(5, account.status == ACTIVE, "frozen account {id} was credited");
        account.balance = balance;
        expect_event(events, Event::Credit(Posting { account: id, amount, balance })).map(|()| account.asset)
    }

    #[inline(always)]
    pub(super) fn follow_transfer(
        &mut self,
        transaction: &Transaction,
        leg: Leg,
        events: &mut Events,
    ) -> Verdict {
        self.follow_leg(transaction, leg, |owner| transaction.has_signer(owner), events)
    }

    #[inline(always)]
    pub(super) fn follow_leg(
        &mut self,
        transaction: &Transaction,
        leg: Leg,
        is_authorized: impl Fn(u32) -> bool,
        events: &mut Events,
    ) -> Verdict {
        let paid_asset = self.follow_debit(leg.from, leg.amount, is_authorized, events)?;
        let received_asset = self.follow_credit(leg.to, leg.amount, events)?;
        ensure_invariant!(
            1,
            paid_asset == received_asset,
            "{leg:?} turned asset {paid_asset} into {received_asset}"
        );
        self.check_credit(transaction, Some(leg.from), leg.to)
    }

    pub(super) fn prefetch_payees(&self, payments: &[Leg]) {
        payments.iter().for_each(|payment| self.accounts.prefetch_bucket(payment.to));
        payments.iter().for_each(|payment| self.accounts.prefetch_record(payment.to));
    }

    /// Each payment is either made as signed or reported as failed, and `receipt_index` is the first failure's code.
    fn follow_payments(
        &mut self,
        transaction: &Transaction,
        payments: &[Leg],
        receipt_index: u16,
        events: &mut Events,
    ) -> Verdict {
        self.prefetch_payees(payments);
        let mut first_code = None;
        for (position, payment) in payments.iter().enumerate() {
            match take_failure(events, position) {
                Some(code) => first_code = first_code.or(Some(code)),
                None => self.follow_transfer(transaction, *payment, events)?,
            }
        }
        let expected = first_code.unwrap_or(0);
        ensure_invariant!(7, receipt_index == expected, "index is {receipt_index}, expected {expected}");
        Ok(())
    }

    fn follow_supply(&mut self, transaction: &Transaction, id: u32, difference: i128) -> Verdict {
        let asset = self.assets.get_written_record(id)?;
        let supply = u64::try_from(i128::from(asset.supply) + difference).ok();
        let Some(supply) = supply.filter(|_| transaction.has_signer(asset.issuer)) else {
            violate_invariant!(
                1,
                "a change of {difference} to {asset:?} overflows or lacks the issuer's signature"
            );
        };
        asset.supply = supply;
        Ok(())
    }

    fn follow_new_account(&mut self, wallet: u32, asset: u32, events: &mut Events) -> Verdict {
        let owner = self.wallets.get_written_record(wallet)?;
        let record = Account {
            wallet,
            asset,
            balance: 0,
            held: 0,
            previous_account: owner.last_account,
            status: ACTIVE,
        };
        owner.last_account = self.accounts.append_record(record)?;
        expect_event(events, Event::AccountOpened { account: owner.last_account, wallet, asset })
    }
}
