//! No two chains can both collect the statements that they need to start.

use std::path::{Path, PathBuf};

use mesa_gateway::{GatewayConfig, Role};
use mesa_node::Access;
use mesa_recovery::{Membership, RecoveryOptions, RetirementOptions, RetirementReport, retire_predecessor};
use mesa_storage::Snapshot;
use mesa_testnet::NetworkDirectory;
use mesa_types::predecessor::RetirementQuorum;
use mesa_types::{Genesis, Hash, PublicKey, Slot, ValidatorId};
use mesa_validator::{Config, initialize_data_directory};

use crate::support::{build_retirement_options as build_options, *};

/// Five validators whose disks are lost, and a source.
struct Disaster {
    network: Network,
    chain: Vec<TestBlock>,
    source: PathBuf,
}

fn list_ids(ids: &[u16]) -> Vec<ValidatorId> {
    ids.iter().copied().map(ValidatorId).collect()
}

impl Disaster {
    fn new() -> Self {
        let network = Network::new(5);
        let chain = network.extend_chain(&[], 10);
        Self { source: network.write_source(&chain), network, chain }
    }

    fn write_successor(
        &self,
        dropped: &[u16],
        edit_options: impl FnOnce(&mut RecoveryOptions),
    ) -> anyhow::Result<PathBuf> {
        let membership = Membership { dropped: list_ids(dropped), ..Membership::default() };
        let mut options = RecoveryOptions { membership, ..self.network.build_options(&[&self.source]) };
        edit_options(&mut options);
        run_recovery(&options).map(|_| options.output_directory)
    }

    fn load_config(&self, index: usize) -> Config {
        Config::load(&self.network.directory.get_config_path(index)).unwrap()
    }

    fn retire_validator(&self, index: usize, successor: &Path) -> anyhow::Result<RetirementReport> {
        retire_predecessor(&self.load_config(index), &build_options(successor), &|_| ())
    }
}

fn load_successor_config(successor: &Path, id: usize) -> Config {
    Config::load(&NetworkDirectory::new(successor).get_config_path(id)).unwrap()
}

pub fn initialize_validator(successor: &Path, id: usize) -> anyhow::Result<()> {
    initialize_data_directory(&load_successor_config(successor, id))
}

#[test]
fn two_partitions_cannot_both_start_a_successor() {
    let disaster = Disaster::new();
    assert_refused(disaster.write_successor(&[0, 1, 2], |_| ()), "leaves 2000 of the 5000 stake");
    assert_refused(disaster.write_successor(&[5], |_| ()), "validator id is 5, expected 0 to 4");
    let [left, right] = [[3, 4], [0, 1]].map(|dropped| disaster.write_successor(&dropped, |_| ()).unwrap());
    let reports = [(0, &left), (1, &left), (3, &right), (4, &right)]
        .map(|(index, path)| disaster.retire_validator(index, path).unwrap());
    assert_refused(initialize_validator(&left, 0), "stake 2000 has retired");
    let statement_path = disaster.retire_validator(2, &left).unwrap().statement_file.unwrap();
    assert_refused(disaster.retire_validator(2, &right), "--supersede");
    // Neither a statement for another successor nor one of another key counts.
    for path in [&statement_path, reports[3].statement_file.as_ref().unwrap()] {
        std::fs::copy(path, right.join("retirements").join(statement_path.file_name().unwrap())).unwrap();
        assert_refused(initialize_validator(&right, 1), "stake 2000 has retired");
    }
    initialize_validator(&left, 0).unwrap();
    disaster.retire_validator(0, &left).unwrap();

    // The losers can follow the winner, and then never start their own successor.
    assert_eq!(disaster.retire_validator(3, &left).unwrap().statement_file, None);
    assert_refused(disaster.retire_validator(3, &right), "has retired chain");
}

