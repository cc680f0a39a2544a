//! Account and receipt proofs, verified as `docs/api.md` describes.

use mesa_api::methods::{GetAccountProof, GetReceiptProof};
use mesa_auditor::{BlockHeader, ConfirmationError, Hash, Head, Vote};
use serde_json::{Value, json};

use crate::block::{AuditedBlock, compute_block_id, decode_result};
use crate::feed::Source;
use crate::session::{Session, View};
use crate::verdict::{
    CheckResult, Failure, compare_json, encode_base64, ensure_correct, read_base64, require_known,
};

/// A set starts at least 128 windows after the start of the window that schedules it.
const MIN_CHANGE_DELAY_SLOTS: u64 = 127 * 4;
const RESULT_BYTES: usize = 128;
const COMMITMENT_BYTES: usize = 36;
const WALLET_BYTES: usize = 80;
/// A market's record and its two commitments.
const MARKET_BYTES: usize = 32 + 2 * COMMITMENT_BYTES;
/// The offset in a proof's `state` of the accounts' root: after the global record, one commitment and one length.
const ACCOUNTS_ROOT_OFFSET: usize = 24 + 36 + 4;

fn compare_hashes(name: &str, actual: &[u8], expected: &Hash) -> CheckResult {
    compare_json(name, &hex::encode(actual).into(), &hex::encode(expected).into())
}

/// Returns the root to which the `path` of `proof` leads from `leaf` at `index`.
fn compute_root(proof: &Value, index: u32, leaf: Hash) -> CheckResult<Hash> {
    Ok(hash_path(&read_base64(proof, "path")?, index, leaf))
}

/// A node is zero if its four children are.
fn hash_children(children: &[u8]) -> Hash {
    if children == [0; 128] { [0; 32] } else { blake3::hash(children).into() }
}

fn hash_path(path: &[u8], mut index: u32, mut node: Hash) -> Hash {
    for siblings in path.as_chunks::<96>().0 {
        let (before, after) = siblings.split_at(index as usize % 4 * 32);
        node = hash_children(&[before, &node, after].concat());
        index /= 4;
    }
    node
}

/// Computes the root in `commit(holds)` from `proof`, unless that is malformed or not of the encoded `wallet`.
fn compute_holds_root(proof: &[u8], wallet: &[u8]) -> Option<Hash> {
    let (record, rest) = proof.split_first_chunk::<32>().filter(|_| proof.starts_with(wallet))?;
    let (index, rest) = rest.split_first_chunk()?;
    let (rest, holds_root) = rest.split_last_chunk::<32>()?;
    let (path, length) = rest.split_last_chunk::<4>()?;
    let root = hash_path(path, u32::from_le_bytes(*index), *record);
    Some(blake3::hash(&[&b"mesa-trade-sequences"[..], holds_root, length, &root].concat()).into())
}

/// Verifies the `confirmation` of `answer`. It is inconclusive if the auditor may not have seen the set of its slot.
pub(crate) fn verify_confirmation(session: &mut Session, answer: &Value) -> CheckResult<Vote> {
    let (bytes, (sets, confirmed_slot)) = (read_base64(answer, "confirmation")?, session.feed.list_sets());
    sets.iter().for_each(|set| session.genesis.add_set(set));
    let slot = bytes.first_chunk().copied().map_or(0, u64::from_le_bytes);
    let may_lag = session.feed.source == Source::Remote || confirmed_slot == 0;
    session.genesis.verify_confirmation(&bytes).map_err(|error| match error {
        ConfirmationError::UnknownSet(_) => Failure::Inconclusive,
        _ if may_lag && slot >= confirmed_slot + MIN_CHANGE_DELAY_SLOTS => Failure::Inconclusive,
        error => Failure::Wrong(error.to_string()),
    })
}

