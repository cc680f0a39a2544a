//! Heavy clients that submit transactions.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use futures_util::{FutureExt, TryFutureExt};
use mesa_client::api::methods::{GetBalance, GetSlot};
use mesa_types::limits::MAX_SEAT_ORDERS;
use mesa_types::{
    Funding, Instruction, MarketId, Quote, Reference, SelfTrade, ShortList, Side, Slot, TimeInForce, WalletId,
};

use super::Load;
use super::session::{HeavyWallet, RETRY_DELAY, Session};

const BATCH_LENGTH: u64 = 2_048;
/// A count and a batch length for a load that lasts until the run ends.
const UNLIMITED: (u64, u64) = (u64::MAX, BATCH_LENGTH);
pub(super) const MARKET: MarketId = MarketId(0);
/// The bids stay far below the workload's prices.
const BID_LEVEL_COUNT: u64 = 100;
const HOLD_LIFETIME_SLOTS: u64 = 100_000;

async fn open_wallet(session: &Arc<Session>) -> anyhow::Result<HeavyWallet> {
    Ok(session.open_wallets(1).await?.0[0])
}

fn build_self_transfer(wallet: HeavyWallet) -> impl Fn(u64) -> Instruction + Clone + Send {
    move |_| wallet.build_transfer(wallet.account, 1)
}

/// Runs `build_instruction` from each of `wallets` until the run ends.
fn flood_transactions(
    session: Arc<Session>,
    wallets: Vec<HeavyWallet>,
    build_instruction: impl Fn(HeavyWallet, u64) -> Instruction + Clone + Send + 'static,
) -> Load {
    let lengths = (UNLIMITED.0, (BATCH_LENGTH / wallets.len() as u64).max(32));
    let flood_wallet = move |wallet| {
        let (session, build_instruction) = (session.clone(), build_instruction.clone());
        async move {
            session
                .execute_transactions(wallet, &[], lengths, move |nonce| build_instruction(wallet, nonce))
                .await
        }
    };
    try_join_all(wallets.into_iter().map(flood_wallet)).map_ok(drop).boxed_local()
}

pub(super) async fn prepare_payment_flood(session: Arc<Session>, wallet_count: u64) -> anyhow::Result<Load> {
    let (wallets, _) = session.open_wallets(wallet_count).await?;
    let payee = session.get_funding_wallet().account;
    Ok(flood_transactions(session, wallets, move |wallet, _| wallet.build_transfer(payee, 1)))
}

pub(super) async fn prepare_mass_opening(session: Arc<Session>) -> anyhow::Result<Load> {
    let (wallets, key) =
        (vec![open_wallet(&session).await?], mesa_testnet::derive_wallet_key(WalletId(0)).get_public_key());
    Ok(flood_transactions(session, wallets, move |_, _| Instruction::OpenWallet { key }))
}

pub(super) fn build_hold(wallet: HeavyWallet, first_slot: Slot) -> Instruction {
    let (leg, expiry_slot) = (wallet.build_leg(wallet.account, 1), Slot(first_slot.0 + HOLD_LIFETIME_SLOTS));
    Instruction::PlaceHold { leg, expiry_slot, reference: Reference::default() }
}

pub(super) async fn prepare_hold_flood(session: Arc<Session>) -> anyhow::Result<Load> {
    let (wallets, slot) = (vec![open_wallet(&session).await?], session.context.first_slot);
    Ok(flood_transactions(session, wallets, move |wallet, _| build_hold(wallet, slot)))
}

pub(super) async fn prepare_large_settlements(session: Arc<Session>) -> anyhow::Result<Load> {
    let (wallets, _) = session.open_wallets(32).await?;
    let legs = (0..64).map(|index| wallets[index % 32].build_leg(wallets[0].account, 1));
    let instruction =
        Instruction::Settle { legs: ShortList::try_from_iter(legs)?, reference: Reference::default() };
    let cosigners: Vec<_> = wallets[1..].iter().map(|wallet| wallet.id).collect();
    Ok(Box::pin(async move {
        let lengths = (UNLIMITED.0, 128);
        session
            .execute_transactions(wallets[0], &cosigners, lengths, move |_| instruction.clone())
            .await
            .map(drop)
    }))
}

/// Opens `count` wallets that each have half of their funds in [`MARKET`].
pub(super) async fn open_makers(session: &Arc<Session>, count: u64) -> anyhow::Result<Vec<HeavyWallet>> {
    let (wallets, balance) = session.open_wallets(count).await?;
    for wallet in &wallets {
        let deposit = Instruction::Deposit { market: MARKET, account: wallet.account, amount: balance / 2 };
        session.execute_transactions(*wallet, &[], (1, 1), move |_| deposit.clone()).await?;
    }
    Ok(wallets)
}

fn build_bid(nonce: u64, level_count: u64) -> Instruction {
    let quote =
        Quote { client_order_id: nonce, side: Side::Buy, price: 1 + nonce % level_count, quantity: 1 };
    let (time_in_force, self_trade) = (TimeInForce::Gtc, SelfTrade::default());
    Instruction::PlaceOrder { market: MARKET, quote, time_in_force, self_trade, funding: Funding::Seat }
}

