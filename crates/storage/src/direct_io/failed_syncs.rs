//! Simulates a failed fdatasync for unit tests, as the page cache presents it: the bytes since the last sync stay
//! readable, and no later sync stores them unless they are written again.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use super::ALIGNMENT;
use crate::files::NamedFile;

struct CachedFile {
    device_bytes: Vec<u8>,
    dirty_pages: BTreeSet<usize>,
    has_failed: bool,
}

static FILES: Mutex<BTreeMap<PathBuf, CachedFile>> = Mutex::new(BTreeMap::new());

/// Makes the next sync of the synced file at `path` fail.
pub(crate) fn fail_next_sync(path: &Path) {
    let device_bytes = std::fs::read(path).unwrap();
    FILES
        .lock()
        .insert(path.into(), CachedFile { device_bytes, dirty_pages: BTreeSet::new(), has_failed: false });
}

/// Replaces the content of `path` with that of the device, as a reboot does.
pub(crate) fn drop_cached_pages(path: &Path) {
    let mut bytes = FILES.lock().remove(path).unwrap().device_bytes;
    bytes.resize(path.metadata().unwrap().len() as usize, 0);
    std::fs::write(path, bytes).unwrap();
}

pub(crate) fn record_write(file: &NamedFile, offset: u64, length: usize) {
    if let Some(cached) = FILES.lock().get_mut(&file.path) {
        cached
            .dirty_pages
            .extend(offset as usize / ALIGNMENT..(offset as usize + length).div_ceil(ALIGNMENT));
    }
}

pub(crate) fn check_sync(file: &NamedFile) -> io::Result<()> {
    let mut files = FILES.lock();
    let Some(cached) = files.get_mut(&file.path) else { return Ok(()) };
    let pages = std::mem::take(&mut cached.dirty_pages);
    if !std::mem::replace(&mut cached.has_failed, true) {
        return Err(io::Error::from_raw_os_error(libc::EIO));
    }
    let reader = std::fs::File::open(&file.path)?;
    cached.device_bytes.resize(reader.metadata()?.len() as usize, 0);
    for (index, page) in cached.device_bytes.chunks_mut(ALIGNMENT).enumerate() {
        if pages.contains(&index) {
            reader.read_exact_at(page, (index * ALIGNMENT) as u64)?;
        }
    }
    Ok(())
}
