//! The accounting rule: every signature verification is charged to the peer that sent the signature, and refunded when
//! it yields a certificate or a block of the tree. A bucket with too much debt admits no input.
//!
//! Requests are charged too, and a leader's next block is free once per slot. The limit of the debt is one timeout. A
//! peer has one bucket per kind of input, so what it relays for a faulty validator cannot displace its own messages.

use std::time::Duration;

use crate::protocol::Protocol;

/// The fixed cost of a verification, in multiples of the cost per signer.
const BASE_COST: u32 = 5;

/// A peer has one bucket per kind of input, so that what it relays for a Byzantine validator cannot displace its own.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Bucket {
    /// Leaders' signatures.
    Proposals,
    /// The proofs attached to proposals.
    Proofs,
    /// The signatures of ACKs, votes, TIMEOUTs and vetoes.
    Shares,
    /// The certificates in messages.
    Messages,
    /// Requests for blocks and startup replies. Each costs as much as one signature, and is never refunded.
    Requests,
}

/// Completed verifications.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Work {
    cost: u32,
    has_invalid_signature: bool,
}

impl Work {
    pub const REQUEST: Self = Self { cost: BASE_COST + 1, has_invalid_signature: false };

    /// Adds the verification of one signature or aggregate.
    pub fn add_verification(self, signer_count: usize, is_valid: bool) -> Self {
        Self {
            cost: self.cost.saturating_add(BASE_COST + signer_count as u32),
            has_invalid_signature: self.has_invalid_signature || !is_valid,
        }
    }

    /// One valid signature costs half a slot. An invalid one costs less where an honest peer relays it unverified.
    fn compute_debt(self, protocol: &Protocol, bucket: Bucket) -> Duration {
        let timeout = protocol.window_timeout;
        match (self.has_invalid_signature, bucket) {
            (false, _) => (protocol.slot_duration / 2 * self.cost / (BASE_COST + 1)).min(timeout / 2),
            (true, Bucket::Proofs | Bucket::Shares) => timeout / 2,
            (true, Bucket::Proposals | Bucket::Messages | Bucket::Requests) => timeout * 5,
        }
    }
}

/// One peer's token buckets. Each is counted in time: its debt falls by one second per second.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Budget {
    repaid_at: [Duration; 5],
}

impl Budget {
    pub fn admits_input(&self, protocol: &Protocol, bucket: Bucket, now: Duration) -> bool {
        self.repaid_at[bucket as usize] <= now + protocol.window_timeout
    }

    pub fn charge_work(&mut self, protocol: &Protocol, bucket: Bucket, work: Work, now: Duration) {
        let repaid_at = &mut self.repaid_at[bucket as usize];
        *repaid_at = now.max(*repaid_at) + work.compute_debt(protocol, bucket);
    }

    /// Reverses [`Budget::charge_work`], unless `work` found an invalid signature.
    pub fn refund_work(&mut self, protocol: &Protocol, bucket: Bucket, work: Work) {
        if !work.has_invalid_signature {
            let repaid_at = &mut self.repaid_at[bucket as usize];
            *repaid_at = repaid_at.saturating_sub(work.compute_debt(protocol, bucket));
        }
    }
}
