//! The stateless first stage: block id, decoding, transaction ids and signature verdicts.

use std::sync::Arc;

use crate::assignment::SignatureAssignment;
use crate::cursor::Cursor;
use crate::groups::Operands;
use crate::message_hash::hash_messages;
use crate::prefetch::prefetch_item;
use crate::records::NONE;
use crate::rules::{LATEST_RULES_VERSION, Rules, get_rules};
use crate::signatures::{BlockSignature, Verifier, select_valid_signatures};
use crate::transaction::{Instruction, SIGNER_BYTES, Transaction, TransactionView};
use crate::verdict_cache::VerdictCache;
use crate::{Hash, ZERO};

const HEADER_BYTES: usize = 121;
const MAX_PAYLOAD_BYTES: usize = 4_194_304;
const MAX_ENTRIES: usize = 32_768;
/// Entries are decoded, hashed and looked up this many at a time, so that each step finds them in the L2 cache.
const DECODE_ENTRY_COUNT: usize = 1024;
const PREFETCH_BYTES: usize = 2048;
const SIGNATURE_COST: u64 = 100;
const OPEN_ACCOUNT_COST: u64 = 2000;
const FREEZE_WALLET_COST: u64 = 2_000;
const FREEZE_WALLET_FEE_UNITS: usize = 50;
const FILL_OR_KILL_COST: u64 = 1000;
const ATOMIC_BATCH_COST: u64 = 4000;
const FILL_OR_KILL_DISCARD_COST: u64 = 10_000;
const ATOMIC_BATCH_DISCARD_COST: u64 = 60_000;
const ATOMIC_BATCH_FEE_UNITS: usize = 1;
const PAYMENTS_PER_FEE_UNIT: usize = 8;
const APPROVE_CHANGE_COST: u64 = 20_000;
const APPROVE_CHANGE_FEE_UNITS: usize = 50;
const PAYMENT_ID_COST: u64 = 100;
const SEQUENCE_OPENING_COST: u64 = 4000;
const LOG_RESIZE_COST: u64 = 2000;
const LOG_PAGE_COST: u64 = 400;
const PAGES_PER_FEE_UNIT: usize = 4;
const ATTACHMENT_BYTES_PER_FEE_UNIT: usize = 256;

/// Why a block is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the specification or the error message describes each member")]
pub enum BlockError {
    #[error("block header has {0} bytes, expected {HEADER_BYTES}")]
    HeaderLength(usize),
    #[error("block has rules version {0}, but this build supports only 1 to {LATEST_RULES_VERSION}")]
    Version(u8),
    #[error("payload has {0} bytes, expected at most {MAX_PAYLOAD_BYTES}")]
    PayloadLength(usize),
    #[error("payload hash is {}, expected {}", hex::encode(.actual), hex::encode(.expected))]
    PayloadHash { expected: Hash, actual: Hash },
    #[error("payload ends inside entry {0}")]
    TruncatedEntry(usize),
    #[error("payload has more than {MAX_ENTRIES} entries")]
    TooManyEntries,
    #[error("{actual} signature verdicts were supplied, expected {expected}")]
    VerdictCount { expected: usize, actual: usize },
}

/// A decoded block header (specification section 4).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the specification or the error message describes each member")]
pub struct BlockHeader {
    /// The rules version.
    pub version: u8,
    pub slot: u64,
    pub height: u64,
    pub parent_id: Hash,
    pub confirmed_id: Hash,
    pub timestamp_ms: u64,
    pub payload_hash: Hash,
}

impl BlockHeader {
    #[inline]
    pub(crate) fn get_rules(&self) -> &'static Rules {
        get_rules(self.version)
    }

    /// Decodes a header of a supported version.
    pub fn decode(bytes: &[u8]) -> Result<Self, BlockError> {
        let read_fields = |cursor: &mut Cursor| {
            let header = Self {
                version: cursor.read_u8()?,
                slot: cursor.read_u64()?,
                height: cursor.read_u64()?,
                parent_id: cursor.read_array()?,
                confirmed_id: cursor.read_array()?,
                timestamp_ms: cursor.read_u64()?,
                payload_hash: cursor.read_array()?,
            };
            cursor.0.is_empty().then_some(header)
        };
        match bytes {
            [1..=LATEST_RULES_VERSION, ..] => {
                read_fields(&mut Cursor(bytes)).ok_or(BlockError::HeaderLength(bytes.len()))
            }
            [version, ..] => Err(BlockError::Version(*version)),
            [] => Err(BlockError::HeaderLength(0)),
        }
    }
}

