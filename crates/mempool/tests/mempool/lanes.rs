//! Broadcast batches, compact proposals and faulty origins.

use std::time::Duration;

use bytes::Bytes;
use mesa_mempool::is_lane_frame;
use mesa_types::*;

use crate::ledger::*;
use crate::support::*;

#[test]
fn every_peer_rebuilds_a_block_from_a_short_proposal() {
    let mut network = Network::new(10, LANE_VERSION);
    (0..1_000).for_each(|wallet| _ = network.submit_nonces(wallet as usize % 10, wallet, 0..1));
    let block = network.run_slot();
    assert_eq!((block.get_entry_count(), network.delivery_count), (1_000, 9));
    assert!(
        network.compact_proposal.len() < 1_000,
        "the proposal has {} bytes",
        network.compact_proposal.len()
    );
    assert_eq!(network.sent_frames.len(), 10 * 9);
}

#[test]
fn earlier_rules_versions_and_overlays_send_no_lane_frame() {
    for mut network in [Network::new(4, FORWARDING_VERSION), Network::new(65, LANE_VERSION)] {
        network.submit_nonces(0, 1, 0..1);
        assert_eq!(list_keys(&network.run_slot()), [(1, 0)]);
        assert!(network.compact_proposal.is_empty());
        assert_eq!(
            Vec::from_iter(network.sent_frames.iter().map(|(.., frame)| is_lane_frame(frame))),
            [false]
        );
    }
}

#[test]
fn an_origin_of_an_overlay_forwards_eight_batches_per_slot() {
    let mut network = Network::new(65, LANE_VERSION);
    let mut frame_count = 0;
    for wallet in 0..100 {
        network.submit_nonces(0, wallet, 0..1);
        let origin = &mut network.mempools[0];
        origin.handle_deadline(Duration::from_secs(1) + SLOT_DURATION * wallet / 100);
        frame_count += std::iter::from_fn(|| origin.poll_action()).count();
    }
    // An idle lane has saved one token.
    assert_eq!(frame_count, 8 + 1);
}

/// Returns how many copies of its lane the only busy origin of 40 sends.
fn count_copies_of_busy_origin(is_lost: fn(usize, usize) -> bool) -> usize {
    let mut network = Network::new(40, LANE_VERSION);
    network.is_lost = is_lost;
    (0..1_000).for_each(|wallet| _ = network.submit_nonces(0, wallet, 0..16));
    let mut payload_bytes = 0;
    for _ in 0..30 {
        let block = network.run_slot();
        payload_bytes += block.get_payload().len();
        assert_eq!(network.delivery_count, if block.get_entry_count() > 0 { 39 } else { 0 });
    }
    assert_eq!(network.ledger.codes.len(), 16_000);
    network.count_sent_bytes(0..1) / payload_bytes
}

#[test]
fn busy_origin_sends_through_relays_and_bypasses_silent_ones() {
    let counts = [|_, _| false, |from, _| from != 0 && from % 3 == 0].map(count_copies_of_busy_origin);
    assert!(counts[0] <= 10 && counts[1] < 39, "the origin sent {counts:?} copies to 39 peers");
}

#[test]
fn relay_cannot_change_a_batch() {
    let mut network = Network::new(40, LANE_VERSION);
    (0..200).for_each(|wallet| _ = network.submit_nonces(0, wallet, 0..1));
    network.exchange_frames();
    let (relay, target, frame) = network.sent_frames.iter().find(|(from, ..)| *from != 0).unwrap().clone();
    let mut changed = frame.to_vec();
    *changed.last_mut().unwrap() ^= 1;
    network.mempools[target].receive_frame(ValidatorId(relay as u16), changed.into());
    assert_eq!(
        (network.mempools[target].poll_action(), network.mempools[target].get_counters().ban_count),
        (None, 1)
    );
}

