//! No status that permits a second payment is reported without evidence.

use mesa_api::{Commitment, ErrorCode, TransactionKey, TransactionStatus};
use mesa_client::{StreamEvent, open_stream};
use mesa_types::{Envelope, Slot};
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
