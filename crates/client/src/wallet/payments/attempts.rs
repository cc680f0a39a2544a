//! Packs attempts into transactions, and reads each attempt's result from its receipt. It has no I/O.

use std::collections::BTreeMap;
use std::sync::Arc;

use mesa_api::{EventInfo, TransactionRecord};
use mesa_types::batch::{BatchFormat, Payment, split_payments};
use mesa_types::{Code, Identity, Instruction, LogPosition, PaymentId, ShortList, TermsHash};

use super::keys::PaymentOutcome;
use crate::ClientError;
use crate::checks::require;

/// So many ids, with their terms, fit in a transaction that has any cosigners.
const MAX_LISTED_IDS: usize = 112;

/// What to record for an id.
#[derive(Clone, Debug)]
pub(super) enum Operation {
    Pay(Instruction),
    Cancel,
    Import(TermsHash),
}

impl Operation {
    pub(super) fn compute_terms_hash(&self) -> TermsHash {
        match self {
            Self::Pay(instruction) => instruction.compute_terms_hash(None),
            Self::Cancel => TermsHash::ZERO,
            Self::Import(terms_hash) => *terms_hash,
        }
    }
}

pub(super) struct Attempt {
    pub id: PaymentId,
    pub position: LogPosition,
    pub operation: Operation,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum AttemptResult {
    Recorded(PaymentOutcome),
    /// The proven code of a transaction that has appended no record.
    Unrecorded(Code),
    /// Nodes have refused the transaction, or it could not be signed.
    Refused(ClientError),
    /// No proven receipt has arrived, for this cause.
    Unknown(String),
}

/// The content of one transaction, and the indexes of its attempts.
pub(super) struct Group {
    pub instruction: Instruction,
    pub identity: Identity,
    pub indexes: Vec<usize>,
}

/// Only attempts with one position share a transaction, because another id's position may have passed a record.
pub(super) fn group_attempts(attempts: &[Attempt], cosigner_count: usize, uses_batches: bool) -> Vec<Group> {
    let (mut groups, mut lists) = (Vec::new(), BTreeMap::<_, Vec<usize>>::new());
    for (index, Attempt { position, operation, .. }) in attempts.iter().enumerate() {
        let kind = match operation {
            Operation::Pay(Instruction::Transfer { leg, .. }) if uses_batches => (0, leg.from.0 as usize),
            Operation::Pay(_) => (1, index),
            Operation::Cancel => (2, 0),
            Operation::Import(_) => (3, 0),
        };
        lists.entry((position.index, position.chain_value, kind)).or_default().push(index);
    }
    let mut add_group = |instruction, indexes: &[usize]| {
        let ids = indexes.iter().map(|index| attempts[*index].id);
        let identity = Identity::new(attempts[indexes[0]].position, ids).expect("a group has 1 to 255 ids");
        groups.push(Group { instruction, identity, indexes: indexes.to_vec() });
    };
    for indexes in lists.values() {
        match &attempts[indexes[0]].operation {
            Operation::Pay(Instruction::Transfer { leg, .. }) if indexes.len() > 1 => {
                let payments =
                    Vec::from_iter(indexes.iter().map(|index| match &attempts[*index].operation {
                        Operation::Pay(Instruction::Transfer { leg, reference }) => {
                            Payment { to: leg.to, amount: leg.amount, reference: reference.clone() }
                        }
                        _ => unreachable!("a list has one kind"),
                    }));
                let format =
                    BatchFormat { has_ids: true, has_temporary_sequence: true, ..cosigner_count.into() };
                let mut remaining = &indexes[..];
                for batch in split_payments(leg.from, &payments, format) {
                    let indexes = remaining.split_off(..batch.get_payments().len());
                    add_group(batch, indexes.expect("each payment has an index"));
                }
            }
            Operation::Pay(instruction) => add_group(instruction.clone(), indexes),
            Operation::Cancel => indexes
                .chunks(MAX_LISTED_IDS)
                .for_each(|indexes| add_group(Instruction::CancelPayments, indexes)),
            Operation::Import(_) => {
                for indexes in indexes.chunks(MAX_LISTED_IDS) {
                    let hashes = indexes.iter().map(|index| attempts[*index].operation.compute_terms_hash());
                    let terms_hashes = ShortList::try_from_iter(hashes).expect("the chunk fits");
                    add_group(Instruction::ImportPayments { terms_hashes }, indexes);
                }
            }
        }
    }
    groups
}

/// Whether the check of an id has failed with `code`, so that the ledger has appended no record.
fn is_check_failure(code: Code) -> bool {
    use Code::*;
    matches!(
        code,
        DuplicatePayment
            | PaymentConflict
            | PaymentCancelled
            | EarlierFailure
            | PositionEvicted
            | InvalidPosition
    )
}

/// Returns the result of each of `ids`, which are those of the proven `transaction`.
pub(super) fn read_results(
    ids: &[PaymentId],
    transaction: &Arc<TransactionRecord>,
) -> Result<Vec<AttemptResult>, ClientError> {
    let receipt = &transaction.receipt;
    let build_outcome = |code, log_index, height, terms_hash: Option<TermsHash>| {
        AttemptResult::Recorded(PaymentOutcome {
            code,
            is_repeated: terms_hash.is_none(),
            log_index,
            height,
            terms_hash,
            transaction_id: terms_hash.map(|_| receipt.id),
            transaction: Some(transaction.clone()),
        })
    };
    // Each id has a failed check, or else a record, in the order of the ids.
    let (mut results, mut failure) = (Vec::with_capacity(ids.len()), receipt.code);
    results.extend(is_check_failure(failure).then_some(AttemptResult::Unrecorded(failure)));
    for event in &receipt.events {
        match *event {
            EventInfo::PaymentFailed { index, code } if is_check_failure(code) => {
                require!(usize::from(index) == results.len(), "a result before payment {index} is missing");
                results.push(AttemptResult::Unrecorded(code));
                failure = code;
            }
            EventInfo::PaymentRepeated { index, height, code, .. } => {
                require!(results.pop().is_some(), "no failed check precedes payment_repeated");
                let code = if failure == Code::PaymentConflict { failure } else { code };
                results.push(build_outcome(code, index, height, None));
            }
            EventInfo::PaymentRecorded { index, payment_id, terms_hash, code, .. } => {
                require!(ids.get(results.len()) == Some(&payment_id), "record {index} has another id");
                results.push(build_outcome(code, index, transaction.height, Some(terms_hash)));
            }
            _ => {}
        }
    }
    if results.is_empty() && receipt.code != Code::Applied {
        results.resize(ids.len(), AttemptResult::Unrecorded(receipt.code));
    }
    let (id, actual, expected) = (receipt.id, results.len(), ids.len());
    require!(actual == expected, "transaction {id} has {actual} results of payment ids, expected {expected}");
    Ok(results)
}
