//! Every limit of the specification at its boundary, on both executors.

use mesa_differential::{Chain, ExecutorPair, INITIAL_BALANCE, Signing, get_account, get_key};
use mesa_executor::Strategy;
use mesa_types::state::{Hold, Order, Seat, StateTables};
use mesa_types::{
    AssetId, Code, ExecutedBlock, Funding, Instruction, Leg, MarketId, Quote, Reference, SelfTrade,
    ShortList, Side, Slot, TimeInForce, TransactionBody, WalletId,
};

const MARKET: MarketId = MarketId(0);
const SEAT_FUNDS: u64 = 10_000_000;
const ASK_PRICE: u64 = 100;

fn start_pair(configure: impl FnOnce(&mut StateTables)) -> ExecutorPair {
    ExecutorPair::new(Chain::new(40, configure), Signing::Simulated)
}

/// Gives wallet `i` a seat with `order_counts[i]` sell orders of one lot.
fn add_seats(tables: &mut StateTables, order_counts: &[u32]) {
    let book = &mut tables.markets[MARKET.to_index()];
    for (index, &order_count) in (0..).zip(order_counts) {
        let (wallet, base_locked) = (WalletId(index), u64::from(order_count));
        let seat = Seat { wallet, order_count, base_locked, quote_free: SEAT_FUNDS, ..Seat::default() };
        book.seats.push(Seat { base_free: SEAT_FUNDS - base_locked, ..seat });
        (0..2).for_each(|asset| tables.accounts[get_account(index, asset).to_index()].balance -= SEAT_FUNDS);
        for client_order_id in 0..base_locked {
            let sequence = book.orders.len() as u64;
            let order =
                Order { price: ASK_PRICE, quantity: 1, sequence, client_order_id, ..Order::default() };
            book.orders.push(Order { seat: index, wallet, side: Side::Sell as u8, ..order });
        }
    }
    book.market.next_sequence = book.orders.len() as u64;
}

/// Adds holds of one unit from wallet 1 to wallet 2.
fn add_holds(tables: &mut StateTables, count: u64, expiry_slot: Slot) {
    let (from, to) = (get_account(1, 1), get_account(2, 1));
    tables.holds.extend((0..count).map(|hold_id| Hold { from, to, hold_id, amount: 1, expiry_slot }));
    tables.accounts[from.to_index()].held = count;
    tables.wallets[1].nonce = count;
}

fn build_order(client_order_id: u64, side: Side, quantity: u64) -> Instruction {
    Instruction::PlaceOrder {
        market: MARKET,
        quote: Quote { client_order_id, side, price: ASK_PRICE, quantity },
        time_in_force: TimeInForce::Gtc,
        self_trade: SelfTrade::CancelResting,
        funding: Funding::Seat,
    }
}

fn build_replace(quote_count: u64, side: Side) -> Instruction {
    let quotes = (0..quote_count).map(|client_order_id| Quote {
        client_order_id,
        side,
        price: ASK_PRICE,
        quantity: 1,
    });
    Instruction::ReplaceQuotes { market: MARKET, quotes: ShortList::try_from_iter(quotes).unwrap() }
}

fn list_codes(executed: &ExecutedBlock) -> Vec<Code> {
    executed
        .receipts
        .iter()
        .take(executed.block.get_entry_count())
        .map(|receipt| receipt.get_code())
        .collect()
}

fn count_events(executed: &ExecutedBlock, index: usize) -> usize {
    executed.receipts.get(index).unwrap().iter_events().count()
}

#[test]
fn a_seat_holds_20_000_orders() {
    let mut pair = start_pair(|tables| add_seats(tables, &[19_999]));
    let executed = pair.execute_instructions([20_000, 20_001].map(|id| (0, build_order(id, Side::Sell, 1))));
    assert_eq!(list_codes(&executed), [Code::Applied, Code::LimitExceeded]);
}

#[test]
fn a_market_holds_250_000_orders() {
    let mut pair = start_pair(|tables| add_seats(tables, &[&[30, 9_969][..], &[20_000; 12]].concat()));
    let executed = pair.execute_instructions([
        (0, build_replace(32, Side::Sell)),
        (0, build_replace(31, Side::Sell)),
        (1, build_order(20_000, Side::Sell, 1)),
    ]);
    assert_eq!(list_codes(&executed), [Code::LimitExceeded, Code::Applied, Code::LimitExceeded]);
    assert_eq!(executed.receipts.get(0).unwrap().get_index(), 31);
    assert_eq!(executed.delta.markets[0].orders.0.len(), 31, "the delta lists only the changed orders");
}

#[test]
fn an_order_fills_4_096_times_and_rests_only_if_nothing_more_crosses() {
    for (resting_count, expected_taker_order_count) in [(4_096, 1), (4_097, 0)] {
        let mut pair = start_pair(|tables| add_seats(tables, &[resting_count, 0]));
        let genesis = pair.chain.clone();
        let executed = pair.execute_instructions([(1, build_order(0, Side::Buy, 5_000))]);
        assert_eq!(count_events(&executed, 0), 1 + 4_096 + expected_taker_order_count as usize);
        let taker = pair.chain.tables.markets[0].seats[1];
        assert_eq!((taker.base_free, taker.order_count), (SEAT_FUNDS + 4_096, expected_taker_order_count));
        pair.roll_back_to(genesis);
    }
}

