//! An archive that meets blocks which the restart procedure of an earlier build has abandoned.

use std::sync::atomic::{AtomicU64, Ordering};

use mesa_client::api::RawBlock;
use mesa_client::api::methods::GetBlock;
use mesa_testnet::ChainParameters;

use super::forged_reports::proxy::{Faults, Proxy};
use super::history_loss::{find_restore_error, read_first_stored_height};
use super::retired_keys::deny_first_page;
use super::*;
use crate::replacement::{schedule_change, wait_for_set};

/// A network of one validator, whose data directory is copied and replaced to fork the chain as a restart would.
struct ForkedNetwork {
    network: PaymentCluster,
    /// It has followed the abandoned chain, and is stopped.
    old_archive: Archive,
    /// A height at which the two chains differ.
    forked_height: u64,
    /// The height of `old_archive`.
    abandoned_height: u64,
}

impl ForkedNetwork {
    /// Leaves the validator stopped on the current chain, which is shorter than the abandoned one. `archive` has
    /// followed that chain if it is given, and is stopped.
    fn create(tuning: Tuning, archive: Option<&mut Archive>) -> Self {
        let cluster = LocalCluster::create(PROGRAM, TestNetwork { tuning, ..TestNetwork::new_local(1) });
        Self::fork_cluster(cluster.unwrap(), archive)
    }

    fn fork_cluster(cluster: LocalCluster, mut archive: Option<&mut Archive>) -> Self {
        let (mut network, mut old_archive) = (PaymentCluster::resume(cluster, Vec::new()), Archive::new());
        let [data_path, shared_path, current_path] =
            [network.get_data_path(0), old_archive.get_path("shared"), old_archive.get_path("current")];
        network.confirm_payments(0);
        network.cluster.kill_all().unwrap();
        copy_directory(&data_path, &shared_path);

        resume_validator(&mut network);
        network.wait_for_blocks(0, 50);
        network.confirm_payments(0);
        let forked_height = network.get_last_payment_height();
        let mut current_height = forked_height;
        if let Some(archive) = &mut archive {
            archive.start_process(&network.cluster, &[]);
            archive.assert_has_payments(&network);
        }
        network.cluster.kill_all().unwrap();
        if let Some(archive) = archive {
            wait_until_sources_fail(archive, &network);
            current_height = archive.wait_until_status(&network, |_| true).confirmed_height;
            archive.kill_process();
        }
        std::fs::rename(&data_path, &current_path).unwrap();

        std::fs::rename(&shared_path, &data_path).unwrap();
        resume_validator(&mut network);
        old_archive.start_process(&network.cluster, &[]);
        // A new archive's log counts as complete only once it has been current.
        let status =
            old_archive.wait_until_status(&network, |status| status.node.readiness == Readiness::Ready);
        let min_height = current_height.max(status.confirmed_height) + 100;
        old_archive.wait_until_status(&network, |status| status.finalized_height > min_height);
        network.cluster.kill_all().unwrap();
        let abandoned_height = old_archive.wait_until_status(&network, |_| true).confirmed_height;
        old_archive.kill_process();
        std::fs::remove_dir_all(&data_path).unwrap();
        std::fs::rename(&current_path, &data_path).unwrap();
        Self { network, old_archive, forked_height, abandoned_height }
    }
}

fn resume_validator(network: &mut PaymentCluster) {
    network.cluster.start_stopped().unwrap();
    network.cluster.wait_until_ready().unwrap();
}

/// Waits until `archive` reports anew that no source has its blocks, and asserts that it has not halted.
fn wait_until_sources_fail(archive: &mut Archive, network: &PaymentCluster) {
    let log_path = archive.get_path("log");
    let count_failures = || std::fs::read_to_string(&log_path).unwrap().matches("no source supplies").count();
    let previous_count = count_failures();
    let status = archive.wait_until_status(network, |status| {
        status.node.halt_reason.is_some() || count_failures() > previous_count
    });
    assert_eq!(status.node.halt_reason, None);
}

