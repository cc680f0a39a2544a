//! `mesa gateway` and `mesa archive`: run one such node until it is killed or fails.

use std::path::PathBuf;

use mesa_gateway::{GatewayConfig, Role, run_gateway};

use crate::commands::validator::run_node;
use crate::output::OutputFormat;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's TOML configuration.
    #[arg(long)]
    config: PathBuf,
}

pub fn run_command(arguments: Arguments, role: Role, output: OutputFormat) -> anyhow::Result<()> {
    let config = GatewayConfig::load(&arguments.config, role)?;
    run_node(output, || run_gateway(&config))
}
