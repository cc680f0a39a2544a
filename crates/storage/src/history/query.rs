//! Reads that span the recent blocks in memory and the history on disk.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use mesa_types::{AccountId, Confirmation, PaymentId, ReceiptList, SequenceId, WalletId};

use super::keys::{IndexScan, LOG_GROUP_RECORD_COUNT, Query};
use super::sealed::reader::SealedView;
use super::sealed::{BlockHead, BlockReader};
use super::volume::Volume;
use crate::chain::{Chain, ChainEntry};
use crate::error::{Result, StorageError};
use crate::workers::Shared;
use crate::{
    BlockSummary, ChainStore, ConfirmationProof, Page, PageRequest, ReadLevel, ReceiptLocation, StoredBlock,
    TransactionRecord,
};

/// The longest chain of results in a [`ConfirmationProof`].
const MAX_PROOF_RESULTS: u64 = 65_536;
/// A read is repeated at most this often because of prunings.
const MAX_PRUNING_RETRIES: usize = 8;
/// A page ends once this many bytes of receipts were read for it, which is at least 50,000 events.
const PAGE_RECEIPT_BYTE_TARGET: usize = 2 << 20;
/// A page ends once this many records were read whose key only collides with the query's.
const PAGE_COLLISION_TARGET: usize = 1024;
/// A page's records are read in batches, which bounds what is read beyond the two targets. Each batch has a fixed
/// cost, so only the first is small.
const FIRST_BATCH_SIZE: usize = 8;
const MAX_BATCH_SIZE: usize = 64;

/// The records that were read for a page.
#[derive(Default)]
struct PageScan {
    /// The number of matches after which the scan ends.
    limit: usize,
    matches: Vec<TransactionRecord>,
    collision_count: usize,
    receipt_byte_count: usize,
    /// The last record that was compared with the query.
    last_location: Option<ReceiptLocation>,
}

impl PageScan {
    fn is_finished(&self) -> bool {
        self.matches.len() >= self.limit
            || self.collision_count >= PAGE_COLLISION_TARGET
            || self.receipt_byte_count >= PAGE_RECEIPT_BYTE_TARGET
    }

    /// Each search of the index in memory starts at its newest entry, so collisions must not cause many.
    fn get_search_limit(&self) -> usize {
        (self.limit - self.matches.len()).saturating_add(self.collision_count)
    }

    /// Compares the records at `positions` with `query`, until the page is finished.
    fn add_records<T>(
        &mut self,
        query: Query<'_>,
        positions: &[T],
        read_records: impl Fn(&[T]) -> Vec<Result<TransactionRecord>>,
    ) -> Result<()> {
        let (first_batch, remainder) = positions.split_at(positions.len().min(FIRST_BATCH_SIZE));
        for record in [first_batch].into_iter().chain(remainder.chunks(MAX_BATCH_SIZE)).flat_map(read_records)
        {
            let record = record?;
            self.receipt_byte_count += record.receipt.len();
            self.last_location = Some(record.get_location());
            match query.check_candidate(record)? {
                Some(record) => self.matches.push(record),
                None => self.collision_count += 1,
            }
            if self.is_finished() {
                break;
            }
        }
        Ok(())
    }

    /// Adds the records of the history store in `bounds`, until the page is finished.
    fn add_sealed_records(
        &mut self,
        view: &SealedView<'_>,
        query: Query<'_>,
        mut bounds: Range<ReceiptLocation>,
        is_descending: bool,
    ) -> Result<()> {
        loop {
            let limit = self.get_search_limit();
            let locations = view.find_locations(&query, &bounds, is_descending, limit)?;
            self.add_records(query, &locations, |batch| view.read_records(batch))?;
            match locations.last().filter(|_| locations.len() == limit && !self.is_finished()) {
                Some(&last) if is_descending => bounds.end = last,
                Some(&last) => bounds.start = ReceiptLocation { index: last.index + 1, ..last },
                None => return Ok(()),
            }
        }
    }
}

