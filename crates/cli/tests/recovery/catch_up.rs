//! A stalled ledger resumes from the data that one validator holds, and a start deletes none of it.

use std::process::Command;

use mesa_client::Connection;
use mesa_client::api::methods::{GetBalance, GetRawBlocks, GetTransaction};
use mesa_client::api::{ErrorCode, ReadOptions};
use mesa_testnet::{ChainParameters, LocalCluster, TestNetwork};
use mesa_types::Hash;
use mesa_validator::{Config, Tuning};

use crate::replacement::{schedule_change, wait_for_set};
use crate::support::*;

/// Validator 0 prunes, and repairs its history. Validator 3 then has only that peer, which is no quorum.
fn catch_up_with_one_peer(seed: u64) {
    let mut state = Hash::digest(&[&seed.to_le_bytes()]);
    let mut draw_below = |bound: u64| {
        state = Hash::digest(&[&state.0]);
        u64::from_le_bytes(*state.0.first_chunk().unwrap()) % bound
    };
    let tuning = Tuning {
        snapshot_interval_blocks: [150, 400, 100_000][seed as usize % 3],
        history_retention_blocks: [None, Some(100)][seed as usize % 2],
        prunes_without_archive: true,
        ..build_tuning()
    };
    let mut network = PaymentCluster::start(tuning);
    network.confirm_payments(0);
    network.wait_for_blocks(0, 1 + draw_below(100));
    match draw_below(3) == 0 {
        true => network.cluster.wipe_validator(3).unwrap(),
        false => network.cluster.kill_validator(3).unwrap(),
    }
    network.wait_for_blocks(0, 50 + draw_below(600));
    network.confirm_payments(0);
    network.wait_for_blocks(0, 1);

    network.cluster.kill_validator(0).unwrap();
    let entries = std::fs::read_dir(network.get_data_path(0).join("history")).unwrap();
    for path in entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_dir()) {
        std::fs::write(path.join(["rows", "data"][draw_below(2) as usize]), []).unwrap();
    }
    network.cluster.restart_validator(0).unwrap();
    network.wait_for_blocks(0, 1);
    network.wait_for_blocks(0, 40 + draw_below(60));

    network.cluster.kill_together([1, 2].into_iter()).unwrap();
    let height = network.cluster.fetch_status(0).unwrap().finalized_height;
    network.cluster.restart_validator(3).unwrap();
    let result = network.cluster.wait_until_status(3, |status| status.confirmed_height >= height);
    result.unwrap_or_else(|error| panic!("seed {seed}: validator 3 is below height {height}: {error:#}"));
    network.cluster.start_stopped().unwrap();
    network.cluster.wait_until_ready().unwrap();
    network.wait_for_blocks(3, 1);
}

#[test]
fn a_validator_at_any_height_reaches_the_tip_of_a_stalled_ledger_from_one_peer() {
    (2..6).for_each(catch_up_with_one_peer);
}

/// Starts a network in which only validator 3 keeps old blocks.
fn start_with_pruning_peers() -> PaymentCluster {
    let tuning =
        Tuning { history_retention_blocks: Some(100), prunes_without_archive: true, ..build_tuning() };
    let cluster =
        LocalCluster::create(PROGRAM, TestNetwork { tuning, ..TestNetwork::new_local(VALIDATOR_COUNT) });
    let cluster = cluster.unwrap();
    // Validator 3 neither prunes nor writes a snapshot, so only its log is durable.
    let rpc = cluster.get_config(3).tuning.rpc.clone();
    let tuning = Tuning { core_count: Some(1), rpc, ..Tuning::default() };
    Config { tuning, ..cluster.get_config(3).clone() }
        .save(&cluster.get_directory().get_config_path(3))
        .unwrap();
    PaymentCluster::resume(cluster, Vec::new())
}

/// Starts the stopped validator 3 once its peers have pruned its blocks, and waits until it has installed a snapshot.
fn restart_with_snapshot(network: &mut PaymentCluster) {
    network.wait_for_blocks(0, 700);
    network.cluster.restart_validator(3).unwrap();
    network.wait_for_log_line(3, "a restart is required");
    network.cluster.wait_until_ready().unwrap();
}

#[test]
fn installing_a_snapshot_keeps_the_last_copy_of_the_history() {
    let mut network = start_with_pruning_peers();
    network.confirm_payments(3);
    network.wait_for_blocks(3, 1);
    network.cluster.kill_validator(3).unwrap();
    restart_with_snapshot(&mut network);
    network.runtime.block_on(async {
        let connection = Connection::connect(&network.cluster.get_rpc_address(3)).await.unwrap();
        for (id, expected) in &network.payments {
            let options = ReadOptions::CONFIRMED.with_min_slot(expected.slot);
            let record = connection.read(&GetTransaction { id: *id }, options).await.unwrap().value;
            assert_eq!(record.map(|record| record.height), Some(expected.height));
        }
    });
}

