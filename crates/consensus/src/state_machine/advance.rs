//! Decides when the rules run, and runs them in order.

use std::mem::Discriminant;
use std::time::Duration;

use super::Core;
use crate::interface::{Input, RecoveryPhase};
use crate::message::Message;
use crate::safety_state::HaltReason;
use crate::timers::Timer;

type TimedStep = fn(&mut Core) -> Option<Duration>;

/// The steps that follow signing. Each does what is due and returns the next expiry of its timer.
const TIMED_STEPS: [(Timer, TimedStep); 8] = [
    (Timer::Veto, Core::advance_disputes),
    (Timer::Window, Core::advance_timer),
    (Timer::Proposal, Core::advance_leader),
    (Timer::Repair, Core::advance_repair),
    (Timer::ReadRound, Core::advance_reads),
    (Timer::Announcement, Core::advance_upgrade),
    (Timer::InjectedDelay, Core::advance_delayed_proposals),
    (Timer::Rebroadcast, Core::advance_rebroadcasts),
];

/// A constant-time summary of the state that enables rules. The rules run until it stops changing. Most messages only
/// add a signature, which leaves it equal, so they run no rule.
#[derive(PartialEq, Eq)]
pub(super) struct Progress {
    certificate_count: u64,
    linked_block_count: u64,
    orphan_counts: (u64, usize),
    fetched_block_count: usize,
    is_fetching: bool,
    reported_height: u64,
    halt: Option<Discriminant<HaltReason>>,
    open_dispute_count: usize,
    recovery: (RecoveryPhase, u32),
    reads: (bool, bool, usize),
}

impl Core {
    pub(super) fn summarize_progress(&self) -> Progress {
        Progress {
            certificate_count: self.certificates.obtained_count,
            linked_block_count: self.tree.count_insertions(),
            orphan_counts: self.orphans.get_counts(),
            fetched_block_count: self.catch_up.count_buffered(),
            is_fetching: self.repair.has_fetch(),
            reported_height: self.execution.reported_height,
            halt: self.state.halt.as_ref().map(std::mem::discriminant),
            open_dispute_count: self.disputes.count_open(),
            recovery: (self.recovery.phase, self.recovery.request_count),
            reads: self.reads.summarize_load(),
        }
    }

    /// Whether `input` can enable a rule without changing [`Progress`].
    pub(super) fn always_runs_rules(&self, input: &Input) -> bool {
        match input {
            Input::Message { message: Message::RangeReply(_), .. } => self.catch_up.is_active(),
            Input::Message { message: Message::StartupReply(_), .. } => !self.recovery.is_active(),
            Input::Message { message: Message::Timeout(signed, _), .. } => {
                self.are_early_timeouts_active() && signed.statement.window > self.state.last_timeout_window
            }
            Input::Message { message: Message::Ack(signed), .. } => {
                self.timer.get_backoff_steps() > 0 && self.tree.get(signed.statement.block_id).is_none()
            }
            Input::Message { .. } | Input::Proposal { .. } | Input::ReadBarrier { .. } => false,
            _ => true,
        }
    }

    /// Applies every rule that the state enables, until none changes it.
    pub(super) fn run_rules(&mut self) {
        let mut previous = self.summarize_progress();
        loop {
            self.link_orphans();
            self.extend_confirmed_chain();
            self.halt_if_unsupported();
            self.run_step(Timer::Recovery, Self::advance_recovery);
            self.run_step(Timer::PeerStatus, Self::advance_peer_status);
            self.advance_execution();
            self.announce_suspects();
            self.sign_acks();
            self.sign_votes();
            TIMED_STEPS.into_iter().for_each(|(timer, step)| self.run_step(timer, step));
            self.publish_view();
            if std::mem::replace(&mut previous, self.summarize_progress()) == previous {
                return;
            }
        }
    }

    fn run_step(&mut self, timer: Timer, step: TimedStep) {
        let expiry = step(self);
        self.timers.set_expiry(timer, expiry);
    }
}
