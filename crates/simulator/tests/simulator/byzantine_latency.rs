//! What Byzantine validators do to the latency of other validators' clients, among 40, in virtual time.

use mesa_mempool::LaneFault;
use mesa_simulator::{BehaviorKind, Scenario, Simulation, from_millis};
use rayon::prelude::*;

/// Over one rotation, in which every validator leads once. A longer run has a lower p99, since leaders get demoted.
pub const RUN_DURATION_MS: u64 = 2_800;
/// One epoch, after which demoted leaders return.
const EPOCH_DURATION_MS: u64 = 320 * 4 * 16;

/// Returns the limits of p99 and of the longest latency, in milliseconds. Without faults both are under 40.
fn get_limits(kind: BehaviorKind) -> (u64, u64) {
    use BehaviorKind::*;
    match kind {
        // These cost their peers CPU or withhold something redundant, which must not show.
        DoubleSigning
        | FalseReplies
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
        // One re-run of every unfinalized block, at 2.4 ms each. The vetoer is then ignored for 100,000 windows.
        DeepWrongVeto => (125, 150),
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

#[test]
fn copies_of_a_requested_block_are_charged_to_their_sender() {
    let measure_flood = |sends_orphan| {
        let byzantine = vec![(7, BehaviorKind::RequestedBlockFlood { sends_orphan })];
        let mut simulation = Simulation::new(Scenario::new_reference(1, byzantine));
        simulation.run_for(from_millis(6_000)).unwrap();
        let block_count = simulation.list_confirmed_headers().len();
        println!("sends_orphan {sends_orphan}: {block_count} blocks in 6 s");
        block_count
    };
    let (control_count, block_count) = rayon::join(|| measure_flood(false), || measure_flood(true));
    assert!(
        block_count * 10 >= control_count * 9,
        "block_count is {block_count}, expected about {control_count}"
    );
}

#[test]
fn a_refuted_dissenter_causes_one_rerun() {
    let count_reruns = |kind| {
        let mut simulation = Simulation::new(Scenario::new_reference(1, vec![(7, kind)]));
        simulation.run_for(from_millis(2_000)).unwrap();
        let latency = simulation.measure_latency(from_millis(8_000)).unwrap();
        let rerun_count = simulation.get_status(0).unwrap().counters.recheck_count;
        println!("{kind:?}: {rerun_count} re-runs in 10 s, {latency:.0?}");
        rerun_count
    };
    let counts = rayon::join(
        || count_reruns(BehaviorKind::DeepWrongVeto),
        || count_reruns(BehaviorKind::EvictedWrongVeto),
    );
    assert_eq!(counts, (1, 1));
}

/// The flood is 30 MB/s to all peers together, and fills the lane's limit within 8 slots.
const LANE_FAULTS: [LaneFault; 7] = {
    use LaneFault::*;
    [Withhold, Equivocate, Flood(12 << 10), Forge, ForgeForwarded, Duplicate, Crash]
};

/// Runs one rotation with the faulty `origins`, and asserts that each fault took effect.
fn check_faulty_origins(origins: &[(usize, LaneFault)], p99_limit_ms: u64) {
    let byzantine = origins.iter().map(|(origin, fault)| (*origin, BehaviorKind::Lane(*fault))).collect();
    let mut simulation = Simulation::new(Scenario::new_reference(1, byzantine));
    let latency = simulation.measure_latency(from_millis(RUN_DURATION_MS)).unwrap();
    println!("{origins:?}: {latency:.0?}");
    assert!(latency.p99 < from_millis(p99_limit_ms), "{origins:?}: {latency:.0?}");
    for (origin, fault) in origins {
        use LaneFault::*;
        let batch_count = simulation.count_faulty_batches(*origin);
        let has_effect = match fault {
            Withhold | Equivocate => {
                simulation.sum_lane_counter(|counters| counters.withheld_batch_count) >= 10
            }
            Forge | ForgeForwarded => simulation.sum_lane_counter(|counters| counters.ban_count) >= 10,
            Flood(_) | Duplicate => batch_count >= Some(50),
            Censor(_) => simulation.get_report().omission_count > 0,
            Crash => {
                batch_count.is_none()
                    && simulation.sum_lane_counter(|counters| counters.requested_batch_count) >= 10
            }
        };
        assert!(
            has_effect,
            "{fault:?} of origin {origin} had no effect, with {batch_count:?} faulty batches"
        );
    }
}

#[test]
fn one_faulty_origin_keeps_p99_under_100_ms() {
    LANE_FAULTS.into_par_iter().for_each(|fault| check_faulty_origins(&[(7, fault)], 100));
}

#[test]
fn thirteen_faulty_origins_keep_p99_under_150_ms() {
    let origins = (0..13).map(|index| 3 * index + 1).zip(LANE_FAULTS.into_iter().cycle());
    check_faulty_origins(&Vec::from_iter(origins), 150);
}
