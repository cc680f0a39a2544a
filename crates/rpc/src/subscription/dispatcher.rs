//! Maps each block to the subscriptions that it concerns, so that no other one wakes (`journal/subscriptions.md`).
//!
//! The dispatcher builds no notification. It only tells a subscription which heights it may skip.

use std::collections::hash_map::Entry;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};

use mesa_api::Commitment;
use mesa_storage::ChainStore;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};

use crate::backend::to_level;
use crate::topics::{BlockCache, KeyKind};

const COMMITMENTS: [Commitment; 2] = [Commitment::Confirmed, Commitment::Finalized];

#[derive(Default)]
struct Subscriber {
    /// Covers every height with a match that the subscription has not taken yet.
    matched_heights: Mutex<Option<RangeInclusive<u64>>>,
    has_match: Notify,
}

impl Subscriber {
    fn record_match(&self, height: u64) {
        let mut heights = self.matched_heights.lock();
        let first_height = heights.as_ref().map(|heights| *heights.start());
        *heights = Some(first_height.unwrap_or(height)..=height);
        drop(heights);
        if first_height.is_none() {
            self.has_match.notify_one();
        }
    }
}

/// The subscribers of one key. Nearly every account has one, and a market can have thousands.
enum KeySubscribers {
    One(Arc<Subscriber>),
    /// Sorted by address.
    #[allow(clippy::box_collection, reason = "it halves the size of every entry")]
    Many(Box<Vec<Arc<Subscriber>>>),
}

/// Returns the index that `subscriber` has or would have in the sorted `subscribers`.
fn find_index(subscribers: &[Arc<Subscriber>], subscriber: &Arc<Subscriber>) -> usize {
    subscribers.partition_point(|other| Arc::as_ptr(other) < Arc::as_ptr(subscriber))
}

/// The subscribers of one commitment.
#[derive(Default)]
struct Routes {
    subscribers: Mutex<[FxHashMap<u32, KeySubscribers>; KeyKind::ALL.len()]>,
    /// Every match up to this height is recorded. It changes only while `subscribers` is locked.
    height: watch::Sender<u64>,
}

struct Shared {
    store: Arc<ChainStore>,
    block_cache: Arc<BlockCache>,
    /// In the order of [`COMMITMENTS`].
    routes: [Routes; 2],
    registration_count: AtomicUsize,
}

impl Shared {
    fn get_routes(&self, commitment: Commitment) -> &Routes {
        &self.routes[usize::from(commitment == Commitment::Finalized)]
    }

    /// Dispatches the next block at `commitment`. Returns false if there is none.
    fn dispatch_block(&self, commitment: Commitment) -> bool {
        let routes = self.get_routes(commitment);
        let subscribers = routes.subscribers.lock();
        let height = *routes.height.borrow() + 1;
        if height > self.store.get_position(to_level(commitment)).height {
            return false;
        }
        let used_kinds = KeyKind::ALL.map(|kind| (!subscribers[kind as usize].is_empty()).then_some(kind));
        drop(subscribers);
        // A confirmed block enters the cache without subscribers too, so that it is still there when it is finalized.
        let block = self.block_cache.get_recent_block(&self.store, height);
        // This builds the indexes without the lock, for which a runtime thread may wait.
        for kind in used_kinds.into_iter().flatten() {
            block.iter().for_each(|block| block.visit_keys(kind, |_| {}));
        }
        let subscribers = routes.subscribers.lock();
        if *routes.height.borrow() + 1 != height {
            return true;
        }
        let record_match = |subscribers: &KeySubscribers| match subscribers {
            KeySubscribers::One(subscriber) => subscriber.record_match(height),
            KeySubscribers::Many(all) => all.iter().for_each(|subscriber| subscriber.record_match(height)),
        };
        for (kind, by_key) in KeyKind::ALL.into_iter().zip(&*subscribers).filter(|pair| !pair.1.is_empty()) {
            match &block {
                Some(block) => {
                    block.visit_keys(kind, |key| by_key.get(&key).into_iter().for_each(record_match))
                }
                // Each subscription reads the block from the disk.
                None => by_key.values().for_each(record_match),
            }
        }
        routes.height.send_replace(height);
        true
    }
}

/// Its thread exits when this is dropped.
pub(crate) struct Dispatcher {
    shared: Arc<Shared>,
    wake_signal: SyncSender<()>,
}

