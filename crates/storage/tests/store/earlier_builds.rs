//! Wrong history that an earlier build left on the disk.

use mesa_storage::*;
use mesa_types::receipt::OrderChange;
use mesa_types::{Event, Hash, MarketId, ReceiptList, Side, WalletId};

use crate::chain_model::*;
use crate::history::{invert_bytes, list_volume_files, run_backfill};

const MAKER: WalletId = WalletId(7);
const FILL_HEIGHT: u64 = 10;
const SNAPSHOT_HEIGHT: u64 = 30;
const LAST_HEIGHT: u64 = SNAPSHOT_HEIGHT + ROOT_DEPTH;

fn build_model_with_fill(rules_version: u8) -> ChainModel {
    let maker = OrderChange {
        market: MarketId(0),
        wallet: MAKER,
        client_order_id: 1,
        side: Side::Buy,
        price: 1,
        quantity: 1,
    };
    ChainModel::with_rules_version(rules_version, LAST_HEIGHT, 3)
        .with_block_events(FILL_HEIGHT, &[Event::Fill { maker, remaining: 0 }])
}

/// The history of the directory is durable up to `SNAPSHOT_HEIGHT`.
fn write_directory(model: &ChainModel) -> tempfile::TempDir {
    let path = tempfile::tempdir().unwrap();
    let config = StoreConfig {
        snapshot_interval_blocks: SNAPSHOT_HEIGHT,
        index_memory_entries: 1 << 20,
        ..build_config()
    };
    Node::start(path.path(), model, config).advance_to_snapshot(model, SNAPSHOT_HEIGHT);
    path
}

/// A build without rules version 3 indexes every block as one of version 2, and no run names its writer. An unreadable
/// block above the fill suspends the check, as a long history delays it.
#[test]
fn an_outdated_index_is_rebuilt_and_omits_no_fill_meanwhile() {
    let model = build_model_with_fill(3);
    for has_damaged_block in [false, true] {
        let (path, outdated_path) = (write_directory(&model), write_directory(&build_model_with_fill(2)));
        for source in
            [".run", "manifest"].into_iter().flat_map(|name| list_volume_files(outdated_path.path(), name))
        {
            std::fs::copy(&source, path.path().join(source.strip_prefix(outdated_path.path()).unwrap()))
                .unwrap();
        }
        // Earlier builds do not write this file.
        let record_path = path.path().join("history/index-check");
        let _ = std::fs::remove_file(&record_path);
        let rows_path = list_volume_files(path.path(), "rows").remove(0);
        invert_bytes(&rows_path, has_damaged_block.then_some(109 * 20));
        let count_fills = |node: &Node, first_height| {
            let request = PageRequest {
                level: ReadLevel::Finalized,
                heights: first_height..=SNAPSHOT_HEIGHT,
                cursor: None,
                is_descending: true,
                limit: 10,
            };
            node.store.list_by_trader(MAKER, &request).map(|page| page.records.len())
        };
        // The second start resumes from the record.
        for _ in 0..2 * usize::from(has_damaged_block) {
            let node = Node::start(path.path(), &model, build_config());
            let expected = StorageError::HistoryUnavailable { first_height: 1, last_height: 21 };
            assert_eq!((count_fills(&node, 1), count_fills(&node, 22)), (Err(expected), Ok(0)));
            wait_until(|| record_path.exists());
        }
        let node = Node::start(path.path(), &model, build_config());
        run_backfill(&node.store, &model);
        node.store.flush().unwrap();
        wait_until(|| {
            let actual = count_fills(&node, 1);
            assert_ne!(actual, Ok(0), "the fill is omitted without an error");
            actual == Ok(1)
        });
    }
}

/// Release 0.3.0 published snapshots above wrong receipts.
#[test]
fn wrong_receipts_below_every_snapshot_are_refused_and_listed_until_they_are_replaced() {
    // Every result of the model has the hash zero, and its receipts have no fill.
    fn compute_hash(receipts: &ReceiptList) -> Hash {
        let mut events = receipts.iter().flat_map(|receipt| receipt.iter_events());
        if events.any(|event| matches!(event, Event::Fill { .. })) {
            Hash::digest(&[b"fill"])
        } else {
            Hash::ZERO
        }
    }
    let path = write_directory(&build_model_with_fill(3));
    let model = ChainModel::with_rules_version(3, LAST_HEIGHT, 3);
    let config = StoreConfig { compute_receipts_hash: Some(compute_hash), ..build_config() };
    let (node, expected) = (Node::start(path.path(), &model, config), model.build_stored_block(FILL_HEIGHT));
    assert_eq!(node.store.read_block(FILL_HEIGHT + 1), Ok(Some(model.build_stored_block(FILL_HEIGHT + 1))));
    assert!(node.store.read_block(FILL_HEIGHT).is_err(), "the wrong receipts were served");
    let heights = node.store.list_wrong_receipt_heights(SNAPSHOT_HEIGHT);
    assert_eq!(heights.as_slice(), std::slice::from_ref(&(FILL_HEIGHT..FILL_HEIGHT + 1)));
    assert_eq!(node.store.list_wrong_receipt_heights(FILL_HEIGHT - 1), []);

    // Neither the cache of receipts nor the index keeps the wrong ones.
    let location = ReceiptLocation { height: FILL_HEIGHT, index: expected.receipts.len() as u32 - 1 };
    node.store.read_record(location).unwrap();
    node.store.backfill_blocks(std::slice::from_ref(&expected)).unwrap();
    let actual = node.store.read_record(location).unwrap().unwrap();
    assert_eq!(actual.get_receipt().as_bytes(), expected.receipts.iter().last().unwrap().as_bytes());
    wait_until(|| node.store.get_health().is_complete());
    let request = PageRequest {
        level: ReadLevel::Finalized,
        heights: 1..=SNAPSHOT_HEIGHT,
        cursor: None,
        is_descending: true,
        limit: 10,
    };
    assert_eq!(node.store.list_by_trader(MAKER, &request).map(|page| page.records.len()), Ok(0));
    assert_eq!(node.store.read_block(FILL_HEIGHT), Ok(Some(expected)));
    assert_eq!(node.store.list_wrong_receipt_heights(SNAPSHOT_HEIGHT), []);
}
