//! Drives a router on virtual time against model validators that share one nonce-ordered chain.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use mesa_api::{ErrorCode, RpcError};
use mesa_types::WalletId;

use super::*;

/// The client's site has the last four validators.
const ROUND_TRIPS_MS: [u64; 12] = [28, 28, 28, 28, 12, 12, 12, 12, 2, 2, 2, 2];
const NEXT_SITE: Range<usize> = 4..8;
const OWN_SITE: Range<usize> = 8..12;
const ALL: Range<usize> = 0..12;
const SLOT_MS: u64 = 10;
/// From admission to confirmation, plus up to one slot.
const CONFIRMATION_MS: u64 = 60;
/// The longest latency through a healthy validator of the client's site.
const HEALTHY_MS: u64 = CONFIRMATION_MS + SLOT_MS + 2;
const LOAD_MS: Range<u64> = 500..10_000;
const TRANSACTIONS_PER_MS: usize = 8;
const WALLET_COUNT: usize = 2_000;
const FAULT_MS: Range<u64> = 1_000..4_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Behavior {
    Healthy,
    /// It handles its input afterwards.
    Paused,
    Disconnected,
    /// It executes each block this many milliseconds late.
    Lagging(u64),
    Refusing(ErrorCode),
    /// It refuses with `overloaded` and this `retry_after_ms`.
    Full(u64),
    /// It answers probes and reports outcomes, but forwards no transaction.
    Censoring,
    /// It reports a height far above the chain's.
    Lying,
}

#[derive(Clone, Copy)]
enum Message {
    Transaction(TransactionKey, usize),
    Refusal(TransactionKey, usize, ErrorCode, Option<u64>),
    Probe(u64),
}

#[derive(Default)]
struct Validator {
    is_connected: bool,
    /// With the arrival times.
    input: VecDeque<(u64, Message)>,
    output: VecDeque<(u64, Message)>,
    watched: Vec<(TransactionKey, usize)>,
}

#[derive(Clone, Copy, Default)]
struct Record {
    wallet: usize,
    nonce: u64,
    submit_ms: u64,
    confirm_ms: Option<u64>,
    /// The reporting validator and the latency.
    outcome: Option<(usize, u64)>,
    is_refused: bool,
}

struct Run {
    records: Vec<Record>,
    statistics: RouterStatistics,
}

/// Sends a load in which wallet 0 has an eighth. `get_behavior` takes the validator and the time in milliseconds.
fn simulate_load(get_behavior: impl Fn(usize, u64) -> Behavior) -> Run {
    simulate_router(false, get_behavior)
}

