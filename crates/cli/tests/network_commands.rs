//! Runs `mesa demo`, `genesis`, `cluster` and `bench` as a user would.

use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use mesa_crypto::{KeyFile, SigningKey};
use mesa_testnet::{InitialState, LocalCluster, NetworkDirectory, PortReservation, StateLayout, TestNetwork};
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_mesa");
/// Long enough that a busy machine causes no miss.
const SMALL_LOAD: &str = "--wallets 300 --rate 500 --seconds 1 --timeout-ms 120000 --retry-refused";

fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.current_dir(directory).args(arguments.split_whitespace()).args(["--output", "json"]);
    command
}

fn run_successfully(directory: &Path, arguments: &str) -> Value {
    let output = build_command(directory, arguments).output().unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "mesa {arguments} failed:\n{stderr}\n{stdout}");
    serde_json::from_str(&stdout).unwrap()
}

fn assert_failure(directory: &Path, arguments: &str, expected: &str) {
    let output = build_command(directory, arguments).output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && stderr.contains(expected),
        "stderr is {stderr:?}, expected {expected:?}"
    );
}

fn assert_complete_and_checked(report: &Value) {
    let submitted = &report["submitted"];
    assert!(submitted.as_u64().unwrap() > 0, "{report}");
    assert_eq!(
        [&report["confirmed"], &report["finalized"], &report["check"]["outcomes"]],
        [submitted; 3],
        "{report}"
    );
    assert_eq!(report["violations"], serde_json::json!([]));
}

#[test]
fn demo_settles_payments_and_a_trade() {
    let result = run_successfully(Path::new("."), "demo");
    let amounts: Vec<_> =
        result["balances"].as_array().unwrap().iter().map(|balance| &balance["amount"]).collect();
    assert_eq!(amounts, ["998874.48", "10040", "1000085.47", "1000040.00", "1000025.00"]);
}

#[test]
fn local_benchmark_reports_every_documented_field() {
    let report = run_successfully(Path::new("."), &format!("bench --local 4 {SMALL_LOAD} --read-rate 20"));
    assert_complete_and_checked(&report);
    for field in ["refused", "timed_out", "vetoes"] {
        assert_eq!(report[field], 0, "{field}");
    }
    for field in ["confirmed_per_second", "worst_second_p99_ms", "cpu_us_per_transaction"] {
        assert!(report[field].as_f64().unwrap() > 0.0, "{field}");
    }
    for group in [&report, &report["by_class"]["payment"], &report["by_class"]["market"]] {
        for latency in [&group["confirm_ms"], &group["finalize_ms"]] {
            let values = ["p50", "p99", "p999", "max"].map(|name| latency[name].as_f64().unwrap());
            assert!(values[0] > 0.0 && values.is_sorted(), "{latency}");
        }
    }
    assert!(report["failed"].is_u64() && report["check"]["balances"].as_u64().unwrap() > 100);
    assert_eq!((&report["check"]["validators"], &report["reads"]["submitted"]), (&4.into(), &80.into()));
}

/// Returns a directory with a `sites.json` of four sites, which are 40 ms apart.
fn create_sites_directory() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let sites = r#"{"sites": ["a", "b", "c", "d"],
        "round_trip_ms": [[2, 40, 40, 40], [40, 2, 40, 40], [40, 40, 2, 40], [40, 40, 40, 2]]}"#;
    std::fs::write(directory.path().join("sites.json"), sites).unwrap();
    directory
}

