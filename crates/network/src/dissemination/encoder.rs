//! The leader's side: turns a proposal into frames.

use std::sync::Arc;

use bytes::Bytes;
use mesa_crypto::{Committee, SigningKey};
use mesa_types::{SigningDomain, Slot, ValidatorId};
use reed_solomon_simd::ReedSolomonEncoder;

use super::DisseminationOptions;
use super::coding::get_shard_length;
use super::merkle::ShardTree;
use super::wire::{FramePrefix, ShardHeader, get_relay};

/// The highest ratio of all shards to data shards. It bounds what a leader can make others relay.
pub const MAX_EXPANSION: usize = 4;
/// With fewer validators, none may be faulty and there is no recovery shard.
const MIN_SHARDED_VALIDATORS: usize = 4;

/// Builds the frames of this validator's proposals.
pub struct ProposalEncoder {
    committee: Arc<Committee>,
    own_id: ValidatorId,
    key: SigningKey,
    options: DisseminationOptions,
}

impl ProposalEncoder {
    /// Builds an encoder for `own_id`, whose genesis key is `key`.
    pub fn new(
        committee: Arc<Committee>,
        own_id: ValidatorId,
        key: SigningKey,
        options: DisseminationOptions,
    ) -> Self {
        Self { committee, own_id, key, options }
    }

    /// Whether a proposal of `proposal_length` bytes is sent whole to every peer.
    pub fn is_direct(&self, proposal_length: usize) -> bool {
        self.committee.validator_count() <= self.options.direct_max_validators.max(MIN_SHARDED_VALIDATORS - 1)
            || proposal_length <= self.options.direct_max_bytes
    }

    /// Passes each frame of `proposal` to `send`, with its recipient.
    pub fn encode_proposal(
        &self,
        slot: Slot,
        proposal: &[u8],
        next_leader: Option<ValidatorId>,
        mut send: impl FnMut(ValidatorId, Bytes),
    ) -> Result<(), reed_solomon_simd::Error> {
        let validator_count = self.committee.validator_count();
        let shard_count = validator_count - 1;
        let relays = (0..shard_count).map(|index| get_relay(self.own_id, index, validator_count));
        let next_leader = next_leader.filter(|validator| *validator != self.own_id);
        if self.is_direct(proposal.len()) {
            let frame = FramePrefix::Direct { slot }.encode_frame(proposal);
            let recipients = next_leader.into_iter().chain(relays.filter(|peer| Some(*peer) != next_leader));
            recipients.for_each(|peer| send(peer, frame.clone()));
            return Ok(());
        }

        let data_shard_count = (shard_count * 100)
            .div_ceil(self.options.expansion_percent.max(100))
            .clamp(shard_count.div_ceil(MAX_EXPANSION), shard_count - shard_count / 3);
        let shard_length = get_shard_length(proposal.len(), data_shard_count);
        let (whole_shards, remainder) = proposal.split_at(proposal.len() / shard_length * shard_length);
        let mut padded_shards = remainder.to_vec();
        padded_shards.resize(data_shard_count * shard_length - whole_shards.len(), 0);
        let mut shards: Vec<&[u8]> =
            whole_shards.chunks(shard_length).chain(padded_shards.chunks(shard_length)).collect();
        let mut encoder =
            ReedSolomonEncoder::new(data_shard_count, shard_count - data_shard_count, shard_length)?;
        shards.iter().try_for_each(|shard| encoder.add_original_shard(shard))?;
        let recovery = encoder.encode()?;
        shards.extend(recovery.recovery_iter());

        let tree = ShardTree::new(&shards);
        let header = ShardHeader {
            leader: self.own_id,
            slot,
            proposal_length: proposal.len() as u32,
            data_shard_count: data_shard_count as u16,
            root: tree.get_root(),
        };
        let signature =
            self.key.sign(SigningDomain::Shard, &header.compute_digest(&self.committee.chain_id()));
        for (index, (relay, shard)) in relays.zip(shards).enumerate() {
            let prefix =
                FramePrefix::Shard { header, signature, index: index as u16, proof: tree.build_proof(index) };
            send(relay, prefix.encode_frame(shard));
        }
        if let Some(next_leader) =
            next_leader.filter(|_| proposal.len() <= self.options.next_leader_max_bytes)
        {
            send(next_leader, FramePrefix::WholeCopy { header, signature }.encode_frame(proposal));
        }
        Ok(())
    }
}
