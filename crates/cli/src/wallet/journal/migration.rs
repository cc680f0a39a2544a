//! Imports the two formats of version 1: a file per transaction, and a journal beside a payout's CSV file.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use mesa_api::encoding::Base64;
use mesa_client::SignedTransaction;
use mesa_types::{ChainId, WalletId};
use serde::Deserialize;

use super::directory::{allow_missing, lock_if_idle};
use super::{Entry, FinalOutcome, Journal, Record, RowKey, StateDirectory, iter_complete_lines};

#[derive(Deserialize)]
struct TransactionRecordV1 {
    version: u32,
    transaction: Base64,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum PayoutRecordV1 {
    Header { version: u32, chain_id: ChainId, payer: WalletId },
    Signed { row: RowKey, transaction: Base64 },
    Ended { row: RowKey, ending: FinalOutcome },
}

impl StateDirectory {
    /// This needs disk space, so it runs only before a search of the journals, which a cancellation skips.
    pub(super) fn migrate_transaction_records(&self) -> anyhow::Result<()> {
        for path in self.list_files("", "json")? {
            let _lock = self.lock_names()?;
            let Some(file) = lock_if_idle(&path)? else { continue };
            let migrate_record = || {
                let TransactionRecordV1 { version, transaction } = serde_json::from_reader(&file)?;
                ensure!(version == 1, "version is {version}, expected 1");
                self.record_transaction(
                    &SignedTransaction::decode(&self.chain_id, transaction.0)?,
                    Vec::new(),
                )?;
                Ok(mesa_files::remove_durably(&path)?)
            };
            migrate_record().with_context(|| format!("cannot migrate {}", path.display()))?;
        }
        Ok(())
    }
}

impl Journal {
    /// Copies the version 1 journal at `path`, if there is one, into this empty journal. The file stays as it is.
    pub fn import_payout_journal(&mut self, path: &Path, expected_payer: WalletId) -> anyhow::Result<()> {
        let mut import_journal = || {
            let lock = lock_if_idle(path)?;
            let Some(bytes) = allow_missing(std::fs::read(path))? else { return Ok(()) };
            ensure!(lock.is_some(), "another payout of this file is running");
            let (mut entries, mut entry_indexes) = (Vec::new(), HashMap::new());
            for (index, line) in iter_complete_lines(&bytes).enumerate() {
                let record =
                    serde_json::from_slice(line).with_context(|| format!("line {} is invalid", index + 1))?;
                match (index, record) {
                    (0, PayoutRecordV1::Header { version, chain_id, payer }) => {
                        ensure!(version == 1, "version is {version}, expected 1");
                        ensure!(
                            chain_id == self.chain_id,
                            "its chain is {chain_id}, expected {}",
                            self.chain_id
                        );
                        ensure!(
                            payer == expected_payer,
                            "its payer is wallet {payer}, expected wallet {expected_payer}"
                        );
                    }
                    (1.., PayoutRecordV1::Signed { row, transaction }) => {
                        entry_indexes.insert(row.clone(), entries.len());
                        entries.push(Entry {
                            transaction: Some(transaction),
                            payment_index: None,
                            row: Some(row),
                            ending: None,
                            earlier_chain_id: None,
                        });
                    }
                    (1.., PayoutRecordV1::Ended { row, ending }) => {
                        entries[*entry_indexes
                            .get(&row)
                            .with_context(|| format!("line {} ends a row that is not signed", index + 1))?]
                        .ending = Some(ending)
                    }
                    _ => bail!("line {} is out of order", index + 1),
                }
            }
            self.append_record(Record::Signed(entries))
        };
        import_journal().with_context(|| format!("cannot use journal {}", path.display()))
    }
}
