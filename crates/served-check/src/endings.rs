//! Checks how transactions ended before the server says so.
//!
//! The server first obtains an [`AuditedStatus`], which only this module can build, and later presents it together
//! with the finished answer.

use std::hash::BuildHasher;
use std::sync::Arc;

use mesa_api::{
    BlockOutcomes, Context, IdPrefix, RpcError, TransactionKey, TransactionRecord, TransactionStatus,
};
use mesa_auditor::transaction::TransactionView;
use mesa_auditor::{
    BlockHeader, Hash, Head, Receipt, combine_receipt_subtree_roots, compute_receipt_subtree_root,
    compute_receipts_hash,
};
use mesa_types::temporary_sequence::SequenceName;
use mesa_types::{BlockResult, Expiry, ReceiptProof, ReceiptSubtree, Slot, TransactionId, WalletId};

use crate::block::{Position, compute_block_id};
use crate::records::ExpectedRecord;
use crate::reference::Reference;
use crate::verdict::{CheckResult, Failure, ensure_correct, require_known};

const SUBJECT: &str = "a transaction's outcome";
/// The levels of a Merkle tree, and those below the node of a group of receipts.
const TREE_DEPTH: u32 = 16;
const GROUP_DEPTH: u32 = 2;

/// Returns the nodes that are `level_count` levels above `nodes` (specification, section 2).
fn hash_levels(mut nodes: Vec<Hash>, level_count: u32) -> Vec<Hash> {
    for _ in 0..level_count {
        nodes.resize(nodes.len().next_multiple_of(4), [0; 32]);
        nodes = nodes.chunks(4).map(|children| blake3::hash(children.as_flattened()).into()).collect();
    }
    nodes
}

/// A transaction and the number under which its client awaits it.
#[derive(Clone, Copy, Debug)]
pub struct Submission {
    sequence: u64,
    stream_id: usize,
    key: TransactionKey,
}

impl Submission {
    /// Wraps the `key` of a lookup.
    pub fn from_key(key: TransactionKey) -> Self {
        Self { sequence: 0, stream_id: 0, key }
    }

    /// Names the only stream in which the sequence number is valid.
    pub fn with_stream_id(self, stream_id: usize) -> Self {
        Self { stream_id, ..self }
    }

    /// Returns the number in the stream, or the index in the call.
    pub fn get_sequence(&self) -> u64 {
        self.sequence
    }

    /// Returns the signed fields that determine the status.
    pub fn get_key(&self) -> &TransactionKey {
        &self.key
    }
}

/// The server's claim that a block entry consumed a nonce.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the specification describes each member")]
pub struct Execution<'a> {
    pub slot: u64,
    pub height: u64,
    pub entry_index: u32,
    pub entry: &'a [u8],
    pub receipt: &'a [u8],
}

/// The receipts of a confirmed block that the auditor has not executed yet, or no longer retains.
pub struct VerifiedReceipts {
    head: Head,
    /// By subtree. An omitted subtree is empty.
    receipt_hashes: Vec<Vec<u64>>,
    /// The index in the block at which `receipt_hashes` start.
    first_index: u32,
}

impl VerifiedReceipts {
    /// Returns the number of receipts that were hashed.
    pub fn count_receipts(&self) -> usize {
        self.receipt_hashes.iter().map(Vec::len).sum()
    }

    /// Whether the receipt at `index` of the block at `height` was hashed.
    pub fn contains_receipt(&self, height: u64, index: u32) -> bool {
        self.head.height == height && self.find_hash(index).is_some()
    }

    fn find_hash(&self, index: u32) -> Option<u64> {
        let index = index.checked_sub(self.first_index)? as usize;
        let subtree = self.receipt_hashes.get(index / ReceiptSubtree::RECEIPT_COUNT)?;
        subtree.get(index % ReceiptSubtree::RECEIPT_COUNT).copied()
    }
}

/// The Merkle nodes above the groups of receipts of such a block.
pub struct VerifiedGroups {
    head: Head,
    node_hashes: Vec<u64>,
}

impl VerifiedGroups {
    /// Returns the block's height.
    pub fn get_height(&self) -> u64 {
        self.head.height
    }
}

#[derive(Clone, Debug)]
enum Outcome {
    Open,
    /// The deadline has passed, and the reference may have forgotten the temporary sequence.
    Forgotten,
    Expired,
    Superseded,
    Executed {
        entry_index: u32,
        code: u16,
        receipt: Arc<[u8]>,
    },
}

