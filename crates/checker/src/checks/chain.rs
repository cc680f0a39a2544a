//! There is one chain: no confirmed or finalized block reverts, and all validators report the same ones.

use std::collections::{BTreeMap, HashMap};

use mesa_api::{Commitment, Context};
use mesa_types::Hash;

use crate::model::MAX_MODEL_RULES_VERSION;
use crate::observations::{Answer, Observations};
use crate::replay::Replay;
use crate::report::CheckReport;

/// The least distance from a root to the block whose confirmation finalizes it (rule L1 of `docs/consensus.md`).
const FINALITY_DEPTH: u64 = 32;

/// Every statement about a height names the same slot, block and result.
pub fn check_block_agreement(observations: &Observations, _: &Replay<'_>, report: &mut CheckReport) {
    let (mut slots, mut blocks) = (HashMap::new(), HashMap::new());
    for (source, context) in observations.list_contexts() {
        if let Some((other_source, other_slot)) = slots.insert(context.height, (source, context.slot)) {
            report.require_condition(context.slot == other_slot, || {
                let (height, slot) = (context.height, context.slot);
                format!("{source}: height {height} has slot {slot}, but {other_slot} at {other_source}")
            });
        }
    }
    for (source, block) in observations.list_blocks() {
        if let Some((other_source, other)) = blocks.insert(block.height, (source, block)) {
            report.require_condition(block == other, || {
                format!("{source}: {block:?}, but {other:?} at {other_source}")
            });
        }
    }
}

/// Each block extends the one below it, in a later slot, and its result hash covers its parent's.
pub fn check_block_chain(observations: &Observations, _: &Replay<'_>, report: &mut CheckReport) {
    let blocks = observations.list_blocks();
    let blocks: BTreeMap<_, _> =
        blocks.into_iter().map(|(source, block)| (block.height, (source, block))).collect();
    for (height, (source, block)) in &blocks {
        let Some((_, parent)) = height.checked_sub(1).and_then(|height| blocks.get(&height)) else {
            continue;
        };
        let (state, receipts) = (&block.state_hash.0, &block.receipts_hash.0);
        let result_hash =
            Hash::digest(&[b"mesa-result", &parent.result_hash.0, &block.id.0, state, receipts]);
        let is_child =
            block.parent_id == parent.id && block.slot > parent.slot && block.result_hash == result_hash;
        report.require_condition(is_child, || format!("{source}: {block:?} does not extend {parent:?}"));
    }
}

/// No block is reported as confirmed before it exists, or as finalized before `FINALITY_DEPTH` descendants exist.
/// A transaction that is signed after such a report therefore executes above those blocks.
pub fn check_commitment_depth(observations: &Observations, replay: &Replay<'_>, report: &mut CheckReport) {
    let compute_existing_height = |context: &Context| {
        context.height + if context.commitment == Commitment::Finalized { FINALITY_DEPTH } else { 0 }
    };
    let mut contexts = observations.list_contexts();
    contexts.sort_by_key(|(source, _)| source.line_number);
    contexts.dedup_by(|(_, later), (_, earlier)| {
        compute_existing_height(later) <= compute_existing_height(earlier)
    });
    for (_, record) in replay.list_ordered_records() {
        let id = record.receipt.id;
        let Some(signed) = observations.transactions.get(&id) else { continue };
        let earlier_count = contexts.partition_point(|(source, _)| source.line_number < signed.line_number);
        let Some((source, context)) = contexts[..earlier_count].last() else { continue };
        let existing_height = compute_existing_height(context);
        report.require_condition(record.height > existing_height, || {
            format!(
                "{source}: {context:?} implies that height {existing_height} exists, but {id} was signed at line {} and has height {}",
                signed.line_number, record.height
            )
        });
    }
}

/// Headers belong to the chain, their rules version never falls, and `getStatus` reports that of its confirmed block.
pub fn check_rules_version(observations: &Observations, replay: &Replay<'_>, report: &mut CheckReport) {
    let block_ids: HashMap<_, _> =
        observations.list_blocks().into_iter().map(|(_, block)| (block.height, block.id)).collect();
    let mut headers = observations.list_headers();
    headers.sort_by_key(|(_, header)| (header.height, std::cmp::Reverse(header.rules_version)));
    let mut min_version = 1;
    for (source, header) in headers {
        let (height, version) = (header.height, header.rules_version);
        report.require_condition((min_version..=MAX_MODEL_RULES_VERSION).contains(&version), || {
            format!("{source}: height {height} has rules version {version}, expected {min_version} to {MAX_MODEL_RULES_VERSION}")
        });
        min_version = version;
        if let Some(expected) = block_ids.get(&height) {
            let actual = header.compute_id(&observations.header.genesis.chain_id);
            report.require_equal(source, "id of the header", &actual, expected);
        }
    }
    for call in &observations.calls {
        if let Answer::GetStatus(_, status) = &call.answer
            && let Some(expected) = replay.rules_versions.find_version(status.confirmed_height)
        {
            report.require_equal(call.source, "rulesVersion", &status.rules_version, &expected);
        }
    }
}
