//! A round in which a wallet requires its guardian's approval, and the guardian replaces its key.

use mesa_types::{Instruction, ShortList, TransactionBody};

use super::Writer;
use crate::history::Defect;
use crate::recorder::sender::Signer;

/// Only this wallet has guardians. Transactions that it cosigns wait until its round has ended.
pub const GUARDED_WALLET_INDEX: usize = 1;

impl Writer<'_> {
    /// On return, the wallet has its original key and requires no approval.
    pub(super) async fn run_guardian_round(&mut self) {
        let setup = &self.session.setup;
        let (wallet, signer) = (&setup.wallets[self.wallet_index], &setup.signer);
        let build_policy = |requires_approval| {
            let guardians =
                ShortList::try_from_iter([setup.get_idle_wallet().id]).expect("1 is within the limit");
            Instruction::SetGuardians { guardians, threshold: 1, requires_approval }
        };
        self.apply_with_guardian(signer, build_policy(true)).await;
        self.submit_competitor(None).await;
        self.apply_with_guardian(signer, build_policy(false)).await;

        let (recovered_signer, key) = signer.replace_key(wallet.id);
        self.apply_with_guardian(signer, Instruction::RecoverWallet { wallet: wallet.id, key }).await;
        self.submit_competitor(Some(Defect::RevokedKey)).await;
        self.apply_with_guardian(&recovered_signer, Instruction::RotateKey { key: wallet.key }).await;
    }

    /// Submits a transfer for the next nonce, with the original key and without the guardian.
    async fn submit_competitor(&mut self, defect: Option<Defect>) {
        let body = self.generator.draw_unique_transfer(self.build_envelope(self.next_nonce, u64::MAX));
        let transaction = self.session.sign_transaction(&body, defect).await;
        self.submit_without_waiting(&transaction).await;
    }

    /// Repeats `instruction` until it applies. It never expires, because the `noop` for its nonce could not execute.
    async fn apply_with_guardian(&mut self, signer: &Signer, instruction: Instruction) {
        let guardian = self.session.setup.get_idle_wallet().id;
        loop {
            let cosigners = ShortList::try_from_iter([guardian]).expect("1 is within the limit");
            let body = TransactionBody::new(self.take_envelope(u64::MAX), cosigners, instruction.clone());
            let transaction = signer.sign_transaction(&self.session.transport, &body, None).await;
            self.session.lock_transactions().push(transaction.clone());
            let commitment = self.draw_commitment();
            if self.resolve_transactions(vec![transaction], commitment).await {
                return;
            }
        }
    }
}
