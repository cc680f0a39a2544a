//! The set of vacant table indexes.

use mesa_memory::MappedVec;

use crate::memory::prefetch_for_write;

/// A three-level bitmap with constant-time updates and a fast minimum.
#[derive(Default)]
pub(crate) struct VacancySet {
    /// The first has a bit per index. Each later one has a bit per word of the previous, which is set if that is not zero.
    levels: [MappedVec<u64>; 3],
}

impl VacancySet {
    pub(crate) fn set_vacant(&mut self, index: u32, is_vacant: bool) {
        let (mut index, mut value) = (index as usize, is_vacant);
        for words in &mut self.levels {
            (index, value) = (index / 64, set_bit(words, index, value) != 0);
        }
    }

    #[inline]
    pub(crate) fn prefetch_first_words(&self) {
        self.levels.iter().for_each(|words| prefetch_for_write(words.as_ptr(), 1));
    }

    pub(crate) fn find_lowest(&self) -> Option<u32> {
        let top_index = self.levels[2].iter().position(|word| *word != 0)?;
        let descend =
            |index: usize, words: &MappedVec<u64>| index * 64 + words[index].trailing_zeros() as usize;
        Some(self.levels.iter().rev().fold(top_index, descend) as u32)
    }
}

/// Returns the word that holds the bit.
fn set_bit(words: &mut MappedVec<u64>, index: usize, value: bool) -> u64 {
    words.grow_zeroed(index / 64 + 1);
    let word = &mut words[index / 64];
    *word = *word & !(1 << (index % 64)) | u64::from(value) << (index % 64);
    *word
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_vacancy_is_found_across_every_level() {
        let (mut vacancies, indexes) =
            (VacancySet::default(), [0, 63, 64, 4095, 4096, 1 << 18, (1 << 28) - 1]);
        indexes.iter().rev().for_each(|index| vacancies.set_vacant(*index, true));
        for index in indexes {
            assert_eq!(vacancies.find_lowest(), Some(index));
            vacancies.set_vacant(index, false);
        }
        assert_eq!(vacancies.find_lowest(), None);
    }
}
