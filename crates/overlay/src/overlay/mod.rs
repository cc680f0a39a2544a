//! The state machine. Each submodule handles one kind of traffic on the shared [`Overlay`].

mod aggregation;
mod broadcast;
mod certificates;
mod escalation;
mod round_duration;
mod routing;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_consensus::{
    Authenticator, LeaderView, Message, PartialSignature, Proposal, Protocol, SetAuthenticators, StakeTable,
    Statement, Window,
};
use mesa_crypto::{Committee, SigningKey};
use mesa_network::Channel;
use mesa_network::dissemination::OutgoingProposal;
use mesa_types::{BlockId, SetProof, ValidatorId};

use crate::links::Links;
use crate::wire::{Item, Topic, decode_frame};
use crate::{Grid, RecentLeaders, build_grid};

/// What one validator's overlay needs.
pub struct OverlayConfig {
    /// The consensus parameters.
    pub protocol: Arc<Protocol>,
    /// The latest set of `protocol`, whose keys sign routed messages.
    pub committee: Arc<Committee>,
    /// The core's authenticator under `committee`, normally a [`CachingAuthenticator`](crate::CachingAuthenticator).
    pub authenticator: Arc<dyn Authenticator>,
    /// This validator.
    pub own_id: ValidatorId,
    /// Its genesis key.
    pub key: SigningKey,
    /// The genesis slot duration, of which all the overlay's delays are multiples.
    pub slot_duration: Duration,
    /// Seeds the choice of relays.
    pub seed: u64,
}

/// An input of [`Overlay::handle_event`].
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the variants' comments describe their fields")]
pub enum Event {
    /// The authenticated peer `from` sent the `frame` of an [`Action::Send`].
    Frame { from: ValidatorId, frame: Bytes },
    /// The core's output of this name.
    Send { to: ValidatorId, message: Message },
    /// The core's output of this name.
    Broadcast(Vec<Message>),
    /// The core's output of this name.
    Disseminate(Proposal),
    /// The core's output of this name.
    ViewChanged(LeaderView),
    /// The block has arrived as shards or as a repair, so it need not be requested.
    BlockReceived { from: ValidatorId, block_id: BlockId },
    /// The core has verified and adopted the next validator set. It must not be dropped.
    SetAdopted(Arc<SetProof>),
    /// The mempool forwards `payload` to `leader`.
    ForwardTransactions { leader: ValidatorId, payload: Bytes },
    /// [`Overlay::get_next_deadline`] has passed.
    Tick,
}

/// An output of [`Overlay::poll_action`].
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the variants' comments describe their fields")]
pub enum Action {
    /// Send `frame` to `to`, which is a neighbor unless confirmations have stalled.
    Send { to: ValidatorId, channel: Channel, frame: Bytes },
    /// Send this proposal of ours as shards.
    SendShards(OutgoingProposal),
    /// Pass `message` to the core. It may be dropped if `from` sends too much.
    DeliverMessage { from: ValidatorId, message: Message },
    /// Pass `proposal` to the core, on the same terms.
    DeliverProposal { from: ValidatorId, proposal: Proposal },
    /// Pass `message`, a new and verified certificate, to the core. It must not be dropped, since it is not repeated.
    DeliverCertificate { from: ValidatorId, message: Message },
    /// Pass `payload`, which `origin` forwarded, to the mempool.
    ReceiveTransactions { origin: ValidatorId, payload: Bytes },
}

/// Event totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OverlayCounters {
    /// Rounds in which it sent a signature again, because no certificate had arrived.
    pub retry_count: u64,
    /// Blocks that it requested because no relay had sent them.
    pub pull_count: u64,
    /// Malformed frames and invalid signatures, each traced to its sender.
    pub invalid_item_count: u64,
}

/// One validator's overlay state.
///
/// Call [`Overlay::handle_event`] for every available event, then [`Overlay::poll_action`] until it returns `None`, then
/// sleep until the next event or [`Overlay::get_next_deadline`]. Times are monotonic, from any origin.
pub struct Overlay {
    config: OverlayConfig,
    authenticators: SetAuthenticators,
    grid: Grid,
    now: Duration,
    deadline: Option<Duration>,
    round: round_duration::RoundDuration,
    counters: OverlayCounters,
    links: Links,
    leaders: RecentLeaders,
    deliveries: VecDeque<Action>,

    collections: BTreeMap<Topic, aggregation::Collection>,
    aggregation: aggregation::Aggregation,
    broadcasts: broadcast::Broadcasts,
    certificates: certificates::Certificates,
    shortcuts: escalation::Shortcuts,
    routes: routing::Routes,
}

fn get_topic_window(topic: &Topic) -> Window {
    match topic {
        Topic::Ack(ack) => ack.get_window(),
        Topic::Vote(vote) => vote.get_window(),
        Topic::Timeout(timeout) => timeout.window,
        Topic::Veto(veto) => veto.get_window(),
    }
}

impl Overlay {
    /// Builds the overlay. `is_connected` reports whether a connection to a neighbor is open.
    pub fn new(
        config: OverlayConfig,
        is_connected: impl Fn(ValidatorId) -> bool + Send + 'static,
        now: Duration,
    ) -> Self {
        let grid = build_grid(&config.protocol);
        Self {
            authenticators: SetAuthenticators::new(&config.protocol, config.authenticator.as_ref())
                .expect("the core accepted the keys of every set"),
            grid,
            now,
            deadline: None,
            round: round_duration::RoundDuration::new(config.slot_duration),
            counters: OverlayCounters::default(),
            links: Links::new(&grid, config.own_id, config.seed, Box::new(is_connected)),
            leaders: RecentLeaders::new(config.protocol.clone(), broadcast::MAX_WINDOW_DISTANCE),
            deliveries: VecDeque::new(),
            collections: BTreeMap::new(),
            aggregation: Default::default(),
            broadcasts: Default::default(),
            certificates: certificates::Certificates::new(config.committee.get_chain_id()),
            shortcuts: escalation::Shortcuts::new(now),
            routes: Default::default(),
            config,
        }
    }

