//! The write-ahead record of a command: one JSON object per line, in the state directory.
//!
//! A transaction is durable here before any validator sees it, and counts as unapplied only by a proof. So no
//! interruption and no faulty validator can cause a second payment.

mod directory;
mod earlier_chains;
mod migration;
mod nonce_log;
mod payout_rows;
mod records;
mod resolution;
mod unproven;

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{Read, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
pub use directory::StateDirectory;
use mesa_client::SignedTransaction;
use mesa_types::{ChainId, Instruction, Transaction, TransactionId};
pub use records::{Cutoff, Decisions, Entry, FinalOutcome, Record, RowKey};
pub use resolution::Action;

use super::terms::extract_transfer;

/// Version 3 adds only a payout's [`Decisions`].
const COMMAND_VERSION: u32 = 2;
const PAYOUT_VERSION: u32 = 3;
/// The extension of a journal until its command has reported how each transaction ended.
const PENDING_EXTENSION: &str = "pending";
/// The extension of a payout's journal at other times.
const ENDED_EXTENSION: &str = "ended";
/// The extension of a command's journal after it has reported an outcome that has no proof.
const UNPROVEN_EXTENSION: &str = "unproven";

/// A journaled transaction, or one row's payment in a batch.
#[derive(Clone)]
pub struct Attempt {
    pub transaction: SignedTransaction,
    /// The row's index in a `transfer_batch`.
    pub payment_index: Option<u8>,
    pub row: Option<RowKey>,
    /// `None` while the outcome is unknown.
    pub ending: Option<FinalOutcome>,
    /// The ended chain on which it is proven to have applied.
    pub earlier_chain_id: Option<ChainId>,
}

impl Attempt {
    pub fn may_have_applied(&self) -> bool {
        !matches!(self.ending, Some(FinalOutcome::Unapplied { .. }))
    }
}

/// The inherited rows that are not yet compared with the payments of the earlier chains.
pub struct PendingComparison {
    /// Indexes of [`JournalState::attempts`].
    pub attempt_indexes: Range<usize>,
    /// The payments before it need no comparison.
    pub cutoff: Cutoff,
}

/// The result of replaying a journal.
#[derive(Default)]
pub struct JournalState {
    pub payout_id: Option<String>,
    /// The interrupted transactions whose instruction and nonce the command's transaction repeats.
    pub repeated_ids: Vec<TransactionId>,
    /// See [`Record::Repeated`].
    is_repeated: bool,
    pub decisions: Decisions,
    /// Those that a later run or a completion has replaced, oldest first. A recovery can lose the rows that they confirm.
    replaced_decisions: Vec<Decisions>,
    /// Whether a run has passed its checks. Version 1 did not record that.
    has_passed_checks: bool,
    /// The rows of the last [`Record::Options`], until the next signed transaction gives their cutoff.
    version_2_rows: Vec<RowKey>,
    /// In the order of signing.
    pub attempts: Vec<Attempt>,
    /// The length of `attempts` at the last [`Record::Completed`].
    pub completed_attempt_count: usize,
    /// That of the last [`Record::Compared`] since then.
    pub compared_height: Option<u64>,
    /// Those of the [`Record::ComparedRange`]s since the last [`Record::Compared`].
    pub compared_ranges: Vec<Range<u64>>,
    /// The number of inherited attempts, until [`Record::InheritedComparison`] or [`Record::Completed`].
    inherited_count: Option<usize>,
    /// A completion keeps it, because a run continues without the old archive.
    pub pending_comparison: Option<PendingComparison>,
    /// The latest attempts of each transaction.
    attempt_indexes: HashMap<TransactionId, Range<usize>>,
    /// The length of the complete lines.
    byte_count: usize,
}

impl JournalState {
    fn parse(bytes: &[u8], chain_id: &ChainId) -> anyhow::Result<Self> {
        let mut journal_state = Self::default();
        for (index, line) in iter_complete_lines(bytes).enumerate() {
            let mut replay_line = || {
                let record = serde_json::from_slice(line)?;
                ensure!(
                    (index == 0) == matches!(record, Record::Header { .. }),
                    "expected a header record in line 1 and in no other line"
                );
                journal_state.byte_count += line.len();
                journal_state.apply_record(record, chain_id)
            };
            replay_line().with_context(|| format!("line {} is invalid", index + 1))?;
        }
        Ok(journal_state)
    }

    fn apply_record(&mut self, record: Record, chain_id: &ChainId) -> anyhow::Result<()> {
        match record {
            Record::Header { version: COMMAND_VERSION | PAYOUT_VERSION, payout_id, repeated_ids } => {
                (self.payout_id, self.repeated_ids) = (payout_id, repeated_ids)
            }
            Record::Header { version, .. } => {
                bail!("version is {version}, expected {COMMAND_VERSION} or {PAYOUT_VERSION}")
            }
            Record::Options { confirmed_rows } => {
                (self.version_2_rows, self.has_passed_checks) = (confirmed_rows, true)
            }
            Record::Decisions(decisions) => {
                self.replaced_decisions.push(std::mem::replace(&mut self.decisions, decisions));
                (self.version_2_rows, self.has_passed_checks) = (Vec::new(), true)
            }
            Record::Skipped { entries, decisions } => {
                self.apply_record(Record::Decisions(decisions), chain_id)?;
                self.apply_record(Record::Signed(entries), chain_id)?;
            }
            Record::Inherited { entries, decisions } => {
                self.apply_record(Record::Skipped { entries, decisions }, chain_id)?;
                self.inherited_count = Some(self.attempts.len());
            }
            Record::InheritedComparison { completed_count, cutoff } => {
                let inherited_count =
                    self.inherited_count.take().context("no inherited record precedes it")?;
                ensure!(
                    completed_count <= inherited_count,
                    "completed_count is {completed_count}, expected at most {inherited_count}"
                );
                self.completed_attempt_count = completed_count;
                if let Some(cutoff) = cutoff.filter(|_| completed_count < inherited_count) {
                    let attempt_indexes = completed_count..inherited_count;
                    self.pending_comparison = Some(PendingComparison { attempt_indexes, cutoff });
                    // The rows that release 0.4.0 has paid since may be confirmed against this chain's payments.
                    if inherited_count == self.attempts.len() {
                        self.compared_height.get_or_insert(1);
                    }
                }
            }
            Record::Signed(entries) => {
                let mut first_index = self.attempts.len();
                for Entry { transaction, payment_index, row, ending, earlier_chain_id } in entries {
                    let transaction = match transaction {
                        Some(encoding) => {
                            first_index = self.attempts.len();
                            SignedTransaction::decode(&earlier_chain_id.unwrap_or(*chain_id), encoding.0)?
                        }
                        None => self
                            .attempts
                            .get(first_index)
                            .context("the first entry has no transaction")?
                            .transaction
                            .clone(),
                    };
                    if ending.is_none() && !self.version_2_rows.is_empty() {
                        self.convert_version_2_rows(transaction.envelope.nonce);
                    }
                    self.attempt_indexes.insert(transaction.id, first_index..self.attempts.len() + 1);
                    self.attempts.push(Attempt { transaction, payment_index, row, ending, earlier_chain_id });
                }
            }
            Record::PaymentsFailed(failures) => {
                for (id, index, ending) in failures {
                    let attempt = self
                        .get_attempts_mut(id)?
                        .iter_mut()
                        .find(|attempt| attempt.payment_index == Some(index));
                    attempt.with_context(|| format!("transaction {id} has no payment {index}"))?.ending =
                        Some(ending);
                }
            }
            Record::Ended(endings) => {
                for (id, ending) in endings {
                    for attempt in self.get_attempts_mut(id)? {
                        if attempt.payment_index.is_none() || attempt.ending.is_none() {
                            attempt.ending = Some(ending.clone());
                        }
                    }
                }
            }
            Record::Repeated => self.is_repeated = true,
            Record::Searched(height) => self.decisions.end_height = Some(height),
            Record::Compared(height) => {
                (self.compared_height, self.compared_ranges) = (Some(height), Vec::new())
            }
            Record::ComparedRange(heights) => self.compared_ranges.push(heights),
            Record::ComparedEarlierChains => self.pending_comparison = None,
            Record::Completed => {
                (self.completed_attempt_count, self.inherited_count) = (self.attempts.len(), None);
                (self.compared_height, self.compared_ranges) = (None, Vec::new());
                self.replaced_decisions.push(std::mem::take(&mut self.decisions));
            }
        }
        Ok(())
    }

    fn get_attempts_mut(&mut self, id: TransactionId) -> anyhow::Result<&mut [Attempt]> {
        let indexes = self
            .attempt_indexes
            .get(&id)
            .with_context(|| format!("transaction {id} has an ending but no signed record"))?;
        Ok(&mut self.attempts[indexes.clone()])
    }

    /// Lists each attempt that `is_selected` with its instruction. That of a row in a batch is the equal single transfer.
    pub fn list_instructions(
        &self,
        is_selected: impl Fn(&Attempt, &Instruction) -> bool,
    ) -> anyhow::Result<Vec<(&Attempt, Instruction)>> {
        let mut selected = Vec::new();
        for attempts in self.attempts.chunk_by(|first, second| first.transaction.id == second.transaction.id)
        {
            let signed = Transaction::decode(&attempts[0].transaction.bytes)?.body.instruction;
            for attempt in attempts {
                let instruction = match attempt.payment_index {
                    Some(index) => extract_transfer(&signed, index.into()).with_context(|| {
                        format!("transaction {} has no payment {index}", attempt.transaction.id)
                    })?,
                    None => signed.clone(),
                };
                selected.extend(is_selected(attempt, &instruction).then_some((attempt, instruction)));
            }
        }
        Ok(selected)
    }

    /// Limits the confirmations of version 2 to the payments before `nonce`, which followed their search. Each of its
    /// records repeats the rows of the preceding one.
    fn convert_version_2_rows(&mut self, nonce: u64) {
        let rows = std::mem::take(&mut self.version_2_rows);
        let sent_rows: HashSet<_> = self
            .attempts
            .iter()
            .filter(|attempt| attempt.may_have_applied())
            .flat_map(|attempt| &attempt.row)
            .collect();
        for row in rows.into_iter().filter(|row| !sent_rows.contains(row)) {
            if self.decisions.repeated_rows.insert(row.clone()) {
                self.decisions.confirmations.push((row, Cutoff::Nonce(nonce)));
                self.decisions.has_confirmed_all = true;
            }
        }
    }

    /// Returns the one transaction of a command that is no payout.
    pub fn get_command_attempt(&self) -> Option<&Attempt> {
        self.attempts.first().filter(|_| self.payout_id.is_none())
    }

    /// Whether version 1 began the payout, and no later run has passed its checks.
    pub fn is_import(&self) -> bool {
        !self.has_passed_checks && !self.attempts.is_empty()
    }

    /// Whether a run has passed its checks, so that it may have written a result file.
    pub fn has_begun(&self) -> bool {
        self.has_passed_checks || !self.attempts.is_empty()
    }

    /// Returns the latest attempt of each payout row.
    pub fn index_rows(&self) -> HashMap<&RowKey, &Attempt> {
        self.attempts.iter().filter_map(|attempt| Some((attempt.row.as_ref()?, attempt))).collect()
    }

    /// Lists what remains to be resolved: a command's one transaction, or a payout's transactions without an ending.
    pub fn list_unresolved(&self) -> Vec<SignedTransaction> {
        let attempts =
            self.attempts.iter().filter(|attempt| attempt.ending.is_none() || attempt.row.is_none());
        let mut transactions = Vec::from_iter(attempts.map(|attempt| attempt.transaction.clone()));
        transactions.dedup_by_key(|transaction| transaction.id);
        transactions
    }
}

/// Omits a torn last line, which lacks its end or has a zeroed sector. It was never synced, so its transactions were
/// never sent.
fn iter_complete_lines(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut lines = bytes.split_inclusive(|byte| *byte == b'\n');
    let last_line = lines.next_back().filter(|line| line.ends_with(b"\n") && !line.contains(&0));
    lines.chain(last_line)
}

/// An open journal. Its lock tells other processes that its command is running.
pub struct Journal {
    path: PathBuf,
    file: File,
    chain_id: ChainId,
    journal_state: JournalState,
}

impl Journal {
    /// Replays the locked `file`.
    fn load(path: PathBuf, mut file: File, chain_id: ChainId) -> anyhow::Result<Self> {
        let mut read_journal_state = || {
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            let journal_state = JournalState::parse(&bytes, &chain_id)?;
            file.set_len(journal_state.byte_count as u64)?;
            // The writer may have died between its write and its sync.
            file.sync_all()?;
            mesa_files::sync_parent(&path)?;
            anyhow::Ok(journal_state)
        };
        let journal_state =
            read_journal_state().with_context(|| format!("cannot use journal {}", path.display()))?;
        Ok(Self { path, file, chain_id, journal_state })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn get_state(&self) -> &JournalState {
        &self.journal_state
    }

    /// Makes `record` durable, wholly or not at all. Its transactions may be sent once this returns.
    pub fn append_record(&mut self, record: Record) -> anyhow::Result<()> {
        let version = if self.journal_state.payout_id.is_some() { PAYOUT_VERSION } else { COMMAND_VERSION };
        let header = (self.journal_state.byte_count == 0).then(|| Record::Header {
            version,
            payout_id: self.journal_state.payout_id.clone(),
            repeated_ids: self.journal_state.repeated_ids.clone(),
        });
        let mut bytes = Vec::new();
        for record in header.iter().chain([&record]) {
            serde_json::to_writer(&mut bytes, record)?;
            bytes.push(b'\n');
        }
        let result = self.file.write_all(&bytes).and_then(|()| self.file.sync_data());
        result.with_context(|| format!("cannot write {}", self.path.display()))?;
        self.journal_state.byte_count += bytes.len();
        self.journal_state.apply_record(record, &self.chain_id)
    }

    fn set_extension(&mut self, extension: &str, state: &StateDirectory) -> anyhow::Result<()> {
        let (_lock, path) = (state.lock_names()?, self.path.with_extension(extension));
        mesa_files::rename_durably(&self.path, &path)?;
        self.path = path;
        Ok(())
    }

    /// Makes a payout count as interrupted if its process ends before [`Self::mark_reported`].
    pub fn mark_pending(&mut self, state: &StateDirectory) -> anyhow::Result<()> {
        self.set_extension(PENDING_EXTENSION, state)
    }

    /// Records that the user has been told the outcomes. A failure costs only a `mesa resolve`.
    pub fn mark_reported(mut self, state: &StateDirectory) {
        if self.journal_state.payout_id.is_none() || !self.journal_state.has_begun() {
            mesa_files::remove_durably(&self.path).ok();
        } else if self.journal_state.list_unresolved().is_empty() || self.chain_id != state.chain_id {
            self.set_extension(ENDED_EXTENSION, state).ok();
        }
    }
}

#[cfg(test)]
mod tests;
