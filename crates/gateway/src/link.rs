//! A binary connection to another node's [`mesa_node::feed::BlockFeed`].

use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::{SinkExt, StreamExt};
use mesa_node::feed::protocol::{FeedMessage, FeedRequest, decode_message, encode_message};
use mesa_types::{ChainId, ValidatorId};
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use crate::endpoint::Endpoint;

const REQUEST_CAPACITY: usize = 64;
const EVENT_CAPACITY: usize = 64;
/// The minimum time between the starts of two connections of a link.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(500);
/// The same after a sync reply. A download takes a request per segment, and must end before its source drops that height.
const SYNC_RECONNECT_INTERVAL: Duration = Duration::from_millis(20);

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

/// The address of a node and, if its messages count as stake, the validator that it must be.
pub(crate) type LinkTarget<'a> = (&'a str, Option<(ChainId, ValidatorId)>);

/// Like [`start_verified_links`], for messages that count only with their signatures.
pub(crate) fn start_links<'a>(
    addresses: impl Iterator<Item = &'a str>,
    idle_timeout: Duration,
    runtime: &Handle,
) -> (Vec<Link>, mpsc::Receiver<LinkEvent>) {
    start_verified_links(addresses.map(|address| (address, None)), idle_timeout, runtime)
}

/// Returns a link for each of `targets`, and the events of all of them.
pub(crate) fn start_verified_links<'a>(
    targets: impl Iterator<Item = LinkTarget<'a>>,
    idle_timeout: Duration,
    runtime: &Handle,
) -> (Vec<Link>, mpsc::Receiver<LinkEvent>) {
    let (sender, events) = mpsc::channel(EVENT_CAPACITY);
    let start_link = |(index, (address, validator)): (usize, LinkTarget<'_>)| {
        let ((link, mut requests), events, address) = (Link::new(), sender.clone(), address.to_owned());
        runtime.spawn(async move {
            while let Some(request) = requests.recv().await {
                let (start_time, mut interval) = (tokio::time::Instant::now(), RECONNECT_INTERVAL);
                let Err(error) = run_connection(
                    (&address, validator),
                    request,
                    &mut requests,
                    (index, &events),
                    idle_timeout,
                    &mut interval,
                )
                .await;
                tracing::debug!(
                    address = mesa_client::redact_address(&address),
                    "a feed connection has ended: {error:#}"
                );
                events.send((index, None)).await.ok();
                tokio::time::sleep_until(start_time + interval).await;
            }
        });
        link
    };
    (targets.enumerate().map(start_link).collect(), events)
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
    (address, validator): LinkTarget<'_>,
    first_request: FeedRequest,
    requests: &mut mpsc::Receiver<FeedRequest>,
    (index, events): (usize, &mpsc::Sender<LinkEvent>),
    idle_timeout: Duration,
    reconnect_interval: &mut Duration,
) -> anyhow::Result<std::convert::Infallible> {
    let (mut writer, reader) = mesa_client::connect_websocket(&build_feed_url(address)).await?.split();
    let write_requests = async {
        let mut request = first_request;
        loop {
            writer.send(encode_message(&request).into()).await?;
            request = requests.recv().await.context("the link is dropped")?;
        }
    };
    let read_messages = async {
        let mut reader = std::pin::pin!(reader.peekable());
        // The feed is opened first, so it ends if another node takes the address before this check. Only the delivery of
        // the first reply waits for the check, whose round trips can outlast the feed's token.
        if validator.is_some() {
            let mut endpoint = Endpoint::new(address, validator);
            let receive_reply =
                async { Ok(tokio::time::timeout(idle_timeout, reader.as_mut().peek()).await.map(drop)?) };
            tokio::try_join!(endpoint.run_request(|_| async { Ok(()) }), receive_reply)?;
        }
        loop {
            let message =
                tokio::time::timeout(idle_timeout, reader.next()).await?.context("the node closed it")??;
            if !message.is_ping() && !message.is_pong() {
                ensure!(message.is_binary(), "the node has closed it, or is of a release without a feed");
                let message = decode_message(&message.into_data())?;
                if matches!(message, FeedMessage::Sync(_)) {
                    *reconnect_interval = SYNC_RECONNECT_INTERVAL;
                }
                events.send((index, Some(message))).await?;
            }
        }
    };
    tokio::select! {
        result = write_requests => result,
        result = read_messages => result,
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_request_does_not_wait_for_the_check_of_the_validator_but_its_reply_does() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let target = (address.as_str(), Some((ChainId([0; 32]), ValidatorId(0))));
        let (links, mut events) =
            start_verified_links([target].into_iter(), Duration::from_secs(600), &Handle::current());
        links[0].send_request(FeedRequest::Sample);
        let mut feed = tokio_tungstenite::accept_async(listener.accept().await.unwrap().0).await.unwrap();
        // The connection of the check gets no answer.
        let request = feed.next().await.unwrap().expect("the link sends its request before the check ends");
        assert_eq!(request.into_data(), encode_message(&FeedRequest::Sample));
        _ = feed.send(encode_message(&FeedMessage::Unsubscribed).into()).await;
        drop(listener);
        assert!(matches!(events.recv().await, Some((0, None))));
    }
}
