//! Execution, fork switches, finalization, rechecks and proofs without faults.

use mesa_differential::{CHAIN_ID, Chain, Signing};
use mesa_guard::{BaseState, CommandError, Guard, GuardEvent, StartError};
use mesa_types::{AccountId, Block, BlockHeader, Code, Instruction};

use crate::division::append_noops;
use crate::support::{
    TestGuard, append_block, append_failing_block, append_random_block, assert_same_result, build_config,
    build_genesis, execute_child,
};

#[test]
fn queued_blocks_execute_in_order() {
    let mut chain = build_genesis();
    let test = TestGuard::start(&chain);
    let mut expected: Vec<_> = (0..12).map(|seed| append_random_block(&mut chain, seed)).collect();
    expected.push(append_block(&mut chain, &[]));
    expected.iter().for_each(|executed| test.guard.execute_block(executed.block.clone()).unwrap());
    let events = test.take_events();
    assert_eq!(events.len(), expected.len());
    for (event, expected) in events.iter().zip(&expected) {
        let GuardEvent::Executed(actual) = event else { panic!("event is {event:?}, expected Executed") };
        assert_same_result(actual, expected);
    }
    let status = test.guard.get_status();
    assert_eq!((status.executed_slot, status.transaction_count), (chain.slot, 1_200));
    assert_eq!((status.parallel_block_count, status.veto_count), (12, 0));
    test.assert_tip(&chain);
    assert_eq!(test.prove_account(AccountId(chain.tables.accounts.len() as u32)), None);
}

#[test]
fn records_that_failed_transactions_wrote_and_restored_cause_no_veto() {
    let mut chain = build_genesis();
    let test = TestGuard::start(&chain);
    (0..200).for_each(|seed| test.assert_executes(&append_failing_block(&mut chain, seed)));
}

#[test]
fn forks_alternate_until_one_is_finalized() {
    let genesis = build_genesis();
    let test = TestGuard::start(&genesis);
    let (mut kept, mut abandoned) = (genesis.clone(), genesis);
    for round in 0..3 {
        test.assert_executes(&append_random_block(&mut kept, round));
        test.assert_executes(&append_random_block(&mut abandoned, 100 + round));
    }
    test.assert_executes(&append_random_block(&mut abandoned, 200));
    test.guard.finalize_block(kept.result.block_id).unwrap();
    test.assert_tip(&kept);

    let orphan = append_random_block(&mut abandoned, 201);
    assert!(
        matches!(test.execute_block(&orphan)[..], [GuardEvent::Discarded { block_id }] if block_id == orphan.block.get_id())
    );
    let child = append_random_block(&mut kept, 3);
    test.assert_executes(&child);
    test.assert_executes(&child);
    test.assert_tip(&kept);
}

#[test]
fn one_recheck_settles_a_block_and_keeps_the_tip() {
    let mut chain = build_genesis();
    let test = TestGuard::start(&chain);
    let blocks: Vec<_> = (0..4).map(|seed| append_random_block(&mut chain, seed)).collect();
    blocks.iter().for_each(|executed| test.assert_executes(executed));
    test.guard.finalize_block(blocks[0].block.get_id()).unwrap();
    for _ in 0..2 {
        test.guard.recheck_block(blocks[1].block.get_id()).unwrap();
        let expected = (blocks[1].block.get_id(), blocks[1].result.compute_hash());
        assert!(matches!(test.take_events()[..],
            [GuardEvent::RerunAgreed { block_id, result_hash }] if (block_id, result_hash) == expected));
    }
    let status = test.guard.get_status();
    assert_eq!((status.recheck_count, status.is_serial), (1, false));
    test.assert_tip(&chain);
    test.guard.recheck_block(blocks[0].block.get_id()).unwrap();
    assert!(matches!(test.take_events()[..], [GuardEvent::Discarded { .. }]));
}

#[test]
fn vetoes_in_any_order_rerun_each_block_at_most_twice() {
    for (order, rerun_count) in
        [([5, 4, 3, 2, 1, 0], 1 + 6), ([0, 1, 2, 3, 4, 5], 6), ([3, 5, 0, 4, 1, 2], 3 + 6)]
    {
        let mut chain = build_genesis();
        let test = TestGuard::start(&chain);
        let blocks: Vec<_> = (0..6).map(|seed| append_random_block(&mut chain, seed)).collect();
        blocks.iter().for_each(|executed| test.assert_executes(executed));
        for index in order {
            test.guard.recheck_block(blocks[index].block.get_id()).unwrap();
            assert!(matches!(test.take_events()[..], [GuardEvent::RerunAgreed { .. }]));
        }
        assert_eq!(test.guard.get_status().block_count, 6 + rerun_count, "{order:?}");
        test.assert_tip(&chain);
    }
}

