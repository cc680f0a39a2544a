//! Acceptance. Wallet 2, which owns account 7, requires it.

use mesa_auditor::{Auditor, Table};

use crate::support::instructions::*;
use crate::support::version_7::*;
use crate::support::*;

const DEADLINE_MS: u64 = START_TIME_MS + 1000;
const HOLD_ID: u64 = 1 << 51;

fn create_chain(guardians: &[u32]) -> Chain {
    let mut chain = Chain::with_version_7();
    chain.apply_instruction(2, encode_set_guardians(guardians, guardians.len() as u8, false));
    assert_eq!(chain.apply_instruction(2, encode_set_acceptance(true)), encode![26u8, 2u32, true]);
    chain.auditor = Auditor::load_snapshot(&chain.write_snapshot()[..]).unwrap();
    chain
}

/// Wallet 1 asks wallet 2 to accept 9. Returns the terms hash.
fn request_acceptance(chain: &mut Chain) -> ShortHash {
    chain.reserve_pages(1, 1);
    let (receipt, terms_hash) = (
        chain.run_with_ids(1, encode_request(4, 7, 9, DEADLINE_MS), LOG_START, &[1]),
        hash_terms(&encode_request(4, 7, 9, 0)),
    );
    let expected =
        encode![22u8, 4u32, 7u32, HOLD_ID, 9u64, DEADLINE_MS, 24u8, 4u32, 7u32, HOLD_ID, terms_hash, 28u8];
    assert!(receipt.events.starts_with(&expected), "{receipt:?}");
    assert_eq!(chain.auditor.get_record(Table::HoldTerms, 0).unwrap(), encode![1u32, terms_hash, 0u64]);
    assert_eq!(chain.auditor.find_hold(4, 7, HOLD_ID).unwrap().1, Some(terms_hash));
    terms_hash
}

#[test]
fn credit_needs_the_guardians_or_else_the_wallet() {
    for (guardians, accepting_wallet, other_wallet) in [(&[][..], 2, 3), (&[3], 3, 2)] {
        let mut chain = create_chain(guardians);
        for (sender, instruction) in [
            (1, encode_transfer(4, 7, 1)),
            (1, encode_settle(&[(4, 7, 1)])),
            (1, encode_transfer_batch(4, &[(7, 1)])),
            (0, encode_mint(1, 7, 1)),
        ] {
            for (cosigner, code) in [(other_wallet, 136), (accepting_wallet, 0)] {
                let receipt = chain.run_signed(&[sender, cosigner], instruction.clone());
                assert_eq!(receipt.code.max(receipt.index), code, "{instruction:?}");
            }
        }
        let sponsored = chain.run_adjusted(1, encode_transfer(4, 7, 1), |draft| {
            (draft.is_sponsored, draft.fee_account) = (true, 3 * accepting_wallet);
            draft.signers.push((accepting_wallet, accepting_wallet));
        });
        assert_eq!(sponsored.code, 136);
        chain.assert_failures(1, [(encode_transfer(4, 7, u64::MAX), 136)]);
        for instruction in [encode_transfer(7, 7, 1), encode_deposit(7, 5), encode_withdraw(7, 5)] {
            chain.apply_instruction(2, instruction);
        }
    }
}

#[test]
fn guardians_approve_captures_and_changes_of_the_policy() {
    let mut chain = create_chain(&[3]);
    chain.apply_instruction(1, encode_place_hold(4, 7, 9, 500));
    let instructions = [
        encode_capture_hold(4, 7, 0, 9),
        encode_set_guardians(&[1, 3], 1, false),
        encode_set_acceptance(false),
    ];
    for instruction in instructions {
        assert_eq!(
            [&[2][..], &[2, 3]].map(|wallets| chain.run_signed(wallets, instruction.clone()).code),
            [136, 0]
        );
    }
    chain.apply_instruction(1, encode_transfer(4, 7, 1));
    let events = chain.apply_instruction(2, encode_set_guardians(&[0], 1, false));
    assert_eq!(events, encode![27u8, 2u32, 1u32, false, 27u8, 2u32, 3u32, false, 27u8, 2u32, 0u32, true]);
}

