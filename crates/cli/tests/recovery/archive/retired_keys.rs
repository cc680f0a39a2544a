//! A second network with the same genesis and keys stands for a retired quorum whose keys have leaked.

use std::sync::Arc;

use mesa_client::api::RawBlock;
use mesa_consensus::Statement;
use mesa_crypto::{Committee, SetHistory, ValidatorKeys};
use mesa_storage::{read_set_proofs, write_set_proofs};
use mesa_sync::select_trusted_sets;
use mesa_testnet::{ChainParameters, NetworkDirectory};
use mesa_types::validator_set::{SetOpening, wrap_assets_root};
use mesa_types::{BlockResult, Confirmation, Hash, SetProof, ValidatorId, ValidatorSet, Vote};

use super::forged_reports::deny_method;
use super::forged_reports::proxy::{Faults, Proxy};
use super::*;
use crate::replacement::{schedule_change, wait_for_set};

fn start_network() -> PaymentCluster {
    start_validators(1)
}

fn start_validators(validator_count: usize) -> PaymentCluster {
    let parameters = ChainParameters { epoch_length_windows: Some(16), ..Default::default() };
    let network = TestNetwork {
        seed: "leak".into(),
        parameters,
        tuning: build_tuning(),
        ..TestNetwork::new_local(validator_count)
    };
    PaymentCluster::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new())
}

/// Schedules set 1 above `min_slot`, and returns its proof once `source` has blocks of that set.
fn retire_genesis_set(network: &mut PaymentCluster, source: &mut Archive, min_slot: Slot) -> Arc<SetProof> {
    network.cluster.wait_until_status(0, |status| status.finalized_slot > min_slot).unwrap();
    schedule_change(&network.cluster, "change", "--min-fee 2", &[0]);
    wait_for_set(&mut network.cluster, 1);
    let proof = read_set_proofs(&network.get_data_path(0)).unwrap().remove(0);
    source.wait_until_status(network, |status| status.finalized_slot > proof.set.start_slot);
    proof
}

#[test]
fn an_archive_takes_no_block_that_only_retired_keys_have_confirmed() {
    let (mut forged, mut forged_source) = (start_network(), Archive::new());
    forged.confirm_payments(0);
    forged_source.start_process(&forged.cluster, &[]);
    forged_source.assert_has_payments(&forged);
    forged.cluster.kill_all().unwrap();
    let forged_slot = forged_source.wait_until_status(&forged, |_| true).confirmed_slot;

    // The genuine chain has no payment, and set 0 retires above every forged block.
    let (mut genuine, mut genuine_source) = (start_network(), Archive::new());
    genuine_source.start_process(&genuine.cluster, &[]);
    let proof = retire_genesis_set(&mut genuine, &mut genuine_source, Slot(forged_slot.0 + 100));
    genuine.cluster.kill_all().unwrap();

    // The archive has fetched the genuine proof, and its validator has stopped since.
    let mut archive = Archive::new();
    std::fs::create_dir(archive.get_path("data")).unwrap();
    write_set_proofs(&archive.get_path("data"), std::slice::from_ref(&proof)).unwrap();
    archive.extra_settings = format!("trusted_set = '{}'\n", proof.set.compute_hash());
    let sources = [forged_source.get_address(), genuine_source.get_address()];
    archive.start_process(&genuine.cluster, &sources[..1]);
    let log_path = archive.get_path("log");
    let status = archive.wait_until_status(&genuine, |status| {
        status.confirmed_height > 0 || std::fs::read_to_string(&log_path).unwrap().contains("trusted_results")
    });
    assert_eq!(status.confirmed_height, 0, "the archive serves blocks that only retired keys have confirmed");

    // The exchange of genuine blocks needs no validator.
    archive.kill_process();
    archive.extra_settings += &format_trusted_results(&genuine, &genuine_source.get_address());
    archive.start_process(&genuine.cluster, &sources);
    archive.wait_until_status(&genuine, |status| status.finalized_slot > proof.set.start_slot);
    let options = ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS);
    let account = archive.read_value(&genuine, &GetBalance { account: BOB_USD }, options).unwrap();
    assert_eq!(account.balance, INITIAL_BALANCE);

    // Nor does a repair, which follows result hashes.
    let snapshot_path = archive.get_path("data/snapshots");
    archive.wait_until_status(&genuine, |_| !list_files(&snapshot_path, "snapshot").is_empty());
    archive.kill_process();
    std::fs::remove_dir_all(archive.get_path("data/history")).unwrap();
    archive.start_process(&genuine.cluster, &sources);
    archive.wait_until_status(&genuine, |status| {
        !status.is_repairing && std::fs::read_to_string(&log_path).unwrap().contains("history repaired")
    });
}

pub(super) fn deny_first_page(response: &mut serde_json::Value) {
    let page: Vec<RawBlock> = serde_json::from_value(response["result"]["value"].clone()).unwrap_or_default();
    if page.first().is_some_and(|block| block.header.height == 1) {
        deny_method(response);
    }
}

