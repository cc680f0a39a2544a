//! Restarts from a log that has lost blocks which no other export has.

use mesa_storage::{BlockLog, DataDirectory};
use mesa_validator::Config;

use super::procedure::parse_number_after;
use super::*;

/// Returns the slot of `--truncate-log` in the refusal of the exports of the validators at `indexes`.
fn read_truncation_slot(network: &PaymentCluster, indexes: &[usize]) -> usize {
    let arguments = network.export_validators(indexes.iter().copied());
    let message = network.try_recover(0, "apply", &arguments).unwrap_err();
    parse_number_after(&message, "--truncate-log ").expect(&message)
}

/// Truncates the log of validator `index` once, asserts that a repetition changes nothing, and applies the exports.
fn truncate_and_apply(network: &PaymentCluster, index: usize, indexes: &[usize]) {
    let arguments = format!("--truncate-log {} {index}.json", read_truncation_slot(network, indexes));
    for expected in [true, false] {
        let message = network.try_recover(index, "export", &arguments).unwrap();
        assert_eq!(message.contains("truncated to height"), expected, "{message}");
    }
    let mut arguments = network.export_validators(indexes.iter().copied());
    if let Err(message) = network.try_recover(0, "apply", &arguments) {
        arguments +=
            &format!(" --accept-slot {}", parse_number_after(&message, "--accept-slot ").expect(&message));
    }
    (0..VALIDATOR_COUNT).for_each(|index| drop(network.try_recover(index, "apply", &arguments).unwrap()));
}

/// Damages every record that contains one of `block_ids` in the log of validator `index`.
fn damage_blocks(network: &PaymentCluster, index: usize, block_ids: &[BlockId]) {
    for path in list_files(&network.get_data_path(index).join("log"), "segment") {
        let mut bytes = std::fs::read(&path).unwrap();
        while let Some(offset) =
            bytes.windows(32).position(|window| block_ids.iter().any(|id| window == id.0))
        {
            bytes[offset..offset + 32].iter_mut().for_each(|byte| *byte ^= 0xFF);
        }
        std::fs::write(&path, bytes).unwrap();
    }
}

