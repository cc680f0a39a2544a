//! Runs this build on a network's directories, as a release has left them.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use mesa_testnet::{PortReservation, spawn_child};
use mesa_types::block::LATEST_RULES_VERSION;
use serde_json::{Value, json};

use crate::support::PROGRAM;

/// Each node's directory, and the offset of its RPC port.
pub type Nodes = [(&'static str, u16); 3];

const FIXTURE_BASE_PORT: u16 = 7100;
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Fixture {
    directory: tempfile::TempDir,
    pub ports: PortReservation,
    pub children: Vec<Child>,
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
    /// Unpacks the network `name` of `release`. Only the ports and the `access` of its `nodes` are changed.
    pub fn unpack_network(release: &str, name: &str, nodes: Nodes) -> Self {
        let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let archive_path = format!("{}/tests/recovery/fixtures/{release}.tar.xz", env!("CARGO_MANIFEST_DIR"));
        let arguments = ["-xf", &archive_path, "--strip-components=2", &format!("./{name}")];
        assert!(Command::new("tar").args(arguments).current_dir(&directory).status().unwrap().success());
        let ports = PortReservation::reserve_ports(7).unwrap();
        let replace_address = |part: &str| match part.strip_prefix("127.0.0.1:").map(str::parse::<u16>) {
            Some(port) => format!("127.0.0.1:{}", port.unwrap() - FIXTURE_BASE_PORT + ports.base_port),
            None => part.to_owned(),
        };
        let config_paths = nodes.map(|(node, _)| Path::new(node).join("config.toml"));
        for path in
            config_paths.into_iter().chain(["peers.json".into()]).map(|path| directory.path().join(path))
        {
            let text = std::fs::read_to_string(&path).unwrap();
            std::fs::write(&path, Vec::from_iter(text.split('"').map(replace_address)).join("\"")).unwrap();
            if path.ends_with("config.toml") {
                crate::support::make_node_public(&path);
            }
        }
        Self { directory, ports, children: Vec::new() }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn read_json(&self, name: &str) -> Value {
        serde_json::from_slice(&std::fs::read(self.get_path(name)).unwrap()).unwrap()
    }

    pub fn read_log(&self) -> String {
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

    pub fn run_command(&self, arguments: &str) {
        assert!(
            self.build_command(arguments).status().unwrap().success(),
            "{arguments}: {}",
            self.read_log()
        );
    }

    pub fn start_node(&mut self, node: &str) {
        let arguments = format!("{} --config {node}/config.toml", node.split('-').next().unwrap());
        self.children.push(spawn_child(self.build_command(&arguments)).unwrap());
    }

    pub fn kill_nodes(&mut self) {
        for mut child in self.children.drain(..) {
            child.kill().and_then(|()| child.wait()).unwrap();
        }
    }

    pub fn call_method(&self, port_offset: u16, method: &Value, params: Value) -> Option<Value> {
        let request = ureq::post(format!("http://127.0.0.1:{}", self.ports.base_port + port_offset));
        let call = json!({"jsonrpc": "2.0", "id": 0, "method": method, "params": params});
        let mut response = request.config().proxy(None).build().send(call.to_string()).ok()?;
        serde_json::from_str(&response.body_mut().read_to_string().ok()?).ok()
    }

    pub fn wait_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) {
        let start_time = Instant::now();
        while !condition(self) {
            assert!(start_time.elapsed() < WAIT_TIMEOUT, "{}", self.read_log());
            std::thread::sleep(Duration::from_millis(25));
        }
    }

    pub fn wait_until_status(&mut self, port_offset: u16, condition: impl Fn(&Value) -> bool) {
        self.wait_until(|fixture| {
            let response = fixture.call_method(port_offset, &json!("getStatus"), json!({}));
            response.is_some_and(|response| condition(&response["result"]["value"]))
        });
    }

    /// Starts `nodes`, of which the first two are the validators, and returns once all run the latest rules version.
    pub fn activate_latest_rules(&mut self, nodes: Nodes) {
        nodes.iter().for_each(|(node, _)| self.start_node(node));
        let is_ready = |status: &Value| status["node"]["condition"]["state"] == "ready";
        for &(node, port_offset) in &nodes[..2] {
            self.wait_until_status(port_offset, |status| {
                is_ready(status) && status["node"]["rulesUpgrade"]["outdated"] == json!([])
            });
            self.run_command(&format!(
                "admin --config {node}/config.toml approve-rules {LATEST_RULES_VERSION}"
            ));
        }
        for (_, port_offset) in nodes {
            self.wait_until_status(port_offset, |status| {
                is_ready(status) && status["rulesVersion"] == LATEST_RULES_VERSION
            });
        }
    }

    pub fn assert_answers(&self, port_offset: u16, answers: &[Value]) {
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
