//! The parts of a validator that do not vote, from which `mesa-archive` builds its node too.

use std::path::{Path, PathBuf};

use mesa_types::Genesis;

use crate::Tuning;
pub use crate::identity::read_genesis;
pub use crate::incident_log::run_pending_rebuild;
pub use crate::membership::{discard_unscheduled_sets, fetch_latest_set_hash, wait_for_trusted_set};
pub use crate::monitoring::{MetricSources, MonitoredNode, build_condition, run_monitoring};
pub use crate::node::{MAX_QUEUED_PROOFS, build_rpc_config, request_proof};
pub use crate::restore::{
    build_store_config, build_store_hooks, load_newest_snapshot, open_genesis_snapshot,
};
pub use crate::served_check::ServedCheck;
pub use crate::status::collect_process_status;
pub use crate::threads::{Supervisor, install_panic_hook, start_worker_pool};

/// The settings that a validator and an archive have in common.
#[derive(Clone, Copy)]
pub struct NodeSettings<'a> {
    /// The content of `genesis_file`.
    pub genesis: &'a Genesis,
    /// The network's `genesis.json`.
    pub genesis_file: &'a Path,
    /// The network's `genesis.snapshot`.
    pub genesis_snapshot_file: &'a Path,
    /// Holds the block log, snapshots, history and incident bundles.
    pub data_directory: &'a Path,
    /// Resource limits and performance settings.
    pub tuning: &'a Tuning,
    /// Nodes with different indexes write snapshots at different times.
    pub stagger_index: u16,
}

impl NodeSettings<'_> {
    /// Returns the directory for incident bundles.
    pub fn get_incident_directory(&self) -> PathBuf {
        self.data_directory.join("incidents")
    }
}
