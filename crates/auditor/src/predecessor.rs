//! The `predecessor` of a successor chain's genesis (specification section 6). Only the chain id depends on it.

use blake3::Hasher;
use serde::Deserialize;

#[derive(Deserialize)]
struct Bytes32(#[serde(with = "hex")] [u8; 32]);

#[derive(Deserialize)]
struct InheritedWallets {
    #[serde(with = "hex")]
    chain_prefix: [u8; 5],
    wallet_count: u32,
}

#[derive(Deserialize)]
struct QuorumMember {
    stake: u64,
    key: Bytes32,
}

#[derive(Deserialize)]
struct RetirementQuorum {
    chain_id: Bytes32,
    required_stake: u64,
    members: Vec<QuorumMember>,
}

#[derive(Deserialize)]
pub(crate) struct Predecessor {
    chain_id: Bytes32,
    height: u64,
    slot: u64,
    block_id: Bytes32,
    result_hash: Bytes32,
    block_time_ms: u64,
    inherited_wallets: Vec<InheritedWallets>,
    retirement_quorums: Vec<RetirementQuorum>,
    destroyed_keys: Vec<Bytes32>,
}

fn hash_list<T>(hasher: &mut Hasher, items: &[T], hash_item: impl Fn(&mut Hasher, &T)) {
    hasher.update(&(items.len() as u32).to_le_bytes());
    items.iter().for_each(|item| hash_item(hasher, item));
}

impl Predecessor {
    pub fn hash_fields(&self, hasher: &mut Hasher) {
        hasher.update(&self.chain_id.0).update(&self.height.to_le_bytes()).update(&self.slot.to_le_bytes());
        hasher.update(&self.block_id.0).update(&self.result_hash.0).update(&self.block_time_ms.to_le_bytes());
        hash_list(hasher, &self.inherited_wallets, |hasher, wallets| {
            hasher.update(&wallets.chain_prefix).update(&wallets.wallet_count.to_le_bytes());
        });
        hash_list(hasher, &self.retirement_quorums, |hasher, quorum| {
            hasher.update(&quorum.chain_id.0).update(&quorum.required_stake.to_le_bytes());
            hash_list(hasher, &quorum.members, |hasher, member| {
                hasher.update(&member.stake.to_le_bytes()).update(&member.key.0);
            });
        });
        hash_list(hasher, &self.destroyed_keys, |hasher, key| {
            hasher.update(&key.0);
        });
    }
}
