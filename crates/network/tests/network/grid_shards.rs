//! The shards of a whole grid, without I/O.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_crypto::SigningKey;
use mesa_network::dissemination::{
    DisseminationConfig, Grid, OutgoingProposal, ProposalDecoder, ProposalEncoder, ShardAction,
    ShardDispatcher,
};
use mesa_types::{Slot, ValidatorId};

use crate::dissemination::{build_committee, build_proposal};

/// 13 rows of 18, and 16 validators in extra columns, of which 10 joined after the genesis.
const VALIDATOR_COUNT: u8 = 250;
const GENESIS_COUNT: usize = 240;

type Transmission = (ValidatorId, ValidatorId, Bytes);

/// Delivers the frames of `leader`, as `rewrite_frames` leaves them, and all that they cause. Returns the number of
/// frames that relays sent, and of validators that decoded the proposal.
fn disseminate_proposal(leader: u16, rewrite_frames: impl Fn(&mut VecDeque<Transmission>)) -> (usize, usize) {
    let committee = Arc::new(build_committee(VALIDATOR_COUNT));
    let build_config = |id: u16| DisseminationConfig {
        committee: committee.clone(),
        own_id: ValidatorId(id),
        grid: Some(Grid::new(GENESIS_COUNT)),
        key: SigningKey::from_seed([id as u8; 32]),
        max_block_bytes: 10_000,
        options: Default::default(),
    };
    let dispatchers: Vec<_> =
        (0..VALIDATOR_COUNT.into()).map(|id| ShardDispatcher::new(&build_config(id), |_, _| true)).collect();
    let proposal = OutgoingProposal { slot: Slot(9), bytes: build_proposal(10_000, 1), next_leader: None };
    let mut queue = VecDeque::new();
    let send_frame = |to, frame| queue.push_back((ValidatorId(leader), to, frame));
    ProposalEncoder::new(build_config(leader))
        .encode_proposal(&proposal, |peer| peer.0 != leader, send_frame)
        .unwrap();
    assert_eq!(queue.len(), 12);
    rewrite_frames(&mut queue);
    let (mut decoder, mut relayed_count, mut decoded_count) = (ProposalDecoder::default(), 0, 0);
    while let Some((sender, receiver, frame)) = queue.pop_front() {
        let run_action = |action| match action {
            ShardAction::Send { to, frame } => {
                relayed_count += 1;
                queue.push_back((receiver, to, frame));
            }
            ShardAction::Decode(job) => {
                decoded_count += 1;
                assert_eq!(decoder.decode_proposal(&job).unwrap().bytes, proposal.bytes);
            }
            action => panic!("the action is {action:?}, expected Send or Decode"),
        };
        dispatchers[receiver.to_index()].receive_frame(Duration::ZERO, sender, &frame, run_action).unwrap();
    }
    (relayed_count, decoded_count)
}

#[test]
fn each_shard_reaches_every_validator_once_and_half_of_them_decode() {
    for leader in [0, 100, 249] {
        assert_eq!(disseminate_proposal(leader, |_| {}), (12 * 248, 249));
    }
    assert_eq!(disseminate_proposal(0, |frames| drop(frames.drain(..6))), (6 * 248, 249));
    assert_eq!(disseminate_proposal(0, |frames| drop(frames.drain(..7))), (5 * 248, 0));
}

#[test]
fn a_validator_that_sends_every_shard_to_everyone_causes_no_further_relaying() {
    let counts = disseminate_proposal(0, |frames| {
        for (_, _, frame) in frames.clone() {
            for to in (2..VALIDATOR_COUNT.into()).map(ValidatorId) {
                frames.push_front((ValidatorId(1), to, frame.clone()));
            }
        }
    });
    assert_eq!(counts, (12 * 248, 249));
}
