//! The stateless stage: decoding, signature checks, the write set and the schedule.

use mesa_crypto::{SignatureCheck, verify_signatures};
use mesa_ledger::{Entry, WriteSet};
use mesa_types::{Block, ChainId, SigningDomain, Transaction};

use crate::schedule::{Schedule, Strategy};

/// Each batch has a fixed cost of about 60 us, and the cost per signature stops falling at about 1,024.
const MIN_BATCH_ENTRIES: usize = 256;
const MAX_BATCH_ENTRIES: usize = 1024;

/// A block that is ready to execute on any state.
pub struct PreparedBlock {
    pub(crate) block: Block,
    pub(crate) entries: Vec<Entry>,
    pub(crate) write_set: WriteSet,
    /// `None` if the block runs serially.
    pub(crate) schedule: Option<Schedule>,
}

impl PreparedBlock {
    /// Decodes `block` and verifies its signatures, on the global rayon pool if there are many.
    pub fn new(chain_id: &ChainId, block: Block, strategy: Strategy) -> Self {
        Self::with_verifier(chain_id, block, strategy, verify_signatures)
    }

    /// Like [`Self::new`], but `verify` returns the verdict of each signature. A validator must not use it;
    /// it serves soak tests, fuzzing and fault injection.
    pub fn with_verifier(
        chain_id: &ChainId,
        block: Block,
        strategy: Strategy,
        verify: impl Fn(&[SignatureCheck]) -> Vec<bool> + Sync,
    ) -> Self {
        let encoded_entries: Vec<&[u8]> = block.iter_entries().collect();
        let mut entries = vec![Entry::new_malformed(0); encoded_entries.len()];
        let batch_count = (entries.len() / MIN_BATCH_ENTRIES)
            .clamp(1, rayon::current_num_threads())
            .max(entries.len().div_ceil(MAX_BATCH_ENTRIES));
        if batch_count == 1 {
            check_batch(chain_id, &encoded_entries, &mut entries, &verify);
        } else {
            let batch_size = entries.len().div_ceil(batch_count);
            // Jobs queued from outside the pool run in FIFO order, and no worker waits for another.
            rayon::in_place_scope(|scope| {
                for (encoded, decoded) in
                    encoded_entries.chunks(batch_size).zip(entries.chunks_mut(batch_size))
                {
                    scope.spawn(|_| check_batch(chain_id, encoded, decoded, &verify));
                }
            });
        }
        let (write_set, schedule) = (WriteSet::new(&entries), Schedule::new(&entries, strategy));
        Self { block, entries, write_set, schedule }
    }

    /// Returns the block.
    pub fn as_block(&self) -> &Block {
        &self.block
    }

    /// Returns the decoded entries.
    pub fn as_entries(&self) -> &[Entry] {
        &self.entries
    }

    /// Replaces the schedule with one that grants a transaction its locks before a conflicting earlier one.
    #[cfg(feature = "fault-injection")]
    pub fn inject_scheduler_race(&mut self) {
        self.schedule = Schedule::new(&self.entries, Strategy::Parallel);
        if let Some(schedule) = &mut self.schedule {
            schedule.inject_race(&self.entries);
        }
    }
}

fn check_batch(
    chain_id: &ChainId,
    encoded_entries: &[&[u8]],
    entries: &mut [Entry],
    verify: impl Fn(&[SignatureCheck]) -> Vec<bool>,
) {
    let mut checks = Vec::with_capacity(entries.len());
    let mut entry_indexes = Vec::with_capacity(entries.len());
    for (index, encoded) in encoded_entries.iter().enumerate() {
        let Ok(transaction) = Transaction::decode(encoded) else {
            entries[index] = Entry::new_malformed(encoded.len());
            continue;
        };
        let id = transaction.compute_id(chain_id);
        checks.extend(transaction.authorizations.iter().map(|authorization| SignatureCheck {
            public_key: authorization.public_key,
            signature: authorization.signature,
            domain: SigningDomain::Transaction,
            digest: id.0,
        }));
        entry_indexes.resize(checks.len(), index);
        entries[index] = Entry::new(id, transaction);
    }
    if checks.is_empty() {
        return;
    }
    let verdicts = verify(&checks);
    assert_eq!(verdicts.len(), checks.len(), "the verifier returns one verdict per signature");
    for (index, _) in entry_indexes.into_iter().zip(verdicts).filter(|(_, is_valid)| !is_valid) {
        entries[index].reject_signature();
    }
}
