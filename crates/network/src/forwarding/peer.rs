//! What this validator knows about one peer, and the reports that the two exchange.

use std::time::Duration;

use bytes::Bytes;
use mesa_types::{PublicKey, ValidatorId};

use super::deliveries::Deliveries;
use super::link::{Link, MAX_REPORT_INTERVAL};
use super::session::Session;
use super::wire::{Acknowledgement, Echo, LinkState, Report, Secret};
use crate::Channel;

/// Further envelopes within one report interval are not acknowledged.
const MAX_UNACKNOWLEDGED_ARRIVALS: usize = 256;
/// A report whose echo is older has waited for ours, so it says nothing about the relays.
const MAX_ECHO_AGE: Duration = MAX_REPORT_INTERVAL.saturating_mul(2);

/// An envelope of the peer that we have yet to acknowledge.
struct Arrival {
    sequence: u64,
    time: Duration,
    detour_relay: Option<ValidatorId>,
}

pub(super) struct Peer {
    pub key: PublicKey,
    own_secret: Secret,
    /// Present once the peer has sent a report.
    pub session: Option<Session>,
    pub next_sequence: u64,
    pub link: Link,
    pub deliveries: Deliveries,
    pub last_report_time: Duration,
    /// The send time and the arrival of the peer's latest report.
    latest_report: Option<(u64, Duration)>,
    link_states: Vec<LinkState>,
    arrivals: Vec<Arrival>,
}

fn get_prefix(secret: &Secret) -> [u8; 8] {
    *secret.first_chunk().expect("a secret has 32 bytes")
}

impl Peer {
    pub fn new(process_secret: &Secret, key: PublicKey) -> Self {
        Self {
            key,
            own_secret: blake3::keyed_hash(process_secret, &key.0).into(),
            session: None,
            next_sequence: 0,
            link: Link::default(),
            deliveries: Deliveries::default(),
            last_report_time: Duration::ZERO,
            latest_report: None,
            link_states: Vec::new(),
            arrivals: Vec::new(),
        }
    }

    /// Returns what the peer claims about its connection to `target`.
    pub fn get_link_state(&self, target: ValidatorId) -> LinkState {
        self.link_states.get(target.to_index()).copied().unwrap_or(LinkState::UNUSABLE)
    }

    pub fn record_arrival(&mut self, time: Duration, sequence: u64, detour_relay: Option<ValidatorId>) {
        if self.arrivals.len() < MAX_UNACKNOWLEDGED_ARRIVALS {
            self.arrivals.push(Arrival { sequence, time, detour_relay });
        }
    }

    /// Returns a relay through which envelopes have taken a detour since the last report.
    pub fn find_unacknowledged_detour(&self) -> Option<ValidatorId> {
        self.arrivals.iter().find_map(|arrival| arrival.detour_relay)
    }

    pub fn take_acknowledgements(
        &mut self,
        now: Duration,
        detour_relay: Option<ValidatorId>,
    ) -> Vec<Acknowledgement> {
        let arrivals = self.arrivals.extract_if(.., |arrival| arrival.detour_relay == detour_relay);
        arrivals
            .map(|Arrival { sequence, time, .. }| Acknowledgement { sequence, age: (now - time).into() })
            .collect()
    }

    pub fn build_report(&mut self, now: Duration, link_states: Vec<LinkState>) -> Report {
        self.last_report_time = now;
        let echo =
            self.session.as_ref().zip(self.latest_report).map(|(session, (send_time_us, arrival_time))| {
                Echo {
                    secret_prefix: get_prefix(&session.peer_secret),
                    send_time_us,
                    age: (now - arrival_time).into(),
                }
            });
        let acknowledgements = self.take_acknowledgements(now, None);
        Report {
            secret: self.own_secret,
            send_time_us: now.as_micros() as u64,
            echo,
            link_states,
            acknowledgements,
        }
    }

    /// Applies the peer's `report`, and returns the envelopes that their relays have not delivered.
    pub fn handle_report(&mut self, now: Duration, report: Report) -> Vec<(Channel, Bytes)> {
        if self.session.as_ref().is_none_or(|session| session.peer_secret != report.secret) {
            // The link has no round trip, and so the peer gets no envelope, until it has answered with our secret.
            (self.session, self.link) =
                (Some(Session::new(&self.own_secret, report.secret)), Link::default());
            self.deliveries.clear_pending();
            self.arrivals.clear();
        }
        (self.latest_report, self.link_states) = (Some((report.send_time_us, now)), report.link_states);
        let Some(echo) = report.echo.filter(|echo| echo.secret_prefix == get_prefix(&self.own_secret)) else {
            return Vec::new();
        };
        let (send_time, age) = (now.min(Duration::from_micros(echo.send_time_us)), Duration::from(echo.age));
        self.link.record_answer(send_time, now.saturating_sub(send_time + age));
        let horizon = if age <= MAX_ECHO_AGE { now.min(send_time + age) } else { Duration::ZERO };
        self.deliveries.handle_report(now, horizon, &report.acknowledgements)
    }
}
