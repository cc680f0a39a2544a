//! What origins and leaders need to know about senders. Only a sequence with unconfirmed entries has a row.

use std::collections::BTreeSet;
use std::ops::Range;

use foldhash::{HashMap, HashSet};
use mesa_types::receipt::RECEIPT_HEADER_BYTES;
use mesa_types::state::TradeSequence;
use mesa_types::{
    BlockClock, Code, Event, ExecutedBlock, PublicKey, ReceiptView, SequenceId, Slot, Transaction,
    TransactionSummary, WalletId,
};

use crate::allowances::{Allowances, SenderId};
use crate::credit::Credit;
use crate::packer::PRELOADED_ENTRY_COUNT;
use crate::progress_table::{Progress, ProgressTable};
use crate::wallet_source::{WalletCache, WalletSource, iter_changed_nonces};

const FEE_EVENT_TAG: u8 = 0;
/// A header, a `fee` and a `wallet_recovered`. Longer receipts, such as a transfer's, need no decoding.
const MAX_RECOVERY_RECEIPT_BYTES: usize = RECEIPT_HEADER_BYTES + 21 + 5;
/// A recovery is remembered for at least this many blocks, the most that a leader streams ahead of confirmation.
const RECOVERY_RETENTION_BLOCKS: u64 = 256;

/// What a block on the chain tip would do with a transaction that has the right nonce and valid signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Validity {
    Executed,
    Rejected,
    /// It depends on a block that this validator has not confirmed, or on a later block's time.
    Unknown,
}

/// Each wallet's keys in the confirmed state, and its nonces there and at the chain tip.
pub struct WalletTable {
    records: WalletCache,
    /// The sequences whose `tip_nonce` is above their `confirmed_nonce`. The row of a permanent sequence is taken from the entries
    /// alone, because reading every sender of every block was most of this thread's work. [`Self::get_progress`] compares it with the state.
    rows: ProgressTable,
    /// The unconfirmed entries of all temporary sequences of each key. None is 0.
    temporary_entry_counts: HashMap<SenderId, u64>,
    allowances: Allowances,
    min_fee: u64,
    /// The last unconfirmed slot in which each wallet may change a key.
    key_change_slots: HashMap<WalletId, Slot>,
    /// The height of each recently confirmed recovery.
    recovery_heights: HashMap<WalletId, u64>,
    /// The wallets whose key or trade key the last confirmed block may have changed.
    rekeyed_wallets: Vec<WalletId>,
    /// The permanent sequences that consumed a nonce without a fee in the last confirmed block.
    unpaid_sequences: HashSet<SequenceId>,
    /// The keys that did so in a temporary sequence.
    unpaid_keys: BTreeSet<(WalletId, PublicKey)>,
    credit: Credit,
}

impl WalletTable {
    /// Builds the table of a ledger with `min_fee`, whose confirmed state is `source`.
    pub fn new(min_fee: u64, source: Box<dyn WalletSource>) -> Self {
        Self {
            records: WalletCache::new(source),
            rows: ProgressTable::default(),
            temporary_entry_counts: HashMap::default(),
            allowances: Allowances::default(),
            min_fee,
            key_change_slots: HashMap::default(),
            recovery_heights: HashMap::default(),
            rekeyed_wallets: Vec::new(),
            unpaid_sequences: HashSet::default(),
            unpaid_keys: BTreeSet::new(),
            credit: Credit::default(),
        }
    }

    /// Returns `None` if the wallet does not exist.
    #[inline]
    fn get_progress(&self, sequence: SequenceId) -> Option<Progress> {
        let row = self.rows.get_row(sequence);
        if row.is_some() && sequence.is_temporary() {
            return row;
        }
        let nonce = self.records.get_nonce(sequence)?;
        // A row that starts later has only entries with wrong nonces.
        let tip_nonce =
            row.filter(|row| row.confirmed_nonce <= nonce).map_or(nonce, |row| row.tip_nonce.max(nonce));
        Some(Progress { confirmed_nonce: nonce, tip_nonce, is_trade: false })
    }

