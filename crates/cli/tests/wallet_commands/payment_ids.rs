//! A payment id applies once, through the library and the commands.

mod faults;
mod positions;

use std::time::Duration;

use futures_util::future::try_join_all;
use mesa_api::Commitment::{Confirmed, Finalized};
use mesa_api::{ErrorCode, RpcError};
use mesa_client::{Client, ClientError, ClientOptions, PaymentKey, Wallet};
use mesa_testnet::TestNetwork;
use mesa_types::{AccountId, Code, Instruction, Leg, Reference, ShortList, WalletId};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::payouts::interrupt_submission;
use crate::proxy::{Faults, Proxy};
use crate::shell::Shell;

const TRANSFER: &str = "transfer --key alice --to bob --asset EUR";

/// Pays `amount` cents from alice's EUR account to bob's.
pub fn build_transfer(amount: u64, reference: &str) -> Instruction {
    let leg = Leg { from: AccountId(4), to: AccountId(7), amount };
    Instruction::Transfer { leg, reference: Reference::try_from_iter(reference.bytes()).unwrap() }
}

async fn connect_wallet(shell: &Shell, addresses: &[String], options: ClientOptions) -> Wallet {
    let key = shell.cluster.get_directory().read_wallet("alice").unwrap().key;
    Wallet::open(Client::connect(addresses, options).await.unwrap(), WalletId(1), key).await.unwrap()
}

pub fn open_wallet(shell: &Shell) -> (Runtime, Wallet) {
    let runtime = Runtime::new().unwrap();
    let wallet = runtime.block_on(connect_wallet(
        shell,
        &shell.cluster.list_rpc_addresses(),
        ClientOptions::default(),
    ));
    (runtime, wallet)
}

#[test]
fn each_kind_of_payment_applies_once_and_keeps_its_outcome() {
    let shell = Shell::start(1);
    let (runtime, wallet) = open_wallet(&shell);
    runtime.block_on(async {
        let Instruction::Transfer { leg, reference } = build_transfer(20, "") else { unreachable!() };
        let time_ms = wallet.get_client().prove_block_time().await.unwrap();
        for (is_repeated, deadline_ms) in [(false, time_ms + 3_600_000), (true, time_ms + 7_200_000)] {
            let payments = [
                ("transfer", build_transfer(1, "a")),
                ("other transfer", build_transfer(1, "a")),
                ("failure", build_transfer(1 << 40, "")),
                (
                    "settlement",
                    Instruction::Settle {
                        legs: ShortList::try_from_iter([leg]).unwrap(),
                        reference: reference.clone(),
                    },
                ),
                ("hold", Instruction::PlaceTimedHold { leg, deadline_ms, reference: reference.clone() }),
            ];
            let calls =
                payments.map(|(name, instruction)| wallet.submit_payment(name, instruction, Finalized));
            let outcomes = try_join_all(calls).await.unwrap();
            let codes = Vec::from_iter(outcomes.iter().map(|outcome| outcome.code));
            assert_eq!(
                codes,
                [Code::Applied, Code::Applied, Code::InsufficientFunds, Code::Applied, Code::Applied]
            );
            assert!(outcomes.iter().all(|outcome| outcome.is_repeated == is_repeated));
            let holds = shell.run_json("hold list alice").to_string();
            assert!(holds.contains(&outcomes[4].get_hold_id().to_string()), "{holds}");
        }
        let id = PaymentKey::from_name("transfer").id;
        let conflict = wallet.submit_payment("transfer", build_transfer(2, "a"), Confirmed).await;
        assert_eq!(conflict, Err(ClientError::PaymentConflict { id }));
        let retries =
            ["failure", "failure", "transfer"].map(|name| (PaymentKey::from(name), build_transfer(300, "")));
        let outcomes = wallet.retry_payments(retries.into(), Confirmed).await.unwrap();
        assert_eq!(
            Vec::from_iter(outcomes.iter().map(|outcome| outcome.code)),
            [Code::Applied, Code::Applied, Code::PaymentConflict]
        );

        assert_eq!(wallet.get_payment_status("unused", Finalized).await, Ok(None));
        for (name, expected) in
            [("unused", Code::PaymentCancelled), ("unused", Code::PaymentCancelled), ("hold", Code::Applied)]
        {
            assert_eq!(wallet.cancel_payment(name, Confirmed).await.unwrap().code, expected);
            assert_eq!(wallet.get_payment_status(name, Finalized).await.unwrap().unwrap().code, expected);
        }
        let cancelled =
            wallet.retry_payments(vec![("unused".into(), build_transfer(1, ""))], Confirmed).await;
        assert_eq!(cancelled.unwrap()[0].code, Code::PaymentCancelled);
        let error = wallet.submit_payment("noop", Instruction::Noop, Confirmed).await.unwrap_err();
        assert!(matches!(error, ClientError::InvalidInput(_)), "{error}");
    });
    assert_eq!(shell.read_balance("bob", "EUR"), "1000003.22");
    assert_eq!(shell.run_json("wallet show alice")["nonce"], 0);
}

