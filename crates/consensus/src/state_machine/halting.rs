//! Halts (H1) and disputed results (H2).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use mesa_types::{BlockId, Hash, Slot, ValidatorId};
use rustc_hash::FxHashMap;

use super::Core;
use crate::interface::Output;
use crate::message::Message;
use crate::safety_state::HaltReason;
use crate::stake::Tally;
use crate::statement::{Signed, Veto};
use crate::tree::Node;
use crate::window::{Window, get_window};

/// A dissenter whose result a re-run has refuted causes no re-run for this many windows: about an hour at 10 ms slots.
const IGNORED_DISSENT_WINDOWS: u64 = 100_000;

/// Each kind is ignored separately, so that a truthful veto does not silence its signer's later dissent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Dissenter {
    /// It claims another result than ours.
    Differing(ValidatorId),
    /// Its veto claims our result, for which we may have used only its auditor's signature verifier.
    Agreeing(ValidatorId),
}

#[derive(Clone, Default)]
struct Dispute {
    is_requested: bool,
    /// The validators that pay for the re-run if it refutes them. They could evict their dissent from an aggregator.
    dissenters: BTreeSet<Dissenter>,
}

#[derive(Clone, Default)]
pub(super) struct Disputes {
    /// The blocks that hold finalization until their re-run.
    open: BTreeMap<BlockId, Dispute>,
    /// Validators whose dissent was shown to be false, and the window from which it counts again.
    ignored_until: FxHashMap<Dissenter, Window>,
    /// The highest slot of a block whose signature checks were divided.
    pub divided_slot: Slot,
    /// Our veto, and when to resend it.
    own_veto: Option<(Signed<Veto>, Duration)>,
    /// The halt was read from disk, and its block has not failed again in this process.
    pub awaits_replay: bool,
}

impl Disputes {
    pub fn forget_peer(&mut self, peer: ValidatorId) {
        self.ignored_until.remove(&Dissenter::Differing(peer));
        self.ignored_until.remove(&Dissenter::Agreeing(peer));
    }

    pub fn count_open(&self) -> usize {
        self.open.len()
    }

    pub fn is_open(&self, block_id: BlockId) -> bool {
        self.open.contains_key(&block_id)
    }
}

impl Core {
    pub(super) fn restore_halt(&mut self) {
        // U4 halts again if this build lacks the version too.
        self.state.halt.take_if(|reason| matches!(reason, HaltReason::UnsupportedRulesVersion { .. }));
        if let Some(reason) = &self.state.halt {
            self.disputes.awaits_replay = reason.get_replayable_block().is_some();
            self.outputs.push(Output::Halted(reason.clone()));
        }
    }

    /// H1. A halt that needs an operator is never replaced.
    pub(super) fn enter_halt(&mut self, reason: HaltReason) {
        let is_replaceable = |old: &HaltReason| *old != reason && old.get_replayable_block().is_some();
        if self.state.halt.as_ref().is_none_or(is_replaceable) {
            if self.state.halt.is_none() {
                self.state.halt_confirmed_height = self.execution.reported_height;
                self.state.halt_finalized_height = self.tree.get_base().height;
            }
            self.state.halt = Some(reason.clone());
            self.disputes.awaits_replay = false;
            self.outputs.request_persist();
            self.outputs.push(Output::Halted(reason));
            self.broadcast_collected_votes();
            self.outputs.broadcast_message(None);
        }
    }

    /// Ends the halt if it is about `block_id`, on which both executors have just agreed.
    pub(super) fn resume_if_resolved(&mut self, block_id: BlockId) {
        let is_resolved = match &self.state.halt {
            Some(HaltReason::ExecutorMismatch { block_id: halted_id }) => *halted_id == block_id,
            Some(HaltReason::TieBreakFailed { block_id: halted_id }) => {
                *halted_id == block_id && self.disputes.awaits_replay
            }
            _ => false,
        };
        if is_resolved {
            self.state.halt = None;
            self.disputes.awaits_replay = false;
            self.disputes.own_veto = None;
            self.restart_timer();
            self.outputs.request_persist();
            self.outputs.push(Output::Resumed);
        }
    }

    /// Ends a stored halt whose block this start will never execute. A build that is still wrong halts again before it
    /// votes.
    fn resume_if_superseded(&mut self) {
        if self.disputes.awaits_replay
            && self.recovery.is_replayed
            && let Some(block_id) = self.state.halt.as_ref().and_then(HaltReason::get_replayable_block)
            && !self.tree.get(block_id).is_some_and(|node| self.is_replayable(node))
        {
            self.resume_if_resolved(block_id);
        }
    }

    /// Whether `node` is above the snapshot, and on no fork that a reported block has abandoned. A re-run can veto a
    /// block that is confirmed, finalized meanwhile, or abandoned.
    fn is_replayable(&self, node: &Node) -> bool {
        let reported = self.tree.get_confirmed_node(self.execution.reported_height);
        node.height > self.tree.get_base().height
            && (self.tree.is_confirmed(node)
                || reported.is_some_and(|reported| self.tree.descends_from(node, reported)))
    }