    /// Returns the nonces of `sequence` in the unconfirmed blocks, without a read of the state. A faulty leader can add
    /// wrong ones, until the confirmation of its block rebuilds the prediction.
    #[inline]
    pub(crate) fn find_ordered_nonces(&self, sequence: SequenceId) -> Option<Range<u64>> {
        self.rows.get_row(sequence).map(|row| row.confirmed_nonce..row.tip_nonce)
    }

    /// Returns the owner of the allowance that the well-formed `entry` of `sequence` uses.
    #[inline]
    pub(crate) fn identify_sender(&self, sequence: SequenceId, entry: &[u8]) -> SenderId {
        let (wallet, is_temporary) = (sequence.wallet, sequence.is_temporary());
        let has_main_key =
            || self.records.map_wallet(wallet, |record| record.key) == Transaction::peek_sender_key(entry);
        SenderId { wallet, is_trade: sequence.is_trade() || is_temporary && !has_main_key(), is_temporary }
    }

    /// A row that starts after `nonce` keeps its start.
    fn confirm_nonce(&mut self, sequence: SequenceId, nonce: u64) {
        let Some(row @ Progress { confirmed_nonce, tip_nonce, is_trade }) = self.rows.get_row(sequence)
        else {
            return;
        };
        let nonce = nonce.clamp(confirmed_nonce, tip_nonce);
        if nonce == tip_nonce {
            self.rows.remove_row(sequence);
        } else {
            self.rows.set_row(sequence, Progress { confirmed_nonce: nonce, ..row });
        }
        if sequence.is_temporary() {
            let sender = SenderId { wallet: sequence.wallet, is_trade, is_temporary: true };
            let count = self.temporary_entry_counts.get_mut(&sender).expect("each row's entries are counted");
            *count -= nonce - confirmed_nonce;
            if *count == 0 {
                self.temporary_entry_counts.remove(&sender);
            }
        }
    }

    /// Applies the next confirmed block.
    pub(crate) fn handle_confirmed(&mut self, executed: &ExecutedBlock) {
        self.records.remove_changed(&executed.delta);
        self.rekeyed_wallets.clear();
        self.unpaid_sequences.clear();
        self.unpaid_keys.clear();
        let mut upcoming = iter_changed_nonces(&executed.delta).skip(PRELOADED_ENTRY_COUNT);
        for (sequence, nonce) in iter_changed_nonces(&executed.delta) {
            self.preload_rows(upcoming.next().map(|(sequence, _)| sequence));
            self.confirm_nonce(sequence, nonce);
        }
        self.key_change_slots.retain(|_, slot| *slot > executed.block.get_header().slot);
        let height = executed.block.get_header().height;
        if height.is_multiple_of(RECOVERY_RETENTION_BLOCKS) {
            self.recovery_heights
                .retain(|_, recovery_height| *recovery_height + RECOVERY_RETENTION_BLOCKS >= height);
        }
        // The block receipt follows those of the entries, and has no fee.
        let iter_results = || executed.block.iter_entries().zip(executed.receipts.iter());
        let mut consuming_senders = Vec::with_capacity(executed.block.get_entry_count());
        for (entry, _) in iter_results().filter(|(_, receipt)| !receipt.get_code().is_rejection()) {
            let summary = TransactionSummary::peek(entry);
            consuming_senders.extend(summary.map(|summary| self.identify_sender(summary.sequence, entry)));
            self.rekeyed_wallets.extend(Transaction::peek_key_change(entry));
        }
        // An unpaid entry revokes what this gives, so that it counts wherever it is in its block.
        for senders in consuming_senders.chunks(PRELOADED_ENTRY_COUNT) {
            self.allowances.preload_senders(senders.iter().copied());
            senders.iter().for_each(|sender| self.allowances.record_fee(*sender));
        }
        let mut unpaid_count = 0;
        for (entry, receipt) in iter_results() {
            let is_unpaid = self.is_unpaid(receipt);
            unpaid_count += u32::from(is_unpaid || receipt.get_code().is_rejection());
            if (is_unpaid
                || receipt.get_code() == Code::UnauthorizedKey && self.is_rejected_by_recovery(entry))
                && let Some(TransactionSummary { sequence, .. }) = TransactionSummary::peek(entry)
            {
                self.revoke_allowance(self.identify_sender(sequence, entry));
                if is_unpaid && sequence.is_temporary() {
                    self.unpaid_keys
                        .extend(Transaction::peek_sender_key(entry).map(|key| (sequence.wallet, key)));
                } else if is_unpaid {
                    self.unpaid_sequences.insert(sequence);
                }
            }
            // Leaders do not wait for a recovery, because anyone could then stall a wallet with failing ones.
            if receipt.as_bytes().len() <= MAX_RECOVERY_RECEIPT_BYTES
                && let Some(Event::WalletRecovered { wallet }) = receipt.iter_events().last()
            {
                let can_trade = self.records.get_trade_sequence(wallet) != TradeSequence::new(wallet);
                for (is_trade, is_temporary) in [(false, false), (false, true), (true, false), (true, true)] {
                    if can_trade || !is_trade {
                        self.revoke_allowance(SenderId { wallet, is_trade, is_temporary });
                    }
                }
                self.rekeyed_wallets.push(wallet);
                self.recovery_heights.insert(wallet, height);
            }
        }
        self.credit.record_block(unpaid_count);
        self.min_fee = executed.delta.min_fee.unwrap_or(self.min_fee);
    }

