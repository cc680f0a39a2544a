//! Relays that mishandle the envelopes of other validators, and send their own reports correctly.

use std::time::Duration;

use bytes::Bytes;
use mesa_network::forwarding::read_envelope_origin;
use mesa_types::ValidatorId;
use rand::Rng;

use super::{Behavior, Context};
use crate::from_millis;

/// The last copy follows after 2.4 s, when its sequence number has left the window.
const REPLAY_COUNT: u64 = 8;

/// What a faulty relay does with each copy that it should pass on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RelayFault {
    /// Drops this percentage.
    Drop(u32),
    /// Drops those for the validators with an odd id.
    DropOdd,
    /// Delays it by this many milliseconds.
    Delay(u64),
    /// Replaces one of its last 64 bytes, which in a batch is a part of a signature.
    Forge,
    /// Passes it on, and repeats it at increasing intervals.
    Replay,
}

impl RelayFault {
    /// One of each kind.
    pub const ALL: [Self; 7] = [
        Self::Drop(100),
        Self::Drop(10),
        Self::DropOdd,
        Self::Delay(20),
        Self::Delay(80),
        Self::Forge,
        Self::Replay,
    ];
}

impl Behavior for RelayFault {
    fn rewrite_relayed_envelope(
        &mut self,
        context: &mut Context,
        to: ValidatorId,
        frame: &Bytes,
    ) -> Option<Vec<(Duration, Bytes)>> {
        read_envelope_origin(frame).filter(|origin| *origin != context.authenticator.validator)?;
        context.report.mishandled_envelope_count += 1;
        let copy_after = |delay_ms| (from_millis(delay_ms), frame.clone());
        Some(match *self {
            Self::Drop(percent) => {
                Vec::from_iter((!context.random.random_ratio(percent, 100)).then(|| copy_after(0)))
            }
            Self::DropOdd => Vec::from_iter(to.0.is_multiple_of(2).then(|| copy_after(0))),
            Self::Delay(delay_ms) => vec![copy_after(delay_ms)],
            Self::Forge => {
                let mut bytes = frame.to_vec();
                bytes[frame.len().saturating_sub(context.random.random_range(1..=64))] ^= 1;
                vec![(Duration::ZERO, bytes.into())]
            }
            Self::Replay => (0..REPLAY_COUNT).map(|index| copy_after(index.pow(4))).collect(),
        })
    }
}
