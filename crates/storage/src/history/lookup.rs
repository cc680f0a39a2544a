//! Batched lookups of transactions by id or nonce. A batch reads each index page and each chunk of receipts once.

use mesa_types::{AccountId, SequenceId, TransactionId, WalletId};

use super::keys::{IndexScan, Query};
use super::query::{Source, describe_gap};
use crate::error::Result;
use crate::{ChainStore, TransactionRecord};

/// These methods may read the disk. `Ok(None)` is a definite absence up to the confirmed block. If a missing or damaged
/// part of the history could hold the transaction, the error is [`crate::StorageError::HistoryUnavailable`].
impl ChainStore {
    /// Finds the applied or failed transaction with `id`.
    pub fn find_transaction(&self, id: &TransactionId) -> Result<Option<TransactionRecord>> {
        self.find_unique(&[Query::Id(id)]).remove(0)
    }

    /// Finds the transaction that consumed the wallet nonce or trade nonce `nonce` of `wallet`.
    pub fn find_by_nonce(&self, wallet: WalletId, nonce: u64) -> Result<Option<TransactionRecord>> {
        self.find_unique(&[Query::Nonce(SequenceId::from_nonce(wallet, nonce), nonce)]).remove(0)
    }

    /// Finds the receipt from rules version 3 on that closed a hold.
    pub fn find_hold_ending(&self, from: AccountId, hold_id: u64) -> Result<Option<TransactionRecord>> {
        self.find_unique(&[Query::HoldEnding(from, hold_id)]).remove(0)
    }

    /// Returns the result of [`Self::find_transaction`] for each of `ids`.
    pub fn find_transactions(&self, ids: &[TransactionId]) -> Vec<Result<Option<TransactionRecord>>> {
        self.find_unique(&ids.iter().map(Query::Id).collect::<Vec<_>>())
    }

    /// Finds the transaction that consumed each of `nonces`.
    pub fn find_by_nonces(&self, nonces: &[(SequenceId, u64)]) -> Vec<Result<Option<TransactionRecord>>> {
        self.find_unique(
            &nonces.iter().map(|&(sequence, nonce)| Query::Nonce(sequence, nonce)).collect::<Vec<_>>(),
        )
    }

    fn find_unique(&self, queries: &[Query<'_>]) -> Vec<Result<Option<TransactionRecord>>> {
        self.shared.retry_after_pruning(
            || self.search_sources(queries),
            |outcomes| outcomes.iter().any(Result::is_err),
        )
    }

    fn search_sources(&self, queries: &[Query<'_>]) -> Vec<Result<Option<TransactionRecord>>> {
        let mut pending: Vec<_> = queries.iter().map(Query::compute_key).zip(0..).collect();
        pending.sort_unstable();
        let chain = self.shared.load_chain();
        let mut lookup = Lookup { queries, end_height: 0, pending, outcomes: vec![Ok(None); queries.len()] };
        for (heights, source) in self.list_indexed_sources(&chain, queries).iter().rev() {
            lookup.end_height = heights.end;
            match source {
                _ if lookup.pending.is_empty() => break,
                Source::Missing => lookup.search_index(source, |_| Err(describe_gap(heights))),
                Source::Recent(entry) => lookup.search_index(source, |key| {
                    Ok(entry.get_index().find_ordinals(&IndexScan::for_key(key)))
                }),
                Source::Sealed(view) => {
                    let pending = Vec::from_iter(lookup.pending.iter().map(|(_, index)| queries[*index]));
                    for ((_, index), outcome) in
                        lookup.pending.iter().zip(view.find_unique(&pending, heights))
                    {
                        if !matches!(outcome, Ok(None)) {
                            lookup.outcomes[*index] = outcome;
                        }
                    }
                    lookup.remove_found_queries();
                }
                Source::Stored(volume) => {
                    let (runs, in_memory) =
                        volume.search_memory(lookup.pending.iter().map(|pending| pending.0));
                    let mut in_memory = in_memory.into_iter();
                    lookup.search_index(source, |_| Ok(in_memory.next().unwrap_or_default()));
                    for run in runs.iter().rev() {
                        let mut cursor = run.open_cursor();
                        lookup.search_index(source, |key| cursor.find_ordinals(&IndexScan::for_key(key)));
                    }
                    if let Err(error) = source.check_untrimmed(heights) {
                        lookup.search_index(source, |_| Err(error.clone()));
                    }
                }
            }
        }
        if lookup.outcomes.iter().any(Result::is_err) {
            self.shared.history.request_maintenance();
        }
        lookup.outcomes
    }
}

struct Lookup<'a> {
    queries: &'a [Query<'a>],
    /// The end of the current source. Its volume can have later blocks, which are unlinked or not replayed yet.
    end_height: u64,
    /// The key and the index of each query that has no record yet, ascending.
    pending: Vec<(u32, usize)>,
    outcomes: Vec<Result<Option<TransactionRecord>>>,
}

impl Lookup<'_> {
    /// Calls `find_ordinals` with each pending key in order, and reads the receipts of `source` that it names.
    fn search_index(&mut self, source: &Source<'_>, mut find_ordinals: impl FnMut(u32) -> Result<Vec<u32>>) {
        let mut candidates = Vec::new();
        for &(key, query_index) in &self.pending {
            match find_ordinals(key) {
                Ok(ordinals) => candidates.extend(ordinals.into_iter().map(|ordinal| (ordinal, query_index))),
                Err(error) => self.outcomes[query_index] = Err(error),
            }
        }
        candidates.sort_unstable();
        let ordinals: Vec<_> = candidates.iter().map(|candidate| candidate.0).collect();
        for ((_, query_index), record) in candidates.into_iter().zip(source.read_records(&ordinals)) {
            let outcome = &mut self.outcomes[query_index];
            match record.and_then(|record| self.queries[query_index].check_candidate(record)) {
                Ok(None) => {}
                Ok(Some(record)) if record.block.height >= self.end_height => {}
                _ if matches!(outcome, Ok(Some(_))) => {}
                result => *outcome = result,
            }
        }
        self.remove_found_queries();
    }

    fn remove_found_queries(&mut self) {
        self.pending.retain(|(_, query_index)| !matches!(self.outcomes[*query_index], Ok(Some(_))));
    }
}
