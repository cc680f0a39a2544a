//! Proposing and pacing (P1 to P4).
//!
//! A window's first block is due one slot after its parent was built, which the leader estimates without synchronized
//! clocks.

use std::sync::Arc;
use std::time::Duration;

use mesa_types::transaction::MAX_TRANSACTION_BYTES;
use mesa_types::{Block, BlockId, Slot, ValidatorId};
use rustc_hash::FxHashMap;

use super::Core;
use super::output_queue::Held;
use crate::interface::{BlockTemplate, LeaderView, Output};
use crate::message::{Proofs, Proposal};
use crate::safety_state::SafetyState;
use crate::tree::Node;
use crate::window::{
    Window, get_first_slot, get_last_slot, get_next_slot, get_window, is_first_slot, is_last_slot,
};

/// Beyond this many unconfirmed blocks a leader proposes only its first slot. Every window then times out, and W3
/// slows the chain to one block per maximum timeout, which bounds memory while finalization is blocked.
const MAX_STREAMED_DEPTH: u64 = 256;
/// A probe (P8) holds any one transaction with its length.
const MAX_PROBE_BYTES: usize = MAX_TRANSACTION_BYTES + size_of::<u16>();
const VIEW_LEADER_COUNT: usize = 4;
const VIEW_WINDOW_COUNT: u64 = 24;

/// A block that was requested from the mempool.
#[derive(Clone)]
struct RequestedBlock {
    slot: Slot,
    parent_id: BlockId,
    confirmed_id: BlockId,
    proofs: Proofs,
    /// The next block is due one slot after this time.
    scheduled_at: Duration,
    /// Set once it is signed.
    block_id: Option<BlockId>,
}

/// Estimates the time from a block's due time at its leader to its arrival here, without synchronized clocks.
#[derive(Clone, Default)]
struct TransitEstimate {
    /// The average time until a block's certificate: from its due time for our own blocks, which includes the
    /// transit, and from its arrival for other leaders' blocks, which does not.
    own_delay: Option<Duration>,
    peer_delay: Option<Duration>,
}

impl TransitEstimate {
    fn record_sample(&mut self, sample: Duration, is_own_block: bool) {
        if is_own_block {
            self.own_delay = Some((self.own_delay.unwrap_or(sample) * 3 + sample) / 4);
        } else {
            self.peer_delay = Some((self.peer_delay.unwrap_or(sample) * 15 + sample) / 16);
        }
    }

    /// Until we have led, `peer_delay` stands in for the transit: both take about two hops.
    fn get_duration(&self) -> Duration {
        let peer_delay = self.peer_delay.unwrap_or_default();
        self.own_delay.map_or(peer_delay, |own_delay| own_delay.saturating_sub(peer_delay))
    }
}

#[derive(Clone)]
pub(super) struct Leader {
    /// An earlier incarnation may have proposed up to this slot.
    forfeited_slot: Slot,
    /// The persist sequence that covers `SafetyState::reserved_slot`.
    reservation_sequence: u64,
    last_draft: Option<RequestedBlock>,
    /// The uncertified parent of our last early start, with its leader.
    early_parent: Option<(Slot, BlockId, ValidatorId)>,
    /// Leaders after whom we do not start early, and the epoch for which that holds (P3).
    suspensions: FxHashMap<ValidatorId, u64>,
    /// The last window of ours that we abandoned, and the last one of our base windows that completed.
    missed_window: Option<Window>,
    completed_window: Window,
    transit: TransitEstimate,
    /// The last window that we had abandoned when `view` was published.
    view_timeout_window: Window,
    view: LeaderView,
}

impl Leader {
    pub fn new(state: &SafetyState) -> Self {
        Self {
            forfeited_slot: state.reserved_slot,
            reservation_sequence: 0,
            last_draft: None,
            early_parent: None,
            suspensions: FxHashMap::default(),
            missed_window: None,
            completed_window: 0,
            view_timeout_window: 0,
            transit: TransitEstimate::default(),
            view: LeaderView::default(),
        }
    }