/// Verifies that a quorum gave the proof's block the commitment of `view`, and returns that block.
fn verify_result_proof(session: &mut Session, view: View, proof: &Value) -> CheckResult<Head> {
    let (chain_id, header_bytes) = (session.genesis.get_head().chain_id, read_base64(proof, "header")?);
    let header = BlockHeader::decode(&header_bytes).map_err(|error| Failure::Wrong(error.to_string()))?;
    let results = read_base64(proof, "results")?;
    let mut results = results.get(4..).unwrap_or_default().chunks(RESULT_BYTES);
    let head = decode_result(chain_id, &header, results.next().unwrap_or_default())?;
    compare_hashes("the proven block_id", &head.block_id, &compute_block_id(&chain_id, &header_bytes))?;
    let (mut result_hash, last_height) = (head.compute_result_hash(), header.height + results.len() as u64);
    for bytes in results {
        let descendant = decode_result(chain_id, &header, bytes)?;
        compare_hashes("a parent_result_hash", &descendant.parent_result_hash, &result_hash)?;
        result_hash = descendant.compute_result_hash();
    }
    if proof["confirmation"].is_null() {
        // Only an ended chain has finalized its last block.
        let heights = [false, true].map(|is_finalized| session.feed.get_bounds(is_finalized).announced);
        ensure_correct!(
            session.feed.source == Source::Remote || heights == [last_height; 2],
            "a proof without a confirmation ends at height {last_height}, expected the last block of an ended chain"
        );
        let expected = session.get_block(last_height)?.head.compute_result_hash();
        return compare_hashes("the last result_hash", &result_hash, &expected).map(|()| head);
    }
    let vote = verify_confirmation(session, proof)?;
    ensure_correct!(
        result_hash == vote.root_result_hash || !view.is_finalized && result_hash == vote.result_hash,
        "the last result_hash is {}, expected one that the confirmation shows as {}",
        hex::encode(result_hash),
        view.get_commitment()
    );
    Ok(head)
}

/// Proves the executed entry at `index`. `view` includes its block.
pub(crate) fn check_receipt_proof(
    session: &mut Session,
    view: View,
    block: &AuditedBlock,
    index: u32,
) -> CheckResult {
    let receipt = require_known(block.get_receipt(index).filter(|receipt| !receipt.is_rejected()))?;
    require_known(block.get_transaction(index))?;
    let bytes = require_known(block.get_receipt_bytes(index))?;
    let proof = session.read_value::<GetReceiptProof>(view, json!({"id": hex::encode(receipt.id)}))?.value;
    compare_json("value", &proof, &json!({"entryIndex": index, "receipt": encode_base64(bytes)}))?;
    let root = compute_root(&proof, index, blake3::hash(bytes).into())?;
    compare_hashes("the root of path", &root, &block.head.receipts_hash)?;
    let head = verify_result_proof(session, view, &proof["block"])?;
    compare_hashes("the proven result_hash", &head.compute_result_hash(), &block.head.compute_result_hash())
}

/// Returns the table commitment at `index` of a `state` whose hash is verified.
fn get_commitment(state: &[u8], index: usize) -> &[u8] {
    &state[24 + index * COMMITMENT_BYTES..][..COMMITMENT_BYTES]
}

fn compute_table_root(mut nodes: Vec<Hash>) -> Hash {
    for _ in 0..16 {
        nodes.resize(nodes.len().next_multiple_of(4), [0; 32]);
        nodes = nodes.chunks(4).map(|children| hash_children(children.as_flattened())).collect();
    }
    nodes.first().copied().unwrap_or_default()
}

/// Returns the commitments of the assets and of the markets, unless `catalog` is malformed.
fn compute_catalog_commitments(catalog: &[u8]) -> Option<[Vec<u8>; 2]> {
    let hash_parts = |parts: &[&[u8]]| Hash::from(blake3::hash(&parts.concat()));
    let (asset_count, rest) = catalog.split_first_chunk::<4>()?;
    let (assets, rest) = rest.split_at_checked(u32::from_le_bytes(*asset_count) as usize * 32)?;
    let (market_count, rest) = rest.split_first_chunk::<4>()?;
    let (markets, rest) = rest.split_at_checked(u32::from_le_bytes(*market_count) as usize * MARKET_BYTES)?;
    let (policies, governance) = rest.split_first_chunk::<COMMITMENT_BYTES>()?;
    let assets_root = compute_table_root(assets.as_chunks().0.to_vec());
    let assets_root = match governance {
        [0] => assets_root,
        [1, hashes @ ..] => hash_parts(&[b"mesa-validators", &assets_root, hashes]),
        _ => return None,
    };
    let markets_root =
        compute_table_root(markets.chunks(MARKET_BYTES).map(|market| hash_parts(&[market])).collect());
    let markets_root = match *policies == [0; COMMITMENT_BYTES] {
        true => markets_root,
        false => hash_parts(&[b"mesa-policies", &markets_root, policies]),
    };
    Some([[&asset_count[..], &assets_root].concat(), [&market_count[..], &markets_root].concat()])
}

