//! Account subscriptions beside the workload, and the time from each confirmation to its notification.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use futures_util::{SinkExt, StreamExt, TryStreamExt};
use mesa_testnet::StateLayout;
use mesa_types::{ChainId, Slot, WalletId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::runtime::Runtime;
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream};

use crate::checker::{ViolationKind, Violations};
use crate::histogram::{LatencyHistogram, Percentiles};
use crate::history::HistoryRecord;

const CONCURRENT_CONNECT_COUNT: usize = 64;
/// A subscription has a heartbeat every second.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
const MATCH_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

type Socket = WebSocketStream<MaybeTlsStream<tokio::net::TcpStream>>;

/// Subscription `i` watches the fee accounts of the wallets `i`, `i + count` and so on.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct SubscriptionSettings {
    /// Adds this many account subscriptions, and reports the latency of their notifications.
    #[arg(long = "subscriptions", value_name = "N", default_value_t = 0)]
    pub subscription_count: u32,
    /// The accounts of each subscription.
    #[arg(long = "subscription-accounts", value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1000))]
    pub accounts_per_subscription: u32,
    /// The subscriptions of each connection.
    #[arg(long, value_name = "N", default_value_t = 64, value_parser = clap::value_parser!(u32).range(1..=64))]
    pub subscriptions_per_connection: u32,
}

/// What the subscriptions received.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct NotificationReport {
    /// The number of notified records.
    pub notified: u64,
    /// The delay of a record's notification after the confirmation at its sender.
    pub notification_ms: Percentiles,
}

/// The parts of a message that are measured. Decoding whole records would cost more than serving them.
#[derive(Deserialize)]
struct Message {
    error: Option<serde_json::Value>,
    #[serde(alias = "result")]
    params: Option<Body>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Body {
    context: Position,
    subscription: Option<usize>,
    previous_height: Option<u64>,
    #[serde(default)]
    update: Update,
}

#[derive(Clone, Copy, Deserialize)]
struct Position {
    slot: Slot,
    height: u64,
}

#[derive(Default, Deserialize)]
struct Update {
    #[serde(default)]
    transactions: Vec<Record>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Record {
    entry_index: u32,
}

#[derive(Default)]
struct ConnectionLog {
    /// The last block of each subscription.
    cursors: Vec<Position>,
    /// Each record's slot and entry index, its subscription's first wallet, and its arrival.
    arrivals: Vec<((Slot, u32), u32, Instant)>,
    gap_count: u64,
}

struct Subscriber {
    /// The accounts of each subscription.
    topics: Vec<serde_json::Value>,
    first_wallet: u32,
    chain_id: ChainId,
    log: Mutex<ConnectionLog>,
}

impl Subscriber {
    /// Requests every subscription, from its cursor if it has one.
    async fn open_socket(&self, address: &str) -> anyhow::Result<Socket> {
        let mut socket = mesa_client::connect_websocket(address).await?;
        for (index, topic) in self.topics.iter().enumerate() {
            let height = self.log.lock().cursors.get(index).map(|cursor| cursor.height);
            let params = json!({"subscription": index, "topic": topic, "commitment": "confirmed",
                "afterHeight": height, "afterChainId": self.chain_id});
            let request = json!({"jsonrpc": "2.0", "id": index, "method": "subscribe", "params": params});
            socket.send(request.to_string().into()).await?;
        }
        while self.log.lock().cursors.len() < self.topics.len() {
            self.receive_message(&mut socket).await?;
        }
        Ok(socket)
    }

    async fn receive_message(&self, socket: &mut Socket) -> anyhow::Result<()> {
        let frame =
            tokio::time::timeout(SILENCE_TIMEOUT, socket.next()).await?.context("the socket is closed")??;
        let arrival_time = Instant::now();
        let Body { context, subscription, previous_height, update } =
            match serde_json::from_str(frame.to_text()?)? {
                Message { params: Some(body), .. } => body,
                Message { error, .. } => bail!("subscribe failed with {}", json!(error)),
            };
        let log = &mut *self.log.lock();
        match subscription {
            Some(index) => {
                let cursor =
                    log.cursors.get_mut(index).context("a notification has an unknown subscription")?;
                log.gap_count +=
                    u64::from(previous_height != Some(std::mem::replace(cursor, context).height));
                let (records, wallet) = (update.transactions.iter(), self.first_wallet + index as u32);
                log.arrivals
                    .extend(records.map(|record| ((context.slot, record.entry_index), wallet, arrival_time)));
            }
            None => log.cursors.extend((log.cursors.len() < self.topics.len()).then_some(context)),
        }
        Ok(())
    }

