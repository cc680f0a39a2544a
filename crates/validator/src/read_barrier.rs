//! Connects waiting finalized reads with the core's quorum rounds.

use std::collections::VecDeque;

use mesa_consensus::Input;
use mesa_rpc::Unavailable;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::inbox::Inbox;

/// The maximum number of unanswered barriers.
const MAX_WAITER_COUNT: usize = 4_096;

#[derive(Default)]
struct Waiters {
    last_request: u64,
    queue: VecDeque<(u64, oneshot::Sender<bool>)>,
}

/// The unanswered read barriers, in request order.
#[derive(Default)]
pub(crate) struct ReadBarriers(Mutex<Waiters>);

impl ReadBarriers {
    /// Starts a barrier and waits for its outcome.
    pub async fn wait_for_barrier(&self, inbox: &Inbox) -> Result<(), Unavailable> {
        let (sender, receiver) = oneshot::channel();
        {
            let mut waiters = self.0.lock();
            if waiters.queue.len() >= MAX_WAITER_COUNT {
                return Err(Unavailable::QuorumUnavailable);
            }
            waiters.last_request += 1;
            let request = waiters.last_request;
            waiters.queue.push_back((request, sender));
            inbox.post_local(Input::ReadBarrier { request });
        }
        if receiver.await == Ok(true) { Ok(()) } else { Err(Unavailable::QuorumUnavailable) }
    }

    /// Answers every barrier up to `request`.
    pub fn resolve_barriers(&self, request: u64, is_ready: bool) {
        let mut waiters = self.0.lock();
        while let Some((_, sender)) = waiters.queue.pop_front_if(|(waiting, _)| *waiting <= request) {
            let _ = sender.send(is_ready);
        }
    }
}
