//! ZIP-215 edge cases get one verdict from both executors, whatever the batch around them.

use mesa_differential::{Chain, ExecutorPair, Signing};
use mesa_executor::Strategy;
use mesa_types::{Code, Instruction};

const EDGE_CASES: &str = include_str!("../../crypto/tests/data/ed25519-edge-cases.txt");

#[test]
fn edge_case_signatures_have_one_verdict_in_every_batch() {
    // Under version 1, every entry of a block gets a verdict.
    let genesis = Chain { rules_version: 1, ..Chain::new(4, |_| {}) };
    let mut pair = ExecutorPair::new(genesis.clone(), Signing::Real);
    let body = genesis.build_body(1, 0, Instruction::Noop).encode();
    let lines: Vec<Vec<&str>> = EDGE_CASES
        .lines()
        .filter(|line| !line.starts_with('#'))
        .map(|line| line.split(' ').collect())
        .collect();
    let entries: Vec<Vec<u8>> = lines
        .iter()
        .map(|fields| [body.clone(), hex::decode([fields[2], fields[3]].concat()).unwrap()].concat())
        .collect();
    let valid_entries = genesis.sign_all(Signing::Real, vec![(2, Instruction::Noop); 20]);

    let mut run_in_batches = |batch_size: usize, companions: &[Vec<u8>]| {
        let mut codes = Vec::new();
        for batch in entries.chunks(batch_size) {
            let executed =
                pair.execute_block(genesis.build_block(&[companions, batch].concat()), Strategy::Auto);
            let mut block_codes = executed.receipts.iter().map(|receipt| receipt.get_code());
            assert!(block_codes.by_ref().take(companions.len()).all(|code| code == Code::Applied));
            codes.extend(block_codes.take(batch.len()));
            pair.roll_back_to(genesis.clone());
        }
        codes
    };
    let expected = run_in_batches(1, &[]);
    for batch_size in [1, 7, 64, entries.len()] {
        assert_eq!(run_in_batches(batch_size, &valid_entries), expected, "batch size {batch_size}");
    }
    let chain = Chain { rules_version: 2, ..genesis.clone() };
    for start in 0..entries.len() {
        let batch = &entries[start..entries.len().min(start + 12)];
        let executed = pair.execute_block(chain.build_block(batch), Strategy::Auto);
        let mut has_ended = false;
        for (receipt, code) in executed.receipts.iter().zip(&expected[start..][..batch.len()]) {
            assert_eq!(
                receipt.get_code(),
                if has_ended { Code::BlockCostExceeded } else { *code },
                "start {start}"
            );
            has_ended |= *code == Code::InvalidSignature;
        }
        pair.roll_back_to(genesis.clone());
    }
    // A pair of small-order points is valid for every message, so only the wallet's key stops it.
    for (fields, code) in lines.iter().zip(&expected).filter(|(fields, _)| fields[0] == "small_order_pair") {
        assert_eq!(*code, Code::UnauthorizedKey, "{fields:?}");
    }
    assert!(expected.contains(&Code::UnauthorizedKey) && expected.contains(&Code::InvalidSignature));
}
