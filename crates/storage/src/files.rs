//! File primitives: positioned I/O with error context, atomic replacement and checksummed metadata files.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
pub(crate) use mesa_files::TEMPORARY_SUFFIX;

use crate::checksum::compute_checksum;
use crate::error::{IoContext, Result, StorageError};
use crate::file_system::{FileHandle, FileSystem, OpenMode, use_file_system};

/// An open file with the path that its errors name.
#[derive(Debug)]
pub(crate) struct NamedFile {
    pub file: Box<dyn FileHandle>,
    pub path: PathBuf,
}

impl NamedFile {
    fn open_with(path: &Path, mode: OpenMode) -> Result<Self> {
        let file = use_file_system(path, |system| system.open_file(path, mode)).add_context("open", path)?;
        Ok(Self { file, path: path.to_owned() })
    }

    pub fn open(path: &Path) -> Result<Self> {
        Self::open_with(path, OpenMode::Read)
    }

    /// Opens `path` for writing, creating it if it is absent.
    pub fn open_writable(path: &Path) -> Result<Self> {
        Self::open_with(path, OpenMode::Write)
    }

    /// Creates an empty file that [`Self::publish_file`] later renames to `path`.
    pub fn create_temporary(path: &Path) -> Result<Self> {
        let mut name = path.as_os_str().to_owned();
        name.push(TEMPORARY_SUFFIX);
        Self::open_with(Path::new(&name), OpenMode::Truncate)
    }

    /// Makes the content durable and then renames the file to `path`, durably.
    pub fn publish_file(self, path: &Path) -> Result<Self> {
        self.sync_data()?;
        rename_durably(&self.path, path)?;
        Ok(Self { file: self.file, path: path.to_owned() })
    }

    pub fn get_length(&self) -> Result<u64> {
        Ok(self.file.get_status().add_context("stat", &self.path)?.length)
    }

    pub fn set_length(&self, length: u64) -> Result<()> {
        self.file.set_length(length).add_context("truncate", &self.path)
    }

    pub fn read_into(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        self.file.read_exact(buffer, offset).add_context("read", &self.path)
    }

    pub fn write_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        mesa_files::track_io("write", &self.path, || self.file.write_bytes(bytes, offset))
            .add_context("write", &self.path)
    }

    /// Fails unless `path` still names this file. Writes to a deleted file succeed, and a restart loses them.
    pub fn check_linked(&self) -> Result<()> {
        let open = self.file.get_status().add_context("stat", &self.path)?;
        match use_file_system(&self.path, |system| system.get_status(&self.path))
            .add_context("stat", &self.path)
        {
            Ok(named) if named.identity == open.identity => Ok(()),
            Err(error) if !error.is_damage() => Err(error),
            _ => Err(StorageError::Deleted { path: self.path.clone() }),
        }
    }

    pub fn sync_data(&self) -> Result<()> {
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
    sync_directory(mesa_files::get_parent(path))
}

pub(crate) fn sync_directory(path: &Path) -> Result<()> {
    use_file_system(path, |system| system.sync_directory(path)).add_context("fsync", path)
}

pub(crate) fn rename_durably(source: &Path, target: &Path) -> Result<()> {
    use_file_system(source, |system| system.rename_durably(source, target)).add_context("rename", source)
}

/// Replaces the content of `path` with `bytes`, atomically and durably.
pub fn replace_file(path: &Path, bytes: &[u8]) -> Result<()> {
    use_file_system(path, |system| system.replace_file(path, bytes)).add_context("write", path)
}

/// Creates `path` if it is absent, and makes its directory entry durable.
pub fn create_directory(path: &Path) -> Result<()> {
    use_file_system(path, |system| system.create_directory(path)).add_context("create", path)
}

pub(crate) fn remove_file(path: &Path) -> Result<()> {
    match use_file_system(path, |system| system.remove_file(path)) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result.add_context("remove", path),
    }
}

/// Removes `path` with its content.
pub(crate) fn remove_directory(path: &Path) -> Result<()> {
    use_file_system(path, |system| system.remove_directory(path)).add_context("remove", path)
}

/// Returns the length of the file at `path`, or `None` if it is absent.
pub(crate) fn find_length(path: &Path) -> Result<Option<u64>> {
    match use_file_system(path, |system| system.get_status(path)) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
        result => Ok(Some(result.add_context("stat", path)?.length)),
    }
}

pub(crate) fn is_present(path: &Path) -> Result<bool> {
    Ok(find_length(path)?.is_some())
}

/// An EIO of any step is damage, because the unreadable sector may hold the inode.
pub(crate) fn read_file(path: &Path) -> Result<Vec<u8>> {
    let read_bytes = |system: &dyn FileSystem| {
        let file = system.open_file(path, OpenMode::Read)?;
        let mut bytes = vec![0; file.get_status()?.length as usize];
        file.read_exact(&mut bytes, 0).map(|()| bytes)
    };
    use_file_system(path, read_bytes).add_context("read", path)
}

/// Returns the names in `directory`, sorted.
pub(crate) fn list_names(directory: &Path) -> Result<Vec<String>> {
    let mut names =
        use_file_system(directory, |system| system.list_names(directory)).add_context("list", directory)?;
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
        Self::decode_framed(&read_file(path)?, path)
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
