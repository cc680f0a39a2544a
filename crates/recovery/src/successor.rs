//! Builds the genesis of a successor from the predecessor's last state.

use anyhow::{Context, Result, ensure};
use mesa_storage::SnapshotHeader;
use mesa_types::genesis::GENESIS_VERSION;
use mesa_types::predecessor::{InheritedWallets, Predecessor, RetirementQuorum, StakedKey};
use mesa_types::state::StateTables;
use mesa_types::{ChainId, Genesis, Member, PublicKey, Slot, ValidatorId, ValidatorSet};

use crate::chain::RecoveredChain;

/// The operators' decisions about the validators. An id is one of the predecessor's latest set, started or not.
#[derive(Clone, Debug, Default)]
pub struct Membership {
    /// The validators that are unreachable, and may return.
    pub dropped: Vec<ValidatorId>,
    /// The validators of whose keys no copy exists. They are dropped too, and count as retired.
    pub destroyed: Vec<ValidatorId>,
    /// Whether the successor starts with a set that the predecessor had only scheduled.
    pub uses_scheduled_set: bool,
}

/// Everything that a genesis depends on, besides the predecessor.
pub(crate) struct GenesisInputs<'a> {
    pub name: &'a str,
    pub membership: &'a Membership,
    /// The id and the validators of each superseded successor.
    pub superseded: Vec<(ChainId, Vec<StakedKey>)>,
}

pub(crate) struct Successor {
    pub genesis: Genesis,
    /// Each validator, with its id on the predecessor.
    pub members: Vec<(ValidatorId, Member)>,
    /// The number of a scheduled set that the successor does not use.
    pub cancelled_set_number: Option<u32>,
}

/// Returns the tip's set, and the scheduled one if there is one. Either may be signing blocks that no source has.
pub(crate) fn list_signing_sets(chain: &RecoveredChain) -> &[ValidatorSet] {
    let sets = &chain.sets.sets;
    &sets[sets.iter().rposition(|set| set.start_slot <= chain.state.header.slot).unwrap_or(0)..]
}

/// Takes the state of `chain`, and converts it to that of a new chain.
pub(crate) fn take_tables(chain: &mut RecoveredChain) -> StateTables {
    let mut tables = StateTables { governance: None, ..std::mem::take(&mut chain.state.tables) };
    rebase_slots(&mut tables, chain.state.header.slot);
    tables
}

/// `tables` are those of [`take_tables`], and get the minimum fee of a scheduled set that is used.
pub(crate) fn build_successor(
    previous: &Genesis,
    chain: &RecoveredChain,
    tables: &mut StateTables,
    inputs: GenesisInputs<'_>,
) -> Result<Successor> {
    let header @ SnapshotHeader { chain_id, height, slot, block_id, .. } = chain.state.header;
    let sets = list_signing_sets(chain);
    let (current, latest, membership) = (&sets[0], &sets[sets.len() - 1], inputs.membership);
    ensure!(
        sets.len() > 1 || !membership.uses_scheduled_set,
        "--use-scheduled-set needs a scheduled set, and the chain has none"
    );
    let destroyed_keys = find_keys(latest, &membership.destroyed)?;
    let mut dropped_keys = find_keys(latest, &membership.dropped)?;
    dropped_keys.retain(|key| !destroyed_keys.contains(key));
    let retired_sets =
        sets.iter().map(|set| (chain_id, StakedKey::list_members(set))).chain(inputs.superseded);
    let retirement_quorums = retired_sets
        .map(|(chain_id, members)| build_quorum(chain_id, members, &dropped_keys))
        .collect::<Result<_>>()?;

    let set = if membership.uses_scheduled_set { latest } else { current };
    let is_kept = |member: &Member| {
        member.info.stake > 0
            && !dropped_keys.contains(&member.info.key)
            && !destroyed_keys.contains(&member.info.key)
    };
    let members = Vec::from_iter(
        (0..).map(ValidatorId).zip(set.members.iter().cloned()).filter(|(_, member)| is_kept(member)),
    );
    if membership.uses_scheduled_set {
        tables.global.min_fee = set.min_fee;
    }
    let mut inherited_wallets = previous.list_inherited_wallets();
    inherited_wallets
        .push(InheritedWallets { chain_prefix: chain_id.into(), wallet_count: tables.wallets.len() as u32 });
    let genesis = Genesis {
        version: GENESIS_VERSION,
        name: inputs.name.to_owned(),
        state_hash: mesa_ledger::compute_state_hash(tables),
        validators: members.iter().map(|(_, member)| member.info.clone()).collect(),
        rules_version: Some(chain.rules_version),
        predecessor: Some(Predecessor {
            chain_id,
            height,
            slot,
            block_id,
            result_hash: header.get_result().compute_hash(),
            block_time_ms: chain.block_time_ms,
            inherited_wallets,
            retirement_quorums,
            destroyed_keys,
        }),
        ..previous.clone()
    };
    genesis.check_values()?;
    Ok(Successor {
        genesis,
        members,
        cancelled_set_number: (set.number < latest.number).then_some(latest.number),
    })
}

