//! Sorts the node's answers to submissions. This runs on a submission thread, so it never reads the history.

use std::sync::Arc;

use bytes::Bytes;
use mesa_api::{Commitment, RpcError, TransactionKey};
use mesa_types::TransactionId;

use crate::admission::AdmissionResult;
use crate::backend::Backend;
use crate::statuses::{build_key, has_ended};
use crate::tracker::OutcomeTarget;
use crate::{Refusal, Unavailable};

/// The transactions, by sequence number, that the tracker will not report.
#[derive(Default)]
pub(crate) struct Unwatched {
    /// A malformed one has no id.
    pub refused: Vec<(u64, Option<TransactionId>, RpcError)>,
    /// Ended by the confirmed chain. The history says how.
    pub ended: Vec<(u64, TransactionKey)>,
    /// Admitted without a target.
    pub pending: Vec<(u64, TransactionKey)>,
}

impl Backend {
    /// Combines the node's `results` with the confirmed state, numbering the transactions from `first_sequence`.
    /// With a `target`, the open ones are reported to it later.
    pub fn classify_submissions(
        &self,
        first_sequence: u64,
        transactions: &[Bytes],
        results: Vec<AdmissionResult>,
        target: Option<&Arc<OutcomeTarget>>,
    ) -> Unwatched {
        let (mut unwatched, mut watched) = (Unwatched::default(), Vec::with_capacity(results.len()));
        let mut unchecked = Vec::new();
        for (offset, (bytes, result)) in (0..).zip(transactions.iter().zip(results)) {
            let sequence = first_sequence.wrapping_add(offset);
            let (key, refusal) = match result {
                Ok(admission) => (Some(build_key(admission.id, admission.envelope)), None),
                Err(refusal) => (self.decode_key(bytes), Some(refusal)),
            };
            match (key, refusal) {
                (None, Some(refusal))
                | (
                    _,
                    Some(
                        refusal @ (Refusal::Malformed { .. }
                        | Refusal::InvalidSignature
                        | Refusal::Unavailable(Unavailable::Overloaded { .. })),
                    ),
                ) => unwatched.refused.push((sequence, key.map(|key| key.id), refusal.into())),
                // The node may judge by blocks that are not confirmed yet, and one of them may hold this transaction.
                (Some(key), None | Some(Refusal::NonceConsumed { .. } | Refusal::Expired { .. }))
                    if target.is_some() =>
                {
                    watched.push((sequence, key))
                }
                // A retry gets its original receipt even if the key has since been rotated or the node has halted.
                (Some(key), refusal) => unchecked.push((sequence, key, refusal)),
                (None, None) => unreachable!("an admitted transaction has a key"),
            }
        }
        if let Some(target) = target.filter(|_| !watched.is_empty()) {
            unwatched.ended = self.tracker.watch_transactions(self, watched, target);
        }
        if !unchecked.is_empty() {
            let (context, nonces) =
                self.read_nonces(unchecked.iter().map(|(_, key, _)| key), Commitment::Confirmed);
            for ((sequence, key, refusal), next_nonce) in unchecked.into_iter().zip(nonces) {
                match refusal {
                    _ if has_ended(&key, context, next_nonce) => unwatched.ended.push((sequence, key)),
                    Some(refusal) => unwatched.refused.push((sequence, Some(key.id), refusal.into())),
                    None => unwatched.pending.push((sequence, key)),
                }
            }
        }
        unwatched
    }
}
