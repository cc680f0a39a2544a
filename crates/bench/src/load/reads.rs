//! Open-loop finalized balance reads on one validator.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use mesa_client::api::methods::GetBalance;
use mesa_client::api::{Context, ReadOptions};
use mesa_client::{ClientError, Connection};
use mesa_types::AccountId;
use tokio::sync::watch;

use super::LoadContext;
use crate::checker::{ViolationKind, Violations};
use crate::histogram::LatencyHistogram;

/// A read that falls due while this many are outstanding is a miss.
const MAX_OUTSTANDING_READS: usize = 20_000;
const RECONNECT_INTERVAL_US: u64 = 200_000;

#[derive(Default)]
pub(crate) struct ReadRecord {
    /// A miss counts as the timeout.
    pub latency: LatencyHistogram,
    pub missed_count: u64,
    pub violations: Violations,
}

pub(super) async fn run_reader(
    context: Arc<LoadContext>,
    endpoint: usize,
    mut ticks: watch::Receiver<()>,
) -> ReadRecord {
    let (address, rate) = (&context.addresses[endpoint], context.settings.read_rate);
    let timeout_us = context.timeouts.transaction_us;
    let account_count = context.layout.count_accounts_before(context.layout.wallet_count) as u32;
    let connect = async || {
        Some(Connection::connect(address).await.ok()?.with_timeout(Duration::from_micros(timeout_us)))
    };
    let read_balance = |connection: Connection, scheduled_us: u64| {
        let method = GetBalance { account: AccountId(rand::random_range(0..account_count)) };
        let finalized_slot = context.finalized_slot.load(Ordering::Relaxed);
        async move { (scheduled_us, finalized_slot, connection.read(&method, ReadOptions::FINALIZED).await) }
    };
    let mut record = ReadRecord::default();
    let mut connection = connect().await;
    let (mut scheduled_count, mut next_connect_us) = (0, 0);
    let mut reads = FuturesUnordered::new();
    let get_scheduled_us = |index: u64| index * 1_000_000 / rate;
    while get_scheduled_us(scheduled_count) < context.duration_us || !reads.is_empty() {
        tokio::select! {
            Ok(()) = ticks.changed() => {
                let now_us = context.get_time_us();
                if connection.is_none() && now_us >= next_connect_us {
                    connection = connect().await;
                    next_connect_us = context.get_time_us() + RECONNECT_INTERVAL_US;
                }
                while get_scheduled_us(scheduled_count) < now_us.min(context.duration_us) {
                    if let Some(connection) = connection.as_ref().filter(|_| reads.len() < MAX_OUTSTANDING_READS) {
                        reads.push(read_balance(connection.clone(), get_scheduled_us(scheduled_count)));
                    }
                    scheduled_count += 1;
                }
            }
            Some((scheduled_us, finalized_slot, result)) = reads.next() => match result.map(|response| response.context) {
                Ok(Context { slot, .. }) => {
                    record.latency.record_duration(context.get_time_us() - scheduled_us);
                    if slot.0 < finalized_slot {
                        record.violations.add_violation(ViolationKind::StaleRead, || {
                            format!("{address} answered a finalized read at slot {slot}, expected at least {finalized_slot}")
                        });
                    }
                }
                Err(ClientError::Transport { .. }) => connection = None,
                Err(_) => {}
            },
            else => break,
        }
    }
    record.missed_count = scheduled_count - record.latency.count_samples();
    record.latency.record_repeated(timeout_us, record.missed_count);
    record
}