#[test]
fn sites_delay_the_validators_and_the_report_shows_where_the_time_went() {
    let directory = create_sites_directory();
    let report =
        run_successfully(directory.path(), &format!("bench --local 4 {SMALL_LOAD} --sites sites.json"));
    assert_complete_and_checked(&report);
    // No confirmation takes fewer than three hops of 20 ms, however fast the machine is.
    for site in ["a", "b", "c", "d"] {
        assert!(report["confirm_ms_by_site"][site]["p50"].as_f64().unwrap() > 60.0, "{report}");
    }
    // Each of the other three sites receives every transaction.
    assert!(report["inter_site_bytes_per_transaction"].as_f64().unwrap() > 3.0 * 128.0, "{report}");
    let breakdown = &report["breakdown"];
    let [mean_ms, slowest_ms] = ["all", "slowest"].map(|group| breakdown[group]["mean_ms"].as_f64().unwrap());
    assert!(60.0 < mean_ms && mean_ms <= slowest_ms, "{breakdown}");
    let hosts = breakdown["by_validator"].as_object().unwrap().values();
    assert_eq!(
        hosts.filter(|host| host["thread_run_percent"]["consensus"].is_f64()).count(),
        4,
        "{breakdown}"
    );
    let expected = "sites.json: sites has 4 names, expected 1 to 3 for 3 validators";
    assert_failure(directory.path(), "bench --local 3 --sites sites.json", expected);
}

#[test]
fn national_load_reaches_private_gateways_over_tls_with_reads_and_notifications() {
    let options = "--tls --gateways 4 --sites sites.json --clients 8 --reads-per-write 1 --subscriptions 100";
    let arguments = format!("bench --local 4 {SMALL_LOAD} --workload national --light-rate 50 {options}");
    let report = run_successfully(create_sites_directory().path(), &arguments);
    assert_complete_and_checked(&report);
    assert!(report["gateways"][0]["address"].as_str().unwrap().starts_with("https://"), "{report}");
    assert_eq!([&report["reads"]["submitted"], &report["reads"]["missed"]], [500, 0], "{report}");
    assert!(report["notified"].as_u64() > Some(0) && report["light_clients"].is_object(), "{report}");
}

#[test]
fn trace_runs_and_a_malformed_line_stops_the_command() {
    let directory = tempfile::tempdir().unwrap();
    let written =
        run_successfully(directory.path(), &format!("bench {SMALL_LOAD} --write-trace trace.jsonl"));
    let report = run_successfully(
        directory.path(),
        "bench --local 1 --trace trace.jsonl --timeout-ms 120000 --retry-refused",
    );
    assert_complete_and_checked(&report);
    assert_eq!(report["submitted"], written["operation_count"]);
    let path = directory.path().join("trace.jsonl");
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + "{\"time_us\":0}\n").unwrap();
    let expected = format!("line {}: missing field", written["operation_count"].as_u64().unwrap() + 2);
    assert_failure(directory.path(), "bench --local 1 --trace trace.jsonl", &expected);
}

#[test]
fn shards_and_repeated_runs_share_a_running_cluster_and_a_forged_history_is_reported() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let state = InitialState::Workload(StateLayout::new(300, 2000).unwrap());
    let mut cluster =
        LocalCluster::start(PROGRAM, TestNetwork { state, ..TestNetwork::new_local(4) }).unwrap();
    let rpc = format!("--rpc {}", cluster.list_rpc_addresses().join(" "));
    for index in 0..2 {
        let arguments =
            format!("bench {rpc} {SMALL_LOAD} --shard {index}/2 --check skip --history {index}.jsonl");
        std::fs::write(
            directory.join(format!("{index}.json")),
            run_successfully(directory, &arguments).to_string(),
        )
        .unwrap();
    }
    let merged = run_successfully(directory, "bench-merge 0.json 1.json");
    assert_eq!(merged["check"], Value::Null);
    cluster.kill_validator(3).unwrap();
    let repeated = run_successfully(directory, &format!("bench {rpc} {SMALL_LOAD}"));
    assert_complete_and_checked(&repeated);
    assert_eq!(merged["confirmed"], repeated["submitted"]);
    let checked = run_successfully(directory, &format!("bench-check {rpc} --history 0.jsonl 1.jsonl"));
    assert_eq!(checked["check"]["outcomes"], merged["confirmed"]);
    let snapshot_path = cluster.get_directory().get_snapshot_path();
    let end_time = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 2;
    let arguments = format!("--genesis-snapshot {} --follow-until {end_time}", snapshot_path.display());
    let followed = run_successfully(directory, &format!("bench-check {rpc} {arguments} --outcomes outcomes"));
    assert!(followed["check"]["entries"].as_u64() >= checked["check"]["entries"].as_u64());
    let compared = run_successfully(directory, "bench-check --outcomes outcomes --history 0.jsonl 1.jsonl");
    assert_eq!(compared["check"]["outcomes"], merged["confirmed"]);

    let history = std::fs::read_to_string(directory.join("0.jsonl")).unwrap();
    std::fs::write(directory.join("0.jsonl"), history.replacen("\"slot\":", "\"slot\":99999", 1)).unwrap();
    assert_failure(directory, &format!("bench-check {rpc} --history 0.jsonl"), "has 1 violations");
    assert_failure(directory, "bench-check --outcomes outcomes --history 0.jsonl", "has 1 violations");
    assert_failure(directory, &format!("bench {rpc} --wallets 400"), "does not have the benchmark state");
}

