//! Bounds the frames that wait for the overlay's thread.

use std::sync::atomic::{AtomicUsize, Ordering};

use mesa_overlay::{Event, Grid};
use mesa_types::ValidatorId;

/// The frame bytes that one neighbor, or all other validators together, may have queued.
const MAX_QUEUED_BYTES_PER_PEER: usize = 2 << 20;

/// Counts the queued bytes of each neighbor. The entry at our own index stands for all other validators.
pub struct OverlayQuota {
    grid: Grid,
    own_id: ValidatorId,
    byte_counts: Vec<AtomicUsize>,
}

impl OverlayQuota {
    /// Builds the quota of `own_id`, with nothing queued.
    pub fn new(grid: Grid, own_id: ValidatorId) -> Self {
        let byte_counts = (0..grid.get_validator_count()).map(|_| AtomicUsize::new(0)).collect();
        Self { grid, own_id, byte_counts }
    }

    /// Returns whether a frame of `length` bytes from `peer` may be queued, and counts it if so.
    pub fn admit_frame(&self, peer: ValidatorId, length: usize) -> bool {
        let byte_count = self.get_byte_count(peer);
        let is_admitted = byte_count.load(Ordering::Relaxed) < MAX_QUEUED_BYTES_PER_PEER;
        if is_admitted {
            byte_count.fetch_add(length + size_of::<Event>(), Ordering::Relaxed);
        }
        is_admitted
    }

    /// Records that the overlay has taken an admitted frame.
    pub fn release_frame(&self, peer: ValidatorId, length: usize) {
        self.get_byte_count(peer).fetch_sub(length + size_of::<Event>(), Ordering::Relaxed);
    }

    /// Returns whether `event` may be queued, and counts it if so.
    pub fn admit_event(&self, event: &Event) -> bool {
        get_charge(event).is_none_or(|(peer, length)| self.admit_frame(peer, length))
    }

    /// Records that the overlay has taken an admitted `event`.
    pub fn release_event(&self, event: &Event) {
        get_charge(event).into_iter().for_each(|(peer, length)| self.release_frame(peer, length));
    }

    fn get_byte_count(&self, peer: ValidatorId) -> &AtomicUsize {
        // A validator that is not a neighbor uses the shared entry.
        let account = if self.grid.are_neighbors(peer, self.own_id) { peer } else { self.own_id };
        // So does a neighbor whose row was appended after our start.
        self.byte_counts.get(account.to_index()).unwrap_or(&self.byte_counts[self.own_id.to_index()])
    }
}

/// Returns the peer that caused `event`, and the length of its frame.
fn get_charge(event: &Event) -> Option<(ValidatorId, usize)> {
    match event {
        Event::Frame { from, frame } => Some((*from, frame.len())),
        Event::BlockReceived { from, .. } => Some((*from, 0)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_blocks_exhaust_the_quota_of_their_sender() {
        let quota = OverlayQuota::new(Grid::new(100), ValidatorId(0));
        let event = Event::BlockReceived { from: ValidatorId(1), block_id: mesa_types::BlockId([0; 32]) };
        let max_count = MAX_QUEUED_BYTES_PER_PEER.div_ceil(size_of::<Event>());
        assert_eq!((0..2 * max_count).filter(|_| quota.admit_event(&event)).count(), max_count);
        quota.release_event(&event);
        assert!(quota.admit_event(&event));
    }

    #[test]
    fn each_neighbor_has_a_quota_and_all_other_validators_share_one() {
        let (grid, own_id) = (Grid::new(100), ValidatorId(0));
        let (neighbors, others): (Vec<_>, Vec<_>) =
            (1..100).map(ValidatorId).partition(|peer| grid.are_neighbors(*peer, own_id));
        let quota = OverlayQuota::new(grid, own_id);
        let admit_frame = |peer| quota.admit_frame(peer, MAX_QUEUED_BYTES_PER_PEER);
        let peers = [neighbors[0], neighbors[0], neighbors[1], others[0], others[1]];
        assert_eq!(peers.map(admit_frame), [true, false, true, true, false]);
        quota.release_frame(others[0], MAX_QUEUED_BYTES_PER_PEER);
        assert_eq!([others[1], neighbors[0]].map(admit_frame), [true, false]);
    }
}
