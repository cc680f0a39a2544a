//! The checks that every downloaded state passes, and the download of a whole file from peers of release 0.5.0.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use mesa_consensus::Protocol;
use mesa_crypto::SetHistory;
use mesa_storage::{BlockSummary, SnapshotHeader, SnapshotSidecar, StorageError};
use mesa_types::ValidatorId;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::fetcher::Fetcher;
use crate::fetcher::transfer::Transfers;
use crate::members::Members;
use crate::protocol::{Object, SnapshotOffer};
use crate::{ChainConflict, LocalChain};

pub(crate) const OFFER_GRACE_PERIOD: Duration = Duration::from_millis(200);
pub(crate) const MAX_OFFERS_PER_PEER: usize = 2;
const MAX_SOURCE_COUNT: usize = 8;
/// Every offer is tried at the first minimum rate before any is tried at the second. A faulty peer must therefore
/// serve about as fast as a correct one to be waited for.
pub(crate) const MIN_BYTES_PER_SECOND: [f64; 2] = [32e6, 8e6];
/// An offer may be this much longer than twice the median offer. The limit keeps a faulty peer from filling the disk.
const LENGTH_MARGIN_BYTES: u64 = 64 << 20;

/// The node that receives a state.
pub trait StateTarget {
    /// Frees disk space for a download of `length` bytes, and fails if it does not fit.
    fn reserve_space(&self, _length: u64) -> Result<(), StorageError> {
        Ok(())
    }
    /// Makes the node's confirmed blocks up to `height` durable, because every start from that snapshot skips them.
    fn prepare_publication(&self, height: u64) -> anyhow::Result<()>;
}

/// The storage of one downloaded snapshot file.
pub trait SnapshotTarget: StateTarget {
    /// Writes `bytes` at `offset` of the download. The first call after [`Self::discard_download`] starts a new one.
    fn write_chunk(&self, offset: u64, bytes: &[u8]) -> anyhow::Result<()>;
    /// Has the auditor check the download against the state hash in its header.
    fn verify_download(&self) -> Result<(), String>;
    /// Publishes the download, if its header is that of the last block of `sidecar`.
    fn publish_download(&self, sidecar: SnapshotSidecar) -> Result<(), StorageError>;
    /// Deletes an unpublished download.
    fn discard_download(&self);
}

