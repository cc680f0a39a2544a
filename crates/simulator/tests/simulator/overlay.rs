//! Networks above the mesh limit, with three validators per core and the cost of BLS.

use std::ops::Range;
use std::time::Duration;

use mesa_consensus::{RecoveryPhase, Status, TimeoutRule};
use mesa_overlay::{Grid, Overlay};
use mesa_simulator::{
    BehaviorKind, Costs, Fault, PayloadCosts, Scenario, Simulation, StallScope, from_millis, get_percentile,
};
use mesa_types::{Hash, ValidatorId};
use rayon::prelude::*;

/// Equal cores, on which 100 validators have CPU time for 10,000 transactions a second.
pub const FAST_SHARED_CORE: Costs = Costs {
    frame: Duration::from_micros(80),
    byte: Duration::from_nanos(8),
    payload: PayloadCosts::with_weight(1),
    speed_spread_percent: 0,
    ..Costs::SHARED_CORE
};

struct Network {
    simulation: Simulation,
    scenario: Scenario,
}

/// Selects exactly `faulty_count` scattered validators.
fn choose_faulty(validator_count: usize, faulty_count: usize) -> Vec<usize> {
    let mut indexes: Vec<_> = (0..validator_count).collect();
    indexes.sort_by_key(|index| Hash::digest(&[b"faulty", &index.to_le_bytes()]));
    indexes[..faulty_count].to_vec()
}

impl Network {
    fn start(scenario: Scenario) -> Self {
        let mut network = Self { simulation: Simulation::new(scenario.clone()), scenario };
        network.run_slots(0);
        network
    }

    fn start_with_fault(validator_count: usize, fault: Fault) -> Self {
        Self::start(Scenario {
            faults: vec![(Default::default(), fault)],
            ..Scenario::new_large(1, validator_count)
        })
    }

    fn start_with_byzantine(validator_count: usize, indexes: Vec<usize>, kind: BehaviorKind) -> Self {
        let byzantine = indexes.into_iter().map(|index| (index, kind)).collect();
        Self::start(Scenario { byzantine, ..Scenario::new_large(1, validator_count) })
    }

    fn inject_fault(&mut self, fault: Fault) {
        self.simulation.inject_fault(fault).unwrap();
    }

    fn run_slots(&mut self, slot_count: u32) {
        self.simulation.run_for(self.scenario.slot_duration * slot_count).unwrap();
    }

    #[track_caller]
    fn run_until(&mut self, slot_limit: u32, condition: impl Fn(&Self) -> bool) {
        for _ in 0..slot_limit {
            if condition(self) {
                return;
            }
            self.run_slots(1);
        }
        panic!("the condition is false after {slot_limit} slots, at height {}", self.get_confirmed_height());
    }

    fn iter_statuses(&self) -> impl Iterator<Item = Status> {
        self.simulation
            .list_honest_processes()
            .into_iter()
            .filter_map(|index| self.simulation.get_status(index))
    }

    fn iter_overlays(&self) -> impl Iterator<Item = &Overlay> {
        self.simulation
            .list_honest_processes()
            .into_iter()
            .map(|index| self.simulation.get_overlay(index).unwrap())
    }

    fn get_recovery_phase(&self, index: usize) -> RecoveryPhase {
        self.simulation.get_status(index).unwrap().recovery
    }

    /// Returns the height that every honest validator has confirmed.
    fn get_confirmed_height(&self) -> u64 {
        self.iter_statuses().map(|status| status.confirmed_height).min().unwrap()
    }
}

#[test]
fn fault_free_network_finalizes_with_a_constant_number_of_frames() {
    [65, 301].into_par_iter().for_each(|validator_count| {
        let mut network =
            Network::start(Scenario { padded_block_bytes: 3_000, ..Scenario::new_large(1, validator_count) });
        network.run_slots(5);
        let first_count = network.simulation.get_report().packet_count;
        network.run_slots(35);
        assert!(network.get_confirmed_height() >= 37, "height {}", network.get_confirmed_height());
        assert!(network.iter_statuses().all(|status| status.finalized_height > 0));
        assert!(network.iter_overlays().all(|overlay| overlay.get_counters().retry_count == 0));
        let report = network.simulation.get_report();
        assert_eq!(report.dialed_connection_count, 0);
        let frames_per_slot = (report.packet_count - first_count) / 35 / validator_count as u64;
        assert!(frames_per_slot <= 25, "{frames_per_slot} frames per validator and slot");
    });
}

