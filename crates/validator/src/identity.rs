//! Loads the files that say which network this is and which of its validators we are.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use mesa_consensus::Protocol;
use mesa_crypto::{Committee, KeyFile, SetHistory, ValidatorKeys};
use mesa_network::TransportError;
use mesa_node::{NodeSettings, read_genesis, read_json};
use mesa_storage::{BlockLog, DataDirectory, DirectoryOwner};
use mesa_types::{ChainId, Genesis, SignatureScheme, Slot, ValidatorId};

use crate::membership::{Discovery, Retired, require_trusted_set, update_trusted_set};
use crate::retirement::RetirementRecord;
use crate::{Config, RestartRequired};

/// The network and our place in its stake table.
pub(crate) struct Identity {
    pub genesis: Genesis,
    pub chain_id: ChainId,
    pub sets: SetHistory,
    pub validator: ValidatorId,
    pub keys: ValidatorKeys,
    pub peer_addresses: Vec<String>,
    /// Keeps `mesa recover retire` from signing that a running validator has stopped.
    _locked_key_file: Option<std::fs::File>,
}

/// Verifies the BLS proofs of possession only once per data directory, because thousands of them take seconds.
fn build_genesis_committee(genesis: &Genesis, data_directory: &Path) -> anyhow::Result<Committee> {
    let marker_path = data_directory.join(format!("verified-{}", genesis.compute_chain_id()));
    if genesis.scheme != SignatureScheme::Bls || marker_path.exists() {
        return Ok(Committee::from_verified_genesis(genesis)?);
    }
    let committee = Committee::new(genesis)?;
    // Without the marker, as in a directory that does not exist yet, the next start verifies again.
    let _ = std::fs::write(marker_path, []);
    Ok(committee)
}

impl Identity {
    /// Reads the files. It fails unless the latest stored set has the key.
    pub fn load(config: &Config) -> anyhow::Result<Self> {
        let identity = Self::read_files(config)?;
        let (key, latest) = (identity.keys.get_public_key(), identity.sets.get_latest());
        let validator = latest.find_validator(&key).with_context(|| {
            let expected = match latest.get_set().number {
                0 => "a genesis validator".to_owned(),
                number => format!("in validator set {number}"),
            };
            format!("key {key} of {} is not {expected}", config.key_file.display())
        })?;
        Ok(Self { validator, ..identity })
    }

    /// Reads the files, locks the data directory, and asks peers for set proofs until one has the key.
    pub fn wait_for_membership(config: &Config) -> anyhow::Result<(Self, DataDirectory, Discovery)> {
        let identity = Self::read_files(config)?;
        let (key, sets) = (identity.keys.get_public_key(), &identity.sets);
        let directory = DataDirectory::open_with_blocks(
            &config.data_directory,
            config.block_directory.as_deref(),
            identity.chain_id,
        )?;
        let key_file = RetirementRecord::permit_signing(&config.key_file, &key, &identity.genesis)?;
        let discovery = Discovery::new(config.bootstrap_peers.clone(), identity.peer_addresses.clone())?;
        if let Some(hash) = require_trusted_set(config, sets, &directory)? {
            discovery.wait_for_trusted_set(sets, hash, &directory)?;
            // Once the log exists, a start no longer requires the hash.
            if !directory.has_chain()? {
                update_trusted_set(config, sets)?;
            }
        }
        let goal = format!("a validator set with key {key} of {}", config.key_file.display());
        let has_stake = |committee: &Committee| {
            committee.find_validator(&key).is_some_and(|id| committee.get_stake(id) > 0)
        };
        let is_member = || has_stake(&sets.get_latest());
        let list_ids = || {
            let proofs = sets.list_proofs(1);
            let ids = proofs.iter().filter_map(|proof| proof.set.find_validator(&key));
            BTreeSet::from_iter(ids.chain(sets.get_committee(Slot(0)).find_validator(&key)))
        };
        if !directory.has_owner()? {
            // An empty directory has no history to hand over, so a former key waits for its readmission.
            let may_vote = || is_member() || has_stake(&identity.get_previous_committee());
            let round = discovery.wait_for_sets(sets, &directory, &goal, may_vote)?;
            if !is_member()
                && round
                    .confirmations
                    .iter()
                    .any(|(_, proof)| sets.get_latest().verify_confirmation(proof).is_ok())
            {
                discovery.wait_for_sets(sets, &directory, &goal, is_member)?;
            }
        } else if !is_member() {
            discovery.wait_for_sets(sets, &directory, &goal, || !list_ids().is_empty())?;
        }
        let former_ids = list_ids();
        let validator = sets.get_latest().find_validator(&key).unwrap_or_default();
        let identity = Self { validator, _locked_key_file: Some(key_file), ..identity };
        identity.check_key()?;
        // The signer state belongs to the key, so it stays valid under a new id.
        for id in former_ids.into_iter().filter(|id| *id != validator) {
            directory.rename_owner(DirectoryOwner::Validator(id), DirectoryOwner::Validator(validator))?;
        }
        Ok((identity, directory, discovery))
    }

