//! Recognizes a network that runs entirely on this machine, whose answers need no `--trust-node`.

use std::net::SocketAddr;
use std::path::Path;

use mesa_gateway::{GatewayConfig, Role};
use mesa_testnet::NetworkDirectory;
use mesa_types::ChainId;
use mesa_validator::Config;

pub(super) fn parse_loopback_port(address: &str) -> Option<u16> {
    let authority = address.split_once("://").map_or(address, |(_, authority)| authority);
    let address: SocketAddr =
        authority.trim_end_matches('/').replace("localhost:", "127.0.0.1:").parse().ok()?;
    address.ip().is_loopback().then_some(address.port())
}

/// Returns the chain of the network directory at `path` if each of `addresses` is that of a validator in it that has
/// no remote peers, or of a gateway in it that lists only those.
/// On any other network, even a configured port may be a tunnel to another party's node.
pub fn find_local_chain(path: &Path, addresses: &[String]) -> Option<ChainId> {
    let mut ports: Vec<_> =
        addresses.iter().map(|address| parse_loopback_port(address)).collect::<Option<_>>()?;
    let directory = NetworkDirectory::new(path);
    let load_gateway = |index| {
        GatewayConfig::load(&directory.get_gateway_path(index).join("config.toml"), Role::Gateway).ok()
    };
    for config in (0..).map_while(load_gateway) {
        if ports.extract_if(.., |port| *port == config.rpc_listen.port()).count() > 0 {
            let validator_ports =
                config.validator_addresses.iter().map(|address| parse_loopback_port(address));
            ports.extend(validator_ports.collect::<Option<Vec<_>>>().filter(|ports| !ports.is_empty())?);
        }
    }
    for index in directory.list_validators().ok()? {
        let Ok(config) = Config::load(&directory.get_config_path(index)) else { continue };
        ports.retain(|port| *port != config.rpc_listen.port() || !config.peer_listen.ip().is_loopback());
        if ports.is_empty() {
            return Some(directory.read_genesis().ok()?.compute_chain_id());
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_addresses_have_a_local_port() {
        for address in ["127.0.0.1:8900", "http://localhost:8900/", "ws://[::1]:8900"] {
            assert_eq!(parse_loopback_port(address), Some(8900), "{address}");
        }
        for address in ["192.0.2.1:8900", "localhost.example:8900", "https://node.example/localhost:8900"] {
            assert_eq!(parse_loopback_port(address), None, "{address}");
        }
    }
}
