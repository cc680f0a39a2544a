//! Builds every component of a validator and starts its threads.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use crossbeam_channel::Receiver;
use mesa_consensus::{CommitteeAuthenticator, Core, Protocol, Restore};
use mesa_network::RunningTransport;
use mesa_node::NodeSettings;
use mesa_node::api::{MAX_QUEUED_PROOFS, build_rpc_config};
use mesa_node::full_disk::{is_out_of_space, restart_if_out_of_space, wait_for_disk_space};
use mesa_node::store::download_missing_state;
use mesa_overlay::CachingAuthenticator;
use mesa_replica::{Commit, ConsensusTuning, Evidence, LogBatch, Replica, Topology, build_core_config};
use mesa_rpc::RpcServer;
use mesa_storage::{BlockLog, ChainStore, DataDirectory, LogReplay};
use mesa_types::{BlockHeader, Hash, ValidatorId};
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;

use crate::admin::{AdminRequest, serve_admin_requests};
use crate::archive_watch::ArchiveWatch;
use crate::block_timer::BlockTimer;
use crate::committer::Committer;
use crate::detached_blocks::DetachedBlocks;
use crate::driver::{Driver, LogProgress};
use crate::evidence::EvidenceStore;
use crate::execution::Execution;
use crate::health::Health;
use crate::host_clock::HostClock;
use crate::identity::Identity;
use crate::inbox::Inbox;
use crate::incident_log::run_pending_rebuild;
use crate::membership::{Membership, SetServer, update_trusted_set};
use crate::mempool_service::{MempoolHandle, MempoolService, create_mempool};
use crate::metrics::Metrics;
use crate::monitoring::Monitor;
use crate::node::ValidatorNode;
use crate::read_barrier::ReadBarriers;
use crate::receipt_exchange::{ReceiptHandle, ReceiptService};
use crate::receipt_repair::ReceiptRepair;
use crate::restore::{RestoredState, restore_state};
use crate::retirement::RetirementRecord;
use crate::routing::{PeerSender, Receivers};
use crate::rules_approval::{RulesApproval, read_approved_version};
use crate::served_check::{LoadedSums, ServedCheck};
use crate::state_sync::{StateSync, SyncHandle, download_state};
use crate::threads::{Supervisor, install_panic_hook, start_worker_pool};
use crate::{Config, block_server, committer, evidence, log_writer, mempool_service, receipt_exchange};

/// Runs a validator in this process. It returns only with a fatal error, [`crate::RestartRequired`] or
/// [`crate::Retired`].
pub fn run_validator(config: &Config) -> anyhow::Result<()> {
    run_until_failure(config).map_err(restart_if_out_of_space)
}

