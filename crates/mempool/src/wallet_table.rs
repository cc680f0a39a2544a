//! What origins and leaders need to know about each wallet, in one memory access and without a lock.

use std::hash::BuildHasher;

use bytemuck::Zeroable;
use foldhash::quality::RandomState;
use foldhash::{HashMap, HashSet};
use mesa_memory::MappedVec;
use mesa_types::receipt::RECEIPT_HEADER_BYTES;
use mesa_types::state::Wallet;
use mesa_types::{Code, Envelope, Event, ExecutedBlock, PublicKey, ReceiptView, Slot, Transaction, WalletId};

use crate::ENTRIES_PER_PAID_FEE;

/// A header, a `fee` and a `wallet_recovered`. Longer receipts, such as a transfer's, need no decoding.
const MAX_RECOVERY_RECEIPT_BYTES: usize = RECEIPT_HEADER_BYTES + 21 + 5;
/// A recovery is remembered for at least this many blocks, the most that a leader streams ahead of confirmation.
const RECOVERY_RETENTION_BLOCKS: u64 = 256;

#[derive(Clone, Copy, Zeroable)]
struct Row {
    /// The confirmed nonce.
    nonce: u64,
    /// Secretly seeded hashes of the key and the trade key. A collision only wastes one block entry.
    key_fingerprints: [u32; 2],
    /// The nonces that the unconfirmed blocks consume.
    ordered_count: u32,
    /// The limit of `ordered_count`. Each paid fee raises it, and an unpaid transaction sets it to 0.
    allowance: u32,
}

/// What a block on the chain tip would do with a transaction that has the right nonce and valid signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Validity {
    Executed,
    Rejected,
    /// It depends on a block that this validator has not confirmed.
    Unknown,
}

/// Each wallet's keys in the confirmed state, and its nonce there and at the chain tip.
#[derive(Default)]
pub struct WalletTable {
    rows: MappedVec<Row>,
    hasher: RandomState,
    min_fee: u64,
    /// The last unconfirmed slot in which each wallet may change a key.
    key_change_slots: HashMap<WalletId, Slot>,
    /// The height of each recently confirmed recovery.
    recovery_heights: HashMap<WalletId, u64>,
    /// The wallets whose key or trade key the last confirmed block changed.
    rekeyed_wallets: Vec<WalletId>,
    /// The wallets that consumed a nonce without a fee in the last confirmed block.
    unpaid_wallets: HashSet<WalletId>,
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

    /// Stores the confirmed record of `wallet`. Its first record counts as one paid fee, because the state does not
    /// show which nonces were paid. Each nonce that is consumed afterwards counts as one more.
    pub fn set_wallet(&mut self, wallet: WalletId, record: &Wallet) {
        let trade_key = if record.trade_key == PublicKey::ZERO { &record.key } else { &record.trade_key };
        let key_fingerprints = [&record.key, trade_key].map(|key| self.compute_fingerprint(key));
        self.rows.grow_zeroed(self.rows.len().max(wallet.to_index() + 1));
        let row = &mut self.rows[wallet.to_index()];
        if ![[0; 2], key_fingerprints].contains(&row.key_fingerprints) {
            self.rekeyed_wallets.push(wallet);
        }
        let consumed_count = saturate_count(record.nonce.saturating_sub(row.nonce));
        let fee_count = if row.key_fingerprints == [0; 2] { 1 } else { consumed_count };
        *row = Row {
            nonce: record.nonce,
            key_fingerprints,
            ordered_count: row.ordered_count.saturating_sub(consumed_count),
            allowance: row.allowance.saturating_add(fee_count.saturating_mul(ENTRIES_PER_PAID_FEE)),
        };
    }

