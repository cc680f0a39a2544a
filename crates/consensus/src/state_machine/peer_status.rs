//! Exchanges heartbeats and pings, and derives every validator's [`PeerStatus`] from them (N1 to N3).

use std::time::Duration;

use mesa_types::{Hash, ValidatorId};

use super::Core;
use super::collectors::SiteLists;
use crate::interface::Output;
use crate::message::Message;
use crate::peer_status::round_trip::RoundTripMeter;
use crate::peer_status::sites::{assign_sites, get_mask_bit};
use crate::peer_status::{Heartbeat, PeerStatus, convert_to_micros};

/// Every build that supports this rules version reads the frames of the routes between sites.
const FIRST_ROUTING_RULES_VERSION: u8 = 7;
/// A tick lasts 5 ms by default. A pause of this validator counts as one tick, so it makes no peer silent.
const TICKS_PER_WINDOW_TIMEOUT: u32 = 40;
const HEARTBEAT_TICKS: u64 = 8;
const SILENCE_TICKS: u64 = 3 * HEARTBEAT_TICKS;
/// A longer burst of pings would measure its own queue.
const MAX_INITIAL_PINGS_PER_TICK: usize = 2;

#[derive(Clone, Default)]
struct PeerRecord {
    last_heard_tick: u64,
    /// `None` for a build that sends no heartbeats, and answers no pings.
    heartbeat: Option<Heartbeat>,
    round_trip: RoundTripMeter,
    last_ping_tick: u64,
    last_pong_tick: Option<u64>,
}

#[derive(Clone, Default)]
pub(super) struct PeerMonitor {
    tick: u64,
    next_tick_at: Option<Duration>,
    own_heartbeat: Heartbeat,
    /// When our delays were last near the median.
    last_normal_tick: u64,
    /// Indexed by validator, like the next two fields. All three are empty until the first tick.
    records: Vec<PeerRecord>,
    statuses: Vec<PeerStatus>,
    /// The masks from which the sites in `statuses` were derived.
    nearby_masks: Vec<u128>,
    /// The number of a validator set, and its sites that have collectors.
    pub cached_sites: Option<(u32, SiteLists)>,
}

impl PeerMonitor {
    /// Records any `message` of `peer`.
    pub fn record_message(&mut self, peer: ValidatorId, message: &Message, now: Duration) {
        let Some(record) = self.records.get_mut(peer.to_index()) else { return };
        record.last_heard_tick = self.tick;
        match message {
            Message::Heartbeat(heartbeat) => record.heartbeat = Some(*heartbeat),
            Message::Pong { nonce } => record.round_trip.record_pong(*nonce, now),
            // The peer may have restarted on a build that never replaces its last heartbeat.
            Message::StartupRequest { .. } => record.heartbeat = None,
            _ => {}
        }
    }
}

impl Core {
    /// Returns the status of `validator`, which may be this one. An overlay measures nothing, and reports no fault.
    pub fn get_peer_status(&self, validator: ValidatorId) -> PeerStatus {
        self.monitor.statuses.get(validator.to_index()).copied().unwrap_or(PeerStatus::new(validator))
    }

    /// Answers at most one ping per peer and tick.
    pub(super) fn serve_ping(&mut self, from: ValidatorId, nonce: u64) {
        let tick = self.monitor.tick;
        let record = self.monitor.records.get_mut(from.to_index());
        if record.is_some_and(|record| record.last_pong_tick.replace(tick) != Some(tick)) {
            self.outputs.send_message(from, Message::Pong { nonce });
        }
    }

    /// Runs the tick if it is due.
    pub(super) fn advance_peer_status(&mut self) -> Option<Duration> {
        if !self.config.uses_early_timeouts || !self.recovery.is_replayed {
            return None;
        }
        let due_at = self.monitor.next_tick_at.unwrap_or(self.now);
        if due_at <= self.now {
            let interval = self.protocol.window_timeout / TICKS_PER_WINDOW_TIMEOUT;
            let request_times =
                [self.outputs.get_oldest_persist_time(), self.execution.get_oldest_request_time()];
            let queue_age = request_times.into_iter().flatten().map(|time| self.now - time).sum();
            self.monitor.own_heartbeat.delays.record_tick(interval, self.now - due_at, queue_age);
            self.monitor.next_tick_at = Some(self.now + interval);
            self.monitor.tick += 1;
            self.add_missing_records();
            if self.monitor.tick % HEARTBEAT_TICKS == 1 {
                self.send_heartbeat();
            }
            self.send_pings();
            self.update_statuses();
        }
        self.monitor.next_tick_at
    }

    fn add_missing_records(&mut self) {
        let PeerMonitor { records, statuses, tick, .. } = &mut self.monitor;
        for index in records.len()..self.protocol.get_latest_set().members.len() {
            records.push(PeerRecord { last_heard_tick: *tick, ..PeerRecord::default() });
            statuses.push(PeerStatus::new(ValidatorId(index as u16)));
        }
    }

    /// Iterates over the peers that send heartbeats and are not silent.
    fn iter_reporting_peers(&self) -> impl Iterator<Item = (ValidatorId, &PeerRecord)> {
        let records = (0..).map(ValidatorId).zip(&self.monitor.records);
        records.filter(|(peer, record)| record.heartbeat.is_some() && !self.get_peer_status(*peer).is_silent)
    }

