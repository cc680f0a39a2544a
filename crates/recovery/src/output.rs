//! `mesa recover successor`: writes the successor's network directory.
//!
//! ```text
//! genesis.json, genesis.snapshot, peers.json    the successor
//! log-owners.json                               the validators whose final disks step 3 must find, if any
//! retirements/                                  empty until `retire` adds the validators' statements
//! predecessor/                                  genesis.json, genesis.snapshot, archive.toml and data/
//! ```

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use mesa_memory::PackedTables;
use mesa_node::{NodeSettings, read_genesis};
use mesa_storage::segments::{GenesisState, SegmentDirectory, resolve_genesis_path};
use mesa_storage::{Checkpoints, DataDirectory, PackedSnapshot, SnapshotHeader};
use mesa_types::predecessor::{Predecessor, StakedKey};
use mesa_types::{BlockId, ChainId, Genesis, ValidatorId, ValidatorSet};
use mesa_validator::Tuning;
use mesa_validator::retirement::{STATEMENT_DIRECTORY, compute_statement_stake, write_log_owners};
use serde::Serialize;
use tempfile::TempDir;

use crate::archive::write_archive;
use crate::chain::{ChainRequest, RecoveredChain, lock_source, recover_chain};
use crate::index::Index;
use crate::replay::Replayer;
use crate::successor::{GenesisInputs, Membership, Successor, build_successor, take_tables};
use crate::unconfirmed::UnconfirmedBlocks;

pub(crate) const GENESIS_FILE: &str = "genesis.json";
pub(crate) const SNAPSHOT_FILE: &str = "genesis.snapshot";
pub(crate) const PEERS_FILE: &str = "peers.json";
pub(crate) const PREDECESSOR_DIRECTORY: &str = "predecessor";
pub(crate) const DATA_DIRECTORY: &str = "data";
pub(crate) const ARCHIVE_CONFIG_FILE: &str = "archive.toml";
const ARCHIVE_CONFIG: &str = r#"genesis_file = "genesis.json"
genesis_snapshot_file = "genesis.snapshot"
successor_genesis_file = "../genesis.json"
data_directory = "data"
rpc_listen = "127.0.0.1:8890"
"#;

/// The arguments of [`write_successor`]. `docs/recovery.md` describes them.
#[derive(Clone, Debug, Default)]
#[allow(missing_docs, reason = "each field is an option of the command")]
pub struct RecoveryOptions {
    /// `peers.json` and any `genesis.snapshot` are in its directory.
    pub genesis_file: PathBuf,
    pub source_paths: Vec<PathBuf>,
    pub output_directory: PathBuf,
    pub name: Option<String>,
    pub membership: Membership,
    pub superseded_genesis_files: Vec<PathBuf>,
    pub accepted_height: Option<u64>,
    pub discarded_height: Option<u64>,
    pub unconfirmed_blocks: Option<UnconfirmedBlocks>,
    pub kept_block_id: Option<BlockId>,
    pub approved_rules_version: Option<u8>,
    pub skips_history: bool,
    pub trusts_earlier_blocks: bool,
}

/// What [`write_successor`] has written.
#[derive(Clone, Debug, Serialize)]
pub struct RecoveryReport {
    /// The successor.
    pub chain_id: ChainId,
    /// The chain and the block that it continues.
    pub predecessor: Predecessor,
    /// For each of the predecessor's `retirement_quorums`, the stake that must sign statements.
    pub statement_stakes: Vec<u64>,
    /// For each validator of the successor, its id on the predecessor.
    pub previous_validator_ids: Vec<ValidatorId>,
    /// The number of a scheduled validator set that the successor does not use.
    pub cancelled_set_number: Option<u32>,
    /// The heights whose effects are in the state, but whose blocks are not in the predecessor's archive.
    pub missing_heights: Vec<RangeInclusive<u64>>,
    /// What `--accept-height`, `--discard-height` and `--unconfirmed-blocks` have accepted.
    pub losses: Vec<String>,
}

