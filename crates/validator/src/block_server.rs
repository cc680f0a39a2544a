//! Reads finalized blocks from disk for validators that are catching up.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use crossbeam_channel::Receiver;
use mesa_replica::Outbound;
use mesa_storage::ChainStore;
use mesa_types::ValidatorId;

use crate::routing::PeerSender;

/// The number of queued requests above which new ones are dropped. The requester then asks another peer.
pub(crate) const QUEUE_CAPACITY: usize = 1_024;
/// Twice what a catch-up requests at once.
const MAX_HEIGHTS_PER_PEER: usize = 128;

/// The requested heights. Peers are served round-robin, one block at a time.
#[derive(Default)]
struct PendingHeights(VecDeque<(ValidatorId, VecDeque<u64>)>);

impl PendingHeights {
    fn push_request(&mut self, (peer, heights): (ValidatorId, Range<u64>)) {
        let index = self.0.iter().position(|(other, _)| *other == peer).unwrap_or_else(|| {
            self.0.push_back((peer, VecDeque::new()));
            self.0.len() - 1
        });
        let (_, queue) = &mut self.0[index];
        queue.extend(heights.take(MAX_HEIGHTS_PER_PEER - queue.len()));
    }

    fn pop_height(&mut self) -> Option<(ValidatorId, u64)> {
        loop {
            let (peer, mut queue) = self.0.pop_front()?;
            if let Some(height) = queue.pop_front() {
                self.0.push_back((peer, queue));
                return Some((peer, height));
            }
        }
    }
}

pub(crate) fn run_block_server(
    store: Arc<ChainStore>,
    peer_sender: PeerSender,
    requests: Receiver<(ValidatorId, Range<u64>)>,
) -> anyhow::Result<()> {
    let mut pending = PendingHeights::default();
    for request in &requests {
        pending.push_request(request);
        while let Some((peer, height)) = pending.pop_height() {
            match store.read_proposal(height) {
                Ok(Some(bytes)) => peer_sender.send_outbound(Outbound::StoredProposal { to: peer, bytes }),
                // A peer can repeat a request for pruned blocks, and the store itself reports damage.
                Ok(None) | Err(mesa_storage::StorageError::HistoryUnavailable { .. }) => {}
                Err(error) => tracing::warn!(%peer, height, %error, "cannot serve a stored block"),
            }
            requests.try_iter().for_each(|request| pending.push_request(request));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_requests_delays_another_peer_by_one_block_per_block() {
        let mut pending = PendingHeights::default();
        (0..1_000).for_each(|_| pending.push_request((ValidatorId(1), 1..17)));
        pending.push_request((ValidatorId(2), 5..7));
        let served: Vec<_> =
            std::iter::from_fn(|| pending.pop_height()).map(|(peer, height)| (peer.0, height)).collect();
        assert_eq!(served[..4], [(1, 1), (2, 5), (1, 2), (2, 6)]);
        assert_eq!(served.len(), MAX_HEIGHTS_PER_PEER + 2);
    }
}