fn simulate_router(hedges_refusals: bool, get_behavior: impl Fn(usize, u64) -> Behavior) -> Run {
    let mut router = Router::<usize>::new(ALL.end, DEFAULT_HEDGE_DELAY, Duration::from_secs(60));
    router.hedges_refusals = hedges_refusals;
    let mut validators = Vec::from_iter(ALL.map(|_| Validator::default()));
    let (mut signed_nonces, mut chain_nonces) = ([0; WALLET_COUNT], [0; WALLET_COUNT]);
    let (mut records, mut pool) = (Vec::<Record>::new(), BTreeMap::new());
    for now_ms in 0..LOAD_MS.end + 500 {
        let now = Duration::from_millis(now_ms);
        for offset in (0..TRANSACTIONS_PER_MS).filter(|_| LOAD_MS.contains(&now_ms)) {
            let wallet = if offset == 0 { 0 } else { hash_to_index(records.len() as u64, WALLET_COUNT) };
            let nonce = signed_nonces[wallet];
            signed_nonces[wallet] += 1;
            router.submit_transaction(WalletId(wallet as u32).into(), nonce, records.len(), now);
            records.push(Record { wallet, nonce, submit_ms: now_ms, ..Record::default() });
        }
        assert!(router.handle_tick(now).is_empty());
        for (index, validator) in validators.iter_mut().enumerate() {
            let (behavior, arrival_ms) = (get_behavior(index, now_ms), now_ms + ROUND_TRIPS_MS[index] / 2);
            if behavior == Behavior::Disconnected {
                if std::mem::take(validator).is_connected {
                    router.handle_disconnection(index, now);
                }
                continue;
            }
            if !std::mem::replace(&mut validator.is_connected, true) {
                router.handle_connection(index, now);
            }
            let batch = router.take_batch(index, usize::MAX, now);
            let messages = batch.transactions.into_iter().map(|(key, tag)| Message::Transaction(key, tag));
            let messages = messages.chain(batch.has_probe.then_some(Message::Probe(0)));
            validator.input.extend(messages.map(|message| (arrival_ms, message)));
            while let Some((_, message)) = validator.output.pop_front_if(|(time_ms, _)| *time_ms <= now_ms) {
                match message {
                    Message::Probe(height) => {
                        router.handle_reply(index, ProbeReply { height, is_stale: false }, now)
                    }
                    Message::Transaction(key, tag) => {
                        let record = &mut records[tag];
                        let is_open = record.outcome.is_none() && !record.is_refused;
                        assert_eq!(router.handle_outcome(index, key, now), is_open);
                        record.outcome.get_or_insert((index, now_ms - record.submit_ms));
                    }
                    Message::Refusal(key, tag, code, retry_after_ms) => {
                        let mut error = RpcError::new(code, "");
                        error.data.retry_after_ms = retry_after_ms;
                        let action = router.handle_refusal(index, key, &error, now);
                        records[tag].is_refused |= action != RefusalAction::Ignore;
                    }
                }
            }
            let executed_ms = match behavior {
                Behavior::Paused => continue,
                Behavior::Lagging(lag_ms) => now_ms - lag_ms,
                _ => now_ms,
            };
            let height = if behavior == Behavior::Lying { u64::MAX } else { executed_ms / SLOT_MS };
            while let Some((_, message)) = validator.input.pop_front_if(|(time_ms, _)| *time_ms <= now_ms) {
                match (message, behavior) {
                    (Message::Transaction(key, tag), Behavior::Refusing(code)) => {
                        validator.output.push_back((arrival_ms, Message::Refusal(key, tag, code, None)))
                    }
                    (Message::Transaction(key, tag), Behavior::Full(retry_after_ms)) => {
                        let refusal = Message::Refusal(key, tag, ErrorCode::Overloaded, Some(retry_after_ms));
                        validator.output.push_back((arrival_ms, refusal))
                    }
                    (Message::Transaction(key, tag), _) => {
                        validator.watched.push((key, tag));
                        let Record { wallet, nonce, .. } = records[tag];
                        pool.extend((behavior != Behavior::Censoring).then_some(((wallet, nonce), tag)));
                        while let Some(tag) = pool.remove(&(wallet, chain_nonces[wallet])) {
                            chain_nonces[wallet] += 1;
                            records[tag].confirm_ms =
                                Some((now_ms + CONFIRMATION_MS).next_multiple_of(SLOT_MS));
                        }
                    }
                    _ => validator.output.push_back((arrival_ms, Message::Probe(height))),
                }
            }
            let is_executed = |(_, tag): &mut (_, usize)| {
                records[*tag].confirm_ms.is_some_and(|time_ms| time_ms <= executed_ms)
            };
            let executed = validator.watched.extract_if(.., is_executed);
            validator.output.extend(executed.map(|(key, tag)| (arrival_ms, Message::Transaction(key, tag))));
        }
    }
    let statistics = router.get_statistics();
    assert_eq!(statistics.pending_count, 0);
    assert!(
        statistics.hedged_count
            <= 250 * TRANSACTIONS_PER_MS as u64 + (statistics.submitted_count + LOAD_MS.end) / 20,
        "{statistics:?}"
    );
    Run { records, statistics }
}

/// Gives `indexes` the `behavior` during [`FAULT_MS`].
fn simulate_fault(behavior: Behavior, indexes: Range<usize>) -> Run {
    simulate_load(|index, now_ms| match indexes.contains(&index) && FAULT_MS.contains(&now_ms) {
        true => behavior,
        false => Behavior::Healthy,
    })
}

impl Run {
    /// Iterates over the outcomes of the transactions that were submitted in `times_ms`, which must all have one.
    fn iter_outcomes(&self, times_ms: Range<u64>) -> impl Iterator<Item = (usize, u64)> {
        let records = self.records.iter().filter(move |record| times_ms.contains(&record.submit_ms));
        records.map(|record| record.outcome.filter(|_| !record.is_refused).unwrap())
    }