fn run_until_failure(config: &Config) -> anyhow::Result<()> {
    let core_count = configure_process(config)?;
    let tls = config.tls.load_files(config.rpc_listen, &config.tuning.rpc)?;
    let (identity, directory, discovery) = Identity::wait_for_membership(config)?;
    let identity = Arc::new(identity);
    let (chain_id, validator) = (identity.chain_id, identity.validator);
    tracing::info!(%chain_id, %validator, core_count, signature_backend = mesa_crypto::get_backend_name(), "starting");
    // Archives serve their blocks to the keys of validators. A start on a full disk already reads them.
    mesa_client::add_process_key(identity.keys.get_signing_key(), None);
    mesa_client::add_process_chain(chain_id);
    let settings = identity.get_settings(config);
    run_pending_rebuild(&settings, &directory)?;
    download_missing_state(&settings, &directory, config.monitoring_listen, || {
        download_state(config, &identity, &discovery, &directory)
    })?;
    let (supervisor, fatal_errors) = Supervisor::new();
    let (inbox, metrics) = (Inbox::default(), Arc::new(Metrics::new()));

    let restored = restore_state(config, &identity, &discovery, &directory, &inbox, &supervisor);
    if restored.as_ref().is_err_and(is_out_of_space) {
        // Without more space, the next start would fail at the same write.
        wait_for_disk_space(config.monitoring_listen, || Ok(directory.find_shortage()?))?;
    }
    let RestoredState { protocol, log, store, execution, sums, restore, records } = restored?;
    // A full disk has been pruned by now.
    let trusted_set = update_trusted_set(config, &identity.sets)?;
    let (mempool, mempool_events) = MempoolHandle::new(config.tuning.mempool_capacity);
    let (sync, sync_queues) = SyncHandle::new();
    let (receipts, receipt_events) = ReceiptHandle::new();
    let startup = Startup {
        config,
        identity: &identity,
        settings: &settings,
        directory: &directory,
        supervisor: &supervisor,
        inbox,
        metrics,
        protocol,
        store,
        trusted_set,
    };
    let set_server = SetServer::new(identity.sets.clone());
    let receivers =
        Receivers { set_server: set_server.clone(), inbox: startup.inbox.clone(), mempool, sync, receipts };
    let base_header = restore.headers.first().copied();
    let (node, core, transport) = startup.start_node(receivers.clone(), execution, sums, restore)?;
    let (server, runtime) = startup.start_rpc_server(&node, base_header, tls)?;

    let services = startup.build_services(&node, server, mempool_events, receipt_events);
    let (driver, driver_queues) = startup.build_driver(&node, core, receivers, &log, records);
    startup.build_state_sync(&driver).start(sync_queues, &supervisor)?;
    startup.start_receipt_repair(base_header, &runtime)?;
    let (store, inbox) = (startup.store.clone(), startup.inbox.clone());
    let (membership, health) = (node.membership.clone(), node.health.clone());
    supervisor.spawn_thread("membership", move || {
        membership.follow_sets(discovery, &set_server, &store, &inbox, &health, trusted_set)
    })?;
    let approval =
        RulesApproval { data_directory: config.data_directory.clone(), inbox: startup.inbox.clone() };
    startup.start_pipeline(driver, driver_queues, services, log)?;
    serve_admin_requests(&config.get_admin_socket_path(), move |request| {
        handle_admin_request(&node, &approval, request)
    })?;
    tracing::info!(rpc = %config.rpc_listen, "started");
    #[cfg(target_os = "linux")]
    mesa_node::scheduling::apply_scheduling_policies(config.tuning.uses_idle_scheduling);

    let error = fatal_errors.recv()?;
    // The caller exits the process; joining threads that may wait for the failed one would block that.
    std::mem::forget((runtime, transport, directory));
    Err(error)
}

/// Sets up the panic hook, huge pages and the worker pool, and returns the number of cores.
fn configure_process(config: &Config) -> anyhow::Result<usize> {
    for key in &config.tuning.ignored_keys {
        tracing::warn!("the configuration key tuning.{key} has no effect in this release; delete it");
    }
    install_panic_hook();
    let core_count = config.tuning.get_core_count();
    // A huge page per thread and size class triples the memory of a validator with a small state.
    #[cfg(target_os = "linux")]
    if core_count == 1
        && let Err(error) = rustix::thread::disable_transparent_huge_pages(true)
    {
        tracing::debug!(%error, "huge pages stay enabled");
    }
    start_worker_pool(core_count)?;
    Ok(core_count)
}

/// What the steps of a start share, once the state is restored.
struct Startup<'a> {
    config: &'a Config,
    identity: &'a Arc<Identity>,
    settings: &'a NodeSettings<'a>,
    directory: &'a DataDirectory,
    supervisor: &'a Supervisor,
    inbox: Inbox,
    metrics: Arc<Metrics>,
    protocol: Arc<Protocol>,
    store: Arc<ChainStore>,
    trusted_set: Option<Hash>,
}

/// The services that report to the RPC server, before their threads start.
struct Services {
    receipts: ReceiptService,
    receipt_events: Receiver<receipt_exchange::QueuedEvent>,
    committer: Committer,
    mempool: MempoolService,
}

