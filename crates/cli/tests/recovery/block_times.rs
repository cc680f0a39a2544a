//! A payment that waits for the end of an outage is not dated at its start, and a forger does not set block times.

mod deadlines;

use std::time::{Duration, SystemTime};

use mesa_client::api::Commitment;
use mesa_client::{Client, ClientOptions, Wallet};
use mesa_types::{Instruction, Leg, Reference};

use crate::support::*;

const OUTAGE_DURATION: Duration = Duration::from_secs(5);
/// How far block times may be below the end of an outage when payments resume.
const TOLERANCE: Duration = Duration::from_secs(1);

#[test]
fn payments_after_an_outage_are_dated_after_it() {
    let mut network = PaymentCluster::start(build_tuning());
    network.wait_for_blocks(0, 100);
    let PaymentCluster { cluster, runtime, .. } = &mut network;
    let key_file = cluster.get_directory().read_wallet("alice").unwrap();
    let wallet = runtime.block_on(async {
        let client = Client::connect(&[cluster.get_rpc_address(0)], ClientOptions::default()).await.unwrap();
        Wallet::open(client, key_file.wallet.unwrap(), key_file.key).await.unwrap()
    });
    let transfer = Instruction::Transfer {
        leg: Leg { from: ALICE_USD, to: BOB_USD, amount: 1 },
        reference: Reference::default(),
    };
    for restarts in [false, true] {
        let transactions = runtime.block_on(wallet.sign_instructions(vec![transfer.clone()])).unwrap();
        match restarts {
            true => cluster.kill_together(1..VALIDATOR_COUNT).unwrap(),
            false => (2..VALIDATOR_COUNT).for_each(|index| cluster.pause_validator(index).unwrap()),
        }
        std::thread::sleep(OUTAGE_DURATION);
        let min_time = SystemTime::UNIX_EPOCH.elapsed().unwrap() - TOLERANCE;
        let outcomes = std::thread::scope(|scope| {
            let submission = wallet.submit_transactions(&transactions, Commitment::Confirmed);
            let submitter = scope.spawn(|| runtime.block_on(submission).unwrap());
            // The payment then usually waits for the first block.
            std::thread::sleep(Duration::from_millis(500));
            match restarts {
                true => cluster.start_stopped().unwrap(),
                false => (2..VALIDATOR_COUNT).for_each(|index| cluster.resume_validator(index).unwrap()),
            }
            submitter.join().unwrap()
        });
        let time = Duration::from_millis(outcomes[0].get_applied().unwrap().timestamp_ms);
        assert!(time >= min_time, "restarts = {restarts}: dated {time:?}, expected at least {min_time:?}");
        cluster.wait_until_ready().unwrap();
    }
}

/// With one validator down, the forger leads about half of the windows.
#[cfg(feature = "fault-injection")]
#[test]
fn forged_timestamps_neither_move_nor_reverse_block_times() {
    use mesa_client::Connection;
    use mesa_client::api::ReadOptions;
    use mesa_client::api::methods::GetBlock;

    const HOUR_MS: i64 = 3_600_000;
    const OBSERVER: usize = 3;
    const WARNING: &str = "withholding the ACK";
    const WARNING_INTERVAL_SECONDS: u64 = 10;
    let start_time = std::time::Instant::now();
    let mut network = PaymentCluster::start(build_tuning());
    network.wait_for_blocks(OBSERVER, 200);
    network.confirm_payments(OBSERVER);
    let first_height = network.get_last_payment_height();
    network.cluster.kill_together(2..3).unwrap();
    for offset_ms in [HOUR_MS, -HOUR_MS] {
        crate::guard::inject_fault(&network, &format!("forged-timestamps:{offset_ms}"), 0..1);
        network.wait_for_blocks(OBSERVER, 600);
    }
    network.confirm_payments(OBSERVER);
    let times = network.runtime.block_on(async {
        let connection = Connection::connect(&network.cluster.get_rpc_address(OBSERVER)).await.unwrap();
        let (mut times, options) =
            (Vec::new(), ReadOptions::CONFIRMED.with_min_slot(mesa_types::Slot::GENESIS));
        for height in first_height..network.get_last_payment_height() {
            times.push(
                connection
                    .read(&GetBlock { height: Some(height) }, options)
                    .await
                    .unwrap()
                    .value
                    .timestamp_ms,
            );
        }
        times
    });
    let max_time = SystemTime::UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(60);
    assert!(
        times.iter().all(|time_ms| Duration::from_millis(*time_ms) < max_time),
        "a block has the forged time"
    );
    assert_eq!(times.windows(2).find(|pair| pair[1] < pair[0]), None, "the time falls");
    let log = std::fs::read_to_string(network.cluster.get_log_path(OBSERVER)).unwrap();
    let warnings = Vec::from_iter(log.lines().filter(|line| line.contains(WARNING)));
    assert!(
        warnings.iter().any(|line| line.contains("leader=0")),
        "no warning names the forger: {warnings:?}"
    );
    let max_count = start_time.elapsed().as_secs() / WARNING_INTERVAL_SECONDS + 1;
    assert!(warnings.len() as u64 <= max_count, "{} warnings, expected at most {max_count}", warnings.len());
}
