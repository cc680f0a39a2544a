//! Stateless workers pay each id exactly once from one wallet, while they and the nodes fail.
//!
//! `MESA_TEST_SEED` selects the faults, and `MESA_TEST_ID_COUNT` the number of ids.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use mesa_api::methods::GetPaymentRecords;
use mesa_api::{Commitment, ReadOptions};
use mesa_client::{Client, ClientError, ClientOptions, PaymentKey, PaymentOptions, Wallet};
use mesa_crypto::SigningKey;
use mesa_testnet::TestNetwork;
use mesa_types::WalletId;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use super::build_transfer;
use super::positions::forge_records;
use crate::proxy::{Alteration, Proxy};
use crate::shell::Shell;

const WORKER_COUNT: usize = 6;
const COPIES_PER_ID: usize = 3;
const MAX_LOG_RECORDS: u64 = 256;
/// It never fails. Validator 0 lies, 0 and 1 prune, and 1 and 2 are killed.
const ARCHIVE_INDEX: usize = 3;
const TEST_TIMEOUT: Duration = Duration::from_secs(300);

fn replace_statuses(results: &mut Value, status: &str) {
    for result in results.as_array_mut().unwrap() {
        *result = json!({"id": result["id"], "status": status});
    }
}

const LIES: [(&str, Alteration); 6] = [
    ("getPaymentRecords", forge_records),
    ("getPaymentLog", |log| *log = Value::Null),
    ("getPaymentLog", |log| {
        if let Some(first) = log.get_mut("first") {
            first["index"] = json!(0);
        }
    }),
    ("submitAndWait", |results| replace_statuses(results, "expired")),
    ("submitAndWait", |results| replace_statuses(results, "superseded")),
    // It reports a failed check as a record of the id.
    ("submitAndWait", |results| {
        let text =
            results.to_string().replace("position_evicted", "applied").replace("invalid_position", "applied");
        *results = serde_json::from_str(&text).unwrap();
    }),
];

/// A machine's work queue and disk.
#[derive(Clone)]
struct Worker {
    addresses: Vec<String>,
    options: ClientOptions,
    key: SigningKey,
    record_cache: PathBuf,
    /// The indexes of the ids that it has not acknowledged.
    jobs: Arc<Mutex<BTreeSet<usize>>>,
}

impl Worker {
    async fn pay_jobs(&self) -> Result<(), ClientError> {
        let client = Client::connect(&self.addresses, self.options).await?;
        let mut wallet = Wallet::open(client, WalletId(1), self.key.clone()).await?;
        let record_cache = Some(self.record_cache.clone());
        wallet.set_payment_options(PaymentOptions {
            max_log_records: MAX_LOG_RECORDS,
            record_cache,
            ..Default::default()
        });
        loop {
            let indexes = Vec::from_iter(self.jobs.lock().unwrap().iter().copied().take(16));
            let pay_index = |index: usize| {
                let wallet = &wallet;
                async move {
                    let name = index.to_string();
                    let outcome = wallet.submit_payment(
                        PaymentKey::from(&name),
                        build_transfer(1, &name),
                        Commitment::Confirmed,
                    );
                    assert!(outcome.await?.is_applied());
                    self.jobs.lock().unwrap().remove(&index);
                    Ok::<_, ClientError>(())
                }
            };
            tokio::time::sleep(Duration::from_millis(20)).await;
            futures_util::future::try_join_all(indexes.into_iter().map(pay_index)).await?;
        }
    }

    /// Starts again after each error, as under a supervisor.
    async fn run_forever(self) {
        while let Err(error) = self.pay_jobs().await {
            eprintln!("a worker restarts: {error}");
            assert!(!matches!(error, ClientError::PaymentConflict { .. }));
        }
    }
}

fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

fn start_network() -> Shell {
    let mut network = TestNetwork::new_local(4);
    network.parameters.slot_duration_ms = Some(20);
    network.tuning.rpc.access = Some(mesa_node::Access::Private);
    (network.tuning.snapshot_interval_blocks, network.tuning.snapshot_min_interval_s) = (20, 1);
    let mut shell = Shell::start_network(network);
    for index in [0, 1] {
        let path = shell.cluster.get_directory().get_config_path(index);
        let settings = "[tuning]\nhistory_retention_blocks = 100\nprunes_without_archive = true\n";
        std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("[tuning]\n", settings))
            .unwrap();
        shell.cluster.restart_validator(index).unwrap();
    }
    shell.cluster.wait_until_ready().unwrap();
    shell
}

