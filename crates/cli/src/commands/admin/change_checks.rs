//! Refuses changes that the ledger would accept, but after which it would stop or lose history.

use anyhow::{bail, ensure};
use mesa_api::{Status, ValidatorCondition};
use mesa_consensus::MAX_FULL_MESH_VALIDATORS;
use mesa_overlay::Grid;
use mesa_types::{Genesis, ValidatorId, ValidatorSet};

fn list_members(set: &ValidatorSet) -> Vec<ValidatorId> {
    let rows = (0..=u16::MAX).map(ValidatorId).zip(&set.members);
    rows.filter(|(_, member)| member.info.stake > 0).map(|(id, _)| id).collect()
}

/// Fails if the overlay of a network of `genesis_count` validators would not link all members of `next`.
pub fn check_connectivity(genesis_count: usize, next: &ValidatorSet) -> anyhow::Result<()> {
    if genesis_count <= MAX_FULL_MESH_VALIDATORS {
        return Ok(());
    }
    let grid = Grid::new(genesis_count).with_validator_count(next.members.len());
    let mut unreached = list_members(next);
    let first = unreached.remove(0);
    let mut frontier = vec![first];
    while let Some(id) = frontier.pop() {
        frontier.extend(unreached.extract_if(.., |other| grid.are_neighbors(id, *other)));
    }
    if let Some(other) = unreached.first() {
        bail!(
            "the change is invalid: no chain of members that share a row or a column of the overlay links validator \
             {first} to validator {other}; remove other validators, or fewer in one change"
        );
    }
    Ok(())
}

/// Fails if 1/3 of the stake of `next` may never have run. Such validators need a quorum of the others to start (rule R3),
/// so the ledger would stop for good. `status` is that of a member of `current`.
pub fn check_running_stake(
    genesis: &Genesis,
    current: &ValidatorSet,
    next: &ValidatorSet,
    status: &Status,
) -> anyhow::Result<()> {
    // In an overlay, a validator is connected to few others.
    let is_overlay = genesis.validators.len() > MAX_FULL_MESH_VALIDATORS;
    let is_down = |id| {
        status.node.findings.iter().filter(|finding| finding.validator == id).any(|finding| {
            finding.condition == ValidatorCondition::Down
                || is_overlay && finding.condition == ValidatorCondition::Demoted
        })
    };
    let (mut down, mut stake) = (Vec::new(), 0);
    for id in list_members(next) {
        let info = &next.members[id.to_index()].info;
        let is_joining = current
            .members
            .get(id.to_index())
            .is_none_or(|member| member.info.key != info.key || member.info.stake == 0);
        let is_genesis_key =
            genesis.validators.get(id.to_index()).is_some_and(|validator| validator.key == info.key);
        if is_joining {
            stake += info.stake;
        } else if !is_genesis_key && is_down(id) {
            stake += info.stake;
            down.push(id.to_string());
        }
    }
    let total_stake: u64 = next.list_stakes().iter().sum();
    ensure!(
        3 * stake < total_stake,
        "validators {} joined earlier and are down; with the joining validators they hold {stake} of {total_stake} stake, \
         expected under 1/3. Start or remove them first",
        down.join(", ")
    );
    Ok(())
}

/// Fails if `next` raises one validator's share of the stake to 1/3 or more.
pub fn check_dominant_stake(current: &ValidatorSet, next: &ValidatorSet) -> anyhow::Result<()> {
    let [current, next] =
        [current, next].map(|set| Vec::from_iter(set.list_stakes().into_iter().map(u128::from)));
    let [current_total, total] = [&current, &next].map(|stakes| stakes.iter().sum::<u128>());
    for (id, stake) in next.iter().enumerate() {
        ensure!(
            3 * stake < total || stake * current_total <= current.get(id).unwrap_or(&0) * total,
            "validator {id} would have stake {stake} of {total}, expected under 1/3: its failure would stop the ledger, and a \
             second process with its key could fork it. To accept that, pass --allow-dominant-stake"
        );
    }
    Ok(())
}

/// Fails if `next` reassigns the id of a removed validator, which then exits, while the validator with `status` may still
/// need its history.
pub fn check_history(current: &ValidatorSet, next: &ValidatorSet, status: &Status) -> anyhow::Result<()> {
    let reassigns_id =
        current.members.iter().zip(&next.members).any(|(old, new)| old.info.key != new.info.key);
    ensure!(
        !(reassigns_id && status.is_repairing),
        "validator {} is repairing its history, and the change ends a removed validator that may hold the only copy; wait, \
         set --rpc to a validator that is ready, or if the history is lost everywhere pass --allow-repairing",
        status.node.validator
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use mesa_crypto::{SigningKey, ValidatorKeys};
    use mesa_types::validator_set::Member;
    use mesa_types::{SignatureScheme, Slot};

    use super::*;

    fn build_set(row_count: u8, has_stake: impl Fn(u8) -> bool) -> ValidatorSet {
        let build_member = |id| {
            let keys = ValidatorKeys::new(SigningKey::from_seed([id; 32]));
            let info = keys.to_validator_info(has_stake(id).into(), SignatureScheme::Ed25519);
            Member { info, address: Default::default() }
        };
        ValidatorSet {
            number: 1,
            start_slot: Slot(0),
            min_fee: 0,
            members: (0..row_count).map(build_member).collect(),
        }
    }

    #[test]
    fn an_overlay_must_link_all_members() {
        // 66 validators form 11 rows of 6, and id 66 extends row 0.
        let get_error = |set| check_connectivity(66, &set).unwrap_err().to_string();
        assert!(get_error(build_set(67, |id| id >= 6)).contains("validator 6 to validator 66"));
        assert!(get_error(build_set(66, |id| [13, 20, 27, 34].contains(&id))).contains("13 to validator 20"));
        check_connectivity(66, &build_set(67, |id| !(36..42).contains(&id))).unwrap();
        check_connectivity(66, &build_set(66, |id| [13, 14, 20, 21].contains(&id))).unwrap();
        check_connectivity(64, &build_set(64, |id| [13, 20, 27, 34].contains(&id))).unwrap();
    }
}
