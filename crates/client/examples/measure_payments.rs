//! Measures payments of 0.01 EUR from alice to bob on `mesa cluster`, from the scheduled call to the confirmed outcome.
//!
//! Usage: `measure_payments DATA_DIRECTORY RPC_ADDRESSES MODE RATE SECONDS [PAYMENTS_PER_CALL]`. The mode is `plain`
//! (no id), `named`, `single` (named, without batches) or `generated`. `MESA_LOG_RECORDS` limits the log.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use mesa_client::api::Commitment::Confirmed;
use mesa_client::{Client, ClientOptions, PaymentKey, PaymentOptions, Wallet};
use mesa_crypto::KeyFile;
use mesa_types::{AccountId, Instruction, Leg};
use tokio::time::Instant;

async fn pay_call(wallet: &Wallet, mode: &str, payment_count: usize) -> anyhow::Result<()> {
    let leg = Leg { from: AccountId(4), to: AccountId(7), amount: 1 };
    let transfer = Instruction::Transfer { leg, reference: Default::default() };
    if mode == "plain" {
        ensure!(wallet.execute_instruction(transfer, Confirmed).await?.get_applied().is_some());
        return Ok(());
    }
    let mut payments = Vec::new();
    for _ in 0..payment_count {
        let key = match mode {
            "generated" => wallet.generate_payment_key().await?,
            _ => PaymentKey::from(&rand::random::<u128>().to_string()),
        };
        payments.push((key, transfer.clone()));
    }
    ensure!(wallet.submit_payments(payments, Confirmed).await?.iter().all(|outcome| outcome.is_applied()));
    Ok(())
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [directory, addresses, mode, rate, seconds, rest @ ..] = &arguments[..] else {
        bail!("expected DATA_DIRECTORY RPC_ADDRESSES MODE RATE SECONDS [PAYMENTS_PER_CALL]");
    };
    let (rate, seconds): (f64, f64) = (rate.parse()?, seconds.parse()?);
    let payment_count = rest.first().map_or(Ok(1), |text| text.parse())?;
    let alice = KeyFile::read(&Path::new(directory).join("wallets/alice.json"))?;
    let options = ClientOptions { trusts_node: true, ..ClientOptions::default() };
    let client = Client::connect(&Vec::from_iter(addresses.split(',')), options).await?;
    let mut wallet = Wallet::open(client, alice.wallet.context("the key has no wallet")?, alice.key).await?;
    let max_log_records = std::env::var("MESA_LOG_RECORDS").map_or(Ok(1 << 20), |text| text.parse())?;
    let sends_single_transfers = mode == "single";
    wallet.set_payment_options(PaymentOptions {
        max_log_records,
        sends_single_transfers,
        ..Default::default()
    });
    wallet.reserve_payment_log(max_log_records).await?;
    let start_time = Instant::now();
    pay_call(&wallet, mode, 1).await?;
    println!("the first call, with any scan of the log, took {:.1?}", start_time.elapsed());

    let (wallet, start_time, mut calls) = (Arc::new(wallet), Instant::now(), Vec::new());
    for index in 0..(rate * seconds) as usize / payment_count {
        let send_time = start_time + Duration::from_secs_f64((index * payment_count) as f64 / rate);
        if send_time > Instant::now() {
            tokio::time::sleep_until(send_time).await;
        }
        let (wallet, mode) = (wallet.clone(), mode.clone());
        calls.push(tokio::spawn(async move {
            pay_call(&wallet, &mode, payment_count).await.map(|()| send_time.elapsed())
        }));
    }
    let mut latencies = Vec::new();
    for call in calls {
        latencies.push(call.await??);
    }
    let achieved_rate = (latencies.len() * payment_count) as f64 / start_time.elapsed().as_secs_f64();
    latencies.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    let fees = wallet.get_spent_costs().fees;
    println!("{mode}: {achieved_rate:.0} payments/s, p50 {p50:.1?}, p99 {p99:.1?}, fees of ids {fees}");
    Ok(())
}
