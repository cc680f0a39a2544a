//! Merkle nodes and inclusion proofs (specification, section 2). `mesa-ledger` maintains the state's trees.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Hash;

/// The number of children of a node.
pub const ARITY: usize = 4;
/// The number of levels between a leaf and the root.
pub const DEPTH: usize = 16;

/// Computes the parent of four nodes.
pub fn hash_node(children: &[Hash; ARITY]) -> Hash {
    if *children == [Hash::ZERO; ARITY] {
        return Hash::ZERO;
    }
    Hash(blake3::hash(bytemuck::cast_slice(children)).into())
}

/// Computes the root of the tree over `leaves`.
pub fn compute_root(leaves: Vec<Hash>) -> Hash {
    let first_leaf = leaves.first().copied().unwrap_or_default();
    MerklePath::from_leaves(leaves, 0).compute_root(0, first_leaf)
}

/// Computes the root from the leaves `nodes`, or returns `None` unless their indexes ascend. `get_sibling(level, index)`
/// returns each node that they do not determine. It is called level by level from the leaves, with ascending indexes.
pub fn compute_list_root(
    mut nodes: Vec<(u32, Hash)>,
    mut get_sibling: impl FnMut(usize, usize) -> Option<Hash>,
) -> Option<Hash> {
    if !nodes.is_sorted_by(|first, second| first.0 < second.0) {
        return None;
    }
    let get_parent = |node: &(u32, Hash)| node.0 / ARITY as u32;
    for level in 0..DEPTH {
        let compute_parent = |known: &[(u32, Hash)]| {
            let (parent, mut children) = (get_parent(&known[0]), [Hash::ZERO; ARITY]);
            for (index, child) in (parent as usize * ARITY..).zip(&mut children) {
                let known_child = known.iter().find(|node| node.0 as usize == index).map(|node| node.1);
                *child = known_child.or_else(|| get_sibling(level, index))?;
            }
            Some((parent, hash_node(&children)))
        };
        let groups = nodes.chunk_by(|first, second| get_parent(first) == get_parent(second));
        nodes = groups.map(compute_parent).collect::<Option<_>>()?;
    }
    Some(nodes.first()?.1)
}

/// The siblings of a leaf and of each of its ancestors.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct MerklePath(pub [[Hash; ARITY - 1]; DEPTH]);

impl MerklePath {
    /// Collects the path of the leaf at `index`. `get_node(level, index)` returns a node; level 0 holds the leaves.
    pub fn collect_siblings(index: u32, get_node: impl Fn(usize, usize) -> Hash) -> Self {
        Self(std::array::from_fn(|level| {
            let node_index = index as usize >> (2 * level);
            let position = node_index % ARITY;
            std::array::from_fn(|sibling| {
                get_node(level, node_index - position + sibling + usize::from(sibling >= position))
            })
        }))
    }

    /// Builds the tree over `leaves` and returns the path of the leaf at `index`.
    pub fn from_leaves(leaves: Vec<Hash>, index: u32) -> Self {
        let mut levels = vec![leaves];
        for level in 1..DEPTH {
            let parents = levels[level - 1].chunks(ARITY).map(|children| {
                hash_node(&std::array::from_fn(|position| {
                    children.get(position).copied().unwrap_or_default()
                }))
            });
            levels.push(parents.collect());
        }
        Self::collect_siblings(index, |level, node_index| {
            levels[level].get(node_index).copied().unwrap_or_default()
        })
    }

    /// Computes the root of the tree that has `leaf` at `index`.
    pub fn compute_root(&self, index: u32, leaf: Hash) -> Hash {
        self.0.iter().enumerate().fold(leaf, |node, (level, siblings)| {
            let position = (index as usize >> (2 * level)) % ARITY;
            hash_node(&std::array::from_fn(|child| {
                if child == position { node } else { siblings[child - usize::from(child > position)] }
            }))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_of_leaves_has_the_root_of_their_tree_only_with_ascending_indexes() {
        let leaves = Vec::from_iter((1..=70).map(|byte| Hash([byte; 32])));
        let compute_from = |indexes: &[u32]| {
            let get_sibling = |level: usize, index: usize| {
                let descendant =
                    indexes.iter().find(|leaf| **leaf as usize >> (2 * level + 2) == index / ARITY)?;
                let position = (*descendant as usize >> (2 * level)) % ARITY;
                let siblings = MerklePath::from_leaves(leaves.clone(), *descendant).0[level];
                Some(siblings[index % ARITY - usize::from(index % ARITY > position)])
            };
            compute_list_root(
                indexes.iter().map(|index| (*index, leaves[*index as usize])).collect(),
                get_sibling,
            )
        };
        for indexes in [&[69][..], &[0, 1, 2, 3], &[3, 4, 17, 63, 64], &Vec::from_iter(0..70)] {
            assert_eq!(compute_from(indexes), Some(compute_root(leaves.clone())));
        }
        // A repeated index would let a forged record accompany the true one.
        assert_eq!([&[][..], &[5, 5], &[6, 5]].map(compute_from), [None; 3]);
    }
}