/// Where the receipts of a range of heights are.
pub(super) enum Source<'a> {
    Recent(&'a ChainEntry),
    Stored(Arc<Volume>),
    /// It has no ordinals.
    Sealed(SealedView<'a>),
    Missing,
}

impl Source<'_> {
    fn count_receipts_before(&self, location: ReceiptLocation) -> Result<u32> {
        match self {
            Self::Recent(entry) => Ok(match location.height.cmp(&entry.get_position().height) {
                std::cmp::Ordering::Less => 0,
                std::cmp::Ordering::Equal => location.index,
                std::cmp::Ordering::Greater => u32::MAX,
            }),
            Self::Stored(volume) => volume.count_receipts_before(location),
            Self::Sealed(_) | Self::Missing => Ok(0),
        }
    }

    /// Fails if a trim has removed some of `heights` since the sources were listed, so a search may have missed them.
    pub fn check_untrimmed(&self, heights: &Range<u64>) -> Result<()> {
        match self {
            Self::Stored(volume) if volume.get_heights().start > heights.start => {
                Err(describe_gap(&(1..volume.get_heights().start)))
            }
            _ => Ok(()),
        }
    }

    /// Reads the receipts at `ordinals`, which are sorted in either direction.
    pub fn read_records(&self, ordinals: &[u32]) -> Vec<Result<TransactionRecord>> {
        match self {
            Self::Recent(entry) => {
                let last_index = ordinals.iter().max().map_or(0, |index| *index as usize + 1);
                let entries: Vec<_> = entry.executed.block.iter_entries().take(last_index).collect();
                let read_record = |&index: &u32| {
                    copy_record(entry, index, entries.get(index as usize).copied()).ok_or_else(|| {
                        let reason = format!("block {} has no receipt {index}", entry.get_position().height);
                        StorageError::Inconsistent { reason }
                    })
                };
                ordinals.iter().map(read_record).collect()
            }
            Self::Stored(volume) => volume.read_records(ordinals),
            Self::Sealed(_) | Self::Missing => Vec::new(),
        }
    }

    /// Adds the records from `scan`, which is within `heights`, to `page` until that is finished.
    fn collect_records(
        &self,
        query: Query<'_>,
        mut scan: IndexScan,
        heights: Range<u64>,
        page: &mut PageScan,
    ) -> Result<()> {
        loop {
            scan.limit = page.get_search_limit();
            let ordinals = match self {
                Self::Recent(entry) => entry.get_index().find_ordinals(&scan),
                Self::Stored(volume) => volume.find_ordinals(&scan, &heights)?,
                Self::Sealed(_) | Self::Missing => Vec::new(),
            };
            page.add_records(query, &ordinals, |batch| self.read_records(batch))?;
            match ordinals.last().filter(|_| ordinals.len() == scan.limit && !page.is_finished()) {
                Some(&last) if scan.is_descending => scan.end = last,
                Some(&last) => scan.start = last + 1,
                None => return Ok(()),
            }
        }
    }
}

fn copy_block_without_receipts(entry: &ChainEntry) -> StoredBlock {
    StoredBlock {
        block: entry.executed.block.clone(),
        result: entry.executed.result,
        receipts: ReceiptList::default(),
        confirmation: entry.confirmation.get().cloned(),
    }
}

fn copy_record(entry: &ChainEntry, index: u32, transaction: Option<&[u8]>) -> Option<TransactionRecord> {
    let executed = &entry.executed;
    Some(TransactionRecord {
        block: entry.get_position(),
        index,
        receipt: executed.receipts.get(index as usize)?.as_bytes().to_vec(),
        entry: Bytes::copy_from_slice(transaction.unwrap_or_default()),
    })
}

/// These methods may read the disk. They cover heights from 1 to the confirmed one. `Ok(None)` is a definite
/// absence; if the answer depends on heights that this validator lacks or has damaged, the error is
/// [`StorageError::HistoryUnavailable`].
impl ChainStore {
    /// Reads a block with its receipts, which are verified against its result.
    pub fn read_block(&self, height: u64) -> Result<Option<StoredBlock>> {
        let read_recent = |entry: &ChainEntry| {
            self.shared.history.verify_receipts(&entry.get_summary(), &entry.executed.receipts)?;
            Ok(StoredBlock {
                receipts: entry.executed.receipts.clone(),
                ..copy_block_without_receipts(entry)
            })
        };
        self.read_height(
            height,
            read_recent,
            |volume, row| volume.read_verified_block(row),
            |reader, head| reader.read_content(height, head),
        )
    }

