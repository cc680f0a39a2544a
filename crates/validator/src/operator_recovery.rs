//! The operator procedures that change the signer state of a stopped validator. `docs/storage.md` has the steps.
//!
//! After 1/3 or more of stake lost its disk (rule R4), each validator that still has blocks exports what it holds,
//! and every validator applies all exports.

mod admission;
mod applied_exports;
mod export;
mod merge;
mod truncation;

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use mesa_consensus::{
    CommitteeAuthenticator, Proposal, RestartError, RestartPlan, RestartPoint, SafetyState, StoredChain,
};
use mesa_crypto::Committee;
use mesa_storage::{
    BlockLog, DataDirectory, DirectoryOwner, LogReader, LogRecord, LogReplay, StoredSnapshot,
    find_last_history_block,
};
use mesa_types::{ChainId, Hash, Slot, ValidatorId};
use serde::Serialize;

use self::admission::Witness;
pub(crate) use self::admission::{AdmissionRequest, AppliedPlan};
use self::applied_exports::AppliedExports;
use self::export::HistoryTip;
pub use self::export::RestartExport;
use self::merge::{MergedExports, merge_exports};
pub use self::truncation::truncate_log;
use crate::Config;
use crate::identity::Identity;
use crate::restore::{decode_safety_state, verify_snapshot_file};

/// The number of hexadecimal digits of a plan's digest that operators compare.
const PLAN_ID_LENGTH: usize = 16;
/// Without its set proofs, a disk has neither the id of a joined validator nor the keys of its certificates.
const SET_PROOFS_REMEDY: &str = "If its file validator-sets is damaged or missing, copy that file from any validator \
                                 or archive, or start the validator until it has rebuilt the file";

/// The choices that every operator must make alike.
#[derive(Clone, Debug, Default)]
pub struct RestartOptions {
    /// The validators without an export.
    pub lost_validators: Vec<ValidatorId>,
    /// See [`mesa_consensus::RestartPlan::new`].
    pub approved_version: Option<u8>,
    /// The slot to resume from, if a higher one is certified but no export holds its block.
    pub accepted_slot: Option<Slot>,
}

/// The plan that a validator has stored.
#[derive(Clone, Debug, Serialize)]
pub struct AppliedRestart {
    /// The slot of the certified block from which the chain resumes.
    pub certified_slot: Slot,
    /// Equal for validators that resume alike.
    pub plan_id: String,
    /// The survivor that must run before the validators that have lost their signer state can resume the ledger.
    pub witness: Option<ValidatorId>,
}

fn lock_directory(config: &Config, identity: &Identity) -> anyhow::Result<DataDirectory> {
    DataDirectory::open(&config.data_directory, identity.chain_id).context("stop the validator first")
}

/// Like [`Identity::load`], with the remedy for lost set proofs.
fn load_exporter(config: &Config) -> anyhow::Result<Identity> {
    let identity = Identity::read_files(config)?;
    let (key, latest) = (identity.keys.get_public_key(), identity.sets.get_latest());
    let validator = latest.find_validator(&key).with_context(|| {
        format!(
            "key {key} of {} is not in validator set {}, the last one in {}. {SET_PROOFS_REMEDY}, and export it again. \
             If the directory is empty, list it as lost",
            config.key_file.display(),
            latest.get_set().number,
            config.data_directory.display()
        )
    })?;
    Ok(Identity { validator, ..identity })
}

/// What the directory of a stopped validator holds.
struct Disk {
    log: BlockLog,
    state: Option<SafetyState>,
    point: RestartPoint,
    has_blocks: bool,
    history_tip: Option<HistoryTip>,
    /// See [`StoredChain::get_replayed_heights`].
    replayed_heights: RangeInclusive<u64>,
}

