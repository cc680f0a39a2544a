//! Keeps two chains from both finalizing after a disaster recovery (`docs/recovery.md`).
//!
//! A **record** beside the key file lists the chains for which the key never signs again. A **statement** tells the
//! other operators that a key's record names their successor, which nobody initializes without enough statements.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use mesa_crypto::{SignatureCheck, SigningKey, verify_signature};
use mesa_types::predecessor::{Predecessor, RetirementQuorum, StakedKey};
use mesa_types::{ChainId, Genesis, Hash, PublicKey, Signature, SigningDomain, ValidatorSet};
use serde::{Deserialize, Serialize};

use crate::Config;

/// The directory of the statements, beside a successor's `genesis.json`.
pub const STATEMENT_DIRECTORY: &str = "retirements";
/// The file of the [`LogOwners`], beside a successor's `genesis.json`.
const LOG_OWNERS_FILE: &str = "log-owners.json";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RecordFields {
    version: u32,
    /// Maps each retired chain to the one successor for which it was retired.
    successors: BTreeMap<ChainId, ChainId>,
    /// Maps each adopted successor to the hash of its validators, which a superseding one must state correctly.
    member_hashes: BTreeMap<ChainId, Hash>,
    /// The last successor for which a data directory was initialized, or the key has signed.
    initialized_chain_id: Option<ChainId>,
}

/// The retirements of one validator key.
pub struct RetirementRecord {
    path: PathBuf,
    fields: RecordFields,
    _locked_key_file: Option<crate::FileLock>,
}

impl RetirementRecord {
    /// Reads the record. While the result exists, no other process changes it, and no validator runs with the key file.
    pub fn open(key_file: &Path) -> Result<Self> {
        let file = File::open(key_file).with_context(|| format!("cannot open {}", key_file.display()))?;
        file.try_lock().with_context(|| {
            format!("cannot lock {}; stop every validator that uses it", key_file.display())
        })?;
        Ok(Self { _locked_key_file: Some(crate::FileLock(file)), ..Self::read(key_file)? })
    }

    /// Reads `KEY_FILE.retirements`. Only an absent file means that nothing is retired.
    fn read(key_file: &Path) -> Result<Self> {
        let path = key_file.canonicalize()?.with_added_extension("retirements");
        let empty = RecordFields { version: FORMAT_VERSION, ..RecordFields::default() };
        Ok(Self { fields: read_file(&path)?.unwrap_or(empty), path, _locked_key_file: None })
    }

    /// Returns the last successor for which a data directory was initialized, or the key has signed.
    pub fn get_initialized_chain_id(&self) -> Option<ChainId> {
        self.fields.initialized_chain_id
    }

    fn check_not_retired(&self, chain_id: ChainId) -> Result<()> {
        if let Some(successor) = self.fields.successors.get(&chain_id) {
            bail!(
                "this key has retired chain {chain_id} for its successor {successor}, as {} records",
                self.path.display()
            );
        }
        Ok(())
    }

    /// Yields `chain_id`, and then the chains of the recorded successions that start with it.
    fn iter_successions(&self, chain_id: ChainId) -> impl Iterator<Item = ChainId> {
        let successors = &self.fields.successors;
        std::iter::successors(Some(chain_id), |id| successors.get(id).copied()).take(successors.len() + 1)
    }

    fn find_last_successor(&self, chain_id: ChainId) -> ChainId {
        self.iter_successions(chain_id).last().expect("the first is chain_id")
    }

