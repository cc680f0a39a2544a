//! The lookups of one transaction. They cover the history's indexes and the encoder of statuses.

use mesa_api::methods::{GetTransaction, GetTransactionByNonce, LookUpTransaction};
use serde_json::{Value, json};

use crate::block::AuditedBlock;
use crate::session::{Session, View};
use crate::verdict::{
    CheckResult, allow_inconclusive, compare_json, describe_difference, encode_base64, require_known,
};

fn encode_position(block: &AuditedBlock, index: u32) -> Value {
    json!({"height": block.head.height, "entryIndex": index})
}

fn encode_executed(block: &AuditedBlock, index: u32) -> Value {
    json!({"status": "executed", "height": block.head.height, "entryIndex": index})
}

/// `expected` is the final status, or `None` if the transaction has not ended. A refusal states no fact.
fn compare_status(actual: &Value, expected: Option<Value>) -> CheckResult {
    match (actual["status"].as_str(), expected) {
        (Some("refused"), _) | (Some("pending" | "unknown"), None) => Ok(()),
        (_, Some(expected)) => compare_json("the result", actual, &expected),
        (_, None) => Err(describe_difference("status", &actual["status"], "one that is not final")),
    }
}

/// Looks up the entry at `index` in every way. `view` need not include its block.
pub(crate) fn check_lookups(
    session: &mut Session,
    view: View,
    block: &AuditedBlock,
    index: u32,
) -> CheckResult {
    let (receipt, entry) =
        (require_known(block.get_receipt(index))?, require_known(block.get_transaction(index))?);
    let (id, transaction) = (hex::encode(receipt.id), &entry.transaction);
    if receipt.is_rejected() {
        // The same bytes may be executed at another position. The session refuses a record of this one.
        return session.read_value::<GetTransaction>(view, json!({"id": id})).map(drop);
    }
    let (wallet, nonce) = (transaction.sender.wallet, transaction.nonce);
    let encode_record = |height| (block.head.height <= height).then(|| encode_position(block, index)).into();
    allow_inconclusive(
        session
            .read_value::<GetTransaction>(view, json!({"id": id}))
            .and_then(|answer| compare_json("value", &answer.value, &encode_record(answer.height))),
    )?;
    if transaction.find_sequence().is_none() {
        let params = json!({"wallet": wallet, "nonce": nonce});
        allow_inconclusive(
            session
                .read_value::<GetTransactionByNonce>(view, params)
                .and_then(|answer| compare_json("value", &answer.value, &encode_record(answer.height))),
        )?;
    }
    let params = json!({"transaction": encode_base64(block.get_entry(index))});
    allow_inconclusive(session.read_value::<LookUpTransaction>(view, params).and_then(|answer| {
        compare_json("id", &answer.value["id"], &id.as_str().into())?;
        compare_status(
            &answer.value,
            (block.head.height <= answer.height).then(|| encode_executed(block, index)),
        )
    }))?;

    // This id shares the prefix that an index may use.
    let mut other_id = *receipt.id;
    other_id[31] ^= 1;
    let answer = session.read_value::<GetTransaction>(view, json!({"id": hex::encode(other_id)}))?;
    compare_json("value", &answer.value, &Value::Null)
}
