//! Gives each height one volume again, after a copy was put back beside the volumes that a backfill had written since.

use std::sync::Arc;

use super::height_set::intersect_ranges;
use super::manifest::{MANIFEST_FILE, UNKNOWN_ENTRY_COUNT};
use super::volume::Volume;
use crate::error::{Result, StorageError};
use crate::files::{self, Metadata};

/// The extension of a volume whose blocks another one has too. Nothing reads it.
const DUPLICATE_EXTENSION: &str = "duplicate";

/// Appends `later` to the disjoint `volumes`, whose files start below its own. No height is lost.
pub(super) fn append_volume(volumes: &mut Vec<Arc<Volume>>, later: Volume) -> Result<()> {
    let Some(earlier) = volumes.pop_if(|earlier| earlier.get_heights().end > later.files.first_height) else {
        volumes.push(later.into());
        return Ok(());
    };
    let (earlier_heights, later_heights) = (earlier.get_heights(), later.get_heights());
    let build_error = |cause: &str| {
        let reason = format!(
            "its heights {later_heights:?} overlap {earlier_heights:?} of {}, and {cause}; move one of these volumes out \
             of the directory",
            earlier.path.display()
        );
        StorageError::from_corruption(&later.path, reason)
    };
    let read_id = |volume: &Volume, height| Some(volume.files.read_row(height).ok()?.block_id);
    // A block's id covers its ancestors.
    let has_equal_ids = (intersect_ranges(&earlier_heights, &later_heights).rev())
        .find_map(|height| Some(read_id(&earlier, height)? == read_id(&later, height)?));
    match has_equal_ids {
        Some(true) => {}
        Some(false) => return Err(build_error("they have different blocks")),
        None => return Err(build_error("no block is readable in both")),
    }
    if later_heights.start >= earlier_heights.start && later_heights.end < earlier_heights.end {
        exclude_volume(&later)?;
        volumes.push(earlier);
    } else if later_heights.start <= earlier_heights.start && later_heights.end >= earlier_heights.end {
        exclude_volume(&earlier)?;
        volumes.push(later.into());
    } else if later_heights.start > earlier_heights.start && later.get_trimmed_heights().is_empty() {
        let row =
            earlier.files.read_row(later_heights.start).map_err(|error| build_error(&error.to_string()))?;
        volumes.push(truncate_volume(earlier, row.height, row.first_ordinal)?.into());
        volumes.push(later.into());
    } else {
        return Err(build_error("one has pruned blocks that the other has"));
    }
    Ok(())
}

fn exclude_volume(volume: &Volume) -> Result<()> {
    let path = volume.path.with_extension(DUPLICATE_EXTENSION);
    tracing::warn!(path = %path.display(), "another history volume has the blocks of this one, which can be deleted");
    if files::is_present(&path)? {
        files::remove_directory(&path)?;
    }
    files::rename_durably(&volume.path, &path)
}

/// Reopens `volume` with its blocks below `end_height`, which have `receipt_count` receipts.
fn truncate_volume(volume: Arc<Volume>, end_height: u64, receipt_count: u32) -> Result<Volume> {
    let (context, path) = (volume.context.clone(), volume.path.clone());
    let mut manifest = volume.writer.lock().manifest.clone();
    drop(volume);
    tracing::warn!(path = %path.display(), end_height, "truncating a history volume that overlaps the next one");
    (manifest.heights.end, manifest.receipt_count) = (end_height, receipt_count);
    manifest.runs.retain(|run| run.heights.start < end_height);
    if let Some(run) = manifest.runs.last_mut().filter(|run| run.heights.end > end_height) {
        (run.heights.end, run.entry_count) = (end_height, UNKNOWN_ENTRY_COUNT);
    }
    manifest.write_file(&path.join(MANIFEST_FILE))?;
    Volume::open(&context, &path, manifest)
}
