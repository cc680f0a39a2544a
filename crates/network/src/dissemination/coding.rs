//! Systematic Reed-Solomon coding: the first shards are the proposal itself.

use std::collections::BTreeMap;

use bytes::Bytes;
use mesa_types::{Slot, ValidatorId};
use reed_solomon_simd::{Error, ReedSolomonDecoder};

use super::ReceivedProposal;

/// Returns the length of each shard. The codec requires an even, non-zero length.
pub fn get_shard_length(proposal_length: usize, data_shard_count: usize) -> usize {
    proposal_length.div_ceil(data_shard_count).max(1).next_multiple_of(2)
}

/// Enough authenticated shards to rebuild one proposal.
#[derive(Debug)]
pub struct DecodeJob {
    pub(super) leader: ValidatorId,
    pub(super) slot: Slot,
    pub(super) header_digest: [u8; 32],
    pub(super) proposal_length: usize,
    pub(super) shard_count: usize,
    /// Exactly as many shards as the proposal has data shards, by index.
    pub(super) shards: BTreeMap<usize, Bytes>,
}

impl DecodeJob {
    /// Returns the digest of the signed header, which identifies the version of the proposal.
    pub fn get_header_digest(&self) -> [u8; 32] {
        self.header_digest
    }

    /// Whether a data shard is missing, so that decoding does more than concatenate.
    pub fn needs_recovery(&self) -> bool {
        self.shards.range(self.shards.len()..).next().is_some()
    }
}

/// Rebuilds proposals. It keeps the codec's work buffer, which is several times a proposal's length.
#[derive(Default)]
pub struct ProposalDecoder(Option<ReedSolomonDecoder>);

impl ProposalDecoder {
    /// Rebuilds the proposal of `job`.
    ///
    /// A leader that signs an inconsistent encoding makes validators decode different bytes. That is no
    /// more than it achieves by equivocating, so the result is not re-encoded to check it.
    pub fn decode_proposal(&mut self, job: &DecodeJob) -> Result<ReceivedProposal, Error> {
        let data_shard_count = job.shards.len();
        let shard_length = get_shard_length(job.proposal_length, data_shard_count);
        let recovery = if job.needs_recovery() {
            let recovery_count = job.shard_count - data_shard_count;
            let decoder = match &mut self.0 {
                Some(decoder) => decoder,
                empty => empty.insert(ReedSolomonDecoder::new(1, 1, 2)?),
            };
            decoder.reset(data_shard_count, recovery_count, shard_length)?;
            for (&index, shard) in &job.shards {
                match index.checked_sub(data_shard_count) {
                    None => decoder.add_original_shard(index, shard)?,
                    Some(recovery_index) => decoder.add_recovery_shard(recovery_index, shard)?,
                }
            }
            Some(decoder.decode()?)
        } else {
            None
        };
        let mut bytes = Vec::with_capacity(data_shard_count * shard_length);
        for index in 0..data_shard_count {
            let shard = job
                .shards
                .get(&index)
                .map(Bytes::as_ref)
                .or_else(|| recovery.as_ref()?.restored_original(index));
            bytes.extend_from_slice(shard.expect("a data shard was received or restored"));
        }
        bytes.truncate(job.proposal_length);
        Ok(ReceivedProposal { leader: job.leader, slot: job.slot, bytes: bytes.into() })
    }
}
