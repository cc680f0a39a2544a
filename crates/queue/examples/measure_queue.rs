//! Measures the latency to a finalized outcome of payments from alice to bob on `mesa cluster`, at a fixed rate.
//!
//! Usage: `measure_queue DATA_DIRECTORY RPC_ADDRESSES STORE WORKER_COUNT RATE SECONDS`
//!
//! It creates `STORE`. Each worker has its own connections. With a `WORKER_COUNT` of 0, one wallet sends plain transfers without a queue.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use mesa_client::api::{Commitment, ReadOptions};
use mesa_client::{Client, ClientOptions, Wallet};
use mesa_crypto::KeyFile;
use mesa_queue::{PaymentQueue, QueueOptions};
use mesa_types::{AccountId, Instruction, Leg, Reference};
use tokio::time::Instant;

const LEG: Leg = Leg { from: AccountId(4), to: AccountId(7), amount: 1 };

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [directory, addresses, store, worker_count, rate, seconds] = &arguments[..] else {
        anyhow::bail!("expected DATA_DIRECTORY RPC_ADDRESSES STORE WORKER_COUNT RATE SECONDS");
    };
    let (worker_count, rate): (usize, u32) = (worker_count.parse()?, rate.parse()?);
    let payment_count = rate * seconds.parse::<u32>()?;
    let open_wallet = async || {
        let alice = KeyFile::read(&Path::new(directory).join("wallets/alice.json"))?;
        let client = Client::connect(&Vec::from_iter(addresses.split(',')), ClientOptions::default()).await?;
        anyhow::Ok(Wallet::open(client, alice.wallet.context("the key has no wallet")?, alice.key).await?)
    };
    let (wallet, mut queues) = (Arc::new(open_wallet().await?), Vec::new());
    if worker_count > 0 {
        PaymentQueue::create_store(&wallet, store).await?;
    }
    for _ in 0..worker_count {
        queues
            .push(Arc::new(PaymentQueue::open(open_wallet().await?, store, QueueOptions::default()).await?));
    }
    let read_balance = || wallet.get_client().get_verified_balance(LEG.to, ReadOptions::FINALIZED);
    let initial_balance = read_balance().await?.value.balance;

    let (start_time, run_id, mut tasks) =
        (Instant::now(), rand::random::<u32>(), tokio::task::JoinSet::new());
    let mut latencies = Vec::new();
    for index in 0..payment_count {
        let scheduled_time = start_time + Duration::from_secs(index.into()) / rate;
        if scheduled_time > Instant::now() {
            tokio::time::sleep_until(scheduled_time).await;
        }
        let (wallet, queue) = (wallet.clone(), queues.get(index as usize % worker_count.max(1)).cloned());
        tasks.spawn(async move {
            let payment_id = format!("{run_id:08x}-{index}");
            let transfer =
                Instruction::Transfer { leg: LEG, reference: Reference::try_from_iter(payment_id.bytes())? };
            let is_applied = match queue {
                Some(queue) => queue.submit_payment(&payment_id, transfer).await?.is_applied(),
                None => Box::pin(wallet.execute_instruction(transfer, Commitment::Finalized))
                    .await?
                    .get_applied()
                    .is_some(),
            };
            ensure!(is_applied, "payment {payment_id} did not apply");
            Ok(scheduled_time.elapsed())
        });
        while let Some(result) = tasks.try_join_next() {
            latencies.push(result??);
        }
    }
    while let Some(result) = tasks.join_next().await {
        latencies.push(result??);
    }
    let achieved_rate = f64::from(payment_count) / start_time.elapsed().as_secs_f64();
    let paid_amount = read_balance().await?.value.balance - initial_balance;
    ensure!(paid_amount == u64::from(payment_count), "bob received {paid_amount}, expected {payment_count}");
    latencies.sort();
    let [p50, p99] = [50, 99].map(|percentile| latencies[latencies.len() * percentile / 100].as_millis());
    println!("{achieved_rate:.0} payments/s, p50 {p50} ms, p99 {p99} ms");
    for queue in queues.into_iter().filter_map(Arc::into_inner) {
        queue.close().await?;
    }
    Ok(())
}
