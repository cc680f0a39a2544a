//! Orders peers by their measured speed.

use std::collections::BTreeMap;
use std::time::Duration;

use mesa_types::ValidatorId;
use rand::Rng;
use rand::seq::SliceRandom;

#[derive(Default)]
pub(crate) struct PeerSelector {
    /// The time per item of each peer's last transfer. A failure counts as one slow item.
    item_durations: BTreeMap<ValidatorId, Duration>,
}

impl PeerSelector {
    pub fn record_duration(&mut self, peer: ValidatorId, item_duration: Duration) {
        self.item_durations.insert(peer, item_duration);
    }

    /// Returns `peers` in the order in which to ask them: those not yet measured at random, and then the fastest.
    pub fn order_peers(&self, peers: &[ValidatorId], random: &mut impl Rng) -> Vec<ValidatorId> {
        let mut peers = peers.to_vec();
        peers.shuffle(random);
        peers.sort_by_key(|peer| self.item_durations.get(peer));
        peers
    }
}
