//! What operators exchange to restart the ledger after 1/3 of stake has lost its disk (R4).
//!
//! A restart is a rollback to the highest certified block that a survivor holds. A [`StoredChain`] reads what one
//! disk holds, a [`RestartPoint`] states it, and a [`RestartPlan`] merges the points. A survivor may be Byzantine, so
//! a plan holds only what signatures prove.

mod plan;
mod stored_chain;

use std::sync::Arc;

use borsh::BorshDeserialize;
use mesa_types::{BlockHeader, BlockId, ChainId, Slot};

pub use self::plan::RestartPlan;
pub use self::stored_chain::{MAX_DETACHED_BLOCKS, StoredChain};
use crate::message::{DecodeError, Proposal, strip_version};
use crate::safety_state::{MAX_RESTART_BLOCKS, SafetyState};
use crate::statement::{Ack, BlockCertificate, TimeoutCertificate, encode};
use crate::verification::Verifier;
use crate::window::get_next_slot;

/// The first byte of an encoded [`RestartPoint`]. Earlier ones did not name every block that its survivor holds.
const RESTART_POINT_VERSION: u8 = 5;

/// What one survivor contributes. Nothing in it is trusted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RestartPoint {
    /// The highest certificate of a block that the survivor can replay from its snapshot.
    pub certificate: Arc<BlockCertificate>,
    /// The headers of that block and of its recent ancestors, newest first. The first proves that its rules version
    /// is approved.
    pub headers: Vec<BlockHeader>,
    /// Higher certificates, whose blocks it cannot replay.
    pub higher_certificates: Vec<Arc<BlockCertificate>>,
    /// If its log has a hole: the headers of all its blocks above `certificate`, oldest first.
    pub detached_headers: Vec<BlockHeader>,
    /// Its highest timeout certificate.
    pub timeout_certificate: Option<Arc<TimeoutCertificate>>,
    /// Its blocks in consecutive slots above its highest certified one, oldest first. They include its last acked one.
    pub acked_chain: Vec<Proposal>,
    /// Whether it can replay `acked_chain`, which an earlier restart may have put into its log.
    pub is_acked_chain_linked: bool,
    /// The highest slot of its snapshots and of the certificates in its log. Every start reads those, so its disk
    /// cannot resume from a lower slot.
    pub min_slot: Slot,
}

/// Why restart points give no [`RestartPlan`], or why a disk cannot take part in one.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum RestartError {
    #[error("the log lacks block {block_id}, which this validator stored")]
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
    #[error("the disk has a certificate or a snapshot for slot {actual}, expected at most {expected}")]
    AheadOfPlan { actual: Slot, expected: Slot },
    #[error(
        "the disk has confirmed a block at height {height} that the chain of slot {slot} does not contain"
    )]
    ConflictingChain { height: u64, slot: Slot },
    #[error("the certificate for slot {slot} has a signature of this validator that its signer state lacks")]
    UnrecordedSignature { slot: Slot },
}

fn get_certified_block(certificate: &BlockCertificate) -> Ack {
    Ack { slot: certificate.get_slot(), block_id: certificate.get_block_id() }
}

impl RestartPoint {
    /// Encodes the point for transfer between operators.
    pub fn encode(&self) -> Vec<u8> {
        let chain: Vec<Vec<u8>> = self.acked_chain.iter().map(|proposal| proposal.encode().into()).collect();
        encode(&(
            RESTART_POINT_VERSION,
            (&self.certificate, &self.headers, &self.higher_certificates, &self.timeout_certificate),
            (chain, self.is_acked_chain_linked, self.min_slot, &self.detached_headers),
        ))
    }

