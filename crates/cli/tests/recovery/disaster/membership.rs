//! Successors with other validators than the predecessor's genesis has.

use mesa_client::api::Readiness;
use mesa_crypto::KeyFile;
use mesa_testnet::{LocalCluster, TestNetwork};

use super::*;

/// Each validator stands for one site.
#[test]
fn two_dropped_sites_of_five_finalize_nothing_when_they_return_with_intact_disks() {
    let cluster =
        LocalCluster::create(PROGRAM, TestNetwork { tuning: build_tuning(), ..TestNetwork::new_local(5) })
            .unwrap();
    let mut network = PaymentCluster::resume(cluster, Vec::new());
    network.confirm_payments(0);
    network.wait_for_blocks(0, 1);
    // One process outlives the procedure.
    network.cluster.pause_validator(4).unwrap();
    network.cluster.kill_together(0..4).unwrap();
    let report =
        network.write_successor("next", &format!("--drop 3,4 {}", network.format_sources(0..3))).unwrap();
    assert_eq!(report.previous_validator_ids, [0, 1, 2]);
    (0..3).for_each(|index| drop(network.retire_validator(index, "next").unwrap()));

    network.cluster.restart_validator(3).unwrap();
    let mut successor = PaymentCluster::resume(network.initialize_successor("next").cluster, Vec::new());
    network.cluster.resume_validator(4).unwrap();
    for index in 0..3 {
        successor.confirm_payments(index);
        let command = format!("validator --config validator-{index}/config.toml");
        assert_refused(network.try_command(&command), "this key has retired chain");
    }
    successor.wait_for_blocks(2, 200);
    assert_eq!(count_payments(&successor, 2), 4 * PAYMENTS_PER_BATCH);
    for index in 0..3 {
        let path = successor.get_data_path(index).join("evidence");
        assert_eq!(path.read_dir().map_or(0, Iterator::count), 0, "evidence names a correct validator");
    }
    for index in [3, 4] {
        let status = network
            .cluster
            .wait_until_status(index, |status| status.node.readiness != Readiness::Ready)
            .unwrap();
        assert!(status.confirmed_height <= report.predecessor.height, "{status:?}");
    }
    network.cluster.kill_all().unwrap();
    let arguments = format!("--drop 0,1,2 {}", network.format_sources([3, 4]));
    assert_refused(network.write_successor("rival", &arguments), "expected over half");
}

#[test]
fn a_third_of_the_stake_on_one_validator_needs_an_option() {
    let network = PaymentCluster::start(build_tuning());
    let rpc_option = format!("--rpc {}", network.cluster.list_rpc_addresses().join(","));
    network.try_command(&format!("admin propose-change dominant --stake 1=1500 {rpc_option}")).unwrap();
    let command =
        format!("admin approve-change dominant approval --validator-key validator-0/key.json {rpc_option}");
    assert_refused(network.try_command(&command), "validator 1 would have stake 1500 of 4500");
    network.try_command(&format!("{command} --allow-dominant-stake")).unwrap();
    let command = "genesis --data-dir other --hosts 127.0.0.1,127.0.0.2,127.0.0.3";
    assert_refused(network.try_command(command), "stake 1000 of 3000");
    network.try_command(&format!("{command} --allow-dominant-stake")).unwrap();
}

