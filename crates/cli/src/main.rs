//! The `mesa` binary: parses the command line and runs one subcommand.

mod commands;
mod network_arguments;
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
    /// Starts a temporary cluster, settles payments and a trade, and prints their latencies.
    Demo(commands::demo::Arguments),
    /// Runs a directory's validators, creating a local network with demo wallets if it is new.
    Cluster(commands::cluster::Arguments),
    /// Writes a network's genesis and its validators' configurations.
    Genesis(commands::genesis::Arguments),
    // Wallets
    // Measurement
    /// Sends a workload open loop, measures its latency and checks the history.
    Bench(commands::bench::Arguments),
    /// Combines the reports of several load machines.
    BenchMerge(commands::bench_merge::Arguments),
    /// Checks the histories of earlier benchmark runs against the chain.
    BenchCheck(commands::bench_check::Arguments),
}

fn run_command(command: Command, output: OutputFormat) -> anyhow::Result<()> {
    match command {
        // Operators
        Command::Demo(arguments) => commands::demo::run(arguments, output),
        Command::Cluster(arguments) => commands::cluster::run(arguments, output),
        Command::Genesis(arguments) => commands::genesis::run(arguments, output),
        // Wallets
        // Measurement
        Command::Bench(arguments) => commands::bench::run(arguments, output),
        Command::BenchMerge(arguments) => commands::bench_merge::run(arguments, output),
        Command::BenchCheck(arguments) => commands::bench_check::run(arguments, output),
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
