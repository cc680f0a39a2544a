//! Reports outcomes from a source's receipts, so that they do not wait for this gateway's executors.
//!
//! The receipts are requested when their block arrives, and usually precede its confirmation. A source is not trusted:
//! the server reports only receipts that the auditor's code hashes to the result of a verified confirmation.

use std::collections::VecDeque;

use mesa_node::feed::protocol::FeedRequest;
use mesa_rpc::RpcServer;
use mesa_types::{Block, BlockId, BlockResult, Hash, ReceiptProof};
use prometheus_client::metrics::counter::Counter;

use crate::link::Link;

/// Leaders send only empty blocks while 32 are unconfirmed.
const MAX_AWAITED_BLOCKS: usize = 48;
/// A payload of this length would delay a confirmation on the same connection by about a millisecond.
const MIN_SEPARATED_PAYLOAD_BYTES: usize = 64 << 10;

/// The part of the server that awaits outcomes.
pub(crate) trait OutcomeReceiver {
    /// See [`RpcServer::find_awaited_subtrees`].
    fn find_awaited_subtrees(&self, block: &Block) -> Vec<bool>;

    /// See [`RpcServer::notify_early_receipts`].
    fn notify_early_receipts(&self, block: &Block, proof: &ReceiptProof, result_hash: Hash);
}

impl OutcomeReceiver for RpcServer {
    fn find_awaited_subtrees(&self, block: &Block) -> Vec<bool> {
        Self::find_awaited_subtrees(self, block)
    }

    fn notify_early_receipts(&self, block: &Block, proof: &ReceiptProof, result_hash: Hash) {
        Self::notify_early_receipts(self, block, proof, result_hash)
    }
}

/// A block whose receipts are requested.
struct AwaitedBlock {
    block: Block,
    subtree_mask: Vec<bool>,
    /// The sources that have not replied.
    source_indexes: Vec<usize>,
    /// The replies whose receipts match their result, which may be false.
    proofs: Vec<ReceiptProof>,
    /// Once it is confirmed, the results from its own to that of the block which the confirmation names.
    results: Vec<BlockResult>,
}

impl AwaitedBlock {
    /// Returns the proof of the confirmed result, and the hash that the confirmation signs.
    fn take_proof(&mut self) -> Option<(ReceiptProof, Hash)> {
        let (result, descendants) = self.results.split_first()?;
        let proof = self.proofs.drain(..).find(|proof| proof.result == *result)?;
        let result_hash = descendants.last().unwrap_or(result).compute_hash();
        Some((ReceiptProof { descendants: descendants.to_vec(), ..proof }, result_hash))
    }

    fn accepts_proof(&self, proof: &ReceiptProof) -> bool {
        let subtree_mask = proof.subtrees.iter().map(|subtree| !subtree.receipts.is_empty());
        // A block's own receipt may be alone in a further subtree.
        subtree_mask.take(self.subtree_mask.len()).eq(self.subtree_mask.iter().copied())
            && proof.descendants.is_empty()
            && mesa_ledger::compute_proven_result_hash(proof) == Some(proof.result.compute_hash())
    }
}

pub(crate) struct EarlyOutcomes<R = RpcServer> {
    receiver: R,
    /// By source. They carry no blocks.
    links: Vec<Link>,
    blocks: VecDeque<AwaitedBlock>,
    /// Counts the blocks whose proofs went to `receiver`.
    proven_count: Counter,
}

impl<R: OutcomeReceiver> EarlyOutcomes<R> {
    pub fn new(receiver: R, links: Vec<Link>, proven_count: Counter) -> Self {
        Self { receiver, links, blocks: VecDeque::new(), proven_count }
    }

    /// Asks the sources at `source_indexes` for the receipts of the unconfirmed `block` that clients await.
    pub fn request_receipts(&mut self, block: &Block, source_indexes: Vec<usize>) {
        let (block_id, subtree_mask) = (block.get_id(), self.receiver.find_awaited_subtrees(block));
        let is_awaited = subtree_mask.contains(&true);
        if is_awaited || block.get_payload().len() >= MIN_SEPARATED_PAYLOAD_BYTES {
            for index in &source_indexes {
                self.links[*index]
                    .send_request(FeedRequest::Receipts { block_id, subtree_mask: subtree_mask.clone() });
            }
        }
        if is_awaited {
            let (block, (proofs, results)) = (block.clone(), Default::default());
            self.blocks.drain(..(self.blocks.len() + 1).saturating_sub(MAX_AWAITED_BLOCKS));
            self.blocks.push_back(AwaitedBlock { block, subtree_mask, source_indexes, proofs, results });
        }
    }

    /// Takes the first reply of the source at `source_index` for each block.
    pub fn handle_proof(&mut self, source_index: usize, proof: ReceiptProof) {
        let Some(index) = self.find_index(proof.result.block_id) else { return };
        let awaited = &mut self.blocks[index];
        if awaited.source_indexes.extract_if(.., |other| *other == source_index).count() > 0
            && awaited.proofs.iter().all(|other| other.result != proof.result)
            && awaited.accepts_proof(&proof)
        {
            awaited.proofs.push(proof);
            self.report_block(index);
        }
    }

    /// `results` are a hash chain, whose last one a verified confirmation names.
    pub fn handle_confirmed(&mut self, results: &[BlockResult]) {
        for (offset, result) in results.iter().enumerate() {
            if let Some(index) = self.find_index(result.block_id) {
                self.blocks[index].results = results[offset..].to_vec();
                self.report_block(index);
            }
        }
    }

    /// Forgets the blocks up to `height`, whose outcomes the gateway's own execution has reported.
    pub fn remove_published(&mut self, height: u64) {
        self.blocks.retain(|awaited| awaited.block.get_header().height > height);
    }

    fn find_index(&self, block_id: BlockId) -> Option<usize> {
        self.blocks.iter().position(|awaited| awaited.block.get_id() == block_id)
    }

    fn report_block(&mut self, index: usize) {
        if let Some((proof, result_hash)) = self.blocks[index].take_proof() {
            self.receiver.notify_early_receipts(&self.blocks[index].block, &proof, result_hash);
            self.blocks.remove(index);
            self.proven_count.inc();
        }
    }
}

#[cfg(test)]
mod tests;
