//! Forms, verifies and forwards certificates. Only the highest of each kind matters, so a duplicate or an
//! older one is dropped without verification.

use std::collections::BTreeMap;
use std::sync::Arc;

use mesa_consensus::window::get_window;
use mesa_consensus::{BlockCertificate, Message, Timeout, TimeoutCertificate, Window, select_timeout_groups};
use mesa_network::Channel;
use mesa_types::{BlockId, ChainId, Confirmation, Hash, QuorumSignature, SignerSet, Slot, ValidatorId, Vote};

use super::aggregation::build_verifier;
use super::{Action, Overlay};
use crate::wire::{Item, Topic};

/// Covers the blocks that are not finalized, for which dissent counts (H2).
const MAX_KNOWN_RESULTS: usize = 64;

/// What is known about one block's result.
#[derive(Default)]
struct KnownResult {
    own_hash: Option<Hash>,
    confirmed_hash: Option<Hash>,
}

pub(super) struct Certificates {
    /// The highest block certificate.
    pub highest: Arc<BlockCertificate>,
    highest_confirmation: Arc<BlockCertificate>,
    highest_timeout: Option<Arc<TimeoutCertificate>>,
    results: BTreeMap<(Slot, BlockId), KnownResult>,
}

impl Certificates {
    pub fn new(chain_id: ChainId) -> Self {
        let genesis = Arc::new(BlockCertificate::Genesis(BlockId(chain_id.0)));
        Self {
            highest: genesis.clone(),
            highest_confirmation: genesis,
            highest_timeout: None,
            results: BTreeMap::new(),
        }
    }

    /// Returns the highest proven window (W1).
    pub fn get_window(&self) -> Window {
        self.highest
            .get_proven_window()
            .max(self.highest_timeout.as_ref().map_or(0, |proof| proof.window + 1))
    }

    fn is_new(&self, certificate: &BlockCertificate) -> bool {
        let is_confirmation = matches!(certificate, BlockCertificate::Votes(_));
        certificate.get_slot()
            > if is_confirmation { &self.highest_confirmation } else { &self.highest }.get_slot()
    }

    fn get_result(&self, vote: &Vote) -> Option<&KnownResult> {
        self.results.get(&(vote.slot, vote.block_id))
    }

    /// Whether a known certificate makes further signatures of `topic` useless.
    fn settles_topic(&self, topic: &Topic) -> bool {
        match topic {
            Topic::Ack(ack) => {
                ack.slot <= self.highest.get_slot() || get_window(ack.slot) + 1 < self.get_window()
            }
            Topic::Vote(vote) => {
                let confirmed_hash = self.get_result(vote).and_then(|result| result.confirmed_hash);
                vote.slot <= self.highest_confirmation.get_slot()
                    && confirmed_hash.is_none_or(|hash| hash == vote.result_hash)
            }
            Topic::Timeout(timeout) => timeout.window < self.get_window(),
            Topic::Veto(_) => false,
        }
    }
}

impl Overlay {
    pub(super) fn is_settled(&self, topic: &Topic) -> bool {
        self.certificates.settles_topic(topic)
    }

    /// A TIMEOUT is invalid without a block certificate at or above its `high_slot`.
    pub(super) fn is_backed(&self, topic: &Topic) -> bool {
        !matches!(topic, Topic::Timeout(timeout) if timeout.high_slot > self.certificates.highest.get_slot())
    }

    /// Whether `topic` is a veto, or a vote for another result than ours or the confirmed one. Every core must
    /// see those (H1, H2).
    pub(super) fn is_dissent(&self, topic: &Topic) -> bool {
        match topic {
            Topic::Vote(vote) => self.certificates.get_result(vote).is_some_and(|result| {
                [result.own_hash, result.confirmed_hash]
                    .into_iter()
                    .flatten()
                    .any(|hash| hash != vote.result_hash)
            }),
            topic => matches!(topic, Topic::Veto(_)),
        }
    }

    /// Records our own or a confirmed `vote`, and passes the collected votes that differ from it to the core.
    pub(super) fn record_result(&mut self, vote: &Vote, is_confirmed: bool) {
        let results = &mut self.certificates.results;
        let result = results.entry((vote.slot, vote.block_id)).or_default();
        *if is_confirmed { &mut result.confirmed_hash } else { &mut result.own_hash } =
            Some(vote.result_hash);
        if results.len() > MAX_KNOWN_RESULTS {
            results.pop_first();
        }
        let mut dissent = Vec::new();
        for (topic, collection) in &self.collections {
            if matches!(topic, Topic::Vote(other) if other.block_id == vote.block_id && other.result_hash != vote.result_hash)
            {
                let parts = collection.rows.iter_parts().filter(|part| part.sender != self.config.own_id);
                dissent.extend(parts.map(|part| {
                    (part.sender, topic.build_message(part.signature.clone(), &self.certificates.highest))
                }));
            }
        }
        dissent.into_iter().for_each(|(sender, message)| self.deliver_message(sender, message));
    }

