//! `mesa market`: lists and creates markets.

use anyhow::Context;
use mesa_types::Instruction;

use crate::output::OutputFormat;
use crate::wallet::catalog::{Catalog, parse_positive_amount};
use crate::wallet::format::format_table;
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
    /// List the markets.
    List,
    /// Create a market. The sender must be the operator.
    Create {
        /// The two assets, such as EUR/USD.
        #[arg(value_name = "BASE/QUOTE")]
        pair: String,
        /// The amount of the base asset in one lot.
        #[arg(long)]
        lot_size: String,
        /// The step of the price per lot, in the quote asset.
        #[arg(long)]
        tick_size: String,
        #[command(flatten)]
        signer: SignerArguments,
    },
    /// Let a market accept orders, or only cancellations. The sender must be the operator.
    SetStatus {
        /// BASE/QUOTE or an id.
        market: String,
        #[arg(value_enum)]
        status: Status,
        #[command(flatten)]
        signer: SignerArguments,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Status {
    Active,
    CancelOnly,
}

pub fn run_command(Arguments { command, network }: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(async {
        match command {
            Command::List => {
                let catalog = Catalog::read_verified(&network.connect_client().await?).await?;
                let rows = catalog.markets.iter().map(|market| {
                    let lot = catalog.format_funds(market.base_asset, market.lot_size);
                    let tick = catalog.format_funds(market.quote_asset, market.tick_size);
                    let status = if market.is_cancel_only { "cancel-only" } else { "active" };
                    [market.id.to_string(), catalog.format_market_name(market), lot, tick, status.into()]
                });
                output.print_result(&catalog.markets, || {
                    format_table([">ID", "MARKET", ">LOT", ">TICK", "STATUS"], rows)
                })
            }
            Command::SetStatus { market, status, signer } => {
                let sender = signer.open_sender(&network).await?;
                let (market, is_cancel_only) =
                    (sender.catalog.find_market(&market)?.id, status == Status::CancelOnly);
                sender
                    .execute_instruction(Instruction::SetMarketStatus { market, is_cancel_only }, output)
                    .await
            }
            Command::Create { pair, lot_size, tick_size, signer } => {
                let (base, quote) = pair
                    .split_once('/')
                    .with_context(|| format!("market is {pair:?}, expected BASE/QUOTE"))?;
                let sender = signer.open_sender(&network).await?;
                let (base, quote) =
                    (sender.catalog.find_asset(Some(base))?, sender.catalog.find_asset(Some(quote))?);
                let instruction = Instruction::CreateMarket {
                    base_asset: base.id,
                    quote_asset: quote.id,
                    tick_size: parse_positive_amount(&tick_size, quote).context("--tick-size is invalid")?,
                    lot_size: parse_positive_amount(&lot_size, base).context("--lot-size is invalid")?,
                };
                sender.execute_instruction(instruction, output).await
            }
        }
    })
}
