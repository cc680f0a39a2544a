//! Downloads a peer's state one segment at a time, and verifies each against a finalized manifest.
//!
//! A rotation ends a source's offer. The download then continues towards a later manifest, and the segments that it has need
//! only their changes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{anyhow, ensure};
use mesa_storage::segments::{
    InstallError, MAX_OPEN_SEGMENTS, Manifest, Placement, SegmentId, SegmentInstaller, SegmentUpdate,
    StagedState,
};
use mesa_storage::{SnapshotHeader, StorageError};
use mesa_types::ValidatorId;
use rand::seq::SliceRandom;

use crate::fetcher::Fetcher;
use crate::fetcher::transfer::{Completion, Transfers};
use crate::protocol::{Object, SEGMENT_OFFERS, SnapshotOffer};
use crate::snapshot_download::{
    DownloadError, MAX_OFFERS_PER_PEER, OFFER_GRACE_PERIOD, SnapshotDownload, check_snapshot_chain,
};

/// A smaller segment is installed on the engine's thread.
const MIN_THREAD_BYTES: u64 = 4 << 20;
const INSTALL_POLL_INTERVAL: Duration = Duration::from_millis(10);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
/// One download uses a source until it has failed this often. A correct one fails once per rotation.
const MAX_FAILURE_COUNT: u32 = 3;

/// A correct source repairs a damaged segment in this time.
const REPAIR_DURATION: Duration = Duration::from_secs(120);

/// The offers of each peer that has segments, newest first.
pub(crate) type SegmentOffers = BTreeMap<ValidatorId, Vec<SnapshotOffer>>;

pub(crate) async fn collect_segment_offers(fetcher: &mut Fetcher, peers: &[ValidatorId]) -> SegmentOffers {
    let chunks = fetcher.fetch_first_chunks(peers, &SEGMENT_OFFERS, OFFER_GRACE_PERIOD).await;
    let decode_offers = |bytes: &[u8]| {
        borsh::from_slice(bytes)
            .ok()
            .filter(|offers: &Vec<SnapshotOffer>| offers.len() <= MAX_OFFERS_PER_PEER)
    };
    chunks.into_iter().filter_map(|(peer, chunk)| Some((peer, decode_offers(&chunk.bytes)?))).collect()
}

/// The sources that have sent wrong data since the start.
#[derive(Default)]
pub(crate) struct SourceFaults {
    /// They are not asked.
    pub wrong_segments: BTreeSet<ValidatorId>,
    /// When each of those is asked again, or `None` after that, which bounds the bytes that a liar wastes.
    retry_times: BTreeMap<ValidatorId, Option<Duration>>,
    /// They are asked only for whole segments.
    pub wrong_changes: BTreeSet<ValidatorId>,
}

impl SourceFaults {
    /// Admits each excluded source once more after [`REPAIR_DURATION`].
    fn update_exclusions(&mut self, now: Duration) {
        self.wrong_segments.retain(|peer| {
            let retry_time = self.retry_times.entry(*peer).or_insert(Some(now + REPAIR_DURATION));
            retry_time.take_if(|time| *time <= now).is_none()
        });
    }
}

/// Returns the height to download and its sources.
///
/// The peers that have failed least come first, so faulty ones take turns with correct ones. Next are heights that are as
/// recent as most peers' offers, those that the staged segments can reach, and those of the most peers.
pub(crate) fn select_height(
    offers: &SegmentOffers,
    failure_counts: &BTreeMap<ValidatorId, u32>,
    staged_height: Option<u64>,
) -> Option<(u64, Vec<ValidatorId>)> {
    let mut oldest_heights = Vec::from_iter(offers.values().filter_map(|offers| Some(offers.last()?.height)));
    oldest_heights.sort_unstable();
    let median_height = *oldest_heights.get(oldest_heights.len().saturating_sub(1) / 2)?;
    let count_failures = |peer: &ValidatorId| failure_counts.get(peer).copied().unwrap_or(0);
    let mut sources = BTreeMap::<u64, BTreeSet<ValidatorId>>::new();
    for (peer, offers) in offers.iter().filter(|(peer, _)| count_failures(peer) < MAX_FAILURE_COUNT) {
        offers.iter().for_each(|offer| _ = sources.entry(offer.height).or_default().insert(*peer));
    }
    let (height, peers) = sources.into_iter().max_by_key(|(height, peers)| {
        let failure_count = std::cmp::Reverse(peers.iter().map(count_failures).min());
        (failure_count, *height >= median_height, Some(*height) >= staged_height, peers.len(), *height)
    })?;
    Some((height, peers.into_iter().collect()))
}

