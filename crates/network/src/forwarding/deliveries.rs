//! Judges relays by the acknowledgements of one target.
//!
//! A relay that drops or delays an envelope is avoided for that target only. A target that lies therefore changes only
//! its own route.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use mesa_types::ValidatorId;
use rustc_hash::FxHashMap;

use super::link::MAX_REPORT_INTERVAL;
use super::wire::Acknowledgement;
use crate::Channel;

/// An envelope is late if it arrives this long after a frame on the connection would.
const MAX_RELAY_DELAY: Duration = Duration::from_millis(25);
/// The same for the round trip of a detour, beyond the expected one.
const MAX_DETOUR_DELAY: Duration = Duration::from_millis(50);
/// A target may take this long to send an acknowledgement.
const MAX_ACKNOWLEDGEMENT_DELAY: Duration = MAX_REPORT_INTERVAL.saturating_mul(2);
/// An envelope that no report has covered by then is forgotten, since the target or its connection has failed.
const DELIVERY_LIFETIME: Duration = Duration::from_secs(1);
const MAX_PENDING_DELIVERIES: usize = 1_024;
/// A relay is avoided this long after its first failure, and four times as long after each further one.
const MIN_PENALTY: Duration = Duration::from_secs(2);
const MAX_PENALTY_LEVEL: u32 = 4;
/// The next penalty falls by one level for each such interval after the end of the last one.
const PENALTY_DECAY_INTERVAL: Duration = Duration::from_secs(20);

/// An envelope that awaits its acknowledgement.
pub(super) struct Delivery {
    pub sequence: u64,
    pub relay: ValidatorId,
    pub send_time: Duration,
    pub kind: DeliveryKind,
}

pub(super) enum DeliveryKind {
    /// The envelope, which is sent on the connection if the relay fails.
    InSite(Channel, Bytes),
    /// The expected round trip.
    Detour(Duration),
}

#[derive(Clone, Copy)]
struct Penalty {
    level: u32,
    start_time: Duration,
    end_time: Duration,
}

#[derive(Default)]
pub(super) struct Deliveries {
    pending: VecDeque<Delivery>,
    penalties: FxHashMap<ValidatorId, Penalty>,
    /// The penalties since the start.
    pub failure_count: u64,
}

impl Deliveries {
    /// Returns the end of the last penalty of `relay`, or zero.
    pub fn get_penalty_end(&self, relay: ValidatorId) -> Duration {
        self.penalties.get(&relay).map_or(Duration::ZERO, |penalty| penalty.end_time)
    }

    /// Whether `relay` has failed within `duration`.
    pub fn has_recent_failure(&self, now: Duration, relay: ValidatorId, duration: Duration) -> bool {
        self.penalties.get(&relay).is_some_and(|penalty| now < penalty.start_time + duration)
    }

    pub fn record_sent(&mut self, delivery: Delivery) {
        if self.pending.len() == MAX_PENDING_DELIVERIES {
            self.pending.pop_front();
        }
        self.pending.push_back(delivery);
    }

    /// Forgets the pending envelopes, which a restarted target cannot acknowledge.
    pub fn clear_pending(&mut self) {
        self.pending.clear();
    }

    fn take_delivery(&mut self, sequence: u64) -> Option<Delivery> {
        let index = self.pending.binary_search_by_key(&sequence, |delivery| delivery.sequence).ok()?;
        self.pending.remove(index)
    }

    fn penalize_relay(&mut self, now: Duration, relay: ValidatorId) {
        let level = match self.penalties.get(&relay) {
            Some(penalty) if penalty.end_time > now => return,
            Some(Penalty { level, end_time, .. }) => {
                let decay = (now - *end_time).div_duration_f32(PENALTY_DECAY_INTERVAL) as u32;
                MAX_PENALTY_LEVEL.min((level + 1).saturating_sub(decay))
            }
            None => 0,
        };
        self.penalties.insert(
            relay,
            Penalty { level, start_time: now, end_time: now + MIN_PENALTY * 4_u32.pow(level) },
        );
        self.failure_count += 1;
    }

    /// Handles the acknowledgements of a report, and returns the envelopes that are overdue. When the target sent the
    /// report, it had received what we wrote to its connection up to `horizon`. No comparison of two clocks is needed.
    pub fn handle_report(
        &mut self,
        now: Duration,
        horizon: Duration,
        acknowledgements: &[Acknowledgement],
    ) -> Vec<(Channel, Bytes)> {
        for Acknowledgement { sequence, age } in acknowledgements {
            if let Some(Delivery { relay, send_time, .. }) = self.take_delivery(*sequence)
                && send_time + MAX_RELAY_DELAY + Duration::from(*age) < horizon
            {
                self.penalize_relay(now, relay);
            }
        }
        let mut overdue_envelopes = Vec::new();
        for delivery in std::mem::take(&mut self.pending) {
            match delivery.kind {
                DeliveryKind::InSite(channel, frame) if delivery.send_time + MAX_RELAY_DELAY < horizon => {
                    self.penalize_relay(now, delivery.relay);
                    overdue_envelopes.push((channel, frame));
                }
                _ => self.pending.push_back(delivery),
            }
        }
        overdue_envelopes
    }

    /// Handles acknowledgements that have returned through the relay of their detour.
    pub fn handle_detour_acknowledgements(&mut self, now: Duration, acknowledgements: &[Acknowledgement]) {
        for Acknowledgement { sequence, age } in acknowledgements {
            if let Some(Delivery { relay, send_time, kind: DeliveryKind::Detour(round_trip), .. }) =
                self.take_delivery(*sequence)
                && send_time + round_trip + MAX_DETOUR_DELAY + MAX_ACKNOWLEDGEMENT_DELAY.min((*age).into())
                    < now
            {
                self.penalize_relay(now, relay);
            }
        }
    }

    /// Forgets the expired envelopes, and penalizes the relays of those that took a detour.
    pub fn remove_expired(&mut self, now: Duration) {
        let mut failed_relays = Vec::new();
        self.pending.retain(|delivery| match delivery.kind {
            DeliveryKind::InSite(..) => now < delivery.send_time + DELIVERY_LIFETIME,
            DeliveryKind::Detour(round_trip) => {
                let is_expired = delivery.send_time + round_trip + MAX_ACKNOWLEDGEMENT_DELAY < now;
                failed_relays.extend(is_expired.then_some(delivery.relay));
                !is_expired
            }
        });
        failed_relays.into_iter().for_each(|relay| self.penalize_relay(now, relay));
    }
}
