//! The postings feed: concurrent pages up to the latest block, and then a subscription.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use mesa_api::limits::MAX_PAGE_POSTINGS;
use mesa_api::methods::{GetPostings, GetSlot};
use mesa_api::{Commitment, Context, Posting, PostingFilter, ReadOptions, RpcError, Topic, Update};

use tokio::task::JoinHandle;

use crate::checks::require;
use crate::{Client, ClientError, Cursor, Subscription};

const MAX_CONCURRENT_RANGES: usize = 8;
/// A longer read halves the concurrent ranges, which on a slow link only delay each other.
const SLOW_RANGE_DURATION: Duration = Duration::from_secs(4);
const INITIAL_RANGE_BLOCKS: u64 = 4;
const MAX_RANGE_BLOCKS: u64 = 4096;
/// The subscription replays up to this many blocks itself.
const MAX_REPLAYED_BLOCKS: u64 = 64;

/// The postings of consecutive whole blocks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PostingBatch {
    /// In chain order. It may be empty.
    pub postings: Vec<Posting>,
    /// The last of the blocks. Store it in one transaction with `postings`, and resume from it.
    pub cursor: Cursor,
}

/// The postings of whole blocks, and the last of their heights.
type RangeOutput = (Vec<Posting>, u64);

/// The read of the blocks after the preceding range. Its output ends at a height up to `last_height`.
struct RangeRead {
    start_time: Instant,
    last_height: u64,
    task: JoinHandle<Result<RangeOutput, ClientError>>,
}

impl Drop for RangeRead {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Every selected posting after a cursor, exactly once and in chain order.
pub struct PostingFeed {
    client: Client,
    filter: PostingFilter,
    /// The last reported height.
    height: u64,
    /// The latest block that was read from the server.
    tip: Context,

    range_blocks: u64,
    max_range_count: usize,
    ranges: VecDeque<RangeRead>,
    subscription: Option<Subscription>,
}

impl Client {
    /// Opens the feed after `cursor`. `Cursor::from_height(0)` is the start of the chain.
    pub async fn open_posting_feed(
        &self,
        filter: PostingFilter,
        commitment: Commitment,
        cursor: Cursor,
    ) -> Result<PostingFeed, ClientError> {
        cursor.check_chain(self.get_genesis())?;
        // The empty page has the server check the cursor.
        let tip = self.read(&self.build_request(filter, cursor.height, 0), commitment.into()).await?.context;
        let (client, height, range_blocks) = (self.clone(), cursor.height, INITIAL_RANGE_BLOCKS);
        Ok(PostingFeed {
            client,
            filter,
            height,
            tip,

            range_blocks,
            max_range_count: MAX_CONCURRENT_RANGES,
            ranges: VecDeque::new(),
            subscription: None,
        })
    }

    fn build_request(&self, filter: PostingFilter, after_height: u64, max_height: u64) -> GetPostings {
        let (PostingFilter { guardian, asset }, after_chain_id) = (filter, Some(self.get_genesis().chain_id));
        GetPostings {
            after_height,
            after_chain_id,
            max_height: Some(max_height),
            guardian,
            asset,
            cursor: None,
            limit: None,
        }
    }
}

/// Fails unless a node's answer for a guardian has the former customers in the blocks after `after_height`.
fn check_former_customers(complete_after_height: Option<u64>, after_height: u64) -> Result<(), ClientError> {
    if complete_after_height.is_some_and(|height| height <= after_height) {
        return Ok(());
    }
    Err(RpcError::from_permanent_gap(format!(
        "the node runs release 0.5.0 or earlier, and may omit a former customer after height {after_height}; use an upgraded node"
    ))
    .into())
}

/// Reads pages up to `last_height`, or until they have a page of rows in whole blocks.
async fn read_range(
    client: Client,
    mut request: GetPostings,
    options: ReadOptions,
    last_height: u64,
) -> Result<RangeOutput, ClientError> {
    let mut postings = Vec::<Posting>::new();
    loop {
        let mesa_api::Response { context, value: page } = client.read(&request, options).await?;
        require!(
            context.height >= last_height,
            "context.height is {}, expected at least {last_height}",
            context.height
        );
        require!(
            postings
                .last()
                .zip(page.items.first())
                .is_none_or(|(last, next)| last.get_position() < next.get_position())
                && (page.next_cursor.is_none() || page.next_cursor != request.cursor),
            "the page after cursor {:?} repeats an earlier one",
            request.cursor
        );
        if request.guardian.is_some() {
            check_former_customers(page.complete_after_height, request.after_height)?;
        }
        postings.extend(page.items);
        request.cursor = page.next_cursor;
        match &postings[..] {
            _ if request.cursor.is_none() => return Ok((postings, last_height)),
            [first, .., last] if postings.len() >= MAX_PAGE_POSTINGS && first.height < last.height => {
                let height = last.height - 1;
                postings.truncate(postings.partition_point(|posting| posting.height <= height));
                return Ok((postings, height));
            }
            _ => {}
        }
    }
}

impl PostingFeed {
    /// Returns the height of the latest block when the feed was opened or last asked for it.
    pub fn get_tip_height(&self) -> u64 {
        self.tip.height
    }

