//! Replays the topic `accounts` from the history index, so that a resume reads no block without a match.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::RangeInclusive;

use mesa_api::methods::GetBalance;
use mesa_api::{Commitment, ErrorCode};
use mesa_storage::{Page, PageRequest, ReadLevel};
use mesa_types::AccountId;

use crate::backend::{Backend, RpcResult};
use crate::page_completeness::check_page;
use crate::state::read_state;

/// Reading the whole block is faster than reading more records of it one at a time.
const MAX_BLOCK_RECORDS: usize = 32;

/// One of the two index keys of an account.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Search {
    Postings(AccountId),
    OtherEvents(AccountId),
}

impl Search {
    fn read_page(self, backend: &Backend, heights: RangeInclusive<u64>, limit: usize) -> RpcResult<Page> {
        let request =
            PageRequest { level: ReadLevel::Confirmed, heights, cursor: None, is_descending: false, limit };
        let convert_error = |error| backend.convert_storage_error(error);
        match self {
            Self::OtherEvents(account) => {
                backend.store.list_by_account_event(account, &request).map_err(convert_error)
            }
            Self::Postings(account) => {
                let page = backend.store.list_by_account(account, &request).map_err(convert_error)?;
                match read_state(backend, GetBalance { account }, Commitment::Confirmed) {
                    Err(error) if error.get_name() == ErrorCode::NotFound => {}
                    latest => check_page(backend, &request, &page, &latest?)?,
                }
                Ok(page)
            }
        }
    }
}

/// The result of one search of the index.
pub(super) enum ReplayStep {
    Searching,
    /// The next block with a match, and the matching receipts. They are `None` if the whole block must be read.
    Block(u64, Option<BTreeSet<u32>>),
    Finished,
}

/// Merges the index entries of several accounts by height.
pub(super) struct AccountReplay {
    pub heights: RangeInclusive<u64>,
    /// Each search with a height below which it has no unreported match.
    searches: BinaryHeap<Reverse<(u64, Search)>>,
    /// The block that the searches at its height are adding their matches to.
    block: Option<(u64, Option<BTreeSet<u32>>)>,
}

impl AccountReplay {
    /// Covers the end of `heights` in which the index has every event, unless reading those blocks is faster.
    pub fn new(backend: &Backend, accounts: &[AccountId], heights: RangeInclusive<u64>) -> Option<Self> {
        let last_height = *heights.end();
        // Rules version 5 ends the medians, and no build that supports it lacks the keys of other events.
        let first_height = backend.store.find_median_end(*heights.start()..last_height + 1).ok()?;
        let searches = accounts.iter().flat_map(|id| [Search::Postings(*id), Search::OtherEvents(*id)]);
        (first_height + accounts.len() as u64 <= last_height).then(|| Self {
            heights: first_height..=last_height,
            searches: searches.map(|search| Reverse((first_height, search))).collect(),
            block: None,
        })
    }

    /// Advances the search that is furthest behind. This may read the disk.
    pub fn run_step(&mut self, backend: &Backend) -> RpcResult<ReplayStep> {
        let next_height = self.searches.peek().map_or(u64::MAX, |next| next.0.0);
        if let Some((height, indexes)) = self.block.take_if(|block| block.0 < next_height) {
            return Ok(ReplayStep::Block(height, indexes));
        }
        let Some(Reverse((height, search))) = self.searches.pop() else { return Ok(ReplayStep::Finished) };
        let page = search.read_page(backend, height..=*self.heights.end(), 1)?;
        // A page of collisions has only a cursor.
        let location = page.records.first().map(|record| record.get_location()).or(page.next_cursor);
        match location.map(|location| location.height) {
            None => {}
            Some(match_height) if match_height > height => {
                self.searches.push(Reverse((match_height, search)))
            }
            Some(_) => {
                let indexes = &mut self.block.get_or_insert((height, Some(BTreeSet::new()))).1;
                if let Some(found) = indexes {
                    let page = search.read_page(backend, height..=height, MAX_BLOCK_RECORDS)?;
                    found.extend(page.records.iter().map(|record| record.index));
                    indexes.take_if(|found| page.next_cursor.is_some() || found.len() > MAX_BLOCK_RECORDS);
                }
                self.searches.extend((height < *self.heights.end()).then_some(Reverse((height + 1, search))));
            }
        }
        Ok(ReplayStep::Searching)
    }
}
