//! Merges the survivors' points, and decides whether and how a disk resumes from them.

use std::collections::BTreeSet;
use std::sync::Arc;

use mesa_types::block::{FIRST_RULES_VERSION, MAX_SUPPORTED_RULES_VERSION};
use mesa_types::{BlockHeader, BlockId, ChainId, Hash, SetProof, Slot, ValidatorId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{RestartError, RestartPoint, get_certified_block};
use crate::authenticator::{Authenticator, SetAuthenticators};
use crate::message::Proposal;
use crate::protocol::{Protocol, TOWER_DEPTH};
use crate::rules::{BlockFacts, check_switch_proof};
use crate::safety_state::{MAX_RESTART_BLOCKS, RestartBlocks, SafetyState};
use crate::statement::{Ack, BlockCertificate, TimeoutCertificate, encode};
use crate::verification::Verifier;
use crate::window::{get_next_slot, get_window, is_first_slot};

/// The verified sum of the survivors' points. Every validator derives the same one from the same points.
#[derive(Clone, Debug)]
pub struct RestartPlan {
    chain_id: ChainId,
    /// The highest certificate of a block that a survivor holds.
    certificate: Arc<BlockCertificate>,
    /// The heights, slots and ids of that block and of its known ancestors, newest first.
    ancestors: Vec<(u64, Ack)>,
    /// The blocks of the higher certificates.
    abandoned: BTreeSet<Ack>,
    timeout_certificate: Option<Arc<TimeoutCertificate>>,
    /// The acked blocks that may be confirmed although no certificate of them survives, lowest first.
    candidates: Vec<Ack>,
    proposals: Vec<Proposal>,
}

/// The blocks that the survivors together claim to hold with all their ancestors.
struct HeldBlocks {
    ids: FxHashSet<BlockId>,
    headers: FxHashMap<BlockId, BlockHeader>,
}

impl HeldBlocks {
    fn new(chain_id: ChainId, points: &[RestartPoint]) -> Self {
        let headers = points.iter().flat_map(|point| point.iter_proven_headers(chain_id));
        let mut headers = FxHashMap::from_iter(headers.map(|(id, header)| (id, *header)));
        let mut ids = FxHashSet::from_iter(headers.keys().copied().chain([BlockId(chain_id.0)]));
        for point in points {
            let first = point.acked_chain.first().filter(|_| point.is_acked_chain_linked);
            ids.extend(first.map(|proposal| proposal.block.get_header().parent_id));
        }
        let acked =
            points.iter().flat_map(|point| &point.acked_chain).map(|proposal| proposal.block.get_header());
        let mut descendants =
            Vec::from_iter(acked.chain(points.iter().flat_map(|point| &point.detached_headers)));
        descendants.sort_by_key(|header| header.slot);
        for header in descendants {
            if ids.contains(&header.parent_id) {
                let block_id = header.compute_id(&chain_id);
                ids.insert(block_id);
                headers.insert(block_id, *header);
            }
        }
        Self { ids, headers }
    }

    /// Iterates over `block_id` and its ancestors, for as long as their headers are known.
    fn iter_ancestors(&self, block_id: BlockId) -> impl Iterator<Item = (&BlockId, &BlockHeader)> {
        let first = self.headers.get_key_value(&block_id);
        std::iter::successors(first, |(_, header)| self.headers.get_key_value(&header.parent_id))
    }
}

impl RestartPlan {
    /// Verifies and merges the points of all survivors. An error comes with the index of the point that caused it.
    ///
    /// Only the operators know whether an uncertified raise of the rules version was approved (U1), so that is an error
    /// without `approved_version`. Blocks above it are omitted.
    pub fn new(
        protocol: &Protocol,
        authenticator: &dyn Authenticator,
        points: &[RestartPoint],
        approved_version: Option<u8>,
    ) -> Result<Self, (usize, RestartError)> {
        let authenticators =
            &SetAuthenticators::new(protocol, authenticator).ok_or((0, RestartError::InvalidSet))?;
        let verifier = Verifier { protocol, authenticators, meter: &Default::default() };
        let (points, mut unverifiable) = (&mut points.to_vec(), Vec::new());
        for (index, point) in points.iter_mut().enumerate() {
            unverifiable.extend(point.remove_unverifiable_certificates(verifier));
            point.verify_signatures(verifier).map_err(|error| (index, error))?;
        }
        let held = HeldBlocks::new(protocol.chain_id, points);
        let mut plan = Self::from_certificates(protocol.chain_id, points, &held);
        let slot = plan.get_certified_slot();
        plan.abandoned.extend(unverifiable.into_iter().filter(|block| block.slot > slot));
        for (index, point) in points.iter().enumerate() {
            plan.check_point(point).map_err(|error| (index, error))?;
        }
        plan.select_candidates(verifier, points, &held, approved_version)?;
        Ok(plan)
    }

    /// Returns the highest slot of a block that `points` together hold with all its ancestors, certified or not.
    pub fn find_held_slot(chain_id: ChainId, points: &[RestartPoint]) -> Slot {
        let headers = HeldBlocks::new(chain_id, points).headers;
        headers.values().map(|header| header.slot).max().unwrap_or(Slot::GENESIS)
    }

    /// Builds a plan without candidates.
    fn from_certificates(chain_id: ChainId, points: &[RestartPoint], held: &HeldBlocks) -> Self {
        let certificates = || points.iter().flat_map(RestartPoint::iter_certificates);
        let certificate = (certificates()
            .filter(|certificate| held.ids.contains(&certificate.get_block_id())))
        .max_by_key(|certificate| get_certified_block(certificate))
        .cloned()
        .unwrap_or(BlockCertificate::Genesis(BlockId(chain_id.0)));
        let slot = certificate.get_slot();
        // No block could satisfy A3 after a timeout certificate that reports an abandoned slot.
        let timeout_certificate = (points.iter().filter_map(|point| point.timeout_certificate.as_deref()))
            .filter(|proof| proof.get_high_slot() <= slot)
            .max_by_key(|proof| proof.window)
            .map(|proof| Arc::new(TimeoutCertificate { certificate: certificate.clone(), ..proof.clone() }));
        let ancestors = held.iter_ancestors(certificate.get_block_id());
        Self {
            chain_id,
            ancestors: ancestors
                .map(|(id, header)| (header.height, Ack { slot: header.slot, block_id: *id }))
                .collect(),
            abandoned: certificates().map(get_certified_block).filter(|block| block.slot > slot).collect(),
            certificate: Arc::new(certificate),
            timeout_certificate,
            candidates: Vec::new(),
            proposals: Vec::new(),
        }
    }

    fn select_candidates(
        &mut self,
        verifier: Verifier,
        points: &[RestartPoint],
        held: &HeldBlocks,
        approved_version: Option<u8>,
    ) -> Result<(), (usize, RestartError)> {
        let certificate = &*self.certificate;
        let certificates = points.iter().flat_map(RestartPoint::iter_certificates);
        let certified_headers =
            certificates.filter_map(|certificate| held.headers.get(&certificate.get_block_id()));
        let certified_version = match certificate {
            // A chain's first block needs no approval.
            BlockCertificate::Genesis(_) => verifier.protocol.initial_rules_version,
            _ => certified_headers.map(|header| header.rules_version).max().unwrap_or(FIRST_RULES_VERSION),
        };
        let max_version =
            approved_version.unwrap_or(u8::MAX).max(certified_version).min(MAX_SUPPORTED_RULES_VERSION);
        let get_version = |proposal: &&Proposal| proposal.block.get_header().rules_version;
        let mut candidates = BTreeSet::new();
        for (index, point) in points.iter().enumerate() {
            let is_uncertified =
                |proposal: &&Proposal| proposal.block.get_header().slot > certificate.get_slot();
            let is_permitted = |proposal: &&Proposal| get_version(proposal) <= max_version;
            let uncertified: Vec<_> =
                point.acked_chain.iter().filter(is_uncertified).take_while(is_permitted).collect();
            let (Some(first), Some(last)) = (uncertified.first(), uncertified.last()) else { continue };
            if !held.ids.contains(&first.block.get_id())
                || !extends_confirmed_blocks(verifier, first, certificate, point)
            {
                continue;
            }
            let raised_version =
                uncertified.iter().map(get_version).max().filter(|version| *version > certified_version);
            if let (Some(actual), None) = (raised_version, approved_version) {
                return Err((
                    index,
                    RestartError::UnprovenRulesVersion { actual, expected: certified_version },
                ));
            }
            candidates.insert(Ack { slot: last.block.get_header().slot, block_id: last.block.get_id() });
            if candidates.len() > MAX_RESTART_BLOCKS {
                return Err((index, RestartError::TooManyBlocks { actual: candidates.len() }));
            }
            for proposal in uncertified {
                // A certificate in a log would keep that disk from a later plan that abandons it.
                let proposal = Proposal { proofs: Arc::default(), ..proposal.clone() };
                if !self.proposals.contains(&proposal) {
                    self.proposals.push(proposal);
                }
            }
        }
        self.candidates = candidates.into_iter().collect();
        Ok(())
    }

    /// Returns the slot of the highest certified block that a survivor holds.
    pub fn get_certified_slot(&self) -> Slot {
        self.certificate.get_slot()
    }

    /// Returns the highest certified slot whose block no survivor holds, if the plan gives it up.
    pub fn get_abandoned_slot(&self) -> Option<Slot> {
        self.abandoned.last().map(|block| block.slot)
    }

    /// Whether `block_id` is the certified block or one of its known ancestors.
    pub fn has_block(&self, block_id: BlockId) -> bool {
        self.ancestors.iter().any(|(_, ancestor)| ancestor.block_id == block_id)
    }

    /// Returns the height of the certified block.
    pub fn get_certified_height(&self) -> u64 {
        self.ancestors.first().map_or(0, |(height, _)| *height)
    }

    /// Returns the id at `height` among the certified block and its known ancestors.
    pub fn find_block_id(&self, height: u64) -> Option<BlockId> {
        let index = usize::try_from(self.get_certified_height().checked_sub(height)?).ok()?;
        self.ancestors.get(index).map(|(_, ancestor)| ancestor.block_id)
    }

    /// Whether only an abandoned block has scheduled the set of `proof`. A block below the known ancestors counts as kept.
    pub fn is_set_abandoned(&self, proof: &SetProof) -> bool {
        let vote = &proof.confirmation.vote;
        let lower_count = self.ancestors.iter().filter(|(_, ancestor)| ancestor.slot < vote.slot).count();
        let is_covered = lower_count > proof.results.len() + 2 * TOWER_DEPTH as usize
            || self.ancestors.last().is_some_and(|(height, _)| *height == 1);
        let is_vote_abandoned =
            vote.slot > self.get_certified_slot() || (is_covered && !self.has_block(vote.block_id));
        is_vote_abandoned && !proof.results.first().is_some_and(|result| self.has_block(result.block_id))
    }

    /// Returns the proposals to append to every validator's log before its new state, so that no survivor can
    /// withhold one.
    pub fn get_proposals(&self) -> &[Proposal] {
        &self.proposals
    }

    /// Hashes what all validators must agree on for the ledger to resume.
    pub fn compute_digest(&self) -> Hash {
        let window = self.timeout_certificate.as_ref().map(|proof| proof.window);
        Hash::digest(&[&encode(&(get_certified_block(&self.certificate), window, &self.candidates))])
    }

    /// Fails if the disk of `point` holds a chain that the plan does not continue.
    fn check_point(&self, point: &RestartPoint) -> Result<(), RestartError> {
        let slot = self.get_certified_slot();
        if point.min_slot > slot {
            return Err(RestartError::AheadOfPlan { actual: point.min_slot, expected: slot });
        }
        let Some((height, block_id)) = point.find_confirmed_block(self.chain_id) else { return Ok(()) };
        match self.ancestors.iter().find(|(ancestor_height, _)| *ancestor_height <= height) {
            Some((_, ancestor)) if ancestor.block_id != block_id => {
                Err(RestartError::ConflictingChain { height, slot })
            }
            _ => Ok(()),
        }
    }

    /// Fails unless the disk of `validator`, which has `point` and `state`, can resume from the plan.
    pub fn check_disk(
        &self,
        validator: ValidatorId,
        point: &RestartPoint,
        state: Option<&SafetyState>,
    ) -> Result<(), RestartError> {
        self.check_point(point)?;
        let Some(state) = state.filter(|state| !state.is_recovering) else { return Ok(()) };
        let (own, slot) = (get_certified_block(&state.highest_certificate), self.get_certified_slot());
        if own.slot > slot && !self.abandoned.contains(&own) {
            return Err(RestartError::AheadOfPlan { actual: own.slot, expected: slot });
        }
        // If an earlier restart replaced the state, such a signature is of a chain that it abandoned.
        let (quorum, signed_slot) = match &*self.certificate {
            BlockCertificate::Genesis(_) => return Ok(()),
            BlockCertificate::Acks(_, quorum) => (quorum, state.last_acked.slot),
            BlockCertificate::Votes(confirmation) => {
                (&confirmation.signature, state.last_acked.slot.max(own.slot))
            }
        };
        let has_resumed = state.fence > 0 && !state.is_restart_pending();
        if has_resumed && slot > signed_slot && quorum.signers.iter().any(|signer| signer == validator) {
            return Err(RestartError::UnrecordedSignature { slot });
        }
        Ok(())
    }

    /// Builds the state with which a stopped validator rejoins. `existing` is its own state, if that survived.
    pub fn build_state(&self, existing: Option<SafetyState>) -> SafetyState {
        let initial = SafetyState::for_genesis(&self.chain_id);
        let mut state = match existing {
            Some(state) if state.get_certified_slot() <= self.get_certified_slot() => state,
            // Without the abandoned certificate, each window up to its fence would have to time out.
            Some(SafetyState { tower, halt, halt_confirmed_height, halt_finalized_height, .. }) => {
                SafetyState { tower, halt, halt_confirmed_height, halt_finalized_height, ..initial }
            }
            None => initial,
        };
        state.highest_certificate = self.certificate.clone();
        let timeout_certificates =
            [state.highest_timeout_certificate.take(), self.timeout_certificate.clone()];
        state.highest_timeout_certificate =
            timeout_certificates.into_iter().flatten().max_by_key(|proof| proof.window);
        state.restart_blocks = RestartBlocks(self.candidates.clone());
        state.is_recovering = false;
        // A validator signs at most one window above its entry proof. A candidate's own proof may be the highest.
        let candidate_window = self.candidates.last().map_or(0, |ack| get_window(ack.slot));
        state.raise_fence(state.get_window().max(candidate_window) + 1);
        state
    }
}

/// Whether the lowest uncertified block of `point` provably extends every confirmed block below it: its parent is
/// the `highest` certified block of its window, or it satisfies A3.
fn extends_confirmed_blocks(
    verifier: Verifier,
    proposal: &Proposal,
    highest: &BlockCertificate,
    point: &RestartPoint,
) -> bool {
    let (header, proofs) = (proposal.block.get_header(), &proposal.proofs);
    if header.parent_id == highest.get_block_id() && header.slot == get_next_slot(highest.get_slot()) {
        return true;
    }
    let mut certificates = point.iter_certificates().chain([highest]).chain(proofs.certificate.as_deref());
    let Some(parent) = certificates.find(|certificate| {
        certificate.get_block_id() == header.parent_id && verifier.verify_certificate(certificate)
    }) else {
        return false;
    };
    let is_valid = |proof: &&Arc<TimeoutCertificate>| {
        proof.window.checked_add(1) == Some(get_window(header.slot)) && verifier.verify_timeout_groups(proof)
    };
    let timeout_certificates =
        point.timeout_certificate.iter().chain(&proofs.timeout_certificate).filter(is_valid);
    let block = BlockFacts {
        slot: header.slot,
        parent_id: header.parent_id,
        parent_slot: parent.get_slot(),
        is_parent_certified: true,
        switch_slot: timeout_certificates.map(|proof| proof.get_high_slot()).min(),
    };
    is_first_slot(header.slot) && check_switch_proof(&block).is_empty()
}
