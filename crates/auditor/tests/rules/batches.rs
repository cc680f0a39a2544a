//! `transfer_batch` and `atomic_batch`.

use mesa_auditor::Table;
use mesa_auditor::transaction::{Instruction, Leg, TransactionView};

use crate::support::instructions::*;
use crate::support::*;

fn create_chain() -> Chain {
    Chain { version: 5, ..Chain::with_version_3() }
}

/// Runs an `atomic_batch` of wallet 1, and returns its code, index and event count.
fn run_atomic_batch(chain: &mut Chain, instructions: &[Vec<u8>]) -> (u16, u16, u32) {
    let receipt = chain.run_adjusted(1, encode_atomic_batch(instructions), |draft| draft.fee = 2);
    (receipt.code, receipt.index, receipt.event_count)
}

fn copy_market_tables(chain: &Chain) -> [Vec<u8>; 3] {
    [Table::Markets, Table::Seats(0), Table::Orders(0)]
        .map(|table| chain.auditor.get_table_bytes(table).to_vec())
}

#[test]
fn failed_payment_does_not_stop_the_later_ones() {
    let mut chain = create_chain();
    chain.apply_instruction(0, encode_freeze_account(1, 10, true));
    let payments = [(7, 5), (8, 1), (99, 1), (7, 0), (10, 1), (7, INITIAL_BALANCE), (4, 2)];
    let receipt =
        chain.run_adjusted(1, encode_transfer_batch(4, &payments), |draft| draft.writes = vec![(1, 4)]);
    let expected = [
        encode![1u8, 4u32, 5u64, INITIAL_BALANCE - 5, 2u8, 7u32, 5u64, INITIAL_BALANCE + 5],
        (1u8..)
            .zip([108u16, 105, 103, 124, 110])
            .flat_map(|(index, code)| encode![18u8, index, code])
            .collect(),
        encode![1u8, 4u32, 2u64, INITIAL_BALANCE - 7, 2u8, 4u32, 2u64, INITIAL_BALANCE - 5],
    ];
    assert_eq!((receipt.code, receipt.index, &receipt.events[21..]), (0, 108, &expected.concat()[..]));
    let encode_payment = |from| encode_transfer_batch(from, &[(7, 1)]);
    chain.assert_failures(
        3,
        [
            (encode_transfer_batch(99, &[]), 102),
            (encode_transfer_batch(15, &[]), 103),
            (encode_payment(15), 105),
            (encode_payment(4), 109),
            (encode_payment(10), 124),
        ],
    );
}

#[test]
fn full_payment_batch_pays_for_its_bytes_and_its_payments() {
    let (mut chain, instruction) = (create_chain(), encode_transfer_batch(4, &[(7, 1); 255]));
    for (fee, expected) in [(34, 5), (35, 0)] {
        assert_eq!(chain.run_adjusted(1, instruction.clone(), |draft| draft.fee = fee).code, expected);
    }
    assert_eq!(chain.auditor.get_balance(7), Some(INITIAL_BALANCE + 255));
}

#[test]
fn parts_have_their_own_references() {
    let chain = create_chain();
    let transfer = Instruction::Transfer(Leg { from: 4, to: 7, amount: 5 });
    let cancellation = Instruction::CancelOrder { market: 0, client_order_id: 3 };
    let referenced_transfer = encode![1u8, 4u32, 7u32, 5u64, *b"\x02ab"];
    for (instruction, expected) in [
        (
            encode_transfer_batch(4, &[(7, 5); 2]),
            vec![(transfer.clone(), &[0][..]), (transfer.clone(), &[1])],
        ),
        (
            encode_atomic_batch(&[referenced_transfer.clone(), encode_cancel_order(3)]),
            vec![(transfer.clone(), b"ab"), (cancellation, b"")],
        ),
        (referenced_transfer, vec![(transfer, b"ab")]),
    ] {
        let entry = chain.sign_draft(&chain.draft_transaction(1, instruction));
        assert_eq!(TransactionView::decode(&entry).unwrap().list_parts(), expected);
    }
}

