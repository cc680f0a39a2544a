//! Decides when a leader may raise the rules version (U2, U3).

use std::collections::BTreeMap;
use std::time::Duration;

use mesa_types::ValidatorId;

use crate::config::Config;
use crate::message::{Message, RangeReply};

/// An announcement from a validator that is not a direct peer counts for this many window timeouts.
const RELAYED_LIFETIME_TIMEOUTS: u32 = 20;

/// A validator's statement of the highest rules version that its build supports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Announcement {
    /// The highest supported rules version.
    pub rules_version: u8,
    /// Whether a live direct peer of the sender has not announced `rules_version`.
    pub has_outdated_peer: bool,
}

impl Announcement {
    /// Encodes the announcement as a reply for height 0, which no validator requests. A build that knows only rules
    /// version 1 relays and ignores it, whereas an unknown message would make it discard the frame and penalize us.
    pub fn to_message(self) -> Message {
        Message::RangeReply(RangeReply {
            first_height: 0,
            block_count: 0,
            first_stored_height: self.has_outdated_peer.into(),
            tip_height: self.rules_version.into(),
        })
    }

    /// Decodes the output of [`Announcement::to_message`]. Returns `None` for the reply to a range request.
    pub fn from_reply(reply: &RangeReply) -> Option<Self> {
        let rules_version = u8::try_from(reply.tip_height).ok().filter(|_| reply.first_height == 0)?;
        Some(Self { rules_version, has_outdated_peer: reply.first_stored_height != 0 })
    }
}

/// The latest announcement of each validator.
#[derive(Clone, Default)]
pub(crate) struct Support {
    announcements: BTreeMap<ValidatorId, (Announcement, Duration)>,
    /// Since when over 2/3 of the direct peers' stake, counting ours, has supported our version.
    grace_started_at: Option<Duration>,
}

impl Support {
    pub fn record_announcement(&mut self, from: ValidatorId, announcement: Announcement, now: Duration) {
        self.announcements.insert(from, (announcement, now));
    }

    /// Forgets the announcement of a peer that is starting, possibly on an older build.
    pub fn forget_peer(&mut self, peer: ValidatorId) {
        self.announcements.remove(&peer);
    }

    pub fn has_announced(&self, peer: ValidatorId, rules_version: u8) -> bool {
        self.announcements
            .get(&peer)
            .is_some_and(|(announcement, _)| announcement.rules_version >= rules_version)
    }

    /// Whether over `thirds` thirds of the stake of us and our direct peers supports our version.
    pub fn has_local_support(&self, config: &Config, thirds: u64) -> bool {
        let (stakes, peers) = (&config.protocol.stakes, config.repair_peers.iter().copied());
        let supporters =
            peers.clone().filter(|peer| self.has_announced(*peer, config.supported_rules_version));
        let own_stake = stakes.get_stake(config.validator);
        (own_stake + stakes.sum_stake(supporters)) * 3 > (own_stake + stakes.sum_stake(peers)) * thirds
    }

    /// Starts the grace period once local support exceeds 2/3, and cancels it if that support is lost.
    pub fn update_grace_period(&mut self, config: &Config, now: Duration) {
        self.grace_started_at =
            self.has_local_support(config, 2).then(|| self.grace_started_at.unwrap_or(now));
    }

    /// Restarts the grace period, so that announcers who then refuse their ACKs cost one window per period.
    pub fn restart_grace_period(&mut self) {
        self.grace_started_at = None;
    }

    /// U3: a quorum supports our version, and either no live validator lacks it or the grace period has passed.
    pub fn permits_activation(&self, config: &Config, has_outdated_peer: bool, now: Duration) -> bool {
        let stakes = &config.protocol.stakes;
        let lifetime = config.protocol.window_timeout * RELAYED_LIFETIME_TIMEOUTS;
        let (mut stake, mut is_any_outdated) = (stakes.get_stake(config.validator), has_outdated_peer);
        for (validator, (announcement, received_at)) in &self.announcements {
            let is_direct = config.repair_peers.contains(validator);
            if announcement.rules_version >= config.supported_rules_version
                && (is_direct || now < *received_at + lifetime)
            {
                stake += stakes.get_stake(*validator);
                is_any_outdated |= !is_direct && announcement.has_outdated_peer;
            }
        }
        let is_grace_over = self.grace_started_at.is_some_and(|time| time + config.activation_grace <= now);
        stakes.is_quorum(stake) && (!is_any_outdated || is_grace_over)
    }
}
