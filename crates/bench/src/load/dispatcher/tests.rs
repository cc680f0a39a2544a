//! Drives the dispatcher on virtual time against a model of a forwarder and a nonce-ordered chain.

use mesa_client::api::{RpcError, Watermark};
use mesa_testnet::StateLayout;
use mesa_types::{ChainId, Envelope};

use super::*;
use crate::load::MeterSettings;
use crate::measurements::Measurements;
use crate::schedule::{SigningContext, sign_for_test};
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
    /// It refuses one in three at the next slot, and admits their successors.
    RefusingSome,
}

const RETRYING: MeterSettings =
    MeterSettings { timeout_us: TIMEOUT_US, warmup_seconds: 0, retries_refusals: true, light_wallets: 0..0 };
const NOT_RETRYING: MeterSettings = MeterSettings { retries_refusals: false, ..RETRYING };

struct Simulation {
    measurements: Measurements,
    history: Vec<HistoryRecord>,
    request_count: u64,
    max_window_length: usize,
}

/// Runs the workload. `get_behavior` takes the time in milliseconds.
fn simulate_load(
    shard: Shard,
    settings: MeterSettings,
    get_behavior: impl Fn(u64) -> Behavior,
) -> Simulation {
    let layout = StateLayout::new(200, 1333).unwrap();
    let workload = Workload { name: WorkloadName::Reference, rate: 2000, duration_us: DURATION_US, seed: 1 };
    let operations =
        workload.generate_operations(layout).unwrap().filter(|operation| shard.contains(operation.wallet));
    let mut schedule =
        VecDeque::from(sign_for_test(&SigningContext::new_for_test(ChainId::ZERO, layout, 0), operations));
    let mut dispatcher = Dispatcher::new(Meter::new(settings, 1));
    let (mut nonces, mut pending, mut refusals) = ([0; 200], BTreeMap::new(), Vec::new());
    let (mut request_count, mut max_window_length) = (0, 0);
    for now_us in (0..).step_by(1000) {
        if schedule.is_empty() && dispatcher.is_idle(now_us) {
            break;
        }
        let behavior = get_behavior(now_us / 1000);
        let arrivals = std::iter::from_fn(|| schedule.pop_front_if(|arrival| arrival.time_us <= now_us));
        for Request { tag, bytes, .. } in dispatcher.handle_tick(arrivals.collect(), now_us).unwrap() {
            let Envelope { wallet, nonce, .. } = Envelope::peek(&bytes).unwrap();
            let error = RpcError::from_full_queue("the mempool", 20);
            request_count += 1;
            match behavior {
                Behavior::Silent => {}
                Behavior::TimingOut => dispatcher.handle_event(ForwarderEvent::TimedOut { tag }, now_us),
                Behavior::Refusing => dispatcher.handle_event(ForwarderEvent::Refused { tag, error }, now_us),
                Behavior::RefusingSome if request_count % 3 == 0 => {
                    refusals.push(ForwarderEvent::Refused { tag, error })
                }
                _ => assert_eq!(pending.insert((wallet, nonce), tag), None),
            }
        }
        max_window_length = max_window_length.max(dispatcher.submissions.window.len());
        if now_us % SLOT_US != 0 || behavior == Behavior::Silent {
            continue;
        }
        refusals.drain(..).for_each(|event| dispatcher.handle_event(event, now_us));
        let slot = Slot(100 + now_us / SLOT_US);
        pending.retain(|&(wallet, nonce), &mut tag| {
            let next_nonce = &mut nonces[wallet.to_index()];
            assert!(nonce >= *next_nonce, "nonce {nonce} of wallet {wallet} was sent after its confirmation");
            if nonce == *next_nonce {
                *next_nonce += 1;
                let ending = StreamEnding::Executed { code: 0, entry_index: tag as u32, is_partial: false };
                dispatcher.handle_event(
                    ForwarderEvent::Ended { tag, endpoint: 0, slot, height: slot.0, ending },
                    now_us,
                );
            }
            nonce >= *next_nonce
        });
        let height = slot.0 - FINALITY_SLOTS;
        dispatcher.handle_event(ForwarderEvent::Finalized(Watermark { slot: Slot(height), height }), now_us);
    }
    dispatcher.retire_all();
    let (measurements, history) = (dispatcher.meter.into_measurements(&[], None), dispatcher.history);
    assert_eq!(
        history.iter().filter(|record| record.outcome.is_some()).count() as u64,
        nonces.iter().sum::<u64>()
    );
    Simulation { measurements, history, request_count, max_window_length }
}

fn build_report(simulation: &Simulation, shard: Option<Shard>) -> Report {
    Report::new(String::new(), simulation.measurements.clone(), shard)
}

/// Applies `behavior` from 500 ms until `end_ms`.
fn simulate_behavior(settings: MeterSettings, behavior: Behavior, end_ms: u64) -> (Simulation, Report) {
    let simulation = simulate_load(Shard::WHOLE, settings, |now_ms| {
        if (500..end_ms).contains(&now_ms) { behavior } else { Behavior::Healthy }
    });
    let report = build_report(&simulation, None);
    (simulation, report)
}

/// Like [`simulate_behavior`] with retries, and expects no miss.
fn simulate_outage(behavior: Behavior, end_ms: u64) -> (Simulation, Report) {
    let (simulation, report) = simulate_behavior(RETRYING, behavior, end_ms);
    assert_eq!(
        (report.counts.confirmed, report.counts.finalized),
        (report.counts.submitted, report.counts.submitted)
    );
    (simulation, report)
}

