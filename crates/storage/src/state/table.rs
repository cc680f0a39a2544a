//! A table that one thread changes while others read it.

use mesa_memory::{PackedRecords, Record, WideRecords};
use mesa_types::state::TableDelta;

use super::shared_vector::SharedVector;

/// A record is not read or written atomically, so a reader must avoid the records that the writer is changing.
pub(crate) struct Table<R: Record> {
    packed: SharedVector<R::Packed>,
    wide: WideRecords<R>,
}

impl<R: Record> Table<R> {
    pub fn new(records: &[R]) -> Self {
        Self::from_packed(PackedRecords::from_records(records))
    }

    pub fn from_packed(PackedRecords { words, wide }: PackedRecords<R>) -> Self {
        Self { packed: SharedVector::from_words(words), wide }
    }

    pub fn get_length(&self) -> usize {
        self.packed.get_length()
    }

    #[inline]
    pub fn get_record(&self, index: usize) -> Option<R> {
        Some(self.wide.decode_record(index as u32, self.packed.get_record(index)?))
    }

    pub fn apply_delta(&self, delta: &TableDelta<R>) {
        for (index, record) in &delta.0 {
            let previous = self.packed.get_record(*index as usize).unwrap_or(bytemuck::Zeroable::zeroed());
            self.packed.set_record(*index as usize, &self.wide.encode_record(*index, record, previous));
        }
    }
}