    pub fn forfeit_up_to(&mut self, slot: Slot) {
        self.forfeited_slot = self.forfeited_slot.max(slot);
    }

    pub fn record_missed_window(&mut self, window: Window) {
        self.missed_window = Some(window);
    }

    pub fn record_completed_window(&mut self, window: Window) {
        self.completed_window = window;
    }

    pub fn has_forfeited(&self, window: Window) -> bool {
        get_first_slot(window) <= self.forfeited_slot
    }
}

impl Core {
    /// Returns the leader of `window` on the preferred fork.
    pub(super) fn predict_leader(&self, window: Window) -> ValidatorId {
        self.get_expected_leader(self.get_head(), window)
    }

    pub(super) fn measure_transit(&mut self, block_id: BlockId) {
        if let Some(node) = self.tree.get(block_id).filter(|_| self.recovery.is_active()) {
            let sample = (self.now - node.received_at).min(self.protocol.window_timeout / 2);
            self.leader.transit.record_sample(sample, node.leader == self.config.validator);
        }
    }

    /// Returns when our newest block was due, which is the start of its transit.
    pub(super) fn get_draft_time(&self) -> Duration {
        self.leader.last_draft.as_ref().map_or(self.now, |draft| draft.scheduled_at)
    }

    pub(super) fn advance_leader(&mut self) -> Option<Duration> {
        if !self.can_sign() {
            return None;
        }
        let window = self.state.get_window();
        self.suspend_failed_early_start(window);
        if let Some(own_window) = [window + 1, window]
            .into_iter()
            .find(|window| self.predict_leader(*window) == self.config.validator)
        {
            self.reserve_window(own_window);
        }
        let (slot, parent) = self.plan_next_block(window)?;
        let due_at = self.compute_build_time(parent);
        if due_at > self.now {
            return Some(due_at);
        }
        // Timer latency does not accumulate, but a long delay is not made up with a burst.
        let scheduled_at =
            if self.now - due_at < self.protocol.slot_duration / 2 { due_at } else { self.now };
        let parent_id = parent.id;
        let uptime_ms = self.timestamps.clock.read_uptime_ms();
        let parent = self.tree.get(parent_id)?;
        let (template, proofs) = self.build_template(slot, parent, uptime_ms);
        if is_first_slot(slot) && !self.certificates.is_certified(parent) {
            self.leader.early_parent = Some((parent.slot, parent.id, parent.leader));
        }
        let BlockTemplate { parent_id, confirmed_id, .. } = template;
        self.leader.last_draft =
            Some(RequestedBlock { slot, parent_id, confirmed_id, proofs, scheduled_at, block_id: None });
        self.reserve_window(get_window(slot));
        self.outputs.push(Output::BuildPayload(template));
        None
    }

    /// Suspends early starts after a leader whose last block cost us a window (P3).
    fn suspend_failed_early_start(&mut self, window: Window) {
        let Some((slot, block_id, leader)) = self.leader.early_parent else { return };
        if self.certificates.certified.contains(&(slot, block_id)) {
            self.leader.early_parent = None;
        } else if window > get_window(slot) + 1 {
            self.leader.early_parent = None;
            self.leader.suspensions.insert(leader, self.protocol.get_epoch(slot));
        }
    }

    /// Whether we started `window` early on a block, and another block of that slot is certified, or its window timed
    /// out before even its parent was.
    pub(super) fn has_lost_early_parent(&self, window: Window) -> bool {
        let certificate = &self.state.highest_certificate;
        self.leader.early_parent.is_some_and(|(slot, block_id, _)| {
            let is_replaced = certificate.get_slot() == slot && certificate.get_block_id() != block_id;
            let is_abandoned =
                self.state.get_window() == window && get_next_slot(certificate.get_slot()) < slot;
            get_window(slot) + 1 == window && (is_replaced || is_abandoned)
        })
    }

