//! Payment batches and atomic batches.

use mesa_differential::{ExecutorPair, INITIAL_BALANCE, Signing, get_account, get_key};
use mesa_executor::Strategy;
use mesa_types::batch::Payment;
use mesa_types::receipt::BalanceChange;
use mesa_types::state::{Account, StateTables};
use mesa_types::*;

use crate::support::*;

fn build_payments(from: AccountId, payments: &[(AccountId, u64)]) -> Instruction {
    let payments =
        payments.iter().map(|&(to, amount)| Payment { to, amount, reference: Reference::default() });
    Instruction::TransferBatch { from, payments: ShortList::try_from_iter(payments).unwrap() }
}

fn build_atomic(parts: impl IntoIterator<Item = Instruction>) -> Instruction {
    Instruction::build_atomic_batch(parts).unwrap()
}

fn freeze_wallet_4(tables: &mut StateTables) {
    mesa_differential::make_assets_freezable(tables);
    tables.accounts[get_account(4, 1).to_index()].status = Account::FROZEN_STATUS;
}

#[test]
fn each_payment_applies_or_fails_alone() {
    let (mut pair, [from, to, frozen]) =
        (start_pair(freeze_wallet_4), [1, 2, 4].map(|wallet| get_account(wallet, 1)));
    let payments = [
        (to, 5),
        (frozen, 1),
        (to, 0),
        (AccountId(999), 1),
        (get_account(2, 2), 1),
        (to, INITIAL_BALANCE - 4),
        (to, 7),
        (from, 1),
    ];
    let executed = assert_codes(&mut pair, [(1, build_payments(from, &payments), Code::Applied)]);
    let build_change = |account, amount, offset: i64| BalanceChange {
        account,
        amount,
        balance: INITIAL_BALANCE.strict_add_signed(offset),
    };
    let build_failure = |index, code| Event::PaymentFailed { index, code };
    let expected = [
        Event::Fee(build_change(get_account(1, 0), 4, -4)),
        Event::Debit(build_change(from, 5, -5)),
        Event::Credit(build_change(to, 5, 5)),
        build_failure(1, Code::Frozen),
        build_failure(2, Code::InvalidAmount),
        build_failure(3, Code::UnknownAccount),
        build_failure(4, Code::AssetMismatch),
        build_failure(5, Code::InsufficientFunds),
        Event::Debit(build_change(from, 7, -12)),
        Event::Credit(build_change(to, 7, 12)),
        Event::Debit(build_change(from, 1, -13)),
        Event::Credit(build_change(from, 1, -12)),
    ];
    assert_eq!(Vec::from_iter(executed.receipts.get(0).unwrap().iter_events()), expected);
    assert_eq!(get_receipt_index(&executed, 0), Code::Frozen as u16);
    assert_eq!(get_balance(&pair, 2, 1), INITIAL_BALANCE + 12);
}

#[test]
fn a_payment_batch_fails_as_a_whole_only_for_its_source() {
    let (mut pair, payments) = (start_pair(freeze_wallet_4), [(get_account(2, 1), 1)]);
    assert_codes(
        &mut pair,
        [
            (1, build_payments(get_account(1, 1), &[]), Code::InvalidAmount),
            (1, build_payments(AccountId(999), &payments), Code::UnknownAccount),
            (1, build_payments(get_account(3, 1), &payments), Code::NotAuthorized),
            (4, build_payments(get_account(4, 1), &payments), Code::Frozen),
        ],
    );
    let batch = build_payments(get_account(3, 1), &payments);
    assert_eq!(execute_signed(&mut pair, &[1], Some(3), batch.clone()), Code::NotAuthorized);
    assert_eq!(execute_signed(&mut pair, &[1, 3], Some(3), batch), Code::Applied);
}

#[test]
fn an_undeclared_payee_orders_later_transactions_and_is_rolled_back() {
    let mut pair = start_pair(|_| {});
    let genesis = pair.chain.clone();
    let batches = (1..30).map(|wallet| {
        let payment = (get_account(wallet + 1, 1), u64::from(wallet) * INITIAL_BALANCE);
        (wallet, build_payments(get_account(wallet, 1), &[payment]))
    });
    pair.execute_instructions(batches);
    assert_eq!(get_balance(&pair, 30, 1), 30 * INITIAL_BALANCE);
    pair.roll_back_to(genesis);
}

/// Asserts that the batch of `parts` fails, and leaves the block as a `noop` would between `before` and `after`.
#[track_caller]
fn assert_reverted(
    pair: &mut ExecutorPair,
    sender: u32,
    [before, after]: [Instruction; 2],
    parts: Vec<Instruction>,
    expected: (Code, u16),
) {
    let parent = pair.chain.clone();
    let [(executed, tables), (_, expected_tables)] =
        [build_atomic(parts), Instruction::Noop].map(|instruction| {
            let executed =
                pair.execute_instructions([(1, before.clone()), (sender, instruction), (1, after.clone())]);
            let tables = pair.chain.tables.clone();
            pair.roll_back_to(parent.clone());
            (executed, tables)
        });
    assert_eq!(list_codes(&executed), [Code::Applied, expected.0, Code::Applied]);
    assert_eq!((get_receipt_index(&executed, 1), count_events(&executed, 1)), (expected.1, 0));
    assert!(tables == expected_tables);
}

fn start_free_pair(order_counts: &[u16]) -> ExecutorPair {
    start_pair(|tables| {
        tables.global.min_fee = 0;
        add_seats(tables, order_counts);
    })
}

