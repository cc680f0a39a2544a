//! Reads of the extension tables: the limits, temporary sequences, payment logs and the terms of holds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use mesa_memory::Record;
use mesa_types::payment_id::RECORDS_PER_PAGE;
use mesa_types::state::{
    Hold, HoldTerms, Limits, PaymentLog, PaymentPage, PaymentRecord, StateTables, TableDelta,
    TemporarySequence,
};
use mesa_types::temporary_sequence::SequenceName;
use mesa_types::{LogPosition, StateDelta, TermsHash, WalletId};
use parking_lot::RwLock;

use super::GlobalTables;
use super::Table;
use super::table_index::{RecordIndex, TableIndex};
use super::view::{StateView, get_record};
use crate::error::{Result, StorageError};

const PAGE_LENGTH: u64 = RECORDS_PER_PAGE as u64;

/// A record whose key has one table index for as long as it exists, and never returns after its removal.
trait KeyedRecord: Record {
    type Key: Ord;

    /// Returns `None` for a vacant record.
    fn get_key(&self) -> Option<Self::Key>;
}

impl KeyedRecord for TemporarySequence {
    type Key = (WalletId, u128);

    fn get_key(&self) -> Option<Self::Key> {
        (self.get_nonce() > 0).then_some((self.wallet, u128::from_le_bytes(self.name.0)))
    }
}

impl KeyedRecord for PaymentLog {
    type Key = WalletId;

    fn get_key(&self) -> Option<WalletId> {
        Some(self.wallet)
    }
}

/// The table index of each key that the base state or a confirmed block has. Admission reads it for every transaction,
/// so one map serves all views, which compare the record with the key.
struct KeyIndex<R: KeyedRecord>(RwLock<BTreeMap<R::Key, u32>>);

impl<R: KeyedRecord> KeyIndex<R> {
    fn new(records: &[R]) -> Self {
        Self(RwLock::new(
            (0..).zip(records).filter_map(|(index, record)| Some((record.get_key()?, index))).collect(),
        ))
    }

    fn add_keys(&self, delta: &TableDelta<R>) {
        if !delta.0.is_empty() {
            self.0
                .write()
                .extend(delta.0.iter().filter_map(|(index, record)| Some((record.get_key()?, *index))));
        }
    }

    /// Removes the keys that `delta` is about to overwrite in `table`.
    fn remove_keys(&self, delta: &TableDelta<R>, table: &Table<R>) {
        for (index, record) in &delta.0 {
            if let Some(key) = table.get_record(*index as usize).and_then(|previous| previous.get_key())
                && record.get_key().as_ref() != Some(&key)
            {
                self.0.write().remove(&key);
            }
        }
    }

    fn find_record<'a>(
        &self,
        key: R::Key,
        table: &Table<R>,
        deltas: impl Iterator<Item = &'a TableDelta<R>>,
    ) -> Option<R> {
        let index = *self.0.read().get(&key)?;
        get_record(table, deltas, index).filter(|record| record.get_key() == Some(key))
    }
}

#[derive(Default)]
struct PageIndex {
    /// Each used page as `(wallet, first_index, table index)`.
    used_pages: BTreeSet<(WalletId, u64, u32)>,
    spare_count: usize,
}

impl RecordIndex for PageIndex {
    type Record = PaymentPage;

    fn insert_record(&mut self, index: u32, page: &PaymentPage) {
        self.used_pages.extend(page.get_start().map(|start| (page.wallet, start.index, index)));
        self.spare_count += usize::from(page.is_spare());
    }

    fn remove_record(&mut self, index: u32, page: &PaymentPage) {
        page.get_start().inspect(|start| _ = self.used_pages.remove(&(page.wallet, start.index, index)));
        self.spare_count -= usize::from(page.is_spare());
    }
}

/// Each terms record as `(the hold's table index, its own)`.
#[derive(Default)]
struct TermsIndex(BTreeSet<(u32, u32)>);

impl RecordIndex for TermsIndex {
    type Record = HoldTerms;

    fn insert_record(&mut self, index: u32, terms: &HoldTerms) {
        self.0.extend(terms.get_hold_index().map(|hold_index| (hold_index, index)));
    }

    fn remove_record(&mut self, index: u32, terms: &HoldTerms) {
        terms.get_hold_index().inspect(|hold_index| _ = self.0.remove(&(*hold_index, index)));
    }
}

/// The secondary indexes of the extension tables.
pub(crate) struct ExtensionIndexes {
    sequences: KeyIndex<TemporarySequence>,
    logs: KeyIndex<PaymentLog>,
    pages: TableIndex<PageIndex>,
    terms: TableIndex<TermsIndex>,
}

impl ExtensionIndexes {
    pub fn new(height: u64, tables: &StateTables) -> Self {
        Self {
            sequences: KeyIndex::new(&tables.temporary_sequences),
            logs: KeyIndex::new(&tables.payment_logs),
            pages: TableIndex::new(height, &tables.payment_pages),
            terms: TableIndex::new(height, &tables.hold_terms),
        }
    }

    /// Adds the keys of a confirmed block, before any view can see it.
    pub fn add_confirmed_keys(&self, delta: &StateDelta) {
        self.sequences.add_keys(&delta.temporary_sequences);
        self.logs.add_keys(&delta.payment_logs);
    }

    /// Call it before `tables` get `delta`.
    pub fn remove_replaced_keys(&self, delta: &StateDelta, tables: &GlobalTables) {
        self.sequences.remove_keys(&delta.temporary_sequences, &tables.temporary_sequences);
    }

    /// Notes the changes of the block at `height`, which `tables` already have.
    pub fn mark_changes(&self, height: u64, delta: &StateDelta, tables: &GlobalTables) {
        self.pages.mark_changes(height, &delta.payment_pages, &tables.payment_pages);
        self.terms.mark_changes(height, &delta.hold_terms, &tables.hold_terms);
    }
}

