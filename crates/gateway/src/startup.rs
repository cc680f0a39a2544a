//! Builds every component of a gateway or an archive and starts its threads.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use crossbeam_channel::{Sender, bounded};
use mesa_api::ResultProof;
use mesa_node::api::{MAX_QUEUED_PROOFS, build_rpc_config};
use mesa_node::feed::BlockFeed;
use mesa_node::full_disk::{is_out_of_space, restart_if_out_of_space, wait_for_disk_space};
use mesa_node::incident_log::run_pending_rebuild;
use mesa_node::monitoring::run_monitoring;
use mesa_node::served_check::{LoadedSums, ServedCheck};
use mesa_node::store::download_missing_state;
use mesa_node::store::{
    GuardedState, build_history_store_config, build_store_config, build_store_hooks, open_genesis_snapshot,
    subscribe_to_auditor,
};
use mesa_node::threads::{Supervisor, install_panic_hook, start_worker_pool};
use mesa_node::{NodeSettings, read_genesis};
use mesa_rpc::RpcServer;
use mesa_storage::{ChainStore, DataDirectory, HistoryStoreConfig, LogReplay, ReadLevel, StoreConfig};
use mesa_sync::ReceiptCheck;
use mesa_types::{BlockHeader, BlockResult};
use tokio::net::TcpListener;
use tokio::runtime::{Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Semaphore;

use crate::block_log::{ArchiveLog, open_log, read_blocks};
use crate::dispute::Dispute;
use crate::early_outcomes::EarlyOutcomes;
use crate::execution::{Execution, MAX_RUNNING_BLOCKS};
use crate::follower::{Follower, MAX_QUEUED_BLOCKS, Pushes, read_conflict, repair_history};
use crate::forwarding::Forwarding;
use crate::freshness::{Freshness, check_validator_addresses};
use crate::link::start_links;
use crate::monitor::GatewayMonitor;
use crate::node::GatewayNode;
use crate::publisher::{Publisher, ReceivedBlock};
use crate::root_rounds::RootRounds;
use crate::sealed::{Replay, Seal, prove_snapshot};
use crate::sets::StoredSets;
use crate::sources::Sources;
use crate::state_sync::{StateSync, download_state};
use crate::upstream::Upstream;
use crate::{GatewayConfig, Role};

/// A feed connection without a message for this long is opened again.
const FEED_TIMEOUT: Duration = Duration::from_secs(3);

/// Runs a gateway or an archive in this process. It returns with a fatal error, with [`mesa_node::RestartRequired`], or
/// when a gateway has drained its calls after SIGTERM.
pub fn run_gateway(config: &GatewayConfig) -> anyhow::Result<()> {
    run_until_failure(config).map_err(restart_if_out_of_space)
}

fn run_until_failure(config: &GatewayConfig) -> anyhow::Result<()> {
    install_panic_hook();
    let tls = config.tls.load_files(config.rpc_listen, &config.tuning.rpc)?;
    let core_count = config.tuning.get_core_count();
    start_worker_pool(core_count)?;
    let genesis = read_genesis(&config.genesis_file)?;
    let chain_id = genesis.compute_chain_id();
    mesa_client::add_process_chain(chain_id);
    tracing::info!(%chain_id, core_count, role = ?config.role, "starting");
    let seal =
        config.successor_genesis_file.as_ref().map(|path| Seal::read_file(path, chain_id)).transpose()?;
    let settings = config.get_settings(&genesis);
    let mut directory = None;
    // A full disk may have no space for a new directory.
    wait_for_disk_space(config.monitoring_listen, || {
        let result = directory.insert(DataDirectory::open_with_blocks(
            &config.data_directory,
            config.block_directory.as_deref(),
            chain_id,
        ));
        Ok(result.as_ref().err().filter(|error| error.is_out_of_space()).cloned())
    })?;
    let directory = directory.expect("the wait has tried at least once")?;
    let sets = Arc::new(StoredSets::open(&genesis, &config.data_directory, config.role)?);
    sets.wait_for_trusted_set(config)?;
    if seal.is_none() {
        check_validator_addresses(&config.validator_addresses, sets.history.get_latest().get_stakes())?;
    }
    run_pending_rebuild(&settings, &directory)?;
    if seal.is_none() {
        download_missing_state(&settings, &directory, config.monitoring_listen, || {
            let runtime = build_runtime("upstream", core_count.div_ceil(4))?;
            download_state(config, &genesis, &directory, &sets, runtime.handle())
        })?;
    }
    let (supervisor, fatal_errors) = Supervisor::new();
    let stall_timeout = build_rpc_config(&settings).stall_timeout;
    let freshness =
        Arc::new(Freshness::new(sets.history.clone(), config.validator_addresses.len(), stall_timeout));
    if let Some(reason) = read_conflict(&config.data_directory)?.filter(|_| seal.is_none()) {
        freshness.record_halt(reason);
    }
    let dispute = Arc::new(Dispute::open(&config.data_directory)?);
    let startup = Startup {
        config,
        settings: &settings,
        directory: &directory,
        supervisor: &supervisor,
        sets,
        freshness,
        dispute: dispute.clone(),
    };

    let restored = startup.restore_state(seal.as_ref().map_or(u64::MAX, |seal| seal.tip.height));
    if restored.as_ref().is_err_and(is_out_of_space) {
        // Without more space, the next start would fail at the same write.
        wait_for_disk_space(config.monitoring_listen, || Ok(directory.find_shortage()?))?;
    }
    let RestoredState { execution, sums, store, log, records, base_result, base_proof } = restored?;
    let base_header = base_proof.as_ref().map(|proof| proof.header);
    let served_check = ServedCheck::new(&settings, &execution.guard, sums, &store)?;
    // Clients' calls do not run on these threads, so they delay neither blocks nor forwarded transactions.
    let upstream_runtime = build_runtime("upstream", core_count.div_ceil(4))?;
    let upstream_handle = upstream_runtime.handle();
    let (node, server) =
        startup.start_node(&store, &execution, &served_check, base_header, upstream_handle)?;
    let runtime = build_runtime("rpc", core_count)?;
    let listener = bind_listener(&runtime, "rpc_listen", config.rpc_listen)?;
    startup.start_monitoring(&node, &server, &served_check, &runtime)?;
    tls.into_iter().for_each(|tls| server.set_tls(tls));
    if startup.is_gateway() {
        drain_on_sigterm(&runtime, server.clone(), supervisor.clone())?;
    }
    let (serve_clients, handle) = (server.clone().serve_connections(listener), runtime.handle().clone());
    startup.freshness.start_polling(chain_id, &config.validator_addresses, &store, upstream_handle);
    if startup.is_gateway() {
        RootRounds::start(config, startup.freshness.clone(), store.clone(), upstream_handle);
    }

    let queue_capacity = if config.role == Role::Gateway { MAX_QUEUED_BLOCKS } else { MAX_RUNNING_BLOCKS };
    let (block_sender, blocks) = bounded(queue_capacity);
    let height = store.get_position(ReadLevel::Confirmed).height;
    let logged_blocks = read_blocks(chain_id, records, store.get_history_reader(), height + 1);
    let publisher = Publisher { node, server, served_check, blocks, execution, dispute };
    if let Some(seal) = seal {
        let sources = startup.build_sources(&store, ReceiptCheck::Omit);
        let replay = Replay {
            height,
            result: base_result,
            blocks: block_sender,
            log,
            sources,
            runtime: handle.clone(),
        };
        supervisor.spawn_thread("follower", move || {
            seal.finalize_chain(replay, logged_blocks, publisher, base_proof)
                .map(|()| drop(handle.spawn(serve_clients)))
        })?;
    } else {
        handle.spawn(serve_clients);
        let follower = startup.build_follower(&publisher, log, block_sender, upstream_handle);
        supervisor.spawn_thread("follower", move || follower.follow_chain(logged_blocks))?;
        supervisor.spawn_thread("publisher", || publisher.publish_blocks())?;
    }
    startup.start_sync(store, runtime.handle().clone())?;
    tracing::info!(rpc = %config.rpc_listen, "started");
    #[cfg(target_os = "linux")]
    mesa_node::scheduling::apply_scheduling_policies(config.tuning.uses_idle_scheduling);

    let error = fatal_errors.recv()?;
    // The caller exits the process; joining threads that may wait for the failed one would block that.
    std::mem::forget((runtime, upstream_runtime, directory));
    if error.is::<Stopped>() { Ok(()) } else { Err(error) }
}

/// The regular end of a gateway.
#[derive(Debug)]
struct Stopped;

impl std::fmt::Display for Stopped {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the gateway has received SIGTERM")
    }
}

