//! The table `[tls]` of a node's configuration, and the reload of its files on SIGHUP.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{anyhow, bail, ensure};
use mesa_client::{TlsOptions, set_process_tls};
use mesa_rpc::{RpcConfig, ServerTls, TlsFiles};
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};

/// The PEM files with which a node serves RPC, and calls other nodes' RPC. `docs/public-endpoint.md` lists the keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// The certificate of `rpc_listen`, followed by its intermediate ones. Without it, that port has no TLS.
    pub certificate_file: Option<PathBuf>,
    /// The private key of `certificate_file`.
    pub key_file: Option<PathBuf>,
    /// Requires of each client a certificate from one of these authorities.
    pub client_ca_file: Option<PathBuf>,
    /// The authorities of other nodes' certificates. The default is the system's.
    pub upstream_ca_file: Option<PathBuf>,
    /// The client certificate for other nodes.
    pub upstream_certificate_file: Option<PathBuf>,
    /// The private key of `upstream_certificate_file`.
    pub upstream_key_file: Option<PathBuf>,
}

impl TlsConfig {
    /// Whether it names no file.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Iterates over the paths that it has.
    pub fn iter_paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let server_files = [&mut self.certificate_file, &mut self.key_file, &mut self.client_ca_file];
        let upstream_files =
            [&mut self.upstream_ca_file, &mut self.upstream_certificate_file, &mut self.upstream_key_file];
        server_files.into_iter().chain(upstream_files).flatten()
    }

    /// Resolves relative paths against `directory`.
    pub fn resolve_paths(&mut self, directory: &Path) {
        self.iter_paths().for_each(|path| *path = directory.join(&path));
    }

    /// Returns the files with which the node calls others.
    pub fn get_upstream_options(&self) -> TlsOptions {
        TlsOptions {
            ca_file: self.upstream_ca_file.clone(),
            certificate_file: self.upstream_certificate_file.clone(),
            key_file: self.upstream_key_file.clone(),
        }
    }

    /// Returns the files of the listener on `rpc_listen`, or `None` if that may be plain.
    pub fn select_files(&self, rpc_listen: SocketAddr, rpc: &RpcConfig) -> anyhow::Result<Option<TlsFiles>> {
        match (self.certificate_file.clone(), self.key_file.clone(), self.client_ca_file.clone()) {
            (Some(certificate_file), Some(key_file), client_ca_file) => {
                Ok(Some(TlsFiles { certificate_file, key_file, client_ca_file }))
            }
            (None, None, None) => {
                ensure!(
                    rpc_listen.ip().to_canonical().is_loopback() || rpc.allows_plaintext,
                    "rpc_listen is {rpc_listen}, which is not on loopback, so it needs certificate_file and key_file in \
                     [tls]. On a trusted network, set allows_plaintext = true in [tuning.rpc] instead"
                );
                Ok(None)
            }
            _ => bail!("to serve TLS, [tls] needs both certificate_file and key_file"),
        }
    }

    fn load_upstream_files(&self) -> anyhow::Result<()> {
        let options = self.get_upstream_options();
        // The command's own options stay otherwise.
        if options != TlsOptions::default() {
            set_process_tls(&options)?;
        }
        Ok(())
    }

    /// Reads the files, and again after each SIGHUP. Returns the certificate of the listener on `rpc_listen`.
    pub fn load_files(
        &self,
        rpc_listen: SocketAddr,
        rpc: &RpcConfig,
    ) -> anyhow::Result<Option<Arc<ServerTls>>> {
        let tls = self
            .select_files(rpc_listen, rpc)?
            .map(ServerTls::load)
            .transpose()
            .map_err(|cause| anyhow!(cause))?;
        self.load_upstream_files()?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let mut hangups = {
            let _guard = runtime.enter();
            signal(SignalKind::hangup())?
        };
        let (config, server_tls) = (self.clone(), tls.clone());
        // The files may be on a slow disk, so no runtime's thread reads them.
        std::thread::Builder::new().name("tls-reload".into()).spawn(move || {
            while runtime.block_on(hangups.recv()).is_some() {
                config.reload_files(server_tls.as_deref());
            }
        })?;
        Ok(tls)
    }

    fn reload_files(&self, tls: Option<&ServerTls>) {
        if let Err(error) = self.load_upstream_files() {
            tracing::error!(%error, "the previous upstream TLS settings stay");
        }
        match tls.map(|tls| tls.reload_files().map(|()| tls.get_expiry_time())) {
            Some(Ok(expiry_time)) => tracing::info!(expiry_time, "reloaded the TLS certificate"),
            Some(Err(error)) => tracing::error!(error, "the previous TLS certificate stays"),
            None => tracing::info!("received SIGHUP, and rpc_listen has no TLS certificate to reload"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_listener_beyond_loopback_needs_a_setting() {
        let is_valid = |text: &str, address: &str, allows_plaintext| {
            let rpc = RpcConfig { allows_plaintext, ..RpcConfig::default() };
            toml::from_str::<TlsConfig>(text).unwrap().select_files(address.parse().unwrap(), &rpc).is_ok()
        };
        assert!(is_valid("", "127.0.1.2:1", false) && is_valid("", "[::1]:1", false));
        for address in ["0.0.0.0:1", "[::]:1", "192.0.2.1:1"] {
            assert!(!is_valid("", address, false) && !is_valid("upstream_ca_file = 'a'", address, false));
            assert!(
                is_valid("", address, true)
                    && is_valid("certificate_file = 'a'\nkey_file = 'b'", address, false)
            );
        }
        assert!(!is_valid("client_ca_file = 'a'", "127.0.0.1:1", true));
    }
}
