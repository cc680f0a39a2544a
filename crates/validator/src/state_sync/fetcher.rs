//! Downloads an object in pipelined chunks from one or several peers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use borsh::BorshDeserialize;

use mesa_types::ValidatorId;

use super::link::{PeerReceiver, SendFrame};
use super::protocol::{CHUNK_BYTES, Chunk, Object, Reply, Request, SyncMessage};

const PIPELINED_CHUNKS_PER_PEER: usize = 4;
/// The limit on an object that is held in memory.
const MAX_VALUE_BYTES: u64 = 256 << 20;
/// A transfer that averages less is abandoned, so that a slow peer cannot occupy the client.
const MIN_BYTES_PER_SECOND: f64 = 8e6;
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

    fn send_request(&mut self, peer: ValidatorId, object: &Object, offset: u64) -> u64 {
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
        let (mut chunks, mut deadline) =
            (Vec::new(), Instant::now() + self.base_timeout * self.timeout_factor);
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

    /// Downloads and decodes a small object. Returns it with its length.
    pub fn fetch_value<T: BorshDeserialize>(
        &mut self,
        peer: ValidatorId,
        object: &Object,
    ) -> anyhow::Result<(T, u64)> {
        let first = self.fetch_first_chunks(&[peer], object, Duration::ZERO).pop();
        let (_, Chunk { object_length, mut bytes }) = first.context("the peer did not send the object")?;
        ensure!(
            object_length <= MAX_VALUE_BYTES,
            "the object has {object_length} bytes, expected at most {MAX_VALUE_BYTES}"
        );
        bytes.resize(object_length as usize, 0);
        self.fetch_chunks(&[peer], object, CHUNK_BYTES, object_length, |offset, chunk| {
            bytes[offset as usize..][..chunk.len()].copy_from_slice(chunk);
            Ok(())
        })?;
        Ok((borsh::from_slice(&bytes)?, object_length))
    }

    /// Passes the chunks from `start` to `length` to `store_chunk`, in any order. The chunks of a peer that fails go
    /// to the other `peers`.
    pub fn fetch_chunks(
        &mut self,
        peers: &[ValidatorId],
        object: &Object,
        start: u64,
        length: u64,
        mut store_chunk: impl FnMut(u64, &[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let timeout = self.base_timeout * self.timeout_factor;
        let allowed_duration =
            2 * timeout + Duration::from_secs_f64(length as f64 / MIN_BYTES_PER_SECOND) * self.timeout_factor;
        let start_time = Instant::now();
        let mut new_offsets = (start..length).step_by(CHUNK_BYTES as usize);
        let mut retry_offsets = Vec::new();
        let mut sources: BTreeMap<_, _> = peers.iter().map(|peer| (*peer, Source::default())).collect();
        loop {
            for (peer, source) in &mut sources {
                while source.offsets.len() < PIPELINED_CHUNKS_PER_PEER
                    && let Some(offset) = retry_offsets.pop().or_else(|| new_offsets.next())
                {
                    source.offsets.insert(self.send_request(*peer, object, offset), offset);
                    source.deadline.get_or_insert(Instant::now() + timeout);
                }
            }
            ensure!(!sources.is_empty(), "every peer timed out or sent an invalid chunk");
            let Some((deadline, slowest_peer)) =
                sources.iter().filter_map(|(peer, source)| Some((source.deadline?, *peer))).min()
            else {
                return Ok(());
            };
            if start_time.elapsed() > allowed_duration {
                bail!("the transfer of {length} bytes took longer than {allowed_duration:?}");
            }
            let failed_peer = match self.replies.receive_message(deadline) {
                Ok((peer, reply)) => {
                    let Some(source) = sources.get_mut(&peer) else { continue };
                    let Some(&offset) = source.offsets.get(&reply.id) else { continue };
                    let expected_lengths = (length, (length - offset).min(CHUNK_BYTES));
                    match reply
                        .chunk
                        .filter(|chunk| (chunk.object_length, chunk.bytes.len() as u64) == expected_lengths)
                    {
                        Some(chunk) => {
                            store_chunk(offset, &chunk.bytes)?;
                            source.offsets.remove(&reply.id);
                            source.deadline = (!source.offsets.is_empty()).then(|| Instant::now() + timeout);
                            continue;
                        }
                        None => peer,
                    }
                }
                Err(_) => slowest_peer,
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
    deadline: Option<Instant>,
}
