//! Hashes that are computed in one pass, without keeping a tree.

use std::ops::Range;
use std::sync::Arc;

use bytemuck::Pod;
use mesa_memory::{PackedTables, Record, SharedTable};
use mesa_types::catalog::{MarketOpening, wrap_markets_root};
use mesa_types::merkle::{ARITY, DEPTH};
use mesa_types::sequence::wrap_holds_root;
use mesa_types::state::{StateCommitment, StateTables, TableCommitment};
use mesa_types::tables::wrap_extension_tables;
use mesa_types::validator_set::wrap_assets_root;
use mesa_types::{Governance, Hash, ReceiptList};
use rayon::prelude::*;

use crate::hashing::{BATCH_SIZE, NODE_BYTES, hash_batch, hash_records};

/// The depth of the subtree that one pool task hashes.
const TASK_DEPTH: usize = 6;
/// The same while a vote waits for the receipts, which are often longer than a record.
const RECEIPT_TASK_DEPTH: usize = 4;

/// Computes `state_hash` on the global rayon pool, with little extra memory.
pub fn compute_state_hash(tables: &StateTables) -> Hash {
    hash_tables(commit_hashed(&tables.wallets), commit_leaves(bytemuck::cast_slice(&tables.accounts)), tables)
}

/// Like [`compute_state_hash`], while nothing writes the base tables.
pub fn compute_packed_state_hash(PackedTables { base, others }: &PackedTables) -> Hash {
    fn copy_range<R: Record>(table: &SharedTable<R>, range: Range<usize>) -> Vec<R> {
        let mut records = vec![R::zeroed(); range.len()];
        table.copy_records(range.start, &mut records);
        records
    }
    let wallets =
        commit_ranges(base.wallets.get_length(), |range| hash_slice(&copy_range(&base.wallets, range)));
    let accounts = commit_ranges(base.accounts.get_length(), |range| {
        copy_range(&base.accounts, range).into_iter().map(bytemuck::cast).collect()
    });
    hash_tables(wallets, accounts, others)
}

/// Ignores the wallets and accounts of `tables`.
fn hash_tables(wallets: TableCommitment, accounts: TableCommitment, tables: &StateTables) -> Hash {
    let market_leaves: Vec<Hash> = (tables.markets.iter())
        .map(|market| {
            let (seats, orders) = (commit_hashed(&market.seats), commit_hashed(&market.orders));
            MarketOpening { market: market.market, seats, orders }.compute_leaf()
        })
        .collect();
    let holds = commit_leaves(bytemuck::cast_slice(&tables.holds));
    let extensions = [
        commit_leaves(bytemuck::cast_slice(&tables.limits)),
        commit_leaves(bytemuck::cast_slice(&tables.hold_terms)),
        commit_leaves(bytemuck::cast_slice(&tables.temporary_sequences)),
        commit_hashed(&tables.payment_logs),
        commit_leaves(bytemuck::cast_slice(&tables.payment_pages)),
        commit_hashed(&tables.payment_records),
    ];
    let commitment = StateCommitment {
        global: tables.global,
        wallets,
        accounts,
        assets: commit_leaves(bytemuck::cast_slice(&tables.assets)),
        holds: TableCommitment { root: wrap_extension_tables(holds.root, &extensions), ..holds },
        markets: commit_leaves(&market_leaves),
    };
    let policies = commit_leaves(bytemuck::cast_slice(&tables.policies));
    let governance = tables.governance.clone().map(HashedGovernance::new);
    let trade_sequences = commit_leaves(bytemuck::cast_slice(&tables.trade_sequences));
    extend_commitment(commitment, policies, trade_sequences, governance.as_ref()).compute_hash()
}

/// The governance record with its hashes, which are computed once per change.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct HashedGovernance {
    pub(crate) record: Arc<Governance>,
    pub(crate) approvals_hash: Hash,
    pub(crate) set_hash: Hash,
}

impl HashedGovernance {
    pub(crate) fn new(record: Arc<Governance>) -> Self {
        Self { approvals_hash: record.compute_approvals_hash(), set_hash: record.set.compute_hash(), record }
    }
}

