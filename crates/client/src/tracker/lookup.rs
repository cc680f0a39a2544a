//! Tells whether a transaction has ended or can still apply, without sending it.

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt};
use mesa_api::encoding::Base64;
use mesa_api::methods::{GetTransactionByNonce, GetTransactionStatuses, LookUpTransaction};
use mesa_api::{
    Context, ErrorCode, EventInfo, ReadOptions, Receipt, Response, TransactionKey, TransactionRecord,
    TransactionStatus,
};
use mesa_types::{Code, Envelope, TransactionSummary};

use crate::checks::{check_response, require};
use crate::{Client, ClientError, Connection, Outcome, SignedTransaction};

pub(crate) const CONCURRENT_PROOFS: usize = 64;
/// The events of this many payment batches fit in one response.
pub(super) const MAX_LOOKUP_COUNT: usize = 64;

/// Whether the transaction, or a payment of its batch, failed.
fn has_failure(receipt: &Receipt) -> bool {
    receipt.code != Code::Applied
        || receipt.events.iter().any(|event| matches!(event, EventInfo::PaymentFailed { .. }))
}

/// Whether a private node may have omitted events of `whole` from `shown`. No proven receipt has a hidden debit.
fn is_part_of_batch(shown: &Receipt, whole: &Receipt) -> bool {
    shown.events.len() < whole.events.len()
        && shown.events.iter().any(|event| matches!(event, EventInfo::Debit(debit) if debit.is_hidden))
}

pub(crate) fn build_key(transaction: &SignedTransaction) -> TransactionKey {
    let summary = TransactionSummary::peek(&transaction.bytes);
    TransactionKey::new(
        transaction.id,
        summary.unwrap_or(TransactionSummary::from_permanent(transaction.envelope)),
    )
}

impl Client {
    /// Returns the status of each of `transactions` at one block. A private node tells that of another wallet's
    /// transaction only to whoever shows its signed bytes.
    pub(crate) async fn read_statuses(
        &self,
        connection: &Connection,
        transactions: &[&SignedTransaction],
        options: ReadOptions,
    ) -> Result<Response<Vec<TransactionStatus>>, ClientError> {
        let method =
            &GetTransactionStatuses { transactions: transactions.iter().copied().map(build_key).collect() };
        let response = match connection.read(method, options).await {
            Err(error) if error.get_code() == Some(ErrorCode::Forbidden) => {
                let look_up = |index: usize| async move {
                    let transaction = Some(Base64(transactions[index].bytes.clone()));
                    connection.read(&LookUpTransaction { key: None, transaction }, options).await
                };
                let responses = try_join_all((0..transactions.len()).map(look_up)).await?;
                // A final status also holds at each later block.
                let contexts = responses.iter().map(|response| response.context);
                let context = contexts.max_by_key(|context| context.height).ok_or(error)?;
                Response {
                    context,
                    value: responses.into_iter().map(|response| response.value.status).collect(),
                }
            }
            response => response?,
        };
        check_response(&self.get_genesis().chain_id, method, Some(options), &response).map(|()| response)
    }

    /// Returns the finalized outcome of each of `transactions`, or `None` if it can still apply.
    pub(super) async fn look_up_outcomes(
        &self,
        transactions: &[&SignedTransaction],
    ) -> Result<Response<Vec<Option<Outcome>>>, ClientError> {
        self.retry_call(|connection| async move {
            let response = self.read_statuses(&connection, transactions, ReadOptions::FINALIZED).await?;
            let statuses = Vec::from_iter(transactions.iter().copied().zip(&response.value));
            self.verify_statuses(&connection, &statuses, response.context).await?;
            let outcomes = response.value.into_iter().map(|status| match status {
                TransactionStatus::Executed(record) => Ok(Some(Outcome::Executed(record))),
                TransactionStatus::Superseded => Ok(Some(Outcome::Superseded)),
                TransactionStatus::Expired => Ok(Some(Outcome::Expired)),
                TransactionStatus::Refused { error } => Err(ClientError::from(error)),
                TransactionStatus::Pending { .. } | TransactionStatus::Unknown => Ok(None),
            });
            Ok(Response { context: response.context, value: outcomes.collect::<Result<_, _>>()? })
        })
        .await
    }

