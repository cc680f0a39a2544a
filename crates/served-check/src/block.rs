//! One block as the auditor sees it.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use mesa_auditor::records::{Account, Global, Wallet};
use mesa_auditor::transaction::TransactionView;
use mesa_auditor::{BlockHeader, BlockResult, Event, Hash, Head, Receipt, compute_receipts_hash};

use crate::extensions::ExtensionChanges;
use crate::verdict::{CheckResult, Failure, ensure_correct};

const RECEIPT_HEADER_BYTES: usize = 40;

/// A receipt's height, and its index in the block.
pub(crate) type Position = (u64, u32);

/// What is known of the state after a block.
pub(crate) struct BlockState {
    pub result: Arc<BlockResult>,
    pub global: Global,
    pub wallet_count: u32,
    pub account_count: u32,
    /// Records that the checker asked for, whether or not the block wrote them.
    pub sampled_wallets: Vec<(u32, Wallet)>,
    pub sampled_accounts: Vec<(u32, Account)>,
}

pub(crate) enum BlockOrigin {
    Auditor(BlockState),
    /// Receipts that the server returned, which match the block's `receipts_hash`.
    Server(Vec<u8>),
}

pub(crate) struct AuditedBlock {
    pub head: Head,
    pub header: BlockHeader,
    pub header_bytes: Vec<u8>,
    pub payload: Bytes,
    origin: BlockOrigin,
    /// The byte ranges of the entries and of the receipts. They are built on the checker's thread.
    entry_ranges: OnceLock<Vec<Range<u32>>>,
    receipt_ranges: OnceLock<Vec<Range<u32>>>,
    extension_changes: OnceLock<ExtensionChanges>,
}

/// Returns the encoded length of `event` (specification section 5).
fn get_event_length(event: Event) -> usize {
    1 + match event {
        Event::Fee(_) | Event::Debit(_) | Event::Credit(_) => 20,
        Event::WalletOpened { .. }
        | Event::AssetCreated { .. }
        | Event::MarketCreated { .. }
        | Event::WalletRecovered { .. } => 4,
        Event::AccountOpened { .. } | Event::SetScheduled { .. } => 12,
        Event::OrderPlaced(_) | Event::OrderCancelled(_) | Event::OrderExpired(_) => 33,
        Event::Fill { .. } | Event::OrderReduced { .. } => 41,
        Event::HoldPlaced(_) | Event::HoldChanged(_) => 32,
        Event::PaymentFailed { .. } => 3,
        Event::InstructionStarted { .. } => 1,
        Event::HoldClosed { .. } => 25,
        Event::AccountFrozen { .. } | Event::MarketStatusSet { .. } => 5,
        Event::SeatFrozen { .. } => 13,
        Event::AcceptanceRequested { .. } => 36,
        Event::HoldRejected { .. } => 20,
        Event::AcceptanceSet { .. } | Event::RegistrarSet { .. } => 5,
        Event::GuardiansChanged { .. } => 9,
        Event::PaymentRecorded { .. } => 54,
        Event::PaymentRepeated { .. } => 22,
        Event::PaymentLogResized { .. } => 24,
        Event::CapacitySet { .. } => 4,
        Event::OpeningRestricted { .. } => 1,
    }
}

/// Splits `bytes` into consecutive items, until `measure_item` fails or an item is truncated.
fn split_items(bytes: &[u8], mut measure_item: impl FnMut(&[u8]) -> Option<usize>) -> Vec<Range<u32>> {
    let (mut ranges, mut start) = (Vec::new(), 0);
    while let Some(length) = measure_item(&bytes[start..]).filter(|length| start + length <= bytes.len()) {
        ranges.push(start as u32..(start + length) as u32);
        start += length;
    }
    ranges
}

impl AuditedBlock {
    pub fn new(
        head: Head,
        header: BlockHeader,
        header_bytes: Vec<u8>,
        payload: Bytes,
        origin: BlockOrigin,
    ) -> Self {
        let (entry_ranges, receipt_ranges, extension_changes) = Default::default();
        Self { head, header, header_bytes, payload, origin, entry_ranges, receipt_ranges, extension_changes }
    }

