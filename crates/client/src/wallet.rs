//! Signs and submits one wallet's transactions.

mod reservation;
mod signing;

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt};
use mesa_api::encoding::Base64;
use mesa_api::limits::MAX_BATCH_TRANSACTIONS;
use mesa_api::methods::{GetWallet, Submit};
use mesa_api::{Commitment, ErrorCode, ReadOptions, Receipt, Response, RpcError, WalletInfo};
use mesa_crypto::SigningKey;
use mesa_types::{AccountId, AssetId, Instruction, Resource, ShortList, Slot, TransactionBody, WalletId};
use parking_lot::Mutex;
use tokio::time::Instant;

use self::reservation::{BATCH_LIFETIME, build_marker};
use self::signing::Cosigner;
use crate::failover::RETRY_DELAY;
use crate::nonces::NonceTracker;
use crate::submission::Submission;
use crate::{Client, ClientError, Outcome, SignedTransaction};

/// No asset has an id from here on.
const FIRST_SALT: u32 = 1 << 16;
const CONCURRENT_PROOFS: usize = 32;

/// Declares a read of a random asset that cannot exist. Two processes that sign the same payment with the same nonce
/// then get different ids, so that they cannot both take one execution for their own.
pub fn add_salt(body: &mut TransactionBody) {
    add_read(body, Resource::Asset(AssetId(rand::random_range(FIRST_SALT..=u32::MAX))));
}

fn add_read(body: &mut TransactionBody, resource: Resource) {
    body.reads = ShortList::try_from_iter(body.reads.iter().copied().chain([resource]))
        .expect("an instruction requires at most one read");
}

fn find_fee_account(wallet: &WalletInfo) -> Result<AccountId, ClientError> {
    wallet.find_account(AssetId::FEE).map(|account| account.id).ok_or_else(|| {
        ClientError::InvalidInput(format!("wallet {} has no account in asset 0, which pays fees", wallet.id))
    })
}

/// How a transaction ended, proven by the signatures of over 2/3 of the stake.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Resolution {
    /// It consumed its nonce. The receipt's code tells whether it applied or failed.
    Executed(Response<Receipt>),
    /// The transaction with this receipt consumed its nonce, so it has not applied and never will.
    Superseded(Response<Receipt>),
}

/// A wallet with its key. Its methods may run concurrently, and transactions apply in the order of signing.
///
/// If a transaction is refused, expires or is abandoned, the wallet fills its nonce with a `noop` so that later
/// ones can apply. It never signs an instruction twice, so no retry can pay twice.
pub struct Wallet {
    client: Client,
    id: WalletId,
    key: SigningKey,
    is_trade_key: bool,
    fee_account: AccountId,
    hold_fee: u64,
    /// With its fee account.
    sponsor: Option<(Cosigner, AccountId)>,
    cosigners: Vec<Cosigner>,
    nonces: Mutex<NonceTracker>,
}

/// Marks the nonces of `transactions` as active until it is dropped.
struct ActiveNonces<'a> {
    tracker: &'a Mutex<NonceTracker>,
    transactions: &'a [SignedTransaction],
}

impl Drop for ActiveNonces<'_> {
    fn drop(&mut self) {
        let mut tracker = self.tracker.lock();
        self.transactions
            .iter()
            .for_each(|transaction| tracker.release_nonce(transaction.envelope.nonce, false));
    }
}

impl Wallet {
    /// Reads the wallet's nonce and checks that `key` is its key or its trade key.
    pub async fn open(client: Client, id: WalletId, key: SigningKey) -> Result<Self, ClientError> {
        let info = client.read(&GetWallet { wallet: id }, ReadOptions::CONFIRMED).await?.value;
        let public_key = key.get_public_key();
        if public_key != info.key && Some(public_key) != info.trade_key {
            let subject = format!("the key for wallet {id}");
            return Err(RpcError::from_values(
                ErrorCode::UnauthorizedKey,
                &subject,
                public_key,
                "",
                info.key,
            )
            .into());
        }
        let fee_account = find_fee_account(&info)?;
        Ok(Self {
            client,
            id,
            key,
            is_trade_key: public_key != info.key,
            fee_account,
            hold_fee: 0,
            sponsor: None,
            cosigners: Vec::new(),
            nonces: NonceTracker::new(info.nonce).into(),
        })
    }

