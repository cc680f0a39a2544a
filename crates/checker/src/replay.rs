//! The order of the clients' transactions according to the history, and the model's state after each block.

use std::collections::{BTreeMap, HashMap, HashSet};

use mesa_api::{EventInfo, OrderUpdate, Receipt, TransactionRecord, TransactionStatus};
use mesa_types::{Slot, TransactionId, WalletId};

use crate::model::{MAX_MODEL_RULES_VERSION, State};
use crate::observations::{Observations, Source};

/// A block that changed the clients' state.
pub struct ReplayedBlock<'a> {
    /// The reported records in block order, each with the model's receipt.
    pub transactions: Vec<(&'a TransactionRecord, Receipt)>,
    /// The clients' events of the block receipt.
    pub end_events: Vec<EventInfo>,
    pub order_updates: Vec<(WalletId, OrderUpdate)>,
    pub state: State,
}

/// The rules versions of the headers in the history, by height.
pub struct RulesVersions(BTreeMap<u64, u8>);

impl RulesVersions {
    /// Returns the version at `height` if the nearest headers on both sides agree, because it never falls.
    pub fn find_version(&self, height: u64) -> Option<u8> {
        let (_, lower) = self.0.range(..=height).next_back()?;
        let (_, upper) = self.0.range(height..).next()?;
        (lower == upper).then_some(*lower)
    }
}

pub struct Replay<'a> {
    /// The authoritative record of each executed transaction: the audit's, or else one at the highest commitment.
    pub records: HashMap<TransactionId, (Source, &'a TransactionRecord)>,
    /// By height. The first is the initial state.
    pub blocks: BTreeMap<u64, ReplayedBlock<'a>>,
    /// The history determines the state up to this height. It is `u64::MAX` after a complete audit.
    pub complete_height: u64,
    pub rules_versions: RulesVersions,
}

impl<'a> Replay<'a> {
    pub fn new(observations: &'a Observations) -> Self {
        let records = select_records(observations);
        let mut records_by_height = BTreeMap::<u64, Vec<&TransactionRecord>>::new();
        records
            .values()
            .for_each(|(_, record)| records_by_height.entry(record.height).or_default().push(record));
        let mut slots = HashMap::<u64, Slot>::new();
        for (_, context) in observations.list_contexts() {
            slots.entry(context.height).or_insert(context.slot);
        }
        let (mut height, mut state) = (observations.header.initial_height, State::new(&observations.header));
        let initial_block = ReplayedBlock {
            transactions: Vec::new(),
            end_events: Vec::new(),
            order_updates: Vec::new(),
            state: state.clone(),
        };
        let mut blocks = BTreeMap::from([(height, initial_block)]);
        let headers = observations.list_headers().into_iter();
        let rules_versions =
            RulesVersions(headers.map(|(_, header)| (header.height, header.rules_version)).collect());
        while let Some(&slot) = slots.get(&(height + 1)) {
            let is_due = |state: &State| state.find_next_due_slot().is_some_and(|due_slot| due_slot <= slot);
            match rules_versions.find_version(height + 1) {
                Some(version @ 1..=MAX_MODEL_RULES_VERSION) => state.rules_version = version,
                _ if is_due(&state) || records_by_height.contains_key(&(height + 1)) => break,
                _ => {}
            }
            height += 1;
            state.height = height;
            let mut block_records = records_by_height.remove(&height).unwrap_or_default();
            block_records.sort_by_key(|record| (record.entry_index, record.receipt.id));
            let execute_record = |record: &'a TransactionRecord| {
                let body = &observations.transactions.get(&record.receipt.id)?.body;
                Some((record, state.execute_transaction(record.receipt.id, body, slot)))
            };
            let transactions: Vec<_> = block_records.into_iter().filter_map(execute_record).collect();
            if is_due(&state) || !transactions.is_empty() {
                let end_events = state.end_block(slot);
                let (order_updates, state) = (std::mem::take(&mut state.order_updates), state.clone());
                blocks.insert(height, ReplayedBlock { transactions, end_events, order_updates, state });
            }
        }
        let is_final_state = records_by_height.is_empty() && state.find_next_due_slot().is_none();
        let followed_height = if is_final_state { u64::MAX } else { height };
        let complete_height = followed_height.min(find_unresolved_height(observations, &records));
        Self { records, blocks, complete_height, rules_versions }
    }

    /// Returns the state after the block at `height`, if the history determines it.
    pub fn get_state(&self, height: u64) -> Option<&State> {
        let (_, block) = self.blocks.range(..=height).next_back()?;
        (height <= self.complete_height).then_some(&block.state)
    }

    pub fn find_record(&self, id: &TransactionId) -> Option<&'a TransactionRecord> {
        self.records.get(id).map(|(_, record)| *record)
    }

    /// Lists the authoritative records in chain order.
    pub fn list_ordered_records(&self) -> Vec<(Source, &'a TransactionRecord)> {
        let mut records: Vec<_> = self.records.values().copied().collect();
        records.sort_by_key(|(source, record)| (record.height, record.entry_index, source.line_number));
        records
    }
}

/// Whether two records describe one execution. The commitment may differ.
pub fn is_same_execution(first: &TransactionRecord, second: &TransactionRecord) -> bool {
    *first == TransactionRecord { commitment: first.commitment, ..second.clone() }
}

fn select_records(observations: &Observations) -> HashMap<TransactionId, (Source, &TransactionRecord)> {
    let mut records = HashMap::<_, (Source, &TransactionRecord)>::new();
    for (source, record) in observations.list_records() {
        let selected = records.entry(record.receipt.id).or_insert((source, record));
        if record.commitment > selected.1.commitment {
            *selected = (source, record);
        }
    }
    for call in observations.calls.iter().filter(|call| call.is_audit) {
        for (id, status) in call.list_statuses() {
            match status {
                TransactionStatus::Executed(record) => records.insert(id, (call.source, record)),
                _ => records.remove(&id),
            };
        }
    }
    records
}

/// Returns the highest height that no transaction with an unknown outcome can have changed.
fn find_unresolved_height(
    observations: &Observations,
    records: &HashMap<TransactionId, (Source, &TransactionRecord)>,
) -> u64 {
    let consumed_nonces: HashSet<_> =
        records.values().map(|(_, record)| (record.wallet, record.nonce)).collect();
    let unresolved = observations.transactions.values().filter(|transaction| {
        let envelope = transaction.body.envelope;
        transaction.defect.is_none()
            && !consumed_nonces.contains(&(Some(envelope.wallet), Some(envelope.nonce)))
    });
    unresolved.map(|transaction| transaction.prior_height).min().unwrap_or(u64::MAX)
}
