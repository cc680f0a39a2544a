//! Historical reads across memory, sorted runs, restarts, gaps, damage and pruning.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use mesa_storage::*;
use mesa_types::*;

use crate::chain_model::*;

pub fn build_request(heights: RangeInclusive<u64>, is_descending: bool, limit: usize) -> PageRequest {
    PageRequest { level: ReadLevel::Confirmed, heights, cursor: None, is_descending, limit }
}

fn collect_pages(
    mut request: PageRequest,
    read_page: impl Fn(&PageRequest) -> Result<Page>,
) -> Vec<ReceiptLocation> {
    let mut locations = Vec::new();
    loop {
        let page = read_page(&request).unwrap();
        assert!(page.records.len() == request.limit || page.next_cursor.is_none());
        locations.extend(page.records.iter().map(TransactionRecord::get_location));
        request.cursor = page.next_cursor;
        if request.cursor.is_none() {
            return locations;
        }
    }
}

/// Checks every kind of read over `heights`, which must end at the confirmed height.
pub fn assert_history_matches(store: &ChainStore, model: &ChainModel, heights: RangeInclusive<u64>) {
    let (mut account_locations, mut reference_locations, mut lookups) = (Vec::new(), Vec::new(), Vec::new());
    for height in heights.clone() {
        let expected = model.build_stored_block(height);
        assert_eq!(store.read_block(height).unwrap().as_ref(), Some(&expected));
        let proof = store.read_confirmation_proof(height).unwrap();
        let confirmed_height =
            Some(height + u64::from(height % 3 == 0)).filter(|height| heights.contains(height));
        let expected_proof = confirmed_height.map(|last| ConfirmationProof {
            results: (height..=last).map(|height| model.get_block(height).result).collect(),
            confirmation: model.build_confirmation(last).unwrap(),
        });
        assert_eq!(proof, expected_proof);
        let mut entries = expected.block.iter_entries();
        for (index, receipt) in (0..).zip(expected.receipts.iter()) {
            let (location, entry) = (ReceiptLocation { height, index }, entries.next().unwrap_or_default());
            let record = store.read_record(location).unwrap().unwrap();
            assert_eq!((record.get_receipt(), &*record.entry), (receipt, entry));
            let accounts = receipt.iter_events().filter_map(|event| match event {
                Event::Fee(change) | Event::Debit(change) | Event::Credit(change) => Some(change.account.0),
                _ => None,
            });
            account_locations.extend(accounts.map(|account| (account, location)));
            account_locations.dedup();
            let Ok(Transaction { body, .. }) = Transaction::decode(entry) else { continue };
            let found = [
                store.find_transaction(&receipt.get_id()),
                store.find_by_nonce(body.envelope.wallet, body.envelope.nonce),
            ];
            lookups.push((
                receipt.get_id(),
                (body.envelope.get_permanent_sequence(), body.envelope.nonce),
                found[0].clone(),
            ));
            if !receipt.get_code().is_rejection() {
                assert_eq!(found, [Ok(Some(record.clone())), Ok(Some(record))]);
                reference_locations
                    .extend((body.instruction.get_reference() == b"invoice 3").then_some(location));
            } else if *heights.start() == 1 {
                assert_eq!(found, [Ok(None), Ok(None)]);
            }
        }
    }
    assert_eq!(store.read_block(heights.end() + 1), Ok(None));
    // A batch may repeat a transaction.
    lookups.retain(|lookup| lookup.2.is_ok());
    lookups.extend(lookups.first().cloned());
    let (ids, nonces, expected): (Vec<_>, Vec<_>, Vec<_>) = lookups.into_iter().rev().collect();
    assert!(store.find_transactions(&ids) == expected && store.find_by_nonces(&nonces) == expected);
    let timestamps = heights.clone().map(|height| model.get_block(height).block.get_header().timestamp_ms);
    assert_eq!(store.read_timestamps(*heights.start()..u64::MAX), Ok(timestamps.collect()));
    let middle = heights.start() + 2..=heights.end() - 3;
    for (heights, is_descending, limit) in
        [(&heights, true, 7), (&heights, false, 50), (&middle, true, 50), (&middle, false, 7)]
    {
        let select = |mut locations: Vec<ReceiptLocation>| {
            locations.retain(|location| heights.contains(&location.height));
            if is_descending {
                locations.reverse();
            }
            locations
        };
        let request = build_request(heights.clone(), is_descending, limit);
        for account in [1, 5] {
            let expected =
                account_locations.iter().filter(|entry| entry.0 == account).map(|entry| entry.1).collect();
            assert_eq!(
                collect_pages(request.clone(), |request| store.list_by_account(AccountId(account), request)),
                select(expected)
            );
        }
        assert_eq!(
            collect_pages(request, |request| store.list_by_reference(b"invoice 3", request)),
            select(reference_locations.clone())
        );
    }
}

