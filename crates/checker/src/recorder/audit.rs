//! The final reads, after every transaction is final: each validator's state, and each transaction's status.

use std::sync::atomic::Ordering;

use futures_util::StreamExt;
use futures_util::stream::iter;
use mesa_api::methods::{
    GetAccountProof, GetBalances, GetBlock, GetBook, GetHistory, GetNonces, GetSlot, GetStatus,
    GetTransactionByNonce, GetTransactionStatuses, LookUpTransaction, Subscribe,
};
use mesa_api::{Commitment, ReadOptions, Readiness, Topic};
use rand::rngs::StdRng;

use super::Session;
use super::instructions::MAX_DUE_SLOT_COUNT;
use super::sender::RETRY_INTERVAL;
use super::subscriber::follow_topic;
use super::validator_sets::read_sets;
use super::versions::read_versions_until;
use crate::history::{Entry, is_history_audited};

const CONCURRENT_AUDIT_COUNT: usize = 256;
const STATUSES_PER_CALL: usize = 500;

/// Returns once a heartbeat has arrived and at most `max_unreachable_count` validators have not answered.
pub async fn run_audit(session: &Session, rng: &mut StdRng, max_unreachable_count: usize) {
    let transport = &session.transport;
    let last_due_slot = transport.get_highest_slot().0.saturating_add(MAX_DUE_SLOT_COUNT);
    let build_subscription = |topic| {
        let after_height = Some(session.followed_height.load(Ordering::Relaxed));
        Subscribe {
            subscription: 1,
            topic,
            commitment: Commitment::Finalized,
            after_height,
            after_chain_id: None,
        }
    };
    follow_topic(session, rng, build_subscription(Topic::Blocks), |slot| slot.0 < last_due_slot).await;
    read_versions_until(session, rng, session.followed_height.load(Ordering::Relaxed)).await;
    // Its context raises `minContextSlot` above every transaction, for the reads that have no quorum round.
    transport.read_with_retries(rng, &GetSlot {}).await;
    transport.record_entry(Entry::AuditStarted { time_us: transport.get_time_us() }).await;
    let idle_subscription = build_subscription(Topic::Trades { market: session.setup.market.id });
    let heartbeat = follow_topic(session, rng, idle_subscription, |slot| slot.0 == 0);
    tokio::join!(heartbeat, audit_validators(session, max_unreachable_count));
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
    let transport = &session.transport;
    let audits_history = is_history_audited(validator, transport.addresses.len());
    let options = session.build_finalized_options(audits_history);
    let status = transport.call_method(validator, &GetStatus {}, std::time::Duration::from_secs(5)).await?;
    let readiness = status.value.node.readiness;
    anyhow::ensure!(readiness == Readiness::Ready, "readiness is {readiness:?}, expected Ready");
    transport.call_read(validator, &GetBlock { height: None }, options).await?;
    transport
        .call_read(validator, &GetBook { market: session.setup.market.id, depth: None }, options)
        .await?;
    transport.call_read(validator, &GetNonces { wallets: session.list_wallets() }, options).await?;
    transport.call_read(validator, &GetBalances { accounts: session.list_accounts() }, options).await?;
    if audits_history {
        // A read makes a validator notice damage, so none may precede the end of the repair.
        anyhow::ensure!(!status.value.is_repairing, "isRepairing is true, expected false");
        audit_history(session, validator).await?;
    }
    Ok(())
}

/// Reads the status of every transaction from `validator`, and makes one call for each other check of reads.
async fn audit_history(session: &Session, validator: usize) -> anyhow::Result<()> {
    let (transport, setup, options) = (&session.transport, &session.setup, ReadOptions::FINALIZED);
    let (wallet, account) = (setup.wallets[0].id, setup.wallets[0].accounts[0].id);
    transport.call_read(validator, &GetAccountProof { account }, options).await?;
    read_sets(transport, validator, &mut 1).await?;
    let (min_height, max_height) = (Some(setup.initial_height + 1), None);
    let method =
        GetHistory { account, min_height, max_height, oldest_first: true, cursor: None, limit: None };
    transport.call_read(validator, &method, options).await?;
    transport.call_read(validator, &GetTransactionByNonce { wallet, nonce: 1 << 40 }, options).await?;
    let keys = session.list_transaction_keys();
    transport
        .call_read(validator, &LookUpTransaction { key: keys.last().copied(), transaction: None }, options)
        .await?;
    for keys in keys.chunks(STATUSES_PER_CALL) {
        transport
            .call_read(validator, &GetTransactionStatuses { transactions: keys.to_vec() }, options)
            .await?;
    }
    Ok(())
}
