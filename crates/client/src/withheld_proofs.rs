//! Replaces the proofs that a private node shows only to participants (`docs/access.md`).
//!
//! The client reads the plain answer instead. Validators with over 1/3 of the stake must then give it too, unless
//! [`crate::ClientOptions::trusts_node`] is set.

use std::future::ready;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use futures_util::FutureExt;
use futures_util::future::{try_join, try_join_all};
use mesa_api::limits::MAX_PAGE_ITEMS;
use mesa_api::methods::{
    GetBalance, GetBalances, GetBalancesAtHeight, GetBlock, GetHeaders, GetStateProof, GetTransaction, Submit,
};
use mesa_api::{
    AccountInfo, Context, ErrorCode, ReadOptions, Receipt, Response, RpcError, StateProofInfo,
    TransactionRecord, TransactionStatus,
};
use mesa_types::state::StateCommitment;
use mesa_types::{AccountId, AssetId, BlockHeader, Slot, TransactionId, WalletId};
use tokio::sync::SetOnce;

use crate::checks::require;
use crate::proof::decode_state_commitment;
use crate::wallet_keys::isolated::compute_shared_hash;
use crate::{Client, ClientError, Connection, SignedTransaction};

const CONCURRENT_LOOKUPS: usize = 64;
const MAX_SIMULTANEOUS_ATTEMPTS: usize = 6;

/// Returns the options of a read that reflects at least the block of `context`.
fn build_options(context: Context) -> ReadOptions {
    ReadOptions::from(context.commitment).with_min_slot(context.slot)
}

/// Returns the whole record of a `transaction` that the node has executed, so that its submission has no effect. The
/// submitter of a draft may be no party, or only a payee of a batch.
async fn read_by_submission(
    connection: &Connection,
    transaction: &mesa_api::encoding::Base64,
) -> Result<Option<TransactionRecord>, ClientError> {
    let result = connection.call(&Submit { transactions: vec![transaction.clone()] }).await?.value.pop();
    Ok(match result.map(|result| result.status) {
        Some(TransactionStatus::Executed(record)) => Some(*record),
        _ => None,
    })
}

async fn read_headers(
    connection: &Connection,
    heights: &Range<u64>,
) -> Result<Response<Vec<BlockHeader>>, ClientError> {
    let mut value = Vec::new();
    loop {
        let first_height = heights.start + value.len() as u64;
        let limit = Some(heights.end.saturating_sub(first_height).clamp(1, MAX_PAGE_ITEMS as u64) as u32);
        let page = connection.read(&GetHeaders { first_height, limit }, ReadOptions::CONFIRMED).await?;
        require!(!page.value.is_empty(), "the header at height {first_height} is missing");
        value.extend(page.value.into_iter().map(|header| header.0));
        if value.len() >= heights.clone().count() {
            value.truncate(heights.clone().count());
            return Ok(Response { context: page.context, value });
        }
    }
}

/// Whether another node's record `other` confirms `record`. The id covers the bytes, from which [`crate::checks`] derives
/// the sender, the nonce and the references. Without the bytes, each of those needs the confirmation.
fn confirms_record(other: &TransactionRecord, record: &TransactionRecord) -> bool {
    let has_equal_fields = (other.wallet, other.nonce, other.sponsor, &other.credit_references)
        == (record.wallet, record.nonce, record.sponsor, &record.credit_references)
        // `findTransactions` gives a batch the reference by which it was found.
        && (other.reference == record.reference || other.credit_references.contains(&record.reference));
    (other.slot, other.height, &other.receipt) == (record.slot, record.height, &record.receipt)
        && (!record.transaction.0.is_empty() || other.transaction.0.is_empty() && has_equal_fields)
}

impl Client {
    /// Whether `error` withholds a proof for which this client accepts a replacement.
    pub(crate) fn is_withheld(&self, error: &ClientError) -> bool {
        error.get_code() == Some(ErrorCode::Forbidden) && !self.get_options().requires_proofs
    }

    /// Like [`Self::confirm_statement`] for an answer whose proof is withheld.
    pub(crate) async fn confirm_answer<F: Future<Output = Result<bool, ClientError>>>(
        &self,
        subject: &str,
        confirm: impl Fn(Connection) -> F,
    ) -> Result<(), ClientError> {
        self.confirm_statement(&format!("{subject} on a private node"), confirm).await
    }

    /// Like [`Self::confirm_by_stake`]. After a contradiction, the caller continues with the answer of the next node.
    pub(crate) async fn confirm_statement<F: Future<Output = Result<bool, ClientError>>>(
        &self,
        subject: &str,
        confirm: impl Fn(Connection) -> F,
    ) -> Result<(), ClientError> {
        if self.get_options().trusts_node {
            return Ok(());
        }
        let client = self.get_confirming_client();
        client.poll_sets_of_all_nodes().await;
        client.refresh_sets().await?;
        let (is_contradicted, confirm) = (&AtomicBool::new(false), &confirm);
        let record_verdict = |connection| async move {
            confirm(connection)
                .await
                .inspect(|is_confirmed| _ = is_contradicted.fetch_or(!is_confirmed, Ordering::Relaxed))
        };
        let result = Box::pin(client.collect_verdicts(subject, record_verdict)).await;
        require!(
            result.is_ok() || !is_contradicted.load(Ordering::Relaxed),
            "the listed nodes disagree on {subject}"
        );
        result
    }

