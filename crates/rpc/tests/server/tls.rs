//! TLS listeners, the limits on connections, and tokens that are bound to a node's name.

use std::path::PathBuf;
use std::sync::Arc;

use mesa_api::methods::{GetBalance, GetSlot};
use mesa_api::{Challenge, read_token_clock};
use mesa_client::{Client, Connection, TlsOptions, connect_websocket, set_node_tls, sign_challenge};
use mesa_rpc::{RpcConfig, ServerTls, TlsFiles};
use mesa_types::AccountId;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::access::{OWNER, build_private_config, call_method, get_error_name, start_fixture};
use crate::chain::{TestServer, derive_key};
use crate::support::*;

struct Authority {
    directory: tempfile::TempDir,
    issuer: CertifiedIssuer<'static, KeyPair>,
}

impl Authority {
    fn new() -> Self {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(rcgen::DnType::CommonName, "authority");
        let issuer = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
        let authority = Self { directory: tempfile::tempdir().unwrap(), issuer };
        std::fs::write(authority.get_ca_path(), authority.issuer.pem()).unwrap();
        authority
    }

    fn get_ca_path(&self) -> PathBuf {
        self.directory.path().join("ca.pem")
    }

    fn issue_certificate(&self, host: &str, expiry_year: i32) -> TlsFiles {
        let (mut params, key) =
            (CertificateParams::new([host.into()]).unwrap(), KeyPair::generate().unwrap());
        params.not_after = rcgen::date_time_ymd(expiry_year, 1, 1);
        let [certificate_file, key_file] =
            ["pem", "key"].map(|suffix| self.directory.path().join(format!("{host}-{expiry_year}.{suffix}")));
        std::fs::write(&certificate_file, params.signed_by(&key, &self.issuer).unwrap().pem()).unwrap();
        std::fs::write(&key_file, key.serialize_pem()).unwrap();
        TlsFiles { certificate_file, key_file, client_ca_file: None }
    }

    /// Makes this process trust only this authority at `address`, and returns the URL.
    fn trust_address(&self, address: &str, client: Option<TlsFiles>) -> String {
        let (certificate_file, key_file) =
            client.map(|files| (files.certificate_file, files.key_file)).unzip();
        let url = format!("https://{address}");
        set_node_tls(&url, &TlsOptions { ca_file: Some(self.get_ca_path()), certificate_file, key_file })
            .unwrap();
        url
    }

    fn start_server(&self, fixture: &Fixture, config: RpcConfig) -> (TestServer, String) {
        let tls = ServerTls::load(self.issue_certificate("127.0.0.1", 3000)).unwrap();
        let server = fixture.chain.start_tls_server(config, Some(tls));
        let url = self.trust_address(&server.address, None);
        (server, url)
    }
}

async fn read_slot(url: &str) -> Result<Connection, String> {
    let connection = Connection::connect(url).await.map_err(|error| error.to_string())?;
    connection.call(&GetSlot {}).await.map_err(|error| error.to_string())?;
    Ok(connection)
}

async fn assert_refused(url: &str, expected: &str) {
    let error = read_slot(url).await.err().expect("the connection fails");
    assert!(error.contains(expected), "error is {error:?}, expected {expected:?}");
}

