//! Runs the validators of a network directory as child processes.

use std::ffi::OsString;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use mesa_client::Connection;
use mesa_client::api::methods::GetStatus;
use mesa_client::api::{NodeState, Readiness, Status};
use mesa_node::tls::TlsConfig;
use mesa_validator::Config;
use mesa_validator::admin::{AdminRequest, send_admin_request};
use rustix::process::{Pid, Signal, kill_process};

use crate::ports::PortReservation;
use crate::process::spawn_logged_child;
use crate::temporary::TemporaryDirectory;
use crate::test_network::PORTS_PER_VALIDATOR;
use crate::tls::{format_rpc_address, trust_node};
use crate::{JoiningValidator, LocalGateway, NetworkDirectory, PORTS_PER_GATEWAY, TestNetwork};

const DEFAULT_WAIT_TIMEOUT: Duration = Duration::from_secs(180);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const LOG_TAIL_LINE_COUNT: usize = 15;

struct Validator {
    directory_index: usize,
    config: Config,
    child: Option<Child>,
    is_paused: bool,
    /// It exited because it has left the validator set.
    is_retired: bool,
    _ports: Option<PortReservation>,
}

/// Validator processes on this machine. Dropping the cluster kills them. Methods block, and may be called
/// inside or outside an async runtime. An `index` counts this machine's validators from 0.
pub struct LocalCluster {
    program: PathBuf,
    directory: NetworkDirectory,
    validators: Vec<Validator>,
    gateways: Vec<LocalGateway>,
    wait_timeout: Duration,
    _temporary_resources: Option<(TemporaryDirectory, PortReservation)>,
}

impl LocalCluster {
    /// Builds `network` in a temporary directory on free ports, runs `program validator` for each validator
    /// and waits until all are ready.
    pub fn start(program: impl AsRef<Path>, network: TestNetwork) -> anyhow::Result<Self> {
        let mut cluster = Self::create(program, network)?;
        cluster.start_stopped()?;
        cluster.wait_until_ready()?;
        Ok(cluster)
    }

    /// Like [`Self::start`], but starts no process.
    pub fn create(program: impl AsRef<Path>, network: TestNetwork) -> anyhow::Result<Self> {
        Self::create_temporary(program, network.validators_per_host, |directory, base_port| {
            TestNetwork { base_port, ..network }.write_all(directory).map(drop)
        })
    }

    /// Like [`Self::create`], but `program genesis` writes the files, with `arguments`, in the formats of its release.
    pub fn create_with_program(
        program: &Path,
        validator_count: usize,
        arguments: &[OsString],
    ) -> anyhow::Result<Self> {
        Self::create_temporary(program, validator_count, |directory, base_port| {
            let mut command = Command::new(program);
            command.args(["genesis", "--data-dir"]).arg(directory.get_path()).args(arguments);
            command.args([
                format!("--validators-per-host={validator_count}"),
                format!("--base-port={base_port}"),
            ]);
            let output = command.output().with_context(|| format!("cannot run {}", program.display()))?;
            let (program, stderr) = (program.display(), String::from_utf8_lossy(&output.stderr));
            ensure!(output.status.success(), "{program} genesis exited with {}: {stderr}", output.status);
            Ok(())
        })
    }

    /// `write_files` gets the temporary directory and the first reserved port.
    fn create_temporary(
        program: impl AsRef<Path>,
        validator_count: usize,
        write_files: impl FnOnce(&NetworkDirectory, u16) -> anyhow::Result<()>,
    ) -> anyhow::Result<Self> {
        let ports = PortReservation::reserve_ports(PORTS_PER_VALIDATOR.saturating_mul(validator_count))?;
        let temporary_directory =
            TemporaryDirectory::create().context("cannot create a temporary directory")?;
        let directory = NetworkDirectory::new(temporary_directory.get_path());
        write_files(&directory, ports.base_port)?;
        let mut cluster = Self::open(program, directory)?;
        cluster._temporary_resources = Some((temporary_directory, ports));
        Ok(cluster)
    }