#[test]
fn a_truncated_log_keeps_the_blocks_below_a_hole_that_no_other_export_reaches() {
    let mut network = PaymentCluster::start(build_replay_tuning());
    network.wait_for_blocks(1, 10);
    let covered_id = wait_for_block_id(&mut network, 1, 5);
    network.wait_for_blocks(0, 1);
    network.cluster.kill_validator(0).unwrap();
    network.confirm_payments(1);
    network.wait_for_blocks(1, 100);
    let lost_height = get_status(&mut network, 1).finalized_height;
    let heights = lost_height - 50..=lost_height;
    let blocks = Vec::from_iter(heights.map(|height| (height, wait_for_block_id(&mut network, 1, height))));
    let lost_id = blocks.last().unwrap().1;
    network.wait_for_blocks(1, 100);
    network.cluster.kill_all().unwrap();
    [2, 3].into_iter().for_each(|index| network.cluster.wipe_validator(index).unwrap());

    // An intact log keeps its blocks and its signer state.
    let message = network.try_recover(1, "export", "--truncate-log 0 1.json").unwrap();
    assert!(!message.contains("truncated"), "{message}");
    // Validator 0 fills the lower hole, so the blocks between the two are kept.
    damage_blocks(&network, 1, &[lost_id, covered_id]);
    // A damaged batch may also have had the preceding proposals.
    let chain_id = network.cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    let directory = DataDirectory::open(&network.get_data_path(1), chain_id).unwrap();
    let (reader, _) = BlockLog::read_records(&directory, 0).unwrap();
    let readable = blocks.into_iter().take_while(|(_, id)| reader.read_proposal(id).unwrap().is_some());
    let (kept_height, expected) = readable.last().unwrap();
    drop((reader, directory));
    truncate_and_apply(&network, 1, &[0, 1]);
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

#[test]
fn a_log_that_ends_below_its_snapshot_keeps_its_blocks() {
    let mut network = PaymentCluster::start(build_tuning());
    network.confirm_payments(0);
    network.wait_for_blocks(0, 100);
    let height = get_status(&mut network, 0).finalized_height;
    let path = network.get_data_path(0).join("snapshots");
    let list_heights = || {
        let paths = list_files(&path, "snapshot");
        Vec::from_iter(paths.iter().flat_map(|path| SnapshotHeader::read(path)).map(|header| header.height))
    };
    network.cluster.wait_until_status(0, |_| list_heights().last() > Some(&height)).unwrap();
    network.cluster.kill_all().unwrap();
    (1..VALIDATOR_COUNT).for_each(|index| network.cluster.wipe_validator(index).unwrap());
    let chain_id = network.cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    let directory = DataDirectory::open(&network.get_data_path(0), chain_id).unwrap();
    let snapshot = directory.list_snapshots().unwrap().remove(0);
    let last_height = snapshot.header.height - 1;
    assert_eq!(mesa_storage::truncate_chain(&directory, 0, last_height), Ok(true));
    drop(directory);

    truncate_and_apply(&network, 0, &[0]);
    assert_eq!(list_files(&network.get_data_path(0).join("abandoned-snapshots"), "snapshot").len(), 1);
    start_validators(&mut network, &[0, 1, 2, 3]);
    let expected = snapshot.sidecar.ancestors.last().unwrap().header.parent_id;
    assert_eq!(wait_for_block_id(&mut network, 0, last_height), expected);
    network.assert_votes(0);
}

/// Changes the bytes at `offsets` from the block id in the only record of the last payment's block, and asserts that
/// the export has that block.
fn damage_record_and_export(offsets: &[usize]) -> PaymentCluster {
    let network = stop_with_durable_history(100);
    let chain_id = network.cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    let directory = DataDirectory::open(&network.get_data_path(1), chain_id).unwrap();
    let height = network.get_last_payment_height();
    let block = mesa_storage::find_last_history_block(&directory, height).unwrap().unwrap();
    drop(directory);
    // In the block's own record, the tag 0 and the height precede the id.
    let prefix = [&[0][..], &height.to_le_bytes(), &block.block_id.0].concat();
    let path = list_files(&network.get_data_path(1).join("log"), "segment").remove(0);
    let bytes = std::fs::read(&path).unwrap();
    let id_offset = bytes.windows(prefix.len()).position(|window| window == prefix).unwrap() + 9;
    offsets.iter().for_each(|offset| corrupt_file(&path, |_| id_offset + offset));
    let message = network.try_recover(1, "export", "1.json").unwrap();
    let slot = parse_number_after(&message, "up to slot ").unwrap() as u64;
    assert!(slot >= block.slot.0, "the export omits blocks that the history has");
    network
}

/// The offset of a byte of the leader's signature from the block id in a proposal's record.
const SIGNATURE_BYTE_OFFSET: usize = 180;

#[test]
fn one_changed_byte_outside_the_payload_of_a_proposal_loses_no_block() {
    for offset in [0, SIGNATURE_BYTE_OFFSET] {
        let mut network = damage_record_and_export(&[offset]);
        let arguments = network.export_validators([0, 1]);
        (0..VALIDATOR_COUNT).for_each(|index| drop(network.try_recover(index, "apply", &arguments).unwrap()));
        start_validators(&mut network, &[0, 1, 2, 3]);
        network.assert_votes(1);
    }
}

#[test]
#[should_panic(expected = "the export omits blocks that the history has")]
fn known_issue_a_restart_does_not_fill_a_log_hole_from_the_history() {
    damage_record_and_export(&[0, SIGNATURE_BYTE_OFFSET]);
}

/// Stops a network in which only validator 1 has the last payments and `block_count` later blocks, also in full
/// volumes of its history. Validators 2 and 3 are empty.
fn stop_with_durable_history(block_count: u64) -> PaymentCluster {
    let mut network =
        PaymentCluster::start(Tuning { history_retention_blocks: Some(100), ..build_replay_tuning() });
    network.wait_for_blocks(0, 1);
    network.cluster.kill_validator(0).unwrap();
    network.confirm_payments(1);
    // Without pruning, a volume ends after a quarter as many blocks as precede it.
    let height = network.get_last_payment_height() * 3 / 2 + block_count;
    for min_height in (0..height).step_by(200).chain([height]) {
        network.cluster.wait_until_status(1, |status| status.finalized_height >= min_height).unwrap();
    }
    network.cluster.kill_all().unwrap();
    [2, 3].into_iter().for_each(|index| network.cluster.wipe_validator(index).unwrap());
    network
}

#[test]
fn a_damaged_segment_header_loses_no_block() {
    let mut network = stop_with_durable_history(100);
    corrupt_file(&list_files(&network.get_data_path(1).join("log"), "segment")[0], |_| 20);
    let arguments = network.export_validators([0, 1]);
    (0..VALIDATOR_COUNT).for_each(|index| drop(network.try_recover(index, "apply", &arguments).unwrap()));
    start_validators(&mut network, &[0, 1, 2, 3]);
    network.assert_votes(1);
}

#[test]
fn a_destroyed_first_sector_loses_no_block_above_the_snapshot() {
    let mut network = PaymentCluster::start(build_tuning());
    network.confirm_payments(0);
    network.wait_for_blocks(0, 100);
    let height = get_status(&mut network, 0).finalized_height;
    let path = network.get_data_path(0).join("snapshots");
    let has_snapshot = |_: &Status| {
        let paths = list_files(&path, "snapshot");
        paths.iter().flat_map(|path| SnapshotHeader::read(path)).any(|header| header.height > height)
    };
    network.cluster.wait_until_status(0, has_snapshot).unwrap();
    network.confirm_payments(0);
    network.wait_for_blocks(0, 10);
    let height = get_status(&mut network, 0).finalized_height;
    let expected = wait_for_block_id(&mut network, 0, height);
    network.cluster.kill_all().unwrap();
    (1..VALIDATOR_COUNT).for_each(|index| network.cluster.wipe_validator(index).unwrap());
    let path = list_files(&network.get_data_path(0).join("log"), "segment").remove(0);
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[..4096].fill(0);
    std::fs::write(path, bytes).unwrap();

    let mut arguments = network.export_validators([0]);
    // Only the lost signer state may certify the last block.
    if let Err(message) = network.try_recover(0, "apply", &arguments) {
        arguments +=
            &format!(" --accept-slot {}", parse_number_after(&message, "--accept-slot ").expect(&message));
    }
    (0..VALIDATOR_COUNT).for_each(|index| drop(network.try_recover(index, "apply", &arguments).unwrap()));
    start_validators(&mut network, &[0, 1, 2, 3]);
    assert_eq!(wait_for_block_id(&mut network, 0, height), expected);
    network.assert_votes(0);
}

#[test]
fn history_beyond_the_end_of_a_log_is_given_up_explicitly_and_deleted() {
    for keeps_log_start in [true, false] {
        let mut network = stop_with_durable_history(100);
        let path = list_files(&network.get_data_path(1).join("log"), "segment").remove(0);
        let bytes = std::fs::read(&path).unwrap();
        let length = if keeps_log_start { network.find_first_payment(&bytes).unwrap() } else { 0 };
        std::fs::write(path, &bytes[..length]).unwrap();
        let abandoned_height = network.get_last_payment_height();
        network.payments.clear();

        assert_refused(network.try_recover(1, "apply", &network.export_validators([0])), "lack this disk");
        assert_refused(network.try_recover(0, "apply", &network.export_validators([0, 1])), "--accept-slot");
        network.restart_from_exports();
        start_validators(&mut network, &[0, 1, 2, 3]);
        let [expected, actual] = [0, 1].map(|index| wait_for_block_id(&mut network, index, abandoned_height));
        assert_eq!(actual, expected);
        assert_eq!(read_balance(&network, 1), INITIAL_BALANCE);
        network.assert_votes(1);
    }
}

#[test]
fn a_validator_that_missed_a_restart_installs_no_snapshot_above_its_abandoned_history() {
    let mut network = stop_with_durable_history(1_500);
    std::fs::remove_dir_all(network.get_data_path(1).join("log")).unwrap();
    let arguments = network.export_validators([0]);
    // Validator 1 cannot replay the blocks that the others prune.
    let tuning =
        Tuning { history_retention_blocks: Some(100), prunes_without_archive: true, ..build_tuning() };
    for index in [0, 2, 3] {
        network.try_recover(index, "apply", &arguments).unwrap();
        let config = Config { tuning: tuning.clone(), ..network.cluster.get_config(index).clone() };
        let path = network.cluster.get_directory().get_config_path(index);
        std::fs::write(path, toml::to_string(&config).unwrap()).unwrap();
    }
    start_validators(&mut network, &[0, 2, 3]);
    let height = network.get_last_payment_height();
    for index in [0, 2, 3] {
        let path = network.get_data_path(index).join("snapshots");
        let is_pruned = |_: &Status| {
            let paths = list_files(&path, "snapshot");
            let heights =
                paths.iter().flat_map(|path| SnapshotHeader::read(path)).map(|header| header.height);
            heights.min() > Some(height + 600)
        };
        network.cluster.wait_until_status(index, is_pruned).unwrap();
    }
    // The chain then stalls within the heights of that history.
    network.cluster.kill_validator(3).unwrap();
    network.cluster.restart_validator(1).unwrap();
    let path = network.get_data_path(1).join("snapshots");
    let has_snapshot = || !list_files(&path, "snapshot").is_empty();
    network
        .cluster
        .wait_until_status(1, |status| status.node.readiness == Readiness::Halted || has_snapshot())
        .unwrap();
    assert!(!has_snapshot(), "the snapshot makes the abandoned history readable");
    network.wait_for_log_line(1, "but the stored chain has");
}

#[test]
fn a_later_restart_deletes_the_history_that_an_earlier_one_abandoned() {
    let mut network = stop_with_durable_history(100);
    // Without its header and its batch frames, a segment is unreadable. The history still reads its payloads.
    let path = list_files(&network.get_data_path(1).join("log"), "segment").remove(0);
    let (mut bytes, mut offset) = (std::fs::read(&path).unwrap(), 512);
    bytes[0] ^= 0xFF;
    while let Some(frame) = bytes.get_mut(offset..offset + 8) {
        offset += (8 + u32::from_le_bytes(frame[..4].try_into().unwrap()) as usize).next_multiple_of(512);
        frame.fill(0);
    }
    std::fs::write(path, bytes).unwrap();
    let (arguments, abandoned_height) = (network.export_validators([0]), network.get_last_payment_height());
    network.payments.clear();
    [0, 2, 3].into_iter().for_each(|index| drop(network.try_recover(index, "apply", &arguments).unwrap()));
    start_validators(&mut network, &[0, 2, 3]);
    let expected = wait_for_block_id(&mut network, 0, abandoned_height);
    network.cluster.kill_all().unwrap();
    [2, 3].into_iter().for_each(|index| network.cluster.wipe_validator(index).unwrap());
    network.restart_from_exports();
    start_validators(&mut network, &[0, 1, 2, 3]);
    assert_eq!(wait_for_block_id(&mut network, 1, abandoned_height), expected);
    network.assert_votes(1);
}

#[test]
fn a_lagging_survivor_can_repeat_apply() {
    let mut network = PaymentCluster::start(build_replay_tuning());
    network.wait_for_blocks(0, 1);
    stop_with_lagging_validator(&mut network, 1);
    [2, 3].into_iter().for_each(|index| network.cluster.wipe_validator(index).unwrap());
    let arguments = network.export_validators([0, 1]);
    let expected = network.try_recover(0, "apply", &arguments).unwrap();
    assert_eq!(network.try_recover(0, "apply", &arguments), Ok(expected));
}