fn wait_until_halted(archive: &mut Archive, network: &PaymentCluster) -> Status {
    archive.wait_until_status(network, |status| status.node.readiness == Readiness::Halted)
}

#[test]
fn an_archive_halts_instead_of_serving_abandoned_blocks_as_current() {
    let (mut network, mut archive) = (start_unequal_validators(), Archive::new());
    let (data_path, shared_path) = (network.get_data_path(0), archive.get_path("shared"));
    network.cluster.kill_all().unwrap();
    copy_directory(&data_path, &shared_path);
    resume_validator(&mut network);
    network.confirm_payments(0);
    archive.start_process(&network.cluster, &[]);
    archive.assert_has_payments(&network);
    let min_height = network.get_last_payment_height() + 300;
    archive.wait_until_status(&network, |status| status.finalized_height >= min_height);
    network.cluster.kill_all().unwrap();
    std::fs::remove_dir_all(&data_path).unwrap();
    std::fs::rename(&shared_path, &data_path).unwrap();
    network.cluster.wipe_validator(1).unwrap();
    resume_validator(&mut network);
    network.wait_for_blocks(0, 1);

    let result = archive.read_value(&network, &GetBalance { account: BOB_USD }, ReadOptions::FINALIZED);
    assert!(result.is_err(), "{result:?}");
    wait_until_halted(&mut archive, &network);
}

#[test]
fn neither_a_repair_nor_a_refill_takes_abandoned_blocks_at_pruned_heights() {
    let (mut archive, mut other_archive) = (Archive::new(), Archive::new());
    let archive_addresses = vec![archive.get_address(), other_archive.get_address()];
    let tuning = Tuning { history_retention_blocks: Some(100), archive_addresses, ..build_tuning() };
    let ForkedNetwork { mut network, mut old_archive, forked_height, abandoned_height } =
        ForkedNetwork::create(tuning, None);
    resume_validator(&mut network);
    for archive in [&mut old_archive, &mut archive, &mut other_archive] {
        archive.start_process(&network.cluster, &[]);
    }
    wait_until_halted(&mut old_archive, &network);
    let data_path = network.get_data_path(0);
    let is_pruned = |_: &_| read_first_stored_height(&data_path) > abandoned_height + 100;
    network.cluster.wait_until_status(0, is_pruned).unwrap();
    let read_id = |archive: &Archive| {
        let options = ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS);
        archive
            .read_value(&network, &GetBlock { height: Some(forked_height) }, options)
            .ok()
            .map(|block| block.id)
    };
    let (abandoned_id, current_id) = (read_id(&old_archive).unwrap(), read_id(&archive).unwrap());
    assert_ne!(abandoned_id, current_id);

    let sources = [old_archive.get_address(), other_archive.get_address()];
    for lost_path in ["data/history", "data"] {
        archive.kill_process();
        std::fs::remove_dir_all(archive.get_path(lost_path)).unwrap();
        archive.start_process(&network.cluster, &sources[..1]);
        wait_until_sources_fail(&mut archive, &network);
        assert_ne!(read_id(&archive), Some(abandoned_id), "after the loss of {lost_path}");
        archive.kill_process();
        archive.start_process(&network.cluster, &sources);
        archive.assert_has_payments(&network);
        assert_eq!(read_id(&archive), Some(current_id));
    }
}