fn wrap_storage_error(error: StorageError) -> DownloadError {
    DownloadError::Storage(error.into())
}

pub(crate) struct SegmentDownload<'a, 'b> {
    pub common: &'a mut SnapshotDownload<'b>,
    pub staged: &'a StagedState,
    pub faults: &'a mut SourceFaults,
    pub list_peers: &'a dyn Fn() -> Vec<ValidatorId>,
    /// Whether an offer is worth its download.
    pub is_useful: &'a dyn Fn(&SnapshotOffer) -> bool,
    /// Present if no store is open. The download may then be of the genesis, and replace the node's own state.
    pub genesis_header: Option<SnapshotHeader>,
}

impl SegmentDownload<'_, '_> {
    /// Starts with `offers`, and returns the height of the state that the next start loads, or else downloads in place.
    pub async fn install_state(
        &mut self,
        mut offers: SegmentOffers,
        min_bytes_per_second: f64,
    ) -> Result<u64, DownloadError> {
        let mut failure_counts = BTreeMap::new();
        let mut failure = DownloadError::Peer(anyhow!("no source has sent a state"));
        self.faults.update_exclusions(self.common.fetcher.port.get_time());
        loop {
            offers.retain(|peer, _| !self.faults.wrong_segments.contains(peer));
            offers.values_mut().for_each(|offers| offers.retain(self.is_useful));
            let staged_height = self.staged.find_staged_height().map_err(wrap_storage_error)?;
            let Some((height, mut sources)) = select_height(&offers, &failure_counts, staged_height) else {
                return Err(failure);
            };
            sources.shuffle(&mut *self.common.fetcher.port.get_random());
            tracing::info!(height, ?sources, "downloading a snapshot");
            let result = self.try_height(height, &sources, min_bytes_per_second).await;
            self.common.fetcher.port.update_time().await;
            let Err(error @ (DownloadError::Peer(_) | DownloadError::Slow(_))) = result else {
                return result.map(|()| height);
            };
            tracing::warn!(height, ?sources, "the snapshot download failed: {error}");
            let is_slow = matches!(error, DownloadError::Slow(_));
            for source in sources {
                *failure_counts.entry(source).or_default() += if is_slow { MAX_FAILURE_COUNT } else { 1 };
            }
            if is_slow {
                failure = error;
            }
            offers = collect_segment_offers(self.common.fetcher, &(self.list_peers)()).await;
        }
    }

    async fn try_height(
        &mut self,
        height: u64,
        sources: &[ValidatorId],
        min_bytes_per_second: f64,
    ) -> Result<(), DownloadError> {
        let sidecar = match height {
            0 => None,
            _ => Some(self.common.fetch_sidecar(sources, height).await?),
        };
        let (chain_id, last) = (
            self.common.sets.get_latest().get_chain_id(),
            sidecar.as_ref().and_then(|sidecar| sidecar.ancestors.last()),
        );
        let header = last.map(|last| SnapshotHeader::new(chain_id, last.header.slot, height, &last.result));
        let manifest = self.fetch_manifest(sources, height, header.or(self.genesis_header)).await?;
        if !(self.is_useful)(&SnapshotOffer { height, length: manifest.get_content_length() }) {
            return Err(anyhow!("the state is longer than its offer, or replay has advanced").into());
        }
        let SnapshotDownload { fetcher, target, chain, members, is_still_needed, .. } = &mut *self.common;
        let prepare_restart = async |fetcher: &mut Fetcher| {
            let Some(sidecar) = &sidecar else { return Ok(()) };
            check_snapshot_chain(*chain, fetcher, members, sidecar).await?;
            match is_still_needed(height) {
                true => target.prepare_publication(height).map_err(DownloadError::Storage),
                false => Err(DownloadError::ReplayContinues),
            }
        };
        let missing_bytes = self.staged.estimate_missing_bytes(&manifest).map_err(wrap_storage_error)?;
        let placement = match target.reserve_space(missing_bytes) {
            Err(error) if !error.is_out_of_space() => Err(error),
            _ => self.staged.select_placement(&manifest),
        };
        let placement = placement.map_err(wrap_storage_error)?;
        if placement == Placement::InPlace {
            prepare_restart(fetcher).await?;
            if self.genesis_header.is_none() {
                tracing::warn!(
                    height,
                    "the disk lacks the space for two states, so the next start replaces the stored one"
                );
                return self.staged.request_replacement().map_err(wrap_storage_error);
            }
        }
        let installer =
            Arc::new(self.staged.open_installer(manifest, placement).map_err(wrap_storage_error)?);
        fetcher.port.update_time().await;
        let mut transfer = StateTransfer::new(&installer, sources, self.faults);
        let result = transfer.fetch_segments(fetcher, min_bytes_per_second).await;
        result.and(transfer.finish_installs())?;
        fetcher.port.update_time().await;
        // Replay continues during the download, so these checks come last.
        prepare_restart(fetcher).await?;
        installer.publish_download(sidecar.as_ref()).map_err(wrap_storage_error)
    }

