//! The short form in which wallets and accounts are kept in memory (`journal/compact-state.md`). A record that has
//! none is **wide**, and is kept whole in a hash map.

use std::convert::Infallible;
use std::sync::OnceLock;

use bytemuck::Pod;
use mesa_types::state::{Account, Order, Seat, Wallet};
use mesa_types::{AccountId, AssetId, PublicKey, WalletId};
use parking_lot::RwLock;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::MappedVec;

/// The growth of one hash map moves only this fraction of the wide records.
const SHARD_COUNT: usize = 4093;
const LOAD_CHUNK_RECORDS: usize = 1 << 15;

/// A record of a state table.
pub trait Record: Pod + PartialEq + Send + Sync {
    /// Its form in memory, a multiple of 8 bytes. That of a zeroed record is zeroed.
    type Packed: Pod + Send + Sync;

    /// Returns the packed form, or a marker for which [`Self::unpack_record`] returns `None`.
    fn pack_record(&self) -> Self::Packed;
    /// Returns `None` for a wide record.
    fn unpack_record(packed: Self::Packed) -> Option<Self>;
}

const WIDE_NONCE: u32 = u32::MAX;

/// `key || nonce:u32 || last_account:u32`. A wallet with a larger nonce, a trade key or a policy is wide.
impl Record for Wallet {
    type Packed = [u64; 5];

    #[inline]
    fn pack_record(&self) -> [u64; 5] {
        let key: [u64; 4] = bytemuck::cast(self.key);
        let is_narrow = self.trade_key == PublicKey::default() && self.policy == 0;
        let nonce = u32::try_from(self.nonce).ok().filter(|_| is_narrow).unwrap_or(WIDE_NONCE);
        [key[0], key[1], key[2], key[3], bytemuck::cast([nonce, self.last_account.0])]
    }

    #[inline]
    fn unpack_record([key @ .., counters]: [u64; 5]) -> Option<Self> {
        let [nonce, last_account]: [u32; 2] = bytemuck::cast(counters);
        (nonce != WIDE_NONCE).then(|| Self {
            key: bytemuck::cast(key),
            trade_key: PublicKey::default(),
            nonce: nonce.into(),
            last_account: AccountId(last_account),
            policy: 0,
        })
    }
}

const WALLET_BITS: u32 = 30;
const BALANCE_BITS: u32 = 52;
const WIDE_STATUS: u32 = 3;

/// In bits, `wallet:30 || status:2 || previous_account:32 || balance:52 || asset:12`. An account with a larger field
/// or with a hold is wide.
impl Record for Account {
    type Packed = [u64; 2];

    #[inline]
    fn pack_record(&self) -> [u64; 2] {
        let Self { wallet, asset, balance, held, previous_account, status } = *self;
        let excess_bits = wallet.0 >> WALLET_BITS | asset.0 >> (u64::BITS - BALANCE_BITS);
        if u64::from(excess_bits) | balance >> BALANCE_BITS | held != 0 || status >= WIDE_STATUS {
            return [u64::MAX; 2];
        }
        let links = bytemuck::cast([wallet.0 | status << WALLET_BITS, previous_account.0]);
        [links, balance | u64::from(asset.0) << BALANCE_BITS]
    }

    #[inline]
    fn unpack_record([links, amount]: [u64; 2]) -> Option<Self> {
        let [owner, previous_account]: [u32; 2] = bytemuck::cast(links);
        (owner >> WALLET_BITS != WIDE_STATUS).then_some(Self {
            wallet: WalletId(owner % (1 << WALLET_BITS)),
            asset: AssetId((amount >> BALANCE_BITS) as u32),
            balance: amount % (1 << BALANCE_BITS),
            held: 0,
            previous_account: AccountId(previous_account),
            status: owner >> WALLET_BITS,
        })
    }
}

macro_rules! implement_unpacked_record {
    ($($record:ty),*) => {$(
        impl Record for $record {
            type Packed = Self;

            #[inline]
            fn pack_record(&self) -> Self {
                *self
            }

            #[inline]
            fn unpack_record(packed: Self) -> Option<Self> {
                Some(packed)
            }
        }
    )*};
}

/// The list starts with the wallets and the accounts.
macro_rules! implement_other_records {
    ($wallets:tt $accounts:tt $(($variant:ident, $field:ident, $record:ty, $snapshot_version:literal))*) => {
        implement_unpacked_record!(Order, Seat $(, $record)*);
    };
}

mesa_types::list_global_tables!(implement_other_records);

type Shard<R> = RwLock<FxHashMap<u32, R>>;

/// The wide records of one table, by index.
pub struct WideRecords<R>(OnceLock<Box<[Shard<R>]>>);

