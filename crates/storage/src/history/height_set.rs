//! A set of heights, stored as ranges because damage tends to be contiguous.

use std::collections::BTreeMap;
use std::ops::Range;

/// A set of heights.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct HeightSet(
    /// The end of each maximal range, by its start.
    BTreeMap<u64, u64>,
);

impl HeightSet {
    pub(crate) fn find_range(&self, height: u64) -> Option<Range<u64>> {
        let (start, end) = self.0.range(..=height).next_back()?;
        (height < *end).then_some(*start..*end)
    }

    pub(crate) fn contains(&self, height: u64) -> bool {
        self.find_range(height).is_some()
    }

    /// Returns the lowest height from `height` on that is not in the set.
    pub(crate) fn find_next_absent(&self, height: u64) -> u64 {
        self.find_range(height).map_or(height, |range| range.end)
    }

    /// Returns the highest height, or 0 for an empty set.
    pub(crate) fn get_last_height(&self) -> u64 {
        self.0.last_key_value().map_or(0, |(_, end)| end - 1)
    }

    /// Removes the heights outside `bounds`.
    pub fn retain_range(&mut self, bounds: &Range<u64>) {
        self.0 = self.list_ranges(bounds).into_iter().map(|range| (range.start, range.end)).collect();
    }

    /// Returns whether `height` is new.
    pub fn insert(&mut self, height: u64) -> bool {
        if self.contains(height) {
            return false;
        }
        let start = height
            .checked_sub(1)
            .and_then(|lower| self.find_range(lower))
            .map_or(height, |range| range.start);
        let end = self.0.remove(&(height + 1)).unwrap_or(height + 1);
        self.0.insert(start, end);
        true
    }

    pub(crate) fn remove(&mut self, height: u64) {
        if let Some(range) = self.find_range(height) {
            self.0.remove(&range.start);
            self.0.extend(
                [(range.start, height), (height + 1, range.end)]
                    .into_iter()
                    .filter(|(start, end)| start < end),
            );
        }
    }

    /// Returns the parts of the ranges that lie in `bounds`, ascending.
    pub(crate) fn list_ranges(&self, bounds: &Range<u64>) -> Vec<Range<u64>> {
        let ranges = self.0.iter().map(|(start, end)| intersect_ranges(&(*start..*end), bounds));
        ranges.filter(|range| !range.is_empty()).collect()
    }
}

pub(crate) fn intersect_ranges(left: &Range<u64>, right: &Range<u64>) -> Range<u64> {
    left.start.max(right.start)..left.end.min(right.end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_are_merged_and_split() {
        let mut set = HeightSet::default();
        assert_eq!(
            [3, 5, 4, 4, 9, 8].map(|height| set.insert(height)),
            [true, true, true, false, true, true]
        );
        assert_eq!(set.list_ranges(&(0..99)), [3..6, 8..10]);
        [4, 7, 9].into_iter().for_each(|height| set.remove(height));
        assert_eq!(set.list_ranges(&(0..99)), [3..4, 5..6, 8..9]);
        assert_eq!(set.list_ranges(&(4..9)), [5..6, 8..9]);
    }
}
