//! The set of vacant table indexes.

use mesa_memory::MappedVec;

/// A two-level bitmap with constant-time updates and a fast minimum.
#[derive(Default)]
pub(crate) struct VacancySet {
    words: MappedVec<u64>,
    /// Bit `i` is set if `words[i]` is not zero.
    summary: MappedVec<u64>,
}

impl VacancySet {
    pub(crate) fn set_vacant(&mut self, index: u32, is_vacant: bool) {
        let word_index = index as usize / 64;
        let is_word_occupied = set_bit(&mut self.words, index as usize, is_vacant) != 0;
        set_bit(&mut self.summary, word_index, is_word_occupied);
    }

    pub(crate) fn find_lowest(&self) -> Option<u32> {
        let summary_index = self.summary.iter().position(|word| *word != 0)?;
        let word_index = summary_index * 64 + self.summary[summary_index].trailing_zeros() as usize;
        Some(word_index as u32 * 64 + self.words[word_index].trailing_zeros())
    }
}

/// Returns the word that holds the bit.
fn set_bit(words: &mut MappedVec<u64>, index: usize, value: bool) -> u64 {
    words.grow_zeroed(index / 64 + 1);
    let word = &mut words[index / 64];
    *word = *word & !(1 << (index % 64)) | u64::from(value) << (index % 64);
    *word
}
