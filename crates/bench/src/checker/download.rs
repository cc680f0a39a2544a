//! Downloads finalized blocks ahead of their replay, so that a slow replay loses none to pruning.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use mesa_client::api::methods::GetRawBlocks;
use mesa_client::api::{RawBlock, ReadOptions};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::endpoints::{BULK_CALL_COUNT, Endpoints};

/// The blocks that one task fetches.
const RANGE_LENGTH: u64 = 16;
/// 16 GiB, which is about eight minutes at 100,000 tx/s.
const QUEUE_CAPACITY_KIB: usize = 16 << 20;
/// The download ends only once the queue is shorter, so that the validators still have the following blocks.
const MAX_FINAL_QUEUE_KIB: usize = 128 << 10;
/// After this time the download reconnects, which omits the validators that have become silent.
const PAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// The longest wait for a block that is dated after the end time, which a halted network never finalizes.
const LAST_BLOCK_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Consecutive blocks, and their share of the queue's capacity.
pub(super) type QueuedBlocks = (Vec<RawBlock>, OwnedSemaphorePermit);

pub(super) fn split_heights(heights: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let end_height = heights.end;
    heights.step_by(RANGE_LENGTH as usize).map(move |height| height..(height + RANGE_LENGTH).min(end_height))
}

pub(super) async fn fetch_blocks(
    endpoints: Arc<Endpoints>,
    heights: Range<u64>,
    options: ReadOptions,
    page_timeout: Duration,
) -> anyhow::Result<Vec<RawBlock>> {
    let mut blocks = Vec::new();
    while let first_height = heights.start + blocks.len() as u64
        && first_height < heights.end
    {
        let limit = (heights.end - first_height) as usize;
        let method = GetRawBlocks { first_height, limit: Some(limit as u32), omit_receipts: false };
        // A random choice lets the retry of a page that timed out use another validator.
        let read = endpoints.read(rand::random_range(0..endpoints.0.len()), &method, options);
        let page = (tokio::time::timeout(page_timeout, read).await)
            .with_context(|| format!("no validator served height {first_height} within {page_timeout:?}"))??
            .value;
        ensure!(
            (1..=limit).contains(&page.len()),
            "getRawBlocks returned {} blocks from height {first_height}, expected 1 to {limit}",
            page.len()
        );
        blocks.extend(page);
    }
    Ok(blocks)
}

struct Download {
    addresses: Vec<String>,
    next_height: u64,
    last_block_time: SystemTime,
    free_kib: Arc<Semaphore>,
    sender: mpsc::Sender<QueuedBlocks>,
}

/// Queues the finalized blocks from the first on. The queue closes once they have reached `end_time` and it is nearly
/// empty. SIGUSR1 makes the present the end time.
pub(super) fn start_download(
    addresses: Vec<String>,
    mut end_time: SystemTime,
) -> std::io::Result<mpsc::Receiver<QueuedBlocks>> {
    let mut end_signal = signal(SignalKind::user_defined1())?;
    let (sender, receiver) = mpsc::channel(QUEUE_CAPACITY_KIB);
    let free_kib = Arc::new(Semaphore::new(QUEUE_CAPACITY_KIB));
    let mut download =
        Download { addresses, next_height: 1, last_block_time: SystemTime::UNIX_EPOCH, free_kib, sender };
    tokio::spawn(async move {
        while download.last_block_time.max(SystemTime::now() - LAST_BLOCK_TIMEOUT) < end_time
            || QUEUE_CAPACITY_KIB - download.free_kib.available_permits() > MAX_FINAL_QUEUE_KIB
        {
            if let Err(error) = download.enqueue_finalized_blocks().await {
                eprintln!("warning: the download will retry from height {}: {error:#}", download.next_height);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            if end_signal.recv().now_or_never().is_some() {
                end_time = end_time.min(SystemTime::now());
            }
        }
    });
    Ok(receiver)
}

impl Download {
    async fn enqueue_finalized_blocks(&mut self) -> anyhow::Result<()> {
        let endpoints = Arc::new(Endpoints::open_connections(&self.addresses).await?);
        let status = endpoints.find_highest_status(|status| status.finalized_height);
        let options = ReadOptions::FINALIZED.with_min_slot(status.finalized_slot);
        let ranges = stream::iter(split_heights(self.next_height..status.finalized_height + 1));
        let spawn_fetch =
            |heights| tokio::spawn(fetch_blocks(endpoints.clone(), heights, options, PAGE_TIMEOUT));
        let mut results = ranges.map(spawn_fetch).buffered(BULK_CALL_COUNT);
        while let Some(blocks) = results.try_next().await?.transpose()? {
            let count_kib = |block: &RawBlock| 1 + (block.payload.0.len() + block.receipts.0.len()) / 1024;
            let size_kib = blocks.iter().map(count_kib).sum::<usize>().min(QUEUE_CAPACITY_KIB);
            let permit = self.free_kib.clone().acquire_many_owned(size_kib as u32).await?;
            self.next_height += blocks.len() as u64;
            let timestamp_ms = blocks.last().map_or(0, |block| block.header.timestamp_ms);
            self.last_block_time = SystemTime::UNIX_EPOCH + Duration::from_millis(timestamp_ms);
            self.sender.send((blocks, permit)).await?;
        }
        Ok(())
    }
}
