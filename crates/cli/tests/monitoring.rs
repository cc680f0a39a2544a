//! The monitoring port, the systemd notifications and the log of real validator processes.

use std::collections::BTreeSet;
use std::os::unix::net::UnixDatagram;
use std::process::{Command, Stdio};
use std::time::Duration;

use mesa_testnet::{LocalCluster, TestNetwork};
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_mesa");
const ALERT_RULES: &str = include_str!("../../../deploy/prometheus/alerts.yml");
const DASHBOARD: &str = include_str!("../../../deploy/grafana/dashboard.json");
const MONITORING_PAGE: &str = include_str!("../../../docs/monitoring.md");
const CONFIGURATION_PAGE: &str = include_str!("../../../docs/configuration.md");

fn build_network(validator_count: usize) -> TestNetwork {
    let mut network = TestNetwork::new_local(validator_count);
    network.tuning.core_count = Some(1);
    network
}

/// Returns the status code and the body of a request to validator 0.
fn build_fetcher(cluster: &LocalCluster) -> impl Fn(&str) -> (u16, String) + use<> {
    let address = cluster.get_config(0).monitoring_listen.unwrap();
    move |path| {
        let request = ureq::get(format!("http://{address}{path}")).config();
        let mut response = request.proxy(None).http_status_as_error(false).build().call().unwrap();
        (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
    }
}

/// Waits until validator 0 reports `state`, and checks the status code that accompanies it.
fn wait_for_state(cluster: &mut LocalCluster, state: &str) {
    let fetch = build_fetcher(cluster);
    let has_state = |_: &_| {
        let (code, body) = fetch("/health/ready");
        let condition: Value = serde_json::from_str(&body).unwrap();
        assert_eq!(code, if condition["state"] == "ready" { 200 } else { 503 }, "{body}");
        assert!(!condition["reason"].as_str().unwrap().is_empty());
        condition["state"] == state
    };
    cluster.wait_until_status(0, has_state).unwrap();
}

/// Checks that every report of validator 0 has `state`, which lasts, and `readiness`. Returns the text of `mesa status`.
fn assert_unhealthy_everywhere(cluster: &LocalCluster, state: &str, readiness: &str) -> String {
    let fetch = build_fetcher(cluster);
    let node = serde_json::json!(cluster.fetch_status(0).unwrap().node);
    assert_eq!([&node["condition"]["state"], &node["readiness"]], [state, readiness]);
    assert_eq!(fetch("/health/serving").0, if readiness == "ready" { 200 } else { 503 });
    assert_eq!(serde_json::from_str::<Value>(&fetch("/status.json").1).unwrap()["condition"]["state"], state);
    assert!(fetch("/metrics").1.contains(&format!("mesa_state{{state=\"{state}\"}} 1\n")));
    let output =
        Command::new(PROGRAM).args(["status", "--rpc", &cluster.get_rpc_address(0)]).output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && message.contains(&format!("the state is {state}")), "{message}");
    String::from_utf8(output.stdout).unwrap()
}

fn list_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with("mesa_")).collect()
}

fn count_log_lines(cluster: &LocalCluster, text: &str) -> usize {
    std::fs::read_to_string(cluster.get_log_path(0))
        .unwrap()
        .lines()
        .filter(|line| line.contains(text))
        .count()
}

#[test]
fn the_alerts_the_dashboard_and_the_manual_match_the_exported_metrics() {
    let cluster = LocalCluster::start(PROGRAM, build_network(1)).unwrap();
    let (code, metrics) = build_fetcher(&cluster)("/metrics");
    assert_eq!(code, 200);
    let samples: String = metrics.split_inclusive('\n').filter(|line| !line.starts_with('#')).collect();
    let exported = list_metric_names(&samples);
    serde_json::from_str::<Value>(DASHBOARD).unwrap();
    for text in [ALERT_RULES, DASHBOARD] {
        let names = list_metric_names(text);
        assert!(names.len() > 10 && names.is_subset(&exported), "{:?}", names.difference(&exported));
        for label in text.replace('\\', "").split(['{', ',']).filter_map(|rest| rest.split_once('}')) {
            if ["level=\"", "stage=\"", "state=\""].iter().any(|prefix| label.0.starts_with(prefix)) {
                assert!(samples.contains(label.0), "no sample has the label {}", label.0);
            }
        }
    }
    let histogram_suffixes = ["_bucket", "_sum", "_count"];
    let remove_suffix =
        |name| histogram_suffixes.iter().find_map(|suffix| str::strip_suffix(name, suffix)).unwrap_or(name);
    let exported: BTreeSet<_> = exported.into_iter().map(remove_suffix).collect();
    let documented = list_metric_names(MONITORING_PAGE);
    assert!(
        documented.len() > 10 && documented.is_subset(&exported),
        "{:?}",
        documented.difference(&exported)
    );
    for name in exported {
        let prefix = format!("# HELP {} ", name.trim_end_matches("_total").trim_end_matches("_info"));
        let help = metrics.lines().find_map(|line| line.strip_prefix(&prefix));
        assert!(help.is_some_and(|help| help.len() > 1), "{name} has no description");
    }
    assert_eq!(metrics.matches("# TYPE mesa_stage_seconds ").count(), 1);
}

