//! A validator that sends the certificate of a higher, abandoned chain, as a faulty one or release 0.3.0 does.

use super::*;

const RESUMED_INDEXES: [usize; 3] = [0, 2, 3];

/// Restarts the ledger without the last blocks of validator 1, confirms payments, and lets that validator return.
/// It was only paused, so it skips the exchange (rule R2) that would halt it. Also returns its last confirmed slot.
fn resume_abandoned_validator() -> (PaymentCluster, Slot) {
    let mut network = PaymentCluster::start(build_tuning());
    network.wait_for_blocks(0, 1);
    network.cluster.kill_validator(0).unwrap();
    (0..8).for_each(|_| network.wait_for_blocks(1, 200));
    let abandoned_slot = get_status(&mut network, 1).confirmed_slot;
    network.cluster.pause_validator(1).unwrap();
    [2, 3].into_iter().for_each(|index| network.cluster.wipe_validator(index).unwrap());
    let arguments = network.export_validators([0]);
    for index in RESUMED_INDEXES {
        network.try_recover(index, "apply", &arguments).unwrap();
    }
    start_validators(&mut network, &RESUMED_INDEXES);
    network.confirm_payments(0);
    network.wait_for_blocks(0, 1);
    network.cluster.resume_validator(1).unwrap();
    (network, abandoned_slot)
}

#[test]
#[should_panic(expected = "the abandoned certificate halted validator 0")]
fn known_issue_a_higher_abandoned_certificate_halts_the_other_validators() {
    let (mut network, abandoned_slot) = resume_abandoned_validator();
    let is_decided =
        |status: &Status| status.node.halt_reason.is_some() || status.finalized_slot > abandoned_slot;
    let status = network.cluster.wait_until_status(0, is_decided).unwrap();
    assert_eq!(status.node.halt_reason, None, "the abandoned certificate halted validator 0");
}

/// Follows "Conflicting chains" in `docs/storage.md`.
#[test]
fn clear_halt_and_a_second_restart_keep_the_payments_after_a_chain_conflict() {
    let (mut network, _) = resume_abandoned_validator();
    for index in RESUMED_INDEXES {
        network.cluster.wait_until_status(index, |status| status.node.halt_reason.is_some()).unwrap();
    }
    network.cluster.kill_all().unwrap();
    network.cluster.wipe_validator(1).unwrap();
    for index in RESUMED_INDEXES {
        let output = network.try_recover(index, "clear-halt", "").unwrap();
        assert!(output.contains("but the stored chain has"), "{output}");
    }
    network.restart_from_exports();
    network.cluster.start_stopped().unwrap();
    wait_for_history(&mut network, 1);
    network.assert_votes(1);
}
