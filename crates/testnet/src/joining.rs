//! The files of a validator that is not in the genesis.

use std::net::SocketAddr;

use anyhow::Context;
use mesa_crypto::{KeyFile, SigningKey};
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
    /// Where it serves RPC. Monitoring uses the next port.
    pub rpc_address: SocketAddr,
    /// Its `[tuning]` table.
    pub tuning: Tuning,
}

impl JoiningValidator {
    /// Writes the key and a configuration into the first unused validator directory after the genesis validators'.
    /// Returns that directory's index, which is not the validator's id, and the configuration.
    pub fn write(&self, directory: &NetworkDirectory) -> anyhow::Result<(usize, Config)> {
        self.bootstrap_peers.iter().try_for_each(|address| parse_address(address).map(drop))?;
        let (peer, rpc) = (parse_address(&self.address)?.into(), self.rpc_address);
        let monitoring_port = rpc.port().checked_add(1).context("base port is 65535, expected less")?;
        let listeners = Listeners { peer, rpc, monitoring: SocketAddr::new(rpc.ip(), monitoring_port) };
        let genesis_count = directory.read_genesis()?.validators.len();
        let index = directory.list_validators()?.last().map_or(0, |index| index + 1).max(genesis_count);
        let config = directory.write_config(index, listeners, &self.bootstrap_peers, &self.tuning)?;
        KeyFile { key: self.key.clone(), wallet: None }.write(&config.key_file)?;
        Ok((index, config))
    }
}
