//! One validator process: starts it from its disk, and carries out its core's outputs.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_consensus::{Config, Core, Faults, Input, Message, Output, Restore, SettledBlock};
use mesa_mempool::Mempool;
use mesa_overlay::Overlay;
use mesa_types::{BlockHeader, ValidatorId};
use rand::Rng;

use crate::byzantine::{Behavior, Transmission};
use crate::checkers::Violation;
use crate::disk::{Disk, Record, Snapshot};
use crate::from_millis;
use crate::guard::{Guard, GuardFaults};
use crate::mempool::{BLOCK_COST_TARGET, build_executed_block, create_mempool};
use crate::network::{Packet, draw_duration};
use crate::signatures::FakeAuthenticator;
use crate::simulation::{Event, LocalEvent, Simulation};

const SNAPSHOT_INTERVAL_BLOCKS: u64 = 48;
const SNAPSHOT_LAG_BLOCKS: u64 = 200;
const MAX_FSYNC_DURATION: Duration = from_millis(3);
const MAX_EXECUTION_DURATION: Duration = from_millis(6);

/// What survives a process's crash.
pub(crate) struct Process {
    pub authenticator: FakeAuthenticator,
    pub disk: Disk,
    pub backup: Option<Disk>,
    pub is_honest: bool,
    pub behaviors: Vec<Box<dyn Behavior>>,
    pub core_faults: Faults,
    pub guard_faults: GuardFaults,
    /// Set from a disk loss until the validator has voted again.
    pub is_recovering: bool,
    pub clock_offset: Duration,
    pub clock_rate_percent: u32,
    /// Distinguishes the events of one start from those of earlier ones.
    pub incarnation: u32,
    pub running: Option<Running>,
}

/// What a crash destroys.
pub(crate) struct Running {
    pub core: Core,
    pub overlay: Option<Overlay>,
    pub guard: Guard,
    pub mempool: Mempool,
    pub paused_until: Duration,
    pub disk_busy_until: Duration,
    /// The time of the earliest queued tick.
    pub tick_at: Option<Duration>,
    /// The log records that the core has not read. `None` once the replay has finished.
    replay: Option<VecDeque<Record>>,
    /// The finalized headers that a snapshot needs, oldest first.
    headers: VecDeque<BlockHeader>,
}

impl Running {
    /// Returns the clock reading at which the core or the overlay needs a tick.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.core
            .get_next_deadline()
            .into_iter()
            .chain(self.overlay.as_ref().and_then(Overlay::get_next_deadline))
            .min()
    }
}

impl Process {
    pub fn get_validator(&self) -> ValidatorId {
        self.authenticator.validator
    }

    pub fn read_clock(&self, now: Duration) -> Duration {
        self.clock_offset + now * self.clock_rate_percent / 100
    }

    /// Returns the earliest virtual time at which the clock reads at least `reading`.
    fn convert_reading(&self, reading: Duration) -> Duration {
        reading.saturating_sub(self.clock_offset) * 100 / self.clock_rate_percent + Duration::from_nanos(2)
    }
}

impl Simulation {
    pub(crate) fn start_process(&mut self, index: usize) -> Result<(), Violation> {
        let process = &self.processes[index];
        if process.running.is_some() {
            return Ok(());
        }
        let mut config = Config::new(self.protocol.clone(), process.get_validator(), self.random.random());
        config.skips_silent_leaders &= self.scenario.skips_silent_leaders;
        config.shared_read_interval =
            self.scenario.shared_read_interval.unwrap_or(config.shared_read_interval);
        config.uses_collectors = self.scenario.uses_collectors.unwrap_or(config.uses_collectors);
        config.snapshot_lag_blocks = SNAPSHOT_LAG_BLOCKS;
        let overlay = self.start_overlay(index, &mut config);
        let process = &mut self.processes[index];
        let Snapshot { state, headers } = process.disk.snapshot.clone();
        let restore = Restore {
            safety_state: process.disk.safety_state.clone(),
            base_id: state.block_id,
            base_result_hash: state.result_hash,
            headers: headers.clone(),
            first_stored_height: process.disk.first_stored_height,
        };
        let mut core =
            Core::new(config, Arc::new(process.authenticator), restore, process.read_clock(self.now))
                .map_err(|error| Violation::Restore { process: index, error })?;
        core.set_faults(process.core_faults.clone());
        process.incarnation += 1;
        process.running = Some(Running {
            core,
            overlay,
            guard: Guard::new(state),
            mempool: create_mempool(process.get_validator(), &state),
            paused_until: Duration::ZERO,
            disk_busy_until: Duration::ZERO,
            tick_at: None,
            replay: Some(process.disk.records.iter().cloned().collect()),
            headers: headers.into_iter().rev().collect(),
        });
        self.checkers.reads.forget_requests(index);
        self.drain_outputs(index)
    }

