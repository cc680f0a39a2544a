//! Who should lead each window, and which windows the confirmed chain lacks.

use std::ops::RangeFrom;

use mesa_consensus::window::{get_next_slot, get_window};
use mesa_consensus::{Protocol, Window};
use mesa_types::block::FIRST_RULES_VERSION;

use crate::{Scenario, Simulation};

impl Scenario {
    /// Iterates over the leaders of `windows` in the base schedule of validator 0's rules version.
    pub fn list_leaders(&self, windows: RangeFrom<Window>) -> impl Iterator<Item = usize> + use<> {
        let protocol = Protocol::new(&self.build_genesis());
        let is_shuffled = self.get_rules_version(0) > FIRST_RULES_VERSION;
        windows.map(move |window| {
            if is_shuffled { protocol.get_shuffled_leader(window) } else { protocol.get_base_leader(window) }
                .to_index()
        })
    }
}

impl Simulation {
    /// Lists the windows, from the first confirmed block to the last, whose last slot has no confirmed block.
    pub fn list_missed_windows(&self) -> Vec<Window> {
        let pairs = self.list_confirmed_headers().windows(2);
        pairs.flat_map(|pair| get_window(get_next_slot(pair[0].slot))..get_window(pair[1].slot)).collect()
    }
}