    /// Makes each later `place_hold` pay at least `fee`. A wallet with many long holds needs more than the required fee.
    pub fn set_hold_fee(&mut self, fee: u64) {
        self.hold_fee = fee;
    }

    /// Returns the wallet id.
    pub fn get_id(&self) -> WalletId {
        self.id
    }

    /// Returns the client.
    pub fn get_client(&self) -> &Client {
        &self.client
    }

    /// Signs `instruction`, submits it and waits for its outcome at `commitment`.
    pub async fn execute_instruction(
        &self,
        instruction: Instruction,
        commitment: Commitment,
    ) -> Result<Outcome, ClientError> {
        let transactions = self.sign_instructions([instruction]).await?;
        Ok(self.submit_transactions(&transactions, commitment).await?.remove(0))
    }

    /// Signs `instructions` with consecutive nonces and the required fee. Pass the result to
    /// [`Self::submit_transactions`], after storing it if the outcome must survive a crash.
    pub async fn sign_instructions(
        &self,
        instructions: impl IntoIterator<Item = Instruction>,
    ) -> Result<Vec<SignedTransaction>, ClientError> {
        let lifetime = self.client.get_options().transaction_lifetime;
        self.sign_consecutively(instructions.into_iter().collect(), lifetime, None).await
    }

    /// Like [`Self::sign_instructions`] for up to 2,048 `transfers`, of which the first reserves the nonces of the
    /// others. Start at the nonce from [`Client::wait_until_unreserved`], or after a batch that applied wholly, and
    /// send the others only once the first is proven to have applied. No two such batches then interleave.
    pub async fn sign_batch(
        &self,
        transfers: Vec<Instruction>,
    ) -> Result<Vec<SignedTransaction>, ClientError> {
        let count = transfers.len();
        if count > MAX_BATCH_TRANSACTIONS {
            let message = format!("transfers has {count} items, expected at most {MAX_BATCH_TRANSACTIONS}");
            return Err(ClientError::InvalidInput(message));
        }
        self.sign_consecutively(transfers, BATCH_LIFETIME, (count > 1).then(|| build_marker(count - 1))).await
    }

    async fn sign_consecutively(
        &self,
        instructions: Vec<Instruction>,
        lifetime: Duration,
        mut first_marker: Option<Resource>,
    ) -> Result<Vec<SignedTransaction>, ClientError> {
        self.check_keys()?;
        let expiry_slot = self.client.estimate_slot_after(lifetime).await?;
        let nonces: Vec<_> = {
            let mut tracker = self.nonces.lock();
            instructions.iter().map(|_| tracker.assign_nonce()).collect()
        };
        let sign_pair = |(nonce, instruction)| {
            self.sign_instruction(nonce, expiry_slot, instruction, first_marker.take())
        };
        Ok(nonces.into_iter().zip(instructions).map(sign_pair).collect())
    }

    /// Submits this wallet's `transactions` for the first time and waits for their outcomes at `commitment`.
    pub async fn submit_transactions(
        &self,
        transactions: &[SignedTransaction],
        commitment: Commitment,
    ) -> Result<Vec<Outcome>, ClientError> {
        self.run_submission(transactions, commitment, true).await
    }

    /// Like [`Self::submit_transactions`] for transactions that a validator may already hold.
    pub async fn resubmit_transactions(
        &self,
        transactions: &[SignedTransaction],
        commitment: Commitment,
    ) -> Result<Vec<Outcome>, ClientError> {
        self.run_submission(transactions, commitment, false).await
    }

