//! `mesa admin`: sends an operator request to a validator on this machine.

use std::path::PathBuf;

use mesa_validator::Config;
use mesa_validator::admin::{AdminRequest, send_admin_request};

use crate::output::OutputFormat;

#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's TOML configuration.
    #[arg(long)]
    config: PathBuf,
    #[command(subcommand)]
    operation: Operation,
}

#[derive(clap::Subcommand)]
enum Operation {
    /// Leave the serial mode that a tie-break entered.
    EnableParallel,
    /// Activate a fault.
    #[cfg(feature = "fault-injection")]
    InjectFault {
        /// The fault kind, such as scheduler-race or stall:100.
        kind: String,
        /// The first slot that the fault affects.
        #[arg(long)]
        slot: mesa_types::Slot,
        /// Repeat the fault after this many transactions.
        #[arg(long)]
        repeat_interval_transactions: Option<u64>,
    },
}

pub fn run(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let request = match arguments.operation {
        Operation::EnableParallel => AdminRequest::EnableParallel,
        #[cfg(feature = "fault-injection")]
        Operation::InjectFault { kind, slot, repeat_interval_transactions } => {
            AdminRequest::InjectFault { kind, slot, repeat_interval_transactions }
        }
    };
    send_admin_request(&Config::load(&arguments.config)?.get_admin_socket_path(), &request)?;
    output.print_result(&serde_json::json!({ "accepted": request }), || "accepted".into())
}
