//! Each peer's latest messages, verification budget and serving rate.

use std::time::Duration;

use mesa_types::{Hash, Slot, ValidatorId};
use rustc_hash::FxHashMap;

use super::Core;
use crate::aggregator::Settlement;
use crate::budget::{Bucket, Budget, Work};
use crate::config::Config;
use crate::interface::Output;
use crate::message::{Message, Proposal, SignedHistory};
use crate::statement::{Ack, Signed, Statement};
use crate::window::{Window, get_window};

/// A peer that failed a repair request is avoided for this many window timeouts.
const PENALTY_TIMEOUTS: u32 = 16;
/// A peer that is silent for this many window timeouts, more than the longest timer, is asked last.
const DEAD_PEER_TIMEOUTS: u32 = 20;
/// After this many failed range requests in a row, an overlay asks a validator that need not be a neighbor.
const MAX_NEIGHBOR_FAILURES: u32 = 4;
/// It keeps that validator for this many window timeouts, unless a request fails.
const DISTANT_PEER_TIMEOUTS: u32 = 64;

/// A peer is sent one maximum-size block from memory per this many slots, after a burst of `SERVING_BURST_BLOCKS`.
const SERVING_SLOTS_PER_BLOCK: u32 = 2;
const SERVING_BURST_BLOCKS: u32 = 32;

#[derive(Clone, Default)]
struct Peer {
    /// Unverified: only the peer itself reads it, and it verifies its own signatures (R2).
    history: SignedHistory,
    last_heard_at: Option<Duration>,
    /// The range requests that it has failed since it last served a useful block. They expire at `avoided_until`.
    failure_count: u32,
    avoided_until: Duration,
    budget: Budget,
    /// The last slot in which one of its own proposals was verified without a charge.
    free_slot: Option<Slot>,
    /// When the blocks that we sent it from memory are paid for, at the serving rate.
    served_until: Duration,
}

impl Peer {
    fn has_abandoned(&self, window: Window) -> bool {
        self.history.timeout.as_ref().is_some_and(|signed| signed.statement.window == window)
    }
}

#[derive(Clone)]
pub(super) struct Peers {
    records: FxHashMap<ValidatorId, Peer>,
    /// The position in `Config::repair_peers` of the last peer that was asked.
    cursor: usize,
    /// The failed range requests since any peer last served a useful block.
    consecutive_failure_count: u32,
    /// The validator that replaces `Config::repair_peers`, and until when.
    distant_peer: Option<(ValidatorId, Duration)>,
}

impl Peers {
    /// Returns true for the first call with each rising `slot`.
    pub fn claim_free_verification(&mut self, leader: ValidatorId, slot: Slot) -> bool {
        let free_slot = &mut self.records.entry(leader).or_default().free_slot;
        let is_first = *free_slot < Some(slot);
        *free_slot = Some(slot).max(*free_slot);
        is_first
    }

    pub fn new(config: &Config) -> Self {
        Self {
            records: FxHashMap::default(),
            cursor: config.validator.to_index(),
            consecutive_failure_count: 0,
            distant_peer: None,
        }
    }

    pub fn forget_peer(&mut self, peer: ValidatorId) {
        self.records.remove(&peer);
    }

    /// Cancels every debt, because signatures of a set that we lacked were charged as invalid.
    pub fn clear_debts(&mut self) {
        self.records.values_mut().for_each(|record| record.budget = Budget::default());
    }

    pub fn get_history(&self, peer: ValidatorId) -> SignedHistory {
        self.records.get(&peer).map(|record| record.history.clone()).unwrap_or_default()
    }

    pub fn get_latest_ack(&self, peer: ValidatorId) -> Option<Ack> {
        self.records.get(&peer)?.history.ack.as_ref().map(|signed| signed.statement)
    }

    /// Iterates over the peers whose latest TIMEOUT is for `window`.
    pub fn iter_abandoning(&self, window: Window) -> impl Iterator<Item = ValidatorId> {
        let records = self.records.iter().filter(move |(_, record)| record.has_abandoned(window));
        records.map(|(peer, _)| *peer)
    }

    /// Whether the latest TIMEOUT of `peer` is for `window`.
    pub fn has_abandoned(&self, peer: ValidatorId, window: Window) -> bool {
        self.records.get(&peer).is_some_and(|record| record.has_abandoned(window))
    }

    /// Records a proposal whose signature is valid.
    pub fn record_proposal(&mut self, proposal: &Proposal) {
        let latest = &mut self.records.entry(proposal.leader).or_default().history.proposal;
        if latest.is_none_or(|(header, _)| header.slot < proposal.block.get_header().slot) {
            *latest = Some((*proposal.block.get_header(), proposal.signature));
        }
    }
}

