//! Random deadlines, acceptances and capacities.

use mesa_types::capacity::{Capacity, CapacityChange};
use mesa_types::limits::{HOLD_MS_PER_SLOT, MAX_HOLD_LIFETIME_SLOTS};
use mesa_types::state::Hold;
use mesa_types::{Instruction, MarketId, Quote, SelfTrade, Side, Slot, TermsHash, TimeInForce};
use rand::RngCore;

use super::Generator;
use crate::chain::build_capacity_approval;

/// The validators approve capacities and validator changes in alternate periods of this many slots, because each
/// approval replaces the earlier one.
const PROPOSAL_PERIOD_SLOTS: u64 = 16;

impl<R: RngCore> Generator<'_, R> {
    fn draw_deadline(&mut self) -> u64 {
        let deadline_ms = self.time_ms + self.draw_item([0, 1, 2, 10, 10, 20, 30, 50, 100, 500, 30_000]);
        self.perturb_value(deadline_ms)
    }

    fn draw_hold_deadline(&mut self) -> u64 {
        let latest_ms = self.time_ms + HOLD_MS_PER_SLOT * MAX_HOLD_LIFETIME_SLOTS;
        if self.draw_error() { self.draw_item([latest_ms, latest_ms + 1]) } else { self.draw_deadline() }
    }

    /// Sometimes replaces an instruction that has a slot with the one that has a deadline.
    pub(super) fn draw_timed_form(&mut self, instruction: Instruction) -> Instruction {
        if !self.draw_version_7(2) {
            return instruction;
        }
        match instruction {
            Instruction::PlaceHold { leg, reference, .. } => {
                Instruction::PlaceTimedHold { leg, deadline_ms: self.draw_hold_deadline(), reference }
            }
            Instruction::ExtendHold { from, to, hold_id, added_amount, expiry_slot } => {
                let deadline_ms = match expiry_slot.0.checked_sub(self.slot) {
                    None => 0,
                    Some(slot_count @ MAX_HOLD_LIFETIME_SLOTS..) => {
                        self.time_ms.saturating_add(slot_count.saturating_mul(HOLD_MS_PER_SLOT))
                    }
                    Some(_) => self.draw_hold_deadline(),
                };
                Instruction::ExtendTimedHold { from, to, hold_id, added_amount, deadline_ms }
            }
            Instruction::PlaceExpiringOrder { market, quote, time_in_force, self_trade, expiry_slot } => {
                let deadline_ms = if expiry_slot.0 >> 55 == 0 { self.draw_deadline() } else { expiry_slot.0 };
                Instruction::PlaceTimedOrder { market, quote, time_in_force, self_trade, deadline_ms }
            }
            Instruction::ScheduleCancel { market, cancel_at_slot } => Instruction::ScheduleTimedCancel {
                market,
                deadline_ms: if cancel_at_slot.0 == 0 { 0 } else { self.draw_deadline() },
            },
            other => other,
        }
    }

    /// Draws a trade of the first market, in which timed orders and cancels then meet.
    fn draw_timed_trade(&mut self) -> Instruction {
        let (market, self_trade, time_in_force) = (MarketId(0), SelfTrade::CancelResting, TimeInForce::Gtc);
        let (side, price) = (self.draw_item([Side::Buy, Side::Sell]), self.draw_item([99, 100, 101]));
        let quote =
            Quote { client_order_id: self.random.next_u64(), side, price, quantity: self.draw_amount(5) };
        match self.draw_below(6) {
            0 => Instruction::ScheduleTimedCancel { market, deadline_ms: self.draw_deadline() },
            _ => Instruction::PlaceTimedOrder {
                market,
                quote,
                time_in_force,
                self_trade,
                deadline_ms: self.draw_deadline(),
            },
        }
    }

    /// Accepts or rejects a hold, which usually has terms.
    fn draw_answer(&mut self) -> Instruction {
        let all_terms = &self.tables.hold_terms;
        let terms = all_terms[self.draw_below(all_terms.len())..]
            .iter()
            .find_map(|terms| Some((terms.get_hold_index()?, terms.terms_hash)));
        let (hold, mut terms_hash): (Hold, _) = match terms.filter(|_| !self.draw_error()) {
            Some((index, terms_hash)) => (self.tables.holds[index as usize], terms_hash),
            None => (self.draw_hold().2, TermsHash::ZERO),
        };
        terms_hash.0[0] ^= u8::from(self.draw_error());
        let (from, to, hold_id) = (hold.get_from(), hold.get_to(), hold.hold_id);
        let payee = self.tables.accounts[to.to_index()].wallet;
        match self.draw_below(2) {
            0 => self.add_signer(payee),
            _ => self.add_guardians(self.get_policy(payee)),
        }
        match self.draw_below(3) {
            0 => Instruction::RejectHold { from, to, hold_id, terms_hash, reason: self.draw_reason() },
            _ => Instruction::AcceptHold { from, to, hold_id, terms_hash, reference: self.draw_reference() },
        }
    }

    /// Returns the `proposal_slot` of the validator changes of this period. It is constant before version 7.
    pub(super) fn get_change_proposal_slot(&self) -> Slot {
        let period_start = self.slot - self.slot % (2 * PROPOSAL_PERIOD_SLOTS);
        Slot(if self.rules_version >= 7 { period_start.max(3) } else { 3 })
    }

    /// One change in three has capacities that the state has reached, or nearly.
    fn draw_capacity_approval(&mut self) -> Instruction {
        let set = self.tables.governance.as_ref().map_or(&self.genesis.set, |governance| &governance.set);
        let number = self.tables.limits.first().map_or(0, |limits| limits.number) + 1;
        let wallet_count = self.profile.wallet_count;
        let mut capacity = match number % 3 {
            1 => Capacity {
                max_wallets: wallet_count << (number % 2 * 8),
                max_accounts: 3 * wallet_count,
                max_policies: 3,
                max_payment_logs: 3,
                max_payment_pages: 8,
                max_seats: 8,
            },
            2 => Capacity { max_payment_pages: 12 * wallet_count, ..Capacity::DEFAULT },
            _ => Capacity { max_wallets: 1 << 31, max_payment_pages: 1 << 27, ..Capacity::DEFAULT },
        };
        capacity.max_wallets += u32::from(self.draw_error());
        capacity.max_payment_pages += u32::from(self.draw_error());
        let change = CapacityChange {
            set_number: self.perturb_value(set.number.into()) as u32,
            number: self.perturb_value(number.into()) as u32,
            proposal_slot: Slot(self.get_change_proposal_slot().0 + PROPOSAL_PERIOD_SLOTS),
            capacity,
        };
        let validator = self.draw_below(set.members.len());
        let key = if self.draw_error() { self.draw_key() } else { set.members[validator].info.key };
        build_capacity_approval(change, self.perturb_id(validator as u32, set.members.len()) as u16, key)
    }

    pub(super) fn draw_version_7_instruction(&mut self) -> Instruction {
        match self.draw_below(38) {
            32.. => self.draw_timed_trade(),
            0..18 => self.draw_log_instruction(),
            18..22 => {
                let payer = if self.draw_error() { self.draw_wallet() } else { self.sender };
                Instruction::RequestAcceptance {
                    leg: self.draw_leg(payer),
                    deadline_ms: self.draw_hold_deadline(),
                    reference: self.draw_reference(),
                }
            }
            22..26 => self.draw_answer(),
            26..29 => {
                if self.draw_below(4) > 0 {
                    self.add_guardians(self.get_policy(self.sender));
                }
                Instruction::SetAcceptance { requires_acceptance: self.draw_below(4) == 0 }
            }
            29 => self.draw_capacity_approval(),
            selector => {
                self.add_signer(self.tables.global.operator);
                match selector {
                    30 => Instruction::SetRegistrar {
                        wallet: self.draw_wallet_id(),
                        is_registrar: self.draw_below(3) == 0,
                    },
                    _ => Instruction::RestrictOpening { is_opening_restricted: self.draw_below(3) == 0 },
                }
            }
        }
    }
}
