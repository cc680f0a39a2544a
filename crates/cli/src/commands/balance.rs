//! `mesa balance`: shows a wallet's balances, optionally checked against a quorum's signatures.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use mesa_api::methods::GetWallet;
use mesa_api::{AccountInfo, Commitment, ReadOptions, Response};
use mesa_client::Client;
use serde_json::json;

use crate::output::OutputFormat;
use crate::wallet::account_history::AccountHistory;
use crate::wallet::amount::format_amount;
use crate::wallet::catalog::{Catalog, describe_missing_account};
use crate::wallet::format::format_table;
use crate::wallet::keys::OwnerArguments;
use crate::wallet::network::{CommitmentArgument, NetworkArguments};
use crate::wallet::run_future;

/// The longest wait for the posting against which a balance is checked.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    owner: OwnerArguments,
    /// Show only this asset.
    #[arg(long)]
    asset: Option<String>,
    /// Check each balance against a Merkle proof and a confirmation.
    #[arg(long)]
    verify: bool,
    /// The state to read.
    #[arg(long, value_enum, default_value = "finalized")]
    commitment: CommitmentArgument,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(show_balances(arguments, output))
}

/// Fails if the account's last posting has another balance. A validator may have pruned that posting.
async fn check_against_history(
    client: &Client,
    latest: Response<AccountInfo>,
) -> anyhow::Result<Response<AccountInfo>> {
    let (AccountInfo { id, balance, .. }, history) = (latest.value, AccountHistory { client, latest });
    match tokio::time::timeout(HISTORY_TIMEOUT, history.read_opening_balance(history.get_end_height())).await
    {
        Ok(Ok(expected)) => ensure!(
            i128::from(balance) == expected,
            "the validator is inconsistent: account {id} has {balance} minor units, expected {expected} from its history"
        ),
        Ok(Err(error)) if error.is_contradiction() => return Err(error.into()),
        _ => {}
    }
    Ok(history.latest)
}

async fn show_balances(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    let network = &arguments.network;
    let client = if arguments.verify {
        network.connect_with_trusted_chain().await?
    } else {
        network.connect_client().await?
    };
    let wallet = arguments.owner.resolve_wallet(&client).await?;
    let options = ReadOptions::from(Commitment::from(arguments.commitment));
    let Response { context, value: mut info } = client.read(&GetWallet { wallet }, options).await?;
    ensure!(
        !info.accounts.iter().any(|account| account.is_hidden),
        "the node is private; for the balances of wallet {wallet}, pass --access-key with its key, a guardian's or a participant's"
    );
    let catalog = if arguments.verify {
        Catalog::read_verified(&client).await?
    } else {
        Catalog::read(&client).await?
    };
    if let Some(name) = &arguments.asset {
        let asset = catalog.find_asset(Some(name))?;
        info.accounts =
            vec![*info.find_account(asset.id).with_context(|| describe_missing_account(wallet, asset))?];
    }
    let read_account = async |account: &AccountInfo| {
        if !arguments.verify {
            return check_against_history(&client, Response { context, value: *account }).await;
        }
        let proven = client.get_verified_balance(account.id, options.with_min_slot(context.slot)).await?;
        ensure!(
            (proven.value.wallet, proven.value.asset) == (wallet, account.asset),
            "account {} belongs to wallet {} in asset {}, expected wallet {wallet} in asset {}",
            account.id,
            proven.value.wallet,
            proven.value.asset,
            account.asset
        );
        Ok(proven)
    };
    let (mut objects, mut rows) = (Vec::new(), Vec::new());
    for Response { context, value: account } in try_join_all(info.accounts.iter().map(read_account)).await? {
        let asset = catalog.get_asset(account.asset)?;
        let [balance, held] =
            [account.balance, account.held].map(|amount| format_amount(amount, asset.decimals));
        objects.push(json!({ "account": account.id, "asset": catalog.format_symbol(asset), "balance": balance, "held": held, "frozen": account.is_frozen, "slot": context.slot }));
        let name =
            format!("{}{}", catalog.format_symbol(asset), if account.is_frozen { " (frozen)" } else { "" });
        rows.push([name, balance, held, account.id.to_string(), context.slot.to_string()]);
    }
    let (commitment, verified) = (context.commitment, arguments.verify);
    let result = json!({ "wallet": wallet, "address": catalog.get_address(wallet), "nonce": info.nonce, "commitment": commitment, "verified": verified, "accounts": objects });
    output.print_result(&result, || {
        let proof = if verified { ", verified against the signatures of over 2/3 of the stake" } else { "" };
        let table = format_table(["ASSET", ">BALANCE", ">HELD", ">ACCOUNT", ">SLOT"], rows);
        format!("Wallet {}, {commitment}{proof}\n{table}", catalog.format_wallet(wallet))
    })
}
