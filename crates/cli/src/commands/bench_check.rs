//! `mesa bench-check`: replays the chain once, and checks the histories of benchmark runs against it.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use mesa_bench::ReplayOptions;

use crate::output::OutputFormat;

#[derive(clap::Args)]
pub struct Arguments {
    /// The RPC addresses of the validators.
    #[arg(long, required_unless_present = "outcomes", value_name = "URL", num_args = 1.., value_delimiter = ',')]
    rpc: Vec<String>,
    /// Files that `mesa bench --history` wrote.
    #[arg(long, required_unless_present = "genesis_snapshot", value_name = "FILE", num_args = 1..)]
    history: Vec<PathBuf>,
    /// The chain's genesis.snapshot [default: rebuilt from the history's header].
    #[arg(long, value_name = "FILE", requires = "rpc")]
    genesis_snapshot: Option<PathBuf>,
    /// Keeps replaying new blocks until this Unix time in seconds, or until SIGUSR1. Start it before the load if the validators prune.
    #[arg(long, value_name = "TIME", requires = "rpc")]
    follow_until: Option<u32>,
    /// With --rpc, writes the replayed outcomes to this new file. Without it, compares the histories with that file.
    #[arg(long, value_name = "FILE")]
    outcomes: Option<PathBuf>,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let options = ReplayOptions {
        addresses: &arguments.rpc,
        snapshot_path: arguments.genesis_snapshot.as_deref(),
        end_time: arguments
            .follow_until
            .map(|time| SystemTime::UNIX_EPOCH + Duration::from_secs(time.into())),
        outcomes_path: arguments.outcomes.as_deref(),
    };
    let (check, violations) = match options.outcomes_path {
        Some(path) if options.addresses.is_empty() => {
            mesa_bench::compare_history_files(path, &arguments.history)?
        }
        _ => mesa_bench::check_history_files(options, &arguments.history)?,
    };
    output.print_result(&serde_json::json!({"check": check, "violations": violations}), || {
        let details: String = violations.iter().map(|violation| format!("\n  {violation}")).collect();
        format!("checked {check}\n{} violations{details}", violations.len())
    })?;
    ensure!(violations.is_empty(), "the history has {} violations, expected 0", violations.len());
    Ok(())
}
