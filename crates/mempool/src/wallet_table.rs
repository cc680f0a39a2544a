//! What origins and leaders need to know about senders. Only a sequence with unconfirmed entries has a row.

use std::collections::hash_map::Entry;

use foldhash::{HashMap, HashSet};
use mesa_types::receipt::RECEIPT_HEADER_BYTES;
use mesa_types::state::TradeSequence;
use mesa_types::{
    Code, Envelope, Event, ExecutedBlock, PublicKey, ReceiptView, SequenceId, Slot, Transaction, WalletId,
};

use crate::allowances::Allowances;
use crate::credit::Credit;
use crate::wallet_source::{WalletCache, WalletSource};

/// A header, a `fee` and a `wallet_recovered`. Longer receipts, such as a transfer's, need no decoding.
const MAX_RECOVERY_RECEIPT_BYTES: usize = RECEIPT_HEADER_BYTES + 21 + 5;
/// A recovery is remembered for at least this many blocks, the most that a leader streams ahead of confirmation.
const RECOVERY_RETENTION_BLOCKS: u64 = 256;

/// The nonces of one sequence that the unconfirmed blocks consume.
#[derive(Clone, Copy)]
struct Progress {
    confirmed_nonce: u64,
    tip_nonce: u64,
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
pub struct WalletTable {
    records: WalletCache,
    /// The sequences whose `tip_nonce` is above their `confirmed_nonce`.
    rows: HashMap<SequenceId, Progress>,
    allowances: Allowances,
    min_fee: u64,
    /// The last unconfirmed slot in which each wallet may change a key.
    key_change_slots: HashMap<WalletId, Slot>,
    /// The height of each recently confirmed recovery.
    recovery_heights: HashMap<WalletId, u64>,
    /// The wallets whose key or trade key the last confirmed block may have changed.
    rekeyed_wallets: Vec<WalletId>,
    /// The sequences that consumed a nonce without a fee in the last confirmed block.
    unpaid_sequences: HashSet<SequenceId>,
    credit: Credit,
}

impl WalletTable {
    /// Builds the table of a ledger with `min_fee`, whose confirmed state is `source`.
    pub fn new(min_fee: u64, source: Box<dyn WalletSource>) -> Self {
        Self {
            records: WalletCache::new(source),
            rows: HashMap::default(),
            allowances: Allowances::default(),
            min_fee,
            key_change_slots: HashMap::default(),
            recovery_heights: HashMap::default(),
            rekeyed_wallets: Vec::new(),
            unpaid_sequences: HashSet::default(),
            credit: Credit::default(),
        }
    }

    /// Returns `None` if the wallet does not exist.
    #[inline]
    fn get_progress(&self, sequence: SequenceId) -> Option<Progress> {
        self.rows.get(&sequence).copied().or_else(|| {
            let nonce = read_nonce(&self.records, sequence)?;
            Some(Progress { confirmed_nonce: nonce, tip_nonce: nonce })
        })
    }

    /// A row that was read from a later state than the confirmed block's keeps that state's nonce.
    fn confirm_nonce(&mut self, sequence: SequenceId, nonce: u64) {
        match self.rows.entry(sequence) {
            Entry::Occupied(row) if nonce >= row.get().tip_nonce => _ = row.remove(),
            Entry::Occupied(mut row) => row.get_mut().confirmed_nonce = nonce.max(row.get().confirmed_nonce),
            Entry::Vacant(_) => {}
        }
    }

