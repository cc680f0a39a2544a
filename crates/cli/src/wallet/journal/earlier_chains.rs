//! The journals of chains that a disaster recovery has ended. Their recorded endings do not count, because the recovery
//! may have lost those blocks. Each is proven again against the last block that the successor has inherited.

use anyhow::{Context, ensure};
use mesa_client::{Client, Resolution};
use mesa_types::{Instruction, WalletId};

use super::resolution::has_instruction;
use super::{Journal, StateDirectory, UNPROVEN_EXTENSION};

impl Journal {
    /// Proves how the transaction ended on this journal's chain, which precedes that of `client`.
    pub async fn resolve_on_archive(&self, client: &Client) -> anyhow::Result<Resolution> {
        let transactions = std::slice::from_ref(self.get_transaction());
        Ok(client.connect_ancestor(self.chain_id).await?.resolve_at_tip(transactions).await?.remove(0))
    }
}

impl StateDirectory {
    /// Refuses `instruction` unless each interrupted or unproven transaction of `wallet` that has it is proven not to
    /// have applied on its earlier chain. That ends its journal.
    pub(super) async fn check_earlier_chains(
        &self,
        client: &Client,
        wallet: WalletId,
        instruction: &Instruction,
    ) -> anyhow::Result<()> {
        for directory in &self.predecessors {
            for (_, earlier) in directory.list_transactions(&format!("{wallet}."), UNPROVEN_EXTENSION)? {
                if has_instruction(&earlier, instruction) {
                    directory.reopen_unproven(wallet, earlier.id)?;
                }
            }
            let (_lock, mut journals) = directory.open_interrupted(wallet)?;
            journals.retain(|journal| has_instruction(journal.get_transaction(), instruction));
            for journal in journals {
                let (id, chain_id) = (journal.get_transaction().id, directory.chain_id);
                let refusal = format!(
                    "nothing was sent, because this could pay twice: {}",
                    journal.describe_interruption()
                );
                let resolution = journal.resolve_on_archive(client).await.with_context(|| refusal.clone())?;
                ensure!(
                    !resolution.is_applied(),
                    "{refusal}; a proof shows that transaction {id} applied on chain {chain_id}"
                );
                eprintln!("Transaction {id} did not apply on chain {chain_id}, and never will");
                journal.mark_reported();
            }
        }
        Ok(())
    }
}