    /// Reads the configurations in an existing `directory`, and starts no process.
    pub fn open(program: impl AsRef<Path>, directory: NetworkDirectory) -> anyhow::Result<Self> {
        let load_validator = |directory_index| {
            let config = Config::load(&directory.get_config_path(directory_index))?;
            trust_node(config.rpc_listen, &config.tls)?;
            anyhow::Ok(Validator {
                directory_index,
                config,
                child: None,
                is_paused: false,
                is_retired: false,
                _ports: None,
            })
        };
        let validators: Vec<_> =
            directory.list_validators()?.into_iter().map(load_validator).collect::<Result<_, _>>()?;
        ensure!(!validators.is_empty(), "{} has no validator-*/config.toml", directory.get_path().display());
        let program = program.as_ref().to_owned();
        Ok(Self {
            program,
            directory,
            validators,
            gateways: Vec::new(),
            wait_timeout: DEFAULT_WAIT_TIMEOUT,
            _temporary_resources: None,
        })
    }

    /// Writes the files of a validator that may join, on free ports, and returns its index. It starts no process.
    pub fn add_validator(&mut self) -> anyhow::Result<usize> {
        let ports = PortReservation::reserve_ports(PORTS_PER_VALIDATOR)?;
        let get_address = |offset| SocketAddr::from((Ipv4Addr::LOCALHOST, ports.base_port + offset));
        let joining = JoiningValidator {
            key: mesa_crypto::SigningKey::generate(),
            address: get_address(2).to_string(),
            bootstrap_peers: self.validators.iter().map(|peer| peer.config.peer_listen.to_string()).collect(),
            trusted_set: None,
            rpc_address: get_address(0),
            tls: self.read_tls_config()?,
            tuning: self.get_config(0).tuning.clone(),
        };
        let (directory_index, mut config) = joining.write(&self.directory)?;
        trust_node(config.rpc_listen, &config.tls)?;
        config.trusted_set = Some(self.read_latest_set_hash()?);
        self.validators.push(Validator {
            directory_index,
            config,
            child: None,
            is_paused: false,
            is_retired: false,
            _ports: Some(ports),
        });
        Ok(self.validators.len() - 1)
    }

    /// Adds a gateway that lists every validator and has the first one's tuning, on free ports or from `base_port` on.
    /// An existing configuration is kept. It starts no process.
    pub fn add_gateway(&mut self, base_port: Option<u16>) -> anyhow::Result<&mut LocalGateway> {
        let (base_port, ports) = match base_port {
            Some(port) => (port, None),
            None => PortReservation::reserve_ports(PORTS_PER_GATEWAY.into())
                .map(|ports| (ports.base_port, Some(ports)))?,
        };
        let (directory, tuning) =
            (self.directory.get_gateway_path(self.gateways.len()), &self.get_config(0).tuning);
        let mut gateway = LocalGateway::open(
            &self.program,
            directory,
            base_port,
            self.list_rpc_addresses(),
            self.read_tls_config()?,
            tuning,
        )?;
        (gateway.ports, gateway.access_key_file) = (ports, Some(self.get_config(0).key_file.clone()));
        Ok(self.gateways.push_mut(gateway))
    }

    /// Returns the first validator's `[tls]` table, whose relative paths hold for every node of a test network.
    fn read_tls_config(&self) -> anyhow::Result<TlsConfig> {
        let text = fs::read_to_string(self.directory.get_config_path(self.validators[0].directory_index))?;
        let table = text.parse::<toml::Table>()?.remove("tls");
        Ok(table.map(toml::Value::try_into).transpose()?.unwrap_or_default())
    }

    /// Returns the gateways in the order of [`Self::add_gateway`].
    pub fn get_gateways(&self) -> &[LocalGateway] {
        &self.gateways
    }

    /// Like [`Self::get_gateways`], to control their processes.
    pub fn get_gateways_mut(&mut self) -> &mut [LocalGateway] {
        &mut self.gateways
    }

    /// Returns the gateways' RPC addresses or, if there is no gateway, the validators'.
    pub fn list_client_addresses(&self) -> Vec<String> {
        match self.gateways.is_empty() {
            true => self.list_rpc_addresses(),
            false => self.gateways.iter().map(LocalGateway::get_rpc_address).collect(),
        }
    }

