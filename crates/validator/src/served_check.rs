//! Runs the served-answer check against this validator's own server, and reacts to a mismatch (`docs/guard.md`).

use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use bytes::Bytes;
use mesa_guard::Guard;
use mesa_rpc::{InternalSession, RpcServer};
use mesa_served_check::{Checker, Connection, Counters, Feed, Mismatch, Source};
use mesa_storage::{ChainStore, DataDirectory, ReadLevel};
use mesa_types::{BlockId, ExecutedBlock};
use tokio::runtime::Handle;

use crate::RestartRequired;
use crate::node_parts::NodeSettings;
use crate::threads::Supervisor;

/// The default of `served_check_cpu_percent`.
pub(crate) const DEFAULT_CPU_PERCENT: f64 = 0.75;
/// The time to detect a bug depends on the absolute budget, so a smaller machine gets that of this many cores.
const MIN_BUDGET_CORE_COUNT: usize = 6;
/// This file in the incident directory makes the next start rebuild the derived data, which then renames it.
const PENDING_REBUILD_FILE: &str = "rebuild.pending";
const LAST_REBUILD_FILE: &str = "rebuild.done";
/// While this file exists, a start checks the receipts in it before it answers clients.
const PENDING_CHECKS_FILE: &str = "checks.pending";
/// A mismatch within this time of the last rebuild shows that rebuilding does not help.
const MIN_REBUILD_INTERVAL: Duration = Duration::from_secs(24 * 3600);
/// A shared bug is found on all validators at once. They restart in groups, so that the others keep a quorum.
const RESTART_GROUP_COUNT: u32 = 4;
const RESTART_GROUP_INTERVAL: Duration = Duration::from_secs(30);
/// Together, the validators' checks start a round to a quorum about this often.
const QUORUM_READ_INTERVAL: Duration = Duration::from_millis(500);
const INCIDENT_VERSION: u32 = 1;

/// Returns the number of read barriers that have passed.
type BarrierCounter = Box<dyn Fn() -> u64 + Send>;

/// The content of [`PENDING_CHECKS_FILE`].
#[derive(Default, serde::Serialize, serde::Deserialize)]
struct PendingChecks {
    version: u32,
    /// Heights and entry indexes.
    receipts: Vec<(u64, u32)>,
}

/// The input side of the check.
#[derive(Clone)]
pub struct ServedCheck {
    /// `None` if the check is off.
    feed: Option<Arc<Feed>>,
    #[cfg(feature = "fault-injection")]
    pub(crate) store_fault: Arc<std::sync::OnceLock<mesa_guard::OutputFault>>,
}

/// Discards the derived data if a mismatch asked for that. Call it before the store is opened.
pub fn run_pending_rebuild(settings: &NodeSettings<'_>, directory: &DataDirectory) -> anyhow::Result<()> {
    let pending_path = settings.get_incident_directory().join(PENDING_REBUILD_FILE);
    if pending_path.exists() {
        tracing::warn!("rebuilding the chain store and the history indexes after a wrong answer");
        directory.discard_derived_data()?;
        std::fs::rename(&pending_path, pending_path.with_file_name(LAST_REBUILD_FILE))
            .with_context(|| format!("cannot rename {}", pending_path.display()))?;
    }
    Ok(())
}

impl ServedCheck {
    /// Subscribes to the auditor's results. Call it before `guard` gets its first block.
    pub fn new(settings: &NodeSettings<'_>, store: &ChainStore, guard: &Guard) -> anyhow::Result<Self> {
        let feed = (settings.tuning.served_check_cpu_percent > 0.0)
            .then(|| Feed::new(Source::Local, store.get_position(ReadLevel::Finalized).height));
        if let Some(feed) = feed.clone() {
            guard.set_audit_observer(Arc::new(move |auditor, block, result| {
                feed.observe_block(
                    auditor,
                    &block.get_header().encode(),
                    block.get_payload().clone(),
                    result.clone(),
                )
            }))?;
        }
        Ok(Self {
            feed,
            #[cfg(feature = "fault-injection")]
            store_fault: Arc::default(),
        })
    }

