//! A copy is deleted only after a recent check of the copy that remains. `simulation/deletion.rs` adds random faults.

use std::time::Duration;

use bytes::Bytes;
use mesa_storage::*;

use crate::chain_model::*;
use crate::history_store::{SteppedNode, list_answers};
use crate::memory_objects::MemoryObjects;

fn get_first_stored_height(node: &SteppedNode) -> u64 {
    node.stepped.store.list_history_gaps().first().map_or(1, |gap| gap.end)
}

/// Polls until the store fails or no work remains, and prunes.
fn poll_and_prune(node: &mut SteppedNode) -> u64 {
    while node.stepped.run_sealing_step() == Ok(true) {}
    node.stepped.store.prune_history().unwrap();
    get_first_stored_height(node)
}

#[test]
fn the_first_block_of_a_volume_is_read_back_for_its_own_pruning() {
    let (model, objects) = (ChainModel::new(110, 6), MemoryObjects::new(0));
    SteppedNode::start_writer(&model, objects.build_config(1))
        .finalize_to(&model, 100)
        .stepped
        .run_sealing()
        .unwrap();
    let mut node = SteppedNode::start_validator(&model, &objects, false);
    node.finalize_to(&model, 60);
    let height = poll_and_prune(&mut node);
    objects.corrupt_object(&objects.list_objects(&format!("blocks/{height:016}"))[0], 20);
    node.finalize_to(&model, 100);
    assert!(height > 1 && poll_and_prune(&mut node) == height);
}

#[test]
fn a_read_back_expires_while_another_destination_delays_the_pruning() {
    let model = ChainModel::new(110, 6);
    for is_archive_delayed in [true, false] {
        let objects = MemoryObjects::new(0);
        let config = StoreConfig {
            history_store: Some(HistoryStoreConfig { serves_reads: false, ..objects.build_config(5) }),
            history_retention_blocks: Some(20),
            prunes_only_archived: true,
            snapshot_interval_blocks: 6,
            ..build_config()
        };
        let mut node = SteppedNode::start(&model, 0, config);
        node.finalize_to(&model, 100);
        match is_archive_delayed {
            true => assert_eq!(poll_and_prune(&mut node), 1),
            false => set_archived_height(&node.stepped.store, 100),
        }
        advance_clock(Duration::from_secs(6));
        if is_archive_delayed {
            set_archived_height(&node.stepped.store, 100);
        }
        assert_eq!(poll_and_prune(&mut node), 1);
        set_archived_height(&node.stepped.store, 100);
        assert!(poll_and_prune(&mut node) > 20);
    }
}

#[test]
fn slow_reads_do_not_extend_a_read_back_over_an_outage_of_another_destination() {
    let config = StoreConfig {
        history_retention_blocks: Some(20),
        prunes_only_archived: true,
        snapshot_interval_blocks: 6,
        ..build_config()
    };
    let model = ChainModel::new(110, 1);
    let node = SteppedNode::start(&model, 0, config);
    let store = &node.finalize_to(&model, 100).stepped.store;
    let (mut slow_read_back, start_time) = (build_read_back(store, 100), read_clock());
    advance_clock(Duration::from_secs(10));
    slow_read_back.record_heights(1..101, start_time..read_clock());
    advance_clock(Duration::from_secs(6));
    store.set_archived_heights(vec![slow_read_back, build_read_back(store, 100)]);
    store.prune_history().unwrap();
    assert_eq!(get_first_stored_height(&node), 1);
}

#[test]
fn a_read_back_is_renewed_while_maintenance_delays_the_pruning() {
    let (model, objects) = (ChainModel::new(110, 6), MemoryObjects::new(0));
    let mut node = SteppedNode::start_validator(&model, &objects, true);
    node.finalize_to(&model, 100);
    // The store is polled every second during a maintenance step of 8 s.
    for _ in 0..8 {
        while node.stepped.run_sealing_step().unwrap() {}
        advance_clock(Duration::from_secs(1));
    }
    node.stepped.store.prune_history().unwrap();
    assert!(get_first_stored_height(&node) > 20);
}

#[test]
fn a_read_back_that_takes_hours_permits_a_pruning() {
    let config = StoreConfig {
        history_retention_blocks: Some(20),
        prunes_only_archived: true,
        snapshot_interval_blocks: 6,
        ..build_config()
    };
    let model = ChainModel::new(410, 1);
    let (node, mut read_back) = (SteppedNode::start(&model, 0, config), ReadBack::default());
    let store = &node.finalize_to(&model, 400).stepped.store;
    while let Some(heights) = store.find_expired_heights(&mut read_back, 400).unwrap() {
        let start_time = read_clock();
        advance_clock(Duration::from_secs(25));
        read_back.record_heights(heights.start..heights.start + 1, start_time..read_clock());
    }
    store.set_archived_heights(vec![read_back]);
    store.prune_history().unwrap();
    assert!(get_first_stored_height(&node) > 250);
}