/// Creates a directory beside `path` that is deleted on drop.
pub(crate) fn create_work_directory(path: &Path) -> Result<TempDir> {
    let path = std::path::absolute(path)?;
    let parent = path.parent().unwrap_or(&path);
    (tempfile::Builder::new().prefix("mesa-recovery-").tempdir_in(parent))
        .with_context(|| format!("cannot create a directory in {}", parent.display()))
}

/// Writes `options.output_directory`, completely or not at all. Equal inputs give the same chain id.
pub fn write_successor(options: &RecoveryOptions, report_progress: &dyn Fn(&str)) -> Result<RecoveryReport> {
    let output_directory = &options.output_directory;
    ensure!(
        !output_directory.exists(),
        "{} already exists and is never overwritten",
        output_directory.display()
    );
    let previous = read_genesis(&options.genesis_file)?;
    let [genesis_snapshot_file, peers_file] =
        [SNAPSHOT_FILE, PEERS_FILE].map(|name| options.genesis_file.with_file_name(name));
    let previous_peers = read_peers(&peers_file, &previous)
        .with_context(|| format!("cannot read {}", peers_file.display()))?;
    let attempts = read_attempts(&options.superseded_genesis_files, previous.compute_chain_id())?;
    let _locks = options.source_paths.iter().map(|path| lock_source(path)).collect::<Result<Vec<_>>>()?;
    let output_path = std::path::absolute(output_directory)?;
    let output_parent = output_path.ancestors().find_map(|path| path.canonicalize().ok()).unwrap_or_default();
    for path in &options.source_paths {
        ensure!(
            !output_parent.starts_with(path.canonicalize()?),
            "--output-dir {} is inside the source {}",
            output_directory.display(),
            path.display()
        );
    }
    let work_directory = create_work_directory(output_directory)?;
    let staging_directory = work_directory.path().join("output");
    let archive_directory = staging_directory.join(PREDECESSOR_DIRECTORY);
    mesa_files::create_directory(&archive_directory)?;
    copy_file(&options.genesis_file, &archive_directory.join(GENESIS_FILE))?;
    if genesis_snapshot_file.is_dir() {
        let copy = SegmentDirectory::new(&archive_directory.join(SNAPSHOT_FILE));
        copy.link_snapshot(&resolve_genesis_path(&genesis_snapshot_file), None)?;
    } else if genesis_snapshot_file.try_exists()? {
        copy_file(&genesis_snapshot_file, &archive_directory.join(SNAPSHOT_FILE))?;
    }
    mesa_files::replace_file(&archive_directory.join(ARCHIVE_CONFIG_FILE), ARCHIVE_CONFIG.as_bytes())?;
    let request = ChainRequest {
        genesis_snapshot_file: &genesis_snapshot_file,
        source_paths: &options.source_paths,
        skips_history: options.skips_history,
        trusts_earlier_blocks: options.trusts_earlier_blocks,
        tip_id: None,
        kept_id: options.kept_block_id,
        approved_rules_version: options.approved_rules_version,
        unconfirmed_blocks: options.unconfirmed_blocks,
        omitted_ids: &[&options.membership.dropped[..], &options.membership.destroyed].concat(),
        report_progress,
    };
    let settings = NodeSettings {
        genesis: &previous,
        genesis_file: &options.genesis_file,
        genesis_snapshot_file: &genesis_snapshot_file,
        data_directory: &archive_directory.join(DATA_DIRECTORY),
        tuning: &Tuning::default(),
        stagger_index: 0,
    };
    let index = &Index::create(create_work_directory(&staging_directory)?, previous.compute_chain_id())?;
    let replayer = Replayer {
        index,
        genesis: &previous,
        incident_directory: &output_directory.with_file_name("incidents"),
    };
    let mut chain = recover_chain(&replayer, &request)?;
    if chain.state.header.height == 0 {
        // Nothing shows that enough stake has retired the chain before this one.
        ensure!(
            previous.predecessor.is_none(),
            "the sources have no usable block of this successor; recover its predecessor again, with --supersede {}",
            options.genesis_file.display()
        );
        chain.losses.push("no source has a usable block".into());
    }
    // The first decision can change the height that the others name.
    let mut decisions = check_disputed_transactions(&chain, options.unconfirmed_blocks)?;
    decisions.extend(check_superseded_blocks(&chain, index, &attempts, options.discarded_height)?);
    chain.check_losses(options.accepted_height, "add a source with the missing blocks")?;
    chain.losses.extend(decisions);
    let name = options.name.as_deref().unwrap_or(&previous.name);
    let mut tables = take_tables(&mut chain);
    let successor = build_successor(
        &previous,
        &chain,
        &mut tables,
        GenesisInputs {
            name,
            membership: &options.membership,
            superseded: list_superseded_chains(&attempts),
        },
    )?;
    successor.check_majorities()?;
    let mut report = write_genesis(&staging_directory, successor, tables, &previous_peers)?;
    write_log_owners(&staging_directory.join(GENESIS_FILE), &chain.log_owners)?;
    report_progress("writing the predecessor's archive");
    report.missing_heights = write_archive(&replayer, &mut chain, &settings, !options.skips_history)?;
    if let Some(heights) = report.missing_heights.last() {
        let directory = DataDirectory::open(settings.data_directory, index.chain_id)?;
        Checkpoints::copy_from_sources(&directory, &options.source_paths, *heights.end())?;
    }
    mesa_files::rename_durably(&staging_directory, output_directory)
        .with_context(|| format!("cannot create {}", output_directory.display()))?;
    Ok(RecoveryReport { losses: chain.losses, ..report })
}

