//! No status that permits a second payment is reported without evidence, and no wrong outcome or balance is sent.

use std::sync::Arc;

use mesa_api::{BlockOutcomes, Commitment, Context, ErrorCode, TransactionKey, TransactionStatus};
use mesa_client::{StreamEvent, open_stream};
use mesa_served_check::Execution;
use mesa_types::{Code, Envelope, ExecutedBlock, ReceiptList, Slot};
use serde_json::json;

use crate::chain::TestChain;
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
    for key in [TransactionKey { nonce: 1, ..key }, TransactionKey { nonce: 2, expiry_slot: Slot(1), ..key }]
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
        .sign_envelope(Envelope { expiry_slot: Slot(5), ..build_envelope(2, 0) }, build_transfer(2, 5));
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
async fn wrong_balance_in_the_store_is_refused_at_every_age() {
    let faults: [fn(&mut ExecutedBlock); 2] = [
        |block| Arc::make_mut(&mut block.delta).accounts.0.retain(|(id, _)| *id != 7),
        |block| Arc::make_mut(&mut block.delta).accounts.0.last_mut().unwrap().1.balance &= 0xFFFF,
    ];
    for fault in faults {
        let fixture = Fixture::start().await;
        fixture.chain.controls.lock().store_fault = Some(fault);
        fixture.chain.confirm_block(&[fixture.sign_transfer(1, 0, 5)]);
        fixture.chain.controls.lock().store_fault = None;
        let response = fixture.call_json("getBalance", json!({ "account": 7 })).await;
        assert_eq!(response["result"]["value"]["balance"], "1000000000");
        for commitment in ["confirmed", "finalized", "finalized", "confirmed"] {
            assert_refused(&fixture, "getBalance", json!({ "account": 7, "commitment": commitment })).await;
            assert_refused(&fixture, "getBalances", json!({ "accounts": [3, 7], "commitment": commitment }))
                .await;
            assert_refused(&fixture, "getWallet", json!({ "wallet": 3, "commitment": commitment })).await;
            let response =
                fixture.call_json("getBalance", json!({ "account": 3, "commitment": commitment })).await;
            assert_eq!(response["result"]["value"]["balance"], "999999995");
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
    let statuses =
        fixture.submit_and_wait(&[fixture.sign_transfer(2, 0, 5)], Commitment::Confirmed, 60_000).await;
    assert!(
        matches!(&statuses[..], [TransactionStatus::Refused { error }] if error.get_name().is_retryable())
    );
}

#[tokio::test]
async fn executed_payment_is_not_open_when_the_store_loses_its_nonce() {
    let fixture = Fixture::start().await;
    let batch = [fixture.sign_transfer(1, 0, 5)];
    fixture.chain.controls.lock().store_fault =
        Some(|block| Arc::make_mut(&mut block.delta).wallets.0.clear());
    fixture.chain.confirm_block(&batch);
    fixture.confirm_empty_blocks(10);
    let response =
        fixture.call_json("lookUpTransaction", json!({ "key": fixture.compute_key(&batch[0]) })).await;
    assert_eq!(response["result"]["value"]["status"], "executed");
    for statuses in [
        fixture.submit_transactions(&batch).await,
        fixture.submit_and_wait(&batch, Commitment::Finalized, 1).await,
    ] {
        assert!(matches!(statuses[..], [TransactionStatus::Executed(_)]), "{statuses:?}");
    }
    assert_refused(&fixture, "getTransactionByNonce", json!({ "wallet": 1, "nonce": 0 })).await;
}

/// Gives the second entry the receipt of the first.
fn repeat_first_receipt(block: &mut ExecutedBlock) {
    let mut receipts = ReceiptList::with_capacity(3, 0);
    [0, 0, 2].into_iter().for_each(|index| receipts.push_encoded(block.receipts.get(index).unwrap()));
    block.receipts = receipts;
}

fn fail_second_receipt(block: &mut ExecutedBlock) {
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
            fixture.chain.notify_early_receipts(&fetched.into());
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
    let envelope = Envelope { expiry_slot: Slot(5), ..build_envelope(1, 0) };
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
    assert!(reference.audit_nonce(submission, context).unwrap().is_none());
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
        [superseded, expired].iter().all(|outcomes| reference.check_outcomes(outcomes, &audits).is_err())
    );

    // Nor does a transaction expire before its signed slot.
    let open = reference.decode_submission(0, &fixture.sign_transfer(3, 0, 5)).unwrap();
    let audit = reference.audit_nonce(open, context).unwrap();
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