    /// Permits the key to sign for the chain of `genesis`, and durably retires the chains that it replaces. Fails if that
    /// chain is retired, or if the key has chosen a successor that it does not replace.
    pub fn adopt_successor(&mut self, genesis: &Genesis) -> Result<()> {
        let (chain_id, mut fields) = (genesis.compute_chain_id(), self.fields.clone());
        self.check_not_retired(chain_id)?;
        let Some(predecessor) = &genesis.predecessor else { return Ok(()) };
        for quorum in &predecessor.retirement_quorums {
            let chosen_id = *fields.successors.entry(quorum.chain_id).or_insert(chain_id);
            // A successor that the key has conceded can never start, so it suffices to replace the winner.
            let replaces_choice = self
                .iter_successions(chosen_id)
                .find(|id| predecessor.retires_chain(*id) || Some(*id) == self.fields.initialized_chain_id)
                .is_some_and(|id| predecessor.retires_chain(id));
            ensure!(
                chosen_id == chain_id || replaces_choice,
                "this key has retired chain {} for the successor {chosen_id}, expected {chain_id}; to replace that one, write \
                 a successor with --supersede",
                quorum.chain_id
            );
            let expected_hash = fields.member_hashes.get(&quorum.chain_id);
            ensure!(
                quorum.chain_id == predecessor.chain_id
                    || expected_hash.is_none_or(|hash| *hash == hash_members(&quorum.members)),
                "chain {chain_id} misstates the validators of the superseded chain {}; write the successor again",
                quorum.chain_id
            );
        }
        fields
            .member_hashes
            .insert(chain_id, hash_members(&StakedKey::list_members(&ValidatorSet::from_genesis(genesis))));
        self.store_fields(fields)
    }

    /// Retires the successor that the key has chosen, for `successor`, which has enough statements without this key's.
    pub fn concede_to(&mut self, successor: &Genesis) -> Result<()> {
        let (chain_id, mut fields) = (successor.compute_chain_id(), self.fields.clone());
        self.check_not_retired(chain_id)?;
        for quorum in successor.predecessor.iter().flat_map(|predecessor| &predecessor.retirement_quorums) {
            let chosen_id = self.find_last_successor(quorum.chain_id);
            if chosen_id != chain_id {
                ensure!(
                    chosen_id == quorum.chain_id || self.fields.initialized_chain_id != Some(chosen_id),
                    "this key has started the successor {chosen_id}, and {chain_id} has enough retirements too; stop both chains"
                );
                fields.successors.insert(chosen_id, chain_id);
            }
        }
        self.store_fields(fields)
    }

    /// Fails unless `key` of `key_file` may sign for the chain of `genesis`. If its record is lost, it adopts that chain.
    /// The key retires nothing while the returned file is open, even with another configuration or data directory.
    pub(crate) fn permit_signing(key_file: &Path, key: &PublicKey, genesis: &Genesis) -> Result<File> {
        let (record, chain_id) = (Self::read(key_file)?, genesis.compute_chain_id());
        record.check_not_retired(chain_id)?;
        let mut quorums = genesis.predecessor.iter().flat_map(|predecessor| &predecessor.retirement_quorums);
        let must_adopt = quorums.any(|quorum| {
            quorum.members.iter().any(|member| member.key == *key)
                && record.find_last_successor(quorum.chain_id) != chain_id
        });
        if must_adopt {
            Self::open(key_file)?.adopt_successor(genesis)?;
        }
        let file = File::open(key_file).and_then(|file| file.lock_shared().map(|()| file));
        let file = file.with_context(|| format!("cannot lock {}", key_file.display()))?;
        Self::read(key_file)?.check_not_retired(chain_id).map(|()| file)
    }

    /// Calls `initialize` if the validator with `config` may start the chain of `genesis`. A successor is initialized only
    /// once: equal sources give the same chain id, so a repeated recovery could otherwise make the key sign twice.
    pub(crate) fn initialize_chain(
        config: &Config,
        genesis: &Genesis,
        initialize: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let chain_id = genesis.compute_chain_id();
        Self::read(&config.key_file)?.check_not_retired(chain_id)?;
        let Some(predecessor) = &genesis.predecessor else { return initialize() };
        let mut record = Self::open(&config.key_file)?;
        ensure!(
            record.find_last_successor(predecessor.chain_id) == chain_id,
            "this key has not retired chain {} for {chain_id}; run `mesa recover retire` with its previous configuration",
            predecessor.chain_id
        );
        ensure!(
            record.fields.initialized_chain_id != Some(chain_id),
            "this key has initialized chain {chain_id} before; start without --initialize"
        );
        check_statements(&config.genesis_file, genesis).context(
            "if the successor has not started, add the missing statements; if it confirms blocks, start without --initialize",
        )?;
        check_log_owners(&config.genesis_file, chain_id, predecessor).context(
            "the last blocks were selected from logs that may be old copies; retire their validators, or write the \
             successor again without those sources",
        )?;
        initialize()?;
        record.record_initialization(chain_id)
    }

