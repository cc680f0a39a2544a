//! The Rust client leaves a frozen validator, stays with a slow one, and connects through TLS.

mod degraded_nodes;
mod fees;
mod nonces;
mod outcomes;
mod real_networks;
mod recovery;
mod selection;
mod signers;
mod sponsors;
mod tracker;

use std::sync::Arc;
use std::time::Duration;

use mesa_api::methods::GetBalance;
use mesa_api::{Commitment, Topic, Update};
use mesa_client::{Client, ClientOptions, Resolution, Wallet};
use mesa_types::{AccountId, Instruction, Leg, WalletId};
use tokio::runtime::Runtime;
use tokio_rustls::rustls;

use crate::proxy::{Faults, Proxy};
use crate::shell::Shell;

const BOB_EUR: AccountId = AccountId(7);
/// Only a failing test waits this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

fn build_transfer() -> Instruction {
    Instruction::Transfer {
        leg: Leg { from: AccountId(4), to: BOB_EUR, amount: 1 },
        reference: Default::default(),
    }
}

/// No request times out, so only a probe can cause a failover.
async fn open_wallet(shell: &Shell, proxies: &[Proxy], transaction_lifetime: Duration) -> Wallet {
    let options = ClientOptions {
        request_timeout: 10 * TEST_TIMEOUT,
        transaction_lifetime,
        ..ClientOptions::default()
    };
    let client =
        Client::connect(&Vec::from_iter(proxies.iter().map(|proxy| &proxy.address)), options).await.unwrap();
    Wallet::open(client, WalletId(1), shell.cluster.get_directory().read_wallet("alice").unwrap().key)
        .await
        .unwrap()
}

fn start_proxies<const COUNT: usize>(shell: &Shell) -> [Proxy; COUNT] {
    std::array::from_fn(|_| Proxy::start(&shell.cluster.list_rpc_addresses()[0], None))
}

fn run_test(test: impl Future<Output = ()>) {
    Runtime::new().unwrap().block_on(async { tokio::time::timeout(TEST_TIMEOUT, test).await.unwrap() });
}

#[test]
fn submissions_reads_and_subscriptions_leave_a_frozen_validator() {
    let shell = Shell::start(1);
    let proxies: [_; 4] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        let client = wallet.get_client();
        let topic = Topic::Accounts { accounts: vec![BOB_EUR] };
        let mut updates = client.subscribe(topic, Commitment::Confirmed, None).await.unwrap();
        let freeze_active_validator = || {
            for proxy in &proxies {
                proxy.set_faults(Faults {
                    is_frozen: proxy.address == client.get_active_address(),
                    ..Faults::default()
                });
            }
        };
        let transactions = wallet.sign_instructions([build_transfer()]).await.unwrap();
        freeze_active_validator();
        let outcome =
            wallet.submit_transactions(&transactions, Commitment::Finalized).await.unwrap().remove(0);
        let records = loop {
            if let Update::Transactions { transactions } =
                updates.receive_notification().await.unwrap().update
            {
                break transactions;
            }
        };
        assert_eq!(records[0].receipt, outcome.get_applied().unwrap().receipt);
        freeze_active_validator();
        let frozen_address = client.get_active_address();
        assert_eq!(client.call(&GetBalance { account: BOB_EUR }).await.unwrap().value.balance, 100_000_001);
        assert_ne!(client.get_active_address(), frozen_address);
    });
}

#[test]
fn command_names_the_frozen_node_and_the_option_that_pins_the_chain() {
    let shell = Shell::start(1);
    let [frozen, responsive] = start_proxies(&shell);
    frozen.set_faults(Faults { is_frozen: true, ..Faults::default() });
    let command = format!("balance alice --rpc {},{}", frozen.address, responsive.address);
    shell.assert_failure(
        &command,
        &format!(
            "{} has not answered and may serve another chain; set the chain id, or list only responsive nodes of \
             one chain (--chain-id and --rpc)",
            frozen.address
        ),
    );
    let chain_id = shell.cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    assert!(shell.run_text(&format!("{command} --chain-id {chain_id}")).contains("EUR"));
}

