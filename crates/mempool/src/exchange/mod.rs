//! Moves batches between the validators of a mesh, so that a proposal need not carry its payload.
//!
//! Nothing here affects safety: a validator acks only a whole block that matches the hash in its signed header.

mod accusations;
mod assembly;
mod availability;
mod site_routes;
mod store;
pub(crate) mod wire;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use foldhash::HashSet;
use mesa_consensus::{PeerStatus, Window};
use mesa_crypto::Committee;
use mesa_types::{Slot, ValidatorId};

use self::accusations::Accusations;
use self::assembly::Assembler;
use self::availability::Availability;
use self::site_routes::SiteRoutes;
use self::store::BatchStore;
use self::wire::{Batch, BatchId, FrameHeader, Layout, is_lane_frame};
use crate::pool::{BATCH_OVERHEAD_BYTES, Pool};
use crate::{Action, BATCH_LIFETIME_SLOTS, Destination, LaneCounters, MempoolConfig, WalletTable};

/// How long a peer's lane is ignored after it sent an invalid signature, and leaders verify after one in a block.
pub(crate) const BAN_SLOTS: u64 = 100_000;
/// A longer broadcast batch is dropped, because a leader that names one entry of it may have to serve all of it.
const MAX_BATCH_BYTES: usize = 128 << 10;
const _: () =
    assert!(2 * (crate::BATCH_BYTES + mesa_types::transaction::MAX_TRANSACTION_BYTES) < MAX_BATCH_BYTES);
/// A shorter batch is sent directly, since its frames cost more than its bytes.
pub(crate) const MIN_RELAYED_BYTES: usize = 8 << 10;
/// Relays get this long before their origin replaces them. A shorter time adds copies to an uplink that is merely slow.
const RELAY_TIMEOUT_SLOTS: u64 = 2 * Slot::PER_WINDOW;
/// The number of validators that one copy of a batch may serve: the relay and its targets.
pub(crate) const MAX_RELAY_GROUP_SIZE: usize = 10;
/// An origin sends at least this many copies of a batch.
pub(crate) const MIN_RELAY_COUNT: usize = 4;

pub(crate) struct Exchange {
    pub config: MempoolConfig,
    pub actions: VecDeque<Action>,
    pub availability: Availability,
    pub accusations: Accusations,
    /// The windows whose leaders have been sent our pending entries directly.
    pub targets: Vec<(Window, ValidatorId)>,
    store: BatchStore,
    assembler: Assembler,
    routes: SiteRoutes,
    banned_until: BTreeMap<ValidatorId, Slot>,
    /// The lowest slot without a block.
    next_slot: Slot,
    /// Our stored batches that went through relays.
    relayed_ids: HashSet<BatchId>,
    counters: LaneCounters,
    /// Our blocks omit the lanes of the validators below this id.
    #[cfg(feature = "fault-injection")]
    pub first_packed_origin: ValidatorId,
}

fn build_direct_send(destination: Destination, batch_bytes: &[u8]) -> Action {
    Action::Send(destination, FrameHeader::Direct.encode_frame(batch_bytes))
}

impl Exchange {
    pub fn new(config: MempoolConfig) -> Self {
        Self {
            actions: VecDeque::new(),
            availability: Availability::new(config.committee.clone()),
            accusations: Accusations::default(),
            targets: Vec::new(),
            store: BatchStore::default(),
            assembler: Assembler::new(config.max_block_bytes, config.slot_duration),
            routes: SiteRoutes::new(config.validator),
            banned_until: BTreeMap::new(),
            next_slot: Slot::GENESIS,
            relayed_ids: HashSet::default(),
            counters: LaneCounters::default(),
            #[cfg(feature = "fault-injection")]
            first_packed_origin: ValidatorId(0),
            config,
        }
    }

    pub fn get_counters(&self) -> LaneCounters {
        LaneCounters { withheld_batch_count: self.availability.withheld_batch_count, ..self.counters }
    }