/// Returns the files of the first volume whose names end with `suffix`.
pub fn list_volume_files(path: &Path, suffix: &str) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(path.join("history/0000000000000001")).unwrap();
    entries
        .map(|entry| entry.unwrap().path())
        .filter(|path| path.to_str().unwrap().ends_with(suffix))
        .collect()
}

pub fn invert_bytes(path: &Path, offsets: impl IntoIterator<Item = usize>) {
    let mut bytes = std::fs::read(path).unwrap();
    offsets.into_iter().for_each(|offset| bytes[offset] ^= 0xFF);
    std::fs::write(path, bytes).unwrap();
}

pub fn run_backfill(store: &ChainStore, model: &ChainModel) {
    for heights in store.list_backfill_heights() {
        store
            .backfill_blocks(&heights.map(|height| model.build_stored_block(height)).collect::<Vec<_>>())
            .unwrap();
    }
}

#[test]
fn reads_match_the_model_while_runs_are_flushed_and_merged() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(200, 70));
    let mut node = Node::start(path.path(), &model, build_config());
    for height in [8, 60, 200] {
        node.advance_to(&model, height);
        assert_history_matches(&node.store, &model, 1..=height);
    }
    node.store.flush().unwrap();
    wait_until(|| list_volume_files(path.path(), ".run").len() < 24);
    assert_history_matches(&node.store, &model, 1..=200);
    assert_eq!(node.store.read_proposal(20), Ok(Some(model.build_proposal(20))));
    assert_eq!(node.store.read_proposal(21), Ok(None));
    let request = PageRequest { level: ReadLevel::Finalized, ..build_request(0..=u64::MAX, true, 1) };
    assert_eq!(node.store.list_by_account(AccountId(5), &request).unwrap().records[0].block.height, 195);

    let data = std::fs::read(&list_volume_files(path.path(), "data")[0]).unwrap();
    let has_payload = |height| {
        let payload = model.get_block(height).block.get_payload();
        data.windows(payload.len()).any(|window| window == payload)
    };
    assert_eq!(
        (has_payload(20), has_payload(21)),
        (false, true),
        "only a payload that the log lacks is copied"
    );
}

#[test]
fn empty_blocks_share_a_confirmation_and_stay_provable() {
    let (path, model, interval) = (tempfile::tempdir().unwrap(), ChainModel::new(400, 1), 4);
    let config = StoreConfig { empty_confirmation_interval: interval, ..build_config() };
    let mut node = Node::start(path.path(), &model, config);
    node.advance_to(&model, 400);
    node.store.flush().unwrap();
    let (mut last_confirmed_height, mut omitted_count) = (1, 0);
    for height in 2..=300 {
        let mut expected = model.build_stored_block(height);
        if expected.block.get_entry_count() == 0 && height < last_confirmed_height + interval {
            omitted_count += u64::from(expected.confirmation.take().is_some());
        } else if expected.confirmation.is_some() {
            last_confirmed_height = height;
        }
        assert_eq!(node.store.read_block(height), Ok(Some(expected)));
        let proof = node.store.read_confirmation_proof(height).unwrap().unwrap();
        assert!(proof.results.len() as u64 <= interval + 1);
        assert_eq!(proof.results.last().unwrap().compute_hash(), proof.confirmation.vote.result_hash);
    }
    assert!(omitted_count > 50);
}

#[test]
fn replay_after_each_crash_restores_the_same_history() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(160, 12));
    for height in (10..=160).step_by(15) {
        let mut node =
            Node::start(path.path(), &model, StoreConfig { snapshot_interval_blocks: 25, ..build_config() });
        let request = build_request(0..=u64::MAX, true, 1);
        let newest = node.store.list_by_account(AccountId(5), &request).unwrap();
        assert_eq!(newest.records.first().map_or(0, |record| record.block.height), newest.position.height);
        node.advance_to(&model, height);
        assert_history_matches(&node.store, &model, 1..=height);
    }
}

#[test]
fn a_gap_is_an_error_until_it_is_backfilled() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(120, 12));
    let mut node = Node::start(path.path(), &model, build_config());
    node.advance_to(&model, 25);
    node.store.flush().unwrap();
    drop(node);
    let mut node = Node::start_with(path.path(), &model, build_config(), Some(60), Box::new(|_| Ok(())));
    node.advance_to(&model, 120);
    assert_history_matches(&node.store, &model, 61..=120);
    let unavailable = StorageError::HistoryUnavailable { first_height: 21, last_height: 60 };
    assert_eq!(node.store.read_block(30), Err(unavailable.clone()));
    assert_eq!(node.store.find_transaction(&TransactionId::ZERO), Err(unavailable.clone()));
    assert_eq!(node.store.read_timestamps(10..30), Err(unavailable.clone()));
    assert_eq!(node.store.read_timestamps(10..12), Ok(vec![1200, 1220]));
    let mut request = build_request(0..=u64::MAX, true, 10_000);
    request.cursor = node.store.list_by_account(AccountId(5), &request).unwrap().next_cursor;
    assert_eq!(request.cursor.unwrap().height, 61);
    assert_eq!(node.store.list_by_account(AccountId(5), &request), Err(unavailable));

    assert_eq!(node.store.list_backfill_heights().as_slice(), std::slice::from_ref(&(21..61)));
    assert_eq!(node.store.get_first_proposal_height(), 61);
    run_backfill(&node.store, &model);
    assert_eq!(node.store.get_first_proposal_height(), 61, "backfilled blocks have no proposals");
    assert_history_matches(&node.store, &model, 1..=120);
}

