//! A gateway's read barrier, which takes one round trip to a quorum (`journal/gateway-reads.md`).
//!
//! A block is finalized only after a quorum has voted for a root that covers it, and any later quorum has an honest member
//! of that one. So a read may proceed once a quorum has signed its highest voted root with a nonce that was drawn after
//! the read arrived, and those roots are finalized here. A validator that reports a higher root only excludes itself.
//! Times only order this process's own events.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use mesa_crypto::Committee;
use mesa_node::feed::protocol::{FeedMessage, FeedRequest, RootReport};
use mesa_storage::{ChainStore, ReadLevel};
use mesa_types::{Hash, SigningDomain, ValidatorId};
use tokio::runtime::Handle;
use tokio::sync::mpsc::Receiver;

use crate::GatewayConfig;
use crate::freshness::Freshness;
use crate::link::{Link, LinkEvent, start_links};

/// The limit on the rounds that have not passed. A later round's replies also count for the earlier ones.
const MAX_OPEN_ROUNDS: usize = 128;
/// A read waits for half of it on average.
const DEFAULT_ROUND_INTERVAL: Duration = Duration::from_millis(6);
/// A round starts this often without a read, which keeps the connections open.
const IDLE_ROUND_INTERVAL: Duration = Duration::from_secs(1);
const LINK_TIMEOUT: Duration = Duration::from_secs(3);
/// A barrier that has waited this long also asks for signed heights, which need only over 1/3 of the stake to be listed
/// and reachable, and which cover a change of the validators.
const FALLBACK_DELAY: Duration = Duration::from_millis(150);

struct Round {
    nonce: Hash,
    start_time: Instant,
    /// By validator. A signature is verified only once the round could pass with it.
    replies: Vec<Reply>,
}

#[derive(Clone, Copy)]
enum Reply {
    Missing,
    Unverified(RootReport),
    /// It has the signature of the validator in the set with `signer_set_number`.
    Verified {
        report: RootReport,
        signer_set_number: u32,
    },
    Invalid,
}

/// The rounds that have not passed, oldest first. It performs no I/O and reads no clock.
#[derive(Default)]
struct OpenRounds(VecDeque<Round>);

impl OpenRounds {
    fn start_round(&mut self, nonce: Hash, start_time: Instant, validator_count: usize) {
        self.0.drain(..(self.0.len() + 1).saturating_sub(MAX_OPEN_ROUNDS));
        self.0.push_back(Round { nonce, start_time, replies: vec![Reply::Missing; validator_count] });
    }

    fn record_report(&mut self, validator_index: usize, report: RootReport) {
        let round = self.0.iter_mut().rfind(|round| round.nonce == report.nonce);
        if let Some(reply @ Reply::Missing) = round.map(|round| &mut round.replies[validator_index]) {
            *reply = Reply::Unverified(report);
        }
    }

    /// Removes the rounds that pass at `finalized_height`, whose block belongs to the set of `committee`. Returns the
    /// start of the latest one.
    fn take_passed_time(&mut self, committee: &Committee, finalized_height: u64) -> Option<Instant> {
        loop {
            let (index, members) = self.find_quorum(committee, finalized_height)?;
            // Each failure invalidates a reply, so this ends.
            if self.verify_replies(committee, &members) {
                return self.0.drain(..=index).next_back().map(|round| round.start_time);
            }
        }
    }

    /// Returns the index of the latest round with a quorum of counted replies to it or to later ones, and for each of
    /// those the indexes of its round and its validator.
    fn find_quorum(
        &self,
        committee: &Committee,
        finalized_height: u64,
    ) -> Option<(usize, Vec<(usize, usize)>)> {
        let (stakes, set_number) = (committee.get_stakes(), committee.get_set().number);
        let total_stake: u128 = stakes.iter().copied().map(u128::from).sum();
        let (mut members, mut is_member, mut stake) = (Vec::new(), vec![false; stakes.len()], 0);
        for (round_index, round) in self.0.iter().enumerate().rev() {
            for (index, reply) in round.replies.iter().enumerate().take(stakes.len()) {
                // A later set cannot have started before a quorum of this one names it.
                if let Reply::Unverified(report) | Reply::Verified { report, .. } = reply
                    && report.root.height <= finalized_height
                    && report.root.set_number <= set_number
                    && !std::mem::replace(&mut is_member[index], true)
                {
                    members.push((round_index, index));
                    stake += u128::from(stakes[index]);
                    if 3 * stake > 2 * total_stake {
                        return Some((round_index, members));
                    }
                }
            }
        }
        None
    }

