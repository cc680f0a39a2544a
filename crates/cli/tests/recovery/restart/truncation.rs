//! A restart from the blocks below a hole that no other export reaches.

use super::*;

#[test]
fn a_truncated_log_keeps_the_blocks_below_a_hole_that_no_other_export_reaches() {
    let mut network = PaymentCluster::start(build_replay_tuning());
    network.cluster.kill_validator(0).unwrap();
    network.confirm_payments(1);
    network.wait_for_blocks(1, 100);
    let kept_height = network.get_last_payment_height();
    let expected = wait_for_block_id(&mut network, 1, kept_height);
    let lost_height = get_status(&mut network, 1).finalized_height;
    let lost_id = wait_for_block_id(&mut network, 1, lost_height);
    network.wait_for_blocks(1, 100);
    network.cluster.kill_all().unwrap();
    [2, 3].into_iter().for_each(|index| network.cluster.wipe_validator(index).unwrap());

    // An intact log keeps its blocks and its signer state.
    let export_truncated =
        |network: &PaymentCluster| network.try_recover(1, "export", "--truncate-log 1.json");
    let message = export_truncated(&network).unwrap();
    assert!(!message.contains("truncated"), "{message}");
    let path = list_files(&network.get_data_path(1).join("log"), "segment").remove(0);
    let mut bytes = std::fs::read(&path).unwrap();
    while let Some(offset) = bytes.windows(32).position(|window| window == lost_id.0) {
        bytes[offset] ^= 0xFF;
    }
    std::fs::write(&path, bytes).unwrap();
    let arguments = network.export_validators([0, 1]);
    assert_refused(network.try_recover(0, "apply", &arguments), "--truncate-log");
    let message = export_truncated(&network).unwrap();
    assert!(message.contains("truncated to height"), "{message}");
    (0..VALIDATOR_COUNT).for_each(|index| drop(network.try_recover(index, "apply", &arguments).unwrap()));
    start_validators(&mut network, &[0, 1, 2, 3]);
    for index in 0..VALIDATOR_COUNT {
        assert_eq!(wait_for_block_id(&mut network, index, kept_height), expected);
    }
    network.assert_votes(1);

    // The discarded blocks stay invisible to the next start.
    network.cluster.kill_validator(1).unwrap();
    network.cluster.start_stopped().unwrap();
    wait_for_history(&mut network, 1);
    network.assert_votes(1);
}
