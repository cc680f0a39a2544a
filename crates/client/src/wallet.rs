//! Signs and submits one wallet's transactions.

mod client_fields;
pub(crate) mod payments;
mod resolution;
mod revocation;
mod signing;
mod signing_queue;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use mesa_api::encoding::Base64;
use mesa_api::limits::MAX_BATCH_TRANSACTIONS;
use mesa_api::methods::Submit;
use mesa_api::{Commitment, ReadOptions, Response, TransactionStatus};
use mesa_types::{AccountId, AssetId, Envelope, Instruction, SequenceId, Slot, WalletId};
use parking_lot::Mutex;
use tokio::time::Instant;

pub use self::client_fields::{add_salt, generate_salt};
use self::payments::{PaymentOptions, PaymentState};
pub use self::revocation::Revocation;
use self::signing::Cosigner;
use self::signing_queue::SigningQueue;
use crate::nonces::NonceTracker;
use crate::proof::find_account;
use crate::refusal::RefusalKind;
use crate::tracker::Gap;
use crate::{Client, ClientError, Connection, Outcome, SignedTransaction, Signer, TransactionState};

const GAP_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A wallet with its key. Its methods may run concurrently, and transactions apply in the order of signing.
///
/// The nonce of a refused or expired transaction is assigned again, or gets a `noop` if later transactions wait for
/// it. So does that of an abandoned one. The wallet never signs a payment twice, so no retry can pay twice.
pub struct Wallet {
    client: Client,
    id: WalletId,
    key: Arc<dyn Signer>,
    is_trade_key: bool,
    /// The sequence of `nonces`.
    sequence: SequenceId,
    fee_account: AccountId,
    hold_fee: u64,
    /// Whether the fee account could not pay a scheduled higher fee when the last exit was signed.
    lacks_increased_fee: AtomicBool,
    /// With its fee account.
    sponsor: Option<(Cosigner, AccountId)>,
    cosigners: Vec<Cosigner>,
    nonces: Arc<Mutex<NonceTracker>>,
    signing_queue: SigningQueue,
    /// Held while `noop`s are signed for a gap, which every waiting submission reports.
    gap_lock: tokio::sync::Mutex<()>,
    payments: Box<PaymentState>,
}

/// The submissions that the tracker counts as in progress. Dropping it ends the rest without an outcome.
pub(crate) struct OpenSubmissions<'a> {
    tracker: &'a Mutex<NonceTracker>,
    /// `None` for one that has ended, or that has another sender.
    transactions: Vec<Option<&'a SignedTransaction>>,
}

impl OpenSubmissions<'_> {
    pub(crate) fn record_outcomes<'o>(&mut self, outcomes: impl Iterator<Item = (usize, &'o Outcome)>) {
        let mut tracker = self.tracker.lock();
        for (index, outcome) in outcomes {
            if let Some(transaction) = self.transactions[index].take() {
                tracker.finish_submission(transaction, Some(outcome));
            }
        }
    }
}

impl Drop for OpenSubmissions<'_> {
    fn drop(&mut self) {
        let mut tracker = self.tracker.lock();
        self.transactions
            .iter()
            .flatten()
            .for_each(|transaction| tracker.finish_submission(transaction, None));
    }
}

impl Wallet {
    /// Proves the wallet's nonce and fee account, and that `key` is its key or its trade key. A granted trade key signs trade nonces.
    pub async fn open(client: Client, id: WalletId, key: impl Signer + 'static) -> Result<Self, ClientError> {
        let is_key_added = client.add_signer_key(&key, id);
        let public_key = key.get_public_key();
        let info = client.read_signing_wallet(id, Some(public_key)).await?;
        if !is_key_added && info.accounts.iter().any(|account| account.is_hidden) {
            return Err(crate::access::build_key_limit_error());
        }
        let fee_account = find_account(&info, AssetId::FEE)?.id;
        let is_trade_key = public_key != info.key;
        let is_trade = is_trade_key && info.is_trade_key_granted;
        Ok(Self {
            client,
            id,
            key: Arc::new(key),
            is_trade_key,
            sequence: SequenceId::new_permanent(id, is_trade),
            fee_account,
            hold_fee: 0,
            lacks_increased_fee: false.into(),
            sponsor: None,
            cosigners: Vec::new(),
            nonces: Arc::new(NonceTracker::new(info.get_nonce(is_trade)).into()),
            signing_queue: SigningQueue::default(),
            gap_lock: ().into(),
            payments: PaymentState::new(PaymentOptions::default()).into(),
        })
    }