/// Returns the distinct keys of `ids`, in the order of `set`.
fn find_keys(set: &ValidatorSet, ids: &[ValidatorId]) -> Result<Vec<PublicKey>> {
    let find_key = |id: &ValidatorId| {
        let member = set.members.get(id.to_index());
        Ok(member
            .with_context(|| format!("validator id is {id}, expected 0 to {}", set.members.len() - 1))?
            .info
            .key)
    };
    std::collections::BTreeSet::from_iter(ids).into_iter().map(find_key).collect()
}

/// Requires a quorum of `members`, or all that are not dropped if those are fewer. `docs/recovery.md` has the proof.
fn build_quorum(
    chain_id: ChainId,
    members: Vec<StakedKey>,
    dropped_keys: &[PublicKey],
) -> Result<RetirementQuorum> {
    let total_stake = StakedKey::sum_stakes(&members);
    let kept_stake =
        StakedKey::sum_stakes(members.iter().filter(|member| !dropped_keys.contains(&member.key)));
    ensure!(
        kept_stake > total_stake / 2,
        "--drop leaves {kept_stake} of the {total_stake} stake of a validator set of chain {chain_id}, expected over half, \
         because the dropped validators could start another successor; reach more of them, or name those of whose keys no \
         copy exists with --destroyed"
    );
    Ok(RetirementQuorum {
        chain_id,
        required_stake: kept_stake.min(total_stake.saturating_mul(2) / 3 + 1),
        members,
    })
}

/// Moves the deadlines from a chain that ended at `last_slot` to a new chain, with the same number of slots remaining.
/// A deadline that has passed stays in the past. Slot 0 means that there is none.
fn rebase_slots(tables: &mut StateTables, last_slot: Slot) {
    let holds = tables.holds.iter_mut().filter(|hold| hold.amount > 0).map(|hold| &mut hold.expiry_slot);
    let seats =
        tables.markets.iter_mut().flat_map(|market| &mut market.seats).map(|seat| &mut seat.cancel_at_slot);
    let rebase_slot = |slot: Slot| Slot(slot.0.saturating_sub(last_slot.0 - Slot::GENESIS.0).max(1));
    for slot in holds.chain(seats).filter(|slot| slot.0 > 0) {
        *slot = rebase_slot(*slot);
    }
    for order in tables.markets.iter_mut().flat_map(|market| &mut market.orders) {
        order.set_expiry_slot(order.get_expiry_slot().map(rebase_slot));
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::state::{Hold, MarketTables, Seat};

    use super::*;

    #[test]
    fn deadlines_keep_their_remaining_slots() {
        let build_tables = |slots: [u64; 4]| {
            let build_hold =
                |slot: u64| Hold { amount: slot.min(1), expiry_slot: Slot(slot), ..Hold::default() };
            let seats = slots.map(|slot| Seat { cancel_at_slot: Slot(slot), ..Seat::default() }).to_vec();
            let markets = vec![MarketTables { seats, ..MarketTables::default() }];
            StateTables { holds: slots.map(build_hold).to_vec(), markets, ..StateTables::default() }
        };
        let mut tables = build_tables([0, 500, 1000, 1040]);
        rebase_slots(&mut tables, Slot(1000));
        assert_eq!(tables, build_tables([0, 1, Slot::GENESIS.0, Slot::GENESIS.0 + 40]));
    }
}
