//! `genesis.json` and the confirmations that its validators sign (specification section 6).

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::min_sig::{PublicKey as BlsKey, Signature as BlsSignature};
use serde::Deserialize;

use crate::auditor::Head;
use crate::cursor::Cursor;
use crate::signatures::{SignedDigest, verify_signatures_with_library};
use crate::{Hash, ZERO};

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
    #[error("genesis has version {0}, expected 1")]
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
    #[error("confirmation is malformed, or its signer bitmap or signature scheme does not match the genesis")]
    Malformed,
    #[error("confirmation signers hold stake {signed_stake}, expected more than 2/3 of {total_stake}")]
    InsufficientStake { signed_stake: u128, total_stake: u128 },
    #[error("confirmation has an invalid signature")]
    InvalidSignature,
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
enum Scheme {
    Ed25519 = 0,
    Bls = 1,
}

#[derive(Deserialize)]
struct BlsIdentity {
    #[serde(with = "hex")]
    key: [u8; 96],
    #[serde(with = "hex")]
    proof_of_possession: [u8; 48],
}

impl BlsIdentity {
    /// Returns the key if its owner proved possession, which rules out rogue-key forgeries of aggregates.
    fn verify_key(&self) -> Option<BlsKey> {
        let key = BlsKey::key_validate(&self.key).ok()?;
        let proof = BlsSignature::uncompress(&self.proof_of_possession).ok()?;
        (proof.verify(true, &self.key, BLS_POSSESSION_TAG, &[], &key, false) == BLST_SUCCESS).then_some(key)
    }
}

#[derive(Deserialize)]
struct Validator {
    stake: u64,
    #[serde(with = "hex")]
    key: [u8; 32],
    bls: Option<BlsIdentity>,
}

#[derive(Deserialize)]
struct GenesisFile {
    version: u32,
    name: String,
    #[serde(with = "hex")]
    state_hash: Hash,
    scheme: Scheme,
    slot_duration_ms: u64,
    window_timeout_ms: u64,
    epoch_length_windows: u64,
    max_block_bytes: u32,
    validators: Vec<Validator>,
}

impl GenesisFile {
    fn compute_chain_id(&self) -> Hash {
        let mut hasher = blake3::Hasher::new();
        hasher.update(b"mesa-genesis").update(&self.version.to_le_bytes());
        hasher.update(&(self.name.len() as u32).to_le_bytes()).update(self.name.as_bytes());
        hasher.update(&self.state_hash).update(&[self.scheme as u8]);
        hasher.update(&self.slot_duration_ms.to_le_bytes()).update(&self.window_timeout_ms.to_le_bytes());
        hasher.update(&self.epoch_length_windows.to_le_bytes()).update(&self.max_block_bytes.to_le_bytes());
        hasher.update(&(self.validators.len() as u32).to_le_bytes());
        for validator in &self.validators {
            hasher.update(&validator.stake.to_le_bytes()).update(&validator.key);
            match &validator.bls {
                None => hasher.update(&[0]),
                Some(identity) => {
                    hasher.update(&[1]).update(&identity.key).update(&identity.proof_of_possession)
                }
            };
        }
        hasher.finalize().into()
    }
}

/// A chain's identity and validator set.
pub struct Genesis {
    file: GenesisFile,
    chain_id: Hash,
    total_stake: u128,
    /// One per validator under the BLS scheme, and otherwise empty.
    bls_keys: Vec<BlsKey>,
}

impl Genesis {
    /// Parses the contents of `genesis.json` and computes the chain id from them.
    pub fn parse_json(json: &[u8]) -> Result<Self, GenesisError> {
        let file: GenesisFile = serde_json::from_slice(json)?;
        if file.version != 1 {
            return Err(GenesisError::Version(file.version));
        }
        let total_stake = file.validators.iter().map(|validator| u128::from(validator.stake)).sum();
        if total_stake == 0 {
            return Err(GenesisError::NoStake);
        }
        let mut bls_keys = Vec::new();
        if file.scheme == Scheme::Bls {
            for (index, validator) in file.validators.iter().enumerate() {
                let key = validator.bls.as_ref().and_then(BlsIdentity::verify_key);
                bls_keys.push(key.ok_or(GenesisError::InvalidBlsKey(index))?);
            }
        }
        Ok(Self { chain_id: file.compute_chain_id(), file, total_stake, bls_keys })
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
        let (vote, signers, signatures) =
            self.decode_confirmation(confirmation).ok_or(ConfirmationError::Malformed)?;
        let signed_stake: u128 =
            signers.iter().map(|index| u128::from(self.file.validators[*index].stake)).sum();
        if 3 * signed_stake <= 2 * self.total_stake {
            return Err(ConfirmationError::InsufficientStake { signed_stake, total_stake: self.total_stake });
        }
        let digest: Hash = blake3::keyed_hash(&self.chain_id, &confirmation[..VOTE_BYTES]).into();
        let is_valid = match self.file.scheme {
            Scheme::Ed25519 => {
                let pair_with_key = |(index, signature): (&usize, _)| {
                    SignedDigest::new(&self.file.validators[*index].key, signature, VOTE_DOMAIN, &digest)
                };
                let items: Vec<_> = signers.iter().zip(signatures.as_chunks().0).map(pair_with_key).collect();
                !verify_signatures_with_library(&items).contains(&false)
            }
            Scheme::Bls => {
                let message = [&b"\x04mesa"[..], &[VOTE_DOMAIN], &digest].concat();
                let keys: Vec<&BlsKey> = signers.iter().map(|index| &self.bls_keys[*index]).collect();
                BlsSignature::deserialize(signatures).is_ok_and(|aggregate| {
                    aggregate.fast_aggregate_verify(true, &message, BLS_SIGNATURE_TAG, &keys) == BLST_SUCCESS
                })
            }
        };
        if is_valid { Ok(vote) } else { Err(ConfirmationError::InvalidSignature) }
    }

    /// Returns the vote, the signers' indexes and the signature bytes.
    fn decode_confirmation<'a>(&self, confirmation: &'a [u8]) -> Option<(Vote, Vec<usize>, &'a [u8])> {
        let mut cursor = Cursor(confirmation);
        let vote = Vote {
            slot: cursor.read_u64()?,
            block_id: cursor.read_array()?,
            result_hash: cursor.read_array()?,
            root_id: cursor.read_array()?,
            root_result_hash: cursor.read_array()?,
        };
        let validator_count = self.file.validators.len();
        let bitmap_length =
            cursor.read_u32().filter(|length| *length as usize == validator_count.div_ceil(8))?;
        let bitmap = cursor.read_bytes(bitmap_length as usize)?;
        let signers: Vec<usize> =
            (0..8 * bitmap.len()).filter(|index| bitmap[index / 8] >> (index % 8) & 1 == 1).collect();
        cursor.read_u8().filter(|tag| *tag == self.file.scheme as u8)?;
        let signature_length = match self.file.scheme {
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
