//! Temporary nonce sequences.

use mesa_differential::{ExecutorPair, Signing, get_key};
use mesa_executor::Strategy;
use mesa_types::state::TemporarySequence;
use mesa_types::temporary_sequence::{SequenceName, TemporarySequenceId};
use mesa_types::{Code, FIRST_TRADE_NONCE, Hash, Instruction, TransactionBody, WalletId};

use crate::support::*;

fn build_body(
    pair: &ExecutorPair,
    number: u64,
    deadline_ms: u64,
    nonce: u64,
    instruction: Instruction,
) -> TransactionBody {
    let mut body = pair.chain.build_body(1, nonce, instruction);
    body.set_deadline(u64::MAX).sequence = Some(TemporarySequenceId { number, deadline_ms });
    body.envelope.fee = body.compute_required_fee(7, pair.chain.tables.global.min_fee);
    body
}

/// Executes a `noop` for each (number, deadline, nonce, expected code).
#[track_caller]
fn assert_noops<const N: usize>(pair: &mut ExecutorPair, cases: [(u64, u64, u64, Code); N]) {
    let bodies = cases.map(|(number, deadline_ms, nonce, _)| {
        build_body(pair, number, deadline_ms, nonce, Instruction::Noop)
    });
    assert_eq!(list_codes(&execute_bodies(pair, bodies)), cases.map(|(.., code)| code));
}

#[test]
fn each_sequence_has_its_own_order_and_ends_at_its_deadline() {
    let mut pair = start_pair(|_| {});
    pair.chain.time_ms = 1_000;
    assert_noops(
        &mut pair,
        [
            (1, 2_000, 1, Code::WrongNonce),
            (1, 2_000, 0, Code::Applied),
            (1, 2_000, 0, Code::WrongNonce),
            (1, 2_000, 1, Code::Applied),
            (2, 2_000, FIRST_TRADE_NONCE, Code::WrongNonce),
            (1, 1_000, 0, Code::Expired),
            (1, 121_000, 0, Code::Applied),
            (1, 121_001, 0, Code::SequenceTooLong),
        ],
    );
    let hash = Hash::digest(&[b"mesa-sequence", &get_key(1).0, &1u64.to_le_bytes(), &2_000u64.to_le_bytes()]);
    let record = TemporarySequence::new(WalletId(1), SequenceName(*hash.0.first_chunk().unwrap()), 2_000, 2);
    assert_eq!((pair.chain.tables.temporary_sequences[0], pair.chain.tables.wallets[1].nonce), (record, 0));
    pair.chain.time_ms = 1_999;
    assert_noops(&mut pair, [(1, 2_000, 2, Code::Applied)]);
    pair.chain.time_ms = 2_000;
    assert_noops(&mut pair, [(1, 2_000, 3, Code::Expired)]);
    assert_eq!(pair.chain.tables.temporary_sequences[0], TemporarySequence::default());
    assert_noops(&mut pair, [(1, 2_000, 0, Code::Expired), (3, 3_000, 0, Code::Applied)]);
    assert_eq!(pair.chain.tables.temporary_sequences[0].get_deadline_ms(), 3_000);
    pair.chain.time_ms = (1 << 48) - 2;
    assert_noops(&mut pair, [(1, (1 << 48) - 1, 0, Code::Applied), (1, 1 << 48, 0, Code::SequenceTooLong)]);
}

#[test]
fn a_block_removes_4096_sequences_by_deadline() {
    let mut pair = start_pair(|_| {});
    let bodies = Vec::from_iter(
        (0..4_098)
            .map(|number| build_body(&pair, number, if number == 0 { 9 } else { 8 }, 0, Instruction::Noop)),
    );
    assert_eq!(bodies[0].envelope.fee, 2 * pair.chain.tables.global.min_fee);
    execute_bodies(&mut pair, bodies);
    pair.chain.time_ms = 9;
    for expected in [vec![0, 4_097], vec![]] {
        execute_bodies(&mut pair, []);
        let live =
            (0..).zip(&pair.chain.tables.temporary_sequences).filter(|(_, record)| record.get_nonce() > 0);
        assert_eq!(Vec::from_iter(live.map(|(index, _)| index)), expected);
    }
}

#[test]
fn a_granted_trade_key_trades_in_a_sequence_that_survives_its_revocation() {
    let (mut pair, key) = (start_pair(|_| {}), get_key(9));
    let execute_with_key = |pair: &mut ExecutorPair, nonce, instruction| {
        let entry =
            Signing::Simulated.sign_transaction(&build_body(pair, 1, 1_000, nonce, instruction), |_| key);
        list_codes(&pair.execute_block(pair.chain.build_block(&[entry]), Strategy::Serial))[0]
    };
    for (key_change, nonce, instruction, expected) in [
        (Instruction::SetTradeKey { key }, 0, Instruction::Noop, Code::UnauthorizedKey),
        (Instruction::GrantTradeKey { key }, 0, build_transfer(1, 2, 1), Code::UnauthorizedKey),
        (Instruction::Noop, 0, Instruction::Noop, Code::Applied),
        (Instruction::RevokeTradeKey { key }, 1, Instruction::Noop, Code::UnauthorizedKey),
        (Instruction::GrantTradeKey { key }, 0, Instruction::Noop, Code::WrongNonce),
        (Instruction::Noop, 1, Instruction::Noop, Code::Applied),
    ] {
        assert_codes(&mut pair, [(1, key_change, Code::Applied)]);
        assert_eq!(execute_with_key(&mut pair, nonce, instruction), expected);
    }
    // The wallet's key has another sequence of the same number and deadline, and a hold in it needs an id.
    assert_noops(&mut pair, [(1, 1_000, 0, Code::Applied)]);
    let hold = build_body(&pair, 1, 1_000, 1, build_hold(1, 100).1);
    assert_eq!(list_codes(&execute_bodies(&mut pair, [hold])), [Code::Malformed]);
}
