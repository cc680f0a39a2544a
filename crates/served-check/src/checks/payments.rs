//! The lookups of a payment id and of its record. They cover the history's indexes.

use mesa_api::methods::{GetPaymentRecords, GetPayments};
use mesa_auditor::Event;
use mesa_auditor::records::PAYMENT_CANCELLED;
use rand::seq::IteratorRandom;
use serde_json::json;

use crate::block::AuditedBlock;
use crate::session::{Session, View};
use crate::verdict::{
    CheckResult, allow_inconclusive, compare_json, ensure_correct, read_base64, require_known,
};

/// Looks up one of the records that the receipt at `entry_index` has appended. `view` includes its block.
pub(crate) fn check_payment(
    session: &mut Session,
    view: View,
    block: &AuditedBlock,
    entry_index: u32,
) -> CheckResult {
    let receipt = require_known(block.get_receipt(entry_index))?;
    let events = receipt.iter_events().filter(|event| matches!(event, Event::PaymentRecorded { .. }));
    let Some(Event::PaymentRecorded { wallet, index, payment_id, terms_hash, code }) =
        events.choose(&mut rand::rng())
    else {
        return Ok(());
    };
    let (height, time_ms) = (block.head.height, block.header.timestamp_ms);

    let params = json!({"wallet": wallet, "firstIndex": index, "limit": 1});
    allow_inconclusive(session.read_value::<GetPaymentRecords>(view, params).and_then(|answer| {
        let fields: [&[u8]; _] = [
            &payment_id,
            &terms_hash,
            &receipt.id[..8],
            &time_ms.to_le_bytes(),
            &height.to_le_bytes()[..6],
            &code.to_le_bytes(),
        ];
        let actual = hex::encode(read_base64(&answer.value, "records")?);
        compare_json("records", &actual.into(), &hex::encode(fields.concat()).into())
    }))?;

    let params = json!({"wallet": wallet, "paymentIds": [hex::encode(payment_id)]});
    let payment = session.read_value::<GetPayments>(view, params)?.value[0].take();
    ensure_correct!(
        payment["status"] != "not_found",
        "the status is not_found, expected that of record {index}"
    );
    // The id may have another record, and the node may have pruned this one.
    require_known((payment["record"]["index"] == index).then_some(()))?;
    let expected = json!({"code": mesa_auditor::get_code_name(code), "termsHash": hex::encode(terms_hash),
        "height": height, "timestampMs": time_ms});
    compare_json("record", &payment["record"], &expected)?;
    let statuses: &[&str] = match code {
        0 => &["pending", "settled", "rejected", "expired", "returned", "history_unavailable"],
        PAYMENT_CANCELLED => &["cancelled"],
        _ => &["failed"],
    };
    ensure_correct!(
        statuses.iter().any(|status| payment["status"] == *status) && payment["position"].is_null(),
        "the payment is {payment}, expected no position and a status in {statuses:?}"
    );
    Ok(())
}
