//! A binary connection to another node's [`mesa_node::feed::BlockFeed`].

use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::{SinkExt, StreamExt};
use mesa_node::feed::protocol::{FeedMessage, FeedRequest, decode_message, encode_message};
use tokio::runtime::Handle;
use tokio::sync::mpsc;

const REQUEST_CAPACITY: usize = 64;
const EVENT_CAPACITY: usize = 64;
const RECONNECT_DELAY: Duration = Duration::from_millis(500);

/// The index of a link, with its message, or with `None` if its connection has ended.
pub(crate) type LinkEvent = (usize, Option<FeedMessage>);

/// A connection that a request opens, and that closes after a timeout without a message.
pub(crate) struct Link(mpsc::Sender<FeedRequest>);

impl Link {
    /// Drops `request` if the queue is full.
    pub fn send_request(&self, request: FeedRequest) {
        self.0.try_send(request).ok();
    }

    pub fn new() -> (Self, mpsc::Receiver<FeedRequest>) {
        let (sender, requests) = mpsc::channel(REQUEST_CAPACITY);
        (Self(sender), requests)
    }
}

/// Returns a link for each of `addresses`, and the events of all of them.
pub(crate) fn start_links<'a>(
    addresses: impl Iterator<Item = &'a str>,
    idle_timeout: Duration,
    runtime: &Handle,
) -> (Vec<Link>, mpsc::Receiver<LinkEvent>) {
    let (sender, events) = mpsc::channel(EVENT_CAPACITY);
    let start_link = |(index, address)| {
        let ((link, mut requests), events, url) = (Link::new(), sender.clone(), build_feed_url(address));
        runtime.spawn(async move {
            while let Some(request) = requests.recv().await {
                let Err(error) =
                    run_connection(&url, request, &mut requests, (index, &events), idle_timeout).await;
                tracing::debug!(url, "a feed connection has ended: {error:#}");
                events.send((index, None)).await.ok();
                tokio::time::sleep(RECONNECT_DELAY).await;
            }
        });
        link
    };
    (addresses.enumerate().map(start_link).collect(), events)
}

fn build_feed_url(address: &str) -> String {
    let location = address.split_once("://").map_or(address, |(_, location)| location);
    let separator = match (location.contains('?'), location.contains('/')) {
        (true, _) => "&",
        (false, true) => "?",
        (false, false) => "/?",
    };
    format!("{address}{separator}{}", mesa_rpc::FOLLOWER_QUERY)
}

async fn run_connection(
    url: &str,
    first_request: FeedRequest,
    requests: &mut mpsc::Receiver<FeedRequest>,
    (index, events): (usize, &mpsc::Sender<LinkEvent>),
    idle_timeout: Duration,
) -> anyhow::Result<std::convert::Infallible> {
    let (mut writer, mut reader) = mesa_client::connect_websocket(url).await?.split();
    let write_requests = async {
        let mut request = first_request;
        loop {
            writer.send(encode_message(&request).into()).await?;
            request = requests.recv().await.context("the link is dropped")?;
        }
    };
    let read_messages = async {
        loop {
            let message =
                tokio::time::timeout(idle_timeout, reader.next()).await?.context("the node closed it")??;
            if !message.is_ping() && !message.is_pong() {
                ensure!(message.is_binary(), "the node has closed it, or is of a release without a feed");
                events.send((index, Some(decode_message(&message.into_data())?))).await?;
            }
        }
    };
    tokio::select! {
        result = write_requests => result,
        result = read_messages => result,
    }
}
