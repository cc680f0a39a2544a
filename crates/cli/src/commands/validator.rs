//! `mesa validator`: runs one validator until it is killed, fails or leaves the validator set.

use std::io::IsTerminal;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Context;
use mesa_validator::{Config, RestartRequired, Retired};
use tracing_subscriber::EnvFilter;

use crate::output::OutputFormat;

#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's TOML configuration.
    #[arg(long)]
    config: PathBuf,
    /// Initialize the data directory for a new network, then exit. Never use it to replace a lost disk.
    #[arg(long)]
    initialize: bool,
    /// The current validator set's hash, from `mesa admin validators`. An empty data directory needs this option or the
    /// configuration's `trusted_set`, which it overrides.
    #[arg(long, env = "MESA_TRUSTED_SET", value_name = "HASH")]
    trusted_set: Option<mesa_types::Hash>,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let mut config = Config::load(&arguments.config)?;
    config.trusted_set = arguments.trusted_set.or(config.trusted_set);
    if arguments.initialize {
        mesa_validator::initialize_data_directory(&config)?;
        let result = serde_json::json!({ "data_directory": config.data_directory });
        return output.print_result(&result, || format!("initialized {}", config.data_directory.display()));
    }
    run_node(output, || mesa_validator::run_validator(&config))
}

/// Calls `run`, and restarts the process if it asks for that. With `--output json`, log records on stderr are JSON
/// lines. `RUST_LOG` sets the level.
pub fn run_node(output: OutputFormat, run: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
    crate::allocator::retain_freed_memory();
    restore_process_name();
    // The store's workers from before a restart are still children of this process.
    while let Ok(Some(_)) = rustix::process::wait(rustix::process::WaitOptions::NOHANG) {}
    mesa_objects::set_worker_command(|| {
        let mut command = build_own_command()?;
        command.arg("store-worker");
        Ok(command)
    });
    let logger = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::builder().with_default_directive(tracing::Level::INFO.into()).from_env()?)
        .with_ansi(std::io::stderr().is_terminal())
        // The report of a failed write would panic on the same stream, and abort the process.
        .log_internal_errors(false)
        .with_writer(std::io::stderr);
    match output {
        OutputFormat::Text => logger.init(),
        OutputFormat::Json => logger.json().init(),
    }
    match run() {
        Err(error) if error.is::<RestartRequired>() => {
            tracing::info!("{}", error.root_cause());
            // The process id stays the same, so a service manager notices nothing.
            let error = build_own_command()?.args(std::env::args_os().skip(1)).exec();
            Err(error).context("cannot restart in the same process; start the node again")
        }
        Err(error) if error.is::<Retired>() => {
            tracing::info!("{}", error.root_cause());
            Ok(())
        }
        result => result,
    }
}

/// Runs `mesa store-worker`, which [`run_node`] starts.
pub fn run_store_worker() -> anyhow::Result<()> {
    restore_process_name();
    mesa_objects::run_worker()
}

/// Returns a command that runs this very build, on Linux even after an upgrade has replaced its file.
fn build_own_command() -> std::io::Result<Command> {
    let program = if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
    let mut command = Command::new(program);
    command.arg0(std::env::args_os().next().unwrap_or_default());
    Ok(command)
}

/// Linux names a process that was started through `/proc/self/exe` "exe", under which `ps` would list the validator.
fn restore_process_name() {
    let program = PathBuf::from(std::env::args_os().next().unwrap_or_default());
    // The name is cosmetic, and the file does not exist on other systems.
    let _ = std::fs::write("/proc/self/comm", program.file_name().unwrap_or_default().as_encoded_bytes());
}
