//! The write-ahead record of a payout, one JSON object per line.
//!
//! A transaction is durable here before any validator sees it, and a row is signed again only once a proof shows
//! that its previous transaction did not pay. So no interruption and no faulty validator can cause a second payment.

use std::collections::HashMap;
use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use mesa_api::encoding::Base64;
use mesa_client::SignedTransaction;
use mesa_types::{ChainId, Slot, WalletId};
use serde::{Deserialize, Serialize};

use super::sheet::Payment;

const JOURNAL_VERSION: u32 = 1;

/// Identifies a row across runs: its content, and how many equal rows precede it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowKey {
    pub payment: Payment,
    pub occurrence: u32,
}

/// How the chain ended a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    Paid { slot: Slot },
    Unpaid { cause: String },
}

/// A row's latest transaction.
#[derive(Debug, PartialEq, Eq)]
pub struct Attempt {
    pub transaction: SignedTransaction,
    /// `None` while the transaction may still apply.
    pub ending: Option<Ending>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Record {
    Header { version: u32, chain_id: ChainId, payer: WalletId },
    Signed { row: RowKey, transaction: Base64 },
    Ended { row: RowKey, ending: Ending },
}

/// An open journal. It is locked against other processes.
pub struct Journal {
    path: PathBuf,
    file: File,
    attempts: HashMap<RowKey, Attempt>,
}

impl Attempt {
    pub fn may_have_paid(&self) -> bool {
        !matches!(self.ending, Some(Ending::Unpaid { .. }))
    }
}

impl Journal {
    /// Opens or creates the journal of `payer` on the chain.
    pub fn open(path: &Path, chain_id: ChainId, payer: WalletId) -> anyhow::Result<Self> {
        let open = || {
            let file = File::options().read(true).append(true).create(true).open(path)?;
            match file.try_lock() {
                Err(std::fs::TryLockError::WouldBlock) => bail!("another payout of this file is running"),
                result => result?,
            }
            let mut journal = Self { path: path.to_owned(), file, attempts: HashMap::new() };
            let mut bytes = Vec::new();
            journal.file.read_to_end(&mut bytes)?;
            // A torn last line was never synced, so its transaction was never sent.
            let length = bytes.iter().rposition(|byte| *byte == b'\n').map_or(0, |index| index + 1);
            for (index, line) in bytes[..length].split_inclusive(|byte| *byte == b'\n').enumerate() {
                let record =
                    serde_json::from_slice(line).with_context(|| format!("line {} is corrupt", index + 1))?;
                ensure!(
                    (index == 0) == matches!(record, Record::Header { .. }),
                    "line {} is out of order",
                    index + 1
                );
                journal.replay_record(record, chain_id, payer)?;
            }
            journal.file.set_len(length as u64)?;
            if length == 0 {
                journal.append_records([Record::Header { version: JOURNAL_VERSION, chain_id, payer }])?;
                File::open(path.canonicalize()?.parent().context("it has no directory")?)?.sync_all()?;
            }
            Ok(journal)
        };
        open().with_context(|| format!("cannot use journal {}", path.display()))
    }

    fn replay_record(
        &mut self,
        record: Record,
        expected_chain: ChainId,
        expected_payer: WalletId,
    ) -> anyhow::Result<()> {
        match record {
            Record::Header { version, chain_id, payer } => {
                ensure!(version == JOURNAL_VERSION, "version is {version}, expected {JOURNAL_VERSION}");
                ensure!(chain_id == expected_chain, "its chain is {chain_id}, expected {expected_chain}");
                ensure!(
                    payer == expected_payer,
                    "its payer is wallet {payer}, expected wallet {expected_payer}"
                );
            }
            Record::Signed { row, transaction } => {
                let transaction = SignedTransaction::decode(&expected_chain, transaction.0)?;
                self.attempts.insert(row, Attempt { transaction, ending: None });
            }
            Record::Ended { row, ending } => {
                self.attempts.get_mut(&row).context("a row ends before it is signed")?.ending = Some(ending)
            }
        }
        Ok(())
    }

