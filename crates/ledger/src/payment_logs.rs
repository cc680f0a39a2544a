//! The three tables of the payment logs (specification, "Payment ids").
//!
//! A log is read and written under its wallet's lock. Only a transaction that writes the registry adds or removes pages.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use mesa_types::payment_id::RECORDS_PER_PAGE;
use mesa_types::state::{PaymentLog, PaymentPage, PaymentRecord, StateTables, TableCommitment, TableDelta};
use mesa_types::{Identity, LogPosition, PaymentId, StateDelta, WalletId};

use crate::leaf_table::LeafTable;
use crate::payment_index::{IdHash, IndexChange, PaymentIndex};
use crate::sparse_table::{RecordIndex, SparseTable};
use crate::undo::Journal;

const PAGE_LENGTH: u64 = RECORDS_PER_PAGE as u64;

#[derive(Default)]
struct PageIndex {
    /// The table index of each used page, by its wallet and `first_index`.
    used: BTreeMap<(WalletId, u64), u32>,
    spare: BTreeSet<(WalletId, u32)>,
}

impl RecordIndex<PaymentPage> for PageIndex {
    fn insert_record(&mut self, index: u32, page: &PaymentPage) {
        match page.get_start() {
            Some(start) => _ = self.used.insert((page.wallet, start.index), index),
            None => _ = self.spare.insert((page.wallet, index)),
        }
    }

    fn remove_record(&mut self, index: u32, page: &PaymentPage) {
        match page.get_start() {
            Some(start) => _ = self.used.remove(&(page.wallet, start.index)),
            None => _ = self.spare.remove(&(page.wallet, index)),
        }
    }
}

/// A copy of one log's record, which a transaction changes and then stores.
pub(crate) struct OpenLog {
    table_index: u32,
    pub(crate) log: PaymentLog,
    /// The table indexes of the records that the current page has yet to store.
    free_records: Range<u32>,
}

/// The result of looking up an id.
#[derive(Clone, Copy)]
pub(crate) struct IdLookup {
    hash: IdHash,
    /// The table index of its latest retained record.
    record_index: Option<u32>,
}

pub(crate) struct PaymentLogs {
    logs: LeafTable<PaymentLog>,
    log_indexes: BTreeMap<WalletId, u32>,
    pages: SparseTable<PaymentPage, PageIndex>,
    records: LeafTable<PaymentRecord>,
    ids: PaymentIndex,
}

pub(crate) struct PaymentLogsUndo {
    logs: Journal<PaymentLog>,
    pages: Journal<PaymentPage>,
    records: Journal<PaymentRecord>,
    ids: Vec<IndexChange>,
}

/// The changes of the three tables.
pub(crate) type PaymentLogsDelta =
    (TableDelta<PaymentLog>, TableDelta<PaymentPage>, TableDelta<PaymentRecord>);

impl PaymentLogs {
    /// Indexes and hashes the logs of `tables`, which has a page's worth of records for each page.
    pub(crate) fn new(tables: &StateTables) -> Self {
        let mut logs = Self {
            logs: LeafTable::new(&tables.payment_logs),
            log_indexes: tables.payment_logs.iter().map(|log| log.wallet).zip(0..).collect(),
            pages: SparseTable::new(&tables.payment_pages),
            records: LeafTable::new(&tables.payment_records),
            ids: PaymentIndex::new(),
        };
        for log in &tables.payment_logs {
            let used_pages = logs.pages.get_index().used.range((log.wallet, 0)..(log.wallet, log.length));
            for (&(_, first_index), &page_index) in used_pages {
                for index in list_page_records(page_index, log.length - first_index) {
                    // An excerpt of the state has zeros for the records that it omits.
                    let record = &tables.payment_records[index as usize];
                    if *record != PaymentRecord::default() {
                        let IdLookup { hash, record_index } = logs.find_id(log.wallet, &record.payment_id);
                        logs.ids.replace_record(hash, record_index, Some(index));
                    }
                }
                logs.ids.commit_changes();
            }
        }
        logs
    }

    /// Returns the commitments of the logs, the pages and the records.
    pub(crate) fn get_commitments(&self) -> [TableCommitment; 3] {
        [self.logs.get_commitment(), self.pages.get_commitment(), self.records.get_commitment()]
    }

    pub(crate) fn count_logs(&self) -> u32 {
        self.logs.as_table().len()
    }

    /// Returns the number of pages that are not vacant.
    pub(crate) fn count_pages(&self) -> u32 {
        let PageIndex { used, spare } = self.pages.get_index();
        (used.len() + spare.len()) as u32
    }

