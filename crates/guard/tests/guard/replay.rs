//! The replay of blocks whose results a quorum has confirmed.

use std::sync::Arc;

use mesa_differential::{CHAIN_ID, Chain};
use mesa_guard::{ConfirmedResult, DivisionConfig, GuardEvent};
use mesa_types::{Block, BlockHeader, ExecutedBlock, Hash};

use crate::division::{append_noops, find_config, start_guard};
use crate::support::{TestGuard, assert_same_result, build_genesis, execute_child};

fn build_confirmed(executed: &ExecutedBlock, is_logged: bool) -> ConfirmedResult {
    let (block_id, height) = (executed.block.get_id(), executed.block.get_header().height);
    ConfirmedResult { block_id, height, result_hash: executed.result.compute_hash(), is_logged }
}

pub fn build_logged(executed: &ExecutedBlock) -> ConfirmedResult {
    build_confirmed(executed, true)
}

/// Queues all `blocks` before the first one finishes, and returns the events.
fn replay_blocks(
    test: &TestGuard,
    blocks: &[ExecutedBlock],
    get_confirmed: impl Fn(&ExecutedBlock) -> ConfirmedResult,
) -> Vec<GuardEvent> {
    let (sender, receiver) = crossbeam_channel::bounded::<()>(0);
    let wait_for_disconnect = move |_: &_, _: &_| -> Box<dyn FnOnce(_) + Send> {
        receiver.recv().unwrap_err();
        Box::new(drop)
    };
    test.guard.set_audit_observer(Arc::new(wait_for_disconnect)).unwrap();
    for executed in blocks {
        test.guard.replay_block(executed.block.clone(), get_confirmed(executed)).unwrap();
    }
    drop(sender);
    test.take_events()
}

/// Checks that each of `blocks` yields its correct result and no other event. Returns how many were not verified.
#[track_caller]
fn assert_replays(
    test: &TestGuard,
    blocks: &[ExecutedBlock],
    get_confirmed: impl Fn(&ExecutedBlock) -> ConfirmedResult,
) -> u64 {
    let previous_count = test.guard.get_status().replayed_block_count;
    let events = replay_blocks(test, blocks, get_confirmed);
    assert_eq!(events.len(), blocks.len());
    for (event, expected) in events.iter().zip(blocks) {
        let GuardEvent::Executed(actual) = event else { panic!("event is {event:?}, expected Executed") };
        assert_same_result(actual, expected);
    }
    test.guard.get_status().replayed_block_count - previous_count
}

/// Appends a block of 32 transactions, 256 ms after its parent. That is 2 transactions per 16 ms.
fn append_timed_block(chain: &mut Chain, is_forged: bool) -> ExecutedBlock {
    let block = append_noops(&mut chain.clone(), 32, is_forged).block;
    let header = BlockHeader { timestamp_ms: 256 * block.get_header().height, ..*block.get_header() };
    execute_child(chain, Block::new(&CHAIN_ID, header, block.get_payload().clone()).unwrap())
}

#[test]
fn only_a_block_with_its_logged_result_omits_the_signature_checks() {
    let mut chain = build_genesis();
    let test = TestGuard::start(&chain);
    let mut append_blocks = || [5, 300].map(|entry_count| append_noops(&mut chain, entry_count, false));
    assert_eq!(assert_replays(&test, &append_blocks(), build_logged), 2);
    assert_eq!(test.guard.get_status().uncached_signature_count, 0);
    let build_wrong = |executed: &_| ConfirmedResult { result_hash: Hash::ZERO, ..build_logged(executed) };
    assert_eq!(assert_replays(&test, &append_blocks(), build_wrong), 0);
    assert_eq!(test.guard.get_status().uncached_signature_count, 305);
}

#[test]
fn a_missed_block_is_verified_at_the_reference_load() {
    // The reference load has at most 80% of the threshold.
    for (min_signature_count, expected_count) in [(2, 4), (5, 0)] {
        let mut chain = build_genesis();
        let test = start_guard(&chain, &find_config([true; 2], min_signature_count));
        let blocks = [false; 4].map(|is_forged| append_timed_block(&mut chain, is_forged));
        assert_eq!(
            assert_replays(&test, &blocks, |executed| build_confirmed(executed, false)),
            expected_count
        );
        assert_eq!(test.guard.get_status().uncached_signature_count == 0, expected_count == 4);
    }
}

