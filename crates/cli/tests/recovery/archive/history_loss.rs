//! Faults and procedures after which a finalized block could be stored nowhere.

use super::*;

/// Returns the error of `mesa recover from-archive`, if it fails.
fn find_restore_error(archive: &Archive, output_name: &str) -> Option<String> {
    let mut command = Command::new(PROGRAM);
    command.args(["recover", "from-archive", "--name", "second", "--config", "config.toml", output_name]);
    let output = command.current_dir(archive.directory.path()).output().unwrap();
    (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
}

#[test]
fn a_restore_refuses_a_damaged_log_until_the_archive_has_caught_up() {
    let (mut network, mut archive) = (PaymentCluster::start(build_tuning()), Archive::new());
    archive.start_process(&network.cluster, &[]);
    network.confirm_payments(0);
    archive.assert_has_payments(&network);
    network.cluster.kill_all().unwrap();
    archive.kill_process();
    let segment_path = list_files(&archive.get_path("data/log"), "segment").pop().unwrap();
    File::options().write(true).open(segment_path).unwrap().set_len(8192).unwrap();
    for _ in 0..2 {
        archive.start_process(&network.cluster, &[]);
        archive.wait_until_status(&network, |_| true);
        archive.kill_process();
        let message = find_restore_error(&archive, "refused").expect("the log is incomplete");
        assert!(message.contains("--accept-height"), "{message}");
    }

    network.cluster.start_stopped().unwrap();
    network.cluster.wait_until_ready().unwrap();
    archive.start_process(&network.cluster, &[]);
    for _ in 0..2 {
        network.confirm_payments(0);
        archive.assert_has_payments(&network);
    }
    archive.kill_process();
    assert_eq!(find_restore_error(&archive, "restored"), None);
}
