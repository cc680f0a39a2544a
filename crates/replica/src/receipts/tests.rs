use mesa_types::confirmation::SignatureData;
use mesa_types::{
    BlockHeader, BlockId, BlockResult, ChainId, Code, QuorumSignature, ReceiptList, ReceiptSubtree,
    SignerSet, TransactionId, Vote,
};

use super::*;
use crate::test_blocks::{build_block, build_executed_block};

const SLOT_DURATION: Duration = Duration::from_millis(20);
const RECEIPT_COUNT: u8 = 200;
const SUBTREE_MASK: [bool; 4] = [false, true, false, true];

#[derive(Default)]
struct TestHost {
    /// The published blocks, from height 1.
    chain: Vec<Arc<ExecutedBlock>>,
    subtree_mask: Vec<bool>,
    frames: Vec<(ValidatorId, Bytes)>,
    proofs: Vec<ReceiptProof>,
}

impl ReceiptHost for TestHost {
    fn get_confirmed_height(&self) -> u64 {
        self.chain.len() as u64
    }

    fn get_recent_block(&self, height: u64) -> Option<Arc<ExecutedBlock>> {
        self.chain.get(height.checked_sub(1)? as usize).cloned()
    }

    fn find_awaited_subtrees(&self, _block: &Block) -> Vec<bool> {
        self.subtree_mask.clone()
    }

    fn is_connected(&self, _peer: ValidatorId) -> bool {
        true
    }

    fn send_frame(&mut self, peer: ValidatorId, _channel: Channel, frame: Bytes) {
        self.frames.push((peer, frame));
    }

    fn publish_early_receipts(&mut self, _: Block, proof: ReceiptProof, _: Hash, _: Duration) {
        self.proofs.push(proof);
    }
}

fn build_chain(block_count: usize) -> Vec<Arc<ExecutedBlock>> {
    let (mut parent_id, mut parent_result_hash) = (BlockId([1; 32]), Hash::ZERO);
    let build_child = |height| {
        let template = build_block(height + 3, height);
        let header = BlockHeader { parent_id, ..*template.get_header() };
        let block = Block::new(&ChainId([2; 32]), header, template.get_payload().clone()).unwrap();
        let mut executed = build_executed_block(&block, &[]);
        (0..RECEIPT_COUNT)
            .for_each(|index| executed.receipts.push(TransactionId([index; 32]), Code::Applied, 0, &[]));
        let receipts_hash = mesa_ledger::compute_receipts_hash(&executed.receipts);
        executed.result = BlockResult { parent_result_hash, receipts_hash, ..executed.result };
        (parent_id, parent_result_hash) = (block.get_id(), executed.result.compute_hash());
        Arc::new(executed)
    };
    (1..=block_count as u64).map(build_child).collect()
}

/// A validator that has executed nothing of `chain`, whose last block validators 1 to 4 have confirmed.
struct Requester {
    chain: Vec<Arc<ExecutedBlock>>,
    exchange: ReceiptExchange,
    host: TestHost,
    now: Duration,
}

impl Requester {
    fn new(block_count: usize) -> Self {
        let host = TestHost { subtree_mask: SUBTREE_MASK.into(), ..Default::default() };
        let exchange = ReceiptExchange::new(SLOT_DURATION, 0);
        Self { chain: build_chain(block_count), exchange, host, now: Duration::ZERO }
    }

    fn post_event(&mut self, event: ReceiptEvent) {
        self.exchange.handle_event(self.now, event, &mut self.host);
    }

    fn advance_to_deadline(&mut self) {
        self.now = self.exchange.get_next_deadline().unwrap();
        self.post_event(ReceiptEvent::Tick);
    }

    fn start_fetch(&mut self, height: usize) {
        let tip = self.chain.last().unwrap();
        let (slot, block_id, result_hash) =
            (tip.block.get_header().slot, tip.block.get_id(), tip.result.compute_hash());
        let vote = Vote { slot, block_id, result_hash, root_id: block_id, root_result_hash: result_hash };
        let mut signers = SignerSet::new(5);
        for index in 1..5 {
            signers.insert(ValidatorId(index));
        }
        let signature = QuorumSignature { signers, data: SignatureData::Ed25519(Vec::new()) };
        let block = self.chain[height - 1].block.clone();
        self.post_event(ReceiptEvent::ConfirmedAhead(block, Box::new(Confirmation { vote, signature })));
        // Only the request for the block that the executors have reached is delayed.
        if height == 1 {
            assert!(self.host.frames.is_empty());
            self.advance_to_deadline();
        }
    }

