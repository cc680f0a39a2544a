//! Receives pushed blocks from the two sources that deliver them first, and verifies them (`journal/gateways.md`).
//!
//! Every other source sends sampled confirmations. One that is ahead replaces the subscription that has not been first
//! for the longest time, so a dead, slow or lying source needs no timeout.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use anyhow::ensure;
use bytes::Bytes;
use mesa_crypto::SetHistory;
use mesa_node::feed::protocol::{FeedMessage, FeedRequest};
use mesa_storage::{ChainPosition, StoredBlock};
use mesa_sync::verify_pushed_blocks;
use mesa_types::{Block, BlockHeader, BlockId, BlockResult, Confirmation, Slot};

use crate::link::{Link, LinkEvent};
use crate::sources::check_slots;

const SUBSCRIPTION_COUNT: usize = 2;
/// A source that is further ahead is subscribed at once.
const MAX_LAG_BLOCKS: u64 = 5;
/// A gateway that is further behind polls, because a source keeps only about 128 blocks for a new subscriber.
const MAX_PUSH_LAG_BLOCKS: u64 = 96;
/// A preferred source replaces the others once it is at most this far behind.
const MAX_PREFERRED_LAG_BLOCKS: u64 = 2;
/// A source with this many consecutive samples ahead of the subscriptions is faster than they are.
const MIN_LEAD_COUNT: u32 = 8;
const MIN_REPLACEMENT_INTERVAL: Duration = Duration::from_millis(100);
const RESUBSCRIPTION_DELAY: Duration = Duration::from_millis(500);
/// The limits on one source's unconfirmed blocks.
const MAX_UNCONFIRMED_BLOCKS: usize = 128;
const MAX_UNCONFIRMED_BYTES: usize = 64 << 20;
/// A source's block is executed early only if it then has at most this many unconfirmed and recently abandoned ones.
const MAX_SPECULATIVE_BLOCKS: usize = 24;
/// For that limit, a block counts once for each started multiple of this payload size.
const SPECULATIVE_BLOCK_BYTES: usize = 512 << 10;
/// One abandoned block of each source is forgotten per this many heights.
const ABANDONMENT_DECAY_HEIGHTS: u64 = 64;

struct Source {
    link: Link,
    /// Whether it is in `source_addresses`, which relieve the validators.
    is_preferred: bool,
    is_subscribed: bool,
    next_subscription_time: Option<Instant>,
    /// Its consecutive samples that preceded the subscriptions' results.
    lead_count: u32,
    /// The last height that it delivered first while subscribed.
    delivered_height: u64,
    /// Its results above the tip, by height.
    results: BTreeMap<u64, BlockResult>,
    /// The height at which all of its abandoned blocks are forgotten.
    penalty_end_height: u64,
}

/// What a link's event has yielded.
pub(crate) enum Delivery {
    /// A block that is worth executing before its confirmation, after its unconfirmed ancestors. Without those, one
    /// skipped block would make all later ones wait for their confirmations, because each arrives before its parent's.
    Unconfirmed(Vec<Block>),
    /// Verified descendants of the tip.
    Confirmed(Vec<StoredBlock>),
}

pub(crate) struct Upstream {
    sets: SetHistory,
    sources: Vec<Source>,
    /// The blocks above the tip, each with the index of the source that sent it first.
    blocks: HashMap<BlockId, (usize, Block)>,
    /// The highest verified height that a subscription has reported. Samples advance the tip too, so a comparison with
    /// that would credit only the first of several equally near sources, and none of them consecutively.
    subscribed_height: u64,
    next_replacement_time: Option<Instant>,
    /// The slot of the last verified sample that was over [`MAX_PUSH_LAG_BLOCKS`] ahead.
    catch_up_slot: Slot,
}

impl Upstream {
    /// `links` says for each link whether its source is preferred.
    pub fn new(sets: SetHistory, links: impl IntoIterator<Item = (Link, bool)>) -> Self {
        let build_source = |(link, is_preferred): (Link, bool)| {
            link.send_request(FeedRequest::Sample);
            Source {
                link,
                is_preferred,
                is_subscribed: false,
                next_subscription_time: None,
                lead_count: 0,
                delivered_height: 0,
                results: BTreeMap::new(),
                penalty_end_height: 0,
            }
        };
        let sources = links.into_iter().map(build_source).collect();
        Self {
            sets,
            sources,
            blocks: HashMap::new(),
            subscribed_height: 0,
            next_replacement_time: None,
            catch_up_slot: Slot(0),
        }
    }

    /// Whether the caller must only poll. Each pushed block cancels a poll, so a source that pushes old blocks slowly
    /// could otherwise prevent the catch-up.
    pub fn requires_polling(&self, tip: &ChainPosition) -> bool {
        tip.slot < self.catch_up_slot
    }