    /// Whether missing `window` could be the second miss that S4 needs. We then do not start early, so a predecessor
    /// that splits its last block cannot get us demoted (P4).
    fn risks_demotion(&self, window: Window) -> bool {
        let get_epoch = |window| self.protocol.get_epoch(get_first_slot(window));
        let (completed, epoch) = (self.leader.completed_window, get_epoch(window));
        let is_base_leader = self.protocol.is_base_leader(window, self.config.validator);
        self.leader.missed_window.filter(|_| is_base_leader).is_some_and(|missed| {
            completed < missed || (get_epoch(completed) < epoch && get_epoch(missed) + 1 == epoch)
        })
    }

    fn reserve_window(&mut self, window: Window) {
        if self.state.reserved_slot < get_last_slot(window) {
            self.state.reserved_slot = get_last_slot(window);
            self.leader.reservation_sequence = self.outputs.request_persist();
        }
    }

    /// Returns the slot and the parent of the next block that we may propose.
    fn plan_next_block(&self, window: Window) -> Option<(Slot, &Node)> {
        let last_draft = self.leader.last_draft.as_ref();
        if let Some(draft) =
            last_draft.filter(|draft| get_window(draft.slot) >= window && !is_last_slot(draft.slot))
        {
            let parent = self.tree.get(draft.block_id?)?;
            let depth = parent.height.saturating_sub(self.tree.get_confirmed_tip().height);
            return (parent.is_viable && depth < MAX_STREAMED_DEPTH && !self.is_pending_probe(parent))
                .then_some((get_next_slot(draft.slot), parent)); // P1
        }
        let certified = self.tree.get(self.state.highest_certificate.get_block_id()); // P2
        let acked = self.tree.get(self.state.last_acked.block_id).filter(|node| {
            let epoch = self.protocol.get_epoch(node.slot);
            node.slot == get_last_slot(window)
                && self.leader.suspensions.get(&node.leader) != Some(&epoch)
                && !self.risks_demotion(window + 1) // P4
        });
        [(window, certified), (window + 1, acked)].into_iter().find_map(|(window, parent)| {
            let (slot, parent) = (get_first_slot(window), parent?);
            let is_unused =
                !self.leader.has_forfeited(window) && last_draft.is_none_or(|draft| draft.slot < slot);
            let is_ours = || self.get_expected_leader(parent, window) == self.config.validator;
            let risks_refusal = || window > self.state.get_window() && self.has_marginal_timestamp(parent); // P3
            (is_unused
                && parent.slot < slot
                && parent.is_viable
                && is_ours()
                && self.is_set_known(window)
                && !risks_refusal())
            .then_some((slot, parent))
        })
    }

    /// Returns the time one slot after `parent` was built.
    fn compute_build_time(&self, parent: &Node) -> Duration {
        let built_at = match &self.leader.last_draft {
            Some(draft) if draft.block_id == Some(parent.id) => draft.scheduled_at,
            _ => self.estimate_build_time(parent),
        };
        built_at + self.pacing.get_block_interval()
    }

    /// Estimates when another leader built `block`. The transit estimate describes sharded blocks, and we may have
    /// received this one whole and a hop sooner, so the earlier blocks of its window bound its sharded arrival too.
    fn estimate_build_time(&self, block: &Node) -> Duration {
        let slot_duration = self.pacing.get_block_interval();
        let earlier = self
            .tree
            .iter_ancestors(block)
            .skip(1)
            .take_while(|node| get_window(node.slot) == get_window(block.slot));
        let projected =
            earlier.map(|node| node.received_at + slot_duration * (block.slot.0 - node.slot.0) as u32).min();
        let arrival = projected.map_or(block.received_at, |time| time.max(block.received_at));
        arrival.saturating_sub(self.leader.transit.get_duration().min(slot_duration)).min(block.received_at)
    }

