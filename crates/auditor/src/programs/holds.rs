//! `place_hold`, `extend_hold`, `capture_hold`, `void_hold` and the expiry of holds.

use bytemuck::Zeroable;

use super::{Interpreter, Outcome, require_condition};
use crate::receipts::{CloseReason, Code, EventTag};
use crate::records::{Account, Deadline, Hold, HoldTerms};
use crate::rules::Rules;
use crate::transaction::{HoldKey, Leg, Transaction};

const MAX_EXPIRIES_PER_BLOCK: usize = 4096;
/// A timed hold has the limit and the fee of one whose slots last this long.
const NOMINAL_SLOT_MS: u64 = 10;
/// The `hold_id` of a hold with a payment id is this plus the index of its record.
const FIRST_RECORDED_HOLD_ID: u64 = 1 << 51;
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

/// Returns how many of the units of `deadline` count as one slot.
fn get_units_per_slot(deadline: Deadline) -> u64 {
    if deadline.is_timed { NOMINAL_SLOT_MS } else { 1 }
}

impl Interpreter<'_> {
    pub(super) fn place_hold(
        &mut self,
        transaction: &Transaction,
        leg: Leg,
        expiry: Deadline,
        has_terms: bool,
    ) -> Outcome {
        let account = self.check_route(transaction, leg, false)?;
        require_condition(!self.clock.has_expired(expiry), Code::HoldExpired)?;
        require_condition(account.wallet == transaction.sender.wallet, Code::NotAuthorized)?;
        let (lookup, lifetime) = (self.state.holds.get_lookup(), self.check_lifetime(expiry)?);
        if self.rules.has_account_hold_limit {
            let limit = ACCOUNT_HOLD_LIMITS[usize::from(lookup.by_id.len() >= self.rules.max_live_holds / 2)];
            let hold_count = lookup.count_by_payer.get_count(leg.from);
            require_condition(hold_count < limit, Code::LimitExceeded)?;
        }
        require_condition(lookup.by_id.len() < self.rules.max_live_holds, Code::LimitExceeded)?;
        self.check_hold_fee(transaction, account.wallet, lifetime / get_units_per_slot(expiry))?;
        let vacant_index = lookup.vacant.find_lowest();
        let Leg { from, to, amount } = leg;
        let payment = transaction.get_payments().first();
        let hold_id =
            if payment.is_some() { FIRST_RECORDED_HOLD_ID + self.record_index } else { transaction.nonce };
        let hold = Hold::new(from, to, hold_id, amount, expiry).with_terms(has_terms);
        self.state.accounts.update_record(from, |account| account.held += amount);
        let index = self.state.holds.store_record(vacant_index, hold);
        self.state.wallet_hold_counts.change_count(account.wallet, true);
        self.receipts.emit_hold([EventTag::HoldPlaced, EventTag::TimedHoldPlaced], &hold);
        if has_terms {
            let terms_hash = payment.expect("request_acceptance has a payment id").terms_hash;
            let terms = &mut self.state.extensions.hold_terms;
            terms.store_record(
                terms.get_lookup().vacant.find_lowest(),
                HoldTerms { hold: index + 1, terms_hash, pad: [0; 8] },
            );
            self.receipts.emit_hold_event(EventTag::AcceptanceRequested, &hold, &terms_hash);
        }
        Ok(())
    }

    /// Checks the limit on an `expiry` that has not passed, and returns the slots or milliseconds until then.
    fn check_lifetime(&self, expiry: Deadline) -> Outcome<u64> {
        let lifetime = expiry.value - self.clock.get_now(expiry);
        require_condition(
            lifetime.div_ceil(get_units_per_slot(expiry)) <= self.rules.max_hold_slots,
            Code::InvalidParameter,
        )?;
        Ok(lifetime)
    }

    /// Checks that the fee pays for `lifetime_slots` of a hold on an account of `wallet`.
    fn check_hold_fee(&self, transaction: &Transaction, wallet: u32, lifetime_slots: u64) -> Outcome {
        let live_count = self.state.holds.get_lookup().by_id.len();
        if live_count < MIN_PRICED_LIVE_HOLDS {
            return Ok(());
        }
        let hold_count = self.state.wallet_hold_counts.counts.get_count(wallet);
        let fee_units = compute_hold_fee_units(self.rules, live_count, hold_count, lifetime_slots);
        let required_fee = u128::from(self.state.global.min_fee) * fee_units;
        require_condition(u128::from(transaction.fee) >= required_fee, Code::LimitExceeded)
    }

    /// Returns the table index and the record of a live hold whose `has_terms` is as given.
    pub(super) fn find_hold(&self, key: HoldKey, has_terms: bool) -> Outcome<(u32, Hold)> {
        let index = *self.state.holds.get_lookup().by_id.get(&key.get_fields()).ok_or(Code::UnknownHold)?;
        let hold = self.state.holds[index as usize];
        require_condition(hold.has_terms() == has_terms, Code::WrongHoldKind)?;
        Ok((index, hold))
    }

    /// Returns a live hold without terms, if `party`, which is one of its two accounts, belongs to a signer.
    fn find_authorized_hold(
        &self,
        transaction: &Transaction,
        key: HoldKey,
        party: u32,
    ) -> Outcome<(u32, Hold)> {
        if !self.rules.checks_hold_party_first {
            self.find_hold(key, false)?;
        }
        let is_signer = self.get_account(party).is_ok_and(|account| transaction.has_signer(account.wallet));
        require_condition(is_signer, Code::NotAuthorized)?;
        self.find_hold(key, false)
    }

    /// Checks that neither account of a live hold is frozen, and returns them.
    pub(super) fn check_hold_accounts(&self, key: HoldKey) -> Outcome<(Account, Account)> {
        let (from, to) = (self.get_account(key.from)?, self.get_account(key.to)?);
        require_condition(!from.is_frozen() && !to.is_frozen(), Code::Frozen)?;
        Ok((from, to))
    }

    pub(super) fn capture_hold(
        &mut self,
        transaction: &Transaction,
        key: HoldKey,
        amount: u64,
        keeps_remainder: bool,
    ) -> Outcome {
        let (index, hold) = self.find_authorized_hold(transaction, key, key.to)?;
        require_condition(!self.clock.has_expired(hold.get_expiry()), Code::HoldExpired)?;
        require_condition((1..=hold.amount).contains(&amount), Code::InvalidAmount)?;
        let (from, to) = self.check_hold_accounts(key)?;
        self.check_credit(transaction, Some(from.wallet), to.wallet)?;
        if keeps_remainder && amount < hold.amount {
            self.change_hold(index, hold.with_amount(hold.amount - amount));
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
        expiry: Deadline,
    ) -> Outcome {
        let (index, mut hold) = self.find_authorized_hold(transaction, key, key.from)?;
        let old_expiry = hold.get_expiry();
        require_condition(expiry.value == 0 || expiry.is_timed == old_expiry.is_timed, Code::WrongHoldKind)?;

        require_condition(!self.clock.has_expired(old_expiry), Code::HoldExpired)?;
        let (payer, _) = self.check_hold_accounts(key)?;
        require_condition(payer.get_available() >= added_amount, Code::InsufficientFunds)?;
        if expiry.value > old_expiry.value {
            self.check_lifetime(expiry)?;
            let added_slots = (expiry.value - old_expiry.value) / get_units_per_slot(expiry);
            self.check_hold_fee(transaction, payer.wallet, added_slots)?;
            hold = hold.with_expiry_value(expiry.value);
        }
        self.change_hold(index, hold.with_amount(hold.amount + added_amount));
        Ok(())
    }

    /// Replaces the live hold at `index` with `hold`, which has the same accounts and id.
    fn change_hold(&mut self, index: u32, hold: Hold) {
        let old_amount =
            self.state.holds.update_record(index, |record| std::mem::replace(record, hold)).amount;
        self.state.accounts.update_record(hold.get_from(), |account| {
            account.held = account.held.wrapping_sub(old_amount).wrapping_add(hold.amount)
        });
        self.receipts.emit_hold([EventTag::HoldChanged, EventTag::TimedHoldChanged], &hold);
    }

    pub(super) fn void_hold(&mut self, transaction: &Transaction, key: HoldKey) -> Outcome {
        let (index, _) = self.find_authorized_hold(transaction, key, key.to)?;
        self.close_hold(index, CloseReason::Voided);
        Ok(())
    }

    pub(super) fn close_expired_holds(&mut self) {
        for _ in 0..MAX_EXPIRIES_PER_BLOCK {
            let Some(index) = self.state.holds.get_lookup().by_expiry.find_due(self.clock) else { break };
            self.close_hold(index, CloseReason::Expired);
        }
    }

    pub(super) fn close_hold(&mut self, index: u32, reason: CloseReason) {
        let hold = self.state.holds.update_record(index, |hold| std::mem::replace(hold, Hold::zeroed()));
        let wallet = self.state.accounts.update_record(hold.get_from(), |account| {
            account.held = account.held.wrapping_sub(hold.amount);
            account.wallet
        });
        self.state.wallet_hold_counts.change_count(wallet, false);
        let terms = &mut self.state.extensions.hold_terms;
        if let Some(terms_index) = terms.get_lookup().by_hold.get(&index).copied() {
            terms.update_record(terms_index, |terms| *terms = HoldTerms::zeroed());
        }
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
