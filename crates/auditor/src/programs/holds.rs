//! `place_hold`, `extend_hold`, `capture_hold`, `void_hold` and the expiry of holds.

use bytemuck::Zeroable;

use super::{Interpreter, Outcome, require_condition};
use crate::receipts::{CloseReason, Code, EventTag};
use crate::records::Hold;
use crate::rules::Rules;
use crate::transaction::{HoldKey, Leg, Transaction};

const MAX_EXPIRIES_PER_BLOCK: usize = 4096;
/// In versions 2 to 4, the live holds per `from` account while the table is less than half full, and afterwards.
const ACCOUNT_HOLD_LIMITS: [u32; 2] = [16_384, 16];
/// From version 3, the fee of a hold depends on its lifetime while at least this many holds are live.
const MIN_PRICED_LIVE_HOLDS: usize = 262_144;
/// From version 6, the table factor of the hold fee is 2 at this many live holds, and 0 below.
const MIN_TABLE_FACTOR_LIVE_HOLDS: usize = 1 << 23;
const LIVE_HOLDS_PER_DOUBLING: usize = 1 << 19;

fn compute_table_factor(rules: &Rules, live_count: usize) -> u128 {
    if !rules.has_hold_table_factor || live_count < MIN_TABLE_FACTOR_LIVE_HOLDS {
        return 0;
    }
    let excess_count = live_count.min(rules.max_live_holds) - MIN_TABLE_FACTOR_LIVE_HOLDS;
    2 << (excess_count / LIVE_HOLDS_PER_DOUBLING)
}

/// Returns the hold fee in multiples of `min_fee`, for a `live_count` of at least `MIN_PRICED_LIVE_HOLDS`.
fn compute_hold_fee_units(
    rules: &Rules,
    live_count: usize,
    wallet_hold_count: u32,
    lifetime_slots: u64,
) -> u128 {
    let Some(divisor_bits) = rules.hold_fee_divisor_bits else { return 0 };
    let wallet_factor = (u128::from(wallet_hold_count) * u128::from(lifetime_slots)) >> divisor_bits;
    wallet_factor.max(compute_table_factor(rules, live_count))
}

