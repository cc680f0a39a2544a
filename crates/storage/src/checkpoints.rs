//! The file `checkpoints`, which has the result hash of every 256th height and is never pruned.
//!
//! ```text
//! file   = header, as long as a record || record ...       record n is that of height 256 n
//! header = magic:8 || version:u32 || zeros || crc:u32
//! record = result_hash:32 || crc(chain_id, n, result_hash):u32
//! ```
//!
//! A record with a wrong checksum is absent, and peers supply it. So a failed read or write is only logged.
//!
//! A recovery's archive also has `source-checkpoints`, in the same format. Nothing verifies those, so they only link the
//! blocks that it serves from a history store. It adds those that it derives from that store.

use std::ops::Range;
use std::path::{Path, PathBuf};

use mesa_types::{ChainId, Hash};

use crate::background::StopSignal;
use crate::checksum::compute_checksum;
use crate::error::Result;
use crate::files::{self, Metadata, NamedFile};
use crate::history::History;
use crate::{ChainStore, DataDirectory};

/// The number of heights from one checkpoint to the next.
pub const CHECKPOINT_INTERVAL: u64 = 256;
/// The checkpoints at the multiples of this height are synced, restored from the history, and shared with peers.
pub const SHARED_CHECKPOINT_INTERVAL: u64 = 4_096;
const FILE_NAME: &str = "checkpoints";
const SOURCE_FILE_NAME: &str = "source-checkpoints";
const RECORD_BYTES: usize = 36;

/// Its framed encoding has [`RECORD_BYTES`].
#[derive(Default, borsh::BorshSerialize, borsh::BorshDeserialize)]
struct Header([u8; 20]);

impl Metadata for Header {
    const MAGIC: &'static [u8; 8] = b"MESACKPT";
}

/// The trusted result hashes that a node keeps apart from their blocks.
pub struct Checkpoints {
    /// `None` if it cannot be created, as on a full disk, which the node must still be able to prune.
    file: Option<NamedFile>,
    chain_id: ChainId,
    /// The height and the result hash of the loaded snapshot, whose block the history may lack.
    pub(crate) base: Option<(u64, Hash)>,
}

impl Checkpoints {
    pub(crate) fn open(directory: &DataDirectory) -> Result<Self> {
        Self::open_writable(directory, FILE_NAME)
    }

    fn open_writable(directory: &DataDirectory, name: &str) -> Result<Self> {
        let open_file = || {
            let (file, mut bytes) =
                (NamedFile::open_writable(&directory.get_path().join(name))?, [0; RECORD_BYTES]);
            match file.read_into(&mut bytes, 0).and_then(|()| Header::decode_framed(&bytes, &file.path)) {
                Err(error) if error.is_damage() => {
                    file.write_at(&Header::default().encode_framed(), 0)?;
                    files::sync_parent(&file.path)?;
                }
                result => result.map(drop)?,
            }
            Ok(file)
        };
        let file = match open_file() {
            Err(error @ crate::StorageError::Version { .. }) => return Err(error),
            result => result.inspect_err(|error| tracing::warn!(%error, "cannot open the checkpoints")).ok(),
        };
        Ok(Self { file, chain_id: directory.get_chain_id(), base: None })
    }

    /// Opens the file at `path` only for reads. Without an intact header it has no checkpoint.
    fn open_existing(path: &Path, chain_id: ChainId) -> Self {
        let has_header = |file: &NamedFile| {
            let mut bytes = [0; RECORD_BYTES];
            file.read_into(&mut bytes, 0).and_then(|()| Header::decode_framed(&bytes, path)).is_ok()
        };
        Self { file: NamedFile::open(path).ok().filter(has_header), chain_id, base: None }
    }

    /// Opens what [`Self::copy_from_sources`] has written, or an empty file. Another user's file is only read.
    pub(crate) fn open_copied(directory: &DataDirectory) -> Self {
        let writable =
            Self::open_writable(directory, SOURCE_FILE_NAME).ok().filter(|opened| opened.file.is_some());
        writable.unwrap_or_else(|| {
            Self::open_existing(&directory.get_path().join(SOURCE_FILE_NAME), directory.get_chain_id())
        })
    }

