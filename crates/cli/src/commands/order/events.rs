//! `mesa order events`: prints a wallet's order events.

use std::time::Duration;

use mesa_api::methods::GetWallet;
use mesa_api::{Commitment, MarketSeat, Notification, Topic, Update};
use mesa_client::{ClientError, Cursor};
use mesa_types::{BlockId, ChainId, MarketId};

use crate::output::{OutputFormat, print_diagnostic};
use crate::wallet::catalog::Catalog;
use crate::wallet::format::{escape_for_terminal, format_name};
use crate::wallet::keys::OwnerArguments;
use crate::wallet::network::CommitmentArgument;

/// After SIGINT or SIGTERM, the time to print the cursor. A full output pipe can prevent that.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct EventArguments {
    #[command(flatten)]
    owner: OwnerArguments,
    /// Print the events of the blocks above this height. Without it, --follow starts with the resting orders.
    #[arg(long, required_unless_present = "follow")]
    after_height: Option<u64>,
    /// The chain that --after-height belongs to. A successor chain requires it for a height above 0.
    #[arg(long, requires = "after_height", value_name = "HEX")]
    after_chain: Option<ChainId>,
    /// Has no effect. Stored cursors may contain it.
    #[arg(long, requires = "after_height", hide = true)]
    after_slot: Option<u64>,
    /// The block at --after-height. An ended chain requires it for its last heights.
    #[arg(long, requires = "after_height", value_name = "HEX")]
    after_block: Option<BlockId>,
    /// Wait for new events instead of ending at the latest block.
    #[arg(long)]
    follow: bool,
    /// The commitment of the printed blocks.
    #[arg(long, value_enum, default_value = "confirmed")]
    commitment: CommitmentArgument,
}

/// A line of JSON output. Its height and chain id are a cursor.
#[derive(serde::Serialize)]
#[serde(rename_all = "camelCase")]
struct EventLine<'a> {
    #[serde(flatten)]
    notification: &'a Notification,
    chain_id: ChainId,
}

impl super::Arguments {
    pub(super) async fn print_events(
        &self,
        arguments: &EventArguments,
        output: OutputFormat,
    ) -> anyhow::Result<()> {
        let client = self.network.connect_for_history().await?;
        let wallet = arguments.owner.resolve_wallet(&client).await?;
        let mut catalog = Catalog::read(&client).await?;
        let market =
            self.market.as_ref().map(|name| catalog.find_market(name).map(|market| market.id)).transpose()?;
        let commitment = Commitment::from(arguments.commitment);
        let last_height = client.read(&GetWallet { wallet }, commitment.into()).await?.context.height;
        let chain_id = client.get_genesis().chain_id;
        let mut cursor = arguments.after_height.map(|height| Cursor {
            height,
            chain_id: arguments.after_chain,
            block_id: arguments.after_block,
        });
        let mut subscription = client.subscribe_after(Topic::Orders { wallet }, commitment, cursor).await?;
        let print_notifications = async {
            let mut is_interrupted = false;
            while arguments.follow || cursor.is_none_or(|cursor| cursor.height < last_height) {
                let mut notification = match subscription.receive_notification().await {
                    Err(error) if arguments.follow && is_outage(&error) => {
                        if !std::mem::replace(&mut is_interrupted, true) {
                            print_diagnostic(format_args!("warning: waiting for a validator: {error}"));
                        }
                        continue;
                    }
                    result => result?,
                };
                is_interrupted = false;
                if let Some(highest_market) = retain_market(&mut notification.update, market) {
                    if highest_market.to_index() >= catalog.markets.len() {
                        // Without it, the events show the market's id and minor units.
                        catalog = Catalog::read(&client).await.unwrap_or(catalog);
                    }
                    let line = EventLine { notification: &notification, chain_id };
                    output.print_result(&line, || format_notification(&catalog, &notification))?;
                }
                cursor = subscription.get_block_cursor();
            }
            Ok(())
        };
        let (signal_sender, signal) = tokio::sync::oneshot::channel();
        if arguments.follow {
            mesa_testnet::handle_interrupt(move || {
                let _ = signal_sender.send(());
                std::thread::sleep(EXIT_TIMEOUT);
                std::process::exit(1)
            })?;
        }
        let result = tokio::select! {
            result = print_notifications => result,
            Ok(()) = signal => Ok(()),
        };
        if let Some(Cursor { height, block_id, .. }) = cursor {
            let block_option = block_id.map(|id| format!(" --after-block {id}")).unwrap_or_default();
            eprintln!("To continue, pass --after-height {height} --after-chain {chain_id}{block_option}");
        }
        result
    }
}

/// Whether the subscription may continue after `error` once the validators are available.
fn is_outage(error: &ClientError) -> bool {
    match error {
        ClientError::WrongChain { .. } => false,
        ClientError::Rpc(cause) if cause.data.pruned_timestamp_ms.is_some() => !error.is_history_gap(),
        _ => error.is_retryable() && !error.is_contradiction(),
    }
}

/// Removes the items outside `market`, if that is given. Returns the highest market of the remaining ones.
fn retain_market(update: &mut Update, market: Option<MarketId>) -> Option<MarketId> {
    let is_selected = |id| market.is_none_or(|market| market == id);
    match update {
        Update::OrdersSnapshot { seats } => {
            seats.retain(|item| is_selected(item.market) && !item.seat.orders.is_empty());
            seats.iter().map(|item| item.market).max()
        }
        Update::Orders { events } => {
            events.retain(|event| is_selected(event.market));
            events.iter().map(|event| event.market).max()
        }
        _ => None,
    }
}

fn format_notification(catalog: &Catalog, notification: &Notification) -> String {
    let format_line = |market: MarketId, id: u64, kind: &str, side, quantity: u64, price: u64| {
        let (market, price) = match catalog.markets.get(market.to_index()) {
            Some(info) => (catalog.format_market_name(info), catalog.format_funds(info.quote_asset, price)),
            None => (format!("market {market}"), format!("{price} minor units")),
        };
        let (height, side) = (notification.context.height, format_name(&side));
        format!("{height}  {market}  order {id}  {kind}: {side} {quantity} at {price}")
    };
    let mut lines = Vec::new();
    match &notification.update {
        Update::OrdersSnapshot { seats } => {
            for MarketSeat { market, seat } in seats {
                lines.extend(seat.orders.iter().map(|order| {
                    format_line(
                        *market,
                        order.client_order_id,
                        "resting",
                        order.side,
                        order.quantity,
                        order.price,
                    )
                }));
            }
        }
        Update::Orders { events } => lines.extend(events.iter().map(|event| {
            let cause = event.cause.as_ref().map_or(String::new(), |cause| format!(" ({cause})"));
            let kind = format_name(&event.kind) + &escape_for_terminal(&cause);
            let line = format_line(
                event.market,
                event.client_order_id,
                &kind,
                event.side,
                event.quantity,
                event.price,
            );
            format!("{line}, {} remaining", event.remaining)
        })),
        _ => {}
    }
    lines.join("\n")
}