    pub(super) fn handle_local_veto(&mut self, block_id: BlockId, auditor_result_hash: Hash) {
        self.counters.veto_count += 1;
        self.disputes.awaits_replay = false;
        self.enter_halt(HaltReason::ExecutorMismatch { block_id });
        if let Some(node) = self.tree.get(block_id) {
            let veto = self.sign_statement(Veto { slot: node.slot, block_id, auditor_result_hash });
            self.disputes.own_veto = Some((veto, self.now));
        }
    }

    pub(super) fn handle_failed_tie_break(&mut self, block_id: BlockId) {
        self.disputes.awaits_replay = false;
        self.execution.abandon_outstanding();
        self.enter_halt(HaltReason::TieBreakFailed { block_id });
    }

    /// One re-run settles a block for all dissenters (H2).
    pub(super) fn handle_tie_break(&mut self, block_id: BlockId, result_hash: Hash) {
        let answers_execute = self.state.halt == Some(HaltReason::ExecutorMismatch { block_id });
        let dispute = self.disputes.open.remove(&block_id).unwrap_or_default();
        if let Some(node) = self.tree.get_mut(block_id) {
            node.is_rechecked = true;
        }
        if answers_execute {
            self.handle_executed(block_id, result_hash);
        } else {
            self.record_result(block_id, result_hash);
        }
        if self.state.halt.is_none() {
            let until = self.state.get_window() + IGNORED_DISSENT_WINDOWS;
            for dissenter in self.list_verified_dissenters(block_id).union(&dispute.dissenters) {
                self.disputes.ignored_until.insert(*dissenter, until);
            }
            let mut open = std::mem::take(&mut self.disputes.open);
            open.retain(|id, dispute| {
                if !dispute.is_requested
                    && self.tree.get(*id).is_some_and(|node| self.has_counted_dissenter(node))
                {
                    dispute.dissenters.extend(self.list_verified_dissenters(*id));
                }
                dispute.is_requested || dispute.dissenters.iter().any(|dissenter| self.is_counted(*dissenter))
            });
            self.disputes.open = open;
        }
    }

    pub(super) fn handle_veto(&mut self, from: ValidatorId, signed: Signed<Veto>) {
        let Veto { block_id, auditor_result_hash, .. } = signed.statement;
        if self
            .tree
            .get(block_id)
            .is_some_and(|node| node.result_hash == Some(auditor_result_hash) && !self.may_be_divided(node))
        {
            self.counters.agreeing_veto_count += 1;
        } else if self.vetoes.insert(from, signed).is_some() {
            self.compare_results(block_id);
        }
    }

    /// Applies H1 and H2 to the vetoes and differing votes for `block_id`. Signatures are verified only if the
    /// claims would have an effect, so ignored dissenters cost no verification.
    pub(super) fn compare_results(&mut self, block_id: BlockId) {
        let Some(node) = self.tree.get(block_id) else { return };
        let Some(local_hash) = node.result_hash else { return };
        let (slot, is_rechecked) = (node.slot, node.is_rechecked);
        let is_certified = self.certificates.is_certified(node) || self.tree.is_confirmed(node);
        if !self.has_effective_dissent(node, local_hash) {
            return;
        }
        let dissenters = self.list_verified_dissenters(block_id);
        let stakes = self.protocol.get_stakes(get_window(slot));
        if stakes.exceeds_one_third(self.tally_differing_votes(slot.0, block_id, local_hash).get_stake()) {
            return self.enter_halt(HaltReason::ResultDisputed { block_id, local_hash });
        }
        let has_dissent =
            self.tree.get(block_id).is_some_and(|node| self.has_effective_dissent(node, local_hash));
        // Vetoers halt, so with over 1/3 of the stake they prevent the certificate, and one of them is correct.
        let mut tally = Tally::new(stakes);
        let signers = dissenters.iter().map(|(Dissenter::Differing(id) | Dissenter::Agreeing(id))| *id);
        tally.insert_all(stakes, signers);
        if has_dissent && (is_certified || stakes.exceeds_one_third(tally.get_stake())) && !is_rechecked {
            self.disputes.open.entry(block_id).or_default().dissenters.extend(dissenters);
        }
    }

    fn tally_differing_votes(&self, position: u64, block_id: BlockId, local_hash: Hash) -> Tally {
        let claims = self.votes.iter_claims(position);
        let claims = claims.filter(|(vote, _)| vote.block_id == block_id && vote.result_hash != local_hash);
        let stakes = self.protocol.get_stakes(get_window(Slot(position)));
        let mut tally = Tally::new(stakes);
        tally.insert_all(stakes, claims.flat_map(|(_, signers)| signers.iter()));
        tally
    }

