//! A subscription reports every block that concerns its topic, once and in order, across resumptions.

use std::collections::BTreeMap;

use mesa_api::methods::Subscribe;
use mesa_api::{
    Book, Commitment, EventInfo, LevelChange, MarketSeat, Notification, OrderUpdate, ServerMessage, Topic,
    Trade, TransactionRecord, Update,
};
use mesa_types::{AccountId, Side, TransactionId};

use crate::model::NewOrder;
use crate::observations::{Observations, Socket, SocketRequest, Source};
use crate::replay::{Replay, ReplayedBlock};
use crate::report::CheckReport;

fn iter_subscriptions(observations: &Observations) -> impl Iterator<Item = (&Subscribe, &Socket)> {
    observations.sockets.values().filter_map(|socket| match &socket.request {
        SocketRequest::Subscribe(method) => Some((method, socket)),
        SocketRequest::Stream { .. } => None,
    })
}

fn iter_notifications(socket: &Socket) -> impl Iterator<Item = (Source, &Notification)> {
    socket.messages.iter().filter_map(|(source, message)| match message {
        ServerMessage::Subscription(notification) => Some((*source, &**notification)),
        _ => None,
    })
}

/// `previousHeight` links each notification to the preceding one, or to the height that the request names.
pub fn check_subscription_continuity(observations: &Observations, _: &Replay<'_>, report: &mut CheckReport) {
    for (method, socket) in iter_subscriptions(observations) {
        let mut cursor = method.after_height.or(socket.context.map(|context| context.height));
        let mut expects_snapshot = method.topic.has_snapshot() && method.after_height.is_none();
        for (source, Notification { context, previous_height, update, .. }) in iter_notifications(socket) {
            let is_in_order = match method.topic {
                _ if expects_snapshot => update.is_snapshot(),
                Topic::Slots | Topic::Blocks => context.height.checked_sub(1) == Some(*previous_height),
                // A replay repeats its height while it searches the index for the blocks below the request's.
                Topic::Accounts { .. }
                    if *update == Update::Slot
                        && socket.context.is_some_and(|start| context.height + 1 < start.height) =>
                {
                    context.height >= *previous_height
                }
                _ => context.height > *previous_height,
            };
            let is_linked = expects_snapshot || cursor == Some(*previous_height);
            report.require_condition(is_in_order && is_linked && context.commitment >= method.commitment, || {
                format!("{source}: {context:?} with previousHeight {previous_height} follows height {cursor:?} in {method:?}")
            });
            (cursor, expects_snapshot) = (Some(context.height), false);
        }
    }
}

/// Each update equals the model's for its block, and the model has none for the blocks that it skips.
pub fn check_subscription_content(
    observations: &Observations,
    replay: &Replay<'_>,
    report: &mut CheckReport,
) {
    for (method, socket) in iter_subscriptions(observations) {
        for (source, Notification { context, previous_height, update, .. }) in iter_notifications(socket) {
            let Some(state) = replay.get_state(context.height) else { continue };
            match (&method.topic, update) {
                (Topic::Slots, _) => {}
                (Topic::Blocks, _) => {
                    let is_block = matches!(update, Update::Block(block) if block.height == context.height);
                    report.require_condition(is_block, || {
                        format!("{source}: {update:?}, expected the block of {context:?}")
                    });
                }
                (_, Update::BookSnapshot(book)) => {
                    report.require_equal(source, "book", book, &state.book.list_levels())
                }
                (Topic::Orders { wallet }, Update::OrdersSnapshot { seats }) => {
                    let market = observations.header.market.id;
                    let expected = state.book.describe_seat(*wallet).map(|seat| MarketSeat { market, seat });
                    report.require_equal(source, "seats", &seats.as_slice(), &expected.as_slice());
                }
                _ if *previous_height >= context.height || replay.get_state(*previous_height).is_none() => {}
                (topic, _) => {
                    let blocks = replay.blocks.range(previous_height + 1..=context.height);
                    let expected = blocks.filter_map(|(&height, block)| {
                        Some((height, describe_block(observations, replay, topic, height, block)?))
                    });
                    let actual =
                        describe_update(observations, topic, update).map(|content| (context.height, content));
                    report.require_equal(
                        source,
                        "updates by height",
                        &actual.as_slice(),
                        &&*expected.collect::<Vec<_>>(),
                    );
                }
            }
        }
    }
}

/// During the audit, when nothing trades, a subscription to the trades still gets a `slot` update.
pub fn check_heartbeats(observations: &Observations, _: &Replay<'_>, report: &mut CheckReport) {
    let Some(audit_start_us) = observations.audit_start_us else { return };
    let has_heartbeat = iter_subscriptions(observations)
        .filter(|(method, _)| matches!(method.topic, Topic::Trades { .. }))
        .flat_map(|(_, socket)| iter_notifications(socket))
        .any(|(source, notification)| {
            source.time_us >= audit_start_us && notification.update == Update::Slot
        });
    report.require_condition(has_heartbeat, || {
        "no subscription to the idle market got a slot update".to_owned()
    });
}

/// An update without what the documentation leaves open.
#[derive(Debug, PartialEq)]
enum Content {
    /// The transactions, and the relevant events of the block receipt in a fixed order.
    Transactions(Vec<TransactionRecord>, Vec<String>),
    Levels(Vec<LevelChange>),
    Trades(Vec<Trade>),
    /// The events of a block receipt have the id `ZERO`.
    Orders(Vec<OrderUpdate>),
    Unexpected(Update),
}

