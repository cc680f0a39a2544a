//! Identifies a core's state for the model checker.

use std::hash::{Hash, Hasher};

use mesa_types::Slot;

use super::Core;
use crate::safety_state::SafetyState;

impl Core {
    /// Hashes everything that decides which ACKs, votes and TIMEOUTs the core signs, given that it receives only
    /// proposals and whole certificates. Times are left out, because the model fires a timer at any moment.
    pub fn hash_voting_state(&self, hasher: &mut impl Hasher) {
        // The reservation governs only our own proposals.
        let state = SafetyState { reserved_slot: Slot::GENESIS, ..self.state.clone() };
        (state, self.recovery.phase, self.execution.reported_height, self.protocol.get_latest_set().number)
            .hash(hasher);
        (&self.certificates.certified, &self.timer.switch_slots, self.timer.get_signed_timeout())
            .hash(hasher);
        self.certificates.pending_confirmations.keys().collect::<Vec<_>>().hash(hasher);
        (self.voting.votable.keys().collect::<Vec<_>>(), self.voting.first_votable_slot).hash(hasher);
        self.orphans.iter().map(|orphan| orphan.block.get_id()).collect::<Vec<_>>().hash(hasher);
        for node in self.tree.iter_from(Slot(0)) {
            (node.id, self.tree.is_confirmed(node), node.set_start_slot).hash(hasher);
        }
    }
}
