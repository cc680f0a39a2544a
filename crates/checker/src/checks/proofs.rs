//! Proofs verify as `docs/api.md` describes, and prove what the model expects.

use std::collections::HashMap;

use anyhow::{Context, ensure};
use mesa_api::{
    AccountInfo, AccountProofInfo, BlockSummary, Commitment, Receipt, ReceiptProofInfo, ResultProof,
};
use mesa_types::{AccountId, BlockResult, Hash, ReceiptView, TransactionId};

use super::validator_sets::ValidatorSets;
use crate::observations::{Answer, Observations};
use crate::replay::Replay;
use crate::report::CheckReport;

/// The offset in a proof's `state` of the root of the account table.
const ACCOUNT_ROOT_OFFSET: usize = 24 + 36 + 4;

struct Verifier<'a> {
    sets: ValidatorSets,
    replay: &'a Replay<'a>,
    blocks: HashMap<u64, &'a BlockSummary>,
}

pub fn check_proofs(observations: &Observations, replay: &Replay<'_>, report: &mut CheckReport) {
    let Some(sets) = ValidatorSets::new(observations, report) else { return };
    let blocks = observations.list_blocks().into_iter().map(|(_, block)| (block.height, block)).collect();
    let verifier = Verifier { sets, replay, blocks };
    for call in &observations.calls {
        let commitment = call.options.unwrap_or_default().commitment;
        let result = match &call.answer {
            Answer::GetAccountProof(method, proof) => {
                verifier.verify_account(method.account, proof, commitment)
            }
            Answer::GetReceiptProof(method, proof) => verifier.verify_receipt(method.id, proof, commitment),
            _ => continue,
        };
        report.require_none(result.err().map(|error| format!("{}: {error:#}", call.source)));
    }
}

/// Verifies that `results` is a chain, and returns its first result and the hash of its last.
pub fn link_results(results: &[BlockResult]) -> anyhow::Result<(BlockResult, Hash)> {
    let (first, last) = results.first().zip(results.last()).context("results is empty")?;
    let is_linked = results.windows(2).all(|pair| pair[1].parent_result_hash == pair[0].compute_hash());
    ensure!(is_linked, "a parent_result_hash differs from the preceding result_hash");
    Ok((*first, last.compute_hash()))
}

impl Verifier<'_> {
    /// Returns the proven result.
    fn verify_block(&self, proof: &ResultProof, commitment: Commitment) -> anyhow::Result<BlockResult> {
        let ResultProof { header, results, confirmation } = proof;
        let confirmation = &confirmation.as_ref().context("the proof has no confirmation")?.0;
        let ((first, last_hash), vote) = (link_results(results)?, confirmation.vote);
        ensure!(
            vote.slot >= header.slot,
            "the vote has slot {}, expected at least {}",
            vote.slot,
            header.slot
        );
        let committee = self.sets.get_committee(vote.slot);
        let (actual, expected) = (first.block_id, header.compute_id(&committee.get_chain_id()));
        ensure!(actual == expected, "the first block id is {actual}, expected {expected}");
        committee.verify_confirmation(confirmation)?;
        let is_confirmed = commitment == Commitment::Confirmed && last_hash == vote.result_hash;
        ensure!(
            is_confirmed || last_hash == vote.root_result_hash,
            "{vote:?} does not make {last_hash} {commitment}"
        );
        if let Some(block) = self.blocks.get(&header.height) {
            let (actual, expected) = (first.compute_hash(), block.result_hash);
            ensure!(
                actual == expected,
                "a quorum signed result {actual} at height {}, expected {expected}",
                header.height
            );
        }
        Ok(first)
    }

    fn verify_account(
        &self,
        id: AccountId,
        proof: &AccountProofInfo,
        commitment: Commitment,
    ) -> anyhow::Result<()> {
        let result = self.verify_block(&proof.block, commitment)?;
        let record =
            <[u8; 32]>::try_from(&proof.record.0[..]).context("the record does not have 32 bytes")?;
        let root = proof.path.compute_root(id.0, Hash(record));
        let has_root = proof.state.0.get(ACCOUNT_ROOT_OFFSET..ACCOUNT_ROOT_OFFSET + 32) == Some(&root.0[..]);
        let state_hash = Hash::digest(&[b"mesa-state", &proof.state.0]);
        ensure!(
            has_root && state_hash == result.state_hash,
            "the path does not lead to {}",
            result.state_hash
        );
        let state = self.replay.get_state(proof.block.header.height);
        if let Some(expected @ AccountInfo { wallet, asset, balance, held, .. }) =
            state.and_then(|state| state.find_account(id))
        {
            let fields = [
                &wallet.0.to_le_bytes()[..],
                &asset.0.to_le_bytes(),
                &balance.to_le_bytes(),
                &held.to_le_bytes(),
            ];
            ensure!(
                record.starts_with(&fields.concat()),
                "the proven record is {record:?}, expected {expected:?}"
            );
        }
        Ok(())
    }

    fn verify_receipt(
        &self,
        id: TransactionId,
        proof: &ReceiptProofInfo,
        commitment: Commitment,
    ) -> anyhow::Result<()> {
        let result = self.verify_block(&proof.block, commitment)?;
        let root = proof.path.compute_root(proof.entry_index, Hash::digest(&[&proof.receipt.0]));
        ensure!(root == result.receipts_hash, "the path leads to {root}, expected {}", result.receipts_hash);
        let receipt = Receipt::from(ReceiptView::decode_prefix(&mut &proof.receipt.0[..])?);
        let actual = (proof.block.header.height, proof.entry_index, &receipt);
        let expected =
            self.replay.find_record(&id).map(|record| (record.height, record.entry_index, &record.receipt));
        let is_unresolved = expected.is_none() && actual.0 > self.replay.complete_height;
        ensure!(
            is_unresolved || Some(actual) == expected,
            "the proven receipt is {actual:?}, expected {expected:?}"
        );
        Ok(())
    }
}
