//! Block validity, rejections, fees, declarations and cost.

use mesa_auditor::{BlockError, Hash};

use crate::support::instructions::*;
use crate::support::*;

fn list_codes(receipts: &[Receipt]) -> Vec<u16> {
    receipts.iter().map(|receipt| receipt.code).collect()
}

#[test]
fn invalid_blocks_are_refused() {
    let auditor = Chain::new().auditor;
    let find_error = |header: &[u8], payload: &[u8]| auditor.get_checker().check_block(header, payload).err();
    let find_payload_error = |payload: &[u8]| {
        find_error(&encode![1u8, 4u64, 1u64, ZERO, ZERO, 0u64, hash_bytes(payload)], payload)
    };
    let (header, _) = build_block(&auditor.get_head(), 4, &[]);
    assert_eq!(find_error(&header[..120], &[]), Some(BlockError::HeaderLength(120)));
    assert_eq!(find_error(&[&header[..], &[0]].concat(), &[]), Some(BlockError::HeaderLength(122)));
    assert_eq!(find_error(&[&[8], &header[1..]].concat(), &[]), Some(BlockError::Version(8)));
    assert!(matches!(find_error(&header, &[0, 0]), Some(BlockError::PayloadHash { .. })));
    assert_eq!(find_payload_error(&[0, 0, 2, 0, 9]), Some(BlockError::TruncatedEntry(1)));
    assert_eq!(find_payload_error(&vec![0; 2 * 32_768]), None);
    assert_eq!(find_payload_error(&vec![0; 2 * 32_769]), Some(BlockError::TooManyEntries));
    assert_eq!(find_payload_error(&vec![0; 4_194_305]), Some(BlockError::PayloadLength(4_194_305)));
}

#[test]
fn malformed_entries_are_rejected() {
    let mut chain = Chain::new();
    let draft = chain.draft_transaction(1, encode_transfer(4, 7, 1));
    let valid = chain.sign_draft(&draft);
    let mut entries: Vec<Vec<u8>> = (0..valid.len()).map(|length| valid[..length].to_vec()).collect();
    entries.extend([[&valid[..], &[0]].concat(), [&[2], &valid[1..]].concat()]);
    let instructions = [
        vec![20],
        encode![1u8, 4u32, 7u32, 1u64, 36u8, [0u8; 36]],
        encode_settle(&[(4, 7, 1); 65]),
        encode_replace_quotes(&[(1, BUY, 5, 1); 33]),
        encode_order((1, 2, 5, 1), GTC),
        encode_order((1, BUY, 5, 1), 3),
        encode_full_order((1, BUY, 5, 1), GTC, 2, None),
    ];
    let drafts = instructions.map(|instruction| Draft { instruction, ..draft.clone() }).into_iter().chain([
        Draft { signers: vec![(1, 1); 33], ..draft.clone() },
        Draft { writes: vec![(6, 0)], ..draft.clone() },
        Draft { reads: vec![(4, 1)], ..draft.clone() },
    ]);
    entries.extend(drafts.map(|draft| chain.sign_draft(&draft)));
    assert_eq!(list_codes(&chain.run_entries(&entries)), vec![2; entries.len()]);
    let reference = encode![1u8, 4u32, 7u32, 1u64, 35u8, [0u8; 35]];
    assert_eq!(chain.run_adjusted(1, reference, |draft| draft.signers = vec![(1, 1); 32]).code, 0);
}

#[test]
fn rejections_have_no_effect_and_follow_the_stated_order() {
    let mut chain = Chain::new();
    let state_hash = chain.auditor.get_head().state_hash;
    let signers = vec![(1, 2), (9, 9)];
    let mut draft =
        Draft { signers, nonce: 1, expiry_slot: 9, fee: 0, ..chain.draft_transaction(1, encode_noop()) };
    let mut entries = vec![draft.sign_transaction(&ZERO), chain.sign_draft(&draft)];
    let corrections: [fn(&mut Draft); 5] = [
        |draft| draft.expiry_slot = 10,
        |draft| draft.fee = 1,
        |draft| draft.signers[1] = (2, 2),
        |draft| draft.signers = vec![(1, 1), (2, 3)],
        |draft| draft.signers[1] = (2, 2),
    ];
    for correct in corrections {
        correct(&mut draft);
        entries.push(chain.sign_draft(&draft));
    }
    assert_eq!(list_codes(&chain.run_entries(&entries)), [3, 4, 5, 6, 7, 7, 8]);
    assert_eq!(chain.auditor.get_head().state_hash, state_hash);
}

