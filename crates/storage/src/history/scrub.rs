//! The scrub: a paced background pass over every stored byte that a read or a restart could need.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use super::History;
use super::block_verifier::BlockVerifier;
use super::damage::ALL_HEIGHTS;
use super::height_set::intersect_ranges;
use super::run::Cursor;
use super::volume::Volume;
use crate::error::{Result, StorageError};
use crate::segments::is_manifest;
use crate::workers::Shared;
use crate::{Snapshot, StorageEvent};

const STEP_BLOCKS: u64 = 1024;
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const PROGRESS_SAVE_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// A page of a run has about as many bytes as this many receipts with their transactions.
const RECEIPTS_PER_RUN_PAGE: u64 = 12;

/// Spreads a pass over `max_scrub_duration`. It counts work in receipts, because the bytes that are read include
/// read-ahead and are not known in advance.
struct PassSchedule {
    start_time: Instant,
    max_duration: Duration,
    total_work: u64,
    completed_work: u64,
}

impl PassSchedule {
    fn new(history: &History) -> Self {
        let count_work = |volume: &Arc<Volume>| {
            let page_count: u64 = volume.list_runs().iter().map(|run| run.get_page_count()).sum();
            u64::from(volume.get_receipt_count()) + page_count * RECEIPTS_PER_RUN_PAGE
        };
        Self {
            start_time: Instant::now(),
            max_duration: history.config.max_scrub_duration,
            total_work: history.list_volumes().iter().map(count_work).sum(),
            completed_work: 0,
        }
    }

    /// Returns the latest time at which the pass must continue.
    fn get_deadline(&self) -> Instant {
        let fraction = (self.completed_work + 1) as f64 / (self.total_work + 1) as f64;
        self.start_time + self.max_duration.mul_f64(fraction.min(1.0))
    }
}

impl Shared {
    /// Counts a damaged snapshot, and requests its replacement.
    pub fn request_snapshot_after_damage(&self) {
        self.history.context.counters.count_damage();
        self.is_snapshot_requested.store(true, Ordering::Relaxed);
    }
}

pub(crate) struct Scrub<'a> {
    shared: &'a Shared,
    /// The heights that the current pass has yet to verify, or `None` between passes.
    remaining_heights: Option<Range<u64>>,
    next_pass_time: Instant,
    next_save_time: Instant,
    /// The time by which the rate limit allows the bytes that were read.
    next_read_time: Instant,
    schedule: PassSchedule,
    /// The height of the newest snapshot at the end of the preceding pass.
    snapshot_height: Option<u64>,
}

impl<'a> Scrub<'a> {
    /// Continues the pass that a restart interrupted, or starts one.
    pub fn new(shared: &'a Shared) -> Self {
        let (history, now) = (&shared.history, Instant::now());
        let next_height = history.scrub_record.lock().next_height;
        Self {
            shared,
            remaining_heights: Some(next_height..history.get_end_height()),
            next_pass_time: now + history.config.scrub_interval,
            next_save_time: now + PROGRESS_SAVE_INTERVAL,
            next_read_time: now,
            schedule: PassSchedule::new(history),
            snapshot_height: None,
        }
    }

    /// Returns when the store stops.
    pub fn run_passes(mut self) -> Result<()> {
        let shared = self.shared;
        loop {
            let result = self.run_step();
            shared.stop.check_signal()?;
            match result {
                Err(error @ StorageError::Deleted { .. }) => return Err(error),
                Err(error) => {
                    tracing::warn!(%error, "the scrub failed and will retry");
                    shared.stop.sleep_until(Instant::now() + RETRY_DELAY)?;
                }
                Ok(()) => {}
            }
        }
    }

