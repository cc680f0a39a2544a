//! Serves snapshots and history to other validators.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use anyhow::Context;
use mesa_consensus::Proposal;
use mesa_storage::segments::{Manifest, SegmentId, SegmentUpdate, UpdateSource};
use mesa_storage::{
    BlockSummary, ChainStore, ConfirmationProof, DataDirectory, SnapshotContent, StorageError, StoredBlock,
};
use mesa_types::BlockHeader;

use crate::protocol::{
    BatchBlock, BlockBatch, CHUNK_BYTES, Chunk, MAX_BATCH_BLOCKS, Object, Reply, Request, SEGMENT_OFFERS,
    SnapshotOffer, TARGET_BATCH_BYTES, encode,
};
use crate::snapshot_download::MAX_OFFERS_PER_PEER;
use crate::{LocalChain, MAX_CHECKPOINT_COUNT, MAX_RESULT_COUNT};

/// The limit on the rate of all replies together, which bounds the cost of serving.
const SERVED_BYTES_PER_SECOND: f64 = 128e6;
const CACHED_OBJECT_COUNT: usize = 16;
/// What opening the change log counts against that rate.
const LOG_OPENING_BYTES: usize = 4 << 20;
/// An unused object is dropped after this time, which also frees the disk space of a replaced snapshot.
const CACHE_TIMEOUT: Duration = Duration::from_secs(10);

enum Content {
    /// The open file stays readable after a newer snapshot replaces it.
    File(SnapshotContent),
    Segment(SegmentUpdate),
    Encoded(Vec<u8>),
}

struct CachedObject {
    object: Object,
    content: Content,
    last_use: Duration,
}

/// Answers the requests of other nodes' [`crate::SyncEngine`].
pub struct SyncServer<'a> {
    store: &'a ChainStore,
    directory: &'a DataDirectory,
    /// The least recently used comes first.
    cache: VecDeque<CachedObject>,
    /// The change log of the last requested segment, and when it was opened.
    update_source: Option<(UpdateSource, Duration)>,
    /// The size of the object that the current request made the server read. It counts even if the reply is short.
    loaded_bytes: usize,
}

impl<'a> SyncServer<'a> {
    /// Serves the history of `store` and the snapshots of its `directory`.
    pub fn new(store: &'a ChainStore, directory: &'a DataDirectory) -> Self {
        Self { store, directory, cache: VecDeque::new(), update_source: None, loaded_bytes: 0 }
    }

    /// Returns the reply to `request`, and the earliest time for the next call.
    pub fn answer_request(&mut self, time: Duration, request: &Request) -> (Reply, Duration) {
        let chunk = self.read_chunk(time, &request.object, request.offset).inspect_err(|error| {
            tracing::debug!(object = ?request.object, "cannot serve a sync request: {error:#}");
        });
        let byte_count =
            chunk.as_ref().map_or(0, |chunk| chunk.bytes.len()).max(std::mem::take(&mut self.loaded_bytes));
        let duration = Duration::from_secs_f64(byte_count as f64 / SERVED_BYTES_PER_SECOND);
        (Reply { id: request.id, chunk: chunk.ok() }, time + duration)
    }

    /// Drops the objects that are unused at `time`. Call it every few seconds.
    pub fn evict_objects(&mut self, time: Duration) {
        self.cache.retain(|cached| time < cached.last_use + CACHE_TIMEOUT);
        self.update_source.take_if(|(_, opening_time)| time >= *opening_time + CACHE_TIMEOUT);
    }

    fn read_chunk(&mut self, time: Duration, object: &Object, offset: u64) -> anyhow::Result<Chunk> {
        let index = self.cache.iter().position(|cached| cached.object == *object);
        let content = match index.and_then(|index| self.cache.remove(index)) {
            Some(cached) => cached.content,
            None => {
                let content = self.load_object(time, object)?;
                self.loaded_bytes += match &content {
                    Content::File(_) => 0,
                    Content::Segment(update) => update.count_loaded_bytes(),
                    Content::Encoded(bytes) => bytes.len(),
                };
                content
            }
        };
        let object_length = match &content {
            Content::File(file) => file.get_length(),
            Content::Segment(update) => update.get_length(),
            Content::Encoded(bytes) => bytes.len() as u64,
        };
        let remaining_length = object_length
            .checked_sub(offset)
            .with_context(|| format!("offset {offset} is beyond the object's {object_length} bytes"))?;
        let chunk_length = remaining_length.min(CHUNK_BYTES) as usize;
        let mut bytes = vec![0; chunk_length];
        match &content {
            Content::File(file) => file.read_into(&mut bytes, offset)?,
            Content::Segment(update) => update.read_into(&mut bytes, offset)?,
            Content::Encoded(encoded) => bytes.copy_from_slice(&encoded[offset as usize..][..chunk_length]),
        }
        // A sent segment would keep a replaced file on the disk.
        let is_sent = matches!(content, Content::Segment(_)) && remaining_length <= CHUNK_BYTES;
        if object_length > CHUNK_BYTES && !is_sent {
            if self.cache.len() == CACHED_OBJECT_COUNT {
                self.cache.pop_front();
            }
            self.cache.push_back(CachedObject { object: object.clone(), content, last_use: time });
        }
        Ok(Chunk { object_length, bytes })
    }

