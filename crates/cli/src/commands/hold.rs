//! `mesa hold`: reserves funds that the recipient later captures or voids.

use std::time::Duration;

use anyhow::{Context, ensure};
use mesa_api::methods::GetWallet;
use mesa_api::{AssetInfo, Commitment, ErrorCode, HoldInfo, ReadOptions};
use mesa_client::{Client, ClientError, build_hold};
use mesa_types::limits::{HOLD_MS_PER_SLOT, MAX_HOLD_LIFETIME_SLOTS};
use mesa_types::{AssetId, Instruction, Slot, WalletId};
use serde_json::json;

use super::transfer::PaymentArguments;
use crate::output::OutputFormat;
use crate::wallet::amount::format_amount;
use crate::wallet::arguments::parse_duration;
use crate::wallet::catalog::{
    Catalog, parse_positive_amount, read_account_holds, read_accounts, verify_owners,
};
use crate::wallet::format::{format_expiry, format_table};
use crate::wallet::keys::{OwnerArguments, WalletArgument, parse_wallet};
use crate::wallet::network::{CommitmentArgument, NetworkArguments};
use crate::wallet::run_future;
use crate::wallet::sender::{Sender, SignerArguments};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Reserve the sender's funds for a recipient.
    Place {
        #[command(flatten)]
        payment: PaymentArguments,
        /// The time until the funds are released, such as 15m or 48h.
        #[arg(long, value_parser = parse_duration)]
        expires_in: Duration,
        /// The fee in asset 0, if the wallet's live holds need more than the minimum.
        #[arg(long)]
        fee: Option<String>,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// As the payer, add to a hold or postpone its expiry.
    Extend {
        /// The hold's recipient.
        #[arg(long, value_name = "WALLET", value_parser = parse_wallet)]
        to: WalletArgument,
        /// The id that `mesa hold place` and `mesa hold list` show.
        #[arg(long)]
        id: u64,
        /// The amount by which the hold rises.
        #[arg(long, required_unless_present = "expires_in")]
        add: Option<String>,
        /// The time from now until the funds are released. It never shortens the hold.
        #[arg(long, value_parser = parse_duration)]
        expires_in: Option<Duration>,
        /// The fee in asset 0, if the wallet's live holds need more than the minimum.
        #[arg(long)]
        fee: Option<String>,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// As the recipient, take the held funds or part of them. The rest is released. The capture has the hold's reference.
    Capture {
        #[command(flatten)]
        hold: HoldArguments,
        /// The default is the whole hold.
        #[arg(long)]
        amount: Option<String>,
        /// Keep the rest held, for a later capture.
        #[arg(long, requires = "amount")]
        keep_remainder: bool,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// As the recipient, release the held funds.
    Void {
        #[command(flatten)]
        hold: HoldArguments,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// List the holds from and to a wallet.
    List {
        #[command(flatten)]
        owner: OwnerArguments,
        /// The state to read.
        #[arg(long, value_enum, default_value = "confirmed")]
        commitment: CommitmentArgument,
    },
}

#[derive(clap::Args)]
struct HoldArguments {
    /// The wallet that placed the hold.
    #[arg(long, value_name = "WALLET", value_parser = parse_wallet)]
    from: WalletArgument,
    /// The id that `mesa hold place` and `mesa hold list` show.
    #[arg(long)]
    id: u64,
}

/// A hold with the wallets and the asset of its accounts.
struct ResolvedHold<'a> {
    hold: HoldInfo,
    from: WalletId,
    to: WalletId,
    asset: &'a AssetInfo,
    /// A confirmed slot at which the hold is live.
    slot: Slot,
}

async fn list_holds<'a>(
    client: &Client,
    catalog: &'a Catalog,
    wallet: WalletId,
    options: ReadOptions,
) -> anyhow::Result<Vec<ResolvedHold<'a>>> {
    let mut resolved = Vec::new();
    for account in client.read(&GetWallet { wallet }, options).await?.value.accounts {
        let (holds, _, slot) = read_account_holds(client, account.id, options).await?;
        let accounts =
            read_accounts(client, holds.iter().flat_map(|hold| [hold.from, hold.to]), slot).await?;
        let asset = catalog.get_asset(account.asset)?;
        let resolve = |hold: HoldInfo| ResolvedHold {
            hold,
            from: accounts[&hold.from].wallet,
            to: accounts[&hold.to].wallet,
            asset,
            slot,
        };
        resolved.extend(holds.into_iter().map(resolve));
    }
    Ok(resolved)
}

