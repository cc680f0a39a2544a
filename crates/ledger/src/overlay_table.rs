//! The wallets or accounts at the executor's tip: the base table under the records of the blocks that it may lack.

use std::collections::VecDeque;
use std::marker::PhantomData;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use mesa_memory::{MappedVec, Record, SharedTable, prefetch_line};
use mesa_types::merkle::ARITY;

use crate::memory::{SharedBuffer, prefetch_for_write};
use crate::table::{RecordStorage, Table};

/// A shorter table has a bucket per record. In a longer one, the unfinalized blocks of the peak load occupy about 3% of the
/// buckets, and no chain can be longer than the table's length divided by this.
const MAX_BUCKET_COUNT: usize = 1 << 24;
const PREFETCH_DISTANCE: usize = 16;
/// The slot that ends a chain. It holds no record.
const NO_SLOT: u32 = 0;

pub(crate) type OverlayTable<R> = Table<R, Overlay<R>>;

/// What precedes the record in a slot. It changes only with exclusive access.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct SlotHeader {
    index: u32,
    next_slot: u32,
    /// The number of times that the retained blocks list the slot.
    reference_count: u64,
}

/// A chained hash table of the records that a retained block could write. A record's bucket is the low bits of its index,
/// so the 16 records of a Merkle group share one cache line of buckets, and growth moves no record.
pub(crate) struct Overlay<R: Record> {
    base: Arc<SharedTable<R>>,
    /// The first slot of each chain.
    buckets: MappedVec<u32>,
    slots: SharedBuffer,
    slot_count: u32,
    free_slots: Vec<u32>,
    /// The index and the slot of each record of each retained block, from the oldest block.
    blocks: VecDeque<Vec<(u32, u32)>>,
    record_type: PhantomData<R>,
}

impl<R: Record> OverlayTable<R> {
    /// Starts with the records of `base`, which must not change during the call.
    pub(crate) fn from_base(base: Arc<SharedTable<R>>) -> Self {
        let length = base.get_length() as u32;
        let overlay = Overlay {
            base,
            buckets: MappedVec::new(),
            slots: SharedBuffer::new(MappedVec::new()),
            slot_count: NO_SLOT + 1,
            free_slots: Vec::new(),
            blocks: VecDeque::new(),
            record_type: PhantomData,
        };
        let mut table = Self::from_storage(overlay, length);
        // No block should wait for a page fault.
        std::hint::black_box(&mut table.storage.buckets[..]).fill(NO_SLOT);
        table
    }

    /// Starts the block for which later records are retained and appended.
    pub(crate) fn begin_block(&mut self) {
        self.storage.blocks.push_back(Vec::new());
    }

    /// Releases the records of the newest block, whose prior values have been restored.
    pub(crate) fn release_newest_block(&mut self) {
        let records = self.storage.blocks.pop_back().expect("a block is retained");
        self.storage.release_records(&records);
    }

    /// Releases the records of the oldest block, which the base has applied.
    pub(crate) fn release_oldest_block(&mut self) {
        let records = self.storage.blocks.pop_front().expect("a block is retained");
        self.storage.release_records(&records);
    }

    /// Returns the number of records that are not read from the base.
    pub(crate) fn count_retained_records(&self) -> usize {
        (self.storage.slot_count - 1) as usize - self.storage.free_slots.len()
    }
}

impl<R: Record> Overlay<R> {
    const HEADER_WORDS: usize = size_of::<SlotHeader>() / 8;
    /// No two slots share a cache line, because different threads write them.
    const SLOT_WORDS: usize = (size_of::<SlotHeader>() + size_of::<R>()).next_multiple_of(64) / 8;

    #[inline]
    fn get_first_slot(&self, index: u32) -> u32 {
        self.buckets.get(index as usize % MAX_BUCKET_COUNT).copied().unwrap_or(NO_SLOT)
    }

    #[inline]
    fn read_header(&self, slot: u32) -> SlotHeader {
        self.slots.read_at(slot as usize * Self::SLOT_WORDS)
    }

    #[inline]
    fn write_header(&mut self, slot: u32, header: SlotHeader) {
        self.slots.write_at(slot as usize * Self::SLOT_WORDS, &header);
    }

