//! Block times agree, ascend and are close to the recorder's clock.

use std::collections::BTreeMap;

use mesa_types::BlockHeader;

use crate::history::MAX_MESH_VALIDATORS;
use crate::observations::{Answer, Observations, Source};
use crate::replay::Replay;
use crate::report::CheckReport;

const FIRST_VERSION_WITHOUT_MEDIANS: u8 = 5;
/// The bound of `docs/api.md`, and the window timeouts that an overlay adds to it.
const TOLERANCE_MS: u64 = 2_000;
const OVERLAY_TOLERANCE_TIMEOUTS: u64 = 4;
/// How far the recorder's clock may be from a correct validator's.
const MAX_RECORDER_OFFSET_MS: u64 = 250;

/// A block has one time in every block summary and record, times never fall, and `findHeight` inverts them. From rules
/// version 5, that time is the header's, and dates each transaction within the tolerance.
pub fn check_block_times(observations: &Observations, _: &Replay<'_>, report: &mut CheckReport) {
    check_transaction_dates(observations, report);
    let headers = list_dated_headers(observations);
    let headers = headers.into_iter().map(|(source, header)| (source, header.height, header.timestamp_ms));
    let blocks = observations
        .list_blocks()
        .into_iter()
        .map(|(source, block)| (source, block.height, block.timestamp_ms));
    let records = observations
        .list_all_records()
        .into_iter()
        .map(|(source, record)| (source, record.height, record.timestamp_ms));
    let mut times = BTreeMap::new();
    for (source, height, time_ms) in blocks.chain(records).chain(headers) {
        let (first_source, first_time_ms) = *times.entry(height).or_insert((source, time_ms));
        report.require_condition(time_ms == first_time_ms, || {
            format!("{source}: height {height} has time {time_ms}, but {first_time_ms} at {first_source}")
        });
    }
    for ((lower_height, (_, lower_ms)), (height, (source, time_ms))) in times.iter().zip(times.iter().skip(1))
    {
        report.require_condition(time_ms >= lower_ms, || {
            format!("{source}: height {height} has time {time_ms}, expected at least {lower_ms} of height {lower_height}")
        });
    }
    for call in &observations.calls {
        let Answer::FindHeight(method, found_height) = &call.answer else { continue };
        let height = found_height.unwrap_or(call.context.height + 1);
        let is_reached = |(_, (_, time_ms)): (_, &(_, u64))| *time_ms >= method.timestamp_ms;
        let is_first = !times.range(..height).next_back().is_some_and(is_reached);
        let is_match = found_height.is_none()
            || height <= call.context.height && times.range(height..).next().is_none_or(is_reached);
        report.require_condition(is_first && is_match, || {
            format!(
                "{}: {found_height:?} is not the first height at or after {} in {:?}",
                call.source, method.timestamp_ms, call.context
            )
        });
    }
}

/// Lists the headers whose timestamps are their blocks' times.
fn list_dated_headers(observations: &Observations) -> Vec<(Source, &BlockHeader)> {
    let mut headers = observations.list_headers();
    headers.retain(|(_, header)| header.rules_version >= FIRST_VERSION_WITHOUT_MEDIANS);
    headers
}

/// A transaction's block arrived at the validators between its first submission and each report of its record.
fn check_transaction_dates(observations: &Observations, report: &mut CheckReport) {
    let Some(first_height) = list_dated_headers(observations).iter().map(|(_, header)| header.height).min()
    else {
        return;
    };
    let genesis = &observations.header.genesis.genesis;
    let timeout_count =
        if genesis.validators.len() > MAX_MESH_VALIDATORS { OVERLAY_TOLERANCE_TIMEOUTS } else { 0 };
    let max_error_ms = TOLERANCE_MS + timeout_count * genesis.window_timeout_ms + MAX_RECORDER_OFFSET_MS;
    let to_unix_ms = |time_us: u64| observations.header.start_unix_ms + time_us / 1000;
    for (source, record) in observations.list_all_records() {
        let signed =
            observations.transactions.get(&record.receipt.id).filter(|_| record.height >= first_height);
        let Some(submission_us) = signed.and_then(|signed| signed.submission_times_us.iter().min()) else {
            continue;
        };
        let expected = to_unix_ms(*submission_us).saturating_sub(max_error_ms)
            ..=to_unix_ms(source.time_us) + max_error_ms;
        report.require_condition(expected.contains(&record.timestamp_ms), || {
            format!(
                "{source}: transaction {} is dated {}, expected {expected:?} by the recorder's clock",
                record.receipt.id, record.timestamp_ms
            )
        });
    }
}
