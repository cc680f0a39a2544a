//! Non-blocking reads and writes on one authenticated connection.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::time::Instant;

use bytes::Bytes;
use mesa_types::PublicKey;
use mio::net::TcpStream;

use super::Channel;
use super::congestion::{RESTART_INTERVAL, restart_bbr};
use super::framing::{HEARTBEAT, Reassembler, SendQueue};
use super::handle::Counters;

/// The plaintext that one write encrypts. With the kernel's unsent limit, it bounds the bulk bytes
/// that can be ahead of an urgent frame.
const BATCH_BYTES: usize = 128 << 10;

/// A TLS session, its socket and its queues.
pub struct Connection {
    pub socket: TcpStream,
    session: rustls::Connection,
    reassembler: Reassembler,
    pub queue: SendQueue,
    /// The random id of the process at the other end.
    pub process_id: u64,
    pub key: PublicKey,
    /// Another connection to the same process is preferred. This one finishes its queue, gets no
    /// heartbeats and is read until its idle timeout, so that replacing it loses no frame.
    pub is_superseded: bool,
    pub is_readable: bool,
    /// The peer has closed, so reading continues after a short read to reach the end of the stream.
    pub is_read_closed: bool,
    pub is_writable: bool,
    pub open_time: Instant,
    pub last_read_time: Instant,
    pub last_write_time: Instant,
    next_restart_time: Instant,
    /// Whether the socket has been full since the last due restart of BBR.
    had_backlog: bool,
}

impl Connection {
    pub fn new(
        socket: std::net::TcpStream,
        mut session: rustls::Connection,
        key: PublicKey,
        process_id: u64,
    ) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        {
            // Both options only reduce latency, so a kernel that lacks them is acceptable.
            let options = socket2::SockRef::from(&socket);
            let result = options
                .set_tcp_notsent_lowat(BATCH_BYTES as u32)
                .and(options.set_tcp_thin_linear_timeouts(true));
            if let Err(error) = result {
                tracing::debug!(%error, "setting a TCP option failed");
            }
        }
        session.set_buffer_limit(None);
        let now = Instant::now();
        Ok(Self {
            socket: TcpStream::from_std(socket),
            session,
            reassembler: Reassembler::default(),
            queue: SendQueue::default(),
            process_id,
            key,
            is_superseded: false,
            is_readable: true,
            is_read_closed: false,
            is_writable: true,
            open_time: now,
            last_read_time: now,
            last_write_time: now,
            next_restart_time: now,
            had_backlog: false,
        })
    }

    /// Whether this validator dialed the connection.
    pub fn is_outbound(&self) -> bool {
        matches!(self.session, rustls::Connection::Client(_))
    }

    /// Whether a read or a write can make progress without a new readiness event.
    pub fn has_work(&self, may_read: bool) -> bool {
        may_read && self.is_readable
            || self.is_writable && (self.session.wants_write() || self.queue.count_frames() > 0)
    }

    /// Reads the socket once into `buffer` and delivers the completed frames.
    pub fn read_frames(
        &mut self,
        buffer: &mut [u8],
        counters: &Counters,
        deliver: &mut impl FnMut(Channel, Bytes),
    ) -> io::Result<()> {
        if !self.is_readable {
            return Ok(());
        }
        // The handshake can leave frames in the session.
        self.deliver_plaintext(deliver)?;
        let length = match self.socket.read(buffer) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(length) => length,
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.is_readable = false;
                return Ok(());
            }
            Err(error) => return Err(error),
        };
        // A short read has drained the socket, which saves the call that would return `WouldBlock`.
        self.is_readable = length == buffer.len() || self.is_read_closed;
        self.last_read_time = Instant::now();
        counters.socket_reads.add(1);
        let mut ciphertext = &buffer[..length];
        while !ciphertext.is_empty() {
            if self.session.read_tls(&mut ciphertext)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            self.deliver_plaintext(deliver)?;
        }
        Ok(())
    }

    fn deliver_plaintext(&mut self, deliver: &mut impl FnMut(Channel, Bytes)) -> io::Result<()> {
        let state = self.session.process_new_packets().map_err(io::Error::other)?;
        let mut remaining_byte_count = state.plaintext_bytes_to_read();
        let mut reader = self.session.reader();
        while remaining_byte_count > 0 {
            let plaintext = reader.fill_buf()?;
            let length = plaintext.len();
            self.reassembler.consume_bytes(plaintext, deliver).map_err(io::Error::other)?;
            reader.consume(length);
            remaining_byte_count -= length;
        }
        Ok(())
    }

    /// Restarts BBR when that is due. A bulk transfer runs it unchanged.
    pub fn maintain_congestion_control(&mut self, now: Instant) {
        if now >= self.next_restart_time {
            let is_first = self.next_restart_time == self.open_time;
            self.next_restart_time = now + RESTART_INTERVAL;
            if !std::mem::take(&mut self.had_backlog) || is_first {
                restart_bbr(&self.socket);
            }
        }
    }

    /// Queues a heartbeat, unless earlier bytes are still waiting for the socket.
    pub fn queue_heartbeat(&mut self) -> io::Result<()> {
        if self.session.wants_write() { Ok(()) } else { self.session.writer().write_all(&HEARTBEAT) }
    }

    /// Writes one batch of the most urgent fragments. `batch` is scratch space.
    pub fn write_frames(&mut self, batch: &mut Vec<u8>, counters: &Counters) -> io::Result<()> {
        if !self.is_writable {
            return Ok(());
        }
        if !self.session.wants_write() {
            batch.clear();
            self.queue.take_fragments(batch, BATCH_BYTES);
            self.session.writer().write_all(batch)?;
        }
        if self.session.wants_write() {
            match self.session.write_tls(&mut self.socket) {
                Ok(_) => {
                    self.last_write_time = Instant::now();
                    counters.socket_writes.add(1);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    (self.is_writable, self.had_backlog) = (false, true)
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
