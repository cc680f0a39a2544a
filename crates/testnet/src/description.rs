//! A production network, described by public values only.

use std::collections::HashSet;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use mesa_crypto::{Committee, is_weak_key};
use mesa_node::tls::TlsConfig;
use mesa_types::genesis::BlsIdentity;
use mesa_types::state::StateTables;
use mesa_types::{AssetId, ChainId, Genesis, PublicKey, SignatureScheme, ValidatorInfo};
use mesa_validator::Tuning;
use serde::{Deserialize, Serialize};

use crate::directory::{Listeners, select_peer_bind_address, write_json};
use crate::hosts::{classify_host, read_text};
use crate::state::{append_wallet, build_asset, build_global};
use crate::{ChainParameters, NetworkDirectory};

/// The TOML file from which every operator builds the same genesis. `docs/deployment.md` has an example.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkDescription {
    /// The key of wallet 0, which creates assets and markets and receives fees.
    operator_key: PublicKey,
    fee_asset: FeeAsset,
    #[serde(default)]
    chain: ChainParameters,
    validators: Vec<Validator>,
    /// Accepts a validator with 1/3 of the stake or more. It is not part of the chain id.
    #[serde(default)]
    allow_dominant_stake: bool,
    /// The [`CreationRecord`], which is next to the description.
    #[serde(skip)]
    record_path: PathBuf,
}

