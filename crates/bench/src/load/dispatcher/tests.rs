//! Drives the dispatcher on virtual time against model validators that share one nonce-ordered chain.

use std::collections::BTreeMap;

use mesa_testnet::StateLayout;
use mesa_types::ChainId;

use super::*;
use crate::measurements::Measurements;
use crate::schedule::{Schedule, SigningContext};
use crate::{Report, Shard, Workload, WorkloadName, merge_reports};

const ENDPOINT_COUNT: usize = 3;
const TIMEOUTS: Timeouts = Timeouts { transaction_us: 2_000_000, failover_us: 200_000 };
const SLOT_US: u64 = 20_000;
const FINALITY_SLOTS: u64 = 10;
const DURATION_US: u64 = 2_000_000;

#[derive(Clone, Copy, PartialEq)]
enum Behavior {
    Healthy,
    Disconnected,
    Silent,
    Refusing,
}

/// Runs the workload. `get_behavior` takes the endpoint and the time in milliseconds.
fn simulate_load(shard: Shard, get_behavior: impl Fn(usize, u64) -> Behavior) -> SenderRecord {
    simulate_endpoints(shard, ENDPOINT_COUNT, get_behavior)
}

/// Like [`simulate_load`], with the endpoints from `home_count` on as replacements.
fn simulate_endpoints(
    shard: Shard,
    home_count: usize,
    get_behavior: impl Fn(usize, u64) -> Behavior,
) -> SenderRecord {
    let layout = StateLayout::new(200, 1333).unwrap();
    let workload = Workload { name: WorkloadName::Reference, rate: 2000, duration_us: DURATION_US, seed: 1 };
    let operations =
        workload.generate_operations(layout).unwrap().filter(|operation| shard.contains(operation.wallet));
    let context = SigningContext::new_for_test(ChainId::ZERO, layout, 0);
    let schedule = Arc::new(
        Schedule::sign_operations(&context, &operations.collect::<Vec<_>>(), &mut [0; 200]).unwrap(),
    );
    let mut dispatcher = Dispatcher::new(
        SenderRecord::new(schedule.clone(), ENDPOINT_COUNT),
        home_count,
        TIMEOUTS,
        Arc::default(),
    );
    let mut nonces = [0; 200];
    let mut outcomes = BTreeMap::new();
    let mut pending: Vec<(u32, usize)> = Vec::new();
    for now_us in (0..).step_by(1000) {
        if dispatcher.is_finished(now_us) {
            break;
        }
        dispatcher.handle_tick(now_us);
        let get_behavior = |endpoint| get_behavior(endpoint, now_us / 1000);
        for endpoint in 0..ENDPOINT_COUNT {
            for index in dispatcher.take_outbox(endpoint) {
                match get_behavior(endpoint) {
                    Behavior::Healthy => pending.push((index, endpoint)),
                    Behavior::Refusing => dispatcher.handle_refusal(endpoint, index, Some(20_000), now_us),
                    Behavior::Disconnected | Behavior::Silent => {}
                }
            }
            if get_behavior(endpoint) == Behavior::Disconnected {
                dispatcher.handle_failure(endpoint, now_us);
            }
        }
        if now_us % SLOT_US != 0 {
            continue;
        }
        let slot = Slot(100 + now_us / SLOT_US);
        let is_answering =
            |endpoint| matches!(get_behavior(endpoint), Behavior::Healthy | Behavior::Refusing);
        pending.sort_unstable();
        pending.retain(|&(index, endpoint)| {
            let entry = schedule.get_entry(index as usize);
            if is_answering(endpoint) && entry.nonce == nonces[entry.wallet.to_index()] {
                nonces[entry.wallet.to_index()] += 1;
                outcomes.insert(index, Outcome { slot, entry_index: index, code: 0 });
            }
            let outcome = outcomes.get(&index).filter(|_| is_answering(endpoint));
            outcome.inspect(|outcome| dispatcher.handle_outcome(endpoint, index, **outcome, now_us)).is_none()
        });
        for endpoint in (0..ENDPOINT_COUNT).filter(|endpoint| is_answering(*endpoint)) {
            dispatcher.handle_finalized(endpoint, Slot(slot.0 - FINALITY_SLOTS), now_us);
        }
    }
    dispatcher.into_record()
}

fn build_report(record: &SenderRecord, shard: Option<Shard>) -> Report {
    Report::new(String::new(), Measurements::from_sender(record, TIMEOUTS, 0).0, shard)
}

