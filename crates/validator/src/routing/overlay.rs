//! The thread that runs the overlay of a large network.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use mesa_consensus::{Authenticator, Protocol};
use mesa_overlay::{Event, Grid, Overlay, OverlayConfig};
use mesa_types::ValidatorId;

use super::Router;
use crate::identity::Identity;

/// The frame bytes that one neighbor, or all other validators together, may have queued.
const MAX_QUEUED_BYTES_PER_PEER: usize = 2 << 20;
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
        committee: identity.committee.clone(),
        authenticator,
        own_id: identity.validator,
        key: identity.keys.get_signing_key().clone(),
        slot_duration: Duration::from_millis(identity.genesis.slot_duration_ms),
        seed: rand::random(),
    }
}

/// Counts the queued bytes of each neighbor. The entry at our own index stands for all other validators.
struct QueueUsage {
    grid: Grid,
    own_id: ValidatorId,
    byte_counts: Vec<AtomicUsize>,
}

impl QueueUsage {
    fn get_byte_count(&self, peer: ValidatorId) -> &AtomicUsize {
        &self.byte_counts
            [if self.grid.are_neighbors(peer, self.own_id) { peer } else { self.own_id }.to_index()]
    }
}

fn get_queued_length(frame: &Bytes) -> usize {
    frame.len() + size_of::<Event>()
}

/// Posting never blocks. Peers' frames are bounded here, and each local event is one output of the core or the mempool.
#[derive(Clone)]
pub(super) struct OverlayHandle {
    events: Sender<Event>,
    usage: Arc<QueueUsage>,
}

impl OverlayHandle {
    pub fn start(config: OverlayConfig, router: Router) -> std::io::Result<Self> {
        let validator_count = config.committee.get_validator_count();
        let byte_counts = (0..validator_count).map(|_| AtomicUsize::new(0)).collect();
        let usage =
            Arc::new(QueueUsage { grid: Grid::new(validator_count), own_id: config.own_id, byte_counts });
        let (event_sender, events) = crossbeam_channel::unbounded();
        let connections = router.network.clone();
        let overlay = Overlay::new(config, move |peer| connections.is_connected(peer), Duration::ZERO);
        let service = OverlayService { overlay, start: Instant::now(), events, usage: usage.clone(), router };
        std::thread::Builder::new().name("overlay".into()).spawn(|| service.run())?;
        Ok(Self { events: event_sender, usage })
    }

    pub fn post_event(&self, event: Event) {
        if let Event::Frame { from, frame } = &event {
            let byte_count = self.usage.get_byte_count(*from);
            if byte_count.load(Ordering::Relaxed) >= MAX_QUEUED_BYTES_PER_PEER {
                return;
            }
            byte_count.fetch_add(get_queued_length(frame), Ordering::Relaxed);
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
    usage: Arc<QueueUsage>,
    router: Router,
}

impl OverlayService {
    fn run(mut self) {
        let mut log_at = LOG_INTERVAL;
        loop {
            let deadline = self.overlay.get_next_deadline().map_or(log_at, |deadline| deadline.min(log_at));
            let first_event = match self.events.recv_deadline(self.start + deadline) {
                Ok(event) => event,
                Err(RecvTimeoutError::Timeout) => Event::Tick,
                Err(RecvTimeoutError::Disconnected) => return,
            };
            for event in std::iter::once(first_event).chain(self.events.try_iter().take(MAX_BATCH_LENGTH)) {
                if let Event::Frame { from, frame } = &event {
                    self.usage.get_byte_count(*from).fetch_sub(get_queued_length(frame), Ordering::Relaxed);
                }
                self.overlay.handle_event(self.start.elapsed(), event);
            }
            while let Some(action) = self.overlay.poll_action() {
                self.router.follow_route(mesa_replica::Router::route_overlay_action(action));
            }
            if self.start.elapsed() >= log_at {
                log_at = self.start.elapsed() + LOG_INTERVAL;
                tracing::info!(overlay = ?self.overlay.get_counters(), transport = ?self.router.network.get_statistics(), "network totals");
            }
        }
    }
}
