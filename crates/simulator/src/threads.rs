//! Runs the threads of a process when they have work and are not busy, and charges them for it.

use std::collections::VecDeque;
use std::time::Duration;

use mesa_consensus::{Input, Message};
use mesa_overlay::Overlay;
use mesa_replica::{Event, ReceiptEvent, Replica, Router};

use crate::checkers::Violation;
use crate::costs::Thread;
use crate::process::{OverlayThread, Running};
use crate::simulation::{LocalEvent, Simulation};

fn is_due(deadline: Option<Duration>, reading: Duration) -> bool {
    deadline.is_some_and(|deadline| deadline <= reading)
}

impl Running {
    fn handle_event(&mut self, reading: Duration, event: Event) {
        let has_embedded_signatures = matches!(
            event,
            Event::Input(Input::Proposal { .. } | Input::Message { message: Message::StartupReply(_), .. })
        );
        if !has_embedded_signatures || self.get_overlay().is_none() {
            return self.replica.handle_event(reading, event);
        }
        let count_invalid =
            |replica: &Replica| replica.get_core().get_status().counters.invalid_signature_count;
        let previous_count = count_invalid(&self.replica);
        self.replica.handle_event(reading, event);
        self.embedded_invalid_signature_count += count_invalid(&self.replica) - previous_count;
    }

    /// Handles the queued events, the log and the timers, in the order of the validator's driver.
    fn handle_batch(&mut self, reading: Duration) {
        let mut batch = VecDeque::new();
        self.queue.take_batch(&mut batch);
        batch.into_iter().for_each(|event| self.handle_event(reading, event));
        while self.replica.needs_stored_entry() {
            self.replica.handle_stored_entry(reading, self.stored_entries.pop_front());
        }
        self.replica.handle_deadline(reading);
    }

    fn is_core_due(&self, reading: Duration) -> bool {
        is_due(self.replica.get_core().get_next_deadline(), reading)
    }
}

impl Simulation {
    /// Runs everything that the process can do now, and schedules its next wake-up. Call it after every event.
    pub(crate) fn advance_process(&mut self, index: usize) -> Result<(), Violation> {
        if self.processes[index].running.as_ref().is_none_or(|running| running.frozen_until > self.now) {
            return Ok(());
        }
        self.processes[index].system_clock.advance_to(self.now);
        let reading = self.processes[index].read_clock(self.now);
        if is_due(self.get_running(index).receipts.get_next_deadline(), reading) {
            self.handle_receipt_event(index, ReceiptEvent::Tick)?;
        }
        while self.run_consensus_thread(index, reading)?
            | self.run_mempool_thread(index, reading)?
            | self.run_overlay_thread(index, reading)?
        {}
        self.trace_progress(index);
        self.schedule_wake_up(index);
        Ok(())
    }

    /// Runs one pass like the validator's driver, and returns whether it did. Effects wait for the batch's verifications.
    fn run_consensus_thread(&mut self, index: usize, reading: Duration) -> Result<bool, Violation> {
        let running = self.processes[index].running.as_mut().expect("the process is running");
        if running.consensus_busy_until > self.now {
            return Ok(false);
        }
        if !std::mem::take(&mut running.has_unpolled_effects) {
            if !running.queue.needs_wake_up() && !running.is_core_due(reading) {
                return Ok(false);
            }
            running.handle_batch(reading);
            if running.is_core_due(reading) {
                return Err(Violation::BusyLoop { process: index });
            }
            running.consensus_busy_until =
                self.cores.charge_thread(index, Thread::Consensus, self.now, self.meter.take_cost());
            if running.consensus_busy_until > self.now {
                running.has_unpolled_effects = true;
                return Ok(false);
            }
        }
        loop {
            let Running { replica, queue, store, .. } = self.get_running(index);
            match replica
                .poll_effect(store)
                .map_err(|error| Violation::LostResult { process: index, error })?
            {
                Some(effect) => self.run_effect(index, effect)?,
                None => {
                    queue.defer_read_frames(replica.get_core().count_deferrable_read_frames());
                    return Ok(true);
                }
            }
        }
    }

    /// Handles `event` at once, unless its sender has too many frames that the thread has not reached in virtual time.
    pub(crate) fn post_overlay_event(&mut self, index: usize, event: mesa_overlay::Event) {
        let (process, now) = (&mut self.processes[index], self.now);
        let reading = process.read_clock(now);
        let Some(thread) =
            process.running.as_mut().and_then(|running| running.dissemination.overlay.as_mut())
        else {
            unreachable!("process {index} routed an event to an overlay that it lacks")
        };
        while let Some((from, length, _)) = thread.queued_frames.pop_front_if(|(.., time)| *time <= now) {
            thread.quota.release_frame(from, length);
        }
        if let mesa_overlay::Event::Frame { from, frame } = &event {
            if !thread.quota.admit_frame(*from, frame.len()) {
                return;
            }
            let start = self.cores.charge_thread(index, Thread::Overlay, now, Duration::ZERO);
            thread.queued_frames.push_back((*from, frame.len(), start));
        }
        thread.overlay.handle_event(reading, event);
        self.cores.charge_thread(index, Thread::Overlay, now, self.meter.take_cost());
    }

    /// Follows the overlay's actions once its verifications are paid for, and returns whether any ran now.
    fn run_overlay_thread(&mut self, index: usize, reading: Duration) -> Result<bool, Violation> {
        let Some(OverlayThread { overlay, .. }) = &mut self.get_running(index).dissemination.overlay else {
            return Ok(false);
        };
        if is_due(overlay.get_next_deadline(), reading) {
            overlay.handle_event(reading, mesa_overlay::Event::Tick);
            if is_due(overlay.get_next_deadline(), reading) {
                return Err(Violation::BusyLoop { process: index });
            }
        }
        let routes: Vec<_> =
            std::iter::from_fn(|| overlay.poll_action()).map(Router::route_overlay_action).collect();
        let time = self.cores.charge_thread(index, Thread::Overlay, self.now, self.meter.take_cost());
        if routes.is_empty() {
            return Ok(false);
        }
        if time > self.now {
            self.schedule_local(index, time, LocalEvent::Routes(routes));
            return Ok(false);
        }
        routes.into_iter().try_for_each(|route| self.follow_route(index, route))?;
        Ok(true)
    }

    fn schedule_wake_up(&mut self, index: usize) {
        let process = &self.processes[index];
        let Some(running) = &process.running else { return };
        let to_time = |reading| process.convert_reading(reading);
        let consensus_time = if running.has_unpolled_effects || running.queue.needs_wake_up() {
            Some(self.now)
        } else {
            running.replica.get_core().get_next_deadline().map(to_time)
        };
        let times = [
            consensus_time.map(|time| time.max(running.consensus_busy_until)),
            running.get_overlay().and_then(Overlay::get_next_deadline).map(to_time),
            running.receipts.get_next_deadline().map(to_time),
            running.mempool.get_next_deadline().map(to_time),
        ];
        let Some(time) = times.into_iter().flatten().min().map(|time| time.max(self.now)) else { return };
        if running.wake_up_at.is_none_or(|wake_up_at| time < wake_up_at) {
            self.get_running(index).wake_up_at = Some(time);
            self.schedule_local(index, time, LocalEvent::WakeUp);
        }
    }
}
