//! What origins and leaders need to know about each wallet, in one memory access and without a lock.

use std::hash::BuildHasher;

use bytemuck::Zeroable;
use foldhash::quality::RandomState;
use foldhash::{HashMap, HashSet};
use mesa_memory::MappedVec;
use mesa_types::receipt::RECEIPT_HEADER_BYTES;
use mesa_types::state::{TradeSequence, Wallet};
use mesa_types::{
    Code, Envelope, Event, ExecutedBlock, FIRST_TRADE_NONCE, PublicKey, ReceiptView, SequenceId, Slot,
    Transaction, WalletId,
};

use crate::ENTRIES_PER_PAID_FEE;
use crate::credit::Credit;

/// A header, a `fee` and a `wallet_recovered`. Longer receipts, such as a transfer's, need no decoding.
const MAX_RECOVERY_RECEIPT_BYTES: usize = RECEIPT_HEADER_BYTES + 21 + 5;
/// A recovery is remembered for at least this many blocks, the most that a leader streams ahead of confirmation.
const RECOVERY_RETENTION_BLOCKS: u64 = 256;

/// The progress of one sequence.
#[derive(Clone, Copy, PartialEq, Eq, Zeroable)]
struct Progress {
    /// The confirmed nonce.
    nonce: u64,
    /// The nonces that the unconfirmed blocks consume.
    ordered_count: u32,
    /// The limit of `ordered_count`. Each paid fee raises it, and an unpaid transaction sets it to 0.
    allowance: u32,
}

impl Progress {
    /// That of a trade sequence without a record. Like a new wallet, it counts as one paid fee.
    const UNUSED_TRADE_SEQUENCE: Self =
        Self { nonce: FIRST_TRADE_NONCE, ordered_count: 0, allowance: ENTRIES_PER_PAID_FEE };

    /// Stores the confirmed `nonce`. The first one counts as one paid fee, because the state does not show which
    /// nonces were paid. Each nonce that is consumed afterwards counts as one more.
    fn set_nonce(&mut self, nonce: u64, is_first: bool) {
        let consumed_count = saturate_count(nonce.saturating_sub(self.nonce));
        self.nonce = nonce;
        self.ordered_count = self.ordered_count.saturating_sub(consumed_count);
        self.allowance = match is_first {
            true => ENTRIES_PER_PAID_FEE,
            false => self.allowance.saturating_add(consumed_count.saturating_mul(ENTRIES_PER_PAID_FEE)),
        };
    }
}

#[derive(Clone, Copy, Zeroable)]
struct Row {
    /// That of the wallet nonces.
    progress: Progress,
    /// Secretly seeded hashes of the key and the trade key. A collision only wastes one block entry.
    key_fingerprints: [u32; 2],
}

/// What a block on the chain tip would do with a transaction that has the right nonce and valid signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Validity {
    Executed,
    Rejected,
    /// It depends on a block that this validator has not confirmed.
    Unknown,
}

/// Each wallet's keys in the confirmed state, and its nonces there and at the chain tip.
#[derive(Default)]
pub struct WalletTable {
    rows: MappedVec<Row>,
    trade_progress: HashMap<WalletId, Progress>,
    /// The wallets whose trade key is granted.
    granting_wallets: HashSet<WalletId>,
    hasher: RandomState,
    min_fee: u64,
    /// The last unconfirmed slot in which each wallet may change a key.
    key_change_slots: HashMap<WalletId, Slot>,
    /// The height of each recently confirmed recovery.
    recovery_heights: HashMap<WalletId, u64>,
    /// The wallets whose key or trade key the last confirmed block changed.
    rekeyed_wallets: Vec<WalletId>,
    /// The sequences that consumed a nonce without a fee in the last confirmed block.
    unpaid_sequences: HashSet<SequenceId>,
    credit: Credit,
}

fn saturate_count(count: u64) -> u32 {
    count.try_into().unwrap_or(u32::MAX)
}

impl WalletTable {
    /// Builds an empty table for a ledger with `min_fee`.
    pub fn new(min_fee: u64) -> Self {
        Self { min_fee, ..Self::default() }
    }

