//! The encoding of changed 8-byte words. A later word replaces an earlier one, so encodings can be concatenated.
//!
//! ```text
//! changes = run ...
//! run     = table:u32 || page_index:u32 || length:u32 || word ...       `length` counts the bytes of the words
//! word    = gap_length:u4 || value_length:u4 || gap || value            both without their high zero bytes
//! ```
//!
//! `gap` counts the words that lie between the previous word of the run, or the page's start, and this one.

use std::ops::Range;

pub(super) const WORD_BYTES: usize = 8;

/// Appends a run of `words`, which are each an ascending index in the page and a value.
pub(super) fn encode_run(
    table: u32,
    page_index: u32,
    words: impl Iterator<Item = (u32, u64)>,
    output: &mut Vec<u8>,
) {
    output.extend_from_slice(bytemuck::bytes_of(&[table, page_index, 0]));
    let (start, mut next_index) = (output.len(), 0);
    for (index, value) in words {
        let numbers = [u64::from(index - next_index), value];
        let lengths = numbers.map(|number| (u64::BITS - number.leading_zeros()).div_ceil(8) as usize);
        output.push((lengths[0] | lengths[1] << 4) as u8);
        for (number, length) in numbers.into_iter().zip(lengths) {
            output.extend_from_slice(&number.to_le_bytes());
            output.truncate(output.len() - (WORD_BYTES - length));
        }
        next_index = index + 1;
    }
    let length = (output.len() - start) as u32;
    output[start - 4..start].copy_from_slice(&length.to_le_bytes());
}

/// The location of one run's words.
pub(super) struct Run {
    pub table: u32,
    pub page_index: u32,
    pub bytes: Range<usize>,
}

/// Returns the runs of `changes` from `offset` on, or `None` if the last is truncated.
pub(super) fn list_runs(changes: &[u8], mut offset: usize) -> Option<Vec<Run>> {
    let mut runs = Vec::new();
    while offset < changes.len() {
        let [table, page_index, length]: [u32; 3] =
            bytemuck::pod_read_unaligned(changes.get(offset..offset + 12)?);
        runs.push(Run { table, page_index, bytes: offset + 12..offset + 12 + length as usize });
        offset += 12 + length as usize;
    }
    (offset == changes.len()).then_some(runs)
}

/// Calls `visit` with the index and the value of each word of a run. Returns `None` if that does, or `bytes` is malformed.
#[inline]
pub(super) fn visit_words(mut bytes: &[u8], mut visit: impl FnMut(usize, u64) -> Option<()>) -> Option<()> {
    let mut index = 0usize;
    while let Some(lengths) = bytes.split_off_first() {
        index = index.checked_add(take_number(&mut bytes, lengths & 15)? as usize)?;
        visit(index, take_number(&mut bytes, lengths >> 4)?)?;
        index = index.checked_add(1)?;
    }
    Some(())
}

#[inline(always)]
fn take_number(bytes: &mut &[u8], length: u8) -> Option<u64> {
    let word = bytes.first_chunk().copied().unwrap_or_else(|| {
        let mut word = [0; WORD_BYTES];
        word[..bytes.len()].copy_from_slice(bytes);
        word
    });
    *bytes = bytes.get(length.into()..).filter(|_| usize::from(length) <= WORD_BYTES)?;
    Some(u64::from_le_bytes(word) & ((1u128 << (8 * length)) - 1) as u64)
}