    /// Like [`Self::read_block`], but `receipts` is empty. It succeeds even if they are wrong or damaged.
    pub fn read_block_without_receipts(&self, height: u64) -> Result<Option<StoredBlock>> {
        self.read_height(
            height,
            |entry| Ok(copy_block_without_receipts(entry)),
            |volume, row| volume.files.read_block_without_receipts(row, volume.files.read_metadata(row)?),
            |reader, head| {
                Ok(StoredBlock { receipts: ReceiptList::default(), ..reader.read_content(height, head)? })
            },
        )
    }

    /// Whether a read of the confirmed block at `height` needs no history store.
    pub fn has_local_block(&self, height: u64) -> bool {
        height > self.shared.load_chain().anchor.height
            || self.shared.read_linked_row(height, |_, _| Ok(())).is_ok()
    }

    /// Calls `read` with each of `items` whose height only the history store has, on that store's read threads.
    pub fn prefetch_blocks<T: Copy + Sync>(
        &self,
        items: impl IntoIterator<Item = T>,
        get_height: fn(&T) -> u64,
        read: impl Fn(T) + Sync,
    ) {
        if let Some(view) = self.shared.get_sealed_view() {
            let is_remote =
                |item: &T| get_height(item) < view.end_height && !self.has_local_block(get_height(item));
            view.map_concurrently(&Vec::from_iter(items.into_iter().filter(is_remote)), |item| read(*item));
        }
    }

    /// Reads a block's header, result and receipts, which spares its payload.
    pub fn read_receipts(&self, height: u64) -> Result<Option<(BlockSummary, ReceiptList)>> {
        self.read_height(
            height,
            |entry| Ok((entry.get_summary(), entry.executed.receipts.clone())),
            |volume, row| {
                volume.files.read_receipts(row).map(|(metadata, receipts)| (metadata.summary, receipts))
            },
            |reader, head| {
                let StoredBlock { block, result, receipts, .. } = reader.read_content(height, head)?;
                Ok((BlockSummary { header: *block.get_header(), result }, receipts))
            },
        )
    }

    /// Reads a block's header and result.
    pub fn read_summary(&self, height: u64) -> Result<Option<BlockSummary>> {
        Ok(self.read_metadata(height)?.map(|(summary, _)| summary))
    }

    /// Like [`Self::read_summary`], but it also reads an unlinked block, for a comparison with another chain.
    pub fn find_stored_summary(&self, height: u64) -> Option<BlockSummary> {
        self.read_summary(height).unwrap_or_else(|_| {
            let history = &self.shared.history;
            Some(history.read_with_row(height, |volume, row| volume.files.read_metadata(row)).ok()?.summary)
        })
    }

    /// Reads one receipt with its entry.
    pub fn read_record(&self, location: ReceiptLocation) -> Result<Option<TransactionRecord>> {
        let ReceiptLocation { height, index } = location;
        let record = self.read_height(
            height,
            |entry| Ok(copy_record(entry, index, entry.executed.block.iter_entries().nth(index as usize))),
            |volume, row| match index < row.receipt_count {
                true => {
                    Ok(volume.files.read_records(height, row, &[index], &volume.context.chunk_cache)?.pop())
                }
                false => Ok(None),
            },
            |reader, head| reader.read_record(head, index),
        );
        Ok(record?.flatten())
    }

    /// Reads the logged proposal of a block. A block that was backfilled has none.
    pub fn read_proposal(&self, height: u64) -> Result<Option<Bytes>> {
        let chain = self.shared.load_chain();
        if (1..=chain.anchor.height).contains(&height) {
            return self.shared.history.read_proposal(height);
        }
        let entry = chain.get_entry(height);
        entry.map_or(Ok(None), |entry| self.shared.log.read_proposal(&entry.executed.block.get_id()))
    }

    /// Reads the nearest confirmation at or above `height`, with the results that link it to that block.
    pub fn read_confirmation_proof(&self, height: u64) -> Result<Option<ConfirmationProof>> {
        let mut results = Vec::new();
        for height in height..height.saturating_add(MAX_PROOF_RESULTS) {
            let Some((summary, confirmation)) = self.read_metadata(height)? else { break };
            results.push(summary.result);
            if let Some(confirmation) = confirmation {
                return Ok(Some(ConfirmationProof { results, confirmation }));
            }
        }
        Ok(None)
    }

    /// Reads the timestamps in the headers of `heights`, without genesis and the heights above the confirmed one.
    pub fn read_timestamps(&self, heights: Range<u64>) -> Result<Vec<u64>> {
        self.shared.read_timestamps(heights)
    }

