//! Rollback and finalization, and random histories that must break no invariant.

use std::collections::BTreeSet;

use mesa_auditor::{Auditor, ExecuteError, Table, UnknownBlock};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::instructions::*;
use crate::support::*;

fn draw_instruction(rng: &mut StdRng, wallet: u32, slot: u64, nonces: &[u64; 4]) -> Vec<u8> {
    let (asset, other_wallet) = (rng.random_range(0..3), rng.random_range(0..4));
    let (own, other) = (3 * wallet + asset, 3 * other_wallet + asset);
    let amount = [0, 1, 70, 900, 20_000, u64::MAX][rng.random_range(0..6)];
    let hold_id = nonces[other_wallet as usize].saturating_sub(rng.random_range(0..12));
    let mut draw_quote = || {
        (rng.random_range(0..9), rng.random_range(0..2), 5 * rng.random_range(1..9), rng.random_range(0..9))
    };
    let quotes = [draw_quote(), draw_quote(), draw_quote()];
    match rng.random_range(0..26) {
        0 => encode_transfer(own, other, amount),
        1 => encode_settle(&[(own, other, 5), (other, own, amount)]),
        2 => encode_mint(asset, other, amount),
        3 => encode_burn(asset, own, amount),
        4 => encode_open_wallet(derive_key(9)),
        5 => encode_open_account(rng.random_range(0..6), rng.random_range(0..5)),
        6 => encode_create_asset(other_wallet, 2, "X"),
        7 => encode_create_market(asset, 2, 1, 1),
        8 => encode_deposit(own, amount),
        9 => encode_withdraw(own, amount),
        10 => encode_cancel_order(quotes[0].0),
        11 => encode_replace_quotes(&quotes[..rng.random_range(0..4)]),
        12 => encode_schedule_cancel(slot + rng.random_range(0..3)),
        13..=15 => encode_place_hold(own, other, amount, slot + rng.random_range(0..5)),
        16 | 17 => encode_capture_hold(other, own, hold_id, 1),
        18 | 19 => encode_void_hold(other, own, hold_id),
        20 => encode_set_trade_key(derive_key(8)),
        21 => {
            encode_full_order(quotes[0], IOC, rng.random_range(0..2), Some([3 * wallet + 1, 3 * wallet + 2]))
        }
        _ => encode_full_order(quotes[0], rng.random_range(0..3), rng.random_range(0..2), None),
    }
}

#[test]
fn random_history_with_forks_matches_a_reloaded_snapshot() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut chain = Chain::new();
    let mut ancestors = Vec::new();
    let mut applied_tags = BTreeSet::new();
    for _ in 0..200 {
        let snapshot = chain.write_snapshot();
        let mut nonces = [0, 1, 2, 3].map(|wallet| chain.auditor.get_nonce(wallet).unwrap());
        let mut drafts = Vec::new();
        for _ in 0..rng.random_range(0..60) {
            let wallet = rng.random_range(0..4);
            let mut draft =
                chain.draft_transaction(wallet, draw_instruction(&mut rng, wallet, chain.slot, &nonces));
            draft
                .signers
                .extend((0..4).filter(|_| rng.random_bool(0.2)).map(|cosigner| (cosigner, cosigner)));
            draft.nonce = nonces[wallet as usize];
            nonces[wallet as usize] += 1;
            drafts.push(draft);
        }
        let block =
            chain.check_entries(&drafts.iter().map(|draft| chain.sign_draft(draft)).collect::<Vec<_>>());
        let expected = Auditor::load_snapshot(&snapshot[..]).unwrap().execute_block(&block).unwrap();
        ancestors.push((chain.auditor.get_head().block_id, snapshot));
        let receipts = chain.run_block(&block);
        assert_eq!(chain.auditor.get_head().compute_result_hash(), expected.result_hash);
        applied_tags.extend(
            drafts.iter().zip(receipts).filter(|pair| pair.1.code == 0).map(|pair| pair.0.instruction[0]),
        );
        if rng.random_bool(0.15) {
            let position = ancestors.len().saturating_sub(rng.random_range(1..5));
            let (block_id, snapshot) = ancestors.split_off(position).remove(0);
            chain.auditor.rollback_to(&block_id).unwrap();
            assert!(chain.write_snapshot() == snapshot);
        }
    }
    assert_eq!(applied_tags, (1..=17).chain([19]).collect());
}

