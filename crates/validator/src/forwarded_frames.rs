//! Holds forwarded transaction batches between the network threads and the mempool thread.

use bytes::Bytes;
use mesa_types::ValidatorId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// One origin's limits. A frame beyond them is dropped, and its origin sends it again for the next window.
const MAX_FRAMES_PER_ORIGIN: usize = 256;
const MAX_BYTES_PER_ORIGIN: usize = 16 << 20;

#[derive(Default)]
struct OriginFrames {
    frames: Vec<Bytes>,
    byte_count: usize,
}

/// Adding a frame wakes no thread: the mempool thread collects them before it packs a block.
#[derive(Default)]
pub(crate) struct ForwardedFrames(Mutex<FxHashMap<ValidatorId, OriginFrames>>);

impl ForwardedFrames {
    pub fn push_frame(&self, origin: ValidatorId, frame: Bytes) {
        let mut origins = self.0.lock();
        let queue = origins.entry(origin).or_default();
        if queue.frames.len() < MAX_FRAMES_PER_ORIGIN && queue.byte_count < MAX_BYTES_PER_ORIGIN {
            queue.byte_count += frame.len();
            queue.frames.push(frame);
        }
    }

    pub fn take_frames(&self) -> impl Iterator<Item = (ValidatorId, Bytes)> + use<> {
        let origins = std::mem::take(&mut *self.0.lock());
        origins
            .into_iter()
            .flat_map(|(origin, queue)| queue.frames.into_iter().map(move |frame| (origin, frame)))
    }
}
