//! Reads expired history back from the listed archives, and limits pruning to that (`docs/archive.md`).

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use mesa_api::methods::{GetRawBlocks, GetStatus};
use mesa_api::{RawBlock, ReadOptions};
use mesa_client::Connection;
use mesa_storage::{ChainStore, DataDirectory, MAX_CONFIRMATION_DISTANCE, ReadBack, ReadLevel};
use mesa_sync::{LocalChain, MAX_CONFIRMATION_GAP};
use mesa_types::{Block, ChainId, ReceiptList, Slot};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::Tuning;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The blocks per request in the search for a confirmation. A history has one per this many heights.
const CONFIRMATION_PAGE_BLOCKS: u32 = 128;

/// What an archive is known to store of this chain.
#[derive(Clone, Default)]
struct ArchiveHeights {
    /// The height of the finalized block that it served last. It reports no damage below it.
    tip: u64,
    verified: ReadBack,
}

pub(crate) struct ArchiveWatch {
    addresses: Vec<String>,
    /// By archive, the result of its last poll.
    heights: Mutex<Vec<ArchiveHeights>>,
}

impl ArchiveWatch {
    pub fn new(tuning: &Tuning) -> Arc<Self> {
        let addresses = tuning.archive_addresses.clone();
        if let Some(block_count) =
            tuning.history_retention_blocks.filter(|_| addresses.is_empty() && tuning.history_store.is_none())
        {
            let effect = match tuning.prunes_without_archive {
                true => "older history is deleted even if no other node has it",
                false => {
                    "no history is deleted; list an archive, or set prunes_without_archive = true to give it up"
                }
            };
            tracing::warn!(
                "history_retention_blocks is {block_count} and archive_addresses is empty, so {effect}"
            );
        }
        Arc::new(Self { heights: Mutex::new(vec![ArchiveHeights::default(); addresses.len()]), addresses })
    }

    /// Returns the height that every listed archive has stored, or `None` if none is listed.
    pub fn get_archived_height(&self) -> Option<u64> {
        self.heights.lock().iter().map(|heights| heights.tip).min()
    }

    /// While `directory` is nearly full, reads expired blocks back and prunes them. Call it before the first write of the
    /// log, whose failure would end the process. It returns as soon as an archive fails or has nothing more to verify.
    pub fn free_full_disk(
        tuning: &Tuning,
        directory: &DataDirectory,
        store: &Arc<ChainStore>,
    ) -> anyhow::Result<()> {
        if tuning.history_retention_blocks.is_none()
            || tuning.archive_addresses.is_empty()
            || !directory.is_nearly_full()?
        {
            return Ok(());
        }
        let watch = Self::new(tuning);
        tracing::warn!(
            "the disk is nearly full; reading expired blocks back from the archives before the start"
        );
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let mut readers = Vec::from_iter(
            watch
                .addresses
                .iter()
                .map(|address| ArchiveReader::new(address, directory.get_chain_id(), store)),
        );
        let mut has_progressed = true;
        while std::mem::take(&mut has_progressed) && directory.is_nearly_full()? {
            for (index, reader) in readers.iter_mut().enumerate() {
                let previous = reader.verified.clone();
                match runtime.block_on(reader.fetch_heights(Instant::now() + POLL_INTERVAL)) {
                    Ok(heights) => watch.record_heights(index, heights, store),
                    Err(error) => {
                        tracing::warn!(
                            address = mesa_client::redact_address(reader.address),
                            "an archive suspends pruning: {error:#}"
                        );
                        watch.record_heights(index, ArchiveHeights::default(), store);
                        return Ok(());
                    }
                }
                has_progressed |= reader.verified != previous;
            }
            match store.prune_history() {
                // `ChainStore::free_full_disk` reports the shortage, and the caller repeats both.
                Err(error) if error.is_out_of_space() => break,
                result => result?,
            }
        }
        Ok(())
    }

