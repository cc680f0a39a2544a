//! Random key changes and signers, with the trade sequences that they are expected to leave.

use mesa_crypto::is_weak_key;
use mesa_types::state::{TradeSequence, Wallet};
use mesa_types::{Instruction, PublicKey, TransactionBody, WalletId};
use rand::RngCore;

use super::Generator;

impl<R: RngCore> Generator<'_, R> {
    pub(super) fn get_trade_sequence(&self, wallet: WalletId) -> TradeSequence {
        self.trade_sequences.get(&wallet).copied().unwrap_or(TradeSequence::new(wallet))
    }

    pub(super) fn draw_version_5_instruction(&mut self) -> Instruction {
        let trade_key = self.get_wallet(self.sender).trade_key;
        match self.draw_below(8) {
            0..3 => Instruction::GrantTradeKey { key: self.draw_key() },
            3 => Instruction::GrantTradeKey { key: trade_key },
            4 => Instruction::RevokeTradeKey { key: self.draw_key() },
            5 => Instruction::RevokeTradeKey { key: trade_key },
            _ => self.draw_freeze(true),
        }
    }

    /// Selects a key that may sign `body`, and gives `body` the next nonce of a sequence that the key may use.
    pub(super) fn draw_sender_key(
        &mut self,
        body: &mut TransactionBody,
        can_use_trade_key: bool,
    ) -> PublicKey {
        let (sender, sequence) = (self.get_wallet(self.sender), self.get_trade_sequence(self.sender));
        let uses_trade_key = can_use_trade_key && self.draw_below(2) == 0;
        let is_revocation = matches!(body.instruction, Instruction::RevokeTradeKey { .. });
        if if sequence.is_granted() { uses_trade_key } else { is_revocation && self.draw_below(2) == 0 } {
            body.envelope.nonce = sequence.nonce;
        }
        let key = if uses_trade_key { sender.trade_key } else { sender.key };
        if let Some(id) = body.get_temporary_sequence() {
            body.envelope.nonce =
                self.temporary_nonces.get(&(self.sender, id.compute_name(&key))).copied().unwrap_or(0);
        }
        key
    }

    /// Gives `body` the next nonce of the sender's other sequence.
    pub(super) fn swap_sequence(&self, body: &mut TransactionBody) {
        body.envelope.nonce = match body.envelope.get_permanent_sequence().is_trade() {
            true => self.get_wallet(self.sender).nonce,
            false => self.get_trade_sequence(self.sender).nonce,
        };
    }

    /// Records the nonce and the keys that `body` is expected to change, unless `sender_key` may not sign it.
    pub(super) fn predict_execution(&mut self, body: &TransactionBody, sender_key: PublicKey) {
        let (mut sender, mut sequence) = (self.get_wallet(self.sender), self.get_trade_sequence(self.sender));
        let (version, min_fee) = (self.rules_version, self.tables.global.min_fee);
        let is_permitted =
            body.accepts_sender_key(&sender_key, &sender, version, min_fee, || sequence.is_granted());
        let temporary_sequence = body.get_temporary_sequence();
        let nonce = match temporary_sequence {
            Some(id) => self.temporary_nonces.entry((self.sender, id.compute_name(&sender_key))).or_default(),
            None if body.has_trade_nonce(version) => &mut sequence.nonce,
            None => &mut sender.nonce,
        };
        let is_rejected = body.check_id_count().is_err()
            || temporary_sequence
                .is_some_and(|id| id.deadline_ms <= self.time_ms || id.is_too_long(self.time_ms));
        if !is_permitted
            || is_rejected
            || body.get_min_rules_version() > version
            || *nonce != body.envelope.nonce
        {
            return;
        }
        *nonce = nonce.saturating_add(1);
        self.wallets.insert(self.sender, sender);
        self.trade_sequences.insert(self.sender, sequence);
        if body.find_unapproved_signer(version, false, |wallet| Some(self.get_policy(wallet))).is_some()
            || !body.declares_required_resources()
        {
            return;
        }
        let (wallet, key, trade_key) = match body.instruction {
            Instruction::RotateKey { key } if !is_weak_key(&key) => (self.sender, key, PublicKey::ZERO),
            Instruction::SetTradeKey { key } | Instruction::GrantTradeKey { key } if !is_weak_key(&key) => {
                (self.sender, sender.key, key)
            }
            Instruction::SetTradeKey { key: PublicKey::ZERO } => (self.sender, sender.key, PublicKey::ZERO),
            Instruction::RevokeTradeKey { key } if key == sender.trade_key => {
                (self.sender, sender.key, PublicKey::ZERO)
            }
            Instruction::RecoverWallet { wallet, key }
                if self.get_policy(wallet).is_approved_in(body) && !is_weak_key(&key) =>
            {
                (wallet, key, PublicKey::ZERO)
            }
            _ => return,
        };
        self.wallets.insert(wallet, Wallet { key, trade_key, ..self.get_wallet(wallet) });
        let sequence = self.trade_sequences.entry(wallet).or_insert(TradeSequence::new(wallet));
        sequence.set_granted(matches!(body.instruction, Instruction::GrantTradeKey { .. }));
    }
}