/// Checks that `policy` is the one that the wallet record `wallet` names in `state`.
fn check_policy_proof(policy: &Value, wallet: &[u8], state: &[u8]) -> CheckResult {
    let number = u32::from_le_bytes([wallet[76], wallet[77], wallet[78], wallet[79]]);
    let leaf = Hash::try_from(read_base64(policy, "record")?)
        .map_err(|record| Failure::Wrong(format!("the policy has {} bytes, expected 32", record.len())))?;
    let root = compute_root(policy, number.wrapping_sub(1), leaf)?;
    let count = policy["policyCount"].as_u64().unwrap_or_default() as u32;
    ensure_correct!((1..=count).contains(&number), "the wallet has policy {number}, expected 1 to {count}");
    let markets_root = hex::decode(policy["marketsRoot"].as_str().unwrap_or_default()).unwrap_or_default();
    let tail = blake3::hash(&[b"mesa-policies", &markets_root[..], &count.to_le_bytes(), &root].concat());
    compare_hashes("the policies' root in state", &get_commitment(state, 4)[4..], tail.as_bytes())
}

pub(crate) fn check_account_proof(session: &mut Session, view: View, id: u32) -> CheckResult {
    let answer = require_known(session.read_optional::<GetAccountProof>(view, json!({"account": id}))?)?;
    let proof = &answer.value;
    compare_json("account", &proof["account"], &id.into())?;
    let head = verify_result_proof(session, view, &proof["block"])?;
    let (record, state) = (read_base64(proof, "record")?, read_base64(proof, "state")?);
    let state_hash = blake3::hash(&[b"mesa-state", &state[..]].concat());
    compare_hashes("the hash of state", state_hash.as_bytes(), &head.state_hash)?;
    let leaf = Hash::try_from(record)
        .map_err(|record| Failure::Wrong(format!("record has {} bytes, expected 32", record.len())))?;
    let root = state.get(ACCOUNTS_ROOT_OFFSET..ACCOUNTS_ROOT_OFFSET + 32).unwrap_or_default();
    compare_hashes("the accounts' root in state", root, &compute_root(proof, id, leaf)?)?;
    if let Some(owner) = proof.get("owner") {
        let (wallet, mut record) =
            (u32::from_le_bytes([leaf[0], leaf[1], leaf[2], leaf[3]]), read_base64(owner, "record")?);
        record.extend([0; 128 - WALLET_BYTES]);
        let root = compute_root(owner, wallet, blake3::hash(&record).into())?;
        compare_hashes("the wallets' root in state", &get_commitment(&state, 0)[4..], &root)?;
        if let Some(policy) = proof.get("policy") {
            check_policy_proof(policy, &record, &state)?;
        }
    }
    if proof.get("tradeSequence").is_some() {
        let root = compute_holds_root(&read_base64(proof, "tradeSequence")?, &leaf[..4]);
        compare_hashes(
            "the holds' root in state",
            &get_commitment(&state, 3)[4..],
            &root.unwrap_or_default(),
        )?;
    }
    if proof.get("catalog").is_some() {
        let commitments = compute_catalog_commitments(&read_base64(proof, "catalog")?);
        let expected = [2, 4].map(|index| get_commitment(&state, index).to_vec());
        ensure_correct!(
            commitments == Some(expected),
            "catalog differs from the assets and markets in state"
        );
    }
    session.wait_for_height(answer.height)?;
    let expected = session.get_block(answer.height)?.head.compute_result_hash();
    compare_hashes("the proven result_hash", &head.compute_result_hash(), &expected)
}

#[cfg(test)]
mod tests {
    use mesa_api::PolicyProofInfo;
    use mesa_api::encoding::Base64;
    use mesa_types::catalog::wrap_markets_root;
    use mesa_types::merkle::{self, MerklePath};
    use mesa_types::state::TableCommitment;

    use super::*;

    #[test]
    fn only_the_policy_of_the_wallet_passes() {
        // A policy without guardians is all zero.
        for bytes in [[1, 2], [1, 0], [0, 0]] {
            let (leaves, markets_root) =
                (bytes.map(|byte| mesa_types::Hash([byte; 32])).to_vec(), mesa_types::Hash([9; 32]));
            let tail = wrap_markets_root(
                markets_root,
                TableCommitment { length: 2, root: merkle::compute_root(leaves.clone()) },
            );
            let (record, path) = (Base64(vec![bytes[1]; 32].into()), MerklePath::from_leaves(leaves, 1));
            let policy = json!(PolicyProofInfo { record, path, policy_count: 2, markets_root });
            let state = [&[0; 172][..], &tail.0].concat();
            let is_accepted = |number: u32| {
                check_policy_proof(&policy, &[&[0; 76][..], &number.to_le_bytes()].concat(), &state).is_ok()
            };
            assert_eq!([0, 1, 2].map(is_accepted), [false, bytes[0] == bytes[1], true]);
        }
    }
}
