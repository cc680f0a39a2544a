//! Runs both executors on each block, and publishes it once they have computed its confirmed result.

use std::sync::Arc;

use crossbeam_channel::{Receiver, never, select};
use mesa_node::served_check::ServedCheck;
use mesa_rpc::RpcServer;
use mesa_storage::ReadLevel;
use mesa_types::block::MAX_SUPPORTED_RULES_VERSION;
use mesa_types::{Block, BlockHeader, Confirmation, ExecutedBlock};

use crate::block_log::ConfirmedBlock;
use crate::dispute::Dispute;
use crate::execution::{Execution, MAX_RUNNING_BLOCKS};
use crate::node::GatewayNode;

/// The publisher's input.
#[allow(clippy::large_enum_variant, reason = "the queue is short")]
pub(crate) enum ReceivedBlock {
    /// A chain that an untrusted source expects to be confirmed, oldest first.
    Unconfirmed(Vec<Block>),
    /// The child of the previous confirmed block.
    Confirmed(ConfirmedBlock),
}

pub(crate) struct Publisher {
    pub node: Arc<GatewayNode>,
    pub server: RpcServer,
    pub served_check: ServedCheck,
    pub blocks: Receiver<ReceivedBlock>,
    pub execution: Execution,
    pub dispute: Arc<Dispute>,
}

impl Publisher {
    /// Returns after a block has failed, or after the last block of a follower that has halted.
    pub fn publish_blocks(mut self) -> anyhow::Result<()> {
        let (no_blocks, mut is_open) = (never(), true);
        while is_open || self.execution.count_confirmed() > 0 {
            let has_capacity = is_open && self.execution.count_confirmed() < MAX_RUNNING_BLOCKS;
            select! {
                recv(if has_capacity { &self.blocks } else { &no_blocks }) -> received => match received {
                    Ok(received) => self.execution.add_blocks(received, |block| self.node.feed.publish_block(block))?,
                    Err(_) => is_open = false,
                },
                recv(self.execution.events) -> event => self.execution.handle_event(event?),
            }
            while let Some((confirmed, arrival_time, result)) = self.execution.take_finished_block() {
                let BlockHeader { height, rules_version, .. } = *confirmed.block.get_header();
                match result {
                    Ok(executed) => {
                        self.dispute.record_success(height)?;
                        self.publish_block(executed, confirmed.confirmation)?;
                    }
                    Err(reason) => {
                        // No executor has refuted a block of a later version, so a newer build may skip it.
                        if rules_version <= MAX_SUPPORTED_RULES_VERSION {
                            self.dispute.record_failure(height);
                        }
                        self.node.freshness.record_halt(format!("at height {height}, {reason}"));
                        return Ok(());
                    }
                }
                self.node.block_metrics.publication_delays.observe(arrival_time.elapsed().as_secs_f64());
            }
        }
        Ok(())
    }

    fn publish_block(
        &self,
        executed: Arc<ExecutedBlock>,
        confirmation: Option<Confirmation>,
    ) -> anyhow::Result<()> {
        let GatewayNode { store, freshness, guard, feed, forwarding, .. } = &*self.node;
        // A confirmed block is never rolled back.
        guard.finalize_block(executed.block.get_id())?;
        feed.publish_result(&executed, confirmation.as_ref());
        freshness.record_progress();
        self.served_check.confirm_block(&executed);
        store.confirm_block(executed.clone())?;
        confirmation.iter().for_each(|confirmation| store.record_confirmation(confirmation));
        self.server.notify_confirmed(executed.clone());
        forwarding.iter().for_each(|forwarding| forwarding.handle_confirmed(&executed, &self.server));
        if let Some(Confirmation { vote, .. }) = confirmation {
            self.served_check.finalize_block(vote.root_id);
            store.finalize_block(&vote.root_id)?;
            self.server.notify_finalized();
        }
        freshness.notify_published(store.get_position(ReadLevel::Confirmed).slot);
        Ok(())
    }
}