#[test]
fn a_restore_refuses_an_archive_that_has_halted_on_an_abandoned_chain() {
    let ForkedNetwork { mut network, mut old_archive, .. } = ForkedNetwork::create(build_tuning(), None);
    resume_validator(&mut network);
    old_archive.start_process(&network.cluster, &[]);
    wait_until_halted(&mut old_archive, &network);
    network.cluster.kill_all().unwrap();
    old_archive.kill_process();
    let message = find_restore_error(&old_archive, "restored").expect("the restore used the abandoned chain");
    assert!(message.contains("a restart has abandoned") && message.contains("--accept-height"), "{message}");
    old_archive.start_process(&network.cluster, &[]);
    assert_eq!(old_archive.wait_until_status(&network, |_| true).node.readiness, Readiness::Halted);

    // Nor does a new archive copy that chain while no validator can contradict it.
    let mut new_archive = Archive::new();
    new_archive.start_process(&network.cluster, &[old_archive.get_address()]);
    wait_until_sources_fail(&mut new_archive, &network);
    assert_eq!(new_archive.wait_until_status(&network, |_| true).confirmed_height, 0);
}

#[test]
fn a_source_with_a_longer_abandoned_chain_halts_no_archive_during_an_outage() {
    let mut archive = Archive::new();
    let ForkedNetwork { mut network, mut old_archive, .. } =
        ForkedNetwork::create(build_tuning(), Some(&mut archive));
    old_archive.start_process(&network.cluster, &[]);
    let sources = [old_archive.get_address()];
    archive.start_process(&network.cluster, &sources);
    wait_until_sources_fail(&mut archive, &network);

    resume_validator(&mut network);
    wait_until_halted(&mut old_archive, &network);
    archive.assert_has_payments(&network);
    network.cluster.kill_all().unwrap();
    wait_until_sources_fail(&mut archive, &network);
}

/// Validator 0 is a quorum alone in the genesis set, and has half of the stake in the abandoned one.
#[test]
fn an_archive_halts_although_its_abandoned_blocks_have_started_another_set() {
    let (mut network, mut archive) = (start_unequal_validators(), Archive::new());
    let (data_path, shared_path) = (network.get_data_path(0), archive.get_path("shared"));
    network.cluster.kill_all().unwrap();
    copy_directory(&data_path, &shared_path);
    resume_validator(&mut network);
    archive.start_process(&network.cluster, &[]);
    schedule_change(&network.cluster, "change", "--stake 1=7000", &[0]);
    let start_slot = wait_for_set(&mut network.cluster, 1);
    let min_slot = Slot(start_slot.0 + 100);
    archive.wait_until_status(&network, |status| status.finalized_slot > min_slot);
    archive.kill_process();
    network.cluster.kill_all().unwrap();

    std::fs::remove_dir_all(&data_path).unwrap();
    std::fs::rename(&shared_path, &data_path).unwrap();
    network.cluster.wipe_validator(1).unwrap();
    network.cluster.restart_validator(0).unwrap();
    for slot in (0..min_slot.0).step_by(200).chain([min_slot.0]) {
        network.cluster.wait_until_status(0, |status| status.finalized_slot.0 > slot).unwrap();
    }
    archive.start_process(&network.cluster, &[]);
    wait_until_halted(&mut archive, &network);
}

/// Starts two validators. Validator 0 is a quorum alone, and validator 1 has under 1/3 of the stake.
fn start_unequal_validators() -> PaymentCluster {
    start_with_dominant_validator(2, build_tuning())
}

fn start_with_dominant_validator(validator_count: usize, tuning: Tuning) -> PaymentCluster {
    let parameters =
        ChainParameters { slot_duration_ms: Some(5), epoch_length_windows: Some(16), ..Default::default() };
    let layout = TestNetwork {
        stakes: vec![7_000, 1_000],
        parameters,
        tuning,
        ..TestNetwork::new_local(validator_count)
    };
    PaymentCluster::resume(LocalCluster::create(PROGRAM, layout).unwrap(), Vec::new())
}

/// Removes validator 0, and returns the new set once `archive` has finalized a block of it.
fn remove_first_validator(network: &PaymentCluster, archive: &mut Archive) -> mesa_types::ValidatorSet {
    schedule_change(&network.cluster, "removal", "--remove 0", &[0]);
    let data_path = archive.get_path("data");
    let read_set = || Some(mesa_storage::read_set_proofs(&data_path).unwrap().first()?.set.clone());
    archive.wait_until_status(network, |status| {
        read_set().is_some_and(|set| status.finalized_slot > set.start_slot)
    });
    read_set().unwrap()
}

