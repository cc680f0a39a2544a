//! `mesa recover`: restarts the ledger after a loss of disks or a halt.

use std::path::PathBuf;

use mesa_archive::{ArchiveConfig, write_successor_genesis};
use mesa_validator::{Config, clear_halt};

use crate::output::OutputFormat;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// On a stopped archive, after every validator lost its disk: write the genesis of a chain that continues its state.
    FromArchive {
        /// The archive's TOML configuration.
        #[arg(long)]
        config: PathBuf,
        /// The name of the new chain. Use a different one for each attempt on which validators were started.
        #[arg(long)]
        name: String,
        /// Uses a damaged log or an abandoned chain up to this height, which the refusal names, and gives up every other block.
        #[arg(long, value_name = "HEIGHT")]
        accept_height: Option<u64>,
        /// The new directory for genesis.json and genesis.snapshot.
        output_directory: PathBuf,
    },
    /// On a stopped validator: end a halt whose cause has been found and corrected.
    ClearHalt {
        /// The validator's TOML configuration.
        #[arg(long)]
        config: PathBuf,
    },
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    match arguments.step {
        Step::ClearHalt { config } => {
            let reason = clear_halt(&Config::load(&config)?)?;
            output.print_result(&serde_json::json!({ "cleared": reason }), || format!("cleared: {reason}"))
        }
        Step::FromArchive { config, name, accept_height, output_directory } => {
            let successor = write_successor_genesis(
                &ArchiveConfig::load(&config)?,
                &name,
                accept_height,
                &output_directory,
            )?;
            output.print_result(&successor, || {
                let mut peers = String::new();
                if successor.has_changed_peers {
                    peers += "\npeers.json must list these addresses, in this order:";
                    for (id, address) in successor.previous_validator_ids.iter().zip(&successor.peer_addresses) {
                        peers += &match address.is_empty() {
                            true => format!("\n  entry {id} of the old peers.json, counted from 0"),
                            false => format!("\n  {address:?}"),
                        };
                    }
                }
                format!(
                    "chain {} starts with the state after height {} (slot {}) of chain {}\nlater blocks of that chain are lost{peers}",
                    successor.chain_id, successor.height, successor.slot, successor.previous_chain_id
                )
            })
        }
    }
}
