//! Copies local blocks to the store: the next volume, or the replacement of damaged blocks.

use std::ops::Range;

use mesa_types::Hash;
use rayon::prelude::*;

use super::HistoryStore;
use super::blocks::{BlockWriter, EncodedBlock, build_block_key};
use super::catalog::{Catalog, Segment};
use super::index::{IndexWriter, append_entries};
use super::tree::{Key, PageReference, TreeWriter};
use super::verification::describe_other_chain;
use crate::BlockSummary;
use crate::error::{Result, StorageError};
use crate::workers::Shared;

/// A durable volume, with the result hashes before its first block and of its last.
#[derive(Clone)]
pub(super) struct WrittenVolume {
    segment: Segment,
    parent_hash: Hash,
    result_hash: Hash,
}

/// Each thread encodes this many blocks between two writes.
const BLOCKS_PER_THREAD: usize = 8;

/// What a volume needs of a block besides its pages.
struct BlockOutline {
    summary: BlockSummary,
    receipt_count: usize,
    index_entries: Vec<Key>,
}

impl HistoryStore {
    fn encode_block(&self, shared: &Shared, height: u64) -> Result<(BlockOutline, EncodedBlock)> {
        let stored = shared.read_linked_row(height, |volume, row| volume.read_verified_block(row))?;
        let summary = BlockSummary { header: *stored.block.get_header(), result: stored.result };
        let mut outline =
            BlockOutline { summary, receipt_count: stored.receipts.len(), index_entries: Vec::new() };
        append_entries(&stored, &mut outline.index_entries);
        Ok((outline, EncodedBlock::new(self, &stored)?))
    }

    /// Writes the first local blocks of `heights`, until one is unavailable or `visit_block` returns `false`. Returns
    /// their end and their tree.
    fn write_blocks(
        &self,
        shared: &Shared,
        heights: Range<u64>,
        mut visit_block: impl FnMut(BlockOutline) -> Result<bool>,
    ) -> Result<(u64, PageReference)> {
        let batch_size = BLOCKS_PER_THREAD * self.get_config().write_thread_count;
        let encode_batch = |start: u64| -> Vec<_> {
            let batch = Vec::from_iter((start..heights.end).take(batch_size));
            let encode_block = |height| self.encode_block(shared, height);
            self.write_threads.install(|| batch.into_par_iter().with_max_len(1).map(encode_block).collect())
        };
        let (mut writer, mut end_height) = (BlockWriter::new(&self.pages, &heights), heights.start);
        for result in heights.clone().step_by(batch_size).flat_map(encode_batch) {
            shared.stop.check_signal()?;
            let (outline, block) = match result {
                Err(StorageError::HistoryUnavailable { .. }) if end_height > heights.start => break,
                // The node has also pruned the lower heights, but the store has those.
                Err(StorageError::HistoryUnavailable { last_height, .. }) => {
                    return Err(StorageError::HistoryUnavailable {
                        first_height: heights.start,
                        last_height,
                    });
                }
                result => result?,
            };
            let has_capacity = visit_block(outline)?;
            writer.add_block(block)?;
            end_height += 1;
            if !has_capacity {
                break;
            }
        }
        Ok((end_height, writer.finish_tree()?))
    }

