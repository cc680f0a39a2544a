//! Finds the wallets that have removed a guardian, from the `guardians_changed` events in the history's index.
//!
//! The state has only the current guardians, so the feed of a block needs every removal from that block on. Consecutive
//! blocks need almost the same removals, so they are cached.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mesa_api::RpcError;
use mesa_storage::{PageRequest, ReceiptLocation};
use mesa_types::{Event, WalletId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::backend::{Backend, RETRY_AFTER_MS, RpcResult};
use crate::payment_logs::build_search;

/// Beyond this many guardians and removals, the cache keeps only those of the guardian that is being read.
const MAX_CACHED_ENTRIES: usize = 1 << 18;
/// A longer search ends with `overloaded`, and the retry continues it.
const MAX_SEARCH_DURATION: Duration = Duration::from_secs(1);
const PAGE_RECORD_COUNT: usize = 1000;

/// The removals of one guardian.
#[derive(Default)]
struct Removals {
    /// `last_locations` covers every block after the first of these heights, up to the second.
    searched_heights: (u64, u64),
    last_locations: FxHashMap<WalletId, ReceiptLocation>,
}

#[derive(Default)]
struct Guardians {
    removals: FxHashMap<WalletId, Arc<Mutex<Removals>>>,
    entry_count: usize,
}

#[derive(Default)]
pub(crate) struct RemovalCache(Mutex<Guardians>);

impl Removals {
    /// Extends `searched_heights` by the adjacent `heights`, which are below them if `is_descending`.
    fn search_heights(
        &mut self,
        backend: &Backend,
        guardian: WalletId,
        heights: RangeInclusive<u64>,
        is_descending: bool,
    ) -> RpcResult<()> {
        let (start_time, initial_heights) = (Instant::now(), self.searched_heights);
        let mut request =
            PageRequest { is_descending, limit: PAGE_RECORD_COUNT, ..build_search(heights.clone()) };
        while !heights.is_empty() {
            let page = backend
                .store
                .list_by_guardian_removal(guardian, &request)
                .map_err(|error| backend.convert_storage_error(error))?;
            for record in &page.records {
                for event in record.get_receipt().iter_events() {
                    if let Event::GuardiansChanged { wallet, guardian: removed, is_added: false } = event
                        && removed == guardian
                    {
                        let location = self.last_locations.entry(wallet).or_insert(record.get_location());
                        *location = record.get_location().max(*location);
                    }
                }
            }
            // The cursor's own block may have further removals.
            request.cursor = page.next_cursor;
            match is_descending {
                true => {
                    self.searched_heights.0 =
                        request.cursor.map_or(heights.start() - 1, |cursor| cursor.height)
                }
                false => {
                    self.searched_heights.1 =
                        request.cursor.map_or(*heights.end(), |cursor| cursor.height - 1)
                }
            }
            if request.cursor.is_none() {
                break;
            } else if start_time.elapsed() > MAX_SEARCH_DURATION && self.searched_heights != initial_heights {
                return Err(RpcError::from_full_queue("the search for former customers", RETRY_AFTER_MS));
            }
        }
        Ok(())
    }
}

impl Backend {
    /// Returns the last receipt in which each of `wallets` removed `guardian`. It has searched at least the confirmed
    /// `heights`, and fails if the history lacks one of them.
    pub(super) fn find_removals(
        &self,
        guardian: WalletId,
        wallets: &[WalletId],
        heights: RangeInclusive<u64>,
    ) -> RpcResult<Vec<Option<ReceiptLocation>>> {
        let (first_height, last_height) = heights.into_inner();
        let shared = self.removal_cache.0.lock().removals.entry(guardian).or_default().clone();
        let mut removals = shared.lock();
        let count_entries = |removals: &Removals| {
            removals.last_locations.len() + usize::from(removals.searched_heights.1 > 0)
        };
        let initial_count = count_entries(&removals);
        if removals.searched_heights.1 < first_height - 1 {
            removals.searched_heights = (first_height - 1, first_height - 1);
        }
        let (after_height, searched_height) = removals.searched_heights;
        let result = (removals.search_heights(self, guardian, searched_height + 1..=last_height, false))
            .and_then(|()| removals.search_heights(self, guardian, first_height..=after_height, true))
            .map(|()| wallets.iter().map(|wallet| removals.last_locations.get(wallet).copied()).collect());

        let mut guardians = self.removal_cache.0.lock();
        guardians.entry_count += count_entries(&removals) - initial_count;
        if guardians.entry_count > MAX_CACHED_ENTRIES {
            guardians.removals.retain(|other, _| *other == guardian);
            guardians.entry_count = 0;
        }
        result
    }
}