    /// Returns a wallet with the same signers that uses the chain's trade nonces or wallet nonces.
    async fn copy_for_sequence(&self, is_trade: bool) -> Result<Self, ClientError> {
        let sequence = SequenceId::new_permanent(self.id, is_trade);
        let nonce =
            self.client.get_verified_nonce(sequence, self.fee_account, ReadOptions::CONFIRMED).await?.value;
        Ok(Self {
            client: self.client.clone(),
            key: self.key.clone(),
            sequence,
            lacks_increased_fee: false.into(),
            sponsor: self.sponsor.clone(),
            cosigners: self.cosigners.clone(),
            nonces: Arc::new(NonceTracker::new(nonce).into()),
            signing_queue: SigningQueue::default(),
            gap_lock: ().into(),
            payments: PaymentState::new(PaymentOptions::default()).into(),
            ..*self
        })
    }

    /// Returns the number of other wallets that sign each transaction, the sponsor included.
    pub fn count_cosigners(&self) -> usize {
        usize::from(self.sponsor.is_some()) + self.cosigners.len()
    }

    /// Returns the sequence of the nonces that this wallet assigns.
    pub fn get_sequence(&self) -> SequenceId {
        self.sequence
    }

    /// Makes each later `place_hold` pay at least `fee`. A wallet with many long holds needs more than the required fee.
    pub fn set_hold_fee(&mut self, fee: u64) {
        self.hold_fee = fee;
    }

    /// Proves the next wallet nonce in a confirmed state. This wallet does not adopt it.
    pub async fn read_wallet_nonce(&self) -> Result<u64, ClientError> {
        let sequence = SequenceId::new_permanent(self.id, false);
        Ok(Box::pin(self.client.get_verified_nonce(sequence, self.fee_account, ReadOptions::CONFIRMED))
            .await?
            .value)
    }

    /// Returns the wallet id.
    pub fn get_id(&self) -> WalletId {
        self.id
    }

    /// Returns the client.
    pub fn get_client(&self) -> &Client {
        &self.client
    }

    /// Signs `instruction`, submits it and waits for its outcome at `commitment`. If a key change is superseded while
    /// a trade key shares the wallet nonces, this revokes that key and signs the change once more. If the new key is
    /// then not set, the result is [`ClientError::KeyChangeIncomplete`].
    pub async fn execute_instruction(
        &self,
        instruction: Instruction,
        commitment: Commitment,
    ) -> Result<Outcome, ClientError> {
        let key_change = instruction.is_key_change().then(|| instruction.clone());
        match (self.execute_once(instruction, commitment).await?, key_change) {
            (Outcome::Superseded, Some(key_change)) => self.repeat_key_change(key_change, commitment).await,
            (outcome, _) => Ok(outcome),
        }
    }

    async fn execute_once(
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
        self.sign_consecutively(instructions.into_iter().collect()).await
    }