#[test]
fn a_successor_without_a_site_keeps_only_the_named_participants_and_a_private_archive() {
    let keys = [1, 2].map(|byte| PublicKey([byte; 32]));
    let named_keys = || Some(keys[..1].to_vec());
    for (dropped, destroyed, participant_keys, kept_count) in [
        (&[][..], &[][..], None, 2),
        (&[4], &[], None, 0),
        (&[], &[4], None, 0),
        (&[4], &[], named_keys(), 1),
    ] {
        let (disaster, destroyed) = (Disaster::new(), list_ids(destroyed));
        let successor = disaster
            .write_successor(dropped, |options| options.membership.destroyed = destroyed.clone())
            .unwrap();
        let mut config = disaster.load_config(0);
        (config.tuning.rpc.access, config.tuning.rpc.participant_keys) =
            (Some(Access::Private), keys.to_vec());
        let options = RetirementOptions { destroyed, participant_keys, ..build_options(&successor) };
        // The step can be repeated.
        for _ in 0..2 {
            let report = retire_predecessor(&config, &options, &|_| ()).unwrap();
            assert_eq!(report.removed_participant_keys, keys[kept_count..]);
        }
        let options = RetirementOptions { participant_keys: Some(keys[1..].to_vec()), ..options };
        assert_refused(retire_predecessor(&config, &options, &|_| ()), "exists with other participant_keys");
        let archive =
            GatewayConfig::load(&successor.join("predecessor/archive.toml"), Role::Archive).unwrap();
        for rpc in [load_successor_config(&successor, 0).tuning.rpc, archive.tuning.rpc] {
            assert_eq!((rpc.access, &rpc.participant_keys[..]), (Some(Access::Private), &keys[..kept_count]));
        }
    }
}

#[test]
fn a_successor_that_supersedes_failed_attempts_ends_them() {
    let disaster = Disaster::new();
    let [left, right] = [[3, 4], [0, 1]].map(|dropped| disaster.write_successor(&dropped, |_| ()).unwrap());
    for (index, path) in [(0, &left), (1, &left), (3, &right), (4, &right)] {
        disaster.retire_validator(index, path).unwrap();
    }
    let supersede = |paths: &[&PathBuf]| {
        let files = paths.iter().map(|path| path.join("genesis.json")).collect();
        disaster.write_successor(&[2], |options| options.superseded_genesis_files = files).unwrap()
    };
    let partial = supersede(&[&left]);
    disaster.retire_validator(0, &partial).unwrap();
    assert_refused(disaster.retire_validator(3, &partial), "--supersede");
    let last = supersede(&[&partial, &right]);
    for index in [0, 1, 3] {
        disaster.retire_validator(index, &last).unwrap();
    }
    assert_refused(initialize_validator(&last, 0), "stake 3000 has retired");
    disaster.retire_validator(4, &last).unwrap();
    initialize_validator(&last, 0).unwrap();

    // The missing validator returns and completes the statements of an attempt, which the others no longer join.
    disaster.retire_validator(2, &left).unwrap();
    for id in [0, 1] {
        assert_refused(initialize_validator(&left, id), "this key has retired chain");
    }
}

#[test]
fn a_key_that_has_started_an_attempt_retires_it_through_that_configuration() {
    let disaster = Disaster::new();
    let first = disaster.write_successor(&[3, 4], |_| ()).unwrap();
    (0..3).for_each(|index| drop(disaster.retire_validator(index, &first).unwrap()));
    initialize_validator(&first, 0).unwrap();
    let config = load_successor_config(&first, 0);
    let options = RecoveryOptions {
        genesis_file: config.genesis_file.clone(),
        ..disaster.network.build_options(&[&config.data_directory])
    };
    assert_refused(run_recovery(&RecoveryOptions { accepted_height: Some(0), ..options }), "--supersede");
    let second = disaster
        .write_successor(&[3, 4], |options| {
            options.superseded_genesis_files.push(config.genesis_file.clone())
        })
        .unwrap();
    assert_refused(disaster.retire_validator(0, &second), "on which this key last ran");
    retire_predecessor(&config, &build_options(&second), &|_| ()).unwrap();
}

