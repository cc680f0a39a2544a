//! Real machines under a real load: TCP links, a network stack, processors that pause, and open-loop clients.
//!
//! `journal/wide-area-measurement.md` gives the source of each figure, and compares the predictions with real runs.

mod clients;
mod links;
mod machines;
mod prediction;

use std::time::Duration;

use mesa_emulation::{PacketLoss, SiteMap};
use mesa_replica::LatencySample;
use rustc_hash::FxHashMap;

use self::clients::Endpoint;
use self::links::Link;
pub use self::machines::{Machine, Processor};
pub use self::prediction::Prediction;
use crate::simulation::{Event, Simulation};
use crate::{Costs, ForwardingOptions, LinkQuality, PayloadCosts, Scenario, from_millis};

/// The simulated transactions per second and validator. It gives a lane of 40 validators two per batch.
const SIMULATED_RATE: u32 = 250;

/// What [`Scenario::new_deployment`] adds to a scenario.
#[derive(Clone, Debug)]
pub struct Deployment {
    /// One per validator, up to 64.
    pub machines: Vec<Machine>,
    /// The processor of every machine.
    pub processor: Processor,
    /// The real transactions per second. Every validator's clients submit an equal share.
    pub rate: u32,
    /// It applies to every connection between two validators.
    pub packet_loss: PacketLoss,
}

impl Deployment {
    /// Returns the number of real transactions that a simulated one represents.
    pub(crate) fn get_weight(&self) -> u32 {
        (self.rate / (SIMULATED_RATE * self.machines.len() as u32)).max(1)
    }
}

impl Scenario {
    /// Builds a network with the default genesis and tuning, which runs on `deployment` in `sites`.
    pub fn new_deployment(seed: u64, sites: SiteMap, deployment: Deployment) -> Self {
        let (validator_count, weight) = (deployment.machines.len(), deployment.get_weight());
        let base = Self::new(seed, validator_count);
        let (rerun_cost, replay_cost) = deployment.processor.get_rerun_costs();
        let block_entry_count = deployment.rate / 100;
        Self {
            slot_duration: from_millis(10),
            epoch_length_windows: 320,
            max_block_bytes: base.max_block_bytes.max((4 << 20) / weight),
            costs: Costs {
                payload: PayloadCosts {
                    packing: Duration::from_nanos(3) * weight,
                    fsync: Duration::from_nanos(1) * weight,
                    execution: deployment.processor.get_execution_cost_per_byte() * weight,
                },
                max_fsync: Duration::from_micros(1_300),
                rerun: rerun_cost * block_entry_count,
                replay: replay_cost * block_entry_count,
                ..Costs::DEDICATED_MACHINE
            },
            dissemination: Default::default(),
            min_broadcast_bytes: (16 << 10) / validator_count / weight as usize,
            forwarding: base.forwarding.map(|options| ForwardingOptions {
                min_relayed_rate: options.min_relayed_rate / weight as usize,
                min_spread_rate: options.min_spread_rate / weight as usize,
                ..options
            }),
            has_clients: false,
            links: LinkQuality { delay: Duration::ZERO, jitter: Duration::from_micros(1_500), ..base.links },
            sites,
            deployment: Some(deployment),
            ..base
        }
    }
}

pub(crate) enum DeploymentEvent {
    /// The oldest write on the link between these processes may have arrived.
    PollLink(usize, usize),
    /// The process pauses for this long.
    Pause(usize, Duration),
    /// A client of the process sends a transaction.
    SendTransaction(usize),
}

/// What one validator's clients have done and seen.
#[derive(Clone, Default)]
struct ClientRecord {
    /// Whether a client has found the validator stopped.
    was_stopped: bool,
    send_times: Vec<Duration>,
    samples: Vec<LatencySample>,
}

/// It is empty without a [`Deployment`].
#[derive(Default)]
pub(crate) struct DeploymentState {
    links: FxHashMap<(usize, usize), Link>,
    write_count: u64,
    /// The start and the length of each process's next pause.
    next_pauses: FxHashMap<usize, (Duration, Duration)>,
    clients: Vec<ClientRecord>,
    endpoints: Vec<Endpoint>,
    /// A clock that advances only while some validator confirms transactions.
    progress_time: Duration,
    last_confirmation_time: Duration,
}

impl Simulation {
    fn get_deployment(&self) -> &Deployment {
        self.scenario.deployment.as_ref().expect("the scenario has a deployment")
    }

    /// Schedules the first pauses and transactions, if the scenario has a deployment.
    pub(crate) fn start_deployment(&mut self) {
        let machine_count =
            self.scenario.deployment.as_ref().map_or(0, |deployment| deployment.machines.len());
        self.deployment.clients = vec![ClientRecord::default(); machine_count];
        self.deployment.endpoints = vec![Endpoint::default(); machine_count];
        for index in 0..machine_count {
            self.schedule_event(self.now, Event::Deployment(DeploymentEvent::Pause(index, Duration::ZERO)));
            self.schedule_event(self.now, Event::Deployment(DeploymentEvent::SendTransaction(index)));
        }
    }

    pub(crate) fn handle_deployment_event(&mut self, event: DeploymentEvent) {
        match event {
            DeploymentEvent::PollLink(from, to) => self.poll_link(from, to),
            DeploymentEvent::Pause(index, duration) => self.pause_machine(index, duration),
            DeploymentEvent::SendTransaction(index) => self.send_transaction(index),
        }
    }
}
