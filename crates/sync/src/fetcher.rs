//! Downloads an object in pipelined chunks from several peers, and holds the timeouts of every request.

pub(crate) mod transfer;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::anyhow;
use mesa_types::ValidatorId;
use rand::Rng;

use crate::engine::Port;
use crate::protocol::{CHUNK_BYTES, Chunk, Object, Request};
use crate::snapshot_download::DownloadError;

pub(crate) const PIPELINED_CHUNKS_PER_PEER: usize = 4;
/// While another peer is idle, a peer loses its chunks after this fraction of the timeout.
const STRAGGLER_TIMEOUT_DIVISOR: u32 = 4;
/// After this fraction of the timeout a transfer is overdue, and another peer is asked as well.
pub(crate) const OVERDUE_TIMEOUT_DIVISOR: u32 = 8;
const MAX_TIMEOUT_FACTOR: u32 = 64;

pub(crate) struct Fetcher {
    pub port: Port,
    next_id: u64,
    base_timeout: Duration,
    /// Multiplies every timeout. It grows while no peer succeeds, so a slow network is only slow.
    timeout_factor: u32,
}

impl Fetcher {
    /// A peer that answers no request for `timeout` has failed.
    pub fn new(port: Port, timeout: Duration) -> Self {
        let next_id = port.get_random().random::<u32>().into();
        Self { port, next_id, base_timeout: timeout, timeout_factor: 1 }
    }

    pub fn raise_timeouts(&mut self) {
        self.timeout_factor = (2 * self.timeout_factor).min(MAX_TIMEOUT_FACTOR);
    }

    pub fn lower_timeouts(&mut self) {
        self.timeout_factor = self.timeout_factor.div_ceil(2);
    }

    pub fn get_timeout(&self) -> Duration {
        self.base_timeout * self.timeout_factor
    }

    /// Returns the time after which a transfer that has received only `byte_count` bytes is too slow.
    pub fn compute_allowed_duration(&self, byte_count: u64, min_bytes_per_second: f64) -> Duration {
        self.get_timeout()
            + Duration::from_secs_f64(byte_count as f64 / min_bytes_per_second) * self.timeout_factor
    }

    pub fn send_request(&mut self, peer: ValidatorId, object: &Object, offset: u64) -> u64 {
        self.next_id += 1;
        self.port.send_request(peer, Request { id: self.next_id, object: object.clone(), offset });
        self.next_id
    }

    /// Asks each of `peers` for the first chunk of `object`. After the first chunk arrives, it waits at most
    /// `grace_period` for the others.
    pub async fn fetch_first_chunks(
        &mut self,
        peers: &[ValidatorId],
        object: &Object,
        grace_period: Duration,
    ) -> Vec<(ValidatorId, Chunk)> {
        let mut pending: BTreeSet<_> =
            peers.iter().map(|peer| (*peer, self.send_request(*peer, object, 0))).collect();
        let (mut chunks, mut deadline) = (Vec::new(), self.port.get_time() + self.get_timeout());
        while !pending.is_empty()
            && self.port.get_time() < deadline
            && let Some((peer, reply)) = self.port.receive_reply(deadline).await
        {
            if pending.remove(&(peer, reply.id))
                && let Some(chunk) = reply.chunk
            {
                chunks.push((peer, chunk));
                deadline = deadline.min(self.port.get_time() + grace_period * self.timeout_factor);
            }
        }
        chunks
    }

    /// Passes the chunks of `object`, which has `length` bytes, to `store_chunk` in any order. The chunks of a peer that
    /// fails or straggles go to the other `peers`. It fails as soon as all together fall behind `min_bytes_per_second`.
    pub async fn fetch_chunks(
        &mut self,
        peers: &[ValidatorId],
        object: &Object,
        length: u64,
        min_bytes_per_second: f64,
        mut store_chunk: impl FnMut(u64, &[u8]) -> anyhow::Result<()>,
    ) -> Result<(), DownloadError> {
        let (mut start_time, mut received_byte_count) = (self.port.get_time(), 0);
        let mut new_offsets = (0..length).step_by(CHUNK_BYTES as usize);
        let mut retry_offsets = Vec::new();
        let mut sources: BTreeMap<_, _> = peers.iter().map(|peer| (*peer, Source::default())).collect();
        loop {
            for (peer, source) in &mut sources {
                while source.offsets.len() < PIPELINED_CHUNKS_PER_PEER
                    && let Some(offset) = retry_offsets.pop().or_else(|| new_offsets.next())
                {
                    source.offsets.insert(self.send_request(*peer, object, offset), offset);
                    source.waiting_since.get_or_insert(self.port.get_time());
                }
            }
            if sources.is_empty() {
                let count = peers.len();
                return Err(
                    anyhow!("all {count} sources of {object:?} timed out or sent an invalid chunk").into()
                );
            }
            let waiting = sources.iter().filter_map(|(peer, source)| Some((source.waiting_since?, *peer)));
            let Some((waiting_since, slowest_peer)) = waiting.min() else { return Ok(()) };
            let duration = self.port.get_time() - start_time;
            if duration > self.compute_allowed_duration(received_byte_count, min_bytes_per_second) {
                return Err(DownloadError::Slow(format!(
                    "{received_byte_count} bytes arrived in {duration:.1?}, expected {min_bytes_per_second} per second"
                )));
            }
            let has_idle_source = sources.values().any(|source| source.offsets.is_empty());
            let timeout = self.get_timeout() / if has_idle_source { STRAGGLER_TIMEOUT_DIVISOR } else { 1 };
            let failed_peer = match self.port.receive_reply(waiting_since + timeout).await {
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
                            let store_time = self.port.get_time();
                            store_chunk(offset, &chunk.bytes).map_err(DownloadError::Storage)?;
                            self.port.update_time().await;
                            start_time += self.port.get_time() - store_time;
                            received_byte_count += chunk.bytes.len() as u64;
                            source.offsets.remove(&reply.id);
                            source.waiting_since = (!source.offsets.is_empty()).then(|| self.port.get_time());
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

/// The unanswered requests to one peer.
#[derive(Default)]
struct Source {
    /// The offset of each request, by id.
    offsets: BTreeMap<u64, u64>,
    /// The time of the last reply, or of the first request after it.
    waiting_since: Option<Duration>,
}
