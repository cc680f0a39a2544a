//! Runs the sync engine over feed connections, so that a gateway installs snapshots and backfills like a validator.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mesa_consensus::Protocol;
use mesa_crypto::SetHistory;
use mesa_node::RestartRequired;
use mesa_node::feed::protocol::{FeedMessage, FeedRequest};
use mesa_storage::segments::StagedState;
use mesa_storage::{ChainPosition, ChainStore, DataDirectory, ReadLevel};
use mesa_sync::protocol::{Reply, Request};
use mesa_sync::{
    ChainConflict, EmptyNode, EmptyNodeConfig, HostStatus, Input, Output, ReplayFilter, StoreHost,
    SyncConfig, SyncEngine, SyncNode,
};
use mesa_types::{ChainId, Genesis, Slot, ValidatorId};
use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::GatewayConfig;
use crate::dispute::Dispute;
use crate::follower::record_conflict;
use crate::freshness::Freshness;
use crate::link::{Link, start_verified_links};
use crate::sets::StoredSets;
use crate::trusted_tip::TipFinder;

/// No validator has this id, or those just below it, which stand for `source_addresses`.
const OWN_ID: ValidatorId = ValidatorId(u16::MAX);
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const LAG_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The engine awaits fewer replies from one peer, so older requests have timed out.
const MAX_OPEN_REQUESTS: usize = 16;
/// After a reply, a link opens this many connections for its next one. A short token can expire before any reply.
const MAX_RECONNECT_COUNT: u32 = 3;

/// A link that repeats its open requests if a working connection ends, as it does when its token expires.
struct SyncLink {
    link: Link,
    open_requests: VecDeque<Request>,
    remaining_reconnect_count: u32,
}

impl SyncLink {
    fn send_request(&mut self, request: Request) {
        self.open_requests.drain(..(self.open_requests.len() + 1).saturating_sub(MAX_OPEN_REQUESTS));
        self.open_requests.push_back(request.clone());
        self.link.send_request(FeedRequest::Sync(request));
    }

    /// Returns the reply for the engine. `message` is `None` if the connection has ended.
    fn handle_event(&mut self, message: Option<FeedMessage>) -> Option<Reply> {
        match message {
            Some(FeedMessage::Sync(reply)) => {
                self.open_requests.retain(|request| request.id != reply.id);
                self.remaining_reconnect_count = MAX_RECONNECT_COUNT;
                Some(reply)
            }
            None if self.remaining_reconnect_count > 0 => {
                self.remaining_reconnect_count -= 1;
                self.open_requests
                    .iter()
                    .for_each(|request| self.link.send_request(FeedRequest::Sync(request.clone())));
                None
            }
            // The engine then need not wait for a node that is down.
            _ => Some(Reply { id: std::mem::take(&mut self.open_requests).back()?.id, chunk: None }),
        }
    }
}

fn list_peers(config: &GatewayConfig) -> Vec<ValidatorId> {
    let sources = (1..).zip(config.iter_sources());
    sources.map(|(number, (validator, _))| validator.unwrap_or(ValidatorId(OWN_ID.0 - number))).collect()
}

/// Connects an engine to the sources of `config`.
struct EngineDriver<'a> {
    config: &'a GatewayConfig,
    chain_id: ChainId,
    runtime: &'a Handle,
}

