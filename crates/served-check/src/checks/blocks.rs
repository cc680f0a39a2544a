//! Blocks, their times and the chain's position.

use std::sync::Arc;

use mesa_api::methods::{FindHeight, GetBlock, GetGenesis, GetRawBlocks, GetSlot, GetStatus};
use serde_json::{Value, json};

use crate::block::AuditedBlock;
use crate::expected::encode_block;
use crate::feed::Source;
use crate::session::{Session, View};
use crate::verdict::{
    CheckResult, compare_json, encode_base64, ensure_correct, read_base64, read_number, require_known,
};

/// A block is requested together with its parent if that is smaller than this.
const MAX_PAIRED_PAYLOAD_BYTES: usize = 64 << 10;

/// Returns the block at `height`. One that has left the window is fetched from the server.
pub(crate) fn load_block(session: &mut Session, height: u64) -> CheckResult<Arc<AuditedBlock>> {
    session.get_block(height).or_else(|_| fetch_block(session, height))
}

/// Fetches the finalized block at `height`. Its parts must match each other and its confirmation.
pub(crate) fn fetch_block(session: &mut Session, height: u64) -> CheckResult<Arc<AuditedBlock>> {
    let answer =
        session.read_value::<GetRawBlocks>(View::FINALIZED, json!({"firstHeight": height, "limit": 1}))?;
    require_known((height <= answer.height).then_some(()))?;
    let raw = &answer.value[0];
    let [header, payload, receipts, result] =
        ["header", "payload", "receipts", "result"].map(|name| read_base64(raw, name));
    let block = AuditedBlock::from_served_parts(
        session.genesis.get_head().chain_id,
        [header?, payload?, receipts?, result?],
    )?;
    ensure_correct!(
        block.head.height == height,
        "the block has height {}, expected {height}",
        block.head.height
    );
    check_confirmation(session, raw, &block)?;
    Ok(session.window.fetched_block.insert(Arc::new(block)).clone())
}

fn check_confirmation(session: &mut Session, raw: &Value, block: &AuditedBlock) -> CheckResult {
    if raw["confirmation"].is_null() {
        return Ok(());
    }
    let actual = super::proofs::verify_confirmation(session, raw)?.result_hash;
    compare_json(
        "the confirmed result_hash",
        &hex::encode(actual).into(),
        &hex::encode(block.head.compute_result_hash()).into(),
    )
}

/// Compares the bytes of the last blocks up to `height`, which `view` includes.
pub(crate) fn check_raw_blocks(
    session: &mut Session,
    view: View,
    height: u64,
    omits_receipts: bool,
) -> CheckResult {
    let last = session.get_block(height)?;
    let parent =
        session.get_block(height - 1).ok().filter(|parent| parent.payload.len() < MAX_PAIRED_PAYLOAD_BYTES);
    let blocks = Vec::from_iter(parent.into_iter().chain([last]));
    let params =
        json!({"firstHeight": blocks[0].head.height, "limit": blocks.len(), "omitReceipts": omits_receipts});
    let answer = session.read_value::<GetRawBlocks>(view, params)?;
    // The list may stop early.
    let blocks = &blocks[..answer.value.as_array().map_or(0, Vec::len).clamp(1, blocks.len())];
    let encode_raw_block = |block: &Arc<AuditedBlock>| {
        let receipts = if omits_receipts { &[] } else { block.get_all_receipt_bytes() };
        json!({"header": encode_base64(&block.header_bytes), "payload": encode_base64(&block.payload),
            "receipts": encode_base64(receipts), "result": encode_base64(&block.encode_result())})
    };
    compare_json("value", &answer.value, &blocks.iter().map(encode_raw_block).collect())?;
    check_confirmation(session, &answer.value[blocks.len() - 1], &blocks[blocks.len() - 1])
}

