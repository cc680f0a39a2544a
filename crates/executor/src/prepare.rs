//! The stateless stage: decoding, signature checks, the write set and the schedule.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use mesa_crypto::{
    SignatureAssignment, SignatureCheck, VerdictScope, hash_keyed_inputs, verify_signatures_in_scope,
};
use mesa_ledger::{Entry, WriteSet, prefetch_following_bytes, prefetch_for_write};
use mesa_types::{Block, ChainId, RuleSet, Transaction, TransactionId};
use parking_lot::Mutex;

use crate::accesses::AccessList;
use crate::schedule::{Schedule, Strategy, plan_block};
use crate::verdict_cache::{VerdictCache, select_checks};

/// Each batch has a fixed cost of about 100 us. The verifier splits a batch above the maximum.
const MIN_BATCH_ENTRIES: usize = 192;
const MAX_BATCH_ENTRIES: usize = 4096;
/// How many entries ahead the decoder acquires the memory that it will write.
const PREFETCH_DISTANCE: usize = 8;
/// A smaller block is prepared on the calling thread.
const MIN_POOLED_ENTRIES: usize = 48;

/// The signatures that a block need not verify. The default verifies all.
#[derive(Clone, Copy, Default)]
pub struct SignatureFilter<'a> {
    /// A signature that is not assigned counts as valid.
    pub assignment: Option<&'a SignatureAssignment>,
    /// A signature in the cache is valid.
    pub cache: Option<&'a VerdictCache>,
}

/// Selects the signatures to verify, and verifies them.
#[derive(Clone, Copy)]
struct Verifier<'a> {
    filter: SignatureFilter<'a>,
    verify: &'a (dyn Fn(&[SignatureCheck], VerdictScope) -> Vec<bool> + Sync),
}

/// A block that is ready to execute on any state.
pub struct PreparedBlock {
    pub(crate) block: Block,
    /// The entries in block order, up to the invalid signature that ends the block.
    pub(crate) batches: Vec<Vec<Entry>>,
    pub(crate) write_set: WriteSet,
    /// `None` if the block runs serially.
    pub(crate) schedule: Option<Schedule>,
    /// Whether it is replayed without signature checks, which leaves cores idle.
    pub(crate) is_replayed: bool,
    has_invalid_signature: bool,
    /// The signatures that were found in the cache.
    pub hit_count: usize,
    /// The signatures that were passed to the verifier.
    pub miss_count: usize,
}

/// Consecutive entries, with everything that one worker computes while they are in its cache.
#[derive(Default)]
struct Batch {
    entries: Vec<Entry>,
    accesses: AccessList,
    has_invalid_signature: bool,
    /// Whether the last entry has an invalid signature that rejects all later entries.
    ends_block: bool,
    hit_count: usize,
    miss_count: usize,
}

impl PreparedBlock {
    /// Decodes `block` and verifies its signatures, on the global rayon pool if there are many.
    pub fn new(chain_id: &ChainId, block: Block, strategy: Strategy) -> Self {
        Self::prepare_block(
            chain_id,
            block,
            strategy,
            rayon::current_num_threads(),
            Verifier { filter: SignatureFilter::default(), verify: &verify_signatures_in_scope },
        )
    }

    /// Like [`Self::new`], but `verify` returns the verdict of each signature. It serves soak tests, fuzzing and
    /// fault injection.
    pub fn with_verifier(
        chain_id: &ChainId,
        block: Block,
        strategy: Strategy,
        verify: impl Fn(&[SignatureCheck]) -> Vec<bool> + Sync,
    ) -> Self {
        let verify = &|checks: &[SignatureCheck], _| verify(checks);
        Self::prepare_block(
            chain_id,
            block,
            strategy,
            rayon::current_num_threads(),
            Verifier { filter: SignatureFilter::default(), verify },
        )
    }

    /// Decodes `block` on the calling thread, and treats every signature as valid.
    pub fn without_verification(chain_id: &ChainId, block: &Block, strategy: Strategy) -> Self {
        let verify = &|checks: &[SignatureCheck], _| vec![true; checks.len()];
        let verifier = Verifier { filter: SignatureFilter::default(), verify };
        Self { is_replayed: true, ..Self::prepare_one_batch(chain_id, block, strategy, verifier) }
    }