#[test]
fn receipts_carry_the_transaction_and_block_ids() {
    let mut chain = Chain::new();
    let draft = Draft { fee: 9, ..chain.draft_transaction(1, encode_noop()) };
    let (head, entry) = (chain.auditor.get_head(), chain.sign_draft(&draft));
    let (header, payload) = build_block(&head, 4, &[entry.clone(), entry, vec![]]);
    let hash_keyed = |bytes: &[u8]| Hash::from(blake3::keyed_hash(&head.chain_id, bytes));
    let (id, block_id) = (hash_keyed(&draft.encode_body()), hash_keyed(&[&[0xB1], &header[..]].concat()));
    let block = chain.auditor.get_checker().check_block(&header, &payload).unwrap();
    let expected = [
        encode![id, 0u16, 0u16, 1u32, 0u8, 3u32, 9u64, INITIAL_BALANCE - 9],
        encode![id, 8u16, 0u16, 0u32],
        encode![ZERO, 2u16, 0u16, 0u32],
        encode![block_id, 0u16, 0u16, 1u32, 2u8, 0u32, 9u64, INITIAL_BALANCE + 9],
    ];
    assert_eq!(chain.auditor.execute_block(&block).unwrap().receipt_bytes, expected.concat());
}

#[test]
fn fee_failures_consume_the_nonce() {
    let mut chain = Chain::new();
    for fee_account in [99, 6, 4] {
        let receipt = chain.run_adjusted(1, encode_noop(), |draft| draft.fee_account = fee_account);
        assert_eq!((receipt.code, receipt.event_count), (100, 0));
    }
    chain.apply_instruction(1, encode_place_hold(3, 6, 500, 99));
    let receipt = chain.run_adjusted(1, encode_noop(), |draft| draft.fee = u64::MAX);
    assert_eq!((receipt.code, receipt.events), (101, encode![0u8, 3u32, INITIAL_BALANCE - 501, 500u64]));
    let receipt = chain.run_instruction(1, encode_noop());
    assert_eq!((receipt.code, receipt.event_count, chain.auditor.get_nonce(1)), (101, 0, Some(6)));
}

#[test]
fn each_required_resource_must_be_declared() {
    let mut chain = Chain::new();
    let cases = [
        (encode_transfer(4, 7, 1), vec![(1, 4), (1, 7)], vec![]),
        (encode_transfer(3, 6, 1), vec![(1, 6)], vec![]),
        (encode_settle(&[(4, 7, 1), (5, 8, 1)]), vec![(1, 4), (1, 7), (1, 5), (1, 8)], vec![]),
        (encode_mint(1, 4, 1), vec![(2, 1), (1, 4)], vec![]),
        (encode_burn(1, 4, 1), vec![(2, 1), (1, 4)], vec![]),
        (encode_open_wallet(derive_key(4)), vec![(5, 0)], vec![]),
        (encode_open_account(2, 1), vec![(5, 0), (0, 2)], vec![(2, 1)]),
        (encode_open_account(1, 1), vec![(5, 0)], vec![(2, 1)]),
        (encode_create_asset(0, 0, "A"), vec![(5, 0)], vec![]),
        (encode_create_market(0, 1, 1, 1), vec![(5, 0)], vec![]),
        (encode_deposit(4, 1), vec![(3, 0), (1, 4)], vec![]),
        (encode_withdraw(4, 1), vec![(3, 0), (1, 4)], vec![]),
        (encode_full_order((1, BUY, 5, 1), IOC, 0, Some([4, 5])), vec![(3, 0), (1, 4), (1, 5)], vec![]),
        (encode_cancel_order(1), vec![(3, 0)], vec![]),
        (encode_replace_quotes(&[]), vec![(3, 0)], vec![]),
        (encode_schedule_cancel(0), vec![(3, 0)], vec![]),
        (encode_place_hold(4, 7, 1, 999), vec![(4, 0), (1, 4)], vec![(1, 7)]),
        (encode_capture_hold(4, 7, 0, 1), vec![(4, 0), (1, 4), (1, 7)], vec![]),
        (encode_void_hold(4, 7, 0), vec![(4, 0), (1, 4)], vec![(1, 7)]),
    ];
    for (instruction, writes, reads) in cases {
        let mut is_undeclared = |writes: Vec<(u8, u32)>, reads: Vec<(u8, u32)>| {
            chain
                .run_adjusted(1, instruction.clone(), |draft| (draft.writes, draft.reads) = (writes, reads))
                .code
                == 102
        };
        assert!(!is_undeclared(writes.clone(), reads.clone()), "{instruction:?}");
        assert_eq!(is_undeclared(writes.clone(), Vec::new()), !reads.is_empty(), "{instruction:?}");
        for index in 0..writes.len() {
            let (mut writes, mut reads) = (writes.clone(), reads.clone());
            reads.push(writes.remove(index));
            assert!(is_undeclared(writes, reads), "write {index} of {instruction:?}");
        }
    }
}