    /// Starts one task per archive on `runtime`.
    pub fn start_polling(self: &Arc<Self>, chain_id: ChainId, store: &Arc<ChainStore>, runtime: &Handle) {
        for index in 0..self.addresses.len() {
            runtime.spawn(self.clone().poll_archive(index, chain_id, store.clone()));
        }
    }

    async fn poll_archive(self: Arc<Self>, index: usize, chain_id: ChainId, store: Arc<ChainStore>) {
        let (address, mut has_failed) = (&self.addresses[index], false);
        let mut reader = ArchiveReader::new(address, chain_id, &store);
        let address = mesa_client::redact_address(address);
        loop {
            let next_poll_time = Instant::now() + POLL_INTERVAL;
            let result = reader.fetch_heights(next_poll_time).await;
            match (&result, std::mem::replace(&mut has_failed, result.is_err())) {
                (Err(error), false) => tracing::warn!(address, "an archive suspends pruning: {error:#}"),
                (Ok(heights), true) => {
                    tracing::info!(address, height = heights.tip, "an archive permits pruning again")
                }
                _ => {}
            }
            // An archive that does not answer may have lost its disk, so its earlier reports no longer count.
            self.record_heights(index, result.unwrap_or_default(), &store);
            tokio::time::sleep_until(next_poll_time.into()).await;
        }
    }

    fn record_heights(&self, index: usize, latest: ArchiveHeights, store: &ChainStore) {
        // The lock orders the updates of the store.
        let mut heights = self.heights.lock();
        heights[index] = latest;
        store.set_archive_tip_height(heights.iter().map(|heights| heights.tip).min().unwrap_or(0));
        store.set_archived_heights(heights.iter().map(|heights| heights.verified.clone()).collect());
    }
}

struct ArchiveReader<'a> {
    address: &'a str,
    chain_id: ChainId,
    store: &'a Arc<ChainStore>,
    /// It outlasts a failed poll, because a volume can take hours to read.
    verified: ReadBack,
}

impl<'a> ArchiveReader<'a> {
    fn new(address: &'a str, chain_id: ChainId, store: &'a Arc<ChainStore>) -> Self {
        Self { address, chain_id, store, verified: ReadBack::default() }
    }

    /// Compares the archive's tip with the stored chain, and then reads expired blocks back until `deadline`.
    async fn fetch_heights(&mut self, deadline: Instant) -> anyhow::Result<ArchiveHeights> {
        let mut start_time = Instant::now();
        let (connection, tip) =
            timeout(REQUEST_TIMEOUT, fetch_tip_height(self.address, self.store)).await??;
        self.verified.truncate_heights(tip);
        loop {
            let (store, mut verified) = (self.store.clone(), self.verified.clone());
            let find_expired = move || (store.find_expired_heights(&mut verified, tip), verified);
            let expired;
            (expired, self.verified) = tokio::task::spawn_blocking(find_expired).await?;
            let Some(heights) = expired? else { break };
            let limit = (heights.end - heights.start).min(mesa_api::limits::MAX_PAGE_ITEMS as u64) as u32;
            let method =
                GetRawBlocks { first_height: heights.start, limit: Some(limit), omit_receipts: false };
            let blocks = timeout(REQUEST_TIMEOUT, fetch_blocks(&connection, method)).await??;
            let (chain_id, store) = (self.chain_id, self.store.clone());
            let served_heights = heights.start..heights.end.min(heights.start + blocks.len() as u64);
            let last_height = served_heights.end - 1;
            if blocks[(last_height - heights.start) as usize].confirmation.is_none() {
                check_later_confirmation(&connection, self.store, last_height).await?;
            }
            let verify_blocks = move || {
                heights.zip(blocks).try_for_each(|(height, block)| {
                    verify_block(&chain_id, &store, height, block)
                        .with_context(|| format!("its block at height {height} is wrong"))
                })
            };
            tokio::task::spawn_blocking(verify_blocks).await??;
            let end_time = Instant::now();
            self.verified.record_heights(served_heights, start_time..end_time);
            start_time = end_time;
            if end_time >= deadline {
                break;
            }
        }
        Ok(ArchiveHeights { tip, verified: self.verified.clone() })
    }
}