    /// Records a valid `certificate`.
    pub(super) fn record_certificate(&mut self, certificate: &Arc<BlockCertificate>) {
        if !self.certificates.is_new(certificate) {
            return;
        }
        if let BlockCertificate::Acks(ack, _) = &**certificate
            && self.broadcasts.has_block(ack.block_id)
        {
            self.round.record_certificate(ack.slot, self.now);
        }
        self.postpone_retries(certificate);
        if let BlockCertificate::Votes(confirmation) = &**certificate {
            self.certificates.highest_confirmation = certificate.clone();
            self.shortcuts.stalled_since = self.now;
            self.record_result(&confirmation.vote, true);
        }
        if certificate.get_slot() > self.certificates.highest.get_slot() {
            self.certificates.highest = certificate.clone();
        }
        self.collections.retain(|topic, _| !self.certificates.settles_topic(topic));
    }

    /// Records a valid `proof`.
    pub(super) fn record_timeout_certificate(&mut self, proof: &Arc<TimeoutCertificate>) {
        if proof.window >= self.certificates.get_window() {
            self.certificates.highest_timeout = Some(proof.clone());
            self.collections.retain(|topic, _| !self.certificates.settles_topic(topic));
        }
    }

    /// Answers a retry with everything that can have settled it.
    pub(super) fn send_certificates(&mut self, peer: ValidatorId) {
        let Certificates { highest, highest_confirmation, highest_timeout, .. } = &self.certificates;
        let entry_proof = highest_timeout.clone().filter(|proof| proof.window >= highest.get_proven_window());
        let certificates =
            [highest_confirmation, highest].map(|certificate| Item::Certificate(certificate.clone()));
        for item in certificates.into_iter().chain(entry_proof.map(Item::TimeoutCertificate)) {
            self.links.send_item(&[peer], Channel::Consensus, &item);
        }
    }

    /// Replaces W1's rebroadcast. A member that lacks the `proof` retries its share, and is answered with it. A joining
    /// validator has no share to retry (C5), so one random neighbor is sent the proof too.
    pub(super) fn gossip_entry_proof(&mut self, proof: &Item) {
        let peer = self.links.choose_neighbor(|_| true);
        self.links.send_item(peer.as_slice(), Channel::Consensus, proof);
    }

    /// Passes a new certificate to the core, and to our row unless `source` is a row peer, which has done so.
    fn publish_certificate(&mut self, source: ValidatorId, item: &Item, message: Message) {
        let row_peers = self.links.row_peers.clone();
        let is_own = source == self.config.own_id;
        if is_own || !self.is_row_peer(source) {
            self.links.send_item(&row_peers, Channel::Consensus, item);
        }
        // The core accepts messages only from peers, and a certificate's sender has no meaning to it.
        let from = if is_own { row_peers.first().copied().unwrap_or(source) } else { source };
        self.deliveries.push_back(Action::DeliverCertificate { from, message });
        self.deliver_deferred_shares();
    }

    fn accept_certificate(&mut self, source: ValidatorId, certificate: Arc<BlockCertificate>) {
        if self.certificates.is_new(&certificate) {
            self.record_certificate(&certificate);
            self.publish_certificate(
                source,
                &Item::Certificate(certificate.clone()),
                Message::Certificate(certificate),
            );
        }
    }

    /// Accepts verified `groups` that [`select_timeout_groups`] has returned.
    fn accept_timeout_certificate(
        &mut self,
        source: ValidatorId,
        window: Window,
        groups: Vec<(Slot, QuorumSignature)>,
    ) {
        // A sender's block certificate was not verified if we had a higher one.
        let certificate = (*self.certificates.highest).clone();
        let proof = Arc::new(TimeoutCertificate { window, groups, certificate });
        self.record_timeout_certificate(&proof);
        self.publish_certificate(
            source,
            &Item::TimeoutCertificate(proof.clone()),
            Message::TimeoutCertificate(proof),
        );
    }

