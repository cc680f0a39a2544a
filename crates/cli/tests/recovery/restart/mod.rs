//! The restart procedure (rule R4), and the chains that it abandons.

mod conflicts;
mod log_damage;
mod procedure;
mod random;
mod truncation;
mod validator_sets;

use std::path::Path;

use mesa_client::api::methods::{GetBalance, GetRawBlocks};
use mesa_client::api::{ReadMethod, ReadOptions, Readiness, Status};
use mesa_client::{ClientError, Connection};
use mesa_storage::SnapshotHeader;
use mesa_testnet::{LocalCluster, TestNetwork};
use mesa_types::{BlockId, Slot};
use mesa_validator::Tuning;

use crate::replacement::schedule_change;
use crate::support::*;

/// Settings with which every start replays the whole log.
fn build_replay_tuning() -> Tuning {
    Tuning { core_count: Some(1), ..Tuning::default() }
}

fn get_status(network: &mut PaymentCluster, index: usize) -> Status {
    network.cluster.wait_until_status(index, |_| true).unwrap()
}

/// Waits until validator `index` is ready, and has backfilled the blocks that a state sync may have skipped.
fn wait_for_history(network: &mut PaymentCluster, index: usize) {
    let is_complete = |status: &Status| status.node.readiness == Readiness::Ready && !status.is_repairing;
    network.cluster.wait_until_status(index, is_complete).unwrap();
}

/// Reads what the validator at `address` has confirmed, even if it is alone.
async fn read_value<M: ReadMethod>(address: &str, method: &M) -> Result<M::Output, ClientError> {
    let options = ReadOptions::CONFIRMED.with_min_slot(Slot(0));
    Ok(Connection::connect(address).await?.read(method, options).await?.value)
}

fn read_balance(network: &PaymentCluster, index: usize) -> u64 {
    let address = network.cluster.get_rpc_address(index);
    network.runtime.block_on(read_value(&address, &GetBalance { account: BOB_USD })).unwrap().balance
}

/// Waits until validator `index` has the block at `height`, which it may have to backfill.
fn wait_for_block_id(network: &mut PaymentCluster, index: usize, height: u64) -> BlockId {
    let address = network.cluster.get_rpc_address(index);
    let method = GetRawBlocks { first_height: height, limit: Some(1), omit_receipts: true };
    let read_id =
        || Some(network.runtime.block_on(read_value(&address, &method)).ok()?.pop()?.result.block_id);
    network.cluster.wait_until_status(index, |_| read_id().is_some()).unwrap();
    read_id().unwrap()
}

/// Invalidates the batch at `fraction` of the last log segment of validator `index`. Its first batch has no block.
fn damage_log(network: &PaymentCluster, index: usize, fraction: f64) {
    let segments = list_files(&network.get_data_path(index).join("log"), "segment");
    let path = segments.last().unwrap();
    let mut bytes = std::fs::read(path).unwrap();
    let length = bytes.iter().rposition(|byte| *byte != 0).unwrap();
    let offset = ((length as f64 * fraction) as usize / 512).max(1) * 512;
    // An export corrects one byte of a proposal, so the batch's frame changes too.
    let batch_offsets = std::iter::successors(Some(512), |start| {
        let length = u32::from_le_bytes(*bytes.get(*start..)?.first_chunk()?);
        Some(start + (8 + length as usize).next_multiple_of(512))
    });
    let batch_offset = batch_offsets.take_while(|start| *start <= offset).last().unwrap();
    bytes[offset] ^= 0xFF;
    bytes[batch_offset + 4] ^= 0xFF;
    std::fs::write(path, bytes).unwrap();
}

/// Keeps a start of validator `index` from proving that the signer state after damage is the latest.
fn remove_watermark(network: &PaymentCluster, index: usize) {
    std::fs::remove_file(network.get_data_path(index).join("log/watermark")).unwrap();
}

/// Stops validator 0, lets the others finalize payments and `block_count` further blocks, and stops them too.
fn stop_with_lagging_validator(network: &mut PaymentCluster, block_count: u64) {
    network.cluster.kill_validator(0).unwrap();
    network.confirm_payments(1);
    // The timeout then limits a stall, and not the rate of blocks on a loaded machine.
    let height = get_status(network, 1).confirmed_height + block_count;
    for min_height in (0..height).step_by(200).chain([height]) {
        network.cluster.wait_until_status(1, |status| status.finalized_height >= min_height).unwrap();
    }
    network.cluster.kill_all().unwrap();
}