    pub fn handle_event(
        &mut self,
        (index, message): LinkEvent,
        tip: &ChainPosition,
        now: Instant,
    ) -> Option<Delivery> {
        let result = match message {
            Some(FeedMessage::Block { header, payload }) => self.insert_block(index, header, payload, tip),
            Some(FeedMessage::Confirmed { height, result, confirmation }) => {
                if let Some(confirmation) =
                    confirmation.as_ref().filter(|_| !self.sources[index].is_subscribed)
                {
                    self.evaluate_sample(index, (height, confirmation), tip, now);
                }
                let delivery = self.insert_result(index, (height, result), confirmation, tip);
                if self.sources[index].is_subscribed
                    && (height <= tip.height || matches!(delivery, Ok(Some(_))))
                {
                    self.subscribed_height = self.subscribed_height.max(height);
                }
                delivery
            }
            Some(_) | None => {
                self.unsubscribe_source(index, now);
                Ok(None)
            }
        };
        result.unwrap_or_else(|error| {
            tracing::debug!(index, "a source has pushed an invalid block: {error:#}");
            self.unsubscribe_source(index, now);
            None
        })
    }

    /// Like [`Self::handle_event`], for a result on the source's connection without blocks. It is no sample.
    pub fn handle_separate_result(
        &mut self,
        index: usize,
        message: FeedMessage,
        tip: &ChainPosition,
        now: Instant,
    ) -> Option<Delivery> {
        let is_accepted =
            self.sources[index].is_subscribed && matches!(message, FeedMessage::Confirmed { .. });
        is_accepted.then(|| self.handle_event((index, Some(message)), tip, now))?
    }

    /// Lists the indexes of the sources that push blocks.
    pub fn list_subscribed(&self) -> Vec<usize> {
        (0..self.sources.len()).filter(|index| self.sources[*index].is_subscribed).collect()
    }

    /// Call it with every extension of the tip, pushed or not.
    pub fn advance_tip(&mut self, confirmed: &[StoredBlock]) {
        let Some(height) = confirmed.last().map(|last| last.block.get_header().height) else { return };
        confirmed.iter().for_each(|stored| drop(self.blocks.remove(&stored.block.get_id())));
        for (_, (index, block)) in self.blocks.extract_if(|_, (_, block)| block.get_header().height <= height)
        {
            let end_height = &mut self.sources[index].penalty_end_height;
            *end_height = height.max(*end_height) + ABANDONMENT_DECAY_HEIGHTS * compute_weight(&block) as u64;
        }
        for source in &mut self.sources {
            source.results.retain(|result_height, _| *result_height > height);
        }
    }

    fn insert_block(
        &mut self,
        index: usize,
        header: BlockHeader,
        payload: Bytes,
        tip: &ChainPosition,
    ) -> anyhow::Result<Option<Delivery>> {
        let (chain_id, source) = (self.sets.get_latest().get_chain_id(), &self.sources[index]);
        if !source.is_subscribed
            || header.height <= tip.height
            || self.blocks.contains_key(&header.compute_id(&chain_id))
        {
            return Ok(None);
        }
        let own_blocks = self.blocks.values().filter(|(sender_index, _)| *sender_index == index);
        let (block_count, byte_count) = own_blocks
            .clone()
            .fold((0, 0), |(count, sum), (_, block)| (count + 1, sum + block.get_payload().len()));
        ensure!(
            is_near_tip(header.height, tip)
                && block_count < MAX_UNCONFIRMED_BLOCKS
                && byte_count < MAX_UNCONFIRMED_BYTES,
            "it has sent {block_count} unconfirmed blocks with {byte_count} bytes, and then height {}",
            header.height
        );
        let block = Block::new(&chain_id, header, payload)?;
        let abandoned_count =
            source.penalty_end_height.saturating_sub(tip.height) / ABANDONMENT_DECAY_HEIGHTS;
        let weight =
            compute_weight(&block) + own_blocks.map(|(_, block)| compute_weight(block)).sum::<usize>();
        self.blocks.insert(block.get_id(), (index, block.clone()));
        if weight + abandoned_count as usize > MAX_SPECULATIVE_BLOCKS {
            return Ok(None);
        }
        let find_parent = |child: &Block| Some(self.blocks.get(&child.get_header().parent_id)?.1.clone());
        let mut chain = Vec::from_iter(std::iter::successors(Some(block), find_parent));
        chain.reverse();
        Ok(Some(Delivery::Unconfirmed(chain)))
    }