    /// Returns the first manifest of `sources` that has the `expected` header and yields its state hash.
    async fn fetch_manifest(
        &mut self,
        sources: &[ValidatorId],
        height: u64,
        expected: Option<SnapshotHeader>,
    ) -> anyhow::Result<Manifest> {
        let mut result = Err(anyhow!("no source has sent the manifest"));
        let verify_manifest = |manifest: Manifest| {
            ensure!(Some(manifest.header) == expected, "the manifest is not that of block {height}");
            manifest.verify().map(|()| manifest).map_err(anyhow::Error::msg)
        };
        let handle_manifest = |peer, manifest| {
            result = verify_manifest(manifest).inspect_err(|error| {
                tracing::warn!(%peer, "a source has sent a wrong manifest: {error}");
                self.faults.wrong_segments.insert(peer);
            });
            result.is_ok()
        };
        Transfers::new(self.common.fetcher)
            .query_peers(sources, &Object::Manifest { height }, handle_manifest)
            .await;
        result
    }
}

/// A segment, and the height as of which the node has it.
type Task = (SegmentId, Option<u64>);
type InstallResult = (ValidatorId, Task, Result<(), InstallError>);

/// The download of one manifest's segments.
struct StateTransfer<'a> {
    installer: &'a Arc<SegmentInstaller>,
    faults: &'a mut SourceFaults,
    /// Those that have not failed, the longest idle first.
    sources: VecDeque<ValidatorId>,
    tasks: VecDeque<Task>,
    requested_tasks: BTreeMap<ValidatorId, Task>,
    installing_count: usize,
    results: (mpsc::SyncSender<InstallResult>, mpsc::Receiver<InstallResult>),
}

impl<'a> StateTransfer<'a> {
    fn new(
        installer: &'a Arc<SegmentInstaller>,
        sources: &[ValidatorId],
        faults: &'a mut SourceFaults,
    ) -> Self {
        Self {
            installer,
            sources: sources.iter().copied().filter(|peer| !faults.wrong_segments.contains(peer)).collect(),
            faults,
            tasks: installer.list_missing_segments().into(),
            requested_tasks: BTreeMap::new(),
            installing_count: 0,
            results: mpsc::sync_channel(MAX_OPEN_SEGMENTS),
        }
    }

    /// Fails as soon as the sources together fall behind `min_bytes_per_second`. Changes count like their segment.
    async fn fetch_segments(
        &mut self,
        fetcher: &mut Fetcher,
        min_bytes_per_second: f64,
    ) -> Result<(), DownloadError> {
        let (port, manifest) = (fetcher.port.clone(), self.installer.get_manifest());
        let (mut transfers, total_count) = (Transfers::new(fetcher), self.tasks.len());
        let (mut waited_duration, mut completed_bytes, mut progress_time) =
            (Duration::ZERO, 0, port.get_time());
        loop {
            while let Ok(result) = self.results.1.try_recv() {
                self.handle_result(result)?;
            }
            self.request_segments(&mut transfers);
            if transfers.active.is_empty() {
                match (self.installing_count, self.tasks.len()) {
                    (0, 0) => return Ok(()),
                    (0, count) => {
                        return Err(
                            anyhow!("every source has failed, and {count} segments are missing").into()
                        );
                    }
                    _ => self.handle_result(self.results.1.recv().expect("the transfer has a sender"))?,
                }
                port.update_time().await;
                continue;
            }
            let start_time = port.get_time();
            let completion = transfers.wait_for_completion(Some(start_time + INSTALL_POLL_INTERVAL)).await;
            waited_duration += port.get_time() - start_time;
            if let Some(completion) = completion {
                completed_bytes += self.handle_completion(completion);
                port.update_time().await;
            }
            let byte_count = completed_bytes + transfers.count_received_bytes();
            if waited_duration > transfers.compute_allowed_duration(byte_count, min_bytes_per_second) {
                return Err(DownloadError::Slow(format!(
                    "{byte_count} bytes arrived in {waited_duration:.1?}, expected {min_bytes_per_second} per second"
                )));
            }
            if port.get_time() >= progress_time + PROGRESS_INTERVAL {
                progress_time = port.get_time();
                let (height, missing_count) = (manifest.header.height, self.tasks.len());
                tracing::info!(height, missing_count, total_count, "downloading segments");
            }
        }
    }