    /// Starts the thread that checks the answers of `server`, which runs on `runtime`. Call it before the first block.
    pub fn start_checker(
        &self,
        settings: &NodeSettings<'_>,
        (server, runtime): (RpcServer, Handle),
        count_barriers: BarrierCounter,
        supervisor: &Supervisor,
    ) -> anyhow::Result<()> {
        let Some(feed) = self.feed.clone() else { return Ok(()) };
        let answer_feed = feed.clone();
        server.set_answer_observer(Box::new(move |text| answer_feed.observe_answer(text)));
        let genesis_json = serde_json::to_vec(settings.genesis)?;
        let cpu_share = settings.tuning.served_check_cpu_percent / 100.0
            * settings.tuning.get_core_count().max(MIN_BUDGET_CORE_COUNT) as f64;
        let quorum_read_interval = QUORUM_READ_INTERVAL * settings.genesis.validators.len() as u32;
        let restart_delay =
            RESTART_GROUP_INTERVAL * (u32::from(settings.stagger_index) % RESTART_GROUP_COUNT);
        let incident_directory = settings.get_incident_directory();
        // A validator that has a later snapshot runs without this file, and then refuses `getGenesisBalance`.
        let genesis_snapshot = std::fs::File::open(settings.genesis_snapshot_file).ok();
        let checks_path = incident_directory.join(PENDING_CHECKS_FILE);
        let pending_checks = read_pending_checks(&checks_path)
            .with_context(|| format!("cannot read {}", checks_path.display()))?;
        server.set_withholding(pending_checks.is_some());
        Ok(supervisor.spawn_thread("served-check", move || {
            let connection = ServerConnection { server: server.clone(), runtime, count_barriers, session: None };
            let mut checker = Checker::new(feed, &genesis_json, Box::new(connection))?;
            genesis_snapshot.into_iter().for_each(|file| checker.set_genesis_snapshot(file));
            let mut receipts = pending_checks.unwrap_or_default().receipts;
            let repetition = server.is_withholding().then(|| checker.repeat_checks(&receipts));
            if matches!(repetition, Some(Ok(()))) {
                std::fs::remove_file(&checks_path)?;
                receipts.clear();
                server.set_withholding(false);
                tracing::info!("the repeated served-answer checks passed");
            }
            let run_checker = |()| checker.run_continuously(cpu_share, quorum_read_interval, || false);
            let Err(mismatch) = repetition.unwrap_or(Ok(())).and_then(run_checker) else { return Ok(()) };
            // A repetition that failed may not have reached all of its receipts.
            let receipts = if receipts.is_empty() { checker.list_checked_receipts() } else { receipts };
            drop(checker);
            server.suspend_answers(format!("an answer differed from the auditor's ({mismatch})"));
            tracing::error!(%mismatch, "the served-answer check failed; this validator answers no more requests");
            match record_mismatch(&incident_directory, &mismatch, receipts) {
                Ok(true) => {
                    tracing::warn!(?restart_delay, "the derived data will be rebuilt by a restart");
                    std::thread::sleep(restart_delay);
                    return Err(RestartRequired::Rebuild.into());
                }
                Ok(false) => tracing::error!("the mismatch recurred after a rebuild; deploy a corrected build"),
                Err(error) => tracing::error!(%error, "cannot record the mismatch, so no rebuild follows"),
            }
            Ok(())
        })?)
    }

    /// Call it before the store confirms `executed`.
    pub fn confirm_block(&self, executed: &ExecutedBlock) {
        if let Some(feed) = &self.feed {
            let block = &executed.block;
            feed.confirm_block(block.get_id().0, block.get_header().height, executed.result.compute_hash().0);
        }
    }

    /// Call it before the store finalizes `block_id`.
    pub fn finalize_block(&self, block_id: BlockId) {
        self.feed.iter().for_each(|feed| feed.finalize_block(&block_id.0));
    }

    pub(crate) fn get_counters(&self) -> Option<&Counters> {
        self.feed.as_deref().map(Feed::get_counters)
    }

    /// Returns `executed` as the store receives it under the injected fault.
    #[cfg(feature = "fault-injection")]
    pub(crate) fn apply_store_fault(&self, mut executed: Arc<ExecutedBlock>) -> Arc<ExecutedBlock> {
        self.store_fault.get().inspect(|fault| fault.corrupt_output(Arc::make_mut(&mut executed)));
        executed
    }
}

fn read_pending_checks(path: &Path) -> anyhow::Result<Option<PendingChecks>> {
    if !path.exists() {
        return Ok(None);
    }
    let checks: PendingChecks = serde_json::from_slice(&std::fs::read(path)?)?;
    anyhow::ensure!(
        checks.version == INCIDENT_VERSION,
        "version is {}, expected {INCIDENT_VERSION}",
        checks.version
    );
    Ok(Some(checks))
}

/// Writes the incident file and the `receipts` to check at the next start, and requests a rebuild unless one was recent.
/// Returns whether it requested one.
fn record_mismatch(directory: &Path, mismatch: &Mismatch, receipts: Vec<(u64, u32)>) -> io::Result<bool> {
    std::fs::create_dir_all(directory)?;
    let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
    let incident = serde_json::json!({"version": INCIDENT_VERSION, "mismatch": mismatch});
    std::fs::write(
        directory.join(format!("served-answer-{time_ms}.json")),
        serde_json::to_vec_pretty(&incident)?,
    )?;
    // A partial file would stop the next start.
    let mut file = std::fs::File::create(directory.join("checks.tmp"))?;
    file.write_all(&serde_json::to_vec(&PendingChecks { version: INCIDENT_VERSION, receipts })?)?;
    file.sync_all()?;
    std::fs::rename(directory.join("checks.tmp"), directory.join(PENDING_CHECKS_FILE))?;
    let rebuild_time = std::fs::metadata(directory.join(LAST_REBUILD_FILE)).and_then(|file| file.modified());
    if rebuild_time.is_ok_and(|time| time.elapsed().unwrap_or_default() < MIN_REBUILD_INTERVAL) {
        return Ok(false);
    }
    std::fs::write(directory.join(PENDING_REBUILD_FILE), []).map(|()| true)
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
