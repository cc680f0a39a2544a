//! A wallet's two keys and two nonce sequences, and the instructions that change the keys.

use bytemuck::Zeroable;

use super::registry::is_weak_key;
use super::{Interpreter, Outcome, require_condition};
use crate::ZERO;
use crate::receipts::Code;
use crate::records::{TRADE_NONCES, TradeSequence, Wallet};
use crate::transaction::{Instruction, Transaction};

impl Interpreter<'_> {
    #[inline]
    pub(super) fn has_trade_nonce(&self, transaction: &Transaction) -> bool {
        TRADE_NONCES.contains(&transaction.nonce)
            && self.rules.has_trade_nonces
            && transaction.find_sequence().is_none()
    }

    /// Returns the trade sequence of `wallet`, or the one that opening it would append.
    pub(super) fn get_trade_sequence(&self, wallet: u32) -> TradeSequence {
        match self.state.find_trade_sequence(wallet) {
            Some(index) => self.state.trade_sequences[index as usize],
            None => TradeSequence { wallet, nonce: TRADE_NONCES.start, ..Zeroable::zeroed() },
        }
    }

    /// Opens the trade sequence of `wallet`, and applies `change` to it.
    pub(super) fn update_trade_sequence(&mut self, wallet: u32, change: impl FnOnce(&mut TradeSequence)) {
        let index = self.state.find_trade_sequence(wallet).unwrap_or_else(|| {
            let sequence = self.get_trade_sequence(wallet);
            self.state.trade_sequences.append_record(sequence)
        });
        self.state.trade_sequences.update_record(index, change);
    }

    #[inline]
    pub(super) fn is_sender_key_permitted(
        &self,
        transaction: &Transaction,
        sender: &Wallet,
        fee_units: u8,
    ) -> bool {
        let (key, has_trade_nonce) = (transaction.sender.key, self.has_trade_nonce(transaction));
        if key == sender.key && !has_trade_nonce {
            return true;
        }
        let is_granted = self.get_trade_sequence(transaction.sender.wallet).is_granted == 1;
        if has_trade_nonce && !is_granted {
            let is_revocation = matches!(transaction.instruction, Instruction::RevokeTradeKey { .. });
            return key == sender.key && is_revocation && transaction.is_declared;
        }
        (has_trade_nonce || transaction.find_sequence().is_some()) == is_granted
            && !transaction.has_payment_fields()
            && key == sender.trade_key
            && key != ZERO
            && self.has_exact_fee(transaction, fee_units)
            && permits_trade_key(&transaction.instruction)
    }

    /// Sets the trade key of `wallet` to one that is not granted.
    fn replace_trade_key(&mut self, wallet: u32, key: [u8; 32]) {
        self.state.wallets.update_record(wallet, |record| record.trade_key = key);
        if let Some(index) = self.state.find_trade_sequence(wallet) {
            self.state.trade_sequences.update_record(index, |sequence| sequence.is_granted = 0);
        }
    }

    pub(super) fn rotate_key(&mut self, wallet: u32, key: [u8; 32]) -> Outcome {
        require_condition(!is_weak_key(key), Code::InvalidKey)?;
        self.state.wallets.update_record(wallet, |record| record.key = key);
        self.replace_trade_key(wallet, ZERO);
        Ok(())
    }

    pub(super) fn set_trade_key(&mut self, sender: u32, key: [u8; 32]) -> Outcome {
        require_condition(key == ZERO || !is_weak_key(key), Code::InvalidKey)?;
        self.replace_trade_key(sender, key);
        Ok(())
    }

    pub(super) fn grant_trade_key(&mut self, sender: u32, key: [u8; 32]) -> Outcome {
        require_condition(!is_weak_key(key), Code::InvalidKey)?;
        self.replace_trade_key(sender, key);
        self.update_trade_sequence(sender, |sequence| sequence.is_granted = 1);
        Ok(())
    }

    pub(super) fn revoke_trade_key(&mut self, sender: u32, key: [u8; 32]) -> Outcome {
        require_condition(
            key != ZERO && key == self.state.wallets.get_record(sender).trade_key,
            Code::InvalidKey,
        )?;
        self.replace_trade_key(sender, ZERO);
        Ok(())
    }
}

fn permits_trade_key(instruction: &Instruction) -> bool {
    use Instruction::*;
    match instruction {
        PlaceOrder(order) => order.funding_accounts.is_none(),
        AtomicBatch(instructions) => instructions.iter().all(permits_trade_key),
        Noop
        | PlaceExpiringOrder { .. }
        | ReduceOrder { .. }
        | CancelOrder { .. }
        | ReplaceQuotes { .. }
        | ScheduleCancel { .. } => true,
        _ => false,
    }
}
