//! The lookups and statuses of one transaction, and its outcome when it is submitted again.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use mesa_api::methods::{
    GetTransaction, GetTransactionByNonce, GetTransactionStatuses, LookUpTransaction, StreamTransactions,
    Submit, SubmitAndWait,
};
use rand::Rng;
use rand::seq::IteratorRandom;
use serde_json::{Value, json};

use crate::block::AuditedBlock;
use crate::session::{Answer, Session, View};
use crate::verdict::{
    CheckResult, Failure, allow_inconclusive, compare_json, describe_difference, encode_base64,
    ensure_correct, read_list, read_number, require_known,
};

/// No wallet reaches this nonce, and no chain this slot.
const UNREACHED_NUMBER: u64 = 1 << 52;
const MALFORMED_TRANSACTION: &str = "AA==";
const RANDOM_STATUS_COUNT: usize = 8;
const WAIT_TIMEOUT_MS: u64 = 1000;
/// How long, and how often, the live check looks for a block between its execution and its confirmation.
const UNCONFIRMED_SEARCH_TIMEOUT: Duration = Duration::from_millis(40);
const UNCONFIRMED_POLL_INTERVAL: Duration = Duration::from_millis(1);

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
    let params = json!({"wallet": wallet, "nonce": nonce});
    allow_inconclusive(
        session
            .read_value::<GetTransactionByNonce>(view, params)
            .and_then(|answer| compare_json("value", &answer.value, &encode_record(answer.height))),
    )?;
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
    let other_id = hex::encode(other_id);
    let tip_slot = session.window.get_tip().map_or(0, |tip| tip.head.slot);
    let expiry_slots = [block.head.slot, tip_slot, tip_slot + 1, tip_slot + 2, UNREACHED_NUMBER];
    let encode_key = |id: &str, nonce: u64, slot: u64| json!({"id": id, "wallet": wallet, "nonce": nonce, "expirySlot": slot});
    let mut keys = vec![
        encode_key(&id, nonce, transaction.expiry_slot),
        encode_key(&other_id, nonce, transaction.expiry_slot),
    ];
    keys.push(encode_key(&other_id, nonce + 1, UNREACHED_NUMBER));
    keys.extend(expiry_slots.map(|slot| encode_key(&other_id, UNREACHED_NUMBER, slot)));
    let compare_key_status = |session: &Session, answer: &Answer, key_index: usize, actual: &Value| {
        let (is_included, superseded) = (block.head.height <= answer.height, json!({"status": "superseded"}));
        let expected = match key_index {
            0 => is_included.then(|| encode_executed(block, index)),
            1 => is_included.then_some(superseded),
            2 => {
                let sender = require_known(session.window.find_wallet(wallet, answer.height).flatten())?;
                (sender.nonce > nonce + 1).then_some(superseded)
            }
            _ => (expiry_slots[key_index - 3] <= answer.slot).then(|| json!({"status": "expired"})),
        };
        compare_status(actual, expected)
    };
    let answer = session.read_value::<GetTransactionStatuses>(view, json!({"transactions": keys}))?;
    for key_index in 0..keys.len() {
        allow_inconclusive(compare_key_status(session, &answer, key_index, &answer.value[key_index]))?;
    }
    // A lookup takes one key. The last one has not ended.
    for key_index in [rand::random_range(0..keys.len() - 1), keys.len() - 1] {
        let answer = session.read_value::<LookUpTransaction>(view, json!({"key": keys[key_index]}))?;
        compare_json("id", &answer.value["id"], &keys[key_index]["id"])?;
        allow_inconclusive(compare_key_status(session, &answer, key_index, &answer.value))?;
    }
    let answer = session.read_value::<GetTransaction>(view, json!({"id": other_id}))?;
    compare_json("value", &answer.value, &Value::Null)
}

/// Asks for the statuses of random entries of `block`, which `view` includes, in one call.
pub(crate) fn check_random_statuses(session: &mut Session, view: View, block: &AuditedBlock) -> CheckResult {
    let (mut keys, mut expected) = (Vec::new(), Vec::new());
    for index in (0..block.count_receipts()).choose_multiple(&mut rand::rng(), RANDOM_STATUS_COUNT) {
        if let Some(receipt) = block.get_receipt(index).filter(|receipt| !receipt.is_rejected())
            && let Some(view) = block.get_transaction(index)
        {
            let transaction = view.transaction;
            keys.push(json!({"id": hex::encode(receipt.id), "wallet": transaction.sender.wallet,
                "nonce": transaction.nonce, "expirySlot": transaction.expiry_slot}));
            expected.push(encode_executed(block, index));
        }
    }
    require_known(keys.first())?;
    let answer = session.read_value::<GetTransactionStatuses>(view, json!({"transactions": keys}))?;
    expected
        .into_iter()
        .enumerate()
        .try_for_each(|(index, status)| compare_status(&answer.value[index], Some(status)))
}

/// Returns a batch of the entry at `index`, two other executed entries and a malformed one, which is `None`.
fn draw_batch(block: &AuditedBlock, index: u32) -> Vec<Option<u32>> {
    let is_executed = |index: &u32| block.get_receipt(*index).is_some_and(|receipt| !receipt.is_rejected());
    let random = &mut rand::rng();
    let entry_count = block.count_receipts().saturating_sub(1);
    let others = (0..entry_count).choose_multiple(random, 2).into_iter().filter(|other| *other != index);
    let mut batch = Vec::from_iter(
        others.chain([index]).filter(|index| *index < entry_count).filter(is_executed).map(Some),
    );
    if !batch.is_empty() {
        batch.insert(random.random_range(0..batch.len()), None);
    }
    batch
}

