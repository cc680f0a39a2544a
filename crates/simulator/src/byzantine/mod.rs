//! Byzantine validators. Each runs the real core, with fault switches or with a filter on what it sends.

mod double_signing;
mod flooding;
mod forged_signatures;
mod invalid_blocks;
mod lying_replies;
mod selective_certificates;
mod split_proposals;
mod withheld_blocks;

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use mesa_consensus::{Authenticator, Faults, Message, Proposal};
use mesa_types::{Block, BlockHeader, ChainId, Hash, ValidatorId};
use rand::Rng;

use crate::Random;
use crate::network::Packet;
use crate::signatures::FakeAuthenticator;

/// One Byzantine behavior.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BehaviorKind {
    /// A second process runs with the same key.
    Twin,
    /// As leader, sends a second block for each slot to half of the peers.
    Equivocation,
    /// As leader, sends up to three versions of its window to disjoint sets of peers.
    SplitProposals,
    /// Acks and votes for every block, and hides its certificates in TIMEOUTs.
    DoubleSigning,
    /// Sends its blocks to few peers or late, and serves no repair.
    WithheldBlocks,
    /// Proposes oversized and otherwise invalid blocks, and strips proofs.
    InvalidBlocks,
    /// Withholds its ACKs, and reveals the certificates that they complete late and to one peer.
    SelectiveCertificates,
    /// Sends invalid shares, aggregates and certificates.
    ForgedSignatures,
    /// Answers repair, restart and read requests falsely.
    LyingReplies,
    /// Sends signed statements and blocks for random slots.
    Flooding,
    /// Votes for wrong results.
    WrongHashes,
    /// Vetoes every block.
    FalseVetoes,
}

impl BehaviorKind {
    /// Every behavior.
    pub const ALL: [Self; 12] = [
        Self::Twin,
        Self::Equivocation,
        Self::SplitProposals,
        Self::DoubleSigning,
        Self::WithheldBlocks,
        Self::InvalidBlocks,
        Self::SelectiveCertificates,
        Self::ForgedSignatures,
        Self::LyingReplies,
        Self::Flooding,
        Self::WrongHashes,
        Self::FalseVetoes,
    ];

    /// Sets the behavior's switches in the core, or returns its filter.
    pub(crate) fn install_behavior(self, faults: &mut Faults) -> Option<Box<dyn Behavior>> {
        match self {
            Self::Twin => {}
            Self::Equivocation => faults.equivocate = true,
            Self::WrongHashes => faults.vote_wrong_hash = true,
            Self::FalseVetoes => faults.send_false_vetoes = true,
            Self::DoubleSigning => faults.removed_rules.extend(double_signing::REMOVED_RULES),
            Self::SplitProposals => return Some(Box::<split_proposals::SplitProposals>::default()),
            Self::WithheldBlocks => return Some(Box::new(withheld_blocks::WithheldBlocks)),
            Self::InvalidBlocks => return Some(Box::new(invalid_blocks::InvalidBlocks)),
            Self::SelectiveCertificates => {
                return Some(Box::new(selective_certificates::SelectiveCertificates));
            }
            Self::ForgedSignatures => return Some(Box::new(forged_signatures::ForgedSignatures)),
            Self::LyingReplies => return Some(Box::new(lying_replies::LyingReplies)),
            Self::Flooding => return Some(Box::new(flooding::Flooding)),
        }
        None
    }
}

/// A packet on its way out. `to` is `None` for a broadcast.
#[derive(Clone)]
pub(crate) struct Transmission {
    pub to: Option<ValidatorId>,
    pub packet: Packet,
    pub delay: Duration,
}

impl Transmission {
    fn with_messages(&self, messages: Vec<Message>) -> Self {
        Self { packet: Packet::Messages(Rc::new(messages)), ..*self }
    }

    fn with_proposal(&self, proposal: Proposal) -> Self {
        Self { packet: Packet::Proposal(Rc::new(proposal)), ..*self }
    }
}

pub(crate) struct Context<'a> {
    pub random: &'a mut Random,
    pub authenticator: FakeAuthenticator,
    pub chain_id: ChainId,
}

impl Context<'_> {
    fn iter_validators(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        (0..self.authenticator.validator_count as u16).map(ValidatorId)
    }

    fn choose_validator(&mut self) -> ValidatorId {
        ValidatorId(self.random.random_range(0..self.authenticator.validator_count as u16))
    }

    /// Signs a block with `header` and `payload`, and attaches the proofs of `original`.
    fn sign_variant(&self, original: &Proposal, header: BlockHeader, payload: Bytes) -> Proposal {
        let header = BlockHeader { payload_hash: Hash::digest(&[&payload]), ..header };
        let block = Block::new(&self.chain_id, header, payload).expect("the payload is correctly framed");
        let signature = self.authenticator.sign_proposal(block.get_id());
        Proposal { block, leader: self.authenticator.validator, signature, proofs: original.proofs.clone() }
    }
}

/// Replaces each outgoing packet with any number of others.
pub(crate) trait Behavior {
    fn rewrite_transmission(
        &mut self,
        context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission>;
}
