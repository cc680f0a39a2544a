//! The directories of release ff3b092f open with that release's answers. `fixtures/create-ff3b092f` has written them.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use mesa_testnet::{PortReservation, spawn_child};
use mesa_types::block::LATEST_RULES_VERSION;
use serde_json::{Value, json};

use crate::support::*;

/// Each node's directory, and the offset of its RPC port.
const NODES: [(&str, u16); 3] = [("validator-0", 0), ("validator-1", 1), ("archive", 6)];
const FIXTURE_BASE_PORT: u16 = 7100;
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

struct Fixture {
    directory: tempfile::TempDir,
    ports: PortReservation,
    children: Vec<Child>,
}

/// Whether `actual` has every field of `expected`. A later release may add fields, and a node without peers does not
/// know that its last blocks are finalized.
fn contains_fields(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Object(actual), Value::Object(expected)) => expected.iter().all(|(name, expected)| {
            name == "commitment" || actual.get(name).is_some_and(|actual| contains_fields(actual, expected))
        }),
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && actual.iter().zip(expected).all(|pair| contains_fields(pair.0, pair.1))
        }
        _ => actual == expected,
    }
}

impl Fixture {
    /// Unpacks the network `name`. Only its ports are changed, to free ones.
    fn unpack_network(name: &str) -> Self {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let archive_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/recovery/fixtures/ff3b092f.tar.xz");
        let arguments = ["-xf", archive_path, "--strip-components=2", &format!("./{name}")];
        assert!(Command::new("tar").args(arguments).current_dir(&directory).status().unwrap().success());
        let ports = PortReservation::reserve_ports(7).unwrap();
        let replace_address = |part: &str| match part.strip_prefix("127.0.0.1:").map(str::parse::<u16>) {
            Some(port) => format!("127.0.0.1:{}", port.unwrap() - FIXTURE_BASE_PORT + ports.base_port),
            None => part.to_owned(),
        };
        let config_paths = NODES.map(|(node, _)| Path::new(node).join("config.toml"));
        for path in
            config_paths.into_iter().chain(["peers.json".into()]).map(|path| directory.path().join(path))
        {
            let text = std::fs::read_to_string(&path).unwrap();
            std::fs::write(path, Vec::from_iter(text.split('"').map(replace_address)).join("\"")).unwrap();
        }
        Self { directory, ports, children: Vec::new() }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn read_log(&self) -> String {
        std::fs::read_to_string(self.get_path("log")).unwrap()
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        let log = File::options().create(true).append(true).open(self.get_path("log")).unwrap();
        command
            .args(arguments.split(' '))
            .current_dir(&self.directory)
            .stdout(log.try_clone().unwrap())
            .stderr(log);
        command
    }

    fn run_command(&self, arguments: &str) {
        assert!(
            self.build_command(arguments).status().unwrap().success(),
            "{arguments}: {}",
            self.read_log()
        );
    }

    fn start_node(&mut self, node: &str) {
        let arguments = format!("{} --config {node}/config.toml", node.split('-').next().unwrap());
        self.children.push(spawn_child(self.build_command(&arguments)).unwrap());
    }

    fn kill_nodes(&mut self) {
        for mut child in self.children.drain(..) {
            child.kill().and_then(|()| child.wait()).unwrap();
        }
    }

    fn call_method(&self, port_offset: u16, method: &Value, params: Value) -> Option<Value> {
        let request = ureq::post(format!("http://127.0.0.1:{}", self.ports.base_port + port_offset));
        let call = json!({"jsonrpc": "2.0", "id": 0, "method": method, "params": params});
        let mut response = request.config().proxy(None).build().send(call.to_string()).ok()?;
        serde_json::from_str(&response.body_mut().read_to_string().ok()?).ok()
    }

    fn wait_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) {
        let start_time = Instant::now();
        while !condition(self) {
            assert!(start_time.elapsed() < WAIT_TIMEOUT, "{}", self.read_log());
            std::thread::sleep(Duration::from_millis(25));
        }
    }

    fn wait_until_status(&mut self, port_offset: u16, condition: impl Fn(&Value) -> bool) {
        self.wait_until(|fixture| {
            let response = fixture.call_method(port_offset, &json!("getStatus"), json!({}));
            response.is_some_and(|response| condition(&response["result"]["value"]))
        });
    }

