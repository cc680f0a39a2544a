//! The task of a [`SyncEngine`]: it decides when to install a snapshot, to fetch checkpoints and to backfill.

use std::sync::Arc;
use std::time::Duration;

use mesa_consensus::Protocol;
use mesa_crypto::SetHistory;
use mesa_replica::{REPLAY_SAMPLE_DURATION, ReplaySample};
use mesa_storage::segments::StagedState;
use mesa_types::{Hash, Slot, ValidatorId};

use crate::backfill::Backfill;
use crate::checkpoints::CheckpointSync;
use crate::engine::Port;
use crate::fetcher::Fetcher;
use crate::members::Members;
use crate::protocol::SnapshotOffer;
use crate::segment_download::{SegmentDownload, SourceFaults, collect_segment_offers};
use crate::snapshot_download::{
    DownloadError, MIN_BYTES_PER_SECOND, SnapshotDownload, check_local_tip, collect_offers,
    tolerate_full_disk,
};
use crate::{
    BackfillTarget, CheckpointTarget, SnapshotTarget, SyncEngine, TrustedResult, get_current_committee,
};

pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A backfill that waits for a catch-up checks at this interval whether it has ended.
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A catch-up without a new block for this long compares its chain with that of the other validators.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The interval between those comparisons doubles up to this limit.
const MAX_STALL_CHECK_INTERVAL: Duration = Duration::from_secs(64);

/// Segments are packed and arrive from several peers, so they are installed this many times as fast as a whole file.
const SEGMENT_SPEEDUP: u64 = 4;

/// What a [`SyncEngine`] knows about its network.
pub struct SyncConfig {
    /// The node's id.
    pub own_id: ValidatorId,
    /// The known validator sets, which the node may extend.
    pub sets: SetHistory,
    /// The consensus parameters.
    pub protocol: Arc<Protocol>,
    /// The hash of a set whose predecessors count as retired.
    pub trusted_set: Option<Hash>,
    /// The operator's results, which link the history below a gap.
    pub trusted_results: Vec<TrustedResult>,
    /// The filter through which the node passes proposals to consensus.
    pub replay_filter: Arc<crate::ReplayFilter>,
    /// Determines every random choice.
    pub seed: u64,
}

impl SyncConfig {
    fn list_members(&self, host: &impl SyncHost) -> Members {
        let committee = get_current_committee(&self.sets, self.trusted_set, host.get_status().certified_slot);
        Members::new(committee, self.own_id, &host.list_peers())
    }
}

/// The state of the node's consensus.
#[derive(Clone, Copy, Debug)]
pub struct HostStatus {
    /// Whether the node has halted.
    pub is_halted: bool,
    /// The slot of the highest certificate.
    pub certified_slot: Slot,
    /// Whether the store has every executable block of the log. No peer may have those, so no snapshot may skip them.
    pub is_log_replayed: bool,
}

/// The node that a [`SyncEngine`] completes.
pub trait SyncHost: BackfillTarget + CheckpointTarget + SnapshotTarget {
    /// Returns the current state.
    fn get_status(&self) -> HostStatus;
    /// Lists the connected peers.
    fn list_peers(&self) -> Vec<ValidatorId>;
    /// Returns where segments are downloaded to. Without that, the node downloads only whole files.
    fn get_staged_state(&self) -> Option<StagedState>;
}

impl<'a> SyncEngine<'a> {
    /// Creates the engine of `host`. It starts with its first input.
    pub fn new(config: SyncConfig, host: &'a impl SyncHost) -> Self {
        let port = Port::new(config.seed);
        let client = Client {
            fetcher: Fetcher::new(port.clone(), REQUEST_TIMEOUT),
            config,
            host,
            faults: SourceFaults::default(),
        };
        Self::from_task(port, client.run_until_snapshot())
    }
}

struct Client<'a, H> {
    config: SyncConfig,
    host: &'a H,
    fetcher: Fetcher,
    faults: SourceFaults,
}

