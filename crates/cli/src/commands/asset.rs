//! `mesa asset`: lists, creates, mints, burns and freezes assets.

use anyhow::{Context, ensure};
use mesa_api::methods::{GetMarkets, GetOrders};
use mesa_api::{MarketInfo, ReadOptions, SeatInfo};
use mesa_client::{Client, Connection};
use mesa_types::{AssetId, Code, Instruction, MarketId, Slot, WalletId};

use crate::output::OutputFormat;
use crate::wallet::amount::format_amount;
use crate::wallet::catalog::{Catalog, FundsArguments, find_verified_account};
use crate::wallet::format::format_table;
use crate::wallet::keys::{WalletArgument, parse_wallet};
use crate::wallet::network::NetworkArguments;
use crate::wallet::run_future;
use crate::wallet::sender::SignerArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the assets.
    List,
    /// Create an asset. The sender must be the operator.
    Create {
        /// 1 to 16 characters of A-Z and 0-9.
        #[arg(value_parser = parse_symbol)]
        symbol: [u8; 16],
        /// The number of decimals in an amount.
        #[arg(long, value_parser = clap::value_parser!(u8).range(..=18))]
        decimals: u8,
        /// The wallet that may mint and burn. The default is the sender.
        #[arg(long, value_name = "WALLET", value_parser = parse_wallet)]
        issuer: Option<WalletArgument>,
        /// Let the issuer freeze accounts. This cannot be changed later.
        #[arg(long)]
        freezable: bool,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// Create units of an asset. The sender must be its issuer.
    Mint {
        /// The recipient. The default is the sender.
        #[arg(long, value_name = "WALLET", value_parser = parse_wallet)]
        to: Option<WalletArgument>,
        #[command(flatten)]
        funds: FundsArguments,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// Destroy units in the issuer's own account.
    Burn {
        #[command(flatten)]
        funds: FundsArguments,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// Stop all payments from and to a wallet's account, and freeze its deposits in markets. The sender must be the issuer of a freezable asset.
    Freeze(FreezeArguments),
    /// End a freeze.
    Unfreeze(FreezeArguments),
}

#[derive(clap::Args)]
struct FreezeArguments {
    /// The account's owner.
    #[arg(value_parser = parse_wallet)]
    wallet: WalletArgument,
    /// A symbol or an id.
    #[arg(long)]
    asset: String,
    /// Act only on the wallet's deposit in this market. A freeze cancels its orders there.
    #[arg(long)]
    market: Option<String>,
    #[command(flatten)]
    signer: SignerArguments,
}

fn is_seat_frozen(seat: &SeatInfo, market: &MarketInfo, asset: AssetId) -> bool {
    if asset == market.base_asset { seat.is_base_frozen } else { seat.is_quote_frozen }
}

/// Lists the markets in which `wallet` has a deposit of `asset` whose flag differs from `is_frozen`. Returns `None` if a
/// private node hides the deposits.
async fn list_changed_markets(
    client: &Client,
    wallet: WalletId,
    asset: AssetId,
    is_frozen: bool,
    options: ReadOptions,
) -> anyhow::Result<Option<Vec<MarketId>>> {
    let mut ids = Vec::new();
    let markets = client.read(&GetMarkets {}, options).await?.value;
    for market in markets.iter().filter(|market| [market.base_asset, market.quote_asset].contains(&asset)) {
        let seat = match client.read(&GetOrders { market: market.id, wallet }, options).await {
            Err(error) if error.get_code() == Some(mesa_api::ErrorCode::Forbidden) => return Ok(None),
            response => response?.value,
        };
        ids.extend(
            seat.is_some_and(|seat| is_seat_frozen(&seat, market, asset) != is_frozen).then_some(market.id),
        );
    }
    Ok(Some(ids))
}

/// Fails unless enough validators report that `wallet` has no unfrozen deposit of `asset` in `markets` from `slot` on.
async fn confirm_frozen_deposits(
    client: &Client,
    wallet: WalletId,
    asset: AssetId,
    markets: &[&MarketInfo],
    slot: Slot,
) -> anyhow::Result<()> {
    let confirm_deposits = async |connection: Connection| {
        for market in markets {
            let method = GetOrders { market: market.id, wallet };
            let seat = connection.read(&method, ReadOptions::CONFIRMED.with_min_slot(slot)).await?.value;
            if seat.is_some_and(|seat| !is_seat_frozen(&seat, market, asset)) {
                return Ok(false);
            }
        }
        Ok(true)
    };
    let result = client.confirm_by_stake("that the other markets have no deposit", confirm_deposits).await;
    result.context("the account is frozen, but a deposit may not be")
}

impl FreezeArguments {
    async fn set_frozen(
        &self,
        is_frozen: bool,
        network: &NetworkArguments,
        output: OutputFormat,
    ) -> anyhow::Result<()> {
        let sender = self.signer.open_sender(network).await?;
        sender.id_policy.check_argument(self.wallet)?;
        let (client, catalog) = (sender.get_client(), &sender.catalog);
        let (wallet, info) =
            (self.wallet.resolve_wallet(client).await?, catalog.find_asset(Some(&self.asset))?);
        ensure!(info.is_freezable, "asset {} was created without --freezable", info.symbol);
        let asset = info.id;
        let freeze_seat = |market| Instruction::FreezeSeat { asset, market, wallet, is_frozen };
        let list_markets = |options| list_changed_markets(client, wallet, asset, is_frozen, options);
        let (markets, instruction) = match &self.market {
            Some(name) => (Some(Vec::new()), freeze_seat(catalog.find_market(name)?.id)),
            None => {
                let account = find_verified_account(client, wallet, info).await?.id;
                let instruction = Instruction::FreezeWallet { asset, account, is_frozen };
                if sender.is_supported(&instruction).await? {
                    return sender.execute_instruction(instruction, output).await;
                }
                eprintln!("Before rules version 5, the account and each deposit take separate transactions");
                (
                    list_markets(ReadOptions::CONFIRMED).await?,
                    Instruction::FreezeAccount { asset, account, is_frozen },
                )
            }
        };
        let (is_hidden, markets) = (markets.is_none(), markets.unwrap_or_default());
        let has_asset = |market: &&MarketInfo| [market.base_asset, market.quote_asset].contains(&asset);
        if sender.draft.is_some() {
            for MarketInfo { id, .. } in catalog.markets.iter().filter(has_asset).filter(|_| is_hidden) {
                eprintln!("warning: the draft omits a possible deposit; write another with --market id:{id}");
            }
            for market in markets {
                eprintln!("warning: the draft omits a deposit; write another with --market id:{market}");
            }
            return sender.execute_instruction(instruction, output).await;
        }
        sender.state.end_interrupted(&sender.wallet).await?;
        // A validator may omit a deposit, and the wallet can make one until the account is frozen.
        let is_unlisted = |market: &&MarketInfo| {
            (is_frozen || is_hidden)
                && self.market.is_none()
                && has_asset(market)
                && !markets.contains(&market.id)
        };
        let mut unlisted_seats =
            Vec::from_iter(catalog.markets.iter().filter(is_unlisted).map(|market| freeze_seat(market.id)));
        let mut skipped_markets = Vec::new();
        if let Some(seat) = unlisted_seats.first().filter(|_| is_frozen) {
            let affordable_count = sender.wallet.count_affordable(seat.clone()).await?;
            // The other half remains for late deposits and for an unfreeze.
            if (markets.len() + 1 + unlisted_seats.len()) as u64 > affordable_count / 2 {
                eprintln!(
                    "warning: the freeze covers only the deposits that the validator lists, because the {} other \
                     markets would take over half of the fee funds ({affordable_count} fees); add funds or --sponsor, \
                     and repeat it",
                    unlisted_seats.len()
                );
                unlisted_seats.clear();
                skipped_markets.extend(catalog.markets.iter().filter(is_unlisted));
            }
        }
        // Together, so that the holder has no time to react between them.
        let instructions =
            markets.iter().copied().map(freeze_seat).chain([instruction]).chain(unlisted_seats);
        let mut reports = sender.submit_together(instructions.collect()).await?;
        let slot = reports[markets.len()].get_applied().map(|record| record.slot);
        for report in reports.split_off(markets.len() + 1) {
            reports.extend(report.discard_failure(Code::NoSeat, &sender.state));
        }
        // A market may be new. The journals stay pending meanwhile, so `mesa resolve` reports an interruption.
        if let (Some(slot), None) = (slot, &self.market) {
            let options = ReadOptions::CONFIRMED.with_min_slot(slot);
            if let Some(markets) = list_markets(options).await? {
                reports.extend(sender.submit_together(markets.into_iter().map(freeze_seat).collect()).await?);
            } else {
                let markets = client.read(&GetMarkets {}, options).await?.value;
                let new_markets = markets.iter().skip(catalog.markets.len()).filter(has_asset);
                for report in
                    sender.submit_together(new_markets.map(|market| freeze_seat(market.id)).collect()).await?
                {
                    reports.extend(report.discard_failure(Code::NoSeat, &sender.state));
                }
            }
        }
        let mut result = Ok(());
        for report in reports {
            result = result.and(report.print_outcome(client, catalog, &sender.state, output).await);
        }
        if let Some(slot) = slot.filter(|_| !skipped_markets.is_empty()) {
            result = result.and(confirm_frozen_deposits(client, wallet, asset, &skipped_markets, slot).await);
        }
        result
    }
}

fn parse_symbol(text: &str) -> Result<[u8; 16], &'static str> {
    let mut symbol = [0; 16];
    let is_valid =
        !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit());
    let prefix = symbol
        .get_mut(..text.len())
        .filter(|_| is_valid)
        .ok_or("expected 1 to 16 characters of A-Z and 0-9")?;
    prefix.copy_from_slice(text.as_bytes());
    Ok(symbol)
}

