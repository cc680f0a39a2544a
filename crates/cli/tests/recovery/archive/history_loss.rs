//! Faults and procedures after which a finalized block could be stored nowhere.

mod payment_logs;

use std::os::unix::fs::FileExt;
use std::path::Path;

use super::*;

/// Returns the error of `mesa recover successor`, if it fails.
pub fn find_restore_error(archive: &Archive, output_name: &str) -> Option<String> {
    let mut command = Command::new(PROGRAM);
    let config =
        mesa_gateway::GatewayConfig::load(&archive.get_path("config.toml"), mesa_gateway::Role::Archive)
            .unwrap();
    command
        .args(["recover", "successor", "data", "--output-dir", output_name, "--genesis"])
        .arg(config.genesis_file);
    let output = command.current_dir(archive.directory.path()).output().unwrap();
    (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
}

#[test]
fn a_restore_refuses_a_damaged_log_until_the_archive_has_caught_up() {
    let (mut network, mut archive) = (PaymentCluster::start(build_tuning()), Archive::new());
    archive.start_process(&network.cluster, &[]);
    network.confirm_payments(0);
    archive.assert_has_payments(&network);
    network.cluster.kill_all().unwrap();
    archive.kill_process();
    let segment_path = list_files(&archive.get_path("data/log"), "segment").pop().unwrap();
    File::options().write(true).open(segment_path).unwrap().set_len(8192).unwrap();
    for _ in 0..2 {
        archive.start_process(&network.cluster, &[]);
        archive.wait_until_status(&network, |_| true);
        archive.kill_process();
        let message = find_restore_error(&archive, "refused").expect("the log is incomplete");
        assert!(message.contains("--accept-height"), "{message}");
    }

    network.cluster.start_stopped().unwrap();
    network.cluster.wait_until_ready().unwrap();
    archive.start_process(&network.cluster, &[]);
    for _ in 0..2 {
        network.confirm_payments(0);
        archive.assert_has_payments(&network);
    }
    archive.kill_process();
    assert_eq!(find_restore_error(&archive, "restored"), None);
}

fn start_pruning_cluster(archive: &Archive, block_count: u64) -> PaymentCluster {
    let archive_addresses = vec![archive.get_address()];
    PaymentCluster::start(Tuning {
        history_retention_blocks: Some(block_count),
        archive_addresses,
        ..build_tuning()
    })
}

/// Returns the first height of the oldest volume in the data directory at `path`.
pub fn read_first_stored_height(path: &Path) -> u64 {
    let names = std::fs::read_dir(path.join("history")).unwrap().map(|entry| entry.unwrap().file_name());
    names.filter_map(|name| name.to_str()?.parse().ok()).min().unwrap_or(0)
}

fn wait_until_pruned(network: &mut PaymentCluster, height: u64) {
    for index in 0..VALIDATOR_COUNT {
        let path = network.get_data_path(index);
        network.cluster.wait_until_status(index, |_| read_first_stored_height(&path) > height).unwrap();
    }
}

#[test]
fn a_replaced_disk_gets_the_blocks_that_await_an_archive() {
    let mut archive = Archive::new();
    let mut network = start_pruning_cluster(&archive, 100);
    archive.start_process(&network.cluster, &[]);
    // The peers cannot supply a replay from the genesis, so a new disk starts from a snapshot.
    wait_until_pruned(&mut network, 1);
    archive.kill_process();
    network.confirm_payments(0);
    network.wait_for_blocks(0, 600);
    for index in 0..VALIDATOR_COUNT {
        network.cluster.wipe_validator(index).unwrap();
        network.cluster.restart_validator(index).unwrap();
        network.wait_for_log_line(index, "a restart is required");
        network
            .cluster
            .wait_until_status(index, |status| {
                status.node.readiness == Readiness::Ready && !status.is_repairing
            })
            .unwrap();
        network.assert_has_payments(index);
    }
    archive.start_process(&network.cluster, &[]);
    archive.assert_has_payments(&network);
}

#[test]
fn validators_keep_a_block_until_a_damaged_archive_has_repaired_it() {
    let mut archive = Archive::new();
    archive.extra_tuning = "served_check_cpu_percent = 0\n";
    // The validators get their retention only after the damage.
    let mut network =
        PaymentCluster::start(Tuning { archive_addresses: vec![archive.get_address()], ..build_tuning() });
    archive.start_process(&network.cluster, &[]);
    network.confirm_payments(0);
    archive.assert_has_payments(&network);
    // The next pass of the scrub is minutes away, and no sampled check reads the payment.
    let segment_path = list_files(&archive.get_path("data/log"), "segment").remove(0);
    let (bytes, transaction) = (std::fs::read(&segment_path).unwrap(), network.get_last_transaction());
    let signature = &transaction[transaction.len() - 32..];
    let offset = bytes.windows(signature.len()).position(|window| window == signature).unwrap();
    network.wait_for_blocks(0, 100);
    let height = network.get_last_payment_height();
    archive.wait_until_status(&network, |status| status.finalized_height > height + 100);
    File::options()
        .write(true)
        .open(segment_path)
        .unwrap()
        .write_all_at(&[!bytes[offset]], offset as u64)
        .unwrap();

    network.cluster.kill_all().unwrap();
    for index in 0..VALIDATOR_COUNT {
        let path = network.cluster.get_directory().get_config_path(index);
        let text = std::fs::read_to_string(&path).unwrap();
        std::fs::write(path, text.replace("[tuning]\n", "[tuning]\nhistory_retention_blocks = 100\n"))
            .unwrap();
    }
    network.cluster.start_stopped().unwrap();
    wait_until_pruned(&mut network, height);
    archive.assert_has_payments(&network);
    let method = GetRawBlocks { first_height: height, limit: Some(1), omit_receipts: false };
    archive.read_value(&network, &method, ReadOptions::CONFIRMED).unwrap();
}

#[test]
fn a_retention_without_an_archive_deletes_nothing() {
    let mut network = PaymentCluster::start(Tuning { history_retention_blocks: Some(8), ..build_tuning() });
    network.confirm_payments(0);
    let (height, snapshot_path) =
        (network.get_last_payment_height(), network.get_data_path(0).join("snapshots"));
    // Both snapshots pass the payments twice, so the maintenance after the first time has run.
    for distance in [100, 400] {
        let has_passed = |_: &_| {
            let oldest = list_files(&snapshot_path, "snapshot").into_iter().next();
            oldest
                .and_then(|path| mesa_storage::SnapshotHeader::read(&path).ok())
                .is_some_and(|header| header.height > height + distance)
        };
        network.cluster.wait_until_status(0, has_passed).unwrap();
    }
    assert_eq!(read_first_stored_height(&network.get_data_path(0)), 1);
    network.assert_has_payments(0);
}

#[cfg(feature = "fault-injection")]
#[test]
fn receipts_that_every_validator_stored_wrongly_are_never_sent_and_are_recomputed() {
    let (mut network, mut archive) = (PaymentCluster::start(build_tuning()), Archive::new());
    crate::guard::inject_fault(&network, "store:unhashed-code", 0..VALIDATOR_COUNT);
    // The archive computes its own receipts, so it also shows the outcome that the validators refuse.
    archive.start_process(&network.cluster, &[]);
    let id = network.runtime.block_on(async {
        let key_file = network.cluster.get_directory().read_wallet("carol").unwrap();
        let address = network.cluster.get_rpc_address(0);
        let client = mesa_client::Client::connect(&[address], Default::default()).await.unwrap();
        let wallet =
            mesa_client::Wallet::open(client.clone(), key_file.wallet.unwrap(), key_file.key).await.unwrap();
        let transaction =
            wallet.sign_instructions(vec![mesa_types::Instruction::Noop]).await.unwrap().remove(0);
        client.call(&Submit { transactions: vec![Base64(transaction.bytes.clone())] }).await.unwrap();
        transaction.id
    });
    let read_record = |network: &PaymentCluster, address: &str| {
        let method = mesa_api::methods::GetTransaction { id };
        let read = async { Connection::connect(address).await?.read(&method, ReadOptions::FINALIZED).await };
        network.runtime.block_on(read).ok().and_then(|response| response.value)
    };
    let (start_time, archive_address) = (Instant::now(), archive.get_address());
    let expected = loop {
        if let Some(record) = read_record(&network, &archive_address) {
            break record;
        }
        assert!(start_time.elapsed() < WAIT_TIMEOUT);
        std::thread::sleep(Duration::from_millis(25));
    };
    let read_block = |network: &PaymentCluster, index| {
        let method = GetRawBlocks { first_height: expected.height, limit: Some(1), omit_receipts: false };
        let address = network.cluster.get_rpc_address(index);
        network.runtime.block_on(async {
            Connection::connect(&address).await?.read(&method, ReadOptions::CONFIRMED).await
        })
    };
    for index in 0..VALIDATOR_COUNT {
        network.wait_for_log_line(index, "the stored receipts of block");
        assert!(read_block(&network, index).is_err());
    }

    // The fault ends with its process, and no peer has the right receipts before the replay.
    network.cluster.kill_all().unwrap();
    network.cluster.start_stopped().unwrap();
    network.cluster.wait_until_ready().unwrap();
    for index in 0..VALIDATOR_COUNT {
        network.wait_for_blocks(index, 100);
        network.cluster.wait_until_status(index, |status| !status.is_repairing).unwrap();
        assert_eq!(read_record(&network, &network.cluster.get_rpc_address(index)).as_ref(), Some(&expected));
        read_block(&network, index).unwrap();
    }
}

#[test]
fn a_new_archive_takes_pruned_blocks_but_no_abandoned_ones_from_a_halted_archive() {
    let mut old_archive = Archive::new();
    let archive_addresses = vec![old_archive.get_address()];
    let tuning = Tuning { history_retention_blocks: Some(100), archive_addresses, ..build_tuning() };
    let cluster = LocalCluster::create(PROGRAM, TestNetwork { tuning, ..TestNetwork::new_local(1) });
    let mut network = PaymentCluster::resume(cluster.unwrap(), Vec::new());
    old_archive.start_process(&network.cluster, &[]);
    network.confirm_payments(0);
    let (data_path, backup_path) = (network.get_data_path(0), old_archive.get_path("validator"));
    let height = network.get_last_payment_height();
    network.cluster.wait_until_status(0, |_| read_first_stored_height(&data_path) > height).unwrap();
    network.cluster.kill_all().unwrap();
    copy_directory(&data_path, &backup_path);

    // The only validator returns to its backup, which abandons these blocks as a restart would.
    network.cluster.start_stopped().unwrap();
    network.cluster.wait_until_ready().unwrap();
    network.wait_for_blocks(0, 100);
    let abandoned_height = network.cluster.wait_until_status(0, |_| true).unwrap().confirmed_height;
    old_archive.wait_until_status(&network, |status| status.confirmed_height >= abandoned_height);
    network.cluster.kill_all().unwrap();
    std::fs::remove_dir_all(&data_path).unwrap();
    copy_directory(&backup_path, &data_path);
    network.cluster.start_stopped().unwrap();
    network.cluster.wait_until_ready().unwrap();
    old_archive.wait_until_status(&network, |status| status.node.readiness == Readiness::Halted);

    let mut new_archive = Archive::new();
    new_archive.start_process(&network.cluster, &[old_archive.get_address()]);
    let status =
        new_archive.wait_until_status(&network, |status| status.node.readiness != Readiness::CatchingUp);
    assert_eq!(status.node.halt_reason, None);
    new_archive.assert_has_payments(&network);
}

#[test]
fn a_start_on_a_full_disk_prunes_the_blocks_that_an_archive_serves() {
    check_start_on_full_disk(FullDiskCase::PublicArchive);
}

#[test]
fn a_start_on_a_full_disk_authenticates_to_a_private_archive() {
    check_start_on_full_disk(FullDiskCase::PrivateArchive);
}

#[test]
fn a_start_on_a_full_disk_prunes_although_the_history_lacks_the_block_of_the_snapshot() {
    check_start_on_full_disk(FullDiskCase::SkippedBlocks);
}

#[derive(PartialEq)]
enum FullDiskCase {
    PublicArchive,
    PrivateArchive,
    /// The history ends below the snapshot, as after a state sync.
    SkippedBlocks,
}

/// Removes the volume that has the block of the newest snapshot, and the later ones.
fn remove_volumes_from_snapshot(data_path: &Path) {
    let snapshot_path = list_files(&data_path.join("snapshots"), "snapshot").pop().unwrap();
    let snapshot_height = mesa_storage::SnapshotHeader::read(&snapshot_path).unwrap().height;
    let names = std::fs::read_dir(data_path.join("history")).unwrap().map(|entry| entry.unwrap().file_name());
    let heights =
        std::collections::BTreeSet::from_iter(names.filter_map(|name| name.to_str()?.parse::<u64>().ok()));
    for height in heights.range(heights.range(..=snapshot_height).last().unwrap()..) {
        std::fs::remove_dir_all(data_path.join(format!("history/{height:016}"))).unwrap();
    }
}

/// A file size limit stands in for the full disk, so the first write of the log fails.
fn check_start_on_full_disk(case: FullDiskCase) {
    let is_private = case == FullDiskCase::PrivateArchive;
    // The first listed archive never runs, so the expired blocks accumulate.
    let (absent_archive, mut archive) = (Archive::new(), Archive::new());
    let archive_addresses = vec![absent_archive.get_address()];
    let tuning = Tuning { history_retention_blocks: Some(100), archive_addresses, ..build_tuning() };
    let cluster = LocalCluster::create(PROGRAM, TestNetwork { tuning, ..TestNetwork::new_local(1) });
    let mut network = PaymentCluster::resume(cluster.unwrap(), Vec::new());
    let (data_path, config_path) =
        (network.get_data_path(0), network.cluster.get_directory().get_config_path(0));
    archive.start_process(&network.cluster, &[]);
    let has_expired_blocks = |_: &_| {
        let oldest = list_files(&data_path.join("snapshots"), "snapshot").into_iter().next();
        oldest
            .and_then(|path| mesa_storage::SnapshotHeader::read(&path).ok())
            .is_some_and(|header| header.height > 200)
    };
    let height = network.cluster.wait_until_status(0, has_expired_blocks).unwrap().finalized_height;
    archive.wait_until_status(&network, |status| status.finalized_height >= height);
    network.cluster.kill_all().unwrap();
    archive.kill_process();
    let text = std::fs::read_to_string(&config_path).unwrap();
    std::fs::write(&config_path, text.replace(&absent_archive.get_address(), &archive.get_address()))
        .unwrap();

    // Unlike a full disk, the limit also refuses the overwrite with which a start syncs the killed process's last batch.
    let chain_id = network.cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    mesa_storage::BlockLog::open(&mesa_storage::DataDirectory::open(&data_path, chain_id).unwrap(), 0)
        .unwrap();
    if case == FullDiskCase::SkippedBlocks {
        remove_volumes_from_snapshot(&data_path);
    }
    let run_on_full_disk = || {
        let mut command = Command::new("sh");
        command.args(["-c", r#"trap '' XFSZ; ulimit -f 8; exec "$0" validator --config "$1""#, PROGRAM]);
        command.arg(&config_path).stderr(std::process::Stdio::piped());
        let output = spawn_child(command).unwrap().wait_with_output().unwrap();
        let log = String::from_utf8(output.stderr).unwrap();
        assert!(log.contains("too large") && !log.contains("needs an access token"), "{log}");
        println!("{log}");
    };
    run_on_full_disk();
    assert_eq!(read_first_stored_height(&data_path), 1, "no archive has answered");

    let address = archive.get_address();
    archive.is_private = is_private;
    archive.start_process(&network.cluster, &[]);
    archive.wait_until_status(&network, |status| {
        // This process has no token, so only the validator can tell when a private archive serves its blocks.
        if is_private {
            run_on_full_disk();
            return read_first_stored_height(&data_path) > 1;
        }
        let method = GetRawBlocks { first_height: 1, limit: Some(1), omit_receipts: true };
        let options = ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS);
        let read = async { Connection::connect(&address).await?.read(&method, options).await };
        status.finalized_height > 200 && network.runtime.block_on(read).is_ok()
    });
    run_on_full_disk();
    assert!(
        read_first_stored_height(&data_path) > 1,
        "the validator exited before it pruned archived blocks"
    );
    // No peer has the skipped blocks, so the validator would stay `repairing`.
    if case == FullDiskCase::SkippedBlocks {
        return;
    }
    network.cluster.start_stopped().unwrap();
    network.cluster.wait_until_ready().unwrap();
    network.confirm_payments(0);
}

#[test]
fn a_restore_refuses_a_new_archive_that_has_reached_only_a_lagging_source() {
    let (mut network, mut lagging_archive) = (PaymentCluster::start(build_tuning()), Archive::new());
    network.confirm_payments(0);
    lagging_archive.start_process(&network.cluster, &[]);
    lagging_archive.assert_has_payments(&network);
    lagging_archive.kill_process();
    let height = network.get_last_payment_height();
    network.confirm_payments(0);
    network.cluster.kill_all().unwrap();

    let mut new_archive = Archive::new();
    lagging_archive.start_process(&network.cluster, &[]);
    lagging_archive.wait_until_status(&network, |status| status.confirmed_height >= height);
    new_archive.extra_settings = format_trusted_results(&network, &lagging_archive.get_address());
    new_archive.start_process(&network.cluster, &[lagging_archive.get_address()]);
    new_archive.wait_until_status(&network, |status| status.confirmed_height >= height);
    new_archive.kill_process();
    let message = find_restore_error(&new_archive, "refused").expect("the log lacks finalized payments");
    assert!(message.contains("--accept-height"), "{message}");
}

#[test]
fn a_replay_from_the_genesis_reads_a_repaired_block_from_the_history() {
    let cluster =
        LocalCluster::create(PROGRAM, TestNetwork { tuning: build_tuning(), ..TestNetwork::new_local(1) });
    let (mut network, mut archive) = (PaymentCluster::resume(cluster.unwrap(), Vec::new()), Archive::new());
    archive.start_process(&network.cluster, &[]);
    network.confirm_payments(0);
    let (height, snapshot_path) = (network.get_last_payment_height(), archive.get_path("data/snapshots"));
    archive.wait_until_status(&network, |_| {
        let oldest = list_files(&snapshot_path, "snapshot").into_iter().next();
        oldest
            .and_then(|path| mesa_storage::SnapshotHeader::read(&path).ok())
            .is_some_and(|header| header.height > height + 100)
    });
    archive.kill_process();
    let transaction = network.get_last_transaction();
    corrupt_file(&list_files(&archive.get_path("data/log"), "segment")[0], |bytes| {
        bytes.windows(32).position(|window| window == &transaction[transaction.len() - 32..]).unwrap()
    });
    archive.start_process(&network.cluster, &[]);
    archive.wait_until_status(&network, |_| true);
    let method = GetRawBlocks { first_height: height, limit: Some(1), omit_receipts: false };
    let is_readable = || archive.read_value(&network, &method, ReadOptions::CONFIRMED).is_ok();
    let start_time = Instant::now();
    while !is_readable() {
        assert!(start_time.elapsed() < WAIT_TIMEOUT);
        std::thread::sleep(Duration::from_millis(25));
    }
    archive.assert_has_payments(&network);
    let last_height = archive.wait_until_status(&network, |_| true).confirmed_height;
    // The blocks are readable before they are durable, which this line follows.
    let log_path = archive.get_path("log");
    archive.wait_until_status(&network, |_| {
        std::fs::read_to_string(&log_path).unwrap().contains("history repaired")
    });
    archive.kill_process();
    network.cluster.kill_all().unwrap();

    std::fs::remove_dir_all(snapshot_path).unwrap();
    if let Some(message) = find_restore_error(&archive, "restored") {
        let offered_height: u64 =
            message.trim_end().rsplit_once("--accept-height ").unwrap().1.parse().unwrap();
        assert!(offered_height >= last_height, "{message}");
    }
    archive.start_process(&network.cluster, &[]);
    archive.wait_until_status(&network, |status| status.confirmed_height >= last_height);
}
