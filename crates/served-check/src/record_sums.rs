//! A secretly keyed sum of record hashes for each group of 16 wallets or accounts (`journal/record-sums.md`).
//!
//! Only the auditor's records enter a sum. A group that is read from anywhere else, and has that sum, is the auditor's.

use std::hash::BuildHasher;
use std::marker::PhantomData;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytemuck::{Pod, pod_read_unaligned};
use foldhash::quality::RandomState;
use mesa_auditor::records::{Account, Wallet};
use mesa_auditor::{Auditor, Table, TableChanges};

const GROUP_RECORDS: usize = 16;

/// An untrusted copy of the finalized wallets and accounts.
pub trait RecordSource: Send + Sync {
    /// Fills `buffer` with the encoded wallets from `first_id` on, and returns their height. An absent one is left as it is.
    fn read_wallets(&self, first_id: u32, buffer: &mut [u8]) -> u64;

    /// Does the same for accounts.
    fn read_accounts(&self, first_id: u32, buffer: &mut [u8]) -> u64;
}

pub(crate) trait SummedRecord: Pod {
    const TABLE: Table;
    /// The fields that a sum covers.
    type Fields;

    fn get_fields(&self) -> Self::Fields;
    fn compute_hash(&self, hasher: &RandomState, id: u32) -> u64;
    fn read_group(source: &dyn RecordSource, first_id: u32, buffer: &mut [u8]) -> u64;
}

#[derive(Clone, Copy, Hash)]
pub(crate) struct WalletFields {
    pub nonce: u64,
    pub last_account: u32,
}

impl SummedRecord for Wallet {
    const TABLE: Table = Table::Wallets;
    type Fields = WalletFields;

    fn get_fields(&self) -> WalletFields {
        WalletFields { nonce: self.nonce, last_account: self.last_account }
    }

    fn compute_hash(&self, hasher: &RandomState, id: u32) -> u64 {
        hasher.hash_one((id, self.get_fields()))
    }

    fn read_group(source: &dyn RecordSource, first_id: u32, buffer: &mut [u8]) -> u64 {
        source.read_wallets(first_id, buffer)
    }
}

impl SummedRecord for Account {
    const TABLE: Table = Table::Accounts;
    type Fields = Self;

    fn get_fields(&self) -> Self {
        *self
    }

    fn compute_hash(&self, hasher: &RandomState, id: u32) -> u64 {
        let [first, second, third, fourth]: [u64; 4] = bytemuck::cast(*self);
        hasher.hash_one((id, first, second, third, fourth))
    }

    fn read_group(source: &dyn RecordSource, first_id: u32, buffer: &mut [u8]) -> u64 {
        source.read_accounts(first_id, buffer)
    }
}

/// The unverified records of one group.
pub(crate) struct Group<R> {
    first_id: u32,
    records: [R; GROUP_RECORDS],
    /// The height at which the source had them.
    pub height: u64,
}

impl<R: SummedRecord> Group<R> {
    /// Reads the group that has the record `id`.
    pub fn read(source: &dyn RecordSource, id: u32) -> Self {
        let (first_id, mut records) = (id - id % GROUP_RECORDS as u32, [R::zeroed(); GROUP_RECORDS]);
        let height = R::read_group(source, first_id, bytemuck::cast_slice_mut(&mut records));
        Self { first_id, records, height }
    }

    /// Restores the records that preceded `changes`.
    pub fn revert_changes(&mut self, changes: TableChanges<'_>) {
        let start = changes.indexes.partition_point(|id| *id < self.first_id);
        let before = changes.before[start * size_of::<R>()..].chunks_exact(size_of::<R>());
        for (id, bytes) in changes.indexes[start..].iter().zip(before) {
            let Some(record) = self.records.get_mut((id - self.first_id) as usize) else { break };
            *record = pod_read_unaligned(bytes);
        }
    }
}

/// The sums of a state that is being loaded. They must get the very bytes that the auditor hashes to that state's root.
pub struct LoadedSums {
    pub(crate) wallets: RecordSums<Wallet>,
    pub(crate) accounts: RecordSums<Account>,
}

impl LoadedSums {
    /// Prepares for tables of these lengths.
    pub fn new(wallet_count: u32, account_count: u32) -> Self {
        Self {
            wallets: RecordSums::with_length(wallet_count),
            accounts: RecordSums::with_length(account_count),
        }
    }

    /// Sums the state of `auditor` on one thread.
    pub(crate) fn from_auditor(auditor: &Auditor) -> Self {
        Self {
            wallets: RecordSums::new(auditor.iter_wallets()),
            accounts: RecordSums::new(auditor.iter_accounts()),
        }
    }

    /// Sums the encoded wallets from `first_id` on, which are whole groups of 16 unless they end the table.
    pub fn add_wallets(&self, first_id: u32, bytes: &[u8]) {
        self.wallets.add_records(first_id, bytes);
    }

    /// Does the same for accounts.
    pub fn add_accounts(&self, first_id: u32, bytes: &[u8]) {
        self.accounts.add_records(first_id, bytes);
    }
}

/// The sums and the length of one table.
pub(crate) struct RecordSums<R> {
    hasher: RandomState,
    sums: Vec<AtomicU64>,
    length: u32,
    record_type: PhantomData<R>,
}

