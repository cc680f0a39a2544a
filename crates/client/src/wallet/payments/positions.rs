//! Decides which position a payment id may be signed with. It has no I/O, and the other libraries mirror it.
//!
//! A position claims that its ids have no applied or cancelled record below it. A [`LogScan`] starts at a position for
//! which that holds, and moves only by hashing records. A forged record therefore leads to a position that the ledger
//! refuses (`crates/differential/tests/payment_id_model.rs`).

use std::collections::{HashMap, HashSet};

use mesa_api::PaymentRecordInfo;
use mesa_types::payment_id::{PaymentRecord, RECORDS_PER_PAGE};
use mesa_types::{Code, LogPosition, PaymentId};

/// The latest record of each id between a start and [`Self::get_end`].
#[derive(Default)]
pub(super) struct LogScan {
    end: LogPosition,
    /// The ids whose records are kept. `None` keeps all.
    selected_ids: Option<HashSet<PaymentId>>,
    records: HashMap<PaymentId, PaymentRecordInfo>,
}

/// Whether `record` is applied or cancelled, so that no position may pass it.
pub(super) fn is_terminal(record: &PaymentRecordInfo) -> bool {
    matches!(record.code, Code::Applied | Code::PaymentCancelled)
}

impl LogScan {
    /// `start` is a valid position for each of `ids`. The default scan starts at index 0, which is valid for all.
    pub(super) fn new(start: LogPosition, ids: &[PaymentId]) -> Self {
        Self { end: start, selected_ids: Some(ids.iter().copied().collect()), records: HashMap::new() }
    }

    /// Returns the position of each id for which [`Self::find_outcome`] has no record.
    pub(super) fn get_end(&self) -> LogPosition {
        self.end
    }

    pub(super) fn append_record(&mut self, record: &PaymentRecord) {
        if self.selected_ids.as_ref().is_none_or(|ids| ids.contains(&record.payment_id)) {
            let info = PaymentRecordInfo::new(self.end.index, record);
            let latest = self.records.entry(record.payment_id).or_insert(info);
            if !is_terminal(latest) {
                *latest = info;
            }
        }
        self.end = advance_position(self.end, record);
    }

    /// Returns the record that forbids signing `id` with the end. It is true only if the end is on the chain.
    pub(super) fn find_outcome(&self, id: &PaymentId, passes_failures: bool) -> Option<PaymentRecordInfo> {
        self.records.get(id).copied().filter(|record| is_terminal(record) || !passes_failures)
    }
}

/// Returns the position after `record`, which is at `position`.
pub(super) fn advance_position(position: LogPosition, record: &PaymentRecord) -> LogPosition {
    LogPosition { index: position.index + 1, chain_value: position.chain_value.compute_next(record) }
}

/// The reported size of a log. A false value costs fees or time, and never a second payment.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct LogSize {
    pub capacity: u64,
    pub first_index: u64,
    pub length: u64,
    /// The ids that this process is sending.
    pub pending_count: u64,
}

impl LogSize {
    /// Whether the records from `index` on, with the pending ones, fill over 4/5 of the capacity.
    fn is_nearly_evicted(&self, index: u64) -> bool {
        let count = self.length.saturating_sub(index).saturating_add(self.pending_count);
        count.saturating_add(count / 4) > self.capacity
    }

    /// Whether a position at `index` should move to the log's end before it is signed.
    pub(super) fn should_advance(&self, index: u64) -> bool {
        index < self.first_index || index < self.length && self.is_nearly_evicted(index)
    }

    /// Returns the page count to reserve, if the log should grow. It grows before it evicts, up to `max_capacity`.
    pub(super) fn plan_page_count(&self, max_capacity: u64) -> Option<u32> {
        let count = self.length.saturating_sub(self.first_index).saturating_add(self.pending_count);
        let page_count = count.saturating_add(count / 2).min(max_capacity).div_ceil(RECORDS_PER_PAGE.into());
        (self.is_nearly_evicted(self.first_index) && page_count * u64::from(RECORDS_PER_PAGE) > self.capacity)
            .then(|| page_count.try_into().unwrap_or(u32::MAX))
    }

    /// Returns how many ids to send with a position at `index`, so that their own records do not evict it.
    pub(super) fn count_sendable(&self, index: u64) -> usize {
        let page_start = index.saturating_sub(u64::from(RECORDS_PER_PAGE) - 1);
        page_start.saturating_add(self.capacity).saturating_sub(self.length).max(1) as usize
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::{TermsHash, TransactionId};

    use super::*;

    fn build_record(id: u8, code: Code) -> PaymentRecord {
        PaymentRecord::new(PaymentId([id; 20]), TermsHash::ZERO, code, &TransactionId([id; 32]), 1, 1)
    }

    #[test]
    fn a_scan_passes_no_terminal_record_and_a_failure_only_on_request() {
        let (failed, applied) = (Code::InsufficientFunds, Code::Applied);
        let records = [(1, failed), (2, failed), (2, applied), (2, failed), (3, Code::PaymentCancelled)];
        let ids = [1, 2, 3, 4].map(|id| PaymentId([id; 20]));
        for mut scan in [LogScan::default(), LogScan::new(LogPosition::default(), &ids)] {
            records.iter().for_each(|(id, code)| scan.append_record(&build_record(*id, *code)));
            let list_indexes =
                |passes_failures| ids.map(|id| Some(scan.find_outcome(&id, passes_failures)?.index));
            assert_eq!(list_indexes(false), [Some(0), Some(2), Some(4), None]);
            assert_eq!(list_indexes(true), [None, Some(2), Some(4), None]);
            assert_eq!(scan.get_end().index, 5);
        }
    }

    #[test]
    fn a_replaced_record_changes_every_later_position() {
        let [honest, forged] = [1, 9].map(|first_id| {
            let mut scan = LogScan::default();
            [first_id, 2].iter().for_each(|id| scan.append_record(&build_record(*id, Code::Applied)));
            scan.get_end()
        });
        assert!(honest.index == forged.index && honest.chain_value != forged.chain_value);
    }

    #[test]
    fn a_log_grows_before_it_evicts_and_positions_advance_at_its_limit() {
        let (mut size, max_capacity) = (LogSize { pending_count: 7, ..LogSize::default() }, 4096);
        while size.length < 3200 {
            if let Some(page_count) = size.plan_page_count(max_capacity) {
                size.capacity = u64::from(page_count * RECORDS_PER_PAGE);
            }
            assert!(!size.should_advance(0) && size.count_sendable(0) >= 7, "{size:?}");
            size.length += 7;
        }
        (size.capacity, size.length) = (max_capacity, 3300);
        assert_eq!(size.plan_page_count(max_capacity), None);
        assert_eq!([0, 100, 3300].map(|index| size.should_advance(index)), [true, false, false]);
        let empty = LogSize { capacity: 0, first_index: 9, length: 9, pending_count: 5 };
        assert_eq!(
            (empty.should_advance(8), empty.should_advance(9), empty.count_sendable(9)),
            (true, false, 1)
        );
    }
}
