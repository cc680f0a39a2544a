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
/// The transactions in one lookup of the history. It bounds the memory of a lookup and the length of a thread's turn.
pub(crate) const LOOKUP_BATCH_SIZE: usize = 64;

/// How the chain has ended a transaction.
pub(crate) enum FinalStatus {
    Executed(mesa_storage::TransactionRecord),
    Superseded,
    Expired,
}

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

    /// Finds how each of `keys` has ended, given its sender's next nonce. This may read the disk.
    pub fn find_endings(&self, keys: &[(TransactionKey, Option<u64>)]) -> Vec<RpcResult<FinalStatus>> {
        let consumed_keys = keys.iter().filter(|(key, next_nonce)| *next_nonce > Some(key.nonce));
        let nonces: Vec<_> = consumed_keys.map(|(key, _)| (key.wallet, key.nonce)).collect();
        let mut lookups = self.store.find_by_nonces(&nonces).into_iter();
        let find_ending = |(key, next_nonce): &(TransactionKey, Option<u64>)| {
            if *next_nonce <= Some(key.nonce) {
                return self.check_not_executed(key).map(|()| FinalStatus::Expired);
            }
            let lookup = lookups.next().expect("each consumed nonce has a lookup");
            let record = self.check_nonce_record((key.wallet, key.nonce), lookup)?;
            if record.get_receipt().get_id() == key.id {
                return Ok(FinalStatus::Executed(record));
            }
            self.check_not_executed(key).map(|()| FinalStatus::Superseded)
        };
        keys.iter().map(find_ending).collect()
    }

    /// Like [`Self::find_endings`], with records while `budget` lasts. Once it is spent, nothing is read.
    pub fn find_final_statuses(
        &self,
        keys: &[(TransactionKey, Option<u64>)],
        budget: &mut EventBudget,
    ) -> Vec<RpcResult<TransactionStatus>> {
        let mut statuses = Vec::with_capacity(keys.len());
        for keys in keys.chunks(LOOKUP_BATCH_SIZE) {
            if budget.is_spent() {
                statuses.extend(keys.iter().map(|_| Ok(EventBudget::build_refusal())));
                continue;
            }
            statuses.extend(self.find_endings(keys).into_iter().map(|ending| match ending? {
                FinalStatus::Executed(record) => budget.admit_record(|| self.convert_record(&record)),
                FinalStatus::Superseded => Ok(TransactionStatus::Superseded),
                FinalStatus::Expired => Ok(TransactionStatus::Expired),
            }));
        }
        statuses
    }

    /// Pairs each of the numbered `keys`, which the confirmed chain has ended, with its sender's next nonce.
    pub fn attach_nonces(&self, keys: &[(u64, TransactionKey)]) -> Vec<(TransactionKey, Option<u64>)> {
        let keys = keys.iter().map(|(_, key)| key);
        keys.clone().copied().zip(self.read_nonces(keys, Commitment::Confirmed).1).collect()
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
        let (context, nonces) = self.read_nonces(&keys, commitment);
        let (confirmed, confirmed_nonces) = self.read_nonces(&keys, Commitment::Confirmed);
        let is_ended = |index: &usize| has_ended(&keys[*index], context, nonces[*index]);
        let ended: Vec<_> =
            (0..keys.len()).filter(is_ended).map(|index| (keys[index], nonces[index])).collect();
        let mut final_statuses = self.find_final_statuses(&ended, &mut EventBudget::new()).into_iter();
        let statuses = open_statuses.into_iter().enumerate().map(|(index, open_status)| {
            if is_ended(&index) {
                return final_statuses.next().expect("each ended transaction has a status");
            }
            let awaits_commitment = has_ended(&keys[index], confirmed, confirmed_nonces[index]);
            Ok(open_status.unwrap_or(if awaits_commitment { PENDING } else { TransactionStatus::Unknown }))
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
