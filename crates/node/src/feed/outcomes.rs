//! Serves the receipts from which a gateway reports early outcomes, and the confirmations that prove them.
//!
//! A follower requests receipts when it gets a block, and they are sent when this node has executed it. Both precede the
//! confirmation. It uses a connection without blocks for this, so that no confirmation waits behind a payload.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use mesa_types::{BlockId, ExecutedBlock, Hash, ReceiptProof};
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{SemaphorePermit, broadcast};

use super::protocol::{FeedMessage, encode_message};
use super::{BlockFeed, FeedEntry};

/// The limit on a cursor's requests without an execution, and on its executions without a request.
const MAX_UNMATCHED_COUNT: usize = 32;
/// A cursor ends after this many results without a request.
const MAX_IDLE_RESULT_COUNT: u32 = 128;

/// A block on which both executors have agreed.
pub(super) struct Execution {
    executed: Arc<ExecutedBlock>,
    /// The first request computes them.
    subtree_roots: OnceLock<Vec<Hash>>,
}

impl Execution {
    pub fn new(executed: Arc<ExecutedBlock>) -> Self {
        Self { executed, subtree_roots: OnceLock::new() }
    }

    fn encode_proof(&self, subtree_mask: &[bool]) -> Bytes {
        let ExecutedBlock { receipts, result, .. } = &*self.executed;
        let roots = self.subtree_roots.get_or_init(|| mesa_ledger::compute_subtree_roots(receipts));
        let subtrees = mesa_ledger::select_subtrees(receipts, roots, subtree_mask);
        encode_message(&FeedMessage::Receipts(ReceiptProof {
            result: *result,
            descendants: vec![],
            subtrees,
        }))
    }
}

#[derive(Clone)]
pub(super) enum OutcomeEvent {
    Executed(Arc<Execution>),
    Confirmed(Arc<FeedEntry>),
}

/// One follower's requests. It serves each execution at most once, which bounds their cost.
pub(super) struct OutcomeCursor<'a> {
    events: broadcast::Receiver<OutcomeEvent>,
    requests: VecDeque<(BlockId, Vec<bool>)>,
    executions: VecDeque<Arc<Execution>>,
    idle_result_count: u32,
    _permit: SemaphorePermit<'a>,
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T) {
    queue.drain(..(queue.len() + 1).saturating_sub(MAX_UNMATCHED_COUNT));
    queue.push_back(item);
}

fn take_first<T>(queue: &mut VecDeque<T>, is_selected: impl FnMut(&T) -> bool) -> Option<T> {
    queue.remove(queue.iter().position(is_selected)?)
}

impl<'a> OutcomeCursor<'a> {
    /// Returns `None` if `feed` has too many.
    pub fn open(feed: &'a BlockFeed) -> Option<Self> {
        let (requests, executions, idle_result_count) = Default::default();
        let _permit = feed.outcome_permits.try_acquire().ok()?;
        Some(Self {
            events: feed.outcome_events.subscribe(),
            requests,
            executions,
            idle_result_count,
            _permit,
        })
    }

    /// Returns the reply if the block is executed already.
    pub fn add_request(&mut self, block_id: BlockId, mut subtree_mask: Vec<bool>) -> Option<Bytes> {
        self.idle_result_count = 0;
        subtree_mask.truncate(subtree_mask.iter().rposition(|is_selected| *is_selected)? + 1);
        let execution =
            take_first(&mut self.executions, |execution| execution.executed.block.get_id() == block_id);
        if let Some(execution) = execution {
            return Some(execution.encode_proof(&subtree_mask));
        }
        push_bounded(&mut self.requests, (block_id, subtree_mask));
        None
    }

    /// Returns the next reply or result, or `None` if the follower has stopped requesting. It is safe to cancel.
    pub async fn read_message(&mut self) -> Option<Bytes> {
        while self.idle_result_count < MAX_IDLE_RESULT_COUNT {
            match self.events.recv().await {
                Ok(OutcomeEvent::Executed(execution)) => {
                    let block_id = execution.executed.block.get_id();
                    match take_first(&mut self.requests, |(requested_id, _)| *requested_id == block_id) {
                        Some((_, subtree_mask)) => return Some(execution.encode_proof(&subtree_mask)),
                        None => push_bounded(&mut self.executions, execution),
                    }
                }
                Ok(OutcomeEvent::Confirmed(entry)) => {
                    self.idle_result_count += 1;
                    return Some(entry.get_encoding());
                }
                // The follower's subscription has the skipped results.
                Err(RecvError::Lagged(_)) => {}
                Err(RecvError::Closed) => break,
            }
        }
        None
    }
}
