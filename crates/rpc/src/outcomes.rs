//! Sorts the node's answers to submissions. This runs on a submission thread, so it never reads the history.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use mesa_api::methods::GetBalance;
use mesa_api::{Commitment, ErrorCode, RpcError};
use mesa_served_check::Submission;
use mesa_types::{Transaction, TransactionId};

use crate::access::nonces::Concealment;
use crate::admission::AdmissionResult;
use crate::backend::Backend;
use crate::state::read_state;
use crate::statuses::is_open;
use crate::tracker::OutcomeTarget;
use crate::{Refusal, Unavailable};

/// The transactions, by sequence number, that the tracker will not report.
#[derive(Default)]
pub(crate) struct Unwatched {
    /// A malformed one has no id.
    pub refused: Vec<(u64, Option<TransactionId>, RpcError)>,
    /// Ended by the confirmed chain. The history says how.
    pub ended: Vec<Submission>,
    /// For some of `ended`, by sequence number.
    pub concealments: BTreeMap<u64, Concealment>,
    /// Admitted without a target.
    pub pending: Vec<Submission>,
}

/// Whether a later confirmed block could remove the cause of `refusal`, for a transaction that can be decoded.
fn depends_on_state(refusal: &Refusal) -> bool {
    match refusal {
        Refusal::Malformed { .. }
        | Refusal::FeeTooLow { .. }
        | Refusal::FeeUnaffordable { .. }
        | Refusal::UnknownSigner { .. }
        | Refusal::UnauthorizedKey { .. }
        | Refusal::WrongSequence { .. }
        | Refusal::ApprovalRequired { .. }
        | Refusal::NonceTooFarAhead { .. } => true,
        Refusal::InvalidSignature
        | Refusal::Expired { .. }
        | Refusal::NonceConsumed { .. }
        | Refusal::NonceConflict { .. }
        | Refusal::BehindGap { .. }
        | Refusal::Unavailable(_)
        | Refusal::ChainEnded { .. }
        | Refusal::ReadOnly => false,
    }
}

impl Backend {
    /// Combines the node's `results` with the confirmed state, numbering the transactions from `first_sequence`.
    /// With a `target`, the open ones are reported to it later. `was_stale` is the staleness before the admission.
    pub fn classify_submissions(
        &self,
        first_sequence: u64,
        transactions: &[Bytes],
        results: Vec<AdmissionResult>,
        target: Option<&Arc<OutcomeTarget>>,
        was_stale: bool,
    ) -> Unwatched {
        let (mut unwatched, mut watched) = (Unwatched::default(), Vec::with_capacity(results.len()));
        let (mut unchecked, admitted) = (Vec::new(), Vec::from_iter(results.iter().flatten().copied()));
        let is_private = self.config.is_private();
        let stream_id = target.map_or(0, |target| target.sink.as_ptr().addr());
        for (offset, (bytes, result)) in (0..).zip(transactions.iter().zip(results)) {
            let sequence = first_sequence.wrapping_add(offset);
            let submission = self
                .reference
                .decode_submission(sequence, bytes)
                .map(|decoded| decoded.with_stream_id(stream_id));
            let id = submission.map(|submission| submission.get_key().id);
            // Admission checks the nonce before the key, so any key could otherwise learn whether it is consumed.
            let refusal = result.err().map(|refusal| match refusal {
                Refusal::NonceConsumed { .. } if is_private => {
                    self.find_unauthorized_sender(bytes).unwrap_or(refusal)
                }
                refusal => refusal,
            });
            match (submission, refusal) {
                (None, Some(refusal))
                | (
                    _,
                    Some(
                        refusal @ (Refusal::InvalidSignature
                        | Refusal::BehindGap { .. }
                        | Refusal::Unavailable(Unavailable::Overloaded { .. })),
                    ),
                ) => unwatched.refused.push((sequence, id, refusal.into())),
                // The node may judge by blocks that are not confirmed yet, and one of them may hold this transaction.
                (Some(submission), None | Some(Refusal::NonceConsumed { .. } | Refusal::Expired { .. }))
                    if target.is_some() =>
                {
                    watched.push(submission)
                }
                // A retry gets its original receipt even if the key has since been rotated or the node has halted.
                (Some(submission), refusal) => unchecked.push((submission, (refusal, bytes))),
                (None, None) => {
                    let error =
                        self.report_contradiction("the auditor cannot decode an admitted transaction".into());
                    unwatched.refused.push((sequence, None, error))
                }
            }
        }
        if let Some(target) = target.filter(|_| !watched.is_empty()) {
            unwatched.ended = self.tracker.watch_transactions(self, watched, target);
            self.tracker.refuse_missed_drops(&*self.node, target, admitted);
        }
        let (submissions, refusals): (Vec<_>, Vec<_>) = unchecked.into_iter().unzip();
        let audits = self.audit_nonces(&submissions, Commitment::Confirmed);
        for (index, (submission, (refusal, bytes))) in submissions.into_iter().zip(refusals).enumerate() {
            let (sequence, id) = (submission.get_sequence(), Some(submission.get_key().id));
            match (&audits, refusal) {
                (Err(error), _) => unwatched.refused.push((sequence, id, error.clone())),
                (Ok((_, audits)), refusal) if !is_open(&audits[index]) => {
                    unwatched.ended.push(submission);
                    if let Some(refusal) = refusal.filter(|_| is_private && !self.is_signed_by_sender(bytes))
                    {
                        let (sender, refusal) =
                            (submission.get_key().wallet, self.convert_refusal(refusal, was_stale));
                        unwatched.concealments.insert(sequence, Concealment { sender, refusal });
                    }
                }
                (_, Some(Refusal::Expired { .. })) => {
                    let description = format!(
                        "admission refused {:?} as expired, but it can still apply",
                        submission.get_key()
                    );
                    unwatched.refused.push((sequence, id, self.report_contradiction(description)))
                }
                (_, Some(refusal)) => {
                    let error = self.check_fee_account(&refusal, bytes).err();
                    let error = error.unwrap_or_else(|| self.convert_refusal(refusal, was_stale));
                    unwatched.refused.push((sequence, id, error))
                }
                (_, None) => unwatched.pending.push(submission),
            }
        }
        unwatched
    }

    /// A refusal for lack of funds reports a balance, which is compared with the auditor's like any other.
    fn check_fee_account(&self, refusal: &Refusal, transaction: &[u8]) -> Result<(), RpcError> {
        let (Refusal::FeeUnaffordable { .. }, Ok(transaction)) = (refusal, Transaction::decode(transaction))
        else {
            return Ok(());
        };
        let method = GetBalance { account: transaction.body.envelope.fee_account };
        match read_state(self, method, Commitment::Confirmed) {
            Err(error) if error.get_name() != ErrorCode::NotFound => Err(error),
            _ => Ok(()),
        }
    }

    fn convert_refusal(&self, refusal: Refusal, was_stale: bool) -> RpcError {
        if !(depends_on_state(&refusal) && (was_stale || self.get_staleness().is_some())) {
            return refusal.into();
        }
        let message = format!(
            "the validator is not known to follow the network, so its refusal may be outdated; retry, or ask \
             another validator: {}",
            RpcError::from(refusal).message
        );
        RpcError::new(ErrorCode::CatchingUp, message)
    }
}
