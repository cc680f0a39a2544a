//! `mesa order`: trades on an order book. Quantities count lots, and a price is the quote asset per lot.

mod events;

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use mesa_api::methods::{GetBook, GetOrders};
use mesa_api::{MarketInfo, PriceLevel};
use mesa_types::{Expiry, Funding, Instruction, Quote, SelfTrade, ShortList, Side, Slot, TimeInForce};

use crate::output::OutputFormat;
use crate::wallet::amount::{format_amount, parse_amount};
use crate::wallet::arguments::parse_duration;
use crate::wallet::catalog::{Catalog, FundsArguments};
use crate::wallet::format::{format_expiry, format_name, format_table};
use crate::wallet::keys::OwnerArguments;
use crate::wallet::network::NetworkArguments;
use crate::wallet::run_future;
use crate::wallet::sender::{Sender, SignerArguments};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// BASE/QUOTE or an id. It may be omitted if the chain has one market.
    #[arg(long, global = true, env = "MESA_MARKET")]
    market: Option<String>,
    #[command(flatten)]
    network: NetworkArguments,
}

/// A subcommand's own arguments with the sender's.
#[derive(clap::Args)]
struct Signed<T: clap::Args> {
    #[command(flatten)]
    arguments: T,
    #[command(flatten)]
    signer: SignerArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Move funds into the market, where they back orders.
    Deposit(Signed<FundsArguments>),
    /// Move free funds out of the market.
    Withdraw(Signed<FundsArguments>),
    /// Place a limit order.
    Place(Signed<PlaceArguments>),
    /// Trade a fill-or-kill order and make a payment. Either both apply or neither does.
    Convert(Signed<ConvertArguments>),
    /// Lower the quantity of a resting order. It keeps its time priority.
    Reduce(Signed<ReduceArguments>),
    /// Cancel one order, or all.
    Cancel(Signed<CancelArguments>),
    /// Atomically replace all of the sender's orders with post-only quotes.
    Replace(Signed<ReplaceArguments>),
    /// Cancel all of the sender's orders after a delay, unless this is repeated first.
    ScheduleCancel(Signed<ScheduleArguments>),
    /// Show the best price levels.
    Book {
        /// The number of levels per side.
        #[arg(long, default_value = "10")]
        depth: u32,
    },
    /// Show a wallet's deposit and resting orders.
    List(OwnerArguments),
    /// Print the events of a wallet's orders, in all markets unless --market is given.
    Events(events::EventArguments),
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum SideArgument {
    Buy,
    Sell,
}

#[derive(clap::Args)]
struct QuoteArguments {
    #[arg(long, value_enum)]
    side: SideArgument,
    /// The number of lots.
    #[arg(long)]
    quantity: u64,
    /// The limit price per lot, such as 101.25.
    #[arg(long)]
    price: String,
}

#[derive(clap::Args)]
struct ConvertArguments {
    #[command(flatten)]
    quote: QuoteArguments,
    #[command(flatten)]
    payment: super::transfer::PaymentArguments,
}

#[derive(clap::Args)]
struct PlaceArguments {
    #[command(flatten)]
    quote: QuoteArguments,
    /// Fill what is possible now and discard the rest. It is paid from the wallet's accounts and needs no deposit.
    #[arg(long, group = "immediate")]
    ioc: bool,
    /// Like --ioc, but fail unless the whole quantity is filled.
    #[arg(long, group = "immediate")]
    fok: bool,
    /// Cancel what still rests after this long, such as 30s.
    #[arg(long, value_parser = parse_duration, conflicts_with = "immediate")]
    expires_in: Option<Duration>,
    /// Pay an --ioc or --fok order from the deposit instead, as a trade key must.
    #[arg(long, requires = "immediate")]
    from_deposit: bool,
    /// Fail instead of taking liquidity.
    #[arg(long, conflicts_with = "immediate")]
    post_only: bool,
    /// On meeting the sender's own order, discard this one instead of cancelling that one.
    #[arg(long)]
    cancel_taking: bool,
    /// The id by which to cancel the order. The default is the Unix time in microseconds.
    #[arg(long)]
    id: Option<u64>,
}

#[derive(clap::Args)]
struct ReduceArguments {
    /// The order's id.
    #[arg(long)]
    id: u64,
    /// The most lots that remain. An order with no more than these is unchanged.
    #[arg(long)]
    remaining: u64,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct CancelArguments {
    /// The order's id.
    #[arg(long)]
    id: Option<u64>,
    /// Cancel all of the sender's orders in the market.
    #[arg(long)]
    all: bool,
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
struct ReplaceArguments {
    /// A buy quote, such as 10@99.50. Repeat it for more levels.
    #[arg(long, value_name = "QUANTITY@PRICE")]
    bid: Vec<String>,
    /// A sell quote. Repeat it for more levels.
    #[arg(long, value_name = "QUANTITY@PRICE")]
    ask: Vec<String>,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct ScheduleArguments {
    /// The delay, such as 30s.
    #[arg(long, value_parser = parse_duration)]
    after: Option<Duration>,
    /// Remove the scheduled cancellation.
    #[arg(long)]
    clear: bool,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(async {
        match &arguments.command {
            Command::Deposit(signed) => {
                arguments
                    .execute_order(signed, output, async |funds, sender, market| {
                        let (account, amount) = resolve_market_funds(funds, sender, market).await?;
                        Ok(Instruction::Deposit { market: market.id, account, amount })
                    })
                    .await
            }
            Command::Withdraw(signed) => {
                arguments
                    .execute_order(signed, output, async |funds, sender, market| {
                        let (account, amount) = resolve_market_funds(funds, sender, market).await?;
                        Ok(Instruction::Withdraw { market: market.id, account, amount })
                    })
                    .await
            }
            Command::Place(signed) => arguments.execute_order(signed, output, build_order).await,
            Command::Convert(signed) => arguments.execute_order(signed, output, build_conversion).await,
            Command::Reduce(signed) => arguments.execute_order(signed, output, build_reduction).await,
            Command::Cancel(signed) => arguments.execute_order(signed, output, build_cancellation).await,
            Command::Replace(signed) => arguments.execute_order(signed, output, build_replacement).await,
            Command::ScheduleCancel(signed) => arguments.execute_order(signed, output, build_schedule).await,
            Command::Book { depth } => arguments.show_book(*depth, output).await,
            Command::List(owner) => arguments.show_orders(owner, output).await,
            Command::Events(events) => arguments.print_events(events, output).await,
        }
    })
}

impl Arguments {
    fn select_market<'a>(&self, catalog: &'a Catalog) -> anyhow::Result<&'a MarketInfo> {
        match (&self.market, &catalog.markets[..]) {
            (Some(name), _) => catalog.find_market(name),
            (None, [market]) => Ok(market),
            (None, markets) => bail!("the chain has {} markets; select one with --market", markets.len()),
        }
    }

    async fn execute_order<T: clap::Args>(
        &self,
        signed: &Signed<T>,
        output: OutputFormat,
        build_instruction: impl AsyncFn(&T, &Sender, &MarketInfo) -> anyhow::Result<Instruction>,
    ) -> anyhow::Result<()> {
        let sender = signed.signer.open_sender(&self.network).await?;
        let instruction =
            build_instruction(&signed.arguments, &sender, self.select_market(&sender.catalog)?).await?;
        sender.execute_instruction(instruction, output).await
    }

    async fn show_book(&self, depth: u32, output: OutputFormat) -> anyhow::Result<()> {
        let client = self.network.connect_client().await?;
        let catalog = Catalog::read(&client).await?;
        let market = self.select_market(&catalog)?;
        let decimals = catalog.get_asset(market.quote_asset)?.decimals;
        let method = GetBook { market: market.id, depth: Some(depth) };
        let response = client.read(&method, mesa_api::ReadOptions::CONFIRMED).await?;
        output.print_result(&response, || {
            let build_row = |side: &str, level: &PriceLevel| {
                [side.to_owned(), format_amount(level.price, decimals), level.quantity.to_string()]
            };
            let asks = response.value.asks.iter().rev().map(|level| build_row("ask", level));
            let rows = asks.chain(response.value.bids.iter().map(|level| build_row("bid", level)));
            let (name, lot) = (
                catalog.format_market_name(market),
                catalog.format_funds(market.base_asset, market.lot_size),
            );
            format!(
                "{name} in lots of {lot}, slot {}\n{}",
                response.context.slot,
                format_table(["SIDE", ">PRICE", ">LOTS"], rows)
            )
        })
    }

    async fn show_orders(&self, owner: &OwnerArguments, output: OutputFormat) -> anyhow::Result<()> {
        let client = self.network.connect_client().await?;
        let wallet = owner.resolve_wallet(&client).await?;
        let catalog = Catalog::read(&client).await?;
        let market = self.select_market(&catalog)?;
        let decimals = catalog.get_asset(market.quote_asset)?.decimals;
        let response =
            client.read(&GetOrders { market: market.id, wallet }, mesa_api::ReadOptions::CONFIRMED).await?;
        output.print_result(&response, || {
            let Some(seat) = &response.value else {
                return format!(
                    "Wallet {} has no deposit in {}",
                    catalog.format_wallet(wallet),
                    catalog.format_market_name(market)
                );
            };
            let format_pair = |base, quote| {
                format!(
                    "{}, {}",
                    catalog.format_funds(market.base_asset, base),
                    catalog.format_funds(market.quote_asset, quote)
                )
            };
            let cancel = seat.cancel_at_ms.map(Expiry::Deadline).or(seat.cancel_at_slot.map(Expiry::Slot));
            let has_expiry = seat.orders.iter().any(|order| get_order_expiry(order).is_some());
            let rows = seat.orders.iter().map(|order| {
                [
                    order.client_order_id.to_string(),
                    format_name(&order.side),
                    format_amount(order.price, decimals),
                    order.quantity.to_string(),
                    get_order_expiry(order).map_or(String::new(), format_expiry),
                ]
            });
            format!(
                "Free: {}\nLocked: {}\n{}{}{}",
                format_pair(seat.base_free, seat.quote_free),
                format_pair(seat.base_locked, seat.quote_locked),
                if seat.is_base_frozen || seat.is_quote_frozen {
                    "An issuer has frozen this deposit\n"
                } else {
                    ""
                },
                cancel.map_or(String::new(), |expiry| format!(
                    "From {}, all orders are cancelled until the schedule is renewed or cleared\n",
                    format_expiry(expiry)
                )),
                format_table(
                    [">ID", "SIDE", ">PRICE", ">LOTS", if has_expiry { "EXPIRY" } else { "" }],
                    rows
                )
            )
        })
    }
}

fn get_order_expiry(order: &mesa_api::OrderInfo) -> Option<Expiry> {
    order.deadline_ms.map(Expiry::Deadline).or(order.expiry_slot.map(Expiry::Slot))
}

async fn resolve_market_funds(
    funds: &FundsArguments,
    sender: &Sender,
    market: &MarketInfo,
) -> anyhow::Result<(mesa_types::AccountId, u64)> {
    let (asset, amount) = funds.resolve_funds(&sender.catalog)?;
    let name = sender.catalog.format_market_name(market);
    ensure!(
        [market.base_asset, market.quote_asset].contains(&asset.id),
        "asset is {}, expected an asset of {name}",
        asset.symbol
    );
    Ok((sender.find_own_account(asset).await?, amount))
}

fn parse_price(text: &str, catalog: &Catalog, market: &MarketInfo) -> anyhow::Result<u64> {
    let decimals = catalog.get_asset(market.quote_asset)?.decimals;
    let price = parse_amount(text, decimals).context("price is invalid")?;
    let tick = format_amount(market.tick_size, decimals);
    ensure!(
        price > 0 && price.is_multiple_of(market.tick_size),
        "price is {text}, expected a positive multiple of {tick}"
    );
    Ok(price)
}

fn generate_order_id() -> u64 {
    jiff::Timestamp::now().as_microsecond().unsigned_abs()
}

fn build_quote(
    order: &QuoteArguments,
    id: Option<u64>,
    sender: &Sender,
    market: &MarketInfo,
) -> anyhow::Result<Quote> {
    ensure!(order.quantity > 0, "quantity is 0, expected at least 1");
    Ok(Quote {
        client_order_id: id.unwrap_or_else(generate_order_id),
        side: if matches!(order.side, SideArgument::Buy) { Side::Buy } else { Side::Sell },
        price: parse_price(&order.price, &sender.catalog, market)?,
        quantity: order.quantity,
    })
}

async fn find_funding_accounts(sender: &Sender, market: &MarketInfo) -> anyhow::Result<Funding> {
    let find_account = async |asset| sender.find_own_account(sender.catalog.get_asset(asset)?).await;
    Ok(Funding::Accounts {
        base_account: find_account(market.base_asset).await?,
        quote_account: find_account(market.quote_asset).await?,
    })
}

async fn build_conversion(
    ConvertArguments { quote, payment }: &ConvertArguments,
    sender: &Sender,
    market: &MarketInfo,
) -> anyhow::Result<Instruction> {
    // The order never rests. A fixed id lets a repeated command be recognized while the first is unresolved.
    let order = Instruction::PlaceOrder {
        market: market.id,
        quote: build_quote(quote, Some(0), sender, market)?,
        time_in_force: TimeInForce::Fok,
        self_trade: SelfTrade::default(),
        funding: find_funding_accounts(sender, market).await?,
    };
    let transfer = Instruction::Transfer {
        leg: payment.resolve_leg(sender).await?,
        reference: payment.reference.clone(),
    };
    Ok(Instruction::build_atomic_batch([order, transfer])?)
}

async fn build_order(
    order: &PlaceArguments,
    sender: &Sender,
    market: &MarketInfo,
) -> anyhow::Result<Instruction> {
    let quote = build_quote(&order.quote, order.id, sender, market)?;
    let funding = if (order.ioc || order.fok) && !order.from_deposit {
        find_funding_accounts(sender, market).await?
    } else {
        Funding::Seat
    };
    let time_in_force = match (order.ioc, order.fok, order.post_only) {
        (true, ..) => TimeInForce::Ioc,
        (_, true, _) => TimeInForce::Fok,
        (.., true) => TimeInForce::PostOnly,
        _ => TimeInForce::Gtc,
    };
    let self_trade = if order.cancel_taking { SelfTrade::CancelTaking } else { SelfTrade::CancelResting };
    let Some(lifetime) = order.expires_in else {
        return Ok(Instruction::PlaceOrder { market: market.id, quote, time_in_force, self_trade, funding });
    };
    let expiry = sender.get_client().estimate_expiry_after(lifetime).await?;
    Ok(mesa_client::build_expiring_order(market.id, quote, time_in_force, self_trade, expiry))
}

async fn build_reduction(
    reduce: &ReduceArguments,
    _: &Sender,
    market: &MarketInfo,
) -> anyhow::Result<Instruction> {
    ensure!(
        reduce.remaining > 0,
        "--remaining is 0, expected at least 1; `mesa order cancel` removes an order"
    );
    Ok(Instruction::ReduceOrder { market: market.id, client_order_id: reduce.id, quantity: reduce.remaining })
}

async fn build_cancellation(
    cancel: &CancelArguments,
    _: &Sender,
    market: &MarketInfo,
) -> anyhow::Result<Instruction> {
    Ok(match cancel.id {
        Some(client_order_id) => Instruction::CancelOrder { market: market.id, client_order_id },
        None => Instruction::ReplaceQuotes { market: market.id, quotes: ShortList::default() },
    })
}

async fn build_replacement(
    replace: &ReplaceArguments,
    sender: &Sender,
    market: &MarketInfo,
) -> anyhow::Result<Instruction> {
    let bids = replace.bid.iter().map(|text| (Side::Buy, text));
    let levels = bids.chain(replace.ask.iter().map(|text| (Side::Sell, text)));
    let method = GetOrders { market: market.id, wallet: sender.wallet.get_id() };
    let seat = sender.get_client().read(&method, mesa_api::ReadOptions::CONFIRMED).await?.value;
    let mut orders = seat.map(|seat| seat.orders).unwrap_or_default();
    let quotes = (generate_order_id()..).zip(levels).map(|(new_id, (side, text))| {
        let fields = text.split_once('@').and_then(|(quantity, price)| Some((quantity.parse().ok()?, price)));
        let (quantity, price) =
            fields.with_context(|| format!("quote is {text:?}, expected QUANTITY@PRICE"))?;
        let price = parse_price(price, &sender.catalog, market)?;
        // A quote keeps its time priority only under the id of the resting order.
        let index = orders.iter().position(|order| {
            (order.side, order.price, order.quantity, get_order_expiry(order))
                == (side, price, quantity, None)
        });
        let client_order_id = index.map_or(new_id, |index| orders.remove(index).client_order_id);
        Ok(Quote { client_order_id, side, price, quantity })
    });
    let quotes =
        ShortList::try_from_iter(quotes.collect::<anyhow::Result<Vec<_>>>()?).context("too many quotes")?;
    Ok(Instruction::ReplaceQuotes { market: market.id, quotes })
}

async fn build_schedule(
    schedule: &ScheduleArguments,
    sender: &Sender,
    market: &MarketInfo,
) -> anyhow::Result<Instruction> {
    let expiry = match schedule.after {
        Some(delay) => sender.get_client().estimate_expiry_after(delay).await?,
        None => Slot(0).into(),
    };
    Ok(mesa_client::build_scheduled_cancel(market.id, expiry))
}
