//! The authorities that this process trusts, and the certificate that it presents to nodes.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use parking_lot::RwLock;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore};

use crate::ClientError;
use crate::socket::NodeUrl;

/// The PEM files for `https` and `wss` addresses.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TlsOptions {
    /// The only authorities to trust. The default is the system's, or those in `SSL_CERT_FILE` and `SSL_CERT_DIR`.
    pub ca_file: Option<PathBuf>,
    /// A client certificate, followed by its intermediate ones.
    pub certificate_file: Option<PathBuf>,
    /// The private key of `certificate_file`.
    pub key_file: Option<PathBuf>,
}

static DEFAULT_CONFIG: LazyLock<Result<Arc<ClientConfig>, String>> =
    LazyLock::new(|| TlsOptions::default().build_config());
static PROCESS_CONFIG: RwLock<Option<Arc<ClientConfig>>> = RwLock::new(None);
/// By host and port.
static NODE_CONFIGS: RwLock<BTreeMap<(String, u16), Arc<ClientConfig>>> = RwLock::new(BTreeMap::new());

fn build_file_error(subject: &str, path: &Path, cause: impl std::fmt::Display) -> String {
    format!("cannot use the {subject} {}: {cause}", path.display())
}

fn read_certificates(subject: &str, path: &Path) -> Result<Vec<CertificateDer<'static>>, String> {
    let certificates = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    Some(certificates.map_err(|error| build_file_error(subject, path, error))?)
        .filter(|certificates| !certificates.is_empty())
        .ok_or_else(|| build_file_error(subject, path, "it has no PEM certificate"))
}

impl TlsOptions {
    fn read_roots(&self) -> Result<RootCertStore, String> {
        let mut roots = RootCertStore::empty();
        if let Some(path) = &self.ca_file {
            for authority in read_certificates("CA file", path)? {
                roots.add(authority).map_err(|error| build_file_error("CA file", path, error))?;
            }
            return Ok(roots);
        }
        let loaded = rustls_native_certs::load_native_certs();
        roots.add_parsable_certificates(loaded.certs);
        if roots.is_empty() {
            let cause: String = loaded.errors.iter().map(|error| format!(" ({error})")).collect();
            return Err(format!("no root certificate is installed{cause}; name a CA file"));
        }
        Ok(roots)
    }

    fn build_config(&self) -> Result<Arc<ClientConfig>, String> {
        let builder =
            ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
                .with_safe_default_protocol_versions()
                .expect("the provider supports the default versions")
                .with_root_certificates(self.read_roots()?);
        let config = match (&self.certificate_file, &self.key_file) {
            (None, None) => builder.with_no_client_auth(),
            (Some(certificate_file), Some(key_file)) => {
                let chain = read_certificates("client certificate", certificate_file)?;
                let key = PrivateKeyDer::from_pem_file(key_file)
                    .map_err(|error| build_file_error("TLS key", key_file, error))?;
                builder
                    .with_client_auth_cert(chain, key)
                    .map_err(|error| build_file_error("TLS key", key_file, error))?
            }
            _ => return Err("a client certificate needs both its certificate file and its key file".into()),
        };
        Ok(config.into())
    }
}

/// Reads the files of `options`, and uses them for every later connection of this process. Call it again after the
/// files change. After an error, the previous settings stay.
pub fn set_process_tls(options: &TlsOptions) -> Result<(), ClientError> {
    *PROCESS_CONFIG.write() = Some(options.build_config().map_err(ClientError::InvalidInput)?);
    Ok(())
}

/// Like [`set_process_tls`], and overrides it, for the host and the port of `address`.
pub fn set_node_tls(address: &str, options: &TlsOptions) -> Result<(), ClientError> {
    let (url, config) =
        (NodeUrl::parse(address)?, options.build_config().map_err(ClientError::InvalidInput)?);
    NODE_CONFIGS.write().insert((url.host, url.port), config);
    Ok(())
}

pub(crate) fn get_tls_config(url: &NodeUrl) -> Result<Arc<ClientConfig>, String> {
    let config = NODE_CONFIGS.read().get(&(url.host.clone(), url.port)).cloned();
    config.or_else(|| PROCESS_CONFIG.read().clone()).map_or_else(|| DEFAULT_CONFIG.clone(), Ok)
}