    /// Lists the applied and failed transactions with the non-empty payment `reference`.
    pub fn list_by_reference(&self, reference: &[u8], request: &PageRequest) -> Result<Page> {
        self.read_page(Query::Reference(reference), request)
    }

    /// Lists the receipts, block receipts included, with a fee, debit or credit event of `account`.
    pub fn list_by_account(&self, account: AccountId, request: &PageRequest) -> Result<Page> {
        self.read_page(Query::Account(account), request)
    }

    /// Lists the receipts from rules version 5 on that open, freeze or unfreeze `account`, or have a hold from or to it.
    pub fn list_by_account_event(&self, account: AccountId, request: &PageRequest) -> Result<Page> {
        self.read_page(Query::AccountEvent(account), request)
    }

    /// Lists the transactions from rules version 3 on with a fill of which `wallet` is the maker or the taker.
    pub fn list_by_trader(&self, wallet: WalletId, request: &PageRequest) -> Result<Page> {
        self.read_page(Query::Trader(wallet), request)
    }

    /// Lists the transaction that consumed `nonce` of `sequence`. Unlike a lookup, it needs only the requested heights.
    pub fn list_by_nonce(&self, sequence: SequenceId, nonce: u64, request: &PageRequest) -> Result<Page> {
        self.read_page(Query::Nonce(sequence, nonce), request)
    }

    /// Lists the transactions that appended a record of `id` to the payment log of `wallet`.
    pub fn list_by_payment_id(&self, wallet: WalletId, id: PaymentId, request: &PageRequest) -> Result<Page> {
        self.read_page(Query::Payment(wallet, id), request)
    }

    /// Lists the transactions that appended the records near `index` to the payment log of `wallet`, that one included.
    pub fn list_by_log_index(&self, wallet: WalletId, index: u64, request: &PageRequest) -> Result<Page> {
        self.read_page(Query::LogGroup(wallet, index / LOG_GROUP_RECORD_COUNT), request)
    }

    /// Lists the transactions from rules version 7 on that removed `guardian` from a policy.
    pub fn list_by_guardian_removal(&self, guardian: WalletId, request: &PageRequest) -> Result<Page> {
        self.read_page(Query::GuardianRemoval(guardian), request)
    }

