//! The byte stream inside TLS: prioritized queues of frames on one side, reassembly on the other.
//!
//! ```text
//! fragment  = channel:u8 || remaining:u32 || the next min(remaining, 16,384) bytes of the frame
//! heartbeat = 0xFF || 0:u32
//! ```
//!
//! Fragments of different channels interleave, so an urgent frame never waits for a whole bulk frame.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};

use super::Channel;

const HEADER_BYTES: usize = 5;
const FRAGMENT_BYTES: usize = 16_384;
/// Keeps a connection alive.
pub const HEARTBEAT: [u8; HEADER_BYTES] = [0xFF, 0, 0, 0, 0];
/// What a queued frame counts for beyond its length, so that a byte limit also bounds tiny frames.
pub const FRAME_OVERHEAD_BYTES: usize = 64;

#[derive(Default)]
struct ChannelQueue {
    /// The unsent part of a frame whose first fragment has been taken. It is never dropped.
    started_frame: Option<Bytes>,
    frames: VecDeque<Bytes>,
    byte_count: usize,
}

impl ChannelQueue {
    fn pop_frame(&mut self) -> Option<Bytes> {
        self.frames.pop_front().inspect(|frame| self.byte_count -= frame.len() + FRAME_OVERHEAD_BYTES)
    }
}

/// The frames that wait for one connection.
#[derive(Default)]
pub struct SendQueue([ChannelQueue; Channel::COUNT]);

impl SendQueue {
    /// Appends `frame` and returns how many older frames were dropped to stay within the queue limit.
    pub fn push(&mut self, channel: Channel, frame: Bytes) -> u64 {
        let queue = &mut self.0[channel as usize];
        queue.byte_count += frame.len() + FRAME_OVERHEAD_BYTES;
        queue.frames.push_back(frame);
        let mut dropped_count = 0;
        while queue.byte_count > channel.get_queue_limit() {
            queue.pop_frame();
            dropped_count += 1;
        }
        dropped_count
    }

    /// Returns the number of frames that have not been wholly taken.
    pub fn count_frames(&self) -> usize {
        self.0.iter().map(|queue| queue.frames.len() + usize::from(queue.started_frame.is_some())).sum()
    }

    /// Appends fragments to `batch` in priority order until it has at least `batch_limit` bytes.
    pub fn take_fragments(&mut self, batch: &mut Vec<u8>, batch_limit: usize) {
        for (channel_index, queue) in self.0.iter_mut().enumerate() {
            while batch.len() < batch_limit {
                let Some(mut frame) = queue.started_frame.take().or_else(|| queue.pop_frame()) else { break };
                let length = frame.len().min(FRAGMENT_BYTES);
                batch.push(channel_index as u8);
                batch.extend_from_slice(&(frame.len() as u32).to_le_bytes());
                batch.extend_from_slice(&frame[..length]);
                frame.advance(length);
                queue.started_frame = (!frame.is_empty()).then_some(frame);
            }
        }
    }
}

/// A peer broke the framing rules.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FramingError {
    #[error("channel is {0}, expected 0 to 4")]
    UnknownChannel(u8),
    #[error("{channel:?} frame has {actual} bytes, expected at most {}", channel.get_frame_limit())]
    FrameTooLong { channel: Channel, actual: usize },
    #[error("{channel:?} fragment announces {actual} remaining bytes, expected {expected}")]
    RemainingLength { channel: Channel, expected: usize, actual: usize },
}

#[derive(Default)]
struct PartialFrame {
    bytes: Vec<u8>,
    missing_byte_count: usize,
}

/// Turns the byte stream back into frames.
#[derive(Default)]
pub struct Reassembler {
    header: [u8; HEADER_BYTES],
    header_length: usize,
    /// The channel of the current fragment and the number of its bytes that have not arrived.
    fragment: Option<(Channel, usize)>,
    frames: [PartialFrame; Channel::COUNT],
}

impl Reassembler {
    /// Consumes `input` and passes each completed frame to `deliver`.
    pub fn consume_bytes(
        &mut self,
        mut input: &[u8],
        deliver: &mut impl FnMut(Channel, Bytes),
    ) -> Result<(), FramingError> {
        while !input.is_empty() {
            if self.fragment.is_none() {
                let length = input.len().min(HEADER_BYTES - self.header_length);
                input.copy_to_slice(&mut self.header[self.header_length..][..length]);
                self.header_length = (self.header_length + length) % HEADER_BYTES;
                if self.header_length == 0 && self.header != HEARTBEAT {
                    self.start_fragment()?;
                }
            }
            if let Some((channel, missing_byte_count)) = self.fragment {
                let length = input.len().min(missing_byte_count);
                let frame = &mut self.frames[channel as usize];
                frame.bytes.extend_from_slice(&input[..length]);
                frame.missing_byte_count -= length;
                input.advance(length);
                self.fragment =
                    (length < missing_byte_count).then_some((channel, missing_byte_count - length));
                if frame.missing_byte_count == 0 {
                    deliver(channel, std::mem::take(&mut frame.bytes).into());
                }
            }
        }
        Ok(())
    }

