//! More evidence removes only the doubts that it answers, and steps 2 and 3 decide from the same evidence.

use std::path::{Path, PathBuf};

use mesa_gateway::block_log::{ConfirmedBlock, open_log};
use mesa_recovery::{Membership, RecoveryOptions, RetirementOptions, UnconfirmedBlocks, retire_predecessor};
use mesa_storage::Snapshot;
use mesa_testnet::NetworkDirectory;
use mesa_types::transaction::Authorization;
use mesa_types::{
    AccountId, Envelope, Hash, Instruction, SigningDomain, Slot, TransactionBody, TransactionId, ValidatorId,
    WalletId,
};
use mesa_validator::Config;

use crate::retirement::initialize_validator;
use crate::support::*;

fn convert_block(block: &TestBlock) -> ConfirmedBlock {
    ConfirmedBlock {
        block: block.proposal.block.clone(),
        result: block.executed.result,
        confirmation: block.confirmation.clone(),
    }
}

/// Creates an archive's data directory. If `is_damaged`, one bit of its last confirmation has changed.
fn write_archive_source(network: &Network, blocks: &[TestBlock], is_damaged: bool) -> PathBuf {
    let path = network.create_path();
    let (mut log, _) = open_log(&network.open_directory(&path), 0, mesa_gateway::Role::Archive).unwrap();
    log.mark_complete().unwrap();
    log.append_blocks(&Vec::from_iter(blocks.iter().map(convert_block))).unwrap();
    let confirmation = borsh::to_vec(blocks.last().unwrap().confirmation.as_ref().unwrap()).unwrap();
    edit_file(&find_file(&path, ".segment"), |bytes| {
        let start = bytes.windows(confirmation.len()).position(|window| window == confirmation).unwrap();
        bytes[start + confirmation.len() / 2] ^= u8::from(is_damaged);
    });
    path
}

/// Returns `chain` with an unconfirmed block in which Alice opens a wallet, and the id of that transaction.
fn append_opening_block(network: &Network, chain: &[TestBlock]) -> (Vec<TestBlock>, TransactionId) {
    let key = network.directory.read_wallet("alice").unwrap().key;
    let accounts = Snapshot::read(&network.directory.get_snapshot_path()).unwrap().tables.accounts;
    let fee_account =
        AccountId(accounts.iter().position(|account| account.wallet == WalletId(1)).unwrap() as u32);
    let envelope =
        Envelope { wallet: WalletId(1), nonce: 0, expiry: Slot(100).into(), fee: 10_000, fee_account };
    let body = TransactionBody::new(
        envelope,
        Default::default(),
        Instruction::OpenWallet { key: key.get_public_key() },
    );
    let (id, entry) = body.encode_signed(&network.chain_id, |_, id| Authorization {
        public_key: key.get_public_key(),
        signature: key.sign_digest(SigningDomain::Transaction, &id.0),
    });
    (network.append_entries(chain, &[entry], |_| ()), id)
}

/// Returns the 9 blocks of `confirmed` and an unconfirmed one in the next window, with its switch proof.
fn append_switching_block(network: &Network, confirmed: &[TestBlock]) -> Vec<TestBlock> {
    let mut chain = network.append_block(confirmed, true, |header| header.slot = Slot(16));
    chain[9].proposal.proofs = network.build_switch_proofs(3, &confirmed[8]);
    chain
}

fn build_default_options(network: &Network, sources: &[&PathBuf]) -> RecoveryOptions {
    RecoveryOptions { unconfirmed_blocks: None, ..network.build_options(sources) }
}

/// Writes the rows that the sealed archive of `successor` has after its first start, and returns its data directory.
fn finalize_sealed_archive(network: &Network, successor: &Path, chain: &[TestBlock]) -> PathBuf {
    let path = successor.join("predecessor/data");
    drop(network.write_history(&path, chain));
    path
}

#[test]
fn step_3_accepts_a_successor_whose_archive_has_finalized_the_opening_of_a_wallet() {
    let network = Network::new(4);
    let confirmed = network.extend_chain(&[], 9);
    let (chain, _) = append_opening_block(&network, &confirmed);
    let options = network.build_options(&[&network.write_source(&chain)]);
    assert_tip(&options, &chain);
    finalize_sealed_archive(&network, &options.output_directory, &chain);
    let options = build_retirement_options(&options.output_directory);
    network.retire_disk(&network.write_source(&confirmed), &options).unwrap();
}