/// Starts a proxy of validator `index` that serves no page from height 1, like a validator that has pruned.
fn start_pruned_proxy(network: &PaymentCluster, index: usize) -> Proxy {
    let proxy = Proxy::start(&network.cluster.get_rpc_address(index), None);
    proxy.set_faults(Faults {
        response_alteration: Some(("getRawBlocks", deny_first_page)),
        ..Faults::default()
    });
    proxy
}

#[test]
fn a_new_archive_takes_shared_blocks_from_a_halted_one_after_the_genesis_quorum_has_retired() {
    let (mut network, mut old_archive) = (start_unequal_validators(), Archive::new());
    old_archive.start_process(&network.cluster, &[]);
    network.confirm_payments(0);
    let set = remove_first_validator(&network, &mut old_archive);
    let (data_path, shared_path) = (network.get_data_path(1), old_archive.get_path("shared"));
    network.cluster.kill_all().unwrap();
    copy_directory(&data_path, &shared_path);
    network.cluster.restart_validator(1).unwrap();
    let is_ready = |status: &Status| status.node.readiness == Readiness::Ready;
    let abandoned_height = network.cluster.wait_until_status(1, is_ready).unwrap().confirmed_height + 100;
    old_archive.wait_until_status(&network, |status| status.finalized_height >= abandoned_height);
    network.cluster.kill_all().unwrap();
    std::fs::remove_dir_all(&data_path).unwrap();
    std::fs::rename(&shared_path, &data_path).unwrap();
    network.cluster.restart_validator(1).unwrap();
    wait_until_halted(&mut old_archive, &network);

    let proxy = start_pruned_proxy(&network, 1);
    let (mut archive, sources) = (Archive::new(), [old_archive.get_address()]);
    let validator_addresses = [network.cluster.get_rpc_address(0), proxy.address.clone()];
    // Only half of the listed validators answer, so the archive needs `trusted_set`.
    archive.start_with_validators(&network.cluster, &validator_addresses, &sources);
    let log_path = archive.get_path("log");
    let status = archive.wait_until_status(&network, |_| {
        std::fs::read_to_string(&log_path).unwrap().contains("set trusted_set")
    });
    assert_eq!(status.confirmed_height, 0);
    archive.kill_process();
    archive.extra_settings = format!("trusted_set = '{}'\n", set.compute_hash());
    archive.start_with_validators(&network.cluster, &validator_addresses, &sources);
    archive.assert_has_payments(&network);
}

static FIRST_CONFIRMATION_SLOT: AtomicU64 = AtomicU64::new(0);

/// Removes the confirmations of the blocks below `FIRST_CONFIRMATION_SLOT` from `page`.
fn remove_early_confirmations(page: &mut serde_json::Value) {
    let mut blocks: Vec<RawBlock> = serde_json::from_value(page.take()).unwrap();
    for block in &mut blocks {
        if block.header.slot.0 < FIRST_CONFIRMATION_SLOT.load(Ordering::SeqCst) {
            block.confirmation = None;
        }
    }
    *page = serde_json::to_value(blocks).unwrap();
}

