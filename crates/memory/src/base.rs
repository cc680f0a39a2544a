//! The base tables: a node's only copy of the finalized wallets and accounts (`journal/one-base-table.md`).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use mesa_types::StateDelta;
use mesa_types::state::{Account, StateTables, TableDelta, Wallet};
use parking_lot::{Condvar, Mutex};

use crate::{PackedRecords, Record, SharedVector, WideRecords};

/// The writer starts loading a record this many records before it writes it.
const PREFETCH_DISTANCE: usize = 16;

/// A table that one thread changes while others read it.
///
/// A record is not read or written atomically, so a reader must avoid the records that the writer is changing.
pub struct SharedTable<R: Record> {
    packed: SharedVector<R::Packed>,
    wide: WideRecords<R>,
}

impl<R: Record> SharedTable<R> {
    /// Copies `records`.
    pub fn new(records: &[R]) -> Self {
        PackedRecords::from_records(records).into()
    }

    /// Returns the number of records.
    pub fn get_length(&self) -> usize {
        self.packed.get_length()
    }

    /// Returns the record at `index` if it exists.
    #[inline]
    pub fn get_record(&self, index: usize) -> Option<R> {
        Some(self.wide.decode_record(index as u32, self.packed.get_record(index)?))
    }

    /// Fills `records` with those from `first_index` on, and with zeros beyond the table's length.
    #[inline]
    pub fn copy_records(&self, first_index: usize, records: &mut [R]) {
        if let Some(packed_records) = self.packed.iter_initial_records(first_index, records.len()) {
            for (index, (record, packed)) in
                (first_index as u32..).zip(records.iter_mut().zip(packed_records))
            {
                *record = self.wide.decode_record(index, packed);
            }
            return;
        }
        for (index, record) in (first_index..).zip(records) {
            *record = self.get_record(index).unwrap_or(R::zeroed());
        }
    }

    /// Starts loading `record_count` records from `first_index` on, which may be out of range.
    #[inline]
    pub fn prefetch_records(&self, first_index: usize, record_count: usize) {
        self.packed.prefetch_records(first_index, record_count);
    }

    /// Writes or appends the record at `index`.
    pub fn set_record(&self, index: u32, record: &R) {
        let previous = self.packed.get_record(index as usize).unwrap_or(bytemuck::Zeroable::zeroed());
        self.packed.set_record(index as usize, &self.wide.encode_record(index, record, previous));
    }

    /// Writes the records of `delta`.
    pub fn apply_delta(&self, delta: &TableDelta<R>) {
        for (position, (index, record)) in delta.0.iter().enumerate() {
            if let Some((upcoming_index, _)) = delta.0.get(position + PREFETCH_DISTANCE) {
                self.prefetch_records(*upcoming_index as usize, 1);
            }
            self.set_record(*index, record);
        }
    }
}

impl<R: Record> From<PackedRecords<R>> for SharedTable<R> {
    fn from(PackedRecords { words, wide }: PackedRecords<R>) -> Self {
        Self { packed: SharedVector::from_words(words), wide }
    }
}

/// A handle of the wallets and accounts after a finalized block. Only the committer writes them, and no reader waits for it.
///
/// An executor reads a record here only if none of its blocks above [`Self::get_height`] has changed it. That is the
/// record of its own chain, because its [`HeightLimit`] keeps the committer from applying a block of another fork.
#[derive(Clone)]
pub struct BaseTables {
    /// The wallet table.
    pub wallets: Arc<SharedTable<Wallet>>,
    /// The account table.
    pub accounts: Arc<SharedTable<Account>>,
    heights: Arc<Heights>,
}

struct Heights {
    applied: AtomicU64,
    limit: Mutex<u64>,
    limit_change: Condvar,
}

impl BaseTables {
    /// Takes the tables after the block at `height`.
    pub fn new(height: u64, wallets: SharedTable<Wallet>, accounts: SharedTable<Account>) -> Self {
        let heights =
            Heights { applied: height.into(), limit: u64::MAX.into(), limit_change: Condvar::new() };
        Self { wallets: wallets.into(), accounts: accounts.into(), heights: heights.into() }
    }