    /// Applies the next confirmed block.
    pub(crate) fn handle_confirmed(&mut self, executed: &ExecutedBlock) {
        self.records.remove_changed(&executed.delta);
        self.rekeyed_wallets.clear();
        self.unpaid_sequences.clear();
        for (index, record) in &executed.delta.wallets.0 {
            self.confirm_nonce(WalletId(*index).into(), record.nonce);
        }
        for (_, record) in &executed.delta.trade_sequences.0 {
            self.confirm_nonce(SequenceId::new_permanent(record.wallet, true), record.nonce);
        }
        self.key_change_slots.retain(|_, slot| *slot > executed.block.get_header().slot);
        let height = executed.block.get_header().height;
        if height.is_multiple_of(RECOVERY_RETENTION_BLOCKS) {
            self.recovery_heights
                .retain(|_, recovery_height| *recovery_height + RECOVERY_RETENTION_BLOCKS >= height);
        }
        // The block receipt follows those of the entries, and has no fee.
        let iter_results = || executed.block.iter_entries().zip(executed.receipts.iter());
        let mut consuming_sequences = Vec::with_capacity(executed.block.get_entry_count());
        for (entry, _) in iter_results().filter(|(_, receipt)| !receipt.get_code().is_rejection()) {
            consuming_sequences
                .extend(Envelope::peek(entry).map(|envelope| envelope.get_permanent_sequence()));
            self.rekeyed_wallets.extend(Transaction::peek_key_change(entry));
        }
        // An unpaid entry revokes what this gives, so that it counts wherever it is in its block.
        self.allowances.preload_sequences(consuming_sequences.iter().copied());
        consuming_sequences.into_iter().for_each(|sequence| self.allowances.record_fee(sequence));
        let mut unpaid_count = 0;
        for (entry, receipt) in iter_results() {
            let is_unpaid = self.is_unpaid(receipt);
            unpaid_count += u32::from(is_unpaid || receipt.get_code().is_rejection());
            if (is_unpaid
                || receipt.get_code() == Code::UnauthorizedKey && self.is_rejected_by_recovery(entry))
                && let Some(envelope) = Envelope::peek(entry)
            {
                self.revoke_allowance(envelope.get_permanent_sequence());
                self.unpaid_sequences.extend(is_unpaid.then_some(envelope.get_permanent_sequence()));
            }
            // Leaders do not wait for a recovery, because anyone could then stall a wallet with failing ones.
            if receipt.as_bytes().len() <= MAX_RECOVERY_RECEIPT_BYTES
                && let Some(Event::WalletRecovered { wallet }) = receipt.iter_events().last()
            {
                self.revoke_allowance(wallet.into());
                if self.records.get_trade_sequence(wallet) != TradeSequence::new(wallet) {
                    self.revoke_allowance(SequenceId::new_permanent(wallet, true));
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
        let has_fee = || matches!(receipt.iter_events().next(), Some(Event::Fee(_)));
        let code = receipt.get_code();
        code == Code::InsufficientFeeFunds || (!code.is_rejection() && self.min_fee > 0 && !has_fee())
    }

    /// Whether `entry` has its sender's key and next nonce, and a recently recovered cosigner. The sender's following
    /// entries are then rejected too, without a fee. Without a recovery, the leader replaced a cosigner's authorization.
    fn is_rejected_by_recovery(&self, entry: &[u8]) -> bool {
        Transaction::decode(entry).is_ok_and(|Transaction { body, authorizations, .. }| {
            self.has_key(body.envelope.wallet, [true; 2], &authorizations[0].public_key) == Some(true)
                && self.get_nonce(body.envelope.get_permanent_sequence()) == body.envelope.nonce
                && body.iter_signers().skip(1).any(|cosigner| self.recovery_heights.contains_key(&cosigner))
        })
    }

    /// Returns the wallets whose key or trade key the last confirmed block may have changed.
    pub(crate) fn list_rekeyed_wallets(&self) -> &[WalletId] {
        &self.rekeyed_wallets
    }

    /// Whether a signer of `entry` used a key that its wallet does not have in the confirmed state.
    pub(crate) fn has_revoked_key(&self, entry: &[u8]) -> bool {
        Transaction::decode(entry).is_ok_and(|Transaction { body, authorizations, .. }| {
            body.iter_signers().zip(authorizations).enumerate().any(|(index, (wallet, authorization))| {
                // Only the sender may use its trade key, and only in the sequence that it was given.
                let is_trade_nonce = body.envelope.get_permanent_sequence().is_trade();
                let is_permitted = match (index, index == 0 && self.is_granted(wallet)) {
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

    /// Limits `sequence` to one unconfirmed transaction until it pays a fee.
    pub(crate) fn revoke_allowance(&mut self, sequence: SequenceId) {
        if self.get_progress(sequence).is_some() {
            self.allowances.revoke_allowance(sequence);
        }
    }

    /// Whether the last transaction of `sequence` paid no fee.
    pub(crate) fn has_unpaid_fee(&self, sequence: SequenceId) -> bool {
        self.allowances.is_revoked(sequence)
    }

    /// Whether `sequence` consumed a nonce without a fee in the last confirmed block. Unlike a rejection, which also
    /// revokes the allowance, no leader can cause that.
    pub(crate) fn has_just_missed_fee(&self, sequence: SequenceId) -> bool {
        self.unpaid_sequences.contains(&sequence)
    }

    /// Returns the lowest nonce of `sequence` that must wait for further confirmations.
    pub(crate) fn get_nonce_limit(&self, sequence: SequenceId) -> u64 {
        self.get_progress(sequence).map_or(0, |progress| {
            let allowance = self.allowances.get_allowance(sequence);
            let entry_count = if allowance == 0 { 1 } else { allowance.max(self.credit.get_entry_count()) };
            progress.confirmed_nonce.saturating_add(entry_count.into())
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
        self.records.load_wallets(wallets.filter(|wallet| !self.rows.contains_key(&(*wallet).into())));
    }

    /// Does the same for the allowances, which a leader needs too.
    pub(crate) fn preload_allowances(&self, sequences: impl Iterator<Item = SequenceId>) {
        self.allowances.preload_sequences(sequences);
    }

    /// Records that `entry` follows the chain tip in `slot`. If it has its sequence's next nonce, it is assumed to
    /// consume it; if it does not, the confirmation of its block rebuilds the prediction.
    pub(crate) fn record_ordered(&mut self, entry: &[u8], slot: Slot) {
        let Some(envelope) = Envelope::peek(entry) else { return };
        let (sequence, tip_nonce) = (envelope.get_permanent_sequence(), envelope.nonce.saturating_add(1));
        match self.rows.entry(sequence) {
            Entry::Occupied(mut row) if row.get().tip_nonce == envelope.nonce => {
                row.get_mut().tip_nonce = tip_nonce;
            }
            Entry::Vacant(row) if read_nonce(&self.records, sequence) == Some(envelope.nonce) => {
                row.insert(Progress { confirmed_nonce: envelope.nonce, tip_nonce });
            }
            _ => {}
        }
        if let Some(wallet) = Transaction::peek_key_change(entry) {
            self.key_change_slots.insert(wallet, slot);
        }
    }

    /// Reverts every call of [`Self::record_ordered`].
    pub(crate) fn clear_ordered(&mut self) {
        self.key_change_slots.clear();
        self.rows.clear();
    }

    #[cfg(test)]
    pub(crate) fn count_rows(&self) -> usize {
        self.rows.len()
    }

    /// Applies the specification's rejections to `transaction` in `slot`, except those of signatures and the nonce.
    pub(crate) fn check_transaction(
        &self,
        transaction: &Transaction<'_>,
        slot: Slot,
        rules_version: u8,
    ) -> Validity {
        let Transaction { body, authorizations, .. } = transaction;
        if body.envelope.expiry.get_last_slot() < slot
            || body.get_min_execution_version() > rules_version
            || body.envelope.fee < body.compute_required_fee(rules_version, self.min_fee)
        {
            return Validity::Rejected;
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

/// Returns the confirmed nonce of `sequence`, if its wallet exists.
#[inline]
fn read_nonce(records: &WalletCache, sequence: SequenceId) -> Option<u64> {
    let nonce = records.map_wallet(sequence.wallet, |record| record.nonce)?;
    Some(if sequence.is_trade() { records.get_trade_sequence(sequence.wallet).nonce } else { nonce })
}