#[test]
fn damage_that_a_read_finds_is_an_error_until_it_is_repaired() {
    let model = ChainModel::new(100, 12);
    for (suffix, offsets) in [("data", vec![30, 9000]), ("rows", vec![500, 600]), (".run", vec![8])] {
        let path = tempfile::tempdir().unwrap();
        let config = StoreConfig { snapshot_interval_blocks: 80, ..build_config() };
        let mut node = Node::start(path.path(), &model, config.clone());
        node.advance_to(&model, 90);
        assert!(matches!(node.receive_event(), StorageEvent::SnapshotPublished { height: 80, .. }));
        drop(node);
        list_volume_files(path.path(), suffix).iter().for_each(|path| invert_bytes(path, offsets.clone()));

        let mut node = Node::start(path.path(), &model, config);
        node.advance_to(&model, 100);
        let count_errors = || {
            let blocks = (1..=100).map(|height| {
                node.store
                    .read_block(height)
                    .map(|block| assert_eq!(block, Some(model.build_stored_block(height))))
            });
            let lookup =
                node.store.find_transaction(&TransactionId::ZERO).map(|record| assert_eq!(record, None));
            blocks.chain([lookup]).filter(Result::is_err).count()
        };
        assert!(count_errors() > 0, "the damage to {suffix} is detected");
        wait_until(|| {
            run_backfill(&node.store, &model);
            count_errors() == 0
        });
        assert_history_matches(&node.store, &model, 1..=100);
    }
}

#[test]
fn discarded_indexes_are_rebuilt_and_no_lookup_misses_meanwhile() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(100, 12));
    let config = StoreConfig { snapshot_interval_blocks: 80, ..build_config() };
    let mut node = Node::start(path.path(), &model, config.clone());
    node.advance_to(&model, 90);
    assert!(matches!(node.receive_event(), StorageEvent::SnapshotPublished { height: 80, .. }));
    let receipts = (1..=80).flat_map(|height| model.get_block(height).receipts.iter());
    let mut ids: Vec<_> = receipts.map(|receipt| receipt.get_id()).collect();
    ids.retain(|id| node.store.find_transaction(id).unwrap().is_some());
    node.store.close();
    node.directory.discard_derived_data().unwrap();
    drop(node);
    assert_eq!(list_volume_files(path.path(), ".run"), [] as [PathBuf; 0]);

    let mut node = Node::start(path.path(), &model, config);
    wait_until(|| {
        let outcomes = node.store.find_transactions(&ids);
        for outcome in &outcomes {
            assert!(
                matches!(outcome, Ok(Some(_)) | Err(StorageError::HistoryUnavailable { .. })),
                "{outcome:?}"
            );
        }
        outcomes.iter().all(Result::is_ok) && node.store.find_transaction(&TransactionId::ZERO).is_ok()
    });
    node.advance_to(&model, 100);
    assert_history_matches(&node.store, &model, 1..=100);
}

#[test]
fn pruning_keeps_the_retained_heights_and_does_not_backfill() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(200, 5));
    let mut node = Node::start(
        path.path(),
        &model,
        StoreConfig { history_retention_blocks: Some(60), snapshot_interval_blocks: 180, ..build_config() },
    );
    node.advance_to(&model, 200);
    node.store.flush().unwrap();
    wait_until(|| matches!(node.store.read_block(100), Err(StorageError::HistoryUnavailable { .. })));
    assert_history_matches(&node.store, &model, 136..=200);
    assert_eq!(node.store.list_backfill_heights(), []);
}

