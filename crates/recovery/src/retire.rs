//! `mesa recover retire`: one validator's irrevocable consent to a successor.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use mesa_crypto::KeyFile;
use mesa_node::read_genesis;
use mesa_storage::DataDirectory;
use mesa_types::predecessor::{Predecessor, RetirementQuorum, StakedKey};
use mesa_types::{ChainId, Genesis, Member, PublicKey, Slot, ValidatorId};
use mesa_validator::Config;
use mesa_validator::retirement::{
    RetirementRecord, check_statements, list_undestroyed_members, needs_final_log, write_statement,
};
use serde::Serialize;
use toml::{Table, Value};

use crate::chain::{ChainRequest, RecoveredChain, lock_source, recover_chain};
use crate::index::Index;
use crate::output::{
    ARCHIVE_CONFIG_FILE, DATA_DIRECTORY, GENESIS_FILE, PEERS_FILE, PREDECESSOR_DIRECTORY, SNAPSHOT_FILE,
    create_work_directory, describe_superseded_blocks,
};
use crate::replay::Replayer;
use crate::scan::{Source, scan_source};
use crate::sets::Sets;
use crate::successor::{
    GenesisInputs, Membership, Successor, build_successor, list_signing_sets, take_tables,
};

/// The arguments of [`retire_predecessor`].
#[derive(Clone, Debug, Default)]
pub struct RetirementOptions {
    /// The output of [`write_successor`](crate::write_successor).
    pub successor_directory: PathBuf,
    /// The validator's final data directory of the predecessor, if the configuration is of a superseded attempt.
    pub predecessor_data_directory: Option<PathBuf>,
    /// The predecessor's last height, if the operator gives up the blocks of which this disk has only evidence.
    pub accepted_height: Option<u64>,
    /// The height of this disk's last block, if the operator discards the transactions that the successor lacks.
    pub discarded_height: Option<u64>,
    /// The validators of whose keys the operator knows that no copy exists.
    pub destroyed: Vec<ValidatorId>,
    /// Whether the operator knows that the destroyed validators have not handed the ledger to other validators.
    pub declares_no_other_chain: bool,
    /// The successor's `participant_keys`. The default is the validator's, or none if the successor omits a validator.
    pub participant_keys: Option<Vec<PublicKey>>,
}

/// What [`retire_predecessor`] has written.
#[derive(Clone, Debug, Serialize)]
pub struct RetirementReport {
    /// The successor.
    pub chain_id: ChainId,
    /// The statement for the other operators. A key that has chosen another successor signs none.
    pub statement_file: Option<PathBuf>,
    /// The validator's configuration for the successor, if it is a member.
    pub config_file: Option<PathBuf>,
    /// The validator's `participant_keys` that `config_file` omits.
    pub removed_participant_keys: Vec<PublicKey>,
    /// The validator's `archive_addresses` that `config_file` omits, because they store another chain.
    pub removed_archive_addresses: Vec<String>,
    /// What `--accept-height` or `--discard-height` has given up.
    pub losses: Vec<String>,
}

