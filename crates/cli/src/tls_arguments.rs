//! The options with which a command calls nodes over TLS, or configures new nodes for it.

use std::path::PathBuf;

use mesa_client::{ClientError, TlsOptions};
use mesa_testnet::TlsMode;

#[derive(clap::Args)]
pub struct ClientTlsArguments {
    /// A PEM file with the only certificate authorities to trust for https:// addresses [default: the system's].
    #[arg(long, global = true, env = "MESA_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// A PEM client certificate, for nodes that require one.
    #[arg(long, global = true, env = "MESA_TLS_CERTIFICATE", value_name = "FILE")]
    tls_certificate: Option<PathBuf>,
    /// The PEM private key of --tls-certificate.
    #[arg(long, global = true, env = "MESA_TLS_KEY", value_name = "FILE")]
    tls_key: Option<PathBuf>,
}

impl ClientTlsArguments {
    /// Makes every connection of this process use the files, if any is given.
    pub fn apply_to_process(self) -> Result<(), ClientError> {
        let options = TlsOptions {
            ca_file: self.tls_ca,
            certificate_file: self.tls_certificate,
            key_file: self.tls_key,
        };
        if options == TlsOptions::default() { Ok(()) } else { mesa_client::set_process_tls(&options) }
    }
}

#[derive(clap::Args, Default, PartialEq)]
pub struct ServerTlsArguments {
    /// Serves RPC over TLS. A test network gets generated certificates in tls/. Otherwise, put node.pem and node.key
    /// beside the validator's config.toml.
    #[arg(long)]
    tls: bool,
    /// Also requires client certificates, from the test network's authority or from one in ca.pem beside config.toml.
    #[arg(long, requires = "tls")]
    tls_client_certificates: bool,
}

impl ServerTlsArguments {
    pub fn get_mode(&self) -> TlsMode {
        match (self.tls, self.tls_client_certificates) {
            (false, _) => TlsMode::Off,
            (true, false) => TlsMode::Server,
            (true, true) => TlsMode::Mutual,
        }
    }
}