    /// Returns the proven receipt of `record`, and fails unless the record's receipt, slot and height equal it.
    pub async fn verify_record(&self, record: &TransactionRecord) -> Result<Response<Receipt>, ClientError> {
        let (id, options) = (record.receipt.id, ReadOptions::CONFIRMED.with_min_slot(record.slot));
        let context = Context { slot: record.slot, height: record.height, commitment: options.commitment };
        let build_response = |()| Response { context, value: record.receipt.clone() };
        if record.transaction.0.is_empty() {
            // The receipt's proof would cover none of its other fields.
            return self.verify_records(&[record]).await.map(build_response);
        }
        let proven = match self.get_verified_receipt(id, options).await {
            // A private node shows another wallet's receipt only to whoever has the signed bytes.
            Err(error) if self.is_withheld(&error) => {
                return self.confirm_records(&[record], options).await.map(build_response);
            }
            // It shows a payee only its own part of a batch, unless that submits the bytes.
            Ok(shown) if is_part_of_batch(&shown.value, &record.receipt) => {
                return self.confirm_records(&[record], options).await.map(build_response);
            }
            proven => proven?,
        };
        require!(
            record.receipt.matches_proven(&proven.value)
                && (proven.context.slot, proven.context.height) == (record.slot, record.height),
            "the validator's record of transaction {id} differs from the proven one"
        );
        Ok(proven)
    }

    /// Proves what can be proven of each final status that denies a transaction's effect.
    pub(crate) async fn verify_statuses(
        &self,
        connection: &Connection,
        statuses: &[(&SignedTransaction, &TransactionStatus)],
        context: Context,
    ) -> Result<(), ClientError> {
        let verify = async {
            let checks = futures_util::stream::iter(0..statuses.len())
                .map(|index| self.verify_status(connection, statuses[index].0, statuses[index].1, context));
            checks.buffer_unordered(CONCURRENT_PROOFS).try_collect::<()>().await?;
            let expired = statuses.iter().filter(|(_, status)| matches!(status, TransactionStatus::Expired));
            if let Some(slot) =
                expired.map(|(transaction, _)| transaction.envelope.expiry.get_last_slot()).max()
            {
                self.read_proven_global(connection, ReadOptions::CONFIRMED.with_min_slot(slot)).await?;
            }
            Ok(())
        };
        verify.await.map_err(|error: ClientError| match error {
            error if error.is_retryable() => error,
            error => ClientError::InvalidProof(format!("the proof of a status was denied: {error}")),
        })
    }

    async fn verify_status(
        &self,
        connection: &Connection,
        transaction: &SignedTransaction,
        status: &TransactionStatus,
        context: Context,
    ) -> Result<(), ClientError> {
        let (id, Envelope { wallet, nonce, expiry, .. }) = (transaction.id, transaction.envelope);
        let expiry_slot = expiry.get_last_slot();
        let proof_options = ReadOptions::from(context.commitment).with_min_slot(context.slot);
        let is_superseded = match status {
            TransactionStatus::Executed(record) if has_failure(&record.receipt) => {
                let proven = match self.read_proven_receipt(connection, id, proof_options).await {
                    Err(error) if self.is_withheld(&error) => {
                        return Box::pin(self.confirm_records(&[record], proof_options)).await;
                    }
                    Ok(shown) if is_part_of_batch(&shown.value, &record.receipt) => {
                        return Box::pin(self.confirm_records(&[record], proof_options)).await;
                    }
                    proven => proven?,
                };
                require!(
                    record.receipt.matches_proven(&proven.value),
                    "transaction {id} or one of its payments is reported as failed, but its proven receipt differs"
                );
                return Ok(());
            }
            TransactionStatus::Superseded => true,
            TransactionStatus::Expired => false,
            _ => return Ok(()),
        };
        require!(
            is_superseded || expiry_slot <= context.slot,
            "transaction {id} is reported expired in slot {}, expected slot {expiry_slot} or later",
            context.slot
        );
        let (method, options) =
            (GetTransactionByNonce { wallet, nonce }, ReadOptions::CONFIRMED.with_min_slot(context.slot));
        let response = match connection.read(&method, options).await {
            Err(error) if self.is_withheld(&error) => {
                return Box::pin(self.confirm_unexecuted(transaction)).await;
            }
            response => response?,
        };
        check_response(&self.get_genesis().chain_id, &method, Some(options), &response)?;
        let other_id = response.value.as_ref().map(|record| record.receipt.id);
        require!(
            other_id != Some(id),
            "transaction {id} is reported as {status:?}, but it consumed nonce {nonce}"
        );
        require!(
            other_id.is_some() || !is_superseded,
            "transaction {id} is reported superseded, but no transaction consumed nonce {nonce}"
        );
        if is_superseded {
            let proven =
                self.prove_nonce_record(connection, wallet, nonce, response.value, proof_options).await?;
            require!(
                proven.value.id != id,
                "transaction {id} is reported superseded, but it consumed nonce {nonce}"
            );
        }
        Ok(())
    }
}
