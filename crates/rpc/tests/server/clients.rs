//! The wallet layer: nonces, gap repair, retries and failover.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use mesa_api::methods::{GetBalance, GetStatus};
use mesa_api::{Commitment, ErrorCode, ReadOptions};
use mesa_client::{Client, ClientError, ClientOptions, Outcome, Wallet};
use mesa_rpc::Refusal;
use mesa_types::{AccountId, WalletId};

use crate::chain::{INITIAL_BALANCE, TestChain, derive_key};
use crate::support::*;

const UNAFFORDABLE: Refusal = Refusal::FeeUnaffordable { fee: 1, available: 0 };

/// A wallet signs only with a proven fee, and a proof needs a block.
async fn start_fixture() -> Fixture {
    let fixture = Fixture::start().await;
    fixture.confirm_empty_blocks(1);
    fixture
}

async fn open_wallet(client: &Client) -> Wallet {
    Wallet::open(client.clone(), WalletId(1), derive_key(1)).await.unwrap()
}

async fn read_paid_total(client: &Client) -> u64 {
    client.read(&GetBalance { account: AccountId(7) }, ReadOptions::CONFIRMED).await.unwrap().value.balance
        - INITIAL_BALANCE
}

async fn pay_amount(fixture: &Fixture, wallet: &Wallet, amount: u64) -> Outcome {
    fixture
        .run_with_blocks(wallet.execute_instruction(build_transfer(1, amount), Commitment::Confirmed))
        .await
        .unwrap()
}

#[tokio::test]
async fn concurrent_payments_each_apply_once() {
    let fixture = start_fixture().await;
    let wallet = open_wallet(&fixture.connect_client().await).await;
    let payments =
        (1..=200).map(|amount| wallet.execute_instruction(build_transfer(1, amount), Commitment::Finalized));
    let outcomes = fixture.run_with_blocks(join_all(payments)).await;
    assert!(outcomes.iter().all(|outcome| outcome.as_ref().unwrap().get_applied().is_some()));
    assert_eq!(read_paid_total(wallet.get_client()).await, 200 * 201 / 2);
}

#[tokio::test]
async fn abandoned_nonces_are_filled_and_a_refused_one_is_reused() {
    let fixture = start_fixture().await;
    let wallet = open_wallet(&fixture.connect_client().await).await;
    let abandoned = wallet.sign_instructions([build_transfer(1, 100), build_transfer(1, 100)]).await.unwrap();
    // The wallet keeps a nonce while the program refers to its bytes, so only stored copies remain.
    let chain_id = wallet.get_client().get_genesis().chain_id;
    let abandoned = Vec::from_iter(abandoned.into_iter().map(|transaction| {
        mesa_client::SignedTransaction::decode(&chain_id, transaction.bytes.to_vec().into()).unwrap()
    }));
    assert_eq!(pay_amount(&fixture, &wallet, 5).await.get_applied().unwrap().nonce, Some(2));
    assert_eq!(
        wallet.resubmit_transactions(&abandoned, Commitment::Confirmed).await.unwrap(),
        [Outcome::Superseded, Outcome::Superseded]
    );

    fixture.chain.controls.lock().refusal = Some(UNAFFORDABLE);
    assert!(
        matches!(pay_amount(&fixture, &wallet, 100).await, Outcome::Refused(error) if error.get_name() == ErrorCode::FeeUnaffordable)
    );
    fixture.chain.controls.lock().refusal = None;
    assert_eq!(pay_amount(&fixture, &wallet, 6).await.get_applied().unwrap().nonce, Some(3));
    assert_eq!(read_paid_total(wallet.get_client()).await, 11);
}

#[tokio::test]
async fn superseded_payment_is_not_signed_again_and_the_nonce_resynchronizes() {
    let fixture = start_fixture().await;
    let wallet = open_wallet(&fixture.connect_client().await).await;
    fixture.chain.confirm_block(&[0, 1, 2].map(|nonce| fixture.sign_transfer(1, nonce, 1)));
    assert_eq!(pay_amount(&fixture, &wallet, 100).await, Outcome::Superseded);
    assert_eq!(pay_amount(&fixture, &wallet, 5).await.get_applied().unwrap().nonce, Some(3));
    assert_eq!(read_paid_total(wallet.get_client()).await, 8);
}

