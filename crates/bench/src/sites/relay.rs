//! One thread of the emulated network: accepts connections, and forwards their bytes after a delay.
//!
//! The thread polls at a fixed interval instead of waiting for events. A validator's write then wakes no thread, and one
//! pass serves all writes of an interval.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use mesa_emulation::{PacketLoss, TcpLink};
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use slab::Slab;

use super::link::Link;
use crate::histogram::LatencyHistogram;

/// The kernel's timer slack adds about 50 us.
const POLL_INTERVAL: Duration = Duration::from_micros(150);
const READ_BUFFER_BYTES: usize = 64 << 10;
/// The bytes in transit at which a sender blocks, like the largest send buffer of Linux.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// A connection is dropped this long after one direction has ended, because a stopped process never ends the other.
const HALF_CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
/// A lower token is twice the key of a connection, plus the index of its socket.
const FIRST_LISTENER_TOKEN: usize = 1 << 30;

/// What all relay threads share with the benchmark.
#[derive(Default)]
pub(super) struct RelayControl {
    pub is_stopped: AtomicBool,
    /// The bits of an `f64`.
    pub loss_probability: AtomicU64,
}

/// Connections to `listener` are forwarded to `target`.
pub(super) struct Route {
    pub listener: TcpListener,
    pub target: SocketAddr,
    pub round_trip: Duration,
    /// Towards `target`, and back.
    pub links: [Arc<Link>; 2],
}

/// The result of one read. It is empty at the end of the stream.
struct Chunk {
    bytes: Vec<u8>,
    /// The largest possible error of the time at which the sender wrote it.
    time_error: Duration,
}

/// The bytes from one socket to the other.
struct Direction {
    link: TcpLink<Chunk>,
    site_link: Arc<Link>,
    /// When the last bytes that were read leave through `site_link`.
    departure_time: Duration,
    /// Bytes that have arrived, and that the receiver's socket has not accepted.
    unwritten_bytes: Vec<u8>,
    queued_byte_count: usize,
    is_readable: bool,
    is_writable: bool,
    /// The sender has closed its socket, so reading continues after a short read.
    is_read_closed: bool,
    has_read_end: bool,
    is_closed: bool,
}

struct Connection {
    sockets: [TcpStream; 2],
    /// Indexed by the socket that is read.
    directions: [Direction; 2],
    /// The end of the emulated TCP handshake. Nothing is read before it.
    open_time: Duration,
    /// When the first direction ended.
    half_close_time: Option<Duration>,
}

/// The state of one pass over all connections.
struct Pass<'a> {
    now: Duration,
    /// Half of the time since the previous pass, which is the mean time that a write has waited for this one.
    half_interval: Duration,
    loss: PacketLoss,
    clock: Instant,
    buffer: &'a mut [u8],
    random: &'a mut SmallRng,
    lag: &'a mut LatencyHistogram,
}

impl Direction {
    fn new(round_trip: Duration, site_link: Arc<Link>) -> Self {
        Self {
            link: TcpLink::new(round_trip),
            site_link,
            departure_time: Duration::ZERO,
            unwritten_bytes: Vec::new(),
            queued_byte_count: 0,
            is_readable: false,
            is_writable: false,
            is_read_closed: false,
            has_read_end: false,
            is_closed: false,
        }
    }

    fn read_chunks(&mut self, mut socket: &TcpStream, pass: &mut Pass) {
        while self.is_readable
            && !self.has_read_end
            && self.queued_byte_count < MAX_QUEUED_BYTES
            && let max_length @ 1.. =
                self.site_link.get_allowance(pass.now, self.departure_time).min(pass.buffer.len())
        {
            let length = match socket.read(&mut pass.buffer[..max_length]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return self.is_readable = false,
                // The receiver sees a reset as the end of the stream.
                result => result.unwrap_or(0),
            };
            self.is_readable = length == max_length || self.is_read_closed;
            self.has_read_end = length == 0;
            self.queued_byte_count += length;
            let chunk = Chunk { bytes: pass.buffer[..length].to_vec(), time_error: pass.half_interval };
            self.departure_time =
                self.site_link.send_bytes(length, pass.now - pass.half_interval).max(self.departure_time);
            self.link.push_write(self.departure_time, chunk, length, pass.loss, pass.random);
        }
    }

