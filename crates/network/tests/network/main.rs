//! Tests of the transport and of dissemination, separately and together.

mod dissemination;
mod forwarding;
mod grid_shards;
mod transport;

use std::sync::Arc;

use mesa_crypto::SigningKey;
use mesa_network::dissemination::{DisseminationConfig, OutgoingProposal, ReceivedProposal};
use mesa_network::{Disseminator, Transport};
use mesa_types::block::MAX_BLOCK_BYTES;
use mesa_types::{Slot, ValidatorId};

#[test]
fn direct_and_sharded_proposals_arrive_over_sockets_with_a_third_down() {
    let committee = Arc::new(dissemination::build_committee(10));
    let mut nodes = Vec::new();
    for (config, listener) in transport::build_configs(10).into_iter().skip(3) {
        let (own_id, key) = (config.own_id, SigningKey::from_seed(config.key_seed));
        let transport = Transport::new(config, listener).unwrap();
        let (sender, proposals) = crossbeam_channel::unbounded();
        let config = DisseminationConfig {
            grid: None,
            committee: committee.clone(),
            own_id,
            key,
            max_block_bytes: MAX_BLOCK_BYTES,
            options: Default::default(),
        };
        let deliver = move |proposal| drop(sender.send(proposal));
        let disseminator = Disseminator::start(config, transport.get_handle(), |_, _| true, deliver).unwrap();
        let receiver = disseminator.clone();
        let running = transport.start(move |peer, _, frame| receiver.handle_frame(peer, frame)).unwrap();
        nodes.push((disseminator, proposals, running));
    }
    for (slot, length) in [(Slot(4), 100), (Slot(5), 100_000), (Slot(6), 4 << 20)] {
        let expected = ReceivedProposal {
            leader: ValidatorId(3),
            slot,
            bytes: dissemination::build_proposal(length, 0),
        };
        nodes[0].0.disseminate_proposal(OutgoingProposal {
            slot,
            bytes: expected.bytes.clone(),
            next_leader: Some(ValidatorId(4)),
        });
        for (_, proposals, _) in &nodes[1..] {
            assert!(proposals.recv_timeout(transport::TEST_TIMEOUT).unwrap() == expected, "slot {slot}");
        }
    }
    let statistics = nodes[2].0.get_statistics();
    assert_eq!(
        (statistics.whole_proposals, statistics.sharded_proposals, statistics.discarded_frames),
        (1, 2, 0)
    );
}