    pub fn set_committee(&mut self, committee: Arc<Committee>) {
        // An id that has another key belongs to another validator.
        self.banned_until
            .retain(|origin, _| committee.get_key(*origin) == self.config.committee.get_key(*origin));
        self.config.authenticator =
            self.config.authenticator.select_set(committee.get_set()).expect("a committee has valid keys");
        self.availability.committee = committee.clone();
        self.config.committee = committee;
    }

    pub fn set_peer_statuses(&mut self, statuses: Arc<[PeerStatus]>) {
        self.routes.set_statuses(statuses);
    }

    /// Whether the validators of our site are a quorum.
    pub fn has_local_quorum(&self) -> bool {
        let committee = &self.config.committee;
        let validators = (0..committee.get_validator_count() as u16).map(ValidatorId);
        let local_stakes =
            validators.filter(|id| self.routes.is_in_own_site(*id)).map(|id| committee.get_stake(id));
        local_stakes.sum::<u64>() >= committee.get_quorum_stake()
    }

    pub fn set_next_slot(&mut self, slot: Slot, pool: &Pool) {
        self.routes.start_slot(pool.get_mean_block_bytes());
        self.next_slot = slot;
        self.store.remove_expired(slot);
        self.relayed_ids.retain(|id| self.store.get(id).is_some());
        self.assembler.remove_expired(slot);
        self.availability.remove_expired(slot);
        self.accusations.remove_expired(slot);
        self.banned_until.retain(|_, until| *until > slot);
    }

    /// Stops packing, verifying and relaying the lane of `peer`. Its batches are still stored for other leaders' blocks.
    pub fn ban_peer(&mut self, peer: ValidatorId, pool: &mut Pool) {
        let previous = self.banned_until.insert(peer, Slot(self.next_slot.0 + BAN_SLOTS));
        self.counters.ban_count += u64::from(previous.is_none());
        pool.remove_lane(peer);
    }

    /// Sends our framed entries, unless there are none, to the leaders of `targets`.
    pub fn forward_batch(&mut self, frames: &[u8], targets: &[(Window, ValidatorId)]) {
        let targets = targets.iter().filter(|(_, leader)| !frames.is_empty() && self.config.is_peer(*leader));
        self.actions.extend(targets.map(|&(window, leader)| {
            Action::Send(Destination::Leader(leader), [&window.to_le_bytes(), frames].concat().into())
        }));
    }

    /// Sends our framed entries to every peer, with one copy for each `group_size` of them. The next leaders depend on
    /// no relay, because a batch that they lack holds back its wallets' later nonces.
    pub fn broadcast_batch(
        &mut self,
        frames: &[u8],
        group_size: usize,
        leaders: &[(Window, ValidatorId)],
    ) -> BatchId {
        let MempoolConfig { committee, validator, authenticator, is_connected, .. } = &self.config;
        let batch = Batch::new(&committee.get_chain_id(), *validator, self.next_slot, frames);
        if group_size <= 1 || frames.len() < MIN_RELAYED_BYTES || !(self.config.needs_signed_relays)() {
            // Serving the leaders last costs about 1.5 ms, so only an origin that is likely to pause does it.
            let destination = match *leaders {
                [(_, first), (_, second), ..] if self.routes.get_status(*validator).is_unhealthy => {
                    Destination::AllPeersLeadersLast([first, second])
                }
                _ => Destination::AllPeers,
            };
            self.actions.push_back(build_direct_send(destination, &batch.bytes));
        } else {
            let validators = (0..committee.get_validator_count() as u16).map(ValidatorId);
            let mut peers: Vec<_> =
                validators.filter(|peer| peer != validator && is_connected(*peer)).collect();
            peers.retain(|peer| !self.is_target(*peer));
            self.relayed_ids.insert(batch.id);
            let signature = authenticator.sign_proposal(batch.id);
            self.actions.extend(self.routes.build_relay_groups(&peers, group_size).into_iter().map(
                |group| {
                    let frame = FrameHeader::Relayed { signature, targets: group[1..].to_vec() }
                        .encode_frame(&batch.bytes);
                    Action::Send(Destination::Peer(group[0]), frame)
                },
            ));
        }
        let id = batch.id;
        self.store.insert(batch, self.next_slot);
        self.send_relayed_batch(id, &self.targets.clone());
        id
    }

