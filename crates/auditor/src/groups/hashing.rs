//! The two lowest levels of hashes above wallets and accounts. Each child of a group's node is the hash of 128 bytes: a
//! padded wallet, or four accounts.

use super::GroupedRecord;
use crate::merkle::{BATCH_LENGTH, hash_batch, hash_parents};
use crate::{Hash, ZERO};

const INPUT_BYTES: usize = 128;

/// The children of a group's node.
pub type Children = [Hash; 4];

/// Returns the hashes of at most `BATCH_LENGTH` children, each given by the bytes of its records.
#[inline]
pub fn hash_children<'a, T: GroupedRecord>(children: impl Iterator<Item = &'a [u8]>) -> [Hash; BATCH_LENGTH] {
    let (child_bytes, mut count) = (T::CHILD_LENGTH * size_of::<T>(), 0);
    if child_bytes == INPUT_BYTES {
        let mut inputs = [&[0; INPUT_BYTES]; BATCH_LENGTH];
        for (input, child) in inputs.iter_mut().zip(children) {
            (*input, count) = (child.try_into().expect("a child has INPUT_BYTES"), count + 1);
        }
        return hash_batch(&inputs[..count]);
    }
    let mut buffers = [[0; INPUT_BYTES]; BATCH_LENGTH];
    for (buffer, child) in buffers.iter_mut().zip(children) {
        buffer[..child_bytes].copy_from_slice(child);
        count += 1;
    }
    hash_batch(&buffers.each_ref()[..count])
}

/// Sets `children` for at most four whole groups in `bytes`.
#[inline]
pub fn hash_group_children<T: GroupedRecord>(bytes: &[u8], children: &mut [Children]) {
    let hashes = hash_children::<T>(bytes.chunks_exact(T::CHILD_LENGTH * size_of::<T>()));
    let children = children.as_flattened_mut();
    children.copy_from_slice(&hashes[..children.len()]);
}

/// Sets `nodes` to those of the groups in `bytes`, of which the last may be incomplete.
pub fn hash_groups<T: GroupedRecord>(bytes: &[u8], nodes: &mut [Hash]) {
    let (group_bytes, mut children) = (T::TABLE.get_group_bytes(), [[ZERO; 4]; BATCH_LENGTH]);
    for (bytes, nodes) in bytes.chunks(BATCH_LENGTH * group_bytes).zip(nodes.chunks_mut(BATCH_LENGTH)) {
        let mut bytes = std::borrow::Cow::from(bytes);
        if bytes.len() < nodes.len() * group_bytes {
            bytes.to_mut().resize(nodes.len() * group_bytes, 0);
        }
        let children = &mut children[..nodes.len()];
        for (bytes, children) in bytes.chunks(4 * group_bytes).zip(children.chunks_mut(4)) {
            hash_group_children::<T>(bytes, children);
        }
        nodes.copy_from_slice(&hash_parents(children)[..children.len()]);
    }
}
