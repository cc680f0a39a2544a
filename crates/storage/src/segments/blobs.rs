//! The layout that segments and batches share.
//!
//! ```text
//! file = blob ... || index || index_length:u64
//! ```
//!
//! The index is framed like other metadata, and has the location and the checksum of each blob.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::checksum::compute_checksum;
use crate::direct_io::{enable_direct_io, read_unaligned};
use crate::error::{Result, StorageError};
use crate::files::{Metadata, NamedFile};

/// A limit on what a damaged `index_length` can make a reader allocate.
const MAX_INDEX_BYTES: u64 = 64 << 20;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Blob {
    offset: u64,
    pub length: u32,
    checksum: u32,
}

/// Passes the bytes of a file to `append_bytes`.
pub(super) struct BlobWriter<F> {
    append_bytes: F,
    offset: u64,
}

impl<F: FnMut(&[u8]) -> Result<()>> BlobWriter<F> {
    pub fn new(append_bytes: F) -> Self {
        Self { append_bytes, offset: 0 }
    }

    pub fn write_blob(&mut self, bytes: &[u8]) -> Result<Blob> {
        let length = bytes.len().try_into().expect("a blob has under 4 GiB");
        let blob = Blob { offset: self.offset, length, checksum: compute_checksum(bytes) };
        self.offset += bytes.len() as u64;
        (self.append_bytes)(bytes).map(|()| blob)
    }

    pub fn write_index(mut self, index: &impl Metadata) -> Result<()> {
        let bytes = index.encode_framed();
        (self.append_bytes)(&bytes)?;
        (self.append_bytes)(&(bytes.len() as u64).to_le_bytes())
    }
}

enum Content {
    /// Reads bypass the page cache, which would hide damage.
    File(NamedFile),
    Memory(Vec<u8>),
}

/// An open file. It stays readable after it is removed.
pub(super) struct BlobFile {
    pub path: PathBuf,
    pub length: u64,
    content: Content,
}

impl BlobFile {
    pub fn open(path: &Path) -> Result<Self> {
        let file = NamedFile::open(path)?;
        enable_direct_io(&file);
        Ok(Self { path: path.to_owned(), length: file.get_length()?, content: Content::File(file) })
    }

    /// Errors name `path`.
    pub fn from_bytes(path: &Path, bytes: Vec<u8>) -> Self {
        Self { path: path.to_owned(), length: bytes.len() as u64, content: Content::Memory(bytes) }
    }

    pub fn describe_damage(&self, reason: impl ToString) -> StorageError {
        StorageError::from_corruption(&self.path, reason)
    }

    fn read_range<T>(
        &self,
        offset: u64,
        length: u64,
        use_bytes: impl FnOnce(&[u8]) -> Result<T>,
    ) -> Result<T> {
        if offset.saturating_add(length) > self.length {
            return Err(self.describe_damage("the file is truncated"));
        }
        match &self.content {
            Content::File(file) => read_unaligned(file, offset, length as usize, use_bytes)?,
            Content::Memory(bytes) => use_bytes(&bytes[offset as usize..][..length as usize]),
        }
    }

    pub fn read_index<T: Metadata>(&self) -> Result<T> {
        let end = self.length.saturating_sub(8);
        let length: u64 = self.read_range(end, 8, |bytes| Ok(bytemuck::pod_read_unaligned(bytes)))?;
        if length > end.min(MAX_INDEX_BYTES) {
            return Err(
                self.describe_damage(format!("index_length is {length} in a file of {} bytes", self.length))
            );
        }
        self.read_range(end - length, length, |bytes| T::decode_framed(bytes, &self.path))
    }

    /// Passes the bytes of `blob` to `use_bytes` if they have its checksum.
    pub fn read_blob<T>(&self, blob: Blob, use_bytes: impl FnOnce(&[u8]) -> Result<T>) -> Result<T> {
        self.read_range(blob.offset, blob.length.into(), |bytes| {
            match compute_checksum(bytes) == blob.checksum {
                true => use_bytes(bytes),
                false => {
                    Err(self
                        .describe_damage(format!("the checksum at offset {} does not match", blob.offset)))
                }
            }
        })
    }
}
