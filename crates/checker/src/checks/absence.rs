//! A statement that something has not happened, can still happen or never will is true.

use std::collections::HashMap;

use mesa_api::methods::{GetBlock, GetReceiptProof};
use mesa_api::{Commitment, ErrorCode, Method, ReadOptions, TransactionStatus};
use mesa_types::{Slot, TransactionId};
use serde::Deserialize;

use super::reads::{FinalizedHeights, is_status_valid, iter_reads};
use crate::observations::{Answer, FailedCall, Observations};
use crate::replay::Replay;
use crate::report::CheckReport;

/// `lookUpTransaction` says `pending` exactly while the transaction can apply, and otherwise how it ended.
pub fn check_lookup_verdicts(observations: &Observations, replay: &Replay<'_>, report: &mut CheckReport) {
    for (call, state) in iter_reads(observations, replay) {
        let Answer::Lookup(key, result) = &call.answer else { continue };
        let execution_height = replay.find_record(&key.id).map(|record| record.height);
        let is_executed = execution_height.is_some_and(|height| height <= call.context.height);
        let is_verdict =
            result.status.is_final() || matches!(result.status, TransactionStatus::Pending { .. });
        let is_valid = result.id == Some(key.id)
            && is_verdict
            && is_status_valid(call, state, key, is_executed, &result.status);
        report.require_condition(is_valid, || {
            let (source, context, next_nonce) = (call.source, call.context, state.find_next_nonce(key.wallet, key.nonce));
            format!("{source}: {key:?} has execution height {execution_height:?}, and the next nonce is {next_nonce:?} at {context:?}, but the result is {result:?}")
        });
    }
}

/// A stale validator reports no absence, and `not_found` denies nothing that the read had to reflect.
/// Other checks compare null and empty values with the state at their context.
pub fn check_absence(observations: &Observations, replay: &Replay<'_>, report: &mut CheckReport) {
    for call in observations.calls.iter().filter(|call| is_absence(&call.answer)) {
        report.require_none(
            call.stale.map(|stale| format!("{}: the value is null or empty despite {stale:?}", call.source)),
        );
    }
    let finalized_heights = FinalizedHeights::new(observations);
    let slots: HashMap<u64, Slot> =
        observations.list_contexts().into_iter().map(|(_, context)| (context.height, context.slot)).collect();
    for call in observations.failed_calls.iter().filter(|call| call.error.get_name() == ErrorCode::NotFound) {
        let Ok(options) = ReadOptions::deserialize(&call.params) else { continue };
        let initial_height = observations.header.initial_height;
        let is_reflected = |height: &u64| match options.min_context_slot {
            // A block of the setup has no known slot, but precedes the first block of the workload.
            Some(min_slot) => slots.get(height.max(&initial_height)).is_some_and(|slot| *slot <= min_slot),
            None => {
                let finalized_height =
                    finalized_heights.find_latest(call.invoked_us).map(|(_, height)| height);
                options.commitment == Commitment::Finalized
                    && *height <= finalized_height.unwrap_or(initial_height)
            }
        };
        report.require_none(find_creation_height(observations, replay, call).filter(is_reflected).map(
            |height| {
                format!(
                    "{}: {} of {} is not_found, but it exists since height {height}",
                    call.source, call.method, call.params
                )
            },
        ));
    }
}

fn is_absence(answer: &Answer) -> bool {
    match answer {
        Answer::GetTransaction(_, record) | Answer::GetTransactionByNonce(_, record) => record.is_none(),
        Answer::GetHistory(_, page) | Answer::GetFills(_, page) | Answer::FindTransactions(_, page) => {
            page.items.is_empty() && page.next_cursor.is_none()
        }
        Answer::GetHold(_, state) => state.hold.is_none() && state.ending.is_none(),
        Answer::GetOrders(_, seat) => seat.is_none(),
        Answer::FindHeight(_, height) => height.is_none(),
        _ => false,
    }
}

/// Returns a height from which the object that `call` requests exists, if it ever does.
fn find_creation_height(observations: &Observations, replay: &Replay<'_>, call: &FailedCall) -> Option<u64> {
    match call.method.as_str() {
        GetBlock::NAME => Some(call.params["height"].as_u64().unwrap_or(1)),
        GetReceiptProof::NAME => {
            Some(replay.find_record(&TransactionId::deserialize(&call.params["id"]).ok()?)?.height)
        }
        // The other reads name only the accounts, wallets and market of the setup.
        _ => Some(observations.header.initial_height),
    }
}