/// Gives `endpoints` the `behavior` from 500 ms until `end_ms`, and expects no miss.
fn simulate_outage(
    behavior: Behavior,
    endpoints: std::ops::Range<usize>,
    end_ms: u64,
) -> (SenderRecord, Report) {
    let record = simulate_load(Shard::WHOLE, |endpoint, now_ms| {
        if endpoints.contains(&endpoint) && (500..end_ms).contains(&now_ms) {
            behavior
        } else {
            Behavior::Healthy
        }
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
    let (_, report) = simulate_outage(Behavior::Healthy, 0..0, 0);
    assert!((9.0..11.0).contains(&report.latency.confirm_ms.p50), "{report}");
    assert!((209.0..211.0).contains(&report.latency.finalize_ms.p50), "{report}");
    assert!(report.scheduling_lag_ms.max <= 1.0 && report.counts.failovers == 0, "{report}");
}

#[test]
fn replacement_takes_over_the_wallets_of_its_predecessor_only_when_that_fails() {
    let (predecessor, replacement) = (ENDPOINT_COUNT - 2, ENDPOINT_COUNT - 1);
    let record = simulate_endpoints(Shard::WHOLE, replacement, |endpoint, now_ms| {
        let is_down = endpoint == predecessor && now_ms >= 1000 || endpoint == replacement && now_ms < 300;
        if is_down { Behavior::Disconnected } else { Behavior::Healthy }
    });
    for (index, observation) in record.observations.iter().enumerate() {
        let home = select_index(record.schedule.get_entry(index).wallet, Purpose::Home, replacement);
        let has_moved = home == predecessor && observation.get_confirmation().unwrap().1 >= 1_000_000;
        assert_eq!(observation.endpoint as usize, if has_moved { replacement } else { home });
    }
}

#[test]
fn disconnection_fails_over_at_once() {
    let (_, report) = simulate_outage(Behavior::Disconnected, 0..1, u64::MAX);
    assert!(report.counts.resubmitted_after_failover > 0 && report.latency.confirm_ms.max < 45.0, "{report}");
}

#[test]
fn silent_or_refusing_validator_loses_its_wallets_and_regains_them_after_a_probe() {
    for behavior in [Behavior::Silent, Behavior::Refusing] {
        let (record, report) = simulate_outage(behavior, 0..1, 1200);
        assert_eq!(report.counts.failovers, 1, "{report}");
        assert!((200.0..300.0).contains(&report.latency.confirm_ms.max), "{report}");
        assert!(
            record
                .observations
                .iter()
                .rev()
                .take(100)
                .filter(|observation| observation.endpoint == 0)
                .count()
                > 5
        );
    }
}

#[test]
fn refusals_by_every_validator_strand_no_nonce_and_cause_no_failover() {
    let (_, report) = simulate_outage(Behavior::Refusing, 0..ENDPOINT_COUNT, 1500);
    assert!(report.counts.confirmed_after_refusal > 1500 && report.counts.failovers == 0, "{report}");
}

#[test]
fn restart_of_every_validator_strands_no_nonce() {
    let (_, report) = simulate_outage(Behavior::Disconnected, 0..ENDPOINT_COUNT, 1000);
    assert!((500.0..800.0).contains(&report.latency.confirm_ms.max), "{report}");
}

#[test]
fn warmup_is_counted_and_is_in_no_percentile() {
    let (record, whole) = simulate_outage(Behavior::Refusing, 0..ENDPOINT_COUNT, 800);
    let report = Report::new(String::new(), Measurements::from_sender(&record, TIMEOUTS, 1).0, None);
    assert_eq!((report.counts, &report.timeline), (whole.counts, &whole.timeline));
    assert!(whole.latency.confirm_ms.p99 > 200.0, "{whole}");
    assert!(report.latency.confirm_ms.max < 25.0 && report.worst_second_p99_ms < 25.0, "{report}");
}

#[test]
fn misses_count_as_the_timeout_in_the_percentiles() {
    for behavior in [Behavior::Silent, Behavior::Refusing] {
        let record =
            simulate_load(Shard::WHOLE, |_, now_ms| if now_ms < 1900 { Behavior::Healthy } else { behavior });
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
    let run_shard = |shard| build_report(&simulate_load(shard, |_, _| Behavior::Healthy), Some(shard));
    let encode_and_decode = |report| serde_json::from_str(&serde_json::to_string(&report).unwrap()).unwrap();
    let reports = [0, 1, 2].map(|index| encode_and_decode(run_shard(Shard { index, count: 3 })));
    assert_eq!(merge_reports(&reports).unwrap(), merge_reports(&[run_shard(Shard::WHOLE)]).unwrap());
    assert!(
        merge_reports(&reports[..2]).unwrap_err().to_string().contains("expected one for each of 3 shards")
    );
}
