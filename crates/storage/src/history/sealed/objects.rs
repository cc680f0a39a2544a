//! The interface and the settings of a history store.

use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use mesa_types::{Confirmation, Hash};

/// Immutable objects whose names have `/` as a separator. Each call blocks, for a bounded time.
pub trait ObjectStore: Debug + Send + Sync {
    /// Reads `range` of an object, or all of it. The error of an absent object is [`io::ErrorKind::NotFound`], and that
    /// of a range beyond its end is [`io::ErrorKind::UnexpectedEof`].
    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Bytes>;
    /// Creates an object atomically and durably. The error of an existing one is [`io::ErrorKind::AlreadyExists`].
    fn create_object(&self, name: &str, bytes: Bytes) -> io::Result<()>;
    /// Returns the last component of each object and each prefix directly below `prefix`, in any order.
    fn list_names(&self, prefix: &str) -> io::Result<Vec<String>>;
    /// Removes the objects below `prefix`.
    fn remove_objects(&self, prefix: &str) -> io::Result<()>;
}

/// Decides which stored confirmations can link the blocks below lost ones.
pub trait ConfirmationVerifier: Send + Sync {
    /// Whether the validator set that is current now has signed `confirmation`. Retired keys could sign any.
    fn is_signed_by_current_set(&self, confirmation: &Confirmation) -> bool;
}

impl Debug for dyn ConfirmationVerifier {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("ConfirmationVerifier")
    }
}

/// How a [`crate::ChainStore`] uses a history store.
#[derive(Clone, Debug)]
pub struct HistoryStoreConfig {
    /// The objects of this chain.
    pub objects: Arc<dyn ObjectStore>,
    /// The directory or the URL of the store, for error messages.
    pub location: String,
    /// Whether this node seals volumes, merges indexes and repairs damage.
    pub is_writer: bool,
    /// Whether reads of the heights that the disk lacks use the store.
    pub serves_reads: bool,
    /// Whether the missing blocks that the store serves count as present in [`crate::ChainStore::get_health`].
    pub completes_history: bool,
    /// Whether a recovery has ended the chain, so that the store can end with blocks of another fork.
    pub is_chain_ended: bool,
    /// The operator's result hashes, by height. They link stored blocks that no checkpoint follows.
    pub trusted_results: Vec<(u64, Hash)>,
    /// Without it, only a trusted result links the blocks below lost ones.
    pub confirmation_verifier: Option<Arc<dyn ConfirmationVerifier>>,
    /// Whether a block is pruned only after it was read back from the store. Otherwise it only waits for the store's
    /// height, and only while the disk has space.
    pub limits_pruning: bool,
    /// A volume is sealed once this many blocks are finalized above the store.
    pub volume_blocks: u64,
    /// A volume also ends at this many index entries, each of which takes 16 bytes of memory.
    pub volume_index_entries: usize,
    /// A writer stores a snapshot after this many blocks.
    pub snapshot_interval_blocks: u64,
    /// With it, a block is pruned only while the store has a snapshot that it has accepted.
    pub snapshot_verifier: Option<SnapshotStreamVerifier>,
    /// The uncompressed length at which a page ends.
    pub page_bytes: usize,
    /// The length at which an object ends.
    pub pack_bytes: usize,
    /// The capacity of the cache of uncompressed pages.
    pub cache_bytes: u64,
    /// The limit on the concurrent requests of one lookup. Each further lookup adds one.
    pub read_thread_count: usize,
    /// The number of threads that encode blocks, and of the packs that are written at once.
    pub write_thread_count: usize,
    /// The names of new objects have consecutive numbers from this on, which no other process may use.
    pub first_nonce: u64,
}

/// Checks the encoding of a snapshot against the state hash in its header.
pub(super) type SnapshotStreamVerifier = fn(&mut dyn std::io::Read) -> Result<(), String>;

impl HistoryStoreConfig {
    /// The default of `cache_bytes`.
    pub const DEFAULT_CACHE_BYTES: u64 = 256 << 20;
    /// A day at 10 ms slots.
    pub const DEFAULT_SNAPSHOT_INTERVAL_BLOCKS: u64 = 8_640_000;

    /// Makes pruning wait for a snapshot in the store that the auditor has verified.
    pub fn require_snapshot(self) -> Self {
        let verify_stream: SnapshotStreamVerifier =
            |stream| mesa_auditor::verify_snapshot(stream).map(drop).map_err(|error| error.to_string());
        Self { snapshot_verifier: Some(verify_stream), ..self }
    }

    /// Returns the settings of a node that only serves reads from `objects`.
    pub fn new(objects: Arc<dyn ObjectStore>) -> Self {
        Self {
            objects,
            location: String::new(),
            is_writer: false,
            serves_reads: true,
            completes_history: false,
            is_chain_ended: false,
            trusted_results: Vec::new(),
            confirmation_verifier: None,
            limits_pruning: false,
            volume_blocks: 16_384,
            volume_index_entries: 1 << 23,
            snapshot_interval_blocks: Self::DEFAULT_SNAPSHOT_INTERVAL_BLOCKS,
            snapshot_verifier: None,
            page_bytes: 16 << 10,
            pack_bytes: 4 << 20,
            cache_bytes: Self::DEFAULT_CACHE_BYTES,
            read_thread_count: 32,
            write_thread_count: 4,
            first_nonce: rand::random(),
        }
    }
}

/// What a node knows about its history store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HistoryStoreStatus {
    /// The highest height that the store was last seen to have of this node's chain.
    pub height: u64,
    /// The number of indexes that a lookup searches.
    pub segment_count: u64,
    /// The reads, polls, writes and merges that have failed since the start.
    pub failure_count: u64,
}