fn build_long_block_scenario(
    validator_count: usize,
    padded_block_bytes: usize,
    rules_version: u8,
) -> Scenario {
    Scenario {
        padded_block_bytes,
        costs: FAST_SHARED_CORE,
        rules_versions: (0..validator_count).map(|index| (index, rules_version)).collect(),
        ..Scenario::new_large(1, validator_count)
    }
}

#[test]
fn long_blocks_pass_through_groups_or_as_shards_despite_faulty_relays() {
    let faults = [Fault::Kill(choose_faulty(100, 10)), Fault::Silence(choose_faulty(100, 33))];
    let cases = faults.into_par_iter().flat_map(|fault| [(fault.clone(), 4), (fault, 5)]);
    cases.for_each(|(fault, rules_version)| {
        let is_silent = matches!(fault, Fault::Silence(_));
        let faults = vec![(Default::default(), fault)];
        let mut network =
            Network::start(Scenario { faults, ..build_long_block_scenario(100, 220_000, rules_version) });
        network.run_until(1_500, |network| network.get_confirmed_height() >= 4);
        let has_pulled = network.iter_overlays().any(|overlay| overlay.get_counters().pull_count > 0);
        assert_eq!(has_pulled, is_silent, "rules version {rules_version}");
        // A build without rules version 5 cannot read a shard in an overlay.
        assert_eq!(network.simulation.get_report().relayed_shard_count > 0, rules_version == 5);
    });
}

fn measure_median_delay(scenario: Scenario) -> Duration {
    let mut network = Network::start(scenario);
    network.run_until(40, |network| network.get_confirmed_height() >= 3);
    get_percentile(&network.simulation.take_confirmation_delays(), 50)
}

#[test]
fn groups_confirm_long_blocks_sooner_than_whole_columns() {
    let [whole_delay, grouped_delay] = [2, 3]
        .map(|rules_version| measure_median_delay(build_long_block_scenario(300, 200_000, rules_version)));
    assert!(grouped_delay < whole_delay * 9 / 10, "{grouped_delay:?} with groups, {whole_delay:?} without");
}

#[test]
fn network_confirms_with_just_under_a_third_faulty() {
    let faulty = choose_faulty(100, 33);
    let networks = [
        (Network::start_with_fault(100, Fault::Kill(faulty.clone())), false),
        (Network::start_with_fault(100, Fault::Silence(faulty.clone())), false),
        (Network::start_with_byzantine(100, faulty, BehaviorKind::ForgingSigner), true),
    ];
    for (mut network, is_forging) in networks {
        network.run_until(1_500, |network| network.get_confirmed_height() >= 12);
        let has_traced = network.iter_overlays().any(|overlay| overlay.get_counters().invalid_item_count > 0);
        assert_eq!(has_traced, is_forging);
        // No invalid share, aggregate or certificate passes through the overlay to the core.
        let simulation = &network.simulation;
        for index in simulation.list_honest_processes() {
            let expected = if is_forging { simulation.count_embedded_invalid_signatures(index) } else { 0 };
            assert_eq!(simulation.get_status(index).unwrap().counters.invalid_signature_count, expected);
        }
    }
}

/// Runs until ten further blocks are confirmed, during which no core may refuse a certificate of its overlay.
fn check_resumption(network: &mut Network) {
    let height = network.iter_statuses().map(|status| status.confirmed_height).max().unwrap();
    network.run_until(600, |network| network.get_confirmed_height() >= height + 10);
    assert!(network.iter_statuses().all(|status| status.counters.invalid_signature_count == 0));
}

#[test]
fn a_validator_that_signs_several_timeouts_for_a_window_does_not_stop_the_network() {
    let mut network = Network::start_with_byzantine(65, vec![7], BehaviorKind::RepeatedTimeouts);
    network.run_slots(10);
    network.inject_fault(Fault::DropBlocks(true));
    network.run_slots(60);
    network.inject_fault(Fault::DropBlocks(false));
    check_resumption(&mut network);
}

/// Two groups of 23 stall at different times, so a slot can be certified between a restarted validator's two TIMEOUTs.
#[test]
fn a_restart_within_a_stalled_window_does_not_stop_the_network() {
    (0..16).into_par_iter().for_each(|seed: u32| {
        let mut network = Network::start(Scenario::new_large(seed.into(), 65));
        let slot_duration = network.scenario.slot_duration;
        network.run_slots(10 + seed % 4);
        network.inject_fault(Fault::Stall((0..23).collect(), StallScope::Process, slot_duration * 30));
        network.run_slots(2);
        network.inject_fault(Fault::Stall((23..46).collect(), StallScope::Process, slot_duration * 70));
        network.run_slots(34);
        network.inject_fault(Fault::Kill(vec![64]));
        network.inject_fault(Fault::Start(vec![64]));
        network.run_slots(36);
        check_resumption(&mut network);
    });
}

