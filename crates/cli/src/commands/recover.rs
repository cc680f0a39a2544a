//! `mesa recover`: continues the ledger after a disaster or a halt (`docs/recovery.md`).

use std::path::PathBuf;

use mesa_recovery::{
    Membership, RecoveryOptions, RecoveryReport, RetirementOptions, RetirementReport, UnconfirmedBlocks,
};
use mesa_types::predecessor::StakedKey;
use mesa_types::{BlockId, PublicKey, ValidatorId};
use mesa_validator::{Config, clear_halt};

use crate::output::OutputFormat;
use crate::wallet::format::format_time;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Write a successor chain from the data directories that survived a disaster. It changes none of them.
    Successor(SuccessorArguments),
    /// On each stopped validator: check a successor, and never sign for the chain that it replaces again.
    Retire {
        /// The validator's current TOML configuration.
        #[arg(long)]
        config: PathBuf,
        /// If --config is of a superseded attempt: the data directory with which this validator last ran on the
        /// predecessor. Never pass a backup.
        #[arg(long, value_name = "DIRECTORY")]
        predecessor_data: Option<PathBuf>,
        /// Gives up the blocks of which this validator has only evidence. Pass the height that the refusal names.
        #[arg(long, value_name = "HEIGHT")]
        accept_height: Option<u64>,
        /// Reverts the payments that this validator holds and the successor lacks. Pass the height that the refusal names.
        #[arg(long, value_name = "HEIGHT")]
        discard_height: Option<u64>,
        /// Confirms the successor's claim that no copy of these validators' keys exists.
        #[arg(long, value_name = "ID", value_delimiter = ',')]
        destroyed: Vec<ValidatorId>,
        /// Confirms that destroyed validators with over half of the stake have started no other successor, and have not
        /// changed the validators after the last block. If they have, two chains can finalize.
        #[arg(long)]
        no_other_chain: bool,
        /// The public keys of the surviving gateways, archives and auditors. The default is the configuration's
        /// participant_keys, or none if the successor omits a validator.
        #[arg(long, value_name = "KEY", value_delimiter = ',')]
        participant_keys: Option<Vec<PublicKey>>,
        /// The output directory of `mesa recover successor`.
        successor_directory: PathBuf,
    },
    /// On a stopped validator: end a halt whose cause has been found and corrected.
    ClearHalt {
        /// The validator's TOML configuration.
        #[arg(long)]
        config: PathBuf,
    },
    /// The steps of release ff3b092f, which `successor` and `retire` replace.
    #[command(hide = true, aliases = ["apply", "from-archive"])]
    Export {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        _arguments: Vec<String>,
    },
}

