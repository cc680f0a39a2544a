//! The parameters that an operator may override when building a genesis, and their defaults.

use anyhow::Context;
use mesa_overlay::{MAX_FULL_MESH_VALIDATORS, derive_parameters};
use mesa_types::block::{MAX_BLOCK_BYTES, MAX_SUPPORTED_RULES_VERSION};
use mesa_types::genesis::GENESIS_VERSION;
use mesa_types::{Genesis, Hash, SignatureScheme, ValidatorInfo};
use mesa_validator::Tuning;
use serde::Deserialize;
use serde::de::DeserializeOwned;

const DEFAULT_BLOCK_COST_LIMIT: u64 = 8_000_000;
const FULL_MESH_SLOT_DURATION_MS: u64 = 10;
/// An excluded leader still leads in the first rotation of each epoch (rule S2), so that should be a small share.
const ROTATIONS_PER_EPOCH: u64 = 8;
const MIN_EPOCH_WINDOWS: u64 = 128;

/// Overrides of the chain's parameters. Each absent one gets a default that suits the validator count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "the specification defines each field under the same name")]
pub struct ChainParameters {
    pub name: Option<String>,
    pub rules_version: Option<u8>,
    pub scheme: Option<SignatureScheme>,
    pub slot_duration_ms: Option<u64>,
    pub window_timeout_ms: Option<u64>,
    pub epoch_length_windows: Option<u64>,
    pub max_block_bytes: Option<u32>,
    pub min_fee: Option<u64>,
    pub block_cost_limit: Option<u64>,
    /// Selects the genesis format of release ff3b092f, whose `name` states the rules version. Only tests can set it.
    #[serde(skip)]
    pub has_genesis_version_1: bool,
}

impl ChainParameters {
    /// Parses `KEY=VALUE` settings.
    pub fn parse(settings: &[String]) -> anyhow::Result<Self> {
        parse_settings(settings).context("a chain parameter is invalid")
    }

    /// Returns the block cost limit.
    pub fn get_block_cost_limit(&self) -> u64 {
        self.block_cost_limit.unwrap_or(DEFAULT_BLOCK_COST_LIMIT)
    }

    pub(crate) fn get_scheme(&self, validator_count: usize) -> SignatureScheme {
        let is_small = validator_count <= MAX_FULL_MESH_VALIDATORS;
        self.scheme.unwrap_or(if is_small { SignatureScheme::Ed25519 } else { SignatureScheme::Bls })
    }

    pub(crate) fn build_genesis(
        &self,
        state_hash: Hash,
        validators: Vec<ValidatorInfo>,
    ) -> anyhow::Result<Genesis> {
        let derived = derive_parameters(validators.len());
        let slot_duration_ms = self
            .slot_duration_ms
            .or(derived.map(|derived| derived.slot_duration_ms))
            .unwrap_or(FULL_MESH_SLOT_DURATION_MS);
        let epoch_length_windows = (ROTATIONS_PER_EPOCH * validators.len() as u64).max(MIN_EPOCH_WINDOWS);
        let genesis = Genesis {
            version: if self.has_genesis_version_1 { 1 } else { GENESIS_VERSION },
            rules_version: self
                .rules_version
                .or((!self.has_genesis_version_1).then_some(MAX_SUPPORTED_RULES_VERSION)),
            predecessor: None,
            name: self.name.clone().unwrap_or_else(|| "mesa".to_owned()),
            state_hash,
            scheme: self.get_scheme(validators.len()),
            slot_duration_ms,
            window_timeout_ms: self.window_timeout_ms.unwrap_or(slot_duration_ms.saturating_mul(10).max(200)),
            epoch_length_windows: self.epoch_length_windows.unwrap_or(epoch_length_windows),
            max_block_bytes: self
                .max_block_bytes
                .or(derived.map(|derived| derived.max_block_bytes))
                .unwrap_or(MAX_BLOCK_BYTES as u32),
            validators,
        };
        genesis.check_values()?;
        Ok(genesis)
    }
}

/// Parses `KEY=VALUE` settings for the `[tuning]` table of a validator's configuration.
pub fn parse_tuning(settings: &[String]) -> anyhow::Result<Tuning> {
    parse_settings(settings).context("a tuning setting is invalid")
}

/// A value that is not a TOML value is taken as a string, so strings need no quotes. A key may be `TABLE.KEY`.
fn parse_settings<T: DeserializeOwned>(settings: &[String]) -> anyhow::Result<T> {
    let mut table = toml::Table::new();
    for setting in settings {
        let (key, value) =
            setting.split_once('=').with_context(|| format!("setting is {setting:?}, expected KEY=VALUE"))?;
        let key = key.trim().replace('-', "_");
        let (parent, key) = match key.split_once('.') {
            Some((name, key)) => (table.entry(name).or_insert(toml::Table::new().into()).as_table_mut(), key),
            None => (Some(&mut table), &*key),
        };
        parent
            .with_context(|| format!("setting is {setting:?}, but its table has another value"))?
            .insert(key.into(), value.trim().parse().unwrap_or_else(|_| value.trim().into()));
    }
    Ok(table.try_into()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settings_parse_numbers_and_unquoted_strings_and_refuse_unknown_keys() {
        let parameters =
            ChainParameters::parse(&["scheme=bls".into(), "slot-duration-ms = 40".into()]).unwrap();
        assert_eq!((parameters.scheme, parameters.slot_duration_ms), (Some(SignatureScheme::Bls), Some(40)));
        assert_eq!(parse_tuning(&["core_count=2".into()]).unwrap().core_count, Some(2));
        let rpc = parse_tuning(&["rpc.access=public".into(), "rpc.read_threads=7".into()]).unwrap().rpc;
        assert_eq!((rpc.access, rpc.read_threads), (Some(mesa_node::Access::Public), 7));
        let error = format!("{:#}", parse_tuning(&["cores=2".into()]).unwrap_err());
        assert!(error.contains("unknown field `cores`"), "{error}");
    }
}
