//! Admits proposals to the tree, and buffers those that cannot join it yet.

use std::time::Duration;

use mesa_types::{BlockId, ValidatorId};
use rustc_hash::FxHashMap;

use super::Core;
use crate::budget::{Bucket, Work};
use crate::interface::Output;
use crate::message::Proposal;
use crate::suspicion::SUBSTITUTE_RULES_VERSION;
use crate::tree::LinkError;
use crate::window::{get_next_slot, get_window};

const MAX_ORPHANS: usize = 64;
/// An equivocating leader gets this many blocks per slot into the tree, unless a certificate needs another.
const MAX_UNREQUESTED_PER_SLOT: usize = 2;
const MAX_FETCHED_PER_SLOT: usize = 8;
/// Forks and unrequested blocks further below the current window are dropped.
const RETAINED_WINDOWS: u64 = 4;
/// A replay keeps this many blocks that precede their parent, as in a log that an earlier release's restart procedure wrote.
const MAX_UNLINKED_STORED_BLOCKS: usize = 64;

#[derive(Clone)]
struct Orphan {
    proposal: Proposal,
    received_at: Duration,
    /// The sender and its charge, which is refunded when the block joins the tree.
    charge: (ValidatorId, Work),
}

/// Signed proposals that lack a parent, are ahead of our window, have an unexpected leader, or arrived during an execution backlog.
#[derive(Clone, Default)]
pub(super) struct Orphans {
    entries: Vec<Orphan>,
    insertion_count: u64,
}

impl Orphans {
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Proposal> {
        self.entries.iter().map(|orphan| &orphan.proposal)
    }

    /// Iterates over `id` and its ancestors, for as long as they are orphans.
    pub fn iter_chain(&self, id: BlockId) -> impl Iterator<Item = &Proposal> {
        let find = |id| self.iter().find(|proposal| proposal.block.get_id() == id);
        std::iter::successors(find(id), move |proposal| find(proposal.block.get_header().parent_id))
    }

    /// Returns the number of insertions since the start, and the current number of orphans.
    pub fn get_counts(&self) -> (u64, usize) {
        (self.insertion_count, self.entries.len())
    }

    pub fn remove_children(&mut self, parent_id: BlockId) {
        self.entries.retain(|orphan| orphan.proposal.block.get_header().parent_id != parent_id);
    }

    /// When full, evicts the oldest orphan of the leader that has the most, so a flood displaces only its own.
    fn insert(&mut self, orphan: Orphan) {
        self.insertion_count += 1;
        self.entries.push(orphan);
        if self.entries.len() > MAX_ORPHANS {
            let mut counts: FxHashMap<ValidatorId, usize> = FxHashMap::default();
            self.iter().for_each(|proposal| *counts.entry(proposal.leader).or_default() += 1);
            let evicted_index = (0..self.entries.len())
                .rev()
                .max_by_key(|index| counts[&self.entries[*index].proposal.leader]);
            self.entries.remove(evicted_index.unwrap_or(0));
        }
    }
}

impl Core {
    pub(super) fn handle_proposal(&mut self, from: ValidatorId, proposal: Proposal) {
        let Some(proposal) =
            self.catch_up.claim_proposal(from, proposal, self.now, self.protocol.window_timeout)
        else {
            return;
        };
        let block_id = proposal.block.get_id();
        let is_duplicate = self
            .orphans
            .iter()
            .any(|orphan| orphan.block.get_id() == block_id && orphan.leader == proposal.leader);
        if is_duplicate {
            self.apply_proofs(from, &proposal);
        } else if let Some(work) = self.admit_proposal(from, &proposal) {
            self.orphans.insert(Orphan { proposal, received_at: self.now, charge: (from, work) });
            self.link_orphans();
        }
    }

