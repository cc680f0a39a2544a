//! Compares a command's transfer with the rows of payouts, so that its resolution permits no second payment.

use anyhow::Context;
use mesa_client::{Client, SignedTransaction};
use mesa_types::{ChainId, Instruction, Transaction, TransactionId, WalletId};

use super::{
    Attempt, ENDED_EXTENSION, FinalOutcome, Journal, PENDING_EXTENSION, StateDirectory, UNPROVEN_EXTENSION,
};

/// A payout's attempt that repeats a command's transfer.
struct EqualRow {
    payout_id: String,
    /// Whether the payout is running or interrupted. It then pays the row even if this attempt does not apply.
    is_pending: bool,
    /// The chain of the attempt's transaction.
    chain_id: ChainId,
    attempt: Attempt,
}

impl StateDirectory {
    /// Lists the rows that repeat `transaction` of chain `chain_id`, on that chain or a later one. `self` is the
    /// directory of the current chain.
    fn list_equal_rows(
        &self,
        chain_id: ChainId,
        transaction: &SignedTransaction,
    ) -> anyhow::Result<Vec<EqualRow>> {
        let (envelope, instruction) =
            (transaction.envelope, Transaction::decode(&transaction.bytes)?.body.instruction);
        if !matches!(instruction, Instruction::Transfer { .. }) {
            return Ok(Vec::new());
        }
        let directories = self.predecessors.iter().rev().chain([self]);
        let directories = Vec::from_iter(directories.skip_while(|directory| directory.chain_id != chain_id));
        let (_lock, mut rows) = (self.lock_names()?, Vec::new());
        for directory in &directories {
            for extension in [PENDING_EXTENSION, ENDED_EXTENSION] {
                let payouts = directory.read_journals(&format!("{}.", envelope.wallet), extension).context(
                    "cannot compare the transfer with payouts; a damaged .ended file can be moved away \
                     once you have checked that its payout's result has no equal row",
                )?;
                for (_, payout) in payouts {
                    let Some(payout_id) = &payout.payout_id else { continue };
                    for (attempt, _) in payout.list_instructions(|_, row| *row == instruction)? {
                        let row_chain_id = attempt.earlier_chain_id.unwrap_or(directory.chain_id);
                        // A later chain reuses the nonces that its recovery has lost.
                        let is_repetition = match row_chain_id == chain_id {
                            true => {
                                attempt.transaction.id != transaction.id
                                    && attempt.transaction.envelope.nonce >= envelope.nonce
                            }
                            false => directories.iter().any(|later| later.chain_id == row_chain_id),
                        };
                        rows.extend(is_repetition.then(|| EqualRow {
                            payout_id: payout_id.clone(),
                            is_pending: extension == PENDING_EXTENSION,
                            chain_id: row_chain_id,
                            attempt: attempt.clone(),
                        }));
                    }
                }
            }
        }
        Ok(rows)
    }

    /// Marks the unproven transaction `id` of `wallet` in `directory` as repeated if an equal row has its nonce.
    pub fn mark_repeated_by_payout(
        &self,
        directory: &Self,
        wallet: WalletId,
        id: TransactionId,
    ) -> anyhow::Result<()> {
        for (path, earlier) in directory.list_transactions(&format!("{wallet}.{id}."), UNPROVEN_EXTENSION)? {
            if self.list_equal_rows(directory.chain_id, &earlier)?.iter().any(|row| {
                row.chain_id == directory.chain_id
                    && row.attempt.may_have_applied()
                    && row.attempt.transaction.envelope.nonce == earlier.envelope.nonce
            }) {
                directory.mark_repeated(&path)?;
            }
        }
        Ok(())
    }

    /// Returns the id of a payout that has paid, or is paying, a row equal to the transfer of the command of `journal`.
    pub async fn find_repeating_payout(
        &self,
        client: &Client,
        journal: &Journal,
    ) -> anyhow::Result<Option<String>> {
        let Some(command) = journal.journal_state.get_command_attempt() else { return Ok(None) };
        for EqualRow { payout_id, is_pending, chain_id, attempt } in
            self.list_equal_rows(journal.chain_id, &command.transaction)?
        {
            if !is_pending && !attempt.may_have_applied() {
                continue;
            } else if is_pending || chain_id == self.chain_id || attempt.earlier_chain_id.is_some() {
                return Ok(Some(payout_id));
            }
            let prove_ending = async {
                let archive = client.connect_ancestor(chain_id).await?;
                let resolutions = archive.resolve_at_tip(std::slice::from_ref(&attempt.transaction)).await?;
                attempt.compute_ending(Some(&resolutions[0]))
            };
            let ending = prove_ending.await.with_context(|| {
                format!("cannot prove how the equal row of payout {payout_id} ended on chain {chain_id}")
            })?;
            if matches!(ending, FinalOutcome::Applied { .. }) {
                return Ok(Some(payout_id));
            }
        }
        Ok(None)
    }
}
