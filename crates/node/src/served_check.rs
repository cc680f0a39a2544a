//! Feeds the auditor's results to the checks of this node's answers, and runs the sampled one (`docs/guard.md`).
//!
//! Before it is sent, each of these must agree with what follows the colon:
//!
//! - `executed`, and each record of a lookup, a page or a subscription: the auditor's receipt at that position, whose
//!   id the auditor's decoder derives from the signed bytes.
//! - A posting, and that none of a selected account is missing from its receipt: the auditor's receipt and decoding of
//!   the transaction, and its records of the account and the counterparty.
//! - An early outcome: a Merkle range proof that the auditor's code hashes to the confirmed `result_hash` of the block
//!   or a descendant.
//! - `superseded`: such a receipt of another transaction with the same wallet and nonce.
//! - `expired`, also as a refusal: the signed expiry slot, and the auditor's nonce, which must be unconsumed.
//! - `pending`, `unknown`: the auditor's nonce. If it is consumed and the history has no record, the answer is an
//!   error.
//! - Accounts, nonces and deposits in `getBalance`, `getBalances`, `getWallet`, `getNonces` and `getOrders`: the
//!   auditor's record at the answer's height, or its absence. `getWallet` must list all of the wallet's accounts.
//! - A balance in `getBalancesAtHeight`: the auditor's receipt of the account's next posting, or else its record. Also
//!   the preceding posting or the genesis, unless that posting is pruned.
//! - The completeness of a page of `getHistory`: each posting must start at the balance that the previous one left,
//!   from the posting before the page or the genesis, to the posting after it or the auditor's record.
//! - A null from `getTransaction`: the last 4M executed ids. Of those before the loaded snapshot, up to 1M are read
//!   from the last 16,384 stored blocks.
//! - The `context` of a read or a status, and a `finalized` notification: that block's slot, and the finalized height.
//!
//! An older receipt is first hashed with its group of 16 and the block's stored Merkle nodes, which must yield the
//! block's `result_hash`. If they do not, or the block is small or was stored by an earlier release, the auditor's code
//! hashes all of its receipts, which takes about 4 ms for 8,000. If one of those is wrong, the answer is refused.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mesa_guard::Guard;
use mesa_rpc::{InternalSession, RpcServer, StoreRecords};
pub use mesa_served_check::LoadedSums;
use mesa_served_check::{Checker, Connection, Counters, Feed, Reference};
use mesa_storage::ChainStore;
use mesa_types::{BlockId, ExecutedBlock};
use tokio::runtime::Handle;

use crate::NodeSettings;
use crate::incident_log::IncidentLog;
use crate::threads::Supervisor;

/// The default of `served_check_cpu_percent`.
pub(crate) const DEFAULT_CPU_PERCENT: f64 = 0.45;
/// The time to detect a bug depends on the absolute budget, so a smaller machine gets that of this many cores.
const MIN_BUDGET_CORE_COUNT: usize = 6;
/// Each run of the checker starts with a full budget, so a mismatch that recurs must not restart it at once.
const MISMATCH_PAUSE: Duration = Duration::from_secs(5);
/// Together, the validators' checks start a round to a quorum about this often.
const QUORUM_READ_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the number of read barriers that have passed.
type BarrierCounter = Box<dyn Fn() -> u64 + Send>;

#[cfg(feature = "fault-injection")]
/// Changes a block between the guard and the chain store.
pub type StoreFault = Box<dyn Fn(&mut ExecutedBlock) + Send + Sync>;

/// The input side of the check.
#[derive(Clone)]
pub struct ServedCheck {
    feed: Arc<Feed>,
    /// What the server compares outcomes and balances with.
    pub reference: Arc<Reference>,
    incidents: Arc<IncidentLog>,
    /// Changes each block before the store receives it.
    #[cfg(feature = "fault-injection")]
    pub store_fault: Arc<std::sync::OnceLock<StoreFault>>,
}

impl ServedCheck {
    /// Subscribes to the auditor's results. Call it before `guard` gets its first block.
    pub fn new(
        settings: &NodeSettings<'_>,
        guard: &Guard,
        sums: LoadedSums,
        store: &Arc<ChainStore>,
    ) -> anyhow::Result<Self> {
        let incidents = Arc::new(IncidentLog::new(settings));
        let handler_incidents = incidents.clone();
        let handle_mismatch = Box::new(move |mismatch| handler_incidents.record_mismatch(&mismatch));
        let source = Box::new(StoreRecords(store.clone()));
        let reference =
            guard.inspect_auditor(|auditor| Reference::with_sums(auditor, sums, source, handle_mismatch));
        let feed = Feed::from_reference(reference.clone(), settings.tuning.served_check_cpu_percent > 0.0);
        let observer_feed = feed.clone();
        guard.set_audit_observer(Arc::new(move |auditor, block| {
            let (feed, block, sample) =
                (observer_feed.clone(), block.clone(), observer_feed.sample_state(auditor));
            Box::new(move |result| {
                feed.record_block(sample, &block.get_header().encode(), block.get_payload().clone(), result)
            })
        }))?;
        Ok(Self {
            feed,
            reference,
            incidents,
            #[cfg(feature = "fault-injection")]
            store_fault: Arc::default(),
        })
    }

