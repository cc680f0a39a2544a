//! Sealing, pruning and reads with a history store. The simulation adds random faults.

use std::sync::Arc;

use mesa_storage::*;
use mesa_types::{AccountId, Envelope, TransactionId};

use crate::chain_model::*;
use crate::fixture::{get_fixture_path, read_files};
use crate::memory_objects::MemoryObjects;

const ABSENT_ID: TransactionId = TransactionId([7; 32]);

/// A node whose background work runs when the test says.
pub struct SteppedNode {
    pub stepped: SteppedStore,
    pub log: BlockLog,
    pub disk: SimulatedFileSystem,
}

impl SteppedNode {
    /// Starts on an empty disk, from the state at `height`.
    pub fn start(model: &ChainModel, height: u64, mut config: StoreConfig) -> Self {
        let disk = SimulatedFileSystem::new(0);
        let directory = DataDirectory::open(&disk.get_root().join("data"), CHAIN_ID).unwrap();
        let (log, _) = BlockLog::open(&directory, height).unwrap();
        let hooks = StoreHooks { verify_snapshot: Box::new(|_| Ok(())), handle_event: Box::new(drop) };
        let snapshot = model.build_snapshot(height);
        if config.snapshot_interval_blocks < u64::MAX {
            config.auditor = Some(Arc::new(model.build_auditor(height)));
            segments::ModelAuditor::import_snapshot(&directory, &snapshot, None).unwrap();
        }
        let stepped =
            SteppedStore::open(&directory, log.get_reader(), snapshot, None, config, hooks).unwrap();
        // Without a sidecar, the manifest of `height` is no snapshot.
        directory.quarantine_snapshot(height).unwrap();
        Self { stepped, log, disk }
    }

    pub fn start_writer(model: &ChainModel, config: HistoryStoreConfig) -> Self {
        Self::start(model, 0, StoreConfig { history_store: Some(config), ..build_config() })
    }

    /// It keeps 20 blocks, and serves none from the store.
    pub fn start_validator(model: &ChainModel, objects: &Arc<MemoryObjects>, is_writer: bool) -> Self {
        let config = StoreConfig {
            history_store: Some(HistoryStoreConfig {
                is_writer,
                serves_reads: false,
                ..objects.build_config(5)
            }),
            history_retention_blocks: Some(20),
            snapshot_interval_blocks: 6,
            ..build_config()
        };
        Self::start(model, 0, config)
    }

    /// It has neither local history nor a cache.
    pub fn start_reader(model: &ChainModel, objects: &Arc<MemoryObjects>, height: u64) -> Self {
        let config = HistoryStoreConfig {
            cache_bytes: 0,
            read_thread_count: 3,
            ..HistoryStoreConfig::new(objects.clone())
        };
        Self::start(model, height, StoreConfig { history_store: Some(config), ..build_config() })
    }

    pub fn finalize_to(&self, model: &ChainModel, last_height: u64) -> &Self {
        let store = &self.stepped.store;
        for height in store.get_position(ReadLevel::Confirmed).height + 1..=last_height {
            store.confirm_block(model.get_block(height).clone()).unwrap();
            let confirmations = [height, height + ROOT_DEPTH].map(|height| model.build_confirmation(height));
            confirmations.iter().flatten().for_each(|confirmation| store.record_confirmation(confirmation));
            self.stepped.finalize_block(&model.get_block(height).block.get_id()).unwrap();
            self.stepped.finish_snapshot().unwrap();
        }
        self
    }

    pub fn seal_and_merge(&self) {
        self.stepped.run_sealing().and_then(|()| self.stepped.run_merges()).unwrap();
    }

    /// Returns whether the store has failed, and the highest pruned height.
    pub fn prune_history(&self) -> (bool, u64) {
        let has_failed = self.stepped.run_sealing().is_err();
        self.stepped.store.prune_history().unwrap();
        (has_failed, self.stepped.store.list_history_gaps().first().map_or(0, |gap| gap.end - 1))
    }
}

fn list_records(
    mut request: PageRequest,
    read_page: impl Fn(&PageRequest) -> Result<Page>,
) -> Result<Vec<TransactionRecord>> {
    let mut records = Vec::new();
    loop {
        let page = read_page(&request)?;
        records.extend(page.records);
        request.cursor = page.next_cursor;
        if request.cursor.is_none() {
            return Ok(records);
        }
    }
}