impl EngineDriver<'_> {
    /// Fails with [`RestartRequired`] once `engine` has ended, or with `fatal_error`.
    fn run_engine(
        &self,
        mut engine: SyncEngine<'_>,
        lag: &Notify,
        fatal_error: impl Future<Output = anyhow::Error>,
        handle_conflict: impl Fn(ChainConflict) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        // The engine counts unsigned replies with the stake of their validators.
        let targets =
            self.config.iter_sources().map(|(id, address)| (address, id.map(|id| (self.chain_id, id))));
        let (links, mut events) = start_verified_links(targets, IDLE_TIMEOUT, self.runtime);
        let build_link =
            |link| SyncLink { link, open_requests: VecDeque::new(), remaining_reconnect_count: 0 };
        let mut links = Vec::from_iter(links.into_iter().map(build_link));
        let (peers, start_time, mut fatal_error) =
            (list_peers(self.config), Instant::now(), std::pin::pin!(fatal_error));
        loop {
            let input = self.runtime.block_on(async {
                tokio::select! {
                    biased;
                    error = &mut fatal_error => Err(error),
                    Some((index, message)) = events.recv() => {
                        Ok(links[index].handle_event(message).map_or(Input::Tick, |reply| Input::Reply(peers[index], reply)))
                    }
                    () = lag.notified() => Ok(Input::Lag),
                    () = tokio::time::sleep_until((start_time + engine.get_next_deadline()).into()) => Ok(Input::Tick),
                }
            })?;
            engine.handle_input(start_time.elapsed(), input);
            while let Some(output) = engine.poll_output() {
                match output {
                    Output::Request(peer, request) => {
                        if let Some(index) = peers.iter().position(|listed| *listed == peer) {
                            links[index].send_request(request);
                        }
                    }
                    Output::Halt(conflict) => handle_conflict(conflict)?,
                    Output::ReadClock => engine.handle_input(start_time.elapsed(), Input::Tick),
                    Output::Finished(height) => {
                        return Err(RestartRequired::Snapshot { height: height? }.into());
                    }
                }
            }
        }
    }
}

/// A gateway or an archive that has no store yet.
struct EmptyGateway<'a> {
    driver: EngineDriver<'a>,
    tip_finder: RefCell<TipFinder>,
    genesis_position: ChainPosition,
}

impl EmptyNode for EmptyGateway<'_> {
    fn list_peers(&self) -> Vec<ValidatorId> {
        list_peers(self.driver.config)
    }

    fn fetch_sets(&self) -> anyhow::Result<Option<SetHistory>> {
        let mut tip_finder = self.tip_finder.borrow_mut();
        let result = self.driver.runtime.block_on(tip_finder.fetch_committee(&self.genesis_position));
        let result = result.inspect_err(|error| tracing::warn!(%error, "cannot install a snapshot yet"));
        Ok(result.is_ok().then(|| tip_finder.get_sets().clone()))
    }
}

/// Downloads a state before any is loaded. Fails with [`RestartRequired`] once the next start has one.
pub(crate) fn download_state(
    config: &GatewayConfig,
    genesis: &Genesis,
    directory: &DataDirectory,
    sets: &Arc<StoredSets>,
    runtime: &Handle,
) -> anyhow::Result<()> {
    let (slot, block_id) = (Slot::GENESIS, genesis.compute_result().block_id);
    let node = EmptyGateway {
        driver: EngineDriver { config, chain_id: genesis.compute_chain_id(), runtime },
        tip_finder: TipFinder::new(config, sets.clone()).into(),
        genesis_position: ChainPosition { slot, height: 0, block_id, timestamp_ms: 0 },
    };
    let config = EmptyNodeConfig {
        own_id: OWN_ID,
        genesis,
        staged: StagedState::new(directory),
        seed: rand::random(),
    };
    let engine = SyncEngine::for_empty_node(config, &node);
    node.driver.run_engine(engine, &Notify::new(), std::future::pending(), |conflict| Err(conflict.into()))
}

pub(crate) struct StateSync {
    pub config: GatewayConfig,
    pub directory: DataDirectory,
    pub store: Arc<ChainStore>,
    pub sets: Arc<StoredSets>,
    pub freshness: Arc<Freshness>,
    pub dispute: Arc<Dispute>,
}

