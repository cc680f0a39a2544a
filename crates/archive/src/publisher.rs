//! Runs both executors on each logged block, and publishes it if they compute the confirmed result.

use std::collections::VecDeque;
use std::sync::Arc;

use anyhow::bail;
use crossbeam_channel::Receiver;
use mesa_guard::GuardEvent;
use mesa_rpc::RpcServer;
use mesa_types::block::MAX_SUPPORTED_RULES_VERSION;
use mesa_types::{Confirmation, ExecutedBlock};
use mesa_validator::node_parts::ServedCheck;

use crate::block_log::ConfirmedBlock;
use crate::node::ArchiveNode;

/// The blocks that are in the guard at once. As many wait for it.
pub(crate) const MAX_RUNNING_BLOCKS: usize = 32;
/// A block causes at most a veto, a settlement and a result, so the guard never waits for the publisher.
pub(crate) const EVENT_CAPACITY: usize = 4 * MAX_RUNNING_BLOCKS;

pub(crate) struct Publisher {
    pub node: Arc<ArchiveNode>,
    pub server: RpcServer,
    pub served_check: ServedCheck,
    pub blocks: Receiver<ConfirmedBlock>,
    pub events: Receiver<GuardEvent>,
}

impl Publisher {
    /// Returns after a halt.
    pub fn run(self) -> anyhow::Result<()> {
        let (mut running, freshness) = (VecDeque::new(), &self.node.freshness);
        while freshness.get_halt_reason().is_none() {
            while running.len() < MAX_RUNNING_BLOCKS {
                let next =
                    if running.is_empty() { self.blocks.recv().ok() } else { self.blocks.try_recv().ok() };
                let Some(confirmed) = next else { break };
                if confirmed.block.get_header().rules_version <= MAX_SUPPORTED_RULES_VERSION {
                    self.node.guard.execute_block(confirmed.block.clone())?;
                }
                running.push_back(confirmed);
            }
            let Some(confirmed) = running.pop_front() else { break };
            match self.wait_for_result(&confirmed) {
                Ok(executed) => self.publish_block(executed, confirmed.confirmation)?,
                Err(reason) => freshness
                    .record_halt(format!("at height {}, {reason}", confirmed.block.get_header().height)),
            }
        }
        Ok(())
    }

    /// An error is the reason to halt.
    fn wait_for_result(&self, confirmed: &ConfirmedBlock) -> anyhow::Result<Arc<ExecutedBlock>> {
        let version = confirmed.block.get_header().rules_version;
        if version > MAX_SUPPORTED_RULES_VERSION {
            bail!(
                "the rules version is {version}, expected at most {MAX_SUPPORTED_RULES_VERSION}; restart on a newer build"
            );
        }
        loop {
            match self.events.recv()? {
                GuardEvent::Executed(executed) if executed.result == confirmed.result => return Ok(executed),
                GuardEvent::Executed(executed) => bail!(
                    "both executors computed the result {}, but a quorum confirmed {}",
                    executed.result.compute_hash(),
                    confirmed.result.compute_hash()
                ),
                GuardEvent::Veto { block_id, .. } => tracing::error!(%block_id, "the executors disagree"),
                GuardEvent::Settled { block_id, .. } => {
                    tracing::warn!(%block_id, "a serial re-run agrees with the auditor")
                }
                GuardEvent::Discarded { block_id } => {
                    bail!("block {block_id} does not extend the executed chain")
                }
                GuardEvent::Halted(reason) => bail!(reason),
            }
        }
    }

    fn publish_block(
        &self,
        executed: Arc<ExecutedBlock>,
        confirmation: Option<Confirmation>,
    ) -> anyhow::Result<()> {
        let ArchiveNode { guard, store, freshness, .. } = &*self.node;
        // An archive executes only confirmed blocks, so it never rolls one back.
        guard.finalize_block(executed.block.get_id())?;
        freshness.record_progress();
        self.served_check.confirm_block(&executed);
        store.confirm_block(executed.clone())?;
        confirmation.iter().for_each(|confirmation| store.record_confirmation(confirmation));
        self.server.notify_confirmed(executed);
        if let Some(Confirmation { vote, .. }) = confirmation {
            self.served_check.finalize_block(vote.root_id);
            store.finalize_block(&vote.root_id)?;
            self.server.notify_finalized();
        }
        freshness.notify_published();
        Ok(())
    }
}