    #[inline]
    fn get_record_offset(slot: u32) -> usize {
        slot as usize * Self::SLOT_WORDS + Self::HEADER_WORDS
    }

    #[inline]
    fn find_slot(&self, index: u32) -> Option<u32> {
        let mut slot = self.get_first_slot(index);
        while slot != NO_SLOT {
            let header = self.read_header(slot);
            if header.index == index {
                return Some(slot);
            }
            slot = header.next_slot;
        }
        None
    }

    #[inline]
    fn read_base_record(&self, index: u32) -> R {
        self.base.get_record(index as usize).unwrap_or(R::zeroed())
    }

    #[inline]
    fn prefetch_bucket(&self, index: u32) {
        prefetch_line(self.buckets.as_ptr().wrapping_add(index as usize % MAX_BUCKET_COUNT).cast());
    }

    #[inline]
    fn prefetch_slot(&self, slot: u32) {
        if slot != NO_SLOT {
            let address = self.slots.get_address::<u64>(slot as usize * Self::SLOT_WORDS);
            prefetch_for_write(address, 8 * Self::SLOT_WORDS);
        }
    }

    /// Adds a reference to the record at `index`, and returns its slot.
    fn retain_record(&mut self, index: u32) -> u32 {
        if let Some(slot) = self.find_slot(index) {
            let header = self.read_header(slot);
            self.write_header(slot, SlotHeader { reference_count: header.reference_count + 1, ..header });
            return slot;
        }
        let slot = self.allocate_slot();
        let next_slot = std::mem::replace(&mut self.buckets[index as usize % MAX_BUCKET_COUNT], slot);
        self.write_header(slot, SlotHeader { index, next_slot, reference_count: 1 });
        self.slots.write_at(Self::get_record_offset(slot), &self.read_base_record(index));
        slot
    }

    fn allocate_slot(&mut self) -> u32 {
        if let Some(position) = self.free_slots.len().checked_sub(PREFETCH_DISTANCE) {
            self.prefetch_slot(self.free_slots[position]);
        }
        self.free_slots.pop().unwrap_or_else(|| {
            self.slot_count += 1;
            self.slots.reserve_bytes(8 * self.slot_count as usize * Self::SLOT_WORDS);
            self.slot_count - 1
        })
    }

    fn release_records(&mut self, records: &[(u32, u32)]) {
        for (position, &(index, slot)) in records.iter().enumerate() {
            if let Some(&(upcoming_index, upcoming_slot)) = records.get(position + PREFETCH_DISTANCE) {
                self.prefetch_bucket(upcoming_index);
                self.prefetch_slot(upcoming_slot);
            }
            let header = self.read_header(slot);
            assert_eq!(header.index, index, "slot {slot} holds another record");
            match header.reference_count - 1 {
                0 => self.remove_slot(slot, header),
                reference_count => self.write_header(slot, SlotHeader { reference_count, ..header }),
            }
        }
    }

    fn remove_slot(&mut self, slot: u32, SlotHeader { index, next_slot, .. }: SlotHeader) {
        self.free_slots.push(slot);
        let mut previous_slot = self.get_first_slot(index);
        if previous_slot == slot {
            self.buckets[index as usize % MAX_BUCKET_COUNT] = next_slot;
            return;
        }
        while self.read_header(previous_slot).next_slot != slot {
            previous_slot = self.read_header(previous_slot).next_slot;
            assert_ne!(previous_slot, NO_SLOT, "the chain of record {index} lacks slot {slot}");
        }
        self.write_header(previous_slot, SlotHeader { next_slot, ..self.read_header(previous_slot) });
    }
}

impl<R: Record> RecordStorage<R> for Overlay<R> {
    fn reserve_records(&mut self, record_count: usize) {
        self.buckets.grow_zeroed(record_count.min(MAX_BUCKET_COUNT));
    }

