//! Random batches, changes of holds and market statuses.

use mesa_types::batch::{MAX_ATOMIC_INSTRUCTIONS, MAX_PAYMENTS, Payment, count_fitting_payments};
use mesa_types::limits::MAX_HOLD_LIFETIME_SLOTS;
use mesa_types::state::Hold;
use mesa_types::{Instruction, Leg, ShortList, Slot};
use rand::RngCore;

use super::Generator;

impl<R: RngCore> Generator<'_, R> {
    pub(super) fn draw_payer_instruction(&mut self) -> Instruction {
        match self.draw_below(16) {
            0..4 => self.draw_transfer_batch(),
            4..11 => self.draw_atomic_batch(),
            11..13 => self.draw_hold_extension(),
            13..15 => {
                let (from, to, Hold { hold_id, amount, .. }) = self.draw_hold();
                let amount = self.draw_item([amount, amount / 2, amount / 3]);
                let (amount, reference) = (self.perturb_value(amount), self.draw_reference());
                Instruction::CaptureHoldPart { from, to, hold_id, amount, reference }
            }
            _ => {
                self.add_signer(self.tables.global.operator);
                Instruction::SetMarketStatus {
                    market: self.draw_market().0,
                    is_cancel_only: self.draw_below(10) == 0,
                }
            }
        }
    }

    fn draw_transfer_batch(&mut self) -> Instruction {
        let payer = if self.draw_below(4) == 0 { self.draw_wallet() } else { self.sender };
        let Leg { from, .. } = self.draw_leg(payer);
        let asset = self.tables.accounts.get(from.to_index()).copied().unwrap_or_default().asset;
        let count = if self.draw_below(30) == 0 { MAX_PAYMENTS } else { self.draw_below(10) };
        let mut payments = Vec::from_iter((0..count).map(|_| {
            let payee = self.draw_wallet();
            let (to, amount) = (self.find_account(payee, asset), self.draw_amount(10_000));
            let has_reference = self.draw_below(3) == 0;
            Payment {
                to,
                amount,
                reference: if has_reference { self.draw_reference() } else { ShortList::default() },
            }
        }));
        payments.truncate(count_fitting_payments(&payments, 0));
        Instruction::TransferBatch {
            from,
            payments: ShortList::try_from_iter(payments).expect("at most 255 payments"),
        }
    }

    fn draw_atomic_batch(&mut self) -> Instruction {
        let count = self.draw_item([0, 1, 2, 2, 2, 3, 3, 4, 6, MAX_ATOMIC_INSTRUCTIONS]);
        let parts = (0..count).map(|_| match self.draw_below(5) {
            0 => Instruction::Transfer { leg: self.draw_leg(self.sender), reference: self.draw_reference() },
            _ => {
                let instruction = self.draw_market_instruction();
                self.draw_timed_form(instruction)
            }
        });
        Instruction::build_atomic_batch(parts).expect("each instruction is permitted")
    }

    fn draw_hold_extension(&mut self) -> Instruction {
        let (from, to, Hold { hold_id, .. }) = self.draw_hold();
        self.add_signer(self.tables.accounts[from.to_index()].wallet);
        let (amount, slot) = (self.draw_amount(1_000), self.draw_slot().0);
        let latest_slot = self.slot + MAX_HOLD_LIFETIME_SLOTS;
        let expiry_slot = Slot(self.draw_item([0, slot, slot, slot, latest_slot, latest_slot + 1]));
        Instruction::ExtendHold {
            from,
            to,
            hold_id,
            added_amount: self.draw_item([0, amount, amount]),
            expiry_slot,
        }
    }
}
