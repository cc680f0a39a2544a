//! Nodes that serve TLS, and the signals that they handle.

use std::process::{Command, Output};
use std::time::{Duration, Instant};

use mesa_testnet::{LocalCluster, NetworkDirectory, TestNetwork, TlsMode};
use rustix::process::{Pid, Signal, kill_process};

const PROGRAM: &str = env!("CARGO_BIN_EXE_mesa");
const CLIENT_OPTIONS: &str = "--tls-ca tls/ca.pem --tls-certificate tls/client.pem --tls-key tls/client.key";

fn start_cluster(tls: TlsMode, seed: &str) -> LocalCluster {
    let mut network = TestNetwork { tls, seed: seed.into(), ..TestNetwork::new_local(1) };
    (network.tuning.core_count, network.tuning.rpc.access) = (Some(1), Some(mesa_node::Access::Private));
    let mut cluster = LocalCluster::create(PROGRAM, network).unwrap();
    cluster.add_gateway(None).unwrap();
    cluster.start_stopped().unwrap();
    cluster.wait_until_ready().unwrap();
    cluster
}

fn run_command(cluster: &LocalCluster, arguments: &str) -> Output {
    let mut command = Command::new(PROGRAM);
    command.current_dir(cluster.get_directory().get_path()).env("MESA_STATE_DIR", "state");
    command.args(arguments.split(' ')).output().unwrap()
}

fn send_signal(process_id: Option<u32>, signal: Signal) {
    kill_process(Pid::from_raw(process_id.unwrap() as i32).unwrap(), signal).unwrap();
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < Duration::from_secs(120), "the condition does not hold");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn commands_and_a_gateway_reach_nodes_that_require_client_certificates() {
    let cluster = start_cluster(TlsMode::Mutual, "mutual");
    let (validator, gateway) = (cluster.get_rpc_address(0), cluster.get_gateways()[0].get_rpc_address());
    for arguments in [
        format!(
            "transfer --key wallets/alice.json --to wallets/bob.json --amount 1 --trust-node --rpc {gateway}"
        ),
        format!("audit --genesis genesis.json --access-key validator-0/key.json --rpc {validator}"),
    ] {
        let output = run_command(&cluster, &format!("{arguments} {CLIENT_OPTIONS}"));
        assert!(output.status.success(), "{output:?}");
    }
    for address in [validator, gateway] {
        assert!(
            !run_command(&cluster, &format!("status --tls-ca tls/ca.pem --rpc {address}")).status.success()
        );
    }
}

#[test]
fn sighup_reloads_a_usable_certificate_and_ends_no_node() {
    let mut cluster = start_cluster(TlsMode::Server, "first");
    let next_directory = cluster.get_directory().get_path().join("next");
    let network = TestNetwork { tls: TlsMode::Server, ..TestNetwork::new_local(1) };
    network.write_all(&NetworkDirectory::new(&next_directory)).unwrap();
    let gateway = &cluster.get_gateways()[0];
    let nodes = [
        (cluster.get_process_id(0), cluster.get_log_path(0), cluster.get_rpc_address(0)),
        (gateway.get_process_id(), gateway.get_log_path(), gateway.get_rpc_address()),
    ];
    // After the first step, the certificate is not that of the key.
    for (name, message, ca_path) in [
        ("tls/node.pem", "the previous TLS certificate stays", "tls/ca.pem"),
        ("tls/node.key", "reloaded the TLS certificate", "next/tls/ca.pem"),
    ] {
        std::fs::copy(next_directory.join(name), cluster.get_directory().get_path().join(name)).unwrap();
        for (process_id, log_path, address) in &nodes {
            send_signal(*process_id, Signal::HUP);
            wait_until(|| std::fs::read_to_string(log_path).unwrap().contains(message));
            let arguments = format!("token --key wallets/alice.json --tls-ca {ca_path} --rpc {address}");
            let output = run_command(&cluster, &arguments);
            assert!(output.status.success(), "{output:?}");
        }
    }
    cluster.check_processes().unwrap();
}

#[test]
fn hosts_of_a_test_network_issue_certificates_of_one_authority() {
    let (cluster, other_cluster) = (start_cluster(TlsMode::Server, "shared"), {
        let network =
            TestNetwork { tls: TlsMode::Server, seed: "shared".into(), ..TestNetwork::new_local(1) };
        LocalCluster::create(PROGRAM, network).unwrap()
    });
    let output =
        run_command(&other_cluster, &format!("status {CLIENT_OPTIONS} --rpc {}", cluster.get_rpc_address(0)));
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn gateway_outlives_sighup_and_fails_its_health_checks_before_it_exits_on_sigterm() {
    let mut cluster = start_cluster(TlsMode::Off, "plain");
    let gateway = &mut cluster.get_gateways_mut()[0];
    send_signal(gateway.get_process_id(), Signal::HUP);
    wait_until(|| std::fs::read_to_string(gateway.get_log_path()).unwrap().contains("received SIGHUP"));
    send_signal(gateway.get_process_id(), Signal::TERM);
    let mut exit_status = None;
    wait_until(|| {
        exit_status = gateway.take_exit_status().unwrap();
        exit_status.is_some()
    });
    assert!(exit_status.unwrap().success(), "{exit_status:?}");

    gateway.wipe_data().unwrap();
    let mut tuning = gateway.get_config().tuning.clone();
    tuning.rpc.drain_delay_ms = 600_000;
    gateway.set_config_value("tuning", tuning).unwrap();
    cluster.start_stopped().unwrap();
    cluster.wait_until_ready().unwrap();
    let gateway = &cluster.get_gateways()[0];
    send_signal(gateway.get_process_id(), Signal::TERM);
    for address in [gateway.get_config().rpc_listen, gateway.get_config().monitoring_listen.unwrap()] {
        wait_until(|| {
            let request = ureq::get(format!("http://{address}/health/serving")).config();
            request.proxy(None).http_status_as_error(false).build().call().unwrap().status() == 503
        });
    }
}
