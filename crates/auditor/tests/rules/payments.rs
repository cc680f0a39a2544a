//! Transfers, issuance, holds and the registry.

use mesa_auditor::Table;

use crate::support::instructions::*;
use crate::support::*;

#[test]
fn transfer_checks_its_route() {
    let mut chain = Chain::new();
    chain.assert_failures(
        1,
        [
            (encode_transfer(4, 15, 0), 103),
            (encode_transfer(4, 15, 1), 105),
            (encode_transfer(7, 5, 1), 108),
            (encode_transfer(7, 4, u64::MAX), 109),
            (encode_transfer(4, 7, INITIAL_BALANCE + 1), 110),
        ],
    );
    let expected = encode![1u8, 4u32, 5u64, INITIAL_BALANCE - 5, 2u8, 4u32, 5u64, INITIAL_BALANCE];
    assert_eq!(chain.apply_instruction(1, encode_transfer(4, 4, 5)), expected);
    chain.apply_instruction(1, encode_transfer(4, 7, INITIAL_BALANCE));
    assert_eq!([4, 7].map(|id| chain.auditor.get_balance(id)), [Some(0), Some(2 * INITIAL_BALANCE)]);
}

#[test]
fn settlement_is_ordered_and_atomic() {
    let mut chain = Chain::new();
    chain.assert_failures(1, [(encode_settle(&[]), 103)]);
    let settlement = encode_settle(&[(4, 7, 10), (7, 10, INITIAL_BALANCE + 10)]);
    let receipt = chain.run_instruction(1, settlement.clone());
    assert_eq!((receipt.code, receipt.index, receipt.event_count), (109, 1, 1));
    assert_eq!(chain.auditor.get_balance(4), Some(INITIAL_BALANCE));
    let receipt = chain.run_adjusted(1, settlement, |draft| draft.signers.push((2, 2)));
    assert_eq!((receipt.code, receipt.index, receipt.event_count), (0, 0, 5));
    assert_eq!((chain.auditor.get_balance(7), chain.auditor.get_nonce(2)), (Some(0), Some(0)));
}

#[test]
fn only_the_issuer_mints_and_burns() {
    let mut chain = Chain::new();
    let headroom = u64::MAX - 4 * INITIAL_BALANCE;
    chain.assert_failures(1, [(encode_mint(1, 4, 1), 109), (encode_burn(1, 4, 1), 109)]);
    chain.assert_failures(
        0,
        [
            (encode_mint(3, 15, 0), 103),
            (encode_mint(3, 15, 1), 106),
            (encode_mint(1, 15, 1), 105),
            (encode_mint(1, 5, 1), 108),
            (encode_mint(1, 4, headroom + 1), 111),
            (encode_burn(1, 4, 1), 109),
            (encode_burn(1, 1, INITIAL_BALANCE + 1), 110),
        ],
    );
    assert_eq!(
        chain.apply_instruction(0, encode_mint(1, 4, headroom)),
        encode![2u8, 4u32, headroom, INITIAL_BALANCE + headroom]
    );
    assert_eq!(
        chain.apply_instruction(0, encode_burn(1, 1, 3)),
        encode![1u8, 1u32, 3u64, INITIAL_BALANCE - 3]
    );
    assert_eq!(chain.auditor.get_record(Table::Assets, 1).unwrap()[8..16], encode![u64::MAX - 3]);
}

#[test]
fn payee_captures_or_voids_a_hold() {
    let mut chain = Chain::new();
    let expected = encode![10u8, 4u32, 7u32, 0u64, 100u64, 999u64];
    assert_eq!(chain.apply_instruction(1, encode_place_hold(4, 7, 100, 999)), expected);
    chain.apply_instruction(1, encode_place_hold(4, 7, 50, 999));
    assert_eq!(
        chain.run_adjusted(1, encode_place_hold(7, 4, 1, 999), |draft| draft.signers.push((2, 2))).code,
        109
    );
    chain.assert_failures(
        1,
        [
            (encode_place_hold(4, 7, 1, 9), 122),
            (encode_transfer(4, 7, INITIAL_BALANCE - 149), 110),
            (encode_capture_hold(4, 7, 0, 1), 109),
            (encode_void_hold(4, 7, 0), 109),
        ],
    );
    chain.assert_failures(
        2,
        [
            (encode_void_hold(4, 10, 0), 121),
            (encode_capture_hold(4, 7, 0, 0), 103),
            (encode_capture_hold(4, 7, 0, 101), 103),
        ],
    );
    let expected = [
        encode![11u8, 4u32, 7u32, 0u64, 100u64, 0u8],
        encode![1u8, 4u32, 60u64, INITIAL_BALANCE - 60, 2u8, 7u32, 60u64, INITIAL_BALANCE + 60],
    ];
    assert_eq!(chain.apply_instruction(2, encode_capture_hold(4, 7, 0, 60)), expected.concat());
    assert_eq!(
        chain.apply_instruction(2, encode_void_hold(4, 7, 1)),
        encode![11u8, 4u32, 7u32, 1u64, 50u64, 1u8]
    );
    chain.apply_instruction(3, encode_place_hold(10, 7, 5, 999));
    assert_eq!(chain.auditor.get_record(Table::Holds, 0).unwrap(), encode![10u32, 7u32, 0u64, 5u64, 999u64]);
    assert_eq!(chain.auditor.get_record(Table::Holds, 1).unwrap(), ZERO);
}