    /// Applies the next confirmed block.
    pub(crate) fn handle_confirmed(&mut self, executed: &ExecutedBlock) {
        let records = &executed.delta.wallets.0;
        self.rekeyed_wallets.clear();
        self.unpaid_wallets.clear();
        self.preload_wallets(records.iter().map(|(index, _)| WalletId(*index)));
        records.iter().for_each(|(index, record)| self.set_wallet(WalletId(*index), record));
        self.key_change_slots.retain(|_, slot| *slot > executed.block.get_header().slot);
        let height = executed.block.get_header().height;
        if height.is_multiple_of(RECOVERY_RETENTION_BLOCKS) {
            self.recovery_heights
                .retain(|_, recovery_height| *recovery_height + RECOVERY_RETENTION_BLOCKS >= height);
        }
        for (index, receipt) in executed.receipts.iter().enumerate() {
            let get_entry = || executed.block.iter_entries_from(index).next().unwrap_or_default();
            let is_unpaid = self.is_unpaid(receipt);
            if (is_unpaid
                || receipt.get_code() == Code::UnauthorizedKey && self.is_rejected_by_recovery(get_entry()))
                && let Some(envelope) = Envelope::peek(get_entry())
            {
                self.revoke_allowance(envelope.wallet);
                self.unpaid_wallets.extend(is_unpaid.then_some(envelope.wallet));
            }
            // Leaders do not wait for a recovery, because anyone could then stall a wallet with failing ones.
            if receipt.as_bytes().len() <= MAX_RECOVERY_RECEIPT_BYTES
                && let Some(Event::WalletRecovered { wallet }) = receipt.iter_events().last()
            {
                self.revoke_allowance(wallet);
                self.recovery_heights.insert(wallet, height);
            }
        }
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
                row.nonce == body.envelope.nonce && row.key_fingerprints.contains(&fingerprint)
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
                // Only the sender may use its trade key.
                let (key_count, fingerprint) =
                    (if index == 0 { 2 } else { 1 }, self.compute_fingerprint(&authorization.public_key));
                self.rows
                    .get(wallet.to_index())
                    .is_some_and(|row| !row.key_fingerprints[..key_count].contains(&fingerprint))
            })
        })
    }

    /// Limits `wallet` to one unconfirmed transaction until it pays a fee.
    pub(crate) fn revoke_allowance(&mut self, wallet: WalletId) {
        if let Some(row) = self.rows.get_mut(wallet.to_index()) {
            row.allowance = 0;
        }
    }

    /// Whether the last transaction of `wallet` paid no fee.
    pub(crate) fn has_unpaid_fee(&self, wallet: WalletId) -> bool {
        self.rows.get(wallet.to_index()).is_some_and(|row| row.allowance == 0)
    }

    /// Whether `wallet` consumed a nonce without a fee in the last confirmed block. Unlike a rejection, which also
    /// revokes the allowance, no leader can cause that.
    pub(crate) fn has_just_missed_fee(&self, wallet: WalletId) -> bool {
        self.unpaid_wallets.contains(&wallet)
    }

    /// Returns the lowest nonce of `wallet` that must wait for further confirmations.
    pub(crate) fn get_nonce_limit(&self, wallet: WalletId) -> u64 {
        self.rows
            .get(wallet.to_index())
            .map_or(0, |row| row.nonce.saturating_add(row.allowance.max(1).into()))
    }

    /// Returns the next nonce of `wallet` in the confirmed state.
    pub(crate) fn get_nonce(&self, wallet: WalletId) -> u64 {
        self.rows.get(wallet.to_index()).map_or(0, |row| row.nonce)
    }

    /// Returns the next nonce of `wallet` at the chain tip.
    pub(crate) fn predict_nonce(&self, wallet: WalletId) -> u64 {
        self.rows.get(wallet.to_index()).map_or(0, |row| row.nonce.saturating_add(row.ordered_count.into()))
    }

    /// Reads the rows of `wallets` into the cache. This loop overlaps the misses, which one with branches cannot.
    pub(crate) fn preload_wallets(&self, wallets: impl Iterator<Item = WalletId>) {
        std::hint::black_box(wallets.fold(0, |bits, wallet| bits | self.predict_nonce(wallet)));
    }

    /// Records that `entry` follows the chain tip in `slot`. If it has its wallet's next nonce, it is assumed to
    /// consume it; if it does not, the confirmation of its block rebuilds the prediction.
    pub(crate) fn record_ordered(&mut self, entry: &[u8], slot: Slot) {
        let Some(Envelope { wallet, nonce, .. }) = Envelope::peek(entry) else { return };
        if nonce == self.predict_nonce(wallet)
            && let Some(row) = self.rows.get_mut(wallet.to_index())
        {
            row.ordered_count += 1;
        }
        if let Some(wallet) = Transaction::peek_key_change(entry) {
            self.key_change_slots.insert(wallet, slot);
        }
    }

    /// Reverts every call of [`Self::record_ordered`], whose entries were sent by `wallets`.
    pub(crate) fn clear_ordered(&mut self, wallets: impl Iterator<Item = WalletId>) {
        self.key_change_slots.clear();
        for wallet in wallets {
            if let Some(row) = self.rows.get_mut(wallet.to_index()) {
                row.ordered_count = 0;
            }
        }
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
            || body.get_min_rules_version() > rules_version
            || body.envelope.fee < body.compute_required_fee(rules_version, self.min_fee)
        {
            return Validity::Rejected;
        }
        let mut permits_trade_key =
            body.instruction.permits_trade_key() && body.has_exact_fee(rules_version, self.min_fee);
        for (wallet, authorization) in body.iter_signers().zip(*authorizations) {
            let row =
                self.rows.get(wallet.to_index()).filter(|_| !self.key_change_slots.contains_key(&wallet));
            let Some(row) = row else { return Validity::Unknown };
            let key_count = 1 + usize::from(std::mem::take(&mut permits_trade_key));
            if !row.key_fingerprints[..key_count]
                .contains(&self.compute_fingerprint(&authorization.public_key))
            {
                return Validity::Rejected;
            }
        }
        Validity::Executed
    }
}
