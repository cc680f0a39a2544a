//! The receiver's side: authenticates shards, and decides what to relay and when to decode.
//!
//! It keeps only the shards of scheduled leaders within 16 windows of our own, and relays one shard per slot. A shard's
//! length is bounded by `max_block_bytes`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_crypto::Committee;
use mesa_types::{Hash, Signature, SigningDomain, Slot, ValidatorId};

use super::coding::{DecodeJob, get_shard_length};
use super::encoder::{get_proposal_limit, get_shard_limit};
use super::routes::ShardRoutes;
use super::wire::{FramePrefix, ShardHeader};
use super::{Grid, ReceivedProposal, merkle};

/// Two versions prove an equivocation. If a third is certified, consensus repairs it.
const MAX_VERSIONS_PER_SLOT: usize = 2;
/// Each leader has its own limit, so it can evict only its own proposals. The lowest slot goes first.
const MAX_VERSIONS_PER_LEADER: usize = 12;
/// An honest peer relays only what it has verified, so an invalid signature or proof drops its sender's frames for this long.
const MUTE_DURATION: Duration = Duration::from_secs(1);
/// A direct proposal is identified by this many bytes. They include its block header, which commits to the payload.
const IDENTIFYING_PREFIX_BYTES: usize = 256;

/// What to do about a frame.
#[derive(Debug, Default)]
pub struct Reception {
    /// Pass the frame on, except to this validator, the leader.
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
    #[error("the prefix of a frame of {length} bytes is malformed")]
    Malformed { length: usize },
    #[error("proposal has {actual} bytes, expected at most {limit}")]
    ProposalTooLong { actual: usize, limit: usize },
    #[error("shard has {actual} bytes, expected at most {limit}")]
    ShardTooLong { actual: usize, limit: usize },
    #[error(
        "shard {index} with {shard_length} bytes and {proof_length} proof hashes does not fit a proposal of \
         {proposal_length} bytes in {data_shard_count} of {shard_count} shards"
    )]
    InconsistentLayout {
        index: usize,
        shard_length: usize,
        proof_length: usize,
        proposal_length: usize,
        data_shard_count: usize,
        shard_count: usize,
    },
    #[error("validator {sender} is muted after an invalid signature or proof")]
    Muted { sender: ValidatorId },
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
pub struct ShardAssembler {
    committee: Arc<Committee>,
    routes: ShardRoutes,
    is_plausible: Box<dyn Fn(ValidatorId, Slot) -> bool + Send>,
    leaders: BTreeMap<ValidatorId, VersionMap>,
    max_block_bytes: usize,
    shard_limit: usize,
    muted_until: BTreeMap<ValidatorId, Duration>,
    verification_count: u64,
}

impl ShardAssembler {
    /// `is_plausible(leader, slot)` says whether such a proposal is of interest now. Others are
    /// discarded, and their state is freed.
    pub fn new(
        committee: Arc<Committee>,
        own_id: ValidatorId,
        max_block_bytes: usize,
        is_plausible: impl Fn(ValidatorId, Slot) -> bool + Send + 'static,
    ) -> Self {
        let routes = ShardRoutes { own_id, grid: None };
        Self {
            max_block_bytes,
            shard_limit: get_shard_limit(routes.count_relays(&committee), max_block_bytes),
            committee,
            routes,
            is_plausible: Box::new(is_plausible),
            leaders: BTreeMap::new(),
            muted_until: BTreeMap::new(),
            verification_count: 0,
        }
    }

    /// Relays along the rows and columns of `grid`, if there is one.
    pub fn with_grid(self, grid: Option<Grid>) -> Self {
        let routes = ShardRoutes { grid, ..self.routes };
        let shard_limit = get_shard_limit(routes.count_relays(&self.committee), self.max_block_bytes);
        Self { routes, shard_limit, ..self }
    }

    /// Adopts the next validator set. Its keys include those of the previous set, whose shards stay acceptable.
    pub(super) fn set_committee(&mut self, committee: Arc<Committee>) {
        let get_limit =
            |committee| get_shard_limit(self.routes.count_relays(committee), self.max_block_bytes);
        self.shard_limit = get_limit(&self.committee).max(get_limit(&committee));
        self.committee = committee;
    }

    /// Returns the number of header signatures that were verified.
    pub fn count_verifications(&self) -> u64 {
        self.verification_count
    }

    /// Returns the number of versions that are remembered.
    pub fn count_versions(&self) -> usize {
        self.leaders.values().map(VersionMap::len).sum()
    }

    /// Handles a frame from the authenticated peer `sender`. `now` is monotonic, from any origin.
    pub fn receive_frame(
        &mut self,
        now: Duration,
        sender: ValidatorId,
        frame: &Bytes,
    ) -> Result<Reception, ShardError> {
        if self.muted_until.get(&sender).is_some_and(|until| now < *until) {
            return Err(ShardError::Muted { sender });
        }
        let result = self.apply_frame(sender, frame);
        if let Err(ShardError::InvalidSignature | ShardError::InvalidProof { .. }) = result {
            self.muted_until.insert(sender, now + MUTE_DURATION);
        }
        result
    }

