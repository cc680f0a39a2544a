//! Runs blocks of the linked chain through both executors, and adds their results to the index.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use crossbeam_channel::{Receiver, bounded};
use mesa_guard::{Guard, GuardConfig, GuardEvent, SharedState, StartError};
use mesa_ledger::TreeLoader;
use mesa_node::store::verify_snapshot_file;
use mesa_storage::salvage::Content;
use mesa_storage::{PackedSnapshot, RecordObserver, SnapshotHeader, StorageError};
use mesa_types::block::MAX_SUPPORTED_RULES_VERSION;
use mesa_types::state::{Account, Wallet};
use mesa_types::{BlockId, ExecutedBlock, Genesis, GenesisValidators, ScheduledSet, ValidatorSet};

use crate::index::{ChainEntry, Index};
use crate::scan::SnapshotFile;

const MAX_RUNNING_BLOCKS: usize = 32;
/// A block causes at most a veto, a settlement and a result, so the guard never waits for the receiver.
const EVENT_CAPACITY: usize = 4 * MAX_RUNNING_BLOCKS;

pub(crate) struct Replayer<'a> {
    pub index: &'a Index,
    pub genesis: &'a Genesis,
    pub incident_directory: &'a Path,
}

pub(crate) struct Replay {
    /// The state after the last executed block.
    pub state: PackedSnapshot,
    /// The snapshot's validator set, and those that the blocks scheduled.
    pub sets: Vec<ValidatorSet>,
    /// The latter, each with the height of its block.
    pub scheduled_sets: Vec<(u64, Arc<ScheduledSet>)>,
    /// The number of wallets, by the height from which it applies.
    pub wallet_counts: BTreeMap<u64, u32>,
    /// The block that ended the replay, and why.
    pub failure: Option<(BlockId, String)>,
}

