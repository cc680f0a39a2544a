//! The validator sets that the node has verified, and their file.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::ensure;
use futures_util::future::join_all;
use mesa_client::Connection;
use mesa_crypto::{Backend, Committee, SetHistory};
use mesa_node::trusted_set::{discard_unscheduled_sets, wait_for_trusted_set};
use mesa_storage::{ChainStore, read_set_proofs, write_set_proofs};
use mesa_sync::select_trusted_sets;
use mesa_types::{Genesis, Hash, SetProof, ValidatorId, ValidatorSet};
use parking_lot::Mutex;

use crate::endpoint::Endpoint;
use crate::{GatewayConfig, Role};

/// Limits one source's history, which retired keys can extend without end.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct StoredSets {
    pub history: SetHistory,
    /// Whether the node has once caught up, so that it may trust these sets as a validator trusts its own disk.
    pub has_been_current: AtomicBool,
    data_directory: PathBuf,
    /// The number of the last set in the file.
    stored_number: Mutex<u32>,
}

impl StoredSets {
    /// Verifies the proofs in `data_directory`. An archive uses a third-party library.
    pub fn open(genesis: &Genesis, data_directory: &Path, role: Role) -> anyhow::Result<Self> {
        let mut committee = Committee::new(genesis)?;
        if role == Role::Archive {
            committee.quorum_backend = Backend::LIBRARY;
        }
        let history = SetHistory::new(committee.into());
        for proof in read_set_proofs(data_directory)? {
            history.append_proof(proof)?;
        }
        let stored_number = history.get_latest().get_set().number.into();
        Ok(Self {
            history,
            has_been_current: false.into(),
            data_directory: data_directory.into(),
            stored_number,
        })
    }

    /// Returns once the sets include `config.trusted_set`, if there is one. See [`wait_for_trusted_set`].
    /// It fails if every validator answers without that set.
    pub fn wait_for_trusted_set(&self, config: &GatewayConfig) -> anyhow::Result<()> {
        let Some(hash) = config.trusted_set else { return Ok(()) };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let fetch_sets = || runtime.block_on(self.fetch_trusted_sets(config, hash));
        wait_for_trusted_set(&self.history, hash, &self.data_directory, fetch_sets)?;
        *self.stored_number.lock() = self.history.get_latest().get_set().number;
        Ok(())
    }

    /// Asks every node of `config` for the sets up to the one with `hash`.
    async fn fetch_trusted_sets(
        &self,
        config: &GatewayConfig,
        hash: Hash,
    ) -> anyhow::Result<Option<SetHistory>> {
        let fetch_history = async |(id, address): (Option<ValidatorId>, &String)| {
            let history = self.history.copy_prefix(0);
            let request = async { Connection::connect(address).await?.fetch_set_proofs(&history).await };
            tokio::time::timeout(HISTORY_TIMEOUT, request).await.ok()?.ok()?;
            Some((id, history))
        };
        let validators = (0..).map(|id| Some(ValidatorId(id))).zip(&config.validator_addresses);
        let validators = validators.filter(|(_, address)| !address.is_empty());
        let nodes = validators.clone().chain(config.source_addresses.iter().map(|address| (None, address)));
        let histories = Vec::from_iter(join_all(nodes.map(&fetch_history)).await.into_iter().flatten());
        let validator_count = validators.count();
        ensure!(
            histories.iter().filter(|(id, _)| id.is_some()).count() < validator_count.max(1)
                || histories.iter().any(|(_, history)| history.find_number(hash).is_some()),
            "all {validator_count} validators answer, and none proves trusted_set {hash}; remove trusted_set \
             if it is of an earlier chain, or set it to the hash that `mesa admin validators` prints"
        );
        Ok(select_trusted_sets(hash, &histories, |id, _| *id))
    }

    /// Adds the proof of `set`, which the executed blocks have scheduled, once that is finalized.
    pub async fn fetch_scheduled_set(
        &self,
        config: &GatewayConfig,
        source: &mut Endpoint,
        set: &ValidatorSet,
    ) -> anyhow::Result<()> {
        if set.number <= self.history.get_latest().get_set().number + 1 {
            return self.fetch_proofs(source, |proof| proof.set == *set).await;
        }
        // The file of the proofs was lost.
        let sets = self.fetch_trusted_sets(config, set.compute_hash()).await?;
        self.append_proofs(sets.iter().flat_map(|sets| sets.list_proofs(1)))
    }

    /// Adds the next proofs of `source`, as long as `is_linked` holds.
    pub async fn fetch_proofs(
        &self,
        source: &mut Endpoint,
        is_linked: impl Fn(&SetProof) -> bool,
    ) -> anyhow::Result<()> {
        let known_number = self.history.get_latest().get_set().number;
        let sets = self.history.copy_prefix(known_number);
        source.run_request(async |connection: Connection| connection.fetch_set_proofs(&sets).await).await?;
        self.append_proofs(
            sets.list_proofs(known_number + 1).into_iter().take_while(|proof| is_linked(proof)),
        )
    }

    fn append_proofs(&self, mut proofs: impl Iterator<Item = Arc<SetProof>>) -> anyhow::Result<()> {
        Ok(proofs.try_for_each(|proof| self.history.append_proof(proof).map(drop))?)
    }

    /// See [`discard_unscheduled_sets`].
    pub fn discard_unscheduled_proofs(&self, store: &ChainStore) -> anyhow::Result<()> {
        let _guard = self.stored_number.lock();
        discard_unscheduled_sets(&self.history, store, &self.data_directory)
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