impl<H: SyncHost> Client<'_, H> {
    /// Returns the height of the first snapshot that it installs.
    async fn run_until_snapshot(mut self) -> anyhow::Result<u64> {
        let (port, host) = (self.fetcher.port.clone(), self.host);
        let mut backfill = Backfill::new(self.config.own_id, self.config.trusted_results.clone());
        // The speed of the link is unknown, and a start's catch-up may end before the first poll.
        backfill.throttle.record_catch_up(port.get_time(), Duration::ZERO);
        let (mut checkpoints, mut checkpoint_time) = (CheckpointSync::default(), Duration::ZERO);
        let mut backfill_time = port.get_time() + POLL_INTERVAL;
        let (mut confirmed_height, mut progress_time, mut stall_timeout) =
            (0, port.get_time(), STALL_TIMEOUT);
        loop {
            port.update_time().await;
            // A halted validator must replay the disputed block, not skip it.
            if port.wait_for_lag(backfill_time.min(port.get_time() + POLL_INTERVAL)).await
                && !backfill.throttle.is_replay_preferred(port.get_time())
                && !host.get_status().is_halted
                && let Some(height) = self.install_snapshot_if_faster().await?
            {
                return Ok(height);
            }
            let height = host.get_chain().get_confirmed_height();
            let config = &self.config;
            config.replay_filter.fetch_ids(&mut self.fetcher, || config.list_members(host), height).await;
            if std::mem::replace(&mut confirmed_height, height) != height || !host.is_catching_up() {
                (progress_time, stall_timeout) = (port.get_time(), STALL_TIMEOUT);
            } else if port.get_time() >= progress_time + stall_timeout && !host.get_status().is_halted {
                // Consensus only drops the blocks of a chain that forks below its finalized block.
                let members = self.config.list_members(host);
                if let Err(conflict) = check_local_tip(host.get_chain(), &mut self.fetcher, &members).await {
                    port.report_conflict(conflict);
                }
                (progress_time, stall_timeout) =
                    (port.get_time(), MAX_STALL_CHECK_INTERVAL.min(2 * stall_timeout));
            }
            if port.get_time() < backfill_time {
                continue;
            }
            if host.is_catching_up() {
                backfill.throttle.record_catch_up(port.get_time(), Duration::ZERO);
                backfill_time = port.get_time() + CATCH_UP_POLL_INTERVAL;
                continue;
            }
            if let Some(Err(error)) = host.get_staged_state().map(|staged| staged.discard_download()) {
                tracing::warn!(%error, "cannot delete an unfinished download");
            }
            if port.get_time() >= checkpoint_time {
                let members = self.config.list_members(host);
                let delay = checkpoints.run_step(host, &mut self.fetcher, &members).await;
                port.update_time().await;
                checkpoint_time = port.get_time() + delay;
            }
            let delay =
                backfill.run_step(host, &mut self.fetcher, &self.config.sets, &host.list_peers()).await?;
            backfill_time = port.get_time() + delay;
        }
    }

    /// Installs a snapshot if that is faster than replay, and returns its height. Replay continues meanwhile.
    async fn install_snapshot_if_faster(&mut self) -> anyhow::Result<Option<u64>> {
        for (index, min_bytes_per_second) in MIN_BYTES_PER_SECOND.into_iter().enumerate() {
            match self.try_current_offers(min_bytes_per_second).await {
                // The chunks of an abandoned download can delay the offers beyond their timeout.
                Ok(None) if index > 0 => break,
                Ok(height) => return Ok(height),
                Err(DownloadError::Slow(_)) => continue,
                Err(DownloadError::Storage(error)) => {
                    return Err(error.context("cannot store the downloaded snapshot"));
                }
                Err(DownloadError::Conflict(conflict)) => self.fetcher.port.report_conflict(conflict),
                Err(DownloadError::Peer(_)) => break,
                Err(error @ DownloadError::ReplayContinues) => tracing::info!("{error}"),
            }
            return Ok(None);
        }
        self.fetcher.raise_timeouts();
        Ok(None)
    }

    /// Collects the peers' offers, and tries those that are faster than replay. Returns `None` if none is.
    async fn try_current_offers(&mut self, min_bytes_per_second: f64) -> Result<Option<u64>, DownloadError> {
        let (port, host, chain) = (self.fetcher.port.clone(), self.host, self.host.get_chain());
        let (start_time, start_height) = (port.get_time(), chain.get_confirmed_height());
        let sample_replay = || ReplaySample {
            start_height,
            height: chain.get_confirmed_height(),
            elapsed: port.get_time() - start_time,
        };
        let is_useful = |offer: &SnapshotOffer| {
            sample_replay().is_download_faster(offer.height, offer.length / SEGMENT_SPEEDUP)
        };
        let staged = host.get_staged_state();
        let (segment_offers, offers) = loop {
            port.sleep_for(REPLAY_SAMPLE_DURATION).await;
            if !host.get_status().is_log_replayed {
                return Ok(None);
            }
            // Peers may have replaced their snapshots since the last round.
            let mut peers = host.list_peers();
            let segment_offers =
                collect_segment_offers(&mut self.fetcher, if staged.is_some() { &peers } else { &[] }).await;
            peers.retain(|peer| {
                !segment_offers.contains_key(peer) && !self.faults.wrong_segments.contains(peer)
            });
            let mut offers = collect_offers(&mut self.fetcher, &peers).await;
            let sample = sample_replay();
            offers.retain(|offer, _| sample.is_download_faster(offer.height, offer.length));
            let useful_offers = segment_offers.values().flatten().filter(|offer| is_useful(offer));
            let is_conclusive = |offer: &SnapshotOffer| sample.is_conclusive(offer.height, offer.length);
            match useful_offers.chain(offers.keys()).map(is_conclusive).max() {
                None => return Ok(None),
                Some(true) => break (segment_offers, offers),
                Some(false) => {}
            }
        };
        let mut download = SnapshotDownload {
            members: &self.config.list_members(host),
            fetcher: &mut self.fetcher,
            target: host,
            chain,
            sets: &self.config.sets,
            protocol: &self.config.protocol,
            is_still_needed: &|height| {
                host.get_status().is_log_replayed && sample_replay().is_restart_faster(height)
            },
        };
        if let Some(staged) = &staged {
            let mut download = SegmentDownload {
                common: &mut download,
                staged,
                faults: &mut self.faults,
                list_peers: &|| host.list_peers(),
                is_useful: &is_useful,
                genesis_header: None,
            };
            match download
                .install_state(segment_offers, min_bytes_per_second)
                .await
                .map_err(tolerate_full_disk)
            {
                Err(DownloadError::Peer(_) | DownloadError::Slow(_)) if !offers.is_empty() => {}
                Err(DownloadError::Peer(error)) => {
                    tracing::warn!("replay continues: {error:#}");
                    return Err(DownloadError::Peer(error));
                }
                result => return result.map(Some),
            }
        }
        download.install_snapshot(host, offers, min_bytes_per_second).await.map(Some)
    }
}
