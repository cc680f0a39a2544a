//! Connects the [`Forwarder`] to the I/O threads.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use mesa_types::ValidatorId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Channel, NetworkHandle, PeerRole, PeerTable, TransportOptions};
use crate::forwarding::{
    Forwarder, ForwardingFrame, ForwardingOptions, ForwardingStatistics, PeerFrame, PeerLocation,
};

/// [`LaneRelays::Alternating`] switches at each multiple of this many seconds of Unix time.
const ALTERNATION_SECONDS: u64 = 4;

/// Which batches of this validator's lane go through relays. `journal/site-relays.md` compares the values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LaneRelays {
    /// Each batch crosses each link between sites once.
    #[default]
    Sites,
    /// Only a lane of at least twice the mean is relayed. It saves a hop for eight times the bytes between sites, so select
    /// it if those links are free and have the capacity.
    LongLanes,
    /// The same, and a long lane is sent directly too. Select it only if the uplink can carry that lane to every peer.
    None,
    /// `Sites` while the Unix time divided by 4 s is even, and otherwise `LongLanes`. It compares both within one run.
    Alternating,
}

impl LaneRelays {
    pub(super) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    fn uses_sites(self) -> bool {
        let read_seconds = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        self == Self::Sites
            || self == Self::Alternating && (read_seconds() / ALTERNATION_SECONDS).is_multiple_of(2)
    }
}

pub struct SharedForwarder {
    forwarder: Mutex<Forwarder>,
    lane_relays: LaneRelays,
    /// Whether the network has several sites. In one site, sending takes no lock.
    is_active: AtomicBool,
    start: Instant,
}

impl SharedForwarder {
    pub fn new(own_id: ValidatorId, options: &TransportOptions) -> Self {
        let uses_detours = !options.uses_only_direct_routes;
        let forwarder =
            Forwarder::new(own_id, rand::random(), ForwardingOptions { uses_detours, ..Default::default() });
        Self {
            forwarder: Mutex::new(forwarder),
            lane_relays: options.lane_relays,
            is_active: AtomicBool::new(false),
            start: Instant::now(),
        }
    }

    fn update_forwarder(&self, update: impl FnOnce(&mut Forwarder)) {
        let mut forwarder = self.forwarder.lock();
        update(&mut forwarder);
        self.is_active.store(forwarder.has_several_sites(), Relaxed);
    }

    pub fn set_peer_table(&self, table: &PeerTable) {
        let keys = table.0.iter().map(|entry| (entry.role == PeerRole::Neighbor).then_some(entry.key));
        self.update_forwarder(|forwarder| forwarder.set_neighbors(keys));
    }

    pub fn get_statistics(&self) -> ForwardingStatistics {
        self.forwarder.lock().get_statistics()
    }
}

impl NetworkHandle {
    /// Runs `operation` on the forwarder, and queues its frames. The clock is read under the lock, so it never falls.
    fn run_forwarder<T>(
        &self,
        shared: &SharedForwarder,
        last_peers: &[ValidatorId],
        operation: impl FnOnce(&mut Forwarder, Duration, &mut Vec<PeerFrame>) -> T,
    ) -> T {
        let (mut forwarder, mut frames) = (shared.forwarder.lock(), Vec::new());
        let result = operation(&mut forwarder, shared.start.elapsed(), &mut frames);
        drop(forwarder);
        self.post_addressed_frames(frames, last_peers);
        result
    }

    fn get_active_forwarder(&self) -> Option<&SharedForwarder> {
        self.0.forwarder.get().filter(|shared| shared.is_active.load(Relaxed))
    }

    /// Sends `frame` on the route to `peer`, unless all routes are direct. Returns whether it did.
    pub(super) fn try_route_frame(&self, peer: ValidatorId, channel: Channel, frame: &Bytes) -> bool {
        let Some(shared) = self.get_active_forwarder() else { return false };
        self.run_forwarder(shared, &[], |forwarder, now, output| {
            forwarder.send_frame(now, peer, channel, frame.clone(), output)
        });
        true
    }

    /// The same for every neighbor. `leaders` is present for a lane's batch.
    pub(super) fn try_route_broadcast(
        &self,
        frames: &[(Channel, Bytes)],
        last_peers: &[ValidatorId],
        leaders: Option<&[ValidatorId]>,
    ) -> bool {
        let Some(shared) = self.get_active_forwarder() else { return false };
        let leaders = leaders.filter(|_| shared.lane_relays.uses_sites());
        self.run_forwarder(shared, last_peers, |forwarder, now, output| match leaders {
            Some(leaders) => forwarder.broadcast_batch(now, frames, leaders, output),
            None => forwarder.broadcast_frames(now, frames, output),
        });
        true
    }

    /// Handles a report or an envelope from `peer`, and returns the frames that it has for this validator.
    pub(super) fn open_forwarding_frame(
        &self,
        peer: ValidatorId,
        channel: Channel,
        frame: Bytes,
    ) -> Vec<PeerFrame> {
        let (Some(shared), Some(frame)) = (self.0.forwarder.get(), ForwardingFrame::decode(frame)) else {
            return Vec::new();
        };
        self.run_forwarder(shared, &[], |forwarder, now, output| {
            forwarder.receive_frame(now, peer, channel, frame, output)
        })
    }

    /// Follows the sites and the health of the validators. `locations` is indexed by id.
    pub fn set_peer_locations(&self, locations: Vec<PeerLocation>) {
        if let Some(shared) = self.0.forwarder.get() {
            shared.update_forwarder(|forwarder| forwarder.set_locations(locations));
        }
    }

    /// Whether frames for `peer` take a detour, and so need no connection to it.
    pub fn has_detour(&self, peer: ValidatorId) -> bool {
        self.get_active_forwarder().is_some_and(|shared| shared.forwarder.lock().has_detour(peer))
    }

    /// Whether the mempool should relay a long lane itself, because [`Self::broadcast_batch`] would send it to every peer.
    pub fn needs_signed_relays(&self) -> bool {
        let has_site_relays = |shared: &SharedForwarder| {
            shared.lane_relays.uses_sites() && shared.forwarder.lock().has_site_relays()
        };
        self.0
            .forwarder
            .get()
            .is_none_or(|shared| shared.lane_relays != LaneRelays::None && !has_site_relays(shared))
    }
}
