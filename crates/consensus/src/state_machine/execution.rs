//! Chooses which blocks to execute, and reports confirmed and finalized blocks in chain order.

use std::collections::VecDeque;
use std::time::Duration;

use mesa_types::{BlockId, Confirmation, Hash, Slot, Vote};

use super::Core;
use crate::interface::{DecidedBlock, Output};
use crate::safety_state::{HaltReason, SafetyState};
use crate::tree::Node;

/// Enough for signature checks to run ahead of execution during catch-up.
const MAX_OUTSTANDING_EXECUTIONS: usize = 16;
/// No block joins the tree while this many confirmed blocks await execution.
const MAX_BACKLOG_BLOCKS: u64 = 128;
/// A confirmation at most this far above the last reported block finalizes its root before its own block is executed.
const MAX_EARLY_FINALITY_SLOTS: u64 = 8;

#[derive(Clone)]
pub(super) struct Execution {
    /// The last block that was reported as confirmed. The executors never roll it back.
    pub reported_height: u64,
    pub reported_slot: Slot,
    /// The last block that was reported as confirmed ahead of its execution.
    reported_ahead_slot: Slot,
    /// The highest slot that was acked or certified at the start.
    stored_slot: Slot,
    /// The executors' chain above the last reported block, once they have run everything that they were given.
    path: VecDeque<BlockId>,
    /// The unanswered executions, and when each was requested.
    outstanding: VecDeque<(BlockId, Duration)>,
    is_abandoned: bool,
    /// The confirmation whose root is finalized next, and the height of that root.
    finality: Option<(u64, Confirmation)>,
}

impl Execution {
    pub fn new(base: &Node, state: &SafetyState) -> Self {
        let (path, outstanding) = Default::default();
        Self {
            reported_height: base.height,
            reported_slot: base.slot,
            reported_ahead_slot: base.slot,
            stored_slot: state.last_acked.slot.max(state.get_certified_slot()),
            path,
            outstanding,
            is_abandoned: false,
            finality: None,
        }
    }

    fn is_on_path(&self, node: &Node) -> bool {
        let index = node.height.checked_sub(self.reported_height + 1);
        index.and_then(|index| self.path.get(index as usize)) == Some(&node.id)
    }

    pub fn is_idle(&self) -> bool {
        self.outstanding.is_empty() || self.is_abandoned
    }

    pub fn get_oldest_request_time(&self) -> Option<Duration> {
        self.outstanding.front().filter(|_| !self.is_abandoned).map(|(_, time)| *time)
    }

    /// Forgets the executions that a failed guard will never answer.
    pub fn abandon_outstanding(&mut self) {
        self.is_abandoned = true;
    }

    pub fn is_in_use(&self, node: &Node) -> bool {
        self.is_on_path(node) || self.is_outstanding(node)
    }

    fn is_outstanding(&self, node: &Node) -> bool {
        self.outstanding.iter().any(|(id, _)| *id == node.id)
    }
}

impl Core {
    /// Whether an [`Output::Execute`] awaits its answer.
    pub fn is_executing(&self) -> bool {
        !self.execution.is_idle()
    }

    /// Returns the length of a slot under rule P5.
    pub fn get_block_interval(&self) -> Duration {
        self.pacing.get_block_interval()
    }

    pub(super) fn is_backlogged(&self) -> bool {
        self.tree.get_confirmed_tip().height - self.execution.reported_height >= MAX_BACKLOG_BLOCKS
    }

    /// Returns the highest height that may be reported as confirmed (H1).
    pub(super) fn get_confirmed_limit(&self) -> u64 {
        if self.state.halt.is_some() { self.state.halt_confirmed_height } else { u64::MAX }
    }

    /// Whether `node` is the last block given to the executors, or an ancestor of it.
    pub(super) fn is_scheduled(&self, node: &Node) -> bool {
        self.execution.is_on_path(node)
            || (node.height <= self.execution.reported_height && self.tree.is_confirmed(node))
    }

    pub(super) fn handle_executed(&mut self, block_id: BlockId, result_hash: Hash) {
        if self.execution.outstanding.front().is_some_and(|(id, _)| *id == block_id) {
            self.execution.outstanding.pop_front();
        }
        self.record_result(block_id, result_hash);
    }

    pub(super) fn record_result(&mut self, block_id: BlockId, result_hash: Hash) {
        let parent = self.tree.get(block_id).and_then(|node| self.tree.get(node.parent_id));
        let inherited_start = parent.map_or(Slot(0), |parent| parent.set_start_slot);
        let expected = self.tree.get_mut(block_id).map(|node| {
            node.set_start_slot = node.set_start_slot.max(inherited_start);
            *node.result_hash.get_or_insert(result_hash)
        });
        match expected {
            Some(expected) if expected != result_hash => {
                self.enter_halt(HaltReason::ResultChanged { block_id, expected, actual: result_hash })
            }
            _ => {
                self.resume_if_resolved(block_id);
                self.compare_results(block_id);
            }
        }
    }

