//! One follower's connection to a [`BlockFeed`].

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use bytes::Bytes;
use futures_util::future::OptionFuture;
use mesa_rpc::{FollowerSocket, Node};
use mesa_types::Hash;
use tokio::sync::{SemaphorePermit, broadcast, oneshot};

use super::outcomes::OutcomeCursor;
use super::protocol::{FeedMessage, FeedRequest, RootReport, decode_message, encode_message};
use super::{BlockFeed, FeedEntry};

/// The messages that a follower is to receive.
struct FeedCursor<'a> {
    feed: &'a BlockFeed,
    backlog: VecDeque<Arc<FeedEntry>>,
    entries: broadcast::Receiver<Arc<FeedEntry>>,
    /// `None` while `entries` are the sampled ones.
    permit: Option<SemaphorePermit<'a>>,
}

impl<'a> FeedCursor<'a> {
    fn open_sampled(feed: &'a BlockFeed) -> Self {
        Self { feed, backlog: VecDeque::new(), entries: feed.sampled_entries.subscribe(), permit: None }
    }

    fn open_subscription(feed: &'a BlockFeed, confirmed_height: u64) -> Option<Self> {
        let (permit, mut recent) = (feed.subscriber_permits.try_acquire().ok()?, feed.recent.lock());
        Some(Self {
            feed,
            backlog: recent.take_backlog(confirmed_height, Instant::now())?,
            entries: feed.all_entries.subscribe(),
            permit: Some(permit),
        })
    }

    /// It is safe to cancel.
    async fn read_message(&mut self) -> Bytes {
        if let Some(entry) = self.backlog.pop_front() {
            return entry.get_encoding();
        }
        loop {
            match self.entries.recv().await {
                Ok(entry) => return entry.get_encoding(),
                Err(_) if self.permit.is_none() => {}
                Err(_) => {
                    *self = Self::open_sampled(self.feed);
                    return encode_message(&FeedMessage::Unsubscribed);
                }
            }
        }
    }
}

impl BlockFeed {
    /// Serves `socket` until it fails or sends an invalid request. `node` signs the root reports.
    pub async fn serve_follower(&self, socket: FollowerSocket, node: &dyn Node) {
        if let Err(error) = self.run_session(socket, node).await {
            tracing::debug!("a follower's connection has ended: {error:#}");
        }
    }

    fn sign_root(&self, node: &dyn Node, nonce: Hash) -> Option<Bytes> {
        let root = (*self.voted_root.lock())?;
        let signature = node.sign_height(&root.compute_digest(&self.chain_id, nonce))?;
        Some(encode_message(&FeedMessage::Root(RootReport { nonce, root, signature })))
    }

    async fn run_session(&self, mut socket: FollowerSocket, node: &dyn Node) -> anyhow::Result<()> {
        let mut outcomes = None::<OutcomeCursor<'_>>;
        let (mut cursor, mut sync_reply) = (None::<FeedCursor<'_>>, None);
        loop {
            let is_sync_idle = sync_reply.is_none();
            let message = tokio::select! {
                Some(message) = OptionFuture::from(cursor.as_mut().map(FeedCursor::read_message)) => Some(message),
                Some(message) = OptionFuture::from(outcomes.as_mut().map(OutcomeCursor::read_message)) => {
                    outcomes.take_if(|_| message.is_none());
                    message
                }
                Some(reply) = OptionFuture::from(sync_reply.as_mut()) => {
                    sync_reply = None;
                    Some(Result::<Bytes, oneshot::error::RecvError>::context(reply, "the sync thread has stopped")?)
                }
                request = socket.receive_message(), if is_sync_idle => {
                    match decode_message(&request.context("the follower has closed it")?)? {
                        FeedRequest::Subscribe { confirmed_height } => {
                            cursor = Some(FeedCursor::open_sampled(self));
                            let subscription = FeedCursor::open_subscription(self, confirmed_height);
                            let refusal = subscription.is_none().then(|| encode_message(&FeedMessage::Unsubscribed));
                            cursor = subscription.or(cursor);
                            refusal
                        }
                        FeedRequest::Sample => {
                            cursor = Some(FeedCursor::open_sampled(self));
                            None
                        }
                        FeedRequest::Sync(request) => {
                            let (sender, receiver) = oneshot::channel();
                            // The follower treats a request that exceeds the queue as lost.
                            sync_reply = self.sync_jobs.try_send((request, sender)).ok().map(|()| receiver);
                            None
                        }
                        FeedRequest::Receipts { block_id, subtree_mask } => {
                            outcomes = outcomes.or_else(|| OutcomeCursor::open(self));
                            outcomes.as_mut().and_then(|outcomes| outcomes.add_request(block_id, subtree_mask))
                        }
                        FeedRequest::Root { nonce } => self.sign_root(node, nonce),
                    }
                }
            };
            if let Some(message) = message {
                socket.send_message(message).await?;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use mesa_types::ChainId;

    use super::*;
    use crate::feed::{MAX_RECENT_MESSAGES, MAX_SUBSCRIBERS};

    fn publish_heights(feed: &BlockFeed, heights: std::ops::RangeInclusive<u64>) {
        for id in heights {
            feed.publish_message(id, FeedMessage::Sync(mesa_sync::protocol::Reply { id, chunk: None }));
        }
    }

    /// `None` stands for [`FeedMessage::Unsubscribed`].
    fn read_heights(cursor: &mut FeedCursor<'_>) -> Vec<Option<u64>> {
        let decode_height = |bytes: Bytes| match decode_message(&bytes).unwrap() {
            FeedMessage::Sync(reply) => Some(reply.id),
            _ => None,
        };
        std::iter::from_fn(|| cursor.read_message().now_or_never()).map(decode_height).collect()
    }

    #[test]
    fn a_subscriber_receives_every_later_message_or_is_unsubscribed() {
        let feed = BlockFeed::new(ChainId([0; 32]), 10, crossbeam_channel::bounded(1).0);
        publish_heights(&feed, 11..=13);
        assert!(FeedCursor::open_subscription(&feed, 9).is_none());
        let mut cursor = FeedCursor::open_subscription(&feed, 11).unwrap();
        publish_heights(&feed, 14..=14);
        assert_eq!(read_heights(&mut cursor), [12, 13, 14].map(Some));
        publish_heights(&feed, 15..=15 + MAX_RECENT_MESSAGES as u64);
        assert_eq!(read_heights(&mut cursor), [None]);
        assert!(FeedCursor::open_subscription(&feed, 14).is_none());
        let cursors = Vec::from_iter(std::iter::from_fn(|| FeedCursor::open_subscription(&feed, 15)));
        assert_eq!(cursors.len(), MAX_SUBSCRIBERS);
    }

    #[test]
    fn repeated_subscriptions_receive_backlogs_at_a_limited_rate() {
        let (feed, start_time) =
            (BlockFeed::new(ChainId([0; 32]), 0, crossbeam_channel::bounded(1).0), Instant::now());
        // This backlog counts as 1 MiB.
        publish_heights(&feed, 1..=256);
        let count_backlogs = |height, seconds| {
            let now = start_time + std::time::Duration::from_secs(seconds);
            (0..1000).filter_map(|_| feed.recent.lock().take_backlog(height, now)).count()
        };
        assert_eq!([0, 1, 60].map(|seconds| count_backlogs(0, seconds)), [64, 16, 64]);
        assert_eq!(count_backlogs(256, 60), 1000);
    }
}
