//! The `mesa` binary: parses the command line and runs one subcommand.

mod commands;
mod output;

use std::process::ExitCode;

use clap::Parser;

use crate::output::OutputFormat;

/// Mesa Clearing: a payments and trading ledger that audits every block before it votes.
#[derive(Parser)]
#[command(name = "mesa", version)]
struct CommandLine {
    /// Format of the result on stdout.
    #[arg(long, global = true, value_enum, default_value = "text")]
    output: OutputFormat,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    // Operators
    // Wallets
    // Measurement
}

fn run_command(command: Command, output: OutputFormat) -> anyhow::Result<()> {
    match command {
        // Operators
        // Wallets
        // Measurement
    }
}

fn main() -> ExitCode {
    let CommandLine { output, command } = CommandLine::parse();
    match run_command(command, output) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