fn encode_batch(block: &AuditedBlock, batch: &[Option<u32>]) -> Value {
    batch
        .iter()
        .map(|index| {
            index.map_or(MALFORMED_TRANSACTION.into(), |index| encode_base64(block.get_entry(index)))
        })
        .collect()
}

/// Submits the entry at `index` again. `view` includes its block, so each method must report the original outcome.
pub(crate) fn check_resubmission(
    session: &mut Session,
    view: View,
    block: &AuditedBlock,
    index: u32,
) -> CheckResult {
    let batch = draw_batch(block, index);
    require_known(batch.first())?;
    allow_inconclusive(check_stream(session, block, &batch))?;
    check_submission(session, rand::random::<bool>().then_some(view), block, &batch)
}

/// Submits transactions whose block is executed but not yet confirmed, so that the server has to await their outcomes.
pub(crate) fn check_awaited_outcomes(session: &mut Session) -> CheckResult {
    let deadline = Instant::now() + UNCONFIRMED_SEARCH_TIMEOUT;
    let block = loop {
        match session.feed.find_unconfirmed_block().filter(|block| !block.payload.is_empty()) {
            Some(block) => break block,
            None if Instant::now() > deadline => return Err(Failure::Inconclusive),
            None => std::thread::sleep(UNCONFIRMED_POLL_INTERVAL),
        }
    };
    let failed = block.iter_receipts().find(|(_, receipt)| receipt.code != 0 && !receipt.is_rejected());
    let batch = draw_batch(&block, failed.map_or(0, |(index, _)| index));
    require_known(batch.first())?;
    match rand::random() {
        true => check_stream(session, &block, &batch),
        false => check_submission(session, Some(View::CONFIRMED), &block, &batch),
    }
}

/// Fails as inconclusive unless `block` is on the confirmed chain.
fn require_confirmed(session: &mut Session, block: &AuditedBlock) -> CheckResult {
    session.wait_for_height(block.head.height)?;
    require_known((session.get_block(block.head.height)?.head == block.head).then_some(()))
}

/// Calls `submitAndWait` at the commitment of `view`, or else `submit`.
fn check_submission(
    session: &mut Session,
    view: Option<View>,
    block: &AuditedBlock,
    batch: &[Option<u32>],
) -> CheckResult {
    let transactions = encode_batch(block, batch);
    let result = require_known(match view {
        None => session.call_method::<Submit>(json!({"transactions": transactions}))?,
        Some(view) => session.call_method::<SubmitAndWait>(
            json!({"transactions": transactions, "commitment": view.get_commitment(), "timeoutMs": WAIT_TIMEOUT_MS}),
        )?,
    })?;
    require_confirmed(session, block)?;
    let results = read_list(&result, "value")?;
    ensure_correct!(
        results.len() == batch.len(),
        "value has {} results, expected {}",
        results.len(),
        batch.len()
    );
    for (actual, index) in results.iter().zip(batch) {
        let id = index.and_then(|index| block.get_receipt(index)).map(|receipt| hex::encode(receipt.id));
        compare_json("id", &actual["id"], &id.into())?;
        // After a timeout, a status that is not final is correct.
        let has_ended = !matches!(actual["status"].as_str(), Some("pending" | "unknown"));
        compare_status(actual, index.filter(|_| has_ended).map(|index| encode_executed(block, index)))?;
    }
    Ok(())
}

fn check_stream(session: &mut Session, block: &AuditedBlock, batch: &[Option<u32>]) -> CheckResult {
    let first_sequence = session.take_numbers(batch.len() as u64);
    let mut unreported = BTreeMap::from_iter((first_sequence..).zip(batch.iter().copied()));
    let params = json!({"firstSequence": first_sequence, "transactions": encode_batch(block, batch), "earlyOutcomes": rand::random::<bool>()});
    let id = session.send_request::<StreamTransactions>(params)?;
    while !unreported.is_empty() {
        let message = session.receive_message(|message| {
            message["method"] == "outcomes"
                || message["method"] == "refusals"
                || message["id"] == id && message["error"].is_object()
        })?;
        let report = require_known(message.get("params"))?;
        for name in ["sequences", "superseded", "expired"] {
            for (position, sequence) in report[name].as_array().into_iter().flatten().enumerate() {
                // A lower number belongs to an earlier check that timed out.
                let Some(sequence) = sequence.as_u64().filter(|sequence| *sequence >= first_sequence) else {
                    continue;
                };
                let Some(index) = unreported.remove(&sequence) else {
                    return Err(describe_difference(
                        name,
                        &report[name],
                        "numbers that were sent and not yet reported",
                    ));
                };
                if message["method"] == "outcomes" {
                    require_confirmed(session, block)?;
                    let status = if name == "sequences" { "executed" } else { name };
                    let (height, entry_index) =
                        (read_number(report, "height")?, &report["entryIndexes"][position]);
                    let actual = json!({"status": status, "height": height, "entryIndex": entry_index});
                    compare_status(&actual, index.map(|index| encode_executed(block, index)))?;
                }
            }
        }
    }
    Ok(())
}