impl StateSync {
    /// Fails with [`RestartRequired`] once a snapshot is installed.
    pub fn run_engine(self: Arc<Self>, genesis: &Genesis, runtime: &Handle) -> anyhow::Result<()> {
        let (sets, lag) = (self.sets.history.copy_prefix(0), Arc::new(Notify::new()));
        sets.replace_sets(&self.sets.history);
        let lag_task = runtime.spawn(self.clone().report_lag(sets.clone(), lag.clone()));
        let config = SyncConfig {
            own_id: OWN_ID,
            protocol: Protocol::new(genesis).with_proofs(sets.list_proofs(1)).into(),
            replay_filter: ReplayFilter::new(&sets, None).into(),
            sets,
            trusted_set: self.config.trusted_set,
            trusted_results: self.config.trusted_results.clone(),
            seed: rand::random(),
        };
        let host = StoreHost::new(&self.store, &self.directory, &*self);
        let handle_conflict =
            |conflict| record_conflict(self.directory.get_path(), &self.freshness, &conflict);
        let driver = EngineDriver { config: &self.config, chain_id: genesis.compute_chain_id(), runtime };
        driver.run_engine(
            SyncEngine::new(config, &host),
            &lag,
            async { lag_task.await.unwrap_or_else(Into::into) },
            handle_conflict,
        )
    }

    /// Notifies `lag` while the gateway is behind, once `engine_sets` end with the validators' current set. The keys of
    /// an earlier set could finalize any snapshot. Returns a fatal error.
    async fn report_lag(self: Arc<Self>, engine_sets: SetHistory, lag: Arc<Notify>) -> anyhow::Error {
        let (stored_sets, get_number) =
            (&self.sets.history, |sets: &SetHistory| sets.get_latest().get_set().number);
        let mut tip_finder = TipFinder::new(&self.config, self.sets.clone());
        let mut has_warned = false;
        loop {
            if let Err(error) = self.sets.discard_unscheduled_proofs(&self.store) {
                return error;
            }
            let tip = self.store.get_position(ReadLevel::Confirmed);
            let mut has_lag = !self.freshness.is_current();
            has_warned &= has_lag;
            if has_lag && let Err(error) = tip_finder.fetch_committee(&tip).await {
                has_lag = false;
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "cannot install a snapshot yet");
                }
            }
            let reported_sets = tip_finder.get_sets();
            let is_reported_later = get_number(reported_sets) > get_number(stored_sets);
            engine_sets.replace_sets(if is_reported_later { reported_sets } else { stored_sets });
            if has_lag {
                lag.notify_one();
            }
            tokio::time::sleep(LAG_CHECK_INTERVAL).await;
        }
    }
}

impl SyncNode for StateSync {
    fn get_status(&self) -> HostStatus {
        let is_halted = self.freshness.get_halt_reason().is_some();
        // A disputed block is the only one that a gateway must replay. This also discards a download in progress.
        let is_log_replayed = self.dispute.get_height().is_none();
        // That slot selects the latest set.
        HostStatus { is_halted, certified_slot: Slot(u64::MAX), is_log_replayed }
    }

    fn list_peers(&self) -> Vec<ValidatorId> {
        list_peers(&self.config)
    }

    fn is_catching_up(&self) -> bool {
        !self.freshness.is_current()
    }

    fn verify_snapshot(&self, path: &Path) -> Result<(), String> {
        mesa_node::store::verify_snapshot_file(path)
    }
}

#[cfg(test)]
mod tests {
    use mesa_sync::protocol::Object;

    use super::*;

    #[test]
    fn a_link_that_has_replied_fails_only_after_three_connections_without_a_reply() {
        let (link, mut requests) = Link::new();
        let mut link = SyncLink { link, open_requests: VecDeque::new(), remaining_reconnect_count: 0 };
        (1..=2).for_each(|id| link.send_request(Request { id, object: Object::Offers, offset: 0 }));
        assert!(link.handle_event(Some(FeedMessage::Sync(Reply { id: 1, chunk: None }))).is_some());
        while requests.try_recv().is_ok() {}
        for _ in 0..3 {
            assert_eq!(link.handle_event(None), None);
            assert!(matches!(requests.try_recv(), Ok(FeedRequest::Sync(Request { id: 2, .. }))));
        }
        assert_eq!(link.handle_event(None), Some(Reply { id: 2, chunk: None }));
    }
}