/// Returns the answer of every kind of read of the heights up to `last_height`.
pub fn list_answers(store: &ChainStore, model: &ChainModel, last_height: u64) -> Vec<Result<String>> {
    fn format_answer(result: Result<impl std::fmt::Debug>) -> Result<String> {
        result.map(|value| format!("{value:?}"))
    }
    let mut answers = vec![
        format_answer(store.find_transaction(&ABSENT_ID)),
        format_answer(store.read_timestamps(1..last_height + 1)),
    ];
    for height in 1..=last_height {
        let executed = model.get_block(height);
        answers.extend([
            format_answer(store.read_block(height)),
            format_answer(store.read_block_without_receipts(height)),
            format_answer(store.read_receipts(height)),
            format_answer(store.read_confirmation_proof(height)),
            format_answer(store.read_block_time(height)),
        ]);
        answers.extend(
            [0, 3, 40, u32::MAX]
                .map(|index| format_answer(store.read_record(ReceiptLocation { height, index }))),
        );
        let ids = Vec::from_iter(executed.receipts.iter().map(|receipt| receipt.get_id()));
        let envelopes = executed.block.iter_entries().map(|entry| Envelope::peek(entry).unwrap());
        let nonces =
            Vec::from_iter(envelopes.map(|envelope| (envelope.get_permanent_sequence(), envelope.nonce)));
        answers.extend(
            store.find_transactions(&ids).into_iter().chain(store.find_by_nonces(&nonces)).map(format_answer),
        );
    }
    for (heights, is_descending) in
        [(0..=u64::MAX, false), (0..=u64::MAX, true), (4..=9, false), (9..=last_height - 2, true)]
    {
        let request =
            PageRequest { level: ReadLevel::Finalized, heights, cursor: None, is_descending, limit: 7 };
        answers.push(format_answer(list_records(request.clone(), |request| {
            store.list_by_reference(b"invoice 3", request)
        })));
        for account in [0, 5, 19, 20].map(AccountId) {
            answers.push(format_answer(list_records(request.clone(), |request| {
                store.list_by_account(account, request)
            })));
        }
    }
    answers
}

#[test]
fn a_node_without_old_history_answers_like_one_that_has_it() {
    let (model, objects) = (ChainModel::new(70, 150), MemoryObjects::new(0));
    let writer = SteppedNode::start_writer(&model, objects.build_config(2));
    writer.finalize_to(&model, 60).seal_and_merge();
    let reader = SteppedNode::start_reader(&model, &objects, 50);
    let (local, store) = (&writer.stepped.store, &reader.finalize_to(&model, 60).stepped.store);
    let error = StorageError::HistoryUnavailable { first_height: 1, last_height: 50 };
    assert_eq!(store.find_transaction(&ABSENT_ID), Err(error));

    reader.stepped.run_sealing().unwrap();
    assert_eq!((store.list_history_gaps(), store.find_transaction(&ABSENT_ID)), (vec![], Ok(None)));
    let expected = list_answers(local, &model, 60);
    assert!(expected.iter().all(Result::is_ok) && list_answers(store, &model, 60) == expected);
    let list_groups = |store: &ChainStore| {
        let locations =
            (1..=50).flat_map(|height| [0, 17, 127, 200].map(|index| ReceiptLocation { height, index }));
        let groups = locations.filter_map(|location| store.read_receipt_group(location));
        Vec::from_iter(groups.map(|group| (group.summary, group.receipts, group.nodes)))
    };
    assert!(!list_groups(local).is_empty() && list_groups(store) == list_groups(local));
}

#[test]
fn the_reads_of_a_lookup_are_logarithmic_in_the_volumes() {
    let (model, objects) = (ChainModel::new(1030, 2), MemoryObjects::new(0));
    let writer = SteppedNode::start_writer(&model, objects.build_config(1));
    // Each count has three segments of every level, which is the worst case.
    for (volume_count, segment_count, max_read_count) in [(63, 9, 18), (1023, 15, 40)] {
        writer.finalize_to(&model, volume_count).seal_and_merge();
        let reader = SteppedNode::start_reader(&model, &objects, volume_count);
        reader.stepped.run_sealing().unwrap();
        assert_eq!(reader.stepped.store.get_history_store_status().unwrap().segment_count, segment_count);
        assert_eq!(objects.list_names("index").unwrap().len() as u64, segment_count);
        objects.0.lock().read_count = 0;
        assert_eq!(reader.stepped.store.find_transaction(&ABSENT_ID), Ok(None));
        let read_count = objects.0.lock().read_count;
        assert!(read_count <= max_read_count, "{volume_count} volumes take {read_count} reads");
    }
}

