//! `mesa admin`: sends an operator request to a validator on this machine, or changes the validator set or the capacities.

mod capacity;
mod change_checks;
mod change_file;
mod change_report;
mod changes;

use std::path::PathBuf;

use anyhow::Context;
use mesa_validator::Config;
use mesa_validator::admin::{AdminRequest, send_admin_request};

use crate::output::OutputFormat;

#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's TOML configuration. `enable-parallel` and `approve-rules` need it.
    #[arg(long)]
    config: Option<PathBuf>,
    #[command(subcommand)]
    operation: Operation,
}

#[derive(clap::Subcommand)]
enum Operation {
    /// Leave the serial mode that a tie-break entered.
    EnableParallel,
    /// Approve a rules version. It activates, irreversibly, once over 2/3 of the stake has approved it.
    ApproveRules {
        /// The version. Name the active version to withdraw an approval.
        version: u8,
        /// Approve although some validators' builds lack the version. They stop at the activation.
        #[arg(long)]
        allow_outdated: bool,
    },
    #[command(flatten)]
    Change(Box<changes::Operation>),
    /// Show or change the limits on wallets, accounts and other records, and who may open them.
    Capacity(Box<capacity::Arguments>),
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

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let request = match arguments.operation {
        Operation::Change(operation) => return crate::wallet::run_future(operation.run_operation(output)),
        Operation::Capacity(arguments) => {
            return crate::wallet::run_future(capacity::run_command(*arguments, output));
        }
        Operation::EnableParallel => AdminRequest::EnableParallel,
        Operation::ApproveRules { version, allow_outdated } => {
            AdminRequest::ApproveRules { version, allows_outdated: allow_outdated }
        }
        #[cfg(feature = "fault-injection")]
        Operation::InjectFault { kind, slot, repeat_interval_transactions } => {
            AdminRequest::InjectFault { kind, slot, repeat_interval_transactions }
        }
    };
    let config = arguments.config.context("this operation needs `mesa admin --config FILE`")?;
    send_admin_request(&Config::load(&config)?.get_admin_socket_path(), &request)?;
    output.print_result(&serde_json::json!({ "accepted": request }), || "accepted".into())
}
