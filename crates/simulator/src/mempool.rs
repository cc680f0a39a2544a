//! Runs the real mempool on the simulated ledger state and network.

use std::sync::Arc;
use std::time::Duration;

use mesa_consensus::{BlockTemplate, Input};
use mesa_mempool::{Action, LaneCounters, MemoryWallets, Mempool, MempoolConfig, Outbox, WalletTable};
use mesa_replica::{Event, TraceEvent};
use mesa_types::block::Entries;
use mesa_types::{PayloadBuilder, Slot};

use crate::checkers::Violation;
use crate::ledger::has_valid_signatures;
use crate::scenario::{Fault, Scenario};
use crate::simulation::{LocalEvent, Simulation};

const BLOCK_COST_TARGET: u64 = 1_000_000;
/// An entry of the length of a transfer, which no wallet executes.
const PADDING_ENTRY: [u8; 148] = [0xFF; 148];

fn verify_entries(frames: &[u8]) -> bool {
    Entries::new(frames).all(has_valid_signatures)
}

impl Simulation {
    /// Creates the mempool of a process whose confirmed state is `source`.
    pub(crate) fn create_mempool(&self, index: usize, source: MemoryWallets) -> Mempool {
        let wallets = WalletTable::new(0, Box::new(source));
        let validator = self.processes[index].get_validator();
        let (block_cost_target, forward_interval) = match &self.scenario.deployment {
            // The validator's defaults.
            Some(deployment) => (4_000_000 / u64::from(deployment.get_weight()), Duration::from_millis(3)),
            None => (BLOCK_COST_TARGET, Duration::ZERO),
        };
        let has_site_relays =
            self.get_forwarding_options().is_some_and(|options| options.min_relayed_rate < usize::MAX);
        let config = MempoolConfig {
            committee: self.build_committee(self.processes[index].disk.protocol.get_latest_set()),
            validator,
            authenticator: Arc::new(self.processes[index].authenticator),
            is_connected: Box::new(self.network.build_connection_test(index, validator)),
            needs_signed_relays: Box::new(move || !has_site_relays),
            max_block_bytes: self.scenario.max_block_bytes as usize,
            slot_duration: self.scenario.slot_duration,
            block_cost_target,
            max_block_cost_target: block_cost_target * 3 / 2,
            forward_interval,
            broadcast_interval: self.scenario.broadcast_interval,
            min_broadcast_bytes: Some(self.scenario.min_broadcast_bytes),
        };
        let mut mempool =
            Mempool::new(config, Arc::new(Outbox::new(self.scenario.outbox_capacity).into()), wallets);
        let faults = self.scenario.iter_lane_faults().filter(|(origin, _)| *origin == validator.to_index());
        faults.for_each(|(_, fault)| mempool.inject_fault(fault, Slot::GENESIS));
        mempool
    }

    /// Sums the counter that `select_counter` returns over the running honest processes.
    pub fn sum_lane_counter(&self, select_counter: impl Fn(LaneCounters) -> u64) -> u64 {
        let honest = self.processes.iter().filter(|process| process.is_honest);
        honest
            .flat_map(|process| &process.running)
            .map(|running| select_counter(running.mempool.get_counters()))
            .sum()
    }

    /// Returns the number of batches that the lane faults of a running process have added or rewritten.
    pub fn count_faulty_batches(&self, process: usize) -> Option<u64> {
        Some(self.processes[process].running.as_ref()?.mempool.count_faulty_batches())
    }

    pub(crate) fn build_block(&mut self, index: usize, template: &BlockTemplate) {
        let process = &self.processes[index];
        let is_censoring = process.behaviors.iter().any(|behavior| behavior.is_censoring());
        let Scenario { padded_block_bytes, has_padding_backlog, slot_duration, .. } = self.scenario;
        let parent_total = self.padding_totals.get(&template.parent_id).copied().unwrap_or(0);
        let offered_bytes = (padded_block_bytes as f64 * self.now.div_duration_f64(slot_duration)) as usize;
        let padded_bytes =
            if has_padding_backlog { offered_bytes - parent_total } else { padded_block_bytes };
        let is_backlogged = has_padding_backlog && padded_bytes > template.max_payload_bytes;
        let max_payload_bytes = if is_censoring || is_backlogged { 0 } else { template.max_payload_bytes };
        let running = self.get_running(index);
        let packed =
            running.mempool.pack_block(&BlockTemplate { max_payload_bytes, ..template.clone() }, |parts| {
                parts.iter().map(|frames| verify_entries(frames)).collect()
            });
        let payload = running.router.record_packed(packed).get_payload().clone();
        let padding_limit = padded_bytes.min(template.max_payload_bytes).saturating_sub(payload.len());
        let mut padding = PayloadBuilder::default();
        while padding.get_byte_count() + size_of::<u16>() + PADDING_ENTRY.len() <= padding_limit {
            padding.push(&PADDING_ENTRY);
        }
        // A padded block has no layout, so it is sent whole or as shards.
        let payload = [payload, padding.finish()].concat();
        let duration =
            self.scenario.packing_duration + self.scenario.costs.payload.packing * payload.len() as u32;
        let block = template.build_block(&self.protocol.get_chain_id(), payload.into());
        let block = block.expect("the mempool packs a valid payload");
        if has_padding_backlog {
            let total = parent_total + padded_bytes.min(template.max_payload_bytes);
            self.padding_totals.insert(block.get_id(), total);
        }
        let event = Event::Input(Input::PayloadReady(block));
        self.schedule_local(index, self.now + duration, LocalEvent::Post(Box::new(event)));
    }

    /// Carries out the mempool's commands, and returns whether there were any.
    pub(crate) fn run_mempool_thread(&mut self, index: usize, reading: Duration) -> Result<bool, Violation> {
        let mempool = &mut self.get_running(index).mempool;
        mempool.handle_deadline(reading);
        // The simulated clients retry after a timeout.
        mempool.get_outbox().lock().take_dropped();
        let actions: Vec<_> = std::iter::from_fn(|| mempool.poll_action()).collect();
        let has_actions = !actions.is_empty();
        if has_actions && mempool.has_crashed() {
            self.schedule_event(
                self.now,
                crate::simulation::Event::Fault(Box::new(Fault::Kill(vec![index]))),
            );
        }
        for action in actions {
            if let Some(entries) = action.get_sent_entries(self.processes[index].get_validator()) {
                self.trace_event(index, TraceEvent::Sent(entries));
            }
            match action {
                Action::Send(destination, frame) => {
                    let outbound = self.get_running(index).queue.offer_lane_frame(destination, frame);
                    outbound.into_iter().try_for_each(|outbound| self.transmit_outbound(index, outbound))?;
                }
                Action::Deliver { leader, proposal } => {
                    let route = self.get_running(index).router.route_proposal(leader, proposal);
                    route.into_iter().try_for_each(|route| self.follow_route(index, route))?;
                }
                Action::ReportOmission { block_id, is_overdue } => {
                    self.report.omission_count += 1;
                    self.get_running(index)
                        .queue
                        .push_local(Event::Input(Input::Omission { block_id, is_overdue }))
                }
                Action::Verify { origin, entries } => {
                    if !verify_entries(&entries) {
                        self.get_running(index).mempool.ban_origin(origin);
                    }
                }
            }
        }
        Ok(has_actions)
    }
}
