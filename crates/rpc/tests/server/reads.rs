//! Consistency of reads, pagination and proofs.

use std::time::Duration;

use futures_util::future::join_all;
use mesa_api::encoding::Base64;
use mesa_api::methods::*;
use mesa_api::{AccountProofInfo, Commitment, ErrorCode, ReadOptions};
use mesa_client::{ClientError, verify_account_proof, verify_receipt_proof};
use mesa_rpc::RpcConfig;
use mesa_types::{
    AccountId, Block, Code, Instruction, Leg, ReceiptList, Reference, Side, SignerSet, Slot, WalletId,
};

use crate::chain::{INITIAL_BALANCE, ROOT_DEPTH, TestChain};
use crate::support::*;

const PAYEE: GetBalance = GetBalance { account: AccountId(7) };

#[tokio::test]
async fn finalized_read_waits_for_a_round_that_began_after_it() {
    let fixture = Fixture::start().await;
    let (sender, mut barriers) = tokio::sync::mpsc::unbounded_channel();
    fixture.chain.controls.lock().barriers = Some(sender);
    // `GetBalance` is answered on the connection's task, and `GetBalances` on a task of its own.
    let balances = GetBalances { accounts: vec![PAYEE.account] };
    let (connection, early_answered) = (&fixture.connection, tokio::sync::Notify::new());
    let early_read = async {
        let response = connection.call(&PAYEE).await;
        early_answered.notify_one();
        response
    };
    let later_reads = async {
        let first_round = barriers.recv().await.unwrap();
        let reads = join_all((0..50).map(|_| connection.call(&PAYEE)));
        let resolve_rounds = async {
            // The later rounds begin while the first one runs.
            let later_rounds = [barriers.recv().await.unwrap(), barriers.recv().await.unwrap()];
            first_round.send(()).unwrap();
            early_answered.notified().await;
            fixture.chain.confirm_block(&[fixture.sign_transfer(1, 0, 5)]);
            fixture.confirm_empty_blocks(ROOT_DEPTH);
            fixture.chain.controls.lock().barriers = None;
            later_rounds.into_iter().for_each(|round| round.send(()).unwrap());
            while let Some(round) = barriers.recv().await {
                round.send(()).unwrap();
            }
        };
        let (reads, balances, ()) = tokio::join!(reads, connection.call(&balances), resolve_rounds);
        (reads, balances.unwrap().value)
    };
    let (early, (later, balances)) = tokio::join!(early_read, later_reads);
    let early = early.unwrap();
    assert_eq!((early.context.commitment, early.value.balance), (Commitment::Finalized, INITIAL_BALANCE));
    assert!(later.into_iter().all(|response| response.unwrap().value.balance == INITIAL_BALANCE + 5));
    assert_eq!(balances[0].as_ref().unwrap().balance, INITIAL_BALANCE + 5);
}

#[tokio::test]
async fn pipelined_reads_beyond_the_connection_budget_are_all_answered() {
    const READ_COUNT: u64 = 10_000;
    let fixture = Fixture::start().await;
    let (mut sender, mut receiver) =
        mesa_client::open_read_pipeline::<GetBalance>(&fixture.server.address).await.unwrap();
    let get_account = |id| if id % 100 == 0 { AccountId(u32::MAX) } else { PAYEE.account };
    let reads: Vec<_> = (0..READ_COUNT).map(|id| (id, GetBalance { account: get_account(id) })).collect();
    let receive_all = async {
        let mut answered_ids = std::collections::BTreeSet::new();
        for _ in 0..READ_COUNT {
            let (id, result) = receiver.receive_response().await.unwrap();
            let expected = if id % 100 == 0 { Err(Some(ErrorCode::NotFound)) } else { Ok(INITIAL_BALANCE) };
            assert_eq!(
                result.map(|response| response.value.balance).map_err(|error| error.get_code()),
                expected
            );
            answered_ids.insert(id);
        }
        answered_ids
    };
    let (sent, answered_ids) = tokio::join!(sender.send_reads(&reads, ReadOptions::FINALIZED), receive_all);
    sent.unwrap();
    assert!(answered_ids.into_iter().eq(0..READ_COUNT));
}

