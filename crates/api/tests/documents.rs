//! Checks the published documents against the code. Set `UPDATE_DOCUMENTS=1` to rewrite the generated ones.

use std::path::PathBuf;

use mesa_api::encoding::Base64;
use mesa_api::{ErrorCode, build_openrpc_document};
use mesa_crypto::SigningKey;
use mesa_types::batch::Payment;
use mesa_types::payment_id::{ChainValue, PaymentRecord};
use mesa_types::temporary_sequence::TemporarySequenceId;
use mesa_types::{
    AccountId, AssetId, ChainId, Code, Envelope, Funding, Hash, Identity, Instruction, Leg, LogPosition,
    MarketId, PaymentId, Quote, Reason, Reference, SelfTrade, ShortList, Side, SigningDomain, Slot,
    TermsHash, TimeInForce, TransactionBody, WalletId, build_signed_message,
};
use serde_json::{Value, json};

fn get_document_path(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "../../docs", name].iter().collect()
}

fn assert_document_equals(name: &str, expected: &Value) {
    let path = get_document_path(name);
    if std::env::var_os("UPDATE_DOCUMENTS").is_some() {
        std::fs::write(&path, format!("{expected:#}\n")).unwrap();
    }
    let actual: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert!(actual == *expected, "docs/{name} is stale; run `UPDATE_DOCUMENTS=1 cargo test -p mesa-api`");
}

#[test]
fn openrpc_document_matches_the_types() {
    assert_document_equals("openrpc.json", &build_openrpc_document());
}

