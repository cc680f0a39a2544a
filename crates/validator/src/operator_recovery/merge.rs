//! Derives the plan and the validator sets from the exports alone, so every operator gets the same result.

use std::collections::BTreeSet;

use anyhow::{Context, anyhow, bail, ensure};
use mesa_consensus::{CommitteeAuthenticator, Protocol, RestartError, RestartPlan};
use mesa_crypto::{Committee, SetHistory};
use mesa_types::Slot;

use super::{RestartExport, RestartOptions, SET_PROOFS_REMEDY};
use crate::identity::Identity;
use crate::membership::list_members;

pub(super) struct MergedExports {
    pub plan: RestartPlan,
    /// The sets that the plan's chain has scheduled.
    pub sets: SetHistory,
    /// The plan's certified slot, or the highest one that the operators have agreed to give up.
    pub max_slot: Slot,
}

pub(super) fn merge_exports(
    identity: &Identity,
    exports: &[RestartExport],
    options: &RestartOptions,
) -> anyhow::Result<MergedExports> {
    ensure!(!exports.is_empty(), "there are 0 restart exports, expected at least 1");
    let decode_point = |export: &RestartExport| {
        export.decode_point(&identity.chain_id).with_context(|| export.describe_invalid())
    };
    let points = exports.iter().map(decode_point).collect::<anyhow::Result<Vec<_>>>()?;
    let exported_sets = merge_sets(identity, exports)?;
    let protocol = Protocol::new(&identity.genesis).with_proofs(exported_sets.list_proofs(1));
    let authenticator = CommitteeAuthenticator::new(exported_sets.get_latest(), identity.keys.clone());
    let plan = RestartPlan::new(&protocol, &authenticator, &points, options.approved_version).map_err(
        |(index, error)| {
            describe_plan_error(
                &exports[index],
                error,
                RestartPlan::find_held_slot(identity.chain_id, &points),
            )
        },
    )?;

    let slot = plan.get_certified_slot();
    let history_slot =
        exports.iter().filter_map(|export| export.history_tip?.get_abandoned_slot(&plan)).max();
    let mut abandoned_slot = plan.get_abandoned_slot().max(history_slot);
    let sets = SetHistory::new(identity.sets.get_committee(Slot(0)));
    for proof in exported_sets.list_proofs(1) {
        if plan.is_set_abandoned(&proof) {
            abandoned_slot =
                abandoned_slot.max(Some(proof.confirmation.vote.slot).filter(|other| *other > slot));
            break;
        }
        sets.append_proof(proof)?;
    }

    // While a change is pending, the members of both sets may hold the highest certificate.
    let committees = [sets.get_committee(slot), sets.get_latest()];
    check_listing(&exported_sets.get_latest(), &committees.each_ref().map(AsRef::as_ref), exports, options)?;
    match (abandoned_slot, options.accepted_slot) {
        (_, Some(accepted)) => {
            ensure!(
                accepted == slot,
                "--accept-slot is {accepted}, expected {slot}, the highest slot that the exports hold"
            )
        }
        (Some(abandoned), None) => bail!(
            "slot {abandoned} is certified, but the exports hold blocks only up to slot {slot}. Add any missing export, \
             or restore the network from an archive that has the later blocks. To give them up, every operator passes --accept-slot {slot}"
        ),
        (None, None) => {}
    }
    // Validators that keep a certificate without its block would wait for that block forever.
    let is_needed =
        abandoned_slot.is_some() || !committees.iter().all(|committee| has_quorum(committee, exports));
    ensure!(is_needed, "the survivors are a quorum; start every validator normally");
    Ok(MergedExports { plan, sets, max_slot: abandoned_slot.unwrap_or(slot) })
}

/// Verifies the set proofs of `exports`, and returns the longest sequence.
fn merge_sets(identity: &Identity, exports: &[RestartExport]) -> anyhow::Result<SetHistory> {
    let sets = SetHistory::new(identity.sets.get_committee(Slot(0)));
    for export in exports {
        for proof in export.iter_set_proofs() {
            let proof = proof.with_context(|| export.describe_invalid())?;
            let number = proof.set.number;
            sets.append_proof(proof.clone()).with_context(|| export.describe_invalid())?;
            ensure!(
                *sets.get_committee(proof.set.start_slot).get_set() == proof.set,
                "the export of validator {} has another validator set {number} than an earlier one. Empty the data \
                 directory of the validator that missed an earlier restart, and list it as lost",
                export.validator
            );
        }
    }
    Ok(sets)
}

/// Checks that every member of `committees` is exported or lost. Any other validator of `latest` may be, such as a
/// removed one that still has its blocks.
fn check_listing(
    latest: &Committee,
    committees: &[&Committee],
    exports: &[RestartExport],
    options: &RestartOptions,
) -> anyhow::Result<()> {
    for RestartExport { validator, key, .. } in exports {
        ensure!(
            committees.iter().chain([&latest]).any(|committee| committee.get_key(*validator) == Some(*key)),
            "key {key} no longer has the id {validator}; omit its export"
        );
    }
    let mut listed = BTreeSet::new();
    for validator in exports.iter().map(|export| &export.validator).chain(&options.lost_validators) {
        ensure!(
            latest.get_key(*validator).is_some() && listed.insert(*validator),
            "validator {validator} is listed twice or is not in the validator set"
        );
    }
    let mut members = committees.iter().flat_map(|committee| list_members(committee));
    if let Some(validator) = members.find(|member| !listed.contains(member)) {
        bail!(
            "validator {validator} has no export and is not listed as lost; its disk may hold the highest certificate"
        );
    }
    Ok(())
}

fn has_quorum(committee: &Committee, exports: &[RestartExport]) -> bool {
    let survivors = exports.iter().filter(|export| export.is_intact);
    let members = survivors.filter_map(|export| committee.find_validator(&export.key));
    members.map(|member| committee.get_stake(member)).sum::<u64>() >= committee.get_quorum_stake()
}

fn describe_plan_error(export: &RestartExport, error: RestartError, held_slot: Slot) -> anyhow::Error {
    let validator = export.validator;
    match error {
        RestartError::UnprovenRulesVersion { .. } => anyhow!(
            "{error}; every operator must pass --rules-version with the highest version that a quorum approved"
        ),
        RestartError::AheadOfPlan { actual, .. } => anyhow!(
            "validator {validator} cannot resume: {error}, because no export holds all the blocks between them. Add any \
             missing export, or restore the network from an archive that has the later blocks. To give them up, back up \
             its data directory, which may have their only copy, and export it with --truncate-log {}. If that \
             truncates nothing, move away the data directory of validator {validator} and list it as lost",
            held_slot.min(Slot(actual.0 - 1))
        ),
        RestartError::ConflictingChain { .. } => anyhow!(
            "validator {validator} cannot resume: {error}. One of the two chains missed an earlier restart; empty the data \
             directories that hold it, and list their validators as lost"
        ),
        RestartError::InvalidCertificate { .. }
        | RestartError::InvalidTimeoutCertificate { .. }
        | RestartError::InvalidBlock { .. } => anyhow!(
            "the export of validator {validator} is invalid: {error}. {SET_PROOFS_REMEDY}, and export it again. Otherwise \
             list it as lost"
        ),
        error => anyhow::Error::new(error).context(export.describe_invalid()),
    }
}
