//! The replay of blocks whose results were logged before a restart.

use mesa_guard::{DivisionConfig, GuardEvent};
use mesa_types::{ExecutedBlock, Hash};

use crate::division::{append_noops, find_config, start_guard};
use crate::support::{TestGuard, assert_same_result, build_genesis};

/// Replays `blocks` at once, and checks that each yields its correct result and no other event.
#[track_caller]
fn assert_replays(test: &TestGuard, blocks: &[ExecutedBlock], get_logged_hash: fn(&ExecutedBlock) -> Hash) {
    for executed in blocks {
        test.guard.replay_block(executed.block.clone(), get_logged_hash(executed)).unwrap();
    }
    let events = test.take_events();
    assert_eq!(events.len(), blocks.len());
    for (event, expected) in events.iter().zip(blocks) {
        let GuardEvent::Executed(actual) = event else { panic!("event is {event:?}, expected Executed") };
        assert_same_result(actual, expected);
    }
}

fn compute_result_hash(executed: &ExecutedBlock) -> Hash {
    executed.result.compute_hash()
}

#[test]
fn only_a_block_with_its_logged_result_omits_the_signature_checks() {
    let mut chain = build_genesis();
    let test = TestGuard::start(&chain);
    let mut append_blocks = || [5, 300].map(|entry_count| append_noops(&mut chain, entry_count, false));
    assert_replays(&test, &append_blocks(), compute_result_hash);
    assert_eq!(test.guard.get_status().uncached_signature_count, 0);
    assert_replays(&test, &append_blocks(), |_| Hash::ZERO);
    assert_eq!(test.guard.get_status().uncached_signature_count, 305);
}

#[test]
fn a_replayed_block_with_an_invalid_signature_is_undone_with_its_descendants() {
    for (entry_count, forged_indexes) in [(5, [0, 5]), (100, [0, 1]), (100, [2, 11])] {
        let mut chain = build_genesis();
        let test = TestGuard::start(&chain);
        let blocks =
            (0..12).map(|index| append_noops(&mut chain, entry_count, forged_indexes.contains(&index)));
        assert_replays(&test, &Vec::from_iter(blocks), compute_result_hash);
        test.assert_tip(&chain);
    }
}

#[test]
fn a_vetoed_block_is_verified_despite_its_logged_result() {
    let genesis = build_genesis();
    let expected = append_noops(&mut genesis.clone(), 100, false);
    let config =
        DivisionConfig { vetoed_block_id: Some(expected.block.get_id()), ..find_config([true; 2], 1) };
    let test = start_guard(&genesis, &config);
    assert_replays(&test, &[expected], compute_result_hash);
    assert_eq!(test.guard.get_status().uncached_signature_count, 100);
}