/// Verifies a successor, records that the key of the stopped validator with `config` has left every chain that it
/// replaces, and signs a statement of that. It can be repeated.
pub fn retire_predecessor(
    config: &Config,
    options: &RetirementOptions,
    report_progress: &dyn Fn(&str),
) -> Result<RetirementReport> {
    let genesis_file = options.successor_directory.join(GENESIS_FILE);
    let (own_genesis, successor) = (read_genesis(&config.genesis_file)?, read_genesis(&genesis_file)?);
    let (own_chain_id, chain_id) = (own_genesis.compute_chain_id(), successor.compute_chain_id());
    // Only a successor of the same predecessor can be superseded.
    let own_predecessor_id = own_genesis.predecessor.as_ref().map(|predecessor| predecessor.chain_id);
    let replaces_own_chain = |predecessor: &&Predecessor| {
        predecessor.retires_chain(own_chain_id)
            && [Some(own_chain_id), own_predecessor_id].contains(&Some(predecessor.chain_id))
    };
    let predecessor = successor.predecessor.as_ref().filter(replaces_own_chain).with_context(|| {
        format!("{} does not replace chain {own_chain_id} of --config", genesis_file.display())
    })?;
    let key = KeyFile::read(&config.key_file)?.key;
    // An earlier release locks only its data directory, and not its key file.
    let _directory =
        DataDirectory::open(&config.data_directory, own_chain_id).context("stop the validator first")?;
    let mut record = RetirementRecord::open(&config.key_file)?;
    if let Some(expected) =
        record.get_initialized_chain_id().filter(|id| *id != chain_id && predecessor.retires_chain(*id))
    {
        ensure!(
            own_chain_id == expected,
            "--config is of chain {own_chain_id}, expected {expected}, on which this key last ran"
        );
    }
    let public_key = key.get_public_key();
    let log_owner = needs_final_log(&genesis_file, chain_id, predecessor, &public_key)?.then_some(public_key);
    let losses = verify_successor(config, &own_genesis, &successor, options, log_owner, report_progress)?;
    ensure!(
        options.declares_no_other_chain || !declares_majority_destroyed(&successor, predecessor),
        "the destroyed validators had over half of the stake, so they may have started another successor or changed the \
         validators without the survivors; validators that they added would still finalize, and no file here can show it; \
         if their operators and their clients exclude that, pass --no-other-chain"
    );
    let statement_file = match record.adopt_successor(&successor) {
        Ok(()) => Some(write_statement(&genesis_file, chain_id, &key)?),
        // The other successor can no longer start, so the key may follow this one without counting toward it.
        Err(_) if check_statements(&genesis_file, &successor).is_ok() => {
            record.concede_to(&successor).map(|()| None)?
        }
        Err(error) => return Err(error),
    };
    let mut new_config = config.clone();
    // A lost site's gateways and archives have keys too, and nothing says which those are.
    let default_keys = omits_validator(&successor, predecessor).then(Vec::new);
    if let Some(keys) = options.participant_keys.clone().or(default_keys) {
        new_config.tuning.rpc.participant_keys = keys;
    }
    new_config.trusted_results.clear();
    // The listed archives overrode this setting, so it must not take effect without them.
    new_config.tuning.prunes_without_archive &= config.tuning.archive_addresses.is_empty();
    new_config.tuning.archive_addresses.clear();
    write_archive_access(&new_config, &options.successor_directory)?;
    let config_file =
        write_config(&new_config, &options.successor_directory, &successor, key.get_public_key())?;
    let (mut removed_participant_keys, mut removed_archive_addresses) = (Vec::new(), Vec::new());
    if let Some(path) = &config_file {
        let tuning = Config::load(path)?.tuning;
        let kept_keys = tuning.rpc.participant_keys;
        removed_archive_addresses.clone_from(&config.tuning.archive_addresses);
        removed_archive_addresses.retain(|address| !tuning.archive_addresses.contains(address));
        // A repeated step keeps the files of the first one, which the operator may have edited.
        ensure!(
            options.participant_keys.as_ref().is_none_or(|keys| *keys == kept_keys),
            "{} exists with other participant_keys than --participant-keys; the key has retired, so edit them in that \
             file and in {PREDECESSOR_DIRECTORY}/{ARCHIVE_CONFIG_FILE}",
            path.display()
        );
        removed_participant_keys
            .extend(config.tuning.rpc.participant_keys.iter().filter(|key| !kept_keys.contains(key)));
    }
    Ok(RetirementReport {
        chain_id,
        statement_file,
        config_file,
        removed_participant_keys,
        removed_archive_addresses,
        losses,
    })
}

/// Whether the destroyed keys of a retired set can have started a successor without any surviving key.
fn declares_majority_destroyed(successor: &Genesis, predecessor: &Predecessor) -> bool {
    predecessor.retirement_quorums.iter().any(|quorum| {
        let total_stake = StakedKey::sum_stakes(&quorum.members);
        total_stake - StakedKey::sum_stakes(list_undestroyed_members(successor, quorum)) > total_stake / 2
    })
}

/// Whether `successor` lacks a validator of the predecessor's last set.
fn omits_validator(successor: &Genesis, predecessor: &Predecessor) -> bool {
    let mut members = predecessor.retirement_quorums.iter().take(1).flat_map(|quorum| &quorum.members);
    members.any(|member| successor.validators.iter().all(|validator| validator.key != member.key))
}

