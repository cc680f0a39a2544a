//! A machine that loses its processors for short times, as a virtual machine on a busy host does.

use std::time::Duration;

use rand::Rng;

/// Pauses and the intervals between them are exponentially distributed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PauseModel {
    /// The share of the time in which the machine is paused, above 0 and below 1.
    pub paused_share: f64,
    /// The mean length of a pause.
    pub mean_pause: Duration,
}

impl PauseModel {
    /// A starved machine.
    pub const STARVED: Self = Self { paused_share: 0.3, mean_pause: Duration::from_millis(15) };

    /// Returns the time until the next pause, and the length of that pause.
    pub fn draw_cycle(&self, random: &mut impl Rng) -> (Duration, Duration) {
        let mut draw_duration = |mean: Duration| mean.mul_f64(-(1.0 - random.random::<f64>()).ln());
        (
            draw_duration(self.mean_pause.mul_f64(1.0 / self.paused_share - 1.0)),
            draw_duration(self.mean_pause),
        )
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn pauses_fill_their_share_of_the_time() {
        let mut random = rand::rngs::SmallRng::seed_from_u64(1);
        let cycles = Vec::from_iter((0..20_000).map(|_| PauseModel::STARVED.draw_cycle(&mut random)));
        let paused_time: Duration = cycles.iter().map(|(_, pause)| *pause).sum();
        let total_time: Duration = cycles.iter().map(|(interval, pause)| *interval + *pause).sum();
        assert!((paused_time.div_duration_f64(total_time) - PauseModel::STARVED.paused_share).abs() < 0.01);
    }
}
