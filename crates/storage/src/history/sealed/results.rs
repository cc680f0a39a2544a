//! The objects `results/*/FIRST-END`, a compact second copy of the blocks' results.
//!
//! They spare [`super::links`] one read per block. That module verifies each entry, so they need no checksum, and a
//! missing or wrong one only costs time.

use std::io::ErrorKind;
use std::ops::Range;
use std::path::Path;

use mesa_types::BlockResult;

use super::HistoryStore;
use super::catalog::Catalog;
use crate::SHARED_CHECKPOINT_INTERVAL;
use crate::error::{IoContext, Result};
use crate::files::encode;
use crate::history::height_set::intersect_ranges;

const RESULT_BYTES: u64 = 128;

/// Returns the heights around `height` that follow one multiple of `interval` and end with the next.
pub(super) fn compute_window(height: u64, interval: u64) -> Range<u64> {
    let start = height - (height - 1) % interval;
    start..start + interval
}

/// No object spans a shared checkpoint, which bounds the names below one prefix.
fn format_prefix(height: u64) -> String {
    format!("results/{:016}", compute_window(height, SHARED_CHECKPOINT_INTERVAL).start)
}

fn format_name(heights: &Range<u64>) -> String {
    format!("{}/{:016}-{:016}", format_prefix(heights.start), heights.start, heights.end)
}

impl HistoryStore {
    /// Stores the `results` of consecutive heights from `first_height`.
    pub(super) fn write_results(&self, mut first_height: u64, mut results: &[BlockResult]) -> Result<()> {
        while !results.is_empty() {
            let window_end = compute_window(first_height, SHARED_CHECKPOINT_INTERVAL).end;
            let (part, remainder) = results.split_at(results.len().min((window_end - first_height) as usize));
            let heights = first_height..first_height + part.len() as u64;
            let (name, bytes) = (format_name(&heights), Vec::from_iter(part.iter().flat_map(encode)));
            match self.get_config().objects.create_object(&name, bytes.into()) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                result => result.add_context("write", Path::new(&name))?,
            }
            (first_height, results) = (heights.end, remainder);
        }
        Ok(())
    }

    /// Returns the heights of each object to read for `heights`, with the part of `heights` to take from it.
    fn list_result_objects(&self, heights: &Range<u64>) -> Result<Vec<(Range<u64>, Range<u64>)>> {
        let prefix = format_prefix(heights.start);
        let names = self.get_config().objects.list_names(&prefix).add_context("list", Path::new(&prefix))?;
        let parse_name = |name: &String| {
            let (start, end) = name.split_once('-')?;
            Some(start.parse().ok()?..end.parse().ok()?)
        };
        let mut objects: Vec<Range<u64>> = names.iter().filter_map(parse_name).collect();
        objects.retain(|object| object.start > 0 && format_prefix(object.start) == prefix);
        objects.sort_unstable_by_key(|object| (object.start, !object.end));
        let mut remaining = heights.clone();
        let take_part = |object: Range<u64>| {
            let part = Some(intersect_ranges(&object, &remaining)).filter(|part| !part.is_empty())?;
            remaining.start = part.end;
            Some((object, part))
        };
        Ok(objects.into_iter().filter_map(take_part).collect())
    }

    /// Returns the unverified copy of the result at each of `heights`, which span no shared checkpoint.
    pub(super) fn read_result_copies(&self, heights: &Range<u64>) -> Result<Vec<Option<BlockResult>>> {
        let objects = self.list_result_objects(heights)?;
        let contents = self.read_threads.map_items(&objects, |(object, part)| {
            let [start, end] = [part.start, part.end].map(|height| (height - object.start) * RESULT_BYTES);
            // The caller then reads the blocks, whose errors it reports.
            self.get_config().objects.read_object(&format_name(object), Some(start..end)).unwrap_or_default()
        });
        let mut results = vec![None; heights.clone().count()];
        for ((_, part), bytes) in objects.iter().zip(contents) {
            for (height, bytes) in part.clone().zip(bytes.chunks(RESULT_BYTES as usize)) {
                results[(height - heights.start) as usize] = borsh::from_slice(bytes).ok();
            }
        }
        Ok(results)
    }

    /// Reads the unverified result at each of `heights` from the head of its block.
    pub(super) fn read_head_results(
        &self,
        catalog: &Catalog,
        heights: Range<u64>,
    ) -> Vec<Result<BlockResult>> {
        self.read_threads.map_items(&Vec::from_iter(heights), |&height| {
            Ok(self.open_block_reader(catalog, height)?.read_head(height)?.summary.result)
        })
    }

    /// Copies the results from `next_height` to the next shared checkpoint if some have no copy, as those that release
    /// 0.4.0 has sealed. Advances `next_height`, and returns whether the store has reached that checkpoint.
    pub fn complete_result_copies(&self, next_height: &mut u64) -> Result<bool> {
        let (catalog, linked_height) = self.linked.lock().clone();
        let heights = compute_window(*next_height, SHARED_CHECKPOINT_INTERVAL);
        if heights.end > linked_height + 1 {
            return Ok(false);
        }
        let objects = self.list_result_objects(&heights)?;
        if objects.iter().map(|(_, part)| part.end - part.start).sum::<u64>() < SHARED_CHECKPOINT_INTERVAL {
            match self.read_head_results(&catalog, heights.clone()).into_iter().collect::<Result<Vec<_>>>() {
                Err(error) if error.is_damage() => {}
                results => {
                    // A substitute for the store must get no object.
                    self.load_catalog()?;
                    self.write_results(heights.start, &results?)?
                }
            }
        }
        *next_height = heights.end;
        Ok(true)
    }
}