impl Content {
    fn from_transactions<'a>(
        accounts: &[AccountId],
        records: impl Iterator<Item = &'a TransactionRecord>,
        end_events: impl Iterator<Item = &'a EventInfo>,
    ) -> Option<Self> {
        let commitment = Commitment::Confirmed;
        let records: Vec<_> =
            records.map(|record| TransactionRecord { commitment, ..record.clone() }).collect();
        let events = end_events.filter(|event| concerns_accounts(event, accounts));
        let mut events: Vec<_> = events.map(|event| format!("{event:?}")).collect();
        events.sort();
        (!records.is_empty() || !events.is_empty()).then_some(Self::Transactions(records, events))
    }

    fn from_levels(mut changes: Vec<LevelChange>) -> Option<Self> {
        changes.retain(|change| change.added > 0 || change.removed > 0);
        changes.sort_by_key(|change| (change.side == Side::Sell, change.price));
        (!changes.is_empty()).then_some(Self::Levels(changes))
    }

    fn from_trades(trades: Vec<Trade>) -> Option<Self> {
        (!trades.is_empty()).then_some(Self::Trades(trades))
    }
}

fn concerns_accounts(event: &EventInfo, accounts: &[AccountId]) -> bool {
    match event {
        EventInfo::Fee(change) | EventInfo::Debit(change) | EventInfo::Credit(change) => {
            accounts.contains(&change.account)
        }
        EventInfo::AccountFrozen { account, .. } => accounts.contains(account),
        EventInfo::HoldPlaced { from, to, .. } | EventInfo::HoldClosed { from, to, .. } => {
            accounts.contains(from) || accounts.contains(to)
        }
        _ => false,
    }
}

fn describe_update(observations: &Observations, topic: &Topic, update: &Update) -> Option<Content> {
    match (topic, update) {
        (_, Update::Slot) => None,
        (Topic::Accounts { accounts }, Update::Transactions { transactions }) => {
            let block_receipts = transactions.iter().filter(|record| record.wallet.is_none());
            let records = transactions.iter().filter(|record| record.wallet.is_some());
            Content::from_transactions(
                accounts,
                records,
                block_receipts.flat_map(|record| &record.receipt.events),
            )
        }
        (_, Update::BookDelta { changes }) => Content::from_levels(changes.clone()),
        (_, Update::Trades { trades }) => Content::from_trades(trades.clone()),
        (_, Update::Orders { events }) => {
            let mut events = events.clone();
            for event in events
                .iter_mut()
                .filter(|event| !observations.transactions.contains_key(&event.transaction_id))
            {
                event.transaction_id = TransactionId::ZERO;
            }
            Some(Content::Orders(events))
        }
        _ => Some(Content::Unexpected(update.clone())),
    }
}

fn describe_block(
    observations: &Observations,
    replay: &Replay<'_>,
    topic: &Topic,
    height: u64,
    block: &ReplayedBlock<'_>,
) -> Option<Content> {
    match topic {
        Topic::Accounts { accounts } => {
            let records = (block.transactions.iter())
                .filter(|(_, receipt)| receipt.events.iter().any(|event| concerns_accounts(event, accounts)));
            Content::from_transactions(accounts, records.map(|(record, _)| *record), block.end_events.iter())
        }
        Topic::Book { .. } => {
            let prior_book = replay.get_state(height - 1)?.book.list_levels();
            Content::from_levels(compute_level_changes(&prior_book, &block.state.book.list_levels()))
        }
        Topic::Trades { .. } => Content::from_trades(list_trades(observations, block)),
        Topic::Fills { wallet } => {
            let mut trades = list_trades(observations, block);
            trades.retain(|trade| trade.maker_wallet == *wallet || trade.taker_wallet == *wallet);
            Content::from_trades(trades)
        }
        Topic::Orders { wallet } => {
            let updates = block.order_updates.iter().filter(|(owner, _)| owner == wallet);
            let events: Vec<_> = updates.map(|(_, update)| update.clone()).collect();
            (!events.is_empty()).then_some(Content::Orders(events))
        }
        Topic::Slots | Topic::Blocks | Topic::Postings(_) => None,
    }
}

fn compute_level_changes(prior_book: &Book, book: &Book) -> Vec<LevelChange> {
    let mut changes = Vec::new();
    for (side, prior_levels, levels) in
        [(Side::Buy, &prior_book.bids, &book.bids), (Side::Sell, &prior_book.asks, &book.asks)]
    {
        let mut quantities = BTreeMap::<u64, (u64, u64)>::new();
        prior_levels.iter().for_each(|level| quantities.entry(level.price).or_default().0 = level.quantity);
        levels.iter().for_each(|level| quantities.entry(level.price).or_default().1 = level.quantity);
        changes.extend(quantities.into_iter().map(|(price, (before, after))| LevelChange {
            side,
            price,
            added: after.saturating_sub(before),
            removed: before.saturating_sub(after),
        }));
    }
    changes
}

fn list_trades(observations: &Observations, block: &ReplayedBlock<'_>) -> Vec<Trade> {
    let mut trades = Vec::new();
    for (_, receipt) in &block.transactions {
        let body = &observations.transactions[&receipt.id].body;
        let Some(NewOrder { quote, .. }) = NewOrder::from_instruction(&body.instruction) else { continue };
        for event in &receipt.events {
            if let EventInfo::Fill { maker, remaining } = *event {
                trades.push(Trade {
                    market: maker.market,
                    transaction_id: receipt.id,
                    price: maker.price,
                    quantity: maker.quantity,
                    maker_side: maker.side,
                    maker_wallet: maker.wallet,
                    maker_order_id: maker.client_order_id,
                    maker_remaining: remaining,
                    taker_wallet: body.envelope.wallet,
                    taker_order_id: quote.client_order_id,
                });
            }
        }
    }
    trades
}
