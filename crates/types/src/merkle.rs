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
