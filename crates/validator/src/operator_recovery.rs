//! The operator procedures that change the signer state of a stopped validator. `docs/storage.md` has the steps.
//!
//! After 1/3 or more of stake lost its disk (rule R4), each survivor exports its highest certificates and every
//! validator applies all exports.

use std::collections::BTreeSet;

use anyhow::{Context, bail, ensure};
use mesa_consensus::{BlockCertificate, RestartPoint, SafetyState, Statement, Timeout};
use mesa_crypto::Committee;
use mesa_storage::{BlockLog, DataDirectory, LogRecord, StoredSafetyState};
use mesa_types::{ChainId, Slot, ValidatorId};
use serde::{Deserialize, Serialize};

use crate::Config;
use crate::identity::Identity;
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
}

/// Opens the log of a stopped validator without reading its blocks.
fn open_log(config: &Config, identity: &Identity) -> anyhow::Result<(BlockLog, StoredSafetyState)> {
    let directory =
        DataDirectory::open(&config.data_directory, identity.chain_id).context("stop the validator first")?;
    let (log, recovered) = BlockLog::open(&directory, u64::MAX)?;
    Ok((log, recovered.safety_state))
}

/// Ends the recorded halt of a stopped validator (rule H1), and returns its reason.
pub fn clear_halt(config: &Config) -> anyhow::Result<String> {
    let identity = Identity::load(config)?;
    let (mut log, stored) = open_log(config, &identity)?;
    let mut state = decode_safety_state(stored, &identity.chain_id)?.context("the signer state is lost")?;
    let reason = state.get_halt().context("the validator is not halted")?.to_string();
    state.clear_halt();
    log.append_records(&[LogRecord::SafetyState(state.encode().into())])?;
    Ok(reason)
}

/// Reads the restart point of a stopped validator whose disk survived.
pub fn export_restart_point(config: &Config) -> anyhow::Result<RestartExport> {
    let identity = Identity::load(config)?;
    let (_, stored) = open_log(config, &identity)?;
    let state = decode_safety_state(stored, &identity.chain_id)?;
    let point = state
        .with_context(|| format!("validator {} lost its signer state; list it as lost", identity.validator))?
        .to_restart_point();
    let (chain_id, validator) = (identity.chain_id, identity.validator);
    Ok(RestartExport {
        chain_id,
        validator,
        certified_slot: point.certificate.get_slot(),
        point: point.encode(),
    })
}

/// Sets a stopped validator to resume from the highest certificate of `exports`, and returns that slot.
/// Every validator must be in exactly one of `exports` and `lost_validators`.
pub fn apply_restart_points(
    config: &Config,
    exports: &[RestartExport],
    lost_validators: &[ValidatorId],
) -> anyhow::Result<Slot> {
    let identity = Identity::load(config)?;
    let point = merge_exports(&identity.committee, exports, lost_validators)?;
    let slot = point.certificate.get_slot();
    let (mut log, stored) = open_log(config, &identity)?;
    let existing = decode_safety_state(stored, &identity.chain_id)?;
    if let Some(own_slot) = existing.as_ref().map(|state| state.to_restart_point().certificate.get_slot()) {
        ensure!(
            own_slot <= slot,
            "this disk has a certificate for slot {own_slot}, expected at most {slot}; the exports are out of date"
        );
    }
    let state = SafetyState::from_restart_point(&identity.chain_id, existing, point);
    log.append_records(&[LogRecord::SafetyState(state.encode().into())])?;
    Ok(slot)
}

fn merge_exports(
    committee: &Committee,
    exports: &[RestartExport],
    lost_validators: &[ValidatorId],
) -> anyhow::Result<RestartPoint> {
    let mut unlisted: BTreeSet<_> =
        (0..committee.get_validator_count()).map(|index| ValidatorId(index as u16)).collect();
    for validator in exports.iter().map(|export| &export.validator).chain(lost_validators) {
        ensure!(unlisted.remove(validator), "validator {validator} is listed twice or is not in the genesis");
    }
    if let Some(validator) = unlisted.first() {
        bail!(
            "validator {validator} has no export and is not listed as lost; its disk may hold the highest certificate"
        );
    }
    let surviving_stake: u64 = exports.iter().map(|export| committee.get_stake(export.validator)).sum();
    ensure!(
        surviving_stake < committee.get_quorum_stake(),
        "the survivors are a quorum; start every validator normally"
    );
    let decode_point = |export: &RestartExport| {
        let expected = committee.get_chain_id();
        ensure!(export.chain_id == expected, "its chain is {}, expected {expected}", export.chain_id);
        let point = RestartPoint::decode(&export.point)?;
        verify_point(committee, &point).map(|()| point)
    };
    let points = exports.iter().map(|export| {
        decode_point(export)
            .with_context(|| format!("the export of validator {} is invalid", export.validator))
    });
    points
        .collect::<anyhow::Result<Vec<_>>>()?
        .into_iter()
        .reduce(RestartPoint::merge_points)
        .context("no validator survives")
}

fn verify_point(committee: &Committee, point: &RestartPoint) -> anyhow::Result<()> {
    verify_certificate(committee, &point.certificate)?;
    let Some(proof) = &point.timeout_certificate else { return Ok(()) };
    verify_certificate(committee, &proof.certificate)?;
    let mut signers = BTreeSet::new();
    for (high_slot, group) in &proof.groups {
        let digest =
            Timeout { window: proof.window, high_slot: *high_slot }.compute_digest(&committee.get_chain_id());
        committee.verify_aggregate(Timeout::DOMAIN, &digest, group)?;
        signers.extend(group.signers.iter());
    }
    let stake: u64 = signers.into_iter().map(|signer| committee.get_stake(signer)).sum();
    ensure!(
        stake >= committee.get_quorum_stake(),
        "the timeout certificate has stake {stake}, expected a quorum"
    );
    Ok(())
}

fn verify_certificate(committee: &Committee, certificate: &BlockCertificate) -> anyhow::Result<()> {
    let chain_id = committee.get_chain_id();
    match certificate {
        BlockCertificate::Genesis(block_id) => {
            ensure!(block_id.0 == chain_id.0, "the genesis block is {block_id}, expected {chain_id}")
        }
        BlockCertificate::Acks(ack, quorum) => {
            committee.verify_quorum(mesa_consensus::Ack::DOMAIN, &ack.compute_digest(&chain_id), quorum)?
        }
        BlockCertificate::Votes(confirmation) => committee.verify_confirmation(confirmation)?,
    }
    Ok(())
}