    /// Receives notifications, and resumes at the next of `addresses` after a failure.
    async fn follow_chain(
        self: Arc<Self>,
        mut socket: Option<Socket>,
        addresses: Arc<[String]>,
        mut index: usize,
    ) {
        loop {
            while let Some(socket) = &mut socket
                && self.receive_message(socket).await.is_ok()
            {}
            tokio::time::sleep(POLL_INTERVAL).await;
            index += 1;
            socket = self.open_socket(&addresses[index % addresses.len()]).await.ok();
        }
    }
}

/// The times that matching needs from the run.
#[derive(Clone, Copy)]
pub(crate) struct Timing {
    pub start_time: Instant,
    pub warmup: Duration,
    pub timeout: Duration,
}

/// The confirmations and the notifications of one block.
struct BlockLog {
    /// When the first of them was added.
    creation_time: Instant,
    /// By entry index: the time of the confirmation unless it is in the warm-up, and the subscription that must report it.
    confirmations: FxHashMap<u32, (Option<u64>, Option<u32>)>,
    /// Each record's entry index, its subscription and its arrival.
    arrivals: Vec<(u32, u32, Instant)>,
}

#[derive(Default)]
struct Matcher {
    blocks: BTreeMap<Slot, BlockLog>,
    last_confirmed_slot: Option<Slot>,
    last_matched_slot: Option<Slot>,
    latency: LatencyHistogram,
    notified_count: u64,
    violations: Violations,
}

impl Matcher {
    fn get_block(&mut self, slot: Slot) -> &mut BlockLog {
        self.blocks.entry(slot).or_insert_with(|| BlockLog {
            creation_time: Instant::now(),
            confirmations: FxHashMap::default(),
            arrivals: Vec::new(),
        })
    }

    /// A watched sender's transaction counts as the timeout if it is still due, and is a violation if it was skipped.
    /// `cursors` has the last slot of each subscription.
    fn match_block(&mut self, slot: Slot, mut block: BlockLog, cursors: &[Slot], timing: Timing) {
        for (entry_index, subscription, arrival_time) in block.arrivals {
            let Some((time_us, due_subscription)) = block.confirmations.get_mut(&entry_index) else {
                continue;
            };
            due_subscription.take_if(|due| *due == subscription);
            let arrival_us = arrival_time.duration_since(timing.start_time).as_micros() as u64;
            time_us.inspect(|time_us| self.latency.record_duration(arrival_us.saturating_sub(*time_us)));
            self.notified_count += 1;
        }
        for (entry_index, (_, subscription)) in block.confirmations {
            let Some(subscription) = subscription else { continue };
            self.latency.record_duration(timing.timeout.as_micros() as u64);
            if cursors[subscription as usize] >= slot {
                let describe =
                    || format!("subscription {subscription} skipped entry {entry_index} of slot {slot}");
                self.violations.add_violation(ViolationKind::MissingNotification, describe);
            }
        }
    }
}

/// Running subscriptions. They have their own runtime, so that they delay no other measurement.
pub(crate) struct Subscribers {
    settings: SubscriptionSettings,
    subscribers: Vec<Arc<Subscriber>>,
    matcher: Matcher,
    next_match_time: Instant,
    _runtime: Runtime,
}

impl Subscribers {
    /// Distributes the connections over `addresses`, and returns once every subscription is accepted.
    pub fn start(
        settings: SubscriptionSettings,
        addresses: &[String],
        chain_id: ChainId,
        layout: StateLayout,
    ) -> anyhow::Result<Self> {
        let (count, group_size) = (settings.subscription_count, settings.subscriptions_per_connection);
        let wallet_count = count.saturating_mul(settings.accounts_per_subscription);
        ensure!(
            wallet_count <= layout.wallet_count,
            "the subscriptions watch {wallet_count} wallets, expected at most --wallets {}",
            layout.wallet_count
        );
        crate::sites::raise_descriptor_limit()?;
        let (runtime, addresses) = (Runtime::new()?, Arc::<[String]>::from(addresses));
        let build_topic = |first_wallet| {
            let wallets = (first_wallet..wallet_count).step_by(count as usize);
            json!({"type": "accounts", "accounts": Vec::from_iter(wallets.map(|id| layout.get_fee_account(WalletId(id))))})
        };
        let start_subscriber = async |(index, first_wallet): (usize, u32)| {
            let topics = (first_wallet..count.min(first_wallet + group_size)).map(build_topic).collect();
            let subscriber = Arc::new(Subscriber { topics, first_wallet, chain_id, log: Mutex::default() });
            let socket = subscriber.open_socket(&addresses[index % addresses.len()]).await?;
            tokio::spawn(subscriber.clone().follow_chain(Some(socket), addresses.clone(), index));
            anyhow::Ok(subscriber)
        };
        let connections = futures_util::stream::iter((0..count).step_by(group_size as usize).enumerate());
        let connections = connections.map(start_subscriber).buffered(CONCURRENT_CONNECT_COUNT);
        let subscribers = runtime.block_on(connections.try_collect())?;
        Ok(Self {
            settings,
            subscribers,
            matcher: Matcher::default(),
            next_match_time: Instant::now(),
            _runtime: runtime,
        })
    }

