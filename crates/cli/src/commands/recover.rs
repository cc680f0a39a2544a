//! `mesa recover`: restarts the ledger after a loss of disks or a halt.

use std::path::PathBuf;

use anyhow::Context;
use mesa_archive::{ArchiveConfig, write_successor_genesis};
use mesa_types::ValidatorId;
use mesa_validator::Config;
use mesa_validator::operator_recovery::{
    RestartExport, apply_restart_points, clear_halt, export_restart_point,
};

use crate::output::OutputFormat;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// On each stopped validator whose disk survived: write its highest certificates and last acked blocks to a file.
    Export {
        /// The validator's TOML configuration.
        #[arg(long)]
        config: PathBuf,
        /// The file to write.
        file: PathBuf,
    },
    /// On every stopped validator: resume from the highest certificate of all survivors.
    Apply {
        /// The validator's TOML configuration.
        #[arg(long)]
        config: PathBuf,
        /// The genesis indexes of the validators that lost their disks.
        #[arg(long, required = true, value_name = "INDEX", value_delimiter = ',')]
        lost: Vec<ValidatorId>,
        /// The highest rules version that a quorum approved, if the exports do not prove it. Every operator must pass the same one.
        #[arg(long, value_name = "VERSION")]
        rules_version: Option<u8>,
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
        /// Uses a damaged log up to this height, which the refusal names, and gives up every later block.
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

fn read_export(path: &PathBuf) -> anyhow::Result<RestartExport> {
    let context = || format!("cannot read {}", path.display());
    serde_json::from_slice(&std::fs::read(path).with_context(context)?).with_context(context)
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
                let peers = match successor.peer_addresses.iter().all(String::is_empty) {
                    true => String::new(),
                    false => format!("\npeers.json must list these addresses, and the earlier one for each empty entry: {:?}", successor.peer_addresses),
                };
                format!(
                    "chain {} starts with the state after height {} (slot {}) of chain {}\nlater blocks of that chain are lost{peers}",
                    successor.chain_id, successor.height, successor.slot, successor.previous_chain_id
                )
            })
        }
        Step::Export { config, file } => {
            let export = export_restart_point(&Config::load(&config)?)?;
            std::fs::write(&file, serde_json::to_vec_pretty(&export)?)
                .with_context(|| format!("cannot write {}", file.display()))?;
            output.print_result(&export, || {
                format!("validator {} has a certificate for slot {}", export.validator, export.certified_slot)
            })
        }
        Step::Apply { config, lost, rules_version, files } => {
            let exports = files.iter().map(read_export).collect::<anyhow::Result<Vec<_>>>()?;
            let slot = apply_restart_points(&Config::load(&config)?, &exports, &lost, rules_version)?;
            output.print_result(&serde_json::json!({ "certified_slot": slot }), || {
                format!("the validator will resume from slot {slot}")
            })
        }
    }
}
