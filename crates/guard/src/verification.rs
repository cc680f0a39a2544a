//! The stateless stage of both executors.

use std::time::{Duration, Instant};

use mesa_auditor::{BlockChecker, BlockError, CheckedBlock};
use mesa_executor::{PreparedBlock, Strategy};
use mesa_types::{Block, ChainId};

/// For a smaller block, waking a second thread takes longer than the primary's share of the work.
const CONCURRENT_ENTRY_COUNT: usize = 16;

/// A block whose signatures both implementations have checked.
pub(crate) struct VerifiedBlock {
    pub(crate) prepared: PreparedBlock,
    pub(crate) checked: Result<CheckedBlock, BlockError>,
    pub(crate) submit_time: Instant,
    pub(crate) primary_duration: Duration,
    pub(crate) auditor_duration: Duration,
}

#[derive(Clone, Copy)]
pub(crate) struct Verifier {
    pub(crate) chain_id: ChainId,
    pub(crate) checker: BlockChecker,
}

impl Verifier {
    pub(crate) fn verify_block(
        &self,
        block: &Block,
        strategy: Strategy,
        submit_time: Instant,
    ) -> VerifiedBlock {
        let prepare = || measure_duration(|| PreparedBlock::new(&self.chain_id, block.clone(), strategy));
        let check =
            || measure_duration(|| self.checker.check_block(&block.header().encode(), block.payload()));
        // The auditor's library is the slower one, so it starts first.
        let ((checked, auditor_duration), (prepared, primary_duration)) =
            run_concurrently(block.entry_count() >= CONCURRENT_ENTRY_COUNT, check, prepare);
        VerifiedBlock { prepared, checked, submit_time, primary_duration, auditor_duration }
    }
}

pub(crate) fn measure_duration<T>(function: impl FnOnce() -> T) -> (T, Duration) {
    let start_time = Instant::now();
    (function(), start_time.elapsed())
}

/// Runs `local` on this thread. `other` runs on the pool at the same time if `is_concurrent`, or else afterwards.
pub(crate) fn run_concurrently<A, B: Send>(
    is_concurrent: bool,
    local: impl FnOnce() -> A,
    other: impl FnOnce() -> B + Send,
) -> (A, B) {
    if !is_concurrent {
        return (local(), other());
    }
    let mut other_result = None;
    let local_result = rayon::in_place_scope(|scope| {
        scope.spawn(|_| other_result = Some(other()));
        local()
    });
    (local_result, other_result.expect("the scope waits for its task"))
}