    /// Returns the peer of the last request, and its honest reply. The peer has published only the first block.
    fn serve_request(&mut self) -> (ValidatorId, Bytes) {
        let (peer, request) = self.host.frames.pop().unwrap();
        let mut host = TestHost { chain: self.chain[..1].into(), ..Default::default() };
        let mut server = ReceiptExchange::new(SLOT_DURATION, 0);
        let results = self.chain.iter().cloned().map(ReceiptEvent::Executed);
        for event in results.chain([ReceiptEvent::Frame(ValidatorId(0), request)]) {
            server.handle_event(self.now, event, &mut host);
        }
        (peer, host.frames.pop().unwrap().1)
    }

    fn answer_request(&mut self, latency: Duration) -> ValidatorId {
        let (peer, reply) = self.serve_request();
        self.now += latency;
        self.post_event(ReceiptEvent::Frame(peer, reply));
        peer
    }
}

#[test]
fn only_the_awaited_subtrees_are_fetched_for_a_block_and_its_ancestors() {
    let mut requester = Requester::new(3);
    for height in 1..=3 {
        requester.start_fetch(height);
        requester.answer_request(Duration::ZERO);
        let (proof, executed) = (requester.host.proofs.pop().unwrap(), &requester.chain[height - 1]);
        assert_eq!((proof.result, proof.descendants.len()), (executed.result, 3 - height));
        for index in 0..256 {
            let expected = executed.receipts.get(index).filter(|_| SUBTREE_MASK[index / 64]);
            assert_eq!(proof.get_receipt(index), expected);
        }
    }
    requester.host.subtree_mask.fill(false);
    requester.start_fetch(3);
    assert_eq!((requester.host.frames.len(), requester.exchange.get_next_deadline()), (0, None));
}

#[test]
fn a_false_reply_is_discarded_and_another_peer_is_asked_at_once() {
    fn set_receipts(proof: &mut ReceiptProof, ids: std::ops::Range<u8>, code: Code) {
        let receipts = &mut proof.subtrees[1].receipts;
        *receipts = ReceiptList::default();
        ids.for_each(|id| receipts.push(TransactionId([id; 32]), code, 0, &[]));
    }
    fn forge_subtree(proof: &mut ReceiptProof) {
        set_receipts(proof, 64..128, Code::InsufficientFunds);
        proof.subtrees[1].root = mesa_ledger::compute_subtree_roots(&proof.subtrees[1].receipts)[0];
    }
    fn forge_result(proof: &mut ReceiptProof) {
        let forged =
            build_executed_block(&build_block(4, 1), &[Code::InsufficientFunds; RECEIPT_COUNT as usize]);
        let roots = mesa_ledger::compute_subtree_roots(&forged.receipts);
        proof.subtrees = mesa_ledger::select_subtrees(&forged.receipts, &roots, &SUBTREE_MASK);
        proof.result.receipts_hash = forged.result.receipts_hash;
    }
    let faults: [fn(&mut ReceiptProof); _] = [
        |proof| set_receipts(proof, 64..128, Code::InsufficientFunds),
        |proof| set_receipts(proof, 65..129, Code::Applied),
        |proof| set_receipts(proof, 64..127, Code::Applied),
        |proof| set_receipts(proof, 64..129, Code::Applied),
        |proof| set_receipts(proof, 64..64, Code::Applied),
        forge_subtree,
        forge_result,
        |proof| proof.subtrees.swap(1, 3),
        |proof| proof.subtrees.truncate(3),
        |proof| proof.descendants.push(proof.result),
    ];
    for (fault_index, fault) in faults.into_iter().enumerate() {
        for block_count in [1, 3] {
            let mut requester = Requester::new(block_count);
            requester.start_fetch(1);
            let (peer, reply) = requester.serve_request();
            let Some(ReceiptMessage::Reply(expected)) = ReceiptMessage::decode(&reply) else {
                panic!("expected a reply")
            };
            let mut proof = expected.clone();
            fault(&mut proof);
            requester.post_event(ReceiptEvent::Frame(peer, reply.slice(..reply.len() - 1)));
            requester.post_event(ReceiptEvent::Frame(peer, ReceiptMessage::Reply(proof).encode()));
            assert!(requester.host.proofs.is_empty(), "fault {fault_index} was published");
            assert_ne!(requester.answer_request(Duration::ZERO), peer);
            assert_eq!(requester.host.proofs, [expected]);
        }
    }
}