    fn compute_fingerprint(&self, key: &PublicKey) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    /// Stores the confirmed record of `wallet`.
    pub fn set_wallet(&mut self, wallet: WalletId, record: &Wallet) {
        let trade_key = if record.trade_key == PublicKey::ZERO { &record.key } else { &record.trade_key };
        let key_fingerprints = [&record.key, trade_key].map(|key| self.compute_fingerprint(key));
        self.rows.grow_zeroed(self.rows.len().max(wallet.to_index() + 1));
        let row = &mut self.rows[wallet.to_index()];
        if ![[0; 2], key_fingerprints].contains(&row.key_fingerprints) {
            self.rekeyed_wallets.push(wallet);
        }
        row.progress.set_nonce(record.nonce, row.key_fingerprints == [0; 2]);
        row.key_fingerprints = key_fingerprints;
    }

    /// Stores a confirmed trade sequence.
    pub fn set_trade_sequence(&mut self, record: &TradeSequence) {
        let (wallet, is_first) = (record.wallet, !self.trade_progress.contains_key(&record.wallet));
        let progress = self.trade_progress.entry(wallet).or_insert(Progress::UNUSED_TRADE_SEQUENCE);
        progress.set_nonce(record.nonce, is_first);
        let has_changed = match record.is_granted() {
            true => self.granting_wallets.insert(wallet),
            false => self.granting_wallets.remove(&wallet),
        };
        self.rekeyed_wallets.extend(has_changed.then_some(wallet));
    }

    #[inline]
    fn get_progress(&self, SequenceId { wallet, is_trade }: SequenceId) -> Option<Progress> {
        let row = self.rows.get(wallet.to_index())?;
        let get_trade_progress =
            || *self.trade_progress.get(&wallet).unwrap_or(&Progress::UNUSED_TRADE_SEQUENCE);
        Some(if is_trade { get_trade_progress() } else { row.progress })
    }

    #[inline]
    fn update_progress(
        &mut self,
        SequenceId { wallet, is_trade }: SequenceId,
        update: impl FnOnce(&mut Progress),
    ) {
        let Some(row) = self.rows.get_mut(wallet.to_index()) else { return };
        if !is_trade {
            return update(&mut row.progress);
        }
        let progress = self.trade_progress.entry(wallet).or_insert(Progress::UNUSED_TRADE_SEQUENCE);
        update(progress);
        // Otherwise a leader's rejected entries would leave an item for every wallet.
        if *progress == Progress::UNUSED_TRADE_SEQUENCE {
            self.trade_progress.remove(&wallet);
        }
    }

    /// Applies the next confirmed block.
    pub(crate) fn handle_confirmed(&mut self, executed: &ExecutedBlock) {
        let records = &executed.delta.wallets.0;
        self.rekeyed_wallets.clear();
        self.unpaid_sequences.clear();
        self.preload_wallets(records.iter().map(|(index, _)| WalletId(*index)));
        records.iter().for_each(|(index, record)| self.set_wallet(WalletId(*index), record));
        executed.delta.trade_sequences.0.iter().for_each(|(_, record)| self.set_trade_sequence(record));
        self.key_change_slots.retain(|_, slot| *slot > executed.block.get_header().slot);
        let height = executed.block.get_header().height;
        if height.is_multiple_of(RECOVERY_RETENTION_BLOCKS) {
            self.recovery_heights
                .retain(|_, recovery_height| *recovery_height + RECOVERY_RETENTION_BLOCKS >= height);
        }
        let mut unpaid_count = 0;
        // The block receipt follows those of the entries, and has no fee.
        for (index, receipt) in executed.receipts.iter().enumerate().take(executed.block.get_entry_count()) {
            let get_entry = || executed.block.iter_entries_from(index).next().unwrap_or_default();
            let is_unpaid = self.is_unpaid(receipt);
            unpaid_count += u32::from(is_unpaid || receipt.get_code().is_rejection());
            if (is_unpaid
                || receipt.get_code() == Code::UnauthorizedKey && self.is_rejected_by_recovery(get_entry()))
                && let Some(envelope) = Envelope::peek(get_entry())
            {
                self.revoke_allowance(envelope.get_sequence());
                self.unpaid_sequences.extend(is_unpaid.then_some(envelope.get_sequence()));
            }
            // Leaders do not wait for a recovery, because anyone could then stall a wallet with failing ones.
            if receipt.as_bytes().len() <= MAX_RECOVERY_RECEIPT_BYTES
                && let Some(Event::WalletRecovered { wallet }) = receipt.iter_events().last()
            {
                self.revoke_allowance(wallet.into());
                self.trade_progress.entry(wallet).and_modify(|progress| progress.allowance = 0);
                self.recovery_heights.insert(wallet, height);
            }
        }
        self.credit.record_block(unpaid_count);
        self.min_fee = executed.delta.min_fee.unwrap_or(self.min_fee);
    }

