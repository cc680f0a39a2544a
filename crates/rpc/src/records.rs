//! Builds the records of executed transactions, and refuses those that contradict their own lookup.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use mesa_api::encoding::Base64;
use mesa_api::limits::RESPONSE_EVENT_TARGET;
use mesa_api::{Commitment, TransactionKey, TransactionRecord};
use mesa_served_check::{AuditedStatus, Execution, Reference, Submission, VerifiedGroups, VerifiedReceipts};
use mesa_storage::{BlockSummary, ReadLevel, ReceiptGroup, ReceiptLocation};
use mesa_types::{BlockHeader, BlockResult, Hash, ReceiptList, ReceiptView, SequenceId, Slot, Transaction};
use parking_lot::{Mutex, RwLock};

use crate::backend::{Backend, RpcResult, retry_outdated};
use crate::history::PAGE_HASHED_RECEIPT_TARGET;

/// Each takes 8 bytes per receipt.
const MAX_CACHE_ENTRIES: usize = 64;

/// A block's nodes take half a byte per receipt.
const CACHED_NODE_BLOCK_COUNT: usize = 8192;
const CACHED_GROUP_COUNT: usize = 1024;

/// Direct-mapped caches of what verifies single records.
pub(crate) struct GroupCache {
    nodes: Vec<Mutex<Option<Arc<VerifiedGroups>>>>,
    groups: Vec<Mutex<Option<Arc<VerifiedReceipts>>>>,
}

impl Default for GroupCache {
    fn default() -> Self {
        Self {
            nodes: (0..CACHED_NODE_BLOCK_COUNT).map(|_| Mutex::default()).collect(),
            groups: (0..CACHED_GROUP_COUNT).map(|_| Mutex::default()).collect(),
        }
    }
}

/// The blocks that were verified last, newest first.
#[derive(Default)]
pub(crate) struct ReceiptCache(RwLock<VecDeque<Arc<VerifiedReceipts>>>);

impl ReceiptCache {
    fn find_receipts(
        &self,
        ReceiptLocation { height, index }: ReceiptLocation,
    ) -> Option<Arc<VerifiedReceipts>> {
        self.0.read().iter().find(|verified| verified.contains_receipt(height, index)).cloned()
    }

    fn insert_receipts(&self, verified: VerifiedReceipts) -> Arc<VerifiedReceipts> {
        let (verified, mut entries) = (Arc::new(verified), self.0.write());
        entries.push_front(verified.clone());
        entries.truncate(MAX_CACHE_ENTRIES);
        verified
    }
}

/// Requires that the auditor's code hashes the `receipts` of the block with `header` to `result_hash`.
pub(crate) fn verify_receipts(
    reference: &Reference,
    header: &BlockHeader,
    result: &BlockResult,
    receipts: &ReceiptList,
    result_hash: Hash,
) -> RpcResult<VerifiedReceipts> {
    let receipts = Vec::from_iter(receipts.iter().map(|receipt| receipt.as_bytes()));
    let hashes = [result.parent_result_hash.0, result.state_hash.0];
    reference.verify_receipts(&header.encode(), hashes, &receipts, result_hash.0)
}

pub(crate) fn build_execution(record: &mesa_storage::TransactionRecord) -> Execution<'_> {
    Execution {
        slot: record.block.slot.0,
        height: record.block.height,
        entry_index: record.index,
        entry: &record.entry,
        receipt: record.get_receipt().as_bytes(),
    }
}

/// The block of a [`TransactionRecord`].
#[derive(Clone, Copy)]
pub(crate) struct RecordPosition {
    slot: Slot,
    height: u64,
    timestamp_ms: u64,
    commitment: Commitment,
}

impl RecordPosition {
    pub fn build_record(self, entry_index: u32, entry: &[u8], receipt: ReceiptView<'_>) -> TransactionRecord {
        let Self { slot, height, timestamp_ms, commitment } = self;
        let transaction = Transaction::decode(entry).ok();
        let key = transaction
            .as_ref()
            .map(|transaction| TransactionKey::new(receipt.get_id(), transaction.get_summary()));
        let body = transaction.map(|transaction| transaction.body);
        let reference = body.as_ref().map(|body| body.instruction.get_reference()).unwrap_or_default();
        TransactionRecord {
            slot,
            height,
            timestamp_ms,
            entry_index,
            commitment,
            wallet: body.as_ref().map(|body| body.envelope.wallet),
            nonce: body.as_ref().map(|body| body.envelope.nonce),
            sequence: key.and_then(|key| key.sequence),
            sponsor: body.as_ref().filter(|body| body.is_sponsored).map(|body| body.get_fee_payer()),
            reference: String::from_utf8_lossy(reference).into_owned(),
            transaction: Base64(Bytes::copy_from_slice(entry)),
            receipt: receipt.into(),
            credit_references: Vec::new(),
            credit_payment_ids: Vec::new(),
            is_log_hidden: false,
            original: None,
        }
    }
}

