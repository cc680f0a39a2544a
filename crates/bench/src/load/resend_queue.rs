//! Bounds the transactions that a sender submits beyond its schedule.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

const RESEND_DELAY_US: u64 = 20_000;
/// The budget counts twentieths of a transaction, and each arrival earns one.
const RESEND_COST: u64 = 20;
/// So does this much time, which allows 1,000 transactions a second without arrivals.
const EARNING_INTERVAL_US: u64 = 50;
const MAX_BUDGET: u64 = 4_096 * RESEND_COST;

/// The tags of transactions that wait to be sent again. While none of those is confirmed, they add at most 5% to the
/// schedule. Each confirmed one allows two more, so a backlog drains exponentially once the network accepts it.
#[derive(Default)]
pub(super) struct ResendQueue {
    /// Each tag with the end of its delay.
    delayed_tags: VecDeque<(u64, u64)>,
    /// The lowest tag is the oldest transaction, which has the lowest nonce of its wallet.
    due_tags: BinaryHeap<Reverse<u64>>,
    budget: u64,
    budget_time_us: u64,
}

impl ResendQueue {
    pub fn push(&mut self, tag: u64, now_us: u64) {
        self.delayed_tags.push_back((tag, now_us + RESEND_DELAY_US));
    }

    /// Accounts for the time until `now_us`, in which `arrival_count` transactions were scheduled.
    pub fn advance_time(&mut self, now_us: u64, arrival_count: usize) {
        let interval_count = (now_us - self.budget_time_us) / EARNING_INTERVAL_US;
        self.budget_time_us += interval_count * EARNING_INTERVAL_US;
        self.budget = MAX_BUDGET.min(self.budget + interval_count + arrival_count as u64);
        while let Some((tag, _)) = self.delayed_tags.pop_front_if(|(_, due_us)| *due_us <= now_us) {
            self.due_tags.push(Reverse(tag));
        }
    }

    pub fn record_success(&mut self) {
        self.budget = MAX_BUDGET.min(self.budget + 2 * RESEND_COST);
    }

    /// Spends the budget for one transaction, and returns whether there was enough.
    pub fn try_spend(&mut self) -> bool {
        let is_allowed = self.budget >= RESEND_COST;
        self.budget -= if is_allowed { RESEND_COST } else { 0 };
        is_allowed
    }

    /// Removes the lowest due tag for which `is_queued` holds, if the budget allows.
    pub fn pop_due(&mut self, is_queued: impl Fn(u64) -> bool) -> Option<u64> {
        while self.due_tags.peek().is_some_and(|Reverse(tag)| !is_queued(*tag)) {
            self.due_tags.pop();
        }
        (!self.due_tags.is_empty() && self.try_spend()).then(|| self.due_tags.pop())?.map(|Reverse(tag)| tag)
    }
}