    fn assert_answers(&self, port_offset: u16, answers: &[Value]) {
        for answer in answers {
            let mut params = answer["params"].clone();
            (params["commitment"], params["minContextSlot"]) = (json!("confirmed"), json!(0));
            let response = self.call_method(port_offset, &answer["method"], params).unwrap();
            assert!(
                contains_fields(&response["result"]["value"], &answer["value"]),
                "the node with port offset {port_offset} answers {response}, expected {answer}"
            );
        }
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        self.kill_nodes();
    }
}

fn assert_network_opens_whole(name: &str) {
    let mut fixture = Fixture::unpack_network(name);
    let recorded: Value =
        serde_json::from_slice(&std::fs::read(fixture.get_path("answers.json")).unwrap()).unwrap();
    let mut answers = recorded["answers"].as_array().unwrap().clone();
    assert!(answers.iter().any(|answer| answer["method"] == "getTransaction"));
    // No peer can supply what a node fails to read.
    for (node, port_offset) in NODES {
        fixture.start_node(node);
        fixture.wait_until_status(port_offset, |status| {
            status["confirmedHeight"].as_u64() >= recorded["height"].as_u64()
        });
        fixture.assert_answers(port_offset, &answers);
        fixture.kill_nodes();
    }

    NODES.iter().for_each(|(node, _)| fixture.start_node(node));
    let is_ready = |status: &Value| status["node"]["condition"]["state"] == "ready";
    for &(node, port_offset) in &NODES[..2] {
        fixture.wait_until_status(port_offset, |status| {
            is_ready(status) && status["node"]["rulesUpgrade"]["outdated"] == json!([])
        });
        fixture
            .run_command(&format!("admin --config {node}/config.toml approve-rules {LATEST_RULES_VERSION}"));
    }
    // The next payment changes the wallets.
    answers.retain(|answer| answer["method"] != "getWallet");
    for (_, port_offset) in NODES {
        fixture.wait_until_status(port_offset, |status| {
            is_ready(status) && status["rulesVersion"] == LATEST_RULES_VERSION
        });
    }
    let (address, rpc) =
        (recorded["payeeAddress"].as_str().unwrap(), format!("--rpc 127.0.0.1:{}", fixture.ports.base_port));
    fixture.run_command(&format!(
        "transfer --key wallets/alice.json --to {address} --amount 1 --state-dir state {rpc}"
    ));
    NODES.iter().for_each(|(_, port_offset)| fixture.assert_answers(*port_offset, &answers));
    fixture.run_command(&format!("audit --genesis genesis.json {rpc}"));
    let log = fixture.read_log();
    assert!(!log.contains("damaged") && !log.contains("the signer state is lost"), "{log}");
}

#[test]
fn validators_and_an_archive_of_ff3b092f_open_whole() {
    assert_network_opens_whole("original");
}

#[test]
fn a_network_that_ran_the_restart_procedure_of_ff3b092f_opens_whole() {
    assert_network_opens_whole("restarted");
}

/// Its payee has an address of the chain before the restore.
#[test]
fn a_chain_that_ff3b092f_restored_from_an_archive_opens_whole() {
    assert_network_opens_whole("restored");
}

/// Validator 0 has exported its disk, and validator 1 has lost its own.
#[test]
fn a_pending_restart_plan_of_ff3b092f_is_refused_and_its_log_is_kept() {
    let mut fixture = Fixture::unpack_network("pending-restart");
    for (index, (node, _)) in NODES[..2].iter().enumerate() {
        let data_path = fixture.get_path(node).join("data");
        let read_files = || {
            let paths = list_files(&data_path.join("log"), "segment")
                .into_iter()
                .chain([data_path.join("restart-plan.json")]);
            // Opening a log may cut the zeros that follow its last batch.
            let trim_zeros =
                |bytes: Vec<u8>| bytes[..=bytes.iter().rposition(|byte| *byte != 0).unwrap()].to_vec();
            Vec::from_iter(paths.map(|path| trim_zeros(std::fs::read(path).unwrap())))
        };
        let expected = read_files();
        fixture.start_node(node);
        fixture.wait_until(|fixture| fixture.children[index].try_wait().unwrap().is_some());
        assert_eq!(fixture.children[index].wait().unwrap().code(), Some(1));
        let log = fixture.read_log();
        assert_eq!(log.matches("has a pending restart plan").count(), index + 1, "{log}");
        assert!(read_files() == expected, "the refused start changed the log of {node}");
    }
}
