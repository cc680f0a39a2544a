//! The files of a validator that is not in the genesis.

use std::net::SocketAddr;

use anyhow::Context;
use mesa_crypto::{KeyFile, SigningKey};
use mesa_node::tls::TlsConfig;
use mesa_types::Hash;
use mesa_validator::fetch_latest_set_hash;
use mesa_validator::{Config, Tuning};

use crate::NetworkDirectory;
use crate::description::parse_address;
use crate::directory::Listeners;

/// The settings of a validator that is to join a running network.
pub struct JoiningValidator {
    /// Its key.
    pub key: SigningKey,
    /// The `host:port` at which peers reach it.
    pub address: String,
    /// The peers that it asks for the current validator set, besides those of the genesis.
    pub bootstrap_peers: Vec<String>,
    /// The hash of a validator set to which those peers' proofs must lead.
    pub trusted_set: Option<Hash>,
    /// Where it serves RPC. Monitoring uses the next port.
    pub rpc_address: SocketAddr,
    /// Its `[tls]` table.
    pub tls: TlsConfig,
    /// Its `[tuning]` table.
    pub tuning: Tuning,
}

impl JoiningValidator {
    /// Returns the hash of the latest set that the bootstrap peers prove, or without any the genesis validators.
    pub fn fetch_set_hash(&self, directory: &NetworkDirectory) -> anyhow::Result<Hash> {
        self.check_addresses()?;
        let addresses = match self.bootstrap_peers.is_empty() {
            true => directory.read_peer_addresses()?,
            false => self.bootstrap_peers.clone(),
        };
        fetch_latest_set_hash(&directory.read_genesis()?, &addresses).context(
            "cannot learn the current validator set; name current validators in --bootstrap-peers, or pass the hash \
             that `mesa admin validators` shows as --trusted-set",
        )
    }

    fn check_addresses(&self) -> anyhow::Result<()> {
        self.bootstrap_peers
            .iter()
            .chain([&self.address])
            .try_for_each(|address| parse_address(address).map(drop))
    }

    /// Writes the key and a configuration into the first unused validator directory after the genesis validators'.
    /// Returns that directory's index, which is not the validator's id, and the configuration.
    pub fn write(&self, directory: &NetworkDirectory) -> anyhow::Result<(usize, Config)> {
        self.check_addresses()?;
        let (peer, rpc) = (parse_address(&self.address)?.into(), self.rpc_address);
        self.tls.select_files(rpc, &self.tuning.rpc)?;
        let monitoring_port = rpc.port().checked_add(1).context("base port is 65535, expected less")?;
        let listeners = Listeners {
            peer,
            rpc,
            monitoring: SocketAddr::new(rpc.ip(), monitoring_port),
            tls: self.tls.clone(),
        };
        let genesis_count = directory.read_genesis()?.validators.len();
        let index = directory.list_validators()?.last().map_or(0, |index| index + 1).max(genesis_count);
        let config = directory.write_config(
            index,
            listeners,
            &self.bootstrap_peers,
            self.trusted_set,
            &self.tuning,
        )?;
        KeyFile { key: self.key.clone(), wallet: None }.write(&config.key_file)?;
        Ok((index, config))
    }
}
