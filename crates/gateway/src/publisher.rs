//! Runs both executors on each logged block, and publishes it if they compute the confirmed result.

use std::collections::VecDeque;
use std::sync::Arc;

use crossbeam_channel::Receiver;
use mesa_node::served_check::ServedCheck;
use mesa_rpc::RpcServer;
use mesa_storage::ReadLevel;
use mesa_types::{Confirmation, ExecutedBlock};

use crate::block_log::ConfirmedBlock;
use crate::execution::{Execution, MAX_RUNNING_BLOCKS};
use crate::node::ArchiveNode;

pub(crate) struct Publisher {
    pub node: Arc<ArchiveNode>,
    pub server: RpcServer,
    pub served_check: ServedCheck,
    pub blocks: Receiver<ConfirmedBlock>,
    pub execution: Execution,
}

impl Publisher {
    /// Returns after a block has failed, or after the last block of a follower that has halted.
    pub fn publish_blocks(self) -> anyhow::Result<()> {
        let (mut running, freshness) = (VecDeque::new(), &self.node.freshness);
        loop {
            while running.len() < MAX_RUNNING_BLOCKS {
                let next =
                    if running.is_empty() { self.blocks.recv().ok() } else { self.blocks.try_recv().ok() };
                let Some(confirmed) = next else { break };
                self.execution.start_block(&confirmed)?;
                running.push_back(confirmed);
            }
            let Some(confirmed) = running.pop_front() else { return Ok(()) };
            match self.execution.finish_block(&confirmed) {
                Ok(executed) => self.publish_block(executed, confirmed.confirmation)?,
                Err(reason) => {
                    freshness
                        .record_halt(format!("at height {}, {reason}", confirmed.block.get_header().height));
                    return Ok(());
                }
            }
        }
    }

    fn publish_block(
        &self,
        executed: Arc<ExecutedBlock>,
        confirmation: Option<Confirmation>,
    ) -> anyhow::Result<()> {
        let ArchiveNode { store, freshness, .. } = &*self.node;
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
        freshness.notify_published(store.get_position(ReadLevel::Confirmed).slot);
        Ok(())
    }
}
