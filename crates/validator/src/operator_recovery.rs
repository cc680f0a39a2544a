//! The operator procedures that change the signer state of a stopped validator. `docs/storage.md` has the steps.
//!
//! After 1/3 or more of stake lost its disk (rule R4), each survivor exports its highest certificates and its last
//! acked blocks, and every validator applies all exports.

use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};
use mesa_consensus::{CommitteeAuthenticator, Proposal, RestartError, RestartPlan, RestartPoint};
use mesa_crypto::Committee;
use mesa_storage::{BlockLog, DataDirectory, DirectoryOwner, LogRecord, RecoveredLog};
use mesa_types::{ChainId, SetProof, Slot, ValidatorId};
use serde::{Deserialize, Serialize};

use crate::Config;
use crate::identity::Identity;
use crate::membership::list_members;
use crate::restore::decode_safety_state;

/// What one surviving validator contributes to a restart.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RestartExport {
    /// The network.
    pub chain_id: ChainId,
    /// The survivor.
    pub validator: ValidatorId,
    /// The slot of its highest block certificate, for the operators' information.
    pub certified_slot: Slot,
    /// Its encoded restart point, which carries the format version.
    #[serde(with = "hex")]
    point: Vec<u8>,
    /// The encoded proofs of the validator sets, in hex. A validator that lost its disk has none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    set_proofs: Vec<String>,
}

/// Opens the log of a stopped validator. It reads only the blocks above `above_height`.
fn open_log(
    config: &Config,
    identity: &Identity,
    above_height: u64,
) -> anyhow::Result<(BlockLog, RecoveredLog)> {
    let directory =
        DataDirectory::open(&config.data_directory, identity.chain_id).context("stop the validator first")?;
    let opened = BlockLog::open(&directory, above_height)?;
    decode_safety_state(opened.1.safety_state.clone(), &identity.chain_id)?;
    directory.bind_owner(DirectoryOwner::Validator(identity.validator))?;
    Ok(opened)
}

/// Ends the recorded halt of a stopped validator (rule H1), and returns its reason.
pub fn clear_halt(config: &Config) -> anyhow::Result<String> {
    let identity = Identity::load(config)?;
    let (mut log, stored) = open_log(config, &identity, u64::MAX)?;
    let mut state =
        decode_safety_state(stored.safety_state, &identity.chain_id)?.context("the signer state is lost")?;
    let reason = state.get_halt().context("the validator is not halted")?.to_string();
    state.clear_halt();
    log.append_records(&[LogRecord::SafetyState(state.encode().into())])?;
    Ok(reason)
}

/// Reads the restart point of a stopped validator whose disk survived.
pub fn export_restart_point(config: &Config) -> anyhow::Result<RestartExport> {
    let identity = Identity::load(config)?;
    let (chain_id, validator) = (identity.chain_id, identity.validator);
    let stored_state = open_log(config, &identity, u64::MAX)?.1.safety_state;
    let state = decode_safety_state(stored_state, &chain_id)?
        .with_context(|| format!("validator {validator} lost its signer state; list it as lost"))?;
    let (_log, stored) = open_log(config, &identity, state.get_root_height())?;
    let mut proposals = Vec::new();
    for record in stored.records {
        if let LogRecord::Proposal { bytes, .. } = record? {
            proposals.push(Proposal::decode(&chain_id, bytes)?);
        }
    }
    let point = RestartPoint::new(&state, &proposals)?;
    Ok(RestartExport {
        chain_id,
        validator,
        certified_slot: point.certificate.get_slot(),
        point: point.encode(),
        set_proofs: identity.sets.list_proofs(1).iter().map(|proof| hex::encode(proof.encode())).collect(),
    })
}