    fn insert_result(
        &mut self,
        index: usize,
        (height, result): (u64, BlockResult),
        confirmation: Option<Box<Confirmation>>,
        tip: &ChainPosition,
    ) -> anyhow::Result<Option<Delivery>> {
        let source = &mut self.sources[index];
        if !is_near_tip(height, tip) {
            return Ok(None);
        }
        source.results.insert(height, result);
        let Some(confirmation) = confirmation else { return Ok(None) };
        let heights = tip.height + 1..height + 1;
        let find_block = |height| {
            let result = source.results.get(&height)?;
            Some((*result, &self.blocks.get(&result.block_id)?.1))
        };
        let Some(parts) = heights.clone().map(find_block).collect::<Option<Vec<_>>>() else {
            return Ok(None);
        };
        ensure!(
            parts[0].1.get_header().parent_id == tip.block_id,
            "it does not extend block {}",
            tip.block_id
        );
        check_slots(tip, parts.iter().map(|(_, block)| block.get_header()))?;
        let build_block = |(block_height, (result, block)): (u64, (BlockResult, &Block))| StoredBlock {
            block: block.clone(),
            result,
            receipts: Default::default(),
            confirmation: (block_height == height).then(|| (*confirmation).clone()),
        };
        let blocks = Vec::from_iter(heights.clone().zip(parts).map(build_block));
        verify_pushed_blocks(&self.sets, heights.start, &blocks)?;
        source.delivered_height = height;
        Ok(Some(Delivery::Confirmed(blocks)))
    }

    /// Subscribes to the source at `index` if its sample shows that this is an improvement.
    fn evaluate_sample(
        &mut self,
        index: usize,
        (height, confirmation): (u64, &Confirmation),
        tip: &ChainPosition,
        now: Instant,
    ) {
        // A confirmation signs its slot, but not its height.
        if height > tip.height + MAX_PUSH_LAG_BLOCKS
            && confirmation.vote.slot.0 > tip.slot.max(self.catch_up_slot).0 + MAX_PUSH_LAG_BLOCKS
            && self.sets.verify_confirmation(confirmation).is_ok()
        {
            self.catch_up_slot = confirmation.vote.slot;
        }
        let mut subscribed = self.list_subscribed();
        subscribed.sort_by_key(|index| self.sources[*index].delivered_height);
        let has_preferred = subscribed.iter().any(|index| self.sources[*index].is_preferred);
        let source = &mut self.sources[index];
        source.lead_count =
            if height > self.subscribed_height { source.lead_count.saturating_add(1) } else { 0 };
        let is_near = height.saturating_add(MAX_PREFERRED_LAG_BLOCKS) >= tip.height;
        if !is_near || source.next_subscription_time.is_some_and(|time| now < time) {
            return;
        }
        let (is_preferred, is_faster) = (source.is_preferred, source.lead_count >= MIN_LEAD_COUNT);
        if is_preferred {
            for index in Vec::from_iter(subscribed.extract_if(.., |index| !self.sources[*index].is_preferred))
            {
                self.unsubscribe_source(index, now);
            }
        }
        let is_eligible = is_preferred || !has_preferred;
        if !is_eligible || subscribed.len() >= SUBSCRIPTION_COUNT {
            let is_better = height > tip.height + MAX_LAG_BLOCKS || (is_eligible && is_faster);
            if !is_better
                || self.next_replacement_time.is_some_and(|time| now < time)
                || confirmation.vote.slot < tip.slot
                || (confirmation.vote.slot == tip.slot && height != tip.height)
                || self.sets.verify_confirmation(confirmation).is_err()
            {
                return;
            }
            self.next_replacement_time = Some(now + MIN_REPLACEMENT_INTERVAL);
            // Lagging preferred sources return by their samples, which ends the validators' subscriptions.
            subscribed.truncate(if is_eligible { 1 } else { SUBSCRIPTION_COUNT });
            subscribed.into_iter().for_each(|index| self.unsubscribe_source(index, now));
        }
        tracing::debug!(index, height, tip.height, "subscribing to a source");
        let source = &mut self.sources[index];
        (source.is_subscribed, source.delivered_height) = (true, 0);
        source.link.send_request(FeedRequest::Subscribe { confirmed_height: tip.height });
    }

    /// It also reopens a closed link.
    fn unsubscribe_source(&mut self, index: usize, now: Instant) {
        let source = &mut self.sources[index];
        (source.is_subscribed, source.lead_count) = (false, 0);
        source.next_subscription_time = Some(now + RESUBSCRIPTION_DELAY);
        source.link.send_request(FeedRequest::Sample);
    }
}

fn compute_weight(block: &Block) -> usize {
    block.get_payload().len().div_ceil(SPECULATIVE_BLOCK_BYTES).max(1)
}

fn is_near_tip(height: u64, tip: &ChainPosition) -> bool {
    height > tip.height && height - tip.height <= MAX_UNCONFIRMED_BLOCKS as u64
}

#[cfg(test)]
mod tests;
