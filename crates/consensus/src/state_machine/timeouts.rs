//! The window timer, TIMEOUTs and timeout certificates (W1 to W3).
//!
//! Each entry proof, last-slot certificate and TC is rebroadcast once, with the lane's next batch or after one to two
//! slots. With an overlay, the two windows that a restart interrupted get a quarter of the timeout.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use mesa_types::{Slot, ValidatorId};

use super::Core;
use super::output_queue::Held;
use crate::message::Message;
use crate::quorum_delay::QuorumDelay;
use crate::rules::{SafetyRule, build_timeout};
use crate::stake::Tally;
use crate::statement::{BlockCertificate, Signed, Timeout, TimeoutCertificate};
use crate::verification::select_timeout_groups;
use crate::window::Window;

/// Each TIMEOUT multiplies the timeout by 5/4, up to about 18 times its initial value (W3).
const MAX_BACKOFF_STEPS: u32 = 13;
/// The windows that a restart interrupted get this fraction of the timeout (W3).
const INTERRUPTED_TIMEOUT_DIVISOR: u32 = 4;
/// Timeout certificates are kept for this many windows below the current one.
const RETAINED_WINDOWS: u64 = 4;

#[derive(Clone, Default)]
pub(super) struct WindowTimer {
    started_at: Duration,
    pub idle: super::idle_leader::IdleTimer,
    set_request_at: Duration,
    /// TIMEOUTs signed since the last new confirmation.
    backoff_steps: u32,
    /// Our TIMEOUT for the current window, and when to resend it.
    signed: Option<(Signed<Timeout>, Duration)>,
    signed_at: Duration,
    quorum_delay: QuorumDelay,
    /// For each window with a timeout certificate, the lowest parent slot that one of them permits (A3).
    pub switch_slots: BTreeMap<Window, Slot>,
}

impl WindowTimer {
    #[cfg(feature = "fault-injection")]
    pub fn get_signed_timeout(&self) -> Option<&Signed<Timeout>> {
        self.signed.as_ref().map(|(signed, _)| signed)
    }

    pub fn reset_backoff(&mut self) {
        self.backoff_steps = 0;
    }

    pub fn get_backoff_steps(&self) -> u32 {
        self.backoff_steps
    }
}

impl Core {
    /// Gives the window a full timeout after a period in which we could not sign.
    pub(super) fn restart_timer(&mut self) {
        self.timer.started_at = self.now;
        self.pacing.restart_window();
    }

    /// Reacts to a higher entry proof (W1).
    pub(super) fn enter_window(&mut self) {
        let lowest_window = self.state.get_window().saturating_sub(RETAINED_WINDOWS);
        let WindowTimer { signed, signed_at, started_at, quorum_delay, .. } = &mut self.timer;
        let round_duration = signed.take().map(|_| self.now - *signed_at);
        if let Some(duration) = round_duration {
            quorum_delay.record_lower_bound(duration, self.protocol.window_timeout);
        }
        let round_duration = round_duration.filter(|_| self.state.get_entry_timeout_certificate().is_some());
        quorum_delay.record_upper_bound(round_duration.unwrap_or(self.now - *started_at));
        self.timer.started_at = self.now;
        self.pacing.end_window();
        self.timer.switch_slots.retain(|window, _| *window >= lowest_window);
        self.timeouts.raise_floor(lowest_window);
        if self.recovery.is_replayed && !self.catch_up.is_active() {
            self.prune_forks();
        }
    }

