//! The payment queue, checked against the ledger. The store is SQLite, unless `.ci/with-postgres` has started a
//! PostgreSQL server.

mod workers;

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::{Arc, Barrier, Once};
use std::thread::JoinHandle;
use std::time::Duration;

use futures_util::future::{BoxFuture, join_all};
use mesa_client::api::{Commitment, PostingFilter};
use mesa_client::{Client, ClientError, ClientOptions, Cursor, Signer, SigningMessage, Wallet};
use mesa_crypto::SigningKey;
use mesa_queue::{PaymentOutcome, PaymentQueue, QueueError, QueueOptions};
use mesa_testnet::{LocalCluster, NetworkDirectory, TestNetwork};
use mesa_types::{
    AccountId, Code, Instruction, Leg, PublicKey, Reference, Signature, TransactionId, WalletId,
};
use serde::{Deserialize, Serialize};

use crate::successor_clients::{SealedArchive, start_validator, write_early_successor};
use crate::support::*;

const ALICE: WalletId = WalletId(1);
const ALICE_EUR: AccountId = AccountId(4);
const BOB_EUR: AccountId = AccountId(7);
const LEASE_TIMEOUT: Duration = Duration::from_secs(1);

fn build_transfer(from: AccountId, to: AccountId, amount: u64, reference: &str) -> Instruction {
    let reference = Reference::try_from_iter(reference.bytes()).unwrap();
    Instruction::Transfer { leg: Leg { from, to, amount }, reference }
}

/// Pays bob 0.01 EUR, with `payment_id` as the reference.
async fn pay_bob(queue: &PaymentQueue, payment_id: &str) -> Result<PaymentOutcome, QueueError> {
    queue.submit_payment(payment_id, build_transfer(ALICE_EUR, BOB_EUR, 1, payment_id)).await
}

fn run_future<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

/// What a worker needs to pay from alice's wallet.
#[derive(Clone, Serialize, Deserialize)]
struct Treasury {
    directory: std::path::PathBuf,
    addresses: Vec<String>,
    old_archives: Vec<String>,
    store: String,
    outcome_timeout: Duration,
}

impl Treasury {
    /// Creates an empty store.
    fn new(network: &PaymentCluster) -> Self {
        let directory = network.cluster.get_directory().get_path().to_owned();
        let store = match std::env::var("MESA_TEST_POSTGRES_URL") {
            Ok(server) => {
                let name = format!("queue_{}", rand::random::<u64>());
                let arguments = [&format!("{server}/postgres"), "-qc", &format!("CREATE DATABASE {name}")];
                assert!(Command::new("psql").args(arguments).status().unwrap().success());
                format!("{server}/{name}")
            }
            Err(_) => directory.join("queue.db").to_str().unwrap().into(),
        };
        let (addresses, outcome_timeout) = (network.cluster.list_rpc_addresses(), Duration::from_secs(120));
        let treasury = Self { directory, addresses, old_archives: Vec::new(), store, outcome_timeout };
        run_future(async {
            PaymentQueue::create_store(&treasury.open_wallet().await, &treasury.store).await
        })
        .unwrap();
        treasury
    }

    fn read_key(&self, name: &str) -> SigningKey {
        NetworkDirectory::new(&self.directory).read_wallet(name).unwrap().key
    }

    async fn connect_client(&self) -> Client {
        let options = ClientOptions { outcome_timeout: self.outcome_timeout, ..ClientOptions::default() };
        let client = Client::connect(&self.addresses, options).await.unwrap();
        client.set_old_archives(&self.old_archives);
        client
    }

    async fn open_wallet(&self) -> Wallet {
        Wallet::open(self.connect_client().await, ALICE, self.read_key("alice")).await.unwrap()
    }

    async fn open_queue_with_wallet(&self, wallet: Wallet) -> Result<PaymentQueue, QueueError> {
        PaymentQueue::open(wallet, &self.store, QueueOptions { lease_timeout: LEASE_TIMEOUT }).await
    }

