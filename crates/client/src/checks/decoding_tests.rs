//! Encodes what the client decodes again, and compares it with its source.

use mesa_api::{AccountInfo, BalanceEvent, EventInfo, OrderEvent, Receipt};
use mesa_types::receipt::{HoldCloseReason, OrderChange, ReceiptList};
use mesa_types::{Code, Event, MarketId, Side, TransactionId, WalletId};
use serde_json::{Value, json};

use crate::connection::decode_response;

/// Follows section 5 of the specification, and shares no code with the decoder.
fn encode_receipt(receipt: &Receipt) -> Vec<u8> {
    let mut bytes = receipt.id.0.to_vec();
    macro_rules! append {
        ($($field:expr),+) => {{ $(bytes.extend($field.to_le_bytes());)+ }};
    }
    macro_rules! append_change {
        ($tag:literal, $change:expr) => {{
            let BalanceEvent { account, amount, balance, .. } = $change;
            append!($tag, account.0, amount, balance)
        }};
    }
    macro_rules! append_order {
        ($tag:literal, $order:expr) => {{
            let OrderEvent { market, wallet, client_order_id, side, price, quantity } = $order;
            append!($tag, market.0, wallet.0, client_order_id, u8::from(side == Side::Sell), price, quantity)
        }};
    }
    append!(receipt.code as u16, receipt.index, receipt.events.len() as u32);
    for event in &receipt.events {
        match *event {
            EventInfo::Fee(change) => append_change!(0u8, change),
            EventInfo::Debit(change) => append_change!(1u8, change),
            EventInfo::Credit(change) => append_change!(2u8, change),
            EventInfo::WalletOpened { wallet } => append!(3u8, wallet.0),
            EventInfo::AccountOpened { account, wallet, asset } => append!(4u8, account.0, wallet.0, asset.0),
            EventInfo::AssetCreated { asset } => append!(5u8, asset.0),
            EventInfo::MarketCreated { market } => append!(6u8, market.0),
            EventInfo::OrderPlaced(order) => append_order!(7u8, order),
            EventInfo::OrderCancelled(order) => append_order!(8u8, order),
            EventInfo::Fill { maker, remaining } => {
                append_order!(9u8, maker);
                append!(remaining)
            }
            EventInfo::HoldPlaced { from, to, hold_id, amount, expiry_slot } => {
                append!(10u8, from.0, to.0, hold_id, amount, expiry_slot.0)
            }
            EventInfo::HoldClosed { from, to, hold_id, amount, reason } => {
                let reason: u8 = match reason {
                    HoldCloseReason::Captured => 0,
                    HoldCloseReason::Voided => 1,
                    HoldCloseReason::Expired => 2,
                    HoldCloseReason::Unknown => panic!("the reason is unknown"),
                };
                append!(11u8, from.0, to.0, hold_id, amount, reason)
            }
            EventInfo::SetScheduled { number, start_slot } => append!(12u8, number, start_slot.0),
            EventInfo::AccountFrozen { account, is_frozen } => append!(13u8, account.0, u8::from(is_frozen)),
            EventInfo::SeatFrozen { market, wallet, asset, is_frozen } => {
                append!(14u8, market.0, wallet.0, asset.0, u8::from(is_frozen))
            }
            EventInfo::WalletRecovered { wallet } => append!(15u8, wallet.0),
            EventInfo::OrderReduced { order, remaining } => {
                append_order!(16u8, order);
                append!(remaining)
            }
            EventInfo::OrderExpired(order) => append_order!(17u8, order),
            EventInfo::PaymentFailed { index, code } => append!(18u8, index, code as u16),
            EventInfo::InstructionStarted { index } => append!(19u8, index),
            EventInfo::HoldChanged { from, to, hold_id, amount, expiry_slot } => {
                append!(20u8, from.0, to.0, hold_id, amount, expiry_slot.0)
            }
            EventInfo::MarketStatusSet { market, is_cancel_only } => {
                append!(21u8, market.0, u8::from(is_cancel_only))
            }
            EventInfo::TimedHoldPlaced { from, to, hold_id, amount, deadline_ms } => {
                append!(22u8, from.0, to.0, hold_id, amount, deadline_ms)
            }
            EventInfo::TimedHoldChanged { from, to, hold_id, amount, deadline_ms } => {
                append!(23u8, from.0, to.0, hold_id, amount, deadline_ms)
            }
            EventInfo::AcceptanceRequested { from, to, hold_id, terms_hash } => {
                append!(24u8, from.0, to.0, hold_id);
                bytes.extend(terms_hash.0)
            }
            EventInfo::HoldRejected { from, to, hold_id, reason } => {
                append!(25u8, from.0, to.0, hold_id);
                bytes.extend(reason.as_str().bytes())
            }
            EventInfo::AcceptanceSet { wallet, requires_acceptance } => {
                append!(26u8, wallet.0, u8::from(requires_acceptance))
            }
            EventInfo::GuardiansChanged { wallet, guardian, is_added } => {
                append!(27u8, wallet.0, guardian.0, u8::from(is_added))
            }
            EventInfo::PaymentRecorded { wallet, index, payment_id, terms_hash, code } => {
                append!(28u8, wallet.0, index);
                bytes.extend([payment_id.0, terms_hash.0].concat());
                append!(code as u16)
            }
            EventInfo::PaymentRepeated { wallet, index, height, code } => {
                append!(29u8, wallet.0, index, height, code as u16)
            }
            EventInfo::PaymentLogResized { wallet, page_count, first_index, deposit } => {
                append!(30u8, wallet.0, page_count, first_index, deposit)
            }
            EventInfo::CapacitySet { number } => append!(31u8, number),
            EventInfo::RegistrarSet { wallet, is_registrar } => {
                append!(32u8, wallet.0, u8::from(is_registrar))
            }
            EventInfo::OpeningRestricted { is_opening_restricted } => {
                append!(33u8, u8::from(is_opening_restricted))
            }
            EventInfo::Unknown => panic!("the event is unknown"),
        }
    }
    bytes
}

