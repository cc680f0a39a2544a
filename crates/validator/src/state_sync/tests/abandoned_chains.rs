//! Peers that hold the validly confirmed blocks of a chain that a restart has abandoned.

use std::ops::Range;

use super::*;
use crate::state_sync::linked_ids::MAX_HEADER_COUNT;

/// Builds the chain of [`Chain::with_fork`] without the blocks at `missing_heights`.
pub(super) fn build_history(last_height: u64, fork_height: u64, missing_heights: Range<u64>) -> Chain {
    let mut chain = Chain::with_fork(last_height, fork_height);
    chain.blocks.retain(|block| !missing_heights.contains(&block.summary.header.height));
    chain
}

fn read_batch(chain: &Chain, heights: Range<u64>) -> Option<BlockBatch> {
    let index = chain.blocks.partition_point(|block| block.summary.header.height < heights.start);
    let count = heights.take_while(|height| chain.find_summary(*height).is_some()).count();
    if count == 0 {
        let next_height = chain.blocks.get(index)?.summary.header.height;
        // Pruning removes only a prefix.
        return Some(match index {
            0 => BlockBatch::Gap { next_height },
            _ => BlockBatch::GapWhileRepairing { next_height },
        });
    }
    let blocks = chain.blocks[index..][..count].to_vec();
    let confirmation = chain.confirm_block(&blocks[count - 1].summary);
    Some(BlockBatch::Blocks { blocks, results: Vec::new(), confirmation })
}

/// Connects to one peer per history. Without `has_headers`, they ignore requests for headers like release 0.3.0.
pub(super) fn connect_peers(histories: Vec<Chain>, has_headers: bool) -> (Fetcher, Vec<ValidatorId>) {
    connect_restarted_peers(histories, has_headers, Some(None))
}

/// The peers answer a request for their restart slot with `reported_slot`, or refuse it.
fn connect_restarted_peers(
    histories: Vec<Chain>,
    has_headers: bool,
    reported_slot: Option<Option<Slot>>,
) -> (Fetcher, Vec<ValidatorId>) {
    let ((handle, queues), peers) =
        (SyncHandle::new(), (0..histories.len() as u16).map(ValidatorId).collect());
    let answer_request = move |peer: ValidatorId, frame: bytes::Bytes| {
        let (chain, request) = (&histories[peer.to_index()], decode_request(&frame));
        let send_reply = |bytes: Option<Vec<u8>>| {
            let chunk = bytes.map(|bytes| Chunk { object_length: bytes.len() as u64, bytes });
            handle.handle_frame(peer, &SyncMessage::Reply(Reply { id: request.id, chunk }).encode());
        };
        match request.object.clone() {
            Object::Blocks { heights } => send_reply(read_batch(chain, heights).map(|batch| encode(&batch))),
            Object::RestartSlot => send_reply(reported_slot.as_ref().map(encode)),
            Object::Results { heights } if has_headers => {
                let results = heights.rev().map_while(|height| Some(chain.find_summary(height)?.result));
                send_reply(Some(encode(&Vec::from_iter(results))))
            }
            _ if has_headers => assert!(answer_header_request(chain, &handle, peer, &frame)),
            _ => {}
        }
    };
    // Replies are queued before the fetcher waits, so only an ignored request reaches the timeout.
    let timeout = Duration::from_secs(if has_headers { 60 } else { 1 });
    (Fetcher::new(Arc::new(answer_request), queues.replies, timeout), peers)
}

/// Backfills `gap` of [`Chain::with_height`], and returns the heights that remain. The target asserts each block's id.
fn backfill_gap(gap: Range<u64>, histories: Vec<Chain>, has_headers: bool) -> Vec<Range<u64>> {
    let (chain, (mut fetcher, peers)) =
        (Arc::new(Chain::with_height(gap.end)), connect_peers(histories, has_headers));
    let (target, mut backfill) =
        (MissingHeights(Mutex::new(vec![gap]), chain.clone()), Backfill::new(ValidatorId(9), None));
    for _ in 0..12 {
        backfill.run_step(&target, &mut fetcher, &chain.build_sets(), &peers).unwrap();
    }
    target.list_heights()
}

#[test]
fn a_backfill_stores_no_abandoned_block() {
    for has_headers in [true, false] {
        assert_eq!(
            backfill_gap(4..9, vec![Chain::with_fork(6, 5)], has_headers),
            [Range { start: 4, end: 9 }]
        );
        let histories = vec![Chain::with_fork(700, 5), Chain::with_height(600), Chain::with_fork(700, 300)];
        assert_eq!(backfill_gap(2..600, histories, has_headers), []);
    }
}

#[test]
fn a_backfill_links_a_long_gap_through_the_histories_of_several_peers() {
    let end_height = 40 * MAX_HEADER_COUNT + 7;
    let histories = [0..3_000, 3_000..end_height].map(|missing| build_history(end_height, u64::MAX, missing));
    assert_eq!(backfill_gap(1..end_height, histories.into(), true), []);
}

