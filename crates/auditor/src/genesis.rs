//! `genesis.json` and the confirmations that validators sign (specification section 6).

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::min_sig::{PublicKey as BlsKey, Signature as BlsSignature};
use serde::Deserialize;

use crate::auditor::Head;
use crate::cursor::Cursor;
use crate::predecessor::Predecessor;
use crate::signatures::{SignedDigest, verify_signatures_with_library};
use crate::validators::{BlsIdentity, Member, ValidatorSet};
use crate::{Hash, ZERO, hash_parts};

const GENESIS_SLOT: u64 = 3;
const VOTE_BYTES: usize = 136;
const VOTE_DOMAIN: u8 = 3;
const BLS_SIGNATURE_TAG: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const BLS_POSSESSION_TAG: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// Why `genesis.json` is refused.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the specification or the error message describes each member")]
pub enum GenesisError {
    #[error("malformed genesis: {0}")]
    Json(#[from] serde_json::Error),
    #[error(
        "genesis has version {0}, expected 1 without rules_version and predecessor, or 2 with rules_version"
    )]
    Version(u32),
    #[error("genesis has no validator with stake")]
    NoStake,
    #[error("genesis validator {0} lacks a valid BLS key and proof of possession")]
    InvalidBlsKey(usize),
}

/// Why a confirmation is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the specification or the error message describes each member")]
pub enum ConfirmationError {
    #[error(
        "confirmation is malformed, or its signer bitmap or signature scheme does not match the validator set"
    )]
    Malformed,
    #[error("confirmation signers hold stake {signed_stake}, expected more than 2/3 of {total_stake}")]
    InsufficientStake { signed_stake: u128, total_stake: u128 },
    #[error("confirmation has an invalid signature")]
    InvalidSignature,
    #[error("the validator set of slot {0} is unknown")]
    UnknownSet(u64),
}

/// What a confirmation's signers voted for. It confirms `block_id` and finalizes `root_id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the specification or the error message describes each member")]
pub struct Vote {
    pub slot: u64,
    pub block_id: Hash,
    pub result_hash: Hash,
    pub root_id: Hash,
    pub root_result_hash: Hash,
}

#[derive(Clone, Copy, Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Scheme {
    Ed25519 = 0,
    Bls = 1,
}

impl BlsIdentity {
    /// Returns the key if its owner proved possession, which rules out rogue-key forgeries of aggregates.
    fn verify_key(&self) -> Option<BlsKey> {
        let key = BlsKey::key_validate(&self.key).ok()?;
        let proof = BlsSignature::uncompress(&self.proof_of_possession).ok()?;
        (proof.verify(true, &self.key, BLS_POSSESSION_TAG, &[], &key, false) == BLST_SUCCESS).then_some(key)
    }
}

/// The part of the genesis that execution depends on.
#[derive(Clone, Deserialize)]
pub struct GenesisValidators {
    pub(crate) scheme: Scheme,
    pub(crate) epoch_length_windows: u64,
    pub(crate) validators: Vec<Member>,
}

impl GenesisValidators {
    /// Parses `scheme`, `epoch_length_windows` and `validators` of `genesis.json`.
    pub fn parse_json(json: &[u8]) -> Result<Self, GenesisError> {
        Ok(serde_json::from_slice(json)?)
    }

    /// Returns set 0.
    pub fn build_set(&self) -> ValidatorSet {
        ValidatorSet { number: 0, start_slot: 0, min_fee: 0, members: self.validators.clone() }
    }
}

#[derive(Deserialize)]
struct GenesisFile {
    version: u32,
    name: String,
    #[serde(with = "hex")]
    state_hash: Hash,
    slot_duration_ms: u64,
    window_timeout_ms: u64,
    max_block_bytes: u32,
    #[serde(flatten)]
    validators: GenesisValidators,
    rules_version: Option<u8>,
    predecessor: Option<Predecessor>,
}

