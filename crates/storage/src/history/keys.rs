//! The 32-bit keys of the history index.
//!
//! An index entry is `key << 32 | ordinal`, where the ordinal numbers the receipts of a block or a volume. An
//! account's key is its id. A trader's counts down from the highest account id. The other keys are 30-bit hashes, so a
//! match is checked against the receipt it names.

use borsh::BorshDeserialize;
use mesa_types::block_time::HEADER_TIME_RULES_VERSION;
use mesa_types::receipt::RECEIPT_HEADER_BYTES;
use mesa_types::sequence::SequenceKind;
use mesa_types::{
    AccountId, Block, Envelope, Event, PaymentId, ReceiptList, ReceiptView, SequenceId, Transaction,
    TransactionId, TransactionSummary, WalletId,
};

use crate::TransactionRecord;
use crate::checksum::compute_checksum;
use crate::error::{Result, StorageError};

/// The prefix of keys that match at most one receipt. No frequent key can collide with them.
const UNIQUE_PREFIX: u32 = 0b10 << 30;
const REFERENCE_PREFIX: u32 = 0b11 << 30;
const SEARCHED_KEY_COUNT: usize = 16;
const MAX_ACCOUNT_KEY: u32 = (1 << 31) - 1;
/// Builds without this rules version indexed neither fills nor the endings of holds.
pub const EXTENDED_INDEX_RULES_VERSION: u8 = 3;
/// Builds without this rules version index no reference of a batch's failed payment, and take such a key for damage.
const FAILED_PAYMENT_INDEX_RULES_VERSION: u8 = 6;

/// The records of a payment log are indexed in groups of this many. Stored keys depend on it.
pub(super) const LOG_GROUP_RECORD_COUNT: u64 = 256;

// The parts of the transaction and receipt encodings that indexing reads without decoding.
const COSIGNERS_OFFSET: usize = 33;
const RESOURCE_BYTES: usize = 5;
const TRANSFER_TAG: u8 = 1;
const LEG_BYTES: usize = 16;
const LAST_BALANCE_CHANGE_TAG: u8 = 2;
const BALANCE_CHANGE_BYTES: usize = 21;

/// What a lookup searches for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Query<'a> {
    Id(&'a TransactionId),
    Nonce(SequenceId, u64),
    Reference(&'a [u8]),
    Account(AccountId),
    /// The account of an opening, a freeze or a hold, from rules version 5 on.
    AccountEvent(AccountId),
    /// The maker or the taker of a fill.
    Trader(WalletId),
    /// The `from` and the id of a closed hold.
    HoldEnding(AccountId, u64),
    /// Each record of a payment id. Failed attempts can make the key frequent.
    Payment(WalletId, PaymentId),
    /// The records of a payment log whose index divided by [`LOG_GROUP_RECORD_COUNT`] has this value.
    LogGroup(WalletId, u64),
    /// The `guardians_changed` events that remove this guardian.
    GuardianRemoval(WalletId),
}

/// The finalizer of SplitMix64. Stored keys depend on it.
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    value ^ (value >> 31)
}

/// Mixes `seed` and each 8 bytes of `bytes`, whose length is fixed.
fn mix_bytes(seed: u64, bytes: &[u8]) -> u64 {
    bytes.chunks(8).fold(mix_bits(seed), |hash, chunk| {
        let mut word = [0; 8];
        word[..chunk.len()].copy_from_slice(chunk);
        mix_bits(hash ^ u64::from_le_bytes(word))
    })
}

#[inline]
fn hash_nonce(SequenceId { wallet, kind }: SequenceId, nonce: u64) -> u64 {
    let sequence_hash = match kind {
        SequenceKind::Wallet | SequenceKind::Trade => mix_bits(wallet.0.into()),
        SequenceKind::Temporary(name) => mix_bytes(wallet.0.into(), &name.0),
    };
    mix_bits(sequence_hash ^ nonce)
}

fn hash_log_group(wallet: WalletId, group: u64) -> u64 {
    mix_bytes(1 << 32 | u64::from(wallet.0), &group.to_le_bytes())
}

