//! Links a state proof and a block summary to the masked state, so that they depend on no hidden record.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use mesa_api::{
    BlockSummary, EncodedCatalog, EncodedTradeSequence, ErrorCode, Response, RpcError, StateProofInfo,
};
use mesa_types::catalog::wrap_markets_root;
use mesa_types::merkle::MerklePath;
use mesa_types::sequence::{TradeSequenceProof, wrap_holds_root};
use mesa_types::state::{TableCommitment, Wallet};
use mesa_types::{BlockHeader, Hash, WalletId};

use crate::backend::{Backend, RpcResult};
use crate::proofs::encode_state;

/// Clients compare the validators' hashes, so all must mask the same blocks. Release 0.4.0 masks none, and cannot run
/// this version.
const MASKED_STATE_RULES_VERSION: u8 = 6;

/// Tells which blocks' states are masked. A node that starts with that version active masks all.
pub(crate) struct StateMask {
    first_height: AtomicU64,
}

impl StateMask {
    pub fn new(rules_version: u8) -> Self {
        Self { first_height: if rules_version >= MASKED_STATE_RULES_VERSION { 0 } else { u64::MAX }.into() }
    }

    pub fn record_header(&self, header: &BlockHeader) {
        if header.rules_version >= MASKED_STATE_RULES_VERSION {
            self.first_height.fetch_min(header.height, Relaxed);
        }
    }

    fn covers_height(&self, height: u64) -> bool {
        height >= self.first_height.load(Relaxed)
    }
}

/// The siblings in a path would be other wallets' records, or hashes of guessable ones. So the proof is of a state whose
/// tables hold only the records of `owner`, the wallet of the requested account, or none if the reader may not see it.
pub(super) fn mask_state_proof(
    backend: &Backend,
    owner: Option<WalletId>,
    response: &mut Response<StateProofInfo>,
) -> RpcResult<()> {
    let proof = &mut response.value;
    if owner.is_none() {
        (proof.owner, proof.policy, proof.trade_sequence) = (None, None, None);
    }
    if !backend.state_mask.covers_height(response.context.height) {
        return Ok(());
    }
    let state_hash = Hash::digest(&[b"mesa-state", &proof.state.0]);
    let masked = backend.node.find_masked_state(&state_hash).ok_or_else(|| {
        RpcError::new(ErrorCode::Timeout, "the proven state is no longer among the recent ones; retry")
    })?;
    let (mut state, mut policies) = (masked.remove_wallets(), TableCommitment::default());
    let empty_path = MerklePath::collect_siblings(0, |_, _| Hash::ZERO);
    if let Some((wallet, owner)) = owner.zip(proof.owner.as_mut()) {
        let leaf = Hash::digest(&[&owner.record.0, &[0; 128 - size_of::<Wallet>()]]);
        (owner.path, state.wallets.root) = (empty_path.clone(), empty_path.compute_root(wallet.0, leaf));
        let policy_index = bytemuck::pod_read_unaligned::<Wallet>(&owner.record.0).get_policy_index();
        if let Some((index, policy)) = policy_index.zip(proof.policy.as_mut()) {
            let root = empty_path.compute_root(index, bytemuck::pod_read_unaligned(&policy.record.0));
            policies = TableCommitment { length: index + 1, root };
            (policy.path, policy.policy_count) = (empty_path.clone(), policies.length);
            policy.markets_root = masked.markets_root;
            state.markets.root = wrap_markets_root(masked.markets_root, policies);
        }
    }
    if let Some(EncodedTradeSequence(sequence)) = &mut proof.trade_sequence {
        let (record, root) = (sequence.record, empty_path.compute_root(0, bytemuck::cast(sequence.record)));
        *sequence = TradeSequenceProof {
            record,
            index: 0,
            path: empty_path,
            table_length: 1,
            holds_root: Hash::ZERO,
        };
        state.holds.root = wrap_holds_root(Hash::ZERO, TableCommitment { length: 1, root });
    }
    if let Some(EncodedCatalog(catalog)) = &mut proof.catalog {
        catalog.markets.iter_mut().for_each(|market| *market = market.to_masked());
        catalog.policies = policies;
    }
    proof.state = encode_state(&state);
    Ok(())
}

/// The sender of a block's only payment knows all that `receipts_hash` and `result_hash` cover, except for two balances.
pub(super) fn mask_block_hashes(backend: &Backend, block: &mut BlockSummary) {
    if backend.state_mask.covers_height(block.height) {
        let masked = backend.node.find_masked_state(&block.state_hash);
        block.state_hash = masked.map_or(Hash::ZERO, |masked| masked.remove_wallets().compute_hash());
    }
    (block.receipts_hash, block.result_hash) = (Hash::ZERO, Hash::ZERO);
}
