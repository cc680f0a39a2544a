//! A file system in memory that loses unsynced changes and injects errors, as a seed decides.

mod device;
mod inode;
mod namespace;

use std::hash::Hasher;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;
use rand::SeedableRng;
use rand::rngs::StdRng;

use self::device::{Device, DeviceState};
use self::inode::Inode;
use self::namespace::{Entry, Namespace};
use crate::direct_io::ALIGNMENT;

/// No host can have a file below this path, so I/O that bypasses the simulation fails.
const MOUNT_DIRECTORY: &str = "/dev/null/simulated";

static MOUNTS: RwLock<Vec<(PathBuf, Device)>> = RwLock::new(Vec::new());

pub(super) fn find_mounted_device(path: &Path) -> Option<Device> {
    MOUNTS.read().iter().find(|(root, _)| path.starts_with(root)).map(|(_, device)| device.clone())
}

/// How the operations that change the file system fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Every later one fails and has no effect, as if the process had been killed.
    Crash,
    /// Every later one that needs space fails with ENOSPC.
    NoSpace,
    /// The next write fails with EIO.
    FailedWrite,
    /// The next sync fails with EIO. A file's pages stay readable, and no later sync stores them unless they are rewritten.
    FailedSync,
}

/// Serves this crate's I/O below [`Self::get_root`] until it is dropped.
pub struct SimulatedFileSystem {
    root: PathBuf,
    device: Device,
}

impl SimulatedFileSystem {
    /// Creates an empty file system.
    pub fn new(seed: u64) -> Self {
        static MOUNT_COUNT: AtomicU64 = AtomicU64::new(0);
        let root = Path::new(MOUNT_DIRECTORY).join(MOUNT_COUNT.fetch_add(1, Ordering::Relaxed).to_string());
        let state = DeviceState {
            random: StdRng::seed_from_u64(seed),
            namespace: Namespace::new(&root),
            inodes: Vec::new(),
            fault: None,
            capacity_bytes: None,
            trace: Default::default(),
            read_byte_count: 0,
        };
        let device = Device(Arc::new(state.into()));
        MOUNTS.write().push((root.clone(), device.clone()));
        Self { root, device }
    }

    /// Returns the directory in which the simulated files are.
    pub fn get_root(&self) -> &Path {
        &self.root
    }

    /// Starts `fault` after `operation_count` more changes or syncs, in place of any earlier fault.
    pub fn schedule_fault(&self, fault: DiskFault, operation_count: u64) {
        self.device.0.lock().fault = Some((fault, operation_count));
    }

    /// Sets the size of the file system. Writes beyond it fail with ENOSPC. `None` is unlimited.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.device.0.lock().capacity_bytes = capacity_bytes;
    }

    /// Returns the number of bytes that reads have returned.
    pub fn get_read_byte_count(&self) -> u64 {
        self.device.0.lock().read_byte_count
    }

    /// Returns the space that all files take.
    pub fn count_used_bytes(&self) -> u64 {
        self.device.0.lock().count_used_bytes()
    }

    /// Returns the space that the file at `path` takes.
    pub fn count_allocated_bytes(&self, path: &Path) -> u64 {
        self.use_inode(path, |inode| inode.count_allocated_bytes())
    }

    /// Ends or cancels the fault.
    pub fn clear_fault(&self) {
        self.device.0.lock().fault = None;
    }

    /// Drops a random part of the unsynced sectors, file lengths and directory changes. No file may be open.
    pub fn cut_power(&self) {
        let DeviceState { random, namespace, inodes, .. } = &mut *self.device.0.lock();
        namespace.cut_power(random);
        for entry in namespace.entries.values() {
            if let Entry::File(index) = entry {
                inodes[*index].cut_power(random);
            }
        }
    }

    fn use_inode<T>(&self, path: &Path, operation: impl FnOnce(&mut Inode) -> T) -> T {
        let state = &mut *self.device.0.lock();
        operation(&mut state.inodes[state.namespace.get_inode_index(path).expect("path names a file")])
    }

    /// Returns the paths of all files, sorted.
    pub fn list_files(&self) -> Vec<PathBuf> {
        let state = self.device.0.lock();
        let files = state.namespace.entries.iter().filter(|(_, entry)| **entry != Entry::Directory);
        files.map(|(path, _)| path.clone()).collect()
    }

    /// Returns the content of the file at `path`, unreadable blocks included.
    pub fn read_file(&self, path: &Path) -> Vec<u8> {
        self.use_inode(path, |inode| inode.cached_bytes.clone())
    }

    /// Inverts the bits of `mask` in the byte at `offset` of `path`, in the page cache and on the device.
    pub fn flip_bits(&self, path: &Path, offset: u64, mask: u8) {
        self.use_inode(path, |Inode { cached_bytes, durable_bytes, .. }| {
            let copies = [cached_bytes, durable_bytes].map(|bytes| bytes.get_mut(offset as usize));
            copies.into_iter().flatten().for_each(|byte| *byte ^= mask);
        })
    }

    /// Makes the block of `path` that contains `offset` fail with EIO, until it is overwritten as a whole.
    pub fn add_unreadable_block(&self, path: &Path, offset: u64) {
        self.use_inode(path, |inode| inode.unreadable_blocks.insert(offset as usize / ALIGNMENT));
    }

    /// Removes the file at `path` durably.
    pub fn remove_file(&self, path: &Path) {
        crate::files::remove_file(path).and(crate::files::sync_parent(path)).expect("no fault is scheduled");
    }

    /// Returns a hash of the sequence of changes and syncs so far, without the written bytes.
    pub fn get_trace_hash(&self) -> u64 {
        self.device.0.lock().trace.finish()
    }
}

impl Drop for SimulatedFileSystem {
    fn drop(&mut self) {
        MOUNTS.write().retain(|(root, _)| *root != self.root);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::files::{self, NamedFile};

    /// Returns the contents that a power loss can leave of a file after `write_file`, with one byte per sector.
    fn list_outcomes(write_file: impl Fn(&SimulatedFileSystem, &NamedFile)) -> BTreeSet<Option<Vec<u8>>> {
        let run_seed = |seed| {
            let file_system = SimulatedFileSystem::new(seed);
            let path = file_system.get_root().join("file");
            let file = NamedFile::open_writable(&path).unwrap();
            file.write_at(&[1; 1024], 0).unwrap();
            write_file(&file_system, &file);
            file_system.cut_power();
            files::read_file(&path).ok().map(|bytes| bytes.into_iter().step_by(512).collect())
        };
        (0..300).map(run_seed).collect()
    }

    #[test]
    fn a_power_loss_keeps_only_what_was_synced_for_certain() {
        let contents = [vec![], vec![0, 0], vec![0, 1], vec![1, 0], vec![1, 1]];
        assert_eq!(list_outcomes(|_, _| ()), contents.map(Some).into_iter().chain([None]).collect());
        assert_eq!(list_outcomes(|_, file| file.sync_data().unwrap()), [None, Some(vec![1, 1])].into());
        let sync_all = |file: &NamedFile| file.sync_data().and(files::sync_parent(&file.path)).unwrap();
        assert_eq!(list_outcomes(|_, file| sync_all(file)), [Some(vec![1, 1])].into());
        let outcomes = list_outcomes(|file_system, file| {
            file_system.schedule_fault(DiskFault::FailedSync, 0);
            file.sync_data().unwrap_err();
            sync_all(file);
        });
        assert_eq!(outcomes, [Some(vec![0, 0])].into());
    }
}
