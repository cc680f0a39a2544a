//! Shows and changes the capacities of the state, and who may open wallets (`docs/capacity.md`).

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use mesa_api::methods::GetLimits;
use mesa_api::{LimitsInfo, ReadOptions};
use mesa_client::Client;
use mesa_crypto::KeyFile;
use mesa_types::capacity::{Capacity, CapacityApproval, CapacityChange};
use mesa_types::{ChainId, Hash, Instruction, SigningDomain, Slot};
use serde::{Deserialize, Serialize};

use super::change_file::{Approval, FILE_VERSION, read_proposal, write_proposal};
use super::changes::SetState;
use crate::output::OutputFormat;
use crate::wallet::execution_report::get_outcome_name;
use crate::wallet::format::format_table;
use crate::wallet::keys::{WalletArgument, parse_wallet};
use crate::wallet::network::NetworkArguments;
use crate::wallet::sender::{KeyArguments, Sender, SignerArguments};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show the capacities, and whether opening is restricted.
    Show,
    /// Write a file that proposes new capacities. The others keep their values.
    Propose {
        /// The file to create.
        file: PathBuf,
        #[command(flatten)]
        proposal: Proposal,
    },
    /// Sign a proposal with a validator's key. Once submitted, it replaces that validator's approval of any other change.
    Approve {
        /// A file of `capacity propose`.
        file: PathBuf,
        /// The file to create.
        approval_file: PathBuf,
        /// The validator's key file.
        #[arg(long, value_name = "FILE")]
        validator_key: PathBuf,
    },
    /// Send approvals from any wallet. The capacities apply as soon as they hold over 2/3 of the stake.
    Submit {
        /// Files of `capacity approve`.
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[command(flatten)]
        signer: KeyArguments,
    },
    /// Select who may open wallets, and accounts of other wallets. The sender must be the operator.
    SetOpening {
        #[arg(value_enum)]
        opener: Opener,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// Make a wallet a registrar. The sender must be the operator.
    SetRegistrar {
        /// The wallet's address.
        #[arg(value_parser = parse_wallet)]
        wallet: WalletArgument,
        /// End its role instead.
        #[arg(long = "remove")]
        is_removed: bool,
        #[command(flatten)]
        signer: SignerArguments,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Opener {
    Anyone,
    /// The registrars and the operator.
    Registrars,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
struct Proposal {
    /// The number of wallets.
    #[arg(long, value_name = "COUNT")]
    max_wallets: Option<u32>,
    /// The number of accounts.
    #[arg(long, value_name = "COUNT")]
    max_accounts: Option<u32>,
    /// The number of wallets with guardians, required acceptance or a registrar's role.
    #[arg(long, value_name = "COUNT")]
    max_policies: Option<u32>,
    /// The number of wallets with a payment log.
    #[arg(long, value_name = "COUNT")]
    max_payment_logs: Option<u32>,
    /// The number of pages in all payment logs. A page has 16 records.
    #[arg(long, value_name = "COUNT")]
    max_payment_pages: Option<u32>,
    /// The number of deposits in markets, of which each market gets an equal share.
    #[arg(long, value_name = "COUNT")]
    max_seats: Option<u32>,
}

/// Proposed capacities, with at most one validator's approval.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CapacityFile {
    version: u32,
    chain_id: ChainId,
    set_number: u32,
    number: u32,
    proposal_slot: Slot,
    #[serde(with = "CapacityFields")]
    capacity: Capacity,
    approval: Option<Approval>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Capacity", deny_unknown_fields)]
struct CapacityFields {
    max_wallets: u32,
    max_accounts: u32,
    max_policies: u32,
    max_payment_logs: u32,
    max_payment_pages: u32,
    max_seats: u32,
}

impl CapacityFile {
    fn read_json(path: &Path, chain_id: ChainId) -> anyhow::Result<Self> {
        read_proposal(path, chain_id, |file: &Self| (file.version, file.chain_id))
    }

    fn to_change(&self) -> CapacityChange {
        let Self { set_number, number, proposal_slot, capacity, .. } = *self;
        CapacityChange { set_number, number, proposal_slot, capacity }
    }

    /// Fails unless the ledger would accept an approval of this proposal.
    fn check_proposal(&self, state: &SetState, limits: &LimitsInfo) -> anyhow::Result<()> {
        let (number, set_number) = (self.number, state.latest.get_set().number);
        ensure!(
            number > limits.number,
            "capacity {number} is already decided; `mesa admin capacity show` shows the result"
        );
        ensure!(
            number - 1 == limits.number,
            "the proposal has number {number}, expected {}",
            limits.number + 1
        );
        ensure!(
            self.set_number == set_number,
            "the proposal is for validator set {}, expected {set_number}; propose again",
            self.set_number
        );
        ensure!(
            self.capacity.is_in_range(),
            "a capacity is too high, expected at most 2^27 payment pages and 2^31 of each other"
        );
        Ok(())
    }

    fn print_proposal(&self, limits: &LimitsInfo, output: OutputFormat) -> anyhow::Result<()> {
        let rows = get_capacity(limits).list_values().into_iter().zip(self.capacity.list_values());
        let rows = rows
            .map(|((name, current), (_, proposed))| [name.into(), current.to_string(), proposed.to_string()]);
        output.print_result(self, || format_table(["CAPACITY", ">CURRENT", ">PROPOSED"], rows))
    }
}

fn get_capacity(limits: &LimitsInfo) -> Capacity {
    let LimitsInfo {
        max_wallets,
        max_accounts,
        max_policies,
        max_payment_logs,
        max_payment_pages,
        max_seats,
        ..
    } = *limits;
    Capacity { max_wallets, max_accounts, max_policies, max_payment_logs, max_payment_pages, max_seats }
}

async fn read_limits(client: &Client) -> anyhow::Result<LimitsInfo> {
    let min_version = Instruction::RestrictOpening { is_opening_restricted: true }.get_min_rules_version();
    let version = client.get_verified_rules_version(min_version).await?;
    ensure!(
        version >= min_version,
        "capacities need rules version {min_version}, but the network runs {version}"
    );
    Ok(client.read(&GetLimits {}, ReadOptions::FINALIZED).await?.value)
}

fn print_limits(limits: &LimitsInfo, output: OutputFormat) -> anyhow::Result<()> {
    output.print_result(limits, || {
        let rows = get_capacity(limits).list_values().map(|(name, value)| [name.into(), value.to_string()]);
        let openers =
            if limits.is_opening_restricted { "Only the operator and the registrars" } else { "Anyone" };
        format!("{}\n{openers} may open wallets.", format_table(["CAPACITY", ">LIMIT"], rows))
    })
}

/// Checks every file, and then sends those approvals that the chain lacks until they form a quorum.
async fn submit_approvals(sender: &Sender, paths: &[PathBuf]) -> anyhow::Result<()> {
    let state = SetState::read_from(sender.get_client().clone()).await?;
    let (chain_id, limits) = (state.latest.get_chain_id(), read_limits(&state.client).await?);
    let first = CapacityFile::read_json(&paths[0], chain_id)?;
    let is_in_effect =
        |limits: &LimitsInfo| (limits.number, get_capacity(limits)) == (first.number, first.capacity);
    if is_in_effect(&limits) {
        return Ok(());
    }
    first.check_proposal(&state, &limits)?;
    let (change, mut signatures) = (first.to_change(), BTreeMap::new());
    let digest = Hash(change.compute_digest(&chain_id));
    for path in paths {
        let (file, name) = (CapacityFile::read_json(path, chain_id)?, path.display());
        ensure!(file.to_change() == change, "{name} has another proposal than {}", paths[0].display());
        let Approval { validator, signature } = file
            .approval
            .with_context(|| format!("{name} has no approval; use `mesa admin capacity approve`"))?;
        ensure!(
            state.latest.verify_signature(validator, SigningDomain::Change, &digest.0, &signature),
            "{name} has no valid signature of validator {validator}"
        );
        signatures.insert(validator, signature);
    }
    let mut approvers = state.list_approvers(digest);
    for (validator, signature) in signatures {
        let sum_stake = |approvers: &[_]| approvers.iter().map(|id| state.latest.get_stake(*id)).sum::<u64>();
        if approvers.contains(&validator) || sum_stake(&approvers) >= state.latest.get_quorum_stake() {
            continue;
        }
        // An approval applies only once, so it needs no journal.
        let instruction =
            Instruction::ApproveCapacity(CapacityApproval { change, validator, signature }.into());
        let outcome = sender.wallet.execute_instruction(instruction, mesa_api::Commitment::Finalized).await?;
        if get_outcome_name(&outcome) != "applied" {
            // An interrupted run may have sent it, or the rest of a quorum, after the finalized state.
            if is_in_effect(&read_limits(&state.client).await?) {
                break;
            }
            let later = SetState::read_from(state.client.clone()).await?;
            ensure!(
                later.list_approvers(digest).contains(&validator),
                "the approval of validator {validator} did not apply: {outcome}"
            );
        }
        approvers.push(validator);
        eprintln!(
            "Validator {validator} approves: stake {}, of {} needed",
            sum_stake(&approvers),
            state.latest.get_quorum_stake()
        );
    }
    Ok(())
}

pub async fn run_command(
    Arguments { command, network }: Arguments,
    output: OutputFormat,
) -> anyhow::Result<()> {
    match command {
        Command::Show => print_limits(&read_limits(&network.connect_client().await?).await?, output),
        Command::Propose { file, proposal } => {
            let state = SetState::read_from(network.connect_client().await?).await?;
            let limits = read_limits(&state.client).await?;
            let proposal = CapacityFile {
                version: FILE_VERSION,
                chain_id: state.latest.get_chain_id(),
                set_number: state.latest.get_set().number,
                number: limits.number + 1,
                proposal_slot: state.slot,
                capacity: Capacity {
                    max_wallets: proposal.max_wallets.unwrap_or(limits.max_wallets),
                    max_accounts: proposal.max_accounts.unwrap_or(limits.max_accounts),
                    max_policies: proposal.max_policies.unwrap_or(limits.max_policies),
                    max_payment_logs: proposal.max_payment_logs.unwrap_or(limits.max_payment_logs),
                    max_payment_pages: proposal.max_payment_pages.unwrap_or(limits.max_payment_pages),
                    max_seats: proposal.max_seats.unwrap_or(limits.max_seats),
                },
                approval: None,
            };
            proposal.check_proposal(&state, &limits)?;
            write_proposal(&file, &proposal)?;
            proposal.print_proposal(&limits, output)
        }
        Command::Approve { file, approval_file, validator_key } => {
            let key = KeyFile::read(&validator_key)?.key;
            let state = SetState::read_from(network.connect_client().await?).await?;
            let (chain_id, limits) = (state.latest.get_chain_id(), read_limits(&state.client).await?);
            let mut proposal = CapacityFile::read_json(&file, chain_id)?;
            proposal.check_proposal(&state, &limits)?;
            let validator = (state.latest.find_validator(&key.get_public_key()))
                .filter(|id| state.latest.get_stake(*id) > 0)
                .with_context(|| {
                    format!(
                        "{} has no stake in validator set {}",
                        validator_key.display(),
                        proposal.set_number
                    )
                })?;
            let signature =
                key.sign_digest(SigningDomain::Change, &proposal.to_change().compute_digest(&chain_id));
            proposal.approval = Some(Approval { validator, signature });
            write_proposal(&approval_file, &proposal)?;
            proposal.print_proposal(&limits, output)
        }
        Command::Submit { files, signer } => {
            let sender = signer.open_sender(&network).await?;
            submit_approvals(&sender, &files).await?;
            print_limits(&read_limits(sender.get_client()).await?, output)
        }
        Command::SetOpening { opener, signer } => {
            let instruction =
                Instruction::RestrictOpening { is_opening_restricted: opener == Opener::Registrars };
            signer.open_sender(&network).await?.execute_instruction(instruction, output).await
        }
        Command::SetRegistrar { wallet, is_removed, signer } => {
            let sender = signer.open_sender(&network).await?;
            let wallet = sender.select_wallet(Some(wallet)).await?;
            sender
                .execute_instruction(Instruction::SetRegistrar { wallet, is_registrar: !is_removed }, output)
                .await
        }
    }
}
