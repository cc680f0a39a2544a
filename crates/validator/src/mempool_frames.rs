//! Holds peers' frames between the network threads and the mempool thread.

use bytes::Bytes;
use mesa_types::ValidatorId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// One peer's limits. A frame beyond them is dropped.
const MAX_FRAMES_PER_PEER: usize = 512;
const MAX_BYTES_PER_PEER: usize = 16 << 20;

#[derive(Default)]
struct PeerFrames {
    frames: Vec<Bytes>,
    byte_count: usize,
}

/// Adding a frame wakes no thread.
#[derive(Default)]
pub(crate) struct FrameQueue(Mutex<FxHashMap<ValidatorId, PeerFrames>>);

impl FrameQueue {
    pub fn push_frame(&self, peer: ValidatorId, frame: Bytes) {
        let mut peers = self.0.lock();
        let queue = peers.entry(peer).or_default();
        if queue.frames.len() < MAX_FRAMES_PER_PEER && queue.byte_count < MAX_BYTES_PER_PEER {
            queue.byte_count += frame.len();
            queue.frames.push(frame);
        }
    }

    pub fn take_frames(&self) -> impl Iterator<Item = (ValidatorId, Bytes)> + use<> {
        let peers = std::mem::take(&mut *self.0.lock());
        peers.into_iter().flat_map(|(peer, queue)| queue.frames.into_iter().map(move |frame| (peer, frame)))
    }
}
