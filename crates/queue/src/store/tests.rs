use mesa_types::{AccountId, Leg};

use super::*;
use crate::terms::encode_terms;

const LOCK_TIMEOUT: Duration = Duration::from_secs(60);

async fn open_store(directory: &tempfile::TempDir, wallet: u32) -> Result<Store, QueueError> {
    let path = directory.path().join("50% of a queue?.db");
    if !path.exists() {
        Store::create(path.to_str().unwrap(), WalletId(wallet), 0, ChainId::ZERO, LOCK_TIMEOUT).await?;
    }
    let store = Store::open(path.to_str().unwrap(), WalletId(wallet), ChainId::ZERO, LOCK_TIMEOUT).await;
    assert!(path.exists());
    store
}

/// Returns a store with the unbound payments `a` and `b`, whose lease has the token `first`.
async fn prepare_store(directory: &tempfile::TempDir) -> Store {
    let store = open_store(directory, 1).await.unwrap();
    let leg = Leg { from: AccountId(1), to: AccountId(2), amount: 3 };
    let terms = encode_terms(&Instruction::Transfer { leg, reference: Default::default() }).unwrap();
    assert_eq!(store.insert_payments(ChainId::ZERO, &[("a", &terms), ("b", &terms)]).await, Ok(2));
    take_lease(&store, "first").await;
    store
}

async fn take_lease(store: &Store, token: &str) {
    let state = store.read_state().await.unwrap();
    assert_eq!(store.acquire_lease(token, state.revision, state.chain_id).await, Ok(true));
    assert_eq!(store.acquire_lease("late", state.revision, state.chain_id).await, Ok(false));
}

fn build_binding(seed: u8, payment_ids: &[&str]) -> Binding {
    let payment_ids = payment_ids.iter().map(|id| id.to_string()).collect();
    Binding { transaction_id: TransactionId([seed; 32]), payment_ids, encoding: vec![seed] }
}

#[tokio::test]
async fn a_payment_has_one_binding_even_for_the_holder_of_the_lease() {
    let directory = tempfile::tempdir().unwrap();
    let store = prepare_store(&directory).await;
    let (first, second) = ([build_binding(1, &["a"])], [build_binding(2, &["b", "a"])]);
    store.bind_payments("first", ChainId::ZERO, &first).await.unwrap();
    store.bind_payments("first", ChainId::ZERO, &second).await.unwrap_err();
    assert_eq!(store.read_open_bindings().await.unwrap(), first);
    assert_eq!(store.select_payments("first", ChainId::ZERO, 9).await.unwrap().len(), 1);

    let superseded = [(first[0].clone(), Ending::Excluded { height: 1, is_superseded: true })];
    store.record_resolutions("first", &superseded, 0).await.unwrap();
    store.bind_payments("first", ChainId::ZERO, &second).await.unwrap();
    store.record_resolutions("first", &superseded, 0).await.unwrap_err();
    assert_eq!(store.read_open_bindings().await.unwrap(), second);
    assert_eq!(store.select_payments("first", ChainId::ZERO, 9).await.unwrap(), []);
}

#[tokio::test]
async fn a_worker_that_has_lost_the_lease_commits_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let (store, bindings) = (prepare_store(&directory).await, [build_binding(1, &["a"])]);
    store.bind_payments("first", ChainId::ZERO, &bindings).await.unwrap();
    take_lease(&store, "second").await;
    store.renew_lease("first").await.unwrap_err();
    store.bind_payments("first", ChainId::ZERO, &[build_binding(2, &["b"])]).await.unwrap_err();
    store
        .record_resolutions(
            "first",
            &[(bindings[0].clone(), Ending::Excluded { height: 1, is_superseded: true })],
            0,
        )
        .await
        .unwrap_err();
    store.release_lease("first", "an error").await.unwrap();
    assert_eq!(store.read_open_bindings().await.unwrap(), bindings);
    assert_eq!(store.read_state().await.unwrap().lease_token, "second");
}

#[tokio::test]
async fn no_payment_of_an_ended_chain_is_selected_on_its_successor() {
    let directory = tempfile::tempdir().unwrap();
    let store = prepare_store(&directory).await;
    let (_, instruction) = store.select_payments("first", ChainId::ZERO, 1).await.unwrap().remove(0);
    let (terms, successor) = (encode_terms(&instruction).unwrap(), "01".repeat(32).parse().unwrap());
    store.insert_payments(successor, &[("b", &terms), ("new", &terms)]).await.unwrap();
    let expected = Ok(vec![("new".to_owned(), instruction)]);
    assert_eq!(store.select_payments("first", successor, 9).await, expected);
    // A worker of the ended chain resumes between its check of the chain and its insert.
    store.insert_payments(ChainId::ZERO, &[("late", &terms)]).await.unwrap();
    assert_eq!(store.select_payments("first", successor, 9).await, expected);

    let expected = ["a", "b", "late"]
        .map(|id| (id.to_owned(), Err(QueueError::PaymentAbandoned { payment_id: id.into() })));
    assert_eq!(store.read_new_results(1, 3).await.unwrap(), expected);
    assert_eq!(store.read_open_bindings().await.unwrap(), []);
}

#[tokio::test]
async fn a_store_of_another_wallet_or_version_is_refused() {
    let (directory, later_directory) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    open_store(&directory, 1).await.unwrap();
    let error = open_store(&directory, 2).await.err().unwrap();
    assert_eq!(error.to_string(), "the queue's store belongs to wallet 1, expected 2");

    let path = later_directory.path().join("50% of a queue?.db");
    let row = [Integer(2), Integer(1), encode_text(ChainId::ZERO)];
    let statements = vec![Statement::new("create_queue", []), Statement::new("insert_queue", row)];
    Database::new(path.to_str().unwrap(), true, LOCK_TIMEOUT)
        .unwrap()
        .commit_statements(statements)
        .await
        .unwrap();
    let error = open_store(&later_directory, 1).await.err().unwrap();
    assert_eq!(error.to_string(), "the queue's store has version 2, expected 1");
}
