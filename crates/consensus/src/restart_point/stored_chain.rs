//! Finds out what a start would replay from one disk, without executing it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use mesa_types::{BlockHeader, BlockId, ChainId, Confirmation, Slot};
use rustc_hash::FxHashMap;

use super::{RestartError, RestartPoint};
use crate::authenticator::{Authenticator, SetAuthenticators};
use crate::message::Proposal;
use crate::protocol::{Protocol, TOWER_DEPTH};
use crate::safety_state::SafetyState;
use crate::state_machine::MAX_UNLINKED_STORED_BLOCKS;
use crate::statement::{Ack, BlockCertificate};
use crate::verification::Verifier;
use crate::window::get_next_slot;

/// The limit on [`RestartPoint::headers`], by which a plan finds conflicting chains: about 2 MB.
const MAX_HEADER_COUNT: usize = 16_384;
/// The limit on the blocks above a hole that a start keeps track of (about 100 MB), and so on [`RestartPoint::detached_headers`].
pub const MAX_DETACHED_BLOCKS: usize = 1 << 20;

/// The snapshots and the log of a stopped validator.
pub struct StoredChain {
    chain_id: ChainId,
    /// The block of the snapshot that a start loads.
    base: Ack,
    /// The base, its stored ancestors, and the logged blocks that descend from it.
    headers: FxHashMap<BlockId, BlockHeader>,
    /// The last of those that descend from the base, or the base.
    tip: Ack,
    /// The logged blocks whose parent may still follow.
    unlinked: Vec<(BlockId, BlockHeader)>,
    /// The logged blocks that preceded their parent, or lack it.
    detached: FxHashMap<BlockId, BlockHeader>,
    /// The log's certificates, and whether the validator has verified each. It stores a proposal's proofs unverified.
    certificates: Vec<(Arc<BlockCertificate>, bool)>,
    /// The slot of the highest snapshot, and the confirmation that finalizes it.
    snapshot: Option<(Slot, Arc<BlockCertificate>)>,
}

impl StoredChain {
    /// Starts at the block of `base_headers`, which are as in [`Restore::headers`](crate::Restore::headers).
    pub fn new(chain_id: ChainId, base_headers: &[BlockHeader]) -> Self {
        let base = match base_headers.first() {
            Some(header) => Ack { slot: header.slot, block_id: header.compute_id(&chain_id) },
            None => Ack { slot: Slot::GENESIS, block_id: BlockId(chain_id.0) },
        };
        let headers = base_headers.iter().map(|header| (header.compute_id(&chain_id), *header)).collect();
        let (unlinked, detached, certificates, snapshot) = Default::default();
        Self { chain_id, base, headers, tip: base, unlinked, detached, certificates, snapshot }
    }

    /// Records the highest snapshot, whose block is at `slot`. It is above the base if it is damaged.
    pub fn set_highest_snapshot(&mut self, slot: Slot, finality: Confirmation) {
        self.snapshot = Some((slot, Arc::new(BlockCertificate::Votes(finality))));
    }

    /// Adds the log's next record, a confirmation.
    pub fn add_confirmation(&mut self, confirmation: Confirmation) {
        self.certificates.push((Arc::new(BlockCertificate::Votes(confirmation)), true));
    }

    /// Adds the log's next record, a proposal.
    pub fn add_proposal(&mut self, Proposal { block, proofs, .. }: &Proposal) {
        let confirmation = proofs.confirmation.clone().map(BlockCertificate::Votes);
        let attached = proofs.timeout_certificate.as_ref().map(|proof| proof.certificate.clone());
        let certificates =
            confirmation.into_iter().chain(attached).map(Arc::new).chain(proofs.certificate.clone());
        self.certificates.extend(certificates.map(|certificate| (certificate, false)));
        if !self.is_linked(block.get_header().parent_id) {
            self.detached.insert(block.get_id(), *block.get_header());
        }
        if self.unlinked.len() < MAX_UNLINKED_STORED_BLOCKS || self.is_linked(block.get_header().parent_id) {
            self.unlinked.push((block.get_id(), *block.get_header()));
        }
        while let Some(index) = self.unlinked.iter().position(|(_, header)| self.is_linked(header.parent_id))
        {
            let (block_id, header) = self.unlinked.remove(index);
            self.headers.insert(block_id, header);
            self.tip = self.tip.max(Ack { slot: header.slot, block_id });
            // A replay would have finalized another block at that height.
            self.unlinked.retain(|(_, other)| other.height + 2 * TOWER_DEPTH > header.height);
        }
    }

    /// Whether the disk has a snapshot or a logged block that descends from genesis.
    pub fn has_blocks(&self) -> bool {
        self.tip.slot > Slot::GENESIS
    }

    /// Returns the heights of the base and of the last logged block that descends from it.
    pub fn get_replayed_heights(&self) -> RangeInclusive<u64> {
        let get_height = |block: Ack| self.headers.get(&block.block_id).map_or(0, |header| header.height);
        get_height(self.base)..=get_height(self.tip)
    }

    /// Whether `block_id` is the base or descends from it.
    fn is_linked(&self, block_id: BlockId) -> bool {
        block_id == self.base.block_id
            || self.headers.get(&block_id).is_some_and(|header| header.slot > self.base.slot)
    }