#[test]
fn the_first_blocks_and_the_trusted_block_may_have_different_sources() {
    let (mut network, mut lagging_source, mut pruned_source) =
        (start_network(), Archive::new(), Archive::new());
    lagging_source.start_process(&network.cluster, &[]);
    lagging_source.wait_until_status(&network, |status| status.finalized_height > 0);
    lagging_source.kill_process();
    pruned_source.start_process(&network.cluster, &[]);
    let proof = retire_genesis_set(&mut network, &mut pruned_source, Slot::GENESIS);
    network.cluster.kill_all().unwrap();
    lagging_source.start_process(&network.cluster, &[]);
    let proxy = Proxy::start(&pruned_source.get_address(), None);
    proxy.set_faults(Faults {
        response_alteration: Some(("getRawBlocks", deny_first_page)),
        ..Faults::default()
    });

    let mut archive = Archive::new();
    std::fs::create_dir(archive.get_path("data")).unwrap();
    write_set_proofs(&archive.get_path("data"), std::slice::from_ref(&proof)).unwrap();
    archive.extra_settings = format!("trusted_set = '{}'\n", proof.set.compute_hash());
    archive.extra_settings += &format_trusted_results(&network, &pruned_source.get_address());
    archive.start_process(&network.cluster, &[lagging_source.get_address(), proxy.address.clone()]);
    archive.wait_until_status(&network, |status| status.finalized_slot > proof.set.start_slot);
}

/// Signs `vote` as the only member of `committee`.
fn sign_vote(committee: &Committee, keys: &ValidatorKeys, vote: Vote) -> Confirmation {
    let digest = committee.bind_digest(&vote.compute_digest(&committee.get_chain_id()));
    let share = keys.sign_share(committee.get_scheme(), Vote::DOMAIN, &digest);
    Confirmation { vote, signature: committee.aggregate_shares(&[(ValidatorId(0), share)]).unwrap() }
}

/// Appends `set` to `history`, and returns the confirmation of its proof, which `keys` sign.
fn append_set(history: &SetHistory, keys: &ValidatorKeys, set: ValidatorSet) -> Confirmation {
    let mut opening = SetOpening::default();
    opening.commitment.assets.root = wrap_assets_root(&Hash::ZERO, &Hash::ZERO, &set.compute_hash());
    let (block_id, state_hash) = (Default::default(), opening.commitment.compute_hash());
    let root =
        BlockResult { parent_result_hash: Hash::ZERO, block_id, state_hash, receipts_hash: Hash::ZERO };
    let (slot, root_result_hash) = (Slot(set.start_slot.0 - 1), root.compute_hash());
    let vote = Vote { slot, block_id, result_hash: Hash::ZERO, root_id: block_id, root_result_hash };
    let confirmation = sign_vote(&history.get_latest(), keys, vote);
    let proof = SetProof { set, opening, results: vec![root], confirmation: confirmation.clone() };
    assert!(history.append_proof(proof.into()).unwrap());
    confirmation
}

/// The hash of set 2 does not cover set 1, so the key of set 0 can sign another history that leads to it.
#[test]
fn retired_keys_forge_no_set_below_the_trusted_set() {
    let temporary = tempfile::tempdir().unwrap();
    let mut genesis =
        TestNetwork::new_local(1).write_genesis(&NetworkDirectory::new(temporary.path())).unwrap();
    let [retired_keys, current_keys] = [[1; 32], [2; 32]].map(ValidatorKeys::from_seed);
    genesis.validators[0].key = retired_keys.get_public_key();
    let stored = SetHistory::new(Committee::new(&genesis).unwrap().into());
    let build_set = |number: u32, keys: &ValidatorKeys| {
        let start_slot = Slot(4096 * u64::from(number));
        let mut set = ValidatorSet { number, start_slot, ..ValidatorSet::from_genesis(&genesis) };
        set.members[0].info.key = keys.get_public_key();
        set
    };
    let trusted_set = build_set(2, &current_keys);
    let [(forged, _), (genuine, confirmation)] = [&retired_keys, &current_keys].map(|keys| {
        let history = stored.copy_prefix(0);
        append_set(&history, &retired_keys, build_set(1, keys));
        let confirmation = append_set(&history, keys, trusted_set.clone());
        (history, confirmation)
    });
    // The forging peers answer first, but only the other one has a key of the trusted set.
    let histories = [(&retired_keys, forged.clone()), (&retired_keys, forged), (&current_keys, genuine)];
    let select_sets = |histories| {
        select_trusted_sets(trusted_set.compute_hash(), histories, |keys: &&ValidatorKeys, committee| {
            committee.find_validator(&keys.get_public_key())
        })
    };
    assert!(select_sets(&histories[..2]).is_none());
    let sets = select_sets(&histories).unwrap();
    sets.verify_confirmation(&confirmation)
        .expect("the selected sets reject a confirmation of the genuine set 1");
}

#[test]
fn a_majority_of_listed_validators_does_not_replace_the_trusted_set() {
    let (mut forged, mut genuine) = (start_validators(3), start_validators(3));
    forged.confirm_payments(0);
    schedule_change(&genuine.cluster, "change", "--stake 2=7000", &[0, 1, 2]);
    wait_for_set(&mut genuine.cluster, 1);
    let proof = read_set_proofs(&genuine.get_data_path(0)).unwrap().remove(0);
    genuine.cluster.kill_all().unwrap();

    // The two forged validators have 2/3 of the genesis set's stake, and 2/9 of the trusted set's.
    let mut archive = Archive::new();
    std::fs::create_dir(archive.get_path("data")).unwrap();
    write_set_proofs(&archive.get_path("data"), std::slice::from_ref(&proof)).unwrap();
    archive.extra_settings = format!("trusted_set = '{}'\n", proof.set.compute_hash());
    let mut addresses = forged.cluster.list_rpc_addresses();
    addresses[2] = genuine.cluster.get_rpc_address(2);
    archive.start_with_validators(&genuine.cluster, &addresses, &[]);
    let log_path = archive.get_path("log");
    let status = archive.wait_until_status(&genuine, |status| {
        status.confirmed_height > 0
            || std::fs::read_to_string(&log_path)
                .unwrap()
                .contains("at most 1/3 of the stake of set 1 reports")
    });
    assert_eq!(status.confirmed_height, 0, "the archive serves blocks of validators that lack trusted_set");
}