    /// Builds a block from the parts that `getRawBlocks` returned, and checks them against each other.
    pub fn from_served_parts(
        chain_id: Hash,
        [header_bytes, payload, receipts, result]: [Vec<u8>; 4],
    ) -> CheckResult<Self> {
        let header = BlockHeader::decode(&header_bytes).map_err(|error| Failure::Wrong(error.to_string()))?;
        let head = decode_result(chain_id, &header, &result)?;
        let block = Self::new(head, header, header_bytes, payload.into(), BlockOrigin::Server(receipts));
        let receipts =
            Vec::from_iter((0..block.count_receipts()).filter_map(|index| block.get_receipt_bytes(index)));
        for (field, actual, expected) in [
            ("block_id", compute_block_id(&chain_id, &block.header_bytes), head.block_id),
            ("payload hash", blake3::hash(&block.payload).into(), header.payload_hash),
            ("receipts_hash", compute_receipts_hash(&receipts), head.receipts_hash),
        ] {
            let (actual, expected) = (hex::encode(actual), hex::encode(expected));
            ensure_correct!(actual == expected, "the served block has {field} {actual}, expected {expected}");
        }
        Ok(block)
    }

    pub fn get_state(&self) -> Option<&BlockState> {
        match &self.origin {
            BlockOrigin::Auditor(state) => Some(state),
            BlockOrigin::Server(_) => None,
        }
    }

    pub fn get_extension_changes(&self) -> &ExtensionChanges {
        self.extension_changes.get_or_init(|| {
            self.get_state().map(|state| ExtensionChanges::new(&state.result)).unwrap_or_default()
        })
    }

    pub fn get_all_receipt_bytes(&self) -> &[u8] {
        match &self.origin {
            BlockOrigin::Auditor(state) => &state.result.receipt_bytes,
            BlockOrigin::Server(bytes) => bytes,
        }
    }

    /// Estimates the memory that the block holds. Its changed records take about twice its receipts.
    pub fn estimate_bytes(&self) -> usize {
        self.payload.len() + 4 * self.get_all_receipt_bytes().len()
    }

    fn get_receipt_ranges(&self) -> &[Range<u32>] {
        self.receipt_ranges.get_or_init(|| match &self.origin {
            BlockOrigin::Auditor(BlockState { result, .. }) => {
                let mut lengths = result.iter_receipts().map(<[u8]>::len);
                split_items(&result.receipt_bytes, |_| lengths.next())
            }
            BlockOrigin::Server(bytes) => split_items(bytes, |rest| {
                let receipt = Receipt::decode(rest)?;
                let events = receipt.iter_events().take(receipt.event_count as usize);
                Some(RECEIPT_HEADER_BYTES + events.map(get_event_length).sum::<usize>())
            }),
        })
    }

    pub fn count_receipts(&self) -> u32 {
        self.get_receipt_ranges().len() as u32
    }

    pub fn get_receipt_bytes(&self, index: u32) -> Option<&[u8]> {
        if let Some(state) = self.get_state() {
            return state.result.find_receipt(index as usize);
        }
        let range = self.get_receipt_ranges().get(index as usize)?;
        Some(&self.get_all_receipt_bytes()[range.start as usize..range.end as usize])
    }

    pub fn get_receipt(&self, index: u32) -> Option<Receipt<'_>> {
        Receipt::decode(self.get_receipt_bytes(index)?)
    }

    pub fn iter_receipts(&self) -> impl Iterator<Item = (u32, Receipt<'_>)> {
        (0..self.count_receipts()).filter_map(|index| Some((index, self.get_receipt(index)?)))
    }

    /// Returns the entry at `index`. The block receipt has an empty one.
    pub fn get_entry(&self, index: u32) -> &[u8] {
        let measure_entry = |rest: &[u8]| Some(2 + usize::from(u16::from_le_bytes(*rest.first_chunk()?)));
        let ranges = self.entry_ranges.get_or_init(|| split_items(&self.payload, measure_entry));
        ranges
            .get(index as usize)
            .map_or(&[], |range| &self.payload[range.start as usize + 2..range.end as usize])
    }

    pub fn get_transaction(&self, index: u32) -> Option<TransactionView<'_>> {
        TransactionView::decode(self.get_entry(index))
    }

    pub fn encode_result(&self) -> Vec<u8> {
        let head = &self.head;
        [head.parent_result_hash, head.block_id, head.state_hash, head.receipts_hash].concat()
    }
}

pub(crate) fn compute_block_id(chain_id: &Hash, header: &[u8]) -> Hash {
    blake3::Hasher::new_keyed(chain_id).update(&[0xB1]).update(header).finalize().into()
}

/// Decodes the 128 bytes of the result of the block that has `header`.
pub(crate) fn decode_result(chain_id: Hash, header: &BlockHeader, bytes: &[u8]) -> CheckResult<Head> {
    let (&[parent_result_hash, block_id, state_hash, receipts_hash], []) = bytes.as_chunks() else {
        return Err(Failure::Wrong(format!("a result has {} bytes, expected 128", bytes.len())));
    };
    let (slot, height) = (header.slot, header.height);
    Ok(Head { chain_id, slot, height, block_id, parent_result_hash, state_hash, receipts_hash })
}