    /// Copies the wallets and accounts of `tables`, the state after the block at `height`.
    pub fn from_tables(height: u64, tables: &StateTables) -> Self {
        Self::new(height, SharedTable::new(&tables.wallets), SharedTable::new(&tables.accounts))
    }

    /// Returns the height of the last block that is completely applied.
    pub fn get_height(&self) -> u64 {
        self.heights.applied.load(Ordering::Acquire)
    }

    /// Keeps the committer at the current height.
    pub fn limit_height(&self) -> HeightLimit {
        *self.heights.limit.lock() = self.get_height();
        HeightLimit(self.heights.clone())
    }

    /// Waits for at most `timeout` until the next block may be applied, and returns whether it may.
    pub fn wait_for_next_height(&self, timeout: Duration) -> bool {
        let (height, mut limit) = (self.get_height(), self.heights.limit.lock());
        self.heights.limit_change.wait_while_for(&mut limit, |limit| *limit <= height, timeout);
        *limit > height
    }

    /// Advances the tables by one block, after [`Self::wait_for_next_height`] has returned true.
    pub fn apply_delta(&self, delta: &StateDelta) {
        self.wallets.apply_delta(&delta.wallets);
        self.accounts.apply_delta(&delta.accounts);
        self.heights.applied.fetch_add(1, Ordering::Release);
    }
}

/// The highest block that the committer may apply. Dropping it removes the limit.
pub struct HeightLimit(Arc<Heights>);

impl HeightLimit {
    /// Permits the blocks up to `height`, which both executors have executed and will not roll back.
    pub fn raise_limit(&self, height: u64) {
        let mut limit = self.0.limit.lock();
        *limit = height.max(*limit);
        drop(limit);
        self.0.limit_change.notify_one();
    }
}

impl Drop for HeightLimit {
    fn drop(&mut self) {
        self.raise_limit(u64::MAX);
    }
}

/// A whole state whose two largest tables are packed.
pub struct PackedTables {
    /// The wallets and the accounts.
    pub base: BaseTables,
    /// The rest of the state. It has no wallets or accounts.
    pub others: StateTables,
}

impl PackedTables {
    /// Packs `tables`, the state after the block at `height`.
    pub fn new(height: u64, tables: StateTables) -> Self {
        Self {
            base: BaseTables::from_tables(height, &tables),
            others: StateTables { wallets: Vec::new(), accounts: Vec::new(), ..tables },
        }
    }

    /// Advances the whole state by one block. See [`BaseTables::apply_delta`].
    pub fn apply_delta(&mut self, delta: &StateDelta) {
        self.base.apply_delta(delta);
        let (wallets, accounts) = Default::default();
        self.others.apply_delta(&StateDelta { wallets, accounts, ..delta.clone() });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_of_several_chunks_has_the_packed_and_the_wide_records() {
        let build_account = |index| Account { balance: index, held: index % 5 / 4, ..Account::default() };
        let accounts = Vec::from_iter((0..70_001).map(build_account));
        let table = SharedTable::new(&accounts);
        assert!((0..).map_while(|index| table.get_record(index)).eq(accounts.iter().copied()));
        table.set_record(70_001, &build_account(70_001));
        for first_index in [0, 69_985, 69_990, 70_001, 80_000] {
            let mut actual = [build_account(1); 16];
            table.copy_records(first_index, &mut actual);
            let expected =
                (first_index as u64..).map(|index| build_account(if index <= 70_001 { index } else { 0 }));
            assert!(expected.take(16).eq(actual), "first_index is {first_index}");
        }
    }

    #[test]
    fn the_committer_passes_a_height_limit_only_after_it_is_raised_or_dropped() {
        let base = BaseTables::from_tables(7, &StateTables::default());
        let limit = base.limit_height();
        assert!(!base.wait_for_next_height(Duration::ZERO));
        limit.raise_limit(8);
        limit.raise_limit(3);
        assert!(base.wait_for_next_height(Duration::ZERO));
        base.apply_delta(&StateDelta::default());
        assert_eq!((base.get_height(), base.wait_for_next_height(Duration::ZERO)), (8, false));
        drop(limit);
        assert!(base.wait_for_next_height(Duration::ZERO));
    }
}