fn assert_refused(result: Result<String, String>, expected: &str) {
    assert!(
        result.as_ref().is_err_and(|message| message.contains(expected)),
        "{result:?}, expected {expected:?}"
    );
}

#[test]
fn a_damaged_log_contributes_its_blocks_and_cannot_be_left_out() {
    let mut network = PaymentCluster::start(build_tuning());
    stop_with_lagging_validator(&mut network, 100);
    [2, 3].into_iter().for_each(|index| network.cluster.wipe_validator(index).unwrap());
    damage_log(&network, 1, 0.0);
    assert_refused(network.try_recover(1, "apply", &network.export_validators([0])), "lack this disk");
    network.restart_from_exports();
    network.cluster.start_stopped().unwrap();
    network.wait_for_blocks(2, 1);
    wait_for_history(&mut network, 1);
    network.assert_votes(1);
}

#[test]
fn the_only_snapshot_bridges_a_damaged_block_that_nobody_else_has() {
    let mut network = PaymentCluster::start(build_tuning());
    network.cluster.kill_validator(0).unwrap();
    network.confirm_payments(1);
    let (height, path) = (network.get_last_payment_height(), network.get_data_path(1));
    let has_later_snapshot = |_: &Status| {
        let paths = list_files(&path.join("snapshots"), "snapshot");
        paths.iter().flat_map(|path| SnapshotHeader::read(path)).any(|header| header.height > height)
    };
    network.cluster.wait_until_status(1, has_later_snapshot).unwrap();
    network.cluster.kill_all().unwrap();
    [2, 3].into_iter().for_each(|index| network.cluster.wipe_validator(index).unwrap());
    let payment = network.get_last_transaction();
    corrupt_file(&list_files(&path.join("log"), "segment")[0], |bytes| {
        bytes.windows(payment.len()).position(|window| window == payment).unwrap()
    });
    network.restart_from_exports();
    network.cluster.start_stopped().unwrap();
    // Validator 0 restarts itself to load the snapshot, which would end a request.
    network.cluster.wait_until_status(0, |status| status.finalized_height > height).unwrap();
    network.cluster.wait_until_ready().unwrap();
    network.confirm_payments(0);
    assert_eq!(read_balance(&network, 0), INITIAL_BALANCE + 2 * PAYMENTS_PER_BATCH as u64);
}

#[test]
fn a_lagging_survivor_fills_the_hole_of_the_only_log_with_the_later_blocks() {
    let mut network = PaymentCluster::start(build_replay_tuning());
    network.confirm_payments(0);
    let payment = network.get_last_transaction();
    network.wait_for_blocks(0, 1);
    network.cluster.kill_validator(0).unwrap();
    network.wait_for_blocks(1, 400);
    network.confirm_payments(1);
    network.wait_for_blocks(1, 1);
    network.cluster.kill_all().unwrap();
    [2, 3].into_iter().for_each(|index| network.cluster.wipe_validator(index).unwrap());
    corrupt_file(&list_files(&network.get_data_path(1).join("log"), "segment")[0], |bytes| {
        bytes.windows(payment.len()).position(|window| window == payment).unwrap()
    });
    let arguments = network.export_validators([0, 1]);
    (0..VALIDATOR_COUNT).for_each(|index| drop(network.try_recover(index, "apply", &arguments).unwrap()));
    start_validators(&mut network, &[0, 1, 2, 3]);
    network.assert_votes(1);

    // The log now replays without a peer.
    let height = network.get_last_payment_height();
    network.wait_for_blocks(1, 64);
    network.cluster.kill_all().unwrap();
    network.cluster.restart_validator(1).unwrap();
    network.cluster.wait_until_status(1, |status| status.finalized_height >= height).unwrap();
}

#[test]
fn a_recovering_validator_does_not_count_toward_the_quorum() {
    let mut network = PaymentCluster::start(build_tuning());
    network.confirm_payments(0);
    network.cluster.kill_all().unwrap();
    network.cluster.wipe_validator(3).unwrap();
    assert_refused(network.try_recover(0, "apply", &network.export_validators(0..3)), "are a quorum");
    damage_log(&network, 2, 0.0);
    remove_watermark(&network, 2);
    network.cluster.start_stopped().unwrap();
    network.cluster.wait_until_status(2, |status| status.confirmed_height > 0).unwrap();
    network.cluster.kill_all().unwrap();
    // Nor does a validator that has only applied a plan, so operators can repeat the procedure.
    assert_eq!(network.restart_from_exports(), network.restart_from_exports());
    network.cluster.start_stopped().unwrap();
    wait_for_history(&mut network, 2);
    network.assert_votes(2);
}

