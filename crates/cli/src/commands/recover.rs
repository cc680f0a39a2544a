//! `mesa recover`: restarts the ledger after a loss of disks or a halt.

use std::path::PathBuf;

use anyhow::Context;
use mesa_archive::{ArchiveConfig, write_successor_genesis};
use mesa_types::{Slot, ValidatorId};
use mesa_validator::Config;
use mesa_validator::operator_recovery::{
    RestartOptions, apply_restart_points, clear_halt, export_restart_point, truncate_log,
};

use crate::output::OutputFormat;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// On each stopped validator that still has data, even damaged: write what it holds to a file.
    Export {
        /// The validator's TOML configuration.
        #[arg(long)]
        config: PathBuf,
        /// First gives up the blocks above this slot that follow a hole in the log, and the signer state. Pass only the slot that `apply` names.
        #[arg(long = "truncate-log", value_name = "SLOT")]
        truncation_slot: Option<u64>,
        /// The file to write.
        file: PathBuf,
    },
    /// On every stopped validator: resume from the highest certified block that the exports hold.
    Apply {
        /// The validator's TOML configuration.
        #[arg(long)]
        config: PathBuf,
        /// The ids of the validators without an export.
        #[arg(long, value_name = "ID", value_delimiter = ',')]
        lost: Vec<ValidatorId>,
        /// The highest rules version that a quorum approved, if the exports do not prove it. Every operator must pass the same one.
        #[arg(long, value_name = "VERSION")]
        rules_version: Option<u8>,
        /// Resumes from this slot, which the refusal names, and gives up the later certified blocks that no export holds.
        #[arg(long, value_name = "SLOT")]
        accept_slot: Option<u64>,
        /// The export of every survivor.
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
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
        Step::Export { config, truncation_slot, file } => {
            let config = Config::load(&config)?;
            let last_height = truncation_slot.map_or(Ok(None), |slot| truncate_log(&config, Slot(slot)))?;
            let export = export_restart_point(&config)?;
            std::fs::write(&file, serde_json::to_vec_pretty(&export)?)
                .with_context(|| format!("cannot write {}", file.display()))?;
            output.print_result(&export, || {
                let truncation =
                    last_height.map(|height| format!("; its log is truncated to height {height}"));
                format!(
                    "validator {} holds the certified blocks up to slot {}{}",
                    export.validator,
                    export.certified_slot,
                    truncation.unwrap_or_default()
                )
            })
        }
        Step::Apply { config, lost, rules_version, accept_slot, files } => {
            let options = RestartOptions {
                lost_validators: lost,
                approved_version: rules_version,
                accepted_slot: accept_slot.map(Slot),
            };
            let applied = apply_restart_points(&Config::load(&config)?, &files, &options)?;
            output.print_result(&applied, || {
                let witness =
                    applied.witness.map(|id| format!("; validator {id} is its witness, and must be started"));
                format!(
                    "the validator will resume from slot {} with plan {}{}",
                    applied.certified_slot,
                    applied.plan_id,
                    witness.unwrap_or_default()
                )
            })
        }
    }
}
