//! The receiver's side: authenticates shards, and decides what to relay and when to decode.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use mesa_crypto::Committee;
use mesa_types::{Hash, Signature, SigningDomain, Slot, ValidatorId};

use super::coding::{DecodeJob, get_shard_length};
use super::encoder::get_shard_limit;
use super::wire::{FramePrefix, ShardHeader};
use super::{ReceivedProposal, merkle};
use crate::Channel;

/// Two versions prove an equivocation. If a third is certified, consensus repairs it.
const MAX_VERSIONS_PER_SLOT: usize = 2;
/// Each leader has its own limit, so it can evict only its own proposals. The lowest slot goes first.
const MAX_VERSIONS_PER_LEADER: usize = 12;

/// What to do about a frame.
#[derive(Debug, Default)]
pub struct Reception {
    /// Send the frame to every peer except this one, the leader.
    pub relay_except: Option<ValidatorId>,
    /// A proposal that arrived whole.
    pub proposal: Option<ReceivedProposal>,
    /// A proposal that can now be decoded.
    pub decode_job: Option<DecodeJob>,
}

/// Why a frame was discarded.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum ShardError {
    #[error("frame is malformed, or its lengths and counts are out of range")]
    Malformed,
    #[error("frame came from validator {actual}, expected the leader")]
    WrongSender { actual: ValidatorId },
    #[error("validator {leader} is not a plausible leader of slot {slot}")]
    Implausible { leader: ValidatorId, slot: Slot },
    #[error("validator {leader} has too many proposals at or above slot {slot}")]
    TooManyVersions { leader: ValidatorId, slot: Slot },
    #[error("the leader's signature of the shard header is invalid")]
    InvalidSignature,
    #[error("shard {index} does not match the signed Merkle root")]
    InvalidProof { index: usize },
}

/// One version of one proposal.
#[derive(Default)]
struct Version {
    shards: BTreeMap<usize, Bytes>,
    is_complete: bool,
    is_relayed: bool,
    /// The signature that was verified; `None` for a direct proposal.
    signature: Option<Signature>,
}

/// One leader's versions, by slot and digest.
type VersionMap = BTreeMap<(Slot, [u8; 32]), Version>;

/// Collects the frames of the shard channel. Each version of a proposal completes once.
pub struct ShardCollector {
    committee: Arc<Committee>,
    own_id: ValidatorId,
    is_plausible: Box<dyn Fn(ValidatorId, Slot) -> bool + Send>,
    leaders: BTreeMap<ValidatorId, VersionMap>,
}

impl ShardCollector {
    /// `is_plausible(leader, slot)` says whether such a proposal is of interest now. Others are
    /// discarded, and their state is freed.
    pub fn new(
        committee: Arc<Committee>,
        own_id: ValidatorId,
        is_plausible: impl Fn(ValidatorId, Slot) -> bool + Send + 'static,
    ) -> Self {
        Self { committee, own_id, is_plausible: Box::new(is_plausible), leaders: BTreeMap::new() }
    }

    /// Returns the number of versions that are remembered.
    pub fn count_versions(&self) -> usize {
        self.leaders.values().map(VersionMap::len).sum()
    }

    /// Handles a frame from the authenticated peer `sender`.
    pub fn receive_frame(&mut self, sender: ValidatorId, frame: &Bytes) -> Result<Reception, ShardError> {
        let (prefix, body) = FramePrefix::decode_frame(frame).ok_or(ShardError::Malformed)?;
        let (slot, digest, signature) = match prefix {
            FramePrefix::Shard { header, signature, index, proof } => {
                return self.receive_shard(sender, &header, signature, index.into(), &proof, body);
            }
            FramePrefix::Direct { slot } => (slot, Hash::digest(&[&body]).0, None),
            FramePrefix::WholeCopy { header, .. } if header.leader != sender => {
                return Err(ShardError::WrongSender { actual: sender });
            }
            FramePrefix::WholeCopy { header, signature } => {
                (header.slot, header.compute_digest(&self.committee.get_chain_id()), Some(signature))
            }
        };
        let version = self.find_or_insert_version(sender, slot, digest, signature)?;
        version.shards.clear();
        let is_new = !std::mem::replace(&mut version.is_complete, true);
        let proposal = is_new.then_some(ReceivedProposal { leader: sender, slot, bytes: body });
        Ok(Reception { proposal, ..Reception::default() })
    }