fn read_peers(path: &Path, genesis: &Genesis) -> Result<Vec<String>> {
    let peers: Vec<String> = serde_json::from_slice(&std::fs::read(path)?)?;
    ensure!(
        peers.len() == genesis.validators.len(),
        "it has {} addresses, expected {}",
        peers.len(),
        genesis.validators.len()
    );
    Ok(peers)
}

/// Fails if `chain` has disputed transactions and there is no `decision`. Otherwise describes what happens to each.
fn check_disputed_transactions(
    chain: &RecoveredChain,
    decision: Option<UnconfirmedBlocks>,
) -> Result<Vec<String>> {
    let transactions = &chain.disputed_transactions;
    ensure!(
        decision.is_some() || transactions.is_empty(),
        "no confirmation covers the last blocks, and the complete, current logs of validators have too little stake to \
         exclude that other blocks were confirmed instead:\n  {}\nadd the final disks of kept validators with over 1/3 of \
         the stake; otherwise pass `--unconfirmed-blocks keep` if a client saw one of these confirmed, \
         `--unconfirmed-blocks drop` if one was reported as cancelled or expired, or, if both happened, \
         `--unconfirmed-blocks keep-through=HEIGHT` with the height listed above for the last transaction that was reported \
         as confirmed",
        Vec::from_iter(transactions.iter().map(|(_, transaction)| transaction.as_str())).join("\n  ")
    );
    let describe_outcome = |(height, transaction): &(u64, String)| match *height <= chain.state.header.height
    {
        true => format!("{transaction} is kept, although a lost block may have cancelled it"),
        false => format!("{transaction} is dropped, although it may be confirmed"),
    };
    Ok(transactions.iter().map(describe_outcome).collect())
}

/// The genesis of `--supersede`, and its `predecessor`.
type Attempt = (Genesis, Predecessor);

/// Reads `genesis_files`. Each must be of a successor of `chain_id`.
fn read_attempts(genesis_files: &[PathBuf], chain_id: ChainId) -> Result<Vec<Attempt>> {
    let read_attempt = |path: &PathBuf| {
        let genesis = read_genesis(path)?;
        let predecessor = (genesis
            .predecessor
            .clone()
            .filter(|predecessor| predecessor.chain_id == chain_id))
        .with_context(|| format!("--supersede {} is not a successor of chain {chain_id}", path.display()))?;
        Ok((genesis, predecessor))
    };
    genesis_files.iter().map(read_attempt).collect()
}