    /// A rejection does not count, because any leader can put another wallet's transaction into a block twice.
    fn is_unpaid(&self, receipt: ReceiptView<'_>) -> bool {
        let has_fee = || matches!(receipt.iter_events().next(), Some(Event::Fee(_)));
        let code = receipt.get_code();
        code == Code::InsufficientFeeFunds || (!code.is_rejection() && self.min_fee > 0 && !has_fee())
    }

    /// Whether `entry` has its sender's key and next nonce, and a recently recovered cosigner. The sender's following
    /// entries are then rejected too, without a fee. Without a recovery, the leader replaced a cosigner's authorization.
    fn is_rejected_by_recovery(&self, entry: &[u8]) -> bool {
        Transaction::decode(entry).is_ok_and(|Transaction { body, authorizations, .. }| {
            let fingerprint = self.compute_fingerprint(&authorizations[0].public_key);
            let row = self.rows.get(body.envelope.wallet.to_index());
            row.is_some_and(|row| {
                self.get_nonce(body.envelope.get_sequence()) == body.envelope.nonce
                    && row.key_fingerprints.contains(&fingerprint)
            }) && body.iter_signers().skip(1).any(|cosigner| self.recovery_heights.contains_key(&cosigner))
        })
    }

    /// Returns the wallets whose key or trade key the last confirmed block changed.
    pub(crate) fn list_rekeyed_wallets(&self) -> &[WalletId] {
        &self.rekeyed_wallets
    }

    /// Whether a signer of `entry` used a key that its wallet does not have in the confirmed state.
    pub(crate) fn has_revoked_key(&self, entry: &[u8]) -> bool {
        Transaction::decode(entry).is_ok_and(|Transaction { body, authorizations, .. }| {
            body.iter_signers().zip(authorizations).enumerate().any(|(index, (wallet, authorization))| {
                // Only the sender may use its trade key, and only in the sequence that it was given.
                let is_trade_nonce = body.envelope.get_sequence().is_trade;
                let is_permitted = match (index, self.granting_wallets.contains(&wallet)) {
                    (0, true) => [!is_trade_nonce, is_trade_nonce],
                    (0, false) => [true, !is_trade_nonce],
                    _ => [true, false],
                };
                let row = self.rows.get(wallet.to_index());
                row.is_some_and(|row| !self.has_key(row, is_permitted, &authorization.public_key))
            })
        })
    }

    /// Whether `key` is the key or the trade key of `row`, and `is_permitted` holds for that one.
    #[inline]
    fn has_key(&self, row: &Row, is_permitted: [bool; 2], key: &PublicKey) -> bool {
        let expected = (true, self.compute_fingerprint(key));
        is_permitted.into_iter().zip(row.key_fingerprints).any(|pair| pair == expected)
    }

    /// Limits `sequence` to one unconfirmed transaction until it pays a fee.
    pub(crate) fn revoke_allowance(&mut self, sequence: SequenceId) {
        self.update_progress(sequence, |progress| progress.allowance = 0);
    }

    /// Whether the last transaction of `sequence` paid no fee.
    pub(crate) fn has_unpaid_fee(&self, sequence: SequenceId) -> bool {
        self.get_progress(sequence).is_some_and(|progress| progress.allowance == 0)
    }

