//! The full-state check of invariant 13. It keeps the pages, the logs that have some, and no payment record.

use super::SnapshotError;
use crate::invariants::ensure_invariant;
use crate::records::{MAX_PAYMENT_PAGES, PaymentLog, PaymentPage, PaymentRecord, ShortHash, is_vacant};

const PAGE_LENGTH: u64 = PaymentPage::LENGTH as u64;

/// Visit the logs, the pages and the records, in this order.
#[derive(Default)]
pub struct LogScan {
    /// The logs that have a page. The first record sorts them by wallet.
    logs: Vec<PaymentLog>,
    pages: Vec<PaymentPage>,
    /// For each page so far, the chain value after its retained records so far.
    end_values: Vec<ShortHash>,
    /// The number of records that the last of those pages retains.
    retained_count: u64,
    record_count: u64,
}

impl LogScan {
    pub fn visit_log(&mut self, log: PaymentLog) -> Result<(), SnapshotError> {
        let capacity = PAGE_LENGTH * u64::from(log.page_count);
        let is_valid = log.length.checked_sub(log.first_index).is_some_and(|count| count <= capacity)
            && log.length < 1 << 51
            && (log.length > 0 || log.chain_value == [0; 20])
            && log.pad == [0; 12];
        ensure_invariant!(13, is_valid, "{log:?} is invalid");
        self.logs.extend((log.page_count > 0).then_some(log));
        Ok(())
    }

    pub fn visit_page(&mut self, page: PaymentPage) -> Result<(), SnapshotError> {
        let is_valid = page.status == PaymentPage::USED
            || page == PaymentPage::create_spare(page.wallet)
            || is_vacant(&page);
        ensure_invariant!(
            13,
            is_valid && self.pages.len() < MAX_PAYMENT_PAGES,
            "page {} is invalid: {page:?}",
            self.pages.len()
        );
        self.pages.push(page);
        Ok(())
    }

    pub fn visit_record(&mut self, record: &PaymentRecord) {
        let (page_index, offset) =
            ((self.record_count / PAGE_LENGTH) as usize, self.record_count % PAGE_LENGTH);
        if self.record_count == 0 {
            self.logs.sort_unstable_by_key(|log| log.wallet);
        }
        self.record_count += 1;
        let Some(page) = self.pages.get(page_index) else { return };
        if offset == 0 {
            let position = self.logs.binary_search_by_key(&page.wallet, |log| log.wallet).ok();
            let length = position
                .filter(|_| page.status == PaymentPage::USED)
                .map_or(0, |position| self.logs[position].length);
            self.retained_count = length.saturating_sub(page.get_first_index());
            self.end_values.push(page.chain_value);
        }
        if offset < self.retained_count {
            self.end_values[page_index] = record.advance_chain(&self.end_values[page_index]);
        }
    }

    /// Completes the scan. No two logs have one wallet.
    pub fn check_chains(&self) -> Result<(), SnapshotError> {
        let (page_count, record_count) = (self.pages.len(), self.record_count);
        ensure_invariant!(
            13,
            record_count == PAGE_LENGTH * page_count as u64,
            "{page_count} payment pages have {record_count} records"
        );
        let mut pages =
            Vec::from_iter(self.pages.iter().zip(&self.end_values).filter(|(page, _)| !is_vacant(*page)));
        // Each wallet's used pages in order, and then its spare ones.
        pages.sort_unstable_by_key(|(page, _)| {
            (page.wallet, page.status != PaymentPage::USED, page.get_first_index())
        });
        let mut groups = pages.chunk_by(|left, right| left.0.wallet == right.0.wallet);
        for log in &self.logs {
            let pages = groups.next().filter(|pages| pages[0].0.wallet == log.wallet).unwrap_or_default();
            ensure_invariant!(
                13,
                pages.len() == log.page_count as usize,
                "{log:?} has {} pages, or a page has no log",
                pages.len()
            );
            let (mut index, mut chain_value) = (log.first_index, (log.first_index == 0).then_some([0; 20]));
            for (page, end_value) in pages.iter().filter(|(page, _)| page.status == PaymentPage::USED) {
                let is_next = page.get_first_index() == index
                    && index < log.length
                    && chain_value.is_none_or(|value| value == page.chain_value);
                ensure_invariant!(13, is_next, "{page:?} does not continue {log:?} at index {index}");
                (index, chain_value) = (log.length.min(index + PAGE_LENGTH), Some(**end_value));
            }
            let is_complete = index == log.length && chain_value.is_none_or(|value| value == log.chain_value);
            ensure_invariant!(13, is_complete, "the records up to index {index} do not lead to {log:?}");
        }
        let page = groups.next().map(|pages| pages[0].0);
        ensure_invariant!(13, page.is_none(), "{page:?} belongs to no log");
        Ok(())
    }
}
