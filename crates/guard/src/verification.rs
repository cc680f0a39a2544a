//! The stateless stage of both executors.
//!
//! Each executor has its own thread, which decodes a block and hands its signature batches to the global
//! rayon pool. Neither waits for the other, so the pool stays busy while one of them finishes a block.

use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use mesa_auditor::{BlockChecker, BlockError, CheckedBlock};
use mesa_executor::{PreparedBlock, Strategy};
use mesa_types::{Block, ChainId};

/// A smaller block is checked on one thread, because a wake-up would take longer than the work.
pub(crate) const CONCURRENT_ENTRY_COUNT: usize = 16;

/// The auditor's stateless stage and its duration.
type AuditorCheck = (Result<CheckedBlock, BlockError>, Duration);
/// A block for the auditor's thread, and where to send the result.
pub(crate) type CheckRequest = (Block, Sender<AuditorCheck>);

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
}

impl Verifier {
    pub(crate) fn verify_block(
        &self,
        block: &Block,
        strategy: Strategy,
        submit_time: Instant,
    ) -> VerifiedBlock {
        let (reply, auditor_check) = crossbeam_channel::bounded(1);
        let is_concurrent = block.entry_count() >= CONCURRENT_ENTRY_COUNT;
        // Speculation decodes the block twice, so it is skipped when verification is short of CPU.
        let may_speculate =
            is_concurrent && self.auditor_requests.is_empty() && rayon::current_num_threads() > 1;
        if is_concurrent {
            self.auditor_requests
                .send((block.clone(), reply))
                .expect("the auditor's thread outlives its senders");
        } else {
            check_block(&self.checker, (block.clone(), reply));
        }
        let (prepared, primary_duration) =
            measure_duration(|| PreparedBlock::new(&self.chain_id, block.clone(), strategy));
        VerifiedBlock { prepared, auditor_check, may_speculate, submit_time, primary_duration }
    }
}

/// Runs the auditor's stateless stage. The reply is dropped if the block will not be executed.
pub(crate) fn check_block(checker: &BlockChecker, (block, reply): CheckRequest) {
    reply.send(measure_duration(|| checker.check_block(&block.header().encode(), block.payload()))).ok();
}

pub(crate) fn measure_duration<T>(function: impl FnOnce() -> T) -> (T, Duration) {
    let start_time = Instant::now();
    (function(), start_time.elapsed())
}