#[test]
fn finalized_blocks_cannot_be_rolled_back() {
    let mut chain = Chain::new();
    let stale_block = chain.check_entries(&[]);
    let ids = [(); 3].map(|()| {
        chain.apply_instruction(1, encode_transfer(4, 7, 1));
        chain.auditor.get_head().block_id
    });
    let auditor = &mut chain.auditor;
    assert!(matches!(auditor.execute_block(&stale_block), Err(ExecuteError::WrongParent { .. })));
    auditor.finalize_block(&ids[1]).unwrap();
    auditor.finalize_block(&ids[1]).unwrap();
    assert_eq!(auditor.rollback_to(&ids[0]), Err(UnknownBlock(ids[0])));
    auditor.rollback_to(&ids[1]).unwrap();
    assert_eq!(auditor.finalize_block(&ids[2]), Err(UnknownBlock(ids[2])));
    assert_eq!(auditor.get_balance(4), Some(INITIAL_BALANCE - 2));
}

#[test]
fn last_changes_carry_prior_values() {
    let mut chain = Chain::new();
    let prior_record = chain.auditor.get_record(Table::Accounts, 4);
    chain.apply_instruction(1, encode_deposit(4, 1));
    let changes = chain.auditor.list_last_changes();
    let locations: Vec<_> = changes.iter().map(|change| (change.table, change.index)).collect();
    let accounts = [0, 3, 4].map(|index| (Table::Accounts, index));
    assert_eq!(locations, [&[(Table::Wallets, 1)], &accounts[..], &[(Table::Seats(0), 0)]].concat());
    assert_eq!((&changes[3].before, &changes[4].before), (&prior_record, &None));
    assert_eq!(changes[3].after, chain.auditor.get_record(Table::Accounts, 4).unwrap());
}

#[cfg(feature = "fault-injection")]
#[test]
fn injected_faults_are_caught_or_change_the_result() {
    use mesa_auditor::Fault;
    for (fault, from, invariant) in [
        (Fault::TransferCreatesValue, 4, Some(1)),
        (Fault::SkipOwnerCheck, 10, Some(5)),
        (Fault::WrongFee, 4, None),
    ] {
        let mut chain = Chain::new();
        let block = chain
            .check_entries(&[chain.sign_draft(&chain.draft_transaction(1, encode_transfer(from, 7, 5)))]);
        let expected = Chain::new().auditor.execute_block(&block).unwrap();
        chain.auditor.set_fault(Some(fault));
        match chain.auditor.execute_block(&block) {
            Err(ExecuteError::Violation(violation)) => assert_eq!(Some(violation.invariant), invariant),
            result => {
                assert!(invariant.is_none() && result.unwrap().result_hash != expected.result_hash);
                chain.auditor.rollback_to(&block.header.parent_id).unwrap();
            }
        }
        chain.auditor.set_fault(None);
        assert_eq!(chain.auditor.execute_block(&block).unwrap(), expected);
    }
}

#[cfg(feature = "fault-injection")]
#[test]
fn overlapping_blocks_deliver_their_results_and_violations_in_order() {
    let (mut chain, mut auditor) = (Chain::new(), Chain::new().auditor);
    // Each block is large enough for the hashing threads. Its last transfer lacks the payer's signature.
    let blocks = Vec::from_iter((0..4).map(|height| {
        let entries = Vec::from_iter((0..600).map(|index| {
            let instruction = encode_transfer(if index == 599 { 10 } else { 4 }, 7, 1);
            let draft = Draft { nonce: 600 * height + index, ..chain.draft_transaction(1, instruction) };
            [draft.encode_body(), encode![derive_key(1), ZERO, ZERO]].concat()
        }));
        let (header, payload) = build_block(&chain.auditor.get_head(), 10 + height, &entries);
        let block = auditor.get_checker().check_block_with_verdicts(&header, &payload, &[true; 600]).unwrap();
        (chain.auditor.execute_block(&block).unwrap(), block)
    }));
    for faulty_index in [Some(2), None] {
        let (sender, results) = std::sync::mpsc::channel();
        for (index, (_, block)) in blocks.iter().enumerate() {
            auditor.set_fault((Some(index) == faulty_index).then_some(mesa_auditor::Fault::SkipOwnerCheck));
            let sender = sender.clone();
            auditor.start_block(block).unwrap().deliver_result(move |result| sender.send(result).unwrap());
        }
        auditor.rollback_to(&blocks[0].1.header.parent_id).unwrap();
        for (expected, _) in &blocks[..faulty_index.unwrap_or(blocks.len())] {
            assert!(results.try_recv().unwrap().as_ref() == Ok(expected));
        }
        let invariant = results.try_recv().ok().map(|result| result.unwrap_err().invariant);
        assert_eq!(invariant, faulty_index.map(|_| 5));
    }
}