    /// Gives `input` to the core of a running process. Call [`Self::drain_outputs`] after a batch.
    pub(crate) fn feed_input(&mut self, index: usize, input: Input) {
        let process = &mut self.processes[index];
        let reading = process.read_clock(self.now);
        if let Some(running) = &mut process.running {
            running.core.handle_input(reading, input);
        }
    }

    pub(crate) fn drain_outputs(&mut self, index: usize) -> Result<(), Violation> {
        while let Some(running) = &mut self.processes[index].running {
            if let Some(output) = running.core.poll_output() {
                self.handle_output(index, output)?;
            } else if let Some(action) = running.overlay.as_mut().and_then(Overlay::poll_action) {
                self.handle_overlay_action(index, action);
            } else if running.replay.is_some() && running.core.can_accept_stored() {
                let input = match running.replay.as_mut().and_then(VecDeque::pop_front) {
                    Some(Record::Proposal(proposal)) => Input::StoredProposal(proposal),
                    Some(Record::Confirmation(_, confirmation)) => Input::StoredConfirmation(confirmation),
                    Some(Record::State(_)) | None => {
                        running.replay = None;
                        Input::ReplayFinished
                    }
                };
                self.feed_input(index, input);
            } else {
                self.schedule_tick(index);
                break;
            }
        }
        Ok(())
    }

    fn schedule_tick(&mut self, index: usize) {
        let process = &self.processes[index];
        let Some(running) = &process.running else { return };
        let Some(time) = running.get_deadline().map(|reading| process.convert_reading(reading).max(self.now))
        else {
            return;
        };
        if running.tick_at.is_none_or(|tick_at| time < tick_at) {
            self.get_running(index).tick_at = Some(time);
            self.schedule_local(index, time, LocalEvent::Tick);
        }
    }

    /// # Panics
    /// If the process is stopped.
    pub(crate) fn get_running(&mut self, index: usize) -> &mut Running {
        self.processes[index].running.as_mut().expect("the process is running")
    }

    fn schedule_local(&mut self, index: usize, time: Duration, event: LocalEvent) {
        let incarnation = self.processes[index].incarnation;
        self.schedule_event(time, Event::Local { process: index, incarnation, event });
    }

    fn schedule_inputs(&mut self, index: usize, inputs: impl IntoIterator<Item = (Duration, Input)>) {
        for (time, input) in inputs {
            self.schedule_local(index, time, LocalEvent::Input(Box::new(input)));
        }
    }

    fn handle_output(&mut self, index: usize, output: Output) -> Result<(), Violation> {
        let (now, process) = (self.now, &mut self.processes[index]);
        if process.is_honest {
            self.checkers.check_output(index, &process.disk, &output)?;
        }
        let Some(running) = &mut process.running else { return Ok(()) };
        match output {
            Output::Send { to, message } => {
                process.is_recovering &= !matches!(message, Message::Vote(_));
                self.transmit_packet(index, Some(to), Packet::Messages(Rc::new(vec![message])))
            }
            Output::Broadcast(messages) => {
                process.is_recovering &= !messages.iter().any(|message| matches!(message, Message::Vote(_)));
                self.report.broadcast_count += 1;
                self.transmit_packet(index, None, Packet::Messages(Rc::new(messages)));
            }
            Output::Disseminate(proposal) => {
                self.transmit_packet(index, None, Packet::Proposal(Rc::new(proposal)))
            }
            Output::SendProposal { to, proposal } => {
                self.transmit_packet(index, Some(to), Packet::Proposal(Rc::new(proposal)))
            }
            Output::ServeStored { to, heights } => {
                for height in heights {
                    let proposal = self.processes[index].disk.read_finalized(height).cloned();
                    proposal.into_iter().for_each(|proposal| {
                        self.transmit_packet(index, Some(to), Packet::Proposal(Rc::new(proposal)))
                    });
                }
            }
            Output::BuildPayload(template) => {
                let payload = running.mempool.pack_block(&template, BLOCK_COST_TARGET);
                let timestamp_ms = process.read_clock(now).as_millis() as u64;
                let block = template.build_block(&self.protocol.get_chain_id(), payload, timestamp_ms);
                let input = Input::PayloadReady(block.expect("the mempool packs a valid payload"));
                self.schedule_inputs(index, [(now + self.scenario.packing_duration, input)]);
            }
            Output::StoreProposal(proposal) => {
                running.mempool.insert_block(proposal.block.clone());
                process.disk.append_record(Record::Proposal(proposal));
            }
            Output::Persist { sequence, state } => {
                let length = process.disk.append_record(Record::State(state));
                let time =
                    running.disk_busy_until.max(now + draw_duration(&mut self.random, MAX_FSYNC_DURATION));
                running.disk_busy_until = time;
                self.schedule_local(index, time, LocalEvent::Synced { length, sequence });
            }
            Output::Execute(block) => {
                let duration = draw_duration(&mut self.random, MAX_EXECUTION_DURATION);
                let answers =
                    running.guard.execute_block(&block, &mut process.guard_faults, now, duration)?;
                self.schedule_inputs(index, answers);
            }
            Output::Recheck(block_id) => {
                let answer = running.guard.recheck_block(block_id, now)?;
                self.schedule_inputs(index, answer);
            }
            Output::Confirmed(settled) => self.commit_confirmed(index, settled)?,
            Output::Finalized(settled) => self.commit_finalized(index, &settled)?,
            Output::ViewChanged(view) => {
                let mut frames = Vec::new();
                running.mempool.change_view(view.clone(), |leader, frame| frames.push((leader, frame)));
                self.feed_overlay(index, mesa_overlay::Event::ViewChanged(view));
                self.transmit_transactions(index, frames);
            }
            Output::ReadReady { request, .. } if process.is_honest => {
                self.checkers.reads.check_ready(index, request, running.guard.get_finalized().height, now)?
            }
            Output::ReadFailed { request } => self.checkers.reads.record_failure(index, request),
            Output::NeedSnapshot { peer } => self.synchronize_state(index, peer)?,
            Output::ConfirmedAhead { .. }
            | Output::ReadReady { .. }
            | Output::Halted(_)
            | Output::Resumed => {}
        }
        Ok(())
    }

