//! Derives a transaction's status from the chain and from the node's answer to its submission.

use bytes::Bytes;
use mesa_api::encoding::Base64;
use mesa_api::limits::{MAX_PAGE_ITEMS, RESPONSE_EVENT_TARGET};
use mesa_api::methods::GetTransactionStatuses;
use mesa_api::{
    Commitment, Context, Response, RpcError, SubmitResult, TransactionKey, TransactionRecord,
    TransactionStatus,
};
use mesa_storage::ReadLevel;
use mesa_types::{BlockHeader, Envelope, ReceiptView, Slot, Transaction, TransactionId};

use crate::admission::AdmissionResult;
use crate::backend::{Backend, RpcResult, check_limit, convert_storage_error, to_context, to_level};
use crate::tracker::OutcomeTarget;
use crate::{Refusal, Unavailable};

/// The block of a [`TransactionRecord`].
#[derive(Clone, Copy)]
pub(crate) struct RecordPosition {
    slot: Slot,
    height: u64,
    timestamp_ms: u64,
    commitment: Commitment,
}

impl RecordPosition {
    pub fn new(
        &BlockHeader { slot, height, timestamp_ms, .. }: &BlockHeader,
        commitment: Commitment,
    ) -> Self {
        Self { slot, height, timestamp_ms, commitment }
    }

    pub fn build_record(self, entry_index: u32, entry: &[u8], receipt: ReceiptView<'_>) -> TransactionRecord {
        let Self { slot, height, timestamp_ms, commitment } = self;
        let body = Transaction::decode(entry).ok().map(|transaction| transaction.body);
        let reference = body.as_ref().map(|body| body.instruction.get_reference()).unwrap_or_default();
        TransactionRecord {
            slot,
            height,
            timestamp_ms,
            entry_index,
            commitment,
            wallet: body.as_ref().map(|body| body.envelope.wallet),
            nonce: body.as_ref().map(|body| body.envelope.nonce),
            reference: String::from_utf8_lossy(reference).into_owned(),
            transaction: Base64(Bytes::copy_from_slice(entry)),
            receipt: receipt.into(),
        }
    }
}

/// Bounds the size of a response, since one receipt can hold thousands of events.
pub(crate) struct EventBudget(usize);

impl EventBudget {
    pub fn new() -> Self {
        Self(RESPONSE_EVENT_TARGET)
    }

    pub fn is_spent(&self) -> bool {
        self.0 == 0
    }

    pub fn charge_record(&mut self, record: &TransactionRecord) {
        self.0 = self.0.saturating_sub(record.receipt.events.len());
    }

    /// Returns the record while the budget lasts, and then a refusal that makes the client ask again.
    pub fn admit_record(&mut self, build_record: impl FnOnce() -> TransactionRecord) -> TransactionStatus {
        if self.is_spent() {
            return TransactionStatus::Refused { error: RpcError::from_full_queue("the response", 0) };
        }
        let record = build_record();
        self.charge_record(&record);
        TransactionStatus::Executed(record.into())
    }
}

/// A submitted transaction whose status is known without waiting for a block.
pub(crate) type SettledSubmission = (u64, SubmitResult);

fn build_key(id: TransactionId, envelope: Envelope) -> TransactionKey {
    TransactionKey { id, wallet: envelope.wallet, nonce: envelope.nonce, expiry_slot: envelope.expiry_slot }
}

impl Backend {
    /// Returns `None` if `bytes` is malformed.
    pub fn decode_key(&self, bytes: &[u8]) -> Option<TransactionKey> {
        let transaction = Transaction::decode(bytes).ok()?;
        Some(build_key(transaction.compute_id(&self.chain_id), transaction.body.envelope))
    }

    pub fn convert_record(&self, record: &mesa_storage::TransactionRecord) -> TransactionRecord {
        let mesa_storage::ChainPosition { slot, height, timestamp_ms, .. } = record.block;
        let is_finalized = height <= self.store.get_position(ReadLevel::Finalized).height;
        let commitment = if is_finalized { Commitment::Finalized } else { Commitment::Confirmed };
        RecordPosition { slot, height, timestamp_ms, commitment }.build_record(
            record.index,
            &record.entry,
            record.get_receipt(),
        )
    }

    /// Returns the status of `key` if the block at `slot`, after which its sender has `next_nonce`, has ended it.
    /// This may read the disk.
    fn find_final_status(
        &self,
        key: &TransactionKey,
        slot: Slot,
        next_nonce: Option<u64>,
        budget: &mut EventBudget,
    ) -> RpcResult<Option<TransactionStatus>> {
        if next_nonce <= Some(key.nonce) {
            return Ok((key.expiry_slot <= slot).then_some(TransactionStatus::Expired));
        }
        Ok(Some(match self.store.find_by_nonce(key.wallet, key.nonce).map_err(convert_storage_error)? {
            Some(record) if record.get_receipt().get_id() == key.id => {
                budget.admit_record(|| self.convert_record(&record))
            }
            _ => TransactionStatus::Superseded,
        }))
    }

