//! The number of unconfirmed entries that each sequence has paid for (`journal/sparse-wallet-table.md`).
//!
//! A sequence that is unknown here counts as one paid fee, because the state does not show which nonces were paid.
//! Forgetting a higher allowance only delays a sender, so those share a table of fixed size. Forgetting an allowance of
//! 0 would grant unpaid entries, so that is a bit which only the sequence's own fee clears.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use mesa_memory::MappedVec;
use mesa_types::SequenceId;

use crate::ENTRIES_PER_PAID_FEE;

const BUCKET_COUNT: usize = 1 << 16;
/// A bucket has the size of a cache line.
const BUCKET_ROW_COUNT: usize = 8;

/// A wallet id, and the allowance of its sequence. It is vacant if the allowance is 0.
type Row = [u32; 2];

pub(crate) struct Allowances {
    /// A new row replaces the lowest of its bucket, so a sequence is displaced only where seven others have paid more.
    buckets: Vec<[Row; BUCKET_ROW_COUNT]>,
    /// Secretly seeded, so that nobody can choose wallets that share another's bucket.
    hasher: RandomState,
    /// One bit per sequence, up to the last one that has ever had an unpaid entry.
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

/// Returns the index of the word, and the mask of the bit, of `sequence` in the bitmap.
#[inline]
fn locate_bit(sequence: SequenceId) -> (usize, u64) {
    let index = 2 * sequence.wallet.to_index() + usize::from(sequence.is_trade());
    (index / 64, 1 << (index % 64))
}

impl Allowances {
    /// The two sequences of a wallet never share a bucket.
    #[inline]
    fn compute_bucket_index(&self, sequence: SequenceId) -> usize {
        (2 * self.hasher.hash_one(sequence.wallet) as u32 as usize + usize::from(sequence.is_trade()))
            % BUCKET_COUNT
    }

    /// Reads the memory of `sequences` into the cache. This loop overlaps the misses, which one with branches cannot.
    pub fn preload_sequences(&self, sequences: impl Iterator<Item = SequenceId>) {
        std::hint::black_box(sequences.fold(0, |bits, sequence| {
            let bucket = &self.buckets[self.compute_bucket_index(sequence)];
            bits | bucket[0][0] | bucket[BUCKET_ROW_COUNT - 1][1] | u32::from(self.is_revoked(sequence))
        }));
    }

    /// Whether the allowance of `sequence` is 0.
    #[inline]
    pub fn is_revoked(&self, sequence: SequenceId) -> bool {
        let (index, mask) = locate_bit(sequence);
        self.unpaid_bitmap.get(index).is_some_and(|word| word & mask != 0)
    }

    pub fn get_allowance(&self, sequence: SequenceId) -> u32 {
        if self.is_revoked(sequence) {
            return 0;
        }
        let rows = self.buckets[self.compute_bucket_index(sequence)].iter();
        rows.filter(|row| row[0] == sequence.wallet.0).map(|row| row[1]).fold(ENTRIES_PER_PAID_FEE, u32::max)
    }

    /// Raises the allowance of `sequence` by one fee.
    pub fn record_fee(&mut self, sequence: SequenceId) {
        if self.is_revoked(sequence) {
            let (index, mask) = locate_bit(sequence);
            self.unpaid_bitmap[index] &= !mask;
            return;
        }
        let bucket_index = self.compute_bucket_index(sequence);
        let bucket = &mut self.buckets[bucket_index];
        match bucket.iter_mut().find(|row| row[0] == sequence.wallet.0 && row[1] > 0) {
            Some(row) => row[1] = row[1].saturating_add(ENTRIES_PER_PAID_FEE),
            None => {
                let lowest = bucket.iter_mut().min_by_key(|row| row[1]).expect("a bucket has rows");
                *lowest = [sequence.wallet.0, 2 * ENTRIES_PER_PAID_FEE];
            }
        }
    }

    /// Sets the allowance of `sequence` to 0. Its wallet must exist, which bounds the bitmap.
    pub fn revoke_allowance(&mut self, sequence: SequenceId) {
        let (index, mask) = locate_bit(sequence);
        self.unpaid_bitmap.grow_zeroed(self.unpaid_bitmap.len().max(index + 1));
        self.unpaid_bitmap[index] |= mask;
        let bucket_index = self.compute_bucket_index(sequence);
        let rows = self.buckets[bucket_index].iter_mut();
        rows.filter(|row| row[0] == sequence.wallet.0).for_each(|row| row[1] = 0);
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::WalletId;

    use super::*;

    #[test]
    fn other_senders_neither_reset_an_unpaid_allowance_nor_displace_a_high_one() {
        let mut allowances = Allowances::default();
        let [[unpaid, unpaid_trade], [busy, busy_trade]] = [0, 1].map(WalletId).map(SequenceId::list_both);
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
