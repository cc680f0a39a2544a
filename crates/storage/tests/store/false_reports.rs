//! Neither a pruning nor a repair is reported as new damage.

use std::cell::RefCell;
use std::rc::Rc;

use mesa_storage::*;
use mesa_types::{Hash, ReceiptList};

use crate::chain_model::*;
use crate::history_store::SteppedNode;

thread_local! {
    /// The store that the next verification of receipts on this thread prunes.
    static PRUNED_STORE: RefCell<Option<Rc<SteppedStore>>> = const { RefCell::new(None) };
}

fn prune_and_compute_hash(_: &ReceiptList) -> Hash {
    if let Some(stepped) = PRUNED_STORE.take() {
        set_archived_height(&stepped.store, 100);
        stepped.store.prune_history().unwrap();
    }
    Hash::ZERO
}

#[test]
fn a_pruning_during_the_scrub_is_no_damage() {
    let model = ChainModel::new(110, 6);
    let config = StoreConfig {
        history_retention_blocks: Some(40),
        prunes_only_archived: true,
        snapshot_interval_blocks: 6,
        scrub_bytes_per_second: u64::MAX,
        compute_receipts_hash: Some(prune_and_compute_hash),
        ..build_config()
    };
    let mut node = SteppedNode::start(&model, 0, config);
    for height in 1..=100 {
        let (block_id, bytes) = (model.get_block(height).block.get_id(), model.build_proposal(height));
        node.log.append_records(&[LogRecord::Proposal { block_id, height, bytes }]).unwrap();
        node.log.start_segment().unwrap();
        node.finalize_to(&model, height);
    }
    let stepped = Rc::new(node.stepped);
    PRUNED_STORE.set(Some(stepped.clone()));
    stepped.run_scrub(1).unwrap();
    assert!(stepped.store.list_history_gaps()[0].end > 40);
    let paths = node.disk.list_files();
    node.log.isolate_damage().unwrap();
    assert_eq!((node.disk.list_files(), stepped.store.get_health().detected_damage_count), (paths, 0));
}

#[test]
fn the_rebuild_after_an_incident_does_not_report_the_receipts_that_it_replaces() {
    // Each block receipt of the model has one event.
    let compute_hash = |receipts: &ReceiptList| match receipts.iter().last().unwrap().iter_events().count() {
        1 => Hash::ZERO,
        _ => Hash([1; 32]),
    };
    let (model, wrong_model) = (ChainModel::new(40, 3), ChainModel::new(40, 3).with_block_events(9, &[]));
    let config = StoreConfig {
        compute_receipts_hash: Some(compute_hash),
        scrub_bytes_per_second: u64::MAX,
        ..build_config()
    };
    for is_rebuild in [false, true] {
        let path = tempfile::tempdir().unwrap();
        let mut node = Node::start(path.path(), &wrong_model, build_config());
        node.advance_to(&wrong_model, 30);
        node.store.flush().unwrap();
        drop(node);
        let directory = DataDirectory::open(path.path(), CHAIN_ID).unwrap();
        if is_rebuild {
            directory.discard_derived_data().unwrap();
        }
        let (log, (sender, events)) =
            (BlockLog::open(&directory, 0).unwrap().0, crossbeam_channel::unbounded());
        let handle_event = Box::new(move |event| _ = sender.send(event));
        let hooks = StoreHooks { verify_snapshot: Box::new(|_| Ok(())), handle_event };
        let stepped = SteppedStore::open(
            &directory,
            log.get_reader(),
            model.build_snapshot(0),
            None,
            config.clone(),
            hooks,
        )
        .unwrap();
        for height in 1..=30 {
            stepped.store.confirm_block(model.get_block(height).clone()).unwrap();
            stepped.finalize_block(&model.get_block(height).block.get_id()).unwrap();
        }
        stepped.run_scrub(1).unwrap();
        assert_eq!(stepped.store.read_block(9).unwrap().unwrap().receipts, model.get_block(9).receipts);
        assert_eq!(
            events.try_recv().ok(),
            (!is_rebuild).then_some(StorageEvent::WrongReceipts { height: 9 })
        );
    }
}