#[test]
fn commands_keep_their_first_chain_while_its_nodes_are_down() {
    let (own, other) = (Shell::start(1), Shell::start_with_name(1, Some("other".into())));
    let [other_id, own_id] =
        [&other, &own].map(|shell| shell.cluster.get_directory().read_genesis().unwrap().compute_chain_id());
    let [own_address, other_address] =
        [&own, &other].map(|shell| shell.cluster.list_rpc_addresses()[0].clone());
    other.run_text(&format!("balance 1 --rpc {own_address}"));
    drop(own);
    let command =
        format!("transfer --key alice --to bob --amount 1 --asset EUR --rpc {own_address},{other_address}");
    other.assert_failure(&command, &format!("earlier commands used chain {own_id}"));
    assert_eq!(
        other.run_json(&format!("status --rpc {own_address},{other_address}"))["chainId"],
        other_id.to_string()
    );

    other.run_text(&format!("{command} --chain-id {other_id}"));
    other.run_text(&command);
    assert_eq!(other.read_balance("bob", "EUR"), "1000002.00");
}

#[test]
fn only_a_loopback_address_moves_to_a_new_chain_without_its_id() {
    let (first, second) = (Shell::start(1), Shell::start_with_name(1, Some("second".into())));
    let [proxy] = start_proxies(&second);
    // Linux connects this address to the local host, but the commands do not count it as loopback.
    let addresses = [proxy.address.clone(), proxy.address.replace("127.0.0.1", "0.0.0.0")];
    second.run_text(&format!("balance 1 --rpc {}", addresses.join(",")));
    let first_id = first.cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    for entry in second.directory.path().join("state/pinned-chains").read_dir().unwrap() {
        std::fs::write(entry.unwrap().path(), first_id.to_string()).unwrap();
    }
    second.run_text(&format!("balance 1 --rpc {}", addresses[0]));
    second.assert_failure(&format!("balance 1 --rpc {}", addresses[1]), "pass it once as --chain-id");
}

#[test]
fn slow_link_does_not_change_the_validator() {
    let shell = Shell::start(1);
    let proxies: [_; 2] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        let address = wallet.get_client().get_active_address();
        let delay = Duration::from_millis(600);
        proxies.iter().for_each(|proxy| proxy.set_faults(Faults { delay, ..Faults::default() }));
        for _ in 0..3 {
            let outcome = wallet.execute_instruction(build_transfer(), Commitment::Confirmed).await.unwrap();
            assert!(outcome.get_applied().is_some());
            assert_eq!(wallet.get_client().get_active_address(), address);
        }
    });
}

#[test]
fn expired_transaction_is_resolved_by_consuming_its_nonce() {
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    run_test(async {
        let signer = open_wallet(&shell, &proxies, Duration::ZERO).await;
        let transaction = signer.sign_instructions([build_transfer()]).await.unwrap().remove(0);
        while signer.get_client().find_outcome(&transaction).await.unwrap().value.is_none() {}
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        let resolution = wallet.resolve_transaction(&transaction, Commitment::Finalized).await.unwrap();
        assert!(matches!(resolution, Resolution::Superseded(_)));
        assert_eq!(
            wallet.resolve_transaction(&transaction, Commitment::Finalized).await.unwrap(),
            resolution
        );
    });
}

#[test]
fn commands_reach_a_tls_proxy_only_with_a_trusted_certificate() {
    let shell = Shell::start(1);
    let [own, other] = [0; 2].map(|_| rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap());
    let config =
        rustls::ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let key = own.signing_key.serialize_der().try_into().unwrap();
    let config = Arc::new(config.with_single_cert(vec![own.cert.der().clone()], key).unwrap());
    let proxy = Proxy::start(&shell.cluster.list_rpc_addresses()[0], Some(config.into()));
    for (scheme, certificate, is_trusted) in
        [("https", &own, true), ("wss", &own, true), ("https", &other, false)]
    {
        shell.write_file("ca.pem", certificate.cert.pem());
        let arguments =
            format!("transfer --key alice --to bob --amount 1 --rpc {scheme}://{}/mesa/rpc", proxy.address);
        let output = shell.build_command(&arguments).env("SSL_CERT_FILE", "ca.pem").output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(
            (output.status.success(), stderr.contains("certificate")),
            (is_trusted, !is_trusted),
            "{stderr}"
        );
    }
    shell.write_file("ca.pem", own.cert.pem());
    let mut audit = shell.build_command(&format!("audit --rpc https://{} --genesis", proxy.address));
    audit.arg(shell.cluster.get_directory().get_genesis_path()).env("SSL_CERT_FILE", "ca.pem");
    let output = audit.output().unwrap();
    assert!(
        output.status.success() && !String::from_utf8_lossy(&output.stdout).contains(" 0 compared"),
        "{output:?}"
    );
}
