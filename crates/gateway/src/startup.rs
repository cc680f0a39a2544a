//! Builds every component of a gateway or an archive and starts its threads.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use crossbeam_channel::bounded;
use mesa_node::api::{MAX_QUEUED_PROOFS, build_rpc_config};
use mesa_node::incident_log::run_pending_rebuild;
use mesa_node::monitoring::run_monitoring;
use mesa_node::read_genesis;
use mesa_node::served_check::ServedCheck;
use mesa_node::store::{
    build_history_store_config, build_store_config, build_store_hooks, open_genesis_snapshot,
};
use mesa_node::threads::{Supervisor, install_panic_hook, start_worker_pool};
use mesa_rpc::RpcServer;
use mesa_storage::{ChainStore, DataDirectory, ReadLevel};
use mesa_sync::ReceiptCheck;
use tokio::sync::Semaphore;

use crate::block_log::{open_log, read_blocks};
use crate::execution::{Execution, MAX_RUNNING_BLOCKS};
use crate::follower::{Follower, read_conflict, repair_history};
use crate::forwarding::Forwarding;
use crate::freshness::{Freshness, check_validator_addresses};
use crate::link::start_links;
use crate::monitor::GatewayMonitor;
use crate::node::GatewayNode;
use crate::publisher::Publisher;
use crate::sealed::{Replay, Seal};
use crate::sets::StoredSets;
use crate::sources::Sources;
use crate::state_sync::StateSync;
use crate::upstream::Upstream;
use crate::{GatewayConfig, Role};

/// A feed connection without a message for this long is opened again.
const FEED_TIMEOUT: Duration = Duration::from_secs(3);

