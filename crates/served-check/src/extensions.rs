//! The reference's copy of the limits, the temporary sequences, and the payment logs without their records.

use std::collections::{BTreeMap, VecDeque};

use bytemuck::{Pod, pod_read_unaligned};
use foldhash::HashMap;
use mesa_api::{LimitsInfo, PaymentLogInfo, PositionInfo, RpcError};
use mesa_auditor::records::{Limits, PaymentLog, PaymentPage, PaymentRecord, TemporarySequence};
use mesa_auditor::{Auditor, BlockResult, Table};
use serde_json::json;

use crate::block::AuditedBlock;
use crate::reference::Reference;
use crate::verdict::{CheckResult, Failure, compare_json, ensure_correct};

/// The last nonces of this many removed sequences are kept, so that an expiry needs no history.
const MAX_REMOVED_SEQUENCES: usize = 1 << 19;
const LOG_SUBJECT: &str = "a payment log";

/// A wallet and a sequence's name.
type SequenceKey = (u32, [u8; 16]);
/// A wallet and a page's `first_index`.
type PageKey = (u32, u64);
type ChainValue = [u8; 20];

#[derive(Clone, Copy)]
pub(crate) struct SequenceState {
    pub nonce: u64,
    is_removed: bool,
}

/// What one block has written.
#[derive(Default)]
pub(crate) struct ExtensionChanges {
    limits: Option<Limits>,
    sequences: HashMap<SequenceKey, SequenceState>,
    /// Each with its deadline.
    removed_sequences: Vec<(SequenceKey, u64)>,
    logs: HashMap<u32, PaymentLog>,
    /// `None` is an evicted page.
    pages: HashMap<PageKey, Option<ChainValue>>,
}

fn key_sequence(record: &TemporarySequence, is_removed: bool) -> Option<(SequenceKey, SequenceState)> {
    let state = SequenceState { nonce: record.get_nonce(), is_removed };
    (state.nonce > 0).then_some(((record.wallet, record.name), state))
}

fn key_page(page: &PaymentPage) -> Option<PageKey> {
    (page.status == PaymentPage::USED).then(|| (page.wallet, page.get_first_index()))
}

impl ExtensionChanges {
    pub fn new(result: &BlockResult) -> Self {
        let mut this = Self::default();
        for changes in result.iter_changes() {
            let records = changes.iter_records().map(|(_, before, after)| (before, after));
            match changes.table {
                Table::Limits => this.limits = records.last().map(|(_, after)| pod_read_unaligned(after)),
                Table::TemporarySequences => records.for_each(|(before, after)| {
                    let [before, after] = [before, after].map(pod_read_unaligned::<TemporarySequence>);
                    if let Some((key, state)) = key_sequence(&before, true).filter(|_| after.get_nonce() == 0)
                    {
                        this.sequences.insert(key, state);
                        this.removed_sequences.push((key, before.get_deadline_ms()));
                    }
                    this.sequences.extend(key_sequence(&after, false));
                }),
                Table::PaymentLogs => this.logs.extend(
                    records
                        .map(|(_, after)| pod_read_unaligned(after))
                        .map(|log: PaymentLog| (log.wallet, log)),
                ),
                Table::PaymentPages => records.for_each(|(before, after)| {
                    let [before, after] = [before, after].map(pod_read_unaligned::<PaymentPage>);
                    this.pages.extend(key_page(&before).map(|key| (key, None)));
                    this.pages.extend(key_page(&after).map(|key| (key, Some(after.chain_value))));
                }),
                _ => {}
            }
        }
        this
    }
}

/// The tables after the reference's base. B-trees grow without a pause.
pub(crate) struct ExtensionTables {
    /// The block's time, unless it is the first head.
    time_ms: Option<u64>,
    limits: Limits,
    sequences: BTreeMap<SequenceKey, SequenceState>,
    removed_sequences: VecDeque<(SequenceKey, u64)>,
    /// `sequences` has every sequence with a later deadline. It is unknown until a block follows the first head.
    complete_after_ms: Option<u64>,
    logs: BTreeMap<u32, PaymentLog>,
    pages: BTreeMap<PageKey, ChainValue>,
}

