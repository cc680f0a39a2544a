//! When the writes to one direction of a TCP connection reach the receiving program.
//!
//! As in Linux, RACK and tail loss probes (RFC 8985) detect a loss. No acknowledgement is lost, and bandwidth is unlimited.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;

const MAX_LOSS_PERCENT: f64 = 50.0;
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(120);
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(2);
const MIN_WINDOW_SEGMENTS: f64 = 2.0;
const WINDOW_DECREASE_FACTOR: f64 = 0.7;
/// The segments by which a full window grows per round trip.
const WINDOW_INCREASE_SEGMENTS: f64 = 0.53;

/// Converts a percentage to the probability of a loss.
pub fn parse_loss_percent(text: &str) -> Result<f64, String> {
    let percent = text.trim_end_matches('%').parse().ok();
    (percent.filter(|percent| (0.0..=MAX_LOSS_PERCENT).contains(percent)).map(|percent| percent / 100.0))
        .ok_or_else(|| {
            format!("the packet loss is {text:?}, expected a percentage from 0 to {MAX_LOSS_PERCENT}")
        })
}

/// How a sender responds to a loss, apart from retransmitting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CongestionControl {
    /// It keeps its rate. The measured machines use BBR.
    #[default]
    #[serde(alias = "BBR")]
    Bbr,
    /// Its congestion window behaves as in CUBIC's Reno-friendly region (RFC 9438).
    #[serde(alias = "CUBIC")]
    Cubic,
}

/// Each segment is lost independently.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PacketLoss {
    /// From 0 to below 1.
    pub probability: f64,
    /// The longest payload of a segment.
    pub segment_bytes: usize,
    /// Whether a loss limits the sender's rate.
    pub congestion_control: CongestionControl,
}

struct Write<T> {
    value: T,
    /// The arrival of its last segment, apart from those in `TcpLink::undetected_losses`.
    arrival_time: Duration,
}

/// A lost segment after which no segment has been received.
struct UndetectedLoss {
    write_number: u64,
    send_time: Duration,
    /// When the sender retransmits it without an acknowledgement of a later segment.
    timeout_time: Duration,
    /// From the first retransmission to the arrival of one.
    transit_duration: Duration,
}

/// A queue of writes, which leave it in order. Times are monotonic, from any origin.
pub struct TcpLink<T> {
    round_trip: Duration,
    writes: VecDeque<Write<T>>,
    /// The number of the first of `writes`.
    first_write_number: u64,
    undetected_losses: VecDeque<UndetectedLoss>,
    /// The send times of the unacknowledged segments. They are tracked only under loss.
    send_times: VecDeque<Duration>,
    /// Infinite until the first loss.
    window_segments: f64,
    /// The window grows until then, because it has been full.
    growth_end_time: Duration,
    /// The unused length of the last segment, which later writes fill while it waits for the window.
    unused_segment_bytes: usize,
    /// A loss before this time does not reduce the window again.
    recovery_end_time: Duration,
}

impl<T> TcpLink<T> {
    /// Builds an empty link.
    pub fn new(round_trip: Duration) -> Self {
        Self {
            round_trip,
            writes: VecDeque::new(),
            first_write_number: 0,
            undetected_losses: VecDeque::new(),
            send_times: VecDeque::new(),
            window_segments: f64::INFINITY,
            growth_end_time: Duration::ZERO,
            unused_segment_bytes: 0,
            recovery_end_time: Duration::ZERO,
        }
    }

    /// Queues `value`, which represents a write of `byte_count` bytes at `now`.
    pub fn push_write(
        &mut self,
        now: Duration,
        value: T,
        byte_count: usize,
        loss: PacketLoss,
        random: &mut impl Rng,
    ) {
        self.writes.push_back(Write { value, arrival_time: now + self.round_trip / 2 });
        if loss.probability == 0.0 {
            self.window_segments = f64::INFINITY;
            return self.detect_losses(now);
        }
        let is_waiting = self.send_times.back().is_some_and(|time| *time > now);
        let mut capacity_bytes = if is_waiting { self.unused_segment_bytes } else { 0 };
        while capacity_bytes < byte_count {
            capacity_bytes += loss.segment_bytes;
            if loss.congestion_control == CongestionControl::Bbr {
                self.window_segments = f64::INFINITY;
            }
            self.send_segment(now, || random.random_bool(loss.probability));
        }
        self.unused_segment_bytes = capacity_bytes - byte_count;
    }

    /// Sends a segment of the last write. `draw_loss` decides whether a transmission is lost.
    fn send_segment(&mut self, now: Duration, mut draw_loss: impl FnMut() -> bool) {
        let (send_time, last_index) = (self.reserve_window(now), self.writes.len() - 1);
        if !draw_loss() {
            let write = &mut self.writes[last_index];
            write.arrival_time = write.arrival_time.max(send_time + self.round_trip / 2);
            return self.detect_losses(send_time);
        }
        let mut timeout = self.round_trip + MIN_RETRANSMISSION_TIMEOUT;
        // The probe for a single segment waits for a delayed acknowledgement.
        let probe_timeout = if self.send_times.len() > 1 {
            timeout.min(2 * self.round_trip + MIN_PROBE_TIMEOUT)
        } else {
            timeout
        };
        let mut transit_duration = self.round_trip / 2;
        if draw_loss() {
            transit_duration += probe_timeout;
            while draw_loss() {
                transit_duration += timeout;
                timeout = (2 * timeout).min(MAX_RETRANSMISSION_TIMEOUT);
            }
        }
        self.undetected_losses.push_back(UndetectedLoss {
            write_number: self.first_write_number + last_index as u64,
            send_time,
            timeout_time: send_time + probe_timeout,
            transit_duration,
        });
        if send_time >= self.recovery_end_time {
            // Slow start has raised the window to about twice its use, from 10 segments.
            let initial_segments = (2 * self.send_times.len()).max(10) as f64;
            let segments =
                if self.window_segments.is_finite() { self.window_segments } else { initial_segments };
            self.window_segments = (segments * WINDOW_DECREASE_FACTOR).max(MIN_WINDOW_SEGMENTS);
            self.recovery_end_time = send_time + self.round_trip;
        }
    }

