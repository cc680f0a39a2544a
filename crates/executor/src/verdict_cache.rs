//! Signatures that were verified before their block arrived.

use mesa_crypto::{
    SignatureAssignment, SignatureCheck, VerdictScope, hash_keyed_inputs, verify_signatures_in_scope,
};
use mesa_types::block::Entries;
use mesa_types::transaction::Authorization;
use mesa_types::{ChainId, SigningDomain, Transaction};
use parking_lot::RwLock;

/// 36 MiB, and two seconds at 125,000 signatures per second.
const DEFAULT_CAPACITY: usize = 1 << 18;
const BUCKETS_PER_CHECK: usize = 4;

/// The latest signatures that the primary's verifier accepted. A hit compares the key, the signature and the
/// transaction id in full.
pub struct VerdictCache(RwLock<CheckRing>);

struct CheckRing {
    checks: Vec<SignatureCheck>,
    capacity: usize,
    next_index: usize,
    /// A lossy hash table of indexes of `checks`.
    buckets: Vec<u32>,
}

impl CheckRing {
    fn get_bucket_index(&self, check: &SignatureCheck) -> usize {
        let prefix = check.signature.0.first_chunk().expect("a signature has 64 bytes");
        u32::from_le_bytes(*prefix) as usize & (self.buckets.len() - 1)
    }

    fn insert_check(&mut self, check: &SignatureCheck) {
        let (index, bucket_index) = (self.next_index, self.get_bucket_index(check));
        match self.checks.get_mut(index) {
            Some(oldest) => *oldest = *check,
            None => self.checks.push(*check),
        }
        self.buckets[bucket_index] = index as u32;
        self.next_index = (index + 1) & (self.capacity - 1);
    }

    fn find_check(&self, check: &SignatureCheck, predicted_index: usize) -> Option<usize> {
        let match_index = |index| (self.checks.get(index) == Some(check)).then_some(index);
        match_index(predicted_index)
            .or_else(|| match_index(self.buckets[self.get_bucket_index(check)] as usize))
    }
}

impl Default for VerdictCache {
    fn default() -> Self {
        Self::with_capacity(DEFAULT_CAPACITY)
    }
}

impl VerdictCache {
    /// `capacity` is a power of two.
    fn with_capacity(capacity: usize) -> Self {
        let (checks, buckets) = (Vec::with_capacity(capacity), vec![0; capacity * BUCKETS_PER_CHECK]);
        Self(RwLock::new(CheckRing { checks, capacity, next_index: 0, buckets }))
    }

    /// Verifies the uncached signatures of `batches`, which have the framing of a payload, on the calling thread.
    /// Returns the indexes of the batches with an invalid signature, and caches the signatures of the others.
    pub fn verify_batches(&self, chain_id: &ChainId, batches: &[&[u8]]) -> Vec<usize> {
        let (mut bodies, mut signed_entries) = (Vec::new(), Vec::new());
        for (batch_index, batch) in batches.iter().enumerate() {
            for transaction in Entries::new(batch).filter_map(|entry| Transaction::decode(entry).ok()) {
                bodies.push(transaction.body_bytes);
                signed_entries.push((batch_index, transaction.authorizations));
            }
        }
        let (mut checks, mut batch_indices) = (Vec::with_capacity(bodies.len()), Vec::new());
        for ((batch_index, authorizations), id) in
            signed_entries.into_iter().zip(hash_keyed_inputs(&chain_id.0, &bodies))
        {
            checks.extend(select_checks(authorizations, id.0, None));
            batch_indices.resize(checks.len(), batch_index);
        }
        self.remove_verified(&mut checks, &mut batch_indices);
        if self.insert_if_valid(&checks) {
            return Vec::new();
        }
        let mut remaining = checks.as_slice();
        let invalid_batches = batch_indices.chunk_by(usize::eq).filter(|indices| {
            !self.insert_if_valid(remaining.split_off(..indices.len()).expect("each check has a batch index"))
        });
        invalid_batches.map(|indices| indices[0]).collect()
    }

    fn insert_if_valid(&self, checks: &[SignatureCheck]) -> bool {
        let are_valid = !verify_signatures_in_scope(checks, VerdictScope::UntilInvalid).contains(&false);
        if are_valid {
            let mut ring = self.0.write();
            checks.iter().for_each(|check| ring.insert_check(check));
        }
        are_valid
    }

