//! A subscription is a cursor that follows the stored chain, so it has no gaps and buffers nothing.

mod account_replay;
pub(crate) mod dispatcher;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_api::methods::{Method, Subscribe};
use mesa_api::{
    ChainEnd, Commitment, Context, ErrorCode, Notification, Response, RpcError, ServerMessage, Termination,
    Topic, TransactionRecord, Update,
};
use mesa_storage::{ChainPosition, ReceiptLocation};
use mesa_types::{BlockId, ChainId, Slot, WalletId};
use tokio::time::Instant;

use self::account_replay::{AccountReplay, ReplayStep};
use crate::access::rules::{check_topic, restrict_update};
use crate::backend::{Backend, RpcResult, build_not_found_error, retry_outdated, to_context, to_level};
use crate::client::ClientConnection;
use crate::responder::encode_update;
use crate::send_queue::SendQueue;
use crate::state::read_book;
use crate::topics::orders::read_seats;
use crate::topics::{IndexedBlock, list_topic_keys, read_block};

/// A topic without changes reports its cursor this often.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A replay then yields its read thread to other connections.
const MAX_SCAN_TIME: Duration = Duration::from_millis(1);

/// Another validator's confirmed height is less than this far above a finalized one.
const MAX_CURSOR_LEAD_BLOCKS: u64 = 256;