    /// Signs or resends TIMEOUT when it is due (W2).
    pub(super) fn advance_timer(&mut self) -> Option<Duration> {
        if !self.can_sign() {
            return None;
        }
        let window = self.state.get_window();
        if !self.is_set_known(window) {
            return Some(self.await_set());
        }
        self.advance_idle_timer(self.timer.started_at);
        let deadline = match &self.timer.signed {
            Some((_, resend_at)) => *resend_at,
            None => self.compute_expiry(window),
        };
        if deadline > self.now {
            return Some(deadline);
        }
        let signed = match self.timer.signed.take() {
            Some((signed, _)) => {
                self.poll_next_set();
                signed
            }
            None => self.sign_timeout(window),
        };
        let resend_at = self.now + self.protocol.window_timeout;
        self.timer.signed = Some((signed.clone(), resend_at));
        // The entry proof is one of these two certificates. Either may be newer than the TIMEOUT.
        let message = Message::Timeout(signed, self.state.highest_certificate.clone());
        if let Some(proof) = self.state.get_entry_timeout_certificate() {
            self.outputs.defer_broadcast(Message::TimeoutCertificate(proof.clone()), self.now);
        }
        // C5 withholds the TIMEOUT, but a removed validator may be the only one with the entry proof.
        if !self.has_stake(self.config.validator, window) {
            self.rebroadcast_proof(Message::Certificate(self.state.highest_certificate.clone()));
        }
        let sequence = self.outputs.request_persist();
        self.send_after(sequence, Held::Message(message));
        Some(resend_at)
    }

    /// C3: asks for the current window's validator set once per timeout, and returns when to ask next.
    fn await_set(&mut self) -> Duration {
        if self.timer.set_request_at <= self.now {
            self.timer.set_request_at = self.now + self.protocol.window_timeout;
            self.poll_next_set();
        }
        self.timer.set_request_at
    }

    fn sign_timeout(&mut self, window: Window) -> Signed<Timeout> {
        let is_idle = self.compute_idle_expiry(self.compute_timeout()) == Some(self.compute_expiry(window));
        let rule = if is_idle { crate::TimeoutRule::IdleLeader } else { self.find_timeout_rule(window) };
        self.counters.timeout_counts_by_rule[rule as usize] += 1;
        self.record_abandoned_window(window, rule);
        self.state.last_timeout_window = window;
        self.timer.backoff_steps += 1;
        self.timer.signed_at = self.now;
        self.counters.timeout_count += 1;
        let hide_certificate = |timeout| Timeout { high_slot: Slot::GENESIS, ..timeout };
        let timeout = build_timeout(&self.state, window);
        self.sign_statement(self.faults.apply_mutation(
            SafetyRule::TimeoutReportsCertificate,
            timeout,
            hide_certificate,
        ))
    }

    fn compute_timeout(&self) -> Duration {
        let steps = self.timer.backoff_steps.min(MAX_BACKOFF_STEPS);
        (0..steps).fold(self.protocol.window_timeout, |timeout, _| timeout * 5 / 4)
            + self.get_timeout_extension().unwrap_or_default()
    }

    /// W3: returns the extra time that a slow quorum needs. In an overlay, a round of TIMEOUTs is always slow.
    pub(super) fn get_timeout_extension(&self) -> Option<Duration> {
        self.timer
            .quorum_delay
            .get_extension(self.protocol.window_timeout)
            .filter(|_| self.config.uses_early_timeouts)
    }

    fn compute_expiry(&self, window: Window) -> Duration {
        // An overlay does not show the TIMEOUT by which a leader gives up its window (W4).
        let is_forfeited = !self.config.uses_early_timeouts && self.recovery.is_interrupted_window(window);
        let divisor = if is_forfeited { INTERRUPTED_TIMEOUT_DIVISOR } else { 1 };
        let expiry = self.timer.started_at + self.compute_timeout() / divisor;
        match self.compute_slowdown_timeout(window) {
            Some(_) if self.is_exempt_from_slowdown(window) => expiry,
            Some(timeout) => expiry.max(self.timer.started_at + timeout),
            None => (self.check_early_timeout(window))
                .or_else(|| self.compute_idle_expiry(self.compute_timeout()))
                .map_or(expiry, |time| time.min(expiry)),
        }
    }

