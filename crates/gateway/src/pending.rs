//! The transactions that a gateway has forwarded, and that its chain has not ended.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::Hash;
use std::ops::{Add, Sub};
use std::time::Instant;

use bytes::Bytes;
use foldhash::{HashMap, HashMapExt};
use mesa_node::admission::{KeyGroups, OVERLOADED, QueuePosition, SenderState, Usage, has_discard_capacity};
use mesa_rpc::{Admission, PendingStatus, Refusal};
use mesa_types::{
    AccountId, BlockClock, PublicKey, SequenceId, Slot, Transaction, TransactionId, TransactionSummary,
};

use crate::forwarding_limit::ForwardingLimit;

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
    fn advance_missing_nonce(&mut self, next_nonce: u64, entries: &mut PendingEntries) {
        self.missing_nonce = self.missing_nonce.max(next_nonce);
        while let Some(tag) = self.tags.get(&self.missing_nonce) {
            entries.set_runnable(*tag, true);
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
    /// The slot from which its latency counts.
    start_slot: Slot,
    report: Option<OutcomeReport>,
    /// Whether no earlier nonce of its sequence is missing.
    is_runnable: bool,
}

/// Returns the sender's key in the transaction `bytes`, if its sequence is temporary.
fn find_group_key(summary: &TransactionSummary, bytes: &[u8]) -> Option<PublicKey> {
    summary.sequence.is_temporary().then(|| Transaction::peek_sender_key(bytes))?
}

impl PendingEntry {
    /// Applies `update` to the usage of the entry's key if its sequence is temporary, given the fee that its sender pays.
    fn update_group(&self, groups: &mut KeyGroups, update: impl FnOnce(&mut Usage, u128)) {
        let summary = &self.admission.summary;
        if let Some(key) = find_group_key(summary, &self.bytes) {
            let fee = if Transaction::peek_sponsor(&self.bytes).is_some() { 0 } else { summary.fee.into() };
            groups.update_usage(summary.sequence, key, |usage| update(usage, fee));
        }
    }
}

fn add_blocked(usage: &mut Usage, fee: u128) {
    usage.blocked_unit_count += 1;
    usage.blocked_fee_total += fee;
}

fn subtract_blocked(usage: &mut Usage, fee: u128) {
    usage.blocked_unit_count -= 1;
    usage.blocked_fee_total -= fee;
}

/// Sums of pending fees. None is 0.
struct FeeTotals<K>(HashMap<K, u128>);

impl<K: Copy + Eq + Hash> FeeTotals<K> {
    fn get_total(&self, key: K) -> u128 {
        self.0.get(&key).copied().unwrap_or(0)
    }

    /// Replaces the total of `key` with the result of `update`, given that total and `fee`.
    fn update_total(&mut self, key: K, fee: u64, update: fn(u128, u128) -> u128) {
        match update(self.get_total(key), fee.into()) {
            0 => self.0.remove(&key),
            total => self.0.insert(key, total),
        };
    }
}

/// The transactions by tag, with the sums of their fees.
struct PendingEntries {
    by_tag: HashMap<u64, PendingEntry>,
    runnable_count: usize,
    /// By sequence and fee account.
    sequence_fees: FeeTotals<(SequenceId, AccountId)>,
    /// The sponsored fees by fee account. A sender can keep a transaction blocked for good, so blocked ones do not count.
    sponsored_fees: FeeTotals<AccountId>,
    /// The temporary sequences of one key share its funds and one sender's part of the capacity.
    key_groups: KeyGroups,
}

impl PendingEntries {
    fn insert_entry(&mut self, tag: u64, admission: Admission, bytes: Bytes, start_slot: Slot) {
        let summary @ TransactionSummary { fee, fee_account, .. } = admission.summary;
        let entry = PendingEntry { admission, bytes, start_slot, report: None, is_runnable: false };
        entry.update_group(&mut self.key_groups, |usage, fee| {
            (usage.unit_count, usage.fee_total) = (usage.unit_count + 1, usage.fee_total + fee);
            add_blocked(usage, fee);
        });
        self.by_tag.insert(tag, entry);
        self.sequence_fees.update_total((summary.sequence, fee_account), fee, u128::add);
    }

    fn remove_entry(&mut self, tag: u64) -> Option<PendingEntry> {
        self.set_runnable(tag, false);
        let entry = self.by_tag.remove(&tag)?;
        entry.update_group(&mut self.key_groups, |usage, fee| {
            (usage.unit_count, usage.fee_total) = (usage.unit_count - 1, usage.fee_total - fee);
            subtract_blocked(usage, fee);
        });
        let summary @ TransactionSummary { fee, fee_account, .. } = entry.admission.summary;
        self.sequence_fees.update_total((summary.sequence, fee_account), fee, u128::sub);
        Some(entry)
    }

    fn set_runnable(&mut self, tag: u64, is_runnable: bool) {
        let Some(entry) = self.by_tag.get_mut(&tag).filter(|entry| entry.is_runnable != is_runnable) else {
            return;
        };
        entry.is_runnable = is_runnable;
        entry.update_group(&mut self.key_groups, if is_runnable { subtract_blocked } else { add_blocked });
        self.runnable_count = if is_runnable { self.runnable_count + 1 } else { self.runnable_count - 1 };
        if Transaction::peek_sponsor(&entry.bytes).is_some() {
            let TransactionSummary { fee, fee_account, .. } = entry.admission.summary;
            self.sponsored_fees.update_total(
                fee_account,
                fee,
                if is_runnable { u128::add } else { u128::sub },
            );
        }
    }

    /// Returns the fees that precede the transaction `bytes` on its fee account, as a validator counts them.
    /// `own_total` is that of its own sequence, or of its key's temporary sequences.
    fn sum_reserved_fees(&self, bytes: &[u8], summary: &TransactionSummary, own_total: u128) -> u128 {
        let fee_account = summary.fee_account;
        let sponsored_total = self.sponsored_fees.get_total(fee_account);
        let Some(sponsor) = Transaction::peek_sponsor(bytes) else { return own_total + sponsored_total };
        let get_total = |sequence| self.sequence_fees.get_total((sequence, fee_account));
        let others = SequenceId::list_both(sponsor).into_iter().filter(|other| *other != summary.sequence);
        // Both of the other totals have the sequence's runnable transactions.
        others.map(get_total).sum::<u128>()
            + self.key_groups.sum_runnable_fees(sponsor)
            + own_total.max(sponsored_total)
    }
}

pub(crate) struct PendingTable {
    entries: PendingEntries,
    sequences: HashMap<SequenceId, PendingSequence>,
    /// That of the last block whose transactions are removed.
    confirmed_slot: Slot,
    /// That of the latest confirmed block, which may await its execution.
    received_slot: Slot,
    limit: ForwardingLimit,
    capacity: usize,
}

impl PendingTable {
    pub fn new(capacity: usize) -> Self {
        let (sequence_fees, sponsored_fees) = (FeeTotals(HashMap::new()), FeeTotals(HashMap::new()));
        let entries = PendingEntries {
            by_tag: HashMap::new(),
            runnable_count: 0,
            sequence_fees,
            sponsored_fees,
            key_groups: KeyGroups::default(),
        };
        Self {
            entries,
            sequences: HashMap::new(),
            confirmed_slot: Slot::GENESIS,
            received_slot: Slot::GENESIS,
            limit: ForwardingLimit::default(),
            capacity,
        }
    }

    pub fn count_transactions(&self) -> usize {
        self.entries.by_tag.len()
    }

    /// Call it before the transactions of the block in `slot` are removed.
    pub fn start_slot(&mut self, slot: Slot, entry_count: usize) {
        self.confirmed_slot = slot;
        self.limit.start_slot(slot);
        self.limit.record_block(entry_count);
    }

    pub fn record_received_slot(&mut self, slot: Slot) {
        self.received_slot = slot;
    }

    /// Whether further transactions would only queue at the validators.
    pub fn is_congested(&self) -> bool {
        self.entries.runnable_count >= self.limit.get_limit()
    }

    /// Returns the position that a transaction with `summary` would have. Only a validator finds a backlog, by refusing it.
    pub fn find_position(
        &self,
        &TransactionSummary { sequence, nonce, .. }: &TransactionSummary,
    ) -> QueuePosition {
        let fills_gap = |pending: &PendingSequence| {
            nonce >= pending.missing_nonce
                && pending.tags.range(nonce..).next().is_some_and(|(next_nonce, _)| *next_nonce > nonce)
        };
        if self.sequences.get(&sequence).is_some_and(fills_gap) {
            QueuePosition::InGap
        } else {
            QueuePosition::Other
        }
    }

    /// Returns the missing nonce for which a new transaction with `summary` would wait, if its sender has `next_nonce`.
    pub fn find_gap(&self, summary: &TransactionSummary, next_nonce: u64) -> Option<u64> {
        let pending = self.sequences.get(&summary.sequence);
        let has_nonce = |nonce| pending.is_some_and(|pending| pending.tags.contains_key(&nonce));
        let first_nonce = pending.map_or(0, |pending| pending.missing_nonce).max(next_nonce);
        (first_nonce..summary.nonce).find(|nonce| !has_nonce(*nonce)).filter(|_| !has_nonce(summary.nonce))
    }

    /// Adds `admission`, with the state of its sender after the block of `clock`. Returns false if it is pending already.
    pub fn insert_transaction(
        &mut self,
        admission: Admission,
        bytes: Bytes,
        SenderState { nonce: next_nonce, fee_funds }: SenderState,
        clock: BlockClock,
    ) -> Result<bool, Refusal> {
        let (sequence, nonce, tag) =
            (admission.summary.sequence, admission.summary.nonce, compute_tag(&admission.id));
        // The state may be ahead of this table, and its balance already lacks those blocks' fees.
        self.advance_sequence(sequence, next_nonce);
        match self.find_tag(sequence, nonce).map(|tag| self.entries.by_tag[&tag].admission) {
            Some(pending) if pending.id == admission.id => return Ok(false),
            Some(pending) if !pending.summary.expiry.is_due(clock) => {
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
        let TransactionSummary { fee, fee_account, .. } = admission.summary;
        let own_total = pending
            .filter(|pending| pending.tags.range(nonce..).next().is_none())
            .map_or(0, |_| self.entries.sequence_fees.get_total((sequence, fee_account)));
        let is_blocked = nonce > pending.map_or(0, |pending| pending.missing_nonce).max(next_nonce);
        let group = find_group_key(&admission.summary, &bytes)
            .map(|key| self.entries.key_groups.get_usage(sequence.wallet, key));
        // One sequence's nonce gap must not reserve the funds of the others.
        let shared_total =
            group.filter(|_| Transaction::peek_sponsor(&bytes).is_none()).map_or(own_total, |group| {
                group.fee_total - if is_blocked { 0 } else { group.blocked_fee_total }
            });
        let reserved_fees = self.entries.sum_reserved_fees(&bytes, &admission.summary, shared_total);
        let available = u128::from(fee_funds).saturating_sub(reserved_fees) as u64;
        if fee > available {
            // A later state's balance may already lack the fees of other sequences.
            let is_uncertain =
                clock.slot > self.confirmed_slot && own_total + u128::from(fee) <= fee_funds.into();
            return Err(match is_uncertain {
                true => Refusal::Unavailable(OVERLOADED),
                false => Refusal::FeeUnaffordable { fee, available },
            });
        }
        // A large sender may hold as much as remains free outside the last eighth, and transactions behind a nonce gap
        // leave half of the capacity free.
        let held_count = match group {
            Some(group) => group.unit_count - if is_blocked { 0 } else { group.blocked_unit_count },
            None if nonce == next_nonce => 0,
            None => pending.map_or(0, |pending| pending.tags.len()),
        };
        let is_first = nonce == next_nonce && held_count == 0;
        let reserved_count = match held_count {
            count if is_blocked => count + self.capacity / 2,
            count if count <= self.capacity / SMALL_SENDER_DIVISOR => 0,
            count => count.max(self.capacity / 8),
        };
        let occupancy = self.count_transactions();
        let blocked_count = occupancy - self.entries.runnable_count;
        if occupancy + reserved_count >= self.capacity
            || !has_discard_capacity(&bytes, is_first, occupancy, blocked_count, self.capacity)
            || self.entries.by_tag.contains_key(&tag)
        {
            return Err(Refusal::Unavailable(OVERLOADED));
        }
        // The lag of the gateway's executors counts as latency only if its refusals would reduce it.
        let start_slot = match self.limit.has_large_share() {
            true => self.confirmed_slot,
            false => self.confirmed_slot.max(self.received_slot),
        };
        self.entries.insert_entry(tag, admission, bytes, start_slot);
        let pending = self.sequences.entry(sequence).or_default();
        pending.tags.insert(nonce, tag);
        pending.advance_missing_nonce(next_nonce, &mut self.entries);
        Ok(true)
    }

    fn find_tag(&self, sequence: SequenceId, nonce: u64) -> Option<u64> {
        self.sequences.get(&sequence)?.tags.get(&nonce).copied()
    }

    pub fn find_status(&self, id: &TransactionId) -> Option<PendingStatus> {
        let summary = self
            .entries
            .by_tag
            .get(&compute_tag(id))
            .filter(|entry| entry.admission.id == *id)?
            .admission
            .summary;
        let missing_nonce = self.sequences[&summary.sequence].missing_nonce;
        Some(PendingStatus { missing_nonce: (missing_nonce < summary.nonce).then_some(missing_nonce) })
    }

    pub fn record_report(&mut self, tag: u64, report: OutcomeReport) {
        self.entries.by_tag.entry(tag).and_modify(|entry| entry.report = Some(report));
    }

    /// Lowers the heights of the reports that arrived by `time` to `max_height`.
    pub fn limit_report_heights(&mut self, time: Instant, max_height: u64) {
        let reports = self.entries.by_tag.values_mut().filter_map(|entry| entry.report.as_mut());
        for report in reports.filter(|report| report.time <= time) {
            report.height = report.height.min(max_height);
        }
    }

    /// If transactions behind a nonce gap take over half of the capacity, removes the largest backlogs of them down to a
    /// quarter. Returns each backlog in nonce order.
    pub fn remove_excess_blocked(&mut self) -> Vec<Admission> {
        if self.entries.by_tag.len() <= self.capacity / 2 {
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
        let mut reports = Vec::from_iter(self.entries.by_tag.values_mut().filter_map(|entry| {
            let report = entry.report.take_if(|report| report.height <= height)?;
            Some((report.endpoint, entry.admission, entry.bytes.clone()))
        }));
        reports.sort_unstable_by_key(|(_, admission, _)| admission.summary.nonce);
        reports
    }

    /// Removes a transaction that the validators have refused, and its successors, which could only wait for it. Returns
    /// them in nonce order.
    pub fn remove_refused(&mut self, tag: u64) -> Vec<Admission> {
        let Some(entry) = self.entries.by_tag.get(&tag) else { return Vec::new() };
        let TransactionSummary { sequence, nonce, .. } = entry.admission.summary;
        let tags = Vec::from_iter(self.sequences[&sequence].tags.range(nonce..).map(|(_, tag)| *tag));
        tags.into_iter().filter_map(|tag| self.remove_transaction(tag)).collect()
    }

    /// Removes a transaction whose nonce is not consumed.
    pub fn remove_transaction(&mut self, tag: u64) -> Option<Admission> {
        let admission @ Admission { summary, .. } = self.entries.remove_entry(tag)?.admission;
        let pending = self.sequences.get_mut(&summary.sequence).expect("each transaction has its sequence");
        pending.tags.remove(&summary.nonce);
        if summary.nonce < pending.missing_nonce {
            let blocked_tags = pending.tags.range(summary.nonce..pending.missing_nonce);
            blocked_tags.for_each(|(_, tag)| self.entries.set_runnable(*tag, false));
            pending.missing_nonce = summary.nonce;
        }
        if pending.tags.is_empty() {
            self.sequences.remove(&summary.sequence);
        }
        Some(admission)
    }

    /// Removes the transactions of `sequence` below `next_nonce`.
    pub fn advance_sequence(&mut self, sequence: SequenceId, next_nonce: u64) {
        let Some(pending) = self.sequences.get_mut(&sequence) else { return };
        while let Some(first) = pending.tags.first_entry().filter(|first| *first.key() < next_nonce) {
            let entry = self.entries.remove_entry(first.remove()).expect("each tag has its transaction");
            // A block that was received before the admission has executed an earlier copy.
            if let Some(latency_slots) = self.confirmed_slot.0.checked_sub(entry.start_slot.0) {
                self.limit.record_confirmation(latency_slots);
            }
        }
        pending.advance_missing_nonce(next_nonce, &mut self.entries);
        if pending.tags.is_empty() {
            self.sequences.remove(&sequence);
        }
    }

    /// Removes the transactions that have expired by `clock`, and those that were admitted just after their block.
    pub fn remove_ended(&mut self, clock: BlockClock, get_nonce: impl Fn(SequenceId) -> u64) {
        for sequence in Vec::from_iter(self.sequences.keys().copied()) {
            self.advance_sequence(sequence, get_nonce(sequence));
        }
        let expired =
            self.entries.by_tag.iter().filter(|(_, entry)| entry.admission.summary.expiry.is_due(clock));
        for tag in Vec::from_iter(expired.map(|(tag, _)| *tag)) {
            self.remove_transaction(tag);
        }
    }
}

#[cfg(test)]
mod tests {
    use mesa_types::{
        ChainId, Envelope, Instruction, MarketId, ShortList, Signature, TransactionBody, WalletId,
        temporary_sequence::TemporarySequenceId, transaction::Authorization,
    };

    use super::*;

    const SENDER: SenderState = SenderState { nonce: 0, fee_funds: 1 << 20 };

    fn build_admission(wallet: u32, nonce: u64) -> Admission {
        let (sequence, expiry) = (WalletId(wallet).into(), Slot(9).into());
        let summary = TransactionSummary { sequence, nonce, expiry, fee: 1, fee_account: AccountId(0) };
        Admission { id: TransactionId(rand::random()), summary }
    }

    fn build_envelope(admission: &Admission) -> Envelope {
        let TransactionSummary { sequence, nonce, expiry, fee, fee_account } = admission.summary;
        Envelope { wallet: sequence.wallet, nonce, expiry, fee, fee_account }
    }

    fn build_clock(slot: u64) -> BlockClock {
        BlockClock { slot: Slot(slot), time_ms: 0 }
    }

    fn is_table_empty(PendingTable { entries, sequences, .. }: &PendingTable) -> bool {
        let has_no_fee = entries.sequence_fees.0.is_empty() && entries.sponsored_fees.0.is_empty();
        entries.by_tag.is_empty()
            && entries.runnable_count == 0
            && sequences.is_empty()
            && has_no_fee
            && entries.key_groups.is_empty()
    }

    #[test]
    fn a_nonce_has_one_transaction_until_that_ends() {
        let mut table = PendingTable::new(100);
        let [first, rival, second, third] = [0, 0, 1, 2].map(|nonce| build_admission(1, nonce));
        let results = [first, third, first, rival]
            .map(|admission| table.insert_transaction(admission, Bytes::new(), SENDER, build_clock(1)));
        assert_eq!(
            results,
            [Ok(true), Ok(true), Ok(false), Err(Refusal::NonceConflict { nonce: 0, pending_id: first.id })]
        );
        assert_eq!(table.find_status(&third.id), Some(PendingStatus { missing_nonce: Some(1) }));
        table.insert_transaction(second, Bytes::new(), SENDER, build_clock(1)).unwrap();
        assert_eq!(table.insert_transaction(rival, Bytes::new(), SENDER, build_clock(9)), Ok(true));
        assert_eq!(table.find_status(&third.id), Some(PendingStatus { missing_nonce: None }));
        table.remove_ended(build_clock(8), |_| 2);
        assert_eq!((table.count_transactions(), table.find_status(&second.id)), (1, None));
        table.remove_ended(build_clock(9), |_| 2);
        assert!(is_table_empty(&table));
    }

    #[test]
    fn execution_lag_limits_only_a_gateway_with_a_large_share() {
        for (block_entry_count, expected) in [(200, true), (2_000, false)] {
            let (mut table, mut slot) = (PendingTable::new(100_000), 0);
            // Each slot has 200 admissions, which the chain confirms 5 slots later.
            for received_slot in 1..150 {
                table.record_received_slot(Slot(received_slot));
                for index in 0..200 {
                    let admission = build_admission(200 * received_slot as u32 + index, 0);
                    table.insert_transaction(admission, Bytes::new(), SENDER, BlockClock::default()).unwrap();
                }
                // The executors pause for 20 slots, and then keep that lag.
                if !(100..120).contains(&received_slot) {
                    slot += 1;
                    table.start_slot(Slot(slot), block_entry_count);
                    for index in (0..200).filter(|_| slot > 5) {
                        table.advance_sequence(WalletId(200 * (slot as u32 - 5) + index).into(), 1);
                    }
                }
            }
            assert_eq!(table.is_congested(), expected, "block_entry_count is {block_entry_count}");
        }
    }

    #[test]
    fn refusal_removes_the_successors_and_leaves_a_gap() {
        let (mut table, admissions) =
            (PendingTable::new(100), [0, 1, 2, 3].map(|nonce| build_admission(1, nonce)));
        for admission in &admissions[..3] {
            assert_eq!(table.find_gap(&admission.summary, 0), None);
            table.insert_transaction(*admission, Bytes::new(), SENDER, BlockClock::default()).unwrap();
        }
        assert_eq!(table.remove_refused(compute_tag(&admissions[1].id)), admissions[1..3]);
        assert_eq!(
            admissions.map(|admission| table.find_gap(&admission.summary, 0)),
            [None, None, Some(1), Some(1)]
        );
        assert_eq!((table.find_gap(&admissions[3].summary, 3), table.count_transactions()), (None, 1));
    }

    #[test]
    fn a_sender_without_the_fee_takes_no_capacity() {
        let (mut table, sender) = (PendingTable::new(100), SenderState { fee_funds: 0, ..SENDER });
        let result = table.insert_transaction(build_admission(1, 0), Bytes::new(), sender, build_clock(1));
        assert_eq!(result, Err(Refusal::FeeUnaffordable { fee: 1, available: 0 }));
        assert_eq!(table.count_transactions(), 0);
    }

    #[test]
    fn a_report_is_false_if_its_block_leaves_the_transaction_pending() {
        let (mut table, admissions) =
            (PendingTable::new(100), [1, 2].map(|wallet| build_admission(wallet, 0)));
        for (endpoint, admission) in admissions.into_iter().enumerate() {
            table.insert_transaction(admission, "bytes".into(), SENDER, build_clock(1)).unwrap();
            table.record_report(
                compute_tag(&admission.id),
                OutcomeReport { endpoint, height: 5, time: Instant::now() },
            );
        }
        assert_eq!(table.take_false_reports(4), []);
        table.advance_sequence(admissions[0].summary.sequence, 1);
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
                drop(table.insert_transaction(build_flood(index), Bytes::new(), SENDER, build_clock(1)))
            });
            assert_eq!(table.count_transactions(), 50);
            assert_eq!(
                table.insert_transaction(build_admission(200, 0), Bytes::new(), SENDER, build_clock(1)),
                Ok(true)
            );
        }
    }

    #[test]
    fn the_funds_must_cover_the_fees_of_all_pending_transactions() {
        let mut table = PendingTable::new(100);
        let mut insert_transaction = |nonce, next_nonce, fee_funds| {
            let sender = SenderState { nonce: next_nonce, fee_funds };
            table.insert_transaction(build_admission(1, nonce), Bytes::new(), sender, build_clock(1))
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

    /// Inserts `nonce` of the temporary sequence `number` of wallet 1, whose deadline is at 50 ms.
    fn insert_temporary(
        table: &mut PendingTable,
        number: u64,
        nonce: u64,
        fee_funds: u64,
    ) -> Result<bool, Refusal> {
        let envelope = build_envelope(&build_admission(1, nonce));
        let mut body = TransactionBody::new(envelope, ShortList::default(), Instruction::Noop);
        body.set_deadline(u64::MAX).sequence = Some(TemporarySequenceId { number, deadline_ms: 50 });
        let authorization = Authorization { public_key: PublicKey::ZERO, signature: Signature::ZERO };
        let (id, bytes) = body.encode_signed(&ChainId::ZERO, |_, _| authorization);
        let admission = Admission { id, summary: TransactionSummary::peek(&bytes).unwrap() };
        table.insert_transaction(admission, bytes.into(), SenderState { nonce: 0, fee_funds }, build_clock(0))
    }

    #[test]
    fn temporary_sequences_of_one_key_share_its_funds_but_not_their_nonce_gaps() {
        let mut table = PendingTable::new(100);
        let results = [(0, 1), (0, 2), (1, 1), (1, 0), (2, 0), (3, 0)]
            .map(|(number, nonce)| insert_temporary(&mut table, number, nonce, 2).is_ok());
        assert_eq!(results, [true, true, false, true, true, false]);
        let sender = SenderState { nonce: 0, fee_funds: 2 };
        assert_eq!(
            table.insert_transaction(build_admission(1, 0), Bytes::new(), sender, build_clock(0)),
            Ok(true)
        );
        table.remove_ended(BlockClock { slot: Slot(1_000), time_ms: 49 }, |_| 0);
        assert_eq!(table.count_transactions(), 4);
        table.remove_ended(BlockClock { slot: Slot(1_001), time_ms: 50 }, |_| 0);
        assert!(is_table_empty(&table));
    }

    #[test]
    fn temporary_sequences_of_one_key_take_at_most_half_of_the_capacity() {
        let mut table = PendingTable::new(100);
        (0..100).for_each(|number| drop(insert_temporary(&mut table, number, 0, u64::MAX)));
        assert_eq!(table.count_transactions(), 50);
    }

    /// Inserts a transaction of `wallet` whose fee wallet 9 pays from 2 available units, in the state at `slot`.
    fn insert_sponsored(
        table: &mut PendingTable,
        wallet: u32,
        nonce: u64,
        slot: u64,
    ) -> Result<bool, Refusal> {
        let (mut admission, sponsor) = (build_admission(wallet, nonce), WalletId(9));
        admission.summary.fee_account = AccountId(9);
        let cosigners = ShortList::try_from_iter((wallet != sponsor.0).then_some(sponsor)).unwrap();
        let mut body = TransactionBody::new(build_envelope(&admission), cosigners, Instruction::Noop);
        body.is_sponsored = wallet != sponsor.0;
        let sender = SenderState { nonce: 0, fee_funds: 2 };
        table.insert_transaction(admission, body.encode().into(), sender, build_clock(slot))
    }

    #[test]
    fn a_sponsors_funds_must_cover_its_own_fees_and_those_of_all_senders() {
        let refusal = Err(Refusal::FeeUnaffordable { fee: 1, available: 0 });
        for wallets in [[1, 2, 3], [1, 2, 9], [9, 1, 2]] {
            let mut table = PendingTable::new(100);
            let results = wallets.map(|wallet| insert_sponsored(&mut table, wallet, 0, 0));
            assert_eq!(results, [Ok(true), Ok(true), refusal.clone()], "{wallets:?}");
            // The balance of a later state may already lack the other senders' fees.
            assert_eq!(insert_sponsored(&mut table, wallets[2], 0, 8), Err(Refusal::Unavailable(OVERLOADED)));
            table.advance_sequence(WalletId(1).into(), 1);
            assert_eq!(insert_sponsored(&mut table, wallets[2], 0, 0), Ok(true));
            table.remove_ended(build_clock(9), |_| 0);
            assert!(is_table_empty(&table), "{wallets:?}");
        }
    }

    #[test]
    fn a_blocked_sponsored_transaction_reserves_no_funds_of_other_senders() {
        let mut table = PendingTable::new(100);
        let insert_first = |table: &mut PendingTable, wallet| insert_sponsored(table, wallet, 0, 0).is_ok();
        assert_eq!([1, 2].map(|nonce| insert_sponsored(&mut table, 1, nonce, 0)), [Ok(true), Ok(true)]);
        assert!(insert_first(&mut table, 2));
        let filler = build_admission(1, 0);
        table.insert_transaction(filler, Bytes::new(), SENDER, build_clock(0)).unwrap();
        assert!(!insert_first(&mut table, 3));
        table.remove_transaction(compute_tag(&filler.id));
        assert!(insert_first(&mut table, 3));
        // Another node has sent nonces 0 and 1.
        table.advance_sequence(WalletId(1).into(), 2);
        table.advance_sequence(WalletId(2).into(), 1);
        assert!(!insert_first(&mut table, 4));
        table.remove_ended(build_clock(9), |_| 0);
        assert!(is_table_empty(&table));
    }

    #[test]
    fn a_sponsor_and_its_sender_each_have_their_own_fee_total() {
        let (mut table, sender) = (PendingTable::new(100), SenderState { fee_funds: 2, ..SENDER });
        let results = [(0, 0), (1, 9), (2, 9), (3, 9), (3, 0)].map(|(nonce, fee_account)| {
            let mut admission = build_admission(1, nonce);
            admission.summary.fee_account = AccountId(fee_account);
            table.insert_transaction(admission, Bytes::new(), sender, build_clock(1)).is_ok()
        });
        assert_eq!(results, [true, true, true, false, true]);
    }

    /// Fills `table` with runnable backlogs of 100 transactions, from wallet 0 on. Returns the tags of the first ones.
    fn insert_backlogs(table: &mut PendingTable, wallet_count: u32) -> Vec<u64> {
        let admissions =
            (0..wallet_count).flat_map(|wallet| (0..100).map(move |nonce| build_admission(wallet, nonce)));
        let admitted = admissions.filter(|admission| {
            table.insert_transaction(*admission, Bytes::new(), SENDER, build_clock(1)).is_ok()
        });
        admitted
            .filter(|admission| admission.summary.nonce == 0)
            .map(|admission| compute_tag(&admission.id))
            .collect()
    }

    #[test]
    fn large_senders_leave_a_reserve_to_small_ones() {
        let mut table = PendingTable::new(8_192);
        insert_backlogs(&mut table, 100);
        for nonce in 0..5 {
            let result =
                table.insert_transaction(build_admission(100, nonce), Bytes::new(), SENDER, build_clock(1));
            assert_eq!(result, Ok(true), "nonce {nonce}");
        }
    }

    /// Offers `nonce_count` atomic batches with a discard cost for each of `wallets`.
    fn insert_orders(table: &mut PendingTable, wallets: std::ops::Range<u32>, nonce_count: u64) {
        let cancellation = Instruction::ReplaceQuotes { market: MarketId(0), quotes: ShortList::default() };
        let batch = Instruction::build_atomic_batch([cancellation]).unwrap();
        for (wallet, nonce) in wallets.flat_map(|wallet| (0..nonce_count).map(move |nonce| (wallet, nonce))) {
            let admission = build_admission(wallet, nonce);
            let body = TransactionBody::new(build_envelope(&admission), ShortList::default(), batch.clone());
            let (_, bytes) = body.encode_signed(&ChainId([0; 32]), |_, _| Authorization {
                public_key: PublicKey::ZERO,
                signature: Signature([0; 64]),
            });
            table.insert_transaction(admission, bytes.into(), SENDER, build_clock(1)).ok();
        }
    }

    #[test]
    fn blocked_transactions_leave_capacity_to_orders_with_a_discard_cost() {
        let mut table = PendingTable::new(8_192);
        for wallet in 0..4_096 {
            table
                .insert_transaction(build_admission(wallet, 1), Bytes::new(), SENDER, build_clock(1))
                .unwrap();
        }
        for (wallets, expected_count) in [(5_000..5_001, 4_096 + 20), (6_000..9_000, 6_144)] {
            insert_orders(&mut table, wallets, 20);
            assert_eq!(table.count_transactions(), expected_count);
        }
    }

    #[test]
    fn orders_with_a_discard_cost_leave_capacity_to_payments() {
        let mut table = PendingTable::new(8_192);
        for (wallets, nonce_count, expected_count) in [(0..1_100, 4, 4_096 + 76), (2_000..9_000, 1, 6_144)] {
            insert_orders(&mut table, wallets, nonce_count);
            assert_eq!(table.count_transactions(), expected_count);
        }
        assert_eq!(
            table.insert_transaction(build_admission(9_000, 0), Bytes::new(), SENDER, build_clock(1)),
            Ok(true)
        );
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
        assert!(removed.iter().all(|admission| admission.summary.sequence.wallet != WalletId(6)));
    }

    #[test]
    fn a_distant_report_is_false_only_at_the_limit_of_a_later_time() {
        let (mut table, admission, time) = (PendingTable::new(100), build_admission(1, 0), Instant::now());
        table.insert_transaction(admission, Bytes::new(), SENDER, build_clock(1)).unwrap();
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