/// What the auditor's results say about a transaction, as of one block.
#[derive(Clone, Debug)]
pub struct AuditedStatus {
    submission: Submission,
    slot: u64,
    height: u64,
    outcome: Outcome,
}

impl AuditedStatus {
    /// Returns the number under which the client awaits the transaction.
    pub fn get_sequence(&self) -> u64 {
        self.submission.sequence
    }

    /// Returns the argument of [`Submission::with_stream_id`].
    pub fn get_stream_id(&self) -> usize {
        self.submission.stream_id
    }

    /// Returns the same audit for `submission`, if that is a copy of this transaction. They share the receipt.
    pub fn share_with(&self, submission: Submission) -> Option<Self> {
        (submission.key == self.submission.key).then(|| Self { submission, ..self.clone() })
    }

    /// Whether the transaction can still apply.
    pub fn is_open(&self) -> bool {
        matches!(self.outcome, Outcome::Open)
    }

    /// Whether the transaction has ended, but only the history shows whether its nonce was consumed.
    pub fn needs_history(&self) -> bool {
        matches!(self.outcome, Outcome::Forgotten)
    }

    /// Turns a status that [needs the history](Self::needs_history) into an expiry. The caller has searched every block
    /// that could have consumed the nonce.
    pub fn conclude_expiry(&self) -> Self {
        assert!(self.needs_history(), "{self:?} is known without the history");
        Self { outcome: Outcome::Expired, ..self.clone() }
    }

    /// Whether the ending holds at the block with `slot` and `height`.
    pub fn has_ended_at(&self, slot: Slot, height: u64) -> bool {
        match self.outcome {
            Outcome::Open | Outcome::Forgotten => false,
            Outcome::Expired => match self.submission.key.expiry {
                Expiry::Slot(expiry_slot) => expiry_slot <= slot,
                Expiry::Deadline(_) => self.height <= height,
            },
            Outcome::Superseded | Outcome::Executed { .. } => self.height <= height,
        }
    }
}

impl Reference {
    /// Decodes `bytes` with the auditor's decoder. Returns `None` if they are malformed.
    pub fn decode_submission(&self, sequence: u64, bytes: &[u8]) -> Option<Submission> {
        let TransactionView { transaction, body, .. } = TransactionView::decode(bytes)?;
        let temporary = transaction.find_sequence();
        let sequence_deadline_ms = temporary.map_or(u64::MAX, |temporary| temporary.deadline_ms);
        let key = TransactionKey {
            id: TransactionId(blake3::keyed_hash(&self.chain_id, body).into()),
            wallet: WalletId(transaction.sender.wallet),
            nonce: transaction.nonce,
            expiry: Expiry::from_field(
                transaction.expiry.value.min(sequence_deadline_ms),
                transaction.expiry.is_timed,
            ),
            sequence: temporary.map(|temporary| SequenceName(temporary.name)),
        };
        Some(Submission { sequence, stream_id: 0, key })
    }

    /// Returns whether `submission` is open or expired at `context`, or `None` if its nonce is consumed there. `time_ms`
    /// is the time of that block.
    pub fn audit_nonce(
        &self,
        submission: Submission,
        context: Context,
        time_ms: u64,
    ) -> Result<Option<AuditedStatus>, RpcError> {
        self.check_context(context)?;
        let (key, Context { slot, height, .. }) = (submission.key, context);
        self.run_check(SUBJECT, || {
            let is_expired = match key.expiry {
                Expiry::Slot(expiry_slot) => expiry_slot <= slot,
                Expiry::Deadline(deadline_ms) => {
                    let expected = self.find_block_time(height)?.unwrap_or(time_ms);
                    ensure_correct!(
                        time_ms == expected,
                        "height {height} has time {time_ms}, expected {expected}"
                    );
                    deadline_ms <= time_ms
                }
            };
            let next_nonce = match key.sequence {
                Some(name) => self.find_sequence(height, (key.wallet.0, name.0))?.map(|state| state.nonce),
                None => self.find_nonce(
                    key.wallet.0,
                    mesa_auditor::records::TRADE_NONCES.contains(&key.nonce),
                    height,
                )?,
            };
            let may_be_forgotten = key.sequence.is_some() && next_nonce.is_none();
            let outcome = match is_expired {
                false => Outcome::Open,
                true if may_be_forgotten && !self.has_all_sequences(key.expiry.get_value()) => {
                    Outcome::Forgotten
                }
                true => Outcome::Expired,
            };
            Ok((next_nonce <= Some(key.nonce)).then_some(AuditedStatus {
                submission,
                slot: slot.0,
                height,
                outcome,
            }))
        })
    }

