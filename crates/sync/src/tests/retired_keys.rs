//! Peers that have the keys of a retired set, and so can confirm other results for its genuine blocks.

use mesa_types::validator_set::wrap_assets_root;

use super::*;

/// Returns the sets of `chain` with a successor that starts above its blocks, in which the ids have `stakes`.
pub(super) fn build_changed_sets(chain: &Chain, stakes: &[u64]) -> SetHistory {
    let set = ValidatorSet { number: 1, ..chain.build_committee(stakes, Slot(100_000)).get_set().clone() };
    let mut opening = SetOpening::default();
    opening.commitment.assets.root =
        wrap_assets_root(&opening.assets_root, &opening.approvals_hash, &set.compute_hash());
    let mut summary = chain.blocks[0].summary;
    summary.result.state_hash = opening.commitment.compute_hash();
    let (results, confirmation) = (vec![summary.result], chain.confirm_block(&summary));
    let sets = chain.build_sets();
    sets.append_proof(Arc::new(SetProof { set, opening, results, confirmation })).unwrap();
    sets
}

/// Builds the blocks of [`Chain::with_height`] with other receipts from height 5 on.
fn build_forged_chain(last_height: u64) -> Chain {
    let mut chain = Chain::with_height(last_height);
    let mut parent_result_hash = chain.blocks[3].summary.result.compute_hash();
    for BatchBlock { summary, receipts, .. } in &mut chain.blocks[4..] {
        let mut forged = ReceiptList::default();
        forged.push(TransactionId([7; 32]), Code::Applied, 0, &[]);
        let receipts_hash = mesa_ledger::compute_receipts_hash(&forged);
        summary.result = BlockResult { parent_result_hash, receipts_hash, ..summary.result };
        (*receipts, parent_result_hash) = (forged.as_bytes().to_vec(), summary.result.compute_hash());
    }
    chain
}

/// Backfills the heights 2 to 299, and returns those that remain. The target asserts each block's result.
fn backfill_history(histories: &[Chain]) -> Vec<(u64, u64)> {
    let target = PartialHistory::new(300, Some(2..300));
    backfill_from(&target, histories, &build_changed_sets(&target.chain, &[1, 0]), &[])
}

#[test]
fn a_backfill_stores_no_result_that_only_retired_keys_have_confirmed() {
    assert_eq!(backfill_history(&[build_forged_chain(300), Chain::with_height(0)]), [(2, 299)]);
    assert_eq!(
        backfill_history(&[build_forged_chain(300), Chain::with_height(300), build_forged_chain(300)]),
        []
    );
}

#[test]
fn retired_keys_forge_no_history_below_a_block_that_no_holder_has() {
    assert_eq!(
        backfill_history(&[Chain::with_gap(300, u64::MAX, 0..300), build_forged_chain(200)]),
        [(2, 299)]
    );
}

#[test]
fn consensus_receives_a_block_of_a_retired_set_only_if_over_a_third_of_the_current_stake_has_it() {
    let histories = [Chain::with_fork(3_000, 5), Chain::with_height(2_345), Chain::with_height(3_000)];
    let sets = build_changed_sets(&histories[1], &[1; 4]);
    let (committee, chain_id) = (sets.get_latest(), sets.get_latest().get_chain_id());
    let filter = ReplayFilter::new(&sets, Some(committee.get_set().compute_hash()));
    let count_admitted = |chain: &Chain, progress| {
        let build_block =
            |block: &BatchBlock| Block::new(&chain_id, block.summary.header, Default::default()).unwrap();
        chain.blocks.iter().filter(|block| filter.admit_block(&build_block(block), || progress)).count()
    };
    assert_eq!(count_admitted(&histories[2], (0, Slot(0))), 0);
    let list_members = || Members::new(committee.clone(), OWN_ID, &[]);
    Peers::with_histories(&histories)
        .run_task(async |fetcher| filter.fetch_ids(fetcher, list_members, 0).await);
    assert_eq!(count_admitted(&histories[2], (0, Slot(0))), 2_345);
    assert_eq!(count_admitted(&histories[0], (0, Slot(0))), 4);
    assert_eq!(count_admitted(&histories[0], (1, committee.get_set().start_slot)), 4);
    assert_eq!(count_admitted(&histories[2], (1, Slot(0))), 3_000, "a scheduled set delays no new block");
}

#[test]
fn consensus_receives_an_unreported_block_of_a_retired_set_only_if_it_precedes_a_certified_one() {
    let (genuine, forged) = (Chain::with_height(20), Chain::with_fork(20, 5));
    let histories = [10; 3].map(Chain::with_height);
    let sets = build_changed_sets(&genuine, &[1; 4]);
    let (committee, chain_id) = (sets.get_latest(), sets.get_latest().get_chain_id());
    let (filter, start_slot) =
        (ReplayFilter::new(&sets, Some(committee.get_set().compute_hash())), committee.get_set().start_slot);
    let build_block =
        |block: &BatchBlock| Block::new(&chain_id, block.summary.header, Default::default()).unwrap();
    let [genuine, forged] =
        [genuine, forged].map(|chain| Vec::from_iter(chain.blocks.iter().map(build_block)));
    let count_admitted = |blocks: &[Block]| {
        blocks.iter().filter(|block| filter.admit_block(block, || (1, start_slot))).count()
    };
    let [faulty_peer, correct_peer] = [1, 2].map(mesa_types::ValidatorId);
    let resume_search = |certified_slot| {
        count_admitted(&genuine);
        let list_members = || Members::new(committee.clone(), OWN_ID, &[]);
        Peers::with_histories(&histories)
            .run_task(async |fetcher| filter.fetch_ids(fetcher, list_members, 0).await);
        filter.resume_search(faulty_peer, certified_slot, genuine[19].get_id())
    };
    assert_eq!(resume_search(start_slot), None, "the members have reported blocks");
    assert_eq!(resume_search(Slot(start_slot.0 - 1)), None, "a retired set has signed the certificate");
    let certified_id = genuine[19].get_id();
    assert_eq!(resume_search(start_slot), Some(certified_id));
    assert_eq!(filter.resume_search(faulty_peer, start_slot, certified_id), None, "it has had its attempt");
    let mut missing_id = filter.resume_search(correct_peer, start_slot, certified_id);
    for index in (10..20).rev() {
        assert_eq!(missing_id, Some(genuine[index].get_id()));
        assert_eq!(filter.record_ancestor(&forged[index]), None);
        missing_id = filter.record_ancestor(&genuine[index]);
    }
    assert_eq!((missing_id, count_admitted(&genuine), count_admitted(&forged)), (None, 20, 4));
}