#[test]
fn hosts_build_the_same_genesis_and_only_their_own_validators() {
    let directory = tempfile::tempdir().unwrap();
    let run_genesis = |arguments| {
        let common =
            "genesis --hosts a.invalid,b.invalid --validators-per-host 2 --seed example --wallets 100";
        run_successfully(directory.path(), &format!("{common} {arguments}"))
    };
    let first = run_genesis("--data-dir a --host-index 0");
    let shared = run_genesis("--data-dir b --public-only");
    let second = run_genesis("--data-dir b --host-index 1 --reuse-genesis");
    assert_eq!([&shared["chain_id"], &second["chain_id"]], [&first["chain_id"]; 2]);
    assert_eq!(
        second["configs"],
        serde_json::json!(["b/validator-2/config.toml", "b/validator-3/config.toml"])
    );
    assert_failure(directory.path(), "genesis --data-dir a", "already exists");
    assert_failure(
        directory.path(),
        "genesis --chain slot_duration_ms=0",
        "slot_duration_ms is 0, expected 1 to",
    );
}

#[test]
fn production_network_starts_from_public_keys() {
    let directory = tempfile::tempdir().unwrap();
    let ports = PortReservation::reserve_ports(3).unwrap();
    let (validator_key, operator_key) = (SigningKey::generate(), SigningKey::generate());
    let description = format!(
        "allow_dominant_stake = true\noperator_key = '{}'\nfee_asset = {{ symbol = 'USD', decimals = 2, initial_supply = 100 }}\n\
         [[validators]]\naddress = '127.0.0.1:{}'\nstake = 5\nkey = '{}'\n",
        operator_key.get_public_key(),
        ports.base_port + 2,
        validator_key.get_public_key(),
    );
    std::fs::write(directory.path().join("network.toml"), description).unwrap();
    let result = run_successfully(
        directory.path(),
        &format!("genesis --description network.toml --base-port {}", ports.base_port),
    );
    let network = NetworkDirectory::new(directory.path().join("mesa-data"));
    KeyFile { key: validator_key, wallet: None }
        .write(&network.get_validator_path(0).join("key.json"))
        .unwrap();
    let arguments = "validator --config mesa-data/validator-0/config.toml --initialize";
    assert!(build_command(directory.path(), arguments).status().unwrap().success());
    let mut cluster = LocalCluster::open(PROGRAM, network).unwrap();
    cluster.start_stopped().unwrap();
    let status = cluster.wait_until_status(0, |status| status.finalized_height > 0).unwrap();
    assert_eq!(result["chain_id"], status.chain_id.to_string());
    assert!(cluster.get_config(0).tuning.rpc.is_private());
}

