//! Publishes confirmed and finalized blocks to the chain store, clients and the mempool, in that order.

use std::sync::Arc;

use crossbeam_channel::Receiver;
use mesa_replica::{Commit, TraceEvent};
use mesa_rpc::RpcServer;
use mesa_storage::ChainStore;

use crate::mempool_service::MempoolHandle;
use crate::metrics::Metrics;
use crate::read_barrier::ReadBarriers;
use crate::served_check::ServedCheck;

/// The number of queued commits at which the consensus thread blocks.
pub(crate) const QUEUE_CAPACITY: usize = 512;

pub(crate) struct Committer {
    pub store: Arc<ChainStore>,
    pub server: RpcServer,
    pub served_check: ServedCheck,
    pub mempool: MempoolHandle,
    pub metrics: Arc<Metrics>,
    pub read_barriers: Arc<ReadBarriers>,
}

impl Committer {
    pub fn apply_commits(self, commits: Receiver<Commit>) -> anyhow::Result<()> {
        for commit in commits {
            match commit {
                Commit::Confirmed(executed, confirmation) => {
                    self.served_check.confirm_block(&executed);
                    #[cfg(feature = "fault-injection")]
                    let executed = self.served_check.apply_store_fault(executed);
                    self.store.confirm_block(executed.clone())?;
                    if let Some(confirmation) = confirmation {
                        self.store.record_confirmation(&confirmation);
                    }
                    self.server.notify_confirmed(executed.clone());
                    self.metrics.latency.post_event(TraceEvent::Reported(executed.block.get_id()));
                    self.mempool.notify_confirmed(executed);
                }
                Commit::Finalized(block_id, confirmation) => {
                    self.store.record_confirmation(&confirmation);
                    self.served_check.finalize_block(block_id);
                    self.store.finalize_block(&block_id)?;
                    self.server.notify_finalized();
                }
                Commit::ReadBarrier { request, is_ready } => {
                    self.read_barriers.resolve_barriers(request, is_ready)
                }
            }
        }
        Ok(())
    }
}
