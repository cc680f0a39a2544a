//! No status that permits a second payment is reported without evidence, and no wrong outcome or balance is sent.

use std::sync::Arc;

use mesa_api::{BlockOutcomes, Commitment, Context, ErrorCode, TransactionKey, TransactionStatus};
use mesa_client::{StreamEvent, open_stream};
use mesa_served_check::Execution;
use mesa_types::{
    AccountId, AssetId, Code, Envelope, Event, ExecutedBlock, Instruction, ReceiptList, Slot, WalletId,
};
use serde_json::json;

use crate::chain::{TestChain, derive_key};
use crate::support::*;

#[tokio::test]
async fn consumed_nonce_without_a_record_is_an_error_in_every_method() {
    let fixture = Fixture::start_on(TestChain::with_first_nonce("test", 4, 1), build_config()).await;
    let batch = [fixture.sign_transfer(1, 0, 5)];
    let key = fixture.compute_key(&batch[0]);
    for (method, params) in [
        ("getTransactionStatuses", json!({ "transactions": [key] })),
        ("lookUpTransaction", json!({ "key": key })),
        ("getTransactionByNonce", json!({ "wallet": 1, "nonce": 0 })),
    ] {
        assert_eq!(
            fixture.call_json(method, params).await["error"]["data"]["name"],
            "internal_error",
            "{method}"
        );
    }
    for statuses in [
        fixture.submit_transactions(&batch).await,
        fixture.submit_and_wait(&batch, Commitment::Confirmed, 60_000).await,
    ] {
        let [TransactionStatus::Refused { error }] = &statuses[..] else {
            panic!("statuses are {statuses:?}")
        };
        assert_eq!(error.get_name(), ErrorCode::InternalError);
    }
    let (mut sender, mut receiver) = open_stream(&fixture.server.address).await.unwrap();
    sender.send_transactions(0, &batch).await.unwrap();
    let event = receiver.receive_event().await.unwrap();
    assert!(
        matches!(event, StreamEvent::Refusals(refusals) if refusals.error.get_name() == ErrorCode::InternalError)
    );
}

#[tokio::test]
async fn executed_transaction_with_a_mistyped_key_is_not_superseded_or_expired() {
    let fixture = Fixture::start().await;
    let batch = [fixture.sign_transfer(1, 0, 5), fixture.sign_transfer(1, 1, 5)];
    fixture.chain.confirm_block(&batch);
    let key = fixture.compute_key(&batch[0]);
    for key in
        [TransactionKey { nonce: 1, ..key }, TransactionKey { nonce: 2, expiry: Slot(1).into(), ..key }]
    {
        let response =
            fixture.call_json("lookUpTransaction", json!({ "key": key, "commitment": "confirmed" })).await;
        assert_eq!(response["error"]["data"]["name"], "invalid_params", "{response}");
    }
}

#[tokio::test]
async fn lookup_tells_whether_a_transaction_can_still_apply() {
    let fixture = Fixture::start().await;
    let expiring = fixture
        .sign_envelope(Envelope { expiry: Slot(5).into(), ..build_envelope(2, 0) }, build_transfer(2, 5));
    let batch = [
        fixture.sign_transfer(1, 0, 5),
        fixture.sign_transfer(1, 0, 6),
        expiring,
        fixture.sign_transfer(3, 0, 5),
    ];
    fixture.chain.confirm_block(&batch[..1]);
    for (bytes, expected) in
        encode_all(&batch).into_iter().zip(["executed", "superseded", "expired", "pending"])
    {
        let key = fixture.compute_key(&bytes.0);
        for (params, expected) in [
            (json!({ "key": key, "commitment": "confirmed" }), expected),
            (json!({ "transaction": bytes, "commitment": "confirmed" }), expected),
            (json!({ "key": key }), "pending"),
        ] {
            let value = &fixture.call_json("lookUpTransaction", params).await["result"]["value"];
            assert_eq!((&value["id"], &value["status"]), (&json!(key.id), &json!(expected)));
        }
    }
}

async fn assert_refused(fixture: &Fixture, method: &str, params: serde_json::Value) {
    let response = fixture.call_json(method, params).await;
    assert_eq!(response["error"]["data"]["name"], "internal_error", "{method}: {response}");
    assert!(fixture.chain.mismatches.lock().pop().is_some(), "{method}");
}

