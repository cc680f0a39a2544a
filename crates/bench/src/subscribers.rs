//! Account subscriptions beside the workload, and the time from each confirmation to its notification.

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
use crate::load::SenderRecord;

const CONCURRENT_CONNECT_COUNT: usize = 64;
/// A subscription has a heartbeat every second.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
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

/// Running subscriptions. They have their own runtime, so that they delay no other measurement.
pub(crate) struct Subscribers {
    settings: SubscriptionSettings,
    subscribers: Vec<Arc<Subscriber>>,
    runtime: Runtime,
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
        Ok(Self { settings, subscribers: runtime.block_on(connections.try_collect())?, runtime })
    }

    /// Waits up to `timeout` for the remaining notifications, and compares all with the confirmations in `senders`. A
    /// watched sender's transaction counts as `timeout` if it is still due, and is a violation if it was skipped.
    pub fn finish(
        self,
        senders: &[SenderRecord],
        (start_time, warmup_seconds): (Instant, u64),
        timeout: Duration,
        violations: &mut Violations,
    ) -> NotificationReport {
        let SubscriptionSettings {
            subscription_count: count,
            accounts_per_subscription,
            subscriptions_per_connection,
        } = self.settings;
        // Each has the time of its confirmation unless it is in the warm-up, and the subscription that must report it.
        let mut confirmations = FxHashMap::default();
        for (sender, index) in
            senders.iter().flat_map(|sender| (0..sender.schedule.len()).map(move |index| (sender, index)))
        {
            let Some((outcome, time_us)) = sender.observations[index].get_confirmation() else { continue };
            let entry = sender.schedule.get_entry(index);
            let is_due = outcome.code == 0 && entry.wallet.0 < count * accounts_per_subscription;
            let time_us = (entry.time_us >= warmup_seconds * 1_000_000).then_some(time_us);
            confirmations.insert(
                (outcome.slot, outcome.entry_index),
                (time_us, is_due.then(|| entry.wallet.0 % count)),
            );
        }
        let (last_slot, deadline) = (confirmations.keys().map(|key| key.0).max(), Instant::now() + timeout);
        for subscriber in &self.subscribers {
            while subscriber.log.lock().cursors.iter().any(|cursor| Some(cursor.slot) < last_slot)
                && Instant::now() < deadline
            {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        drop(self.runtime);
        let (mut latency, mut notified) = (LatencyHistogram::<3>::default(), 0);
        for log in self.subscribers.iter().map(|subscriber| subscriber.log.lock()) {
            if log.gap_count > 0 {
                let describe =
                    || format!("{} notifications of a connection have a wrong previousHeight", log.gap_count);
                violations.add_violation(ViolationKind::MissingNotification, describe);
            }
            for (position, subscription, arrival_time) in &log.arrivals {
                let Some((time_us, due_subscription)) = confirmations.get_mut(position) else { continue };
                due_subscription.take_if(|due| due == subscription);
                let arrival_us = arrival_time.duration_since(start_time).as_micros() as u64;
                time_us.inspect(|time_us| latency.record_duration(arrival_us.saturating_sub(*time_us)));
                notified += 1;
            }
        }
        for ((slot, entry_index), subscription) in
            confirmations.iter().filter_map(|(key, value)| Some((key, value.1?)))
        {
            let log = self.subscribers[(subscription / subscriptions_per_connection) as usize].log.lock();
            latency.record_duration(timeout.as_micros() as u64);
            if log.cursors[(subscription % subscriptions_per_connection) as usize].slot >= *slot {
                let describe =
                    || format!("subscription {subscription} skipped entry {entry_index} of slot {slot}");
                violations.add_violation(ViolationKind::MissingNotification, describe);
            }
        }
        NotificationReport { notified, notification_ms: latency.compute_percentiles() }
    }
}
