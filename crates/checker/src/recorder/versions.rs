//! Reads enough block headers to determine the rules version of every followed block.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering};
use std::time::Duration;

use mesa_api::methods::GetRawBlocks;
use rand::rngs::StdRng;

use super::Session;
use super::sender::RETRY_INTERVAL;

const HEADER_READ_INTERVAL: Duration = Duration::from_millis(500);

/// The last finalized header that was read. Both fields are 0 before the first.
#[derive(Default)]
pub struct VersionTracker {
    height: AtomicU64,
    version: AtomicU8,
}

impl VersionTracker {
    /// Returns a lower bound of the rules version of every later block.
    pub fn get_version(&self) -> u8 {
        self.version.load(Ordering::Relaxed)
    }
}

pub async fn follow_versions(session: Arc<Session>, mut rng: StdRng) {
    read_versions_until(&session, &mut rng, session.setup.initial_height).await;
    while session.is_running() {
        tokio::time::sleep(HEADER_READ_INTERVAL).await;
        read_versions_until(&session, &mut rng, session.followed_height.load(Ordering::Relaxed)).await;
    }
}

/// Reads the header at the finalized `height`, and bisects down to both headers of each change since the last call.
pub async fn read_versions_until(session: &Session, rng: &mut StdRng, height: u64) {
    let tracker = &session.rules_version;
    let mut upper_headers = vec![(height, read_version(session, rng, height).await)];
    while let Some(&(upper_height, upper_version)) = upper_headers.last() {
        let (lower_height, lower_version) = (tracker.height.load(Ordering::Relaxed), tracker.get_version());
        if lower_height == 0 || lower_version == upper_version || upper_height <= lower_height + 1 {
            tracker.height.store(upper_height, Ordering::Relaxed);
            tracker.version.store(upper_version, Ordering::Relaxed);
            upper_headers.pop();
        } else {
            let middle_height = lower_height.midpoint(upper_height);
            upper_headers.push((middle_height, read_version(session, rng, middle_height).await));
        }
    }
}

async fn read_version(session: &Session, rng: &mut StdRng, first_height: u64) -> u8 {
    let method = GetRawBlocks { first_height, limit: Some(1), omit_receipts: true };
    loop {
        let options = session.build_finalized_options(false);
        match session.transport.repeat_read(rng, &method, options).await.first() {
            Some(block) => return block.header.rules_version,
            None => tokio::time::sleep(RETRY_INTERVAL).await,
        }
    }
}
