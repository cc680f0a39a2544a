//! The binary Merkle tree over a proposal's shards.

use mesa_types::Hash;

fn hash_leaf(shard: &[u8]) -> Hash {
    // The tag follows the shard, so that BLAKE3 hashes whole chunks with SIMD.
    Hash::digest(&[shard, &[0]])
}

fn hash_node(left: &Hash, right: &Hash) -> Hash {
    Hash::digest(&[&left.0, &right.0, &[1]])
}

/// Returns the number of hashes in a proof.
pub fn get_proof_length(shard_count: usize) -> usize {
    shard_count.next_power_of_two().ilog2() as usize
}

/// Computes the root of the tree that has `shard` at `index`.
pub fn compute_root(index: usize, shard: &[u8], proof: &[Hash]) -> Hash {
    proof.iter().enumerate().fold(hash_leaf(shard), |node, (level, sibling)| {
        if (index >> level) & 1 == 0 { hash_node(&node, sibling) } else { hash_node(sibling, &node) }
    })
}

/// Every level of a tree, from the leaves to the root. Missing leaves are zero.
pub struct ShardTree(Vec<Vec<Hash>>);

impl ShardTree {
    pub fn new(shards: &[&[u8]]) -> Self {
        let mut leaves: Vec<_> = shards.iter().map(|shard| hash_leaf(shard)).collect();
        leaves.resize(shards.len().next_power_of_two(), Hash::ZERO);
        let build_parents = |nodes: &Vec<Hash>| {
            (nodes.len() > 1).then(|| nodes.chunks(2).map(|pair| hash_node(&pair[0], &pair[1])).collect())
        };
        Self(std::iter::successors(Some(leaves), build_parents).collect())
    }

    pub fn get_root(&self) -> Hash {
        self.0[self.0.len() - 1][0]
    }

    pub fn build_proof(&self, index: usize) -> Vec<Hash> {
        (0..self.0.len() - 1).map(|level| self.0[level][(index >> level) ^ 1]).collect()
    }
}