    async fn open_queue(&self) -> PaymentQueue {
        self.open_queue_with_wallet(self.open_wallet().await).await.unwrap()
    }

    /// Returns the transaction and the height of each EUR payment to bob by its reference, which must be unique.
    async fn read_ledger(&self) -> BTreeMap<String, (TransactionId, u64)> {
        let (client, mut ledger) = (self.connect_client().await, BTreeMap::new());
        let feed =
            client.open_posting_feed(PostingFilter::default(), Commitment::Finalized, Cursor::from_height(0));
        let mut feed = feed.await.unwrap();
        let tip_height = feed.get_tip_height();
        loop {
            let batch = feed.receive_batch().await.unwrap();
            for posting in batch.postings.into_iter().filter(|posting| posting.account == BOB_EUR) {
                let previous =
                    ledger.insert(posting.reference.clone(), (posting.transaction_id, posting.height));
                assert_eq!(previous, None, "{posting:?} repeats a payment");
            }
            if batch.cursor.height >= tip_height {
                return ledger;
            }
        }
    }

    async fn assert_ledger<'a>(&self, outcomes: impl IntoIterator<Item = (&'a str, PaymentOutcome)>) {
        let expected = outcomes.into_iter().map(|(payment_id, outcome)| {
            assert!(outcome.is_applied(), "{payment_id}: {outcome:?}");
            (payment_id.to_owned(), (outcome.transaction_id, outcome.height))
        });
        assert_eq!(self.read_ledger().await, expected.collect());
    }
}

/// Blocks its thread, and so its whole worker, between two waits at `barrier` when it first signs.
struct PausingSigner {
    key: SigningKey,
    barrier: Arc<Barrier>,
    pause: Once,
}

impl Signer for PausingSigner {
    fn get_public_key(&self) -> PublicKey {
        self.key.get_public_key()
    }

    fn sign_messages<'a>(
        &'a self,
        messages: &'a [SigningMessage],
    ) -> BoxFuture<'a, Result<Vec<Signature>, ClientError>> {
        self.pause.call_once(|| {
            self.barrier.wait();
            self.barrier.wait();
        });
        self.key.sign_messages(messages)
    }
}

/// A worker with the lease that has read a payment as unbound, and is paused while it signs it.
struct PausedWorker(Arc<Barrier>, JoinHandle<Result<PaymentOutcome, QueueError>>);

impl PausedWorker {
    fn start(treasury: Treasury, payment_id: &'static str) -> Self {
        let barrier = Arc::new(Barrier::new(2));
        let signer =
            PausingSigner { key: treasury.read_key("alice"), barrier: barrier.clone(), pause: Once::new() };
        let thread = std::thread::spawn(move || {
            run_future(async {
                let wallet = Wallet::open(treasury.connect_client().await, ALICE, signer).await?;
                pay_bob(&treasury.open_queue_with_wallet(wallet).await?, payment_id).await
            })
        });
        barrier.wait();
        Self(barrier, thread)
    }

    fn resume_worker(self) -> Result<PaymentOutcome, QueueError> {
        self.0.wait();
        self.1.join().unwrap()
    }
}

