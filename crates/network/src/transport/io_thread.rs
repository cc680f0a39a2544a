//! The event loop that serves a share of the peers.
//!
//! Each turn reads every readable connection once, takes the mailbox, and then writes every
//! connection once, so all that a turn produced for one peer leaves in one write.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mesa_types::ValidatorId;
use mio::{Events, Interest, Poll, Token};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc::UnboundedSender;

use super::connection::Connection;
use super::handle::SharedState;
use super::mailbox::{Broadcast, Command, WAKE_TOKEN};
use super::peer::{MAX_CONNECTIONS, Peer};
use super::{Channel, FrameHandler, NetworkHandle, PeerRole, TransportConfig};

const READ_BUFFER_BYTES: usize = 256 << 10;

/// One I/O thread's state.
pub struct IoThread {
    index: usize,
    poll: Poll,
    shared: Arc<SharedState>,
    handler: FrameHandler,
    dial_sender: UnboundedSender<ValidatorId>,
    heartbeat_interval: Duration,
    idle_timeout: Duration,
    uses_system_congestion_control: bool,
    neighbors: Arc<[ValidatorId]>,
    peers: FxHashMap<ValidatorId, Peer>,
    /// The peers that may have something to read or write.
    scheduled_peers: Vec<ValidatorId>,
    /// The broadcasts that this turn writes.
    broadcasts: Vec<Arc<Broadcast>>,
}

fn schedule_peer(scheduled_peers: &mut Vec<ValidatorId>, id: ValidatorId, peer: &mut Peer) {
    if !std::mem::replace(&mut peer.is_scheduled, true) {
        scheduled_peers.push(id);
    }
}

/// Applies `operation` to each of the peer's connections and closes those on which it fails.
fn serve_connections(
    shared: &SharedState,
    id: ValidatorId,
    peer: &mut Peer,
    mut operation: impl FnMut(&mut Connection) -> io::Result<()>,
) {
    for entry in &mut peer.connections {
        if let Some(connection) = entry
            && let Err(error) = operation(connection)
        {
            tracing::debug!(peer = %id, %error, connection.is_superseded, "connection closed");
            shared.counters.frames_dropped.add(connection.queue.count_frames() as u64);
            *entry = None;
        }
    }
    let flag = &shared.connected_flags[id.to_index()];
    if flag.load(Relaxed) != peer.is_connected() {
        flag.store(peer.is_connected(), Relaxed);
    }
}

impl IoThread {
    pub fn new(
        index: usize,
        poll: Poll,
        config: &TransportConfig,
        shared: Arc<SharedState>,
        handler: FrameHandler,
        dial_sender: UnboundedSender<ValidatorId>,
    ) -> Self {
        Self {
            index,
            poll,
            shared,
            handler,
            dial_sender,
            heartbeat_interval: Duration::from_millis(config.options.heartbeat_interval_ms),
            idle_timeout: Duration::from_millis(config.options.idle_timeout_ms),
            uses_system_congestion_control: config.options.uses_system_congestion_control,
            neighbors: Arc::default(),
            peers: FxHashMap::default(),
            scheduled_peers: Vec::new(),
            broadcasts: Vec::new(),
        }
    }

    fn apply_peer_table(&mut self) {
        let (table, own_id) = (self.shared.peers.read(), self.shared.own_id);
        let mut neighbors = table.list_ids(|entry| entry.role == PeerRole::Neighbor);
        neighbors.retain(|id| *id != own_id && self.shared.get_thread_index(*id) == self.index);
        // Each validator starts a broadcast at its successor, so that no peer is always served last.
        neighbors.sort_by_key(|id| id.0.wrapping_sub(own_id.0));
        self.peers.retain(|id, peer| {
            let is_active = table.get_active(*id).is_some_and(|entry| {
                peer.connections.iter().flatten().all(|connection| connection.key == entry.key)
            });
            self.shared.connected_flags[id.to_index()].fetch_and(is_active, Relaxed);
            peer.is_neighbor = false;
            is_active
        });
        for id in &neighbors {
            self.peers.entry(*id).or_default().is_neighbor = true;
        }
        self.neighbors = neighbors.into();
    }