/// Bounds the size of a response and the work for it, since one receipt can hold thousands of events.
pub(crate) struct EventBudget {
    remaining_event_count: usize,
    /// The receipts of old blocks that may still be hashed.
    remaining_hash_count: usize,
    hashed_heights: BTreeSet<u64>,
}

impl EventBudget {
    pub fn new() -> Self {
        Self {
            remaining_event_count: RESPONSE_EVENT_TARGET,
            remaining_hash_count: PAGE_HASHED_RECEIPT_TARGET,
            hashed_heights: BTreeSet::new(),
        }
    }

    /// For a caller that builds no record, and bounds the number of its lookups.
    pub fn build_unlimited() -> Self {
        Self { remaining_event_count: usize::MAX, remaining_hash_count: usize::MAX, ..Self::new() }
    }

    pub fn is_spent(&self) -> bool {
        self.remaining_event_count == 0 || self.remaining_hash_count == 0
    }

    pub fn charge_events(&mut self, event_count: usize) {
        self.remaining_event_count = self.remaining_event_count.saturating_sub(event_count);
    }

    /// Counts the hashing of the block at `height` once.
    pub fn charge_hashing(&mut self, height: u64, receipt_count: usize) {
        if self.hashed_heights.insert(height) {
            self.remaining_hash_count = self.remaining_hash_count.saturating_sub(receipt_count);
        }
    }
}

impl Backend {
    pub fn locate_block(&self, slot: Slot, height: u64, commitment: Commitment) -> RpcResult<RecordPosition> {
        Ok(RecordPosition { slot, height, timestamp_ms: self.get_block_time(height)?, commitment })
    }

    pub fn convert_record(&self, record: &mesa_storage::TransactionRecord) -> RpcResult<TransactionRecord> {
        let mesa_storage::ChainPosition { slot, height, .. } = record.block;
        let receipt = record.get_receipt();
        // The block receipt has no entry.
        if !record.entry.is_empty() {
            self.check_receipt(&record.entry, receipt)?;
        }
        let is_finalized = height <= self.store.get_position(ReadLevel::Finalized).height;
        let commitment = if is_finalized { Commitment::Finalized } else { Commitment::Confirmed };
        let time = self.block_clock.get_position_time(&self.store, &record.block);
        let timestamp_ms = time.map_err(|error| self.convert_storage_error(error))?;
        Ok(RecordPosition { slot, height, timestamp_ms, commitment }.build_record(
            record.index,
            &record.entry,
            receipt,
        ))
    }

    /// Checks that the history's `record` consumed the nonce of `submission`. Also returns the number of receipts
    /// that had to be hashed for this, or 0.
    pub fn audit_record(
        &self,
        submission: Submission,
        record: &mesa_storage::TransactionRecord,
    ) -> RpcResult<(AuditedStatus, usize)> {
        self.run_receipt_check(record.get_location(), |verified| {
            let audit = self.reference.audit_execution(submission, build_execution(record), verified)?;
            Ok((audit, verified.map_or(0, VerifiedReceipts::count_receipts)))
        })
    }

    /// Runs `check` of the receipt at `location`, with verified ones if the reference no longer retains its block.
    pub fn run_receipt_check<T>(
        &self,
        location: ReceiptLocation,
        check: impl Fn(Option<&VerifiedReceipts>) -> RpcResult<T>,
    ) -> RpcResult<T> {
        retry_outdated(|| {
            let load_receipts = || match self
                .verified_blocks
                .find_receipts(location)
                .or_else(|| self.load_verified_group(location))
            {
                Some(verified) => Ok(verified),
                None => self.load_verified_block(location.height),
            };
            let is_needed = self.reference.needs_verified_receipts(location.height);
            check(is_needed.then(load_receipts).transpose()?.as_deref())
        })
    }

    /// Concurrently fills the caches for the checks of those receipts at `locations` that only the history store has.
    pub fn prefetch_receipts(&self, locations: impl Iterator<Item = ReceiptLocation>) {
        let mut locations = Vec::from_iter(locations);
        locations.sort_unstable_by_key(|location| (location.height, location.index));
        locations.dedup_by_key(|location| {
            (location.height, location.index as usize / ReceiptGroup::RECEIPT_COUNT)
        });
        // The first group of a block loads what its other groups share, which is all of a small block.
        let blocks = locations.chunk_by(|left, right| left.height == right.height);
        let first_groups = Vec::from_iter(blocks.clone().map(|groups| groups[0]));
        for locations in [first_groups, blocks.flat_map(|groups| &groups[1..]).copied().collect()] {
            // The check itself reports an error.
            self.store.prefetch_blocks(
                locations,
                |location| location.height,
                |location| _ = self.run_receipt_check(location, |_| Ok(())),
            );
        }
    }