    /// Decodes the output of [`RestartPoint::encode`].
    pub fn decode(chain_id: &ChainId, bytes: &[u8]) -> Result<Self, DecodeError> {
        let (
            (certificate, headers, higher_certificates, timeout_certificate),
            (chain, is_acked_chain_linked, min_slot, detached_headers),
        ): (_, (Vec<Vec<u8>>, _, _, _)) =
            BorshDeserialize::try_from_slice(strip_version(bytes, RESTART_POINT_VERSION)?)?;
        let acked_chain = chain.into_iter().map(|bytes| Proposal::decode(chain_id, bytes.into()));
        Ok(Self {
            certificate,
            headers,
            higher_certificates,
            detached_headers,
            timeout_certificate,
            acked_chain: acked_chain.collect::<Result<_, _>>()?,
            is_acked_chain_linked,
            min_slot,
        })
    }

    /// Adds the certificate of an unusable signer `state`, so that no plan gives up its block silently.
    pub fn add_state_certificate(&mut self, state: &SafetyState) {
        if self.iter_certificates().all(|other| other.get_slot() < state.get_certified_slot()) {
            self.higher_certificates.push(state.highest_certificate.clone());
        }
    }

    /// Iterates over every block certificate, whether or not the survivor holds its block.
    pub fn iter_certificates(&self) -> impl Iterator<Item = &BlockCertificate> {
        let attached = self.timeout_certificate.iter().map(|proof| &proof.certificate);
        attached.chain(self.higher_certificates.iter().chain([&self.certificate]).map(Arc::as_ref))
    }

    /// Returns the highest height of `detached_headers` up to `slot`, or 0.
    pub fn find_detached_height(&self, slot: Slot) -> u64 {
        let headers = self.detached_headers.iter().filter(|header| header.slot <= slot);
        headers.map(|header| header.height).max().unwrap_or(0)
    }

    /// Iterates over `headers`, with their ids, for as long as `certificate` proves them.
    fn iter_proven_headers(&self, chain_id: ChainId) -> impl Iterator<Item = (BlockId, &BlockHeader)> {
        self.headers.iter().scan(self.certificate.get_block_id(), move |expected, header| {
            let block_id = std::mem::replace(expected, header.parent_id);
            (header.compute_id(&chain_id) == block_id).then_some((block_id, header))
        })
    }

    /// Returns the height and the id of the highest block that `certificate` proves to be confirmed (B2).
    fn find_confirmed_block(&self, chain_id: ChainId) -> Option<(u64, BlockId)> {
        let confirmed_id = match &*self.certificate {
            BlockCertificate::Acks(..) => self.headers.first()?.confirmed_id,
            certificate => certificate.get_block_id(),
        };
        let mut headers = self.iter_proven_headers(chain_id);
        headers.find(|(id, _)| *id == confirmed_id).map(|(id, header)| (header.height, id))
    }

    /// Removes the unverifiable certificates above `certificate`, and returns their blocks. A validator keeps the
    /// certificates of an abandoned validator set after it has deleted the set's proof.
    fn remove_unverifiable_certificates(&mut self, verifier: Verifier) -> Vec<Ack> {
        let slot = self.certificate.get_slot();
        let is_unverifiable = |certificate: &&BlockCertificate| {
            certificate.get_slot() > slot && !verifier.verify_certificate(certificate)
        };
        let removed = Vec::from_iter(self.iter_certificates().filter(is_unverifiable).cloned());
        if !removed.is_empty() {
            self.higher_certificates.retain(|certificate| !removed.contains(certificate));
            self.timeout_certificate.take_if(|proof| {
                removed.contains(&proof.certificate) || !verifier.verify_timeout_groups(proof)
            });
        }
        removed.iter().map(get_certified_block).collect()
    }

    fn verify_signatures(&self, verifier: Verifier) -> Result<(), RestartError> {
        if let Some(invalid) =
            self.iter_certificates().find(|certificate| !verifier.verify_certificate(certificate))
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
            // Consecutive slots skip no block of an honest leader, so a window's first block needs no proof here.
            let follows_parent = parent.is_none_or(|parent| {
                header.parent_id == parent.block.get_id()
                    && header.slot == get_next_slot(parent.block.get_header().slot)
            });
            if !follows_parent || header.height > header.slot.0 || !verifier.verify_proposal(proposal) {
                return Err(RestartError::InvalidBlock { slot: header.slot });
            }
            parent = Some(proposal);
        }
        Ok(())
    }
}
