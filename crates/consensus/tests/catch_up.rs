//! A validator that lags behind a stalled network, whose peers send only a certificate of ACKs.

mod common;

use std::collections::VecDeque;

use mesa_consensus::*;
use mesa_types::*;

use self::common::*;

/// Returns a core that knows only the certificate of the last of `block_count` blocks, and those blocks.
fn start_behind(block_count: u64) -> (Harness, Vec<Proposal>) {
    let mut harness =
        Harness::with_epoch_length(4, 1000, |config| config.snapshot_lag_blocks = 50).finish_start();
    let mut chain: Vec<Proposal> = Vec::new();
    for slot in (Slot::PER_WINDOW..).take(block_count as usize) {
        chain.push(harness.sign_block(&harness.build_template(slot, chain.last()), 0));
    }
    harness.receive_message(1, Message::Certificate(harness.build_certificate(chain.last().unwrap())));
    (harness, chain)
}

/// Runs the core for a simulated minute. `answer` returns a peer's reply and blocks. Returns whether the core asked
/// for a snapshot.
fn run_catch_up(
    harness: &mut Harness,
    answer: impl Fn(ValidatorId, RangeRequest) -> (RangeReply, Vec<Proposal>),
) -> bool {
    for _ in 0..6000 {
        let mut outputs = harness.advance_time(10);
        while let Some(output) = outputs.pop() {
            match output {
                Output::NeedSnapshot => return true,
                Output::Send { to, message: Message::RangeRequest(request) } => {
                    let (reply, proposals) = answer(to, request);
                    outputs.extend(harness.receive_message(to.0, Message::RangeReply(reply)));
                    for proposal in proposals {
                        outputs.extend(harness.handle_input(Input::Proposal { from: to, proposal }));
                    }
                }
                _ => {}
            }
        }
    }
    false
}

/// Announces the requested blocks of `chain`, and sends those that are not at `missing_height`.
fn serve_chain(
    chain: &[Proposal],
    request: RangeRequest,
    missing_height: u64,
) -> (RangeReply, Vec<Proposal>) {
    let RangeRequest { first_height, block_count, .. } = request;
    let mut proposals =
        Vec::from_iter(chain.iter().skip(first_height as usize - 1).take(block_count as usize).cloned());
    let (block_count, tip_height) = (proposals.len() as u64, chain.len() as u64);
    proposals.retain(|proposal| proposal.block.get_header().height != missing_height);
    (RangeReply { first_height, block_count, first_stored_height: 1, tip_height }, proposals)
}

#[test]
fn a_certificate_of_acks_shows_a_lag_that_needs_a_snapshot() {
    for (block_count, expected) in [(40, false), (60, true)] {
        let (mut harness, chain) = start_behind(block_count);
        assert_eq!(run_catch_up(&mut harness, |_, request| serve_chain(&chain, request, 0)), expected);
    }
}

#[test]
fn a_block_that_peers_announce_and_never_send_leads_to_a_snapshot() {
    // A peer with an empty disk makes the catch-up start again.
    for empty_peer_count in 0..=2 {
        let (mut harness, chain) = start_behind(40);
        let answer = |peer: ValidatorId, request| {
            serve_chain(if peer.0 <= empty_peer_count { &[] } else { &chain }, request, 20)
        };
        assert!(run_catch_up(&mut harness, answer), "{empty_peer_count} peers are empty");
    }
}

#[test]
fn a_slow_link_carries_few_blocks_twice() {
    const BLOCK_COUNT: usize = 200;
    for block_duration_ms in [20, 100, 300, 1000] {
        let (mut harness, chain) = start_behind(BLOCK_COUNT as u64);
        // The peers' connections share the link, and a request cannot be cancelled.
        let mut queues: [VecDeque<Proposal>; 4] = Default::default();
        let (mut stored_count, mut received_count, mut peer) = (0, 0, 0);
        for tick in 1.. {
            let mut outputs = harness.advance_time(10);
            if tick * 10 % block_duration_ms == 0
                && let Some(next) =
                    (1..=4).map(|step| (peer + step) % 4).find(|next| !queues[*next].is_empty())
            {
                (peer, received_count) = (next, received_count + 1);
                let (from, proposal) = (ValidatorId(peer as u16), queues[peer].pop_front().unwrap());
                outputs.extend(harness.handle_input(Input::Proposal { from, proposal }));
            }
            while let Some(output) = outputs.pop() {
                match output {
                    Output::StoreProposal(proposal) => {
                        stored_count = stored_count.max(proposal.block.get_header().height as usize)
                    }
                    Output::Send { to, message: Message::RangeRequest(request) } => {
                        let (reply, proposals) = serve_chain(&chain, request, 0);
                        queues[to.to_index()].extend(proposals);
                        outputs.extend(harness.receive_message(to.0, Message::RangeReply(reply)));
                    }
                    _ => {}
                }
            }
            let context = format!("{stored_count} blocks are stored, at {block_duration_ms} ms per block");
            assert!(received_count <= 2 * BLOCK_COUNT, "{context}");
            assert!(tick * 10 <= 3 * BLOCK_COUNT * block_duration_ms, "{context}");
            if stored_count == BLOCK_COUNT {
                break;
            }
        }
    }
}

#[test]
fn blocks_that_arrive_during_a_catch_up_are_not_fetched() {
    const GAP_LENGTH: usize = 300;
    let (mut harness, mut chain) = start_behind(GAP_LENGTH as u64);
    let (mut link, mut stored_count, mut fetched_count) = (VecDeque::new(), 0, 0);
    while stored_count < chain.len() {
        assert!(chain.len() < 4 * GAP_LENGTH, "stored_count is {stored_count} of {}", chain.len());
        let mut outputs = harness.advance_time(10);
        let slot = Slot::PER_WINDOW + chain.len() as u64;
        let proposal = harness.sign_block(&harness.build_template(slot, chain.last()), 0);
        let certificate = Message::Certificate(harness.build_certificate(&proposal));
        chain.push(proposal.clone());
        outputs.extend(harness.handle_input(Input::Proposal { from: ValidatorId(1), proposal }));
        outputs.extend(harness.receive_message(1, certificate));
        // The link's spare bandwidth carries one block in every second slot.
        if slot.is_multiple_of(2)
            && let Some((from, proposal)) = link.pop_front()
        {
            fetched_count += 1;
            outputs.extend(harness.handle_input(Input::Proposal { from, proposal }));
        }
        while let Some(output) = outputs.pop() {
            match output {
                Output::StoreProposal(proposal) => {
                    stored_count = stored_count.max(proposal.block.get_header().height as usize)
                }
                Output::Send { to, message: Message::RangeRequest(request) } => {
                    let (reply, proposals) = serve_chain(&chain, request, 0);
                    link.extend(proposals.into_iter().map(|proposal| (to, proposal)));
                    outputs.extend(harness.receive_message(to.0, Message::RangeReply(reply)));
                }
                _ => {}
            }
        }
    }
    assert!(fetched_count < GAP_LENGTH * 3 / 2, "fetched_count is {fetched_count} for a gap of {GAP_LENGTH}");
}
