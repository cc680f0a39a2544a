//! Drives the dispatcher on virtual time against a model of a forwarder and a nonce-ordered chain.

use std::collections::BTreeMap;
use std::sync::Arc;

use mesa_client::api::{RpcError, Watermark};
use mesa_testnet::StateLayout;
use mesa_types::ChainId;

use super::*;
use crate::measurements::Measurements;
use crate::schedule::{Schedule, SigningContext};
use crate::{Report, Shard, Workload, WorkloadName, merge_reports};

const TIMEOUT_US: u64 = 2_000_000;
const SLOT_US: u64 = 20_000;
const FINALITY_SLOTS: u64 = 10;
const DURATION_US: u64 = 2_000_000;

#[derive(Clone, Copy, PartialEq)]
enum Behavior {
    Healthy,
    Silent,
    TimingOut,
    Refusing,
}

/// Runs the workload. `get_behavior` takes the time in milliseconds.
fn simulate_load(shard: Shard, get_behavior: impl Fn(u64) -> Behavior) -> SenderRecord {
    let layout = StateLayout::new(200, 1333).unwrap();
    let workload = Workload { name: WorkloadName::Reference, rate: 2000, duration_us: DURATION_US, seed: 1 };
    let operations =
        workload.generate_operations(layout).unwrap().filter(|operation| shard.contains(operation.wallet));
    let context = SigningContext::new_for_test(ChainId::ZERO, layout, 0);
    let schedule = Arc::new(
        Schedule::sign_operations(&context, &operations.collect::<Vec<_>>(), &mut [0; 200]).unwrap(),
    );
    let mut dispatcher = Dispatcher::new(SenderRecord::new(schedule.clone()), TIMEOUT_US);
    let mut nonces = [0; 200];
    let mut outcomes = BTreeMap::new();
    let mut pending = Vec::new();
    for now_us in (0..).step_by(1000) {
        if dispatcher.is_finished(now_us) {
            break;
        }
        let behavior = get_behavior(now_us / 1000);
        for tag in dispatcher.take_due(now_us).into_iter().map(u64::from) {
            let error = RpcError::from_full_queue("the mempool", 20);
            match behavior {
                Behavior::Healthy => pending.push(tag),
                Behavior::Refusing => dispatcher.handle_event(ForwarderEvent::Refused { tag, error }, now_us),
                Behavior::Silent => {}
                Behavior::TimingOut => dispatcher.handle_event(ForwarderEvent::TimedOut { tag }, now_us),
            }
        }
        if now_us % SLOT_US != 0 || behavior == Behavior::Silent {
            continue;
        }
        let slot = Slot(100 + now_us / SLOT_US);
        pending.sort_unstable();
        pending.retain(|&tag| {
            let entry = schedule.get_entry(tag as usize);
            if entry.nonce == nonces[entry.wallet.to_index()] {
                nonces[entry.wallet.to_index()] += 1;
                let ending = StreamEnding::Executed { code: 0, entry_index: tag as u32, is_partial: false };
                outcomes
                    .insert(tag, ForwarderEvent::Ended { tag, endpoint: 0, slot, height: slot.0, ending });
            }
            outcomes.get(&tag).map(|event| dispatcher.handle_event(event.clone(), now_us)).is_none()
        });
        let height = slot.0 - FINALITY_SLOTS;
        dispatcher.handle_event(ForwarderEvent::Finalized(Watermark { slot: Slot(height), height }), now_us);
    }
    dispatcher.into_record()
}

fn build_report(record: &SenderRecord, shard: Option<Shard>) -> Report {
    Report::new(String::new(), Measurements::from_sender(record, TIMEOUT_US, 0, 1).0, shard)
}

/// Applies `behavior` from 500 ms until `end_ms`, and expects no miss.
fn simulate_outage(behavior: Behavior, end_ms: u64) -> (SenderRecord, Report) {
    let record = simulate_load(Shard::WHOLE, |now_ms| {
        if (500..end_ms).contains(&now_ms) { behavior } else { Behavior::Healthy }
    });
    let report = build_report(&record, None);
    assert_eq!(
        (report.counts.confirmed, report.counts.finalized),
        (report.counts.submitted, report.counts.submitted)
    );
    (record, report)
}

