//! Collects the auditor's changes and subtree roots of the finalized blocks, and writes the changes as batches.

use std::collections::BTreeMap;

use mesa_auditor::TableChanges;
use mesa_auditor::segments::{GOVERNANCE_TABLE, StateUpdate, TableLayout};
use mesa_types::Hash;

use super::batch::{Batch, BatchIndex};
use super::blobs::BlobWriter;
use super::directory::Pacing;
use super::manifest::{SUBTREE_PAGES, SUBTREE_RECORDS};
use super::words::{WORD_BYTES, encode_run, list_runs, visit_words};
use super::{Manifest, PAGE_RECORDS, SegmentDirectory, SegmentId, TableSummary};
use crate::SnapshotHeader;
use crate::error::{Result, StorageError};

/// One change of a word.
#[derive(Clone, Copy)]
struct Word {
    /// The table's number, the page's index and the word's index in that, in 20, 24 and 20 bits.
    position: u64,
    before: u64,
    after: u64,
}

fn encode_position(table: u32, page_index: u32, word_index: usize) -> u64 {
    u64::from(table) << 44 | u64::from(page_index) << 20 | word_index as u64
}

fn hash_word(position: u64, value: u64) -> u64 {
    let product = u128::from(position ^ 0xA076_1D64_78BD_642F) * u128::from(value ^ 0xE703_7ED1_A0B4_28DB);
    product as u64 ^ (product >> 64) as u64
}

/// Returns the sum of the hashes of the written records' words, less that of their prior values. Over several blocks, only
/// each word's first and last value remain in it. It shares no step with the selection and the encoding of a batch's words.
fn sum_hash_differences(changes: TableChanges<'_>) -> u64 {
    let (table, mut sum) = (u64::from(changes.table.get_number()), 0u64);
    for (index, before, after) in changes.iter_records() {
        let first_word = u64::from(index % PAGE_RECORDS) * before.len() as u64 / 8;
        let first_position = (table << 44) + (u64::from(index / PAGE_RECORDS) << 20) + first_word;
        for (position, (before, after)) in
            (first_position..).zip(before.as_chunks().0.iter().zip(after.as_chunks().0))
        {
            sum = sum.wrapping_add(hash_word(position, u64::from_le_bytes(*after)));
            sum = sum.wrapping_sub(hash_word(position, u64::from_le_bytes(*before)));
        }
    }
    sum
}

/// The changes of consecutive blocks.
#[derive(Default)]
pub(crate) struct PendingChanges {
    /// The changes of one word are in the order of their blocks.
    words: BTreeMap<SegmentId, Vec<Word>>,
    /// See `sum_hash_differences`.
    hash_difference: u64,
}

impl PendingChanges {
    fn add_table(&mut self, changes: TableChanges<'_>) {
        self.hash_difference = self.hash_difference.wrapping_add(sum_hash_differences(changes));
        let (table, mut records) = (changes.table.get_number(), changes.iter_records());
        for indexes in
            changes.indexes.chunk_by(|first, second| first / SUBTREE_RECORDS == second / SUBTREE_RECORDS)
        {
            let segment = SegmentId::from_page(table, indexes[0] / SUBTREE_RECORDS * SUBTREE_PAGES);
            let words = self.words.entry(segment).or_default();
            for (index, before, after) in records.by_ref().take(indexes.len()) {
                let first_word = (index % PAGE_RECORDS) as usize * changes.record_size / WORD_BYTES;
                let first_position = encode_position(table, index / PAGE_RECORDS, first_word);
                let values = before.as_chunks().0.iter().zip(after.as_chunks().0);
                for (position, (before, after)) in
                    (first_position..).zip(values).filter(|(_, pair)| pair.0 != pair.1)
                {
                    words.push(Word {
                        position,
                        before: u64::from_le_bytes(*before),
                        after: u64::from_le_bytes(*after),
                    });
                }
            }
        }
    }

    pub fn count_words(&self) -> usize {
        self.words.values().map(Vec::len).sum()
    }

    /// Adds the changes of the following blocks.
    pub fn append_changes(&mut self, later: Self) {
        self.hash_difference = self.hash_difference.wrapping_add(later.hash_difference);
        for (segment, words) in later.words {
            self.words
                .entry(segment)
                .and_modify(|earlier| earlier.extend_from_slice(&words))
                .or_insert(words);
        }
    }

    /// Sorts the words, and leaves one change of each, from its first value to its last.
    pub fn merge_words(&mut self) {
        for words in self.words.values_mut() {
            // The sort is stable, and skips the bytes in which all positions agree.
            radsort::sort_by_key(words, |word| word.position);
            words.dedup_by(|later, earlier| {
                let is_same = later.position == earlier.position;
                earlier.after = if is_same { later.after } else { earlier.after };
                is_same
            });
        }
    }

