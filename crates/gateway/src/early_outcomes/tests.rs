use std::cell::RefCell;

use mesa_types::{BlockHeader, ChainId, Code, ReceiptList, Slot, TransactionId};

use super::*;

/// Awaits the second of two subtrees, and records the proofs that it gets.
#[derive(Default)]
struct Receiver(RefCell<Vec<ReceiptProof>>);

impl OutcomeReceiver for &Receiver {
    fn find_awaited_subtrees(&self, _: &Block) -> Vec<bool> {
        vec![false, true]
    }

    fn notify_early_receipts(&self, _: &Block, proof: &ReceiptProof, result_hash: Hash) {
        // The server would record an incident.
        assert_eq!(mesa_ledger::compute_proven_result_hash(proof), Some(result_hash));
        self.0.borrow_mut().push(proof.clone());
    }
}

fn build_block() -> Block {
    let (parent_id, confirmed_id, timestamp_ms, payload_hash) = Default::default();
    let (rules_version, slot, height) = (5, Slot(1), 1);
    let header =
        BlockHeader { rules_version, slot, height, parent_id, confirmed_id, timestamp_ms, payload_hash };
    Block::from_payload(&ChainId([0; 32]), header, Default::default()).unwrap()
}

/// Builds a consistent proof of 100 receipts with `code`.
fn build_proof(code: Code, subtree_mask: &[bool]) -> ReceiptProof {
    let mut receipts = ReceiptList::default();
    (0..100).for_each(|index| receipts.push(TransactionId([index; 32]), code, 0, &[]));
    let result = BlockResult {
        parent_result_hash: Hash::ZERO,
        block_id: build_block().get_id(),
        state_hash: Hash::ZERO,
        receipts_hash: mesa_ledger::compute_receipts_hash(&receipts),
    };
    let roots = mesa_ledger::compute_subtree_roots(&receipts);
    ReceiptProof {
        result,
        descendants: vec![],
        subtrees: mesa_ledger::select_subtrees(&receipts, &roots, subtree_mask),
    }
}

#[test]
fn only_the_proof_of_the_confirmed_result_is_reported_and_only_after_the_confirmation() {
    let proof = build_proof(Code::Applied, &[false, true]);
    let other_proof = build_proof(Code::InsufficientFunds, &[false, true]);
    let child = BlockResult {
        parent_result_hash: proof.result.compute_hash(),
        block_id: BlockId::default(),
        ..proof.result
    };
    let false_proofs = [
        ReceiptProof { result: proof.result, ..other_proof.clone() },
        other_proof,
        build_proof(Code::Applied, &[true, false]),
        ReceiptProof { descendants: vec![child], ..proof.clone() },
    ];
    for (false_proof, confirmation_index) in
        false_proofs.iter().flat_map(|proof| (0..4).map(move |index| (proof, index)))
    {
        let (receiver, links) = (Receiver::default(), (0..3).map(|_| Link::new().0).collect());
        let mut outcomes = EarlyOutcomes::new(&receiver, links, Counter::default());
        outcomes.request_receipts(&build_block(), vec![0, 1]);
        // Source 2 was not asked.
        let mut replies = [(2, &proof), (0, false_proof), (1, &proof)].into_iter();
        for (source_index, proof) in replies.by_ref().take(confirmation_index) {
            outcomes.handle_proof(source_index, proof.clone());
        }
        assert_eq!(*receiver.0.borrow(), []);
        outcomes.handle_confirmed(&[proof.result, child]);
        for (source_index, proof) in replies {
            assert_eq!(*receiver.0.borrow(), []);
            outcomes.handle_proof(source_index, proof.clone());
        }
        assert_eq!(*receiver.0.borrow(), [ReceiptProof { descendants: vec![child], ..proof.clone() }]);
    }
}
