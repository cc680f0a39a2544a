//! The snapshots in a history store, from which `mesa audit` replays ranges of blocks in parallel, and a lost state
//! can be restored.

use std::io::{self, ErrorKind, Read};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use super::HistoryStore;
use super::objects::HistoryStoreConfig;
use super::tree::{PageReference, PageStore, TreeCursor, TreeWriter};
use crate::SnapshotContent;
use crate::error::{IoContext, Result};
use crate::files::Metadata;
use crate::workers::Shared;

pub(super) const SNAPSHOT_PREFIX: &str = "snapshots";

/// The key of each leaf is its offset in the snapshot's encoding.
#[derive(BorshSerialize, BorshDeserialize)]
struct SnapshotTree {
    root: PageReference,
    length: u64,
}

impl Metadata for SnapshotTree {
    const MAGIC: &'static [u8; 8] = b"MESASTRE";
}

fn format_snapshot_name(height: u64) -> String {
    format!("{SNAPSHOT_PREFIX}/{height:016}")
}

impl HistoryStore {
    /// Copies the node's newest snapshot if one is due. It tries each once, for which it updates `next_height`.
    pub fn store_snapshot(&self, shared: &Shared, next_height: &mut u64) -> Result<()> {
        let (config, heights) = (self.get_config(), shared.directory.list_snapshot_heights()?);
        let unusable_height = *self.unusable_snapshot_height.lock();
        // Before the first volume, nothing shows that the store is this chain's.
        let is_linked = self.linked.lock().1 > 0;
        // An idle writer's next snapshot can be 30,000 blocks away, and every validator's pruning waits for it.
        let is_eligible =
            |unusable| heights.first().is_some_and(|height| *height > unusable && *height >= *next_height);
        if is_linked && unusable_height.is_some_and(|height| !is_eligible(height)) {
            shared.is_snapshot_requested.store(true, std::sync::atomic::Ordering::Relaxed);
        }
        let Some(&height) = heights.first().filter(|height| is_linked && **height >= *next_height) else {
            return Ok(());
        };
        // A substitute for the store must get no snapshot.
        self.load_catalog()?;
        let last_height = self.pages.list_numbers(SNAPSHOT_PREFIX)?.pop().unwrap_or(0);
        let interval =
            if unusable_height == Some(last_height) { 1 } else { config.snapshot_interval_blocks.max(1) };
        if height < last_height.saturating_add(interval) {
            // A pruning may soon turn out to need this one.
            *next_height = height + u64::from(last_height > 0 || config.snapshot_verifier.is_none());
            return Ok(());
        }
        *next_height = height + 1;
        let content = SnapshotContent::open_direct(&shared.directory.get_snapshot_path(height))?;
        let (prefix, length) = (self.pages.create_block_prefix(&(height..height)), content.get_length());
        let (mut tree, mut page) = (TreeWriter::new(&self.pages, prefix), Vec::new());
        for offset in (0..length).step_by(config.page_bytes) {
            shared.stop.check_signal()?;
            page.resize(config.page_bytes.min((length - offset) as usize), 0);
            content.read_into(&mut page, offset)?;
            tree.add_leaf(offset.into(), &page)?;
        }
        let (name, bytes) = (
            format_snapshot_name(height),
            SnapshotTree { root: tree.finish_tree()?, length }.encode_framed(),
        );
        match config.objects.create_object(&name, bytes.into()) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            result => result.add_context("write", Path::new(&name))?,
        }
        *self.unusable_snapshot_height.lock() = None;
        Ok(())
    }
}

/// Reads the snapshots of a history store. Nothing links them to the chain.
pub struct SealedSnapshots(PageStore);

impl SealedSnapshots {
    /// Makes no request.
    pub fn new(config: HistoryStoreConfig) -> Self {
        Self(PageStore::new(config))
    }

    /// Returns their heights, ascending.
    pub fn list_heights(&self) -> Result<Vec<u64>> {
        self.0.list_numbers(SNAPSHOT_PREFIX)
    }

    /// Returns the specification's encoding of the snapshot at `height`.
    pub fn open_snapshot(&self, height: u64) -> Result<impl Read + Send> {
        self.0.open_snapshot(height)
    }
}

impl PageStore {
    pub(super) fn read_snapshot_root(&self, height: u64) -> Result<bytes::Bytes> {
        let name = format_snapshot_name(height);
        self.config.objects.read_object(&name, None).add_context("read", Path::new(&name))
    }

    pub(super) fn open_snapshot(&self, height: u64) -> Result<impl Read + Send> {
        let (name, bytes) = (format_snapshot_name(height), self.read_snapshot_root(height)?);
        let SnapshotTree { root, length } = SnapshotTree::decode_framed(&bytes, Path::new(&name))?;
        Ok(TreeStream { cursor: TreeCursor::open_sequential(self, root), offset: 0 }.take(length))
    }
}

struct TreeStream<'a> {
    cursor: TreeCursor<'a>,
    offset: u64,
}

impl Read for TreeStream<'_> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        let leaf = self.cursor.find_leaf(self.offset.into()).map_err(io::Error::other)?;
        let start = (self.offset - leaf.keys.start as u64) as usize;
        let length = leaf.content.get(start..).unwrap_or_default().read(output)?;
        self.offset += length as u64;
        Ok(length)
    }
}
