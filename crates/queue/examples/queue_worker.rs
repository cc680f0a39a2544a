//! A worker that pays from alice's wallet, for `python/tests/test_queue_scenarios.py`. `python/tests/queue_worker.py` is
//! the same worker in Python, and describes the arguments, the input and the output.
//!
//! For `test_queue_faults.py`, `MESA_TEST_PARTIES` is `[chain_id, from, to]`, and the worker then trusts no node.

use std::time::Duration;

use anyhow::Context;
use mesa_client::{Client, ClientOptions, Wallet};
use mesa_crypto::KeyFile;
use mesa_queue::{PaymentQueue, QueueOptions};
use mesa_types::{AccountId, ChainId, Instruction, Leg, Reference, ShortList};
use serde_json::json;

async fn run_worker(arguments: &[String]) -> anyhow::Result<()> {
    let [action, store, key_path, address, old_archives @ ..] = arguments else {
        anyhow::bail!("expected ACTION STORE KEY_FILE RPC_ADDRESSES [OLD_ARCHIVE]");
    };
    let key_file = KeyFile::read(key_path.as_ref())?;
    let timeout = Duration::from_secs(120);
    let read_duration =
        |name| std::env::var(name).map_or(Ok(timeout), |text| text.parse().map(Duration::from_secs));
    let parties = std::env::var("MESA_TEST_PARTIES").unwrap_or("[null, 4, 7]".into());
    let (chain_id, from, to): (Option<ChainId>, AccountId, AccountId) = serde_json::from_str(&parties)?;
    let options = ClientOptions {
        chain_id,
        outcome_timeout: timeout,
        retry_timeout: read_duration("MESA_TEST_RETRY_SECONDS")?,
        transaction_lifetime: read_duration("MESA_TEST_LIFETIME_SECONDS")?,
        trusts_node: chain_id.is_none(),
        ..ClientOptions::default()
    };
    let client = Client::connect(&Vec::from_iter(address.split(',')), options).await?;
    client.set_old_archives(old_archives);
    let wallet =
        Wallet::open(client, key_file.wallet.context("the key has no wallet")?, key_file.key).await?;
    if action == "create" {
        PaymentQueue::create_store(&wallet, store).await?;
    } else if let Some(paid_ids) = action.strip_prefix("resume=") {
        PaymentQueue::resume_store(&wallet, store, &Vec::from_iter(paid_ids.split(','))).await?;
    }
    let options = QueueOptions { lease_timeout: Duration::from_secs(1) };
    let queue = PaymentQueue::open(wallet, store, options).await?;
    println!("ready");
    for line in std::io::stdin().lines() {
        let payments: Vec<(String, u64, bool)> = serde_json::from_str(&line?)?;
        let calls = payments.into_iter().map(async |(payment_id, amount, is_settlement)| {
            let (leg, reference) = (Leg { from, to, amount }, Reference::default());
            let instruction = match is_settlement {
                true => Instruction::Settle {
                    legs: ShortList::try_from_iter([leg]).expect("one leg fits"),
                    reference,
                },
                false => Instruction::Transfer { leg, reference },
            };
            match queue.submit_payment(&payment_id, instruction).await {
                Ok(outcome) => json!([outcome.code, outcome.transaction_id, outcome.height]),
                Err(error) => json!([error.to_string(), "", 0]),
            }
        });
        println!("{}", json!(futures_util::future::join_all(calls).await));
    }
    Ok(queue.close().await?)
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    if let Err(error) = Box::pin(run_worker(&Vec::from_iter(std::env::args().skip(1)))).await {
        println!("{error}");
    }
}