    fn commit_confirmed(&mut self, index: usize, settled: SettledBlock) -> Result<(), Violation> {
        let SettledBlock { block, confirmation, .. } = settled;
        let running = self.get_running(index);
        let state = running.guard.confirm_block(block.get_id())?;
        running.mempool.handle_confirmed(&build_executed_block(block, &state));
        if confirmation.vote.block_id == state.block_id && running.replay.is_none() {
            self.processes[index].disk.append_record(Record::Confirmation(state.height, confirmation));
        }
        self.clients.observe_confirmed(index, &state, self.now);
        Ok(())
    }

    fn commit_finalized(&mut self, index: usize, settled: &SettledBlock) -> Result<(), Violation> {
        let Process { disk, running: Some(running), .. } = &mut self.processes[index] else { return Ok(()) };
        running.guard.finalize_block(settled.block.get_id())?;
        running.headers.push_back(*settled.block.get_header());
        disk.index_finalized(settled.block.get_id());
        let state = *running.guard.get_finalized();
        if !state.height.is_multiple_of(SNAPSHOT_INTERVAL_BLOCKS) {
            return Ok(());
        }
        let mut headers = Vec::new();
        for header in running.headers.iter().rev() {
            if headers.is_empty() || self.protocol.needs_older_header(&headers) {
                headers.push(*header);
            }
        }
        running.headers.drain(..running.headers.len() - headers.len());
        let first_stored_height = if self.scenario.prunes_history { state.height + 1 } else { 1 };
        disk.install_snapshot(Snapshot { state, headers }, first_stored_height);
        let first_stored_height = disk.first_stored_height;
        self.schedule_inputs(index, [(self.now, Input::StoredRangeChanged { first_stored_height })]);
        Ok(())
    }

    /// Restarts the process from the snapshot of `peer`, if that is ahead of it.
    fn synchronize_state(&mut self, index: usize, peer: ValidatorId) -> Result<(), Violation> {
        let snapshot = self.processes[peer.to_index()].disk.snapshot.clone();
        let height = snapshot.state.height;
        if height <= self.get_running(index).guard.get_finalized().height {
            return Ok(());
        }
        self.report.state_sync_count += 1;
        self.processes[index].disk.install_snapshot(snapshot, height + 1);
        self.processes[index].running = None;
        self.start_process(index)
    }

    pub(crate) fn forward_transactions(&mut self, index: usize) {
        let mut frames = Vec::new();
        self.get_running(index).mempool.forward_transactions(|leader, frame| frames.push((leader, frame)));
        self.transmit_transactions(index, frames);
    }

    fn transmit_transactions(&mut self, index: usize, frames: Vec<(ValidatorId, Bytes)>) {
        for (leader, frame) in frames {
            self.transmit_packet(index, Some(leader), Packet::Transactions(frame));
        }
    }

    /// Sends `packet` to one validator or to all, through the process's Byzantine behaviors.
    fn transmit_packet(&mut self, index: usize, to: Option<ValidatorId>, packet: Packet) {
        let mut transmissions = vec![Transmission { to, packet, delay: Duration::ZERO }];
        let Process { behaviors, authenticator, .. } = &mut self.processes[index];
        for behavior in behaviors {
            let mut context = crate::byzantine::Context {
                random: &mut self.random,
                authenticator: *authenticator,
                chain_id: self.protocol.get_chain_id(),
            };
            transmissions = transmissions
                .into_iter()
                .flat_map(|item| behavior.rewrite_transmission(&mut context, item))
                .collect();
        }
        transmissions.into_iter().for_each(|transmission| self.route_outgoing(index, transmission));
    }
}