impl Interpreter<'_> {
    pub(super) fn place_hold(&mut self, transaction: &Transaction, leg: Leg, expiry_slot: u64) -> Outcome {
        let account = self.check_route(transaction, leg)?;
        require_condition(expiry_slot >= self.slot, Code::HoldExpired)?;
        require_condition(account.wallet == transaction.sender.wallet, Code::NotAuthorized)?;
        let lookup = self.state.holds.get_lookup();
        require_condition(expiry_slot - self.slot <= self.rules.max_hold_slots, Code::InvalidParameter)?;
        if self.rules.has_account_hold_limit {
            let limit = ACCOUNT_HOLD_LIMITS[usize::from(lookup.by_id.len() >= self.rules.max_live_holds / 2)];
            let hold_count = lookup.count_by_payer.get_count(leg.from);
            require_condition(hold_count < limit, Code::LimitExceeded)?;
        }
        require_condition(lookup.by_id.len() < self.rules.max_live_holds, Code::LimitExceeded)?;
        self.check_hold_fee(transaction, account.wallet, expiry_slot - self.slot)?;
        let vacant_index = lookup.vacant.find_lowest();
        let Leg { from, to, amount } = leg;
        let hold = Hold { from, to, hold_id: transaction.nonce, amount, expiry_slot };
        self.state.accounts.update_record(from, |account| account.held += amount);
        self.state.holds.store_record(vacant_index, hold);
        self.state.wallet_hold_counts.increment_count(account.wallet);
        self.receipts.emit_hold(EventTag::HoldPlaced, &hold);
        Ok(())
    }

    /// Checks that the fee pays for `lifetime_slots` of a hold on an account of `wallet`.
    fn check_hold_fee(&self, transaction: &Transaction, wallet: u32, lifetime_slots: u64) -> Outcome {
        let live_count = self.state.holds.get_lookup().by_id.len();
        if live_count < MIN_PRICED_LIVE_HOLDS {
            return Ok(());
        }
        let hold_count = self.state.wallet_hold_counts.get_count(wallet);
        let fee_units = compute_hold_fee_units(self.rules, live_count, hold_count, lifetime_slots);
        let required_fee = u128::from(self.state.global.min_fee) * fee_units;
        require_condition(u128::from(transaction.fee) >= required_fee, Code::LimitExceeded)
    }

    /// Returns the table index of a live hold, if `signing_account`, which is one of its two, belongs to a signer.
    fn find_authorized_hold(
        &self,
        transaction: &Transaction,
        key: HoldKey,
        signing_account: u32,
    ) -> Outcome<u32> {
        let by_id = &self.state.holds.get_lookup().by_id;
        let index = by_id.get(&(key.from, key.to, key.hold_id)).ok_or(Code::UnknownHold)?;
        require_condition(
            transaction.has_signer(self.get_account(signing_account)?.wallet),
            Code::NotAuthorized,
        )?;
        Ok(*index)
    }

    pub(super) fn capture_hold(
        &mut self,
        transaction: &Transaction,
        key: HoldKey,
        amount: u64,
        keeps_remainder: bool,
    ) -> Outcome {
        let index = self.find_authorized_hold(transaction, key, key.to)?;
        let hold = self.state.holds[index as usize];
        require_condition(hold.expiry_slot >= self.slot, Code::HoldExpired)?;
        require_condition((1..=hold.amount).contains(&amount), Code::InvalidAmount)?;
        require_condition(
            !self.get_account(key.from)?.is_frozen() && !self.get_account(key.to)?.is_frozen(),
            Code::Frozen,
        )?;
        if keeps_remainder && amount < hold.amount {
            self.change_hold(index, Hold { amount: hold.amount - amount, ..hold });
        } else {
            self.close_hold(index, CloseReason::Captured);
        }
        self.debit_account(key.from, amount);
        self.credit_account(key.to, amount);
        Ok(())
    }

    pub(super) fn extend_hold(
        &mut self,
        transaction: &Transaction,
        key: HoldKey,
        added_amount: u64,
        expiry_slot: u64,
    ) -> Outcome {
        let index = self.find_authorized_hold(transaction, key, key.from)?;
        let (mut hold, payer) = (self.state.holds[index as usize], self.get_account(key.from)?);
        require_condition(hold.expiry_slot >= self.slot, Code::HoldExpired)?;
        require_condition(!payer.is_frozen() && !self.get_account(key.to)?.is_frozen(), Code::Frozen)?;
        require_condition(payer.get_available() >= added_amount, Code::InsufficientFunds)?;
        if expiry_slot > hold.expiry_slot {
            require_condition(expiry_slot - self.slot <= self.rules.max_hold_slots, Code::InvalidParameter)?;
            self.check_hold_fee(transaction, payer.wallet, expiry_slot - hold.expiry_slot)?;
            hold.expiry_slot = expiry_slot;
        }
        self.change_hold(index, Hold { amount: hold.amount + added_amount, ..hold });
        Ok(())
    }

    /// Replaces the live hold at `index` with `hold`, which has the same accounts and id.
    fn change_hold(&mut self, index: u32, hold: Hold) {
        let old_amount =
            self.state.holds.update_record(index, |record| std::mem::replace(record, hold)).amount;
        self.state
            .accounts
            .update_record(hold.from, |account| account.held = account.held - old_amount + hold.amount);
        self.receipts.emit_hold(EventTag::HoldChanged, &hold);
    }

    pub(super) fn void_hold(&mut self, transaction: &Transaction, key: HoldKey) -> Outcome {
        let index = self.find_authorized_hold(transaction, key, key.to)?;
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
        self.state.wallet_hold_counts.decrement_count(self.state.accounts.get_record(hold.from).wallet);
        self.receipts.emit_hold_closed(&hold, reason);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rules::get_rules;

    #[test]
    fn live_hold_limit_depends_on_the_version() {
        let expected = [4_194_304, 4_194_304, 4_194_304, 4_194_304, 268_435_456, 16_777_216];
        assert_eq!([1, 2, 3, 4, 5, 6].map(|version| get_rules(version).max_live_holds), expected);
    }

    #[test]
    fn table_factor_doubles_from_half_of_the_limit_to_the_limit() {
        for (live_count, expected) in [
            (262_144, 0),
            (8_388_607, 0),
            (8_388_608, 2),
            (8_912_895, 2),
            (8_912_896, 4),
            (16_252_927, 32_768),
            (16_252_928, 65_536),
            (16_777_215, 65_536),
            (16_777_216, 131_072),
            (17_301_504, 131_072),
            (268_435_456, 131_072),
        ] {
            let fee_units =
                [5, 6].map(|version| compute_hold_fee_units(get_rules(version), live_count, 0, 0));
            assert_eq!(fee_units, [0, expected], "{live_count} live holds");
        }
    }

    #[test]
    fn hold_fee_uses_the_higher_factor() {
        // The table factor is 4, and the wallet factor is `wallet_hold_count / 1024`.
        for (wallet_hold_count, expected) in [(4095, [3, 4]), (4096, [4, 4]), (5119, [4, 4]), (5120, [5, 5])]
        {
            let compute_units =
                |version| compute_hold_fee_units(get_rules(version), 8_912_896, wallet_hold_count, 1 << 28);
            assert_eq!([5, 6].map(compute_units), expected, "{wallet_hold_count} holds of the wallet");
        }
    }
}
