//! The network's fixed parameters: the content of `genesis.json` (specification, section 6).

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::block::{MAX_BLOCK_BYTES, MAX_SUPPORTED_RULES_VERSION};
use crate::encoding::append_encoded;
use crate::signing::{BlsProofOfPossession, BlsPublicKey};
use crate::transaction::MAX_TRANSACTION_BYTES;
use crate::{BlockId, BlockResult, ChainId, Hash, PublicKey};

/// The genesis format version.
pub const GENESIS_VERSION: u32 = 1;
/// Precedes the rules version at the end of a restored chain's `name`. Released clients refuse a new genesis field.
pub const RULES_VERSION_MARKER: &str = " under rules version ";

/// How validators sign ACKs, votes and timeouts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize, schemars::JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum SignatureScheme {
    /// Certificates list one signature per signer.
    Ed25519,
    /// Certificates hold one aggregate.
    Bls,
}

/// A BLS key with the proof that its owner holds the secret, which rules out rogue-key aggregates.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    Serialize,
    Deserialize,
    schemars::JsonSchema,
    BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct BlsIdentity {
    /// The public key.
    pub key: BlsPublicKey,
    /// The key's signature of itself.
    pub proof_of_possession: BlsProofOfPossession,
}

/// One row of the stake table.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    Serialize,
    Deserialize,
    schemars::JsonSchema,
    BorshDeserialize,
)]
#[serde(deny_unknown_fields)]
pub struct ValidatorInfo {
    /// The validator's voting weight.
    pub stake: u64,
    /// Authenticates its connections and signs its blocks.
    pub key: PublicKey,
    /// Required if the scheme is BLS.
    pub bls: Option<BlsIdentity>,
}

/// Everything that the chain id covers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// Always [`GENESIS_VERSION`].
    pub version: u32,
    /// Distinguishes networks that are otherwise identical.
    pub name: String,
    /// The hash of the state in `genesis.snapshot`.
    pub state_hash: Hash,
    /// The certificate signature scheme.
    pub scheme: SignatureScheme,
    /// The interval between a leader's blocks.
    pub slot_duration_ms: u64,
    /// The initial timeout of a leader window.
    pub window_timeout_ms: u64,
    /// The number of windows between changes of the leader schedule.
    pub epoch_length_windows: u64,
    /// The maximum payload length.
    pub max_block_bytes: u32,
    /// The stake table, indexed by validator id.
    pub validators: Vec<ValidatorInfo>,
}

/// A genesis parameter is out of range.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("genesis {field} is {actual}, expected {expected}")]
pub struct GenesisError {
    field: &'static str,
    expected: String,
    actual: u128,
}

impl Genesis {
    /// Checks the parameters' ranges. Proofs of possession are checked by `mesa-crypto`.
    pub fn check_values(&self) -> Result<(), GenesisError> {
        let check = |field, actual: u128, minimum: u128, maximum: u128| {
            let expected =
                if minimum == maximum { minimum.to_string() } else { format!("{minimum} to {maximum}") };
            (minimum..=maximum).contains(&actual).then_some(()).ok_or(GenesisError {
                field,
                expected,
                actual,
            })
        };
        let validator_count = self.validators.len() as u128;
        let stakes = || self.validators.iter().map(|validator| u128::from(validator.stake));
        let distinct_keys: HashSet<_> = self.validators.iter().map(|validator| validator.key).collect();
        check("version", self.version.into(), GENESIS_VERSION.into(), GENESIS_VERSION.into())?;
        check("validator count", validator_count, 1, u16::MAX.into())?;
        check("distinct validator key count", distinct_keys.len() as u128, validator_count, validator_count)?;
        check("lowest stake", stakes().min().unwrap_or(0), 1, u64::MAX.into())?;
        check("total stake", stakes().sum(), 1, (u64::MAX / 4).into())?;
        check("slot_duration_ms", self.slot_duration_ms.into(), 1, 60_000)?;
        check("window_timeout_ms", self.window_timeout_ms.into(), self.slot_duration_ms.into(), 3_600_000)?;
        check("epoch_length_windows", self.epoch_length_windows.into(), 1, u32::MAX.into())?;
        check(
            "max_block_bytes",
            self.max_block_bytes.into(),
            2 * MAX_TRANSACTION_BYTES as u128,
            MAX_BLOCK_BYTES as u128,
        )?;
        if self.scheme == SignatureScheme::Bls {
            let bls_key_count = self.validators.iter().filter(|validator| validator.bls.is_some()).count();
            check("BLS key count", bls_key_count as u128, validator_count, validator_count)?;
        }
        Ok(())
    }

    /// Returns the rules version of the chain's first block: the one that ends `name`, or else this build's highest.
    pub fn get_initial_rules_version(&self) -> u8 {
        let version = self.name.rsplit_once(RULES_VERSION_MARKER).and_then(|(_, text)| text.parse().ok());
        version.unwrap_or(MAX_SUPPORTED_RULES_VERSION)
    }

    /// Computes the chain id.
    pub fn compute_chain_id(&self) -> ChainId {
        let mut bytes = Vec::new();
        append_encoded(&mut bytes, self);
        ChainId(Hash::digest(&[b"mesa-genesis", &bytes]).0)
    }

    /// Computes the result of the genesis block.
    pub fn compute_result(&self) -> BlockResult {
        BlockResult {
            parent_result_hash: Hash::ZERO,
            block_id: BlockId(self.compute_chain_id().0),
            state_hash: self.state_hash,
            receipts_hash: Hash::ZERO,
        }
    }
}