    fn find_max_latency(&self, times_ms: Range<u64>) -> u64 {
        self.iter_outcomes(times_ms).map(|(_, latency_ms)| latency_ms).max().unwrap()
    }

    /// Returns the percentage of those outcomes that `indexes` reported.
    fn compute_share(&self, indexes: Range<usize>, times_ms: Range<u64>) -> f64 {
        let count = self.iter_outcomes(times_ms.clone()).filter(|(index, _)| indexes.contains(index)).count();
        100.0 * count as f64 / self.iter_outcomes(times_ms).count() as f64
    }
}

#[test]
fn healthy_load_is_spread_over_the_own_site_without_copies() {
    for behavior in [Behavior::Healthy, Behavior::Lying] {
        let run = simulate_fault(behavior, 0..1);
        assert_eq!(run.compute_share(OWN_SITE, LOAD_MS), 100.0, "{behavior:?}");
        assert!(OWN_SITE.clone().all(|index| run.compute_share(index..index + 1, LOAD_MS) > 18.0));
        assert!(run.find_max_latency(LOAD_MS) <= HEALTHY_MS);
        assert_eq!((run.statistics.hedged_count, run.statistics.failover_count), (0, 0));
    }
}

#[test]
fn short_pause_costs_only_the_hedge_delay() {
    let run = simulate_load(|index, now_ms| match index == 8 && (1_000..1_055).contains(&now_ms) {
        true => Behavior::Paused,
        false => Behavior::Healthy,
    });
    assert!(run.find_max_latency(LOAD_MS) <= HEALTHY_MS + 22, "{}", run.find_max_latency(LOAD_MS));
    assert!((1..400).contains(&run.statistics.hedged_count), "{:?}", run.statistics);
    assert!(run.compute_share(8..9, 3_000..4_000) > 18.0);
}

#[test]
fn pause_of_the_own_link_moves_nobody_to_another_site() {
    for pause_ms in [15, 25, 35, 50, 70] {
        let run = simulate_load(|_, now_ms| match now_ms >= 1_000 && now_ms % 997 < pause_ms {
            true => Behavior::Paused,
            false => Behavior::Healthy,
        });
        assert_eq!(run.compute_share(OWN_SITE, LOAD_MS), 100.0, "pause_ms is {pause_ms}");
        assert!(run.statistics.hedged_count < 200, "pause_ms is {pause_ms}: {:?}", run.statistics);
    }
}

#[test]
fn starved_or_lagging_validator_is_avoided_until_it_recovers() {
    let starve: fn(u64) -> _ = |now_ms| if now_ms % 150 < 40 { Behavior::Paused } else { Behavior::Healthy };
    for get_behavior in [starve, |_| Behavior::Lagging(40)] {
        let run = simulate_load(|index, now_ms| match index == 8 && FAULT_MS.contains(&now_ms) {
            true => get_behavior(now_ms),
            false => Behavior::Healthy,
        });
        assert_eq!(run.compute_share(9..12, 2_000..4_000), 100.0);
        assert!(run.find_max_latency(2_000..LOAD_MS.end) <= HEALTHY_MS);
        assert!(run.compute_share(8..9, 8_000..LOAD_MS.end) > 18.0);
    }
}

#[test]
fn silent_site_is_left_at_once_and_used_again_only_after_it_has_caught_up() {
    let run = simulate_load(|index, now_ms| match now_ms {
        1_000..3_000 if OWN_SITE.contains(&index) => Behavior::Paused,
        3_000..5_000 if OWN_SITE.contains(&index) => Behavior::Lagging(5_000 - now_ms),
        _ => Behavior::Healthy,
    });
    assert!(run.find_max_latency(LOAD_MS) <= HEALTHY_MS + 35, "{}", run.find_max_latency(LOAD_MS));
    assert_eq!(run.compute_share(NEXT_SITE, 1_000..5_000), 100.0);
    // That includes wallet 0, which always has pending transactions.
    assert_eq!(run.compute_share(OWN_SITE, 9_000..LOAD_MS.end), 100.0);
}

