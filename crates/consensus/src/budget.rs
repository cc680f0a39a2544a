//! Bounds the verification time that one peer can waste.

use std::time::Duration;

use crate::config::Protocol;

/// Verification that gave us nothing.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Waste {
    /// An invalid signature that an honest sender would have verified.
    Forgery,
    /// An invalid proof attached to a proposal, or an invalid share. An honest peer may relay those unverified.
    InvalidProof,
    /// A correctly signed proposal that did not join the tree.
    UnlinkedProposal,
    /// A share that was verified alone because its sender has sent an invalid one.
    SuspectShare,
}

/// What a peer's remaining budget still pays for. Each level includes the lower ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Service {
    Nothing,
    Messages,
    Proposals,
    /// The proofs attached to proposals, and a suspect's shares.
    Proofs,
}

/// A token bucket that is counted in time: the debt falls by one second per second.
///
/// Each kind of waste is incurred only at its own [`Service`] level, and only a forgery costs enough to lose the next
/// one. A Byzantine leader therefore cannot make us drop the blocks or messages of an honest peer that serves its proofs.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct VerificationBudget {
    repaid_at: Duration,
}

impl VerificationBudget {
    pub fn charge_waste(&mut self, protocol: &Protocol, waste: Waste, now: Duration) {
        let timeout = protocol.window_timeout;
        let cost = match waste {
            Waste::Forgery => timeout * 5,
            Waste::InvalidProof => timeout / 2,
            Waste::UnlinkedProposal => (protocol.slot_duration / 2).min(timeout / 8),
            Waste::SuspectShare => (protocol.slot_duration / 8).min(timeout / 8),
        };
        self.repaid_at = self.repaid_at.max(now) + cost;
    }

    pub fn get_service(&self, protocol: &Protocol, now: Duration) -> Service {
        let (debt, timeout) = (self.repaid_at.saturating_sub(now), protocol.window_timeout);
        match debt {
            _ if debt <= timeout => Service::Proofs,
            _ if debt <= timeout * 3 => Service::Proposals,
            _ if debt <= timeout * 4 => Service::Messages,
            _ => Service::Nothing,
        }
    }
}
