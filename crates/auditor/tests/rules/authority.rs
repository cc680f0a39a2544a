//! Sponsors, guardians and freezing.

use crate::support::instructions::*;
use crate::support::*;

fn run_cosigned(chain: &mut Chain, wallet: u32, cosigners: &[u32], instruction: Vec<u8>) -> u16 {
    chain
        .run_adjusted(wallet, instruction, |draft| {
            draft.signers.extend(cosigners.iter().map(|id| (*id, *id)))
        })
        .code
}

#[test]
fn sponsor_pays_the_fee_and_authorizes_nothing_else() {
    let mut chain = Chain::with_version_3();
    for (cosigners, fee_account, from, code) in
        [(&[][..], 6, 4, 2), (&[2], 3, 4, 100), (&[2], 6, 4, 0), (&[2], 6, 7, 109), (&[2, 2], 6, 7, 0)]
    {
        let receipt = chain.run_adjusted(1, encode_transfer(from, 10, 1), |draft| {
            (draft.is_sponsored, draft.fee_account) = (true, fee_account);
            draft.signers.extend(cosigners.iter().map(|id| (*id, *id)));
        });
        assert_eq!(receipt.code, code);
    }
    assert_eq!([3, 6].map(|id| INITIAL_BALANCE - chain.auditor.get_balance(id).unwrap()), [0, 3]);
}

#[test]
fn threshold_of_guardians_recovers_a_wallet() {
    let chain = &mut Chain::with_version_3();
    let cases: [(&[u32], _, _, _); 7] = [
        (&[4], 1, false, 104),
        (&[1], 1, false, 114),
        (&[2, 2], 1, false, 114),
        (&[2], 2, false, 114),
        (&[2], 0, false, 114),
        (&[], 0, true, 114),
        (&[2], 1, true, 109),
    ];
    chain.assert_failures(
        1,
        cases.map(|(ids, threshold, flag, code)| (encode_set_guardians(ids, threshold, flag), code)),
    );
    chain.assert_failures(2, [(encode_recover_wallet(4, ZERO), 104), (encode_recover_wallet(1, ZERO), 109)]);
    chain.apply_instruction(1, encode_set_guardians(&[0, 2, 3], 2, false));
    chain.apply_instruction(1, encode_set_trade_key(derive_key(8)));
    let key = derive_key(9);
    for (cosigner, key, code) in [(2, key, 109), (3, ZERO, 113), (3, key, 0)] {
        assert_eq!(run_cosigned(chain, 2, &[cosigner], encode_recover_wallet(1, key)), code);
    }
    let wallet = chain.auditor.find_wallet(1).unwrap();
    assert_eq!((wallet.key, wallet.trade_key), (key, ZERO));
}

#[test]
fn required_approval_covers_every_signature_but_the_trade_key() {
    let chain = &mut Chain::with_version_3();
    chain.apply_instruction(1, encode_set_trade_key(derive_key(8)));
    assert_eq!(run_cosigned(chain, 1, &[2], encode_set_guardians(&[2], 1, true)), 0);
    let receipt = chain.run_instruction(1, encode_set_guardians(&[], 0, false));
    assert_eq!((receipt.code, receipt.event_count, chain.auditor.get_nonce(1)), (125, 0, Some(3)));
    assert_eq!(run_cosigned(chain, 3, &[1], encode_transfer(4, 10, 1)), 125);
    assert_eq!(run_cosigned(chain, 3, &[1, 2], encode_transfer(4, 10, 1)), 0);
    assert_eq!(chain.run_adjusted(1, encode_noop(), |draft| draft.signers[0].1 = 8).code, 0);
    assert_eq!(run_cosigned(chain, 1, &[2], encode_set_guardians(&[], 0, false)), 0);
    chain.apply_instruction(1, encode_noop());
    chain.assert_failures(0, [(encode_recover_wallet(1, derive_key(9)), 109)]);
}

#[test]
fn frozen_account_is_neither_debited_nor_credited() {
    let mut chain = Chain::with_version_3();
    chain.apply_instruction(1, encode_place_hold(4, 1, 5, 999));
    chain.assert_failures(1, [(encode_freeze_account(1, 4, true), 109)]);
    let cases = [(3, 4, 106), (0, 3, 109), (1, 15, 105), (1, 5, 108)];
    chain.assert_failures(0, cases.map(|(asset, id, code)| (encode_freeze_account(asset, id, true), code)));
    assert_eq!(chain.apply_instruction(0, encode_freeze_account(1, 4, true)), encode![13u8, 4u32, 1u8]);
    let owner_instructions = [
        encode_transfer(4, 1, 1),
        encode_place_hold(4, 1, 1, 999),
        encode_deposit(4, 1),
        encode_withdraw(4, 1),
        encode_full_order((1, BUY, 5, 1), IOC, 0, Some([4, 5])),
    ];
    chain.assert_failures(1, owner_instructions.map(|instruction| (instruction, 124)));
    let issuer_instructions = [
        encode_transfer(1, 4, 1),
        encode_mint(1, 4, 1),
        encode_burn(1, 4, 1),
        encode_capture_hold(4, 1, 0, 1),
    ];
    chain.assert_failures(0, issuer_instructions.map(|instruction| (instruction, 124)));
    chain.apply_instruction(0, encode_void_hold(4, 1, 0));
    chain.apply_instruction(0, encode_freeze_account(1, 4, false));
    chain.apply_instruction(1, encode_transfer(4, 1, 1));
}

#[test]
fn frozen_seat_has_no_order_and_moves_only_its_other_asset() {
    let mut chain = Chain::with_version_3();
    chain.assert_failures(0, [(encode_freeze_seat(1, 1, true), 116)]);
    let order = encode_order((1, BUY, 5, 2), GTC);
    for instruction in [encode_deposit(4, 99), encode_deposit(5, 99), order.clone()] {
        chain.apply_instruction(1, instruction);
    }
    assert_eq!(
        chain.apply_instruction(0, encode_freeze_seat(1, 1, true)),
        encode![14u8, 0u32, 1u32, 1u32, 1u8, 8u8, 0u32, 1u32, 1u64, BUY, 5u64, 2u64]
    );
    let instructions = [
        order.clone(),
        encode_replace_quotes(&[(1, BUY, 5, 1)]),
        encode_deposit(4, 1),
        encode_withdraw(4, 1),
    ];
    chain.assert_failures(1, instructions.map(|instruction| (instruction, 124)));
    chain.apply_instruction(1, encode_withdraw(5, 1));
    chain.apply_instruction(0, encode_freeze_seat(1, 1, false));
    chain.apply_instruction(1, order);
}