#[test]
fn below_a_header_that_no_holder_has_a_backfill_stores_only_blocks_that_precede_its_restart_plan() {
    // Validator 0 has all the stake. If it only lags, a holder may still exist.
    for (holder_height, fork_height, restart_slot, expected_height) in [
        (900, u64::MAX, None, 401),
        (900, u64::MAX, Some(Slot(450)), 401),
        (900, 5, Some(Slot(7)), 2),
        (0, 5, None, 2),
    ] {
        let histories =
            vec![build_history(holder_height, u64::MAX, 0..500), Chain::with_fork(400, fork_height)];
        let (chain, (mut fetcher, peers)) =
            (Arc::new(Chain::with_height(900)), connect_peers(histories, true));
        let target = MissingHeights(Mutex::new(vec![Range { start: 2, end: 500 }]), chain.clone());
        let mut backfill = Backfill::new(ValidatorId(9), restart_slot);
        for _ in 0..12 {
            backfill.run_step(&target, &mut fetcher, &chain.build_sets(), &peers).unwrap();
        }
        assert_eq!(target.list_heights(), [Range { start: expected_height, end: 500 }]);
    }
}

/// Backfills the heights 2 to 499 of a validator without a plan, and returns the first one that remains. Validator 0
/// has all the stake.
fn backfill_without_plan(histories: [Chain; 2], reported_slot: Option<Option<Slot>>) -> u64 {
    let (mut fetcher, peers) = connect_restarted_peers(histories.into(), true, reported_slot);
    let chain = Arc::new(Chain::with_height(900));
    let target = MissingHeights(Mutex::new(vec![Range { start: 2, end: 500 }]), chain.clone());
    let mut backfill = Backfill::new(ValidatorId(9), None);
    for _ in 0..12 {
        backfill.run_step(&target, &mut fetcher, &chain.build_sets(), &peers).unwrap();
    }
    target.list_heights()[0].start
}

#[test]
fn below_a_header_that_no_holder_has_a_validator_without_a_plan_uses_that_of_its_peers() {
    for (fork_height, reported_slot, expected_height) in [
        (5, Some(Some(Slot(7))), 2),
        (5, None, 2),
        (u64::MAX, Some(Some(Slot(450))), 401),
        (u64::MAX, Some(None), 401),
    ] {
        let histories = [build_history(900, u64::MAX, 0..500), Chain::with_fork(400, fork_height)];
        assert_eq!(backfill_without_plan(histories, reported_slot), expected_height, "{reported_slot:?}");
    }
}

#[test]
fn below_a_header_that_no_holder_has_over_a_third_of_the_stake_supplies_blocks_above_a_restart() {
    let histories = [build_history(900, u64::MAX, 401..500), Chain::with_fork(400, 5)];
    assert_eq!(backfill_without_plan(histories, Some(Some(Slot(7)))), 401);
}

/// In an overlay, the connected peers have under 1/3 of the stake.
#[test]
fn below_a_header_that_no_holder_has_a_validator_that_is_not_connected_supplies_blocks() {
    let histories = vec![build_history(900, u64::MAX, 401..500), Chain::with_height(400)];
    let (chain, (mut fetcher, peers)) = (Arc::new(Chain::with_height(900)), connect_peers(histories, true));
    let target = MissingHeights(Mutex::new(vec![Range { start: 2, end: 500 }]), chain.clone());
    let mut backfill = Backfill::new(ValidatorId(9), Some(Slot(7)));
    for _ in 0..12 {
        backfill.run_step(&target, &mut fetcher, &chain.build_sets(), &peers[1..]).unwrap();
    }
    assert_eq!(target.list_heights(), [Range { start: 401, end: 500 }]);
}

/// Release 0.3.0 has run the restart procedure, or every directory with its plan has been replaced since.
#[test]
#[should_panic(expected = "abandoned blocks were accepted")]
fn known_issue_a_backfill_takes_unlinked_blocks_if_no_validator_has_the_restart_plan() {
    backfill_without_plan([build_history(900, u64::MAX, 0..500), Chain::with_fork(400, 5)], Some(None));
}

#[test]
fn a_confirmation_covers_no_block_above_its_slot() {
    let chain = Chain::new();
    let mut summary = chain.blocks[2].summary;
    for (slot, is_valid) in [(summary.header.slot, true), (chain.blocks[1].summary.header.slot, false)] {
        summary.header.slot = slot;
        let confirmation = chain.confirm_block(&summary);
        let result = verify_batch(&chain.build_sets(), &(1..4), chain.blocks.clone(), &[], &confirmation);
        assert_eq!(result.is_ok(), is_valid, "a confirmation at slot {slot}");
    }
}