    pub fn run_step(&mut self) -> Result<()> {
        let (history, now) = (&self.shared.history, Instant::now());
        let wrong_receipts_height = history.context.wrong_receipts_height.lock().take();
        if let Some(height) = wrong_receipts_height {
            (self.shared.hooks.handle_event)(StorageEvent::WrongReceipts { height });
        }
        let probe_height = *history.context.probe_height.lock();
        match (probe_height, self.remaining_heights.clone()) {
            // Damage tends to be contiguous, so the blocks after it are verified first and without a rate limit.
            (Some(height), _) => {
                let (end_height, has_damage) = self.verify_heights(height..u64::MAX, false)?;
                *history.context.probe_height.lock() = has_damage.then_some(end_height);
            }
            (None, Some(heights)) if heights.is_empty() => {
                self.verify_snapshots()?;
                history.save_scrub_record(Some(0))?;
                history.context.counters.scrub_pass_count.fetch_add(1, Ordering::Relaxed);
                self.remaining_heights = None;
            }
            (None, Some(heights)) => {
                let (end_height, has_damage) = self.verify_heights(heights.clone(), true)?;
                self.remaining_heights = Some(end_height..heights.end);
                if has_damage {
                    history.context.probe_height.lock().get_or_insert(end_height);
                }
                if now >= self.next_save_time {
                    self.next_save_time = now + PROGRESS_SAVE_INTERVAL;
                    history.save_scrub_record(Some(end_height))?;
                }
            }
            (None, None) if now >= self.next_pass_time => {
                self.next_pass_time = now + history.config.scrub_interval;
                self.remaining_heights = Some(0..history.get_end_height());
                self.schedule = PassSchedule::new(history);
            }
            (None, None) => self.shared.stop.sleep_until(self.next_pass_time.min(now + POLL_INTERVAL))?,
        }
        history.save_scrub_record(None)
    }

    /// Verifies the first durable blocks of `heights`. A step of the pass (`is_paced`) includes the manifest and the
    /// runs that start there. Returns the height at which to continue, and whether it found new damage.
    fn verify_heights(&mut self, heights: Range<u64>, is_paced: bool) -> Result<(u64, bool)> {
        let history = &self.shared.history;
        let Some((volume, heights)) = history.list_volumes().into_iter().find_map(|volume| {
            let durable = intersect_ranges(&heights, &volume.get_durable_heights());
            (!durable.is_empty())
                .then(|| (volume, durable.start..durable.end.min(durable.start + STEP_BLOCKS)))
        }) else {
            return Ok((heights.end, false));
        };
        let result = self.verify_blocks(&volume, heights.clone(), is_paced).and_then(|has_damage| {
            if is_paced {
                volume.verify_manifest()?;
                self.verify_runs(&volume, &heights)?;
            }
            Ok(has_damage)
        });
        match result {
            // The volume was pruned meanwhile.
            _ if history.find_volume(heights.start).is_none() => Ok((heights.end, false)),
            result => Ok((heights.end, result?)),
        }
    }

    fn verify_blocks(&mut self, volume: &Volume, heights: Range<u64>, is_paced: bool) -> Result<bool> {
        // The verifier may read a row from before its repair, so known damage is never marked again.
        let known_damage = volume.damaged_heights.lock().clone();
        let mut verifier = BlockVerifier::open(volume).map_err(|error| match error {
            StorageError::Io { path, kind: std::io::ErrorKind::NotFound, .. } => {
                StorageError::Deleted { path }
            }
            error => error,
        })?;
        let (mut block_count, mut first_error) = (0, None);
        for height in heights {
            match verifier.verify_block(height) {
                Ok(()) if known_damage.contains(height) => volume.damaged_heights.lock().remove(height),
                Ok(()) => {}
                Err(error) if !error.is_damage() => return Err(error),
                Err(_)
                    if known_damage.contains(height) || self.shared.history.find_volume(height).is_none() => {
                }
                Err(error) => {
                    block_count += u64::from(volume.mark_damaged(height));
                    first_error.get_or_insert((height, error));
                }
            }
            self.schedule.completed_work += std::mem::take(&mut verifier.receipt_count) * u64::from(is_paced);
            self.count_bytes(verifier.take_read_byte_count(), is_paced)?;
        }
        if let Some((first_height, error)) = &first_error {
            tracing::warn!(block_count, first_height, %error, "the scrub found damaged history, which will be repaired from peers");
        }
        if !known_damage.list_ranges(&ALL_HEIGHTS).is_empty() {
            self.shared.history.request_maintenance();
        }
        Ok(first_error.is_some())
    }