#[test]
fn exact_quorum_starts_although_many_lack_two_thirds_of_their_neighbors() {
    let mut network = Network::start_with_fault(70, Fault::Kill(choose_faulty(70, 23)));
    network.run_until(40, |network| {
        network.iter_statuses().all(|status| status.recovery == RecoveryPhase::Active)
    });
}

/// Of 67 validators, validator 66 has only the neighbors 0 to 5. Without validators 0 to 21, every quorum needs it.
fn start_with_isolated_validator() -> Network {
    assert!(Grid::new(67).list_neighbors(ValidatorId(66)).into_iter().eq((0..6).map(ValidatorId)));
    let mut network = Network::start(Scenario::new_large(1, 67));
    network.run_slots(20);
    network
}

#[test]
fn a_validator_whose_neighbors_all_lost_their_disks_completes_the_quorum() {
    let mut network = start_with_isolated_validator();
    network.inject_fault(Fault::Kill((0..67).collect()));
    network.inject_fault(Fault::Wipe((0..22).collect()));
    network.inject_fault(Fault::Start((0..67).collect()));
    network.run_until(3_000, |network| network.get_confirmed_height() >= 40);
}

#[test]
fn a_validator_without_a_running_neighbor_catches_up_and_completes_the_quorum() {
    let mut network = start_with_isolated_validator();
    network.inject_fault(Fault::Kill((0..6).collect()));
    network.run_slots(30);
    network.inject_fault(Fault::Kill((6..22).collect()));
    network.run_until(3_000, |network| network.get_confirmed_height() >= 70);
}

#[test]
fn a_validator_without_a_running_neighbor_restarts_and_completes_the_quorum() {
    [6, 22].into_par_iter().for_each(|down_count| {
        let mut network = start_with_isolated_validator();
        network.inject_fault(Fault::Kill((0..down_count).chain([66]).collect()));
        network.inject_fault(Fault::Start(vec![66]));
        network.run_until(600, |network| network.get_recovery_phase(66) == RecoveryPhase::Active);
        network.run_until(3_000, |network| network.get_confirmed_height() >= 40);
    });
}

/// The neighbors may be connected to another process with its key, for as long as other validators reach them.
#[test]
fn a_validator_that_is_cut_off_from_running_neighbors_does_not_start_until_they_stop() {
    let mut network = start_with_isolated_validator();
    network.inject_fault(Fault::Kill(vec![66]));
    network.inject_fault(Fault::DisconnectFrom(66, (0..6).collect()));
    network.inject_fault(Fault::Start(vec![66]));
    network.run_slots(300);
    let status = network.simulation.get_status(66).unwrap();
    assert!(
        status.certified_slot.0 > 100,
        "certified_slot is {}, expected distant validators' replies",
        status.certified_slot
    );
    assert_eq!(status.recovery, RecoveryPhase::Starting);
    network.inject_fault(Fault::Kill((0..6).collect()));
    network.run_until(600, |network| network.get_recovery_phase(66) == RecoveryPhase::Active);
}

#[test]
fn corrupted_frames_neither_stop_the_network_nor_grow_its_state() {
    let mut network =
        Network::start_with_byzantine(100, choose_faulty(100, 20), BehaviorKind::CorruptedFrames);
    // A validator with one faulty neighbor may receive no invalid item within 40 blocks.
    network.run_until(1_500, |network| {
        assert!(network.iter_overlays().all(|overlay| overlay.count_statements() < 200));
        network.get_confirmed_height() >= 40
            && network.iter_overlays().all(|overlay| overlay.get_counters().invalid_item_count > 0)
    });
}

#[test]
fn honest_validators_without_an_honest_path_use_shortcuts() {
    // The first two rows and columns are silent, except for the four validators where they cross.
    let grid = Grid::new(145);
    let is_silent = |index: &usize| {
        let validator = ValidatorId(*index as u16);
        (grid.get_row(validator) < 2) != (grid.get_column(validator) < 2) || *index >= 138
    };
    let silent: Vec<_> = (0..145).filter(is_silent).collect();
    assert_eq!(silent.len(), 47, "a quorum of 97 must need some of the four");
    let mut network = Network::start_with_fault(145, Fault::Silence(silent));
    network.run_until(3_000, |network| network.get_confirmed_height() >= 4);
}

