//! A subscription is a cursor that follows the stored chain, so it has no gaps and buffers nothing.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_api::methods::{Method, Subscribe};
use mesa_api::{
    Commitment, Context, ErrorCode, Notification, Response, RpcError, ServerMessage, Termination, Topic,
    Update,
};
use mesa_storage::ChainPosition;
use tokio::time::Instant;

use crate::backend::{Backend, RpcResult, build_not_found_error, retry_outdated, to_context, to_level};
use crate::client::ClientConnection;
use crate::responder::encode_update;
use crate::send_queue::SendQueue;
use crate::state::read_book;
use crate::topics::IndexedBlock;
use crate::topics::orders::read_seats;

/// A topic without changes reports its cursor this often.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The update for a block with more bytes of receipts is built and encoded on a read thread.
const MAX_INLINE_RECEIPT_BYTES: usize = 8 << 10;
/// A replay then yields its read thread to other connections.
const MAX_SCAN_TIME: Duration = Duration::from_millis(1);

/// Another validator's confirmed height is less than this far above a finalized one.
const MAX_CURSOR_LEAD_BLOCKS: u64 = 256;

/// Refuses a cursor that no node of this chain can have sent, which would hide every notification up to it.
async fn check_cursor(backend: &Backend, request: &Subscribe) -> RpcResult<()> {
    let after_height = request.after_height.unwrap_or(0);
    if after_height > 0 || request.after_chain_id.is_some() {
        backend.check_cursor_chain("afterChainId", request.after_chain_id)?;
    }
    let get_height = || backend.get_context(Commitment::Confirmed).height;
    let is_ahead = || after_height > get_height() + MAX_CURSOR_LEAD_BLOCKS;
    if is_ahead() {
        backend.wait_for_barrier().await?;
    }
    if is_ahead() {
        let message = format!("afterHeight is {after_height}, but the chain's height is {}", get_height());
        return Err(RpcError::new(ErrorCode::InvalidParams, message));
    }
    Ok(())
}

pub(crate) struct Subscription {
    request: Subscribe,
    /// The block at which the subscription was accepted.
    start: Context,
    /// It is encoded when it is read, so that it is charged while it waits.
    snapshot: Option<Bytes>,
}

impl Subscription {
    /// Validates `request` and fixes the starting point.
    pub async fn prepare(
        backend: &Arc<Backend>,
        client: &Arc<ClientConnection>,
        mut request: Subscribe,
    ) -> RpcResult<Self> {
        backend.check_available(&format_topic_subject(&request.topic))?;
        backend.node.check_readable()?;
        if backend.get_staleness().is_some() {
            backend.wait_for_barrier().await?;
        }
        check_cursor(backend, &request).await?;
        let commitment = request.commitment;
        let level = to_level(commitment);
        let job_client = client.clone();
        let start_with_snapshot = move |request: Subscribe, position: ChainPosition, update| {
            let start = to_context(position, commitment);
            let notification = Notification {
                subscription: request.subscription,
                context: start,
                block_id: Some(position.block_id),
                previous_height: start.height,
                update,
            };
            Ok(Self { request, start, snapshot: Some(encode_update(&job_client, notification)?) })
        };
        match request.topic {
            Topic::Book { market } if request.after_height.is_none() => {
                let read_snapshot = move |backend: &Backend| {
                    let view = backend.store.read_state(level);
                    let (position, book) =
                        (view.get_position(), read_book(backend, &view, market, usize::MAX)?);
                    drop(view);
                    start_with_snapshot(request, position, Update::BookSnapshot(book))
                };
                return backend.run_read(client, read_snapshot).await;
            }
            Topic::Orders { wallet } if request.after_height.is_none() => {
                let read_snapshot = move |backend: &Backend| {
                    let (position, snapshot) = retry_outdated(|| read_seats(backend, wallet, commitment))?;
                    start_with_snapshot(request, position, snapshot)
                };
                return backend.run_read(client, read_snapshot).await;
            }
            Topic::Book { market } | Topic::Trades { market } => {
                backend
                    .store
                    .read_state(level)
                    .get_market(market)
                    .ok_or_else(|| build_not_found_error("market", market))?;
            }
            Topic::Accounts { ref mut accounts } => {
                accounts.sort_unstable();
                accounts.dedup();
            }
            Topic::Slots | Topic::Blocks | Topic::Fills { .. } | Topic::Orders { .. } => {}
        }
        Ok(Self { request, start: backend.get_context(commitment), snapshot: None })
    }

    pub fn build_response(&self) -> Response<()> {
        Response { context: self.start, value: () }
    }

