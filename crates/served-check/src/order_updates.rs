//! The JSON that `docs/api.md` prescribes for the topic `orders`.

use mesa_auditor::records::{BUY, Market, Order, Seat};
use mesa_auditor::transaction::{Instruction, NewOrder, Quote};
use mesa_auditor::{Event, OrderEvent, Receipt, Table, get_code_name};
use serde_json::{Value, json};

use crate::block::AuditedBlock;
use crate::expected::{encode_order, encode_seat, encode_side};
use crate::parts::list_part_indexes;
use crate::window::Window;

/// Returns the order that `event` concerns.
pub(crate) fn get_order(event: &Event) -> Option<OrderEvent> {
    match *event {
        Event::OrderPlaced(order)
        | Event::OrderCancelled(order)
        | Event::OrderExpired(order)
        | Event::OrderReduced { order, .. }
        | Event::Fill { order, .. } => Some(order),
        _ => None,
    }
}

/// Returns the snapshot of `wallet` after the block at `height`, if `window` has that state.
pub(crate) fn encode_snapshot(window: &Window, wallet: u32, height: u64) -> Option<Value> {
    let mut seats = Vec::new();
    for market in 0..window.read_table::<Market>(Table::Markets, height)?.len() as u32 {
        for seat in window
            .read_table::<Seat>(Table::Seats(market), height)?
            .iter()
            .filter(|seat| seat.wallet == wallet)
        {
            let mut orders = window.read_table::<Order>(Table::Orders(market), height)?;
            orders.retain(|order| order.quantity > 0 && order.wallet == wallet);
            orders.sort_by_key(|order| order.sequence);
            let mut item = encode_seat(seat);
            (item["market"], item["orders"]) = (market.into(), orders.iter().map(encode_order).collect());
            seats.push(item);
        }
    }
    Some(json!({"type": "orders_snapshot", "seats": seats}))
}

pub(crate) fn list_order_updates(block: &AuditedBlock, wallet: u32) -> Vec<Value> {
    let mut updates = Vec::new();
    for (index, receipt) in block.iter_receipts().filter(|(_, receipt)| !receipt.is_rejected()) {
        // The sender follows the version byte. Reading it there saves decoding other wallets' payments.
        let is_sender = block.get_entry(index).get(1..5) == Some(&wallet.to_le_bytes());
        if is_sender
            || receipt
                .iter_events()
                .any(|event| get_order(&event).is_some_and(|order| order.wallet == wallet))
        {
            let Some(view) = block.get_transaction(index) else {
                append_updates(&mut updates, wallet, &receipt, receipt.iter_events(), None, is_sender);
                continue;
            };
            let part_indexes = list_part_indexes(&view, &receipt);
            for (part_index, (instruction, _)) in view.list_parts().iter().enumerate() {
                if matches!(instruction, Instruction::Transfer(_)) {
                    continue;
                }
                let events =
                    receipt.iter_events().zip(&part_indexes).filter(|(_, index)| **index == Some(part_index));
                append_updates(
                    &mut updates,
                    wallet,
                    &receipt,
                    events.map(|(event, _)| event),
                    Some(instruction),
                    is_sender,
                );
            }
        }
    }
    updates
}

fn to_quote(&OrderEvent { client_order_id, side, price, quantity, .. }: &OrderEvent) -> Quote {
    Quote { client_order_id, side, price, quantity }
}

pub(crate) fn get_new_order(instruction: &Instruction) -> Option<&NewOrder> {
    match instruction {
        Instruction::PlaceOrder(order) => Some(order),
        Instruction::PlaceExpiringOrder { order, .. } => Some(order),
        _ => None,
    }
}