    /// Whether the claims, if genuine, would halt us or open a dispute.
    fn has_effective_dissent(&self, node: &Node, local_hash: Hash) -> bool {
        let voters = self.tally_differing_votes(node.slot.0, node.id, local_hash);
        let can_open = !node.is_rechecked
            && !self.disputes.is_open(node.id)
            && node.height > self.tree.get_base().height;
        self.protocol.get_stakes(get_window(node.slot)).exceeds_one_third(voters.get_stake())
            || (can_open && self.has_counted_dissenter(node))
    }

    /// Unless this holds, a veto that claims our result is no dissent: its signer's auditor agrees with both of our
    /// executors and both of our signature verifiers.
    fn may_be_divided(&self, node: &Node) -> bool {
        node.slot <= self.disputes.divided_slot && !node.is_rechecked
    }

    /// Whether `node` has a dissenter that is not ignored.
    fn has_counted_dissenter(&self, node: &Node) -> bool {
        let differs = |block_id, hash| block_id == node.id && Some(hash) != node.result_hash;
        let votes =
            self.votes.iter_claims(node.slot.0).filter(|(vote, _)| differs(vote.block_id, vote.result_hash));
        let vetoes = self.vetoes.iter_claims(node.slot.0);
        let vetoes = vetoes.filter(|(veto, _)| differs(veto.block_id, veto.auditor_result_hash));
        let claims = votes.map(|(_, signers)| signers).chain(vetoes.map(|(_, signers)| signers));
        let agreeing_claims = self.vetoes.iter_claims(node.slot.0).filter(|(veto, _)| {
            (veto.block_id, Some(veto.auditor_result_hash)) == (node.id, node.result_hash)
                && self.may_be_divided(node)
        });
        let agreeing = agreeing_claims.flat_map(|(_, signers)| signers.iter()).map(Dissenter::Agreeing);
        claims
            .flat_map(Tally::iter)
            .map(Dissenter::Differing)
            .chain(agreeing)
            .any(|dissenter| self.is_counted(dissenter))
    }

    fn is_counted(&self, dissenter: Dissenter) -> bool {
        self.disputes.ignored_until.get(&dissenter).is_none_or(|until| *until <= self.state.get_window())
    }

    /// Drops forged dissent for `block_id`, and returns the real dissenters. One valid signature per dissenter suffices.
    fn list_verified_dissenters(&mut self, block_id: BlockId) -> BTreeSet<Dissenter> {
        let (mut differing, mut agreeing) = (BTreeSet::new(), BTreeSet::new());
        let Some(node @ &Node { slot, result_hash, .. }) = self.tree.get(block_id) else {
            return BTreeSet::new();
        };
        if self.may_be_divided(node) {
            let agrees =
                |veto: &Veto| (veto.block_id, Some(veto.auditor_result_hash)) == (block_id, result_hash);
            self.vetoes.extend_verified_signers(slot.0, agrees, &mut agreeing);
        }
        let differs = |id, hash| id == block_id && Some(hash) != result_hash;
        self.votes.extend_verified_signers(
            slot.0,
            |vote| differs(vote.block_id, vote.result_hash),
            &mut differing,
        );
        self.vetoes.extend_verified_signers(
            slot.0,
            |veto| differs(veto.block_id, veto.auditor_result_hash),
            &mut differing,
        );
        differing
            .into_iter()
            .map(Dissenter::Differing)
            .chain(agreeing.into_iter().map(Dissenter::Agreeing))
            .collect()
    }

    /// Whether an ancestor of `node` at or below `height` awaits its re-run.
    pub(super) fn is_disputed_up_to(&self, node: &Node, height: u64) -> bool {
        let mut disputed = self.disputes.open.keys().filter_map(|id| self.tree.get(*id));
        disputed.any(|disputed| disputed.height <= height && self.tree.descends_from(node, disputed))
    }

    /// Requests the re-run of the lowest disputed block on the executors' chain, and resends our veto. One re-run is
    /// outstanding at a time, because it may refute the dissenter of all the others.
    pub(super) fn advance_disputes(&mut self) -> Option<Duration> {
        self.resume_if_superseded();
        let mut open = std::mem::take(&mut self.disputes.open);
        open.retain(|id, _| self.tree.get(*id).is_some_and(|node| node.is_viable));
        let scheduled =
            open.keys().filter_map(|id| self.tree.get(*id)).filter(|node| self.is_scheduled(node));
        let next =
            scheduled.min_by_key(|node| (!open[&node.id].is_requested, node.height)).map(|node| node.id);
        if let Some(block_id) = next.filter(|id| !open[id].is_requested && self.state.halt.is_none()) {
            open.entry(block_id).or_default().is_requested = true;
            self.counters.recheck_count += 1;
            self.outputs.push(Output::Recheck(block_id));
        }
        self.disputes.open = open;
        let (veto, resend_at) = self.disputes.own_veto.as_mut()?;
        if *resend_at <= self.now {
            *resend_at = self.now + self.protocol.window_timeout;
            self.outputs.broadcast_message(Some(Message::Veto(veto.clone())));
        }
        Some(*resend_at)
    }
}