#[test]
fn the_unconfirmed_blocks_that_a_sealed_archive_has_finalized_are_no_confirmed_fork() {
    let network = Network::new(4);
    let common = network.extend_chain(&[], 9);
    let (kept, confirmed) = (network.append_block(&common, true, |_| ()), network.extend_chain(&common, 3));
    let options = network.build_options(&[&network.write_source(&kept)]);
    assert_tip(&options, &kept);
    let archive = finalize_sealed_archive(&network, &options.output_directory, &kept);
    network.assert_recovers(&[&archive, &network.write_source(&confirmed)], &confirmed);
}

#[test]
fn a_certified_block_that_a_switch_proof_excludes_is_no_loss() {
    let network = Network::new(4);
    let confirmed = network.extend_chain(&[], 9);
    let certified = network.append_block(&confirmed, true, |_| ());
    let voter =
        network.write_source(&[&certified[..], &[network.append_certifying_block(&certified)]].concat());
    let switched = append_switching_block(&network, &confirmed);
    let leader = network.write_source(&switched);
    let options = network.build_options(&[&voter, &leader]);
    assert_tip(&options, &switched);
    network.retire_disk(&voter, &build_retirement_options(&options.output_directory)).unwrap();

    // An archive logs that block only below the confirmation of a descendant, which the timeout certificate does not exclude.
    let archive = network.create_path();
    let (mut log, _) = open_log(&network.open_directory(&archive), 0, mesa_gateway::Role::Archive).unwrap();
    log.mark_complete().unwrap();
    log.append_blocks(&Vec::from_iter(certified.iter().map(convert_block))).unwrap();
    drop(log);
    network.assert_loses(&[&voter, &leader, &archive], &switched, "slot 13 was certified");
}

#[test]
fn an_older_source_does_not_answer_for_a_truncated_log() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 20);
    let truncated = network.write_truncated_source(&chain, 10);
    for block_count in [3, 10] {
        let older = network.write_source(&chain[..block_count]);
        network.assert_loses(&[&truncated, &older], &chain[..10], "last synced records are unreadable");
    }
    // This source ends within the lost records.
    let later = network.bind_owner(network.write_source(&chain[..15]), 0);
    network.assert_loses(&[&truncated, &later], &chain[..15], "last synced records are unreadable");
    let complete = network.bind_owner(network.write_source(&chain), 1);
    network.assert_loses(&[&truncated, &later, &complete], &chain, "last synced records are unreadable");
    let current = network.bind_owner(network.write_source(&chain), 0);
    network.assert_recovers(&[&truncated, &current, &complete], &chain);
    let longer_chain = network.extend_chain(&chain, 100);
    network.assert_recovers(&[&truncated, &network.write_source(&longer_chain)], &longer_chain);

    let options = network.build_options(&[&network.write_source(&chain[..10])]);
    assert_tip(&options, &chain[..10]);
    let options = build_retirement_options(&options.output_directory);
    assert_refused(network.retire_disk(&truncated, &options), "last synced records are unreadable");
    network.retire_disk(&truncated, &RetirementOptions { accepted_height: Some(10), ..options }).unwrap();
}

#[test]
fn step_3_notices_an_ack_whose_block_its_disk_has_lost() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 9);
    let options = network.build_options(&[&network.write_source(&chain)]);
    assert_tip(&options, &chain);
    let disk = network.write_acking_source(&chain, &network.append_block(&chain, true, |_| ())[9]);
    assert_refused(
        network.retire_disk(&disk, &build_retirement_options(&options.output_directory)),
        "slot 13 was acked",
    );
}

#[test]
fn an_archives_block_whose_confirmation_is_damaged_is_given_up_only_explicitly() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 10);
    network.assert_recovers(&[&write_archive_source(&network, &chain, false)], &chain);
    let damaged = write_archive_source(&network, &chain, true);
    network.assert_loses(&[&damaged], &chain[..9], "shows that slot 13 was certified");
}