#[test]
fn cancelled_calls_and_a_lost_round_delay_no_other_call() {
    let shell = Shell::start(1);
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    Runtime::new().unwrap().block_on(async {
        // No transaction expires, so only another sequence can make progress.
        let options =
            ClientOptions { transaction_lifetime: Duration::from_secs(60), ..ClientOptions::default() };
        let wallet =
            std::sync::Arc::new(connect_wallet(&shell, std::slice::from_ref(&proxy.address), options).await);
        wallet.reserve_payment_log(1024).await.unwrap();
        let spawn_payment = |index: usize| {
            let wallet = wallet.clone();
            tokio::spawn(async move {
                wallet.submit_payment(&index.to_string(), build_transfer(1, ""), Finalized).await
            })
        };
        proxy.set_faults(Faults { dropped_method: Some("submitAndWait"), ..Faults::default() });
        let lost = Vec::from_iter((0..100).map(spawn_payment));
        while proxy.list_parameters("submitAndWait").len() < 2 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        lost.iter().for_each(tokio::task::JoinHandle::abort);
        proxy.set_faults(Faults::default());
        let outcomes = try_join_all((0..200).map(spawn_payment)).await.unwrap();
        assert!(outcomes.iter().all(|outcome| outcome.as_ref().unwrap().is_applied()), "{outcomes:?}");
    });
    assert_eq!(shell.read_balance("bob", "EUR"), "1000002.00");
}

#[test]
fn payment_without_fee_funds_names_the_cause_and_one_without_a_deposit_applies() {
    let shell = Shell::start(1);
    for command in ["keygen dave.json", "wallet open --key alice --new-key dave.json"] {
        shell.run_text(command);
    }
    shell.run_text("wallet open-account EUR --key dave.json --sponsor carol");
    shell.run_text("transfer --key alice --to dave.json --amount 50 --asset EUR");
    let transfer = "transfer --key dave.json --to bob --amount 5 --asset EUR --payment-id";
    shell.assert_failure(&format!("{transfer} A"), "fee_unaffordable");
    for id in ["A", "B", "A", "B"] {
        shell.run_text(&format!("{transfer} {id} --sponsor carol --state-dir {}", rand::random::<u64>()));
    }
    assert_eq!(shell.run_json("payment log --key dave.json")["pageCount"], 0);
    assert_eq!(shell.read_balance("bob", "EUR"), "1000010.00");
}

#[test]
#[should_panic(expected = "the second id is refused")]
fn known_issue_small_log_refuses_new_ids_after_pruning() {
    let shell = Shell::start(1);
    for command in [
        "keygen dave.json",
        "wallet open --key alice --new-key dave.json",
        "wallet open-account EUR --key dave.json --sponsor carol",
        "transfer --key alice --to dave.json --amount 50 --asset EUR",
    ] {
        shell.run_text(command);
    }
    let transfer = "transfer --key dave.json --to bob --amount 5 --asset EUR --sponsor carol --payment-id";
    shell.run_text(&format!("{transfer} A"));
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    let report_pruning = |_: &str, request: &mut Value| {
        let error = RpcError::new(ErrorCode::HistoryUnavailable, "pruned");
        (request["method"] == "getPaymentRecords")
            .then(|| json!({"jsonrpc": "2.0", "id": request["id"], "error": error}))
    };
    proxy.set_faults(Faults { intercept_request: Some(report_pruning), ..Faults::default() });
    let command = format!("{transfer} B --trust-node --rpc {}", proxy.address);
    let output = shell.build_command(&command).output().unwrap();
    assert!(!String::from_utf8_lossy(&output.stderr).contains("pruned"), "the second id is refused");
}