/// A search of every segment would take the reads of an absent id, and those of the record.
#[test]
fn a_batch_of_lookups_ends_each_search_at_its_record() {
    let (model, objects) = (ChainModel::new(260, 6), MemoryObjects::new(0));
    let config = HistoryStoreConfig { write_thread_count: 3, ..objects.build_config(4) };
    SteppedNode::start_writer(&model, config).finalize_to(&model, 252).seal_and_merge();
    // A search starts at the segment of the last match, so the reads of several threads depend on their order.
    let config = HistoryStoreConfig {
        cache_bytes: 0,
        read_thread_count: 1,
        ..HistoryStoreConfig::new(objects.clone())
    };
    let reader =
        SteppedNode::start(&model, 252, StoreConfig { history_store: Some(config), ..build_config() });
    reader.stepped.run_sealing().unwrap();
    assert_eq!(reader.stepped.store.get_history_store_status().unwrap().segment_count, 9);
    let receipts = (200..230).flat_map(|height| {
        let executed = model.get_block(height);
        executed.receipts.iter().take(executed.block.get_entry_count())
    });
    let ids = Vec::from_iter(
        receipts.filter(|receipt| !receipt.get_code().is_rejection()).map(|receipt| receipt.get_id()),
    );
    let count_reads = |ids: &[TransactionId]| {
        objects.0.lock().read_count = 0;
        let records = reader.stepped.store.find_transactions(ids).into_iter().flat_map(Result::unwrap);
        (Vec::from_iter(records.map(|record| record.get_receipt().get_id())), objects.0.lock().read_count)
    };
    let ((found_ids, present_count), (_, absent_count)) =
        (count_reads(&ids), count_reads(&vec![ABSENT_ID; ids.len()]));
    assert_eq!(found_ids, ids);
    assert!(present_count < absent_count, "{present_count} reads, against {absent_count} for absent ids");
}

/// A long `mesa check-promises` needs 500 statuses within 820 ms, and a remote store takes 20 ms per request.
#[test]
#[should_panic(expected = "500 statuses take at least")]
fn known_issue_scattered_statuses_take_too_many_requests_to_the_store() {
    let (model, objects) = (ChainModel::new(1_010, 600).with_receipts_hashes(), MemoryObjects::new(0));
    let config = HistoryStoreConfig::new(objects.clone());
    let writer_config = HistoryStoreConfig { is_writer: true, volume_blocks: 333, ..config.clone() };
    let store_config =
        StoreConfig { history_store: Some(writer_config), index_memory_entries: 1 << 21, ..build_config() };
    SteppedNode::start(&model, 0, store_config).finalize_to(&model, 1_000).seal_and_merge();
    let max_request_count = 820 / 20 * config.read_thread_count as u64;
    // One thread makes the same requests in every run.
    let history_store = Some(HistoryStoreConfig { read_thread_count: 1, ..config });
    let config =
        StoreConfig { history_store, compute_receipts_hash: Some(compute_receipts_hash), ..build_config() };
    let reader = SteppedNode::start(&model, 999, config);
    reader.stepped.run_sealing().unwrap();
    let entries =
        (1..=1_000).step_by(2).filter_map(|height| model.get_block(height).block.iter_entries().last());
    let envelopes = entries.map(|entry| Envelope::peek(entry).unwrap());
    let nonces =
        Vec::from_iter(envelopes.map(|envelope| (envelope.get_permanent_sequence(), envelope.nonce)));
    objects.0.lock().request_count = 0;
    assert!(reader.stepped.store.find_by_nonces(&nonces).iter().all(Result::is_ok));
    let request_count = objects.0.lock().request_count;
    assert!(
        request_count <= max_request_count,
        "500 statuses take at least {request_count} requests, expected at most {max_request_count}"
    );
}

