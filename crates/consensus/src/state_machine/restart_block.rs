//! Certifies the block of an operator's restart plan (R4).
//!
//! When 2/3 of stake loses its disks, every certificate of a confirmed block may be gone while a survivor still holds
//! the block. All validators therefore ack the plan's highest valid candidate before they sign any TIMEOUT, so that
//! the restarted chain extends it. The plan has verified signatures and A3; B1 to B4 need the tree.
//!
//! Every validator must choose the same candidate, so the choice reads neither approvals (U1) nor the confirmations
//! that a validator happens to hold (B2). Every later block extends the candidate, which makes its `confirmed` true.

use std::time::Duration;

use mesa_types::BlockId;

use super::Core;
use super::output_queue::Held;
use crate::interface::Output;
use crate::message::{Message, Proposal};
use crate::statement::Ack;
use crate::window::get_window;

/// A replay keeps this many blocks that precede their parent in the log, besides those of a pending restart.
pub(crate) const MAX_UNLINKED_STORED_BLOCKS: usize = 64;

#[derive(Clone, Default)]
pub(super) struct RestartCandidates {
    /// The log's proposals that are not in the tree, oldest first. A plan's blocks precede their ancestors in the log of
    /// a validator that lacked those.
    unlinked: Vec<Proposal>,
    resend_at: Duration,
}

impl RestartCandidates {
    /// Returns the parent of the lowest unlinked ancestor of `block_id`, or `block_id` if that is not unlinked.
    pub fn find_missing_ancestor(&self, block_id: BlockId) -> BlockId {
        match self.unlinked.iter().find(|proposal| proposal.block.get_id() == block_id) {
            Some(proposal) => self.find_missing_ancestor(proposal.block.get_header().parent_id),
            None => block_id,
        }
    }
}

impl Core {
    /// Returns the highest candidate that is not known to be invalid, until a certificate reaches its slot.
    pub(super) fn get_restart_block(&self) -> Option<Ack> {
        let highest = self.state.restart_blocks.0.last().copied();
        highest.filter(|ack| ack.slot > self.state.highest_certificate.get_slot())
    }

    /// Keeps a proposal from the log that cannot join the tree yet, if it may belong to a candidate or get a parent.
    pub(super) fn retain_restart_proposal(&mut self, proposal: Proposal) {
        let header = proposal.block.get_header();
        let may_be_candidate =
            self.get_restart_block().is_some() && header.slot > self.state.get_certified_slot();
        let lacks_parent = self.tree.get(header.parent_id).is_none() && !self.is_backlogged();
        if may_be_candidate || (lacks_parent && self.restart.unlinked.len() < MAX_UNLINKED_STORED_BLOCKS) {
            self.restart.unlinked.push(proposal);
        }
    }

    /// Links the retained descendants of the replayed block `parent_id`. The same order links them on every replay.
    pub(super) fn link_stored_descendants(&mut self, parent_id: BlockId) {
        let is_child = |proposal: &mut Proposal| proposal.block.get_header().parent_id == parent_id;
        for proposal in Vec::from_iter(self.restart.unlinked.extract_if(.., is_child)) {
            self.link_stored_proposal(proposal);
        }
    }

    /// Links the retained proposals whose parents have arrived, and drops the candidates that prove to be invalid.
    pub(super) fn link_restart_proposals(&mut self) {
        let (tree, base_slot) = (&self.tree, self.tree.get_base().slot);
        self.restart.unlinked.retain(|Proposal { block, .. }| {
            block.get_header().slot > base_slot && tree.get(block.get_id()).is_none()
        });
        if !self.recovery.is_replayed {
            return;
        }
        let mut invalid_ids = Vec::new();
        while let Some(index) = self.restart.unlinked.iter().position(|proposal| {
            let parent_id = proposal.block.get_header().parent_id;
            self.tree.get(parent_id).is_some() || invalid_ids.contains(&parent_id)
        }) {
            let proposal = self.restart.unlinked.remove(index);
            let block_id = proposal.block.get_id();
            match self.tree.insert(proposal.clone(), self.now) {
                Ok(node) => {
                    node.is_acked = true;
                    // The log then has it behind its parent, however many blocks without a parent precede it.
                    self.outputs.push(Output::StoreProposal(proposal));
                }
                Err(error) => tracing::warn!(%block_id, "a block of an export is ignored: {error}"),
            }
            // Another export may hold the same block with the signature of the right leader.
            let has_copy = self.restart.unlinked.iter().any(|other| other.block.get_id() == block_id);
            invalid_ids.extend((self.tree.get(block_id).is_none() && !has_copy).then_some(block_id));
        }
        self.state.restart_blocks.0.retain(|ack| !invalid_ids.contains(&ack.block_id));
    }

    /// Signs and resends the ACK, once the block's ancestors and the highest certified block are in the tree.
    pub(super) fn ack_restart_block(&mut self, ack: Ack) -> Option<Duration> {
        let node = self.tree.get(ack.block_id)?;
        self.tree.get(self.state.highest_certificate.get_block_id())?;
        if !self.is_set_known(get_window(ack.slot)) {
            return None;
        }
        if !self.is_lockout_respected(node) || !self.is_supported(node) {
            self.state.restart_blocks.0.pop();
            return None;
        }
        if self.restart.resend_at <= self.now {
            self.restart.resend_at = self.now + self.protocol.window_timeout;
            let sequence = self.outputs.request_persist();
            self.send_after(sequence, Held::Message(Message::Ack(self.sign_statement(ack))));
        }
        Some(self.restart.resend_at)
    }
}
