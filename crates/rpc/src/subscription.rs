//! A subscription is a cursor that follows the stored chain, so it has no gaps and buffers nothing.

use std::sync::Arc;
use std::time::Duration;

use mesa_api::limits::MAX_PAGE_ITEMS;
use mesa_api::methods::Subscribe;
use mesa_api::{Context, Notification, Response, ServerMessage, Termination, Topic, Update};
use tokio::time::Instant;

use crate::backend::{Backend, RpcResult, build_not_found_error, check_limit, to_context, to_level};
use crate::outbox::Outbox;
use crate::state::read_book;
use crate::topics::IndexedBlock;

/// A topic without changes reports its cursor this often.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Subscription {
    request: Subscribe,
    /// The block at which the subscription was accepted.
    start: Context,
    snapshot: Option<Update>,
}

impl Subscription {
    /// Validates `request` and fixes the starting point.
    pub async fn prepare(backend: &Arc<Backend>, request: Subscribe) -> RpcResult<Self> {
        backend.check_suspension()?;
        backend.node.check_readable()?;
        if backend.get_staleness().is_some() {
            backend.wait_for_barrier().await?;
        }
        let commitment = request.commitment;
        let level = to_level(commitment);
        match request.topic {
            Topic::Book { market } if request.after_height.is_none() => {
                let read_snapshot = move |backend: &Backend| {
                    let view = backend.store.read_state(level);
                    let snapshot = Some(Update::BookSnapshot(read_book(&view, market, usize::MAX)?));
                    Ok(Self { request, start: to_context(view.get_position(), commitment), snapshot })
                };
                return backend.run_blocking(read_snapshot).await;
            }
            Topic::Book { market } | Topic::Trades { market } => {
                backend
                    .store
                    .read_state(level)
                    .get_market(market)
                    .ok_or_else(|| build_not_found_error("market", market))?;
            }
            Topic::Accounts { ref accounts } => {
                check_limit("the account count", accounts.len(), MAX_PAGE_ITEMS)?
            }
            Topic::Slots | Topic::Blocks | Topic::Fills { .. } => {}
        }
        Ok(Self { request, start: backend.get_context(commitment), snapshot: None })
    }

    pub fn build_response(&self) -> Response<()> {
        Response { context: self.start, value: () }
    }

    /// Sends notifications until the task is aborted or a block cannot be read.
    pub async fn send_notifications(mut self, backend: Arc<Backend>, outbox: Arc<Outbox>) {
        let Err(error) = self.follow_chain(&backend, &outbox).await;
        let subscription = Some(self.request.subscription);
        outbox.push_notification(&ServerMessage::Termination(Termination { subscription, error }));
    }

    async fn follow_chain(
        &mut self,
        backend: &Arc<Backend>,
        outbox: &Outbox,
    ) -> RpcResult<std::convert::Infallible> {
        let Subscribe { subscription, commitment, after_height, .. } = self.request;
        let topic = Arc::new(self.request.topic.clone());
        let mut height = after_height.unwrap_or(self.start.height);
        let (mut previous_height, mut notification_time) = (height, Instant::now());
        let mut next = self.snapshot.take().map(|snapshot| (self.start, snapshot));
        loop {
            if let Some((context, update)) = next {
                let notification = Notification { subscription, context, previous_height, update };
                outbox.push_notification(&ServerMessage::Subscription(notification.into()));
                (previous_height, notification_time) = (context.height, Instant::now());
            }
            outbox.wait_for_capacity().await;
            backend.wait_for_tip(commitment, |tip| tip.height > height).await;
            height += 1;
            let (slot, update) = match backend.block_cache.get_recent_block(&backend.store, height) {
                Some(block) => (block.get_header().slot, block.build_update(backend, &topic, commitment)?),
                None => {
                    let topic = topic.clone();
                    let read_update = move |backend: &Backend| {
                        let stored = backend
                            .store
                            .read_block(height)
                            .map_err(|error| backend.convert_storage_error(error))?;
                        let block =
                            IndexedBlock::from(stored.ok_or_else(|| build_not_found_error("block", height))?);
                        Ok((block.get_header().slot, block.build_update(backend, &topic, commitment)?))
                    };
                    backend.run_blocking(read_update).await?
                }
            };
            let heartbeat = (notification_time.elapsed() >= HEARTBEAT_INTERVAL).then_some(Update::Slot);
            next = update.or(heartbeat).map(|update| (Context { slot, height, commitment }, update));
        }
    }
}
