//! Log damage that a start is the first to find.

use mesa_client::api::methods::GetBalance;
use mesa_storage::{BlockLog, DataDirectory, LogRecord, StoredSafetyState};

use super::*;

/// Changes a byte of the last copy of `content` in the log of validator `index`.
fn damage_record(network: &PaymentCluster, index: usize, content: &[u8]) {
    corrupt_file(&list_files(&network.get_data_path(index).join("log"), "segment")[0], |bytes| {
        bytes.windows(content.len()).rposition(|window| window == content).unwrap()
    });
}

#[test]
fn earlier_log_damage_and_one_lost_disk_do_not_halt_the_ledger() {
    let mut network = PaymentCluster::start(build_replay_tuning());
    network.confirm_payments(0);
    (0..VALIDATOR_COUNT).for_each(|index| network.wait_for_blocks(index, 100));
    network.cluster.kill_all().unwrap();
    damage_record(&network, 0, &network.get_last_transaction());
    network.cluster.wipe_validator(1).unwrap();
    network.cluster.start_stopped().unwrap();
    wait_for_history(&mut network, 0);
    network.assert_votes(0);
}

#[test]
fn three_logs_with_different_holes_and_one_lost_disk_resume_without_the_restart_procedure() {
    let mut network = PaymentCluster::start(build_replay_tuning());
    let payments = [0, 1, 2].map(|index| {
        network.confirm_payments(index);
        (0..3).for_each(|index| network.wait_for_blocks(index, 50));
        network.get_last_transaction()
    });
    network.cluster.kill_all().unwrap();
    (0..3).for_each(|index| damage_record(&network, index, &payments[index]));
    network.cluster.wipe_validator(3).unwrap();
    network.cluster.start_stopped().unwrap();
    (0..VALIDATOR_COUNT).for_each(|index| wait_for_history(&mut network, index));
    network.assert_votes(0);
}

#[test]
fn a_sole_validator_does_not_continue_below_a_hole_in_its_log() {
    let cluster = TestNetwork { tuning: build_replay_tuning(), ..TestNetwork::new_local(1) };
    let mut network = PaymentCluster::resume(LocalCluster::create(PROGRAM, cluster).unwrap(), Vec::new());
    network.confirm_payments(0);
    network.wait_for_blocks(0, 100);
    network.cluster.kill_all().unwrap();
    damage_record(&network, 0, &network.get_last_transaction());
    network.cluster.start_stopped().unwrap();
    network.wait_for_log_line(0, "continues in a new segment");
    for _ in 0..100 {
        let status = get_status(&mut network, 0);
        assert!(status.confirmed_height < network.get_last_payment_height(), "{status:?}");
        assert_ne!(status.node.readiness, Readiness::Ready);
        let read_balance = async {
            let connection = Connection::connect(&network.cluster.get_rpc_address(0)).await?;
            connection.read(&GetBalance { account: BOB_USD }, ReadOptions::CONFIRMED).await
        };
        let result = network.runtime.block_on(read_balance);
        assert!(result.is_err(), "{result:?}");
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
}

#[test]
fn a_log_that_keeps_its_state_without_its_last_acked_block_can_be_exported() {
    let mut network = PaymentCluster::start(build_replay_tuning());
    network.confirm_payments(0);
    (0..2).for_each(|index| network.wait_for_blocks(index, 20));
    network.cluster.kill_all().unwrap();
    [2, 3].into_iter().for_each(|index| network.cluster.wipe_validator(index).unwrap());

    // A later batch, such as that of a TIMEOUT, has the state again.
    let chain_id = network.cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    let directory = DataDirectory::open(&network.get_data_path(0), chain_id).unwrap();
    let (mut log, recovered) = BlockLog::open(&directory, 0).unwrap();
    let StoredSafetyState::Intact(state) = recovered.safety_state else { panic!("the state is lost") };
    log.append_records(&[LogRecord::SafetyState(state.clone())]).unwrap();
    let proposals = Vec::from_iter(recovered.records.filter_map(|record| match record.unwrap() {
        LogRecord::Proposal { bytes, .. } => Some(bytes),
        _ => None,
    }));
    drop(log);
    proposals.iter().rev().take(4).for_each(|bytes| damage_record(&network, 0, bytes));
    let actual = BlockLog::open_for_signer(&directory, 0).unwrap().1.safety_state;
    assert_eq!(actual, StoredSafetyState::Intact(state));
    drop(directory);

    network.try_recover(0, "export", "0.json").unwrap();
    network.restart_from_exports();
    network.cluster.start_stopped().unwrap();
    wait_for_history(&mut network, 0);
    network.assert_votes(0);
}

#[test]
fn a_block_that_only_an_unusable_signer_state_certifies_is_given_up_explicitly() {
    let mut network = PaymentCluster::start(build_replay_tuning());
    network.wait_for_blocks(0, 20);
    network.cluster.kill_all().unwrap();
    let chain_id = network.cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    let [source, target] = [0, 1].map(|index| network.get_data_path(index));
    (1..VALIDATOR_COUNT).for_each(|index| network.cluster.wipe_validator(index).unwrap());
    let (_, recovered) = BlockLog::open(&DataDirectory::open(&source, chain_id).unwrap(), 0).unwrap();
    let StoredSafetyState::Intact(state) = recovered.safety_state else { panic!("the state is lost") };
    // The log of validator 1 has the first proposals, a damaged batch, and a state with a higher certificate.
    let (mut log, _) = BlockLog::open(&DataDirectory::open(&target, chain_id).unwrap(), 0).unwrap();
    let is_proposal = |record: &LogRecord| matches!(record, LogRecord::Proposal { .. });
    let records = Vec::from_iter(recovered.records.map(Result::unwrap).filter(is_proposal).take(4));
    log.append_records(&records).unwrap();
    for bytes in [b"the damaged batch"[..].into(), state] {
        log.append_records(&[LogRecord::SafetyState(bytes)]).unwrap();
    }
    drop(log);
    damage_record(&network, 1, b"the damaged batch");
    // The first export declares the state lost.
    for _ in 0..2 {
        assert_refused(network.try_recover(2, "apply", &network.export_validators([1])), "--accept-slot");
    }
}