fn map_records<R: Pod, K: Ord, V>(
    auditor: &Auditor,
    table: Table,
    map: fn(R) -> Option<(K, V)>,
) -> BTreeMap<K, V> {
    auditor
        .get_table_bytes(table)
        .chunks_exact(size_of::<R>())
        .map(pod_read_unaligned)
        .filter_map(map)
        .collect()
}

impl ExtensionTables {
    pub fn new(auditor: &Auditor) -> Self {
        Self {
            time_ms: None,
            limits: auditor.get_limits(),
            sequences: map_records(auditor, Table::TemporarySequences, |record| key_sequence(&record, false)),
            removed_sequences: VecDeque::new(),
            complete_after_ms: None,
            logs: map_records(auditor, Table::PaymentLogs, |log: PaymentLog| Some((log.wallet, log))),
            pages: map_records(auditor, Table::PaymentPages, |page| {
                Some((key_page(&page)?, page.chain_value))
            }),
        }
    }

    pub fn apply_block(&mut self, block: &AuditedBlock) {
        let changes = block.get_extension_changes();
        self.time_ms = Some(block.header.timestamp_ms);
        self.limits = changes.limits.unwrap_or(self.limits);
        self.sequences.extend(&changes.sequences);
        self.removed_sequences.extend(&changes.removed_sequences);
        let complete_after_ms = self.complete_after_ms.get_or_insert(block.header.timestamp_ms);
        let excess_count = self.removed_sequences.len().saturating_sub(MAX_REMOVED_SEQUENCES);
        for (key, deadline_ms) in self.removed_sequences.drain(..excess_count) {
            self.sequences.remove(&key);
            *complete_after_ms = deadline_ms.max(*complete_after_ms);
        }
        self.logs.extend(&changes.logs);
        for (key, chain_value) in &changes.pages {
            match chain_value {
                Some(chain_value) => self.pages.insert(*key, *chain_value),
                None => self.pages.remove(key),
            };
        }
    }
}

/// The auditor's chain value at one index of a payment log.
pub struct AuditedPosition {
    index: u64,
    chain_value: ChainValue,
}

impl Reference {
    /// Returns the time of the block at `height`, unless that is the first head.
    pub(crate) fn find_block_time(&self, height: u64) -> CheckResult<Option<u64>> {
        self.find_extension(height, |block| Some(Some(block.header.timestamp_ms)), |base| base.time_ms)
    }

    /// Returns a sequence that exists at `height`, or that was removed recently.
    pub(crate) fn find_sequence(&self, height: u64, key: SequenceKey) -> CheckResult<Option<SequenceState>> {
        self.find_extension(
            height,
            |block| block.get_extension_changes().sequences.get(&key).copied().map(Some),
            |base| base.sequences.get(&key).copied(),
        )
    }

    /// Whether an earlier [`Self::find_sequence`] has found every opened sequence whose deadline is at least `deadline_ms`.
    pub(crate) fn has_all_sequences(&self, deadline_ms: u64) -> bool {
        // While the base is the first head, the next block is retained.
        let next_time_ms = self.find_block(self.get_base_height() + 1).map(|block| block.header.timestamp_ms);
        self.read_base_extensions(|base| base.complete_after_ms)
            .or(next_time_ms)
            .is_some_and(|time_ms| time_ms < deadline_ms)
    }

    /// Checks the next nonce of a temporary sequence at `height`. `None` says that it has no record.
    pub fn check_temporary_nonce(
        &self,
        height: u64,
        wallet: u32,
        name: [u8; 16],
        actual: Option<u64>,
    ) -> Result<(), RpcError> {
        self.run_check("a nonce", || {
            let state = self.find_sequence(height, (wallet, name))?;
            let expected = state.filter(|state| !state.is_removed).map(|state| state.nonce);
            ensure_correct!(
                actual == expected,
                "sequence {} of wallet {wallet} at height {height} has nonce {actual:?}, expected {expected:?}",
                hex::encode(name)
            );
            Ok(())
        })
    }

