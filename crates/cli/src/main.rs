//! The `mesa` binary: parses the command line and runs one subcommand.

mod allocator;
mod commands;
mod migration;
mod network_arguments;
mod output;
mod payout;
mod tls_arguments;
mod wallet;

use std::process::ExitCode;
use std::sync::LazyLock;

use clap::Parser;
use mesa_gateway::Role;

use crate::commands::payout::NothingPaid;
use crate::output::OutputFormat;

const UNOPTIMIZED_NOTICE: &str =
    "this build is not optimized; deploy and measure one without --profile quick";

/// The backends depend on the CPU, so they are determined at run time.
static VERSION_TEXT: LazyLock<String> = LazyLock::new(|| {
    format!(
        "{}\nprimary signature backend: {}\nauditor signature backend: {}{}",
        env!("CARGO_PKG_VERSION"),
        mesa_crypto::get_backend_name(),
        mesa_auditor::get_backend_name(),
        if cfg!(unoptimized) { format!("\n{UNOPTIMIZED_NOTICE}") } else { String::new() }
    )
});

/// Mesa Clearing: a payments and trading ledger that audits every block before it votes.
#[derive(Parser)]
#[command(name = "mesa", version, long_version = VERSION_TEXT.as_str())]
struct CommandLine {
    /// Format of the result on stdout.
    #[arg(long, global = true, value_enum, default_value = "text")]
    output: OutputFormat,
    /// A further key file with which to read on private nodes, such as a guardian's or a participant's.
    #[arg(long, global = true, env = "MESA_ACCESS_KEY", value_name = "FILE")]
    access_key: Option<std::path::PathBuf>,
    #[command(flatten)]
    tls: tls_arguments::ClientTlsArguments,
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
    /// Writes the key and the configuration of a validator that is to join a running network.
    Join(commands::join::Arguments),
    /// Verifies a validator's confirmations and replays its history with the auditor alone.
    Audit(commands::audit::Arguments),
    /// Replays an incident bundle and names the first differing transaction.
    Incident(commands::incident::Arguments),
    /// Verifies a proof that a validator signed conflicting statements.
    Evidence(commands::evidence::Arguments),
    /// Runs one validator.
    Validator(commands::validator::Arguments),
    /// Runs a node that verifies, stores and serves the whole chain without voting.
    Archive(commands::gateway::Arguments),
    /// Runs a node that serves clients and forwards their transactions without voting.
    Gateway(commands::gateway::Arguments),
    /// Accesses a directory history store for the node that has started this process.
    #[command(hide = true)]
    StoreWorker,
    /// Sends an operator request to a validator on this machine.
    Admin(commands::admin::Arguments),
    /// Restarts the ledger after a loss of disks, or ends a halt.
    Recover(commands::recover::Arguments),
    // Wallets
    /// Create a key file.
    Keygen(commands::keygen::Arguments),
    /// Print an access token for private nodes.
    Token(commands::token::Arguments),
    /// Show a validator's slots, readiness and auditor state.
    Status(commands::status::Arguments),
    /// Show a wallet's balances.
    Balance(commands::balance::Arguments),
    /// Export the balances of many wallets at one height as CSV.
    Balances(commands::balances::Arguments),
    /// Pay another wallet.
    Transfer(commands::transfer::Arguments),
    /// Pay several wallets under one signature, with a result for each payment.
    TransferBatch(commands::transfer_batch::Arguments),
    /// Deposit, place and cancel orders, and show the book.
    Order(commands::order::Arguments),
    /// Reserve funds, then capture or void them.
    Hold(commands::hold::Arguments),
    /// Settle several payments atomically, signed by each payer.
    Settle(commands::settle::Arguments),
    /// Sign and submit a transaction that another command wrote with --draft.
    Draft(commands::draft::Arguments),
    /// Pay the rows of a CSV file, each at most once.
    Payout(commands::payout::Arguments),
    /// Look up or cancel a payment id, or size the wallet's log of ids.
    Payment(commands::payment::Arguments),
    /// Record what the queues and payouts of release 0.5.0 or earlier have paid.
    Migrate(commands::migrate::Arguments),
    /// Show the latest changes of a balance.
    History(commands::history::Arguments),
    /// Export a reconciled account statement as CSV.
    Statement(commands::statement::Arguments),
    /// Export the postings of many wallets, once or continuously.
    Export(commands::export::Arguments),
    /// Look up transactions by id or payment reference.
    Transaction(commands::transaction::Arguments),
    /// Drive interrupted transactions to a proven end: applied, or never.
    Resolve(commands::resolve::Arguments),
    /// Open wallets and accounts, and manage keys.
    Wallet(commands::wallet::Arguments),
    /// List, create, mint and burn assets.
    Asset(commands::asset::Arguments),
    /// List and create markets.
    Market(commands::market::Arguments),
    // Measurement
    /// Sends a workload open loop, measures its latency and checks the history.
    Bench(commands::bench::Arguments),
    /// Combines the reports of several load machines.
    BenchMerge(commands::bench_merge::Arguments),
    /// Checks the histories of earlier benchmark runs against the chain.
    BenchCheck(commands::bench_check::Arguments),
    /// Records what clients see while validators fail, and checks it against the documented promises.
    CheckPromises(commands::check_promises::Arguments),
}

