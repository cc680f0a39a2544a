//! Forks that the restart procedure of earlier releases abandoned, and sources that lie.

use mesa_recovery::RecoveryOptions;
use mesa_storage::{BlockLog, HistoryReader, StoreConfig};
use mesa_types::{Genesis, Hash};

use crate::support::*;

fn build_version_1_network() -> Network {
    Network::with_genesis(4, |genesis| Genesis { version: 1, rules_version: None, ..genesis })
}

#[test]
fn two_confirmed_forks_need_the_operators_choice() {
    let network = build_version_1_network();
    let common = network.extend_chain(&[], 10);
    let (abandoned, current) = (network.extend_chain(&common, 70), network.extend_chain(&common, 20));
    let sources = [&abandoned, &current].map(|chain| network.write_source(chain));
    network.write_snapshot(&sources[0], &abandoned, 45);
    let shared_source = network.write_source(&[&abandoned[..], &current[10..]].concat());
    for (sources, skips_history) in [(vec![&sources[0], &sources[1]], true), (vec![&shared_source], false)] {
        let build_options = || RecoveryOptions { skips_history, ..network.build_options(&sources) };
        let [abandoned_id, current_id] = [&abandoned, &current].map(|chain| chain.last().unwrap().get_id());
        for block_id in [abandoned_id, current_id] {
            let options = RecoveryOptions { accepted_height: Some(80), ..build_options() };
            assert_refused(run_recovery(&options), &format!("--keep-block {block_id}"));
        }
        assert_tip(&RecoveryOptions { kept_block_id: Some(abandoned_id), ..build_options() }, &abandoned);
        let options = RecoveryOptions { kept_block_id: Some(current_id), ..build_options() };
        assert_refused(run_recovery(&options), "shows that slot 83 was certified");
        assert_tip(&RecoveryOptions { accepted_height: Some(30), ..options }, &current);
        let options = RecoveryOptions { kept_block_id: Some(common[5].get_id()), ..build_options() };
        assert_refused(run_recovery(&options), "two confirmed forks");
    }
}

#[test]
fn a_source_that_no_header_links_may_be_the_current_fork_of_an_old_chain() {
    let network = build_version_1_network();
    let common = network.extend_chain(&[], 10);
    let (abandoned, current) = (network.extend_chain(&common, 80), network.extend_chain(&common, 10));
    let sources = [network.write_source(&abandoned[50..]), network.write_source(&current)];
    network.write_snapshot(&sources[0], &abandoned, 50);
    let report = network.assert_loses(
        &[&sources[0], &sources[1]],
        &abandoned,
        "no headers show whether the later blocks continue it",
    );
    assert_eq!(report.missing_heights, [1..=50]);
    let options = network.build_options(&[&sources[0], &network.write_source(&common)]);
    let options = RecoveryOptions { accepted_height: Some(90), trusts_earlier_blocks: true, ..options };
    let trusting = assert_tip(&options, &abandoned);
    assert_eq!((trusting.chain_id, trusting.missing_heights), (report.chain_id, vec![11..=50]));
}

#[test]
fn forged_confirmations_add_no_block() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 10);
    let mut forged = network.extend_chain(&chain, 60);
    for block in &mut forged[chain.len()..] {
        block.proposal.signature = chain[0].proposal.signature;
        block.confirmation.as_mut().unwrap().signature = chain[0].confirmation.clone().unwrap().signature;
    }
    let source = network.write_source(&forged);
    drop(network.write_history(&source, &forged));
    network.write_snapshot(&source, &forged, 30);
    network.assert_loses(
        &[&source, &network.write_source(&chain)],
        &chain,
        "shows that slot 73 was certified",
    );
}

#[test]
fn a_confirmed_result_that_the_executors_do_not_compute_is_never_continued() {
    let network = Network::new(4);
    let mut chain = network.extend_chain(&[], 10);
    let confirmation = chain[9].confirmation.as_mut().unwrap();
    confirmation.vote.result_hash = Hash::ZERO;
    confirmation.signature = network.sign_statement(&confirmation.vote);
    network.assert_loses(&[&network.write_source(&chain)], &chain[..9], "block 10 does not execute");
}

/// Retired keys can confirm a real block of their time with another result.
#[test]
fn the_archive_has_no_confirmation_that_contradicts_the_linked_result() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 70);
    let mut forged = chain[..5].to_vec();
    let confirmation = forged[4].confirmation.as_mut().unwrap();
    confirmation.vote.result_hash = Hash::ZERO;
    confirmation.signature = network.sign_statement(&confirmation.vote);
    let source = network.write_source(&chain);
    drop(network.write_history(&source, &chain[..38]));
    network.write_snapshot(&source, &chain, 30);
    let options = network.build_options(&[&network.write_source(&forged), &source]);
    assert_eq!(assert_tip(&options, &chain).missing_heights, []);
    let directory = network.open_directory(&options.output_directory.join("predecessor/data"));
    let log = BlockLog::open(&directory, 30).unwrap().0.get_reader();
    let history = HistoryReader::open(&directory, log, &StoreConfig::default()).unwrap();
    let actual = history.find_block_without_receipts(5).unwrap().unwrap();
    assert_eq!(actual.result, chain[4].executed.result);
    assert_ne!(actual.confirmation, forged[4].confirmation);
}