#[test]
fn a_repeated_id_returns_its_first_outcome_with_and_without_batches() {
    for rules_version in [4, 5] {
        let mut description = TestNetwork { tuning: build_tuning(), ..TestNetwork::new_local(1) };
        description.parameters.rules_version = Some(rules_version);
        let network = PaymentCluster::resume(LocalCluster::create(PROGRAM, description).unwrap(), Vec::new());
        let treasury = Treasury::new(&network);
        run_future(async {
            // The sponsor's signature and the long references reduce the payments that fit in a batch.
            let mut wallet = treasury.open_wallet().await;
            wallet.set_sponsor(WalletId(3), Some(treasury.read_key("carol"))).await.unwrap();
            let first_queue = treasury.open_queue_with_wallet(wallet).await.unwrap();
            let ids = Vec::from_iter((0..300).map(|index| format!("{index:x>64}")));
            let submit_payments = async |queue: &PaymentQueue| {
                let calls = ids.iter().enumerate().map(|(index, id)| {
                    let amount = if index == 150 { 2 * INITIAL_BALANCE } else { 1 };
                    queue.submit_payment(id, build_transfer(ALICE_EUR, BOB_EUR, amount, id))
                });
                Vec::from_iter(join_all(calls).await.into_iter().map(Result::unwrap))
            };
            let outcomes = submit_payments(&first_queue).await;
            assert_eq!(outcomes[150].code, Code::InsufficientFunds);
            assert_eq!(outcomes.iter().any(|outcome| outcome.payment_index > 0), rules_version == 5);
            first_queue.close().await.unwrap();

            let queue = treasury.open_queue().await;
            assert_eq!(submit_payments(&queue).await, outcomes);
            assert!(matches!(pay_bob(&queue, &ids[150]).await, Err(QueueError::TermsChanged { .. })));
            let changed = queue.submit_payment("raced", build_transfer(ALICE_EUR, BOB_EUR, 2, "raced"));
            let (raced, repeated, changed) =
                tokio::join!(pay_bob(&queue, "raced"), pay_bob(&queue, "raced"), changed);
            assert!(raced == repeated && matches!(changed, Err(QueueError::TermsChanged { .. })));

            let transfer = build_transfer(ALICE_USD, BOB_USD, 1, "");
            let atomic_batch = Instruction::build_atomic_batch([transfer.clone()]).unwrap();
            let result = queue.submit_payment("\"Zoë's\" \\u0000 $1", atomic_batch).await;
            match rules_version {
                5 => assert!(result.unwrap().is_applied()),
                _ => assert!(matches!(result, Err(QueueError::InvalidInput(_)))),
            }
            for (id, instruction) in [
                ("", &transfer),
                ("a\0", &transfer),
                (&"a".repeat(129), &transfer),
                ("noop", &Instruction::Noop),
            ] {
                let result = queue.submit_payment(id, instruction.clone()).await;
                assert!(matches!(result, Err(QueueError::InvalidInput(_))), "{result:?}");
            }
            let applied = ids.iter().map(String::as_str).zip(outcomes).filter(|(id, _)| *id != ids[150]);
            treasury.assert_ledger(applied.chain([("raced", raced.unwrap())])).await;
        });
    }
}

#[test]
fn a_worker_that_is_paused_beyond_its_lease_does_not_pay_again() {
    let network = start_validator();
    let treasury = Treasury::new(&network);
    let paused_worker = PausedWorker::start(treasury.clone(), "paused");
    let outcome = run_future(async { pay_bob(&treasury.open_queue().await, "paused").await }).unwrap();
    assert_eq!(paused_worker.resume_worker(), Ok(outcome));
    run_future(treasury.assert_ledger([("paused", outcome)]));
}

#[test]
fn payments_apply_once_beside_a_busy_payer_on_the_same_wallet() {
    let network = start_validator();
    let treasury = Treasury::new(&network);
    run_future(async {
        let (wallet, queue) = (treasury.open_wallet().await, treasury.open_queue().await);
        let (ids, mut outcomes) = (Vec::from_iter((0..8).map(|index| format!("pay-{index}"))), Vec::new());
        let send_other_payments = async {
            loop {
                let transfer = build_transfer(ALICE_USD, BOB_USD, 1, "");
                wallet.execute_instruction(transfer, Commitment::Confirmed).await.unwrap();
            }
        };
        let send_payments = async {
            for id in &ids {
                outcomes.push((id.as_str(), pay_bob(&queue, id).await.unwrap()));
            }
        };
        tokio::select! { () = send_other_payments => {}, () = send_payments => {} }
        treasury.assert_ledger(outcomes).await;
    });
}