#[test]
fn withholding_origin_causes_one_round_of_requests_per_leader() {
    let mut network = Network::new(10, LANE_VERSION);
    network.is_lost = |from, to| from == 0 && to != 2;
    network.submit_nonces(0, 1, 0..1);
    assert_eq!((list_keys(&network.run_slot()), network.delivery_count), (vec![(1, 0)], 9));
    assert_eq!(network.mempools[2].get_counters().withheld_batch_count, 1);

    network.submit_nonces(0, 2, 0..1);
    assert_eq!(list_keys(&network.run_slot()), []);
    network.is_lost = |_, _| false;
    network.submit_nonces(0, 3, 0..1);
    network.run_slot();
    assert_eq!(list_keys(&network.run_slot()), [(3, 0)], "a quorum holds this batch");
    assert_eq!(network.mempools[1].get_counters().requested_batch_count, 1);
}

#[test]
fn lane_stays_suspect_after_its_second_window_with_a_withheld_batch() {
    let mut network = Network::new(4, LANE_VERSION);
    let mut wallets = 0..;
    // Each step starts a window of validator 2.
    let is_packed_at_once = [true, false, true, false].map(|is_withheld| {
        network.is_lost = if is_withheld { |from, to| from == 0 && to != 2 } else { |_, _| false };
        network.submit_nonces(0, wallets.next().unwrap(), 0..1);
        let entry_count = network.run_slot().get_entry_count();
        network.run_slots(15);
        entry_count == 1
    });
    assert_eq!(is_packed_at_once, [true, true, true, false]);
}

#[test]
fn missing_batch_is_requested_after_many_timeouts_and_not_during_a_catch_up() {
    for (certified_slot, expected_delivery_count) in [(Slot::GENESIS, 3), (Slot(64), 2)] {
        let mut network = Network::new(4, LANE_VERSION);
        network.certified_slot = certified_slot;
        (0..16).for_each(|_| network.abandon_window());
        network.is_lost = |_, to| to == 1;
        network.submit_nonces(0, 1, 0..1);
        network.run_slot();
        assert_eq!(network.delivery_count, expected_delivery_count, "certified_slot {certified_slot}");
    }
}

#[test]
fn leader_serves_a_batch_once_per_peer() {
    let mut network = Network::new(4, LANE_VERSION);
    network.is_lost = |_, to| to == 1;
    network.submit_nonces(0, 1, 0..1);
    network.run_slot();
    assert_eq!((network.delivery_count, network.mempools[2].get_counters().withheld_batch_count), (3, 0));
    let (.., request) = network.sent_frames.iter().find(|(from, ..)| *from == 1).unwrap().clone();
    network.mempools[2].receive_frame(ValidatorId(1), request);
    assert_eq!(network.mempools[2].poll_action(), None);
}

#[test]
fn lane_that_pays_nothing_gets_no_further_verification() {
    let mut network = Network::new(4, LANE_VERSION);
    let totals = [(); 2].map(|()| {
        for _ in 0..40 {
            network.inject_batch(1, (0..500).map(|wallet| build_transaction(wallet, 1)));
            network.run_slot();
        }
        network.verified_ahead_bytes
    });
    assert!(
        totals[0] > 0 && totals[0] < 2 << 20 && totals[1] == totals[0],
        "the verified bytes are {totals:?}"
    );
}

#[test]
fn damaged_frames_and_proposals_cause_no_panic_and_stop_no_other_lane() {
    let mut network = Network::new(40, LANE_VERSION);
    network.is_lost = |from, to| from == 1 && to != 2;
    (0..200).for_each(|wallet| _ = network.submit_nonces(usize::from(wallet < 2), wallet, 0..1));
    network.run_slot();
    network.submit_nonces(1, 500, 0..1);
    network.run_slots(2);
    let mut frames = Vec::from_iter(network.sent_frames.drain(..).map(|(.., frame)| frame));
    frames.sort_by_key(Bytes::len);
    frames.dedup_by_key(|frame| frame.len());
    for frame in frames.iter().chain([&network.compact_proposal]) {
        for index in 0..frame.len().min(400) {
            let mut changed = frame.to_vec();
            changed[index] ^= 0xFF;
            for damaged in [frame.slice(..index), changed.into()] {
                network.mempools[2].receive_proposal(Default::default(), ValidatorId(5), &damaged);
                network.mempools[2].receive_frame(ValidatorId(index as u16 % 30 + 4), damaged);
            }
        }
    }
    while network.mempools[2].poll_action().is_some() {}
    network.submit_nonces(3, 900, 0..1);
    assert!(list_keys(&network.run_slot()).contains(&(900, 0)));
}

