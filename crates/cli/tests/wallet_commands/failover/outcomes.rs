//! An outcome that denies a payment's effect, a fee and a sponsor's signature never rest on one node's answer.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use mesa_api::ErrorCode;
use mesa_client::{ClientError, Outcome};
use mesa_types::AssetId;
use serde_json::{Value, json};

use super::*;
use crate::proxy::Alteration;

fn refuse_result(results: &mut Value, code: i32, name: &str) {
    let error = json!({ "code": code, "message": name, "data": { "name": name } });
    results[0] = json!({ "id": results[0]["id"], "status": "refused", "error": error });
}

fn refuse_as_unaffordable(results: &mut Value) {
    refuse_result(results, 1005, "fee_unaffordable");
}

async fn pay_bob(wallet: &Wallet) -> Result<Outcome, ClientError> {
    wallet.execute_instruction(build_transfer(), Commitment::Confirmed).await
}

#[test]
fn refusal_is_no_outcome_after_an_answer_that_may_follow_admission() {
    static ERRORS: Mutex<Vec<(i32, &str)>> = Mutex::new(Vec::new());
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    proxies[0].alter_values("submitAndWait", |results| {
        ERRORS.lock().unwrap().pop().into_iter().for_each(|(code, name)| refuse_result(results, code, name))
    });
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        for error in [
            (2000, "overloaded"),
            (2005, "history_unavailable"),
            (-32603, "internal_error"),
            (1008, "nonce_consumed"),
        ] {
            *ERRORS.lock().unwrap() = vec![(1005, "fee_unaffordable"), (1005, "fee_unaffordable"), error];
            assert!(pay_bob(&wallet).await.unwrap().get_applied().is_some(), "{error:?}");
        }
        let mut corrupt = wallet.sign_instructions([build_transfer()]).await.unwrap();
        corrupt[0].bytes = [&corrupt[0].bytes[..corrupt[0].bytes.len() - 32], &[0; 32]].concat().into();
        let outcomes = wallet.resubmit_transactions(&corrupt, Commitment::Confirmed).await.unwrap();
        assert!(
            matches!(&outcomes[0], Outcome::Refused(error) if error.get_name() == ErrorCode::InvalidSignature)
        );
    });
}

#[test]
fn refusal_of_a_lagging_validator_is_no_outcome() {
    static IS_LAGGING: AtomicBool = AtomicBool::new(true);
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    proxies[0].set_faults(Faults {
        alteration: Some(("submitAndWait", |results| {
            if IS_LAGGING.load(Ordering::Relaxed) {
                refuse_as_unaffordable(results);
            }
        })),
        response_alteration: Some(("getSlot", |response| {
            IS_LAGGING
                .fetch_and(response["result"]["context"]["commitment"] != "finalized", Ordering::Relaxed);
        })),
        ..Faults::default()
    });
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        assert!(pay_bob(&wallet).await.unwrap().get_applied().is_some());
    });
}

#[test]
fn payee_account_is_proven() {
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    run_test(async {
        let client = Client::connect(&[&proxies[0].address], ClientOptions::default()).await.unwrap();
        assert_eq!(client.get_verified_account(WalletId(2), AssetId(1)).await.unwrap().id, BOB_EUR);
        proxies[0].alter_values("getWallet", |info| {
            for account in info["accounts"].as_array_mut().unwrap() {
                account["id"] = json!(account["id"].as_u64().unwrap() + 3);
            }
        });
        assert!(client.get_verified_account(WalletId(2), AssetId(1)).await.unwrap_err().is_contradiction());
    });
}

#[test]
fn false_status_of_one_validator_is_no_outcome() {
    static RIVAL: Mutex<Value> = Mutex::new(Value::Null);
    let report_failure: Alteration = |results| {
        if let Some(receipt) = results[0].get_mut("receipt") {
            (receipt["code"], receipt["events"]) =
                (json!("insufficient_funds"), json!([receipt["events"][0]]));
        }
    };
    let report_superseded: Alteration =
        |results| results[0] = json!({ "id": results[0]["id"], "status": "superseded" });
    let show_rival: Alteration = |response| {
        if let Some(record) = response.pointer_mut("/result/value").filter(|record| !record.is_null()) {
            let rival = RIVAL.lock().unwrap();
            (record["receipt"]["id"], record["transaction"]) = (rival[0].clone(), rival[1].clone());
        }
    };
    let shell = Shell::start(1);
    let proxies: [_; 2] = start_proxies(&shell);
    run_test(async {
        let refuse_signature: Alteration = |results| refuse_result(results, 1001, "invalid_signature");
        for alter in [refuse_as_unaffordable, refuse_signature, report_failure, report_superseded] {
            let other_wallet = open_wallet(&shell, &proxies[1..], TEST_TIMEOUT).await;
            let rival = other_wallet.sign_instructions([build_transfer()]).await.unwrap().remove(0);
            *RIVAL.lock().unwrap() = json!([rival.id, mesa_api::encoding::Base64(rival.bytes)]);
            let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
            proxies[0].set_faults(Faults {
                alteration: Some(("submitAndWait", alter)),
                response_alteration: Some(("getTransactionByNonce", show_rival)),
                ..Faults::default()
            });
            assert!(pay_bob(&wallet).await.unwrap().get_applied().is_some());
        }
    });
}

