//! The read barrier: a finalized read reflects everything that any validator finalized before it arrived.
//!
//! A block is finalized only after a quorum voted for a root that covers it, and every later quorum contains an
//! honest member of that one. So a read may proceed once a quorum, asked after the read arrived, reports voted
//! roots that are all finalized here. A faulty peer that reports a high root only leaves itself out of that quorum, so
//! replies need no proof.
//!
//! A reply also names the validator set of its sender's next window. A later set cannot have started before a quorum
//! names it, and until our finalized block belongs to that set, the read then needs a quorum of both.
//!
//! When many validators read, one broadcast carries our request and our replies to all of them, and ACKs, votes and
//! our lane's batches carry them for free. A deferred reply reports the root from when its request arrived, which is after the read.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use mesa_types::ValidatorId;

use super::Core;
use crate::config::Config;
use crate::interface::{Input, Output, ReadTiming};
use crate::message::Message;
use crate::protocol::Protocol;
use crate::stake::StakeTable;
use crate::timers::Timer;
use crate::window::{Window, get_window};

const MAX_OPEN_ROUNDS: usize = 16;
/// This many requests per round interval are answered at once, so a few reading validators see no added delay. With
/// more, every reply is deferred for the next two shared intervals.
const IMMEDIATE_REPLY_COUNT: u32 = 3;
/// Roots this far above our finalized height cannot be reached before the round times out.
const MAX_ROOT_LEAD: u64 = 1024;

/// A reply's `root_height` holds the set number from this bit on, so the replies of the genesis set keep their encoding.
const SET_NUMBER_SHIFT: u32 = 40;

#[derive(Clone, Copy)]
struct Reply {
    root_height: u64,
    set_number: u32,
}

#[derive(Clone)]
struct Round {
    nonce: u64,
    last_request: u64,
    waiting_since: Duration,
    started_at: Duration,
    /// When a quorum had replied, whatever its roots.
    quorum_at: Option<Duration>,
    deadline: Duration,
    /// The set of our finalized block at the start.
    set_number: u32,
    replies: BTreeMap<ValidatorId, Reply>,
    /// Their stake, each in the set of our finalized block at its arrival. It only spares sums that cannot reach a quorum.
    replied_stake: u64,
}

impl Round {
    /// Returns the stake that replied with a root of at most `max_root_height` and a set of at most `max_set_number`.
    fn sum_stake(&self, stakes: &StakeTable, max_root_height: u64, max_set_number: u32) -> u64 {
        let is_counted =
            |reply: &Reply| reply.root_height <= max_root_height && reply.set_number <= max_set_number;
        stakes.sum_stake(self.replies.iter().filter(|(_, reply)| is_counted(reply)).map(|(peer, _)| *peer))
    }

    /// Whether the replies show that nothing above our finalized block, in `window` at `height`, was finalized earlier.
    fn is_complete(&self, protocol: &Protocol, window: Window, height: u64) -> bool {
        let has_quorum = |window, max_set_number| {
            let stakes = protocol.get_stakes(window);
            !protocol.is_set_superseded(window)
                && stakes.is_quorum(self.sum_stake(stakes, height, max_set_number))
        };
        let number = protocol.get_set(window).number;
        has_quorum(window, number)
            || protocol.get_set_proof(number + 1).is_some_and(|next| {
                has_quorum(window, number + 1) && has_quorum(get_window(next.set.start_slot), number + 1)
            })
    }
}

#[derive(Clone)]
pub(super) struct ReadBarrier {
    /// The last request that no round covers yet, and when the first such request arrived.
    waiting: Option<(u64, Duration)>,
    rounds: VecDeque<Round>,
    next_nonce: u64,
    last_sent_at: Option<Duration>,
    /// The nonce of each peer's latest unanswered request, and our voted root when it arrived.
    deferred_replies: BTreeMap<ValidatorId, (u64, u64)>,
    /// The number of peers' requests in the current interval, and when that ends.
    recent_requests: (u32, Duration),
    defers_replies_until: Duration,
}

impl ReadBarrier {
    pub fn new(config: &Config) -> Self {
        Self {
            waiting: None,
            rounds: VecDeque::new(),
            next_nonce: config.nonce_seed,
            last_sent_at: None,
            deferred_replies: BTreeMap::new(),
            recent_requests: (0, Duration::ZERO),
            defers_replies_until: Duration::ZERO,
        }
    }

