//! `approve_change`, and the `min_fee` of a set that has started.

use std::sync::Arc;

use super::registry::is_weak_key;
use super::{Interpreter, Outcome, are_distinct, require_condition};
use crate::genesis::{GenesisValidators, Scheme};
use crate::receipts::{Code, EventTag};
use crate::signatures::{SignedDigest, verify_signatures_with_library};
use crate::validators::{Approval, ChangeApproval, Governance, ValidatorChange, ValidatorSet};

const CHANGE_DOMAIN: u8 = 8;
const SLOTS_PER_WINDOW: u64 = 4;

/// Runs check 3, and sets the approval of `validator`. Returns whether over 2/3 of the stake now has that approval.
pub(super) fn add_approval(
    governance: &mut Governance,
    validator: u16,
    signature: &[u8; 64],
    approval: Approval,
) -> Outcome<bool> {
    let (id, Governance { set, approvals }) = (usize::from(validator), governance);
    let is_authorized = set.members.get(id).is_some_and(|member| {
        let item = SignedDigest::new(&member.key, signature, CHANGE_DOMAIN, &approval.digest);
        member.stake > 0
            && approvals[id].proposal_slot < approval.proposal_slot
            && verify_signatures_with_library(&[item])[0]
    });
    require_condition(is_authorized, Code::NotAuthorized)?;
    approvals[id] = approval;
    let approvers = set.members.iter().zip(&*approvals).filter(|(_, other)| **other == approval);
    let approving_stake: u128 = approvers.map(|(member, _)| u128::from(member.stake)).sum();
    Ok(3 * approving_stake > 2 * set.compute_total_stake())
}

impl Interpreter<'_> {
    fn get_genesis(&self) -> &GenesisValidators {
        self.state.genesis.as_ref().expect("`execute_block` requires the genesis")
    }

    /// Runs check 1, and returns the governance record, or that of set 0.
    pub(super) fn copy_started_governance(&self) -> Outcome<Governance> {
        let governance = self
            .state
            .governance
            .as_deref()
            .cloned()
            .unwrap_or_else(|| Governance::from_set(self.get_genesis().build_set()));
        let set = &governance.set;
        let has_min_fee = set.number == 0 || self.state.global.min_fee == set.min_fee;
        require_condition(self.clock.slot >= set.start_slot && has_min_fee, Code::ChangePending)?;
        Ok(governance)
    }

    #[cold]
    pub(super) fn approve_change(&mut self, approval: &ChangeApproval) -> Outcome {
        let ChangeApproval { change, change_bytes, validator, signature } = approval;
        let mut governance = self.copy_started_governance()?;
        require_condition(
            governance.set.number.checked_add(1) == Some(change.number)
                && change.proposal_slot <= self.clock.slot
                && (128..=1 << 24).contains(&change.delay_windows),
            Code::InvalidParameter,
        )?;
        let digest = blake3::keyed_hash(&self.state.chain_id, change_bytes).into();
        let approval = Approval { digest, proposal_slot: change.proposal_slot };
        let has_quorum = add_approval(&mut governance, *validator, signature, approval)?;
        require_condition(!change.members.iter().any(|member| is_weak_key(member.key)), Code::InvalidKey)?;
        let next_set = build_next_set(self.get_genesis(), &governance.set, change, self.clock.slot)
            .ok_or(Code::InvalidParameter)?;
        if has_quorum {
            self.receipts.emit_event(EventTag::SetScheduled, &[next_set.number], &[next_set.start_slot]);
            governance = Governance::from_set(next_set);
        }
        self.state.governance = Some(Arc::new(governance));
        Ok(())
    }

    pub(super) fn apply_min_fee(&mut self) {
        if let Some(Governance { set, .. }) = self.state.governance.as_deref()
            && set.number != 0
            && self.clock.slot >= set.start_slot
        {
            self.state.global.min_fee = set.min_fee;
        }
    }
}

/// Returns `None` if a condition of the specification does not hold.
fn build_next_set(
    genesis: &GenesisValidators,
    set: &ValidatorSet,
    change: &ValidatorChange,
    slot: u64,
) -> Option<ValidatorSet> {
    let mut members = set.members.clone();
    for id in &change.removed {
        members.get_mut(usize::from(*id))?.stake = 0;
    }
    let mut new_members = Vec::new();
    for member in &change.members {
        match set.members.iter().position(|old| old.key == member.key) {
            _ if member.stake == 0 || (genesis.scheme == Scheme::Bls && member.bls.is_none()) => return None,
            Some(id) if members[id].bls != member.bls => return None,
            Some(id) => members[id] = member.clone(),
            None => new_members.push(member.clone()),
        }
    }
    for member in new_members {
        match set.members.iter().zip(&members).position(|(old, new)| old.stake == 0 && new.stake == 0) {
            Some(id) => members[id] = member,
            None => members.push(member),
        }
    }
    let start_slot = (slot / SLOTS_PER_WINDOW + u64::from(change.delay_windows))
        .checked_next_multiple_of(genesis.epoch_length_windows)
        .map_or(u64::MAX, |window| window.saturating_mul(SLOTS_PER_WINDOW));
    let next_set = ValidatorSet { number: change.number, start_slot, min_fee: change.min_fee, members };
    let is_valid = are_distinct(change.members.iter().map(|member| &member.key))
        && are_distinct(next_set.members.iter().filter_map(|member| Some(&member.bls.as_ref()?.key)))
        && (1..1 << 62).contains(&next_set.compute_total_stake())
        && next_set.members.len() <= if genesis.validators.len() > 64 { 65_535 } else { 64 };
    is_valid.then_some(next_set)
}
