//! A payout starts at no nonce that another payout has reserved, even if the history does not show the reservation.

use mesa_api::encoding::Base64;
use mesa_api::methods::{GetBlock, GetTransactionByNonce, Submit};
use mesa_api::{Commitment, ReadOptions};
use mesa_client::{Client, ClientOptions, Wallet};
use mesa_testnet::TestNetwork;
use mesa_types::*;
use serde_json::json;
use tokio::runtime::Runtime;

use super::{interrupt_payout, write_list};
use crate::proxy::{Faults, Proxy};
use crate::shell::Shell;

const ALICE: WalletId = WalletId(1);

fn connect_client(shell: &Shell) -> (Runtime, Client) {
    let (runtime, addresses) = (Runtime::new().unwrap(), shell.cluster.list_rpc_addresses());
    let client = runtime.block_on(Client::connect(&addresses, ClientOptions::default())).unwrap();
    (runtime, client)
}

#[test]
fn validator_cannot_hide_a_reservation() {
    let shell = Shell::start(1);
    let (runtime, client) = connect_client(&shell);
    // The first transfer of a batch of three, in EUR. It never expires, so a stall of the host cannot end it.
    let envelope = Envelope {
        wallet: ALICE,
        nonce: 0,
        expiry: Slot(u64::MAX).into(),
        fee: 1,
        fee_account: AccountId(3),
    };
    let leg = Leg { from: AccountId(4), to: AccountId(7), amount: 1 };
    let transfer = Instruction::Transfer { leg, reference: Default::default() };
    let mut body = TransactionBody::new(envelope, ShortList::default(), transfer);
    body.reads = ShortList::try_from_iter([Resource::Wallet(WalletId((1 << 31) + 2))]).unwrap();
    let key = shell.cluster.get_directory().read_wallet("alice").unwrap().key;
    let (_, bytes) =
        body.encode_signed(&client.get_genesis().chain_id, |_, id| key.authorize_transaction(id));
    runtime.block_on(client.call(&Submit { transactions: vec![Base64(bytes.into())] })).unwrap();
    while shell.run_json("wallet show alice")["nonce"] == 0 {}

    // The balance of this row's account reveals no omission.
    write_list(&shell, "pay.csv", &["2,1,ACME,shared"]);
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.alter_values("getHistory", |page| page["items"] = json!([]));
    let command = format!("payout pay.csv --key alice --rpc {}", proxy.address);
    shell.assert_failure(&command, "omitted the running payout");
    assert_eq!(shell.run_json("wallet show alice")["nonce"], 1);
}

#[test]
fn reservation_behind_many_credits_is_found_without_reading_them_all() {
    let shell = Shell::start(1);
    let (runtime, client) = connect_client(&shell);
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    let open_wallet = async |id, name| {
        let key = shell.cluster.get_directory().read_wallet(name).unwrap().key;
        Wallet::open(client.clone(), id, key).await.unwrap()
    };
    let build_transfers = |from, to, count| {
        let leg = Leg { from: AccountId(from), to: AccountId(to), amount: 1 };
        vec![Instruction::Transfer { leg, reference: Default::default() }; count]
    };
    runtime.block_on(async {
        let (alice, bob) = (open_wallet(ALICE, "alice").await, open_wallet(WalletId(2), "bob").await);
        let batch = alice.sign_batch(build_transfers(3, 6, 2)).await.unwrap();
        let credits = bob.sign_instructions(build_transfers(6, 3, 1_100)).await.unwrap();
        alice.submit_transactions(&batch[..1], Commitment::Confirmed).await.unwrap();
        bob.submit_transactions(&credits, Commitment::Finalized).await.unwrap();
        let observer = Client::connect(&[&proxy.address], ClientOptions::default()).await.unwrap();
        // The batch ends only after a second search has shown that the first one found its reservation.
        let end_batch = async {
            while proxy.list_parameters("getWallet").len() < 2 {
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
            alice.submit_transactions(&batch[1..], Commitment::Confirmed).await.unwrap();
            std::future::pending().await
        };
        let state = tokio::select! { state = observer.wait_until_unreserved(ALICE) => state, state = end_batch => state };
        assert_eq!(state.unwrap().value.nonce, 2);
    });
    assert!(proxy.list_parameters("getHistory").iter().all(|request| request["cursor"].is_null()));
}

#[test]
fn payout_waits_for_the_expiry_of_a_pruned_reservation() {
    check_pruned_reservation(false);
}

#[test]
fn frozen_node_stops_no_payout_with_a_short_retention() {
    check_pruned_reservation(true);
}

fn check_pruned_reservation(lists_frozen_node: bool) {
    let mut network = TestNetwork::new_local(1);
    network.parameters.slot_duration_ms = Some(20);
    (network.tuning.history_retention_blocks, network.tuning.prunes_without_archive) = (Some(400), true);
    (network.tuning.snapshot_interval_blocks, network.tuning.snapshot_min_interval_s) = (100, 1);
    let shell = Shell::start_network(network);
    let (runtime, client) = connect_client(&shell);
    let read_record = |nonce| {
        let method = GetTransactionByNonce { wallet: ALICE, nonce };
        runtime.block_on(client.read(&method, ReadOptions::CONFIRMED)).unwrap().value.unwrap()
    };
    write_list(&shell, "first.csv", &["2,1,EUR,a", "2,20,EUR,b"]);
    interrupt_payout(&shell, "first.csv --pay-again", true);
    let reservation = read_record(0);
    let method = GetBlock { height: Some(reservation.height) };
    while runtime.block_on(client.read_once(&method, ReadOptions::CONFIRMED)).is_ok() {
        std::thread::sleep(std::time::Duration::from_millis(100));
    }

    write_list(&shell, "second.csv", &["3,300,EUR,c"]);
    let mut addresses = shell.cluster.get_rpc_address(0);
    let frozen_node = Proxy::start(&addresses, None);
    frozen_node.set_faults(Faults { is_frozen: true, ..Faults::default() });
    if lists_frozen_node {
        addresses += &format!(",{}", frozen_node.address);
    }
    let chain_id = shell.cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    shell.run_text(&format!(
        "payout second.csv --key alice --pay-again --state-dir other --rpc {addresses} --chain-id {chain_id}"
    ));
    let expiry_slot =
        Transaction::decode(&reservation.transaction.0).unwrap().body.envelope.expiry.get_last_slot();
    let slot = read_record(1).slot;
    assert!(slot > expiry_slot, "the payout took a reserved nonce in slot {slot}, before {expiry_slot}");
}
