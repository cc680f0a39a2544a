//! The topic `orders`: a wallet's seats, and its order events as derived from a receipt and its instruction.

use std::borrow::Cow;

use mesa_api::OrderUpdateKind::*;
use mesa_api::methods::GetOrders;
use mesa_api::{Commitment, MarketSeat, OrderUpdate, Update};
use mesa_storage::ChainPosition;
use mesa_types::limits::MAX_MARKET_ORDERS;
use mesa_types::receipt::OrderChange;
use mesa_types::{Code, Event, Instruction, MarketId, Quote, ReceiptView, Side, Transaction, WalletId};

use crate::backend::{Backend, RpcResult, build_not_found_error, check_limit, to_level};
use crate::state::read_seat;

/// Reads all seats of `wallet` from one state.
pub(crate) fn read_seats(
    backend: &Backend,
    wallet: WalletId,
    commitment: Commitment,
) -> RpcResult<(ChainPosition, Update)> {
    let view = backend.store.read_state(to_level(commitment));
    view.get_wallet(wallet).ok_or_else(|| build_not_found_error("wallet", wallet))?;
    let (position, mut seats, mut order_count) = (view.get_position(), Vec::new(), 0);
    // The reference retains a finalized height for only a few blocks, and listing the orders can take longer.
    let find_seat = |market| backend.reference.find_seat(position.height, market, wallet.0);
    let expected_seats =
        (0..view.list_markets().len() as u32).map(find_seat).collect::<RpcResult<Vec<_>>>()?;
    for (market, expected) in (0..).map(MarketId).zip(&expected_seats) {
        if let Some(seat) = read_seat(backend, &view, GetOrders { market, wallet }, expected)? {
            order_count += seat.orders.len();
            check_limit("the snapshot's order count", order_count, MAX_MARKET_ORDERS)?;
            seats.push(MarketSeat { market, seat });
        }
    }
    Ok((position, Update::OrdersSnapshot { seats }))
}

/// Returns the order that `event` concerns.
pub(super) fn get_order(event: Event) -> Option<OrderChange> {
    match event {
        Event::OrderPlaced(order)
        | Event::OrderCancelled(order)
        | Event::OrderExpired(order)
        | Event::OrderReduced { order, .. }
        | Event::Fill { maker: order, .. } => Some(order),
        _ => None,
    }
}

/// Appends the events of `receipt` that concern the orders of `wallet`. `entry` is empty for the block receipt.
pub(super) fn append_updates(
    updates: &mut Vec<OrderUpdate>,
    wallet: WalletId,
    entry: &[u8],
    receipt: ReceiptView<'_>,
) {
    let body = Transaction::decode(entry).ok().map(|transaction| transaction.body);
    let events = Vec::from_iter(receipt.iter_events());
    let Some(body) = body else { return append_instruction_updates(updates, wallet, receipt, None, &events) };
    let mut append = |instruction, events| {
        append_instruction_updates(
            updates,
            wallet,
            receipt,
            Some((body.envelope.wallet, instruction)),
            events,
        )
    };
    match receipt.get_code() {
        Code::Applied => {
            body.instruction.split_events(&events).for_each(|group| append(group.instruction, group.events))
        }
        _ => body.instruction.as_parts().iter().for_each(|instruction| append(instruction, &[])),
    }
}

/// `source` is the sender and the instruction that emitted `all_events`, or `None` for the block receipt.
fn append_instruction_updates(
    updates: &mut Vec<OrderUpdate>,
    wallet: WalletId,
    receipt: ReceiptView<'_>,
    source: Option<(WalletId, &Instruction)>,
    all_events: &[Event],
) {
    let instruction = source.map(|(_, instruction)| instruction);
    let own_instruction = instruction.filter(|_| source.is_some_and(|(sender, _)| sender == wallet));
    // The wallet's arriving order, with the lots that have neither been filled nor begun to rest.
    let mut arrival = match own_instruction {
        Some(
            &Instruction::PlaceOrder { market, quote, .. }
            | &Instruction::PlaceExpiringOrder { market, quote, .. }
            | &Instruction::PlaceTimedOrder { market, quote, .. },
        ) => {
            let Quote { client_order_id, side, price, quantity } = quote;
            Some(OrderChange { market, wallet, client_order_id, side, price, quantity })
        }
        _ => None,
    };
    let quotes = match own_instruction {
        Some(Instruction::ReplaceQuotes { quotes, .. }) => &quotes[..],
        _ => &[],
    };
    let transaction_id = receipt.get_id();
    let mut push_update = |kind, cause, order, remaining| {
        let OrderChange { market, client_order_id, side, price, quantity, .. } = order;
        updates.push(OrderUpdate {
            kind,
            cause,
            market,
            client_order_id,
            side,
            price,
            quantity,
            remaining,
            transaction_id,
        });
    };
    let mut events = all_events.iter().copied().enumerate().peekable();
    while let Some((event_index, event)) = events.next() {
        let Some(order) = get_order(event) else { continue };
        match (event, &mut arrival) {
            (Event::Fill { .. }, Some(taker)) => {
                taker.quantity = taker.quantity.saturating_sub(order.quantity);
                let fill = OrderChange { price: order.price, quantity: order.quantity, ..*taker };
                push_update(TakerFill, None, fill, taker.quantity);
            }
            _ if order.wallet != wallet => {}
            (Event::Fill { remaining, .. }, _) => push_update(MakerFill, None, order, remaining),
            (Event::OrderReduced { remaining, .. }, _) => push_update(Reduced, None, order, remaining),
            (Event::OrderExpired(_), _) => push_update(Cancelled, Some("expired".into()), order, 0),
            (Event::OrderPlaced(_), arrival) => {
                *arrival = None;
                push_update(Placed, None, order, order.quantity);
            }
            _ if order.is_skipped_quote() => {
                let quote = quotes.iter().find(|quote| quote.client_order_id == order.client_order_id);
                let quantity = quote.map_or(0, |quote| quote.quantity);
                push_update(Discarded, Some("skipped".into()), OrderChange { quantity, ..order }, 0);
            }
            (_, arrival) => {
                let cause = match instruction {
                    None => "scheduled",
                    Some(Instruction::FreezeSeat { .. } | Instruction::FreezeWallet { .. }) => "frozen",
                    // An eviction directly precedes a placement that crosses no order.
                    Some(Instruction::ReplaceQuotes { .. }) if own_instruction.is_none() => match events
                        .peek()
                    {
                        Some((_, Event::OrderPlaced(placed))) if !crosses_order(placed, &order) => "evicted",
                        _ => "expired",
                    },
                    _ if arrival.is_some_and(|arrival| crosses_order(&arrival, &order)) => "self_trade",
                    _ if own_instruction.is_none() || arrival.is_some() => "evicted",
                    _ if is_evicted_quote(&order, quotes, all_events[event_index + 1..].iter().copied()) => {
                        "evicted"
                    }
                    _ => "requested",
                };
                push_update(Cancelled, Some(cause.into()), order, 0);
            }
        }
    }
    if let Some(order) = arrival.filter(|order| order.quantity > 0) {
        push_update(Discarded, get_discard_cause(receipt.get_code()), order, 0);
    }
}

