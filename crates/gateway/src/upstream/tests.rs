use mesa_crypto::{Committee, ValidatorKeys};
use mesa_testnet::{NetworkDirectory, TestNetwork};
use mesa_types::{Hash, SigningDomain, Slot, ValidatorId, Vote};

use super::*;

/// An [`Upstream`] with scripted sources, and a chain of 200 blocks that one validator has confirmed.
struct Fixture {
    upstream: Upstream,
    chain: Vec<(BlockHeader, BlockResult, Confirmation)>,
    tip: ChainPosition,
    now: Instant,
}

impl Fixture {
    fn new(preferences: &[bool]) -> Self {
        let (temporary, keys) = (tempfile::tempdir().unwrap(), ValidatorKeys::from_seed([1; 32]));
        let mut genesis =
            TestNetwork::new_local(1).write_genesis(&NetworkDirectory::new(temporary.path())).unwrap();
        genesis.validators[0].key = keys.get_public_key();
        let (committee, chain_id) = (Committee::new(&genesis).unwrap(), genesis.compute_chain_id());
        let (mut chain, mut parent_id, mut parent_result_hash) = (Vec::new(), BlockId::default(), Hash::ZERO);
        for height in 0..=200 {
            let (slot, confirmed_id, payload_hash) = (Slot(height), parent_id, Hash::ZERO);
            let header = BlockHeader {
                rules_version: 5,
                slot,
                height,
                parent_id,
                confirmed_id,
                timestamp_ms: 0,
                payload_hash,
            };
            let block = Block::from_payload(&chain_id, header, Bytes::new()).unwrap();
            let block_id = block.get_id();
            let result = BlockResult {
                parent_result_hash,
                block_id,
                state_hash: Hash::ZERO,
                receipts_hash: Hash::ZERO,
            };
            (parent_id, parent_result_hash) = (block_id, result.compute_hash());
            let vote = Vote {
                slot,
                block_id,
                result_hash: parent_result_hash,
                root_id: block_id,
                root_result_hash: Hash::ZERO,
            };
            let share =
                keys.sign_share(committee.get_scheme(), SigningDomain::Vote, &vote.compute_digest(&chain_id));
            let signature = committee.aggregate_shares(&[(ValidatorId(0), share)]).unwrap();
            chain.push((*block.get_header(), result, Confirmation { vote, signature }));
        }
        let tip = ChainPosition { slot: Slot(0), height: 0, block_id: chain[0].1.block_id, timestamp_ms: 0 };
        let links = preferences.iter().map(|is_preferred| (Link::new().0, *is_preferred));
        Self {
            upstream: Upstream::new(SetHistory::new(committee.into()), links),
            chain,
            tip,
            now: Instant::now(),
        }
    }

    /// Returns whether `message` has yielded anything.
    fn send_message(&mut self, index: usize, message: FeedMessage) -> bool {
        self.now += Duration::from_secs(1);
        let delivery = self.upstream.handle_event((index, Some(message)), &self.tip, self.now);
        if let Some(Delivery::Confirmed(blocks)) = &delivery {
            self.upstream.advance_tip(blocks);
            let height = self.tip.height + blocks.len() as u64;
            let block_id = blocks.last().unwrap().block.get_id();
            assert_eq!(block_id, self.chain[height as usize].1.block_id);
            self.tip = ChainPosition { slot: Slot(height), height, block_id, timestamp_ms: 0 };
        }
        delivery.is_some()
    }

    fn send_block(&mut self, index: usize, height: u64) -> bool {
        self.send_message(
            index,
            FeedMessage::Block { header: self.chain[height as usize].0, payload: Bytes::new() },
        )
    }

    fn send_confirmation(&mut self, index: usize, height: u64) -> bool {
        let (_, result, confirmation) = self.chain[height as usize].clone();
        self.send_message(
            index,
            FeedMessage::Confirmed { height, result, confirmation: Some(confirmation.into()) },
        )
    }

    fn list_subscribed(&self) -> Vec<usize> {
        self.upstream.list_subscribed()
    }
}

#[test]
fn only_results_that_a_valid_confirmation_covers_are_delivered() {
    let mut fixture = Fixture::new(&[false; 2]);
    let [(_, first, _), (_, second, confirmation)] = [1, 2].map(|height| fixture.chain[height].clone());
    let forge_result = |result| BlockResult { state_hash: Hash([1; 32]), ..result };
    let mut forged = confirmation.clone();
    forged.vote.result_hash = forge_result(second).compute_hash();
    for (first, second, confirmation, is_valid) in [
        (forge_result(first), second, &confirmation, false),
        (first, forge_result(second), &confirmation, false),
        (first, forge_result(second), &forged, false),
        (first, second, &confirmation, true),
    ] {
        fixture.send_confirmation(0, 0);
        (1..=2).for_each(|height| _ = fixture.send_block(0, height));
        assert!(
            !fixture.send_message(0, FeedMessage::Confirmed { height: 1, result: first, confirmation: None })
        );
        let message = FeedMessage::Confirmed {
            height: 2,
            result: second,
            confirmation: Some(confirmation.clone().into()),
        };
        assert_eq!(fixture.send_message(0, message), is_valid);
        assert_eq!(fixture.list_subscribed().len(), usize::from(is_valid));
    }
    assert_eq!(fixture.tip.height, 2);
}

