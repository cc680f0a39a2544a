//! Verification of signatures when their transactions arrive, before a block contains them.

use std::ops::Range;

use crate::block::{list_signatures, split_payload};
use crate::rules::get_rules;
use crate::signatures::report_false_batch_failure;
use crate::{BlockChecker, LATEST_RULES_VERSION, SignatureAssignment, VerdictCache};

impl BlockChecker {
    /// Verifies the signatures of `batches` together, on the calling thread: those in `assignment`, or all. Each batch
    /// has the framing of a payload. Malformed entries have no signatures.
    ///
    /// Returns the ascending indexes of the batches that have invalid framing or an invalid assigned signature, and
    /// stores the assigned signatures of the others in `cache`. No input costs more than three verifications per
    /// signature.
    pub fn verify_batches(
        &self,
        batches: &[&[u8]],
        assignment: Option<&SignatureAssignment>,
        cache: &VerdictCache,
    ) -> Vec<usize> {
        let (mut entry_bytes, mut rejected_indexes) = (Vec::new(), Vec::new());
        let mut entry_ranges: Vec<Range<usize>> = Vec::with_capacity(batches.len());
        for (batch_index, batch) in batches.iter().enumerate() {
            let start = entry_bytes.len();
            match split_payload(batch) {
                Ok(batch_entries) => entry_bytes.extend(batch_entries),
                Err(_) => rejected_indexes.push(batch_index),
            }
            entry_ranges.push(start..entry_bytes.len());
        }
        let mut signatures = Vec::with_capacity(entry_bytes.len());
        self.decode_entries(&entry_bytes, get_rules(LATEST_RULES_VERSION), u64::MAX, |start, entries| {
            signatures.extend(list_signatures(start, entries, &entry_bytes, assignment));
        });
        if self.verifier.verify_all(&signatures) {
            cache.insert_verified(&signatures);
            return rejected_indexes;
        }
        let framing_error_count = rejected_indexes.len();
        let find_start =
            |entry_index| signatures.partition_point(|signature| signature.entry_index < entry_index);
        for (batch_index, range) in entry_ranges.into_iter().enumerate() {
            let signatures = &signatures[find_start(range.start)..find_start(range.end)];
            if self.verifier.has_invalid_signature(signatures) {
                rejected_indexes.push(batch_index);
            } else {
                cache.insert_verified(signatures);
            }
        }
        if rejected_indexes.len() == framing_error_count {
            report_false_batch_failure(signatures.len());
        }
        rejected_indexes.sort_unstable();
        rejected_indexes
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::signatures::Verifier;
    use crate::test_support::instructions::encode_noop;
    use crate::test_support::{Chain, Draft, build_versioned_block, derive_key};

    thread_local! {
        static VERIFIED_COUNT: Cell<usize> = const { Cell::new(0) };
    }

    struct Fixture {
        chain: Chain,
        /// Adds the lengths of its batches to `VERIFIED_COUNT`.
        checker: BlockChecker,
        cache: VerdictCache,
    }

    impl Fixture {
        fn new(bucket_count: usize) -> Self {
            let verifier = Verifier(|items| {
                VERIFIED_COUNT.set(VERIFIED_COUNT.get() + items.len());
                Verifier::FASTEST.0(items)
            });
            let (chain, cache) = (Chain::new(), VerdictCache::with_bucket_count(bucket_count));
            Self { checker: BlockChecker { verifier, ..chain.auditor.get_checker() }, chain, cache }
        }

        /// Entry `i` is signed with the key seeds `2 * i` and `2 * i + 1`.
        fn sign_entries(&self, entry_count: u32) -> Vec<Vec<u8>> {
            let sign_entry = |index: u32| {
                let (signers, nonce) = (vec![(1, 2 * index), (2, 2 * index + 1)], index.into());
                self.chain.sign_draft(&Draft {
                    signers,
                    nonce,
                    ..self.chain.draft_transaction(1, encode_noop())
                })
            };
            (0..entry_count).map(sign_entry).collect()
        }

        fn build_block(&self, entries: &[Vec<u8>]) -> (Vec<u8>, Vec<u8>) {
            build_versioned_block(3, &self.chain.auditor.get_head(), self.chain.slot, entries)
        }

        /// Verifies `entries` in batches of 10.
        fn verify_entries(
            &self,
            entries: &[Vec<u8>],
            assignment: Option<&SignatureAssignment>,
        ) -> Vec<usize> {
            let batches = Vec::from_iter(entries.chunks(10).map(|entries| self.build_block(entries).1));
            self.checker.verify_batches(
                &Vec::from_iter(batches.iter().map(Vec::as_slice)),
                assignment,
                &self.cache,
            )
        }

        /// Returns whether a block of `entries` passes, and how many signatures its check verified in batches.
        fn check_entries(
            &self,
            entries: &[Vec<u8>],
            assignment: Option<&SignatureAssignment>,
        ) -> (bool, usize) {
            let (header, payload) = self.build_block(entries);
            VERIFIED_COUNT.set(0);
            let block = self.checker.check_block_with_cache(&header, &payload, 1, assignment, &self.cache);
            (block.unwrap().has_only_valid_signatures(), VERIFIED_COUNT.get())
        }
    }

    #[test]
    fn block_check_verifies_only_cache_misses() {
        let fixture = Fixture::new(4096);
        let mut entries = fixture.sign_entries(100);
        std::thread::scope(|scope| {
            for entries in [&entries[..40], &entries[45..]] {
                scope.spawn(|| assert!(fixture.verify_entries(entries, None).is_empty()));
            }
        });
        entries.remove(3);
        assert_eq!(fixture.check_entries(&entries, None), (true, 10));
    }

    #[test]
    fn evicted_signatures_are_verified_again() {
        let fixture = Fixture::new(2);
        let entries = fixture.sign_entries(50);
        assert!(fixture.verify_entries(&entries, None).is_empty());
        assert_eq!(fixture.check_entries(&entries, None), (true, 100 - 8));
    }

    #[test]
    fn change_to_any_byte_or_to_the_chain_id_misses_the_cache() {
        // With one bucket, every lookup compares with the stored digests.
        let mut fixture = Fixture::new(1);
        let entries = fixture.sign_entries(1);
        assert!(fixture.verify_entries(&entries, None).is_empty());
        for offset in 0..entries[0].len() {
            let mut entry = entries[0].clone();
            entry[offset] ^= 1;
            let is_malformed = crate::transaction::TransactionView::decode(&entry).is_none();
            assert_eq!(fixture.check_entries(&[entry], None).0, is_malformed, "offset {offset}");
        }
        fixture.checker.chain_id[0] ^= 1;
        assert!(!fixture.check_entries(&entries, None).0);
    }

    #[test]
    fn invalid_signature_rejects_only_its_batch_and_is_not_cached() {
        for forged_index in [0, 9, 10, 29] {
            let fixture = Fixture::new(4096);
            let mut entries = fixture.sign_entries(30);
            *entries[forged_index].iter_mut().nth_back(9).unwrap() ^= 1;
            assert_eq!(fixture.verify_entries(&entries, None), [forged_index / 10]);
            assert!(!fixture.check_entries(&entries, None).0);
            entries.remove(forged_index);
            assert_eq!(fixture.check_entries(&entries, None), (true, 18));
        }
    }

    #[test]
    fn invalid_framing_rejects_only_its_batch() {
        let fixture = Fixture::new(4096);
        let mut entries = fixture.sign_entries(10);
        entries.insert(2, vec![0xff; 7]);
        let batch = fixture.build_block(&entries).1;
        let batches = [&batch[..batch.len() - 1], &[], &batch, &[1]];
        assert_eq!(fixture.checker.verify_batches(&batches, None, &fixture.cache), [0, 3]);
        assert_eq!(fixture.check_entries(&entries, None), (true, 0));
    }

    #[test]
    fn unassigned_signatures_are_not_cached() {
        let (fixture, assignment) = (Fixture::new(4096), SignatureAssignment::new(&[1; 40], 0));
        let unassigned_seeds =
            Vec::from_iter((0..60).filter(|seed| !assignment.is_assigned(&derive_key(*seed))));
        let mut entries = fixture.sign_entries(30);
        assert!(fixture.verify_entries(&entries, Some(&assignment)).is_empty());
        assert_eq!(fixture.check_entries(&entries, None), (true, unassigned_seeds.len()));

        let cosigner_seed = unassigned_seeds.into_iter().find(|seed| seed % 2 == 1).unwrap();
        *entries[cosigner_seed as usize / 2].iter_mut().nth_back(9).unwrap() ^= 1;
        assert!(fixture.verify_entries(&entries, Some(&assignment)).is_empty());
        assert_eq!(fixture.check_entries(&entries, Some(&assignment)), (true, 0));
        assert!(!fixture.check_entries(&entries, None).0);
    }

    #[test]
    fn library_mode_calls_no_other_verifier() {
        let mut fixture = Fixture::new(1);
        fixture.checker = fixture.checker.with_library_verifier();
        let mut entries = fixture.sign_entries(30);
        assert_eq!(fixture.check_entries(&entries, None), (true, 0));
        *entries[20].iter_mut().nth_back(9).unwrap() ^= 1;
        assert_eq!(fixture.check_entries(&entries, None), (false, 0));
        assert_eq!((fixture.verify_entries(&entries, None), VERIFIED_COUNT.get()), (vec![2], 0));
    }
}
