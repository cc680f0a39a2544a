//! The operations of a simulated file system, and the points at which they fail.

use std::fs::File;
use std::hash::Hash;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::Rng;
use rand::rngs::StdRng;
use rustc_hash::FxHasher;

use super::DiskFault;
use super::inode::Inode;
use super::namespace::{Entry, Namespace};
use crate::DiskSpace;
use crate::direct_io::ALIGNMENT;
use crate::file_system::{FileHandle, FileStatus, FileSystem, OpenMode};

/// What decides whether a fault applies to an operation that changes the file system.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Operation {
    /// Needs free space.
    Allocate,
    Modify,
    Sync,
}

pub(super) struct DeviceState {
    pub random: StdRng,
    pub namespace: Namespace,
    pub inodes: Vec<Inode>,
    /// With the number of operations that precede it.
    pub fault: Option<(DiskFault, u64)>,
    pub capacity_bytes: Option<u64>,
    pub trace: FxHasher,
    pub read_byte_count: u64,
}

impl DeviceState {
    pub fn count_used_bytes(&self) -> u64 {
        let count_bytes = |entry: &Entry| match entry {
            Entry::Directory => 0,
            Entry::File(index) => self.inodes[*index].count_allocated_bytes(),
        };
        self.namespace.entries.values().map(count_bytes).sum()
    }

    fn measure_space(&self) -> DiskSpace {
        let Some(size_bytes) = self.capacity_bytes else {
            return DiskSpace { size_bytes: u64::MAX, available_bytes: u64::MAX };
        };
        DiskSpace { size_bytes, available_bytes: size_bytes.saturating_sub(self.count_used_bytes()) }
    }

    fn check_capacity(&self, byte_count: u64) -> io::Result<()> {
        match byte_count <= self.measure_space().available_bytes {
            true => Ok(()),
            false => Err(io::Error::from_raw_os_error(libc::ENOSPC)),
        }
    }

    fn start_operation(&mut self, operation: Operation, target: impl Hash) -> io::Result<()> {
        (operation, target).hash(&mut self.trace);
        match (&mut self.fault, operation) {
            (Some((_, preceding_count @ 1..)), _) => *preceding_count -= 1,
            (Some((DiskFault::Crash, _)), _) => {
                return Err(io::Error::other("the simulated process has crashed"));
            }
            (Some((DiskFault::NoSpace, _)), Operation::Allocate) => {
                return Err(io::Error::from_raw_os_error(libc::ENOSPC));
            }
            (Some((DiskFault::FailedSync, _)), Operation::Sync)
            | (Some((DiskFault::FailedWrite, _)), Operation::Allocate | Operation::Modify) => {
                self.fault = None;
                return Err(io::Error::from_raw_os_error(libc::EIO));
            }
            _ => {}
        }
        Ok(())
    }

    fn change_entries(&mut self, operation: Operation, change: &[(&Path, Option<Entry>)]) -> io::Result<()> {
        self.start_operation(operation, change[0].0.file_name())?;
        self.namespace.apply_change(change)
    }

    fn create_file(&mut self, path: &Path, inode: Inode) -> io::Result<()> {
        self.check_capacity(inode.count_allocated_bytes())?;
        self.change_entries(Operation::Allocate, &[(path, Some(Entry::File(self.inodes.len())))])?;
        self.inodes.push(inode);
        Ok(())
    }

    fn sync_directory(&mut self, path: &Path) -> io::Result<()> {
        self.namespace.get_entry(path)?;
        self.start_operation(Operation::Sync, ())?;
        self.namespace.sync_directory(path);
        Ok(())
    }
}

#[derive(Clone)]
pub(crate) struct Device(pub(super) Arc<Mutex<DeviceState>>);

impl FileSystem for Device {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn FileHandle>> {
        let mut state = self.0.lock();
        if mode != OpenMode::Read && state.namespace.get_entry(path).is_err() {
            state.create_file(path, Inode::default())?;
        }
        let file =
            SimulatedFile { device: self.clone(), inode_index: state.namespace.get_inode_index(path)? };
        drop(state);
        if mode == OpenMode::Truncate {
            file.set_length(0)?;
        }
        Ok(Box::new(file))
    }

    fn get_status(&self, path: &Path) -> io::Result<FileStatus> {
        let entry = self.0.lock().namespace.get_entry(path)?;
        match entry {
            Entry::Directory => Ok(FileStatus { length: 0, identity: (0, u64::MAX) }),
            Entry::File(inode_index) => SimulatedFile { device: self.clone(), inode_index }.get_status(),
        }
    }

    fn measure_space(&self, _path: &Path) -> io::Result<DiskSpace> {
        Ok(self.0.lock().measure_space())
    }