#[test]
fn trade_key_signs_only_trades_at_the_minimum_fee() {
    let mut chain = Chain::new();
    chain.apply_instruction(1, encode_set_trade_key(derive_key(50)));
    let use_trade_key = |draft: &mut Draft| draft.signers[0].1 = 50;
    let cases = [
        (encode_noop(), 0),
        (encode_order((1, BUY, 5, 1), GTC), 116),
        (encode_cancel_order(1), 119),
        (encode_replace_quotes(&[]), 116),
        (encode_schedule_cancel(1), 116),
        (encode_full_order((1, BUY, 5, 1), IOC, 0, Some([4, 5])), 7),
        (encode_transfer(4, 7, 1), 7),
        (encode_withdraw(4, 1), 7),
        (encode_set_trade_key(ZERO), 7),
    ];
    for (instruction, code) in cases {
        assert_eq!(chain.run_adjusted(1, instruction, use_trade_key).code, code);
    }
    assert_eq!(
        chain.run_adjusted(1, encode_noop(), |draft| (draft.signers[0].1, draft.fee) = (50, 2)).code,
        7
    );
    assert_eq!(chain.run_adjusted(2, encode_noop(), |draft| draft.signers.push((1, 50))).code, 7);

    assert_eq!(
        chain.run_adjusted(1, encode_rotate_key(derive_key(51)), |draft| draft.signers.push((1, 1))).code,
        0
    );
    for (seed, code) in [(1, 7), (50, 7), (51, 0)] {
        assert_eq!(chain.run_adjusted(1, encode_noop(), |draft| draft.signers[0].1 = seed).code, code);
    }
}

#[test]
fn entries_after_the_cost_limit_are_rejected() {
    let chain = Chain::new();
    let draft = chain.draft_transaction(1, encode_open_account(1, 0));
    let entries =
        [vec![0; 10], chain.sign_draft(&Draft { signers: vec![(1, 1), (2, 2)], ..draft }), vec![], vec![]];
    let cost = (10 + 100) + (entries[1].len() as u64 + 2 * 100 + 2000 + 25);
    for (limit, codes) in
        [(0, [1, 1, 1, 1]), (110, [2, 1, 1, 1]), (cost, [2, 120, 1, 1]), (cost + 1, [2, 120, 2, 1])]
    {
        assert_eq!(list_codes(&Chain::with_cost_limit(limit).run_entries(&entries)), codes);
    }
}

#[test]
fn crossing_replacement_costs_its_resting_orders() {
    let draft = Chain::new().draft_transaction(1, encode_replace_quotes(&[(1, SELL, 5, 1), (2, BUY, 5, 1)]));
    let entry = Chain::new().sign_draft(&Draft { nonce: 3, ..draft });
    let cost = entry.len() as u64 + 100 + 25 + 3 * 25;
    for (limit, codes) in [(cost, [118, 1]), (cost + 1, [118, 2])] {
        let mut chain = Chain::with_cost_limit(limit);
        chain.apply_instruction(1, encode_deposit(4, 100));
        chain.apply_instruction(1, encode_deposit(5, 100));
        chain.apply_instruction(1, encode_replace_quotes(&[(1, BUY, 5, 1), (2, BUY, 5, 1), (3, BUY, 5, 1)]));
        assert_eq!(list_codes(&chain.run_entries(&[entry.clone(), vec![]])), codes);
    }
}
