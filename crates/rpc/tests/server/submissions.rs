//! Every submission gets the outcome that the chain gives it.

use std::sync::Arc;

use bytes::Bytes;
use mesa_api::methods::GetTransactionStatuses;
use mesa_api::{BlockOutcomes, Commitment, ErrorCode, ReadOptions, TransactionStatus};
use mesa_client::{StreamEvent, StreamReceiver, open_stream};
use mesa_rpc::{Refusal, RpcConfig, Unavailable};
use mesa_types::{Code, Envelope, Slot};
use parking_lot::Mutex;

use crate::chain::{INITIAL_BALANCE, ROOT_DEPTH};
use crate::support::*;

const LONG_WAIT_MS: u64 = 60_000;
const PENDING: TransactionStatus = TransactionStatus::Pending { missing_nonce: None };

fn get_execution(status: &TransactionStatus) -> (u64, Code, Commitment) {
    let TransactionStatus::Executed(record) = status else {
        panic!("status is {status:?}, expected executed")
    };
    (record.height, record.receipt.code, record.commitment)
}

fn get_refusal(status: &TransactionStatus) -> ErrorCode {
    let TransactionStatus::Refused { error } = status else {
        panic!("status is {status:?}, expected refused")
    };
    error.get_name()
}

async fn receive_event(receiver: &mut StreamReceiver) -> StreamEvent {
    tokio::time::timeout(TEST_TIMEOUT, receiver.receive_event()).await.unwrap().unwrap()
}

#[tokio::test]
async fn batch_gets_one_result_per_transaction() {
    let fixture = Fixture::start().await;
    let without_fee =
        fixture.sign_envelope(Envelope { fee: 0, ..build_envelope(2, 0) }, build_transfer(2, 1));
    let batch = [
        fixture.sign_transfer(1, 0, 5),
        "malformed".into(),
        fixture.sign_transfer(1, 2, 5),
        without_fee,
        fixture.sign_transfer(1, 0, 6),
    ];
    let statuses = fixture.submit_transactions(&batch).await;
    assert_eq!(
        [&statuses[0], &statuses[2]],
        [&PENDING, &TransactionStatus::Pending { missing_nonce: Some(1) }]
    );
    assert_eq!(
        [1, 3, 4].map(|index| get_refusal(&statuses[index])),
        [ErrorCode::Malformed, ErrorCode::FeeTooLow, ErrorCode::NonceConflict]
    );
    let TransactionStatus::Refused { error } = &statuses[3] else { unreachable!() };
    assert_eq!((error.data.expected.as_deref(), error.data.actual.as_deref()), (Some("1"), Some("0")));
}

#[tokio::test]
async fn wait_ends_only_at_the_requested_commitment() {
    let fixture = Fixture::start().await;
    let batch = [fixture.sign_transfer(1, 0, 5), fixture.sign_transfer(1, 1, INITIAL_BALANCE)];
    assert_eq!(fixture.submit_and_wait(&batch, Commitment::Confirmed, 0).await, [PENDING; 2]);
    fixture.chain.confirm_block(&batch);
    fixture.confirm_empty_blocks(ROOT_DEPTH - 1);
    assert_eq!(fixture.submit_and_wait(&batch, Commitment::Finalized, 10).await, [PENDING; 2]);
    let statuses =
        fixture.run_with_blocks(fixture.submit_and_wait(&batch, Commitment::Finalized, LONG_WAIT_MS)).await;
    assert_eq!(get_execution(&statuses[0]), (1, Code::Applied, Commitment::Finalized));
    assert_eq!(get_execution(&statuses[1]), (1, Code::InsufficientFunds, Commitment::Finalized));
}

#[tokio::test]
async fn block_between_admission_and_registration_loses_no_outcome() {
    let fixture = Fixture::start().await;
    fixture.chain.controls.lock().submit_hook =
        Some(Arc::new(|chain, transactions| _ = chain.confirm_block(transactions)));
    let statuses =
        fixture.submit_and_wait(&[fixture.sign_transfer(1, 0, 5)], Commitment::Confirmed, LONG_WAIT_MS).await;
    assert_eq!(get_execution(&statuses[0]), (1, Code::Applied, Commitment::Confirmed));
}

