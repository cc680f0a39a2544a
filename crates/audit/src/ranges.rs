//! Replays consecutive ranges of blocks in parallel, each from an untrusted snapshot that the preceding one must reach.

use std::sync::atomic::{AtomicUsize, Ordering};

use mesa_auditor::Hash;
use tokio::runtime::Runtime;

use crate::replay::{Boundary, Replay};
use crate::sets::fetch_proven_sets;
use crate::source::{AuditError, audit_history};

/// Returns the result hash of the first state, and the end of the range.
async fn audit_range(
    mut replay: Replay,
    genesis_json: &[u8],
    address: &str,
    end_height: u64,
) -> Result<(Hash, Boundary), AuditError> {
    if replay.get_height() > 0 {
        let sets = fetch_proven_sets(genesis_json, address).await.map_err(AuditError::Client)?;
        sets.iter().for_each(|set| replay.add_set(set));
    }
    let start_hash = replay.compute_result_hash();
    replay.boundary_height = end_height;
    audit_history(&mut replay, address, false, |_| ()).await?;
    Ok((start_hash, replay.boundary.ok_or(AuditError::WrongSnapshot(end_height))?))
}

/// Verifies the blocks of `address` from the genesis to the last of the ascending `snapshot_heights`, with `job_count`
/// replays at once. `start_replay` loads the state at one of those heights or at 0.
///
/// Returns the replay at the last height, whose report will count the earlier blocks too.
pub fn audit_ranges<E: From<AuditError> + Send>(
    runtime: &Runtime,
    genesis_json: &[u8],
    address: &str,
    snapshot_heights: &[u64],
    job_count: usize,
    start_replay: impl Fn(u64) -> Result<Replay, E> + Sync,
) -> Result<Replay, E> {
    let (heights, next_index) = ([&[0], snapshot_heights].concat(), AtomicUsize::new(0));
    let run_job = || {
        let audit_next_range = || {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            let end_height = *snapshot_heights.get(index)?;
            let outcome = start_replay(heights[index]).and_then(|replay| {
                Ok(runtime.block_on(audit_range(replay, genesis_json, address, end_height))?)
            });
            Some((index, outcome.inspect_err(|_| next_index.store(heights.len(), Ordering::Relaxed))))
        };
        Vec::from_iter(std::iter::from_fn(audit_next_range))
    };
    let mut outcomes = std::thread::scope(|scope| {
        let jobs = Vec::from_iter((0..job_count.clamp(1, heights.len())).map(|_| scope.spawn(run_job)));
        Vec::from_iter(jobs.into_iter().flat_map(|job| job.join().expect("a replay does not panic")))
    });
    outcomes.sort_by_key(|(index, _)| *index);
    let ranges: Vec<_> = outcomes.into_iter().map(|(_, outcome)| outcome).collect::<Result<_, E>>()?;
    let mut replay = start_replay(heights[snapshot_heights.len()])?;
    let start_hashes = ranges.iter().skip(1).map(|range| range.0).chain([replay.compute_result_hash()]);
    for (((_, boundary), start_hash), height) in ranges.iter().zip(start_hashes).zip(snapshot_heights) {
        if boundary.result_hash != start_hash {
            return Err(AuditError::WrongSnapshot(*height).into());
        }
        replay.add_earlier_range(boundary);
    }
    Ok(replay)
}