    /// Checks the limits record in `actual`.
    pub fn check_limits(&self, height: u64, actual: &LimitsInfo) -> Result<(), RpcError> {
        self.run_check("a limit", || {
            let Limits { number, capacity, is_opening_restricted, .. } = self.find_extension(
                height,
                |block| block.get_extension_changes().limits,
                |base| base.limits,
            )?;
            let expected = json!({"number": number, "isOpeningRestricted": is_opening_restricted != 0,
                "maxWallets": capacity.max_wallets, "maxAccounts": capacity.max_accounts,
                "maxPolicies": capacity.max_policies, "maxPaymentLogs": capacity.max_payment_logs,
                "maxPaymentPages": capacity.max_payment_pages, "maxSeats": capacity.max_seats});
            compare_json("the limits", &json!(actual), &expected)
        })
    }

    fn find_payment_log(&self, height: u64, wallet: u32) -> CheckResult<Option<PaymentLog>> {
        self.find_extension(
            height,
            |block| block.get_extension_changes().logs.get(&wallet).copied().map(Some),
            |base| base.logs.get(&wallet).copied(),
        )
    }

    /// `index` must be the end of `log`, or the start of one of its pages.
    fn find_chain_value(&self, height: u64, log: &PaymentLog, index: u64) -> CheckResult<ChainValue> {
        if index == log.length {
            return Ok(log.chain_value);
        }
        let key = (log.wallet, index);
        let chain_value = self.find_extension(
            height,
            |block| block.get_extension_changes().pages.get(&key).copied(),
            |base| base.pages.get(&key).copied(),
        )?;
        chain_value
            .ok_or_else(|| Failure::Wrong(format!("a page starts at index {index}, expected one of {log:?}")))
    }

    /// Checks the payment log of `wallet` at `height`.
    pub fn check_payment_log(
        &self,
        height: u64,
        wallet: u32,
        actual: Option<&PaymentLogInfo>,
    ) -> Result<(), RpcError> {
        self.run_check(LOG_SUBJECT, || {
            let encode_log = |log: PaymentLog| {
                let first_value = self.find_chain_value(height, &log, log.first_index)?;
                Ok(json!({"pageCount": log.page_count, "deposit": log.deposit.to_string(),
                    "first": {"index": log.first_index, "chainValue": hex::encode(first_value)},
                    "end": {"index": log.length, "chainValue": hex::encode(log.chain_value)}}))
            };
            let expected = self.find_payment_log(height, wallet)?.map(encode_log).transpose()?;
            compare_json("the log", &json!(actual), &expected.into())
        })
    }

    /// Returns the position at `index`, which is a page's start or the end of the log of `wallet` at `height`.
    pub fn audit_position(&self, height: u64, wallet: u32, index: u64) -> Result<AuditedPosition, RpcError> {
        self.run_check(LOG_SUBJECT, || {
            let log = self.find_payment_log(height, wallet)?;
            let log =
                log.ok_or_else(|| Failure::Wrong(format!("wallet {wallet} has records, expected no log")))?;
            Ok(AuditedPosition { index, chain_value: self.find_chain_value(height, &log, index)? })
        })
    }

    /// Checks that the encoded `records` lead from `start` to `end`.
    pub fn check_payment_chain(
        &self,
        start: PositionInfo,
        records: &[u8],
        end: &AuditedPosition,
    ) -> Result<(), RpcError> {
        self.run_check("a payment record", || {
            let records = records.chunks(size_of::<PaymentRecord>()).map(pod_read_unaligned::<PaymentRecord>);
            let end_index = start.index + records.len() as u64;
            let chain_value = records.fold(start.chain_value.0, |value, record| record.advance_chain(&value));
            ensure_correct!(
                (end_index, chain_value) == (end.index, end.chain_value),
                "the records from {start:?} lead to {} at index {end_index}, expected {} at index {}",
                hex::encode(chain_value),
                hex::encode(end.chain_value),
                end.index
            );
            Ok(())
        })
    }
}
