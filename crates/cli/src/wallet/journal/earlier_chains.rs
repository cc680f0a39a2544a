//! The journals of chains that a disaster recovery has ended. Their recorded endings do not count, because the recovery
//! may have lost those blocks. Each is proven again against the last block that the successor has inherited.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, bail};
use mesa_client::{Client, Resolution};
use mesa_types::{ChainId, Instruction, Transaction, TransactionId, WalletId};

use super::directory::lock_if_idle;
use super::resolution::clear_generated_fields;
use super::{
    Attempt, Cutoff, Decisions, Entry, FinalOutcome, Journal, JournalState, Record, StateDirectory,
    UNPROVEN_EXTENSION,
};
use crate::wallet::predecessors::find_generation;

/// How a transaction ended on an earlier chain.
pub struct ArchivedTransaction<'a> {
    pub id: TransactionId,
    pub resolution: Resolution,
    /// Its attempts, with their proven endings.
    pub endings: Vec<(&'a Attempt, FinalOutcome)>,
}

impl JournalState {
    /// Builds the [`Record::InheritedComparison`] of a later chain's `inherited` attempts. This journal's chain has
    /// `generation`.
    fn build_comparison(&self, inherited: &[Attempt], generation: usize) -> Record {
        let completed_attempts = self.attempts[..self.completed_attempt_count].iter();
        let completed_rows = HashSet::<_>::from_iter(completed_attempts.map(|attempt| &attempt.row));
        // The record has one cutoff, and a row of this chain may be confirmed against a payment after the pending one.
        let pending_cutoff = (self.pending_comparison.as_ref())
            .filter(|pending| pending.attempt_indexes == (self.completed_attempt_count..inherited.len()))
            .map(|pending| pending.cutoff);
        if let Some(pending) = self.pending_comparison.as_ref().filter(|_| pending_cutoff.is_none()) {
            eprintln!(
                "Warning: the {} rows that were paid before an earlier recovery were not compared with the payments \
                 before it, and no later run compares them",
                pending.attempt_indexes.len()
            );
        }
        let height = self.compared_height.or(self.decisions.end_height);
        Record::InheritedComparison {
            completed_count: inherited
                .iter()
                .take_while(|attempt| completed_rows.contains(&attempt.row))
                .count(),
            cutoff: pending_cutoff.or(height.map(|height| Cutoff::EarlierChain { generation, height })),
        }
    }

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

    /// Proves how each of `attempts` ended on this journal's chain, which precedes that of `client`. It omits the
    /// inherited ones.
    pub async fn resolve_on_archive<'a>(
        &self,
        client: &Client,
        attempts: impl IntoIterator<Item = &'a Attempt>,
    ) -> anyhow::Result<Vec<ArchivedTransaction<'a>>> {
        let attempts =
            Vec::from_iter(attempts.into_iter().filter(|attempt| attempt.earlier_chain_id.is_none()));
        if attempts.is_empty() {
            return Ok(Vec::new());
        }
        let groups =
            Vec::from_iter(attempts.chunk_by(|first, second| first.transaction.id == second.transaction.id));
        let transactions = Vec::from_iter(groups.iter().map(|group| group[0].transaction.clone()));
        let resolutions = client.connect_ancestor(self.chain_id).await?.resolve_at_tip(&transactions).await?;
        let build_result = |(group, resolution): (&[&'a Attempt], Resolution)| {
            let endings =
                group.iter().map(|attempt| Ok((*attempt, attempt.compute_ending(Some(&resolution))?)));
            let endings = endings.collect::<anyhow::Result<_>>()?;
            Ok(ArchivedTransaction { id: group[0].transaction.id, resolution, endings })
        };
        groups.into_iter().zip(resolutions).map(build_result).collect()
    }

    /// If this new journal's payout began on an earlier chain, copies its decisions and its proven payments.
    pub async fn inherit_payout(
        &mut self,
        client: &Client,
        state: &StateDirectory,
        payer: WalletId,
    ) -> anyhow::Result<()> {
        let Some(id) = self.journal_state.payout_id.clone().filter(|_| !self.journal_state.has_begun())
        else {
            return Ok(());
        };
        for directory in &state.predecessors {
            let Some(earlier) = directory.open_begun_payout(payer, &id)? else { continue };
            let results =
                earlier.resolve_on_archive(client, &earlier.journal_state.attempts).await.with_context(
                    || format!("nothing was paid, because payout {id} began on chain {}", directory.chain_id),
                )?;
            let inherited =
                earlier.journal_state.attempts.iter().filter(|attempt| attempt.earlier_chain_id.is_some());
            let endings = (inherited.map(|attempt| (attempt, attempt.ending.clone()))).chain(
                results
                    .into_iter()
                    .flat_map(|result| result.endings)
                    .map(|(attempt, ending)| (attempt, Some(ending))),
            );
            let paid = endings.filter(|(_, ending)| matches!(ending, Some(FinalOutcome::Applied { .. })));
            let entries = Entry::from_attempts(paid.map(|(attempt, ending)| Attempt {
                ending,
                earlier_chain_id: attempt.earlier_chain_id.or(Some(directory.chain_id)),
                ..attempt.clone()
            }));
            let mut decisions = earlier.journal_state.restore_decisions(&entries);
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

    /// If this journal has inherited rows, copies the position at which their comparison has stopped, unless it has that.
    pub fn inherit_comparison(
        &mut self,
        client: &Client,
        state: &StateDirectory,
        payer: WalletId,
    ) -> anyhow::Result<()> {
        let JournalState { payout_id: Some(id), inherited_count: Some(count @ 1..), attempts, .. } =
            &self.journal_state
        else {
            return Ok(());
        };
        let find_record = || {
            for directory in &state.predecessors {
                let Some(earlier) = directory.open_begun_payout(payer, id)? else { continue };
                // A journal that has only inherited its rows lacks that position too.
                if earlier.journal_state.inherited_count != Some(earlier.journal_state.attempts.len()) {
                    let generation = find_generation(&client.get_genesis().genesis, directory.chain_id)
                        .unwrap_or_default();
                    return Ok(earlier.journal_state.build_comparison(&attempts[..*count], generation));
                }
            }
            bail!("the state directory has no journal of payout {id} on an earlier chain")
        };
        match find_record() {
            Ok(record) => self.append_record(record)?,
            Err(error) => eprintln!(
                "Warning: the {count} rows that were paid before the recovery were not compared with later payments: \
                 {error:#}"
            ),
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
                    .filter(|journal| journal.journal_state.has_begun()));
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
                let attempts = journal.journal_state.list_equal_attempts(instruction)?;
                let results = journal.resolve_on_archive(client, attempts.iter().copied());
                let results = results.await.with_context(|| refusal.clone())?;
                let applied = results
                    .iter()
                    .flat_map(|result| &result.endings)
                    .filter(|(_, ending)| matches!(ending, FinalOutcome::Applied { .. }));
                let inherited = attempts.into_iter().filter(|attempt| attempt.earlier_chain_id.is_some());
                if let Some(attempt) = applied.map(|(attempt, _)| *attempt).chain(inherited).next() {
                    bail!(
                        "{refusal}; a proof shows that transaction {} applied on chain {}",
                        attempt.transaction.id,
                        attempt.earlier_chain_id.unwrap_or(directory.chain_id)
                    );
                }
                if let ([result], None) = (&results[..], &journal.journal_state.payout_id) {
                    eprintln!(
                        "Transaction {} did not apply on chain {}, and never will",
                        result.id, directory.chain_id
                    );
                    journal.mark_reported(self);
                }
            }
        }
        Ok(())
    }
}