    /// Hashes a block's `receipts` with the auditor's code, and requires the `result_hash` that a quorum confirmed.
    pub fn verify_receipts(
        &self,
        header_bytes: &[u8],
        [parent_result_hash, state_hash]: [Hash; 2],
        receipts: &[&[u8]],
        result_hash: Hash,
    ) -> Result<VerifiedReceipts, RpcError> {
        self.run_check(SUBJECT, || {
            let hashes = [parent_result_hash, state_hash, compute_receipts_hash(receipts)];
            let head = self.verify_head(header_bytes, hashes, &[], result_hash)?;
            let subtrees = receipts.chunks(ReceiptSubtree::RECEIPT_COUNT);
            Ok(VerifiedReceipts {
                head,
                receipt_hashes: subtrees.map(|receipts| self.hash_receipts(receipts)).collect(),
                first_index: 0,
            })
        })
    }

    /// Does the same for the Merkle `nodes` above each group of 16 receipts. `None` is no mismatch, because `nodes` may be
    /// arbitrary bytes. The caller then verifies the whole block.
    pub fn verify_group_nodes(
        &self,
        header_bytes: &[u8],
        result: &BlockResult,
        nodes: Vec<Hash>,
    ) -> Option<VerifiedGroups> {
        let node_hashes = nodes.iter().map(|node| self.hasher.hash_one(node)).collect();
        let [receipts_hash] = hash_levels(nodes, TREE_DEPTH - GROUP_DEPTH).try_into().ok()?;
        let hashes = [result.parent_result_hash.0, result.state_hash.0, receipts_hash];
        let head = self.verify_head(header_bytes, hashes, &[], result.compute_hash().0).ok()?;
        Some(VerifiedGroups { head, node_hashes })
    }

    /// Hashes the group of `receipts` that has the one at `index`. Returns `None` unless that yields its node in `groups`.
    pub fn verify_receipt_group(
        &self,
        groups: &VerifiedGroups,
        index: u32,
        receipts: &[&[u8]],
    ) -> Option<VerifiedReceipts> {
        let leaves = receipts.iter().map(|receipt| blake3::hash(receipt).into()).collect();
        let [node] = hash_levels(leaves, GROUP_DEPTH).try_into().ok()?;
        let group_index = index >> (2 * GROUP_DEPTH);
        (*groups.node_hashes.get(group_index as usize)? == self.hasher.hash_one(node)).then(|| {
            VerifiedReceipts {
                head: groups.head,
                receipt_hashes: vec![self.hash_receipts(receipts)],
                first_index: group_index << (2 * GROUP_DEPTH),
            }
        })
    }

    /// Like [`Self::verify_receipts`], for the receipts in a peer's `proof`.
    pub fn verify_receipt_proof(
        &self,
        header_bytes: &[u8],
        proof: &ReceiptProof,
        result_hash: Hash,
    ) -> Result<VerifiedReceipts, RpcError> {
        self.run_check(SUBJECT, || {
            let (mut roots, mut receipt_hashes) = (Vec::new(), Vec::new());
            for subtree in &proof.subtrees {
                let receipts = Vec::from_iter(subtree.receipts.iter().map(|receipt| receipt.as_bytes()));
                ensure_correct!(
                    receipts.len() <= ReceiptSubtree::RECEIPT_COUNT,
                    "a subtree has {} receipts, expected at most {}",
                    receipts.len(),
                    ReceiptSubtree::RECEIPT_COUNT
                );
                roots.push(if receipts.is_empty() {
                    subtree.root.0
                } else {
                    compute_receipt_subtree_root(&receipts)
                });
                receipt_hashes.push(self.hash_receipts(&receipts));
            }
            let BlockResult { parent_result_hash, state_hash, .. } = proof.result;
            let hashes = [parent_result_hash.0, state_hash.0, combine_receipt_subtree_roots(&roots)];
            let head = self.verify_head(header_bytes, hashes, &proof.descendants, result_hash)?;
            Ok(VerifiedReceipts { head, receipt_hashes, first_index: 0 })
        })
    }

    fn hash_receipts(&self, receipts: &[&[u8]]) -> Vec<u64> {
        receipts.iter().map(|receipt| self.hasher.hash_one(receipt)).collect()
    }