#[test]
fn refusals_are_misses_that_add_no_load_and_delay_no_later_transaction() {
    let (simulation, report) = simulate_behavior(NOT_RETRYING, Behavior::Refusing, 1000);
    let (first, second) = (report.timeline[0], report.timeline[1]);
    assert!(report.counts.refused.abs_diff(1000) < 100 && report.counts.timed_out == 0, "{report}");
    assert_eq!(
        (first.refused, first.missed, second.missed),
        (report.counts.refused, report.counts.refused, 0)
    );
    assert!(first.p99_ms >= 2000.0 && first.confirmed_p99_ms < 21.0 && second.max_ms < 21.0, "{report}");
    assert!((0.9..1.1).contains(&first.refusal_p99_ms), "{first:?}");
    assert_eq!([simulation.request_count, simulation.history.len() as u64], [report.counts.submitted; 2]);
}

#[test]
fn gap_fills_release_the_successors_of_refused_nonces() {
    let (simulation, report) = simulate_behavior(NOT_RETRYING, Behavior::RefusingSome, u64::MAX);
    assert!(report.counts.timed_out == 0 && report.counts.gap_fills > 0, "{report}");
    assert_eq!(simulation.request_count, report.counts.submitted + report.counts.gap_fills);
    assert!(report.counts.gap_fills < report.counts.submitted / 5, "{report}");
    assert!(report.timeline[1].confirmed_p99_ms < 500.0, "{:?}", report.timeline);
}

#[test]
fn retries_on_a_network_that_refuses_everything_stay_within_their_budget() {
    let (simulation, report) = simulate_behavior(RETRYING, Behavior::Refusing, u64::MAX);
    let max_count = report.counts.submitted * 21 / 20 + (DURATION_US + TIMEOUT_US) / 1000 + 2;
    assert!(simulation.request_count <= max_count, "{} requests", simulation.request_count);
}

#[test]
fn submissions_leave_the_window_after_the_timeout_and_late_outcomes_are_recorded() {
    let settings = MeterSettings { timeout_us: 10_000, ..NOT_RETRYING };
    let (simulation, report) = simulate_behavior(settings, Behavior::Healthy, 0);
    assert!(simulation.max_window_length < 50, "{}", simulation.max_window_length);
    let counts = report.counts;
    assert!(counts.timed_out > 1500 && counts.timed_out - counts.confirmed_after_timeout < 40, "{report}");
    assert_eq!(simulation.history.len() as u64, counts.submitted);
}

#[test]
fn light_wallets_have_their_own_latencies() {
    let (_, report) =
        simulate_behavior(MeterSettings { light_wallets: 0..40, ..RETRYING }, Behavior::Healthy, 0);
    let light = report.light_clients.unwrap();
    assert!(light != report.latency && report.minutes[0].light_p99_ms > 0.0, "{report}");
    assert_eq!(report.minutes[0].submitted, report.counts.submitted);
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
    let mut measurements = simulate_outage(Behavior::Healthy, 0).0.measurements;
    for pair in [100_000, 700_000, 800_000, 1_200_000, 1_250_000].windows(2) {
        measurements.record_gap(pair[0]..pair[1]);
    }
    assert_eq!(measurements.gaps_us, [100_000..700_000, 800_000..1_200_000, 1_200_000..1_250_000]);
    let timeline = Report::new(String::new(), measurements, None).timeline;
    assert_eq!([timeline[0].longest_gap_ms, timeline[1].longest_gap_ms], [600.0, 400.0]);
    assert!((19.0..21.0).contains(&timeline[0].market_p99_ms), "{timeline:?}");
    assert!((219.0..222.0).contains(&timeline[0].finalize_p99_ms), "{timeline:?}");
}

#[test]
fn warmup_is_counted_and_is_in_no_percentile() {
    let (_, whole) = simulate_outage(Behavior::Refusing, 800);
    let (_, report) =
        simulate_behavior(MeterSettings { warmup_seconds: 1, ..RETRYING }, Behavior::Refusing, 800);
    assert_eq!((report.counts, &report.timeline), (whole.counts, &whole.timeline));
    assert!(whole.latency.confirm_ms.p99 > 200.0, "{whole}");
    assert!(report.latency.confirm_ms.max < 25.0 && report.worst_second_p99_ms < 25.0, "{report}");
}

#[test]
fn misses_count_as_the_timeout_in_the_percentiles() {
    for behavior in [Behavior::Silent, Behavior::Refusing] {
        let record =
            simulate_load(
                Shard::WHOLE,
                RETRYING,
                |now_ms| if now_ms < 1900 { Behavior::Healthy } else { behavior },
            );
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
    let run_shard = |shard| build_report(&simulate_load(shard, RETRYING, |_| Behavior::Healthy), Some(shard));
    let encode_and_decode = |report| serde_json::from_str(&serde_json::to_string(&report).unwrap()).unwrap();
    let reports = [0, 1, 2].map(|index| encode_and_decode(run_shard(Shard { index, count: 3 })));
    assert_eq!(merge_reports(&reports).unwrap(), merge_reports(&[run_shard(Shard::WHOLE)]).unwrap());
    assert!(
        merge_reports(&reports[..2]).unwrap_err().to_string().contains("expected one for each of 3 shards")
    );
}