    /// Changes the first merged word as a bug in the recorder would.
    #[cfg(feature = "fault-injection")]
    pub fn plant_bug(&mut self, bug: Option<crate::SnapshotBug>) {
        match (bug, self.words.values_mut().find(|words| !words.is_empty())) {
            (Some(crate::SnapshotBug::LostWord), Some(words)) => _ = words.remove(0),
            (Some(crate::SnapshotBug::WrongWord), Some(words)) => words[0].after ^= 1,
            _ => {}
        }
    }

    /// Writes the merged words as the batch from `parent` to `manifest`. It gets its name only if the loader reads the auditor's
    /// changes back from it, and the error is otherwise [`StorageError::Inconsistent`].
    pub fn write_batch(
        &self,
        directory: &SegmentDirectory,
        [parent, manifest]: [&Manifest; 2],
        pacing: Pacing<'_>,
    ) -> Result<()> {
        let (parent_height, height) = (parent.header.height, manifest.header.height);
        let (mut new_segments, mut old_segments) = (manifest.list_segments(), parent.list_segments());
        old_segments.sort_unstable();
        new_segments.retain(|segment| old_segments.binary_search(segment).is_err());
        let file = pacing.write_temporary(&directory.get_batch_path(height), |writer| {
            let (mut writer, mut bytes) = (BlobWriter::new(|bytes| writer.append_bytes(bytes)), Vec::new());
            let mut index = BatchIndex { parent_height, height, new_segments, blobs: Vec::new() };
            for (segment, words) in self.words.iter().filter(|entry| !entry.1.is_empty()) {
                bytes.clear();
                for words in words.chunk_by(|first, second| first.position >> 20 == second.position >> 20) {
                    let (table, page_index) =
                        (words[0].position >> 44, (words[0].position >> 20) % (1 << 24));
                    let words = words.iter().map(|word| ((word.position % (1 << 20)) as u32, word.after));
                    encode_run(table as u32, page_index as u32, words, &mut bytes);
                }
                index.blobs.push((*segment, writer.write_blob(&bytes)?));
            }
            writer.write_index(&index)
        })?;
        let first_values = self.words.values().flatten().map(|word| hash_word(word.position, word.before));
        let expected = first_values.fold(self.hash_difference, u64::wrapping_add);
        if sum_stored_hashes(&Batch::open(&file.path, height)?, manifest)? != Some(expected) {
            let reason = format!(
                "the batch of heights {} to {height} differs from the auditor's changes",
                parent_height + 1
            );
            return Err(StorageError::Inconsistent { reason });
        }
        file.publish_file()
    }
}

/// Sums the hashes of the words that the loader finds for the segments of `manifest`. Returns `None` for a malformed one.
fn sum_stored_hashes(batch: &Batch, manifest: &Manifest) -> Result<Option<u64>> {
    let (mut sum, mut changes) = (0u64, Vec::new());
    for segment in manifest.list_segments() {
        changes.clear();
        batch.append_changes(segment, &mut changes)?;
        let Some(runs) = list_runs(&changes, 0) else { return Ok(None) };
        for run in runs.into_iter().filter(|run| SegmentId::from_page(run.table, run.page_index) == segment) {
            let add_word = |index, value| {
                sum = sum.wrapping_add(hash_word(encode_position(run.table, run.page_index, index), value));
                Some(())
            };
            if visit_words(&changes[run.bytes.clone()], add_word).is_none() {
                return Ok(None);
            }
        }
    }
    Ok(Some(sum))
}

/// Follows the finalized blocks from a stored manifest.
pub(crate) struct Recorder {
    pub manifest: Manifest,
    pub changes: PendingChanges,
}

impl Recorder {
    pub fn record_block(&mut self, header: SnapshotHeader, update: &StateUpdate) {
        let Manifest { tables, .. } = &mut self.manifest;
        for changes in update.changes.list_tables() {
            let layout = TableLayout::find(changes.table.get_number()).expect("the auditor knows its tables");
            if layout.has_subtrees() {
                self.changes.add_table(changes);
                continue;
            }
            for (index, _, record) in changes.iter_records() {
                let table = tables.entry(layout.number).or_default();
                table.length = table.length.max(index + 1);
                table.content.resize(table.length as usize * record.len(), 0);
                table.content[index as usize * record.len()..][..record.len()].copy_from_slice(record);
            }
        }
        if let Some(content) = update.governance.clone() {
            tables.insert(GOVERNANCE_TABLE, TableSummary { length: content.len() as u32, content });
        }
        let mut roots = update.subtrees.roots.as_flattened();
        for &(number, length) in update.subtrees.tables.iter().filter(|entry| entry.1 > 0) {
            let table_roots =
                roots.split_off(..length.div_ceil(SUBTREE_RECORDS) as usize * size_of::<Hash>());
            let table = tables.entry(number).or_default();
            table.length = length;
            table_roots.unwrap_or_default().clone_into(&mut table.content);
        }
        (self.manifest.header, self.manifest.global) = (header, bytemuck::cast(update.global));
    }
}
