//! The signer's side. A share goes to a few aggregators, and further each round until a certificate arrives.
//!
//! | Round | The share goes to | The known row aggregates go to |
//! | --- | --- | --- |
//! | 0 | 3 columns | |
//! | 1, 2 | 9, 27 columns | the row's first aggregators |
//! | 3 | the whole row | those, a random row peer, a random column peer and the shortcuts |
//! | 4 to 19 | | the same |
//!
//! From round 3 every honest validator holds its row's honest shares, and gossip merges the rows.

use std::collections::VecDeque;
use std::time::Duration;

use mesa_consensus::window::is_last_slot;
use mesa_consensus::{BlockCertificate, PartialSignature, SignatureShare};
use mesa_types::ValidatorId;
use rand::Rng;

use super::Overlay;
use super::aggregation::COLLECTION_LIFETIME_ROUNDS;
use crate::wire::{Item, Topic};

/// The number of aggregating columns in round 0, and the factor by which each round raises it.
const COLUMN_FACTOR: usize = 3;
const WHOLE_ROW_ROUND: u32 = 3;
const ROUND_COUNT: u32 = 20;
/// Dissent forms no certificate, so its rounds end when it has been spread. A statement that the core sends
/// again after this many rounds starts over, which replaces the shares that a partition lost.
const SPREAD_ROUND_COUNT: u32 = 6;
/// The number of a row's first aggregators in which the other aggregators' knowledge is merged.
const MERGING_PEER_COUNT: usize = 2;
/// A new shortcut is chosen whenever this many slots pass without a confirmation.
const STALL_SLOTS: u32 = 40;
const MAX_INBOUND_SHORTCUTS: usize = 3;

/// Our own share, and when it is sent next.
pub(super) struct Retry {
    share: SignatureShare,
    round: u32,
    pub due_at: Duration,
}

/// Links outside the grid. They reach honest validators whose row and column have no honest path to the rest.
pub(super) struct Shortcuts {
    pub stalled_since: Duration,
    /// Block requests also go to the shortcuts until this time.
    in_use_until: Duration,
    outbound: Option<ValidatorId>,
    inbound: VecDeque<ValidatorId>,
}

impl Shortcuts {
    pub fn new(now: Duration) -> Self {
        Self { stalled_since: now, in_use_until: now, outbound: None, inbound: VecDeque::new() }
    }

    pub fn record_inbound(&mut self, peer: ValidatorId) {
        if !self.inbound.contains(&peer) {
            self.inbound.truncate(MAX_INBOUND_SHORTCUTS - 1);
            self.inbound.push_front(peer);
        }
    }

    pub fn is_in_use(&self, now: Duration) -> bool {
        now < self.in_use_until
    }

    pub fn list_peers(&self) -> Vec<ValidatorId> {
        self.inbound.iter().copied().chain(self.outbound).collect()
    }
}

impl Overlay {
    /// Starts the rounds of our own share.
    pub(super) fn submit_share(&mut self, topic: Topic, share: SignatureShare) {
        match topic {
            Topic::Ack(ack) => self.broadcasts.record_block(ack.block_id),
            Topic::Vote(vote) => {
                self.round.record_vote(vote.slot, self.now);
                self.record_result(&vote, false);
            }
            Topic::Timeout(_) | Topic::Veto(_) => {}
        }
        if self.is_settled(&topic) {
            return;
        }
        let (now, lifetime) = (self.now, self.round.get_duration() * COLLECTION_LIFETIME_ROUNDS);
        let Some(collection) = self.open_collection(self.config.own_id, topic) else { return };
        if collection.retry.as_ref().is_none_or(|retry| retry.round >= SPREAD_ROUND_COUNT) {
            collection.retry = Some(Retry { share, round: 0, due_at: now });
            collection.expires_at = now + lifetime;
        }
    }

    /// Restarts the retry timers of the votes, or of the ACKs, because one of their kind has been certified.
    /// While certificates keep arriving, a long delay means overload, which retries would make worse.
    pub(super) fn postpone_retries(&mut self, certificate: &BlockCertificate) {
        let (slot, is_vote) = (certificate.get_slot(), matches!(certificate, BlockCertificate::Votes(_)));
        for (topic, collection) in &mut self.collections {
            let is_same_kind = match topic {
                Topic::Ack(_) => !is_vote,
                // A vote at or below the confirmed slot is dissent, which must spread.
                Topic::Vote(vote) => is_vote && vote.slot > slot,
                Topic::Timeout(_) | Topic::Veto(_) => false,
            };
            if let Some(retry) = collection.retry.as_mut().filter(|retry| is_same_kind && retry.round > 0) {
                retry.due_at = self.now + self.round.get_duration() * 3 / 2;
            }
        }
    }

    pub(super) fn advance_retries(&mut self) {
        let mut due_rounds = Vec::new();
        for (topic, collection) in &mut self.collections {
            if let Some(retry) = collection.retry.as_mut().filter(|retry| retry.due_at <= self.now) {
                due_rounds.push((*topic, retry.share, retry.round));
                retry.round += 1;
                retry.due_at = self.now + self.round.get_duration();
            }
        }
        due_rounds.into_iter().for_each(|(topic, share, round)| self.run_round(topic, share, round));
    }

