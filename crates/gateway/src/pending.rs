//! The transactions that a gateway has forwarded, and that its chain has not ended.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::ops::{Add, Sub};
use std::time::Instant;

use bytes::Bytes;
use mesa_node::admission::{OVERLOADED, SenderState};
use mesa_rpc::{Admission, PendingStatus, Refusal};
use mesa_types::{AccountId, Envelope, SequenceId, Slot, TransactionId};

/// An eighth of the capacity is reserved for sequences that hold at most this fraction of it.
const SMALL_SENDER_DIVISOR: usize = 2_048;

/// Returns the forwarder's tag for `id`. Of two transactions with one tag, the second is refused as overloaded.
pub(crate) fn compute_tag(id: &TransactionId) -> u64 {
    u64::from_le_bytes(*id.0.first_chunk().expect("an id has 32 bytes"))
}

#[derive(Default)]
struct PendingSequence {
    /// By nonce.
    tags: BTreeMap<u64, u64>,
    /// The lowest nonce that is neither consumed nor in `tags`.
    missing_nonce: u64,
}

impl PendingSequence {
    fn advance_missing_nonce(&mut self, next_nonce: u64) {
        self.missing_nonce = self.missing_nonce.max(next_nonce);
        while self.tags.contains_key(&self.missing_nonce) {
            self.missing_nonce += 1;
        }
    }
}

/// A validator's unverified report that a transaction has ended.
#[derive(Clone, Copy)]
pub(crate) struct OutcomeReport {
    pub endpoint: usize,
    /// The report is false if the transaction is still pending after this height.
    pub height: u64,
    /// When the report arrived.
    pub time: Instant,
}

struct PendingEntry {
    admission: Admission,
    bytes: Bytes,
    report: Option<OutcomeReport>,
}

/// The pending fees of each sequence, by the account that pays them. No total is 0.
#[derive(Default)]
struct FeeTotals(HashMap<(SequenceId, AccountId), u128>);

impl FeeTotals {
    fn get_total(&self, envelope: &Envelope) -> u128 {
        self.0.get(&(envelope.get_sequence(), envelope.fee_account)).copied().unwrap_or(0)
    }

    /// Replaces the total that includes the fee of `envelope` with the result of `update`, given that total and that fee.
    fn update_total(&mut self, envelope: &Envelope, update: fn(u128, u128) -> u128) {
        let key = (envelope.get_sequence(), envelope.fee_account);
        match update(self.get_total(envelope), envelope.fee.into()) {
            0 => self.0.remove(&key),
            total => self.0.insert(key, total),
        };
    }
}

pub(crate) struct PendingTable {
    /// By tag.
    transactions: HashMap<u64, PendingEntry>,
    sequences: HashMap<SequenceId, PendingSequence>,
    fee_totals: FeeTotals,
    capacity: usize,
}

impl PendingTable {
    pub fn new(capacity: usize) -> Self {
        Self {
            transactions: HashMap::new(),
            sequences: HashMap::new(),
            fee_totals: FeeTotals::default(),
            capacity,
        }
    }

    pub fn count_transactions(&self) -> usize {
        self.transactions.len()
    }

    /// Adds `admission`, with the state of its sender after `slot`. Returns false if it is pending already.
    pub fn insert_transaction(
        &mut self,
        admission: Admission,
        bytes: Bytes,
        SenderState { nonce: next_nonce, fee_funds }: SenderState,
        slot: Slot,
    ) -> Result<bool, Refusal> {
        let (sequence, nonce, tag) =
            (admission.envelope.get_sequence(), admission.envelope.nonce, compute_tag(&admission.id));
        // The state may be ahead of this table, and its balance already lacks those blocks' fees.
        self.advance_sequence(sequence, next_nonce);
        match self.find_tag(sequence, nonce).map(|tag| self.transactions[&tag].admission) {
            Some(pending) if pending.id == admission.id => return Ok(false),
            Some(pending) if pending.envelope.expiry_slot > slot => {
                return Err(Refusal::NonceConflict { nonce, pending_id: pending.id });
            }
            Some(expired) => drop(self.remove_transaction(compute_tag(&expired.id))),
            None => {}
        }
        let max_nonce = next_nonce.saturating_add(self.capacity as u64);
        if nonce > max_nonce {
            return Err(Refusal::NonceTooFarAhead { nonce, max_nonce });
        }
        let pending = self.sequences.get(&sequence);
        // A validator lets a lower nonce take the funds of later ones, so only the highest is compared with the sum.
        let reserved_fees = pending
            .filter(|pending| pending.tags.range(nonce..).next().is_none())
            .map_or(0, |_| self.fee_totals.get_total(&admission.envelope));
        let available = u128::from(fee_funds).saturating_sub(reserved_fees) as u64;
        if admission.envelope.fee > available {
            return Err(Refusal::FeeUnaffordable { fee: admission.envelope.fee, available });
        }
        // A large sender may hold as much as remains free outside the last eighth, and transactions behind a nonce gap
        // leave half of the capacity free.
        let reserved_count = match pending.map_or(0, |pending| pending.tags.len()) {
            _ if nonce == next_nonce => 0,
            count if pending.is_none_or(|pending| nonce > pending.missing_nonce) => count + self.capacity / 2,
            count if count <= self.capacity / SMALL_SENDER_DIVISOR => 0,
            count => count.max(self.capacity / 8),
        };
        if self.transactions.len() + reserved_count >= self.capacity || self.transactions.contains_key(&tag) {
            return Err(Refusal::Unavailable(OVERLOADED));
        }
        self.transactions.insert(tag, PendingEntry { admission, bytes, report: None });
        self.fee_totals.update_total(&admission.envelope, u128::add);
        let pending = self.sequences.entry(sequence).or_default();
        pending.tags.insert(nonce, tag);
        pending.advance_missing_nonce(next_nonce);
        Ok(true)
    }

