//! Wallets and accounts in the auditor's own source: 40 and 18 bytes each, without the fields that are usually zero. A record that
//! needs one of those is stored whole in an overflow table, and its compact form holds the index.

use std::io;
use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use rayon::prelude::*;

use crate::ZERO;
use crate::column::{Column, HUGE_PAGE_BYTES};
use crate::prefetch::prefetch_value;
use crate::records::{Account, Record, Wallet};
use crate::vacancy_set::VacancySet;

/// A record with a compact form. The zeroed form is that of the zeroed record.
pub trait Compactable: Record + Send {
    type Compact: Pod + Send + Sync;
    /// Returns `None` unless `expand_record` can restore every byte.
    fn compact_record(&self) -> Option<Self::Compact>;
    fn encode_overflow_index(index: u32) -> Self::Compact;
    fn find_overflow_index(compact: &Self::Compact) -> Option<u32>;
    /// `compact` has no overflow index.
    fn expand_record(compact: &Self::Compact) -> Self;
}

/// A wallet without a trade key or a policy, whose nonce is below `OVERFLOW_NONCE`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct CompactWallet {
    key: [u8; 32],
    nonce: u32,
    /// The overflow index if `nonce` is `OVERFLOW_NONCE`.
    last_account: u32,
}

const OVERFLOW_NONCE: u32 = u32::MAX;

impl Compactable for Wallet {
    type Compact = CompactWallet;

    #[inline]
    fn compact_record(&self) -> Option<CompactWallet> {
        let Self { key, trade_key, nonce, last_account, policy } = *self;
        let fits = trade_key == ZERO && policy == 0 && nonce < OVERFLOW_NONCE.into();
        fits.then_some(CompactWallet { key, nonce: nonce as u32, last_account })
    }

    fn encode_overflow_index(index: u32) -> CompactWallet {
        CompactWallet { key: ZERO, nonce: OVERFLOW_NONCE, last_account: index }
    }

    #[inline]
    fn find_overflow_index(compact: &CompactWallet) -> Option<u32> {
        (compact.nonce == OVERFLOW_NONCE).then_some(compact.last_account)
    }

    #[inline]
    fn expand_record(&CompactWallet { key, nonce, last_account }: &CompactWallet) -> Self {
        Self { key, trade_key: ZERO, nonce: nonce.into(), last_account, policy: 0 }
    }
}

/// An account whose `held` is 0.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct CompactAccount {
    balance: u64,
    /// The overflow index if `status_and_asset` is `OVERFLOW_STATUS_AND_ASSET`.
    wallet: u32,
    previous_account: u32,
    /// `status << ASSET_BITS | asset`.
    status_and_asset: u16,
}

const ASSET_BITS: u32 = 12;
const OVERFLOW_STATUS_AND_ASSET: u16 = u16::MAX;

impl Compactable for Account {
    type Compact = CompactAccount;

    #[inline]
    fn compact_record(&self) -> Option<CompactAccount> {
        let Self { wallet, asset, balance, held, previous_account, status } = *self;
        let status_and_asset = (status << ASSET_BITS | asset) as u16;
        let fits = held == 0 && asset < 1 << ASSET_BITS && status < 4;
        fits.then_some(CompactAccount { balance, wallet, previous_account, status_and_asset })
    }

    fn encode_overflow_index(index: u32) -> CompactAccount {
        CompactAccount { wallet: index, status_and_asset: OVERFLOW_STATUS_AND_ASSET, ..Zeroable::zeroed() }
    }

    #[inline]
    fn find_overflow_index(compact: &CompactAccount) -> Option<u32> {
        (compact.status_and_asset == OVERFLOW_STATUS_AND_ASSET).then_some(compact.wallet)
    }

    #[inline]
    fn expand_record(compact: &CompactAccount) -> Self {
        let CompactAccount { balance, wallet, previous_account, status_and_asset } = *compact;
        let (status, asset) = (status_and_asset >> ASSET_BITS, status_and_asset % (1 << ASSET_BITS));
        Self { wallet, asset: asset.into(), balance, held: 0, previous_account, status: status.into() }
    }
}

pub struct CompactColumn<T: Compactable> {
    items: Column<T::Compact>,
    overflow_records: Column<T>,
    /// The indexes of `overflow_records` to which no item refers.
    vacant: VacancySet,
}

impl<T: Compactable> CompactColumn<T> {
    pub fn create_empty() -> Self {
        Self {
            items: Column::new(T::MAX_COUNT),
            overflow_records: Column::new(T::MAX_COUNT),
            vacant: VacancySet::default(),
        }
    }

    pub fn get_length(&self) -> usize {
        self.items.len()
    }

    /// Appends zeroed records, unless there are `length` already.
    pub fn extend_to(&mut self, length: usize) {
        self.items.resize(length.max(self.items.len()));
    }

