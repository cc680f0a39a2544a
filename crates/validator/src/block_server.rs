//! Reads finalized blocks from disk for validators that are catching up.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use mesa_replica::Outbound;
use mesa_storage::ChainStore;
use mesa_types::ValidatorId;

use crate::routing::PeerSender;

/// The number of queued requests above which new ones are dropped. The requester then asks another peer.
pub(crate) const QUEUE_CAPACITY: usize = 1_024;
/// Twice what a catch-up requests at once.
const MAX_HEIGHTS_PER_PEER: usize = 128;
/// The rate at which one peer gets blocks up to the highest one that it was served. Higher blocks have no limit,
/// because a catch-up must outpace the chain, and the history bounds their total.
const REPEATED_BYTES_PER_SECOND: f64 = (16 << 20) as f64;
/// The longest sleep.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

struct PeerQueue {
    peer: ValidatorId,
    heights: VecDeque<u64>,
    highest_served_height: u64,
    /// The earliest time for a block up to `highest_served_height`.
    next_repeat_time: Instant,
}

/// The requested heights. Peers are served round-robin, one block at a time.
#[derive(Default)]
struct PendingHeights(VecDeque<PeerQueue>);

impl PendingHeights {
    fn get_queue(&mut self, peer: ValidatorId, now: Instant) -> &mut PeerQueue {
        let index = self.0.iter().rposition(|queue| queue.peer == peer).unwrap_or_else(|| {
            let heights = VecDeque::new();
            self.0.push_back(PeerQueue { peer, heights, highest_served_height: 0, next_repeat_time: now });
            self.0.len() - 1
        });
        &mut self.0[index]
    }

    fn push_request(&mut self, (peer, heights): (ValidatorId, Range<u64>), now: Instant) {
        let queue = &mut self.get_queue(peer, now).heights;
        queue.extend(heights.take(MAX_HEIGHTS_PER_PEER - queue.len()));
    }

    fn pop_height(&mut self, now: Instant) -> Option<(ValidatorId, u64)> {
        let index = self.0.iter().position(|queue| {
            let is_due =
                |height: &u64| *height > queue.highest_served_height || now >= queue.next_repeat_time;
            queue.heights.front().is_some_and(is_due)
        })?;
        self.0.rotate_left(index + 1);
        let queue = self.0.back_mut()?;
        Some((queue.peer, queue.heights.pop_front()?))
    }

    fn record_served(&mut self, peer: ValidatorId, height: u64, byte_count: usize, now: Instant) {
        let queue = self.get_queue(peer, now);
        if height > queue.highest_served_height {
            queue.highest_served_height = height;
        } else {
            queue.next_repeat_time =
                now + Duration::from_secs_f64(byte_count as f64 / REPEATED_BYTES_PER_SECOND);
        }
    }

    /// Returns when [`Self::pop_height`] has a result, after it had none.
    fn get_next_deadline(&self) -> Option<Instant> {
        self.0.iter().filter(|queue| !queue.heights.is_empty()).map(|queue| queue.next_repeat_time).min()
    }
}

pub(crate) fn run_block_server(
    store: Arc<ChainStore>,
    peer_sender: PeerSender,
    requests: Receiver<(ValidatorId, Range<u64>)>,
) -> anyhow::Result<()> {
    let mut pending = PendingHeights::default();
    loop {
        match requests.recv_deadline(pending.get_next_deadline().unwrap_or(Instant::now() + IDLE_TIMEOUT)) {
            Ok(request) => pending.push_request(request, Instant::now()),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
        while let now = Instant::now()
            && let Some((peer, height)) = pending.pop_height(now)
        {
            match store.read_proposal(height) {
                Ok(Some(bytes)) => {
                    pending.record_served(peer, height, bytes.len(), now);
                    peer_sender.send_outbound(Outbound::StoredProposal { to: peer, bytes });
                }
                // A peer can repeat a request for pruned blocks, and the store itself reports damage.
                Ok(None) | Err(mesa_storage::StorageError::HistoryUnavailable { .. }) => {}
                Err(error) => tracing::warn!(%peer, height, %error, "cannot serve a stored block"),
            }
            requests.try_iter().for_each(|request| pending.push_request(request, now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Serves the due heights as blocks of 1 MiB.
    fn serve_heights(pending: &mut PendingHeights, now: Instant) -> Vec<(u16, u64)> {
        let serve_height = || {
            let (peer, height) = pending.pop_height(now)?;
            pending.record_served(peer, height, 1 << 20, now);
            Some((peer.0, height))
        };
        std::iter::from_fn(serve_height).collect()
    }

    #[test]
    fn a_flood_of_requests_delays_another_peer_by_one_block_per_block() {
        let (mut pending, now) = (PendingHeights::default(), Instant::now());
        (0..1_000).for_each(|_| pending.push_request((ValidatorId(1), 1..17), now));
        pending.push_request((ValidatorId(2), 5..7), now);
        let served: Vec<_> =
            std::iter::from_fn(|| pending.pop_height(now)).map(|(peer, height)| (peer.0, height)).collect();
        assert_eq!(served[..4], [(1, 1), (2, 5), (1, 2), (2, 6)]);
        assert_eq!(served.len(), MAX_HEIGHTS_PER_PEER + 2);
    }

    #[test]
    fn only_repeated_heights_are_limited_to_16_mib_per_second_and_peer() {
        let (mut pending, start_time) = (PendingHeights::default(), Instant::now());
        pending.push_request((ValidatorId(1), 1..101), start_time);
        assert_eq!(serve_heights(&mut pending, start_time).len(), 100);
        pending.push_request((ValidatorId(1), 1..101), start_time);
        pending.push_request((ValidatorId(2), 1..101), start_time);
        let (mut served, mut now) = (Vec::new(), start_time);
        while now < start_time + Duration::from_secs(1) {
            served.extend(serve_heights(&mut pending, now));
            let Some(deadline) = pending.get_next_deadline() else { break };
            now = deadline;
        }
        let count_blocks = |peer| served.iter().filter(|(other, _)| *other == peer).count();
        assert_eq!([1, 2].map(count_blocks), [16, 100]);
    }
}