    /// Adds the senders' `records`, and matches the blocks that are two timeouts old. A sender reports a confirmation
    /// within one.
    pub fn add_records(&mut self, records: &[HistoryRecord], timing: Timing) {
        let SubscriptionSettings { subscription_count: count, accounts_per_subscription, .. } = self.settings;
        for record in records {
            let (Some(outcome), Some(time_us)) = (record.outcome, record.confirmed_us) else { continue };
            let is_timely = u128::from(time_us - record.scheduled_us) <= timing.timeout.as_micros();
            let is_due = outcome.code == 0 && record.wallet.0 < count * accounts_per_subscription;
            let time_us = (u128::from(record.scheduled_us) >= timing.warmup.as_micros()).then_some(time_us);
            // The outcome of a late or repeated submission may name a block that is already matched.
            if is_timely && Some(outcome.slot) > self.matcher.last_matched_slot {
                self.matcher.last_confirmed_slot = self.matcher.last_confirmed_slot.max(Some(outcome.slot));
                let confirmations = &mut self.matcher.get_block(outcome.slot).confirmations;
                confirmations.insert(outcome.entry_index, (time_us, is_due.then(|| record.wallet.0 % count)));
            }
        }
        if Instant::now() >= self.next_match_time {
            self.next_match_time = Instant::now() + MATCH_INTERVAL;
            self.match_blocks(2 * timing.timeout + MATCH_INTERVAL, timing);
        }
    }

    /// Takes the connections' notifications, and matches the blocks of at least `min_age`.
    fn match_blocks(&mut self, min_age: Duration, timing: Timing) {
        let mut cursors = Vec::new();
        for subscriber in &self.subscribers {
            let mut log = subscriber.log.lock();
            cursors.extend(log.cursors.iter().map(|cursor| cursor.slot));
            let arrivals = std::mem::take(&mut log.arrivals);
            drop(log);
            for ((slot, entry_index), subscription, arrival_time) in arrivals {
                self.matcher.get_block(slot).arrivals.push((entry_index, subscription, arrival_time));
            }
        }
        while let Some(first) = self.matcher.blocks.first_entry()
            && first.get().creation_time.elapsed() >= min_age
        {
            let (slot, block) = first.remove_entry();
            self.matcher.last_matched_slot = self.matcher.last_matched_slot.max(Some(slot));
            self.matcher.match_block(slot, block, &cursors, timing);
        }
    }

    /// Waits up to the timeout for the remaining notifications, and matches them.
    pub fn finish(mut self, timing: Timing, violations: &mut Violations) -> NotificationReport {
        let (last_slot, deadline) = (self.matcher.last_confirmed_slot, Instant::now() + timing.timeout);
        for subscriber in &self.subscribers {
            while subscriber.log.lock().cursors.iter().any(|cursor| Some(cursor.slot) < last_slot)
                && Instant::now() < deadline
            {
                std::thread::sleep(POLL_INTERVAL);
            }
            if let gap_count @ 1.. = subscriber.log.lock().gap_count {
                let describe =
                    || format!("{gap_count} notifications of a connection have a wrong previousHeight");
                violations.add_violation(ViolationKind::MissingNotification, describe);
            }
        }
        self.match_blocks(Duration::ZERO, timing);
        violations.merge_violations(&self.matcher.violations);
        let Matcher { notified_count, latency, .. } = self.matcher;
        NotificationReport { notified: notified_count, notification_ms: latency.compute_percentiles() }
    }
}
