//! Reserves the payment logs of the wallets that send payment ids, and follows their ends.
//!
//! A payment names a position that its log must still retain when it runs. Each log holds [`RETENTION`] of its wallet's
//! payments, so a longer run signs at most [`MAX_SIGNING_LEAD`] ahead, with positions that it reads again and again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use mesa_client::api::encoding::Base64;
use mesa_client::api::methods::{GetPaymentLog, SubmitAndWait};
use mesa_client::api::{Commitment, PaymentLogInfo, ReadOptions, TransactionStatus};
use mesa_testnet::derive_wallet_key;
use mesa_types::payment_id::RECORDS_PER_PAGE;
use mesa_types::{Code, Envelope, Instruction, LogPosition, ShortList, Slot, WalletId};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use crate::Operation;
use crate::endpoints::{BULK_CALL_COUNT, Endpoints};
use crate::nonces::NonceTable;
use crate::schedule::SigningContext;

pub(crate) const FIRST_RULES_VERSION: u8 = 7;
pub(crate) const RETENTION: Duration = Duration::from_secs(60);
/// With the age of a position, it leaves 25 s for a payment's confirmation.
pub(crate) const MAX_SIGNING_LEAD: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// It covers the variance of a light wallet's payments, and the page that an eviction removes.
const SPARE_RECORD_COUNT: u64 = 128;
/// One reservation adds at most this many pages.
const MAX_STEP: u32 = u8::MAX as u32;
const RESERVATIONS_PER_CALL: usize = 64;
const RESERVATION_TIMEOUT_MS: u64 = 15_000;

/// The most payment ids that each wallet sends within the minute that its log retains.
pub type PaymentCounts = BTreeMap<WalletId, u64>;

/// Counts the payment ids of a trace.
pub fn count_payment_ids(operations: &[Operation]) -> PaymentCounts {
    let (mut counts, mut windows) = (PaymentCounts::new(), BTreeMap::<_, VecDeque<u64>>::new());
    for operation in operations.iter().filter(|operation| operation.has_payment_id) {
        let times_us = windows.entry(operation.wallet).or_default();
        while times_us
            .pop_front_if(|time_us| *time_us + (RETENTION.as_micros() as u64) < operation.time_us)
            .is_some()
        {}
        times_us.push_back(operation.time_us);
        let count = counts.entry(operation.wallet).or_default();
        *count = (*count).max(times_us.len() as u64);
    }
    counts
}

/// The last known end of each reserved log. Its clones share the values.
#[derive(Clone, Default)]
pub(crate) struct LogPositions(Arc<RwLock<FxHashMap<WalletId, LogPosition>>>);

impl LogPositions {
    /// Returns `None` if no log was reserved for `wallet`.
    pub fn get_position(&self, wallet: WalletId) -> Option<LogPosition> {
        self.0.read().get(&wallet).copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.read().is_empty()
    }

    /// Enlarges the logs of the shard's wallets in `counts`, and reads their ends.
    pub async fn reserve_logs(
        addresses: &[String],
        context: &SigningContext,
        counts: &PaymentCounts,
        nonces: &mut NonceTable,
    ) -> anyhow::Result<Self> {
        let endpoints = Endpoints::open_connections(addresses).await?;
        let wallets = Vec::from_iter(counts.keys().copied().filter(|wallet| nonces.shard.contains(*wallet)));
        let mut slot = endpoints.find_highest_status(|status| status.confirmed_slot.0).confirmed_slot;
        let mut reservations = Vec::new();
        for (wallet, log) in fetch_logs(&endpoints, &wallets, slot).await? {
            let page_count = (counts[&wallet] + SPARE_RECORD_COUNT).div_ceil(RECORDS_PER_PAGE.into()) as u32;
            for first_page in (log.map_or(0, |log| log.page_count)..page_count).step_by(MAX_STEP as usize) {
                let (account, nonce) = (context.layout.get_fee_account(wallet), nonces.take_nonce(wallet)?);
                let max_step = (page_count - first_page).min(MAX_STEP) as u8;
                let instruction =
                    Instruction::ReservePaymentLog { account, page_count, max_step, max_deposit: u64::MAX };
                let envelope =
                    Envelope { wallet, nonce, expiry: Slot(u64::MAX).into(), fee: 0, fee_account: account };
                let (body, key) = (
                    context.build_body(envelope, ShortList::default(), instruction),
                    derive_wallet_key(wallet),
                );
                let (_, bytes) = body.encode_signed(&context.chain_id, |_, id| key.authorize_transaction(id));
                reservations.push(Base64(bytes.into()));
            }
        }
        let endpoint = &endpoints.0[nonces.shard.index % endpoints.0.len()];
        for transactions in reservations.chunks(RESERVATIONS_PER_CALL) {
            let (commitment, timeout_ms) = (Commitment::Confirmed, Some(RESERVATION_TIMEOUT_MS));
            let method = SubmitAndWait { transactions: transactions.to_vec(), commitment, timeout_ms };
            for result in endpoint.connection.call(&method).await?.value {
                match result.status {
                    TransactionStatus::Executed(record) if record.receipt.code == Code::Applied => {
                        slot = slot.max(record.slot)
                    }
                    status => bail!("a reserve_payment_log has the status {status:?}, expected it to apply"),
                }
            }
        }
        let positions = Self::default();
        positions.update_positions(&endpoints, &wallets, slot).await?;
        Ok(positions)
    }