fn append_updates(
    updates: &mut Vec<Value>,
    wallet: u32,
    receipt: &Receipt,
    events: impl Iterator<Item = Event>,
    instruction: Option<&Instruction>,
    is_sender: bool,
) {
    let mut push_update = |kind: &str, cause: Option<&str>, market: u32, quote: Quote, remaining: u64| {
        updates.push(json!({"kind": kind, "cause": cause, "market": market, "clientOrderId": quote.client_order_id.to_string(),
            "side": encode_side(quote.side), "price": quote.price.to_string(), "quantity": quote.quantity.to_string(),
            "remaining": remaining.to_string(), "transactionId": hex::encode(receipt.id)}))
    };
    let own_order = instruction.and_then(get_new_order).filter(|_| is_sender);
    let mut open_quantity = own_order.map_or(0, |order| order.quote.quantity);
    let events = Vec::from_iter(events.filter_map(|event| Some((event, get_order(&event)?))));
    for (position, &(event, order)) in events.iter().enumerate() {
        let (market, quote) = (order.market, to_quote(&order));
        match (event, own_order, instruction) {
            (Event::Fill { .. }, Some(taker), _) => {
                open_quantity -= quote.quantity;
                let fill = Quote { price: quote.price, quantity: quote.quantity, ..taker.quote };
                push_update("taker_fill", None, market, fill, open_quantity);
            }
            _ if order.wallet != wallet => {}
            (Event::Fill { remaining, .. }, ..) => push_update("maker_fill", None, market, quote, remaining),
            (Event::OrderReduced { remaining, .. }, ..) => {
                push_update("reduced", None, market, quote, remaining)
            }
            (Event::OrderExpired(_), ..) => push_update("cancelled", Some("expired"), market, quote, 0),
            (Event::OrderPlaced(_), ..) => {
                open_quantity = 0;
                push_update("placed", None, market, quote, quote.quantity);
            }
            (.., Some(Instruction::ReplaceQuotes { quotes, .. })) if quote.quantity == 0 => {
                for skipped in quotes.iter().filter(|other| other.client_order_id == quote.client_order_id) {
                    push_update("discarded", Some("skipped"), market, *skipped, 0);
                }
            }
            _ => {
                let cause = get_cancel_cause(&order, &events[position + 1..], instruction, is_sender);
                push_update("cancelled", Some(cause), market, quote, 0);
            }
        }
    }
    if let Some(order) = own_order.filter(|_| open_quantity > 0) {
        let cause = if receipt.code == 0 { Some("unfilled") } else { get_code_name(receipt.code) };
        push_update("discarded", cause, order.market, Quote { quantity: open_quantity, ..order.quote }, 0);
    }
}

fn get_cancel_cause(
    order: &OrderEvent,
    later_events: &[(Event, OrderEvent)],
    instruction: Option<&Instruction>,
    is_sender: bool,
) -> &'static str {
    let is_requoted = || {
        (later_events.iter())
            .any(|(_, later)| later.wallet == order.wallet && later.client_order_id == order.client_order_id)
    };
    let is_crossed = |quote: &Quote| {
        let [bid, ask] =
            if order.side == BUY { [order.price, quote.price] } else { [quote.price, order.price] };
        quote.side != order.side && bid >= ask
    };
    match instruction {
        None => "scheduled",
        Some(Instruction::FreezeSeat { .. } | Instruction::FreezeWallet { .. }) => "frozen",
        Some(Instruction::CancelOrder { .. }) => "requested",
        Some(Instruction::ReplaceQuotes { quotes, .. })
            if is_sender && (!quotes.contains(&to_quote(order)) || is_requoted()) =>
        {
            "requested"
        }
        Some(Instruction::ReplaceQuotes { .. }) if !is_sender => match later_events.first() {
            Some((Event::OrderPlaced(_), placed)) if !is_crossed(&to_quote(placed)) => "evicted",
            _ => "expired",
        },
        Some(instruction)
            if is_sender && get_new_order(instruction).is_some_and(|new| is_crossed(&new.quote)) =>
        {
            "self_trade"
        }
        Some(_) => "evicted",
    }
}
