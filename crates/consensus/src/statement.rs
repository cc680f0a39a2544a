//! The statements that validators sign, and the certificates that quorums of them form.

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_crypto::SignatureShare;
use mesa_types::{
    BlockId, ChainId, Confirmation, Hash, QuorumSignature, SigningDomain, Slot, ValidatorId, Vote,
};

use crate::window::{Window, get_next_slot, get_window};

/// A value that validators sign. All honest signatures of one statement cover the same digest, so they aggregate.
pub trait Statement: Copy + Ord + BorshSerialize {
    /// The message type that the signature covers.
    const DOMAIN: SigningDomain;

    /// Returns the slot or window that the statement is about.
    fn get_position(&self) -> u64;

    /// Returns the window whose validator set signs the statement (C2).
    fn get_window(&self) -> Window {
        get_window(Slot(self.get_position()))
    }

    /// Computes the signed digest.
    fn compute_digest(&self, chain_id: &ChainId) -> [u8; 32] {
        chain_id.hash_keyed(&encode(self))
    }
}

pub(crate) fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to a Vec cannot fail")
}

/// "I stored this block and its ancestors durably."
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Ack {
    /// The block's slot.
    pub slot: Slot,
    /// The block.
    pub block_id: BlockId,
}

/// "I abandon `window`, and my highest block certificate is at `high_slot`."
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Timeout {
    /// The abandoned window.
    pub window: Window,
    /// The slot of the signer's highest block certificate.
    pub high_slot: Slot,
}

/// "My two executors disagree on this block."
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Veto {
    /// The block's slot.
    pub slot: Slot,
    /// The block.
    pub block_id: BlockId,
    /// The `result_hash` that the signer's auditor computed.
    pub auditor_result_hash: Hash,
}

impl Statement for Ack {
    const DOMAIN: SigningDomain = SigningDomain::Ack;

    fn get_position(&self) -> u64 {
        self.slot.0
    }
}

impl Statement for Timeout {
    const DOMAIN: SigningDomain = SigningDomain::Timeout;

    fn get_position(&self) -> u64 {
        self.window
    }

    fn get_window(&self) -> Window {
        self.window
    }
}

impl Statement for Veto {
    const DOMAIN: SigningDomain = SigningDomain::Veto;

    fn get_position(&self) -> u64 {
        self.slot.0
    }
}

impl Statement for Vote {
    const DOMAIN: SigningDomain = SigningDomain::Vote;

    fn get_position(&self) -> u64 {
        self.slot.0
    }

    fn compute_digest(&self, chain_id: &ChainId) -> [u8; 32] {
        Vote::compute_digest(self, chain_id)
    }
}

/// Signatures of one statement that need not reach a quorum.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum PartialSignature {
    /// One validator's signature. The core sends only this form.
    Share(ValidatorId, SignatureShare),
    /// Signatures that a relay combined.
    Aggregate(QuorumSignature),
}

impl PartialSignature {
    /// Iterates over the validators that claim to have signed.
    pub fn iter_signers(&self) -> impl Iterator<Item = ValidatorId> + '_ {
        let (signer, aggregate) = match self {
            Self::Share(signer, _) => (Some(*signer), None),
            Self::Aggregate(aggregate) => (None, Some(aggregate)),
        };
        signer.into_iter().chain(aggregate.into_iter().flat_map(|aggregate| aggregate.signers.iter()))
    }

    /// Whether this is the single share of `validator`.
    pub fn is_share_of(&self, validator: ValidatorId) -> bool {
        matches!(self, Self::Share(signer, _) if *signer == validator)
    }
}

/// A statement with unverified signatures.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Signed<S> {
    /// What was signed.
    pub statement: S,
    /// Who signed it.
    pub signature: PartialSignature,
}

/// Proof that a quorum acked a block.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum BlockCertificate {
    /// The genesis block counts as certified.
    Genesis(BlockId),
    /// A quorum of ACKs.
    Acks(Ack, QuorumSignature),
    /// A quorum of votes. By V1 an honest voter held the quorum of ACKs.
    Votes(Confirmation),
}

impl BlockCertificate {
    /// Returns the certified block's slot.
    pub fn get_slot(&self) -> Slot {
        match self {
            Self::Genesis(_) => Slot::GENESIS,
            Self::Acks(ack, _) => ack.slot,
            Self::Votes(confirmation) => confirmation.vote.slot,
        }
    }

    /// Returns the certified block's id.
    pub fn get_block_id(&self) -> BlockId {
        match self {
            Self::Genesis(block_id) => *block_id,
            Self::Acks(ack, _) => ack.block_id,
            Self::Votes(confirmation) => confirmation.vote.block_id,
        }
    }

    /// Returns the highest window for which this certificate is an entry proof (W1).
    pub fn get_proven_window(&self) -> Window {
        get_window(get_next_slot(self.get_slot()))
    }
}

/// Proof that a quorum abandoned a window.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct TimeoutCertificate {
    /// The abandoned window.
    pub window: Window,
    /// One aggregate per distinct `high_slot`.
    pub groups: Vec<(Slot, QuorumSignature)>,
    /// A block certificate at or above every `high_slot`.
    pub certificate: BlockCertificate,
}

impl TimeoutCertificate {
    /// Returns the highest `high_slot`, which the parent in a switch proof must reach (A3).
    pub fn get_high_slot(&self) -> Slot {
        self.groups.iter().map(|(high_slot, _)| *high_slot).max().unwrap_or(Slot::GENESIS)
    }
}