    async fn update_positions(
        &self,
        endpoints: &Endpoints,
        wallets: &[WalletId],
        slot: Slot,
    ) -> anyhow::Result<()> {
        for (wallet, log) in fetch_logs(endpoints, wallets, slot).await? {
            let log =
                log.with_context(|| format!("wallet {wallet} has no payment log after its reservation"))?;
            ensure!(
                log.page_count > 0,
                "the payment log of wallet {wallet} has 0 pages, expected its reservation"
            );
            self.0.write().insert(wallet, log.end.into());
        }
        Ok(())
    }

    /// Reads the ends again in every [`POLL_INTERVAL`]. It never returns.
    pub async fn follow_logs(self, addresses: Vec<String>) {
        let wallets = Vec::from_iter(self.0.read().keys().copied());
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let update = async {
                let endpoints = Endpoints::open_connections(&addresses).await?;
                let slot = endpoints.find_highest_status(|status| status.confirmed_slot.0).confirmed_slot;
                self.update_positions(&endpoints, &wallets, slot).await
            };
            if let Err(error) = update.await {
                eprintln!("warning: cannot read the ends of the payment logs: {error:#}");
            }
        }
    }
}

async fn fetch_logs(
    endpoints: &Endpoints,
    wallets: &[WalletId],
    slot: Slot,
) -> anyhow::Result<Vec<(WalletId, Option<PaymentLogInfo>)>> {
    let fetch_log = |wallet: WalletId| async move {
        let options = ReadOptions::CONFIRMED.with_min_slot(slot);
        anyhow::Ok((
            wallet,
            endpoints.read(wallet.to_index(), &GetPaymentLog { wallet }, options).await?.value,
        ))
    };
    stream::iter(wallets.to_vec()).map(fetch_log).buffered(BULK_CALL_COUNT).try_collect().await
}

#[cfg(test)]
mod tests {
    use mesa_testnet::StateLayout;

    use super::*;
    use crate::{LoadShape, Workload, WorkloadName};

    #[test]
    fn the_estimated_counts_cover_each_minute_of_the_national_workload() {
        let workload =
            Workload { name: WorkloadName::National, rate: 4_000, duration_us: 150_000_000, seed: 1 };
        let layout = StateLayout::new_with_markets(200_000_000, 400_000_000, 1_000).unwrap();
        let estimates = workload.estimate_payment_counts(layout, &LoadShape::default()).unwrap();
        let counts = count_payment_ids(&Vec::from_iter(workload.generate_operations(layout).unwrap()));
        assert!(counts.len() > 990 && estimates.len() == 1_000);
        for (wallet, count) in counts {
            let estimate = estimates[&wallet];
            assert!(
                count < estimate + SPARE_RECORD_COUNT / 2 && estimate < 2 * count + 16,
                "{count}, {estimate}"
            );
        }
    }

    #[test]
    fn the_default_capacities_fit_the_national_load() {
        let workload =
            Workload { name: WorkloadName::National, rate: 300_000, duration_us: 1_800_000_000, seed: 1 };
        let layout = StateLayout::new_with_markets(200_000_000, 400_000_000, 1_000).unwrap();
        let counts = workload.estimate_payment_counts(layout, &LoadShape::default()).unwrap();
        let record_count: u64 = counts.values().map(|count| count + SPARE_RECORD_COUNT).sum();
        let capacity = mesa_types::capacity::Limits::default().capacity;
        assert!(record_count / u64::from(RECORDS_PER_PAGE) < u64::from(capacity.max_payment_pages) / 2);
        assert!(
            layout.wallet_count < capacity.max_wallets && layout.account_count < capacity.max_accounts.into()
        );
        assert!(layout.market_maker_count <= capacity.max_seats / layout.market_count);
    }
}
