//! A panic ends a validator in every build profile, as it does in a release build.

#![cfg(feature = "fault-injection")]

use std::os::unix::process::ExitStatusExt;
use std::time::{Duration, Instant};

use mesa_testnet::{LocalCluster, TestNetwork};
use mesa_types::Slot;
use mesa_validator::Tuning;
use mesa_validator::admin::AdminRequest;

const EXIT_TIMEOUT: Duration = Duration::from_secs(60);
const SIGABRT: i32 = 6;

#[test]
fn a_panic_in_a_thread_that_no_other_waits_for_ends_the_process() {
    let tuning = Tuning { core_count: Some(1), ..Tuning::default() };
    let network = TestNetwork { tuning, ..TestNetwork::new_local(1) };
    let mut cluster = LocalCluster::start(env!("CARGO_BIN_EXE_mesa"), network).unwrap();
    let request =
        AdminRequest::InjectFault { kind: "panic".into(), slot: Slot(0), repeat_interval_transactions: None };
    assert!(cluster.send_admin_request(0, &request).is_err(), "the admin thread panics before it answers");
    let start = Instant::now();
    let status = loop {
        if let Some(status) = cluster.take_exit_status(0).unwrap() {
            break status;
        }
        assert!(start.elapsed() < EXIT_TIMEOUT, "the validator still runs {EXIT_TIMEOUT:?} after a panic");
        std::thread::sleep(Duration::from_millis(10));
    };
    assert_eq!(status.signal(), Some(SIGABRT));
    let log = std::fs::read_to_string(cluster.get_log_path(0)).unwrap();
    assert!(log.contains("injected panic"), "{log}");
}