    /// Waits for the next blocks. It is safe to cancel, and to call again after an error.
    pub async fn receive_batch(&mut self) -> Result<PostingBatch, ClientError> {
        let commitment = self.tip.commitment;
        if self.subscription.is_none() && self.height >= self.tip.height {
            let tip = self.client.read(&GetSlot {}, self.get_options()).await?.context;
            if tip.height <= self.height + MAX_REPLAYED_BLOCKS {
                let (topic, cursor) = (
                    Topic::Postings(self.filter),
                    Some(Cursor::from_report(self.client.get_genesis(), self.height)),
                );
                self.subscription = Some(self.client.subscribe_after(topic, commitment, cursor).await?);
            }
            self.tip = tip;
        }
        let (postings, height, block_id) = match &mut self.subscription {
            None => {
                let (postings, height) = self.receive_range().await.inspect_err(|_| self.ranges.clear())?;
                (postings, height, None)
            }
            Some(subscription) => {
                let notification = subscription.receive_notification().await?;
                if self.filter.guardian.is_some() {
                    // The next call must not continue after the refused block.
                    check_former_customers(notification.complete_after_height, self.height)
                        .inspect_err(|_| self.subscription = None)?;
                }
                match notification.update {
                    Update::Postings { postings } => {
                        (postings, notification.context.height, notification.block_id)
                    }
                    _ => (Vec::new(), notification.context.height, notification.block_id),
                }
            }
        };
        self.height = height;
        let cursor = Cursor::from_report(self.client.get_genesis(), height);
        Ok(PostingBatch { postings, cursor: Cursor { block_id: block_id.or(cursor.block_id), ..cursor } })
    }

    fn get_options(&self) -> ReadOptions {
        ReadOptions::from(self.tip.commitment).with_min_slot(self.tip.slot)
    }

    fn start_range(&self, after_height: u64, last_height: u64) -> RangeRead {
        let request = self.client.build_request(self.filter, after_height, last_height);
        RangeRead {
            start_time: Instant::now(),
            last_height,
            task: tokio::spawn(read_range(self.client.clone(), request, self.get_options(), last_height)),
        }
    }

    /// Returns the next range. Later ranges have the length at which this one would fill half of a page.
    async fn receive_range(&mut self) -> Result<(Vec<Posting>, u64), ClientError> {
        while let height = self.ranges.back().map_or(self.height, |range| range.last_height)
            && height < self.tip.height
            && self.ranges.len() < self.max_range_count
        {
            self.ranges.push_back(self.start_range(height, self.tip.height.min(height + self.range_blocks)));
        }
        let is_awaited = !self.ranges[0].task.is_finished();
        let result = (&mut self.ranges[0].task).await;
        self.max_range_count = match is_awaited && self.ranges[0].start_time.elapsed() > SLOW_RANGE_DURATION {
            true => self.max_range_count.div_ceil(2),
            false => MAX_CONCURRENT_RANGES.min(self.max_range_count + 1),
        };
        let (postings, height) =
            result.map_err(|error| ClientError::from_transport("a validator", error))??;
        let last_height = self.ranges.pop_front().map_or(height, |range| range.last_height);
        let block_count = height - self.height;
        let target_count = block_count * MAX_PAGE_POSTINGS as u64 / 2 / postings.len().max(1) as u64;
        self.range_blocks = target_count.clamp(1, MAX_RANGE_BLOCKS.min(2 * block_count));
        if last_height - height > block_count {
            // The traffic has risen so much that the later ranges are too long as well.
            self.ranges.clear();
        } else if height < last_height {
            self.ranges.push_front(self.start_range(height, last_height));
        }
        Ok((postings, height))
    }
}

/// Checks that `postings` are in chain order, in `heights` and, if it is set, in `asset`.
pub(crate) fn check_postings(
    postings: &[Posting],
    heights: std::ops::RangeInclusive<u64>,
    asset: Option<mesa_types::AssetId>,
) -> Result<(), ClientError> {
    require!(
        postings.is_sorted_by(|first, second| first.get_position() < second.get_position()),
        "a posting is repeated or out of order"
    );
    postings.iter().try_for_each(|posting| {
        let is_requested =
            heights.contains(&posting.height) && asset.is_none_or(|asset| asset == posting.asset);
        require!(is_requested, "{posting:?} does not match the request");
        Ok(())
    })
}
