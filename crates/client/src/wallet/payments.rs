//! Pays each payment id at most once, from any number of workers that share a wallet and nothing else.
//!
//! The ledger enforces that, so every method here may be repeated or cancelled at any point.

mod attempts;
mod calls;
mod capacity;
mod keys;
mod positions;
mod rounds;
mod search;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::try_join_all;
use mesa_api::methods::GetSlot;
use mesa_api::{Commitment, ReadOptions};
use mesa_types::temporary_sequence::TemporarySequenceId;
use mesa_types::{
    AccountId, Code, Envelope, Identity, Instruction, LogPosition, PaymentId, ShortList, Slot, TermsHash,
    TransactionBody, WalletId,
};
use tokio::sync::{Mutex, OnceCell};

use self::attempts::{Attempt, Operation};
use self::calls::Call;
use self::capacity::{HEADER_LIFETIME, LogState};
pub use self::keys::{LogStart, PaymentKey, PaymentOutcome, hash_payment_id};
use self::rounds::{MAX_ROUND_ATTEMPTS, Rounds, Sequence};
use self::search::Search;
use crate::{ClientError, Wallet};

/// The first rules version with payment ids.
pub const PAYMENT_ID_RULES_VERSION: u8 = 7;

/// How a [`Wallet`] pays ids.
#[derive(Clone, Debug)]
pub struct PaymentOptions {
    /// The log grows as needed up to this many records, for a refundable deposit of one minimum fee per 8 records.
    /// Beyond that it evicts, and an id without a start then needs the evicted records.
    pub max_log_records: u64,
    /// A file that keeps the log's records between processes, so that evicted ones are downloaded once. It serves one
    /// wallet on one chain, and may be deleted or damaged.
    pub record_cache: Option<PathBuf>,
    /// Whether to take a position from the node's index of ids instead of hashing evicted records. That takes no memory
    /// and no scan. It is off because **a wrong index pays an evicted id again**, so use it only with your own
    /// gateways (`journal/payment-clients.md`).
    pub trusts_id_index: bool,
    /// Whether each transfer has its own transaction, for payees that cannot read a batch. It is off because it costs
    /// about 7 times the fees (`journal/payment-clients.md`).
    pub sends_single_transfers: bool,
    /// Whether the caller knows that no queue store or payout journal of an earlier release has paid these ids. See
    /// [`ClientError::MigrationRequired`].
    pub is_migrated: bool,
}

impl Default for PaymentOptions {
    fn default() -> Self {
        Self {
            max_log_records: 1 << 20,
            record_cache: None,
            trusts_id_index: false,
            sends_single_transfers: false,
            is_migrated: false,
        }
    }
}

/// What some payments take from the fee payer and from the wallet, in asset 0.
#[derive(Clone, Copy, Debug, Default)]
pub struct PaymentCosts {
    /// The fees.
    pub fees: u64,
    /// The refundable deposit for the log's growth.
    pub deposit: u64,
}

/// The caches of a wallet's payments. None of them is needed for safety.
pub(super) struct PaymentState {
    options: PaymentOptions,
    is_supported: OnceCell<()>,
    is_migrated: OnceCell<()>,
    log: LogState,
    rounds: Rounds,
    /// The search from index 0.
    search: Mutex<Search>,
    /// The position after a hashed record, with that record's time.
    timed_position: Mutex<Option<(LogPosition, u64)>>,
    finalized_slot: Mutex<Slot>,
    spent: parking_lot::Mutex<PaymentCosts>,
}

impl PaymentState {
    pub(super) fn new(options: PaymentOptions) -> Self {
        Self {
            options,
            is_supported: OnceCell::new(),
            is_migrated: OnceCell::new(),
            log: LogState::default(),
            rounds: Rounds::default(),
            search: Search::new_shared().into(),
            timed_position: None.into(),
            finalized_slot: Slot::GENESIS.into(),
            spent: Default::default(),
        }
    }
}

/// Returns the indexes of the keys with each start.
fn group_by_start(keys: &[PaymentKey]) -> Vec<Vec<usize>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (index, key) in keys.iter().enumerate() {
        let start = match key.start {
            LogStart::Zero => None,
            LogStart::Position(position) => Some((position.index, Some(position.chain_value))),
            LogStart::CreationTime(time_ms) => Some((time_ms, None)),
        };
        groups.entry(start).or_default().push(index);
    }
    groups.into_values().collect()
}

