//! Which connections to one peer are used, and when it is dialed.

use std::time::{Duration, Instant};

use bytes::Bytes;

use super::Channel;
use super::connection::Connection;
use super::framing::SendQueue;

/// One preferred connection, and superseded ones. The oldest is closed first.
pub const MAX_CONNECTIONS: usize = 4;
/// A validator that is not a neighbor gets no heartbeats once no frame has been exchanged with it for this long.
const UNUSED_PEER_TIMEOUT: Duration = Duration::from_secs(30);
/// The frames that one peer may send at once, and then per second. An honest one sends a few hundred a second.
const MAX_RECEIVED_FRAMES: u64 = 10_000;

/// Limits the rate of one peer's frames.
#[derive(Default)]
pub struct FrameBudget {
    used_count: u64,
}

impl FrameBudget {
    /// Whether no further frame is accepted until the next refill.
    pub fn is_exhausted(&self) -> bool {
        self.used_count >= MAX_RECEIVED_FRAMES
    }

    /// Counts one frame, and returns whether it is within the budget.
    pub fn try_take_frame(&mut self) -> bool {
        let has_capacity = !self.is_exhausted();
        self.used_count += u64::from(has_capacity);
        has_capacity
    }

    /// Returns the frames that `elapsed` allows to the budget.
    pub fn refill_budget(&mut self, elapsed: Duration) {
        self.used_count =
            self.used_count.saturating_sub(MAX_RECEIVED_FRAMES * elapsed.as_micros() as u64 / 1_000_000);
    }
}

/// The state of one remote validator.
#[derive(Default)]
pub struct Peer {
    pub is_neighbor: bool,
    pub connections: [Option<Box<Connection>>; MAX_CONNECTIONS],
    /// Frames queued while there is no connection. The next connection takes them; a failed dial drops them.
    pub backlog: SendQueue,
    pub is_dialing: bool,
    pub last_dial_time: Option<Instant>,
    /// The peer is in the I/O thread's list of peers to serve.
    pub is_scheduled: bool,
    /// When a frame was last sent or received.
    pub last_frame_time: Option<Instant>,
    /// While it is exhausted, the sockets are not read, so that the sender waits instead of this thread.
    pub frame_budget: FrameBudget,
}

impl Peer {
    fn get_preferred(&mut self) -> Option<&mut Connection> {
        self.connections.iter_mut().flatten().map(Box::as_mut).find(|connection| !connection.is_superseded)
    }

    /// Whether the peer's key is in use by a connected process other than `process_id`.
    pub fn has_other_process(&mut self, process_id: u64) -> bool {
        self.get_preferred().is_some_and(|connection| connection.process_id != process_id)
    }

    /// Whether a connection accepts new frames.
    pub fn is_connected(&self) -> bool {
        self.connections.iter().flatten().any(|connection| !connection.is_superseded)
    }

    /// Whether the connection is kept alive.
    pub fn is_in_use(&self, now: Instant) -> bool {
        self.is_neighbor || self.last_frame_time.is_some_and(|time| now - time < UNUSED_PEER_TIMEOUT)
    }

    /// Whether a dial should start, given the minimum `interval` between dials.
    pub fn is_dial_due(&self, now: Instant, interval: Duration) -> bool {
        !self.is_connected()
            && !self.is_dialing
            && (self.is_neighbor || self.backlog.count_frames() > 0)
            && self.last_dial_time.is_none_or(|time| now - time >= interval)
    }

    /// Queues `frame`, and returns the number of dropped frames.
    pub fn queue_frame(&mut self, channel: Channel, frame: &Bytes, now: Instant) -> u64 {
        self.last_frame_time = Some(now);
        match self.get_preferred() {
            Some(connection) => connection.queue.push(channel, frame.clone()),
            None => self.backlog.push(channel, frame.clone()),
        }
    }

    /// Stores `connection` and returns its index.
    ///
    /// Of two connections to one process the newer is preferred, since the peer has abandoned the older.
    /// The exception is two dials that crossed, which open within `crossing_interval`: both ends then
    /// prefer the one that the lower validator id dialed.
    pub fn add_connection(
        &mut self,
        mut connection: Box<Connection>,
        is_own_id_lower: bool,
        crossing_interval: Duration,
    ) -> usize {
        connection.queue = std::mem::take(&mut self.backlog);
        if let Some(older) = self.get_preferred() {
            let have_crossed = older.is_outbound() != connection.is_outbound()
                && connection.open_time - older.open_time < crossing_interval;
            if have_crossed && older.is_outbound() == is_own_id_lower {
                connection.is_superseded = true;
            } else {
                older.is_superseded = true;
            }
        }
        let get_rank =
            |index: &usize| self.connections[*index].as_ref().map(|old| (!old.is_superseded, old.open_time));
        let index = (0..MAX_CONNECTIONS).min_by_key(get_rank).unwrap_or_default();
        self.connections[index] = Some(connection);
        index
    }
}
