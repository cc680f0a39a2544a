//! Invariants 7 and 8 for the validator set and `min_fee`: they change only as more than 2/3 of the stake signed for.

use std::sync::Arc;

use super::{Execution, StateExcerpt, Verdict, ensure_invariant, expect_event, violate_invariant};
use crate::events::{Event, Events};
use crate::signatures::{SignedDigest, verify_signatures};
use crate::validators::{Approval, ChangeApproval, Governance, Member, ValidatorChange, ValidatorSet};

/// Follows an applied `approve_change`. `expected` is the record that the earlier entries imply.
#[cold]
pub fn follow_approval(
    execution: Execution<&StateExcerpt>,
    expected: &mut Option<Arc<Governance>>,
    ChangeApproval { change, change_bytes, validator, signature }: &ChangeApproval,
    events: &mut Events,
) -> Verdict {
    let (state, slot, id) = (execution.state, execution.block.header.slot, usize::from(*validator));
    let genesis = state.genesis.as_ref().expect("`execute_block` requires the genesis");
    let expected =
        Arc::make_mut(expected.get_or_insert_with(|| Governance::from_set(genesis.build_set()).into()));
    let (set, digest) = (&expected.set, blake3::keyed_hash(&state.chain_id, change_bytes).into());
    let is_signed = set.members.get(id).is_some_and(|member| {
        member.stake > 0 && verify_signatures(&[SignedDigest::new(&member.key, signature, 8, &digest)])[0]
    });
    ensure_invariant!(7, is_signed, "validator {id} did not sign change {}", change.number);
    let is_next = slot >= set.start_slot && change.number.checked_sub(1) == Some(set.number);
    ensure_invariant!(
        7,
        is_next,
        "change {} does not follow set {} in slot {slot}",
        change.number,
        set.number
    );
    let (old_slot, proposal_slot) = (expected.approvals[id].proposal_slot, change.proposal_slot);
    ensure_invariant!(
        7,
        old_slot < proposal_slot && proposal_slot <= slot,
        "validator {id} approved proposal_slot {proposal_slot}, expected above {old_slot} and at most {slot}"
    );
    expected.approvals[id] = Approval { digest, proposal_slot };
    let others =
        set.members.iter().zip(&expected.approvals).filter(|(_, approval)| approval.digest != digest);
    if 3 * others.map(|(member, _)| u128::from(member.stake)).sum::<u128>() >= set.compute_total_stake() {
        return Ok(());
    }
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