#[test]
fn an_empty_disk_refuses_the_exports_of_an_earlier_restart() {
    let mut network = PaymentCluster::start(build_tuning());
    network.cluster.kill_all().unwrap();
    [2, 3].into_iter().for_each(|index| network.cluster.wipe_validator(index).unwrap());
    let arguments = network.export_validators([0, 1]);
    for _ in 0..2 {
        network.try_recover(2, "apply", &arguments).unwrap();
    }
    network.cluster.wipe_validator(2).unwrap();
    let directory = network.cluster.get_directory().get_path().to_owned();
    for record in ["applied-exports.txt", "validator-2/applied-exports.txt"].map(|name| directory.join(name))
    {
        std::fs::rename(&record, directory.join("moved")).unwrap();
        assert_refused(network.try_recover(2, "apply", &arguments), "would sign twice");
        std::fs::rename(directory.join("moved"), &record).unwrap();
    }
    let mut export: serde_json::Value =
        serde_json::from_slice(&std::fs::read(directory.join("0.json")).unwrap()).unwrap();
    export["timestamp_ms"] = (export["timestamp_ms"].as_u64().unwrap() - 25 * 3_600_000).into();
    std::fs::write(directory.join("0.json"), export.to_string()).unwrap();
    assert_refused(network.try_recover(3, "apply", &arguments), "hours old");

    network.restart_from_exports();
    network.cluster.start_stopped().unwrap();
    wait_for_history(&mut network, 2);
    network.assert_votes(2);
}

#[test]
fn used_exports_fork_nothing_although_both_records_of_their_use_are_lost() {
    let mut network = PaymentCluster::start(build_tuning());
    // Each of the two survivors must be able to resume the chain without the other, so stop until their logs are equal.
    let arguments = loop {
        network.cluster.kill_together(2..4).unwrap();
        let confirmed_slot = get_status(&mut network, 1).confirmed_slot;
        network.cluster.wait_until_status(0, |status| status.confirmed_slot >= confirmed_slot).unwrap();
        network.cluster.kill_all().unwrap();
        let arguments = network.export_validators([0, 1]);
        let [first_slot, second_slot] = [0, 1].map(|index| {
            let bytes =
                std::fs::read(network.cluster.get_directory().get_path().join(format!("{index}.json")));
            serde_json::from_slice::<serde_json::Value>(&bytes.unwrap()).unwrap()["certified_slot"]
                .as_u64()
                .unwrap()
        });
        if first_slot == second_slot {
            break arguments;
        }
        network.cluster.start_stopped().unwrap();
        network.cluster.wait_until_ready().unwrap();
    };
    [2, 3].into_iter().for_each(|index| network.cluster.wipe_validator(index).unwrap());
    for index in 0..VALIDATOR_COUNT {
        assert!(
            network.try_recover(index, "apply", &arguments).unwrap().contains("validator 0 is its witness")
        );
    }
    start_validators(&mut network, &[0, 2, 3]);
    network.confirm_payments(0);
    network.wait_for_blocks(0, 1);
    network.cluster.kill_all().unwrap();
    let directory = network.cluster.get_directory().get_path().to_owned();
    for index in [2, 3] {
        network.cluster.wipe_validator(index).unwrap();
        for name in ["applied-exports.txt".to_owned(), format!("validator-{index}/applied-exports.txt")] {
            std::fs::remove_file(directory.join(name)).unwrap();
        }
        network.try_recover(index, "apply", &arguments).unwrap();
    }

    // They are a quorum, and none of them has the later chain. Load can only make the sleep miss a fork.
    (1..4).for_each(|index| network.cluster.restart_validator(index).unwrap());
    (1..4).for_each(|index| drop(get_status(&mut network, index)));
    std::thread::sleep(std::time::Duration::from_secs(5));
    for index in 1..4 {
        let status = get_status(&mut network, index);
        assert_ne!(status.node.readiness, Readiness::Ready, "used exports have resumed a second chain");
    }
    network.cluster.restart_validator(0).unwrap();
    for index in [2, 3] {
        network.wait_for_log_line(index, "has admitted this validator with the same exports");
    }
    network.cluster.kill_all().unwrap();
    network.restart_from_exports();
    network.cluster.start_stopped().unwrap();
    wait_for_history(&mut network, 2);
    network.assert_votes(2);
}