    pub(crate) async fn read_confirmed_state(
        &self,
        connection: &Connection,
        account: AccountId,
        options: ReadOptions,
    ) -> Result<(Context, StateProofInfo, StateCommitment), ClientError> {
        let Response { context, value } =
            self.read_checked(connection.clone(), &GetStateProof { account }, options).await?;
        let commitment = decode_state_commitment(&value.state.0)
            .ok_or_else(|| ClientError::InvalidProof("state is not a state commitment".into()))?;
        let hashes = [Some(commitment.compute_hash()), compute_shared_hash(&value, &commitment)];
        let confirm_hash = |connection| async move {
            let method = GetBlock { height: Some(context.height) };
            let block = self.read_checked(connection, &method, build_options(context)).await?.value;
            Ok(block.slot == context.slot && hashes.contains(&Some(block.state_hash)))
        };
        self.confirm_answer("the state", confirm_hash).await.map(|()| (context, value, commitment))
    }

    /// No method reads `held` at a past height. So if it changes between two nodes' answers, all nodes are asked at once
    /// for a slot that has not come yet, and then answer from about the same block.
    pub(crate) async fn read_confirmed_balance(
        &self,
        connection: &Connection,
        account: AccountId,
        options: ReadOptions,
    ) -> Result<Response<AccountInfo>, ClientError> {
        let (method, start_time) = (&GetBalance { account }, Instant::now());
        let mut response = self.read_checked(connection.clone(), method, options).await?;
        let has_changed = &AtomicBool::new(false);
        let mut result = self.confirm_balance(account, ready(&response), None, has_changed).await;
        // The chain has advanced by one such attempt, and the next one needs as long to reach the nodes.
        let slot_count = 2 + self.count_slots(2 * start_time.elapsed());
        for _ in 0..MAX_SIMULTANEOUS_ATTEMPTS {
            if result.is_ok() || !has_changed.swap(false, Ordering::Relaxed) {
                break;
            }
            let options = options.with_min_slot(Slot(response.context.slot.0.saturating_add(slot_count)));
            let next = SetOnce::new();
            let read_next = async {
                next.set(self.read_checked(connection.clone(), method, options).await?).ok();
                Ok::<_, ClientError>(next.wait().await.clone())
            };
            let confirm = self.confirm_balance(account, next.wait().shared(), Some(options), has_changed);
            (response, result) = try_join(read_next, confirm.map(Ok)).await?;
        }
        result.map(|()| response)
    }

    /// Fails unless enough nodes confirm `response`. With `early_options`, each is asked before `response` arrives. Sets
    /// `has_changed` if one has another value in a field that no method reads at a past height.
    async fn confirm_balance(
        &self,
        account: AccountId,
        response: impl Future<Output = &Response<AccountInfo>> + Clone,
        early_options: Option<ReadOptions>,
        has_changed: &AtomicBool,
    ) -> Result<(), ClientError> {
        let (method, response) = (&GetBalance { account }, &response);
        let confirm_balance = |connection: Connection| async move {
            let early = match early_options {
                Some(options) => Some(self.read_checked(connection.clone(), method, options).await?),
                None => None,
            };
            let Response { context, value } = response.clone().await.clone();
            let options = build_options(context);
            let other = match early.filter(|early| early.context.slot >= context.slot) {
                Some(early) => early,
                None => self.read_checked(connection.clone(), method, options).await?,
            };
            // Only the slot is bounded by `min_context_slot`, and the balance is compared at the height.
            if other.context != context {
                let method = GetBlock { height: Some(context.height) };
                if self.read_checked(connection.clone(), &method, options).await?.value.slot != context.slot {
                    return Ok(false);
                }
            }
            // The account may have changed since. Only its balance can be read for a past height, so the rest must be equal.
            let has_other_change = AccountInfo { balance: value.balance, ..other.value } != value;
            has_changed.fetch_or(has_other_change, Ordering::Relaxed);
            if other.value == value || has_other_change || other.context.height == context.height {
                return Ok(other.value == value);
            }
            let method = GetBalancesAtHeight {
                wallets: vec![value.wallet],
                asset: Some(value.asset),
                height: context.height,
            };
            let balances = self.read_checked(connection, &method, options).await?.value;
            Ok(balances
                .iter()
                .flatten()
                .flatten()
                .any(|past| (past.id, past.balance) == (account, value.balance)))
        };
        self.confirm_answer(&format!("the balance of account {account}"), confirm_balance).await
    }