    fn write_chunks(&mut self, mut socket: &TcpStream, pass: &mut Pass) {
        // A chunk leaves in the pass that is closest to its arrival time.
        while let Some((chunk, arrival_time)) = self.link.pop_arrived(pass.now + POLL_INTERVAL / 2) {
            let lag = pass.clock.elapsed().abs_diff(arrival_time) + chunk.time_error;
            pass.lag.record_duration(lag.as_micros() as u64);
            self.unwritten_bytes.extend(chunk.bytes);
        }
        if self.is_writable && !self.unwritten_bytes.is_empty() {
            match socket.write(&self.unwritten_bytes) {
                Ok(length) => self.queued_byte_count -= self.unwritten_bytes.drain(..length).len(),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                Err(_) => self.is_closed = true,
            }
        }
        if self.has_read_end && self.queued_byte_count == 0 && self.link.get_next_arrival().is_none() {
            // It fails only if the receiver has closed its socket.
            let _ = socket.shutdown(Shutdown::Write);
            self.is_closed = true;
        }
    }
}

impl Connection {
    /// Returns whether the connection is still open.
    fn forward_bytes(&mut self, pass: &mut Pass) -> bool {
        for (index, direction) in self.directions.iter_mut().enumerate() {
            if direction.is_closed {
                self.half_close_time.get_or_insert(pass.now);
            } else if self.open_time <= pass.now {
                direction.read_chunks(&self.sockets[index], pass);
                direction.write_chunks(&self.sockets[1 - index], pass);
            }
        }
        self.directions.iter().any(|direction| !direction.is_closed)
            && self.half_close_time.is_none_or(|time| pass.now < time + HALF_CLOSE_TIMEOUT)
    }
}

pub(super) struct Relay {
    poll: Poll,
    routes: Vec<Route>,
    connections: Slab<Connection>,
    /// [`RelayControl`] replaces its probability.
    loss: PacketLoss,
}

impl Relay {
    pub fn new(mut routes: Vec<Route>, loss: PacketLoss) -> io::Result<Self> {
        let poll = Poll::new()?;
        for (token, route) in (FIRST_LISTENER_TOKEN..).map(Token).zip(&mut routes) {
            poll.registry().register(&mut route.listener, token, Interest::READABLE)?;
        }
        Ok(Self { poll, routes, connections: Slab::new(), loss })
    }

    /// Forwards until `control` stops it, and records in `lag` the largest possible error of each delay. All threads
    /// have the same `clock`.
    pub fn run_event_loop(
        mut self,
        control: Arc<RelayControl>,
        lag: Arc<Mutex<LatencyHistogram>>,
        clock: Instant,
    ) -> io::Result<()> {
        let mut previous_time = clock.elapsed();
        let (mut events, mut buffer) = (Events::with_capacity(4_096), vec![0; READ_BUFFER_BYTES]);
        let mut random = SmallRng::from_os_rng();
        while !control.is_stopped.load(Ordering::Relaxed) {
            std::thread::sleep((previous_time + POLL_INTERVAL).saturating_sub(clock.elapsed()));
            let now = clock.elapsed();
            self.collect_events(&mut events, now)?;
            let probability = f64::from_bits(control.loss_probability.load(Ordering::Relaxed));
            let mut pass = Pass {
                now,
                half_interval: (now - std::mem::replace(&mut previous_time, now)) / 2,
                loss: PacketLoss { probability, ..self.loss },
                clock,
                buffer: &mut buffer,
                random: &mut random,
                lag: &mut lag.lock(),
            };
            self.connections.retain(|_, connection| connection.forward_bytes(&mut pass));
        }
        Ok(())
    }

    fn collect_events(&mut self, events: &mut Events, now: Duration) -> io::Result<()> {
        match self.poll.poll(events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        for event in events.iter() {
            let Token(token) = event.token();
            if let Some(route_index) = token.checked_sub(FIRST_LISTENER_TOKEN) {
                self.accept_connections(route_index, now)?;
            } else if let Some(Connection { directions, .. }) = self.connections.get_mut(token / 2) {
                directions[token % 2].is_read_closed |= event.is_read_closed() || event.is_error();
                directions[token % 2].is_readable |= event.is_readable() || event.is_error();
                directions[1 - token % 2].is_writable |= event.is_writable() || event.is_error();
            }
        }
        Ok(())
    }

    fn accept_connections(&mut self, route_index: usize, now: Duration) -> io::Result<()> {
        let Route { listener, target, round_trip, links } = &self.routes[route_index];
        loop {
            let accepted = match listener.accept() {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
                result => result?.0,
            };
            let mut sockets = match TcpStream::connect(*target) {
                Err(error) if error.kind() == ErrorKind::ConnectionRefused => continue,
                result => [accepted, result?],
            };
            let entry = self.connections.vacant_entry();
            for (token, socket) in (2 * entry.key()..).map(Token).zip(&mut sockets) {
                socket.set_nodelay(true)?;
                self.poll.registry().register(socket, token, Interest::READABLE | Interest::WRITABLE)?;
            }
            let directions = links.clone().map(|link| Direction::new(*round_trip, link));
            entry.insert(Connection {
                sockets,
                directions,
                open_time: now + *round_trip,
                half_close_time: None,
            });
        }
    }
}