fn build_payment(instruction: Instruction) -> Result<Operation, ClientError> {
    if let Instruction::Transfer { .. } = instruction {
        return Ok(Operation::Pay(instruction));
    }
    let envelope =
        Envelope { wallet: WalletId(0), nonce: 0, expiry: Slot(0).into(), fee: 0, fee_account: AccountId(0) };
    let mut body = TransactionBody::new(envelope, ShortList::default(), instruction);
    body.set_deadline(0).identity =
        Identity::new(LogPosition::default(), [PaymentId::ZERO]).expect("one id fits");
    if body.instruction.has_result_per_id() || body.check_id_count().is_err() {
        return Err(ClientError::InvalidInput(
            "a payment is a transfer, a settlement, a hold, a capture, an extension, a mint, a burn, a deposit, a \
             withdrawal or an atomic batch; pass the transfers of a batch to submit_payments"
                .into(),
        ));
    }
    Ok(Operation::Pay(body.instruction))
}

impl Wallet {
    /// Replaces the default [`PaymentOptions`].
    pub fn set_payment_options(&mut self, options: PaymentOptions) {
        *self.payments = PaymentState::new(options);
    }

    /// Returns the options of payments.
    pub fn get_payment_options(&self) -> &PaymentOptions {
        &self.payments.options
    }

    /// Fails with [`ClientError::PaymentIdsUnsupported`] on a chain that has no payment ids.
    pub async fn check_payment_support(&self) -> Result<(), ClientError> {
        let check_version = || async {
            let rules_version =
                self.client.get_verified_rules_version(PAYMENT_ID_RULES_VERSION).boxed().await?;
            let is_supported = rules_version >= PAYMENT_ID_RULES_VERSION;
            is_supported.then_some(()).ok_or(ClientError::PaymentIdsUnsupported { rules_version })
        };
        self.payments.is_supported.get_or_try_init(check_version).await.copied()
    }

    /// Fails with [`ClientError::MigrationRequired`] if an earlier release may have paid ids that the log lacks.
    pub async fn check_migration(&self) -> Result<(), ClientError> {
        let write_marker = || async {
            match self.needs_marker().await? {
                true => self.finish_migration().await,
                false => Ok(()),
            }
        };
        self.payments.is_migrated.get_or_try_init(write_marker).boxed().await.copied()
    }

    /// Like [`Self::check_migration`], but sends nothing. It returns true for an unused wallet without the marker.
    async fn needs_marker(&self) -> Result<bool, ClientError> {
        self.check_payment_support().await?;
        if self.client.get_genesis().genesis.get_initial_rules_version() >= PAYMENT_ID_RULES_VERSION {
            return Ok(false);
        }
        if let Some(header) = self.read_log_header(HEADER_LIFETIME).await?
            && (self.look_up_ids(&[get_migration_id()]).await?.0[0].record.is_some()
                || header.first.index > 0 && self.may_have_evicted_marker().await?)
        {
            return Ok(false);
        }
        // Earlier releases use wallet nonces, also after the activation.
        match self.read_wallet_nonce().await? {
            0 => Ok(true),
            _ => Err(ClientError::MigrationRequired { wallet: self.id }),
        }
    }

    /// It is true if the evicted records cannot be searched. An id without a start is then refused in any case.
    async fn may_have_evicted_marker(&self) -> Result<bool, ClientError> {
        match self.read_statuses(&[get_migration_id().into()], Commitment::Confirmed).boxed().await {
            Err(error) if error.is_history_gap() || matches!(error, ClientError::InvalidInput(_)) => Ok(true),
            result => Ok(result?[0].is_some()),
        }
    }

    /// A key with a position is newer than the log, so no earlier release has paid it.
    fn needs_migration_check(&self, keys: &[PaymentKey]) -> bool {
        let is_new = |key: &PaymentKey| matches!(key.start, LogStart::Position(_));
        !(self.payments.options.is_migrated
            || self.payments.is_migrated.initialized()
            || keys.iter().all(is_new))
    }

    async fn check_chosen_keys(&self, keys: &[PaymentKey]) -> Result<(), ClientError> {
        match self.needs_migration_check(keys) {
            true => self.check_migration().await,
            false => Ok(()),
        }
    }

    /// Records in the log that every queue store and payout journal of this wallet is imported.
    pub async fn finish_migration(&self) -> Result<(), ClientError> {
        self.import_payments(vec![(get_migration_id().into(), TermsHash::ZERO)], Commitment::Confirmed)
            .await
            .map(drop)
    }

    /// Returns a random id that starts at the log's end, so that it needs no history. Store it before its first use.
    pub async fn generate_payment_key(&self) -> Result<PaymentKey, ClientError> {
        self.check_payment_support().await?;
        let end = self.read_log_header(HEADER_LIFETIME).await?.map(|header| header.end);
        Ok(PaymentKey { id: PaymentId(rand::random()), start: LogStart::Position(end.unwrap_or_default()) })
    }

