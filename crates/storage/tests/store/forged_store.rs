//! Readers of a history store whose writer is dishonest, and the reads that link its blocks.

use std::sync::Arc;

use mesa_storage::*;
use mesa_types::{AccountId, Event, Hash, WalletId};

use crate::chain_model::*;
use crate::history_store::{SteppedNode, list_answers};
use crate::memory_objects::MemoryObjects;

/// It follows a catalog's magic number, version, chain id and number.
const LAST_RESULT_HASH_OFFSET: usize = 52;
const SEGMENT_COUNT_OFFSET: usize = LAST_RESULT_HASH_OFFSET + 32;

fn seal_blocks(model: &ChainModel, volume_blocks: u64, last_height: u64) -> Arc<MemoryObjects> {
    let objects = MemoryObjects::new(0);
    let config = HistoryStoreConfig { volume_index_entries: 1 << 20, ..objects.build_config(volume_blocks) };
    SteppedNode::start_writer(model, config).finalize_to(model, last_height).seal_and_merge();
    objects
}

/// Applies `change` to the newest catalog, and updates its checksum.
fn change_catalog(objects: &MemoryObjects, change: impl FnOnce(&mut Vec<u8>)) {
    let name = objects.list_objects("catalogs").pop().unwrap();
    let objects = &mut objects.0.lock().objects;
    let mut bytes = objects[&name][..objects[&name].len() - 4].to_vec();
    change(&mut bytes);
    bytes.extend(crc_fast::crc32_iscsi(&bytes).to_le_bytes());
    objects.insert(name, bytes.into());
}

fn replace_last_result_hash(objects: &MemoryObjects, hash: Hash) {
    change_catalog(objects, |bytes| bytes[LAST_RESULT_HASH_OFFSET..][..32].copy_from_slice(&hash.0));
}

fn is_unavailable<T>(result: &Result<T>) -> bool {
    matches!(result, Err(StorageError::HistoryUnavailable { .. }))
}

#[test]
fn no_block_of_another_chain_is_served_below_a_genuine_catalog_hash() {
    let (model, fork) = (ChainModel::new(70, 6), ChainModel::new(70, 5));
    let genuine_objects = seal_blocks(&model, 5, 60).0.lock().objects.clone();
    for result_copies in ["forged", "absent", "genuine"] {
        let objects = seal_blocks(&fork, 5, 60);
        replace_last_result_hash(&objects, model.get_block(60).result.compute_hash());
        if result_copies != "forged" {
            objects.remove_objects("results").unwrap();
        }
        if result_copies == "genuine" {
            let copies = genuine_objects.clone().into_iter().filter(|(name, _)| name.starts_with("results"));
            objects.0.lock().objects.extend(copies);
        }
        let reader = SteppedNode::start_reader(&model, &objects, 60);
        reader.stepped.run_sealing().unwrap();
        let store = &reader.stepped.store;
        assert_eq!(store.get_history_store_status().unwrap().height, 60);
        for answer in list_answers(store, &fork, 60) {
            assert!(is_unavailable(&answer) || matches!(answer.as_deref(), Ok("None" | "[]")), "{answer:?}");
        }
    }
}

#[test]
fn a_forged_receipt_of_a_genuine_block_is_not_served() {
    let build_model = || ChainModel::new(30, 300).with_receipts_hashes();
    let model = build_model();
    let forged = (1..=10).fold(build_model(), |forged, height| {
        forged.with_block_events(height, &[Event::WalletOpened { wallet: WalletId(1) }])
    });
    let objects = seal_blocks(&forged, 5, 20);
    let config = StoreConfig {
        history_store: Some(HistoryStoreConfig::new(objects)),
        compute_receipts_hash: Some(compute_receipts_hash),
        ..build_config()
    };
    let reader = SteppedNode::start(&model, 20, config);
    reader.stepped.run_sealing().unwrap();
    let get_last_index = |height| model.get_block(height).block.get_entry_count() as u32;
    // Only large blocks have Merkle nodes.
    assert!((1..=10).any(|height| get_last_index(height) < 100));
    assert!((1..=10).any(|height| get_last_index(height) > 150));
    for height in 1..=20 {
        let record =
            reader.stepped.store.read_record(ReceiptLocation { height, index: get_last_index(height) });
        assert_eq!(is_unavailable(&record), height <= 10, "height {height} has {record:?}");
    }
    let (level, heights) = (ReadLevel::Finalized, 11..=20);
    let request = PageRequest { level, heights, cursor: None, is_descending: false, limit: 100 };
    assert_eq!(reader.stepped.store.list_by_account(AccountId(0), &request).unwrap().records.len(), 100);
}

#[test]
fn a_writer_adds_the_result_copies_that_spare_a_reader_one_read_per_block() {
    let model = ChainModel::new(10, 3).with_idle_blocks(8_500);
    let objects = seal_blocks(&model, 1_200, 8_400);
    let count_first_reads = || {
        let reader = SteppedNode::start_reader(&model, &objects, 8_400);
        reader.stepped.run_sealing().unwrap();
        let store = &reader.stepped.store;
        objects.0.lock().request_count = 0;
        assert_eq!(store.read_block(5).unwrap().unwrap().result, model.get_block(5).result);
        // The reader had no checkpoint, and keeps those that it has derived.
        assert_eq!(store.get_checkpoints().find_hash(256), Some(model.get_block(256).result.compute_hash()));
        objects.0.lock().request_count
    };
    assert!(count_first_reads() < 40);

    // Release 0.4.0 writes no copies.
    objects.remove_objects("results/0000000000000001").unwrap();
    assert!(count_first_reads() > 4_000);
    let config = StoreConfig { history_store: Some(objects.build_config(1_200)), ..build_config() };
    let writer = SteppedNode::start(&model, 8_400, config);
    writer.stepped.run_sealing().and_then(|()| writer.stepped.complete_result_copies()).unwrap();
    assert!(count_first_reads() < 40);
}