/// Why no snapshot was published.
#[derive(Debug, thiserror::Error)]
pub(crate) enum DownloadError {
    #[error("{0:#}")]
    Peer(#[from] anyhow::Error),
    /// The transfer fell behind its minimum rate.
    #[error("{0}")]
    Slow(String),
    #[error(transparent)]
    Conflict(#[from] ChainConflict),
    #[error("discarding the downloaded snapshot, because replay is faster or has logged blocks left")]
    ReplayContinues,
    #[error("{0:#}")]
    Storage(anyhow::Error),
}

/// A snapshot that does not fit fails only its offer. Replay continues, and a later attempt may find more space.
pub(crate) fn tolerate_full_disk(error: DownloadError) -> DownloadError {
    match error {
        DownloadError::Storage(error) if error.downcast_ref().is_some_and(StorageError::is_out_of_space) => {
            DownloadError::Peer(error)
        }
        error => error,
    }
}

/// The peers that offer each snapshot.
pub(crate) type Offers = BTreeMap<SnapshotOffer, Vec<ValidatorId>>;

pub(crate) async fn collect_offers(fetcher: &mut Fetcher, peers: &[ValidatorId]) -> Offers {
    let (mut offers, mut lengths) = (Offers::new(), Vec::new());
    for (peer, chunk) in fetcher.fetch_first_chunks(peers, &Object::Offers, OFFER_GRACE_PERIOD).await {
        let peer_offers: Vec<SnapshotOffer> = borsh::from_slice(&chunk.bytes).unwrap_or_default();
        lengths.extend(peer_offers.first().map(|offer| offer.length));
        for offer in peer_offers.into_iter().take(MAX_OFFERS_PER_PEER).collect::<BTreeSet<_>>() {
            offers.entry(offer).or_default().push(peer);
        }
    }
    lengths.sort_unstable();
    let median_length = lengths.get(lengths.len().saturating_sub(1) / 2).copied().unwrap_or(0);
    offers.retain(|offer, _| {
        offer.length <= median_length.saturating_mul(2).saturating_add(LENGTH_MARGIN_BYTES)
    });
    offers
}

/// Returns the order in which snapshots are tried, each with its sources.
///
/// Whole offers, those of the most peers first, alternate with single peers in random order. The former are fast, but
/// one faulty source can spoil each of them. Whatever faulty peers offer, two of three of the latter succeed.
pub(crate) fn plan_attempts(
    offers: &Offers,
    random: &mut impl Rng,
) -> Vec<(SnapshotOffer, Vec<ValidatorId>)> {
    let mut groups: Vec<_> = offers.clone().into_iter().filter(|(_, peers)| peers.len() > 1).collect();
    groups.sort_by_key(|(offer, peers)| std::cmp::Reverse((peers.len(), offer.height)));
    for (_, peers) in &mut groups {
        peers.shuffle(random);
        peers.truncate(MAX_SOURCE_COUNT);
    }
    let newest_offers: BTreeMap<_, _> =
        offers.iter().flat_map(|(offer, peers)| peers.iter().map(|peer| (*peer, *offer))).collect();
    let mut singles: Vec<_> = newest_offers.into_iter().map(|(peer, offer)| (offer, vec![peer])).collect();
    singles.shuffle(random);
    let attempt_count = groups.len().max(singles.len());
    (0..attempt_count).flat_map(|index| [groups.get(index), singles.get(index)]).flatten().cloned().collect()
}

pub(crate) struct SnapshotDownload<'a> {
    pub fetcher: &'a mut Fetcher,
    pub target: &'a dyn StateTarget,
    pub chain: &'a dyn LocalChain,
    pub members: &'a Members,
    pub sets: &'a SetHistory,
    pub protocol: &'a Protocol,
    /// Whether the verified snapshot at a height is still preferable to replay.
    pub is_still_needed: &'a dyn Fn(u64) -> bool,
}

impl SnapshotDownload<'_> {
    /// Tries `offers`, and returns the height of the one that it has published. If none succeeds and one was below
    /// `min_bytes_per_second`, it fails with [`DownloadError::Slow`].
    pub async fn install_snapshot(
        &mut self,
        target: &dyn SnapshotTarget,
        offers: Offers,
        min_bytes_per_second: f64,
    ) -> Result<u64, DownloadError> {
        let attempts = plan_attempts(&offers, &mut *self.fetcher.port.get_random());
        let mut failure = DownloadError::Peer(anyhow!("every offer has failed"));
        for (offer, sources) in attempts {
            tracing::info!(offer.height, offer.length, ?sources, "downloading a snapshot");
            let result = self
                .try_offer(target, offer, &sources, min_bytes_per_second)
                .await
                .map_err(tolerate_full_disk);
            target.discard_download();
            self.fetcher.port.update_time().await;
            let Err(error @ (DownloadError::Peer(_) | DownloadError::Slow(_))) = result else {
                return result.map(|()| offer.height);
            };
            tracing::warn!(offer.height, ?sources, "the snapshot download failed: {error}");
            if matches!(error, DownloadError::Slow(_)) {
                failure = error;
            }
        }
        Err(failure)
    }

    async fn try_offer(
        &mut self,
        target: &dyn SnapshotTarget,
        offer: SnapshotOffer,
        sources: &[ValidatorId],
        min_bytes_per_second: f64,
    ) -> Result<(), DownloadError> {
        let sidecar = self.fetch_sidecar(sources, offer.height).await?;
        target.reserve_space(offer.length).map_err(|error| DownloadError::Storage(error.into()))?;
        let object = Object::Snapshot { height: offer.height };
        let store_chunk = |offset, bytes: &[u8]| target.write_chunk(offset, bytes);
        self.fetcher.fetch_chunks(sources, &object, offer.length, min_bytes_per_second, store_chunk).await?;
        target.verify_download().map_err(|reason| anyhow!("the auditor refuses the snapshot: {reason}"))?;
        self.fetcher.port.update_time().await;
        // Replay continues during the download, so these checks come last.
        check_snapshot_chain(self.chain, self.fetcher, self.members, &sidecar).await?;
        if !(self.is_still_needed)(offer.height) {
            return Err(DownloadError::ReplayContinues);
        }
        target.prepare_publication(offer.height).map_err(DownloadError::Storage)?;
        target.publish_download(sidecar).map_err(|error| match error {
            StorageError::Io { .. } => DownloadError::Storage(error.into()),
            _ => DownloadError::Peer(error.into()),
        })
    }

