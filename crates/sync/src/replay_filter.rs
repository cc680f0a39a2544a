//! Keeps a catch-up from replaying blocks that only the sets below `trusted_set` have certified.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};

use mesa_crypto::SetHistory;
use mesa_types::{Block, BlockId, Hash, Slot, ValidatorId};
use parking_lot::Mutex;

use crate::MAX_RESULT_COUNT;
use crate::fetcher::Fetcher;
use crate::members::Members;

/// The limit on the ids that are fetched ahead of the confirmed block.
const MAX_TRUSTED_ID_COUNT: u64 = 16 * MAX_RESULT_COUNT;

/// Follows the parent ids below a block that the trusted set, or a later one, has certified.
///
/// Members report only confirmed blocks, and the last blocks of the preceding set may need our vote to become so.
#[derive(Default)]
struct AncestorSearch {
    /// The lowest height that the members did not report. Each fetch that obtains no id sets it, for one round.
    unreported_height: Option<u64>,
    /// The peers that were asked in this round. Each has its own attempt, so a faulty one cannot use up the others'.
    asked_peers: BTreeSet<ValidatorId>,
    /// The search ends at this height.
    lowest_height: u64,
    certified_id: Option<BlockId>,
    missing_id: Option<BlockId>,
    /// Whether an ancestor has arrived since the last round began.
    has_advanced: bool,
    /// By height, the ancestors below the trusted set.
    ids: BTreeMap<u64, BlockId>,
}

/// Decides which proposals consensus may receive. A [`crate::SyncEngine`] supplies the ids that it needs.
pub struct ReplayFilter {
    trusted_number: u32,
    start_slot: Slot,
    /// By height, the blocks that over 1/3 of the current stake has.
    trusted_ids: Mutex<BTreeMap<u64, BlockId>>,
    search: Mutex<AncestorSearch>,
    is_in_use: AtomicBool,
}

impl ReplayFilter {
    /// Without `trusted_set`, the filter admits every block.
    pub fn new(sets: &SetHistory, trusted_set: Option<Hash>) -> Self {
        let trusted_number = trusted_set.and_then(|hash| sets.find_number(hash)).unwrap_or(0);
        let start_slot = sets.copy_prefix(trusted_number).get_latest().get_set().start_slot;
        Self {
            trusted_number,
            start_slot,
            trusted_ids: Mutex::default(),
            search: Mutex::default(),
            is_in_use: false.into(),
        }
    }

    /// Whether consensus may receive `block`. `get_progress` returns the number of the last set that the node's own
    /// chain has scheduled, and the slot of the highest certificate.
    pub fn admit_block(&self, block: &Block, get_progress: impl FnOnce() -> (u32, Slot)) -> bool {
        let header = block.get_header();
        if header.slot >= self.start_slot {
            return true;
        }
        // Until the trusted set starts, its predecessor still runs the chain.
        let (scheduled_number, certified_slot) = get_progress();
        if scheduled_number >= self.trusted_number && certified_slot < self.start_slot {
            return true;
        }
        self.is_in_use.store(true, Ordering::Relaxed);
        let has_block = |ids: &BTreeMap<u64, BlockId>| ids.get(&header.height) == Some(&block.get_id());
        has_block(&self.trusted_ids.lock()) || has_block(&self.search.lock().ids)
    }

    /// Call it after refusing a block of `peer`, with the highest verified certificate. If the members report no further
    /// block, it returns an ancestor of the certified block to request from `peer`.
    pub fn resume_search(
        &self,
        peer: ValidatorId,
        certified_slot: Slot,
        certified_id: BlockId,
    ) -> Option<BlockId> {
        let mut search = self.search.lock();
        search.lowest_height = search.unreported_height.filter(|_| certified_slot >= self.start_slot)?;
        let starts_round = search.asked_peers.is_empty();
        if !search.asked_peers.insert(peer) {
            return None;
        }
        if starts_round
            && !std::mem::take(&mut search.has_advanced)
            && search.certified_id != Some(certified_id)
        {
            (search.certified_id, search.missing_id) = (Some(certified_id), Some(certified_id));
        }
        search.missing_id
    }

    /// Makes `block` admissible if it is the requested ancestor, and then returns the next one to request.
    pub fn record_ancestor(&self, block: &Block) -> Option<BlockId> {
        let (mut search, header) = (self.search.lock(), block.get_header());
        let block_id = search.missing_id.take_if(|id| *id == block.get_id())?;
        search.has_advanced = true;
        if header.slot < self.start_slot {
            search.ids.insert(header.height, block_id);
        }
        if header.height > search.lowest_height && (search.ids.len() as u64) < MAX_TRUSTED_ID_COUNT {
            search.missing_id = Some(header.parent_id);
        }
        search.missing_id
    }

    /// Fetches the ids above `confirmed_height`, if a block has needed one since the last call.
    pub(crate) async fn fetch_ids(
        &self,
        fetcher: &mut Fetcher,
        list_members: impl Fn() -> Members,
        confirmed_height: u64,
    ) {
        if !self.is_in_use.swap(false, Ordering::Relaxed) {
            return;
        }
        self.trusted_ids.lock().retain(|height, _| *height > confirmed_height);
        self.search.lock().ids.retain(|height, _| *height > confirmed_height);
        let first_height =
            self.trusted_ids.lock().last_key_value().map_or(confirmed_height, |(height, _)| *height) + 1;
        let mut height = first_height;
        // The requests grow until the members' chain ends, and then shrink, so pruned heights cost only one.
        let (members, mut count, mut is_growing) = (list_members(), 1, true);
        while count > 0 && height <= confirmed_height + MAX_TRUSTED_ID_COUNT {
            match members.fetch_trusted_results(fetcher, height..height + count).await {
                Some(results) => {
                    self.trusted_ids
                        .lock()
                        .extend((height..).zip(results.iter().map(|result| result.block_id)));
                    height += count;
                }
                None => is_growing = false,
            }
            count = if is_growing { MAX_RESULT_COUNT.min(2 * count) } else { count / 2 };
        }
        let mut search = self.search.lock();
        search.unreported_height = (count == 0 && height == first_height).then_some(height);
        search.asked_peers.clear();
    }
}
