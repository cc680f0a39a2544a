//! Both executors reproduce the specification's vectors. `examples/generate_vectors` writes those of the latest version.

use std::collections::HashSet;

use mesa_differential::{CHAIN_ID, ExecutorPair, Signing, build_vector_genesis};
use mesa_executor::Strategy;
use mesa_types::{Block, BlockHeader, Code};
use serde_json::Value;

fn decode_hex(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}

#[test]
fn both_executors_reproduce_the_vectors_of_version_1() {
    let missing = replay_vectors(1, include_str!("../../../docs/execution-vectors.json"));
    assert_eq!(missing, [Code::LimitExceeded, Code::SeatSuspended]);
}

#[test]
fn both_executors_reproduce_the_vectors_of_version_2() {
    assert_eq!(
        replay_vectors(2, include_str!("../../../docs/execution-vectors-2.json")),
        [Code::LimitExceeded]
    );
}

#[test]
fn both_executors_reproduce_the_vectors_of_version_3() {
    assert_eq!(
        replay_vectors(3, include_str!("../../../docs/execution-vectors-3.json")),
        [Code::LimitExceeded]
    );
}

#[test]
fn both_executors_reproduce_the_vectors_of_version_4() {
    assert_eq!(
        replay_vectors(4, include_str!("../../../docs/execution-vectors-4.json")),
        [Code::LimitExceeded]
    );
}

#[test]
fn both_executors_reproduce_the_vectors_of_version_5() {
    assert_eq!(
        replay_vectors(5, include_str!("../../../docs/execution-vectors-5.json")),
        [Code::LimitExceeded]
    );
}

#[test]
fn both_executors_reproduce_the_vectors_of_version_7() {
    let missing = replay_vectors(7, include_str!("../../../docs/execution-vectors-7.json"));
    let is_earlier = |code: &Code| *code as u16 <= Code::CancelOnly as u16 && *code != Code::SequenceTooLong;
    assert!(missing.iter().all(is_earlier), "no receipt has one of {missing:?}");
}

/// Returns the codes of `rules_version` that no receipt has.
fn replay_vectors(rules_version: u8, json: &str) -> Vec<Code> {
    let vectors: Value = serde_json::from_str(json).unwrap();
    let mut pair = ExecutorPair::new(build_vector_genesis(rules_version), Signing::Real);
    assert_eq!(pair.chain.encode_snapshot(), decode_hex(&vectors["snapshot"]));
    let mut codes = HashSet::new();
    for vector in vectors["blocks"].as_array().unwrap() {
        let header: BlockHeader = borsh::from_slice(&decode_hex(&vector["header"])).unwrap();
        let block = Block::new(&CHAIN_ID, header, decode_hex(&vector["payload"]).into()).unwrap();
        let executed = pair.execute_block(block, Strategy::Parallel);
        let receipts: Vec<_> =
            executed.receipts.iter().map(|receipt| hex::encode(receipt.as_bytes())).collect();
        assert_eq!(Value::from(receipts), vector["receipts"]);
        assert_eq!(executed.block.get_id().to_string(), vector["block_id"]);
        assert_eq!(executed.result.state_hash.to_string(), vector["state_hash"]);
        assert_eq!(executed.result.receipts_hash.to_string(), vector["receipts_hash"]);
        assert_eq!(executed.result.compute_hash().to_string(), vector["result_hash"]);
        codes.extend(executed.receipts.iter().map(|receipt| receipt.get_code()));
    }
    assert_eq!(pair.chain.encode_snapshot(), decode_hex(&vectors["final_snapshot"]));
    let last_code = match rules_version {
        ..3 => Code::SeatSuspended as u16,
        3 | 4 => Code::ChangePending as u16,
        5 => Code::CancelOnly as u16,
        _ => 255,
    };
    let is_defined = |code: &Code| *code != Code::SequenceTooLong || rules_version >= 7;
    (0..=last_code)
        .filter_map(Code::from_number)
        .filter(is_defined)
        .filter(|code| !codes.contains(code))
        .collect()
}
