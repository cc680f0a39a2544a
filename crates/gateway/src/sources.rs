//! Fetches blocks from untrusted nodes, one node at a time, and has `mesa_sync` link and verify them.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use mesa_api::limits::MAX_PAGE_ITEMS;
use mesa_api::methods::GetRawBlocks;
use mesa_api::{RawBlock, ReadOptions, Response};
use mesa_client::Connection;
use mesa_crypto::SetHistory;
use mesa_storage::{BlockSummary, ChainPosition, ChainStore, ReadLevel, StoredBlock};
use mesa_sync::{
    BatchBlock, ChainConflict, ChainVerifier, ConfirmationGap, MAX_CONFIRMATION_GAP, ReceiptCheck,
    ResultSource, TrustedResult, verify_linked_blocks,
};
use mesa_types::{BlockHeader, BlockResult, Slot, ValidatorSet};

use crate::GatewayConfig;
use crate::endpoint::Endpoint;
use crate::sets::StoredSets;
use crate::trusted_tip::TipFinder;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A source that has no new block for this long is replaced.
const MAX_IDLE_DURATION: Duration = Duration::from_millis(500);
/// The source changes at this interval. That spreads the load, and bounds the delay that a slow one causes.
const MAX_TURN_DURATION: Duration = Duration::from_secs(5);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
const PROGRESS_INTERVAL_HEIGHTS: u64 = 1 << 17;
/// The limits on consecutive blocks without a confirmation.
const MAX_UNCONFIRMED_BYTES: usize = 512 << 20;
const MAX_UNCONFIRMED_BLOCKS: usize = 100_000;
/// Blocks that exceed the confirmation gap are stored once no source has supplied a confirmation for this long.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Sources {
    pub sets: Arc<StoredSets>,
    pub config: GatewayConfig,
    store: Arc<ChainStore>,
    endpoints: Vec<Endpoint>,
    tip_finder: TipFinder,
    /// A caller that executes the blocks must not depend on the receipts that the sources have stored.
    receipt_check: ReceiptCheck,
    /// The index of the current source of blocks.
    index: usize,
    /// The index of the current source of results.
    result_index: usize,
    turn_start_time: Instant,
    /// Whether the current source had no further blocks when it last answered.
    pub is_at_tip: bool,
    last_warning_time: Option<Instant>,
    confirmation_gap: ConfirmationGap,
    /// When a source first exceeded `confirmation_gap`, unless one has supplied a confirmation since.
    gap_start_time: Option<Instant>,
}

impl Sources {
    pub fn new(
        sets: Arc<StoredSets>,
        store: Arc<ChainStore>,
        config: &GatewayConfig,
        receipt_check: ReceiptCheck,
    ) -> Self {
        let addresses = config.validator_addresses.iter().chain(&config.source_addresses);
        let addresses = addresses.filter(|address| !address.is_empty());
        let endpoints = Vec::from_iter(addresses.map(|address| Endpoint::new(address, None)));
        Self {
            tip_finder: TipFinder::new(config, sets.clone()),
            sets,
            config: config.clone(),
            store,
            receipt_check,
            index: rand::random_range(0..endpoints.len().max(1)),
            result_index: 0,
            endpoints,
            turn_start_time: Instant::now(),
            is_at_tip: false,
            last_warning_time: None,
            confirmation_gap: ConfirmationGap::default(),
            gap_start_time: None,
        }
    }

    /// Returns blocks from `first_height` that are linked to a hash in `verifier`, or `None` after every source has
    /// failed once.
    pub async fn fetch_linked_blocks(
        &mut self,
        first_height: u64,
        verifier: &mut ChainVerifier,
    ) -> Option<Vec<StoredBlock>> {
        self.try_each_source(first_height, Vec::as_slice, async |sources| {
            let trusted_height = verifier
                .find_next_height(first_height)
                .context("no later result is stored or in trusted_results")?;
            let page = sources.fetch_page(first_height, Some(trusted_height)).await?;
            let page = sources.link_page(first_height, &page, verifier).await?;
            sources.verify_page(first_height, page).await
        })
        .await
    }