impl GenesisFile {
    fn compute_chain_id(&self) -> Hash {
        let GenesisValidators { scheme, epoch_length_windows, validators } = &self.validators;
        let mut hasher = blake3::Hasher::new();
        hasher.update(b"mesa-genesis").update(&self.version.to_le_bytes());
        hasher.update(&(self.name.len() as u32).to_le_bytes()).update(self.name.as_bytes());
        hasher.update(&self.state_hash).update(&[*scheme as u8]);
        hasher.update(&self.slot_duration_ms.to_le_bytes()).update(&self.window_timeout_ms.to_le_bytes());
        hasher.update(&epoch_length_windows.to_le_bytes()).update(&self.max_block_bytes.to_le_bytes());
        hasher.update(&(validators.len() as u32).to_le_bytes());
        for validator in validators {
            hasher.update(&validator.encode_validator());
        }
        if let Some(rules_version) = self.rules_version {
            hasher.update(&[rules_version, self.predecessor.is_some().into()]);
            self.predecessor.iter().for_each(|predecessor| predecessor.hash_fields(&mut hasher));
        }
        hasher.finalize().into()
    }
}

struct Committee {
    set: ValidatorSet,
    set_hash: Hash,
    /// One per member, which is `None` if it has no valid BLS key.
    bls_keys: Vec<Option<BlsKey>>,
}

impl Committee {
    fn new(set: ValidatorSet) -> Self {
        let decode_key = |member: &Member| BlsKey::key_validate(&member.bls.as_ref()?.key).ok();
        Self { set_hash: set.compute_hash(), bls_keys: set.members.iter().map(decode_key).collect(), set }
    }
}

/// A chain's identity, and those of its validator sets that are known.
pub struct Genesis {
    file: GenesisFile,
    chain_id: Hash,
    /// By ascending number, from set 0.
    committees: Vec<Committee>,
}

impl Genesis {
    /// Parses the contents of `genesis.json` and computes the chain id from them.
    pub fn parse_json(json: &[u8]) -> Result<Self, GenesisError> {
        let genesis = Self::parse_verified_json(json)?;
        let GenesisValidators { scheme, validators, .. } = genesis.get_validators();
        let lacks_bls_key = |member: &Member| member.bls.as_ref().and_then(BlsIdentity::verify_key).is_none();
        if *scheme == Scheme::Bls
            && let Some(index) = validators.iter().position(lacks_bls_key)
        {
            return Err(GenesisError::InvalidBlsKey(index));
        }
        Ok(genesis)
    }

    /// Like [`Self::parse_json`], for a caller that has already verified the BLS proofs of possession.
    pub fn parse_verified_json(json: &[u8]) -> Result<Self, GenesisError> {
        let file: GenesisFile = serde_json::from_slice(json)?;
        if !matches!((file.version, file.rules_version, &file.predecessor), (1, None, None) | (2, Some(_), _))
        {
            return Err(GenesisError::Version(file.version));
        }
        let set = file.validators.build_set();
        if set.compute_total_stake() == 0 {
            return Err(GenesisError::NoStake);
        }
        Ok(Self { chain_id: file.compute_chain_id(), file, committees: vec![Committee::new(set)] })
    }

    /// Returns the argument of [`Auditor::set_genesis`](crate::Auditor::set_genesis).
    pub fn get_validators(&self) -> &GenesisValidators {
        &self.file.validators
    }

    /// Uses `set`, which must come from a trusted state, for the votes from its `start_slot` on. A known number is ignored.
    pub fn add_set(&mut self, set: &ValidatorSet) {
        if let Err(position) = self.committees.binary_search_by_key(&set.number, |known| known.set.number) {
            self.committees.insert(position, Committee::new(set.clone()));
        }
    }

    /// Returns `None` if a set is missing whose slots may include `slot`.
    fn find_committee(&self, slot: u64) -> Option<&Committee> {
        let position = self.committees.iter().rposition(|known| known.set.start_slot <= slot)?;
        let committee = &self.committees[position];
        let is_successor = |next: &Committee| next.set.number - 1 == committee.set.number;
        self.committees.get(position + 1).is_none_or(is_successor).then_some(committee)
    }