pub(crate) struct Entry {
    /// `None` if the entry is malformed.
    pub transaction: Option<Transaction>,
    pub id: Hash,
    /// From version 2, it may be false for a valid entry that follows an invalid one, and is not run.
    pub has_valid_signatures: bool,
    /// The part of the entry's cost that does not depend on the state.
    pub static_cost: u64,
    /// The required fee from version 2, in multiples of `min_fee`.
    pub fee_units: u8,
}

impl Entry {
    fn decode(bytes: &[u8], rules: &Rules) -> Self {
        let transaction = match TransactionView::decode(bytes) {
            Some(view) if view.is_defined_by(rules) => Some(view.transaction),
            _ => None,
        };
        let (extra_cost, extra_fee_units) =
            transaction.as_ref().map_or((0, 0), |transaction| match transaction.instruction {
                Instruction::OpenAccount { .. } => (OPEN_ACCOUNT_COST, 0),
                Instruction::ApproveChange(_) | Instruction::ApproveCapacity(_) => {
                    (APPROVE_CHANGE_COST, APPROVE_CHANGE_FEE_UNITS)
                }
                Instruction::CancelPayments | Instruction::ImportPayments { .. } => {
                    (0, transaction.get_payments().len() / PAYMENTS_PER_FEE_UNIT)
                }
                Instruction::ReservePaymentLog { max_step, .. }
                | Instruction::ReleasePaymentLog { max_step, .. } => (
                    LOG_RESIZE_COST + LOG_PAGE_COST * u64::from(max_step),
                    usize::from(max_step) / PAGES_PER_FEE_UNIT,
                ),
                Instruction::FreezeWallet { .. } => (FREEZE_WALLET_COST, FREEZE_WALLET_FEE_UNITS),
                Instruction::TransferBatch { ref payments, .. } => {
                    (0, payments.len() / PAYMENTS_PER_FEE_UNIT)
                }
                Instruction::AtomicBatch(_) => (ATOMIC_BATCH_COST, ATOMIC_BATCH_FEE_UNITS),
                _ if transaction.is_fill_or_kill() => (FILL_OR_KILL_COST, 0),
                _ => (0, 0),
            });
        let (envelope_cost, envelope_fee_units) =
            transaction.as_ref().map_or((0, 0), compute_envelope_charges);
        let discard_cost =
            transaction.as_ref().filter(|_| rules.has_discard_cost).map_or(0, compute_discard_cost);
        let cosigner_count = transaction.as_ref().map_or(0, |transaction| transaction.cosigners.len());
        Self {
            fee_units: (1 + bytes.len() / 1024 + cosigner_count / 4 + extra_fee_units + envelope_fee_units)
                as u8,
            transaction,
            id: ZERO,
            has_valid_signatures: false,
            static_cost: bytes.len() as u64
                + (1 + cosigner_count as u64) * SIGNATURE_COST
                + extra_cost
                + envelope_cost
                + discard_cost,
        }
    }

    /// Returns the sender's wallet, the fee account and the accounts of a transfer, for prefetching. Others are `NONE`.
    #[inline]
    fn list_likely_records(&self) -> [u32; 4] {
        self.transaction.as_ref().map_or([NONE; 4], |transaction| {
            let (from, to) = match transaction.instruction {
                Instruction::Transfer(leg) => (leg.from, leg.to),
                Instruction::TransferBatch { from, .. } => (from, NONE),
                _ => (NONE, NONE),
            };
            [transaction.sender.wallet, transaction.fee_account, from, to]
        })
    }

    fn count_signers(&self) -> usize {
        self.transaction.as_ref().map_or(0, Transaction::count_signers)
    }

    /// Splits the entry's `bytes` into the body and the signers' keys and signatures.
    fn split_body<'a>(&self, bytes: &'a [u8]) -> (&'a [u8], &'a [[u8; SIGNER_BYTES]]) {
        let (body, signers) = bytes.split_at(bytes.len() - self.count_signers() * SIGNER_BYTES);
        (body, signers.as_chunks().0)
    }
}

/// Returns the cost and the fee units of the temporary sequence, the payment ids and the attachment.
#[inline]
fn compute_envelope_charges(transaction: &Transaction) -> (u64, usize) {
    let Some(envelope) = &transaction.envelope else { return (0, 0) };
    let is_opening = envelope.sequence.is_some() && transaction.nonce == 0;
    let attachment_length = envelope.attachment.map_or(0, |attachment| usize::from(attachment.length));
    (
        PAYMENT_ID_COST * envelope.payments.len() as u64 + SEQUENCE_OPENING_COST * u64::from(is_opening),
        usize::from(is_opening) + attachment_length / ATTACHMENT_BYTES_PER_FEE_UNIT,
    )
}

