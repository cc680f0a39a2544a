//! Chooses a peer's snapshot, downloads it, verifies it and publishes it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use mesa_consensus::Protocol;
use mesa_crypto::Committee;
use mesa_storage::{DataDirectory, SnapshotHeader, SnapshotSidecar, StorageError};
use mesa_types::ValidatorId;

use super::fetcher::Fetcher;
use super::protocol::{Object, SnapshotOffer};

const OFFER_GRACE_PERIOD: Duration = Duration::from_millis(200);
const MAX_OFFERS_PER_PEER: usize = 2;
const MAX_SOURCE_COUNT: usize = 8;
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

pub(super) struct SnapshotDownload<'a> {
    pub fetcher: &'a mut Fetcher,
    pub directory: &'a DataDirectory,
    pub committee: &'a Committee,
    pub protocol: &'a Protocol,
    pub verify_file: &'a dyn Fn(&Path) -> Result<(), String>,
}

impl SnapshotDownload<'_> {
    /// Tries `offers` from the newest, and returns the height of the one that it has published. A peer that fails
    /// is not asked again. The only errors are those of the local disk.
    pub fn install_newest(&mut self, offers: Offers) -> anyhow::Result<Option<u64>> {
        let mut failed_peers = BTreeSet::new();
        for (offer, mut peers) in offers.into_iter().rev() {
            peers.retain(|peer| !failed_peers.contains(peer));
            peers.truncate(MAX_SOURCE_COUNT);
            // A file from several peers does not show which of them is faulty, so each is then tried alone.
            let combined = (peers.len() > 1).then_some(peers.as_slice());
            for sources in combined.into_iter().chain(peers.chunks(1)) {
                tracing::info!(offer.height, offer.length, ?sources, "downloading a snapshot");
                let result = self.install_snapshot(offer, sources);
                let _ = std::fs::remove_file(self.directory.get_download_path());
                match result {
                    Ok(()) => return Ok(Some(offer.height)),
                    Err(error) if error.is::<LocalDiskError>() => return Err(error),
                    Err(error) => {
                        tracing::warn!(offer.height, ?sources, "the snapshot download failed: {error:#}")
                    }
                }
            }
            failed_peers.extend(peers);
        }
        Ok(None)
    }

    fn install_snapshot(&mut self, offer: SnapshotOffer, sources: &[ValidatorId]) -> anyhow::Result<()> {
        let mut sidecar = Err(anyhow!("the snapshot has no source"));
        for peer in sources {
            sidecar = sidecar.or_else(|_| self.fetch_sidecar(*peer, offer.height));
        }
        let sidecar = sidecar?;
        let path = self.directory.get_download_path();
        let file = File::create(&path).context(LocalDiskError)?;
        let mut chunk_count = 0;
        self.fetcher.fetch_chunks(
            sources,
            &Object::Snapshot { height: offer.height },
            0,
            offer.length,
            |offset, chunk| {
                chunk_count += 1;
                let sync = || if chunk_count % SYNC_INTERVAL_CHUNKS == 0 { file.sync_data() } else { Ok(()) };
                file.write_all_at(chunk, offset).and_then(|()| sync()).context(LocalDiskError)
            },
        )?;
        (self.verify_file)(&path).map_err(|reason| anyhow!("the auditor refuses the snapshot: {reason}"))?;
        // Publishing checks that the file's header, whose `state_hash` is now verified, is the finalized one.
        match self.directory.publish_snapshot(&path, sidecar) {
            Err(error @ StorageError::Io { .. }) => Err(error).context(LocalDiskError),
            result => Ok(result.map(drop)?),
        }
    }

    /// Downloads a sidecar and checks that it proves the finality of the block at `height`.
    fn fetch_sidecar(&mut self, peer: ValidatorId, height: u64) -> anyhow::Result<SnapshotSidecar> {
        let (sidecar, _): (SnapshotSidecar, _) =
            self.fetcher.fetch_value(peer, &Object::Sidecar { height })?;
        self.committee.verify_confirmation(&sidecar.finality)?;
        let last = sidecar.ancestors.last().context("the sidecar has no ancestors")?;
        let header =
            SnapshotHeader::new(self.committee.get_chain_id(), last.header.slot, height, &last.result);
        sidecar.validate(&header).map_err(anyhow::Error::msg)?;
        let headers: Vec<_> = sidecar.ancestors.iter().rev().map(|ancestor| ancestor.header).collect();
        ensure!(
            !self.protocol.needs_older_header(&headers),
            "the sidecar lacks ancestors that consensus needs"
        );
        Ok(sidecar)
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