#[test]
fn a_log_owner_with_the_configuration_of_an_attempt_retires_only_with_its_final_disk() {
    let disaster @ Disaster { network, chain, .. } = &Disaster::new();
    let longer_chain = network.append_block(chain, true, |_| ());
    let disks = [0, 1].map(|id| network.bind_owner(network.write_source(&longer_chain), id));
    // The second attempt has a later last block than the first, and the third has the same as the second.
    let mut attempt = disaster.write_successor(&[], |_| ()).unwrap();
    (0..4).for_each(|index| drop(disaster.retire_validator(index, &attempt).unwrap()));
    initialize_validator(&attempt, 0).unwrap();
    for _ in 0..2 {
        let config = load_successor_config(&attempt, 0);
        let edit_options = |options: &mut RecoveryOptions| {
            (options.source_paths, options.unconfirmed_blocks) = (disks.to_vec(), None);
            options.superseded_genesis_files.push(config.genesis_file.clone());
        };
        let next = disaster.write_successor(&[], edit_options).unwrap();
        let retire_with = |config: &Config, path: Option<&PathBuf>| {
            let options =
                RetirementOptions { predecessor_data_directory: path.cloned(), ..build_options(&next) };
            retire_predecessor(config, &options, &|_| ())
        };
        assert_refused(retire_with(&config, None), "as --predecessor-data");
        let short_disk = network.bind_owner(network.write_source(&chain[..5]), 0);
        for path in [&short_disk, &next.join("predecessor/data"), &disks[1]] {
            assert_refused(retire_with(&config, Some(path)), "may be an old copy");
        }
        let later_disk = network.bind_owner(network.write_source(&network.extend_chain(&longer_chain, 4)), 0);
        assert_refused(retire_with(&config, Some(&later_disk)), "--discard-height 15");
        assert_refused(retire_with(&disaster.load_config(1), Some(&disks[1])), "omit --predecessor-data");
        retire_with(&config, Some(&disks[0])).unwrap();
        retire_with(&load_successor_config(&attempt, 1), Some(&disks[1])).unwrap();
        (2..4).for_each(|index| drop(disaster.retire_validator(index, &next).unwrap()));
        initialize_validator(&next, 0).unwrap();
        attempt = next;
    }
}

#[test]
fn the_accepted_height_discards_no_pruned_block_of_a_superseded_attempt() {
    let disaster = Disaster::new();
    let first = disaster.write_successor(&[3, 4], |_| ()).unwrap();
    (0..3).for_each(|index| drop(disaster.retire_validator(index, &first).unwrap()));
    initialize_validator(&first, 0).unwrap();
    let config = load_successor_config(&first, 0);
    let mut snapshot = Snapshot::read(&config.genesis_snapshot_file).unwrap();
    (snapshot.header.slot, snapshot.header.height) = (Slot(43), 40);
    snapshot.write(&config.data_directory.join("snapshots/40.snapshot")).unwrap();
    let files = vec![config.genesis_file.clone()];
    let second =
        disaster.write_successor(&[3, 4], |options| options.superseded_genesis_files = files).unwrap();
    let options = RetirementOptions { accepted_height: Some(10), ..build_options(&second) };
    assert_refused(retire_predecessor(&config, &options, &|_| ()), "--discard-height 40");
    retire_predecessor(&config, &RetirementOptions { discarded_height: Some(40), ..options }, &|_| ())
        .unwrap();
}

#[test]
fn a_key_that_has_followed_a_winning_attempt_retires_for_one_that_supersedes_the_winner() {
    let disaster = Disaster::new();
    let [winner, loser] = [&[][..], &[0]].map(|dropped| disaster.write_successor(dropped, |_| ()).unwrap());
    disaster.retire_validator(4, &loser).unwrap();
    (0..4).for_each(|index| drop(disaster.retire_validator(index, &winner).unwrap()));
    let files = vec![winner.join("genesis.json")];
    let last = disaster.write_successor(&[0, 1], |options| options.superseded_genesis_files = files).unwrap();
    assert_refused(disaster.retire_validator(4, &last), "--supersede");
    assert_eq!(disaster.retire_validator(4, &winner).unwrap().statement_file, None);
    initialize_validator(&winner, 4).unwrap();
    retire_predecessor(&load_successor_config(&winner, 4), &build_options(&last), &|_| ()).unwrap();
    (2..4).for_each(|index| drop(disaster.retire_validator(index, &last).unwrap()));
    initialize_validator(&last, 2).unwrap();
}

#[test]
fn destroyed_keys_count_as_retired_only_if_each_operator_confirms_them() {
    let (disaster, destroyed) = (Disaster::new(), list_ids(&[1, 2, 3, 4]));
    let successor =
        disaster.write_successor(&[], |options| options.membership.destroyed = destroyed.clone()).unwrap();
    assert_refused(disaster.retire_validator(0, &successor), "--destroyed 1,2,3,4");
    let [genesis_file, genesis_snapshot_file, peers_file] =
        ["genesis.json", "genesis.snapshot", "peers.json"].map(|name| successor.join(name));
    let config = Config { genesis_file, genesis_snapshot_file, peers_file, ..disaster.load_config(0) };
    assert_refused(initialize_data_directory(&config), "mesa recover retire");
    let options = RetirementOptions { destroyed, ..build_options(&successor) };
    let options = RetirementOptions { declares_no_other_chain: true, ..options };
    retire_predecessor(&disaster.load_config(0), &options, &|_| ()).unwrap();
    initialize_validator(&successor, 0).unwrap();
}