impl<R> Default for WideRecords<R> {
    fn default() -> Self {
        Self(OnceLock::new())
    }
}

impl<R: Record> WideRecords<R> {
    #[cold]
    fn get_shard(&self, index: u32) -> &Shard<R> {
        &self.0.get_or_init(|| (0..SHARD_COUNT).map(|_| Shard::default()).collect())
            [index as usize % SHARD_COUNT]
    }

    /// Returns the record at `index`, of which the table has `packed`. A race with a write can yield a wrong record.
    #[inline]
    pub fn decode_record(&self, index: u32, packed: R::Packed) -> R {
        R::unpack_record(packed).unwrap_or_else(|| self.read_record(index))
    }

    /// Returns what the table must store at `index` in place of `previous`.
    #[inline]
    pub fn encode_record(&self, index: u32, record: &R, previous: R::Packed) -> R::Packed {
        let packed = record.pack_record();
        let is_wide = R::unpack_record(packed).is_none();
        if is_wide || R::unpack_record(previous).is_none() {
            self.replace_record(index, is_wide.then_some(*record));
        }
        packed
    }

    #[cold]
    fn read_record(&self, index: u32) -> R {
        // This read does not queue behind a writer that waits for a preempted reader.
        self.get_shard(index).read_recursive().get(&index).copied().unwrap_or(R::zeroed())
    }

    #[cold]
    fn replace_record(&self, index: u32, record: Option<R>) {
        let mut shard = self.get_shard(index).write();
        match record {
            Some(record) => shard.insert(index, record),
            None => shard.remove(&index),
        };
    }
}

/// The loaded records of one table.
pub struct PackedRecords<R> {
    /// The packed form of each record.
    pub words: MappedVec<u64>,
    /// The records whose packed form is a marker.
    pub wide: WideRecords<R>,
}

impl<R: Record> PackedRecords<R> {
    const RECORD_WORDS: usize = size_of::<R::Packed>() / 8;
    const CHUNK_WORDS: usize = LOAD_CHUNK_RECORDS * Self::RECORD_WORDS;

    /// Builds a table on the global rayon pool. `read_records` fills its buffer with the records from an index on.
    pub fn load<E: Send>(
        record_count: usize,
        read_records: impl Fn(usize, &mut [R]) -> Result<(), E> + Sync,
    ) -> Result<Self, E> {
        let (mut words, wide) = (MappedVec::<u64>::new(), WideRecords::default());
        words.grow_zeroed(record_count * Self::RECORD_WORDS);
        let pack_chunk = |records: &mut Vec<R>, (chunk_index, words): (usize, &mut [u64])| {
            let first_index = chunk_index * LOAD_CHUNK_RECORDS;
            let targets: &mut [R::Packed] = bytemuck::cast_slice_mut(words);
            records.resize(targets.len(), R::zeroed());
            read_records(first_index, records)?;
            for (index, (target, record)) in (first_index as u32..).zip(targets.iter_mut().zip(records)) {
                *target = wide.encode_record(index, record, bytemuck::Zeroable::zeroed());
            }
            Ok(())
        };
        words.par_chunks_mut(Self::CHUNK_WORDS).enumerate().try_for_each_init(Vec::new, pack_chunk)?;
        Ok(Self { words, wide })
    }

    /// Packs `records`.
    pub fn from_records(records: &[R]) -> Self {
        let Ok(packed) = Self::load::<Infallible>(records.len(), |first_index, buffer| {
            buffer.copy_from_slice(&records[first_index..][..buffer.len()]);
            Ok(())
        });
        packed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stores each record whose set bits are one range at the same index, and returns the number of packed bits.
    fn count_packed_bits<R: Record + std::fmt::Debug>() -> usize {
        let (wide, mut packed, mut count) = (WideRecords::default(), R::zeroed().pack_record(), 0);
        assert!(bytemuck::bytes_of(&packed).iter().all(|byte| *byte == 0));
        for first_bit in 0..8 * size_of::<R>() {
            let mut record = R::zeroed();
            for bit in first_bit..8 * size_of::<R>() {
                bytemuck::bytes_of_mut(&mut record)[bit / 8] |= 1 << (bit % 8);
                packed = wide.encode_record(7, &record, packed);
                assert_eq!(wide.decode_record(7, packed), record);
                let is_packed = R::unpack_record(packed).is_some();
                assert_eq!(wide.get_shard(7).read().is_empty(), is_packed);
                count += usize::from(is_packed && bit == first_bit);
            }
        }
        count
    }

    #[test]
    fn every_bit_of_a_record_is_kept_and_only_wide_records_are_in_the_map() {
        assert_eq!((count_packed_bits::<Wallet>(), count_packed_bits::<Account>()), (320, 128));
    }
}