    /// Executes `instruction` unless any worker has used `key` before, and returns that id's one outcome. After any
    /// error or crash, repeat the call. Concurrent calls execute in any order, and their transfers share batches.
    pub async fn submit_payment(
        &self,
        key: impl Into<PaymentKey>,
        instruction: Instruction,
        commitment: Commitment,
    ) -> Result<PaymentOutcome, ClientError> {
        let key = key.into();
        let outcome = self.submit_payments(vec![(key, instruction)], commitment).await?.remove(0);
        match outcome.code {
            Code::PaymentConflict => Err(ClientError::PaymentConflict { id: key.id }),
            _ => Ok(outcome),
        }
    }

    /// Like [`Self::submit_payment`] for any number of payments. A conflict is the code of its own outcome.
    pub async fn submit_payments(
        &self,
        payments: Vec<(PaymentKey, Instruction)>,
        commitment: Commitment,
    ) -> Result<Vec<PaymentOutcome>, ClientError> {
        self.pay_ids(payments, false, commitment).await
    }

    /// Like [`Self::submit_payments`], but an id whose latest record is a failure runs again, with any terms.
    pub async fn retry_payments(
        &self,
        payments: Vec<(PaymentKey, Instruction)>,
        commitment: Commitment,
    ) -> Result<Vec<PaymentOutcome>, ClientError> {
        self.pay_ids(payments, true, commitment).await
    }

    async fn pay_ids(
        &self,
        payments: Vec<(PaymentKey, Instruction)>,
        passes_failures: bool,
        commitment: Commitment,
    ) -> Result<Vec<PaymentOutcome>, ClientError> {
        let (keys, instructions): (Vec<_>, Vec<_>) = payments.into_iter().unzip();
        let operations = instructions.into_iter().map(build_payment).collect::<Result<_, _>>()?;
        self.check_chosen_keys(&keys).await?;
        self.run_operations(&keys, operations, passes_failures, commitment).await
    }

    /// Makes `key` unpayable, unless it has applied. The outcome is `PaymentCancelled` or `Applied`.
    pub async fn cancel_payment(
        &self,
        key: impl Into<PaymentKey>,
        commitment: Commitment,
    ) -> Result<PaymentOutcome, ClientError> {
        let key = key.into();
        // An id that an earlier release has paid would be reported as cancelled.
        self.check_chosen_keys(&[key]).await?;
        Ok(self.cancel_payments(&[key], commitment).await?.remove(0))
    }

    /// Like [`Self::cancel_payment`] for any number of keys. It does not wait for a migration, which uses it.
    pub async fn cancel_payments(
        &self,
        keys: &[PaymentKey],
        commitment: Commitment,
    ) -> Result<Vec<PaymentOutcome>, ClientError> {
        self.run_operations(keys, vec![Operation::Cancel; keys.len()], true, commitment).await
    }

    /// Records ids that were paid without the log as applied, and moves no funds. A zero hash matches any terms.
    pub async fn import_payments(
        &self,
        payments: Vec<(PaymentKey, TermsHash)>,
        commitment: Commitment,
    ) -> Result<Vec<PaymentOutcome>, ClientError> {
        let (keys, operations): (Vec<_>, _) =
            payments.into_iter().map(|(key, terms_hash)| (key, Operation::Import(terms_hash))).unzip();
        self.run_operations(&keys, operations, true, commitment).boxed().await
    }

    async fn run_operations(
        &self,
        keys: &[PaymentKey],
        operations: Vec<Operation>,
        passes_failures: bool,
        commitment: Commitment,
    ) -> Result<Vec<PaymentOutcome>, ClientError> {
        self.check_keys()?;
        let outcomes = self.run_calls(keys, Some(operations), passes_failures, commitment).await?;
        Ok(outcomes.into_iter().map(|outcome| outcome.expect("each operation has an outcome")).collect())
    }

    /// Returns the outcome of `key`, or `None` if the log has no record of it. It sends nothing, and `None` is not
    /// final: only [`Self::cancel_payment`] shows that an id will never be paid.
    pub async fn get_payment_status(
        &self,
        key: impl Into<PaymentKey>,
        commitment: Commitment,
    ) -> Result<Option<PaymentOutcome>, ClientError> {
        Ok(self.get_payment_statuses(&[key.into()], commitment).await?.remove(0))
    }

    /// Like [`Self::get_payment_status`] for any number of keys.
    pub async fn get_payment_statuses(
        &self,
        keys: &[PaymentKey],
        commitment: Commitment,
    ) -> Result<Vec<Option<PaymentOutcome>>, ClientError> {
        // An id that an earlier release has paid would be reported as unused.
        if self.needs_migration_check(keys) && !self.needs_marker().boxed().await? {
            self.payments.is_migrated.set(()).ok();
        }
        self.read_statuses(keys, commitment).await
    }