#[test]
fn a_destroyed_key_counts_for_neither_of_two_partitions() {
    let (disaster, destroyed) = (Disaster::new(), list_ids(&[4]));
    let write_successor = |dropped| {
        disaster.write_successor(dropped, |options| options.membership.destroyed = destroyed.clone())
    };
    assert_refused(write_successor(&[2, 3]), "leaves 2000 of the 5000 stake");
    let successor = write_successor(&[3]).unwrap();
    let options = RetirementOptions { destroyed: destroyed.clone(), ..build_options(&successor) };
    // Even a statement of the declared key does not count.
    for index in [0, 1, 4] {
        retire_predecessor(&disaster.load_config(index), &options, &|_| ()).unwrap();
    }
    assert_refused(initialize_validator(&successor, 0), "stake 2000 has retired");
    retire_predecessor(&disaster.load_config(2), &options, &|_| ()).unwrap();
    initialize_validator(&successor, 0).unwrap();
}

#[test]
fn keys_that_are_destroyed_after_their_statements_start_no_second_successor() {
    let disaster = Disaster::new();
    let first = disaster.write_successor(&[3, 4], |_| ()).unwrap();
    (0..3).for_each(|index| drop(disaster.retire_validator(index, &first).unwrap()));
    initialize_validator(&first, 0).unwrap();
    let write_successor = |dropped| {
        disaster.write_successor(dropped, |options| options.membership.destroyed = list_ids(&[1, 2]))
    };
    assert_refused(write_successor(&[0]), "expected over half, or all 3000 that is not destroyed");
    let second = write_successor(&[]).unwrap();
    let options = RetirementOptions { destroyed: list_ids(&[1, 2]), ..build_options(&second) };
    for index in [3, 4] {
        retire_predecessor(&disaster.load_config(index), &options, &|_| ()).unwrap();
    }
    assert_refused(retire_predecessor(&disaster.load_config(0), &options, &|_| ()), "--supersede");
    assert_refused(initialize_validator(&second, 1), "stake 2000 has retired");
}

/// The first successor may have added validators before its signers were destroyed, and then still finalizes.
#[test]
fn a_minority_retires_only_after_it_has_excluded_a_chain_of_the_destroyed_majority() {
    let (disaster, destroyed) = (Disaster::new(), list_ids(&[0, 1, 2]));
    let first = disaster.write_successor(&[3, 4], |_| ()).unwrap();
    (0..3).for_each(|index| drop(disaster.retire_validator(index, &first).unwrap()));
    initialize_validator(&first, 0).unwrap();
    let second =
        disaster.write_successor(&[], |options| options.membership.destroyed = destroyed.clone()).unwrap();
    let options = RetirementOptions { destroyed, ..build_options(&second) };
    for config in [3, 4].map(|index| disaster.load_config(index)) {
        assert_refused(retire_predecessor(&config, &options, &|_| ()), "--no-other-chain");
        assert!(!config.key_file.with_added_extension("retirements").exists());
    }
    assert_eq!(second.join("retirements").read_dir().unwrap().count(), 0);
}

#[test]
fn a_superseding_attempt_reverts_the_blocks_of_an_earlier_one_only_explicitly() {
    let disaster @ Disaster { network, chain, .. } = &Disaster::new();
    let longer_chain = network.append_block(&network.extend_chain(chain, 5), true, |_| ());
    let longer_source = network.write_source(&longer_chain);
    let first =
        disaster.write_successor(&[3, 4], |options| options.source_paths.push(longer_source)).unwrap();
    (0..3).for_each(|index| drop(disaster.retire_validator(index, &first).unwrap()));
    initialize_validator(&first, 0).unwrap();
    let config = load_successor_config(&first, 0);
    let supersede = |source: Option<PathBuf>, discarded_height| {
        disaster.write_successor(&[3, 4], |options| {
            options.superseded_genesis_files.push(config.genesis_file.clone());
            options.source_paths.extend(source);
            options.discarded_height = discarded_height;
        })
    };
    for discarded_height in [None, Some(10)] {
        assert_refused(supersede(None, discarded_height), "--discard-height 16");
    }
    let shorter = supersede(None, Some(16)).unwrap();
    let options = RetirementOptions { accepted_height: Some(10), ..build_options(&shorter) };
    assert_refused(retire_predecessor(&config, &options, &|_| ()), "--discard-height 16");
    let options = RetirementOptions { discarded_height: Some(16), ..options };
    let other_config = load_successor_config(&first, 1);
    assert_eq!(retire_predecessor(&other_config, &options, &|_| ()).unwrap().losses.len(), 1);

    // The first attempt's archive replaces its sources, and a certificate overrules its uncertified block.
    let confirmed_fork = network.write_source(&network.extend_chain(&longer_chain[..15], 1));
    supersede(Some(confirmed_fork), None).unwrap();
    let complete = supersede(Some(first.join("predecessor/data")), None).unwrap();
    let genesis = NetworkDirectory::new(&complete).read_genesis().unwrap();
    assert_eq!(genesis.predecessor.unwrap().block_id, longer_chain[15].get_id());
    assert_eq!(retire_predecessor(&config, &build_options(&complete), &|_| ()).unwrap().losses.len(), 0);
}