/// Follows "Blocks above a hole" in `docs/storage.md`.
#[test]
fn the_logged_blocks_above_an_unfilled_hole_get_their_receipts_once_a_holder_returns() {
    let mut network = start_with_pruning_peers();
    network.confirm_payments(3);
    let damaged_payment = network.get_last_transaction();
    // This copy has the damaged payment, and none of the later ones.
    let directory_path = network.cluster.get_directory().get_path().to_owned();
    network.wait_for_blocks(2, 20);
    network.cluster.kill_validator(2).unwrap();
    copy_directory(&network.get_data_path(2), &directory_path.join("holder"));
    network.cluster.restart_validator(2).unwrap();
    network.confirm_payments(3);
    network.wait_for_blocks(3, 1);
    let segment = list_files(&network.get_data_path(3).join("log"), "segment").remove(0);
    let find_payment = |payment: &[u8]| {
        std::fs::read(&segment).unwrap().windows(payment.len()).position(|bytes| bytes == payment)
    };
    let intact_payment = network.get_last_transaction();
    network.cluster.wait_until_status(3, |_| find_payment(&intact_payment).is_some()).unwrap();
    network.cluster.kill_validator(3).unwrap();
    while let Some(offset) = find_payment(&damaged_payment) {
        corrupt_file(&segment, |_| offset);
    }
    restart_with_snapshot(&mut network);
    let (id, expected) = network.payments.last().unwrap();
    network.runtime.block_on(async {
        let connection = Connection::connect(&network.cluster.get_rpc_address(3)).await.unwrap();
        let options = ReadOptions::CONFIRMED.with_min_slot(expected.slot);
        let error = connection.read(&GetTransaction { id: *id }, options).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::HistoryUnavailable));
        let account = connection.read(&GetBalance { account: BOB_USD }, options).await.unwrap().value;
        assert_eq!(account.balance, INITIAL_BALANCE + network.payments.len() as u64);
    });
    assert!(find_payment(&intact_payment).is_some(), "the snapshot has deleted the last copy of a block");

    network.cluster.kill_validator(3).unwrap();
    let (mut command, data_path) = (Command::new(PROGRAM), network.get_data_path(3));
    command.args("recover successor --genesis genesis.json --output-dir salvage holder".split(' '));
    let output = command.arg(&data_path).current_dir(&directory_path).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let history_path = data_path.join("history");
    std::fs::rename(&history_path, directory_path.join("previous-history")).unwrap();
    std::fs::rename(directory_path.join("salvage/predecessor/data/history"), history_path).unwrap();
    network.cluster.restart_validator(3).unwrap();
    network.assert_has_payments(3);
    network.assert_votes(3);
}

/// Damages a new payment in the log of validator 0, and returns whether a read of its block fails.
fn damage_logged_payment(network: &mut PaymentCluster) -> bool {
    network.confirm_payments(0);
    network.wait_for_blocks(0, 100);
    let (segment_path, payment) = (
        list_files(&network.get_data_path(0).join("log"), "segment").remove(0),
        network.get_last_transaction(),
    );
    let bytes = std::fs::read(&segment_path).unwrap();
    let Some(offset) = bytes.windows(payment.len()).rposition(|window| window == payment) else {
        return false;
    };
    let file = std::fs::File::options().write(true).open(segment_path).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &[!bytes[offset]], offset as u64).unwrap();
    let method = GetRawBlocks {
        first_height: network.get_last_payment_height(),
        limit: Some(1),
        omit_receipts: false,
    };
    network.runtime.block_on(async {
        let connection = Connection::connect(&network.cluster.get_rpc_address(0)).await.unwrap();
        connection.read(&method, ReadOptions::CONFIRMED).await.is_err()
    })
}

#[test]
fn repaired_log_damage_and_one_lost_disk_do_not_halt_the_ledger() {
    let mut network = PaymentCluster::start(build_tuning());
    // The history has its own copy of a block that was finalized before it was logged.
    assert!((0..20).any(|_| damage_logged_payment(&mut network)));
    network.wait_for_log_line(0, "continues in a new segment");
    network.cluster.kill_all().unwrap();
    network.cluster.wipe_validator(1).unwrap();
    network.cluster.start_stopped().unwrap();
    network.cluster.wait_until_ready().unwrap();
    network.cluster.wait_until_status(0, |status| !status.is_repairing).unwrap();
    network.assert_has_payments(0);
}

