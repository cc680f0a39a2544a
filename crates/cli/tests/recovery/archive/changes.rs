//! Operators change the validator set with `mesa admin`, and clients, audits, an archive and a restore follow it.

use mesa_client::api::methods::{GetSetProofs, GetValidators};
use mesa_client::{Client, ClientOptions};
use mesa_testnet::ChainParameters;
use mesa_types::Hash;

use super::*;

fn run_command(network: &PaymentCluster, arguments: &str) -> Result<String, String> {
    let mut command = Command::new(PROGRAM);
    command
        .args(arguments.split(' '))
        .env("MESA_RPC", network.cluster.get_rpc_address(0))
        .env("MESA_STATE_DIR", "state");
    let output = command.current_dir(network.cluster.get_directory().get_path()).output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(stdout) } else { Err(stderr) }
}

#[track_caller]
fn assert_refused(network: &PaymentCluster, arguments: &str, expected: &str) {
    let message = run_command(network, arguments).unwrap_err();
    assert!(message.contains(expected), "{message}");
}

/// Lets validators 0 to 2 approve `proposal`, waits until its set `number` is current, and returns that set's hash.
fn apply_change(network: &mut PaymentCluster, number: u32, proposal: &str) -> Hash {
    run_command(network, &format!("admin propose-change change-{number} --delay 1s {proposal}")).unwrap();
    for index in 0..3 {
        let key_path = network.cluster.get_config(index).key_file.display();
        run_command(
            network,
            &format!("admin approve-change change-{number} {number}-{index} --allow-dominant-stake --validator-key {key_path}"),
        )
        .unwrap();
    }
    let submit_command =
        format!("admin submit-approvals --key {} {number}-0", get_wallet_path(network, "carol"));
    assert_refused(network, &format!("{submit_command} change-{number}"), "has no approval");
    run_command(network, &submit_command).unwrap();
    let report = run_command(network, &format!("admin show-change change-{number} --output json")).unwrap();
    assert!(report.contains("\"approvers\":[0]"), "{report}");
    let text = run_command(network, &format!("{submit_command} {number}-1 {number}-2")).unwrap();
    assert!(text.contains(&format!("Validator set {number} ")), "{text}");
    assert_refused(network, &submit_command, "already decided");
    let read = async {
        Connection::connect(&network.cluster.get_rpc_address(0)).await?.call(&GetValidators {}).await
    };
    let validators = network.runtime.block_on(read).unwrap().value;
    let set = validators.next.unwrap_or(validators.current);
    network.cluster.wait_until_status(0, |status| status.finalized_slot > set.start_slot).unwrap();
    set.hash
}

#[test]
fn clients_audits_archives_and_a_restore_follow_two_changes() {
    let parameters =
        ChainParameters { slot_duration_ms: Some(4), epoch_length_windows: Some(16), ..Default::default() };
    let description =
        TestNetwork { tuning: build_tuning(), parameters, ..TestNetwork::new_local(VALIDATOR_COUNT) };
    let mut network = PaymentCluster::resume(LocalCluster::create(PROGRAM, description).unwrap(), Vec::new());
    let (directory, mut archive) = (network.cluster.get_directory().clone(), Archive::new());
    archive.start_process(&network.cluster, &[]);
    network.confirm_payments(0);
    let keys = run_command(&network, "keygen --validator joiner.json").unwrap();
    for (name, stake) in [("small.toml", 1), ("large.toml", 2000)] {
        let address = network.cluster.get_config(3).peer_listen;
        std::fs::write(
            directory.get_path().join(name),
            format!("address = '{address}'\nstake = {stake}\n{keys}"),
        )
        .unwrap();
    }
    for (proposal, expected) in [
        ("--add large.toml", "expected under 1/3"),
        ("--remove 9", "has no validator 9"),
        ("--remove 0,1,2,3", "total stake is 0"),
        ("--address 1=no-port", "expected HOST:PORT"),
    ] {
        assert_refused(&network, &format!("admin propose-change refused {proposal}"), expected);
    }
    let first_hash = apply_change(&mut network, 1, "--remove 3 --stake 0=1100 --min-fee 3");
    network.cluster.kill_validator(3).unwrap();
    network.confirm_payments(0);
    archive.assert_has_payments(&network);
    archive.kill_process();
    let source = archive.get_path("data").display().to_string();
    assert_eq!(network.write_successor("after-removal", &source).unwrap().previous_validator_ids, [0, 1, 2]);
    archive.start_process(&network.cluster, &[]);
    let second_hash = apply_change(&mut network, 2, "--add small.toml");

    archive.assert_has_payments(&network);
    archive.kill_process();
    archive.start_process(&network.cluster, &[]);
    archive.assert_has_payments(&network);
    archive.expect_success(&network, "balance 2 --verify --genesis genesis.json");
    archive.expect_success(&network, "audit --genesis genesis.json");
    let copy_snapshot = |_: &Status| {
        let paths = list_files(&archive.get_path("data/snapshots"), "snapshot");
        let snapshot = paths.last().and_then(|path| mesa_storage::Snapshot::read(path).ok());
        snapshot
            .map(|snapshot| snapshot.write(&directory.get_path().join("later.snapshot")).unwrap())
            .is_some()
    };
    network.cluster.wait_until_status(0, copy_snapshot).unwrap();
    run_command(&network, "audit --genesis genesis.json --snapshot later.snapshot").unwrap();
    network.runtime.block_on(async {
        let addresses = [network.cluster.get_rpc_address(0)];
        let connect_client = |hash| {
            Client::connect(&addresses, ClientOptions { trusted_set: Some(hash), ..Default::default() })
        };
        assert!(connect_client(Hash::ZERO).await.is_err());
        for (hash, accepts_first_set) in [(first_hash, true), (second_hash, false)] {
            let client = connect_client(hash).await.unwrap();
            assert_eq!(client.call(&GetSetProofs { first_number: 2 }).await.unwrap().value.len(), 1);
            client.get_verified_balance(BOB_USD, ReadOptions::CONFIRMED).await.unwrap();
            let bytes = network.get_last_transaction().into();
            let id =
                mesa_client::SignedTransaction::decode(&client.get_genesis().chain_id, bytes).unwrap().id;
            assert_eq!(
                client.get_verified_receipt(id, ReadOptions::CONFIRMED).await.is_ok(),
                accepts_first_set
            );
        }
    });

    archive.kill_process();
    network.cluster.kill_all().unwrap();
    network.write_successor("restored", &source).unwrap();
    assert!(network.retire_validator(3, "restored").unwrap().contains("not a validator of the successor"));
    let mut network = network.start_successor("restored");
    network.wait_for_blocks(0, 1);
    let text = run_command(&network, "admin validators").unwrap();
    assert!(
        text.contains("Validator set 0 is current since slot 0, with min_fee 3") && text.contains(" 1100 "),
        "{text}"
    );
}