    /// Its waits are measured from `start_time`.
    async fn assign_nonces(
        &self,
        count: usize,
        lifetime: Duration,
        start_time: Instant,
    ) -> Result<Range<u64>, ClientError> {
        let options = self.client.get_options();
        let current_slot = self.client.estimate_slot_after(Duration::ZERO).await?;
        // Otherwise overlapping refusals would widen the gap without bound, and each of its nonces costs a fee.
        let gap_timeout = options.retry_timeout.min(lifetime / 2);
        while start_time.elapsed() < gap_timeout && self.nonces.lock().has_open_gap(Instant::now()) {
            tokio::time::sleep(GAP_POLL_INTERVAL).await;
        }
        let refresh_slot = self.nonces.lock().find_refresh_slot(current_slot);
        if let (Some(slot), Some(timeout)) =
            (refresh_slot, options.request_timeout.checked_sub(start_time.elapsed()))
        {
            // After a failure, the expired nonces are filled with `noop`s instead.
            tokio::time::timeout(timeout, self.replace_nonce(slot)).await.ok();
        }
        let nonces = self.nonces.lock().assign_nonces(count);
        if nonces.end - nonces.start < count as u64 {
            let message = format!("the next nonce is {}, expected room for {count} more", nonces.start);
            return Err(ClientError::InvalidResponse(message));
        }
        Ok(nonces)
    }

    /// Submits this wallet's `transactions` for the first time and waits for their outcomes at `commitment`.
    pub async fn submit_transactions(
        &self,
        transactions: &[SignedTransaction],
        commitment: Commitment,
    ) -> Result<Vec<Outcome>, ClientError> {
        self.track_transactions(transactions, false).into_outcomes(commitment).await
    }

    /// Like [`Self::submit_transactions`] for transactions that a validator may already hold.
    pub async fn resubmit_transactions(
        &self,
        transactions: &[SignedTransaction],
        commitment: Commitment,
    ) -> Result<Vec<Outcome>, ClientError> {
        self.track_transactions(transactions, true).into_outcomes(commitment).await
    }

    /// Fails if `transaction` was superseded by one whose outcome was `Refused` or `Expired`. It may be the
    /// repetition of that payment, and `Superseded` would permit signing it once more.
    pub(crate) async fn check_superseded(&self, transaction: &SignedTransaction) -> Result<(), ClientError> {
        let (id, Envelope { wallet, nonce, .. }) = (transaction.id, transaction.envelope);
        let unproven_ids = self.nonces.lock().list_unproven(nonce);
        if wallet != self.id || unproven_ids.is_empty() {
            return Ok(());
        }
        let last_status = match self
            .client
            .get_verified_nonce_receipt(wallet, nonce, ReadOptions::CONFIRMED)
            .await
        {
            Ok(proven) if !unproven_ids.contains(&proven.value.id) => return Ok(()),
            Ok(proven) => format!(
                "superseded by transaction {}, which executed although it was reported as refused or expired",
                proven.value.id
            ),
            Err(error) => error.to_string(),
        };
        Err(ClientError::OutcomeUnknown { id, last_status })
    }

    /// Records that the chain has consumed every nonce below `chain_nonce`, so that none of them is assigned.
    pub fn observe_chain_nonce(&self, chain_nonce: u64) {
        self.nonces.lock().observe_chain_nonce(chain_nonce);
    }