#[test]
fn unconfirmed_transactions_need_a_decision_unless_over_a_third_of_the_stake_has_complete_logs() {
    let network = Network::new(6);
    let confirmed = network.extend_chain(&[], 9);
    let (chain, transaction_id) = append_opening_block(&network, &confirmed);
    let write_disk = |blocks, id| network.bind_owner(network.write_source(blocks), id);
    let (leader, second, third) =
        (write_disk(&chain, 0), write_disk(&confirmed, 1), write_disk(&confirmed, 2));
    assert_tip(&build_default_options(&network, &[&leader, &second, &third]), &chain);
    for other in [
        write_disk(&chain, 0),
        write_disk(&confirmed[..8], 2),
        write_archive_source(&network, &confirmed, false),
        network.bind_owner(network.write_truncated_source(&confirmed, 5), 2),
    ] {
        let options = build_default_options(&network, &[&leader, &second, &other]);
        let options = RecoveryOptions { accepted_height: Some(10), ..options };
        assert_refused(
            run_recovery(&options),
            &format!("height 10: transaction {transaction_id} of wallet 1"),
        );
    }
    // Its certificate is of a block that conflicts with the chain, and that no source holds.
    let other_fork = network.append_block(&confirmed, true, |_| ());
    let voter = network.bind_owner(network.write_source(&[network.append_certifying_block(&other_fork)]), 2);
    let options = build_default_options(&network, &[&leader, &second, &voter]);
    assert_refused(run_recovery(&options), "--unconfirmed-blocks keep");

    let empty = network.append_block(&confirmed, false, |_| ());
    assert_tip(&build_default_options(&network, &[&network.write_source(&empty)]), &empty);
    assert_eq!(assert_tip(&network.build_options(&[&leader]), &chain).losses.len(), 1);
    let options = network.build_options(&[&network.write_acking_source(&chain, &chain[9])]);
    let options = RecoveryOptions { unconfirmed_blocks: Some(UnconfirmedBlocks::Drop), ..options };
    assert_eq!(assert_tip(&options, &confirmed).losses.len(), 1);
    let options = build_retirement_options(&options.output_directory);
    assert_refused(network.retire_disk(&leader, &options), "--discard-height 10");
    network.retire_disk(&second, &options).unwrap();
}

/// Runs step 3 for validator `index`, on the disk at `path` or else on an empty one.
fn retire_validator(
    network: &Network,
    index: usize,
    path: Option<&PathBuf>,
    successor: &Path,
) -> anyhow::Result<()> {
    let mut config = Config::load(&network.directory.get_config_path(index))?;
    config.data_directory = path.cloned().unwrap_or(config.data_directory);
    retire_predecessor(&config, &build_retirement_options(successor), &|_| ()).map(drop)
}

/// The copy equals the final disk of a validator that stopped at that block, so only that validator can tell.
#[test]
fn a_source_counts_as_a_final_disk_only_if_its_validator_retires_with_that_log() {
    let network = Network::new(4);
    let confirmed = network.extend_chain(&[], 9);
    let leader = network.bind_owner(network.write_source(&network.append_block(&confirmed, true, |_| ())), 0);
    let copy = network.bind_owner(network.write_source(&confirmed), 1);
    let options = build_default_options(&network, &[&leader, &copy]);
    let (ids, empty) = (vec![ValidatorId(1)], Membership::default());
    for membership in
        [Membership { dropped: ids.clone(), ..empty.clone() }, Membership { destroyed: ids, ..empty }]
    {
        assert_refused(
            run_recovery(&RecoveryOptions { membership, ..options.clone() }),
            "--unconfirmed-blocks keep",
        );
    }
    run_recovery(&options).unwrap();
    let successor = &options.output_directory;
    for path in [None, Some(&network.write_source(&confirmed[..8]))] {
        assert_refused(retire_validator(&network, 1, path, successor), "the source may be an old copy");
    }
    let repeated = build_default_options(&network, &[&leader, &successor.join("predecessor/data")]);
    assert_refused(run_recovery(&repeated), "--unconfirmed-blocks keep");
    for (index, path) in [(0, Some(&leader)), (2, None), (3, None)] {
        retire_validator(&network, index, path, successor).unwrap();
    }
    assert_refused(initialize_validator(successor, 0), "expected at least 1334");
    retire_validator(&network, 1, Some(&copy), successor).unwrap();
    initialize_validator(successor, 0).unwrap();
}