/// Returns at least one block.
pub(crate) async fn fetch_blocks(
    connection: &Connection,
    method: GetRawBlocks,
) -> anyhow::Result<Vec<RawBlock>> {
    let blocks = connection.read(&method, ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS)).await?.value;
    ensure!(!blocks.is_empty(), "it served no block at height {}", method.first_height);
    Ok(blocks)
}

/// Fails if the archive has no confirmation within [`MAX_CONFIRMATION_DISTANCE`] above `height`, although `store` has one.
async fn check_later_confirmation(
    connection: &Connection,
    store: &Arc<ChainStore>,
    height: u64,
) -> anyhow::Result<()> {
    let mut first_height = height + 1;
    while first_height <= height + MAX_CONFIRMATION_DISTANCE {
        let method =
            GetRawBlocks { first_height, limit: Some(CONFIRMATION_PAGE_BLOCKS), omit_receipts: true };
        let blocks = timeout(REQUEST_TIMEOUT, fetch_blocks(connection, method)).await??;
        if blocks.iter().any(|block| block.confirmation.is_some()) {
            return Ok(());
        }
        first_height += blocks.len() as u64;
    }
    // Just before a gap of the chain itself, two correct histories can keep different confirmations.
    let (store, inner_height) = (store.clone(), height + MAX_CONFIRMATION_GAP as u64);
    let proof = tokio::task::spawn_blocking(move || store.read_confirmation_proof(inner_height)).await?;
    ensure!(
        proof.ok().flatten().is_none_or(|proof| proof.results.len() > MAX_CONFIRMATION_GAP),
        "from height {height}, {MAX_CONFIRMATION_DISTANCE} of its blocks have no confirmation; replace this archive"
    );
    Ok(())
}

/// Checks that `raw` is whole, and has the stored result unless the local copy is unreadable.
fn verify_block(
    chain_id: &ChainId,
    store: &Arc<ChainStore>,
    height: u64,
    raw: RawBlock,
) -> anyhow::Result<()> {
    let RawBlock { header, payload, receipts, result, .. } = raw;
    let block = Block::new(chain_id, header, payload.0)?;
    ensure!((header.height, block.get_id()) == (height, result.block_id), "its result is of another block");
    let receipts_hash = mesa_ledger::compute_receipts_hash(&ReceiptList::decode(receipts.0.into())?);
    ensure!(
        receipts_hash == result.receipts_hash,
        "its receipts have hash {receipts_hash}, expected {}",
        result.receipts_hash
    );
    ensure!(
        store.find_summary(height).is_none_or(|stored| stored.result == result),
        "its result is not the stored one"
    );
    Ok(())
}

/// Connects to the archive at `address`, and returns a height up to which it reports to store the chain of `store`.
async fn fetch_tip_height(address: &str, store: &Arc<ChainStore>) -> anyhow::Result<(Connection, u64)> {
    let connection = Connection::connect(address).await?;
    let status = connection.call(&GetStatus {}).await?.value;
    ensure!(status.node.is_archive, "it is a validator, expected an archive");
    ensure!(!status.is_repairing, "its history is damaged");
    // An archive syncs each block to its log before it executes it.
    let height = status.finalized_height.min(store.get_position(ReadLevel::Finalized).height);
    if height == 0 {
        return Ok((connection, 0));
    }
    let method = GetRawBlocks { first_height: height, limit: Some(1), omit_receipts: true };
    // A result's hash covers the chain id and every earlier block.
    let actual = fetch_blocks(&connection, method).await?[0].result.compute_hash();
    let store = store.clone();
    // After a state sync, only the snapshot has the result of the finalized height.
    let expected = tokio::task::spawn_blocking(move || store.find_result_hash(height))
        .await?
        .with_context(|| format!("this validator has no result at height {height}"))?;
    ensure!(actual == expected, "its result at height {height} is {actual}, expected {expected}");
    Ok((connection, height))
}
