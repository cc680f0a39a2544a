//! Eight worker processes are each offered two eighths of the ids, while workers, validators and the database fail.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::process::Child;
use std::time::Instant;

use futures_util::StreamExt;
use mesa_testnet::spawn_child;

use super::*;

const TEST_NAME: &str = "payment_queue::workers::eight_workers_pay_each_id_once_through_kills_and_pauses";
/// Makes the test's process a worker, and holds its arguments.
const WORKER_VARIABLE: &str = "MESA_TEST_QUEUE_WORKER";
const WORKER_COUNT: usize = 8;
const PAUSE_DURATION: Duration = Duration::from_millis(2_500);
const PHASE_TIMEOUT: Duration = Duration::from_secs(180);

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// Kills and restarts this many workers.
    KillWorkers(usize),
    /// Pauses every worker except the one with this index.
    PauseWorkers(usize),
    KillValidators,
    PauseValidator,
    /// Passes this argument to the program in `MESA_TEST_POSTGRES_CONTROL`.
    ControlDatabase(&'static str),
}

/// Appends each outcome that it receives to the worker's file.
async fn run_worker((treasury, worker_index, indexes): (Treasury, usize, Range<usize>)) {
    let path = treasury.directory.join(format!("{}-{}.outcomes", indexes.start, std::process::id()));
    let (queue, mut file) = (treasury.open_queue().await, File::create(path).unwrap());
    let concurrency = indexes.len().div_ceil(64);
    let is_offered =
        |index: &usize| [index % WORKER_COUNT, (index + 1) % WORKER_COUNT].contains(&worker_index);
    let calls = futures_util::stream::iter(indexes.filter(is_offered)).map(async |index| {
        let payment_id = format!("pay-{index}");
        let outcome = pay_bob(&queue, &payment_id).await.unwrap();
        assert!(outcome.is_applied());
        format!("{payment_id} {} {}\n", outcome.transaction_id, outcome.height)
    });
    let mut lines = calls.buffer_unordered(concurrency).ready_chunks(concurrency);
    while let Some(lines) = lines.next().await {
        file.write_all(lines.concat().as_bytes()).unwrap();
    }
    drop(lines);
    // The database may be restarting, and the lease then times out.
    queue.close().await.ok();
}

fn send_signal(signal: &str, workers: &[Child], spared_index: usize) {
    let selected = workers.iter().enumerate().filter(|(index, _)| *index != spared_index);
    let process_ids = selected.map(|(_, worker)| worker.id().to_string());
    assert!(Command::new("kill").arg(signal).args(process_ids).status().unwrap().success());
}

/// Pays `indexes`, and injects `fault` once a tenth of them has applied.
fn run_phase(cluster: &mut LocalCluster, treasury: &Treasury, indexes: Range<usize>, fault: Fault) {
    let start_worker = |worker_index: usize| {
        let mut command = Command::new(std::env::current_exe().unwrap());
        let arguments = serde_json::to_string(&(treasury, worker_index, &indexes)).unwrap();
        command.args(["--exact", TEST_NAME, "--nocapture"]).env(WORKER_VARIABLE, arguments);
        command.stdout(std::process::Stdio::null());
        spawn_child(command).unwrap()
    };
    let (start_time, mut workers) = (Instant::now(), Vec::from_iter((0..WORKER_COUNT).map(start_worker)));
    run_future(async {
        let client = treasury.connect_client().await;
        let min_balance = INITIAL_BALANCE + (indexes.start + indexes.len() / 10) as u64;
        while client.get_verified_balance(BOB_EUR, Commitment::Confirmed.into()).await.unwrap().value.balance
            < min_balance
        {
            assert!(start_time.elapsed() < PHASE_TIMEOUT, "the payments before {fault:?} have not applied");
            tokio::time::sleep(Duration::from_millis(rand::random_range(1..50))).await;
        }
    });
    match fault {
        Fault::KillWorkers(count) => {
            for (index, worker) in workers.iter_mut().enumerate().take(count) {
                worker.kill().unwrap();
                std::mem::replace(worker, start_worker(index)).wait().unwrap();
            }
        }
        Fault::PauseWorkers(spared_index) => {
            send_signal("-STOP", &workers, spared_index);
            std::thread::sleep(PAUSE_DURATION);
            send_signal("-CONT", &workers, spared_index);
        }
        Fault::KillValidators => {
            cluster.kill_all().unwrap();
            cluster.start_stopped().unwrap();
            cluster.wait_until_ready().unwrap();
        }
        Fault::PauseValidator => {
            cluster.pause_validator(0).unwrap();
            std::thread::sleep(PAUSE_DURATION);
            cluster.resume_validator(0).unwrap();
        }
        Fault::ControlDatabase(action) => {
            let program = std::env::var("MESA_TEST_POSTGRES_CONTROL").unwrap();
            assert!(Command::new(program).arg(action).status().unwrap().success());
        }
    }
    for mut worker in workers {
        assert!(worker.wait().unwrap().success(), "a worker failed after {fault:?}");
    }
    println!("{} payments with {fault:?} took {:?}", indexes.len(), start_time.elapsed());
}

#[test]
fn eight_workers_pay_each_id_once_through_kills_and_pauses() {
    if let Ok(arguments) = std::env::var(WORKER_VARIABLE) {
        return run_future(run_worker(serde_json::from_str(&arguments).unwrap()));
    }
    use Fault::*;
    let mut faults = vec![
        KillWorkers(WORKER_COUNT),
        PauseWorkers(7),
        KillWorkers(4),
        PauseWorkers(0),
        KillValidators,
        PauseValidator,
    ];
    if std::env::var("MESA_TEST_POSTGRES_URL").is_ok() {
        faults.extend([ControlDatabase("crash"), ControlDatabase("pause")]);
    }
    let payment_count =
        std::env::var("MESA_TEST_PAYMENT_COUNT").map_or(24_000, |count| count.parse().unwrap());
    let mut network =
        PaymentCluster::start(mesa_validator::Tuning { core_count: Some(1), ..Default::default() });
    let treasury = Treasury::new(&network);
    for (phase_index, fault) in faults.iter().enumerate() {
        let [start, end] = [phase_index, phase_index + 1].map(|index| payment_count * index / faults.len());
        run_phase(&mut network.cluster, &treasury, start..end, *fault);
    }

    let (ledger, mut report_counts) = (run_future(treasury.read_ledger()), vec![0; payment_count]);
    assert_eq!(ledger.len(), payment_count);
    for path in list_files(&treasury.directory, "outcomes") {
        // A killed worker may have written part of its last line.
        for line in
            std::fs::read_to_string(path).unwrap().split_inclusive('\n').filter(|line| line.ends_with('\n'))
        {
            let (payment_id, reported) = line.trim_end().split_once(' ').unwrap();
            let (transaction_id, height) = ledger[payment_id];
            assert_eq!(reported, format!("{transaction_id} {height}"), "{payment_id}");
            report_counts[payment_id["pay-".len()..].parse::<usize>().unwrap()] += 1;
        }
    }
    assert!(report_counts.iter().all(|count| *count >= 2));
}
