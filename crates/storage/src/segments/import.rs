//! Writes a whole state as segments.

use std::path::Path;

use mesa_auditor::segments::{MARKET_TABLE, TableLayout};
use mesa_types::Hash;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::directory::{Pacing, TemporaryFile};
use super::manifest::{SUBTREE_PAGES, SUBTREE_RECORDS};
use super::segment::hash_pages;
use super::{Manifest, PAGE_RECORDS, Page, SegmentDirectory, SegmentReader, TableSummary};
use crate::background::StopSignal;
use crate::error::{Result, StorageError};
use crate::snapshot::file::{FIRST_TABLE_OFFSET, HEADER_BYTES};
use crate::{SnapshotContent, SnapshotHeader, SnapshotSidecar};

/// A smaller state is written on the calling thread, in a fixed order.
const MIN_PARALLEL_BYTES: u64 = 16 << 20;

/// Returns the manifest of `content` with zeros for its roots, and the offset of each table's records.
fn read_layout(content: &SnapshotContent) -> Result<(Manifest, FxHashMap<u32, u64>)> {
    let describe_damage = |reason| StorageError::from_corruption(content.get_path(), reason);
    let read_bytes = |offset: u64, length: u64| {
        if offset + length > content.get_length() {
            return Err(describe_damage(format!(
                "the file has {} bytes, expected more",
                content.get_length()
            )));
        }
        let mut bytes = vec![0; length as usize];
        content.read_into(&mut bytes, offset).map(|()| bytes)
    };
    let bytes = read_bytes(0, FIRST_TABLE_OFFSET)?;
    let (version, header) = SnapshotHeader::decode_full(&bytes[..HEADER_BYTES], content.get_path())?;
    let global = bytemuck::pod_read_unaligned(&bytes[HEADER_BYTES..]);
    let mut manifest = Manifest { header, global, tables: Default::default() };
    let (mut offsets, mut offset) = (FxHashMap::default(), FIRST_TABLE_OFFSET);
    let mut read_tables = |manifest: &mut Manifest, layouts: &mut dyn Iterator<Item = TableLayout>| {
        for layout in layouts {
            let length: u32 = bytemuck::pod_read_unaligned(&read_bytes(offset, 4)?);
            let byte_count = u64::from(length) * layout.record_size as u64;
            let content = match layout.has_subtrees() {
                true => vec![0; length.div_ceil(SUBTREE_RECORDS) as usize * size_of::<Hash>()],
                false => read_bytes(offset + 4, byte_count)?,
            };
            manifest.tables.extend((length > 0).then_some((layout.number, TableSummary { length, content })));
            offsets.insert(layout.number, offset + 4);
            offset += 4 + byte_count;
        }
        Ok(())
    };
    let leading_count = MARKET_TABLE as usize + 1;
    read_tables(&mut manifest, &mut TableLayout::iter_tables(version, 0).take(leading_count))?;
    let market_count = manifest.get_length(MARKET_TABLE);
    read_tables(&mut manifest, &mut TableLayout::iter_tables(version, market_count).skip(leading_count))?;
    manifest.check_shape().map_err(describe_damage)?;
    let (actual, expected) = ((version, content.get_length()), (manifest.select_version(), offset));
    if actual != expected {
        return Err(describe_damage(format!("its version and length are {actual:?}, expected {expected:?}")));
    }
    Ok((manifest, offsets))
}

fn read_content_page(
    content: &SnapshotContent,
    offsets: &FxHashMap<u32, u64>,
    page: Page,
    records: &mut [u8],
) -> Result<()> {
    let offset = u64::from(page.index * PAGE_RECORDS) * page.get_record_size() as u64;
    content.read_into(records, offsets[&page.table] + offset)
}

impl Manifest {
    /// Has the auditor hash `content`, and writes nothing.
    pub(super) fn from_snapshot(content: &SnapshotContent) -> Result<Self> {
        let (mut manifest, offsets) = read_layout(content)?;
        for segment in manifest.list_segments() {
            let read_page = |page, records: &mut [u8]| read_content_page(content, &offsets, page, records);
            manifest.set_roots(hash_pages(&manifest.list_pages(segment), read_page)?);
        }
        Ok(manifest)
    }

    /// Each root follows the first page of its subtree.
    fn set_roots(&mut self, roots: impl IntoIterator<Item = (Page, Hash)>) {
        for (page, root) in roots {
            let table = self.tables.get_mut(&page.table).expect("the page is from the manifest");
            let index = (page.index / SUBTREE_PAGES) as usize;
            table.content.resize(table.content.len().max((index + 1) * size_of::<Hash>()), 0);
            bytemuck::cast_slice_mut(&mut table.content)[index] = root;
        }
    }
}

impl SegmentDirectory {
    /// Writes `content` as segments with [`Self::write_state`]. Its own file may have the manifest's path.
    pub fn import_snapshot(
        &self,
        content: &SnapshotContent,
        sidecar: Option<&SnapshotSidecar>,
        verify_manifest: impl FnOnce(&Manifest) -> Result<(), String>,
    ) -> Result<Manifest> {
        let (layout, offsets) = read_layout(content)?;
        let read_page = |page, records: &mut [u8]| read_content_page(content, &offsets, page, records);
        self.write_state(layout, content.get_path(), read_page, sidecar, verify_manifest)
    }

    /// Writes the segments of `layout` on the global rayon pool, reads them back and hashes them. It publishes them with
    /// their manifest if `verify_manifest` accepts that, and otherwise reports damage to `source_path`. The roots in `layout`
    /// are ignored.
    pub fn write_state(
        &self,
        layout: Manifest,
        source_path: &Path,
        read_page: impl Fn(Page, &mut [u8]) -> Result<()> + Sync,
        sidecar: Option<&SnapshotSidecar>,
        verify_manifest: impl FnOnce(&Manifest) -> Result<(), String>,
    ) -> Result<Manifest> {
        let (mut manifest, stop) = (layout, StopSignal::default());
        let write_segment = |segment| {
            let (path, pages) =
                (self.get_segment_path(segment, manifest.header.height), manifest.list_pages(segment));
            let file =
                Self::write_temporary_segment(&path, &pages, &read_page, Pacing::without_limit(&stop))?;
            let reader = SegmentReader::open(&file.path)?;
            let roots = hash_pages(&pages, |page, records| reader.read_page(page, records))?;
            Ok((file, roots))
        };
        let (files, roots): (Vec<TemporaryFile>, Vec<_>) = match manifest.get_content_length() {
            ..MIN_PARALLEL_BYTES => {
                manifest.list_segments().into_iter().map(write_segment).collect::<Result<_>>()?
            }
            _ => manifest.list_segments().into_par_iter().map(write_segment).collect::<Result<_>>()?,
        };
        manifest.set_roots(roots.into_iter().flatten());
        verify_manifest(&manifest).map_err(|reason| StorageError::from_corruption(source_path, reason))?;
        files.into_iter().try_for_each(TemporaryFile::publish_file)?;
        self.publish_manifest(&manifest, sidecar).map(|()| manifest)
    }
}
