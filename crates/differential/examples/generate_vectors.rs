//! Prints `docs/execution-vectors.json`: short random blocks, each kept only if it covers a new case.

use std::collections::HashSet;

use mesa_differential::{
    Chain, ExecutorPair, Generator, Profile, Signing, VECTOR_WALLET_COUNT, configure_vector_genesis,
};
use mesa_executor::Strategy;
use mesa_types::{ExecutedBlock, Transaction};
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::json;

/// Lists each result code, and each pair of an instruction (or the end of the block) and an event that it emitted.
fn list_cases(executed: &ExecutedBlock) -> Vec<String> {
    let mut entries = executed.block.iter_entries();
    let cases = executed.receipts.iter().flat_map(|receipt| {
        let transaction = entries.next().and_then(|entry| Transaction::decode(entry).ok());
        let tag = transaction.map(|transaction| std::mem::discriminant(&transaction.body.instruction));
        let is_applied = receipt.get_code() == mesa_types::Code::Applied;
        let events = receipt.iter_events().filter(move |_| is_applied);
        (events.map(move |event| format!("{tag:?} {:?}", std::mem::discriminant(&event))))
            .chain([format!("{:?}", receipt.get_code())])
    });
    cases.collect()
}

fn main() {
    let mut pair =
        ExecutorPair::new(Chain::new(VECTOR_WALLET_COUNT, configure_vector_genesis), Signing::Real);
    let snapshot = hex::encode(pair.chain.encode_snapshot());
    let (mut random, mut covered, mut blocks) = (StdRng::seed_from_u64(0), HashSet::new(), Vec::new());
    for attempt in 0..40_000 {
        let profile = Profile {
            wallet_count: VECTOR_WALLET_COUNT,
            max_entry_count: 0,
            error_rate: if attempt < 5_000 { 0 } else { 40 },
            block_cost_limit: 0,
            signing: Signing::Real,
        };
        let parent = pair.chain.clone();
        let entries = Generator::new(&mut random, profile, &parent).generate_entries(3);
        let executed = pair.execute_block(parent.build_block(&entries), Strategy::Serial);
        let cases = list_cases(&executed);
        if executed.block.get_payload().len() > 2_000 || cases.iter().all(|case| covered.contains(case)) {
            pair.roll_back_to(parent);
            continue;
        }
        covered.extend(cases);
        blocks.push(json!({
            "header": hex::encode(executed.block.get_header().encode()),
            "payload": hex::encode(executed.block.get_payload()),
            "block_id": executed.block.get_id(),
            "receipts": Vec::from_iter(executed.receipts.iter().map(|receipt| hex::encode(receipt.as_bytes()))),
            "state_hash": executed.result.state_hash,
            "receipts_hash": executed.result.receipts_hash,
            "result_hash": executed.result.compute_hash(),
        }));
    }
    let final_snapshot = hex::encode(pair.chain.encode_snapshot());
    println!(
        "{:#}",
        json!({"version": 1, "snapshot": snapshot, "blocks": blocks, "final_snapshot": final_snapshot})
    );
}