async fn connect_from(source_host: u8, address: &str) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, source_host], 0).into()).unwrap();
    socket.connect(address.parse().unwrap()).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn client_needs_the_authority_the_name_and_the_scheme() {
    let (fixture, authority) = (Fixture::start().await, Authority::new());
    let (server, url) = authority.start_server(&fixture, build_config());
    read_slot(&url).await.unwrap();
    assert_refused(&server.address, "needs the scheme https").await;
    let other_name = server.address.replace("127.0.0.1", "localhost");
    assert_refused(&authority.trust_address(&other_name, None), "not valid for name").await;
    assert_refused(&Authority::new().trust_address(&server.address, None), "invalid peer certificate").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn listener_with_client_authorities_needs_a_certificate_of_one() {
    let (fixture, [authority, client_authority]) =
        (Fixture::start().await, [(); 2].map(|()| Authority::new()));
    let client_ca_file = Some(client_authority.get_ca_path());
    let tls = ServerTls::load(TlsFiles { client_ca_file, ..authority.issue_certificate("127.0.0.1", 3000) });
    let server = fixture.chain.start_tls_server(build_config(), Some(tls.unwrap()));
    for (client, is_accepted) in [
        (None, false),
        (Some(authority.issue_certificate("client", 3000)), false),
        (Some(client_authority.issue_certificate("client", 2000)), false),
        (Some(client_authority.issue_certificate("client", 3000)), true),
    ] {
        let url = authority.trust_address(&server.address, client.clone());
        assert_eq!(read_slot(&url).await.is_ok(), is_accepted, "{client:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reload_takes_only_a_usable_certificate_and_keeps_connections() {
    let (fixture, [authority, next_authority]) = (Fixture::start().await, [(); 2].map(|()| Authority::new()));
    let files = authority.issue_certificate("127.0.0.1", 3000);
    let tls = ServerTls::load(files.clone()).unwrap();
    let server = fixture.chain.start_tls_server(build_config(), Some(Arc::clone(&tls)));
    let url = authority.trust_address(&server.address, None);
    let connection = read_slot(&url).await.unwrap();
    let [inverted, expired, next] =
        [1971, 2000, 2100].map(|year| next_authority.issue_certificate("127.0.0.1", year));
    let reload_files = |certificate_file, key_file| {
        std::fs::copy(certificate_file, &files.certificate_file).unwrap();
        std::fs::copy(key_file, &files.key_file).unwrap();
        tls.reload_files()
    };
    for (certificate_file, key_file, expected) in [
        (&next.key_file, &next.key_file, "no PEM certificate"),
        (&next.certificate_file, &expired.key_file, "KeyMismatch"),
        (&expired.certificate_file, &expired.key_file, "to 946684800"),
        (&inverted.certificate_file, &inverted.key_file, "Expired"),
    ] {
        let error = reload_files(certificate_file, key_file).unwrap_err();
        assert!(error.contains(expected), "error is {error:?}, expected {expected:?}");
        // New settings have no session to resume.
        read_slot(&authority.trust_address(&server.address, None)).await.unwrap();
    }
    reload_files(&next.certificate_file, &next.key_file).unwrap();
    assert_eq!(tls.get_expiry_time(), 4_102_444_800);
    assert_refused(&url, "invalid peer certificate").await;
    read_slot(&next_authority.trust_address(&server.address, None)).await.unwrap();
    connection.call(&GetSlot {}).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn unfinished_handshakes_displace_only_each_other_and_time_out() {
    let (fixture, authority) = (Fixture::start().await, Authority::new());
    let (server, url) = authority.start_server(&fixture, RpcConfig { max_connections: 4, ..build_config() });
    let (connection, mut stalled_sockets) = (read_slot(&url).await.unwrap(), Vec::new());
    for _ in 0..20 {
        let mut socket = connect_from(2, &server.address).await;
        socket.write_all(&[22, 3, 1]).await.unwrap();
        stalled_sockets.push(socket);
    }
    read_slot(&url).await.unwrap();
    for mut socket in stalled_sockets {
        let read = tokio::time::timeout(TEST_TIMEOUT, socket.read(&mut [0])).await.unwrap();
        assert!(matches!(read, Ok(0) | Err(_)), "{read:?}");
    }
    connection.call(&GetSlot {}).await.unwrap();
    let server = fixture.chain.servers.lock()[1].clone();
    wait_until(|| server.get_statistics().failed_handshake_count == 20).await;
    assert_eq!(server.get_statistics().eviction_count, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn address_beyond_its_connection_limit_gets_429_and_others_do_not() {
    let config = RpcConfig { max_address_connections: 2, trusted_proxies: Vec::new(), ..build_config() };
    let (fixture, authority) = (Fixture::start().await, Authority::new());
    let (plain_server, (_tls_server, tls_url)) =
        (fixture.chain.start_server(config.clone()), authority.start_server(&fixture, config));
    for url in [&tls_url, &plain_server.address] {
        let sockets = [connect_websocket(url).await.unwrap(), connect_websocket(url).await.unwrap()];
        assert_refused(url, "429").await;
        drop(sockets);
        tokio::time::timeout(TEST_TIMEOUT, async { while read_slot(url).await.is_err() {} }).await.unwrap();
    }
    let mut sockets = Vec::new();
    for source_host in [2, 2, 2, 2, 2, 3] {
        sockets.push(connect_from(source_host, &plain_server.address).await);
    }
    for (index, expected) in [(5, "HTTP/1.0 200"), (4, ""), (3, "HTTP/1.0 429"), (1, "HTTP/1.0 200")] {
        let mut response = String::new();
        sockets[index].write_all(b"GET /health/serving HTTP/1.0\r\n\r\n").await.ok();
        sockets[index].read_to_string(&mut response).await.ok();
        assert_eq!(response.get(..12).unwrap_or_default(), expected, "socket {index}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn node_accepts_only_tokens_for_its_own_names() {
    let (fixture, authority) = (start_fixture(build_private_config()).await, Authority::new());
    let named_config = RpcConfig { host_names: vec!["RPC.bank.example".into()], ..build_private_config() };
    let named_server = fixture.chain.start_server(named_config);
    let (_tls_server, tls_url) = authority.start_server(&fixture, build_private_config());
    let challenge = Challenge { chain_id: fixture.chain.chain_id, expiry_time: read_token_clock() + 3600 };
    for (url, expected_errors) in [
        (&fixture.server.address, ["", "", "forbidden"]),
        (&tls_url, ["", "forbidden", "forbidden"]),
        (&named_server.address, ["forbidden", "forbidden", ""]),
    ] {
        let mut socket = connect_websocket(url).await.unwrap();
        let addresses = ["127.0.0.1:1", "wss://LocalHost", "https://rpc.bank.example:8443/path"];
        for (address, expected) in addresses.into_iter().zip(expected_errors) {
            let token =
                sign_challenge(address, challenge, challenge.chain_id, &derive_key(OWNER), None).unwrap();
            let response = call_method(&mut socket, "authenticate", json!({"tokens": [token]})).await;
            assert_eq!(get_error_name(&response), expected, "a token for {address} at {url}: {response}");
        }
    }
}

/// The relay has a valid certificate for its own name, and could add calls to the connection that it passes on.
#[tokio::test(flavor = "multi_thread")]
async fn relayed_connection_gets_no_rights_on_another_node() {
    let (fixture, authority) = (start_fixture(build_private_config()).await, Authority::new());
    let (_server, url) = authority.start_server(&fixture, build_private_config());
    let listener = TcpListener::bind("127.0.0.2:0").await.unwrap();
    let relay_url = authority.trust_address(&listener.local_addr().unwrap().to_string(), None);
    let files = authority.issue_certificate("127.0.0.2", 3000);
    let acceptor = {
        use rustls::pki_types::pem::PemObject;
        let chain = vec![PemObject::from_pem_file(files.certificate_file).unwrap()];
        let provider = rustls::crypto::aws_lc_rs::default_provider().into();
        let builder =
            rustls::ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let key = PemObject::from_pem_file(files.key_file).unwrap();
        tokio_rustls::TlsAcceptor::from(Arc::new(
            builder.unwrap().with_no_client_auth().with_single_cert(chain, key).unwrap(),
        ))
    };
    let upstream_url = url.clone();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let mut stream = acceptor.accept(socket).await.unwrap();
            let mut upstream = mesa_client::connect_stream(&upstream_url).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut stream, &mut upstream).await });
        }
    });
    let read_balance = async |url: &str| {
        let client = Client::connect(&[url], build_options()).await.unwrap();
        client.add_access_key(&derive_key(OWNER), None).unwrap();
        client.call(&GetBalance { account: AccountId(2 * OWNER) }).await
    };
    read_balance(&url).await.unwrap();
    let error = read_balance(&relay_url).await.unwrap_err().to_string();
    assert!(error.contains("the token's host is 127.0.0.2"), "{error}");
}