    /// Copies the log of every validator and gateway to `output_directory`.
    pub fn copy_logs(&self, output_directory: &Path) -> anyhow::Result<()> {
        let validators = (0..self.validators.len())
            .map(|index| (format!("validator-{index}.log"), self.get_log_path(index)));
        let gateways = (0..)
            .zip(&self.gateways)
            .map(|(index, gateway)| (format!("gateway-{index}.log"), gateway.get_log_path()));
        let copy_log = |(name, path)| fs::copy(path, output_directory.join(name)).map(drop);
        (fs::create_dir_all(output_directory)
            .and_then(|()| validators.chain(gateways).try_for_each(copy_log)))
        .with_context(|| format!("cannot copy the logs to {}", output_directory.display()))
    }

    /// Makes a validator dial the genesis validators at `addresses`, from its next start on.
    pub fn set_peer_addresses(&mut self, index: usize, addresses: &[String]) -> anyhow::Result<()> {
        let Validator { directory_index, config, .. } = &mut self.validators[index];
        config.peers_file = self.directory.get_validator_path(*directory_index).join("peers.json");
        crate::directory::write_json(&config.peers_file, &addresses)?;
        let config_path = self.directory.get_config_path(*directory_index);
        let mut table: toml::Table = fs::read_to_string(&config_path)?.parse()?;
        table.insert("peers_file".into(), "peers.json".into());
        Ok(fs::write(config_path, table.to_string())?)
    }

    /// Whether a validator is stopped by [`Self::pause_validator`].
    pub fn is_paused(&self, index: usize) -> bool {
        self.validators[index].is_paused
    }

    /// Whether [`Self::take_exit_status`] has seen a validator exit because it left the validator set.
    pub fn is_retired(&self, index: usize) -> bool {
        self.validators[index].is_retired
    }

    /// Returns the network's files.
    pub fn get_directory(&self) -> &NetworkDirectory {
        &self.directory
    }

    /// Returns the number of validators on this machine.
    pub fn get_validator_count(&self) -> usize {
        self.validators.len()
    }

    /// Returns a validator's configuration, with resolved paths.
    pub fn get_config(&self, index: usize) -> &Config {
        &self.validators[index].config
    }

    /// Returns the file that receives a validator's output.
    pub fn get_log_path(&self, index: usize) -> PathBuf {
        self.directory.get_log_path(self.validators[index].directory_index)
    }

    /// Returns a validator's RPC address as `host:port`, or with TLS as a URL.
    pub fn get_rpc_address(&self, index: usize) -> String {
        format_rpc_address(self.get_config(index).rpc_listen, &self.get_config(index).tls)
    }

    /// Returns every validator's RPC address.
    pub fn list_rpc_addresses(&self) -> Vec<String> {
        (0..self.validators.len()).map(|index| self.get_rpc_address(index)).collect()
    }

    /// Returns the process id of a validator that has been started and not killed.
    pub fn get_process_id(&self, index: usize) -> Option<u32> {
        self.validators[index].child.as_ref().map(Child::id)
    }

    /// Sets the timeout of the `wait_until` methods. The default is 180 s.
    pub fn set_wait_timeout(&mut self, timeout: Duration) {
        self.wait_timeout = timeout;
    }

    /// Starts every validator and gateway that is neither running nor retired, on its existing data.
    pub fn start_stopped(&mut self) -> anyhow::Result<()> {
        for index in 0..self.validators.len() {
            if self.validators[index].child.is_none() && !self.is_retired(index) {
                self.restart_validator(index)?;
            }
        }
        self.gateways.iter_mut().try_for_each(LocalGateway::start_process)
    }

    /// Kills a validator if it is running, and starts it on its existing data and configuration file.
    pub fn restart_validator(&mut self, index: usize) -> anyhow::Result<()> {
        self.kill_validator(index)?;
        let mut command = Command::new(&self.program);
        command
            .args(["validator", "--config"])
            .arg(self.directory.get_config_path(self.validators[index].directory_index));
        let Config { data_directory, trusted_set, .. } = self.get_config(index);
        match fs::read_dir(data_directory.join("log")).is_ok_and(|mut entries| entries.next().is_some()) {
            true => command.env_remove("MESA_TRUSTED_SET"),
            false => {
                let hash = trusted_set.map_or_else(|| self.read_latest_set_hash(), Ok)?;
                command.env("MESA_TRUSTED_SET", hash.to_string())
            }
        };
        let child = spawn_logged_child(command, &self.get_log_path(index))?;
        self.validators[index].child = Some(child);
        self.validators[index].is_retired = false;
        Ok(())
    }