/// Gives the predecessor's archive the `access` and the `participant_keys` of the validator with `config`.
/// A key that `archive.toml` already sets stays.
fn write_archive_access(config: &Config, directory: &Path) -> Result<()> {
    let (path, rpc) = (directory.join(PREDECESSOR_DIRECTORY).join(ARCHIVE_CONFIG_FILE), &config.tuning.rpc);
    if (rpc.access.is_none() && rpc.participant_keys.is_empty()) || !path.exists() {
        return Ok(());
    }
    let mut defaults = Table::new();
    defaults.insert("participant_keys".into(), Value::try_from(&rpc.participant_keys)?);
    if let Some(access) = rpc.access {
        defaults.insert("access".into(), Value::try_from(access)?);
    }
    let update_file = || -> Result<()> {
        let text = add_rpc_defaults(&std::fs::read_to_string(&path)?, defaults)?;
        Ok(mesa_files::replace_file(&path, text.as_bytes())?)
    };
    update_file().with_context(|| {
        format!("cannot set the access in {}; correct it, and repeat this command", path.display())
    })
}

/// Returns the configuration `text` with those of `defaults` that its `[tuning.rpc]` lacks.
fn add_rpc_defaults(text: &str, mut defaults: Table) -> Result<String> {
    let mut document: Table = text.parse()?;
    let mut table = &mut document;
    for name in ["tuning", "rpc"] {
        let value = table.entry(name).or_insert_with(|| Table::new().into());
        table = value.as_table_mut().with_context(|| format!("{name} is not a table"))?;
    }
    defaults.retain(|key, _| !table.contains_key(key));
    if defaults.is_empty() {
        return Ok(text.into());
    }
    // Appending keeps the comments, but TOML allows it only for a table that is not defined yet.
    let extended_text = format!("{text}\n[tuning.rpc]\n{defaults}");
    table.extend(defaults);
    Ok(if extended_text.parse::<Table>().is_ok() { extended_text } else { document.to_string() })
}