/// Runs a gateway or an archive in this process. It returns only with a fatal error or [`mesa_node::RestartRequired`].
pub fn run_gateway(config: &GatewayConfig) -> anyhow::Result<()> {
    install_panic_hook();
    let core_count = config.tuning.get_core_count();
    start_worker_pool(core_count)?;
    let genesis = read_genesis(&config.genesis_file)?;
    let chain_id = genesis.compute_chain_id();
    mesa_client::add_process_chain(chain_id);
    tracing::info!(%chain_id, core_count, role = ?config.role, "starting");
    let seal =
        config.successor_genesis_file.as_ref().map(|path| Seal::read_file(path, chain_id)).transpose()?;
    let max_height = seal.as_ref().map_or(u64::MAX, |seal| seal.tip.height);
    let settings = config.get_settings(&genesis);
    let directory = DataDirectory::open(&config.data_directory, chain_id)?;
    let sets = Arc::new(StoredSets::open(&genesis, &config.data_directory, config.role)?);
    sets.wait_for_trusted_set(config)?;
    if seal.is_none() {
        check_validator_addresses(&config.validator_addresses, sets.history.get_latest().get_stakes())?;
    }
    run_pending_rebuild(&settings, &directory)?;
    let (supervisor, fatal_errors) = Supervisor::new();
    let rpc_config = build_rpc_config(&settings);
    let freshness = Arc::new(Freshness::new(
        sets.history.clone(),
        config.validator_addresses.len(),
        rpc_config.stall_timeout,
    ));
    if let Some(reason) = read_conflict(&config.data_directory)?.filter(|_| seal.is_none()) {
        freshness.record_halt(reason);
    }

    let (execution, snapshot, stored) = Execution::start(&settings, &directory, max_height, config.role)?;
    let base_result = snapshot.header.get_result();
    let (log, records) = open_log(&directory, snapshot.header.height, config.role)?;
    tracing::info!(
        height = snapshot.header.height,
        record_count = records.len(),
        "loaded the snapshot and the log"
    );
    let hook_freshness = freshness.clone();
    let store = ChainStore::open(
        &directory,
        log.get_reader(),
        snapshot,
        stored.as_ref().map(|stored| &stored.sidecar),
        mesa_storage::StoreConfig {
            history_store: build_history_store_config(&settings, false)?,
            ..build_store_config(&settings)
        },
        build_store_hooks(&settings, supervisor.clone(), move |reason| hook_freshness.record_halt(reason)),
    )?;
    let served_check = ServedCheck::new(&settings, &execution.guard)?;
    let build_runtime = |name: &str, thread_count| {
        tokio::runtime::Builder::new_multi_thread()
            .worker_threads(thread_count)
            .thread_name(name)
            .enable_all()
            .build()
    };
    // Clients' calls do not run on these threads, so they delay neither blocks nor forwarded transactions.
    let upstream_runtime = build_runtime("upstream", core_count.div_ceil(4))?;
    let upstream_handle = upstream_runtime.handle().clone();
    let start_forwarding = || {
        let _guard = upstream_handle.enter();
        Forwarding::start(config, store.clone(), sets.history.clone())
    };
    let is_gateway = config.role == Role::Gateway;
    let (forwarding, forwarder_events) = is_gateway.then(start_forwarding).transpose()?.unzip();
    let node = Arc::new(GatewayNode {
        feed: mesa_node::feed::BlockFeed::start(&store, &directory, &supervisor)?,
        forwarding: forwarding.clone(),
        block_metrics: Default::default(),
        disk: Default::default(),
        genesis_snapshot: open_genesis_snapshot(&settings)?,
        guard: execution.guard.clone(),
        store: store.clone(),
        freshness: freshness.clone(),
        proof_permits: Arc::new(Semaphore::new(MAX_QUEUED_PROOFS)),
    });
    let base_header = stored.as_ref().and_then(|stored| Some(stored.sidecar.ancestors.last()?.header));
    let server = RpcServer::new(
        rpc_config,
        genesis.clone(),
        store.clone(),
        node.clone(),
        served_check.reference.clone(),
        base_header,
    );
    freshness.record_progress();
    freshness.notify_published(store.get_position(ReadLevel::Confirmed).slot);

    let runtime = build_runtime("rpc", core_count)?;
    if let Some((forwarding, events)) = forwarding.zip(forwarder_events) {
        upstream_handle.spawn(forwarding.handle_events(events, server.clone()));
    }
    let bind = |key: &str, address: SocketAddr| {
        runtime
            .block_on(tokio::net::TcpListener::bind(address))
            .with_context(|| format!("cannot bind {key} {address}"))
    };
    let listener = bind("rpc_listen", config.rpc_listen)?;
    let monitoring_listener = config.monitoring_listen.map(|address| bind("monitoring_listen", address));
    let monitor = Arc::new(GatewayMonitor::new(node.clone(), server.clone(), directory.clone()));
    runtime.spawn(run_monitoring(monitor, monitoring_listener.transpose()?));
    let handle = runtime.handle().clone();
    let counted_freshness = freshness.clone();
    let count_barriers = Box::new(move || counted_freshness.count_passed_barriers());
    served_check.start_checker(&settings, (server.clone(), handle.clone()), count_barriers, &supervisor)?;
    let serve_clients = server.clone().serve_connections(listener);
    freshness.start_polling(chain_id, &config.validator_addresses, &store, &upstream_handle);

    let [sources, repair_sources] = [ReceiptCheck::Omit, ReceiptCheck::Verify]
        .map(|receipt_check| Sources::new(sets.clone(), store.clone(), config, receipt_check));
    let (block_sender, blocks) = bounded(MAX_RUNNING_BLOCKS);
    let tip = store.get_position(ReadLevel::Confirmed);
    let (repair_freshness, metrics) = (freshness.clone(), node.block_metrics.clone());
    let publisher = Publisher { node, server, served_check, blocks, execution };
    let logged_blocks = read_blocks(chain_id, records, store.get_history_reader(), tip.height + 1);
    if let Some(seal) = seal {
        let (replay, handle) = (
            Replay {
                height: tip.height,
                result: base_result,
                blocks: block_sender,
                log,
                sources,
                runtime: handle.clone(),
            },
            handle.clone(),
        );
        supervisor.spawn_thread("follower", move || {
            seal.finalize_chain(replay, logged_blocks, publisher).map(|()| drop(handle.spawn(serve_clients)))
        })?;
    } else {
        handle.spawn(serve_clients);
        let upstream = is_gateway.then(|| {
            let addresses = config.iter_sources().map(|(_, address)| address);
            let (links, events) = start_links(addresses, FEED_TIMEOUT, &upstream_handle);
            let preferences = config.iter_sources().map(|(validator, _)| validator.is_none());
            (Upstream::new(sets.history.clone(), links.into_iter().zip(preferences)), events)
        });
        let follower = Follower {
            upstream,
            metrics,
            data_directory: config.data_directory.clone(),
            log,
            sources,
            freshness,
            runtime: upstream_handle.clone(),
            tip,
            blocks: block_sender,
        };
        supervisor.spawn_thread("follower", move || follower.follow_chain(logged_blocks))?;
        supervisor.spawn_thread("publisher", || publisher.publish_blocks())?;
    }
    if is_gateway {
        let (config, directory, freshness) = (config.clone(), directory.clone(), repair_freshness);
        let state_sync = Arc::new(StateSync { config, directory, store, sets, freshness });
        supervisor.spawn_thread("sync-client", move || state_sync.run_engine(&genesis, &handle))?;
    } else {
        supervisor.spawn_thread("repair", move || {
            repair_history(&store, &repair_freshness, repair_sources, &handle)
        })?;
    }
    tracing::info!(rpc = %config.rpc_listen, "started");
    #[cfg(target_os = "linux")]
    mesa_node::scheduling::apply_scheduling_policies(config.tuning.uses_idle_scheduling);

    let error = fatal_errors.recv()?;
    // The caller exits the process; joining threads that may wait for the failed one would block that.
    std::mem::forget((runtime, upstream_runtime, directory));
    Err(error)
}
