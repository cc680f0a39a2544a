//! A serial model of the clients' wallets, accounts, holds and market, written from `docs/specification.md`.
//! It omits the rules that the workload cannot reach, such as table limits, evictions, deadlines in block
//! time, temporary sequences and acceptance.

mod authority;
mod fees;
mod market;
mod orders;
mod payment_ids;
mod payments;
mod quotes;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use mesa_api::{
    AccountInfo, EventInfo, HoldInfo, MarketInfo, OrderUpdate, OrderUpdateKind, PolicyInfo, Receipt,
};
use mesa_types::instruction::Access;
use mesa_types::receipt::HoldCloseReason;
use mesa_types::{
    AccountId, Code, FIRST_TRADE_NONCE, Instruction, PublicKey, Resource, Slot, TransactionBody,
    TransactionId, WalletId, is_trade_nonce,
};

pub use self::fees::count_fee_units;
pub use self::market::OrderBook;
pub use self::orders::NewOrder;
use crate::history::Header;

/// The highest rules version that the model implements. It omits the hold fee, which needs 262,144 live holds.
pub const MAX_MODEL_RULES_VERSION: u8 = 7;

/// A failure code and the index of the failing leg or quote.
struct Failure(Code, u16);

impl From<Code> for Failure {
    fn from(code: Code) -> Self {
        Self(code, 0)
    }
}

fn require_condition(condition: bool, code: Code) -> Result<(), Code> {
    if condition { Ok(()) } else { Err(code) }
}

fn check_declarations(body: &TransactionBody) -> Result<(), Code> {
    let mut is_declared = true;
    body.instruction.visit_required_resources(|resource, access| {
        is_declared &= resource == Resource::Account(body.envelope.fee_account)
            || resource == Resource::Wallet(body.envelope.wallet)
            || body.writes.contains(&resource)
            || access == Access::Read && body.reads.contains(&resource);
    });
    require_condition(is_declared, Code::UndeclaredResource)
}

/// The clients' part of the state.
#[derive(Clone)]
pub struct State {
    /// Ordered by id.
    pub accounts: Vec<AccountInfo>,
    pub nonces: BTreeMap<WalletId, u64>,
    /// The next trade nonce of each wallet that has consumed one.
    trade_nonces: BTreeMap<WalletId, u64>,
    /// The wallets whose trade key is granted.
    pub granting_wallets: BTreeSet<WalletId>,
    pub trade_keys: BTreeMap<WalletId, PublicKey>,
    /// The keys that `rotate_key` or `recover_wallet` has set.
    pub replaced_keys: BTreeMap<WalletId, PublicKey>,
    pub policies: BTreeMap<WalletId, PolicyInfo>,
    /// The order events since the caller last took them.
    pub order_updates: Vec<(WalletId, OrderUpdate)>,
    pub holds: Vec<HoldInfo>,
    pub book: OrderBook,
    /// The rules version of the block that runs next.
    pub rules_version: u8,
    /// The height of that block.
    pub height: u64,
    payment_logs: BTreeMap<WalletId, payment_ids::PaymentLog>,
    market: MarketInfo,
    min_fee: u64,
    freezing_issuer: Option<WalletId>,
    /// The running transaction, or `ZERO` at the end of a block.
    transaction_id: TransactionId,
    /// The events of the receipt under construction.
    events: Vec<EventInfo>,
}

impl State {
    pub fn new(header: &Header) -> Self {
        let mut accounts: Vec<_> = header.wallets.iter().flat_map(|wallet| wallet.accounts.clone()).collect();
        accounts.sort_by_key(|account| account.id);
        let nonces = header.wallets.iter().map(|wallet| (wallet.id, wallet.nonce)).collect();
        let (book, market) = (OrderBook::default(), header.market);
        Self {
            accounts,
            nonces,
            trade_nonces: BTreeMap::new(),
            granting_wallets: BTreeSet::new(),
            trade_keys: BTreeMap::new(),
            replaced_keys: BTreeMap::new(),
            policies: BTreeMap::new(),
            order_updates: Vec::new(),
            holds: Vec::new(),
            book,
            rules_version: 1,
            height: 0,
            payment_logs: BTreeMap::new(),
            market,
            min_fee: header.genesis.min_fee,
            freezing_issuer: header.freezing_issuer,
            transaction_id: TransactionId::ZERO,
            events: Vec::new(),
        }
    }

    pub fn find_account(&self, id: AccountId) -> Option<&AccountInfo> {
        self.accounts.iter().find(|account| account.id == id)
    }

    /// Returns the next nonce of `wallet` in the sequence that has `nonce`.
    pub fn find_next_nonce(&self, wallet: WalletId, nonce: u64) -> Option<u64> {
        let (wallet_nonce, trade_nonce) = (self.nonces.get(&wallet)?, self.trade_nonces.get(&wallet));
        Some(if is_trade_nonce(nonce) { *trade_nonce.unwrap_or(&FIRST_TRADE_NONCE) } else { *wallet_nonce })
    }

