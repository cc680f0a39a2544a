//! A private node shows a wallet's nonces and guardians only to those who may see its balances.

use futures_util::SinkExt;
use mesa_api::{ReadOptions, TransactionKey};
use mesa_client::{Client, ClientOptions, Outcome, SignedTransaction};
use mesa_rpc::{Refusal, Unavailable};
use mesa_types::transaction::Authorization;
use mesa_types::*;
use serde_json::{Value, json};

use crate::access::*;
use crate::chain::derive_key;
use crate::support::*;

/// Signs a transfer of the owner with the key of `signer`.
fn sign_forged_transfer(fixture: &Fixture, nonce: u64, signer: u32, named_signer: u32) -> bytes::Bytes {
    let body =
        TransactionBody::new(build_envelope(OWNER, nonce), ShortList::default(), build_transfer(OWNER, 9));
    let public_key = derive_key(named_signer).get_public_key();
    let authorize = |_, id: &_| Authorization { public_key, ..derive_key(signer).authorize_transaction(id) };
    body.encode_signed(&fixture.chain.chain_id, authorize).1.into()
}

/// Returns the answers that `reader` gets about the owner, which has named a guardian and placed holds if `is_active`.
async fn list_answers(reader: u32, is_active: bool, unavailable: Option<Unavailable>) -> Vec<Value> {
    let fixture = start_fixture(build_private_config()).await;
    fixture.chain.controls.lock().rules_version = Some(6);
    let Instruction::Transfer { leg, reference } = build_transfer(OWNER, 5) else { unreachable!() };
    let hold = Instruction::PlaceHold { leg, reference, expiry_slot: Slot(100_000) };
    let instructions = [hold.clone(), hold, build_guardians(&[GUARDIAN])].into_iter().filter(|_| is_active);
    let entries = (0..).zip(instructions).map(|(nonce, item)| fixture.sign_instruction(OWNER, nonce, item));
    fixture.chain.confirm_block(&Vec::from_iter(entries));
    fixture.confirm_empty_blocks(5);

    let mut requests = vec![
        ("getWallet", json!({"wallet": OWNER})),
        ("getNonces", json!({"wallets": [OWNER]})),
        ("getStateProof", json!({"account": leg.from, "commitment": "confirmed"})),
        ("getTransactionByNonce", json!({"wallet": OWNER, "nonce": 1})),
        ("getHold", json!({"from": leg.from, "holdId": 1})),
    ];
    for expiry_slot in [Slot(1), Slot(100_000)] {
        let key = TransactionKey {
            id: TransactionId([7; 32]),
            wallet: WalletId(OWNER),
            nonce: 1,
            expiry: expiry_slot.into(),
            sequence: None,
        };
        requests.push(("getTransactionStatuses", json!({"transactions": [key]})));
        requests.push(("lookUpTransaction", json!({"key": key})));
    }
    for named_signer in [UNRELATED_WALLET, OWNER] {
        let transactions = encode_all(&[sign_forged_transfer(&fixture, 1, UNRELATED_WALLET, named_signer)]);
        requests.push(("lookUpTransaction", json!({"transaction": transactions[0]})));
        for method in ["submit", "submitAndWait"] {
            requests.push((method, json!({"transactions": transactions})));
        }
        requests.push(("streamTransactions", json!({"firstSequence": 0, "transactions": transactions})));
    }
    // A node that is unavailable checks no signature.
    fixture.chain.controls.lock().refusal = unavailable.map(Refusal::Unavailable);
    fixture.chain.controls.lock().checks_keys = true;
    let mut answers = Vec::new();
    for (method, params) in requests {
        let mut socket = open_socket_as(&fixture, Some(reader)).await;
        let mut request = json!({"jsonrpc": "2.0", "method": method, "params": params});
        if method != "streamTransactions" {
            request["id"] = 1.into();
        }
        socket.send(request.to_string().into()).await.unwrap();
        answers.push(json!([method, receive_json(&mut socket).await]));
    }
    answers
}

#[tokio::test(flavor = "multi_thread")]
async fn no_answer_to_another_key_depends_on_a_nonce_or_a_guardian() {
    for unavailable in [None, Some(Unavailable::DiskFull)] {
        let [idle, active] = [false, true].map(|is_active| list_answers(77, is_active, unavailable.clone()));
        idle.await.into_iter().zip(active.await).for_each(|(idle, active)| assert_eq!(idle, active));
    }
    // The same requests do tell the owner, except those with an invalid signature, which admission refuses first.
    let (idle, active) = (list_answers(OWNER, false, None).await, list_answers(OWNER, true, None).await);
    assert_eq!(idle.iter().zip(&active).filter(|(idle, active)| idle == active).count(), 3);
}

