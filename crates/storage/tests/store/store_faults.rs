//! Nodes whose history store hangs, has unreadable objects, or ends with another fork.

use std::sync::{Arc, Barrier};
use std::time::Duration;

use mesa_storage::*;

use crate::chain_model::*;
use crate::history_store::SteppedNode;
use crate::memory_objects::MemoryObjects;

fn seal_blocks(model: &ChainModel, last_height: u64) -> Arc<MemoryObjects> {
    let objects = MemoryObjects::new(0);
    SteppedNode::start_writer(model, objects.build_config(5))
        .finalize_to(model, last_height)
        .seal_and_merge();
    objects
}

fn start_reader(model: &ChainModel, height: u64, config: HistoryStoreConfig) -> SteppedNode {
    SteppedNode::start(model, height, StoreConfig { history_store: Some(config), ..build_config() })
}

#[test]
fn the_readers_of_one_page_share_one_timeout() {
    let model = ChainModel::new(30, 3);
    let objects = seal_blocks(&model, 25);
    let reader = start_reader(&model, 20, HistoryStoreConfig::new(objects.clone()));
    reader.finalize_to(&model, 25).stepped.run_sealing().unwrap();
    let (store, mut state) = (&reader.stepped.store, objects.0.lock());
    (state.failure_probability, state.request_count) = (1.0, 0);
    std::thread::scope(|scope| {
        (0..8).for_each(|_| _ = scope.spawn(|| store.read_block(1).unwrap_err()));
        // The first request hangs meanwhile. A reader that arrives later makes none either.
        std::thread::sleep(Duration::from_millis(300));
        drop(state);
    });
    assert_eq!(objects.0.lock().request_count, 1);
}

#[test]
fn a_writer_replaces_an_object_whose_reads_keep_failing() {
    let model = ChainModel::new(110, 6);
    let objects = seal_blocks(&model, 100);
    let name = objects.list_objects("blocks").remove(0);
    objects.0.lock().unreadable_names.insert(name);

    // Other objects stay readable for clients.
    let reader = SteppedNode::start_reader(&model, &objects, 60);
    reader.stepped.run_sealing().unwrap();
    assert_eq!([1, 50].map(|height| reader.stepped.store.read_block(height).is_ok()), [false, true]);

    let writer = SteppedNode::start_validator(&model, &objects, true);
    assert_eq!(writer.finalize_to(&model, 100).prune_history(), (true, 0));
    objects.0.lock().unreadable_names.insert("catalogs/000000000/000000000001".into());
    assert!(matches!(writer.prune_history(), (false, 60..80)));
}

#[test]
fn a_writer_without_a_retention_replaces_the_blocks_that_stop_a_validators_pruning() {
    let (model, objects) = (ChainModel::new(180, 3), MemoryObjects::new(0));
    let mut writer = SteppedNode::start_writer(&model, objects.build_config(5));
    let mut run_writer = |heights: std::ops::RangeInclusive<u64>| {
        for height in heights {
            writer.finalize_to(&model, height);
            while writer.stepped.run_sealing_step() == Ok(true) {}
        }
    };
    run_writer(1..=100);
    objects.corrupt_object(&objects.list_objects("blocks")[0], 20);
    let validator = SteppedNode::start_validator(&model, &objects, false);
    assert_eq!(validator.finalize_to(&model, 100).prune_history(), (true, 0));
    run_writer(101..=169);
    assert!(matches!(validator.prune_history(), (false, 60..80)));
}

#[test]
fn the_blocks_that_the_store_serves_complete_a_gateways_history() {
    let model = ChainModel::new(70, 3);
    let objects = seal_blocks(&model, 60);
    for (completes_history, expected) in [(false, 50), (true, 0)] {
        let config = HistoryStoreConfig { completes_history, ..HistoryStoreConfig::new(objects.clone()) };
        let reader = start_reader(&model, 50, config);
        assert_eq!(reader.stepped.store.get_health().missing_block_count, 50);
        reader.stepped.run_sealing().unwrap();
        assert_eq!(reader.stepped.store.get_health().missing_block_count, expected);
    }
}

