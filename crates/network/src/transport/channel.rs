//! The channels that share a connection.
//!
//! A socket write costs more than its bytes, so heartbeats and rebroadcasts share the write of the lane's next batch.

use mesa_types::block::MAX_BLOCK_BYTES;

const MIB: usize = 1 << 20;

/// A stream of frames to one peer, in descending priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Channel {
    /// ACKs, votes, timeouts and certificates.
    Consensus = 0,
    /// Proposals and their shards.
    Shard = 1,
    /// Requests for blocks, and the replies.
    Repair = 2,
    /// Transactions for upcoming leaders.
    Transaction = 3,
    /// Snapshots and history.
    Sync = 4,
}

impl Channel {
    /// The number of channels.
    pub const COUNT: usize = 5;
    /// Every channel, in descending priority.
    pub const ALL: [Self; Self::COUNT] =
        [Self::Consensus, Self::Shard, Self::Repair, Self::Transaction, Self::Sync];

    /// Returns the maximum frame length. A longer frame is not sent, and receiving one closes the connection.
    pub const fn get_frame_limit(self) -> usize {
        match self {
            Self::Consensus | Self::Transaction => MIB,
            Self::Shard => MAX_BLOCK_BYTES + MIB,
            Self::Repair | Self::Sync => 8 * MIB,
        }
    }

    /// Returns the maximum bytes queued for one peer. Beyond it, the oldest frames are dropped.
    pub const fn get_queue_limit(self) -> usize {
        match self {
            Self::Consensus => 2 * MIB,
            Self::Transaction => 8 * MIB,
            Self::Shard | Self::Repair | Self::Sync => 16 * MIB,
        }
    }
}
