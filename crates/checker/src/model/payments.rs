//! Transfers and holds.

use mesa_api::{AccountInfo, BalanceEvent, EventInfo, HoldInfo};
use mesa_types::receipt::HoldCloseReason;
use mesa_types::{AccountId, Code, Leg, Slot, TransactionBody};

use super::authority::is_signer;
use super::{State, require_condition};

/// The longest life of a hold from rules version 2 on.
const MAX_HOLD_SLOT_COUNT: u64 = 1 << 28;

impl State {
    pub(super) fn get_account(&mut self, id: AccountId) -> Result<&mut AccountInfo, Code> {
        self.accounts.iter_mut().find(|account| account.id == id).ok_or(Code::UnknownAccount)
    }

    pub(super) fn debit_account(&mut self, id: AccountId, amount: u64) -> Result<(), Code> {
        let account = self.get_account(id)?;
        require_condition(account.balance - account.held >= amount, Code::InsufficientFunds)?;
        account.balance -= amount;
        let balance = account.balance;
        self.events.push(EventInfo::Debit(BalanceEvent { account: id, amount, balance, is_hidden: false }));
        Ok(())
    }

    pub(super) fn credit_account(&mut self, id: AccountId, amount: u64) -> Result<(), Code> {
        let account = self.get_account(id)?;
        account.balance += amount;
        let balance = account.balance;
        self.events.push(EventInfo::Credit(BalanceEvent { account: id, amount, balance, is_hidden: false }));
        Ok(())
    }

    fn check_route(&mut self, body: &TransactionBody, leg: Leg) -> Result<(), Code> {
        require_condition(leg.amount > 0, Code::InvalidAmount)?;
        let (from, to) = (*self.get_account(leg.from)?, *self.get_account(leg.to)?);
        require_condition(from.asset == to.asset, Code::AssetMismatch)?;
        require_condition(is_signer(body, from.wallet), Code::NotAuthorized)?;
        self.check_unfrozen(&[leg.from, leg.to])?;
        require_condition(from.balance - from.held >= leg.amount, Code::InsufficientFunds)
    }

    pub(super) fn transfer_funds(&mut self, body: &TransactionBody, leg: Leg) -> Result<(), Code> {
        self.check_route(body, leg)?;
        self.debit_account(leg.from, leg.amount)?;
        self.credit_account(leg.to, leg.amount)
    }

    pub(super) fn place_hold(
        &mut self,
        body: &TransactionBody,
        leg: Leg,
        expiry_slot: Slot,
        slot: Slot,
    ) -> Result<(), Code> {
        self.check_route(body, leg)?;
        require_condition(expiry_slot >= slot, Code::HoldExpired)?;
        let (Leg { from, to, amount }, hold_id) = (leg, body.envelope.nonce);
        let is_expiry_permitted = self.rules_version == 1 || expiry_slot.0 - slot.0 <= MAX_HOLD_SLOT_COUNT;
        let account = self.get_account(from)?;
        require_condition(account.wallet == body.envelope.wallet, Code::NotAuthorized)?;
        require_condition(is_expiry_permitted, Code::InvalidParameter)?;
        account.held += amount;
        self.holds.push(HoldInfo {
            from,
            to,
            hold_id,
            amount,
            expiry_slot,
            deadline_ms: None,
            terms_hash: None,
        });
        self.events.push(EventInfo::HoldPlaced { from, to, hold_id, amount, expiry_slot });
        Ok(())
    }

    /// Returns the index of the hold whose `from`, `to` and `hold_id` equal `key`.
    pub(super) fn find_authorized_hold(
        &mut self,
        body: &TransactionBody,
        key: (AccountId, AccountId, u64),
    ) -> Result<usize, Code> {
        let index = self.holds.iter().position(|hold| (hold.from, hold.to, hold.hold_id) == key);
        require_condition(index.is_some() || self.rules_version >= 7, Code::UnknownHold)?;
        let is_authorized = self.find_account(key.1).is_some_and(|payee| is_signer(body, payee.wallet));
        require_condition(is_authorized, Code::NotAuthorized)?;
        index.ok_or(Code::UnknownHold)
    }

    pub(super) fn capture_hold(&mut self, index: usize, amount: u64, slot: Slot) -> Result<(), Code> {
        let hold = self.holds[index];
        require_condition(hold.expiry_slot >= slot, Code::HoldExpired)?;
        require_condition((1..=hold.amount).contains(&amount), Code::InvalidAmount)?;
        self.check_unfrozen(&[hold.from, hold.to])?;
        self.close_hold(index, HoldCloseReason::Captured);
        self.debit_account(hold.from, amount)?;
        self.credit_account(hold.to, amount)
    }

    pub(super) fn close_hold(&mut self, index: usize, reason: HoldCloseReason) {
        let HoldInfo { from, to, hold_id, amount, .. } = self.holds.remove(index);
        self.get_account(from).expect("place_hold found the account").held -= amount;
        self.events.push(EventInfo::HoldClosed { from, to, hold_id, amount, reason });
    }
}