    /// Drives an interrupted `transaction` to a proven end: sends it again and, if it has expired, consumes its nonce
    /// with a `noop`. Repeating the call is safe, and gives the same result.
    pub async fn resolve_transaction(
        &self,
        transaction: &SignedTransaction,
        commitment: Commitment,
    ) -> Result<Resolution, ClientError> {
        Ok(self.resolve_transactions(std::slice::from_ref(transaction), commitment).await?.remove(0))
    }

    /// Like [`Self::resolve_transaction`], but sends only the `noop`. A copy of `transaction` that a validator holds
    /// may still execute first. If an earlier nonce is missing, this waits for the expiry slot, because filling
    /// the gap would release that copy.
    pub async fn cancel_transaction(
        &self,
        transaction: &SignedTransaction,
        commitment: Commitment,
    ) -> Result<Resolution, ClientError> {
        Ok(self.cancel_transactions(std::slice::from_ref(transaction), commitment).await?.remove(0))
    }

    /// Like [`Self::resolve_transaction`] for `transactions` in nonce order.
    pub async fn resolve_transactions(
        &self,
        transactions: &[SignedTransaction],
        commitment: Commitment,
    ) -> Result<Vec<Resolution>, ClientError> {
        transactions.iter().try_for_each(|transaction| self.check_sender(transaction))?;
        let chain_nonce = self.refresh_nonce().await?.value;
        let consumed_count =
            transactions.partition_point(|transaction| transaction.envelope.nonce < chain_nonce);
        self.resubmit_transactions(&transactions[consumed_count..], commitment).await?;
        self.prove_transactions(transactions, commitment).await
    }