#[tokio::test]
async fn wrong_balance_of_a_fee_account_is_not_reported_in_a_refusal() {
    let fixture = Fixture::start_on(TestChain::with_load_fault("test", 12, 0, |_| {}), build_config()).await;
    fixture.chain.controls.lock().store_fault = Some(|block| {
        Arc::make_mut(&mut block.delta).accounts.0.iter_mut().for_each(|(_, account)| account.balance = 0)
    });
    fixture.chain.confirm_block(&[fixture.sign_transfer(1, 0, 5)]);
    fixture.chain.controls.lock().store_fault = None;
    fixture.chain.controls.lock().refusal = Some(mesa_rpc::Refusal::FeeUnaffordable { fee: 1, available: 0 });
    for (wallet, nonce, expected) in [(1, 1, ErrorCode::InternalError), (11, 0, ErrorCode::FeeUnaffordable)] {
        let statuses = fixture.submit_transactions(&[fixture.sign_transfer(wallet, nonce, 5)]).await;
        let [TransactionStatus::Refused { error }] = &statuses[..] else {
            panic!("statuses are {statuses:?}")
        };
        assert_eq!(error.get_name(), expected);
    }
    assert!(fixture.chain.mismatches.lock().pop().is_some());
}

#[tokio::test]
async fn wrong_balance_in_the_store_is_refused_at_every_age() {
    let faults: [fn(&mut ExecutedBlock); 3] = [
        |block| Arc::make_mut(&mut block.delta).accounts.0.last_mut().unwrap().1.status += 1,
        |block| Arc::make_mut(&mut block.delta).accounts.0.retain(|(id, _)| *id != 7),
        |block| Arc::make_mut(&mut block.delta).accounts.0.last_mut().unwrap().1.balance &= 0xFFFF,
    ];
    for fault in faults {
        let fixture =
            Fixture::start_on(TestChain::with_load_fault("test", 12, 0, |_| {}), build_config()).await;
        fixture.chain.controls.lock().store_fault = Some(fault);
        fixture.chain.confirm_block(&[fixture.sign_transfer(1, 0, 5)]);
        fixture.chain.controls.lock().store_fault = None;
        let response = fixture.call_json("getBalance", json!({ "account": 7 })).await;
        assert_eq!(response["result"]["value"]["balance"], "1000000000");
        for (commitment, is_retained) in
            [("confirmed", true), ("finalized", true), ("finalized", false), ("confirmed", false)]
        {
            assert_refused(&fixture, "getBalance", json!({ "account": 7, "commitment": commitment })).await;
            assert_refused(&fixture, "getBalances", json!({ "accounts": [3, 7], "commitment": commitment }))
                .await;
            let params = json!({ "wallets": [3], "height": 0, "commitment": commitment });
            assert_refused(&fixture, "getBalancesAtHeight", params).await;
            assert_refused(&fixture, "getWallet", json!({ "wallet": 3, "commitment": commitment })).await;
            // Account 3 shares the sum of the wrong record, and account 17 does not.
            let params = json!({ "account": 3, "commitment": commitment });
            if is_retained {
                assert_eq!(
                    fixture.call_json("getBalance", params).await["result"]["value"]["balance"],
                    "999999995"
                );
            } else {
                assert_refused(&fixture, "getBalance", params).await;
            }
            assert!(fixture.chain.mismatches.lock().is_empty());
            let response =
                fixture.call_json("getBalance", json!({ "account": 17, "commitment": commitment })).await;
            assert_eq!(response["result"]["value"]["balance"], "1000000000");
            fixture.confirm_empty_blocks(4);
        }
        let batch = [fixture.sign_transfer(1, 1, 5)];
        let statuses =
            fixture.run_with_blocks(fixture.submit_and_wait(&batch, Commitment::Finalized, 60_000)).await;
        assert!(matches!(statuses[..], [TransactionStatus::Executed(_)]));
    }
}

#[tokio::test]
async fn records_that_the_store_loaded_wrongly_are_refused() {
    let chain = TestChain::with_load_fault("test", 4, 0, |tables| {
        tables.accounts[2].held += 1;
        tables.wallets[2].nonce += 1;
        tables.markets[0].seats[1].quote_free -= 1;
    });
    let fixture = Fixture::start_on(chain, build_config()).await;
    assert_refused(&fixture, "getBalance", json!({ "account": 2 })).await;
    assert_refused(&fixture, "getNonces", json!({ "wallets": [1, 2] })).await;
    assert_refused(&fixture, "getOrders", json!({ "market": 0, "wallet": 1 })).await;
    assert_submission_refused(&fixture, &[fixture.sign_transfer(2, 0, 5)]).await;
}