#[test]
fn a_validator_retires_only_explicitly_for_a_successor_that_lacks_its_blocks() {
    let disaster @ Disaster { network, chain, .. } = &Disaster::new();
    let successor = disaster.write_successor(&[], |_| ()).unwrap();
    let disks = [
        (network.extend_chain(chain, 1), "slot 14 was certified"),
        (network.extend_chain(&chain[..3], 4), "on another fork"),
    ];
    for (index, (blocks, expected)) in disks.iter().enumerate() {
        let config = disaster.load_config(index);
        network.append_to_log(&config.data_directory, blocks);
        assert_refused(disaster.retire_validator(index, &successor), expected);
        assert!(!config.key_file.with_added_extension("retirements").exists());
        let options = RetirementOptions { accepted_height: Some(10), ..build_options(&successor) };
        retire_predecessor(&config, &options, &|_| ()).unwrap();
    }
    let _running = network.open_directory(&disaster.load_config(2).data_directory);
    assert_refused(disaster.retire_validator(2, &successor), "stop the validator first");
}

#[test]
fn nobody_retires_for_an_altered_genesis() {
    let edits: [fn(&mut Genesis); 8] = [
        |genesis| genesis.predecessor.as_mut().unwrap().inherited_wallets[0].wallet_count += 1,
        |genesis| genesis.predecessor.as_mut().unwrap().inherited_wallets[0].wallet_count -= 1,
        |genesis| genesis.predecessor.as_mut().unwrap().block_time_ms *= 2,
        |genesis| genesis.state_hash = Hash::ZERO,
        |genesis| genesis.validators[0].stake += 1,
        |genesis| genesis.slot_duration_ms += 1,
        |genesis| genesis.predecessor.as_mut().unwrap().retirement_quorums[0].required_stake -= 1,
        |genesis| genesis.predecessor.as_mut().unwrap().retirement_quorums[0].members[0].stake *= 9,
    ];
    let disaster = Disaster::new();
    for edit_genesis in edits {
        let successor = disaster.write_successor(&[], |_| ()).unwrap();
        edit_genesis_file(&successor, edit_genesis);
        assert_refused(disaster.retire_validator(0, &successor), "does not follow from");
    }
}

#[test]
fn a_damaged_record_permits_nothing() {
    let disaster = Disaster::new();
    let successor = disaster.write_successor(&[], |_| ()).unwrap();
    disaster.retire_validator(0, &successor).unwrap();
    let config = disaster.load_config(0);
    edit_file(&config.key_file.with_added_extension("retirements"), Vec::clear);
    assert_refused(initialize_data_directory(&config), "key.json.retirements");
    assert_refused(disaster.retire_validator(0, &successor), "key.json.retirements");
}