#[test]
fn replayed_entries_pay_for_no_verification() {
    let mut network = Network::new(4, LANE_VERSION);
    let mut paid_bytes = 0;
    let totals = [1..40, 40..80].map(|nonces| {
        for nonce in nonces {
            (500..900).for_each(|wallet| _ = network.submit_nonces(2, wallet, nonce - 1..nonce));
            network
                .inject_batch(1, (500..900).map(|wallet| build_transaction(wallet, 0)).filter(|_| nonce > 1));
            network.inject_batch(1, (0..400).map(|wallet| build_transaction(wallet, 1)));
            paid_bytes += network.run_slot().get_payload().len();
        }
        network.verified_ahead_bytes - paid_bytes
    });
    assert!(totals[1] - totals[0] < 64 << 10, "the unpaid verified bytes are {totals:?}");
}

#[test]
fn forged_relay_frames_are_not_charged_to_the_origin_that_they_name() {
    let mut network = Network::new(40, LANE_VERSION);
    let header = [b"\xFFLANES\x01\x00\x01".as_slice(), &[1; 64], &[0; 4], b"\xB2\0\0", &[0xFF; 8]].concat();
    let frame = Bytes::from([header, vec![0; 1 << 20]].concat());
    network.mempools[..39]
        .iter_mut()
        .for_each(|mempool| mempool.receive_frame(ValidatorId(39), frame.clone()));
    (0..200).for_each(|wallet| _ = network.submit_nonces(0, wallet, 0..1));
    assert_eq!(network.run_slot().get_entry_count(), 200);
    let counters = network.mempools[..39].iter().map(|mempool| mempool.get_counters());
    assert!(counters.clone().all(|counters| counters.ban_count == 1));
    let request_count: u64 = counters.map(|counters| counters.requested_batch_count).sum();
    assert!(
        request_count <= 2,
        "request_count is {request_count}, expected only those of the banned relay's group"
    );
}

/// A receiver that lags behind a validator change cannot verify a joining origin.
#[test]
fn relay_of_an_origin_outside_the_validator_set_is_not_banned() {
    let mut network = Network::new(4, LANE_VERSION);
    for (origin, expected_ban_count) in [(4, 0), (3, 1)] {
        let header = [b"\xFFLANES\x01\x00\x01".as_slice(), &[1; 64], &[0; 4], &[0xB2, origin, 0], &[0xFF; 8]];
        network.mempools[0].receive_frame(ValidatorId(1), header.concat().into());
        assert_eq!(network.mempools[0].get_counters().ban_count, expected_ban_count, "origin {origin}");
    }
}

#[test]
fn block_is_sent_whole_if_its_layout_is_longer() {
    let mut network = Network::new(4, LANE_VERSION);
    network.submit_nonces(0, 0, 0..1);
    for wallet in 1..100 {
        let frame = [[0; 8].as_slice(), &frame_transactions([build_transaction(wallet, 0)])].concat();
        network.mempools[2].receive_frame(ValidatorId(1), frame.into());
    }
    assert_eq!((network.run_slot().get_entry_count(), network.compact_proposal.len()), (100, 0));
}

#[test]
fn forger_is_banned_without_verifying_large_blocks() {
    let mut network = Network::new(4, LANE_VERSION);
    (200..400).for_each(|wallet| _ = network.submit_nonces(0, wallet, 0..256));
    network.run_slots(4);
    for _ in 0..16 {
        network.inject_batch(1, [sign_body(&build_body(8, 0), Signature([1; 64]))]);
        assert!(network.run_slot().get_entry_count() > 1_500);
    }
    assert_eq!(
        (network.ledger.count_entries(Code::InvalidSignature), network.packing_verification_count),
        (1, 0)
    );
    assert_eq!(
        Vec::from_iter(network.mempools.iter().map(|mempool| mempool.get_counters().ban_count)),
        [1, 0, 1, 1]
    );
}

