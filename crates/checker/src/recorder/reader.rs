//! Reads from random validators, open loop, so that a paused validator does not lower the rate on the others.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use mesa_api::methods::{
    FindHeight, FindTransactions, GetAccountProof, GetAssets, GetBalance, GetBalances, GetBalancesAtHeight,
    GetBlock, GetBook, GetFills, GetHistory, GetHold, GetHolds, GetMarkets, GetNonces, GetOrders,
    GetReceiptProof, GetSlot, GetStatus, GetTransaction, GetTransactionByNonce, GetTransactionStatuses,
    GetWallet, LookUpTransaction,
};
use mesa_api::{Commitment, ReadMethod, ReadOptions, Response, TransactionKey};
use mesa_types::{Instruction, Transaction};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;

use super::Session;

const MAX_CONCURRENT_READS: usize = 400;
const MAX_HISTORY_PAGE_COUNT: usize = 3;
/// In an overlay, one random read per interval is sampled for quorum rounds.
const QUORUM_READ_INTERVAL: Duration = Duration::from_millis(250);

/// Starts one random read per `interval` until the workload ends.
pub async fn run_reads(session: Arc<Session>, mut rng: StdRng, interval: Duration) {
    let mut reads = JoinSet::new();
    let mut next_quorum_time = Instant::now();
    while session.is_running() {
        while reads.try_join_next().is_some() {}
        if reads.len() < MAX_CONCURRENT_READS {
            let is_sampled = next_quorum_time <= Instant::now();
            if is_sampled {
                next_quorum_time = Instant::now() + QUORUM_READ_INTERVAL;
            }
            let mut reader = Reader { session: session.clone(), is_sampled, rng: StdRng::from_rng(&mut rng) };
            reads.spawn(async move { reader.run_random_read().await });
        }
        tokio::time::sleep(interval).await;
    }
    reads.join_all().await;
}

struct Reader {
    session: Arc<Session>,
    is_sampled: bool,
    rng: StdRng,
}

