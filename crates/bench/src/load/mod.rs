//! The timed phase: sender threads, readers and the status monitor.
//!
//! Each sender thread has its own forwarders and the wallets of some validators, so the threads share no lock. One
//! ticker thread wakes the senders and readers, because the runtime's timers round up to whole milliseconds.

mod dispatcher;
mod machine;
mod meter;
mod monitor;
mod reads;
mod record;
mod resend_queue;
mod sender;
mod signers;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use mesa_testnet::StateLayout;
use mesa_types::ChainId;
use tokio::runtime::Handle;
use tokio::sync::watch;

pub(crate) use self::machine::GeneratorUsage;
pub(crate) use self::meter::MeterSettings;
pub(crate) use self::monitor::ValidatorUsage;
use self::sender::Sender;
pub(crate) use self::signers::{Schedule, Signers, SigningLimits};
use crate::Shard;
use crate::checker::Violations;
use crate::measurements::Measurements;
use crate::recorder::HistorySender;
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
    /// See [`mesa_client::ForwarderOptions::uses_standby`].
    pub uses_standby: bool,
    /// The number of sender threads. At most one per validator is used.
    pub sender_thread_count: usize,
    /// The number of clients, each with its own connections and key. Each sender thread gets equally many.
    pub client_count: usize,
    /// Whether a refused transaction is sent again, and is a miss only after the timeout.
    pub retries_refusals: bool,
    /// The memory for transactions that are signed before they are due.
    pub sign_ahead_bytes: usize,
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
    /// The site of each thread, or none.
    pub site_names: Vec<String>,
}

impl SenderPlan {
    /// Distributes `addresses` over `thread_count` threads, or over `home_count` if that is lower.
    pub fn new(addresses: &[String], home_count: usize, thread_count: usize) -> Self {
        let thread_count = thread_count.clamp(1, home_count);
        Self {
            thread_indexes: (0..addresses.len()).map(|endpoint| endpoint % thread_count).collect(),
            addresses: vec![addresses.to_vec(); thread_count],
            site_names: Vec::new(),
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
            site_names: network.sites.list_names().to_vec(),
        }
    }
}

/// What the tasks of the timed phase share.
pub(crate) struct LoadContext {
    pub settings: LoadSettings,
    pub meter: MeterSettings,
    pub shard: Shard,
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
    /// The time of the latest confirmation at any sender, or 0.
    pub last_outcome_us: AtomicU64,
}

impl LoadContext {
    /// Returns the time since the start, or 0 before it.
    fn get_time_us(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }
}

/// Sends each of `schedules` from its own thread. They are in the order of the [`SenderPlan`]'s threads. The violations
/// are those of the reads.
pub(crate) fn run_load(
    runtime: &Handle,
    context: Arc<LoadContext>,
    schedules: Vec<Schedule>,
    history: HistorySender,
) -> anyhow::Result<(Measurements, Violations)> {
    let (ticker, ticks) = watch::channel(());
    let (stop_monitors, stop_signal) = watch::channel(());
    let endpoints = 0..context.addresses.len();
    let monitors: Vec<_> = (context.addresses.iter().chain(&context.upstream_addresses))
        .map(|address| {
            runtime.spawn(monitor::monitor_validator(context.clone(), address.clone(), stop_signal.clone()))
        })
        .collect();
    let readers: Vec<_> = (endpoints.take(context.home_count))
        .flat_map(|endpoint| reads::split_rate(context.settings.read_rate).map(move |rate| (endpoint, rate)))
        .map(|(endpoint, rate)| {
            runtime.spawn(reads::run_reader(context.clone(), endpoint, rate, ticks.clone()))
        })
        .collect();
    let machine = runtime.spawn(machine::monitor_machine(context.clone(), stop_signal));
    let spawn_sender = |(thread_index, schedule)| {
        let (context, history, ticks) = (context.clone(), history.clone(), ticks.clone());
        let sender = Sender { context, thread_index, schedule, history, ticks };
        std::thread::Builder::new().name(format!("sender-{thread_index}")).spawn(|| sender.run_schedule())
    };
    let senders = schedules.into_iter().enumerate().map(spawn_sender).collect::<Result<Vec<_>, _>>()?;
    drop(ticks);
    // The senders and readers drop their receivers when they finish.
    let mut tick_time = context.start_time;
    while !ticker.is_closed() {
        std::thread::sleep(tick_time.saturating_duration_since(Instant::now()));
        ticker.send_replace(());
        tick_time = (tick_time + context.settings.send_interval).max(Instant::now());
    }
    drop(stop_monitors);
    let mut total = Measurements { duration_us: context.duration_us, ..runtime.block_on(machine)?? };
    for thread in senders {
        total.merge_measurements(&thread.join().expect("a sender thread does not panic")?);
    }
    total.generators[0].scheduling_lag_ms = total.scheduling_lag.compute_percentiles();
    // Confirmations that stop before the schedule ends leave a last gap.
    if let last_us @ 1.. = context.last_outcome_us.load(Ordering::Relaxed) {
        let gap_us = total.last_arrival_us.saturating_sub(last_us);
        total.longest_confirmation_gap_us = total.longest_confirmation_gap_us.max(gap_us);
    }
    let mut violations = Violations::default();
    for reads in runtime.block_on(join_all(readers)) {
        let reads = reads?;
        total.reads.merge_histogram(&reads.latency);
        total.read_scheduling_lag.merge_histogram(&reads.scheduling_lag);
        total.missed_read_count += reads.missed_count;
        violations.merge_violations(&reads.violations);
    }
    for validator in runtime.block_on(join_all(monitors)) {
        let validator = validator?;
        total.validators.push(validator.usage);
        total.vetoed_slots.extend(validator.vetoed_slots);
        for (second, memory_bytes) in total.seconds.iter_mut().zip(validator.memory_bytes) {
            second.max_memory_bytes = second.max_memory_bytes.max(memory_bytes);
        }
    }
    Ok((total, violations))
}