#[test]
fn the_loss_or_damage_of_any_object_changes_no_answer() {
    let (model, objects) = (ChainModel::new(20, 6), MemoryObjects::new(0));
    let writer = SteppedNode::start_writer(&model, objects.build_config(3));
    writer.finalize_to(&model, 15).seal_and_merge();
    let (expected, intact) =
        (list_answers(&writer.stepped.store, &model, 15), objects.0.lock().objects.clone());
    let mut unavailable_count = 0;
    for (name, bytes) in &intact {
        for kind in 0..3 {
            objects.0.lock().objects = intact.clone();
            match kind {
                0 => drop(objects.0.lock().objects.remove(name)),
                1 => drop(objects.0.lock().objects.insert(name.clone(), bytes.slice(..bytes.len() / 2))),
                _ => objects.corrupt_object(name, bytes.len() / 3),
            }
            let reader = SteppedNode::start_reader(&model, &objects, 15);
            let _ = reader.stepped.run_sealing();
            for (actual, expected) in list_answers(&reader.stepped.store, &model, 15).iter().zip(&expected) {
                let is_unavailable = matches!(actual, Err(StorageError::HistoryUnavailable { .. }));
                assert!(is_unavailable || actual == expected, "damage {kind} of {name} yields {actual:?}");
                unavailable_count += usize::from(is_unavailable);
            }
        }
    }
    assert!(unavailable_count > intact.len());
}

#[test]
fn a_validator_prunes_only_what_it_has_read_back_and_a_writer_repairs_the_store() {
    let (model, objects) = (ChainModel::new(110, 6), MemoryObjects::new(0));
    let [writer, other] =
        [true, false].map(|is_writer| SteppedNode::start_validator(&model, &objects, is_writer));
    assert_eq!(other.finalize_to(&model, 100).prune_history(), (false, 0));
    objects.0.lock().is_full = true;
    assert_eq!(writer.finalize_to(&model, 15).prune_history(), (true, 0));
    objects.0.lock().is_full = false;
    assert_eq!(writer.prune_history(), (false, 0));

    objects.corrupt_object(&objects.list_objects("blocks")[0], 20);
    assert_eq!(other.prune_history(), (true, 0));
    assert_eq!(writer.finalize_to(&model, 100).prune_history(), (true, 0));
    objects.0.lock().failure_probability = 1.0;
    assert_eq!((writer.prune_history(), other.prune_history()), ((true, 0), (true, 0)));
    objects.0.lock().failure_probability = 0.0;
    let expected = list_answers(&other.stepped.store, &model, 100);
    for node in [&writer, &other] {
        let result = node.prune_history();
        assert!(matches!(result, (false, 60..80)), "{result:?}");
    }

    // No node has the blocks of those indexes any more.
    objects.remove_objects("index").unwrap();
    assert!((0..30).any(|_| writer.stepped.run_merges().is_ok()));
    let reader = SteppedNode::start_reader(&model, &objects, 100);
    reader.stepped.run_sealing().unwrap();
    assert!(list_answers(&reader.stepped.store, &model, 100) == expected);
}

/// A store that is emptied or unmounted during a commit has only that commit's catalog.
#[test]
fn a_store_that_was_emptied_during_a_commit_is_not_extended_and_permits_no_pruning() {
    let (model, objects) = (ChainModel::new(110, 6), MemoryObjects::new(0));
    let writer = SteppedNode::start_validator(&model, &objects, true);
    let (_, pruned_height) = writer.finalize_to(&model, 50).prune_history();
    let intact = objects.0.lock().objects.clone();
    let name = objects.list_objects("catalogs").pop().unwrap();
    objects.0.lock().objects.retain(|other_name, _| *other_name == name);
    let _ = writer.finalize_to(&model, 100).stepped.run_sealing_with_retries(100);
    assert_eq!((writer.prune_history(), objects.list_objects("")), ((true, pruned_height), vec![name]));

    // The loss of any one earlier catalog is harmless.
    objects.0.lock().objects = intact.clone();
    for name in objects.list_objects("catalogs").iter().rev().skip(1) {
        objects.0.lock().objects.remove(name);
        let reader = SteppedNode::start_reader(&model, &objects, 40);
        reader.finalize_to(&model, 60).stepped.run_sealing().unwrap();
        assert_eq!(reader.stepped.store.list_history_gaps(), []);
        objects.0.lock().objects = intact.clone();
    }
    assert!(pruned_height > 0 && matches!(writer.prune_history(), (false, 60..80)));
}