    /// Requires that the block's result, followed by those of its `descendants`, hashes to `result_hash`.
    fn verify_head(
        &self,
        header_bytes: &[u8],
        [parent_result_hash, state_hash, receipts_hash]: [Hash; 3],
        descendants: &[BlockResult],
        result_hash: Hash,
    ) -> CheckResult<Head> {
        let BlockHeader { slot, height, .. } = require_known(BlockHeader::decode(header_bytes).ok())?;
        let (chain_id, block_id) = (self.chain_id, compute_block_id(&self.chain_id, header_bytes));
        let head = Head { chain_id, slot, height, block_id, parent_result_hash, state_hash, receipts_hash };
        // A result hash covers the slot and the height only through `block_id`.
        let confirmed = descendants.iter().fold(head, |parent, result| Head {
            parent_result_hash: parent.compute_result_hash(),
            block_id: result.block_id.0,
            state_hash: result.state_hash.0,
            receipts_hash: result.receipts_hash.0,
            ..parent
        });
        ensure_correct!(
            confirmed.compute_result_hash() == result_hash,
            "the receipts at height {height} do not yield result_hash {}",
            hex::encode(result_hash)
        );
        Ok(head)
    }

    /// Whether a check of a receipt at `height` needs the [`VerifiedReceipts`] of its block.
    pub fn needs_verified_receipts(&self, height: u64) -> bool {
        height <= self.get_base_height()
    }

    /// Compares the position and the receipt of `execution` with `verified`, or else with the retained block.
    pub(crate) fn compare_receipt(
        &self,
        execution: Execution<'_>,
        verified: Option<&VerifiedReceipts>,
    ) -> CheckResult<Head> {
        let Execution { slot, height, entry_index, receipt, .. } = execution;
        let (head, is_equal) = match verified {
            Some(verified) => {
                (verified.head, verified.find_hash(entry_index) == Some(self.hasher.hash_one(receipt)))
            }
            None => {
                let block = require_known(self.find_block(height))?;
                (block.head, block.get_receipt_bytes(entry_index) == Some(receipt))
            }
        };
        ensure_correct!(
            is_equal && (slot, height) == (head.slot, head.height),
            "receipt {entry_index} at slot {slot} and height {height} is {}, expected that of receipts_hash {}",
            hex::encode(receipt),
            hex::encode(head.receipts_hash)
        );
        Ok(head)
    }

