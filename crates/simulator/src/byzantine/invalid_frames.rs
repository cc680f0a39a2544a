//! Misbehavior below the core: in frames, shard headers and the overlay's aggregates.

use bytes::Bytes;
use mesa_network::Channel;
use rand::Rng;

use super::{Behavior, Context, read_shard_leader};

/// The offset of the Merkle root in a shard frame.
const ROOT_OFFSET: usize = 19;
/// Enough to keep an I/O thread busy for a whole slot if each were verified.
const FORGED_HEADERS_PER_SHARD: usize = 200;

/// Replaces one byte of each frame.
pub(super) struct CorruptedFrames;

impl Behavior for CorruptedFrames {
    fn rewrite_frame(&mut self, context: &mut Context, _channel: Channel, frame: Bytes) -> Vec<Bytes> {
        let mut bytes = frame.to_vec();
        bytes[context.random.random_range(0..frame.len())] = context.random.random();
        vec![bytes.into()]
    }
}

/// Adds copies of each shard whose header has another root, and so an invalid signature.
pub(super) struct InvalidShardHeaders;

impl Behavior for InvalidShardHeaders {
    fn rewrite_frame(&mut self, _context: &mut Context, channel: Channel, frame: Bytes) -> Vec<Bytes> {
        if read_shard_leader(channel, &frame).is_none() {
            return vec![frame];
        }
        let mut forged = frame.to_vec();
        forged[ROOT_OFFSET] ^= 1;
        std::iter::once(frame).chain(std::iter::repeat_n(forged.into(), FORGED_HEADERS_PER_SHARD)).collect()
    }
}

/// Makes every share and every sum invalid, also those that it aggregates for its row of the overlay.
pub(super) struct ForgingSigner;

impl Behavior for ForgingSigner {
    fn is_forging_signer(&self) -> bool {
        true
    }
}
