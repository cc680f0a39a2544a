//! A table that can be copied as of an earlier block while it keeps changing.

use mesa_memory::{PackedRecords, Record, WideRecords};
use mesa_types::state::TableDelta;
use parking_lot::Mutex;

use super::shared_vector::SharedVector;
use crate::error::Result;

/// The number of records that one call to [`Table::copy_next_chunk`] returns.
const CHUNK_RECORDS: usize = 4096;

/// A copy in progress: the original values of changed records in the chunks that are not copied yet.
struct Capture<R> {
    length: usize,
    next_chunk: usize,
    originals: Vec<Vec<(u32, R)>>,
    /// One bit per record, set once its original is saved.
    saved_bitmap: Vec<u64>,
}

/// A record is not read or written atomically, so a reader must avoid the records that the writer is changing.
pub(crate) struct Table<R: Record> {
    packed: SharedVector<R::Packed>,
    wide: WideRecords<R>,
    /// Only the thread that applies deltas and the thread that copies take this lock.
    capture: Mutex<Option<Capture<R>>>,
}

impl<R: Record> Table<R> {
    pub fn new(records: &[R]) -> Self {
        Self::from_packed(PackedRecords::from_records(records))
    }

    pub fn from_packed(PackedRecords { words, wide }: PackedRecords<R>) -> Self {
        Self { packed: SharedVector::from_words(words), wide, capture: Mutex::new(None) }
    }

    pub fn get_length(&self) -> usize {
        self.packed.get_length()
    }

    #[inline]
    pub fn get_record(&self, index: usize) -> Option<R> {
        Some(self.wide.decode_record(index as u32, self.packed.get_record(index)?))
    }

    pub fn apply_delta(&self, delta: &TableDelta<R>) {
        if let Some(capture) = &mut *self.capture.lock() {
            let uncopied = capture.next_chunk * CHUNK_RECORDS..capture.length;
            for index in delta.0.iter().map(|entry| entry.0 as usize).filter(|index| uncopied.contains(index))
            {
                let (word, bit) = (&mut capture.saved_bitmap[index / 64], 1 << (index % 64));
                if *word & bit == 0 {
                    *word |= bit;
                    let original = self.get_record(index).map(|record| (index as u32, record));
                    capture.originals[index / CHUNK_RECORDS].extend(original);
                }
            }
        }
        for (index, record) in &delta.0 {
            let previous = self.packed.get_record(*index as usize).unwrap_or(bytemuck::Zeroable::zeroed());
            self.packed.set_record(*index as usize, &self.wide.encode_record(*index, record, previous));
        }
    }

    /// Fixes the content that `copy_next_chunk` returns, and returns its record count. The thread that applies deltas
    /// calls it.
    pub fn start_capture(&self) -> u32 {
        let length = self.get_length();
        *self.capture.lock() = Some(Capture {
            length,
            next_chunk: 0,
            originals: vec![Vec::new(); length.div_ceil(CHUNK_RECORDS)],
            saved_bitmap: vec![0; length.div_ceil(64)],
        });
        length as u32
    }

    /// Returns the next records as they were at `start_capture`, or `None` after the last.
    pub fn copy_next_chunk(&self) -> Option<Vec<R>> {
        let mut guard = self.capture.lock();
        guard.take_if(|capture| capture.next_chunk == capture.originals.len());
        let capture = guard.as_mut()?;
        let start = capture.next_chunk * CHUNK_RECORDS;
        // A record that is being overwritten has a saved original, which replaces what is read here.
        let mut chunk: Vec<_> = (start..capture.length.min(start + CHUNK_RECORDS))
            .map(|index| self.get_record(index).expect("a table never shrinks"))
            .collect();
        for (index, record) in std::mem::take(&mut capture.originals[capture.next_chunk]) {
            chunk[index as usize - start] = record;
        }
        capture.next_chunk += 1;
        Some(chunk)
    }
}

/// What a snapshot does with a table of any record type.
pub(crate) trait CapturedTable {
    /// Returns the length of the records in a full snapshot.
    fn count_bytes(&self) -> u64;
    /// See [`Table::start_capture`].
    fn start_capture(&self) -> u32;
    /// Passes the encoding of the captured records to `append`, in order.
    fn write_capture(&self, append: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()>;
    /// Ends an unfinished capture, which would otherwise save the original of every record that changes.
    fn cancel_capture(&self);
}

impl<R: Record> CapturedTable for Table<R> {
    fn count_bytes(&self) -> u64 {
        (self.get_length() * size_of::<R>()) as u64
    }

    fn start_capture(&self) -> u32 {
        Table::start_capture(self)
    }

    fn write_capture(&self, append: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        std::iter::from_fn(|| self.copy_next_chunk())
            .try_for_each(|chunk| append(bytemuck::cast_slice(&chunk)))
    }

    fn cancel_capture(&self) {
        let capture = self.capture.lock().take();
        drop(capture);
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::state::Account;

    use super::*;

    #[test]
    fn capture_ignores_later_updates_and_appends() {
        let build_account = |balance| Account { balance, held: balance % 2, ..Account::default() };
        let original = Vec::from_iter((0..3 * CHUNK_RECORDS as u64 + 5).map(build_account));
        let table = Table::new(&original);
        assert_eq!(table.start_capture() as usize, original.len());
        let mut copied = Vec::new();
        for value in 1_000_000.. {
            let length = table.get_length() as u32;
            let indexes = (0..length).step_by(7).chain([length]);
            table.apply_delta(&TableDelta(indexes.map(|index| (index, build_account(value))).collect()));
            let Some(chunk) = table.copy_next_chunk() else { break };
            copied.extend(chunk);
        }
        assert_eq!(copied, original);
        assert_eq!(
            (table.get_record(7), table.get_length()),
            (Some(build_account(1_000_004)), original.len() + 5)
        );
    }
}