    pub(super) fn advance_execution(&mut self) {
        self.report_confirmed();
        self.report_confirmed_ahead();
        self.report_finalized();
        self.report_finalized_early();
        while self.execution.outstanding.len() < MAX_OUTSTANDING_EXECUTIONS
            && let Some(target) = self.choose_execution_target()
        {
            let unscheduled = self.tree.iter_ancestors(target).take_while(|node| !self.is_scheduled(node));
            let blocks: Vec<_> =
                unscheduled.map(|node| (node.clone_block(), self.may_overlap(node))).collect();
            let capacity = MAX_OUTSTANDING_EXECUTIONS - self.execution.outstanding.len();
            for (block, may_overlap) in blocks.into_iter().rev().take(capacity) {
                if !may_overlap && !self.execution.is_idle() {
                    return;
                }
                self.execution
                    .path
                    .truncate((block.get_header().height - self.execution.reported_height - 1) as usize);
                self.execution.path.push_back(block.get_id());
                self.execution.outstanding.push_back((block.get_id(), self.now));
                self.outputs.push(Output::Execute(block));
            }
        }
    }

    /// Whether `node` may run before its ancestors' results are compared. A wrong result can make an executor panic in a
    /// later block, which ends the process before the veto. The next start must get as far as that veto.
    fn may_overlap(&self, node: &Node) -> bool {
        self.execution.reported_slot >= self.execution.stored_slot || self.tree.is_confirmed(node)
    }

    /// Returns an unscheduled descendant of the last reported block: the confirmed chain first, then the blocks
    /// that await our vote (V2), then the newest block, which runs while its ACKs are collected. If its version is
    /// unsupported, C3 still needs the highest certified block. Other acked blocks run last, and only for C4.
    fn choose_execution_target(&self) -> Option<&Node> {
        if let Some(reason) = &self.state.halt {
            let replayed = self
                .tree
                .get_confirmed_node(self.get_confirmed_limit().min(self.tree.get_confirmed_tip().height));
            if let Some(node) = replayed.filter(|node| !self.is_scheduled(node)) {
                return Some(node);
            }
            let node = self.tree.get(reason.get_replayable_block()?)?;
            let is_ready = self.execution.reported_height >= self.get_confirmed_limit()
                && self
                    .tree
                    .get_confirmed_node(self.execution.reported_height)
                    .is_some_and(|reported| self.tree.descends_from(node, reported));
            return (self.disputes.awaits_replay && is_ready && !self.is_scheduled(node)).then_some(node);
        }
        let confirmed_tip = self.tree.get_confirmed_tip();
        if !self.is_scheduled(confirmed_tip) {
            return Some(confirmed_tip);
        }
        let votable = self.voting.votable.keys().filter_map(|(_, id)| self.tree.get(*id));
        votable
            .chain(std::iter::once_with(|| self.get_head()))
            .chain(std::iter::once_with(|| self.get_anchor()))
            .chain(self.iter_slowdown_causes())
            .filter(|node| self.is_supported(node))
            .find(|node| node.is_viable && node.result_hash.is_none() && !self.execution.is_in_use(node))
    }

    fn report_confirmed(&mut self) {
        while let Some((node, confirmation)) = self.find_reportable_confirmation()
            && node.height <= self.get_confirmed_limit()
        {
            let (block_id, height, root_height) = (node.id, node.height, self.tree.get_root_height(node));
            let confirmation = confirmation.clone();
            if let Some(local_hash) = node.result_hash.filter(|hash| *hash != confirmation.vote.result_hash) {
                return self.enter_halt(HaltReason::ResultDisputed { block_id, local_hash });
            }
            for height in self.execution.reported_height + 1..=height {
                let decided = self.build_decided_block(height, &confirmation);
                self.compare_results(decided.block.get_id());
                if height > self.get_confirmed_limit() {
                    return;
                }
                self.execution.reported_height = height;
                self.execution.reported_slot = decided.block.get_header().slot;
                self.execution.path.pop_front();
                self.record_confirmed_timestamp(decided.block.get_id());
                self.outputs.push(Output::Confirmed(decided));
            }
            let pending = &mut self.certificates.pending_confirmations;
            while pending
                .first_key_value()
                .is_some_and(|((slot, _), _)| *slot <= self.execution.reported_slot)
            {
                pending.pop_first();
            }
            self.execution.finality = Some((root_height, confirmation));
        }
    }

