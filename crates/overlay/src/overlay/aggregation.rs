//! The aggregator's side. It sums the shares of its row and sends the sum to its column, so every member of
//! an aggregating column can form the certificate.

use std::time::Duration;

use mesa_consensus::{PartialSignature, SetAuthenticators, SignatureShare, SumVerifier};
use mesa_network::Channel;
use mesa_types::confirmation::SignatureData;
use mesa_types::{QuorumSignature, ValidatorId};
use rustc_hash::FxHashMap;

use super::escalation::Retry;
use super::{Overlay, get_topic_window};
use crate::collection::{Part, PartSet};
use crate::wire::{Item, Topic};

/// A row's sum leaves at once when it holds this percentage of the row's connected stake. A lower value
/// would leave the sums short of a quorum when a tenth of the validators are down.
const PROMPT_STAKE_PERCENT: u128 = 85;
/// The open statements that one neighbor, or all other validators together, may have introduced.
const MAX_COLLECTIONS_PER_SENDER: usize = 16;
/// A collection is dropped this many rounds after it was created or our own share was last sent.
pub(super) const COLLECTION_LIFETIME_ROUNDS: u32 = 24;
/// A suspect is forgotten after this many slots, because an honest relay is blamed for what it passes on.
const SUSPICION_SLOTS: u32 = 2_000;
const MAX_DEFERRED_SHARES: usize = 256;
const DISSENT_FORWARDER_COUNT: usize = 3;

/// The signatures of one statement.
pub(super) struct Collection {
    /// Our row's shares, by column.
    shares: PartSet,
    /// The largest known aggregate of each row.
    pub rows: PartSet,
    /// The stake of the sum that our column was last sent.
    pub sent_stake: u64,
    flush_at: Option<Duration>,
    pub expires_at: Duration,
    /// Present while our own share awaits its certificate.
    pub retry: Option<Retry>,
    /// Whose quota the collection counts against; `None` stands for all validators that are not neighbors.
    creator: Option<ValidatorId>,
}

impl Collection {
    pub fn get_deadline(&self) -> Duration {
        self.flush_at
            .into_iter()
            .chain(self.retry.as_ref().map(|retry| retry.due_at))
            .fold(self.expires_at, Duration::min)
    }
}

#[derive(Default)]
pub(super) struct Aggregation {
    /// When each peer last sent something invalid. It is ignored for one slot, and then its signatures are verified
    /// on arrival, so that they invalidate no further sum. While there is no suspect, only certificates are verified.
    suspects: FxHashMap<ValidatorId, Duration>,
    /// Row peers' shares. The core needs them only to answer restarts (R2), so they wait for its next wake-up.
    deferred_shares: Vec<(ValidatorId, Topic, SignatureShare)>,
}

impl Overlay {
    pub(super) fn record_fault(&mut self, sender: ValidatorId) {
        self.counters.invalid_item_count += 1;
        if self.aggregation.suspects.is_empty() || sender == self.config.own_id {
            // The sums that were sent unverified may be invalid too.
            for collection in self.collections.values_mut().filter(|collection| collection.sent_stake > 0) {
                (collection.sent_stake, collection.flush_at) =
                    (0, Some(self.now + self.config.slot_duration));
            }
        }
        self.aggregation.suspects.insert(sender, self.now);
    }

    pub(super) fn is_penalized(&self, sender: ValidatorId) -> bool {
        self.aggregation
            .suspects
            .get(&sender)
            .is_some_and(|time| *time + self.config.slot_duration > self.now)
    }

    /// Returns the collection of `topic`, creating it if the quota of `sender` allows.
    pub(super) fn open_collection(&mut self, sender: ValidatorId, topic: Topic) -> Option<&mut Collection> {
        let creator = self.grid.are_neighbors(sender, self.config.own_id).then_some(sender);
        if !self.collections.contains_key(&topic) && sender != self.config.own_id {
            let created_count =
                self.collections.values().filter(|collection| collection.creator == creator).count();
            if created_count >= MAX_COLLECTIONS_PER_SENDER {
                return None;
            }
        }
        Some(self.collections.entry(topic).or_insert_with(|| Collection {
            shares: PartSet::default(),
            rows: PartSet::default(),
            sent_stake: 0,
            flush_at: None,
            expires_at: self.now + self.round.get_duration() * COLLECTION_LIFETIME_ROUNDS,
            retry: None,
            creator,
        }))
    }

    /// Whether signatures of `topic` are of use. If a certificate has ended it, a retry is answered with that.
    fn admit_topic(&mut self, from: ValidatorId, topic: Topic, is_retry: bool) -> bool {
        if self.is_settled(&topic) {
            if is_retry {
                self.send_certificates(from);
            }
            return false;
        }
        if let Topic::Ack(ack) = topic {
            self.schedule_pull(from, ack.block_id);
        }
        self.is_backed(&topic) && self.open_collection(from, topic).is_some()
    }