    /// Appends `count` zeroed records. It takes their page faults on the rayon pool, because those cost more than a copy.
    pub fn append_prefaulted(&mut self, count: usize) -> io::Result<()> {
        let start = self.items.len();
        self.items.try_resize(start + count)?;
        let pages =
            bytemuck::cast_slice_mut::<_, u8>(&mut self.items[start..]).par_chunks_mut(HUGE_PAGE_BYTES);
        pages.for_each(|page| page.iter_mut().step_by(4096).for_each(|byte| *byte = 0));
        Ok(())
    }

    #[inline(always)]
    fn expand_item(&self, item: &T::Compact) -> T {
        match T::find_overflow_index(item) {
            None => T::expand_record(item),
            Some(index) => self.overflow_records[index as usize],
        }
    }

    /// Returns the items of `range` that exist.
    #[inline(always)]
    fn get_items(&self, range: Range<usize>) -> &[T::Compact] {
        let items = &self.items[..];
        items.get(range.start..range.end.min(items.len())).unwrap_or_default()
    }

    /// Yields the records of `range` that exist.
    #[inline]
    pub fn iter_range(&self, range: Range<usize>) -> impl ExactSizeIterator<Item = T> {
        self.get_items(range).iter().map(|item| self.expand_item(item))
    }

    #[inline(always)]
    pub fn prefetch_range(&self, range: Range<usize>) {
        let bytes: &[u8] = bytemuck::cast_slice(self.get_items(range));
        bytes.iter().step_by(64).chain(bytes.last()).for_each(prefetch_value);
    }

    #[inline(always)]
    pub fn set_record(&mut self, index: usize, record: &T) {
        let item = &mut self.items[index];
        match record.compact_record() {
            Some(compact) if T::find_overflow_index(item).is_none() => *item = compact,
            _ => self.set_overflowing_record(index, *record),
        }
    }

    /// The record at `index` enters the overflow table, stays in it or leaves it.
    #[inline(never)]
    fn set_overflowing_record(&mut self, index: usize, record: T) {
        let old_index = T::find_overflow_index(&self.items[index]);
        if let Some(compact) = record.compact_record() {
            old_index.into_iter().for_each(|old_index| self.vacant.insert(old_index));
            self.items[index] = compact;
            return;
        }
        let length = self.overflow_records.len();
        let overflow_index = old_index.or_else(|| self.vacant.find_lowest()).unwrap_or(length as u32);
        self.vacant.remove(overflow_index);
        self.overflow_records.resize(length.max(overflow_index as usize + 1));
        self.overflow_records[overflow_index as usize] = record;
        self.items[index] = T::encode_overflow_index(overflow_index);
    }
}

#[cfg(test)]
mod tests {
    use std::fmt::Debug;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::groups::{GroupedRecord, hash_groups};
    use crate::merkle::{DEPTH, compute_root};
    use crate::snapshot::compute_commit;

    const MAX_LENGTH: usize = 300;

    /// Returns 0, or a value within 2 of a power of two.
    fn draw_field(rng: &mut StdRng) -> u64 {
        let value = (1u64 << [2, 4, 12, 16, 32, 63][rng.random_range(0..6)]) - rng.random_range(0..3);
        if rng.random_bool(0.7) { 0 } else { value }
    }

    fn compare_with_vector<T: Compactable + GroupedRecord + Debug + PartialEq>(
        draw_record: impl Fn(&mut StdRng) -> T,
    ) {
        let (mut column, mut expected) = (CompactColumn::<T>::create_empty(), Vec::new());
        let rng = &mut StdRng::seed_from_u64(1);
        for length in 0..=MAX_LENGTH {
            column.extend_to(length);
            expected.resize(length, T::zeroed());
            for (index, record) in expected.iter_mut().enumerate() {
                if rng.random_bool(0.05) {
                    *record = draw_record(rng);
                    column.set_record(index, record);
                }
            }
            assert_eq!(Vec::from_iter(column.iter_range(0..MAX_LENGTH)), expected);
            let mut nodes = vec![ZERO; length.div_ceil(T::GROUP_LENGTH)];
            hash_groups::<T>(bytemuck::cast_slice(&expected), &mut nodes);
            let root = compute_root(&nodes, DEPTH - T::GROUP_LENGTH.ilog(4) as usize);
            assert_eq!(root, compute_commit(&expected)[4..]);
        }
        assert!((1..=MAX_LENGTH).contains(&column.overflow_records.len()), "overflow indexes are not reused");
    }

    #[test]
    fn wallets_and_their_root_equal_those_of_whole_records() {
        compare_with_vector(|rng| Wallet {
            key: [draw_field(rng) as u8; 32],
            trade_key: bytemuck::cast([0, 0, 0, draw_field(rng)]),
            nonce: draw_field(rng),
            last_account: draw_field(rng) as u32,
            policy: draw_field(rng) as u32,
        });
    }

    #[test]
    fn accounts_and_their_root_equal_those_of_whole_records() {
        compare_with_vector(|rng| {
            let [wallet, asset, previous_account, status] = [(); 4].map(|()| draw_field(rng) as u32);
            Account {
                wallet,
                asset,
                balance: draw_field(rng),
                held: draw_field(rng),
                previous_account,
                status,
            }
        });
    }
}
