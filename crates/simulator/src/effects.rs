//! Carries out the replica's effects on the simulated disk, guard and network, and on the real mempool.

use std::time::Duration;

use mesa_consensus::Message;
use mesa_consensus::window::get_window;
use mesa_replica::{Commit, Effect, Event, LogBatch, LogEntry, Outbound, Router, TraceEvent};
use mesa_types::Block;

use crate::checkers::Violation;
use crate::costs::Thread;
use crate::guard::GuardStep;
use crate::network::draw_duration;
use crate::process::Process;
use crate::simulation::{LocalEvent, Simulation};

fn has_vote(outbound: &Outbound) -> bool {
    match outbound {
        Outbound::Message { message, .. } => matches!(message, Message::Vote(_)),
        Outbound::Broadcast(messages) => messages.iter().any(|message| matches!(message, Message::Vote(_))),
        _ => false,
    }
}

impl Simulation {
    pub(crate) fn run_effect(&mut self, index: usize, effect: Effect) -> Result<(), Violation> {
        let Process { running: Some(running), disk, is_honest, is_recovering, .. } =
            &mut self.processes[index]
        else {
            return Ok(());
        };
        if *is_honest {
            self.checkers.check_effect(index, self.now, disk, running.guard.get_finalized(), &effect)?;
            self.block_times.check_effect(self.now, &effect)?;
        }
        match effect {
            Effect::Transmit(outbound) => {
                *is_recovering &= !has_vote(&outbound);
                self.report.broadcast_count += u64::from(matches!(outbound, Outbound::Broadcast(_)));
                self.transmit_outbound(index, outbound)?;
            }
            Effect::ServeStored { to, heights } => {
                let proposals: Vec<_> =
                    heights.map_while(|height| disk.read_finalized(height).cloned()).collect();
                for proposal in proposals {
                    self.transmit_outbound(index, Outbound::Proposal { to, proposal })?;
                }
            }
            Effect::BuildPayload(template) => self.build_block(index, &template),
            Effect::BlockStored(block) => {
                running.mempool.insert_block(block.clone());
                self.trace_event(index, TraceEvent::Stored(block));
            }
            Effect::ProgressRecorded(progress) => running.mempool.handle_progress(&progress),
            Effect::ViewChanged(view) => {
                let route = running.router.route_view(&view);
                running.window = get_window(view.tip_slot);
                running.mempool.change_view(view);
                route.into_iter().try_for_each(|route| self.follow_route(index, route))?;
            }
            Effect::AppendLog(LogBatch { entries, sequence }) => {
                let get_payload_bytes = |entry: &LogEntry| match entry {
                    LogEntry::Proposal(proposal) => proposal.block.get_payload().len() as u32,
                    _ => 0,
                };
                let byte_count: u32 = entries.iter().map(get_payload_bytes).sum();
                self.report.logged_byte_count += u64::from(byte_count);
                let write_duration = self.scenario.costs.payload.fsync * byte_count;
                entries.into_iter().for_each(|entry| disk.append_record(entry));
                // Batches that queue behind an fsync share the next one.
                if running.disk_busy_until <= self.now + running.fsync_delay {
                    running.disk_busy_until = running.disk_busy_until.max(self.now) + running.fsync_delay;
                }
                let time = running
                    .disk_busy_until
                    .max(self.now + draw_duration(&mut self.random, self.scenario.costs.max_fsync))
                    + write_duration;
                running.disk_busy_until = time;
                let length = disk.get_length();
                self.schedule_local(index, time, LocalEvent::Synced { length, sequence });
            }
            Effect::Execute(block) | Effect::Replay { block, .. } => self.execute_block(index, &block)?,
            Effect::Recheck(block_id) => {
                let steps = running.guard.recheck_block(block_id)?;
                self.run_guard_steps(index, steps);
            }
            Effect::DropUndo(block_id) => {
                let steps = running.guard.finalize_block(block_id)?;
                self.run_guard_steps(index, steps);
            }
            Effect::NotifyReceipts(event) => self.handle_receipt_event(index, event)?,
            Effect::Commit(commit) => {
                if let Commit::Confirmed(executed, _) = &commit {
                    running.guard.confirm_block(executed.block.get_id())?;
                }
                self.queue_commit(index, commit);
            }
            Effect::ReleaseReads { request } => self.answer_reads(index, request)?,
            Effect::SetAdopted(proof) => self.adopt_set(index, &proof)?,
            Effect::CompareSnapshots => self.start_replay_sample(index),
            Effect::VerifyConflict(evidence) => self.check_conflict(index, &evidence)?,
            Effect::PeersChanged(statuses) => {
                let running = self.get_running(index);
                if let Some(forwarder) = &mut running.forwarder {
                    forwarder.set_locations(Router::list_peer_locations(&statuses));
                }
                running.mempool.set_peer_statuses(statuses)
            }
            Effect::RecordReadTiming(_) | Effect::HaltChanged(_) => {}
        }
        Ok(())
    }

    fn execute_block(&mut self, index: usize, block: &Block) -> Result<(), Violation> {
        let (costs, byte_count) = (self.scenario.costs, block.get_payload().len());
        let duration = match self.scenario.deployment {
            Some(_) => self.draw_execution_cost(index, byte_count),
            None => {
                costs.min_execution
                    + costs.payload.execution * byte_count as u32
                    + draw_duration(&mut self.random, costs.max_execution - costs.min_execution)
            }
        };
        let Process { running: Some(running), guard_faults, .. } = &mut self.processes[index] else {
            return Ok(());
        };
        let steps = running.guard.execute_block(block, guard_faults, duration)?;
        self.run_guard_steps(index, steps);
        Ok(())
    }

    fn run_guard_steps(&mut self, index: usize, steps: Vec<GuardStep>) {
        for GuardStep { duration, events } in steps {
            let start = self.now.max(self.get_running(index).guard_stalled_until);
            let time = self.cores.charge_thread(index, Thread::Guard, start, duration);
            // A real block passes through stages that use only some cores, so it takes twice as long as it occupies all.
            let pipeline_delay = if self.scenario.deployment.is_some() { duration } else { Duration::ZERO };
            let running = self.get_running(index);
            let time = running.guard_result_time.max(time + pipeline_delay);
            running.guard_result_time = time;
            for event in events {
                self.schedule_local(index, time, LocalEvent::Post(Box::new(Event::Guard(event))));
            }
        }
    }
}
