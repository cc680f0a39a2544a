//! The core's named timers.

use std::time::Duration;

/// What the core waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    /// Repeats the R2 request, or ends the wait for the remaining replies.
    Recovery,
    /// Resends our veto (H1).
    Veto,
    /// Checks the slot deadline (W5), or signs or resends TIMEOUT (W2).
    Window,
    /// Builds our next block (P1).
    Proposal,
    /// Requests missing blocks, or asks another peer for them.
    Repair,
    /// Sends read-barrier messages that no ACK or vote carried, or fails a round.
    ReadRound,
    /// Repeats the announcement of our rules version (U2).
    Announcement,
    /// Sends a proposal that an injected fault has delayed.
    InjectedDelay,
    /// Sends entry proofs that no broadcast carried (W1).
    Rebroadcast,
    /// Measures our own delays and peers' silence, and sends heartbeats and pings (N1 to N3).
    PeerStatus,
}

impl Timer {
    const ALL: [Self; 10] = [
        Self::Recovery,
        Self::Veto,
        Self::Window,
        Self::Proposal,
        Self::Repair,
        Self::ReadRound,
        Self::Announcement,
        Self::InjectedDelay,
        Self::Rebroadcast,
        Self::PeerStatus,
    ];
}

/// The expiry of each running timer.
#[derive(Clone, Default)]
pub(crate) struct TimerTable {
    expiries: [Option<Duration>; Timer::ALL.len()],
    /// The driver reads it after every input, and most inputs change no timer.
    next_expiry: Option<(Duration, Timer)>,
}

impl TimerTable {
    /// Starts `timer`, or stops it if `expiry` is `None`.
    pub fn set_expiry(&mut self, timer: Timer, expiry: Option<Duration>) {
        if std::mem::replace(&mut self.expiries[timer as usize], expiry) != expiry {
            self.next_expiry = self
                .expiries
                .into_iter()
                .zip(Timer::ALL)
                .filter_map(|(expiry, timer)| Some((expiry?, timer)))
                .min();
        }
    }

    /// Returns the earliest expiry with its timer.
    pub fn get_next_expiry(&self) -> Option<(Duration, Timer)> {
        self.next_expiry
    }
}
