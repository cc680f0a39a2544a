//! `mesa settle`: an atomic settlement that each paying party signs separately, through a file.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use mesa_api::ReadOptions;
use mesa_client::{Client, Draft};
use mesa_types::{AssetId, Envelope, Instruction, Leg, Reference, SequenceId, ShortList, TransactionBody};

use super::draft;
use crate::output::OutputFormat;
use crate::wallet::arguments::{parse_duration, parse_reference};
use crate::wallet::catalog::{Catalog, find_account, find_verified_account, parse_positive_amount};
use crate::wallet::keys::{IdPolicy, WalletArgument, parse_wallet};
use crate::wallet::network::NetworkArguments;
use crate::wallet::run_future;
use crate::wallet::terms::create_draft_file;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write an unsigned settlement. It takes the sender's next nonce, so another transaction of the sender voids it.
    Create(CreateArguments),
    #[command(flatten)]
    Draft(draft::Command),
}

#[derive(clap::Args)]
struct CreateArguments {
    /// The file to create.
    file: PathBuf,
    /// One payment, such as alice,bob,100.00,USD. Repeat it for up to 64 legs, which run in order.
    #[arg(long, required = true, value_name = "FROM,TO,AMOUNT,ASSET")]
    leg: Vec<String>,
    /// The wallet whose nonce it takes. The default is the first leg's payer.
    #[arg(long, value_name = "WALLET", value_parser = parse_wallet)]
    sender: Option<WalletArgument>,
    /// The wallet that pays the fee instead of the sender.
    #[arg(long, value_name = "WALLET", value_parser = parse_wallet)]
    sponsor: Option<WalletArgument>,
    /// A guardian that must sign too. Repeat it for several.
    #[arg(long, value_name = "WALLET", value_parser = parse_wallet)]
    cosigner: Vec<WalletArgument>,
    /// Up to 64 bytes, such as a trade id. It is public.
    #[arg(long, value_parser = parse_reference, default_value = "", hide_default_value = true)]
    reference: Reference,
    /// The approximate time for which the signatures are valid.
    #[arg(long, value_parser = parse_duration, default_value = "1h")]
    expires_in: Duration,
}

pub fn run_command(Arguments { command, network }: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(async {
        match command {
            Command::Create(arguments) => {
                let client = network.connect_client().await?;
                let id_policy = IdPolicy::new(&client, network.allow_wallet_ids, None);
                let catalog = Catalog::read_verified(&client).await?;
                let draft = build_draft(&client, &catalog, &arguments, &id_policy).await?;
                network
                    .open_state_directory(&client)?
                    .check_unproven(&client, draft.get_body(), None)
                    .await?;
                create_draft_file(&client, &catalog, &draft, &arguments.file, output).await
            }
            Command::Draft(command) => draft::run_subcommand(command, &network, true, output).await,
        }
    })
}

async fn build_draft(
    client: &Client,
    catalog: &Catalog,
    arguments: &CreateArguments,
    id_policy: &IdPolicy,
) -> anyhow::Result<Draft> {
    let (mut legs, mut payers) = (Vec::new(), Vec::new());
    for text in &arguments.leg {
        let resolve_leg = async {
            let [from, to, amount, asset] = text.split(',').map(str::trim).collect::<Vec<_>>()[..] else {
                bail!("expected FROM,TO,AMOUNT,ASSET");
            };
            ensure!(
                amount.contains('.') || !asset.bytes().all(|byte| byte.is_ascii_digit()),
                "{amount},{asset} may be one amount; write it without a comma, and the asset as a symbol or id:N"
            );
            let asset = catalog.find_asset(Some(asset))?;
            let [from, to] = [from, to].map(|name| parse_wallet(name).map_err(anyhow::Error::msg));
            let find = async |name: WalletArgument| {
                find_verified_account(client, name.resolve_wallet(client).await?, asset).await
            };
            // A wrong payer does not sign.
            let (from, payee) = (find(from?).await?, to?);
            let to = find(payee).await?;
            id_policy.check_argument(payee)?;
            Ok((from.wallet, Leg { from: from.id, to: to.id, amount: parse_positive_amount(amount, asset)? }))
        };
        let (payer, leg) = resolve_leg.await.with_context(|| format!("--leg {text} is invalid"))?;
        payers.push(payer);
        legs.push(leg);
    }
    let wallet = match arguments.sender {
        Some(sender) => sender.resolve_wallet(client).await?,
        None => payers[0],
    };
    let fee_payer = match arguments.sponsor {
        Some(sponsor) => sponsor.resolve_wallet(client).await?,
        None => wallet,
    };
    let expiry_slot = client.estimate_slot_after(arguments.expires_in).await?;
    let (sequence, fee_asset) = (SequenceId::new_permanent(wallet, false), catalog.get_asset(AssetId::FEE)?);
    let account = find_account(client, wallet, fee_asset).await?.id;
    let nonce =
        client.get_verified_nonce(sequence, account, ReadOptions::CONFIRMED).await.with_context(|| {
            format!("cannot read the nonce of the sender, wallet {wallet}; --sender selects another wallet")
        })?;
    let envelope = Envelope {
        wallet,
        nonce: nonce.value,
        expiry: expiry_slot.into(),
        fee: client.get_min_fee(expiry_slot),
        fee_account: find_verified_account(client, fee_payer, fee_asset).await?.id,
    };
    let mut cosigners = BTreeSet::from_iter(payers);
    for cosigner in &arguments.cosigner {
        cosigners.insert(cosigner.resolve_wallet(client).await?);
    }
    cosigners.remove(&wallet);
    let cosigners = ShortList::try_from_iter(cosigners).context("too many signers besides the sender")?;
    let legs = ShortList::try_from_iter(legs).context("too many legs")?;
    let mut body = TransactionBody::new(
        envelope,
        cosigners,
        Instruction::Settle { legs, reference: arguments.reference.clone() },
    );
    if arguments.sponsor.is_some() {
        body.add_sponsor(fee_payer).context("too many signers besides the sender")?;
    }
    mesa_client::add_salt(&mut body);
    body.envelope.fee = body.compute_required_fee(mesa_types::block::LATEST_RULES_VERSION, envelope.fee);
    Ok(Draft::new(client.get_genesis().chain_id, body))
}