/// Fills the seat of `wallet` with bids on `level_count` price levels.
pub(super) async fn fill_seat(
    session: &Arc<Session>,
    wallet: HeavyWallet,
    level_count: u64,
) -> anyhow::Result<()> {
    let lengths = (MAX_SEAT_ORDERS.into(), BATCH_LENGTH);
    session
        .execute_transactions(wallet, &[], lengths, move |nonce| build_bid(nonce, level_count))
        .await
        .map(drop)
}

pub(super) async fn prepare_book_flood(session: Arc<Session>) -> anyhow::Result<Load> {
    let wallets = open_makers(&session, 16).await?;
    Ok(flood_transactions(session, wallets, |_, nonce| build_bid(nonce, 20)))
}

pub(super) async fn prepare_crossing_requotes(session: Arc<Session>) -> anyhow::Result<Load> {
    let wallets = open_makers(&session, 1).await?;
    fill_seat(&session, wallets[0], BID_LEVEL_COUNT).await?;
    let quote = Quote { client_order_id: 0, side: Side::Buy, price: 1_000_000, quantity: 1 };
    let instruction =
        Instruction::ReplaceQuotes { market: MARKET, quotes: ShortList::try_from_iter([quote])? };
    Ok(flood_transactions(session, wallets, move |_, _| instruction.clone()))
}

pub(super) async fn prepare_mass_cancels(session: Arc<Session>) -> anyhow::Result<Load> {
    let wallets = open_makers(&session, 1).await?;
    Ok(flood_transactions(session, wallets, |_, nonce| match nonce % u64::from(MAX_SEAT_ORDERS) {
        0 => Instruction::ReplaceQuotes { market: MARKET, quotes: ShortList::default() },
        _ => build_bid(nonce, BID_LEVEL_COUNT),
    }))
}

/// Submits `transactions` in a loop, at most once per `interval`.
fn repeat_submission(session: Arc<Session>, transactions: Vec<Vec<u8>>, interval: Duration) -> Load {
    Box::pin(async move {
        loop {
            tokio::join!(session.submit_transactions(&transactions, 1), tokio::time::sleep(interval));
        }
    })
}

pub(super) async fn prepare_retries(session: Arc<Session>) -> anyhow::Result<Load> {
    let wallet = open_wallet(&session).await?;
    let nonces = session
        .execute_transactions(wallet, &[], (20_000, BATCH_LENGTH), build_self_transfer(wallet))
        .await?;
    let transactions = session.sign_batch(wallet, nonces, &[], build_self_transfer(wallet)).await?;
    Ok(repeat_submission(session, transactions, RETRY_DELAY))
}

pub(super) async fn prepare_invalid_signatures(session: Arc<Session>) -> anyhow::Result<Load> {
    let wallet = open_wallet(&session).await?;
    let mut transactions =
        session.sign_batch(wallet, 0..16 * BATCH_LENGTH, &[], build_self_transfer(wallet)).await?;
    for transaction in &mut transactions {
        // The lowest byte of the scalar, so that the signature still decodes.
        let index = transaction.len() - 32;
        transaction[index] ^= 1;
    }
    Ok(repeat_submission(session, transactions, RETRY_DELAY))
}

pub(super) async fn prepare_gap(session: Arc<Session>, is_expiring: bool) -> anyhow::Result<Load> {
    let wallet = open_wallet(&session).await?;
    let count = if is_expiring { 130_000 } else { 60_000 };
    let backlog = session.sign_batch(wallet, 1..count, &[], build_self_transfer(wallet)).await?;
    if !is_expiring {
        return Ok(repeat_submission(session, backlog, Duration::from_secs(5)));
    }
    Ok(Box::pin(async move {
        loop {
            for batch in backlog.chunks(BATCH_LENGTH as usize - 1) {
                let expiry_slot = Slot(session.read_value(&GetSlot {}).await?.0 + 1);
                let first = session.sign_transaction(wallet, 0, expiry_slot, &[], Instruction::Noop);
                session.submit_transactions(&[&[first], batch].concat(), 1).await;
            }
        }
    }))
}

/// Two wallets alternate: one submits a backlog, and last the transfer that precedes it and takes all of its funds.
pub(super) async fn prepare_unpaid_fees(session: Arc<Session>) -> anyhow::Result<Load> {
    let (mut wallets, _) = session.open_wallets(2).await?;
    Ok(Box::pin(async move {
        loop {
            let (payer, payee) = (wallets[0], wallets[1]);
            let nonce = session.fetch_nonce(payer).await?;
            let backlog =
                session.sign_batch(payer, nonce + 1..nonce + 20_000, &[], build_self_transfer(payer)).await?;
            session.submit_transactions(&backlog, 1).await;
            let method = GetBalance { account: payer.account };
            let available = session.read_value(&method).await?.balance;
            let transfer =
                payer.build_transfer(payee.account, available.saturating_sub(session.context.min_fee));
            let transaction = session.sign_transaction(payer, nonce, Slot(u64::MAX), &[], transfer);
            session.submit_transactions(&[transaction], 1_000).await;
            wallets.swap(0, 1);
        }
    }))
}
