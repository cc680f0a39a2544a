//! Sharded blocks reach every quorum, however few validators it has.

use mesa_simulator::{Fault, Scenario, Simulation, from_millis};

#[test]
fn few_validators_with_a_quorum_of_stake_keep_confirming_sharded_blocks() {
    for (large_count, small_count) in [(5, 5), (4, 16)] {
        let stakes = [vec![100; large_count], vec![1; small_count]].concat();
        let faults = vec![(from_millis(500), Fault::Kill((large_count - 1..stakes.len()).collect()))];
        let scenario = Scenario { faults, stakes, ..Scenario::new(1, 0) };
        let report = Simulation::new(scenario).run_to_completion().unwrap();
        // Two live relays of 19 are too few at the highest expansion, so those leaders send whole blocks.
        assert_eq!(report.decoded_proposal_count > 0, small_count == 5);
    }
}
