//! Invariants 12 and 13: the payment logs that a block uses, as numbered sequences of records. Which page holds a record
//! matters only at the end of the block, when the written pages and records must be exactly those that the logs imply.

use bytemuck::Zeroable;
use foldhash::{HashMap, HashSet};

use super::history::{Fingerprint, History, UniqueKey};
use super::{Verdict, ensure_invariant, violate_invariant};
use crate::block::CheckedBlock;
use crate::events::{Event, Receipt};
use crate::extensions::{ExtensionChanges, Extensions};
use crate::receipts::Receipts;
use crate::records::{PaymentLog, PaymentPage, PaymentRecord, ShortHash, is_vacant};
use crate::transaction::Position;

const PAGE_LENGTH: u64 = PaymentPage::LENGTH as u64;

/// What the written pages and records of one log add up to.
#[derive(Debug, Default, PartialEq)]
struct Tally {
    page_difference: i64,
    evicted_page_count: u64,
    used_page_difference: i64,
    stored_record_count: u64,
}

/// A used page before the block.
struct OldPage {
    chain_value: ShortHash,
    records: [PaymentRecord; PAGE_LENGTH as usize],
}

pub struct FollowedLog {
    /// `None` while the wallet has no log.
    table_index: Option<u32>,
    /// The record before the block.
    old: PaymentLog,
    pub log: PaymentLog,
    /// By `first_index`, the pages that the block evicts, or that hold a record or a position that it names.
    old_pages: HashMap<u64, Box<OldPage>>,
    /// The block's records, each with the chain value at its index.
    appended: Vec<(ShortHash, PaymentRecord)>,
    /// The positions that were found on the chain.
    valid_positions: HashMap<u64, ShortHash>,
    tally: Tally,
}

fn count_used_pages(log: &PaymentLog) -> u64 {
    (log.length - log.first_index).div_ceil(PAGE_LENGTH)
}

impl FollowedLog {
    fn new(table_index: Option<u32>, log: PaymentLog) -> Self {
        Self {
            table_index,
            old: log,
            log,
            old_pages: HashMap::default(),
            appended: Vec::new(),
            valid_positions: HashMap::default(),
            tally: Tally::default(),
        }
    }

    /// Copies the values before the block of `page` and its records.
    fn copy_page(
        &mut self,
        tables: &Extensions,
        changes: &ExtensionChanges,
        page_index: u32,
        page: PaymentPage,
    ) {
        let start = PaymentPage::LENGTH * page_index;
        let Some(records) = tables.payment_records.get(start as usize..).and_then(<[_]>::first_chunk) else {
            return;
        };
        self.old_pages.entry(page.get_first_index()).or_insert_with(|| {
            let mut copy = Box::new(OldPage { chain_value: page.chain_value, records: *records });
            changes.payment_records.restore_records(start, &mut copy.records);
            copy
        });
    }

    /// Returns the page of an earlier record, and the record's position in it.
    fn find_old_page(&self, index: u64) -> Option<(&OldPage, usize)> {
        let start = self.old.get_page_start(index);
        Some((self.old_pages.get(&start)?, (index - start) as usize))
    }

    /// Returns a record that the log retains now.
    pub fn find_record(&self, index: u64) -> Option<&PaymentRecord> {
        match index.checked_sub(self.old.length) {
            _ if index < self.log.first_index => None,
            Some(position) => self.appended.get(usize::try_from(position).ok()?).map(|(_, record)| record),
            None => self.find_old_page(index).map(|(page, position)| &page.records[position]),
        }
    }

    /// `index` is from the log's `first_index` to its `length`.
    fn compute_chain_value(&self, index: u64) -> Option<ShortHash> {
        if let Some(position) = index.checked_sub(self.old.length) {
            return Some(
                self.appended.get(position as usize).map_or(self.log.chain_value, |(value, _)| *value),
            );
        }
        let (page, position) = self.find_old_page(index)?;
        Some(
            page.records[..position]
                .iter()
                .fold(page.chain_value, |value, record| record.advance_chain(&value)),
        )
    }

