//! The operating system's file systems.

use std::fs::{self, File, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use super::{FileHandle, FileStatus, FileSystem, OpenMode};
use crate::DiskSpace;

pub(super) struct HostFileSystem;

impl From<Metadata> for FileStatus {
    fn from(metadata: Metadata) -> Self {
        Self { length: metadata.len(), identity: (metadata.dev(), metadata.ino()) }
    }
}

impl FileSystem for HostFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn FileHandle>> {
        let (mut options, is_writable) = (File::options(), mode != OpenMode::Read);
        options.read(true).write(is_writable).create(is_writable).truncate(mode == OpenMode::Truncate);
        Ok(Box::new(options.open(path)?))
    }

    fn get_status(&self, path: &Path) -> io::Result<FileStatus> {
        path.metadata().map(FileStatus::from)
    }

    fn measure_space(&self, path: &Path) -> io::Result<DiskSpace> {
        let disk = rustix::fs::statvfs(path)?;
        // Some network and FUSE file systems report no size.
        let [size_bytes, available_bytes] = [disk.f_blocks, disk.f_bavail]
            .map(|block_count| if disk.f_blocks == 0 { u64::MAX } else { block_count * disk.f_frsize });
        Ok(DiskSpace { size_bytes, available_bytes })
    }

    fn list_names(&self, directory: &Path) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(directory)? {
            names.extend(entry?.file_name().into_string());
        }
        Ok(names)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        mesa_files::sync_directory(path)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        fs::remove_dir_all(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        mesa_files::create_directory(path)
    }

    fn rename_durably(&self, source: &Path, target: &Path) -> io::Result<()> {
        mesa_files::rename_durably(source, target)
    }

    fn replace_file(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        mesa_files::replace_file(path, bytes)
    }
}

impl FileHandle for File {
    fn read_bytes(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.read_at(buffer, offset)
    }

    fn read_exact(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_bytes(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn get_status(&self) -> io::Result<FileStatus> {
        self.metadata().map(FileStatus::from)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        File::sync_data(self)
    }

    #[cfg(target_os = "linux")]
    fn free_ranges(&self, ranges: &[Range<u64>]) -> io::Result<()> {
        use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};

        use crate::background::{REMOVAL_STEP_BYTES, REMOVAL_STEP_INTERVAL};

        let first_offset = seek(self, SeekFrom::Data(0)).unwrap_or(0);
        for range in ranges {
            for offset in (range.start.max(first_offset)..range.end).step_by(REMOVAL_STEP_BYTES as usize) {
                let length = REMOVAL_STEP_BYTES.min(range.end - offset);
                match fallocate(self, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length)
                {
                    // The space is freed with the whole file.
                    Err(rustix::io::Errno::OPNOTSUPP) => break,
                    result => result?,
                }
                std::thread::sleep(REMOVAL_STEP_INTERVAL * length as u32 / REMOVAL_STEP_BYTES as u32);
            }
        }
        // A file system reuses freed blocks only after its next commit.
        self.sync_all()
    }

    #[cfg(not(target_os = "linux"))]
    fn free_ranges(&self, _ranges: &[Range<u64>]) -> io::Result<()> {
        Ok(())
    }

    fn evict_clean_pages(&self) {
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(self, 0, None, rustix::fs::Advice::DontNeed);
    }

    fn get_descriptor(&self) -> Option<&File> {
        Some(self)
    }
}