async fn assert_submission_refused(fixture: &Fixture, batch: &[bytes::Bytes]) {
    let params = json!({ "transactions": encode_all(batch), "commitment": "confirmed" });
    assert_refused(fixture, "submitAndWait", params).await;
}

#[tokio::test]
async fn executed_payment_is_not_open_when_the_store_loses_its_nonce() {
    let fixture = Fixture::start().await;
    let batch = [fixture.sign_transfer(1, 0, 5)];
    fixture.chain.controls.lock().store_fault =
        Some(|block| Arc::make_mut(&mut block.delta).wallets.0.clear());
    fixture.chain.confirm_block(&batch);
    fixture.confirm_empty_blocks(3);
    let params = json!({ "key": fixture.compute_key(&batch[0]) });
    let response = fixture.call_json("lookUpTransaction", params.clone()).await;
    assert_eq!(response["result"]["value"]["status"], "executed");
    for statuses in [
        fixture.submit_transactions(&batch).await,
        fixture.submit_and_wait(&batch, Commitment::Finalized, 1).await,
    ] {
        assert!(matches!(statuses[..], [TransactionStatus::Executed(_)]), "{statuses:?}");
    }
    assert_refused(&fixture, "getTransactionByNonce", json!({ "wallet": 1, "nonce": 0 })).await;
    // The auditor's block is no longer retained, and its sum shows that the store's nonce is wrong.
    fixture.confirm_empty_blocks(10);
    assert_refused(&fixture, "lookUpTransaction", params).await;
    assert_submission_refused(&fixture, &batch).await;
    let statuses = fixture.submit_transactions(&batch).await;
    assert!(
        matches!(&statuses[..], [TransactionStatus::Refused { error }] if error.get_name().is_retryable())
    );
    assert!(fixture.chain.mismatches.lock().drain(..).next().is_some());
}

/// Gives the second entry the receipt of the first.
fn repeat_first_receipt(block: &mut ExecutedBlock) {
    let mut receipts = ReceiptList::with_capacity(3, 0);
    [0, 0, 2].into_iter().for_each(|index| receipts.push_encoded(block.receipts.get(index).unwrap()));
    block.receipts = receipts;
}

pub fn fail_second_receipt(block: &mut ExecutedBlock) {
    replace_second_code(block, Code::InsufficientFunds);
}

fn replace_second_code(block: &mut ExecutedBlock, code: Code) {
    let mut receipts = ReceiptList::with_capacity(3, 0);
    receipts.push_encoded(block.receipts.get(0).unwrap());
    receipts.push(block.receipts.get(1).unwrap().get_id(), code, 0, &[]);
    receipts.push_encoded(block.receipts.get(2).unwrap());
    block.receipts = receipts;
}

#[tokio::test]
async fn past_balance_is_refused_if_the_history_lacks_a_later_posting() {
    let fixture = Fixture::start().await;
    fixture.chain.controls.lock().store_fault = Some(fail_second_receipt);
    fixture.chain.confirm_block(&[fixture.sign_transfer(1, 0, 5), fixture.sign_transfer(2, 0, 5)]);
    let params = json!({ "wallets": [2], "height": 0, "commitment": "confirmed" });
    let response = fixture.call_json("getBalancesAtHeight", params).await;
    assert!(response["error"]["message"].to_string().contains("from its earlier history"), "{response}");
}

#[tokio::test]
async fn only_a_true_receipt_proof_yields_an_early_outcome() {
    let faults: [Option<fn(&mut mesa_types::ReceiptProof)>; _] = [
        None,
        Some(|proof| proof.subtrees.swap(0, 1)),
        Some(|proof| proof.subtrees.truncate(2)),
        Some(|proof| proof.subtrees[0].root.0[0] ^= 1),
        Some(|proof| {
            proof.subtrees[1].receipts.push(mesa_types::TransactionId([1; 32]), Code::Applied, 0, &[])
        }),
        Some(|proof| {
            let receipts = std::mem::take(&mut proof.subtrees[1].receipts);
            receipts.iter().take(63).for_each(|receipt| proof.subtrees[1].receipts.push_encoded(receipt));
        }),
        Some(|proof| proof.descendants.clear()),
    ];
    for fault in faults {
        let fixture = Fixture::start().await;
        let batch = Vec::from_iter((0..150).map(|nonce| fixture.sign_transfer(1, nonce, 1)));
        let (mut sender, mut receiver) = open_stream(&fixture.server.address).await.unwrap();
        sender.send_transactions(0, &batch[..1]).await.unwrap();
        sender.set_early_outcomes(true);
        sender.send_transactions(70, &batch[70..71]).await.unwrap();
        wait_until(|| fixture.get_usage(mesa_rpc::Resource::AwaitedTransactions) == 2).await;
        let block = fixture.chain.store_block(&batch);
        let descendants = [(); 2].map(|()| fixture.chain.store_block(&[]).result);
        fixture.chain.notify_early_receipts(&block, &descendants, |proof| {
            assert_eq!(
                Vec::from_iter(proof.subtrees.iter().map(|subtree| subtree.receipts.len())),
                [0, 64, 0]
            );
            fault.inspect(|fault| fault(proof));
        });
        fixture.chain.notify_servers(&block);
        let StreamEvent::Outcomes(outcomes) = receiver.receive_event().await.unwrap() else {
            panic!("expected outcomes")
        };
        assert_eq!(outcomes.entry_indexes, if fault.is_some() { vec![0, 70] } else { vec![70] });
        assert_eq!(fixture.chain.mismatches.lock().pop().is_some(), fault.is_some());
    }
}

