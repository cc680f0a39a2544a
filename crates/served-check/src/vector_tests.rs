//! Deterministic tests on the blocks of `docs/execution-vectors-5.json`.

use std::sync::Arc;

use mesa_auditor::records::Hold;
use mesa_auditor::transaction::Instruction;
use mesa_auditor::{Auditor, GenesisValidators, Table};
use serde_json::{Value, json};

use crate::block::AuditedBlock;
use crate::clock::Clock;
use crate::expected::encode_record;
use crate::feed::{Feed, Source, copy_small_tables};
use crate::messages::MessageChecker;
use crate::parts::list_indexed_references;
use crate::reference::Reference;
use crate::targets::Targets;
use crate::verdict::Failure;
use crate::window::Window;

/// Executes and confirms each block, and then calls `visit`.
fn replay_vectors(mut visit: impl FnMut(&Auditor, &Window, &AuditedBlock)) {
    let vectors: Value =
        serde_json::from_str(include_str!("../../../docs/execution-vectors-5.json")).unwrap();
    let decode_hex = |text: &Value| hex::decode(text.as_str().unwrap()).unwrap();
    let mut auditor = Auditor::load_snapshot(&decode_hex(&vectors["snapshot"])[..]).unwrap();
    auditor.set_genesis(&GenesisValidators::parse_json(vectors["genesis"].to_string().as_bytes()).unwrap());
    let (feed, mut window) = (Feed::new(Source::Local, auditor.get_head().height), Window::default());
    for block in vectors["blocks"].as_array().unwrap() {
        let (header, payload) = (decode_hex(&block["header"]), decode_hex(&block["payload"]));
        let checked = auditor.get_checker().check_block(&header, &payload).unwrap();
        let (result, head) = (auditor.execute_block(&checked).unwrap(), auditor.get_head());
        feed.observe_block(&auditor, &header, payload.into(), Arc::new(result));
        feed.confirm_block(head.block_id, head.height, head.compute_result_hash());
        window.push_block(feed.confirmed_blocks.1.try_recv().unwrap());
        window.advance_base(head.height.saturating_sub(3));
        visit(&auditor, &window, window.get_tip().unwrap());
    }
}

#[test]
fn live_holds_equal_those_of_the_auditor() {
    let mut hold_count = 0;
    replay_vectors(|auditor, window, block| {
        let mut expected: Vec<Hold> = bytemuck::pod_collect_to_vec(&auditor.get_table_bytes(Table::Holds));
        expected.retain(|hold| hold.amount > 0);
        let mut actual = Vec::from_iter(window.iter_live_holds(block.head.height).unwrap());
        for holds in [&mut actual, &mut expected] {
            holds.sort_by_key(|hold| (hold.from, hold.hold_id));
        }
        assert_eq!(actual, expected);
        hold_count += actual.len();
    });
    assert!(hold_count > 0, "the vectors have no live hold");
}

#[test]
fn record_of_a_batch_has_a_reference_only_if_it_was_requested() {
    let clock =
        Clock::from_genesis_json(br#"{"slot_duration_ms": 10, "validators": [{"stake": 1}]}"#).unwrap();
    let mut reference_count = 0;
    replay_vectors(|_, window, block| {
        for (index, receipt) in block.iter_receipts().filter(|(_, receipt)| !receipt.is_rejected()) {
            let Some(view) = block.get_transaction(index).filter(|view| view.reference.is_empty()) else {
                continue;
            };
            for text in list_indexed_references(&view, &receipt).into_iter().flat_map(str::from_utf8) {
                let mut record = encode_record(
                    block.head.slot,
                    (block.head.height, index),
                    block.get_entry(index),
                    &receipt,
                );
                record["reference"] = text.into();
                record["timestampMs"] = block.header.timestamp_ms.into();
                let is_wrong = |requested_reference| {
                    let checker =
                        MessageChecker { window, clock: &clock, source: Source::Remote, requested_reference };
                    matches!(
                        checker.check_message(&json!({"result": {"value": record}}), 0),
                        Err(Failure::Wrong(_))
                    )
                };
                assert_eq!([Some(text), Some("another reference"), None].map(is_wrong), [false, true, true]);
                reference_count += 1;
            }
        }
    });
    assert!(reference_count > 0, "the vectors have no batch with a UTF-8 reference");
}

#[test]
fn targets_include_the_seats_that_an_atomic_batch_changes_without_an_order_event() {
    let mut seat_count = 0;
    replay_vectors(|_, _, block| {
        for index in 0..block.count_receipts() {
            let Some(view) = block.get_transaction(index) else { continue };
            let Instruction::AtomicBatch(instructions) = view.transaction.instruction else { continue };
            for instruction in instructions {
                if let Instruction::Deposit { market, .. }
                | Instruction::Withdraw { market, .. }
                | Instruction::ScheduleCancel { market, .. } = instruction
                {
                    assert!(
                        Targets::from_receipt(block, index)
                            .seats
                            .contains(&(market, view.transaction.sender.wallet))
                    );
                    seat_count += 1;
                }
            }
        }
    });
    assert!(seat_count > 0, "the vectors have no such batch");
}

#[test]
fn tables_are_copied_only_for_a_sampled_feed() {
    replay_vectors(|auditor, _, _| {
        for is_sampled in [false, true] {
            let feed = Feed::from_reference(Reference::new(auditor, Box::new(drop)), is_sampled);
            assert_eq!(feed.sample_state(auditor).tables.is_some(), is_sampled);
        }
    });
}

/// The table has up to 2^28 records of 32 bytes, and the auditor executes no block during the copy.
#[test]
#[should_panic(expected = "the auditor's thread copied the whole hold table")]
fn known_issue_the_sampled_check_copies_the_whole_hold_table() {
    let mut lengths = (0, 0);
    replay_vectors(|auditor, _, _| {
        let copied_bytes = copy_small_tables(auditor).get(&Table::Holds).map_or(0, Vec::len);
        lengths = (copied_bytes, auditor.get_table_bytes(Table::Holds).len());
    });
    let (copied_bytes, table_bytes) = lengths;
    assert!(table_bytes > 0, "the vectors have no hold");
    assert!(copied_bytes < table_bytes, "the auditor's thread copied the whole hold table");
}
