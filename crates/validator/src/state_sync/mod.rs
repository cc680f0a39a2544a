//! State sync: replaces the state with a peer's verified snapshot when that is faster than replaying blocks, and
//! then backfills the skipped history. `docs/storage.md` describes the protocol.

mod backfill;
mod chain_conflict;
mod fetcher;
mod header_walk;
mod link;
mod linked_ids;
mod protocol;
mod server;
mod snapshot_download;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use mesa_consensus::{Input, Protocol};
use mesa_crypto::SetHistory;
use mesa_network::{Channel, NetworkHandle};
use mesa_replica::{REPLAY_SAMPLE_DURATION, ReplaySample};
use mesa_storage::{ChainStore, DataDirectory, ReadLevel};
use mesa_types::ValidatorId;
use rand::seq::IteratorRandom;

pub use self::backfill::verification::{verify_batch, verify_batch_without_receipts};
use self::backfill::{Backfill, LocalHistory};
use self::chain_conflict::{ChainConflict, Witnesses, check_peer_chains};
pub use self::chain_conflict::{LocalChain, check_adjacent_blocks};
use self::fetcher::Fetcher;
use self::link::SendFrame;
pub(crate) use self::link::{SyncHandle, SyncQueues};
pub use self::linked_ids::{Link, LinkKind, LinkedIds};
pub use self::protocol::BatchBlock;
use self::server::SyncServer;
use self::snapshot_download::{SnapshotDownload, collect_offers};
use crate::health::Health;
use crate::inbox::Inbox;
use crate::restore::verify_snapshot_file;
use crate::threads::Supervisor;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A backfill that waits for a catch-up checks at this interval whether it has ended.
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A catch-up without a new block for this long compares its chain with a peer's.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Ends [`crate::run_validator`] so that the caller starts the process again.
#[derive(Debug)]
pub enum RestartRequired {
    /// A downloaded snapshot is published.
    Snapshot {
        /// The height of the snapshot that the next start loads.
        height: u64,
    },
    /// The proof of a set that an abandoned block scheduled is deleted.
    AbandonedSet {
        /// The set's number.
        number: u32,
    },
    /// A later validator set has readmitted the key under another id.
    NewId {
        /// That id.
        validator: ValidatorId,
    },
}

impl std::fmt::Display for RestartRequired {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Snapshot { height } => {
                write!(formatter, "a restart is required to load the snapshot at height {height}")
            }
            Self::NewId { validator } => {
                write!(formatter, "a restart is required to run as validator {validator}")
            }
            Self::AbandonedSet { number } => {
                write!(
                    formatter,
                    "a restart is required to drop validator set {number}, which an abandoned block scheduled"
                )
            }
        }
    }
}

impl std::error::Error for RestartRequired {}

/// The reason to discard a downloaded snapshot.
#[derive(Debug)]
struct ReplayContinues;

impl std::fmt::Display for ReplayContinues {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(
            "discarding the downloaded snapshot, because replay is faster or has logged blocks left",
        )
    }
}

impl std::error::Error for ReplayContinues {}

pub(crate) struct StateSync {
    pub directory: DataDirectory,
    pub store: Arc<ChainStore>,
    pub sets: SetHistory,
    pub validator: ValidatorId,
    pub protocol: Arc<Protocol>,
    pub network: NetworkHandle,
    pub health: Arc<Health>,
    pub inbox: Inbox,
    /// The height of the last confirmed block that the core has read from the log, or `u64::MAX` while it fills a hole or links
    /// the blocks above it. No peer may have those blocks, so no snapshot may skip them.
    pub log_end_height: Arc<AtomicU64>,
}

impl StateSync {
    /// Starts the server thread and the client thread.
    pub fn start(self, queues: SyncQueues, supervisor: &Supervisor) -> std::io::Result<()> {
        let network = self.network.clone();
        let send_frame: SendFrame =
            Arc::new(move |peer, frame| network.send_frame(peer, Channel::Sync, frame));
        let server = SyncServer::new(&self);
        let fetcher = Fetcher::new(send_frame.clone(), queues.replies, REQUEST_TIMEOUT);
        supervisor.spawn_thread("sync-server", || {
            server.serve_requests(queues.requests, send_frame);
            Ok(())
        })?;
        supervisor.spawn_thread("sync-client", || self.run_client(fetcher, queues.lag_reports))
    }

