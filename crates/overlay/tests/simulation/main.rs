//! Whole networks of real cores and overlays, with faults, on virtual time.

mod mock;
mod network;

use bytes::Bytes;
use mesa_consensus::{Input, RecoveryPhase};
use mesa_overlay::{Event, Grid};
use mesa_types::{Hash, ValidatorId};
use network::{Behavior, Network};

/// Gives `behavior` to exactly `faulty_count` scattered validators.
fn build_network(validator_count: usize, faulty_count: usize, behavior: Behavior) -> Network {
    let mut indexes: Vec<_> = (0..validator_count).collect();
    indexes.sort_by_key(|index| Hash::digest(&[b"faulty", &index.to_le_bytes()]));
    Network::new(validator_count, 1, |index| {
        if indexes[..faulty_count].contains(&index) { behavior } else { Behavior::Honest }
    })
}

fn find_honest(network: &Network) -> usize {
    network.nodes.iter().position(|node| node.behavior == Behavior::Honest).unwrap()
}

#[test]
fn fault_free_network_finalizes_with_a_constant_number_of_frames() {
    for validator_count in [65, 301] {
        let mut network = build_network(validator_count, 0, Behavior::Honest);
        network.payload_bytes = 3_000;
        network.run_slots(5);
        network.measurements = Default::default();
        network.run_slots(35);
        assert!(network.get_confirmed_height() >= 37, "height {}", network.get_confirmed_height());
        assert!(
            network
                .iter_honest()
                .all(|node| node.finalized_height > 0 && node.overlay.get_counters().retry_count == 0)
        );
        assert!(network.dialed_pairs.lock().is_empty());
        let frames_per_slot = network.measurements.frame_count / 35 / validator_count as u64;
        assert!(frames_per_slot <= 25, "{frames_per_slot} frames per validator and slot");
    }
}

#[test]
fn network_confirms_with_just_under_a_third_faulty() {
    for behavior in [Behavior::Crashed, Behavior::Silent, Behavior::Forging] {
        let mut network = build_network(100, 33, behavior);
        network.run_until(1_500, |network| network.get_confirmed_height() >= 12);
        let has_traced = network.iter_honest().any(|node| node.overlay.get_counters().invalid_item_count > 0);
        assert_eq!(has_traced, behavior == Behavior::Forging);
        // No invalid share, aggregate or certificate passes through the overlay to the core.
        for node in network.iter_honest() {
            let expected =
                if behavior == Behavior::Forging { node.embedded_invalid_signature_count } else { 0 };
            assert_eq!(node.core.get_status().counters.invalid_signature_count, expected, "{behavior:?}");
        }
    }
}

#[test]
fn exact_quorum_starts_although_many_lack_two_thirds_of_their_neighbors() {
    let mut network = build_network(70, 23, Behavior::Crashed);
    network.run_until(40, |network| {
        network.iter_honest().all(|node| node.core.get_status().recovery == RecoveryPhase::Active)
    });
}

#[test]
fn corrupted_frames_neither_stop_the_network_nor_grow_its_state() {
    let mut network = build_network(100, 20, Behavior::Corrupting);
    network.run_until(1_500, |network| network.get_confirmed_height() >= 40);
    for node in network.iter_honest() {
        assert!(node.overlay.get_counters().invalid_item_count > 0 && node.overlay.count_statements() < 200);
    }
}

#[test]
fn honest_validators_without_an_honest_path_use_shortcuts() {
    // The first two rows and columns are silent, except for the four validators where they cross.
    let grid = Grid::new(145);
    let is_silent = |index: usize| {
        let validator = ValidatorId(index as u16);
        (grid.get_row(validator) < 2) != (grid.get_column(validator) < 2) || index >= 138
    };
    let silent_count = (0..145).filter(|index| is_silent(*index)).count();
    assert_eq!(silent_count, 47, "a quorum of 97 must need some of the four");
    let mut network =
        Network::new(145, 1, |index| if is_silent(index) { Behavior::Silent } else { Behavior::Honest });
    network.run_until(3_000, |network| network.get_confirmed_height() >= 4);
}

#[test]
fn network_resumes_after_losing_a_tenth_and_after_a_partition() {
    let mut network = build_network(150, 0, Behavior::Honest);
    network.run_slots(10);
    (0..150).step_by(10).for_each(|index| network.set_behavior(index, Behavior::Crashed));
    network.run_until(60, |network| network.get_confirmed_height() >= 25);
    for boundary in [75, 20] {
        network.set_partition(boundary);
        network.run_slots(60);
        assert!(network.iter_honest().all(|node| node.overlay.count_statements() <= 24));
        let height = network.iter_honest().map(|node| node.confirmed_height).max().unwrap();
        network.set_partition(0);
        network.run_until(60, |network| network.get_confirmed_height() >= height + 8);
    }
}

#[test]
fn one_dissenter_makes_every_validator_recheck() {
    for behavior in [Behavior::WrongResult, Behavior::Vetoing] {
        let mut network = build_network(100, 1, behavior);
        network.run_until(20, |network| {
            network.iter_honest().all(|node| node.core.get_status().counters.recheck_count > 0)
        });
        network.run_until(80, |network| network.iter_honest().all(|node| node.finalized_height > 0));
    }
}

#[test]
fn reads_and_disk_recovery_reach_a_quorum_past_silent_relays() {
    for silent_count in [0, 25] {
        let mut network = build_network(100, silent_count, Behavior::Silent);
        let index = find_honest(&network);
        network.run_until(400, |network| network.get_confirmed_height() >= 4);
        network.post_input(index, Input::ReadBarrier { request: 1 });
        network
            .run_until(if silent_count == 0 { 2 } else { 50 }, |network| network.nodes[index].is_read_ready);
        network.restart_with_empty_disk(index);
        network.run_slots(1);
        network.run_until(600, |network| {
            network.nodes[index].core.get_status().recovery == RecoveryPhase::Active
        });
    }
}

#[test]
fn transactions_reach_every_validator_past_crashed_relays() {
    let mut network = build_network(101, 10, Behavior::Crashed);
    let (origin, payload) = (ValidatorId(100), Bytes::from_static(b"transactions"));
    for leader in (0..100).map(ValidatorId) {
        network
            .post_event(origin.to_index(), Event::ForwardTransactions { leader, payload: payload.clone() });
    }
    network.run_slots(2);
    for node in network.nodes[..100].iter().filter(|node| node.behavior == Behavior::Honest) {
        assert_eq!(node.received_transactions, [(origin, payload.clone())]);
    }
}