#[test]
fn transfer_with_an_id_pays_once_from_any_state_directory() {
    let shell = Shell::start(1);
    let transfer = format!("{TRANSFER} --amount 5 --payment-id INV-1");
    shell.assert_failure("payment status INV-1 --key alice", "has not applied");
    interrupt_submission(&shell, &transfer, 2, true);
    let reports = ["first", "second", "/dev/null/state"]
        .map(|state| shell.run_json(&format!("{transfer} --state-dir {state}")));
    assert!(reports.iter().all(|report| report["status"] == "applied") && reports[2]["is_repeated"] == true);
    assert_eq!(shell.run_json("payment status INV-1 --key alice")["id"], reports[2]["id"]);
    shell.assert_failure(&format!("{TRANSFER} --amount 6 --payment-id INV-1"), "other terms");
    shell.assert_failure("payment cancel INV-1 --key alice", "cannot be cancelled");
    shell.assert_failure(&format!("{transfer} --draft first.json"), "cannot be used with");

    let failing = format!("{TRANSFER} --amount 1000000 --payment-id INV-2");
    shell.assert_failure(&failing, "insufficient_funds; pass --retry-failed");
    shell.run_text("transfer --key bob --to alice --amount 5 --asset EUR");
    shell.assert_failure(&failing, "insufficient_funds; pass --retry-failed");
    assert_eq!(shell.run_json(&format!("{failing} --retry-failed"))["record"]["receipt"]["code"], "applied");
    shell.run_text("payment cancel INV-3 --key alice");
    shell.assert_failure(&format!("{TRANSFER} --amount 1 --payment-id INV-3 --retry-failed"), "is cancelled");
    assert_eq!(shell.read_balance("bob", "EUR"), "2000000.00");
}

#[test]
fn shrinking_the_log_refunds_its_deposit_and_forgets_no_id() {
    let shell = Shell::start(1);
    let transfer = format!("{TRANSFER} --amount 5 --payment-id INV-1");
    assert_eq!(shell.run_json("payment log --key alice"), Value::Null);
    shell.run_text(&transfer);
    for (record_count, expected) in [(5000, json!([313, "626"])), (0, json!([0, "0"]))] {
        let log = shell.run_json(&format!("payment log --key alice --records {record_count}"));
        assert_eq!(json!([log["pageCount"], log["deposit"]]), expected);
    }
    assert_eq!(shell.run_json(&transfer)["is_repeated"], true);
    assert_eq!(shell.read_balance("bob", "EUR"), "1000005.00");
}

#[test]
fn chain_without_payment_ids_refuses_them_and_names_the_upgrade() {
    let mut network = TestNetwork::new_local(1);
    (network.parameters.rules_version, network.parameters.slot_duration_ms) = (Some(6), Some(4));
    let shell = Shell::start_network(network);
    shell.write_file("pay.csv", "wallet,amount,asset\n2,1,EUR\n");
    for command in [
        &format!("{TRANSFER} --amount 1 --payment-id A"),
        "payout pay.csv --key alice",
        "migrate --key alice",
    ] {
        shell.assert_failure(command, "approve-rules 7");
    }
    let (runtime, wallet) = open_wallet(&shell);
    let result = runtime.block_on(wallet.submit_payment("A", build_transfer(1, ""), Confirmed));
    assert_eq!(result, Err(ClientError::PaymentIdsUnsupported { rules_version: 6 }));
    shell.run_text(&format!("{TRANSFER} --amount 20"));
    assert_eq!(shell.read_balance("bob", "EUR"), "1000020.00");
}
