//! Decides whose proposals are worth relaying, so that only a leader can make others spend bandwidth.

use std::collections::BTreeMap;
use std::sync::Arc;

use mesa_consensus::window::get_window;
use mesa_consensus::{LeaderView, Protocol, Window};
use mesa_types::{SetProof, Slot, ValidatorId};

/// The leaders of the windows near the current one.
pub struct RecentLeaders {
    protocol: Arc<Protocol>,
    max_window_distance: u64,
    window: Window,
    /// The core's predictions, which differ from the base schedule where a leader is excluded (S2).
    predictions: BTreeMap<Window, ValidatorId>,
}

impl RecentLeaders {
    /// Covers `max_window_distance` windows on either side of the current one.
    pub fn new(protocol: Arc<Protocol>, max_window_distance: u64) -> Self {
        Self { protocol, max_window_distance, window: 0, predictions: BTreeMap::new() }
    }

    /// Follows the core's adoption of a validator set.
    pub fn adopt_set(&mut self, proof: &Arc<SetProof>) {
        Protocol::append_proof(&mut self.protocol, proof);
    }

    /// Follows the core's latest view.
    pub fn record_view(&mut self, view: &LeaderView) {
        self.window = get_window(view.next_slot);
        self.predictions.extend(view.leaders.iter().copied());
        self.predictions.retain(|window, _| window + self.max_window_distance >= self.window);
    }

    /// Returns the leader that the core has predicted for `window`.
    pub fn get_predicted_leader(&self, window: Window) -> Option<ValidatorId> {
        self.predictions.get(&window).copied()
    }

    /// Whether `slot` is within the covered windows.
    pub fn is_recent(&self, slot: Slot) -> bool {
        get_window(slot).abs_diff(self.window) <= self.max_window_distance
    }

    /// Whether `slot` is recent and `leader` may lead it. Consensus repairs any block that this misjudges.
    pub fn is_plausible(&self, leader: ValidatorId, slot: Slot) -> bool {
        let window = get_window(slot);
        self.is_recent(slot)
            && (self.protocol.is_base_leader(window, leader)
                || self.get_predicted_leader(window) == Some(leader))
    }
}