    /// Sends our batch `id` to the leaders of `targets`, unless it went to every peer directly.
    pub fn send_relayed_batch(&mut self, id: BatchId, targets: &[(Window, ValidatorId)]) {
        let Some(batch) = self.store.get(&id).filter(|_| self.relayed_ids.contains(&id)) else { return };
        let frame = FrameHeader::Direct.encode_frame(&batch.bytes);
        for (_, leader) in targets.iter().filter(|(_, leader)| self.config.is_peer(*leader)) {
            self.actions.push_back(Action::Send(Destination::Peer(*leader), frame.clone()));
        }
    }

    pub fn is_target(&self, validator: ValidatorId) -> bool {
        self.targets.iter().any(|(_, leader)| *leader == validator)
    }

    /// Sends the first of our batches in `ids` to every peer if its relays have had time, and `leader` still finds no
    /// quorum for it. Sending all of them would saturate our uplink, and make the later batches late too.
    fn bypass_relays(&mut self, leader: ValidatorId, ids: &[BatchId]) {
        if let Some(batch) =
            ids.iter().find(|id| self.relayed_ids.contains(*id)).and_then(|id| self.store.get(id))
            && batch.slot.0 < self.next_slot.0.saturating_sub(RELAY_TIMEOUT_SLOTS)
            && self.is_target(leader)
        {
            self.relayed_ids.remove(&batch.id);
            self.actions.push_back(build_direct_send(Destination::AllPeers, &batch.bytes));
        }
    }

    /// Keeps the batches that our block in `slot` names.
    pub fn record_layout(&mut self, layout: &Layout, slot: Slot) {
        self.store.credit_verification(layout);
        for batch in layout.batch_ids.iter().filter_map(|id| self.store.get(id)) {
            self.availability.record_named(batch, slot);
        }
    }

    /// Returns the lowest slot without a block when the stored batch `id` was sent, according to its origin.
    pub fn get_batch_slot(&self, id: BatchId) -> Option<Slot> {
        self.store.get(&id).map(|batch| batch.slot)
    }

    /// Whether our next block may name the batch `id`.
    pub fn is_available(&self, id: BatchId) -> bool {
        self.store.get(&id).is_some_and(|batch| {
            #[cfg(feature = "fault-injection")]
            if batch.origin < self.first_packed_origin {
                return false;
            }
            // Slow receivers may answer no query during our window, and W7 skips a leader that omits most lanes.
            let is_old = self.next_slot.0.saturating_sub(batch.slot.0) >= Slot::PER_WINDOW;
            self.availability.is_available(batch) || (is_old && self.availability.suspects_honest_origin())
        })
    }

    /// Asks the peers which batches of suspect lanes and of bursts they hold.
    pub fn query_holders(&mut self, pool: &Pool) {
        let ids = self.availability.prepare_query(pool, self.config.validator);
        if !ids.is_empty() {
            self.actions
                .push_back(Action::Send(Destination::AllPeers, FrameHeader::Query(ids).encode_frame(&[])));
        }
    }

    pub fn receive_proposal(&mut self, now: Duration, leader: ValidatorId, bytes: &[u8]) {
        self.assembler.insert_proposal(
            leader,
            self.routes.get_round_trip(leader),
            bytes,
            &self.store,
            self.next_slot,
            now,
        );
        self.assembler.deliver_proposals(&mut self.store, &mut self.actions, &mut self.counters);
    }

    pub fn is_assembling(&self) -> bool {
        self.assembler.is_waiting()
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.assembler.get_next_deadline()
    }

    pub fn handle_deadline(&mut self, now: Duration) {
        self.assembler.send_due_requests(now, &mut self.routes, &mut self.actions, &mut self.counters);
    }