#[derive(clap::Args)]
struct SuccessorArguments {
    /// The halted chain's genesis.json, with its genesis.snapshot and peers.json in the same directory.
    #[arg(long)]
    genesis: PathBuf,
    /// The new directory for the successor's files and the predecessor's archive.
    #[arg(long = "output-dir", value_name = "DIR")]
    output_directory: PathBuf,
    /// The successor's name. The default is the predecessor's.
    #[arg(long)]
    name: Option<String>,
    /// Omits these unreachable validators. Over half of the total stake must remain.
    #[arg(long = "drop", value_name = "ID", value_delimiter = ',')]
    dropped: Vec<ValidatorId>,
    /// Omits these validators, of whose keys no copy exists. If one does, two chains can finalize. If half of the stake
    /// or less remains, all of it must retire.
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    destroyed: Vec<ValidatorId>,
    /// Starts with the validator set that the predecessor had scheduled, instead of cancelling it.
    #[arg(long)]
    use_scheduled_set: bool,
    /// The genesis.json of a failed attempt for which some validators have retired the predecessor. It can be repeated.
    #[arg(long = "supersede", value_name = "FILE")]
    superseded_genesis_files: Vec<PathBuf>,
    /// Gives up the blocks of which the sources have only evidence. Pass the height that the refusal names.
    #[arg(long, value_name = "HEIGHT")]
    accept_height: Option<u64>,
    /// Reverts the payments that a superseded attempt has kept and the sources lack. Pass the height that the refusal names.
    #[arg(long, value_name = "HEIGHT")]
    discard_height: Option<u64>,
    /// Keeps or drops the last blocks if they may conflict with lost confirmed ones. The refusal lists their transactions.
    #[arg(long, value_name = "keep|drop|keep-through=HEIGHT")]
    unconfirmed_blocks: Option<UnconfirmedBlocks>,
    /// Selects one of several conflicting forks. Pass an id that the refusal names.
    #[arg(long, value_name = "ID")]
    keep_block: Option<BlockId>,
    /// The highest rules version that a quorum approved, if the refusal asks for it.
    #[arg(long, value_name = "VERSION")]
    rules_version: Option<u8>,
    /// Reads only the latest blocks. The chain id is the same, but the predecessor's archive lacks the earlier ones.
    #[arg(long)]
    skip_history: bool,
    /// Also archives the blocks below a missing header that former validators confirmed, or that may be an abandoned fork.
    #[arg(long)]
    trust_earlier_blocks: bool,
    /// The data directories of stopped validators and archives, or copies of them, even damaged ones.
    #[arg(value_name = "SOURCE", required = true)]
    source_paths: Vec<PathBuf>,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let report_progress = &|text: &str| eprintln!("{text}");
    match arguments.step {
        Step::ClearHalt { config } => {
            let reason = clear_halt(&Config::load(&config)?)?;
            output.print_result(&serde_json::json!({ "cleared": reason }), || format!("cleared: {reason}"))
        }
        Step::Export { .. } => anyhow::bail!(
            "`mesa recover successor` and `mesa recover retire` replace export, apply and from-archive; follow docs/recovery.md"
        ),
        Step::Successor(arguments) => {
            let options = RecoveryOptions {
                genesis_file: arguments.genesis,
                source_paths: arguments.source_paths,
                output_directory: arguments.output_directory,
                name: arguments.name,
                membership: Membership {
                    dropped: arguments.dropped,
                    destroyed: arguments.destroyed,
                    uses_scheduled_set: arguments.use_scheduled_set,
                },
                superseded_genesis_files: arguments.superseded_genesis_files,
                accepted_height: arguments.accept_height,
                discarded_height: arguments.discard_height,
                unconfirmed_blocks: arguments.unconfirmed_blocks,
                kept_block_id: arguments.keep_block,
                approved_rules_version: arguments.rules_version,
                skips_history: arguments.skip_history,
                trusts_earlier_blocks: arguments.trust_earlier_blocks,
            };
            let report = mesa_recovery::write_successor(&options, report_progress)?;
            output.print_result(&report, || describe_successor(&report))
        }
        Step::Retire {
            config,
            predecessor_data,
            accept_height,
            discard_height,
            destroyed,
            no_other_chain,
            participant_keys,
            successor_directory,
        } => {
            let options = RetirementOptions {
                successor_directory,
                predecessor_data_directory: predecessor_data,
                accepted_height: accept_height,
                discarded_height: discard_height,
                destroyed,
                declares_no_other_chain: no_other_chain,
                participant_keys,
            };
            let mut report =
                mesa_recovery::retire_predecessor(&Config::load(&config)?, &options, report_progress)?;
            for address in &mut report.removed_archive_addresses {
                *address = mesa_client::redact_address(address);
            }
            output.print_result(&report, || describe_retirement(&report))
        }
    }
}

fn describe_successor(report: &RecoveryReport) -> String {
    let RecoveryReport { chain_id, predecessor, .. } = report;
    let ids = Vec::from_iter(report.previous_validator_ids.iter().map(ValidatorId::to_string));
    let mut lines = vec![
        format!(
            "chain {chain_id} starts with the state after height {} (slot {}) of chain {}",
            predecessor.height, predecessor.slot, predecessor.chain_id
        ),
        format!("that block has the time {}", format_time(predecessor.block_time_ms)),
        format!("its validators, in the order of their new ids, had the ids {}", ids.join(", ")),
    ];
    lines.extend(
        report
            .cancelled_set_number
            .map(|number| format!("the scheduled validator set {number} is cancelled")),
    );
    lines.extend(report.losses.iter().map(|loss| format!("accepted: {loss}")));
    lines.extend(report.missing_heights.iter().map(|heights| {
        format!(
            "the archive lacks heights {} to {}, whose effects the state has",
            heights.start(),
            heights.end()
        )
    }));
    lines.extend(predecessor.retirement_quorums.iter().zip(&report.statement_stakes).map(
        |(quorum, stake)| {
            let members =
                quorum.members.iter().filter(|member| !predecessor.destroyed_keys.contains(&member.key));
            let total_stake = StakedKey::sum_stakes(members);
            format!(
                "stake {stake} of {total_stake} must retire chain {} with `mesa recover retire`",
                quorum.chain_id
            )
        },
    ));
    lines.join("\n")
}

fn describe_retirement(
    RetirementReport {
        chain_id,
        statement_file,
        config_file,
        removed_participant_keys,
        removed_archive_addresses,
        losses,
    }: &RetirementReport,
) -> String {
    let mut lines = vec![format!("this key has retired every chain that {chain_id} replaces")];
    lines.extend(losses.iter().map(|loss| format!("accepted: {loss}")));
    lines.extend(removed_participant_keys.iter().map(|key| {
        format!("the new configuration omits the participant key {key}; if its holder survived, add it to participant_keys")
    }));
    lines.extend(removed_archive_addresses.iter().map(|address| {
        format!("the new configuration omits the ended chain's archive {address}; add the successor's to archive_addresses")
    }));
    lines.extend(statement_file.iter().map(|path| format!("send {} to the other operators", path.display())));
    lines.push(config_file.as_ref().map_or("it is not a validator of the successor".into(), |path| {
        format!(
            "with their statements in the same directory, run `mesa validator --config {} --initialize`",
            path.display()
        )
    }));
    lines.join("\n")
}
