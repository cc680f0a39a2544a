//! Which pairs of signed statements no correct validator produces, and how they are verified.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_consensus::{Ack, PartialSignature, Signed, Statement, Veto};
use mesa_crypto::Committee;
use mesa_types::{
    BlockHeader, BlockId, ChainId, Confirmation, Hash, Signature, SigningDomain, Slot, ValidatorId, Vote,
};

/// The rule that a proof shows to be broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Offense {
    /// Two blocks for one slot (P1).
    DoubleProposal,
    /// ACKs of two blocks in one slot (A1).
    DoubleAck,
    /// Votes for two results of one block.
    ///
    /// Votes for two blocks of one slot are no offense: V2 requires them once other validators have certified both.
    DoubleVote,
    /// A vote for another result than the confirmed one.
    WrongVote,
    /// A veto that claims another result than the confirmed one.
    WrongVeto,
}

impl Offense {
    /// Every offense.
    pub const ALL: [Self; 5] =
        [Self::DoubleProposal, Self::DoubleAck, Self::DoubleVote, Self::WrongVote, Self::WrongVeto];

    /// Returns the name in files and logs.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::DoubleProposal => "double_proposal",
            Self::DoubleAck => "double_ack",
            Self::DoubleVote => "double_vote",
            Self::WrongVote => "wrong_vote",
            Self::WrongVeto => "wrong_veto",
        }
    }

    /// Whether the signer contradicted itself, rather than a quorum.
    pub fn is_equivocation(self) -> bool {
        matches!(self, Self::DoubleProposal | Self::DoubleAck | Self::DoubleVote)
    }
}

impl fmt::Display for Offense {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::DoubleProposal => "signed two blocks",
            Self::DoubleAck => "acked two blocks",
            Self::DoubleVote => "voted for two results of one block",
            Self::WrongVote => "voted for another result than the confirmed one",
            Self::WrongVeto => "vetoed a block with another result than the confirmed one",
        })
    }
}

/// A statement with its unverified signatures. The encoding is part of the evidence file format.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each variant names its message")]
pub enum Claim {
    Proposal { header: BlockHeader, leader: ValidatorId, signature: Signature },
    Ack(Signed<Ack>),
    Vote(Signed<Vote>),
    Veto(Signed<Veto>),
    Confirmation(Confirmation),
}

impl Claim {
    pub(super) fn get_slot(&self) -> Slot {
        match self {
            Self::Proposal { header, .. } => header.slot,
            Self::Ack(signed) => signed.statement.slot,
            Self::Vote(signed) => signed.statement.slot,
            Self::Veto(signed) => signed.statement.slot,
            Self::Confirmation(confirmation) => confirmation.vote.slot,
        }
    }

    fn is_valid(&self, verifier: &impl ClaimVerifier) -> bool {
        fn verify_signed<S: Statement>(verifier: &impl ClaimVerifier, signed: &Signed<S>) -> bool {
            let digest = signed.statement.compute_digest(&verifier.get_chain_id());
            verifier.verify_signature(S::DOMAIN, &digest, &signed.signature)
        }
        match self {
            Self::Proposal { header, leader, signature } => {
                verifier.verify_proposal(*leader, header.compute_id(&verifier.get_chain_id()), signature)
            }
            Self::Ack(signed) => verify_signed(verifier, signed),
            Self::Vote(signed) => verify_signed(verifier, signed),
            Self::Veto(signed) => verify_signed(verifier, signed),
            Self::Confirmation(confirmation) => verifier.verify_confirmation(confirmation),
        }
    }
}

/// Verifies signatures against one chain's validators.
pub trait ClaimVerifier {
    /// Returns the chain whose id keys every digest.
    fn get_chain_id(&self) -> ChainId;

    /// Whether `leader` signed the block.
    fn verify_proposal(&self, leader: ValidatorId, block_id: BlockId, signature: &Signature) -> bool;

    /// Whether every signer of `signature` signed `digest`.
    fn verify_signature(
        &self,
        domain: SigningDomain,
        digest: &[u8; 32],
        signature: &PartialSignature,
    ) -> bool;

    /// Whether a quorum signed the vote.
    fn verify_confirmation(&self, confirmation: &Confirmation) -> bool;
}

impl ClaimVerifier for Committee {
    fn get_chain_id(&self) -> ChainId {
        Committee::get_chain_id(self)
    }

    fn verify_proposal(&self, leader: ValidatorId, block_id: BlockId, signature: &Signature) -> bool {
        Committee::verify_signature(self, leader, SigningDomain::Proposal, &block_id.0, signature)
    }