impl Disk {
    /// Reads the snapshot and the log that a start would. If the log has no certificate from that snapshot on, the point
    /// comes from an earlier snapshot or from genesis, and only its `min_slot` from the highest snapshot.
    fn read(directory: &DataDirectory, identity: &Identity) -> anyhow::Result<Self> {
        let (chain_id, snapshots) = (identity.chain_id, directory.list_snapshots()?);
        let valid_snapshots = snapshots.iter().filter(|stored| verify_snapshot_file(&stored.path).is_ok());
        let mut bases = valid_snapshots.map(Some).chain([None]);
        let get_height = |base: Option<&StoredSnapshot>| base.map_or(0, |stored| stored.header.height);
        let base = bases.next().flatten();
        BlockLog::recover_salts(directory, get_height(base))?;
        BlockLog::correct_proposals(directory, get_height(base), |bytes| {
            Some(Proposal::decode(&chain_id, bytes).ok()?.block.get_id())
        })?;
        let (log, stored) = BlockLog::open(directory, get_height(base))?;
        let state = decode_safety_state(stored.safety_state, &chain_id)?;
        let history_tip = find_last_history_block(directory, u64::MAX)?
            .map(|last| HistoryTip { slot: last.slot, block_id: last.block_id });
        let read_chain = |base, records| read_stored_chain(chain_id, base, snapshots.first(), records);
        let chain = read_chain(base, stored.records)?;
        let (has_blocks, replayed_heights) = (chain.has_blocks(), chain.get_replayed_heights());
        let (point, state) = build_point(identity, &chain, &log.get_reader(), state)?;
        let mut disk = Self { log, state, point, has_blocks, history_tip, replayed_heights };

        while disk.point.certificate.get_slot() == Slot::GENESIS
            && let Some(base) = bases.next()
        {
            let (reader, records) = BlockLog::read_records(directory, get_height(base))?;
            let chain = read_chain(base, records)?;
            let (point, state) = build_point(identity, &chain, &reader, disk.state.clone())?;
            if point.certificate.get_slot() > Slot::GENESIS {
                disk = Self { point, state, replayed_heights: chain.get_replayed_heights(), ..disk };
            }
        }
        if disk.get_intact_state().is_none() {
            let mut states = stored.readable_states.iter().rev().flat_map(|bytes| SafetyState::decode(bytes));
            if let Some(state) = states.find(|state| !state.is_recovering()) {
                disk.point.add_state_certificate(&state);
            }
        }
        Ok(disk)
    }

    /// Returns the signer state, unless it is lost or only marks a recovery (rule R3).
    fn get_intact_state(&self) -> Option<&SafetyState> {
        self.state.as_ref().filter(|state| !state.is_recovering())
    }
}

fn read_stored_chain(
    chain_id: ChainId,
    base: Option<&StoredSnapshot>,
    highest_snapshot: Option<&StoredSnapshot>,
    records: LogReplay,
) -> anyhow::Result<StoredChain> {
    let ancestors = base.iter().flat_map(|stored| stored.sidecar.ancestors.iter().rev());
    let mut chain = StoredChain::new(chain_id, &Vec::from_iter(ancestors.map(|block| block.header)));
    if let Some(stored) = highest_snapshot {
        chain.set_highest_snapshot(stored.header.slot, stored.sidecar.finality.clone());
    }
    for record in records {
        match record? {
            LogRecord::Proposal { bytes, .. } => chain.add_proposal(&Proposal::decode(&chain_id, bytes)?),
            LogRecord::Confirmation { confirmation, .. } => chain.add_confirmation(confirmation),
            LogRecord::SafetyState(_) | LogRecord::ProposalParts { .. } => {}
        }
    }
    Ok(chain)
}

