//! Peers that have the keys of a retired set, and so can confirm other results for its genuine blocks.

use std::ops::Range;

use mesa_types::validator_set::{Member, wrap_assets_root};

use super::abandoned_chains::{build_history, connect_peers};
use super::*;

/// Returns the sets of `chain` with a successor that starts above its blocks, in which id 1 has no stake.
fn build_changed_sets(chain: &Chain) -> SetHistory {
    let mut set = ValidatorSet { number: 1, start_slot: Slot(100_000), ..chain.committee.get_set().clone() };
    let info =
        ValidatorKeys::new(SigningKey::from_seed([2; 32])).to_validator_info(0, SignatureScheme::Ed25519);
    set.members.push(Member { info, ..set.members[0].clone() });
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
fn backfill_history(histories: Vec<Chain>, has_headers: bool) -> Vec<Range<u64>> {
    let (chain, (mut fetcher, peers)) =
        (Arc::new(Chain::with_height(300)), connect_peers(histories, has_headers));
    let target = MissingHeights(Mutex::new(vec![Range { start: 2, end: 300 }]), chain.clone());
    let (mut backfill, sets) = (Backfill::new(ValidatorId(9), None), build_changed_sets(&chain));
    for _ in 0..12 {
        backfill.run_step(&target, &mut fetcher, &sets, &peers).unwrap();
    }
    target.list_heights()
}

#[test]
fn a_backfill_stores_no_result_that_only_retired_keys_have_confirmed() {
    let histories = vec![build_forged_chain(300), Chain::with_height(0)];
    assert_eq!(backfill_history(histories, true), [Range { start: 2, end: 300 }]);
    for has_headers in [true, false] {
        let histories = vec![build_forged_chain(300), Chain::with_height(300), build_forged_chain(300)];
        assert_eq!(backfill_history(histories, has_headers), []);
    }
}

#[test]
fn a_damaged_result_stops_no_backfill_of_earlier_blocks_although_a_removed_validator_sends_no_denial() {
    let histories = vec![build_history(300, u64::MAX, 299..300), Chain::with_height(0)];
    assert_eq!(backfill_history(histories, true), [Range { start: 299, end: 300 }]);
}

#[test]
#[should_panic(expected = "forged results were accepted")]
fn known_issue_retired_keys_forge_history_below_a_block_that_no_holder_has() {
    backfill_history(vec![build_history(300, u64::MAX, 0..300), build_forged_chain(200)], true);
}
