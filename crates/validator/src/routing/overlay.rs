//! The thread that runs the overlay of a large network.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use mesa_consensus::{Authenticator, Protocol};
use mesa_overlay::{Event, Grid, Overlay, OverlayConfig};
use mesa_replica::OverlayQuota;
use mesa_types::ValidatorId;

use super::PeerSender;
use crate::identity::Identity;

/// The events whose actions share frames.
const MAX_BATCH_LENGTH: usize = 256;
const LOG_INTERVAL: Duration = Duration::from_secs(30);

pub(super) fn build_config(
    identity: &Identity,
    protocol: Arc<Protocol>,
    authenticator: Arc<dyn Authenticator>,
) -> OverlayConfig {
    OverlayConfig {
        protocol,
        committee: identity.sets.get_latest(),
        authenticator,
        own_id: identity.validator,
        key: identity.keys.get_signing_key().clone(),
        slot_duration: Duration::from_millis(identity.genesis.slot_duration_ms),
        seed: rand::random(),
    }
}

/// Posting never blocks. Peers' frames are bounded here, and each local event is one output of the core or the mempool.
#[derive(Clone)]
pub(super) struct OverlayHandle {
    events: Sender<Event>,
    quota: Arc<OverlayQuota>,
}

impl OverlayHandle {
    /// Returns the handle, and its queue for [`Self::start_thread`].
    pub fn new(grid: Grid, own_id: ValidatorId) -> (Self, Receiver<Event>) {
        let (event_sender, events) = crossbeam_channel::unbounded();
        (Self { events: event_sender, quota: Arc::new(OverlayQuota::new(grid, own_id)) }, events)
    }

    pub fn start_thread(
        self,
        config: OverlayConfig,
        events: Receiver<Event>,
        peer_sender: PeerSender,
    ) -> std::io::Result<()> {
        let connections = peer_sender.network.clone();
        let overlay = Overlay::new(config, move |peer| connections.is_connected(peer), Duration::ZERO);
        let service =
            OverlayService { overlay, start: Instant::now(), events, quota: self.quota, peer_sender };
        std::thread::Builder::new().name("overlay".into()).spawn(|| service.run_event_loop()).map(drop)
    }

    pub fn post_event(&self, event: Event) {
        if !self.quota.admit_event(&event) {
            return;
        }
        // The thread ends only with the last handle.
        let _ = self.events.send(event);
    }
}

struct OverlayService {
    overlay: Overlay,
    /// The origin of the overlay's clock.
    start: Instant,
    events: Receiver<Event>,
    quota: Arc<OverlayQuota>,
    peer_sender: PeerSender,
}

impl OverlayService {
    fn run_event_loop(mut self) {
        let mut log_at = LOG_INTERVAL;
        loop {
            let deadline = self.overlay.get_next_deadline().map_or(log_at, |deadline| deadline.min(log_at));
            let first_event = match self.events.recv_deadline(self.start + deadline) {
                Ok(event) => event,
                Err(RecvTimeoutError::Timeout) => Event::Tick,
                Err(RecvTimeoutError::Disconnected) => return,
            };
            for event in std::iter::once(first_event).chain(self.events.try_iter().take(MAX_BATCH_LENGTH)) {
                self.quota.release_event(&event);
                self.overlay.handle_event(self.start.elapsed(), event);
            }
            while let Some(action) = self.overlay.poll_action() {
                self.peer_sender.follow_route(mesa_replica::Router::route_overlay_action(action));
            }
            if self.start.elapsed() >= log_at {
                log_at = self.start.elapsed() + LOG_INTERVAL;
                tracing::info!(overlay = ?self.overlay.get_counters(), transport = ?self.peer_sender.network.get_statistics(), "network totals");
            }
        }
    }
}