/// Sets a stopped validator to resume from the highest certificate of `exports`, and returns that slot.
/// Every validator must be in exactly one of `exports` and `lost_validators`. [`RestartPlan::new`] describes `approved_version`.
pub fn apply_restart_points(
    config: &Config,
    exports: &[RestartExport],
    lost_validators: &[ValidatorId],
    approved_version: Option<u8>,
) -> anyhow::Result<Slot> {
    import_set_proofs(config, exports)?;
    let identity = Identity::load(config)?;
    let plan = merge_exports(&identity, exports, lost_validators, approved_version)?;
    let slot = plan.get_certified_slot();
    let (mut log, stored) = open_log(config, &identity, u64::MAX)?;
    let existing = decode_safety_state(stored.safety_state, &identity.chain_id)?;
    if let Some(own_slot) = existing.as_ref().map(|state| state.get_certified_slot()) {
        ensure!(
            own_slot <= slot,
            "this disk has a certificate for slot {own_slot}, expected at most {slot}; the exports are out of date"
        );
    }
    let proposals = plan.get_proposals().iter().map(|proposal| LogRecord::Proposal {
        block_id: proposal.block.get_id(),
        height: proposal.block.get_header().height,
        bytes: proposal.encode(),
    });
    let state = LogRecord::SafetyState(plan.build_state(&identity.chain_id, existing).encode().into());
    log.append_records(&proposals.chain([state]).collect::<Vec<_>>())?;
    Ok(slot)
}

/// Stores the verified set proofs of `exports` that the data directory lacks.
fn import_set_proofs(config: &Config, exports: &[RestartExport]) -> anyhow::Result<()> {
    let Identity { sets, chain_id, .. } = Identity::read_files(config)?;
    let mut has_new_set = false;
    for export in exports {
        for text in &export.set_proofs {
            let append_proof =
                || anyhow::Ok(sets.append_proof(SetProof::decode(&hex::decode(text)?)?.into())?);
            has_new_set |= append_proof().with_context(|| describe_export(export))?;
        }
    }
    if has_new_set {
        let directory =
            DataDirectory::open(&config.data_directory, chain_id).context("stop the validator first")?;
        mesa_storage::write_set_proofs(directory.get_path(), &sets.list_proofs(1))?;
    }
    Ok(())
}

fn describe_export(export: &RestartExport) -> String {
    format!("the export of validator {} is invalid; export it again, or list it as lost", export.validator)
}

fn merge_exports(
    identity: &Identity,
    exports: &[RestartExport],
    lost_validators: &[ValidatorId],
    approved_version: Option<u8>,
) -> anyhow::Result<RestartPlan> {
    // While a change is pending, the members of both sets may hold the highest certificate.
    let certified_slot = exports.iter().map(|export| export.certified_slot).max().unwrap_or_default();
    let (committee, latest) = (identity.sets.get_committee(certified_slot), identity.sets.get_latest());
    let mut unlisted = BTreeSet::from_iter([list_members(&committee), list_members(&latest)].concat());
    for validator in exports.iter().map(|export| &export.validator).chain(lost_validators) {
        ensure!(
            unlisted.remove(validator),
            "validator {validator} is listed twice or is not in the validator set"
        );
    }
    if let Some(validator) = unlisted.first() {
        bail!(
            "validator {validator} has no export and is not listed as lost; its disk may hold the highest certificate"
        );
    }
    let has_quorum = |committee: &Committee| {
        exports.iter().map(|export| committee.get_stake(export.validator)).sum::<u64>()
            >= committee.get_quorum_stake()
    };
    ensure!(
        !(has_quorum(&committee) && has_quorum(&latest)),
        "the survivors are a quorum; start every validator normally"
    );
    ensure!(!exports.is_empty(), "there are 0 restart exports, expected at least 1");
    let decode_point = |export: &RestartExport| {
        let expected = identity.chain_id;
        ensure!(export.chain_id == expected, "its chain is {}, expected {expected}", export.chain_id);
        Ok(RestartPoint::decode(&expected, &export.point)?)
    };
    let points = exports.iter().map(|export| decode_point(export).with_context(|| describe_export(export)));
    let points = points.collect::<anyhow::Result<Vec<_>>>()?;
    let authenticator = CommitteeAuthenticator::new(latest, identity.keys.clone());
    match RestartPlan::new(&identity.build_protocol(), &authenticator, &points, approved_version) {
        Err((_, error @ RestartError::UnprovenRulesVersion { .. })) => {
            bail!(
                "{error}; every operator must pass --rules-version with the highest version that a quorum approved"
            )
        }
        plan => {
            plan.map_err(|(index, error)| anyhow::Error::new(error).context(describe_export(&exports[index])))
        }
    }
}
