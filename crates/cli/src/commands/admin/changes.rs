//! Proposes, shows, approves and submits a change of the validator set.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use mesa_api::methods::{GetStatus, GetValidators};
use mesa_api::{ReadOptions, SetInfo, Validators};
use mesa_client::{Client, build_approval, check_change};
use mesa_crypto::{Committee, KeyFile};
use mesa_types::governance::ChangeApproval;
use mesa_types::{
    AssetId, Hash, Instruction, SignatureScheme, SigningDomain, Slot, ValidatorChange, ValidatorId,
    ValidatorSet,
};

use super::change_checks::{check_connectivity, check_dominant_stake, check_history, check_running_stake};
use super::change_file::{Approval, ChangeFile, FILE_VERSION, MemberEntry};
use super::change_report::{ChangeReport, format_validators};
use crate::output::OutputFormat;
use crate::wallet::arguments::parse_duration;
use crate::wallet::catalog::find_account;
use crate::wallet::execution_report::get_outcome_name;
use crate::wallet::network::NetworkArguments;
use crate::wallet::sender::{KeyArguments, Sender};

#[derive(clap::Subcommand)]
pub enum Operation {
    /// Show the current validators, their approvals and the scheduled set.
    Validators {
        #[command(flatten)]
        network: NetworkArguments,
    },
    /// Write a file that proposes a change of the validator set or the minimum fee.
    ProposeChange {
        /// The file to create.
        file: PathBuf,
        #[command(flatten)]
        proposal: Proposal,
        /// The minimum time from the last approval to the new set's start, in which joining validators sync.
        #[arg(long, value_parser = parse_duration, default_value = "1h")]
        delay: Duration,
        #[command(flatten)]
        network: NetworkArguments,
    },
    /// Check a proposed change, and show its effect and its submitted approvals.
    ShowChange {
        /// A file of `propose-change` or `approve-change`.
        file: PathBuf,
        #[command(flatten)]
        network: NetworkArguments,
    },
    /// Sign a proposed change with a validator's key. Only a submitted approval of a later proposal withdraws it.
    ApproveChange {
        /// A file of `propose-change`.
        file: PathBuf,
        /// The file to create.
        approval_file: PathBuf,
        /// The validator's key file.
        #[arg(long, value_name = "FILE")]
        validator_key: PathBuf,
        /// Sign although the change gives one validator 1/3 of the stake or more.
        #[arg(long = "allow-dominant-stake")]
        allows_dominant_stake: bool,
        #[command(flatten)]
        network: NetworkArguments,
    },
    /// Send approvals from any wallet. The change is scheduled, irreversibly, once they hold over 2/3 of the stake.
    SubmitApprovals {
        /// Files of `approve-change`.
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Reassign a removed validator's id although the validator at --rpc lacks history.
        #[arg(long = "allow-repairing")]
        allows_repairing: bool,
        #[command(flatten)]
        signer: KeyArguments,
        #[command(flatten)]
        network: NetworkArguments,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct Proposal {
    /// Add the validator of a TOML file with `address`, `stake` and the output of `mesa keygen --validator`.
    #[arg(long, value_name = "FILE")]
    add: Vec<PathBuf>,
    /// Remove a validator. To change a key, remove the validator and add one with the new key.
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    remove: Vec<ValidatorId>,
    /// Change a validator's stake.
    #[arg(long, value_name = "ID=STAKE", value_parser = parse_assignment::<u64>)]
    stake: Vec<(ValidatorId, u64)>,
    /// Change a validator's peer address.
    #[arg(long, value_name = "ID=HOST:PORT", value_parser = parse_assignment::<String>)]
    address: Vec<(ValidatorId, String)>,
    /// The new minimum fee, in minor units of the fee asset.
    #[arg(long, value_name = "UNITS")]
    min_fee: Option<u64>,
}

fn parse_assignment<T: FromStr<Err: Display>>(text: &str) -> Result<(ValidatorId, T), String> {
    let (id, value) = text.split_once('=').ok_or("expected ID=VALUE")?;
    let id = id.parse().map_err(|error| format!("the id is invalid: {error}"))?;
    Ok((id, value.parse().map_err(|error| format!("the value is invalid: {error}"))?))
}

/// The finalized validators, with the latest set as its proofs show it.
pub(super) struct SetState {
    pub client: Client,
    pub slot: Slot,
    validators: Validators,
    pub latest: Arc<Committee>,
    /// The proven minimum fee of `latest`.
    min_fee: u64,
}

impl SetState {
    pub async fn read_from(client: Client) -> anyhow::Result<Self> {
        let response = client.read(&GetValidators {}, ReadOptions::FINALIZED).await?;
        let latest = client.refresh_sets().await?;
        let (actual, expected) =
            (latest.get_set().number, response.value.next.as_ref().unwrap_or(&response.value.current).number);
        ensure!(
            actual >= expected,
            "the validator proves only validator set {actual}, expected set {expected}"
        );
        let min_fee = if actual > 0 { latest.get_set().min_fee } else { client.read_min_fee().await? };
        Ok(Self { client, slot: response.context.slot, validators: response.value, latest, min_fee })
    }

    /// Lists the current validators whose submitted approval has `digest`.
    pub fn list_approvers(&self, digest: Hash) -> Vec<ValidatorId> {
        let members = self.validators.current.members.iter();
        members.filter(|member| member.approval == Some(digest)).map(|member| member.id).collect()
    }

    fn build_report(&self, change: &ValidatorChange) -> anyhow::Result<ChangeReport> {
        let (genesis, number) = (self.client.get_genesis(), change.number);
        ensure!(
            number > self.latest.get_set().number,
            "validator set {number} is already decided; `mesa admin validators` shows the result"
        );
        let next = check_change(&genesis.genesis, &self.latest, change, self.slot)?;
        check_connectivity(genesis.genesis.validators.len(), &next)?;
        let digest = Hash(change.compute_digest(&genesis.chain_id));
        let approvers =
            self.validators.current.members.iter().filter(|member| member.approval == Some(digest));
        Ok(ChangeReport {
            digest,
            delay_ms: u64::from(change.delay_windows) * self.get_window_ms(),
            approvers: self.list_approvers(digest),
            approving_stake: approvers.map(|member| member.stake).sum(),
            quorum_stake: self.latest.get_quorum_stake(),
            previous: SetInfo { min_fee: self.min_fee, ..SetInfo::new(self.latest.get_set(), &[]) },
            min_fee: next.min_fee,
            members: SetInfo::new(&next, &[]).members,
        })
    }

    fn get_window_ms(&self) -> u64 {
        Slot::PER_WINDOW * self.client.get_genesis().genesis.slot_duration_ms
    }

    fn build_proposal(&self, proposal: Proposal, delay: Duration) -> anyhow::Result<ChangeFile> {
        let set = self.latest.get_set();
        let find_member = |id: ValidatorId| {
            let member = set.members.get(id.to_index()).filter(|member| member.info.stake > 0);
            member
                .map(MemberEntry::from_member)
                .with_context(|| format!("set {} has no validator {id}", set.number))
        };
        let mut changed = BTreeMap::new();
        for (id, stake) in proposal.stake {
            changed.entry(id).or_insert(find_member(id)?).stake = stake;
        }
        for (id, address) in proposal.address {
            changed.entry(id).or_insert(find_member(id)?).address = address;
        }
        for id in &proposal.remove {
            find_member(*id)?;
            ensure!(!changed.contains_key(id), "validator {id} is both removed and changed");
        }
        let mut members = Vec::from_iter(changed.into_values());
        for path in &proposal.add {
            let member = MemberEntry::read_toml(path)?;
            if let Some(id) = set.find_validator(&member.key) {
                ensure!(self.latest.get_stake(id) == 0, "{} has the key of validator {id}", path.display());
            }
            let bls = member.bls.filter(|_| self.latest.get_scheme() == SignatureScheme::Bls);
            members.push(MemberEntry { bls, ..member });
        }
        Ok(ChangeFile {
            version: FILE_VERSION,
            chain_id: self.latest.get_chain_id(),
            number: set.number + 1,
            proposal_slot: self.slot,
            delay_windows: delay
                .as_millis()
                .div_ceil(self.get_window_ms().into())
                .try_into()
                .unwrap_or(u32::MAX)
                .max(mesa_types::validator_set::MIN_DELAY_WINDOWS),
            min_fee: proposal.min_fee.unwrap_or(self.min_fee),
            removed: proposal.remove,
            members,
            approval: None,
        })
    }

    fn print_validators(&self, output: OutputFormat) -> anyhow::Result<()> {
        let slot_duration_ms = self.client.get_genesis().genesis.slot_duration_ms;
        output.print_result(&self.validators, || {
            format_validators(&self.validators, self.slot, slot_duration_ms)
        })
    }
}

/// Fails unless `sender` could pay for a change that corrects the minimum fee of `next`.
async fn check_fee_funds(sender: &Sender, next: &ValidatorSet) -> anyhow::Result<()> {
    let (payer, asset) = (sender.wallet.get_fee_payer(), sender.catalog.get_asset(AssetId::FEE)?);
    let mesa_api::AccountInfo { balance, is_hidden, .. } =
        find_account(sender.get_client(), payer, asset).await?;
    ensure!(!is_hidden, "the node is private; for the balance of wallet {payer}, pass --access-key");
    let member_count = next.list_stakes().iter().filter(|stake| **stake > 0).count() as u64;
    let cost =
        next.min_fee.saturating_mul(member_count * u64::from(1 + Instruction::APPROVE_CHANGE_FEE_UNITS));
    ensure!(
        cost <= balance,
        "at the minimum fee {}, the approvals of a later change would cost {}, but wallet {payer} has {}; check the fee, \
         or submit from a wallet that could pay that",
        sender.catalog.format_funds(AssetId::FEE, next.min_fee),
        sender.catalog.format_funds(AssetId::FEE, cost),
        sender.catalog.format_funds(AssetId::FEE, balance)
    );
    Ok(())
}

/// Checks every file, and then sends those approvals that the chain lacks until they form a quorum.
async fn submit_approvals(sender: &Sender, paths: &[PathBuf], allows_repairing: bool) -> anyhow::Result<()> {
    let state = SetState::read_from(sender.get_client().clone()).await?;
    let chain_id = state.latest.get_chain_id();
    let change = ChangeFile::read_json(&paths[0], chain_id)?.to_change()?;
    let mut report = state.build_report(&change)?;
    if let Some(SetInfo { number, start_slot, .. }) = state.validators.next {
        anyhow::bail!("validator set {number} starts at slot {start_slot}; submit the approvals after that");
    }
    let (genesis, current) = (&state.client.get_genesis().genesis, state.latest.get_set());
    let next = check_change(genesis, &state.latest, &change, state.slot)?;
    let status = state.client.call(&GetStatus {}).await?.value;
    ensure!(!status.node.is_gateway, "--rpc names a gateway, expected a validator");
    ensure!(!status.node.is_archive, "--rpc names an archive, expected a validator");
    check_running_stake(genesis, current, &next, &status)?;
    if !allows_repairing {
        check_history(current, &next, &status)?;
    }
    if next.min_fee > state.min_fee {
        check_fee_funds(sender, &next).await?;
    }
    let mut signatures = BTreeMap::new();
    for path in paths {
        let (file, name) = (ChangeFile::read_json(path, chain_id)?, path.display());
        ensure!(file.to_change()? == change, "{name} has another change than {}", paths[0].display());
        let Approval { validator, signature } = file
            .approval
            .with_context(|| format!("{name} has no approval; use `mesa admin approve-change`"))?;
        ensure!(
            state.latest.verify_signature(validator, SigningDomain::Change, &report.digest.0, &signature),
            "{name} has no valid signature of validator {validator}"
        );
        signatures.insert(validator, signature);
    }
    for (validator, signature) in signatures {
        if report.approvers.contains(&validator) || report.approving_stake >= report.quorum_stake {
            continue;
        }
        // An approval applies only once, so it needs no journal.
        let approval = ChangeApproval { change: change.clone(), validator, signature };
        let outcome = sender
            .wallet
            .execute_instruction(Instruction::ApproveChange(approval.into()), sender.commitment)
            .await?;
        if get_outcome_name(&outcome) != "applied" {
            // An interrupted run may have sent it, or the rest of a quorum, after the finalized state.
            let later = SetState::read_from(state.client.clone()).await?;
            if (&later.latest.get_set().members, later.min_fee) == (&next.members, next.min_fee)
                && later.latest.get_set().number == change.number
            {
                break;
            }
            ensure!(
                later.build_report(&change)?.approvers.contains(&validator),
                "the approval of validator {validator} did not apply: {outcome}"
            );
        }
        report.approving_stake += state.latest.get_stake(validator);
        eprintln!(
            "Validator {validator} approves: stake {}, of {} needed",
            report.approving_stake, report.quorum_stake
        );
    }
    Ok(())
}

impl Operation {
    pub async fn run_operation(self, output: OutputFormat) -> anyhow::Result<()> {
        let report = match self {
            Self::Validators { network } => {
                return SetState::read_from(network.connect_client().await?).await?.print_validators(output);
            }
            Self::SubmitApprovals { files, allows_repairing, signer, network } => {
                let sender = signer.open_sender(&network).await?;
                submit_approvals(&sender, &files, allows_repairing).await?;
                return SetState::read_from(sender.get_client().clone()).await?.print_validators(output);
            }
            Self::ProposeChange { file, proposal, delay, network } => {
                let state = SetState::read_from(network.connect_client().await?).await?;
                let proposal = state.build_proposal(proposal, delay)?;
                let report = state.build_report(&proposal.to_change()?)?;
                proposal.write_json(&file)?;
                report
            }
            Self::ShowChange { file, network } => {
                let state = SetState::read_from(network.connect_client().await?).await?;
                state
                    .build_report(&ChangeFile::read_json(&file, state.latest.get_chain_id())?.to_change()?)?
            }
            Self::ApproveChange { file, approval_file, validator_key, allows_dominant_stake, network } => {
                let key = KeyFile::read(&validator_key)?.key;
                let state = SetState::read_from(network.connect_client().await?).await?;
                let proposal = ChangeFile::read_json(&file, state.latest.get_chain_id())?;
                let change = proposal.to_change()?;
                let report = state.build_report(&change)?;
                if !allows_dominant_stake {
                    let next = check_change(
                        &state.client.get_genesis().genesis,
                        &state.latest,
                        &change,
                        state.slot,
                    )?;
                    check_dominant_stake(state.latest.get_set(), &next)?;
                }
                let ChangeApproval { validator, signature, .. } =
                    build_approval(&state.client.get_genesis().genesis, &state.latest, &change, &key)?;
                ChangeFile { approval: Some(Approval { validator, signature }), ..proposal }
                    .write_json(&approval_file)?;
                report
            }
        };
        output.print_result(&report, || report.format_text())
    }
}
