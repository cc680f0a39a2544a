//! `mesa check-promises`: records what clients see on a network and checks it against the documented promises.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use mesa_checker::{RecorderOptions, check_history, record_history};
use mesa_crypto::KeyFile;

use crate::output::OutputFormat;

#[derive(clap::Args)]
pub struct Arguments {
    /// The history file. It is created if --rpc is given, and otherwise only checked.
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
    /// The validators' RPC addresses, as host:port.
    #[arg(long, value_delimiter = ',', num_args = 1..)]
    rpc: Vec<String>,
    /// The duration of the workload. The final audit follows it.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// The timeout of the setup, of the last transactions and of the final audit, each.
    #[arg(long, default_value_t = 120)]
    recovery_seconds: u64,
    /// The number of validators that may miss the final audit.
    #[arg(long, default_value_t = 0)]
    max_unreachable: usize,
    /// The number of wallets to open, each with its own client.
    #[arg(long, default_value_t = 16)]
    wallets: usize,
    /// The mean pause between two submissions of one wallet.
    #[arg(long, default_value_t = 50)]
    write_interval_ms: u64,
    /// The pause between the starts of two reads.
    #[arg(long, default_value_t = 5)]
    read_interval_ms: u64,
    /// Determines the clients' random draws.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The operator's key file. A benchmark genesis needs none.
    #[arg(long, value_name = "FILE")]
    operator_key: Option<PathBuf>,
}

pub fn run(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    if !arguments.rpc.is_empty() {
        let options = RecorderOptions {
            addresses: arguments.rpc,
            history_path: arguments.history.clone(),
            seed: arguments.seed,
            wallet_count: arguments.wallets,
            round_interval: Duration::from_millis(arguments.write_interval_ms),
            read_interval: Duration::from_millis(arguments.read_interval_ms),
            recovery_timeout: Duration::from_secs(arguments.recovery_seconds),
            max_unreachable_count: arguments.max_unreachable,
            operator_key: arguments
                .operator_key
                .map(|path| KeyFile::read(&path))
                .transpose()?
                .map(|file| file.key),
        };
        let workload = async {
            eprintln!("setup finalized; recording for {} s", arguments.seconds);
            tokio::time::sleep(Duration::from_secs(arguments.seconds)).await;
            eprintln!("workload ended; waiting for the final audit");
        };
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        runtime.block_on(record_history(options, workload))?;
    }
    let report = check_history(&arguments.history)?;
    output.print(&report, || report.to_string())?;
    ensure!(report.passed, "a check found a violation or was not exercised");
    Ok(())
}
