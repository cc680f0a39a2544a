//! Runs blocks through both executors, possibly before their confirmation, and compares the results with the confirmed ones.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use crossbeam_channel::{Receiver, bounded};
use mesa_guard::{Guard, GuardEvent};
use mesa_node::NodeSettings;
use mesa_node::prefault::run_with_prefault;
use mesa_node::store::{GuardedState, load_newest_snapshot};
use mesa_node::threads::Supervisor;
use mesa_storage::{DataDirectory, StoredSnapshot};
use mesa_types::block::MAX_SUPPORTED_RULES_VERSION;
use mesa_types::{Block, BlockHeader, BlockId, ExecutedBlock};

use crate::Role;
use crate::block_log::ConfirmedBlock;
use crate::publisher::ReceivedBlock;

/// The blocks that may be started and not yet finished.
pub(crate) const MAX_RUNNING_BLOCKS: usize = 32;
/// A block after a longer outage waits for its confirmation.
const MAX_SPECULATIVE_SLOT_GAP: u64 = 1024;
/// A block causes at most a veto, a settlement and a result.
const EVENT_CAPACITY: usize = 4 * MAX_RUNNING_BLOCKS;

/// The agreed result of a block, or the reason to halt.
type Outcome = Result<Arc<ExecutedBlock>, String>;

pub(crate) struct Execution {
    pub guard: Arc<Guard>,
    pub events: Receiver<GuardEvent>,
    /// The last finished block and the started ones above it, on every fork.
    started: HashMap<BlockId, (BlockHeader, Option<Outcome>)>,
    /// Each with the time of its arrival.
    confirmed: VecDeque<(ConfirmedBlock, Instant)>,
    halt_reason: Option<String>,
}

impl Execution {
    /// Starts at the newest undamaged snapshot up to `max_height`, or at the genesis.
    pub fn start(
        settings: &NodeSettings<'_>,
        directory: &DataDirectory,
        max_height: u64,
        role: Role,
        supervisor: &Supervisor,
    ) -> anyhow::Result<(Self, GuardedState, Option<StoredSnapshot>)> {
        let ((events, state), stored) = load_newest_snapshot(settings, directory, max_height, |state| {
            let ((sender, events), account_count) = (bounded(EVENT_CAPACITY), state.count_accounts());
            let send_event = move |event| drop(sender.send(event));
            let start_guard = || state.start_guard(settings, role == Role::Archive, supervisor, send_event);
            let state = match role {
                Role::Gateway => {
                    run_with_prefault(account_count, settings.tuning.get_core_count(), start_guard)
                }
                // No payment waits for an archive.
                Role::Archive => start_guard(),
            }?;
            Ok((events, state))
        })?;
        let (started, confirmed, halt_reason) = Default::default();
        Ok((Self { guard: state.guard.clone(), events, started, confirmed, halt_reason }, state, stored))
    }

    /// Returns the number of confirmed blocks that [`Self::take_finished_block`] has yet to return.
    pub fn count_confirmed(&self) -> usize {
        self.confirmed.len()
    }

    /// Starts each block of `received` and calls `handle_start`, unless it has started before or may not.
    pub fn add_blocks(
        &mut self,
        received: ReceivedBlock,
        handle_start: impl Fn(&Block),
    ) -> anyhow::Result<()> {
        match received {
            ReceivedBlock::Unconfirmed(chain) => {
                for block in chain {
                    let parent = self.started.get(&block.get_header().parent_id);
                    if self.started.len() < MAX_RUNNING_BLOCKS
                        && parent.is_some_and(|(parent, _)| is_plausible_child(parent, block.get_header()))
                    {
                        self.start_block(block, &handle_start)?;
                    }
                }
            }
            ReceivedBlock::Confirmed(confirmed) => {
                // `take_finished_block` reports an unsupported version, after the blocks before it have finished.
                if confirmed.block.get_header().rules_version <= MAX_SUPPORTED_RULES_VERSION {
                    self.start_block(confirmed.block.clone(), handle_start)?;
                }
                self.confirmed.push_back((confirmed, Instant::now()));
            }
        }
        Ok(())
    }

