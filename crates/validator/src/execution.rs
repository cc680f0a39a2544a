//! Starts the guard, translates its events into consensus inputs, and keeps results until they are confirmed.

use std::path::Path;
use std::sync::Arc;

use mesa_consensus::Input;
use mesa_guard::{BaseState, Guard, GuardConfig, GuardEvent};
use mesa_storage::Snapshot;
use mesa_types::{Block, BlockId, ExecutedBlock};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::Config;
use crate::inbox::Inbox;

type Results = Arc<Mutex<FxHashMap<BlockId, Arc<ExecutedBlock>>>>;

#[derive(Clone)]
pub(crate) struct Execution {
    pub guard: Arc<Guard>,
    /// The results above the confirmed block. Consensus bounds the number of such blocks.
    results: Results,
}

impl Execution {
    /// Loads `snapshot` into the primary executor, and the file at `snapshot_path` into the auditor.
    pub fn start(
        config: &Config,
        snapshot: &Snapshot,
        snapshot_path: &Path,
        inbox: Inbox,
    ) -> anyhow::Result<Self> {
        let results = Results::default();
        let mut translator = EventTranslator { results: results.clone(), vetoed_block: None };
        let guard = Guard::start(
            GuardConfig {
                strategy: config.tuning.execution_strategy,
                incident_directory: config.data_directory.join("incidents"),
            },
            snapshot.header.chain_id,
            BaseState { tables: &snapshot.tables, result: snapshot.header.get_result(), snapshot_path },
            move |event| {
                translator.translate_event(event).into_iter().for_each(|input| inbox.post_local(input))
            },
        )?;
        Ok(Self { guard: Arc::new(guard), results })
    }

    pub fn get_result(&self, block_id: &BlockId) -> Option<Arc<ExecutedBlock>> {
        self.results.lock().get(block_id).cloned()
    }

    /// Returns the result of `block`, and drops those of blocks that can no longer be confirmed.
    pub fn take_confirmed_result(&self, block: &Block) -> Option<Arc<ExecutedBlock>> {
        let mut results = self.results.lock();
        let executed = results.remove(&block.get_id());
        results.retain(|_, other| other.block.get_header().height > block.get_header().height);
        executed
    }
}

struct EventTranslator {
    results: Results,
    /// The block whose veto the tie-break has not yet settled.
    vetoed_block: Option<BlockId>,
}

impl EventTranslator {
    fn translate_event(&mut self, event: GuardEvent) -> Option<Input> {
        match event {
            GuardEvent::Executed(executed) => {
                let (block_id, result_hash) = (executed.block.get_id(), executed.result.compute_hash());
                self.results.lock().insert(block_id, executed);
                Some(match self.vetoed_block.take_if(|vetoed| *vetoed == block_id) {
                    Some(_) => Input::TieBreakSettled { block_id, result_hash },
                    None => Input::Executed { block_id, result_hash },
                })
            }
            GuardEvent::Veto { block_id, auditor_result_hash } => {
                tracing::error!(%block_id, %auditor_result_hash, "vetoed");
                self.vetoed_block = Some(block_id);
                Some(Input::Vetoed { block_id, auditor_result_hash })
            }
            // A vetoed block is settled by the `Executed` event that follows, which carries its receipts.
            GuardEvent::Settled { block_id, result_hash } => (self.vetoed_block != Some(block_id))
                .then_some(Input::TieBreakSettled { block_id, result_hash }),
            GuardEvent::Discarded { block_id } => {
                tracing::warn!(%block_id, "the guard discarded a block whose parent it does not hold");
                None
            }
            GuardEvent::Halted(description) => {
                tracing::error!(description, "the guard halted");
                Some(
                    self.vetoed_block
                        .map_or(Input::Halt { description }, |block_id| Input::TieBreakFailed { block_id }),
                )
            }
        }
    }
}
