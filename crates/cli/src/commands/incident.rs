//! `mesa incident`: replays an incident bundle and names the first differing transaction.

use std::path::PathBuf;

use anyhow::Context;
use mesa_guard::incident::{Incident, ReplayReport};

use crate::output::OutputFormat;

/// The text output lists at most this many records; the JSON output lists all.
const MAX_PRINTED_RECORDS: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// A file from a validator's `incidents` directory.
    file: PathBuf,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let replay_file = || anyhow::Ok(Incident::decode(&std::fs::read(&arguments.file)?)?.replay_incident()?);
    let report = replay_file().with_context(|| format!("cannot replay {}", arguments.file.display()))?;
    output.print_result(&report, || format_report(&report))
}

fn format_report(report: &ReplayReport) -> String {
    let auditor_result = match &report.auditor_refusal {
        Some(refusal) => format!("refused: {refusal}"),
        None => report.auditor_result_hash.unwrap_or_default().to_string(),
    };
    let mut lines = vec![
        format!("slot {}, block {}", report.slot, report.block_id),
        format!("primary result: {}", report.primary_result_hash),
        format!("auditor result: {auditor_result}"),
    ];
    if let Some(difference) = &report.first_differing_transaction {
        lines.push(format!(
            "first differing transaction: index {}, id {}",
            difference.index, difference.transaction_id
        ));
        let fields = [
            ("transaction", &difference.transaction),
            ("primary receipt", &difference.primary_receipt),
            ("auditor receipt", &difference.auditor_receipt),
            ("replayed receipt", &difference.replay_receipt),
        ];
        lines
            .extend(fields.iter().filter_map(|(name, value)| Some(format!("  {name}: {}", value.as_ref()?))));
    } else if report.auditor_refusal.is_none() && report.record_differences.is_empty() {
        lines.push("all receipts and records agree, so the executors differ in a Merkle tree".into());
    }
    lines.push(format!("differing records: {}", report.record_differences.len()));
    lines.extend(report.record_differences.iter().take(MAX_PRINTED_RECORDS).map(|record| {
        format!(
            "  {:?}: primary {}, auditor {}",
            record.key,
            hex::encode(&record.primary),
            hex::encode(&record.auditor)
        )
    }));
    let matched = match (report.replay_matches_primary, report.replay_matches_auditor) {
        (true, true) => "both executors",
        (true, false) => "the primary",
        (false, true) => "the auditor",
        (false, false) => "neither executor",
    };
    lines.push(format!("a serial replay on this build gives the receipts and records of {matched}"));
    lines.join("\n")
}