impl Query<'_> {
    #[inline]
    pub fn compute_key(&self) -> u32 {
        let (prefix, hash) = match *self {
            Self::Account(account) => return account.0,
            Self::Trader(wallet) => return !wallet.0 & MAX_ACCOUNT_KEY,
            Self::HoldEnding(from, hold_id) => {
                (UNIQUE_PREFIX, mix_bits(mix_bits(!u64::from(from.0)) ^ hold_id))
            }
            Self::AccountEvent(account) => (REFERENCE_PREFIX, mix_bits(!u64::from(account.0))),
            Self::Id(id) => (UNIQUE_PREFIX, bytemuck::pod_read_unaligned(&id.0[..8])),
            Self::Nonce(sequence, nonce) => (UNIQUE_PREFIX, hash_nonce(sequence, nonce)),
            Self::Payment(wallet, id) => (REFERENCE_PREFIX, mix_bytes(wallet.0.into(), &id.0)),
            Self::LogGroup(wallet, group) => (REFERENCE_PREFIX, hash_log_group(wallet, group)),
            Self::GuardianRemoval(guardian) => (REFERENCE_PREFIX, mix_bits(2 << 32 | u64::from(guardian.0))),
            Self::Reference(reference) => (REFERENCE_PREFIX, mix_bits(compute_checksum(reference).into())),
        };
        prefix | (hash >> 34) as u32
    }

    /// Returns the 56-bit key of the history store, which extends [`Self::compute_key`].
    pub fn compute_wide_key(&self) -> u64 {
        let hash = match *self {
            Self::Account(_) | Self::Trader(_) => 0,
            Self::AccountEvent(account) => account.0.into(),
            Self::HoldEnding(from, hold_id) => mix_bits(mix_bits(from.0.into()) ^ hold_id),
            Self::Nonce(sequence, nonce) => hash_nonce(sequence, nonce),
            Self::Payment(wallet, id) => mix_bytes(wallet.0.into(), &id.0),
            Self::LogGroup(wallet, group) => hash_log_group(wallet, group),
            Self::GuardianRemoval(guardian) => guardian.0.into(),
            Self::Id(id) => bytemuck::pod_read_unaligned(&id.0[..8]),
            Self::Reference(reference) => {
                bytemuck::pod_read_unaligned(&mesa_types::Hash::digest(&[reference]).0[..8])
            }
        };
        u64::from(self.compute_key()) << 24 | hash & 0xff_ffff
    }

    /// Whether only builds with [`EXTENDED_INDEX_RULES_VERSION`] write this query's keys.
    pub fn is_extended(&self) -> bool {
        matches!(self, Self::Trader(_) | Self::HoldEnding(..))
    }

    /// Returns `record`, which the index lists under this query's key, unless the key's hash only collides. A record
    /// without that key is an error.
    pub fn check_candidate(&self, record: TransactionRecord) -> Result<Option<TransactionRecord>> {
        if self.matches_record(&record) {
            return Ok(Some(record));
        }
        let (expected_key, mut has_key) = (self.compute_key(), false);
        visit_queries(Some(&record.entry), record.get_receipt(), u8::MAX, |query| {
            has_key |= query.compute_key() == expected_key
        });
        match has_key {
            true => Ok(None),
            false => Err(StorageError::Inconsistent {
                reason: format!(
                    "the history index lists {:?} under {self:?}, which is not one of its keys",
                    record.get_location()
                ),
            }),
        }
    }

    fn matches_record(&self, record: &TransactionRecord) -> bool {
        let receipt = record.get_receipt();
        match *self {
            Self::Id(id) => receipt.get_id() == *id,
            Self::Nonce(sequence, nonce) => TransactionSummary::peek(&record.entry)
                .is_some_and(|summary| (summary.sequence, summary.nonce) == (sequence, nonce)),
            Self::Payment(owner, id) => receipt.iter_events().any(
                |event| matches!(event, Event::PaymentRecorded { wallet, payment_id, .. } if (wallet, payment_id) == (owner, id)),
            ),
            Self::LogGroup(owner, group) => receipt.iter_events().any(|event| {
                matches!(event, Event::PaymentRecorded { wallet, index, .. } if (wallet, index / LOG_GROUP_RECORD_COUNT) == (owner, group))
            }),
            Self::GuardianRemoval(removed) => receipt.iter_events().any(
                |event| matches!(event, Event::GuardiansChanged { guardian, is_added: false, .. } if guardian == removed),
            ),
            Self::Reference(reference) => record.has_reference(reference, true),
            Self::Trader(wallet) => {
                let is_sender = Envelope::peek(&record.entry).is_some_and(|envelope| envelope.wallet == wallet);
                receipt.iter_events().any(|event| matches!(event, Event::Fill { maker, .. } if is_sender || maker.wallet == wallet))
            }
            Self::HoldEnding(account, id) => receipt
                .iter_events()
                .any(|event| matches!(event, Event::HoldClosed { from, hold_id, .. } if (from, hold_id) == (account, id))),
            Self::AccountEvent(account) => receipt.iter_events().any(|event| list_other_accounts(&event).contains(&Some(account))),
            Self::Account(account) => receipt.iter_events().any(|event| get_account(&event) == Some(account)),
        }
    }
}

