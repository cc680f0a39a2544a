//! `mesa audit`: verifies a validator's history with the auditor alone.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use mesa_audit::{
    AuditError, Finding, Progress, Replay, Report, audit_ranges, audit_validator, require_compared_answers,
};
use mesa_auditor::{Auditor, Genesis};
use mesa_objects::HistoryStoreOptions;
use mesa_storage::SealedSnapshots;
use tokio::runtime::Runtime;

use crate::output::OutputFormat;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// The chain's genesis.json, from a source that you trust.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The snapshot to start from [default: genesis.snapshot beside genesis.json].
    #[arg(long, value_name = "FILE")]
    snapshot: Option<PathBuf>,
    /// The RPC address of the validator whose history is audited.
    #[arg(long, value_name = "HOST:PORT", env = "MESA_RPC", hide_env_values = true, default_value = mesa_api::DEFAULT_RPC_ADDRESS)]
    rpc: String,
    /// For a chain that a recovery has ended, the trusted genesis.json of its successor.
    #[arg(long, value_name = "FILE", conflicts_with = "follow")]
    successor_genesis: Option<PathBuf>,
    /// Keep auditing new blocks until interrupted.
    #[arg(long)]
    follow: bool,
    /// Replays ranges in parallel, from the snapshots in this directory or s3://BUCKET/PREFIX.
    #[arg(long, value_name = "LOCATION", conflicts_with = "snapshot")]
    history_store: Option<String>,
    /// The URL of the history store's S3 server [default: AWS].
    #[arg(long, value_name = "URL", requires = "history_store")]
    s3_endpoint: Option<String>,
    /// The region of the history store's bucket.
    #[arg(long, value_name = "NAME", default_value_t = HistoryStoreOptions::default().region)]
    s3_region: String,
    /// The ranges that are replayed at once. Each holds a whole state in memory.
    #[arg(long, value_name = "COUNT", default_value = "2", requires = "history_store")]
    jobs: NonZeroUsize,
}

#[derive(serde::Serialize)]
struct Summary<'a> {
    #[serde(flatten)]
    report: &'a Report,
    finding: Option<&'a Finding>,
    wrong_answer: Option<serde_json::Value>,
    error: Option<String>,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let path = &arguments.genesis;
    let genesis_json = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    // Without this, the first connection would sign a token for any chain that the audited node names.
    mesa_client::add_process_chain(mesa_node::read_genesis(path)?.compute_chain_id());
    let runtime = Runtime::new()?;
    let mut replay = match &arguments.history_store {
        Some(location) => match audit_stored_ranges(&arguments, &genesis_json, location, &runtime) {
            Ok(replay) => replay,
            // No range counts as verified until all of them are linked.
            Err(error) if error.is::<AuditError>() => {
                return print_outcome(output, &Report::default(), Err(error));
            }
            Err(error) => return Err(error),
        },
        None => load_snapshot_file(&arguments, &genesis_json)?,
    };
    let mut last_print = Instant::now();
    let print_progress = |progress: Progress| match progress {
        Progress::Replayed { report, served_height } if last_print.elapsed() >= PROGRESS_INTERVAL => {
            last_print = Instant::now();
            let height = report.confirmed_height.unwrap_or(report.start_height);
            eprintln!("verified height {height} of {served_height}, {} entries", report.entry_count);
        }
        Progress::Replayed { .. } => {}
        Progress::Retrying(error) => eprintln!("retrying: {error}"),
    };
    let outcome = runtime.block_on(async {
        tokio::select! {
            outcome = audit_validator(&mut replay, &genesis_json, &arguments.rpc, arguments.follow, print_progress) => outcome,
            Ok(()) = tokio::signal::ctrl_c(), if arguments.follow => Ok(()),
        }
    });
    let outcome = outcome.and_then(|()| require_compared_answers(&mut replay));
    print_outcome(output, replay.get_report(), outcome.map_err(Into::into))
}

/// Prints the summary, and returns `outcome`.
fn print_outcome(output: OutputFormat, report: &Report, outcome: anyhow::Result<()>) -> anyhow::Result<()> {
    let (finding, wrong_answer) = match outcome.as_ref().err().and_then(anyhow::Error::downcast_ref) {
        Some(AuditError::Finding(finding)) => (Some(finding), None),
        Some(AuditError::WrongAnswer(mismatch)) => (None, Some(serde_json::to_value(mismatch)?)),
        _ => (None, None),
    };
    let error = outcome.as_ref().err().map(ToString::to_string);
    output.print_result(&Summary { report, finding, wrong_answer, error }, || format_report(report))?;
    outcome
}

