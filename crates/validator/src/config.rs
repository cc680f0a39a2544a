//! The validator's TOML configuration. `docs/operations.md` lists every key.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use mesa_guard::Strategy;
use mesa_network::{DisseminationOptions, TransportOptions};
use mesa_replica::ConsensusTuning;
use serde::{Deserialize, Serialize};

/// One validator's settings. Relative paths are relative to the configuration file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network's `genesis.json`.
    pub genesis_file: PathBuf,
    /// The network's `genesis.snapshot`.
    pub genesis_snapshot_file: PathBuf,
    /// A JSON array with each validator's `host:port`, in genesis order.
    pub peers_file: PathBuf,
    /// The validator's private key.
    pub key_file: PathBuf,
    /// Holds the block log, snapshots, history, incident bundles and the admin socket.
    pub data_directory: PathBuf,
    /// Where other validators connect.
    pub peer_listen: SocketAddr,
    /// Where clients connect.
    #[serde(default = "get_default_rpc_listen")]
    pub rpc_listen: SocketAddr,
    /// Where metrics, health checks and the status page are served. They are off if this is absent.
    pub monitoring_listen: Option<SocketAddr>,
    /// Settings with defaults that suit most machines.
    #[serde(default)]
    pub tuning: Tuning,
}

/// Resource limits and performance settings. None of them affects results.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The cores that this process may assume; thread counts derive from it. Defaults to all.
    pub core_count: Option<usize>,
    /// The maximum number of accepted transactions that await confirmation.
    pub mempool_capacity: usize,
    /// The minimum interval between two batches forwarded to one leader.
    pub forward_interval_ms: u64,
    /// The minimum interval between two broadcasts that serve only finalized reads, while many validators read. Defaults
    /// to 300 us per validator, and at least a quarter of a slot. A lower value makes reads faster where messages are
    /// cheap, and slows writes and reads where they are not (`journal/finalized-reads.md`).
    pub shared_read_interval_us: Option<u64>,
    /// Whether a confirmation finalizes its root before this validator has executed the confirmed block itself.
    pub finalizes_early: bool,
    /// The static cost up to which this validator fills its blocks. A transfer costs about 255.
    pub block_cost_target: u64,
    /// Lengthens the slot after a block in proportion to its payload, to double at this many bytes. It saves about 4%
    /// of CPU near saturation but adds latency, so the default 0 fixes the slot. Try 4,000,000 if validators fall behind
    /// (`journal/speed.md`).
    pub slot_doubling_bytes: u32,
    /// Whether most ACKs and votes go through collectors instead of to everyone, in a mesh of 16 or more.
    pub uses_collectors: bool,
    /// A snapshot is written after this many transactions.
    pub snapshot_interval_transactions: u64,
    /// A snapshot is written after this many blocks, however few transactions they hold.
    pub snapshot_interval_blocks: u64,
    /// A due snapshot waits for the next multiple of this interval, at an offset that staggers the validators.
    pub snapshot_min_interval_s: u64,
    /// History older than this many blocks is deleted. All history is kept if this is absent.
    pub history_retention_blocks: Option<u64>,
    /// The share of `core_count`, in percent, that the served-answer check may use on its own thread. Answering it costs
    /// the server about as much again. 0 turns it off, and wrong answers then go undetected (`docs/guard.md`).
    pub served_check_cpu_percent: f64,
    /// How the primary executor schedules a block.
    pub execution_strategy: Strategy,
    /// Peer connections.
    pub transport: TransportOptions,
    /// How this validator sends its blocks.
    pub dissemination: DisseminationOptions,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            core_count: None,
            mempool_capacity: 131_072,
            forward_interval_ms: 3,
            shared_read_interval_us: None,
            finalizes_early: true,
            block_cost_target: 3_500_000,
            uses_collectors: true,
            slot_doubling_bytes: 0,
            snapshot_interval_transactions: 1_000_000,
            snapshot_interval_blocks: 30_000,
            snapshot_min_interval_s: 30,

            history_retention_blocks: None,
            served_check_cpu_percent: crate::served_check::DEFAULT_CPU_PERCENT,
            execution_strategy: Strategy::Auto,
            transport: TransportOptions::default(),
            dissemination: DisseminationOptions::default(),
        }
    }
}

fn get_default_rpc_listen() -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 8900))
}

impl Config {
    /// Reads the file at `path` and resolves its relative paths.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let context = || format!("cannot read config file {}", path.display());
        let mut config: Self =
            toml::from_str(&std::fs::read_to_string(path).with_context(context)?).with_context(context)?;
        let directory = path.parent().unwrap_or(Path::new(""));
        for field in [
            &mut config.genesis_file,
            &mut config.genesis_snapshot_file,
            &mut config.peers_file,
            &mut config.key_file,
            &mut config.data_directory,
        ] {
            *field = directory.join(&field);
        }
        Ok(config)
    }

    /// Writes the configuration to `path`.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        std::fs::write(path, toml::to_string(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Returns the path of the admin socket.
    pub fn get_admin_socket_path(&self) -> PathBuf {
        self.data_directory.join("admin.sock")
    }
}

impl Tuning {
    pub(crate) fn to_consensus_tuning(&self) -> ConsensusTuning {
        ConsensusTuning {
            uses_collectors: (!self.uses_collectors).then_some(false),
            finalizes_early: self.finalizes_early,
            shared_read_interval: self.shared_read_interval_us.map(Duration::from_micros),
            slot_doubling_bytes: NonZeroU32::new(self.slot_doubling_bytes),
            ..ConsensusTuning::default()
        }
    }

    /// Returns the configured core count, or the machine's.
    pub fn get_core_count(&self) -> usize {
        self.core_count.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from)).max(1)
    }
}
