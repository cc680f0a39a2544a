//! Concurrent downloads of objects that are held in memory, one per peer.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use borsh::BorshDeserialize;
use mesa_types::ValidatorId;

use super::{Fetcher, MAX_TIMEOUT_FACTOR, PIPELINED_CHUNKS_PER_PEER};
use crate::engine::Port;
use crate::protocol::{CHUNK_BYTES, Chunk, Object};

const MAX_OBJECT_BYTES: u64 = 256 << 20;
/// A transfer that falls behind this rate by more than the timeout fails.
const MIN_BYTES_PER_SECOND: f64 = 8e6;
/// The limit on the concurrent requests of a query to many peers.
const MAX_QUERY_COUNT: usize = 64;

/// The download of one object from one peer.
pub(crate) struct Transfer {
    pub object: Object,
    pub start_time: Duration,
    /// The length that the first chunk has announced.
    length: Option<u64>,
    max_length: u64,
    bytes: Vec<u8>,
    received_byte_count: u64,
    next_offset: u64,
    /// The offset of each unanswered request, by id.
    offsets: BTreeMap<u64, u64>,
}

impl Transfer {
    fn add_chunk(&mut self, offset: u64, chunk: Option<Chunk>) -> anyhow::Result<()> {
        let Chunk { object_length, bytes } =
            chunk.with_context(|| format!("the peer does not have {:?}", self.object))?;
        let length = *self.length.get_or_insert(object_length);
        let max_length = self.max_length;
        ensure!(length <= max_length, "the object has {length} bytes, expected at most {max_length}");
        let (actual, expected) =
            ((object_length, bytes.len() as u64), (length, (length - offset).min(CHUNK_BYTES)));
        ensure!(
            actual == expected,
            "the object and its chunk at {offset} have {actual:?} bytes, expected {expected:?}"
        );
        // Memory follows the bytes that arrive, not the length that the peer claims.
        let range = offset as usize..offset as usize + bytes.len();
        self.bytes.resize(self.bytes.len().max(range.end), 0);
        self.bytes[range].copy_from_slice(&bytes);
        self.received_byte_count += bytes.len() as u64;
        Ok(())
    }
}

/// A transfer that has ended.
pub(crate) struct Completion {
    pub peer: ValidatorId,
    pub object: Object,
    pub duration: Duration,
    pub bytes: anyhow::Result<Vec<u8>>,
}

impl Completion {
    pub fn decode_object<T: BorshDeserialize>(&self) -> anyhow::Result<T> {
        Ok(borsh::from_slice(self.bytes.as_ref().map_err(|error| anyhow!("{error:#}"))?)?)
    }
}

/// The transfers in progress.
pub(crate) struct Transfers<'a> {
    fetcher: &'a mut Fetcher,
    pub active: BTreeMap<ValidatorId, Transfer>,
    /// Whether a timeout raises the timeouts instead of ending its transfer. That stops once a transfer has ended.
    is_probing_link: bool,
    /// Whether a chunk has arrived since the last such raise, or there was none.
    has_link_progressed: bool,
}

impl<'a> Transfers<'a> {
    pub fn new(fetcher: &'a mut Fetcher) -> Self {
        Self { fetcher, active: BTreeMap::new(), is_probing_link: false, has_link_progressed: true }
    }

    /// Like [`Self::new`], but the first transfers continue for as long as chunks arrive. If none of them ends in time,
    /// the link is slow, and starting them again would only add to its queue.
    pub fn with_link_probe(fetcher: &'a mut Fetcher) -> Self {
        Self { is_probing_link: true, ..Self::new(fetcher) }
    }

    /// Lets the next transfer outlast its timeout too, provided that its first chunk arrives in time.
    pub fn resume_link_probe(&mut self) {
        (self.is_probing_link, self.has_link_progressed) = (true, false);
    }

    pub fn get_port(&self) -> &Port {
        &self.fetcher.port
    }

    pub fn get_timeout(&self) -> Duration {
        self.fetcher.get_timeout()
    }

    /// See [`Fetcher::compute_allowed_duration`].
    pub fn compute_allowed_duration(&self, byte_count: u64, min_bytes_per_second: f64) -> Duration {
        self.fetcher.compute_allowed_duration(byte_count, min_bytes_per_second)
    }

    /// Returns the bytes that the active transfers have received.
    pub fn count_received_bytes(&self) -> u64 {
        self.active.values().map(|transfer| transfer.received_byte_count).sum()
    }