#[tokio::test]
async fn wrong_receipt_reaches_no_stream() {
    for (fault, is_early) in [repeat_first_receipt, fail_second_receipt]
        .into_iter()
        .flat_map(|fault| [(fault, false), (fault, true)])
    {
        let fixture = Fixture::start().await;
        let batch = [fixture.sign_transfer(1, 0, 5), fixture.sign_transfer(2, 0, 5)];
        let (mut sender, mut receiver) = open_stream(&fixture.server.address).await.unwrap();
        sender.set_early_outcomes(true);
        sender.send_transactions(0, &batch).await.unwrap();
        wait_until(|| fixture.get_usage(mesa_rpc::Resource::AwaitedTransactions) == 2).await;
        fixture.chain.controls.lock().store_fault = (!is_early).then_some(fault);
        let block = fixture.chain.store_block(&batch);
        if is_early {
            let mut fetched = (*block).clone();
            fault(&mut fetched);
            fixture.chain.notify_early_receipts(&fetched, &[], |_| ());
        }
        fixture.chain.notify_servers(&block);
        let StreamEvent::Outcomes(outcomes) = receiver.receive_event().await.unwrap() else {
            panic!("expected outcomes")
        };
        let expected = if is_early { (vec![0, 1], vec![0, 0]) } else { (vec![0], vec![0]) };
        assert_eq!(((outcomes.sequences, outcomes.codes), outcomes.superseded), (expected, vec![]));
        if !is_early {
            let StreamEvent::Refusals(refusals) = receiver.receive_event().await.unwrap() else {
                panic!("expected refusals")
            };
            assert_eq!((refusals.sequences, refusals.error.get_name()), (vec![1], ErrorCode::InternalError));
        }
        assert!(fixture.chain.mismatches.lock().pop().is_some());
    }
}

#[tokio::test]
async fn executed_transaction_passes_with_no_other_ending() {
    let fixture = Fixture::start().await;
    let envelope = Envelope { expiry: Slot(5).into(), ..build_envelope(1, 0) };
    let batch = [fixture.sign_envelope(envelope, build_transfer(1, 5)), fixture.sign_transfer(2, 0, 5)];
    let (block, reference) = (fixture.chain.store_block(&batch), &fixture.chain.reference);
    let context = Context { slot: Slot(5), height: 1, commitment: Commitment::Confirmed };
    let submission = reference.decode_submission(9, &batch[0]).unwrap();
    let audit_entry = |index: usize| {
        let (entry, receipt) = (&batch[index], block.receipts.get(index).unwrap().as_bytes());
        reference.audit_execution(
            submission,
            Execution { slot: 5, height: 1, entry_index: index as u32, entry, receipt },
            None,
        )
    };
    // Neither the passed expiry slot nor another wallet's transaction is evidence of another ending.
    assert!(reference.audit_nonce(submission, context, 0).unwrap().is_none());
    assert!(audit_entry(1).is_err());

    let (audits, id) = ([audit_entry(0).unwrap()], submission.get_key().id);
    let [TransactionStatus::Executed(record)] = &mut fixture.submit_transactions(&batch[..1]).await[..]
    else {
        panic!("expected a record")
    };
    record.receipt.events.pop();
    for status in [
        TransactionStatus::Superseded,
        TransactionStatus::Expired,
        TransactionStatus::Unknown,
        TransactionStatus::Executed(record.clone()),
    ] {
        assert!(reference.check_status(context, Some(id), &status, audits.first()).is_err(), "{status:?}");
    }
    let empty = BlockOutcomes { slot: Slot(5), height: 1, ..Default::default() };
    let superseded = BlockOutcomes { superseded: vec![9], superseded_ids: vec![id.into()], ..empty.clone() };
    let expired = BlockOutcomes { expired: vec![9], expired_ids: vec![id.into()], ..empty };
    assert!(
        [superseded, expired].iter().all(|outcomes| reference.check_outcomes(0, outcomes, &audits).is_err())
    );

    // Nor does a transaction expire before its signed slot.
    let open = reference.decode_submission(0, &fixture.sign_transfer(3, 0, 5)).unwrap();
    let audit = reference.audit_nonce(open, context, 0).unwrap();
    assert!(
        reference
            .check_status(context, Some(open.get_key().id), &TransactionStatus::Expired, audit.as_ref())
            .is_err()
    );
    assert_eq!(fixture.chain.mismatches.lock().drain(..).count(), 8);
}