    /// Returns the last blocks of the damaged `heights` that the history store has. They are verified like those of a node,
    /// because no hash covers their confirmations.
    pub fn fetch_replacement_blocks(&self, heights: &Range<u64>) -> Option<Vec<StoredBlock>> {
        let (blocks, result_hash) = self.store.read_replacement_blocks(heights)?;
        let heights = blocks[0].block.get_header().height..heights.end;
        let convert_block = |StoredBlock { block, result, receipts, confirmation }| BatchBlock {
            summary: BlockSummary { header: *block.get_header(), result },
            payload: block.get_payload().to_vec(),
            receipts: receipts.as_bytes().to_vec(),
            confirmation,
        };
        let blocks = blocks.into_iter().map(convert_block).collect();
        verify_linked_blocks(&self.sets.history, &heights, blocks, result_hash, ReceiptCheck::Verify)
            .inspect_err(|error| {
                tracing::debug!(?heights, "the history store's blocks are invalid: {error:#}")
            })
            .ok()
    }

    /// Returns descendants of `tip`, or `None` after every source has failed once. Unless `is_tip_recent`, they must be
    /// linked to a hash in `verifier`, to which this adds one from the validators if it has none above `tip`.
    pub async fn fetch_next_blocks(
        &mut self,
        tip: &ChainPosition,
        is_tip_recent: bool,
        verifier: &mut ChainVerifier,
    ) -> Option<Result<Vec<StoredBlock>, ChainConflict>> {
        let first_height = tip.height + 1;
        self.try_each_source(
            first_height,
            |result: &Result<Vec<_>, _>| result.as_deref().unwrap_or_default(),
            async |sources| {
                let trusted_height = verifier.find_next_height(first_height);
                let page =
                    sources.fetch_page(first_height, trusted_height.filter(|_| !is_tip_recent)).await?;
                let comparison =
                    ChainConflict::compare_ids(tip.height, Some(tip.block_id), page[0].header.parent_id);
                if is_tip_recent && comparison.is_ok() {
                    check_slots(tip, page.iter().map(|block| &block.header))?;
                    return sources.verify_page(first_height, &page).await.map(Ok);
                }
                let page = match trusted_height {
                    Some(_) => sources.link_page(first_height, &page, verifier).await?,
                    None => sources.link_to_validators(tip, &page, verifier).await?,
                };
                match comparison {
                    Ok(()) => sources.verify_page(first_height, page).await.map(Ok),
                    Err(conflict) => {
                        sources.verify_with_source_sets(first_height, page).await.map(|()| Err(conflict))
                    }
                }
            },
        )
        .await
    }

    /// Whether the executed blocks have reached the validators' latest set that has started.
    pub fn has_reached_current_set(&self) -> bool {
        let slot = self.store.get_position(ReadLevel::Confirmed).slot;
        slot >= self.tip_finder.find_current_committee(slot).get_set().start_slot
    }

    /// Returns the set that the executed blocks have scheduled, unless its proof is stored.
    pub fn find_unproven_set(&self) -> Option<ValidatorSet> {
        let governance = self.store.read_state(ReadLevel::Confirmed).get_governance()?;
        (governance.set.number > self.sets.history.get_latest().get_set().number)
            .then(|| governance.set.clone())
    }

