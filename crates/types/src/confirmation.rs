//! Votes and quorum signatures (specification, section 6).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::append_encoded;
use crate::signing::BlsSignature;
use crate::{BlockId, ChainId, Hash, Signature, Slot, ValidatorId};

/// The statement that both executors produced `result_hash` for a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// The block's slot.
    pub slot: Slot,
    /// The block that a quorum of these votes confirms.
    pub block_id: BlockId,
    /// The block's result.
    pub result_hash: Hash,
    /// The ancestor that a quorum of these votes finalizes.
    pub root_id: BlockId,
    /// The root's result.
    pub root_result_hash: Hash,
}

impl Vote {
    /// Computes the digest that validators sign in the vote domain.
    pub fn compute_digest(&self, chain_id: &ChainId) -> [u8; 32] {
        let mut bytes = Vec::with_capacity(size_of::<Self>());
        append_encoded(&mut bytes, self);
        chain_id.hash_keyed(&bytes)
    }
}

/// A set of validators, as a bitmap.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignerSet(Vec<u8>);

impl SignerSet {
    /// Builds the empty set for `validator_count` validators.
    pub fn new(validator_count: usize) -> Self {
        Self(vec![0; validator_count.div_ceil(8)])
    }

    /// Adds `validator` and returns whether it was absent.
    ///
    /// # Panics
    /// If `validator` is outside the bitmap.
    pub fn insert(&mut self, validator: ValidatorId) -> bool {
        let was_absent = !self.contains(validator);
        self.0[validator.to_index() / 8] |= 1 << (validator.0 % 8);
        was_absent
    }

    /// Whether `validator` is in the set.
    pub fn contains(&self, validator: ValidatorId) -> bool {
        self.0.get(validator.to_index() / 8).is_some_and(|byte| byte & (1 << (validator.0 % 8)) != 0)
    }

    /// Iterates over the members in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = ValidatorId> + '_ {
        // A row of a large network is a sparse set, so empty bytes are skipped whole.
        let bytes = (0..=u16::MAX).step_by(8).zip(&self.0).filter(|(_, byte)| **byte != 0);
        bytes.flat_map(|(first, byte)| {
            (0..8).filter(move |bit| byte & (1 << bit) != 0).map(move |bit| ValidatorId(first + bit))
        })
    }

    /// Whether the bitmap has the length for `validator_count` validators and no bit beyond them.
    pub fn is_well_formed(&self, validator_count: usize) -> bool {
        self.0.len() == validator_count.div_ceil(8) && self.fits_validator_count(validator_count)
    }

    /// Whether the bitmap is that of a set of at most `validator_count` validators.
    pub fn fits_validator_count(&self, validator_count: usize) -> bool {
        self.0.len() <= validator_count.div_ceil(8)
            && self.iter().all(|member| member.to_index() < validator_count)
    }
}

/// The signatures of a [`SignerSet`] on one digest.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum SignatureData {
    /// One signature per signer, in ascending order.
    Ed25519(Vec<Signature>),
    /// The sum of the signers' signatures.
    Bls(BlsSignature),
}

/// Several validators' signatures on one digest.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct QuorumSignature {
    /// Who signed.
    pub signers: SignerSet,
    /// Their signatures.
    pub data: SignatureData,
}

/// A vote signed by more than 2/3 of the stake.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Confirmation {
    /// The statement.
    pub vote: Vote,
    /// The quorum.
    pub signature: QuorumSignature,
}
