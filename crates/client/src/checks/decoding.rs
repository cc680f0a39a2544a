//! Encodes decoded values again and compares them with their source.

use mesa_api::{BalanceEvent, EventInfo, OrderEvent, Receipt};
use mesa_types::Side;
use mesa_types::receipt::HoldCloseReason;
use serde_json::Value;

use super::require;
use crate::ClientError;

/// Checks that `decoded` has the values of the JSON text `source`. Fields that only one of them has are skipped,
/// because the server may have another version.
pub(crate) fn check_json_decoding(source: &str, decoded: &impl serde::Serialize) -> Result<(), ClientError> {
    let encoded = serde_json::to_string(decoded)?;
    if encoded == source {
        return Ok(());
    }
    compare_values("result", &serde_json::from_str(&encoded)?, &serde_json::from_str(source)?)
}

fn compare_values(name: &str, decoded: &Value, source: &Value) -> Result<(), ClientError> {
    match (decoded, source) {
        (Value::Object(decoded), Value::Object(source)) => decoded.iter().try_for_each(|(name, value)| {
            source.get(name).map_or(Ok(()), |source| compare_values(name, value, source))
        }),
        (Value::Array(decoded), Value::Array(source)) if decoded.len() == source.len() => {
            decoded.iter().zip(source).try_for_each(|(decoded, source)| compare_values(name, decoded, source))
        }
        _ => {
            require!(decoded == source, "{name} is decoded as {decoded}, expected {source}");
            Ok(())
        }
    }
}

/// Checks that `receipt` encodes to `source`. The encoder follows section 5 of the specification and shares no
/// code with the decoder.
pub(crate) fn check_receipt_decoding(source: &[u8], receipt: &Receipt) -> Result<(), ClientError> {
    let mut bytes = receipt.id.0.to_vec();
    macro_rules! append {
        ($($field:expr),+) => {{ $(bytes.extend($field.to_le_bytes());)+ }};
    }
    macro_rules! append_change {
        ($tag:literal, $change:expr) => {{
            let BalanceEvent { account, amount, balance } = $change;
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
        }
    }
    require!(
        bytes == source,
        "the decoded receipt of transaction {} differs from its proven bytes",
        receipt.id
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use mesa_types::receipt::{OrderChange, ReceiptList};
    use mesa_types::{Code, Event, MarketId, TransactionId, WalletId};
    use serde_json::json;

    use super::*;

    #[test]
    fn rounded_amount_is_detected_and_an_added_field_is_not() {
        let source = r#"{"value":[{"balance":"9007199254740993","added":1}]}"#;
        check_json_decoding(source, &json!({ "value": [{ "balance": "9007199254740993" }] })).unwrap();
        assert!(
            check_json_decoding(source, &json!({ "value": [{ "balance": "9007199254740992" }] })).is_err()
        );
        assert!(check_json_decoding(source, &json!({ "value": [] })).is_err());
    }

    #[test]
    fn swapped_fill_fields_are_detected() {
        let encode_fill = |quantity, remaining| {
            let maker = OrderChange {
                market: MarketId(1),
                wallet: WalletId(2),
                client_order_id: 3,
                side: Side::Sell,
                price: 5,
                quantity,
            };
            let mut receipts = ReceiptList::default();
            receipts.push(TransactionId([7; 32]), Code::Applied, 0, &[Event::Fill { maker, remaining }]);
            receipts
        };
        let (source, swapped) = (encode_fill(4, 6), encode_fill(6, 4));
        check_receipt_decoding(source.as_bytes(), &source.get(0).unwrap().into()).unwrap();
        assert!(check_receipt_decoding(source.as_bytes(), &swapped.get(0).unwrap().into()).is_err());
    }
}