#[test]
fn a_new_archive_takes_shared_blocks_whose_first_confirmation_is_of_an_abandoned_set() {
    let (mut network, mut old_archive) = (start_unequal_validators(), Archive::new());
    let (data_path, shared_path) = (network.get_data_path(0), old_archive.get_path("shared"));
    network.confirm_payments(0);
    let height = network.get_last_payment_height();
    network.cluster.wait_until_status(0, |status| status.finalized_height >= height).unwrap();
    network.cluster.kill_all().unwrap();
    copy_directory(&data_path, &shared_path);
    resume_validator(&mut network);
    old_archive.start_process(&network.cluster, &[]);
    let set = remove_first_validator(&network, &mut old_archive);
    network.cluster.kill_all().unwrap();
    std::fs::remove_dir_all(&data_path).unwrap();
    std::fs::rename(&shared_path, &data_path).unwrap();
    network.cluster.restart_validator(0).unwrap();
    network.cluster.wait_until_status(0, |status| status.node.readiness == Readiness::Ready).unwrap();
    network.wait_for_blocks(0, 20);

    FIRST_CONFIRMATION_SLOT.store(set.start_slot.0, Ordering::SeqCst);
    let (validator, source) =
        (start_pruned_proxy(&network, 0), Proxy::start(&old_archive.get_address(), None));
    source.set_faults(Faults {
        alteration: Some(("getRawBlocks", remove_early_confirmations)),
        ..Faults::default()
    });
    let mut archive = Archive::new();
    let [validator_addresses, source_addresses] = [&validator, &source].map(|proxy| [proxy.address.clone()]);
    archive.start_with_validators(&network.cluster, &validator_addresses, &source_addresses);
    archive.assert_has_payments(&network);
    assert_has_no_set_proof(&archive);
}

fn assert_has_no_set_proof(archive: &Archive) {
    assert_eq!(mesa_storage::read_set_proofs(&archive.get_path("data")).unwrap(), []);
    assert!(!archive.read_log().contains("stored a new validator set"));
}

static ABANDONED_PROOF: std::sync::OnceLock<Vec<u8>> = std::sync::OnceLock::new();

fn add_abandoned_proof(proofs: &mut serde_json::Value) {
    *proofs = serde_json::json!([Base64(ABANDONED_PROOF.get().unwrap().clone().into())]);
}

fn invalidate_confirmations(response: &mut serde_json::Value) {
    let Ok(mut blocks) = serde_json::from_value::<Vec<RawBlock>>(response["result"]["value"].clone()) else {
        return;
    };
    for confirmation in blocks.iter_mut().filter_map(|block| block.confirmation.as_mut()) {
        confirmation.0.vote.root_id.0[0] ^= 1;
    }
    response["result"]["value"] = serde_json::json!(blocks);
}

/// Its confirmations do not verify with the genesis set, so the archive asks that source for proofs.
#[test]
fn a_new_archive_takes_no_proof_of_a_set_that_its_blocks_have_not_scheduled() {
    let (mut network, mut archive) = (start_unequal_validators(), Archive::new());
    let (data_path, shared_path) = (network.get_data_path(0), archive.get_path("shared"));
    network.cluster.kill_all().unwrap();
    copy_directory(&data_path, &shared_path);
    resume_validator(&mut network);
    schedule_change(&network.cluster, "change", "--stake 1=7000", &[0]);
    let read_proof = || mesa_storage::read_set_proofs(&data_path).unwrap().pop();
    network.cluster.wait_until_status(0, |_| read_proof().is_some()).unwrap();
    network.cluster.kill_all().unwrap();
    ABANDONED_PROOF.set(read_proof().unwrap().encode()).unwrap();
    std::fs::remove_dir_all(&data_path).unwrap();
    std::fs::rename(&shared_path, &data_path).unwrap();
    network.cluster.wipe_validator(1).unwrap();
    resume_validator(&mut network);
    network.confirm_payments(0);

    let proxy = Proxy::start(&network.cluster.get_rpc_address(0), None);
    let faults = Faults { alteration: Some(("getSetProofs", add_abandoned_proof)), ..Faults::default() };
    proxy.set_faults(Faults {
        response_alteration: Some(("getRawBlocks", invalidate_confirmations)),
        ..faults
    });
    archive.start_with_validators(&network.cluster, std::slice::from_ref(&proxy.address), &[]);
    let log_path = archive.get_path("log");
    archive.wait_until_status(&network, |_| {
        std::fs::read_to_string(&log_path).unwrap().contains("its confirmation is invalid")
    });
    proxy.set_faults(faults);
    archive.assert_has_payments(&network);
    assert_has_no_set_proof(&archive);
}

