//! Concurrent downloads of objects that are held in memory, one per peer.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use mesa_types::ValidatorId;

use super::{Fetcher, MAX_TIMEOUT_FACTOR, PIPELINED_CHUNKS_PER_PEER};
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
    /// Whether a timeout raises the timeouts instead of ending its transfer. That stops once a transfer has ended.
    is_probing_link: bool,
    /// Whether a chunk has arrived since the last such raise, or there was none.
    has_link_progressed: bool,
}

impl<'a> Transfers<'a> {
    pub fn new(fetcher: &'a mut Fetcher) -> Self {
        fetcher.discard_replies();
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

    pub fn get_timeout(&self) -> Duration {
        self.fetcher.get_timeout()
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

    fn end_transfer(&mut self, peer: ValidatorId, result: anyhow::Result<()>) -> Option<Completion> {
        self.is_probing_link = false;
        let Transfer { object, start_time, bytes, .. } = self.active.remove(&peer)?;
        Some(Completion { peer, object, duration: start_time.elapsed(), bytes: result.map(|()| bytes) })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::state_sync::SyncHandle;
    use crate::state_sync::protocol::{Reply, SyncMessage};

    #[test]
    fn a_first_transfer_outlasts_its_timeout_only_while_chunks_arrive() {
        for is_peer_silent in [false, true] {
            let ((handle, queues), peer) = (SyncHandle::new(), ValidatorId(1));
            let mut fetcher = Fetcher::new(Arc::new(|_, _| {}), queues.replies, Duration::from_millis(500));
            let mut transfers = Transfers::with_link_probe(&mut fetcher);
            transfers.start_transfer(peer, Object::Offers);
            for _ in 0..2 {
                std::thread::sleep(
                    transfers.fetcher.compute_allowed_duration(CHUNK_BYTES, MIN_BYTES_PER_SECOND),
                );
                assert!(
                    transfers.wait_for_completion(Some(Instant::now())).is_none(),
                    "the transfer timed out"
                );
                if is_peer_silent {
                    break;
                }
                let id = *transfers.active[&peer].offsets.keys().next().unwrap();
                let chunk =
                    Some(Chunk { object_length: 2 * CHUNK_BYTES, bytes: vec![0; CHUNK_BYTES as usize] });
                handle.handle_frame(peer, &SyncMessage::Reply(Reply { id, chunk }).encode());
            }
            assert_eq!(transfers.wait_for_completion(None).unwrap().bytes.is_err(), is_peer_silent);
        }
    }
}