#[test]
fn a_lost_disk_prevents_a_retirement_only_if_its_copy_has_removed_a_refusal() {
    let network = Network::new(4);
    let chain = network.extend_chain(&[], 20);
    let [first, second, third] = [0, 1, 2].map(|id| network.bind_owner(network.write_source(&chain), id));
    let options = build_default_options(&network, &[&first, &second, &third]);
    assert_tip(&options, &chain);
    network
        .retire_disk(&network.write_source(&chain[..5]), &build_retirement_options(&options.output_directory))
        .unwrap();
    let options = build_default_options(
        &network,
        &[&first, &second, &third, &network.write_truncated_source(&chain, 10)],
    );
    assert_tip(&options, &chain);
    for (index, path) in [(0, &first), (2, &third)] {
        assert_refused(retire_validator(&network, 1, None, &options.output_directory), "may be an old copy");
        retire_validator(&network, index, Some(path), &options.output_directory).unwrap();
    }
    retire_validator(&network, 1, None, &options.output_directory).unwrap();
}

#[test]
fn keep_through_keeps_only_the_unconfirmed_blocks_up_to_its_height() {
    let network = Network::new(4);
    let (chain, _) = append_opening_block(&network, &network.extend_chain(&[], 9));
    let chain = network.append_block(&chain, true, |_| ());
    let leader = network.write_acking_source(&chain, &chain[10]);
    let build_options = |height: usize| RecoveryOptions {
        unconfirmed_blocks: Some(format!("keep-through={height}").parse().unwrap()),
        ..network.build_options(&[&leader])
    };
    for height in [8, 12] {
        assert_refused(run_recovery(&build_options(height)), "expected 9 to 11");
    }
    for (height, expected_counts) in [(9, [0, 4]), (10, [1, 3]), (11, [4, 0])] {
        let options = build_options(height);
        let losses = assert_tip(&options, &chain[..height]).losses;
        let count_losses = |outcome| losses.iter().filter(|loss| loss.contains(outcome)).count();
        assert_eq!(["is kept", "is dropped"].map(count_losses), expected_counts);
        let options = build_retirement_options(&options.output_directory);
        let discarded_height = (height < 11).then_some(11);
        assert_eq!(network.retire_disk(&leader, &options).is_ok(), discarded_height.is_none());
        network.retire_disk(&leader, &RetirementOptions { discarded_height, ..options }).unwrap();
    }
}

#[test]
fn a_certified_block_without_a_confirmation_needs_the_decision_too() {
    let network = Network::new(4);
    let mut chain = network.append_block(&network.extend_chain(&[], 9), true, |_| ());
    chain.push(network.append_certifying_block(&chain));
    let source = network.write_source(&chain);
    assert_refused(run_recovery(&build_default_options(&network, &[&source])), "--unconfirmed-blocks keep");
}

#[test]
fn a_wallet_of_a_block_that_may_conflict_with_a_lost_one_inherits_no_address() {
    let network = Network::new(4);
    let (chain, _) = append_opening_block(&network, &network.extend_chain(&[], 9));
    let initial_count = Snapshot::read(&network.directory.get_snapshot_path()).unwrap().tables.wallets.len();
    let [leader, voter] = [0, 1].map(|id| network.bind_owner(network.write_source(&chain), id));
    let confirming = network.bind_owner(network.write_source(&network.confirm_tip(chain.clone())), 0);
    for (sources, opened_count) in [(&[&leader][..], 0), (&[&leader, &voter], 1), (&[&confirming], 1)] {
        let options = network.build_options(sources);
        let report = assert_tip(&options, &chain);
        let snapshot_path = NetworkDirectory::new(&options.output_directory).get_snapshot_path();
        assert_eq!(Snapshot::read(&snapshot_path).unwrap().tables.wallets.len(), initial_count + 1);
        assert_eq!(
            report.predecessor.inherited_wallets[0].wallet_count as usize,
            initial_count + opened_count
        );
        for disk in [&leader, &confirming] {
            network.retire_disk(disk, &build_retirement_options(&options.output_directory)).unwrap();
        }
    }
}