    /// A rejection does not count, because any leader can put another wallet's transaction into a block twice.
    fn is_unpaid(&self, receipt: ReceiptView<'_>) -> bool {
        let has_fee = || receipt.as_bytes().get(RECEIPT_HEADER_BYTES) == Some(&FEE_EVENT_TAG);
        let code = receipt.get_code();
        code == Code::InsufficientFeeFunds || (!code.is_rejection() && self.min_fee > 0 && !has_fee())
    }

    /// Whether `entry` has its sender's key and next nonce, and a recently recovered cosigner. The sender's following
    /// entries are then rejected too, without a fee. Without a recovery, the leader replaced a cosigner's authorization.
    fn is_rejected_by_recovery(&self, entry: &[u8]) -> bool {
        Transaction::decode(entry).is_ok_and(|transaction| {
            let Transaction { body, authorizations, .. } = &transaction;
            self.has_key(body.envelope.wallet, [true; 2], &authorizations[0].public_key) == Some(true)
                && self.get_nonce(transaction.get_sequence()) == body.envelope.nonce
                && body.iter_signers().skip(1).any(|cosigner| self.recovery_heights.contains_key(&cosigner))
        })
    }

    /// Returns the wallets whose key or trade key the last confirmed block may have changed.
    pub(crate) fn list_rekeyed_wallets(&self) -> &[WalletId] {
        &self.rekeyed_wallets
    }

    /// Whether the last confirmed block, or an unconfirmed one, may change a key.
    pub(crate) fn has_key_change(&self) -> bool {
        !self.rekeyed_wallets.is_empty() || !self.key_change_slots.is_empty()
    }

    /// Whether a signer of `entry` used a key that its wallet does not have in the confirmed state.
    pub(crate) fn has_revoked_key(&self, entry: &[u8]) -> bool {
        Transaction::decode(entry).is_ok_and(|Transaction { body, authorizations, .. }| {
            body.iter_signers().zip(authorizations).enumerate().any(|(index, (wallet, authorization))| {
                // Only the sender may use its trade key, and only in the sequence that it was given.
                let is_trade_nonce = mesa_types::is_trade_nonce(body.envelope.nonce);
                let is_permitted = match (index, index == 0 && self.is_granted(wallet)) {
                    (0, is_granted) if body.get_temporary_sequence().is_some() => [true, is_granted],
                    (0, true) => [!is_trade_nonce, is_trade_nonce],
                    (0, false) => [true, !is_trade_nonce],
                    _ => [true, false],
                };
                self.has_key(wallet, is_permitted, &authorization.public_key) == Some(false)
            })
        })
    }