/// Offers the snapshot at height 10 of [`Chain::with_height`] from the last of `histories`. Only the first has stake.
fn check_snapshot_at(
    certified_slot: Slot,
    local_chain: &Chain,
    histories: Vec<Chain>,
    restart_slot: Option<Slot>,
) -> anyhow::Result<()> {
    let (source, (mut fetcher, peers)) = (Chain::with_height(10), connect_peers(histories, true));
    let sidecar =
        SnapshotSidecar { finality: source.build_confirmation(), ancestors: vec![source.blocks[9].summary] };
    let sources = [*peers.last().unwrap()];
    let witnesses = Witnesses { peers, restart_slot, ..build_witnesses(&[], certified_slot) };
    check_snapshot_chain(local_chain, &mut fetcher, &source.build_sets(), &sources, &witnesses, &sidecar)
}

fn check_snapshot(
    local_chain: &Chain,
    histories: Vec<Chain>,
    restart_slot: Option<Slot>,
) -> anyhow::Result<()> {
    check_snapshot_at(Slot(20), local_chain, histories, restart_slot)
}

#[test]
fn a_pending_plan_takes_no_snapshot_above_its_certificate_from_one_source() {
    for local_height in [0, 2] {
        let histories = vec![Chain::with_height(0), Chain::with_height(10)];
        assert!(
            check_snapshot_at(Slot(5), &Chain::with_height(local_height), histories, Some(Slot(5))).is_err()
        );
    }
}

#[test]
fn a_pending_plan_takes_no_snapshot_above_its_certificate_although_its_sidecar_extends_the_local_chain() {
    for (certified_slot, expected) in [(Slot(5), false), (Slot(13), true)] {
        let source = Chain::with_height(10);
        let (mut fetcher, peers) = connect_peers(vec![Chain::with_height(0), Chain::with_height(10)], true);
        let ancestors = source.blocks.iter().map(|block| block.summary).collect();
        let sidecar = SnapshotSidecar { finality: source.build_confirmation(), ancestors };
        let witnesses =
            Witnesses { peers, restart_slot: Some(Slot(5)), ..build_witnesses(&[], certified_slot) };
        let (local_chain, sets) = (Chain::with_height(2), source.build_sets());
        let result =
            check_snapshot_chain(&local_chain, &mut fetcher, &sets, &[ValidatorId(1)], &witnesses, &sidecar);
        assert_eq!(result.is_ok(), expected);
    }
}

#[test]
fn after_a_restart_a_snapshot_needs_a_link_or_a_correct_holder() {
    let build_pruned = || build_history(10, u64::MAX, 0..9);
    let (resumed, lagging, restart_slot) = (Chain::with_fork(4, 3), Chain::with_height(4), Some(Slot(5)));
    for other in [Chain::with_height(0), Chain::with_fork(12, 3), build_history(14, 3, 0..12)] {
        let result = check_snapshot(&resumed, vec![other, build_pruned()], restart_slot);
        assert!(result.is_err(), "a snapshot of another chain was accepted");
    }
    let mut mixed = Chain::with_height(10);
    mixed.blocks[3] = resumed.blocks[3].clone();
    let result = check_snapshot(&resumed, vec![Chain::with_height(0), mixed], restart_slot);
    assert!(result.is_err(), "a source that also serves the local block has replaced the chain");

    check_snapshot(&lagging, vec![build_pruned(), build_pruned()], restart_slot).unwrap();
    check_snapshot(&lagging, vec![Chain::with_height(0), Chain::with_height(10)], restart_slot).unwrap();
}

/// In an overlay, the connected peers have under 1/3 of the stake.
#[test]
fn a_validator_that_is_not_connected_counts_as_a_holder_of_a_snapshot() {
    for (fork_height, expected) in [(u64::MAX, true), (6, false)] {
        let source = Chain::with_height(10);
        let histories = vec![build_history(10, fork_height, 0..9), build_history(10, u64::MAX, 0..9)];
        let (mut fetcher, _) = connect_peers(histories, true);
        let ancestors = vec![source.blocks[9].summary];
        let sidecar = SnapshotSidecar { finality: source.build_confirmation(), ancestors };
        let witnesses = Witnesses { restart_slot: Some(Slot::GENESIS), ..build_witnesses(&[1], Slot(20)) };
        let (local_chain, sets) = (Chain::with_height(4), source.build_sets());
        let result =
            check_snapshot_chain(&local_chain, &mut fetcher, &sets, &witnesses.peers, &witnesses, &sidecar);
        assert_eq!(result.is_ok(), expected, "{result:?}");
    }
}

#[test]
fn one_pruned_source_suffices_without_a_restart_or_below_its_plan() {
    for (local_height, restart_slot) in [(4, None), (4, Some(Slot(13))), (0, Some(Slot::GENESIS))] {
        let histories = vec![Chain::with_height(0), build_history(10, u64::MAX, 0..9)];
        check_snapshot(&Chain::with_height(local_height), histories, restart_slot).unwrap();
    }
}