#[test]
fn a_validator_that_catches_up_drops_an_abandoned_set_that_its_members_contradict() {
    check_catch_up_from_outdated_peer(false);
}

#[test]
#[should_panic(expected = "the abandoned set stalls the validator")]
fn known_issue_a_validator_that_catches_up_finalizes_an_abandoned_set() {
    check_catch_up_from_outdated_peer(true);
}

/// Validator 2 has missed the restart, and validator 1 starts on an empty directory. It takes that peer's set proof, and
/// if `takes_blocks` also its blocks.
fn check_catch_up_from_outdated_peer(takes_blocks: bool) {
    let tuning =
        Tuning { history_retention_blocks: Some(100), prunes_without_archive: true, ..build_tuning() };
    let mut network = start_with_dominant_validator(3, tuning);
    let data_paths = [0, 1, 2].map(|index| network.get_data_path(index));
    let has_proof = |index: usize| !mesa_storage::read_set_proofs(&data_paths[index]).unwrap().is_empty();
    let shared_path = data_paths[0].with_file_name("shared");
    network.cluster.kill_all().unwrap();
    copy_directory(&data_paths[0], &shared_path);
    resume_validator(&mut network);
    schedule_change(&network.cluster, "change", "--stake 1=7000", &[0]);
    let start_slot = wait_for_set(&mut network.cluster, 1);
    network.cluster.wait_until_status(2, |_| has_proof(2)).unwrap();
    let proof_slot = mesa_storage::read_set_proofs(&data_paths[2]).unwrap()[0].confirmation.vote.slot;
    if takes_blocks {
        network.cluster.wait_until_status(2, |status| status.finalized_slot.0 > proof_slot.0 + 64).unwrap();
    }
    network.cluster.kill_all().unwrap();
    std::fs::remove_dir_all(&data_paths[0]).unwrap();
    std::fs::rename(&shared_path, &data_paths[0]).unwrap();
    network.cluster.restart_validator(0).unwrap();
    for slot in (0..start_slot.0 + 800).step_by(100) {
        network.cluster.wait_until_status(0, |status| status.finalized_slot.0 > slot).unwrap();
    }

    let genesis = network.cluster.get_directory().read_genesis().unwrap();
    let trusted_set = mesa_types::ValidatorSet::from_genesis(&genesis).compute_hash().to_string();
    network.cluster.wipe_validator(1).unwrap();
    network.cluster.kill_validator(0).unwrap();
    if takes_blocks {
        network.cluster.restart_validator(2).unwrap();
        network.cluster.wait_until_status(2, |_| true).unwrap();
    }
    let mut command = Command::new(PROGRAM);
    command.args(["validator", "--trusted-set", &trusted_set, "--config"]);
    command.arg(network.cluster.get_directory().get_config_path(1)).stderr(std::process::Stdio::null());
    let mut child = spawn_child(command).unwrap();
    let address = network.cluster.get_rpc_address(1);
    let is_listening = (0..9_000).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(10));
        std::net::TcpStream::connect(&address).is_ok()
    });
    child.kill().and_then(|()| child.wait()).unwrap();
    assert!(is_listening, "validator 1 has not started within 90 s");

    if takes_blocks {
        network.cluster.restart_validator(1).unwrap();
        network.cluster.wait_until_status(1, |status| status.finalized_slot >= proof_slot).unwrap();
        network.cluster.kill_validator(2).unwrap();
        network.cluster.restart_validator(0).unwrap();
        (0..8).for_each(|_| network.wait_for_blocks(0, 100));
        let status = network.cluster.wait_until_status(1, |_| true).unwrap();
        return assert!(
            status.confirmed_slot.0 > start_slot.0 + 1_000,
            "the abandoned set stalls the validator"
        );
    }
    // A running validator 2 could also supply its blocks, so the test transfers the proof.
    let proofs = mesa_storage::read_set_proofs(&data_paths[2]).unwrap();
    mesa_storage::write_set_proofs(&data_paths[1], &proofs).unwrap();
    [0, 1].into_iter().for_each(|index| network.cluster.restart_validator(index).unwrap());
    network.cluster.wait_until_status(1, |status| status.confirmed_slot > start_slot).unwrap();
    assert!(!has_proof(1), "validator 1 keeps the proof of the abandoned set");
}