#[test]
fn timeouts_move_a_fetch_to_other_peers_until_the_attempt_limit() {
    let mut requester = Requester::new(2);
    requester.start_fetch(1);
    (0..MAX_ATTEMPTS).for_each(|_| requester.advance_to_deadline());
    assert_eq!(requester.exchange.get_next_deadline(), None);
    requester.start_fetch(2);
    let mut peers = Vec::from_iter(requester.host.frames.iter().map(|(peer, _)| peer.0));
    peers.sort();
    assert_eq!(peers, [1, 2, 3, 4]);
}

#[test]
fn the_fastest_peer_is_asked_again() {
    let mut requester = Requester::new(8);
    let peers = Vec::from_iter((1..).zip([30, 15, 35, 25, 15, 15, 45, 25]).map(|(height, latency_ms)| {
        requester.start_fetch(height);
        requester.answer_request(Duration::from_millis(latency_ms))
    }));
    assert_eq!(peers[4..], [peers[1], peers[1], peers[1], peers[3]]);
    assert_ne!(peers[1], peers[3]);
}

#[test]
fn a_peer_is_served_each_height_at_most_once() {
    let host = TestHost { chain: build_chain(BLOCK_WINDOW + 2), ..Default::default() };
    let mut server = ReceiptServer::default();
    let mut is_served = |peer, height: u64| {
        let confirmed_id = host.get_recent_block(height).unwrap_or(host.chain[0].clone()).block.get_id();
        let request = ReceiptRequest { height, confirmed_id, subtree_mask: vec![true; 1000] };
        server.build_proof(ValidatorId(peer), request, &host).is_some()
    };
    let last_height = host.get_confirmed_height();
    assert!([2, 1].into_iter().chain(3..=last_height).all(|height| is_served(1, height)));
    assert!(!(0..=last_height + 1).chain([u64::MAX]).any(|height| is_served(1, height)));
    assert!(is_served(2, 1));
}

#[test]
fn messages_keep_their_encoding() {
    let request =
        ReceiptRequest { height: 7, confirmed_id: BlockId([1; 32]), subtree_mask: vec![false, true] };
    let request_bytes = [&[130, 0, 7, 0, 0, 0, 0, 0, 0, 0][..], &[1; 32], &[2, 0, 0, 0, 0, 1]].concat();
    let result = BlockResult {
        parent_result_hash: Hash([2; 32]),
        block_id: BlockId([3; 32]),
        state_hash: Hash([4; 32]),
        receipts_hash: Hash([5; 32]),
    };
    let result_bytes = [[2; 32], [3; 32], [4; 32], [5; 32]].concat();
    let mut subtree = ReceiptSubtree { root: Hash([6; 32]), receipts: ReceiptList::default() };
    subtree.receipts.push(TransactionId([7; 32]), Code::Applied, 0, &[]);
    let subtree_bytes = [&[6; 32][..], &[40, 0, 0, 0], &[7; 32], &[0; 8]].concat();
    let reply = ReceiptProof { result, descendants: vec![result], subtrees: vec![subtree] };
    let reply_bytes =
        [&[130, 1][..], &result_bytes, &[1, 0, 0, 0], &result_bytes, &[1, 0, 0, 0], &subtree_bytes].concat();
    for (message, expected) in
        [(ReceiptMessage::Request(request), request_bytes), (ReceiptMessage::Reply(reply), reply_bytes)]
    {
        assert_eq!(message.encode(), expected);
        assert_eq!(ReceiptMessage::decode(&expected), Some(message));
    }
}
