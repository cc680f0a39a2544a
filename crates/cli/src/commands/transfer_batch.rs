//! `mesa transfer-batch`: pays several wallets under one signature, with a result for each payment.

use anyhow::{Context, bail, ensure};
use mesa_api::AssetInfo;
use mesa_types::batch::{Payment, count_fitting_payments};
use mesa_types::{Instruction, ShortList};

use crate::output::OutputFormat;
use crate::wallet::arguments::parse_reference;
use crate::wallet::catalog::{find_verified_account, parse_positive_amount};
use crate::wallet::keys::parse_wallet;
use crate::wallet::network::NetworkArguments;
use crate::wallet::run_future;
use crate::wallet::sender::{Sender, SignerArguments};

#[derive(clap::Args)]
pub struct Arguments {
    /// One payment, such as bob,100.00,INV-7. Repeat it for up to 255 payments, which run in order.
    #[arg(long, required = true, value_name = "TO,AMOUNT[,REFERENCE]")]
    payment: Vec<String>,
    /// The asset's symbol or id. The default is the asset that pays fees.
    #[arg(long)]
    asset: Option<String>,
    #[command(flatten)]
    signer: SignerArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

async fn resolve_payment(text: &str, sender: &Sender, asset: &AssetInfo) -> anyhow::Result<Payment> {
    let (payee, amount, reference) = match Vec::from_iter(text.splitn(3, ',').map(str::trim))[..] {
        [payee, amount] => (payee, amount, ""),
        [payee, amount, reference] => (payee, amount, reference),
        _ => bail!("expected TO,AMOUNT or TO,AMOUNT,REFERENCE"),
    };
    let may_be_one_amount = !amount.contains('.')
        && reference.starts_with(|character: char| character.is_ascii_digit())
        && text.contains(&format!("{amount},{reference}"));
    ensure!(
        !may_be_one_amount,
        "{amount},{reference} may be one amount; write an amount without a comma, or a space before the reference"
    );
    // A settlement's leg and a payout's row have the asset in this position.
    let first_field = reference.split(',').next().unwrap_or_default().trim();
    let is_named = |asset: &AssetInfo| asset.symbol.eq_ignore_ascii_case(first_field);
    let is_asset_name = first_field.contains(char::is_alphabetic)
        && sender.catalog.assets.iter().any(is_named)
        || first_field.starts_with("id:") && sender.catalog.find_asset(Some(first_field)).is_ok();
    ensure!(
        !is_asset_name || is_named(asset) || first_field == format!("id:{}", asset.id),
        "the reference starts with the asset {first_field}, but the batch pays {}; pass --asset {first_field}, or send \
         a payment with that reference by `mesa transfer`",
        asset.symbol
    );
    let payee = parse_wallet(payee).map_err(anyhow::Error::msg)?;
    let wallet = payee.resolve_wallet(sender.get_client()).await?;
    let to = find_verified_account(sender.get_client(), wallet, asset).await?.id;
    sender.id_policy.check_argument(payee)?;
    let reference = parse_reference(reference).map_err(anyhow::Error::msg)?;
    Ok(Payment { to, amount: parse_positive_amount(amount, asset)?, reference })
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(async {
        let sender = arguments.signer.open_sender(&arguments.network).await?;
        let (asset, mut payments) = (sender.catalog.find_asset(arguments.asset.as_deref())?, Vec::new());
        for text in &arguments.payment {
            let payment = resolve_payment(text, &sender, asset).await;
            payments.push(payment.with_context(|| format!("--payment {text} is invalid"))?);
        }
        let (actual, limit) =
            (payments.len(), count_fitting_payments(&payments, sender.wallet.count_cosigners()));
        ensure!(
            actual == limit,
            "there are {actual} payments, but only {limit} fit in a batch; use `mesa payout`"
        );
        let (from, payments) = (sender.find_own_account(asset).await?, ShortList::try_from_iter(payments)?);
        sender.execute_instruction(Instruction::TransferBatch { from, payments }, output).await
    })
}