#[tokio::test]
async fn unavailable_quorum_or_slot_is_an_error_and_never_a_stale_answer() {
    let fixture =
        Fixture::start_with(RpcConfig { read_timeout: Duration::from_millis(20), ..build_config() }).await;
    let (sender, _barriers) = tokio::sync::mpsc::unbounded_channel();
    fixture.chain.controls.lock().barriers = Some(sender);
    let read_error = async |options| {
        fixture.connection.read(&PAYEE, options).await.err().and_then(|error| error.get_code())
    };
    assert_eq!(read_error(ReadOptions::FINALIZED).await, Some(ErrorCode::QuorumUnavailable));
    assert_eq!(read_error(ReadOptions::FINALIZED.with_min_slot(Slot(3))).await, None);
    assert_eq!(read_error(ReadOptions::FINALIZED.with_min_slot(Slot(4))).await, Some(ErrorCode::Timeout));
    fixture.chain.controls.lock().unavailable = Some(mesa_rpc::Unavailable::CatchingUp);
    assert_eq!(read_error(ReadOptions::CONFIRMED).await, Some(ErrorCode::CatchingUp));
}

#[tokio::test]
async fn min_context_slot_waits_for_the_block() {
    let fixture = Fixture::start().await;
    fixture.chain.confirm_block(&[fixture.sign_transfer(1, 0, 5)]);
    assert_eq!(fixture.connection.call(&PAYEE).await.unwrap().value.balance, INITIAL_BALANCE);
    let read = fixture.connection.read(&PAYEE, ReadOptions::FINALIZED.with_min_slot(Slot(5)));
    assert_eq!(fixture.run_with_blocks(read).await.unwrap().value.balance, INITIAL_BALANCE + 5);
}

#[tokio::test]
async fn pages_cover_the_finalized_history_once() {
    let fixture = Fixture::start().await;
    for first_nonce in (0..30).step_by(3) {
        fixture
            .chain
            .confirm_block(&[0, 1, 2].map(|offset| fixture.sign_transfer(1, first_nonce + offset, 1)));
    }
    let finalized_count = 30 - 3 * ROOT_DEPTH;
    for oldest_first in [true, false] {
        let mut request = GetHistory {
            account: PAYEE.account,
            min_height: None,
            max_height: None,
            oldest_first,
            cursor: None,
            limit: Some(4),
        };
        let mut nonces = Vec::new();
        while nonces.is_empty() || request.cursor.is_some() {
            let page = fixture.connection.call(&request).await.unwrap().value;
            nonces.extend(page.items.iter().map(|record| record.nonce.unwrap()));
            request.cursor = page.next_cursor;
        }
        assert!(if oldest_first {
            nonces.into_iter().eq(0..finalized_count)
        } else {
            nonces.into_iter().rev().eq(0..finalized_count)
        });
    }
    let request =
        FindTransactions { reference: "invoice".into(), cursor: None, limit: None, include_failed: false };
    assert_eq!(fixture.connection.call(&request).await.unwrap().value.items.len() as u64, finalized_count);
    let unfinalized = GetTransaction { id: fixture.compute_key(&fixture.sign_transfer(1, 29, 1)).id };
    assert_eq!(fixture.connection.call(&unfinalized).await.unwrap().value, None);
    assert_eq!(
        fixture.connection.read(&unfinalized, ReadOptions::CONFIRMED).await.unwrap().value.unwrap().height,
        10
    );
}

#[tokio::test]
async fn past_balances_of_many_wallets_equal_those_read_at_each_height() {
    const WALLET_COUNT: u32 = 1100;
    let fixture = Fixture::start_on(TestChain::new("test", WALLET_COUNT), build_config()).await;
    let (client, mut states) = (fixture.connect_client().await, Vec::new());
    let senders = [1, 500, WALLET_COUNT - 1];
    let accounts = [0, 3].iter().chain(&senders).flat_map(|wallet| [2 * wallet, 2 * wallet + 1]);
    let request = GetBalances { accounts: accounts.map(AccountId).collect() };
    for nonce in 0..4 {
        states.push(client.read(&request, ReadOptions::CONFIRMED).await.unwrap());
        fixture.chain.confirm_block(&senders.map(|wallet| fixture.sign_transfer(wallet, nonce, 5)));
        fixture.confirm_empty_blocks(3 * nonce);
    }
    states.push(client.read(&request, ReadOptions::FINALIZED).await.unwrap());
    let wallets = Vec::from_iter((0..=WALLET_COUNT).map(WalletId));
    let read_balances =
        |height| client.read_balances_at_height(&wallets, None, height, ReadOptions::FINALIZED);
    for state in &states {
        let mut items = read_balances(state.context.height).await.unwrap();
        assert_eq!(items.pop(), Some(None));
        let balances = Vec::from_iter(items.into_iter().flatten().flatten());
        assert!(balances.iter().map(|account| account.id.0).eq(0..2 * WALLET_COUNT));
        for expected in state.value.iter().flatten() {
            assert_eq!(balances[expected.id.to_index()].balance, expected.balance);
        }
    }
    let error = read_balances(states[4].context.height + 1).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::NotFound));
}