/// Returns the discard cost, which is part of an entry's cost from version 6.
fn compute_discard_cost(transaction: &Transaction) -> u64 {
    use Instruction::{AtomicBatch, PlaceExpiringOrder, PlaceOrder, ReplaceQuotes};
    let can_place_order = |instruction: &Instruction| {
        matches!(instruction, PlaceOrder(_) | PlaceExpiringOrder { .. } | ReplaceQuotes { .. })
    };
    match &transaction.instruction {
        AtomicBatch(instructions) if instructions.iter().any(can_place_order) => ATOMIC_BATCH_DISCARD_COST,
        _ if transaction.is_fill_or_kill() => FILL_OR_KILL_DISCARD_COST,
        _ => 0,
    }
}

/// An instruction that addresses a market, or the first such one of an `atomic_batch`.
#[derive(Clone, Copy)]
pub(crate) struct MarketUse {
    pub entry_index: u32,
    pub market: u32,
    pub sender: u32,
}

/// A valid block, ready for [`Auditor::execute_block`](crate::Auditor::execute_block).
#[derive(Clone)]
pub struct CheckedBlock {
    /// `K(0xB1 || header)`.
    pub block_id: Hash,
    /// The decoded header.
    pub header: BlockHeader,
    /// The number of entries in the payload.
    pub entry_count: usize,
    /// The entries that static costs alone do not put beyond the block's cost limit.
    pub(crate) entries: Arc<Vec<Entry>>,
    /// `Entry::list_likely_records` of each entry. This and the next lists spare the later stages a pass over `entries`.
    pub(crate) likely_records: Arc<[[u32; 4]]>,
    /// The indexes of the well-formed entries whose instruction is not `transfer`.
    pub(crate) non_transfer_indexes: Arc<[usize]>,
    /// The indexes of the well-formed entries that have a payment id, or that resize a payment log.
    pub(crate) payment_log_indexes: Arc<[usize]>,
    /// For prefetching. There is at most one per entry.
    pub(crate) market_uses: Arc<[MarketUse]>,
    pub(crate) operands: Arc<Operands>,
    has_only_valid_signatures: bool,
}

impl CheckedBlock {
    /// Whether every signature that was verified is valid.
    pub fn has_only_valid_signatures(&self) -> bool {
        self.has_only_valid_signatures
    }

    fn with_entries(self, entries: Vec<Entry>) -> Self {
        let (mut non_transfer_indexes, mut has_only_valid_signatures) = (Vec::new(), true);
        let (mut payment_log_indexes, mut market_uses) = (Vec::new(), Vec::new());
        let likely_records = Arc::from_iter(entries.iter().enumerate().map(|(index, entry)| {
            if let Some(transaction) = &entry.transaction {
                has_only_valid_signatures &= entry.has_valid_signatures;
                if !matches!(transaction.instruction, Instruction::Transfer(_)) {
                    non_transfer_indexes.push(index);
                    let market = match &transaction.instruction {
                        Instruction::AtomicBatch(parts) => parts.iter().find_map(Instruction::find_market),
                        instruction => instruction.find_market(),
                    };
                    let (entry_index, sender) = (index as u32, transaction.sender.wallet);
                    market_uses.extend(market.map(|market| MarketUse { entry_index, market, sender }));
                }
                if transaction.uses_payment_log() {
                    payment_log_indexes.push(index);
                }
            }
            entry.list_likely_records()
        }));
        let operands = Operands::from_entries(&entries).into();
        let (entries, non_transfer_indexes) = (entries.into(), non_transfer_indexes.into());
        let (payment_log_indexes, market_uses) = (payment_log_indexes.into(), market_uses.into());
        Self {
            entries,
            likely_records,
            non_transfer_indexes,
            payment_log_indexes,
            market_uses,
            operands,
            has_only_valid_signatures,
            ..self
        }
    }
}

/// The stateless first stage. It may run on any thread, for any number of blocks at once.
#[derive(Clone, Copy, Debug)]
pub struct BlockChecker {
    pub(crate) chain_id: Hash,
    pub(crate) block_cost_limit: u64,
    pub(crate) verifier: Verifier,
}

impl BlockChecker {
    /// Returns a checker that verifies signatures with a third-party library only, at about half the speed.
    #[must_use]
    pub fn with_library_verifier(self) -> Self {
        Self { verifier: Verifier::LIBRARY, ..self }
    }

