//! Builds the genesis of a successor from the predecessor's last state.

use anyhow::{Context, Result, ensure};
use mesa_memory::PackedTables;
use mesa_storage::SnapshotHeader;
use mesa_types::genesis::GENESIS_VERSION;
use mesa_types::predecessor::{InheritedWallets, Predecessor, RetirementQuorum, StakedKey};
use mesa_types::state::StateTables;
use mesa_types::{ChainId, Expiry, Genesis, Member, PublicKey, Slot, ValidatorId, ValidatorSet};

use mesa_validator::retirement::list_undestroyed_members;

use crate::chain::RecoveredChain;

/// The operators' decisions about the validators. An id is one of the predecessor's latest set, started or not.
#[derive(Clone, Debug, Default)]
pub struct Membership {
    /// The validators that are unreachable, and may return.
    pub dropped: Vec<ValidatorId>,
    /// The validators of whose keys no copy exists. They are dropped too, and their stake is not counted.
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
    /// The keys of `--drop`.
    dropped_keys: Vec<PublicKey>,
}

impl Successor {
    /// Fails unless over half of the stake of each retired set is kept, or all of it that is not destroyed.
    pub fn check_majorities(&self) -> Result<()> {
        for quorum in self.genesis.predecessor.iter().flat_map(|predecessor| &predecessor.retirement_quorums)
        {
            let members = list_undestroyed_members(&self.genesis, quorum);
            let total_stake = StakedKey::sum_stakes(&quorum.members);
            let undestroyed_stake = StakedKey::sum_stakes(members.iter().copied());
            let kept_stake = StakedKey::sum_stakes(
                members.into_iter().filter(|member| !self.dropped_keys.contains(&member.key)),
            );
            ensure!(
                kept_stake > total_stake / 2 || kept_stake == undestroyed_stake,
                "--drop leaves {kept_stake} of the {total_stake} stake of a validator set of chain {}, expected over half, or \
                 all {undestroyed_stake} that is not destroyed, because the others may have started another successor; reach \
                 the dropped validators, or name those of whose keys no copy exists with --destroyed",
                quorum.chain_id
            );
        }
        Ok(())
    }
}

/// Returns the tip's set, and the scheduled one if there is one. Either may be signing blocks that no source has.
pub(crate) fn list_signing_sets(chain: &RecoveredChain) -> &[ValidatorSet] {
    let sets = &chain.sets.sets;
    &sets[sets.iter().rposition(|set| set.start_slot <= chain.state.header.slot).unwrap_or(0)..]
}

/// Takes the state of `chain`, and converts it to that of a new chain.
pub(crate) fn take_tables(chain: &mut RecoveredChain) -> PackedTables {
    let mut tables = std::mem::replace(&mut chain.state.tables, PackedTables::new(0, StateTables::default()));
    tables.others.governance = None;
    rebase_slots(&mut tables.others, chain.state.header.slot);
    tables
}