#[test]
fn workers_pay_each_id_once_through_kills_restores_lies_and_pruning() {
    let (seed, id_count) =
        (read_variable("MESA_TEST_SEED", 1), read_variable("MESA_TEST_ID_COUNT", 2000) as usize);
    let (mut random, mut shell, runtime) =
        (StdRng::seed_from_u64(seed), start_network(), Runtime::new().unwrap());
    let mut addresses = shell.cluster.list_rpc_addresses();
    let liar = Proxy::start(&addresses[0], None);
    addresses[0] = liar.address.clone();
    let chain_id = Some(shell.cluster.get_directory().read_genesis().unwrap().compute_chain_id());
    let workers = Vec::from_iter((0..WORKER_COUNT).map(|index| Worker {
        // Half of the workers prefer the liar.
        addresses: addresses.iter().cycle().skip(index % 2 * index).take(4).cloned().collect(),
        options: ClientOptions {
            chain_id,
            transaction_lifetime: Duration::from_secs(5),
            ..ClientOptions::default()
        },
        key: shell.cluster.get_directory().read_wallet("alice").unwrap().key,
        record_cache: shell.directory.path().join(format!("records-{index}")),
        jobs: Arc::default(),
    }));
    for id_index in 0..id_count {
        for index in rand::seq::index::sample(&mut random, WORKER_COUNT, COPIES_PER_ID) {
            workers[index].jobs.lock().unwrap().insert(id_index);
        }
    }
    let take_backup = |worker: &Worker| {
        (worker.jobs.lock().unwrap().clone(), std::fs::read(&worker.record_cache).unwrap_or_default())
    };
    let mut backups = Vec::from_iter(workers.iter().map(take_backup));
    let mut tasks = Vec::from_iter(workers.iter().map(|worker| runtime.spawn(worker.clone().run_forever())));
    let mut restart_worker = |index: usize, backup: Option<&(BTreeSet<usize>, Vec<u8>)>| {
        tasks[index].abort();
        assert!(
            runtime.block_on(&mut tasks[index]).unwrap_err().is_cancelled(),
            "worker {index} has panicked"
        );
        if let Some((jobs, records)) = backup {
            workers[index].jobs.lock().unwrap().clone_from(jobs);
            std::fs::write(&workers[index].record_cache, records).unwrap();
        }
        tasks[index] = runtime.spawn(workers[index].clone().run_forever());
    };
    let (start_time, mut step) = (Instant::now(), 0);
    let wait_for_jobs = |max_count: usize, restart_worker: &mut dyn FnMut(usize, Option<&_>)| {
        while workers.iter().map(|worker| worker.jobs.lock().unwrap().len()).sum::<usize>() > max_count {
            if start_time.elapsed() > TEST_TIMEOUT {
                (0..WORKER_COUNT).for_each(|index| restart_worker(index, None));
                panic!("the workers have stalled with seed {seed}");
            }
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    // The faults follow the progress, so that each occurs on a machine of any speed.
    for remaining_count in (0..24).rev().map(|part| id_count * COPIES_PER_ID * (part + 1) / 25) {
        let ((method, lie), index) = (LIES[step % LIES.len()], random.random_range(0..WORKER_COUNT));
        liar.alter_values(method, lie);
        wait_for_jobs(remaining_count, &mut restart_worker);
        match step % 4 {
            0 => restart_worker(index, Some(&backups[index])),
            1 | 3 => restart_worker(index, None),
            _ => backups = Vec::from_iter(workers.iter().map(take_backup)),
        }
        if step % 8 == 3 {
            shell.cluster.restart_validator(random.random_range(1..ARCHIVE_INDEX)).unwrap();
        }
        step += 1;
    }
    let pruned_addresses = [shell.cluster.get_rpc_address(0)];
    let options = ClientOptions { trusts_node: true, ..ClientOptions::default() };
    let reader = runtime.block_on(super::connect_wallet(&shell, &pruned_addresses, options));
    let is_pruned = || async {
        let method = GetPaymentRecords { wallet: WalletId(1), first_index: 0, limit: Some(1) };
        let page = reader.get_client().read_stored(&method, ReadOptions::CONFIRMED).await;
        page.is_err_and(|error| error.is_history_gap())
    };
    while !runtime.block_on(is_pruned()) {
        assert!(start_time.elapsed() < TEST_TIMEOUT, "validator 0 prunes nothing");
        std::thread::sleep(Duration::from_millis(100));
    }
    // A worker whose disk is new gets every id, now that most are evicted and pruned.
    liar.alter_values(LIES[0].0, LIES[0].1);
    restart_worker(0, Some(&((0..id_count).collect(), Vec::new())));
    wait_for_jobs(0, &mut restart_worker);
    (0..WORKER_COUNT).for_each(|index| restart_worker(index, None));

    let archive = format!("--trust-node --rpc {}", shell.cluster.get_rpc_address(ARCHIVE_INDEX));
    let statement = shell.run_json(&format!("statement bob --asset EUR {archive}"));
    let references = statement["rows"]
        .as_array()
        .unwrap()
        .iter()
        .filter_map(|row| row["reference"].as_str()?.parse().ok());
    let mut paid_indexes: Vec<usize> = references.collect();
    paid_indexes.sort_unstable();
    assert!(paid_indexes.iter().copied().eq(0..id_count), "seed {seed} has paid {paid_indexes:?}");
    let log = shell.run_json(&format!("payment log --key alice {archive}"));
    assert!(log["first"]["index"].as_u64() >= Some(id_count as u64 - MAX_LOG_RECORDS), "{log}");
}
