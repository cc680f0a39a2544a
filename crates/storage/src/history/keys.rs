//! The 32-bit keys of the history index.
//!
//! An index entry is `key << 32 | ordinal`, where the ordinal numbers the receipts of a block or a volume. An
//! account's key is its id. The other keys are 30-bit hashes, so a match is checked against the receipt it names.

use mesa_types::{AccountId, Block, Envelope, Event, ReceiptList, Transaction, TransactionId, WalletId};

use crate::TransactionRecord;

/// The prefix of keys that match at most one receipt. No frequent key can collide with them.
const UNIQUE_PREFIX: u32 = 0b10 << 30;
const REFERENCE_PREFIX: u32 = 0b11 << 30;

/// What a lookup searches for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Query<'a> {
    Id(&'a TransactionId),
    Nonce(WalletId, u64),
    Reference(&'a [u8]),
    Account(AccountId),
}

/// The finalizer of SplitMix64. Stored keys depend on it.
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    value ^ (value >> 31)
}

impl Query<'_> {
    pub fn compute_key(&self) -> u32 {
        let (prefix, hash) = match *self {
            Self::Account(account) => return account.0,
            Self::Id(id) => (UNIQUE_PREFIX, bytemuck::pod_read_unaligned(&id.0[..8])),
            Self::Nonce(wallet, nonce) => (UNIQUE_PREFIX, mix_bits(mix_bits(wallet.0.into()) ^ nonce)),
            Self::Reference(reference) => (REFERENCE_PREFIX, mix_bits(crc32c::crc32c(reference).into())),
        };
        prefix | (hash >> 34) as u32
    }

    /// Whether `record`, which has this query's key, is a true match.
    pub fn matches_record(&self, record: &TransactionRecord) -> bool {
        let receipt = record.get_receipt();
        match *self {
            Self::Id(id) => receipt.get_id() == *id,
            Self::Nonce(wallet, nonce) => Envelope::peek(&record.entry)
                .is_some_and(|envelope| (envelope.wallet, envelope.nonce) == (wallet, nonce)),
            Self::Reference(reference) => Transaction::decode(&record.entry)
                .is_ok_and(|transaction| transaction.body.instruction.get_reference() == reference),
            Self::Account(account) => receipt.iter_events().any(|event| get_account(&event) == Some(account)),
        }
    }
}

fn get_account(event: &Event) -> Option<AccountId> {
    match event {
        Event::Fee(change) | Event::Debit(change) | Event::Credit(change) => Some(change.account),
        _ => None,
    }
}

pub(crate) fn pack_entry(key: u32, ordinal: u32) -> u64 {
    u64::from(key) << 32 | u64::from(ordinal)
}

/// Returns the distinct index entries of a block, by ascending ordinal. A rejected entry has none.
pub(crate) fn compute_index_entries(block: &Block, receipts: &ReceiptList) -> Vec<u64> {
    let mut index_entries = Vec::with_capacity(5 * receipts.len());
    let mut keys = Vec::new();
    let mut entries = block.iter_entries();
    for (ordinal, receipt) in (0..).zip(receipts.iter()) {
        let entry = entries.next();
        if receipt.get_code().is_rejection() {
            continue;
        }
        keys.clear();
        if let Some(Ok(Transaction { body, .. })) = entry.map(Transaction::decode) {
            keys.push(Query::Id(&receipt.get_id()).compute_key());
            keys.push(Query::Nonce(body.envelope.wallet, body.envelope.nonce).compute_key());
            let reference = body.instruction.get_reference();
            if !reference.is_empty() {
                keys.push(Query::Reference(reference).compute_key());
            }
        }
        keys.extend(
            receipt
                .iter_events()
                .filter_map(|event| Some(Query::Account(get_account(&event)?).compute_key())),
        );
        keys.sort_unstable();
        keys.dedup();
        index_entries.extend(keys.iter().map(|key| pack_entry(*key, ordinal)));
    }
    index_entries
}

/// Selects the first `limit` ordinals of `key` in `start..end`, from either end.
#[derive(Clone, Copy, Debug)]
pub(crate) struct IndexScan {
    pub key: u32,
    pub start: u32,
    pub end: u32,
    pub is_descending: bool,
    pub limit: usize,
}
