//! The answers of a restored chain, and of the old archive, about the time before the restore.

use mesa_client::api::methods::{FindTransactions, GetTransaction};

use super::*;

#[test]
fn a_restored_chain_refers_to_the_old_archive_which_answers_without_validators() {
    let (mut network, mut archive) = (PaymentCluster::start(build_tuning()), Archive::new());
    let (directory, rpc_address) =
        (network.cluster.get_directory().clone(), network.cluster.get_rpc_address(0));
    let run_command = |address: &str, arguments: &str| {
        let mut command = Command::new(PROGRAM);
        command.args(arguments.split(' ')).env("MESA_RPC", address).env("MESA_STATE_DIR", "state");
        let output = command.current_dir(directory.get_path()).output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        if output.status.success() { Ok(stdout + &stderr) } else { Err(stderr) }
    };
    let assert_fails = |arguments: &str, expected: &str| {
        let message = run_command(&rpc_address, arguments).unwrap_err();
        assert!(message.contains(expected), "{message}");
    };
    archive.start_process(&network.cluster, &[]);
    archive.wait_until_status(&network, |status| status.node.readiness == Readiness::Ready);
    let (key_path, old_time) = (get_wallet_path(&network, "alice"), jiff::Timestamp::now());
    let events = run_command(&rpc_address, "order events 1 --after-height 0").unwrap();
    let cursor_arguments = events.trim_end().rsplit_once("pass ").unwrap().1;
    let transfer = format!(
        "transfer --key {key_path} --to 2 --amount 7 --reference INV-1 --commitment confirmed --output json"
    );
    let report = run_command(&rpc_address, &transfer).unwrap();
    let report =
        serde_json::Deserializer::from_str(&report).into_iter::<serde_json::Value>().next().unwrap().unwrap();
    let (id, height) = (report["id"].as_str().unwrap(), report["record"]["height"].as_u64().unwrap());
    archive.wait_until_status(&network, |status| status.confirmed_height >= height);
    network.cluster.kill_all().unwrap();
    archive.wait_until_status(&network, |status| status.node.readiness == Readiness::CatchingUp);

    for arguments in [
        &format!("transaction {id}"),
        "transaction --reference INV-1",
        "history 2",
        "statement 2 --until-restore",
    ] {
        let text = run_command(&archive.get_address(), arguments).unwrap();
        assert!(text.contains("INV-1") && text.contains("the archive is not current"), "{text}");
    }
    assert!(run_command(&archive.get_address(), "transaction --reference INV-2").is_err());

    archive.kill_process();
    network.write_successor("restored", archive.get_path("data").to_str().unwrap()).unwrap();
    let mut network = network.start_successor("restored");
    network.wait_for_blocks(0, 1);
    assert_fails(&format!("balances --at {old_time}"), "ask an archive");
    assert_fails(&format!("order events 1 {cursor_arguments}"), "chain");
    assert_fails("order events 1 --after-height 99999999", "heights start again after a disaster");
    run_command(&rpc_address, "keygen erin.json").unwrap();
    run_command(&rpc_address, &format!("wallet open --key {key_path} --new-key erin.json")).unwrap();
    for (wallet, is_from_old_chain) in [("2", true), ("erin.json", false)] {
        let text = run_command(&rpc_address, &format!("history {wallet}")).unwrap();
        assert_eq!(text.contains("before the recovery are not listed"), is_from_old_chain, "{text}");
    }
    assert_fails(&format!("transfer --key {key_path} --to 4 --amount 1"), "use the wallet's address");
    network.runtime.block_on(async {
        let connection = Connection::connect(&rpc_address).await.unwrap();
        let by_reference =
            FindTransactions { reference: "INV-1".into(), cursor: None, limit: None, include_failed: false };
        for error in [
            connection
                .read(&GetTransaction { id: id.parse().unwrap() }, ReadOptions::FINALIZED)
                .await
                .unwrap_err(),
            connection.read(&by_reference, ReadOptions::FINALIZED).await.unwrap_err(),
        ] {
            assert_eq!(error.get_code(), Some(ErrorCode::HistoryUnavailable), "{error}");
        }
    });
}

#[test]
fn a_restore_keeps_the_rules_version() {
    let network = TestNetwork { seed: "fixture".into(), tuning: build_tuning(), ..TestNetwork::new_local(1) };
    let (mut cluster, mut archive) = (LocalCluster::create(PROGRAM, network).unwrap(), Archive::new());
    let directory = cluster.get_directory().clone();
    cluster.wipe_validator(0).unwrap();
    let fixture = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/recovery/fixtures/rules-version-1");
    copy_directory(&fixture.join("genesis"), directory.get_path());
    copy_directory(&fixture.join("data"), &cluster.get_config(0).data_directory);
    let mut network = PaymentCluster::resume(cluster, Vec::new());
    archive.start_process(&network.cluster, &[]);
    network.wait_for_blocks(0, 1);
    let status = network.cluster.fetch_status(0).unwrap();
    archive.wait_until_status(&network, |status| status.node.readiness == Readiness::Ready);
    let height = network.cluster.fetch_status(0).unwrap().confirmed_height;
    archive.wait_until_status(&network, |status| status.confirmed_height > height + 100);
    network.cluster.kill_all().unwrap();
    archive.kill_process();

    network.cluster.wipe_validator(0).unwrap();
    network.accept_losses("restored", archive.get_path("data").to_str().unwrap(), "no validator's log");
    let mut network = network.start_successor("restored");
    network.wait_for_blocks(0, 1);
    let actual = network.cluster.fetch_status(0).unwrap().rules_version;
    assert_eq!(actual, status.rules_version, "the restore activated a rules version that nobody approved");
}
