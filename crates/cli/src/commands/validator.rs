//! `mesa validator`: runs one validator until it is killed or fails.

use std::io::IsTerminal;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Context;
use mesa_validator::{Config, RestartRequired};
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
}

/// With `--output json`, log records on stderr are JSON lines. `RUST_LOG` sets the level.
pub fn run(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let config = Config::load(&arguments.config)?;
    if arguments.initialize {
        mesa_validator::initialize_data_directory(&config)?;
        let result = serde_json::json!({ "data_directory": config.data_directory });
        return output.print_result(&result, || format!("initialized {}", config.data_directory.display()));
    }
    crate::allocator::retain_freed_memory();
    let logger = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::builder().with_default_directive(tracing::Level::INFO.into()).from_env()?)
        .with_ansi(std::io::stderr().is_terminal())
        .with_writer(std::io::stderr);
    match output {
        OutputFormat::Text => logger.init(),
        OutputFormat::Json => logger.json().init(),
    }
    match mesa_validator::run_validator(&config) {
        Err(error) if error.is::<RestartRequired>() => {
            tracing::info!("{}", error.root_cause());
            // The process id stays the same, so a service manager notices nothing.
            let error = Command::new(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec();
            Err(error).context("cannot restart after a state sync; start the validator again")
        }
        result => result,
    }
}
