//! The certificates of a test network. Its authority's key derives from the seed, so every host can issue its own.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::Context;
use mesa_client::TlsOptions;
use mesa_node::tls::TlsConfig;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, KeyUsagePurpose};

use crate::NetworkDirectory;
use crate::directory::create_directory;
use crate::state::derive_key;

const TLS_DIRECTORY: &str = "tls";
/// What precedes a P-256 scalar in PKCS #8, without the public key. Browsers accept no Ed25519 certificate.
const PKCS8_PREFIX: [u8; 35] = [
    0x30, 0x41, 2, 1, 0, 0x30, 0x13, 6, 7, 0x2a, 0x86, 0x48, 0xce, 0x3d, 2, 1, 6, 8, 0x2a, 0x86, 0x48, 0xce,
    0x3d, 3, 1, 7, 4, 0x27, 0x30, 0x25, 2, 1, 1, 4, 0x20,
];

/// How the nodes of a network serve RPC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TlsMode {
    /// Without TLS.
    #[default]
    Off,
    /// Over TLS.
    Server,
    /// Over TLS, and only to clients with a certificate.
    Mutual,
}

impl TlsMode {
    /// Returns the `[tls]` table of a node whose files are in `directory`.
    fn build_config(self, directory: &Path) -> TlsConfig {
        let get_path = |name: &str, is_used: bool| is_used.then(|| directory.join(name));
        let (has_tls, is_mutual) = (self != Self::Off, self == Self::Mutual);
        TlsConfig {
            certificate_file: get_path("node.pem", has_tls),
            key_file: get_path("node.key", has_tls),
            client_ca_file: get_path("ca.pem", is_mutual),
            upstream_ca_file: get_path("ca.pem", has_tls),
            upstream_certificate_file: get_path("client.pem", is_mutual),
            upstream_key_file: get_path("client.key", is_mutual),
        }
    }

    /// Returns the `[tls]` table of a test network's node, which shares the files in the network's directory.
    pub(crate) fn build_test_config(self) -> TlsConfig {
        self.build_config(&Path::new("..").join(TLS_DIRECTORY))
    }

    /// Returns the `[tls]` table of a production node, whose operator puts the files beside its configuration.
    pub fn build_production_config(self) -> TlsConfig {
        TlsConfig {
            upstream_ca_file: None,
            upstream_certificate_file: None,
            upstream_key_file: None,
            ..self.build_config(Path::new(""))
        }
    }
}

/// Returns the address at which this machine reaches a listener on `address` that has `tls`.
pub(crate) fn format_rpc_address(address: SocketAddr, tls: &TlsConfig) -> String {
    let host = if address.ip().is_unspecified() { Ipv4Addr::LOCALHOST.into() } else { address.ip() };
    let scheme = if tls.certificate_file.is_some() { "https://" } else { "" };
    format!("{scheme}{}", SocketAddr::new(host, address.port()))
}

/// Lets this process call the node on `address` with the files with which that calls others.
pub(crate) fn trust_node(address: SocketAddr, tls: &TlsConfig) -> anyhow::Result<()> {
    if tls.certificate_file.is_some() {
        mesa_client::set_node_tls(&format_rpc_address(address, tls), &tls.get_upstream_options())?;
    }
    Ok(())
}

impl NetworkDirectory {
    fn get_tls_path(&self, name: &str) -> PathBuf {
        self.get_path().join(TLS_DIRECTORY).join(name)
    }

    /// Returns the files with which a client reaches a test network that has TLS.
    pub fn get_tls_options(&self) -> TlsOptions {
        let [ca_file, certificate_file, key_file] =
            ["ca.pem", "client.pem", "client.key"].map(|name| Some(self.get_tls_path(name)));
        TlsOptions { ca_file, certificate_file, key_file }
    }

    /// Writes the authority of `seed`, a client's certificate, and one for the nodes with `node_names`, unless they exist.
    pub(crate) fn write_certificates(&self, seed: &str, node_names: Vec<String>) -> anyhow::Result<()> {
        if self.get_tls_path("client.key").exists() {
            return Ok(());
        }
        let mut scalar = derive_key("test-authority", seed, 0).get_seed();
        // That keeps it below the order of the curve.
        scalar[0] >>= 1;
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        params.distinguished_name.push(DnType::CommonName, "Mesa test authority");
        let key = KeyPair::try_from([&PKCS8_PREFIX[..], &scalar].concat())?;
        let issuer = CertifiedIssuer::self_signed(params, key)?;
        create_directory(&self.get_path().join(TLS_DIRECTORY))?;
        let write_file = |name: &str, text: String| {
            let path = self.get_tls_path(name);
            let mode =
                if name.ends_with(".key") { mesa_files::PRIVATE_MODE } else { mesa_files::DEFAULT_MODE };
            mesa_files::create_file(&path, text.as_bytes(), mode)
                .with_context(|| format!("cannot write {}", path.display()))
        };
        write_file("ca.pem", issuer.pem())?;
        for (name, subject_names) in [("node", node_names), ("client", vec!["client".to_owned()])] {
            let (mut params, key) = (
                CertificateParams::new(subject_names)?,
                KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?,
            );
            params.distinguished_name.push(DnType::CommonName, format!("Mesa test {name}"));
            params.use_authority_key_identifier_extension = true;
            write_file(&format!("{name}.pem"), params.signed_by(&key, &issuer)?.pem())?;
            write_file(&format!("{name}.key"), key.serialize_pem())?;
        }
        Ok(())
    }
}