/// Returns the point of `chain`, and `state` unless it counts as lost.
fn build_point(
    identity: &Identity,
    chain: &StoredChain,
    reader: &LogReader,
    state: Option<SafetyState>,
) -> Result<(RestartPoint, Option<SafetyState>), RestartError> {
    let read_proposal =
        |block_id| Proposal::decode(&identity.chain_id, reader.read_proposal(&block_id).ok()??).ok();
    let authenticator = CommitteeAuthenticator::new(identity.sets.get_latest(), identity.keys.clone());
    match chain.build_point(&identity.build_protocol(), &authenticator, state.as_ref(), read_proposal) {
        // A damaged log can keep its state without a block that it has acked. It still contributes its other blocks.
        Err(RestartError::MissingBlock { .. }) if state.is_some() => {
            build_point(identity, chain, reader, None)
        }
        result => Ok((result?, state)),
    }
}

/// Ends the recorded halt of a stopped validator (rule H1), and returns its reason.
pub fn clear_halt(config: &Config) -> anyhow::Result<String> {
    let identity = Identity::load(config)?;
    let directory = lock_directory(config, &identity)?;
    let (mut log, stored) = BlockLog::open_for_signer(&directory, u64::MAX)?;
    let state = decode_safety_state(stored.safety_state, &identity.chain_id)?;
    directory.bind_owner(DirectoryOwner::Validator(identity.validator))?;
    let mut state = state.context("the signer state is lost")?;
    let reason = state.get_halt().context("the validator is not halted")?.to_string();
    state.clear_halt();
    log.append_records(&[LogRecord::SafetyState(state.encode().into())])?;
    Ok(reason)
}

/// Reads the restart point of a stopped validator that has its signer state or blocks.
pub fn export_restart_point(config: &Config) -> anyhow::Result<RestartExport> {
    let identity = load_exporter(config)?;
    let (validator, directory) = (identity.validator, lock_directory(config, &identity)?);
    let disk = Disk::read(&directory, &identity)?;
    directory.bind_owner(DirectoryOwner::Validator(validator))?;
    let state = disk.get_intact_state();
    ensure!(
        state.is_some() || disk.has_blocks || disk.history_tip.is_some(),
        "validator {validator} lost its signer state and has no blocks; list it as lost"
    );
    // Validators that applied different plans must be able to repeat the procedure.
    let is_intact = state.is_some_and(|state| !state.is_restart_pending());
    Ok(RestartExport::new(&identity, &disk.point, disk.history_tip, is_intact))
}

