//! A validator's disk: one append-only log with an unsynced tail, and a snapshot.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use mesa_consensus::{Proposal, Protocol, SafetyState};
use mesa_replica::LogEntry;
use mesa_types::{BlockHeader, BlockId};
use rustc_hash::FxHashMap;

use crate::ledger::LedgerState;

fn get_entry_height(entry: &LogEntry) -> u64 {
    match entry {
        LogEntry::Proposal(proposal) => proposal.block.get_header().height,
        LogEntry::Confirmation { height, .. } => *height,
        LogEntry::SafetyState(_) => 0,
    }
}

/// A finalized state with the headers that restoring from it needs, newest first.
#[derive(Clone)]
pub(crate) struct Snapshot {
    pub state: LedgerState,
    pub headers: Vec<BlockHeader>,
}

#[derive(Clone)]
pub(crate) struct Disk {
    /// Holds the stored set proofs.
    pub protocol: Arc<Protocol>,
    pub safety_state: Option<SafetyState>,
    pub snapshot: Snapshot,
    pub first_stored_height: u64,
    /// The synced blocks and confirmations above the snapshot, in log order.
    pub records: Vec<LogEntry>,
    /// The synced blocks that are not known to be finalized.
    unfinalized: FxHashMap<BlockId, Proposal>,
    finalized: BTreeMap<u64, Proposal>,
    unsynced: VecDeque<LogEntry>,
    synced_count: u64,
}

impl Disk {
    pub fn new(
        protocol: Arc<Protocol>,
        genesis_state: LedgerState,
        safety_state: Option<SafetyState>,
    ) -> Self {
        Self {
            protocol,
            safety_state,
            snapshot: Snapshot { state: genesis_state, headers: Vec::new() },
            first_stored_height: 1,
            records: Vec::new(),
            unfinalized: FxHashMap::default(),
            finalized: BTreeMap::new(),
            unsynced: VecDeque::new(),
            synced_count: 0,
        }
    }

    pub fn append_record(&mut self, record: LogEntry) {
        self.unsynced.push_back(record);
    }

    pub fn get_length(&self) -> u64 {
        self.synced_count + self.unsynced.len() as u64
    }

    pub fn get_synced_length(&self) -> u64 {
        self.synced_count
    }

    pub fn sync_up_to(&mut self, length: u64) {
        while self.synced_count < length
            && let Some(record) = self.unsynced.pop_front()
        {
            self.synced_count += 1;
            match record {
                LogEntry::SafetyState(state) => self.safety_state = Some(*state),
                record => {
                    if let LogEntry::Proposal(proposal) = &record {
                        self.unfinalized.insert(proposal.block.get_id(), proposal.clone());
                    }
                    self.records.push(record);
                }
            }
        }
    }

    /// Keeps `length` records. A torn record fails its checksum, so it is the same as a missing one.
    pub fn truncate(&mut self, length: u64) {
        self.sync_up_to(length);
        self.unsynced.clear();
    }

    pub fn is_durable(&self, block_id: BlockId) -> bool {
        self.unfinalized.contains_key(&block_id)
            || self.finalized.values().rev().any(|proposal| proposal.block.get_id() == block_id)
    }

    /// Indexes a finalized block by height.
    pub fn index_finalized(&mut self, block_id: BlockId) {
        let unsynced = self.unsynced.iter().find_map(|record| match record {
            LogEntry::Proposal(proposal) if proposal.block.get_id() == block_id => Some(proposal),
            _ => None,
        });
        if let Some(proposal) = self.unfinalized.get(&block_id).or(unsynced) {
            self.finalized.insert(proposal.block.get_header().height, proposal.clone());
        }
    }

    pub fn read_finalized(&self, height: u64) -> Option<&Proposal> {
        self.finalized.get(&height)
    }

    /// Syncs the log, replaces the snapshot, and deletes the blocks below `first_stored_height`.
    pub fn install_snapshot(&mut self, snapshot: Snapshot, first_stored_height: u64) {
        self.sync_up_to(self.get_length());
        let height = snapshot.state.height;
        self.records.retain(|record| get_entry_height(record) > height);
        self.unfinalized.retain(|_, proposal| proposal.block.get_header().height > height);
        self.first_stored_height = self.first_stored_height.max(first_stored_height);
        self.finalized = self.finalized.split_off(&self.first_stored_height);
        self.snapshot = snapshot;
    }
}