#[test]
fn latency_runs_from_the_scheduled_time() {
    let (_, report) = simulate_outage(Behavior::Healthy, 0);
    assert!((9.0..11.0).contains(&report.latency.confirm_ms.p50), "{report}");
    assert!((209.0..211.0).contains(&report.latency.finalize_ms.p50), "{report}");
    assert!(report.scheduling_lag_ms.max <= 1.0, "{report}");
}

#[test]
fn refusals_by_every_validator_strand_no_nonce() {
    let (_, report) = simulate_outage(Behavior::Refusing, 1500);
    assert!(report.counts.confirmed_after_refusal > 1500, "{report}");
}

#[test]
fn timeouts_of_the_forwarder_strand_no_nonce() {
    let (_, report) = simulate_outage(Behavior::TimingOut, 1000);
    assert!((500.0..800.0).contains(&report.latency.confirm_ms.max), "{report}");
}

#[test]
fn timeline_has_each_gap_in_the_second_in_which_it_ends() {
    let (record, _) = simulate_outage(Behavior::Healthy, 0);
    let mut measurements = Measurements::default();
    measurements.record_gaps(&[100_000, 700_000, 800_000, 1_200_000, 1_250_000]);
    measurements.merge_measurements(&Measurements::from_sender(&record, TIMEOUT_US, 0, 1).0);
    let timeline = Report::new(String::new(), measurements, None).timeline;
    assert_eq!([timeline[0].longest_gap_ms, timeline[1].longest_gap_ms], [600.0, 400.0]);
    assert!((19.0..21.0).contains(&timeline[0].market_p99_ms), "{timeline:?}");
    assert!((219.0..222.0).contains(&timeline[0].finalize_p99_ms), "{timeline:?}");
}

#[test]
fn warmup_is_counted_and_is_in_no_percentile() {
    let (record, whole) = simulate_outage(Behavior::Refusing, 800);
    let report = Report::new(String::new(), Measurements::from_sender(&record, TIMEOUT_US, 1, 1).0, None);
    assert_eq!((report.counts, &report.timeline), (whole.counts, &whole.timeline));
    assert!(whole.latency.confirm_ms.p99 > 200.0, "{whole}");
    assert!(report.latency.confirm_ms.max < 25.0 && report.worst_second_p99_ms < 25.0, "{report}");
}

#[test]
fn misses_count_as_the_timeout_in_the_percentiles() {
    for behavior in [Behavior::Silent, Behavior::Refusing] {
        let record =
            simulate_load(Shard::WHOLE, |now_ms| if now_ms < 1900 { Behavior::Healthy } else { behavior });
        let report = build_report(&record, None);
        let missed_count =
            if behavior == Behavior::Silent { report.counts.timed_out } else { report.counts.refused };
        assert!(
            missed_count > 100 && report.counts.confirmed + missed_count == report.counts.submitted,
            "{report}"
        );
        assert!(report.latency.confirm_ms.p50 < 20.0 && report.latency.confirm_ms.p99 >= 2000.0, "{report}");
    }
}

#[test]
fn shard_reports_merge_through_json_into_the_report_of_the_whole_workload() {
    let run_shard = |shard| build_report(&simulate_load(shard, |_| Behavior::Healthy), Some(shard));
    let encode_and_decode = |report| serde_json::from_str(&serde_json::to_string(&report).unwrap()).unwrap();
    let reports = [0, 1, 2].map(|index| encode_and_decode(run_shard(Shard { index, count: 3 })));
    assert_eq!(merge_reports(&reports).unwrap(), merge_reports(&[run_shard(Shard::WHOLE)]).unwrap());
    assert!(
        merge_reports(&reports[..2]).unwrap_err().to_string().contains("expected one for each of 3 shards")
    );
}
