//! A gateway of a [`crate::LocalCluster`], as a child process.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};

use anyhow::Context;
use mesa_gateway::{GatewayConfig, Role};
use mesa_node::tls::TlsConfig;
use mesa_validator::Tuning;
use rustix::process::{Pid, Signal, kill_process};

use crate::directory::{DATA_DIRECTORY, GENESIS_FILE, SNAPSHOT_FILE, create_directory};
use crate::ports::PortReservation;
use crate::process::spawn_logged_child;
use crate::tls::{format_rpc_address, trust_node};

/// The RPC port and the monitoring port.
pub const PORTS_PER_GATEWAY: u16 = 2;

/// The files and the process of one gateway.
pub struct LocalGateway {
    program: PathBuf,
    directory: PathBuf,
    config: GatewayConfig,
    child: Option<Child>,
    is_paused: bool,
    pub(crate) ports: Option<PortReservation>,
    /// A participant's key, with which it follows private validators.
    pub(crate) access_key_file: Option<PathBuf>,
}

impl LocalGateway {
    /// Reads the configuration in `directory`. If there is none, it first writes one from the other arguments.
    pub(crate) fn open(
        program: &Path,
        directory: PathBuf,
        base_port: u16,
        validator_addresses: Vec<String>,
        tls: TlsConfig,
        tuning: &Tuning,
    ) -> anyhow::Result<Self> {
        let path = directory.join("config.toml");
        if !path.exists() {
            let get_address = |port| SocketAddr::from((Ipv4Addr::LOCALHOST, port));
            let config = GatewayConfig {
                role: Role::Gateway,
                genesis_file: Path::new("..").join(GENESIS_FILE),
                genesis_snapshot_file: Path::new("..").join(SNAPSHOT_FILE),
                successor_genesis_file: None,
                data_directory: DATA_DIRECTORY.into(),
                block_directory: None,
                rpc_listen: get_address(base_port),
                monitoring_listen: base_port.checked_add(1).map(get_address),
                validator_addresses,
                source_addresses: Vec::new(),
                trusted_set: None,
                trusted_results: Vec::new(),
                tls,
                tuning: Tuning { archive_addresses: Vec::new(), ..tuning.clone() },
            };
            create_directory(&directory)?;
            mesa_files::replace_file(&path, toml::to_string(&config)?.as_bytes())?;
        }
        let config = GatewayConfig::load(&path, Role::Gateway)?;
        trust_node(config.rpc_listen, &config.tls)?;
        Ok(Self {
            program: program.into(),
            directory,
            config,
            child: None,
            is_paused: false,
            ports: None,
            access_key_file: None,
        })
    }

    /// Returns the configuration, with resolved paths.
    pub fn get_config(&self) -> &GatewayConfig {
        &self.config
    }

    /// Replaces the top-level `key` of the configuration, from the next start on.
    pub fn set_config_value(&mut self, key: &str, value: impl serde::Serialize) -> anyhow::Result<()> {
        let path = self.directory.join("config.toml");
        let mut table: toml::Table = fs::read_to_string(&path)?.parse()?;
        table.insert(key.into(), toml::Value::try_from(value)?);
        fs::write(&path, table.to_string())?;
        self.config = GatewayConfig::load(&path, Role::Gateway)?;
        Ok(())
    }

    /// Returns the RPC address as `host:port`, or with TLS as a URL.
    pub fn get_rpc_address(&self) -> String {
        format_rpc_address(self.config.rpc_listen, &self.config.tls)
    }

    /// Returns the file that receives the gateway's output.
    pub fn get_log_path(&self) -> PathBuf {
        self.directory.join("gateway.log")
    }

    /// Returns the process id, if the gateway has been started and not killed.
    pub fn get_process_id(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Whether it has a process that is not paused.
    pub fn is_running(&self) -> bool {
        self.child.is_some() && !self.is_paused
    }

    /// Starts the gateway on its existing data, unless it has a process.
    pub fn start_process(&mut self) -> anyhow::Result<()> {
        if self.child.is_none() {
            let mut command = Command::new(&self.program);
            command.args(["gateway", "--config"]).arg(self.directory.join("config.toml"));
            command.envs(self.access_key_file.iter().map(|path| ("MESA_ACCESS_KEY", path)));
            self.child = Some(spawn_logged_child(command, &self.get_log_path())?);
        }
        Ok(())
    }

    /// Sends SIGKILL to the process, if there is one, and waits until it has exited.
    pub fn kill_process(&mut self) -> anyhow::Result<()> {
        self.is_paused = false;
        if let Some(mut child) = self.child.take() {
            child.kill().and_then(|()| child.wait())?;
        }
        Ok(())
    }

    /// Kills the gateway, and deletes its data.
    pub fn wipe_data(&mut self) -> anyhow::Result<()> {
        self.kill_process()?;
        let path = &self.config.data_directory;
        (fs::create_dir_all(path).and_then(|()| fs::remove_dir_all(path)))
            .with_context(|| format!("cannot wipe {}", path.display()))
    }

    /// Sends SIGSTOP if `is_paused`, and otherwise SIGCONT.
    pub fn set_paused(&mut self, is_paused: bool) -> anyhow::Result<()> {
        let child = self.child.as_ref().context("the gateway is not running")?;
        kill_process(Pid::from_child(child), if is_paused { Signal::STOP } else { Signal::CONT })?;
        self.is_paused = is_paused;
        Ok(())
    }

    /// Returns the exit status of a gateway that has exited by itself, and then regards it as stopped.
    pub fn take_exit_status(&mut self) -> anyhow::Result<Option<ExitStatus>> {
        let status = self.child.as_mut().map_or(Ok(None), Child::try_wait)?;
        self.child.take_if(|_| status.is_some());
        Ok(status)
    }
}

impl Drop for LocalGateway {
    fn drop(&mut self) {
        if let Err(error) = self.kill_process() {
            eprintln!("cannot stop a gateway: {error:#}");
        }
        if std::thread::panicking() {
            eprintln!(
                "--- gateway {}\n{}",
                self.config.rpc_listen,
                crate::cluster::read_file_tail(&self.get_log_path())
            );
        }
    }
}