    /// Removes the cached signatures from `checks`, and their elements from `entry_indices`.
    pub(crate) fn remove_verified(&self, checks: &mut Vec<SignatureCheck>, entry_indices: &mut Vec<usize>) {
        let (ring, mut predicted_index, mut miss_count) = (self.0.read(), 0, 0);
        for index in 0..checks.len() {
            // A block keeps the order of a batch, so most lookups read the ring sequentially.
            match ring.find_check(&checks[index], predicted_index) {
                Some(ring_index) => predicted_index = ring_index + 1,
                None => {
                    (checks[miss_count], entry_indices[miss_count]) = (checks[index], entry_indices[index]);
                    miss_count += 1;
                }
            }
        }
        checks.truncate(miss_count);
        entry_indices.truncate(miss_count);
    }
}

/// Iterates over the signatures of the transaction `digest` that `assignment` selects. `None` selects all.
pub(crate) fn select_checks(
    authorizations: &[Authorization],
    digest: [u8; 32],
    assignment: Option<&SignatureAssignment>,
) -> impl Iterator<Item = SignatureCheck> {
    let domain = SigningDomain::Transaction;
    (authorizations.iter())
        .filter(move |signer| assignment.is_none_or(|assignment| assignment.is_assigned(&signer.public_key)))
        .map(move |&Authorization { public_key, signature }| SignatureCheck {
            public_key,
            signature,
            domain,
            digest,
        })
}

#[cfg(test)]
mod tests {
    use mesa_differential::{CHAIN_ID, Chain, Signing};
    use mesa_types::Instruction;

    use super::*;

    fn sign_noops(chain: &Chain) -> Vec<Vec<u8>> {
        chain.sign_all(Signing::Real, (0..24).map(|wallet| (wallet, Instruction::Noop)))
    }

    /// Lists the indexes of the `entries` that a block would still verify.
    fn list_misses(cache: &VerdictCache, entries: &[Vec<u8>]) -> Vec<usize> {
        let mut checks = Vec::from_iter(entries.iter().flat_map(|entry| {
            let transaction = Transaction::decode(entry).unwrap();
            let id = hash_keyed_inputs(&CHAIN_ID.0, &[transaction.body_bytes])[0];
            select_checks(transaction.authorizations, id.0, None)
        }));
        let mut indices = Vec::from_iter(0..checks.len());
        cache.remove_verified(&mut checks, &mut indices);
        indices
    }

    #[test]
    fn a_change_to_any_byte_of_a_cached_transaction_misses() {
        let (chain, cache) = (Chain::new(24, |_| {}), VerdictCache::default());
        let entries = sign_noops(&chain);
        cache.verify_batches(&CHAIN_ID, &[chain.build_block(&entries).get_payload()]);
        assert_eq!(list_misses(&cache, &entries), [0; 0]);
        for byte_index in 0..entries[5].len() {
            let mut changed = entries.clone();
            changed[5][byte_index] ^= 1;
            if Transaction::decode(&changed[5]).is_ok() {
                assert_eq!(list_misses(&cache, &changed), [5], "byte {byte_index}");
            }
        }
    }

    #[test]
    fn invalid_and_evicted_signatures_miss() {
        let chain = Chain::new(24, |_| {});
        let mut entries = sign_noops(&chain);
        let payload = chain.build_block(&entries).get_payload().clone();

        let cache = VerdictCache::with_capacity(16);
        cache.verify_batches(&CHAIN_ID, &[&payload]);
        assert_eq!(list_misses(&cache, &entries[..8]).len(), 8);
        assert_eq!(cache.0.read().checks.len(), 16);

        *entries[9].iter_mut().nth_back(20).unwrap() ^= 1;
        let blocks = Vec::from_iter(entries.chunks(8).map(|batch| chain.build_block(batch)));
        let (cache, batches) =
            (VerdictCache::default(), Vec::from_iter(blocks.iter().map(|block| &block.get_payload()[..])));
        assert_eq!(cache.verify_batches(&CHAIN_ID, &batches), [1]);
        assert_eq!(list_misses(&cache, &entries), Vec::from_iter(8..16));
    }
}
