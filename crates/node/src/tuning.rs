//! The table `[tuning]` of a node's configuration. `docs/configuration.md` lists every key.

use mesa_guard::Strategy;
use mesa_network::TransportOptions;
use mesa_objects::HistoryStoreOptions;
use mesa_rpc::RpcConfig;
use serde::{Deserialize, Serialize, Serializer};

/// Resource limits and performance settings. None of them affects results.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The cores that this process may assume; thread counts derive from it. Defaults to all.
    pub core_count: Option<usize>,
    /// Runs signature checks in `SCHED_IDLE`, which lowers the latency near the CPU's capacity (`journal/top-rate.md`).
    /// It is off because any other busy process then starves payments. Turn it on only on a dedicated host.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub uses_idle_scheduling: bool,
    /// The capacity for accepted transactions that await confirmation, in units of 256 bytes.
    pub mempool_capacity: usize,
    /// The minimum interval between two batches of this validator's lane.
    pub forward_interval_ms: u64,
    /// Replaces the derived interval between this lane's broadcasts. Among 40 validators, 6 ms gains about 2 ms on healthy
    /// machines, and 16 ms gains about 6 ms on overcommitted ones. Each loses on the others (`journal/socket-writes.md`).
    pub broadcast_interval_ms: Option<u8>,
    /// The lane's bytes per block from which it is broadcast, instead of sent to the next leaders (`docs/lanes.md`).
    pub min_broadcast_bytes: Option<usize>,
    /// Makes a gateway forward only to this many of its nearest healthy validators, those with the lowest ids, so that the
    /// gateways of a site agree. Fewer lanes can send more often, but each origin then admits and uploads more
    /// (`journal/gateway-latency.md`). By default a gateway uses all of them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub site_origin_count: Option<std::num::NonZeroUsize>,
    /// The least mean interval between two messages of a gateway to one validator. A pause saves messages, and delays
    /// transactions (`journal/gateway-latency.md`). Set it if the validators lack CPU time for many gateways.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub forwarding_pause_us: Option<u64>,
    /// The least interval between a gateway's rounds for finalized reads. Each costs every validator a signed reply.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub read_round_interval_ms: Option<u64>,
    /// The sum of cost bounds up to which this validator fills its blocks. A transfer has about 330.
    pub block_cost_target: u64,
    /// A snapshot is written after this many transactions.
    pub snapshot_interval_transactions: u64,
    /// A snapshot is written after this many blocks, however few transactions they hold.
    pub snapshot_interval_blocks: u64,
    /// A due snapshot waits for the next multiple of this interval, at an offset that staggers the validators.
    pub snapshot_min_interval_s: u64,
    /// History older than this many blocks is deleted once the archives have it. All history is kept if this is absent.
    pub history_retention_blocks: Option<u64>,
    /// The RPC addresses of archives. History is deleted only once every one of them has stored it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub archive_addresses: Vec<String>,
    /// Deletes old history while `archive_addresses` is empty, even if no other node has it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub prunes_without_archive: bool,
    /// A validator refuses new transactions while its file system has less space. Defaults to 5% of it, up to 2 GiB.
    pub min_free_disk_bytes: Option<u64>,
    /// The share of `core_count`, in percent, that the sampled check of served answers may use, on its own thread and on
    /// the read threads. With 0, only outcomes and balances are checked (`docs/guard.md`).
    pub served_check_cpu_percent: f64,
    /// How the primary executor schedules a block.
    pub execution_strategy: Strategy,
    /// From this many transactions per 16 ms, each executor verifies only its assigned signatures (`docs/guard.md`).
    pub min_divided_signatures: usize,
    /// Where old history is kept (`docs/history-store.md`).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub history_store: Option<HistoryStoreOptions>,
    /// Peer connections.
    pub transport: TransportOptions,
    /// The keys of earlier releases that the file names. They have no effect, and the validator warns about them.
    #[serde(skip)]
    pub ignored_keys: Vec<&'static str>,
    /// The limits of the API.
    #[serde(skip_serializing_if = "RpcConfig::is_default", serialize_with = "serialize_changed_keys")]
    pub rpc: RpcConfig,
}

/// Omits the default values, because a gateway has other defaults than a validator.
fn serialize_changed_keys<S: Serializer>(config: &RpcConfig, serializer: S) -> Result<S::Ok, S::Error> {
    let convert_config =
        |config: &RpcConfig| toml::Table::try_from(config).map_err(serde::ser::Error::custom);
    let (mut table, defaults) = (convert_config(config)?, convert_config(&RpcConfig::default())?);
    table.retain(|key, value| defaults.get(key) != Some(value));
    table.serialize(serializer)
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            core_count: None,
            uses_idle_scheduling: false,
            mempool_capacity: 131_072,
            forward_interval_ms: 3,
            broadcast_interval_ms: None,
            min_broadcast_bytes: None,
            site_origin_count: None,
            forwarding_pause_us: None,
            read_round_interval_ms: None,
            block_cost_target: 4_000_000,
            snapshot_interval_transactions: 1_000_000,
            snapshot_interval_blocks: 30_000,
            snapshot_min_interval_s: 3,

            history_retention_blocks: None,
            archive_addresses: Vec::new(),
            prunes_without_archive: false,
            min_free_disk_bytes: None,
            served_check_cpu_percent: crate::served_check::DEFAULT_CPU_PERCENT,
            execution_strategy: Strategy::Auto,
            min_divided_signatures: mesa_guard::DEFAULT_MIN_DIVIDED_SIGNATURES,
            history_store: None,
            transport: TransportOptions::default(),
            ignored_keys: Vec::new(),
            rpc: RpcConfig::default(),
        }
    }
}

impl Tuning {
    /// Whether history is deleted only after an archive has served it.
    pub fn prunes_only_archived(&self) -> bool {
        !self.archive_addresses.is_empty() || !(self.prunes_without_archive || self.history_store.is_some())
    }

    /// Returns the configured core count, or the machine's.
    pub fn get_core_count(&self) -> usize {
        self.core_count.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from)).max(1)
    }
}
