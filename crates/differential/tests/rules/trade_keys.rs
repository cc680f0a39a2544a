//! A wallet's two nonce sequences.

use mesa_differential::{ExecutorPair, Signing, get_account, get_key};
use mesa_executor::Strategy;
use mesa_types::Code::*;
use mesa_types::transaction::ClientFields;
use mesa_types::{
    Code, FIRST_TRADE_NONCE as FIRST, Instruction, PublicKey, ShortList, TransactionBody, WalletId,
};

use crate::guardians::build_guardians;
use crate::support::*;

/// The indexes of the key and the trade key of wallet 1.
const OWNER: usize = 1;
pub const TRADER: usize = 8;
const NOOP: Instruction = Instruction::Noop;

pub fn build_grant(key_index: usize) -> Instruction {
    Instruction::GrantTradeKey { key: get_key(key_index) }
}

pub fn build_revocation(key_index: usize) -> Instruction {
    Instruction::RevokeTradeKey { key: get_key(key_index) }
}

pub fn execute_bodies(pair: &mut ExecutorPair, bodies: &[(usize, TransactionBody)]) -> Vec<Code> {
    let entries = bodies
        .iter()
        .map(|(key_index, body)| Signing::Simulated.sign_transaction(body, |_| get_key(*key_index)));
    list_codes(&pair.execute_block(pair.chain.build_block(&Vec::from_iter(entries)), Strategy::Parallel))
}

/// Executes (key index, nonce, instruction, expected code) tuples of wallet 1 as one block.
#[track_caller]
fn assert_block<const N: usize>(pair: &mut ExecutorPair, cases: [(usize, u64, Instruction, Code); N]) {
    let bodies =
        cases.clone().map(|(key, nonce, instruction, _)| (key, pair.chain.build_body(1, nonce, instruction)));
    assert_eq!(execute_bodies(pair, &bodies), cases.map(|(.., code)| code));
}

#[test]
fn a_granted_key_has_only_the_trade_nonces_and_repeats_none_after_a_second_grant() {
    assert_block(
        &mut start_pair(|_| {}),
        [
            (TRADER, FIRST, NOOP, UnauthorizedKey),
            (OWNER, 0, Instruction::GrantTradeKey { key: PublicKey::ZERO }, InvalidKey),
            (OWNER, 1, build_grant(TRADER), Applied),
            (TRADER, 2, NOOP, UnauthorizedKey),
            (TRADER, FIRST + 1, NOOP, WrongNonce),
            (TRADER, FIRST, build_transfer(1, 2, 1), UnauthorizedKey),
            (OWNER, FIRST, NOOP, UnauthorizedKey),
            (OWNER, FIRST, build_revocation(TRADER), UnauthorizedKey),
            (TRADER, FIRST, NOOP, Applied),
            (OWNER, 2, build_revocation(TRADER), Applied),
            (TRADER, FIRST + 1, NOOP, UnauthorizedKey),
            (OWNER, 3, build_grant(TRADER), Applied),
            (TRADER, FIRST, NOOP, WrongNonce),
            (TRADER, FIRST + 1, NOOP, Applied),
            (OWNER, 4, Instruction::SetTradeKey { key: get_key(TRADER) }, Applied),
            (TRADER, FIRST + 2, NOOP, UnauthorizedKey),
            (TRADER, 5, NOOP, Applied),
        ],
    );
}

#[test]
fn the_owner_revokes_a_shared_key_with_a_trade_nonce_and_no_other_key() {
    let pair = &mut start_pair(|tables| tables.wallets[1].trade_key = get_key(TRADER));
    let genesis = pair.chain.clone();
    let undeclared = TransactionBody {
        writes: ShortList::default(),
        ..genesis.build_body(1, FIRST, build_revocation(TRADER))
    };
    for _ in 0..2 {
        assert_eq!(execute_bodies(pair, &[(OWNER, undeclared.clone())]), [UnauthorizedKey]);
        assert_block(
            pair,
            [
                (TRADER, FIRST, NOOP, UnauthorizedKey),
                (TRADER, FIRST, build_revocation(9), UnauthorizedKey),
                (OWNER, FIRST, build_transfer(1, 2, 1), UnauthorizedKey),
                (OWNER, FIRST, build_revocation(9), InvalidKey),
                (TRADER, 0, NOOP, Applied),
                (OWNER, FIRST + 1, build_revocation(TRADER), Applied),
                (TRADER, 1, NOOP, UnauthorizedKey),
                (OWNER, 1, Instruction::SetTradeKey { key: get_key(TRADER) }, Applied),
                (OWNER, FIRST + 1, build_revocation(TRADER), WrongNonce),
            ],
        );
        pair.roll_back_to(genesis.clone());
    }
}

#[test]
fn a_revocation_applies_after_the_trade_key_has_spent_the_fee_funds() {
    let pair = &mut start_pair(|tables| {
        let balance = std::mem::replace(&mut tables.accounts[get_account(1, 0).to_index()].balance, 4);
        tables.accounts[0].balance += balance - 4;
    });
    assert_block(
        pair,
        [
            (OWNER, 0, build_grant(TRADER), Applied),
            (TRADER, FIRST, NOOP, Applied),
            (OWNER, 1, Instruction::SetTradeKey { key: PublicKey::ZERO }, InsufficientFeeFunds),
            (OWNER, 2, build_revocation(TRADER), Applied),
        ],
    );
}

#[test]
fn a_rotation_and_a_recovery_end_the_grant() {
    let pair = &mut start_pair(|_| {});
    assert_eq!(execute_signed(pair, &[1], None, build_guardians(&[2], 1, false)), Applied);
    let key = get_key(OWNER);
    for (sender, instruction) in
        [(1, Instruction::RotateKey { key }), (2, Instruction::RecoverWallet { wallet: WalletId(1), key })]
    {
        assert_codes(pair, [(1, build_grant(TRADER), Applied), (sender, instruction, Applied)]);
        assert!(!pair.chain.tables.trade_sequences[0].is_granted());
        pair.restart_executors();
        assert_block(pair, [(TRADER, FIRST, NOOP, UnauthorizedKey)]);
    }
}

#[test]
fn version_4_has_no_trade_nonce_and_no_client_fields() {
    let pair = &mut start_pair_under(4, |tables| tables.wallets[1].nonce = FIRST);
    assert_block(
        pair,
        [
            (OWNER, FIRST, build_grant(TRADER), Malformed),
            (OWNER, FIRST, build_revocation(TRADER), Malformed),
            (OWNER, FIRST, NOOP, Applied),
        ],
    );
    for (rules_version, expected) in [(4, Malformed), (5, Applied)] {
        let pair = &mut start_pair_under(rules_version, |_| {});
        let client_fields = Some(ClientFields { salt: u32::MAX, reserved_nonce_count: u16::MAX });
        let body = TransactionBody { client_fields, ..pair.chain.build_body(1, 0, build_transfer(1, 2, 1)) };
        assert_eq!(execute_bodies(pair, &[(OWNER, body)]), [expected]);
    }
}
