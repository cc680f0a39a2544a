//! Peers that hold validly confirmed blocks of another chain, as a restart procedure of an earlier build left them.

use super::*;
use crate::checkpoints::CheckpointSync;

fn backfill_gap(gap: Range<u64>, histories: &[Chain]) -> Vec<(u64, u64)> {
    let target = PartialHistory::new(gap.end, Some(gap));
    backfill_from(&target, histories, &target.chain.build_sets(), &[])
}

#[test]
fn a_backfill_stores_no_abandoned_block() {
    assert_eq!(backfill_gap(4..9, &[Chain::with_fork(6, 5)]), [(4, 8)]);
    assert_eq!(
        backfill_gap(
            2..600,
            &[Chain::with_fork(700, 5), Chain::with_height(600), Chain::with_fork(700, 300)]
        ),
        []
    );
}

#[test]
fn a_holder_of_an_abandoned_chain_supplies_the_linked_blocks_below_its_fork() {
    let backfill = |first_height| {
        backfill_gap(
            1..3_000,
            &[Chain::with_fork(370, 40), Chain::with_gap(3_000, u64::MAX, 0..first_height)],
        )
    };
    assert_eq!(backfill(40), []);
    assert_eq!(backfill(41), [(1, 40)]);
}

#[test]
fn a_backfill_links_a_long_gap_through_the_histories_of_several_peers() {
    let end_height = 40 * MAX_RESULT_COUNT + 7;
    let histories =
        [0..3_000, 3_000..end_height].map(|missing| Chain::with_gap(end_height, u64::MAX, missing));
    assert_eq!(backfill_gap(1..end_height, &histories), []);
}

#[test]
fn a_backfill_takes_no_unlinked_blocks_if_no_validator_has_the_restart_plan() {
    assert_eq!(
        backfill_gap(2..500, &[Chain::with_gap(900, u64::MAX, 0..500), Chain::with_fork(400, 5)]),
        [(2, 499)]
    );
}

#[test]
fn a_trusted_result_links_the_blocks_below_a_gap() {
    let target = PartialHistory::new(900, Some(2..500));
    let histories =
        [Chain::with_gap(900, u64::MAX, 0..500), Chain::with_fork(400, 5), Chain::with_height(400)];
    let sets = target.chain.build_sets();
    assert_eq!(backfill_from(&target, &histories, &sets, &[]), [(2, 499)]);
    let trusted = TrustedResult { height: 390, result_hash: target.chain.find_result_hash(390).unwrap() };
    assert_eq!(backfill_from(&target, &histories, &sets, &[trusted]), [(391, 499)]);
}

#[test]
fn a_lost_result_disconnects_only_the_blocks_above_the_next_lower_checkpoint() {
    let (lost_height, end_height) =
        (2 * SHARED_CHECKPOINT_INTERVAL + 700, 3 * SHARED_CHECKPOINT_INTERVAL + 9);
    let target = PartialHistory::new(end_height, Some(1..end_height));
    let heights = [2, 3].map(|number| number * SHARED_CHECKPOINT_INTERVAL);
    target.store_checkpoints(&heights.map(|height| (height, target.chain.find_result_hash(height).unwrap())));
    let histories = [
        Chain::with_gap(end_height, u64::MAX, lost_height..lost_height + 1),
        Chain::with_fork(end_height, 5),
    ];
    assert_eq!(
        backfill_from(&target, &histories, &target.chain.build_sets(), &[]),
        [(heights[0] + 1, lost_height)]
    );
}

#[test]
fn a_checkpoint_needs_over_a_third_of_the_current_stake() {
    let end_height = 2 * SHARED_CHECKPOINT_INTERVAL;
    let histories = [
        Chain::with_fork(end_height, 5),
        Chain::with_height(SHARED_CHECKPOINT_INTERVAL),
        Chain::with_height(end_height),
    ];
    // Validator 3 is down.
    for (stakes, expected_count) in [([2, 1, 1, 2], 0), ([1, 1, 1, 1], 1), ([3, 1, 4, 1], 2)] {
        let target = PartialHistory::new(end_height, Some(1..end_height));
        let members = Members::new(target.chain.build_committee(&stakes, Slot(0)), OWN_ID, &[]);
        Peers::with_histories(&histories)
            .run_task(async |fetcher| CheckpointSync::default().run_step(&target, fetcher, &members).await);
        assert_eq!(target.checkpoints.borrow().len(), expected_count, "stakes {stakes:?}");
    }
}

/// In an overlay, the connected peers are a small part of the validators.
#[test]
fn a_validator_that_is_not_connected_is_dialed_for_a_missing_result() {
    let (target, is_dialed) = (PartialHistory::new(900, Some(2..500)), Cell::new(false));
    let histories = [Chain::with_height(900), Chain::with_height(400)];
    let mut peers = Peers::new(|peer, object| {
        is_dialed.set(is_dialed.get() || peer.0 == 0);
        histories[peer.to_index()].serve_object(object)
    });
    let mut backfill = Backfill::new(OWN_ID, Vec::new());
    for _ in 0..6 {
        let connected_peers = &list_ids(2)[usize::from(!is_dialed.get())..];
        peers.run_backfill_step(&mut backfill, &target, &target.chain.build_sets(), connected_peers);
    }
    assert_eq!(target.list_heights(), []);
}

#[test]
fn unavailable_heights_with_checkpoints_delay_no_repair_of_later_ones() {
    const END_HEIGHT: u64 = 20_000;
    // One silent peer, or a round trip between continents, makes each failed request for results slow.
    for (has_silent_peer, round_trip_ms) in [(true, 1), (false, 150)] {
        let target = PartialHistory::new(END_HEIGHT + 100, Some(1..END_HEIGHT));
        let heights = (0..END_HEIGHT).step_by(mesa_storage::CHECKPOINT_INTERVAL as usize);
        let find_hash = |height| (height, target.chain.find_result_hash(height).unwrap());
        target.store_checkpoints(&Vec::from_iter(heights.map(find_hash)));
        let (history, sets) =
            (Chain::with_gap(END_HEIGHT + 100, u64::MAX, 0..END_HEIGHT), target.chain.build_sets());
        let mut peers = Peers::with_delays(TIMEOUT, |time, peer, object| {
            let is_silent = has_silent_peer && peer.0 == 0;
            let answer = if is_silent { Answer::Silence } else { history.serve_object(object) };
            (time + Duration::from_millis(round_trip_ms), answer)
        });
        let mut backfill = Backfill::new(OWN_ID, Vec::new());
        target.missing.borrow_mut().push(END_HEIGHT + 10..END_HEIGHT + 20);
        for _ in 0..12 {
            peers.run_backfill_step(&mut backfill, &target, &sets, &list_ids(3));
        }
        assert_eq!(target.list_heights().len(), 1, "has_silent_peer {has_silent_peer}");
    }
}