    /// Calls `fetch` with each source as the current one, until it succeeds with blocks that have their confirmations.
    async fn try_each_source<T>(
        &mut self,
        first_height: u64,
        get_blocks: fn(&T) -> &[StoredBlock],
        mut fetch: impl AsyncFnMut(&mut Self) -> anyhow::Result<T>,
    ) -> Option<T> {
        let (mut failures, mut fallback) = (Vec::new(), None);
        for _ in 0..self.endpoints.len() {
            if self.turn_start_time.elapsed() > MAX_TURN_DURATION {
                self.select_next_source();
            }
            if self.is_at_tip && self.turn_start_time.elapsed() > MAX_TURN_DURATION / 2 {
                let next_index = (self.index + 1) % self.endpoints.len();
                self.endpoints[next_index].start_connection_task();
            }
            let error = match fetch(self).await {
                Ok(value) if self.confirmation_gap.is_exceeded_by(get_blocks(&value)) => {
                    // A longer page may span confirmations that the source of the shorter one has.
                    fallback =
                        fallback.into_iter().chain([value]).min_by_key(|value| get_blocks(value).len());
                    anyhow!("over {MAX_CONFIRMATION_GAP} consecutive blocks have no confirmation")
                }
                Ok(value) => {
                    let blocks = get_blocks(&value);
                    self.confirmation_gap.record_blocks(blocks);
                    self.gap_start_time.take_if(|_| blocks.iter().any(|block| block.confirmation.is_some()));
                    return Some(value);
                }
                Err(error) => error,
            };
            let address = mesa_client::redact_address(&self.endpoints[self.index].address);
            failures.push(format!("{address}: {error:#}"));
            tracing::debug!(first_height, failure = failures.last(), "a source failed");
            self.select_next_source();
        }
        if let Some(value) = fallback
            && self.gap_start_time.get_or_insert_with(Instant::now).elapsed() > CONFIRMATION_TIMEOUT
        {
            tracing::warn!(first_height, ?failures, "storing blocks whose confirmations no source supplies");
            (self.confirmation_gap, self.is_at_tip) = (ConfirmationGap::default(), false);
            return Some(value);
        }
        if self.last_warning_time.is_none_or(|time| time.elapsed() > WARNING_INTERVAL) {
            tracing::warn!(first_height, ?failures, "no source supplies these blocks");
            self.last_warning_time = Some(Instant::now());
        }
        tokio::time::sleep(RETRY_DELAY).await;
        None
    }

    fn select_next_source(&mut self) {
        self.endpoints[self.index].close_connection();
        (self.index, self.turn_start_time) = ((self.index + 1) % self.endpoints.len(), Instant::now());
    }