    fn send_heartbeat(&mut self) {
        let Heartbeat { delays, is_unhealthy: was_unhealthy, .. } = self.monitor.own_heartbeat;
        let peer_delays =
            self.iter_reporting_peers().filter_map(|(_, record)| Some(record.heartbeat?.delays));
        if !delays.exceeds_median(peer_delays, was_unhealthy) {
            self.monitor.last_normal_tick = self.monitor.tick;
        }
        // Peers that shared a stall report it within this time.
        let is_slow = self.monitor.last_normal_tick + SILENCE_TICKS < self.monitor.tick;
        let nearby =
            self.monitor.records.iter().enumerate().filter(|(_, record)| record.round_trip.is_nearby());
        let heartbeat = Heartbeat {
            delays,
            is_unhealthy: !self.can_sign()
                || self.is_backlogged()
                || self.is_distant(self.state.highest_certificate.get_slot())
                || is_slow,
            nearby_mask: nearby.map(|(index, _)| get_mask_bit(index)).sum(),
            certified_slot: self.state.get_certified_slot(),
            quorum_round_trip_us: self.compute_quorum_round_trip().map(convert_to_micros),
        };
        self.monitor.own_heartbeat = heartbeat;
        self.outputs.defer_broadcast(Message::Heartbeat(heartbeat), self.now);
    }

    fn compute_quorum_round_trip(&self) -> Option<Duration> {
        let stakes = self.get_current_stakes();
        let mut round_trips = Vec::from_iter(stakes.list_members().iter().filter_map(|member| {
            let status = self.get_peer_status(*member);
            Some((status.round_trip.filter(|_| !status.is_silent)?, stakes.get_stake(*member)))
        }));
        round_trips.sort_unstable();
        let mut reached_stake = 0;
        round_trips.into_iter().find_map(|(round_trip, stake)| {
            reached_stake += stake;
            stakes.is_quorum(reached_stake).then_some(round_trip)
        })
    }

    /// Pings one peer per heartbeat, in turn, and new peers sooner.
    fn send_pings(&mut self) {
        let tick = self.monitor.tick;
        let is_regular = tick.is_multiple_of(HEARTBEAT_TICKS);
        let is_due = |record: &PeerRecord| {
            (is_regular || record.round_trip.needs_initial_samples())
                && record.last_ping_tick + HEARTBEAT_TICKS <= tick
                && record.round_trip.can_ping(self.now)
        };
        let due = self.iter_reporting_peers().filter(|(_, record)| is_due(record));
        let mut peers = Vec::from_iter(due.map(|(peer, record)| {
            // Each validator starts at its successor, so that no peer gets all pings at once.
            (record.last_ping_tick, peer < self.config.validator, peer)
        }));
        peers.sort_unstable();
        for (.., peer) in peers.into_iter().take(if is_regular { 1 } else { MAX_INITIAL_PINGS_PER_TICK }) {
            let seed = self.config.nonce_seed.to_le_bytes();
            let digest = Hash::digest(&[&seed, &self.now.as_nanos().to_le_bytes(), &peer.0.to_le_bytes()]);
            let nonce = u64::from_le_bytes(*digest.0.first_chunk().expect("a hash has 32 bytes"));
            let record = &mut self.monitor.records[peer.to_index()];
            record.round_trip.record_ping(nonce, self.now);
            record.last_ping_tick = tick;
            self.outputs.send_message(peer, Message::Ping { nonce });
        }
    }

    fn update_statuses(&mut self) {
        let version = FIRST_ROUTING_RULES_VERSION.min(self.config.supported_rules_version);
        let is_earlier_chain = self.tree.get_confirmed_tip().rules_version < version;
        let PeerMonitor { records, statuses, nearby_masks, cached_sites, own_heartbeat, tick, .. } =
            &mut self.monitor;
        let (mut has_changed, mut masks) = (false, Vec::with_capacity(records.len()));
        for (index, (record, status)) in records.iter().zip(statuses.iter_mut()).enumerate() {
            let is_own = index == self.config.validator.to_index();
            let heartbeat = if is_own { *own_heartbeat } else { record.heartbeat.unwrap_or_default() };
            let is_silent = !is_own && record.last_heard_tick + SILENCE_TICKS < *tick;
            let announced_version =
                self.upgrade.announcements.get_supported_version(ValidatorId(index as u16));
            let is_outdated = !is_own && is_earlier_chain && announced_version < version;
            has_changed |= (is_silent, heartbeat.is_unhealthy, is_outdated)
                != (status.is_silent, status.is_unhealthy, status.is_outdated);
            *status = PeerStatus {
                is_silent,
                is_unhealthy: heartbeat.is_unhealthy,
                is_outdated,
                site: status.site,
                round_trip: if is_own { Some(Duration::ZERO) } else { record.round_trip.get_minimum() },
                quorum_round_trip: heartbeat
                    .quorum_round_trip_us
                    .map(|time| Duration::from_micros(time.into())),
            };
            masks.push(heartbeat.nearby_mask);
        }
        if masks != *nearby_masks {
            for (status, site) in statuses.iter_mut().zip(assign_sites(&masks)) {
                has_changed |= std::mem::replace(&mut status.site, site) != site;
            }
            *nearby_masks = masks;
            *cached_sites = None;
        }
        if has_changed {
            self.outputs.push(Output::PeersChanged(statuses.as_slice().into()));
        }
    }
}
