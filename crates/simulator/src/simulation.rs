//! The event loop.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::sync::Arc;
use std::time::Duration;

use mesa_consensus::{Faults, Input, MemoryUsage, Protocol, Restore, SafetyState, Status};
use mesa_types::{BlockHeader, ValidatorId};
use rand::{Rng, SeedableRng};
use rustc_hash::FxHasher;

use crate::byzantine::{BehaviorKind, Transmission};
use crate::checkers::{Checkers, Violation, check_memory};
use crate::clients::Clients;
use crate::disk::Disk;
use crate::guard::{LedgerState, WALLET_COUNT};
use crate::network::{Network, Packet, draw_duration};
use crate::overlay::OverlayContext;
use crate::process::{Process, Running};
use crate::scenario::{Fault, Scenario};
use crate::signatures::FakeAuthenticator;
use crate::{Random, from_millis};

const INSPECTION_INTERVAL: Duration = from_millis(100);

pub(crate) enum Event {
    Arrival { from: ValidatorId, process: usize, packet: Packet },
    Local { process: usize, incarnation: u32, event: LocalEvent },
    Fault(Box<Fault>),
    SubmitTransaction,
    SubmitRead,
    Inspect,
}

pub(crate) enum LocalEvent {
    Tick,
    Input(Box<Input>),
    Synced { length: u64, sequence: u64 },
}

/// Totals of one run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The virtual time that has passed.
    pub duration: Duration,
    /// The time from the end of the last fault until every validator had finalized a new block.
    pub recovery_time: Duration,
    /// The number of processed events.
    pub event_count: u64,
    /// A hash of every event's time and order. Equal runs have equal digests.
    pub digest: u64,
    /// The number of frames that were sent to all validators.
    pub broadcast_count: u64,
    /// The number of packets, counting a broadcast once per recipient.
    pub packet_count: u64,
    /// The number of restarts from a peer's snapshot.
    pub state_sync_count: u64,
    /// The number of times that an honest validator reported a confirmation before it had executed the block.
    pub early_report_count: u64,
    /// The number of erased disks.
    pub wipe_count: u64,
    /// The largest sampled buffers of an honest core.
    pub peak_usage: MemoryUsage,
    /// The most transactions that a sampled outbox held.
    pub peak_outbox_occupancy: usize,
    /// The number of transactions that a full outbox refused.
    pub refused_count: u64,
}

/// A network of validators on virtual time.
pub struct Simulation {
    pub(crate) scenario: Scenario,
    pub(crate) protocol: Arc<Protocol>,
    pub(crate) genesis_state: LedgerState,
    pub(crate) now: Duration,
    pub(crate) random: Random,
    pub(crate) processes: Vec<Process>,
    pub(crate) network: Network,
    pub(crate) overlay_context: Option<OverlayContext>,
    pub(crate) clients: Clients,
    pub(crate) checkers: Checkers,
    pub(crate) report: Report,
    /// Keyed by nanoseconds, and by a sequence number that keeps simultaneous events in order.
    queue: BTreeMap<(u64, u64), Event>,
    next_sequence: u64,
    hasher: FxHasher,
}

impl Simulation {
    /// Builds the network. All processes start at time zero.
    pub fn new(scenario: Scenario) -> Self {
        let protocol = Arc::new(Protocol::new(&scenario.build_genesis()));
        let Restore { base_id, base_result_hash, .. } = Restore::from_genesis(&protocol, None);
        let genesis_state = LedgerState {
            block_id: base_id,
            height: 0,
            result_hash: base_result_hash,
            nonces: [0; WALLET_COUNT],
        };
        let mut simulation = Self {
            protocol,
            genesis_state,
            now: Duration::ZERO,
            random: Random::seed_from_u64(scenario.seed),
            processes: Vec::new(),
            network: Network { quality: scenario.links, partition: None },
            overlay_context: scenario.uses_overlay.then(|| OverlayContext::new(&scenario)),
            clients: Clients::default(),
            checkers: Checkers::new(genesis_state),
            report: Report::default(),
            queue: BTreeMap::new(),
            next_sequence: 0,
            hasher: FxHasher::default(),
            scenario: scenario.clone(),
        };
        let twins = scenario
            .byzantine
            .iter()
            .filter(|(_, kind)| *kind == BehaviorKind::Twin)
            .map(|(index, _)| *index);
        scenario
            .list_validators()
            .into_iter()
            .chain(twins)
            .for_each(|validator| simulation.add_process(validator));
        let start = (Duration::ZERO, Fault::Start((0..simulation.processes.len()).collect()));
        for (time, fault) in std::iter::once(start).chain(scenario.faults) {
            simulation.schedule_event(time, Event::Fault(Box::new(fault)));
        }
        for event in [Event::SubmitTransaction, Event::SubmitRead, Event::Inspect] {
            simulation.schedule_event(Duration::ZERO, event);
        }
        simulation
    }

