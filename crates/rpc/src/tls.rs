//! The certificate with which a node serves RPC over TLS 1.3 (`docs/public-endpoint.md`).

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{CertificateError, RootCertStore, ServerConfig};
use tokio_rustls::TlsAcceptor;

/// The PEM files of a TLS listener.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// The node's certificate, followed by its intermediate ones.
    pub certificate_file: PathBuf,
    /// Its private key.
    pub key_file: PathBuf,
    /// The authorities of which one must have signed each client's certificate. Without it, clients need none.
    pub client_ca_file: Option<PathBuf>,
}

/// The content of [`TlsFiles`] at one time.
struct Identity {
    config: Arc<ServerConfig>,
    certificate: CertificateDer<'static>,
    /// The first and the last Unix time at which `certificate` is valid.
    validity: (u64, u64),
}

/// The current certificate of a listener.
pub struct ServerTls {
    files: TlsFiles,
    identity: RwLock<Identity>,
}

fn build_file_error(key: &str, path: &Path, cause: impl std::fmt::Display) -> String {
    format!("cannot use {key} {}: {cause}", path.display())
}

fn read_certificates(key: &str, path: &Path) -> Result<Vec<CertificateDer<'static>>, String> {
    let certificates = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    Some(certificates.map_err(|error| build_file_error(key, path, error))?)
        .filter(|certificates| !certificates.is_empty())
        .ok_or_else(|| build_file_error(key, path, "it has no PEM certificate"))
}

/// rustls reports each end of the validity period only in the error for a time beyond it.
fn read_validity(certificate: &CertificateDer<'_>) -> Result<(u64, u64), rustls::Error> {
    let (certificate, mut validity) = (ParsedCertificate::try_from(certificate)?, (0, u64::MAX));
    let (roots, algorithms) = (RootCertStore::empty(), default_provider().signature_verification_algorithms);
    for time in [Duration::ZERO, Duration::MAX].map(UnixTime::since_unix_epoch) {
        match verify_server_cert_signed_by_trust_anchor(&certificate, &roots, &[], time, algorithms.all) {
            Err(rustls::Error::InvalidCertificate(CertificateError::NotValidYetContext {
                not_before,
                ..
            })) => {
                validity.0 = not_before.as_secs();
            }
            Err(rustls::Error::InvalidCertificate(CertificateError::ExpiredContext {
                not_after, ..
            })) => {
                validity.1 = not_after.as_secs();
            }
            // The period ends before it starts.
            Err(error @ rustls::Error::InvalidCertificate(CertificateError::Expired)) => return Err(error),
            _ => {}
        }
    }
    Ok(validity)
}

impl Identity {
    fn read(TlsFiles { certificate_file, key_file, client_ca_file }: &TlsFiles) -> Result<Self, String> {
        let chain = read_certificates("certificate_file", certificate_file)?;
        let certificate = chain[0].clone();
        let validity = read_validity(&certificate)
            .map_err(|error| build_file_error("certificate_file", certificate_file, error))?;
        let key = PrivateKeyDer::from_pem_file(key_file)
            .map_err(|error| build_file_error("key_file", key_file, error))?;
        let provider = Arc::new(default_provider());
        let verifier = match client_ca_file {
            None => WebPkiClientVerifier::no_client_auth(),
            Some(path) => {
                let mut roots = RootCertStore::empty();
                for authority in read_certificates("client_ca_file", path)? {
                    roots.add(authority).map_err(|error| build_file_error("client_ca_file", path, error))?;
                }
                WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone())
                    .build()
                    .map_err(|error| build_file_error("client_ca_file", path, error))?
            }
        };
        let config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider supports TLS 1.3")
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain, key)
            .map_err(|error| build_file_error("key_file", key_file, error))?;
        Ok(Self { config: config.into(), certificate, validity })
    }

    fn check_validity(&self, path: &Path) -> Result<(), String> {
        let ((first_time, last_time), time) = (self.validity, UnixTime::now().as_secs());
        if (first_time..=last_time).contains(&time) {
            return Ok(());
        }
        let cause = format!("it is valid from Unix time {first_time} to {last_time}, and the time is {time}");
        Err(build_file_error("certificate_file", path, cause))
    }
}

impl ServerTls {
    /// Reads `files`. An expired certificate causes only a warning, because a validator can vote without clients.
    pub fn load(files: TlsFiles) -> Result<Arc<Self>, String> {
        let identity = Identity::read(&files)?;
        if let Err(error) = identity.check_validity(&files.certificate_file) {
            tracing::warn!(error, "clients will refuse the TLS certificate");
        }
        Ok(Arc::new(Self { files, identity: identity.into() }))
    }

    /// Reads the files again, for later handshakes. After an error, the previous certificate stays.
    pub fn reload_files(&self) -> Result<(), String> {
        let identity = Identity::read(&self.files)?;
        identity.check_validity(&self.files.certificate_file)?;
        *self.identity.write() = identity;
        Ok(())
    }

    /// Returns the last Unix time at which the certificate is valid.
    pub fn get_expiry_time(&self) -> u64 {
        self.identity.read().validity.1
    }

    pub(crate) fn get_acceptor(&self) -> TlsAcceptor {
        self.identity.read().config.clone().into()
    }

    /// Whether the certificate is for the name or the IP address `host`.
    pub(crate) fn covers_host(&self, host: &str) -> bool {
        let identity = self.identity.read();
        let certificate = ParsedCertificate::try_from(&identity.certificate).expect("it was parsed before");
        ServerName::try_from(host).is_ok_and(|name| verify_server_name(&certificate, &name).is_ok())
    }
}