/// Returns the height and the result hash at which a successor has ended the chain.
fn read_last_result(arguments: &Arguments) -> anyhow::Result<Option<(u64, [u8; 32])>> {
    let Some(path) = &arguments.successor_genesis else { return Ok(None) };
    let tip = mesa_node::read_genesis(path)?
        .get_predecessor_tip()
        .context("--successor-genesis continues no chain")?;
    let expected = mesa_node::read_genesis(&arguments.genesis)?.compute_chain_id();
    ensure!(
        tip.chain_id == expected,
        "--successor-genesis continues chain {}, expected {expected}",
        tip.chain_id
    );
    Ok(Some((tip.height, tip.result_hash.0)))
}

fn start_replay(
    arguments: &Arguments,
    json: &[u8],
    source: &str,
    load_auditor: impl FnOnce() -> anyhow::Result<Auditor>,
) -> anyhow::Result<Replay> {
    let genesis =
        Genesis::parse_json(json).with_context(|| format!("cannot use {}", arguments.genesis.display()))?;
    let describe_snapshot = || format!("cannot start from {source}");
    let auditor = load_auditor().with_context(describe_snapshot)?;
    eprintln!("loaded the state at height {}", auditor.get_head().height);
    let mut replay = Replay::new(genesis, mesa_audit::Clock::from_genesis_json(json)?, auditor)
        .with_context(describe_snapshot)?;
    if let Some((height, result_hash)) = read_last_result(arguments)? {
        replay.set_last_result(height, result_hash);
    }
    Ok(replay)
}

fn load_snapshot_file(arguments: &Arguments, json: &[u8]) -> anyhow::Result<Replay> {
    let path =
        arguments.snapshot.clone().unwrap_or_else(|| arguments.genesis.with_file_name("genesis.snapshot"));
    start_replay(arguments, json, &path.to_string_lossy(), || {
        Ok(mesa_guard::load_auditor(
            &mesa_storage::segments::resolve_genesis_path(&path),
            mesa_storage::open_diff_snapshot,
        )?)
    })
}

/// Returns the replay at the last snapshot in `location`, after it has verified all earlier blocks.
fn audit_stored_ranges(
    arguments: &Arguments,
    json: &[u8],
    location: &str,
    runtime: &Runtime,
) -> anyhow::Result<Replay> {
    let (location, endpoint, region) =
        (location.into(), arguments.s3_endpoint.clone(), arguments.s3_region.clone());
    let options = HistoryStoreOptions { location, endpoint, region, ..HistoryStoreOptions::default() };
    let snapshots = SealedSnapshots::new(
        options.build_config(mesa_node::read_genesis(&arguments.genesis)?.compute_chain_id())?,
    );
    let mut heights = snapshots.list_heights().context("cannot read --history-store")?;
    let last_result = read_last_result(arguments)?;
    heights.retain(|height| last_result.is_none_or(|(last_height, _)| *height < last_height));
    eprintln!("the history store has {} snapshots of this chain", heights.len());
    audit_ranges(runtime, json, &arguments.rpc, &heights, arguments.jobs.get(), |height| match height {
        0 => load_snapshot_file(arguments, json),
        _ => {
            start_replay(arguments, json, &format!("the history store's snapshot at height {height}"), || {
                Ok(Auditor::load_snapshot(snapshots.open_snapshot(height)?)?)
            })
        }
    })
}

fn format_report(report: &Report) -> String {
    let Report {
        start_height,
        block_count,
        entry_count,
        confirmation_count,
        answer_count,
        unanswered_count,
        ..
    } = report;
    let (Some(height), Some(slot), Some(state_hash)) =
        (report.confirmed_height, report.confirmed_slot, &report.state_hash)
    else {
        return format!("Verified no block after height {start_height}.");
    };
    let finalized_height = report.finalized_height.map_or("none".into(), |height| height.to_string());
    format!(
        "Verified {block_count} blocks after height {start_height}: {entry_count} entries, {confirmation_count} confirmations.\n\
         Confirmed height: {height} (slot {slot})\nFinalized height: {finalized_height}\nState hash:       {state_hash}\n\
         API answers:      {answer_count} compared, {unanswered_count} requests unanswered"
    )
}