#[test]
fn the_manual_lists_every_configuration_key() {
    let cluster = LocalCluster::create(PROGRAM, build_network(1)).unwrap();
    // A configuration omits the defaults of these two tables.
    let config = cluster.get_config(0);
    let mut tables = vec![serde_json::json!({"config": config, "rpc": config.tuning.rpc, "tls": config.tls})];
    while let Some(table) = tables.pop() {
        for (key, value) in table.as_object().unwrap() {
            if value.is_object() {
                tables.push(value.clone());
            } else {
                assert!(
                    CONFIGURATION_PAGE.contains(&format!("`{key}`")),
                    "docs/configuration.md does not list {key}"
                );
            }
        }
    }
}

#[test]
fn readiness_follows_the_quorum_while_liveness_holds() {
    let mut cluster = LocalCluster::create(PROGRAM, build_network(2)).unwrap();
    let fetch = build_fetcher(&cluster);
    cluster.restart_validator(0).unwrap();
    wait_for_state(&mut cluster, "starting");
    assert_unhealthy_everywhere(&cluster, "starting", "catching_up");
    assert_eq!(fetch("/health/live").0, 200);
    cluster.restart_validator(1).unwrap();
    wait_for_state(&mut cluster, "ready");
    cluster.kill_validator(1).unwrap();
    wait_for_state(&mut cluster, "stalled");
    assert_eq!(fetch("/health/live").0, 200);
    assert_unhealthy_everywhere(&cluster, "stalled", "unavailable");
    cluster.restart_validator(1).unwrap();
    wait_for_state(&mut cluster, "ready");
    assert_eq!(count_log_lines(&cluster, "state=\"starting\""), 1);

    cluster.kill_validator(1).unwrap();
    cluster.wipe_validator(0).unwrap();
    cluster.restart_validator(0).unwrap();
    wait_for_state(&mut cluster, "recovering");
}

/// Starts a validator whose fsyncs hang while the returned directory has the file `hang`, and whose system clock is an
/// hour ahead while it has `step`.
fn start_with_system_faults() -> (LocalCluster, tempfile::TempDir) {
    const LIBRARY_SOURCE: &str = r#"
        #include <stdlib.h>
        #include <sys/syscall.h>
        #include <time.h>
        #include <unistd.h>
        int clock_gettime(clockid_t clock, struct timespec *time) {
            int result = syscall(SYS_clock_gettime, clock, time);
            if (clock == CLOCK_REALTIME && access(getenv("STEP_FILE"), F_OK) == 0) time->tv_sec += 3600;
            return result;
        }
        int fdatasync(int descriptor) {
            while (access(getenv("HANG_FILE"), F_OK) == 0) usleep(10000);
            return syscall(SYS_fdatasync, descriptor);
        }"#;
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let [program, library, hang_file, step_file] =
        ["mesa", "faults.so", "hang", "step"].map(|name| directory.path().join(name));
    let script = format!(
        "#!/bin/sh\nLD_PRELOAD={library:?} HANG_FILE={hang_file:?} STEP_FILE={step_file:?} exec {PROGRAM:?} \"$@\""
    );
    // A child writes the script, because a descriptor that another test's child inherits would make it busy.
    let setup =
        r#"printf %s "$1" | cc -shared -fPIC -o faults.so -x c - && printf %s "$2" >mesa && chmod +x mesa"#;
    let mut command = Command::new("sh");
    command.args(["-c", setup, "sh", LIBRARY_SOURCE, &script]).current_dir(&directory);
    assert!(command.status().unwrap().success());
    (LocalCluster::start(program, build_network(1)).unwrap(), directory)
}

