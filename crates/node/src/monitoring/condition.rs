//! The part of a [`Condition`] that applies to every kind of node.

use std::time::Duration;

use mesa_api::{Condition, NodeState};
use mesa_files::PendingIo;
use mesa_storage::ChainStore;

use crate::incident_log::has_mismatch;

/// A reason names a write or a sync that has been pending for this time.
const SLOW_IO_AGE: Duration = Duration::from_secs(2);

pub(super) fn find_slow_io() -> Option<PendingIo> {
    mesa_files::find_oldest_io().filter(|io| io.start_time.elapsed() >= SLOW_IO_AGE)
}

/// Completes the `state` in which a node follows the network with what applies to every kind of node: its answers, the
/// history in its `store`, and its disk.
pub fn build_condition(store: &ChainStore, state: NodeState, reason: String) -> Condition {
    let storage = store.get_health();
    let (state, mut reason) = match state {
        NodeState::Ready | NodeState::WrongClock if has_mismatch() => (
            NodeState::Inconsistent,
            "an answer or stored data differed from the auditor's; a restart rebuilds the derived data"
                .into(),
        ),
        NodeState::Ready if !storage.is_complete() => (
            NodeState::Repairing,
            format!(
                "{reason}, with {} missing blocks, {} damaged blocks and {} damaged indexes",
                storage.missing_block_count, storage.damaged_block_count, storage.damaged_index_count
            ),
        ),
        _ => (state, reason),
    };
    if let Some(PendingIo { name, path, start_time }) = find_slow_io() {
        // Clients read the reason too, so it omits the directory.
        let (file_name, age_s) =
            (path.file_name().unwrap_or_default().display(), start_time.elapsed().as_secs());
        reason += &format!("; the disk has not completed the {name} of {file_name} for {age_s} s");
    }
    Condition { state, reason }
}
