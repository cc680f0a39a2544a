//! The transactions that commands have signed and whose end they have not reported, one file each.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use mesa_api::encoding::Base64;
use mesa_client::SignedTransaction;
use mesa_types::{ChainId, TransactionId, WalletId};
use serde::{Deserialize, Serialize};

const FILE_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct RecordFile {
    version: u32,
    transaction: Base64,
}

/// The records of one chain.
pub struct SentTransactions {
    directory: PathBuf,
    chain_id: ChainId,
}

/// The lock that marks a record as belonging to a running command.
pub struct RecordLock {
    _file: File,
}

impl SentTransactions {
    pub fn new(state_directory: &Path, chain_id: ChainId) -> Self {
        Self { directory: state_directory.join(chain_id.to_string()), chain_id }
    }

    fn get_path(&self, id: TransactionId) -> PathBuf {
        self.directory.join(format!("{id}.json"))
    }

    /// Makes `transaction` durable. It may be sent once this returns.
    pub fn write_record(&self, transaction: &SignedTransaction) -> anyhow::Result<RecordLock> {
        let write = || {
            let existing_count = self.directory.ancestors().position(Path::exists).unwrap_or(0);
            std::fs::create_dir_all(&self.directory)?;
            let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
            let record = RecordFile { version: FILE_VERSION, transaction: Base64(transaction.bytes.clone()) };
            file.write_all(&serde_json::to_vec(&record)?)?;
            file.as_file().sync_all()?;
            file.as_file().lock()?;
            let file = file.persist(self.get_path(transaction.id))?;
            for directory in self.directory.ancestors().take(existing_count + 1) {
                File::open(directory)?.sync_all()?;
            }
            anyhow::Ok(RecordLock { _file: file })
        };
        write().with_context(|| {
            format!(
                "nothing was sent: cannot record the transaction in {}; set --state-dir",
                self.directory.display()
            )
        })
    }

    /// Removes the record of a transaction whose end has been reported. A leftover record costs only a `mesa resolve`.
    pub fn remove_record(&self, id: TransactionId) {
        std::fs::remove_file(self.get_path(id)).ok();
    }

    pub fn find_transaction(&self, id: TransactionId) -> anyhow::Result<Option<SignedTransaction>> {
        let path = self.get_path(id);
        let read = || {
            let record: RecordFile = match std::fs::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                bytes => serde_json::from_slice(&bytes?)?,
            };
            ensure!(record.version == FILE_VERSION, "version is {}, expected {FILE_VERSION}", record.version);
            let transaction = SignedTransaction::decode(&self.chain_id, record.transaction.0)?;
            ensure!(transaction.id == id, "it holds transaction {}, expected {id}", transaction.id);
            Ok(Some(transaction))
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Lists the transactions of `wallet` whose commands are no longer running, by nonce.
    pub fn list_interrupted(&self, wallet: WalletId) -> anyhow::Result<Vec<SignedTransaction>> {
        let entries = match std::fs::read_dir(&self.directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries
                .with_context(|| format!("cannot read {}; set --state-dir", self.directory.display()))?,
        };
        let mut transactions = Vec::new();
        for entry in entries {
            let path = entry?.path();
            let Some(id) = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok()) else { continue };
            // A command removes its record before it releases the lock, so the read must follow this test.
            if File::open(&path).is_ok_and(|file| file.try_lock_shared().is_ok()) {
                transactions
                    .extend(self.find_transaction(id)?.filter(|found| found.envelope.wallet == wallet));
            }
        }
        transactions.sort_by_key(|transaction| transaction.envelope.nonce);
        Ok(transactions)
    }
}
