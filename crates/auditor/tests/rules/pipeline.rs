//! Blocks that are large enough to be hashed and checked on other threads, while the next one runs.

use std::sync::mpsc;

use mesa_auditor::{Auditor, BlockResult, CheckedBlock, Head, Violation, verify_snapshot};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::instructions::*;
use crate::support::*;

const MARKET_COUNT: u32 = 40;

/// Returns a block that creates and funds the markets, and four of 800 requotes, orders, batches and transfers.
fn build_blocks(chain: &Chain) -> Vec<CheckedBlock> {
    let (mut head, mut nonces, rng) = (chain.auditor.get_head(), [0; 4], &mut StdRng::seed_from_u64(1));
    let set_market = |market: u32, instruction: Vec<u8>| {
        [&instruction[..1], &market.to_le_bytes(), &instruction[5..]].concat()
    };
    let mut setup = vec![(0, 0, encode_create_market(1, 2, 5, 10)); MARKET_COUNT as usize - 1];
    for (market, account) in
        (0..MARKET_COUNT).flat_map(|market| [4, 5, 7, 8, 10, 11].map(|account| (market, account)))
    {
        setup.push((account / 3, market, set_market(market, encode_deposit(account, 20_000))));
    }
    let mut draw_instruction = |id: u64| {
        let (wallet, market, price) =
            (rng.random_range(1..4), rng.random_range(0..MARKET_COUNT), 5 * rng.random_range(8..12));
        let quotes =
            Vec::from_iter((0..rng.random_range(0..14)).map(|id| (id, id as u8 % 2, price + id % 2 * 10, 2)));
        let (requote, order) =
            (set_market(market, encode_replace_quotes(&quotes)), (100 + id, id as u8 % 2, price, 3));
        let instruction = match rng.random_range(0..8) {
            0 => encode_transfer(3 * wallet + 1, 1, 1),
            1 => set_market(market, encode_expiring_order(order, GTC, rng.random_range(5..9))),
            2 => encode_atomic_batch(&[requote, set_market(market, encode_cancel_order(9))]),
            _ => requote,
        };
        (wallet, market, instruction)
    };
    let blocks = [setup].into_iter().chain(
        [0, 1, 2, 3].map(|block| (800 * block..800 * (block + 1)).map(&mut draw_instruction).collect()),
    );
    Vec::from_iter(blocks.map(|instructions| {
        let entries = Vec::from_iter(instructions.into_iter().map(|(wallet, market, instruction)| {
            let writes = vec![(5, 0), (3, market), (1, 1), (1, 3 * wallet + 1), (1, 3 * wallet + 2)];
            let draft = Draft {
                nonce: nonces[wallet as usize],
                fee: 2,
                writes,
                ..chain.draft_transaction(wallet, instruction)
            };
            nonces[wallet as usize] += 1;
            [draft.encode_body(), encode![derive_key(wallet), ZERO, ZERO]].concat()
        }));
        let (header, payload) = build_versioned_block(7, &head, head.slot + 1, &entries);
        let block = chain
            .auditor
            .get_checker()
            .check_block_with_verdicts(&header, &payload, &vec![true; entries.len()])
            .unwrap();
        head = Head { slot: head.slot + 1, height: head.height + 1, block_id: block.block_id, ..head };
        block
    }))
}

fn start_blocks(auditor: &mut Auditor, blocks: &[CheckedBlock]) -> Vec<Result<BlockResult, Violation>> {
    let (sender, receiver) = mpsc::channel();
    for (block, sender) in blocks.iter().zip(std::iter::repeat(sender)) {
        auditor.start_block(block).unwrap().deliver_result(move |result| sender.send(result).unwrap());
    }
    receiver.iter().collect()
}

#[test]
fn overlapped_blocks_equal_those_of_a_reloaded_auditor() {
    let mut chain = Chain::new();
    let (blocks, mut snapshot) = (build_blocks(&chain), chain.write_snapshot());
    let results = start_blocks(&mut chain.auditor, &blocks);
    for (block, result) in blocks.iter().zip(&results) {
        let mut auditor = Auditor::load_snapshot(&snapshot[..]).unwrap();
        assert!(auditor.execute_block(block).unwrap() == *result.as_ref().unwrap());
        snapshot.clear();
        auditor.write_snapshot(&mut snapshot).unwrap();
        seal_snapshot(&mut snapshot);
        assert_eq!(verify_snapshot(&snapshot[..]).unwrap(), auditor.get_head());
    }
    assert!(results[1..].iter().flatten().all(|result| result.receipt_bytes.len() > 200_000));
    for start in [3, 0] {
        chain.auditor.rollback_to(&blocks[start].header.parent_id).unwrap();
        assert!(start_blocks(&mut chain.auditor, &blocks[start..]) == results[start..]);
    }
}

#[cfg(feature = "fault-injection")]
#[test]
fn rollback_restores_everything_after_overlapped_violations() {
    let mut chain = Chain::new();
    let blocks = build_blocks(&chain);
    let expected = start_blocks(&mut Chain::new().auditor, &blocks);
    chain.auditor.set_fault(Some(mesa_auditor::Fault::TransferCreatesValue));
    let invariants = start_blocks(&mut chain.auditor, &blocks)
        .into_iter()
        .map(|result| result.err().map(|error| error.invariant));
    assert_eq!(Vec::from_iter(invariants), [None, Some(1), Some(1), Some(1), Some(1)]);
    chain.auditor.set_fault(None);
    chain.auditor.rollback_to(&blocks[0].block_id).unwrap();
    assert!(start_blocks(&mut chain.auditor, &blocks[1..]) == expected[1..]);
}
