//! The **history store**: the finalized blocks and their index as immutable objects (`docs/history-store.md`).
//!
//! Only its own threads and clients' reads call the object store, and they hold no lock of the local history meanwhile.

mod anchors;
mod blocks;
mod catalog;
mod concurrency;
pub(crate) mod confirmations;
mod gaps;
mod index;
mod links;
pub(crate) mod merge;
pub(crate) mod objects;
pub(crate) mod reader;
mod results;
mod rollback;
mod scrub;
mod sealing;
mod snapshot_check;
pub(crate) mod snapshots;
mod tree;
pub(crate) mod verification;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use mesa_types::{ChainId, Hash};
use parking_lot::Mutex;
use quick_cache::sync::Cache;

pub(super) use self::blocks::{BlockHead, BlockReader};
use self::catalog::Catalog;
use self::concurrency::ThreadBudget;
use self::links::LinkCache;
use self::objects::{HistoryStoreConfig, HistoryStoreStatus};
use self::rollback::CatalogWatermark;
use self::tree::PageStore;
use crate::background::{StopSignal, lower_thread_priority};
use crate::config::ReceiptsHasher;
use crate::error::{IoContext, Result, StorageError};
use crate::{ChainStore, Checkpoints, DataDirectory};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Each consecutive failure doubles the delay up to this, because a failed write leaves objects behind.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);
const CACHED_CATALOG_COUNT: usize = 256;
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct HistoryStore {
    chain_id: ChainId,
    compute_receipts_hash: Option<ReceiptsHasher>,
    pages: PageStore,
    read_threads: ThreadBudget,
    write_threads: rayon::ThreadPool,
    /// The height of the record that a lookup found last. The next one starts in its segment.
    last_match_height: AtomicU64,
    /// The newest one that was read. Its lock is held during requests.
    catalog: Mutex<Arc<Catalog>>,
    /// `None` on a node that only serves reads, which serves whatever the store has.
    watermark: Option<Mutex<CatalogWatermark>>,
    /// By the hash of a root of blocks in which a read has found damage, the last catalog before that root.
    earlier_catalogs: Cache<Hash, Arc<Catalog>>,
    /// A catalog, and the height up to which it is known to have this node's chain.
    linked: Mutex<(Arc<Catalog>, u64)>,
    links: LinkCache,
    /// Only on an ended chain, those of the recovery's sources, and those that are derived from them.
    source_checkpoints: Option<Checkpoints>,
    /// The last first height of a gap that this writer has asked its peers for.
    refetched_height: AtomicU64,
    /// The height of the last stored snapshot, or 0, if none up to it permits a pruning.
    unusable_snapshot_height: Mutex<Option<u64>>,
    failure_count: AtomicU64,
    warning_time: Mutex<Option<Instant>>,
}

impl HistoryStore {
    /// Makes no request.
    pub fn new(
        config: HistoryStoreConfig,
        directory: &DataDirectory,
        compute_receipts_hash: Option<ReceiptsHasher>,
    ) -> Result<Self> {
        let read_threads = ThreadBudget::new(config.read_thread_count);
        let write_threads = rayon::ThreadPoolBuilder::new()
            .num_threads(if config.is_writer { config.write_thread_count } else { 1 })
            .thread_name(|_| "storage-encode".into())
            .start_handler(|_| lower_thread_priority())
            .build()
            .map_err(std::io::Error::other)
            .add_context("start the threads of", "the history store".as_ref())?;
        let chain_id = directory.get_chain_id();
        let catalog = Arc::new(Catalog::new(chain_id));
        let watermark = (config.is_writer || config.limits_pruning)
            .then(|| CatalogWatermark::open(directory).map(Mutex::new))
            .transpose()?;
        Ok(Self {
            chain_id,
            compute_receipts_hash,
            source_checkpoints: config.is_chain_ended.then(|| Checkpoints::open_copied(directory)),
            pages: PageStore::new(config),
            read_threads,
            write_threads,
            last_match_height: AtomicU64::default(),
            linked: Mutex::new((catalog.clone(), 0)),
            catalog: Mutex::new(catalog),
            watermark,
            links: LinkCache::new(),
            earlier_catalogs: Cache::new(CACHED_CATALOG_COUNT),
            refetched_height: AtomicU64::default(),
            unusable_snapshot_height: Mutex::default(),
            failure_count: AtomicU64::default(),
            warning_time: Mutex::default(),
        })
    }

    pub fn get_config(&self) -> &HistoryStoreConfig {
        &self.pages.config
    }

    pub fn record_failure(&self, error: &StorageError) {
        let failure_count = self.failure_count.fetch_add(1, Ordering::Relaxed) + 1;
        let mut warning_time = self.warning_time.lock();
        if warning_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            *warning_time = Some(Instant::now());
            tracing::warn!(%error, failure_count, "an operation on the history store failed");
        }
    }

    /// Calls `run_step`, which returns whether more work may remain, until `stop` is raised.
    pub fn run_steps(&self, stop: &StopSignal, mut run_step: impl FnMut() -> Result<bool>) -> Result<()> {
        let mut delay = Duration::ZERO;
        loop {
            stop.sleep_until(Instant::now() + delay)?;
            delay = match run_step() {
                Ok(true) => Duration::ZERO,
                Ok(false) => POLL_INTERVAL,
                Err(error) => {
                    stop.check_signal()?;
                    self.record_failure(&error);
                    (2 * delay).clamp(POLL_INTERVAL, MAX_RETRY_DELAY)
                }
            };
        }
    }
}

impl ChainStore {
    /// Returns `None` without a history store. It makes no request.
    pub fn get_history_store_status(&self) -> Option<HistoryStoreStatus> {
        let store = self.shared.history_store.as_ref()?;
        let (catalog, height) = &*store.linked.lock();
        let failure_count = store.failure_count.load(Ordering::Relaxed);
        Some(HistoryStoreStatus {
            height: *height,
            segment_count: catalog.segments.len() as u64,
            failure_count,
        })
    }
}
