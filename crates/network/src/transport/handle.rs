//! The sending side of the transport, and its counters.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use mesa_types::ValidatorId;
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;

use super::forwarding::SharedForwarder;
use super::mailbox::{Broadcast, Command, Mailbox};
use super::query::QueryHandler;
use super::{Channel, PeerRole, PeerTable};
use crate::forwarding::{ForwardingStatistics, PeerFrame};

/// Totals since the transport started. Arrays are indexed by [`Channel`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct NetworkStatistics {
    /// Frames queued for a peer. A broadcast counts once per peer.
    pub frames_sent: [u64; Channel::COUNT],
    /// The sum of those frames' lengths.
    pub bytes_sent: [u64; Channel::COUNT],
    /// Frames passed to the handler.
    pub frames_received: [u64; Channel::COUNT],
    /// The sum of those frames' lengths.
    pub bytes_received: [u64; Channel::COUNT],
    /// Frames discarded because of a limit or a missing connection.
    pub frames_dropped: u64,
    /// Socket writes, heartbeats included. One write carries any number of frames.
    pub socket_writes: u64,
    /// Socket reads that returned data.
    pub socket_reads: u64,
    /// Completed handshakes.
    pub connections_established: u64,
    /// Handshakes that failed after the TCP connection was open.
    pub handshakes_failed: u64,
    /// Peers that are connected now.
    pub connected_peer_count: usize,
    /// The routes through other validators.
    pub forwarding: ForwardingStatistics,
}

