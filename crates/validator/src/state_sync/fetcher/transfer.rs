//! Concurrent downloads of objects that are held in memory, one per peer.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use mesa_types::ValidatorId;

use super::{Fetcher, PIPELINED_CHUNKS_PER_PEER};
use crate::state_sync::protocol::{CHUNK_BYTES, Chunk, Object};

const MAX_OBJECT_BYTES: u64 = 256 << 20;
/// A transfer that falls behind this rate by more than the timeout fails.
const MIN_BYTES_PER_SECOND: f64 = 8e6;

/// The download of one object from one peer.
pub(in crate::state_sync) struct Transfer {
    pub object: Object,
    pub start_time: Instant,
    /// The length that the first chunk has announced.
    length: Option<u64>,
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
        ensure!(
            length <= MAX_OBJECT_BYTES,
            "the object has {length} bytes, expected at most {MAX_OBJECT_BYTES}"
        );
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
pub(in crate::state_sync) struct Completion {
    pub peer: ValidatorId,
    pub object: Object,
    pub duration: Duration,
    pub bytes: anyhow::Result<Vec<u8>>,
}

/// The transfers in progress.
pub(in crate::state_sync) struct Transfers<'a> {
    fetcher: &'a mut Fetcher,
    pub active: BTreeMap<ValidatorId, Transfer>,
}

impl<'a> Transfers<'a> {
    pub fn new(fetcher: &'a mut Fetcher) -> Self {
        fetcher.discard_replies();
        Self { fetcher, active: BTreeMap::new() }
    }

    /// Starts to download `object` from `peer`, which must have no active transfer.
    pub fn start_transfer(&mut self, peer: ValidatorId, object: Object) {
        let offsets = BTreeMap::from([(self.fetcher.send_request(peer, &object, 0), 0)]);
        let (start_time, bytes) = (Instant::now(), Vec::new());
        let transfer = Transfer {
            object,
            start_time,
            length: None,
            bytes,
            received_byte_count: 0,
            next_offset: CHUNK_BYTES,
            offsets,
        };
        self.active.insert(peer, transfer);
    }

    /// Returns the next transfer that succeeds, fails or times out, or `None` at `deadline` or if none is active.
    pub fn wait_for_completion(&mut self, deadline: Option<Instant>) -> Option<Completion> {
        loop {
            let timeouts = self.active.iter().map(|(peer, transfer)| {
                let allowed_duration =
                    self.fetcher.compute_allowed_duration(transfer.received_byte_count, MIN_BYTES_PER_SECOND);
                (transfer.start_time + allowed_duration, *peer)
            });
            let (timeout_time, slowest_peer) = timeouts.min()?;
            let reply = self
                .fetcher
                .receive_reply(deadline.map_or(timeout_time, |deadline| deadline.min(timeout_time)));
            let awaited = reply.and_then(|(peer, reply)| {
                Some((peer, self.active.get_mut(&peer)?.offsets.remove(&reply.id)?, reply))
            });
            let Some((peer, offset, reply)) = awaited else {
                // Replies that no transfer awaits must not postpone a timeout.
                match Instant::now() {
                    now if now >= timeout_time => {
                        return self
                            .end_transfer(slowest_peer, Err(anyhow!("validator {slowest_peer} timed out")));
                    }
                    now if deadline.is_some_and(|deadline| now >= deadline) => return None,
                    _ => continue,
                }
            };
            let transfer = self.active.get_mut(&peer)?;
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

    fn end_transfer(&mut self, peer: ValidatorId, result: anyhow::Result<()>) -> Option<Completion> {
        let Transfer { object, start_time, bytes, .. } = self.active.remove(&peer)?;
        Some(Completion { peer, object, duration: start_time.elapsed(), bytes: result.map(|()| bytes) })
    }
}
