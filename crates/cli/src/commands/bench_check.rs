//! `mesa bench-check`: checks the histories of earlier runs with one replay of the chain.

use std::path::PathBuf;

use anyhow::ensure;

use crate::output::OutputFormat;

#[derive(clap::Args)]
pub struct Arguments {
    /// The RPC addresses of the validators.
    #[arg(long, required = true, value_name = "URL", num_args = 1.., value_delimiter = ',')]
    rpc: Vec<String>,
    /// Files that `mesa bench --history` wrote.
    #[arg(long, required = true, value_name = "FILE", num_args = 1..)]
    history: Vec<PathBuf>,
    /// The chain's genesis.snapshot [default: rebuilt from the history's header].
    #[arg(long, value_name = "FILE")]
    genesis_snapshot: Option<PathBuf>,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let (check, violations) = mesa_bench::check_history_files(
        &arguments.rpc,
        &arguments.history,
        arguments.genesis_snapshot.as_deref(),
    )?;
    output.print_result(&serde_json::json!({"check": check, "violations": violations}), || {
        let details: String = violations.iter().map(|violation| format!("\n  {violation}")).collect();
        format!("checked {check}\n{} violations{details}", violations.len())
    })?;
    ensure!(violations.is_empty(), "the history has {} violations, expected 0", violations.len());
    Ok(())
}