    pub(crate) fn open_log(&self, wallet: WalletId) -> Option<OpenLog> {
        let table_index = *self.log_indexes.get(&wallet)?;
        let log = self.logs.as_table().read(table_index);
        let free_records = self.find_page(&log, log.length).map_or(0..0, |(page_index, offset)| {
            page_index * RECORDS_PER_PAGE + offset as u32..(page_index + 1) * RECORDS_PER_PAGE
        });
        Some(OpenLog { table_index, log, free_records })
    }

    /// Appends the log of `wallet`, which has none.
    pub(crate) fn append_log(&mut self, wallet: WalletId) -> OpenLog {
        let log = PaymentLog { wallet, ..PaymentLog::default() };
        let table_index = self.logs.store_record(None, &log);
        self.log_indexes.insert(wallet, table_index);
        OpenLog { table_index, log, free_records: 0..0 }
    }

    pub(crate) fn store_log(&mut self, open: &OpenLog) {
        self.logs.store_record(Some(open.table_index), &open.log);
    }

    /// Returns the table index of the used page that has or will have the record at `index`, and its offset in it.
    fn find_page(&self, log: &PaymentLog, index: u64) -> Option<(u32, u64)> {
        let offset = index.checked_sub(log.first_index)? % PAGE_LENGTH;
        Some((*self.pages.get_index().used.get(&(log.wallet, index - offset))?, offset))
    }

    /// Whether `position`, which is not evicted, is on the chain of `log`.
    pub(crate) fn has_position(&self, log: &PaymentLog, position: LogPosition) -> bool {
        if position.index >= log.length {
            return position == log.get_end();
        }
        let compute_chain_value = |(page_index, offset)| {
            let start = self.pages.read_record(page_index).get_start()?;
            let records =
                list_page_records(page_index, offset).map(|index| self.records.as_table().read(index));
            Some(records.fold(start.chain_value, |value, record| value.compute_next(&record)))
        };
        self.find_page(log, position.index).and_then(compute_chain_value) == Some(position.chain_value)
    }

    #[inline]
    pub(crate) fn find_id(&self, wallet: WalletId, id: &PaymentId) -> IdLookup {
        let has_key = |index| {
            self.records.as_table().read(index).payment_id == *id
                && self.pages.read_record(index / RECORDS_PER_PAGE).wallet == wallet
        };
        let hash = self.ids.hash_id(wallet, id);
        IdLookup { hash, record_index: self.ids.find_record(hash, has_key) }
    }

    /// Loads what [`Self::find_id`] will read for each id of `identity` into the cache.
    pub(crate) fn prefetch_ids(&self, wallet: WalletId, identity: &Identity) {
        self.ids.prefetch_entries(identity.iter_ids().map(|id| self.ids.hash_id(wallet, &id)));
    }

    /// Returns the record that `lookup` found, with its index in the log.
    #[inline]
    pub(crate) fn read_latest_record(&self, lookup: IdLookup) -> Option<(u64, PaymentRecord)> {
        let index = lookup.record_index?;
        let start = self
            .pages
            .read_record(index / RECORDS_PER_PAGE)
            .get_start()
            .expect("an indexed record is in a used page");
        Some((start.index + u64::from(index % RECORDS_PER_PAGE), self.records.as_table().read(index)))
    }

    /// Appends `record` to the log. `lookup` is that of its id, since which the log has not changed.
    #[inline]
    pub(crate) fn append_record(&mut self, open: &mut OpenLog, mut lookup: IdLookup, record: &PaymentRecord) {
        if open.free_records.is_empty() && open.log.page_count > 0 {
            let page_index = self.start_page(&mut open.log);
            open.free_records = list_page_records(page_index, PAGE_LENGTH);
            lookup.record_index.take_if(|index| open.free_records.contains(index));
        }
        open.log.chain_value = open.log.chain_value.compute_next(record);
        open.log.length += 1;
        match open.free_records.next() {
            Some(index) => {
                self.records.store_record(Some(index), record);
                self.ids.replace_record(lookup.hash, lookup.record_index, Some(index));
            }
            None => open.log.first_index = open.log.length,
        }
    }

    /// Makes a page of `log` its current one, and returns its table index.
    fn start_page(&mut self, log: &mut PaymentLog) -> u32 {
        let spare_index = self.iter_spare_pages(log.wallet).next();
        let page_index = spare_index.unwrap_or_else(|| self.evict_oldest_page(log));
        self.pages.replace_record(page_index, &PaymentPage::new_used(log.wallet, log.get_end()));
        page_index
    }

