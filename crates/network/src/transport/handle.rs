//! The sending side of the transport, and its counters.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use bytes::Bytes;
use mesa_types::ValidatorId;
use serde::Serialize;

use super::Channel;
use super::mailbox::{Command, Mailbox};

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
    pub connected_flags: Vec<AtomicBool>,
    /// The process id of each peer whose flag is set.
    pub process_ids: Vec<AtomicU64>,
    pub counters: Counters,
}

impl SharedState {
    pub fn new(own_id: ValidatorId, validator_count: usize, mailboxes: Vec<Mailbox>) -> Self {
        let connected_flags = (0..validator_count).map(|_| AtomicBool::new(false)).collect();
        let process_ids = (0..validator_count).map(|_| AtomicU64::new(0)).collect();
        Self { own_id, mailboxes, connected_flags, process_ids, counters: Counters::default() }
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
/// Delivery is best effort. Frames of one channel arrive in order while a connection lasts.
#[derive(Clone)]
pub struct NetworkHandle(pub(super) Arc<SharedState>);

impl NetworkHandle {
    /// Queues `frame` for `peer`. A frame for this validator or for an unknown one is ignored.
    pub fn send_frame(&self, peer: ValidatorId, channel: Channel, frame: Bytes) {
        if peer != self.0.own_id && peer.to_index() < self.0.connected_flags.len() {
            self.post_frame(self.0.get_mailbox(peer), Some(peer), channel, frame);
        }
    }

    /// Queues `frame` for every neighbor. It is not delivered to this validator.
    pub fn broadcast_frame(&self, channel: Channel, frame: Bytes) {
        for mailbox in &self.0.mailboxes {
            self.post_frame(mailbox, None, channel, frame.clone());
        }
    }

    fn post_frame(&self, mailbox: &Mailbox, peer: Option<ValidatorId>, channel: Channel, frame: Bytes) {
        let (length, limit) = (frame.len(), channel.get_frame_limit());
        if length > limit {
            tracing::error!("{channel:?} frame has {length} bytes, expected at most {limit}; it is not sent");
        }
        if length > limit || !mailbox.post_command(Command::Send { peer, channel, frame }) {
            self.0.counters.frames_dropped.add(1);
        }
    }

    /// Whether an authenticated connection to `peer` is open.
    pub fn is_connected(&self, peer: ValidatorId) -> bool {
        self.0.connected_flags.get(peer.to_index()).is_some_and(|flag| flag.load(Relaxed))
    }

    /// Reads the counters.
    pub fn get_statistics(&self) -> NetworkStatistics {
        let counters = &self.0.counters;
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
            connected_peer_count: self.0.connected_flags.iter().filter(|flag| flag.load(Relaxed)).count(),
        }
    }
}