    fn run_client(self, mut fetcher: Fetcher, lag_reports: Receiver<()>) -> anyhow::Result<()> {
        let mut backfill = Backfill::new(self.validator, None);
        // The speed of the link is unknown, and a start's catch-up may end before the first poll.
        backfill.throttle.record_catch_up(Duration::ZERO);
        let target = LocalHistory { store: &self.store, health: &self.health };
        let (mut next_backfill, mut first_stored_height) = (Instant::now() + POLL_INTERVAL, 0);
        let (mut confirmed_height, mut progress_time) = (0, Instant::now());
        loop {
            match lag_reports.recv_deadline(next_backfill.min(Instant::now() + POLL_INTERVAL)) {
                Ok(()) if backfill.throttle.is_replay_preferred(Instant::now()) => fetcher.discard_replies(),
                // A halted validator must replay the disputed block, not skip it.
                Ok(()) if self.health.get_status().halt.is_none() => self
                    .install_snapshot_if_faster(&mut fetcher)
                    .or_else(|error| self.halt_on_conflict(error))?,
                Ok(()) | Err(RecvTimeoutError::Timeout) => fetcher.discard_replies(),
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
            let height = self.store.get_first_proposal_height();
            if std::mem::replace(&mut first_stored_height, height) != height {
                self.inbox.post_local(Input::StoredRangeChanged { first_stored_height });
            }
            let status = self.health.get_status();
            if std::mem::replace(&mut confirmed_height, status.confirmed_height) != status.confirmed_height
                || !status.is_catching_up
            {
                progress_time = Instant::now();
            } else if progress_time.elapsed() >= STALL_TIMEOUT && status.halt.is_none() {
                // Consensus only drops the blocks of a chain that forks below its finalized block.
                let peer = self.list_peers().into_iter().choose(&mut rand::rng());
                if let Err(conflict) =
                    check_peer_chains(&self.store, &mut fetcher, &self.sets, peer.as_slice())
                {
                    self.halt_on_conflict(conflict.into())?;
                }
                progress_time = Instant::now();
            }
            if Instant::now() >= next_backfill {
                let delay = match status.is_catching_up {
                    true => {
                        backfill.throttle.record_catch_up(Duration::ZERO);
                        CATCH_UP_POLL_INTERVAL
                    }
                    false => backfill
                        .run_step(&target, &mut fetcher, &self.sets, &self.list_peers())
                        .or_else(|error| self.halt_on_conflict(error).map(|()| POLL_INTERVAL))?,
                };
                next_backfill = Instant::now() + delay;
            }
        }
    }

    /// Halts the validator if `error` is a [`ChainConflict`], and fails with any other.
    fn halt_on_conflict(&self, error: anyhow::Error) -> anyhow::Result<()> {
        let description = error.downcast::<ChainConflict>()?.to_string();
        self.inbox.post_local(Input::Halt { description });
        Ok(())
    }

    fn list_peers(&self) -> Vec<ValidatorId> {
        let validators =
            (0..self.sets.get_latest().get_validator_count()).map(|index| ValidatorId(index as u16));
        validators.filter(|peer| self.network.is_connected(*peer)).collect()
    }

    /// Installs a snapshot if that is faster than replay, and then fails with [`RestartRequired`]. Replay continues meanwhile.
    fn install_snapshot_if_faster(&self, fetcher: &mut Fetcher) -> anyhow::Result<()> {
        let get_height = || self.store.get_position(ReadLevel::Confirmed).height;
        let (start_time, start_height) = (Instant::now(), get_height());
        let sample_replay =
            || ReplaySample { start_height, height: get_height(), elapsed: start_time.elapsed() };
        let is_log_replayed = || get_height() >= self.log_end_height.load(Ordering::Relaxed);
        std::thread::sleep(REPLAY_SAMPLE_DURATION);
        if !is_log_replayed() {
            return Ok(());
        }
        let mut offers = collect_offers(fetcher, &self.list_peers());
        loop {
            let sample = sample_replay();
            offers.retain(|offer, _| sample.is_download_faster(offer.height, offer.length));
            if offers.is_empty() {
                return Ok(());
            }
            if offers.keys().any(|offer| sample.is_conclusive(offer.height)) {
                break;
            }
            std::thread::sleep(REPLAY_SAMPLE_DURATION);
            // Peers may have replaced their snapshots meanwhile.
            offers = collect_offers(fetcher, &self.list_peers());
        }
        let (directory, sets, protocol) = (&self.directory, &self.sets, &*self.protocol);
        // Every start after the publication skips the blocks below the snapshot, also those that replay adds meanwhile.
        let prepare_publication = |height| {
            anyhow::ensure!(is_log_replayed() && sample_replay().is_restart_faster(height), ReplayContinues);
            Ok(self.store.flush_below_snapshot(height)?)
        };
        let mut download = SnapshotDownload {
            fetcher,
            directory,
            chain: &self.store,
            witnesses: Witnesses {
                own_id: self.validator,
                peers: self.list_peers(),
                last_acked_slot: self.health.get_status().last_acked_slot,
                certified_slot: self.health.get_status().certified_slot,
                restart_slot: None,
            },
            sets,
            protocol,
            verify_file: &verify_snapshot_file,
            prepare_publication: &prepare_publication,
        };
        match download.install_snapshot(offers) {
            Ok(Some(height)) => return Err(RestartRequired::Snapshot { height }.into()),
            Ok(None) => fetcher.raise_timeouts(),
            Err(error) => tracing::info!("{}", error.downcast::<ReplayContinues>()?),
        }
        Ok(())
    }
}