    fn add_process(&mut self, validator: usize) {
        let Scenario { byzantine, stakes, removed_rules, clock_skew_percent: skew, .. } = &self.scenario;
        let kinds: Vec<_> =
            byzantine.iter().filter(|(index, _)| *index == validator).map(|(_, kind)| *kind).collect();
        let mut core_faults = Faults { removed_rules: removed_rules.clone(), ..Faults::default() };
        let behaviors = kinds.iter().filter_map(|kind| kind.install_behavior(&mut core_faults)).collect();
        self.processes.push(Process {
            authenticator: FakeAuthenticator {
                validator: ValidatorId(validator as u16),
                validator_count: stakes.len(),
            },
            disk: Disk::new(
                self.genesis_state,
                Some(SafetyState::for_genesis(&self.protocol.get_chain_id())),
            ),
            backup: None,
            is_honest: kinds.is_empty(),
            behaviors,
            core_faults,
            guard_faults: Default::default(),
            is_recovering: false,
            clock_offset: draw_duration(&mut self.random, from_millis(1_000_000)),
            clock_rate_percent: self.random.random_range(100 - skew..=100 + skew),
            incarnation: 0,
            running: None,
        });
    }

    /// Runs all scheduled faults, then checks that the network recovers by itself.
    pub fn run_to_completion(&mut self) -> Result<Report, Violation> {
        let get_end = |(time, fault): &(Duration, Fault)| match fault {
            Fault::Stall(_, _, duration) => *time + *duration,
            _ => *time,
        };
        let end = self.scenario.faults.iter().map(get_end).max().unwrap_or_default();
        self.run_for(end.saturating_sub(self.now))?;
        self.check_liveness()?;
        Ok(self.get_report())
    }

