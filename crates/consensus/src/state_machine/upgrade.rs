//! Announces, raises and enforces the rules version (U1 to U4).

use std::time::Duration;

use mesa_types::{Slot, ValidatorId};

use super::Core;
use crate::activation::{Announcement, Support};
use crate::safety_state::HaltReason;
use crate::tree::Node;
use crate::window::{Window, is_first_slot};

const ANNOUNCEMENT_INTERVAL_TIMEOUTS: u32 = 5;
/// With an overlay, the leader of one in this many windows receives every validator's announcement.
const POLLED_WINDOW_INTERVAL: u64 = 16;
/// The announcements leave this many windows before that leader's.
const POLL_LEAD_WINDOWS: u64 = 3;

#[derive(Clone, Default)]
pub(super) struct Upgrade {
    pub support: Support,
    next_announcement_at: Duration,
    last_polled_window: Window,
}

impl Core {
    pub(super) fn is_supported(&self, node: &Node) -> bool {
        node.rules_version <= self.config.supported_rules_version
    }

    fn awaits_activation(&self) -> bool {
        self.tree.get_confirmed_tip().rules_version < self.config.supported_rules_version
    }

    /// Whether a live direct peer has not announced our version.
    fn has_outdated_peer(&self) -> bool {
        let is_outdated =
            |peer| !self.upgrade.support.has_announced(peer, self.config.supported_rules_version);
        self.config.repair_peers.iter().any(|peer| is_outdated(*peer) && self.is_live(*peer))
    }

    /// U2.
    pub(super) fn announce_support(&mut self, recipients: &[ValidatorId]) {
        if self.awaits_activation() {
            let rules_version = self.config.supported_rules_version;
            let announcement = Announcement { rules_version, has_outdated_peer: self.has_outdated_peer() };
            recipients.iter().for_each(|to| self.outputs.send_message(*to, announcement.to_message()));
        }
    }

    /// Repeats our announcement until a block of our version is confirmed.
    pub(super) fn advance_upgrade(&mut self) -> Option<Duration> {
        if !self.awaits_activation() || !self.recovery.is_replayed {
            return None;
        }
        let config = self.config.clone();
        if self.upgrade.next_announcement_at <= self.now {
            self.upgrade.next_announcement_at =
                self.now + self.protocol.window_timeout * ANNOUNCEMENT_INTERVAL_TIMEOUTS;
            self.upgrade.support.update_grace_period(&config, self.now);
            self.announce_support(&config.repair_peers);
        }
        let polled_window = self.state.get_window() + POLL_LEAD_WINDOWS;
        if polled_window % POLLED_WINDOW_INTERVAL == POLL_LEAD_WINDOWS + 2
            && std::mem::replace(&mut self.upgrade.last_polled_window, polled_window) != polled_window
            && self.upgrade.support.has_local_support(&config, 1)
        {
            let leader = self.predict_leader(polled_window);
            if self.is_peer(leader) && !config.repair_peers.contains(&leader) {
                self.announce_support(&[leader]);
            }
        }
        Some(self.upgrade.next_announcement_at)
    }

    /// Returns the version of our block at `slot` (U3).
    pub(super) fn choose_rules_version(&self, slot: Slot, parent: &Node) -> u8 {
        let raises = is_first_slot(slot)
            && parent.rules_version < self.config.supported_rules_version
            && self.upgrade.support.permits_activation(&self.config, self.has_outdated_peer(), self.now);
        if raises { self.config.supported_rules_version } else { parent.rules_version }
    }

    /// U4.
    pub(super) fn halt_if_unsupported(&mut self) {
        let anchor = self.get_anchor();
        if !self.is_supported(anchor) && self.state.halt.is_none() {
            self.enter_halt(HaltReason::UnsupportedRulesVersion {
                certified: anchor.rules_version,
                supported: self.config.supported_rules_version,
            });
        }
    }
}