    fn request_segments(&mut self, transfers: &mut Transfers<'_>) {
        let manifest = self.installer.get_manifest();
        while self.requested_tasks.len() + self.installing_count < MAX_OPEN_SEGMENTS
            && let Some(index) = self.sources.iter().position(|peer| !self.requested_tasks.contains_key(peer))
            && let Some(task @ (segment, base_height)) = self.tasks.pop_front()
        {
            let peer = self.sources.remove(index).expect("the index was just found");
            self.sources.push_back(peer);
            let base_height = base_height.filter(|_| !self.faults.wrong_changes.contains(&peer));
            let object = Object::Segment { height: manifest.header.height, segment, base_height };
            transfers.start_bounded_transfer(
                peer,
                object,
                SegmentUpdate::compute_max_length(manifest, segment),
            );
            self.requested_tasks.insert(peer, task);
        }
    }

    /// Starts to install a received segment, and returns the bytes that it counts as.
    fn handle_completion(&mut self, Completion { peer, object, bytes, .. }: Completion) -> u64 {
        let task @ (segment, _) = self.requested_tasks.remove(&peer).expect("each transfer has a task");
        let update = match bytes {
            Ok(update) if self.sources.contains(&peer) => update,
            result => {
                tracing::debug!(%peer, error = ?result.err(), "a source of segments has failed");
                self.remove_source(peer, task);
                return 0;
            }
        };
        let segment_bytes = self.installer.get_manifest().count_segment_bytes(segment);
        let byte_count = (update.len() as u64).max(segment_bytes / 2);
        let has_base = matches!(object, Object::Segment { base_height: Some(_), .. });
        let (installer, sender) = (self.installer.clone(), self.results.0.clone());
        let install_update =
            move || _ = sender.send((peer, task, installer.install_update(segment, has_base, update)));
        self.installing_count += 1;
        match segment_bytes {
            ..MIN_THREAD_BYTES => install_update(),
            _ => drop(std::thread::spawn(install_update)),
        }
        byte_count
    }

    fn remove_source(&mut self, peer: ValidatorId, task: Task) {
        self.sources.retain(|source| *source != peer);
        self.tasks.push_front(task);
    }

    fn handle_result(
        &mut self,
        (peer, task @ (segment, _), result): InstallResult,
    ) -> Result<(), DownloadError> {
        self.installing_count -= 1;
        match result {
            Ok(()) => {}
            Err(InstallError::WrongSegment(error)) => {
                tracing::warn!(%peer, ?segment, "a source has sent a wrong segment: {error}");
                self.faults.wrong_segments.insert(peer);
                self.remove_source(peer, task);
            }
            Err(InstallError::WrongChanges(error)) => {
                tracing::warn!(%peer, ?segment, "a source has sent changes that do not fit the stored segment: {error}");
                self.faults.wrong_changes.insert(peer);
                self.tasks.push_front(task);
            }
            Err(InstallError::LostBase(error)) => {
                tracing::warn!(
                    ?segment,
                    "downloading a whole segment, because the stored one is unusable: {error}"
                );
                self.tasks.push_front((segment, None));
            }
            // The next attempt may find that the state fits only in place.
            Err(InstallError::Storage(error)) if error.is_out_of_space() => {
                return Err(DownloadError::Peer(error.into()));
            }
            Err(InstallError::Storage(error)) => return Err(wrap_storage_error(error)),
        }
        Ok(())
    }

    /// Waits for every install, so that none overlaps the next attempt.
    fn finish_installs(&mut self) -> Result<(), DownloadError> {
        let mut result = Ok(());
        while self.installing_count > 0 {
            result =
                result.and(self.handle_result(self.results.1.recv().expect("the transfer has a sender")));
        }
        result
    }
}
