//! File primitives: positioned I/O with error context, atomic replacement and checksummed metadata files.

use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
pub(crate) use mesa_files::TEMPORARY_SUFFIX;

use crate::checksum::compute_checksum;
use crate::error::{IoContext, Result, StorageError};

/// An open file with the path that its errors name.
#[derive(Debug)]
pub(crate) struct NamedFile {
    pub file: File,
    pub path: PathBuf,
}

impl NamedFile {
    fn open_with(path: &Path, options: &mut OpenOptions) -> Result<Self> {
        Ok(Self { file: options.read(true).open(path).add_context("open", path)?, path: path.to_owned() })
    }

    pub fn open(path: &Path) -> Result<Self> {
        Self::open_with(path, &mut OpenOptions::new())
    }

    /// Opens `path` for writing, creating it if it is absent.
    pub fn open_writable(path: &Path) -> Result<Self> {
        Self::open_with(path, OpenOptions::new().write(true).create(true))
    }

    /// Creates an empty file that [`Self::publish_file`] later renames to `path`.
    pub fn create_temporary(path: &Path) -> Result<Self> {
        let mut name = path.as_os_str().to_owned();
        name.push(TEMPORARY_SUFFIX);
        Self::open_with(Path::new(&name), OpenOptions::new().write(true).create(true).truncate(true))
    }

    /// Makes the content durable and then renames the file to `path`, durably.
    pub fn publish_file(self, path: &Path) -> Result<Self> {
        self.sync_data()?;
        rename_durably(&self.path, path)?;
        Ok(Self { file: self.file, path: path.to_owned() })
    }

    pub fn get_length(&self) -> Result<u64> {
        Ok(self.file.metadata().add_context("stat", &self.path)?.len())
    }

    pub fn set_length(&self, length: u64) -> Result<()> {
        self.file.set_len(length).add_context("truncate", &self.path)
    }

    pub fn read_into(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        #[cfg(test)]
        crate::direct_io::bad_sectors::check_read(self, offset, buffer.len())
            .add_context("read", &self.path)?;
        self.file.read_exact_at(buffer, offset).add_context("read", &self.path)
    }

    pub fn write_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        #[cfg(test)]
        crate::direct_io::bad_sectors::check_write(self, offset, bytes.len())
            .add_context("write", &self.path)?;
        #[cfg(test)]
        crate::direct_io::failed_syncs::record_write(self, offset, bytes.len());
        mesa_files::track_io("write", &self.path, || self.file.write_all_at(bytes, offset))
            .add_context("write", &self.path)
    }

    /// Fails unless `path` still names this file. Writes to a deleted file succeed, and a restart loses them.
    pub fn check_linked(&self) -> Result<()> {
        let open = self.file.metadata().add_context("stat", &self.path)?;
        match fs::metadata(&self.path).add_context("stat", &self.path) {
            Ok(named) if (named.dev(), named.ino()) == (open.dev(), open.ino()) => Ok(()),
            Err(error) if !error.is_damage() => Err(error),
            _ => Err(StorageError::Deleted { path: self.path.clone() }),
        }
    }

    pub fn sync_data(&self) -> Result<()> {
        #[cfg(test)]
        crate::direct_io::failed_syncs::check_sync(self).add_context("fdatasync", &self.path)?;
        mesa_files::track_io("fdatasync", &self.path, || self.file.sync_data())
            .add_context("fdatasync", &self.path)
    }
}

/// Raises the process's soft limit on file descriptors to its hard limit. A failure keeps the limit.
pub(crate) fn raise_descriptor_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!(%error, "cannot raise the limit on file descriptors");
    }
}

/// Makes the directory entry of `path` durable.
pub(crate) fn sync_parent(path: &Path) -> Result<()> {
    mesa_files::sync_parent(path).add_context("fsync the directory of", path)
}

pub(crate) fn sync_directory(path: &Path) -> Result<()> {
    mesa_files::sync_directory(path).add_context("fsync", path)
}

pub(crate) fn rename_durably(source: &Path, target: &Path) -> Result<()> {
    mesa_files::rename_durably(source, target).add_context("rename", source)
}

/// Replaces the content of `path` with `bytes`, atomically and durably.
pub fn replace_file(path: &Path, bytes: &[u8]) -> Result<()> {
    mesa_files::replace_file(path, bytes).add_context("write", path)
}

/// Creates `path` if it is absent, and makes its directory entry durable.
pub fn create_directory(path: &Path) -> Result<()> {
    mesa_files::create_directory(path).add_context("create", path)
}

pub(crate) fn remove_file(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result.add_context("remove", path),
    }
}

/// Returns the names in `directory`, sorted.
pub(crate) fn list_names(directory: &Path) -> Result<Vec<String>> {
    let mut names = Vec::new();
    for entry in fs::read_dir(directory).add_context("list", directory)? {
        names.extend(entry.add_context("list", directory)?.file_name().into_string());
    }
    names.sort_unstable();
    Ok(names)
}

/// A small value that is stored as `magic:8 || version:u32 || Borsh encoding || crc32c:u32`.
pub(crate) trait Metadata: BorshSerialize + BorshDeserialize {
    const MAGIC: &'static [u8; 8];
    const VERSION: u32 = 1;

    fn encode_framed(&self) -> Vec<u8> {
        let mut bytes = encode(&(Self::MAGIC, Self::VERSION, self));
        bytes.extend_from_slice(&compute_checksum(&bytes).to_le_bytes());
        bytes
    }

    /// Decodes `bytes`, which were read from `path`.
    fn decode_framed(bytes: &[u8], path: &Path) -> Result<Self> {
        let framed = bytes.split_last_chunk().filter(|(framed, checksum)| {
            framed.starts_with(Self::MAGIC) && compute_checksum(framed).to_le_bytes() == **checksum
        });
        let (version, body) =
            framed.and_then(|(framed, _)| framed[Self::MAGIC.len()..].split_first_chunk()).ok_or_else(
                || StorageError::from_corruption(path, "the magic number or the checksum does not match"),
            )?;
        check_version(path, Self::VERSION, u32::from_le_bytes(*version))?;
        borsh::from_slice(body).map_err(|error| StorageError::from_corruption(path, error))
    }

    fn read_file(path: &Path) -> Result<Self> {
        Self::decode_framed(&fs::read(path).add_context("read", path)?, path)
    }

    /// Replaces `path` atomically and durably.
    fn write_file(&self, path: &Path) -> Result<()> {
        replace_file(path, &self.encode_framed())
    }
}

pub(crate) fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a Vec cannot fail")
}

pub(crate) fn check_version(path: &Path, expected: u32, actual: u32) -> Result<()> {
    if actual != expected {
        return Err(StorageError::Version { path: path.to_owned(), expected, actual });
    }
    Ok(())
}
