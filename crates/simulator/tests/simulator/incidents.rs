//! Failures that stopped comparable networks.

use mesa_simulator::{BehaviorKind, Fault, Scenario, Simulation, StallScope, from_millis};
use rayon::prelude::*;

/// Solana, December 2020 and September 2022: one identity ran twice and produced different blocks for a slot.
#[test]
fn duplicate_leaders_leave_one_chain_and_need_no_restart() {
    (0..24).into_par_iter().for_each(|seed| {
        let kinds = [BehaviorKind::Twin, BehaviorKind::SplitProposals, BehaviorKind::DoubleSigning];
        let byzantine = [0, 1].into_iter().flat_map(|index| kinds.map(|kind| (index, kind))).collect();
        // Each side has one process of each Byzantine validator. Only the side with three honest validators has a quorum.
        let faults = vec![
            (from_millis(500 + seed * 20), Fault::Partition(vec![0, 1, 2, 3])),
            (from_millis(2_000), Fault::Partition(vec![0, 1, 2, 3, 4])),
            (from_millis(3_500), Fault::HealNetwork),
        ];
        let mut simulation = Simulation::new(Scenario { byzantine, faults, ..Scenario::new(seed, 7) });
        let report = simulation.run_to_completion().unwrap();
        assert!(report.equivocated_slot_count > 0, "seed {seed} has no slot with two blocks");
    });
}

/// Solana, September 2021: a transaction flood grew queues without bound and stopped consensus.
#[test]
fn overload_is_refused_while_blocks_keep_finalizing() {
    let transaction_interval = std::time::Duration::from_micros(15);
    let mut simulation = Simulation::new(Scenario { transaction_interval, ..Scenario::new(1, 4) });
    simulation.run_for(from_millis(2_000)).unwrap();
    assert!(simulation.get_report().refused_count > 0);
    assert_eq!(simulation.get_status(0).unwrap().counters.timeout_count, 0);
    simulation.check_liveness().unwrap();
}

/// Solana, April 2022: unpruned forks exhausted memory while finalization was stalled.
#[test]
fn memory_is_bounded_while_finalization_is_blocked_for_ten_minutes() {
    let stall = Fault::Stall(vec![0, 1, 2], StallScope::Executor, from_millis(600_000));
    let faults = vec![
        (from_millis(1_000), stall),
        (from_millis(300_000), Fault::CutPower(vec![3])),
        (from_millis(301_000), Fault::Start(vec![3])),
    ];
    let byzantine = vec![(6, BehaviorKind::Flooding), (5, BehaviorKind::SplitProposals)];
    let mut simulation = Simulation::new(Scenario {
        byzantine,
        faults,
        transaction_interval: from_millis(100),
        ..Scenario::new(2, 7)
    });
    simulation.run_for(from_millis(1_200)).unwrap();
    let finalized_height = simulation.get_finalized_height();
    simulation.run_for(from_millis(599_000)).unwrap();
    assert_eq!(simulation.get_finalized_height(), finalized_height);
    let report = simulation.run_to_completion().unwrap();
    assert!(report.peak_usage.block_count < 700, "{report:?}");
    assert!(report.duration < from_millis(610_000), "{report:?}");
}

/// Tendermint 0.10.2: crashes and truncated logs corrupted consensus state.
/// The steps are shorter than an fsync, and together cover a whole window.
#[test]
fn power_loss_at_every_write_loses_no_confirmed_block() {
    (0..160).into_par_iter().for_each(|step| {
        let time = from_millis(200) + from_millis(step) / 2;
        let group = if step % 2 == 0 { vec![0, 1, 2, 3] } else { vec![(step / 2 % 4) as usize] };
        let faults =
            vec![(time, Fault::CutPower(group.clone())), (time + from_millis(1), Fault::Start(group))];
        Simulation::new(Scenario { faults, ..Scenario::new(step, 4) }).run_to_completion().unwrap();
    });
}