/// Hashes the tables that later rules versions added into the roots of `commitment`, if the state has them.
pub(crate) fn extend_commitment(
    mut commitment: StateCommitment,
    policies: TableCommitment,
    trade_sequences: TableCommitment,
    governance: Option<&HashedGovernance>,
) -> StateCommitment {
    let StateCommitment { assets, holds, markets, .. } = &mut commitment;
    holds.root = wrap_holds_root(holds.root, trade_sequences);
    markets.root = wrap_markets_root(markets.root, policies);
    if let Some(governance) = governance {
        assets.root = wrap_assets_root(&assets.root, &governance.approvals_hash, &governance.set_hash);
    }
    commitment
}

/// Computes `receipts_hash`.
pub fn compute_receipts_hash(receipts: &ReceiptList) -> Hash {
    compute_root(receipts.len(), TASK_DEPTH, |range| hash_receipts(receipts, range))
}

/// Like [`compute_receipts_hash`], in short tasks on the current rayon pool.
pub fn compute_receipts_hash_on_pool(receipts: &ReceiptList) -> Hash {
    compute_root(receipts.len(), RECEIPT_TASK_DEPTH, |range| hash_receipts(receipts, range))
}

pub(crate) fn hash_receipts(receipts: &ReceiptList, range: Range<usize>) -> Vec<Hash> {
    let receipts = range.filter_map(|index| receipts.get(index));
    mesa_crypto::hash_inputs(&Vec::from_iter(receipts.map(|receipt| receipt.as_bytes())))
}

fn commit_ranges(length: usize, get_leaves: impl Fn(Range<usize>) -> Vec<Hash> + Sync) -> TableCommitment {
    TableCommitment { length: length as u32, root: compute_root(length, TASK_DEPTH, get_leaves) }
}

fn commit_leaves(leaves: &[Hash]) -> TableCommitment {
    commit_ranges(leaves.len(), |range| leaves[range].to_vec())
}

fn commit_hashed<R: Pod + Sync>(records: &[R]) -> TableCommitment {
    commit_ranges(records.len(), |range| hash_slice(&records[range]))
}

/// Returns the leaves of records that are not their own.
fn hash_slice<R: Pod>(records: &[R]) -> Vec<Hash> {
    let mut leaves = vec![Hash::ZERO; records.len()];
    for (batch, outputs) in records.chunks(BATCH_SIZE).zip(leaves.chunks_mut(BATCH_SIZE)) {
        hash_records(batch.iter().copied(), outputs);
    }
    leaves
}

fn compute_root(
    leaf_count: usize,
    task_depth: usize,
    get_leaves: impl Fn(Range<usize>) -> Vec<Hash> + Sync,
) -> Hash {
    let task_leaf_count = ARITY.pow(task_depth as u32);
    if leaf_count <= task_leaf_count {
        return reduce_levels(get_leaves(0..leaf_count), DEPTH);
    }
    let subtree_roots = (0..leaf_count)
        .into_par_iter()
        .step_by(task_leaf_count)
        .map(|start| reduce_levels(get_leaves(start..leaf_count.min(start + task_leaf_count)), task_depth));
    reduce_levels(subtree_roots.collect(), DEPTH - task_depth)
}

/// Computes the ancestor `level_count` levels above `nodes`.
pub(crate) fn reduce_levels(nodes: Vec<Hash>, level_count: usize) -> Hash {
    compute_ancestors(nodes, level_count).first().copied().unwrap_or_default()
}

/// Computes the level that is `level_count` levels above `nodes`.
pub(crate) fn compute_ancestors(mut nodes: Vec<Hash>, level_count: usize) -> Vec<Hash> {
    let (mut parents, mut outputs) = (Vec::new(), [Hash::ZERO; BATCH_SIZE]);
    for _ in 0..level_count {
        nodes.resize(nodes.len().next_multiple_of(ARITY), Hash::ZERO);
        let inputs: &[[u8; NODE_BYTES]] = bytemuck::cast_slice(&nodes);
        parents.clear();
        for batch in inputs.chunks(BATCH_SIZE) {
            hash_batch(batch, &mut outputs);
            parents.extend_from_slice(&outputs[..batch.len()]);
        }
        std::mem::swap(&mut nodes, &mut parents);
    }
    nodes
}