impl<R: SummedRecord> RecordSums<R> {
    /// Returns the sums of `length` records, none of which is added yet.
    fn with_length(length: u32) -> Self {
        let group_count = (length as usize).div_ceil(GROUP_RECORDS);
        // The spare capacity is never touched until the table grows, and spares the committer a copy then.
        let mut sums = Vec::with_capacity(2 * group_count);
        sums.resize_with(group_count, AtomicU64::default);
        Self { hasher: RandomState::default(), sums, length, record_type: PhantomData }
    }

    /// Sums the encoded records from `first_id` on, which are whole groups unless they end the table.
    fn add_records(&self, first_id: u32, bytes: &[u8]) {
        assert!(first_id.is_multiple_of(GROUP_RECORDS as u32), "first_id {first_id} does not start a group");
        let groups = bytes.chunks(GROUP_RECORDS * size_of::<R>());
        for (first_id, group) in (first_id..).step_by(GROUP_RECORDS).zip(groups) {
            let records = (first_id..).zip(group.chunks_exact(size_of::<R>()));
            let hashes =
                records.map(|(id, bytes)| pod_read_unaligned::<R>(bytes).compute_hash(&self.hasher, id));
            self.sums[first_id as usize / GROUP_RECORDS].store(hashes.fold(0, u64::wrapping_add), Relaxed);
        }
    }

    fn new(mut records: impl ExactSizeIterator<Item = R>) -> Self {
        let (sums, mut group) = (Self::with_length(records.len() as u32), Vec::new());
        for first_id in (0..sums.length).step_by(GROUP_RECORDS) {
            group.splice(.., records.by_ref().take(GROUP_RECORDS));
            sums.add_records(first_id, bytemuck::cast_slice(&group));
        }
        sums
    }

    pub fn get_length(&self) -> u32 {
        self.length
    }

    pub fn apply_changes(&mut self, changes: TableChanges<'_>) {
        let old_length = self.length;
        self.length = old_length.max(changes.indexes.last().map_or(0, |id| id + 1));
        self.sums.resize_with((self.length as usize).div_ceil(GROUP_RECORDS), AtomicU64::default);
        for (id, before, after) in changes.iter_records() {
            let hash_record = |bytes| pod_read_unaligned::<R>(bytes).compute_hash(&self.hasher, id);
            let old_hash = if id < old_length { hash_record(before) } else { 0 };
            let sum = self.sums[id as usize / GROUP_RECORDS].get_mut();
            *sum = sum.wrapping_sub(old_hash).wrapping_add(hash_record(after));
        }
    }

    /// Returns the record `id` of `group`, if the group has its sum. `id` must be below the length.
    pub fn verify_record(&self, group: &Group<R>, id: u32) -> Option<R::Fields> {
        let records = (group.first_id..self.length).zip(&group.records);
        let sum =
            records.map(|(id, record)| record.compute_hash(&self.hasher, id)).fold(0, u64::wrapping_add);
        (sum == self.sums[id as usize / GROUP_RECORDS].load(Relaxed))
            .then(|| group.records[id as usize % GROUP_RECORDS].get_fields())
    }
}

#[cfg(test)]
mod tests {
    use bytemuck::{Zeroable, cast_slice};

    use super::*;

    fn build_account(balance: u64) -> Account {
        Account { balance, ..Account::zeroed() }
    }

    fn build_group(first_id: u32) -> Group<Account> {
        let records = std::array::from_fn(|index| build_account(u64::from(first_id) + index as u64));
        Group { first_id, records, height: 0 }
    }

    #[test]
    fn any_changed_bit_swap_or_compensating_error_of_a_group_is_refused() {
        let sums = RecordSums::new((0..32_u32).map(u64::from).map(build_account));
        assert_eq!(sums.verify_record(&build_group(16), 20), Some(build_account(20)));
        let assert_refused = |edit_group: &dyn Fn(&mut [Account; 16])| {
            let mut group = build_group(16);
            edit_group(&mut group.records);
            assert_eq!(sums.verify_record(&group, 20), None);
        };
        for bit in 0..8 * size_of::<[Account; 16]>() {
            assert_refused(&|records| bytemuck::cast_slice_mut::<_, u8>(records)[bit / 8] ^= 1 << (bit % 8));
        }
        assert_refused(&|records| records.swap(4, 5));
        assert_refused(&|records| (records[4].balance, records[9].balance) = (19, 26));
        assert_refused(&|records| *records = build_group(0).records);
    }

    #[test]
    fn later_group_is_verified_after_its_changes_are_reverted_or_applied() {
        let mut sums = RecordSums::new((0..18_u32).map(u64::from).map(build_account));
        let (before, after) = ([3, 17, 0].map(build_account), [103, 117, 118].map(build_account));
        let changes = TableChanges {
            table: Table::Accounts,
            record_size: size_of::<Account>(),
            old_length: 18,
            indexes: &[3, 17, 18],
            before: cast_slice(&before),
            after: cast_slice(&after),
        };
        let [mut reverted, mut later] = [16; 2].map(build_group);
        for group in [&mut reverted, &mut later] {
            group.records[1..3].copy_from_slice(&after[1..]);
        }
        reverted.revert_changes(changes);
        let verify_both =
            |sums: &RecordSums<_>| [&reverted, &later].map(|group| sums.verify_record(group, 17));
        assert_eq!(verify_both(&sums), [Some(before[1]), None]);
        sums.apply_changes(changes);
        assert_eq!((verify_both(&sums), sums.get_length()), ([None, Some(after[1])], 19));
    }
}