    fn start_block(&mut self, block: Block, handle_start: impl Fn(&Block)) -> anyhow::Result<()> {
        if let Entry::Vacant(entry) = self.started.entry(block.get_id()) {
            entry.insert((*block.get_header(), None));
            handle_start(&block);
            self.guard.execute_block(block)?;
        }
        Ok(())
    }

    /// Processes one of `events`.
    pub fn handle_event(&mut self, event: GuardEvent) {
        let (block_id, result) = match event {
            GuardEvent::Executed(executed) => (executed.block.get_id(), Ok(executed)),
            GuardEvent::Discarded { block_id } => {
                (block_id, Err(format!("block {block_id} does not extend the executed chain")))
            }
            GuardEvent::Veto { block_id, .. } => return tracing::error!(%block_id, "the executors disagree"),
            GuardEvent::RerunAgreed { block_id, .. } => {
                return tracing::warn!(%block_id, "a serial re-run agrees with the auditor");
            }
            GuardEvent::Halted(reason) => {
                self.halt_reason = Some(reason);
                return;
            }
        };
        self.started.entry(block_id).and_modify(|(_, outcome)| *outcome = Some(result));
    }

    /// Returns the oldest confirmed block and its arrival time once it has an outcome. No block can be finished after an error.
    pub fn take_finished_block(&mut self) -> Option<(ConfirmedBlock, Instant, Outcome)> {
        let (ConfirmedBlock { block, result, .. }, _) = self.confirmed.front()?;
        let BlockHeader { rules_version: version, height, .. } = *block.get_header();
        let outcome = match self.started.get(&block.get_id()).and_then(|(_, outcome)| outcome.clone()) {
            _ if version > MAX_SUPPORTED_RULES_VERSION => Err(format!(
                "the rules version is {version}, expected at most {MAX_SUPPORTED_RULES_VERSION}; restart on a newer build"
            )),
            Some(Ok(executed)) if executed.result != *result => Err(format!(
                "both executors computed the result {}, but a quorum confirmed {}",
                executed.result.compute_hash(),
                result.compute_hash()
            )),
            Some(outcome) => outcome,
            None => Err(self.halt_reason.clone()?),
        };
        self.started.retain(|id, (header, _)| header.height > height || *id == block.get_id());
        self.confirmed.pop_front().map(|(confirmed, arrival_time)| (confirmed, arrival_time, outcome))
    }
}

/// Whether the executors may get the unconfirmed `child`. They expect only headers that consensus would accept.
fn is_plausible_child(parent: &BlockHeader, child: &BlockHeader) -> bool {
    (child.height, child.rules_version) == (parent.height + 1, parent.rules_version)
        && (1..=MAX_SPECULATIVE_SLOT_GAP).contains(&child.slot.0.saturating_sub(parent.slot.0))
}

#[cfg(test)]
mod tests {
    use mesa_testnet::{NetworkDirectory, TestNetwork};

    use super::*;
    use crate::sets::StoredSets;

    #[test]
    fn transactions_and_confirmations_are_verified_with_a_library() {
        let temporary = tempfile::tempdir().unwrap();
        let network = NetworkDirectory::new(temporary.path());
        let genesis = TestNetwork::new_local(1).write_genesis(&network).unwrap();
        let settings = NodeSettings {
            genesis: &genesis,
            genesis_file: &network.get_genesis_path(),
            genesis_snapshot_file: &network.get_snapshot_path(),
            data_directory: &temporary.path().join("archive"),
            tuning: &Default::default(),
            stagger_index: 0,
        };
        let directory = DataDirectory::open(settings.data_directory, genesis.compute_chain_id()).unwrap();
        let checker = Execution::start(&settings, &directory, u64::MAX, Role::Archive, &Supervisor::new().0)
            .unwrap()
            .0
            .guard
            .get_checker();
        // The text includes the address of the verifying function.
        assert_eq!(format!("{checker:?}"), format!("{:?}", checker.with_library_verifier()));
        let sets = StoredSets::open(&genesis, settings.data_directory, Role::Archive).unwrap();
        assert_eq!(sets.history.get_latest().quorum_backend.get_name(), "ed25519-zebra");
    }
}