/// Sets a stopped validator to resume from the highest certified block that the exports in `files` hold. If it fails,
/// the validator's blocks, sets and signer state are unchanged.
pub fn apply_restart_points(
    config: &Config,
    files: &[PathBuf],
    options: &RestartOptions,
) -> anyhow::Result<AppliedRestart> {
    let exports = files.iter().map(|path| RestartExport::read(path)).collect::<anyhow::Result<Vec<_>>>()?;
    let identity = Identity::read_files(config)?;
    let directory = lock_directory(config, &identity)?;
    let MergedExports { plan, sets, max_slot } = merge_exports(&identity, &exports, options)?;
    let (key, latest) = (identity.keys.get_public_key(), sets.get_latest());
    let validator = latest.find_validator(&key).with_context(|| {
        format!(
            "key {key} is not in validator set {}, with which the chain resumes; empty {}, and apply nothing here",
            latest.get_set().number,
            config.data_directory.display()
        )
    })?;
    let identity = Identity { sets, validator, ..identity };

    let mut disk = Disk::read(&directory, &identity)?;
    plan.check_disk(validator, &disk.point, disk.state.as_ref())
        .map_err(|error| describe_disk_error(config, &error))?;
    if let Some(actual) = disk.history_tip.and_then(|tip| tip.get_abandoned_slot(&plan))
        && actual > max_slot
    {
        let error = RestartError::AheadOfPlan { actual, expected: max_slot };
        return Err(describe_disk_error(config, &error));
    }
    let last_history_height = find_last_kept_height(config, &directory, &plan)?;
    if let Some(export) = exports.iter().find(|export| export.key == key) {
        // An earlier call has replaced the signer state's certificate, which the log may lack, by the plan's higher one.
        let is_replaced = export.certified_slot < plan.get_certified_slot()
            && disk.get_intact_state().is_some_and(|state| {
                state.is_restart_pending() && state.get_certified_slot() == plan.get_certified_slot()
            });
        ensure!(
            (export.certified_slot <= disk.point.certificate.get_slot() || is_replaced)
                && (!export.is_intact || disk.get_intact_state().is_some()),
            "this disk has lost data since its export; export every validator again, and list this one as lost if its export fails"
        );
    }
    let applied_exports = AppliedExports::open(&config.key_file, files, key, &exports)?;
    if disk.get_intact_state().is_none() {
        applied_exports.check_unused()?;
    }
    let applied_plan = AppliedPlan::read(directory.get_path(), validator)?;

    let witness = select_witness(&latest, &exports);
    directory.bind_owner(DirectoryOwner::Validator(validator))?;
    mesa_storage::truncate_history(&directory, last_history_height)?;
    let is_rebuilt = disk.get_intact_state().is_none();
    let state = plan.build_state(disk.state);
    applied_plan.record_plan(plan.get_certified_slot(), state.get_fence(), witness, is_rebuilt)?;
    mesa_storage::write_set_proofs(directory.get_path(), &identity.sets.list_proofs(1))?;
    let proposals = plan.get_proposals().iter().map(|proposal| LogRecord::Proposal {
        block_id: proposal.block.get_id(),
        height: proposal.block.get_header().height,
        bytes: proposal.encode(),
    });
    let state = LogRecord::SafetyState(state.encode().into());
    disk.log.append_records(&proposals.chain([state]).collect::<Vec<_>>())?;
    applied_exports.record_use()?;
    let digest =
        Hash::digest(&[&plan.compute_digest().0, &witness.map_or(Hash::ZERO, |witness| witness.export_id).0]);
    Ok(AppliedRestart {
        certified_slot: plan.get_certified_slot(),
        plan_id: digest.to_string()[..PLAN_ID_LENGTH].to_owned(),
        witness: witness.map(|witness| witness.validator),
    })
}

/// Returns the height above which the history must not keep a block, because the chain of `plan` may have another one.
fn find_last_kept_height(
    config: &Config,
    directory: &DataDirectory,
    plan: &RestartPlan,
) -> anyhow::Result<u64> {
    let mut height = plan.get_certified_height();
    while let Some(stored) = find_last_history_block(directory, height)? {
        match plan.find_block_id(stored.height) {
            Some(expected) if expected != stored.block_id => height = stored.height - 1,
            // The chains fork below the plan's known ancestors.
            None if height < plan.get_certified_height() => {
                let error =
                    RestartError::ConflictingChain { height: height + 1, slot: plan.get_certified_slot() };
                return Err(describe_disk_error(config, &error));
            }
            _ => break,
        }
    }
    Ok(height)
}

/// Returns the exporter with the lowest id, among the members of `latest` if any has an export.
fn select_witness(latest: &Committee, exports: &[RestartExport]) -> Option<Witness> {
    let witnesses = exports.iter().filter_map(|export| {
        Some(Witness { validator: latest.find_validator(&export.key)?, export_id: export.compute_id() })
    });
    witnesses.min_by_key(|witness| (latest.get_stake(witness.validator) == 0, witness.validator))
}

/// Adds the remedy to an error of [`mesa_consensus::RestartPlan::check_disk`].
fn describe_disk_error(config: &Config, error: &RestartError) -> anyhow::Error {
    let path = config.data_directory.display();
    match error {
        RestartError::AheadOfPlan { .. } => anyhow!(
            "{error}; the exports are out of date, or lack this disk. Export every validator again, this one too, and \
             apply the new files everywhere. {SET_PROOFS_REMEDY} first. If the ledger has resumed without this validator, empty {path} and start it instead"
        ),
        _ => anyhow!(
            "{error}; this disk or the export of that slot missed an earlier restart. Empty the data directory of the \
             validator that missed it, list that validator as lost, and apply the other exports everywhere"
        ),
    }
}
