//! Transfers on a link that is slow, or that consensus needs too.

use super::*;
use crate::fetcher::transfer::Transfers;
use crate::snapshot_download::DownloadError;

const END_HEIGHT: u64 = 4_000;

/// Backfills from four peers. A request for an object that `is_saturating` starts a catch-up, which ends after the step.
/// Returns each step's requests, and whether a lag during the step is replayed.
fn run_backfill(is_saturating: fn(&Object) -> bool) -> Vec<(Vec<Object>, bool)> {
    let (target, requests) = (PartialHistory::new(END_HEIGHT, Some(1..END_HEIGHT)), RefCell::new(Vec::new()));
    let mut peers = Peers::new(|_, object| {
        target.is_catching_up.set(target.is_catching_up() || is_saturating(object));
        requests.borrow_mut().push(object.clone());
        target.chain.serve_object(object)
    });
    let (mut backfill, mut steps) = (Backfill::new(OWN_ID, Vec::new()), Vec::new());
    while !target.list_heights().is_empty() {
        assert!(steps.len() < 1_000, "{:?} remain", target.list_heights());
        let start_time = peers.time;
        peers.run_backfill_step(&mut backfill, &target, &target.chain.build_sets(), &list_ids(4));
        target.is_catching_up.set(false);
        steps.push((requests.take(), backfill.throttle.is_replay_preferred(start_time)));
    }
    steps
}

fn count_blocks(object: &Object) -> u64 {
    if let Object::Blocks { heights } = object { heights.end - heights.start } else { 0 }
}

#[test]
fn a_backfill_yields_the_link_to_each_catch_up_and_requests_nothing_twice() {
    let steps = run_backfill(|_| true);
    let block_counts: Vec<u64> =
        steps.iter().map(|(requests, _)| requests.iter().map(count_blocks).sum()).collect();
    assert_eq!(block_counts.iter().sum::<u64>(), END_HEIGHT - 1);
    let first_index = block_counts.iter().position(|count| *count > 0).unwrap();
    assert!(first_index > 0, "the header walk continued during a catch-up");
    for (index, (requests, is_replay_preferred)) in steps.iter().enumerate().skip(first_index + 1) {
        assert!(requests.len() == 1 && block_counts[index] <= 16, "step {index} requested {requests:?}");
        assert!(is_replay_preferred, "a snapshot would widen the gap after step {index}");
    }
}

#[test]
fn a_throttled_backfill_doubles_its_batches_after_each_step_without_a_catch_up() {
    let steps = run_backfill(|object| matches!(object, Object::Blocks { heights } if heights.start == 1));
    let batch_lengths = steps.iter().map(|(requests, _)| requests.iter().map(count_blocks).max().unwrap());
    assert_eq!(Vec::from_iter(batch_lengths), [256, 16, 32]);
}

#[test]
fn a_backfill_on_a_saturated_link_requests_few_batches_twice() {
    const BATCH_COUNT: u64 = 24;
    const REPLY_DURATION: Duration = Duration::from_millis(300);
    let target = PartialHistory::new(256 * BATCH_COUNT + 1, [1..2, 2..256 * BATCH_COUNT + 1]);
    let (mut idle_time, request_count) = (Duration::ZERO, Cell::new(0));
    // All peers share one link, which carries one batch at a time.
    let mut peers = Peers::with_delays(16 * REPLY_DURATION, |mut time, _, object| {
        if matches!(object, Object::Blocks { .. }) {
            request_count.set(request_count.get() + 1);
            idle_time = idle_time.max(time) + REPLY_DURATION;
            time = idle_time;
        }
        (time, target.chain.serve_object(object))
    });
    let mut backfill = Backfill::new(OWN_ID, Vec::new());
    while !target.list_heights().is_empty() {
        peers.run_backfill_step(&mut backfill, &target, &target.chain.build_sets(), &list_ids(4));
    }
    assert!(
        request_count.get() < BATCH_COUNT * 3 / 2,
        "{request_count:?} requests for {BATCH_COUNT} batches"
    );
}

#[test]
fn a_transfer_below_the_minimum_rate_ends_early() {
    let (length, mut idle_time, mut chunk_count) = (10_000 * CHUNK_BYTES, Duration::ZERO, 0);
    // The peer never times out, but sends 21 MB/s.
    let mut peers = Peers::with_delays(Duration::from_millis(400), |time, _, _| {
        idle_time = idle_time.max(time) + Duration::from_millis(50);
        (idle_time, Answer::Chunk(Chunk { object_length: length, bytes: vec![0; CHUNK_BYTES as usize] }))
    });
    let count_chunk = |_, _: &[u8]| {
        chunk_count += 1;
        Ok(())
    };
    let object = Object::Snapshot { height: 1 };
    let result = peers.run_task(async |fetcher| {
        fetcher.fetch_chunks(&list_ids(1), &object, length, 32e6, count_chunk).await
    });
    assert!(matches!(result, Err(DownloadError::Slow(_))), "{result:?}");
    assert!(chunk_count <= 24, "{chunk_count} chunks");
}

#[test]
fn a_first_transfer_outlasts_its_timeout_only_while_chunks_arrive() {
    for is_peer_silent in [false, true] {
        let mut peers = Peers::with_delays(TIMEOUT, |time, _, _| {
            let answer = if is_peer_silent {
                Answer::Silence
            } else {
                Answer::Object(vec![0; 2 * CHUNK_BYTES as usize])
            };
            (time + TIMEOUT * 5 / 4, answer)
        });
        let completion = peers.run_task(async |fetcher| {
            let mut transfers = Transfers::with_link_probe(fetcher);
            transfers.start_transfer(ValidatorId(1), Object::Offers);
            transfers.wait_for_completion(None).await.unwrap()
        });
        assert_eq!(completion.bytes.is_err(), is_peer_silent);
        assert!(completion.duration >= 2 * TIMEOUT, "the transfer ended after {:?}", completion.duration);
    }
}
