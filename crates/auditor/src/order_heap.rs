//! One side of a book, as a min-heap that supports removal by table index.
//!
//! Most orders are cancelled without ever being the best. A heap inserts and removes those in constant expected
//! time, and any order in logarithmic time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use crate::prefetch::{prefetch_item, prefetch_struct};
use crate::records::MAX_MARKET_ORDERS;

/// Children per node. With more children, more nodes are leaves, whose removal moves the fewest others.
const ARITY: usize = 8;
/// A heap that outgrows this many table indexes allocates for a full book, so that it is never copied again.
const MAX_SMALL_LENGTH: usize = 8192;

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Node {
    priority: u128,
    index: u32,
}

/// Table indexes by ascending priority value.
#[derive(Default)]
pub struct OrderHeap {
    nodes: Vec<Node>,
    /// The position in `nodes` of each table index that the heap holds.
    positions: Vec<u32>,
}

impl OrderHeap {
    pub fn count_orders(&self) -> usize {
        self.nodes.len()
    }

    pub fn find_best(&self) -> Option<u32> {
        self.nodes.first().map(|node| node.index)
    }

    /// Yields each index with its priority, in no particular order.
    pub fn iter_nodes(&self) -> impl Iterator<Item = (u32, u128)> {
        self.nodes.iter().map(|node| (node.index, node.priority))
    }

    /// Yields the indexes from the best on.
    pub fn iter_by_priority(&self) -> impl Iterator<Item = u32> {
        let get_candidate = |position: usize| Reverse((self.nodes[position].priority, position));
        let mut candidates = BinaryHeap::from_iter((0..self.nodes.len().min(1)).map(get_candidate));
        std::iter::from_fn(move || {
            let Reverse((_, position)) = candidates.pop()?;
            candidates.extend(self.get_children(position).map(get_candidate));
            Some(self.nodes[position].index)
        })
    }

    /// Returns the best index for which `is_eligible` holds. The time is linear in the number of ineligible indexes.
    pub fn find_best_eligible(&self, is_eligible: &impl Fn(u32) -> bool) -> Option<u32> {
        self.search_subtree(0, is_eligible).map(|node| node.index)
    }

    fn search_subtree(&self, position: usize, is_eligible: &impl Fn(u32) -> bool) -> Option<&Node> {
        let node = self.nodes.get(position)?;
        if is_eligible(node.index) {
            return Some(node);
        }
        let children =
            self.get_children(position).filter_map(|child| self.search_subtree(child, is_eligible));
        children.min_by_key(|node| node.priority)
    }

    fn get_children(&self, position: usize) -> Range<usize> {
        ARITY * position + 1..self.nodes.len().min(ARITY * (position + 1) + 1)
    }

    /// Adds `index`, which the heap must not hold.
    pub fn insert(&mut self, index: u32, priority: u128) {
        if self.positions.len() <= index as usize {
            if (MAX_SMALL_LENGTH..MAX_MARKET_ORDERS).contains(&(index as usize)) {
                self.nodes.reserve_exact(MAX_MARKET_ORDERS - self.nodes.len());
                self.positions.reserve_exact(MAX_MARKET_ORDERS - self.positions.len());
            }
            self.positions.resize(index as usize + 1, 0);
        }
        let node = Node { priority, index };
        self.nodes.push(node);
        self.sift_up(self.nodes.len() - 1, node);
    }

    /// Prefetches the nodes that every insertion and removal reads: the best one, the last one and its parent.
    #[inline]
    pub fn prefetch_ends(&self) {
        let last = self.nodes.len().saturating_sub(1);
        [0, last / ARITY, last]
            .into_iter()
            .filter_map(|position| self.nodes.get(position))
            .for_each(prefetch_struct);
    }

    #[inline]
    pub fn prefetch_position(&self, index: u32) {
        prefetch_item(&self.positions, index as usize);
    }

    /// Prefetches the node of `index`, its parent and its children.
    #[inline]
    pub fn prefetch_node(&self, index: u32) {
        let Some(&position) = self.positions.get(index as usize) else { return };
        let (position, first_child) = (position as usize, ARITY * position as usize + 1);
        [position, position.saturating_sub(1) / ARITY]
            .into_iter()
            .filter_map(|position| self.nodes.get(position))
            .for_each(prefetch_struct);
        self.nodes
            .get(first_child..)
            .and_then(<[Node]>::first_chunk::<ARITY>)
            .into_iter()
            .for_each(prefetch_struct);
    }

    /// Removes `index`, which the heap must hold.
    pub fn remove(&mut self, index: u32) {
        let mut position = self.positions[index as usize] as usize;
        assert!(self.nodes[position].index == index, "the order heap does not hold the removed index");
        let last_node = self.nodes.pop().expect("the heap holds the removed index");
        if position == self.nodes.len() {
            return;
        }
        // Move the gap down to a leaf, and insert the last node there.
        while let Some(child) = self.get_children(position).min_by_key(|child| self.nodes[*child].priority) {
            self.store_node(position, self.nodes[child]);
            position = child;
        }
        self.sift_up(position, last_node);
    }

    #[inline]
    fn sift_up(&mut self, mut position: usize, node: Node) {
        while position > 0 && { node.priority } < { self.nodes[(position - 1) / ARITY].priority } {
            self.store_node(position, self.nodes[(position - 1) / ARITY]);
            position = (position - 1) / ARITY;
        }
        self.store_node(position, node);
    }

    #[inline]
    fn store_node(&mut self, position: usize, node: Node) {
        self.nodes[position] = node;
        self.positions[node.index as usize] = position as u32;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn best_index_matches_a_linear_search() {
        let mut rng = StdRng::seed_from_u64(1);
        for index_count in [1, 2, 5, 300] {
            let (mut heap, mut priorities) = (OrderHeap::default(), BTreeMap::new());
            for _ in 0..10_000 {
                let index = match heap.find_best() {
                    Some(best_index) if rng.random_bool(0.2) => best_index,
                    _ => rng.random_range(0..index_count),
                };
                if priorities.remove(&index).is_some() {
                    heap.remove(index);
                } else {
                    heap.insert(index, *priorities.entry(index).or_insert(rng.random::<u128>()));
                }
                let find_expected = |divisor: u32| {
                    let eligible = priorities.iter().filter(|(index, _)| index.is_multiple_of(divisor));
                    eligible.min_by_key(|(_, priority)| **priority).map(|(index, _)| *index)
                };
                assert_eq!(heap.count_orders(), priorities.len());
                assert_eq!(heap.find_best(), find_expected(1));
                assert_eq!(heap.find_best_eligible(&|index| index.is_multiple_of(7)), find_expected(7));
            }
            let mut expected = Vec::from_iter(priorities.keys().copied());
            expected.sort_by_key(|index| priorities[index]);
            assert_eq!(Vec::from_iter(heap.iter_by_priority()), expected);
        }
    }
}