#[test]
fn disconnection_or_unavailability_fails_over_at_once() {
    for behavior in [Behavior::Disconnected, Behavior::Refusing(ErrorCode::CatchingUp)] {
        let run = simulate_fault(behavior, 8..9);
        assert!(run.find_max_latency(LOAD_MS) <= HEALTHY_MS + 4, "{behavior:?}");
        assert!(
            run.statistics.failover_count > 0 && run.statistics.failed_over_count > 0,
            "{:?}",
            run.statistics
        );
        assert!(run.compute_share(8..9, 9_000..LOAD_MS.end) > 18.0);
    }
}

/// A full disk has a retry delay of 1,000 ms, and a full mempool of 100 ms.
#[test]
fn full_validator_costs_only_its_round_trip() {
    for (retry_after_ms, indexes) in (OWN_SITE.map(|index| (100, index..index + 1))).chain([
        (1_000, 8..9),
        (1_000, 9..12),
        (1_000, OWN_SITE),
    ]) {
        let max_delay_ms = if indexes == OWN_SITE { 16 } else { 2 * indexes.len() as u64 + 2 };
        let run = simulate_fault(Behavior::Full(retry_after_ms), indexes.clone());
        let latency_ms = run.find_max_latency(LOAD_MS);
        assert!(latency_ms <= HEALTHY_MS + max_delay_ms, "{retry_after_ms} on {indexes:?}: {latency_ms} ms");
        assert!(run.compute_share(indexes, 9_000..LOAD_MS.end) > 18.0);
    }
}

#[test]
fn validator_that_joins_later_gets_its_share() {
    let run = simulate_load(|index, now_ms| match index == 8 && now_ms < 2_000 {
        true => Behavior::Disconnected,
        false => Behavior::Healthy,
    });
    assert!(
        run.find_max_latency(LOAD_MS) <= HEALTHY_MS && run.compute_share(8..9, 8_000..LOAD_MS.end) > 18.0
    );
}

#[test]
fn responsive_censor_is_hedged_and_suspended_for_longer_each_time() {
    let run = simulate_load(|index, _| if index == 8 { Behavior::Censoring } else { Behavior::Healthy });
    assert!(run.find_max_latency(LOAD_MS) < 200, "{}", run.find_max_latency(LOAD_MS));
    let slow_count = run.iter_outcomes(LOAD_MS).filter(|(_, latency_ms)| *latency_ms > HEALTHY_MS).count();
    assert!(slow_count < run.records.len() / 40, "{slow_count}");
}

#[test]
fn outage_of_every_validator_loses_nothing_and_causes_no_storm() {
    for behavior in [Behavior::Paused, Behavior::Disconnected] {
        let run = simulate_fault(behavior, ALL);
        assert!(run.find_max_latency(LOAD_MS) < 3_000 + 2 * HEALTHY_MS, "{behavior:?}");
        let copy_count = run.statistics.hedged_count + run.statistics.failed_over_count;
        assert!(copy_count < run.statistics.submitted_count / 8, "{behavior:?}: {:?}", run.statistics);
    }
}

#[test]
fn refusal_is_reported_if_no_validator_can_help() {
    for (code, indexes) in
        [(ErrorCode::Halted, ALL), (ErrorCode::Overloaded, ALL), (ErrorCode::FeeTooLow, OWN_SITE)]
    {
        let run = simulate_load(|index, now_ms| match indexes.contains(&index) && now_ms >= 1_000 {
            true => Behavior::Refusing(code),
            false => Behavior::Healthy,
        });
        let mut records = run.records.iter().filter(|record| record.submit_ms >= 1_000);
        assert!(records.all(|record| record.is_refused));
    }
}

#[test]
fn validated_transactions_are_refused_only_if_two_validators_refuse() {
    for code in [ErrorCode::Overloaded, ErrorCode::InvalidSignature] {
        for (indexes, is_refused) in [(9..10, false), (ALL, true)] {
            let run = simulate_router(true, |index, _| match indexes.contains(&index) {
                true => Behavior::Refusing(code),
                false => Behavior::Healthy,
            });
            let is_expected =
                |record: &Record| record.is_refused == is_refused && record.outcome.is_none() == is_refused;
            assert!(run.records.iter().all(is_expected), "{code:?} on {indexes:?}");
        }
    }
}