#[test]
fn expiry_needs_a_proof_that_its_slot_has_passed() {
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, Duration::ZERO).await;
        let transaction = wallet.sign_instructions([build_transfer()]).await.unwrap().remove(0);
        while wallet.get_client().find_outcome(&transaction).await.unwrap().value.is_none() {}
        proxies[0].alter_values("getAccountProof", |proof| proof["state"] = json!(""));
        assert!(wallet.get_client().find_outcome(&transaction).await.unwrap_err().is_contradiction());
    });
}

#[test]
fn repetition_of_a_falsely_refused_payment_has_no_outcome() {
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        proxies[0].alter_values("submitAndWait", refuse_as_unaffordable);
        assert!(matches!(pay_bob(&wallet).await, Ok(Outcome::Refused(_))));
        proxies[0].set_faults(Faults::default());
        assert!(pay_bob(&wallet).await.unwrap_err().to_string().contains("executed although"));
    });
}

#[test]
fn refusal_of_an_archive_is_an_outcome_only_without_a_validator() {
    static VALIDATOR_ANSWER_COUNT: AtomicUsize = AtomicUsize::new(0);
    let shell = Shell::start(1);
    let proxies: [_; 2] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        proxies[0]
            .alter_values("submitAndWait", |results| refuse_result(results, -32601, "method_not_found"));
        proxies[1].alter_values("submitAndWait", |results| {
            if VALIDATOR_ANSWER_COUNT.fetch_add(1, Ordering::Relaxed) < 3 {
                refuse_result(results, 2002, "catching_up");
            }
        });
        assert!(pay_bob(&wallet).await.unwrap().get_applied().is_some());
        let wallet = open_wallet(&shell, &proxies[..1], TEST_TIMEOUT).await;
        assert!(matches!(pay_bob(&wallet).await, Ok(Outcome::Refused(_))));
    });
}

#[test]
fn reported_minimum_fee_is_neither_signed_nor_sponsored() {
    let shell = Shell::start(1);
    let [proxy] = start_proxies(&shell);
    proxy.alter_values("getGenesis", |genesis| genesis["minFee"] = json!("40000000"));
    let rpc = format!("--rpc {}", proxy.address);
    shell.run_text(&format!("transfer --key alice --to bob --amount 1 --asset EUR {rpc}"));
    assert_eq!(shell.read_balance("alice", "USD"), "999999.99");
    shell.run_text(
        "hold place --key alice --to bob --amount 1 --expires-in 1h --fee 5 --sponsor 3 --draft hold.json",
    );
    shell.assert_failure(&format!("draft sponsor hold.json --key carol {rpc}"), "expected at most 1");
    proxy.alter_values("getValidators", |validators| validators["current"]["minFee"] = json!("40000000"));
    shell.run_text(&format!("admin propose-change change.json --stake 0=5 {rpc}"));
    assert!(!shell.read_file("change.json").contains("40000000"));
}

#[test]
fn draft_pays_the_current_fee_before_a_reduction() {
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    let schedule_change = |name: &str, proposal: &str| {
        shell.run_text(&format!("admin propose-change {name} {proposal}"));
        shell.run_text(&format!(
            "admin approve-change {name} {name}-0 --validator-key mesa-data/validator-0/key.json"
        ));
        shell.run_text(&format!("admin submit-approvals {name}-0 --key carol"));
    };
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, Duration::from_secs(30)).await;
        schedule_change("reduction", "--delay 30m --min-fee 0");
        assert_eq!(wallet.get_client().refresh_sets().await.unwrap().get_set().min_fee, 0);
        let draft = wallet.prepare_draft(build_transfer(), Duration::from_secs(3600)).await.unwrap();
        assert_eq!(draft.get_body().envelope.fee, 1);
    });
}

#[test]
fn sponsor_signs_for_no_other_wallet_with_its_key() {
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    shell.run_text("transfer --key alice --to bob --amount 1 --sponsor 3 --draft sender.json");
    shell.run_text("transfer --key bob --to alice --amount 1 --sponsor 3 --cosigner 1 --draft cosigner.json");
    let key = shell.cluster.get_directory().read_wallet("carol").unwrap().key.get_public_key();
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        for instruction in [Instruction::SetTradeKey { key }, Instruction::RotateKey { key }] {
            wallet
                .execute_instruction(instruction, Commitment::Confirmed)
                .await
                .unwrap()
                .get_applied()
                .unwrap();
            for file in ["sender.json", "cosigner.json"] {
                shell.assert_failure(
                    &format!("draft sponsor {file} --key carol"),
                    "wallet 1 has the key of wallet 3",
                );
            }
        }
    });
}

#[test]
fn failed_payment_of_a_batch_is_proven() {
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    proxies[0].alter_values("submitAndWait", |results| {
        let Some(receipt) = results[0].get_mut("receipt") else { return };
        let failure = json!({ "type": "payment_failed", "index": 0, "code": "frozen" });
        receipt["events"] = json!([receipt["events"][0], failure]);
        receipt["index"] = json!(mesa_types::Code::Frozen as u16);
    });
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        let payments = [mesa_types::batch::Payment { to: BOB_EUR, amount: 1, reference: Default::default() }];
        let batch = mesa_types::batch::split_payments(AccountId(4), &payments, 0).next().unwrap();
        let error = wallet.execute_instruction(batch, Commitment::Confirmed).await.unwrap_err();
        assert!(format!("{error:?}").contains("its proven receipt differs"), "{error:?}");
    });
    let balances = shell.run_json("balance bob --asset EUR --commitment confirmed");
    assert_eq!(balances["accounts"][0]["balance"], "1000000.01");
}
