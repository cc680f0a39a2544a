//! Changes of the validator set, of `min_fee` and of the capacity.

use mesa_crypto::{SignatureCheck, is_weak_key, verify_signature};
use mesa_types::capacity::{CapacityApproval, Limits};
use mesa_types::governance::RecordedApproval;
use mesa_types::{
    ChainId, ChangeApproval, Code, Event, Governance, Hash, Signature, SigningDomain, Slot, ValidatorId,
    ValidatorSet,
};

use super::require_condition;
use crate::commitment::HashedGovernance;
use crate::state::State;

/// Runs checks 1 to 3 of `approve_change` in `slot`, and returns the change's digest. `set` is the latest scheduled
/// one, and `approvals` is empty without a governance record.
pub fn check_approval(
    chain_id: &ChainId,
    set: &ValidatorSet,
    approvals: &[RecordedApproval],
    min_fee: u64,
    slot: Slot,
    approval: &ChangeApproval,
) -> Result<Hash, Code> {
    let change = &approval.change;
    check_no_pending_change(set, min_fee, slot)?;
    change.check_schedule(set, slot).map_err(|_| Code::InvalidParameter)?;
    let recorded = RecordedApproval {
        digest: Hash(change.compute_digest(chain_id)),
        proposal_slot: change.proposal_slot,
    };
    check_approver(set, approvals, approval.validator, approval.signature, recorded)
}

/// Like [`check_approval`], for `approve_capacity`. `limits_number` is the `number` of the state's limits.
pub fn check_capacity_approval(
    chain_id: &ChainId,
    set: &ValidatorSet,
    approvals: &[RecordedApproval],
    min_fee: u64,
    slot: Slot,
    limits_number: u32,
    approval: &CapacityApproval,
) -> Result<Hash, Code> {
    let change = &approval.change;
    check_no_pending_change(set, min_fee, slot)?;
    let is_next = change.set_number == set.number && Some(change.number) == limits_number.checked_add(1);
    require_condition(
        is_next && change.proposal_slot <= slot && change.capacity.is_in_range(),
        Code::InvalidParameter,
    )?;
    let recorded = RecordedApproval {
        digest: Hash(change.compute_digest(chain_id)),
        proposal_slot: change.proposal_slot,
    };
    check_approver(set, approvals, approval.validator, approval.signature, recorded)
}

fn check_no_pending_change(set: &ValidatorSet, min_fee: u64, slot: Slot) -> Result<(), Code> {
    let has_min_fee = set.number == 0 || min_fee == set.min_fee;
    require_condition(slot >= set.start_slot && has_min_fee, Code::ChangePending)
}

/// Runs check 3, and returns the digest.
fn check_approver(
    set: &ValidatorSet,
    approvals: &[RecordedApproval],
    validator: ValidatorId,
    signature: Signature,
    RecordedApproval { digest, proposal_slot }: RecordedApproval,
) -> Result<Hash, Code> {
    let approver = set
        .members
        .get(validator.to_index())
        .filter(|member| member.info.stake > 0)
        .ok_or(Code::NotAuthorized)?;
    let prior_slot = approvals.get(validator.to_index()).map_or(Slot(0), |prior| prior.proposal_slot);
    require_condition(prior_slot < proposal_slot, Code::NotAuthorized)?;
    let check = SignatureCheck {
        public_key: approver.info.key,
        signature,
        domain: SigningDomain::Change,
        digest: digest.0,
    };
    require_condition(verify_signature(&check), Code::NotAuthorized)?;
    Ok(digest)
}

impl State {
    /// Returns the latest scheduled validator set, which may not have started yet.
    pub fn get_validator_set(&self) -> &ValidatorSet {
        self.get_governance().map_or(&self.genesis.set, |governance| &governance.set)
    }

    /// Records `approval`, and returns an event if that schedules a set.
    pub(super) fn approve_change(
        &mut self,
        slot: Slot,
        approval: &ChangeApproval,
    ) -> Result<Option<Event>, Code> {
        let (set, change) = (self.get_validator_set(), &approval.change);
        let digest = check_approval(
            &self.genesis.chain_id,
            set,
            self.get_approvals(),
            self.global.min_fee,
            slot,
            approval,
        )?;
        require_condition(
            !change.members.iter().any(|member| is_weak_key(&member.info.key)),
            Code::InvalidKey,
        )?;
        let next_set = self.genesis.apply_change(set, change, slot).map_err(|_| Code::InvalidParameter)?;
        if !self.record_approval(
            approval.validator,
            RecordedApproval { digest, proposal_slot: change.proposal_slot },
        ) {
            return Ok(None);
        }
        let event = Event::SetScheduled { number: next_set.number, start_slot: next_set.start_slot };
        self.governance = Some(HashedGovernance::new(Governance::new(next_set).into()));
        Ok(Some(event))
    }

    /// Records `approval`, and returns an event if that sets the capacity.
    pub(super) fn approve_capacity(
        &mut self,
        slot: Slot,
        approval: &CapacityApproval,
    ) -> Result<Option<Event>, Code> {
        let (set, limits, change) = (self.get_validator_set(), self.get_limits(), approval.change);
        let (chain_id, min_fee) = (&self.genesis.chain_id, self.global.min_fee);
        let digest = check_capacity_approval(
            chain_id,
            set,
            self.get_approvals(),
            min_fee,
            slot,
            limits.number,
            approval,
        )?;
        if !self.record_approval(
            approval.validator,
            RecordedApproval { digest, proposal_slot: change.proposal_slot },
        ) {
            return Ok(None);
        }
        self.store_limits(&Limits { number: change.number, capacity: change.capacity, ..limits });
        Ok(Some(Event::CapacitySet { number: change.number }))
    }

    fn get_approvals(&self) -> &[RecordedApproval] {
        self.get_governance().map_or(&[], |governance| &governance.approvals)
    }

    /// Sets the approval of `validator`, and returns whether a quorum has that approval.
    fn record_approval(&mut self, validator: ValidatorId, approval: RecordedApproval) -> bool {
        let mut governance = self
            .get_governance()
            .map_or_else(|| Governance::new(self.genesis.set.clone()), |record| (**record).clone());
        governance.approvals[validator.to_index()] = approval;
        let has_quorum =
            governance.sum_approving_stake(approval.digest) >= governance.set.compute_quorum_stake();
        self.governance = Some(HashedGovernance::new(governance.into()));
        has_quorum
    }

    /// Adopts the `min_fee` of a scheduled set that has started by `slot`.
    pub(super) fn activate_min_fee(&mut self, slot: Slot) {
        let set = self.get_validator_set();
        if set.number > 0 && slot >= set.start_slot {
            self.global.min_fee = set.min_fee;
        }
    }
}