    fn build_template(&self, slot: Slot, parent: &Node, uptime_ms: u64) -> (BlockTemplate, Proofs) {
        let tip = self.tree.get_confirmed_tip();
        let advances_confirmed = tip.height > parent.confirmed_height && tip.height <= parent.height;
        let confirmation = self.certificates.tip_confirmation.clone().filter(|_| advances_confirmed);
        let (confirmed_id, confirmed_height) = if confirmation.is_some() {
            (tip.id, tip.height)
        } else {
            (parent.confirmed_id, parent.confirmed_height)
        };
        let certificate = &self.state.highest_certificate;
        let has_gap = get_next_slot(parent.slot) < slot;
        let proofs = Proofs {
            confirmation,
            certificate: (is_first_slot(slot) && certificate.get_block_id() == parent.id)
                .then(|| certificate.clone()),
            timeout_certificate: self.state.highest_timeout_certificate.clone().filter(|_| has_gap),
        };
        let pending =
            self.tree.iter_ancestors(parent).take_while(|node| node.height > self.execution.reported_height);
        let mut pending_ancestors: Vec<Block> = pending.map(Node::clone_block).collect();
        pending_ancestors.reverse();
        let height = parent.height + 1;
        let timing = self.plan_timing(slot, parent, uptime_ms);
        let max_payload_bytes = if timing.must_be_empty || self.faults.is_active(|faults| faults.censor) {
            0
        } else {
            let limit = self.tree.get_payload_limit(height, confirmed_height);
            if self.needs_probe(parent) { limit.min(MAX_PROBE_BYTES) } else { limit }
        };
        (
            BlockTemplate {
                rules_version: timing.rules_version,
                slot,
                height,
                parent_id: parent.id,
                confirmed_id,
                timestamp_ms: timing.timestamp_ms,
                max_payload_bytes,
                pending_ancestors,
            },
            proofs,
        )
    }

    /// Signs the block that answers the last template, at most once (P1).
    pub(super) fn handle_payload(&mut self, block: Block) {
        let (header, can_sign) = (block.get_header(), self.can_sign());
        let Some(draft) = self.leader.last_draft.as_mut() else { return };
        let is_answer = (draft.slot, draft.parent_id, draft.confirmed_id)
            == (header.slot, header.parent_id, header.confirmed_id);
        if !can_sign || !is_answer || draft.block_id.is_some() {
            return;
        }
        draft.block_id = Some(block.get_id());
        let proofs = Arc::new(std::mem::take(&mut draft.proofs));
        let signature = self.authenticators.get(get_window(header.slot)).sign_proposal(block.get_id());
        let proposal = Proposal { block, leader: self.config.validator, signature, proofs };
        self.send_after(self.leader.reservation_sequence, Held::Proposal(proposal));
    }

    /// Tells the mempool about a new head or window.
    pub(super) fn publish_view(&mut self) {
        let head = self.get_head();
        let next_slot = get_next_slot(head.slot).max(get_first_slot(self.state.get_window()));
        let (view, timeout_window) = (&self.leader.view, self.state.last_timeout_window);
        if (head.id, next_slot, timeout_window)
            == (view.tip_id, view.next_slot, self.leader.view_timeout_window)
        {
            return;
        }
        let is_switch = self.tree.get(view.tip_id).is_some_and(|tip| !self.tree.descends_from(head, tip));
        let fork_switch_count = view.fork_switch_count + u64::from(is_switch);
        let windows = get_window(next_slot)..get_window(next_slot) + VIEW_WINDOW_COUNT;
        let leaders = windows
            .map(|window| (window, self.get_expected_leader(head, window)))
            .filter(|(window, leader)| {
                let is_abandoned = *window <= timeout_window && self.are_early_timeouts_active();
                !is_abandoned && !self.is_skipped(*leader, *window)
            })
            .take(VIEW_LEADER_COUNT)
            .collect();
        self.leader.view = LeaderView {
            tip_id: head.id,
            tip_slot: head.slot,
            certified_slot: self.state.highest_certificate.get_slot(),
            next_slot,
            fork_switch_count,
            leaders,
        };
        self.leader.view_timeout_window = timeout_window;
        let ancestors = self
            .tree
            .get(self.leader.view.tip_id)
            .into_iter()
            .flat_map(|head| self.tree.iter_ancestors(head));
        self.pacing.update_block_interval(ancestors.map(Node::get_payload_length));
        self.outputs.push(Output::ViewChanged(self.leader.view.clone()));
    }
}