/// Returns the proofs and the block hashes that a wallet with its own guardian and trade key gets after its neighbor in
/// each table has sent `transfer_count` transfers and named `guardian`.
async fn list_neighbor_answers(transfer_count: usize, guardian: u32) -> Vec<Value> {
    let fixture = start_fixture(build_private_config()).await;
    fixture.chain.controls.lock().rules_version = Some(6);
    let mut entries = Vec::new();
    for (wallet, guardian, transfer_count) in
        [(OWNER, guardian, transfer_count), (UNRELATED_WALLET, GUARDIAN, 0)]
    {
        let grant = Instruction::GrantTradeKey { key: derive_key(70 + wallet).get_public_key() };
        let instructions =
            [vec![build_guardians(&[guardian]), grant], vec![build_transfer(wallet, 5); transfer_count]];
        entries.extend(
            (0..)
                .zip(instructions.concat())
                .map(|(nonce, item)| fixture.sign_instruction(wallet, nonce, item)),
        );
    }
    fixture.chain.confirm_block(&entries);
    let (mut socket, mut answers) = (open_socket_as(&fixture, Some(UNRELATED_WALLET)).await, Vec::new());
    for account in [2 * UNRELATED_WALLET, 0] {
        let params = json!({"account": account, "commitment": "confirmed"});
        answers.push(call_method(&mut socket, "getStateProof", params).await["result"]["value"].take());
    }
    assert!(answers[0]["policy"].is_object() && answers[0]["tradeSequence"].is_string(), "{answers:?}");
    let mut block = call_method(&mut socket, "getBlock", json!({"commitment": "confirmed"})).await;
    answers.push(block["result"]["value"]["stateHash"].take());
    answers
}

#[tokio::test(flavor = "multi_thread")]
async fn own_proof_and_state_hash_depend_on_no_other_wallet() {
    assert_eq!(list_neighbor_answers(0, GUARDIAN).await, list_neighbor_answers(3, PAYEE).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn proof_of_the_catalog_omits_the_wallet_of_account_0() {
    let fixture = start_fixture(build_private_config()).await;
    fixture.confirm_empty_blocks(1);
    for (reader, has_owner) in [(OWNER, false), (0, true)] {
        let (mut socket, params) =
            (open_socket_as(&fixture, Some(reader)).await, json!({"account": 0, "commitment": "confirmed"}));
        let proof = call_method(&mut socket, "getStateProof", params).await["result"]["value"].take();
        assert_eq!((proof["catalog"].is_string(), proof["owner"].is_object()), (true, has_owner));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn another_wallet_still_resolves_a_payee_and_follows_a_transaction_whose_bytes_it_has() {
    let fixture = start_fixture(build_private_config()).await;
    let sign_transfer = |nonce| {
        let bytes = fixture.sign_transfer(OWNER, nonce, 5);
        SignedTransaction {
            id: fixture.compute_key(&bytes).id,
            envelope: build_envelope(OWNER, nonce),
            bytes,
        }
    };
    fixture.chain.confirm_block(&[fixture.sign_transfer(OWNER, 0, 6)]);
    let options = ClientOptions { trusts_node: true, ..build_options() };
    let client = Client::connect(&[&fixture.server.address], options).await.unwrap();
    client.add_access_key(&derive_key(UNRELATED_WALLET), None).unwrap();
    fixture.confirm_empty_blocks(5);
    let read_wallet = async {
        let owner = WalletId(OWNER);
        assert_eq!(client.get_verified_account(owner, AssetId(1)).await.unwrap().id, AccountId(3));
        assert_eq!(client.get_verified_keys(owner).await.unwrap().0, derive_key(OWNER).get_public_key());
        // It must not pass for a wallet without guardians.
        assert!(
            client.get_verified_wallet(owner).await.unwrap_err().to_string().contains("hides the guardians")
        );
        assert!(
            client
                .read(&mesa_api::methods::GetWallet { wallet: owner }, ReadOptions::CONFIRMED)
                .await
                .unwrap()
                .value
                .is_hidden
        );
        assert_eq!(client.find_outcome(&sign_transfer(0)).await.unwrap().value, Some(Outcome::Superseded));
        assert_eq!(client.find_outcome(&sign_transfer(1)).await.unwrap().value, None);
    };
    fixture.run_with_blocks(read_wallet).await;
}
