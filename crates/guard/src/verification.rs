//! The stateless stage of both executors.
//!
//! One thread takes a block and queues the signature batches of both executors on the global rayon pool. The pool
//! runs them in FIFO order, so an older block finishes first, and the next block's batches fill the idle workers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, bounded};
use mesa_auditor::{BlockChecker, BlockError, CheckedBlock};
use mesa_executor::{PreparedBlock, Strategy};
use mesa_types::{Block, ChainId};

/// The number of blocks that are verified at once.
pub(crate) const VERIFIER_THREAD_COUNT: usize = 3;

/// A block with the results of its stateless stages, which may still be running. Each comes with its duration.
pub(crate) struct Verification {
    pub(crate) block: Block,
    pub(crate) submit_time: Instant,
    pub(crate) prepared: Receiver<(PreparedBlock, Duration)>,
    pub(crate) checked: Receiver<(Result<CheckedBlock, BlockError>, Duration)>,
}

/// The work that completes a [`Verification`].
pub(crate) struct VerificationRequest {
    block: Block,
    strategy: Strategy,
    prepared: Sender<(PreparedBlock, Duration)>,
    checked: Sender<(Result<CheckedBlock, BlockError>, Duration)>,
}

#[derive(Clone)]
pub(crate) struct Verifier {
    pub(crate) chain_id: ChainId,
    checker: BlockChecker,
    /// The requests that are queued or running.
    request_count: Arc<AtomicUsize>,
}

impl Verifier {
    pub(crate) fn new(chain_id: ChainId, checker: BlockChecker) -> Self {
        Self { chain_id, checker, request_count: Arc::default() }
    }

    /// The caller passes the request to [`Self::run_request`], on any thread.
    pub(crate) fn create_request(
        &self,
        block: Block,
        strategy: Strategy,
        submit_time: Instant,
    ) -> (VerificationRequest, Verification) {
        let (prepared_sender, prepared) = bounded(1);
        let (checked_sender, checked) = bounded(1);
        self.request_count.fetch_add(1, Ordering::Relaxed);
        (
            VerificationRequest {
                block: block.clone(),
                strategy,
                prepared: prepared_sender,
                checked: checked_sender,
            },
            Verification { block, submit_time, prepared, checked },
        )
    }

    /// Verifies `block` for both executors, and returns when both have finished.
    pub(crate) fn verify_block(
        &self,
        block: Block,
        strategy: Strategy,
        submit_time: Instant,
    ) -> Verification {
        let (request, verification) = self.create_request(block, strategy, submit_time);
        self.run_request(request);
        verification
    }

    /// Runs both stateless stages. Their results are dropped if the block will not be executed.
    pub(crate) fn run_request(&self, request: VerificationRequest) {
        let VerificationRequest { block, strategy, prepared, checked } = request;
        // The two executors share the pool. Under a backlog, later blocks keep it busy, and fewer batches cost
        // less per signature.
        let stage_count = if self.request_count.load(Ordering::Relaxed) > 1 { 4 } else { 2 };
        let thread_count = rayon::current_num_threads().div_ceil(stage_count);
        let start_time = Instant::now();
        rayon::in_place_scope(|scope| {
            PreparedBlock::spawn_batches(
                scope,
                &self.chain_id,
                &block,
                strategy,
                thread_count,
                move |block| drop(prepared.send((block, start_time.elapsed()))),
            );
            let (header, payload) = (block.get_header().encode(), block.get_payload());
            let check = || self.checker.check_block_on_threads(&header, payload, thread_count);
            checked.send(measure_duration(check)).ok();
        });
        self.request_count.fetch_sub(1, Ordering::Relaxed);
    }
}

pub(crate) fn measure_duration<T>(function: impl FnOnce() -> T) -> (T, Duration) {
    let start_time = Instant::now();
    (function(), start_time.elapsed())
}
