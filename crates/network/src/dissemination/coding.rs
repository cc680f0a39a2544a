//! Systematic Reed-Solomon coding: the first shards are the proposal itself.

use std::collections::BTreeMap;

use bytes::Bytes;
use mesa_types::{Slot, ValidatorId};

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
    pub(super) proposal_length: usize,
    pub(super) shard_count: usize,
    /// Exactly as many shards as the proposal has data shards, by index.
    pub(super) shards: BTreeMap<usize, Bytes>,
}

impl DecodeJob {
    /// Whether a data shard is missing, so that [`Self::decode_proposal`] does more than concatenate.
    pub fn needs_recovery(&self) -> bool {
        self.shards.range(self.shards.len()..).next().is_some()
    }

    /// Rebuilds the proposal.
    ///
    /// A leader that signs an inconsistent encoding makes validators decode different bytes. That is no
    /// more than it achieves by equivocating, so the result is not re-encoded to check it.
    pub fn decode_proposal(self) -> Result<ReceivedProposal, reed_solomon_simd::Error> {
        let data_shard_count = self.shards.len();
        let shard_length = get_shard_length(self.proposal_length, data_shard_count);
        let mut bytes = vec![0; data_shard_count * shard_length];
        let mut copy_shard =
            |index: usize, shard: &[u8]| bytes[index * shard_length..][..shard_length].copy_from_slice(shard);
        self.shards.range(..data_shard_count).for_each(|(index, shard)| copy_shard(*index, shard));
        if self.needs_recovery() {
            let recovery_count = self.shard_count - data_shard_count;
            let mut decoder =
                reed_solomon_simd::ReedSolomonDecoder::new(data_shard_count, recovery_count, shard_length)?;
            for (&index, shard) in &self.shards {
                match index.checked_sub(data_shard_count) {
                    None => decoder.add_original_shard(index, shard)?,
                    Some(recovery_index) => decoder.add_recovery_shard(recovery_index, shard)?,
                }
            }
            decoder.decode()?.restored_original_iter().for_each(|(index, shard)| copy_shard(index, shard));
        }
        bytes.truncate(self.proposal_length);
        Ok(ReceivedProposal { leader: self.leader, slot: self.slot, bytes: bytes.into() })
    }
}
