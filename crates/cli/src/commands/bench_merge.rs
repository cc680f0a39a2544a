//! `mesa bench-merge`: combines the reports of several load machines.

use std::path::PathBuf;

use anyhow::Context;
use mesa_bench::Report;

use crate::output::OutputFormat;

#[derive(clap::Args)]
pub struct Arguments {
    /// The output of `mesa bench --shard I/N --output json` for each shard, from this build.
    #[arg(required = true, value_name = "FILE")]
    reports: Vec<PathBuf>,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let read_report = |path: &PathBuf| -> anyhow::Result<Report> {
        let context = || format!("cannot read report {}", path.display());
        serde_json::from_slice(&std::fs::read(path).with_context(context)?).with_context(context)
    };
    let reports = arguments.reports.iter().map(read_report).collect::<anyhow::Result<Vec<_>>>()?;
    super::bench::print_report(&mesa_bench::merge_reports(&reports)?, output)
}