#[tokio::test]
async fn past_balances_are_right_above_the_pruned_history_and_unavailable_in_it() {
    let store_config = mesa_storage::StoreConfig {
        history_retention_blocks: Some(16),
        snapshot_interval_blocks: 100,
        snapshot_period_slots: 1,
        ..Default::default()
    };
    let chain = TestChain::with_store_config("test", 4, 0, |_| {}, store_config);
    let fixture = Fixture::start_on(chain, build_config()).await;
    fixture.chain.confirm_block(&[fixture.sign_transfer(1, 0, 5)]);
    fixture.confirm_empty_blocks(150);
    let height = fixture.chain.store_block(&[fixture.sign_transfer(1, 1, 7)]).block.get_header().height;
    fixture.confirm_empty_blocks(ROOT_DEPTH);
    fixture.chain.store.flush().unwrap();
    wait_until(|| fixture.chain.store.read_block(2).is_err()).await;
    let expectations = [
        (0, Err(Some(ErrorCode::HistoryUnavailable))),
        (height - 1, Ok(INITIAL_BALANCE - 5)),
        (height, Ok(INITIAL_BALANCE - 12)),
    ];
    for (height, expected) in expectations {
        let method = GetBalancesAtHeight { wallets: vec![WalletId(1)], asset: None, height };
        let response = fixture.connection.read(&method, ReadOptions::CONFIRMED).await;
        let balance = response.map(|response| response.value[0].as_ref().unwrap()[1].balance);
        assert_eq!(balance.map_err(|error| error.get_code()), expected, "height {height}");
    }
}

#[tokio::test]
async fn holds_are_paginated() {
    let fixture = Fixture::start().await;
    let leg = Leg { from: AccountId(3), to: PAYEE.account, amount: 1 };
    let hold = Instruction::PlaceHold { leg, expiry_slot: Slot(1000), reference: Reference::default() };
    fixture.chain.confirm_block(&Vec::from_iter(
        (0..1001).map(|nonce| fixture.sign_instruction(1, nonce, hold.clone())),
    ));
    let read_page = async |cursor| {
        fixture
            .connection
            .read(&GetHolds { account: leg.to, cursor }, ReadOptions::CONFIRMED)
            .await
            .unwrap()
            .value
    };
    let first_page = read_page(None).await;
    let second_page = read_page(first_page.next_cursor).await;
    assert!(first_page.items.iter().chain(&second_page.items).map(|hold| hold.hold_id).eq(0..1001));
    assert_eq!(second_page.next_cursor, None);
}

#[tokio::test]
async fn hold_is_live_or_has_its_ending_at_each_commitment() {
    let fixture = Fixture::start().await;
    fixture.chain.controls.lock().rules_version = Some(3);
    let leg @ Leg { from, to, .. } = Leg { from: AccountId(0), to: AccountId(6), amount: 1 };
    let place_hold = |(nonce, expiry_slot)| {
        let instruction =
            Instruction::PlaceHold { leg, expiry_slot: Slot(expiry_slot), reference: Reference::default() };
        fixture.sign_instruction(0, nonce, instruction)
    };
    fixture.chain.confirm_block(&[(0, 1000), (1, 5), (2, 1000)].map(place_hold));
    fixture.confirm_empty_blocks(2 * ROOT_DEPTH);
    fixture.chain.confirm_block(&[fixture.sign_instruction(
        3,
        0,
        Instruction::VoidHold { from, to, hold_id: 2 },
    )]);
    for (options, hold_id, expected) in [
        (ReadOptions::CONFIRMED, 0, (Some(0), None)),
        (ReadOptions::CONFIRMED, 1, (None, Some(None))),
        (ReadOptions::CONFIRMED, 2, (None, Some(Some(WalletId(3))))),
        (ReadOptions::FINALIZED, 2, (Some(2), None)),
        (ReadOptions::CONFIRMED, 3, (None, None)),
    ] {
        let state = fixture.connection.read(&GetHold { from, hold_id }, options).await.unwrap().value;
        assert_eq!((state.hold.map(|hold| hold.hold_id), state.ending.map(|record| record.wallet)), expected);
    }
}

