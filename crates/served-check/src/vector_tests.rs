//! Deterministic tests on the blocks of `docs/execution-vectors-5.json`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use mesa_auditor::records::Hold;
use mesa_auditor::transaction::Instruction;
use mesa_auditor::{Auditor, GenesisValidators, Table};
use serde_json::{Value, json};

use crate::block::AuditedBlock;
use crate::clock::Clock;
use crate::expected::encode_record;
use crate::feed::{Feed, Source};
use crate::messages::MessageChecker;
use crate::parts::list_indexed_references;
use crate::reference::Reference;
use crate::session::{Connection, Session};
use crate::targets::Targets;
use crate::verdict::Failure;
use crate::window::Window;

/// Executes and confirms each block, and then calls `visit`.
fn replay_vectors(visit: impl FnMut(&Auditor, &Window, &AuditedBlock)) {
    replay_with_chunks(0, usize::MAX, visit);
}

/// Like [`replay_vectors`]. The window starts at `first_height`, and gets `max_hold_count` holds with every second block.
fn replay_with_chunks(
    first_height: u64,
    max_hold_count: usize,
    mut visit: impl FnMut(&Auditor, &Window, &AuditedBlock),
) {
    let vectors: Value =
        serde_json::from_str(include_str!("../../../docs/execution-vectors-5.json")).unwrap();
    let decode_hex = |text: &Value| hex::decode(text.as_str().unwrap()).unwrap();
    let mut auditor = Auditor::load_snapshot(&decode_hex(&vectors["snapshot"])[..]).unwrap();
    auditor.set_genesis(&GenesisValidators::parse_json(vectors["genesis"].to_string().as_bytes()).unwrap());
    let (feed, mut window) =
        (Feed::with_chunk_size(auditor.get_head().height, max_hold_count), Window::default());
    for block in vectors["blocks"].as_array().unwrap() {
        let (header, payload) = (decode_hex(&block["header"]), decode_hex(&block["payload"]));
        let checked = auditor.get_checker().check_block(&header, &payload).unwrap();
        let (result, head) = (auditor.execute_block(&checked).unwrap(), auditor.get_head());
        feed.observe_block(&auditor, &header, payload.into(), Arc::new(result));
        feed.confirm_block(head.block_id, head.height, head.compute_result_hash());
        let observed = feed.confirmed_blocks.1.try_recv().unwrap();
        assert!(observed.holds.as_ref().is_none_or(|chunk| chunk.holds.len() <= max_hold_count));
        if head.height < first_height {
            continue;
        }
        window.push_block(observed);
        if let Some(index) = window.hold_copy.get_missing_index().filter(|_| head.height % 2 == 0) {
            feed.request_holds(index);
        }
        window.advance_base(head.height.saturating_sub(3));
        visit(&auditor, &window, window.get_tip().unwrap());
    }
}

#[test]
fn live_holds_equal_those_of_the_auditor() {
    let mut hold_count = 0;
    replay_vectors(|auditor, window, _| hold_count += compare_live_holds(auditor, window).unwrap());
    assert!(hold_count > 0, "the vectors have no live hold");
}

/// Returns the number of live holds, or `None` if `window` does not know them.
fn compare_live_holds(auditor: &Auditor, window: &Window) -> Option<usize> {
    let mut expected: Vec<Hold> = bytemuck::pod_collect_to_vec(&auditor.get_table_bytes(Table::Holds));
    expected.retain(|hold| hold.amount > 0);
    let mut actual = Vec::from_iter(window.iter_live_holds(window.get_tip_height())?);
    for holds in [&mut actual, &mut expected] {
        holds.sort_by_key(|hold| (hold.get_from(), hold.hold_id));
    }
    assert_eq!(actual, expected);
    Some(actual.len())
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

struct EmptySource;

impl crate::RecordSource for EmptySource {
    fn read_wallets(&self, _: u32, _: &mut [u8]) -> u64 {
        0
    }

    fn read_accounts(&self, _: u32, _: &mut [u8]) -> u64 {
        0
    }
}

#[test]
fn tables_are_copied_only_for_a_sampled_feed() {
    replay_vectors(|auditor, _, _| {
        for is_sampled in [false, true] {
            let feed = Feed::from_reference(
                Reference::new(auditor, Box::new(EmptySource), Box::new(drop)),
                is_sampled,
            );
            let sample = feed.sample_state(auditor);
            assert_eq!([sample.tables.is_some(), sample.holds.is_some()], [is_sampled; 2]);
            assert!(sample.tables.is_none_or(|tables| !tables.contains_key(&Table::Holds)));
        }
    });
}

/// The table has up to 2^28 records of 32 bytes, and the auditor executes no block during the copy.
#[test]
fn a_hold_table_that_changes_between_its_chunks_is_copied_correctly() {
    let mut heights = Vec::new();
    replay_vectors(|auditor, _, block| {
        heights.extend((auditor.get_table_length(Table::Holds) > 1).then_some(block.head.height))
    });
    let mut hold_count = 0;
    for first_height in heights {
        replay_with_chunks(first_height, 1, |auditor, window, _| {
            hold_count += compare_live_holds(auditor, window).unwrap_or(0)
        });
    }
    assert!(hold_count > 0, "no copy of several chunks had a live hold");
}

/// Answers the first request with a list of blocks.
struct BlockServer(Value);

impl Connection for BlockServer {
    fn send_text(&mut self, _: String) -> std::io::Result<()> {
        Ok(())
    }

    fn receive_text(&mut self, _: Duration) -> std::io::Result<Option<bytes::Bytes>> {
        let context = json!({"slot": 90, "height": 58, "commitment": "confirmed"});
        Ok(Some(json!({"id": 1, "result": {"context": context, "value": self.0}}).to_string().into()))
    }
}

#[test]
fn a_height_beyond_the_pages_is_wrong_only_if_the_answering_node_lacks_that_block() {
    let genesis_json = include_bytes!("../../cli/tests/recovery/fixtures/network-cac4a66/genesis.json");
    for (blocks, is_wrong) in [(json!([]), true), (json!([{"header": ""}]), false)] {
        let feed = Feed::new(Source::Remote, 0);
        feed.record_page(Instant::now() + Duration::from_secs(3600), 56);
        let mut session = Session::new(feed, genesis_json, Box::new(BlockServer(blocks))).unwrap();
        let failure = session.wait_for_height(58).unwrap_err();
        assert_eq!(matches!(failure, Failure::Wrong(_)), is_wrong);
    }
}