    /// Fails if the latest set has given our id to another key: with [`RestartRequired`] if our key has a new id, and
    /// otherwise with [`Retired`].
    pub fn check_key(&self) -> anyhow::Result<()> {
        let latest = self.sets.get_latest();
        match latest.find_validator(&self.keys.get_public_key()) {
            Some(validator) if validator == self.validator => Ok(()),
            Some(validator) => Err(RestartRequired::NewId { validator }.into()),
            None => Err(Retired { set_number: latest.get_set().number, pending_count: 0 }.into()),
        }
    }

    /// The caller sets `validator`.
    pub fn read_files(config: &Config) -> anyhow::Result<Self> {
        let genesis = read_genesis(&config.genesis_file)?;
        let sets = SetHistory::new(Arc::new(build_genesis_committee(&genesis, &config.data_directory)?));
        for proof in mesa_storage::read_set_proofs(&config.data_directory)? {
            sets.append_proof(proof).with_context(|| {
                format!(
                    "{} does not belong to {}",
                    config.data_directory.display(),
                    config.genesis_file.display()
                )
            })?;
        }
        let keys = ValidatorKeys::new(KeyFile::read(&config.key_file)?.key);
        let peer_addresses: Vec<String> = read_json(&config.peers_file)?;
        let (actual, expected) = (peer_addresses.len(), genesis.validators.len());
        ensure!(actual == expected, TransportError::AddressCount { expected, actual });
        Ok(Self {
            chain_id: genesis.compute_chain_id(),
            genesis,
            sets,
            validator: ValidatorId(0),
            keys,
            peer_addresses,
            _locked_key_file: None,
        })
    }

    /// Builds the consensus parameters with every known set.
    pub fn build_protocol(&self) -> Protocol {
        Protocol::new(&self.genesis).with_proofs(self.sets.list_proofs(1))
    }

    /// Returns our stake in `committee`, which may give our id to another key.
    pub fn get_stake(&self, committee: &Committee) -> u64 {
        let has_key = committee.get_key(self.validator) == Some(self.keys.get_public_key());
        if has_key { committee.get_stake(self.validator) } else { 0 }
    }

    /// Returns the set before the latest, or the genesis set if it is the only one.
    pub fn get_previous_committee(&self) -> Arc<Committee> {
        self.sets.get_committee(Slot(self.sets.get_latest().get_set().start_slot.0.saturating_sub(1)))
    }

    pub fn get_settings<'a>(&'a self, config: &'a Config) -> NodeSettings<'a> {
        NodeSettings {
            genesis: &self.genesis,
            genesis_file: &config.genesis_file,
            genesis_snapshot_file: &config.genesis_snapshot_file,
            data_directory: &config.data_directory,
            tuning: &config.tuning,
            stagger_index: self.validator.0,
        }
    }
}

/// Marks the data directory as that of a validator that has never signed (rule R2).
///
/// Run it once, before the network's first start. A validator that lost its disk must start without it, so
/// that it recovers under rule R3 instead of signing twice.
pub fn initialize_data_directory(config: &Config) -> anyhow::Result<()> {
    let identity = Identity::load(config)?;
    let set_number = identity.sets.get_latest().get_set().number;
    ensure!(
        set_number == 0,
        "the network has reached validator set {set_number}; start without --initialize"
    );
    if let Some(hash) = config.trusted_set {
        ensure!(
            identity.sets.find_number(hash).is_some(),
            "trusted_set {hash} is not the genesis set of chain {}; remove trusted_set if this chain has yet to \
             start, as after a restore, and otherwise start without --initialize",
            identity.chain_id
        );
    }
    let directory = DataDirectory::open_with_blocks(
        &config.data_directory,
        config.block_directory.as_deref(),
        identity.chain_id,
    )?;
    ensure!(
        directory.list_snapshots()?.is_empty(),
        "{} already holds a chain",
        config.data_directory.display()
    );
    RetirementRecord::initialize_chain(config, &identity.genesis, || Ok(BlockLog::initialize(&directory)?))?;
    Ok(directory.bind_owner(DirectoryOwner::Validator(identity.validator))?)
}

#[cfg(test)]
mod tests {
    use mesa_crypto::SigningKey;

    use super::*;

    #[test]
    fn only_a_genesis_with_valid_proofs_of_possession_is_marked_as_verified() {
        let build_validator = |seed| {
            ValidatorKeys::new(SigningKey::from_seed([seed; 32])).to_validator_info(1, SignatureScheme::Bls)
        };
        let mut genesis = Genesis {
            version: 1,
            rules_version: None,
            predecessor: None,
            name: "test".into(),
            state_hash: Default::default(),
            scheme: SignatureScheme::Bls,
            slot_duration_ms: 10,
            window_timeout_ms: 200,
            epoch_length_windows: 128,
            max_block_bytes: 1 << 20,
            validators: vec![build_validator(1), build_validator(2)],
        };
        let directory = tempfile::tempdir().unwrap();
        build_genesis_committee(&genesis, directory.path()).unwrap();
        genesis.validators[1].bls.as_mut().unwrap().key = build_validator(3).bls.unwrap().key;
        for _ in 0..2 {
            let error = build_genesis_committee(&genesis, directory.path()).unwrap_err();
            assert!(error.to_string().contains("proof of possession"), "{error}");
        }
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 1);
    }
}
