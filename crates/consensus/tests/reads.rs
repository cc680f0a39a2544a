//! The read barrier, with a scripted network.

mod common;

use common::*;
use mesa_consensus::*;
use mesa_types::SignatureScheme;

const NO_REQUESTS: [u64; 0] = [];

fn find_nonce(outputs: &[Output]) -> Option<u64> {
    let get_nonce =
        |message: &Message| if let Message::RootRequest { nonce } = message { Some(*nonce) } else { None };
    list_broadcasts(outputs).into_iter().find_map(get_nonce)
}

/// Delivers a reply, and returns the requests that it releases.
fn deliver_reply(harness: &mut Harness, peer: u16, nonce: u64, root_height: u64) -> Vec<u64> {
    let outputs = harness.receive_message(peer, Message::RootReply { nonce, root_height });
    let get_request =
        |output| if let Output::ReadReady { request, .. } = output { Some(request) } else { None };
    outputs.into_iter().filter_map(get_request).collect()
}

#[test]
fn rounds_overlap_and_a_reply_never_answers_a_later_round() {
    let mut harness = Harness::start(SignatureScheme::Ed25519, 4);
    let first_nonce = find_nonce(&harness.handle_input(Input::ReadBarrier { request: 1 })).unwrap();
    assert_eq!(find_nonce(&harness.handle_input(Input::ReadBarrier { request: 2 })), None);
    assert!(harness.core.has_waiting_read());
    let second_nonce = find_nonce(&harness.advance_time(5)).unwrap();
    assert_eq!(deliver_reply(&mut harness, 1, first_nonce, 0), NO_REQUESTS);
    assert_eq!(deliver_reply(&mut harness, 2, second_nonce, 0), [1]);
    assert_eq!(
        deliver_reply(&mut harness, 3, second_nonce, 1),
        NO_REQUESTS,
        "its root is not finalized here"
    );
    assert_eq!(deliver_reply(&mut harness, 1, second_nonce, 0), [2]);
}

#[test]
fn deferrable_frames_never_complete_a_round() {
    let mut harness = Harness::start(SignatureScheme::Ed25519, 10);
    let nonce = find_nonce(&harness.handle_input(Input::ReadBarrier { request: 1 })).unwrap();
    let is_answered_at_once = |peer| {
        assert_eq!(harness.core.count_deferrable_read_frames(), 0);
        !harness.receive_message(peer, Message::RootRequest { nonce: 1 }).is_empty()
    };
    assert_eq!([1, 2, 3, 4].map(is_answered_at_once), [true, true, true, false]);
    // A quorum is 7 validators, and counts this one.
    for peer in 1..=5 {
        assert_eq!(harness.core.count_deferrable_read_frames(), 6 - usize::from(peer));
        assert_eq!(deliver_reply(&mut harness, peer, nonce, 0), NO_REQUESTS);
    }
    assert_eq!(harness.core.count_deferrable_read_frames(), 0);
    assert_eq!(deliver_reply(&mut harness, 6, nonce, 0), [1]);
}