    pub(super) fn handle_timeout(
        &mut self,
        from: ValidatorId,
        signed: Signed<Timeout>,
        certificate: &Arc<BlockCertificate>,
    ) {
        let Timeout { window, high_slot } = signed.statement;
        self.apply_certificate(certificate);
        let is_backed = high_slot <= self.state.highest_certificate.get_slot();
        if is_backed
            && !self.timer.switch_slots.contains_key(&window)
            && self.timeouts.insert(from, signed).is_some()
        {
            self.form_timeout_certificate(window);
        }
    }

    fn form_timeout_certificate(&mut self, window: Window) {
        let protocol = self.protocol.clone();
        let stakes = protocol.get_stakes(window);
        let stake_bound = self
            .timeouts
            .iter_claims(window)
            .fold(0, |sum: u64, (_, claimed)| sum.saturating_add(claimed.get_stake()));
        if !stakes.is_quorum(stake_bound) {
            return;
        }
        let mut claimed = Tally::new(stakes);
        claimed.insert_all(stakes, self.timeouts.iter_claims(window).flat_map(|(_, claimed)| claimed.iter()));
        if !stakes.is_quorum(claimed.get_stake()) {
            return;
        }
        let statements: Vec<Timeout> =
            self.timeouts.iter_claims(window).map(|(statement, _)| *statement).collect();
        let (mut signers, mut groups) = (Tally::new(stakes), Vec::new());
        for &statement in &statements {
            let is_new = |claimed: &Tally| claimed.iter().any(|signer| !signers.contains(signer));
            if !self
                .timeouts
                .iter_claims(window)
                .any(|(other, claimed)| *other == statement && is_new(claimed))
            {
                continue;
            }
            let Some(aggregate) = self.timeouts.aggregate_parts(&statement, |stake| stake > 0) else {
                continue;
            };
            signers.insert_all(stakes, aggregate.signers.iter());
            groups.push((statement.high_slot, aggregate));
        }
        if let Some(groups) = select_timeout_groups(stakes, &groups) {
            let certificate = self.state.highest_certificate.clone();
            self.record_timeout_certificate(Arc::new(TimeoutCertificate {
                window,
                groups,
                certificate: (*certificate).clone(),
            }));
        } else {
            // These batches formed no certificate. Verifying each part alone charges its sender and drops false claims.
            statements.iter().for_each(|statement| drop(self.timeouts.list_verified_signers(statement)));
        }
    }

    /// Verifies and applies a peer's timeout certificate, unless it tells us nothing new.
    pub(super) fn apply_timeout_certificate(&mut self, proof: &Arc<TimeoutCertificate>) {
        let (window, high_slot) = (proof.window, proof.get_high_slot());
        let is_known = self.timer.switch_slots.get(&window).is_some_and(|slot| *slot <= high_slot);
        if is_known || window.saturating_add(RETAINED_WINDOWS) < self.state.get_window() {
            return;
        }
        self.apply_certificate(&Arc::new(proof.certificate.clone()));
        let is_valid = high_slot <= self.state.highest_certificate.get_slot()
            && self.get_verifier().verify_timeout_groups(proof);
        if !is_valid {
            self.counters.invalid_signature_count += 1;
            return;
        }
        // The sender's block certificate was not verified if we already had a higher one.
        let certificate = (*self.state.highest_certificate).clone();
        self.record_timeout_certificate(Arc::new(TimeoutCertificate {
            window,
            groups: proof.groups.clone(),
            certificate,
        }));
    }

    pub(super) fn record_timeout_certificate(&mut self, proof: Arc<TimeoutCertificate>) {
        self.certificates.obtained_count += 1;
        let previous_window = self.state.get_window();
        if self.timer.switch_slots.insert(proof.window, proof.get_high_slot()).is_none() {
            self.rebroadcast_proof(Message::TimeoutCertificate(proof.clone()));
        }
        if self.state.highest_timeout_certificate.as_ref().is_none_or(|highest| highest.window < proof.window)
        {
            self.state.highest_timeout_certificate = Some(proof);
        }
        if self.state.get_window() > previous_window {
            self.enter_window();
        }
    }
}