#[test]
fn request_is_accepted_whole_with_its_terms() {
    let mut chain = create_chain(&[3]);
    let terms_hash = request_acceptance(&mut chain);
    chain.apply_instruction(1, encode_place_hold(4, 7, 9, 500));
    chain.assert_failures(
        2,
        [
            (encode_capture_hold(4, 7, HOLD_ID, 9), 137),
            (encode_void_hold(4, 7, HOLD_ID), 137),
            (encode_accept_hold(4, 7, HOLD_ID, terms_hash), 109),
        ],
    );
    chain.assert_failures(1, [(encode_extend_hold(4, 7, HOLD_ID, 1, 0), 137)]);
    chain.assert_failures(
        3,
        [(9, 121), (2, 137)].map(|(id, code)| (encode_accept_hold(4, 7, id, terms_hash), code)),
    );
    chain.apply_instruction(0, encode_freeze_account(1, 4, true));
    chain.assert_failures(
        3,
        [
            (encode_accept_hold(4, 7, HOLD_ID, [0; 20]), 131),
            (encode_accept_hold(4, 7, HOLD_ID, terms_hash), 124),
        ],
    );
    chain.apply_instruction(0, encode_freeze_account(1, 4, false));
    assert_eq!(
        chain.apply_instruction(3, encode_accept_hold(4, 7, HOLD_ID, terms_hash))[..26],
        encode![11u8, 4u32, 7u32, HOLD_ID, 9u64, 0u8]
    );
    assert_eq!(
        (chain.auditor.get_balance(7), chain.auditor.get_record(Table::HoldTerms, 0)),
        (Some(INITIAL_BALANCE + 9), Some(ZERO.into()))
    );
}

#[test]
fn request_is_rejected_or_times_out() {
    for (time_ms, code) in [(DEADLINE_MS - 1, 0), (DEADLINE_MS, 122)] {
        let mut chain = create_chain(&[]);
        let terms_hash = request_acceptance(&mut chain);
        chain.time_ms = time_ms;
        let receipt = chain.run_signed(&[2], encode_reject_hold(4, 7, HOLD_ID, terms_hash));
        let expected = encode![11u8, 4u32, 7u32, HOLD_ID, 9u64, 1u8, 25u8, 4u32, 7u32, HOLD_ID, *b"AC04"];
        assert_eq!((receipt.code, receipt.events), (code, if code == 0 { expected } else { Vec::new() }));
        assert_eq!(
            [Table::Holds, Table::HoldTerms].map(|table| chain.auditor.get_record(table, 0).unwrap()),
            [ZERO; 2]
        );
    }
}

#[test]
fn only_a_party_learns_whether_a_hold_exists() {
    let list_instructions = |account, id| {
        [
            encode_capture_hold(account, account, id, 1),
            encode_void_hold(account, account, id),
            encode_extend_hold(account, account, id, 1, 0),
            encode_accept_hold(account, account, id, [0; 20]),
            encode_reject_hold(account, account, id, [0; 20]),
        ]
    };
    let mut chain = Chain { version: 6, ..Chain::with_version_7() };
    chain.apply_instruction(1, encode_place_hold(4, 4, 9, 500));
    // The hold, another id, and an account that does not exist.
    for (version, count, codes) in [(6, 3, [109, 121, 121]), (7, 5, [109; 3])] {
        chain.version = version;
        for ((account, id), code) in [(4, 0), (4, 1), (15, 0)].into_iter().zip(codes) {
            chain.assert_failures(
                3,
                list_instructions(account, id).into_iter().take(count).map(|instruction| (instruction, code)),
            );
        }
    }
    chain.assert_failures(1, list_instructions(4, 1).map(|instruction| (instruction, 121)));
}