    fn report_confirmed_ahead(&mut self) {
        if self.state.halt.is_some() || !self.recovery.is_replayed {
            return;
        }
        let first_key = (Slot(self.execution.reported_ahead_slot.0 + 1), BlockId([0; 32]));
        for ((slot, block_id), confirmation) in self.certificates.pending_confirmations.range(first_key..) {
            let Some(node) = self.tree.get(*block_id).filter(|node| self.tree.is_confirmed(node)) else {
                break;
            };
            let previous_slot = std::mem::replace(&mut self.execution.reported_ahead_slot, *slot);
            let is_unreported =
                |node: &&Node| node.slot > previous_slot && node.height > self.execution.reported_height;
            let unreported = Vec::from_iter(self.tree.iter_ancestors(node).take_while(is_unreported));
            for node in unreported.into_iter().rev().filter(|node| node.result_hash.is_none()) {
                let confirmation = Box::new(confirmation.clone());
                self.outputs.push(Output::ConfirmedAhead { block: node.clone_block(), confirmation });
            }
        }
    }

    /// Returns the height and the vote of the lowest verified confirmation on the confirmed chain from `slot` on, among
    /// those that await execution.
    pub fn find_pending_confirmation(&self, slot: Slot) -> Option<(u64, &Vote)> {
        let tip_slot = self.tree.get_confirmed_tip().slot;
        let pending = self.certificates.pending_confirmations.range((slot, BlockId::ZERO)..);
        pending.take_while(|((slot, _), _)| *slot <= tip_slot).find_map(|((_, id), confirmation)| {
            let node = self.tree.get(*id).filter(|node| self.tree.is_confirmed(node))?;
            Some((node.height, &confirmation.vote))
        })
    }

    /// Returns the lowest confirmation on the confirmed chain, if the executors' chain already holds its block.
    fn find_reportable_confirmation(&self) -> Option<(&Node, &Confirmation)> {
        let tip_slot = self.tree.get_confirmed_tip().slot;
        let pending =
            self.certificates.pending_confirmations.iter().take_while(|((slot, _), _)| *slot <= tip_slot);
        pending
            .filter_map(|((_, id), confirmation)| Some((self.tree.get(*id)?, confirmation)))
            .find(|(node, _)| self.tree.is_confirmed(node))
            .filter(|(node, _)| self.execution.is_on_path(node) && !self.execution.is_outstanding(node))
    }

    fn report_finalized(&mut self) {
        let Some((root_height, confirmation)) = &self.execution.finality else { return };
        let mut base_id = None;
        for height in self.tree.get_base().height + 1..=*root_height {
            let decided = self.build_decided_block(height, confirmation);
            let is_halted = self.state.halt.is_some() && height > self.state.halt_finalized_height;
            if is_halted || self.disputes.is_open(decided.block.get_id()) {
                break; // H1, H2
            }
            base_id = Some(decided.block.get_id());
            self.outputs.push(Output::Finalized(decided));
        }
        if let Some(base_id) = base_id {
            self.tree.finalize_block(base_id);
            let floor = self.tree.get_base().slot.0 + 1;
            self.votes.raise_floor(floor);
            self.vetoes.raise_floor(floor);
        }
    }

    /// Finalizes the roots of confirmations that still await our executors. Both executors agreed on those roots long
    /// ago, so a finalized read need not wait for the newest block's execution.
    fn report_finalized_early(&mut self) {
        while let Some((root_height, confirmation)) = self.find_early_finality() {
            self.execution.finality = Some((root_height, confirmation.clone()));
            self.report_finalized();
            if self.tree.get_base().height < root_height {
                break; // H2
            }
        }
    }

    /// Returns the lowest pending confirmation whose root is reported as confirmed, with our result, but not finalized.
    fn find_early_finality(&self) -> Option<(u64, &Confirmation)> {
        if self.state.halt.is_some() || !self.recovery.is_replayed {
            return None;
        }
        let max_slot = Slot(self.execution.reported_slot.0 + MAX_EARLY_FINALITY_SLOTS);
        let heights = self.tree.get_base().height + 1..self.execution.reported_height;
        let pending = self.certificates.pending_confirmations.values();
        pending.take_while(|confirmation| confirmation.vote.slot <= max_slot).find_map(|confirmation| {
            let root = self.tree.get(confirmation.vote.root_id)?;
            let is_verified = heights.contains(&root.height)
                && self.tree.is_confirmed(root)
                && root.result_hash == Some(confirmation.vote.root_result_hash);
            is_verified.then_some((root.height, confirmation))
        })
    }

    fn build_decided_block(&self, height: u64, confirmation: &Confirmation) -> DecidedBlock {
        let node =
            self.tree.get_confirmed_node(height).expect("a confirmed block above the base is in the tree");
        let result_hash = node.result_hash.expect("the ancestors of an executed block are executed");
        DecidedBlock { block: node.clone_block(), result_hash, confirmation: confirmation.clone() }
    }
}
