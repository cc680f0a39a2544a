//! Downloads an object in pipelined chunks from several peers, and holds the timeouts of every request.

pub(super) mod transfer;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::ensure;
use mesa_types::ValidatorId;

use super::link::{PeerReceiver, SendFrame};
use super::protocol::{CHUNK_BYTES, Chunk, Object, Reply, Request, SyncMessage};

pub(super) const PIPELINED_CHUNKS_PER_PEER: usize = 4;
/// While another peer is idle, a peer loses its chunks after this fraction of the timeout.
const STRAGGLER_TIMEOUT_DIVISOR: u32 = 4;
const MAX_TIMEOUT_FACTOR: u32 = 64;

pub(super) struct Fetcher {
    send_frame: SendFrame,
    replies: PeerReceiver<Reply>,
    next_id: u64,
    base_timeout: Duration,
    /// Multiplies every timeout. It grows while no peer succeeds, so a slow network is only slow.
    timeout_factor: u32,
}

impl Fetcher {
    /// A peer that answers no request for `timeout` has failed.
    pub fn new(send_frame: SendFrame, replies: PeerReceiver<Reply>, timeout: Duration) -> Self {
        Self {
            send_frame,
            replies,
            next_id: rand::random::<u32>().into(),
            base_timeout: timeout,
            timeout_factor: 1,
        }
    }

    pub fn raise_timeouts(&mut self) {
        self.timeout_factor = (2 * self.timeout_factor).min(MAX_TIMEOUT_FACTOR);
    }

    pub fn lower_timeouts(&mut self) {
        self.timeout_factor = self.timeout_factor.div_ceil(2);
    }

    /// Drops replies that no request is waiting for.
    pub fn discard_replies(&self) {
        self.replies.discard_messages();
    }

    pub fn get_timeout(&self) -> Duration {
        self.base_timeout * self.timeout_factor
    }

    /// Returns the time after which a transfer that has received only `byte_count` bytes is too slow.
    pub fn compute_allowed_duration(&self, byte_count: u64, min_bytes_per_second: f64) -> Duration {
        self.get_timeout()
            + Duration::from_secs_f64(byte_count as f64 / min_bytes_per_second) * self.timeout_factor
    }

    pub fn receive_reply(&self, deadline: Instant) -> Option<(ValidatorId, Reply)> {
        self.replies.receive_message(deadline).ok()
    }

    pub fn send_request(&mut self, peer: ValidatorId, object: &Object, offset: u64) -> u64 {
        self.next_id += 1;
        (self.send_frame)(
            peer,
            SyncMessage::Request(Request { id: self.next_id, object: object.clone(), offset }).encode(),
        );
        self.next_id
    }

    /// Asks each of `peers` for the first chunk of `object`. After the first chunk arrives, it waits at most
    /// `grace_period` for the others.
    pub fn fetch_first_chunks(
        &mut self,
        peers: &[ValidatorId],
        object: &Object,
        grace_period: Duration,
    ) -> Vec<(ValidatorId, Chunk)> {
        self.discard_replies();
        let mut pending: BTreeSet<_> =
            peers.iter().map(|peer| (*peer, self.send_request(*peer, object, 0))).collect();
        let (mut chunks, mut deadline) = (Vec::new(), Instant::now() + self.get_timeout());
        while !pending.is_empty()
            && Instant::now() < deadline
            && let Ok((peer, reply)) = self.replies.receive_message(deadline)
        {
            if pending.remove(&(peer, reply.id))
                && let Some(chunk) = reply.chunk
            {
                chunks.push((peer, chunk));
                deadline = deadline.min(Instant::now() + grace_period * self.timeout_factor);
            }
        }
        chunks
    }

    /// Passes the chunks of `object`, which has `length` bytes, to `store_chunk` in any order. The chunks of a peer that
    /// fails or straggles go to the other `peers`. It fails as soon as all together fall behind `min_bytes_per_second`.
    pub fn fetch_chunks(
        &mut self,
        peers: &[ValidatorId],
        object: &Object,
        length: u64,
        min_bytes_per_second: f64,
        mut store_chunk: impl FnMut(u64, &[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (mut start_time, mut received_byte_count) = (Instant::now(), 0);
        let mut new_offsets = (0..length).step_by(CHUNK_BYTES as usize);
        let mut retry_offsets = Vec::new();
        let mut sources: BTreeMap<_, _> = peers.iter().map(|peer| (*peer, Source::default())).collect();
        loop {
            for (peer, source) in &mut sources {
                while source.offsets.len() < PIPELINED_CHUNKS_PER_PEER
                    && let Some(offset) = retry_offsets.pop().or_else(|| new_offsets.next())
                {
                    source.offsets.insert(self.send_request(*peer, object, offset), offset);
                    source.waiting_since.get_or_insert_with(Instant::now);
                }
            }
            ensure!(
                !sources.is_empty(),
                "all {} sources of {object:?} timed out or sent an invalid chunk",
                peers.len()
            );
            let waiting = sources.iter().filter_map(|(peer, source)| Some((source.waiting_since?, *peer)));
            let Some((waiting_since, slowest_peer)) = waiting.min() else { return Ok(()) };
            let duration = start_time.elapsed();
            ensure!(
                duration <= self.compute_allowed_duration(received_byte_count, min_bytes_per_second),
                SlowTransfer { received_byte_count, duration, min_bytes_per_second }
            );
            let has_idle_source = sources.values().any(|source| source.offsets.is_empty());
            let timeout = self.get_timeout() / if has_idle_source { STRAGGLER_TIMEOUT_DIVISOR } else { 1 };
            let failed_peer = match self.receive_reply(waiting_since + timeout) {
                Some((peer, reply)) => {
                    let Some(source) = sources.get_mut(&peer) else { continue };
                    let Some(&offset) = source.offsets.get(&reply.id) else { continue };
                    let expected_lengths = (length, (length - offset).min(CHUNK_BYTES));
                    match reply
                        .chunk
                        .filter(|chunk| (chunk.object_length, chunk.bytes.len() as u64) == expected_lengths)
                    {
                        Some(chunk) => {
                            // The time that the local disk takes is not the peers'.
                            let store_time = Instant::now();
                            store_chunk(offset, &chunk.bytes)?;
                            start_time += store_time.elapsed();
                            received_byte_count += chunk.bytes.len() as u64;
                            source.offsets.remove(&reply.id);
                            source.waiting_since = (!source.offsets.is_empty()).then(Instant::now);
                            continue;
                        }
                        None => peer,
                    }
                }
                None => slowest_peer,
            };
            retry_offsets.extend(
                sources.remove(&failed_peer).into_iter().flat_map(|source| source.offsets.into_values()),
            );
        }
    }
}

/// The error of a transfer that fell behind its minimum rate.
#[derive(Debug)]
pub(super) struct SlowTransfer {
    received_byte_count: u64,
    duration: Duration,
    min_bytes_per_second: f64,
}

impl std::fmt::Display for SlowTransfer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { received_byte_count, duration, min_bytes_per_second } = self;
        write!(
            formatter,
            "{received_byte_count} bytes arrived in {duration:.1?}, expected {min_bytes_per_second} per second"
        )
    }
}

/// The unanswered requests to one peer.
#[derive(Default)]
struct Source {
    /// The offset of each request, by id.
    offsets: BTreeMap<u64, u64>,
    /// The time of the last reply, or of the first request after it.
    waiting_since: Option<Instant>,
}
