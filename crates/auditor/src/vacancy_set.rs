//! The vacant indexes of a table, as a tree of 64-bit masks.

/// Six levels of 64 bits cover every `u32`.
const LEVEL_COUNT: usize = 6;

/// A set of table indexes with a constant-time minimum.
#[derive(Default)]
pub struct VacancySet {
    /// The indexes below 256, which are all that a typical book has.
    low_words: [u64; 4],
    others: Option<Box<MaskTree>>,
}

impl VacancySet {
    #[inline]
    pub fn insert(&mut self, index: u32) {
        match self.low_words.get_mut(index as usize / 64) {
            Some(word) => *word |= 1 << (index % 64),
            None => self.others.get_or_insert_default().insert(index),
        }
    }

    #[inline]
    pub fn remove(&mut self, index: u32) {
        match self.low_words.get_mut(index as usize / 64) {
            Some(word) => *word &= !(1 << (index % 64)),
            None => self.others.iter_mut().for_each(|others| others.remove(index)),
        }
    }

    #[inline]
    pub fn find_lowest(&self) -> Option<u32> {
        match self.low_words.iter().position(|word| *word != 0) {
            Some(position) => Some(64 * position as u32 + self.low_words[position].trailing_zeros()),
            None => self.others.as_ref()?.find_lowest(),
        }
    }
}

#[derive(Default)]
struct MaskTree {
    /// Bit `i` of level 0 is set if `i` is in the set, and bit `i` of another level if word `i` below is not 0.
    levels: [Vec<u64>; LEVEL_COUNT],
}

impl MaskTree {
    fn insert(&mut self, index: u32) {
        let mut position = index as usize;
        for level in &mut self.levels {
            if level.len() <= position / 64 {
                level.resize(position / 64 + 1, 0);
            }
            let word = &mut level[position / 64];
            if std::mem::replace(word, *word | 1 << (position % 64)) != 0 {
                return;
            }
            position /= 64;
        }
    }

    fn remove(&mut self, index: u32) {
        let mut position = index as usize;
        for level in &mut self.levels {
            let Some(word) = level.get_mut(position / 64) else { return };
            *word &= !(1 << (position % 64));
            if *word != 0 {
                return;
            }
            position /= 64;
        }
    }

    fn find_lowest(&self) -> Option<u32> {
        let mut position = 0;
        for level in self.levels.iter().rev() {
            let word = level.get(position).filter(|word| **word != 0)?;
            position = 64 * position + word.trailing_zeros() as usize;
        }
        Some(position as u32)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn lowest_index_matches_an_ordered_set() {
        let (mut actual, mut expected) = (VacancySet::default(), BTreeSet::new());
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..50_000 {
            let bit_count = rng.random_range(1..26);
            let index = rng.random_range(0..1u32 << bit_count);
            if rng.random_bool(0.4) {
                actual.insert(index);
                expected.insert(index);
            } else {
                let index = expected.first().copied().filter(|_| rng.random_bool(0.7)).unwrap_or(index);
                actual.remove(index);
                expected.remove(&index);
            }
            assert_eq!(actual.find_lowest(), expected.first().copied());
        }
    }
}