#[test]
fn amount_is_not_rounded_and_an_added_field_is_ignored() {
    let decode_balance = |balance: Value| {
        let context = json!({ "slot": 9, "height": 6, "commitment": "confirmed" });
        let value = json!({ "id": 1, "wallet": 2, "asset": 3, "balance": balance, "held": "0", "added": 1 });
        let text = json!({ "id": 1, "result": { "context": context, "value": value } }).to_string();
        decode_response::<AccountInfo>(&text).map(|response| response.value.balance)
    };
    assert_eq!(decode_balance(json!("9007199254740993")), Ok((1 << 53) + 1));
    assert_eq!(decode_balance(json!("18446744073709551615")), Ok(u64::MAX));
    for rounded in [json!(9007199254740992.0), json!("9.007199254740993e15")] {
        assert!(decode_balance(rounded).is_err());
    }
}

#[test]
fn fill_fields_are_not_swapped() {
    let (market, wallet) = (MarketId(1), WalletId(2));
    let maker = OrderChange { market, wallet, client_order_id: 3, side: Side::Sell, price: 5, quantity: 4 };
    let mut receipts = ReceiptList::default();
    receipts.push(TransactionId([7; 32]), Code::Applied, 0, &[Event::Fill { maker, remaining: 6 }]);
    let receipt = Receipt::decode_proven(receipts.as_bytes()).unwrap();
    assert!(matches!(
        receipt.events[..],
        [EventInfo::Fill { maker: OrderEvent { quantity: 4, .. }, remaining: 6 }]
    ));
    assert_eq!(encode_receipt(&receipt), receipts.as_bytes());
}

#[test]
fn every_receipt_of_the_vectors_encodes_to_its_source() {
    for text in [
        include_str!("../../../../docs/execution-vectors.json"),
        include_str!("../../../../docs/execution-vectors-2.json"),
        include_str!("../../../../docs/execution-vectors-3.json"),
        include_str!("../../../../docs/execution-vectors-5.json"),
        include_str!("../../../../docs/execution-vectors-7.json"),
    ] {
        let vectors: Value = serde_json::from_str(text).unwrap();
        let blocks = vectors["blocks"].as_array().unwrap();
        let sources = Vec::from_iter(blocks.iter().flat_map(|block| block["receipts"].as_array().unwrap()));
        assert!(!sources.is_empty());
        for source in sources {
            let bytes = hex::decode(source.as_str().unwrap()).unwrap();
            let json = serde_json::to_string(&Receipt::decode_proven(&bytes).unwrap()).unwrap();
            assert_eq!(encode_receipt(&serde_json::from_str(&json).unwrap()), bytes);
        }
    }
}