impl Replayer<'_> {
    /// Executes the blocks after `base`, up to `last_height` or the first one without a payload. The inner error says
    /// why the snapshot is unusable.
    pub fn replay_blocks(
        &self,
        base: &SnapshotFile,
        last_height: u64,
        keeps_receipts: bool,
    ) -> Result<Result<Replay, String>> {
        let (state, guard, events) = match self.start_guard(base)? {
            Ok(started) => started,
            Err(reason) => return Ok(Err(reason)),
        };
        let set = state.tables.others.governance.as_ref().map(|governance| governance.set.clone());
        let count_wallets = |state: &PackedSnapshot| state.tables.base.wallets.get_length() as u32;
        let wallet_counts = BTreeMap::from([(base.header.height, count_wallets(&state))]);
        let mut replay = Replay {
            state,
            sets: Vec::from_iter(set),
            scheduled_sets: Vec::new(),
            wallet_counts,
            failure: None,
        };
        let (index, mut running) = (self.index, VecDeque::new());
        let mut next_height = base.header.height + 1;
        loop {
            while running.len() < MAX_RUNNING_BLOCKS
                && next_height <= last_height
                && let Some(entry) = index.chain.get(next_height)?
                && let Some(block) = index.read_block(&entry.header)?
            {
                let version = entry.header.rules_version;
                if version > MAX_SUPPORTED_RULES_VERSION {
                    bail!(
                        "block {next_height} has rules version {version}, expected at most {MAX_SUPPORTED_RULES_VERSION}; use a newer build"
                    );
                }
                guard.execute_block(block)?;
                running.push_back(entry);
                next_height += 1;
            }
            let Some(entry) = running.pop_front() else { return Ok(Ok(replay)) };
            let executed = match wait_for_result(&events, &entry) {
                Ok(executed) => executed,
                Err(error) => {
                    replay.failure = Some((
                        entry.block_id,
                        format!("block {} does not execute: {error}", entry.header.height),
                    ));
                    return Ok(Ok(replay));
                }
            };
            guard.finalize_block(entry.block_id)?;
            let (header, result) = (entry.header, &executed.result);
            index.add_result(result)?;
            index
                .chain
                .insert(header.height, &ChainEntry { result_hash: Some(result.compute_hash()), ..entry })?;
            if keeps_receipts {
                index.add_receipts(result, Content::Inline(executed.receipts.as_bytes().to_vec()))?;
            }
            let wallet_count = count_wallets(&replay.state);
            // The wait ends once the guard has taken the finalization, or has stopped.
            while !replay.state.tables.base.wait_for_next_height(Duration::from_secs(1)) {}
            replay.state.tables.apply_delta(&executed.delta);
            if count_wallets(&replay.state) != wallet_count {
                replay.wallet_counts.insert(header.height, count_wallets(&replay.state));
            }
            replay.state.header = SnapshotHeader::new(index.chain_id, header.slot, header.height, result);
            if let Some(scheduled) = &executed.delta.scheduled_set {
                replay.sets.push(scheduled.set.clone());
                replay.scheduled_sets.push((header.height, scheduled.clone()));
            }
        }
    }

    /// Loads `base`, and starts both executors on it. The inner error says why the snapshot is unusable.
    fn start_guard(&self, base: &SnapshotFile) -> Result<Result<StartedGuard, String>> {
        // The load itself scans the invariants only of a genesis.
        let (loaded, scan) = std::thread::scope(|scope| {
            let scan = (base.header.height > 0).then(|| scope.spawn(|| verify_snapshot_file(&base.path)));
            let loaded = PackedSnapshot::read_with_auditor::<PrimaryTrees>(&base.path);
            (loaded, scan.map_or(Ok(()), |scan| scan.join().expect("the scan does not panic")))
        });
        let (state, auditor, PrimaryTrees(trees)) = match loaded {
            Ok((state, ..)) if state.header != base.header => {
                return Ok(Err("it is of another block".into()));
            }
            Err(error @ (StorageError::Version { .. } | StorageError::Inconsistent { .. })) => {
                return Ok(Err(error.to_string()));
            }
            Err(error) if error.is_damage() => return Ok(Err(error.to_string())),
            result => result?,
        };
        if let Err(reason) = scan {
            return Ok(Err(reason));
        }
        let config = GuardConfig {
            uses_library_verifier: true,
            strategy: mesa_validator::Tuning::default().execution_strategy,
            incident_directory: self.incident_directory.to_owned(),
        };
        let shared = SharedState {
            genesis: &GenesisValidators::new(self.genesis),
            genesis_json: &serde_json::to_vec(self.genesis).expect("a genesis has only string keys"),
            tables: &state.tables,
            trees,
            auditor,
            // No block is at fault, so none may be given up for it.
            handle_corruption: Box::new(|mismatch| panic!("{mismatch}; run the command again")),
            result: state.header.get_result(),
        };
        let (sender, events) = bounded(EVENT_CAPACITY);
        match Guard::start_on_base(config, self.index.chain_id, shared, move |event| drop(sender.send(event)))
        {
            Ok(guard) => Ok(Ok((state, guard, events))),
            Err(error @ (StartError::Genesis(_) | StartError::Thread(_))) => bail!(error),
            Err(error) => Ok(Err(error.to_string())),
        }
    }
}

/// The state, whose base tables the replay must advance, and the guard that reads them.
type StartedGuard = (PackedSnapshot, Guard, Receiver<GuardEvent>);

struct PrimaryTrees(TreeLoader);

impl RecordObserver for PrimaryTrees {
    fn new(wallet_count: u32, account_count: u32) -> Self {
        Self(TreeLoader::new(wallet_count, account_count))
    }

    fn observe_wallets(&self, first_index: u32, wallets: &[Wallet]) {
        self.0.add_wallets(first_index, wallets);
    }

    fn observe_accounts(&self, first_index: u32, accounts: &[Account]) {
        self.0.add_accounts(first_index, accounts);
    }
}

/// Waits for the oldest started block, which is that of `entry`.
fn wait_for_result(events: &Receiver<GuardEvent>, entry: &ChainEntry) -> Result<Arc<ExecutedBlock>> {
    loop {
        match events.recv()? {
            GuardEvent::Executed(executed) => match (executed.result.compute_hash(), entry.result_hash) {
                (actual, Some(expected)) if actual != expected => {
                    bail!("both executors computed the result {actual}, but a quorum confirmed {expected}")
                }
                _ => return Ok(executed),
            },
            GuardEvent::Veto { .. } | GuardEvent::RerunAgreed { .. } => {}
            GuardEvent::Discarded { .. } => bail!("it does not extend the executed chain"),
            GuardEvent::Halted(reason) => bail!(reason),
        }
    }
}
