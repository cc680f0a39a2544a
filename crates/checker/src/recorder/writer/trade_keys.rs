//! A round in which a granted trade key and its owner send transactions at the same time.

use mesa_api::Commitment;
use mesa_types::{Instruction, ShortList, TransactionBody};
use rand::Rng;

use super::{DEFAULT_EXPIRY_SLOT_COUNT, Writer};
use crate::recorder::sender::SignedTransaction;

impl Writer<'_> {
    /// On return, every signed trade nonce is consumed.
    pub(super) async fn run_trade_key_round(&mut self) {
        let key = self.session.setup.signer.trade_key.get_public_key();
        // The first grant usually expires, as any can during an outage.
        if !self.grant_trade_key(0).await && !self.grant_trade_key(DEFAULT_EXPIRY_SLOT_COUNT).await {
            return;
        }
        let envelope = self.take_envelope(DEFAULT_EXPIRY_SLOT_COUNT);
        let payment = self.generator.draw_unique_transfer(envelope);
        let mut transactions = vec![self.session.sign_transaction(&payment, None).await];
        let [_, trades @ ..] = self.generator.build_resting_order(self.next_trade_nonce);
        for instruction in trades {
            transactions.push(self.sign_with_trade_nonce(instruction).await);
        }
        self.submit_concurrently(&transactions).await;
        self.resolve_transactions(transactions, Commitment::Confirmed).await;

        let revocation = Instruction::RevokeTradeKey { key };
        let ending = if self.rng.random() { revocation.clone() } else { Instruction::SetTradeKey { key } };
        let ending = self.sign_instructions([ending]).await;
        if self.resolve_transactions(ending, Commitment::Confirmed).await {
            let revocation = self.sign_with_trade_nonce(revocation).await;
            self.resolve_transactions(vec![revocation], Commitment::Confirmed).await;
        }
    }

    /// Returns whether the grant has applied.
    async fn grant_trade_key(&mut self, expiry_slot_count: u64) -> bool {
        let key = self.session.setup.signer.trade_key.get_public_key();
        let envelope = self.take_envelope(expiry_slot_count);
        let body = TransactionBody::new(envelope, ShortList::default(), Instruction::GrantTradeKey { key });
        let grant = self.session.sign_transaction(&body, None).await;
        self.resolve_transactions(vec![grant], Commitment::Confirmed).await
    }

    /// The transaction never expires, because a `noop` for its nonce may not be permitted.
    async fn sign_with_trade_nonce(&mut self, instruction: Instruction) -> SignedTransaction {
        let body = TransactionBody::new(
            self.build_envelope(self.next_trade_nonce, u64::MAX),
            ShortList::default(),
            instruction,
        );
        self.next_trade_nonce += 1;
        self.session.sign_transaction(&body, None).await
    }
}
