//! A stopped node gives up its blocks above a height, and continues with other ones.

use mesa_storage::*;

use crate::chain_model::*;
use crate::history::assert_history_matches;

const SNAPSHOT_HEIGHT: u64 = 44;

#[test]
fn a_truncation_keeps_exactly_the_lower_records_and_history() {
    let model = ChainModel::new(100, 12);
    // The highest height is in a later segment than the others.
    for last_height in [SNAPSHOT_HEIGHT, 50, 53, 71] {
        let path = tempfile::tempdir().unwrap();
        let config = StoreConfig { snapshot_interval_blocks: SNAPSHOT_HEIGHT, ..build_config() };
        let mut node = Node::start(path.path(), &model, config);
        node.advance_to(&model, 60);
        assert!(matches!(
            node.receive_event(),
            StorageEvent::SnapshotPublished { height: SNAPSHOT_HEIGHT, .. }
        ));
        node.log.start_segment().unwrap();
        node.advance_to(&model, 79);
        // One batch has a higher and a lower record.
        let build_proposal = |height| LogRecord::Proposal {
            block_id: model.get_block(height).block.get_id(),
            height,
            bytes: model.build_proposal(height),
        };
        let records = [build_proposal(84), build_proposal(49), LogRecord::SafetyState("state".into())];
        node.log.append_records(&records).unwrap();
        drop(node);

        let directory = DataDirectory::open(path.path(), CHAIN_ID).unwrap();
        assert_eq!(truncate_chain(&directory, SNAPSHOT_HEIGHT, 84), Ok(false));
        for expected in [true, false] {
            assert_eq!(truncate_chain(&directory, SNAPSHOT_HEIGHT, last_height), Ok(expected));
        }
        let (log, recovered) = BlockLog::open(&directory, SNAPSHOT_HEIGHT).unwrap();
        assert!(matches!(recovered.safety_state, StoredSafetyState::Lost { .. }));
        let heights = std::collections::BTreeSet::from_iter(recovered.records.map(|record| match record {
            Ok(LogRecord::Proposal { height, .. }) => height,
            other => panic!("the record is {other:?}, expected a proposal"),
        }));
        let expected = (SNAPSHOT_HEIGHT + 1..=last_height).filter(|height| height % 7 != 0 || *height == 49);
        assert_eq!(Vec::from_iter(heights), Vec::from_iter(expected));
        drop((log, directory));

        // A stored block above `last_height` would conflict with that of the other chain.
        let other_model = ChainModel::with_fork(100, 12, last_height + 1);
        let mut node = Node::start(path.path(), &other_model, build_config());
        node.advance_to(&other_model, 100);
        wait_until(|| node.store.get_health().is_complete());
        assert_history_matches(&node.store, &other_model, 1..=100);
    }
}
