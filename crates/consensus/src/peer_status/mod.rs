//! What the validators of a mesh know about each other: silence, health and sites (N1 to N3).
//!
//! All of it selects only routes and early timeouts, so it cannot affect safety.

pub(crate) mod health;
pub(crate) mod round_trip;
pub(crate) mod sites;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_types::{Slot, ValidatorId};

pub use self::health::Delays;

/// One validator, as this one sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerStatus {
    /// Whether three of its heartbeats in a row are missing, and every other message too (N1).
    pub is_silent: bool,
    /// Whether it reports that it is much slower than the median validator, or that it cannot sign (N2).
    pub is_unhealthy: bool,
    /// Whether its build may predate the routes between sites, and would discard their frames.
    pub is_outdated: bool,
    /// The lowest id in its site (N3). A validator is alone in its site until round trips are measured.
    pub site: ValidatorId,
    /// The minimum of our recent round trips to it.
    pub round_trip: Option<Duration>,
    /// The round trip within which it claims to reach a quorum.
    pub quorum_round_trip: Option<Duration>,
}

impl PeerStatus {
    /// Builds the status of a `validator` about which nothing is known.
    pub fn new(validator: ValidatorId) -> Self {
        Self {
            is_silent: false,
            is_unhealthy: false,
            is_outdated: true,
            site: validator,
            round_trip: None,
            quorum_round_trip: None,
        }
    }

    /// Whether the validator is neither silent nor unhealthy.
    pub fn is_available(&self) -> bool {
        !self.is_silent && !self.is_unhealthy
    }
}

/// What a validator broadcasts about itself, five times per window timeout. It is not signed, and never relayed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// The sender's recent delays.
    pub delays: Delays,
    /// The sender's own verdict, so that all peers agree on it.
    pub is_unhealthy: bool,
    /// Bit i is set if the sender's round trip to validator i is that of one site.
    pub nearby_mask: u128,
    /// The sender's round trip to a quorum, in microseconds.
    pub quorum_round_trip_us: Option<u32>,
    /// The slot of the sender's highest certificate.
    pub certified_slot: Slot,
}

/// Saturates at `u32::MAX`.
pub(crate) fn convert_to_micros(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}

/// Returns the upper median of `values`.
pub(crate) fn compute_median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}