#[cfg(target_os = "linux")]
#[test]
fn cluster_resumes_its_directory_and_its_validators_die_with_it() {
    let directory = tempfile::tempdir().unwrap();
    let ports = PortReservation::reserve_ports(6).unwrap();
    let run_and_kill_cluster = |arguments: &str| {
        let mut child = build_command(directory.path(), arguments).stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(child.stdout.take().unwrap()).lines().next();
        child.kill().unwrap();
        child.wait().unwrap();
        let start_time = Instant::now();
        while (0..6).any(|offset| TcpStream::connect(("127.0.0.1", ports.base_port + offset)).is_ok()) {
            assert!(
                start_time.elapsed() < Duration::from_secs(60),
                "a validator outlived the cluster command"
            );
            std::thread::sleep(Duration::from_millis(10));
        }
        serde_json::from_str::<Value>(&line.unwrap().unwrap()).unwrap()
    };
    let created = run_and_kill_cluster(&format!("cluster --validators 2 --base-port {}", ports.base_port));
    assert_eq!(created["validators"][0]["rpc"], format!("http://127.0.0.1:{}", ports.base_port));
    assert_eq!(created["wallets"][1], "mesa-data/wallets/alice.json");
    assert_eq!(run_and_kill_cluster("cluster")["chain_id"], created["chain_id"]);
    assert_failure(directory.path(), "cluster --validators 3", "--validators is 3, expected 2");
}