/// Replays the predecessor's archive, compares it with the validator's own disk, and derives the genesis again. Returns
/// the accepted losses. `log_owner` is this validator's key, if the successor relies on a source being its final disk.
fn verify_successor(
    config: &Config,
    own_genesis: &Genesis,
    successor: &Genesis,
    options: &RetirementOptions,
    log_owner: Option<PublicKey>,
    report_progress: &dyn Fn(&str),
) -> Result<Vec<String>> {
    let predecessor = successor.predecessor.as_ref().expect("the caller has checked it");
    let archive_directory = options.successor_directory.join(PREDECESSOR_DIRECTORY);
    let previous = read_genesis(&archive_directory.join(GENESIS_FILE))?;
    let (actual, expected) = (previous.compute_chain_id(), predecessor.chain_id);
    ensure!(actual == expected, "{} is of chain {actual}, expected {expected}", archive_directory.display());
    let (mut source_paths, mut losses) = (vec![archive_directory.join(DATA_DIRECTORY)], Vec::new());
    let (mut superseded_height, mut final_directory) = (None, options.predecessor_data_directory.as_ref());
    let _lock = if *own_genesis == previous {
        ensure!(
            final_directory.replace(&config.data_directory).is_none(),
            "--config is of the predecessor, and names its data directory; omit --predecessor-data"
        );
        None
    } else {
        let verifier = Sets::read(own_genesis, &[])?.build_verifier(own_genesis)?;
        let index =
            &Index::create(create_work_directory(&archive_directory)?, own_genesis.compute_chain_id())?;
        let source = scan_source(index, &verifier, &config.data_directory, 0)?;
        superseded_height = find_superseded_height(index, &source)?;
        losses.extend(
            source
                .certified
                .filter(|(slot, _)| *slot > Slot::GENESIS)
                .map(|(slot, _)| format!("the superseded chain of --config has certified slot {slot}")),
        );
        final_directory.map(|path| lock_source(path)).transpose()?
    };
    source_paths.extend(final_directory.cloned());
    let request = ChainRequest {
        genesis_snapshot_file: &archive_directory.join(SNAPSHOT_FILE),
        source_paths: &source_paths,
        skips_history: true,
        trusts_earlier_blocks: false,
        tip_id: Some(predecessor.block_id),
        kept_id: None,
        approved_rules_version: Some(u8::MAX),
        unconfirmed_blocks: None,
        omitted_ids: &[],
        report_progress,
    };
    let index = &Index::create(create_work_directory(&archive_directory)?, predecessor.chain_id)?;
    let incident_directory = &options.successor_directory.join("incidents");
    let mut chain = recover_chain(&Replayer { index, genesis: &previous, incident_directory }, &request)?;
    chain.losses.extend(losses);
    if log_owner.is_some() {
        let path = final_directory.context(
            "the successor relies on a source with this validator's log, and --config is of a superseded attempt; pass \
             the data directory with which the validator last ran on the predecessor as --predecessor-data; if that is \
             lost, write the successor again without that source",
        )?;
        ensure!(
            chain.last_source_owner == log_owner,
            "the successor relies on a source with this validator's log, but {} lacks that log, so the source may be an \
             old copy; if it is the disk on which the validator last ran on chain {}, use it instead of that directory; \
             otherwise write the successor again without that source",
            path.display(),
            predecessor.chain_id
        );
    }
    let describe_omission = |path: &Path, height, remedy| {
        let path = path.display();
        let loss = format!(
            "{path} holds blocks up to height {height} that the successor lacks, whose payments may be confirmed"
        );
        (height, loss, remedy)
    };
    let mut omissions = Vec::from_iter(superseded_height.map(|height| {
        let remedy = "recover from the chain of --config instead of superseding it";
        describe_omission(&config.data_directory, height, remedy)
    }));
    let remedy = "write another successor with this validator's data directory as a source";
    omissions.extend(
        final_directory
            .zip(chain.omitted_height)
            .map(|(path, height)| describe_omission(path, height, remedy)),
    );
    // The configuration of an attempt does not name the predecessor's disk, but the key has compared the attempt with it.
    if let Some(superseded) = own_genesis.predecessor.as_ref().filter(|_| *own_genesis != previous)
        && chain.omits_blocks_of(index, superseded)?
    {
        let loss = describe_superseded_blocks(own_genesis.compute_chain_id(), superseded.height);
        omissions.push((
            superseded.height,
            loss,
            "write another successor with the sources of the superseded one",
        ));
    }
    // `--accept-height` is equal for all operators, so it cannot show that this one knows what only its disk holds.
    if let Some(&(height, _, remedy)) = omissions.first() {
        let losses = Vec::from_iter(omissions.into_iter().map(|(_, loss, _)| loss));
        ensure!(
            options.discarded_height == Some(height),
            "{}; {remedy}, or revert them with --discard-height {height}",
            losses.join("; ")
        );
        chain.losses.extend(losses);
    } else {
        chain.check_losses(options.accepted_height, remedy)?;
    }
    // Before rules version 5, the time depends on earlier headers, which the archive may lack.
    if index.headers.get(predecessor.block_id)?.is_some_and(|header| header.get_time_ms().is_none()) {
        chain.block_time_ms = predecessor.block_time_ms;
    }
    check_genesis(&previous, &mut chain, successor, &options.destroyed)?;
    Ok(chain.losses)
}

/// Returns the height up to which a superseded attempt's `source` may have had transactions. `index` has only that source.
fn find_superseded_height(index: &Index, source: &Source) -> Result<Option<u64>> {
    let Some((_, block_id)) = source.certified.filter(|(slot, _)| *slot > Slot::GENESIS) else {
        return Ok(source.last_payload_height);
    };
    // Pruning and state sync leave no header of the earlier blocks.
    let has_all_headers = index.link_chain(block_id)?.is_some_and(|lowest| lowest.height == 1);
    let last_height =
        source.snapshots.iter().map(|file| file.header.height).fold(source.last_height, u64::max);
    Ok(source.last_payload_height.or((!has_all_headers).then_some(last_height)))
}