impl std::error::Error for Stopped {}

/// Ends the process with [`Stopped`] once SIGTERM has arrived and `server` has answered its calls.
fn drain_on_sigterm(runtime: &Runtime, server: RpcServer, supervisor: Supervisor) -> std::io::Result<()> {
    let mut terminations = runtime.block_on(async { signal(SignalKind::terminate()) })?;
    runtime.spawn(async move {
        terminations.recv().await;
        tracing::info!("received SIGTERM, so the health checks fail and the calls drain");
        let open_connection_count = server.drain_connections().await;
        tracing::info!(open_connection_count, "stopped");
        supervisor.report_fatal_error(Stopped.into());
    });
    Ok(())
}

fn build_runtime(thread_name: &str, thread_count: usize) -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name(thread_name)
        .enable_all()
        .build()
}

fn bind_listener(runtime: &Runtime, config_key: &str, address: SocketAddr) -> anyhow::Result<TcpListener> {
    runtime
        .block_on(TcpListener::bind(address))
        .with_context(|| format!("cannot bind {config_key} {address}"))
}

/// The components at the newest usable snapshot, and the log's records above it.
struct RestoredState {
    execution: Execution,
    sums: LoadedSums,
    store: Arc<ChainStore>,
    log: ArchiveLog,
    records: LogReplay,
    base_result: BlockResult,
    /// The proof of the snapshot's block, or `None` for genesis.
    base_proof: Option<ResultProof>,
}

