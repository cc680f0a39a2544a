//! Checks that the store can prove a block before a node deletes its own confirmation, which no hash covers.

use std::path::Path;

use super::HistoryStore;
use super::blocks::BlockReader;
use super::catalog::Catalog;
use super::tree::TreeCursor;
use crate::error::{Result, StorageError};
use crate::workers::Shared;

/// The most consecutive blocks without a confirmation that a node takes from the first source that sends them.
pub const MAX_CONFIRMATION_GAP: usize = 1024;
/// A block is read back only if its copy has a confirmation within this many heights. A history whose sources include a
/// correct one has gaps of at most about twice [`MAX_CONFIRMATION_GAP`].
pub const MAX_CONFIRMATION_DISTANCE: u64 = 4 * MAX_CONFIRMATION_GAP as u64;

/// The state of the check while one step reads ascending heights back.
pub(super) struct ConfirmationCheck<'a> {
    store: &'a HistoryStore,
    shared: &'a Shared,
    catalog: &'a Catalog,
    /// The store proves the heights up to this one.
    proven_height: u64,
}

impl<'a> ConfirmationCheck<'a> {
    pub fn new(store: &'a HistoryStore, shared: &'a Shared, catalog: &'a Catalog) -> Self {
        Self { store, shared, catalog, proven_height: 0 }
    }

    fn has_own_confirmation(&self, height: u64) -> bool {
        let metadata = self.shared.read_linked_row(height, |volume, row| volume.files.read_metadata(row));
        metadata.is_ok_and(|metadata| metadata.confirmation.is_some())
    }

    /// Checks the block at `height`, which `reader` has read without a confirmation. Returns `false` if the store ends
    /// before that is decided. It reports damage only if this node has the confirmation, so a writer's repair ends it.
    pub fn check_block(&mut self, reader: &mut BlockReader<'_>, height: u64) -> Result<bool> {
        if height <= self.proven_height || !self.has_own_confirmation(height) {
            return Ok(true);
        }
        let mut later_reader = None;
        for later_height in height + 1..=height + MAX_CONFIRMATION_DISTANCE {
            self.shared.stop.check_signal()?;
            let Ok(segment) = self.catalog.find_segment(later_height) else { return Ok(false) };
            // A gap may be permanent, and must not stop the pruning below it.
            if segment.is_gap() {
                return Ok(true);
            }
            if later_height == segment.heights.start {
                let cursor = TreeCursor::open_sequential(&self.store.pages, segment.blocks);
                later_reader = Some(BlockReader::new(cursor, self.store));
            }
            let head = match &mut later_reader {
                Some(later_reader) => later_reader.read_head(later_height)?,
                None => reader.read_head(later_height)?,
            };
            if head.confirmation.is_some() {
                self.proven_height = later_height;
                return Ok(true);
            }
        }
        // Just before a gap of the chain itself, two correct histories can keep different confirmations.
        let mut inner_heights = (height..).skip(MAX_CONFIRMATION_GAP).take(MAX_CONFIRMATION_GAP);
        if !inner_heights.any(|height| self.has_own_confirmation(height)) {
            return Ok(true);
        }
        let reason = format!(
            "from height {height}, {MAX_CONFIRMATION_DISTANCE} of its blocks have no confirmation; this node has \
             theirs, and seals them again if is_writer is true"
        );
        Err(StorageError::from_corruption(Path::new("the history store"), reason))
    }
}
