//! The choice of peers, and the decision that no holder remains.

use std::collections::BTreeSet;

use super::*;

#[test]
fn a_backfill_uses_several_peers_and_completes_despite_13_faulty_ones_of_40() {
    const LAST_HEIGHT: u64 = 6000;
    const UNAVAILABLE_HEIGHTS: Range<u64> = 10..20;
    let target =
        PartialHistory::new(LAST_HEIGHT + 1, [1..3, UNAVAILABLE_HEIGHTS, 30..31, 100..LAST_HEIGHT + 1]);
    let (chain, mut asked_peers) = (&target.chain, Vec::new());
    let mut peers = Peers::new(|peer, object| {
        let Object::Blocks { heights } = object.clone() else {
            return if peer.0 < 5 { Answer::Silence } else { chain.serve_object(object) };
        };
        asked_peers.push(peer.0);
        let end_height = if (9..13).contains(&peer.0) { heights.start + 1 } else { heights.end };
        let mut batch = chain.read_batch(heights.start..end_height).unwrap();
        match (peer.0, &mut batch) {
            (0..5, _) => return Answer::Silence,
            _ if UNAVAILABLE_HEIGHTS.contains(&heights.start) => {
                batch = BlockBatch::Gap { next_height: UNAVAILABLE_HEIGHTS.end }
            }
            (5..9, BlockBatch::Blocks { blocks, .. }) => blocks[0].receipts[0] ^= 1,
            _ => {}
        }
        Answer::Object(encode(&batch))
    });
    let mut backfill = Backfill::new(OWN_ID, Vec::new());
    for step_count in 0.. {
        if target.list_heights() == [UNAVAILABLE_HEIGHTS] {
            break;
        }
        assert!(step_count < 20, "{:?} remain", target.list_heights());
        peers.run_backfill_step(&mut backfill, &target, &chain.build_sets(), &list_ids(40));
    }
    drop(peers);
    assert_eq!(BTreeSet::from_iter(&asked_peers).len(), 40);
    assert!(
        asked_peers.len() < 400,
        "{} requests; peers that send single blocks are avoided",
        asked_peers.len()
    );
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum BackfillResult {
    Stored,
    Pruned,
}

#[derive(Clone, Copy, PartialEq)]
enum PeerHistory {
    Unreachable,
    Pruned,
    Repairing,
    HasBlock,
}

/// Backfills block 1 on validator 0, which has `own_stake`. `peers` has the stakes and histories of the ids from 1 on, and
/// the first `connected_count` of them are connected. A request connects any other that is reachable.
fn backfill_first_block(
    own_stake: u64,
    peers: &[(u64, PeerHistory)],
    connected_count: u16,
) -> Option<BackfillResult> {
    let target = PartialHistory { is_pruned: Some(false.into()), ..PartialHistory::new(2, Some(1..2)) };
    let stakes = Vec::from_iter(std::iter::once(own_stake).chain(peers.iter().map(|(stake, _)| *stake)));
    let chain = Chain {
        committee: (*target.chain.build_committee(&stakes, Slot(0))).clone(),
        ..Chain::with_height(1)
    };
    let connected_peers = RefCell::new(BTreeSet::from_iter((1..=connected_count).map(ValidatorId)));
    let mut network = Peers::new(|peer, _| {
        let batch = match peers[peer.to_index() - 1].1 {
            PeerHistory::Unreachable => return Answer::Silence,
            PeerHistory::Pruned => BlockBatch::Gap { next_height: 2 },
            PeerHistory::Repairing => BlockBatch::GapWhileRepairing { next_height: 2 },
            PeerHistory::HasBlock => chain.read_batch(1..2).unwrap(),
        };
        connected_peers.borrow_mut().insert(peer);
        Answer::Object(encode(&batch))
    });
    let mut backfill = Backfill::new(ValidatorId(0), Vec::new());
    for _ in 0..3 {
        let peers = Vec::from_iter(connected_peers.borrow().iter().copied());
        network.run_backfill_step(&mut backfill, &target, &chain.build_sets(), &peers);
    }
    let is_pruned = target.is_pruned == Some(true.into());
    target.list_heights().is_empty().then_some(if is_pruned {
        BackfillResult::Pruned
    } else {
        BackfillResult::Stored
    })
}

#[test]
fn a_block_is_not_given_up_while_a_possible_holder_is_unreachable() {
    use PeerHistory::*;
    assert_eq!(backfill_first_block(1, &[(0, Unreachable)], 0), None);
    assert_eq!(backfill_first_block(1, &[(0, Repairing), (0, Unreachable)], 1), None);
    assert_eq!(backfill_first_block(1, &[(1, Repairing), (1, Repairing), (1, Unreachable)], 2), None);
}

#[test]
fn a_block_is_given_up_if_every_id_or_a_quorum_with_complete_history_denies_it() {
    use PeerHistory::*;
    let expected = Some(BackfillResult::Pruned);
    assert_eq!(backfill_first_block(1, &[], 0), expected);
    assert_eq!(backfill_first_block(1, &[(1, Repairing), (0, Repairing)], 2), expected);
    assert_eq!(backfill_first_block(1, &[(1, Pruned), (1, Pruned), (1, Unreachable)], 2), expected);
}

#[test]
fn a_backfill_dials_the_validators_that_are_not_its_neighbors() {
    use PeerHistory::*;
    assert_eq!(backfill_first_block(1, &[(1, Pruned); 120], 16), Some(BackfillResult::Pruned));
    assert_eq!(backfill_first_block(1, &[(0, Repairing), (0, HasBlock)], 1), Some(BackfillResult::Stored));
}

/// Backfills 4,000 blocks, and returns the longest distance between stored confirmations. Each of `peers` has its delay,
/// and the interval of the confirmations in its batches. Peer 0 sends at most 100 blocks at once.
fn measure_confirmation_distance(peers: &[(Duration, u64)]) -> u64 {
    const END_HEIGHT: u64 = 4001;
    let target = PartialHistory::new(END_HEIGHT, Some(1..END_HEIGHT));
    let chain = &target.chain;
    let mut network = Peers::with_delays(TIMEOUT, |time, peer, object| {
        let (delay, interval) = peers[peer.to_index()];
        let Object::Blocks { heights } = object else { return (time + delay, chain.serve_object(object)) };
        let end_height = if peer.0 == 0 { heights.end.min(heights.start + 100) } else { heights.end };
        let linked = &chain.blocks[heights.start as usize - 1..end_height as usize];
        let (next, mut blocks) = (linked[linked.len() - 1].summary, linked[..linked.len() - 1].to_vec());
        for block in blocks.iter_mut().filter(|block| block.summary.header.height % interval == 0) {
            block.confirmation = Some(chain.confirm_block(&block.summary));
        }
        let results = vec![blocks[blocks.len() - 1].summary.result, next.result];
        let batch = BlockBatch::Blocks { blocks, results, confirmation: chain.confirm_block(&next) };
        (time + delay, Answer::Object(encode(&batch)))
    });
    let mut backfill = Backfill::new(OWN_ID, Vec::new());
    for step_count in 0.. {
        if target.list_heights().is_empty() {
            break;
        }
        assert!(step_count < 50, "{:?} remain", target.list_heights());
        network.run_backfill_step(&mut backfill, &target, &chain.build_sets(), &list_ids(peers.len()));
    }
    let heights = [&[0], &target.confirmed_heights.borrow()[..], &[END_HEIGHT]].concat();
    heights.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
}

#[test]
fn a_fast_peer_cannot_strip_the_confirmations_of_a_backfill() {
    let distance = measure_confirmation_distance(&[(TIMEOUT / 3000, u64::MAX), (TIMEOUT / 2, 128)]);
    assert!(distance <= MAX_CONFIRMATION_GAP as u64 + 128, "{distance}");
}

#[test]
fn a_backfill_stores_blocks_whose_confirmations_no_reachable_peer_has() {
    for delay in [TIMEOUT / 3000, 1000 * TIMEOUT] {
        assert_eq!(measure_confirmation_distance(&[(TIMEOUT / 3000, 3000), (delay, 3000)]), 3000);
    }
}
