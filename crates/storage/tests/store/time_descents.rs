//! The record of falling block times, for a history that is too long for one search to scan.

use crate::chain_model::*;

#[test]
fn descents_of_stored_times_survive_a_restart() {
    // The timestamp of height 50 is `u64::MAX`, and the others are 1000 + 20 * height.
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(60, 1).with_idle_blocks(70_000));
    let config = build_config();
    let mut node = Node::start(path.path(), &model, config.clone());
    node.advance_to(&model, 70_060);
    node.store.flush().unwrap();
    let record_path = path.path().join("history/time-descents");
    wait_until(|| record_path.exists());
    let check_answers = |node: &Node| {
        let actual = [2020, 2021].map(|time_ms| node.store.find_repeated_times(time_ms, 70_000).unwrap());
        assert_eq!(actual, [None, Some(2021..=u64::MAX)]);
    };
    check_answers(&node);
    drop(node);
    let restart_node =
        || Node::start_with(path.path(), &model, config.clone(), Some(70_000), Box::new(|_| Ok(())));
    check_answers(&restart_node());
    std::fs::write(&record_path, [0; 24]).unwrap();
    let node = restart_node();
    wait_until(|| node.store.find_repeated_times(0, 70_000).is_ok());
    check_answers(&node);
}

#[test]
fn a_pruned_descent_makes_no_time_ambiguous() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(200, 1));
    let config = mesa_storage::StoreConfig {
        history_retention_blocks: Some(60),
        prunes_only_archived: true,
        snapshot_interval_blocks: 195,
        ..build_config()
    };
    let mut node = Node::start(path.path(), &model, config);
    node.advance_to(&model, 200);
    node.store.flush().unwrap();
    // The background scan records the descent within a second.
    std::thread::sleep(std::time::Duration::from_millis(1500));
    assert!(node.store.find_repeated_times(4500, 200).unwrap().is_some());
    set_archived_height(&node.store, 200);
    wait_until(|| node.store.list_history_gaps().first().is_some_and(|gap| gap.end > 51));
    assert_eq!(node.store.find_repeated_times(4500, 200).unwrap(), None);
}