#[test]
fn a_start_without_address_space_keeps_the_snapshots() {
    let network = TestNetwork { tuning: build_tuning(), ..TestNetwork::new_local(1) };
    let mut cluster = LocalCluster::start(PROGRAM, network).unwrap();
    let snapshots_path = cluster.get_config(0).data_directory.join("snapshots");
    cluster.wait_until_status(0, |_| list_files(&snapshots_path, "snapshot").len() >= 2).unwrap();
    cluster.kill_all().unwrap();
    let expected = list_files(&snapshots_path, "snapshot");
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -v 8000000 && exec "$0" validator --config "$1""#, PROGRAM]);
    let output = command.arg(cluster.get_directory().get_config_path(0)).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("bytes of address space"), "{output:?}");
    assert_eq!(list_files(&snapshots_path, "snapshot"), expected, "{output:?}");
}

#[test]
fn a_restart_omits_the_signature_checks_of_logged_results_only() {
    let mut network = PaymentCluster::start(Tuning { core_count: Some(1), ..Tuning::default() });
    (0..3).for_each(|_| network.confirm_payments(0));
    network.wait_for_blocks(3, 1);
    let payment_count = network.payments.len() as u64;
    let restart_and_count_checks = |network: &mut PaymentCluster| {
        network.cluster.restart_validator(3).unwrap();
        network.cluster.wait_until_ready().unwrap();
        network.assert_has_payments(3);
        let address = network.cluster.get_config(3).monitoring_listen.unwrap();
        assert!(fetch_series(address, "mesa_executed_transactions_total") >= payment_count);
        fetch_series(address, "mesa_uncached_signatures_total")
            + fetch_series(address, "mesa_cached_signatures_total")
    };
    network.cluster.kill_validator(3).unwrap();
    // A block that only a descendant's confirmation covers has no logged result.
    assert!(restart_and_count_checks(&mut network) < payment_count);

    network.cluster.kill_validator(3).unwrap();
    (0..3).for_each(|_| network.confirm_payments(0));
    assert!(restart_and_count_checks(&mut network) >= payment_count);
}

#[test]
fn a_catch_up_omits_the_signature_checks_of_confirmed_blocks_only_under_a_high_load() {
    for (min_divided_signatures, is_omitted) in [(0, true), (1_000_000, false)] {
        let tuning = Tuning { core_count: Some(1), min_divided_signatures, ..Tuning::default() };
        let mut network = PaymentCluster::start(tuning);
        network.cluster.wipe_validator(3).unwrap();
        network.confirm_payments(0);
        network.wait_for_blocks(0, 40);
        network.cluster.restart_validator(3).unwrap();
        network.cluster.wait_until_ready().unwrap();
        network.assert_has_payments(3);
        let address = network.cluster.get_config(3).monitoring_listen.unwrap();
        assert_eq!(fetch_series(address, "mesa_replayed_blocks_total") > 0, is_omitted);
    }
}

#[test]
fn a_catch_up_verifies_the_blocks_that_an_earlier_validator_set_has_confirmed() {
    let parameters =
        ChainParameters { slot_duration_ms: Some(4), epoch_length_windows: Some(16), ..Default::default() };
    let tuning = Tuning { core_count: Some(1), min_divided_signatures: 0, ..Tuning::default() };
    let network = TestNetwork { parameters, tuning, ..TestNetwork::new_local(VALIDATOR_COUNT) };
    let mut network = PaymentCluster::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new());
    network.wait_for_blocks(0, 300);
    let cluster = &mut network.cluster;
    schedule_change(cluster, "increase", "--min-fee 9", &[0, 1, 2]);
    let start_slot = wait_for_set(cluster, 1);
    let status = cluster.wait_until_status(0, |status| status.finalized_slot > start_slot).unwrap();
    // A slot has at most one block.
    let earlier_block_count = status.finalized_height - (status.finalized_slot.0 - start_slot.0 + 1);
    cluster.wipe_validator(3).unwrap();
    cluster.restart_validator(3).unwrap();
    cluster.wait_until_status(3, |status| status.finalized_slot > start_slot).unwrap();
    let address = cluster.get_config(3).monitoring_listen.unwrap();
    let replayed_count = fetch_series(address, "mesa_replayed_blocks_total");
    assert!(fetch_series(address, "mesa_executed_blocks_total") >= replayed_count + earlier_block_count);
}