#[tokio::test]
async fn block_that_is_stored_but_not_yet_notified_is_reported_once() {
    let fixture = Fixture::start().await;
    let first = fixture.sign_transfer(1, 0, 5);
    let block = fixture.chain.store_block(std::slice::from_ref(&first));
    let (mut sender, mut receiver) = open_stream(&fixture.server.address).await.unwrap();
    sender.send_transactions(0, [first]).await.unwrap();
    assert!(
        matches!(receive_event(&mut receiver).await, StreamEvent::Outcomes(outcomes) if outcomes.sequences == [0])
    );
    fixture.chain.notify_servers(&block);
    sender.send_transactions(1, [b"malformed"]).await.unwrap();
    loop {
        match receive_event(&mut receiver).await {
            StreamEvent::Finalized(_) => {}
            event => break assert!(matches!(event, StreamEvent::Refusals(_)), "{event:?}"),
        }
    }
}

#[tokio::test]
async fn early_receipts_end_only_the_transactions_that_asked_for_them_and_expire_nothing() {
    let fixture = Fixture::start().await;
    let (early, late) = (fixture.sign_transfer(1, 0, 5), fixture.sign_transfer(2, 0, 5));
    let expiry_slot = Slot(fixture.chain.store.get_position(mesa_storage::ReadLevel::Confirmed).slot.0 + 1);
    let expiring = fixture
        .sign_envelope(Envelope { expiry: expiry_slot.into(), ..build_envelope(3, 0) }, build_transfer(3, 5));
    let (mut sender, mut receiver) = open_stream(&fixture.server.address).await.unwrap();
    // The refusal of a batch's last transaction shows that the others are watched.
    sender.send_transactions(0, [&late[..], b"malformed"]).await.unwrap();
    assert!(matches!(receive_event(&mut receiver).await, StreamEvent::Refusals(_)));
    sender.set_early_outcomes(true);
    sender.send_transactions(2, [&early[..], &expiring, b"malformed"]).await.unwrap();
    assert!(matches!(receive_event(&mut receiver).await, StreamEvent::Refusals(_)));

    let block = fixture.chain.store_block(&[late, early]);
    fixture.chain.notify_early_receipts(&block, &[], |_| ());
    fixture.chain.notify_servers(&block);
    for expected in [(vec![2], vec![1], vec![]), (vec![0], vec![0], vec![3])] {
        let StreamEvent::Outcomes(outcomes) = receive_event(&mut receiver).await else {
            panic!("expected outcomes")
        };
        assert_eq!((outcomes.sequences, outcomes.entry_indexes, outcomes.expired), expected);
    }
}

#[tokio::test]
async fn retry_returns_the_original_receipt_even_from_a_halted_validator() {
    let fixture = Fixture::start().await;
    let original = fixture
        .sign_envelope(Envelope { expiry: Slot(5).into(), ..build_envelope(1, 0) }, build_transfer(1, 5));
    fixture.chain.confirm_block(std::slice::from_ref(&original));
    // The block leaves the store's memory, and the transaction's expiry slot passes.
    fixture.confirm_empty_blocks(300);
    let batch = [original, fixture.sign_transfer(1, 0, 6), fixture.sign_transfer(1, 1, 6)];
    for refusal in [None, Some(Refusal::Unavailable(Unavailable::Halted { reason: "test".into() }))] {
        fixture.chain.controls.lock().refusal = refusal;
        for statuses in [
            fixture.submit_transactions(&batch).await,
            fixture.submit_and_wait(&batch, Commitment::Confirmed, 0).await,
        ] {
            assert_eq!(get_execution(&statuses[0]), (1, Code::Applied, Commitment::Finalized));
            assert_eq!(statuses[1], TransactionStatus::Superseded);
        }
    }
    assert_eq!(get_refusal(&fixture.submit_transactions(&batch).await[2]), ErrorCode::Halted);
}

