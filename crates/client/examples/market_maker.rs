//! Quotes ACME/USD as carol on `mesa cluster`, around the price of its last fill. If the process stops, the chain
//! cancels its quotes within 5 seconds.
//!
//! Usage: `market_maker [DATA_DIRECTORY [RPC_ADDRESS...]]`. A private node needs `MESA_TRUST_NODE=true`.
//!
//! Trade against it with `mesa order place --key bob --side buy --quantity 2 --price 101 --ioc`.

use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use mesa_client::api::methods::{GetOrders, GetWallet};
use mesa_client::api::{Commitment, DEFAULT_RPC_ADDRESS, OrderUpdate, OrderUpdateKind, Topic, Update};
use mesa_client::{Client, ClientOptions, Wallet};
use mesa_crypto::KeyFile;
use mesa_types::{AssetId, Instruction, MarketId, Quote, ShortList, Side};
use tokio::time::{Instant, timeout_at};

const MARKET: MarketId = MarketId(0);
/// 1,000 ACME and 100,000.00 USD.
const DEPOSITS: [(AssetId, u64); 2] = [(AssetId(2), 1_000), (AssetId::FEE, 10_000_000)];
const HALF_SPREAD: u64 = 25;
const CANCEL_DELAY: Duration = Duration::from_secs(5);

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let directory = std::env::args().nth(1).unwrap_or("mesa-data".into());
    let mut addresses: Vec<_> = std::env::args().skip(2).collect();
    addresses.extend(addresses.is_empty().then(|| DEFAULT_RPC_ADDRESS.into()));
    let carol = KeyFile::read(&Path::new(&directory).join("wallets/carol.json"))?;
    let trusts_node = std::env::var("MESA_TRUST_NODE").is_ok_and(|value| value == "true");
    // A delayed round expires before the scheduled cancel, instead of quoting old prices.
    let options =
        ClientOptions { transaction_lifetime: CANCEL_DELAY / 2, trusts_node, ..ClientOptions::default() };
    let client = Client::connect(&addresses, options).await?;
    let wallet =
        Wallet::open(client.clone(), carol.wallet.context("the key has no wallet")?, carol.key).await?;

    // A production maker deposits with its main key, and quotes with a trade key that cannot withdraw.
    if client.call(&GetOrders { market: MARKET, wallet: wallet.get_id() }).await?.value.is_none() {
        let info = client.call(&GetWallet { wallet: wallet.get_id() }).await?.value;
        for (asset, amount) in DEPOSITS {
            let account = info.find_account(asset).context("the wallet has no account in the asset")?.id;
            let outcome = wallet
                .execute_instruction(
                    Instruction::Deposit { market: MARKET, account, amount },
                    Commitment::Confirmed,
                )
                .await?;
            println!("Deposit of asset {asset}: {outcome}");
        }
    }

    let mut subscription =
        client.subscribe(Topic::Orders { wallet: wallet.get_id() }, Commitment::Confirmed, None).await?;
    let mut middle_price: u64 = 10_000;
    loop {
        let quotes = ShortList::try_from_iter([
            Quote {
                client_order_id: 1,
                side: Side::Buy,
                price: middle_price.saturating_sub(HALF_SPREAD),
                quantity: 10,
            },
            Quote { client_order_id: 2, side: Side::Sell, price: middle_price + HALF_SPREAD, quantity: 10 },
        ])?;

        let instructions = [
            mesa_client::build_scheduled_cancel(MARKET, client.estimate_expiry_after(CANCEL_DELAY).await?),
            Instruction::ReplaceQuotes { market: MARKET, quotes },
        ];
        let transactions = wallet.sign_instructions(instructions).await?;
        let outcomes = wallet.submit_transactions(&transactions, Commitment::Confirmed).await?;
        println!("Quotes around {middle_price}: {}", outcomes[1]);

        let (quoted_price, refresh_time) = (middle_price, Instant::now() + CANCEL_DELAY / 5);
        while middle_price == quoted_price
            && let Ok(notification) = timeout_at(refresh_time, subscription.receive_notification()).await
        {
            let Update::Orders { events } = notification?.update else { continue };
            for OrderUpdate { kind, cause, side, price, quantity, .. } in events {
                println!("{kind:?} {side:?} {quantity} at {price} {}", cause.unwrap_or_default());
                if kind == OrderUpdateKind::MakerFill {
                    middle_price = price;
                }
            }
        }
    }
}