    pub(super) fn handle_certificate(&mut self, from: ValidatorId, certificate: Arc<BlockCertificate>) {
        let (topic, quorum) = match &*certificate {
            _ if !self.certificates.is_new(&certificate) => return,
            BlockCertificate::Genesis(_) => return,
            BlockCertificate::Acks(ack, quorum) => (Topic::Ack(*ack), quorum),
            BlockCertificate::Votes(Confirmation { vote, signature }) => (Topic::Vote(*vote), signature),
        };
        if !self.has_quorum(&topic, quorum.signers.iter()) || !self.verify_aggregate(&topic, quorum) {
            return self.record_fault(from);
        }
        self.schedule_pull(from, certificate.get_block_id());
        self.accept_certificate(from, certificate);
    }

    pub(super) fn handle_timeout_certificate(&mut self, from: ValidatorId, proof: Arc<TimeoutCertificate>) {
        self.handle_certificate(from, Arc::new(proof.certificate.clone()));
        let window = proof.window;
        if window < self.certificates.get_window() {
            return;
        }
        let is_valid = |(high_slot, group): &(Slot, QuorumSignature)| {
            let topic = Topic::Timeout(Timeout { window, high_slot: *high_slot });
            self.is_backed(&topic) && self.verify_aggregate(&topic, group)
        };
        match select_timeout_groups(self.config.protocol.get_stakes(window), &proof.groups) {
            Some(groups) if groups.iter().all(is_valid) => {
                self.accept_timeout_certificate(from, window, groups)
            }
            _ => self.record_fault(from),
        }
    }

    /// Whether `signers` hold a quorum for `topic`. One that occurs twice counts once.
    fn has_quorum(&self, topic: &Topic, signers: impl Iterator<Item = ValidatorId>) -> bool {
        let stakes = self.get_stakes(topic);
        let mut counted = SignerSet::new(stakes.get_validator_count());
        let signers = signers.filter(|signer| stakes.get_stake(*signer) > 0 && counted.insert(*signer));
        stakes.is_quorum(stakes.sum_stake(signers))
    }

    fn verify_aggregate(&self, topic: &Topic, aggregate: &QuorumSignature) -> bool {
        let verifier = build_verifier(&self.config, &self.authenticators, topic);
        verifier.authenticator.verify_aggregate(verifier.domain, &verifier.digest, aggregate)
    }

    /// Forms the certificate of `topic` if the known rows reach a quorum.
    pub(super) fn form_certificate(&mut self, topic: Topic) {
        let is_counted = |other: &Topic| match (other, &topic) {
            (Topic::Timeout(other), Topic::Timeout(timeout)) => other.window == timeout.window,
            (Topic::Veto(_), _) => false,
            _ => *other == topic,
        };
        let counted = || self.collections.iter().filter(|(other, _)| is_counted(other));
        let stake_bound =
            counted().fold(0, |sum: u64, (_, collection)| sum.saturating_add(collection.rows.get_stake()));
        if !self.get_stakes(&topic).is_quorum(stake_bound) {
            return;
        }
        let parts = counted().flat_map(|(_, collection)| collection.rows.iter_parts());
        if !self.has_quorum(&topic, parts.flat_map(|part| part.signature.iter_signers())) {
            return;
        }
        let mut groups = Vec::new();
        for topic in counted().map(|(other, _)| *other).collect::<Vec<_>>() {
            groups.extend(
                self.aggregate_parts(&topic, |collection| &mut collection.rows).map(|sum| (topic, sum)),
            );
        }
        if !self.has_quorum(&topic, groups.iter().flat_map(|(_, sum)| sum.signers.iter())) {
            return;
        }
        let (own_id, mut timeout_groups) = (self.config.own_id, Vec::new());
        for (topic, signature) in groups {
            match topic {
                Topic::Ack(ack) => {
                    self.accept_certificate(own_id, Arc::new(BlockCertificate::Acks(ack, signature)))
                }
                Topic::Vote(vote) => self.accept_certificate(
                    own_id,
                    Arc::new(BlockCertificate::Votes(Confirmation { vote, signature })),
                ),
                Topic::Timeout(timeout) => timeout_groups.push((timeout.high_slot, signature)),
                Topic::Veto(_) => {}
            }
        }
        if let Topic::Timeout(Timeout { window, .. }) = topic
            && let Some(groups) = select_timeout_groups(self.get_stakes(&topic), &timeout_groups)
        {
            self.accept_timeout_certificate(own_id, window, groups);
        }
    }
}