#[test]
fn a_scheduled_set_is_cancelled_or_used_although_no_proof_of_it_survives() {
    let mut network = PaymentCluster::start(build_tuning());
    network.confirm_payments(0);
    // The joining validator never starts.
    let joining_index = network.cluster.add_validator().unwrap();
    let config = network.cluster.get_config(joining_index);
    let (address, key) = (config.peer_listen, KeyFile::read(&config.key_file).unwrap().key.get_public_key());
    let path = network.cluster.get_directory().get_path().to_owned();
    std::fs::write(path.join("member.toml"), format!("address = '{address}'\nstake = 1000\nkey = '{key}'"))
        .unwrap();
    schedule_change(&network.cluster, "change", "--remove 0 --add member.toml", &[0, 1, 2]);
    network.wait_for_blocks(0, 150);
    network.cluster.kill_all().unwrap();
    let set = mesa_storage::read_set_proofs(&network.get_data_path(0)).unwrap()[0].set.clone();
    let write_without_proofs = |network: &PaymentCluster, index, name: &str, options| {
        let source = format!("{name}-source");
        copy_directory(&network.get_data_path(index), &path.join(&source));
        std::fs::remove_file(path.join(&source).join("validator-sets")).unwrap();
        let report = network.write_successor(name, &format!("{source} {options}")).unwrap();
        let proofs = mesa_storage::read_set_proofs(&path.join(name).join("predecessor/data")).unwrap();
        let committee =
            mesa_crypto::Committee::new(&network.cluster.get_directory().read_genesis().unwrap()).unwrap();
        assert_eq!(*committee.verify_successor(&proofs[0]).unwrap().get_set(), set);
        (
            report.previous_validator_ids,
            report.cancelled_set_number,
            report.predecessor.retirement_quorums.len(),
        )
    };
    // Only the validator that was to be removed has its disk.
    assert_eq!(write_without_proofs(&network, 0, "cancelled", ""), (vec![0, 1, 2, 3], Some(1), 2));
    assert_eq!(
        write_without_proofs(&network, 0, "scheduled", "--use-scheduled-set"),
        (vec![1, 2, 3, 4], None, 2)
    );
    let arguments = format!("--drop 3,4 {}", network.format_sources([0]));
    assert_refused(network.write_successor("refused", &arguments), "leaves 2000 of the 4000 stake");

    (0..4).for_each(|index| network.cluster.restart_validator(index).unwrap());
    network.cluster.wait_until_status(1, |status| status.finalized_slot.0 > set.start_slot.0 + 150).unwrap();
    network.confirm_payments(1);
    network.cluster.kill_all().unwrap();
    assert_eq!(
        write_without_proofs(&network, 1, "started", "--unconfirmed-blocks keep"),
        (vec![1, 2, 3, 4], None, 1)
    );
    assert_archive_has_payments(&network, "started");
    let mut successor = network.start_successor("started");
    successor.confirm_payments(3);
    assert_eq!(count_payments(&successor, 3), 3 * PAYMENTS_PER_BATCH);
}

#[test]
fn the_proof_of_an_abandoned_set_hides_no_block_of_the_current_fork() {
    let cluster =
        LocalCluster::create(PROGRAM, TestNetwork { tuning: build_tuning(), ..TestNetwork::new_local(1) })
            .unwrap();
    let mut network = PaymentCluster::resume(cluster, Vec::new());
    let (data_path, path) = (network.get_data_path(0), network.cluster.get_directory().get_path().to_owned());
    let resume_validator = |network: &mut PaymentCluster| {
        network.cluster.start_stopped().unwrap();
        network.cluster.wait_until_ready().unwrap();
    };
    network.cluster.kill_all().unwrap();
    copy_directory(&data_path, &path.join("shared"));
    for (name, stake) in [("forged", 4), ("abandoned", 5)] {
        resume_validator(&mut network);
        schedule_change(&network.cluster, &format!("{name}-change"), &format!("--stake 0={stake}"), &[0]);
        network.wait_for_blocks(0, 10);
        network.cluster.kill_all().unwrap();
        std::fs::rename(&data_path, path.join(name)).unwrap();
        copy_directory(&path.join("shared"), &data_path);
    }
    assert_refused(network.write_successor("next", "abandoned forged"), "validator set 1 is");
    let start_slot = mesa_storage::read_set_proofs(&path.join("abandoned")).unwrap()[0].set.start_slot;
    resume_validator(&mut network);
    network.cluster.wait_until_status(0, |status| status.finalized_slot > start_slot).unwrap();
    network.confirm_payments(0);
    network.cluster.kill_all().unwrap();

    let message = network.write_successor("next", "abandoned validator-0/data").unwrap_err();
    let line = message.lines().find(|line| line.ends_with("[validator-0/data])")).expect(&message);
    let (option, _) = line.split_once(" (").unwrap();
    let report = network.write_successor("next", &format!("abandoned validator-0/data {option}")).unwrap();
    assert_eq!(report, network.write_successor("current", "validator-0/data").unwrap());
    assert!(
        report.predecessor.height >= network.get_last_payment_height()
            && report.cancelled_set_number.is_none()
    );
    assert_eq!(mesa_storage::read_set_proofs(&path.join("next/predecessor/data")).unwrap(), []);
}