    /// Whether `sequence` consumed a nonce without a fee in the last confirmed block. Unlike a rejection, which also
    /// revokes the allowance, no leader can cause that.
    pub(crate) fn has_just_missed_fee(&self, sequence: SequenceId) -> bool {
        self.unpaid_sequences.contains(&sequence)
    }

    /// Returns the lowest nonce of `sequence` that must wait for further confirmations.
    pub(crate) fn get_nonce_limit(&self, sequence: SequenceId) -> u64 {
        self.get_progress(sequence).map_or(0, |Progress { nonce, allowance, .. }| {
            let entry_count = if allowance == 0 { 1 } else { allowance.max(self.credit.get_entry_count()) };
            nonce.saturating_add(entry_count.into())
        })
    }

    /// Returns the next nonce of `sequence` in the confirmed state.
    pub(crate) fn get_nonce(&self, sequence: SequenceId) -> u64 {
        self.get_progress(sequence).map_or(0, |progress| progress.nonce)
    }

    /// Returns the next nonce of `sequence` at the chain tip.
    #[inline]
    pub(crate) fn predict_nonce(&self, sequence: SequenceId) -> u64 {
        self.get_progress(sequence)
            .map_or(0, |progress| progress.nonce.saturating_add(progress.ordered_count.into()))
    }

    /// Reads the rows of `wallets` into the cache. This loop overlaps the misses, which one with branches cannot.
    pub(crate) fn preload_wallets(&self, wallets: impl Iterator<Item = WalletId>) {
        std::hint::black_box(wallets.fold(0, |bits, wallet| bits | self.predict_nonce(wallet.into())));
    }

    /// Records that `entry` follows the chain tip in `slot`. If it has its sequence's next nonce, it is assumed to
    /// consume it; if it does not, the confirmation of its block rebuilds the prediction.
    pub(crate) fn record_ordered(&mut self, entry: &[u8], slot: Slot) {
        let Some(envelope) = Envelope::peek(entry) else { return };
        self.update_progress(envelope.get_sequence(), |progress| {
            let is_next = envelope.nonce == progress.nonce.saturating_add(progress.ordered_count.into());
            progress.ordered_count += u32::from(is_next);
        });
        if let Some(wallet) = Transaction::peek_key_change(entry) {
            self.key_change_slots.insert(wallet, slot);
        }
    }

    /// Reverts every call of [`Self::record_ordered`], whose entries belong to `sequences`.
    pub(crate) fn clear_ordered(&mut self, sequences: impl Iterator<Item = SequenceId>) {
        self.key_change_slots.clear();
        sequences.for_each(|sequence| self.update_progress(sequence, |progress| progress.ordered_count = 0));
    }

    /// Applies the specification's rejections to `transaction` in `slot`, except those of signatures and the nonce.
    pub(crate) fn check_transaction(
        &self,
        transaction: &Transaction<'_>,
        slot: Slot,
        rules_version: u8,
    ) -> Validity {
        let Transaction { body, authorizations, .. } = transaction;
        if body.envelope.expiry_slot < slot
            || body.get_min_execution_version() > rules_version
            || body.envelope.fee < body.compute_required_fee(rules_version, self.min_fee)
        {
            return Validity::Rejected;
        }
        let is_granted = || self.granting_wallets.contains(&body.envelope.wallet);
        let mut is_permitted = [
            body.permits_main_key(rules_version, is_granted),
            body.permits_trade_key(rules_version, self.min_fee, is_granted),
        ];
        for (wallet, authorization) in body.iter_signers().zip(*authorizations) {
            let row =
                self.rows.get(wallet.to_index()).filter(|_| !self.key_change_slots.contains_key(&wallet));
            let Some(row) = row else { return Validity::Unknown };
            if !self.has_key(
                row,
                std::mem::replace(&mut is_permitted, [true, false]),
                &authorization.public_key,
            ) {
                return Validity::Rejected;
            }
        }
        Validity::Executed
    }
}