/// The receivers of the queues that the [`Driver`] fills.
struct DriverQueues {
    log_queue: Receiver<LogBatch>,
    commit_queue: Receiver<Commit>,
    request_queue: Receiver<(ValidatorId, Range<u64>)>,
    conflict_queue: Receiver<Evidence>,
}

impl Startup<'_> {
    fn get_slot_duration(&self) -> Duration {
        Duration::from_millis(self.identity.genesis.slot_duration_ms)
    }

    /// Starts the transport and the block feed, and builds the consensus core.
    fn start_node(
        &self,
        receivers: Receivers,
        execution: Execution,
        sums: LoadedSums,
        restore: Restore,
    ) -> anyhow::Result<(Arc<ValidatorNode>, Core, RunningTransport)> {
        let Self {
            config, identity, settings, directory, supervisor, inbox, metrics, protocol, store, ..
        } = self;
        let (chain_id, validator, mempool) =
            (identity.chain_id, identity.validator, receivers.mempool.clone());
        let authenticator = CommitteeAuthenticator::new(identity.sets.get_latest(), identity.keys.clone());
        let authenticator = Arc::new(CachingAuthenticator::new(authenticator));
        let slot_duration = self.get_slot_duration();
        let topology = Topology::from_protocol(protocol);
        let (peer_sender, transport) = PeerSender::start(
            config,
            identity,
            protocol.clone(),
            topology,
            authenticator.clone(),
            receivers,
        )?;
        let membership = Arc::new(Membership::new(
            Arc::clone(identity),
            config.data_directory.clone(),
            peer_sender.clone(),
            mempool.clone(),
        ));
        let tuning = ConsensusTuning::default();
        let mut core_config =
            build_core_config(protocol.clone(), slot_duration, validator, rand::random(), topology, &tuning);
        core_config.approved_rules_version = read_approved_version(&config.data_directory)?;
        let mut core = Core::new(core_config, authenticator, restore, Duration::ZERO)?;
        core.set_clock_source(Arc::new(HostClock));
        let node = Arc::new(ValidatorNode {
            chain_id,
            validator,
            store: store.clone(),
            mempool,
            metrics: metrics.clone(),
            feed: mesa_node::feed::BlockFeed::start(store, directory, supervisor)?,
            served_check: ServedCheck::new(settings, &execution.guard, sums, store)?,
            execution,
            min_free_disk_bytes: config.tuning.min_free_disk_bytes,
            health: Arc::new(Health::new(core.get_status())),
            #[cfg(feature = "fault-injection")]
            inbox: inbox.clone(),
            peer_sender,
            membership,
            read_barriers: Arc::new(ReadBarriers::new(inbox.clone(), metrics.clone())),
            genesis_snapshot: mesa_node::store::open_genesis_snapshot(settings)?,
            archive_watch: ArchiveWatch::new(&config.tuning),
            proof_permits: Arc::new(Semaphore::new(MAX_QUEUED_PROOFS)),
        });
        Ok((node, core, transport))
    }

    /// Starts the RPC server, monitoring, the polling of archives and the check of served answers.
    fn start_rpc_server(
        &self,
        node: &Arc<ValidatorNode>,
        base_header: Option<BlockHeader>,
        tls: Option<Arc<mesa_rpc::ServerTls>>,
    ) -> anyhow::Result<(RpcServer, Runtime)> {
        let Self { config, identity, settings, supervisor, metrics, store, .. } = self;
        let rpc_config = build_rpc_config(settings);
        let server = RpcServer::new(
            rpc_config,
            identity.genesis.clone(),
            store.clone(),
            node.clone(),
            node.served_check.reference.clone(),
            base_header,
        );
        let monitor = Monitor::new(
            node.clone(),
            metrics.clone(),
            server.clone(),
            self.directory.clone(),
            &identity.genesis,
            config.tuning.mempool_capacity,
        );
        tls.into_iter().for_each(|tls| server.set_tls(tls));
        let runtime = start_client_services(config, &server, monitor)?;
        node.archive_watch.start_polling(node.chain_id, store, runtime.handle());
        let read_barriers = node.read_barriers.clone();
        let count_barriers = Box::new(move || read_barriers.count_passed());
        node.served_check.start_checker(
            settings,
            (server.clone(), runtime.handle().clone()),
            count_barriers,
            supervisor,
        )?;
        Ok((server, runtime))
    }

    fn build_services(
        &self,
        node: &ValidatorNode,
        server: RpcServer,
        mempool_events: Receiver<mempool_service::Event>,
        receipt_events: Receiver<receipt_exchange::QueuedEvent>,
    ) -> Services {
        let Self { config, identity, inbox, metrics, store, .. } = self;
        let ValidatorNode { mempool, execution, peer_sender, .. } = node;
        let receipt_service = ReceiptService {
            network: peer_sender.network.clone(),
            store: store.clone(),
            server: server.clone(),
            metrics: metrics.clone(),
        };
        let committer = Committer {
            store: store.clone(),
            server: server.clone(),
            served_check: node.served_check.clone(),
            metrics: metrics.clone(),
            mempool: mempool.clone(),
            read_barriers: node.read_barriers.clone(),
        };
        let mempool_service = MempoolService {
            validator: node.validator,
            handle: mempool.clone(),
            events: mempool_events,
            server,
            verifier: execution.guard.get_arrival_verifier(),
            peer_sender: peer_sender.clone(),
            inbox: inbox.clone(),
            metrics: metrics.clone(),
            mempool: create_mempool(
                identity,
                &config.tuning,
                store,
                peer_sender.network.clone(),
                mempool.outbox.clone(),
            ),
        };
        Services { receipts: receipt_service, receipt_events, committer, mempool: mempool_service }
    }

    fn build_driver(
        &self,
        node: &ValidatorNode,
        core: Core,
        receivers: Receivers,
        log: &BlockLog,
        records: LogReplay,
    ) -> (Driver, DriverQueues) {
        let Self { identity, metrics, store, .. } = self;
        let Receivers { inbox, mempool, sync, receipts, .. } = receivers;
        let (log_batches, log_queue) = crossbeam_channel::bounded(log_writer::QUEUE_CAPACITY);
        let (commits, commit_queue) = crossbeam_channel::bounded(committer::QUEUE_CAPACITY);
        let (block_requests, request_queue) = crossbeam_channel::bounded(block_server::QUEUE_CAPACITY);
        let (conflicts, conflict_queue) = crossbeam_channel::bounded(evidence::QUEUE_CAPACITY);
        let driver = Driver {
            replica: Replica::new(core),
            chain_id: node.chain_id,
            validator: node.validator,
            start: Instant::now(),
            stored_records: Some(records),
            feed: node.feed.clone(),
            log_progress: LogProgress::default(),
            log_end_height: Arc::default(),
            replay_filter: mesa_sync::ReplayFilter::new(&identity.sets, self.trusted_set).into(),
            detached_blocks: DetachedBlocks::new(log.get_reader()),
            inbox,
            peer_sender: node.peer_sender.clone(),
            membership: node.membership.clone(),
            execution: node.execution.clone(),
            mempool,
            sync,
            receipts,
            health: node.health.clone(),
            read_barriers: node.read_barriers.clone(),
            store: store.clone(),
            metrics: metrics.clone(),
            timer: BlockTimer::new(metrics.clone()),
            log_batches,
            commits,
            block_requests,
            conflicts,
        };
        (driver, DriverQueues { log_queue, commit_queue, request_queue, conflict_queue })
    }

    fn build_state_sync(&self, driver: &Driver) -> StateSync {
        StateSync {
            directory: self.directory.clone(),
            store: self.store.clone(),
            sets: self.identity.sets.clone(),
            trusted_set: self.trusted_set,
            trusted_results: self.config.trusted_results.clone(),
            validator: driver.validator,
            protocol: self.protocol.clone(),
            network: driver.peer_sender.network.clone(),
            health: driver.health.clone(),
            inbox: self.inbox.clone(),
            replay_filter: driver.replay_filter.clone(),
            log_end_height: driver.log_end_height.clone(),
        }
    }

    fn start_receipt_repair(
        &self,
        base_header: Option<BlockHeader>,
        runtime: &Runtime,
    ) -> std::io::Result<()> {
        let receipt_repair = ReceiptRepair {
            store: self.store.clone(),
            base_height: base_header.map_or(0, |header| header.height),
            archive_addresses: self.config.tuning.archive_addresses.clone(),
            runtime: runtime.handle().clone(),
        };
        self.supervisor.spawn_thread("receipt-repair", || receipt_repair.run_repairs())
    }

    /// Starts the threads that the driver sends to, and then the driver.
    fn start_pipeline(
        self,
        driver: Driver,
        queues: DriverQueues,
        services: Services,
        log: BlockLog,
    ) -> std::io::Result<()> {
        let (slot_duration, peer_sender) = (self.get_slot_duration(), driver.peer_sender.clone());
        let Self { config, identity, directory, supervisor, inbox, metrics, store, .. } = self;
        let DriverQueues { log_queue, commit_queue, request_queue, conflict_queue } = queues;
        let Services { receipts, receipt_events, committer, mempool } = services;
        let (trace_metrics, start) = (metrics.clone(), driver.start);
        supervisor.spawn_thread("latency-trace", move || trace_metrics.latency.run_tracer(start))?;
        let (key_file, signer) = (config.key_file.clone(), identity.clone());
        let record_signing = move || {
            RetirementRecord::record_signing(&key_file, &signer.keys.get_public_key(), &signer.genesis)
        };
        supervisor.spawn_thread("log-writer", || {
            log_writer::run_log_writer(log, log_queue, inbox, metrics, record_signing)
        })?;
        supervisor.spawn_thread("block-server", || {
            block_server::run_block_server(store, peer_sender, request_queue)
        })?;
        supervisor.spawn_thread("committer", || committer.apply_commits(commit_queue))?;
        supervisor.spawn_thread("receipts", move || receipts.run_exchange(slot_duration, receipt_events))?;
        let (evidence_store, sets) = (EvidenceStore::new(directory.get_path()), identity.sets.clone());
        supervisor.spawn_thread("evidence", move || {
            evidence_store.record_conflicts(&sets, conflict_queue);
            Ok(())
        })?;
        supervisor.spawn_thread("mempool", || mempool.run_event_loop())?;
        supervisor.spawn_thread("consensus", || driver.run_event_loop())
    }
}

