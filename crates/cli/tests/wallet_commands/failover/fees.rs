//! A wallet signs the fee that lets its transaction apply around an increase, and each of its `noop`s is its own.

use super::*;

fn schedule_fee_increase(shell: &Shell, delay: &str) {
    shell.run_text(&format!("admin propose-change change.json --delay {delay} --min-fee 5"));
    shell.run_text(
        "admin approve-change change.json approval.json --validator-key mesa-data/validator-0/key.json",
    );
    shell.run_text("admin submit-approvals approval.json --key carol");
}

#[test]
fn only_an_exit_without_fee_funds_pays_the_current_fee_before_an_increase() {
    let shell = Shell::start(1);
    for command in [
        "order deposit --key alice --amount 100 --asset ACME",
        "order place --key alice --side sell --quantity 5 --price 100 --id 1",
        "transfer --key alice --to bob --amount 999999.97",
    ] {
        shell.run_text(command);
    }
    schedule_fee_increase(&shell, "30m");
    let proxies: [_; 1] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, Duration::from_secs(3600)).await;
        let cancellation = Instruction::CancelOrder { market: mesa_types::MarketId(0), client_order_id: 1 };
        let outcome = wallet.execute_instruction(cancellation, Commitment::Confirmed).await.unwrap();
        assert!(outcome.get_applied().is_some(), "{outcome}");
    });
    for (key, expected) in [("alice", "0.01 USD"), ("bob", "0.05 USD")] {
        let command = format!("order withdraw --key {key} --amount 100 --asset ACME --draft {key}.json");
        assert_eq!(shell.run_json(&command)["fee"], expected);
    }
    shell.run_text("draft submit alice.json");
}

#[test]
fn cancellation_learns_a_new_fee_from_its_refusal() {
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        let payment = wallet.sign_instructions([build_transfer()]).await.unwrap().remove(0);
        schedule_fee_increase(&shell, "1s");
        let other_client = Client::connect(&[&proxies[0].address], ClientOptions::default()).await.unwrap();
        let start_slot = other_client.refresh_sets().await.unwrap().get_set().start_slot;
        while other_client.call(&mesa_api::methods::GetSlot {}).await.unwrap().value < start_slot {}
        let resolution = wallet.cancel_transaction(&payment, Commitment::Confirmed).await.unwrap();
        assert!(matches!(resolution, Resolution::Superseded(_)));
    });
}

#[test]
fn trade_key_learns_a_new_fee_from_its_refusal() {
    let shell = Shell::start(1);
    shell.run_text("order deposit --key alice --amount 100");
    shell.run_text("keygen trade.json");
    shell.run_text("wallet set-trade-key --key alice --new-key trade.json");
    let key = mesa_crypto::KeyFile::read(&shell.directory.path().join("trade.json")).unwrap().key;
    run_test(async {
        let addresses = shell.cluster.list_rpc_addresses();
        let connect = async || Client::connect(&addresses, ClientOptions::default()).await.unwrap();
        let wallet = Wallet::open(connect().await, WalletId(1), key).await.unwrap();
        let execute_noop =
            async || wallet.execute_instruction(Instruction::Noop, Commitment::Confirmed).await.unwrap();
        assert!(execute_noop().await.get_applied().is_some());
        schedule_fee_increase(&shell, "1s");
        let other_client = connect().await;
        let start_slot = other_client.refresh_sets().await.unwrap().get_set().start_slot;
        while other_client.call(&mesa_api::methods::GetSlot {}).await.unwrap().value < start_slot {}
        // This one may have the old fee.
        execute_noop().await;
        let outcome = execute_noop().await;
        assert!(outcome.get_applied().is_some(), "{outcome}");
    });
}

#[test]
fn noops_of_two_processes_do_not_share_an_execution() {
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        let noop = wallet.sign_instructions([Instruction::Noop]).await.unwrap().remove(0);
        let reads = mesa_types::Transaction::decode(&noop.bytes).unwrap().body.reads;
        assert_eq!(reads.len(), 1, "the noop has no salt, so its id is the same in every process");
    });
}
