//! Packets and the links that delay, duplicate and lose them.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use mesa_consensus::{Message, Proposal};
use rand::Rng;

use crate::Random;
use crate::scenario::LinkQuality;

/// What one process sends to another.
#[derive(Clone)]
pub(crate) enum Packet {
    Messages(Rc<Vec<Message>>),
    Proposal(Rc<Proposal>),
    /// A frame between two overlays.
    Frame(Bytes),
    /// A frame between two mempools.
    Transactions(Bytes),
}

pub(crate) struct Network {
    pub quality: LinkQuality,
    /// The processes that are cut off, and whether they still receive.
    pub partition: Option<(Vec<usize>, bool)>,
}

impl Network {
    /// Returns the delay of each copy of a packet that arrives.
    pub fn draw_delays(&self, random: &mut Random, from: usize, to: usize) -> [Option<Duration>; 2] {
        let LinkQuality { delay, jitter, loss, duplication } = self.quality;
        let is_cut = self.partition.as_ref().is_some_and(|(group, is_one_way)| {
            group.contains(&from) != group.contains(&to) && (group.contains(&from) || !is_one_way)
        });
        if is_cut || (loss > 0.0 && random.random_bool(loss)) {
            return [None; 2];
        }
        let is_duplicated = duplication > 0.0 && random.random_bool(duplication);
        [true, is_duplicated].map(|arrives| arrives.then(|| delay + draw_duration(random, jitter)))
    }
}

/// Returns a uniformly distributed duration up to `maximum`.
pub(crate) fn draw_duration(random: &mut Random, maximum: Duration) -> Duration {
    Duration::from_nanos(random.random_range(0..=maximum.as_nanos() as u64))
}
