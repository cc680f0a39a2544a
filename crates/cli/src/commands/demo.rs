//! `mesa demo`: starts a temporary cluster, settles payments and a trade, and prints their latencies.

use std::time::Instant;

use anyhow::{Context, ensure};
use mesa_client::api::methods::{GetBalance, GetBlock};
use mesa_client::api::{Commitment, EventInfo, ReadOptions};
use mesa_client::{Client, ClientOptions, Wallet};
use mesa_testnet::{LocalCluster, TestNetwork};
use mesa_types::{
    AccountId, Funding, Instruction, Leg, MarketId, Quote, Reference, SelfTrade, ShortList, Side, TimeInForce,
};
use serde::Serialize;

use crate::output::OutputFormat;

const MARKET: MarketId = MarketId(0);
/// The demo state's accounts: three per wallet, in USD, EUR and ACME.
const ALICE_USD: AccountId = AccountId(3);
const ALICE_ACME: AccountId = AccountId(5);
const BOB_USD: AccountId = AccountId(6);
const BOB_EUR: AccountId = AccountId(7);
const BOB_ACME: AccountId = AccountId(8);
const CAROL_USD: AccountId = AccountId(9);
const CAROL_EUR: AccountId = AccountId(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of validator processes.
    #[arg(long, value_name = "COUNT", default_value_t = 4)]
    validators: usize,
}

#[derive(Serialize)]
struct Step {
    description: &'static str,
    slot: u64,
    fill_count: usize,
    confirm_ms: f64,
    finalize_ms: f64,
}

#[derive(Serialize)]
struct Balance {
    name: &'static str,
    asset: &'static str,
    amount: String,
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    eprintln!("Starting {} validators ...", arguments.validators);
    mesa_testnet::remove_clusters_on_interrupt()?;
    let cluster =
        LocalCluster::start(std::env::current_exe()?, TestNetwork::new_local(arguments.validators))?;
    let (steps, balances) = tokio::runtime::Runtime::new()?.block_on(run_steps(&cluster))?;
    output.print_result(&serde_json::json!({"steps": steps, "balances": balances}), || {
        let mut lines = vec![format!("{:<60}{:>12}{:>12}", "", "confirmed", "finalized")];
        for Step { description, confirm_ms, finalize_ms, .. } in &steps {
            lines.push(format!("{description:<60}{confirm_ms:>9.0} ms{finalize_ms:>9.0} ms"));
        }
        lines.push("\nFinalized balances, after a fee of 0.01 USD per transaction:".to_owned());
        lines.extend(
            balances.iter().map(|Balance { name, asset, amount }| format!("  {name:<6}{amount:>12} {asset}")),
        );
        lines.join("\n")
    })
}

async fn run_steps(cluster: &LocalCluster) -> anyhow::Result<(Vec<Step>, Vec<Balance>)> {
    let client = Client::connect(&cluster.list_rpc_addresses(), ClientOptions::default()).await?;
    let open_wallet = async |name| {
        let key_file = cluster.get_directory().read_wallet(name)?;
        let id = key_file.wallet.context("the demo key file has no wallet id")?;
        anyhow::Ok(Wallet::open(client.clone(), id, key_file.key).await?)
    };
    let (alice, bob) = (open_wallet("alice").await?, open_wallet("bob").await?);
    let transfer = Instruction::Transfer {
        leg: Leg { from: ALICE_USD, to: BOB_USD, amount: 12_550 },
        reference: Reference::try_from_iter(*b"invoice 1042")?,
    };
    let legs = [
        Leg { from: BOB_USD, to: CAROL_USD, amount: 4_000 },
        Leg { from: BOB_EUR, to: CAROL_EUR, amount: 2_500 },
    ];
    let settlement =
        Instruction::Settle { legs: ShortList::try_from_iter(legs)?, reference: Reference::default() };
    let deposit = Instruction::Deposit { market: MARKET, account: BOB_ACME, amount: 100 };
    let build_order = |side, quantity, time_in_force, funding| Instruction::PlaceOrder {
        market: MARKET,
        quote: Quote { client_order_id: 1, side, price: 2_500, quantity },
        time_in_force,
        self_trade: SelfTrade::default(),
        funding,
    };
    let sell_order = build_order(Side::Sell, 100, TimeInForce::Gtc, Funding::Seat);
    let funding = Funding::Accounts { base_account: ALICE_ACME, quote_account: ALICE_USD };
    let buy_order = build_order(Side::Buy, 40, TimeInForce::Ioc, funding);
    let mut steps = Vec::new();
    for (description, wallet, instruction) in [
        ("Alice pays Bob 125.50 USD", &alice, transfer),
        ("Bob pays Carol 40.00 USD and 25.00 EUR atomically", &bob, settlement),
        ("Bob deposits 100 ACME in the ACME/USD market", &bob, deposit),
        ("Bob offers 100 ACME at 25.00 USD", &bob, sell_order),
        ("Alice buys 40 ACME from Bob", &alice, buy_order),
    ] {
        steps.push(run_step(description, wallet, instruction).await?);
    }
    let fill_count: usize = steps.iter().map(|step| step.fill_count).sum();
    ensure!(fill_count == 1, "the orders produced {fill_count} fills, expected 1");
    let mut balances = Vec::new();
    for (name, asset, account) in [
        ("Alice", "USD", ALICE_USD),
        ("Alice", "ACME", ALICE_ACME),
        ("Bob", "USD", BOB_USD),
        ("Carol", "USD", CAROL_USD),
        ("Carol", "EUR", CAROL_EUR),
    ] {
        let balance = client.read(&GetBalance { account }, ReadOptions::FINALIZED).await?.value.balance;
        let amount = if asset == "ACME" {
            balance.to_string()
        } else {
            format!("{}.{:02}", balance / 100, balance % 100)
        };
        balances.push(Balance { name, asset, amount });
    }
    Ok((steps, balances))
}

async fn run_step(
    description: &'static str,
    wallet: &Wallet,
    instruction: Instruction,
) -> anyhow::Result<Step> {
    let transactions = wallet.sign_instructions([instruction]).await?;
    let start_time = Instant::now();
    let get_elapsed_ms = || start_time.elapsed().as_micros() as f64 / 1e3;
    let outcome = wallet.submit_transactions(&transactions, Commitment::Confirmed).await?.remove(0);
    let confirm_ms = get_elapsed_ms();
    let record =
        outcome.get_applied().with_context(|| format!("{description}: the transaction {outcome}"))?;
    let options = ReadOptions::FINALIZED.with_min_slot(record.slot);
    wallet.get_client().read(&GetBlock { height: Some(record.height) }, options).await?;
    let fill_count =
        record.receipt.events.iter().filter(|event| matches!(event, EventInfo::Fill { .. })).count();
    Ok(Step { description, slot: record.slot.0, fill_count, confirm_ms, finalize_ms: get_elapsed_ms() })
}