    pub fn is_valid_position(&mut self, Position { index, chain_value }: Position) -> bool {
        if !(self.log.first_index..=self.log.length).contains(&index) {
            return false;
        }
        if let Some(value) = self.valid_positions.get(&index) {
            return *value == chain_value;
        }
        let value = self.compute_chain_value(index);
        self.valid_positions.extend(value.map(|value| (index, value)));
        value == Some(chain_value)
    }

    /// Appends `record`, whose id has `fingerprint`, and returns its index.
    pub fn append_record(
        &mut self,
        history: &mut History,
        position: Position,
        (record, fingerprint): (PaymentRecord, Fingerprint),
    ) -> Verdict<u64> {
        let (PaymentLog { wallet, length: index, .. }, payment_id) = (self.log, record.payment_id);
        ensure_invariant!(12, self.is_valid_position(position), "{position:?} is not one of {:?}", self.log);
        let was_final = history.set_fingerprint(fingerprint, record.is_final());
        ensure_invariant!(
            12,
            !was_final,
            "wallet {wallet} has applied or cancelled id {} before",
            hex::encode(payment_id)
        );
        self.appended.push((self.log.chain_value, record));
        (self.log.chain_value, self.log.length) = (record.advance_chain(&self.log.chain_value), index + 1);
        self.evict_excess_pages(history).map(|()| index)
    }

    /// Evicts the oldest records, a page at a time, until the others fit into `page_count` pages.
    pub fn evict_excess_pages(&mut self, history: &mut History) -> Verdict {
        let PaymentLog { wallet, first_index, length, page_count, .. } = self.log;
        let excess_count = count_used_pages(&self.log).saturating_sub(page_count.into());
        if excess_count > 0 {
            let end = length.min(first_index + PAGE_LENGTH * excess_count);
            let Some(records) =
                Option::<Vec<_>>::from_iter((first_index..end).map(|index| self.find_record(index)))
            else {
                violate_invariant!(
                    13,
                    "a page of wallet {wallet} below index {end} was not reused or removed"
                );
            };
            history.set_final_payments(wallet, records.into_iter(), false);
            self.log.first_index = end;
        }
        Ok(())
    }

    fn get_expected_tally(&self) -> Tally {
        let (old, log) = (&self.old, &self.log);
        Tally {
            page_difference: i64::from(log.page_count) - i64::from(old.page_count),
            evicted_page_count: (log.first_index.min(old.length) - old.first_index).div_ceil(PAGE_LENGTH),
            used_page_difference: count_used_pages(log) as i64 - count_used_pages(old) as i64,
            stored_record_count: log.length - log.first_index.max(old.length),
        }
    }

    /// Returns the block's record at `index` with the chain value there, if the log retains it.
    fn find_appended(&self, index: u64) -> Option<&(ShortHash, PaymentRecord)> {
        self.appended
            .get(index.checked_sub(self.old.length).filter(|_| index >= self.log.first_index)? as usize)
    }
}

pub struct ExpectedLogs {
    /// By wallet.
    logs: HashMap<u32, FollowedLog>,
    log_count: u32,
    /// The lengths of the tables of logs, pages and records after the block.
    lengths: [usize; 3],
    /// By table index, the value after the block of each page that has a written record.
    pages: HashMap<u32, PaymentPage>,
}

