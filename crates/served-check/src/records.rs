//! The JSON of a record, in a form that is compared without building a tree of values.

use std::cell::RefCell;
use std::fmt::Display;

use base64::display::Base64Display;
use base64::prelude::BASE64_STANDARD;
use mesa_auditor::transaction::TransactionView;
use mesa_auditor::{Event, Posting, Receipt, get_code_name};
use serde::{Serialize, Serializer};
use serde_json::{Value, json};

use crate::block::Position;
use crate::expected::encode_event;
use crate::verdict::{CheckResult, compare_json};

/// The capacity that a thread keeps of each comparison buffer.
const RETAINED_BUFFER_BYTES: usize = 64 << 10;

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
    match has_same_text(actual, expected) {
        true => Ok(()),
        false => compare_json(path, &json!(actual), &json!(expected)),
    }
}

fn has_same_text(actual: &impl Serialize, expected: &impl Serialize) -> bool {
    thread_local! {
        static BUFFERS: RefCell<[Vec<u8>; 2]> = RefCell::default();
    }
    BUFFERS.with_borrow_mut(|buffers| {
        let is_equal = serde_json::to_writer(&mut buffers[0], actual).is_ok()
            && serde_json::to_writer(&mut buffers[1], expected).is_ok()
            && buffers[0] == buffers[1];
        for buffer in buffers {
            buffer.clear();
            buffer.shrink_to(RETAINED_BUFFER_BYTES);
        }
        is_equal
    })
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
#[serde(untagged)]
pub(crate) enum ExpectedEvent {
    Posting { r#type: &'static str, account: u32, amount: Text<u64>, balance: Text<u64> },
    Other(Value),
}

impl From<Event> for ExpectedEvent {
    fn from(event: Event) -> Self {
        match get_posting(event) {
            Some((name, Posting { account, amount, balance })) => {
                Self::Posting { r#type: name, account, amount: Text(amount), balance: Text(balance) }
            }
            None => Self::Other(encode_event(event)),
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
    /// `Some(None)` requires that it is null or absent.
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
        let sponsor = self.sponsor;
        self.sponsor = sponsor.filter(Option::is_some);
        match has_same_text(actual, &self) {
            true => Ok(()),
            false => compare_json("record", &json!(actual), &json!(Self { sponsor, ..self })),
        }
    }
}