#[test]
fn entries_after_the_cost_limit_are_rejected() {
    // A noop has 133 bytes, one signature and one fee event.
    const NOOP_COST: u64 = 133 + 100 + 25;
    for (limit, expected_applied_count) in
        [(300 * NOOP_COST, 300), (300 * NOOP_COST + 1, 301), (1, 1), (0, 0)]
    {
        let mut pair = start_pair(|tables| tables.global.block_cost_limit = limit);
        let executed = pair.execute_instructions((0..400).map(|index| (index % 40, Instruction::Noop)));
        let mut expected = vec![Code::Applied; expected_applied_count];
        expected.resize(400, Code::BlockCostExceeded);
        assert_eq!(list_codes(&executed), expected, "limit {limit}");
    }
}

#[test]
fn a_crossing_replace_costs_its_resting_orders() {
    let mut pair = start_pair(|tables| {
        add_seats(tables, &[20_000, 1]);
        tables.global.block_cost_limit = 2 * 25 * 20_000;
    });
    let executed = pair.execute_instructions(vec![(0, build_replace(1, Side::Buy)); 3]);
    assert_eq!(list_codes(&executed), [Code::WouldCross, Code::WouldCross, Code::BlockCostExceeded]);
}

#[test]
fn a_block_closes_4_096_expired_holds() {
    let mut pair = start_pair(|tables| add_holds(tables, 4_097, Slot(4)));
    assert_eq!([(); 3].map(|()| count_events(&pair.execute_instructions([]), 0)), [4_096, 1, 0]);
}

#[test]
fn the_ledger_holds_4_194_304_live_holds() {
    let mut pair = start_pair(|tables| add_holds(tables, (1 << 22) - 1, Slot(100)));
    let leg = Leg { from: get_account(3, 0), to: get_account(4, 0), amount: 1 };
    let place_hold = Instruction::PlaceHold { leg, expiry_slot: Slot(100), reference: Reference::default() };
    let executed = pair.execute_instructions(vec![(3, place_hold); 2]);
    assert_eq!(list_codes(&executed), [Code::Applied, Code::LimitExceeded]);
}

#[test]
fn scheduled_cancels_stop_at_50_000_events() {
    for (third_order_count, expected_event_counts) in [(9_999, [50_004, 0]), (10_000, [50_000, 5])] {
        let mut pair = start_pair(|tables| {
            add_seats(tables, &[20_000, 20_000, third_order_count, 5]);
            tables.markets[0].seats.iter_mut().for_each(|seat| seat.cancel_at_slot = Slot(4));
        });
        assert_eq!([(); 2].map(|()| count_events(&pair.execute_instructions([]), 0)), expected_event_counts);
    }
}

#[test]
fn the_registry_holds_1_024_assets_and_1_024_markets() {
    let create_asset = Instruction::CreateAsset { issuer: WalletId(1), decimals: 18, symbol: [b'Z'; 16] };
    let create_market = Instruction::CreateMarket {
        base_asset: AssetId(0),
        quote_asset: AssetId(1),
        tick_size: 1,
        lot_size: 1,
    };
    for (instruction, existing_count) in [(create_asset, 3), (create_market, 2)] {
        let mut pair = start_pair(|_| {});
        let genesis = pair.chain.clone();
        let codes = list_codes(&pair.execute_instructions(vec![(0, instruction); 1_025 - existing_count]));
        assert_eq!(codes, [vec![Code::Applied; 1_024 - existing_count], vec![Code::LimitExceeded]].concat());
        pair.roll_back_to(genesis);
    }
}

#[test]
fn a_settlement_has_64_legs_and_32_signers_and_is_atomic() {
    for (last_amount, expected_code, expected_event_count) in
        [(1, Code::Applied, 129), (INITIAL_BALANCE, Code::InsufficientFunds, 1)]
    {
        let mut pair = start_pair(|_| {});
        let legs = (0..64).map(|index| Leg {
            from: get_account(index % 32, 1),
            to: get_account(39, 1),
            amount: if index == 63 { last_amount } else { 1 },
        });
        let settle = Instruction::Settle {
            legs: ShortList::try_from_iter(legs).unwrap(),
            reference: Reference::default(),
        };
        let cosigners = ShortList::try_from_iter((1..32).map(WalletId)).unwrap();
        let body = TransactionBody { cosigners, ..pair.chain.build_body(0, 0, settle) };
        let entry = Signing::Simulated.sign_transaction(&body, |wallet| get_key(wallet.to_index()));
        let executed = pair.execute_block(pair.chain.build_block(&[entry]), Strategy::Serial);
        assert_eq!(
            (list_codes(&executed), count_events(&executed, 0)),
            (vec![expected_code], expected_event_count)
        );
        assert_eq!(executed.delta.accounts.0.len(), if expected_code == Code::Applied { 33 } else { 0 });
    }
}

#[test]
fn the_last_nonce_is_never_consumed() {
    let mut pair = start_pair(|tables| tables.wallets[1].nonce = u64::MAX - 1);
    let executed = pair.execute_instructions(vec![(1, Instruction::Noop); 2]);
    assert_eq!(list_codes(&executed), [Code::Applied, Code::WrongNonce]);
}

#[test]
fn the_supply_reaches_the_u64_maximum() {
    let mut pair = start_pair(|_| {});
    let mint = |amount| (0, Instruction::Mint { asset: AssetId(0), account: get_account(0, 0), amount });
    let executed = pair.execute_instructions([mint(u64::MAX - 40 * INITIAL_BALANCE), mint(1)]);
    assert_eq!(list_codes(&executed), [Code::Applied, Code::Overflow]);
}

#[test]
fn a_block_holds_32_768_empty_entries() {
    let mut pair = start_pair(|_| {});
    let executed = pair.execute_block(pair.chain.build_block(&vec![Vec::new(); 32_768]), Strategy::Parallel);
    assert_eq!(list_codes(&executed), vec![Code::Malformed; 32_768]);
}
