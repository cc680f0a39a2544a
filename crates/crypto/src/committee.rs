//! The validator set: stakes, keys, and the construction and verification of quorum signatures.

use std::collections::HashSet;

use mesa_types::confirmation::SignatureData;
use mesa_types::genesis::{BlsIdentity, GenesisError};
use mesa_types::validator_set::SetLinkError;
use mesa_types::{
    ChainId, Confirmation, Genesis, Hash, PublicKey, QuorumSignature, SetProof, Signature, SignatureScheme,
    SignerSet, SigningDomain, ValidatorId, ValidatorSet, build_signed_message,
};

use crate::{Backend, SignatureCheck, SignatureShare, VerdictScope, bls, is_weak_key, verify_signature};

/// One validator set of one chain.
#[derive(Clone, Debug)]
pub struct Committee {
    chain_id: ChainId,
    set: ValidatorSet,
    set_hash: Hash,
    stakes: Vec<u64>,
    keys: Vec<PublicKey>,
    /// Present if the scheme is BLS.
    bls_keys: Option<bls::KeyTable>,
    total_stake: u64,
    quorum_stake: u64,
    /// Verifies the Ed25519 shares of quorum signatures.
    pub quorum_backend: Backend,
}

/// Why a genesis or a set does not define a committee.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum CommitteeError {
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error("the set has {row_count} rows and total stake {total_stake}, expected the ranges of a genesis")]
    SetSize { row_count: usize, total_stake: u64 },
    #[error("validator {index} has a weak Ed25519 key")]
    WeakKey { index: usize },
    #[error("validator {index} has the BLS key of an earlier validator")]
    DuplicateBlsKey { index: usize },
    #[error("validator {index} has an invalid BLS key or proof of possession")]
    InvalidBlsIdentity { index: usize },
}

/// Why shares cannot be combined, or a quorum signature is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum QuorumError {
    #[error("signer set is empty, expected at least one signer")]
    NoSigners,
    #[error("signer set is not a subset of the {validator_count} validators")]
    MalformedSignerSet { validator_count: usize },
    #[error("validator {0} occurs twice")]
    DuplicateSigner(ValidatorId),
    #[error("signature has the wrong scheme, expected {expected:?}")]
    WrongScheme { expected: SignatureScheme },
    #[error("signature count is {actual}, expected {expected}")]
    SignatureCount { expected: usize, actual: usize },
    #[error("signature is invalid")]
    InvalidSignature,
    #[error("signers hold stake {actual}, expected at least {expected}")]
    InsufficientStake { expected: u64, actual: u64 },
}

