//! Deadlines in block time.

use mesa_differential::get_account;
use mesa_types::limits::MAX_HOLD_LIFETIME_SLOTS;
use mesa_types::{Code, Event, Expiry, Instruction, Leg, Reference, SelfTrade, Side, Slot, TimeInForce};

use crate::support::*;

fn build_timed_hold(deadline_ms: u64) -> Instruction {
    let leg = Leg { from: get_account(1, 1), to: get_account(0, 1), amount: 9 };
    Instruction::PlaceTimedHold { leg, deadline_ms, reference: Reference::default() }
}

fn build_capture(hold_id: u64) -> Instruction {
    Instruction::CaptureHoldPart {
        from: get_account(1, 1),
        to: get_account(0, 1),
        hold_id,
        amount: 1,
        reference: Reference::default(),
    }
}

fn build_timed_order(client_order_id: u64, deadline_ms: u64) -> Instruction {
    let quote = build_quote(client_order_id, Side::Sell, ASK_PRICE, 9);
    Instruction::PlaceTimedOrder {
        market: MARKET,
        quote,
        time_in_force: TimeInForce::Gtc,
        self_trade: SelfTrade::CancelResting,
        deadline_ms,
    }
}

#[test]
fn the_first_block_after_an_outage_runs_captures_and_fills_nothing_that_is_due() {
    let mut pair = start_pair(|tables| add_seats(tables, &[0, 0, 0, 0]));
    assert_codes(
        &mut pair,
        [
            (1, build_timed_hold(10_000), Code::Applied),
            (1, build_timed_order(1, 10_000), Code::Applied),
            (2, build_order(2, Side::Sell, 9), Code::Applied),
            (2, Instruction::ScheduleTimedCancel { market: MARKET, deadline_ms: 10_000 }, Code::Applied),
        ],
    );
    let parent = pair.chain.clone();
    for (time_ms, expected_codes, expected_events) in [
        (9_999, [Code::Applied; 3], ["filled 1/1 9@100", "filled 2/2 1@100"]),
        (
            10_000,
            [Code::HoldExpired, Code::Applied, Code::Expired],
            ["expired 1/1 9@100", "expired 2/2 9@100"],
        ),
        (
            25_000,
            [Code::HoldExpired, Code::Applied, Code::Expired],
            ["expired 1/1 9@100", "expired 2/2 9@100"],
        ),
    ] {
        pair.chain.time_ms = time_ms;
        let mut bodies = [(0, build_capture(0)), (3, build_order(3, Side::Buy, 10)), (4, Instruction::Noop)]
            .map(|(sender, instruction)| pair.chain.build_body(sender, 0, instruction));
        bodies[2].set_deadline(10_000);
        let executed = execute_bodies(&mut pair, bodies);
        assert_eq!(list_codes(&executed), expected_codes);
        assert_eq!(describe_order_events(&executed, 1)[..2], expected_events);
        assert_eq!(pair.chain.tables.holds[0].amount, if time_ms < 10_000 { 8 } else { 0 });
        pair.roll_back_to(parent.clone());
    }
}

#[test]
fn a_timed_hold_has_a_lifetime_limit_and_keeps_its_unit() {
    let (mut pair, latest_ms) = (start_pair(|_| {}), 1_000 + 10 * MAX_HOLD_LIFETIME_SLOTS);
    pair.chain.time_ms = 1_000;
    let (from, to) = (get_account(1, 1), get_account(0, 1));
    let extend_timed = |hold_id, deadline_ms| Instruction::ExtendTimedHold {
        from,
        to,
        hold_id,
        added_amount: 0,
        deadline_ms,
    };
    let extend = |hold_id, slot| Instruction::ExtendHold {
        from,
        to,
        hold_id,
        added_amount: 1,
        expiry_slot: Slot(slot),
    };
    let executed = assert_codes(
        &mut pair,
        [
            (1, build_timed_hold(1_001), Code::Applied),
            (1, build_hold(1, 50).1, Code::Applied),
            (1, build_timed_hold(1_000), Code::HoldExpired),
            (1, build_timed_hold(latest_ms + 1), Code::InvalidParameter),
            (1, extend_timed(0, latest_ms + 1), Code::InvalidParameter),
            (1, extend_timed(0, latest_ms), Code::Applied),
            (1, extend(0, 0), Code::Applied),
            (1, extend(0, 60), Code::WrongHoldKind),
            (1, extend_timed(1, 2_000), Code::WrongHoldKind),
            (1, extend_timed(1, 0), Code::Applied),
        ],
    );
    assert_eq!(
        list_effects(&executed, 6),
        [Event::TimedHoldChanged { from, to, hold_id: 0, amount: 10, deadline_ms: latest_ms }]
    );
    let expiries = Vec::from_iter(pair.chain.tables.holds.iter().map(|hold| hold.get_expiry()));
    assert_eq!(expiries, [Expiry::Deadline(latest_ms), Expiry::Slot(Slot(50))]);
}

#[test]
fn the_hold_fee_counts_10_ms_as_one_slot() {
    let mut pair = start_pair(|tables| add_holds(tables, 1 << 18, Slot(1 << 20)));
    // With 2^18 holds, the wallet factor is 2 from 2^21 slots.
    assert_codes(
        &mut pair,
        [
            (1, build_timed_hold(10 << 21), Code::LimitExceeded),
            (1, build_timed_hold((10 << 21) - 1), Code::Applied),
        ],
    );
}

#[test]
fn the_end_of_a_block_takes_slots_before_deadlines() {
    let mut pair = start_pair(|tables| add_seats(tables, &[0, 0]));
    let (quote, time_in_force, self_trade) =
        (build_quote(3, Side::Sell, ASK_PRICE, 9), TimeInForce::Gtc, SelfTrade::CancelResting);
    assert_codes(
        &mut pair,
        [
            (1, build_timed_hold(2), Code::Applied),
            (1, build_timed_hold(1), Code::Applied),
            (1, build_hold(1, 5).1, Code::Applied),
            (1, build_timed_order(1, 2), Code::Applied),
            (1, build_timed_order(2, 1), Code::Applied),
            (
                1,
                Instruction::PlaceExpiringOrder {
                    market: MARKET,
                    quote,
                    time_in_force,
                    self_trade,
                    expiry_slot: Slot(5),
                },
                Code::Applied,
            ),
            (1, build_timed_order(4, (1 << 56) - 1), Code::Applied),
            (1, build_timed_order(5, 1 << 56), Code::InvalidParameter),
            (1, build_timed_order(5, 0), Code::InvalidParameter),
        ],
    );
    pair.chain.time_ms = 2;
    let executed = execute_bodies(&mut pair, []);
    let get_id = |event| match event {
        Event::HoldClosed { hold_id, .. } => hold_id,
        Event::OrderExpired(order) => order.client_order_id,
        event => panic!("the event is {event:?}, expected an expiry"),
    };
    assert_eq!(Vec::from_iter(list_effects(&executed, 0).into_iter().map(get_id)), [2, 1, 0, 3, 2, 1]);
}

#[test]
fn version_6_knows_no_deadline() {
    let mut pair = start_pair_under(6, |tables| add_seats(tables, &[0, 0]));
    let batch = Instruction::build_atomic_batch([build_timed_order(1, 9)]).unwrap();
    assert_codes(&mut pair, [(1, build_timed_hold(9), Code::Malformed), (1, batch, Code::Malformed)]);
    let mut body = pair.chain.build_body(1, 0, Instruction::Noop);
    body.set_deadline(9);
    assert_eq!(list_codes(&execute_bodies(&mut pair, [body])), [Code::Malformed]);
}