    /// Raises the timeouts beyond `elapsed` if the link is being probed and has progressed. Returns whether it did.
    fn extend_timeouts(&mut self, elapsed: Duration) -> bool {
        let previous_timeout = self.get_timeout();
        if self.is_probing_link && std::mem::take(&mut self.has_link_progressed) {
            while self.get_timeout() <= elapsed && self.fetcher.timeout_factor < MAX_TIMEOUT_FACTOR {
                self.fetcher.raise_timeouts();
            }
        }
        self.get_timeout() > previous_timeout
    }

    /// Starts to download `object` from `peer`, which must have no active transfer.
    pub fn start_transfer(&mut self, peer: ValidatorId, object: Object) {
        let max_length = match object {
            Object::Results { .. } | Object::Checkpoints { .. } => CHUNK_BYTES,
            _ => MAX_OBJECT_BYTES,
        };
        self.start_bounded_transfer(peer, object, max_length);
    }

    /// Like [`Self::start_transfer`]. It fails at the first chunk if the object exceeds `max_length`.
    pub fn start_bounded_transfer(&mut self, peer: ValidatorId, object: Object, max_length: u64) {
        let offsets = BTreeMap::from([(self.fetcher.send_request(peer, &object, 0), 0)]);
        let (start_time, bytes) = (self.fetcher.port.get_time(), Vec::new());
        let transfer = Transfer {
            object,
            start_time,
            length: None,
            max_length,
            bytes,
            received_byte_count: 0,
            next_offset: CHUNK_BYTES,
            offsets,
        };
        self.active.insert(peer, transfer);
    }

    /// Returns the next transfer that succeeds, fails or times out, or `None` at `deadline` or if none is active.
    pub async fn wait_for_completion(&mut self, deadline: Option<Duration>) -> Option<Completion> {
        loop {
            let timeouts = self.active.iter().map(|(peer, transfer)| {
                let allowed_duration =
                    self.fetcher.compute_allowed_duration(transfer.received_byte_count, MIN_BYTES_PER_SECOND);
                (transfer.start_time + allowed_duration, *peer)
            });
            let (timeout_time, slowest_peer) = timeouts.min()?;
            let reply = self
                .fetcher
                .port
                .receive_reply(deadline.map_or(timeout_time, |deadline| deadline.min(timeout_time)))
                .await;
            let awaited = reply.and_then(|(peer, reply)| {
                Some((peer, self.active.get_mut(&peer)?.offsets.remove(&reply.id)?, reply))
            });
            let Some((peer, offset, reply)) = awaited else {
                // Replies that no transfer awaits must not postpone a timeout.
                match self.fetcher.port.get_time() {
                    now if now >= timeout_time => {
                        if self.extend_timeouts(now - self.active[&slowest_peer].start_time) {
                            continue;
                        }
                        return self
                            .end_transfer(slowest_peer, Err(anyhow!("validator {slowest_peer} timed out")));
                    }
                    now if deadline.is_some_and(|deadline| now >= deadline) => return None,
                    _ => continue,
                }
            };
            let transfer = self.active.get_mut(&peer)?;
            self.has_link_progressed = true;
            let result = transfer.add_chunk(offset, reply.chunk);
            if result.is_err() || Some(transfer.received_byte_count) == transfer.length {
                return self.end_transfer(peer, result);
            }
            while transfer.offsets.len() < PIPELINED_CHUNKS_PER_PEER
                && Some(transfer.next_offset) < transfer.length
            {
                let id = self.fetcher.send_request(peer, &transfer.object, transfer.next_offset);
                transfer.offsets.insert(id, transfer.next_offset);
                transfer.next_offset += CHUNK_BYTES;
            }
        }
    }

    /// Abandons the active transfers, and passes the `object` of each of `peers` to `handle_object` until that returns true.
    pub async fn query_peers<T: BorshDeserialize>(
        &mut self,
        peers: &[ValidatorId],
        object: &Object,
        mut handle_object: impl FnMut(ValidatorId, T) -> bool,
    ) {
        self.active.clear();
        let mut unasked_peers = peers.iter();
        loop {
            for peer in unasked_peers.by_ref().take(MAX_QUERY_COUNT - self.active.len()) {
                self.start_transfer(*peer, object.clone());
            }
            let Some(completion) = self.wait_for_completion(None).await else { return };
            match completion.decode_object().map(|value| handle_object(completion.peer, value)) {
                Ok(true) => return,
                Ok(false) => {}
                Err(error) => tracing::debug!(peer = %completion.peer, ?object, "a query failed: {error:#}"),
            }
        }
    }

    fn end_transfer(&mut self, peer: ValidatorId, result: anyhow::Result<()>) -> Option<Completion> {
        self.is_probing_link = false;
        let Transfer { object, start_time, bytes, .. } = self.active.remove(&peer)?;
        Some(Completion {
            peer,
            object,
            duration: self.fetcher.port.get_time() - start_time,
            bytes: result.map(|()| bytes),
        })
    }
}