#[test]
fn a_repeated_segment_lists_no_record_twice() {
    let model = ChainModel::new(30, 6);
    let objects = seal_blocks(&model, 20, 20);
    let list_records = |is_descending| {
        let reader = SteppedNode::start_reader(&model, &objects, 20);
        reader.stepped.run_sealing().unwrap();
        let (level, heights) = (ReadLevel::Finalized, 1..=20);
        let request = PageRequest { level, heights, cursor: None, is_descending, limit: 1_000 };
        reader.stepped.store.list_by_account(AccountId(0), &request).map(|page| page.records.len())
    };
    assert!(list_records(false).unwrap() > 0);
    change_catalog(&objects, |bytes| {
        bytes[SEGMENT_COUNT_OFFSET] *= 2;
        bytes.extend_from_within(SEGMENT_COUNT_OFFSET + 4..);
    });
    for result in [false, true].map(list_records) {
        assert!(is_unavailable(&result), "{result:?}");
    }
}

fn build_idle_store_config(objects: &Arc<MemoryObjects>) -> HistoryStoreConfig {
    HistoryStoreConfig { page_bytes: 1 << 14, pack_bytes: 1 << 20, ..objects.build_config(1_200) }
}

type HeightFilter = fn(u64) -> bool;

/// Finalizes the blocks up to `last_height`, with confirmations only at the heights that `is_confirmed` selects.
fn finalize_blocks(node: &SteppedNode, model: &ChainModel, last_height: u64, is_confirmed: HeightFilter) {
    for height in node.stepped.store.get_position(ReadLevel::Confirmed).height + 1..=last_height {
        let executed = model.get_block(height);
        node.stepped.store.confirm_block(executed.clone()).unwrap();
        let confirmation = model.build_confirmation(height).filter(|_| is_confirmed(height));
        confirmation.iter().for_each(|confirmation| node.stepped.store.record_confirmation(confirmation));
        node.stepped.finalize_block(&executed.block.get_id()).unwrap();
    }
}

fn start_pruning_validator(model: &ChainModel, objects: &Arc<MemoryObjects>, is_writer: bool) -> SteppedNode {
    let store_config =
        HistoryStoreConfig { is_writer, serves_reads: false, ..build_idle_store_config(objects) };
    let config = StoreConfig {
        history_store: Some(store_config),
        history_retention_blocks: Some(1_000),
        snapshot_interval_blocks: 100,
        index_memory_entries: 1 << 20,
        ..build_config()
    };
    SteppedNode::start(model, 0, config)
}

#[test]
fn validators_keep_the_confirmations_that_the_store_lacks_until_a_writer_has_sealed_them() {
    let (model, objects) = (ChainModel::new(10, 3).with_idle_blocks(5_000), MemoryObjects::new(0));
    // The sources of this writer have stripped every confirmation.
    let stripped = SteppedNode::start_writer(&model, build_idle_store_config(&objects));
    let validator = start_pruning_validator(&model, &objects, false);
    validator.finalize_to(&model, 4_800);
    // At first, a later volume could still supply a confirmation.
    for (last_height, expected) in [(3_600, (false, 0)), (4_800, (true, 0))] {
        finalize_blocks(&stripped, &model, last_height, |_| false);
        stripped.seal_and_merge();
        assert_eq!(validator.prune_history(), expected);
    }

    let writer = start_pruning_validator(&model, &objects, true);
    writer.finalize_to(&model, 4_800).stepped.run_sealing_with_retries(10).unwrap();
    let (has_failed, pruned_height) = validator.prune_history();
    assert!(!has_failed && pruned_height >= 500, "it has pruned up to {pruned_height}");
    let reader = SteppedNode::start_reader(&model, &objects, 4_800);
    reader.stepped.run_sealing().unwrap();
    for height in [5, pruned_height] {
        assert!(reader.stepped.store.read_confirmation_proof(height).unwrap().is_some());
    }
}

#[test]
fn other_confirmations_than_the_stores_do_not_stop_the_pruning() {
    let model = ChainModel::new(10, 3).with_idle_blocks(5_000);
    // In the second case, the chain itself has none from height 6 to 4,500.
    let cases: [[HeightFilter; 2]; 2] = [
        [|height| height % 1_500 == 1, |height| height % 1_500 == 2],
        [|height| height == 1, |height| height <= 5],
    ];
    for [is_sealed, is_own] in cases {
        let objects = MemoryObjects::new(0);
        let writer = SteppedNode::start_writer(&model, build_idle_store_config(&objects));
        finalize_blocks(&writer, &model, 4_800, is_sealed);
        writer.seal_and_merge();
        let validator = start_pruning_validator(&model, &objects, false);
        finalize_blocks(&validator, &model, 4_500, is_own);
        let (has_failed, pruned_height) = validator.finalize_to(&model, 4_800).prune_history();
        assert!(!has_failed && pruned_height >= 3_000, "it has pruned up to {pruned_height}");
    }
}