#[cfg(target_os = "linux")]
#[test]
fn terminated_cluster_exits_after_its_validators() {
    let directory = tempfile::tempdir().unwrap();
    let ports = PortReservation::reserve_ports(6).unwrap();
    let arguments = format!("cluster --validators 2 --base-port {}", ports.base_port);
    let mut child = build_command(directory.path(), &arguments).stdout(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(
        Command::new("sh").args(["-c", &format!("kill -TERM {}", child.id())]).status().unwrap().success()
    );
    assert!(child.wait().unwrap().success());
    for validator in serde_json::from_str::<Value>(&line).unwrap()["validators"].as_array().unwrap() {
        assert!(!Path::new(&format!("/proc/{}", validator["pid"])).exists());
    }
}

#[cfg(feature = "fault-injection")]
mod faults {
    use super::*;

    /// Returns the report and whether the command succeeded. The fault starts long before the load ends.
    fn run_with_fault(arguments: &str) -> (Value, bool) {
        let common = "bench --local 4 --wallets 300 --rate 2000 --seconds 6 --fault-at-ms 0";
        let output = build_command(Path::new("."), &format!("{common} {arguments}")).output().unwrap();
        let report = serde_json::from_slice(&output.stdout);
        (
            report.unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr))),
            output.status.success(),
        )
    }

    #[test]
    fn process_faults_lose_no_transaction() {
        for fault in ["kill:1", "wipe:1", "power-loss"] {
            let report =
                run_successfully(Path::new("."), &format!("bench --local 4 {SMALL_LOAD} --fault {fault}"));
            assert_complete_and_checked(&report);
            assert!(report["faults"][0]["resume_ms"].is_f64(), "{report}");
        }
    }

    #[test]
    fn wide_area_faults_lose_no_transaction() {
        let faults = "--fault site-loss:0 --fault packet-loss:1 --fault starve:1 --fault slow-fsync:20 --fault-at-ms 0";
        let arguments = format!("bench --local 4 {SMALL_LOAD} --sites sites.json {faults}");
        let report = run_successfully(create_sites_directory().path(), &arguments);
        assert_complete_and_checked(&report);
        assert!(
            report["failovers"].as_u64().unwrap() > 0 && report["faults"][0]["ready_ms"].is_f64(),
            "{report}"
        );
        let hosts = report["breakdown"]["by_validator"].as_object().unwrap().values();
        let has_slow_fsync = |host: &&Value| host["block_stage_ms"]["log_write"].as_f64().unwrap() > 5.0;
        assert_eq!(hosts.filter(has_slow_fsync).count(), 3, "{report}");
    }

    #[test]
    fn cut_and_slow_links_lose_no_transaction() {
        let faults = "--fault site-cut:0-1 --fault slow-link:2-3:5 --fault-at-ms 0 --fault-duration-ms 1500";
        let arguments = format!("bench --local 4 {SMALL_LOAD} --sites sites.json {faults}");
        let report = run_successfully(create_sites_directory().path(), &arguments);
        assert_complete_and_checked(&report);
        assert_eq!(
            report["faults"][0]["effect"],
            "the link between a and b carries 0 Mbit/s in each direction"
        );
    }

    #[test]
    fn clients_of_gateways_lose_no_transaction_with_a_site() {
        let (directory, faults) = (create_sites_directory(), "--fault site-loss:0 --fault-at-ms 0");
        let arguments = format!("bench --local 4 {SMALL_LOAD} --sites sites.json {faults} --gateways");
        let report = run_successfully(directory.path(), &format!("{arguments} 4"));
        assert_complete_and_checked(&report);
        let gateways = report["gateways"].as_array().unwrap();
        let is_used =
            |node: &Value| report["confirm_ms_by_validator"][node["address"].as_str().unwrap()].is_object();
        assert!(gateways.len() == 4 && gateways.iter().all(is_used), "{report}");
        assert!(!report["validators"].as_array().unwrap().iter().any(is_used), "{report}");
        assert_eq!((&gateways[0]["is_complete"], &report["check"]["validators"]), (&false.into(), &8.into()));
        assert_failure(directory.path(), &format!("{arguments} 3"), "at least one for each of the 4 sites");
    }

    #[test]
    fn halting_fault_ends_with_a_report() {
        let (report, _) = run_with_fault("--timeout-ms 5000 --fault program-bug");
        // Each validator halts at the first wrong block that it executes, which differs between forks.
        let reasons = report["validators"].as_array().unwrap().iter().map(|usage| &usage["halt_reason"]);
        let block_ids = std::collections::BTreeSet::from_iter(
            reasons.filter_map(|reason| reason.as_str()?.split_once("did not settle block ")?.1.get(..64)),
        );
        assert!(!block_ids.is_empty(), "{report}");
        assert_eq!(
            (&report["vetoes"], &report["faults"][0]["resume_ms"]),
            (&block_ids.len().into(), &Value::Null),
            "{report}"
        );
        assert!(report["validators"][0]["halt_reason"].is_string(), "{report}");
        assert_eq!(report["violations"], serde_json::json!([]));
    }

    #[test]
    fn scheduler_race_is_vetoed_and_without_the_gate_is_reported_as_finalized() {
        let directory = tempfile::tempdir().unwrap();
        let read_file = |name: &str| std::fs::read_to_string(directory.path().join(name)).unwrap();
        let options = format!("--log-dir {0} --history {0}/history.jsonl", directory.path().display());
        let (report, is_success) =
            run_with_fault(&format!("--timeout-ms 120000 --fault scheduler-race {options}"));
        assert_complete_and_checked(&report);
        // Each validator vetoes only the first wrong block that it executes, which differs between forks.
        let slots = std::collections::BTreeSet::from_iter((0..4).map(|index| {
            let log = read_file(&format!("validator-{index}.log"));
            assert_eq!(log.matches(" vetoed block_id=").count(), 1, "{log}");
            let line = log.lines().find(|line| line.contains("the tie-break settled a veto")).expect(&log);
            line.rsplit_once("slot=").unwrap().1.parse::<u64>().unwrap()
        }));
        assert!(is_success && report["vetoes"] == slots.len(), "{report}");
        let history = read_file("history.jsonl");
        let finalized_slots = slots.iter().filter(|slot| history.contains(&format!("\"slot\":{slot},")));
        assert!(
            finalized_slots.count() <= 1,
            "the vetoed slots are {slots:?}, expected at most one on the chain"
        );
        let (report, is_success) =
            run_with_fault("--timeout-ms 120000 --fault remove-gate --fault scheduler-race");
        assert!(!is_success && report["violations"][0]["kind"] == "wrong_finalized_result", "{report}");
    }
}
