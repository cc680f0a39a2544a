//! Each difference between rules versions 3 and 4, with its result under both.

use mesa_differential::{ExecutorPair, INITIAL_BALANCE, Signing, get_account, get_key};
use mesa_executor::Strategy;
use mesa_types::Code::*;
use mesa_types::{Code, Instruction, PublicKey, ShortList, Side, Slot, TimeInForce, WalletId};

use crate::guardians::build_guardians;
use crate::orders::build_expiring_ask;
use crate::support::*;

const TRADE_KEY_INDEX: usize = 8;

pub fn build_bid(price: u64, time_in_force: TimeInForce) -> Instruction {
    build_placement(build_quote(9, Side::Buy, price, 1), time_in_force)
}

/// Starts a chain on which wallet 0 has `order_count` asks and a cancellation that is due in slot 10. Wallet 1 has a
/// live ask at the next price, and wallet 2 an empty seat. The next block has `slot`.
pub fn start_with_due_cancel(rules_version: u8, order_count: u16, slot: u64) -> ExecutorPair {
    let mut pair = start_pair_under(rules_version, |tables| {
        add_seats(tables, &[order_count, 1, 0]);
        tables.markets[0].orders.last_mut().unwrap().price += 1;
        tables.markets[0].seats[0].set_scheduled_cancel(Some(mesa_types::Expiry::Slot(Slot(10))));
    });
    pair.chain.slot = Slot(slot - 1);
    pair
}

/// Executes a block in which `sender` signs with `key`, and pays the required fee plus `excess_fee`.
fn execute_cosigned(
    pair: &mut ExecutorPair,
    (sender, key): (u32, PublicKey),
    (sponsor, cosigners): (Option<u32>, &[u32]),
    excess_fee: u64,
    instruction: Instruction,
) -> Code {
    let chain = &pair.chain;
    let mut body = chain.build_body(sender, chain.tables.wallets[sender as usize].nonce, instruction);
    body.cosigners = ShortList::try_from_iter(cosigners.iter().copied().map(WalletId)).unwrap();
    body.envelope.fee_account = get_account(sponsor.unwrap_or(sender), 0);
    sponsor.inspect(|sponsor| body.add_sponsor(WalletId(*sponsor)).unwrap());
    body.envelope.fee =
        body.compute_required_fee(chain.rules_version, chain.tables.global.min_fee) + excess_fee;
    let mut sender_key = Some(key);
    let entry = Signing::Simulated
        .sign_transaction(&body, |wallet| sender_key.take().unwrap_or(get_key(wallet.to_index())));
    list_codes(&pair.execute_block(chain.build_block(&[entry]), Strategy::Serial))[0]
}

#[test]
fn no_order_is_filled_from_the_slot_of_its_scheduled_cancellation() {
    let (filled, expired) = (["filled 0/0 1@100"], ["expired 0/0 1@100", "filled 1/0 1@101"]);
    for time_in_force in [TimeInForce::Gtc, TimeInForce::Ioc, TimeInForce::Fok] {
        for (rules_version, slot, expected) in
            [(3, 20, &filled[..]), (4, 9, &filled), (4, 10, &expired), (4, 20, &expired)]
        {
            let pair = &mut start_with_due_cancel(rules_version, 1, slot);
            let executed = assert_codes(pair, [(2, build_bid(ASK_PRICE + 1, time_in_force), Applied)]);
            assert_eq!(describe_order_events(&executed, 0), expected, "version {rules_version}, slot {slot}");
        }
    }
    let pair = &mut start_with_due_cancel(4, 1, 20);
    assert_codes(pair, [(2, build_bid(ASK_PRICE, TimeInForce::Fok), NotFilled)]);
}

#[test]
fn an_order_whose_cancellation_a_full_block_receipt_postponed_is_neither_filled_nor_revived() {
    for (rules_version, expected_code, expected_event) in
        [(3, Applied, "filled 3/0 1@100"), (4, SeatSuspended, "expired 3/0 1@100")]
    {
        let pair = &mut start_pair_under(rules_version, |tables| {
            add_seats(tables, &[20_000, 20_000, 10_000, 1, 0]);
            tables.markets[0].seats[..4]
                .iter_mut()
                .for_each(|seat| seat.set_scheduled_cancel(Some(mesa_types::Expiry::Slot(Slot(4)))));
        });
        assert_eq!(count_events(&pair.execute_instructions([]), 0), 50_000);
        let renewal = build_schedule_cancel(100);
        let bid = build_bid(ASK_PRICE, TimeInForce::Ioc);
        let executed = assert_codes(
            pair,
            [(3, renewal.clone(), expected_code), (4, bid, Applied), (3, renewal, Applied)],
        );
        assert_eq!(describe_order_events(&executed, 1), [expected_event]);
    }
}