    /// Applies one event.
    pub fn handle_event(&mut self, now: Duration, event: Event) {
        self.now = self.now.max(now);
        match event {
            Event::Frame { from, frame } if self.is_peer(from) => match decode_frame(&frame) {
                Some(items) => items.into_iter().for_each(|item| self.handle_item(from, item)),
                None => self.record_fault(from),
            },
            Event::Send { to, message } => self.send_message(to, message),
            Event::Broadcast(messages) => {
                messages.into_iter().for_each(|message| self.broadcast_message(message))
            }
            Event::Disseminate(proposal) => self.broadcast_proposal(proposal),
            Event::BlockReceived { block_id, .. } => self.broadcasts.record_block(block_id),
            Event::ViewChanged(view) => self.leaders.record_view(&view),
            Event::SetAdopted(proof) => self.adopt_set(&proof),
            Event::ForwardTransactions { leader, payload } => self.forward_transactions(leader, payload),
            Event::Frame { .. } | Event::Tick => {}
        }
        self.advance_retries();
        self.advance_aggregation();
        let deadlines =
            [self.advance_pulls(), self.advance_read_retry(), self.links.advance_queues(self.now)];
        let collection_deadlines = self.collections.values().map(aggregation::Collection::get_deadline);
        self.deadline = deadlines.into_iter().flatten().chain(collection_deadlines).min();
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.links.poll_frame().or_else(|| self.deliveries.pop_front())
    }

    /// Returns the time at which [`Event::Tick`] is due.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    /// Returns the event totals.
    pub fn get_counters(&self) -> OverlayCounters {
        self.counters
    }

    /// Returns the number of statements whose signatures are held.
    pub fn count_statements(&self) -> usize {
        self.collections.len()
    }

    fn adopt_set(&mut self, proof: &Arc<SetProof>) {
        let committee = self.config.committee.with_proven_set(proof.set.clone());
        self.config.committee = Arc::new(committee.expect("the core accepted the set's keys"));
        self.config.authenticator =
            self.config.authenticator.select_set(&proof.set).expect("the core accepted the set's keys");
        self.authenticators.append_set(&proof.set);
        Protocol::append_proof(&mut self.config.protocol, proof);
        self.leaders.adopt_set(proof);
        self.grid = build_grid(&self.config.protocol);
        self.links.row_peers = self.grid.list_row_peers(self.config.own_id).into();
        self.links.column_peers = self.grid.list_column_peers(self.config.own_id).into();
        // The open read round's bitmap has the previous length.
        self.routes = Default::default();
    }

    fn get_stakes(&self, topic: &Topic) -> &StakeTable {
        self.config.protocol.get_stakes(get_topic_window(topic))
    }

    fn handle_item(&mut self, from: ValidatorId, item: Item) {
        if self.is_penalized(from) {
            return;
        }
        self.routes.arrival_times.insert(from, self.now);
        match item {
            Item::Direct(message) => self.deliver_message(from, message),
            Item::Share { topic, share, is_retry } => self.handle_share(from, topic, share, is_retry),
            Item::Rows { topic, aggregates, is_retry } => self.handle_rows(from, topic, aggregates, is_retry),
            Item::Certificate(certificate) => self.handle_certificate(from, certificate),
            Item::TimeoutCertificate(proof) => self.handle_timeout_certificate(from, proof),
            Item::Broadcast { relay, broadcast } => self.handle_broadcast(from, relay, broadcast),
            Item::Routed(routed) => self.handle_routed(from, routed),
        }
    }

    fn broadcast_message(&mut self, message: Message) {
        let (topic, signature) = match message {
            Message::Ack(signed) => (Topic::Ack(signed.statement), signed.signature),
            Message::Vote(signed) => (Topic::Vote(signed.statement), signed.signature),
            Message::Veto(signed) => (Topic::Veto(signed.statement), signed.signature),
            Message::Timeout(signed, certificate) => {
                self.record_certificate(&certificate);
                (Topic::Timeout(signed.statement), signed.signature)
            }
            Message::Certificate(certificate) => {
                self.record_certificate(&certificate);
                return self.gossip_entry_proof(&Item::Certificate(certificate));
            }
            Message::TimeoutCertificate(proof) => {
                self.record_timeout_certificate(&proof);
                return self.gossip_entry_proof(&Item::TimeoutCertificate(proof));
            }
            request => return self.broadcast_request(request),
        };
        if let PartialSignature::Share(_, share) = signature {
            self.submit_share(topic, share);
        }
    }

    fn deliver_message(&mut self, from: ValidatorId, message: Message) {
        if matches!(message, Message::StartupRequest { .. }) {
            // The reply must report the requester's latest share (R2).
            self.deliver_deferred_shares();
        }
        self.record_read_reply(from, &message);
        self.deliveries.push_back(Action::DeliverMessage { from, message });
    }

    fn is_peer(&self, validator: ValidatorId) -> bool {
        validator != self.config.own_id && validator.to_index() < self.grid.get_validator_count()
    }

    fn is_row_peer(&self, validator: ValidatorId) -> bool {
        self.grid.get_row(validator) == self.grid.get_row(self.config.own_id)
    }
}