    /// Handles a frame from the authenticated peer `from`. Returns `None` if it is dropped.
    pub fn receive_frame(
        &mut self,
        from: ValidatorId,
        mut frame: Bytes,
        pool: &mut Pool,
        wallets: &WalletTable,
    ) -> Option<()> {
        if !is_lane_frame(&frame) {
            frame.try_get_u64_le().ok().filter(|_| !self.banned_until.contains_key(&from))?;
            pool.insert_batch(from, None, frame, wallets);
            return Some(());
        }
        self.config.is_mesh().then_some(())?;
        let (header, body) = FrameHeader::decode_frame(&frame)?;
        let chain_id = self.config.committee.get_chain_id();
        let reply = |frame| Action::Send(Destination::UrgentPeer(from), frame);
        match header {
            FrameHeader::Direct => {
                self.accept_batch(
                    Batch::decode(&chain_id, body).filter(|batch| batch.origin == from)?,
                    pool,
                    wallets,
                );
            }
            FrameHeader::Relayed { signature, targets } => {
                let batch = Batch::decode(&chain_id, body)?;
                let is_recent = batch.slot.0.saturating_add(BATCH_LIFETIME_SLOTS) >= self.next_slot.0;
                let is_new = is_recent && self.store.get(&batch.id).is_none();
                let work = batch.bytes.len().max(MIN_RELAYED_BYTES);
                // The relay may have adopted a later validator set than ours.
                self.config.committee.get_key(batch.origin)?;
                (is_new && !self.banned_until.contains_key(&from) && pool.try_charge_work(batch.origin, 0))
                    .then_some(())?;
                if !self.config.authenticator.verify_proposal(batch.origin, batch.id, &signature) {
                    self.ban_peer(from, pool);
                    return None;
                }
                // The origin pays only once its signature is verified.
                pool.try_charge_work(batch.origin, work);
                if batch.origin == from
                    && (1..MAX_RELAY_GROUP_SIZE).contains(&targets.len())
                    && pool.try_charge_work(from, work * targets.len())
                {
                    let frame =
                        FrameHeader::Relayed { signature, targets: Vec::new() }.encode_frame(&batch.bytes);
                    let targets = targets.into_iter().filter(|to| self.config.is_peer(*to));
                    self.actions.extend(targets.map(|to| Action::Send(Destination::Peer(to), frame.clone())));
                }
                self.accept_batch(batch, pool, wallets);
            }
            FrameHeader::Reply => {
                let batch = Batch::decode(&chain_id, body)?;
                if let Some(leader) = self.assembler.supply_batch(&batch) {
                    self.accusations.record_reply(leader, &batch, self.next_slot);
                }
            }
            FrameHeader::Request(ids) => {
                let batches = ids.iter().filter_map(|id| {
                    self.availability.serve_request(from, id).or_else(|| {
                        let bytes = &self.store.get(id)?.bytes;
                        self.routes
                            .try_charge_reply(from, bytes.len() + BATCH_OVERHEAD_BYTES)
                            .then(|| bytes.clone())
                    })
                });
                self.actions.extend(batches.map(|batch| reply(FrameHeader::Reply.encode_frame(&batch))));
            }
            FrameHeader::Query(mut ids) => {
                ids.retain(|id| self.store.get(id).is_some());
                self.bypass_relays(from, &ids);
                self.actions
                    .extend((!ids.is_empty()).then(|| reply(FrameHeader::Held(ids).encode_frame(&[]))));
            }
            FrameHeader::Held(ids) => ids.iter().for_each(|id| self.availability.record_holder(from, id)),
        }
        self.assembler.deliver_proposals(&mut self.store, &mut self.actions, &mut self.counters);
        Some(())
    }

    fn accept_batch(&mut self, batch: Batch, pool: &mut Pool, wallets: &WalletTable) {
        let Batch { id, origin, ref frames, .. } = batch;
        if frames.len() > MAX_BATCH_BYTES || self.store.get(&id).is_some() {
            return;
        }
        if !self.banned_until.contains_key(&origin)
            && pool.insert_batch(origin, Some(id), frames.clone(), wallets)
            && self.store.try_charge_verification(&batch, pool.get_receive_limit(origin))
        {
            self.actions.push_back(Action::Verify { origin, entries: frames.clone() });
        }
        self.assembler.supply_batch(&batch);
        self.store.insert(batch, self.next_slot);
    }
}
