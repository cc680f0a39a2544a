//! The read barrier: a finalized read reflects everything that any validator finalized before it arrived.
//!
//! A block is finalized only after a quorum voted for a root that covers it, and every later quorum contains an
//! honest member of that one. So a read may proceed once a quorum, asked after the read arrived, reports voted
//! roots that are all finalized here. A liar that reports a high root only leaves itself out of that quorum, so
//! replies need no proof.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use mesa_types::ValidatorId;

use super::Core;
use crate::config::Config;
use crate::interface::Output;
use crate::message::Message;
use crate::stake::Tally;

const MAX_OPEN_ROUNDS: usize = 16;
/// Roots this far above our finalized height cannot be reached before the round times out.
const MAX_ROOT_LEAD: u64 = 1024;

#[derive(Clone)]
struct Round {
    nonce: u64,
    last_request: u64,
    deadline: Duration,
    replied: Tally,
    stake_by_root_height: BTreeMap<u64, u64>,
}

#[derive(Clone)]
pub(super) struct ReadBarrier {
    /// The last request that no round covers yet, and when the first such request arrived.
    waiting: Option<(u64, Duration)>,
    rounds: VecDeque<Round>,
    next_nonce: u64,
    next_round_at: Duration,
}

impl ReadBarrier {
    pub fn new(config: &Config) -> Self {
        Self {
            waiting: None,
            rounds: VecDeque::new(),
            next_nonce: config.nonce_seed,
            next_round_at: Duration::ZERO,
        }
    }

    pub fn enqueue(&mut self, request: u64, now: Duration) {
        self.waiting = Some((request, self.waiting.map_or(now, |(_, since)| since)));
    }
}

impl Core {
    /// Returns `None` while our disk may be stale (R2) or after it was lost (R3).
    fn get_voted_root_height(&self) -> Option<u64> {
        self.voting.voted_root_height.filter(|_| self.recovery.is_active())
    }

    pub(super) fn serve_root_request(&mut self, from: ValidatorId, nonce: u64) {
        if let Some(root_height) = self.get_voted_root_height() {
            self.outbox.send(from, Message::RootReply { nonce, root_height });
        }
    }

    pub(super) fn handle_root_reply(&mut self, from: ValidatorId, nonce: u64, root_height: u64) {
        let (stakes, finalized_height) = (&self.protocol.stakes, self.tree.get_base().height);
        let Some(round) = self.reads.rounds.iter_mut().find(|round| round.nonce == nonce) else { return };
        if root_height <= finalized_height + MAX_ROOT_LEAD && round.replied.insert(stakes, from) {
            *round.stake_by_root_height.entry(root_height.max(finalized_height)).or_default() +=
                stakes.get_stake(from);
            self.release_reads();
        }
    }

    /// Completes the latest round that has its quorum, and with it all earlier ones.
    fn release_reads(&mut self) {
        let finalized_height = self.tree.get_base().height;
        let has_quorum = |round: &Round| {
            self.protocol.stakes.is_quorum(
                round.stake_by_root_height.range(..=finalized_height).map(|(_, stake)| stake).sum(),
            )
        };
        if let Some(index) = self.reads.rounds.iter().rposition(has_quorum) {
            self.outbox.push(Output::ReadReady { request: self.reads.rounds[index].last_request });
            self.needs_advance |= self.reads.rounds.len() == MAX_OPEN_ROUNDS;
            self.reads.rounds.drain(..=index);
        }
    }

    pub(super) fn advance_reads(&mut self) -> Option<Duration> {
        self.release_reads();
        while let Some(round) = self.reads.rounds.pop_front_if(|round| round.deadline <= self.now) {
            self.outbox.push(Output::ReadFailed { request: round.last_request });
        }
        if self.reads.rounds.len() < MAX_OPEN_ROUNDS
            && self.reads.next_round_at <= self.now
            && let Some((last_request, since)) = self.reads.waiting.take()
        {
            self.start_read_round(last_request, since);
        }
        let can_start = self.reads.waiting.is_some() && self.reads.rounds.len() < MAX_OPEN_ROUNDS;
        let expiry = self.reads.rounds.front().map(|round| round.deadline);
        expiry.into_iter().chain(can_start.then_some(self.reads.next_round_at)).min()
    }

    fn start_read_round(&mut self, last_request: u64, waiting_since: Duration) {
        let nonce = self.reads.next_nonce;
        self.reads.next_nonce = nonce.wrapping_add(1);
        self.reads.next_round_at = self.now + self.config.read_round_interval;
        self.reads.rounds.push_back(Round {
            nonce,
            last_request,
            deadline: (waiting_since + self.config.read_timeout).max(self.now + self.config.read_timeout / 2),
            replied: Tally::new(&self.protocol.stakes),
            stake_by_root_height: BTreeMap::new(),
        });
        self.outbox.broadcast(Some(Message::RootRequest { nonce }));
        if let Some(root_height) = self.get_voted_root_height() {
            self.handle_root_reply(self.config.validator, nonce, root_height);
        }
    }
}