/// Refuses a cursor that no node of this chain can have sent, which would hide every notification up to it.
pub(crate) async fn check_cursor(
    backend: &Backend,
    after_height: u64,
    after_chain_id: Option<ChainId>,
) -> RpcResult<()> {
    if after_height > 0 || after_chain_id.is_some() {
        backend.check_cursor_chain("afterChainId", after_chain_id)?;
    }
    let get_height = || backend.get_context(Commitment::Confirmed).height;
    let is_lost =
        |end: &ChainEnd| end.successor.get_predecessor_tip().is_some_and(|tip| after_height > tip.height);
    if let Some(end) = backend.node.get_chain_end().filter(|end| is_lost(end)) {
        return Err(end.build_cursor_error(after_height));
    }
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

/// Returns the time of the block at `height` if the items of `update` have none. Before rules version 5, a time needs
/// earlier blocks, whose pruning must not end a subscription.
fn find_update_time(backend: &Backend, height: u64, update: &Update) -> Option<u64> {
    match update {
        Update::Slot | Update::Block(_) | Update::Transactions { .. } | Update::Postings { .. } => None,
        _ => backend.block_clock.get_time(&backend.store, height).ok(),
    }
}

pub(crate) struct Subscription {
    request: Subscribe,
    /// The block at which the subscription was accepted.
    start: Context,
    /// It is encoded when it is read, so that it is charged while it waits.
    snapshot: Option<Bytes>,
    replay: Option<AccountReplay>,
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
        let (access, after_height) =
            (check_topic(backend, client, &request.topic), request.after_height.unwrap_or(0));
        let is_forbidden = access.as_ref().is_err_and(|error| error.get_name() == ErrorCode::Forbidden);
        if !is_forbidden {
            access?;
        }
        check_cursor(backend, after_height, request.after_chain_id).await?;
        if is_forbidden {
            // This node may lag behind the one at which the client got its key or its account.
            backend.wait_for_barrier().await?;
            backend.wait_for_cursor(Commitment::Confirmed, after_height).await?;
            check_topic(backend, client, &request.topic)?;
        }
        let commitment = request.commitment;
        let level = to_level(commitment);
        let job_client = client.clone();
        let start_with_snapshot =
            move |backend: &Backend, request: Subscribe, position: ChainPosition, update| {
                let start = to_context(position, commitment);
                let notification = Notification {
                    subscription: request.subscription,
                    context: start,
                    block_id: Some(position.block_id),
                    timestamp_ms: find_update_time(backend, position.height, &update),
                    previous_height: start.height,
                    update,
                    complete_after_height: None,
                };
                Ok(Self {
                    request,
                    start,
                    snapshot: Some(encode_update(&job_client, notification)?),
                    replay: None,
                })
            };
        match request.topic {
            Topic::Book { market } if request.after_height.is_none() => {
                let read_snapshot = move |backend: &Backend| {
                    let view = backend.store.read_state(level);
                    let (position, book) =
                        (view.get_position(), read_book(backend, &view, market, usize::MAX)?);
                    drop(view);
                    start_with_snapshot(backend, request, position, Update::BookSnapshot(book))
                };
                return backend.run_read(client, read_snapshot).await;
            }
            Topic::Orders { wallet } if request.after_height.is_none() => {
                let read_snapshot = move |backend: &Backend| {
                    let (position, snapshot) = retry_outdated(|| read_seats(backend, wallet, commitment))?;
                    start_with_snapshot(backend, request, position, snapshot)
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
            Topic::Slots
            | Topic::Blocks
            | Topic::Fills { .. }
            | Topic::Orders { .. }
            | Topic::Postings(_) => {}
        }
        let (start, mut replay) = (backend.get_context(commitment), None);
        if let (Topic::Accounts { accounts }, Some(height)) = (&request.topic, request.after_height)
            && height + 1 < start.height
        {
            let (accounts, heights) = (accounts.clone(), height + 1..=start.height - 1);
            let plan_replay = move |backend: &Backend| Ok(AccountReplay::new(backend, &accounts, heights));
            replay = backend.run_read(client, plan_replay).await?;
        }
        Ok(Self { request, start, snapshot: None, replay })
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
        let (request, client) = (self.request.clone(), &send_queue.client);
        let (commitment, subject) = (request.commitment, format_topic_subject(&request.topic));
        let mut registration =
            list_topic_keys(&request.topic).map(|keys| backend.dispatcher.register_keys(commitment, keys));
        let height = request.after_height.unwrap_or(self.start.height);
        let mut cursor = Box::new(Cursor {
            request,
            client: client.clone(),
            start_height: self.start.height,
            height,
            previous_height: height,
            notification_time: Instant::now(),
            replay: self.replay.take(),
        });
        let mut message = self.snapshot.take();
        loop {
            backend.check_available(&subject)?;
            if let Some(message) = message {
                send_queue.push_message(message);
                (cursor.previous_height, cursor.notification_time) = (cursor.height, Instant::now());
            }
            send_queue.wait_for_capacity().await;
            tokio::task::consume_budget().await;
            let height = cursor.height;
            if height >= self.start.height {
                if let Some(end) = backend.node.get_chain_end() {
                    return Err(end.build_error());
                }
                match &mut registration {
                    Some(registration) => {
                        let heartbeat_time = cursor.notification_time + HEARTBEAT_INTERVAL;
                        cursor.height = registration.wait_for_candidate(height, heartbeat_time).await - 1;
                    }
                    None => _ = backend.wait_for_tip(commitment, |tip| tip.height > height).await,
                }
            }
            // The job gets only the cursor, so a queued one keeps no block in memory.
            if cursor.replay.is_none()
                && let Some(block) = backend.block_cache.get_recent_block(&backend.store, cursor.height + 1)
                && block.is_update_cheap(&cursor.request.topic)
            {
                message = cursor.encode_block(backend, &block)?;
                continue;
            }
            let job_backend = backend.clone();
            let scan_blocks = move || cursor.scan_blocks(&job_backend).map(|message| (cursor, message));
            (cursor, message) = backend.read_pool.run_job(client, scan_blocks).await?;
        }
    }
}

fn format_topic_subject(topic: &Topic) -> String {
    mesa_served_check::format_subject(
        &serde_json::json!({"method": Subscribe::NAME, "params": {"topic": topic}}),
    )
}

/// What the next notification of a subscription depends on.
struct Cursor {
    request: Subscribe,
    client: Arc<ClientConnection>,
    /// The latest height at the time of the request. A replay always reports it, which marks its end.
    start_height: u64,
    /// Every update up to this height is encoded.
    height: u64,
    previous_height: u64,
    notification_time: Instant,
    replay: Option<AccountReplay>,
}

impl Cursor {
    /// Advances by at least one step, and in a replay until a block has a notification.
    fn scan_blocks(&mut self, backend: &Backend) -> RpcResult<Option<Bytes>> {
        let deadline = Instant::now() + MAX_SCAN_TIME;
        loop {
            let message = self.run_step(backend)?;
            if message.is_some() || self.height >= self.start_height || Instant::now() >= deadline {
                return Ok(message);
            }
        }
    }

    /// Searches the index once, or else reads the next block.
    fn run_step(&mut self, backend: &Backend) -> RpcResult<Option<Bytes>> {
        let replay = self.replay.as_mut().filter(|replay| self.height + 1 >= *replay.heights.start());
        let height = match replay.map(|replay| replay.run_step(backend)) {
            None => self.height + 1,
            Some(Ok(ReplayStep::Searching)) => return self.encode_search_heartbeat(backend),
            Some(Ok(ReplayStep::Block(height, None))) => height,
            Some(Ok(ReplayStep::Block(height, Some(indexes)))) => {
                return self.encode_records(backend, height, indexes);
            }
            Some(Ok(ReplayStep::Finished)) => {
                self.replay = None;
                self.start_height
            }
            // The blocks may be readable while their index is rebuilt.
            Some(Err(error)) if error.get_name() == ErrorCode::HistoryUnavailable => {
                self.replay = None;
                self.height + 1
            }
            Some(Err(error)) => return Err(error),
        };
        self.encode_block(backend, &*read_block(backend, height)?)
    }

    /// Returns a heartbeat at the unchanged height, if one is due during a search of the index.
    fn encode_search_heartbeat(&self, backend: &Backend) -> RpcResult<Option<Bytes>> {
        // The node's own checks expect that every notification advances.
        if self.notification_time.elapsed() < HEARTBEAT_INTERVAL || self.client.table.is_internal {
            return Ok(None);
        }
        let position = match self.height {
            0 => Some((Slot::GENESIS, backend.genesis.compute_result().block_id)),
            // A replay does not need the block of its cursor, which may be pruned.
            height => (backend.store.read_summary(height).ok().flatten())
                .map(|summary| (summary.header.slot, summary.result.block_id)),
        };
        position
            .map(|(slot, block_id)| self.encode_notification(backend, slot, block_id, Update::Slot))
            .transpose()
    }

    /// Returns the notification with the receipts at `indexes` of the block at `height`, if there are any.
    fn encode_records(
        &mut self,
        backend: &Backend,
        height: u64,
        indexes: BTreeSet<u32>,
    ) -> RpcResult<Option<Bytes>> {
        let (mut transactions, mut position) = (Vec::new(), None);
        for index in indexes {
            let record = backend.store.read_record(ReceiptLocation { height, index });
            let record = record.map_err(|error| backend.convert_storage_error(error))?.ok_or_else(|| {
                backend.report_contradiction(format!(
                    "the indexed receipt {index} at height {height} is not stored"
                ))
            })?;
            let commitment = self.request.commitment;
            transactions.push(TransactionRecord { commitment, ..backend.build_checked_record(&record)?.0 });
            position = Some(record.block);
        }
        let Some(ChainPosition { slot, block_id, .. }) = position else { return Ok(None) };
        self.height = height;
        self.encode_notification(backend, slot, block_id, Update::Transactions { transactions }).map(Some)
    }

    /// Returns the notification for `block`, if it has an update, or a heartbeat is due.
    fn encode_block(&mut self, backend: &Backend, block: &IndexedBlock) -> RpcResult<Option<Bytes>> {
        let header = block.get_header();
        self.height = header.height;
        let is_due =
            header.height == self.start_height || self.notification_time.elapsed() >= HEARTBEAT_INTERVAL;
        let heartbeat = is_due.then_some(Update::Slot);
        let update = block.build_update(backend, &self.request.topic, self.request.commitment)?.or(heartbeat);
        update
            .map(|update| self.encode_notification(backend, header.slot, block.get_id(), update))
            .transpose()
    }

    fn get_guardian(&self) -> Option<WalletId> {
        let Topic::Postings(filter) = self.request.topic else { return None };
        filter.guardian
    }

    fn encode_notification(
        &self,
        backend: &Backend,
        slot: Slot,
        block_id: BlockId,
        mut update: Update,
    ) -> RpcResult<Bytes> {
        restrict_update(backend, &self.client, &self.request.topic, &mut update)?;
        let Self { request: Subscribe { subscription, commitment, .. }, height, previous_height, .. } = *self;
        let (context, block_id) = (Context { slot, height, commitment }, Some(block_id));
        let complete_after_height = self.get_guardian().map(|_| 0);
        encode_update(
            &self.client,
            Notification {
                subscription,
                context,
                block_id,
                timestamp_ms: find_update_time(backend, height, &update),
                previous_height,
                update,
                complete_after_height,
            },
        )
    }
}