#[test]
fn network_resumes_after_losing_a_tenth_and_after_a_partition() {
    let mut network = Network::start(Scenario::new_large(1, 150));
    network.run_slots(10);
    network.inject_fault(Fault::Kill((0..150).step_by(10).collect()));
    network.run_until(60, |network| network.get_confirmed_height() >= 25);
    for group in [0..75, 0..20].map(Range::collect) {
        network.inject_fault(Fault::Disconnect(group));
        network.run_slots(60);
        assert!(network.iter_overlays().all(|overlay| overlay.count_statements() <= 24));
        let height = network.iter_statuses().map(|status| status.confirmed_height).max().unwrap();
        network.inject_fault(Fault::HealNetwork);
        network.run_until(60, |network| network.get_confirmed_height() >= height + 8);
    }
}

#[test]
fn one_dissenter_makes_every_validator_recheck() {
    let dissenter = choose_faulty(100, 1)[0];
    // The Byzantine dissenter votes for a wrong result of every block, and never halts.
    for mut network in [
        Network::start_with_byzantine(100, vec![dissenter], BehaviorKind::WrongHashes),
        Network::start_with_fault(100, Fault::CorruptResult(dissenter)),
        Network::start_with_fault(100, Fault::AuditorBug(dissenter)),
    ] {
        network
            .run_until(20, |network| network.iter_statuses().all(|status| status.counters.recheck_count > 0));
        network.run_until(80, |network| network.iter_statuses().all(|status| status.finalized_height > 0));
    }
}

#[test]
fn reads_and_disk_recovery_reach_a_quorum_past_silent_relays() {
    for silent_count in [0, 25] {
        let mut network = Network::start_with_fault(100, Fault::Silence(choose_faulty(100, silent_count)));
        let index = network.simulation.list_honest_processes()[0];
        network.run_until(400, |network| network.get_confirmed_height() >= 4);
        network.simulation.request_read(index).unwrap();
        let slot_limit = if silent_count == 0 { 2 } else { 50 };
        network.run_until(slot_limit, |network| !network.simulation.list_read_latencies().is_empty());
        network.inject_fault(Fault::Wipe(vec![index]));
        network.inject_fault(Fault::Start(vec![index]));
        network.run_slots(1);
        network.run_until(600, |network| {
            network.simulation.get_status(index).unwrap().recovery == RecoveryPhase::Active
        });
    }
}

#[test]
fn transactions_reach_every_validator_past_crashed_relays() {
    let mut network = Network::start_with_fault(101, Fault::Kill(choose_faulty(101, 10)));
    (0..100).for_each(|leader| network.simulation.forward_probe(100, ValidatorId(leader)).unwrap());
    network.run_slots(2);
    let mut arrivals = network.simulation.list_probe_arrivals().to_vec();
    arrivals.sort_unstable();
    let recipients = network.simulation.list_honest_processes().into_iter().filter(|index| *index < 100);
    assert_eq!(arrivals, Vec::from_iter(recipients.map(|index| (index, ValidatorId(100)))));
}

/// Ten of the twelve members of the origin's row are silent, but still connected.
#[test]
fn transactions_avoid_silent_relays() {
    let mut network = Network::start(Scenario::new_large(1, 144));
    network.run_slots(10);
    network.inject_fault(Fault::Silence((2..12).collect()));
    network.run_slots(8);
    (12..144).for_each(|leader| network.simulation.forward_probe(0, ValidatorId(leader)).unwrap());
    network.run_slots(2);
    assert_eq!(network.simulation.list_probe_arrivals().len(), 132);
}

#[test]
fn confirmations_resume_soon_after_a_power_loss_from_which_a_tenth_does_not_return() {
    let mut network = Network::start(Scenario::new_large(1, 100));
    network.run_slots(10);
    network.inject_fault(Fault::CutPower((0..100).collect()));
    let count_blocks = |network: &Network| network.simulation.list_confirmed_headers().len();
    let block_count = count_blocks(&network);
    network.inject_fault(Fault::Start(choose_faulty(100, 90)));
    // The two forfeited windows would take 22 slots with whole timeouts.
    network.run_until(20, |network| count_blocks(network) >= block_count + 3);
}

