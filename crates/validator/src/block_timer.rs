//! Times each block's stages from its arrival.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use mesa_consensus::Message;
use mesa_types::{BlockHeader, Slot};

use crate::metrics::{Metrics, Stage};

const TRACKED_SLOT_COUNT: usize = 256;

pub(crate) struct BlockTimer {
    metrics: Arc<Metrics>,
    /// Indexed by the slot modulo the length.
    arrivals: Vec<Option<(Slot, Instant)>>,
    last_arrival: Instant,
}

impl BlockTimer {
    pub fn new(metrics: Arc<Metrics>) -> Self {
        Self { metrics, arrivals: vec![None; TRACKED_SLOT_COUNT], last_arrival: Instant::now() }
    }

    pub fn record_arrival(&mut self, header: &BlockHeader) {
        let now = Instant::now();
        let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.metrics.observe_stage(
            Stage::Dissemination,
            wall_time.saturating_sub(Duration::from_millis(header.timestamp_ms)),
        );
        self.metrics
            .observe_stage(Stage::BlockInterval, now - std::mem::replace(&mut self.last_arrival, now));
        self.arrivals[header.slot.to_index() % TRACKED_SLOT_COUNT] = Some((header.slot, now));
    }

    pub fn record_stage(&self, slot: Slot, stage: Stage) {
        if let Some((arrival_slot, arrival)) = self.arrivals[slot.to_index() % TRACKED_SLOT_COUNT]
            && arrival_slot == slot
        {
            self.metrics.observe_stage(stage, arrival.elapsed());
        }
    }

    pub fn record_broadcast(&self, messages: &[Message]) {
        for message in messages {
            match message {
                Message::Ack(signed) => self.record_stage(signed.statement.slot, Stage::UntilAck),
                Message::Vote(signed) => self.record_stage(signed.statement.slot, Stage::UntilVote),
                _ => {}
            }
        }
    }
}