    /// Fails unless validators with over 1/3 of the stake, or a trusted node, say that `transaction` is superseded or
    /// has expired. A private node shows the transaction that took its nonce only to the parties of that one.
    pub async fn confirm_unexecuted(&self, transaction: &SignedTransaction) -> Result<(), ClientError> {
        let (id, transactions) = (transaction.id, &[transaction]);
        let is_unexecuted = |statuses: &[TransactionStatus]| {
            matches!(statuses, [TransactionStatus::Superseded | TransactionStatus::Expired])
        };
        self.retry_verified_call(|connection| async move {
            let Response { context, value } =
                self.read_statuses(&connection, transactions, ReadOptions::CONFIRMED).await?;
            require!(is_unexecuted(&value), "transaction {id} has executed or can still execute");
            let confirm_status = |connection| async move {
                Ok(is_unexecuted(
                    &self.read_statuses(&connection, transactions, build_options(context)).await?.value,
                ))
            };
            self.confirm_answer(&format!("the status of transaction {id}"), confirm_status).await
        })
        .await
    }

    /// Fails unless each of `accounts` has the wallet and the asset that are given with it.
    pub(crate) async fn confirm_owners(
        &self,
        accounts: &[(AccountId, WalletId, AssetId)],
    ) -> Result<(), ClientError> {
        for accounts in accounts.chunks(MAX_PAGE_ITEMS) {
            let method = &GetBalances { accounts: accounts.iter().map(|account| account.0).collect() };
            let is_expected = |infos: Vec<Option<AccountInfo>>| {
                infos
                    .into_iter()
                    .flatten()
                    .map(|info| (info.id, info.wallet, info.asset))
                    .eq(accounts.iter().copied())
            };
            let read_owners = |connection| async move {
                let Response { context, value } =
                    self.read_checked(connection, method, ReadOptions::CONFIRMED).await?;
                require!(
                    is_expected(value),
                    "an account has another wallet or asset than a node has reported"
                );
                Ok(context)
            };
            let context = self.retry_verified_call(read_owners).await?;
            // An owner never changes, so only a node that lacks an account waits for the slot, which has no proof.
            let confirm_owners = |connection: Connection| async move {
                let read_infos = |options| self.read_checked(connection.clone(), method, options);
                Ok(is_expected(read_infos(ReadOptions::CONFIRMED).await?.value)
                    || is_expected(read_infos(build_options(context)).await?.value))
            };
            self.confirm_answer(&format!("the owner of account {}", accounts[0].0), confirm_owners).await?;
        }
        Ok(())
    }

    pub(crate) async fn read_confirmed_receipt(
        &self,
        connection: &Connection,
        id: TransactionId,
        options: ReadOptions,
    ) -> Result<Response<Receipt>, ClientError> {
        let record = self.read_checked(connection.clone(), &GetTransaction { id }, options).await?.value;
        let build_error =
            || RpcError::new(ErrorCode::NotFound, format!("a receipt of transaction {id} does not exist"));
        let record = record.ok_or_else(build_error)?;
        let context = Context { slot: record.slot, height: record.height, commitment: options.commitment };
        self.confirm_records(&[&record], build_options(context)).await?;
        Ok(Response { context, value: record.receipt })
    }

    /// Fails unless `records` have their receipts, positions and other fields in a block that satisfies `options`.
    pub(crate) async fn confirm_records(
        &self,
        records: &[&TransactionRecord],
        options: ReadOptions,
    ) -> Result<(), ClientError> {
        let confirm_record = |connection: Connection, index: usize| async move {
            let TransactionRecord { receipt, transaction, .. } = records[index];
            let method = GetTransaction { id: receipt.id };
            let other = match self.read_checked(connection.clone(), &method, options).await {
                Err(error) if self.is_withheld(&error) => {
                    read_by_submission(&connection, transaction).await?
                }
                Ok(Response { value: Some(other), .. })
                    if other.transaction.0.is_empty() && !transaction.0.is_empty() =>
                {
                    read_by_submission(&connection, transaction).await?
                }
                response => response?.value,
            };
            Ok::<_, ClientError>(other.is_some_and(|other| confirms_record(&other, records[index])))
        };
        let confirm_all = |connection: Connection| async move {
            for start in (0..records.len()).step_by(CONCURRENT_LOOKUPS) {
                let indexes = start..records.len().min(start + CONCURRENT_LOOKUPS);
                if try_join_all(indexes.map(|index| confirm_record(connection.clone(), index)))
                    .await?
                    .contains(&false)
                {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        self.confirm_answer(&format!("the receipt of transaction {}", records[0].receipt.id), confirm_all)
            .await
    }

    pub(crate) async fn read_confirmed_headers(
        &self,
        connection: &Connection,
        heights: &Range<u64>,
    ) -> Result<Vec<BlockHeader>, ClientError> {
        let response = &read_headers(connection, heights).await?;
        let confirm_headers = |connection: Connection| async move {
            let connection = connection.with_default_min_slot(Some(response.context.slot));
            Ok(read_headers(&connection, heights).await?.value == response.value)
        };
        self.confirm_answer("the block headers", confirm_headers).await.map(|()| response.value.clone())
    }
}