#[tokio::test]
async fn fills_are_listed_for_the_maker_and_the_taker() {
    let fixture = Fixture::start().await;
    fixture.chain.controls.lock().rules_version = Some(3);
    let orders = [(1, Side::Sell, 5), (2, Side::Buy, 2), (3, Side::Buy, 1)];
    fixture.chain.confirm_block(&orders.map(|(wallet, side, quantity)| {
        fixture.sign_instruction(wallet, 0, build_order(1, side, 100, quantity))
    }));
    fixture.confirm_empty_blocks(ROOT_DEPTH);
    let build_request = |wallet| GetFills { wallet: WalletId(wallet), cursor: None, limit: None };
    for (wallet, expected) in [(0, &[][..]), (1, &[2, 1]), (2, &[1])] {
        let page = fixture.connection.call(&build_request(wallet)).await.unwrap().value;
        assert_eq!(Vec::from_iter(page.items.iter().map(|record| record.entry_index)), expected);
    }
    let error = fixture.connection.call(&build_request(u32::MAX)).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::NotFound));
}

#[tokio::test]
async fn wallets_with_one_key_are_paginated() {
    let (fixture, key) = (Fixture::start().await, crate::chain::derive_key(3).get_public_key());
    fixture.chain.confirm_block(&Vec::from_iter(
        (0..1000).map(|nonce| fixture.sign_instruction(1, nonce, Instruction::OpenWallet { key })),
    ));
    let read_page = async |cursor| {
        fixture.connection.read(&FindWallets { key, cursor }, ReadOptions::CONFIRMED).await.unwrap().value
    };
    let first_page = read_page(None).await;
    let second_page = read_page(first_page.next_cursor).await;
    assert!(first_page.items.iter().chain(&second_page.items).map(|wallet| wallet.0).eq(3..1004));
    assert_eq!(second_page.next_cursor, None);
}

#[tokio::test]
async fn raw_blocks_decode_to_the_confirmed_chain() {
    let fixture = Fixture::start().await;
    let executed = fixture.chain.store_block(&[fixture.sign_transfer(1, 0, 5), "malformed".into()]);
    fixture.confirm_empty_blocks(ROOT_DEPTH + 1);
    let blocks = fixture
        .connection
        .call(&GetRawBlocks { first_height: 1, limit: None, omit_receipts: false })
        .await
        .unwrap()
        .value;
    assert_eq!(blocks.len(), 2);
    let raw = blocks[0].clone();
    assert_eq!(Block::new(&fixture.chain.chain_id, raw.header, raw.payload.0).unwrap(), executed.block);
    assert_eq!(ReceiptList::decode(raw.receipts.0.to_vec()).unwrap(), executed.receipts);
    assert_eq!(
        (raw.result, raw.confirmation.unwrap().0.vote.result_hash),
        (executed.result, executed.result.compute_hash())
    );
}

#[tokio::test]
async fn account_proof_from_an_abandoned_block_is_replaced() {
    let fixture = Fixture::start().await;
    fixture.chain.confirm_block(&[fixture.sign_transfer(1, 0, 5)]);
    let client = fixture.connect_client().await;
    for commitment in [Commitment::Confirmed, Commitment::Finalized] {
        fixture.chain.controls.lock().abandoned_entries = Some(vec![fixture.sign_transfer(1, 1, 100)]);
        let proven = fixture
            .run_with_blocks(client.get_verified_balance(PAYEE.account, commitment.into()))
            .await
            .unwrap();
        assert_eq!((proven.value.balance, proven.context.commitment), (INITIAL_BALANCE + 5, commitment));
    }
}