    /// Returns whether a request awaits its round, whether a reply is deferred, and the number of open rounds.
    pub fn summarize_load(&self) -> (bool, bool, usize) {
        (self.waiting.is_some(), !self.deferred_replies.is_empty(), self.rounds.len())
    }
}

impl Core {
    /// Whether a read barrier awaits the start of its round. If so, further requests join that round, and the driver
    /// may hold them until its next input.
    pub fn has_waiting_read(&self) -> bool {
        self.reads.waiting.is_some()
    }

    /// Returns how many frames with only [read messages](Message::is_read_message) the driver may hold until its next
    /// input or deadline. That many complete no round, and their replies would be deferred anyway.
    pub fn count_deferrable_read_frames(&self) -> usize {
        if !self.defers_replies() || !self.has_read_messages() {
            return 0;
        }
        let base = self.tree.get_base();
        let stakes = self.protocol.get_stakes(get_window(base.slot));
        let sum_stake = |round: &Round| match round.quorum_at {
            Some(_) => round.sum_stake(stakes, base.height, u32::MAX),
            None => round.replied_stake,
        };
        let highest_stake = self.reads.rounds.iter().map(sum_stake).max();
        highest_stake.map_or(usize::MAX, |stake| stakes.count_missing_validators(stake).saturating_sub(1))
    }

    fn defers_replies(&self) -> bool {
        self.config.coalesces_read_rounds && self.now < self.reads.defers_replies_until
    }

    pub(super) fn enqueue_read_request(&mut self, request: u64) {
        self.reads.waiting = Some((request, self.reads.waiting.map_or(self.now, |(_, since)| since)));
    }

    /// Returns at least the height of the root of every vote that we sent, and the set of our next window. It is `None`
    /// while our disk may be stale (R2), after it was lost (R3), or if that set is unknown (C3).
    pub fn get_voted_root(&self) -> Option<(u64, u32)> {
        let next_window = self.state.get_window() + 1;
        let height = self
            .voting
            .voted_root_height
            .filter(|_| self.recovery.is_active() && self.is_set_known(next_window))?;
        Some((height, self.protocol.get_set(next_window).number))
    }

    /// Returns our reply.
    fn get_voted_root_height(&self) -> Option<u64> {
        self.get_voted_root().map(|(height, set_number)| height | u64::from(set_number) << SET_NUMBER_SHIFT)
    }

    pub(super) fn serve_root_request(&mut self, from: ValidatorId, nonce: u64) {
        let Some(root_height) = self.get_voted_root_height() else { return };
        let (request_count, interval_end) = &mut self.reads.recent_requests;
        if *interval_end <= self.now {
            (*request_count, *interval_end) = (0, self.now + self.config.read_round_interval);
        }
        *request_count = request_count.saturating_add(1);
        if *request_count > IMMEDIATE_REPLY_COUNT {
            self.reads.defers_replies_until = self.now + 2 * self.config.shared_read_interval;
        }
        if !self.defers_replies() {
            self.outputs.send_message(from, Message::RootReply { nonce, root_height });
        } else {
            self.reads.deferred_replies.insert(from, (nonce, root_height));
        }
    }

    pub(super) fn handle_root_replies(&mut self, from: ValidatorId, replies: &[(ValidatorId, u64, u64)]) {
        if let Some((_, nonce, root_height)) =
            replies.iter().find(|(requester, ..)| *requester == self.config.validator)
        {
            self.handle_root_reply(from, *nonce, *root_height);
        }
    }

    /// A reply also answers every earlier round, whose reads are older than its request.
    pub(super) fn handle_root_reply(&mut self, from: ValidatorId, nonce: u64, root_height: u64) {
        let base = self.tree.get_base();
        let stakes = self.protocol.get_stakes(get_window(base.slot));
        let reply = Reply {
            root_height: root_height % (1 << SET_NUMBER_SHIFT),
            set_number: (root_height >> SET_NUMBER_SHIFT) as u32,
        };
        let Some(index) = self.reads.rounds.iter().position(|round| round.nonce == nonce) else { return };
        for round in self.reads.rounds.range_mut(..=index) {
            if reply.root_height <= base.height + MAX_ROOT_LEAD
                && let Entry::Vacant(entry) = round.replies.entry(from)
            {
                entry.insert(reply);
                round.replied_stake += stakes.get_stake(from);
                if round.quorum_at.is_none() && stakes.is_quorum(round.replied_stake) {
                    round.quorum_at = Some(self.now);
                }
            }
        }
        self.release_reads();
    }

