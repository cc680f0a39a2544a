//! Keeps the transactions that a validator reported as unexecuted without a proof. A Byzantine validator may have
//! forwarded one, or may forward it later.

use std::path::Path;

use anyhow::{Context, ensure};
use mesa_api::{ErrorCode, ReadOptions};
use mesa_client::{Client, SignedTransaction};
use mesa_types::{Code, Envelope, Transaction, TransactionBody, TransactionId, WalletId};

use super::directory::{allow_missing, lock_if_idle};
use super::resolution::clear_generated_fields;
use super::{Journal, PENDING_EXTENSION, Record, StateDirectory, UNPROVEN_EXTENSION};

impl Journal {
    /// Records that the user has been told an outcome without a proof. A failure costs only a `mesa resolve`.
    pub fn mark_unproven(self, state: &StateDirectory) {
        if let Ok(_lock) = state.lock_names() {
            mesa_files::rename_durably(&self.path, &self.path.with_extension(UNPROVEN_EXTENSION)).ok();
        }
    }
}

/// Makes the unproven journal at `path` count as interrupted.
fn reopen_journal(path: &Path) -> anyhow::Result<()> {
    allow_missing(mesa_files::rename_durably(path, &path.with_extension(PENDING_EXTENSION)))
        .with_context(|| format!("cannot rename {}", path.display()))?;
    Ok(())
}

impl StateDirectory {
    /// Refuses `body` unless each unproven transaction with its instruction shares its nonce, so that at most one of
    /// them applies, or is proven not to have applied. It ends with [`Self::check_repetition`], which takes `own_id`.
    pub async fn check_unproven(
        &self,
        client: &Client,
        body: &TransactionBody,
        own_id: Option<TransactionId>,
    ) -> anyhow::Result<()> {
        // A machine that only signs drafts needs no writable directory.
        if !self.is_used() {
            return Ok(());
        }
        let Envelope { wallet, nonce, .. } = body.envelope;
        let instruction = clear_generated_fields(body.instruction.clone());
        for (path, earlier) in self.list_transactions(&format!("{wallet}."), UNPROVEN_EXTENSION)? {
            let id = earlier.id;
            if clear_generated_fields(Transaction::decode(&earlier.bytes)?.body.instruction) != instruction {
                continue;
            } else if earlier.envelope.nonce == nonce {
                if Some(id) != own_id {
                    self.mark_repeated(&path)?;
                }
                continue;
            }
            if let Err(error) = self.prove_unapplied(client, &earlier).await {
                reopen_journal(&path)?;
                return Err(error.context(format!(
                        "nothing was sent, because this could pay twice; run `mesa resolve {id}` before an equal command"
                    )));
            }
            mesa_files::remove_durably(&path).ok();
        }
        // A concurrent command may have reopened a journal before the listing above.
        self.check_repetition(client, wallet, &body.instruction, own_id, Some(nonce)).await?;
        self.check_running(body)?;
        self.remove_cancelled(body, own_id);
        Ok(())
    }

    fn mark_repeated(&self, path: &Path) -> anyhow::Result<()> {
        let Some(file) = lock_if_idle(path)? else { return Ok(()) };
        Journal::load(path.to_owned(), file, self.chain_id)?.append_record(Record::Repeated)
    }

    /// Fails unless a proof shows that `transaction` failed or that another transaction consumed its nonce.
    pub async fn prove_unapplied(
        &self,
        client: &Client,
        transaction: &SignedTransaction,
    ) -> anyhow::Result<()> {
        let (id, Envelope { wallet, nonce, .. }) = (transaction.id, transaction.envelope);
        let proven = client.get_verified_nonce_receipt(wallet, nonce, ReadOptions::CONFIRMED).await;
        if proven.as_ref().is_err_and(|error| error.get_code() == Some(ErrorCode::Forbidden)) {
            let result = client.confirm_unexecuted(transaction).await;
            return result.with_context(|| format!("no validator confirms how transaction {id} ended"));
        }
        let proven = proven.with_context(|| format!("no validator proves how transaction {id} ended"))?;
        ensure!(
            proven.value.id != id || proven.value.code != Code::Applied,
            "transaction {id} applied in slot {}, although a validator reported that it had no effect",
            proven.context.slot
        );
        Ok(())
    }

    /// Removes the unproven journals with the nonce of `envelope`, whose proven receipt the user has been told.
    pub fn remove_unproven(&self, envelope: &Envelope) {
        let transactions = self.list_transactions(&format!("{}.", envelope.wallet), UNPROVEN_EXTENSION);
        for (path, transaction) in transactions.unwrap_or_default() {
            if transaction.envelope.nonce == envelope.nonce {
                mesa_files::remove_durably(&path).ok();
            }
        }
    }

    /// Makes transaction `id` of `wallet` count as interrupted, if it is unproven.
    pub fn reopen_unproven(&self, wallet: WalletId, id: TransactionId) -> anyhow::Result<()> {
        self.list_files(&format!("{wallet}.{id}."), UNPROVEN_EXTENSION)?
            .iter()
            .try_for_each(|path| reopen_journal(path))
    }
}