    async fn read_statuses(
        &self,
        keys: &[PaymentKey],
        commitment: Commitment,
    ) -> Result<Vec<Option<PaymentOutcome>>, ClientError> {
        let endpoints = self.client.get_endpoints();
        for _ in 1..endpoints.get_count() {
            match self.run_calls(keys, None, false, commitment).boxed().await {
                Err(error) if error.is_contradiction() => {
                    endpoints.avoid_endpoint(endpoints.get_active_index())
                }
                result => return result,
            }
        }
        self.run_calls(keys, None, false, commitment).boxed().await
    }

    /// Without `operations`, it only reads.
    async fn run_calls(
        &self,
        keys: &[PaymentKey],
        operations: Option<Vec<Operation>>,
        passes_failures: bool,
        commitment: Commitment,
    ) -> Result<Vec<Option<PaymentOutcome>>, ClientError> {
        self.check_payment_support().await?;
        let mut operations = operations.map(|operations| Vec::from_iter(operations.into_iter().map(Some)));
        let calls = group_by_start(keys).into_iter().map(|indexes| {
            let (start, ids) =
                (keys[indexes[0]].start, indexes.iter().map(|index| keys[*index].id).collect());
            let operations = operations.as_mut().map(|operations| {
                Vec::from_iter(indexes.iter().filter_map(|index| operations[*index].take()))
            });
            async move {
                let mut call = Call::new(self, start, ids, passes_failures);
                if let LogStart::CreationTime(time_ms) = start {
                    let timeout = self.client.get_options().outcome_timeout;
                    let check = tokio::time::timeout(timeout, self.check_creation_time(time_ms).boxed());
                    check.await.map_err(|_| ClientError::PaymentUnresolved {
                        id: keys[indexes[0]].id,
                        last_status: "no block has reached its creation time".into(),
                    })??;
                }
                match operations {
                    Some(operations) => call.run_operations(&operations).await?,
                    None => call.read_outcomes().boxed().await?,
                }
                if commitment == Commitment::Finalized && call.outcomes.iter().any(Option::is_some) {
                    self.wait_until_finalized(call.slot).await?;
                }
                Ok::<_, ClientError>((indexes, call.outcomes))
            }
        });
        let mut outcomes = vec![None; keys.len()];
        for (indexes, own_outcomes) in try_join_all(Vec::from_iter(calls)).await? {
            indexes.into_iter().zip(own_outcomes).for_each(|(index, outcome)| outcomes[index] = outcome);
        }
        Ok(outcomes)
    }

    /// Returns once a node reports `slot` as finalized. Concurrent calls share their reads.
    pub async fn wait_until_finalized(&self, slot: Slot) -> Result<(), ClientError> {
        let mut finalized_slot = self.payments.finalized_slot.lock().await;
        if *finalized_slot < slot {
            self.client.read(&GetSlot {}, ReadOptions::FINALIZED.with_min_slot(slot)).boxed().await?;
            *finalized_slot = slot;
        }
        Ok(())
    }

    /// Returns what the proven transactions of this wallet's payments and reservations have cost so far.
    pub fn get_spent_costs(&self) -> PaymentCosts {
        *self.payments.spent.lock()
    }

    /// Returns what one call of [`Self::submit_payments`] with `instructions` costs if it needs no retry.
    pub async fn estimate_payment_costs(
        &self,
        instructions: &[Instruction],
    ) -> Result<PaymentCosts, ClientError> {
        let (header, mut costs) = (self.read_log_header(Duration::ZERO).await?, PaymentCosts::default());
        let mut size = self.payments.log.compute_size(header);
        size.pending_count += instructions.len() as u64;
        let mut rounds = Vec::new();
        if let Some(page_count) = size.plan_page_count(self.payments.options.max_log_records) {
            let (instructions, deposit) = self.build_reservations(header, page_count).await?;
            rounds.push(Vec::from_iter(
                instructions.into_iter().map(|instruction| (instruction, Identity::None)),
            ));
            costs.deposit = deposit;
        }
        for instructions in instructions.chunks(MAX_ROUND_ATTEMPTS) {
            let attempts = Vec::from_iter(instructions.iter().map(|instruction| Attempt {
                id: PaymentId::ZERO,
                position: LogPosition::default(),
                operation: Operation::Pay(instruction.clone()),
            }));
            let groups = self.group_attempts(&attempts).into_iter();
            rounds.push(groups.map(|group| (group.instruction, group.identity)).collect());
        }
        let (expiry_slot, id) =
            (self.estimate_expiry_slot().await?, TemporarySequenceId { number: 0, deadline_ms: 0 });
        for (next_nonce, content) in rounds.into_iter().flat_map(|contents| (0..).zip(contents)) {
            let fee =
                self.build_sequence_body(Sequence { id, next_nonce }, 0, expiry_slot, content).envelope.fee;
            costs.fees = costs.fees.saturating_add(fee);
        }
        Ok(costs)
    }
}

fn get_migration_id() -> PaymentId {
    hash_payment_id(&[b"mesa-migration"])
}