impl TransactionRecord {
    /// Whether the transaction has `reference`. That of a batch's failed payment counts only with `includes_failed`.
    pub fn has_reference(&self, reference: &[u8], includes_failed: bool) -> bool {
        let mut is_match = false;
        visit_references(&self.entry, self.get_receipt(), includes_failed, |other| {
            is_match |= other == reference
        });
        is_match
    }
}

fn get_account(event: &Event) -> Option<AccountId> {
    match event {
        Event::Fee(change) | Event::Debit(change) | Event::Credit(change) => Some(change.account),
        _ => None,
    }
}

/// Returns the accounts that `event` concerns without changing their balances.
fn list_other_accounts(event: &Event) -> [Option<AccountId>; 2] {
    match *event {
        Event::AccountOpened { account, .. } | Event::AccountFrozen { account, .. } => [Some(account), None],
        Event::HoldPlaced { from, to, .. }
        | Event::HoldChanged { from, to, .. }
        | Event::TimedHoldPlaced { from, to, .. }
        | Event::TimedHoldChanged { from, to, .. }
        | Event::HoldClosed { from, to, .. } => [Some(from), Some(to)],
        _ => [None, None],
    }
}

pub(crate) fn pack_entry(key: u32, ordinal: u32) -> u64 {
    u64::from(key) << 32 | u64::from(ordinal)
}

/// Returns the payment reference of a well-formed transfer without decoding it, or `None` for another instruction.
fn peek_transfer_reference(entry: &[u8]) -> Option<&[u8]> {
    let skip_list =
        |offset: usize, item_bytes| Some(offset + 1 + usize::from(*entry.get(offset)?) * item_bytes);
    let writes_offset = skip_list(COSIGNERS_OFFSET, size_of::<WalletId>())?;
    let tag_offset = skip_list(skip_list(writes_offset, RESOURCE_BYTES)?, RESOURCE_BYTES)?;
    (*entry.get(tag_offset)? == TRANSFER_TAG).then_some(())?;
    let reference_offset = tag_offset + 1 + LEG_BYTES;
    entry.get(reference_offset + 1..skip_list(reference_offset, 1)?)
}

/// Calls `visit` with each reference of `entry` that is not empty. Those of a batch's failed payments need
/// `includes_failed`.
fn visit_references(
    entry: &[u8],
    receipt: ReceiptView<'_>,
    includes_failed: bool,
    mut visit: impl FnMut(&[u8]),
) {
    if let Some(reference) = peek_transfer_reference(entry) {
        return Some(reference).into_iter().filter(|reference| !reference.is_empty()).for_each(visit);
    }
    let Ok(transaction) = Transaction::decode(entry) else { return };
    let mut has_failed = [false; 1 << u8::BITS];
    if !includes_failed && receipt.get_index() != 0 {
        for event in receipt.iter_events() {
            if let Event::PaymentFailed { index, .. } = event {
                has_failed[usize::from(index)] = true;
            }
        }
    }
    for (reference, has_failed) in transaction.body.instruction.iter_references().zip(has_failed) {
        if !reference.is_empty() && !has_failed {
            visit(reference);
        }
    }
}