#[test]
fn a_step_of_the_system_clock_is_reported_until_it_is_corrected() {
    let (mut cluster, directory) = start_with_system_faults();
    std::fs::write(directory.path().join("step"), "").unwrap();
    wait_for_state(&mut cluster, "wrong_clock");
    assert!(assert_unhealthy_everywhere(&cluster, "wrong_clock", "ready").contains("has stepped by +"));
    std::fs::remove_file(directory.path().join("step")).unwrap();
    wait_for_state(&mut cluster, "ready");
}

#[test]
fn a_hung_fsync_is_named_and_its_age_is_exported() {
    let (mut cluster, directory) = start_with_system_faults();
    let hang_file = directory.path().join("hang");
    std::fs::write(&hang_file, "").unwrap();
    wait_for_state(&mut cluster, "stalled");
    let reason = "the disk has not completed the fdatasync of";
    assert!(assert_unhealthy_everywhere(&cluster, "stalled", "unavailable").contains(reason));
    let metrics = build_fetcher(&cluster)("/metrics").1;
    let age_s = metrics.lines().find_map(|line| line.strip_prefix("mesa_disk_pending_io_seconds "));
    assert!(age_s.unwrap().parse::<f64>().unwrap() >= 2.0, "{age_s:?}");
    let log_path = cluster.get_log_path(0);
    cluster.wait_until_status(0, |_| std::fs::read_to_string(&log_path).unwrap().contains(reason)).unwrap();
    std::fs::remove_file(hang_file).unwrap();
    wait_for_state(&mut cluster, "ready");
}

