//! The table indexes of one seat's orders, by `client_order_id`.

use std::collections::BTreeMap;

/// With this many, a `SeatOrders` fills two cache lines.
const INLINE_COUNT: usize = 10;

/// A maker's few quotes need no allocation, and so can be prefetched.
pub enum SeatOrders {
    Inline {
        ids: [u64; INLINE_COUNT],
        indexes: [u32; INLINE_COUNT],
        count: u8,
    },
    /// Until the seat is empty again.
    Map(BTreeMap<u64, u32>),
}

impl SeatOrders {
    pub const EMPTY: Self = Self::Inline { ids: [0; INLINE_COUNT], indexes: [0; INLINE_COUNT], count: 0 };

    #[inline]
    pub fn find_order(&self, id: u64) -> Option<u32> {
        match self {
            Self::Inline { ids, indexes, count } => {
                Some(indexes[ids[..usize::from(*count)].iter().position(|other| *other == id)?])
            }
            Self::Map(map) => map.get(&id).copied(),
        }
    }

    /// Returns nothing for a seat with many orders.
    #[inline]
    pub fn get_inline_indexes(&self) -> &[u32] {
        match self {
            Self::Inline { indexes, count, .. } => &indexes[..usize::from(*count)],
            Self::Map(_) => &[],
        }
    }

    /// Calls `visit` with each index, in no particular order.
    #[inline]
    pub fn visit_indexes(&self, visit: impl FnMut(u32)) {
        match self {
            Self::Inline { .. } => self.get_inline_indexes().iter().copied().for_each(visit),
            Self::Map(map) => map.values().copied().for_each(visit),
        }
    }

    /// The seat must have no order with `id`.
    #[inline]
    pub fn insert(&mut self, id: u64, index: u32) {
        match self {
            Self::Inline { ids, indexes, count } if usize::from(*count) < INLINE_COUNT => {
                (ids[usize::from(*count)], indexes[usize::from(*count)]) = (id, index);
                *count += 1;
            }
            Self::Inline { ids, indexes, .. } => {
                *self = Self::Map((*ids).into_iter().zip(*indexes).chain([(id, index)]).collect())
            }
            Self::Map(map) => drop(map.insert(id, index)),
        }
    }

    #[inline]
    pub fn remove(&mut self, id: u64) {
        match self {
            Self::Inline { ids, indexes, count } => {
                if let Some(position) = ids[..usize::from(*count)].iter().position(|other| *other == id) {
                    *count -= 1;
                    (ids[position], indexes[position]) =
                        (ids[usize::from(*count)], indexes[usize::from(*count)]);
                }
            }
            Self::Map(map) => {
                map.remove(&id);
                if map.is_empty() {
                    *self = Self::EMPTY;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn contents_match_an_ordered_map_in_both_forms() {
        let (mut orders, mut expected, rng) =
            (SeatOrders::EMPTY, BTreeMap::new(), &mut StdRng::seed_from_u64(1));
        for step in 0..5000 {
            let id = rng.random_range(0..16);
            if step / 100 % 2 == 1 || expected.contains_key(&id) && rng.random_bool(0.2) {
                orders.remove(id);
                expected.remove(&id);
            } else if *expected.entry(id).or_insert(step) == step {
                orders.insert(id, step);
            }
            assert!((0..16).all(|id| orders.find_order(id) == expected.get(&id).copied()));
            let mut indexes = std::collections::BTreeSet::new();
            orders.visit_indexes(|index| assert!(indexes.insert(index)));
            assert_eq!(indexes, expected.values().copied().collect());
        }
    }
}