#[test]
fn a_directory_that_an_earlier_build_marked_as_abandoned_stays_halted() {
    let (mut network, mut archive) = (start_unequal_validators(), Archive::new());
    archive.start_process(&network.cluster, &[]);
    network.confirm_payments(0);
    archive.assert_has_payments(&network);
    for content in [r#"{"format_version":1,"reason":"a quorum confirmed a block at height 9"}"#, ""] {
        archive.kill_process();
        std::fs::write(archive.get_path("data/abandoned-chain"), content).unwrap();
        archive.start_process(&network.cluster, &[]);
        let reason = archive.wait_until_status(&network, |_| true).node.halt_reason.unwrap();
        assert!(reason.contains("abandoned-chain"), "{reason}");
        archive.read_value(&network, &GetBalance { account: BOB_USD }, ReadOptions::CONFIRMED).unwrap_err();
    }
}

#[test]
fn an_archive_copies_no_abandoned_blocks_while_no_validator_answers() {
    let ForkedNetwork { mut network, mut old_archive, forked_height, .. } =
        ForkedNetwork::create(build_tuning(), None);
    let mut archive = Archive::new();
    old_archive.start_process(&network.cluster, &[]);
    old_archive.wait_until_status(&network, |status| status.finalized_height >= forked_height);
    archive.start_process(&network.cluster, &[old_archive.get_address()]);
    let log_path = archive.get_path("log");
    archive.wait_until_status(&network, |_| {
        std::fs::read_to_string(&log_path).unwrap().contains("set trusted_set")
    });
    assert_eq!(archive.wait_until_status(&network, |_| true).confirmed_height, 0);

    resume_validator(&mut network);
    archive.assert_has_payments(&network);
    let (method, options) =
        (GetBlock { height: Some(forked_height) }, ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS));
    let actual = archive.read_value(&network, &method, options).unwrap().id;
    network.assert_has_payments(0);
    let read_block = async {
        Connection::connect(&network.cluster.get_rpc_address(0)).await?.read(&method, options).await
    };
    let expected = network.runtime.block_on(read_block).unwrap().value.id;
    assert_eq!(actual, expected, "the new archive serves an abandoned block");
}

#[test]
fn a_restore_warns_about_an_archive_that_has_seen_only_the_abandoned_chain() {
    // Only a chain with a version 1 genesis can have run the restart procedure.
    let mut cluster =
        LocalCluster::create(PROGRAM, TestNetwork { tuning: build_tuning(), ..TestNetwork::new_local(1) })
            .unwrap();
    let directory = cluster.get_directory().clone();
    let genesis =
        mesa_types::Genesis { version: 1, rules_version: None, ..directory.read_genesis().unwrap() };
    let mut snapshot = mesa_storage::Snapshot::read(&directory.get_snapshot_path()).unwrap();
    snapshot.header = mesa_storage::SnapshotHeader::from_genesis(&genesis);
    snapshot.write(&directory.get_snapshot_path()).unwrap();
    std::fs::write(directory.get_genesis_path(), serde_json::to_vec(&genesis).unwrap()).unwrap();
    cluster.wipe_validator(0).unwrap();
    mesa_validator::initialize_data_directory(cluster.get_config(0)).unwrap();
    let forked = ForkedNetwork::fork_cluster(cluster, None);
    let message =
        find_restore_error(&forked.old_archive, "restored").expect("the restore used the abandoned chain");
    assert!(message.contains("abandoned"), "{message}");
}
