//! What operators exchange to restart the ledger after 1/3 of stake has lost its disk (R4).
//!
//! A survivor may be Byzantine, so a [`RestartPlan`] holds only what signatures prove.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::BorshDeserialize;
use mesa_types::block::{FIRST_RULES_VERSION, MAX_SUPPORTED_RULES_VERSION};
use mesa_types::{BlockHeader, BlockId, ChainId, Slot};

use crate::authenticator::{Authenticator, SetAuthenticators};
use crate::message::{DecodeError, Proposal, strip_version};
use crate::protocol::Protocol;
use crate::rules::{BlockFacts, check_switch_proof};
use crate::safety_state::{MAX_RESTART_BLOCKS, RestartBlocks, SafetyState};
use crate::statement::{Ack, BlockCertificate, TimeoutCertificate, encode};
use crate::verification::Verifier;
use crate::window::{get_next_slot, get_window, is_first_slot};

/// The first byte of an encoded [`RestartPoint`]. Version 2 did not prove the active rules version.
const RESTART_POINT_VERSION: u8 = 3;

/// What one survivor contributes. Nothing in it is trusted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RestartPoint {
    /// The survivor's highest block certificate.
    pub certificate: Arc<BlockCertificate>,
    /// Its highest timeout certificate.
    pub timeout_certificate: Option<Arc<TimeoutCertificate>>,
    /// Its last acked block and that block's ancestors in the same window, oldest first. It is empty unless the
    /// block is above `certificate`.
    pub acked_chain: Vec<Proposal>,
    /// The header of the block of `certificate`, if the survivor has it. It proves that its rules version is approved.
    pub certified_header: Option<BlockHeader>,
}

/// Why restart points give no [`RestartPlan`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum RestartError {
    #[error("the log lacks block {block_id}, which this validator acked")]
    MissingBlock { block_id: BlockId },
    #[error("the block certificate for slot {slot} is invalid")]
    InvalidCertificate { slot: Slot },
    #[error("the timeout certificate for window {window} is invalid")]
    InvalidTimeoutCertificate { window: u64 },
    #[error("the acked block at slot {slot} has an invalid signature or breaks rule B1")]
    InvalidBlock { slot: Slot },
    #[error("the restart points name {actual} acked blocks, expected at most {MAX_RESTART_BLOCKS}")]
    TooManyBlocks { actual: usize },
    #[error("an acked block has rules version {actual}, expected at most the certified {expected}")]
    UnprovenRulesVersion { actual: u8, expected: u8 },
    #[error("a validator set has an invalid key")]
    InvalidSet,
}

impl RestartPoint {
    /// Extracts the point of `state`. `stored` holds the log's proposals above [`SafetyState::get_root_height`].
    pub fn new(state: &SafetyState, stored: &[Proposal]) -> Result<Self, RestartError> {
        // An earlier restart has replaced `last_acked`, and its candidate blocks may still lack a certificate.
        let last_acked = Some(state.last_acked).filter(|ack| ack.block_id != BlockId::ZERO);
        let acked = last_acked.or(state.restart_blocks.0.last().copied());
        let acked = acked.filter(|ack| ack.slot > state.highest_certificate.get_slot());
        let (mut acked_chain, mut next_id) = (Vec::new(), acked.map(|ack| ack.block_id));
        while let Some(block_id) = next_id {
            let proposal = stored.iter().find(|proposal| proposal.block.get_id() == block_id);
            let proposal = proposal.ok_or(RestartError::MissingBlock { block_id })?;
            let header = proposal.block.get_header();
            let needs_parent =
                !is_first_slot(header.slot) && header.parent_id != state.highest_certificate.get_block_id();
            next_id = needs_parent.then_some(header.parent_id);
            acked_chain.insert(0, proposal.clone());
        }
        let certified_id = state.highest_certificate.get_block_id();
        let certified = stored.iter().find(|proposal| proposal.block.get_id() == certified_id);
        Ok(Self {
            certificate: state.highest_certificate.clone(),
            timeout_certificate: state.highest_timeout_certificate.clone(),
            acked_chain,
            certified_header: certified.map(|proposal| *proposal.block.get_header()),
        })
    }

    /// Encodes the point for transfer between operators.
    pub fn encode(&self) -> Vec<u8> {
        let chain: Vec<Vec<u8>> = self.acked_chain.iter().map(|proposal| proposal.encode().into()).collect();
        encode(&(
            RESTART_POINT_VERSION,
            &self.certificate,
            &self.timeout_certificate,
            chain,
            &self.certified_header,
        ))
    }

    /// Decodes the output of [`RestartPoint::encode`].
    pub fn decode(chain_id: &ChainId, bytes: &[u8]) -> Result<Self, DecodeError> {
        let (certificate, timeout_certificate, chain, certified_header): (_, _, Vec<Vec<u8>>, _) =
            BorshDeserialize::try_from_slice(strip_version(bytes, RESTART_POINT_VERSION)?)?;
        let acked_chain = chain.into_iter().map(|bytes| Proposal::decode(chain_id, bytes.into()));
        let acked_chain = acked_chain.collect::<Result<_, _>>()?;
        Ok(Self { certificate, timeout_certificate, acked_chain, certified_header })
    }