    pub(super) fn handle_share(
        &mut self,
        from: ValidatorId,
        topic: Topic,
        share: SignatureShare,
        is_retry: bool,
    ) {
        if !self.is_row_peer(from) {
            return self.record_fault(from);
        }
        self.aggregation.deferred_shares.push((from, topic, share));
        if self.is_dissent(&topic) || self.aggregation.deferred_shares.len() >= MAX_DEFERRED_SHARES {
            self.deliver_deferred_shares();
        }
        if self.admit_topic(from, topic, is_retry) {
            self.add_share(from, topic, share);
        }
    }

    pub(super) fn deliver_deferred_shares(&mut self) {
        for (signer, topic, share) in std::mem::take(&mut self.aggregation.deferred_shares) {
            let message =
                topic.build_message(PartialSignature::Share(signer, share), &self.certificates.highest);
            self.deliver_message(signer, message);
        }
    }

    /// Adds a share of our row, and schedules the sum for our column.
    pub(super) fn add_share(&mut self, signer: ValidatorId, topic: Topic, share: SignatureShare) {
        let (column, protocol) = (self.grid.get_column(signer), self.config.protocol.clone());
        let stakes = protocol.get_stakes(get_topic_window(&topic));
        let part = Part {
            signature: PartialSignature::Share(signer, share),
            stake: stakes.get_stake(signer),
            sender: signer,
        };
        let is_new = self
            .collections
            .get(&topic)
            .is_some_and(|collection| collection.shares.get_part(column).is_none());
        if is_new && self.aggregation.suspects.contains_key(&signer) && !self.verify_part(&topic, &part) {
            return;
        }
        let connected_peers = self.links.row_peers.iter().filter(|peer| (self.links.is_connected)(**peer));
        let row_stake: u64 =
            connected_peers.chain([&self.config.own_id]).map(|member| stakes.get_stake(*member)).sum();
        let Some(collection) = self.collections.get_mut(&topic) else { return };
        if is_new {
            collection.shares.insert_part(column, part);
        }
        if collection.shares.get_stake() <= collection.sent_stake {
            return;
        }
        let get_percent = |stake: u64| u128::from(stake) * 100 / u128::from(row_stake.max(1));
        let delay = match get_percent(collection.shares.get_stake()) {
            PROMPT_STAKE_PERCENT.. if get_percent(collection.sent_stake) < PROMPT_STAKE_PERCENT => {
                Duration::ZERO
            }
            50.. => self.round.get_duration() / 6,
            _ => self.round.get_duration() / 2,
        };
        collection.flush_at = Some(collection.flush_at.unwrap_or(Duration::MAX).min(self.now + delay));
    }

    fn verify_part(&mut self, topic: &Topic, part: &Part) -> bool {
        let is_valid = build_verifier(&self.config, &self.authenticators, topic)
            .verify_sum(&[&part.signature])
            .is_some();
        if !is_valid {
            self.record_fault(part.sender);
        }
        is_valid
    }

    /// Returns the verified sum of the parts that `select_parts` picks, and penalizes the senders of invalid ones.
    pub(super) fn aggregate_parts(
        &mut self,
        topic: &Topic,
        select_parts: fn(&mut Collection) -> &mut PartSet,
    ) -> Option<QuorumSignature> {
        let mut faulty_senders = Vec::new();
        let parts = select_parts(self.collections.get_mut(topic)?);
        let sum = parts
            .aggregate_parts(&build_verifier(&self.config, &self.authenticators, topic), &mut faulty_senders);
        for sender in faulty_senders {
            self.record_fault(sender);
        }
        sum
    }

    /// Whether sums are verified before they are passed on. Dissent always is: it forms no certificate whose
    /// verification would reveal a forgery.
    fn is_cautious(&self, topic: &Topic) -> bool {
        !self.aggregation.suspects.is_empty() || self.is_dissent(topic)
    }

    fn sum_shares(&mut self, topic: &Topic) -> Option<QuorumSignature> {
        let shares: Vec<_> =
            self.collections.get(topic)?.shares.iter_parts().map(|part| &part.signature).collect();
        let unverified_sum = if self.is_cautious(topic) {
            None
        } else {
            self.authenticators.get(get_topic_window(topic)).combine_parts(&shares)
        };
        unverified_sum.or_else(|| self.aggregate_parts(topic, |collection| &mut collection.shares))
    }

    /// Sends the sums that are due, and drops expired collections.
    pub(super) fn advance_aggregation(&mut self) {
        let now = self.now;
        self.aggregation.suspects.retain(|_, time| *time + self.config.slot_duration * SUSPICION_SLOTS > now);
        self.collections.retain(|_, collection| collection.expires_at > now);
        let take_due = |(topic, collection): (&Topic, &mut Collection)| {
            collection.flush_at.take_if(|time| *time <= now).map(|_| *topic)
        };
        for topic in self.collections.iter_mut().filter_map(take_due).collect::<Vec<_>>() {
            let Some(sum) = self.sum_shares(&topic) else {
                continue;
            };
            let Some(collection) = self.collections.get_mut(&topic) else { continue };
            collection.sent_stake = collection.shares.get_stake();
            let item = Item::Rows { topic, aggregates: vec![sum.clone()], is_retry: false };
            self.send_signatures(&self.links.column_peers.clone(), &topic, &item);
            self.add_row(self.config.own_id, topic, sum);
            self.form_certificate(topic);
        }
    }

