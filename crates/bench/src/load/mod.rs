//! The timed phase: sender threads, readers and the status monitor.
//!
//! Each sender thread has its own forwarder and the wallets of some validators, so the threads share no lock. One
//! ticker thread wakes the senders and readers, because the runtime's timers round up to whole milliseconds.

mod dispatcher;
mod monitor;
mod reads;
mod record;
mod retry_queue;
mod sender;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use mesa_testnet::StateLayout;
use mesa_types::ChainId;
use tokio::runtime::Handle;
use tokio::sync::watch;

pub(crate) use self::monitor::{ValidatorRecord, ValidatorUsage};
pub(crate) use self::reads::ReadRecord;
pub(crate) use self::record::SenderRecord;
use crate::sites::SiteNetwork;

/// The default timeout is the longer of these.
const DEFAULT_TIMEOUT_MS: u64 = 10_000;
const DEFAULT_TIMEOUT_SLOTS: u64 = 128;

/// How the load is sent.
#[derive(Clone, Copy, Debug)]
pub struct LoadSettings {
    /// A transaction that takes longer is a miss. The default is 10 s or 128 slots, whichever is longer.
    pub timeout: Option<Duration>,
    /// See [`mesa_client::ForwarderOptions::hedge_delay`].
    pub hedge_delay: Duration,
    /// The transactions that fall due within this interval share one message per validator.
    pub send_interval: Duration,
    /// Whether the streams ask for early outcomes.
    pub early_outcomes: bool,
    /// The number of sender threads. At most one per validator is used.
    pub sender_thread_count: usize,
    /// Finalized balance reads per second on each validator.
    pub read_rate: u64,
    /// Transactions scheduled in this many first seconds are counted and checked, but are in no percentile.
    pub warmup_seconds: u64,
}

impl LoadSettings {
    pub(crate) fn get_timeout_us(&self, slot_duration_ms: u64) -> u64 {
        let default_ms = DEFAULT_TIMEOUT_MS.max(DEFAULT_TIMEOUT_SLOTS * slot_duration_ms);
        self.timeout.map_or(1000 * default_ms, |timeout| timeout.as_micros() as u64)
    }
}

/// Which thread sends each validator's wallets, and how that thread reaches the validators.
pub(crate) struct SenderPlan {
    /// Indexed by the endpoint.
    pub thread_indexes: Vec<usize>,
    /// Per thread, the address of every endpoint.
    pub addresses: Vec<Vec<String>>,
}

impl SenderPlan {
    /// Distributes `addresses` over `thread_count` threads, or over `home_count` if that is lower.
    pub fn new(addresses: &[String], home_count: usize, thread_count: usize) -> Self {
        let thread_count = thread_count.clamp(1, home_count);
        Self {
            thread_indexes: (0..addresses.len()).map(|endpoint| endpoint % thread_count).collect(),
            addresses: vec![addresses.to_vec(); thread_count],
        }
    }

    /// Gives each site one thread, so that a wallet that fails over to another site has the round trip to it.
    pub fn from_sites(network: &SiteNetwork, home_count: usize) -> Self {
        let site_indexes = 0..network.sites.list_names().len();
        Self {
            thread_indexes: (0..home_count)
                .map(|endpoint| network.sites.get_site(endpoint, home_count))
                .collect(),
            addresses: site_indexes.map(|site| network.list_rpc_addresses(site).to_vec()).collect(),
        }
    }
}

/// What the tasks of the timed phase share.
pub(crate) struct LoadContext {
    pub settings: LoadSettings,
    pub timeout_us: u64,
    pub chain_id: ChainId,
    pub addresses: Vec<String>,
    /// The addresses from this index on are those of replacements.
    pub home_count: usize,
    /// The validators behind `addresses`, if those are gateways of a local cluster. They are only monitored.
    pub upstream_addresses: Vec<String>,
    pub plan: SenderPlan,
    pub layout: StateLayout,
    pub start_time: Instant,
    pub duration_us: u64,
    /// The highest slot that any validator has reported as finalized.
    pub finalized_slot: AtomicU64,
}

impl LoadContext {
    /// Returns the time since the start, or 0 before it.
    fn get_time_us(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }
}

/// Everything that the timed phase observed.
pub(crate) struct LoadRecord {
    pub senders: Vec<SenderRecord>,
    pub reads: Vec<ReadRecord>,
    /// The first `endpoint_count` are the nodes that the clients used.
    pub validators: Vec<ValidatorRecord>,
    pub endpoint_count: usize,
}

/// Sends the schedule of each of `records` from its own thread. They are in the order of the [`SenderPlan`]'s threads.
pub(crate) fn run_load(
    runtime: &Handle,
    context: Arc<LoadContext>,
    records: Vec<SenderRecord>,
) -> anyhow::Result<LoadRecord> {
    let (ticker, ticks) = watch::channel(());
    let (stop_monitors, stop_signal) = watch::channel(());
    let endpoints = 0..context.addresses.len();
    let monitors: Vec<_> = (context.addresses.iter().chain(&context.upstream_addresses))
        .map(|address| {
            runtime.spawn(monitor::monitor_validator(context.clone(), address.clone(), stop_signal.clone()))
        })
        .collect();
    let readers: Vec<_> = (endpoints.take(context.home_count).filter(|_| context.settings.read_rate > 0))
        .map(|endpoint| runtime.spawn(reads::run_reader(context.clone(), endpoint, ticks.clone())))
        .collect();
    let spawn_sender = |(thread_index, record)| {
        let (context, ticks) = (context.clone(), ticks.clone());
        std::thread::Builder::new()
            .name(format!("sender-{thread_index}"))
            .spawn(move || sender::run_sender(context, record, thread_index, ticks))
    };
    let senders = records.into_iter().enumerate().map(spawn_sender).collect::<Result<Vec<_>, _>>()?;
    drop(ticks);
    // The senders and readers drop their receivers when they finish.
    let mut tick_time = context.start_time;
    while !ticker.is_closed() {
        std::thread::sleep(tick_time.saturating_duration_since(Instant::now()));
        ticker.send_replace(());
        tick_time = (tick_time + context.settings.send_interval).max(Instant::now());
    }
    drop(stop_monitors);
    let senders = senders.into_iter().map(|thread| thread.join().expect("a sender thread does not panic"));
    Ok(LoadRecord {
        endpoint_count: context.addresses.len(),
        senders: senders.collect::<Result<_, _>>()?,
        reads: runtime.block_on(join_all(readers)).into_iter().collect::<Result<_, _>>()?,
        validators: runtime.block_on(join_all(monitors)).into_iter().collect::<Result<_, _>>()?,
    })
}