    fn find_tag(&self, sequence: SequenceId, nonce: u64) -> Option<u64> {
        self.sequences.get(&sequence)?.tags.get(&nonce).copied()
    }

    pub fn find_status(&self, id: &TransactionId) -> Option<PendingStatus> {
        let envelope = self
            .transactions
            .get(&compute_tag(id))
            .filter(|entry| entry.admission.id == *id)?
            .admission
            .envelope;
        let missing_nonce = self.sequences[&envelope.get_sequence()].missing_nonce;
        Some(PendingStatus { missing_nonce: (missing_nonce < envelope.nonce).then_some(missing_nonce) })
    }

    pub fn record_report(&mut self, tag: u64, report: OutcomeReport) {
        self.transactions.entry(tag).and_modify(|entry| entry.report = Some(report));
    }

    /// Lowers the heights of the reports that arrived by `time` to `max_height`.
    pub fn limit_report_heights(&mut self, time: Instant, max_height: u64) {
        let reports = self.transactions.values_mut().filter_map(|entry| entry.report.as_mut());
        for report in reports.filter(|report| report.time <= time) {
            report.height = report.height.min(max_height);
        }
    }

    /// If transactions behind a nonce gap take over half of the capacity, removes the largest backlogs of them down to a
    /// quarter. Returns each backlog in nonce order.
    pub fn remove_excess_blocked(&mut self) -> Vec<Admission> {
        if self.transactions.len() <= self.capacity / 2 {
            return Vec::new();
        }
        let list_blocked_tags = |pending: &PendingSequence| {
            Vec::from_iter(pending.tags.range(pending.missing_nonce..).map(|(_, tag)| *tag))
        };
        let mut backlogs = Vec::from_iter(self.sequences.values().map(list_blocked_tags));
        let (blocked_count, mut removed) = (backlogs.iter().map(Vec::len).sum::<usize>(), Vec::new());
        if blocked_count > self.capacity / 2 {
            backlogs.sort_unstable_by_key(|tags| Reverse(tags.len()));
            for tags in backlogs {
                if blocked_count - removed.len() <= self.capacity / 4 {
                    break;
                }
                removed.extend(tags.into_iter().filter_map(|tag| self.remove_transaction(tag)));
            }
        }
        removed
    }

    /// Removes the reports that the chain up to `height` contradicts, and returns their endpoints and transactions, in
    /// nonce order.
    pub fn take_false_reports(&mut self, height: u64) -> Vec<(usize, Admission, Bytes)> {
        let mut reports = Vec::from_iter(self.transactions.values_mut().filter_map(|entry| {
            let report = entry.report.take_if(|report| report.height <= height)?;
            Some((report.endpoint, entry.admission, entry.bytes.clone()))
        }));
        reports.sort_unstable_by_key(|(_, admission, _)| admission.envelope.nonce);
        reports
    }

    /// Removes a transaction whose nonce is not consumed.
    pub fn remove_transaction(&mut self, tag: u64) -> Option<Admission> {
        let admission @ Admission { envelope, .. } = self.transactions.remove(&tag)?.admission;
        let pending =
            self.sequences.get_mut(&envelope.get_sequence()).expect("each transaction has its sequence");
        pending.tags.remove(&envelope.nonce);
        self.fee_totals.update_total(&envelope, u128::sub);
        pending.missing_nonce = pending.missing_nonce.min(envelope.nonce);
        if pending.tags.is_empty() {
            self.sequences.remove(&envelope.get_sequence());
        }
        Some(admission)
    }

