//! Routes that depend on the sites and the health of the validators.

use std::time::Duration;

use mesa_consensus::PeerStatus;
use mesa_mempool::{Action, Destination};
use mesa_types::ValidatorId;

use crate::support::*;

/// Builds five sites of `site_size` consecutive validators.
fn build_sites(site_size: u16, unhealthy_ids: &[u16]) -> Network {
    let mut network = Network::new(5 * site_size as u8, LANE_VERSION);
    let statuses = (0..5 * site_size).map(|id| PeerStatus {
        is_unhealthy: unhealthy_ids.contains(&id),
        ..PeerStatus::new(ValidatorId(id - id % site_size))
    });
    network.mempools.iter_mut().for_each(|mempool| mempool.set_peer_statuses(statuses.clone().collect()));
    network
}

/// Returns the frames with the header `tag`, each with its sender and its receiver.
fn list_frames(network: &Network, tag: u8) -> Vec<(usize, usize, bytes::Bytes)> {
    network.sent_frames.iter().filter(|(.., frame)| frame[8] == tag).cloned().collect()
}

const RELAYED_TAG: u8 = 1;
const REQUEST_TAG: u8 = 3;

#[test]
fn missing_batch_comes_from_a_healthy_peer_of_the_site_before_the_leader_is_asked() {
    let mut network = build_sites(3, &[13]);
    network.is_lost = |from, to| (from, to) == (0, 12);
    for nonce in 0..3 {
        network.submit_nonces(0, 1, nonce..nonce + 1);
        assert_eq!((list_keys(&network.run_slot()), network.delivery_count), (vec![(1, nonce)], 14));
    }
    let requests = list_frames(&network, REQUEST_TAG).into_iter().map(|(from, to, _)| (from, to));
    assert_eq!(Vec::from_iter(requests), [(12, 14); 3]);
}

#[test]
fn leader_serves_a_batch_that_a_whole_site_lacks() {
    let mut network = build_sites(3, &[]);
    network.is_lost = |from, to| from == 0 && to >= 12;
    network.submit_nonces(0, 1, 0..1);
    network.run_slot();
    let counters = network.mempools[12].get_counters();
    assert_eq!(
        (network.delivery_count, counters.site_requested_batch_count, counters.requested_batch_count),
        (14, 2, 1)
    );
}

#[test]
fn only_peers_of_the_site_are_served_and_their_bytes_are_limited_per_slot() {
    let mut network = build_sites(3, &[]);
    network.is_lost = |from, to| (from, to) == (0, 12);
    (0..50).for_each(|wallet| _ = network.submit_nonces(0, wallet, 0..1));
    network.run_slot();
    let (.., request) = list_frames(&network, REQUEST_TAG).remove(0);
    let count_served_bytes = |network: &mut Network, requester| {
        network.sent_frames.clear();
        (0..1_000).for_each(|_| network.mempools[9].receive_frame(ValidatorId(requester), request.clone()));
        network.exchange_frames();
        network.count_sent_bytes(9..10)
    };
    assert_eq!(count_served_bytes(&mut network, 12), 0);
    assert!((120 << 10..136 << 10).contains(&count_served_bytes(&mut network, 10)));
    network.run_slot();
    assert!((24 << 10..40 << 10).contains(&count_served_bytes(&mut network, 10)));
}

#[test]
fn relays_are_healthy_and_serve_their_own_site() {
    let unhealthy_ids = [9, 10, 17, 30];
    let mut network = build_sites(8, &unhealthy_ids);
    (0..500).for_each(|wallet| _ = network.submit_nonces(0, wallet, 0..16));
    network.run_slots(30);
    assert_eq!((network.ledger.codes.len(), list_frames(&network, REQUEST_TAG).len()), (8_000, 0));
    let mut copies = list_frames(&network, RELAYED_TAG);
    copies.retain(|(from, ..)| *from != 0);
    assert!(copies.len() > 500, "relays sent {} copies", copies.len());
    for (relay, to, _) in copies {
        assert!(relay / 8 == to / 8 && !unhealthy_ids.contains(&(relay as u16)), "{relay} relayed to {to}");
    }
}

#[test]
fn only_an_unhealthy_origin_serves_the_leaders_last() {
    let mut network = build_sites(2, &[7]);
    let leaders = [ValidatorId(2), ValidatorId(3)];
    for (origin, expected) in [(6, Destination::AllPeers), (7, Destination::AllPeersLeadersLast(leaders))] {
        network.submit_nonces(origin, 1, 0..1);
        network.mempools[origin].handle_deadline(Duration::from_secs(10));
        let action = network.mempools[origin].poll_action();
        assert!(matches!(action, Some(Action::Send(actual, _)) if actual == expected), "{action:?}");
    }
}