    /// Advances virtual time by `duration`.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let end = self.now + duration;
        while let Some(entry) =
            self.queue.first_entry().filter(|entry| Duration::from_nanos(entry.key().0) <= end)
        {
            let ((time, sequence), event) = entry.remove_entry();
            self.now = Duration::from_nanos(time);
            self.hasher.write_u128(u128::from(time) << 64 | u128::from(sequence));
            self.report.event_count += 1;
            self.dispatch_event(event, sequence)?;
        }
        self.now = end;
        Ok(())
    }

    /// Returns the totals so far.
    pub fn get_report(&self) -> Report {
        Report {
            duration: self.now,
            digest: self.hasher.finish(),
            early_report_count: self.checkers.agreement.early_report_count,
            ..self.report.clone()
        }
    }

    /// Returns the status of a running process.
    pub fn get_status(&self, process: usize) -> Option<Status> {
        self.processes[process].running.as_ref().map(|running| running.core.get_status())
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

    /// Returns the latency of every successful read barrier.
    pub fn list_read_latencies(&self) -> &[Duration] {
        &self.checkers.reads.latencies
    }

    pub(crate) fn schedule_event(&mut self, time: Duration, event: Event) {
        self.enqueue_event(time, self.next_sequence, event);
        self.next_sequence += 1;
    }

    fn enqueue_event(&mut self, time: Duration, sequence: u64, event: Event) {
        self.queue.insert((time.as_nanos() as u64, sequence), event);
    }

    /// Schedules the arrival of `transmission` at every process of its recipients.
    pub(crate) fn route_packet(&mut self, sender: usize, transmission: Transmission) {
        let from = self.processes[sender].get_validator();
        let mut sent_at = self.now + transmission.delay;
        // A disseminated block travels as shards, which other validators relay.
        if matches!(transmission.packet, Packet::Proposal(_)) && transmission.to.is_none() {
            sent_at +=
                self.network.quality.delay + draw_duration(&mut self.random, self.network.quality.jitter);
        }
        for process in 0..self.processes.len() {
            let validator = self.processes[process].get_validator();
            if validator == from || transmission.to.is_some_and(|to| to != validator) {
                continue;
            }
            self.report.packet_count += 1;
            for delay in self.network.draw_delays(&mut self.random, sender, process).into_iter().flatten() {
                let event = Event::Arrival { from, process, packet: transmission.packet.clone() };
                self.schedule_event(sent_at + delay, event);
            }
        }
    }

    fn dispatch_event(&mut self, event: Event, sequence: u64) -> Result<(), Violation> {
        if let Event::Arrival { process, .. } | Event::Local { process, .. } = &event {
            let Process { running: Some(running), incarnation: current, .. } = &self.processes[*process]
            else {
                return Ok(());
            };
            if matches!(&event, Event::Local { incarnation, .. } if incarnation != current) {
                return Ok(());
            }
            // Deferred events keep their sequence numbers, so they stay in order when the pause is extended.
            if running.paused_until >= self.now {
                self.enqueue_event(running.paused_until + Duration::from_nanos(1), sequence, event);
                return Ok(());
            }
        }
        match event {
            Event::Arrival { from, process, packet } => self.deliver_packet(from, process, packet),
            Event::Local { process, event, .. } => self.handle_local_event(process, event),
            Event::Fault(fault) => self.inject_fault(*fault),
            Event::SubmitTransaction => self.submit_transaction(),
            Event::SubmitRead => self.submit_read(),
            Event::Inspect => self.inspect_memory(),
        }
    }

    fn deliver_packet(&mut self, from: ValidatorId, process: usize, packet: Packet) -> Result<(), Violation> {
        match packet {
            Packet::Messages(messages) => messages.iter().for_each(|message| {
                self.feed_input(process, Input::Message { from, message: message.clone() })
            }),
            Packet::Proposal(proposal) => {
                self.feed_input(process, Input::Proposal { from, proposal: (*proposal).clone() })
            }
            Packet::Frame(frame) => self.feed_overlay(process, mesa_overlay::Event::Frame { from, frame }),
            Packet::Transactions(frame) => self.get_running(process).mempool.receive_frame(from, frame),
        }
        self.drain_outputs(process)
    }

    fn handle_local_event(&mut self, process: usize, event: LocalEvent) -> Result<(), Violation> {
        match event {
            LocalEvent::Input(input) => self.feed_input(process, *input),
            LocalEvent::Synced { length, sequence } => {
                self.processes[process].disk.sync_up_to(length);
                self.feed_input(process, Input::Durable { sequence });
            }
            LocalEvent::Tick => {
                let (now, reading) = (self.now, self.processes[process].read_clock(self.now));
                let running = self.get_running(process);
                running.tick_at.take_if(|time| *time <= now);
                let is_due =
                    |running: &Running| running.get_deadline().is_some_and(|deadline| deadline <= reading);
                if is_due(running) {
                    running.core.handle_input(reading, Input::Tick);
                    running
                        .overlay
                        .iter_mut()
                        .for_each(|overlay| overlay.handle_event(reading, mesa_overlay::Event::Tick));
                    if is_due(running) {
                        return Err(Violation::BusyLoop { process });
                    }
                }
            }
        }
        self.drain_outputs(process)
    }

    fn inspect_memory(&mut self) -> Result<(), Violation> {
        self.schedule_event(self.now + INSPECTION_INTERVAL, Event::Inspect);
        self.update_connections();
        for (index, process) in self.processes.iter().enumerate().filter(|(_, process)| process.is_honest) {
            if let Some(running) = &process.running {
                let (usage, occupancy) =
                    (running.core.get_status().usage, running.mempool.get_outbox().lock().get_occupancy());
                check_memory(index, self.processes.len(), usage, occupancy, &mut self.report)?;
            }
        }
        Ok(())
    }
}
