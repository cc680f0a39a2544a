//! Runs both executors on each block, and publishes it once they have computed its confirmed result.

use std::sync::Arc;

use crossbeam_channel::{Receiver, never, select};
use mesa_guard::GuardEvent;
use mesa_node::served_check::ServedCheck;
use mesa_rpc::RpcServer;
use mesa_storage::ReadLevel;
use mesa_types::block::MAX_SUPPORTED_RULES_VERSION;
use mesa_types::{Block, BlockHeader, BlockId, Confirmation, ExecutedBlock, Vote};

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
        let (no_blocks, mut is_open, mut latest_confirmation) = (never(), true, None);
        while is_open || self.execution.count_confirmed() > 0 {
            let has_capacity = is_open && self.execution.count_confirmed() < MAX_RUNNING_BLOCKS;
            select! {
                recv(if has_capacity { &self.blocks } else { &no_blocks }) -> received => match received {
                    Ok(received) => {
                        if let ReceivedBlock::Confirmed(ConfirmedBlock { confirmation, .. }) = &received {
                            latest_confirmation = confirmation.clone().or(latest_confirmation);
                        }
                        self.execution.add_blocks(received, |block| self.node.feed.publish_block(block))?
                    }
                    Err(_) => is_open = false,
                },
                recv(self.execution.events) -> event => {
                    if let Ok(GuardEvent::Executed(executed)) = &event {
                        self.node.feed.publish_execution(executed);
                    }
                    self.execution.handle_event(event?)
                }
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
            if let Some(confirmation) =
                latest_confirmation.take_if(|latest| self.has_published_root(&latest.vote))
            {
                self.finalize_early(&confirmation)?;
            }
        }
        Ok(())
    }

    /// Finalizes the root of `confirmation`, whose own block is not published. As on a validator, a finalized read then
    /// does not wait for the newest block's execution.
    fn finalize_early(&self, confirmation: &Confirmation) -> anyhow::Result<()> {
        self.node.store.record_confirmation(confirmation);
        self.finalize_block(confirmation.vote.root_id)?;
        self.node.freshness.notify_published(self.node.store.get_position(ReadLevel::Confirmed).slot);
        Ok(())
    }

    /// Whether the store has the root of `vote` with the same result, below its tip and not finalized.
    fn has_published_root(&self, vote: &Vote) -> bool {
        let store = &self.node.store;
        let [finalized, confirmed] =
            [ReadLevel::Finalized, ReadLevel::Confirmed].map(|level| store.get_position(level).height);
        (finalized + 1..confirmed)
            .filter_map(|height| store.get_recent_block(height))
            .find(|executed| executed.block.get_id() == vote.root_id)
            .is_some_and(|root| root.result.compute_hash() == vote.root_result_hash)
    }

    fn finalize_block(&self, block_id: BlockId) -> anyhow::Result<()> {
        self.served_check.finalize_block(block_id);
        self.node.store.finalize_block(&block_id)?;
        self.server.notify_finalized();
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
        if let Some(Confirmation { vote, .. }) = confirmation {
            self.finalize_block(vote.root_id)?;
        }
        freshness.notify_published(store.get_position(ReadLevel::Confirmed).slot);
        forwarding.iter().for_each(|forwarding| forwarding.handle_confirmed(&executed, &self.server));
        Ok(())
    }
}
