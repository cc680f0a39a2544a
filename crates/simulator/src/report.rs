//! What tests and tools can observe of a simulation.

use std::collections::BTreeSet;
use std::hash::Hasher;
use std::time::Duration;

use bytes::Bytes;
use mesa_consensus::{MemoryUsage, Status};
use mesa_overlay::Overlay;
use mesa_replica::Offense;
use mesa_types::{BlockHeader, ValidatorId};

use crate::simulation::Simulation;

/// Totals of one run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The virtual time that has passed.
    pub duration: Duration,
    /// The time from the end of the last fault until every validator had finalized a new block.
    pub recovery_time: Duration,
    /// The CPU time that all processes were charged.
    pub cpu_time: Duration,
    /// The number of processed events.
    pub event_count: u64,
    /// A hash of every event's time and order. Equal runs have equal digests.
    pub digest: u64,
    /// The number of message lists that were sent to all validators.
    pub broadcast_count: u64,
    /// The number of frames, counting a broadcast once per recipient.
    pub packet_count: u64,
    /// Those of them that relay another leader's shard.
    pub relayed_shard_count: u64,
    /// The length of all frames.
    pub sent_byte_count: u64,
    /// The part of that length between two sites, with real transactions if the scenario has a deployment.
    pub inter_site_byte_count: u64,
    /// The number of copies of envelopes that a faulty relay has received for passing on.
    pub mishandled_envelope_count: u64,
    /// The length of the payloads that all processes have logged.
    pub logged_byte_count: u64,
    /// The number of connections outside the overlay's grid.
    pub dialed_connection_count: usize,
    /// The number of times that a process rebuilt a proposal from shards.
    pub decoded_proposal_count: u64,
    /// The number of frames that a shard collector refused.
    pub discarded_shard_count: u64,
    /// The number of restarts from a peer's snapshot.
    pub state_sync_count: u64,
    /// The number of times that an honest validator reported a confirmation before it had executed the block.
    pub early_report_count: u64,
    /// The number of times that an honest validator gave clients a peer's receipts.
    pub early_outcome_count: u64,
    /// The number of slots of which honest validators stored different blocks.
    pub equivocated_slot_count: usize,
    /// Each offense that any process has proven, with its offender.
    pub proven_offenses: BTreeSet<(ValidatorId, Offense)>,
    /// The number of apparent conflicts that had an invalid signature.
    pub forged_conflict_count: u64,
    /// The number of range requests that a Byzantine validator has stalled.
    pub stalled_range_count: u64,
    /// The number of erased disks.
    pub wipe_count: u64,
    /// The largest sampled buffers of an honest core.
    pub peak_usage: MemoryUsage,
    /// The number of transactions that a full outbox refused.
    pub refused_count: u64,
    /// The number of times that a mempool reported a window for omitting entries.
    pub omission_count: u64,
}

/// Returns the element of `sorted` that `percent` percent of the others do not exceed.
pub fn get_percentile(sorted: &[Duration], percent: usize) -> Duration {
    sorted[(sorted.len() - 1) * percent / 100]
}

impl Simulation {
    /// Returns the totals so far.
    pub fn get_report(&self) -> Report {
        Report {
            duration: self.now,
            cpu_time: self.cores.total_cost,
            digest: self.hasher.finish(),
            dialed_connection_count: self.network.connections.read().dialed_pairs.len() / 2,
            equivocated_slot_count: self
                .checkers
                .stored_blocks
                .values()
                .filter(|block_ids| block_ids.len() > 1)
                .count(),
            early_report_count: self.checkers.agreement.early_report_count,
            ..self.report.clone()
        }
    }

    /// Returns the status of a running process.
    pub fn get_status(&self, process: usize) -> Option<Status> {
        self.processes[process].running.as_ref().map(|running| running.replica.get_core().get_status())
    }

    /// Returns what a running process knows about `peer`.
    pub fn get_peer_status(&self, process: usize, peer: ValidatorId) -> Option<mesa_consensus::PeerStatus> {
        Some(self.processes[process].running.as_ref()?.replica.get_core().get_peer_status(peer))
    }

    /// Returns the overlay of a running process, if the scenario uses one.
    pub fn get_overlay(&self, process: usize) -> Option<&Overlay> {
        self.processes[process].running.as_ref()?.get_overlay()
    }

    /// Returns the invalid signatures that the core behind an overlay found in proposals and startup replies.
    pub fn count_embedded_invalid_signatures(&self, process: usize) -> u64 {
        self.processes[process].running.as_ref().map_or(0, |running| running.embedded_invalid_signature_count)
    }

    /// Lists the honest processes that are running.
    pub fn list_honest_processes(&self) -> Vec<usize> {
        let is_active = |index: &usize| {
            let process = &self.processes[*index];
            process.is_honest && process.running.is_some()
        };
        (0..self.processes.len()).filter(is_active).collect()
    }

    /// Returns the headers of the blocks that any honest validator has reported as confirmed, from height 1.
    pub fn list_confirmed_headers(&self) -> &[BlockHeader] {
        self.checkers.agreement.list_headers()
    }

    /// Returns the highest height that an honest validator has finalized.
    pub fn get_finalized_height(&self) -> u64 {
        self.checkers.agreement.finalized_height
    }

    /// Returns the sorted latencies of the confirmed transactions that were submitted at or after `since`.
    pub fn list_latencies(&self, since: Duration) -> Vec<Duration> {
        let recent = self.clients.latencies.iter().filter(|(submitted_at, _)| *submitted_at >= since);
        let mut latencies: Vec<_> = recent.map(|(_, latency)| *latency).collect();
        latencies.sort_unstable();
        latencies
    }

    /// Removes and sorts the latencies of the confirmed transactions.
    pub fn take_latencies(&mut self) -> Vec<Duration> {
        let latencies = self.list_latencies(Duration::ZERO);
        self.clients.latencies.clear();
        latencies
    }

    /// Returns the latency of every successful read barrier.
    pub fn list_read_latencies(&self) -> &[Duration] {
        &self.checkers.reads.latencies
    }

    /// Removes and sorts the times from each honest proposal to its confirmation by each honest validator.
    pub fn take_confirmation_delays(&mut self) -> Vec<Duration> {
        let mut delays = std::mem::take(&mut self.checkers.confirmation_delays);
        delays.sort_unstable();
        delays
    }

    /// Lists the recipient and the origin of each arrival of the payload of [`Simulation::forward_probe`].
    pub fn list_probe_arrivals(&self) -> &[(usize, ValidatorId)] {
        &self.probe_arrivals
    }

    pub(crate) fn record_forwarded_frame(&mut self, process: usize, origin: ValidatorId, payload: Bytes) {
        if payload == crate::load::PROBE_PAYLOAD {
            self.probe_arrivals.push((process, origin));
        }
    }
}
