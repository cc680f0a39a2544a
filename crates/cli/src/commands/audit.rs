//! `mesa audit`: verifies a validator's history with the auditor alone.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Context;
use mesa_audit::{AuditError, Finding, Progress, Replay, Report, audit_validator, require_compared_answers};
use mesa_auditor::Genesis;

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
    #[arg(long, value_name = "HOST:PORT", env = "MESA_RPC", default_value = mesa_api::DEFAULT_RPC_ADDRESS)]
    rpc: String,
    /// For a chain that a recovery has ended, the trusted genesis.json of its successor.
    #[arg(long, value_name = "FILE", conflicts_with = "follow")]
    successor_genesis: Option<PathBuf>,
    /// Keep auditing new blocks until interrupted.
    #[arg(long)]
    follow: bool,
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
    let mut replay = start_replay(&arguments, &genesis_json)?;
    if let Some(path) = &arguments.successor_genesis {
        let tip = mesa_node::read_genesis(path)?.get_predecessor_tip();
        let tip = tip.context("--successor-genesis continues no chain")?;
        replay.set_last_result(tip.height, tip.result_hash.0);
    }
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
    let outcome = tokio::runtime::Runtime::new()?.block_on(async {
        tokio::select! {
            outcome = audit_validator(&mut replay, &genesis_json, &arguments.rpc, arguments.follow, print_progress) => outcome,
            Ok(()) = tokio::signal::ctrl_c(), if arguments.follow => Ok(()),
        }
    });
    let outcome = outcome.and_then(|()| require_compared_answers(&mut replay));
    let report = replay.get_report();
    let finding = if let Err(AuditError::Finding(finding)) = &outcome { Some(finding) } else { None };
    let wrong_answer = match &outcome {
        Err(AuditError::WrongAnswer(mismatch)) => Some(serde_json::to_value(mismatch)?),
        _ => None,
    };
    let error = outcome.as_ref().err().map(ToString::to_string);
    output.print_result(&Summary { report, finding, wrong_answer, error }, || format_report(report))?;
    Ok(outcome?)
}

fn start_replay(Arguments { genesis, snapshot, .. }: &Arguments, json: &[u8]) -> anyhow::Result<Replay> {
    let snapshot_path = snapshot.clone().unwrap_or_else(|| genesis.with_file_name("genesis.snapshot"));
    let genesis = Genesis::parse_json(json).with_context(|| format!("cannot use {}", genesis.display()))?;
    let describe_snapshot = || format!("cannot start from {}", snapshot_path.display());
    let auditor = mesa_guard::load_auditor(&snapshot_path, mesa_storage::open_diff_snapshot)
        .with_context(describe_snapshot)?;
    eprintln!("loaded the state at height {}", auditor.get_head().height);
    Replay::new(genesis, mesa_audit::Clock::from_genesis_json(json)?, auditor).with_context(describe_snapshot)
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