impl ExpectedLogs {
    /// Copies what the check needs from `tables`, which are those after the block. The programs' indexes only help to
    /// find records: one that they miss is absent here, and its use is then a violation.
    pub fn new(
        tables: &Extensions,
        changes: &ExtensionChanges,
        block: &CheckedBlock,
        receipts: &Receipts,
    ) -> Self {
        let old_logs =
            changes.payment_logs.iter_pairs().filter(|(index, ..)| *index < changes.payment_logs.old_length);
        let mut logs = HashMap::from_iter(
            old_logs.map(|(index, log, _)| (log.wallet, FollowedLog::new(Some(index), *log))),
        );
        let mut written_pages = HashMap::default();
        for (index, &page, _) in
            changes.payment_pages.iter_pairs().filter(|(_, page, _)| page.status == PaymentPage::USED)
        {
            let start = page.get_first_index();
            written_pages.insert((page.wallet, start), index);
            if let Some(log) = logs.get_mut(&page.wallet) {
                log.copy_page(tables, changes, index, page);
            }
        }
        let copy_old_page = |log: &mut FollowedLog, index: u64| {
            let (wallet, old) = (log.old.wallet, log.old);
            let start = (old.first_index..old.length).contains(&index).then(|| old.get_page_start(index))?;
            let page_index = written_pages
                .get(&(wallet, start))
                .copied()
                .or_else(|| tables.find_payment_page(&old, index))?;
            let page = changes.payment_pages.find_prior_record(&tables.payment_pages, page_index)?;
            (page == PaymentPage::create_used(wallet, start, page.chain_value))
                .then(|| log.copy_page(tables, changes, page_index, page))
        };
        let mut positions = HashSet::default();
        for &entry_index in block.payment_log_indexes.iter() {
            let receipt = receipts.find_receipt(entry_index).and_then(Receipt::decode);
            let (Some(transaction), Some(receipt)) = (&block.entries[entry_index].transaction, receipt)
            else {
                continue;
            };
            let wallet = transaction.sender.wallet;
            let log = logs.entry(wallet).or_insert_with(|| match tables.find_payment_log(wallet) {
                Some((index, log)) if index < changes.payment_logs.old_length && log.wallet == wallet => {
                    FollowedLog::new(Some(index), log)
                }
                _ => FollowedLog::new(None, PaymentLog { wallet, ..PaymentLog::zeroed() }),
            });
            let Some(envelope) = transaction.envelope.as_ref().filter(|_| !receipt.is_rejected()) else {
                continue;
            };
            if positions.insert((wallet, envelope.position.index)) {
                copy_old_page(log, envelope.position.index);
            }
            for event in receipt.iter_events().take_while(|_| (receipt.code, receipt.index) != (0, 0)) {
                if let Event::PaymentRepeated { index, .. } = event {
                    copy_old_page(log, index);
                }
            }
        }
        let page_indexes = changes
            .payment_records
            .indexes
            .chunk_by(|left, right| left / PaymentPage::LENGTH == right / PaymentPage::LENGTH);
        let copy_page = |index: u32| Some((index, tables.payment_pages.copy_record(index)?));
        Self {
            logs,
            log_count: changes.payment_logs.old_length,
            lengths: [tables.payment_logs.len(), tables.payment_pages.len(), tables.payment_records.len()],
            pages: page_indexes.filter_map(|indexes| copy_page(indexes[0] / PaymentPage::LENGTH)).collect(),
        }
    }

    pub fn find_log(&mut self, wallet: u32) -> Option<&mut FollowedLog> {
        self.logs.get_mut(&wallet).filter(|log| log.table_index.is_some())
    }

    pub fn get_log(&mut self, wallet: u32) -> Verdict<&mut FollowedLog> {
        match self.find_log(wallet) {
            Some(log) => Ok(log),
            None => violate_invariant!(13, "wallet {wallet} has no payment log that the block could change"),
        }
    }

    /// Appends the log of `wallet` if it has none.
    pub fn open_log(&mut self, history: &mut History, wallet: u32) -> Verdict<&mut FollowedLog> {
        if let Some(log) = self.logs.get_mut(&wallet).filter(|log| log.table_index.is_none()) {
            let had_log = history.set_presence(UniqueKey::PaymentLog { wallet }, true);
            ensure_invariant!(12, !had_log, "wallet {wallet} got a second payment log");
            log.table_index = Some(self.log_count);
            self.log_count += 1;
        }
        self.get_log(wallet)
    }

