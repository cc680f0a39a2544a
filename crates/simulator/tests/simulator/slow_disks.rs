//! A slow disk that every quorum needs (W3).

use std::time::Duration;

use mesa_simulator::{Fault, Scenario, Simulation, from_millis};
use rayon::prelude::*;

const MAX_GAP_IN_FSYNCS: u32 = 12;

/// Runs for `duration`, and returns the longest time without a new confirmed block.
fn measure_longest_gap(simulation: &mut Simulation, duration: Duration) -> Duration {
    let (step, mut gap, mut longest_gap) = (from_millis(10), Duration::ZERO, Duration::ZERO);
    for _ in 0..duration.as_millis() / step.as_millis() {
        let block_count = simulation.list_confirmed_headers().len();
        simulation.run_for(step).unwrap();
        gap =
            if simulation.list_confirmed_headers().len() > block_count { Duration::ZERO } else { gap + step };
        longest_gap = longest_gap.max(gap);
    }
    longest_gap
}

#[test]
fn a_slow_fsync_in_every_quorum_delays_confirmations_in_proportion_and_only_while_it_lasts() {
    let cases =
        [200, 500, 2_000, 5_000].into_iter().flat_map(|delay_ms| (1..=4).map(move |seed| (delay_ms, seed)));
    Vec::from_iter(cases).into_par_iter().for_each(|(delay_ms, seed)| {
        let (delay, interval) = (from_millis(delay_ms), from_millis(500));
        let scenario =
            Scenario { transaction_interval: interval, read_interval: interval, ..Scenario::new(seed, 4) };
        let mut simulation = Simulation::new(scenario);
        simulation.run_for(from_millis(1_000 + 70 * seed)).unwrap();
        simulation.inject_fault(Fault::SlowFsync(vec![0], delay)).unwrap();
        simulation.run_for(from_millis(1_000)).unwrap();
        simulation.inject_fault(Fault::Kill(vec![3])).unwrap();
        let gap = measure_longest_gap(&mut simulation, delay * 100);
        assert!(gap <= delay * MAX_GAP_IN_FSYNCS, "gap is {gap:?} with delay {delay:?} and seed {seed}");

        simulation.inject_fault(Fault::SlowFsync(vec![0], Duration::ZERO)).unwrap();
        simulation.run_for(delay * MAX_GAP_IN_FSYNCS).unwrap();
        let gap = measure_longest_gap(&mut simulation, from_millis(2_000));
        assert!(gap <= from_millis(300), "gap is {gap:?} after delay {delay:?} with seed {seed}");
    });
}