    fn receive_shard(
        &mut self,
        sender: ValidatorId,
        header: &ShardHeader,
        signature: Signature,
        index: usize,
        proof: &[Hash],
        shard: Bytes,
    ) -> Result<Reception, ShardError> {
        let &ShardHeader { leader, slot, .. } = header;
        let (proposal_length, data_shard_count) =
            (header.proposal_length as usize, usize::from(header.data_shard_count));
        let validator_count = self.committee.get_validator_count();
        let shard_count = usize::from(header.shard_count);
        let is_well_formed = index < shard_count
            && shard_count < validator_count
            && (1..shard_count).contains(&data_shard_count)
            && shard.len() <= get_shard_limit(validator_count)
            && proposal_length <= Channel::Shard.get_frame_limit()
            && shard.len() == get_shard_length(proposal_length, data_shard_count)
            && proof.len() == merkle::get_proof_length(shard_count);
        if !is_well_formed {
            return Err(ShardError::Malformed);
        }

        let digest = header.compute_digest(&self.committee.get_chain_id());
        let version = self.find_or_insert_version(leader, slot, digest, Some(signature))?;
        let is_relay_due = sender == leader && !version.is_relayed;
        let is_needed = !version.is_complete && !version.shards.contains_key(&index);
        if (is_relay_due || is_needed) && merkle::compute_root(index, &shard, proof) != header.root {
            return Err(ShardError::InvalidProof { index });
        }
        version.is_relayed |= is_relay_due;
        let mut reception =
            Reception { relay_except: is_relay_due.then_some(leader), ..Reception::default() };
        if is_needed {
            version.shards.insert(index, shard);
            if version.shards.len() == data_shard_count {
                version.is_complete = true;
                let shards = std::mem::take(&mut version.shards);
                reception.decode_job = Some(DecodeJob { leader, slot, proposal_length, shard_count, shards });
            }
        }
        Ok(reception)
    }

    /// Verifies `signature` unless it is the one on record. Without one, the connection has authenticated `leader`.
    fn find_or_insert_version(
        &mut self,
        leader: ValidatorId,
        slot: Slot,
        digest: [u8; 32],
        signature: Option<Signature>,
    ) -> Result<&mut Version, ShardError> {
        let key = (slot, digest);
        let known_version = self.leaders.get(&leader).and_then(|versions| versions.get(&key));
        let is_known = known_version.is_some();
        let is_verified = known_version.is_some_and(|version| version.signature == signature);
        if !is_known {
            self.check_admission(leader, slot)?;
        }
        if let Some(signature) = signature.filter(|_| !is_verified)
            && !self.committee.verify_signature(leader, SigningDomain::Shard, &digest, &signature)
        {
            return Err(ShardError::InvalidSignature);
        }
        if !is_known {
            self.leaders.retain(|leader, versions| {
                versions.retain(|(slot, _), _| (self.is_plausible)(*leader, *slot));
                !versions.is_empty()
            });
        }
        let versions = self.leaders.entry(leader).or_default();
        if !is_known && versions.len() >= MAX_VERSIONS_PER_LEADER {
            versions.pop_first();
        }
        Ok(versions.entry(key).or_insert_with(|| Version { signature, ..Version::default() }))
    }

    fn check_admission(&self, leader: ValidatorId, slot: Slot) -> Result<(), ShardError> {
        let is_peer = leader != self.own_id && leader.to_index() < self.committee.get_validator_count();
        if !is_peer || !(self.is_plausible)(leader, slot) {
            return Err(ShardError::Implausible { leader, slot });
        }
        let slots = || self.leaders.get(&leader).into_iter().flat_map(VersionMap::keys).map(|key| key.0);
        let is_below_limit = slots().filter(|known| *known == slot).count() < MAX_VERSIONS_PER_SLOT
            && slots().filter(|known| *known >= slot).count() < MAX_VERSIONS_PER_LEADER;
        is_below_limit.then_some(()).ok_or(ShardError::TooManyVersions { leader, slot })
    }
}