/// Replaces `latest` if `signed` is a later share of `peer` itself.
fn keep_latest<S: Statement>(latest: &mut Option<Signed<S>>, peer: ValidatorId, signed: &Signed<S>) {
    let position = signed.statement.get_position();
    if signed.signature.is_share_of(peer)
        && latest.as_ref().is_none_or(|old| old.statement.get_position() < position)
    {
        *latest = Some(signed.clone());
    }
}

impl Core {
    /// Lists the peers that are late (W4), unless the others are no quorum. This validator is then isolated.
    pub fn list_late_validators(&self) -> Vec<ValidatorId> {
        let stakes = self.get_current_stakes();
        let (late, others): (Vec<_>, Vec<_>) =
            stakes.list_members().iter().partition(|peer| self.is_late(**peer));
        if stakes.is_quorum(stakes.sum_stake(others.into_iter())) { late } else { Vec::new() }
    }

    /// Lists the leaders that the confirmed chain excludes or demotes (S2, S4), or that are replaced for a fault (S5).
    pub fn list_demoted_validators(&self) -> Vec<ValidatorId> {
        let tip = self.tree.get_confirmed_tip();
        let demoted = tip.reputation.list_demoted(&self.protocol, tip.slot);
        let members = self.get_current_stakes().list_members().iter().copied();
        members.filter(|member| demoted.contains(member) || self.is_replaced_for_fault(*member)).collect()
    }

    /// Applies a peer's message, if its budget admits it.
    pub(super) fn handle_peer_message(&mut self, from: ValidatorId, message: Message) {
        self.monitor.record_message(from, &message, self.now);
        if matches!(message, Message::SetProof(_)) {
            return self.handle_message(from, message);
        }
        let is_share =
            matches!(message, Message::Ack(_) | Message::Vote(_) | Message::Timeout(..) | Message::Veto(_));
        if is_share && !self.admit_input(from, Bucket::Shares) {
            return;
        }
        if matches!(
            message,
            Message::BlockRequest(_)
                | Message::RangeRequest(_)
                | Message::StartupRequest { .. }
                | Message::SetRequest { .. }
        ) {
            if !self.admit_input(from, Bucket::Requests) {
                return;
            }
            self.charge_work(from, Bucket::Requests, Work::REQUEST);
        }
        let invalid_count = self.counters.invalid_signature_count;
        self.verify_certificates(from, Bucket::Messages, |core| {
            core.record_message(from, &message);
            core.handle_message(from, message);
        });
        // An honest peer's certificate is invalid only if we lack its validator set.
        if self.counters.invalid_signature_count > invalid_count {
            self.request_next_set(from);
        }
    }

    /// Like [`Core::run_charged`], with a refund if `handler` obtains a certificate.
    pub(super) fn verify_certificates(
        &mut self,
        peer: ValidatorId,
        bucket: Bucket,
        handler: impl FnOnce(&mut Self),
    ) {
        let certificate_count = self.certificates.obtained_count;
        if let Some(((), work)) = self.run_charged(peer, bucket, handler)
            && self.certificates.obtained_count > certificate_count
        {
            self.refund_work(peer, bucket, work);
        }
    }

    /// Runs `handler` if `bucket` admits an input, and charges it the verifications that `handler` makes.
    pub(super) fn run_charged<T>(
        &mut self,
        peer: ValidatorId,
        bucket: Bucket,
        handler: impl FnOnce(&mut Self) -> T,
    ) -> Option<(T, Work)> {
        if !self.admit_input(peer, bucket) {
            return None;
        }
        let outer_work = self.meter.take();
        let result = handler(self);
        let work = self.meter.replace(outer_work);
        self.charge_work(peer, bucket, work);
        Some((result, work))
    }

    fn admit_input(&mut self, peer: ValidatorId, bucket: Bucket) -> bool {
        let record = self.peers.records.get(&peer);
        let is_admitted =
            record.is_none_or(|record| record.budget.admits_input(&self.protocol, bucket, self.now));
        self.counters.over_budget_count += u64::from(!is_admitted);
        is_admitted
    }

    fn charge_work(&mut self, peer: ValidatorId, bucket: Bucket, work: Work) {
        if peer != self.config.validator {
            self.peers.records.entry(peer).or_default().budget.charge_work(
                &self.protocol,
                bucket,
                work,
                self.now,
            );
        }
    }

    pub(super) fn refund_work(&mut self, peer: ValidatorId, bucket: Bucket, work: Work) {
        if let Some(record) = self.peers.records.get_mut(&peer) {
            record.budget.refund_work(&self.protocol, bucket, work);
        }
    }

    /// Charges and refunds the senders of shares, which are verified later than they arrive.
    pub(super) fn settle_shares(&mut self) {
        let settlements = [
            self.acks.take_settlement(),
            self.votes.take_settlement(),
            self.timeouts.take_settlement(),
            self.vetoes.take_settlement(),
        ];
        for Settlement { charges, refunds } in settlements {
            charges.into_iter().for_each(|(peer, work)| self.charge_work(peer, Bucket::Shares, work));
            refunds.into_iter().for_each(|(peer, work)| self.refund_work(peer, Bucket::Shares, work));
        }
    }

