//! The JSON that `docs/api.md` prescribes for the auditor's records and receipts.

use std::collections::BTreeMap;

use mesa_auditor::records::{Account, Asset, BUY, Deadline, Hold, Market, Order, Seat};
use mesa_auditor::{Event, OrderEvent, Receipt};
use serde_json::{Value, json};

use crate::block::{AuditedBlock, Position};
use crate::order_updates::{get_new_order, get_order, list_order_updates};
use crate::parts::list_part_indexes;
use crate::records::{ExpectedEvent, ExpectedRecord, get_posting};
use crate::window::Window;

pub(crate) fn encode_side(side: u8) -> &'static str {
    if side == BUY { "buy" } else { "sell" }
}

/// A flag that is not set is absent.
fn encode_flag(is_set: bool) -> Option<bool> {
    is_set.then_some(true)
}

/// Returns the field for a time if `is_timed`, and otherwise that for a slot.
fn encode_deadline(deadline: Deadline, is_timed: bool) -> Option<u64> {
    (deadline.is_timed == is_timed && deadline.value != 0).then_some(deadline.value)
}

pub(crate) fn encode_account(id: u32, account: &Account) -> Value {
    json!({"id": id, "wallet": account.wallet, "asset": account.asset,
        "balance": account.balance.to_string(), "held": account.held.to_string(),
        "isFrozen": encode_flag(account.is_frozen())})
}

pub(crate) fn encode_asset(id: usize, asset: &Asset) -> Value {
    let symbol =
        String::from_iter(asset.symbol.iter().filter(|byte| **byte != 0).map(|byte| char::from(*byte)));
    json!({"id": id, "symbol": symbol, "decimals": asset.decimals, "issuer": asset.issuer, "supply": asset.supply.to_string(),
        "isFreezable": encode_flag(asset.is_freezable != 0)})
}

pub(crate) fn encode_market(id: usize, market: &Market) -> Value {
    json!({"id": id, "baseAsset": market.base_asset, "quoteAsset": market.quote_asset,
        "tickSize": market.tick_size.to_string(), "lotSize": market.lot_size.to_string(),
        "isCancelOnly": encode_flag(market.is_cancel_only != 0)})
}

fn encode_hold(hold: &Hold) -> Value {
    let expiry = hold.get_expiry();
    json!({"from": hold.get_from(), "to": hold.get_to(), "holdId": hold.hold_id, "amount": hold.amount.to_string(),
        (if expiry.is_timed { "deadlineMs" } else { "expirySlot" }): expiry.value})
}

/// Returns the item of `getHolds` and `getHold`.
pub(crate) fn encode_live_hold(hold: &Hold, window: &Window) -> Value {
    let mut fields = encode_hold(hold);
    if hold.get_expiry().is_timed {
        fields["expirySlot"] = ((1u64 << 53) - 1).into();
    }
    if let Some(terms_hash) =
        if hold.has_terms() { window.find_terms_hash(hold).map(Some) } else { Some(None) }
    {
        fields["termsHash"] = terms_hash.map(hex::encode).into();
    }
    fields
}

pub(crate) fn encode_seat(seat: &Seat) -> Value {
    json!({"baseFree": seat.base.free.to_string(), "baseLocked": seat.base.locked.to_string(),
        "quoteFree": seat.quote.free.to_string(), "quoteLocked": seat.quote.locked.to_string(),
        "isBaseFrozen": encode_flag(seat.is_base_frozen != 0), "isQuoteFrozen": encode_flag(seat.is_quote_frozen != 0),
        "cancelAtSlot": encode_deadline(seat.get_cancel_deadline(), false), "cancelAtMs": encode_deadline(seat.get_cancel_deadline(), true)})
}

pub(crate) fn encode_order(order: &Order) -> Value {
    json!({"clientOrderId": order.client_order_id.to_string(), "side": encode_side(order.get_side()),
        "price": order.price.to_string(), "quantity": order.quantity.to_string(), "sequence": order.sequence,
        "expirySlot": encode_deadline(order.get_expiry(), false), "deadlineMs": encode_deadline(order.get_expiry(), true)})
}