    /// Returns whether each of `members` has its validator's signature.
    fn verify_replies(&mut self, committee: &Committee, members: &[(usize, usize)]) -> bool {
        let (chain_id, set_number) = (committee.get_chain_id(), committee.get_set().number);
        let (mut unverified, mut checks) = (Vec::new(), Vec::new());
        for &(round_index, index) in members {
            let report = match self.0[round_index].replies[index] {
                Reply::Verified { signer_set_number, .. } if signer_set_number == set_number => continue,
                Reply::Unverified(report) | Reply::Verified { report, .. } => report,
                Reply::Missing | Reply::Invalid => unreachable!("a member of a quorum has a report"),
            };
            unverified.push((round_index, index, report));
            checks.push(mesa_crypto::SignatureCheck {
                public_key: committee.get_key(ValidatorId(index as u16)).expect("it has a stake"),
                signature: report.signature,
                domain: SigningDomain::Height,
                digest: report.root.compute_digest(&chain_id, report.nonce),
            });
        }
        let verdicts = mesa_crypto::verify_signatures(&checks);
        for ((round_index, index, report), is_valid) in unverified.into_iter().zip(&verdicts) {
            self.0[round_index].replies[index] = match is_valid {
                true => Reply::Verified { report, signer_set_number: set_number },
                false => Reply::Invalid,
            };
        }
        !verdicts.contains(&false)
    }
}

/// The task that runs the rounds of a gateway.
pub(crate) struct RootRounds {
    freshness: Arc<Freshness>,
    store: Arc<ChainStore>,
    /// Each with the index of its validator.
    links: Vec<(usize, Link)>,
    validator_count: usize,
    round_interval: Duration,
    rounds: OpenRounds,
}

impl RootRounds {
    /// Passes the barriers of `freshness` from a task on `runtime`.
    pub fn start(
        config: &GatewayConfig,
        freshness: Arc<Freshness>,
        store: Arc<ChainStore>,
        runtime: &Handle,
    ) {
        let validators = config.iter_sources().filter_map(|(id, address)| Some((id?.to_index(), address)));
        let (indexes, addresses): (Vec<_>, Vec<_>) = validators.unzip();
        let (links, events) = start_links(addresses.into_iter(), LINK_TIMEOUT, runtime);
        let task = Self {
            freshness,
            store,
            links: indexes.into_iter().zip(links).collect(),
            validator_count: config.validator_addresses.len(),
            round_interval: config
                .tuning
                .read_round_interval_ms
                .map_or(DEFAULT_ROUND_INTERVAL, Duration::from_millis),
            rounds: OpenRounds::default(),
        };
        runtime.spawn(task.run_rounds(events));
    }

    async fn run_rounds(mut self, mut events: Receiver<LinkEvent>) {
        let (mut barriers, mut publications) =
            (self.freshness.subscribe_to_barriers(), self.freshness.subscribe_to_publications());
        let (mut round_time, mut received) = (self.start_round(), Vec::new());
        // Whether the last round that has ended was passed.
        let mut is_working = false;
        loop {
            let (barrier_time, now) = (*barriers.borrow_and_update(), Instant::now());
            let needs_round = barrier_time >= round_time;
            let next_round_time =
                round_time + if needs_round { self.round_interval } else { IDLE_ROUND_INTERVAL };
            if now >= next_round_time {
                round_time = self.start_round();
                continue;
            }
            let oldest_time = self.rounds.0.front().map(|round| round.start_time);
            let fallback_time = oldest_time.map(|time| time + FALLBACK_DELAY).filter(|_| is_working);
            is_working &= fallback_time.is_none_or(|time| now < time);
            if !is_working {
                self.freshness.request_signed_heights();
            }
            let deadline =
                fallback_time.filter(|_| is_working).unwrap_or(next_round_time).min(next_round_time);
            tokio::select! {
                _ = barriers.changed(), if !needs_round || !is_working => continue,
                () = tokio::time::sleep_until(deadline.into()) => continue,
                _ = publications.changed(), if oldest_time.is_some() => {}
                1.. = events.recv_many(&mut received, self.links.len()) => {}
            }
            for (index, message) in received.drain(..) {
                if let Some(FeedMessage::Root(report)) = message {
                    self.rounds.record_report(self.links[index].0, report);
                }
            }
            is_working |= self.pass_barriers();
        }
    }

    /// Returns the time before which every barrier is covered by the new round.
    fn start_round(&mut self) -> Instant {
        let (start_time, nonce) = (Instant::now(), Hash(rand::random()));
        self.rounds.start_round(nonce, start_time, self.validator_count);
        self.links.iter().for_each(|(_, link)| link.send_request(FeedRequest::Root { nonce }));
        start_time
    }

    /// Returns whether a round has passed.
    fn pass_barriers(&mut self) -> bool {
        let finalized = self.store.get_position(ReadLevel::Finalized);
        let passed_time = (self.freshness.find_current_committee(finalized.slot))
            .and_then(|committee| self.rounds.take_passed_time(&committee, finalized.height));
        self.freshness.passed_round_count.fetch_add(passed_time.is_some().into(), Ordering::Relaxed);
        passed_time.inspect(|time| self.freshness.pass_barriers(*time)).is_some()
    }
}

#[cfg(test)]
mod tests;