    /// Like [`Self::cancel_transaction`] for `transactions` in nonce order.
    pub async fn cancel_transactions(
        &self,
        transactions: &[SignedTransaction],
        commitment: Commitment,
    ) -> Result<Vec<Resolution>, ClientError> {
        transactions.iter().try_for_each(|transaction| self.check_sender(transaction))?;
        let deadline = Instant::now() + self.client.get_options().outcome_timeout;
        loop {
            let Response { context, value: chain_nonce } = self.refresh_nonce().await?;
            let Some(blocked) = transactions.iter().find(|SignedTransaction { envelope, .. }| {
                envelope.nonce > chain_nonce && envelope.expiry_slot > context.slot
            }) else {
                return self.prove_transactions(transactions, commitment).await;
            };
            if Instant::now() >= deadline {
                let last_status = format!("waiting for nonce {chain_nonce}");
                return Err(ClientError::OutcomeUnknown { id: blocked.id, last_status });
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn prove_transactions(
        &self,
        transactions: &[SignedTransaction],
        commitment: Commitment,
    ) -> Result<Vec<Resolution>, ClientError> {
        let nonces: Vec<_> = transactions.iter().map(|transaction| transaction.envelope.nonce).collect();
        let receipts = self.prove_nonces(&nonces, commitment).await?;
        let resolutions = receipts.into_iter().zip(transactions).map(|(proven, transaction)| {
            if proven.value.id == transaction.id {
                Resolution::Executed(proven)
            } else {
                Resolution::Superseded(proven)
            }
        });
        Ok(resolutions.collect())
    }

    fn check_sender(&self, transaction: &SignedTransaction) -> Result<(), ClientError> {
        let (id, sender) = (transaction.id, transaction.envelope.wallet);
        (sender == self.id).then_some(()).ok_or_else(|| {
            ClientError::InvalidInput(format!(
                "the sender of transaction {id} is wallet {sender}, expected wallet {}",
                self.id
            ))
        })
    }

    /// Records that the chain has consumed every nonce below `chain_nonce`, so that none of them is assigned.
    pub fn observe_chain_nonce(&self, chain_nonce: u64) {
        self.nonces.lock().observe_chain_nonce(chain_nonce);
    }

    /// Consumes each of `nonces` with a `noop` unless it is consumed already, and returns the proven receipt of the
    /// transaction that consumed it. An [`Outcome`] is one validator's word; call this before signing a payment again.
    pub async fn prove_nonces(
        &self,
        nonces: &[u64],
        commitment: Commitment,
    ) -> Result<Vec<Response<Receipt>>, ClientError> {
        let expiry_slot = self.estimate_expiry_slot().await?;
        let chain_nonce = self.refresh_nonce().await?.value;
        let noops: Vec<_> = nonces
            .iter()
            .filter(|nonce| **nonce >= chain_nonce)
            .map(|nonce| self.sign_instruction(*nonce, expiry_slot, Instruction::Noop, None))
            .collect();
        for outcome in self.submit_transactions(&noops, commitment).await? {
            if let Outcome::Refused(error) = outcome {
                return Err(ClientError::Rpc(error));
            }
        }
        // The nonces are consumed up to this slot, which may not have reached `commitment` yet.
        let options = ReadOptions::from(commitment).with_min_slot(self.refresh_nonce().await?.context.slot);
        let proofs = futures_util::stream::iter(nonces.to_vec())
            .map(|nonce| self.client.get_verified_nonce_receipt(self.id, nonce, options));
        proofs.buffered(CONCURRENT_PROOFS).try_collect().await
    }

    async fn run_submission(
        &self,
        transactions: &[SignedTransaction],
        commitment: Commitment,
        is_first: bool,
    ) -> Result<Vec<Outcome>, ClientError> {
        transactions
            .iter()
            .for_each(|transaction| self.nonces.lock().activate_nonce(transaction.envelope.nonce));
        let _active_nonces = ActiveNonces { tracker: &self.nonces, transactions };
        let mut submission = Submission::new(&self.client, transactions, commitment, is_first);
        let mut is_released = vec![false; transactions.len()];
        loop {
            if let Some(outcomes) = submission.poll_outcomes()? {
                if outcomes.contains(&Outcome::Superseded) {
                    // Another process uses this wallet. If the read fails, the next outcome repeats it.
                    self.refresh_nonce().await.ok();
                }
                return Ok(outcomes);
            }
            let missing_nonces = submission.run_attempt().await;
            // In descending order, so that a run of unused nonces at the end is assigned again.
            for (index, outcome) in submission.get_outcomes().iter().enumerate().rev() {
                if let Some(outcome) = outcome.as_ref().filter(|_| !is_released[index]) {
                    is_released[index] = true;
                    self.release_nonce(transactions[index].envelope.nonce, outcome);
                }
            }
            if let Some(first_missing) = missing_nonces.into_iter().min() {
                // The next attempt reports the gap again if this fails.
                self.fill_gaps(first_missing).await.ok();
            }
        }
    }

    fn release_nonce(&self, nonce: u64, outcome: &Outcome) {
        let mut tracker = self.nonces.lock();
        if matches!(outcome, Outcome::Executed(_) | Outcome::Superseded) {
            tracker.observe_chain_nonce(nonce.saturating_add(1));
        }
        tracker.release_nonce(nonce, true);
    }

    /// Returns the wallet's confirmed nonce.
    async fn refresh_nonce(&self) -> Result<Response<u64>, ClientError> {
        let Response { context, value } =
            self.client.read(&GetWallet { wallet: self.id }, ReadOptions::CONFIRMED).await?;
        self.observe_chain_nonce(value.nonce);
        Ok(Response { context, value: value.nonce })
    }

    async fn fill_gaps(&self, first_missing: u64) -> Result<(), ClientError> {
        let expiry_slot = self.estimate_expiry_slot().await?;
        let gaps: Vec<_> = self.nonces.lock().list_gaps(first_missing).take(MAX_BATCH_TRANSACTIONS).collect();
        let sign_noop =
            |nonce| Base64(self.sign_instruction(nonce, expiry_slot, Instruction::Noop, None).bytes);
        let transactions: Vec<_> = gaps.into_iter().map(sign_noop).collect();
        if !transactions.is_empty() {
            self.client.call(&Submit { transactions }).await?;
        }
        Ok(())
    }

    async fn estimate_expiry_slot(&self) -> Result<Slot, ClientError> {
        self.client.estimate_slot_after(self.client.get_options().transaction_lifetime).await
    }
}
