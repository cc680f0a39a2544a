//! Puts the real overlay between a process's core and the network, as a validator of a large network does.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use mesa_consensus::{Config, Input};
use mesa_crypto::Committee;
use mesa_overlay::{Action, Event, Grid, Overlay, OverlayConfig, configure_core};
use rand::Rng;

use crate::byzantine::Transmission;
use crate::network::Packet;
use crate::scenario::{SLOT_DURATION, Scenario, derive_key};
use crate::simulation::Simulation;

/// What all overlays of a run share.
pub(crate) struct OverlayContext {
    committee: Arc<Committee>,
    /// Whether each validator's first process is running. A partition does not close connections.
    is_running: Arc<[AtomicBool]>,
}

impl OverlayContext {
    pub fn new(scenario: &Scenario) -> Self {
        let committee = Committee::new(&scenario.build_genesis()).expect("the simulated genesis is valid");
        Self {
            committee: Arc::new(committee),
            is_running: scenario.stakes.iter().map(|_| AtomicBool::new(true)).collect(),
        }
    }
}

impl Simulation {
    /// Builds the overlay of a starting process and adjusts its `config`, if the scenario uses one.
    pub(crate) fn start_overlay(&mut self, index: usize, config: &mut Config) -> Option<Overlay> {
        let (context, process) = (self.overlay_context.as_ref()?, &self.processes[index]);
        configure_core(config, &Grid::new(context.committee.get_validator_count()), SLOT_DURATION);
        let overlay_config = OverlayConfig {
            protocol: self.protocol.clone(),
            committee: context.committee.clone(),
            authenticator: Arc::new(process.authenticator),
            own_id: config.validator,
            key: derive_key(config.validator.to_index()),
            slot_duration: SLOT_DURATION,
            seed: self.random.random(),
        };
        let is_running = context.is_running.clone();
        let is_connected =
            move |peer: mesa_types::ValidatorId| is_running[peer.to_index()].load(Ordering::Relaxed);
        Some(Overlay::new(overlay_config, is_connected, process.read_clock(self.now)))
    }

    /// Tells all overlays which validators are running.
    pub(crate) fn update_connections(&self) {
        let flags = self.overlay_context.iter().flat_map(|context| context.is_running.iter());
        flags
            .zip(&self.processes)
            .for_each(|(flag, process)| flag.store(process.running.is_some(), Ordering::Relaxed));
    }

    pub(crate) fn feed_overlay(&mut self, index: usize, event: Event) {
        let reading = self.processes[index].read_clock(self.now);
        if let Some(overlay) = &mut self.get_running(index).overlay {
            overlay.handle_event(reading, event);
        }
    }

    /// Sends through the process's overlay if it has one. Repaired blocks always travel directly.
    pub(crate) fn route_outgoing(&mut self, index: usize, transmission: Transmission) {
        match (self.overlay_context.is_some(), &transmission.packet, transmission.to) {
            (true, Packet::Messages(messages), None) => {
                self.feed_overlay(index, Event::Broadcast(messages.to_vec()))
            }
            (true, Packet::Messages(messages), Some(to)) => messages
                .iter()
                .for_each(|message| self.feed_overlay(index, Event::Send { to, message: message.clone() })),
            (true, Packet::Proposal(proposal), None) => {
                self.feed_overlay(index, Event::Disseminate((**proposal).clone()))
            }
            (true, Packet::Transactions(frame), Some(leader)) => {
                self.feed_overlay(index, Event::ForwardTransactions { leader, payload: frame.clone() })
            }
            _ => self.route_packet(index, transmission),
        }
    }

    pub(crate) fn handle_overlay_action(&mut self, index: usize, action: Action) {
        match action {
            Action::Send { to, frame, .. } => self.route_packet(
                index,
                Transmission { to: Some(to), packet: Packet::Frame(frame), delay: Duration::ZERO },
            ),
            Action::DeliverMessage { from, message } => {
                self.feed_input(index, Input::Message { from, message })
            }
            Action::DeliverCertificate { message, .. } => self.feed_input(index, Input::Certificate(message)),
            Action::DeliverProposal { from, proposal } => {
                self.feed_input(index, Input::Proposal { from, proposal })
            }
            Action::ReceiveTransactions { origin, payload } => {
                self.get_running(index).mempool.receive_frame(origin, payload)
            }
        }
    }
}
