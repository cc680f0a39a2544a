//! The stateless stage of both executors.
//!
//! Each executor has its own threads, which decode a block and hand its signature batches to the global rayon
//! pool. None waits for another, so the pool stays busy while the last batch of a block finishes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use mesa_auditor::{BlockChecker, BlockError, CheckedBlock};
use mesa_executor::{PreparedBlock, Strategy};
use mesa_types::{Block, ChainId};

/// A smaller block is checked on one thread, because a wake-up would take longer than the work.
pub(crate) const CONCURRENT_ENTRY_COUNT: usize = 16;

/// The number of blocks that the auditor verifies at once. Its library is the slower one.
pub(crate) const AUDITOR_THREAD_COUNT: usize = 3;

/// The auditor's stateless stage and its duration.
type AuditorCheck = (Result<CheckedBlock, BlockError>, Duration);

/// A block for one of the auditor's verification threads.
pub(crate) struct CheckRequest {
    block: Block,
    /// The number of pool threads that the block's batches should occupy.
    thread_count: usize,
    reply: Sender<AuditorCheck>,
}

/// A block that the primary has verified, and that the auditor may still be verifying.
pub(crate) struct VerifiedBlock {
    pub(crate) prepared: PreparedBlock,
    pub(crate) auditor_check: Receiver<AuditorCheck>,
    /// Whether the auditor may start executing before its signature checks end.
    pub(crate) may_speculate: bool,
    pub(crate) submit_time: Instant,
    pub(crate) primary_duration: Duration,
}

#[derive(Clone)]
pub(crate) struct Verifier {
    pub(crate) chain_id: ChainId,
    pub(crate) checker: BlockChecker,
    pub(crate) auditor_requests: Sender<CheckRequest>,
    /// The blocks whose signatures the auditor has yet to check.
    pub(crate) unchecked_block_count: Arc<AtomicUsize>,
}

impl Verifier {
    pub(crate) fn verify_block(
        &self,
        block: &Block,
        strategy: Strategy,
        submit_time: Instant,
    ) -> VerifiedBlock {
        let (reply, auditor_check) = crossbeam_channel::bounded(1);
        let is_concurrent = block.get_entry_count() >= CONCURRENT_ENTRY_COUNT;
        // With a backlog, saving CPU matters more than this block's latency. Speculation decodes a block twice,
        // and small batches cost more per signature.
        let backlog = self.unchecked_block_count.fetch_add(1, Ordering::Relaxed);
        let thread_count = rayon::current_num_threads();
        let may_speculate = is_concurrent && backlog == 0 && thread_count > 1;
        let thread_count =
            if backlog > 1 { thread_count.div_ceil(AUDITOR_THREAD_COUNT) } else { thread_count };
        let request = CheckRequest { block: block.clone(), thread_count, reply };
        if is_concurrent {
            self.auditor_requests.send(request).expect("the auditor's threads outlive their senders");
        } else {
            check_block(&self.checker, &self.unchecked_block_count, request);
        }
        let (prepared, primary_duration) =
            measure_duration(|| PreparedBlock::new(&self.chain_id, block.clone(), strategy));
        VerifiedBlock { prepared, auditor_check, may_speculate, submit_time, primary_duration }
    }
}

/// Runs the auditor's stateless stage. The reply is dropped if the block will not be executed.
pub(crate) fn check_block(
    checker: &BlockChecker,
    unchecked_block_count: &AtomicUsize,
    request: CheckRequest,
) {
    let CheckRequest { block, thread_count, reply } = request;
    let check = measure_duration(|| {
        checker.check_block_on_threads(&block.get_header().encode(), block.get_payload(), thread_count)
    });
    unchecked_block_count.fetch_sub(1, Ordering::Relaxed);
    reply.send(check).ok();
}

pub(crate) fn measure_duration<T>(function: impl FnOnce() -> T) -> (T, Duration) {
    let start_time = Instant::now();
    (function(), start_time.elapsed())
}
