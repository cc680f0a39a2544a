//! One validator's view of its neighbors, and the frames that wait for them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_network::Channel;
use mesa_types::ValidatorId;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use crate::wire::{FRAME_VERSION, Item, encode};
use crate::{Action, Grid};

/// A frame is closed at this length, which keeps it within its channel's limit.
const FRAME_TARGET_BYTES: usize = 256 << 10;

type FrameMap = BTreeMap<(Channel, ValidatorId), Vec<u8>>;

/// Packs items into one frame per peer and channel.
pub struct Links {
    pub row_peers: Arc<[ValidatorId]>,
    pub column_peers: Arc<[ValidatorId]>,
    pub is_connected: Box<dyn Fn(ValidatorId) -> bool + Send>,
    pub random: SmallRng,
    open_frames: FrameMap,
    deferred_frames: FrameMap,
    deferred_until: Option<Duration>,
    closed_frames: VecDeque<(Channel, ValidatorId, Bytes)>,
}

impl Links {
    pub fn new(
        grid: &Grid,
        own_id: ValidatorId,
        seed: u64,
        is_connected: Box<dyn Fn(ValidatorId) -> bool + Send>,
    ) -> Self {
        Self {
            row_peers: grid.list_row_peers(own_id).into(),
            column_peers: grid.list_column_peers(own_id).into(),
            is_connected,
            random: SmallRng::seed_from_u64(seed),
            open_frames: FrameMap::new(),
            deferred_frames: FrameMap::new(),
            deferred_until: None,
            closed_frames: VecDeque::new(),
        }
    }

    /// Whether no neighbor is connected.
    pub fn is_isolated(&self) -> bool {
        !self.row_peers.iter().chain(self.column_peers.iter()).any(|peer| (self.is_connected)(*peer))
    }

    /// Returns a random one of the connected `candidates`.
    pub fn choose_connected(
        &mut self,
        candidates: impl IntoIterator<Item = ValidatorId>,
    ) -> Option<ValidatorId> {
        candidates.into_iter().filter(|peer| (self.is_connected)(*peer)).choose(&mut self.random)
    }

    /// Returns a random connected neighbor that `is_eligible` accepts.
    pub fn choose_neighbor(&mut self, is_eligible: impl Fn(&ValidatorId) -> bool) -> Option<ValidatorId> {
        let (row_peers, column_peers) = (self.row_peers.clone(), self.column_peers.clone());
        self.choose_connected(row_peers.iter().chain(column_peers.iter()).copied().filter(is_eligible))
    }

    /// Queues `item` for `peers`. Items of the shard channel are large, so each is a frame that all peers share.
    pub fn send_item(&mut self, peers: &[ValidatorId], channel: Channel, item: &Item) {
        if channel == Channel::Shard {
            let frame = Bytes::from(encode(&(FRAME_VERSION, item)));
            self.closed_frames.extend(peers.iter().map(|peer| (channel, *peer, frame.clone())));
        } else {
            let bytes = encode(item);
            peers.iter().for_each(|peer| self.append_item(false, channel, *peer, &bytes));
        }
    }

    /// Queues `item` to leave by `deadline`, so that other items can share its frame.
    pub fn defer_item(&mut self, peer: ValidatorId, channel: Channel, item: &Item, deadline: Duration) {
        self.deferred_until.get_or_insert(deadline);
        self.append_item(true, channel, peer, &encode(item));
    }

    fn append_item(&mut self, is_deferred: bool, channel: Channel, peer: ValidatorId, bytes: &[u8]) {
        let frames = if is_deferred { &mut self.deferred_frames } else { &mut self.open_frames };
        let frame = frames.entry((channel, peer)).or_insert_with(|| vec![FRAME_VERSION]);
        if frame.len() > 1 && frame.len() + bytes.len() > FRAME_TARGET_BYTES {
            self.closed_frames.push_back((
                channel,
                peer,
                std::mem::replace(frame, vec![FRAME_VERSION]).into(),
            ));
        }
        frame.extend_from_slice(bytes);
    }

    /// Releases the deferred frames if they are due, and otherwise returns when they are.
    pub fn advance_queues(&mut self, now: Duration) -> Option<Duration> {
        if self.deferred_until.take_if(|deadline| *deadline <= now).is_some() {
            let frames = std::mem::take(&mut self.deferred_frames).into_iter();
            self.closed_frames.extend(frames.map(|((channel, peer), frame)| (channel, peer, frame.into())));
        }
        self.deferred_until
    }

    pub fn poll_frame(&mut self) -> Option<Action> {
        let close_frame =
            || self.open_frames.pop_first().map(|((channel, peer), frame)| (channel, peer, frame.into()));
        self.closed_frames.pop_front().or_else(close_frame).map(|(channel, to, frame)| Action::Send {
            to,
            channel,
            frame,
        })
    }
}
