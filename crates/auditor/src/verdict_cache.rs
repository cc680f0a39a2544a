//! A bounded set of the signatures that this auditor has verified (`journal/auditor-verdict-cache.md`).

use blake3::IncrementCounter;
use parking_lot::RwLock;

use crate::column::Column;
use crate::cpu::KERNELS;
use crate::message_hash::{BLAKE3_IV, CHUNK_END_AND_ROOT, CHUNK_START};
use crate::prefetch::prefetch_item;
use crate::signatures::BlockSignature;
use crate::{Hash, ZERO};

/// 16 MiB. A digest outlasts 100,000 later ones with a probability of 99.2%.
const BUCKET_COUNT: usize = 1 << 17;
/// Signatures per acquisition of the lock. Their cache misses overlap.
const CHUNK_LENGTH: usize = 64;

/// Digests, the newest first. No input is known to hash to `ZERO`, which marks a vacant entry.
type Bucket = [Hash; 4];

/// The signatures that [`BlockChecker::verify_batches`](crate::BlockChecker::verify_batches) accepted most recently.
/// An eviction only causes a second verification.
pub struct VerdictCache {
    buckets: RwLock<Column<Bucket>>,
}

impl Default for VerdictCache {
    fn default() -> Self {
        Self::with_bucket_count(BUCKET_COUNT)
    }
}

impl VerdictCache {
    /// `bucket_count` is a power of two.
    pub(crate) fn with_bucket_count(bucket_count: usize) -> Self {
        let mut buckets = Column::new(bucket_count);
        buckets.resize(bucket_count);
        Self { buckets: RwLock::new(buckets) }
    }

    pub(crate) fn insert_verified(&self, signatures: &[BlockSignature]) {
        for chunk in signatures.chunks(CHUNK_LENGTH) {
            let digests = &compute_digests(chunk)[..chunk.len()];
            let buckets = &mut self.buckets.write()[..];
            prefetch_buckets(buckets, digests);
            for digest in digests {
                let bucket = &mut buckets[get_bucket_index(buckets, digest)];
                if !bucket.contains(digest) {
                    *bucket = [*digest, bucket[0], bucket[1], bucket[2]];
                }
            }
        }
    }

    /// Removes from `signatures` those that the cache holds.
    pub(crate) fn retain_misses(&self, signatures: &mut Vec<BlockSignature>) {
        let mut miss_count = 0;
        for start in (0..signatures.len()).step_by(CHUNK_LENGTH) {
            let indexes = start..signatures.len().min(start + CHUNK_LENGTH);
            let digests = &compute_digests(&signatures[indexes.clone()])[..indexes.len()];
            let buckets = &self.buckets.read()[..];
            prefetch_buckets(buckets, digests);
            for (index, digest) in indexes.zip(digests) {
                if !buckets[get_bucket_index(buckets, digest)].contains(digest) {
                    signatures[miss_count] = signatures[index];
                    miss_count += 1;
                }
            }
        }
        signatures.truncate(miss_count);
    }
}

fn get_bucket_index(buckets: &[Bucket], digest: &Hash) -> usize {
    bytemuck::pod_read_unaligned::<u32>(&digest[..4]) as usize & (buckets.len() - 1)
}

fn prefetch_buckets(buckets: &[Bucket], digests: &[Hash]) {
    digests.iter().for_each(|digest| prefetch_item(buckets, get_bucket_index(buckets, digest)));
}

/// Returns the hash of `transaction_id || key || signature`, which is all that a verdict depends on, for each of at most
/// `CHUNK_LENGTH` signatures.
fn compute_digests(signatures: &[BlockSignature]) -> [Hash; CHUNK_LENGTH] {
    let (mut inputs, mut digests) = ([[0; 128]; CHUNK_LENGTH], [ZERO; CHUNK_LENGTH]);
    for (input, signature) in inputs.iter_mut().zip(signatures) {
        input[..32].copy_from_slice(&signature.transaction_id);
        input[32..].copy_from_slice(signature.signer);
    }
    KERNELS.tree_nodes.hash_many(
        &inputs.each_ref()[..signatures.len()],
        &BLAKE3_IV,
        0,
        IncrementCounter::No,
        0,
        CHUNK_START,
        CHUNK_END_AND_ROOT,
        digests.as_flattened_mut(),
    );
    digests
}