#[test]
fn atomic_batch_permits_only_its_listed_instructions() {
    let mut chain = create_chain();
    for instructions in
        [vec![encode_noop()], vec![encode_atomic_batch(&[])], vec![encode_cancel_order(1); 33]]
    {
        assert_eq!(run_atomic_batch(&mut chain, &instructions), (2, 0, 0));
    }
    assert_eq!(run_atomic_batch(&mut chain, &[]), (114, 0, 1));
    assert_eq!(
        run_atomic_batch(&mut chain, &[encode_transfer(4, 7, 1), encode_transfer(4, 99, 1)]),
        (102, 0, 1)
    );
    chain.version = 4;
    assert_eq!(run_atomic_batch(&mut chain, &[]), (2, 0, 0));
}

#[test]
fn trade_key_signs_only_a_batch_of_trades() {
    let mut chain = create_chain();
    chain.apply_instruction(1, encode_set_trade_key(derive_key(9)));
    for (last_instruction, expected) in
        [(encode_transfer(4, 7, 1), 7), (encode_withdraw(4, 1), 7), (encode_cancel_order(2), 119)]
    {
        let instruction = encode_atomic_batch(&[encode_cancel_order(1), last_instruction]);
        let receipt =
            chain.run_adjusted(1, instruction, |draft| (draft.fee, draft.signers) = (2, vec![(1, 9)]));
        assert_eq!(receipt.code, expected);
    }
}

#[test]
fn failed_atomic_batch_restores_records_lengths_and_indexes() {
    let mut chain = create_chain();
    // Wallet 0 is the maker, because a zeroed seat has its id.
    chain.apply_instruction(0, encode_deposit(1, 1000));
    chain.apply_instruction(0, encode_order((1, SELL, 10, 4), GTC));
    let mut instructions = vec![
        encode_deposit(5, 1000),
        encode_order((1, BUY, 10, 6), GTC),
        encode_replace_quotes(&[(2, BUY, 5, 1), (1, BUY, 5, 1), (3, SELL, 5, 1)]),
        encode_replace_quotes(&[(2, BUY, 5, 1)]),
        encode_withdraw(4, 40),
        encode_transfer(4, 7, INITIAL_BALANCE + 41),
    ];
    let expected = copy_market_tables(&chain);
    assert_eq!(run_atomic_batch(&mut chain, &instructions), (110, 5, 1));
    assert_eq!(copy_market_tables(&chain), expected);
    assert_eq!([4, 5].map(|account| chain.auditor.get_balance(account)), [Some(INITIAL_BALANCE); 2]);
    instructions[5] = encode_transfer(4, 7, INITIAL_BALANCE + 40);
    assert_eq!(run_atomic_batch(&mut chain, &instructions), (0, 118, 18));
    chain.apply_instruction(0, encode_withdraw(2, 40));
    let overflowing_quotes = encode_replace_quotes(&[(1, BUY, 5, u64::MAX)]);
    assert_eq!(run_atomic_batch(&mut chain, &[encode_cancel_order(2), overflowing_quotes]), (111, 1, 1));
}

#[test]
fn event_limit_is_exact() {
    let take_all = encode_full_order((0, BUY, 10, 5000), IOC, 0, Some([4, 5]));
    // The maker, the batch's instruction, and the most resting orders with which it applies.
    for (maker, instruction, max_order_count) in [
        (2, take_all, 509),
        (1, encode_replace_quotes(&[]), 511),
        (1, encode_replace_quotes(&[(0, SELL, 15, 1)]), 512),
        (1, encode_replace_quotes(&[(0, SELL, 10, 1)]), 514),
    ] {
        for (excess_count, expected) in [(0, 0), (1, 112), (100, 112)] {
            let mut chain = create_chain();
            chain.apply_instruction(maker, encode_deposit(3 * maker + 1, 100_000));
            chain.run_instructions(
                maker,
                (0..max_order_count + excess_count).map(|id| encode_order((id, SELL, 10, 1), GTC)),
            );
            let old_tables = copy_market_tables(&chain);
            let (code, ..) = run_atomic_batch(&mut chain, std::slice::from_ref(&instruction));
            assert_eq!(code, expected, "{max_order_count} + {excess_count} orders");
            assert_eq!(copy_market_tables(&chain) == old_tables, code != 0);
        }
    }
}
