//! Connects waiting finalized reads with the core's quorum rounds.
//!
//! Reads join an open batch, which the consensus thread seals and hands to the core as one request. While the core
//! has a request that waits for its round, the thread has a deadline and polls, so further reads do not wake it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use mesa_consensus::Input;
use mesa_rpc::Unavailable;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::inbox::Inbox;
use crate::metrics::{Metrics, Stage};

/// The maximum number of sealed batches. Further reads stay in the open batch.
const MAX_SEALED_BATCHES: usize = 4_096;

struct Batch {
    /// Becomes true when the barrier is passed. The sender is dropped without that if it fails.
    is_ready: watch::Sender<bool>,
    open_time: Instant,
}

#[derive(Default)]
struct Batches {
    open: Option<Batch>,
    last_request: u64,
    passed_count: u64,
    sealed: VecDeque<(u64, Batch)>,
    /// Whether the consensus thread will call `seal_batch` without another wake-up.
    is_polled: bool,
}

/// The unanswered read barriers, in request order.
pub(crate) struct ReadBarriers {
    batches: Mutex<Batches>,
    inbox: Inbox,
    metrics: Arc<Metrics>,
}

impl ReadBarriers {
    pub fn new(inbox: Inbox, metrics: Arc<Metrics>) -> Self {
        Self { batches: Mutex::default(), inbox, metrics }
    }

    /// Joins the open batch and waits for its outcome.
    pub async fn wait_for_barrier(&self) -> Result<(), Unavailable> {
        let (mut is_ready, was_polled) = {
            let mut batches = self.batches.lock();
            let open_batch = || Batch { is_ready: watch::Sender::new(false), open_time: Instant::now() };
            let is_ready = batches.open.get_or_insert_with(open_batch).is_ready.subscribe();
            (is_ready, std::mem::replace(&mut batches.is_polled, true))
        };
        if !was_polled {
            self.inbox.post_local(Input::Tick);
        }
        is_ready.changed().await.map_err(|_| Unavailable::QuorumUnavailable)
    }

    /// Closes the open batch, and returns the input that requests its barrier.
    pub fn seal_batch(&self) -> Option<Input> {
        let mut batches = self.batches.lock();
        let has_capacity = batches.sealed.len() < MAX_SEALED_BATCHES;
        let batch = batches.open.take_if(|_| has_capacity)?;
        batches.last_request += 1;
        let request = batches.last_request;
        batches.sealed.push_back((request, batch));
        Some(Input::ReadBarrier { request })
    }

    /// Makes the next read wake the consensus thread, or wakes it now if a batch can be sealed.
    pub fn request_wake_up(&self) {
        let mut batches = self.batches.lock();
        batches.is_polled = batches.open.is_some();
        if batches.is_polled && batches.sealed.len() < MAX_SEALED_BATCHES {
            self.inbox.post_local(Input::Tick);
        }
    }

    /// Returns the number of batches whose round has succeeded. It includes a batch before that batch's reads resume.
    pub fn count_passed(&self) -> u64 {
        self.batches.lock().passed_count
    }

    /// Answers every barrier up to `request`.
    pub fn resolve_barriers(&self, request: u64, is_ready: bool) {
        let resolved: Vec<_> = {
            let Batches { sealed, passed_count, .. } = &mut *self.batches.lock();
            let batch_count = sealed.partition_point(|(waiting, _)| *waiting <= request);
            *passed_count += if is_ready { batch_count as u64 } else { 0 };
            sealed.drain(..batch_count).collect()
        };
        for (_, batch) in resolved.into_iter().filter(|_| is_ready) {
            batch.is_ready.send_replace(true);
            self.metrics.observe_stage(Stage::ReadBarrier, batch.open_time.elapsed());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn count_wake_ups(inbox: &Inbox) -> usize {
        let mut commands = VecDeque::new();
        inbox.receive_batch(&mut commands, Instant::now(), 0);
        commands.len()
    }

    #[test]
    fn read_never_joins_a_sealed_batch() {
        let barriers = ReadBarriers::new(Inbox::default(), Arc::new(Metrics::new()));
        let mut reads: [_; 3] = std::array::from_fn(|_| Box::pin(barriers.wait_for_barrier()));
        let mut poll_read = |index: usize| reads[index].as_mut().now_or_never();
        assert_eq!([poll_read(0), poll_read(1)], [None, None]);
        assert!(matches!(barriers.seal_batch(), Some(Input::ReadBarrier { request: 1 })));
        assert_eq!(poll_read(2), None);
        barriers.resolve_barriers(1, true);
        assert_eq!([poll_read(0), poll_read(1), poll_read(2)], [Some(Ok(())), Some(Ok(())), None]);
        assert!(matches!(barriers.seal_batch(), Some(Input::ReadBarrier { request: 2 })));
        barriers.resolve_barriers(2, false);
        assert_eq!(poll_read(2), Some(Err(Unavailable::QuorumUnavailable)));
        assert_eq!(barriers.count_passed(), 1);
    }

    #[test]
    fn read_wakes_the_consensus_thread_only_when_it_does_not_poll() {
        let inbox = Inbox::default();
        let barriers = ReadBarriers::new(inbox.clone(), Arc::new(Metrics::new()));
        let start_read = || assert_eq!(barriers.wait_for_barrier().now_or_never(), None);
        start_read();
        start_read();
        assert_eq!(count_wake_ups(&inbox), 1);
        barriers.seal_batch().unwrap();
        start_read();
        assert_eq!(count_wake_ups(&inbox), 0);
        barriers.request_wake_up();
        assert_eq!(count_wake_ups(&inbox), 1);
        barriers.seal_batch().unwrap();
        barriers.request_wake_up();
        assert_eq!(count_wake_ups(&inbox), 0);
        start_read();
        assert_eq!(count_wake_ups(&inbox), 1);
    }
}