/// The chains that were created from a description. Every operator must derive the same chain id from it, so only
/// this record shows that a network is created a second time.
#[derive(Serialize, Deserialize)]
struct CreationRecord {
    version: u32,
    chain_id: ChainId,
    directory: PathBuf,
    #[serde(default)]
    earlier_chain_ids: Vec<ChainId>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct FeeAsset {
    symbol: String,
    decimals: u8,
    /// The operator's balance in minor units. It pays the fee of the first mint.
    initial_supply: u64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Validator {
    address: String,
    stake: u64,
    key: PublicKey,
    bls: Option<BlsIdentity>,
}

impl NetworkDescription {
    /// Reads the file at `path`.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let context = || format!("cannot read network description {}", path.display());
        let description: Self =
            toml::from_str(&read_text(path).with_context(context)?).with_context(context)?;
        Ok(Self { record_path: path.with_extension("created.json"), ..description })
    }

    /// Fails if `chain_id` was created before, and otherwise returns the chains that were. An installation copies the
    /// created directories, so they do not show whether a chain has run.
    fn check_chain_unused(&self, chain_id: ChainId) -> anyhow::Result<Vec<ChainId>> {
        let path = &self.record_path;
        if !path.exists() {
            return Ok(Vec::new());
        }
        let context = || format!("cannot read {}", path.display());
        let record: CreationRecord =
            serde_json::from_str(&read_text(path).with_context(context)?).with_context(context)?;
        let chain_ids = [record.earlier_chain_ids, vec![record.chain_id]].concat();
        ensure!(
            !chain_ids.contains(&chain_id),
            "this description already created chain {chain_id}, and a second network with that id would accept \
             the first one's blocks and transactions. For a new network, set another name in [chain]. To write the \
             same network's files again, delete {}",
            path.display()
        );
        Ok(chain_ids)
    }

    fn check_stake_distribution(&self) -> anyhow::Result<()> {
        let total_stake: u128 = self.validators.iter().map(|validator| u128::from(validator.stake)).sum();
        for Validator { address, stake, .. } in &self.validators {
            ensure!(
                self.allow_dominant_stake || 3 * u128::from(*stake) < total_stake,
                "validator {address} has stake {stake} of {total_stake}, expected under 1/3: its failure would stop the \
                 ledger, and a second process with its key could fork it. To accept that, put `allow_dominant_stake = true` \
                 on the description's first line"
            );
        }
        Ok(())
    }

    /// Writes the public files and a configuration per validator, which serves RPC on `rpc_address` and
    /// monitoring on the next port. It writes no key and initializes no data directory.
    pub fn write(
        &self,
        directory: &NetworkDirectory,
        rpc_address: SocketAddr,
        tls: &TlsConfig,
        tuning: &Tuning,
    ) -> anyhow::Result<Genesis> {
        tls.select_files(rpc_address, &tuning.rpc)?;
        let tables = self.build_tables()?;
        let is_bls = self.chain.get_scheme(self.validators.len()) == SignatureScheme::Bls;
        let mut addresses = HashSet::new();
        let mut peer_listeners = Vec::new();
        let mut validators = Vec::new();
        for Validator { address, stake, key, bls } in self.validators.iter().cloned() {
            let (bind_address, port) = parse_address(&address)?;
            ensure!(
                addresses.insert(address.to_ascii_lowercase()),
                "address {address} is listed twice, expected once"
            );
            peer_listeners.push(SocketAddr::new(bind_address, port));
            validators.push((ValidatorInfo { stake, key, bls: bls.filter(|_| is_bls) }, address));
        }
        let stake_table = validators.iter().map(|(info, _)| info.clone()).collect();
        let state_hash = mesa_ledger::compute_state_hash(&tables);
        let chain_id = Committee::new(&self.chain.build_genesis(state_hash, stake_table)?)?.get_chain_id();
        self.check_stake_distribution()?;
        let earlier_chain_ids = self.check_chain_unused(chain_id)?;
        let monitoring_port =
            rpc_address.port().checked_add(1).context("base port is 65535, expected less")?;
        let genesis = directory.write_genesis(
            &self.chain,
            crate::directory::InitialTables::Loaded(tables),
            validators,
        )?;
        for (index, peer) in peer_listeners.into_iter().enumerate() {
            let monitoring = SocketAddr::new(rpc_address.ip(), monitoring_port);
            directory.write_config(
                index,
                Listeners { peer, rpc: rpc_address, monitoring, tls: tls.clone() },
                &[],
                None,
                tuning,
            )?;
        }
        let record = CreationRecord {
            version: 1,
            chain_id,
            directory: std::path::absolute(directory.get_path())?,
            earlier_chain_ids,
        };
        // The description may be in a read-only directory, or be a pipe.
        if let Err(error) = write_json(&self.record_path, &record) {
            tracing::warn!("a second network from this description will not be noticed: {error:#}");
        }
        Ok(genesis)
    }

    fn build_tables(&self) -> anyhow::Result<StateTables> {
        let FeeAsset { ref symbol, decimals, initial_supply } = self.fee_asset;
        let min_fee = self.chain.min_fee.unwrap_or(1);
        ensure!(!is_weak_key(&self.operator_key), "operator_key {} is a weak key", self.operator_key);
        ensure!(
            initial_supply >= min_fee,
            "initial_supply is {initial_supply}, expected at least min_fee {min_fee}"
        );
        let mut tables = StateTables {
            global: build_global(min_fee, self.chain.get_block_cost_limit()),
            assets: vec![build_asset(symbol, decimals, 0)?],
            ..StateTables::default()
        };
        append_wallet(&mut tables, self.operator_key, [(AssetId::FEE, initial_supply)]);
        Ok(tables)
    }
}

pub(crate) fn parse_address(address: &str) -> anyhow::Result<(IpAddr, u16)> {
    let parts =
        address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse::<NonZeroU16>().ok()?)));
    let (host, port) = parts.with_context(|| format!("address is {address:?}, expected host:port"))?;
    classify_host(host).with_context(|| format!("address {address:?} is invalid"))?;
    Ok((select_peer_bind_address(host), port.get()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_description(key: mesa_types::PublicKey, name: &str) -> String {
        format!(
            "allow_dominant_stake = true\noperator_key = '{key}'\n\
             fee_asset = {{ symbol = 'USD', decimals = 2, initial_supply = 9 }}\n\
             chain.name = '{name}'\nvalidators = [{{ address = '127.0.0.1:8800', stake = 5, key = '{key}' }}]"
        )
    }

    #[test]
    fn a_chain_that_may_have_run_is_not_created_again() {
        let temporary = tempfile::tempdir().unwrap();
        let key = mesa_crypto::SigningKey::generate().get_public_key();
        let create_network = |name: &str, directory: &str| {
            let path = temporary.path().join("network.toml");
            std::fs::write(&path, build_description(key, name)).unwrap();
            let directory = NetworkDirectory::new(temporary.path().join(directory));
            let description = NetworkDescription::read(&path).unwrap();
            description.write(
                &directory,
                "127.0.0.1:8900".parse().unwrap(),
                &TlsConfig::default(),
                &Tuning::default(),
            )
        };
        let genesis = create_network("a", "first").unwrap();
        assert!(create_network("a", "second").unwrap_err().to_string().contains("already created"));
        std::fs::remove_dir_all(temporary.path().join("first")).unwrap();
        assert!(create_network("a", "first").unwrap_err().to_string().contains("already created"));
        create_network("b", "second").unwrap();
        assert!(create_network("a", "third").unwrap_err().to_string().contains("already created"));
        std::fs::remove_file(temporary.path().join("network.created.json")).unwrap();
        assert_eq!(create_network("a", "third").unwrap(), genesis);
    }

    fn create_in_new_directory(text: &str) -> anyhow::Result<ChainId> {
        let temporary = tempfile::tempdir()?;
        let path = temporary.path().join("network.toml");
        std::fs::write(&path, text)?;
        let directory = NetworkDirectory::new(temporary.path().join("network"));
        let genesis = NetworkDescription::read(&path)?.write(
            &directory,
            "127.0.0.1:8900".parse()?,
            &TlsConfig::default(),
            &Tuning::default(),
        )?;
        Ok(genesis.compute_chain_id())
    }

    /// A stated limit: each operator has a copy, and all must derive one id.
    #[test]
    fn a_copied_description_creates_the_same_chain_only_with_the_same_name() {
        let key = mesa_crypto::SigningKey::generate().get_public_key();
        let [original, copy, renamed] =
            ["a", "a", "b"].map(|name| create_in_new_directory(&build_description(key, name)).unwrap());
        assert!(copy == original && renamed != original);
    }

    #[test]
    fn a_third_of_the_stake_in_one_validator_needs_an_option() {
        let generate_key = || mesa_crypto::SigningKey::generate().get_public_key();
        for (other_stakes, is_refused) in [([4, 3, 3], true), ([4, 4, 3], false)] {
            let others = (1..).zip(other_stakes).map(|(port, stake)| {
                format!("{{ address = '127.0.0.1:{port}', stake = {stake}, key = '{}' }}, ", generate_key())
            });
            let text = build_description(generate_key(), "a")
                .replace('[', &format!("[{}", String::from_iter(others)));
            create_in_new_directory(&text).unwrap();
            let result = create_in_new_directory(&text.replace("allow_dominant_stake = true", ""));
            assert_eq!(
                result.err().map(|error| error.to_string().contains("stake 5 of 15")),
                is_refused.then_some(true)
            );
        }
    }

    #[test]
    fn address_that_no_peer_can_dial_is_refused() {
        assert_eq!(parse_address("[::1]:8800").unwrap(), ("::1".parse().unwrap(), 8800));
        for address in [
            "a",
            ":8800",
            "a:0",
            " a:8800",
            "http://a:8800",
            "::1:8800",
            "a,b:8800",
            "10.0.0:8800",
            "0.0.0.0:8800",
            "[::]:8800",
            "224.0.0.1:8800",
        ] {
            assert!(parse_address(address).is_err(), "{address:?}");
        }
    }
}