#[tokio::test]
async fn wrong_code_in_the_history_is_refused_at_every_age() {
    fn apply_second_receipt(block: &mut ExecutedBlock) {
        replace_second_code(block, Code::Applied);
    }
    for (fault, amount) in [fail_second_receipt, apply_second_receipt].into_iter().zip([5, u64::MAX]) {
        let fixture = Fixture::start().await;
        let batch = [
            fixture.sign_transfer(1, 0, 5),
            fixture.sign_transfer(2, 0, amount),
            fixture.sign_transfer(0, 0, 1 << 40),
        ];
        fixture.chain.controls.lock().store_fault = Some(fault);
        fixture.chain.confirm_block(&batch[..2]);
        fixture.chain.controls.lock().store_fault = None;
        fixture.chain.confirm_block(&batch[2..]);
        let [_, wrong, failed] =
            batch.map(|bytes| json!({ "key": fixture.compute_key(&bytes), "commitment": "confirmed" }));
        for _ in 0..2 {
            assert_refused(&fixture, "lookUpTransaction", wrong.clone()).await;
            let response = fixture.call_json("lookUpTransaction", failed.clone()).await;
            assert_eq!(response["result"]["value"]["receipt"]["code"], "insufficient_funds", "{response}");
            fixture.confirm_empty_blocks(20);
        }
    }
}

#[tokio::test]
async fn wrong_event_is_refused_at_every_age_in_every_method() {
    let fixture = Fixture::start().await;
    let batch = [fixture.sign_transfer(1, 0, 5)];
    fixture.chain.controls.lock().store_fault = Some(|block| {
        let mut receipts = ReceiptList::default();
        for receipt in block.receipts.iter() {
            let mut events = Vec::from_iter(receipt.iter_events());
            if let [_, _, Event::Credit(credit)] = &mut events[..] {
                credit.balance += 1;
            }
            receipts.push(receipt.get_id(), receipt.get_code(), 0, &events);
        }
        block.receipts = receipts;
    });
    fixture.chain.confirm_block(&batch);
    let key = fixture.compute_key(&batch[0]);
    for _ in 0..2 {
        for (method, mut params) in [
            ("getTransaction", json!({ "id": key.id })),
            ("getTransactionByNonce", json!({ "wallet": 1, "nonce": 0 })),
            ("lookUpTransaction", json!({ "key": key })),
            ("getHistory", json!({ "account": 3 })),
            ("findTransactions", json!({ "reference": "invoice" })),
        ] {
            params["commitment"] = "confirmed".into();
            assert_refused(&fixture, method, params).await;
        }
        let mut session = fixture.get_server().open_internal_session();
        let topic = json!({ "type": "accounts", "accounts": [7] });
        let params =
            json!({ "subscription": 1, "topic": topic, "commitment": "confirmed", "afterHeight": 0 });
        let request = json!({ "jsonrpc": "2.0", "id": 1, "method": "subscribe", "params": params });
        assert!(session.send_message(request.to_string().into()).await);
        session.receive_message().await.unwrap();
        let notification: serde_json::Value =
            serde_json::from_slice(&session.receive_message().await.unwrap()).unwrap();
        assert_eq!(notification["params"]["error"]["data"]["name"], "internal_error", "{notification}");
        assert!(fixture.chain.mismatches.lock().pop().is_some());
        fixture.confirm_empty_blocks(50);
    }
}