#[test]
fn steady_wallet_keeps_sending_while_twelve_blocks_are_late() {
    let mut network = Network::new(40, LANE_VERSION);
    for nonce in (0..12_000).step_by(300) {
        network.submit_nonces(0, 1, nonce..nonce + 300);
        network.run_slot();
    }
    let previous_bytes = network.verified_ahead_bytes;
    network.submit_nonces(0, 1, 12_000..20_000);
    (0..12).for_each(|_| network.exchange_frames());
    let sent_count =
        (network.verified_ahead_bytes - previous_bytes) / (build_transaction(1, 0).bytes.len() + 2);
    assert!((12 * 300..16 * 300).contains(&sent_count), "{sent_count} transactions were sent");
}

#[test]
fn forger_is_banned_although_its_batch_expires_before_the_confirmation() {
    let mut network = Network::new(4, LANE_VERSION);
    (200..600).for_each(|wallet| _ = network.submit_nonces(0, wallet, 0..16));
    for index in 0..80 {
        let first_nonce = 16 + 4 * u64::from(index);
        (200..600).for_each(|wallet| _ = network.submit_nonces(0, wallet, first_nonce..first_nonce + 4));
        // Each forgery follows a nonce gap, which is closed in the last slot of its batch's lifetime.
        network.inject_batch(1, [sign_body(&build_body(index, 1), Signature([1; 64]))]);
        index.checked_sub(32).inspect(|wallet| network.inject_batch(1, [build_transaction(*wallet, 0)]));
        network.run_slot();
    }
    let ended_count = network.ledger.count_entries(Code::InvalidSignature);
    assert!((1..=9).contains(&ended_count), "{ended_count} blocks were ended, expected at most 3 per leader");
}

#[test]
fn burst_waits_for_a_quorum_and_other_wallets_of_its_origin_do_not() {
    let mut network = Network::new(40, LANE_VERSION);
    for nonce in (0..6_000).step_by(300) {
        network.submit_nonces(0, 1, nonce..nonce + 300);
        network.run_slot();
    }
    network.submit_nonces(0, 1, 6_000..8_000);
    network.submit_nonces(0, 2, 0..1);
    let keys = list_keys(&network.run_slot());
    assert!(keys.contains(&(2, 0)) && keys.len() < 16, "the block has {} entries", keys.len());
    network.run_slots(12);
    assert_eq!(network.ledger.codes.len(), 8_001);
}

#[test]
fn origin_bypasses_its_relays_for_one_batch_per_slot() {
    let mut network = Network::new(40, LANE_VERSION);
    (0..1_000).for_each(|wallet| _ = network.submit_nonces(0, wallet, 0..16));
    network.is_lost = |from, to| from != 0 && to != 0;
    let lengths = [(); 24].map(|()| {
        network.sent_frames.clear();
        network.run_slot();
        network.count_sent_bytes(0..1)
    });
    let max_length = lengths.into_iter().max().unwrap();
    assert!((1 << 20..4 << 20).contains(&max_length), "the origin sent {lengths:?} bytes per slot");
}

#[test]
fn withholding_origin_delays_only_its_own_clients_until_they_fail_over() {
    let mut network = Network::new(10, LANE_VERSION);
    network.is_lost = |from, to| from == 0 && to != 2;
    for nonce in 0..80 {
        (0..10)
            .for_each(|origin| assert_eq!(network.submit_nonces(origin, origin as u32, nonce..nonce + 1), 1));
        let keys = list_keys(&network.run_slot());
        assert!(
            (1..10).all(|wallet| keys.contains(&(wallet, nonce))),
            "nonce {nonce}: the block has {keys:?}"
        );
    }
    network.run_slots(4);
    let stalled_nonce = network.get_nonce(0);
    assert!(stalled_nonce < 80);
    network.submit_nonces(1, 0, stalled_nonce..80);
    network.run_slots(12);
    assert_eq!(network.get_nonce(0), 80);
}