#[test]
fn start_refuses_a_state_that_the_result_does_not_commit_to() {
    let (genesis, mut other) = (build_genesis(), build_genesis());
    let mut snapshot = genesis.encode_snapshot();
    other.tables.accounts[1].balance += 1;
    let get_error = |chain: &Chain, snapshot: &[u8]| {
        let directory = tempfile::tempdir().unwrap();
        let snapshot_path = directory.path().join("snapshot");
        std::fs::write(&snapshot_path, snapshot).unwrap();
        let base = BaseState {
            genesis: &chain.genesis,
            genesis_json: &chain.encode_genesis(),
            tables: &chain.tables,
            result: chain.result,
            open_diff: |_| Ok(None),
            snapshot_path: &snapshot_path,
        };
        Guard::start(build_config(&directory), CHAIN_ID, base, drop).err().unwrap()
    };
    assert!(matches!(get_error(&other, &snapshot), StartError::Mismatch { field: "state_hash", .. }));
    let mut child = build_genesis();
    append_block(&mut child, &[]);
    assert!(matches!(get_error(&child, &snapshot), StartError::Mismatch { field: "result_hash", .. }));
    snapshot[300] ^= 1;
    assert!(matches!(get_error(&genesis, &snapshot), StartError::Snapshot(_)));
    assert!(!TestGuard::start(&genesis).directory.path().join("incidents").exists());
}

#[test]
fn proof_requests_cannot_fill_the_queue_for_blocks() {
    let mut chain = build_genesis();
    let test = TestGuard::start(&chain);
    let (release, blocked) = crossbeam_channel::bounded::<()>(0);
    test.guard.prove_account(AccountId(0), move |_| assert!(blocked.recv().is_err())).unwrap();
    let refusal = (0..4_096).find_map(|_| test.guard.prove_account(AccountId(0), drop).err());
    assert_eq!(refusal, Some(CommandError::QueueFull));
    assert_eq!(test.guard.execute_block(append_block(&mut chain, &[]).block), Ok(()));
    drop(release);
}

#[test]
fn an_invalid_signature_is_rejected_in_blocks_of_every_size() {
    let mut chain = build_genesis();
    let test = TestGuard::start(&chain);
    for entry_count in [1, 20, 600] {
        let mut entries = chain.sign_all(Signing::Real, vec![(1, Instruction::Noop); entry_count]);
        *entries[entry_count - 1].last_mut().unwrap() ^= 1;
        let expected = append_block(&mut chain, &entries);
        assert_eq!(expected.receipts.get(entry_count - 1).unwrap().get_code(), Code::InvalidSignature);
        test.assert_executes(&expected);
    }
}

/// Block 4 is disputed, and names block 1 as confirmed. Block 5 has a forged signature.
#[test]
fn a_recheck_starts_above_the_confirmed_ancestor_and_verifies_no_other_valid_block() {
    let mut chain = build_genesis();
    let test = TestGuard::start(&chain);
    let mut blocks = Vec::from_iter((0..4).map(|_| append_noops(&mut chain, 100, false)));
    let entries = chain.sign_all(Signing::Real, [(1, Instruction::Noop)]);
    let block = chain.build_block(&entries);
    let header = BlockHeader { confirmed_id: blocks[1].block.get_id(), ..*block.get_header() };
    let block = Block::new(&chain.genesis.chain_id, header, block.get_payload().clone()).unwrap();
    blocks.push(execute_child(&mut chain, block));
    blocks.extend(
        [(20, true), (100, false)].map(|(count, is_forged)| append_noops(&mut chain, count, is_forged)),
    );
    blocks.iter().for_each(|executed| test.assert_executes(executed));
    let before = test.guard.get_status();
    test.guard.recheck_block(blocks[4].block.get_id()).unwrap();
    assert!(matches!(test.take_events()[..], [GuardEvent::RerunAgreed { .. }]));
    let after = test.guard.get_status();
    assert_eq!(after.block_count - before.block_count, 5);
    assert_eq!(after.uncached_signature_count - before.uncached_signature_count, 1 + 20);
    test.assert_tip(&chain);
}

#[cfg(feature = "fault-injection")]
#[test]
fn a_recheck_finds_a_forgery_in_a_block_that_an_earlier_recheck_replayed() {
    let mut chain = build_genesis();
    let test = crate::division::start_guard(&chain, &crate::division::find_config([true, false], 1));
    let (kind, from_slot) = (mesa_guard::FaultKind::ForgedSignature, mesa_types::Slot(0));
    test.guard
        .inject_fault(mesa_guard::Fault { kind, from_slot, repeat_interval_transactions: None })
        .unwrap();
    let blocks = [false, true].map(|is_forged| append_noops(&mut chain, 100, is_forged));
    for expected in &blocks {
        assert!(matches!(test.execute_block(expected)[..], [GuardEvent::Executed(_)]));
    }
    test.guard.recheck_block(blocks[0].block.get_id()).unwrap();
    assert!(matches!(test.take_events()[..], [GuardEvent::RerunAgreed { .. }]));
    test.guard.recheck_block(blocks[1].block.get_id()).unwrap();
    assert!(matches!(test.take_events()[..], [GuardEvent::Veto { .. }, GuardEvent::Halted(_)]));
}
