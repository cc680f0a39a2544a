//! Measures how many reads one node serves, beside a load from `mesa bench` (`docs/benchmarking.md`).

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::ensure;
use clap::Parser;
use futures_util::future::try_join_all;
use mesa_client::api::methods::{GetBalance, GetHistory, GetPostings, GetSlot};
use mesa_client::api::{Commitment, Posting, PostingFilter, ReadOptions};
use mesa_client::{Client, ClientOptions, Connection, Cursor, StreamEvent, open_read_pipeline, open_stream};
use mesa_testnet::{StateLayout, derive_wallet_key};
use mesa_types::{AccountId, Envelope, Instruction, ShortList, Slot, TransactionBody, WalletId};
use rand::seq::IndexedRandom;
use rayon::prelude::*;

const BANK: WalletId = WalletId(0);
const FOLLOW_SECONDS: f64 = 2.0;
const SAMPLED_BLOCK_COUNT: usize = 128;
/// A page ends up to this many blocks after its sampled posting, so that pages rarely repeat.
const MAX_HEIGHT_OFFSET: u64 = 200;

#[derive(Parser)]
struct Arguments {
    /// The node's RPC address.
    address: String,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    #[arg(long, default_value_t = 64)]
    connections: u64,
    #[command(subcommand)]
    measurement: Measurement,
}

#[derive(Clone, Copy, clap::Subcommand)]
enum Measurement {
    /// Sends confirmed `getBalance` calls for random accounts, open loop.
    Balances { rate: u64, account_count: u32 },
    /// Reads the pages of up to 100 records that end shortly after random postings of the whole chain, closed loop.
    History,
    /// The same for the accounts of the latest postings, below random heights. Each seed of `mesa bench` has other busy
    /// accounts, so most of these pages are nearly empty.
    SparseHistory,
    /// Makes wallet 0 the guardian of the last wallets of a new chain.
    AddCustomers { customer_count: u32, wallet_count: u32, account_count: u64 },
    /// Lets those customers' postings accumulate, catches up with them, and then follows them.
    Postings,
}

/// Returns the latency of each read from its scheduled time.
async fn read_balances(
    address: String,
    rate: u64,
    seconds: u64,
    account_count: u32,
) -> anyhow::Result<Vec<Duration>> {
    let (mut sender, mut receiver) = open_read_pipeline::<GetBalance>(&address).await?;
    let draw_read = |id| (id, GetBalance { account: AccountId(rand::random_range(0..account_count)) });
    let reads = Vec::from_iter((0..rate * seconds).map(draw_read));
    let start_time = Instant::now() + Duration::from_secs(1);
    let get_send_time = |id: u64| start_time + Duration::from_nanos(id * 1_000_000_000 / rate);
    let send_reads = async {
        let mut unsent = &reads[..];
        while let Some((id, _)) = unsent.first() {
            tokio::time::sleep_until(get_send_time(*id).into()).await;
            let now = Instant::now();
            let (due, remainder) =
                unsent.split_at(unsent.partition_point(|read| get_send_time(read.0) <= now));
            sender.send_reads(due, ReadOptions::CONFIRMED).await?;
            unsent = remainder;
        }
        anyhow::Ok(())
    };
    let receive_responses = async {
        let mut latencies = Vec::with_capacity(reads.len());
        while latencies.len() < reads.len() {
            let (id, response) = receiver.receive_response().await?;
            ensure!(response?.value.id == reads[id as usize].1.account, "response {id} has another account");
            latencies.push(get_send_time(id).elapsed());
        }
        Ok(latencies)
    };
    Ok(tokio::try_join!(send_reads, receive_responses)?.1)
}

/// An account, and the range from which the `max_height` of its pages is drawn.
type HistoryTarget = (AccountId, RangeInclusive<u64>);

/// Returns one target per posting of some blocks, so an account is read in proportion to its activity.
async fn sample_history_targets(client: &Client, is_sparse: bool) -> anyhow::Result<Vec<HistoryTarget>> {
    let height = client.call(&GetSlot {}).await?.context.height;
    let read_block = async |after_height: u64, block_count: u64| {
        let params =
            serde_json::json!({"afterHeight": after_height, "maxHeight": after_height + block_count});
        anyhow::Ok(client.call(&serde_json::from_value::<GetPostings>(params)?).await?.value.items)
    };
    if is_sparse {
        let postings = read_block(height.saturating_sub(10), 10).await?;
        return Ok(postings.iter().map(|posting| (posting.account, height / 2..=height)).collect());
    }
    let reads = (0..SAMPLED_BLOCK_COUNT).map(|_| read_block(rand::random_range(0..height), 1));
    let postings = try_join_all(reads).await?.concat();
    let build_target = |posting: &Posting| {
        (posting.account, posting.height..=height.min(posting.height + MAX_HEIGHT_OFFSET))
    };
    Ok(postings.iter().map(build_target).collect())
}

/// Returns the latency of each record's page, and adds the number of pages to `page_count`.
async fn read_history(
    address: String,
    seconds: u64,
    targets: Arc<[HistoryTarget]>,
    page_count: Arc<AtomicU64>,
) -> anyhow::Result<Vec<Duration>> {
    let (connection, mut latencies) = (Connection::connect(&address).await?, Vec::new());
    let end_time = Instant::now() + Duration::from_secs(seconds);
    while let start_time = Instant::now()
        && start_time < end_time
    {
        let (account, heights) = targets.choose(&mut rand::rng()).expect("the chain has postings").clone();
        let request = GetHistory {
            account,
            min_height: None,
            max_height: Some(rand::random_range(heights)),
            oldest_first: false,
            cursor: None,
            limit: None,
        };
        let page = connection.read(&request, ReadOptions::CONFIRMED).await?.value;
        latencies.extend(std::iter::repeat_n(start_time.elapsed(), page.items.len()));
        page_count.fetch_add(1, Ordering::Relaxed);
    }
    Ok(latencies)
}

