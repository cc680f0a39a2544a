//! Announces, raises and enforces the rules version (U1 to U4).

use std::collections::BTreeMap;
use std::time::Duration;

use mesa_types::{BlockHeader, Slot, ValidatorId};

use super::Core;
use crate::activation::{Announcement, Announcements};
use crate::config::Config;
use crate::interface::RulesStatus;
use crate::safety_state::HaltReason;
use crate::tree::Node;
use crate::window::{Window, get_window, is_first_slot};

const ANNOUNCEMENT_INTERVAL_TIMEOUTS: u32 = 5;
/// With an overlay, the leader of one in this many windows receives every validator's announcement.
const POLLED_WINDOW_INTERVAL: u64 = 16;
/// The announcements leave this many windows before that leader's.
const POLL_LEAD_WINDOWS: u64 = 3;
/// A leader waits this many window timeouts before its second raise, and twice as long before each further one. Validators
/// that announce an approval and then refuse their ACKs therefore waste ever fewer windows.
const RAISE_RETRY_TIMEOUTS: u32 = 50;
const MAX_RAISE_RETRY_DOUBLINGS: u32 = 6;
/// All leaders wait this many window timeouts after a raise. After one false announcement, every approver's raise would
/// otherwise fail in turn.
const RAISE_INTERVAL_TIMEOUTS: u32 = 15;

#[derive(Clone, Default)]
pub(super) struct Upgrade {
    pub announcements: Announcements,
    approved_version: u8,
    next_announcement_at: Duration,
    last_polled_window: Window,
    /// Each leader's number of raises, and when it may raise again.
    raises: BTreeMap<ValidatorId, (u32, Duration)>,
    next_raise_at: Duration,
}

impl Upgrade {
    pub fn new(config: &Config) -> Self {
        let mut upgrade = Self::default();
        upgrade.set_approval(config, config.approved_rules_version);
        upgrade
    }

    pub fn set_approval(&mut self, config: &Config, rules_version: u8) {
        self.approved_version = rules_version.min(config.supported_rules_version);
        (self.next_announcement_at, self.next_raise_at) = Default::default();
        self.raises.remove(&config.validator);
    }
}

impl RulesStatus {
    /// Whether the chain is known to be below `rules_version`.
    pub fn awaits_version(&self, rules_version: u8) -> bool {
        (1..rules_version).contains(&self.active_version)
    }

    /// Lists the direct peers that have not announced a build with `rules_version`, while a version awaits activation.
    pub fn list_outdated_peers(&self, rules_version: u8) -> Vec<ValidatorId> {
        let outdated = self.peer_versions.iter().filter(|(_, version)| **version < rules_version);
        outdated.map(|(peer, _)| *peer).collect()
    }
}

impl Core {
    pub(super) fn is_supported(&self, node: &Node) -> bool {
        node.rules_version <= self.config.supported_rules_version
    }

    fn awaits_activation(&self) -> bool {
        self.tree.get_confirmed_tip().rules_version < self.config.supported_rules_version
    }

    /// U1. By A2, A3 and A6, we have acked `parent` or it is certified, so its version needs no further approval.
    pub(super) fn is_version_permitted(&self, node: &Node, parent: &Node) -> bool {
        let inherited = self.get_inherited_version(parent);
        let is_approved = (inherited..=self.upgrade.approved_version).contains(&node.rules_version)
            && is_first_slot(node.slot);
        self.is_supported(node) && (node.rules_version == inherited || is_approved)
    }

    /// Returns the version of a child of `parent` that raises nothing.
    pub(super) fn get_inherited_version(&self, parent: &Node) -> u8 {
        match parent.height {
            0 => self.config.initial_rules_version.min(self.config.supported_rules_version),
            _ => parent.rules_version,
        }
    }

