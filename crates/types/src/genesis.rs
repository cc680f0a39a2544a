//! The network's fixed parameters: the content of `genesis.json` (specification, section 6).

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::block::{FIRST_RULES_VERSION, MAX_BLOCK_BYTES};
use crate::encoding::append_encoded;
use crate::predecessor::{InheritedWallets, Predecessor, PredecessorTip, version_1_name};
use crate::signing::{BlsProofOfPossession, BlsPublicKey};
use crate::transaction::MAX_TRANSACTION_BYTES;
use crate::{BlockId, BlockResult, ChainId, Hash, PublicKey};

/// The latest genesis format version. Version 1 has neither `rules_version` nor `predecessor`.
pub const GENESIS_VERSION: u32 = 2;
/// The first rules version of a version 1 genesis whose `name` states none.
const VERSION_1_RULES_VERSION: u8 = 4;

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
    /// The format version, 1 or 2.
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
    /// The rules version of the first block. Version 2 requires it, and version 1 omits it.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rules_version: Option<u8>,
    /// The chain that this one continues after a disaster. Version 1 omits it.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub predecessor: Option<Predecessor>,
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
        check("version", self.version.into(), 1, GENESIS_VERSION.into())?;
        if self.version == 1 {
            let has_later_field = self.rules_version.is_some() || self.predecessor.is_some();
            check("version with rules_version or predecessor", 1, 1 + u128::from(has_later_field), 2)?;
        } else {
            let rules_version = self.rules_version.unwrap_or(0);
            check("rules_version", rules_version.into(), FIRST_RULES_VERSION.into(), u8::MAX.into())?;
        }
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

    /// Returns the rules version of the chain's first block.
    pub fn get_initial_rules_version(&self) -> u8 {
        (self.rules_version)
            .or_else(|| version_1_name::parse_rules_version(&self.name))
            .unwrap_or(VERSION_1_RULES_VERSION)
    }

    /// Returns the chain that this one continues, and its last block.
    pub fn get_predecessor_tip(&self) -> Option<PredecessorTip> {
        if self.version == 1 {
            return version_1_name::parse_tip(&self.name);
        }
        let &Predecessor { chain_id, height, result_hash, .. } = self.predecessor.as_ref()?;
        Some(PredecessorTip { chain_id, height, result_hash })
    }

    /// Lists the wallets of every earlier chain, oldest chain first.
    pub fn list_inherited_wallets(&self) -> Vec<InheritedWallets> {
        if self.version == 1 {
            return version_1_name::parse_inherited_wallets(&self.name).unwrap_or_default();
        }
        self.predecessor.as_ref().map_or_else(Vec::new, |predecessor| predecessor.inherited_wallets.clone())
    }

    /// Computes the chain id.
    pub fn compute_chain_id(&self) -> ChainId {
        let mut bytes = Vec::new();
        append_encoded(&mut bytes, self);
        // A client that compares only the id must not accept fields that a node has added to a version 1 genesis.
        if self.version > 1 || self.rules_version.is_some() || self.predecessor.is_some() {
            append_encoded(&mut bytes, &(self.rules_version.unwrap_or(0), &self.predecessor));
        }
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

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn parse_genesis(fields: serde_json::Value) -> Genesis {
        let mut value = json!({
            "version": 1, "name": "test", "state_hash": "01".repeat(32), "scheme": "ed25519", "slot_duration_ms": 10,
            "window_timeout_ms": 200, "epoch_length_windows": 128, "max_block_bytes": 1 << 20,
            "validators": [{"stake": 1, "key": "02".repeat(32), "bls": null}],
        });
        value.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        serde_json::from_value(value).unwrap()
    }

    fn build_predecessor_json() -> serde_json::Value {
        json!({
            "chain_id": "03".repeat(32), "height": 9, "slot": 12, "block_id": "04".repeat(32),
            "result_hash": "05".repeat(32), "block_time_ms": 7,
            "inherited_wallets": [{"chain_prefix": "0303030303", "wallet_count": 8}],
            "retirement_quorums":
                [{"chain_id": "03".repeat(32), "required_stake": 1, "members": [{"stake": 1, "key": "02".repeat(32)}]}],
            "destroyed_keys": ["06".repeat(32)],
        })
    }

    #[test]
    fn both_versions_state_the_same_predecessor() {
        let (chain_id, result_hash) = (ChainId([3; 32]), Hash([5; 32]));
        let name = format!(
            "test, with the addresses of 0303030303:8, after height 9 of chain {chain_id} with result {result_hash} \
             under rules version 3"
        );
        let version_2 = json!({"version": 2, "rules_version": 3, "predecessor": build_predecessor_json()});
        for genesis in [json!({"name": name}), version_2].map(parse_genesis) {
            genesis.check_values().unwrap();
            assert_eq!(genesis.get_initial_rules_version(), 3);
            assert_eq!(
                genesis.get_predecessor_tip(),
                Some(PredecessorTip { chain_id, height: 9, result_hash })
            );
            let wallets = InheritedWallets { chain_prefix: chain_id.into(), wallet_count: 8 };
            assert_eq!(genesis.list_inherited_wallets(), [wallets]);
        }
        let named = parse_genesis(json!({"version": 2, "rules_version": 4, "name": name}));
        assert_eq!((named.get_initial_rules_version(), named.get_predecessor_tip()), (4, None));
        assert_eq!(parse_genesis(json!({})).get_initial_rules_version(), 4);
    }

    #[test]
    fn a_field_that_the_version_does_not_define_changes_the_chain_id_and_is_refused() {
        let valid = [json!({}), json!({"version": 2, "rules_version": 4})].map(parse_genesis);
        let invalid = [
            json!({"rules_version": 4}),
            json!({"predecessor": build_predecessor_json()}),
            json!({"version": 2}),
        ];
        for genesis in invalid.map(parse_genesis) {
            assert!(genesis.check_values().is_err(), "{genesis:?}");
            assert!(valid.iter().all(|valid| valid.compute_chain_id() != genesis.compute_chain_id()));
        }
    }
}