/// Returns the best `depth` levels of each side of a market's order table.
pub(crate) fn encode_book(orders: &[Order], depth: usize) -> Value {
    let mut sides: [BTreeMap<u64, u128>; 2] = Default::default();
    for order in orders.iter().filter(|order| order.quantity > 0) {
        *sides[usize::from(order.get_side())].entry(order.price).or_default() += u128::from(order.quantity);
    }
    let encode_level =
        |(price, lots): (&u64, &u128)| json!({"price": price.to_string(), "quantity": lots.to_string()});
    let [bids, asks] = &sides;
    json!({"bids": Value::from_iter(bids.iter().rev().take(depth).map(encode_level)),
        "asks": Value::from_iter(asks.iter().take(depth).map(encode_level))})
}

pub(crate) fn encode_event(event: Event) -> Value {
    let (name, mut fields) = match event {
        Event::Fee(_)
        | Event::Debit(_)
        | Event::Credit(_)
        | Event::OrderPlaced(_)
        | Event::OrderCancelled(_)
        | Event::OrderExpired(_)
        | Event::Fill { .. }
        | Event::PaymentRecorded { .. }
        | Event::OrderReduced { .. } => return json!(ExpectedEvent::from(event)),
        Event::WalletOpened { wallet } => ("wallet_opened", json!({"wallet": wallet})),
        Event::AccountOpened { account, wallet, asset } => {
            ("account_opened", json!({"account": account, "wallet": wallet, "asset": asset}))
        }
        Event::AssetCreated { asset } => ("asset_created", json!({"asset": asset})),
        Event::MarketCreated { market } => ("market_created", json!({"market": market})),
        Event::SetScheduled { number, start_slot } => {
            ("set_scheduled", json!({"number": number, "startSlot": start_slot}))
        }
        Event::AccountFrozen { account, is_frozen } => {
            ("account_frozen", json!({"account": account, "isFrozen": is_frozen}))
        }
        Event::SeatFrozen { market, wallet, asset, is_frozen } => (
            "seat_frozen",
            json!({"market": market, "wallet": wallet, "asset": asset, "isFrozen": is_frozen}),
        ),
        Event::WalletRecovered { wallet } => ("wallet_recovered", json!({"wallet": wallet})),
        Event::PaymentFailed { index, code } => {
            ("payment_failed", json!({"index": index, "code": mesa_auditor::get_code_name(code)}))
        }
        Event::InstructionStarted { index } => ("instruction_started", json!({"index": index})),
        Event::MarketStatusSet { market, is_cancel_only } => {
            ("market_status_set", json!({"market": market, "isCancelOnly": is_cancel_only}))
        }
        Event::HoldPlaced(hold) if hold.get_expiry().is_timed => ("timed_hold_placed", encode_hold(&hold)),
        Event::HoldChanged(hold) if hold.get_expiry().is_timed => ("timed_hold_changed", encode_hold(&hold)),
        Event::AcceptanceRequested { from, to, hold_id, terms_hash } => (
            "acceptance_requested",
            json!({"from": from, "to": to, "holdId": hold_id, "termsHash": hex::encode(terms_hash)}),
        ),
        Event::HoldRejected { from, to, hold_id, reason } => (
            "hold_rejected",
            json!({"from": from, "to": to, "holdId": hold_id, "reason": String::from_utf8_lossy(&reason)}),
        ),
        Event::AcceptanceSet { wallet, requires_acceptance } => {
            ("acceptance_set", json!({"wallet": wallet, "requiresAcceptance": requires_acceptance}))
        }
        Event::GuardiansChanged { wallet, guardian, is_added } => {
            ("guardians_changed", json!({"wallet": wallet, "guardian": guardian, "isAdded": is_added}))
        }
        Event::PaymentRepeated { wallet, index, height, code } => (
            "payment_repeated",
            json!({"wallet": wallet, "index": index, "height": height, "code": mesa_auditor::get_code_name(code)}),
        ),
        Event::PaymentLogResized { wallet, page_count, first_index, deposit } => (
            "payment_log_resized",
            json!({"wallet": wallet, "pageCount": page_count, "firstIndex": first_index, "deposit": deposit.to_string()}),
        ),
        Event::CapacitySet { number } => ("capacity_set", json!({"number": number})),
        Event::RegistrarSet { wallet, is_registrar } => {
            ("registrar_set", json!({"wallet": wallet, "isRegistrar": is_registrar}))
        }
        Event::OpeningRestricted { is_opening_restricted } => {
            ("opening_restricted", json!({"isOpeningRestricted": is_opening_restricted}))
        }
        Event::HoldChanged(hold) => ("hold_changed", encode_hold(&hold)),
        Event::HoldPlaced(hold) => ("hold_placed", encode_hold(&hold)),
        Event::HoldClosed { from, to, hold_id, amount, reason } => {
            let reason = ["captured", "voided", "expired"][usize::from(reason)];
            (
                "hold_closed",
                json!({"from": from, "to": to, "holdId": hold_id, "amount": amount.to_string(), "reason": reason}),
            )
        }
    };
    fields["type"] = name.into();
    fields
}