#[test]
fn a_merge_that_cannot_read_an_input_leaves_no_objects() {
    let (model, objects) = (ChainModel::new(20, 150), MemoryObjects::new(0));
    let config = HistoryStoreConfig { volume_index_entries: 1 << 20, ..objects.build_config(3) };
    let writer = SteppedNode::start_writer(&model, config);
    writer.finalize_to(&model, 12).stepped.run_sealing().unwrap();
    let names = objects.list_objects("index");
    // The last pack has the root, and the preceding one has leaves that the merge reads late.
    objects.corrupt_object(&names[names.len() - 2], 20);
    assert!(writer.stepped.run_merges().is_err_and(|error| error.is_damage()));
    assert_eq!(objects.list_objects("index").len(), names.len());
}

#[test]
fn a_store_with_another_chain_is_neither_served_nor_extended_and_permits_no_pruning() {
    let (model, fork) = (ChainModel::new(110, 6), ChainModel::new(110, 5));
    for fork_height in [50, 105] {
        let objects = MemoryObjects::new(0);
        SteppedNode::start_writer(&fork, objects.build_config(5))
            .finalize_to(&fork, fork_height)
            .seal_and_merge();
        let names = objects.list_objects("");
        assert_eq!(
            SteppedNode::start_validator(&model, &objects, true).finalize_to(&model, 100).prune_history(),
            (true, 0)
        );
        let reader = SteppedNode::start_reader(&model, &objects, 40);
        assert!(reader.finalize_to(&model, 100).stepped.run_sealing().is_err());
        assert_eq!((reader.stepped.store.read_block(1).is_err(), objects.list_objects("")), (true, names));
    }
}

#[test]
fn concurrent_writers_produce_one_store_and_a_hung_store_delays_no_block() {
    let (model, objects) = (ChainModel::new(700, 3), MemoryObjects::new(0));
    let paths = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let mut nodes = paths.each_ref().map(|path| {
        Node::start(
            path.path(),
            &model,
            StoreConfig { history_store: Some(objects.build_config(5)), ..build_config() },
        )
    });
    // The queues of finalized blocks hold fewer than these.
    let request_lock = objects.0.lock();
    for node in &mut nodes {
        node.advance_to(&model, 605);
        node.store.flush().unwrap();
    }
    drop(request_lock);
    // 120 volumes are 1320 in base 4.
    let expected = HistoryStoreStatus { height: 600, segment_count: 6, failure_count: 0 };
    wait_until(|| nodes.iter().all(|node| node.store.get_history_store_status() == Some(expected)));
    let reader = SteppedNode::start_reader(&model, &objects, 600);
    reader.finalize_to(&model, 600).stepped.run_sealing().unwrap();
    assert!(list_answers(&reader.stepped.store, &model, 599) == list_answers(&nodes[0].store, &model, 599));
}

/// `tests/fixtures/history-store-1` has the objects of format version 1. Every later release must read them.
#[test]
fn the_first_releases_directory_is_sealed_and_the_committed_store_has_the_same_answers() {
    let (path, model, objects) =
        (tempfile::tempdir().unwrap(), ChainModel::new(20, 3), MemoryObjects::new(0));
    for (name, bytes) in read_files(&get_fixture_path()) {
        create_directory(path.path().join(&name).parent().unwrap()).unwrap();
        std::fs::write(path.path().join(name), bytes).unwrap();
    }
    let mut node = Node::start(
        path.path(),
        &model,
        StoreConfig { history_store: Some(objects.build_config(2)), ..build_config() },
    );
    node.advance_to(&model, 16);
    wait_until(|| {
        node.store
            .get_history_store_status()
            .is_some_and(|status| (status.height, status.segment_count) == (10, 2))
    });
    let committed = MemoryObjects::new(0);
    for (name, bytes) in read_files(&get_fixture_path().with_file_name("history-store-1")) {
        committed.create_object(name.to_str().unwrap(), bytes.into()).unwrap();
    }
    for objects in [objects, committed] {
        let reader = SteppedNode::start_reader(&model, &objects, 10);
        reader.stepped.run_sealing().unwrap();
        assert!(
            list_answers(&reader.finalize_to(&model, 11).stepped.store, &model, 11)
                == list_answers(&node.store, &model, 11)
        );
    }
}
