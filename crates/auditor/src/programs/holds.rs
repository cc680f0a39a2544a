//! `place_hold`, `capture_hold`, `void_hold` and the expiry of holds.

use bytemuck::Zeroable;

use super::{Interpreter, Outcome, require_condition};
use crate::receipts::{CloseReason, Code, EventTag};
use crate::records::{Hold, MAX_LIVE_HOLDS};
use crate::transaction::{HoldKey, Leg, Transaction};

const MAX_EXPIRIES_PER_BLOCK: usize = 4096;
const MAX_HOLD_SLOTS: u64 = 1 << 28;
/// The live holds per `from` account while the table is less than half full, and afterwards.
const ACCOUNT_HOLD_LIMITS: [u32; 2] = [16_384, 16];
/// From version 3, the fee of a hold depends on its lifetime while at least this many holds are live.
const MIN_PRICED_LIVE_HOLDS: usize = 262_144;

impl Interpreter<'_> {
    pub(super) fn place_hold(&mut self, transaction: &Transaction, leg: Leg, expiry_slot: u64) -> Outcome {
        let account = self.check_route(transaction, leg)?;
        require_condition(expiry_slot >= self.slot, Code::HoldExpired)?;
        require_condition(account.wallet == transaction.sender.wallet, Code::NotAuthorized)?;
        let lookup = self.state.holds.get_lookup();
        if self.version > 1 {
            require_condition(expiry_slot - self.slot <= MAX_HOLD_SLOTS, Code::InvalidParameter)?;
            let limit = ACCOUNT_HOLD_LIMITS[usize::from(lookup.by_id.len() >= MAX_LIVE_HOLDS / 2)];
            let hold_count = lookup.count_by_payer.get_count(leg.from);
            require_condition(hold_count < limit, Code::LimitExceeded)?;
        }
        require_condition(lookup.by_id.len() < MAX_LIVE_HOLDS, Code::LimitExceeded)?;
        if self.version > 2 && lookup.by_id.len() >= MIN_PRICED_LIVE_HOLDS {
            let hold_count = self.state.wallet_hold_counts.get_count(account.wallet);
            let fee_units = (u128::from(hold_count) * u128::from(expiry_slot - self.slot)) >> 32;
            let required_fee = u128::from(self.state.global.min_fee) * fee_units;
            require_condition(u128::from(transaction.fee) >= required_fee, Code::LimitExceeded)?;
        }
        let vacant_index = lookup.vacant.find_lowest();
        let (Leg { from, to, amount }, hold_id) = (leg, transaction.nonce);
        self.state.accounts.update_record(from, |account| account.held += amount);
        self.state.holds.store_record(vacant_index, Hold { from, to, hold_id, amount, expiry_slot });
        self.state.wallet_hold_counts.increment_count(account.wallet);
        self.receipts.emit_event(EventTag::HoldPlaced, &[from, to], &[hold_id, amount, expiry_slot]);
        Ok(())
    }

    /// Returns the table index of a live hold whose payee is a signer.
    fn find_authorized_hold(&self, transaction: &Transaction, key: HoldKey) -> Outcome<u32> {
        let index = self
            .state
            .holds
            .get_lookup()
            .by_id
            .get(&(key.from, key.to, key.hold_id))
            .ok_or(Code::UnknownHold)?;
        require_condition(
            transaction.has_signer(self.state.accounts[key.to as usize].wallet),
            Code::NotAuthorized,
        )?;
        Ok(*index)
    }

    pub(super) fn capture_hold(&mut self, transaction: &Transaction, key: HoldKey, amount: u64) -> Outcome {
        let index = self.find_authorized_hold(transaction, key)?;
        let hold = &self.state.holds[index as usize];
        require_condition(hold.expiry_slot >= self.slot, Code::HoldExpired)?;
        require_condition((1..=hold.amount).contains(&amount), Code::InvalidAmount)?;
        require_condition(
            !self.get_account(key.from)?.is_frozen() && !self.get_account(key.to)?.is_frozen(),
            Code::Frozen,
        )?;
        self.close_hold(index, CloseReason::Captured);
        self.debit_account(key.from, amount);
        self.credit_account(key.to, amount);
        Ok(())
    }

    pub(super) fn void_hold(&mut self, transaction: &Transaction, key: HoldKey) -> Outcome {
        let index = self.find_authorized_hold(transaction, key)?;
        self.close_hold(index, CloseReason::Voided);
        Ok(())
    }

    pub(super) fn close_expired_holds(&mut self) {
        for _ in 0..MAX_EXPIRIES_PER_BLOCK {
            match self.state.holds.get_lookup().by_expiry.first() {
                Some(&(expiry_slot, index)) if expiry_slot <= self.slot => {
                    self.close_hold(index, CloseReason::Expired)
                }
                _ => break,
            }
        }
    }

    fn close_hold(&mut self, index: u32, reason: CloseReason) {
        let hold = self.state.holds.update_record(index, |hold| std::mem::replace(hold, Hold::zeroed()));
        self.state.accounts.update_record(hold.from, |account| account.held -= hold.amount);
        self.state.wallet_hold_counts.decrement_count(self.state.accounts[hold.from as usize].wallet);
        self.receipts.emit_hold_closed(&hold, reason);
    }
}
