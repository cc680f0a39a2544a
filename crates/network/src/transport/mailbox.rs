//! How other threads pass work to an I/O thread, with at most one wake-up per batch.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use mesa_types::ValidatorId;
use parking_lot::Mutex;

use super::Channel;
use super::connection::Connection;
use super::framing::FRAME_OVERHEAD_BYTES;
use crate::forwarding::PeerFrame;

/// The token of the wake-up event.
pub const WAKE_TOKEN: mio::Token = mio::Token(usize::MAX);
/// Bounds each channel's frames while the I/O thread is stalled.
const CHANNEL_LIMIT_BYTES: usize = 128 << 20;

/// Frames for several peers, of which each I/O thread serves its own.
#[derive(Default)]
pub struct Broadcast {
    /// For every neighbor other than `last_peers`.
    pub frames: Vec<(Channel, Bytes)>,
    pub last_peers: Vec<ValidatorId>,
    pub addressed_frames: Vec<PeerFrame>,
    /// The I/O thread that releases the last reference sends these.
    pub last_frames: Vec<PeerFrame>,
}

/// A request to an I/O thread.
pub enum Command {
    /// Queues a frame for one peer.
    Send { peer: ValidatorId, channel: Channel, frame: Bytes },
    /// Queues frames for the thread's peers.
    Broadcast(Arc<Broadcast>),
    /// Takes over an authenticated connection.
    Adopt { peer: ValidatorId, connection: Box<Connection> },
    /// Reports that a requested dial failed.
    EndDial(ValidatorId),
    /// Reports that the peer table has changed.
    ApplyPeerTable,
    /// Ends the thread.
    Stop,
}

#[derive(Default)]
struct MailboxState {
    commands: Vec<Command>,
    byte_counts: [usize; Channel::COUNT],
    is_reader_blocked: bool,
}

impl MailboxState {
    fn try_charge_frame(&mut self, channel: Channel, frame: &Bytes) -> bool {
        let byte_count = &mut self.byte_counts[channel as usize];
        let is_within_limit = *byte_count <= CHANNEL_LIMIT_BYTES;
        *byte_count += if is_within_limit { frame.len() + FRAME_OVERHEAD_BYTES } else { 0 };
        is_within_limit
    }
}

/// The commands for one I/O thread.
pub struct Mailbox {
    contents: Mutex<MailboxState>,
    waker: mio::Waker,
}

impl Mailbox {
    /// Builds the mailbox of the thread that waits on `poll`.
    pub fn new(poll: &mio::Poll) -> io::Result<Self> {
        Ok(Self { contents: Mutex::default(), waker: mio::Waker::new(poll.registry(), WAKE_TOKEN)? })
    }

    /// Appends `command` and returns true, unless it has a frame beyond the limit.
    pub fn post_command(&self, command: Command) -> bool {
        let mut contents = self.contents.lock();
        let is_within_limit = match &command {
            Command::Send { channel, frame, .. } => contents.try_charge_frame(*channel, frame),
            Command::Broadcast(broadcast) => {
                broadcast.frames.iter().all(|(channel, frame)| contents.try_charge_frame(*channel, frame))
                    && (broadcast.addressed_frames.iter())
                        .all(|(_, channel, frame)| contents.try_charge_frame(*channel, frame))
            }
            _ => true,
        };
        if !is_within_limit {
            return false;
        }
        contents.commands.push(command);
        let is_reader_blocked = std::mem::take(&mut contents.is_reader_blocked);
        drop(contents);
        if is_reader_blocked && let Err(error) = self.waker.wake() {
            tracing::error!(%error, "waking an I/O thread failed");
        }
        true
    }

    /// Moves all commands into the empty vector `commands`.
    pub fn take_commands(&self, commands: &mut Vec<Command>) {
        let mut contents = self.contents.lock();
        std::mem::swap(&mut contents.commands, commands);
        contents.byte_counts = [0; Channel::COUNT];
    }

    /// Returns whether the reader may block. If so, the next command wakes it.
    pub fn request_wake_up(&self) -> bool {
        let mut contents = self.contents.lock();
        contents.is_reader_blocked = contents.commands.is_empty();
        contents.is_reader_blocked
    }

    /// Records that the reader is running, so that commands need no wake-up.
    pub fn cancel_wake_up(&self) {
        self.contents.lock().is_reader_blocked = false;
    }
}