    /// Returns when the congestion window admits another segment, and counts that segment.
    fn reserve_window(&mut self, now: Duration) -> Duration {
        let mut send_time = self.send_times.back().map_or(now, |last_time| now.max(*last_time));
        while let Some(acknowledgement_time) = self.send_times.front().map(|time| *time + self.round_trip)
            && (acknowledgement_time <= send_time || self.send_times.len() as f64 >= self.window_segments)
        {
            send_time = send_time.max(acknowledgement_time);
            self.send_times.pop_front();
        }
        self.send_times.push_back(send_time);
        if self.send_times.len() as f64 >= self.window_segments {
            self.growth_end_time = send_time + self.round_trip;
        }
        if send_time <= self.growth_end_time {
            self.window_segments += WINDOW_INCREASE_SEGMENTS / self.window_segments;
        }
        send_time
    }

    /// Schedules the retransmissions that the acknowledgement of a segment sent at `send_time` causes.
    fn detect_losses(&mut self, send_time: Duration) {
        for loss in self.undetected_losses.drain(..) {
            let detection_time = send_time.max(loss.send_time + self.round_trip / 4) + self.round_trip;
            let arrival_time = detection_time.min(loss.timeout_time) + loss.transit_duration;
            let write = &mut self.writes[(loss.write_number - self.first_write_number) as usize];
            write.arrival_time = write.arrival_time.max(arrival_time);
        }
    }

    /// Returns when the oldest write arrives. A further write can make that time earlier.
    pub fn get_next_arrival(&self) -> Option<Duration> {
        let losses =
            self.undetected_losses.iter().take_while(|loss| loss.write_number == self.first_write_number);
        let arrival_times = losses.map(|loss| loss.timeout_time + loss.transit_duration);
        Some(arrival_times.fold(self.writes.front()?.arrival_time, Duration::max))
    }

    /// Removes the oldest write if it has arrived by `now`, and returns it with its arrival time.
    pub fn pop_arrived(&mut self, now: Duration) -> Option<(T, Duration)> {
        let arrival_time = self.get_next_arrival().filter(|time| *time <= now)?;
        let write = self.writes.pop_front()?;
        self.undetected_losses.retain(|loss| loss.write_number != self.first_write_number);
        self.first_write_number += 1;
        if let Some(next) = self.writes.front_mut() {
            next.arrival_time = next.arrival_time.max(arrival_time);
        }
        Some((write.value, arrival_time))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(20);

    /// Each write is one segment: its time in milliseconds, and how many of its transmissions are lost.
    fn list_arrivals_ms(writes: &[(u64, usize)]) -> Vec<u128> {
        let mut link = TcpLink::new(ROUND_TRIP);
        for (time_ms, loss_count) in writes {
            let mut losses = 0..*loss_count;
            link.writes.push_back(Write { value: (), arrival_time: Duration::ZERO });
            link.send_segment(Duration::from_millis(*time_ms), || losses.next().is_some());
        }
        std::iter::from_fn(|| link.pop_arrived(Duration::MAX)).map(|(_, time)| time.as_millis()).collect()
    }

    #[test]
    fn a_loss_delays_the_later_writes_until_its_retransmission_arrives() {
        assert_eq!(list_arrivals_ms(&[(0, 0), (8, 0)]), [10, 18]);
        assert_eq!(list_arrivals_ms(&[(0, 1), (8, 0), (16, 0), (40, 0)]), [38, 38, 38, 50]);
        assert_eq!(list_arrivals_ms(&[(0, 1), (1, 0)]), [35, 35], "the reordering window applies");
    }

    #[test]
    fn a_loss_without_later_writes_waits_for_a_timer() {
        assert_eq!(list_arrivals_ms(&[(0, 0), (1, 1)]), [10, 53]);
        assert_eq!(list_arrivals_ms(&[(0, 1)]), [230]);
        assert_eq!(list_arrivals_ms(&[(0, 4)]), [1_110]);
    }

    #[test]
    fn only_loss_under_cubic_limits_the_throughput() {
        let measure_transfer = |probability, congestion_control| {
            let (mut link, mut random) = (TcpLink::new(ROUND_TRIP), rand::rngs::SmallRng::seed_from_u64(1));
            let loss = PacketLoss { probability, segment_bytes: 1_000, congestion_control };
            link.push_write(Duration::ZERO, (), 100_000_000, loss, &mut random);
            link.get_next_arrival().unwrap()
        };
        assert_eq!(measure_transfer(0.0, CongestionControl::Cubic), ROUND_TRIP / 2);
        assert!(measure_transfer(0.01, CongestionControl::Bbr) < Duration::from_secs(1));
        // Reno sends 1.22 / sqrt(probability) segments per round trip, which gives 164 s.
        let actual = measure_transfer(0.01, CongestionControl::Cubic).as_secs();
        assert!((130..200).contains(&actual), "{actual}");
    }
}
