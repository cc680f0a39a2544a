//! Shares one quorum round among all the finalized reads that arrived before it began.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::backend::RpcResult;
use crate::{Node, Unavailable};

type Waiter = oneshot::Sender<Result<(), Unavailable>>;

pub(crate) struct ReadBarrier {
    node: Arc<dyn Node>,
    timeout: Duration,
    /// The reads that await the next round, or `None` while no round runs. The request budget bounds their number.
    waiters: Arc<Mutex<Option<Vec<Waiter>>>>,
}

impl ReadBarrier {
    pub fn new(node: Arc<dyn Node>, timeout: Duration) -> Self {
        Self { node, timeout, waiters: Arc::default() }
    }

    /// Waits for a round that begins after this call. Joining a running round could miss a finalized slot.
    pub async fn wait_for_round(&self) -> RpcResult<()> {
        let (sender, receiver) = oneshot::channel();
        let is_idle = {
            let mut waiters = self.waiters.lock();
            let is_idle = waiters.is_none();
            waiters.get_or_insert_default().push(sender);
            is_idle
        };
        if is_idle {
            tokio::spawn(run_rounds(self.node.clone(), self.timeout, self.waiters.clone()));
        }
        let result = tokio::time::timeout(self.timeout, receiver).await;
        Ok(result.ok().and_then(Result::ok).unwrap_or(Err(Unavailable::QuorumUnavailable))?)
    }
}

async fn run_rounds(node: Arc<dyn Node>, timeout: Duration, waiters: Arc<Mutex<Option<Vec<Waiter>>>>) {
    loop {
        let round = {
            let mut waiters = waiters.lock();
            let Some(round) = waiters.take().filter(|round| !round.is_empty()) else { return };
            *waiters = Some(Vec::new());
            round
        };
        let result = tokio::time::timeout(timeout, node.wait_for_read_barrier()).await;
        let result = result.unwrap_or(Err(Unavailable::QuorumUnavailable));
        for waiter in round {
            // The read may have timed out.
            waiter.send(result.clone()).ok();
        }
    }
}