/// Why a set proof is invalid.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum SetProofError {
    #[error(transparent)]
    Link(#[from] SetLinkError),
    #[error("the set proof's confirmation is invalid: {0}")]
    Confirmation(QuorumError),
    #[error(transparent)]
    Committee(#[from] CommitteeError),
}

impl Committee {
    /// Validates `genesis`, including the BLS proofs of possession.
    pub fn new(genesis: &Genesis) -> Result<Self, CommitteeError> {
        let committee = Self::from_verified_genesis(genesis)?;
        committee.verify_bls_identities().map(|()| committee)
    }

    /// Checks the keys of a proposed `set`. Executors do not check proofs of possession, so every approver must.
    pub fn check_proposed_set(&self, set: ValidatorSet) -> Result<(), CommitteeError> {
        Self::from_set(self.chain_id, self.get_scheme(), set)?.verify_bls_identities()
    }

    fn verify_bls_identities(&self) -> Result<(), CommitteeError> {
        let identities = get_bls_identities(&self.set);
        let index = self.bls_keys.as_ref().and_then(|table| table.find_invalid_identity(&identities));
        index.map_or(Ok(()), |index| Err(CommitteeError::InvalidBlsIdentity { index }))
    }

    /// Like [`Self::new`] without the proofs of possession and subgroup checks, which dominate its cost.
    /// Use it only for a chain id that has passed [`Self::new`]: an unproven key can forge aggregates.
    pub fn from_verified_genesis(genesis: &Genesis) -> Result<Self, CommitteeError> {
        genesis.check_values()?;
        Self::from_set(genesis.compute_chain_id(), genesis.scheme, ValidatorSet::from_genesis(genesis))
    }

    /// Verifies that this set finalized the set of `proof`, and returns that set's committee.
    pub fn verify_successor(&self, proof: &SetProof) -> Result<Self, SetProofError> {
        proof.check_link(&self.set)?;
        self.verify_confirmation(&proof.confirmation).map_err(SetProofError::Confirmation)?;
        Ok(self.with_proven_set(proof.set.clone())?)
    }

    /// Returns the committee of another `set` of this chain, whose proof the caller has verified.
    pub fn with_proven_set(&self, set: ValidatorSet) -> Result<Self, CommitteeError> {
        Ok(Self {
            quorum_backend: self.quorum_backend,
            ..Self::from_set(self.chain_id, self.get_scheme(), set)?
        })
    }

    fn from_set(
        chain_id: ChainId,
        scheme: SignatureScheme,
        set: ValidatorSet,
    ) -> Result<Self, CommitteeError> {
        let (stakes, keys): (Vec<u64>, Vec<PublicKey>) =
            set.members.iter().map(|member| (member.info.stake, member.info.key)).unzip();
        let total_stake = stakes.iter().copied().fold(0, u64::saturating_add);
        if !(1..=u64::MAX / 4).contains(&total_stake) || stakes.len() > u16::MAX.into() {
            return Err(CommitteeError::SetSize { row_count: stakes.len(), total_stake });
        }
        if let Some(index) = keys.iter().position(is_weak_key) {
            return Err(CommitteeError::WeakKey { index });
        }
        let bls_keys = (scheme == SignatureScheme::Bls).then(|| decode_bls_keys(&set)).transpose()?;
        Ok(Self {
            chain_id,
            total_stake,
            quorum_stake: set.compute_quorum_stake(),
            set_hash: set.compute_hash(),
            set,
            stakes,
            keys,
            bls_keys,
            quorum_backend: Backend::get_fastest(),
        })
    }

    /// The chain id.
    pub fn get_chain_id(&self) -> ChainId {
        self.chain_id
    }

    /// The set.
    pub fn get_set(&self) -> &ValidatorSet {
        &self.set
    }

    /// Returns what this set's shares of `digest` sign, so that they form no quorum under another set.
    pub fn bind_digest(&self, digest: &[u8; 32]) -> [u8; 32] {
        if self.set.number == 0 { *digest } else { Hash::digest(&[digest, &self.set_hash.0]).0 }
    }

    /// The scheme of shares and quorum signatures.
    pub fn get_scheme(&self) -> SignatureScheme {
        if self.bls_keys.is_some() { SignatureScheme::Bls } else { SignatureScheme::Ed25519 }
    }

    /// The number of rows, including those with stake 0.
    pub fn get_validator_count(&self) -> usize {
        self.stakes.len()
    }

    /// The stakes, indexed by validator id.
    pub fn get_stakes(&self) -> &[u64] {
        &self.stakes
    }

    /// The sum of all stakes.
    pub fn get_total_stake(&self) -> u64 {
        self.total_stake
    }

    /// The lowest stake that is more than 2/3 of the total.
    pub fn get_quorum_stake(&self) -> u64 {
        self.quorum_stake
    }

    /// Returns the stake of `validator`, or 0 if it is not a member.
    pub fn get_stake(&self, validator: ValidatorId) -> u64 {
        self.stakes.get(validator.to_index()).copied().unwrap_or(0)
    }

    /// Returns the Ed25519 key of `validator`.
    pub fn get_key(&self, validator: ValidatorId) -> Option<PublicKey> {
        self.keys.get(validator.to_index()).copied()
    }

    /// Returns the validator whose Ed25519 key is `key`, in linear time.
    pub fn find_validator(&self, key: &PublicKey) -> Option<ValidatorId> {
        self.keys.iter().position(|candidate| candidate == key).map(|index| ValidatorId(index as u16))
    }

    /// Computes the stake of `signers`.
    pub fn compute_stake(&self, signers: &SignerSet) -> u64 {
        signers.iter().map(|signer| self.get_stake(signer)).sum()
    }

    /// Verifies a signature of the Ed25519 key of `signer`, as on a proposal.
    pub fn verify_signature(
        &self,
        signer: ValidatorId,
        domain: SigningDomain,
        digest: &[u8; 32],
        signature: &Signature,
    ) -> bool {
        self.get_key(signer).is_some_and(|public_key| {
            verify_signature(&SignatureCheck { public_key, signature: *signature, domain, digest: *digest })
        })
    }

    /// Combines `shares`, given in any order, without verifying them.
    pub fn aggregate_shares(
        &self,
        shares: &[(ValidatorId, SignatureShare)],
    ) -> Result<QuorumSignature, QuorumError> {
        let signers = self.collect_signers(shares.iter().map(|(signer, _)| *signer))?;
        let (mut ed25519_shares, mut bls_shares) = (Vec::new(), Vec::new());
        for (signer, share) in shares {
            match (share, self.get_scheme()) {
                (SignatureShare::Ed25519(signature), SignatureScheme::Ed25519) => {
                    ed25519_shares.push((*signer, *signature))
                }
                (SignatureShare::Bls(signature), SignatureScheme::Bls) => bls_shares.push(*signature),
                (_, expected) => return Err(QuorumError::WrongScheme { expected }),
            }
        }
        Ok(QuorumSignature { signers, data: combine_signatures(ed25519_shares, &bls_shares)? })
    }

    /// Combines `aggregates` with pairwise disjoint signers, without verifying them.
    pub fn merge_aggregates<'a>(
        &self,
        aggregates: impl IntoIterator<Item = &'a QuorumSignature>,
    ) -> Result<QuorumSignature, QuorumError> {
        let (mut signers, mut ed25519_shares, mut bls_shares) = (Vec::new(), Vec::new(), Vec::new());
        for aggregate in aggregates {
            self.check_structure(aggregate)?;
            signers.extend(aggregate.signers.iter());
            match &aggregate.data {
                SignatureData::Ed25519(signatures) => {
                    ed25519_shares.extend(aggregate.signers.iter().zip(signatures.iter().copied()))
                }
                SignatureData::Bls(signature) => bls_shares.push(*signature),
            }
        }
        let signers = self.collect_signers(signers)?;
        Ok(QuorumSignature { signers, data: combine_signatures(ed25519_shares, &bls_shares)? })
    }

    /// Verifies that every signer of `aggregate` signed `digest` in `domain`, and returns their stake.
    pub fn verify_aggregate(
        &self,
        domain: SigningDomain,
        digest: &[u8; 32],
        aggregate: &QuorumSignature,
    ) -> Result<u64, QuorumError> {
        self.check_structure(aggregate)?;
        let digest = &self.bind_digest(digest);
        let is_valid = match &aggregate.data {
            SignatureData::Ed25519(signatures) => {
                let shares = aggregate.signers.iter().zip(signatures.iter().copied());
                !self.verify_ed25519_shares(domain, digest, shares).contains(&false)
            }
            SignatureData::Bls(signature) => self.bls_keys.as_ref().is_some_and(|table| {
                table.verify_aggregate(&aggregate.signers, &build_signed_message(domain, digest), signature)
            }),
        };
        is_valid.then(|| self.compute_stake(&aggregate.signers)).ok_or(QuorumError::InvalidSignature)
    }

    /// Verifies that more than 2/3 of the stake signed `digest` in `domain`.
    pub fn verify_quorum(
        &self,
        domain: SigningDomain,
        digest: &[u8; 32],
        aggregate: &QuorumSignature,
    ) -> Result<(), QuorumError> {
        let stake = self.compute_stake(&aggregate.signers);
        if stake < self.quorum_stake {
            return Err(QuorumError::InsufficientStake { expected: self.quorum_stake, actual: stake });
        }
        self.verify_aggregate(domain, digest, aggregate).map(|_| ())
    }

    /// Verifies that a quorum signed the vote of `confirmation`.
    pub fn verify_confirmation(&self, confirmation: &Confirmation) -> Result<(), QuorumError> {
        let digest = confirmation.vote.compute_digest(&self.chain_id);
        self.verify_quorum(SigningDomain::Vote, &digest, &confirmation.signature)
    }

    /// Every signer in `shares` is a member.
    fn verify_ed25519_shares(
        &self,
        domain: SigningDomain,
        digest: &[u8; 32],
        shares: impl Iterator<Item = (ValidatorId, Signature)>,
    ) -> Vec<bool> {
        let checks: Vec<SignatureCheck> = shares
            .map(|(signer, signature)| SignatureCheck {
                public_key: self.keys[signer.to_index()],
                signature,
                domain,
                digest: *digest,
            })
            .collect();
        self.quorum_backend.verify_signatures(&checks, VerdictScope::All)
    }

    fn collect_signers(
        &self,
        signers: impl IntoIterator<Item = ValidatorId>,
    ) -> Result<SignerSet, QuorumError> {
        let validator_count = self.get_validator_count();
        let mut set = SignerSet::new(validator_count);
        let mut is_empty = true;
        for signer in signers {
            if signer.to_index() >= validator_count {
                return Err(QuorumError::MalformedSignerSet { validator_count });
            }
            if !set.insert(signer) {
                return Err(QuorumError::DuplicateSigner(signer));
            }
            is_empty = false;
        }
        if is_empty { Err(QuorumError::NoSigners) } else { Ok(set) }
    }

    /// Checks the bitmap, the scheme and the signature count of `aggregate`.
    fn check_structure(&self, aggregate: &QuorumSignature) -> Result<(), QuorumError> {
        let validator_count = self.get_validator_count();
        if !aggregate.signers.is_well_formed(validator_count) {
            return Err(QuorumError::MalformedSignerSet { validator_count });
        }
        let signer_count = aggregate.signers.iter().count();
        match (&aggregate.data, self.get_scheme()) {
            _ if signer_count == 0 => Err(QuorumError::NoSigners),
            (SignatureData::Ed25519(signatures), SignatureScheme::Ed25519)
                if signatures.len() != signer_count =>
            {
                Err(QuorumError::SignatureCount { expected: signer_count, actual: signatures.len() })
            }
            (SignatureData::Ed25519(_), SignatureScheme::Ed25519)
            | (SignatureData::Bls(_), SignatureScheme::Bls) => Ok(()),
            (_, expected) => Err(QuorumError::WrongScheme { expected }),
        }
    }
}