#[test]
fn an_order_that_expired_in_a_skipped_slot_does_not_prevent_a_quote() {
    let post_only = build_bid(ASK_PRICE, TimeInForce::PostOnly);
    let replace = build_replace([build_quote(9, Side::Buy, ASK_PRICE, 1)]);
    for (rules_version, instruction, expected_code, expected_events) in [
        (3, &post_only, WouldCross, &[][..]),
        (4, &post_only, Applied, &["expired 0/1 1@100", "placed 1/9 1@100"]),
        (3, &replace, Applied, &["cancelled 1/9 0@100"]),
        (4, &replace, Applied, &["cancelled 0/1 1@100", "placed 1/9 1@100"]),
    ] {
        let pair = &mut start_pair_under(rules_version, |tables| add_seats(tables, &[0, 0]));
        assert_codes(pair, [(0, build_expiring_ask(1, 10), Applied)]);
        pair.chain.slot = Slot(20);
        let executed = assert_codes(pair, [(1, instruction.clone(), expected_code)]);
        assert_eq!(describe_order_events(&executed, 0), expected_events);
    }
}

#[test]
fn a_post_only_order_expires_at_most_256_orders_and_none_if_it_crosses_a_live_one() {
    for (order_count, price, expected_code, expected_count) in [
        (256, ASK_PRICE, Applied, 257),
        (257, ASK_PRICE, LimitExceeded, 0),
        (255, ASK_PRICE + 1, WouldCross, 0),
        (256, ASK_PRICE + 1, LimitExceeded, 0),
    ] {
        let pair = &mut start_with_due_cancel(4, order_count, 20);
        let executed = assert_codes(pair, [(2, build_bid(price, TimeInForce::PostOnly), expected_code)]);
        assert_eq!(describe_order_events(&executed, 0).len(), expected_count, "{order_count} orders");
    }
}

#[test]
fn one_replace_quotes_cancels_at_most_4096_stale_orders() {
    for (order_count, price, expected_code) in
        [(4096, ASK_PRICE, Applied), (4097, ASK_PRICE, LimitExceeded), (4096, ASK_PRICE + 1, WouldCross)]
    {
        let pair = &mut start_with_due_cancel(4, order_count, 20);
        let replace = build_replace([8, 9].map(|id| build_quote(id, Side::Buy, price, 1)));
        let executed = assert_codes(pair, [(2, replace, Applied)]);
        assert_eq!(get_receipt_index(&executed, 0), expected_code as u16, "{order_count} orders");
        assert_eq!(describe_order_events(&executed, 0).len(), 4096 + 2);
    }
}

#[test]
fn a_trade_key_is_no_approval_of_its_wallet() {
    let (trade_key, main_key) = (get_key(TRADE_KEY_INDEX), get_key(2));
    for (rules_version, key, cosigners, expected) in [
        (3, trade_key, &[][..], Applied),
        (4, trade_key, &[], ApprovalRequired),
        (4, trade_key, &[2], Applied),
        (4, main_key, &[], Applied),
    ] {
        let pair = &mut start_pair_under(rules_version, |tables| tables.wallets[2].trade_key = trade_key);
        assert_eq!(execute_signed(pair, &[1, 2], None, build_guardians(&[2], 1, true)), Applied);
        assert_eq!(execute_cosigned(pair, (2, key), (Some(1), cosigners), 0, Instruction::Noop), expected);
    }
}

#[test]
fn a_trade_key_pays_exactly_the_required_fee() {
    let trade_key = get_key(TRADE_KEY_INDEX);
    for (rules_version, excess_fee, expected) in
        [(3, 0, UnauthorizedKey), (4, 0, Applied), (4, 1, UnauthorizedKey)]
    {
        let pair = &mut start_pair_under(rules_version, |tables| tables.wallets[2].trade_key = trade_key);
        let code =
            execute_cosigned(pair, (2, trade_key), (Some(1), &[3, 4, 5]), excess_fee, Instruction::Noop);
        assert_eq!(code, expected, "version {rules_version}, excess_fee {excess_fee}");
    }
}

#[test]
fn a_wallet_with_four_or_more_guardians_exits_without_fee_funds() {
    let exits = [
        Instruction::CancelOrder { market: MARKET, client_order_id: 0 },
        build_replace([]),
        Instruction::Withdraw { market: MARKET, account: get_account(1, 1), amount: 1 },
    ];
    for guardians in [&[2, 3, 4, 5][..], &[2, 3, 4, 5, 6, 7, 8]] {
        for (rules_version, excess_fee, expected) in
            [(3, 0, InsufficientFeeFunds), (4, 0, Applied), (4, 1, InsufficientFeeFunds)]
        {
            let pair = &mut start_pair_under(rules_version, |tables| {
                add_seats(tables, &[0, 2]);
                let fee = 2 * tables.global.min_fee;
                tables.accounts[get_account(9, 0).to_index()].balance += INITIAL_BALANCE - SEAT_FUNDS - fee;
                tables.accounts[get_account(1, 0).to_index()].balance = fee;
            });
            let mut execute_approved = |excess_fee, instruction| {
                execute_cosigned(pair, (1, get_key(1)), (None, guardians), excess_fee, instruction)
            };
            // The fee empties the fee account.
            assert_eq!(execute_approved(0, build_guardians(guardians, guardians.len() as u8, true)), Applied);
            assert_eq!(exits.clone().map(|exit| execute_approved(excess_fee, exit)), [expected; 3]);
        }
    }
}