    /// Builds the disk's point. `state` is its signer state, if that is readable, and `read_proposal` reads its log.
    pub fn build_point(
        &self,
        protocol: &Protocol,
        authenticator: &dyn Authenticator,
        state: Option<&SafetyState>,
        read_proposal: impl Fn(BlockId) -> Option<Proposal>,
    ) -> Result<RestartPoint, RestartError> {
        let authenticators =
            &SetAuthenticators::new(protocol, authenticator).ok_or(RestartError::InvalidSet)?;
        let verifier = Verifier { protocol, authenticators, meter: &Default::default() };
        let mut sorted = Vec::from_iter(&self.certificates);
        sorted.sort_by_key(|(certificate, _)| certificate.get_slot());
        let find_logged = |must_be_linked: bool| {
            let mut certificates = sorted.iter().rev();
            let highest = certificates.find(|(certificate, is_verified)| {
                (!must_be_linked || self.is_linked(certificate.get_block_id()))
                    && (*is_verified || verifier.verify_certificate(certificate))
            });
            highest.map(|(certificate, _)| certificate.clone())
        };
        let (logged, (snapshot_slot, finality)) = (find_logged(false), self.snapshot.clone().unzip());
        let min_slot = logged.as_ref().map(|certificate| certificate.get_slot()).max(snapshot_slot);
        let detached_id =
            logged.as_ref().map(|logged| logged.get_block_id()).filter(|block_id| !self.is_linked(*block_id));
        let certificates =
            [logged, find_logged(true), finality, state.map(|state| state.highest_certificate.clone())];
        let mut certificates = Vec::from_iter(certificates.into_iter().flatten());
        let certificate =
            (certificates.iter().filter(|certificate| self.is_linked(certificate.get_block_id())))
                .max_by_key(|certificate| certificate.get_slot())
                .cloned()
                .unwrap_or_else(|| Arc::new(BlockCertificate::Genesis(BlockId(self.chain_id.0))));
        certificates.retain(|other| other.get_slot() > certificate.get_slot());
        let headers = std::iter::successors(self.headers.get(&certificate.get_block_id()), |header| {
            self.headers.get(&header.parent_id)
        });
        let (mut tip, mut certified_slot) = (self.tip, certificate.get_slot().max(self.base.slot));
        let detached_headers = detached_id.map_or(Vec::new(), |_| self.list_headers_above(certified_slot));
        // No plan below `min_slot` includes this disk, so only the blocks above the hole can be candidates.
        if let Some(header) =
            detached_id.and_then(|id| self.detached.get(&id)).filter(|header| header.slot > certified_slot)
        {
            let detached = self.detached.iter().map(|(id, header)| Ack { slot: header.slot, block_id: *id });
            (tip, certified_slot) = (detached.fold(tip, Ack::max), header.slot);
        }
        let acked_chain = Self::read_acked_chain(tip, state, certified_slot, read_proposal)?;
        Ok(RestartPoint {
            headers: headers.take(MAX_HEADER_COUNT).copied().collect(),
            certificate,
            higher_certificates: certificates,
            detached_headers,
            timeout_certificate: state.and_then(|state| state.highest_timeout_certificate.clone()),
            is_acked_chain_linked: acked_chain
                .first()
                .is_some_and(|first| self.is_linked(first.block.get_id())),
            acked_chain,
            min_slot: min_slot.unwrap_or(Slot::GENESIS),
        })
    }

    /// Lists the logged blocks above `slot`, oldest first. Those between two holes may fill a hole of another log.
    fn list_headers_above(&self, slot: Slot) -> Vec<BlockHeader> {
        let blocks = self.headers.iter().chain(&self.detached).filter(|(_, header)| header.slot > slot);
        let sorted = BTreeMap::from_iter(blocks.map(|(id, header)| ((header.slot, id), *header)));
        sorted.into_values().take(MAX_DETACHED_BLOCKS).collect()
    }

    /// Reads the highest logged block, `tip`, and its ancestors in consecutive slots above `certified_slot`, since the log may
    /// lack their confirmations. If those omit the last acked block, it reads that block's chain instead.
    fn read_acked_chain(
        tip: Ack,
        state: Option<&SafetyState>,
        certified_slot: Slot,
        read_proposal: impl Fn(BlockId) -> Option<Proposal>,
    ) -> Result<Vec<Proposal>, RestartError> {
        let read_parent = |child: &Proposal| {
            let child = child.block.get_header();
            read_proposal(child.parent_id).filter(|parent| {
                let slot = parent.block.get_header().slot;
                slot > certified_slot && get_next_slot(slot) == child.slot
            })
        };
        let read_chain = |Ack { slot, block_id }| {
            let last = (slot > certified_slot)
                .then(|| read_proposal(block_id).ok_or(RestartError::MissingBlock { block_id }));
            let mut chain = Vec::from_iter(std::iter::successors(last.transpose()?, read_parent));
            chain.reverse();
            Ok(chain)
        };
        let acked = state.filter(|state| !state.is_recovering).and_then(|state| {
            // An earlier restart has replaced `last_acked`, and its candidate blocks may still lack a certificate.
            let last_acked = Some(state.last_acked).filter(|ack| ack.block_id != BlockId::ZERO);
            last_acked.or(state.restart_blocks.0.last().copied())
        });
        let chain: Vec<Proposal> = read_chain(tip)?;
        match acked.filter(|ack| ack.slot > certified_slot) {
            Some(ack) if chain.iter().all(|proposal| proposal.block.get_id() != ack.block_id) => {
                read_chain(ack)
            }
            _ => Ok(chain),
        }
    }
}