/// Fails if `chain` lacks blocks that one of `attempts` has kept, unless `discarded_height` names the highest. Describes
/// that loss.
fn check_superseded_blocks(
    chain: &RecoveredChain,
    index: &Index,
    attempts: &[Attempt],
    discarded_height: Option<u64>,
) -> Result<Option<String>> {
    let mut highest = None;
    for (genesis, predecessor) in attempts {
        if chain.omits_blocks_of(index, predecessor)? {
            highest = highest.max(Some((predecessor.height, genesis.compute_chain_id())));
        }
    }
    let Some((height, chain_id)) = highest else { return Ok(None) };
    let loss = describe_superseded_blocks(chain_id, height);
    ensure!(
        discarded_height == Some(height),
        "{loss}; add its {PREDECESSOR_DIRECTORY}/{DATA_DIRECTORY} or its sources as sources, or revert them with \
         --discard-height {height}"
    );
    Ok(Some(loss))
}

/// Describes that a successor lacks the predecessor's block at `height`, from which the attempt `chain_id` starts.
pub(crate) fn describe_superseded_blocks(chain_id: ChainId, height: u64) -> String {
    format!(
        "the superseded chain {chain_id} has kept blocks up to height {height} that the successor lacks, whose payments \
         may be confirmed"
    )
}

/// Lists the chains of `attempts` and those that they supersede, by id.
fn list_superseded_chains(attempts: &[Attempt]) -> Vec<(ChainId, Vec<StakedKey>)> {
    let mut chains = BTreeMap::new();
    for (genesis, predecessor) in attempts {
        chains.insert(
            genesis.compute_chain_id(),
            StakedKey::list_members(&ValidatorSet::from_genesis(genesis)),
        );
        let earlier_attempts =
            predecessor.retirement_quorums.iter().filter(|quorum| quorum.chain_id != predecessor.chain_id);
        chains.extend(earlier_attempts.map(|quorum| (quorum.chain_id, quorum.members.clone())));
    }
    chains.into_iter().collect()
}

fn write_genesis(
    directory: &Path,
    successor: Successor,
    tables: PackedTables,
    previous_peers: &[String],
) -> Result<RecoveryReport> {
    let Successor { genesis, members, cancelled_set_number, .. } = successor;
    let peers = Vec::from_iter(members.iter().map(|(id, member)| match member.address.is_empty() {
        true => previous_peers.get(id.to_index()).cloned().unwrap_or_default(),
        false => String::from_utf8_lossy(&member.address).into(),
    }));
    let snapshot = PackedSnapshot { header: SnapshotHeader::from_genesis(&genesis), tables };
    GenesisState::write_snapshot(snapshot, &directory.join(SNAPSHOT_FILE))?;
    for (name, text) in [
        (GENESIS_FILE, serde_json::to_string_pretty(&genesis)?),
        (PEERS_FILE, serde_json::to_string_pretty(&peers)?),
    ] {
        mesa_files::replace_file(&directory.join(name), (text + "\n").as_bytes())?;
    }
    mesa_files::create_directory(&directory.join(STATEMENT_DIRECTORY))?;
    let quorums = genesis.predecessor.iter().flat_map(|predecessor| &predecessor.retirement_quorums);
    Ok(RecoveryReport {
        chain_id: genesis.compute_chain_id(),
        statement_stakes: quorums.map(|quorum| compute_statement_stake(&genesis, quorum)).collect(),
        predecessor: genesis.predecessor.expect("a successor has a predecessor"),
        previous_validator_ids: members.iter().map(|(id, _)| *id).collect(),
        cancelled_set_number,
        missing_heights: Vec::new(),
        losses: Vec::new(),
    })
}

fn copy_file(source: &Path, target: &Path) -> Result<()> {
    let copy = || {
        let mut file = mesa_files::PendingFile::create(target)?;
        std::io::copy(&mut std::fs::File::open(source)?, file.get_writer())?;
        file.commit_file()
    };
    copy().with_context(|| format!("cannot copy {}", source.display()))
}