    fn find_certified_version(&self, chain_id: &ChainId) -> Option<u8> {
        let header = self.certified_header?;
        (header.compute_id(chain_id) == self.certificate.get_block_id()).then_some(header.rules_version)
    }

    fn verify_signatures(&self, verifier: Verifier) -> Result<(), RestartError> {
        let attached = self.timeout_certificate.iter().map(|proof| &proof.certificate);
        if let Some(invalid) =
            attached.chain([&*self.certificate]).find(|certificate| !verifier.verify_certificate(certificate))
        {
            return Err(RestartError::InvalidCertificate { slot: invalid.get_slot() });
        }
        if let Some(proof) = self.timeout_certificate.as_ref().filter(|proof| {
            proof.get_high_slot() > proof.certificate.get_slot() || !verifier.verify_timeout_groups(proof)
        }) {
            return Err(RestartError::InvalidTimeoutCertificate { window: proof.window });
        }
        let mut parent: Option<&Proposal> = None;
        for proposal in &self.acked_chain {
            let header = proposal.block.get_header();
            let follows_parent = parent.is_none_or(|parent| {
                header.parent_id == parent.block.get_id()
                    && header.slot == get_next_slot(parent.block.get_header().slot)
                    && !is_first_slot(header.slot)
            });
            if !follows_parent || header.height > header.slot.0 || !verifier.verify_proposal(proposal) {
                return Err(RestartError::InvalidBlock { slot: header.slot });
            }
            parent = Some(proposal);
        }
        Ok(())
    }
}

/// The verified sum of the survivors' points. Every validator derives the same one from the same points.
#[derive(Clone, Debug)]
pub struct RestartPlan {
    certificate: Arc<BlockCertificate>,
    timeout_certificate: Option<Arc<TimeoutCertificate>>,
    /// The acked blocks that may be confirmed although no certificate of them survives, lowest first.
    candidates: Vec<Ack>,
    proposals: Vec<Proposal>,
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
        for (index, point) in points.iter().enumerate() {
            point.verify_signatures(verifier).map_err(|error| (index, error))?;
        }
        let timeout_certificates = || points.iter().filter_map(|point| point.timeout_certificate.as_ref());
        let certificates = points.iter().map(|point| &*point.certificate);
        let certificates = certificates.chain(timeout_certificates().map(|proof| &proof.certificate));
        let genesis = BlockCertificate::Genesis(BlockId(protocol.chain_id.0));
        let certificate = certificates.max_by_key(|certificate| certificate.get_slot()).unwrap_or(&genesis);
        let certified_versions =
            points.iter().filter_map(|point| point.find_certified_version(&protocol.chain_id));
        let certified_version = match certificate {
            // A chain's first block needs no approval.
            BlockCertificate::Genesis(_) => MAX_SUPPORTED_RULES_VERSION,
            _ => certified_versions.max().unwrap_or(FIRST_RULES_VERSION),
        };
        let max_version =
            approved_version.unwrap_or(u8::MAX).max(certified_version).min(MAX_SUPPORTED_RULES_VERSION);
        let get_version = |proposal: &&Proposal| proposal.block.get_header().rules_version;
        let (mut candidates, mut proposals) = (BTreeSet::new(), Vec::new());
        for (index, point) in points.iter().enumerate() {
            let is_uncertified =
                |proposal: &&Proposal| proposal.block.get_header().slot > certificate.get_slot();
            let is_permitted = |proposal: &&Proposal| get_version(proposal) <= max_version;
            let uncertified: Vec<_> =
                point.acked_chain.iter().filter(is_uncertified).take_while(is_permitted).collect();
            let (Some(first), Some(last)) = (uncertified.first(), uncertified.last()) else { continue };
            if !extends_confirmed_blocks(verifier, first, certificate, point) {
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
                if !proposals.contains(proposal) {
                    proposals.push(proposal.clone());
                }
            }
        }
        Ok(Self {
            certificate: Arc::new(certificate.clone()),
            timeout_certificate: timeout_certificates().max_by_key(|proof| proof.window).cloned(),
            candidates: candidates.into_iter().collect(),
            proposals,
        })
    }

    /// Returns the slot of the highest surviving block certificate.
    pub fn get_certified_slot(&self) -> Slot {
        self.certificate.get_slot()
    }

    /// Returns the proposals to append to every validator's log before its new state, so that no survivor can
    /// withhold one.
    pub fn get_proposals(&self) -> &[Proposal] {
        &self.proposals
    }

    /// Builds the state with which a stopped validator rejoins. `existing` is its own state, if that survived.
    pub fn build_state(&self, chain_id: &ChainId, existing: Option<SafetyState>) -> SafetyState {
        let mut state = existing.unwrap_or_else(|| SafetyState::for_genesis(chain_id));
        if self.certificate.get_slot() > state.highest_certificate.get_slot() {
            state.highest_certificate = self.certificate.clone();
        }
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
    let mut certificates = [highest, &point.certificate].into_iter().chain(proofs.certificate.as_deref());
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
