//! The evicted records of a payment log, on each kind of node.

use mesa_client::api::methods::{GetPaymentRecords, GetPayments};
use mesa_client::api::{Commitment, PaymentStatus};
use mesa_client::{Client, ClientOptions, PaymentOptions, Wallet};
use mesa_crypto::SigningKey;
use mesa_types::{Instruction, Leg, LogPosition, PaymentId, Reference};

use super::*;

const PAYMENT_COUNT: u8 = 200;
const ALICE: WalletId = WalletId(1);

fn build_id(number: u8) -> PaymentId {
    PaymentId([number; 20])
}

async fn connect_client(address: &str, key: &SigningKey) -> Client {
    let client = Client::connect(&[address], ClientOptions { trusts_node: true, ..ClientOptions::default() })
        .await
        .unwrap();
    client.add_access_key(key, None).unwrap();
    client
}

/// Pays `PAYMENT_COUNT` ids, which evicts the first ones.
async fn submit_payments(address: &str, key: &SigningKey) -> Wallet {
    let client = connect_client(address, key).await;
    let mut wallet = Wallet::open(client, ALICE, SigningKey::from_seed(key.get_seed())).await.unwrap();
    wallet.set_payment_options(PaymentOptions { max_log_records: 64, ..PaymentOptions::default() });
    let transfer = Instruction::Transfer {
        leg: Leg { from: ALICE_USD, to: BOB_USD, amount: 1 },
        reference: Reference::default(),
    };
    let payments =
        Vec::from_iter((0..PAYMENT_COUNT).map(|number| (build_id(number).into(), transfer.clone())));
    assert!(
        wallet
            .submit_payments(payments, Commitment::Confirmed)
            .await
            .unwrap()
            .iter()
            .all(|outcome| outcome.is_applied())
    );
    wallet
}

/// Returns the statuses of the first id, which is evicted, and of an unused one.
async fn read_statuses(client: &Client) -> Result<Vec<PaymentStatus>, ClientError> {
    let mut statuses = Vec::new();
    for number in [0, PAYMENT_COUNT] {
        let method = GetPayments { wallet: ALICE, payment_ids: vec![build_id(number)] };
        statuses.push(client.read(&method, ReadOptions::FINALIZED).await?.value[0].status);
    }
    Ok(statuses)
}

/// Requires that the node's records hash from the log's start to its end.
async fn assert_has_records(client: &Client) {
    let mut position = LogPosition::default();
    loop {
        let method = GetPaymentRecords { wallet: ALICE, first_index: position.index, limit: None };
        let page = client.read(&method, ReadOptions::FINALIZED).await.unwrap().value;
        if page.records.0.is_empty() {
            assert!(page.log.first.index > 0);
            return assert_eq!((page.log.end, position.index), (position.into(), PAYMENT_COUNT.into()));
        }
        for record in page.iter_records().unwrap() {
            position = LogPosition {
                index: position.index + 1,
                chain_value: position.chain_value.compute_next(&record),
            };
        }
    }
}

