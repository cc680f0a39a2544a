//! When to sign an ACK (A1 to A6) or a VOTE (V1, V2).

use std::collections::BTreeMap;

use mesa_types::{BlockId, Slot, Vote};

use super::Core;
use super::output_queue::Held;
use crate::message::Message;
use crate::rules::{BlockFacts, SafetyRule, check_ack, check_votable, require};
use crate::safety_state::SafetyState;
use crate::statement::{Ack, Signed};
use crate::tree::Node;
use crate::window::{get_first_slot, get_window, is_last_slot};

#[derive(Clone)]
pub(super) struct Voting {
    /// The blocks that await our vote. The value is the persist sequence that covers the block's certificate and
    /// tower. It is requested as soon as the block is known, so the fsync overlaps execution.
    pub votable: BTreeMap<(Slot, BlockId), Option<u64>>,
    pub last_voted_slot: Option<Slot>,
    /// The slot after the highest certificate on disk at the start. An earlier process may have voted below it, and
    /// for another result if it ran another build.
    pub first_votable_slot: Slot,
    /// At least the height of the root of every vote that we sent. `None` from a disk loss until the next vote.
    pub voted_root_height: Option<u64>,
    /// The votes that went only to collectors, until their blocks are confirmed with our result.
    pub collected_votes: Vec<Signed<Vote>>,
}

impl Voting {
    pub fn new(state: &SafetyState) -> Self {
        let has_never_voted = state.fence == 0 && !state.is_recovering;
        let voted_root_height = state.tower.get_root_height().or(has_never_voted.then_some(0));
        Self {
            votable: BTreeMap::new(),
            last_voted_slot: None,
            first_votable_slot: Slot(state.highest_certificate.get_slot().0 + 1),
            voted_root_height,
            collected_votes: Vec::new(),
        }
    }
}

impl Core {
    pub(super) fn sign_acks(&mut self) {
        while self.can_sign() {
            // An ACK below the window of the highest certificate cannot help any later block.
            let lowest_slot = get_first_slot(get_window(self.state.highest_certificate.get_slot()));
            let Some(node) = self.tree.iter_from(lowest_slot).find(|node| self.can_ack(node)) else { return };
            let ack = Ack { slot: node.slot, block_id: node.id };
            self.state.last_acked = ack;
            if let Some(node) = self.tree.get_mut(ack.block_id) {
                node.is_acked = true;
            }
            self.mark_votable(ack.slot, ack.block_id, false);
            let sequence = self.outputs.request_persist();
            self.send_after(sequence, Held::Message(Message::Ack(self.sign_statement(ack))));
        }
    }

    fn can_ack(&self, node: &Node) -> bool {
        let Some(parent) = self.tree.get(node.parent_id) else { return false };
        let block = BlockFacts {
            slot: node.slot,
            parent_id: parent.id,
            parent_slot: parent.slot,
            is_parent_certified: self.certificates.is_certified(parent),
            switch_slot: self.timer.switch_slots.get(&(get_window(node.slot) - 1)).copied(),
        };
        let violations = check_ack(&self.protocol, &self.state, &block, parent.rules_version);
        // Without A1, nothing else would keep a block from being acked forever.
        let is_justified = violations.is_empty() || (!node.is_acked && self.faults.permits(violations));
        is_justified
            && (self.is_expected_leader(node.leader, node.slot, parent)
                || self.certificates.is_certified(node))
            && self.is_version_permitted(node, parent)
            && self.is_confirmed_ancestor_proven(node, parent)
            && self.is_lockout_respected(node)
            && self.is_set_known(get_window(node.slot))
            && !self.awaits_confirmation(node)
            && self.is_timestamp_permitted(node, parent)
    }

    /// C4: shortly before the signing limit, ACKs alone must not end windows either.
    fn awaits_confirmation(&self, node: &Node) -> bool {
        let window = get_window(node.slot);
        is_last_slot(node.slot)
            && get_window(self.certificates.highest_confirmed_slot) < window
            && self.compute_slowdown_timeout(window).is_some()
    }

    /// B2.
    fn is_confirmed_ancestor_proven(&self, node: &Node, parent: &Node) -> bool {
        node.confirmed_height == parent.confirmed_height
            || (node.is_viable && node.confirmed_height <= self.tree.get_confirmed_tip().height)
    }

    /// L2.
    pub(super) fn is_lockout_respected(&self, node: &Node) -> bool {
        self.faults.permits(require(
            self.state.tower.permits_block(&self.tree.get_lineage(node)),
            SafetyRule::Lockout,
        ))
    }

    /// Applies V1 to a block that we have just acked, or whose certificate we have just obtained.
    pub(super) fn mark_votable(&mut self, slot: Slot, block_id: BlockId, has_new_certificate: bool) {
        if slot >= self.voting.first_votable_slot
            && self.faults.permits(check_votable(&self.state, slot, has_new_certificate))
        {
            self.voting.votable.entry((slot, block_id)).or_default();
        }
    }

    /// V2.
    pub(super) fn sign_votes(&mut self) {
        let lowest_slot =
            self.certificates.get_lowest_relevant_slot().max(get_first_slot(self.state.fence + 1));
        let tree = &self.tree;
        self.voting.votable.retain(|(slot, id), _| {
            *slot >= lowest_slot
                && *slot > tree.get_base().slot
                && tree.get(*id).is_none_or(|node| node.is_viable)
        });
        let candidates: Vec<_> =
            self.voting.votable.iter().map(|(key, sequence)| (*key, *sequence)).collect();
        for (key, sequence) in candidates {
            let Some(node) = self.tree.get(key.1) else { continue };
            let has_work = sequence.is_none() || node.result_hash.is_some();
            if !has_work || !self.can_sign() || !self.is_lockout_respected(node) {
                continue;
            }
            let sequence = sequence.unwrap_or_else(|| {
                self.state.tower.adopt_tower(&self.tree.get_lineage(node), self.protocol.tower_depth);
                self.outputs.request_persist()
            });
            self.voting.votable.insert(key, Some(sequence));
            let root_height = self.tree.get_root_height(node);
            let Some(vote) = self.build_vote(node, root_height) else { continue };
            self.voting.votable.remove(&key);
            self.voting.last_voted_slot = self.voting.last_voted_slot.max(Some(vote.slot));

            let vote = self.inject_dissent(vote);
            self.send_after(sequence, Held::Vote(Message::Vote(self.sign_statement(vote)), root_height));
        }
    }

    /// Returns `None` before execution, during a dispute (H2), or if the root is too far below the base. In the last
    /// case a descendant is already confirmed.
    fn build_vote(&self, node: &Node, root_height: u64) -> Option<Vote> {
        let result_hash = node.result_hash?;
        let (_, root_id) = self.tree.get_ancestor(node, root_height)?;
        let root_result_hash = self.tree.get_result_hash(root_id, root_height)?;
        let vote = Vote { slot: node.slot, block_id: node.id, result_hash, root_id, root_result_hash };
        (!self.is_disputed_up_to(node, root_height)).then_some(vote)
    }
}