    fn read_height<T>(
        &self,
        height: u64,
        read_recent: impl FnOnce(&ChainEntry) -> Result<T>,
        read_stored: impl FnOnce(&Volume, &super::Row) -> Result<T>,
        read_sealed: impl Fn(&mut BlockReader<'_>, BlockHead) -> Result<T>,
    ) -> Result<Option<T>> {
        let chain = self.shared.load_chain();
        if (1..=chain.anchor.height).contains(&height) {
            return self.shared.read_finalized(height, read_stored, read_sealed).map(Some);
        }
        chain.get_entry(height).map(|entry| read_recent(entry)).transpose()
    }

    fn read_metadata(&self, height: u64) -> Result<Option<(BlockSummary, Option<Confirmation>)>> {
        self.read_height(
            height,
            |entry| Ok((entry.get_summary(), entry.confirmation.get().cloned())),
            |volume, row| {
                volume.files.read_metadata(row).map(|metadata| (metadata.summary, metadata.confirmation))
            },
            |_, head| Ok((head.summary, head.confirmation)),
        )
    }

    /// Like [`Self::list_sources`], but the heights whose index may lack the keys of `queries` count as missing.
    pub(super) fn list_indexed_sources<'a>(
        &'a self,
        chain: &'a Chain,
        queries: &[Query<'_>],
    ) -> Vec<(Range<u64>, Source<'a>)> {
        let is_extended = queries.iter().any(Query::is_extended);
        let unchecked_end_height =
            if is_extended { self.shared.history.get_unchecked_end_height() } else { 0 };
        let mut sources = Vec::new();
        for (mut heights, source) in self.shared.list_sources(chain) {
            if matches!(source, Source::Stored(_)) && heights.start < unchecked_end_height {
                let end_height = unchecked_end_height.min(heights.end);
                sources
                    .push((std::mem::replace(&mut heights.start, end_height)..end_height, Source::Missing));
            }
            sources.extend((!heights.is_empty()).then_some((heights, source)));
        }
        sources
    }

    /// Searches one source, whose `heights` overlap `bounds`.
    fn search_source(
        &self,
        (heights, source): &(Range<u64>, Source<'_>),
        query: Query<'_>,
        bounds: &Range<ReceiptLocation>,
        is_descending: bool,
        page: &mut PageScan,
    ) -> Result<()> {
        let start = bounds.start.max(ReceiptLocation { height: heights.start, index: 0 });
        let end = bounds.end.min(ReceiptLocation { height: heights.end, index: 0 });
        match source {
            Source::Missing => return Err(describe_gap(heights)),
            Source::Sealed(view) => return page.add_sealed_records(view, query, start..end, is_descending),
            Source::Recent(_) | Source::Stored(_) => {}
        }
        let (start, end) = (source.count_receipts_before(start)?, source.count_receipts_before(end)?);
        let scan = IndexScan { key: query.compute_key(), start, end, is_descending, limit: page.limit };
        source
            .collect_records(query, scan, bounds.start.height..bounds.end.height + 1, page)
            .inspect_err(|_| self.shared.history.request_maintenance())?;
        source.check_untrimmed(heights)
    }

    fn read_page(&self, query: Query<'_>, request: &PageRequest) -> Result<Page> {
        self.shared.retry_after_pruning(|| self.scan_page(query, request), Result::is_err)
    }

    fn scan_page(&self, query: Query<'_>, request: &PageRequest) -> Result<Page> {
        let chain = self.shared.load_chain();
        let position = chain.get_position(request.level);
        let mut bounds = ReceiptLocation { height: *request.heights.start(), index: 0 }..ReceiptLocation {
            height: position.height.min(*request.heights.end()) + 1,
            index: 0,
        };
        let mut sources = self.list_indexed_sources(&chain, &[query]);
        match request.cursor {
            Some(cursor) if request.is_descending => bounds.end = bounds.end.min(cursor),
            Some(cursor) => {
                bounds.start =
                    bounds.start.max(ReceiptLocation { index: cursor.index.saturating_add(1), ..cursor })
            }
            None => {}
        }
        sources.retain(|(heights, _)| {
            !bounds.is_empty()
                && bounds.start.height < heights.end
                && ReceiptLocation { height: heights.start, index: 0 } < bounds.end
        });
        if request.is_descending {
            sources.reverse();
        }
        let limit = request.limit.max(1);
        // The extra record shows whether another page exists.
        let (mut page, mut is_cut_by_gap) =
            (PageScan { limit: limit.saturating_add(1), ..PageScan::default() }, false);
        for source in &sources {
            match self.search_source(source, query, &bounds, request.is_descending, &mut page) {
                Err(StorageError::HistoryUnavailable { .. })
                    if matches!(source.1, Source::Missing | Source::Sealed(_))
                        && !page.matches.is_empty() =>
                {
                    is_cut_by_gap = true
                }
                result => result?,
            }
            if is_cut_by_gap || page.is_finished() {
                break;
            }
        }
        let next_cursor = match page.matches.get(limit - 1) {
            _ if !is_cut_by_gap && !page.is_finished() => None,
            Some(last_match) => Some(last_match.get_location()),
            None => page.last_location,
        };
        page.matches.truncate(limit);
        Ok(Page { position, records: page.matches, next_cursor, receipt_byte_count: page.receipt_byte_count })
    }
}

pub(super) fn describe_gap(heights: &Range<u64>) -> StorageError {
    StorageError::HistoryUnavailable { first_height: heights.start, last_height: heights.end - 1 }
}

impl Shared {
    /// Repeats a `read` that `has_failed` while local blocks were pruned, because the history store may serve those now.
    pub(super) fn retry_after_pruning<T>(&self, read: impl Fn() -> T, has_failed: impl Fn(&T) -> bool) -> T {
        if !self.history_store.as_ref().is_some_and(|store| store.get_config().serves_reads) {
            return read();
        }
        let get_first_height =
            || self.history.volumes.read().first().map(|volume| volume.get_heights().start);
        for _ in 0..MAX_PRUNING_RETRIES {
            let (first_height, outcome) = (get_first_height(), read());
            if !has_failed(&outcome) || get_first_height() == first_height {
                return outcome;
            }
        }
        read()
    }

    /// Calls `read` with the volume and the row of the finalized `height`, unless that block is unlinked.
    pub(super) fn read_linked_row<T>(
        &self,
        height: u64,
        read: impl FnOnce(&Volume, &super::Row) -> Result<T>,
    ) -> Result<T> {
        let history_height = self.get_history_height();
        if let Some(heights) = self.history.find_hidden_range(height, history_height) {
            return Err(describe_gap(&heights));
        }
        self.history.read_with_row(height, read).map_err(|error| {
            // After a state sync, no volume marks the end of the gap until the writer has stored a block.
            let gap = self.history.list_gaps(history_height).into_iter().find(|gap| gap.contains(&height));
            match (error, gap) {
                (StorageError::HistoryUnavailable { .. }, Some(gap)) => describe_gap(&gap),
                (error, _) => error,
            }
        })
    }

    /// Reads the finalized `height` from the disk or, if it is unavailable there, from the history store.
    pub(super) fn read_finalized<T>(
        &self,
        height: u64,
        read_stored: impl FnOnce(&Volume, &super::Row) -> Result<T>,
        read_sealed: impl Fn(&mut BlockReader<'_>, BlockHead) -> Result<T>,
    ) -> Result<T> {
        let result = self.read_linked_row(height, read_stored);
        if !matches!(result, Err(StorageError::HistoryUnavailable { .. })) {
            return result;
        }
        // A pruning can delete the block through which an earlier view was linked.
        let read_store = || {
            let view = self.get_sealed_view().filter(|view| height < view.end_height)?;
            Some(view.read_height(height, &read_sealed))
        };
        self.retry_after_pruning(read_store, |outcome| matches!(outcome, Some(Err(_)))).unwrap_or(result)
    }

    /// Partitions the heights from 1 to the confirmed one, ascending.
    pub(super) fn list_sources<'a>(&'a self, chain: &'a Chain) -> Vec<(Range<u64>, Source<'a>)> {
        let confirmed_height = chain.get_position(ReadLevel::Confirmed).height;
        let stored_height = self.get_history_height().clamp(chain.anchor.height, confirmed_height);
        let (mut sources, mut start) = (Vec::new(), 1);
        let unavailable = self.history.list_unavailable_heights(stored_height);
        let view = self.get_sealed_view();
        let list_gap_sources = |gap: Range<u64>| {
            let Some(view) = &view else { return vec![(gap, Source::Missing)] };
            let select_source =
                |is_served| if is_served { Source::Sealed(view.clone()) } else { Source::Missing };
            view.split_heights(gap)
                .into_iter()
                .map(|(heights, is_served)| (heights, select_source(is_served)))
                .collect()
        };
        for volume in self.history.volumes.read().iter() {
            let heights = volume.get_heights();
            let next_range = unavailable.iter().find(|range| range.end > heights.start);
            let heights =
                heights.start..heights.end.min(next_range.map_or(stored_height + 1, |range| range.start));
            if heights.is_empty() {
                continue;
            }
            sources.extend(list_gap_sources(start..heights.start));
            start = heights.end;
            sources.push((heights, Source::Stored(volume.clone())));
        }
        sources.extend(list_gap_sources(start..stored_height + 1));
        let recent = (stored_height + 1..).zip(chain.get_entries(stored_height, confirmed_height));
        sources.extend(recent.map(|(height, entry)| (height..height + 1, Source::Recent(entry))));
        sources.retain(|(heights, _)| !heights.is_empty());
        sources
    }

    pub fn read_timestamps(&self, heights: Range<u64>) -> Result<Vec<u64>> {
        self.retry_after_pruning(|| self.collect_timestamps(&heights), Result::is_err)
    }

    fn collect_timestamps(&self, heights: &Range<u64>) -> Result<Vec<u64>> {
        let (chain, mut timestamps) = (self.load_chain(), Vec::new());
        for (source_heights, source) in self.list_sources(&chain) {
            let overlap = heights.start.max(source_heights.start)..heights.end.min(source_heights.end);
            match source {
                _ if overlap.is_empty() => {}
                Source::Recent(entry) => timestamps.push(entry.get_position().timestamp_ms),
                Source::Stored(volume) => {
                    for (height, row) in overlap.clone().zip(volume.files.read_rows(overlap)?) {
                        timestamps.push(volume.note_damage(height, row)?.timestamp_ms);
                    }
                }
                Source::Sealed(view) => timestamps.extend(view.read_timestamps(overlap)?),
                Source::Missing => return Err(describe_gap(&source_heights)),
            }
        }
        Ok(timestamps)
    }
}