/// `tables` are those of [`take_tables`], and get the minimum fee of a scheduled set that is used.
pub(crate) fn build_successor(
    previous: &Genesis,
    chain: &RecoveredChain,
    tables: &mut PackedTables,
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
    let retirement_quorums =
        retired_sets.map(|(chain_id, members)| build_quorum(chain_id, members, &dropped_keys)).collect();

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
        tables.others.global.min_fee = set.min_fee;
    }
    let mut inherited_wallets = previous.list_inherited_wallets();
    inherited_wallets
        .push(InheritedWallets { chain_prefix: chain_id.into(), wallet_count: chain.inherited_wallet_count });
    let genesis = Genesis {
        version: GENESIS_VERSION,
        name: inputs.name.to_owned(),
        state_hash: mesa_ledger::compute_packed_state_hash(tables),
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
        dropped_keys,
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

/// Requires a quorum of `members`, or all that are not dropped if those are fewer. That includes destroyed keys, so
/// `compute_statement_stake` derives the stake that must sign.
fn build_quorum(chain_id: ChainId, members: Vec<StakedKey>, dropped_keys: &[PublicKey]) -> RetirementQuorum {
    let total_stake = StakedKey::sum_stakes(&members);
    let kept_stake =
        StakedKey::sum_stakes(members.iter().filter(|member| !dropped_keys.contains(&member.key)));
    RetirementQuorum {
        chain_id,
        required_stake: kept_stake.min(total_stake.saturating_mul(2) / 3 + 1),
        members,
    }
}

/// Moves the stored slots from a chain that ended at `last_slot` to a new chain, with the same number of slots
/// remaining. A slot that has passed stays in the past. A deadline in block time keeps its value.
fn rebase_slots(tables: &mut StateTables, last_slot: Slot) {
    let rebase_expiry = |expiry| match expiry {
        Expiry::Slot(slot) => Expiry::Slot(Slot(slot.0.saturating_sub(last_slot.0 - Slot::GENESIS.0).max(1))),
        deadline => deadline,
    };
    for hold in tables.holds.iter_mut().filter(|hold| hold.amount > 0) {
        hold.set_expiry(rebase_expiry(hold.get_expiry()));
    }
    for market in &mut tables.markets {
        market
            .seats
            .iter_mut()
            .for_each(|seat| seat.set_scheduled_cancel(seat.get_scheduled_cancel().map(rebase_expiry)));
        market.orders.iter_mut().for_each(|order| order.set_expiry(order.get_expiry().map(rebase_expiry)));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use mesa_types::state::{Hold, MarketTables, Seat};
    use mesa_types::{Expiry, SignatureScheme, ValidatorInfo};
    use mesa_validator::retirement::compute_statement_stake;

    use super::*;

    /// Builds a successor that retires `members`. It starts with the kept ones if `uses_set`, and otherwise with none.
    fn build_test_successor(
        members: &[StakedKey],
        dropped_keys: Vec<PublicKey>,
        destroyed_keys: Vec<PublicKey>,
        uses_set: bool,
    ) -> Successor {
        let is_validator = |member: &&StakedKey| {
            uses_set && !dropped_keys.contains(&member.key) && !destroyed_keys.contains(&member.key)
        };
        let build_validator = |&StakedKey { stake, key }| ValidatorInfo { stake, key, bls: None };
        let genesis = Genesis {
            version: GENESIS_VERSION,
            name: String::new(),
            state_hash: Default::default(),
            scheme: SignatureScheme::Ed25519,
            slot_duration_ms: 10,
            window_timeout_ms: 200,
            epoch_length_windows: 128,
            max_block_bytes: 1 << 20,
            validators: members.iter().filter(is_validator).map(build_validator).collect(),
            rules_version: Some(5),
            predecessor: Some(Predecessor {
                chain_id: ChainId::default(),
                height: 0,
                slot: Slot::GENESIS,
                block_id: Default::default(),
                result_hash: Default::default(),
                block_time_ms: 0,
                inherited_wallets: Vec::new(),
                retirement_quorums: vec![build_quorum(ChainId::default(), members.to_vec(), &dropped_keys)],
                destroyed_keys,
            }),
        };
        Successor { genesis, members: Vec::new(), cancelled_set_number: None, dropped_keys }
    }

    /// Each set of validators is a bit mask.
    #[test]
    fn no_split_of_the_stake_lets_two_successors_collect_their_statements() {
        const ALL: u8 = 0b11111;
        let all_stakes = (0..4u64.pow(5)).map(|code| [0, 2, 4, 6, 8].map(|shift| 1 + (code >> shift) % 4));
        for stakes in all_stakes.filter(|stakes| stakes.is_sorted()) {
            let members = Vec::from_iter(
                (0..).zip(stakes).map(|(index, stake)| StakedKey { stake, key: PublicKey([index; 32]) }),
            );
            let select_members =
                |mask: u8| members.iter().filter(move |member| mask >> member.key.0[0] & 1 == 1);
            let sum_stakes = |mask| StakedKey::sum_stakes(select_members(mask));
            let list_keys = |mask| Vec::from_iter(select_members(mask).map(|member| member.key));
            // This includes the successors that step 2 refuses, because release 5375cf57 has written some of them.
            let mut thresholds = BTreeSet::new();
            for (dropped, destroyed) in
                (0..=ALL).flat_map(|dropped| (0..ALL).map(move |destroyed| (dropped, destroyed)))
            {
                for uses_set in [false, true].into_iter().filter(|_| dropped & destroyed == 0) {
                    let successor =
                        build_test_successor(&members, list_keys(dropped), list_keys(destroyed), uses_set);
                    let quorum = &successor.genesis.predecessor.as_ref().unwrap().retirement_quorums[0];
                    let stake = compute_statement_stake(&successor.genesis, quorum);
                    let (kept_stake, undestroyed_stake) =
                        (sum_stakes(!dropped & !destroyed), sum_stakes(!destroyed));
                    assert_eq!(successor.check_majorities().is_ok(), kept_stake >= stake);
                    assert_eq!(kept_stake >= stake, dropped == 0 || 2 * kept_stake > sum_stakes(ALL));
                    assert!(!uses_set || stake >= kept_stake.min(2 * undestroyed_stake / 3 + 1));
                    assert!(
                        3 * (stake + sum_stakes(destroyed)) >= sum_stakes(ALL),
                        "the predecessor keeps a quorum"
                    );
                    thresholds.insert((destroyed, stake));
                }
            }
            for (left, right) in
                thresholds.iter().flat_map(|left| thresholds.iter().map(move |right| (left, right)))
            {
                // The keys that only `right` declares may have signed for `left` before their destruction.
                let starts_both = |signers: u8| {
                    let has_surviving_signer = ALL & signers & !left.0 & !right.0 != 0;
                    has_surviving_signer
                        && sum_stakes(signers & !left.0) >= left.1
                        && sum_stakes(!signers & !left.0 & !right.0) >= right.1
                };
                assert!(!(0..=ALL).any(starts_both), "stakes {stakes:?}: {left:?} and {right:?} both start");
                let alive = !left.0 & !right.0;
                let splits_survivors = |signers: u8| {
                    sum_stakes(alive & signers) >= left.1 && sum_stakes(alive & !signers) >= right.1
                };
                assert!(
                    !(0..=ALL).any(splits_survivors),
                    "stakes {stakes:?}: {left:?} and {right:?} share no key"
                );
            }
        }
    }

    #[test]
    fn slots_keep_their_distance_and_deadlines_their_value() {
        let build_tables = |slots: [u64; 4]| {
            let mut tables = StateTables { markets: vec![MarketTables::default()], ..StateTables::default() };
            for expiry in
                slots.map(|slot| Expiry::Slot(Slot(slot))).into_iter().chain([Expiry::Deadline(1040)])
            {
                let (mut hold, mut seat) =
                    (Hold { amount: expiry.get_value().min(1), ..Hold::default() }, Seat::default());
                hold.set_expiry(expiry);
                seat.set_scheduled_cancel(Some(expiry));
                tables.holds.push(hold);
                tables.markets[0].seats.push(seat);
            }
            tables
        };
        let mut tables = build_tables([0, 500, 1000, 1040]);
        rebase_slots(&mut tables, Slot(1000));
        assert_eq!(tables, build_tables([0, 1, Slot::GENESIS.0, Slot::GENESIS.0 + 40]));
    }
}
