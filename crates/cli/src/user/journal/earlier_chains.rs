//! The journals of chains that a disaster recovery has ended. Their recorded endings do not count, because the recovery
//! may have lost those blocks. Each is proven again against the last block that the successor has inherited.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, bail};
use mesa_client::{Client, Resolution};
use mesa_types::{ChainId, Instruction, Transaction, WalletId};

use super::directory::lock_if_idle;
use super::resolution::clear_generated_fields;
use super::{
    Attempt, Contents, Cutoff, Decisions, Ending, Entry, Journal, Record, StateDirectory, UNPROVEN_EXTENSION,
};
use crate::user::predecessors::find_generation;

impl Contents {
    /// Returns the current decisions, with those under which the rows were sent that `paid_entries` lacks. Each
    /// confirmation keeps its cutoff, so it covers no later payment.
    fn restore_decisions(&self, paid_entries: &[Entry]) -> Decisions {
        let mut lost_rows: HashSet<_> = self.attempts.iter().flat_map(|attempt| &attempt.row).collect();
        for row in paid_entries.iter().flat_map(|entry| &entry.row) {
            lost_rows.remove(row);
        }
        let (mut decisions, mut cutoffs) =
            (Decisions { end_height: None, ..self.decisions.clone() }, HashMap::new());
        for earlier in &self.replaced_decisions {
            let mut confirmations =
                earlier.confirmations.iter().filter(|(row, _)| lost_rows.contains(row)).peekable();
            if confirmations.peek().is_some() {
                decisions.used_lines.extend(&earlier.used_lines);
                decisions.has_confirmed_all |= earlier.has_confirmed_all;
            }
            cutoffs.extend(confirmations.cloned());
            decisions
                .repeated_rows
                .extend(earlier.repeated_rows.iter().filter(|row| lost_rows.contains(row)).cloned());
        }
        cutoffs.extend(decisions.confirmations);
        Decisions { confirmations: cutoffs.into_iter().collect(), ..decisions }
    }
}

impl Journal {
    pub fn get_chain_id(&self) -> ChainId {
        self.chain_id
    }

    /// Proves how each transaction that `is_selected` ended on this journal's chain, which precedes that of `client`.
    pub async fn resolve_on_archive(
        &self,
        client: &Client,
        is_selected: impl Fn(&Attempt) -> bool,
    ) -> anyhow::Result<Vec<(&Attempt, Resolution)>> {
        let mut attempts = Vec::from_iter(&self.contents.attempts);
        attempts.retain(|attempt| attempt.earlier_chain_id.is_none() && is_selected(attempt));
        if attempts.is_empty() {
            return Ok(Vec::new());
        }
        let transactions = Vec::from_iter(attempts.iter().map(|attempt| attempt.transaction.clone()));
        let resolutions = client.connect_ancestor(self.chain_id).await?.resolve_at_tip(&transactions).await?;
        Ok(attempts.into_iter().zip(resolutions).collect())
    }