    /// Asks all `peers` for the sidecar at `height`, and returns the first valid one.
    pub async fn fetch_sidecar(
        &mut self,
        peers: &[ValidatorId],
        height: u64,
    ) -> anyhow::Result<SnapshotSidecar> {
        let mut result = Err(anyhow!("no source has sent the sidecar"));
        let handle_sidecar = |_, sidecar| {
            result = verify_sidecar(self.sets, self.protocol, &sidecar, height).map(|()| sidecar);
            result.is_ok()
        };
        Transfers::new(self.fetcher).query_peers(peers, &Object::Sidecar { height }, handle_sidecar).await;
        result
    }
}

/// Checks that the snapshot of the verified `sidecar` may become the trusted tip: over 1/3 of the current stake has its
/// result, or the current set has finalized it and no such stake has another. So one peer suffices in a stalled ledger.
pub(crate) async fn check_snapshot_chain(
    chain: &dyn LocalChain,
    fetcher: &mut Fetcher,
    members: &Members,
    sidecar: &SnapshotSidecar,
) -> Result<(), DownloadError> {
    let BlockSummary { header, result } = sidecar.ancestors.last().context("the sidecar has no ancestors")?;
    let (height, current_set) = (header.height, members.committee.get_set());
    match members.fetch_trusted_result(fetcher, height).await {
        Some(trusted) if trusted == *result => check_local_tip(chain, fetcher, members).await?,
        Some(_) => Err(anyhow!("over 1/3 of the stake has another result at height {height}"))?,
        None if sidecar.finality.vote.slot >= current_set.start_slot => {}
        None => Err(anyhow!(
            "a retired set has finalized the block at height {height}, and at most 1/3 of the stake of set {} has it",
            current_set.number
        ))?,
    }
    let local_height = chain.get_confirmed_height();
    if let Some(BlockSummary { header, result }) =
        sidecar.ancestors.iter().rfind(|ancestor| ancestor.header.height <= local_height)
    {
        ChainConflict::compare_ids(header.height, chain.find_block_id(header.height), result.block_id)?;
    }
    Ok(())
}

/// Fails if over 1/3 of the stake has another block at the confirmed height of `chain`.
pub(crate) async fn check_local_tip(
    chain: &dyn LocalChain,
    fetcher: &mut Fetcher,
    members: &Members,
) -> Result<(), ChainConflict> {
    let height = chain.get_confirmed_height();
    let Some(expected) = chain.find_block_id(height).filter(|_| height > 0) else { return Ok(()) };
    let trusted = members.fetch_trusted_result(fetcher, height).await;
    trusted.map_or(Ok(()), |result| ChainConflict::compare_ids(height, Some(expected), result.block_id))
}

/// Checks that `sidecar` proves the finality of the block at `height`.
fn verify_sidecar(
    sets: &SetHistory,
    protocol: &Protocol,
    sidecar: &SnapshotSidecar,
    height: u64,
) -> anyhow::Result<()> {
    sets.verify_confirmation(&sidecar.finality)?;
    let last = sidecar.ancestors.last().context("the sidecar has no ancestors")?;
    let header =
        SnapshotHeader::new(sets.get_latest().get_chain_id(), last.header.slot, height, &last.result);
    sidecar.check_ancestors(&header).map_err(anyhow::Error::msg)?;
    let headers: Vec<_> = sidecar.ancestors.iter().rev().map(|ancestor| ancestor.header).collect();
    ensure!(
        !protocol.needs_older_header(&headers),
        "the sidecar at height {height} has {} ancestors, fewer than consensus needs",
        headers.len()
    );
    Ok(())
}
