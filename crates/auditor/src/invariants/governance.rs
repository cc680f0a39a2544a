//! Invariants 7 and 8 for the validator set, `min_fee` and the capacities: they change only as more than 2/3 of the stake signed for.

use std::sync::Arc;

use super::{Execution, StateExcerpt, Verdict, ensure_invariant, expect_event, violate_invariant};
use crate::events::{Event, Events};
use crate::signatures::{SignedDigest, verify_signatures};
use crate::validators::{
    Approval, CapacityApproval, ChangeApproval, Governance, Member, ValidatorChange, ValidatorSet,
};

/// Follows one validator's signature of a proposal under the set with `set_number`. Returns the governance record if over
/// 2/3 of the stake has now approved that proposal. `expected` is the record that the earlier entries imply.
fn follow_signature<'a>(
    execution: Execution<&StateExcerpt>,
    expected: &'a mut Option<Arc<Governance>>,
    set_number: Option<u32>,
    (validator, signature): (u16, &[u8; 64]),
    approval: Approval,
) -> Verdict<Option<&'a mut Governance>> {
    let (slot, id, Approval { digest, proposal_slot }) =
        (execution.block.header.slot, usize::from(validator), approval);
    let genesis = execution.state.genesis.as_ref().expect("`execute_block` requires the genesis");
    let expected =
        Arc::make_mut(expected.get_or_insert_with(|| Governance::from_set(genesis.build_set()).into()));
    let set = &expected.set;
    let is_signed = set.members.get(id).is_some_and(|member| {
        member.stake > 0 && verify_signatures(&[SignedDigest::new(&member.key, signature, 8, &digest)])[0]
    });
    ensure_invariant!(7, is_signed, "validator {id} did not sign the digest {}", hex::encode(digest));
    let is_current = slot >= set.start_slot && set_number == Some(set.number);
    ensure_invariant!(
        7,
        is_current,
        "a proposal for set {set_number:?} was approved under set {} in slot {slot}",
        set.number
    );
    let old_slot = expected.approvals[id].proposal_slot;
    ensure_invariant!(
        7,
        old_slot < proposal_slot && proposal_slot <= slot,
        "validator {id} approved proposal_slot {proposal_slot}, expected above {old_slot} and at most {slot}"
    );
    expected.approvals[id] = approval;
    let others =
        set.members.iter().zip(&expected.approvals).filter(|(_, approval)| approval.digest != digest);
    let has_quorum =
        3 * others.map(|(member, _)| u128::from(member.stake)).sum::<u128>() < set.compute_total_stake();
    Ok(has_quorum.then_some(expected))
}

/// Follows an applied `approve_capacity` while the limits have `old_number`. Returns whether it sets the capacities.
#[cold]
pub fn follow_capacity_approval(
    execution: Execution<&StateExcerpt>,
    expected: &mut Option<Arc<Governance>>,
    CapacityApproval { change, validator, signature }: &CapacityApproval,
    old_number: u32,
) -> Verdict<bool> {
    ensure_invariant!(
        7,
        change.number.checked_sub(1) == Some(old_number),
        "{change:?} does not follow limits {old_number}"
    );
    let approval = Approval {
        digest: change.compute_digest(&execution.state.chain_id),
        proposal_slot: change.proposal_slot,
    };
    Ok(follow_signature(execution, expected, Some(change.set_number), (*validator, signature), approval)?
        .is_some())
}

/// Follows an applied `approve_change`.
#[cold]
pub fn follow_approval(
    execution: Execution<&StateExcerpt>,
    expected: &mut Option<Arc<Governance>>,
    ChangeApproval { change, change_bytes, validator, signature }: &ChangeApproval,
    events: &mut Events,
) -> Verdict {
    let digest = blake3::keyed_hash(&execution.state.chain_id, change_bytes).into();
    let (approval, set_number) =
        (Approval { digest, proposal_slot: change.proposal_slot }, change.number.checked_sub(1));
    let Some(expected) =
        follow_signature(execution, expected, set_number, (*validator, signature), approval)?
    else {
        return Ok(());
    };
    let (set, slot) = (&expected.set, execution.block.header.slot);
    // A scheduled set is pending for the rest of its block, so it is the one in the state.
    let next_set = execution.changes.settings[1].governance.as_ref().map(|governance| &*governance.set);
    let Some(next_set) = next_set.filter(|next_set| is_signed_successor(set, next_set, change, slot)) else {
        violate_invariant!(8, "the scheduled set differs from the approved change {}", change.number);
    };
    *expected = Governance::from_set(next_set.clone());
    expect_event(events, Event::SetScheduled { number: next_set.number, start_slot: next_set.start_slot })
}

fn is_signed_successor(
    set: &ValidatorSet,
    next_set: &ValidatorSet,
    change: &ValidatorChange,
    slot: u64,
) -> bool {
    let is_explained = |id: usize| match (set.members.get(id), next_set.members.get(id)) {
        (old, Some(new)) if change.members.contains(new) => {
            old.is_none_or(|old| old.stake == 0 || old.key == new.key)
        }
        (Some(old), Some(new)) if change.removed.contains(&(id as u16)) => {
            *new == Member { stake: 0, ..old.clone() }
        }
        (old, new) => old == new,
    };
    let is_included_once =
        |member: &Member| next_set.members.iter().filter(|new| *new == member).count() == 1;
    (next_set.number, next_set.min_fee) == (change.number, change.min_fee)
        && next_set.start_slot >= (slot - slot % 4).saturating_add(4 * u64::from(change.delay_windows))
        && (0..set.members.len().max(next_set.members.len())).all(is_explained)
        && change.members.iter().all(is_included_once)
}

/// Ends the block.
pub fn compare_settings(execution: Execution<&StateExcerpt>, expected: &Option<Arc<Governance>>) -> Verdict {
    let [before, after] = &execution.changes.settings;
    ensure_invariant!(
        8,
        after.governance == *expected,
        "the governance record differs from the signed approvals"
    );
    let min_fee = match expected.as_deref() {
        Some(Governance { set, .. }) if set.number > 0 && set.start_slot <= execution.block.header.slot => {
            set.min_fee
        }
        _ => before.min_fee,
    };
    ensure_invariant!(8, after.min_fee == min_fee, "min_fee is {}, expected {min_fee}", after.min_fee);
    Ok(())
}