    fn verify_runs(&mut self, volume: &Volume, heights: &Range<u64>) -> Result<()> {
        let first_height = volume.get_heights().start;
        for run in volume
            .list_runs()
            .iter()
            .filter(|run| heights.contains(&run.info.heights.start.max(first_height)))
        {
            let cursor = Cursor::open_without_marking(run);
            // A merge or a pruning may have deleted the file since the runs were listed. Both first withdraw the run.
            if run.is_damaged() || !volume.has_run(run) || volume.has_pruned_height(run.info.heights.end - 1)
            {
                continue;
            }
            let result = cursor.map_err(|error| run.note_damage(error)).and_then(|mut cursor| {
                (0..run.get_page_count()).try_for_each(|page_index| {
                    let byte_count = size_of_val(cursor.get_page(0, page_index)?);
                    self.schedule.completed_work += RECEIPTS_PER_RUN_PAGE;
                    self.count_bytes(byte_count as u64, true)
                })
            });
            match result {
                Err(StorageError::HistoryUnavailable { .. }) => self.shared.history.request_maintenance(),
                result => result?,
            }
        }
        Ok(())
    }

    /// Withdraws damaged snapshots and segments. Under load those are replaced faster than the passes follow each other, so the
    /// content of one is verified only once it has outlived a pass.
    fn verify_snapshots(&mut self) -> Result<()> {
        let (shared, heights) = (self.shared, self.shared.directory.list_snapshot_heights()?);
        let verify_snapshot = |height| {
            let stored = shared.directory.read_stored_snapshot(height)?;
            if is_manifest(&stored.path) { Ok(()) } else { Snapshot::check_length(&stored.path).map(drop) }
        };
        let mut results = Vec::new();
        for &height in &heights {
            match verify_snapshot(height) {
                Err(error) if error.is_damage() && shared.directory.quarantine_snapshot(height)? => {
                    tracing::warn!(height, %error, "the scrub withdrew a damaged snapshot; a new one will be written");
                    shared.request_snapshot_after_damage();
                }
                result => results.push(result),
            }
        }
        if let Some(max_height) = self.snapshot_height.replace(heights.first().copied().unwrap_or(0)) {
            results.push(shared.scrub_segments(max_height, |byte_count| self.count_bytes(byte_count, true)));
        }
        results.into_iter().try_for_each(|result| match result {
            // A rotation has removed the file meanwhile.
            Err(error) if error.is_damage() => Ok(()),
            // The pass must end, or the history would not be verified again.
            Err(error @ StorageError::Io { .. }) => {
                tracing::warn!(%error, "the scrub cannot verify a snapshot");
                Ok(())
            }
            result => result,
        })
    }

    fn count_bytes(&mut self, byte_count: u64, is_paced: bool) -> Result<()> {
        let history = &self.shared.history;
        history.context.counters.scrubbed_byte_count.fetch_add(byte_count, Ordering::Relaxed);
        if !is_paced || byte_count == 0 {
            return self.shared.stop.check_signal();
        }
        let duration =
            Duration::from_secs_f64(byte_count as f64 / history.config.scrub_bytes_per_second as f64);
        // The time of the read itself counts toward its share.
        self.next_read_time =
            (self.next_read_time + duration).min(self.schedule.get_deadline()).max(Instant::now());
        self.shared.stop.sleep_until(self.next_read_time)
    }
}