fn run_command(command: Command, output: OutputFormat) -> anyhow::Result<()> {
    if cfg!(unoptimized)
        && matches!(
            command,
            Command::Validator(_) | Command::Gateway(_) | Command::Archive(_) | Command::Bench(_)
        )
    {
        output::print_diagnostic(format_args!("warning: {UNOPTIMIZED_NOTICE}"));
    }
    match command {
        // Operators
        Command::Demo(arguments) => commands::demo::run_command(arguments, output),
        Command::Cluster(arguments) => commands::cluster::run_command(arguments, output),
        Command::Genesis(arguments) => commands::genesis::run_command(arguments, output),
        Command::Join(arguments) => commands::join::run_command(arguments, output),
        Command::Audit(arguments) => commands::audit::run_command(arguments, output),
        Command::Incident(arguments) => commands::incident::run_command(arguments, output),
        Command::Evidence(arguments) => commands::evidence::run_command(arguments, output),
        Command::Validator(arguments) => commands::validator::run_command(arguments, output),
        Command::Archive(arguments) => commands::gateway::run_command(arguments, Role::Archive, output),
        Command::StoreWorker => commands::validator::run_store_worker(),
        Command::Gateway(arguments) => commands::gateway::run_command(arguments, Role::Gateway, output),
        Command::Recover(arguments) => commands::recover::run_command(arguments, output),
        Command::Admin(arguments) => commands::admin::run_command(arguments, output),
        // Wallets
        Command::Keygen(arguments) => commands::keygen::run_command(arguments, output),
        Command::Token(arguments) => commands::token::run_command(arguments, output),
        Command::Status(arguments) => commands::status::run_command(arguments, output),
        Command::Balance(arguments) => commands::balance::run_command(arguments, output),
        Command::Balances(arguments) => commands::balances::run_command(arguments, output),
        Command::Transfer(arguments) => commands::transfer::run_command(arguments, output),
        Command::TransferBatch(arguments) => commands::transfer_batch::run_command(arguments, output),
        Command::Order(arguments) => commands::order::run_command(arguments, output),
        Command::Hold(arguments) => commands::hold::run_command(arguments, output),
        Command::Settle(arguments) => commands::settle::run_command(arguments, output),
        Command::Draft(arguments) => commands::draft::run_command(arguments, output),
        Command::Payout(arguments) => commands::payout::run_command(arguments, output),
        Command::Payment(arguments) => commands::payment::run_command(arguments, output),
        Command::Migrate(arguments) => commands::migrate::run_command(arguments, output),
        Command::History(arguments) => commands::history::run_command(arguments, output),
        Command::Statement(arguments) => commands::statement::run_command(arguments, output),
        Command::Export(arguments) => commands::export::run_command(arguments, output),
        Command::Transaction(arguments) => commands::transaction::run_command(arguments, output),
        Command::Resolve(arguments) => commands::resolve::run_command(arguments, output),
        Command::Wallet(arguments) => commands::wallet::run_command(arguments, output),
        Command::Asset(arguments) => commands::asset::run_command(arguments, output),
        Command::Market(arguments) => commands::market::run_command(arguments, output),
        // Measurement
        Command::Bench(arguments) => commands::bench::run_command(arguments, output),
        Command::BenchMerge(arguments) => commands::bench_merge::run_command(arguments, output),
        Command::BenchCheck(arguments) => commands::bench_check::run_command(arguments, output),
        Command::CheckPromises(arguments) => commands::check_promises::run_command(arguments, output),
    }
}

fn main() -> ExitCode {
    let CommandLine { output, access_key, tls, command } = CommandLine::parse();
    match access_key
        .as_deref()
        .map(wallet::keys::read_access_key)
        .transpose()
        .and_then(|_| Ok(tls.apply_to_process()?))
        .and_then(|()| run_command(command, output))
    {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<NothingPaid>() => {
            output::print_diagnostic(error);
            ExitCode::from(NothingPaid::EXIT_STATUS)
        }
        Err(error) => {
            output::print_diagnostic(format_args!(
                "error: {error:#}{}",
                wallet::network::get_option_hint(&error)
            ));
            ExitCode::FAILURE
        }
    }
}