async fn find_verified_hold<'a>(
    client: &Client,
    sender: &'a Sender,
    from: WalletId,
    to: WalletId,
    id: u64,
) -> anyhow::Result<ResolvedHold<'a>> {
    // Both parties list a hold, and a private node shows only the sender's list.
    let mut holds = list_holds(client, &sender.catalog, sender.wallet.get_id(), ReadOptions::CONFIRMED)
        .await?
        .into_iter();
    let hold = holds.find(|found| (found.from, found.to, found.hold.hold_id) == (from, to, id));
    let found = hold.with_context(|| format!("wallet {from} has no live hold {id} for wallet {to}"))?;
    let owners = [(found.hold.from, from, found.asset.id), (found.hold.to, to, found.asset.id)];
    verify_owners(client, owners).await.map(|()| found)
}

impl ResolvedHold<'_> {
    /// Returns the amount in the proven receipt that placed the hold. A capture of less would release the rest.
    /// `source` has reported the hold, and `client` has all listed nodes.
    async fn prove_amount(&self, source: &Client, client: &Client) -> anyhow::Result<u64> {
        let HoldInfo { from, hold_id, amount, .. } = self.hold;
        let options = ReadOptions::CONFIRMED.with_min_slot(self.slot);
        let placement = source.prove_hold_placement(&self.hold, options).await;
        let (leg, _) =
            placement.with_context(|| format!("cannot prove the amount of hold {hold_id}; pass --amount"))?;
        ensure!(
            leg.amount == amount,
            "the validator's report of hold {hold_id}, with {amount} minor units, differs from its proven receipt; pass --amount if the hold was extended or partly captured"
        );
        // No proof shows that the hold is unchanged since its placement.
        let confirm_amount = async |connection: mesa_client::Connection| {
            let state = connection.read(&mesa_api::methods::GetHold { from, hold_id }, options).await?.value;
            Ok(state.hold.is_some_and(|hold| hold.amount == amount))
        };
        let subject = format!("that hold {hold_id} has {amount} minor units");
        let result = client.confirm_by_stake(&subject, confirm_amount).await;
        result.with_context(|| format!("cannot confirm the amount of hold {hold_id}; pass --amount"))?;
        Ok(amount)
    }
}

/// Omits the hold's reference if the network cannot carry or prove it, because a hold expires.
async fn build_capture(
    client: &Client,
    hold: &HoldInfo,
    amount: u64,
    keeps_remainder: bool,
) -> anyhow::Result<Instruction> {
    let reference = match client.prove_hold_placement(hold, ReadOptions::CONFIRMED).await {
        Ok((_, reference)) => reference,
        Err(error)
            if error.get_code() == Some(ErrorCode::HistoryUnavailable)
                || matches!(error, ClientError::InvalidProof(_)) =>
        {
            eprintln!("warning: the capture lacks the hold's reference: {error}");
            Default::default()
        }
        Err(error) => return Err(error.into()),
    };
    let HoldInfo { from, to, hold_id, .. } = *hold;
    if keeps_remainder {
        return Ok(Instruction::CaptureHoldPart { from, to, hold_id, amount, reference });
    }
    if !reference.is_empty() {
        let instruction = Instruction::CaptureHoldWithReference { from, to, hold_id, amount, reference };
        let min_version = instruction.get_min_rules_version();
        if client.get_verified_rules_version(min_version).await? >= min_version {
            return Ok(instruction);
        }
    }
    Ok(Instruction::CaptureHold { from, to, hold_id, amount })
}

async fn open_payer(
    signer: &SignerArguments,
    network: &NetworkArguments,
    fee: Option<String>,
) -> anyhow::Result<Sender> {
    let mut sender = signer.open_sender(network).await?;
    if let Some(fee) = fee {
        sender.wallet.set_hold_fee(parse_positive_amount(&fee, sender.catalog.get_asset(AssetId::FEE)?)?);
    }
    Ok(sender)
}

/// `is_timed` tells whether the hold has a deadline in place of an expiry slot.
fn check_lifetime(client: &Client, expires_in: Duration, is_timed: bool) -> anyhow::Result<()> {
    let slot_duration_ms =
        if is_timed { HOLD_MS_PER_SLOT } else { client.get_genesis().genesis.slot_duration_ms };
    let max_hours = MAX_HOLD_LIFETIME_SLOTS * slot_duration_ms / 3_600_000;
    ensure!(
        expires_in <= Duration::from_hours(max_hours),
        "--expires-in is too long, expected at most {max_hours}h"
    );
    Ok(())
}