    fn is_granted(&self, wallet: WalletId) -> bool {
        self.records.get_trade_sequence(wallet).is_granted()
    }

    /// Whether `key` is the key or the trade key of `wallet`, and `is_permitted` holds for that one. Returns `None` if the
    /// wallet does not exist.
    #[inline]
    fn has_key(&self, wallet: WalletId, is_permitted: [bool; 2], key: &PublicKey) -> Option<bool> {
        self.records.map_wallet(wallet, |record| {
            is_permitted[0] && record.key == *key
                || is_permitted[1] && record.trade_key == *key && *key != PublicKey::ZERO
        })
    }

    /// Limits `sender` to one unconfirmed transaction until it pays a fee.
    pub(crate) fn revoke_allowance(&mut self, sender: SenderId) {
        if self.records.map_wallet(sender.wallet, |_| ()).is_some() {
            self.allowances.revoke_allowance(sender);
        }
    }

    /// Whether the last transaction of `sender` paid no fee.
    pub(crate) fn has_unpaid_fee(&self, sender: SenderId) -> bool {
        self.allowances.is_revoked(sender)
    }

    /// Iterates over the keys that consumed a temporary nonce without a fee in the last confirmed block.
    pub(crate) fn iter_unpaid_keys(&self) -> impl Iterator<Item = (WalletId, PublicKey)> {
        self.unpaid_keys.iter().copied()
    }

    /// Whether the permanent `sequence` consumed a nonce without a fee in the last confirmed block. Unlike a rejection, which also
    /// revokes the allowance, no leader can cause that.
    pub(crate) fn has_just_missed_fee(&self, sequence: SequenceId) -> bool {
        self.unpaid_sequences.contains(&sequence)
    }

    /// Returns the lowest nonce of `sequence` that must wait until further entries of its `sender` are confirmed.
    pub(crate) fn get_nonce_limit(&self, sequence: SequenceId, sender: SenderId) -> u64 {
        self.get_progress(sequence).map_or(0, |Progress { confirmed_nonce, tip_nonce, .. }| {
            let allowance = self.allowances.get_allowance(sender);
            let entry_count = if allowance == 0 { 1 } else { allowance.max(self.credit.get_entry_count()) };
            if !sender.is_temporary {
                return confirmed_nonce.saturating_add(entry_count.into());
            }
            let used_count = self.temporary_entry_counts.get(&sender).copied().unwrap_or(0);
            tip_nonce + u64::from(entry_count).saturating_sub(used_count)
        })
    }

    /// Returns the next nonce of `sequence` in the confirmed state.
    pub(crate) fn get_nonce(&self, sequence: SequenceId) -> u64 {
        self.get_progress(sequence).map_or(0, |progress| progress.confirmed_nonce)
    }

    /// Returns the next nonce of `sequence` at the chain tip.
    #[inline]
    pub(crate) fn predict_nonce(&self, sequence: SequenceId) -> u64 {
        self.get_progress(sequence).map_or(0, |progress| progress.tip_nonce)
    }

    /// Reads the nonces of `wallets` together, which is faster than one at a time.
    pub(crate) fn preload_wallets(&self, wallets: impl Iterator<Item = WalletId>) {
        self.records.load_wallets(wallets);
    }

    /// Starts loading the rows of `sequences` into the CPU's cache.
    #[inline]
    pub(crate) fn preload_rows(&self, sequences: impl IntoIterator<Item = SequenceId>) {
        sequences.into_iter().for_each(|sequence| self.rows.prefetch_row(sequence));
    }