    pub fn run_event_loop(mut self) {
        self.apply_peer_table();
        let mut events = Events::with_capacity(1_024);
        let (mut read_buffer, mut batch, mut commands) = (vec![0; READ_BUFFER_BYTES], Vec::new(), Vec::new());
        let (mut last_maintenance_time, mut maintenance_time) = (Instant::now(), Instant::now());
        loop {
            self.wait_for_events(&mut events, maintenance_time);
            // Timeouts are judged at this time, so a stall in the handler is not blamed on a peer.
            let now = Instant::now();
            self.read_connections(&mut read_buffer, now);
            self.shared.mailboxes[self.index].take_commands(&mut commands);
            for command in commands.drain(..) {
                match command {
                    Command::Send { peer, channel, frame } => self.queue_frame(peer, channel, &frame, now),
                    Command::Broadcast(broadcast) => self.start_broadcast(broadcast, now),
                    Command::Adopt { peer, connection } => self.adopt_connection(peer, connection),
                    Command::EndDial(id) => {
                        let peer = self.peers.entry(id).or_default();
                        peer.is_dialing = false;
                        let dropped_count = std::mem::take(&mut peer.backlog).count_frames();
                        self.shared.counters.frames_dropped.add(dropped_count as u64);
                    }
                    Command::ApplyPeerTable => self.apply_peer_table(),
                    Command::Stop => return,
                }
            }
            if now >= maintenance_time {
                self.maintain_peers(now, now - last_maintenance_time);
                (last_maintenance_time, maintenance_time) = (now, now + self.heartbeat_interval / 4);
            }
            self.write_connections(&mut batch);
            self.finish_broadcasts();
        }
    }

    fn start_broadcast(&mut self, broadcast: Arc<Broadcast>, now: Instant) {
        for id in self.neighbors.clone().iter().filter(|id| !broadcast.last_peers.contains(id)) {
            broadcast.frames.iter().for_each(|(channel, frame)| self.queue_frame(*id, *channel, frame, now));
        }
        for (id, channel, frame) in &broadcast.addressed_frames {
            if self.shared.get_thread_index(*id) == self.index {
                self.queue_frame(*id, *channel, frame, now);
            }
        }
        self.broadcasts.push(broadcast);
    }

    fn finish_broadcasts(&mut self) {
        for frame in
            self.broadcasts.drain(..).filter_map(Arc::into_inner).flat_map(|broadcast| broadcast.last_frames)
        {
            NetworkHandle(self.shared.clone()).post_frame(frame);
        }
    }

    fn wait_for_events(&mut self, events: &mut Events, deadline: Instant) {
        let mailbox = &self.shared.mailboxes[self.index];
        loop {
            let may_block = self.scheduled_peers.is_empty() && mailbox.request_wake_up();
            let timeout =
                if may_block { deadline.saturating_duration_since(Instant::now()) } else { Duration::ZERO };
            match self.poll.poll(events, Some(timeout)) {
                Ok(()) => break,
                // Resuming a stopped process interrupts the call; its sockets must be read before any timeout.
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => panic!("polling the peer sockets failed: {error}"),
            }
        }
        mailbox.cancel_wake_up();
        for event in events.iter().filter(|event| event.token() != WAKE_TOKEN) {
            let id = ValidatorId((event.token().0 / MAX_CONNECTIONS) as u16);
            if let Some(peer) = self.peers.get_mut(&id)
                && let Some(connection) = &mut peer.connections[event.token().0 % MAX_CONNECTIONS]
            {
                connection.is_read_closed |= event.is_read_closed() || event.is_error();
                connection.is_readable |= event.is_readable() || connection.is_read_closed;
                connection.is_writable |= event.is_writable();
                schedule_peer(&mut self.scheduled_peers, id, peer);
            }
        }
    }

    fn read_connections(&mut self, buffer: &mut [u8], now: Instant) {
        let counters = &self.shared.counters;
        for &id in &self.scheduled_peers {
            let Some(peer) = self.peers.get_mut(&id).filter(|peer| !peer.frame_budget.is_exhausted()) else {
                continue;
            };
            let (mut last_frame_time, mut budget) =
                (peer.last_frame_time, std::mem::take(&mut peer.frame_budget));
            let mut deliver = |channel: Channel, frame: Bytes| {
                if !budget.try_take_frame() {
                    return counters.frames_dropped.add(1);
                }
                last_frame_time = Some(now);
                counters.frames_received[channel as usize].add(1);
                counters.bytes_received[channel as usize].add(frame.len() as u64);
                (self.handler)(id, channel, frame);
            };
            serve_connections(&self.shared, id, peer, |connection| {
                connection.read_frames(buffer, counters, &mut deliver)
            });
            (peer.last_frame_time, peer.frame_budget) = (last_frame_time, budget);
        }
    }