#[test]
fn an_ended_chain_serves_the_stored_blocks_below_its_fork() {
    let (model, fork) = (ChainModel::new(70, 3), ChainModel::new(53, 3).with_idle_blocks(17));
    let objects = seal_blocks(&model, 65);
    let config = HistoryStoreConfig { is_chain_ended: true, ..HistoryStoreConfig::new(objects) };
    let reader = start_reader(&fork, 50, config.clone());
    reader.finalize_to(&fork, 60).stepped.run_sealing().unwrap();
    let store = &reader.stepped.store;
    assert_eq!(store.get_history_store_status().unwrap().height, 53);
    for height in 1..=60 {
        assert_eq!(store.read_block(height).unwrap().unwrap().result, fork.get_block(height).result);
    }
    for (height, expected) in [(40, true), (56, false), (64, false)] {
        let executed = model.get_block(height);
        let receipts = executed.receipts.iter().take(executed.block.get_entry_count());
        for receipt in receipts.filter(|receipt| !receipt.get_code().is_rejection()) {
            assert_eq!(store.find_transaction(&receipt.get_id()).unwrap().is_some(), expected);
        }
    }
    let other_chain = ChainModel::new(70, 2);
    assert!(
        start_reader(&other_chain, 50, config).finalize_to(&other_chain, 60).stepped.run_sealing().is_err()
    );
}

#[test]
fn a_page_that_overlaps_a_pruning_is_read_from_the_store() {
    let (model, objects) = (ChainModel::new(310, 6), MemoryObjects::new(0));
    let config = StoreConfig {
        history_store: Some(HistoryStoreConfig { cache_bytes: 0, ..objects.build_config(5) }),
        history_retention_blocks: Some(20),
        snapshot_interval_blocks: 6,
        ..build_config()
    };
    let node = SteppedNode::start(&model, 0, config);
    node.finalize_to(&model, 60).prune_history();
    // The volumes grow while the store lags, so the next pruning trims one.
    node.finalize_to(&model, 300).stepped.run_sealing().unwrap();
    let (store, barrier) = (&node.stepped.store, Arc::new(Barrier::new(2)));
    let (level, heights) = (ReadLevel::Finalized, 1..=300);
    let request = PageRequest { level, heights, cursor: None, is_descending: false, limit: 1_000 };
    let read_records = || store.list_by_account(mesa_types::AccountId(5), &request).map(|page| page.records);
    let expected = read_records().unwrap();
    assert_eq!([1, 60].map(|height| store.has_local_block(height)), [false, true]);
    objects.0.lock().read_barrier = Some(barrier.clone());
    let actual = std::thread::scope(|scope| {
        let reader = scope.spawn(read_records);
        barrier.wait();
        let result = store.prune_history();
        barrier.wait();
        result.and(reader.join().unwrap())
    });
    assert!(!store.has_local_block(60));
    assert!(actual.unwrap() == expected);
}

#[test]
fn a_gateway_keeps_the_blocks_that_the_store_lacks_while_a_quarter_of_its_disk_is_spare() {
    let (model, objects) = (ChainModel::new(110, 3), MemoryObjects::new(0));
    let config = StoreConfig {
        history_store: Some(HistoryStoreConfig::new(objects.clone())),
        history_retention_blocks: Some(20),
        snapshot_interval_blocks: 6,
        ..build_config()
    };
    let (gateway, writer) =
        (SteppedNode::start(&model, 0, config), SteppedNode::start_writer(&model, objects.build_config(5)));
    assert_eq!(gateway.finalize_to(&model, 100).prune_history(), (false, 0));
    writer.finalize_to(&model, 40).seal_and_merge();
    assert_eq!(gateway.prune_history(), (false, 0));
    assert!(!gateway.stepped.store.has_local_block(20));

    gateway.disk.set_capacity(Some(gateway.disk.count_used_bytes() * 5 / 4));
    assert!(matches!(gateway.prune_history(), (false, 60..)));
}