    /// Decodes a block and verifies its signatures, on the global rayon pool if there are many.
    pub fn check_block(&self, header: &[u8], payload: &[u8]) -> Result<CheckedBlock, BlockError> {
        self.check_block_on_threads(header, payload, rayon::current_num_threads())
    }

    /// Like [`check_block`](Self::check_block), on at most `thread_count` threads, the calling one included.
    /// Fewer threads take longer and use less CPU.
    pub fn check_block_on_threads(
        &self,
        header: &[u8],
        payload: &[u8],
        thread_count: usize,
    ) -> Result<CheckedBlock, BlockError> {
        self.check_selected_signatures(header, payload, thread_count, None, None)
    }

    /// Like [`check_block_on_threads`](Self::check_block_on_threads), but treats each signature that is outside
    /// `assignment` as valid.
    pub fn check_assigned_signatures(
        &self,
        header: &[u8],
        payload: &[u8],
        thread_count: usize,
        assignment: &SignatureAssignment,
    ) -> Result<CheckedBlock, BlockError> {
        self.check_selected_signatures(header, payload, thread_count, Some(assignment), None)
    }

    /// Like [`check_assigned_signatures`](Self::check_assigned_signatures), but does not verify again what
    /// [`verify_batches`](Self::verify_batches) has stored in `cache`. Without an `assignment`, all are assigned.
    pub fn check_block_with_cache(
        &self,
        header: &[u8],
        payload: &[u8],
        thread_count: usize,
        assignment: Option<&SignatureAssignment>,
        cache: &VerdictCache,
    ) -> Result<CheckedBlock, BlockError> {
        self.check_selected_signatures(header, payload, thread_count, assignment, Some(cache))
    }

    fn check_selected_signatures(
        &self,
        header: &[u8],
        payload: &[u8],
        thread_count: usize,
        assignment: Option<&SignatureAssignment>,
        cache: Option<&VerdictCache>,
    ) -> Result<CheckedBlock, BlockError> {
        let (block, entry_bytes) = self.split_block(header, payload)?;
        let (mut signatures, mut unverified_counts) = (Vec::new(), vec![0u8; entry_bytes.len()]);
        let mut entries = self.decode_entries(
            &entry_bytes,
            block.header.get_rules(),
            self.block_cost_limit,
            |start, entries| {
                let mut unverified = list_signatures(start, entries, &entry_bytes, assignment);
                if let Some(cache) = cache {
                    cache.retain_misses(&mut unverified);
                }
                unverified.iter().for_each(|signature| unverified_counts[signature.entry_index] += 1);
                signatures.append(&mut unverified);
                for (entry, unverified_count) in entries.iter_mut().zip(&unverified_counts[start..]) {
                    entry.has_valid_signatures = *unverified_count == 0;
                }
            },
        );
        let ends_at_invalid = block.header.get_rules().ends_at_invalid_signature;
        for entry_index in select_valid_signatures(self.verifier, &signatures, thread_count, ends_at_invalid)
        {
            unverified_counts[entry_index] -= 1;
            entries[entry_index].has_valid_signatures = unverified_counts[entry_index] == 0;
        }
        Ok(block.with_entries(entries))
    }

    /// Like [`check_block`](Self::check_block), but takes `verdicts[i]` as whether all signatures of entry `i` are
    /// valid. A validator may use the result only if it equals one that it computed with signature checks.
    pub fn check_block_with_verdicts(
        &self,
        header: &[u8],
        payload: &[u8],
        verdicts: &[bool],
    ) -> Result<CheckedBlock, BlockError> {
        let (block, entry_bytes) = self.split_block(header, payload)?;
        if verdicts.len() != block.entry_count {
            return Err(BlockError::VerdictCount { expected: block.entry_count, actual: verdicts.len() });
        }
        let entries = self.decode_entries(
            &entry_bytes,
            block.header.get_rules(),
            self.block_cost_limit,
            |start, entries| {
                for (entry, verdict) in entries.iter_mut().zip(&verdicts[start..]) {
                    entry.has_valid_signatures = *verdict;
                }
            },
        );
        Ok(block.with_entries(entries))
    }

