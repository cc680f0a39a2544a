//! Follows one topic, and resumes on a random validator after each failure and after a random lifetime.

use std::sync::atomic::Ordering;
use std::time::Duration;

use mesa_api::methods::Subscribe;
use mesa_api::{Commitment, ServerMessage, Topic};
use mesa_types::Slot;
use rand::Rng;
use rand::rngs::StdRng;
use serde::Deserialize;

use super::Session;
use super::sender::RETRY_INTERVAL;

/// Lists the subscriptions of a run.
pub fn list_subscriptions(session: &Session) -> Vec<Subscribe> {
    let (market, wallets) = (session.setup.market.id, &session.setup.wallets);
    let build_accounts_topic = |wallet_index: usize| Topic::Accounts {
        accounts: wallets[wallet_index].accounts.iter().map(|account| account.id).collect(),
    };
    let topics = [
        (Topic::Blocks, Commitment::Finalized),
        (Topic::Blocks, Commitment::Confirmed),
        (Topic::Slots, Commitment::Finalized),
        (build_accounts_topic(0), Commitment::Finalized),
        (build_accounts_topic(1), Commitment::Confirmed),
        (Topic::Book { market }, Commitment::Finalized),
        (Topic::Book { market }, Commitment::Confirmed),
        (Topic::Trades { market }, Commitment::Confirmed),
        (Topic::Fills { wallet: wallets[0].id }, Commitment::Finalized),
        (Topic::Orders { wallet: wallets[0].id }, Commitment::Confirmed),
        (Topic::Orders { wallet: wallets[1].id }, Commitment::Finalized),
    ];
    let build_method = |(topic, commitment): (Topic, _)| {
        let after_height = (!topic.has_snapshot()).then_some(session.setup.initial_height);
        Subscribe { subscription: 1, topic, commitment, after_height, after_chain_id: None }
    };
    topics.map(build_method).into()
}

/// Follows a subscription while `should_continue` accepts the slot of its last notification.
pub async fn follow_topic(
    session: &Session,
    rng: &mut StdRng,
    mut method: Subscribe,
    should_continue: impl Fn(Slot) -> bool,
) {
    let is_finalized_chain = method.topic == Topic::Blocks && method.commitment == Commitment::Finalized;
    let mut last_slot = Slot(0);
    while should_continue(last_slot) {
        let validator = session.transport.select_validator(rng);
        let lifetime = Duration::from_millis(rng.random_range(200..4_000));
        let mut after_height = method.after_height;
        let handle_message =
            |message: &serde_json::Value, _: &mut Vec<_>| match ServerMessage::deserialize(message) {
                Ok(ServerMessage::Subscription(notification)) => {
                    (after_height, last_slot) =
                        (Some(notification.context.height), notification.context.slot);
                    if is_finalized_chain {
                        session.followed_height.store(notification.context.height, Ordering::Relaxed);
                    }
                    should_continue(last_slot)
                }
                Ok(_) => false,
                Err(_) => message.get("result").is_some(),
            };
        session.transport.run_socket(validator, &method, lifetime, handle_message).await;
        let requests_snapshot = method.topic.has_snapshot() && rng.random_ratio(1, 4);
        method.after_height = after_height.filter(|_| !requests_snapshot);
        // The pause makes the next validator replay stored blocks.
        tokio::time::sleep(RETRY_INTERVAL * rng.random_range(1..10)).await;
    }
}