/// Returns a router whose two validators have replied, and the one that wallet 0 uses.
fn connect_router() -> (Router<u64>, usize) {
    let mut router = Router::new(2, DEFAULT_HEDGE_DELAY, Duration::from_secs(5));
    for index in 0..2 {
        router.handle_connection(index, Duration::ZERO);
        router.handle_reply(index, ProbeReply { height: 1, is_stale: false }, Duration::ZERO);
    }
    (router, compute_home_index(WalletId(0), 2))
}

#[test]
fn move_sends_every_pending_nonce_in_order_and_marks_a_later_refusal() {
    let ((mut router, home), now) = (connect_router(), Duration::ZERO);
    for nonce in [3, 1, 2] {
        assert_eq!(router.submit_transaction(WalletId(0).into(), nonce, nonce, now), Some(home));
    }
    router.handle_disconnection(home, now);
    router.submit_transaction(WalletId(0).into(), 4, 4, now);
    let (keys, nonces): (Vec<_>, Vec<_>) =
        router.take_batch(1 - home, 9, now).transactions.into_iter().unzip();
    assert_eq!(nonces, [1, 2, 3, 4]);
    let error = RpcError::new(ErrorCode::FeeTooLow, "");
    assert_eq!(router.handle_refusal(home, keys[0], &error, now), RefusalAction::Ignore);
    for (key, has_other_copy) in [(keys[0], true), (keys[3], false)] {
        assert_eq!(
            router.handle_refusal(1 - home, key, &error, now),
            RefusalAction::Report { has_other_copy }
        );
    }
}

#[test]
fn own_pause_makes_no_validator_late() {
    let ((mut router, home), pause) = (connect_router(), Duration::from_millis(50));
    assert!(router.get_selector().start_probe(home, Duration::ZERO, Duration::ZERO));
    assert_eq!(router.get_selector().get_delay(home, pause), pause);
    router.get_selector().record_own_pause(pause, pause);
    assert_eq!(router.get_selector().get_delay(home, pause), Duration::ZERO);
}

#[test]
fn sender_without_an_outcome_times_out_once() {
    let (mut router, _) = connect_router();
    router.submit_transaction(WalletId(0).into(), 7, 7, Duration::ZERO);
    assert_eq!(
        [5, 6, 7].map(|seconds| router.handle_tick(Duration::from_secs(seconds))),
        [vec![], vec![7], vec![]]
    );
    assert_eq!(router.get_statistics().pending_count, 0);
}

/// Returns whether a sender of `pending_count` transactions without an outcome is hedged within `duration_ms`. Its
/// validator's replies take `reply_delay_ms`, and the other's take no time.
fn is_sender_hedged(pending_count: u64, reply_delay_ms: u64, duration_ms: u64) -> bool {
    let ((mut router, home), mut reply_times_ms) = (connect_router(), [None; 2]);
    for nonce in 0..pending_count {
        router.submit_transaction(WalletId(0).into(), nonce, nonce, Duration::ZERO);
    }
    for now_ms in 0..duration_ms {
        let now = Duration::from_millis(now_ms);
        router.submit_transaction(WalletId(0).into(), pending_count + now_ms, 0, now);
        router.handle_tick(now);
        for (index, reply_time_ms) in reply_times_ms.iter_mut().enumerate() {
            if router.take_batch(index, usize::MAX, now).has_probe {
                *reply_time_ms = Some(now_ms + if index == home { reply_delay_ms } else { 0 });
            }
            if reply_time_ms.take_if(|time_ms| *time_ms <= now_ms).is_some() {
                router.handle_reply(index, ProbeReply { height: 1, is_stale: false }, now);
            }
        }
    }
    router.get_statistics().hedged_count > 0
}

#[test]
fn busy_sender_moves_only_if_the_delay_exceeds_the_admission_of_its_copies() {
    for (pending_count, reply_delay_ms, expected) in [(10, 20, true), (6_000, 20, false), (6_000, 70, true)] {
        let actual = is_sender_hedged(pending_count, reply_delay_ms, 200);
        assert_eq!(actual, expected, "pending_count is {pending_count}, reply_delay_ms is {reply_delay_ms}");
    }
}