    /// Like [`Self::link_page`], with a result of the validators. Their reports are not signed, so that result needs a
    /// confirmation too. The last block of `page` has one, which the caller verifies.
    async fn link_to_validators<'a>(
        &mut self,
        tip: &ChainPosition,
        page: &'a [RawBlock],
        verifier: &mut ChainVerifier,
    ) -> anyhow::Result<&'a [RawBlock]> {
        let (height, result_hash) =
            (tip.height + page.len() as u64, page[page.len() - 1].result.compute_hash());
        let reported = self.tip_finder.fetch_trusted_result(tip, height).await?;
        if reported == (TrustedResult { height, result_hash }) {
            return Ok(page);
        }
        let (index, is_at_tip, mut is_confirmed) = (self.index, self.is_at_tip, false);
        for other_index in 0..self.endpoints.len() {
            self.index = other_index;
            if let Ok(blocks) = self.fetch_page(reported.height, None).await
                && blocks[0].result.compute_hash() == reported.result_hash
                && self.verify_with_source_sets(reported.height, &blocks).await.is_ok()
            {
                is_confirmed = true;
                break;
            }
        }
        (self.index, self.is_at_tip) = (index, is_at_tip);
        ensure!(
            is_confirmed,
            "no source proves the result that the validators report at height {}",
            reported.height
        );
        verifier.insert_trusted_results(&[reported]);
        self.link_page(tip.height + 1, page, verifier).await
    }

    /// Verifies `page` with the sets that the current source proves, because the stored blocks have not scheduled them.
    async fn verify_with_source_sets(&mut self, first_height: u64, page: &[RawBlock]) -> anyhow::Result<()> {
        let trusted_number = self.config.trusted_set.and_then(|hash| self.sets.history.find_number(hash));
        let sets = self.sets.history.copy_prefix(trusted_number.unwrap_or(0));
        let fetch_proofs = async |connection: Connection| connection.fetch_set_proofs(&sets).await;
        self.endpoints[self.index].run_request(fetch_proofs).await?;
        verify_blocks(&sets, first_height, page, ReceiptCheck::Omit).map(drop)
    }

    /// Returns `page` up to its last block that is linked to a hash in `verifier`.
    async fn link_page<'a>(
        &mut self,
        first_height: u64,
        page: &'a [RawBlock],
        verifier: &mut ChainVerifier,
    ) -> anyhow::Result<&'a [RawBlock]> {
        let results = page.iter().map(|block| &block.result);
        verifier.discard_hashes_below(first_height);
        if verifier.find_linked_prefix(first_height, results.clone()).is_none() {
            verifier.link_heights(first_height..first_height + page.len() as u64, self).await;
        }
        let block_count = verifier.find_linked_prefix(first_height, results).with_context(|| {
            let height = verifier.find_next_height(first_height).unwrap_or(first_height);
            format!("no result hashes link its blocks to the trusted one at height {height}")
        })?;
        Ok(&page[..block_count])
    }

    /// Verifies `page`, which is linked to a trusted result or starts with a child of the stored tip. It takes a set's
    /// proof only if the executed blocks or `page` have scheduled that set.
    async fn verify_page(
        &mut self,
        first_height: u64,
        page: &[RawBlock],
    ) -> anyhow::Result<Vec<StoredBlock>> {
        let scheduled_set = self.find_unproven_set();
        let (sets, endpoint) = (&self.sets, &mut self.endpoints[self.index]);
        let get_known_number = || sets.history.get_latest().get_set().number;
        if let Some(set) = scheduled_set {
            sets.fetch_scheduled_set(&self.config, endpoint, &set).await?;
            ensure!(
                get_known_number() >= set.number
                    || page.iter().all(|block| block.header.slot < set.start_slot),
                "validator set {} is not proven yet",
                set.number
            );
        }
        let result = verify_blocks(&sets.history, first_height, page, self.receipt_check);
        if result.is_ok() {
            return result;
        }
        let unconfirmed =
            Vec::from_iter(page.iter().map(|block| RawBlock { confirmation: None, ..block.clone() }));
        verify_blocks(&sets.history, first_height, &unconfirmed, ReceiptCheck::Omit)?;
        sets.fetch_proofs(endpoint, |proof| {
            page.iter().any(|block| proof.results.first() == Some(&block.result))
        })
        .await?;
        verify_blocks(&sets.history, first_height, page, self.receipt_check)
    }

    /// Fetches blocks until one has a confirmation or is at `trusted_height`, and returns those up to the last such one.
    async fn fetch_page(
        &mut self,
        first_height: u64,
        trusted_height: Option<u64>,
    ) -> anyhow::Result<Vec<RawBlock>> {
        let (mut blocks, mut byte_count, start_time) = (Vec::<RawBlock>::new(), 0, Instant::now());
        loop {
            if self.is_at_tip {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            let next_height = first_height + blocks.len() as u64;
            let omit_receipts = self.receipt_check == ReceiptCheck::Omit;
            let method = GetRawBlocks { first_height: next_height, limit: None, omit_receipts };
            let Response { context, value: page } =
                read_blocks(&mut self.endpoints[self.index], method).await?;
            self.is_at_tip = page.is_empty() || next_height + page.len() as u64 > context.height;
            let timeout = if page.is_empty() { MAX_IDLE_DURATION } else { MAX_TURN_DURATION };
            byte_count +=
                page.iter().map(|block| block.payload.0.len() + block.receipts.0.len()).sum::<usize>();
            blocks.extend(page);
            let is_provable = |index: &usize| {
                blocks[*index].confirmation.is_some() || Some(first_height + *index as u64) == trusted_height
            };
            if let Some(last_index) = (0..blocks.len()).rfind(is_provable) {
                blocks.truncate(last_index + 1);
                return Ok(blocks);
            }
            ensure!(
                start_time.elapsed() < timeout
                    && byte_count <= MAX_UNCONFIRMED_BYTES
                    && blocks.len() <= MAX_UNCONFIRMED_BLOCKS,
                "it served {} blocks and no confirmation",
                blocks.len()
            );
        }
    }

    /// Returns the results of `heights` from the current source of results, newest first, or `None` if it lacks one.
    async fn read_results(&mut self, heights: &Range<u64>) -> Option<Vec<BlockResult>> {
        let (mut results, count) = (Vec::new(), (heights.end - heights.start) as usize);
        while results.len() < count {
            let (first_height, limit) = (
                heights.start + results.len() as u64,
                Some((count - results.len()).min(MAX_PAGE_ITEMS) as u32),
            );
            let method = GetRawBlocks { first_height, limit, omit_receipts: true };
            let page = read_blocks(&mut self.endpoints[self.result_index], method).await.ok()?.value;
            if page.is_empty() {
                return None;
            }
            results.extend(page.iter().map(|block| block.result));
        }
        Some(results.into_iter().take(count).rev().collect())
    }
}

