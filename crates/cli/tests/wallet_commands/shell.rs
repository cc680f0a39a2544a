//! Runs commands in a working directory of a cluster.

use std::process::{Command, Output};

use mesa_testnet::{LocalCluster, TestNetwork};
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_mesa");

/// A working directory whose `mesa-data` is a running cluster's.
pub struct Shell {
    pub cluster: LocalCluster,
    pub directory: tempfile::TempDir,
}

impl Shell {
    pub fn start(validator_count: usize) -> Self {
        Self::start_with_name(validator_count, None)
    }

    /// `name` replaces that of the genesis. Short slots shorten each wait for finality.
    pub fn start_with_name(validator_count: usize, name: Option<String>) -> Self {
        let mut network = TestNetwork::new_local(validator_count);
        network.parameters.name = name.or(network.parameters.name);
        network.parameters.slot_duration_ms = Some(if validator_count == 1 { 4 } else { 20 });
        Self::start_network(network)
    }

    pub fn start_network(mut network: TestNetwork) -> Self {
        network.tuning.core_count = Some(2);
        let (cluster, directory) =
            (LocalCluster::start(PROGRAM, network).unwrap(), tempfile::tempdir().unwrap());
        std::os::unix::fs::symlink(cluster.get_directory().get_path(), directory.path().join("mesa-data"))
            .unwrap();
        let chain_id = cluster.get_directory().read_genesis().unwrap().compute_chain_id();
        for (index, address) in cluster.list_rpc_addresses().into_iter().enumerate() {
            let path = cluster.get_directory().get_validator_path(index).join("key.json");
            let key = mesa_crypto::KeyFile::read(&path).unwrap().key;
            crate::proxy::IDENTITIES.lock().unwrap().insert(address, (chain_id, key));
        }
        Self { cluster, directory }
    }

    /// Starts a gateway, which later commands use instead of the validators.
    pub fn with_gateway(mut self) -> Self {
        self.cluster.add_gateway(None).unwrap().start_process().unwrap();
        self.cluster.wait_until_ready().unwrap();
        self
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command
            .env_clear()
            .env("MESA_RPC", self.cluster.list_client_addresses().join(","))
            .env("MESA_STATE_DIR", "state");
        command.current_dir(&self.directory).args(arguments.split_whitespace());
        command.args(crate::control_total::list_total_options(self.directory.path(), arguments));
        command
    }

    pub fn run_text(&self, arguments: &str) -> String {
        let Output { status, stdout, stderr } = self.build_command(arguments).output().unwrap();
        assert!(status.success(), "mesa {arguments} failed: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }

    pub fn run_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_text(&format!("{arguments} --output json"))).unwrap()
    }

    pub fn assert_failure(&self, arguments: &str, expected: &str) {
        let output = self.build_command(arguments).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && stderr.contains(expected),
            "mesa {arguments}: stderr is {stderr:?}, expected {expected:?}"
        );
    }

    pub fn read_balance(&self, wallet: &str, asset: &str) -> Value {
        self.run_json(&format!("balance {wallet} --asset {asset}"))["accounts"][0]["balance"].take()
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        std::fs::write(self.directory.path().join(name), content).unwrap();
    }

    pub fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.directory.path().join(name)).unwrap_or_default()
    }
}