/// Starts the validators at `indexes`, and waits until they are ready.
fn start_validators(network: &mut PaymentCluster, indexes: &[usize]) {
    indexes.iter().for_each(|index| network.cluster.restart_validator(*index).unwrap());
    indexes.iter().for_each(|index| wait_for_history(network, *index));
}

/// Returns a stopped network in which all but validator 1 have applied a plan that abandons its last `block_count` blocks.
fn abandon_blocks(tuning: Tuning, block_count: u64) -> PaymentCluster {
    let mut network = PaymentCluster::start(tuning);
    network.wait_for_blocks(0, 1);
    stop_with_lagging_validator(&mut network, block_count);
    [2, 3].into_iter().for_each(|index| network.cluster.wipe_validator(index).unwrap());
    let arguments = network.export_validators([0]);
    for index in [0, 2, 3] {
        network.try_recover(index, "apply", &arguments).unwrap();
    }
    network.payments.clear();
    network
}

/// Checks that validator 1 halts, that the others continue, and that it rejoins on an empty directory.
fn assert_only_abandoned_chain_halts(mut network: PaymentCluster) {
    network.cluster.wait_until_status(1, |status| status.node.readiness == Readiness::Halted).unwrap();
    for index in [0, 2, 3] {
        // Without it there is no quorum, and its restart exchange reaches validator 1.
        network.cluster.kill_validator(index).unwrap();
        start_validators(&mut network, &[index]);
        network.confirm_payments(index);
    }
    network.cluster.kill_validator(1).unwrap();
    network.cluster.wipe_validator(1).unwrap();
    start_validators(&mut network, &[1]);
    network.assert_votes(1);
}

#[test]
fn a_validator_that_returns_with_abandoned_blocks_stops_only_itself() {
    let mut network = abandon_blocks(build_tuning(), 1_500);
    start_validators(&mut network, &[0, 2, 3]);
    network.confirm_payments(0);
    network.cluster.restart_validator(1).unwrap();
    assert_only_abandoned_chain_halts(network);
}

#[test]
fn a_validator_with_abandoned_blocks_that_starts_first_stops_only_itself() {
    let mut network = abandon_blocks(build_tuning(), 1_500);
    network.cluster.restart_validator(1).unwrap();
    get_status(&mut network, 1);
    start_validators(&mut network, &[0, 2, 3]);
    assert_only_abandoned_chain_halts(network);
}

/// The fixture is the disk of validator 1 of 2, which release 0.3.0 rebuilt from an export. Its log has the export's
/// acked block before that block's ancestors, and then a batch of payments.
#[test]
fn a_log_that_an_earlier_restart_left_misordered_opens_whole() {
    let network =
        TestNetwork { seed: "fixture".into(), tuning: build_replay_tuning(), ..TestNetwork::new_local(2) };
    let mut cluster = LocalCluster::create(PROGRAM, network).unwrap();
    (0..2).for_each(|index| cluster.wipe_validator(index).unwrap());
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/recovery/fixtures/misordered-4bffb0f");
    copy_directory(&fixture.join("genesis"), cluster.get_directory().get_path());
    copy_directory(&fixture.join("data"), &cluster.get_config(1).data_directory);
    let payments = serde_json::from_slice(&std::fs::read(fixture.join("payments.json")).unwrap()).unwrap();
    let mut network = PaymentCluster::from_stopped(cluster, payments);
    let height = network.get_last_payment_height();
    network.cluster.restart_validator(1).unwrap();
    network.cluster.wait_until_status(1, |status| status.finalized_height >= height).unwrap();
    assert_eq!(read_balance(&network, 1), INITIAL_BALANCE + PAYMENTS_PER_BATCH as u64);

    network.cluster.kill_all().unwrap();
    network.restart_from_exports();
    network.cluster.start_stopped().unwrap();
    network.cluster.wait_until_ready().unwrap();
    network.confirm_payments(0);
    wait_for_history(&mut network, 0);
    (0..2).for_each(|index| network.assert_has_payments(index));
}