    /// Sends notifications until the task is aborted, a block cannot be read, or an update exceeds the connection's share.
    pub async fn send_notifications(mut self, backend: Arc<Backend>, send_queue: Arc<SendQueue>) {
        let Err(error) = self.follow_chain(&backend, &send_queue).await;
        if error.get_name() == ErrorCode::Overloaded {
            send_queue.handle_refused_update();
        }
        let subscription = Some(self.request.subscription);
        send_queue.push_notification(&ServerMessage::Termination(Termination { subscription, error }));
    }

    async fn follow_chain(
        &mut self,
        backend: &Arc<Backend>,
        send_queue: &SendQueue,
    ) -> RpcResult<std::convert::Infallible> {
        let (request, client) = (Arc::new(self.request.clone()), &send_queue.client);
        let mut height = request.after_height.unwrap_or(self.start.height);
        let mut cursor = Cursor {
            request,
            client: client.clone(),
            start_height: self.start.height,
            previous_height: height,
            notification_time: Instant::now(),
        };
        let subject = format_topic_subject(&self.request.topic);
        let mut message = self.snapshot.take();
        loop {
            backend.check_available(&subject)?;
            if let Some(message) = message {
                send_queue.push_message(message);
                (cursor.previous_height, cursor.notification_time) = (height, Instant::now());
            }
            send_queue.wait_for_capacity().await;
            if let Some(end) = backend.node.get_chain_end().filter(|_| height >= self.start.height) {
                return Err(end.build_error());
            }
            backend.wait_for_tip(cursor.request.commitment, |tip| tip.height > height).await;
            height += 1;
            let is_cheap = |block: &Arc<IndexedBlock>| match &cursor.request.topic {
                Topic::Slots => true,
                _ if block.count_receipt_bytes() > MAX_INLINE_RECEIPT_BYTES => false,
                // Each record is compared with the auditor's, which costs far more than its encoding.
                Topic::Accounts { accounts } => block.find_account_receipts(accounts).is_empty(),
                _ => true,
            };
            // The job gets only the height, so a queued one keeps no block in memory.
            if let Some(block) = backend.block_cache.get_recent_block(&backend.store, height).filter(is_cheap)
            {
                message = cursor.encode_block(backend, &block)?;
                continue;
            }
            let (job_backend, cursor) = (backend.clone(), cursor.clone());
            (height, message) =
                backend.read_pool.run_job(client, move || cursor.scan_blocks(&job_backend, height)).await?;
        }
    }
}

fn format_topic_subject(topic: &Topic) -> String {
    mesa_served_check::format_subject(
        &serde_json::json!({"method": Subscribe::NAME, "params": {"topic": topic}}),
    )
}

fn read_block(backend: &Backend, height: u64) -> RpcResult<Arc<IndexedBlock>> {
    if let Some(block) = backend.block_cache.get_recent_block(&backend.store, height) {
        return Ok(block);
    }
    let stored = backend.store.read_block(height).map_err(|error| backend.convert_storage_error(error))?;
    let build_error =
        || backend.report_contradiction(format!("the confirmed block at height {height} is not stored"));
    Ok(Arc::new(stored.ok_or_else(build_error)?.into()))
}

/// What the next notification of a subscription depends on.
#[derive(Clone)]
struct Cursor {
    request: Arc<Subscribe>,
    client: Arc<ClientConnection>,
    /// The latest height at the time of the request. A replay always reports it, which marks its end.
    start_height: u64,
    previous_height: u64,
    notification_time: Instant,
}

impl Cursor {
    /// Reads blocks from `height` on until one has a notification or is the latest. Returns the last height.
    fn scan_blocks(&self, backend: &Backend, mut height: u64) -> RpcResult<(u64, Option<Bytes>)> {
        let deadline = Instant::now() + MAX_SCAN_TIME;
        let tip_height = backend.get_context(self.request.commitment).height;
        loop {
            let message = self.encode_block(backend, &*read_block(backend, height)?)?;
            if message.is_some() || height >= tip_height || Instant::now() >= deadline {
                return Ok((height, message));
            }
            height += 1;
        }
    }

    /// Returns the notification for `block`, if it has an update or a heartbeat is due.
    fn encode_block(&self, backend: &Backend, block: &IndexedBlock) -> RpcResult<Option<Bytes>> {
        let (header, commitment) = (block.get_header(), self.request.commitment);
        let is_due =
            header.height == self.start_height || self.notification_time.elapsed() >= HEARTBEAT_INTERVAL;
        let heartbeat = is_due.then_some(Update::Slot);
        let update = block.build_update(backend, &self.request.topic, commitment)?.or(heartbeat);
        let context = Context { slot: header.slot, height: header.height, commitment };
        let (subscription, previous_height) = (self.request.subscription, self.previous_height);
        let block_id = Some(header.compute_id(&backend.chain_id));
        let encode = |update| {
            encode_update(
                &self.client,
                Notification { subscription, context, block_id, previous_height, update },
            )
        };
        update.map(encode).transpose()
    }
}