impl Reader {
    /// Returns `None` as soon as a call fails.
    async fn run_random_read(&mut self) -> Option<()> {
        let session = self.session.clone();
        let (setup, market) = (&session.setup, session.setup.market.id);
        let wallet = setup.wallets.choose(&mut self.rng)?;
        let account = wallet.accounts.choose(&mut self.rng)?.id;
        let transactions = session.sample_transactions(&mut self.rng, 4);
        let height =
            session.transport.get_highest_height().saturating_sub(self.rng.random_range(0..200)).max(1);
        match self.rng.random_range(0..118) {
            0..15 => self.read_finalized_sequence().await?,
            15..18 => _ = self.read_value(&GetBalance { account }).await?,
            18..19 => _ = self.read_value(&GetAssets {}).await?,
            19..20 => _ = self.read_value(&GetMarkets {}).await?,
            20..30 => _ = self.read_value(&GetBalances { accounts: session.list_accounts() }).await?,
            30..38 => _ = self.read_value(&GetNonces { wallets: session.list_wallets() }).await?,
            38..44 => _ = self.read_value(&GetWallet { wallet: wallet.id }).await?,
            44..50 => _ = self.read_value(&GetBook { market, depth: None }).await?,
            50..56 => _ = self.read_value(&GetOrders { market, wallet: wallet.id }).await?,
            56..60 => _ = self.read_value(&GetHolds { account, cursor: None }).await?,
            60..70 => {
                let transactions = transactions.iter().map(|transaction| transaction.key).collect();
                self.read_value(&GetTransactionStatuses { transactions }).await?;
            }
            70..73 => {
                let TransactionKey { wallet, nonce, .. } = transactions.first()?.key;
                self.read_value(&GetTransactionByNonce { wallet, nonce }).await?;
            }
            73..76 => _ = self.read_value(&GetTransaction { id: transactions.first()?.key.id }).await?,
            76..80 => {
                let body = Transaction::decode(&transactions.first()?.bytes.0).ok()?.body;
                let reference = String::from_utf8(body.instruction.get_reference().to_vec()).ok();
                let reference = reference.filter(|text| !text.is_empty())?;
                self.read_value(&FindTransactions {
                    reference,
                    cursor: None,
                    limit: None,
                    include_failed: false,
                })
                .await?;
            }
            80..84 => {
                let oldest_first = self.rng.random();
                let min_height = Some(height.max(setup.initial_height + 1));
                let (max_height, cursor, limit) = (None, None, Some(3));
                self.read_pages(GetHistory { account, min_height, max_height, oldest_first, cursor, limit })
                    .await?;
            }
            84..92 => {
                let height = self.rng.random_bool(0.5).then_some(height);
                self.read_value(&GetBlock { height }).await?;
            }
            92..94 => _ = self.read_value(&GetAccountProof { account }).await?,
            94..96 => _ = self.read_value(&GetReceiptProof { id: transactions.first()?.key.id }).await?,
            96..104 => {
                let transaction = transactions.first()?;
                let (key, transaction) = if self.rng.random() {
                    (Some(transaction.key), None)
                } else {
                    (None, Some(transaction.bytes.clone()))
                };
                self.read_value(&LookUpTransaction { key, transaction }).await?;
            }
            104..106 => {
                let block = self.read_value(&GetBlock { height: Some(height) }).await?.value;
                let offset_ms = *[0, 1, 3_000].choose(&mut self.rng)?;
                self.read_value(&FindHeight { timestamp_ms: block.timestamp_ms + offset_ms }).await?;
            }
            106..109 => {
                let last_height = session.followed_height.load(Ordering::Relaxed);
                let first_height =
                    if self.rng.random() { setup.initial_height } else { height.min(last_height) };
                let height = self.rng.random_range(first_height..=last_height);
                let asset = self.rng.random_bool(0.5).then_some(setup.market.base_asset);
                let method = GetBalancesAtHeight { wallets: session.list_wallets(), asset, height };
                let validator = session.transport.select_validator(&mut self.rng);
                session.transport.call_read(validator, &method, self.build_finalized_options()).await.ok()?;
            }
            109..111 if setup.freezing_issuer.is_some() => {
                let mut method = GetFills { wallet: wallet.id, cursor: None, limit: Some(2) };
                method.cursor = Some(self.read_value(&method).await?.value.next_cursor?);
                self.read_value(&method).await?;
            }
            111..114 if setup.freezing_issuer.is_some() => {
                let method = session.sample_transactions(&mut self.rng, 30).iter().find_map(|signed| {
                    match Transaction::decode(&signed.bytes.0).ok()?.body.instruction {
                        Instruction::PlaceHold { leg, .. } => {
                            Some(GetHold { from: leg.from, hold_id: signed.key.nonce })
                        }
                        _ => None,
                    }
                })?;
                self.read_value(&method).await?;
            }
            _ => {
                let validator = session.transport.select_validator(&mut self.rng);
                session.transport.call_method(validator, &GetStatus {}, Duration::from_secs(5)).await.ok()?;
            }
        }
        Some(())
    }

    fn build_finalized_options(&self) -> ReadOptions {
        self.session.build_finalized_options(self.is_sampled)
    }

    /// Reads from several validators without a pause, which gives a stale one the least time to catch up.
    async fn read_finalized_sequence(&mut self) -> Option<()> {
        for _ in 0..3 {
            let transport = &self.session.transport;
            let validator = transport.select_validator(&mut self.rng);
            transport.call_read(validator, &GetSlot {}, self.build_finalized_options()).await.ok()?;
        }
        Some(())
    }

    /// Reads each page from another validator, because cursors are the same on all.
    async fn read_pages(&mut self, mut method: GetHistory) -> Option<()> {
        for _ in 0..MAX_HISTORY_PAGE_COUNT {
            method.cursor = Some(self.read_value(&method).await?.value.next_cursor?);
        }
        Some(())
    }

    async fn read_value<M: ReadMethod>(&mut self, method: &M) -> Option<Response<M::Output>> {
        let transport = &self.session.transport;
        let commitment =
            if self.rng.random_ratio(3, 5) { Commitment::Finalized } else { Commitment::Confirmed };
        let min_context_slot = self.rng.random_ratio(1, 5).then(|| transport.get_highest_slot());
        let validator = transport.select_validator(&mut self.rng);
        let options = match (commitment, min_context_slot) {
            (Commitment::Finalized, None) => self.build_finalized_options(),
            _ => ReadOptions { commitment, min_context_slot },
        };
        transport.call_read(validator, method, options).await.ok()
    }
}