    /// Returns the charge to `from` if its budget admits the proposal, and the block is new and correctly signed.
    fn admit_proposal(&mut self, from: ValidatorId, proposal: &Proposal) -> Option<Work> {
        let header = proposal.block.get_header();
        // Otherwise some validators would drop an indebted leader's block, and have to repair it.
        let is_next_block = header.parent_id == self.get_head().id
            && header.slot == get_next_slot(self.get_head().slot)
            && from == self.predict_leader(get_window(header.slot));
        if is_next_block && self.peers.claim_free_verification(from, header.slot) {
            return self.authenticate_proposal(from, proposal).then(Work::default);
        }
        let (is_new, work) =
            self.run_charged(from, Bucket::Proposals, |core| core.authenticate_proposal(from, proposal))?;
        is_new.then_some(work)
    }

    /// An invalid block is logged, but halts nothing: an earlier release's restart procedure may have stored it.
    pub(super) fn handle_stored_proposal(&mut self, proposal: Proposal) {
        let (block_id, slot) = (proposal.block.get_id(), proposal.block.get_header().slot);
        if !self.authenticate_proposal(self.config.validator, &proposal) {
            if slot > self.tree.get_base().slot && self.tree.get(block_id).is_none() {
                tracing::error!(%block_id, %slot, "a stored block is ignored: its signature is invalid");
            }
            return;
        }
        self.link_stored_proposal(proposal);
    }

    fn link_stored_proposal(&mut self, proposal: Proposal) {
        let (block_id, slot) = (proposal.block.get_id(), proposal.block.get_header().slot);
        if self.tree.get(block_id).is_some() {
            return;
        }
        // A halted validator reads its whole log without executing it, so it must not keep all of it.
        if !self.is_backlogged() {
            match self.tree.insert(proposal.clone(), Duration::ZERO, self.timestamps.clock.read_uptime_ms()) {
                Ok(node) => {
                    // The log does not say which blocks we promised to serve.
                    node.is_acked = true;
                    let is_child = |child: &mut Proposal| child.block.get_header().parent_id == block_id;
                    for child in Vec::from_iter(self.unlinked_stored_blocks.extract_if(.., is_child)) {
                        self.link_stored_proposal(child);
                    }
                }
                Err(error @ LinkError::MissingParent) => {
                    tracing::info!(%block_id, %slot, "a stored block is not replayed: {error}");
                    if self.unlinked_stored_blocks.len() < MAX_UNLINKED_STORED_BLOCKS {
                        self.unlinked_stored_blocks.push(proposal);
                    }
                }
                Err(error) => {
                    self.counters.invalid_block_count += 1;
                    tracing::error!(%block_id, %slot, "a stored block is ignored: {error}");
                }
            }
        }
    }

    /// Returns whether the block is new and signed by the validator that it names. The attached proofs, which cost
    /// more to verify, are applied only if the signature is valid or the block is known.
    fn authenticate_proposal(&mut self, from: ValidatorId, proposal: &Proposal) -> bool {
        if proposal.block.get_header().slot <= self.tree.get_base().slot {
            return false;
        }
        let is_new = self.tree.get(proposal.block.get_id()).is_none();
        if is_new && !self.get_verifier().verify_proposal(proposal) {
            self.counters.invalid_signature_count += 1;
            return false;
        }
        if is_new {
            self.peers.record_proposal(proposal);
        }
        self.apply_proofs(from, proposal);
        is_new
    }

    /// Applies the proofs of `proposal`. They are outside its signature, so an honest peer may serve invalid ones.
    fn apply_proofs(&mut self, from: ValidatorId, Proposal { proofs, .. }: &Proposal) {
        self.verify_certificates(from, Bucket::Proofs, |core| {
            proofs.confirmation.iter().for_each(|confirmation| core.apply_confirmation(confirmation));
            proofs.certificate.iter().for_each(|certificate| core.apply_certificate(certificate));
            proofs
                .timeout_certificate
                .iter()
                .for_each(|certificate| core.apply_timeout_certificate(certificate));
        });
    }

    /// Moves every admissible orphan into the tree.
    pub(super) fn link_orphans(&mut self) {
        let base_slot = self.tree.get_base().slot;
        let tree = &self.tree;
        let is_unlinked = |Proposal { block, .. }: &Proposal| {
            block.get_header().slot > base_slot && tree.get(block.get_id()).is_none()
        };
        self.orphans.entries.retain(|orphan| is_unlinked(&orphan.proposal));
        self.unlinked_stored_blocks.retain(is_unlinked);
        while let Some(index) =
            self.orphans.entries.iter().position(|orphan| self.is_admissible(&orphan.proposal))
        {
            let Orphan { proposal, received_at, charge: (from, work) } = self.orphans.entries.remove(index);
            if self.link_proposal(proposal, received_at) {
                self.refund_work(from, Bucket::Proposals, work);
            }
        }
    }