#[tokio::test]
async fn root_that_was_finalized_before_its_confirmed_block_has_a_proof() {
    let fixture = Fixture::start().await;
    let transaction = fixture.sign_transfer(1, 0, 5);
    let height = fixture.chain.confirm_block(std::slice::from_ref(&transaction));
    fixture.confirm_empty_blocks(ROOT_DEPTH - 1);
    fixture.chain.finalize_early();
    let (client, id) = (fixture.connect_client().await, fixture.compute_key(&transaction).id);
    let proven = client.get_verified_receipt(id, ReadOptions::FINALIZED).await.unwrap();
    assert_eq!((proven.context.height, proven.context.commitment), (height, Commitment::Finalized));
}

fn flip_bit(bytes: &mut Base64, index: usize) {
    let mut changed = bytes.0.to_vec();
    changed[index] ^= 1;
    bytes.0 = changed.into();
}

#[tokio::test]
async fn every_altered_account_proof_is_refused() {
    let fixture = Fixture::start().await;
    fixture.chain.confirm_block(&[fixture.sign_transfer(1, 0, 5)]);
    let (client, account) = (fixture.connect_client().await, PAYEE.account);
    let proof = client.read(&GetAccountProof { account }, ReadOptions::CONFIRMED).await.unwrap().value;
    let is_refused = |account, proof: &AccountProofInfo, options| {
        matches!(
            verify_account_proof(client.get_committee(), account, proof, options),
            Err(ClientError::InvalidProof(_))
        )
    };
    assert!(!is_refused(account, &proof, ReadOptions::CONFIRMED));
    assert!(is_refused(AccountId(5), &proof, ReadOptions::CONFIRMED));
    assert!(is_refused(account, &proof, ReadOptions::FINALIZED));
    assert!(is_refused(account, &proof, ReadOptions::CONFIRMED.with_min_slot(Slot(6))));
    let alterations: [fn(&mut AccountProofInfo); 10] = [
        |proof| flip_bit(&mut proof.record, 8),
        |proof| flip_bit(&mut proof.state, 0),
        |proof| proof.state.0.truncate(100),
        |proof| proof.path.0[15][2].0[0] ^= 1,
        |proof| proof.block.header.slot.0 += 1,
        |proof| proof.block.results.clear(),
        |proof| proof.block.results.push(proof.block.results[0]),
        |proof| {
            let vote = &mut proof.block.confirmation.as_mut().unwrap().0.vote;
            vote.root_result_hash = vote.result_hash
        },
        |proof| proof.block.confirmation = None,
        |proof| proof.block.confirmation.as_mut().unwrap().0.signature.signers = SignerSet::new(1),
    ];
    for (index, alter) in alterations.into_iter().enumerate() {
        let mut altered = proof.clone();
        alter(&mut altered);
        assert!(is_refused(account, &altered, ReadOptions::CONFIRMED), "alteration {index}");
    }
}

#[tokio::test]
async fn receipt_proof_binds_the_id_and_the_code() {
    let fixture = Fixture::start().await;
    let batch = [fixture.sign_transfer(1, 0, 5), fixture.sign_transfer(1, 1, INITIAL_BALANCE)];
    // The first block rejects the second transaction, and the proof must be of the receipt that consumed its nonce.
    fixture.chain.confirm_block(&batch[1..]);
    fixture.chain.confirm_block(&batch);
    fixture.confirm_empty_blocks(300);
    let (client, [other_id, id]) =
        (fixture.connect_client().await, batch.map(|bytes| fixture.compute_key(&bytes).id));
    let proven = client.get_verified_receipt(id, ReadOptions::FINALIZED).await.unwrap();
    assert_eq!((proven.value.code, proven.context.height), (Code::InsufficientFunds, 2));
    let mut proof = client.call(&GetReceiptProof { id }).await.unwrap().value;
    assert!(verify_receipt_proof(client.get_committee(), other_id, &proof, Commitment::Finalized).is_err());
    flip_bit(&mut proof.receipt, 32);
    assert!(verify_receipt_proof(client.get_committee(), id, &proof, Commitment::Finalized).is_err());
}