    /// Runs a transaction that consumes its nonce in the block at `slot`.
    pub fn execute_transaction(&mut self, id: TransactionId, body: &TransactionBody, slot: Slot) -> Receipt {
        match is_trade_nonce(body.envelope.nonce) {
            true => *self.trade_nonces.entry(body.envelope.wallet).or_insert(FIRST_TRADE_NONCE) += 1,
            false => *self.nonces.entry(body.envelope.wallet).or_default() += 1,
        }
        self.transaction_id = id;
        let fee_result = self.check_approvals(body).and_then(|()| self.charge_fee(body));
        let result = fee_result.map_err(Failure::from).and_then(|()| {
            check_declarations(body)?;
            self.run_with_ids(body, |state| {
                let prior_state = state.clone();
                state.run_instruction(body, slot).inspect_err(|_| *state = prior_state)
            })
        });
        let (code, index) =
            result.map_or_else(|Failure(code, index)| (code, index), |index| (Code::Applied, index));
        if let Some(order) = NewOrder::from_instruction(&body.instruction)
            .filter(|order| code != Code::Applied && order.quote.quantity > 0)
        {
            let (wallet, cause) = (body.envelope.wallet, serde_json::json!(code));
            self.push_order_update(wallet, OrderUpdateKind::Discarded, cause.as_str(), order.quote, 0);
        }
        Receipt { id, code, index, events: std::mem::take(&mut self.events) }
    }

    /// Returns the lowest slot whose block expires a hold or an order, or runs a scheduled cancellation.
    pub fn find_next_due_slot(&self) -> Option<Slot> {
        let order_slots =
            self.find_next_expiry().map(|(_, slot)| slot).into_iter().chain(self.find_next_cancel_slot());
        self.holds.iter().map(|hold| hold.expiry_slot).chain(order_slots).min()
    }

    /// Runs the end of the block at `slot`, and returns the clients' events of the block receipt.
    /// The order of holds with one expiry slot depends on other wallets' holds, so callers ignore the order.
    pub fn end_block(&mut self, slot: Slot) -> Vec<EventInfo> {
        self.transaction_id = TransactionId::ZERO;
        while let Some(index) = self.holds.iter().position(|hold| hold.expiry_slot <= slot) {
            self.close_hold(index, HoldCloseReason::Expired);
        }
        self.run_scheduled_cancellations(slot);
        while let Some((index, _)) = self.find_next_expiry().filter(|(_, expiry_slot)| *expiry_slot <= slot) {
            self.remove_order(index, "expired");
        }
        std::mem::take(&mut self.events)
    }

    /// Returns the `index` of the applied receipt.
    fn run_instruction(&mut self, body: &TransactionBody, slot: Slot) -> Result<u16, Failure> {
        let sender = body.envelope.wallet;
        if let Some(order) = NewOrder::from_instruction(&body.instruction) {
            self.place_order(sender, order, slot)?;
        }
        match body.instruction {
            Instruction::Transfer { leg, .. } => self.transfer_funds(body, leg)?,
            Instruction::Settle { ref legs, .. } => {
                for (index, leg) in (0..).zip(legs.iter()) {
                    self.transfer_funds(body, *leg).map_err(|code| Failure(code, index))?;
                }
            }
            Instruction::PlaceHold { leg, expiry_slot, .. } => {
                self.place_hold(body, leg, expiry_slot, slot)?
            }
            Instruction::CaptureHold { from, to, hold_id, amount }
            | Instruction::CaptureHoldWithReference { from, to, hold_id, amount, .. } => {
                let index = self.find_authorized_hold(body, (from, to, hold_id))?;
                self.capture_hold(index, amount, slot)?;
            }
            Instruction::VoidHold { from, to, hold_id } => {
                let index = self.find_authorized_hold(body, (from, to, hold_id))?;
                self.close_hold(index, HoldCloseReason::Voided);
            }
            Instruction::Deposit { account, amount, .. } => self.deposit_funds(sender, account, amount)?,
            Instruction::Withdraw { account, amount, .. } => self.withdraw_funds(sender, account, amount)?,
            Instruction::ReduceOrder { client_order_id, quantity, .. } => {
                self.reduce_order(sender, client_order_id, quantity)?
            }
            Instruction::CancelOrder { client_order_id, .. } => self.cancel_order(sender, client_order_id)?,
            Instruction::ReplaceQuotes { ref quotes, .. } if self.rules_version == 1 => {
                self.replace_all_quotes(sender, quotes)?
            }
            Instruction::ReplaceQuotes { ref quotes, .. } => {
                return self.replace_changed_quotes(sender, quotes, slot);
            }
            Instruction::ScheduleCancel { cancel_at_slot, .. } => {
                self.schedule_cancel(sender, cancel_at_slot, slot)?
            }
            Instruction::SetTradeKey { key } => self.set_trade_key(sender, key, false),
            Instruction::GrantTradeKey { key } => self.set_trade_key(sender, key, true),
            Instruction::RevokeTradeKey { key } => self.revoke_trade_key(sender, key)?,
            Instruction::FreezeWallet { account, is_frozen, .. } => {
                self.freeze_wallet(body, account, is_frozen)?
            }
            Instruction::RotateKey { key } => self.replace_key(sender, key),
            Instruction::RecoverWallet { wallet, key } => self.recover_wallet(body, wallet, key)?,
            Instruction::SetGuardians { ref guardians, threshold, requires_approval } => {
                let policy = PolicyInfo { guardians: guardians.to_vec(), threshold, requires_approval };
                self.set_policy(sender, policy);
            }
            Instruction::FreezeAccount { account, is_frozen, .. } => {
                self.freeze_account(body, account, is_frozen)?
            }
            Instruction::FreezeSeat { asset, wallet, is_frozen, .. } => {
                self.freeze_seat(body, wallet, asset, is_frozen)?
            }
            Instruction::ReservePaymentLog { account, page_count, max_step, .. } => {
                self.reserve_log(sender, account, page_count, max_step)?
            }
            // The workload sends no other instruction with an effect.
            _ => {}
        }
        Ok(0)
    }
}
