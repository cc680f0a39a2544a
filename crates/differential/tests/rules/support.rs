//! States and instructions for the tests of single rules.

use mesa_differential::{Chain, ExecutorPair, Signing, build_payment_id, get_account};
use mesa_executor::Strategy;
use mesa_types::state::{Hold, Order, Seat, StateTables};
use mesa_types::{
    Code, Event, ExecutedBlock, Expiry, Funding, Identity, Instruction, Leg, LogPosition, MarketId, Quote,
    Reference, RuleSet, SelfTrade, ShortList, Side, Slot, TimeInForce, TransactionBody, WalletId,
};

pub const MARKET: MarketId = MarketId(0);
pub const SEAT_FUNDS: u64 = 10_000_000;
pub const ASK_PRICE: u64 = 100;

pub fn start_pair(configure: impl FnOnce(&mut StateTables)) -> ExecutorPair {
    start_pair_under(RuleSet::MAX_VERSION, configure)
}

pub fn start_pair_under(rules_version: u8, configure: impl FnOnce(&mut StateTables)) -> ExecutorPair {
    ExecutorPair::new(Chain { rules_version, ..Chain::new(40, configure) }, Signing::Simulated)
}

/// Gives wallet `i` a seat with `order_counts[i]` sell orders of one lot.
pub fn add_seats(tables: &mut StateTables, order_counts: &[u16]) {
    let book = &mut tables.markets[MARKET.to_index()];
    for (index, &order_count) in (0..).zip(order_counts) {
        let (wallet, base_locked) = (WalletId(index), u64::from(order_count));
        let mut seat = Seat { base_locked, quote_free: SEAT_FUNDS, ..Seat::new(wallet) };
        seat.set_order_count(order_count);
        book.seats.push(Seat { base_free: SEAT_FUNDS - base_locked, ..seat });
        (0..2).for_each(|asset| tables.accounts[get_account(index, asset).to_index()].balance -= SEAT_FUNDS);
        for client_order_id in 0..base_locked {
            let sequence = book.orders.len() as u64;
            let quote = build_quote(client_order_id, Side::Sell, ASK_PRICE, 1);
            book.orders.push(Order { sequence, ..Order::new(index, wallet, &quote) });
        }
    }
    book.market.set_next_sequence(book.orders.len() as u64);
}

/// Fills the market with sell orders, 30 of them wallet 0's. Wallets 14 and 15 have empty seats.
pub fn fill_market(tables: &mut StateTables) {
    add_seats(tables, &[&[30, 9_970][..], &[20_000; 12], &[0, 0]].concat());
}

/// Adds holds of one unit from wallet 1 to wallet 2.
pub fn add_holds(tables: &mut StateTables, count: u64, expiry_slot: Slot) {
    let (from, to) = (get_account(1, 1), get_account(2, 1));
    tables.holds.extend((0..count).map(|hold_id| Hold::new(from, to, hold_id, 1, Expiry::Slot(expiry_slot))));
    tables.accounts[from.to_index()].held = count;
    tables.wallets[1].nonce = count;
}

pub fn build_transfer(payer: u32, payee: u32, asset: u32) -> Instruction {
    let leg = Leg { from: get_account(payer, asset), to: get_account(payee, asset), amount: 1 };
    Instruction::Transfer { leg, reference: Reference::default() }
}

/// Executes a block of one transaction that `signers` sign, the sender first, and returns its code.
pub fn execute_signed(
    pair: &mut ExecutorPair,
    signers: &[u32],
    sponsor: Option<u32>,
    instruction: Instruction,
) -> Code {
    let (chain, wallets) = (&pair.chain, &pair.chain.tables.wallets);
    let mut envelope =
        chain.build_body(signers[0], wallets[signers[0] as usize].nonce, Instruction::Noop).envelope;
    envelope.fee_account = get_account(sponsor.unwrap_or(signers[0]), 0);
    let cosigners = ShortList::try_from_iter(signers[1..].iter().copied().map(WalletId)).unwrap();
    let mut body = TransactionBody::new(envelope, cosigners, instruction);
    sponsor.inspect(|sponsor| body.add_sponsor(WalletId(*sponsor)).unwrap());
    let entry = Signing::Simulated.sign_transaction(&body, |wallet| wallets[wallet.to_index()].key);
    list_codes(&pair.execute_block(chain.build_block(&[entry]), Strategy::Serial))[0]
}

/// Executes (sender, instruction, expected code) triples as one block.
#[track_caller]
pub fn assert_codes<const N: usize>(
    pair: &mut ExecutorPair,
    cases: [(u32, Instruction, Code); N],
) -> ExecutedBlock {
    let executed =
        pair.execute_instructions(cases.clone().map(|(sender, instruction, _)| (sender, instruction)));
    assert_eq!(list_codes(&executed), cases.map(|(.., code)| code));
    executed
}

