//! The final reads, after every transaction is final: each validator's state, and each transaction's status.

use std::sync::atomic::Ordering;

use futures_util::StreamExt;
use futures_util::stream::iter;
use mesa_api::methods::{
    GetAccountProof, GetBalances, GetBlock, GetBook, GetHistory, GetNonces, GetStatus,
    GetTransactionStatuses, Subscribe,
};
use mesa_api::{Commitment, ReadOptions, Readiness, Topic};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::Session;
use super::instructions::MAX_DUE_SLOT_COUNT;
use super::sender::RETRY_INTERVAL;
use super::subscriber::follow_topic;
use crate::history::Entry;

const CONCURRENT_AUDIT_COUNT: usize = 256;
/// Above 1, so that a read which waits for an unresponsive validator does not delay the others.
const CONCURRENT_STATUS_READ_COUNT: usize = 4;
const STATUSES_PER_CALL: usize = 500;

/// Returns once the statuses are read and at most `max_unreachable_count` validators have not answered.
pub async fn run_audit(session: &Session, rng: &mut StdRng, max_unreachable_count: usize) {
    let transport = &session.transport;
    let last_due_slot = transport.get_highest_slot().0.saturating_add(MAX_DUE_SLOT_COUNT);
    let after_height = Some(session.followed_height.load(Ordering::Relaxed));
    let method =
        Subscribe { subscription: 1, topic: Topic::Blocks, commitment: Commitment::Finalized, after_height };
    follow_topic(session, rng, method, |slot| slot.0 < last_due_slot).await;
    transport.record_entry(Entry::AuditStarted { time_us: transport.get_time_us() }).await;
    tokio::join!(audit_transactions(session, rng), audit_validators(session, max_unreachable_count));
}

async fn audit_transactions(session: &Session, rng: &mut StdRng) {
    let (transport, setup) = (&session.transport, &session.setup);
    let account = setup.wallets[0].accounts[0].id;
    transport.read_with_retries(rng, &GetAccountProof { account }).await;
    let (min_height, max_height) = (Some(setup.initial_height + 1), None);
    let method =
        GetHistory { account, min_height, max_height, oldest_first: true, cursor: None, limit: None };
    transport.read_with_retries(rng, &method).await;
    let keys = session.list_transaction_keys();
    let reads = keys.chunks(STATUSES_PER_CALL).map(|keys| {
        let (mut rng, method) =
            (StdRng::from_rng(rng), GetTransactionStatuses { transactions: keys.to_vec() });
        async move { transport.read_with_retries(&mut rng, &method).await }
    });
    iter(reads).buffer_unordered(CONCURRENT_STATUS_READ_COUNT).count().await;
}

async fn audit_validators(session: &Session, max_unreachable_count: usize) {
    let mut remaining: Vec<usize> = (0..session.transport.addresses.len()).collect();
    loop {
        let results = iter(remaining)
            .map(
                |validator| async move { audit_validator(session, validator).await.err().map(|_| validator) },
            )
            .buffer_unordered(CONCURRENT_AUDIT_COUNT);
        remaining = results.filter_map(std::future::ready).collect().await;
        if remaining.len() <= max_unreachable_count {
            return;
        }
        tokio::time::sleep(20 * RETRY_INTERVAL).await;
    }
}

async fn audit_validator(session: &Session, validator: usize) -> anyhow::Result<()> {
    let (transport, options) = (&session.transport, ReadOptions::FINALIZED);
    let status = transport.call_method(validator, &GetStatus {}, std::time::Duration::from_secs(5)).await?;
    let readiness = status.value.node.readiness;
    anyhow::ensure!(readiness == Readiness::Ready, "readiness is {readiness:?}, expected Ready");
    transport.call_read(validator, &GetBlock { height: None }, options).await?;
    transport
        .call_read(validator, &GetBook { market: session.setup.market.id, depth: None }, options)
        .await?;
    transport.call_read(validator, &GetNonces { wallets: session.list_wallets() }, options).await?;
    transport.call_read(validator, &GetBalances { accounts: session.list_accounts() }, options).await?;
    Ok(())
}