#[test]
fn step_3_accepts_the_disk_of_a_leader_whose_fork_step_2_has_overruled() {
    let network = Network::new(4);
    let confirmed = network.extend_chain(&[], 9);
    let leader = network.write_source(&network.append_block(&confirmed, true, |_| ()));
    let switched = append_switching_block(&network, &confirmed);
    let certified = [&switched[..], &[network.append_certifying_block(&switched)]].concat();
    for chain in [switched, certified] {
        let options = network.build_options(&[&leader, &network.write_source(&chain)]);
        assert_tip(&options, &chain);
        let retirement_options = build_retirement_options(&options.output_directory);
        assert_eq!(network.retire_disk(&leader, &retirement_options).unwrap().losses.len(), 0);
        // Altered statements overrule nothing.
        edit_file(&find_file(&options.output_directory, "tip-evidence"), |bytes| {
            let signatures = chain[9..].iter().map(|block| borsh::to_vec(&block.proposal.signature).unwrap());
            for signature in signatures {
                let start = bytes.windows(signature.len()).position(|window| window == signature).unwrap();
                bytes[start] ^= 1;
            }
        });
        assert_eq!(network.retire_disk(&leader, &retirement_options).is_ok(), chain.len() == 11);
    }
}

#[test]
fn random_old_damaged_and_forked_sources_lose_no_block_silently_and_pass_step_3() {
    let network = Network::new(4);
    let common = network.extend_chain(&[], 9);
    let fork = network.append_block(&common, true, |_| ());
    let chain = network.extend_chain(&network.confirm_tip(append_switching_block(&network, &common)), 6);
    let mut outcome_counts = [0; 2];
    for seed in 0..60u8 {
        let mut hash = Hash::digest(&[&[seed]]);
        let mut choose_below = |limit: usize| {
            hash = Hash::digest(&[&hash.0]);
            usize::from(hash.0[0]) % limit
        };
        // A successor must reach `min_height`: a source holds that block, or has lost it from a truncated log.
        let (mut disks, mut archives, mut min_height) = (Vec::new(), Vec::new(), 0);
        let (mut complete_heights, mut confirmed_height) = (Vec::new(), 0);
        let (mut is_intact, mut owner_indexes) = (true, Vec::new());
        for id in 0..=choose_below(3) as u16 {
            let (height, kind) = (7 + choose_below(chain.len() - 6), choose_below(6));
            let mut blocks = chain[..height].to_vec();
            owner_indexes.extend((kind < 4).then_some(usize::from(id)));
            match kind {
                0 => disks.push(network.bind_owner(network.write_source(&blocks), id)),
                1 => {
                    blocks[height - 1 - choose_below(2)..]
                        .iter_mut()
                        .for_each(|block| block.confirmation = None);
                    disks.push(network.bind_owner(network.write_source(&blocks), id));
                }
                2 => disks.push(network.bind_owner(network.write_source(&fork), id)),
                3 => disks.push(network.bind_owner(network.write_truncated_source(&blocks, height - 1), id)),
                _ => archives.push(write_archive_source(&network, &blocks, kind == 5)),
            }
            let height = if kind == 2 { common.len() } else { height };
            let unconfirmed_count = blocks.iter().filter(|block| block.confirmation.is_none()).count();
            min_height = min_height.max(height);
            confirmed_height =
                confirmed_height.max(height - unconfirmed_count - usize::from([3, 5].contains(&kind)));
            complete_heights.extend((kind < 3).then_some(height));
            is_intact &= ![3, 5].contains(&kind);
        }
        // A log that ends earlier may be an old copy.
        let complete_count = complete_heights.iter().filter(|height| **height >= confirmed_height).count();
        let options = build_default_options(&network, &Vec::from_iter(disks.iter().chain(&archives)));
        let result = run_recovery(&options);
        println!(
            "seed {seed}: expected height {min_height}, {:?}",
            result.as_ref().map(|report| report.predecessor.height)
        );
        outcome_counts[usize::from(result.is_ok())] += 1;
        let Ok(report) = result else {
            assert!(!is_intact || complete_count < 2, "intact logs of over 1/3 of the stake are refused");
            continue;
        };
        let is_fork = report.predecessor.block_id == fork[9].get_id();
        assert!(!is_fork || complete_count >= 2);
        let kept_height = if is_fork { common.len() } else { report.predecessor.height as usize };
        assert!(kept_height >= min_height && report.losses.is_empty(), "{report:?}");
        for (index, disk) in owner_indexes.into_iter().zip(&disks) {
            let report =
                network.retire_owner(index, disk, &build_retirement_options(&options.output_directory));
            assert_eq!(report.unwrap().losses.len(), 0);
        }
    }
    assert!(outcome_counts.iter().all(|count| *count >= 10), "{outcome_counts:?}");
}