    fn iter_spare_pages(&self, wallet: WalletId) -> impl DoubleEndedIterator<Item = u32> {
        self.pages.get_index().spare.range((wallet, 0)..=(wallet, u32::MAX)).map(|(_, index)| *index)
    }

    /// Evicts the records of the oldest used page of `log`, and returns its table index. The caller overwrites the page.
    fn evict_oldest_page(&mut self, log: &mut PaymentLog) -> u32 {
        let (page_index, _) =
            self.find_page(log, log.first_index).expect("a log without a spare page has a used one");
        let hashes: [IdHash; RECORDS_PER_PAGE as usize] = std::array::from_fn(|offset| {
            self.ids.hash_id(
                log.wallet,
                &self.records.as_table().read(page_index * RECORDS_PER_PAGE + offset as u32).payment_id,
            )
        });
        self.ids.prefetch_entries(hashes.into_iter());
        for (index, hash) in list_page_records(page_index, log.length - log.first_index).zip(hashes) {
            self.ids.replace_record(hash, Some(index), None);
        }
        log.first_index = log.length.min(log.first_index + PAGE_LENGTH);
        page_index
    }

    /// Gives `log` one more spare page.
    pub(crate) fn add_page(&mut self, log: &mut PaymentLog) {
        let page_index = self.pages.insert_record(&PaymentPage::new_spare(log.wallet));
        while self.records.as_table().len() < (page_index + 1) * RECORDS_PER_PAGE {
            self.records.store_record(None, &PaymentRecord::default());
        }
        log.page_count += 1;
    }

    /// Removes the last spare page of `log`, or else its oldest used one.
    pub(crate) fn remove_page(&mut self, log: &mut PaymentLog) {
        let spare_index = self.iter_spare_pages(log.wallet).next_back();
        let page_index = spare_index.unwrap_or_else(|| self.evict_oldest_page(log));
        self.pages.remove_record(page_index);
        log.page_count -= 1;
    }

    /// Copies the logs, the pages, and the records that the ids of `senders` can depend on, into `delta`.
    pub(crate) fn copy_records<'a>(
        &self,
        senders: impl Iterator<Item = (WalletId, &'a Identity)>,
        delta: &mut StateDelta,
    ) {
        let records = self.records.as_table();
        let mut indexes = BTreeSet::from_iter(records.len().checked_sub(1));
        for (wallet, identity) in senders {
            let (Some(OpenLog { log, .. }), Some(position)) =
                (self.open_log(wallet), identity.get_position())
            else {
                continue;
            };
            indexes.extend(identity.iter_ids().filter_map(|id| self.find_id(wallet, &id).record_index));
            let pages =
                [position.index, log.length].into_iter().filter_map(|index| self.find_page(&log, index));
            indexes.extend(pages.flat_map(|(page_index, offset)| list_page_records(page_index, offset)));
        }
        delta.payment_logs = self.logs.as_table().copy_records(0..self.count_logs());
        (delta.payment_pages, delta.payment_records) =
            (self.pages.copy_all_records(), records.copy_records(indexes));
    }

    /// Returns the number of records that were written since the last commit.
    pub(crate) fn count_writes(&self) -> usize {
        self.records.count_writes()
    }

    /// Hashes the changes since the last commit, and returns them with their undo.
    pub(crate) fn commit_changes(&mut self) -> (PaymentLogsDelta, PaymentLogsUndo) {
        let (log_delta, logs) = self.logs.commit_changes();
        let (page_delta, pages) = self.pages.commit_changes();
        let (record_delta, records) = self.records.commit_changes();
        (
            (log_delta, page_delta, record_delta),
            PaymentLogsUndo { logs, pages, records, ids: self.ids.commit_changes() },
        )
    }

    /// Reverts the latest commit.
    pub(crate) fn roll_back(&mut self, undo: &PaymentLogsUndo) {
        for index in undo.logs.length..self.count_logs() {
            self.log_indexes.remove(&self.logs.as_table().read(index).wallet);
        }
        self.logs.roll_back(&undo.logs);
        self.pages.roll_back(&undo.pages, |_, _| {});
        self.records.roll_back(&undo.records);
        self.ids.roll_back(&undo.ids);
    }
}

/// Returns the table indexes of the first `max_count` records of a page.
fn list_page_records(page_index: u32, max_count: u64) -> Range<u32> {
    page_index * RECORDS_PER_PAGE..page_index * RECORDS_PER_PAGE + max_count.min(PAGE_LENGTH) as u32
}
