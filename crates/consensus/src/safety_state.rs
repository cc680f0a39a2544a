//! The state that must be on disk before a signed message is sent (R1).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_types::{BlockId, ChainId, Hash, Slot};

use crate::lockout::Tower;
use crate::message::{DecodeError, FORMAT_VERSION, strip_version};
use crate::statement::{Ack, BlockCertificate, TimeoutCertificate, encode};
use crate::window::{Window, get_last_slot, get_window};

/// Why a validator stopped signing (H1).
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum HaltReason {
    #[error("the executor and the auditor disagree on block {block_id}; the tie-break is running")]
    ExecutorMismatch { block_id: BlockId },
    #[error("the tie-break did not settle block {block_id}; restart on a corrected build")]
    TieBreakFailed { block_id: BlockId },
    #[error("more than 1/3 of stake voted for another result of block {block_id}, expected {local_hash}")]
    ResultDisputed { block_id: BlockId, local_hash: Hash },
    #[error("executing block {block_id} again gave {actual}, expected {expected}")]
    ResultChanged { block_id: BlockId, expected: Hash, actual: Hash },
    #[error("certified block {block_id} conflicts with confirmed block {confirmed_id}")]
    ConflictingCertificate { block_id: BlockId, confirmed_id: BlockId },
    #[error("{description}")]
    Local { description: String },
    #[error(
        "the network has certified a block of rules version {certified}, and this build supports up to version {supported}; restart on a newer build"
    )]
    UnsupportedRulesVersion { certified: u8, supported: u8 },
    /// Only an earlier release stores it. The validator answers no peer, which could adopt that certificate.
    #[error(
        "the certificate of slot {slot} is on a chain that the other validators have abandoned; empty the data directory"
    )]
    AbandonedCertificate { slot: Slot },
}

impl HaltReason {
    /// Returns the block whose correct execution ends this halt without an operator.
    pub fn get_replayable_block(&self) -> Option<BlockId> {
        match self {
            Self::ExecutorMismatch { block_id } | Self::TieBreakFailed { block_id } => Some(*block_id),
            _ => None,
        }
    }
}

/// Everything that constrains what a validator may sign.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SafetyState {
    pub(crate) last_acked: Ack,
    pub(crate) highest_certificate: Arc<BlockCertificate>,
    pub(crate) highest_timeout_certificate: Option<Arc<TimeoutCertificate>>,
    pub(crate) last_timeout_window: Window,
    /// An upper bound on the last proposed slot. A leader reserves its window in advance, so that no proposal
    /// waits for an fsync; after a restart it forfeits the reserved slots (P1).
    pub(crate) reserved_slot: Slot,
    pub(crate) tower: Tower,
    /// No ACK, VOTE or proposal is signed at or below this window (R3).
    pub(crate) fence: Window,
    pub(crate) unused_acks: UnusedAcks,
    pub(crate) is_recovering: bool,
    pub(crate) halt: Option<HaltReason>,
    /// The last confirmed and finalized heights that were reported before the halt. A restart replays up to them.
    pub(crate) halt_confirmed_height: u64,
    pub(crate) halt_finalized_height: u64,
}

impl SafetyState {
    /// Builds the state of a validator that has never signed. Only a genesis command may store it (R2).
    pub fn for_genesis(chain_id: &ChainId) -> Self {
        let block_id = BlockId(chain_id.0);
        Self {
            last_acked: Ack { slot: Slot::GENESIS, block_id },
            highest_certificate: Arc::new(BlockCertificate::Genesis(block_id)),
            highest_timeout_certificate: None,
            last_timeout_window: 0,
            reserved_slot: Slot::GENESIS,
            tower: Tower::default(),
            fence: 0,
            unused_acks: UnusedAcks,
            is_recovering: false,
            halt: None,
            halt_confirmed_height: 0,
            halt_finalized_height: 0,
        }
    }

    /// Encodes the state. The log supplies the checksum.
    pub fn encode(&self) -> Vec<u8> {
        encode(&(FORMAT_VERSION, self))
    }

    /// Decodes the output of [`SafetyState::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        Ok(borsh::from_slice(strip_version(bytes, FORMAT_VERSION)?)?)
    }

    /// Returns the recorded halt.
    pub fn get_halt(&self) -> Option<&HaltReason> {
        self.halt.as_ref()
    }

    /// Returns the slot of the highest block certificate.
    pub fn get_certified_slot(&self) -> Slot {
        self.highest_certificate.get_slot()
    }

    /// Whether the state only marks a recovery (R3), and may omit signed messages.
    pub fn is_recovering(&self) -> bool {
        self.is_recovering
    }

    /// Whether an earlier release's `mesa recover apply` has set the fence, and no ACK or certificate has passed it.
    /// Such a state may omit signed messages, so no core may start from it.
    pub fn is_restart_pending(&self) -> bool {
        !self.is_recovering
            && self.last_acked.block_id == BlockId::ZERO
            && get_window(self.get_certified_slot()) <= self.fence
    }

    /// Ends a halt on an operator's decision (H1).
    pub fn clear_halt(&mut self) {
        self.halt = None;
    }

    /// Returns the highest window for which the state holds an entry proof (W1).
    pub fn get_window(&self) -> Window {
        let after_timeout = self.highest_timeout_certificate.as_ref().map_or(0, |proof| proof.window + 1);
        self.highest_certificate.get_proven_window().max(after_timeout)
    }

    /// Returns the timeout certificate if the highest block certificate does not prove the window.
    pub(crate) fn get_entry_timeout_certificate(&self) -> Option<&Arc<TimeoutCertificate>> {
        let proven_window = self.highest_certificate.get_proven_window();
        self.highest_timeout_certificate.as_ref().filter(|proof| proof.window >= proven_window)
    }

    /// Forbids ACKs and proposals up to `fence`.
    pub(crate) fn raise_fence(&mut self, fence: Window) {
        self.fence = self.fence.max(fence);
        let slot = get_last_slot(self.fence);
        self.reserved_slot = self.reserved_slot.max(slot);
        if self.last_acked.slot < slot {
            self.last_acked = Ack { slot, block_id: BlockId::ZERO };
        }
    }
}

/// A list of ACKs with a one-byte count in the encoding. It is written empty, and skipped when read.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct UnusedAcks;

impl BorshSerialize for UnusedAcks {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        0u8.serialize(writer)
    }
}

impl BorshDeserialize for UnusedAcks {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        for _ in 0..u8::deserialize_reader(reader)? {
            Ack::deserialize_reader(reader)?;
        }
        Ok(Self)
    }
}