    fn apply_frame(&mut self, sender: ValidatorId, frame: &Bytes) -> Result<Reception, ShardError> {
        let (prefix, body) =
            FramePrefix::decode_frame(frame).ok_or(ShardError::Malformed { length: frame.len() })?;
        let (slot, digest, signature) = match prefix {
            FramePrefix::Shard { header, signature, index, proof } => {
                return self.receive_shard(sender, &header, signature, index.into(), &proof, body);
            }
            FramePrefix::Direct { slot } => {
                (slot, Hash::digest(&[&body[..body.len().min(IDENTIFYING_PREFIX_BYTES)]]).0, None)
            }
            FramePrefix::WholeCopy { header, .. } if header.leader != sender => {
                return Err(ShardError::WrongSender { actual: sender });
            }
            FramePrefix::WholeCopy { header, signature } => {
                (header.slot, header.compute_digest(&self.committee.get_chain_id()), Some(signature))
            }
        };
        self.check_proposal_length(body.len())?;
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
        self.check_proposal_length(proposal_length)?;
        if shard.len() > self.shard_limit {
            return Err(ShardError::ShardTooLong { actual: shard.len(), limit: self.shard_limit });
        }
        let is_consistent = index < shard_count
            && shard_count < validator_count
            && (1..shard_count).contains(&data_shard_count)
            && shard.len() == get_shard_length(proposal_length, data_shard_count)
            && proof.len() == merkle::get_proof_length(shard_count);
        if !is_consistent {
            let (shard_length, proof_length) = (shard.len(), proof.len());
            return Err(ShardError::InconsistentLayout {
                index,
                shard_length,
                proof_length,
                proposal_length,
                data_shard_count,
                shard_count,
            });
        }

        let digest = header.compute_digest(&self.committee.get_chain_id());
        let recorded_signature =
            self.find_or_insert_version(leader, slot, digest, Some(signature))?.signature;
        // An honest leader has one version per slot, so relaying a second one would only double a faulty leader's effect.
        let is_relay_due = self.routes.is_relay(sender, header, index) && !self.has_relayed(leader, slot);
        // A header with a verified signature on record is authentic. A relayed frame must also verify at its receivers.
        if is_relay_due && recorded_signature != Some(signature) {
            self.verify_header(leader, &digest, &signature)?;
        }
        let version = self.find_or_insert_version(leader, slot, digest, Some(signature))?;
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
                reception.decode_job = Some(DecodeJob {
                    leader,
                    slot,
                    header_digest: digest,
                    proposal_length,
                    shard_count,
                    shards,
                });
            }
        }
        Ok(reception)
    }

    fn check_proposal_length(&self, actual: usize) -> Result<(), ShardError> {
        let limit = get_proposal_limit(self.max_block_bytes);
        (actual <= limit).then_some(()).ok_or(ShardError::ProposalTooLong { actual, limit })
    }

    fn has_relayed(&self, leader: ValidatorId, slot: Slot) -> bool {
        let mut versions = self.leaders.get(&leader).into_iter().flatten();
        versions.any(|(key, version)| key.0 == slot && version.is_relayed)
    }

    fn verify_header(
        &mut self,
        leader: ValidatorId,
        digest: &[u8; 32],
        signature: &Signature,
    ) -> Result<(), ShardError> {
        self.verification_count += 1;
        let is_valid = self.committee.verify_signature(leader, SigningDomain::Shard, digest, signature);
        is_valid.then_some(()).ok_or(ShardError::InvalidSignature)
    }

    /// Verifies the `signature` of a new version. Without one, the connection has authenticated `leader`.
    fn find_or_insert_version(
        &mut self,
        leader: ValidatorId,
        slot: Slot,
        digest: [u8; 32],
        signature: Option<Signature>,
    ) -> Result<&mut Version, ShardError> {
        let key = (slot, digest);
        let is_known = self.leaders.get(&leader).is_some_and(|versions| versions.contains_key(&key));
        if !is_known {
            self.check_admission(leader, slot)?;
            if let Some(signature) = &signature {
                self.verify_header(leader, &digest, signature)?;
            }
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
        let is_peer =
            leader != self.routes.own_id && leader.to_index() < self.committee.get_validator_count();
        if !is_peer || !(self.is_plausible)(leader, slot) {
            return Err(ShardError::Implausible { leader, slot });
        }
        let slots = || self.leaders.get(&leader).into_iter().flat_map(VersionMap::keys).map(|key| key.0);
        let is_below_limit = slots().filter(|known| *known == slot).count() < MAX_VERSIONS_PER_SLOT
            && slots().filter(|known| *known >= slot).count() < MAX_VERSIONS_PER_LEADER;
        is_below_limit.then_some(()).ok_or(ShardError::TooManyVersions { leader, slot })
    }
}