    /// Returns the hash of the latest set that a validator of this directory has stored. An empty one needs it.
    fn read_latest_set_hash(&self) -> anyhow::Result<mesa_types::Hash> {
        let mut set = mesa_types::ValidatorSet::from_genesis(&self.directory.read_genesis()?);
        for validator in &self.validators {
            let proof = mesa_storage::read_set_proofs(&validator.config.data_directory)?.pop();
            set = proof.filter(|proof| proof.set.number > set.number).map_or(set, |proof| proof.set.clone());
        }
        Ok(set.compute_hash())
    }

    /// Sends SIGKILL to a validator, if it is running, and waits until it has exited.
    pub fn kill_validator(&mut self, index: usize) -> anyhow::Result<()> {
        self.validators[index].is_paused = false;
        if let Some(mut child) = self.validators[index].child.take() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    /// Sends SIGKILL to the validators at `indexes` before it waits for any of them.
    pub fn kill_together(&mut self, mut indexes: impl Iterator<Item = usize> + Clone) -> anyhow::Result<()> {
        for index in indexes.clone() {
            self.validators[index].child.as_mut().map_or(Ok(()), Child::kill)?;
        }
        indexes.try_for_each(|index| self.kill_validator(index))
    }

    /// Kills every validator at once.
    pub fn kill_all(&mut self) -> anyhow::Result<()> {
        self.kill_together(0..self.validators.len())
    }

    /// Kills a validator and leaves its data directory empty, as after a disk replacement.
    pub fn wipe_validator(&mut self, index: usize) -> anyhow::Result<()> {
        self.kill_validator(index)?;
        let path = &self.get_config(index).data_directory;
        (fs::remove_dir_all(path).and_then(|()| fs::create_dir(path)))
            .with_context(|| format!("cannot wipe {}", path.display()))
    }

    /// Stops a validator with SIGSTOP. Its connections stay open.
    pub fn pause_validator(&mut self, index: usize) -> anyhow::Result<()> {
        self.set_paused(index, true)
    }

    /// Continues a paused validator.
    pub fn resume_validator(&mut self, index: usize) -> anyhow::Result<()> {
        self.set_paused(index, false)
    }

    fn set_paused(&mut self, index: usize, is_paused: bool) -> anyhow::Result<()> {
        let validator = &mut self.validators[index];
        let child = validator.child.as_ref().with_context(|| format!("validator {index} is not running"))?;
        kill_process(Pid::from_child(child), if is_paused { Signal::STOP } else { Signal::CONT })?;
        validator.is_paused = is_paused;
        Ok(())
    }

    /// Sends a request to a validator's admin socket.
    pub fn send_admin_request(&self, index: usize, request: &AdminRequest) -> anyhow::Result<()> {
        send_admin_request(&self.get_config(index).get_admin_socket_path(), request)
    }

    /// Returns the exit status of a validator that has exited by itself, and then regards it as stopped.
    pub fn take_exit_status(&mut self, index: usize) -> anyhow::Result<Option<ExitStatus>> {
        let child = &mut self.validators[index].child;
        let status = child.as_mut().map_or(Ok(None), Child::try_wait)?;
        child.take_if(|_| status.is_some());
        self.validators[index].is_retired |= status.is_some_and(|status| status.success());
        Ok(status)
    }

    /// Fails with the end of its log if a validator or a gateway has exited with an error.
    pub fn check_processes(&mut self) -> anyhow::Result<()> {
        anyhow::ensure!(!crate::is_interrupted(), "interrupted by a signal");
        for (index, gateway) in self.gateways.iter_mut().enumerate() {
            if let Some(status) = gateway.take_exit_status()? {
                bail!(
                    "gateway {index} exited with {status}; its log ends with:\n{}",
                    read_file_tail(&gateway.get_log_path())
                );
            }
        }
        for index in 0..self.validators.len() {
            if let Some(status) = self.take_exit_status(index)?.filter(|status| !status.success()) {
                bail!(
                    "validator {index} exited with {status}; its log ends with:\n{}",
                    self.read_log_tail(index)
                );
            }
        }
        Ok(())
    }

    /// Returns the last lines of a validator's output.
    pub fn read_log_tail(&self, index: usize) -> String {
        read_file_tail(&self.get_log_path(index))
    }

    /// Calls `getStatus` on a validator.
    pub fn fetch_status(&self, index: usize) -> anyhow::Result<Status> {
        Self::fetch_node_status(&self.get_rpc_address(index))
    }

    fn fetch_node_status(address: &str) -> anyhow::Result<Status> {
        let fetch = || {
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
                let connection = Connection::connect(address).await?.with_timeout(STATUS_TIMEOUT);
                Ok(connection.call(&GetStatus {}).await?.value)
            })
        };
        // A runtime cannot be entered from a thread that is already in one.
        std::thread::scope(|scope| scope.spawn(fetch).join().expect("the status thread does not panic"))
    }

    /// Waits until every node that is running and not paused accepts transactions and has finalized a block.
    pub fn wait_until_ready(&mut self) -> anyhow::Result<()> {
        for index in 0..self.validators.len() {
            if self.validators[index].child.is_some() && !self.validators[index].is_paused {
                let result = self.wait_until_status(index, |status| {
                    let state = status.node.condition.as_ref().map(|condition| condition.state);
                    (status.node.readiness == Readiness::Ready || state == Some(NodeState::Leaving))
                        && status.finalized_height > 0
                });
                if !self.is_retired(index) {
                    result?;
                }
            }
        }
        for index in 0..self.gateways.len() {
            if self.gateways[index].is_running() {
                self.wait_until_gateway_status(index, |status| {
                    status.node.readiness == Readiness::Ready && status.finalized_height > 0
                })?;
            }
        }
        Ok(())
    }

    /// Waits until a validator's status satisfies `condition`. Fails at once if any validator exits by itself.
    pub fn wait_until_status(
        &mut self,
        index: usize,
        condition: impl Fn(&Status) -> bool,
    ) -> anyhow::Result<Status> {
        self.poll_status(Some(index), &self.get_rpc_address(index), &self.get_log_path(index), condition)
    }

    /// Like [`Self::wait_until_status`], for a gateway.
    pub fn wait_until_gateway_status(
        &mut self,
        index: usize,
        condition: impl Fn(&Status) -> bool,
    ) -> anyhow::Result<Status> {
        let (address, log_path) =
            (self.gateways[index].get_rpc_address(), self.gateways[index].get_log_path());
        self.poll_status(None, &address, &log_path, condition)
    }

    fn poll_status(
        &mut self,
        validator_index: Option<usize>,
        address: &str,
        log_path: &Path,
        condition: impl Fn(&Status) -> bool,
    ) -> anyhow::Result<Status> {
        let name = validator_index.map_or(format!("gateway {address}"), |index| format!("validator {index}"));
        let start_time = Instant::now();
        loop {
            self.check_processes()?;
            ensure!(
                validator_index.is_none_or(|index| !self.is_retired(index)),
                "{name} has left the validator set"
            );
            match Self::fetch_node_status(address) {
                Ok(status) if condition(&status) => return Ok(status),
                last_result if start_time.elapsed() > self.wait_timeout => bail!(
                    "{name} did not reach the expected status within {:?}\nlast status: {last_result:?}\n{}",
                    self.wait_timeout,
                    read_file_tail(log_path)
                ),
                _ => std::thread::sleep(POLL_INTERVAL),
            }
        }
    }
}

pub(crate) fn read_file_tail(path: &Path) -> String {
    let log = fs::read_to_string(path).unwrap_or_else(|error| error.to_string());
    let lines: Vec<_> = log.lines().collect();
    lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if let Err(error) = self.kill_all() {
            eprintln!("cannot stop a validator: {error:#}");
        }
        // The logs are about to be deleted, and a failing test needs them.
        for index in (0..self.validators.len()).filter(|_| std::thread::panicking()) {
            eprintln!("--- validator {index}\n{}", self.read_log_tail(index));
        }
    }
}