    fn list_names(&self, directory: &Path) -> io::Result<Vec<String>> {
        let namespace = &self.0.lock().namespace;
        namespace.get_entry(directory)?;
        let children = namespace.entries.keys().filter(|path| path.parent() == Some(directory));
        Ok(children.filter_map(|path| Some(path.file_name()?.to_str()?.to_owned())).collect())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.0.lock().sync_directory(path)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        state.namespace.get_inode_index(path)?;
        state.change_entries(Operation::Modify, &[(path, None)])
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        state.namespace.get_entry(path)?;
        let paths =
            Vec::from_iter(state.namespace.entries.keys().filter(|other| other.starts_with(path)).cloned());
        paths.iter().rev().try_for_each(|path| state.change_entries(Operation::Modify, &[(path, None)]))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let parent = mesa_files::get_parent(path);
        if self.get_status(parent).is_err() {
            self.create_directory(parent)?;
        }
        if self.get_status(path).is_err() {
            self.0.lock().change_entries(Operation::Allocate, &[(path, Some(Entry::Directory))])?;
        }
        self.sync_directory(parent)
    }

    fn rename_durably(&self, source: &Path, target: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        state.namespace.get_entry(source)?;
        // Entries are keyed by path, so a directory is renamed with its changes synced.
        state.namespace.sync_directory(source);
        let move_entry = |(path, entry): (&PathBuf, &Entry)| {
            Some((PathBuf::from_iter(target.iter().chain(path.strip_prefix(source).ok()?)), *entry))
        };
        let moved_entries = Vec::from_iter(state.namespace.entries.iter().rev().filter_map(move_entry));
        let additions = moved_entries.iter().map(|(path, entry)| (path.as_path(), Some(*entry)));
        state.change_entries(
            Operation::Modify,
            &Vec::from_iter([(source, None)].into_iter().chain(additions)),
        )?;
        state.sync_directory(mesa_files::get_parent(target))
    }

    fn replace_file(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.0.lock();
        state.create_file(
            path,
            Inode { cached_bytes: bytes.into(), durable_bytes: bytes.into(), ..Inode::default() },
        )?;
        state.sync_directory(mesa_files::get_parent(path))
    }
}

struct SimulatedFile {
    device: Device,
    inode_index: usize,
}

impl std::fmt::Debug for SimulatedFile {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "simulated inode {}", self.inode_index)
    }
}

impl SimulatedFile {
    fn lock_inode(&self) -> impl std::ops::DerefMut<Target = Inode> {
        MutexGuard::map(self.device.0.lock(), |state| &mut state.inodes[self.inode_index])
    }

    fn store_bytes(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let end = offset + bytes.len() as u64;
        let operation = if end > self.get_status()?.length { Operation::Allocate } else { Operation::Modify };
        let mut state = self.device.0.lock();
        let result = state.start_operation(operation, (self.inode_index, offset..end));
        let mut written_length = bytes.len();
        if result.is_err() {
            // A failed write leaves whole blocks at its start. A process that has crashed writes nothing.
            let has_crashed = matches!(state.fault, Some((DiskFault::Crash, _)));
            let failure_offset = if has_crashed { offset } else { state.random.random_range(offset..=end) };
            written_length =
                (failure_offset - failure_offset % ALIGNMENT as u64).saturating_sub(offset) as usize;
        }
        state.inodes[self.inode_index].write_bytes(&bytes[..written_length], offset as usize).and(result)
    }

    fn start_operation(&self, operation: Operation, range: Range<u64>) -> io::Result<()> {
        self.device.0.lock().start_operation(operation, (self.inode_index, range))
    }
}

impl FileHandle for SimulatedFile {
    fn read_bytes(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let (inode, offset) = (self.lock_inode(), offset as usize);
        let count = io::Read::read(&mut inode.cached_bytes.get(offset..).unwrap_or_default(), buffer)?;
        inode.check_readable(offset..offset + count)?;
        drop(inode);
        self.device.0.lock().read_byte_count += count as u64;
        Ok(count)
    }

    fn read_exact(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let is_complete = self.read_bytes(buffer, offset)? == buffer.len();
        is_complete.then_some(()).ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    fn write_bytes(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let byte_count =
            self.lock_inode().count_unallocated_bytes(offset as usize..offset as usize + bytes.len());
        self.device.0.lock().check_capacity(byte_count)?;
        self.store_bytes(bytes, offset)
    }

    fn get_status(&self) -> io::Result<FileStatus> {
        Ok(FileStatus {
            length: self.lock_inode().cached_bytes.len() as u64,
            identity: (0, self.inode_index as u64),
        })
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.start_operation(Operation::Modify, length..length)?;
        self.lock_inode().set_length(length as usize)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.start_operation(Operation::Sync, 0..0).inspect_err(|error| {
            if error.raw_os_error() == Some(libc::EIO) {
                self.lock_inode().dirty_sectors.clear();
            }
        })?;
        self.lock_inode().sync_data();
        Ok(())
    }

    fn free_ranges(&self, ranges: &[Range<u64>]) -> io::Result<()> {
        let file_length = self.get_status()?.length;
        for range in ranges {
            let (start, end) = (range.start.min(file_length), range.end.min(file_length));
            self.store_bytes(&vec![0; end.saturating_sub(start) as usize], start)?;
            self.lock_inode().holes.extend((start as usize).div_ceil(ALIGNMENT)..end as usize / ALIGNMENT);
        }
        self.sync_data()
    }

    fn evict_clean_pages(&self) {
        self.lock_inode().evict_clean_pages();
    }

    fn get_descriptor(&self) -> Option<&File> {
        None
    }
}