    /// Compares `receipts`, which are those of the block at `height` in their order, with the retained block.
    pub fn check_retained_receipts<'a>(
        &self,
        height: u64,
        receipts: impl Iterator<Item = &'a [u8]>,
    ) -> Result<(), RpcError> {
        self.run_check(SUBJECT, || {
            let block = require_known(self.find_block(height))?;
            for (index, receipt) in (0..).zip(receipts) {
                ensure_correct!(
                    block.get_receipt_bytes(index) == Some(receipt),
                    "receipt {index} at height {height} is {}, expected that of receipts_hash {}",
                    hex::encode(receipt),
                    hex::encode(block.head.receipts_hash)
                );
            }
            Ok(())
        })
    }

    /// Checks the `record` of a lookup, a page or a subscription, which was built from `execution`.
    pub fn check_record(
        &self,
        record: &TransactionRecord,
        execution: Execution<'_>,
        verified: Option<&VerifiedReceipts>,
    ) -> Result<(), RpcError> {
        self.run_check(SUBJECT, || {
            let block_id = self.compare_receipt(execution, verified)?.block_id;
            ensure_correct!(
                record.transaction.0.is_empty() == (record.receipt.id.0 == block_id),
                "the record is {record:?}, expected an empty transaction only for the block receipt"
            );
            self.compare_record(
                record,
                execution.slot,
                (execution.height, execution.entry_index),
                execution.receipt,
            )
        })
    }

    /// Checks that `execution` consumed the nonce of `submission`, as that transaction or as another one.
    pub fn audit_execution(
        &self,
        submission: Submission,
        execution: Execution<'_>,
        verified: Option<&VerifiedReceipts>,
    ) -> Result<AuditedStatus, RpcError> {
        self.run_check(SUBJECT, || {
            let (Execution { slot, height, entry_index, entry, receipt: bytes }, key) =
                (execution, submission.key);
            self.compare_receipt(execution, verified)?;
            let has_same_nonce = |id: &Hash| {
                let other = self.decode_submission(0, entry).map(|other| other.key);
                other.is_some_and(|other| (other.id.0, other.get_nonce_key()) == (*id, key.get_nonce_key()))
            };
            let receipt = Receipt::decode(bytes).filter(|receipt| {
                !receipt.is_rejected() && (*receipt.id == key.id.0 || has_same_nonce(receipt.id))
            });
            let Some(Receipt { id, code, .. }) = receipt else {
                return Err(Failure::Wrong(format!(
                    "entry {entry_index} at height {height} did not consume the nonce of {key:?}"
                )));
            };
            let outcome = match *id == key.id.0 {
                true => Outcome::Executed { entry_index, code, receipt: bytes.into() },
                false => Outcome::Superseded,
            };
            Ok(AuditedStatus { submission, slot, height, outcome })
        })
    }

    /// Checks the `status` that an answer at `context` gives the transaction `id`. A final one needs an `audit`.
    pub fn check_status(
        &self,
        context: Context,
        id: Option<TransactionId>,
        status: &TransactionStatus,
        audit: Option<&AuditedStatus>,
    ) -> Result<(), RpcError> {
        self.run_check(SUBJECT, || {
            let ending = audit.filter(|audit| audit.has_ended_at(context.slot, context.height));
            let is_equal = match (status, ending) {
                (TransactionStatus::Refused { .. }, _) => true,
                (
                    TransactionStatus::Executed(record),
                    Some(AuditedStatus {
                        slot,
                        height,
                        outcome: Outcome::Executed { entry_index, receipt, .. },
                        ..
                    }),
                ) => {
                    self.compare_record(record, *slot, (*height, *entry_index), receipt)?;
                    !record.transaction.0.is_empty()
                }
                (TransactionStatus::Superseded, Some(ending)) => {
                    matches!(ending.outcome, Outcome::Superseded)
                }
                (TransactionStatus::Expired, Some(ending)) => matches!(ending.outcome, Outcome::Expired),
                _ => ending.is_none() && !status.is_final(),
            };
            ensure_correct!(
                is_equal && audit.is_none_or(|audit| Some(audit.submission.key.id) == id),
                "transaction {id:?} has status {status:?} at {context:?}, expected {audit:?}"
            );
            Ok(())
        })
    }

    /// Compares the JSON of `record` with the checked `receipt` at `position`.
    fn compare_record(
        &self,
        record: &TransactionRecord,
        slot: u64,
        position: Position,
        receipt: &[u8],
    ) -> CheckResult {
        let (entry, receipt) = (&record.transaction.0, require_known(Receipt::decode(receipt))?);
        ExpectedRecord::new(slot, position, entry, &receipt).compare_record(record)?;
        let entry_id = self.decode_submission(0, entry).map(|served| served.key.id.0);
        // The block receipt has no entry.
        ensure_correct!(
            !receipt.is_rejected() && (entry.is_empty() || entry_id == Some(*receipt.id)),
            "the record at {position:?} has the receipt of {}, expected the execution of its entry",
            hex::encode(receipt.id)
        );
        self.check_finality(record.commitment, position.0)
    }

    /// Checks that a notification of the stream `stream_id` lists exactly the endings of `audits`, in their order.
    pub fn check_outcomes(
        &self,
        stream_id: usize,
        actual: &BlockOutcomes,
        audits: &[AuditedStatus],
    ) -> Result<(), RpcError> {
        self.run_check(SUBJECT, || {
            let mut expected =
                BlockOutcomes { slot: actual.slot, height: actual.height, ..Default::default() };
            for audit in audits {
                ensure_correct!(
                    audit.get_stream_id() == stream_id,
                    "an ending is reported to stream {stream_id}, expected {audit:?}"
                );
                ensure_correct!(
                    audit.has_ended_at(actual.slot, actual.height) && audit.height <= actual.height,
                    "an ending is reported at height {}, expected {audit:?}",
                    actual.height
                );
                let (sequences, ids) = match audit.outcome {
                    Outcome::Executed { entry_index, code, ref receipt } => {
                        ensure_correct!(
                            (actual.slot.0, actual.height) == (audit.slot, audit.height),
                            "an execution is reported at slot {} and height {}, expected {audit:?}",
                            actual.slot,
                            actual.height
                        );
                        expected.codes.push(code);
                        if code == 0 && require_known(Receipt::decode(receipt))?.index != 0 {
                            expected.partial.push(audit.submission.sequence);
                        }
                        expected.entry_indexes.push(entry_index);
                        (&mut expected.sequences, &mut expected.ids)
                    }
                    Outcome::Superseded => (&mut expected.superseded, &mut expected.superseded_ids),
                    Outcome::Expired | Outcome::Open | Outcome::Forgotten => {
                        (&mut expected.expired, &mut expected.expired_ids)
                    }
                };
                sequences.push(audit.submission.sequence);
                ids.push(IdPrefix::from(audit.submission.key.id));
            }
            ensure_correct!(*actual == expected, "the outcomes are {actual:?}, expected {expected:?}");
            Ok(())
        })
    }
}
