//! Expected failures of the latest rules version. Each asserts the promised result, and breaks once that holds.

use mesa_differential::{INITIAL_BALANCE, Signing, get_account, get_key};
use mesa_executor::Strategy;
use mesa_types::{Code, Instruction, ShortList, Side, Slot, TimeInForce, WalletId};

use crate::guardians::build_guardians;
use crate::orders::build_expiring_ask;
use crate::support::*;

#[test]
#[should_panic(expected = "an order was filled after its scheduled cancellation")]
fn known_issue_an_order_is_filled_after_a_skipped_cancellation_slot() {
    let pair = &mut start_pair(|tables| add_seats(tables, &[1, 0]));
    assert_codes(pair, [(0, build_schedule_cancel(10), Code::Applied)]);
    pair.chain.slot = Slot(20);
    let executed = assert_codes(pair, [(1, build_order(9, Side::Buy, 1), Code::Applied)]);
    let has_fill = describe_order_events(&executed, 0).iter().any(|event| event.starts_with("filled"));
    assert!(!has_fill, "an order was filled after its scheduled cancellation");
}

#[test]
#[should_panic(expected = "an expired order failed a post-only one")]
fn known_issue_an_order_that_expired_in_a_skipped_slot_fails_a_post_only_order() {
    let pair = &mut start_pair(|tables| add_seats(tables, &[0, 0]));
    assert_codes(pair, [(0, build_expiring_ask(1, 10), Code::Applied)]);
    pair.chain.slot = Slot(20);
    let order = build_placement(build_quote(2, Side::Buy, ASK_PRICE, 1), TimeInForce::PostOnly);
    let codes = list_codes(&pair.execute_instructions([(1, order)]));
    assert_ne!(codes, [Code::WouldCross], "an expired order failed a post-only one");
}

#[test]
#[should_panic(expected = "a guardian's trade key approved a sponsorship")]
fn known_issue_a_trade_key_counts_as_its_wallets_approval() {
    let pair = &mut start_pair(|tables| tables.wallets[2].trade_key = get_key(8));
    assert_eq!(execute_signed(pair, &[1, 2], None, build_guardians(&[2], 1, true)), Code::Applied);
    let mut body = pair.chain.build_body(2, 0, Instruction::Noop);
    body.envelope.fee_account = get_account(1, 0);
    body.add_sponsor(WalletId(1)).unwrap();
    let entry =
        Signing::Simulated.sign_transaction(&body, |wallet| get_key(if wallet.0 == 2 { 8 } else { 1 }));
    let codes = list_codes(&pair.execute_block(pair.chain.build_block(&[entry]), Strategy::Serial));
    assert_ne!(codes, [Code::Applied], "a guardian's trade key approved a sponsorship");
}

#[test]
#[should_panic(expected = "a withdrawal with four guardians needs fee funds")]
fn known_issue_four_guardians_prevent_an_exit_without_fee_funds() {
    let pair = &mut start_pair(|tables| {
        add_seats(tables, &[0, 0]);
        tables.accounts[get_account(9, 0).to_index()].balance += INITIAL_BALANCE - SEAT_FUNDS - 10;
        tables.accounts[get_account(1, 0).to_index()].balance = 10;
    });
    let guardians = ShortList::try_from_iter([2, 3, 4, 5].map(WalletId)).unwrap();
    let mut execute_approved = |fee, instruction| {
        let mut body = pair.chain.build_body(1, pair.chain.tables.wallets[1].nonce, instruction);
        (body.cosigners, body.envelope.fee) = (guardians.clone(), fee);
        let entry = Signing::Simulated.sign_transaction(&body, |wallet| get_key(wallet.to_index()));
        list_codes(&pair.execute_block(pair.chain.build_block(&[entry]), Strategy::Serial))[0]
    };
    // The fee empties the fee account.
    assert_eq!(execute_approved(10, build_guardians(&[2, 3, 4, 5], 4, true)), Code::Applied);
    let withdrawal = Instruction::Withdraw { market: MARKET, account: get_account(1, 1), amount: 1 };
    let codes = [2, 4].map(|fee| execute_approved(fee, withdrawal.clone()));
    assert_ne!(
        codes,
        [Code::FeeTooLow, Code::InsufficientFeeFunds],
        "a withdrawal with four guardians needs fee funds"
    );
}