#[test]
fn lookups_on_a_private_node_need_the_token_of_a_participant() {
    let mut network = build_network(1);
    network.tuning.rpc.access = Some(mesa_node::Access::Private);
    let cluster = LocalCluster::start(PROGRAM, network).unwrap();
    let path = "/lookup/getBalance?params=%7B%22account%22:3%7D";
    assert!(build_fetcher(&cluster)(path).1.contains("unauthorized"));
    let url = format!("http://{}{path}", cluster.get_config(0).monitoring_listen.unwrap());
    for (key_path, expected) in [
        (cluster.get_directory().get_wallet_path("alice"), "forbidden"),
        (cluster.get_config(0).key_file.clone(), r#""balance":"100000000""#),
    ] {
        let mut command = std::process::Command::new(PROGRAM);
        command.args(["token", "--rpc", &cluster.get_rpc_address(0), "--key"]).arg(key_path);
        let token = String::from_utf8(command.output().unwrap().stdout).unwrap();
        let request = ureq::get(&url).header("Authorization", format!("Bearer {}", token.trim()));
        let body = request.config().proxy(None).build().call().unwrap().body_mut().read_to_string().unwrap();
        assert!(body.contains(expected), "{body}");
    }
}

#[test]
fn the_monitoring_port_answers_lookups_and_no_other_method() {
    let cluster = LocalCluster::start(PROGRAM, build_network(1)).unwrap();
    let fetch = build_fetcher(&cluster);
    let (_, body) = fetch("/lookup/getBalance?params=%7B%22account%22:3,%22commitment%22:%22confirmed%22%7D");
    assert_eq!(serde_json::from_str::<Value>(&body).unwrap()["result"]["value"]["balance"], "100000000");
    assert_eq!(fetch("/lookup/submit?params=%7B%7D").0, 404);
    assert_eq!(fetch("/lookup/getBalance?params=%7B").0, 400);
}

#[test]
fn configured_rpc_limits_reach_the_server() {
    let mut network = build_network(1);
    network.tuning.rpc.max_subscriptions = 77;
    network.tuning.rpc.allowed_origins = vec!["https://wallet.example".into()];
    let cluster = LocalCluster::start(PROGRAM, network).unwrap();
    assert!(
        build_fetcher(&cluster)("/metrics").1.contains("mesa_rpc_capacity{resource=\"subscriptions\"} 77\n")
    );
    let post_call = |origin: &str| {
        let request =
            ureq::post(format!("http://{}", cluster.get_config(0).rpc_listen)).header("Origin", origin);
        let request = request.config().proxy(None).http_status_as_error(false).build();
        let call = r#"{"jsonrpc":"2.0","id":1,"method":"getGenesisBalance","params":{"account":3}}"#;
        let mut response = request.send(call).unwrap();
        (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
    };
    assert_eq!(post_call("https://other.example").0, 403);
    let (code, body) = post_call("https://wallet.example");
    assert!(code == 200 && body.contains(r#""value":"100000000""#), "{code}: {body}");
}

#[test]
fn a_validator_notifies_systemd_and_logs_json() {
    let cluster = LocalCluster::create(PROGRAM, build_network(1)).unwrap();
    let socket_path = cluster.get_directory().get_path().join("notify.sock");
    let socket = UnixDatagram::bind(&socket_path).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    let mut command = Command::new(PROGRAM);
    command
        .args(["--output", "json", "validator", "--config"])
        .arg(cluster.get_directory().get_config_path(0));
    let mut child = command.env("NOTIFY_SOCKET", socket_path).stderr(Stdio::piped()).spawn().unwrap();
    let mut buffer = [0; 1024];
    let mut receive_message = || {
        let length = socket.recv(&mut buffer).ok()?;
        Some(String::from_utf8_lossy(&buffer[..length]).into_owned())
    };
    let ready_message = std::iter::from_fn(&mut receive_message).find(|message| message.contains("READY=1"));
    child.kill().unwrap();
    let log = String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap();
    assert!(ready_message.is_some_and(|message| message.contains("STATUS=ready: ")), "{log}");
    let mut records = log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    assert!(records.any(|record| record["fields"]["state"] == "ready"), "{log}");
}

#[cfg(feature = "fault-injection")]
#[test]
fn a_halt_is_reported_with_its_reason_and_logged_once() {
    let mut cluster = LocalCluster::start(PROGRAM, build_network(1)).unwrap();
    let fetch = build_fetcher(&cluster);
    let request = mesa_validator::admin::AdminRequest::InjectFault {
        kind: "auditor-bug".into(),
        slot: mesa_types::Slot(0),
        repeat_interval_transactions: None,
    };
    cluster.send_admin_request(0, &request).unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(["transfer", "--to", "2", "--amount", "1", "--rpc", &cluster.get_rpc_address(0), "--key"]);
    let mut transfer = command.arg(cluster.get_directory().get_wallet_path("alice")).spawn().unwrap();
    let is_halted = |_: &_| fetch("/metrics").1.contains("mesa_halted{reason=\"tie_break_failed\"} 1\n");
    let result = cluster.wait_until_status(0, is_halted);
    transfer.kill().and_then(|()| transfer.wait()).unwrap();
    result.unwrap();
    wait_for_state(&mut cluster, "halted");
    assert!(
        assert_unhealthy_everywhere(&cluster, "halted", "halted").contains("the tie-break did not settle")
    );
    assert!(fetch("/metrics").1.contains("mesa_vetoes_total 1\n"));
    assert_eq!(fetch("/health/live").0, 200);
    for text in [": vetoed", ": halted reason=the tie-break did not settle"] {
        assert_eq!(count_log_lines(&cluster, text), 1, "{}", cluster.read_log_tail(0));
    }
}

#[test]
fn the_version_names_both_signature_backends() {
    let text = String::from_utf8(Command::new(PROGRAM).arg("--version").output().unwrap().stdout).unwrap();
    for name in [mesa_crypto::get_backend_name(), mesa_auditor::get_backend_name()] {
        assert!(text.contains(&format!("signature backend: {name}\n")), "{text}");
    }
}

#[test]
fn a_validator_that_follows_the_chain_without_connections_to_a_quorum_is_stalled() {
    let mut cluster = LocalCluster::create(PROGRAM, build_network(4)).unwrap();
    let closed_port = mesa_testnet::PortReservation::reserve_ports(1).unwrap();
    let hide_peers = |cluster: &LocalCluster, index: usize, hidden_indexes: &[usize]| {
        let get_address = |peer| match hidden_indexes.contains(&peer) {
            true => format!("127.0.0.1:{}", closed_port.base_port),
            false => cluster.get_config(peer).peer_listen.to_string(),
        };
        let peers_file = cluster.get_directory().get_validator_path(index).join("peers.json");
        std::fs::write(&peers_file, serde_json::to_vec(&[0, 1, 2, 3].map(get_address)).unwrap()).unwrap();
        let config = mesa_validator::Config { peers_file, ..cluster.get_config(index).clone() };
        config.save(&cluster.get_directory().get_config_path(index)).unwrap();
    };
    hide_peers(&cluster, 0, &[1, 2]);
    cluster.start_stopped().unwrap();
    cluster.wait_until_ready().unwrap();
    wait_for_state(&mut cluster, "ready");
    for index in [1, 2] {
        hide_peers(&cluster, index, &[0]);
        cluster.restart_validator(index).unwrap();
    }
    let fetch = build_fetcher(&cluster);
    cluster.wait_until_status(0, |_| fetch("/health/serving").1.contains("are not a quorum")).unwrap();
    wait_for_state(&mut cluster, "stalled");
}

#[test]
fn a_validator_runs_while_its_log_cannot_be_written() {
    let mut cluster = LocalCluster::create(PROGRAM, build_network(1)).unwrap();
    std::os::unix::fs::symlink("/dev/full", cluster.get_log_path(0)).unwrap();
    cluster.start_stopped().unwrap();
    // A report of a failure would read the log, which has no end.
    std::fs::remove_file(cluster.get_log_path(0)).unwrap();
    cluster.wait_until_ready().unwrap();
    wait_for_state(&mut cluster, "ready");
}

/// Lists the threads whose nice value is above the main thread's.
fn list_lowered_threads(process_id: u32) -> Vec<String> {
    const NICE_FIELD_INDEX: usize = 16;
    let read_thread = |directory: std::path::PathBuf| {
        let record = std::fs::read_to_string(directory.join("stat")).ok()?;
        let (name, fields) = record.split_once('(').unwrap().1.rsplit_once(") ").unwrap();
        Some((name.to_owned(), fields.split(' ').nth(NICE_FIELD_INDEX).unwrap().parse::<i32>().unwrap()))
    };
    let (_, main_nice_value) = read_thread(format!("/proc/{process_id}").into()).unwrap();
    let tasks = std::fs::read_dir(format!("/proc/{process_id}/task")).unwrap();
    let threads = tasks.filter_map(|task| read_thread(task.unwrap().path()));
    threads.filter(|(_, nice_value)| *nice_value > main_nice_value).map(|(name, _)| name).collect()
}

#[test]
fn signature_checks_run_in_the_idle_class_only_if_configured() {
    /// The policy's index among the fields of `/proc/PID/stat` that follow the name.
    const POLICY_FIELD_INDEX: usize = 38;
    const SCHED_BATCH: &str = "3";
    const SCHED_IDLE: &str = "5";
    let layout = mesa_testnet::StateLayout::new(100_000, 700_000).unwrap();
    let network =
        TestNetwork { state: mesa_testnet::InitialState::Workload(layout), ..TestNetwork::new_local(1) };
    let mut cluster = LocalCluster::start(PROGRAM, network).unwrap();
    let has_worker = |process_id: u32, policy: &str| {
        let tasks = std::fs::read_dir(format!("/proc/{process_id}/task")).unwrap();
        let mut records = tasks.flat_map(|task| std::fs::read_to_string(task.unwrap().path().join("stat")));
        records.any(|record| {
            let (name, fields) = record.rsplit_once(") ").unwrap();
            name.contains("(worker-") && fields.split(' ').nth(POLICY_FIELD_INDEX) == Some(policy)
        })
    };
    let wait_for_policy = |process_id: u32, policy: &str| {
        let start_time = std::time::Instant::now();
        while !has_worker(process_id, policy) {
            assert!(start_time.elapsed() < Duration::from_secs(180), "no worker has policy {policy}");
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    wait_for_policy(cluster.get_process_id(0).unwrap(), SCHED_BATCH);
    assert!(!has_worker(cluster.get_process_id(0).unwrap(), SCHED_IDLE));
    let lowered_names = list_lowered_threads(cluster.get_process_id(0).unwrap());
    for prefix in ["worker", "guard", "executor", "auditor", "consensus", "mempool", "log-writer", "net"] {
        assert!(
            !lowered_names.iter().any(|name| name.starts_with(prefix)),
            "{prefix} is in {lowered_names:?}"
        );
    }
    let mut config = cluster.get_config(0).clone();
    config.tuning.uses_idle_scheduling = true;
    config.save(&cluster.get_directory().get_config_path(0)).unwrap();
    cluster.restart_validator(0).unwrap();
    let process_id = cluster.get_process_id(0).unwrap();
    // A busy host may starve the validator from here on, so the test sends it no request.
    wait_for_policy(process_id, SCHED_IDLE);
}