#[tokio::test]
async fn stream_reports_each_ending_and_then_finality() {
    let fixture = Fixture::start().await;
    let sign_expiring = |wallet| {
        fixture.sign_envelope(
            Envelope { expiry: Slot(7).into(), ..build_envelope(wallet, 0) },
            build_transfer(wallet, 5),
        )
    };
    let batch = [
        fixture.sign_transfer(1, 0, 5),
        fixture.sign_transfer(1, 1, 5),
        sign_expiring(2),
        sign_expiring(3),
        fixture.sign_transfer(0, 0, 5),
        "malformed".into(),
    ];
    let (mut sender, mut receiver) = open_stream(&fixture.server.address).await.unwrap();
    sender.send_transactions(10, &batch).await.unwrap();
    // The refusal follows the registration of the others.
    assert!(
        matches!(receive_event(&mut receiver).await, StreamEvent::Refusals(refusals) if refusals.sequences == [15])
    );

    // A rejection for the wrong nonce is no outcome, and a transaction still applies in its expiry slot.
    fixture.chain.confirm_block(&[batch[1].clone()]);
    fixture.chain.confirm_block(&[
        fixture.sign_transfer(0, 0, 6),
        batch[0].clone(),
        batch[1].clone(),
        batch[2].clone(),
    ]);
    fixture.confirm_empty_blocks(ROOT_DEPTH);
    let get_ids = |indexes: std::ops::Range<usize>| {
        Vec::<mesa_api::IdPrefix>::from_iter(
            batch[indexes].iter().map(|bytes| fixture.compute_key(bytes).id.into()),
        )
    };
    let expected = BlockOutcomes {
        slot: Slot(7),
        height: 2,
        sequences: vec![10, 11, 12],
        codes: vec![0; 3],
        entry_indexes: vec![1, 2, 3],
        partial: Vec::new(),
        superseded: vec![14],
        expired: vec![13],
        ids: get_ids(0..3),
        superseded_ids: get_ids(4..5),
        expired_ids: get_ids(3..4),
    };
    assert_eq!(receive_event(&mut receiver).await, StreamEvent::Outcomes(expected));
    for height in [1, 2] {
        assert!(
            matches!(receive_event(&mut receiver).await, StreamEvent::Finalized(watermark) if watermark.height == height)
        );
    }

    sender.send_transactions(20, &batch[..1]).await.unwrap();
    assert!(
        matches!(receive_event(&mut receiver).await, StreamEvent::Outcomes(outcomes) if outcomes.height == 2 && outcomes.sequences == [20] && outcomes.ids == get_ids(0..1))
    );
    assert!(
        matches!(receive_event(&mut receiver).await, StreamEvent::Finalized(watermark) if watermark.height == 2)
    );
}

