//! Connects the sync engine to the network and the disk, and serves its requests to other validators.
//! `docs/storage.md` describes the protocol.

mod empty_node;
mod queues;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use crossbeam_channel::RecvTimeoutError;
use mesa_consensus::{HaltReason, Input, Protocol};
use mesa_crypto::SetHistory;
use mesa_network::{Channel, NetworkHandle};
use mesa_node::RestartRequired;
use mesa_storage::{ChainStore, DataDirectory};
use mesa_sync::protocol::{Reply, Request, SyncMessage};
use mesa_sync::{
    ChainConflict, HostStatus, LocalChain, Output, ReplayFilter, StoreHost, SyncConfig, SyncEngine, SyncNode,
    SyncServer, TrustedResult,
};
use mesa_types::{Hash, ValidatorId};

pub(crate) use self::empty_node::download_state;
use self::queues::{EngineInputs, PeerReceiver};
pub(crate) use self::queues::{SyncHandle, SyncQueues};
use crate::health::Health;
use crate::inbox::Inbox;
use crate::threads::Supervisor;

/// An idle server frees its cache at this interval.
const EVICTION_INTERVAL: Duration = Duration::from_secs(10);
/// Consensus learns at this interval which proposals the store can serve.
const STORED_RANGE_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct StateSync {
    pub directory: DataDirectory,
    pub store: Arc<ChainStore>,
    pub sets: SetHistory,
    pub trusted_set: Option<Hash>,
    pub trusted_results: Vec<TrustedResult>,
    pub replay_filter: Arc<ReplayFilter>,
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
        let client = Arc::new(self);
        let server = client.clone();
        supervisor.spawn_thread("sync-server", move || {
            server.serve_requests(queues.requests);
            Ok(())
        })?;
        supervisor.spawn_thread("sync-client", move || client.run_engine(queues.inputs))
    }

    fn serve_requests(&self, requests: PeerReceiver<Request>) {
        let (mut server, start_time) = (SyncServer::new(&self.store, &self.directory), Instant::now());
        loop {
            match requests.receive_message(Instant::now() + EVICTION_INTERVAL) {
                Ok((peer, request)) => {
                    let (reply, next_time) = match self.health.get_status().halt {
                        Some(HaltReason::AbandonedCertificate { .. }) => {
                            (Reply { id: request.id, chunk: None }, Duration::ZERO)
                        }
                        _ => server.answer_request(start_time.elapsed(), &request),
                    };
                    self.network.send_frame(peer, Channel::Sync, SyncMessage::Reply(reply).encode());
                    std::thread::sleep(next_time.saturating_sub(start_time.elapsed()));
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            server.evict_objects(start_time.elapsed());
        }
    }

    /// Fails with [`RestartRequired`] once a snapshot is installed.
    fn run_engine(&self, inputs: EngineInputs) -> anyhow::Result<()> {
        let host = StoreHost::new(&self.store, &self.directory, self);
        let config = SyncConfig {
            own_id: self.validator,
            sets: self.sets.clone(),
            protocol: self.protocol.clone(),
            trusted_set: self.trusted_set,
            trusted_results: self.trusted_results.clone(),
            replay_filter: self.replay_filter.clone(),
            seed: rand::random(),
        };
        let (mut first_stored_height, mut range_check_time) = (0, Instant::now());
        let report_stored_range = || {
            if Instant::now() >= range_check_time {
                range_check_time = Instant::now() + STORED_RANGE_INTERVAL;
                let height = self.store.get_first_proposal_height();
                if std::mem::replace(&mut first_stored_height, height) != height {
                    self.inbox.post_local(Input::StoredRangeChanged { first_stored_height });
                }
            }
        };
        let halt = |conflict: ChainConflict| {
            self.inbox.post_local(Input::Halt { description: conflict.to_string() })
        };
        drive_engine(SyncEngine::new(config, &host), inputs, &self.network, halt, report_stored_range)
    }
}

/// Runs `engine`, and calls `handle_step` after each input. Fails with [`RestartRequired`] once the engine has ended.
fn drive_engine(
    mut engine: SyncEngine<'_>,
    inputs: EngineInputs,
    network: &NetworkHandle,
    handle_conflict: impl Fn(ChainConflict),
    mut handle_step: impl FnMut(),
) -> anyhow::Result<()> {
    let start_time = Instant::now();
    while let Some(input) = inputs.receive_input(start_time + engine.get_next_deadline()) {
        engine.handle_input(start_time.elapsed(), input);
        while let Some(output) = engine.poll_output() {
            match output {
                Output::Request(peer, request) => {
                    network.send_frame(peer, Channel::Sync, SyncMessage::Request(request).encode())
                }
                Output::Halt(conflict) => handle_conflict(conflict),
                Output::ReadClock => engine.handle_input(start_time.elapsed(), mesa_sync::Input::Tick),
                Output::Finished(height) => return Err(RestartRequired::Snapshot { height: height? }.into()),
            }
        }
        handle_step();
    }
    Ok(())
}

fn list_connected_peers(sets: &SetHistory, network: &NetworkHandle) -> Vec<ValidatorId> {
    let ids = (0..sets.get_latest().get_validator_count() as u16).map(ValidatorId);
    ids.filter(|peer| network.is_connected(*peer)).collect()
}

impl SyncNode for StateSync {
    fn get_status(&self) -> HostStatus {
        let StateSync { health, store, log_end_height, .. } = self;
        let status = health.get_status();
        HostStatus {
            is_halted: status.halt.is_some(),
            certified_slot: status.certified_slot,
            is_log_replayed: store.get_confirmed_height() >= log_end_height.load(Ordering::Relaxed),
        }
    }

    fn list_peers(&self) -> Vec<ValidatorId> {
        list_connected_peers(&self.sets, &self.network)
    }

    fn is_catching_up(&self) -> bool {
        self.health.get_status().is_catching_up
    }

    fn verify_snapshot(&self, path: &std::path::Path) -> Result<(), String> {
        mesa_node::store::verify_snapshot_file(path)
    }
}