#[test]
fn a_source_that_proves_a_later_block_replaces_the_least_useful_one() {
    let mut fixture = Fixture::new(&[false; 3]);
    (0..3).for_each(|index| _ = fixture.send_confirmation(index, 0));
    assert!(fixture.send_block(0, 1) && fixture.send_confirmation(0, 1));
    let (_, result, mut confirmation) = fixture.chain[1].clone();
    for slot in [1, 50] {
        confirmation.vote.slot = Slot(slot);
        fixture.send_message(
            2,
            FeedMessage::Confirmed { height: 50, result, confirmation: Some(confirmation.clone().into()) },
        );
    }
    fixture.send_confirmation(2, 1 + MAX_LAG_BLOCKS);
    assert_eq!(fixture.list_subscribed(), [0, 1]);
    fixture.send_confirmation(2, 2 + MAX_LAG_BLOCKS);
    assert_eq!(fixture.list_subscribed(), [0, 2]);
}

#[test]
fn validators_are_subscribed_only_while_the_preferred_source_lags() {
    let mut fixture = Fixture::new(&[false, true]);
    [0, 1, 0].into_iter().for_each(|index| _ = fixture.send_confirmation(index, 0));
    (0..2 * MIN_LEAD_COUNT).for_each(|_| _ = fixture.send_confirmation(0, 1));
    assert_eq!(fixture.list_subscribed(), [1]);
    fixture.send_confirmation(0, 1 + MAX_LAG_BLOCKS);
    assert_eq!(fixture.list_subscribed(), [0]);
    fixture.send_confirmation(1, 0);
    assert_eq!(fixture.list_subscribed(), [1]);
}

#[test]
fn a_source_of_invented_blocks_causes_a_bounded_number_of_executions() {
    let entry = vec![1; 1000];
    for (entry_count, max_count) in [(0, MAX_SPECULATIVE_BLOCKS + 4), (4000, 3)] {
        let (mut fixture, mut execution_count) = (Fixture::new(&[false; 2]), 0);
        let payload = Bytes::from([&1000_u16.to_le_bytes()[..], &entry].concat().repeat(entry_count));
        let payload_hash = Hash::digest(&[&payload]);
        (0..2).for_each(|index| _ = fixture.send_confirmation(index, 0));
        for height in 1..=200 {
            let header = BlockHeader { timestamp_ms: 1, payload_hash, ..fixture.chain[height as usize].0 };
            execution_count +=
                usize::from(fixture.send_message(0, FeedMessage::Block { header, payload: payload.clone() }));
            assert!(fixture.send_block(1, height) && fixture.send_confirmation(1, height));
        }
        assert!(
            (1..=max_count).contains(&execution_count),
            "{execution_count} blocks of {entry_count} entries"
        );
        assert!(fixture.upstream.blocks.is_empty());
    }
}

#[test]
fn an_unconfirmed_block_is_delivered_with_its_unconfirmed_ancestors() {
    let mut fixture = Fixture::new(&[false]);
    fixture.send_confirmation(0, 0);
    [1, 3, 2].into_iter().for_each(|height| _ = fixture.send_block(0, height));
    assert!(fixture.send_confirmation(0, 1));
    let message = FeedMessage::Block { header: fixture.chain[4].0, payload: Bytes::new() };
    let delivery = fixture.upstream.handle_event((0, Some(message)), &fixture.tip, fixture.now);
    let Some(Delivery::Unconfirmed(chain)) = delivery else { panic!("block 4 is not executed early") };
    assert_eq!(Vec::from_iter(chain.iter().map(|block| block.get_header().height)), [2, 3, 4]);
}

#[test]
fn a_near_source_replaces_a_distant_one_although_none_is_always_first() {
    let mut fixture = Fixture::new(&[false; 5]);
    (0..2).for_each(|index| _ = fixture.send_confirmation(index, 0));
    let mut near_indexes = [2, 3, 4];
    for height in 1..=MIN_LEAD_COUNT.into() {
        assert_eq!(fixture.list_subscribed(), [0, 1]);
        fixture.send_block(0, height);
        near_indexes.rotate_left(1);
        near_indexes.into_iter().chain(0..2).for_each(|index| _ = fixture.send_confirmation(index, height));
    }
    assert_eq!(fixture.list_subscribed(), [1, near_indexes[0]]);
}

#[test]
fn a_gateway_that_is_too_far_behind_to_subscribe_polls_although_a_source_pushes() {
    let (mut fixture, height) = (Fixture::new(&[false; 2]), MAX_PUSH_LAG_BLOCKS + 1);
    fixture.send_confirmation(0, 0);
    let mut send_sample = |confirmation_height: u64, slot| {
        let (_, result, mut confirmation) = fixture.chain[confirmation_height as usize].clone();
        confirmation.vote.slot = Slot(slot);
        fixture.send_message(
            1,
            FeedMessage::Confirmed { height, result, confirmation: Some(confirmation.into()) },
        );
        fixture.send_message(1, FeedMessage::Unsubscribed);
        fixture.upstream.requires_polling(&fixture.tip)
    };
    assert_eq!(
        [send_sample(1, 1), send_sample(1, height), send_sample(height, height)],
        [false, false, true]
    );
    for height in 1..=height {
        assert!(fixture.upstream.requires_polling(&fixture.tip));
        assert!(fixture.send_block(0, height) && fixture.send_confirmation(0, height));
    }
    assert!(!fixture.upstream.requires_polling(&fixture.tip));
}
