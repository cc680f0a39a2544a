//! The checks that apply to any message of the server, whatever was asked.

use std::sync::Arc;

use serde_json::{Value, json};

use crate::block::AuditedBlock;
use crate::clock::Clock;
use crate::expected::encode_record;
use crate::feed::Source;
use crate::parts::list_indexed_references;
use crate::verdict::{CheckResult, compare_json, describe_difference, ensure_correct, read_number};
use crate::window::Window;

pub(crate) struct MessageChecker<'a> {
    pub window: &'a Window,
    pub clock: &'a Clock,
    pub source: Source,
    /// The `reference` parameter, if the message answers `findTransactions`.
    pub requested_reference: Option<&'a str>,
}

impl MessageChecker<'_> {
    /// Checks what a message says by itself: its position and its records.
    pub fn check_message(&self, message: &Value, finalized_height: u64) -> CheckResult {
        let body = message.get("result").unwrap_or(&message["params"]);
        let position = body.get("context").unwrap_or(body);
        let is_finalized = position["commitment"] == "finalized";
        if let Some(height) = get_message_height(message) {
            check_finality(is_finalized, height, finalized_height)?;
            if let Some(block) = self.window.get_block(height) {
                compare_json("the position", position, &json!({"slot": block.head.slot}))?;
            }
        }
        self.check_records(body, is_finalized, finalized_height)
    }

    /// Compares each record within `json` with the receipt at the position that it names.
    fn check_records(&self, json: &Value, is_finalized: bool, finalized_height: u64) -> CheckResult {
        let check_child = |child| self.check_records(child, is_finalized, finalized_height);
        match json {
            Value::Array(items) => items.iter().try_for_each(check_child),
            Value::Object(fields) if fields.contains_key("entryIndex") && json["receipt"].is_object() => {
                let height = read_number(json, "height")?;
                check_finality(is_finalized || json["commitment"] == "finalized", height, finalized_height)?;
                if let Some(id) = fields.get("id") {
                    compare_json("receipt.id", &json["receipt"]["id"], id)?;
                }
                let Some(block) = self.window.get_block(height) else { return Ok(()) };
                let (index, receipt) = find_executed_receipt(block, &json["entryIndex"])?;
                let mut expected =
                    encode_record(block.head.slot, (height, index), block.get_entry(index), &receipt);
                // `findTransactions` gives a batch the reference by which it was found.
                if let Some(text) = self.requested_reference
                    && let Some(view) = block.get_transaction(index)
                    && list_indexed_references(&view, &receipt).contains(&text.as_bytes())
                {
                    expected["reference"] = text.into();
                }
                compare_json("record", json, &expected)?;
                self.check_block_time(json, height)
            }
            Value::Object(fields) => fields.values().try_for_each(check_child),
            _ => Ok(()),
        }
    }

    /// Checks the `timestampMs` of a record or a summary of the block at `height`.
    pub fn check_block_time(&self, json: &Value, height: u64) -> CheckResult {
        // A remote server may be of a release that reports the leader's clock.
        let is_leader_time = |block: &Arc<AuditedBlock>| json["timestampMs"] == block.header.timestamp_ms;
        if self.source == Source::Remote && self.window.get_block(height).is_none_or(is_leader_time) {
            return Ok(());
        }
        let time = self.clock.find_time(height);
        time.map_or(Ok(()), |time| compare_json("timestampMs", &json["timestampMs"], &time.into()))
    }
}

/// Returns the height of the block that a response or a notification reflects.
pub(crate) fn get_message_height(message: &Value) -> Option<u64> {
    message.get("result").unwrap_or(&message["params"])["context"]["height"].as_u64()
}

pub(crate) fn check_finality(is_finalized: bool, height: u64, finalized_height: u64) -> CheckResult {
    ensure_correct!(
        !is_finalized || height <= finalized_height,
        "height {height} is reported as finalized, expected at most {finalized_height}"
    );
    Ok(())
}

fn find_executed_receipt<'a>(
    block: &'a AuditedBlock,
    index: &Value,
) -> CheckResult<(u32, mesa_auditor::Receipt<'a>)> {
    let number = index.as_u64().and_then(|index| u32::try_from(index).ok());
    let receipt = number.and_then(|index| Some((index, block.get_receipt(index)?)));
    receipt.filter(|(_, receipt)| !receipt.is_rejected()).ok_or_else(|| {
        describe_difference(
            "entryIndex",
            index,
            &format!("that of an executed entry at height {}", block.head.height),
        )
    })
}