    fn open_update(
        &mut self,
        time: Duration,
        height: u64,
        segment: SegmentId,
        base_height: Option<u64>,
    ) -> anyhow::Result<SegmentUpdate> {
        // A rotation outdates the open log's list of files.
        if let Some((source, _)) =
            self.update_source.as_ref().filter(|(source, _)| source.get_height() == height)
            && let Ok(update) = source.open_update(segment, base_height)
        {
            return Ok(update);
        }
        self.loaded_bytes += LOG_OPENING_BYTES;
        let (source, _) =
            self.update_source.insert((UpdateSource::open(&self.directory.get_segments(), height)?, time));
        Ok(source.open_update(segment, base_height)?)
    }

    fn list_segment_offers(&self) -> anyhow::Result<Vec<SnapshotOffer>> {
        let segments = self.directory.get_segments();
        let build_offer = |height| {
            let manifest = Manifest::read(&segments.get_manifest_path(height)).ok()?;
            Some(SnapshotOffer { height, length: manifest.get_content_length() })
        };
        let heights = segments.list_files()?.manifests.into_iter().rev();
        Ok(heights.filter_map(build_offer).take(MAX_OFFERS_PER_PEER).collect())
    }

    fn load_object(&mut self, time: Duration, object: &Object) -> anyhow::Result<Content> {
        Ok(Content::Encoded(match object {
            _ if *object == SEGMENT_OFFERS => encode(&self.list_segment_offers()?),
            Object::Manifest { height } => {
                encode(&Manifest::read(&self.directory.get_segments().get_manifest_path(*height))?)
            }
            &Object::Segment { height, segment, base_height } => {
                return self.open_update(time, height, segment, base_height).map(Content::Segment);
            }
            Object::Snapshot { height } => {
                return Ok(Content::File(SnapshotContent::open_direct(
                    &self.directory.get_snapshot_path(*height),
                )?));
            }
            Object::Sidecar { height } => encode(&self.directory.read_stored_snapshot(*height)?.sidecar),
            Object::Blocks { heights } => encode(&self.read_batch(heights.clone())?),
            Object::Headers { heights } => {
                let heights = heights.clone().rev().take(MAX_RESULT_COUNT as usize);
                encode(&Vec::from_iter(heights.map_while(|height| self.read_header(height))))
            }
            Object::Results { heights } => {
                let heights = heights.clone().rev().take(MAX_RESULT_COUNT as usize);
                encode(&Vec::from_iter(
                    heights.map_while(|height| Some(self.store.find_summary(height)?.result)),
                ))
            }
            Object::Checkpoints { numbers } => {
                let end_number = numbers.end.min(numbers.start.saturating_add(MAX_CHECKPOINT_COUNT));
                encode(&self.store.get_checkpoints().read_hashes(numbers.start..end_number))
            }
            Object::Offers => {
                let build_offer = |height| {
                    Some(SnapshotOffer {
                        height,
                        length: SnapshotContent::open(&self.directory.get_snapshot_path(height))
                            .ok()?
                            .get_length(),
                    })
                };
                encode(
                    &self
                        .directory
                        .list_snapshot_heights()?
                        .into_iter()
                        .filter_map(build_offer)
                        .take(MAX_OFFERS_PER_PEER)
                        .collect::<Vec<_>>(),
                )
            }
        }))
    }

    /// The history and the log each have a copy, and the blocks below a header cannot be linked without it.
    fn read_header(&self, height: u64) -> Option<BlockHeader> {
        self.store.find_summary(height).map(|summary| summary.header).or_else(|| {
            let bytes = self.store.read_proposal(height).ok()??;
            Some(*Proposal::decode(&self.directory.get_chain_id(), bytes).ok()?.block.get_header())
        })
    }

    fn read_batch(&self, heights: Range<u64>) -> anyhow::Result<BlockBatch> {
        let (mut blocks, mut byte_count, mut resume_height) = (Vec::new(), 0, None);
        for height in heights.clone().take(MAX_BATCH_BLOCKS) {
            let StoredBlock { block, result, receipts, confirmation } = match self.store.read_block(height) {
                Ok(Some(stored)) => stored,
                Ok(None) => break,
                Err(error) => {
                    resume_height = Some(match error {
                        StorageError::HistoryUnavailable { last_height, .. } => last_height + 1,
                        _ => height + 1,
                    });
                    break;
                }
            };
            let (payload, receipts) = (block.get_payload().to_vec(), receipts.as_bytes().to_vec());
            byte_count += payload.len() + receipts.len();
            blocks.push(BatchBlock {
                summary: BlockSummary { header: *block.get_header(), result },
                payload,
                receipts,
                confirmation,
            });
            if byte_count >= TARGET_BATCH_BYTES {
                break;
            }
        }
        // The blocks just below a gap or damage may have no covering confirmation.
        while let Some(last) = blocks.last() {
            let height = last.summary.header.height;
            match self.store.read_confirmation_proof(height) {
                Ok(Some(ConfirmationProof { results, confirmation })) => {
                    return Ok(BlockBatch::Blocks { blocks, results, confirmation });
                }
                Ok(None) => {}
                Err(_) => resume_height = resume_height.or(Some(height + 1)),
            }
            blocks.pop();
        }
        // Without this height, the client would skip the intact blocks above the damage too.
        let next_height = resume_height
            .with_context(|| format!("block {} is not readable with a confirmation", heights.start))?;
        Ok(match self.store.get_health().is_complete() {
            true => BlockBatch::Gap { next_height },
            false => BlockBatch::GapWhileRepairing { next_height },
        })
    }
}
