//! Tells whether a transaction has ended or can still apply, without sending it.

use mesa_api::methods::{GetTransactionByNonce, GetTransactionStatuses};
use mesa_api::{ReadOptions, Response, TransactionKey, TransactionStatus};
use mesa_types::Envelope;

use crate::checks::{check_response, require};
use crate::{Client, ClientError, Connection, Outcome, SignedTransaction};

impl Client {
    /// Returns the finalized outcome of `transaction`, or `None` if it can still apply. Without a quorum it fails,
    /// because a halted or lagging validator cannot tell.
    pub async fn find_outcome(
        &self,
        transaction: &SignedTransaction,
    ) -> Result<Response<Option<Outcome>>, ClientError> {
        let Envelope { wallet, nonce, expiry_slot, .. } = transaction.envelope;
        let method = &GetTransactionStatuses {
            transactions: vec![TransactionKey { id: transaction.id, wallet, nonce, expiry_slot }],
        };
        self.retry_call(|connection| async move {
            let mut response = connection.read(method, ReadOptions::FINALIZED).await?;
            check_response(&self.get_genesis().chain_id, method, Some(ReadOptions::FINALIZED), &response)?;
            let (context, status) = (response.context, response.value.remove(0));
            self.check_unexecuted_status(&connection, transaction, &status, context).await?;
            let value = match status {
                TransactionStatus::Executed(record) => Some(Outcome::Executed(record)),
                TransactionStatus::Superseded => Some(Outcome::Superseded),
                TransactionStatus::Expired => Some(Outcome::Expired),
                TransactionStatus::Refused { error } => return Err(error.into()),
                TransactionStatus::Pending { .. } | TransactionStatus::Unknown => None,
            };
            Ok(Response { context, value })
        })
        .await
    }

    /// Checks a `superseded` or `expired` status, which permits signing again, against the transaction that
    /// consumed the nonce.
    pub(crate) async fn check_unexecuted_status(
        &self,
        connection: &Connection,
        transaction: &SignedTransaction,
        status: &TransactionStatus,
        context: mesa_api::Context,
    ) -> Result<(), ClientError> {
        let (id, Envelope { wallet, nonce, expiry_slot, .. }) = (transaction.id, transaction.envelope);
        let is_superseded = match status {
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
        let response = connection.read(&method, options).await?;
        check_response(&self.get_genesis().chain_id, &method, Some(options), &response)?;
        let other_id = response.value.map(|record| record.receipt.id);
        require!(
            other_id != Some(id),
            "transaction {id} is reported as {status:?}, but it consumed nonce {nonce}"
        );
        require!(
            other_id.is_some() || !is_superseded,
            "transaction {id} is reported superseded, but no transaction consumed nonce {nonce}"
        );
        Ok(())
    }
}
