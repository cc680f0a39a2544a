//! Runs confirmed blocks through both executors, and compares the results with the confirmed ones.

use std::sync::Arc;

use anyhow::bail;
use crossbeam_channel::{Receiver, bounded};
use mesa_guard::{BaseState, Guard, GuardConfig, GuardEvent};
use mesa_node::NodeSettings;
use mesa_node::store::load_newest_snapshot;
use mesa_storage::{DataDirectory, PackedSnapshot, StoredSnapshot};
use mesa_types::block::MAX_SUPPORTED_RULES_VERSION;
use mesa_types::{ExecutedBlock, GenesisValidators};

use crate::block_log::ConfirmedBlock;

/// The blocks that may be started and not yet finished.
pub(crate) const MAX_RUNNING_BLOCKS: usize = 32;
/// A block causes at most a veto, a settlement and a result, so the guard never waits for the receiver.
const EVENT_CAPACITY: usize = 4 * MAX_RUNNING_BLOCKS;

pub(crate) struct Execution {
    pub guard: Arc<Guard>,
    events: Receiver<GuardEvent>,
}

impl Execution {
    /// Starts at the newest undamaged snapshot up to `max_height`, or at the genesis.
    pub fn start(
        settings: &NodeSettings<'_>,
        directory: &DataDirectory,
        max_height: u64,
    ) -> anyhow::Result<(Self, PackedSnapshot, Option<StoredSnapshot>)> {
        let ((execution, snapshot), stored) =
            load_newest_snapshot(settings, directory, max_height, |snapshot, snapshot_path| {
                let config = GuardConfig {
                    uses_library_verifier: true,
                    strategy: settings.tuning.execution_strategy,
                    incident_directory: settings.get_incident_directory(),
                };
                let base = BaseState {
                    genesis: &GenesisValidators::new(settings.genesis),
                    genesis_json: &serde_json::to_vec(settings.genesis)?,
                    tables: &snapshot.tables,
                    result: snapshot.header.get_result(),
                    open_diff: mesa_storage::open_diff_snapshot,
                    snapshot_path,
                };
                let (sender, events) = bounded(EVENT_CAPACITY);
                let guard = Guard::start(config, directory.get_chain_id(), base, move |event| {
                    drop(sender.send(event))
                })?;
                Ok((Self { guard: Arc::new(guard), events }, snapshot))
            })?;
        Ok((execution, snapshot, stored))
    }

    /// Starts the child of the last started block.
    pub fn start_block(&self, confirmed: &ConfirmedBlock) -> anyhow::Result<()> {
        // `finish_block` reports an unsupported version, after the blocks before it have finished.
        if confirmed.block.get_header().rules_version <= MAX_SUPPORTED_RULES_VERSION {
            self.guard.execute_block(confirmed.block.clone())?;
        }
        Ok(())
    }

    /// Waits for the oldest started block, which is `confirmed`. No block can be finished after an error.
    pub fn finish_block(&self, confirmed: &ConfirmedBlock) -> anyhow::Result<Arc<ExecutedBlock>> {
        let version = confirmed.block.get_header().rules_version;
        if version > MAX_SUPPORTED_RULES_VERSION {
            bail!(
                "the rules version is {version}, expected at most {MAX_SUPPORTED_RULES_VERSION}; restart on a newer build"
            );
        }
        loop {
            match self.events.recv()? {
                GuardEvent::Executed(executed) if executed.result == confirmed.result => {
                    // A confirmed block is never rolled back.
                    self.guard.finalize_block(executed.block.get_id())?;
                    return Ok(executed);
                }
                GuardEvent::Executed(executed) => bail!(
                    "both executors computed the result {}, but a quorum confirmed {}",
                    executed.result.compute_hash(),
                    confirmed.result.compute_hash()
                ),
                GuardEvent::Veto { block_id, .. } => tracing::error!(%block_id, "the executors disagree"),
                GuardEvent::RerunAgreed { block_id, .. } => {
                    tracing::warn!(%block_id, "a serial re-run agrees with the auditor")
                }
                GuardEvent::Discarded { block_id } => {
                    bail!("block {block_id} does not extend the executed chain")
                }
                GuardEvent::Halted(reason) => bail!(reason),
            }
        }
    }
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
        let checker = Execution::start(&settings, &directory, u64::MAX).unwrap().0.guard.get_checker();
        // The text includes the address of the verifying function.
        assert_eq!(format!("{checker:?}"), format!("{:?}", checker.with_library_verifier()));
        let sets = StoredSets::open(&genesis, settings.data_directory).unwrap();
        assert_eq!(sets.history.get_latest().quorum_backend.get_name(), "ed25519-zebra");
    }
}