    fn start_fragment(&mut self) -> Result<(), FramingError> {
        let [channel_index, length @ ..] = self.header;
        let channel = *Channel::ALL
            .get(usize::from(channel_index))
            .ok_or(FramingError::UnknownChannel(channel_index))?;
        let actual = u32::from_le_bytes(length) as usize;
        let frame = &mut self.frames[channel as usize];
        if frame.missing_byte_count == 0 {
            if actual > channel.get_frame_limit() {
                return Err(FramingError::FrameTooLong { channel, actual });
            }
            *frame = PartialFrame { bytes: Vec::with_capacity(actual), missing_byte_count: actual };
        } else if actual != frame.missing_byte_count {
            return Err(FramingError::RemainingLength {
                channel,
                expected: frame.missing_byte_count,
                actual,
            });
        }
        self.fragment = Some((channel, actual.min(FRAGMENT_BYTES)));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn reassemble_frames(stream: &[u8], read_length: usize) -> Result<Vec<(Channel, Bytes)>, FramingError> {
        let (mut reassembler, mut frames) = (Reassembler::default(), Vec::new());
        for input in stream.chunks(read_length) {
            reassembler.consume_bytes(input, &mut |channel, frame| frames.push((channel, frame)))?;
        }
        Ok(frames)
    }

    #[test]
    fn encoding_matches_fixture() {
        let (mut queue, mut stream) = (SendQueue::default(), Vec::new());
        queue.push(Channel::Sync, Bytes::from_static(b"ab"));
        queue.push(Channel::Consensus, Bytes::from_static(b"c"));
        queue.take_fragments(&mut stream, usize::MAX);
        assert_eq!(hex::encode(stream), "00010000006304020000006162");
    }

    #[test]
    fn consensus_frame_overtakes_started_bulk_frame() {
        let (mut queue, mut stream) = (SendQueue::default(), Vec::new());
        let (bulk, vote) = (Bytes::from(vec![7; 1 << 20]), Bytes::from_static(b"vote"));
        queue.push(Channel::Sync, bulk.clone());
        queue.take_fragments(&mut stream, 1);
        queue.push(Channel::Consensus, vote.clone());
        queue.take_fragments(&mut stream, usize::MAX);
        assert_eq!(
            reassemble_frames(&stream, 999).unwrap(),
            [(Channel::Consensus, vote), (Channel::Sync, bulk)]
        );
    }

    #[test]
    fn full_queue_drops_oldest_unstarted_frames() {
        let (mut queue, mut stream) = (SendQueue::default(), Vec::new());
        queue.push(Channel::Consensus, vec![0; 1_000_000].into());
        queue.take_fragments(&mut stream, 1);
        let dropped_count: u64 =
            (1..=5).map(|tag| queue.push(Channel::Consensus, vec![tag; 1_000_000].into())).sum();
        queue.take_fragments(&mut stream, usize::MAX);
        let tags: Vec<u8> =
            reassemble_frames(&stream, 4096).unwrap().iter().map(|(_, frame)| frame[0]).collect();
        assert_eq!((dropped_count, tags), (3, vec![0, 4, 5]));
    }

    #[test]
    fn invalid_headers_are_errors() {
        assert_eq!(reassemble_frames(&[5, 0, 0, 0, 0], 5), Err(FramingError::UnknownChannel(5)));
        let too_long = FramingError::FrameTooLong { channel: Channel::Consensus, actual: (1 << 20) + 1 };
        assert_eq!(reassemble_frames(&[0, 1, 0, 16, 0], 5), Err(too_long));
        let stream = [&[0, 1, 64, 0, 0][..], &[0; FRAGMENT_BYTES], &[0, 2, 0, 0, 0]].concat();
        let mismatch = FramingError::RemainingLength { channel: Channel::Consensus, expected: 1, actual: 2 };
        assert_eq!(reassemble_frames(&stream, 100), Err(mismatch));
    }

    proptest! {
        #[test]
        fn each_channel_keeps_its_frames_in_order(
            steps in prop::collection::vec((0..Channel::COUNT, prop_oneof![0..3usize, 0..50_000usize], any::<bool>()), 0..20),
            read_length in 1..20_000usize,
        ) {
            let (mut queue, mut stream, mut expected) = (SendQueue::default(), Vec::new(), Vec::new());
            for (tag, (channel_index, length, is_followed_by_write)) in steps.into_iter().enumerate() {
                let frame: Bytes = (0..length).map(|offset| (offset * 7 + tag) as u8).collect();
                expected.push((Channel::ALL[channel_index], frame.clone()));
                queue.push(Channel::ALL[channel_index], frame);
                if is_followed_by_write {
                    let batch_limit = stream.len() + 1;
                    queue.take_fragments(&mut stream, batch_limit);
                    stream.extend(HEARTBEAT);
                }
            }
            queue.take_fragments(&mut stream, usize::MAX);
            let mut actual = reassemble_frames(&stream, read_length).unwrap();
            actual.sort_by_key(|(channel, _)| *channel);
            expected.sort_by_key(|(channel, _)| *channel);
            prop_assert_eq!(actual, expected);
        }
    }
}