    fn retain_records(&mut self, indexes: &[u32]) {
        let mut records = self.blocks.pop_back().expect("retain_records follows begin_block");
        records.reserve(indexes.len());
        indexes.iter().take(2 * PREFETCH_DISTANCE).for_each(|index| self.prefetch_records(*index, 1));
        for (position, &index) in indexes.iter().enumerate() {
            indexes.get(position + 2 * PREFETCH_DISTANCE).inspect(|index| self.prefetch_records(**index, 1));
            indexes.get(position + PREFETCH_DISTANCE).inspect(|index| self.prefetch_write(**index));
            records.push((index, self.retain_record(index)));
        }
        self.blocks.push_back(records);
    }

    #[inline(always)]
    fn read_record(&self, index: u32) -> R {
        match self.find_slot(index) {
            Some(slot) => self.slots.read_at(Self::get_record_offset(slot)),
            None => self.read_base_record(index),
        }
    }

    #[inline]
    fn read_siblings(&self, parent: u32) -> [R; ARITY] {
        let (first_index, mut records) = (parent * ARITY as u32, [R::zeroed(); ARITY]);
        self.base.copy_records(first_index as usize, &mut records);
        for (index, record) in (first_index..).zip(&mut records) {
            if let Some(slot) = self.find_slot(index) {
                *record = self.slots.read_at(Self::get_record_offset(slot));
            }
        }
        records
    }

    #[inline]
    fn write_record(&self, index: u32, record: &R) {
        let Some(slot) = self.find_slot(index) else {
            panic!("record {index} is not in the block's write set")
        };
        self.slots.write_at(Self::get_record_offset(slot), record);
    }

    #[inline]
    fn prefetch_records(&self, first_index: u32, record_count: usize) {
        self.prefetch_bucket(first_index);
        self.base.prefetch_records(first_index as usize, record_count);
    }

    #[inline]
    fn prefetch_write(&self, index: u32) {
        self.prefetch_slot(self.get_first_slot(index));
    }
}

#[cfg(test)]
mod tests {
    use mesa_memory::PackedRecords;
    use mesa_types::state::Account;

    use super::*;

    fn build_account(balance: u64) -> Account {
        Account { balance, held: balance % 2, ..Account::default() }
    }

    fn write_block(table: &mut OverlayTable<Account>, indexes: &[u32], balance: u64) {
        table.begin_block();
        table.retain_records(indexes);
        indexes.iter().for_each(|index| table.write(*index, &build_account(balance)));
    }

    #[test]
    fn a_record_is_read_from_the_base_only_after_its_last_block_is_released() {
        let base = Arc::new(SharedTable::new(&[1, 2, 3].map(build_account)));
        let mut table = OverlayTable::from_base(base.clone());
        let list_balances =
            |table: &OverlayTable<Account>| [0, 1, 2, 3].map(|index| table.read(index).balance);
        write_block(&mut table, &[0, 1], 10);
        write_block(&mut table, &[1, 2], 21);
        table.push(&build_account(22));
        assert_eq!((list_balances(&table), base.get_length()), ([10, 21, 21, 22], 3));
        [0, 1].into_iter().for_each(|index| base.set_record(index, &build_account(11)));
        assert_eq!(list_balances(&table), [10, 21, 21, 22]);
        table.release_oldest_block();
        assert_eq!((list_balances(&table), table.count_retained_records()), ([11, 21, 21, 22], 3));
        table.truncate(3);
        table.release_newest_block();
        assert_eq!((list_balances(&table), table.count_retained_records()), ([11, 11, 3, 0], 0));
    }

    #[test]
    fn records_of_one_bucket_are_released_in_any_order() {
        // The zeroed pages take no memory.
        let mut words = MappedVec::new();
        words.grow_zeroed(2 * (2 * MAX_BUCKET_COUNT + 8));
        let base = SharedTable::from(PackedRecords { words, wide: Default::default() });
        let mut table = OverlayTable::from_base(base.into());
        let indexes = [0, 1, 2].map(|multiple| multiple * MAX_BUCKET_COUNT as u32 + 5);
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            write_block(&mut table, &indexes, 7);
            order.iter().for_each(|position| write_block(&mut table, &[indexes[*position]], 7));
            table.release_oldest_block();
            let mut expected = [7; 3];
            for position in order {
                table.release_oldest_block();
                expected[position] = 0;
                assert_eq!(indexes.map(|index| table.read(index).balance), expected);
            }
        }
        assert_eq!(table.storage.slot_count, 4);
    }
}