    /// Reads the senders' nonces and the block that they belong to from one view.
    fn read_nonces(&self, keys: &[TransactionKey], commitment: Commitment) -> (Context, Vec<Option<u64>>) {
        let wallets: Vec<_> = keys.iter().map(|key| key.wallet).collect();
        let view = self.store.read_state(to_level(commitment));
        (to_context(view.get_position(), commitment), view.get_nonces(&wallets))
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
        let budget = &mut EventBudget::new();
        let statuses = keys.iter().zip(open_statuses).enumerate().map(|(index, (key, open_status))| {
            let awaits_commitment =
                confirmed_nonces[index] > Some(key.nonce) || key.expiry_slot <= confirmed.slot;
            let fallback = if awaits_commitment {
                TransactionStatus::Pending { missing_nonce: None }
            } else {
                TransactionStatus::Unknown
            };
            Ok(self
                .find_final_status(key, context.slot, nonces[index], budget)?
                .or(open_status)
                .unwrap_or(fallback))
        });
        Ok(Response { context, value: statuses.collect::<RpcResult<_>>()? })
    }

    /// Returns the status of a transaction that has not ended at the requested commitment.
    pub fn find_open_status(&self, id: &TransactionId) -> Option<TransactionStatus> {
        self.node
            .find_pending(id)
            .map(|pending| TransactionStatus::Pending { missing_nonce: pending.missing_nonce })
    }

    /// Combines the node's `results` with the confirmed chain, numbering the transactions from `first_sequence`.
    /// Returns those that have ended or are refused. With a `sink`, the others are reported to it later; without
    /// one they are returned as pending.
    pub fn settle_submissions(
        &self,
        first_sequence: u64,
        transactions: &[Bytes],
        results: Vec<AdmissionResult>,
        sink: Option<&OutcomeTarget>,
    ) -> Vec<SettledSubmission> {
        let (mut settled, mut accepted) = (Vec::new(), Vec::with_capacity(results.len()));
        let budget = &mut EventBudget::new();
        for (offset, (bytes, result)) in (0..).zip(transactions.iter().zip(results)) {
            let sequence = first_sequence.wrapping_add(offset);
            let refusal = match result {
                Ok(admission) => {
                    accepted.push((sequence, build_key(admission.id, admission.envelope)));
                    continue;
                }
                Err(refusal) => refusal,
            };
            let key = self.decode_key(bytes);
            let status = match (key, &refusal) {
                (None, _)
                | (
                    _,
                    Refusal::Malformed { .. }
                    | Refusal::InvalidSignature
                    | Refusal::Unavailable(Unavailable::Overloaded { .. }),
                ) => None,
                // The node may judge by blocks that are not confirmed yet, and one of them may hold this transaction.
                (Some(key), Refusal::NonceConsumed { .. } | Refusal::Expired { .. }) if sink.is_some() => {
                    accepted.push((sequence, key));
                    continue;
                }
                // A retry gets its original receipt even if the key has since been rotated or the node has halted.
                (Some(key), _) => self.find_confirmed_status(&key, budget),
            };
            let status = status.unwrap_or_else(|| TransactionStatus::Refused { error: refusal.into() });
            settled.push((sequence, SubmitResult { id: key.map(|key| key.id), status }));
        }
        let unwatched = match sink {
            Some(sink) => self.tracker.watch_transactions(&self.store, accepted, sink),
            None => accepted,
        };
        settled.extend(unwatched.into_iter().map(|(sequence, key)| {
            let status = self.find_confirmed_status(&key, budget).or_else(|| self.find_open_status(&key.id));
            let status = status.unwrap_or(TransactionStatus::Pending { missing_nonce: None });
            (sequence, SubmitResult { id: Some(key.id), status })
        }));
        settled
    }

    /// Reports a failure to read the history as a refusal, which tells the client to ask another validator.
    fn find_confirmed_status(
        &self,
        key: &TransactionKey,
        budget: &mut EventBudget,
    ) -> Option<TransactionStatus> {
        let (context, nonces) = self.read_nonces(&[*key], Commitment::Confirmed);
        self.find_final_status(key, context.slot, nonces[0], budget)
            .unwrap_or_else(|error| Some(TransactionStatus::Refused { error }))
    }
}
