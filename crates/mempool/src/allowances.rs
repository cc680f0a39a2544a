//! The number of unconfirmed entries that each sender has paid for (`journal/sparse-wallet-table.md`).
//!
//! A sender that is unknown here counts as one paid fee, because the state does not show which nonces were paid.
//! Forgetting a higher allowance only delays a sender, so those share a table of fixed size. Forgetting an allowance of
//! 0 would grant unpaid entries, so that is a bit which only the sender's own fee clears.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use mesa_memory::MappedVec;
use mesa_types::WalletId;

use crate::ENTRIES_PER_PAID_FEE;

const BUCKET_COUNT: usize = 1 << 16;
/// A bucket has the size of a cache line.
const BUCKET_ROW_COUNT: usize = 8;

/// The owner of one allowance: a permanent sequence, or all temporary sequences of one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct SenderId {
    pub wallet: WalletId,
    /// Whether it has the trade nonces, or the temporary sequences of a key other than the wallet's `key`.
    pub is_trade: bool,
    pub is_temporary: bool,
}

const SENDERS_PER_WALLET: usize = 4;

impl SenderId {
    /// Returns the sender's index within its wallet.
    #[inline]
    fn get_offset(self) -> usize {
        2 * usize::from(self.is_temporary) + usize::from(self.is_trade)
    }
}

/// The sender of the wallet nonces.
impl From<WalletId> for SenderId {
    fn from(wallet: WalletId) -> Self {
        Self { wallet, is_trade: false, is_temporary: false }
    }
}

/// A wallet id, and the allowance of its sender. It is vacant if the allowance is 0.
type Row = [u32; 2];

pub(crate) struct Allowances {
    /// A new row replaces the lowest of its bucket, so a sender is displaced only where seven others have paid more.
    buckets: Vec<[Row; BUCKET_ROW_COUNT]>,
    /// Secretly seeded, so that nobody can choose wallets that share another's bucket.
    hasher: RandomState,
    /// One bit per sender, up to the last one that has ever had an unpaid entry.
    unpaid_bitmap: MappedVec<u64>,
}

impl Default for Allowances {
    fn default() -> Self {
        Self {
            buckets: vec![[[0; 2]; BUCKET_ROW_COUNT]; BUCKET_COUNT],
            hasher: RandomState::default(),
            unpaid_bitmap: MappedVec::new(),
        }
    }
}

/// Returns the index of the word, and the mask of the bit, of `sender` in the bitmap.
#[inline]
fn locate_bit(sender: SenderId) -> (usize, u64) {
    let index = SENDERS_PER_WALLET * sender.wallet.to_index() + sender.get_offset();
    (index / 64, 1 << (index % 64))
}

impl Allowances {
    /// The senders of a wallet never share a bucket.
    #[inline]
    fn compute_bucket_index(&self, sender: SenderId) -> usize {
        (SENDERS_PER_WALLET * self.hasher.hash_one(sender.wallet) as u32 as usize + sender.get_offset())
            % BUCKET_COUNT
    }

    /// Reads the memory of `senders` into the cache. This loop overlaps the misses, which one with branches cannot.
    pub fn preload_senders(&self, senders: impl Iterator<Item = SenderId>) {
        std::hint::black_box(senders.fold(0, |bits, sender| {
            let bucket = &self.buckets[self.compute_bucket_index(sender)];
            bits | bucket[0][0] | bucket[BUCKET_ROW_COUNT - 1][1] | u32::from(self.is_revoked(sender))
        }));
    }

    /// Whether the allowance of `sender` is 0.
    #[inline]
    pub fn is_revoked(&self, sender: SenderId) -> bool {
        let (index, mask) = locate_bit(sender);
        self.unpaid_bitmap.get(index).is_some_and(|word| word & mask != 0)
    }

    pub fn get_allowance(&self, sender: SenderId) -> u32 {
        if self.is_revoked(sender) {
            return 0;
        }
        let rows = self.buckets[self.compute_bucket_index(sender)].iter();
        rows.filter(|row| row[0] == sender.wallet.0).map(|row| row[1]).fold(ENTRIES_PER_PAID_FEE, u32::max)
    }

    /// Raises the allowance of `sender` by one fee.
    pub fn record_fee(&mut self, sender: SenderId) {
        if self.is_revoked(sender) {
            let (index, mask) = locate_bit(sender);
            self.unpaid_bitmap[index] &= !mask;
            return;
        }
        let bucket_index = self.compute_bucket_index(sender);
        let bucket = &mut self.buckets[bucket_index];
        match bucket.iter_mut().find(|row| row[0] == sender.wallet.0 && row[1] > 0) {
            Some(row) => row[1] = row[1].saturating_add(ENTRIES_PER_PAID_FEE),
            None => {
                let lowest = bucket.iter_mut().min_by_key(|row| row[1]).expect("a bucket has rows");
                *lowest = [sender.wallet.0, 2 * ENTRIES_PER_PAID_FEE];
            }
        }
    }

    /// Sets the allowance of `sender` to 0. Its wallet must exist, which bounds the bitmap.
    pub fn revoke_allowance(&mut self, sender: SenderId) {
        let (index, mask) = locate_bit(sender);
        self.unpaid_bitmap.grow_zeroed(self.unpaid_bitmap.len().max(index + 1));
        self.unpaid_bitmap[index] |= mask;
        let bucket_index = self.compute_bucket_index(sender);
        let rows = self.buckets[bucket_index].iter_mut();
        rows.filter(|row| row[0] == sender.wallet.0).for_each(|row| row[1] = 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_senders_neither_reset_an_unpaid_allowance_nor_displace_a_high_one() {
        let mut allowances = Allowances::default();
        let [[unpaid, unpaid_trade], [busy, busy_trade]] = [0, 1]
            .map(WalletId)
            .map(|wallet| [false, true].map(|is_trade| SenderId { is_trade, ..wallet.into() }));
        for sequence in [unpaid, busy] {
            (0..100).for_each(|_| allowances.record_fee(sequence));
        }
        allowances.revoke_allowance(unpaid);
        for wallet in (2..8 * (BUCKET_COUNT * BUCKET_ROW_COUNT) as u32).map(WalletId) {
            match wallet.0 % 2 {
                0 => allowances.record_fee(wallet.into()),
                _ => allowances.revoke_allowance(wallet.into()),
            }
        }
        assert_eq!(
            [unpaid, unpaid_trade, busy, busy_trade].map(|sequence| allowances.get_allowance(sequence)),
            [0, 1, 101, 1].map(|fee_count| fee_count * ENTRIES_PER_PAID_FEE)
        );
        allowances.record_fee(unpaid);
        assert_eq!(allowances.get_allowance(unpaid), ENTRIES_PER_PAID_FEE);
    }
}
