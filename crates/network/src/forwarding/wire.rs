//! The frames of forwarding, format version 1. A build without forwarding discards them as malformed.
//!
//! ```text
//! frame    = marker || 0:u8 || report
//!          | marker || 1:u8 || envelope || the enclosed frames
//! marker   = 0xFF || "ROUTE" || version:u16 (1)
//! ```

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mesa_types::ValidatorId;

use crate::Channel;

const MARKER: [u8; 8] = *b"\xFFROUTE\x01\x00";
/// A lane's batch and the consensus messages that share its write.
pub(super) const MAX_ENCLOSED_FRAMES: usize = 2;
/// The longest header of an envelope that encloses frames.
pub(super) const MAX_HEADER_BYTES: usize = 4 << 10;

/// One process's half of the keys that it shares with one peer.
pub(super) type Secret = [u8; 32];

/// Whether `frame` is a report or an envelope.
pub fn is_forwarding_frame(frame: &[u8]) -> bool {
    frame.starts_with(&MARKER)
}

/// Lists the channels and the lengths of the frames that the envelope `frame` encloses.
pub fn list_enclosed_frames(frame: &Bytes) -> Vec<(Channel, usize)> {
    let Some((Header::Envelope(envelope), body)) = Header::decode_frame(frame) else { return Vec::new() };
    let frames = envelope.content.split_body(body).unwrap_or_default();
    frames.into_iter().map(|(channel, frame)| (channel, frame.len())).collect()
}

/// Returns the validator that claims to have built the envelope `frame`.
pub fn read_envelope_origin(frame: &Bytes) -> Option<ValidatorId> {
    match Header::decode_frame(frame)? {
        (Header::Envelope(envelope), _) => Some(envelope.content.origin),
        (Header::Report(_), _) => None,
    }
}

/// A duration in microseconds, up to 71 minutes.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Microseconds(u32);

impl From<Duration> for Microseconds {
    fn from(duration: Duration) -> Self {
        Self(duration.as_micros().try_into().unwrap_or(u32::MAX))
    }
}

impl From<Microseconds> for Duration {
    fn from(duration: Microseconds) -> Self {
        Self::from_micros(duration.0.into())
    }
}

/// The round trip of a connection that is in use, in milliseconds, or one of the constants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct LinkState(u8);

impl LinkState {
    /// The peer does not answer, or a detour replaces the connection.
    pub const UNUSABLE: Self = Self(255);
    /// A detour replaces the connection, which seems fast again.
    pub const TRIAL_DUE: Self = Self(254);

    pub fn from_round_trip(round_trip: Duration) -> Self {
        Self(round_trip.as_millis().min(u128::from(Self::TRIAL_DUE.0) - 1) as u8)
    }

    pub fn get_round_trip(self) -> Option<Duration> {
        (self.0 < Self::TRIAL_DUE.0).then(|| Duration::from_millis(self.0.into()))
    }
}

/// Answers the latest report of the receiver.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Echo {
    /// The start of that report's secret, which identifies the receiver's process.
    pub secret_prefix: [u8; 8],
    pub send_time_us: u64,
    /// The time from that report's arrival until this one was sent.
    pub age: Microseconds,
}

/// Says that the receiver's envelope `sequence` arrived `age` before this was sent.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Acknowledgement {
    pub sequence: u64,
    pub age: Microseconds,
}

/// Measures one connection, and travels only on it.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Report {
    pub secret: Secret,
    pub send_time_us: u64,
    pub echo: Option<Echo>,
    /// The sender's connection to each validator.
    pub link_states: Vec<LinkState>,
    /// For the envelopes that were not on a detour.
    pub acknowledgements: Vec<Acknowledgement>,
}

/// One receiver of an envelope.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Target {
    pub validator: ValidatorId,
    /// Counts the origin's envelopes for this receiver.
    pub sequence: u64,
    /// The MAC of the sequence number, the content and the enclosed frames.
    pub tag: u128,
}