#[tokio::test]
async fn concurrent_blocks_and_retries_report_every_sequence_once() {
    let fixture = Fixture::start().await;
    let transactions: Vec<Bytes> = (0..3000).map(|nonce| fixture.sign_transfer(1, nonce, 1)).collect();
    let (mut sender, mut receiver) = open_stream(&fixture.server.address).await.unwrap();
    let send = async {
        // Each batch overlaps the two before it, so retries race with their own confirmation.
        for (index, batch) in transactions.windows(30).step_by(10).enumerate() {
            sender.send_transactions(30 * index as u64, batch).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
    };
    let expected_count = 30 * transactions.windows(30).step_by(10).count();
    let receive = async {
        let mut sequences = Vec::new();
        while sequences.len() < expected_count {
            if let StreamEvent::Outcomes(outcomes) = receive_event(&mut receiver).await {
                assert!(outcomes.codes.iter().all(|code| *code == 0));
                sequences.extend(outcomes.sequences);
            }
        }
        sequences
    };
    let ((), mut sequences) = fixture.run_with_blocks(async { tokio::join!(send, receive) }).await;
    sequences.sort_unstable();
    assert!(sequences.into_iter().eq(0..expected_count as u64));
}

#[tokio::test]
async fn queued_submissions_are_merged_and_a_full_queue_refuses() {
    let fixture = Fixture::start_with(RpcConfig {
        submission_threads: 1,
        submission_queue_bytes: 5000,
        ..build_config()
    })
    .await;
    let (gate, batch_sizes) = (Arc::new(tokio::sync::Semaphore::new(0)), Arc::new(Mutex::new(Vec::new())));
    let (hook_gate, hook_sizes, runtime) =
        (gate.clone(), batch_sizes.clone(), tokio::runtime::Handle::current());
    fixture.chain.controls.lock().submit_hook = Some(Arc::new(move |_, transactions| {
        hook_sizes.lock().push(transactions.len());
        drop(runtime.block_on(hook_gate.acquire()));
    }));
    let (mut sender, mut receiver) = open_stream(&fixture.server.address).await.unwrap();
    for nonce in 0..20 {
        sender.send_transactions(nonce, [fixture.sign_transfer(1, nonce, 1)]).await.unwrap();
        wait_until(|| !batch_sizes.lock().is_empty()).await;
    }
    let mut refused = Vec::new();
    while refused.last() != Some(&19) {
        let StreamEvent::Refusals(refusals) = receive_event(&mut receiver).await else {
            panic!("expected refusals")
        };
        assert_eq!(
            (refusals.error.get_name(), refusals.error.data.retry_after_ms),
            (ErrorCode::Overloaded, Some(100))
        );
        refused.extend(refusals.sequences);
    }
    gate.close();
    wait_until(|| batch_sizes.lock().len() == 2).await;
    assert!((5..15).contains(&refused.len()));
    assert_eq!(*batch_sizes.lock(), [1, 19 - refused.len()]);
}

#[tokio::test]
async fn full_watch_table_refuses_until_blocks_drain_it() {
    let fixture = Fixture::start_with(RpcConfig { max_awaited_transactions: 2, ..build_config() }).await;
    let batch = [fixture.sign_transfer(1, 0, 1), fixture.sign_transfer(1, 1, 1), "malformed".into()];
    let (mut sender, mut receiver) = open_stream(&fixture.server.address).await.unwrap();
    for expected in [ErrorCode::Malformed, ErrorCode::Overloaded] {
        sender.send_transactions(0, &batch).await.unwrap();
        assert!(
            matches!(receive_event(&mut receiver).await, StreamEvent::Refusals(refusals) if refusals.error.get_name() == expected)
        );
    }
    fixture.chain.confirm_block(&batch[..2]);
    assert_eq!(
        fixture.submit_and_wait(&[fixture.sign_transfer(1, 2, 1)], Commitment::Confirmed, 0).await,
        [PENDING]
    );
}

#[tokio::test]
async fn status_is_final_only_at_the_requested_commitment() {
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
    let request = GetTransactionStatuses {
        transactions: batch.iter().map(|bytes| fixture.compute_key(bytes)).collect(),
    };
    let confirmed = fixture.connection.read(&request, ReadOptions::CONFIRMED).await.unwrap().value;
    assert_eq!(get_execution(&confirmed[0]), (1, Code::Applied, Commitment::Confirmed));
    assert_eq!(
        confirmed[1..],
        [TransactionStatus::Superseded, TransactionStatus::Expired, TransactionStatus::Unknown]
    );
    assert_eq!(
        fixture.connection.call(&request).await.unwrap().value,
        [PENDING, PENDING, PENDING, TransactionStatus::Unknown]
    );
}

#[tokio::test]
async fn status_is_never_newer_than_its_context() {
    let fixture = Fixture::start().await;
    let transaction = fixture.sign_transfer(1, 0, 5);
    let request = GetTransactionStatuses { transactions: vec![fixture.compute_key(&transaction)] };
    fixture.chain.controls.lock().entries_during_lookup = Some(vec![transaction]);
    let response = fixture.connection.read(&request, ReadOptions::CONFIRMED).await.unwrap();
    assert_eq!((get_execution(&response.value[0]).0, response.context.height), (1, 1));
}

#[tokio::test]
async fn large_receipts_are_spread_over_several_responses() {
    let fixture = Fixture::start().await;
    let leg = mesa_types::Leg { from: mesa_types::AccountId(3), to: mesa_types::AccountId(7), amount: 1 };
    let legs = mesa_types::ShortList::try_from_iter([leg; 64]).unwrap();
    let settlement = mesa_types::Instruction::Settle { legs, reference: Default::default() };
    let batch: Vec<_> =
        (0..500).map(|nonce| fixture.sign_instruction(1, nonce, settlement.clone())).collect();
    // Each receipt has 129 events. The first call waits for the block, and the second finds it stored.
    for _ in 0..2 {
        let statuses = fixture
            .run_with_blocks(fixture.submit_and_wait(&batch, Commitment::Confirmed, LONG_WAIT_MS))
            .await;
        // A client takes a refusal for a transaction that the validator does not have.
        let open_statuses: Vec<_> = statuses.iter().filter(|status| !status.is_final()).collect();
        assert_eq!(open_statuses, vec![&PENDING; 500 - 50_000usize.div_ceil(129)]);
    }
    // A lookup says `pending` only if the transaction can still apply.
    let request = GetTransactionStatuses {
        transactions: batch.iter().map(|bytes| fixture.compute_key(bytes)).collect(),
    };
    let statuses = fixture.connection.read(&request, ReadOptions::CONFIRMED).await.unwrap().value;
    let refusals: Vec<_> = statuses.iter().filter(|status| !status.is_final()).map(get_refusal).collect();
    assert_eq!(refusals, vec![ErrorCode::Overloaded; 500 - 50_000usize.div_ceil(129)]);
    assert_eq!(
        fixture.submit_transactions(&batch).await.iter().filter(|status| status.is_final()).count(),
        50_000usize.div_ceil(129)
    );
    let decode = |bytes| mesa_client::SignedTransaction::decode(&fixture.chain.chain_id, bytes).unwrap();
    let transactions: Vec<_> = batch.into_iter().map(decode).collect();
    let outcomes = fixture
        .connect_client()
        .await
        .resubmit_transactions(&transactions, Commitment::Confirmed)
        .await
        .unwrap();
    assert!(outcomes.iter().all(|outcome| outcome.get_applied().is_some()));
}

#[tokio::test]
async fn one_stream_leaves_half_of_the_watch_table_to_others() {
    let fixture = Fixture::start_with(RpcConfig { max_awaited_transactions: 10, ..build_config() }).await;
    let mut batch = vec![fixture.sign_transfer(1, 9, 1); 5];
    batch.push("malformed".into());
    let (mut sender, mut receiver) = open_stream(&fixture.server.address).await.unwrap();
    for expected in [ErrorCode::Malformed, ErrorCode::Overloaded] {
        sender.send_transactions(0, &batch).await.unwrap();
        assert!(
            matches!(receive_event(&mut receiver).await, StreamEvent::Refusals(refusals) if refusals.error.get_name() == expected)
        );
    }
    assert_eq!(
        fixture.submit_and_wait(&[fixture.sign_transfer(2, 0, 1)], Commitment::Confirmed, 0).await,
        [PENDING]
    );
}

#[tokio::test]
async fn superseded_and_expired_are_final_as_soon_as_their_own_block_is() {
    let fixture = Fixture::start().await;
    let expiring = fixture
        .sign_envelope(Envelope { expiry: Slot(5).into(), ..build_envelope(2, 0) }, build_transfer(2, 5));
    let batch = [fixture.sign_transfer(1, 0, 6), expiring];
    fixture.chain.confirm_block(&[fixture.sign_transfer(1, 0, 5)]);
    fixture.confirm_empty_blocks(ROOT_DEPTH - 1);
    assert_eq!(fixture.submit_and_wait(&batch, Commitment::Finalized, 10).await, [PENDING; 2]);
    fixture.confirm_empty_blocks(1);
    let statuses = fixture.submit_and_wait(&batch, Commitment::Finalized, LONG_WAIT_MS).await;
    assert_eq!(statuses, [TransactionStatus::Superseded, TransactionStatus::Expired]);
}

#[tokio::test]
async fn dropped_transaction_gets_a_retryable_refusal() {
    let fixture = Fixture::start().await;
    let batch = [fixture.sign_transfer(1, 0, 5), fixture.sign_transfer(2, 0, 5)];
    let count_awaited = || fixture.get_usage(mesa_rpc::Resource::AwaitedTransactions);
    let drop_first = async {
        wait_until(|| count_awaited() == 2).await;
        let (_, (admission, _)) = fixture.chain.pending.lock().pop_first().unwrap();
        fixture.get_server().notify_dropped(&[admission]);
        fixture.chain.confirm_block(&batch[1..]);
    };
    let (statuses, ()) =
        tokio::join!(fixture.submit_and_wait(&batch, Commitment::Confirmed, 60_000), drop_first);
    let [TransactionStatus::Refused { error }, TransactionStatus::Executed(_)] = &statuses[..] else {
        panic!("statuses are {statuses:?}")
    };
    assert_eq!((error.get_name(), count_awaited()), (ErrorCode::Overloaded, 0));
}

#[tokio::test]
async fn transaction_dropped_before_it_is_watched_gets_a_retryable_refusal() {
    let fixture = Fixture::start().await;
    let batch = [fixture.sign_transfer(1, 0, 5), fixture.sign_transfer(2, 0, 5)];
    fixture.chain.controls.lock().submit_hook = Some(Arc::new(|chain, _| {
        let (_, (admission, _)) = chain.pending.lock().pop_first().unwrap();
        chain.servers.lock()[0].notify_dropped(&[admission]);
    }));
    let (mut sender, mut receiver) = open_stream(&fixture.server.address).await.unwrap();
    sender.send_transactions(0, &batch).await.unwrap();
    let event = tokio::time::timeout(TEST_TIMEOUT, receiver.receive_event()).await.unwrap().unwrap();
    let StreamEvent::Refusals(refusals) = event else { panic!("the event is {event:?}") };
    assert_eq!((refusals.sequences, refusals.error.get_name()), (vec![0], ErrorCode::Overloaded));
    assert_eq!(fixture.get_usage(mesa_rpc::Resource::AwaitedTransactions), 1);
}