    /// If this new journal's payout began on an earlier chain, copies its decisions and its proven payments.
    pub async fn inherit_payout(
        &mut self,
        client: &Client,
        state: &StateDirectory,
        payer: WalletId,
    ) -> anyhow::Result<()> {
        let Some(id) = self.contents.payout_id.clone().filter(|_| !self.contents.has_begun()) else {
            return Ok(());
        };
        for directory in &state.predecessors {
            let Some(earlier) = directory.open_begun_payout(payer, &id)? else { continue };
            let results = earlier.resolve_on_archive(client, |_| true).await.with_context(|| {
                format!("nothing was paid, because payout {id} began on chain {}", directory.chain_id)
            })?;
            let inherited =
                earlier.contents.attempts.iter().filter(|attempt| attempt.earlier_chain_id.is_some());
            let endings = (inherited.map(|attempt| (attempt, attempt.ending.clone())))
                .chain(results.iter().map(|(attempt, resolution)| (*attempt, Some(Some(resolution).into()))));
            let paid = endings.filter(|(_, ending)| matches!(ending, Some(Ending::Applied { .. })));
            let entries = Vec::from_iter(paid.map(|(attempt, ending)| Entry {
                ending,
                earlier_chain_id: attempt.earlier_chain_id.or(Some(directory.chain_id)),
                ..Entry::new(&attempt.transaction, attempt.row.as_ref())
            }));
            let mut decisions = earlier.contents.restore_decisions(&entries);
            let generation =
                find_generation(&client.get_genesis().genesis, directory.chain_id).unwrap_or_default();
            for (_, cutoff) in &mut decisions.confirmations {
                if let Cutoff::Height(height) = *cutoff {
                    *cutoff = Cutoff::EarlierChain { generation, height };
                }
            }
            // One of the two journals keeps an interrupted payout's transfers from being repeated, at every instant.
            if earlier.path.extension() == Some(super::PENDING_EXTENSION.as_ref()) {
                self.mark_pending(state)?;
            }
            self.append_record(Record::Inherited { entries, decisions })?;
            earlier.mark_reported(state);
            break;
        }
        Ok(())
    }
}

impl StateDirectory {
    /// Opens the journal of the payout `id`, if that has begun on this chain.
    fn open_begun_payout(&self, payer: WalletId, id: &str) -> anyhow::Result<Option<Journal>> {
        let _lock = self.lock_names()?;
        for path in self.get_payout_paths(payer, id) {
            if path.try_exists()? {
                let file = lock_if_idle(&path)?.with_context(|| format!("payout {id} is already running"))?;
                return Ok(Some(Journal::load(path, file, self.chain_id)?)
                    .filter(|journal| journal.contents.has_begun()));
            }
        }
        Ok(None)
    }

    /// Refuses `instruction` unless each interrupted or unproven transaction of `wallet` that has it is proven not to
    /// have applied on its earlier chain. That ends the journal of a single transaction.
    pub(super) async fn check_earlier_chains(
        &self,
        client: &Client,
        wallet: WalletId,
        instruction: &Instruction,
    ) -> anyhow::Result<()> {
        let has_instruction = |bytes: &[u8]| {
            Transaction::decode(bytes)
                .is_ok_and(|earlier| clear_generated_fields(earlier.body.instruction) == *instruction)
        };
        for directory in &self.predecessors {
            for (_, earlier) in directory.list_transactions(&format!("{wallet}."), UNPROVEN_EXTENSION)? {
                if has_instruction(&earlier.bytes) {
                    directory.reopen_unproven(wallet, earlier.id)?;
                }
            }
            let (_lock, journals) = directory.open_interrupted(wallet)?;
            for journal in journals {
                let refusal = format!(
                    "nothing was sent, because this could pay twice: {}",
                    journal.describe_interruption()
                );
                let results =
                    journal.resolve_on_archive(client, |attempt| has_instruction(&attempt.transaction.bytes));
                let results = results.await.with_context(|| refusal.clone())?;
                let applied = results
                    .iter()
                    .filter(|(_, resolution)| matches!(Some(resolution).into(), Ending::Applied { .. }));
                let inherited = (journal.contents.attempts.iter()).filter(|attempt| {
                    attempt.earlier_chain_id.is_some() && has_instruction(&attempt.transaction.bytes)
                });
                if let Some(attempt) = applied.map(|(attempt, _)| *attempt).chain(inherited).next() {
                    bail!(
                        "{refusal}; a proof shows that transaction {} applied on chain {}",
                        attempt.transaction.id,
                        attempt.earlier_chain_id.unwrap_or(directory.chain_id)
                    );
                }
                if let ([(attempt, _)], None) = (&results[..], &journal.contents.payout_id) {
                    eprintln!(
                        "Transaction {} did not apply on chain {}, and never will",
                        attempt.transaction.id, directory.chain_id
                    );
                    journal.mark_reported(self);
                }
            }
        }
        Ok(())
    }
}