    /// Records that `key` signs for the chain of `genesis`, so that `--initialize` cannot reset its signer state. That
    /// command may have been interrupted, or never run. The caller holds the lock of [`Self::permit_signing`].
    pub(crate) fn record_signing(key_file: &Path, key: &PublicKey, genesis: &Genesis) -> Result<()> {
        if genesis.predecessor.is_none() || genesis.validators.iter().all(|validator| validator.key != *key) {
            return Ok(());
        }
        Self::read(key_file)?.record_initialization(genesis.compute_chain_id())
    }

    fn record_initialization(&mut self, chain_id: ChainId) -> Result<()> {
        self.store_fields(RecordFields { initialized_chain_id: Some(chain_id), ..self.fields.clone() })
    }

    fn store_fields(&mut self, fields: RecordFields) -> Result<()> {
        if fields != self.fields {
            write_file(&self.path, &fields)?;
            self.fields = fields;
        }
        Ok(())
    }
}

fn hash_members(members: &[StakedKey]) -> Hash {
    Hash::digest(&[&borsh::to_vec(members).expect("writing to a Vec cannot fail")])
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Statement {
    version: u32,
    /// Covers the successor's chain id, which covers the retired ones.
    signature: Signature,
}

fn get_statement_path(genesis_file: &Path, key: &PublicKey) -> PathBuf {
    genesis_file.with_file_name(STATEMENT_DIRECTORY).join(format!("{key}.json"))
}

/// Signs that the record of `key` has adopted the successor `chain_id` of `genesis_file`. Returns the statement's path.
pub fn write_statement(genesis_file: &Path, chain_id: ChainId, key: &SigningKey) -> Result<PathBuf> {
    let path = get_statement_path(genesis_file, &key.get_public_key());
    let signature = key.sign_digest(SigningDomain::Retirement, &chain_id.0);
    mesa_files::create_directory(&genesis_file.with_file_name(STATEMENT_DIRECTORY))?;
    write_file(&path, &Statement { version: FORMAT_VERSION, signature })?;
    Ok(path)
}

/// Lists the members of `quorum` that `genesis` does not declare destroyed. Only their statements count.
pub fn list_undestroyed_members<'a>(genesis: &Genesis, quorum: &'a RetirementQuorum) -> Vec<&'a StakedKey> {
    let destroyed_keys =
        genesis.predecessor.as_ref().map_or(&[][..], |predecessor| &predecessor.destroyed_keys);
    quorum.members.iter().filter(|member| !destroyed_keys.contains(&member.key)).collect()
}

/// Returns the stake of `quorum` that must sign statements: over 2/3 of the undestroyed stake, or all that is kept if
/// that is less. It is always over half of the total stake, or all that is undestroyed, because the destroyed keys may
/// have signed for another successor. `docs/recovery.md` has the proof.
///
/// `required_stake` does not suffice: it includes the destroyed stake, which would count for every successor.
pub fn compute_statement_stake(genesis: &Genesis, quorum: &RetirementQuorum) -> u64 {
    let members = list_undestroyed_members(genesis, quorum);
    let undestroyed_stake = StakedKey::sum_stakes(members.iter().copied());
    let total_stake = StakedKey::sum_stakes(&quorum.members);
    let destroyed_stake = total_stake - undestroyed_stake;
    let is_validator =
        |member: &&StakedKey| genesis.validators.iter().any(|validator| validator.key == member.key);
    // The second term is a lower bound for the kept members of a set that the successor does not start with.
    let kept_stake = StakedKey::sum_stakes(members.into_iter().filter(is_validator))
        .max(quorum.required_stake.saturating_sub(destroyed_stake));
    let stake = kept_stake.min(undestroyed_stake.saturating_mul(2) / 3 + 1).max(total_stake / 2 + 1);
    stake.min(undestroyed_stake)
}

/// Fails unless the statements beside `genesis_file` have the stake that `genesis` requires.
pub fn check_statements(genesis_file: &Path, genesis: &Genesis) -> Result<()> {
    let (Some(predecessor), chain_id) = (&genesis.predecessor, genesis.compute_chain_id()) else {
        return Ok(());
    };
    for quorum in &predecessor.retirement_quorums {
        let (members, stake) =
            (list_undestroyed_members(genesis, quorum), compute_statement_stake(genesis, quorum));
        check_signed_stake(genesis_file, chain_id, quorum.chain_id, members, stake)?;
    }
    Ok(())
}