pub fn run_command(Arguments { command, network }: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(async {
        match command {
            Command::List => {
                let catalog = Catalog::read(&network.connect_client().await?).await?;
                let rows = catalog.assets.iter().map(|asset| {
                    let supply = format_amount(asset.supply, asset.decimals);
                    [
                        asset.id.to_string(),
                        format!("{}{}", asset.symbol, if asset.is_freezable { " (freezable)" } else { "" }),
                        asset.decimals.to_string(),
                        catalog.format_wallet(asset.issuer),
                        supply,
                    ]
                });
                output.print_result(&catalog.assets, || {
                    format_table([">ID", "SYMBOL", ">DECIMALS", ">ISSUER", ">SUPPLY"], rows)
                })
            }
            Command::Create { symbol, decimals, issuer, freezable, signer } => {
                let sender = signer.open_sender(&network).await?;
                let name = mesa_api::encoding::decode_symbol(&symbol);
                ensure!(
                    sender.catalog.assets.iter().all(|asset| asset.symbol != name),
                    "asset {name} already exists"
                );
                issuer.iter().try_for_each(|name| sender.id_policy.check_argument(*name))?;
                let issuer = sender.select_wallet(issuer).await?;
                let instruction = match freezable {
                    true => Instruction::CreateFreezableAsset { issuer, decimals, symbol },
                    false => Instruction::CreateAsset { issuer, decimals, symbol },
                };
                sender.execute_instruction(instruction, output).await
            }
            Command::Freeze(arguments) => arguments.set_frozen(true, &network, output).await,
            Command::Unfreeze(arguments) => arguments.set_frozen(false, &network, output).await,
            Command::Mint { to, funds, signer } => {
                let sender = signer.open_sender(&network).await?;
                let (asset, amount) = funds.resolve_funds(&sender.catalog)?;
                to.iter().try_for_each(|name| sender.id_policy.check_argument(*name))?;
                let account =
                    find_verified_account(sender.get_client(), sender.select_wallet(to).await?, asset)
                        .await?
                        .id;
                sender
                    .execute_instruction(Instruction::Mint { asset: asset.id, account, amount }, output)
                    .await
            }
            Command::Burn { funds, signer } => {
                let sender = signer.open_sender(&network).await?;
                let (asset, amount) = funds.resolve_funds(&sender.catalog)?;
                let account = sender.find_own_account(asset).await?;
                sender
                    .execute_instruction(Instruction::Burn { asset: asset.id, account, amount }, output)
                    .await
            }
        }
    })
}