/// Returns the record of the receipt at `index`, without its time and commitment.
pub(crate) fn encode_record(slot: u64, position: Position, entry: &[u8], receipt: &Receipt) -> Value {
    json!(ExpectedRecord::new(slot, position, entry, receipt))
}

/// Returns the summary of `block`, without its time.
pub(crate) fn encode_block(block: &AuditedBlock) -> Value {
    let head = &block.head;
    json!({"id": hex::encode(head.block_id), "slot": head.slot, "height": head.height,
        "parentId": hex::encode(block.header.parent_id), "stateHash": hex::encode(head.state_hash),
        "receiptsHash": hex::encode(head.receipts_hash), "resultHash": hex::encode(head.compute_result_hash())})
}

/// Returns the account whose balance `event` changes.
pub(crate) fn get_posted_account(event: &Event) -> Option<u32> {
    get_posting(*event).map(|(_, posting)| posting.account)
}

/// Returns the accounts whose subscribers receive `event`.
pub(crate) fn get_concerned_accounts(event: &Event) -> [Option<u32>; 2] {
    match *event {
        Event::AccountOpened { account, .. } | Event::AccountFrozen { account, .. } => [Some(account), None],
        Event::HoldPlaced(hold) | Event::HoldChanged(hold) => [Some(hold.get_from()), Some(hold.get_to())],
        Event::HoldClosed { from, to, .. }
        | Event::AcceptanceRequested { from, to, .. }
        | Event::HoldRejected { from, to, .. } => [Some(from), Some(to)],
        _ => [get_posted_account(event), None],
    }
}

/// A subscription's topic.
#[derive(Clone, Debug)]
pub(crate) enum Topic {
    Slots,
    Blocks,
    Accounts(Vec<u32>),
    Book(u32),
    Trades(u32),
    Fills(u32),
    Orders(u32),
}

impl Topic {
    pub fn encode_topic(&self) -> Value {
        match self {
            Self::Slots => json!({"type": "slots"}),
            Self::Blocks => json!({"type": "blocks"}),
            Self::Accounts(accounts) => json!({"type": "accounts", "accounts": accounts}),
            Self::Book(market) => json!({"type": "book", "market": market}),
            Self::Trades(market) => json!({"type": "trades", "market": market}),
            Self::Fills(wallet) => json!({"type": "fills", "wallet": wallet}),
            Self::Orders(wallet) => json!({"type": "orders", "wallet": wallet}),
        }
    }

    /// Returns the update that `block` yields, if any. A record is reduced to its position.
    pub fn encode_update(&self, block: &AuditedBlock) -> Option<Value> {
        let (name, field, items) = match self {
            Self::Slots => return Some(json!({"type": "slot"})),
            Self::Blocks => {
                let mut update = encode_block(block);
                update["type"] = "block".into();
                return Some(update);
            }
            Self::Accounts(accounts) => {
                let is_selected =
                    |event| get_concerned_accounts(&event).iter().flatten().any(|id| accounts.contains(id));
                let receipts =
                    block.iter_receipts().filter(|(_, receipt)| receipt.iter_events().any(is_selected));
                let records =
                    receipts.map(|(index, _)| json!({"height": block.head.height, "entryIndex": index}));
                ("transactions", "transactions", records.collect())
            }
            Self::Orders(wallet) => ("orders", "events", list_order_updates(block, *wallet)),
            Self::Book(market) => ("book_delta", "changes", list_level_changes(block, *market)),
            Self::Trades(market) => {
                ("trades", "trades", list_trades(block, |maker, _| maker.market == *market))
            }
            Self::Fills(wallet) => (
                "trades",
                "trades",
                list_trades(block, |maker, taker| maker.wallet == *wallet || taker == *wallet),
            ),
        };
        (!items.is_empty()).then(|| json!({"type": name, field: items}))
    }
}