#[test]
fn idle_lane_raises_its_rate_before_a_block_contains_its_backlog() {
    let mut network = Network::with_cost_target(40, LANE_VERSION, 4_000_000);
    network.submit_nonces(0, 1, 0..1_000);
    network.run_slots(100);
    network.submit_nonces(0, 1, 1_000..9_000);
    let lengths = [(); 3].map(|()| {
        network.verified_ahead_bytes = 0;
        network.exchange_frames();
        network.verified_ahead_bytes >> 10
    });
    assert!(lengths[0] < 48 && lengths[1] >= 64 && lengths[2] >= 96, "the intervals had {lengths:?} KiB");
    network.run_slots(20);
    assert_eq!(network.get_nonce(1), 9_000);
}

#[test]
fn idle_lane_may_take_over_the_load_of_one_lane_but_not_of_all() {
    let [concentrated_kib, spread_kib] = [1, 10].map(|origin_count| {
        let mut network = Network::with_cost_target(40, LANE_VERSION, 4_000_000);
        network.submit_nonces(0, 1, 0..1_000);
        network.run_slots(20);
        for index in 0..24 {
            for wallet in 2..12 {
                network.submit_nonces(
                    1 + wallet as usize % origin_count,
                    wallet,
                    index * 70..(index + 1) * 70,
                );
            }
            network.run_slot();
        }
        network.submit_nonces(0, 1, 1_000..9_000);
        network.verified_ahead_bytes = 0;
        (0..16).for_each(|_| network.exchange_frames());
        network.verified_ahead_bytes >> 10
    });
    assert!(
        2 * concentrated_kib > 3 * spread_kib,
        "concentrated_kib is {concentrated_kib}, spread_kib is {spread_kib}"
    );
}

#[test]
fn steady_lane_that_fills_most_of_each_block_waits_for_no_quorum() {
    let mut network = Network::with_cost_target(40, LANE_VERSION, 4_000_000);
    let entry_counts = Vec::from_iter((0..40).map(|index| {
        network.submit_nonces(0, 1, index * 700..(index + 1) * 700);
        list_keys(&network.run_slot()).iter().filter(|(_, nonce)| *nonce >= index * 700).count()
    }));
    assert_eq!(entry_counts[32..], [700; 8], "the blocks had {entry_counts:?} entries of their own slot");
}

/// Returns a network whose unconfirmed blocks contain nonces 1,000 to 1,399 of wallet 1, from origin 1. Origin 0 has
/// just accepted those and one more.
fn move_busy_wallet(rules_version: u8) -> Network {
    let mut network = Network::new(4, rules_version);
    network.submit_nonces(1, 1, 0..1_000);
    network.run_slots(20);
    network.submit_nonces(1, 1, 1_000..1_400);
    assert_eq!(list_keys(&network.run_slot()).len(), 400);
    assert_eq!(network.submit_nonces(0, 1, 1_000..1_401), 401);
    network
}

#[test]
fn new_origin_of_a_busy_wallet_skips_what_unconfirmed_blocks_contain() {
    for rules_version in [FORWARDING_VERSION, LANE_VERSION] {
        let mut network = move_busy_wallet(rules_version);
        network.sent_frames.clear();
        assert_eq!(list_keys(&network.run_slot()), [(1, 1_400)]);
        assert!(network.count_sent_bytes(0..1) < 1_000, "it sent {} bytes", network.count_sent_bytes(0..1));
    }
}

#[test]
fn skipped_transactions_are_sent_if_their_block_and_their_first_lane_are_lost() {
    for rules_version in [FORWARDING_VERSION, LANE_VERSION] {
        let mut network = move_busy_wallet(rules_version);
        network.exchange_frames();
        *network.mempools[1].get_outbox().lock() = mesa_mempool::Outbox::new(CAPACITY);
        network.mempools.iter_mut().for_each(|mempool| mempool.ban_origin(mesa_types::ValidatorId(1)));
        network.abandon_window();
        network.run_slots(4);
        assert_eq!(network.get_nonce(1), 1_401);
    }
}
