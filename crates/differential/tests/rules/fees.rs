//! What a transaction pays, and what an unpaid or forged one can do.

use std::sync::atomic::{AtomicUsize, Ordering};

use mesa_differential::{CHAIN_ID, INITIAL_BALANCE, Signing, get_account, get_key};
use mesa_executor::{PreparedBlock, Strategy};
use mesa_types::{Code, Instruction, ShortList, Side, WalletId};

use crate::support::*;

#[test]
fn a_transaction_with_nine_signers_costs_three_times_the_minimum_fee() {
    for (rules_version, min_fee, fee, expected_code) in [
        (2, 2, 5, Code::FeeTooLow),
        (2, 2, 6, Code::Applied),
        (2, 0, 0, Code::Applied),
        (2, 1 << 63, 0, Code::FeeTooLow),
        (2, 1 << 63, u64::MAX, Code::InsufficientFeeFunds),
        (1, 2, 2, Code::Applied),
    ] {
        let mut pair = start_pair_under(rules_version, |tables| tables.global.min_fee = min_fee);
        let mut body = pair.chain.build_body(1, 0, Instruction::Noop);
        body.cosigners = ShortList::try_from_iter([WalletId(1); 8]).unwrap();
        body.envelope.fee = fee;
        let entry = Signing::Simulated.sign_transaction(&body, |_| get_key(1));
        let executed = pair.execute_block(pair.chain.build_block(&[entry]), Strategy::Serial);
        assert_eq!(list_codes(&executed), [expected_code], "min_fee {min_fee}, fee {fee}");
    }
}

#[test]
fn a_maker_without_a_fee_balance_can_cancel_and_withdraw_and_nothing_else() {
    let fee_account = get_account(1, 0);
    let deposit = Instruction::Deposit {
        market: MARKET,
        account: fee_account,
        amount: INITIAL_BALANCE - SEAT_FUNDS - 3,
    };
    let instructions = [
        Instruction::CancelOrder { market: MARKET, client_order_id: 0 },
        build_order(9, Side::Sell, 1),
        build_replace([build_quote(9, Side::Sell, ASK_PRICE, 1)]),
        build_replace([]),
        Instruction::Withdraw { market: MARKET, account: fee_account, amount: 500 },
    ];
    let (applied, unpaid) = (Code::Applied, Code::InsufficientFeeFunds);
    for (rules_version, expected_codes, expected_balance, expected_order_count) in
        [(1, [unpaid; 5], 0, 3), (2, [applied, unpaid, unpaid, applied, applied], 500, 0)]
    {
        let mut pair = start_pair_under(rules_version, |tables| add_seats(tables, &[0, 3]));
        pair.execute_instructions([(1, deposit.clone())]);
        let executed = pair.execute_instructions(instructions.clone().map(|instruction| (1, instruction)));
        assert_eq!(list_codes(&executed), expected_codes);
        assert_eq!(pair.chain.tables.accounts[fee_account.to_index()].balance, expected_balance);
        assert_eq!(pair.chain.tables.markets[0].seats[1].get_order_count(), expected_order_count);
    }
}

#[test]
fn the_first_invalid_signature_rejects_the_rest_of_the_block() {
    const ENTRY_COUNT: usize = 5_000;
    let mut pair = start_pair(|_| {});
    let genesis = pair.chain.clone();
    let entries = genesis
        .sign_all(Signing::Simulated, (0..ENTRY_COUNT as u32).map(|index| (index % 40, Instruction::Noop)));
    for first_index in [0, 1, 383, 384, 2_500, ENTRY_COUNT - 1] {
        let mut entries = entries.clone();
        entries[first_index..].iter_mut().step_by(700).for_each(|entry| *entry.last_mut().unwrap() = 1);
        let mut expected = [vec![Code::Applied; first_index], vec![Code::InvalidSignature]].concat();
        expected.resize(ENTRY_COUNT, Code::BlockCostExceeded);
        for strategy in [Strategy::Serial, Strategy::Parallel] {
            assert_eq!(list_codes(&pair.execute_block(genesis.build_block(&entries), strategy)), expected);
            pair.roll_back_to(genesis.clone());
        }
    }
}

#[test]
fn no_batch_is_verified_after_one_has_failed() {
    let chain = start_pair(|_| {}).chain;
    let block = chain.build_block(&chain.sign_all(Signing::Simulated, vec![(1, Instruction::Noop); 30_000]));
    let batch_count = AtomicUsize::new(0);
    PreparedBlock::with_verifier(&CHAIN_ID, block, Strategy::Serial, |checks| {
        batch_count.fetch_add(1, Ordering::Relaxed);
        vec![false; checks.len()]
    });
    // The pool takes batches in order, so each thread starts at most one.
    assert!((1..=rayon::current_num_threads()).contains(&batch_count.into_inner()));
}