#[test]
fn a_rollback_of_the_store_stops_sealing_and_pruning_until_the_operator_accepts_it() {
    let (model, objects) = (ChainModel::new(110, 6), MemoryObjects::new(0));
    let mut writer = SteppedNode::start_validator(&model, &objects, true);
    writer.finalize_to(&model, 15).seal_and_merge();
    objects.0.lock().objects.clear();
    writer.finalize_to(&model, 60);
    assert_eq!((poll_and_prune(&mut writer), objects.list_objects("")), (1, vec![]));

    // A new writer knows no earlier catalog, and overtakes the lost one.
    SteppedNode::start_writer(&model, objects.build_config(2)).finalize_to(&model, 60).seal_and_merge();
    assert_eq!(poll_and_prune(&mut writer), 1);
    let message = writer.stepped.run_sealing().unwrap_err().to_string();
    assert!(message.ends_with(&format!("{CHAIN_ID}/rollbacks/1")), "{message}");
    objects.create_object("rollbacks/1", Bytes::new()).unwrap();
    assert!(poll_and_prune(&mut writer) > 20);

    // The object accepts only one rollback.
    let backup = objects.0.lock().objects.clone();
    writer.finalize_to(&model, 70).seal_and_merge();
    objects.0.lock().objects = backup;
    assert!(writer.stepped.run_sealing().unwrap_err().to_string().ends_with("rollbacks/2"));
}

#[test]
fn a_backup_that_lacks_the_roots_of_later_merges_serves_the_earlier_blocks() {
    let (model, objects) = (ChainModel::new(70, 6), MemoryObjects::new(0));
    let writer = SteppedNode::start_writer(&model, objects.build_config(1));
    writer.finalize_to(&model, 14).seal_and_merge();
    let copied_names = objects.list_objects("blocks");
    writer.finalize_to(&model, 64).seal_and_merge();
    let is_merged_root = |name: &String| {
        let mut heights = name["blocks/".len()..].split('-').map(|number| number.parse::<u64>().unwrap());
        heights.next().unwrap() + 1 < heights.next().unwrap()
    };
    for name in objects.list_objects("blocks") {
        if is_merged_root(&name) && !copied_names.contains(&name) {
            objects.0.lock().objects.remove(&name);
        }
    }
    let expected = list_answers(&writer.stepped.store, &model, 64);
    let check_answers = || {
        let reader = SteppedNode::start_reader(&model, &objects, 60);
        reader.finalize_to(&model, 64).stepped.run_sealing().unwrap();
        assert!(list_answers(&reader.stepped.store, &model, 64) == expected);
    };
    check_answers();

    // The backup can also lack an index that a merge has replaced. Only a read finds that.
    objects.remove_objects("index").unwrap();
    let config = HistoryStoreConfig { cache_bytes: 0, ..objects.build_config(100) };
    let rebuilder =
        SteppedNode::start(&model, 60, StoreConfig { history_store: Some(config), ..build_config() });
    rebuilder.stepped.run_sealing().unwrap();
    rebuilder.stepped.store.find_transaction(&mesa_types::TransactionId([7; 32])).unwrap_err();
    rebuilder.stepped.run_merges().unwrap();
    check_answers();
}

#[test]
fn nothing_is_pruned_until_the_store_has_a_snapshot_that_reads_back() {
    let (model, objects) = (ChainModel::new(110, 6), MemoryObjects::new(0));
    let start_node = |is_writer: bool| {
        let history_store = HistoryStoreConfig {
            is_writer,
            serves_reads: false,
            snapshot_verifier: Some(|stream| {
                std::io::copy(stream, &mut std::io::sink()).map(drop).map_err(|error| error.to_string())
            }),
            first_nonce: u64::from(is_writer) << 32,
            ..objects.build_config(5)
        };
        let config = StoreConfig {
            history_store: Some(history_store),
            history_retention_blocks: (!is_writer).then_some(20),
            snapshot_interval_blocks: 6,
            ..build_config()
        };
        SteppedNode::start(&model, 0, config)
    };
    let (mut writer, mut node) = (start_node(true), start_node(false));
    SteppedNode::start_writer(&model, objects.build_config(5))
        .finalize_to(&model, 60)
        .stepped
        .run_sealing()
        .unwrap();
    node.finalize_to(&model, 70);
    assert_eq!(poll_and_prune(&mut node), 1);

    writer.finalize_to(&model, 60);
    writer.stepped.run_sealing_step().unwrap();
    let [name] = &objects.list_objects("snapshots")[..] else {
        panic!("the writer has not stored one snapshot")
    };
    let pack_prefix = format!("blocks/{}-{0}", name.strip_prefix("snapshots/").unwrap());
    objects.corrupt_object(&objects.list_objects(&pack_prefix)[0], 20);
    assert_eq!(poll_and_prune(&mut node), 1);

    writer.finalize_to(&model, 70).stepped.run_sealing().unwrap();
    let height = poll_and_prune(&mut node);
    assert!(height > 1 && objects.list_objects("snapshots").len() == 2);

    writer.finalize_to(&model, 100).stepped.run_sealing().unwrap();
    objects.0.lock().objects.retain(|name, _| !name.starts_with("snapshots"));
    node.finalize_to(&model, 100);
    assert_eq!(poll_and_prune(&mut node), height);
}

#[test]
fn a_writer_without_a_snapshot_takes_one_for_the_store() {
    let (model, objects) = (ChainModel::new(110, 6), MemoryObjects::new(0));
    let config = StoreConfig {
        history_store: Some(HistoryStoreConfig {
            snapshot_verifier: Some(|_| Ok(())),
            ..objects.build_config(5)
        }),
        snapshot_interval_blocks: 30_000,
        ..build_config()
    };
    let writer = SteppedNode::start(&model, 0, config);
    for height in [30, 60, 90] {
        writer.finalize_to(&model, height).stepped.run_sealing().unwrap();
    }
    assert_eq!(objects.list_objects("snapshots").len(), 1);
}
