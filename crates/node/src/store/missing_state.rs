//! Decides whether a node must download a state before it can start (`docs/storage.md#state-sync`).

use std::net::SocketAddr;

use mesa_storage::DataDirectory;
use mesa_storage::segments::StagedState;

use crate::NodeSettings;
use crate::monitoring::WaitReporter;

/// Runs `download_state` if the node has neither a state nor the genesis, or is replacing its state. Meanwhile
/// `monitoring_listen` reports that.
pub fn download_missing_state(
    settings: &NodeSettings<'_>,
    directory: &DataDirectory,
    monitoring_listen: Option<SocketAddr>,
    download_state: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (staged, genesis_path) = (StagedState::new(directory), settings.genesis_snapshot_file);
    let cause = if staged.is_replacement_requested()? {
        "its disk lacks the space for two".to_owned()
    } else if staged.find_own_height()?.is_none() && !genesis_path.try_exists()? {
        format!("it has none, and {} does not exist", genesis_path.display())
    } else {
        return Ok(());
    };
    let reason = format!("the node downloads a state from its peers before it starts, because {cause}");
    tracing::warn!("{reason}");
    let reporter = WaitReporter::start(monitoring_listen)?;
    reporter.set_reason(reason);
    download_state()
}