    /// Hashes the stored group of the receipt at `location`, if its block has valid Merkle nodes. This may read the disk.
    fn load_verified_group(&self, location: ReceiptLocation) -> Option<Arc<VerifiedReceipts>> {
        let (ReceiptLocation { height, index }, GroupCache { nodes, groups }) =
            (location, &self.verified_groups);
        let group_key = (height as usize)
            .wrapping_mul(0x9E37_79B9)
            .wrapping_add(index as usize / ReceiptGroup::RECEIPT_COUNT);
        let (nodes_element, group_element) =
            (&nodes[height as usize % nodes.len()], &groups[group_key % groups.len()]);
        if let Some(verified) =
            group_element.lock().clone().filter(|group| group.contains_receipt(height, index))
        {
            return Some(verified);
        }
        let cached_nodes = nodes_element.lock().clone().filter(|nodes| nodes.get_height() == height);
        let (nodes, receipts) = match cached_nodes
            .and_then(|nodes| Some((nodes, self.store.read_group_receipts(location)?)))
        {
            Some(parts) => parts,
            None => {
                let ReceiptGroup { summary, receipts, nodes } = self.store.read_receipt_group(location)?;
                let nodes =
                    self.reference.verify_group_nodes(&summary.header.encode(), &summary.result, nodes)?;
                (nodes_element.lock().insert(nodes.into()).clone(), receipts)
            }
        };
        let receipts = Vec::from_iter(receipts.iter().map(Vec::as_slice));
        let verified = self.reference.verify_receipt_group(&nodes, index, &receipts)?;
        Some(group_element.lock().insert(verified.into()).clone())
    }

    /// Hashes all stored receipts of the block at `height`. This may read the disk.
    fn load_verified_block(&self, height: u64) -> RpcResult<Arc<VerifiedReceipts>> {
        let stored = self.store.read_receipts(height).map_err(|error| self.convert_storage_error(error))?;
        let (BlockSummary { header, result }, receipts) = stored.ok_or_else(|| {
            self.report_contradiction(format!("the block of a record at height {height} is not stored"))
        })?;
        let verified = verify_receipts(&self.reference, &header, &result, &receipts, result.compute_hash())?;
        Ok(self.verified_blocks.insert_receipts(verified))
    }

    /// Converts `record` and compares it with the auditor's receipt. Also returns the number of receipts that
    /// had to be hashed for this, or 0.
    pub fn build_checked_record(
        &self,
        record: &mesa_storage::TransactionRecord,
    ) -> RpcResult<(TransactionRecord, usize)> {
        let served = self.convert_record(record)?;
        let hashed_count = self.run_receipt_check(record.get_location(), |verified| {
            self.reference.check_record(&served, build_execution(record), verified)?;
            Ok(verified.map_or(0, VerifiedReceipts::count_receipts))
        })?;
        Ok((served, hashed_count))
    }

    /// Fails unless `receipt` is that of `entry` and consumed a nonce.
    pub fn check_receipt(&self, entry: &[u8], receipt: ReceiptView<'_>) -> RpcResult<()> {
        let (id, code) = (receipt.get_id(), receipt.get_code());
        let entry_id = self.decode_key(entry).map(|key| key.id);
        if entry_id != Some(id) || code.is_rejection() {
            return Err(self.report_contradiction(format!(
                "the entry with id {entry_id:?} has the receipt of {id} with code {code:?}, expected its own execution"
            )));
        }
        Ok(())
    }

    /// Checks `lookup`, the history's answer for a `nonce` of `sequence` that the state shows as consumed.
    pub fn check_nonce_record(
        &self,
        (sequence @ SequenceId { wallet, .. }, nonce): (SequenceId, u64),
        lookup: mesa_storage::Result<Option<mesa_storage::TransactionRecord>>,
    ) -> RpcResult<mesa_storage::TransactionRecord> {
        let build_error = |cause: &str| {
            self.report_contradiction(format!(
                "nonce {nonce} of wallet {wallet} is consumed, but the history {cause}"
            ))
        };
        let record = lookup.map_err(|error| self.convert_storage_error(error))?;
        let is_inherited = || match sequence.is_temporary() {
            true => Ok(mesa_api::parse_predecessor(&self.genesis).is_some()),
            false => self.node.read_genesis_nonce(sequence).map(|genesis_nonce| nonce < genesis_nonce),
        };
        if record.is_none() && is_inherited().map_err(|error| self.convert_storage_error(error))? {
            let message = format!(
                "nonce {nonce} of wallet {wallet} was consumed before this chain's genesis; ask an archive of the previous chain"
            );
            return Err(mesa_api::RpcError::from_permanent_gap(message));
        }
        let record = record.ok_or_else(|| build_error("has no transaction with it"))?;
        if self.decode_key(&record.entry).is_none_or(|key| key.get_nonce_key() != (sequence, nonce)) {
            return Err(build_error("returned a transaction with another nonce"));
        }
        self.check_receipt(&record.entry, record.get_receipt())?;
        Ok(record)
    }
}
