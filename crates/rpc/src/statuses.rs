//! Derives the status of a transaction from the state and the history.
//!
//! `superseded` and `expired` permit a client to pay again, so each needs evidence from both sources.

use mesa_api::limits::MAX_PAGE_ITEMS;
use mesa_api::methods::{GetTransactionStatuses, LookUpTransaction};
use mesa_api::{
    Commitment, Context, ErrorCode, Response, RpcError, SubmitResult, TransactionKey, TransactionStatus,
};
use mesa_storage::StorageError;
use mesa_types::{Envelope, Transaction, TransactionId};

use crate::backend::{Backend, RpcResult, check_limit, to_context, to_level};
use crate::records::EventBudget;

pub(crate) const PENDING: TransactionStatus = TransactionStatus::Pending { missing_nonce: None };

pub(crate) fn build_key(id: TransactionId, envelope: Envelope) -> TransactionKey {
    TransactionKey { id, wallet: envelope.wallet, nonce: envelope.nonce, expiry_slot: envelope.expiry_slot }
}

/// Whether `key` has ended at `context`, where its sender has `next_nonce`.
pub(crate) fn has_ended(key: &TransactionKey, context: Context, next_nonce: Option<u64>) -> bool {
    next_nonce > Some(key.nonce) || key.expiry_slot <= context.slot
}

impl Backend {
    /// Returns `None` if `bytes` is malformed.
    pub fn decode_key(&self, bytes: &[u8]) -> Option<TransactionKey> {
        let transaction = Transaction::decode(bytes).ok()?;
        Some(build_key(transaction.compute_id(&self.chain_id), transaction.body.envelope))
    }

    /// Reads the senders' nonces and the block that they belong to from one view.
    pub fn read_nonces<'a>(
        &self,
        keys: impl IntoIterator<Item = &'a TransactionKey>,
        commitment: Commitment,
    ) -> (Context, Vec<Option<u64>>) {
        let wallets: Vec<_> = keys.into_iter().map(|key| key.wallet).collect();
        let view = self.store.read_state(to_level(commitment));
        (to_context(view.get_position(), commitment), view.get_nonces(&wallets))
    }

    /// Returns, for each of `keys`, its status if it has ended at the returned context. This may read the disk.
    pub fn find_final_statuses(
        &self,
        keys: &[TransactionKey],
        commitment: Commitment,
        budget: &mut EventBudget,
    ) -> (Context, Vec<RpcResult<Option<TransactionStatus>>>) {
        let (context, nonces) = self.read_nonces(keys, commitment);
        let find_status = |(key, next_nonce): (&TransactionKey, Option<u64>)| {
            if !has_ended(key, context, next_nonce) {
                return Ok(None);
            }
            if next_nonce <= Some(key.nonce) {
                return self.check_not_executed(key).map(|()| Some(TransactionStatus::Expired));
            }
            let lookup = self.store.find_by_nonce(key.wallet, key.nonce);
            let record = self.check_nonce_record((key.wallet, key.nonce), lookup)?;
            if record.get_receipt().get_id() == key.id {
                return budget.admit_record(|| self.convert_record(&record)).map(Some);
            }
            self.check_not_executed(key).map(|()| Some(TransactionStatus::Superseded))
        };
        (context, keys.iter().zip(nonces).map(find_status).collect())
    }

    /// Fails if the history has a record with the id of `key`, which the state says has ended without executing.
    fn check_not_executed(&self, key: &TransactionKey) -> RpcResult<()> {
        let record = match self.store.find_transaction(&key.id) {
            Ok(Some(record)) => record,
            // The state alone decides where history is pruned.
            Ok(None) | Err(StorageError::HistoryUnavailable { .. }) => return Ok(()),
            Err(error) => return Err(self.convert_storage_error(error)),
        };
        let (id, height) = (key.id, record.block.height);
        let describe_key = |key: &TransactionKey| {
            format!("wallet {}, nonce {}, expirySlot {}", key.wallet, key.nonce, key.expiry_slot)
        };
        Err(match self.decode_key(&record.entry).filter(|stored| stored.id == id && stored != key) {
            Some(stored) => RpcError::from_values(
                ErrorCode::InvalidParams,
                &format!("the key of transaction {id}"),
                describe_key(key),
                "",
                describe_key(&stored),
            ),
            None => self.report_contradiction(format!(
                "transaction {id} executed at height {height}, but its nonce says that it did not"
            )),
        })
    }

    /// Answers `getTransactionStatuses`. Every final status holds at the response's context.
    pub fn read_statuses(
        &self,
        method: GetTransactionStatuses,
        commitment: Commitment,
    ) -> RpcResult<Response<Vec<TransactionStatus>>> {
        let keys = method.transactions;
        check_limit("the transaction count", keys.len(), MAX_PAGE_ITEMS)?;
        // A transaction leaves the mempool after the store has confirmed it, so this order misses neither.
        let open_statuses: Vec<_> = keys.iter().map(|key| self.find_open_status(&key.id)).collect();
        let (context, final_statuses) = self.find_final_statuses(&keys, commitment, &mut EventBudget::new());
        let (confirmed, confirmed_nonces) = self.read_nonces(&keys, Commitment::Confirmed);
        let statuses = final_statuses.into_iter().zip(open_statuses).enumerate();
        let statuses = statuses.map(|(index, (final_status, open_status))| {
            let awaits_commitment = has_ended(&keys[index], confirmed, confirmed_nonces[index]);
            let fallback = if awaits_commitment { PENDING } else { TransactionStatus::Unknown };
            Ok(final_status?.or(open_status).unwrap_or(fallback))
        });
        Ok(Response { context, value: statuses.collect::<RpcResult<_>>()? })
    }

    /// Answers `lookUpTransaction`.
    pub fn look_up_transaction(
        &self,
        method: LookUpTransaction,
        commitment: Commitment,
    ) -> RpcResult<Response<SubmitResult>> {
        let key = match (method.key, method.transaction) {
            (Some(key), None) => key,
            (None, Some(bytes)) => self.decode_key(&bytes.0).ok_or_else(|| {
                RpcError::new(ErrorCode::Malformed, "transaction is not exactly one signed transaction")
            })?,
            _ => {
                return Err(RpcError::new(
                    ErrorCode::InvalidParams,
                    "expected exactly one of key and transaction",
                ));
            }
        };
        let Response { context, mut value } =
            self.read_statuses(GetTransactionStatuses { transactions: vec![key] }, commitment)?;
        // Any copy of the bytes can still apply, whether or not this validator holds one.
        let status = value.pop().filter(|status| *status != TransactionStatus::Unknown).unwrap_or(PENDING);
        Ok(Response { context, value: SubmitResult { id: Some(key.id), status } })
    }

    /// Returns the status of a transaction that has not ended at the requested commitment.
    pub fn find_open_status(&self, id: &TransactionId) -> Option<TransactionStatus> {
        self.node
            .find_pending(id)
            .map(|pending| TransactionStatus::Pending { missing_nonce: pending.missing_nonce })
    }
}
