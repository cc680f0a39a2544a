//! Reads, submits and subscribes continuously on `mesa cluster`, and prints the longest wait of each and the number of
//! validator changes. Pause a validator meanwhile with `kill -STOP`.
//!
//! Usage: `measure_failover DATA_DIRECTORY SECONDS RPC_ADDRESS...`

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context;
use mesa_client::api::methods::GetSlot;
use mesa_client::api::{Commitment, ReadOptions, Topic};
use mesa_client::{Client, ClientOptions, Wallet};
use mesa_crypto::KeyFile;
use mesa_types::Instruction;

async fn measure_operation(
    name: &str,
    client: &Client,
    duration: Duration,
    mut run_operation: impl AsyncFnMut() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (start, mut longest_wait, mut addresses) = (Instant::now(), Duration::ZERO, Vec::new());
    while start.elapsed() < duration {
        let operation_start = Instant::now();
        run_operation().await?;
        longest_wait = longest_wait.max(operation_start.elapsed());
        addresses.push(client.get_active_address());
        addresses.dedup();
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    println!("{name}: longest wait {} ms, {} changes", longest_wait.as_millis(), addresses.len() - 1);
    Ok(())
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [directory, seconds, addresses @ ..] = &arguments[..] else {
        anyhow::bail!("expected DATA_DIRECTORY SECONDS RPC_ADDRESS...");
    };
    let duration = Duration::from_secs(seconds.parse()?);
    let connect = || Client::connect(addresses, ClientOptions::default());
    let (reader, sender, subscriber) = tokio::try_join!(connect(), connect(), connect())?;
    let alice = KeyFile::read(&Path::new(directory).join("wallets/alice.json"))?;
    let wallet =
        Wallet::open(sender.clone(), alice.wallet.context("the key has no wallet")?, alice.key).await?;
    let mut slots = subscriber.subscribe(Topic::Slots, Commitment::Confirmed, None).await?;
    tokio::try_join!(
        measure_operation("read", &reader, duration, async || Ok(reader
            .read(&GetSlot {}, ReadOptions::CONFIRMED)
            .await
            .map(drop)?)),
        measure_operation("submission", &sender, duration, async || {
            let outcome = wallet.execute_instruction(Instruction::Noop, Commitment::Confirmed).await?;
            outcome.get_applied().map(drop).with_context(|| format!("the outcome is {outcome}"))
        }),
        measure_operation("subscription", &subscriber, duration, async || Ok(slots
            .receive_notification()
            .await
            .map(drop)?)),
    )?;
    Ok(())
}
