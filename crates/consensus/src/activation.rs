//! The rules versions that validators have announced (U2), and when a leader may raise the version (U3).
//!
//! A raise without a quorum's approval costs its leader the window. False announcements therefore waste at most one
//! window per 15 timeouts, and faulty leaders can delay an activation by a few minutes.
//!
//! A build that knows only version 1 ignores announcements, and cannot decode a later version's blocks. It stops
//! following the chain without U4's message.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_types::ValidatorId;

use crate::config::Config;
use crate::message::{Message, RangeReply};

/// An announcement from a validator that is not a direct peer counts for this many window timeouts.
const RELAYED_LIFETIME_TIMEOUTS: u32 = 20;
/// A build without this rules version discards a whole frame that has a [`Message::Announcement`].
const ANNOUNCEMENT_MESSAGE_RULES_VERSION: u8 = 5;

/// A validator's statement of its rules versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    /// The highest version that its build supports.
    pub supported_version: u8,
    /// The highest version that its operator has approved.
    pub approved_version: u8,
}

impl Announcement {
    /// Returns the message that every validator of a chain with `active_version` can decode. Until that excludes release
    /// ff3b092f, it is a reply for height 0, which no validator requests.
    pub fn to_message(self, active_version: u8) -> Message {
        if active_version >= ANNOUNCEMENT_MESSAGE_RULES_VERSION {
            return Message::Announcement(self);
        }
        Message::RangeReply(RangeReply {
            first_height: 0,
            block_count: self.supported_version.into(),
            first_stored_height: 0,
            tip_height: self.approved_version.into(),
        })
    }

    /// Returns `None` unless `message` is an output of [`Announcement::to_message`].
    pub fn from_message(message: &Message) -> Option<Self> {
        match *message {
            Message::Announcement(announcement) => Some(announcement),
            Message::RangeReply(RangeReply { first_height: 0, block_count, tip_height, .. }) => Some(Self {
                supported_version: block_count.try_into().ok()?,
                approved_version: tip_height.try_into().ok()?,
            }),
            _ => None,
        }
    }
}

/// The latest announcement of each other validator.
#[derive(Clone, Default)]
pub(crate) struct Announcements(BTreeMap<ValidatorId, (Announcement, Duration)>);

impl Announcements {
    pub fn record_announcement(
        &mut self,
        config: &Config,
        from: ValidatorId,
        announcement: Announcement,
        now: Duration,
    ) {
        let expires_at = if config.repair_peers.contains(&from) {
            Duration::MAX
        } else {
            now + config.protocol.window_timeout * RELAYED_LIFETIME_TIMEOUTS
        };
        self.0.insert(from, (announcement, expires_at));
    }

    /// Forgets the announcement of a peer that is starting, possibly on an older build.
    pub fn forget_peer(&mut self, peer: ValidatorId) {
        self.0.remove(&peer);
    }

    /// Returns 0 if `peer` has announced nothing.
    pub fn get_supported_version(&self, peer: ValidatorId) -> u8 {
        self.0.get(&peer).map_or(0, |(announcement, _)| announcement.supported_version)
    }

    /// Iterates over the announcements that have not expired.
    pub fn iter_current(&self, now: Duration) -> impl Iterator<Item = (ValidatorId, Announcement)> {
        let current = self.0.iter().filter(move |(_, (_, expires_at))| now < *expires_at);
        current.map(|(validator, (announcement, _))| (*validator, *announcement))
    }
}