#[test]
fn the_highest_pruned_block_time_survives_a_restart() {
    let model = ChainModel::new(200, 1);
    // The wrong timestamp of height 50 is a median only in a window of one block.
    for window in [1, 3] {
        let (path, block_time_rule) =
            (tempfile::tempdir().unwrap(), BlockTimeRule { window, slot_duration_ms: 20 });
        let config = StoreConfig {
            history_retention_blocks: Some(60),
            prunes_only_archived: true,
            block_time_rule,
            snapshot_interval_blocks: 195,
            ..build_config()
        };
        let mut node = Node::start(path.path(), &model, config.clone());
        node.advance_to(&model, 200);
        node.store.flush().unwrap();
        set_archived_height(&node.store, 200);
        wait_until(|| !node.store.list_history_gaps().is_empty());
        let last_height = node.store.list_history_gaps()[0].end - 1;
        let latest_block = model.get_block(if window == 1 { 50 } else { last_height + 2 * window - 2 });
        let expected = Some(latest_block.block.get_header().timestamp_ms);
        let actual = [1..=last_height, 1..=150, 130..=130].map(|heights| node.store.get_pruned_time(heights));
        assert_eq!(actual, [expected, None, None]);
        drop(node);
        let read_after_restart = || {
            let node = Node::start_with(path.path(), &model, config.clone(), Some(195), Box::new(|_| Ok(())));
            node.store.get_pruned_time(1..=last_height)
        };
        assert_eq!(read_after_restart(), expected);
        let paths = ["history/pruned-time", "history/pruned-range"].map(|name| path.path().join(name));
        for path in &paths {
            std::fs::write(path, [0; 24]).unwrap();
            assert_eq!(read_after_restart(), expected, "the other file restores {path:?}");
            std::fs::remove_file(path).unwrap();
            assert_eq!(read_after_restart(), expected, "the other file restores {path:?}");
        }
        paths.iter().for_each(|path| std::fs::write(path, [0; 24]).unwrap());
        assert_eq!(read_after_restart(), None);
        paths.iter().for_each(|path| std::fs::remove_file(path).unwrap());
        assert_eq!(read_after_restart(), None);
    }
}

/// Builds `772eec4` and `cac4a66` wrote neither file. A guessed time could make a dated statement omit a posting.
#[test]
fn the_pruned_time_is_unknown_if_an_early_build_pruned_the_directory() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(200, 1));
    let config =
        StoreConfig { history_retention_blocks: Some(60), snapshot_interval_blocks: 195, ..build_config() };
    let mut node = Node::start(path.path(), &model, config.clone());
    node.advance_to_snapshot(&model, 195);
    wait_until(|| !node.store.list_history_gaps().is_empty());
    assert!(node.store.get_pruned_time(1..=1).is_some());
    drop(node);
    for name in ["history/pruned-time", "history/pruned-range"] {
        std::fs::remove_file(path.path().join(name)).unwrap();
    }
    let node = Node::start_with(path.path(), &model, config, Some(195), Box::new(|_| Ok(())));
    assert!(node.store.is_pruned(&(1..=1)));
    assert_eq!(node.store.get_pruned_time(1..=1), None);
}

#[test]
fn an_archive_outage_adds_few_volumes_and_they_are_pruned_after_it() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(420, 1));
    let config = StoreConfig {
        history_retention_blocks: Some(8),
        prunes_only_archived: true,
        snapshot_interval_blocks: 414,
        ..build_config()
    };
    let mut node = Node::start(path.path(), &model, config);
    node.advance_to(&model, 400);
    node.store.flush().unwrap();
    let volume_count = std::fs::read_dir(path.path().join("history")).unwrap().count();
    assert!((10..25).contains(&volume_count), "{volume_count} volumes");
    node.store.set_archive_tip_height(420);
    node.advance_to(&model, 420);
    wait_until(|| {
        set_archived_height(&node.store, 420);
        node.store.list_history_gaps().first().is_some_and(|gap| gap.end > 395)
    });
}

#[test]
fn pruning_stops_at_the_older_snapshot() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(200, 1));
    let config =
        StoreConfig { history_retention_blocks: Some(20), snapshot_interval_blocks: 60, ..build_config() };
    let mut node = Node::start(path.path(), &model, config);
    node.advance_to_snapshot(&model, 60);
    node.advance_to_snapshot(&model, 120);
    node.advance_to(&model, 170);
    node.store.flush().unwrap();
    wait_until(|| node.store.list_history_gaps().first().is_some_and(|gap| gap.end > 50));
    node.store.close();
    assert!(node.store.list_history_gaps()[0].end <= 61);
    assert_history_matches(&node.store, &model, 61..=170);
}

#[test]
fn an_uneven_load_leaves_a_bounded_number_of_runs() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(800, 4));
    let mut node =
        Node::start(path.path(), &model, StoreConfig { index_memory_entries: 10_000, ..build_config() });
    // Every eighth run has 40 blocks, and the others have at most 2.
    for height in (0..16).flat_map(|cycle| [40, 41, 43, 44, 46, 47, 49, 50].map(|offset| 50 * cycle + offset))
    {
        node.advance_to(&model, height);
        node.store.flush().unwrap();
    }
    wait_until(|| list_volume_files(path.path(), ".run").len() <= 32);
    assert_history_matches(&node.store, &model, 1..=800);
}
