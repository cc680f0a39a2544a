//! Derives the status of a submission from the node's answer and from the chain.

use bytes::Bytes;
use mesa_api::{Commitment, SubmitResult, TransactionKey, TransactionStatus};

use crate::admission::AdmissionResult;
use crate::backend::Backend;
use crate::records::EventBudget;
use crate::statuses::{PENDING, build_key};
use crate::tracker::OutcomeTarget;
use crate::{Refusal, Unavailable};

/// A submitted transaction whose status is known without waiting for a block.
pub(crate) type SettledSubmission = (u64, SubmitResult);

impl Backend {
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
            let status = status.unwrap_or(PENDING);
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
        self.find_final_statuses(&[*key], Commitment::Confirmed, budget)
            .1
            .remove(0)
            .unwrap_or_else(|error| Some(TransactionStatus::Refused { error }))
    }
}
