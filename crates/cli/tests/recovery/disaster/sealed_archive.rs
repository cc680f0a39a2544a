//! The access rules and the repairs of a recovery's archive.

use std::process::{Child, Command};

use mesa_client::api::methods::GetGenesis;
use mesa_testnet::PortReservation;
use serde_json::{Value, json};

use super::*;

struct SealedArchive {
    address: String,
    child: Child,
}

impl SealedArchive {
    /// Starts the archive of the successor in `output_directory`, with `added_keys` in its configuration.
    fn start(
        network: &PaymentCluster,
        output_directory: &str,
        port: &PortReservation,
        added_keys: &str,
    ) -> Self {
        let directory = network.cluster.get_directory().get_path().join(output_directory).join("predecessor");
        let (address, path) = (format!("127.0.0.1:{}", port.base_port), directory.join("started.toml"));
        let text = std::fs::read_to_string(directory.join("archive.toml")).unwrap();
        // Until `mesa recover retire` has copied a validator's access settings, the file has none.
        let has_access = text.contains("access") || added_keys.contains("access");
        let access = if has_access { "" } else { "tuning.rpc.access = 'public'" };
        std::fs::write(
            &path,
            format!("{added_keys}\n{access}\n{}", text.replace("127.0.0.1:8890", &address)),
        )
        .unwrap();
        let mut command = Command::new(PROGRAM);
        command.args(["archive", "--config"]).arg(path).env("RUST_LOG", "warn");
        let archive = Self { address, child: mesa_testnet::spawn_child(command).unwrap() };
        archive.wait_for_response("getStatus", json!({}), |response| response["result"].is_object());
        archive
    }

    /// Returns null if the connection fails.
    fn send_request(&self, method: &str, params: &Value, token: Option<&str>) -> Value {
        let config = ureq::post(format!("http://{}/", self.address)).config();
        let mut request = config.proxy(None).http_status_as_error(false).build();
        if let Some(token) = token {
            request = request.header("Authorization", format!("Bearer {token}"));
        }
        let body = json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).to_string();
        let text = request.send(body).and_then(|mut response| response.body_mut().read_to_string());
        text.map_or(Value::Null, |text| serde_json::from_str(&text).unwrap())
    }

    fn wait_for_response(&self, method: &str, params: Value, is_expected: impl Fn(&Value) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(90);
        loop {
            let response = self.send_request(method, &params, None);
            if is_expected(&response) {
                return;
            }
            assert!(Instant::now() < deadline, "{method} returns {response}");
            std::thread::sleep(Duration::from_millis(25));
        }
    }
}