    /// Starts the thread that samples the answers of `server`, which runs on `runtime`. Call it before the first block.
    pub fn start_checker(
        &self,
        settings: &NodeSettings<'_>,
        (server, runtime): (RpcServer, Handle),
        count_barriers: BarrierCounter,
        supervisor: &Supervisor,
    ) -> anyhow::Result<()> {
        if settings.tuning.served_check_cpu_percent <= 0.0 {
            return Ok(());
        }
        let (feed, incidents) = (self.feed.clone(), self.incidents.clone());
        let genesis_json = serde_json::to_vec(settings.genesis)?;
        let cpu_share = settings.tuning.served_check_cpu_percent / 100.0
            * settings.tuning.get_core_count().max(MIN_BUDGET_CORE_COUNT) as f64;
        let quorum_read_interval = QUORUM_READ_INTERVAL * settings.genesis.validators.len() as u32;
        // A validator that has a later snapshot runs without this file, and then refuses `getGenesisBalance`.
        let genesis_snapshot = std::fs::File::open(settings.genesis_snapshot_file).ok();
        Ok(supervisor.spawn_thread("served-check", move || {
            let connection =
                ServerConnection { server: server.clone(), runtime, count_barriers, session: None };
            let mut checker = Checker::new(feed, &genesis_json, Box::new(connection))?;
            genesis_snapshot.into_iter().for_each(|file| checker.set_genesis_snapshot(file));
            while let Err(mismatch) = checker.run_continuously(cpu_share, quorum_read_interval, || false) {
                server.withdraw_method(&mismatch.subject);
                incidents.record_mismatch(&mismatch);
                let pause_start = Instant::now();
                while pause_start.elapsed() < MISMATCH_PAUSE {
                    checker.ingest_blocks(MISMATCH_PAUSE);
                }
            }
            Ok(())
        })?)
    }

    /// Call it before the store confirms `executed`.
    pub fn confirm_block(&self, executed: &ExecutedBlock) {
        let block = &executed.block;
        self.feed.confirm_block(
            block.get_id().0,
            block.get_header().height,
            executed.result.compute_hash().0,
        );
    }

    /// Call it before the store finalizes `block_id`.
    pub fn finalize_block(&self, block_id: BlockId) {
        self.feed.finalize_block(&block_id.0);
    }

    /// Returns the totals of the sampled check.
    pub fn get_counters(&self) -> &Counters {
        self.feed.get_counters()
    }

    /// Returns `executed` as the store receives it under the injected fault.
    #[cfg(feature = "fault-injection")]
    pub fn apply_store_fault(&self, mut executed: Arc<ExecutedBlock>) -> Arc<ExecutedBlock> {
        self.store_fault.get().inspect(|fault| fault(Arc::make_mut(&mut executed)));
        executed
    }
}

/// A session that runs the server's real code without a socket, so that clients cannot displace it.
struct ServerConnection {
    server: RpcServer,
    runtime: Handle,
    count_barriers: BarrierCounter,
    session: Option<InternalSession>,
}

impl ServerConnection {
    fn close_session(&mut self) -> io::Error {
        self.session = None;
        io::ErrorKind::ConnectionAborted.into()
    }
}

impl Connection for ServerConnection {
    fn send_text(&mut self, text: String) -> io::Result<()> {
        let is_sent = self.runtime.block_on(async {
            let session = self.session.get_or_insert_with(|| self.server.open_internal_session());
            tokio::time::timeout(Duration::from_secs(1), session.send_message(text.into())).await
        });
        if is_sent == Ok(true) { Ok(()) } else { Err(self.close_session()) }
    }

    fn count_contradictions(&self) -> u64 {
        self.server.get_statistics().contradiction_count
    }

    fn get_server_cpu_time(&self) -> Duration {
        self.server.get_internal_cpu_time()
    }

    fn count_read_barriers(&self) -> Option<u64> {
        Some((self.count_barriers)())
    }

    fn receive_text(&mut self, timeout: Duration) -> io::Result<Option<Bytes>> {
        let session = self.session.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        match self.runtime.block_on(async { tokio::time::timeout(timeout, session.receive_message()).await })
        {
            Ok(None) => Err(self.close_session()),
            message => Ok(message.ok().flatten()),
        }
    }
}