async fn add_customers(client: &Client, customer_count: u32, layout: StateLayout) -> anyhow::Result<()> {
    let (genesis, (mut sender, mut receiver)) =
        (client.get_genesis(), open_stream(client.get_active_address()).await?);
    let sign_transaction = |wallet: &WalletId| {
        let fee_account = layout.get_fee_account(*wallet);
        let envelope = Envelope {
            wallet: *wallet,
            nonce: 0,
            expiry: Slot(1 << 40).into(),
            fee: 1000 * genesis.min_fee,
            fee_account,
        };
        let guardians = ShortList::try_from_iter([BANK]).expect("one guardian is within the limit");
        let instruction = Instruction::SetGuardians { guardians, threshold: 1, requires_approval: false };
        let body = TransactionBody::new(envelope, ShortList::default(), instruction);
        body.encode_signed(&genesis.chain_id, |signer, id| {
            derive_wallet_key(signer).authorize_transaction(id)
        })
        .1
    };
    let customers = Vec::from_iter((layout.wallet_count - customer_count..layout.wallet_count).map(WalletId));
    for wallets in customers.chunks(10_000) {
        let transactions: Vec<_> = wallets.par_iter().map(sign_transaction).collect();
        sender.send_transactions(wallets[0].0.into(), &transactions).await?;
        let mut applied_count = 0;
        while applied_count < wallets.len() {
            match receiver.receive_event().await? {
                StreamEvent::Outcomes(outcomes) if outcomes.codes.iter().all(|code| *code == 0) => {
                    applied_count += outcomes.codes.len()
                }
                StreamEvent::Finalized(_) => {}
                event => anyhow::bail!("set_guardians ended with {:.300}", format!("{event:?}")),
            }
        }
    }
    Ok(())
}

async fn read_postings(client: &Client, seconds: u64) -> anyhow::Result<()> {
    let after_height = client.call(&GetSlot {}).await?.context.height;
    tokio::time::sleep(Duration::from_secs(seconds)).await;
    let (filter, start_time) = (PostingFilter { guardian: Some(BANK), asset: None }, Instant::now());
    let mut feed =
        client.open_posting_feed(filter, Commitment::Finalized, Cursor::from_height(after_height)).await?;
    let (tip_height, mut height, mut times_ms) = (feed.get_tip_height(), after_height, Vec::new());
    while height < tip_height {
        let batch = feed.receive_batch().await?;
        times_ms.extend(batch.postings.iter().map(|posting| posting.timestamp_ms));
        height = batch.cursor.height;
    }
    let (read_seconds, row_count) = (start_time.elapsed().as_secs_f64(), times_ms.len());
    let chain_seconds = times_ms.last().map_or(0, |last_ms| last_ms - times_ms[0]) as f64 / 1e3;
    println!(
        "postings: {row_count} rows of {chain_seconds:.1} s in {read_seconds:.2} s, {:.1} times the chain",
        chain_seconds / read_seconds
    );
    while start_time.elapsed().as_secs_f64() < read_seconds + FOLLOW_SECONDS {
        height = feed.receive_batch().await?.cursor.height;
    }
    let latest = client.read(&GetSlot {}, ReadOptions::FINALIZED.with_min_slot(Slot(0))).await?.context;
    println!("postings: {} blocks behind after following for {FOLLOW_SECONDS} s", latest.height - height);
    Ok(())
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Arguments { address, seconds, connections, measurement } = Arguments::parse();
    let client = Client::connect(&[&address], ClientOptions::default()).await?;
    let page_count = Arc::<AtomicU64>::default();
    let (name, tasks) = match measurement {
        Measurement::AddCustomers { customer_count, wallet_count, account_count } => {
            return add_customers(&client, customer_count, StateLayout::new(wallet_count, account_count)?)
                .await;
        }
        Measurement::Postings => return read_postings(&client, seconds).await,
        Measurement::Balances { rate, account_count } => {
            let start_reader =
                |_| tokio::spawn(read_balances(address.clone(), rate / connections, seconds, account_count));
            ("balances", Vec::from_iter((0..connections).map(start_reader)))
        }
        Measurement::History | Measurement::SparseHistory => {
            let is_sparse = matches!(measurement, Measurement::SparseHistory);
            let targets: Arc<[_]> = sample_history_targets(&client, is_sparse).await?.into();
            let start_reader =
                |_| tokio::spawn(read_history(address.clone(), seconds, targets.clone(), page_count.clone()));
            ("history", Vec::from_iter((0..connections).map(start_reader)))
        }
    };
    let start_time = Instant::now();
    let mut latencies = try_join_all(tasks).await?.into_iter().collect::<anyhow::Result<Vec<_>>>()?.concat();
    // Balance reads start after a second.
    let rate = latencies.len() as f64 / (start_time.elapsed().as_secs_f64() - f64::from(name == "balances"));
    latencies.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    print!("{name}: {rate:.0} per second, p50 {p50:.1?}, p99 {p99:.1?}");
    match page_count.load(Ordering::Relaxed) {
        0 => println!(),
        page_count => println!(", {:.1} records per page", latencies.len() as f64 / page_count as f64),
    }
    Ok(())
}