#[test]
fn private_archive_and_history_store_have_the_ids_that_a_pruned_validator_refuses() {
    let store_directory = tempfile::tempdir().unwrap();
    let store = mesa_objects::HistoryStoreOptions {
        location: store_directory.path().display().to_string(),
        is_writer: true,
        snapshot_interval_blocks: 100,
        ..Default::default()
    };
    let (mut archive, mut tuning) = (Archive::new(), build_tuning());
    (tuning.history_retention_blocks, tuning.history_store) = (Some(200), Some(store.clone()));
    let network = TestNetwork { tuning: tuning.clone(), ..TestNetwork::new_local(1) };
    let mut cluster = LocalCluster::create(PROGRAM, network).unwrap();
    tuning.rpc.access = Some(mesa_node::Access::Private);
    tuning.history_store = Some(mesa_objects::HistoryStoreOptions { is_writer: false, ..store });
    cluster.add_gateway(None).unwrap().set_config_value("tuning", tuning).unwrap();
    archive.is_private = true;
    archive.start_process(&cluster, &[]);
    let mut network = PaymentCluster::resume(cluster, Vec::new());
    let [validator, gateway] =
        [network.cluster.get_rpc_address(0), network.cluster.get_gateways()[0].get_rpc_address()];
    let read_key = |name| network.cluster.get_directory().read_wallet(name).unwrap().key;
    let (alice_key, bob_key) = (read_key("alice"), read_key("bob"));

    network.runtime.block_on(async {
        let wallet = submit_payments(&gateway, &alice_key).await;
        // The masked proof of a trade sequence shares its root with the payment log's tables.
        let trade_key = SigningKey::from_seed([7; 32]);
        let grant = Instruction::GrantTradeKey { key: trade_key.get_public_key() };
        assert!(
            wallet.execute_instruction(grant, Commitment::Finalized).await.unwrap().get_applied().is_some()
        );
        let trader =
            Wallet::open(connect_client(&gateway, &trade_key).await, ALICE, trade_key).await.unwrap();
        assert!(trader.get_sequence().is_trade());
    });
    let client = network.runtime.block_on(connect_client(&validator, &alice_key));
    let is_pruned = |_: &_| {
        network.runtime.block_on(read_statuses(&client)).unwrap() == [PaymentStatus::HistoryUnavailable; 2]
    };
    network.cluster.wait_until_status(0, is_pruned).unwrap();
    // After a state sync, only the history store has the gateway's old blocks.
    network.cluster.get_gateways_mut()[0].wipe_data().unwrap();
    network.cluster.start_stopped().and_then(|()| network.cluster.wait_until_ready()).unwrap();
    archive.wait_until_status(&network, |status| {
        status.node.readiness == Readiness::Ready && !status.is_repairing
    });

    for address in [gateway, archive.get_address()] {
        let client = network.runtime.block_on(connect_client(&address, &alice_key));
        let is_complete = |_: &_| {
            let statuses = network.runtime.block_on(read_statuses(&client)).unwrap();
            // The gateway links the store to its chain in the background.
            assert!(statuses[0] != PaymentStatus::NotFound, "{address} denies an evicted payment");
            statuses == [PaymentStatus::Settled, PaymentStatus::NotFound]
        };
        network.cluster.wait_until_status(0, is_complete).unwrap();
        network.runtime.block_on(async {
            assert_has_records(&client).await;
            let payee = connect_client(&address, &bob_key).await;
            let method = GetPayments { wallet: ALICE, payment_ids: vec![build_id(0)] };
            let payment = payee.read(&method, ReadOptions::FINALIZED).await.unwrap().value.remove(0);
            assert_eq!((payment.status, payment.record), (PaymentStatus::Settled, None));
            assert_eq!(read_statuses(&payee).await.unwrap_err().get_code(), Some(ErrorCode::Forbidden));
        });
    }
}

#[test]
fn successor_chain_denies_no_id_that_its_predecessor_may_have_evicted() {
    let mut network = PaymentCluster::start(build_tuning());
    let key = network.cluster.get_directory().read_wallet("alice").unwrap().key;
    network.runtime.block_on(submit_payments(&network.cluster.get_rpc_address(0), &key));
    network.wait_for_blocks(0, 100);
    network.cluster.kill_all().unwrap();
    network.write_successor("successor", &network.format_sources([0])).unwrap();
    let mut network = network.start_successor("successor");
    network.wait_for_blocks(0, 100);
    network.runtime.block_on(async {
        let client = connect_client(&network.cluster.get_rpc_address(0), &key).await;
        assert_eq!(read_statuses(&client).await.unwrap(), [PaymentStatus::HistoryUnavailable; 2]);
        let method = GetPayments { wallet: ALICE, payment_ids: vec![build_id(PAYMENT_COUNT - 1)] };
        let retained = client.read(&method, ReadOptions::FINALIZED).await.unwrap().value.remove(0);
        let code = retained.record.map(|record| record.code);
        assert_eq!((code, retained.position), (Some(mesa_types::Code::Applied), None));
        let method = GetPaymentRecords { wallet: ALICE, first_index: 0, limit: None };
        let error = client.read(&method, ReadOptions::FINALIZED).await.unwrap_err();
        assert_eq!(error.get_code(), Some(mesa_client::api::ErrorCode::HistoryUnavailable), "{error}");
    });
}