/// Starts the RPC server and monitoring.
fn start_client_services(config: &Config, server: &RpcServer, monitor: Monitor) -> anyhow::Result<Runtime> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(config.tuning.get_core_count().div_ceil(4))
        .thread_name("rpc")
        .enable_all()
        .build()?;
    let bind = |key: &str, address: SocketAddr| {
        runtime
            .block_on(tokio::net::TcpListener::bind(address))
            .with_context(|| format!("cannot bind {key} {address}"))
    };
    runtime.spawn(server.clone().serve_connections(bind("rpc_listen", config.rpc_listen)?));
    let monitoring_listener = config.monitoring_listen.map(|address| bind("monitoring_listen", address));
    runtime.spawn(monitor.monitor_validator(monitoring_listener.transpose()?));
    Ok(runtime)
}

fn handle_admin_request(
    node: &ValidatorNode,
    approval: &RulesApproval,
    request: AdminRequest,
) -> anyhow::Result<()> {
    match request {
        AdminRequest::ApproveRules { version, allows_outdated } => {
            approval.approve_version(version, allows_outdated, &node.health.get_status().rules)
        }
        AdminRequest::EnableParallel => Ok(node.execution.guard.enable_parallel()?),
        #[cfg(feature = "fault-injection")]
        AdminRequest::InjectFault { kind, slot, repeat_interval_transactions } => {
            crate::faults::inject_fault(node, &kind, slot, repeat_interval_transactions)
        }
    }
}