#[tokio::test]
async fn wallet_without_one_of_its_accounts_is_refused() {
    let chain = TestChain::with_load_fault("test", 4, 0, |tables| {
        tables.accounts[5].previous_account = AccountId::NONE
    });
    let fixture = Fixture::start_on(chain, build_config()).await;
    assert_refused(&fixture, "getWallet", json!({ "wallet": 2 })).await;
    let fixture = Fixture::start().await;
    let instructions = [
        Instruction::OpenWallet { key: derive_key(4).get_public_key() },
        Instruction::OpenAccount { wallet: WalletId(4), asset: AssetId(1) },
    ];
    for (nonce, instruction) in (0..).zip(instructions) {
        fixture.chain.confirm_block(&[fixture.sign_instruction(1, nonce, instruction)]);
        for _ in 0..10 {
            let response =
                fixture.call_json("getWallet", json!({ "wallet": 4, "commitment": "confirmed" })).await;
            let account_count = response["result"]["value"]["accounts"].as_array().map(Vec::len);
            assert_eq!(account_count, Some(nonce as usize + 1), "{response}");
            fixture.confirm_empty_blocks(1);
        }
    }
}

#[tokio::test]
async fn executed_transaction_that_the_index_lacks_is_not_null() {
    let fixture = Fixture::start().await;
    let batch = [fixture.sign_transfer(1, 7, 5), fixture.sign_transfer(2, 0, 5)];
    // A rejected entry is not indexed.
    fixture.chain.controls.lock().store_fault = Some(|block| replace_second_code(block, Code::WrongNonce));
    let block_id = fixture.chain.store_block(&batch).block.get_id();
    fixture.chain.controls.lock().store_fault = None;
    let [rejected_id, executed_id] = batch.map(|bytes| json!(fixture.compute_key(&bytes).id));
    for _ in 0..2 {
        assert_refused(&fixture, "getTransaction", json!({ "id": executed_id, "commitment": "confirmed" }))
            .await;
        for id in [&rejected_id, &json!(block_id)] {
            let response =
                fixture.call_json("getTransaction", json!({ "id": id, "commitment": "confirmed" })).await;
            assert_eq!(response["result"].get("value"), Some(&json!(null)), "{response}");
        }
        fixture.confirm_empty_blocks(20);
    }
}

#[tokio::test]
async fn outcome_passes_only_in_its_own_stream() {
    let fixture = Fixture::start().await;
    let envelope = Envelope { expiry: Slot(0).into(), ..build_envelope(1, 0) };
    let reference = &fixture.chain.reference;
    let submission =
        reference.decode_submission(9, &fixture.sign_envelope(envelope, Instruction::Noop)).unwrap();
    let slot = fixture.chain.store_block(&[]).block.get_header().slot;
    let context = Context { slot, height: 1, commitment: Commitment::Confirmed };
    let audits = [reference.audit_nonce(submission.with_stream_id(1), context, 0).unwrap().unwrap()];
    let expired_ids = vec![submission.get_key().id.into()];
    let outcomes = BlockOutcomes { slot, height: 1, expired: vec![9], expired_ids, ..Default::default() };
    assert_eq!(
        [1, 2].map(|stream_id| reference.check_outcomes(stream_id, &outcomes, &audits).is_ok()),
        [true, false]
    );
    assert!(fixture.chain.mismatches.lock().pop().is_some());
}

#[tokio::test]
async fn admission_cannot_expire_a_transaction_before_its_signed_slot() {
    let fixture = Fixture::start().await;
    fixture.chain.controls.lock().refusal = Some(mesa_rpc::Refusal::Expired {
        expiry: Slot(1).into(),
        next_block: mesa_types::BlockClock { slot: Slot(2), time_ms: 0 },
    });
    let statuses = fixture.submit_transactions(&[fixture.sign_transfer(1, 0, 5)]).await;
    let [TransactionStatus::Refused { error }] = &statuses[..] else { panic!("statuses are {statuses:?}") };
    assert_eq!(error.get_name(), ErrorCode::InternalError);
}

#[tokio::test]
async fn finalized_read_is_answered_while_many_blocks_are_finalized_at_once() {
    let fixture = Fixture::start().await;
    fixture.chain.controls.lock().root_depth = Some(30);
    fixture.confirm_empty_blocks(20);
    fixture.chain.feed.finalize_block(&fixture.chain.store_block(&[]).block.get_id().0);
    let response = fixture.call_json("getBalance", json!({ "account": 7 })).await;
    assert_eq!(response["result"]["context"]["height"], 0, "{response}");
}
