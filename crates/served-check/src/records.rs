//! The JSON of a record, in a form that is compared without building a tree of values.

use std::fmt::Display;

use base64::display::Base64Display;
use base64::prelude::BASE64_STANDARD;
use mesa_auditor::transaction::TransactionView;
use mesa_auditor::{Event, OrderEvent, Posting, Receipt, get_code_name};
use serde::{Serialize, Serializer};
use serde_json::{Value, json};

use crate::block::Position;
use crate::expected::{encode_event, encode_side};
use crate::tokens::has_same_tokens;
use crate::verdict::{CheckResult, compare_json};

/// A value whose JSON is its text in a string.
pub(crate) struct Text<T>(pub T);

impl<T: Display> Serialize for Text<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

/// Has the result of [`compare_json`], and is several times as fast if both values have the same JSON text.
pub(crate) fn compare_serialized(
    path: &str,
    actual: &impl Serialize,
    expected: &impl Serialize,
) -> CheckResult {
    match has_same_tokens(actual, expected) {
        true => Ok(()),
        false => compare_json(path, &json!(actual), &json!(expected)),
    }
}

/// Returns the name and the fields of `event` if it changes a balance.
pub(crate) fn get_posting(event: Event) -> Option<(&'static str, Posting)> {
    match event {
        Event::Fee(posting) => Some(("fee", posting)),
        Event::Debit(posting) => Some(("debit", posting)),
        Event::Credit(posting) => Some(("credit", posting)),
        _ => None,
    }
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct ExpectedOrder {
    market: u32,
    wallet: u32,
    client_order_id: Text<u64>,
    side: &'static str,
    price: Text<u64>,
    quantity: Text<u64>,
}

impl From<OrderEvent> for ExpectedOrder {
    fn from(order: OrderEvent) -> Self {
        Self {
            market: order.market,
            wallet: order.wallet,
            client_order_id: Text(order.client_order_id),
            side: encode_side(order.side),
            price: Text(order.price),
            quantity: Text(order.quantity),
        }
    }
}

#[derive(Serialize)]
#[serde(untagged)]
pub(crate) enum ExpectedEvent {
    Posting {
        r#type: &'static str,
        account: u32,
        amount: Text<u64>,
        balance: Text<u64>,
    },
    Order {
        r#type: &'static str,
        #[serde(flatten)]
        order: ExpectedOrder,
    },
    Fill {
        r#type: &'static str,
        maker: ExpectedOrder,
        remaining: Text<u64>,
    },
    Reduction {
        r#type: &'static str,
        order: ExpectedOrder,
        remaining: Text<u64>,
    },
    #[serde(rename_all = "camelCase")]
    Recorded {
        r#type: &'static str,
        wallet: u32,
        index: u64,
        payment_id: String,
        terms_hash: String,
        code: Option<&'static str>,
    },
    /// Its fields are not in the server's order, so a record that has one takes the slow comparison.
    Other(Value),
}

impl From<Event> for ExpectedEvent {
    fn from(event: Event) -> Self {
        if let Some((name, Posting { account, amount, balance })) = get_posting(event) {
            return Self::Posting { r#type: name, account, amount: Text(amount), balance: Text(balance) };
        }
        match event {
            Event::OrderPlaced(order) => Self::Order { r#type: "order_placed", order: order.into() },
            Event::OrderCancelled(order) => Self::Order { r#type: "order_cancelled", order: order.into() },
            Event::OrderExpired(order) => Self::Order { r#type: "order_expired", order: order.into() },
            Event::Fill { order, remaining } => {
                Self::Fill { r#type: "fill", maker: order.into(), remaining: Text(remaining) }
            }
            Event::OrderReduced { order, remaining } => {
                Self::Reduction { r#type: "order_reduced", order: order.into(), remaining: Text(remaining) }
            }
            Event::PaymentRecorded { wallet, index, payment_id, terms_hash, code } => Self::Recorded {
                r#type: "payment_recorded",
                wallet,
                index,
                payment_id: hex::encode(payment_id),
                terms_hash: hex::encode(terms_hash),
                code: get_code_name(code),
            },
            _ => Self::Other(encode_event(event)),
        }
    }
}

#[derive(Serialize)]
struct ExpectedReceipt {
    id: Text<blake3::Hash>,
    code: Option<&'static str>,
    index: u16,
    events: Vec<ExpectedEvent>,
}

/// Its fields are in the server's order.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct ExpectedRecord<'a> {
    slot: u64,
    height: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    timestamp_ms: Option<u64>,
    entry_index: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    commitment: Option<mesa_api::Commitment>,
    wallet: Option<u32>,
    nonce: Option<u64>,
    /// `Some(None)` requires that it is null or absent, as in `sponsor`.
    #[serde(skip_serializing_if = "Option::is_none")]
    sequence: Option<Option<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    sponsor: Option<Option<u32>>,
    reference: String,
    transaction: Text<Base64Display<'a, 'static, base64::engine::GeneralPurpose>>,
    receipt: ExpectedReceipt,
}

impl<'a> ExpectedRecord<'a> {
    /// Returns the record of a receipt, without its time and commitment.
    pub fn new(slot: u64, (height, entry_index): Position, entry: &'a [u8], receipt: &Receipt) -> Self {
        let view = TransactionView::decode(entry);
        let transaction = view.as_ref().map(|view| &view.transaction);
        let sponsored = transaction.filter(|transaction| transaction.is_sponsored);
        Self {
            slot,
            height,
            timestamp_ms: None,
            entry_index,
            commitment: None,
            wallet: transaction.map(|transaction| transaction.sender.wallet),
            nonce: transaction.map(|transaction| transaction.nonce),
            sequence: Some(
                transaction.and_then(|transaction| Some(hex::encode(transaction.find_sequence()?.name))),
            ),
            sponsor: Some(sponsored.map(|transaction| transaction.cosigners[0].wallet)),
            reference: String::from_utf8_lossy(view.as_ref().map_or(&[], |view| view.reference)).into(),
            transaction: Text(Base64Display::new(entry, &BASE64_STANDARD)),
            receipt: ExpectedReceipt {
                id: Text((*receipt.id).into()),
                code: get_code_name(receipt.code),
                index: receipt.index,
                events: receipt.iter_events().map(ExpectedEvent::from).collect(),
            },
        }
    }

    /// Compares the JSON of `actual` with this record's.
    pub fn compare_record(mut self, actual: &mesa_api::TransactionRecord) -> CheckResult {
        (self.timestamp_ms, self.commitment) = (Some(actual.timestamp_ms), Some(actual.commitment));
        let (sequence, sponsor) = (self.sequence.clone(), self.sponsor);
        (self.sequence, self.sponsor) =
            (self.sequence.filter(Option::is_some), sponsor.filter(Option::is_some));
        match has_same_tokens(actual, &self) {
            true => Ok(()),
            false => compare_json("record", &json!(actual), &json!(Self { sequence, sponsor, ..self })),
        }
    }
}
