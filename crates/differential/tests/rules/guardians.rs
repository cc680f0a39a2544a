//! Sponsors, key recovery, and wallets that require several keys.

use mesa_differential::{INITIAL_BALANCE, Signing, get_account, get_key};
use mesa_executor::Strategy;
use mesa_types::{AssetId, Code, Instruction, PublicKey, ShortList, WalletId};

use crate::support::*;

pub fn build_guardians(wallets: &[u32], threshold: u8, requires_approval: bool) -> Instruction {
    let guardians = ShortList::try_from_iter(wallets.iter().copied().map(WalletId)).unwrap();
    Instruction::SetGuardians { guardians, threshold, requires_approval }
}

#[test]
fn a_sponsor_pays_the_fee_keeps_its_nonce_and_authorizes_nothing() {
    let pair = &mut start_pair(|_| {});
    let mint = Instruction::Mint { asset: AssetId(1), account: get_account(1, 1), amount: 1 };
    assert_eq!(execute_signed(pair, &[1], Some(5), build_transfer(1, 2, 1)), Code::Applied);
    assert_eq!(execute_signed(pair, &[1], Some(5), build_transfer(5, 1, 1)), Code::NotAuthorized);
    assert_eq!(execute_signed(pair, &[1, 5], Some(5), build_transfer(5, 1, 1)), Code::Applied);
    assert_eq!(execute_signed(pair, &[1], Some(0), mint), Code::NotAuthorized);
    assert_eq!([1, 5].map(|wallet| get_balance(pair, wallet, 0)), [INITIAL_BALANCE, INITIAL_BALANCE - 6]);
    assert_eq!([1, 5].map(|wallet| pair.chain.tables.wallets[wallet].nonce), [4, 0]);
}

#[test]
fn guardians_replace_a_key_until_the_wallet_removes_them() {
    let pair = &mut start_pair(|tables| tables.wallets[1].trade_key = get_key(8));
    let recover = || Instruction::RecoverWallet { wallet: WalletId(1), key: get_key(9) };
    for (signers, sponsor, instruction, expected) in [
        (&[2, 3][..], None, recover(), Code::NotAuthorized),
        (&[1], None, build_guardians(&[2, 3, 4], 2, false), Code::Applied),
        (&[2, 2], None, recover(), Code::NotAuthorized),
        (&[2], Some(3), recover(), Code::NotAuthorized),
        (&[2, 4], None, recover(), Code::Applied),
        (&[1], None, build_guardians(&[], 0, false), Code::Applied),
        (&[2, 4, 0], None, recover(), Code::NotAuthorized),
    ] {
        assert_eq!(execute_signed(pair, signers, sponsor, instruction), expected, "{signers:?}");
    }
    let wallet = pair.chain.tables.wallets[1];
    assert_eq!(
        (wallet.key, wallet.trade_key, pair.chain.tables.policies.len()),
        (get_key(9), PublicKey::ZERO, 1)
    );
}

#[test]
fn the_key_of_a_wallet_that_requires_approval_moves_nothing_by_itself() {
    let pair = &mut start_pair(|tables| {
        (tables.global.treasury, tables.wallets[0].trade_key) = (get_account(9, 0), get_key(8));
    });
    let mint = || Instruction::Mint { asset: AssetId(1), account: get_account(7, 1), amount: 1 };
    assert_eq!(
        execute_signed(pair, &[0, 1], None, build_guardians(&[1, 2, 3], 2, true)),
        Code::NotAuthorized
    );
    assert_eq!(execute_signed(pair, &[0, 1, 3], None, build_guardians(&[1, 2, 3], 2, true)), Code::Applied);
    pair.restart_executors();
    let accounts = pair.chain.tables.accounts.clone();
    for (signers, sponsor, instruction) in [
        (&[0, 1][..], None, mint()),
        (&[7, 0], None, mint()),
        (&[0, 1], Some(2), mint()),
        (&[7], Some(0), Instruction::Noop),
        (&[0], None, build_guardians(&[], 0, false)),
        (&[0], None, Instruction::RotateKey { key: get_key(9) }),
    ] {
        assert_eq!(
            execute_signed(pair, signers, sponsor, instruction),
            Code::ApprovalRequired,
            "{signers:?}"
        );
    }
    assert_eq!(pair.chain.tables.accounts, accounts);
    assert_eq!(execute_signed(pair, &[0, 2, 3], None, mint()), Code::Applied);

    let body = pair.chain.build_body(0, pair.chain.tables.wallets[0].nonce, Instruction::Noop);
    let block = pair.chain.build_block(&[Signing::Simulated.sign_transaction(&body, |_| get_key(8))]);
    assert_eq!(
        list_codes(&pair.execute_block(block, Strategy::Serial)),
        [Code::Applied],
        "a trade key is exempt"
    );
}

/// Admission refuses the transaction, so only a faulty leader includes it.
#[test]
fn a_stolen_key_of_a_wallet_that_requires_approval_consumes_only_nonces_until_its_recovery() {
    let pair = &mut start_pair(|_| {});
    assert_eq!(execute_signed(pair, &[1, 2], None, build_guardians(&[2], 1, true)), Code::Applied);
    let (mut expected, key) = (pair.chain.tables.clone(), get_key(9));
    for instruction in [
        Instruction::Noop,
        build_transfer(1, 3, 0),
        build_guardians(&[], 0, false),
        Instruction::RotateKey { key },
        Instruction::GrantTradeKey { key },
    ] {
        assert_eq!(execute_signed(pair, &[1], None, instruction), Code::ApprovalRequired);
        expected.wallets[1].nonce += 1;
        assert_eq!(pair.chain.tables, expected);
    }
    let recovery = Instruction::RecoverWallet { wallet: WalletId(1), key };
    assert_codes(
        pair,
        [
            (1, Instruction::Noop, Code::ApprovalRequired),
            (2, recovery, Code::Applied),
            (1, Instruction::Noop, Code::UnauthorizedKey),
        ],
    );
}