    fn run_round(&mut self, topic: Topic, share: SignatureShare, round: u32) {
        let is_dissent = self.is_dissent(&topic);
        let round_count = if is_dissent { SPREAD_ROUND_COUNT } else { ROUND_COUNT };
        let is_abandoned = round >= WHOLE_ROW_ROUND && self.is_superseded(&topic);
        let Some(collection) = self.collections.get_mut(&topic) else { return };
        // Dissent must reach everyone before its block is finalized, whatever the load.
        if let Some(retry) = collection.retry.as_mut().filter(|_| is_dissent) {
            retry.due_at = self.now + self.config.slot_duration;
        }
        if round + 1 >= round_count || is_abandoned {
            collection.retry = None;
        }
        if is_abandoned {
            return;
        }
        if round == WHOLE_ROW_ROUND {
            // The column is sent the row's sum again, in case a partition lost it.
            collection.sent_stake = 0;
        }
        let (own_id, column_count) = (self.config.own_id, self.grid.get_column_count());
        let count_columns = |round: u32| match round {
            WHOLE_ROW_ROUND.. => column_count,
            _ => COLUMN_FACTOR.pow(round + 1).min(column_count),
        };
        let ranks = round.checked_sub(1).map_or(0, count_columns)..count_columns(round);
        let mut aggregators: Vec<_> = ranks.filter_map(|rank| self.get_aggregator(&topic, rank)).collect();
        if round == WHOLE_ROW_ROUND {
            // Only the extra columns may remain of a row whose other ids are vacant.
            let row_peers = self.links.row_peers.iter();
            aggregators.extend(row_peers.filter(|peer| self.grid.get_column(**peer) >= column_count));
        }
        if aggregators.contains(&own_id) || round == WHOLE_ROW_ROUND {
            aggregators.retain(|aggregator| *aggregator != own_id);
            self.add_share(own_id, topic, share);
        }
        self.send_signatures(&aggregators, &topic, &Item::Share { topic, share, is_retry: round > 0 });
        if round > 0 {
            self.counters.retry_count += 1;
            self.gossip_rows(topic, round);
        }
    }

    /// Whether we have signed a later statement of the same kind, whose certificate would settle `topic` too.
    /// A window's last slot is never superseded, so that all validators pursue one statement to the end.
    fn is_superseded(&self, topic: &Topic) -> bool {
        let mut own_topics = self.collections.iter().filter(|(_, collection)| collection.retry.is_some());
        !self.is_dissent(topic)
            && own_topics.any(|(other, _)| match (topic, other) {
                (Topic::Ack(ack), Topic::Ack(other)) => !is_last_slot(ack.slot) && other.slot > ack.slot,
                (Topic::Vote(vote), Topic::Vote(other)) => !is_last_slot(vote.slot) && other.slot > vote.slot,
                _ => false,
            })
    }

    /// Returns our outbound shortcut, after replacing it if confirmations have stalled.
    pub(super) fn refresh_shortcut(&mut self) -> Option<ValidatorId> {
        if self.now >= self.shortcuts.stalled_since + self.config.slot_duration * STALL_SLOTS {
            self.shortcuts.stalled_since = self.now;
            let index = self.links.random.random_range(0..self.grid.get_validator_count());
            self.shortcuts.outbound = Some(ValidatorId(index as u16)).filter(|peer| self.is_peer(*peer));
        }
        self.shortcuts.outbound
    }

    /// Returns our row's aggregator of `topic` at `rank`.
    pub(super) fn get_aggregator(&self, topic: &Topic, rank: usize) -> Option<ValidatorId> {
        let column = self.grid.get_ranked_column(topic.get_rotation_seed(), rank);
        self.grid.get_validator(self.grid.get_row(self.config.own_id), column)
    }

    fn gossip_rows(&mut self, topic: Topic, round: u32) {
        let parts =
            self.collections.get(&topic).into_iter().flat_map(|collection| collection.rows.iter_parts());
        let aggregates: Vec<_> = parts
            .filter_map(|part| match &part.signature {
                PartialSignature::Aggregate(aggregate) => Some(aggregate.clone()),
                PartialSignature::Share(..) => None,
            })
            .collect();
        if aggregates.is_empty() {
            return;
        }
        let aggregators =
            (0..self.grid.get_column_count()).filter_map(|rank| self.get_aggregator(&topic, rank));
        let mut peers: Vec<_> = aggregators
            .filter(|peer| *peer == self.config.own_id || (self.links.is_connected)(*peer))
            .take(MERGING_PEER_COUNT)
            .collect();
        if round >= WHOLE_ROW_ROUND {
            for candidates in [self.links.row_peers.clone(), self.links.column_peers.clone()] {
                peers.extend(self.links.choose_connected(candidates.iter().copied()));
            }
            self.refresh_shortcut();
            self.shortcuts.in_use_until = self.now + self.config.slot_duration * STALL_SLOTS;
            peers.extend(self.shortcuts.list_peers());
        }
        peers.sort_unstable();
        peers.dedup();
        peers.retain(|peer| *peer != self.config.own_id);
        self.send_signatures(&peers, &topic, &Item::Rows { topic, aggregates, is_retry: true });
    }
}