    fn append_records(&mut self, records: impl IntoIterator<Item = Record>) -> anyhow::Result<()> {
        let mut bytes = Vec::new();
        for record in records {
            serde_json::to_writer(&mut bytes, &record)?;
            bytes.push(b'\n');
        }
        let result = self.file.write_all(&bytes).and_then(|()| self.file.sync_data());
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub fn into_attempts(self) -> HashMap<RowKey, Attempt> {
        self.attempts
    }

    pub fn get_attempts(&self) -> &HashMap<RowKey, Attempt> {
        &self.attempts
    }

    /// Makes `transactions`, one per row, durable. They may be sent once this returns.
    pub fn record_transactions(
        &mut self,
        rows: &[&RowKey],
        transactions: &[SignedTransaction],
    ) -> anyhow::Result<()> {
        let mut records = Vec::new();
        for (&row, transaction) in rows.iter().zip(transactions) {
            let previous =
                self.attempts.insert(row.clone(), Attempt { transaction: transaction.clone(), ending: None });
            assert!(
                previous.is_none_or(|attempt| !attempt.may_have_paid()),
                "a row is signed again only if it is unpaid"
            );
            records.push(Record::Signed { row: row.clone(), transaction: Base64(transaction.bytes.clone()) });
        }
        self.append_records(records)
    }

    /// Records how the rows' latest transactions ended. `Unpaid` needs a proof, since it permits another payment.
    pub fn record_endings<'a>(
        &mut self,
        endings: impl IntoIterator<Item = (&'a RowKey, Ending)>,
    ) -> anyhow::Result<()> {
        let mut records = Vec::new();
        for (row, ending) in endings {
            self.attempts.get_mut(row).expect("the row's transaction is recorded").ending =
                Some(ending.clone());
            records.push(Record::Ended { row: row.clone(), ending });
        }
        self.append_records(records)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIXTURE: &str = include_str!("../../tests/fixtures/payout-v1.journal");

    fn open_text(text: &str, payer: u32) -> (tempfile::NamedTempFile, anyhow::Result<Journal>) {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        let header: serde_json::Value = serde_json::from_str(FIXTURE.lines().next().unwrap()).unwrap();
        let chain_id = serde_json::from_value(header["header"]["chain_id"].clone()).unwrap();
        let journal = Journal::open(file.path(), chain_id, WalletId(payer));
        (file, journal)
    }

    fn count_paid_rows(journal: &Journal) -> usize {
        journal
            .get_attempts()
            .values()
            .filter(|attempt| matches!(attempt.ending, Some(Ending::Paid { .. })))
            .count()
    }

    #[test]
    fn version_1_fixture_replays() {
        let journal = open_text(FIXTURE, 1).1.unwrap();
        assert_eq!((journal.get_attempts().len(), count_paid_rows(&journal)), (2, 2));
    }

    #[test]
    fn torn_last_line_is_dropped_and_its_row_stays_unresolved() {
        let (file, journal) = open_text(&FIXTURE[..FIXTURE.len() - 5], 1);
        let journal = journal.unwrap();
        assert_eq!(count_paid_rows(&journal), 1);
        assert!(journal.get_attempts().values().all(Attempt::may_have_paid));
        assert!(std::fs::read_to_string(file).unwrap().ends_with("}\n"));
    }

    #[test]
    fn corrupt_foreign_and_locked_journals_are_refused() {
        let describe_error = |result: anyhow::Result<Journal>| format!("{:#}", result.err().unwrap());
        assert!(
            describe_error(open_text(&FIXTURE.replacen("signed", "sighed", 1), 1).1)
                .contains("line 2 is corrupt")
        );
        assert!(describe_error(open_text(FIXTURE, 2).1).contains("its payer is wallet 1"));
        let (file, _journal) = open_text(FIXTURE, 1);
        assert!(
            describe_error(Journal::open(file.path(), ChainId::ZERO, WalletId(1))).contains("another payout")
        );
    }
}
