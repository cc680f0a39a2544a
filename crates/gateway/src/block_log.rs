//! The archive's records in the block log. Only blocks that a verified confirmation covers are written.

use anyhow::{bail, ensure};
use bytes::Bytes;
use mesa_storage::{
    BlockLog, ChainStore, DataDirectory, DirectoryOwner, HistoryReader, LogReader, LogRecord, LogReplay,
    StorageError, StoredBlock, StoredSafetyState,
};
use mesa_types::{Block, BlockHeader, BlockResult, ChainId, Confirmation};

use crate::Role;

/// Stands where a validator has its signer state, so that neither kind of node opens the other's directory. The last
/// byte is the version of the records: a proposal holds `header || result || payload`.
const ARCHIVE_MARKER: &[u8] = b"MESAARCH\x01";
/// A gateway's log has no other record. The validators have its blocks, so it stores them only in the history.
const GATEWAY_MARKER: &[u8] = b"MESAGATE\x01";

/// A block with the result that a quorum has confirmed.
#[allow(missing_docs, reason = "the types name the fields")]
pub struct ConfirmedBlock {
    pub block: Block,
    pub result: BlockResult,
    /// `None` if only a descendant has a confirmation.
    pub confirmation: Option<Confirmation>,
}

impl From<StoredBlock> for ConfirmedBlock {
    fn from(StoredBlock { block, result, confirmation, .. }: StoredBlock) -> Self {
        Self { block, result, confirmation }
    }
}

/// Returns why the log is incomplete if it is new or damaged, and fails unless it has `marker`.
fn check_marker(
    directory: &DataDirectory,
    state: StoredSafetyState,
    marker: &[u8],
) -> anyhow::Result<Option<String>> {
    match state {
        StoredSafetyState::Intact(bytes) if bytes == marker => Ok(None),
        StoredSafetyState::Lost { reason } => Ok(Some(reason)),
        _ => bail!(
            "{} belongs to a validator, to another kind of node or to a later release",
            directory.get_path().display()
        ),
    }
}

/// The writer of an archive's log.
pub struct ArchiveLog {
    log: BlockLog,
    marker: &'static [u8],
    /// A new or damaged log has no marker until the archive has caught up, so a restart does not hide the damage.
    pub has_marker: bool,
    /// Whether the archive started without any block.
    pub was_empty: bool,
}

/// Opens the log and returns its readable records above `height`. The caller fetches the blocks that it lacks.
pub fn open_log(
    directory: &DataDirectory,
    height: u64,
    role: Role,
) -> anyhow::Result<(ArchiveLog, LogReplay)> {
    let (log, recovered) = BlockLog::open(directory, height)?;
    let marker = if role == Role::Archive { ARCHIVE_MARKER } else { GATEWAY_MARKER };
    let damage = check_marker(directory, recovered.safety_state, marker)?;
    // A gateway would prune the history of an archive.
    directory.bind_owner(match role {
        Role::Gateway => DirectoryOwner::Gateway,
        Role::Archive => DirectoryOwner::Archive,
    })?;
    if let Some(reason) = damage.as_ref().filter(|_| role == Role::Archive) {
        tracing::warn!(reason, "the block log is new or damaged; its missing blocks will be fetched");
    }
    let was_empty = height == 0 && recovered.records.len() == 0;
    Ok((ArchiveLog { log, marker, has_marker: damage.is_none(), was_empty }, recovered.records))
}

impl ArchiveLog {
    /// Returns a handle for reads.
    pub fn get_reader(&self) -> LogReader {
        self.log.get_reader()
    }

    /// See [`ChainStore::free_full_disk`].
    pub fn free_full_disk(&mut self, store: &ChainStore) -> mesa_storage::Result<Option<StorageError>> {
        store.free_full_disk(&mut self.log)
    }

    /// Records that the log lacks no block that it once had. Call it once the archive has caught up.
    pub fn mark_complete(&mut self) -> anyhow::Result<()> {
        if !self.has_marker {
            self.log.append_records(&[LogRecord::SafetyState(self.marker.into())])?;
            self.has_marker = true;
        }
        Ok(())
    }

    /// Makes `blocks` durable. A confirmation precedes its block, so a crash never leaves a block without it.
    pub fn append_blocks(&mut self, blocks: &[ConfirmedBlock]) -> anyhow::Result<()> {
        let mut records = Vec::with_capacity(2 * blocks.len());
        for ConfirmedBlock { block, result, confirmation } in blocks {
            let height = block.get_header().height;
            records.extend(
                confirmation.clone().map(|confirmation| LogRecord::Confirmation { height, confirmation }),
            );
            let mut bytes = borsh::to_vec(&(block.get_header(), result))?;
            bytes.extend_from_slice(block.get_payload());
            records.push(LogRecord::Proposal { block_id: block.get_id(), height, bytes: bytes.into() });
        }
        Ok(self.log.append_records(&records)?)
    }
}

/// Returns the consecutive blocks from `next_height`. After damage, a block below the snapshot is repaired only in
/// `history`, and the log has a later one again behind the gap.
pub(crate) fn read_blocks(
    chain_id: ChainId,
    records: LogReplay,
    history: HistoryReader,
    mut next_height: u64,
) -> impl Iterator<Item = anyhow::Result<ConfirmedBlock>> {
    let (mut records, mut last_confirmation, mut missing_height) =
        (records.peekable(), None::<Confirmation>, 0);
    let mut read_next_block = move || loop {
        let is_gap = records.peek().is_none_or(
            |record| matches!(record, Ok(LogRecord::Proposal { height, .. }) if *height > next_height),
        );
        if is_gap && missing_height != next_height {
            if let Some(stored) = history.find_block_without_receipts(next_height)? {
                next_height += 1;
                return Ok(Some(stored.into()));
            }
            missing_height = next_height;
        }
        match records.next().transpose()? {
            Some(LogRecord::Confirmation { confirmation, .. }) => last_confirmation = Some(confirmation),
            Some(LogRecord::Proposal { block_id, height, bytes }) if height == next_height => {
                next_height += 1;
                let confirmation =
                    last_confirmation.take().filter(|confirmation| confirmation.vote.block_id == block_id);
                return decode_block(&chain_id, &bytes, confirmation).map(Some);
            }
            Some(_) => {}
            None => return Ok(None),
        }
    };
    std::iter::from_fn(move || read_next_block().transpose())
}

/// Decodes the `bytes` of a logged proposal.
pub fn decode_block(
    chain_id: &ChainId,
    bytes: &Bytes,
    confirmation: Option<Confirmation>,
) -> anyhow::Result<ConfirmedBlock> {
    let mut payload = &bytes[..];
    let (header, result): (BlockHeader, BlockResult) = borsh::BorshDeserialize::deserialize(&mut payload)?;
    let block = Block::new(chain_id, header, bytes.slice_ref(payload))?;
    ensure!(
        block.get_id() == result.block_id,
        "the logged result at height {} is of another block",
        header.height
    );
    Ok(ConfirmedBlock { block, result, confirmation })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_and_an_archive_refuse_each_others_directory() {
        for (owner, other) in [(Role::Archive, Role::Gateway), (Role::Gateway, Role::Archive)] {
            let temporary = tempfile::tempdir().unwrap();
            let directory = DataDirectory::open(temporary.path(), ChainId::default()).unwrap();
            let results = [owner, other, owner].map(|role| open_log(&directory, 0, role).is_ok());
            assert_eq!(results, [true, false, true]);
        }
    }
}
