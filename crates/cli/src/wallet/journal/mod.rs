//! The write-ahead record of a command's transaction that has no payment id: one JSON object per line, in the state
//! directory.
//!
//! The transaction is durable here before any validator sees it, and counts as unapplied only by a proof. So no
//! interruption and no faulty validator can make it take effect twice.

mod directory;
mod earlier_chains;
mod earlier_releases;
mod resolution;
mod unproven;

use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
pub use directory::{StateDirectory, lock_if_idle};
pub use earlier_releases::PayoutFile;
use mesa_api::encoding::Base64;
use mesa_client::SignedTransaction;
use mesa_types::{ChainId, Slot, TransactionId};
pub use resolution::Action;
use serde::{Deserialize, Serialize};

const VERSION: u32 = 2;
/// The extension of a journal until its command has reported how the transaction ended.
const PENDING_EXTENSION: &str = "pending";
/// The extension of a journal after its command has reported an outcome that has no proof.
const UNPROVEN_EXTENSION: &str = "unproven";

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Record {
    Header {
        version: u32,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        repeated_ids: Vec<TransactionId>,
    },
    Signed([Entry; 1]),
    Ended([(TransactionId, FinalOutcome); 1]),
    /// After this command had ended with an unproven outcome, an equal one took the same nonce.
    Repeated,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    transaction: Base64,
}

/// How a transaction ended. `Unapplied` needs a proof, since it permits another payment. The aliases are version 1's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FinalOutcome {
    #[serde(alias = "paid")]
    Applied { slot: Slot },
    #[serde(alias = "unpaid")]
    Unapplied { cause: String },
}

/// The result of replaying a journal.
#[derive(Default)]
pub struct JournalState {
    /// `None` until its line is complete.
    transaction: Option<SignedTransaction>,
    /// `None` while the outcome is unknown.
    ending: Option<FinalOutcome>,
    /// The interrupted transactions whose instruction and nonce this transaction repeats.
    pub repeated_ids: Vec<TransactionId>,
    /// See [`Record::Repeated`].
    is_repeated: bool,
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
            Record::Header { version, repeated_ids } => {
                ensure!(version == VERSION, "version is {version}, expected {VERSION}");
                self.repeated_ids = repeated_ids;
            }
            Record::Signed([entry]) => {
                self.transaction = Some(SignedTransaction::decode(chain_id, entry.transaction.0)?)
            }
            Record::Ended([(id, ending)]) => {
                let is_signed = self.transaction.as_ref().is_some_and(|transaction| transaction.id == id);
                ensure!(is_signed, "transaction {id} has an ending but no signed record");
                self.ending = Some(ending);
            }
            Record::Repeated => self.is_repeated = true,
        }
        Ok(())
    }

    fn may_have_applied(&self) -> bool {
        !matches!(self.ending, Some(FinalOutcome::Unapplied { .. }))
    }
}

/// Omits a torn last line, which lacks its end or has a zeroed sector. It was never synced, so its transactions were
/// never sent.
pub fn iter_complete_lines(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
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

    pub fn get_chain_id(&self) -> ChainId {
        self.chain_id
    }

    pub fn get_transaction(&self) -> &SignedTransaction {
        self.journal_state.transaction.as_ref().expect("the state directory returns no empty journal")
    }

    /// Makes `record` durable, wholly or not at all. Its transaction may be sent once this returns.
    fn append_record(&mut self, record: Record) -> anyhow::Result<()> {
        let header = (self.journal_state.byte_count == 0).then(|| Record::Header {
            version: VERSION,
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

    /// Records that the user has been told the outcome. A failure costs only a `mesa resolve`.
    pub fn mark_reported(self) {
        mesa_files::remove_durably(&self.path).ok();
    }
}

#[cfg(test)]
mod tests;