/// Fails unless `mesa recover successor` can have derived `successor` from `chain`.
fn check_genesis(
    previous: &Genesis,
    chain: &mut RecoveredChain,
    successor: &Genesis,
    destroyed: &[ValidatorId],
) -> Result<()> {
    let predecessor = successor.predecessor.as_ref().expect("the caller has checked it");
    let latest = chain.sets.sets.last().expect("a chain has a validator set");
    let declared =
        Vec::from_iter(predecessor.destroyed_keys.iter().filter_map(|key| latest.find_validator(key)));
    ensure!(
        declared.iter().all(|id| destroyed.contains(id)),
        "the successor declares keys destroyed; if you know that no copy of them exists, pass --destroyed {}",
        Vec::from_iter(declared.iter().map(ValidatorId::to_string)).join(",")
    );
    let is_superseded = |quorum: &&RetirementQuorum| quorum.chain_id != predecessor.chain_id;
    let superseded = predecessor.retirement_quorums.iter().filter(is_superseded);
    let superseded = Vec::from_iter(superseded.map(|quorum| (quorum.chain_id, quorum.members.clone())));
    // The sources of step 2 decide whether the wallets that unconfirmed blocks opened keep their addresses.
    let wallet_count = predecessor.inherited_wallets.last().map_or(0, |wallets| wallets.wallet_count);
    chain.inherited_wallet_count = wallet_count.max(chain.min_wallet_count).min(chain.inherited_wallet_count);
    let has_majority =
        |quorum: &RetirementQuorum| quorum.required_stake > StakedKey::sum_stakes(&quorum.members) / 2;
    let mut tables = take_tables(chain);
    for (set, uses_scheduled_set) in list_signing_sets(chain).iter().zip([false, true]) {
        let is_dropped = |(_, member): &(u16, &Member)| {
            member.info.stake > 0 && !successor.validators.contains(&member.info)
        };
        let dropped = (0..).zip(&set.members).filter(is_dropped).map(|(id, _)| ValidatorId(id)).collect();
        let membership = &Membership { dropped, destroyed: declared.clone(), uses_scheduled_set };
        let inputs = GenesisInputs { name: &successor.name, membership, superseded: superseded.clone() };
        let Ok(Successor { genesis: mut expected, .. }) =
            build_successor(previous, chain, &mut tables, inputs)
        else {
            continue;
        };
        let quorums = expected.predecessor.iter_mut().flat_map(|expected| &mut expected.retirement_quorums);
        let keys = Vec::from_iter(StakedKey::list_members(set).iter().map(|member| member.key));
        for (expected, actual) in quorums.zip(&predecessor.retirement_quorums) {
            // The genesis does not show which validators outside `set` were dropped.
            if expected.members.iter().any(|member| !keys.contains(&member.key)) {
                expected.required_stake = actual.required_stake;
            }
        }
        if expected == *successor && predecessor.retirement_quorums.iter().all(has_majority) {
            return Ok(());
        }
    }
    bail!("genesis.json does not follow from the predecessor's last block; write the successor again")
}

/// Writes `validator-ID/config.toml` with absolute paths, so that a copy of it works anywhere.
fn write_config(
    config: &Config,
    directory: &Path,
    successor: &Genesis,
    key: PublicKey,
) -> Result<Option<PathBuf>> {
    let Some(id) = successor.validators.iter().position(|validator| validator.key == key) else {
        return Ok(None);
    };
    let directory = directory.canonicalize()?;
    let validator_directory = directory.join(format!("validator-{id}"));
    let mut tls = config.tls.clone();
    for path in tls.iter_paths() {
        // A renewal may replace a symbolic link, so it stays unresolved.
        *path = std::path::absolute(&path)?;
    }
    let config = Config {
        tls,
        genesis_file: directory.join(GENESIS_FILE),
        genesis_snapshot_file: directory.join(SNAPSHOT_FILE),
        peers_file: directory.join(PEERS_FILE),
        bootstrap_peers: Vec::new(),
        trusted_set: Some(mesa_types::ValidatorSet::from_genesis(successor).compute_hash()),
        key_file: config.key_file.canonicalize()?,
        data_directory: validator_directory.join(DATA_DIRECTORY),
        ..config.clone()
    };
    let path = validator_directory.join("config.toml");
    if !path.exists() {
        mesa_files::create_directory(&validator_directory)?;
        config.save(&path)?;
    }
    Ok(Some(path))
}