/// What the steps of [`run_gateway`] share.
struct Startup<'a> {
    config: &'a GatewayConfig,
    settings: &'a NodeSettings<'a>,
    directory: &'a DataDirectory,
    supervisor: &'a Supervisor,
    sets: Arc<StoredSets>,
    freshness: Arc<Freshness>,
    dispute: Arc<Dispute>,
}

impl Startup<'_> {
    fn is_gateway(&self) -> bool {
        self.config.role == Role::Gateway
    }

    /// Loads the newest snapshot at or below `max_height`, and opens the log and the store.
    fn restore_state(&self, max_height: u64) -> anyhow::Result<RestoredState> {
        let Self { config, settings, directory, supervisor, .. } = *self;
        // A download may have ended just as the node halted.
        let max_height =
            self.dispute.get_height().map_or(max_height, |height| max_height.min(height.saturating_sub(1)));
        let (execution, GuardedState { snapshot, sums, .. }, stored) =
            Execution::start(settings, directory, max_height, config.role, supervisor)?;
        let base_result = snapshot.header.get_result();
        let (mut log, records) = open_log(directory, snapshot.header.height, config.role)?;
        tracing::info!(
            height = snapshot.header.height,
            record_count = records.len(),
            "loaded the snapshot and the log"
        );
        let (sidecar, freshness) = (stored.as_ref().map(|stored| &stored.sidecar), self.freshness.clone());
        let is_chain_ended = config.successor_genesis_file.is_some();
        let history_store =
            build_history_store_config(settings, false)?.map(|store_config| HistoryStoreConfig {
                // Validators prune in favor of a running archive's own disk.
                completes_history: self.is_gateway() || is_chain_ended,
                is_chain_ended,
                trusted_results: config
                    .trusted_results
                    .iter()
                    .map(|result| (result.height, result.result_hash))
                    .collect(),
                // An ended chain has no current set, and its last one may have confirmed abandoned blocks.
                confirmation_verifier: (!is_chain_ended).then(|| freshness.clone() as _),
                ..store_config
            });
        let idle = ChainStore::open_idle(
            directory,
            log.get_reader(),
            snapshot,
            sidecar,
            StoreConfig {
                history_store,
                auditor: Some(subscribe_to_auditor(&execution.guard)?),
                ..build_store_config(settings)
            },
            build_store_hooks(settings, supervisor.clone(), move |reason| freshness.record_halt(reason)),
        )?;
        // An ended chain needs no space for new blocks.
        wait_for_disk_space(config.monitoring_listen, || {
            Ok(log.free_full_disk(&idle.store)?.filter(|_| !is_chain_ended))
        })?;
        let store = idle.start_threads()?;
        let base_proof = sidecar.and_then(prove_snapshot);
        Ok(RestoredState { execution, sums, store, log, records, base_result, base_proof })
    }

    /// Starts the block feed and a gateway's forwarding, and builds the server, which accepts no connection yet.
    fn start_node(
        &self,
        store: &Arc<ChainStore>,
        execution: &Execution,
        served_check: &ServedCheck,
        base_header: Option<BlockHeader>,
        upstream_handle: &Handle,
    ) -> anyhow::Result<(Arc<GatewayNode>, RpcServer)> {
        let start_forwarding = || {
            let _guard = upstream_handle.enter();
            Forwarding::start(self.config, store.clone(), self.sets.history.clone())
        };
        let (forwarding, forwarder_events) = self.is_gateway().then(start_forwarding).transpose()?.unzip();
        let node = Arc::new(GatewayNode {
            feed: BlockFeed::start(store, self.directory, self.supervisor)?,
            forwarding: forwarding.clone(),
            block_metrics: Default::default(),
            disk: Default::default(),
            genesis_snapshot: open_genesis_snapshot(self.settings)?,
            guard: execution.guard.clone(),
            store: store.clone(),
            freshness: self.freshness.clone(),
            proof_permits: Arc::new(Semaphore::new(MAX_QUEUED_PROOFS)),
        });
        let server = RpcServer::new(
            build_rpc_config(self.settings),
            self.settings.genesis.clone(),
            store.clone(),
            node.clone(),
            served_check.reference.clone(),
            base_header,
        );
        self.freshness.record_progress();
        self.freshness.notify_published(store.get_position(ReadLevel::Confirmed).slot);
        if let Some((forwarding, events)) = forwarding.zip(forwarder_events) {
            upstream_handle.spawn(forwarding.clone().limit_report_heights(self.freshness.clone()));
            upstream_handle.spawn(forwarding.handle_events(events, server.clone()));
        }
        Ok((node, server))
    }

    /// Starts the monitoring port and the sampled check of the server's answers.
    fn start_monitoring(
        &self,
        node: &Arc<GatewayNode>,
        server: &RpcServer,
        served_check: &ServedCheck,
        runtime: &Runtime,
    ) -> anyhow::Result<()> {
        let bind = |address| bind_listener(runtime, "monitoring_listen", address);
        let listener = self.config.monitoring_listen.map(bind).transpose()?;
        let monitor = Arc::new(GatewayMonitor::new(
            node.clone(),
            server.clone(),
            self.directory.clone(),
            self.settings.genesis.clone(),
        ));
        runtime.spawn(run_monitoring(monitor, listener));
        let freshness = self.freshness.clone();
        let count_barriers = Box::new(move || freshness.count_passed_barriers());
        let connection = (server.clone(), runtime.handle().clone());
        served_check.start_checker(self.settings, connection, count_barriers, self.supervisor)
    }

    fn build_sources(&self, store: &Arc<ChainStore>, receipt_check: ReceiptCheck) -> Sources {
        Sources::new(self.sets.clone(), store.clone(), self.config, receipt_check)
    }

    /// Builds the follower of a chain that has not ended. A gateway's also receives pushed blocks.
    fn build_follower(
        &self,
        Publisher { node, server, .. }: &Publisher,
        log: ArchiveLog,
        blocks: Sender<ReceivedBlock>,
        upstream_handle: &Handle,
    ) -> Follower {
        let pushes = self.is_gateway().then(|| {
            let [(links, events), (outcome_links, outcome_events)] = [(); 2].map(|()| {
                start_links(
                    self.config.iter_sources().map(|(_, address)| address),
                    FEED_TIMEOUT,
                    upstream_handle,
                )
            });
            let preferences = self.config.iter_sources().map(|(validator, _)| validator.is_none());
            Pushes {
                upstream: Upstream::new(self.sets.history.clone(), links.into_iter().zip(preferences)),
                events,
                early_outcomes: EarlyOutcomes::new(
                    server.clone(),
                    outcome_links,
                    node.block_metrics.proven.clone(),
                ),
                outcome_events,
                store: node.store.clone(),
            }
        });
        Follower {
            pushes,
            metrics: node.block_metrics.clone(),
            data_directory: self.config.data_directory.clone(),
            log,
            sources: self.build_sources(&node.store, ReceiptCheck::Omit),
            freshness: self.freshness.clone(),
            runtime: upstream_handle.clone(),
            tip: node.store.get_position(ReadLevel::Confirmed),
            blocks,
        }
    }

    /// Starts a gateway's state sync, or an archive's repair of its history.
    fn start_sync(&self, store: Arc<ChainStore>, handle: Handle) -> anyhow::Result<()> {
        let freshness = self.freshness.clone();
        if self.is_gateway() {
            let (config, directory, sets) = (self.config.clone(), self.directory.clone(), self.sets.clone());
            let dispute = self.dispute.clone();
            let state_sync = Arc::new(StateSync { config, directory, store, sets, freshness, dispute });
            let genesis = self.settings.genesis.clone();
            self.supervisor.spawn_thread("sync-client", move || state_sync.run_engine(&genesis, &handle))?;
        } else {
            let sources = self.build_sources(&store, ReceiptCheck::Verify);
            self.supervisor
                .spawn_thread("repair", move || repair_history(&store, &freshness, sources, &handle))?;
        }
        Ok(())
    }
}