#[tokio::test]
async fn malformed_is_an_outcome_only_of_a_first_submission() {
    let fixture = start_fixture().await;
    let wallet = open_wallet(&fixture.connect_client().await).await;
    let mut transactions = wallet.sign_instructions([build_transfer(1, 5)]).await.unwrap();
    transactions[0].bytes = [&[u8::MAX], &transactions[0].bytes[1..]].concat().into();
    let outcomes = wallet.submit_transactions(&transactions, Commitment::Confirmed).await.unwrap();
    assert!(matches!(&outcomes[0], Outcome::Refused(error) if error.get_name() == ErrorCode::Malformed));

    let transactions = wallet.sign_instructions([build_transfer(1, 5)]).await.unwrap();
    let (sender, mut refusals) = tokio::sync::mpsc::unbounded_channel();
    fixture.chain.controls.lock().refusal = Some(Refusal::Malformed { reason: "needs version 3".into() });
    fixture.chain.controls.lock().submit_hook = Some(Arc::new(move |_, _| _ = sender.send(())));
    let activate_version = async {
        refusals.recv().await;
        fixture.chain.controls.lock().refusal = None;
    };
    let retry = fixture.run_with_blocks(wallet.resubmit_transactions(&transactions, Commitment::Confirmed));
    let (outcomes, ()) = tokio::join!(retry, activate_version);
    assert!(outcomes.unwrap()[0].get_applied().is_some());
}

#[tokio::test]
async fn refusal_after_a_lost_connection_is_not_an_outcome() {
    let fixture = start_fixture().await;
    let first_server = fixture.chain.start_server(build_config());
    let client =
        Client::connect(&[&first_server.address, &fixture.server.address], build_options()).await.unwrap();
    let wallet = open_wallet(&client).await;
    let interfere = async {
        wait_until(|| !fixture.chain.pending.lock().is_empty()).await;
        let (sender, mut refusals) = tokio::sync::mpsc::unbounded_channel();
        fixture.chain.controls.lock().refusal = Some(UNAFFORDABLE);
        fixture.chain.controls.lock().submit_hook = Some(Arc::new(move |_, _| _ = sender.send(())));
        drop(first_server);
        // A second attempt shows that the client did not give up after the first refusal.
        for _ in 0..2 {
            tokio::time::timeout(TEST_TIMEOUT, refusals.recv()).await.unwrap();
        }
        fixture.chain.confirm_block(&fixture.chain.take_ready_transactions());
    };
    let (outcome, ()) =
        tokio::join!(wallet.execute_instruction(build_transfer(1, 5), Commitment::Confirmed), interfere);
    assert!(outcome.unwrap().get_applied().is_some());
    assert_eq!(read_paid_total(&client).await, 5);
}

#[tokio::test]
async fn stalled_chain_gives_an_unknown_outcome_that_a_resubmission_resolves() {
    let fixture = start_fixture().await;
    let options = ClientOptions { outcome_timeout: Duration::from_millis(1), ..build_options() };
    let wallet = open_wallet(&Client::connect(&[&fixture.server.address], options).await.unwrap()).await;
    let transactions = wallet.sign_instructions([build_transfer(1, 5)]).await.unwrap();
    let error = wallet.submit_transactions(&transactions, Commitment::Confirmed).await.unwrap_err();
    assert!(matches!(error, ClientError::OutcomeUnknown { id, .. } if id == transactions[0].id));
    assert!(!error.is_retryable());
    let client = fixture.connect_client().await;
    let outcomes = fixture
        .run_with_blocks(client.resubmit_transactions(&transactions, Commitment::Confirmed))
        .await
        .unwrap();
    assert!(outcomes[0].get_applied().is_some());
}

#[tokio::test]
async fn validator_of_another_chain_and_a_wrong_key_are_refused() {
    let fixture = start_fixture().await;
    let other_chain = TestChain::new("other", 4);
    let other_server = other_chain.start_server(build_config());
    let options = ClientOptions { chain_id: Some(fixture.chain.chain_id), ..build_options() };
    assert!(matches!(
        Client::connect(&[&other_server.address], options).await,
        Err(ClientError::WrongChain { .. })
    ));

    let first_server = fixture.chain.start_server(build_config());
    let addresses = [&first_server.address, &other_server.address, &fixture.server.address];
    let client = Client::connect(&addresses, build_options()).await.unwrap();
    drop(first_server);
    assert_eq!(client.call(&GetStatus {}).await.unwrap().value.chain_id, fixture.chain.chain_id);
    assert_eq!(
        Wallet::open(client, WalletId(1), derive_key(2)).await.err().unwrap().get_code(),
        Some(ErrorCode::UnauthorizedKey)
    );
    other_chain.close_server();
}

#[tokio::test]
async fn proven_nonces_tell_paid_from_unpaid() {
    let fixture = start_fixture().await;
    let wallet = open_wallet(&fixture.connect_client().await).await;
    let transactions =
        wallet.sign_instructions([build_transfer(1, 5), build_transfer(1, 100)]).await.unwrap();
    fixture.chain.confirm_block(&[transactions[0].bytes.clone()]);
    let receipts =
        fixture.run_with_blocks(wallet.prove_nonces(&[0, 1], Commitment::Finalized)).await.unwrap();
    assert_eq!([0, 1].map(|index| receipts[index].value.id == transactions[index].id), [true, false]);
    fixture.chain.confirm_block(&[transactions[1].bytes.clone()]);
    assert_eq!(read_paid_total(wallet.get_client()).await, 5);
}