#[test]
fn a_failed_atomic_batch_restores_balances_seats_orders_and_time_priority() {
    let mut pair = start_free_pair(&[3, 2]);
    for sender in [1, 5] {
        let parts = vec![
            Instruction::Deposit { market: MARKET, account: get_account(sender, 0), amount: 10_000 },
            Instruction::Deposit { market: MarketId(1), account: get_account(sender, 1), amount: 10 },
            build_order(50, Side::Buy, 4),
            build_replace((1..9).map(|id| build_quote(id + 100, Side::Buy, id, 1))),
            build_schedule_cancel(1),
            build_transfer(sender, 7, 1),
            Instruction::CancelOrder { market: MARKET, client_order_id: 999 },
        ];
        let neighbors = [build_order(9, Side::Sell, 2), build_order(10, Side::Buy, 2)];
        assert_reverted(&mut pair, sender, neighbors, parts, (Code::UnknownOrder, 6));
    }
}

#[test]
fn a_conversion_and_its_payment_apply_together() {
    let mut pair = start_pair(|tables| add_seats(tables, &[3]));
    let build_conversion = |quantity| {
        let funding = Funding::Accounts { base_account: get_account(5, 1), quote_account: get_account(5, 0) };
        let (quote, self_trade) = (build_quote(0, Side::Buy, ASK_PRICE, quantity), SelfTrade::default());
        let leg = Leg { from: get_account(5, 1), to: get_account(6, 1), amount: INITIAL_BALANCE + 3 };
        build_atomic([
            Instruction::PlaceOrder {
                market: MARKET,
                quote,
                time_in_force: TimeInForce::Fok,
                self_trade,
                funding,
            },
            Instruction::Transfer { leg, reference: Reference::default() },
        ])
    };
    let executed = assert_codes(
        &mut pair,
        [
            (5, build_conversion(4), Code::NotFilled),
            (5, build_conversion(2), Code::InsufficientFunds),
            (5, build_conversion(3), Code::Applied),
            (5, build_atomic([]), Code::InvalidParameter),
        ],
    );
    assert_eq!(
        [0, 1, 2].map(|index| (get_receipt_index(&executed, index), count_events(&executed, index))),
        [(0, 1), (1, 1), (0, 10)]
    );
    assert_eq!(
        [get_balance(&pair, 5, 0), get_balance(&pair, 6, 1)],
        [INITIAL_BALANCE - 3 * ASK_PRICE - 4 * 4, 2 * INITIAL_BALANCE + 3]
    );
}

#[test]
fn a_skipped_quote_does_not_fail_a_batch_and_an_invalid_one_names_its_instruction() {
    let mut pair = start_pair(|tables| add_seats(tables, &[1, 0]));
    let build_batch = |price| {
        let quotes = [1, 2, price].map(|price| build_quote(price, Side::Buy, price, 1));
        build_atomic([build_schedule_cancel(99), build_replace(quotes), build_transfer(1, 2, 1)])
    };
    let executed = assert_codes(
        &mut pair,
        [(1, build_batch(ASK_PRICE), Code::Applied), (1, build_batch(0), Code::InvalidPrice)],
    );
    assert_eq!([0, 1].map(|index| get_receipt_index(&executed, index)), [Code::WouldCross as u16, 1]);
}

#[test]
fn an_atomic_batch_has_at_most_512_events_and_two_per_quote() {
    let build_sweep =
        |quantity| build_placement(build_quote(0, Side::Buy, ASK_PRICE, quantity), TimeInForce::Ioc);
    let build_bid = |price| build_replace([build_quote(9_999, Side::Buy, price, 1)]);
    // The sender, its instruction, the most asks of wallet 1 that it can remove, and the slot that makes those stale.
    for (sender, instruction, max_order_count, cancel_at_slot) in [
        (0, build_sweep(10_000), 511, 0),
        (1, build_replace([]), 511, 0),
        (1, build_bid(1), 512, 0),
        (0, build_bid(ASK_PRICE), 512, 1),
    ] {
        let before = build_schedule_cancel(cancel_at_slot);
        let cases = [
            (1, before.clone(), Code::Applied),
            (sender, build_atomic([instruction.clone()]), Code::Applied),
        ];
        assert_codes(&mut start_free_pair(&[0, max_order_count]), cases);
        for order_count in [max_order_count + 1, max_order_count + 2, 5_000] {
            let (mut pair, neighbors) =
                (start_free_pair(&[0, order_count]), [before.clone(), Instruction::Noop]);
            assert_reverted(
                &mut pair,
                sender,
                neighbors,
                vec![instruction.clone()],
                (Code::LimitExceeded, 0),
            );
        }
    }
}

#[test]
fn a_trade_key_signs_a_batch_only_of_trades() {
    let mut pair = start_pair(|tables| {
        add_seats(tables, &[0, 0]);
        tables.wallets[1].trade_key = get_key(9);
    });
    let withdrawal = Instruction::Withdraw { market: MARKET, account: get_account(1, 0), amount: 1 };
    let entries = [build_transfer(1, 2, 1), withdrawal, build_order(1, Side::Sell, 1)].map(|last| {
        let body = pair.chain.build_body(1, 0, build_atomic([build_schedule_cancel(99), last]));
        Signing::Simulated.sign_transaction(&body, |_| get_key(9))
    });
    let executed = pair.execute_block(pair.chain.build_block(&entries), Strategy::Serial);
    assert_eq!(list_codes(&executed), [Code::UnauthorizedKey, Code::UnauthorizedKey, Code::Applied]);
}

#[test]
fn batches_are_malformed_in_version_4() {
    assert_codes(
        &mut start_pair_under(4, |_| {}),
        [
            (1, build_payments(get_account(1, 1), &[(get_account(2, 1), 1)]), Code::Malformed),
            (2, build_atomic([build_transfer(2, 1, 1)]), Code::Malformed),
        ],
    );
}