    /// Removes the transactions of `sequence` below `next_nonce`.
    pub fn advance_sequence(&mut self, sequence: SequenceId, next_nonce: u64) {
        let Some(pending) = self.sequences.get_mut(&sequence) else { return };
        while let Some(first) = pending.tags.first_entry().filter(|first| *first.key() < next_nonce) {
            let entry = self.transactions.remove(&first.remove()).expect("each tag has its transaction");
            self.fee_totals.update_total(&entry.admission.envelope, u128::sub);
        }
        pending.advance_missing_nonce(next_nonce);
        if pending.tags.is_empty() {
            self.sequences.remove(&sequence);
        }
    }

    /// Removes the transactions that have expired by `slot`, and those that were admitted just after their block.
    pub fn remove_ended(&mut self, slot: Slot, get_nonce: impl Fn(SequenceId) -> u64) {
        for sequence in Vec::from_iter(self.sequences.keys().copied()) {
            self.advance_sequence(sequence, get_nonce(sequence));
        }
        let expired =
            self.transactions.iter().filter(|(_, entry)| entry.admission.envelope.expiry_slot <= slot);
        for tag in Vec::from_iter(expired.map(|(tag, _)| *tag)) {
            self.remove_transaction(tag);
        }
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::WalletId;

    use super::*;

    const SENDER: SenderState = SenderState { nonce: 0, fee_funds: 1 << 20 };

    fn build_admission(wallet: u32, nonce: u64) -> Admission {
        let envelope = Envelope {
            wallet: WalletId(wallet),
            nonce,
            expiry_slot: Slot(9),
            fee: 1,
            fee_account: AccountId(0),
        };
        Admission { id: TransactionId(rand::random()), envelope }
    }

    #[test]
    fn a_nonce_has_one_transaction_until_that_ends() {
        let mut table = PendingTable::new(100);
        let [first, rival, second, third] = [0, 0, 1, 2].map(|nonce| build_admission(1, nonce));
        let results = [first, third, first, rival]
            .map(|admission| table.insert_transaction(admission, Bytes::new(), SENDER, Slot(1)));
        assert_eq!(
            results,
            [Ok(true), Ok(true), Ok(false), Err(Refusal::NonceConflict { nonce: 0, pending_id: first.id })]
        );
        assert_eq!(table.find_status(&third.id), Some(PendingStatus { missing_nonce: Some(1) }));
        table.insert_transaction(second, Bytes::new(), SENDER, Slot(1)).unwrap();
        assert_eq!(table.insert_transaction(rival, Bytes::new(), SENDER, Slot(9)), Ok(true));
        assert_eq!(table.find_status(&third.id), Some(PendingStatus { missing_nonce: None }));
        table.remove_ended(Slot(8), |_| 2);
        assert_eq!((table.count_transactions(), table.find_status(&second.id)), (1, None));
        table.remove_ended(Slot(9), |_| 2);
        assert!(table.transactions.is_empty() && table.sequences.is_empty() && table.fee_totals.0.is_empty());
    }

    #[test]
    fn a_sender_without_the_fee_takes_no_capacity() {
        let (mut table, sender) = (PendingTable::new(100), SenderState { fee_funds: 0, ..SENDER });
        let result = table.insert_transaction(build_admission(1, 0), Bytes::new(), sender, Slot(1));
        assert_eq!(result, Err(Refusal::FeeUnaffordable { fee: 1, available: 0 }));
        assert_eq!(table.count_transactions(), 0);
    }

    #[test]
    fn a_report_is_false_if_its_block_leaves_the_transaction_pending() {
        let (mut table, admissions) =
            (PendingTable::new(100), [1, 2].map(|wallet| build_admission(wallet, 0)));
        for (endpoint, admission) in admissions.into_iter().enumerate() {
            table.insert_transaction(admission, "bytes".into(), SENDER, Slot(1)).unwrap();
            table.record_report(
                compute_tag(&admission.id),
                OutcomeReport { endpoint, height: 5, time: Instant::now() },
            );
        }
        assert_eq!(table.take_false_reports(4), []);
        table.advance_sequence(admissions[0].envelope.get_sequence(), 1);
        assert_eq!(table.take_false_reports(5), [(1, admissions[1], "bytes".into())]);
        assert_eq!((table.take_false_reports(6), table.count_transactions()), (vec![], 1));
    }

    #[test]
    fn neither_one_sender_nor_nonce_gaps_take_over_half_of_the_capacity() {
        let floods: [fn(u32) -> Admission; 2] =
            [|index| build_admission(1, index.into()), |index| build_admission(index, 5)];
        for build_flood in floods {
            let mut table = PendingTable::new(100);
            (0..100).for_each(|index| {
                drop(table.insert_transaction(build_flood(index), Bytes::new(), SENDER, Slot(1)))
            });
            assert_eq!(table.count_transactions(), 50);
            assert_eq!(
                table.insert_transaction(build_admission(200, 0), Bytes::new(), SENDER, Slot(1)),
                Ok(true)
            );
        }
    }

    #[test]
    fn the_funds_must_cover_the_fees_of_all_pending_transactions() {
        let mut table = PendingTable::new(100);
        let mut insert_transaction = |nonce, next_nonce, fee_funds| {
            let sender = SenderState { nonce: next_nonce, fee_funds };
            table.insert_transaction(build_admission(1, nonce), Bytes::new(), sender, Slot(1))
        };
        let refusal = Err(Refusal::FeeUnaffordable { fee: 1, available: 0 });
        assert_eq!(
            [0, 1, 2].map(|nonce| insert_transaction(nonce, 0, 2)),
            [Ok(true), Ok(true), refusal.clone()]
        );
        // The state has the block of nonce 0 before the table does.
        assert_eq!([2, 4].map(|nonce| insert_transaction(nonce, 1, 2)), [Ok(true), refusal]);
        // An unpaid exit has the funds for one fee, and precedes a blocked transaction.
        assert_eq!([4, 3].map(|nonce| insert_transaction(nonce, 3, 1)), [Ok(true), Ok(true)]);
    }

    #[test]
    fn a_sponsor_and_its_sender_each_have_their_own_fee_total() {
        let (mut table, sender) = (PendingTable::new(100), SenderState { fee_funds: 2, ..SENDER });
        let results = [(0, 0), (1, 9), (2, 9), (3, 9), (3, 0)].map(|(nonce, fee_account)| {
            let mut admission = build_admission(1, nonce);
            admission.envelope.fee_account = AccountId(fee_account);
            table.insert_transaction(admission, Bytes::new(), sender, Slot(1)).is_ok()
        });
        assert_eq!(results, [true, true, true, false, true]);
    }

    /// Fills `table` with runnable backlogs of 100 transactions, from wallet 0 on. Returns the tags of the first ones.
    fn insert_backlogs(table: &mut PendingTable, wallet_count: u32) -> Vec<u64> {
        let admissions =
            (0..wallet_count).flat_map(|wallet| (0..100).map(move |nonce| build_admission(wallet, nonce)));
        let admitted = admissions
            .filter(|admission| table.insert_transaction(*admission, Bytes::new(), SENDER, Slot(1)).is_ok());
        admitted
            .filter(|admission| admission.envelope.nonce == 0)
            .map(|admission| compute_tag(&admission.id))
            .collect()
    }

    #[test]
    fn large_senders_leave_a_reserve_to_small_ones() {
        let mut table = PendingTable::new(8_192);
        insert_backlogs(&mut table, 100);
        for nonce in 0..5 {
            let result = table.insert_transaction(build_admission(100, nonce), Bytes::new(), SENDER, Slot(1));
            assert_eq!(result, Ok(true), "nonce {nonce}");
        }
    }

    #[test]
    fn transactions_that_become_blocked_keep_at_most_half_of_the_capacity() {
        let mut table = PendingTable::new(1_000);
        let first_tags = insert_backlogs(&mut table, 7);
        first_tags[..5].iter().for_each(|tag| _ = table.remove_transaction(*tag));
        assert_eq!(table.remove_excess_blocked(), []);
        table.remove_transaction(first_tags[5]);
        let removed = table.remove_excess_blocked();
        assert_eq!((removed.len(), table.count_transactions()), (4 * 99, 2 * 99 + 100));
        assert!(removed.iter().all(|admission| admission.envelope.wallet != WalletId(6)));
    }

    #[test]
    fn a_distant_report_is_false_only_at_the_limit_of_a_later_time() {
        let (mut table, admission, time) = (PendingTable::new(100), build_admission(1, 0), Instant::now());
        table.insert_transaction(admission, Bytes::new(), SENDER, Slot(1)).unwrap();
        let report_time = time + std::time::Duration::from_secs(1);
        table.record_report(
            compute_tag(&admission.id),
            OutcomeReport { endpoint: 0, height: u64::MAX, time: report_time },
        );
        for (time, expected_count) in [(time, 0), (report_time, 1)] {
            table.limit_report_heights(time, 5);
            assert_eq!(table.take_false_reports(5).len(), expected_count);
        }
    }
}