    /// Returns the genesis block. The header of the genesis snapshot must equal it.
    pub fn get_head(&self) -> Head {
        Head {
            chain_id: self.chain_id,
            slot: GENESIS_SLOT,
            height: 0,
            block_id: self.chain_id,
            parent_result_hash: ZERO,
            state_hash: self.file.state_hash,
            receipts_hash: ZERO,
        }
    }

    /// Checks an encoded confirmation's stake and signatures, and returns its vote.
    pub fn verify_confirmation(&self, confirmation: &[u8]) -> Result<Vote, ConfirmationError> {
        let slot = Cursor(confirmation).read_u64().ok_or(ConfirmationError::Malformed)?;
        let Committee { set, set_hash, bls_keys } =
            self.find_committee(slot).ok_or(ConfirmationError::UnknownSet(slot))?;
        let (vote, signers, signatures) =
            self.decode_confirmation(confirmation, set.members.len()).ok_or(ConfirmationError::Malformed)?;
        let signed_stake: u128 = signers.iter().map(|index| u128::from(set.members[*index].stake)).sum();
        let total_stake = set.compute_total_stake();
        if 3 * signed_stake <= 2 * total_stake {
            return Err(ConfirmationError::InsufficientStake { signed_stake, total_stake });
        }
        let mut digest: Hash = blake3::keyed_hash(&self.chain_id, &confirmation[..VOTE_BYTES]).into();
        if set.number != 0 {
            digest = hash_parts(&[&digest, set_hash]);
        }
        let is_valid = match self.file.validators.scheme {
            Scheme::Ed25519 => {
                let pair_with_key = |(index, signature): (&usize, _)| {
                    SignedDigest::new(&set.members[*index].key, signature, VOTE_DOMAIN, &digest)
                };
                let items: Vec<_> = signers.iter().zip(signatures.as_chunks().0).map(pair_with_key).collect();
                !verify_signatures_with_library(&items).contains(&false)
            }
            Scheme::Bls => {
                let message = [&b"\x04mesa"[..], &[VOTE_DOMAIN], &digest].concat();
                let keys: Option<Vec<&BlsKey>> =
                    signers.iter().map(|index| bls_keys[*index].as_ref()).collect();
                BlsSignature::deserialize(signatures).ok().zip(keys).is_some_and(|(aggregate, keys)| {
                    aggregate.fast_aggregate_verify(true, &message, BLS_SIGNATURE_TAG, &keys) == BLST_SUCCESS
                })
            }
        };
        if is_valid { Ok(vote) } else { Err(ConfirmationError::InvalidSignature) }
    }

    /// Returns the vote, the signers' indexes and the signature bytes.
    fn decode_confirmation<'a>(
        &self,
        confirmation: &'a [u8],
        validator_count: usize,
    ) -> Option<(Vote, Vec<usize>, &'a [u8])> {
        let mut cursor = Cursor(confirmation);
        let vote = Vote {
            slot: cursor.read_u64()?,
            block_id: cursor.read_array()?,
            result_hash: cursor.read_array()?,
            root_id: cursor.read_array()?,
            root_result_hash: cursor.read_array()?,
        };
        let bitmap_length =
            cursor.read_u32().filter(|length| *length as usize == validator_count.div_ceil(8))?;
        let bitmap = cursor.read_bytes(bitmap_length as usize)?;
        let signers: Vec<usize> =
            (0..8 * bitmap.len()).filter(|index| bitmap[index / 8] >> (index % 8) & 1 == 1).collect();
        cursor.read_u8().filter(|tag| *tag == self.file.validators.scheme as u8)?;
        let signature_length = match self.file.validators.scheme {
            Scheme::Ed25519 => {
                64 * cursor.read_u32().filter(|count| *count as usize == signers.len())? as usize
            }
            Scheme::Bls => 96,
        };
        let is_valid =
            cursor.0.len() == signature_length && signers.iter().all(|index| *index < validator_count);
        is_valid.then_some((vote, signers, cursor.0))
    }
}