impl ResultSource for Sources {
    async fn fetch_results(
        &mut self,
        mut heights: Range<u64>,
        mut link_results: impl FnMut(&[BlockResult]) -> u64,
    ) -> bool {
        while !heights.is_empty() {
            for _ in 0..self.endpoints.len() {
                if self.read_results(&heights).await.is_some_and(|results| link_results(&results) > 0) {
                    if heights.start / PROGRESS_INTERVAL_HEIGHTS < heights.end / PROGRESS_INTERVAL_HEIGHTS {
                        tracing::info!(height = heights.start, "following result hashes downward");
                    }
                    return true;
                }
                self.result_index = (self.result_index + 1) % self.endpoints.len();
            }
            // The source of the highest results may have pruned the lower ones.
            heights.start += (heights.end - heights.start).div_ceil(2);
        }
        false
    }
}

/// Checks the descendants of `tip`. With an earlier slot, a retired set could confirm a descendant of any block.
pub(crate) fn check_slots<'a>(
    tip: &ChainPosition,
    headers: impl Iterator<Item = &'a BlockHeader>,
) -> anyhow::Result<()> {
    let slots = std::iter::once(tip.slot).chain(headers.map(|header| header.slot));
    ensure!(slots.is_sorted_by(|slot, next| slot < next), "its slots do not rise from {}", tip.slot);
    Ok(())
}

async fn read_blocks(
    endpoint: &mut Endpoint,
    method: GetRawBlocks,
) -> anyhow::Result<Response<Vec<RawBlock>>> {
    // A minimum slot makes a stale node answer too. Its blocks are as good as any.
    endpoint.read(&method, ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS)).await
}

/// Checks that the nonempty `page` is a hash chain of whole blocks, and that each confirmation in it is valid.
fn verify_blocks(
    sets: &SetHistory,
    first_height: u64,
    page: &[RawBlock],
    receipt_check: ReceiptCheck,
) -> anyhow::Result<Vec<StoredBlock>> {
    let convert_block = |RawBlock { header, payload, receipts, result, confirmation }| BatchBlock {
        summary: BlockSummary { header, result },
        payload: payload.0.into(),
        receipts: receipts.0.into(),
        confirmation: confirmation.map(|encoded| encoded.0),
    };
    let (heights, last_hash) =
        (first_height..first_height + page.len() as u64, page[page.len() - 1].result.compute_hash());
    verify_linked_blocks(
        sets,
        &heights,
        page.iter().cloned().map(convert_block).collect(),
        last_hash,
        receipt_check,
    )
}