    /// Protects the nonces of the open `transactions`. Those that this wallet may have sent before become pending.
    pub(crate) fn start_submissions<'a>(
        &'a self,
        transactions: &'a [SignedTransaction],
        states: &mut [TransactionState],
    ) -> OpenSubmissions<'a> {
        let mut tracker = self.nonces.lock();
        let transactions = transactions.iter().zip(states).map(|(transaction, state)| {
            let is_own = state.is_open() && transaction.envelope.get_permanent_sequence() == self.sequence;
            if is_own && tracker.start_submission(transaction) {
                *state = TransactionState::Pending;
            }
            is_own.then_some(transaction)
        });
        OpenSubmissions { tracker: &self.nonces, transactions: transactions.collect() }
    }

    /// Proves, adopts and returns the chain's next nonce in this wallet's sequence.
    pub async fn refresh_nonce(&self, options: ReadOptions) -> Result<Response<u64>, ClientError> {
        let state =
            Box::pin(self.client.get_verified_nonce(self.sequence, self.fee_account, options)).await?;
        self.nonces.lock().observe_state(state.value, state.context.slot);
        Ok(state)
    }

    /// Adopts the wallet's nonce at `min_slot` or later.
    async fn replace_nonce(&self, min_slot: Slot) -> Result<(), ClientError> {
        let previous_nonce = self.nonces.lock().get_first_unconsumed();
        let options = ReadOptions::CONFIRMED.with_min_slot(min_slot);
        let state =
            Box::pin(self.client.get_verified_nonce(self.sequence, self.fee_account, options)).await?;
        self.nonces.lock().replace_state(previous_nonce, state.value, state.context.slot);
        Ok(())
    }

    /// Sends `noop`s from the lowest of `gaps` in this wallet's sequence.
    pub(crate) async fn fill_gaps(&self, mut gaps: Vec<Gap>) -> Result<(), ClientError> {
        gaps.retain(|gap| SequenceId::from_nonce(gap.wallet, gap.nonce) == self.sequence);
        let Some(gap) = gaps.into_iter().min_by_key(|gap| gap.nonce) else { return Ok(()) };
        self.estimate_expiry_slot().await?;
        if self.nonces.lock().find_cancelled_nonce().is_some() {
            self.refresh_nonce(ReadOptions::CONFIRMED).await?;
        }
        let Ok(guard) = self.gap_lock.try_lock() else { return Ok(()) };
        let list_gaps = || {
            Vec::from_iter(
                self.nonces.lock().list_gaps(gap.nonce, Instant::now()).take(MAX_BATCH_TRANSACTIONS),
            )
        };
        let noops = self.sign_noops(list_gaps).await?;
        drop(guard);
        // Only that validator holds the transactions that wait.
        self.send_noops(gap.endpoint_index, noops).await
    }

    /// Sends `noop`s for the nonces of cancelled calls below `transactions`. A validator reports a gap only after seconds.
    pub(crate) async fn fill_discarded_nonces(
        &self,
        transactions: &[SignedTransaction],
    ) -> Result<(), ClientError> {
        let own = transactions
            .last()
            .map(|last| &last.envelope)
            .filter(|last| SequenceId::from_nonce(last.wallet, last.nonce) == self.sequence);
        let discarded = self.nonces.lock().take_discarded(own.map_or(0, |last| last.nonce));
        for nonces in discarded.chunks(MAX_BATCH_TRANSACTIONS) {
            let guard = self.gap_lock.lock().await;
            let noops = self
                .sign_noops(|| self.nonces.lock().select_consumable(nonces.iter().copied(), Instant::now()))
                .await?;
            drop(guard);
            self.send_noops(self.client.get_endpoints().get_submission_index(), noops).await?;
        }
        Ok(())
    }

    async fn send_noops(
        &self,
        endpoint_index: usize,
        noops: Vec<SignedTransaction>,
    ) -> Result<(), ClientError> {
        if noops.is_empty() {
            return Ok(());
        }
        let mut states = vec![TransactionState::Signed; noops.len()];
        let mut open = self.start_submissions(&noops, &mut states);
        let request = &Submit { transactions: noops.iter().map(|noop| Base64(noop.bytes.clone())).collect() };
        let submit = |connection: Connection| async move { connection.call(request).await };
        let results = self.client.call_endpoint(endpoint_index, &submit).await?.value;
        for (index, (result, state)) in results.into_iter().zip(states).enumerate() {
            if let (TransactionStatus::Refused { error }, TransactionState::Signed) = (result.status, state)
                && RefusalKind::from_error(&error) == RefusalKind::Invalid
            {
                open.record_outcomes([(index, &Outcome::Refused(error.into()))].into_iter());
            }
        }
        Ok(())
    }

    async fn estimate_expiry_slot(&self) -> Result<Slot, ClientError> {
        self.client.estimate_slot_after(self.client.get_options().transaction_lifetime).await
    }
}