impl StateView<'_> {
    /// Returns the limits record, or the one that the rules use without it.
    pub fn get_limits(&self) -> Limits {
        get_record(&self.shared.base.limits, self.iter_deltas().map(|delta| &delta.limits), 0)
            .unwrap_or_default()
    }

    /// Returns the next nonce of a temporary sequence, or `None` before its first transaction and after its removal.
    pub fn get_temporary_nonce(&self, wallet: WalletId, name: SequenceName) -> Option<u64> {
        let (base, deltas) = (&self.shared.base, self.iter_deltas().map(|delta| &delta.temporary_sequences));
        let key = (wallet, u128::from_le_bytes(name.0));
        Some(
            base.extension_indexes.sequences.find_record(key, &base.temporary_sequences, deltas)?.get_nonce(),
        )
    }

    /// Returns the payment log of `wallet`, if it has one.
    pub fn get_payment_log(&self, wallet: WalletId) -> Option<PaymentLog> {
        let (base, deltas) = (&self.shared.base, self.iter_deltas().map(|delta| &delta.payment_logs));
        base.extension_indexes.logs.find_record(wallet, &base.payment_logs, deltas)
    }

    /// Returns the number of payment pages that are not vacant.
    pub fn count_payment_pages(&self) -> u32 {
        let base = &self.shared.base;
        let reader = self.open_index(&base.payment_pages, &base.extension_indexes.pages, |delta| {
            Some(&delta.payment_pages)
        });
        (reader.state.index.used_pages.len() + reader.state.index.spare_count) as u32
    }

    /// Returns the records of the pages of `log` that overlap `indexes`, and the position of the first. `indexes` starts
    /// from the log's `first_index` to its `length`.
    pub fn read_payment_pages(
        &self,
        log: &PaymentLog,
        indexes: Range<u64>,
    ) -> Result<(LogPosition, Vec<PaymentRecord>)> {
        assert!((log.first_index..=log.length).contains(&indexes.start), "{indexes:?} is outside {log:?}");
        if indexes.start == log.length {
            return Ok((log.get_end(), Vec::new()));
        }
        let first_index = indexes.start - (indexes.start - log.first_index) % PAGE_LENGTH;
        let end_index = indexes.end.clamp(indexes.start + 1, log.length);
        let base = &self.shared.base;
        let reader = self.open_index(&base.payment_pages, &base.extension_indexes.pages, |delta| {
            Some(&delta.payment_pages)
        });
        let keys =
            reader.state.index.used_pages.range((log.wallet, first_index, 0)..(log.wallet, end_index, 0));
        let pages = Vec::from_iter(keys.map(|&(_, start_index, table_index)| (start_index, table_index)));
        if !pages.iter().map(|page| page.0).eq((first_index..end_index).step_by(PAGE_LENGTH as usize)) {
            let reason = format!("the index lacks a page from {first_index} to {end_index} of {log:?}");
            return Err(StorageError::Inconsistent { reason });
        }
        let is_first_page = |page: &PaymentPage| {
            page.wallet == log.wallet && page.get_start().is_some_and(|start| start.index == first_index)
        };
        let start = reader.read_record(pages[0].1, (log.wallet, first_index), is_first_page)?.get_start();
        drop(reader);

        let mut deltas = Vec::from_iter(self.iter_deltas().map(|delta| &delta.payment_records));
        let mut records = vec![PaymentRecord::default(); pages.len() * PAGE_LENGTH as usize];
        for (&(_, page_index), page) in pages.iter().zip(records.chunks_mut(PAGE_LENGTH as usize)).rev() {
            let table_index = (page_index * RECORDS_PER_PAGE) as usize;
            for (index, record) in (table_index..).zip(&mut *page) {
                *record = base.payment_records.get_record(index).unwrap_or_default();
            }
            for delta in deltas.iter().rev() {
                let changes = delta.list_from(table_index).iter();
                for (index, record) in changes.take_while(|change| change.0 / RECORDS_PER_PAGE == page_index)
                {
                    page[*index as usize - table_index] = *record;
                }
            }
            // No block has written an earlier page of this log after the one that wrote this page's first record.
            let writer_position = deltas.iter().position(|delta| delta.get(table_index as u32).is_some());
            deltas.drain(..writer_position.unwrap_or(deltas.len()));
        }
        records.truncate((log.length - first_index) as usize);
        Ok((start.expect("the page is used"), records))
    }

    /// Returns the terms hash of the live `hold`, if it awaits acceptance.
    pub fn find_hold_terms(&self, hold: &Hold) -> Result<Option<TermsHash>> {
        if !hold.has_terms() {
            return Ok(None);
        }
        let (base, from) = (&self.shared.base, hold.get_from());
        let holds = self.open_index(&base.holds, &base.hold_index, |delta| Some(&delta.holds));
        let hold_keys = (from, hold.hold_id, from, 0)..=(from, hold.hold_id, from, u32::MAX);
        let hold_index = holds.state.index.0.range(hold_keys).next().map(|key| key.3);
        drop(holds);
        let reader =
            self.open_index(&base.hold_terms, &base.extension_indexes.terms, |delta| Some(&delta.hold_terms));
        let key =
            hold_index.and_then(|index| reader.state.index.0.range((index, 0)..=(index, u32::MAX)).next());
        let key = key.ok_or_else(|| StorageError::Inconsistent {
            reason: format!("the index lacks the terms of {hold:?}"),
        })?;
        Ok(Some(reader.read_record(key.1, key, |terms| terms.get_hold_index() == hold_index)?.terms_hash))
    }
}
