//! Verifies a block's operands on helper threads, in chunks and ahead of the programs. The serial thread never waits for a
//! helper, which may be busy with the parent block or descheduled: it verifies any chunk that it needs and does not find.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;

use super::operands::GroupList;
use super::verifier::GroupCopies;
use super::{GroupMismatch, GroupVerifier, GroupedRecord};

/// About 10 µs of work.
pub const CHUNK_GROUP_COUNT: usize = 64;

type ChunkResult<T> = Result<GroupCopies<T>, GroupMismatch>;

/// The operands of one block in one table.
pub struct Preparation<T> {
    verifier: Arc<GroupVerifier<T>>,
    list: Arc<GroupList>,
    /// The first chunk that no thread has started.
    next_chunk: AtomicUsize,
    finished_chunks: Vec<Mutex<Option<ChunkResult<T>>>>,
}

impl<T: GroupedRecord> Preparation<T> {
    pub fn new(verifier: Arc<GroupVerifier<T>>, list: Arc<GroupList>) -> Self {
        let finished_chunks = list.groups.chunks(CHUNK_GROUP_COUNT).map(|_| Mutex::new(None)).collect();
        Self { verifier, list, next_chunk: AtomicUsize::new(0), finished_chunks }
    }

    pub fn get_chunk_count(&self) -> usize {
        self.finished_chunks.len()
    }

    fn verify_chunk(&self, chunk: usize) -> ChunkResult<T> {
        self.verifier
            .copy_groups(self.list.groups.chunks(CHUNK_GROUP_COUNT).nth(chunk).expect("the chunk exists"))
    }

    /// Returns false if every chunk has been started.
    fn prepare_next_chunk(&self) -> bool {
        let chunk = self.next_chunk.fetch_add(1, Ordering::Relaxed);
        let Some(finished) = self.finished_chunks.get(chunk) else { return false };
        let result = self.verify_chunk(chunk);
        *finished.lock() = Some(result);
        true
    }

    /// Call it at most once per chunk. A helper's later result for that chunk is dropped, so it does not matter that the
    /// block's own changes may make that one a mismatch.
    pub fn take_chunk(&self, chunk: usize) -> ChunkResult<T> {
        loop {
            if let Some(result) = self.finished_chunks[chunk].lock().take() {
                return result;
            }
            if !self.prepare_next_chunk() {
                let result = self.finished_chunks[chunk].lock().take();
                return result.unwrap_or_else(|| self.verify_chunk(chunk));
            }
        }
    }

    /// Makes the helpers skip the chunks that have not been started.
    pub fn cancel_chunks(&self) {
        self.next_chunk.fetch_max(self.get_chunk_count(), Ordering::Relaxed);
    }
}

/// The task of a helper. It advances both tables at the same relative pace, as the programs do.
pub fn prepare_chunks<A: GroupedRecord, B: GroupedRecord>(first: &Preparation<A>, second: &Preparation<B>) {
    loop {
        let is_first_behind = first.next_chunk.load(Ordering::Relaxed) * second.get_chunk_count()
            <= second.next_chunk.load(Ordering::Relaxed) * first.get_chunk_count();
        if !((is_first_behind && first.prepare_next_chunk())
            || second.prepare_next_chunk()
            || first.prepare_next_chunk())
        {
            return;
        }
    }
}