fn get_discard_cause(code: Code) -> Option<Cow<'static, str>> {
    match code {
        Code::Applied => Some("unfilled".into()),
        _ => serde_json::json!(code).as_str().map(|name| name.to_owned().into()),
    }
}

fn crosses_order(arrival: &OrderChange, order: &OrderChange) -> bool {
    match (arrival.side, order.side) {
        (Side::Buy, Side::Sell) => arrival.price >= order.price,
        (Side::Sell, Side::Buy) => arrival.price <= order.price,
        _ => false,
    }
}

/// Whether the cancelled `order` is one of `quotes` that was kept or had just been placed. Otherwise an equal quote
/// is placed or skipped in `later_events`.
fn is_evicted_quote(
    order: &OrderChange,
    quotes: &[Quote],
    later_events: impl Iterator<Item = Event>,
) -> bool {
    let OrderChange { wallet, client_order_id, side, price, quantity, .. } = *order;
    let has_same_id = |other: OrderChange| (other.wallet, other.client_order_id) == (wallet, client_order_id);
    quotes.contains(&Quote { client_order_id, side, price, quantity })
        && !later_events.filter_map(get_order).any(has_same_id)
}

#[cfg(test)]
mod tests {
    use mesa_types::*;

    use super::*;

    /// A full book is too large for the server's tests, so this one builds the receipts.
    #[test]
    fn evictions_differ_from_requested_cancels_and_self_trades() {
        let (market, wallet) = (MarketId(0), WalletId(1));
        let build_quote = |price| Quote { client_order_id: price, side: Side::Buy, price, quantity: 1 };
        let build_order =
            |side, price| OrderChange { market, wallet, client_order_id: price, side, price, quantity: 1 };
        let cancel_bid = |price| Event::OrderCancelled(build_order(Side::Buy, price));
        let cancel_ask = |price| Event::OrderCancelled(build_order(Side::Sell, price));
        let place_bid = |price| Event::OrderPlaced(build_order(Side::Buy, price));
        let order = Instruction::PlaceOrder {
            market,
            quote: build_quote(5),
            time_in_force: TimeInForce::Gtc,
            self_trade: SelfTrade::CancelResting,
            funding: Funding::Seat,
        };
        let quotes = ShortList::try_from_iter([1, 4, 5].map(build_quote)).unwrap();
        for (sender, instruction, events, expected) in [
            (2, order.clone(), vec![cancel_bid(1)], vec!["evicted"]),
            (1, order, vec![cancel_ask(5), cancel_ask(6), place_bid(5)], vec!["self_trade", "evicted"]),
            (
                1,
                Instruction::ReplaceQuotes { market, quotes: quotes.clone() },
                vec![cancel_bid(3), cancel_bid(4), place_bid(4), cancel_bid(1), place_bid(5)],
                vec!["requested", "requested", "evicted"],
            ),
            (
                2,
                Instruction::ReplaceQuotes { market, quotes: quotes.clone() },
                vec![cancel_ask(3), cancel_ask(4), place_bid(4), cancel_ask(6), place_bid(5)],
                vec!["expired", "expired", "evicted"],
            ),
            // An expiring order is replaced by an equal quote, which a later quote evicts.
            (
                1,
                Instruction::ReplaceQuotes { market, quotes },
                vec![cancel_bid(1), place_bid(1), cancel_bid(1), place_bid(5)],
                vec!["requested", "evicted"],
            ),
        ] {
            let envelope = Envelope {
                wallet: WalletId(sender),
                nonce: 0,
                expiry: Slot(9).into(),
                fee: 1,
                fee_account: AccountId(0),
            };
            let authorization =
                transaction::Authorization { public_key: PublicKey::ZERO, signature: Signature::ZERO };
            let (id, entry) = TransactionBody::new(envelope, ShortList::default(), instruction)
                .encode_signed(&ChainId::ZERO, |_, _| authorization);
            let (mut receipts, mut updates) = (ReceiptList::default(), Vec::new());
            receipts.push(id, Code::Applied, 0, &events);
            append_updates(&mut updates, wallet, &entry, receipts.get(0).unwrap());
            assert_eq!(Vec::from_iter(updates.iter().filter_map(|update| update.cause.as_deref())), expected);
        }
    }
}