impl Dispatcher {
    pub fn start(store: Arc<ChainStore>, block_cache: Arc<BlockCache>) -> Self {
        let shared =
            Arc::new(Shared { store, block_cache, routes: Default::default(), registration_count: 0.into() });
        let ((wake_signal, wake_receiver), thread_shared) = (sync_channel(1), shared.clone());
        let dispatch_blocks = move || {
            for () in wake_receiver {
                while COMMITMENTS.map(|commitment| thread_shared.dispatch_block(commitment)).contains(&true) {
                }
            }
        };
        std::thread::Builder::new()
            .name("rpc-dispatch".into())
            .spawn(dispatch_blocks)
            .expect("the process can start a thread");
        Self { shared, wake_signal }
    }

    /// Reports that the store has confirmed or finalized a block. It never blocks.
    pub fn notify_block(&self) {
        if self.shared.registration_count.load(Ordering::SeqCst) > 0 {
            self.wake_signal.try_send(()).ok();
        }
    }

    /// Watches the distinct `keys` in the blocks that are not dispatched yet.
    pub fn register_keys(&self, commitment: Commitment, (kind, keys): (KeyKind, Vec<u32>)) -> Registration {
        let (shared, subscriber) = (self.shared.clone(), Arc::<Subscriber>::default());
        let is_first = shared.registration_count.fetch_add(1, Ordering::SeqCst) == 0;
        // Nothing is dispatched while there is no registration.
        for commitment in COMMITMENTS.into_iter().filter(|other| is_first || *other == commitment) {
            let routes = shared.get_routes(commitment);
            let subscribers = routes.subscribers.lock();
            if subscribers.iter().all(FxHashMap::is_empty) {
                routes.height.send_replace(shared.store.get_position(to_level(commitment)).height);
            }
        }
        let routes = self.shared.get_routes(commitment);
        let mut subscribers = routes.subscribers.lock();
        for key in &keys {
            let add_subscriber = |others: &mut KeySubscribers| match others {
                KeySubscribers::One(other) => {
                    let mut all = vec![other.clone(), subscriber.clone()];
                    all.sort_unstable_by_key(Arc::as_ptr);
                    *others = KeySubscribers::Many(all.into());
                }
                KeySubscribers::Many(all) => {
                    let index = find_index(all, &subscriber);
                    all.insert(index, subscriber.clone());
                }
            };
            let entry = subscribers[kind as usize].entry(*key);
            entry.and_modify(add_subscriber).or_insert_with(|| KeySubscribers::One(subscriber.clone()));
        }
        let candidate_heights = 0..=*routes.height.borrow();
        Registration { shared, commitment, kind, keys, subscriber, candidate_heights }
    }
}

/// Keeps a subscription's keys in the dispatcher until it is dropped.
pub(crate) struct Registration {
    shared: Arc<Shared>,
    commitment: Commitment,
    kind: KeyKind,
    keys: Vec<u32>,
    subscriber: Arc<Subscriber>,
    /// The heights that precede the registration, and later the matches that were taken last.
    candidate_heights: RangeInclusive<u64>,
}

impl Registration {
    /// Returns the next height above `height` that may have an update. From `heartbeat_time` on, the latest block counts
    /// too. The store has the block at that height.
    pub async fn wait_for_candidate(&mut self, height: u64, heartbeat_time: Instant) -> u64 {
        let dispatched_height = &self.shared.get_routes(self.commitment).height;
        while *self.candidate_heights.end() <= height {
            // It is read first, so no match up to it can be recorded after the next statement.
            let latest_height = *dispatched_height.borrow();
            let matched_heights = self.subscriber.matched_heights.lock().take();
            match matched_heights {
                Some(heights) => self.candidate_heights = heights,
                None if Instant::now() < heartbeat_time => tokio::select! {
                    biased;
                    () = self.subscriber.has_match.notified() => {}
                    () = sleep_until(heartbeat_time) => {}
                },
                None if latest_height > height => return latest_height,
                None => drop(dispatched_height.subscribe().wait_for(|latest| *latest > height).await),
            }
        }
        (height + 1).max(*self.candidate_heights.start())
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        let by_key = &mut self.shared.get_routes(self.commitment).subscribers.lock()[self.kind as usize];
        for key in &self.keys {
            let Entry::Occupied(mut entry) = by_key.entry(*key) else { continue };
            match entry.get_mut() {
                KeySubscribers::Many(all) if all.len() > 1 => {
                    let (index, remaining_count) = (find_index(all, &self.subscriber), all.len() - 1);
                    all.remove(index);
                    if all.capacity() >= 4 * remaining_count {
                        all.shrink_to(2 * remaining_count);
                    }
                }
                _ => _ = entry.remove(),
            }
        }
        self.shared.registration_count.fetch_sub(1, Ordering::SeqCst);
    }
}
