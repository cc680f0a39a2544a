//! A heavy client's wallets, and how it signs and submits for them.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::{StreamExt, TryStreamExt};
use mesa_client::api::encoding::Base64;
use mesa_client::api::limits::{MAX_BATCH_TRANSACTIONS, MAX_REQUEST_BYTES};
use mesa_client::api::methods::{GetGenesis, GetNonces, GetSlot, GetTransactionByNonce, SubmitAndWait};
use mesa_client::api::{Commitment, ReadMethod, ReadOptions};
use mesa_client::{ClientError, Connection};
use mesa_crypto::SigningKey;
use mesa_testnet::{StateLayout, derive_wallet_key};
use mesa_types::{AccountId, Envelope, Instruction, Leg, Reference, ShortList, Slot, WalletId};
use parking_lot::Mutex;

use super::{HeavyClient, HeavyClientReport};
use crate::schedule::SigningContext;

/// The funds of all of a client's wallets together.
const TOTAL_FUNDS: u64 = 20_000_000;
const WAIT_MS: u64 = 2_000;
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(20);
/// The batches that one wallet has in flight.
const PIPELINE_DEPTH: usize = 8;

/// A wallet and its account in the fee asset.
#[derive(Clone, Copy)]
pub(super) struct HeavyWallet {
    pub id: WalletId,
    pub account: AccountId,
}

impl HeavyWallet {
    pub fn build_leg(self, to: AccountId, amount: u64) -> Leg {
        Leg { from: self.account, to, amount }
    }

    pub fn build_transfer(self, to: AccountId, amount: u64) -> Instruction {
        Instruction::Transfer { leg: self.build_leg(to, amount), reference: Reference::default() }
    }
}

pub(super) struct Session {
    pub address: String,
    pub context: SigningContext,
    /// The last benchmark wallet's key, which also controls every wallet that it opens.
    key: SigningKey,
    connection: tokio::sync::Mutex<Connection>,
    wallets: Mutex<Vec<WalletId>>,
    request_count: AtomicU64,
    failed_request_count: AtomicU64,
    submitted_count: AtomicU64,
}

impl Session {
    pub async fn open_session(address: String, layout: StateLayout) -> anyhow::Result<Self> {
        let connection = Connection::connect(&address).await?;
        let genesis = connection.call(&GetGenesis {}).await?.value;
        let slot = connection.read(&GetSlot {}, ReadOptions::CONFIRMED).await?.value;
        Ok(Self {
            address,
            context: SigningContext::new(&genesis, layout, slot),
            key: derive_wallet_key(WalletId(layout.wallet_count - 1)),
            connection: connection.into(),
            wallets: Mutex::default(),
            request_count: 0.into(),
            failed_request_count: 0.into(),
            submitted_count: 0.into(),
        })
    }

    /// Counts a request. After a failure it pauses, so that a refusing validator is not called in a busy loop.
    pub async fn record_request<T, E>(&self, result: Result<T, E>) -> Option<T> {
        self.request_count.fetch_add(1, Ordering::Relaxed);
        let value = result.ok();
        if value.is_none() {
            self.failed_request_count.fetch_add(1, Ordering::Relaxed);
            tokio::time::sleep(RETRY_DELAY).await;
        }
        value
    }

    async fn get_connection(&self) -> Result<Connection, ClientError> {
        let mut connection = self.connection.lock().await;
        if !connection.is_open() {
            *connection = Connection::connect(&self.address).await?;
        }
        Ok(connection.clone())
    }

    /// Repeats a confirmed read until it succeeds, for up to a minute.
    pub async fn read_value<M: ReadMethod>(&self, method: &M) -> anyhow::Result<M::Output> {
        let read_until_success = async {
            loop {
                let result =
                    async { self.get_connection().await?.read(method, ReadOptions::CONFIRMED).await };
                if let Some(response) = self.record_request(result.await).await {
                    return response.value;
                }
            }
        };
        let result = tokio::time::timeout(Duration::from_secs(60), read_until_success).await;
        result.with_context(|| format!("{} failed on {} for 60 s", M::NAME, self.address))
    }

    pub async fn fetch_nonce(&self, wallet: HeavyWallet) -> anyhow::Result<u64> {
        let nonces = self.read_value(&GetNonces { wallets: vec![wallet.id] }).await?;
        nonces[0].with_context(|| format!("wallet {} does not exist", wallet.id))
    }

    /// Returns the totals since the session was opened.
    pub async fn collect_report(&self, name: HeavyClient) -> anyhow::Result<HeavyClientReport> {
        let wallets = self.wallets.lock().clone();
        let nonces = self.read_value(&GetNonces { wallets }).await?;
        Ok(HeavyClientReport {
            name,
            requests: self.request_count.load(Ordering::Relaxed),
            failed_requests: self.failed_request_count.load(Ordering::Relaxed),
            submitted_transactions: self.submitted_count.load(Ordering::Relaxed),
            executed_transactions: nonces.into_iter().flatten().sum(),
        })
    }