/// Leaves `payment_id` bound to a transaction that validators refuse, by spending all of alice's fee funds first.
async fn submit_without_fee_funds(treasury: &Treasury, payment_id: &str) {
    let wallet = treasury.open_wallet().await;
    let funds =
        wallet.get_client().get_verified_balance(ALICE_USD, Commitment::Finalized.into()).await.unwrap();
    let transfer = build_transfer(ALICE_USD, BOB_USD, funds.value.balance - 1, "");
    wallet.execute_instruction(transfer, Commitment::Finalized).await.unwrap().get_applied().unwrap();
    let queue = Treasury { outcome_timeout: Duration::from_secs(1), ..treasury.clone() }.open_queue().await;
    for _ in 0..60 {
        let result = pay_bob(&queue, payment_id).await;
        let Err(QueueError::OutcomePending { last_status, .. }) = result else { panic!("{result:?}") };
        if last_status.contains("fee") {
            return;
        }
    }
    panic!("no error names the missing fee funds");
}

#[test]
fn a_payment_without_fee_funds_reports_the_cause_and_applies_once_they_arrive() {
    let network = start_validator();
    let treasury = Treasury::new(&network);
    run_future(async {
        submit_without_fee_funds(&treasury, "unfunded").await;
        let bob = Wallet::open(treasury.connect_client().await, WalletId(2), treasury.read_key("bob"))
            .await
            .unwrap();
        let queue = treasury.open_queue().await;
        bob.execute_instruction(build_transfer(BOB_USD, ALICE_USD, 100, ""), Commitment::Finalized)
            .await
            .unwrap();
        treasury.assert_ledger([("unfunded", pay_bob(&queue, "unfunded").await.unwrap())]).await;
    });
}

#[test]
fn a_disaster_recovery_repeats_no_payment_and_reports_the_lost_ones() {
    let mut first = start_validator();
    let treasury = Treasury::new(&first);
    let pay_once =
        |treasury: &Treasury, id| run_future(async { pay_bob(&treasury.open_queue().await, id).await });
    let kept = pay_once(&treasury, "kept").unwrap();
    let successor_directory = write_early_successor(&mut first, "second");
    let lost = pay_once(&treasury, "lost").unwrap();
    let paused_worker = PausedWorker::start(treasury.clone(), "paused");
    run_future(submit_without_fee_funds(&treasury, "paused"));
    first.cluster.kill_all().unwrap();

    let second = first.start_successor("second");
    let mut successor = Treasury { addresses: second.cluster.list_rpc_addresses(), ..treasury.clone() };
    let error =
        run_future(async { successor.open_queue_with_wallet(successor.open_wallet().await).await.err() });
    assert!(matches!(error, Some(QueueError::Client(ClientError::ArchiveRequired { .. }))), "{error:?}");
    let archive = SealedArchive::start(&successor_directory, &successor_directory, &[]).unwrap();
    successor.old_archives.push(archive.address.clone());
    for _ in 0..2 {
        let expected = QueueError::PaymentAbandoned { payment_id: "paused".into() };
        assert_eq!(pay_once(&successor, "paused"), Err(expected));
    }
    let repeated = pay_once(&successor, "repeated").unwrap();
    assert_eq!(pay_once(&successor, "kept"), Ok(kept));
    let expected = QueueError::OutcomeLost { payment_id: "lost".into(), transaction_id: lost.transaction_id };
    assert_eq!(pay_once(&successor, "lost"), Err(expected));
    let expected = QueueError::WrongChain { stored: repeated.chain_id, expected: kept.chain_id };
    assert_eq!(paused_worker.resume_worker(), Err(expected));
    run_future(successor.assert_ledger([("repeated", repeated)]));

    let unrelated_network = start_validator();
    let unrelated = Treasury { store: treasury.store, ..Treasury::new(&unrelated_network) };
    let error =
        run_future(async { unrelated.open_queue_with_wallet(unrelated.open_wallet().await).await.err() });
    assert!(matches!(error, Some(QueueError::WrongChain { .. })), "{error:?}");
}
