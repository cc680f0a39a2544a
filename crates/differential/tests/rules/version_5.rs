//! Each difference between rules versions 5 and 6, with its result under both.

use mesa_differential::{Signing, get_account, get_key};
use mesa_executor::Strategy;
use mesa_types::Code::*;
use mesa_types::{Instruction, Side, Slot, TimeInForce, Transaction};

use crate::support::*;
use crate::version_3::{build_bid, start_with_due_cancel};

#[test]
fn a_post_only_order_reads_at_most_16_stale_orders() {
    for (order_count, price, expected_codes) in [
        (16, ASK_PRICE, [Applied, Applied]),
        (17, ASK_PRICE, [Applied, LimitExceeded]),
        (256, ASK_PRICE, [Applied, LimitExceeded]),
        (15, ASK_PRICE + 1, [WouldCross, WouldCross]),
        (16, ASK_PRICE + 1, [WouldCross, LimitExceeded]),
    ] {
        for (rules_version, expected_code) in [5, 6].into_iter().zip(expected_codes) {
            let pair = &mut start_with_due_cancel(rules_version, order_count, 20);
            assert_codes(pair, [(2, build_bid(price, TimeInForce::PostOnly), expected_code)]);
        }
    }
}

/// Each instruction fails, and emits only its fee event. A `noop` runs after it only while the block is below its limit.
#[test]
fn work_that_a_failure_can_discard_counts_towards_the_block_cost_limit() {
    let build_order = |time_in_force| build_placement(build_quote(0, Side::Buy, ASK_PRICE, 1), time_in_force);
    let build_batch = |part| Instruction::build_atomic_batch([build_transfer(2, 1, 0), part]).unwrap();
    for (instruction, discard_cost) in [
        (build_order(TimeInForce::Fok), 10_000),
        (build_order(TimeInForce::Ioc), 0),
        (build_batch(build_order(TimeInForce::Fok)), 60_000),
        (build_batch(build_order(TimeInForce::Gtc)), 60_000),
        (build_batch(build_replace([])), 60_000),
        (build_batch(build_schedule_cancel(0)), 0),
    ] {
        for (rules_version, discard_cost) in [(5, 0), (6, discard_cost)] {
            let instructions = [(1, instruction.clone()), (1, Instruction::Noop)];
            let entries = start_pair(|_| {}).chain.sign_all(Signing::Simulated, instructions);
            let cost = Transaction::decode(&entries[0]).unwrap().compute_static_cost() + 25 + discard_cost;
            for (limit, expected_code) in [(cost, BlockCostExceeded), (cost + 1, Applied)] {
                let mut pair =
                    start_pair_under(rules_version, |tables| tables.global.block_cost_limit = limit);
                let executed = pair.execute_block(pair.chain.build_block(&entries), Strategy::Parallel);
                assert_eq!(
                    list_codes(&executed)[1],
                    expected_code,
                    "version {rules_version}: {instruction:?}"
                );
            }
        }
    }
}

#[test]
fn from_8_388_608_live_holds_every_wallet_pays_twice_the_minimum_fee() {
    let mut pair = start_pair(|tables| add_holds(tables, (1 << 23) - 1, Slot(u64::MAX)));
    let parent = pair.chain.clone();
    let (from, to) = (get_account(3, 1), get_account(0, 1));
    let build_extension =
        |slot| Instruction::ExtendHold { from, to, hold_id: 0, added_amount: 1, expiry_slot: Slot(slot) };
    let cases = [
        (build_hold(3, 100).1, 2, Applied),
        (build_hold(3, 100).1, 3, LimitExceeded),
        (build_hold(3, 100).1, 4, Applied),
        (build_extension(100), 2, Applied),
        (build_extension(101), 3, LimitExceeded),
        (build_extension(102), 4, Applied),
    ];
    let entries = Vec::from_iter((0..).zip(&cases).map(|(nonce, (instruction, fee, _))| {
        let mut body = parent.build_body(3, nonce, instruction.clone());
        body.envelope.fee = *fee;
        Signing::Simulated.sign_transaction(&body, |_| get_key(3))
    }));
    for (rules_version, expected_codes) in [(5, [Applied; 6]), (6, cases.map(|(.., code)| code))] {
        pair.chain.rules_version = rules_version;
        assert_eq!(
            list_codes(&pair.execute_block(pair.chain.build_block(&entries), Strategy::Serial)),
            expected_codes
        );
        pair.roll_back_to(parent.clone());
    }
}
