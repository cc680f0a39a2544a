//! Reads whatever a data directory still holds, and writes nothing. No item is verified beyond its checksum, and a
//! damaged payload can imitate a record, so the caller must link the items by their hashes.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use mesa_types::{BlockHeader, BlockResult, ChainId, Confirmation, ValidatorId};

use crate::error::{Result, StorageError};
use crate::files::{self, Metadata, NamedFile};
use crate::{ChainPosition, SnapshotHeader, SnapshotSidecar};

/// Bytes, or their location in a file.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the variants' names describe them")]
pub enum Content {
    Inline(Vec<u8>),
    Extent { path: PathBuf, offset: u64, length: u32 },
}

impl Content {
    /// Returns `None` if the file is missing, truncated or unreadable there.
    pub fn read_bytes(&self) -> Result<Option<Vec<u8>>> {
        let (path, offset, length) = match self {
            Self::Inline(bytes) => return Ok(Some(bytes.clone())),
            Self::Extent { path, offset, length } => (path, *offset, *length),
        };
        let Some(file) = skip_damage(NamedFile::open(path))? else { return Ok(None) };
        if offset.saturating_add(length.into()) > file.get_length()? {
            return Ok(None);
        }
        let mut bytes = vec![0; length as usize];
        Ok(skip_damage(file.read_into(&mut bytes, offset))?.map(|()| bytes))
    }
}

/// One readable part of a data directory.
#[allow(missing_docs, reason = "the variants' comments describe the fields")]
#[allow(clippy::large_enum_variant, reason = "items are passed one at a time")]
pub enum SalvagedItem<'a> {
    /// The chain that the header of a log segment names.
    ChainId(ChainId),
    /// The bytes of a logged proposal and, unless its segment is compacted, the file and the offset at which they end.
    Proposal { height: u64, bytes: Bytes, end: Option<(&'a Path, u64)> },
    /// A logged signer state, or an archive's marker. Later ones follow earlier ones.
    SafetyState(Bytes),
    /// The validator that owns the log.
    Owner(ValidatorId),
    /// The log ends before its watermark or a row's proposal, or a start has found that it may, so it can have lost its
    /// latest records. They had at most `max_block_count` blocks.
    TruncatedLog { max_block_count: u64 },
    /// The log has no readable watermark, so it may have lost any number of its latest records.
    MissingWatermark,
    /// Why the log may lack its latest records. A later `SafetyState` ends that.
    IncompleteLog(String),
    /// A confirmation in the log or the history.
    Confirmation(Confirmation),
    /// The bytes of a log segment between two valid records, if they are more than padding.
    DamagedBytes(&'a [u8]),
    /// The block that a row of the history names.
    Row(ChainPosition),
    /// What the history has of a block.
    Block {
        header: BlockHeader,
        result: Option<BlockResult>,
        payload: Option<Content>,
        receipts: Option<Content>,
    },
    /// A snapshot file, which may have been quarantined.
    Snapshot { path: PathBuf, header: SnapshotHeader },
    /// The sidecar of a snapshot.
    Sidecar(SnapshotSidecar),
}

/// Receives the items of a directory.
pub(crate) type Visitor<'a, E> = &'a mut dyn FnMut(SalvagedItem<'_>) -> Result<(), E>;

pub(crate) fn skip_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_damage() => Ok(None),
        result => result.map(Some),
    }
}

/// Passes the snapshots and sidecars of the data directory at `path` to `visit`.
pub fn salvage_snapshots<E: From<StorageError>>(path: &Path, visit: Visitor<'_, E>) -> Result<(), E> {
    let directory = path.join("snapshots");
    for name in skip_damage(files::list_names(&directory))?.unwrap_or_default() {
        let path = directory.join(&name);
        if name.ends_with(".sidecar") {
            skip_damage(SnapshotSidecar::read_file(&path))?
                .map(SalvagedItem::Sidecar)
                .map_or(Ok(()), &mut *visit)?;
        } else if name.ends_with(".snapshot")
            && let Some(header) = skip_damage(SnapshotHeader::read_any_version(&path))?
        {
            visit(SalvagedItem::Snapshot { path, header })?;
        }
    }
    Ok(())
}

/// Passes the log and the history of the data directory at `path` to `visit`. It may omit what is below `min_height`.
/// One log segment is in memory at a time.
pub fn salvage_blocks<E: From<StorageError>>(
    path: &Path,
    chain_id: ChainId,
    min_height: u64,
    visit: Visitor<'_, E>,
) -> Result<(), E> {
    crate::log::salvage::salvage_log(path, chain_id, min_height, visit)?;
    crate::history::salvage::salvage_history(path, chain_id, min_height, visit)
}