    /// Returns the block without its entries, and their bytes.
    fn split_block<'a>(
        &self,
        header_bytes: &[u8],
        payload: &'a [u8],
    ) -> Result<(CheckedBlock, Vec<&'a [u8]>), BlockError> {
        let header = BlockHeader::decode(header_bytes)?;
        if payload.len() > MAX_PAYLOAD_BYTES {
            return Err(BlockError::PayloadLength(payload.len()));
        }
        let payload_hash: Hash = blake3::hash(payload).into();
        if payload_hash != header.payload_hash {
            return Err(BlockError::PayloadHash { expected: header.payload_hash, actual: payload_hash });
        }
        let entry_bytes = split_payload(payload)?;
        let block_id =
            blake3::Hasher::new_keyed(&self.chain_id).update(&[0xB1]).update(header_bytes).finalize().into();
        Ok((
            CheckedBlock {
                block_id,
                header,
                entry_count: entry_bytes.len(),
                entries: Arc::default(),
                likely_records: Arc::default(),
                non_transfer_indexes: Arc::default(),
                payment_log_indexes: Arc::default(),
                market_uses: Arc::default(),
                operands: Arc::default(),
                has_only_valid_signatures: true,
            },
            entry_bytes,
        ))
    }

    /// Decodes entries and computes their ids, until their static costs reach `cost_limit`. `visit_chunk` receives
    /// the index of each chunk's first entry, and the chunk.
    pub(crate) fn decode_entries(
        &self,
        entry_bytes: &[&[u8]],
        rules: &Rules,
        cost_limit: u64,
        mut visit_chunk: impl FnMut(usize, &mut [Entry]),
    ) -> Vec<Entry> {
        let mut entries = Vec::with_capacity(entry_bytes.len());
        let mut remaining_cost = cost_limit;
        for chunk in entry_bytes.chunks(DECODE_ENTRY_COUNT) {
            let start = entries.len();
            append_entries(&mut entries, chunk, rules, &mut remaining_cost);
            self.compute_ids(&mut entries[start..], chunk);
            visit_chunk(start, &mut entries[start..]);
        }
        entries
    }

    fn compute_ids(&self, entries: &mut [Entry], entry_bytes: &[&[u8]]) {
        let get_body = |index: usize| entries[index].split_body(entry_bytes[index]).0;
        let ids = hash_messages(Some(&self.chain_id), entries.len(), get_body);
        for (entry, id) in entries.iter_mut().zip(ids).filter(|(entry, _)| entry.transaction.is_some()) {
            entry.id = id;
        }
    }
}

fn append_entries(entries: &mut Vec<Entry>, entry_bytes: &[&[u8]], rules: &Rules, remaining_cost: &mut u64) {
    for bytes in entry_bytes {
        if *remaining_cost == 0 {
            break;
        }
        let entry = Entry::decode(bytes, rules);
        *remaining_cost = remaining_cost.saturating_sub(entry.static_cost);
        entries.push(entry);
    }
}

/// Lists the signatures that `assignment` selects, or all of them, in the order of `entries`, which begin at index `start`
/// of `entry_bytes`.
pub(crate) fn list_signatures<'a>(
    start: usize,
    entries: &[Entry],
    entry_bytes: &[&'a [u8]],
    assignment: Option<&SignatureAssignment>,
) -> Vec<BlockSignature<'a>> {
    let mut signatures = Vec::with_capacity(entries.len());
    for (entry_index, (entry, bytes)) in (start..).zip(entries.iter().zip(&entry_bytes[start..])) {
        for signer in entry.split_body(bytes).1 {
            if assignment.is_none_or(|assignment| assignment.is_assigned(bytemuck::from_bytes(&signer[..32])))
            {
                signatures.push(BlockSignature { signer, transaction_id: entry.id, entry_index });
            }
        }
    }
    signatures
}

pub(crate) fn split_payload(payload: &[u8]) -> Result<Vec<&[u8]>, BlockError> {
    let mut cursor = Cursor(payload);
    let (mut entries, mut prefetched_length) = (Vec::new(), 0);
    while !cursor.0.is_empty() {
        if entries.len() == MAX_ENTRIES {
            return Err(BlockError::TooManyEntries);
        }
        // Each length's address depends on the previous length, so their cache misses would not overlap.
        if prefetched_length < payload.len() - cursor.0.len() + PREFETCH_BYTES {
            (prefetched_length..)
                .step_by(64)
                .take(PREFETCH_BYTES / 64)
                .for_each(|offset| prefetch_item(payload, offset));
            prefetched_length += PREFETCH_BYTES;
        }
        let entry = cursor.read_u16().and_then(|length| cursor.read_bytes(length.into()));
        entries.push(entry.ok_or(BlockError::TruncatedEntry(entries.len()))?);
    }
    Ok(entries)
}