    /// Like [`Self::new`], on at most `thread_count` threads of the current pool. One thread is the calling one.
    pub fn with_filter(
        chain_id: &ChainId,
        block: &Block,
        strategy: Strategy,
        filter: SignatureFilter,
        thread_count: usize,
    ) -> Self {
        let verifier = Verifier { filter, verify: &verify_signatures_in_scope };
        if thread_count <= 1 && block.get_entry_count() <= MAX_BATCH_ENTRIES {
            return Self::prepare_one_batch(chain_id, block, strategy, verifier);
        }
        Self::prepare_block(chain_id, block.clone(), strategy, thread_count, verifier)
    }

    fn prepare_one_batch(chain_id: &ChainId, block: &Block, strategy: Strategy, verifier: Verifier) -> Self {
        Self::from_batches(
            block,
            vec![Batch::new(chain_id, block, 0, block.get_entry_count(), verifier)],
            strategy,
        )
    }

    fn prepare_block(
        chain_id: &ChainId,
        block: Block,
        strategy: Strategy,
        thread_count: usize,
        verifier: Verifier,
    ) -> Self {
        let mut prepared = None;
        let store_result = |block| prepared = Some(block);
        rayon::in_place_scope(|scope| {
            Self::spawn_with_verifier(
                scope,
                chain_id,
                &block,
                strategy,
                thread_count,
                verifier,
                store_result,
            );
        });
        prepared.expect("the scope waits for its last batch")
    }

    /// Like [`Self::new`], but it only queues batches for `thread_count` threads on `scope`. The worker that ends
    /// last calls `finish`.
    pub fn spawn_batches<'scope>(
        scope: &rayon::Scope<'scope>,
        chain_id: &'scope ChainId,
        block: &'scope Block,
        strategy: Strategy,
        filter: SignatureFilter<'scope>,
        thread_count: usize,
        finish: impl FnOnce(Self) + Send + 'scope,
    ) {
        let verifier = Verifier { filter, verify: &verify_signatures_in_scope };
        Self::spawn_with_verifier(scope, chain_id, block, strategy, thread_count, verifier, finish);
    }

    fn spawn_with_verifier<'scope>(
        scope: &rayon::Scope<'scope>,
        chain_id: &'scope ChainId,
        block: &'scope Block,
        strategy: Strategy,
        thread_count: usize,
        verifier: Verifier<'scope>,
        finish: impl FnOnce(Self) + Send + 'scope,
    ) {
        let entry_count = block.get_entry_count();
        if entry_count < MIN_POOLED_ENTRIES {
            return finish(Self::prepare_one_batch(chain_id, block, strategy, verifier));
        }
        let batch_count = (entry_count / MIN_BATCH_ENTRIES)
            .clamp(1, entry_count.div_ceil(MAX_BATCH_ENTRIES).next_multiple_of(thread_count.max(1)));
        let batch_size = entry_count.div_ceil(batch_count);
        let batches = Vec::from_iter(std::iter::repeat_with(Batch::default).take(batch_count));
        // The atomic holds the lowest index of a batch that is known to end the block.
        let shared = Arc::new((AtomicUsize::new(usize::MAX), Mutex::new((batches, finish))));
        // Jobs queued from outside the pool run in FIFO order, and no worker waits for another.
        for (index, shared) in std::iter::repeat_n(shared, batch_count).enumerate() {
            scope.spawn(move |_| {
                let (last_index, results) = &*shared;
                if index < last_index.load(Ordering::Relaxed) {
                    let batch = Batch::new(chain_id, block, index * batch_size, batch_size, verifier);
                    if batch.ends_block {
                        last_index.fetch_min(index, Ordering::Relaxed);
                    }
                    results.lock().0[index] = batch;
                }
                if let Some((last_index, results)) = Arc::into_inner(shared) {
                    let (mut batches, finish) = results.into_inner();
                    batches.truncate(last_index.into_inner().saturating_add(1));
                    finish(Self::from_batches(block, batches, strategy));
                }
            });
        }
    }

    fn from_batches(block: &Block, batches: Vec<Batch>, strategy: Strategy) -> Self {
        let has_invalid_signature = batches.iter().any(|batch| batch.has_invalid_signature);
        let hit_count = batches.iter().map(|batch| batch.hit_count).sum();
        let miss_count = batches.iter().map(|batch| batch.miss_count).sum();
        let (batches, access_lists): (_, Vec<_>) =
            batches.into_iter().map(|batch| (batch.entries, batch.accesses)).unzip();
        let (write_set, schedule) = plan_block(&access_lists, strategy);
        Self {
            block: block.clone(),
            batches,
            write_set,
            schedule,
            is_replayed: false,
            has_invalid_signature,
            hit_count,
            miss_count,
        }
    }

    /// Returns the block.
    pub fn as_block(&self) -> &Block {
        &self.block
    }

    /// Whether any signature was rejected.
    pub fn has_invalid_signature(&self) -> bool {
        self.has_invalid_signature
    }

    /// Iterates over the decoded entries, except those after an invalid signature that ends the block.
    pub fn iter_entries(&self) -> impl Iterator<Item = &Entry> {
        self.batches.iter().flatten()
    }

    /// Replaces the schedule with one that runs a transaction before a conflicting earlier one.
    #[cfg(feature = "fault-injection")]
    pub fn inject_scheduler_race(&mut self) {
        self.schedule = Schedule::with_race(&self.batches);
    }

    /// Replaces the schedule with one whose first pass overtakes earlier accesses to its wallets and fee accounts.
    #[cfg(feature = "fault-injection")]
    pub fn inject_first_pass_race(&mut self) {
        self.schedule = Some(Schedule::with_first_pass_race(&self.batches));
    }
}