    /// Reads everything that a leader needs to know about `sequences`.
    pub(crate) fn preload_senders(&self, sequences: impl Iterator<Item = SequenceId> + Clone) {
        self.preload_rows(sequences.clone());
        self.preload_wallets(sequences.clone().map(|sequence| sequence.wallet));
        self.allowances.preload_senders(sequences.map(|sequence| SenderId {
            wallet: sequence.wallet,
            is_trade: sequence.is_trade(),
            is_temporary: sequence.is_temporary(),
        }));
    }

    /// Records that `entry` follows the chain tip in `slot`. If it has its sequence's next nonce, it is assumed to
    /// consume it; if it does not, the confirmation of its block rebuilds the prediction.
    pub(crate) fn record_ordered(&mut self, entry: &[u8], (sequence, nonce): (SequenceId, u64), slot: Slot) {
        let (tip_nonce, is_temporary) = (nonce.saturating_add(1), sequence.is_temporary());
        match self.rows.get_row(sequence) {
            Some(row) if !is_temporary && row.tip_nonce == nonce => {
                self.rows.set_row(sequence, Progress { tip_nonce, ..row })
            }
            None if !is_temporary => {
                self.rows.set_row(sequence, Progress { confirmed_nonce: nonce, tip_nonce, is_trade: false })
            }
            _ => self.record_checked(entry, sequence, nonce),
        }
        if let Some(wallet) = Transaction::peek_key_change(entry) {
            self.key_change_slots.insert(wallet, slot);
        }
    }

    /// Records `entry` if it has the next nonce of `sequence`. A temporary one takes from its key's shared allowance, so a
    /// wrong nonce must not count.
    fn record_checked(&mut self, entry: &[u8], sequence: SequenceId, nonce: u64) {
        let Some(mut row) = self.get_progress(sequence).filter(|row| row.tip_nonce == nonce) else { return };
        if sequence.is_temporary() {
            if row.confirmed_nonce == nonce {
                row.is_trade = self.identify_sender(sequence, entry).is_trade;
            }
            let sender = SenderId { wallet: sequence.wallet, is_trade: row.is_trade, is_temporary: true };
            *self.temporary_entry_counts.entry(sender).or_default() += 1;
        }
        self.rows.set_row(sequence, Progress { tip_nonce: nonce.saturating_add(1), ..row });
    }

    /// Reverts every call of [`Self::record_ordered`].
    pub(crate) fn clear_ordered(&mut self) {
        self.key_change_slots.clear();
        self.rows.clear_rows();
        self.temporary_entry_counts.clear();
    }

    #[cfg(test)]
    pub(crate) fn count_rows(&self) -> usize {
        self.rows.count_rows() + self.temporary_entry_counts.len()
    }

    /// Applies the specification's rejections to `transaction` at `clock`, except those of signatures and the nonce.
    pub(crate) fn check_transaction(
        &self,
        transaction: &Transaction<'_>,
        clock: BlockClock,
        rules_version: u8,
    ) -> Validity {
        let Transaction { body, authorizations, .. } = transaction;
        if body.get_expiry().has_passed(clock)
            || body.get_min_execution_version() > rules_version
            || body.envelope.fee < body.compute_required_fee(rules_version, self.min_fee)
        {
            return Validity::Rejected;
        }
        if body.get_temporary_sequence().is_some_and(|sequence| sequence.is_too_long(clock.time_ms)) {
            return Validity::Unknown;
        }
        let is_granted = || self.is_granted(body.envelope.wallet);
        let mut is_permitted = [
            body.permits_main_key(rules_version, is_granted),
            body.permits_trade_key(rules_version, self.min_fee, is_granted),
        ];
        for (wallet, authorization) in body.iter_signers().zip(*authorizations) {
            let is_permitted = std::mem::replace(&mut is_permitted, [true, false]);
            let has_key = self.has_key(wallet, is_permitted, &authorization.public_key);
            match has_key.filter(|_| !self.key_change_slots.contains_key(&wallet)) {
                None => return Validity::Unknown,
                Some(false) => return Validity::Rejected,
                Some(true) => {}
            }
        }
        Validity::Executed
    }
}
