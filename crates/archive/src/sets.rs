//! The validator sets that the archive has verified, and their file.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::ensure;
use futures_util::future::join_all;
use mesa_client::Connection;
use mesa_crypto::{Backend, Committee, SetHistory};
use mesa_storage::{ChainStore, read_set_proofs, write_set_proofs};
use mesa_types::Genesis;
use mesa_validator::node_parts::{discard_abandoned_sets, wait_for_trusted_set};
use parking_lot::Mutex;

use crate::ArchiveConfig;

/// Limits one source's history, which retired keys can extend without end.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct StoredSets {
    pub history: SetHistory,
    data_directory: PathBuf,
    /// The number of the last set in the file.
    stored_number: Mutex<u32>,
}

impl StoredSets {
    /// Verifies the proofs in `data_directory`, with a third-party library.
    pub fn open(genesis: &Genesis, data_directory: &Path) -> anyhow::Result<Self> {
        let mut committee = Committee::new(genesis)?;
        committee.quorum_backend = Backend::LIBRARY;
        let history = SetHistory::new(committee.into());
        for proof in read_set_proofs(data_directory)? {
            history.append_proof(proof)?;
        }
        let stored_number = history.get_latest().get_set().number.into();
        Ok(Self { history, data_directory: data_directory.into(), stored_number })
    }

    /// Returns once the sets include `config.trusted_set`, if there is one. See [`wait_for_trusted_set`].
    /// It fails if every validator answers without that set.
    pub fn wait_for_trusted_set(&self, config: &ArchiveConfig) -> anyhow::Result<()> {
        let Some(hash) = config.trusted_set else { return Ok(()) };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let fetch_history = async |address: &String| {
            let history = self.history.copy_prefix(0);
            let request = async { Connection::connect(address).await?.fetch_set_proofs(&history).await };
            tokio::time::timeout(HISTORY_TIMEOUT, request).await.ok()?.ok()?;
            Some(history)
        };
        let validator_count = config.validator_addresses.iter().filter(|address| !address.is_empty()).count();
        wait_for_trusted_set(&self.history, hash, &self.data_directory, || {
            let addresses = config.validator_addresses.iter().chain(&config.source_addresses);
            let requests = addresses.filter(|address| !address.is_empty()).map(&fetch_history);
            let histories = runtime.block_on(join_all(requests));
            ensure!(
                validator_count == 0
                    || histories[..validator_count].iter().any(Option::is_none)
                    || histories.iter().flatten().any(|history| history.find_number(hash).is_some()),
                "all {validator_count} validators answer, and none proves trusted_set {hash}; remove trusted_set \
                 if it predates a restore, or set it to the hash that `mesa admin validators` prints"
            );
            Ok(histories.into_iter().flatten().collect())
        })?;
        *self.stored_number.lock() = self.history.get_latest().get_set().number;
        Ok(())
    }

    /// See [`discard_abandoned_sets`].
    pub fn discard_abandoned_proofs(&self, store: &ChainStore) -> anyhow::Result<()> {
        let _guard = self.stored_number.lock();
        discard_abandoned_sets(&self.history, store, &self.data_directory)
    }

    pub fn store_new_proofs(&self) -> anyhow::Result<()> {
        let (mut stored_number, number) =
            (self.stored_number.lock(), self.history.get_latest().get_set().number);
        if number > *stored_number {
            write_set_proofs(&self.data_directory, &self.history.list_proofs(1))?;
            tracing::info!(number, "stored a new validator set; check validator_addresses against it");
            *stored_number = number;
        }
        Ok(())
    }
}
