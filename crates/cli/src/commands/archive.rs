//! `mesa archive`: runs one archive until it is killed or fails.

use std::path::PathBuf;

use mesa_gateway::{ArchiveConfig, run_archive};

use crate::commands::validator::run_node;
use crate::output::OutputFormat;

#[derive(clap::Args)]
pub struct Arguments {
    /// The archive's TOML configuration.
    #[arg(long)]
    config: PathBuf,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let config = ArchiveConfig::load(&arguments.config)?;
    run_node(output, || run_archive(&config))
}