impl Batch {
    fn new(
        chain_id: &ChainId,
        block: &Block,
        first_index: usize,
        max_entry_count: usize,
        Verifier { filter: SignatureFilter { assignment, cache }, verify }: Verifier,
    ) -> Self {
        let rules_version = block.get_header().rules_version;
        let mut entries = Vec::<Entry>::with_capacity(max_entry_count);
        let mut bodies = Vec::with_capacity(max_entry_count);
        // The index and the authorizations of each well-formed entry.
        let mut signed_entries = Vec::with_capacity(max_entry_count);
        for encoded in block.iter_entries_from(first_index).take(max_entry_count) {
            prefetch_following_bytes(encoded);
            prefetch_for_write(
                entries.as_ptr_range().end.wrapping_add(PREFETCH_DISTANCE),
                size_of::<Entry>(),
            );
            entries.push(match Transaction::decode(encoded) {
                Ok(transaction) if transaction.body.get_min_rules_version() <= rules_version => {
                    bodies.push(transaction.body_bytes);
                    signed_entries.push((entries.len(), transaction.authorizations));
                    Entry::new(TransactionId::ZERO, transaction, rules_version)
                }
                _ => Entry::new_malformed(encoded.len()),
            });
        }
        let signature_count = signed_entries.iter().map(|(_, authorizations)| authorizations.len()).sum();
        let mut checks = Vec::with_capacity(signature_count);
        // The index of each check's entry.
        let mut entry_indices = Vec::with_capacity(signature_count);
        for ((index, authorizations), id) in
            signed_entries.iter().zip(hash_keyed_inputs(&chain_id.0, &bodies))
        {
            entries[*index].id = TransactionId(id.0);
            checks.extend(select_checks(authorizations, id.0, assignment));
            entry_indices.resize(checks.len(), *index);
        }
        let selected_count = checks.len();
        if let Some(cache) = cache {
            cache.remove_verified(&mut checks, &mut entry_indices);
        }
        let (hit_count, miss_count) = (selected_count - checks.len(), checks.len());
        // The signature checks evict the entries from the cache, so this comes first.
        let mut accesses = AccessList::new(&entries);
        let scope = if RuleSet::from_version(rules_version).invalid_signature_ends_block {
            VerdictScope::UntilInvalid
        } else {
            VerdictScope::All
        };
        let verdicts = if checks.is_empty() { Vec::new() } else { verify(&checks, scope) };
        assert_eq!(verdicts.len(), checks.len(), "the verifier returns one verdict per signature");
        let has_invalid_signature = verdicts.contains(&false);
        let ends_block = has_invalid_signature && scope == VerdictScope::UntilInvalid;
        if has_invalid_signature {
            let mut invalid_indices = Vec::from_iter(
                entry_indices
                    .into_iter()
                    .zip(verdicts)
                    .filter_map(|(index, is_valid)| (!is_valid).then_some(index)),
            );
            invalid_indices.dedup();
            if ends_block {
                invalid_indices.truncate(1);
                entries.truncate(invalid_indices[0] + 1);
            }
            invalid_indices.into_iter().for_each(|index| entries[index].reject_signature());
            accesses = AccessList::new(&entries);
        }
        Self { entries, accesses, has_invalid_signature, ends_block, hit_count, miss_count }
    }
}