#[test]
fn the_accepted_height_discards_no_block_that_only_the_retiring_disk_holds() {
    let disaster @ Disaster { network, chain, .. } = &Disaster::new();
    let successor = disaster.write_successor(&[], |_| ()).unwrap();
    // The acked block may be confirmed, although the disks with its certificates are lost.
    let (acked, confirmed) = (network.append_block(chain, true, |_| ()), network.extend_chain(chain, 70));
    let get_data_path = |index| disaster.load_config(index).data_directory;
    network.append_to_log(&get_data_path(0), &acked);
    network.append_to_log(&get_data_path(1), &confirmed);
    network.write_snapshot(&get_data_path(2), &confirmed, 40);
    for (index, height) in [11, 80, 40].into_iter().enumerate() {
        let config = disaster.load_config(index);
        let retire_with = |accepted_height, discarded_height| {
            let options =
                RetirementOptions { accepted_height, discarded_height, ..build_options(&successor) };
            retire_predecessor(&config, &options, &|_| ())
        };
        for (accepted_height, discarded_height) in [(None, None), (Some(10), None), (Some(10), Some(10))] {
            assert_refused(
                retire_with(accepted_height, discarded_height),
                &format!("--discard-height {height}"),
            );
        }
        assert!(!config.key_file.with_added_extension("retirements").exists());
        assert_ne!(retire_with(None, Some(height)).unwrap().losses.len(), 0);
    }
    network.append_to_log(&get_data_path(3), &network.append_block(chain, false, |_| ()));
    assert_eq!(disaster.retire_validator(3, &successor).unwrap().losses.len(), 0);
}

#[test]
fn a_voter_notices_that_a_lying_leaders_other_block_has_replaced_its_certified_one() {
    let disaster @ Disaster { network, chain, source } = &Disaster::new();
    let [certified, other] = [(); 2].map(|()| network.append_block(chain, true, |_| ()));
    network.append_to_log(source, &other[chain.len()..]);
    let successor = disaster.write_successor(&[], |_| ()).unwrap();
    let data_path = disaster.load_config(0).data_directory;
    network.append_to_log(&data_path, &[network.append_certifying_block(&certified)]);
    assert_refused(disaster.retire_validator(0, &successor), "slot 14 was certified");
    network.assert_loses(&[source, &data_path], &other, "slot 14 was certified");
}

#[test]
fn a_voter_notices_that_another_signers_longer_fork_has_replaced_its_uncertified_block() {
    let disaster @ Disaster { network, chain, source } = &Disaster::new();
    let forged = network.append_substitute_blocks(chain, 3);
    network.append_to_log(source, &forged[chain.len()..]);
    let successor = disaster.write_successor(&[], |_| ()).unwrap();
    let blocks = [&network.append_block(chain, true, |_| ()), &forged[chain.len()..]].concat();
    network.append_to_log(&disaster.load_config(0).data_directory, &blocks);
    assert_refused(disaster.retire_validator(0, &successor), "--discard-height 11");
}

fn edit_genesis_file(successor: &Path, edit_genesis: impl FnOnce(&mut Genesis)) {
    let directory = NetworkDirectory::new(successor);
    let mut genesis = directory.read_genesis().unwrap();
    edit_genesis(&mut genesis);
    std::fs::write(directory.get_genesis_path(), serde_json::to_vec(&genesis).unwrap()).unwrap();
}

/// Otherwise `second` would start with one statement of the validators of `first`, whose others could keep a quorum.
#[test]
fn a_successor_cannot_misstate_the_validators_of_the_attempt_that_it_supersedes() {
    let disaster = Disaster::new();
    let first = disaster.write_successor(&[3, 4], |_| ()).unwrap();
    (0..3).for_each(|index| drop(disaster.retire_validator(index, &first).unwrap()));
    let first_id = NetworkDirectory::new(&first).read_genesis().unwrap().compute_chain_id();
    let second = disaster.write_successor(&[0, 1], |_| ()).unwrap();
    edit_genesis_file(&second, |genesis| {
        let quorums = &mut genesis.predecessor.as_mut().unwrap().retirement_quorums;
        let members = quorums[0].members[2..].to_vec();
        quorums.push(RetirementQuorum { chain_id: first_id, required_stake: 2001, members });
    });
    assert_refused(disaster.retire_validator(2, &second), "misstates the validators");
}

#[test]
fn a_successor_of_an_unrelated_chain_retires_nothing() {
    let disaster = Disaster::new();
    let unrelated = Network::new(5);
    let options = unrelated.build_options(&[&unrelated.write_source(&unrelated.extend_chain(&[], 10))]);
    run_recovery(&options).unwrap();
    edit_genesis_file(&options.output_directory, |genesis| {
        let quorums = &mut genesis.predecessor.as_mut().unwrap().retirement_quorums;
        quorums.push(RetirementQuorum { chain_id: disaster.network.chain_id, ..quorums[0].clone() });
    });
    assert_refused(disaster.retire_validator(0, &options.output_directory), "does not replace chain");
}
