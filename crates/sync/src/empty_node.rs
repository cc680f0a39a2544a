//! The sync engine of a node that has no store yet, because it lacks a state or must replace its own in place.

use std::sync::Arc;
use std::time::Duration;

use mesa_consensus::Protocol;
use mesa_crypto::SetHistory;
use mesa_storage::segments::StagedState;
use mesa_storage::{BlockSummary, SnapshotHeader};
use mesa_types::{Genesis, Hash, ValidatorId};

use crate::client::REQUEST_TIMEOUT;
use crate::engine::Port;
use crate::fetcher::Fetcher;
use crate::members::Members;
use crate::segment_download::{SegmentDownload, SourceFaults, collect_segment_offers};
use crate::snapshot_download::{DownloadError, MIN_BYTES_PER_SECOND, SnapshotDownload, tolerate_full_disk};
use crate::{LocalChain, StateTarget, SyncEngine};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A node that still has its own state starts from it once an attempt fails after this time. Its peers connect meanwhile.
const OPTIONAL_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// The parts of such a node other than its storage.
pub trait EmptyNode {
    /// Lists the connected peers.
    fn list_peers(&self) -> Vec<ValidatorId>;
    /// Returns the validator sets up to the current one, or `None` while that is unknown. It may block.
    fn fetch_sets(&self) -> anyhow::Result<Option<SetHistory>>;
}

/// What the download of such a node needs.
pub struct EmptyNodeConfig<'a> {
    /// The node's id.
    pub own_id: ValidatorId,
    /// The chain.
    pub genesis: &'a Genesis,
    /// Receives the state.
    pub staged: StagedState,
    /// Determines every random choice.
    pub seed: u64,
}

struct EmptyChain;

impl LocalChain for EmptyChain {
    fn get_confirmed_height(&self) -> u64 {
        0
    }

    fn find_summary(&self, _: u64) -> Option<BlockSummary> {
        None
    }

    fn find_checkpoint(&self, _: u64) -> Option<Hash> {
        None
    }
}

impl StateTarget for EmptyChain {
    fn prepare_publication(&self, _: u64) -> anyhow::Result<()> {
        Ok(())
    }
}

impl<'a> SyncEngine<'a> {
    /// Creates an engine that ends with the height of the state that the next start loads: a downloaded one, or the node's
    /// own if that is intact and no peer sends a later one.
    pub fn for_empty_node(config: EmptyNodeConfig<'a>, node: &'a impl EmptyNode) -> Self {
        let port = Port::new(config.seed);
        Self::from_task(port.clone(), download_state(Fetcher::new(port, REQUEST_TIMEOUT), config, node))
    }
}

async fn download_state(
    mut fetcher: Fetcher,
    config: EmptyNodeConfig<'_>,
    node: &impl EmptyNode,
) -> anyhow::Result<u64> {
    let (mut faults, start_time) = (SourceFaults::default(), fetcher.port.get_time());
    loop {
        let (own_height, sets) = (config.staged.find_own_height()?, node.fetch_sets()?);
        if let Some(height) =
            own_height.filter(|_| fetcher.port.get_time() >= start_time + OPTIONAL_DOWNLOAD_TIMEOUT)
        {
            tracing::warn!(height, "no peer has sent a later state, so the node keeps its own");
            return Ok(config.staged.discard_download().map(|()| height)?);
        }
        fetcher.port.update_time().await;
        if let Some(sets) = sets {
            let protocol = Arc::new(Protocol::new(config.genesis).with_proofs(sets.list_proofs(1)));
            for min_bytes_per_second in MIN_BYTES_PER_SECOND {
                let offers = collect_segment_offers(&mut fetcher, &node.list_peers()).await;
                let mut download = SegmentDownload {
                    common: &mut SnapshotDownload {
                        members: &Members::new(sets.get_latest(), config.own_id, &node.list_peers()),
                        fetcher: &mut fetcher,
                        target: &EmptyChain,
                        chain: &EmptyChain,
                        sets: &sets,
                        protocol: &protocol,
                        is_still_needed: &|_| true,
                    },
                    staged: &config.staged,
                    faults: &mut faults,
                    list_peers: &|| node.list_peers(),
                    is_useful: &|offer| Some(offer.height) > own_height,
                    genesis_header: Some(SnapshotHeader::from_genesis(config.genesis)),
                };
                let has_offer = offers.values().any(|offers| !offers.is_empty());
                match download.install_state(offers, min_bytes_per_second).await.map_err(tolerate_full_disk) {
                    Ok(height) => return Ok(height),
                    Err(DownloadError::Storage(error)) => {
                        return Err(error.context("cannot store the downloaded snapshot"));
                    }
                    Err(DownloadError::Slow(_)) if min_bytes_per_second == MIN_BYTES_PER_SECOND[0] => {
                        continue;
                    }
                    Err(error) if has_offer => {
                        tracing::warn!("the node has no state yet: {error}");
                        fetcher.raise_timeouts();
                    }
                    Err(_) => {}
                }
                break;
            }
        }
        fetcher.port.sleep_for(RETRY_INTERVAL).await;
    }
}