    fn write_connections(&mut self, batch: &mut Vec<u8>) {
        self.scheduled_peers.retain(|&id| {
            let Some(peer) = self.peers.get_mut(&id) else { return false };
            serve_connections(&self.shared, id, peer, |connection| {
                connection.write_frames(batch, &self.shared.counters)
            });
            let may_read = !peer.frame_budget.is_exhausted();
            peer.is_scheduled =
                peer.connections.iter().flatten().any(|connection| connection.has_work(may_read));
            peer.is_scheduled
        });
    }

    fn queue_frame(&mut self, id: ValidatorId, channel: Channel, frame: &Bytes, now: Instant) {
        let (peer, counters) = (self.peers.entry(id).or_default(), &self.shared.counters);
        counters.frames_sent[channel as usize].add(1);
        counters.bytes_sent[channel as usize].add(frame.len() as u64);
        counters.frames_dropped.add(peer.queue_frame(channel, frame, now));
        schedule_peer(&mut self.scheduled_peers, id, peer);
        Self::dial_if_due(&self.dial_sender, id, peer, now, self.heartbeat_interval);
    }

    fn dial_if_due(
        sender: &UnboundedSender<ValidatorId>,
        id: ValidatorId,
        peer: &mut Peer,
        now: Instant,
        interval: Duration,
    ) {
        if peer.is_dial_due(now, interval) {
            peer.is_dialing = sender.send(id).is_ok();
            peer.last_dial_time = Some(now);
        }
    }

    fn adopt_connection(&mut self, id: ValidatorId, connection: Box<Connection>) {
        let peer = self.peers.entry(id).or_default();
        peer.is_dialing &= !connection.is_outbound();
        // Two handshakes can pass the connector's check at once, and a dial is not checked there.
        if peer.has_other_process(connection.process_id)
            || self.shared.peers.read().find_active(connection.key) != Some(id)
        {
            return;
        }
        self.shared.process_ids.lock().insert(id, connection.process_id);
        let index = peer.add_connection(connection, self.shared.own_id < id, self.idle_timeout / 2);
        if let Some(connection) = &mut peer.connections[index] {
            let token = Token(id.to_index() * MAX_CONNECTIONS + index);
            let interests = Interest::READABLE | Interest::WRITABLE;
            if let Err(error) = self.poll.registry().register(&mut connection.socket, token, interests) {
                tracing::warn!(peer = %id, %error, "registering a peer socket failed");
                peer.connections[index] = None;
            }
        }
        schedule_peer(&mut self.scheduled_peers, id, peer);
    }

    /// Refills budgets, closes silent connections, queues heartbeats, starts dials and forgets unused peers.
    fn maintain_peers(&mut self, now: Instant, elapsed: Duration) {
        self.peers.retain(|&id, peer| {
            let (is_in_use, mut has_heartbeat) = (peer.is_in_use(now), false);
            let was_exhausted = peer.frame_budget.is_exhausted();
            peer.frame_budget.refill_budget(elapsed);
            serve_connections(&self.shared, id, peer, |connection| {
                if !was_exhausted && now - connection.last_read_time > self.idle_timeout {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                if !self.uses_system_congestion_control {
                    connection.maintain_congestion_control(now);
                }
                // An end that does not use the connection itself answers the other end's traffic.
                let is_kept_alive = is_in_use
                    || !connection.is_outbound() && connection.last_read_time > connection.last_write_time;
                let is_due = now - connection.last_write_time >= self.heartbeat_interval * 3 / 4;
                if is_kept_alive && is_due && !connection.is_superseded {
                    has_heartbeat = true;
                    connection.queue_heartbeat()?;
                }
                Ok(())
            });
            if has_heartbeat || was_exhausted {
                schedule_peer(&mut self.scheduled_peers, id, peer);
            }
            Self::dial_if_due(&self.dial_sender, id, peer, now, self.heartbeat_interval);
            is_in_use || peer.is_dialing || peer.is_scheduled || peer.connections.iter().any(Option::is_some)
        });
    }
}