    /// Sends a block from memory, unless `to` has exceeded its serving rate.
    pub(super) fn serve_proposal(&mut self, to: ValidatorId, proposal: Proposal) {
        let block_time = self.protocol.slot_duration * SERVING_SLOTS_PER_BLOCK;
        let served_until = &mut self.peers.records.entry(to).or_default().served_until;
        if *served_until < self.now + block_time * SERVING_BURST_BLOCKS {
            let cost =
                block_time * proposal.block.get_payload().len() as u32 / self.protocol.max_block_bytes as u32;
            *served_until = self.now.max(*served_until) + cost;
            self.outputs.push(Output::SendProposal { to, proposal });
        }
    }

    fn record_message(&mut self, from: ValidatorId, message: &Message) {
        let record = self.peers.records.entry(from).or_default();
        record.last_heard_at = Some(self.now);
        match message {
            Message::Ack(signed) => keep_latest(&mut record.history.ack, from, signed),
            Message::Timeout(signed, _) => keep_latest(&mut record.history.timeout, from, signed),
            Message::Vote(signed) => keep_latest(&mut record.history.vote, from, signed),
            _ => {}
        }
    }

    /// Returns the next peer to ask for blocks, preferring those that are sending and have failed the fewest requests.
    pub(super) fn choose_repair_peer(&mut self) -> Option<ValidatorId> {
        if let Some(peer) = self.choose_distant_peer() {
            return Some(peer);
        }
        let candidates = &self.config.repair_peers;
        let windows = [get_window(self.tree.get_base().slot), self.state.get_window()];
        let rank_peer = |offset: &usize| {
            let peer = candidates[(self.peers.cursor + offset) % candidates.len()];
            let record = self.peers.records.get(&peer);
            let is_member = windows.into_iter().any(|window| self.has_stake(peer, window));
            let silence =
                record.and_then(|record| record.last_heard_at).map_or(Duration::MAX, |time| self.now - time);
            let failure_count = record
                .filter(|record| record.avoided_until > self.now)
                .map_or(0, |record| record.failure_count);
            let timeout = self.protocol.window_timeout;
            (silence > timeout * DEAD_PEER_TIMEOUTS, failure_count, !is_member, silence > timeout * 2)
        };
        let offset = (1..=candidates.len()).min_by_key(rank_peer)?;
        self.peers.cursor = (self.peers.cursor + offset) % candidates.len();
        Some(candidates[self.peers.cursor])
    }

    /// Returns any member of an overlay once the neighbors keep failing, because all of them may be down.
    fn choose_distant_peer(&mut self) -> Option<ValidatorId> {
        self.peers.distant_peer.take_if(|(_, expiry_time)| *expiry_time <= self.now);
        let failure_count = self.peers.consecutive_failure_count;
        if self.peers.distant_peer.is_none()
            && self.config.startup_peers.is_some()
            && failure_count >= MAX_NEIGHBOR_FAILURES
        {
            let window = self.state.get_window();
            let members = self.get_current_stakes().iter_validators();
            let seed = self.config.nonce_seed ^ self.counters.repair_request_count;
            let peer = members
                .filter(|peer| self.is_peer(*peer) && self.has_stake(*peer, window))
                .min_by_key(|peer| Hash::digest(&[&seed.to_le_bytes(), &peer.0.to_le_bytes()]))?;
            self.peers.distant_peer =
                Some((peer, self.now + self.protocol.window_timeout * DISTANT_PEER_TIMEOUTS));
        }
        self.peers.distant_peer.map(|(peer, _)| peer)
    }

    pub(super) fn avoid_repair_peer(&mut self, peer: ValidatorId) {
        self.peers.consecutive_failure_count = self.peers.consecutive_failure_count.saturating_add(1);
        self.peers.distant_peer.take_if(|(distant_peer, _)| *distant_peer == peer);
        // Consecutive ids often fail together, so the next request skips an unpredictable 1/3 to 2/3 of the peers.
        let third = self.config.repair_peers.len() / 3;
        let seeds = [self.config.nonce_seed, self.counters.repair_request_count].map(u64::to_le_bytes);
        self.peers.cursor += third + usize::from(Hash::digest(&[&seeds.concat()]).0[0]) * third / 256;
        let until = self.now + self.protocol.window_timeout * PENALTY_TIMEOUTS;
        let record = self.peers.records.entry(peer).or_default();
        record.failure_count =
            if record.avoided_until > self.now { record.failure_count.saturating_add(1) } else { 1 };
        record.avoided_until = until;
    }

    /// Forgets the failures of `peer`. An honest one is blamed too when its blocks do not extend a Byzantine peer's fork.
    pub(super) fn reward_repair_peer(&mut self, peer: ValidatorId) {
        self.peers.records.entry(peer).or_default().failure_count = 0;
        self.peers.consecutive_failure_count = 0;
    }
}