    /// Completes the latest round that has its quorum, and with it all earlier ones.
    fn release_reads(&mut self) {
        let (base, protocol) = (self.tree.get_base(), &self.protocol);
        let window = get_window(base.slot);
        let has_quorum = |round: &Round| {
            (round.quorum_at.is_some() || round.set_number != protocol.get_set(window).number)
                && round.is_complete(protocol, window, base.height)
        };
        if let Some(index) = self.reads.rounds.iter().rposition(has_quorum) {
            for round in self.reads.rounds.drain(..=index) {
                let quorum_at = round.quorum_at.unwrap_or(self.now);
                let timing = ReadTiming {
                    queue: round.started_at - round.waiting_since,
                    round: quorum_at - round.started_at,
                    root: self.now - quorum_at,
                };
                self.outputs.push(Output::ReadReady { request: round.last_request, timing });
            }
        }
    }

    pub(super) fn advance_reads(&mut self) -> Option<Duration> {
        self.release_reads();
        while let Some(round) = self.reads.rounds.pop_front_if(|round| round.deadline <= self.now) {
            self.outputs.push(Output::ReadFailed { request: round.last_request });
        }
        if self.get_read_send_time() <= self.now {
            self.send_read_messages(false);
        }
        let expiry = self.reads.rounds.front().map(|round| round.deadline);
        expiry.into_iter().chain(self.has_read_messages().then_some(self.get_read_send_time())).min()
    }

    /// Returns when read messages leave in a frame of their own, if no ACK or vote has carried them.
    fn get_read_send_time(&self) -> Duration {
        let Config { read_round_interval, shared_read_interval, .. } = *self.config;
        let interval = match (self.defers_replies(), self.outputs.count_held()) {
            (false, _) => read_round_interval,
            (true, 0) => shared_read_interval,
            // A held ACK or vote leaves when its fsync ends.
            (true, _) => shared_read_interval + read_round_interval / 2,
        };
        self.reads.last_sent_at.map_or(Duration::ZERO, |sent_at| sent_at + interval)
    }

    fn can_start_read_round(&self) -> bool {
        self.reads.waiting.is_some() && self.reads.rounds.len() < MAX_OPEN_ROUNDS
    }

    fn has_read_messages(&self) -> bool {
        self.can_start_read_round() || !self.reads.deferred_replies.is_empty()
    }

    /// Adds our request and the deferred replies to the broadcast that was just queued.
    pub(super) fn piggyback_read_messages(&mut self) {
        if self.config.coalesces_read_rounds {
            self.send_read_messages(true);
        }
    }

    /// Broadcasts the waiting read messages, because the driver is about to broadcast a batch of our lane.
    pub fn send_reads_with_batch(&mut self, now: Duration) {
        self.handle_input(now, Input::Tick);
        self.piggyback_read_messages();
        let expiry = self.advance_reads();
        self.timers.set_expiry(Timer::ReadRound, expiry);
    }

    fn send_read_messages(&mut self, has_broadcast: bool) {
        if !self.has_read_messages() {
            return;
        }
        self.reads.last_sent_at = Some(self.now);
        let starts_round = self.can_start_read_round();
        if let Some((last_request, since)) = self.reads.waiting.take_if(|_| starts_round) {
            self.start_read_round(last_request, since);
        }
        let replies = std::mem::take(&mut self.reads.deferred_replies);
        if !has_broadcast && !starts_round {
            for (to, (nonce, root_height)) in replies {
                self.outputs.send_message(to, Message::RootReply { nonce, root_height });
            }
        } else if !replies.is_empty() {
            let entries = replies.into_iter().map(|(to, (nonce, root_height))| (to, nonce, root_height));
            self.outputs.broadcast_message(Some(Message::RootReplies(Arc::new(entries.collect()))));
        }
    }

    fn start_read_round(&mut self, last_request: u64, waiting_since: Duration) {
        let nonce = self.reads.next_nonce;
        self.reads.next_nonce = nonce.wrapping_add(1);
        self.reads.rounds.push_back(Round {
            nonce,
            last_request,
            waiting_since,
            started_at: self.now,
            quorum_at: None,
            set_number: self.protocol.get_set(get_window(self.tree.get_base().slot)).number,
            deadline: (waiting_since + self.config.read_timeout).max(self.now + self.config.read_timeout / 2),
            replies: BTreeMap::new(),
            replied_stake: 0,
        });
        self.outputs.broadcast_message(Some(Message::RootRequest { nonce }));
        if let Some(root_height) = self.get_voted_root_height() {
            self.handle_root_reply(self.config.validator, nonce, root_height);
        }
    }
}