    /// Ends the block.
    pub fn compare_records(mut self, changes: &ExtensionChanges) -> Verdict {
        let [log_count, page_count, record_count] = self.lengths;
        ensure_invariant!(
            13,
            log_count == self.log_count as usize && record_count == PAGE_LENGTH as usize * page_count,
            "there are {log_count} logs, expected {}, and {record_count} records in {page_count} pages",
            self.log_count
        );
        for (index, _, actual) in changes.payment_logs.iter_pairs() {
            let expected = self.get_log(actual.wallet)?;
            let is_equal = (Some(index), actual) == (expected.table_index, &expected.log);
            ensure_invariant!(13, is_equal, "log {index} is {actual:?}, expected {:?}", expected.log);
        }
        self.tally_pages(changes)?;
        self.tally_records(changes)?;
        for followed in self.logs.values() {
            let (log, expected) = (&followed.log, followed.get_expected_tally());
            let is_written = followed
                .table_index
                .is_some_and(|index| changes.payment_logs.indexes.binary_search(&index).is_ok());
            ensure_invariant!(13, is_written || *log == followed.old, "{log:?} was not written");
            ensure_invariant!(
                13,
                followed.tally == expected,
                "{log:?} has {:?}, expected {expected:?}",
                followed.tally
            );
        }
        Ok(())
    }

    fn tally_pages(&mut self, changes: &ExtensionChanges) -> Verdict {
        let mut new_pages = HashSet::default();
        for (index, before, after) in
            changes.payment_pages.iter_pairs().filter(|(_, before, after)| before != after)
        {
            if !is_vacant(before) {
                let FollowedLog { log, tally, .. } = self.get_log(before.wallet)?;
                tally.page_difference -= 1;
                if before.status == PaymentPage::USED {
                    ensure_invariant!(
                        12,
                        before.get_first_index() < log.first_index,
                        "page {index} of {log:?} was {before:?}, and is {after:?}"
                    );
                    tally.evicted_page_count += 1;
                    tally.used_page_difference -= 1;
                }
            }
            if !is_vacant(after) {
                let (wallet, start, followed) =
                    (after.wallet, after.get_first_index(), self.get_log(after.wallet)?);
                followed.tally.page_difference += 1;
                if *after != PaymentPage::create_spare(wallet) {
                    let is_expected = followed.find_appended(start).is_some_and(|(chain_value, _)| {
                        *after
                            == PaymentPage::create_used(
                                wallet,
                                followed.log.get_page_start(start),
                                *chain_value,
                            )
                    });
                    ensure_invariant!(
                        13,
                        is_expected && new_pages.insert((wallet, start)),
                        "page {index} of {:?} is {after:?}",
                        followed.log
                    );
                    followed.tally.used_page_difference += 1;
                }
            }
        }
        Ok(())
    }

    fn tally_records(&mut self, changes: &ExtensionChanges) -> Verdict {
        // The changed records that no log retains.
        let mut evicted_records = HashSet::default();
        for (table_index, before, after) in changes.payment_records.iter_pairs() {
            let page = self
                .pages
                .get(&(table_index / PaymentPage::LENGTH))
                .filter(|page| page.status == PaymentPage::USED);
            if let Some(page) = page {
                let index = page.get_first_index() + u64::from(table_index % PaymentPage::LENGTH);
                let followed = self.logs.get_mut(&page.wallet);
                let Some(followed) = followed.filter(|followed| index >= followed.old.length) else {
                    ensure_invariant!(
                        12,
                        before == after,
                        "record {index} of wallet {} changed from {before:?} to {after:?}",
                        page.wallet
                    );
                    continue;
                };
                if let Some((_, expected)) = followed.find_appended(index) {
                    ensure_invariant!(
                        12,
                        after == expected,
                        "record {index} of wallet {} is {after:?}, expected {expected:?}",
                        page.wallet
                    );
                    followed.tally.stored_record_count += 1;
                    continue;
                }
            }
            if before != after {
                evicted_records.insert(bytemuck::bytes_of(after));
            }
        }
        if !evicted_records.is_empty() {
            for (_, record) in self.logs.values().flat_map(|followed| &followed.appended) {
                evicted_records.remove(bytemuck::bytes_of(record));
            }
        }
        let unexplained = evicted_records.iter().next().map(hex::encode);
        ensure_invariant!(8, unexplained.is_none(), "no event explains the payment record {unexplained:?}");
        Ok(())
    }
}