fn get_bls_identities(set: &ValidatorSet) -> Vec<BlsIdentity> {
    set.members.iter().filter_map(|member| member.info.bls).collect()
}

fn decode_bls_keys(set: &ValidatorSet) -> Result<bls::KeyTable, CommitteeError> {
    if let Some(index) = set.members.iter().position(|member| member.info.bls.is_none()) {
        return Err(CommitteeError::InvalidBlsIdentity { index });
    }
    let identities = get_bls_identities(set);
    // A proof of possession can be copied with its key, and the owner's share would then count twice.
    let mut distinct_keys = HashSet::new();
    if let Some(index) = identities.iter().position(|identity| !distinct_keys.insert(identity.key)) {
        return Err(CommitteeError::DuplicateBlsKey { index });
    }
    bls::KeyTable::decode(&identities).map_err(|index| CommitteeError::InvalidBlsIdentity { index })
}

/// Exactly one of `ed25519_shares` and `bls_shares` is not empty.
fn combine_signatures(
    mut ed25519_shares: Vec<(ValidatorId, Signature)>,
    bls_shares: &[mesa_types::signing::BlsSignature],
) -> Result<SignatureData, QuorumError> {
    if bls_shares.is_empty() {
        ed25519_shares.sort_unstable_by_key(|(signer, _)| *signer);
        return Ok(SignatureData::Ed25519(
            ed25519_shares.into_iter().map(|(_, signature)| signature).collect(),
        ));
    }
    bls::add_signatures(bls_shares).map(SignatureData::Bls).ok_or(QuorumError::InvalidSignature)
}