#[test]
fn openrpc_document_has_no_format_that_a_strict_validator_refuses() {
    assert!(!build_openrpc_document().to_string().contains(r#""format":"#));
}

#[test]
fn manual_lists_every_method_parameter_and_error() {
    let manual = std::fs::read_to_string(get_document_path("api.md")).unwrap();
    for method in build_openrpc_document()["methods"].as_array().unwrap() {
        for item in method["params"].as_array().unwrap().iter().chain([method]) {
            let name = item["name"].as_str().unwrap();
            assert!(
                manual.contains(&format!("`{name}`")) || manual.contains(&format!("`{name}?`")),
                "{name}"
            );
        }
    }
    for (code, description) in ErrorCode::ALL {
        assert!(manual.contains(&format!("| {} | `{code}` | {description} |", *code as i32)), "{code}");
    }
}

/// Pairs one instruction per tag with its fields under the specification's names.
fn list_instructions() -> Vec<(Instruction, Value)> {
    let (from, to, market, asset, amount) =
        (AccountId(4), AccountId(7), MarketId(5), AssetId(2), 18_446_744_073_709_551_615);
    let (leg, reverse_leg) =
        (Leg { from, to, amount: 1250 }, Leg { from: AccountId(6), to: AccountId(3), amount });
    let reference = Reference::try_from_iter("Café 42".bytes()).unwrap();
    let key = SigningKey::from_seed([9; 32]).get_public_key();
    let bid = Quote { client_order_id: 77, side: Side::Buy, price: 9950, quantity: 10 };
    let ask = Quote { client_order_id: 78, side: Side::Sell, price: 10050, quantity: 3 };
    let bid_fields = json!({ "client_order_id": "77", "side": "buy", "price": "9950", "quantity": "10" });
    let ask_fields = json!({ "client_order_id": "78", "side": "sell", "price": "10050", "quantity": "3" });
    let funding = Funding::Accounts { base_account: AccountId(5), quote_account: AccountId(3) };
    let max = amount.to_string();
    vec![
        (Instruction::Noop, json!({ "name": "noop" })),
        (
            Instruction::Transfer { leg, reference: reference.clone() },
            json!({ "name": "transfer", "from": 4, "to": 7, "amount": "1250", "reference": "Café 42" }),
        ),
        (
            Instruction::Settle {
                legs: ShortList::try_from_iter([leg, reverse_leg]).unwrap(),
                reference: Reference::default(),
            },
            json!({ "name": "settle", "legs": [{ "from": 4, "to": 7, "amount": "1250" }, { "from": 6, "to": 3, "amount": max }], "reference": "" }),
        ),
        (
            Instruction::Mint { asset, account: to, amount },
            json!({ "name": "mint", "asset": 2, "account": 7, "amount": max }),
        ),
        (
            Instruction::Burn { asset, account: from, amount: 1 },
            json!({ "name": "burn", "asset": 2, "account": 4, "amount": "1" }),
        ),
        (Instruction::OpenWallet { key }, json!({ "name": "open_wallet", "key": key })),
        (
            Instruction::OpenAccount { wallet: WalletId(2), asset },
            json!({ "name": "open_account", "wallet": 2, "asset": 2 }),
        ),
        (
            Instruction::CreateAsset {
                issuer: WalletId(2),
                decimals: 6,
                symbol: *b"GOLD\0\0\0\0\0\0\0\0\0\0\0\0",
            },
            json!({ "name": "create_asset", "issuer": 2, "decimals": 6, "symbol": "GOLD" }),
        ),
        (
            Instruction::CreateMarket {
                base_asset: asset,
                quote_asset: AssetId(0),
                tick_size: 5,
                lot_size: 100,
            },
            json!({ "name": "create_market", "base_asset": 2, "quote_asset": 0, "tick_size": "5", "lot_size": "100" }),
        ),
        (
            Instruction::Deposit { market, account: from, amount: 900 },
            json!({ "name": "deposit", "market": 5, "account": 4, "amount": "900" }),
        ),
        (
            Instruction::Withdraw { market, account: from, amount: 800 },
            json!({ "name": "withdraw", "market": 5, "account": 4, "amount": "800" }),
        ),
        (
            Instruction::PlaceOrder {
                market,
                quote: bid,
                time_in_force: TimeInForce::PostOnly,
                self_trade: SelfTrade::CancelResting,
                funding: Funding::Seat,
            },
            json!({ "name": "place_order", "market": 5, "quote": bid_fields, "time_in_force": "post_only", "self_trade": "cancel_resting", "funding": null }),
        ),
        (
            Instruction::PlaceOrder {
                market,
                quote: ask,
                time_in_force: TimeInForce::Ioc,
                self_trade: SelfTrade::CancelTaking,
                funding,
            },
            json!({
                "name": "place_order", "market": 5, "quote": ask_fields, "time_in_force": "ioc", "self_trade": "cancel_taking",
                "funding": { "base_account": 5, "quote_account": 3 },
            }),
        ),
        (
            Instruction::CancelOrder { market, client_order_id: 77 },
            json!({ "name": "cancel_order", "market": 5, "client_order_id": "77" }),
        ),
        (
            Instruction::ReplaceQuotes { market, quotes: ShortList::try_from_iter([bid, ask]).unwrap() },
            json!({ "name": "replace_quotes", "market": 5, "quotes": [bid_fields, ask_fields] }),
        ),
        (
            Instruction::ScheduleCancel { market, cancel_at_slot: Slot(600) },
            json!({ "name": "schedule_cancel", "market": 5, "cancel_at_slot": 600 }),
        ),
        (
            Instruction::PlaceHold { leg, expiry_slot: Slot(700), reference: reference.clone() },
            json!({ "name": "place_hold", "from": 4, "to": 7, "amount": "1250", "expiry_slot": 700, "reference": "Café 42" }),
        ),
        (
            Instruction::CaptureHold { from: to, to: from, hold_id: 8, amount: 5 },
            json!({ "name": "capture_hold", "from": 7, "to": 4, "hold_id": 8, "amount": "5" }),
        ),
        (
            Instruction::VoidHold { from: to, to: from, hold_id: 8 },
            json!({ "name": "void_hold", "from": 7, "to": 4, "hold_id": 8 }),
        ),
        (Instruction::RotateKey { key }, json!({ "name": "rotate_key", "key": key })),
        (Instruction::SetTradeKey { key }, json!({ "name": "set_trade_key", "key": key })),
        (
            Instruction::CaptureHoldWithReference {
                from: to,
                to: from,
                hold_id: 8,
                amount: 5,
                reference: reference.clone(),
            },
            json!({ "name": "capture_hold_with_reference", "from": 7, "to": 4, "hold_id": 8, "amount": "5", "reference": "Café 42" }),
        ),
        (
            Instruction::CreateFreezableAsset {
                issuer: WalletId(2),
                decimals: 2,
                symbol: *b"CHF\0\0\0\0\0\0\0\0\0\0\0\0\0",
            },
            json!({ "name": "create_freezable_asset", "issuer": 2, "decimals": 2, "symbol": "CHF" }),
        ),
        (
            Instruction::FreezeAccount { asset, account: to, is_frozen: true },
            json!({ "name": "freeze_account", "asset": 2, "account": 7, "is_frozen": true }),
        ),
        (
            Instruction::FreezeSeat { asset, market, wallet: WalletId(3), is_frozen: false },
            json!({ "name": "freeze_seat", "asset": 2, "market": 5, "wallet": 3, "is_frozen": false }),
        ),
        (
            Instruction::SetGuardians {
                guardians: ShortList::try_from_iter([4, 2, 3].map(WalletId)).unwrap(),
                threshold: 2,
                requires_approval: true,
            },
            json!({ "name": "set_guardians", "guardians": [4, 2, 3], "threshold": 2, "requires_approval": true }),
        ),
        (
            Instruction::RecoverWallet { wallet: WalletId(3), key },
            json!({ "name": "recover_wallet", "wallet": 3, "key": key }),
        ),
        (
            Instruction::ReduceOrder { market, client_order_id: 77, quantity: 4 },
            json!({ "name": "reduce_order", "market": 5, "client_order_id": "77", "quantity": "4" }),
        ),
        (
            Instruction::PlaceExpiringOrder {
                market,
                quote: bid,
                time_in_force: TimeInForce::PostOnly,
                self_trade: SelfTrade::CancelTaking,
                expiry_slot: Slot(800),
            },
            json!({ "name": "place_expiring_order", "market": 5, "quote": bid_fields, "time_in_force": "post_only", "self_trade": "cancel_taking", "expiry_slot": 800 }),
        ),
        (Instruction::GrantTradeKey { key }, json!({ "name": "grant_trade_key", "key": key })),
        (Instruction::RevokeTradeKey { key }, json!({ "name": "revoke_trade_key", "key": key })),
        (
            Instruction::FreezeWallet { asset, account: to, is_frozen: true },
            json!({ "name": "freeze_wallet", "asset": 2, "account": 7, "is_frozen": true }),
        ),
        (
            Instruction::TransferBatch {
                from,
                payments: ShortList::try_from_iter([
                    Payment { to, amount: 1250, reference: reference.clone() },
                    Payment { to: AccountId(9), amount, reference: Reference::default() },
                ])
                .unwrap(),
            },
            json!({ "name": "transfer_batch", "from": 4, "payments": [{ "to": 7, "amount": "1250", "reference": "Café 42" }, { "to": 9, "amount": max, "reference": "" }] }),
        ),
        (
            Instruction::build_atomic_batch([
                Instruction::CancelOrder { market, client_order_id: 77 },
                Instruction::Transfer { leg, reference: reference.clone() },
            ])
            .unwrap(),
            json!({ "name": "atomic_batch", "parts": [
                { "name": "cancel_order", "market": 5, "client_order_id": "77" },
                { "name": "transfer", "from": 4, "to": 7, "amount": "1250", "reference": "Café 42" },
            ] }),
        ),
        (
            Instruction::ExtendHold { from, to, hold_id: 8, added_amount: 5, expiry_slot: Slot(700) },
            json!({ "name": "extend_hold", "from": 4, "to": 7, "hold_id": 8, "added_amount": "5", "expiry_slot": 700 }),
        ),
        (
            Instruction::CaptureHoldPart { from: to, to: from, hold_id: 8, amount: 5, reference },
            json!({ "name": "capture_hold_part", "from": 7, "to": 4, "hold_id": 8, "amount": "5", "reference": "Café 42" }),
        ),
        (
            Instruction::SetMarketStatus { market, is_cancel_only: true },
            json!({ "name": "set_market_status", "market": 5, "is_cancel_only": true }),
        ),
    ]
}

/// Like [`list_instructions`] for rules version 7, each with its number of payment ids. The last one is a return.
fn list_extended_instructions() -> Vec<(Instruction, u8, Value)> {
    use Instruction::*;
    let (from, to, market, deadline_ms, hold_id) =
        (AccountId(4), AccountId(7), MarketId(5), 1_800_000_060_000, (1 << 51) + 9);
    let (leg, account, terms_hash) = (Leg { from, to, amount: 1250 }, AccountId(3), TermsHash([8; 20]));
    let (reference, reason) =
        (Reference::try_from_iter("Café 42".bytes()).unwrap(), Reason::from_bytes(b"AC04").unwrap());
    let earlier = list_instructions();
    let find_earlier = |name: &str, id_count| {
        let (instruction, fields) =
            earlier.iter().find(|(_, fields)| fields["name"] == name).unwrap().clone();
        (instruction, id_count, fields)
    };
    let quote = Quote { client_order_id: 77, side: Side::Buy, price: 9950, quantity: 10 };
    vec![
        find_earlier("transfer", 1),
        find_earlier("transfer_batch", 2),
        (
            PlaceTimedHold { leg, deadline_ms, reference: reference.clone() },
            1,
            json!({ "name": "place_timed_hold", "from": 4, "to": 7, "amount": "1250", "deadline_ms": deadline_ms, "reference": "Café 42" }),
        ),
        (
            ExtendTimedHold { from, to, hold_id, added_amount: 5, deadline_ms },
            0,
            json!({ "name": "extend_timed_hold", "from": 4, "to": 7, "hold_id": hold_id, "added_amount": "5", "deadline_ms": deadline_ms }),
        ),
        (
            PlaceTimedOrder {
                market,
                quote,
                time_in_force: TimeInForce::PostOnly,
                self_trade: SelfTrade::CancelTaking,
                deadline_ms,
            },
            0,
            json!({
                "name": "place_timed_order", "market": 5, "time_in_force": "post_only", "self_trade": "cancel_taking", "deadline_ms": deadline_ms,
                "quote": { "client_order_id": "77", "side": "buy", "price": "9950", "quantity": "10" },
            }),
        ),
        (
            ScheduleTimedCancel { market, deadline_ms },
            0,
            json!({ "name": "schedule_timed_cancel", "market": 5, "deadline_ms": deadline_ms }),
        ),
        (
            RequestAcceptance { leg, deadline_ms, reference: reference.clone() },
            1,
            json!({ "name": "request_acceptance", "from": 4, "to": 7, "amount": "1250", "deadline_ms": deadline_ms, "reference": "Café 42" }),
        ),
        (
            AcceptHold { from, to, hold_id, terms_hash, reference },
            0,
            json!({ "name": "accept_hold", "from": 4, "to": 7, "hold_id": hold_id, "terms_hash": terms_hash, "reference": "Café 42" }),
        ),
        (
            RejectHold { from, to, hold_id, terms_hash, reason },
            0,
            json!({ "name": "reject_hold", "from": 4, "to": 7, "hold_id": hold_id, "terms_hash": terms_hash, "reason": reason }),
        ),
        (
            SetAcceptance { requires_acceptance: true },
            0,
            json!({ "name": "set_acceptance", "requires_acceptance": true }),
        ),
        (
            ReservePaymentLog { account, page_count: 64, max_step: 64, max_deposit: 128 },
            0,
            json!({ "name": "reserve_payment_log", "account": 3, "page_count": 64, "max_step": 64, "max_deposit": "128" }),
        ),
        (
            ReleasePaymentLog { account, page_count: 2, max_step: 62 },
            0,
            json!({ "name": "release_payment_log", "account": 3, "page_count": 2, "max_step": 62 }),
        ),
        (CancelPayments, 2, json!({ "name": "cancel_payments" })),
        (
            ImportPayments { terms_hashes: ShortList::try_from_iter([terms_hash]).unwrap() },
            1,
            json!({ "name": "import_payments", "terms_hashes": [terms_hash] }),
        ),
        (
            SetRegistrar { wallet: WalletId(2), is_registrar: true },
            0,
            json!({ "name": "set_registrar", "wallet": 2, "is_registrar": true }),
        ),
        (
            RestrictOpening { is_opening_restricted: true },
            0,
            json!({ "name": "restrict_opening", "is_opening_restricted": true }),
        ),
        find_earlier("transfer", 1),
    ]
}

/// Returns transactions of version 5 with their required fee at a `min_fee` of 1, and one step of a payment log.
fn build_extended_vectors(chain_id: &ChainId, key: &SigningKey) -> (Vec<Value>, Value) {
    let (deadline_ms, position) =
        (1_800_000_030_000, LogPosition { index: 9, chain_value: ChainValue([6; 20]) });
    let (instructions, mut records) = (list_extended_instructions(), Vec::new());
    let return_index = instructions.len() - 1;
    let vectors = instructions.into_iter().enumerate().map(|(index, (instruction, id_count, fields))| {
        let sequence = (id_count > 0).then_some(TemporarySequenceId { number: 12_345, deadline_ms });
        let envelope = Envelope { wallet: WalletId(1), nonce: index as u64, expiry: Slot(0).into(), fee: 0, fee_account: AccountId(3) };
        let mut body = TransactionBody::new(envelope, ShortList::default(), instruction);
        let (original_wallet, original_id, reason) = (WalletId(2), PaymentId([5; 20]), Reason::from_bytes(b"AC04").unwrap());
        let extension = body.set_deadline(deadline_ms);
        extension.sequence = sequence;
        extension.identity = match id_count {
            0 => Identity::None,
            _ if index == return_index => Identity::Return { position, original_wallet, original_id, reason },
            _ => Identity::new(position, (1..=id_count).map(|byte| PaymentId([byte; 20]))).unwrap(),
        };
        body.envelope.fee = body.compute_required_fee(7, 1);
        let (id, bytes) = body.encode_signed(chain_id, |_, id| key.authorize_transaction(id));
        let (payment_ids, terms_hashes) = (Vec::from_iter(body.get_identity().iter_ids()), body.list_terms_hashes());
        records.extend((index == 0).then(|| PaymentRecord::new(payment_ids[0], terms_hashes[0], Code::Applied, &id, deadline_ms - 1, 77)));
        json!({
            "wallet": 1, "nonce": index, "deadline_ms": deadline_ms, "fee": body.envelope.fee.to_string(), "fee_account": 3, "salt": 0,
            "sequence": sequence.map(|id| json!({ "number": id.number, "deadline_ms": id.deadline_ms, "name": id.compute_name(&key.get_public_key()) })),
            "position": (id_count > 0).then(|| json!({ "index": position.index, "chain_value": position.chain_value })),
            "return": (index == return_index).then(|| json!({ "original_wallet": original_wallet, "original_id": original_id, "reason": reason })),
            "payment_ids": payment_ids, "terms_hashes": terms_hashes, "instruction": fields,
            "body": hex::encode(body.encode()), "id": id, "transaction": Base64(bytes.into()),
        })
    });
    let vectors = vectors.collect();
    let step = json!({
        "chain_value": position.chain_value, "record": hex::encode(bytemuck::bytes_of(&records[0])),
        "next_chain_value": position.chain_value.compute_next(&records[0]),
    });
    (vectors, step)
}

#[test]
fn signing_vectors_match_the_encoder() {
    let chain_id = ChainId(Hash::digest(&[b"mesa test vectors"]).0);
    let derive_key = |wallet: WalletId| SigningKey::from_seed([wallet.0 as u8; 32]);
    let vectors = (0..).zip(list_instructions()).map(|(nonce, (instruction, fields))| {
        let envelope = Envelope { wallet: WalletId(1), nonce, expiry: Slot(1500).into(), fee: 1, fee_account: AccountId(3) };
        let cosigners = matches!(instruction, Instruction::Settle { .. }).then_some(WalletId(2));
        let mut body = TransactionBody::new(envelope, ShortList::try_from_iter(cosigners).unwrap(), instruction);
        let client_fields = mesa_types::transaction::ClientFields { salt: 70_000, reserved_nonce_count: 0 };
        body.client_fields = (body.get_min_rules_version() >= 5).then_some(client_fields);
        if matches!(body.instruction, Instruction::RecoverWallet { .. } | Instruction::RevokeTradeKey { .. }) {
            body.envelope.fee_account = AccountId(6);
            body.add_sponsor(WalletId(2)).unwrap();
        }
        let (id, bytes) = body.encode_signed(&chain_id, |signer, id| derive_key(signer).authorize_transaction(id));
        json!({
            "wallet": 1, "nonce": nonce, "expiry_slot": 1500, "fee": "1", "fee_account": body.envelope.fee_account,
            "cosigners": body.cosigners.to_vec(), "is_sponsored": body.is_sponsored,
            "salt": body.client_fields.map(|fields| fields.salt),
            "instruction": fields,
            "body": hex::encode(body.encode()),
            "id": id,
            "signed_message": hex::encode(build_signed_message(SigningDomain::Transaction, &id.0)),
            "transaction": Base64(bytes.into()),
        })
    });
    let keys = [1, 2].map(WalletId).map(|wallet| {
        json!({ "wallet": wallet, "seed": hex::encode(derive_key(wallet).get_seed()), "public_key": derive_key(wallet).get_public_key() })
    });
    let (extended_vectors, payment_log_step) = build_extended_vectors(&chain_id, &derive_key(WalletId(1)));
    let document = json!({
    "description": "Each body declares the required resources once, in the specification's order, without the implicit ones. \
                           transaction is base64; other bytes are hexadecimal.",
           "chain_id": chain_id,
           "keys": keys,
           "vectors": vectors.collect::<Vec<_>>(),
           "version_5_vectors": extended_vectors,
           "payment_log_step": payment_log_step,
       });
    assert_document_equals("test-vectors.json", &document);
}
