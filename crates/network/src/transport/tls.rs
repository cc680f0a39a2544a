//! TLS 1.3 with raw public keys (RFC 7250).

use std::sync::Arc;

use mesa_crypto::SigningKey;
use mesa_types::PublicKey;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};

use super::query::QUERY_PROTOCOL;

/// The DER bytes that precede an Ed25519 seed in a PKCS #8 document (RFC 8410).
const PRIVATE_KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// The DER bytes that precede an Ed25519 key in a SubjectPublicKeyInfo (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// Checks only that the other end holds the key that it presents. [`get_peer_key`] must be compared with the peer table
/// before anything but a query is exchanged.
#[derive(Debug)]
struct PossessionVerifier {
    algorithms: WebPkiSupportedAlgorithms,
}

/// Defines the methods that the client's and the server's verifier traits have in common.
macro_rules! define_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key_info: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key_info: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(
                message,
                &key_info.as_ref().into(),
                signature,
                &self.algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PossessionVerifier {
    define_signature_verification!();

    fn verify_server_cert(
        &self,
        _key_info: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for PossessionVerifier {
    define_signature_verification!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _key_info: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }
}

/// This validator's TLS settings for both directions.
pub struct TlsIdentity {
    pub client_config: Arc<ClientConfig>,
    pub server_config: Arc<ServerConfig>,
}

impl TlsIdentity {
    pub fn new(key_seed: [u8; 32]) -> Result<Self, Error> {
        let mut provider = aws_lc_rs::default_provider();
        provider.kx_groups = vec![aws_lc_rs::kx_group::X25519];
        provider.cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
        let provider = Arc::new(provider);

        let key_info = [PUBLIC_KEY_PREFIX, &SigningKey::from_seed(key_seed).get_public_key().0].concat();
        let private_key = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, &key_seed].concat());
        let signing_key = provider.key_provider.load_private_key(private_key.into())?;
        let own_key = Arc::new(CertifiedKey::new(vec![key_info.into()], signing_key));
        let verifier =
            Arc::new(PossessionVerifier { algorithms: provider.signature_verification_algorithms });

        let mut client_config = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(own_key.clone())));
        client_config.resumption = Resumption::disabled();
        client_config.enable_sni = false;
        let mut server_config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(own_key)));
        server_config.send_tls13_tickets = 0;
        server_config.alpn_protocols = vec![QUERY_PROTOCOL.to_vec()];
        Ok(Self { client_config: Arc::new(client_config), server_config: Arc::new(server_config) })
    }
}

/// Returns the key with which the other end of `session` authenticated itself.
pub fn get_peer_key(session: &CommonState) -> Result<PublicKey, Error> {
    let key_info =
        session.peer_certificates().and_then(<[_]>::first).ok_or(Error::NoCertificatesPresented)?;
    let key = key_info.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|key| key.try_into().ok());
    key.map(PublicKey).ok_or(CertificateError::BadEncoding.into())
}