    fn verify_signature(
        &self,
        domain: SigningDomain,
        digest: &[u8; 32],
        signature: &PartialSignature,
    ) -> bool {
        let aggregate = match signature {
            PartialSignature::Share(signer, share) => self.aggregate_shares(&[(*signer, *share)]),
            PartialSignature::Aggregate(aggregate) => Ok(aggregate.clone()),
        };
        aggregate.and_then(|aggregate| self.verify_aggregate(domain, digest, &aggregate)).is_ok()
    }

    fn verify_confirmation(&self, confirmation: &Confirmation) -> bool {
        Committee::verify_confirmation(self, confirmation).is_ok()
    }
}

/// What a pair of claims shows if its signatures are valid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Accusation {
    /// The broken rule.
    pub offense: Offense,
    /// The slot of both claims.
    pub slot: Slot,
    /// The offenders, in ascending order. Two certificates name every validator that signed both.
    pub validators: Vec<ValidatorId>,
}

/// Why a pair of claims proves nothing.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum EvidenceError {
    #[error("the two statements do not conflict, or have no common signer")]
    NoConflict,
    #[error("the signature of statement {index} is invalid on chain {chain_id}")]
    InvalidSignature { index: usize, chain_id: ChainId },
}

/// Two claims that appear to conflict. Only [`Evidence::verify`] makes them a proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evidence(pub [Claim; 2]);

impl Evidence {
    /// Returns what the claims would prove, without verifying a signature.
    pub fn derive_accusation(&self) -> Option<Accusation> {
        find_conflict(&self.0[0], &self.0[1])
    }

    /// Returns what the claims prove.
    pub fn verify(&self, verifier: &impl ClaimVerifier) -> Result<Accusation, EvidenceError> {
        let accusation = self.derive_accusation().ok_or(EvidenceError::NoConflict)?;
        match self.0.iter().position(|claim| !claim.is_valid(verifier)) {
            Some(index) => Err(EvidenceError::InvalidSignature { index, chain_id: verifier.get_chain_id() }),
            None => Ok(accusation),
        }
    }
}

fn list_common_signers(first: &PartialSignature, second: &PartialSignature) -> Vec<ValidatorId> {
    match (first, second) {
        (PartialSignature::Share(signer, _), PartialSignature::Share(other, _)) => {
            (signer == other).then_some(*signer).into_iter().collect()
        }
        (other, PartialSignature::Aggregate(aggregate)) | (PartialSignature::Aggregate(aggregate), other) => {
            other.iter_signers().filter(|signer| aggregate.signers.contains(*signer)).collect()
        }
    }
}

/// Compares statements, never signatures, so a message that is signed again after a restart is no conflict.
pub(super) fn find_conflict(first: &Claim, second: &Claim) -> Option<Accusation> {
    let contradicts_vote = |block_id: BlockId, result_hash: Hash, vote: &Vote| {
        block_id == vote.block_id && result_hash != vote.result_hash
    };
    let (offense, validators) = match (first, second) {
        (
            Claim::Proposal { header, leader, .. },
            Claim::Proposal { header: other_header, leader: other_leader, .. },
        ) if leader == other_leader && header != other_header => (Offense::DoubleProposal, vec![*leader]),
        (Claim::Ack(ack), Claim::Ack(other)) if ack.statement.block_id != other.statement.block_id => {
            (Offense::DoubleAck, list_common_signers(&ack.signature, &other.signature))
        }
        (Claim::Vote(Signed { statement, signature }), Claim::Vote(other))
            if contradicts_vote(statement.block_id, statement.result_hash, &other.statement) =>
        {
            (Offense::DoubleVote, list_common_signers(signature, &other.signature))
        }
        (Claim::Vote(Signed { statement, signature }), Claim::Confirmation(confirmation))
        | (Claim::Confirmation(confirmation), Claim::Vote(Signed { statement, signature }))
            if contradicts_vote(statement.block_id, statement.result_hash, &confirmation.vote) =>
        {
            (Offense::WrongVote, signature.iter_signers().collect())
        }
        (Claim::Veto(Signed { statement, signature }), Claim::Confirmation(confirmation))
        | (Claim::Confirmation(confirmation), Claim::Veto(Signed { statement, signature }))
            // A zero hash claims no result: the auditor refused the block.
            if statement.auditor_result_hash != Hash::ZERO
                && contradicts_vote(statement.block_id, statement.auditor_result_hash, &confirmation.vote) =>
        {
            (Offense::WrongVeto, signature.iter_signers().collect())
        }
        _ => return None,
    };
    let slot = first.get_slot();
    (slot == second.get_slot() && !validators.is_empty()).then_some(Accusation { offense, slot, validators })
}