/// Compares the summary of the block at `height`, which `view` includes, or else of the latest block.
pub(crate) fn check_summary(session: &mut Session, view: View, height: Option<u64>) -> CheckResult {
    // The genesis block has no summary.
    require_known(
        (height.is_some() || session.feed.get_bounds(view.is_finalized).published > 0).then_some(()),
    )?;
    let answer = session.read_state::<GetBlock>(view, json!({"height": height}))?;
    let height = height.unwrap_or(answer.height);
    compare_json("value", &answer.value, &encode_block(&*session.get_block(height)?))?;
    session.get_message_checker().check_block_time(&answer.value, height)
}

/// Searches for the time of the block at `height`, or for the millisecond after it.
pub(crate) fn check_time_search(session: &mut Session, view: View, height: u64) -> CheckResult {
    let time = require_known(session.clock.find_time(height))?.saturating_add(rand::random_range(0..2));
    let answer = session.read_value::<FindHeight>(view, json!({"timestampMs": time}))?;
    // Times descend if most clocks step back. Even then, a search ends between an earlier time and a later one.
    let found_height = answer.value.as_u64().unwrap_or(answer.height + 1);
    if !answer.value.is_null() {
        ensure_correct!(
            found_height <= answer.height,
            "value is {found_height}, expected at most {}",
            answer.height
        );
        let found_time = read_time(session, view, found_height)?;
        ensure_correct!(found_time >= time, "findHeight gave time {found_time}, expected at least {time}");
    }
    // The times of a chain's first blocks need not ascend.
    if session.clock.is_in_first_window(found_height) {
        return Ok(());
    }
    let preceding_time = read_time(session, view, found_height - 1)?;
    ensure_correct!(
        preceding_time < time,
        "findHeight skipped time {preceding_time}, expected it to stop at {time}"
    );
    Ok(())
}

/// Returns the computed time of the block at `height`, or else the served one.
fn read_time(session: &mut Session, view: View, height: u64) -> CheckResult<u64> {
    match session.clock.find_time(height) {
        Some(time) => Ok(time),
        None => read_number(
            &session.read_value::<GetBlock>(view, json!({"height": height}))?.value,
            "timestampMs",
        ),
    }
}

pub(crate) fn check_slot(session: &mut Session, view: View) -> CheckResult {
    let answer = session.read_value::<GetSlot>(view, json!({}))?;
    compare_json("value", &answer.value, &answer.slot.into())
}

pub(crate) fn check_status(session: &mut Session) -> CheckResult {
    let min_height = session.get_min_height(View::CONFIRMED);
    let status = &require_known(session.call_method::<GetStatus>(json!({}))?)?["value"];
    compare_json("chainId", &status["chainId"], &hex::encode(session.genesis.get_head().chain_id).into())?;
    for commitment in ["confirmed", "finalized"] {
        let (slot, height) =
            (&status[format!("{commitment}Slot")], read_number(status, &format!("{commitment}Height"))?);
        let position =
            json!({"result": {"context": {"slot": slot, "height": height, "commitment": commitment}}});
        session.get_message_checker().check_message(&position, session.get_max_finalized_height())?;
    }
    // The version need not be read together with the height, so it is compared only where it does not change.
    let (height, last_height) =
        (read_number(status, "confirmedHeight")?, session.feed.get_bounds(false).announced);
    require_known((session.feed.source == Source::Local).then_some(()))?;
    session.wait_for_height(last_height)?;
    let version = session.get_block(min_height.min(height))?.header.version;
    require_known((session.get_block(last_height)?.header.version == version).then_some(()))?;
    compare_json("rulesVersion", &status["rulesVersion"], &version.into())
}

pub(crate) fn check_genesis(session: &mut Session) -> CheckResult {
    let result = require_known(session.call_method::<GetGenesis>(json!({}))?)?;
    let global = require_known(session.window.get_state(read_number(&result["context"], "height")?))?.global;
    let expected = json!({"chainId": hex::encode(session.genesis.get_head().chain_id), "operator": global.operator,
        "treasury": global.treasury, "minFee": global.min_fee.to_string()});
    compare_json("value", &result["value"], &expected)
}