    pub fn sign_transaction(
        &self,
        wallet: HeavyWallet,
        nonce: u64,
        expiry_slot: Slot,
        cosigners: &[WalletId],
        instruction: Instruction,
    ) -> Vec<u8> {
        let envelope = Envelope {
            wallet: wallet.id,
            nonce,
            expiry: expiry_slot.into(),
            fee: 0,
            fee_account: wallet.account,
        };
        let cosigners =
            ShortList::try_from_iter(cosigners.iter().copied()).expect("there are at most 31 cosigners");
        let body = self.context.build_body(envelope, cosigners, instruction);
        let mut authorization = None;
        let authorize = |_, id: &_| *authorization.get_or_insert_with(|| self.key.authorize_transaction(id));
        body.encode_signed(&self.context.chain_id, authorize).1
    }

    /// Signs one transaction per nonce on a signing thread.
    pub async fn sign_batch(
        self: &Arc<Self>,
        wallet: HeavyWallet,
        nonces: Range<u64>,
        cosigners: &[WalletId],
        build_instruction: impl Fn(u64) -> Instruction + Send + 'static,
    ) -> anyhow::Result<Vec<Vec<u8>>> {
        let (session, cosigners) = (self.clone(), cosigners.to_vec());
        let sign_nonce = move |nonce| {
            session.sign_transaction(wallet, nonce, Slot(u64::MAX), &cosigners, build_instruction(nonce))
        };
        Ok(tokio::task::spawn_blocking(|| nonces.map(sign_nonce).collect()).await?)
    }

    /// Submits `transactions` in concurrent calls, each of which waits up to `wait_ms` for its outcomes.
    pub async fn submit_transactions(&self, transactions: &[Vec<u8>], wait_ms: u64) {
        let longest_length = transactions.iter().map(Vec::len).max().unwrap_or(1);
        let batch_length = (MAX_REQUEST_BYTES / 2 / longest_length).min(MAX_BATCH_TRANSACTIONS);
        let submit_batch = async |batch: &[Vec<u8>]| {
            self.submitted_count.fetch_add(batch.len() as u64, Ordering::Relaxed);
            let transactions = batch.iter().map(|bytes| Base64(bytes.clone().into())).collect();
            let method =
                SubmitAndWait { transactions, commitment: Commitment::Confirmed, timeout_ms: Some(wait_ms) };
            self.record_request(async { self.get_connection().await?.call(&method).await }.await).await;
        };
        futures_util::future::join_all(transactions.chunks(batch_length).map(submit_batch)).await;
    }

    /// Executes `build_instruction(nonce)` for the wallet's next `count` nonces, in pipelined batches of
    /// `batch_length`. Returns those nonces.
    pub async fn execute_transactions(
        self: &Arc<Self>,
        wallet: HeavyWallet,
        cosigners: &[WalletId],
        (count, batch_length): (u64, u64),
        build_instruction: impl Fn(u64) -> Instruction + Clone + Send + 'static,
    ) -> anyhow::Result<Range<u64>> {
        let first_nonce = self.fetch_nonce(wallet).await?;
        let nonces = first_nonce..first_nonce.saturating_add(count);
        let execute_batch = async |start: u64| {
            let end = nonces.end.min(start + batch_length);
            let batch = self.sign_batch(wallet, start..end, cosigners, build_instruction.clone()).await?;
            loop {
                self.submit_transactions(&batch, WAIT_MS).await;
                if self.fetch_nonce(wallet).await? >= end {
                    return anyhow::Ok(());
                }
                tokio::time::sleep(RETRY_DELAY).await;
            }
        };
        let batches = futures_util::stream::iter(nonces.clone().step_by(batch_length as usize));
        batches.map(execute_batch).buffered(PIPELINE_DEPTH).try_collect::<()>().await?;
        Ok(nonces)
    }

    pub fn get_funding_wallet(&self) -> HeavyWallet {
        let id = WalletId(self.context.layout.wallet_count - 1);
        HeavyWallet { id, account: self.context.layout.get_fee_account(id) }
    }

    /// Opens `count` wallets and divides [`TOTAL_FUNDS`] among them. Returns them and each one's balance.
    pub async fn open_wallets(self: &Arc<Self>, count: u64) -> anyhow::Result<(Vec<HeavyWallet>, u64)> {
        let (funder, key) = (self.get_funding_wallet(), self.key.get_public_key());
        let nonces =
            self.execute_transactions(funder, &[], (count, count), move |_| Instruction::OpenWallet { key });
        let (nonces, mut wallets) = (nonces.await?, Vec::new());
        for nonce in nonces.clone() {
            let record = self.read_value(&GetTransactionByNonce { wallet: funder.id, nonce }).await?;
            let record =
                record.with_context(|| format!("nonce {nonce} of wallet {} has no record", funder.id))?;
            wallets.extend(record.receipt.events.iter().find_map(|event| match *event {
                mesa_client::api::EventInfo::AccountOpened { account, wallet, .. } => {
                    Some(HeavyWallet { id: wallet, account })
                }
                _ => None,
            }));
        }
        ensure!(wallets.len() as u64 == count, "{} wallets were opened, expected {count}", wallets.len());
        let (payees, balance) = (wallets.clone(), TOTAL_FUNDS / count);
        let fund_wallet =
            move |nonce| funder.build_transfer(payees[(nonce - nonces.end) as usize].account, balance);
        self.execute_transactions(funder, &[], (count, count), fund_wallet).await?;
        self.wallets.lock().extend(wallets.iter().map(|wallet| wallet.id));
        Ok((wallets, balance))
    }
}