#[test]
fn a_confirmed_result_covers_its_nearest_ancestors() {
    for entry_count in [5, 100] {
        let mut chain = build_genesis();
        let test = TestGuard::start(&chain);
        let blocks = [(); 9].map(|()| append_noops(&mut chain, entry_count, false));
        assert_eq!(assert_replays(&test, &blocks, |_| build_logged(&blocks[8])), 6);
        assert_eq!(test.guard.get_status().uncached_signature_count, 3 * entry_count as u64);
    }
}

#[test]
fn a_result_that_is_not_reached_covers_no_block() {
    let genesis = build_genesis();
    let (mut chain, mut fork) = (genesis.clone(), genesis.clone());
    let blocks = [true, false].map(|is_forged| append_noops(&mut chain, 100, is_forged));
    let fork_blocks = [(); 2].map(|()| append_noops(&mut fork, 50, false));
    let missing_child = append_noops(&mut chain, 100, false);
    for confirmed in [&fork_blocks[0], &fork_blocks[1], &missing_child].map(build_logged) {
        assert_eq!(assert_replays(&TestGuard::start(&genesis), &blocks, |_| confirmed), 0);
    }
}

#[test]
fn a_replayed_block_with_an_invalid_signature_is_undone_with_its_descendants() {
    for (entry_count, forged_indexes) in [(5, [0, 5]), (100, [0, 1]), (100, [2, 11])] {
        let mut chain = build_genesis();
        let tests = [1, 4].map(|interval| (interval, TestGuard::start(&chain)));
        let blocks = Vec::from_iter(
            (0..12).map(|index| append_noops(&mut chain, entry_count, forged_indexes.contains(&index))),
        );
        for (interval, test) in tests {
            assert_replays(&test, &blocks, |executed| {
                build_logged(
                    &blocks[executed.block.get_header().height.next_multiple_of(interval) as usize - 1],
                )
            });
            test.assert_tip(&chain);
        }
    }
}

#[test]
fn a_vetoed_block_is_verified_despite_its_logged_result() {
    let genesis = build_genesis();
    let expected = append_noops(&mut genesis.clone(), 100, false);
    let config =
        DivisionConfig { vetoed_block_id: Some(expected.block.get_id()), ..find_config([true; 2], 1) };
    let test = start_guard(&genesis, &config);
    assert_eq!(assert_replays(&test, &[expected], build_logged), 0);
    assert_eq!(test.guard.get_status().uncached_signature_count, 100);
}

#[cfg(feature = "fault-injection")]
mod faults {
    use mesa_guard::Fault;
    use mesa_types::Slot;

    use super::*;

    /// Replays three blocks under a high load, of which only the last has a confirmation and the second has the fault.
    fn replay_with_fault(kind: &str, is_forged: bool) -> ([ExecutedBlock; 3], Vec<GuardEvent>) {
        let mut chain = build_genesis();
        let test = start_guard(&chain, &find_config([true; 2], 1));
        let blocks = [false, is_forged, false].map(|is_forged| append_timed_block(&mut chain, is_forged));
        let from_slot: Slot = blocks[1].block.get_header().slot;
        let fault = Fault { kind: kind.parse().unwrap(), from_slot, repeat_interval_transactions: None };
        test.guard.inject_fault(fault).unwrap();
        let events = replay_blocks(&test, &blocks, |_| build_confirmed(&blocks[2], false));
        (blocks, events)
    }

    #[test]
    fn a_forged_signature_that_the_quorum_rejected_is_vetoed() {
        let (blocks, events) = replay_with_fault("forged-signature", true);
        let [GuardEvent::Executed(first), GuardEvent::Veto { .. }, GuardEvent::Halted(_)] = &events[..]
        else {
            panic!("events are {events:?}, expected Executed, Veto and Halted")
        };
        assert_same_result(first, &blocks[0]);
    }

    #[test]
    fn a_confirmed_result_does_not_hide_a_difference_of_the_executors() {
        let (blocks, events) = replay_with_fault("transient-unhashed-code", false);
        let [_, GuardEvent::Veto { .. }, GuardEvent::RerunAgreed { .. }, GuardEvent::Executed(second), _] =
            &events[..]
        else {
            panic!("events are {events:?}, expected a settled veto of the second block")
        };
        assert_same_result(second, &blocks[1]);
    }
}