/// Returns the net changes of `market`, the buy side first and by ascending price.
fn list_level_changes(block: &AuditedBlock, market: u32) -> Vec<Value> {
    let mut levels: BTreeMap<(u8, u64), [u128; 2]> = BTreeMap::new();
    for event in block.iter_receipts().flat_map(|(_, receipt)| receipt.iter_events()) {
        if let Some(order) = get_order(&event)
            && order.market == market
        {
            let is_removal = !matches!(event, Event::OrderPlaced(_));
            levels.entry((order.side, order.price)).or_default()[usize::from(is_removal)] +=
                u128::from(order.quantity);
        }
    }
    levels.retain(|_, [added, removed]| added != removed);
    let encode_change = |((side, price), [added, removed]): ((u8, u64), [u128; 2])| {
        json!({"side": encode_side(side), "price": price.to_string(),
            "added": added.saturating_sub(removed).to_string(), "removed": removed.saturating_sub(added).to_string()})
    };
    levels.into_iter().map(encode_change).collect()
}

/// `is_selected` receives the resting order and the taker's wallet.
fn list_trades(block: &AuditedBlock, is_selected: impl Fn(&OrderEvent, u32) -> bool) -> Vec<Value> {
    let mut trades = Vec::new();
    for (index, receipt) in block.iter_receipts() {
        let decoded = std::cell::LazyCell::new(|| {
            block
                .get_transaction(index)
                .map(|view| (view.list_parts(), list_part_indexes(&view, &receipt), view))
        });
        for (event_index, event) in receipt.iter_events().enumerate() {
            if let Event::Fill { order: maker, remaining } = event
                && let Some((parts, part_indexes, view)) = &*decoded
                && let Some(order) =
                    part_indexes[event_index].and_then(|index| get_new_order(&parts.get(index)?.0))
                && is_selected(&maker, view.transaction.sender.wallet)
            {
                trades.push(json!({"market": maker.market, "transactionId": hex::encode(receipt.id),
                    "price": maker.price.to_string(), "quantity": maker.quantity.to_string(),
                    "makerSide": encode_side(maker.side), "makerWallet": maker.wallet,
                    "makerOrderId": maker.client_order_id.to_string(), "makerRemaining": remaining.to_string(),
                    "takerWallet": view.transaction.sender.wallet, "takerOrderId": order.quote.client_order_id.to_string()}));
            }
        }
    }
    trades
}

#[cfg(test)]
mod tests {
    use mesa_auditor::get_code_name;
    use mesa_types::ReceiptView;

    use super::*;

    /// A client decodes proven receipts and JSON with `mesa_api`, and nothing checks that at run time.
    #[test]
    fn api_and_auditor_decode_every_event_of_the_vectors_alike() {
        let vectors: [Value; 2] = [
            include_str!("../../../docs/execution-vectors-5.json"),
            include_str!("../../../docs/execution-vectors-7.json"),
        ]
        .map(|text| serde_json::from_str(text).unwrap());
        let blocks = vectors.iter().flat_map(|vectors| vectors["blocks"].as_array().unwrap());
        let mut event_kinds = std::collections::HashSet::new();
        for text in blocks.flat_map(|block| block["receipts"].as_array().unwrap()) {
            let bytes = hex::decode(text.as_str().unwrap()).unwrap();
            let receipt = Receipt::decode(&bytes).unwrap();
            let events: Value = receipt.iter_events().map(encode_event).collect();
            let expected = json!({"id": hex::encode(receipt.id), "code": get_code_name(receipt.code),
                "index": receipt.index, "events": events});
            let actual = mesa_api::Receipt::from(ReceiptView::decode_prefix(&mut &bytes[..]).unwrap());
            assert_eq!(json!(actual), expected);
            assert_eq!(actual, serde_json::from_value(expected).unwrap());
            event_kinds.extend(actual.events.iter().map(std::mem::discriminant));
        }
        assert_eq!(event_kinds.len(), 34);
    }
}
