//! The recently read chunks of receipts, so that lookups of neighboring transactions share one read of the log.

use std::sync::Arc;

use mesa_types::ReceiptList;
use parking_lot::Mutex;

use crate::error::Result;

/// A page's chunks are used again when its records are verified, so this exceeds those of all concurrent pages.
const ELEMENT_COUNT: usize = 4096;
/// Larger chunks are not kept, so the cache holds at most 128 MiB.
const MAX_CHUNK_BYTES: usize = 32 << 10;

/// The verified receipts and entries of one chunk.
pub(super) struct ChunkContent {
    pub receipts: ReceiptList,
    pub entries: Vec<u8>,
}

/// A block's height, the index of one of its chunks, and its offset in `data`, which a repair changes.
type ChunkKey = (u64, usize, u64);
type Element = Option<(ChunkKey, Arc<ChunkContent>)>;

/// A direct-mapped cache, in which the chunks of one block never displace each other.
pub(super) struct ChunkCache(Box<[Mutex<Element>]>);

impl Default for ChunkCache {
    fn default() -> Self {
        Self((0..ELEMENT_COUNT).map(|_| Mutex::default()).collect())
    }
}

impl ChunkCache {
    /// Returns the chunk at `key`. On a miss it calls `read_chunk`, without holding a lock.
    pub fn get_or_read(
        &self,
        key: ChunkKey,
        read_chunk: impl FnOnce() -> Result<ChunkContent>,
    ) -> Result<Arc<ChunkContent>> {
        let element = &self.0[(key.0.wrapping_mul(0x9E37_79B9) as usize).wrapping_add(key.1) % ELEMENT_COUNT];
        if let Some((_, content)) = element.lock().as_ref().filter(|cached| cached.0 == key) {
            return Ok(content.clone());
        }
        let content = Arc::new(read_chunk()?);
        if content.receipts.as_bytes().len() + content.entries.len() <= MAX_CHUNK_BYTES {
            let _evicted = element.lock().replace((key, content.clone()));
        }
        Ok(content)
    }
}