/// Only the removed validators obtain the entry proof, and their departure leaves every aggregating column vacant.
#[test]
fn a_disjoint_set_obtains_its_entry_proof_and_runs_on_the_extra_columns() {
    let mut simulation = Simulation::new(Scenario {
        uses_overlay: true,
        min_broadcast_bytes: usize::MAX,
        later_stakes: vec![(0..18).map(|index| u64::from(index >= 12)).collect()],
        epoch_length_windows: 16,
        transaction_interval: from_millis(100),
        read_interval: from_millis(500),
        ..Scenario::new(1, 12)
    });
    let start_window = simulation.run_to_adoption(1).unwrap();
    simulation.run_to_window(start_window - 3).unwrap();
    simulation.inject_fault(Fault::Partition(Vec::from_iter(0..12))).unwrap();
    simulation.run_for(from_millis(1_000)).unwrap();
    simulation.inject_fault(Fault::HealNetwork).unwrap();
    simulation.run_to_window(start_window).unwrap();
    simulation.run_to_window(start_window + 30).unwrap();
    assert_eq!(simulation.list_honest_processes(), Vec::from_iter(12..18));
    simulation.check_liveness().unwrap();
}

#[test]
fn an_overloaded_overlay_loses_throughput_in_proportion_to_cpu() {
    let count_blocks = |cpu_slowdown| {
        let costs = FAST_SHARED_CORE.scale_costs(cpu_slowdown);
        let scenario = Scenario { costs, ..Scenario::new_large(1, 100) };
        let (duration, mut simulation) = (scenario.slot_duration * 100, Simulation::new(scenario));
        simulation.run_for(duration).unwrap();
        simulation.list_confirmed_headers().len()
    };
    let (control_count, block_count) = rayon::join(|| count_blocks(4.0), || count_blocks(8.0));
    assert!(control_count >= 50, "control_count is {control_count}, expected at least 50");
    assert!(
        3 * block_count >= control_count,
        "the overloaded overlay confirms {block_count} blocks, against {control_count} with twice the CPU"
    );
}

#[test]
fn shards_confirm_long_blocks_sooner_than_groups() {
    let measure_delay = |rules_version| {
        let (slot_duration, window_timeout) = (from_millis(320), from_millis(3_200));
        let scenario = build_long_block_scenario(500, 240_000, rules_version);
        measure_median_delay(Scenario {
            slot_duration,
            window_timeout,
            costs: Costs::SHARED_CORE,
            ..scenario
        })
    };
    let (grouped_delay, sharded_delay) = rayon::join(|| measure_delay(4), || measure_delay(5));
    assert!(
        sharded_delay < grouped_delay * 9 / 10,
        "{sharded_delay:?} with shards, {grouped_delay:?} with groups"
    );
}

#[test]
fn a_silent_leader_costs_less_than_half_of_the_window_timeout() {
    let count_missing_blocks = |uses_early_timeouts| {
        let mut network = Network::start(Scenario { uses_early_timeouts, ..Scenario::new_large(1, 100) });
        network.run_slots(10);
        network.inject_fault(Fault::Silence(choose_faulty(100, 10)));
        network.run_slots(190);
        let missed_count = network.simulation.list_missed_windows().len();
        assert!(missed_count >= 2, "missed_count is {missed_count}, expected at least 2");
        let count_timeouts =
            |status: Status| status.counters.timeout_counts_by_rule[TimeoutRule::IdleLeader as usize];
        assert_eq!(network.iter_statuses().map(count_timeouts).sum::<u64>() > 0, uses_early_timeouts);
        (200 - network.simulation.list_confirmed_headers().len()) / missed_count
    };
    let (block_count, control_count) =
        rayon::join(|| count_missing_blocks(true), || count_missing_blocks(false));
    assert!(
        block_count < 5 && control_count > 5,
        "a missed window costs {block_count} blocks, and {control_count} without W8"
    );
}

#[test]
fn a_busy_wallet_reaches_its_rate_within_ten_slots() {
    let mut network = Network::start(Scenario {
        slot_duration: from_millis(320),
        window_timeout: from_millis(3_200),
        padded_block_bytes: 200_000,
        has_clients: true,
        client_wallet_count: 1,
        client_failover_timeout: from_millis(8_000),
        client_max_pending_count: usize::MAX,
        outbox_capacity: 1 << 17,
        transaction_interval: Duration::from_secs(1) / 800,
        ..Scenario::new_large(1, 66)
    });
    network.run_slots(10);
    network.simulation.take_latencies();
    network.run_slots(10);
    let latency = get_percentile(&network.simulation.take_latencies(), 99);
    assert!(latency < from_millis(960), "the p99 is {latency:?}, expected under 3 slots");
}
