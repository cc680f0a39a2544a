//! Chooses a peer's snapshot, downloads it, verifies it and publishes it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use mesa_consensus::Protocol;
use mesa_crypto::SetHistory;
use mesa_storage::{
    BlockSummary, ChainPosition, DataDirectory, SnapshotHeader, SnapshotSidecar, StorageError,
    find_last_history_block,
};
use mesa_types::{BlockId, ValidatorId};
use rand::seq::SliceRandom;

use super::chain_conflict::{ChainConflict, LocalChain, Witnesses, check_snapshot_chain};
use super::fetcher::transfer::Transfers;
use super::fetcher::{Fetcher, SlowTransfer};
use super::protocol::{Object, SnapshotOffer};

const OFFER_GRACE_PERIOD: Duration = Duration::from_millis(200);
const MAX_OFFERS_PER_PEER: usize = 2;
const MAX_SOURCE_COUNT: usize = 8;
/// Every offer is tried at the first minimum rate before any is tried at the second. A faulty peer must therefore
/// serve about as fast as a correct one to be waited for.
const MIN_BYTES_PER_SECOND: [f64; 2] = [32e6, 8e6];
/// The download is synced after this many chunks, so that the kernel never writes a large backlog.
const SYNC_INTERVAL_CHUNKS: u64 = 16;
/// An offer may be this much longer than twice the median offer. The limit keeps a faulty peer from filling the disk.
const LENGTH_MARGIN_BYTES: u64 = 64 << 20;

/// The peers that offer each snapshot.
pub(super) type Offers = BTreeMap<SnapshotOffer, Vec<ValidatorId>>;