/// Builds a body with a deadline that never passes, and with the payment ids of `id_numbers` at `position`.
pub fn build_with_ids(
    chain: &Chain,
    sender: u32,
    instruction: Instruction,
    position: LogPosition,
    id_numbers: &[u64],
) -> TransactionBody {
    let mut body = chain.build_body(sender, 0, instruction);
    body.set_deadline(u64::MAX).identity =
        Identity::new(position, id_numbers.iter().copied().map(build_payment_id)).unwrap();
    body
}

/// Executes `bodies` as one block, with the required fees and the wallets' keys. It sets each nonce that is not temporary.
pub fn execute_bodies(
    pair: &mut ExecutorPair,
    bodies: impl IntoIterator<Item = TransactionBody>,
) -> ExecutedBlock {
    let (chain, mut wallets) = (&pair.chain, pair.chain.tables.wallets.clone());
    let entries = Vec::from_iter(bodies.into_iter().map(|mut body| {
        if body.get_temporary_sequence().is_none() {
            let nonce = &mut wallets[body.envelope.wallet.to_index()].nonce;
            body.envelope.nonce = std::mem::replace(nonce, *nonce + 1);
        }
        body.envelope.fee = body.compute_required_fee(chain.rules_version, chain.tables.global.min_fee);
        Signing::Simulated.sign_transaction(&body, |wallet| wallets[wallet.to_index()].key)
    }));
    pair.execute_block(chain.build_block(&entries), Strategy::Parallel)
}

/// Builds a `reserve_payment_log` of `wallet` that takes any step and pays any price.
pub fn build_reservation(wallet: u32, page_count: u32) -> Instruction {
    Instruction::ReservePaymentLog {
        account: get_account(wallet, 0),
        page_count,
        max_step: u8::MAX,
        max_deposit: u64::MAX,
    }
}

/// Lists the events of receipt `index`, without the fee.
pub fn list_effects(executed: &ExecutedBlock, index: usize) -> Vec<Event> {
    executed
        .receipts
        .get(index)
        .unwrap()
        .iter_events()
        .filter(|event| !matches!(event, Event::Fee(_)))
        .collect()
}

pub fn get_balance(pair: &ExecutorPair, wallet: u32, asset: u32) -> u64 {
    pair.chain.tables.accounts[get_account(wallet, asset).to_index()].balance
}

pub fn build_hold(wallet: u32, expiry_slot: u64) -> (u32, Instruction) {
    let leg = Leg { from: get_account(wallet, 1), to: get_account(0, 1), amount: 1 };
    (wallet, Instruction::PlaceHold { leg, expiry_slot: Slot(expiry_slot), reference: Reference::default() })
}

pub fn build_quote(client_order_id: u64, side: Side, price: u64, quantity: u64) -> Quote {
    Quote { client_order_id, side, price, quantity }
}

pub fn build_order(client_order_id: u64, side: Side, quantity: u64) -> Instruction {
    build_placement(build_quote(client_order_id, side, ASK_PRICE, quantity), TimeInForce::Gtc)
}

pub fn build_placement(quote: Quote, time_in_force: TimeInForce) -> Instruction {
    Instruction::PlaceOrder {
        market: MARKET,
        quote,
        time_in_force,
        self_trade: SelfTrade::CancelResting,
        funding: Funding::Seat,
    }
}

pub fn build_replace(quotes: impl IntoIterator<Item = Quote>) -> Instruction {
    Instruction::ReplaceQuotes { market: MARKET, quotes: ShortList::try_from_iter(quotes).unwrap() }
}

pub fn build_schedule_cancel(slot: u64) -> Instruction {
    Instruction::ScheduleCancel { market: MARKET, cancel_at_slot: Slot(slot) }
}

/// Describes the order events of receipt `index` as "NAME WALLET/CLIENT_ORDER_ID QUANTITY@PRICE".
pub fn describe_order_events(executed: &ExecutedBlock, index: usize) -> Vec<String> {
    let events = executed.receipts.get(index).unwrap().iter_events().filter_map(|event| match event {
        Event::OrderPlaced(order) => Some(("placed", order)),
        Event::OrderCancelled(order) => Some(("cancelled", order)),
        Event::Fill { maker, .. } => Some(("filled", maker)),
        Event::OrderReduced { order, .. } => Some(("reduced", order)),
        Event::OrderExpired(order) => Some(("expired", order)),
        _ => None,
    });
    Vec::from_iter(events.map(|(name, order)| {
        format!("{name} {}/{} {}@{}", order.wallet.0, order.client_order_id, order.quantity, order.price)
    }))
}

/// Returns the `index` field of receipt `index`.
pub fn get_receipt_index(executed: &ExecutedBlock, index: usize) -> u16 {
    executed.receipts.get(index).unwrap().get_index()
}

pub fn list_codes(executed: &ExecutedBlock) -> Vec<Code> {
    executed
        .receipts
        .iter()
        .take(executed.block.get_entry_count())
        .map(|receipt| receipt.get_code())
        .collect()
}

pub fn count_events(executed: &ExecutedBlock, index: usize) -> usize {
    executed.receipts.get(index).unwrap().iter_events().count()
}
