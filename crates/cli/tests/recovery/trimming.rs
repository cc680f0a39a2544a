//! A validator whose retention is raised after a trim.

use mesa_validator::{Config, Tuning};

use crate::support::*;

fn restart_with_retention(network: &mut PaymentCluster, index: usize, block_count: Option<u64>) {
    let config = network.cluster.get_config(index).clone();
    let tuning = Tuning {
        history_retention_blocks: block_count,
        prunes_without_archive: block_count.is_some(),
        ..config.tuning.clone()
    };
    network.cluster.kill_validator(index).unwrap();
    let text = toml::to_string(&Config { tuning, ..config }).unwrap();
    std::fs::write(network.cluster.get_directory().get_config_path(index), text).unwrap();
    network.cluster.restart_validator(index).unwrap();
}

#[test]
fn a_validator_is_repairing_until_it_has_backfilled_the_trimmed_blocks_of_its_retention() {
    let mut network = PaymentCluster::start(build_tuning());
    network.confirm_payments(0);
    network.wait_for_blocks(0, 300);
    let (height, data_path) = (network.get_last_payment_height(), network.get_data_path(0));
    let has_later_snapshots = |_: &_| {
        let paths = list_files(&data_path.join("snapshots"), "snapshot");
        paths
            .first()
            .and_then(|path| mesa_storage::SnapshotHeader::read(path).ok())
            .is_some_and(|header| header.height > height + 100)
    };
    network.cluster.wait_until_status(0, has_later_snapshots).unwrap();
    restart_with_retention(&mut network, 0, Some(100));
    let record_path = data_path.join("history/0000000000000001/trimmed");
    network.cluster.wait_until_status(0, |_| record_path.exists()).unwrap();

    network.cluster.kill_all().unwrap();
    restart_with_retention(&mut network, 0, None);
    let status = network.cluster.wait_until_status(0, |_| true).unwrap();
    assert!(status.is_repairing, "a validator without the trimmed blocks is not repairing");
    network.cluster.start_stopped().unwrap();
    network.cluster.wait_until_status(0, |status| !status.is_repairing).unwrap();
    network.assert_has_payments(0);
}