#[test]
fn at_most_4096_holds_expire_per_block_earliest_first() {
    let mut chain = Chain::new();
    chain.run_instructions(
        1,
        (0..4098).map(|index| encode_place_hold(4, 1, 1, if index == 0 { 21 } else { 20 })),
    );
    chain.slot = 19;
    chain.run_entries(&[]);
    assert_eq!(chain.block_receipt.as_ref().unwrap().event_count, 0);
    chain.slot = 21;
    chain.run_entries(&[]);
    assert_eq!(chain.block_receipt.as_ref().unwrap().event_count, 4096);
    chain.assert_failures(0, [(encode_capture_hold(4, 1, 0, 1), 122)]);
    let expected = [4097u64, 0].map(|hold_id| encode![11u8, 4u32, 1u32, hold_id, 1u64, 2u8]).concat();
    assert_eq!(chain.block_receipt.unwrap().events[21..], expected);
}

#[test]
fn registry_appends_records() {
    let mut chain = Chain::new();
    chain.assert_failures(
        1,
        [(encode_create_asset(1, 2, "EUR"), 109), (encode_create_market(0, 1, 1, 1), 109)],
    );
    chain.assert_failures(0, ["", "eur", "A\0B"].map(|symbol| (encode_create_asset(1, 2, symbol), 114)));
    chain.assert_failures(
        0,
        [
            (encode_open_account(4, 3), 104),
            (encode_open_account(1, 3), 106),
            (encode_open_account(1, 0), 120),
            (encode_create_asset(4, 19, "EUR"), 104),
            (encode_create_asset(1, 19, "EUR"), 114),
            (encode_create_market(3, 3, 1, 1), 106),
            (encode_create_market(1, 1, 1, 1), 114),
            (encode_create_market(0, 1, 0, 1), 114),
            (encode_create_market(0, 1, 1, 0), 114),
        ],
    );
    assert_eq!(
        chain.apply_instruction(0, encode_create_asset(1, 18, "ABCDEFGHIJKLMN09")),
        encode![5u8, 3u32]
    );
    assert_eq!(chain.apply_instruction(0, encode_create_market(3, 0, 1, 1)), encode![6u8, 1u32]);
    assert_eq!(
        chain.apply_instruction(1, encode_open_wallet(derive_key(4))),
        encode![3u8, 4u32, 4u8, 12u32, 4u32, 0u32]
    );
    assert_eq!(chain.apply_instruction(1, encode_open_account(4, 3)), encode![4u8, 13u32, 4u32, 3u32]);
    assert_eq!(
        chain.auditor.get_record(Table::Wallets, 4).unwrap(),
        encode![derive_key(4), ZERO, 0u64, 13u32, 0u32]
    );
    assert_eq!(
        chain.auditor.get_record(Table::Accounts, 13).unwrap(),
        encode![4u32, 3u32, 0u64, 0u64, 12u32, 1u32]
    );
}

#[test]
fn assets_and_markets_are_limited_to_1024() {
    let mut chain = Chain::new();
    for (instruction, free_count) in
        [(encode_create_asset(0, 0, "A"), 1021), (encode_create_market(0, 1, 1, 1), 1023)]
    {
        let draft = chain.draft_transaction(0, instruction);
        let sign_draft = |offset| chain.sign_draft(&Draft { nonce: draft.nonce + offset, ..draft.clone() });
        let entries: Vec<_> = (0..=free_count).map(sign_draft).collect();
        let receipts = chain.run_entries(&entries);
        assert_eq!([receipts[free_count as usize - 1].code, receipts[free_count as usize].code], [0, 112]);
    }
}

#[test]
fn weak_keys_are_never_registered() {
    let mut chain = Chain::new();
    for coordinate in [
        "0000000000000000000000000000000000000000000000000000000000000000",
        "0100000000000000000000000000000000000000000000000000000000000000",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    ] {
        for sign_bit in [0, 0x80] {
            let mut key: [u8; 32] = hex::FromHex::from_hex(coordinate).unwrap();
            key[31] |= sign_bit;
            let trade_key_code = if key == ZERO { 0 } else { 113 };
            chain.assert_failures(
                1,
                [
                    (encode_open_wallet(key), 113),
                    (encode_rotate_key(key), 113),
                    (encode_set_trade_key(key), trade_key_code),
                ],
            );
        }
    }
}
