//! Verification of batches before their block.

use bytes::Bytes;
use mesa_guard::GuardEvent;
use mesa_types::Block;
use mesa_types::block::PayloadBuilder;

use crate::division::{append_noops, find_config, start_guard};
use crate::support::{TestGuard, build_genesis};

pub fn split_block(block: &Block, batch_size: usize) -> Vec<Bytes> {
    let frame_entries = |entries: &[&[u8]]| {
        let mut builder = PayloadBuilder::default();
        entries.iter().for_each(|entry| builder.push(entry));
        builder.finish()
    };
    Vec::from_iter(block.iter_entries()).chunks(batch_size).map(frame_entries).collect()
}

#[test]
fn a_signature_is_verified_once_and_a_recheck_ignores_the_cache() {
    let mut chain = build_genesis();
    let test = TestGuard::start(&chain);
    let expected = append_noops(&mut chain, 300, false);
    let get_counts = || {
        let status = test.guard.get_status();
        (status.cached_signature_count, status.uncached_signature_count)
    };
    // The first batch starts at once, so the block finds it running or finished.
    let batch = split_block(&expected.block, 200).remove(0);
    assert!(test.guard.get_arrival_verifier().verify_ahead(batch, || panic!("the batch is valid")));
    test.assert_executes(&expected);
    assert_eq!(get_counts(), (200, 100));
    test.guard.recheck_block(expected.block.get_id()).unwrap();
    assert!(matches!(test.take_events()[..], [GuardEvent::RerunAgreed { .. }]));
    assert_eq!(get_counts(), (200, 400));
}

#[test]
fn only_the_batch_with_an_invalid_signature_is_reported() {
    let mut chain = build_genesis();
    let test = TestGuard::start(&chain);
    let expected = append_noops(&mut chain, 300, true);
    let (sender, reports) = crossbeam_channel::unbounded();
    for (index, batch) in split_block(&expected.block, 30).into_iter().enumerate() {
        let sender = sender.clone();
        test.guard.get_arrival_verifier().verify_ahead(batch, move || sender.send(index).unwrap());
    }
    test.assert_executes(&expected);
    assert_eq!(reports.recv_timeout(std::time::Duration::from_secs(120)), Ok(9));
    drop((sender, test));
    assert_eq!(reports.iter().count(), 0);
}

#[test]
fn divided_checks_are_left_to_the_block_which_rejects_an_invalid_signature() {
    for roles in [[true, false], [false, true], [true, true]] {
        let mut chain = build_genesis();
        let test = start_guard(&chain, &find_config(roles, 1));
        let expected = append_noops(&mut chain, 300, true);
        assert!(!test.guard.get_arrival_verifier().verify_ahead(expected.block.get_payload().clone(), || {}));
        test.assert_executes(&expected);
        let status = test.guard.get_status();
        assert_eq!((status.cached_signature_count, status.dropped_batch_count), (0, 0), "{roles:?}");
    }
}

#[test]
fn a_batch_beyond_the_queue_limit_is_dropped() {
    let test = TestGuard::start(&build_genesis());
    assert!(!test.guard.get_arrival_verifier().verify_ahead(vec![1; 9 << 20].into(), || {}));
    assert_eq!(test.guard.get_status().dropped_batch_count, 1);
}

#[test]
fn a_leader_finds_the_invalid_batch_and_its_block_reuses_the_verdicts() {
    let mut chain = build_genesis();
    let test = TestGuard::start(&chain);
    let verify_block = |block: &Block| {
        let batches = split_block(block, 30);
        test.guard.get_arrival_verifier().verify_now(&Vec::from_iter(batches.iter().map(|batch| &batch[..])))
    };
    let expected = append_noops(&mut chain, 300, false);
    assert_eq!(verify_block(&expected.block), [true; 10]);
    test.assert_executes(&expected);
    assert_eq!(test.guard.get_status().cached_signature_count, 300);

    let forged = append_noops(&mut chain, 300, true);
    // The second call finds the valid batches in the cache.
    for _ in 0..2 {
        assert_eq!(verify_block(&forged.block), Vec::from_iter((0..10).map(|index| index != 9)));
    }
}