/// Calls `visit` with each query that matches `receipt`, perhaps repeatedly. It does not decode balance changes.
pub(super) fn visit_queries(
    entry: Option<&[u8]>,
    receipt: ReceiptView<'_>,
    rules_version: u8,
    mut visit: impl FnMut(Query<'_>),
) {
    let is_extended = rules_version >= EXTENDED_INDEX_RULES_VERSION;
    let (mut events, mut has_fill) = (&receipt.as_bytes()[RECEIPT_HEADER_BYTES..], false);
    let mut last_log_group = None;
    while let Some(&tag) = events.first() {
        if tag <= LAST_BALANCE_CHANGE_TAG {
            visit(Query::Account(AccountId(bytemuck::pod_read_unaligned(&events[1..5]))));
            events = &events[BALANCE_CHANGE_BYTES..];
            continue;
        }
        let event = Event::deserialize(&mut events).expect("the events were validated");
        if rules_version >= HEADER_TIME_RULES_VERSION {
            let accounts = list_other_accounts(&event).into_iter().flatten();
            accounts.for_each(|account| visit(Query::AccountEvent(account)));
        }
        match event {
            Event::Fill { maker, .. } if is_extended => {
                has_fill = true;
                visit(Query::Trader(maker.wallet));
            }
            Event::HoldClosed { from, hold_id, .. } if is_extended => visit(Query::HoldEnding(from, hold_id)),
            Event::PaymentRecorded { wallet, index, payment_id, .. } => {
                visit(Query::Payment(wallet, payment_id));
                let group = index / LOG_GROUP_RECORD_COUNT;
                if last_log_group.replace(group) != Some(group) {
                    visit(Query::LogGroup(wallet, group));
                }
            }
            Event::GuardiansChanged { guardian, is_added: false, .. } => {
                visit(Query::GuardianRemoval(guardian))
            }
            _ => {}
        }
    }
    if let Some(entry) = entry
        && let Some(TransactionSummary { sequence, nonce, .. }) = TransactionSummary::peek(entry)
    {
        visit(Query::Id(&receipt.get_id()));
        visit(Query::Nonce(sequence, nonce));
        if has_fill {
            visit(Query::Trader(sequence.wallet));
        }
        let includes_failed = rules_version >= FAILED_PAYMENT_INDEX_RULES_VERSION;
        visit_references(entry, receipt, includes_failed, |reference| visit(Query::Reference(reference)));
    }
}

/// Returns a key of a fill or a hold ending in `receipts`, with the index of its receipt.
pub(super) fn find_extended_key(receipts: &ReceiptList) -> Option<(u32, u32)> {
    let compute_key = |event| match event {
        Event::Fill { maker, .. } => Some(Query::Trader(maker.wallet).compute_key()),
        Event::HoldClosed { from, hold_id, .. } => Some(Query::HoldEnding(from, hold_id).compute_key()),
        _ => None,
    };
    let mut indexed = (0..).zip(receipts.iter()).filter(|(_, receipt)| !receipt.get_code().is_rejection());
    indexed.find_map(|(index, receipt)| Some((receipt.iter_events().find_map(compute_key)?, index)))
}

/// Returns the distinct index entries of a block, by ascending ordinal. A rejected entry has none.
pub(crate) fn compute_index_entries(block: &Block, receipts: &ReceiptList) -> Vec<u64> {
    let mut index_entries = Vec::with_capacity(5 * receipts.len());
    let mut entries = block.iter_entries();
    for (ordinal, receipt) in (0..).zip(receipts.iter()) {
        let (entry, start) = (entries.next(), index_entries.len());
        if receipt.get_code().is_rejection() {
            continue;
        }
        // The search covers every key of an ordinary receipt. A sort removes the duplicates of a longer one.
        let push_key = |query: Query<'_>| {
            let index_entry = pack_entry(query.compute_key(), ordinal);
            if !index_entries[start..].iter().take(SEARCHED_KEY_COUNT).any(|other| *other == index_entry) {
                index_entries.push(index_entry);
            }
        };
        visit_queries(entry, receipt, block.get_header().rules_version, push_key);
        if index_entries.len() - start > SEARCHED_KEY_COUNT {
            let mut receipt_entries = index_entries.split_off(start);
            receipt_entries.sort_unstable();
            receipt_entries.dedup();
            index_entries.extend(receipt_entries);
        }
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

impl IndexScan {
    /// Selects every ordinal of `key`.
    pub fn for_key(key: u32) -> Self {
        Self { key, start: 0, end: u32::MAX, is_descending: false, limit: usize::MAX }
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::receipt::BalanceChange;
    use mesa_types::transaction::Authorization;
    use mesa_types::*;

    use super::*;

    /// The definition of a receipt's keys, from the decoded transaction and events.
    fn list_expected_keys(entry: &[u8], receipt: ReceiptView<'_>) -> Vec<u32> {
        let (body, id) = (Transaction::decode(entry).unwrap().body, receipt.get_id());
        let reference = Some(body.instruction.get_reference()).filter(|reference| !reference.is_empty());
        let queries = [Query::Id(&id), Query::Nonce(body.envelope.wallet.into(), body.envelope.nonce)]
            .into_iter()
            .chain(reference.map(Query::Reference))
            .chain(receipt.iter_events().filter_map(|event| get_account(&event).map(Query::Account)));
        let keys: std::collections::BTreeSet<_> = queries.map(|query| query.compute_key()).collect();
        keys.into_iter().collect()
    }

    #[test]
    fn index_entries_match_the_decoded_transactions_and_events() {
        let chain_id = ChainId([1; 32]);
        let (mut payload, mut receipts, mut expected) =
            (PayloadBuilder::default(), ReceiptList::default(), Vec::new());
        for ordinal in 0..144 {
            let leg = Leg { from: AccountId(ordinal), to: AccountId(7), amount: 1 };
            let reference = Reference::try_from_iter((0..ordinal / 4).map(|byte| byte as u8)).unwrap();
            let instruction = match ordinal % 4 {
                0 => Instruction::Transfer { leg, reference },
                1 => Instruction::Settle { legs: ShortList::try_from_iter([leg; 2]).unwrap(), reference },
                2 => Instruction::PlaceHold { leg, expiry_slot: Slot(1), reference },
                _ => Instruction::Noop,
            };
            let (wallet, fee_account) = (WalletId(ordinal), AccountId(1));
            let envelope = Envelope { wallet, nonce: 5, expiry: Slot(9).into(), fee: 1, fee_account };
            let cosigners = ShortList::try_from_iter((0..ordinal % 3).map(WalletId)).unwrap();
            let mut body = TransactionBody::new(envelope, cosigners, instruction);
            body.reads = ShortList::try_from_iter((0..ordinal % 5).map(|_| Resource::HOLDS)).unwrap();
            let (id, entry) =
                body.encode_signed(&chain_id, |_, _| -> Authorization { bytemuck::Zeroable::zeroed() });
            assert_eq!(peek_transfer_reference(&entry).is_some(), ordinal % 4 == 0);
            let build_event = |index: u32| {
                let change = BalanceChange { account: AccountId(index % 23), amount: 1, balance: 2 };
                let other = Event::WalletOpened { wallet };
                [Event::Fee(change), Event::Debit(change), other, Event::Credit(change)][index as usize % 4]
            };
            receipts.push(id, Code::Applied, 0, &(0..ordinal).map(build_event).collect::<Vec<_>>());
            payload.push(&entry);
            let keys = list_expected_keys(&entry, receipts.get(ordinal as usize).unwrap());
            expected.extend(keys.into_iter().map(|key| pack_entry(key, ordinal)));
        }
        let payload = payload.finish();
        let header = BlockHeader {
            rules_version: 1,
            slot: Slot(4),
            height: 1,
            parent_id: BlockId([0; 32]),
            confirmed_id: BlockId([0; 32]),
            timestamp_ms: 0,
            payload_hash: Hash::digest(&[&payload]),
        };
        let mut entries = compute_index_entries(&Block::new(&chain_id, header, payload).unwrap(), &receipts);
        assert!(entries.is_sorted_by_key(|entry| *entry as u32));
        entries.sort_unstable();
        expected.sort_unstable();
        assert_eq!(entries, expected);
    }
}