pub(super) fn collect_offers(fetcher: &mut Fetcher, peers: &[ValidatorId]) -> Offers {
    let (mut offers, mut lengths) = (Offers::new(), Vec::new());
    for (peer, chunk) in fetcher.fetch_first_chunks(peers, &Object::Offers, OFFER_GRACE_PERIOD) {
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
pub(super) fn plan_attempts(offers: &Offers) -> Vec<(SnapshotOffer, Vec<ValidatorId>)> {
    let mut groups: Vec<_> = offers.clone().into_iter().filter(|(_, peers)| peers.len() > 1).collect();
    groups.sort_by_key(|(offer, peers)| std::cmp::Reverse((peers.len(), offer.height)));
    for (_, peers) in &mut groups {
        peers.shuffle(&mut rand::rng());
        peers.truncate(MAX_SOURCE_COUNT);
    }
    let newest_offers: BTreeMap<_, _> =
        offers.iter().flat_map(|(offer, peers)| peers.iter().map(|peer| (*peer, *offer))).collect();
    let mut singles: Vec<_> = newest_offers.into_iter().map(|(peer, offer)| (offer, vec![peer])).collect();
    singles.shuffle(&mut rand::rng());
    let attempt_count = groups.len().max(singles.len());
    (0..attempt_count).flat_map(|index| [groups.get(index), singles.get(index)]).flatten().cloned().collect()
}

pub(super) struct SnapshotDownload<'a> {
    pub fetcher: &'a mut Fetcher,
    pub directory: &'a DataDirectory,
    pub chain: &'a dyn LocalChain,
    pub witnesses: Witnesses,
    pub sets: &'a SetHistory,
    pub protocol: &'a Protocol,
    pub verify_file: &'a dyn Fn(&Path) -> Result<(), String>,
    /// Is called with the height of the verified snapshot. An error prevents its publication, and ends the attempts.
    pub prepare_publication: &'a dyn Fn(u64) -> anyhow::Result<()>,
}

impl SnapshotDownload<'_> {
    /// Tries `offers`, and returns the height of the one that it has published. The only errors are those of the local
    /// disk, those of `prepare_publication`, and a [`ChainConflict`].
    pub fn install_snapshot(&mut self, offers: Offers) -> anyhow::Result<Option<u64>> {
        let mut attempts = plan_attempts(&offers);
        for min_bytes_per_second in MIN_BYTES_PER_SECOND {
            for (offer, sources) in std::mem::take(&mut attempts) {
                tracing::info!(offer.height, offer.length, ?sources, "downloading a snapshot");
                let result = self.try_offer(offer, &sources, min_bytes_per_second);
                let _ = std::fs::remove_file(self.directory.get_download_path());
                let Err(error) = result else { return Ok(Some(offer.height)) };
                if error.is::<LocalDiskError>() || error.is::<ChainConflict>() || error.is::<Unprepared>() {
                    return Err(error);
                }
                tracing::warn!(offer.height, ?sources, "the snapshot download failed: {error:#}");
                if error.is::<SlowTransfer>() {
                    attempts.push((offer, sources));
                }
            }
        }
        Ok(None)
    }

    fn try_offer(
        &mut self,
        offer: SnapshotOffer,
        sources: &[ValidatorId],
        min_bytes_per_second: f64,
    ) -> anyhow::Result<()> {
        let sidecar = self.fetch_sidecar(sources, offer.height)?;
        let path = self.directory.get_download_path();
        let file = File::create(&path).context(LocalDiskError)?;
        let mut chunk_count = 0;
        self.fetcher.fetch_chunks(
            sources,
            &Object::Snapshot { height: offer.height },
            offer.length,
            min_bytes_per_second,
            |offset, chunk| {
                chunk_count += 1;
                let sync = || if chunk_count % SYNC_INTERVAL_CHUNKS == 0 { file.sync_data() } else { Ok(()) };
                file.write_all_at(chunk, offset).and_then(|()| sync()).context(LocalDiskError)
            },
        )?;
        (self.verify_file)(&path).map_err(|reason| anyhow!("the auditor refuses the snapshot: {reason}"))?;
        // Replay continues during the download, so this comes last.
        check_snapshot_chain(self.chain, self.fetcher, self.sets, sources, &self.witnesses, &sidecar)?;
        (self.prepare_publication)(offer.height).context(Unprepared)?;
        // A start from the snapshot serves the history below it, which extends beyond a log that has lost blocks.
        let last_stored = find_last_history_block(self.directory, offer.height).context(LocalDiskError)?;
        if let Some(stored) = last_stored.filter(|stored| stored.height > self.chain.get_confirmed_height()) {
            check_snapshot_chain(&stored, self.fetcher, self.sets, sources, &self.witnesses, &sidecar)?;
        }
        // Publishing checks that the file's header, whose `state_hash` is now verified, is the finalized one.
        match self.directory.publish_snapshot(&path, sidecar) {
            Err(error @ StorageError::Io { .. }) => Err(error).context(LocalDiskError),
            result => Ok(result.map(drop)?),
        }
    }

    /// Asks all `peers` for the sidecar at `height`, and returns the first valid one.
    fn fetch_sidecar(&mut self, peers: &[ValidatorId], height: u64) -> anyhow::Result<SnapshotSidecar> {
        let mut transfers = Transfers::new(self.fetcher);
        peers.iter().for_each(|peer| transfers.start_transfer(*peer, Object::Sidecar { height }));
        let mut result = Err(anyhow!("the snapshot has no source"));
        while result.is_err()
            && let Some(completion) = transfers.wait_for_completion(None)
        {
            result =
                completion.bytes.and_then(|bytes| verify_sidecar(self.sets, self.protocol, &bytes, height));
        }
        result
    }
}

/// A chain of which only the last block is known.
impl LocalChain for ChainPosition {
    fn get_confirmed_height(&self) -> u64 {
        self.height
    }

    fn find_summary(&self, _height: u64) -> Option<BlockSummary> {
        None
    }

    fn find_block_id(&self, height: u64) -> Option<BlockId> {
        (height == self.height).then_some(self.block_id)
    }
}

/// Decodes a sidecar and checks that it proves the finality of the block at `height`.
fn verify_sidecar(
    sets: &SetHistory,
    protocol: &Protocol,
    bytes: &[u8],
    height: u64,
) -> anyhow::Result<SnapshotSidecar> {
    let sidecar: SnapshotSidecar = borsh::from_slice(bytes)?;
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
    Ok(sidecar)
}

/// Marks an error of `prepare_publication`.
#[derive(Debug)]
struct Unprepared;

impl std::fmt::Display for Unprepared {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the downloaded snapshot is not published")
    }
}

/// Marks an error that another peer cannot prevent.
#[derive(Debug)]
struct LocalDiskError;

impl std::fmt::Display for LocalDiskError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("cannot store the downloaded snapshot")
    }
}
