//! The notifications of each topic.

use mesa_api::methods::{Subscribe, Unsubscribe};
use mesa_auditor::{Event, Table};
use rand::Rng;
use serde_json::{Value, json};

use crate::block::AuditedBlock;
use crate::expected::{Topic, encode_book, get_concerned_accounts};
use crate::order_updates::{encode_snapshot, get_new_order, get_order};
use crate::session::{Session, View};
use crate::targets::select_events;
use crate::verdict::{
    CheckResult, allow_inconclusive, compare_json, ensure_correct, read_number, require_known,
};

/// A replay starts up to this many blocks before the checked one.
const MAX_PRECEDING_BLOCKS: u64 = 2;
/// A replay of `accounts` repeats its height once a second while it searches the index. More leave it unchecked.
const MAX_SEARCH_HEARTBEATS: u32 = 30;

/// Replays each topic that the receipt at `index` concerns. `view` includes its block.
pub(crate) fn check_topics(
    session: &mut Session,
    view: View,
    block: &AuditedBlock,
    index: u32,
) -> CheckResult {
    let events = select_events(block, index);
    let mut topics = Vec::new();
    let account_events = events.iter().filter(|event| !matches!(event, Event::Fee(_)) || events.len() == 1);
    // One account at a time shows an event that is not routed to it. The other accounts of a list do not exist.
    for id in account_events.flat_map(get_concerned_accounts).flatten().take(2) {
        let accounts = if rand::random() { vec![id] } else { vec![u32::MAX - 1, id, u32::MAX - 2] };
        topics.push(Topic::Accounts(accounts));
    }
    let order = events.iter().find_map(get_order);
    topics.extend(order.map(|order| Topic::Book(order.market)));
    let placement = block
        .get_transaction(index)
        .filter(|view| view.list_parts().iter().any(|(instruction, _)| get_new_order(instruction).is_some()));
    let mut wallets = Vec::from_iter(order.map(|order| order.wallet));
    wallets.extend(placement.map(|view| view.transaction.sender.wallet));
    wallets.dedup();
    topics.extend(wallets.into_iter().map(Topic::Orders));
    if let Some(Event::Fill { order, .. }) = events.iter().find(|event| matches!(event, Event::Fill { .. })) {
        topics.extend([Topic::Trades(order.market), Topic::Fills(order.wallet)]);
        topics
            .extend(block.get_transaction(index).map(|taker| Topic::Fills(taker.transaction.sender.wallet)));
    }
    topics.iter().try_for_each(|topic| allow_inconclusive(check_replay(session, view, topic, block)))
}

/// Resumes a subscription shortly before `block`, and follows it up to that block.
pub(crate) fn check_replay(
    session: &mut Session,
    view: View,
    topic: &Topic,
    block: &AuditedBlock,
) -> CheckResult {
    require_known(topic.encode_update(block))?;
    let height = block.head.height;
    let preceding = (1..=rand::rng().random_range(0..=MAX_PRECEDING_BLOCKS)).take_while(|distance| {
        height.checked_sub(*distance).is_some_and(|height| session.window.get_block(height).is_some())
    });
    let mut previous_height = height - 1 - preceding.count() as u64;
    run_subscription(session, view, topic, Some(previous_height), |session, number, _| {
        let mut heartbeat_count = 0;
        while previous_height < height {
            let (notified_height, update) = receive_update(session, view, number, previous_height)?;
            let is_unchanged = notified_height == previous_height && update == json!({"type": "slot"});
            if is_unchanged && matches!(topic, Topic::Accounts(_)) {
                heartbeat_count += 1;
                require_known((heartbeat_count <= MAX_SEARCH_HEARTBEATS).then_some(()))?;
                continue;
            }
            compare_updates(session, topic, previous_height, notified_height, &update)?;
            previous_height = notified_height;
        }
        Ok(())
    })
}

/// Subscribes without `afterHeight`, and checks the first notification: a snapshot, or the next block.
pub(crate) fn check_start(session: &mut Session, view: View, topic: &Topic) -> CheckResult {
    run_subscription(session, view, topic, None, |session, number, start_height| {
        let (height, update) = receive_update(session, view, number, start_height)?;
        let expected = match *topic {
            Topic::Book(market) => session.window.read_table(Table::Orders(market), height).map(|orders| {
                let mut book = encode_book(&orders, usize::MAX);
                book["type"] = "book_snapshot".into();
                book
            }),
            Topic::Orders(wallet) => encode_snapshot(&session.window, wallet, height),
            _ => return compare_updates(session, topic, start_height, height, &update),
        };
        ensure_correct!(height == start_height, "the snapshot has height {height}, expected {start_height}");
        compare_json("update", &update, &require_known(expected)?)
    })
}

/// `follow` receives the subscription's number and the height of the response.
fn run_subscription(
    session: &mut Session,
    view: View,
    topic: &Topic,
    after_height: Option<u64>,
    follow: impl FnOnce(&mut Session, u64, u64) -> CheckResult,
) -> CheckResult {
    let number = session.take_numbers(1);
    let mut params = json!({"subscription": number, "topic": topic.encode_topic(), "commitment": view.get_commitment(), "afterHeight": after_height});
    if session.requires_cursor_chain {
        params["afterChainId"] = hex::encode(session.genesis.get_head().chain_id).into();
    }
    let result = (session.call_method::<Subscribe>(params).and_then(require_known))
        .and_then(|response| follow(session, number, read_number(&response["context"], "height")?));
    let params = json!({"subscription": number});
    allow_inconclusive(result)
        .inspect_err(|_| session.send_unchecked_request::<Unsubscribe>(params.clone()))?;
    session.call_method::<Unsubscribe>(params).map(drop)
}

/// Returns the height and the update of the next notification.
fn receive_update(
    session: &mut Session,
    view: View,
    number: u64,
    previous_height: u64,
) -> CheckResult<(u64, Value)> {
    let mut message = session.receive_message(|message| message["params"]["subscription"] == number)?;
    require_known((message["method"] != "termination").then_some(()))?;
    let notification = &mut message["params"];
    let expected =
        json!({"previousHeight": previous_height, "context": {"commitment": view.get_commitment()}});
    compare_json("the notification", notification, &expected)?;
    let height = read_number(&notification["context"], "height")?;
    session.wait_for_height(height)?;
    if let Some(block) = session.window.get_block(height) {
        compare_json(
            "the notification",
            notification,
            &json!({"blockId": hex::encode(block.head.block_id)}),
        )?;
    }
    if notification.get("timestampMs").is_some() {
        session.get_message_checker().check_block_time(notification, height)?;
    }
    Ok((height, notification["update"].take()))
}

/// Checks that `update` is that of the block at `height`, and that no block since `previous_height` had one.
fn compare_updates(
    session: &Session,
    topic: &Topic,
    previous_height: u64,
    height: u64,
    update: &Value,
) -> CheckResult {
    ensure_correct!(
        height > previous_height,
        "the notification has height {height}, expected above {previous_height}"
    );
    for skipped in (previous_height + 1..height).map_while(|height| session.window.get_block(height)) {
        ensure_correct!(
            topic.encode_update(skipped).is_none(),
            "the next notification has height {height}, expected one for height {}",
            skipped.head.height
        );
    }
    let expected =
        topic.encode_update(&*session.get_block(height)?).unwrap_or_else(|| json!({"type": "slot"}));
    compare_json("update", update, &expected)?;
    if matches!(topic, Topic::Blocks) {
        session.get_message_checker().check_block_time(update, height)
    } else {
        Ok(())
    }
}
