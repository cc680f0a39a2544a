//! Reads of blocks that only a slow history store has.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::SinkExt;
use mesa_objects::HistoryStoreOptions;
use mesa_rpc::RpcServer;
use mesa_served_check::Reference;
use mesa_storage::{HistoryStoreConfig, ObjectStore, ReadLevel, StoreConfig};
use mesa_types::{ChainId, Slot};
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::chain::TestChain;
use crate::support::*;

/// Each of the first blocks has one payment.
const PAYMENT_COUNT: u64 = 32;

/// Delays the reads of the server's threads, and records them.
#[derive(Debug)]
struct SlowObjects {
    objects: Arc<dyn ObjectStore>,
    delay: Mutex<Duration>,
    /// The name of each object that was read, and that of the thread that read it.
    reads: Mutex<Vec<(String, Option<String>)>>,
}

impl ObjectStore for SlowObjects {
    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        let thread_name = std::thread::current().name().map(String::from);
        // The store's concurrent reads run on threads without a name.
        if thread_name.as_ref().is_none_or(|name| name.starts_with("rpc") || name.starts_with("tokio")) {
            self.reads.lock().push((name.into(), thread_name));
            let delay = *self.delay.lock();
            std::thread::sleep(delay);
        }
        self.objects.read_object(name, range)
    }

    fn create_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.objects.create_object(name, bytes)
    }

    fn list_names(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.objects.list_names(prefix)
    }

    fn remove_objects(&self, prefix: &str) -> io::Result<()> {
        self.objects.remove_objects(prefix)
    }
}

/// Returns a chain whose payments are pruned from its disk. Its store's pages are not cached.
async fn build_pruned_chain(directory: &tempfile::TempDir) -> (Fixture, Arc<SlowObjects>) {
    let location = directory.path().display().to_string();
    let options = HistoryStoreOptions { location, is_writer: true, cache_bytes: 0, ..Default::default() };
    let config = options.build_config(ChainId([1; 32])).unwrap();
    let objects = Arc::new(SlowObjects {
        objects: config.objects.clone(),
        delay: Mutex::default(),
        reads: Mutex::default(),
    });
    let store_config = StoreConfig {
        history_store: Some(HistoryStoreConfig {
            objects: objects.clone(),
            limits_pruning: true,
            volume_blocks: 100,
            ..config
        }),
        history_retention_blocks: Some(400),
        snapshot_interval_blocks: 100,
        snapshot_period_slots: 1,
        ..Default::default()
    };
    let chain = TestChain::with_store_config("test", 4, 0, |_| {}, store_config);
    let fixture = Fixture::start_on(chain, build_config()).await;
    fixture.chain.controls.lock().rules_version = Some(5);
    (0..PAYMENT_COUNT)
        .for_each(|nonce| _ = fixture.chain.confirm_block(&[fixture.sign_transfer(1, nonce, 1)]));
    wait_until(|| {
        fixture.confirm_empty_blocks(5);
        !fixture.chain.store.has_local_block(PAYMENT_COUNT + 100)
    })
    .await;
    objects.reads.lock().clear();
    (fixture, objects)
}

#[tokio::test]
async fn first_null_lookup_loads_the_stored_ids_on_no_read_thread() {
    let directory = tempfile::tempdir().unwrap();
    let (fixture, objects) = build_pruned_chain(&directory).await;
    let (chain, local_payment) = (&fixture.chain, fixture.sign_transfer(2, 0, 1));
    chain.confirm_block(std::slice::from_ref(&local_payment));
    let source = Box::new(mesa_rpc::StoreRecords(chain.store.clone()));
    let reference = Reference::new(&chain.auditor.lock(), source, Box::new(drop));
    let (genesis, store) = (chain.genesis.clone(), chain.store.clone());
    chain.servers.lock()[0] =
        RpcServer::new(build_config(), genesis, store, chain.clone(), reference.clone(), None);
    *objects.delay.lock() = Duration::from_millis(1);
    let params =
        json!({ "id": fixture.compute_key(&fixture.sign_transfer(3, 0, 1)).id, "commitment": "confirmed" });
    let response = fixture.call_json("getTransaction", params).await;
    assert_eq!(response["result"].get("value"), Some(&Value::Null), "{response}");
    let is_blocking = |(name, thread_name): &&(String, Option<String>)| {
        name.starts_with("blocks") && thread_name.as_ref().is_some_and(|name| name.starts_with("rpc"))
    };
    let block_read_count = objects.reads.lock().iter().filter(is_blocking).count();
    assert!(
        block_read_count < PAYMENT_COUNT as usize,
        "read threads read {block_read_count} pages of blocks"
    );
    let is_concurrent =
        |(name, thread_name): &(String, Option<String>)| name.starts_with("blocks") && thread_name.is_none();
    assert!(objects.reads.lock().iter().any(is_concurrent), "one thread has read every block");
    let height = chain.store.get_position(ReadLevel::Confirmed).height;
    for payment in [local_payment, fixture.sign_transfer(1, 0, 1)] {
        assert!(reference.check_not_executed(height, &fixture.compute_key(&payment).id.0).is_err());
    }
    // The reference does not retain this height, like that of a slow lookup.
    for (wallet, is_absent) in [(1, false), (3, true)] {
        let id = fixture.compute_key(&fixture.sign_transfer(wallet, 0, 1)).id;
        assert_eq!(reference.check_not_executed(PAYMENT_COUNT, &id.0).is_ok(), is_absent);
    }
}

#[tokio::test]
async fn statuses_read_the_blocks_of_their_records_concurrently() {
    let directory = tempfile::tempdir().unwrap();
    let (fixture, objects) = build_pruned_chain(&directory).await;
    *objects.delay.lock() = Duration::from_millis(20);
    let keys = Vec::from_iter(
        (0..PAYMENT_COUNT).map(|nonce| fixture.compute_key(&fixture.sign_transfer(1, nonce, 1))),
    );
    let response = fixture.call_json("getTransactionStatuses", json!({ "transactions": keys })).await;
    let statuses = response["result"]["value"].as_array().unwrap();
    assert!(
        statuses.len() == keys.len() && statuses.iter().all(|status| status["status"] == "executed"),
        "{response}"
    );
    let is_serial = |(_, thread_name): &&(String, Option<String>)| thread_name.is_some();
    let serial_count = objects.reads.lock().iter().rev().take_while(is_serial).count();
    assert!(serial_count < PAYMENT_COUNT as usize, "the call ended with {serial_count} serial reads");
}

#[tokio::test]
async fn resumed_subscription_sends_heartbeats_while_it_searches_the_index() {
    let directory = tempfile::tempdir().unwrap();
    let (fixture, objects) = build_pruned_chain(&directory).await;
    *objects.delay.lock() = Duration::from_millis(50);
    for after_height in [0, 2] {
        let topic = json!({ "type": "accounts", "accounts": Vec::from_iter(0..50) });
        let params = json!({ "subscription": 1, "topic": topic, "commitment": "confirmed", "afterHeight": after_height });
        let mut socket = open_socket(&fixture).await;
        socket.send(encode_call("subscribe", params).into()).await.unwrap();
        assert_eq!(receive_json(&mut socket).await.get("error"), None);
        let notification = receive_json(&mut socket).await["params"].take();
        let context = &notification["context"];
        assert_eq!(
            json!([
                notification["update"]["type"],
                notification["previousHeight"],
                context["height"],
                context["slot"]
            ]),
            json!(["slot", after_height, after_height, Slot::GENESIS.0 + 2 * after_height])
        );
    }
}