    fn is_admissible(&self, proposal: &Proposal) -> bool {
        let (id, header) = (proposal.block.get_id(), proposal.block.get_header());
        let Some(parent) = self.tree.get(header.parent_id) else { return false };
        if self.is_backlogged() || !self.is_set_known(get_window(header.slot)) {
            return false;
        }
        let window = self.state.get_window();
        let is_recent =
            (window.saturating_sub(RETAINED_WINDOWS)..=window + 1).contains(&get_window(header.slot));
        // Below that version, the tree refuses any other leader's block as invalid (B1).
        let is_expected = parent.rules_version < SUBSTITUTE_RULES_VERSION
            || self.is_expected_leader(proposal.leader, header.slot, parent);
        let mut required = self.orphans.iter_chain(self.state.highest_certificate.get_block_id());
        (is_recent && is_expected && self.count_siblings(proposal) < MAX_UNREQUESTED_PER_SLOT)
            || required.any(|ancestor| ancestor.block.get_id() == id)
    }

    /// Counts the blocks with the slot and the leader of `proposal`. On another fork the slot may have another leader.
    fn count_siblings(&self, proposal: &Proposal) -> usize {
        let slot = proposal.block.get_header().slot;
        let nodes = self.tree.iter_from(slot).take_while(|node| node.slot == slot);
        nodes.filter(|node| node.leader == proposal.leader).count()
    }

    /// Links a block that catch-up fetched, and returns whether the tree now covers it.
    pub(super) fn link_fetched_proposal(&mut self, from: ValidatorId, proposal: Proposal) -> bool {
        let (id, header) = (proposal.block.get_id(), *proposal.block.get_header());
        if let Some(work) = self.admit_proposal(from, &proposal)
            && get_window(header.slot) <= self.state.get_window() + 1
            && self.is_set_known(get_window(header.slot))
            && self.count_siblings(&proposal) < MAX_FETCHED_PER_SLOT
            && self.tree.get(header.parent_id).is_some()
            && self.link_proposal(proposal, self.now)
        {
            self.refund_work(from, Bucket::Proposals, work);
        }
        header.height <= self.tree.get_base().height || self.tree.get(id).is_some()
    }

    pub(super) fn link_own_proposal(&mut self, proposal: Proposal) {
        self.link_proposal(proposal, self.get_draft_time());
    }

    /// Returns whether the block is new and valid.
    fn link_proposal(&mut self, proposal: Proposal, received_at: Duration) -> bool {
        if self.tree.get(proposal.block.get_id()).is_some() {
            return false;
        }
        if self.tree.insert(proposal.clone(), received_at, self.timestamps.clock.read_uptime_ms()).is_ok() {
            self.report_refused_timestamp(proposal.block.get_id());
            self.record_block_version(proposal.leader, proposal.block.get_header());
            self.outputs.push(Output::StoreProposal(proposal));
            true
        } else {
            self.counters.invalid_block_count += 1;
            false
        }
    }

    /// Drops old forks. A block that we acked stays until a higher certificate exists, because its own certificate
    /// may still appear, and the chain would then need a copy.
    pub(super) fn prune_forks(&mut self) {
        let (window, anchor_slot) = (self.state.get_window(), self.get_anchor().slot);
        let halted_block = self.state.halt.as_ref().and_then(|reason| reason.get_replayable_block());
        let (certificates, execution) = (&self.certificates, &self.execution);
        self.tree.prune_forks(|node| {
            let is_promised = node.slot >= anchor_slot && (node.is_acked || certificates.is_certified(node));
            let is_in_use = execution.is_in_use(node) || halted_block == Some(node.id);
            get_window(node.slot) + RETAINED_WINDOWS < window && !is_promised && !is_in_use
        });
    }
}