    /// Writes `source-checkpoints` in `directory`, with the checkpoints up to `last_height` on which the data directories
    /// at `source_paths` agree.
    pub fn copy_from_sources(
        directory: &DataDirectory,
        source_paths: &[PathBuf],
        last_height: u64,
    ) -> Result<()> {
        let chain_id = directory.get_chain_id();
        let paths =
            source_paths.iter().flat_map(|path| [FILE_NAME, SOURCE_FILE_NAME].map(|name| path.join(name)));
        let sources = Vec::from_iter(paths.map(|path| Self::open_existing(&path, chain_id)));
        let path = directory.get_path().join(SOURCE_FILE_NAME);
        let file = NamedFile::create_temporary(&path)?;
        file.write_at(&Header::default().encode_framed(), 0)?;
        for number in 1..=last_height / CHECKPOINT_INTERVAL {
            let mut hashes =
                sources.iter().filter_map(|source| source.read_hash(number * CHECKPOINT_INTERVAL));
            if let Some(hash) = hashes.next().filter(|hash| hashes.all(|other| other == *hash)) {
                file.write_at(&sources[0].encode_record(number, hash), number * RECORD_BYTES as u64)?;
            }
        }
        file.publish_file(&path).map(drop)
    }

    fn encode_record(&self, number: u64, hash: Hash) -> Vec<u8> {
        files::encode(&(hash, compute_checksum(&files::encode(&(self.chain_id, number, hash)))))
    }

    /// Returns the result hash at `height`, if that has a checkpoint or is the loaded snapshot's.
    pub fn find_hash(&self, height: u64) -> Option<Hash> {
        match self.base {
            Some((base_height, hash)) if base_height == height => Some(hash),
            _ => self.read_hash(height),
        }
    }

    fn read_hash(&self, height: u64) -> Option<Hash> {
        let (number, mut record) = (find_record_number(height)?, [0; RECORD_BYTES]);
        self.file.as_ref()?.read_into(&mut record, number * RECORD_BYTES as u64).ok()?;
        let hash = Hash(*record.first_chunk()?);
        (self.encode_record(number, hash) == record).then_some(hash)
    }

    /// Returns the hash at each of `numbers` times [`SHARED_CHECKPOINT_INTERVAL`].
    pub fn read_hashes(&self, numbers: Range<u64>) -> Vec<Option<Hash>> {
        numbers.map(|number| self.read_hash(number.checked_mul(SHARED_CHECKPOINT_INTERVAL)?)).collect()
    }

    /// Stores those of the trusted `hashes` whose heights are multiples of [`CHECKPOINT_INTERVAL`].
    pub fn store_hashes(&self, hashes: impl IntoIterator<Item = (u64, Hash)>) {
        let Some(file) = &self.file else { return };
        let write_record = |needs_sync, (height, hash): (u64, Hash)| {
            let Some(number) = find_record_number(height) else { return Ok(needs_sync) };
            file.write_at(&self.encode_record(number, hash), number * RECORD_BYTES as u64)?;
            Ok(needs_sync || height.is_multiple_of(SHARED_CHECKPOINT_INTERVAL))
        };
        let needs_sync = hashes.into_iter().try_fold(false, write_record);
        if let Err(error) =
            needs_sync.and_then(|needs_sync| if needs_sync { file.sync_data() } else { Ok(()) })
        {
            tracing::warn!(%error, "cannot store a checkpoint");
        }
    }
}

fn find_record_number(height: u64) -> Option<u64> {
    (height > 0 && height.is_multiple_of(CHECKPOINT_INTERVAL)).then_some(height / CHECKPOINT_INTERVAL)
}

impl History {
    /// Copies the absent checkpoints below `end_height` from the stored blocks above the highest gap. Earlier builds kept
    /// none, and could store unlinked blocks below a gap.
    pub(crate) fn restore_checkpoints(
        &self,
        end_height: u64,
        finalized_height: u64,
        stop: &StopSignal,
    ) -> Result<()> {
        let first_height = self.list_gaps(finalized_height).last().map_or(1, |gap| gap.end);
        let heights = (first_height.next_multiple_of(SHARED_CHECKPOINT_INTERVAL)..end_height)
            .step_by(SHARED_CHECKPOINT_INTERVAL as usize)
            .take_while(|_| stop.check_signal().is_ok())
            .filter(|height| self.checkpoints.read_hash(*height).is_none());
        let read_entry = |height| Some((height, self.read_result_hash(height).ok()?));
        self.checkpoints.store_hashes(heights.filter_map(read_entry));
        stop.check_signal()
    }
}

impl ChainStore {
    /// Returns the checkpoints of the finalized chain.
    pub fn get_checkpoints(&self) -> &Checkpoints {
        &self.shared.history.checkpoints
    }
}