    /// Lists the validators that have approved `rules_version`, including this one.
    fn list_approvers(&self, rules_version: u8) -> Vec<ValidatorId> {
        let announcements = self.upgrade.announcements.iter_current(self.now);
        let mut approvers: Vec<_> = announcements
            .map(|(validator, announcement)| (validator, announcement.approved_version))
            .chain([(self.config.validator, self.upgrade.approved_version)])
            .filter_map(|(validator, version)| (version >= rules_version).then_some(validator))
            .collect();
        approvers.sort_unstable();
        approvers
    }

    pub(super) fn get_rules_status(&self) -> RulesStatus {
        let (announcements, stakes) = (&self.upgrade.announcements, self.get_current_stakes());
        let versions =
            announcements.iter_current(self.now).map(|(_, announcement)| announcement.supported_version);
        let tip = self.tree.get_confirmed_tip();
        let mut status = RulesStatus {
            active_version: if tip.height == 0 { 0 } else { tip.rules_version },
            announced_version: versions.max().unwrap_or(0),
            ..RulesStatus::default()
        };
        let version = self.config.supported_rules_version;
        if status.awaits_version(version) {
            status.approvers = self.list_approvers(version);
            let stake = u128::from(stakes.sum_stake(status.approvers.iter().copied()));
            status.approved_stake_percent = (stake * 100 / u128::from(stakes.get_total_stake())) as u8;
            let peers = self
                .config
                .repair_peers
                .iter()
                .copied()
                .filter(|peer| stakes.get_stake(*peer) > 0 || self.has_stake(*peer, Window::MAX));
            status.peer_versions =
                peers.map(|peer| (peer, announcements.get_supported_version(peer))).collect();
        }
        status
    }

    /// U2.
    pub(super) fn announce_support(&mut self, recipients: &[ValidatorId]) {
        if self.awaits_activation() {
            let announcement = Announcement {
                supported_version: self.config.supported_rules_version,
                approved_version: self.upgrade.approved_version,
            };
            let message = announcement.to_message(self.tree.get_confirmed_tip().rules_version);
            recipients.iter().for_each(|to| self.outputs.send_message(*to, message.clone()));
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
            self.announce_support(&config.repair_peers);
        }
        let polled_window = self.state.get_window() + POLL_LEAD_WINDOWS;
        if polled_window % POLLED_WINDOW_INTERVAL == POLL_LEAD_WINDOWS + 2
            && std::mem::replace(&mut self.upgrade.last_polled_window, polled_window) != polled_window
            && self.upgrade.approved_version > self.tree.get_confirmed_tip().rules_version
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
        if self.faults.is_active(|faults| faults.raise_rules_version) {
            return self.config.supported_rules_version;
        }
        let (inherited, stakes) =
            (self.get_inherited_version(parent), self.protocol.get_stakes(get_window(slot)));
        let (_, retry_at) = self.upgrade.raises.get(&self.config.validator).copied().unwrap_or_default();
        if !is_first_slot(slot) || self.now < self.upgrade.next_raise_at.max(retry_at) {
            return inherited;
        }
        (inherited..=self.config.supported_rules_version)
            .rev()
            .take_while(|version| *version > inherited)
            .find(|version| stakes.is_quorum(stakes.sum_stake(self.list_approvers(*version).into_iter())))
            .unwrap_or(inherited)
    }

    /// Postpones our next raise if the block with `header` is one (U3). A raise before its leader's retry time has no
    /// effect, so faulty leaders cannot postpone the activation forever.
    pub(super) fn record_block_version(&mut self, leader: ValidatorId, header: &BlockHeader) {
        let parent = self.tree.get(header.parent_id);
        if parent.is_none_or(|parent| header.rules_version <= self.get_inherited_version(parent)) {
            return;
        }
        let (raise_count, retry_at) = self.upgrade.raises.entry(leader).or_default();
        if *retry_at <= self.now {
            let timeout = self.protocol.window_timeout;
            *retry_at =
                self.now + timeout * (RAISE_RETRY_TIMEOUTS << MAX_RAISE_RETRY_DOUBLINGS.min(*raise_count));
            *raise_count += 1;
            self.upgrade.next_raise_at = self.now + timeout * RAISE_INTERVAL_TIMEOUTS;
        }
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