impl Drop for SealedArchive {
    fn drop(&mut self) {
        _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

#[test]
fn only_a_listed_validator_is_a_participant_of_the_sealed_archive() {
    let mut network = PaymentCluster::start(build_tuning());
    network.wait_for_blocks(0, 5);
    network.cluster.kill_all().unwrap();
    network.write_successor("next", &format!("--drop 3 {}", network.format_sources(0..4))).unwrap();
    let port = PortReservation::reserve_ports(1).unwrap();
    let key =
        mesa_crypto::KeyFile::read(&network.cluster.get_config(1).key_file).unwrap().key.get_public_key();
    let added_keys = format!("tuning.rpc = {{ access = 'private', participant_keys = ['{key}'] }}");
    let archive = SealedArchive::start(&network, "next", &port, &added_keys);
    // The successor has dropped validator 3, and may remove validator 2 at any time.
    for (index, expected) in [(1, Value::Null), (2, json!("forbidden")), (3, json!("forbidden"))] {
        let command = format!("token --key validator-{index}/key.json --rpc {}", archive.address);
        let token = network.try_command(&command).unwrap();
        let response = archive.send_request("getRawBlocks", &json!({"firstHeight": 1}), Some(token.trim()));
        assert_eq!(response["error"]["data"]["name"], expected, "{response}");
        assert_eq!(response["result"].is_object(), expected.is_null(), "{response}");
    }
}

#[test]
fn a_sealed_archive_without_its_last_block_proves_the_finality_of_its_snapshot() {
    let mut network = crate::successor_clients::start_validator();
    let data_path = network.get_data_path(0);
    let has_snapshot = || !list_files(&data_path.join("snapshots"), "snapshot").is_empty();
    network.cluster.wait_until_status(0, |_| has_snapshot()).unwrap();
    network.cluster.kill_all().unwrap();
    ["log", "history"].into_iter().for_each(|name| std::fs::remove_dir_all(data_path.join(name)).unwrap());
    let tip = network.accept_losses("next", &network.format_sources([0]), "it has no log").predecessor;
    // The recovery rebuilds empty blocks from their headers, but not blocks with transactions.
    std::fs::remove_dir_all(network.cluster.get_directory().get_path().join("next/predecessor/data/history"))
        .unwrap();
    let port = PortReservation::reserve_ports(1).unwrap();
    let archive = SealedArchive::start(&network, "next", &port, "");
    let read_genesis = async { Connection::connect(&archive.address).await?.call(&GetGenesis {}).await };
    let end = network.runtime.block_on(read_genesis).unwrap().value.end.unwrap();
    assert_eq!((end.get_confirmed_height(), end.find_block_id(tip.height)), (tip.height, Some(tip.block_id)));
    assert_eq!(end.last_confirmed.unwrap().confirmation.unwrap().0.vote.root_result_hash, tip.result_hash);
}

#[test]
fn a_sealed_archive_reports_damaged_set_proofs_and_fetches_them_again() {
    let mut network = PaymentCluster::start(build_tuning());
    schedule_change(&network.cluster, "change", "--min-fee 2", &[0, 1, 2]);
    let data_path = network.get_data_path(0);
    let has_set_started = |slot| {
        mesa_storage::read_set_proofs(&data_path)
            .unwrap()
            .first()
            .is_some_and(|proof| slot > proof.set.start_slot)
    };
    network.cluster.wait_until_status(0, |status| has_set_started(status.finalized_slot)).unwrap();
    network.cluster.kill_all().unwrap();
    network.write_successor("next", &network.format_sources(0..4)).unwrap();
    let path = network.cluster.get_directory().get_path();
    copy_directory(&path.join("next"), &path.join("copy"));
    let archive_path = path.join("copy/predecessor/data");
    corrupt_file(&archive_path.join("validator-sets"), |_| 100);

    let [source_port, port] = [(); 2].map(|()| PortReservation::reserve_ports(1).unwrap());
    let added_keys = format!("source_addresses = ['127.0.0.1:{}']", source_port.base_port);
    let (archive, params) =
        (SealedArchive::start(&network, "copy", &port, &added_keys), json!({"firstNumber": 1}));
    let response = archive.send_request("getSetProofs", &params, None);
    assert_eq!(response["error"]["data"]["name"], "history_unavailable", "{response}");
    let reports_missing_proof =
        |status: &Value| status.to_string().contains("without the proof of a validator set");
    assert!(reports_missing_proof(&archive.send_request("getStatus", &json!({}), None)));

    let source = SealedArchive::start(&network, "next", &source_port, "");
    let expected = source.send_request("getSetProofs", &params, None)["result"]["value"].take();
    assert_eq!(expected.as_array().unwrap().len(), 1);
    archive.wait_for_response("getSetProofs", params, |response| response["result"]["value"] == expected);
    archive.wait_for_response("getStatus", json!({}), |status| {
        status["result"].is_object()
            && !reports_missing_proof(status)
            && mesa_storage::read_set_proofs(&archive_path).unwrap().len() == 1
    });
}

#[test]
fn a_sealed_archive_keeps_but_does_not_serve_the_proof_of_a_lost_set() {
    let mut network = crate::successor_clients::start_validator();
    let directory = crate::successor_clients::write_early_successor(&mut network, "next");
    schedule_change(&network.cluster, "change", "--min-fee 2", &[0]);
    let (data_path, archive_path) = (network.get_data_path(0), directory.join("predecessor/data"));
    let read_proofs = |path| mesa_storage::read_set_proofs(path).unwrap();
    network.cluster.wait_until_status(0, |_| !read_proofs(&data_path).is_empty()).unwrap();
    network.cluster.kill_all().unwrap();
    // An archive that followed the lost blocks has this file.
    mesa_storage::write_set_proofs(&archive_path, &read_proofs(&data_path)).unwrap();
    let port = PortReservation::reserve_ports(1).unwrap();
    let archive = SealedArchive::start(&network, "next", &port, "");
    let response = archive.send_request("getSetProofs", &json!({"firstNumber": 1}), None);
    assert_eq!(response["result"]["value"], json!([]), "{response}");
    assert_eq!(read_proofs(&archive_path).len(), 1);
}