pub fn run_command(Arguments { command, network }: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(async {
        match command {
            Command::Place { payment, expires_in, fee, signer } => {
                let sender = open_payer(&signer, &network, fee).await?;
                let leg = payment.resolve_leg(&sender).await?;
                let expiry = sender.get_client().estimate_expiry_after(expires_in).await?;
                check_lifetime(sender.get_client(), expires_in, expiry.is_timed())?;
                sender.execute_instruction(build_hold(leg, expiry, payment.reference), output).await
            }
            Command::Extend { to, id, add, expires_in, fee, signer } => {
                let sender = open_payer(&signer, &network, fee).await?;
                let payee = to.resolve_wallet(sender.get_client()).await?;
                let find_hold = async |client: &Client| {
                    find_verified_hold(client, &sender, sender.wallet.get_id(), payee, id).await
                };
                let found = sender.get_client().retry_on_each_node(find_hold).await?;
                let added_amount = add.map_or(Ok(0), |text| parse_positive_amount(&text, found.asset))?;
                let client = sender.get_client();
                check_lifetime(client, expires_in.unwrap_or_default(), found.hold.get_expiry().is_timed())?;
                let instruction = client.build_hold_extension(&found.hold, added_amount, expires_in).await?;
                sender.execute_instruction(instruction, output).await
            }
            Command::Capture { hold, amount, keep_remainder, signer } => {
                let sender = signer.open_sender(&network).await?;
                let payer = hold.from.resolve_wallet(sender.get_client()).await?;
                let prepare_capture = async |client: &Client| {
                    let found =
                        find_verified_hold(client, &sender, payer, sender.wallet.get_id(), hold.id).await?;
                    let amount = match &amount {
                        Some(text) => parse_positive_amount(text, found.asset)?,
                        None => found.prove_amount(client, sender.get_client()).await?,
                    };
                    build_capture(client, &found.hold, amount, keep_remainder).await
                };
                let instruction = sender.get_client().retry_on_each_node(prepare_capture).await?;
                sender.execute_instruction(instruction, output).await
            }
            Command::Void { hold, signer } => {
                let sender = signer.open_sender(&network).await?;
                let payer = hold.from.resolve_wallet(sender.get_client()).await?;
                let find_hold = async |client: &Client| {
                    find_verified_hold(client, &sender, payer, sender.wallet.get_id(), hold.id).await
                };
                let HoldInfo { from, to, hold_id, .. } =
                    sender.get_client().retry_on_each_node(find_hold).await?.hold;
                sender.execute_instruction(Instruction::VoidHold { from, to, hold_id }, output).await
            }
            Command::List { owner, commitment } => {
                let client = network.connect_client().await?;
                show_holds(
                    owner.resolve_wallet(&client).await?,
                    &client,
                    Commitment::from(commitment).into(),
                    output,
                )
                .await
            }
        }
    })
}

async fn show_holds(
    wallet: WalletId,
    client: &Client,
    options: ReadOptions,
    output: OutputFormat,
) -> anyhow::Result<()> {
    let catalog = Catalog::read(client).await?;
    let (mut objects, mut rows) = (Vec::new(), Vec::new());
    for ResolvedHold { hold, from, to, asset, .. } in list_holds(client, &catalog, wallet, options).await? {
        let (id, amount, expiry_slot) =
            (hold.hold_id, format_amount(hold.amount, asset.decimals), hold.expiry_slot);
        objects.push(json!({
            "id": id, "from": from, "to": to, "amount": amount, "asset": catalog.format_symbol(asset), "expiry_slot": expiry_slot, "deadline_ms": hold.deadline_ms,
            "from_address": catalog.get_address(from), "to_address": catalog.get_address(to),
        }));
        rows.push([
            id.to_string(),
            catalog.format_wallet(from),
            catalog.format_wallet(to),
            amount,
            catalog.format_symbol(asset),
            format_expiry(hold.get_expiry()),
        ]);
    }
    output
        .print_result(&objects, || format_table([">ID", ">FROM", ">TO", ">AMOUNT", "ASSET", "EXPIRY"], rows))
}
