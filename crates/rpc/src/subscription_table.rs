//! The subscriptions of one WebSocket.
//!
//! `subscribe` can wait for a read thread or a quorum. The calls of this table therefore have their own queue, which
//! keeps their order and delays no other call.

use std::collections::HashMap;
use std::sync::Arc;

use mesa_api::limits::{MAX_CONNECTION_SUBSCRIPTIONS, MAX_PAGE_ITEMS};
use mesa_api::methods::{Subscribe, Unsubscribe};
use mesa_api::{Commitment, ErrorCode, Method, Response, RpcError, Topic};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::task::{AbortHandle, JoinSet};

use crate::backend::{Backend, RpcResult, check_limit};
use crate::client::{Charge, ClientConnection, Resource};
use crate::request::Call;
use crate::responder::Responder;
use crate::send_queue::SendQueue;
use crate::subscription::Subscription;

/// An `unsubscribe` up to this length frees more than it holds, so it needs no share of the request memory.
const MAX_UNCHARGED_UNSUBSCRIBE_BYTES: usize = 256;
/// The request memory that a subscription holds per account. An account takes at most four times as much.
const ACCOUNT_CHARGE_BYTES: usize = 32;
/// A subscription to at most this many accounts counts as a part of its connection's buffers.
const MAX_UNCHARGED_ACCOUNTS: usize = 16;

enum Request {
    Subscribe(Subscribe),
    Unsubscribe(Unsubscribe),
}

/// A queued call of `subscribe` or `unsubscribe`.
pub(crate) struct QueuedCall {
    request: Request,
    responder: Responder,
    has_id: bool,
    /// The call's share of the connection's and of the server's request budget, which bound the queue.
    _permits: (OwnedSemaphorePermit, Option<Charge>),
}

impl QueuedCall {
    /// `call` has `text_length` bytes.
    pub fn parse(
        client: &Arc<ClientConnection>,
        call: &Call<'_>,
        text_length: usize,
        permit: OwnedSemaphorePermit,
    ) -> RpcResult<Self> {
        let request = match &*call.method {
            Subscribe::NAME => Request::Subscribe(call.parse_params()?),
            _ => Request::Unsubscribe(call.parse_params()?),
        };
        if let Request::Subscribe(Subscribe { topic: Topic::Accounts { accounts }, .. }) = &request {
            check_limit("the account count", accounts.len(), MAX_PAGE_ITEMS)?;
        }
        let is_charged =
            matches!(request, Request::Subscribe(_)) || text_length > MAX_UNCHARGED_UNSUBSCRIBE_BYTES;
        let charge = is_charged
            .then(|| client.try_charge(Resource::RequestBytes, permit.num_permits()))
            .transpose()?;
        let responder = Responder::from_call(client, call);
        Ok(Self { request, responder, has_id: call.id.is_some(), _permits: (permit, charge) })
    }

    fn send_response<T: serde::Serialize>(&self, send_queue: &SendQueue, result: RpcResult<Response<T>>) {
        // An invalid notification gets an error too, or its sender would wait for updates forever.
        if self.has_id || result.is_err() {
            send_queue.push_message(self.responder.encode_response(result, None));
        }
    }
}

pub(crate) struct SubscriptionTable {
    backend: Arc<Backend>,
    send_queue: Arc<SendQueue>,
    /// Dropping the table aborts these.
    tasks: JoinSet<()>,
    subscriptions: HashMap<u64, AbortHandle>,
}

impl SubscriptionTable {
    pub fn new(backend: Arc<Backend>, send_queue: Arc<SendQueue>) -> Self {
        Self { backend, send_queue, tasks: JoinSet::new(), subscriptions: HashMap::new() }
    }

    /// Answers `calls` one after the other, until their sender is dropped.
    pub async fn answer_calls(mut self, mut calls: mpsc::UnboundedReceiver<QueuedCall>) {
        while let Some(call) = calls.recv().await {
            while self.tasks.try_join_next().is_some() {}
            self.subscriptions.retain(|_, task| !task.is_finished());
            match &call.request {
                Request::Subscribe(request) => {
                    if let Err(error) = self.start_subscription(&call, request.clone()).await {
                        call.send_response::<()>(&self.send_queue, Err(error));
                    }
                }
                Request::Unsubscribe(request) => {
                    let value = self.end_subscription(request.subscription).await;
                    let context = self.backend.get_context(Commitment::Confirmed);
                    call.send_response(&self.send_queue, Ok(Response { context, value }));
                }
            }
        }
    }

    async fn start_subscription(&mut self, call: &QueuedCall, request: Subscribe) -> RpcResult<()> {
        let (id, client) = (request.subscription, &self.send_queue.client);
        if self.subscriptions.contains_key(&id) {
            return Err(RpcError::from_values(
                ErrorCode::InvalidParams,
                "subscription",
                id,
                "",
                "an unused number",
            ));
        }
        check_limit("the subscription count", self.subscriptions.len() + 1, MAX_CONNECTION_SUBSCRIPTIONS)?;
        let charge = client.try_charge(Resource::Subscriptions, 1)?;
        let memory_charge = match &request.topic {
            Topic::Accounts { accounts } if accounts.len() > MAX_UNCHARGED_ACCOUNTS => Some(
                client
                    .try_charge_indefinitely(Resource::RequestBytes, accounts.len() * ACCOUNT_CHARGE_BYTES)?,
            ),
            _ => None,
        };
        let subscription = Subscription::prepare(&self.backend, client, request).await?;
        call.send_response(&self.send_queue, Ok(subscription.build_response()));
        let notifications = subscription.send_notifications(self.backend.clone(), self.send_queue.clone());
        let task = self.tasks.spawn(async move {
            notifications.await;
            drop((charge, memory_charge));
        });
        self.subscriptions.insert(id, task);
        Ok(())
    }

    /// Returns whether the subscription `id` existed. No notification of it follows.
    async fn end_subscription(&mut self, id: u64) -> bool {
        let Some(task) = self.subscriptions.remove(&id) else { return false };
        task.abort();
        while !task.is_finished() && self.tasks.join_next().await.is_some() {}
        true
    }
}