#[test]
fn sender_above_the_hedge_budget_leaves_a_responsive_censor() {
    assert!(is_sender_hedged(9_000, 0, 1_500));
}

#[test]
fn busy_sender_leaves_a_censor_whose_delay_does_not_justify_a_move() {
    assert!(is_sender_hedged(6_000, 20, 1_500));
}

#[test]
fn late_gateway_keeps_the_senders_that_it_has_forwarded_and_that_a_standby_reports() {
    for has_standby in [false, true] {
        let ((mut router, home), from_millis) = (connect_router(), Duration::from_millis);
        (0..2).filter(|_| has_standby).for_each(|index| router.enable_standby(index));
        let mut wallets = (0..).map(WalletId).filter(|wallet| compute_home_index(*wallet, 2) == home);
        let (mut moved, mut standby_copies) = (Vec::new(), Vec::new());
        // `home` pauses at 20 ms.
        for time_ms in 0..50 {
            let now = from_millis(time_ms);
            router.handle_tick(now);
            if [5, 21].contains(&time_ms) {
                router.submit_transaction(wallets.next().unwrap().into(), 0, time_ms, now);
            }
            for index in Vec::from_iter((0..2).filter(|index| router.has_batch(*index))) {
                let batch = router.take_batch(index, 9, now);
                if batch.has_probe && (index != home || time_ms < 20) {
                    router.handle_reply(index, ProbeReply { height: 1, is_stale: false }, now);
                }
                if index != home {
                    moved.extend(batch.transactions.into_iter().map(|(_, payload)| payload));
                    standby_copies.extend(batch.standby_copies);
                }
            }
        }
        moved.sort_unstable();
        assert_eq!(moved, if has_standby { vec![21] } else { vec![5, 21] });
        assert_eq!(standby_copies.len(), 2 * usize::from(has_standby));
        assert!(standby_copies.into_iter().all(|(key, _)| router.handle_outcome(
            1 - home,
            key,
            from_millis(50)
        )));
    }
}

#[test]
fn successor_of_a_reported_refusal_is_not_hedged() {
    let ((mut router, home), now) = (connect_router(), Duration::ZERO);
    (0..2).for_each(|nonce| _ = router.submit_transaction(WalletId(0).into(), nonce, nonce, now));
    let keys = router.take_batch(home, 9, now).transactions.into_iter().map(|(key, _)| key);
    for (key, code) in keys.zip([ErrorCode::FeeTooLow, ErrorCode::Overloaded]) {
        let action = router.handle_refusal(home, key, &RpcError::new(code, ""), now);
        assert_eq!(action, RefusalAction::Report { has_other_copy: false });
    }
}

#[test]
fn clients_with_one_preferred_validator_select_the_first_that_works() {
    let mut selector = Selector::new(3, DEFAULT_HEDGE_DELAY);
    selector.max_preferred_count = 1;
    for index in [2, 0, 1] {
        selector.start_probe(index, Duration::ZERO, Duration::ZERO);
        selector.record_reply(index, Duration::ZERO, ProbeReply { height: 1, is_stale: false });
    }
    for index in 0..3 {
        assert!((0..20).all(|wallet| selector.select_endpoint(WalletId(wallet)) == Some(index)));
        selector.record_failure(index, Duration::ZERO);
    }
}

#[test]
fn overloaded_causes_no_hedge_while_most_validators_refuse() {
    let ((mut router, _), error) = (connect_router(), RpcError::from_full_queue("the queue", 100));
    let mut refuse_submission = |index, skipped_count, time_ms| {
        let now = Duration::from_millis(time_ms);
        let mut wallets = (0..).map(WalletId).filter(|wallet| compute_home_index(*wallet, 2) == index);
        router.submit_transaction(wallets.nth(skipped_count).unwrap().into(), 0, 0, now);
        let (key, _) = *router.take_batch(index, 9, now).transactions.last().unwrap();
        router.handle_refusal(index, key, &error, now) == RefusalAction::Ignore
    };
    let hedges = [(0, 0, 0), (1, 0, 1), (0, 1, 2)]
        .map(|(index, skipped_count, time_ms)| refuse_submission(index, skipped_count, time_ms));
    assert_eq!(hedges, [true, false, false]);
}
