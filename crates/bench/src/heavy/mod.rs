//! Clients that take as much as they can from one validator while the workload measures everyone else.
//!
//! Each one opens its own wallets, which the last benchmark wallet funds.

mod readers;
mod session;
mod writers;

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::Context;
use futures_util::future::LocalBoxFuture;
use mesa_testnet::StateLayout;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use self::session::Session;

/// Signing is limited to this many threads, so that it does not delay the workload's senders.
const SIGNING_THREAD_COUNT: usize = 3;

/// What a heavy client does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum HeavyClient {
    /// Submits backlogs whose first nonce expires at once.
    ExpiringGap,
    /// Submits 60,000 transfers and omits their first nonce.
    NonceGap,
    /// Submits 20,000 executed transfers again and again.
    Retries,
    /// Rests 20,000 orders, and then floods quotes that would cross.
    CrossingRequotes,
    /// Places holds as fast as it can.
    HoldFlood,
    /// Fills a book from 16 wallets.
    BookFlood,
    /// Reads a full book and 16,000 holds in a loop.
    LargeReads,
    /// Submits backlogs whose first transaction empties the fee account.
    UnpaidFees,
    /// Opens wallets as fast as it can.
    MassOpening,
    /// Requests batches of raw blocks and reads the responses slowly.
    SlowReader,
    /// Keeps 1,000 connections open, with all the subscriptions that they can get.
    IdleConnections,
    /// Submits batches of invalid signatures.
    InvalidSignatures,
    /// Sends transfers from one wallet as fast as it can.
    PaymentFlood,
    /// Sends transfers from 200 wallets as fast as it can.
    ManyWallets,
    /// Sends settlements of 64 legs and 32 signers as fast as it can.
    LargeSettlements,
    /// Rests 20,000 orders and cancels them all, in a loop.
    MassCancels,
    /// Reads account proofs and full history pages in a loop.
    ProofsAndHistory,
    /// Sends JSON-RPC batches of 100 `getBalances` of 1,000 accounts in a loop, over HTTP and WebSockets.
    LargeBatches,
}

/// What a heavy client achieved during the timed phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "a field has a comment only where its name and type do not define it")]
pub struct HeavyClientReport {
    pub name: HeavyClient,
    pub requests: u64,
    pub failed_requests: u64,
    pub submitted_transactions: u64,
    pub executed_transactions: u64,
}

/// The load of a prepared client. It never ends by itself, except with an error.
type Load = LocalBoxFuture<'static, anyhow::Result<()>>;

/// A heavy client whose wallets and state exist, and which waits on its own thread for its time range.
pub(crate) struct PreparedClient {
    time_range: oneshot::Sender<std::ops::Range<Instant>>,
    thread: JoinHandle<anyhow::Result<HeavyClientReport>>,
}

impl HeavyClient {
    /// Opens the client's wallets and builds its state through the validator at `address`.
    pub(crate) fn prepare_load(self, address: &str, layout: StateLayout) -> anyhow::Result<PreparedClient> {
        let (prepared_sender, prepared) = oneshot::channel();
        let (time_range, time_range_receiver) = oneshot::channel::<std::ops::Range<Instant>>();
        let address = address.to_owned();
        let run_client = move || async move {
            let session = Arc::new(Session::open_session(address, layout).await?);
            let load = self.build_load(session.clone()).await?;
            let _ = prepared_sender.send(());
            let time_range = time_range_receiver.await?;
            tokio::time::sleep_until(time_range.start.into()).await;
            let before = session.collect_report(self).await?;
            if let Ok(result) = tokio::time::timeout_at(time_range.end.into(), load).await {
                result?;
            }
            let after = session.collect_report(self).await?;
            Ok(HeavyClientReport {
                name: self,
                requests: after.requests - before.requests,
                failed_requests: after.failed_requests - before.failed_requests,
                submitted_transactions: after.submitted_transactions - before.submitted_transactions,
                executed_transactions: after
                    .executed_transactions
                    .saturating_sub(before.executed_transactions),
            })
        };
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_all().max_blocking_threads(SIGNING_THREAD_COUNT).build()?;
        let thread = std::thread::Builder::new()
            .name("heavy-client".into())
            .spawn(move || runtime.block_on(run_client()))?;
        let client = PreparedClient { time_range, thread };
        match prepared.blocking_recv() {
            Ok(()) => Ok(client),
            Err(_) => Err(join_client(client.thread).expect_err("the thread ends early only with an error")),
        }
    }

    async fn build_load(self, session: Arc<Session>) -> anyhow::Result<Load> {
        match self {
            Self::ExpiringGap => writers::prepare_gap(session, true).await,
            Self::NonceGap => writers::prepare_gap(session, false).await,
            Self::Retries => writers::prepare_retries(session).await,
            Self::CrossingRequotes => writers::prepare_crossing_requotes(session).await,
            Self::HoldFlood => writers::prepare_hold_flood(session).await,
            Self::BookFlood => writers::prepare_book_flood(session).await,
            Self::UnpaidFees => writers::prepare_unpaid_fees(session).await,
            Self::MassOpening => writers::prepare_mass_opening(session).await,
            Self::InvalidSignatures => writers::prepare_invalid_signatures(session).await,
            Self::PaymentFlood => writers::prepare_payment_flood(session, 1).await,
            Self::ManyWallets => writers::prepare_payment_flood(session, 200).await,
            Self::LargeSettlements => writers::prepare_large_settlements(session).await,
            Self::MassCancels => writers::prepare_mass_cancels(session).await,
            Self::LargeReads => readers::prepare_large_reads(session).await,
            Self::ProofsAndHistory => readers::prepare_proofs_and_history(session).await,
            Self::LargeBatches => readers::prepare_large_batches(session),
            Self::SlowReader => readers::prepare_slow_reader(session).await,
            Self::IdleConnections => Ok(readers::prepare_idle_connections(session)),
        }
    }
}

impl PreparedClient {
    /// Runs the client during `time_range`. The result waits for its end and returns its report.
    pub fn start_load(
        self,
        time_range: std::ops::Range<Instant>,
    ) -> impl FnOnce() -> anyhow::Result<HeavyClientReport> {
        let _ = self.time_range.send(time_range);
        || join_client(self.thread)
    }
}

fn join_client(thread: JoinHandle<anyhow::Result<HeavyClientReport>>) -> anyhow::Result<HeavyClientReport> {
    thread.join().expect("the heavy client does not panic").context("the heavy client failed")
}
