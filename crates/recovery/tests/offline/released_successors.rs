//! The successors and retirement records of release 5375cf57. `fixtures/create-5375cf57` has written them.

use std::process::Command;

use mesa_recovery::{Membership, RecoveryOptions, RetirementOptions, retire_predecessor};
use mesa_testnet::NetworkDirectory;
use mesa_types::ValidatorId;
use mesa_validator::retirement::check_statements;
use mesa_validator::{Config, initialize_data_directory};

use crate::support::*;

fn unpack_fixture() -> (tempfile::TempDir, NetworkDirectory) {
    let temporary = tempfile::tempdir().unwrap();
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/5375cf57.tar.xz");
    assert!(Command::new("tar").args(["-xf", path]).current_dir(&temporary).status().unwrap().success());
    let directory = NetworkDirectory::new(temporary.path());
    (temporary, directory)
}

/// Returns the validator's configuration for the successor `name`, if it is a member.
fn retire_validator(
    directory: &NetworkDirectory,
    index: usize,
    name: &str,
) -> anyhow::Result<Option<Config>> {
    let options = build_retirement_options(&directory.get_path().join(name));
    let options = RetirementOptions { destroyed: vec![ValidatorId(4)], ..options };
    let report = retire_predecessor(&Config::load(&directory.get_config_path(index))?, &options, &|_| ())?;
    assert_eq!(report.losses.len(), 0);
    report.config_file.map(|path| Config::load(&path)).transpose()
}

#[test]
fn a_released_successor_keeps_its_chain_id_its_statements_and_its_records() {
    let (_temporary, directory) = &unpack_fixture();
    let options = RecoveryOptions {
        genesis_file: directory.get_genesis_path(),
        source_paths: (0..4).map(|index| directory.get_validator_path(index).join("data")).collect(),
        output_directory: directory.get_path().join("repeated"),
        membership: Membership { destroyed: vec![ValidatorId(4)], ..Membership::default() },
        ..RecoveryOptions::default()
    };
    let successor = NetworkDirectory::new(directory.get_path().join("majority"));
    let (report, genesis) = (run_recovery(&options).unwrap(), successor.read_genesis().unwrap());
    assert_eq!((report.chain_id, report.statement_stakes), (genesis.compute_chain_id(), vec![2667]));
    check_statements(&successor.get_genesis_path(), &genesis).unwrap();
    let [initialized, retired, late] =
        [0, 1, 3].map(|index| retire_validator(directory, index, "majority").unwrap().unwrap());
    assert_refused(initialize_data_directory(&initialized), "has initialized chain");
    initialize_data_directory(&retired).unwrap();
    initialize_data_directory(&late).unwrap();
}

#[test]
fn a_released_successor_of_a_minority_starts_only_with_a_dropped_validators_statement() {
    let (_temporary, directory) = &unpack_fixture();
    let successor = NetworkDirectory::new(directory.get_path().join("minority"));
    let (path, genesis) = (successor.get_genesis_path(), successor.read_genesis().unwrap());
    assert_refused(check_statements(&path, &genesis), "expected at least 2501");
    assert_refused(retire_validator(directory, 2, "minority").map(drop), "--supersede");
    retire_validator(directory, 3, "minority").unwrap();
    check_statements(&path, &genesis).unwrap();
}

#[test]
fn the_refusal_of_a_released_minority_successor_names_the_step_for_a_late_validator() {
    let (_temporary, directory) = &unpack_fixture();
    std::fs::remove_file(directory.get_validator_path(1).join("key.json.retirements")).unwrap();
    let config = retire_validator(directory, 1, "minority").unwrap().unwrap();
    assert_refused(initialize_data_directory(&config), "if it confirms blocks, start without --initialize");
}