    /// Writes a volume of the first local blocks of `heights`, whose parent must have `parent_hash` if that is given.
    /// Returns it with the result hash of its last block.
    pub(super) fn write_segment(
        &self,
        shared: &Shared,
        heights: Range<u64>,
        mut parent_hash: Option<Hash>,
    ) -> Result<(Segment, Hash)> {
        let (first_height, mut entries, mut results) = (heights.start, Vec::new(), Vec::new());
        let (end_height, blocks) = self.write_blocks(shared, heights, |outline| {
            let BlockSummary { header, result } = outline.summary;
            let (parent_height, expected) = (header.height - 1, result.parent_result_hash);
            if let Some(actual) = parent_hash.replace(result.compute_hash()).filter(|hash| *hash != expected)
            {
                return Err(describe_other_chain(parent_height, actual, expected));
            }
            results.push(result);
            entries.extend(outline.index_entries);
            Ok(entries.len() < self.get_config().volume_index_entries)
        })?;
        let heights = first_height..end_height;
        let index = (self.write_results(first_height, &results))
            .and_then(|()| IndexWriter::write_index(&self.pages, &heights, entries))
            .inspect_err(|_| _ = self.pages.remove_packs(&blocks.prefix))?;
        let segment = Segment { heights, level: 0, blocks, index, is_index_damaged: false };
        Ok((segment, parent_hash.expect("a volume has a block")))
    }

    fn write_volume(&self, shared: &Shared, catalog: &Catalog) -> Result<Option<WrittenVolume>> {
        let (first_height, parent_hash) = (catalog.get_last_height() + 1, catalog.last_result_hash);
        let heights = first_height..first_height + self.get_config().volume_blocks;
        if shared.get_history_height() + 1 < heights.end {
            return Ok(None);
        }
        let (segment, result_hash) =
            self.write_segment(shared, heights, (first_height > 1).then_some(parent_hash))?;
        Ok(Some(WrittenVolume { segment, parent_hash, result_hash }))
    }

    /// Runs the thread `storage-seal`, so that no read-back delays it.
    pub(crate) fn run_sealing(&self, shared: &Shared) -> Result<()> {
        let mut unconfirmed = None;
        self.run_steps(&shared.stop, || self.seal_volume(shared, &*self.load_catalog()?, &mut unconfirmed))
    }

    /// Seals the volume that follows `catalog` if that is due, or else one in a gap. Returns whether it did.
    /// `unconfirmed` keeps a volume whose commit has an unknown outcome, so that the next call does not write it again.
    pub(super) fn seal_volume(
        &self,
        shared: &Shared,
        catalog: &Catalog,
        unconfirmed: &mut Option<WrittenVolume>,
    ) -> Result<bool> {
        let is_first_attempt = unconfirmed.is_none();
        if is_first_attempt {
            *unconfirmed = self.write_volume(shared, catalog)?;
        }
        let Some(WrittenVolume { segment, parent_hash, result_hash }) = unconfirmed.clone() else {
            return self.fill_gap(shared, catalog);
        };
        let is_committed = self.commit_change(|newest| {
            newest.segments.push(segment.clone());
            Ok(std::mem::replace(&mut newest.last_result_hash, result_hash) == parent_hash)
        })?;
        *unconfirmed = None;
        if is_first_attempt && !is_committed {
            self.pages.remove_packs(&segment.blocks.prefix)?;
        }
        Ok(true)
    }

    /// Replaces the first of `heights`, which are in `segment`, by the local blocks.
    pub(super) fn replace_blocks(
        &self,
        shared: &Shared,
        segment: &Segment,
        heights: Range<u64>,
    ) -> Result<()> {
        let (config, first_height, mut receipt_count) = (self.get_config(), heights.start, 0);
        let (end_height, replacement) = self.write_blocks(shared, heights, |outline| {
            receipt_count += outline.receipt_count;
            Ok(receipt_count < config.volume_index_entries)
        })?;
        let mut tree = TreeWriter::new(&self.pages, self.pages.create_block_prefix(&segment.heights));
        let parts = [
            (segment.heights.start..first_height, segment.blocks),
            (first_height..end_height, replacement),
            (end_height..segment.heights.end, segment.blocks),
        ];
        for (heights, root) in parts.into_iter().filter(|(heights, _)| !heights.is_empty()) {
            tree.inline_subtree(build_block_key(heights.start, 0)..build_block_key(heights.end, 0), root)?;
        }
        let blocks = tree.finish_tree()?;
        self.replace_segment(segment, [Segment { blocks, ..segment.clone() }])
    }
}