/// The part of an envelope's header that is equal for all its targets.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Content {
    pub origin: ValidatorId,
    pub relay: ValidatorId,
    /// Whether the origin avoids its connections to the targets, which then acknowledge through `relay`.
    pub is_detour: bool,
    /// For the target's envelopes that took a detour through `relay`.
    pub acknowledgements: Vec<Acknowledgement>,
    /// The channel and the length of each enclosed frame.
    pub parts: Vec<(u8, u32)>,
}

impl Content {
    /// Returns the enclosed frames, unless one of them would be refused on a connection.
    pub fn split_body(&self, mut body: Bytes) -> Option<Vec<(Channel, Bytes)>> {
        (self.parts.len() <= MAX_ENCLOSED_FRAMES).then_some(())?;
        let split_part = |&(index, length): &(u8, u32)| {
            let (channel, length) = (*Channel::ALL.get(usize::from(index))?, length as usize);
            (length <= body.len().min(channel.get_frame_limit())).then(|| (channel, body.split_to(length)))
        };
        self.parts.iter().map(split_part).collect()
    }

    /// Hashes this content and the hash of the enclosed frames.
    pub fn compute_digest(&self, body_hash: &blake3::Hash) -> blake3::Hash {
        blake3::hash(&borsh::to_vec(&(body_hash.as_bytes(), self)).expect("writing to a Vec cannot fail"))
    }
}

/// Frames for several validators. The relay sends the same bytes to each of them.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Envelope {
    pub targets: Vec<Target>,
    pub content: Content,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Header {
    Report(Report),
    Envelope(Envelope),
}

impl Header {
    pub fn encode_frame(&self, enclosed_frames: &[(Channel, Bytes)]) -> Bytes {
        let mut bytes = borsh::to_vec(&(MARKER, self)).expect("writing to a Vec cannot fail");
        bytes.reserve_exact(enclosed_frames.iter().map(|(_, frame)| frame.len()).sum());
        enclosed_frames.iter().for_each(|(_, frame)| bytes.extend_from_slice(frame));
        bytes.into()
    }

    /// Splits `frame` into its header and the enclosed frames. A header is short, so a longer one is malformed.
    pub fn decode_frame(frame: &Bytes) -> Option<(Self, Bytes)> {
        let prefix = &frame[..frame.len().min(MAX_HEADER_BYTES)];
        let mut remainder = prefix.strip_prefix(&MARKER)?;
        let header = Self::deserialize(&mut remainder).ok()?;
        Some((header, frame.slice(prefix.len() - remainder.len()..)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_matches_fixture() {
        let age = Duration::from_micros(3).into();
        let acknowledgements = vec![Acknowledgement { sequence: 2, age }];
        let echo = Some(Echo { secret_prefix: [4; 8], send_time_us: 5, age });
        let report = Report {
            secret: [6; 32],
            send_time_us: 7,
            echo,
            link_states: vec![LinkState(8), LinkState::UNUSABLE],
            acknowledgements,
        };
        let expected = [
            "ff524f555445010000",
            &"06".repeat(32),
            "0700000000000000010404040404040404050000000000000003000000",
            "0200000008ff01000000020000000000000003000000",
        ];
        assert_eq!(hex::encode(Header::Report(report).encode_frame(&[])), expected.concat());

        let content = Content {
            origin: ValidatorId(4),
            relay: ValidatorId(5),
            is_detour: true,
            acknowledgements: Vec::new(),
            parts: vec![(3, 2)],
        };
        let targets = vec![Target { validator: ValidatorId(1), sequence: 2, tag: 3 }];
        let frame = Header::Envelope(Envelope { targets, content })
            .encode_frame(&[(Channel::Transaction, Bytes::from_static(b"ab"))]);
        let expected = [
            "ff524f555445010001",
            "010000000100020000000000000003000000000000000000000000000000",
            "0400050001000000000100000003020000006162",
        ];
        assert_eq!(hex::encode(&frame), expected.concat());
        assert_eq!(list_enclosed_frames(&frame), [(Channel::Transaction, 2)]);
        assert_eq!(list_enclosed_frames(&frame.slice(..frame.len() - 1)), []);
    }
}
