//! What Byzantine validators do to the latency of other validators' clients, among 40, in virtual time.

use mesa_simulator::{BehaviorKind, Scenario, Simulation, from_millis};
use rayon::prelude::*;

/// Over one rotation, in which every validator leads once. A longer run has a lower p99, since leaders get demoted.
const RUN_DURATION_MS: u64 = 2_800;
/// Demoted leaders return and wrong vetoers are heard again after this long.
const EPOCH_DURATION_MS: u64 = 320 * 4 * 16;

/// Returns the limits of p99 and of the longest latency, in milliseconds. Without faults both are under 40.
fn get_limits(kind: BehaviorKind) -> (u64, u64) {
    use BehaviorKind::*;
    match kind {
        // These cost their peers CPU or withhold something redundant, which must not show.
        DoubleSigning
        | LyingReplies
        | WrongHashes
        | FalseVetoes
        | DelayedVetoes { .. }
        | WithholdingCollector
        | WithholdingRelay
        | SlowRangeServer
        | InvalidProofs => (42, 50),
        // These can waste their own window, or a collector's slot.
        Twin
        | Equivocation
        | SplitProposals
        | WithheldBlocks
        | InvalidBlocks
        | SelectiveCertificates
        | ForgedSignatures
        | Flooding
        | SlowLeader(_)
        | NoProposals
        | Censoring
        | LastSlotEquivocation
        | InvalidShardHeaders
        | CorruptedFrames
        | ForgingSigner => (100, 125),
        // One re-run of every unfinalized block, at 6.4 ms each. The vetoer is then ignored for 100,000 windows.
        DeepWrongVeto => (200, 225),
        _ => panic!("{kind:?} has no latency limits"),
    }
}

#[test]
fn every_behavior_of_one_validator_stays_within_its_limits() {
    let check_behavior = |kind| {
        let mut simulation = Simulation::new(Scenario::new_reference(1, vec![(7, kind)]));
        let latency = simulation.measure_latency(from_millis(RUN_DURATION_MS)).unwrap();
        assert!(
            simulation.get_status(0).unwrap().window > 40,
            "the run with {kind:?} is shorter than a rotation"
        );
        let (p99_limit, max_limit) = get_limits(kind);
        (latency.p99 > from_millis(p99_limit) || latency.max > from_millis(max_limit))
            .then_some((kind, latency))
    };
    let failures: Vec<_> = BehaviorKind::ALL.into_par_iter().filter_map(check_behavior).collect();
    assert!(failures.is_empty(), "{failures:#.0?}");
}

#[test]
fn thirteen_validators_with_every_behavior_among_them_keep_p99_under_the_window_timeout() {
    let indexes = (0..13).map(|index| 3 * index + 1).cycle();
    let mut simulation =
        Simulation::new(Scenario::new_reference(1, indexes.zip(BehaviorKind::ALL).collect()));
    let latency = simulation.measure_latency(from_millis(EPOCH_DURATION_MS)).unwrap();
    assert!(latency.p99 <= from_millis(200), "{latency:.0?}");
}