    /// Sends `item`, after the block certificate that a TIMEOUT is invalid without.
    pub(super) fn send_signatures(&mut self, peers: &[ValidatorId], topic: &Topic, item: &Item) {
        if matches!(topic, Topic::Timeout(_)) {
            self.links.send_item(
                peers,
                Channel::Consensus,
                &Item::Certificate(self.certificates.highest.clone()),
            );
        }
        self.links.send_item(peers, Channel::Consensus, item);
    }

    pub(super) fn handle_rows(
        &mut self,
        from: ValidatorId,
        topic: Topic,
        aggregates: Vec<QuorumSignature>,
        is_retry: bool,
    ) {
        if is_retry && !self.grid.are_neighbors(from, self.config.own_id) {
            self.shortcuts.record_inbound(from);
        }
        if self.admit_topic(from, topic, is_retry) {
            for aggregate in aggregates {
                if !self.is_penalized(from) {
                    self.add_row(from, topic, aggregate);
                }
            }
            self.form_certificate(topic);
        }
    }

    /// Returns the row to which all signers of `aggregate` belong, if it is well-formed.
    fn find_row(&self, topic: &Topic, aggregate: &QuorumSignature) -> Option<usize> {
        let is_well_formed = aggregate.signers.is_well_formed(self.get_stakes(topic).get_validator_count())
            && !matches!(&aggregate.data, SignatureData::Ed25519(list) if list.len() != aggregate.signers.iter().count());
        let mut rows = aggregate.signers.iter().map(|signer| self.grid.get_row(signer));
        rows.next().filter(|first| is_well_formed && rows.all(|row| row == *first))
    }

    /// Keeps `aggregate` if it has more stake than the one that is known for its row.
    fn add_row(&mut self, sender: ValidatorId, topic: Topic, aggregate: QuorumSignature) {
        let Some(row) = self.find_row(&topic, &aggregate) else { return self.record_fault(sender) };
        let stake = self.get_stakes(&topic).sum_stake(aggregate.signers.iter());
        let previous = self.collections.get(&topic).and_then(|collection| collection.rows.get_part(row));
        let is_correction = |previous: &Part| previous.sender == sender && sender == self.config.own_id;
        if previous.is_some_and(|previous| previous.stake >= stake && !is_correction(previous)) {
            return;
        }
        // A forged aggregate must not displace another sender's.
        let needs_verification = (self.is_cautious(&topic)
            && previous.is_some_and(|previous| previous.sender != sender))
            || (sender != self.config.own_id && self.aggregation.suspects.contains_key(&sender));
        let part = Part { signature: PartialSignature::Aggregate(aggregate), stake, sender };
        if needs_verification && !self.verify_part(&topic, &part) {
            return;
        }
        if self.is_dissent(&topic) && sender != self.config.own_id {
            self.forward_to_extra_columns(topic, &part.signature);
            self.deliver_message(
                sender,
                topic.build_message(part.signature.clone(), &self.certificates.highest),
            );
        }
        if let Some(collection) = self.collections.get_mut(&topic) {
            collection.rows.insert_part(row, part);
        }
    }

    /// The extra columns aggregate nothing, so the row's last aggregators pass dissent on to them.
    fn forward_to_extra_columns(&mut self, topic: Topic, signature: &PartialSignature) {
        let (own_id, column_count) = (self.config.own_id, self.grid.get_column_count());
        let mut last_ranks = (0..column_count).rev().take(DISSENT_FORWARDER_COUNT);
        if let PartialSignature::Aggregate(aggregate) = signature
            && last_ranks.any(|rank| self.get_aggregator(&topic, rank) == Some(own_id))
        {
            let row = self.grid.get_row(own_id);
            let peers: Vec<_> = (column_count..self.grid.get_width())
                .filter_map(|column| self.grid.get_validator(row, column))
                .collect();
            self.send_signatures(
                &peers,
                &topic,
                &Item::Rows { topic, aggregates: vec![aggregate.clone()], is_retry: false },
            );
        }
    }
}

pub(super) fn build_verifier<'a>(
    config: &super::OverlayConfig,
    authenticators: &'a SetAuthenticators,
    topic: &Topic,
) -> SumVerifier<'a> {
    let (domain, digest) = topic.compute_signed_digest(&config.committee.get_chain_id());
    SumVerifier { authenticator: authenticators.get(get_topic_window(topic)), domain, digest }
}
