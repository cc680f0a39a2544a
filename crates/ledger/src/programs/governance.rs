//! Changes of the validator set and of `min_fee`.

use mesa_crypto::{SignatureCheck, is_weak_key, verify_signature};
use mesa_types::governance::RecordedApproval;
use mesa_types::{ChainId, ChangeApproval, Code, Event, Governance, Hash, SigningDomain, Slot, ValidatorSet};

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
    let (change, index) = (&approval.change, approval.validator.to_index());
    let has_min_fee = set.number == 0 || min_fee == set.min_fee;
    require_condition(slot >= set.start_slot && has_min_fee, Code::ChangePending)?;
    change.check_schedule(set, slot).map_err(|_| Code::InvalidParameter)?;
    let approver =
        set.members.get(index).filter(|member| member.info.stake > 0).ok_or(Code::NotAuthorized)?;
    let prior_slot = approvals.get(index).map_or(Slot(0), |prior| prior.proposal_slot);
    require_condition(prior_slot < change.proposal_slot, Code::NotAuthorized)?;
    let digest = change.compute_digest(chain_id);
    let check = SignatureCheck {
        public_key: approver.info.key,
        signature: approval.signature,
        domain: SigningDomain::Change,
        digest,
    };
    require_condition(verify_signature(&check), Code::NotAuthorized)?;
    Ok(Hash(digest))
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
        let approvals = self.get_governance().map_or(&[][..], |governance| &governance.approvals);
        let digest =
            check_approval(&self.genesis.chain_id, set, approvals, self.global.min_fee, slot, approval)?;
        require_condition(
            !change.members.iter().any(|member| is_weak_key(&member.info.key)),
            Code::InvalidKey,
        )?;
        let next_set = self.genesis.apply_change(set, change, slot).map_err(|_| Code::InvalidParameter)?;

        let mut governance =
            self.get_governance().map_or_else(|| Governance::new(set.clone()), |record| (**record).clone());
        governance.approvals[approval.validator.to_index()] =
            RecordedApproval { digest, proposal_slot: change.proposal_slot };
        let mut event = None;
        if governance.sum_approving_stake(digest) >= set.compute_quorum_stake() {
            event = Some(Event::SetScheduled { number: next_set.number, start_slot: next_set.start_slot });
            governance = Governance::new(next_set);
        }
        self.governance = Some(HashedGovernance::new(governance.into()));
        Ok(event)
    }

    /// Adopts the `min_fee` of a scheduled set that has started by `slot`.
    pub(super) fn activate_min_fee(&mut self, slot: Slot) {
        let set = self.get_validator_set();
        if set.number > 0 && slot >= set.start_slot {
            self.global.min_fee = set.min_fee;
        }
    }
}