/// Fails unless `members` with `expected` stake have signed statements for `chain_id`, which retires `retired_id`.
fn check_signed_stake<'a>(
    genesis_file: &Path,
    chain_id: ChainId,
    retired_id: ChainId,
    members: impl IntoIterator<Item = &'a StakedKey>,
    expected: u64,
) -> Result<()> {
    // One operator's invalid file must not block the others.
    let has_retired = |member: &&StakedKey| {
        let statement = read_file::<Statement>(&get_statement_path(genesis_file, &member.key)).ok().flatten();
        statement.is_some_and(|Statement { signature, .. }| {
            let (public_key, domain) = (member.key, SigningDomain::Retirement);
            verify_signature(&SignatureCheck { public_key, signature, domain, digest: chain_id.0 })
        })
    };
    let (retired, missing): (Vec<_>, Vec<_>) = members.into_iter().partition(has_retired);
    let stake = StakedKey::sum_stakes(retired);
    ensure!(
        stake >= expected,
        "stake {stake} has retired chain {retired_id}, expected at least {expected}; {} has no valid statement of these keys: {}",
        genesis_file.with_file_name(STATEMENT_DIRECTORY).display(),
        Vec::from_iter(missing.iter().map(|member| member.key.to_string())).join(", ")
    );
    Ok(())
}

/// The members of one set of the predecessor whose logs show that no lost block conflicts with its last ones. That holds
/// only for their final disks, so each signs its statement only on a disk with that log.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogOwners {
    /// The least stake of `members` that must sign statements.
    pub required_stake: u64,
    /// The validators whose logs were sources.
    pub members: Vec<StakedKey>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct LogOwnersFile {
    version: u32,
    sets: Vec<LogOwners>,
}

/// Stores `sets` beside `genesis_file`, unless it is empty.
pub fn write_log_owners(genesis_file: &Path, sets: &[LogOwners]) -> Result<()> {
    if sets.is_empty() {
        return Ok(());
    }
    write_file(
        &genesis_file.with_file_name(LOG_OWNERS_FILE),
        &LogOwnersFile { version: FORMAT_VERSION, sets: sets.to_vec() },
    )
}

fn read_log_owners(genesis_file: &Path) -> Result<Vec<LogOwners>> {
    let file = read_file::<LogOwnersFile>(&genesis_file.with_file_name(LOG_OWNERS_FILE))?;
    Ok(file.map_or(Vec::new(), |file| file.sets))
}

fn check_log_owners(genesis_file: &Path, chain_id: ChainId, predecessor: &Predecessor) -> Result<()> {
    read_log_owners(genesis_file)?.iter().try_for_each(|set| {
        check_signed_stake(genesis_file, chain_id, predecessor.chain_id, &set.members, set.required_stake)
    })
}

/// Whether `key` is among the [`LogOwners`] of the successor `chain_id`, and too few of them have signed statements.
pub fn needs_final_log(
    genesis_file: &Path,
    chain_id: ChainId,
    predecessor: &Predecessor,
    key: &PublicKey,
) -> Result<bool> {
    let is_owner =
        read_log_owners(genesis_file)?.iter().flat_map(|set| &set.members).any(|member| member.key == *key);
    Ok(is_owner && check_log_owners(genesis_file, chain_id, predecessor).is_err())
}

fn read_file<T: serde::de::DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let read_value = || {
        let value: serde_json::Value = match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => serde_json::from_slice(&result?)?,
        };
        ensure!(
            value["version"] == FORMAT_VERSION,
            "its version is {}, expected {FORMAT_VERSION}",
            value["version"]
        );
        Ok(Some(serde_json::from_value(value)?))
    };
    read_value().with_context(|| format!("cannot read {}", path.display()))
}

fn write_file(path: &Path, value: &impl Serialize) -> Result<()> {
    let text = serde_json::to_string_pretty(value)? + "\n";
    mesa_files::replace_file(path, text.as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}