/// A monotonic counter.
#[derive(Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Relaxed);
    }

    fn load(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// The counters behind [`NetworkStatistics`].
#[derive(Default)]
pub struct Counters {
    pub frames_sent: [Counter; Channel::COUNT],
    pub bytes_sent: [Counter; Channel::COUNT],
    pub frames_received: [Counter; Channel::COUNT],
    pub bytes_received: [Counter; Channel::COUNT],
    pub frames_dropped: Counter,
    pub socket_writes: Counter,
    pub socket_reads: Counter,
    pub connections_established: Counter,
    pub handshakes_failed: Counter,
}

/// What the transport's threads and handles share.
pub struct SharedState {
    pub own_id: ValidatorId,
    pub mailboxes: Vec<Mailbox>,
    pub peers: Arc<RwLock<PeerTable>>,
    /// One flag for every possible id, so that reading one takes no lock while the table grows.
    pub connected_flags: Vec<AtomicBool>,
    /// The process id of each peer whose flag is set.
    pub process_ids: Mutex<FxHashMap<ValidatorId, u64>>,
    /// The peers that refused the last dial because another process has this validator's key.
    refusing_peers: Mutex<FxHashMap<ValidatorId, bool>>,
    /// The peers whose last dial has opened no socket.
    unreachable_peers: Mutex<FxHashSet<ValidatorId>>,
    pub query_handler: OnceLock<QueryHandler>,
    pub forwarder: OnceLock<SharedForwarder>,
    pub counters: Counters,
}

impl SharedState {
    pub fn new(own_id: ValidatorId, peers: PeerTable, mailboxes: Vec<Mailbox>) -> Self {
        Self {
            own_id,
            mailboxes,
            peers: Arc::new(RwLock::new(peers)),
            connected_flags: (0..=u16::MAX).map(|_| AtomicBool::new(false)).collect(),
            process_ids: Mutex::default(),
            refusing_peers: Mutex::default(),
            unreachable_peers: Mutex::default(),
            query_handler: OnceLock::new(),
            forwarder: OnceLock::new(),
            counters: Counters::default(),
        }
    }

    /// Records whether `peer` is connected to another process with this validator's key. With `is_early`, that may be
    /// a dead predecessor whose connection has yet to time out.
    pub fn set_key_in_use(&self, peer: ValidatorId, is_key_in_use: bool, is_early: bool) {
        let mut peers = self.refusing_peers.lock();
        let _ = if is_key_in_use { peers.insert(peer, is_early) } else { peers.remove(&peer) };
    }

    /// Records whether a dial of `peer` has opened a socket, whatever the result of its handshake.
    pub fn set_reachable(&self, peer: ValidatorId, is_reachable: bool) {
        let mut peers = self.unreachable_peers.lock();
        let _ = if is_reachable { peers.remove(&peer) } else { peers.insert(peer) };
    }

    /// Returns the index of the I/O thread that owns `peer`.
    pub fn get_thread_index(&self, peer: ValidatorId) -> usize {
        (peer.to_index() - usize::from(peer > self.own_id)) % self.mailboxes.len()
    }

    /// Returns the mailbox of the I/O thread that owns `peer`.
    pub fn get_mailbox(&self, peer: ValidatorId) -> &Mailbox {
        &self.mailboxes[self.get_thread_index(peer)]
    }
}

/// Sends frames from any thread without blocking.
///
/// Delivery is best effort. Frames of one channel arrive in order while a connection and its route last.
#[derive(Clone)]
pub struct NetworkHandle(pub(super) Arc<SharedState>);

impl NetworkHandle {
    /// Queues `frame` for `peer`. A frame for this validator or for an unknown or retired one is not sent.
    pub fn send_frame(&self, peer: ValidatorId, channel: Channel, frame: Bytes) {
        if peer != self.0.own_id
            && self.check_length(channel, &frame)
            && !self.try_route_frame(peer, channel, &frame)
        {
            self.post_frame((peer, channel, frame));
        }
    }

    /// Queues a frame on the connection of its peer.
    pub(super) fn post_frame(&self, (peer, channel, frame): PeerFrame) {
        if !self.0.get_mailbox(peer).post_command(Command::Send { peer, channel, frame }) {
            self.0.counters.frames_dropped.add(1);
        }
    }

    /// Queues `frames` for every neighbor at once, so that they share a write. They are not delivered to this validator.
    ///
    /// `last_peers` follow once every I/O thread has offered the frames to the other sockets. A full socket delays nobody.
    pub fn broadcast_frames(&self, frames: Vec<(Channel, Bytes)>, last_peers: Vec<ValidatorId>) {
        self.route_broadcast(frames, last_peers, None);
    }

    /// The same for a lane's batch, which may go through a relay in each site. The upcoming `leaders` get their own copy.
    pub fn broadcast_batch(
        &self,
        frames: Vec<(Channel, Bytes)>,
        last_peers: Vec<ValidatorId>,
        leaders: &[ValidatorId],
    ) {
        self.route_broadcast(frames, last_peers, Some(leaders));
    }

    fn route_broadcast(
        &self,
        mut frames: Vec<(Channel, Bytes)>,
        last_peers: Vec<ValidatorId>,
        leaders: Option<&[ValidatorId]>,
    ) {
        frames.retain(|(channel, frame)| self.check_length(*channel, frame));
        if !self.try_route_broadcast(&frames, &last_peers, leaders) {
            let peers = last_peers.iter().filter(|peer| **peer != self.0.own_id);
            let last_frames = peers
                .flat_map(|peer| frames.iter().map(|(channel, frame)| (*peer, *channel, frame.clone())))
                .collect();
            let broadcast = Broadcast { frames, last_peers, addressed_frames: Vec::new(), last_frames };
            self.post_broadcast(broadcast, Vec::from_iter(&self.0.mailboxes));
        }
    }

    /// Queues `frames` on their peers' connections, so that those of one peer share a write.
    pub(super) fn post_addressed_frames(&self, frames: Vec<PeerFrame>, last_peers: &[ValidatorId]) {
        let has_frames =
            |index: &usize| frames.iter().any(|(peer, ..)| self.0.get_thread_index(*peer) == *index);
        let indexes = (0..self.0.mailboxes.len()).filter(has_frames);
        let mailboxes = indexes.map(|index| &self.0.mailboxes[index]).collect();
        let (last_frames, addressed_frames) =
            frames.into_iter().partition(|(peer, ..)| last_peers.contains(peer));
        self.post_broadcast(Broadcast { addressed_frames, last_frames, ..Broadcast::default() }, mailboxes);
    }

    fn post_broadcast(&self, broadcast: Broadcast, mailboxes: Vec<&Mailbox>) {
        let frame_count = (broadcast.frames.len() + broadcast.addressed_frames.len()) as u64;
        // The iterator moves its value into its last item, so the I/O threads hold the only references.
        let references = std::iter::repeat_n(Arc::new(broadcast), mailboxes.len());
        for (mailbox, broadcast) in mailboxes.into_iter().zip(references) {
            if !mailbox.post_command(Command::Broadcast(broadcast)) {
                self.0.counters.frames_dropped.add(frame_count);
            }
        }
    }

    /// Returns whether `frame` is within the limit of `channel`, and otherwise counts it as dropped.
    fn check_length(&self, channel: Channel, frame: &Bytes) -> bool {
        let (length, limit) = (frame.len(), channel.get_frame_limit());
        if length > limit {
            tracing::error!("{channel:?} frame has {length} bytes, expected at most {limit}; it is not sent");
            self.0.counters.frames_dropped.add(1);
        }
        length <= limit
    }

    /// Whether an authenticated connection to `peer` is open.
    pub fn is_connected(&self, peer: ValidatorId) -> bool {
        self.0.connected_flags[peer.to_index()].load(Relaxed)
    }

    /// Lists the peers that refuse this process because another one with its key is connected to them.
    pub fn list_refusing_peers(&self) -> Vec<ValidatorId> {
        let peers = self.0.refusing_peers.lock();
        peers
            .iter()
            .filter(|(peer, is_early)| !**is_early && !self.is_connected(**peer))
            .map(|(peer, _)| *peer)
            .collect()
    }

    /// Whether `peer` is connected, refuses this key or is unreachable. Otherwise a handshake may still show either.
    pub fn has_dial_result(&self, peer: ValidatorId) -> bool {
        self.is_connected(peer) || self.is_key_in_use(peer) || self.0.unreachable_peers.lock().contains(&peer)
    }

    /// Whether `peer` has refused the last dial because of any process with this key, even a dead predecessor.
    pub fn is_key_in_use(&self, peer: ValidatorId) -> bool {
        self.0.refusing_peers.lock().contains_key(&peer) && !self.is_connected(peer)
    }

    /// Lists the peers that are kept connected.
    pub fn list_neighbors(&self) -> Vec<ValidatorId> {
        let mut neighbors = self.0.peers.read().list_ids(|entry| entry.role == PeerRole::Neighbor);
        neighbors.retain(|id| *id != self.0.own_id);
        neighbors
    }

    /// Replaces the peer table. New neighbors are dialed, and the connections of retired or replaced keys are closed.
    pub fn update_peers(&self, peers: PeerTable) {
        self.0.forwarder.get().inspect(|forwarder| forwarder.set_peer_table(&peers));
        *self.0.peers.write() = peers;
        for mailbox in &self.0.mailboxes {
            mailbox.post_command(Command::ApplyPeerTable);
        }
    }

    /// Reads the counters.
    pub fn get_statistics(&self) -> NetworkStatistics {
        let (counters, flags) = (&self.0.counters, &self.0.connected_flags[..self.0.peers.read().0.len()]);
        NetworkStatistics {
            frames_sent: counters.frames_sent.each_ref().map(Counter::load),
            bytes_sent: counters.bytes_sent.each_ref().map(Counter::load),
            frames_received: counters.frames_received.each_ref().map(Counter::load),
            bytes_received: counters.bytes_received.each_ref().map(Counter::load),
            frames_dropped: counters.frames_dropped.load(),
            socket_writes: counters.socket_writes.load(),
            socket_reads: counters.socket_reads.load(),
            connections_established: counters.connections_established.load(),
            handshakes_failed: counters.handshakes_failed.load(),
            connected_peer_count: flags.iter().filter(|flag| flag.load(Relaxed)).count(),
            forwarding: self.0.forwarder.get().map(SharedForwarder::get_statistics).unwrap_or_default(),
        }
    }
}
